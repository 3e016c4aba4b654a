/** Relates the tracks of a picture to its marks and zones. It runs in the worker. */

import type { Track } from "../api";
import { type Point, projectToWorld } from "../chart/view";
import { findWarning, isDark, isInDistress } from "../identity";
import { wrapLongitude } from "../units";
import { type Annotations, isOpen, listTrackIds, type Vertex, type Zone } from "./api";

export interface Survey {
  /** The index of each track that has a mark or an alarm, by its ID. */
  notableIndexes: Map<string, number>;
  /** For each track, 1 if a mask zone hides it, or an officer has dropped it. */
  maskFlags: Uint8Array;
  maskedCount: number;
  /** By the ID of a zone, the number of tracks inside that pass its filter. */
  zoneCounts: Map<number, number>;
}

/**
 * A mask never hides an own unit, or a track that has a warning, or is or may be one with a mark or an open alarm. In a partial picture it
 * hides nothing, since the marks that are known there can be outdated.
 */
export function surveyTracks(
  tracks: Track[],
  { marks, zones, alarms, corrections = [] }: Annotations,
  isPartial = false,
): Survey {
  const notableIds = new Set([...marks, ...alarms.filter(isOpen)].flatMap(listTrackIds));
  const notableIndexes = new Map<string, number>();
  const listedIds = new Set([...marks, ...alarms].flatMap(listTrackIds));
  tracks.forEach(({ id }, index) => listedIds.has(id) && notableIndexes.set(id, index));
  const [maskFlags, zoneCounts] = [new Uint8Array(tracks.length), new Map<number, number>()];
  const dropped = corrections.filter(({ action }) => action === "drop" && !isPartial);
  const droppedIds = new Set(dropped.map(({ tracks }) => tracks[0]));
  if (droppedIds.size > 0)
    tracks.forEach(
      ({ id, identity }, index) =>
        (maskFlags[index] = Number(droppedIds.has(id) && !isInDistress(identity))),
    );
  for (const zone of zones) {
    const isInside = buildContainmentTest(zone.vertices);
    let count = 0;
    tracks.forEach((track, index) => {
      if (!isInside(track) || !passesFilter(zone, track)) return;
      if (
        zone.kind === "mask" &&
        (isPartial ||
          track.unit !== undefined ||
          [track.id, ...(track.possibly ?? [])].some((id) => notableIds.has(id)) ||
          findWarning(track.identity))
      )
        return;
      if (zone.kind === "mask") maskFlags[index] = 1;
      count++;
    });
    zoneCounts.set(zone.id, count);
  }
  const maskedCount = maskFlags.reduce((sum, flag) => sum + flag, 0);
  return { notableIndexes, maskFlags, maskedCount, zoneCounts };
}

/** A track of unknown domain raises the alarms of both domains, and the mask of neither hides it. */
function passesFilter(zone: Zone, track: Track): boolean {
  const { domain, speed_mps, identity } = track;
  return (
    (zone.addresses?.some((it) => it === identity?.mmsi || it === identity?.icao) ?? true) &&
    ((zone.domain ?? domain) === domain || (domain === "unknown" && zone.kind === "alarm")) &&
    speed_mps >= (zone.min_speed_mps ?? 0) &&
    speed_mps <= (zone.max_speed_mps ?? Infinity) &&
    (!zone.not_transmitting || isDark(track))
  );
}

/** Returns the centre and the size of the box around a zone, which spans at most 180°. */
export function measureBounds(vertices: Vertex[]) {
  const lats = vertices.map(({ lat }) => lat);
  const lons = vertices.map(({ lon }) => wrapLongitude(lon - vertices[0].lon));
  const [south, north] = [Math.min(...lats), Math.max(...lats)];
  const [west, east] = [Math.min(...lons), Math.max(...lons)];
  const lon = wrapLongitude(vertices[0].lon + (west + east) / 2);
  return {
    center: { lat: (south + north) / 2, lon },
    heightDeg: north - south,
    widthDeg: east - west,
  };
}

/** The edges are straight on the chart, as they are for the replicas. */
function buildContainmentTest(vertices: Vertex[]): (position: Vertex) => boolean {
  const { center, heightDeg, widthDeg } = measureBounds(vertices);
  const points = vertices.map((vertex) => projectToWorld(vertex, center.lon));
  return (position) =>
    Math.abs(position.lat - center.lat) <= heightDeg / 2 &&
    Math.abs(wrapLongitude(position.lon - center.lon)) <= widthDeg / 2 &&
    isInsidePolygon(points, projectToWorld(position, center.lon));
}

/** The even-odd rule. */
function isInsidePolygon(points: Point[], [x, y]: Point): boolean {
  let isInside = false;
  for (let index = 0, from = points[points.length - 1]; index < points.length; index++) {
    const to = points[index];
    if (from[1] > y !== to[1] > y) {
      isInside = isInside !== x < from[0] + ((to[0] - from[0]) * (y - from[1])) / (to[1] - from[1]);
    }
    from = to;
  }
  return isInside;
}
