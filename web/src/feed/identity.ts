/** Decodes the identity records of docs/archive-format.md. */

import type { Identity } from "../api";
import type { BitReader } from "./bits";

export const TRANSPONDER_STATUSES = [
  "confirmed",
  "disagrees",
  "unverified",
  "unseen",
  "silent",
  "probable",
] as const;
export const DISTRESS_STATES = [undefined, "active", "test"] as const;
const EDIT_KIND = { remove: 0, setTransponder: 1 };
const MILITARY_EMERGENCY_CODE = 0;

/** Reads one record, and returns the identity that it turns `base` into. */
export function decodeIdentity(reader: BitReader, base?: Identity): Identity | undefined {
  const kind = reader.readInteger();
  if (kind === EDIT_KIND.remove) return undefined;
  const transponder = reader.readBit() ? readTransponder(reader) : {};
  const { name, callsign, squawk, ship_type, length_m, military_emergency } =
    kind === EDIT_KIND.setTransponder ? (base ?? {}) : readDescription(reader);
  const emergency = military_emergency && { military_emergency, distress: "active" as const };
  return { ...transponder, name, callsign, squawk, ship_type, length_m, ...emergency };
}

function readTransponder(reader: BitReader): Identity {
  const address = readAddress(reader);
  const transponder = TRANSPONDER_STATUSES[reader.readInteger()];
  const [isDuplicate, offset] = [reader.readBit() === 1, reader.readInteger()];
  const hasRadarSquawk = transponder === "silent" && offset === 1;
  // The second bit is the kind of the altitude, which the console does not show.
  const isOnGround = (reader.readBits(2) & 1) === 1;
  return {
    ...address,
    transponder,
    duplicate: isDuplicate || undefined,
    ...(hasRadarSquawk ? { radar_squawk: true } : { offset_m: offset || undefined }),
    on_ground: isOnGround || undefined,
    distress: DISTRESS_STATES[reader.readInteger()],
    ...(reader.readBit() ? readAddress(reader) : {}),
  };
}

function readAddress(reader: BitReader): Identity {
  const [isIcao, address] = [reader.readBit(), reader.readBits(32)];
  return isIcao
    ? { icao: address.toString(16).toUpperCase().padStart(6, "0") }
    : { mmsi: String(address).padStart(9, "0") };
}

function readDescription(reader: BitReader): Identity {
  const readText = () =>
    new TextDecoder().decode(Uint8Array.from(reader.readList(() => reader.readBits(8))));
  const readOptional = () => (reader.readBit() ? reader.readInteger() : undefined);
  return {
    name: readText() || undefined,
    callsign: readText() || undefined,
    squawk: readOptional()?.toString(8).padStart(4, "0"),
    ...decodeTypeCode(readOptional()),
    length_m: readOptional(),
  };
}

function decodeTypeCode(code?: number): Identity {
  return code === MILITARY_EMERGENCY_CODE ? { military_emergency: true } : { ship_type: code };
}
