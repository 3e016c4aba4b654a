/** On a radar: own ship, and the boxes that the console asks for instead of the whole picture. */

import { computed, signal } from "@preact/signals";

import type { Position } from "./api";
import { type Box, containsBox, createSquare, EMPTY_BOX, getCenter, scaleBox } from "./feed/area";
import { readTrack } from "./feed/frame";
import * as state from "./state";
import { measureLine } from "./units";

export const SURROUNDINGS_SIDE_M = 30_000;
/** The surroundings move when own ship has gone this far. */
export const SURROUNDINGS_STEP_M = 3000;
/** Their centre lies on this grid, so that the tabs of one browser share a stream. */
const CENTER_STEP_DEG = 0.01;
/** The box of the view is this much larger than the view, and is kept up to the second factor. */
const VIEW_MARGIN_FACTOR = 1.25;
const MAX_VIEW_FACTOR = 2;
/** A gesture asks for its box once it has paused for this long. */
const VIEW_DELAY_MS = 250;

/** Unset until the radar knows its position. */
export const surroundings = signal<Box>();
/** Unset while the chart shows nothing beyond the surroundings. */
const viewBox = signal<Box>();
const isHidden = signal(document.hidden);
let viewTimer: ReturnType<typeof setTimeout> | undefined;
let lastView: Box | undefined;

document.addEventListener("visibilitychange", () => (isHidden.value = document.hidden));

/** The main box first. One unset box is the whole picture. */
export const requestedBoxes = computed<(Box | undefined)[]>(() => {
  if (state.ownRadarId.value === undefined) return [undefined];
  const view = isHidden.value || state.replay.value ? undefined : viewBox.value;
  const boxes = [surroundings.value, view].filter(Boolean);
  return boxes.length > 0 ? boxes : [EMPTY_BOX];
});

/** The track of own ship in the shown picture, or else the position of its radar. */
export const ownShip = computed<state.RulerEnd | undefined>(() => {
  const [frame, id] = [state.picture.value?.frame, state.ownRadarId.value];
  if (!frame || id === undefined) return undefined;
  const index = frame.unitIndexes.get(id);
  if (index !== undefined) return { track: readTrack(frame, index), time: frame.time };
  const radar = frame.radars.find((candidate) => candidate.id === id);
  return radar && frame.watchingIds.has(id) ? { position: radar } : undefined;
});

export function setOwnPosition(position: Position) {
  const old = surroundings.value;
  if (old && measureLine(getCenter(old), position).rangeM < SURROUNDINGS_STEP_M) return;
  const [lat, lon] = [position.lat, position.lon].map(
    (degrees) => Math.round(degrees / CENTER_STEP_DEG) * CENTER_STEP_DEG,
  );
  surroundings.value = createSquare({ lat, lon }, SURROUNDINGS_SIDE_M);
  updateViewBox();
}

/** Takes the box that the chart shows. */
export function setView(view: Box) {
  if (state.ownRadarId.value === undefined || String(view) === String(lastView)) return;
  lastView = view;
  // A chart that follows a track never pauses.
  if (!state.isFollowing.value) clearTimeout(viewTimer);
  viewTimer = setTimeout(updateViewBox, VIEW_DELAY_MS);
}

function updateViewBox() {
  if (!lastView) return;
  const [own, old] = [surroundings.value, viewBox.value];
  const isKept =
    old && containsBox(old, lastView) && containsBox(scaleBox(lastView, MAX_VIEW_FACTOR), old);
  if (own && containsBox(own, lastView)) viewBox.value = undefined;
  else if (!isKept) viewBox.value = scaleBox(lastView, VIEW_MARGIN_FACTOR);
}
