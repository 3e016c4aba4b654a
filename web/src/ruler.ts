/** The ruler: its ends, whether its reading holds, and the closest point of approach. */

import type { Position } from "./api";
import type { Problem } from "./diagnosis";
import type { RulerEnd } from "./state";
import { formatDuration, formatTrackId, measureLine, RADIANS_PER_DEGREE } from "./units";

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
  const age = formatDuration(stale.observation_age_s);
  return {
    severity: "warning",
    text: `Track ${formatTrackId(stale.id)} is stale, last observed ${age} ago`,
  };
}

/** Returns the least range if both ends hold their course and speed, unless they are not closing. */
export function computeClosestApproach(from: RulerEnd, to: RulerEnd) {
  const toVector = (length: number, degrees: number) =>
    [Math.sin, Math.cos].map((project) => length * project(degrees * RADIANS_PER_DEGREE));
  const [fromVelocity, toVelocity] = [from, to].map((end) =>
    "track" in end ? toVector(end.track.speed_mps, end.track.course_deg) : [0, 0],
  );
  const { rangeM, bearingDeg } = measureLine(getEndPosition(from), getEndPosition(to));
  const [x, y] = toVector(rangeM, bearingDeg);
  const [velocityX, velocityY] = toVelocity.map((value, axis) => value - fromVelocity[axis]);
  const timeS = -(x * velocityX + y * velocityY) / (velocityX ** 2 + velocityY ** 2);
  if (!(timeS > 0)) return undefined;
  return { timeS, rangeM: Math.hypot(x + velocityX * timeS, y + velocityY * timeS) };
}
