/** The boxes that a console on a radar asks for, as in the `bbox` of the API. */

import type { Position } from "../api";
import { EARTH_RADIUS_M, RADIANS_PER_DEGREE, wrapLongitude } from "../units";

/** `west` above `east` crosses the antimeridian. */
export type Box = [west: number, south: number, east: number, north: number];

/** Asks for the radars and the annotations, and for no track. */
export const EMPTY_BOX: Box = [0, 0, 0, 0];

export function measureWidthDeg([west, , east]: Box): number {
  return east - west + (west > east ? 360 : 0);
}

/** Returns the degrees from the western edge of `box` eastwards to `lon`. */
function measureOffsetDeg([west]: Box, lon: number): number {
  return (((lon - west) % 360) + 360) % 360;
}

export function containsPosition(box: Box, { lat, lon }: Position): boolean {
  return lat >= box[1] && lat <= box[3] && measureOffsetDeg(box, lon) <= measureWidthDeg(box);
}

export function containsBox(outer: Box, inner: Box): boolean {
  const [outerWidth, innerWidth] = [outer, inner].map(measureWidthDeg);
  const fitsWidth =
    outerWidth >= 360 || measureOffsetDeg(outer, inner[0]) + innerWidth <= outerWidth;
  return fitsWidth && inner[1] >= outer[1] && inner[3] <= outer[3];
}

export function getCenter(box: Box): Position {
  return { lat: (box[1] + box[3]) / 2, lon: wrapLongitude(box[0] + measureWidthDeg(box) / 2) };
}

export function createBox({ lat, lon }: Position, widthDeg: number, heightDeg: number): Box {
  const [south, north] = [Math.max(-90, lat - heightDeg / 2), Math.min(90, lat + heightDeg / 2)];
  if (widthDeg >= 360) return [-180, south, 180, north];
  return [wrapLongitude(lon - widthDeg / 2), south, wrapLongitude(lon + widthDeg / 2), north];
}

export function createSquare(center: Position, sideM: number): Box {
  const heightDeg = sideM / EARTH_RADIUS_M / RADIANS_PER_DEGREE;
  return createBox(center, heightDeg / Math.cos(center.lat * RADIANS_PER_DEGREE), heightDeg);
}

export function scaleBox(box: Box, factor: number): Box {
  return createBox(getCenter(box), factor * measureWidthDeg(box), factor * (box[3] - box[1]));
}
