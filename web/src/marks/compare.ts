/** Finds the fields in which two versions of a mark or a zone differ. */

import { wrapLongitude } from "../units";
import type { MarkFields, Vertex, Zone } from "./api";

export const MARK_FIELD_LABELS = {
  name: "name",
  classification: "class",
  note: "note",
  watched: "watch state",
};
export const ZONE_FIELD_LABELS = {
  name: "name",
  kind: "kind",
  trigger: "trigger",
  distance_m: "distance",
  duration_s: "duration",
  addresses: "addresses",
  vertices: "shape",
  domain: "domain",
  min_speed_mps: "minimum speed",
  max_speed_mps: "maximum speed",
  not_transmitting: "transponder filter",
};
/** A replica rounds to 0.00001° and 0.01 m/s, so a saved value is within half of that. */
const POSITION_TOLERANCE_DEG = 0.6e-5;
const SPEED_TOLERANCE_MPS = 0.006;

export type ZoneField = keyof typeof ZONE_FIELD_LABELS;

/** Compares only the fields that `next` has. */
export function listMarkDifferences(base: MarkFields, next: Partial<MarkFields>) {
  const names = Object.keys(MARK_FIELD_LABELS) as (keyof MarkFields)[];
  return names.filter((name) => name in next && !isSameValue(base[name], next[name]));
}

export function listZoneDifferences(base: Zone, next: Zone): ZoneField[] {
  const [baseShape, nextShape] = [base.vertices, next.vertices].map(removeRepeatedVertices);
  const hasSameShape =
    baseShape.length === nextShape.length &&
    baseShape.every((vertex, index) => isSameVertex(vertex, nextShape[index]));
  return (Object.keys(ZONE_FIELD_LABELS) as ZoneField[]).filter((name) =>
    name === "vertices" ? !hasSameShape : !isSameValue(base[name], next[name]),
  );
}

export function isSameZone(base: Zone | undefined, next: Zone): boolean {
  return base !== undefined && listZoneDifferences(base, next).length === 0;
}

/** A replica drops a corner that repeats its predecessor, and a last one that repeats the first. */
function removeRepeatedVertices(vertices: Vertex[]): Vertex[] {
  const distinct = vertices.filter(
    (v, index) => index === 0 || !isSameVertex(v, vertices[index - 1]),
  );
  const isClosed = distinct.length > 1 && isSameVertex(distinct[0], distinct[distinct.length - 1]);
  return isClosed ? distinct.slice(0, -1) : distinct;
}

function isSameVertex(first: Vertex, second: Vertex): boolean {
  const offsets = [first.lat - second.lat, wrapLongitude(first.lon - second.lon)];
  return offsets.every((offset) => Math.abs(offset) < POSITION_TOLERANCE_DEG);
}

function isSameValue(first: unknown, second: unknown): boolean {
  if (typeof first === "number" && typeof second === "number")
    return Math.abs(first - second) < SPEED_TOLERANCE_MPS;
  if (typeof first === "string" && typeof second === "string")
    return first.trim() === second.trim();
  if (Array.isArray(first) && Array.isArray(second)) return first.join() === second.join();
  return first === second;
}
