/** Draws and reshapes the draft of a zone, with a mouse or a finger. */

import { pointer } from "d3-selection";

import type { Point, View } from "../chart/view";
import * as state from "../state";
import { RADIANS_PER_DEGREE, wrapLongitude } from "../units";
import { MAX_VERTEX_COUNT, type Vertex, type Zone } from "./api";
import { listZoneDifferences } from "./compare";
import { showsZones, type ZoneDraft, zoneDraft } from "./state";
import { measureBounds } from "./survey";

const HANDLE_PIXELS = { mouse: 10, touch: 22 };
/** A shorter edge has no handle in its middle, which would cover those of its ends. */
const MIN_SPLIT_PIXELS = 50;
/** The second half of a double click or tap zooms, and must not grab the corner of the first. */
const DOUBLE_CLICK_MS = 500;

let lastClick: { vertex: Vertex; time: number } | undefined;

export function startZone(kind: Zone["kind"]) {
  const [random] = crypto.getRandomValues(new BigUint64Array(1));
  // A mask for the clutter on land must not hide the aircraft above it.
  const domain = kind === "mask" ? "surface" : null;
  const filter = {
    domain,
    min_speed_mps: null,
    max_speed_mps: null,
    not_transmitting: false,
  } as const;
  editZone({ id: Number(random >> 11n), revision: 0, name: "", kind, vertices: [], ...filter });
}

export function editZone(zone: Zone) {
  state.ruler.value = undefined;
  showsZones.value = true;
  zoneDraft.value = { ...zone, base: zone, sentVersions: [] };
}

/** Bases `draft` on another officer's `saved` version, and adopts the fields that it left alone. */
export function rebaseDraft(draft: ZoneDraft, saved: Zone | undefined) {
  const base = saved ?? { ...draft.base, revision: 0 };
  const ownFields = listZoneDifferences(draft.base, draft);
  const changedFields = listZoneDifferences(draft.base, base);
  const adoptedFields = changedFields.filter((name) => !ownFields.includes(name));
  const addresses = mergeAddresses(draft.base.addresses, draft.addresses, base.addresses);
  const replacedFields = listZoneDifferences(base, draft).filter(
    (name) =>
      ownFields.includes(name) &&
      changedFields.includes(name) &&
      !(name === "addresses" && addresses),
  );
  updateDraft({
    ...(addresses && { addresses }),
    ...Object.fromEntries(adoptedFields.map((name) => [name, base[name]])),
    base,
    revision: base.revision,
    selectedIndex: undefined,
    awaitsRebase: false,
    conflict: { changedFields, replacedFields },
  });
}

/** Applies the additions and removals from `base` to `own` to the `saved` list. */
function mergeAddresses(base: string[] = [], own?: string[], saved?: string[]) {
  if (!own || !saved) return undefined;
  const kept = saved.filter((address) => own.includes(address) || !base.includes(address));
  return [...new Set([...kept, ...own.filter((address) => !base.includes(address))])];
}

export function updateDraft(changes: Partial<ZoneDraft>) {
  zoneDraft.value &&= { ...zoneDraft.value, ...changes };
}

/** A click extends a new zone. A saved one changes only through its handles. */
export function handleDraftClick(vertex: Vertex) {
  const draft = zoneDraft.value;
  lastClick = { vertex, time: performance.now() };
  if (draft?.revision === 0) insertVertex(draft.vertices.length, vertex);
}

export function removeSelectedVertex() {
  const { vertices = [], selectedIndex = vertices.length - 1 } = zoneDraft.value ?? {};
  updateDraft({ vertices: vertices.toSpliced(selectedIndex, 1), selectedIndex: undefined });
}

function insertVertex(index: number, vertex: Vertex) {
  const vertices = zoneDraft.value?.vertices ?? [];
  if (vertices.length >= MAX_VERTEX_COUNT) return;
  updateDraft({ vertices: vertices.toSpliced(index, 0, vertex), selectedIndex: index });
}

/** Projects the corners as one shape, also where the far side of the globe divides the chart. */
export function projectVertices(view: View, vertices: Vertex[]): Point[] {
  if (vertices.length === 0) return [];
  const { center } = measureBounds(vertices);
  const [centerX] = view.project(center);
  return vertices.map((vertex) => {
    const offset = wrapLongitude(vertex.lon - center.lon) * RADIANS_PER_DEGREE;
    return [centerX + offset * view.transform.k, view.project(vertex)[1]];
  });
}

/** Returns the handles that add a corner, each with the index of that corner. */
export function listMidpoints(points: Point[]): { point: Point; index: number }[] {
  if (points.length < 3 || points.length >= MAX_VERTEX_COUNT) return [];
  return points.flatMap(([x, y], index) => {
    const [nextX, nextY] = points[(index + 1) % points.length];
    const point: Point = [(x + nextX) / 2, (y + nextY) / 2];
    return Math.hypot(nextX - x, nextY - y) < MIN_SPLIT_PIXELS ? [] : [{ point, index: index + 1 }];
  });
}

/** A gesture that starts on a handle moves that corner, and neither pans nor clicks the chart. */
export function addHandleListeners(element: HTMLElement, getView: () => View) {
  let drag: { pointerId: number; index: number; offset: Point } | undefined;
  let isHandleGesture = false;
  const startDrag = (event: PointerEvent) => {
    if (!event.isPrimary) return;
    const [x, y] = pointer(event, element);
    const vertices = zoneDraft.value?.vertices ?? [];
    const points = projectVertices(getView(), vertices);
    const isJustAdded = (index: number) =>
      vertices[index] === lastClick?.vertex && performance.now() < lastClick.time + DOUBLE_CLICK_MS;
    const corners = points.flatMap((point, index) => (isJustAdded(index) ? [] : { point, index }));
    const getDistance = ({ point }: { point: Point }) => Math.hypot(point[0] - x, point[1] - y);
    const handle = [...corners, ...listMidpoints(points)]
      .filter(
        (h) => getDistance(h) <= HANDLE_PIXELS[event.pointerType === "mouse" ? "mouse" : "touch"],
      )
      .sort((a, b) => getDistance(a) - getDistance(b))
      .at(0);
    isHandleGesture = handle !== undefined && event.button === 0;
    if (!handle || !isHandleGesture) return;
    const { point, index } = handle;
    if (corners.includes(handle)) updateDraft({ selectedIndex: index });
    else insertVertex(index, getView().unproject(point));
    drag = { pointerId: event.pointerId, index, offset: [point[0] - x, point[1] - y] };
    element.setPointerCapture(event.pointerId);
  };
  element.addEventListener("pointerdown", startDrag, true);
  for (const type of ["pointerdown", "mousedown", "touchstart", "click", "dblclick"]) {
    const stopEvent = (event: Event) => isHandleGesture && event.stopImmediatePropagation();
    element.addEventListener(type, stopEvent, { capture: true, passive: true });
  }
  element.addEventListener("pointermove", (event) => {
    const vertices = zoneDraft.value?.vertices ?? [];
    if (drag?.pointerId !== event.pointerId || drag.index >= vertices.length) return;
    const [x, y] = pointer(event, element);
    const vertex = getView().unproject([x + drag.offset[0], y + drag.offset[1]]);
    updateDraft({ vertices: vertices.with(drag.index, vertex) });
  });
  element.addEventListener("lostpointercapture", () => (drag = undefined));
}
