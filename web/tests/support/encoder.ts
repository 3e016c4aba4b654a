/** Writes keyframes for the mock nodes, with the simplest codes that docs/archive-format.md allows. */

import type { Identity, Picture, Radar, RadarState, Track } from "../../src/api";
import { DISTRESS_STATES, TRANSPONDER_STATUSES } from "../../src/feed/identity";
import { encodeAnnotations } from "./annotation-encoder";
import { encodeVarint, encodeZigzag } from "./varint";

/** Bits as the characters 0 and 1, in the order of the stream. */
type Bits = string;

export const HEARTBEAT_FRAME = Buffer.from([3, 0, 0, 0, 2, 0, 0]);

/** Takes at most 256 tracks, with global IDs and without origins. */
export function encodeFrame(picture: Picture): Buffer {
  const { cycle, time, scope, tracks } = picture;
  const radars = [...picture.radars, ...(picture.unlocated_radars ?? [])];
  const partition = scope === "global" ? "0" : "1" + encodeIntegers(cycle, 1);
  const flags = Number(!picture.time_confirmed) + 2 * Number(!!picture.epoch_conflict);
  const outline = `${encodeIntegers(cycle)}0${partition}${encodeIntegers((cycle - time) * 1e6, BigInt(`0x${picture.epoch}`), flags)}0`;
  const sections = [
    outline + encodeIntegers(0, 0) + encodeInsertions(tracks),
    encodeInsertions(radars) + encodeRows(radars.map((r) => listRadarFields(r).map(encodeZigzag))),
    ...(tracks.length > 0 ? [encodeBlock(tracks)] : []),
  ];
  const ends = picture.ended.flatMap(({ id, reason, into }) => [
    ...encodeVarint(Number(id)),
    ...(into ? [0, ...encodeVarint(Number(into))] : [reason === "lost" ? 1 : 2]),
  ]);
  // The cursor of a mock node is the cycle.
  const cursor = [1, ...encodeVarint(cycle), String(cycle).length, ...Buffer.from(String(cycle))];
  const header = [2, 1, 0, 0, picture.ended.length, ...ends, 0, ...cursor];
  const { annotations } = picture;
  const optional = annotations ? [1, 3, ...prependLength(encodeAnnotations(annotations))] : [0];
  const body = [3, ...sections.flatMap((bits) => prependLength(packBits(bits))), ...optional];
  return Buffer.from(prependLength([...header, ...body]));
}

function listRadarFields(radar: RadarState & Partial<Radar>): number[] {
  const { lat, lon = 0, range_km = 0, domains, feed_fault_code = 0 } = radar;
  const isSet = [!domains.includes("surface"), !domains.includes("air"), radar.duty === "off_duty"];
  const [flags] = packBits([...isSet, lat === undefined].map(Number).join(""));
  const circle = [(lat ?? 0) * 1e5, lon * 1e5, range_km * 1000];
  return [...circle, Number(radar.feed_ok), radar.age_cycles, flags, feed_fault_code];
}

function encodeBlock(tracks: Track[]): Bits {
  const rows = tracks.map((track) => {
    const { speed_mps, lat, lon, alt_m, accuracy_m, age_cycles } = track;
    const course = (track.course_deg * Math.PI) / 180;
    const velocity = [Math.sin(course), Math.cos(course)].map((share) => share * speed_mps * 10);
    const residuals = [...velocity, lat * 1e5, lon * 1e5, alt_m ?? 0, accuracy_m, age_cycles];
    const flags =
      { surface: 0, air: 1, unknown: 32 }[track.domain] +
      64 * Number(!!track.possibly) +
      2 * Number(alt_m !== null) +
      16 * Number(!!track.identity);
    const lag = encodeZigzag((track.observation_age_s ?? 2 ** 32 - 1) - age_cycles);
    return [...residuals.map(encodeZigzag), flags, 0, track.sources.length, lag, 0, 0];
  });
  const sources = tracks.flatMap((track) => track.sources);
  const sourceRows = sources.map(([radar, boot], index) => {
    return [0, radar, encodeZigzag(boot - (index > 0 ? sources[index - 1][1] : 0))];
  });
  const numbers = sources.map(([, , number]) => encodeBits(number, 16));
  const identities = tracks.map(({ identity }) => (identity ? encodeIdentity(identity) : ""));
  const hints = tracks.map(({ possibly }) =>
    possibly ? encodeIntegers(possibly.length, ...possibly.map(BigInt)) : "",
  );
  return encodeRows(rows) + encodeRows(sourceRows) + [...numbers, ...identities, ...hints].join("");
}

function encodeIdentity(identity: Identity): Bits {
  const { mmsi, icao, transponder, duplicate, offset_m = 0, squawk } = identity;
  const transponderBits = transponder && [
    icao ? "11" : "10",
    encodeBits(icao ? parseInt(icao, 16) : Number(mmsi), 32),
    encodeIntegers(TRANSPONDER_STATUSES.indexOf(transponder)),
    duplicate ? "1" : "0",
    encodeIntegers(offset_m),
    identity.on_ground ? "10" : "00",
    encodeIntegers(DISTRESS_STATES.indexOf(identity.distress)),
    "0",
  ];
  const texts = [identity.name, identity.callsign].flatMap((text = "") => [
    encodeIntegers(text.length),
    ...[...Buffer.from(text)].map((byte) => encodeBits(byte, 8)),
  ]);
  const numbers = [squawk ? parseInt(squawk, 8) : undefined, identity.ship_type, identity.length_m];
  const optionals = numbers.map((value) =>
    value === undefined ? "0" : "1" + encodeIntegers(value),
  );
  return [encodeIntegers(2), ...(transponderBits ?? ["0"]), ...texts, ...optionals].join("");
}

/** Writes dense columns whose Rice codes have no quotient. */
function encodeRows(rows: number[][]): Bits {
  const width = 40;
  const encodeColumn = (_: unknown, column: number) =>
    `1${encodeBits(width, 6)}${rows.map((row) => "1" + encodeBits(row[column], width)).join("")}`;
  return (rows.at(0) ?? []).map(encodeColumn).join("");
}

function encodeInsertions(items: { id: string | number }[]): Bits {
  const ids = items.map(({ id }) => BigInt(id));
  const steps = ids.map((id, i) => BigInt.asUintN(64, i > 0 ? id - ids[i - 1] - 1n : id));
  return encodeIntegers(0, 0, ids.length, ...ids.map(() => 0), ...steps);
}

function encodeIntegers(...values: (number | bigint)[]): Bits {
  const encodeInteger = (value: number | bigint) => {
    const width = value.toString(2).length;
    return value ? `${"0".repeat(width)}1${encodeBits(value, width).slice(0, -1)}` : "1";
  };
  return values.map(encodeInteger).join("");
}

function encodeBits(value: number | bigint, width: number): Bits {
  return value.toString(2).padStart(width, "0").split("").reverse().join("");
}

function packBits(bits: Bits): number[] {
  return (bits.match(/.{1,8}/g) ?? []).map((byte) =>
    parseInt(byte.split("").reverse().join(""), 2),
  );
}

function prependLength(bytes: number[]): number[] {
  return [...packBits(encodeBits(bytes.length, 32)), ...bytes];
}
