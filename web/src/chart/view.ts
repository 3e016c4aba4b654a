/** The Mercator projection from positions to screen pixels. */

import type { Position, Track } from "../api";
import { type Box, createBox } from "../feed/area";
import { EARTH_RADIUS_M, RADIANS_PER_DEGREE, wrapLongitude } from "../units";

export type Point = [x: number, y: number];

const MAX_LATITUDE_DEG = 89;

/** Returns Mercator coordinates in radians, with y pointing south as on the screen. */
export function projectToWorld({ lat, lon }: Position, originLon: number): Point {
  const clampedLat = Math.max(-MAX_LATITUDE_DEG, Math.min(MAX_LATITUDE_DEG, lat));
  return [
    wrapLongitude(lon - originLon) * RADIANS_PER_DEGREE,
    -Math.asinh(Math.tan(clampedLat * RADIANS_PER_DEGREE)),
  ];
}

export class View {
  constructor(
    readonly width: number,
    readonly height: number,
    /** The meridian at world x = 0. It lies in the picture, so the antimeridian is no edge. */
    readonly originLon: number,
    /** screen = world * k + (x, y) */
    readonly transform: { k: number; x: number; y: number },
  ) {}

  equals(other: View | undefined): boolean {
    return JSON.stringify(this) === JSON.stringify(other);
  }

  project(position: Position): Point {
    const [x, y] = projectToWorld(position, this.originLon);
    return [x * this.transform.k + this.transform.x, y * this.transform.k + this.transform.y];
  }

  /** Returns where `track` is after `seconds` on its course. */
  projectTrack(track: Track, seconds: number): Point {
    const [x, y] = this.project(track);
    const pixels = track.speed_mps * seconds * this.getPixelsPerMetre(track.lat);
    const course = track.course_deg * RADIANS_PER_DEGREE;
    return [x + pixels * Math.sin(course), y - pixels * Math.cos(course)];
  }

  unproject([x, y]: Point): Position {
    const { k, x: originX, y: originY } = this.transform;
    return {
      lat: Math.atan(Math.sinh((originY - y) / k)) / RADIANS_PER_DEGREE,
      lon: wrapLongitude((x - originX) / k / RADIANS_PER_DEGREE + this.originLon),
    };
  }

  getBox(): Box {
    const [north, south] = [0, this.height].map((y) => this.unproject([this.width / 2, y]));
    const widthDeg = this.width / this.transform.k / RADIANS_PER_DEGREE;
    return createBox(
      { ...north, lat: (north.lat + south.lat) / 2 },
      widthDeg,
      north.lat - south.lat,
    );
  }

  /** Returns the scale at `lat`, by default that of the centre. */
  getPixelsPerMetre(lat = this.unproject([0, this.height / 2]).lat): number {
    return this.transform.k / (EARTH_RADIUS_M * Math.cos(lat * RADIANS_PER_DEGREE));
  }

  contains([x, y]: Point, marginPixels = 0): boolean {
    const [halfWidth, halfHeight] = [this.width / 2, this.height / 2];
    return (
      Math.abs(x - halfWidth) <= halfWidth + marginPixels &&
      Math.abs(y - halfHeight) <= halfHeight + marginPixels
    );
  }
}
