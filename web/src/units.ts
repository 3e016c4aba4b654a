/** Nautical units, and the text for positions, bearings and times. */

import type { Position, Track } from "./api";

export const METRES_PER_NM = 1852;
export const MPS_PER_KNOT = METRES_PER_NM / 3600;
export const RADIANS_PER_DEGREE = Math.PI / 180;
export const EARTH_RADIUS_M = 6_371_008.8;
const WHOLE_KNOTS_FROM = 50;
const METRES_PER_FOOT = 0.3048;
const WGS84_RADIUS_M = 6_378_137;
const WGS84_ECCENTRICITY_SQUARED = 0.00669438;

export function wrapLongitude(degrees: number): number {
  return degrees - 360 * Math.round(degrees / 360);
}

/** `lat` is in radians. The radius of the meridian is `meridianShare * normalRadiusM`. */
function computeCurvature(lat: number) {
  const curvature = 1 - WGS84_ECCENTRICITY_SQUARED * Math.sin(lat) ** 2;
  return {
    normalRadiusM: WGS84_RADIUS_M / Math.sqrt(curvature),
    meridianShare: (1 - WGS84_ECCENTRICITY_SQUARED) / curvature,
  };
}

/** Returns where a track is after `timeS` on a constant true course, by mid-latitude sailing. */
export function advanceTrack({ lat, lon, speed_mps, course_deg }: Track, timeS: number): Position {
  const [course, distanceM] = [course_deg * RADIANS_PER_DEGREE, speed_mps * timeS];
  const [eastM, northM] = [distanceM * Math.sin(course), distanceM * Math.cos(course)];
  const midLat = lat * RADIANS_PER_DEGREE + northM / EARTH_RADIUS_M / 2;
  const { normalRadiusM, meridianShare } = computeCurvature(midLat);
  const metresPerDegree = normalRadiusM * RADIANS_PER_DEGREE;
  return {
    lat: lat + northM / metresPerDegree / meridianShare,
    lon: wrapLongitude(lon + eastM / metresPerDegree / Math.cos(midLat)),
  };
}

/** Returns the range and the initial true bearing on WGS-84, by Gauss's mid-latitude formulas. */
export function measureLine(from: Position, to: Position) {
  const midLat = ((from.lat + to.lat) / 2) * RADIANS_PER_DEGREE;
  const halfLatDelta = ((to.lat - from.lat) / 2) * RADIANS_PER_DEGREE;
  const halfLonDelta = (wrapLongitude(to.lon - from.lon) / 2) * RADIANS_PER_DEGREE;
  const { normalRadiusM, meridianShare } = computeCurvature(midLat);
  const east = Math.sin(halfLonDelta) * Math.cos(midLat);
  const north = Math.cos(halfLonDelta) * Math.sin(halfLatDelta) * meridianShare;
  const halfConvergence = Math.atan2(
    Math.sin(halfLonDelta) * Math.sin(midLat),
    Math.cos(halfLonDelta) * Math.cos(halfLatDelta),
  );
  return {
    rangeM: 2 * normalRadiusM * Math.asin(Math.min(1, Math.hypot(east, north))),
    bearingDeg: ((Math.atan2(east, north) - halfConvergence) / RADIANS_PER_DEGREE + 360) % 360,
  };
}

/** Formats degrees and minutes, such as 63°42.60′N. `hemispheres` is "NS" or "EW". */
export function formatAngle(degrees: number, hemispheres: string, digitCount: number): string {
  const factor = 10 ** digitCount;
  const minutes = Math.round(Math.abs(degrees) * 60 * factor) / factor;
  const wholeText = String(Math.floor(minutes / 60)).padStart(hemispheres === "NS" ? 2 : 3, "0");
  const minuteText = (minutes % 60).toFixed(digitCount).replace(/^\d(?!\d)/, "0$&");
  return `${wholeText}°${minuteText}′${hemispheres[degrees < 0 ? 1 : 0]}`;
}

export function formatPosition({ lat, lon }: Position): string {
  return `${formatAngle(lat, "NS", 2)} ${formatAngle(lon, "EW", 2)}`;
}

export function formatBearing(degrees: number): string {
  return `${String(Math.round(degrees) % 360).padStart(3, "0")}°`;
}

export function formatRange(metres: number): string {
  const miles = metres / METRES_PER_NM;
  if (miles < 0.5) return `${miles.toFixed(2)} NM (${Math.round(metres)} m)`;
  return `${miles.toFixed(miles < 10 ? 2 : 1)} NM`;
}

/** Returns the speed as it is shown: in tenths of a knot below 50 kn, and in whole knots above. */
export function roundToKnots(metresPerSecond: number): number {
  const knots = metresPerSecond / MPS_PER_KNOT;
  return knots < WHOLE_KNOTS_FROM ? Math.round(10 * knots) / 10 : Math.round(knots);
}

export function formatSpeed(metresPerSecond: number): string {
  const knots = roundToKnots(metresPerSecond);
  return `${knots.toFixed(knots < WHOLE_KNOTS_FROM ? 1 : 0)} kn`;
}

export function formatAltitude(metres: number): string {
  return `${formatCount(Math.round(metres / METRES_PER_FOOT / 100) * 100)} ft`;
}

/**
 * Shortens the sequence in a partition's ID to its last digits. A partition issues consecutive
 * sequences, and every console shortens them alike.
 */
export function formatTrackId(id: string): string {
  return id.replace(/^(p\d+-)\d*(\d{6})$/, "$1$2");
}

export function formatCount(count: number): string {
  return count.toLocaleString("en-US");
}

/** Formats the two largest units, such as 2 h 5 min. */
export function formatDuration(seconds: number): string {
  const parts = [
    [seconds / 86_400, "d"],
    [(seconds / 3600) % 24, "h"],
    [(seconds / 60) % 60, "min"],
    [seconds % 60, "s"],
  ] as const;
  const firstIndex = parts.findIndex(([count]) => count >= 1);
  if (firstIndex < 0) return "0 s";
  const shown = parts.slice(firstIndex, firstIndex + 2).filter(([count]) => count >= 1);
  return shown.map(([count, unit]) => `${Math.floor(count)} ${unit}`).join(" ");
}

/** `time` is in Unix seconds, here and below. */
export function formatTime(time: number): string {
  return `${new Date(time * 1000).toISOString().slice(-13, -5)}Z`;
}

export function formatDate(time: number): string {
  return new Date(time * 1000).toISOString().slice(0, -14);
}

export function formatDateTime(time: number): string {
  return `${formatDate(time)} ${formatTime(time)}`;
}

/** Returns the time since the last observation of a track, `elapsedS` after its picture. */
export function formatObservationAge(
  { observation_age_s }: Pick<Track, "observation_age_s">,
  elapsedS = 0,
): string {
  return observation_age_s === null
    ? "an unknown time"
    : formatDuration(observation_age_s + elapsedS);
}
