/** Writes the section of the annotations of a keyframe for the mock nodes. */

import { ALERT_KINDS } from "../../src/marks/alerts";
import type { Alarm, Annotations, Mark, Sighting, Vertex, Zone } from "../../src/marks/api";
import { CLASSIFICATIONS, DISTRESS_SIGNALS } from "../../src/marks/api";
import { encodeVarint, encodeZigzag } from "./varint";

export function encodeAnnotations({ revision, marks, zones, alarms }: Annotations): number[] {
  const tables = [marks.map(encodeMark), zones.map(encodeZone), alarms.map(encodeAlarm)];
  return [...encodeVarint(revision), ...tables.flatMap((records) => [0, ...encodeList(records)])];
}

/** A mark with a sighting is written as that of a lost track. */
function encodeMark({
  track,
  name,
  classification,
  note,
  watched,
  edit_time,
  sighting,
}: Mark): number[] {
  const fields = [encodeText(name), CLASSIFICATIONS.indexOf(classification), encodeText(note)];
  const end = sighting ? [1, 1, ...encodeSighting(sighting)] : 0;
  return [
    encodeVarint(Number(track)),
    ...fields,
    Number(watched),
    encodeSigned(edit_time),
    0,
    end,
  ].flat();
}

/** Writes the filter that passes all tracks. A zone with `addresses` is written as a watch list of MMSIs. */
function encodeZone({ id, revision, name, kind, vertices, addresses }: Zone): number[] {
  const mmsis = addresses?.map((mmsi) => [0, ...encodeVarint(Number(mmsi))]);
  const header = [
    encodeVarint(id),
    encodeVarint(revision),
    encodeText(name),
    mmsis
      ? [2, ALERT_KINDS.indexOf("watch_list"), 0, 0, ...encodeList(mmsis)]
      : Number(kind === "mask"),
  ];
  return [...header, encodeList(vertices.map(encodeVertex)), 0, 0, 0, 0, 0].flat();
}

/** An alarm without a zone or a signal is written as that of an ended track. */
function encodeAlarm(alarm: Alarm): number[] {
  return [
    encodeVarint(alarm.id),
    alarm.mmsi
      ? [4, ...encodeVarint(Number(alarm.mmsi)), ...encodeVarint(alarm.receiver ?? 0), 1]
      : alarm.signal
        ? [3, DISTRESS_SIGNALS.indexOf(alarm.signal), 1]
        : alarm.zone === null
          ? 2
          : [0, ...encodeVarint(alarm.zone)],
    encodeVarint(Number(alarm.track)),
    encodeSigned(alarm.time),
    encodeSighting(alarm.sighting ?? { time: 0, lat: 0, lon: 0, speed_mps: 0, course_deg: 0 }),
    encodeVarint(alarm.overflow_count),
    alarm.acknowledgement_time === null ? 0 : [1, ...encodeSigned(alarm.acknowledgement_time)],
  ].flat();
}

/** Writes a target at rest. */
function encodeSighting(sighting: Sighting): number[] {
  return [...encodeSigned(sighting.time), ...encodeVertex(sighting), 0, 0];
}

function encodeVertex({ lat, lon }: Vertex): number[] {
  return [lat * 1e5, lon * 1e5].flatMap(encodeSigned);
}

function encodeText(text: string): number[] {
  return encodeList([...Buffer.from(text)].map((byte) => [byte]));
}

function encodeList(items: number[][]): number[] {
  return [...encodeVarint(items.length), ...items.flat()];
}

function encodeSigned(value: number): number[] {
  return encodeVarint(encodeZigzag(value));
}
