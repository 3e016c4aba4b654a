/** Decodes the section of the annotations of docs/archive-format.md, which is in postcard. */

import { ALERT_KINDS, type AlertRule } from "../marks/alerts";
import type { Alarm, Annotations, Correction, Mark, Sighting, Vertex, Zone } from "../marks/api";
import { CLASSIFICATIONS, DISTRESS_SIGNALS, NO_ANNOTATIONS } from "../marks/api";
import type { BitReader } from "./bits";
import { readAddress, readCorrection } from "./corrections";
import {
  readBoolean,
  readList,
  readOption,
  readSigned,
  readText,
  readTrackId,
  readUnsigned,
} from "./postcard";
import { parseTrackId } from "./track-id";

const ANNOTATIONS_TAG = 3;
const END_REASONS = ["merged", "lost", "expired"] as const;
const ZONE_KINDS = ["alarm", "mask"] as const;
const DOMAINS = ["surface", "air"] as const;
const BEACON_SIGNALS: Partial<Record<string, Alarm["signal"]>> = {
  970: "sart",
  971: "sart",
  972: "man_overboard",
  973: "sart",
  974: "epirb",
};
/** Equals `UnlocatedBeacon::ICAO_FLAG`. */
const ICAO_FLAG = 2 ** 31;
/** The two bits below `ICAO_FLAG` are an index of `AIRCRAFT_SIGNALS`. */
const SIGNAL_UNIT = 2 ** 29;
const AIRCRAFT_SIGNALS = ["emergency", "radio_failure", "unlawful_interference"] as const;
const ALARM_CAUSES = ["entry", "stale", "ended", "distress", "unlocated_distress"] as const;

/** `reader` is at the count of the optional sections. */
export function decodeAnnotations(reader: BitReader, base = NO_ANNOTATIONS): Annotations {
  for (let count = reader.readBits(8); count > 0; count--) {
    const [tag, section] = [reader.readBits(8), reader.readSection()];
    if (tag !== ANNOTATIONS_TAG) continue;
    const annotations = {
      revision: readUnsigned(section),
      marks: readTable(section, base.marks, readMark, (mark) => parseTrackId(mark.track)),
      zones: readTable(section, base.zones, readZone, (zone) => BigInt(zone.id)),
      alarms: readTable(section, base.alarms, readAlarm, (alarm) => BigInt(alarm.id)),
    };
    if (section.isAtEnd()) return annotations;
    // Only the replicas need the occupants.
    readList(section, readUnsigned);
    readList(section, () => [readUnsigned(section), readUnsigned(section)]);
    if (section.isAtEnd()) return annotations;
    const getKey = ({ id }: Correction) => BigInt(id);
    const corrections = readTable(section, base.corrections ?? [], readCorrection, getKey);
    return { ...annotations, corrections };
  }
  return NO_ANNOTATIONS;
}

function readTable<T>(
  reader: BitReader,
  base: T[],
  readRecord: (reader: BitReader) => T,
  getKey: (record: T) => bigint,
): T[] {
  const removedKeys = readList(reader, () => reader.readVarint());
  const records = readList(reader, readRecord);
  if (removedKeys.length + records.length === 0) return base;
  const table = new Map([...base, ...records].map((record) => [getKey(record), record]));
  for (const key of removedKeys) table.delete(key);
  return [...table].sort(([a], [b]) => (a < b ? -1 : 1)).map(([, record]) => record);
}

function readMark(reader: BitReader): Mark {
  const mark = {
    track: readTrackId(reader),
    name: readText(reader),
    classification: CLASSIFICATIONS[readUnsigned(reader)],
    note: readText(reader),
    watched: readBoolean(reader),
    edit_time: readSigned(reader),
  };
  // Whether an alarm has reported the track as stale.
  readBoolean(reader);
  if (!readBoolean(reader)) return mark;
  const reason = END_REASONS[readUnsigned(reader)];
  const end = { id: mark.track, reason, ...(reason === "merged" && { into: readTrackId(reader) }) };
  return { ...mark, end, sighting: readSighting(reader) };
}

