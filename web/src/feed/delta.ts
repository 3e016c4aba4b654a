/**
 * Decodes the picture encoding of docs/archive-format.md, as far as the console shows it.
 * tests/decoder.test.ts checks it against the encoder of the nodes.
 */

import type { Identity, Source } from "../api";
import type { Annotations } from "../marks/api";
import { decodeAnnotations } from "./annotations";
import { applyEdit, type BitReader } from "./bits";
import { decodeIdentity } from "./identity";
import { formatTrackId } from "./track-id";

/** A node encodes every picture that it serves in this version, also one saved in an earlier. */
const VERSION = 3;
const TRACKS_PER_BLOCK = 256;
const MAX_AGE_CYCLES = 2 ** 32 - 1;
const DOMAIN_FLAGS = { air: 1, unknown: 32 };
const ALTITUDE_PRESENCE_CHANGED = 2;
const ORIGIN_FLAGS = 4 | 8;
const IDENTITY_CHANGED = 16;
const POSSIBLY_CHANGED = 64;
const TIME_UNCONFIRMED = 1;
const EPOCH_CONFLICT = 2;
const BLANK_RADAR = { latE5: 0, lonE5: 0, rangeM: 0, feedOk: 0, age: 0, flags: 0, faultCode: 0 };
const BLANK_TRACK = {
  isAir: false,
  isDomainUnknown: false,
  latE5: 0,
  lonE5: 0,
  eastDmS: 0,
  northDmS: 0,
  /** In units of 0.005 m/s. */
  eastRemainder: 0,
  northRemainder: 0,
  altitudeM: null as number | null,
  accuracyM: 0,
  age: 0,
  observationLagS: 0,
  sources: [] as Source[],
  identity: undefined as Identity | undefined,
  possibly: undefined as string[] | undefined,
};

export type EncodedRadar = typeof BLANK_RADAR & { id: number };
export type EncodedTrack = typeof BLANK_TRACK & { id: string };

/** A picture in the integers of the encoding. It is never changed, and is the base of a delta. */
export interface EncodedPicture {
  cycle: number;
  time: number;
  isTimeConfirmed: boolean;
  epoch: string;
  hasEpochConflict: boolean;
  /** The value of `after_scope` that names its scope. */
  scopeName: string;
  radars: EncodedRadar[];
  tracks: EncodedTrack[];
  annotations: Annotations;
  /** The value of `base_checksum` that names it. Only a saved picture comes with one. */
  checksum?: string;
}

/** A delta needs the `base` that it was encoded against, and a keyframe ignores it. */
export function decodePicture(reader: BitReader, base?: EncodedPicture): EncodedPicture {
  const version = reader.readBits(8);
  if (version !== VERSION) throw new RangeError(`picture version ${version} is not supported`);
  const outline = reader.readSection();
  const cycle = outline.readInteger();
  const readEarlierCycle = () =>
    outline.readBit() ? cycle - Number(BigInt.asIntN(64, outline.readBigInteger())) : undefined;
  const [baseCycle, sinceCycle] = [readEarlierCycle(), readEarlierCycle()];
  const scopeName = sinceCycle === undefined ? "global" : `${outline.readInteger()}-${sinceCycle}`;
  const time = cycle - Number(BigInt.asIntN(64, outline.readBigInteger()) / 1_000_000n);
  const epoch = outline.readBigInteger().toString(16).padStart(16, "0");
  const flags = outline.readInteger();
  const states = {
    isTimeConfirmed: !(flags & TIME_UNCONFIRMED),
    hasEpochConflict: !!(flags & EPOCH_CONFLICT),
  };
  // The previous cycle, the next ID and the ends. The frame lists the ends that a client needs.
  readEarlierCycle();
  outline.readInteger();
  outline.readList(() => {
    outline.readInteger();
    if (outline.readInteger() === 2) outline.readInteger();
  });
  if (baseCycle === undefined) base = undefined;
  if (baseCycle !== base?.cycle) throw new RangeError(`the base cycle ${baseCycle} is missing`);
  const elapsed = Math.min(Math.max(cycle - (baseCycle ?? cycle), 0), MAX_AGE_CYCLES);
  const radars = decodeRadars(reader.readSection(), base?.radars ?? [], elapsed);
  const createTrack = (id: bigint) => ({ id: formatTrackId(id), ...BLANK_TRACK });
  const baseTracks = outline.readEditedList(base?.tracks ?? [], createTrack);
  const tracks = [];
  for (let start = 0; start < baseTracks.length; start += TRACKS_PER_BLOCK) {
    const block = baseTracks.slice(start, start + TRACKS_PER_BLOCK);
    tracks.push(...decodeBlock(reader.readSection(), block, elapsed));
  }
  const annotations = decodeAnnotations(reader, base?.annotations);
  return { cycle, time, epoch, ...states, scopeName, radars, tracks, annotations };
}

function predictAge(baseAge: number, elapsed: number): number {
  return baseAge === 0 ? 0 : Math.min(baseAge + elapsed, MAX_AGE_CYCLES);
}

