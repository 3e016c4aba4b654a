/** The ruler: its ends, whether its reading holds, and the closest point of approach. */

import type { Position } from "./api";
import type { Problem } from "./diagnosis";
import type { RulerEnd } from "./state";
import {
  advanceTrack,
  formatObservationAge,
  formatTrackId,
  measureLine,
  RADIANS_PER_DEGREE,
} from "./units";

const APPROACH_ITERATION_COUNT = 30;
/** Half the resolution of a speed. */
const MIN_CLOSING_MPS = 0.005;

export function getEndPosition(end: RulerEnd): Position {
  return "track" in end ? end.track : end.position;
}

/** An alarm means that the ruler has no reading. */
export function findRulerProblem(ends: RulerEnd[]): Problem | undefined {
  const followed = ends.filter((end) => "track" in end);
  const absent = followed.find((end) => end.absence);
  if (absent)
    return {
      severity: "alarm",
      text: `No reading: track ${formatTrackId(absent.track.id)} is absent`,
    };
  const stale = followed.find((end) => end.track.age_cycles > 0)?.track;
  if (!stale) return undefined;
  const age = formatObservationAge(stale);
  return {
    severity: "warning",
    text: `Track ${formatTrackId(stale.id)} is stale, last observed ${age} ago`,
  };
}

/** Returns the least range if both ends hold their course and speed, unless they are not closing. */
export function computeClosestApproach(from: RulerEnd, to: RulerEnd) {
  let [timeS, best] = [0, estimateApproach(from, to, 0)];
  let { stepS } = best;
  if (!(stepS > 0)) return undefined;
  // Gauss-Newton iteration, which halves a step that does not reduce the range.
  for (let iteration = 0; iteration < APPROACH_ITERATION_COUNT; iteration++) {
    const next = estimateApproach(from, to, timeS + stepS);
    if (next.rangeM < best.rangeM) [timeS, best, stepS] = [timeS + stepS, next, next.stepS];
    else stepS /= 2;
  }
  return timeS > 0 ? { timeS, rangeM: best.rangeM } : undefined;
}

/** Returns the range after `timeS`, and the further time to the closest approach in a plane. */
function estimateApproach(from: RulerEnd, to: RulerEnd, timeS: number) {
  const ends = [from, to];
  const positions = ends.map((end) =>
    "track" in end ? advanceTrack(end.track, timeS) : end.position,
  );
  if (positions.some(({ lat }) => Math.abs(lat) > 90)) return { rangeM: Infinity, stepS: 0 };
  const lines = positions.map((position, index) => measureLine(position, positions[1 - index]));
  // North differs between the ends, so each course is taken against its own bearing to the other.
  const [closingMps, crossingMps] = [Math.cos, Math.sin].map((project) =>
    ends.reduce((sum, end, index) => {
      if (!("track" in end)) return sum;
      const angle = (end.track.course_deg - lines[index].bearingDeg) * RADIANS_PER_DEGREE;
      return sum + end.track.speed_mps * project(angle);
    }, 0),
  );
  const { rangeM } = lines[0];
  if (Math.abs(closingMps) < MIN_CLOSING_MPS) return { rangeM, stepS: 0 };
  return { rangeM, stepS: (rangeM * closingMps) / (closingMps ** 2 + crossingMps ** 2) };
}
