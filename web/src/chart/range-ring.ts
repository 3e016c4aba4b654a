/** The limit of a radar's range, which is no circle in the Mercator projection. */

import type { Position, Radar } from "../api";
import { EARTH_RADIUS_M, measureLine, RADIANS_PER_DEGREE } from "../units";
import type { Point, View } from "./view";

const MIN_HALF_EDGE_COUNT = 8;
const MAX_HALF_EDGE_COUNT = 360;

/** Returns the corners of a closed polygon, or none if the range lies outside `view`. */
export function projectRangeRing(view: View, radar: Radar): Point[] {
  const [rangeM, center] = [radar.range_km * 1000, view.project(radar)];
  const [arc, hemisphere] = [rangeM / EARTH_RADIUS_M, radar.lat < 0 ? -1 : 1];
  // The eastern half is computed in the northern hemisphere at longitude 0, and then mirrored.
  const origin = { lat: Math.abs(radar.lat), lon: 0 };
  const maxLat = Math.min(90, origin.lat + arc / RADIANS_PER_DEGREE);
  const maxRadiusPixels = 1.01 * rangeM * view.getPixelsPerMetre(maxLat);
  if (!(rangeM > 0) || !view.contains(center, maxRadiusPixels)) return [];
  // An edge then deviates from the arc by less than half a pixel.
  const requiredCount = Math.ceil(2 * Math.sqrt(maxRadiusPixels));
  const edgeCount = Math.min(MAX_HALF_EDGE_COUNT, Math.max(MIN_HALF_EDGE_COUNT, requiredCount));
  const half = Array.from({ length: edgeCount + 1 }, (_, index) => {
    const bearing = (Math.PI * index) / edgeCount;
    // The second step corrects the sphere to the ellipsoid.
    const estimate = measureLine(origin, computeDestination(origin.lat, bearing, arc));
    return computeDestination(origin.lat, bearing, (arc * rangeM) / estimate.rangeM);
  });
  const containsPole = half[0].lon > 90;
  if (containsPole) half.unshift({ lat: 90, lon: 180 });
  const projectHalf = (side: number) =>
    half.map(({ lat, lon }): Point => [
      center[0] + side * lon * RADIANS_PER_DEGREE * view.transform.k,
      view.project({ lat: hemisphere * lat, lon: 0 })[1],
    ]);
  return [...projectHalf(1), ...projectHalf(-1).reverse()];
}

/** Follows a great circle from longitude 0. `bearing` and `arc` are in radians. */
function computeDestination(latDeg: number, bearing: number, arc: number): Position {
  const [sinLat, cosLat] = [Math.sin, Math.cos].map((project) =>
    project(latDeg * RADIANS_PER_DEGREE),
  );
  const [east, north] = [Math.sin(arc) * Math.sin(bearing), Math.sin(arc) * Math.cos(bearing)];
  return {
    lat: Math.asin(sinLat * Math.cos(arc) + cosLat * north) / RADIANS_PER_DEGREE,
    lon: Math.atan2(east, cosLat * Math.cos(arc) - sinLat * north) / RADIANS_PER_DEGREE,
  };
}
