/** Judges the health of radars and the balance of heads. */

import type { HeadStatus, Radar, RadarStatus } from "./api";
import { isHeard } from "./feed/frame";
import { formatDuration } from "./units";

/** No head may carry more than this multiple of the mean load. */
export const MAX_LOAD_RATIO = 1.5;
/** A bias counts if it is this many sigmas from zero, and above its limit below. */
const SIGMA_COUNT = 3;
const MAX_HEADING_BIAS_DEG = 0.2;
const MAX_POSITION_BIAS_M = 40;
const MAX_CLOCK_BIAS_S = 0.5;

export interface Problem {
  severity: "alarm" | "warning";
  text: string;
}

export function findProblem(radar: Radar, status?: RadarStatus): Problem | undefined {
  if (status?.duplicate_id) return { severity: "alarm", text: "duplicate ID" };
  if (!isHeard(radar))
    return { severity: "alarm", text: `silent ${formatDuration(radar.age_cycles)}` };
  if (!radar.feed_ok) return { severity: "alarm", text: "feed failed" };
  const text = status && describeBias(status);
  return text ? { severity: "warning", text } : undefined;
}

export function computeMeanLoad(heads: HeadStatus[]): number {
  return heads.reduce((sum, head) => sum + head.load, 0) / heads.length || 1;
}

function describeBias({ bias: { mean, sigma } }: RadarStatus): string | undefined {
  const exceeds = (value: number, deviation: number, limit: number) =>
    Math.abs(value) > Math.max(limit, SIGMA_COUNT * deviation);
  const offsetM = Math.hypot(...mean.position_m);
  if (exceeds(mean.heading_deg, sigma.heading_deg, MAX_HEADING_BIAS_DEG)) {
    return `heading bias ${mean.heading_deg.toFixed(2)}°`;
  }
  if (exceeds(offsetM, Math.hypot(...sigma.position_m), MAX_POSITION_BIAS_M)) {
    return `position bias ${offsetM.toFixed(0)} m`;
  }
  if (exceeds(mean.clock_s, sigma.clock_s, MAX_CLOCK_BIAS_S)) {
    return `clock bias ${mean.clock_s.toFixed(1)} s`;
  }
  return undefined;
}
