/** Builds the pictures of the tests. */

import type { Picture, Radar, Track } from "../../src/api";
import { type Alarm, type Mark, NO_MARK, type Sighting, type Zone } from "../../src/marks/api";

/** As after clocks that were a year ahead, so that no cycle can pass for a time. */
export const CYCLE_OFFSET = 365 * 86_400;

export function buildTrack(id: string, overrides: Partial<Track> = {}): Track {
  const motion = { lat: 63, lon: 4, alt_m: null, speed_mps: 0, course_deg: 87.1 };
  const quality = { accuracy_m: 11, age_cycles: 0, observation_age_s: 1 };
  return { id, domain: "surface", ...motion, ...quality, sources: [], ...overrides };
}

export function buildRadar(id: number, overrides: Partial<Radar> = {}): Radar {
  const health = { age_cycles: 0, feed_ok: true, duty: "on_duty" } as const;
  return {
    id,
    lat: 63,
    lon: 4,
    range_km: 12,
    domains: ["air", "surface"],
    ...health,
    ...overrides,
  };
}

export function buildPicture(time: number, overrides: Partial<Picture> = {}): Picture {
  const content = { tracks: [buildTrack("63")], ended: [], radars: [buildRadar(17)] };
  const history = { epoch: "00000000000000ab", time_confirmed: true };
  return {
    cycle: time + CYCLE_OFFSET,
    time,
    ...history,
    scope: "global",
    ...content,
    ...overrides,
  };
}

export function buildMark(track: string, overrides: Partial<Mark> = {}): Mark {
  return { track, ...NO_MARK, edit_time: 1, ...overrides };
}

export function buildZone(overrides: Partial<Zone> = {}): Zone {
  const vertices = [
    { lat: 63, lon: 4 },
    { lat: 63.05, lon: 4 },
    { lat: 63, lon: 4.1 },
  ];
  const filter = {
    domain: null,
    min_speed_mps: null,
    max_speed_mps: null,
    not_transmitting: false,
  };
  return { id: 1, revision: 1, name: "Bay", kind: "alarm", vertices, ...filter, ...overrides };
}

export function buildAlarm(id: number, overrides: Partial<Alarm & { sighting: Sighting }> = {}) {
  const sighting = { time: 1, lat: 63, lon: 4, speed_mps: 0, course_deg: 0 };
  const status = { overflow_count: 0, acknowledgement_time: null };
  return {
    id,
    cause: "entry" as const,
    zone: 1,
    track: "63",
    time: 1,
    sighting,
    ...status,
    ...overrides,
  };
}

/** Returns the binary form of the ID p17-<sequence>. */
export function encodePartialId(sequence: bigint): string {
  return String((1n << 63n) | (17n << 46n) | sequence);
}
