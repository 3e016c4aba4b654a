/** Nautical units, and the text for positions, bearings and times. */

import type { Position } from "./api";

export const METRES_PER_NM = 1852;
export const MPS_PER_KNOT = METRES_PER_NM / 3600;
export const RADIANS_PER_DEGREE = Math.PI / 180;
export const EARTH_RADIUS_M = 6_371_008.8;
const METRES_PER_FOOT = 0.3048;
const WGS84_RADIUS_M = 6_378_137;
const WGS84_ECCENTRICITY_SQUARED = 0.00669438;

export function wrapLongitude(degrees: number): number {
  return degrees - 360 * Math.round(degrees / 360);
}

/** Returns the range and the initial true bearing on WGS-84, by Gauss's mid-latitude formulas. */
export function measureLine(from: Position, to: Position) {
  const midLat = ((from.lat + to.lat) / 2) * RADIANS_PER_DEGREE;
  const halfLatDelta = ((to.lat - from.lat) / 2) * RADIANS_PER_DEGREE;
  const halfLonDelta = (wrapLongitude(to.lon - from.lon) / 2) * RADIANS_PER_DEGREE;
  const curvature = 1 - WGS84_ECCENTRICITY_SQUARED * Math.sin(midLat) ** 2;
  const normalRadiusM = WGS84_RADIUS_M / Math.sqrt(curvature);
  const meridianShare = (1 - WGS84_ECCENTRICITY_SQUARED) / curvature;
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

export function formatSpeed(metresPerSecond: number): string {
  const knots = metresPerSecond / MPS_PER_KNOT;
  return `${knots.toFixed(knots < 50 ? 1 : 0)} kn`;
}

export function formatAltitude(metres: number): string {
  return `${formatCount(Math.round(metres / METRES_PER_FOOT / 100) * 100)} ft`;
}

export function formatCount(count: number): string {
  return count.toLocaleString("en-US");
}

export function formatDuration(seconds: number): string {
  const [minutes, rest] = [Math.floor(seconds / 60), Math.floor(seconds % 60)];
  if (minutes === 0) return `${rest} s`;
  return rest === 0 ? `${minutes} min` : `${minutes} min ${rest} s`;
}

export function formatTime(cycle: number): string {
  return `${new Date(cycle * 1000).toISOString().slice(11, 19)}Z`;
}

export function formatDate(cycle: number): string {
  return new Date(cycle * 1000).toISOString().slice(0, 10);
}
