/** Builds the pictures of the tests. */

import type { Picture, Radar, Track } from "../../src/api";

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
  return { cycle: time + CYCLE_OFFSET, time, scope: "global", ...content, ...overrides };
}
