/** Judges the health of radars and the balance of heads. */

import type { HeadStatus, RadarState, RadarStatus } from "./api";
import { isHeard } from "./radar-state";
import { settings } from "./state";
import { formatDuration } from "./units";

/** No head may carry more than this multiple of the mean load. */
export const MAX_LOAD_RATIO = 1.5;
/** A bias counts if it is this many sigmas from zero, and above its limit below. */
const SIGMA_COUNT = 3;
const MAX_HEADING_BIAS_DEG = 0.2;
const MAX_POSITION_BIAS_M = 40;
const MAX_CLOCK_BIAS_S = 0.5;

export interface Problem {
  severity: "alarm" | "warning" | "note";
  text: string;
}

export function isOnDuty(radar: RadarState): boolean {
  return radar.duty === "on_duty";
}

export function findProblem(radar: RadarState, status?: RadarStatus): Problem | undefined {
  if (status?.duplicate_id) return { severity: "alarm", text: "duplicate ID" };
  const outage = describeOutage(radar);
  if (!isOnDuty(radar)) return { severity: "note", text: `off duty, ${outage ?? "watching"}` };
  if (outage) return { severity: "alarm", text: outage };
  if (status?.clutter_count) return { severity: "alarm", text: "withholds new tracks as clutter" };
  if (status?.contradicted) return { severity: "alarm", text: "contradicted by other radars" };
  if (status?.misalignment) {
    const { heading_deg, offset_m } = status.misalignment;
    const error = `${heading_deg.toFixed(1)}° and ${Math.hypot(...offset_m).toFixed(0)} m`;
    return { severity: "alarm", text: `misaligned by ${error}, corrected` };
  }
  const text = describeFeedFault(radar) ?? (status && describeBias(status));
  return text ? { severity: "warning", text } : undefined;
}

/** Returns why `radar` is not watching, or `undefined` if it is. */
export function describeOutage(radar: RadarState): string | undefined {
  const { never_heard, age_cycles, feed_ok } = radar;
  if (never_heard) return "never heard";
  if (!isHeard(radar)) return `silent ${formatDuration(age_cycles)}`;
  if (feed_ok) return undefined;
  const cause = describeFeedFault(radar);
  return cause ? `feed failed: ${cause}` : "feed failed";
}

function describeFeedFault({ feed_fault_code: code }: RadarState): string | undefined {
  return code ? (settings.value?.feed_faults[code] ?? `cause ${code}`) : undefined;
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