function decodeRadars(reader: BitReader, base: EncodedRadar[], elapsed: number): EncodedRadar[] {
  const radars = reader.readEditedList(base, (id) => ({ id: Number(id), ...BLANK_RADAR }));
  const readResiduals = () => reader.readResiduals(radars.length);
  const [lat, lon, range, feedOk, age, flags, fault] = reader.readList(readResiduals, 7);
  return radars.map((radar, row) => ({
    id: radar.id,
    latE5: radar.latE5 + lat[row],
    lonE5: radar.lonE5 + lon[row],
    rangeM: radar.rangeM + range[row],
    feedOk: radar.feedOk + feedOk[row],
    age: predictAge(radar.age, elapsed) + age[row],
    flags: radar.flags + flags[row],
    faultCode: radar.faultCode + fault[row],
  }));
}

function decodeBlock(reader: BitReader, bases: EncodedTrack[], elapsed: number): EncodedTrack[] {
  const readResiduals = () => reader.readResiduals(bases.length);
  const [east, north, lat, lon, altitude, accuracy, age] = reader.readList(readResiduals, 7);
  const readColumn = () => reader.readColumn(bases.length);
  const [flags, removedCounts, insertedCounts] = reader.readList(readColumn, 3);
  const [observationLag, eastRemainder, northRemainder] = reader.readList(readResiduals, 3);
  // The frame lists the origins that a client needs.
  reader.readColumn(flags.filter((value) => value & ORIGIN_FLAGS).length);
  const sourceLists = decodeSources(reader, bases, removedCounts, insertedCounts);
  const tracks = bases.map((base, row) => {
    const [eastDmS, northDmS] = [base.eastDmS + east[row], base.northDmS + north[row]];
    const [latE5, lonE5] = predictPosition(base, eastDmS, northDmS, elapsed);
    const hasAltitude = (base.altitudeM !== null) !== !!(flags[row] & ALTITUDE_PRESENCE_CHANGED);
    return {
      id: base.id,
      isAir: base.isAir !== !!(flags[row] & DOMAIN_FLAGS.air),
      isDomainUnknown: base.isDomainUnknown !== !!(flags[row] & DOMAIN_FLAGS.unknown),
      latE5: latE5 + lat[row],
      lonE5: lonE5 + lon[row],
      eastDmS,
      northDmS,
      eastRemainder: base.eastRemainder + eastRemainder[row],
      northRemainder: base.northRemainder + northRemainder[row],
      altitudeM: hasAltitude ? (base.altitudeM ?? 0) + altitude[row] : null,
      accuracyM: base.accuracyM + accuracy[row],
      age: predictAge(base.age, elapsed) + age[row],
      observationLagS: base.observationLagS + observationLag[row],
      sources: sourceLists[row],
      identity:
        flags[row] & IDENTITY_CHANGED ? decodeIdentity(reader, base.identity) : base.identity,
      possibly: base.possibly,
    };
  });
  tracks.forEach((track, row) => {
    if (!(flags[row] & POSSIBLY_CHANGED)) return;
    const ids = reader.readList(() => formatTrackId(reader.readBigInteger()));
    track.possibly = ids.length > 0 ? ids : undefined;
  });
  return tracks;
}

function decodeSources(
  reader: BitReader,
  bases: EncodedTrack[],
  removedCounts: Float64Array,
  insertedCounts: Float64Array,
): Source[][] {
  const [removedGaps, insertedGaps] = [removedCounts, insertedCounts].map((counts) => [
    ...reader.readColumn(counts.reduce((sum, count) => sum + count, 0)),
  ]);
  const radars = reader.readColumn(insertedGaps.length);
  let boot = 0;
  const boots = reader.readResiduals(radars.length).map((residual) => (boot += residual));
  const inserted = Array.from(radars, (radar, i): Source => [radar, boots[i], reader.readBits(16)]);
  let [removedEnd, insertedEnd] = [0, 0];
  return bases.map(({ sources }, row) => {
    if (removedCounts[row] + insertedCounts[row] === 0) return sources;
    const removed = removedGaps.slice(removedEnd, (removedEnd += removedCounts[row]));
    const range = [insertedEnd, (insertedEnd += insertedCounts[row])];
    return applyEdit(sources, removed, insertedGaps.slice(...range), inserted.slice(...range));
  });
}

/** Dead reckoning. Every operation is rounded to single precision, as in the encoder. */
function predictPosition(base: EncodedTrack, eastDmS: number, northDmS: number, elapsed: number) {
  const round = Math.fround;
  const scale = round(round(elapsed) * round(0.5 / round(11.13)));
  const east = round((base.eastDmS + eastDmS) * scale);
  const north = round((base.northDmS + northDmS) * scale);
  const latitude = round(round(base.latE5) * round(1.7453293e-7));
  const square = round(latitude * latitude);
  const innerTerm = round(round(1 / 24) - round(square * round(1 / 750)));
  const cosine = round(1 + round(square * round(-0.5 + round(square * innerTerm))));
  const eastE5 = round(east / Math.max(cosine, round(0.01)));
  return [base.latE5 + truncateToInt32(north), base.lonE5 + truncateToInt32(eastE5)];
}

function truncateToInt32(value: number): number {
  return Math.min(Math.max(Math.trunc(value), -(2 ** 31)), 2 ** 31 - 1);
}