function readZone(reader: BitReader): Zone {
  const zone = {
    id: readUnsigned(reader),
    revision: readUnsigned(reader),
    name: readText(reader),
    ...readZoneKind(reader),
    vertices: readList(reader, readVertex),
    domain: readOption(reader, () => DOMAINS[readUnsigned(reader)]),
    min_speed_mps: readOption(reader, readSpeed),
    max_speed_mps: readOption(reader, readSpeed),
    not_transmitting: readBoolean(reader),
  };
  // The index of its bit in the occupants.
  readOption(reader, () => reader.readBits(8));
  return zone;
}

function readZoneKind(reader: BitReader): Pick<Zone, "kind"> & AlertRule {
  const kind = ZONE_KINDS.at(readUnsigned(reader));
  if (kind) return { kind };
  const trigger = ALERT_KINDS[readUnsigned(reader)];
  const [distance_m, duration_s] = [
    readOption(reader, readUnsigned),
    readOption(reader, readUnsigned),
  ];
  const addresses = readList(reader, readAddress).flatMap((address) => Object.values(address));
  return {
    kind: "alarm",
    trigger,
    ...(distance_m !== null && { distance_m }),
    ...(duration_s !== null && { duration_s }),
    ...(addresses.length > 0 && { addresses }),
  };
}

function readAlert(reader: BitReader) {
  const [zone, cause] = [readUnsigned(reader), ALERT_KINDS[readUnsigned(reader)]];
  const other = readOption(reader, readTrackId);
  // See `AlarmCause::create_overload`.
  if (other === "0") return { zone, cause: "overload" as const };
  return { zone, cause, ...(other !== null && { other }) };
}

function readAlarm(reader: BitReader): Alarm {
  const [id, cause] = [readUnsigned(reader), ALARM_CAUSES.at(readUnsigned(reader))];
  const beacon = cause === "unlocated_distress" && readBeacon(reader);
  const alarm: Alarm = {
    id,
    ...(cause
      ? { cause, zone: cause === "entry" ? readUnsigned(reader) : null }
      : readAlert(reader)),
    ...(cause === "distress" && { signal: readSignal(reader) }),
    track: readTrackId(reader),
    time: readSigned(reader),
    sighting: readSighting(reader),
    overflow_count: readUnsigned(reader),
    acknowledgement_time: readOption(reader, readSigned),
  };
  return beacon ? { ...alarm, ...beacon, track: null, sighting: null } : alarm;
}

/** The signal equals `UnlocatedBeacon::get_signal`. */
function readBeacon(reader: BitReader) {
  const [address, receiver] = [readUnsigned(reader), readUnsigned(reader)];
  // Whether the signal is ongoing.
  readBoolean(reader);
  if (address >= ICAO_FLAG) {
    const icao = (address % SIGNAL_UNIT).toString(16).toUpperCase().padStart(6, "0");
    const signal = AIRCRAFT_SIGNALS[Math.floor((address - ICAO_FLAG) / SIGNAL_UNIT)];
    return { icao, receiver, signal };
  }
  const mmsi = String(address).padStart(9, "0");
  return { mmsi, receiver, signal: BEACON_SIGNALS[mmsi.slice(0, 3)] ?? "emergency" };
}

function readSignal(reader: BitReader) {
  const signal = DISTRESS_SIGNALS[readUnsigned(reader)];
  // Whether the signal is ongoing.
  readBoolean(reader);
  return signal;
}

function readSighting(reader: BitReader): Sighting {
  const [time, vertex] = [readSigned(reader), readVertex(reader)];
  return { time, ...vertex, speed_mps: readSpeed(reader), course_deg: readUnsigned(reader) };
}

function readVertex(reader: BitReader): Vertex {
  return { lat: readSigned(reader) / 1e5, lon: readSigned(reader) / 1e5 };
}

function readSpeed(reader: BitReader): number {
  return readUnsigned(reader) / 100;
}
