/** What lies above the tracks: their labels, the selection and the ruler. */

import type { Track } from "../api";
import { type Frame, readTrack } from "../feed/frame";
import { marksByTrack } from "../marks/state";
import { getIdentityLabel } from "../identity";
import { findRulerProblem, getEndPosition } from "../ruler";
import * as state from "../state";
import {
  formatAltitude,
  formatBearing,
  formatObservationAge,
  formatPosition,
  formatRange,
  formatSpeed,
  formatTime,
  formatTrackId,
  measureLine,
} from "../units";
import { type LabelSpace, TAG_HEIGHT_PIXELS } from "./label-space";
import {
  addCircle,
  addLine,
  COLOR,
  type Context,
  drawLabel,
  PROBLEM_COLORS,
  strokeShape,
} from "./paint";
import { projectRangeRing } from "./range-ring";
import type { Sprites } from "./sprites";
import { SYMBOLS } from "./symbols";
import type { Point, View } from "./view";

const MAX_TRACKS_WITH_IDS = 150;
const MAX_AGE_LABEL_CANDIDATES = 400;
const TAG_OFFSET_PIXELS = 22;

export interface Overlay {
  context: Context;
  view: View;
  space: LabelSpace;
  /** How far the tracks have advanced since the picture. */
  elapsedS: number;
}

/** Labels stale tracks with their age, and all tracks with their name or ID once there is room. */
export function drawTrackLabels({ context, space }: Overlay, sprites: Sprites) {
  const showsIds = sprites.visibleCount <= MAX_TRACKS_WITH_IDS;
  const selectedId = state.selection.value?.track.id;
  const staleCount = sprites.batches.reduce(
    (sum, b, i) => sum + (SYMBOLS[i].isStale ? b.length : 0),
    0,
  );
  // In a crowd of stale tracks a sample tells the age, and more labels would hide the tracks.
  const gap = staleCount > MAX_TRACKS_WITH_IDS ? 60 : 0;
  for (const [symbolIndex, batch] of [...sprites.batches.entries()].reverse()) {
    const { isStale, color } = SYMBOLS[symbolIndex];
    if (!isStale && !showsIds) continue;
    for (let index = 0; index < Math.min(batch.length, MAX_AGE_LABEL_CANDIDATES); index++) {
      const track = readTrack(sprites.frame, batch.trackIndexes[index]);
      const text = [
        showsIds && (getIdentityLabel(track.identity) ?? formatTrackId(track.id)),
        showsIds && describeHint(track),
        isStale && formatObservationAge(track, state.computePictureAgeS()),
      ]
        .filter(Boolean)
        .join(" · ");
      const [x, y] = batch.getPosition(index);
      // A name takes the place of the ID.
      const isNamed = track.unit !== undefined || marksByTrack.value.get(track.id)?.name;
      if (track.id === selectedId || (!isStale && isNamed)) continue;
      const [size, { width }] = [sprites.sizePixels, context.measureText(text)];
      const start = space.reserveBeside([x, y + size / 3], size / 2 + 2, width, gap);
      if (start) drawLabel(context, text, start, color);
    }
  }
}

export function drawSelection(overlay: Overlay, frame: Frame) {
  const { context, view, elapsedS } = overlay;
  const radar = frame.radars.find(({ id }) => id === state.selectedRadarId.value);
  if (radar) {
    const center = view.project(radar);
    strokeShape(context, { color: COLOR.network, width: 1.5, dash: [6, 4] }, (path) => {
      addLine(path, projectRangeRing(view, radar));
    });
    drawBrackets(overlay, center, `R${radar.id}`, COLOR.text);
  }
  const marked = state.markedPosition.value;
  if (marked) drawBrackets(overlay, view.project(marked), formatPosition(marked), COLOR.ruler);
  if (!state.selection.value) return;
  const { track, time, trail, absence } = state.selection.value;
  const center = view.projectTrack(track, absence ? 0 : elapsedS);
  const trailPoints = [...trail.map((point) => view.project(point)), center];
  strokeShape(context, { color: COLOR.watchedSea, width: 4 }, (path) => addLine(path, trailPoints));
  strokeShape(context, { color: COLOR.text, width: 1.5 }, (path) => addLine(path, trailPoints));
  if (absence)
    return drawBrackets(
      overlay,
      center,
      `#${formatTrackId(track.id)} at ${formatTime(time)}`,
      COLOR.alarm,
    );
  const sources = frame.radars.filter(({ id }) => track.sources.some(([source]) => source === id));
  strokeShape(context, { color: `${COLOR.text}70`, dash: [2, 4] }, (path) => {
    for (const source of sources) addLine(path, [center, view.project(source)]);
  });
  strokeShape(context, { color: COLOR.text }, (path) => {
    for (const source of sources) addCircle(path, view.project(source), 3);
    addCircle(path, center, track.accuracy_m * view.getPixelsPerMetre(track.lat));
  });
  drawBrackets(overlay, center, describeTrack(track), COLOR.text);
}

export function drawHover(overlay: Overlay, track: Track) {
  const { context, view, elapsedS } = overlay;
  if (track.id === state.selection.value?.track.id) return;
  const center = view.projectTrack(track, elapsedS);
  strokeShape(context, { color: COLOR.text }, (path) => addCircle(path, center, 12));
  drawTag(overlay, describeTrack(track), center, COLOR.text);
}

export function drawRuler(overlay: Overlay) {
  const { context, view, elapsedS } = overlay;
  const [ends, cursor] = [state.ruler.value ?? [], state.cursor.value];
  const points = ends.map((end) => {
    if ("position" in end) return view.project(end.position);
    return view.projectTrack(end.track, end.absence ? 0 : elapsedS);
  });
  if (points.length === 1 && cursor) points.push(view.project(cursor));
  const problem = findRulerProblem(ends);
  const isVoid = problem?.severity === "alarm";
  const color = problem ? PROBLEM_COLORS[problem.severity] : COLOR.ruler;
  const addRuler = (path: CanvasPath) => {
    addLine(path, points);
    for (const point of points) addCircle(path, point, 4);
  };
  strokeShape(context, { color: COLOR.watchedSea, width: 4 }, addRuler);
  strokeShape(context, { color, width: 1.5, dash: isVoid ? [4, 4] : [] }, addRuler);
  if (points.length < 2) return;
  // The reading is that of the picture's time, as in the panel, although the line moves on.
  const [from, to = view.unproject(points[1])] = ends.map(getEndPosition);
  const { rangeM, bearingDeg } = measureLine(from, to);
  const reading = `${formatBearing(bearingDeg)}T  ${formatRange(rangeM)}`;
  const text = [!isVoid && reading, problem?.text].filter(Boolean).join("  ");
  drawTag(overlay, text, points[1], color);
}

function describeTrack(track: Track): string {
  const parts = [
    `#${formatTrackId(track.id)}`,
    formatBearing(track.course_deg),
    formatSpeed(track.speed_mps),
  ];
  const name = marksByTrack.value.get(track.id)?.name || getIdentityLabel(track.identity);
  // The isolates keep a right-to-left name from reordering the numbers.
  if (name) parts.unshift(`\u2068${name}\u2069`);
  if (track.possibly) parts.push(describeHint(track));
  if (track.alt_m !== null) parts.push(formatAltitude(track.alt_m));
  const age = formatObservationAge(track, state.computePictureAgeS());
  parts.push(track.age_cycles > 0 ? `stale ${age}` : `age ${age}`);
  return parts.join("  ");
}

/** Shows the name of the track that `track` may be as a question. */
function describeHint({ possibly: [id] = [] }: Track): string {
  return id ? `= \u2068${marksByTrack.value.get(id)?.name || formatTrackId(id)}\u2069?` : "";
}

function drawBrackets(overlay: Overlay, [x, y]: Point, text: string, color: string) {
  if (!overlay.view.contains([x, y], 14)) return;
  strokeShape(overlay.context, { color, width: 2 }, (path) => {
    for (const dx of [-14, 14]) {
      for (const dy of [-14, 14]) {
        addLine(path, [
          [x + dx / 2, y + dy],
          [x + dx, y + dy],
          [x + dx, y + dy / 2],
        ]);
      }
    }
  });
  drawTag(overlay, text, [x, y], color);
}

function drawTag({ context, space }: Overlay, text: string, anchor: Point, color: string) {
  const width = context.measureText(text).width + 12;
  const [x, y] = space.reserveTag(anchor, TAG_OFFSET_PIXELS, width);
  const top = y - TAG_HEIGHT_PIXELS / 2;
  strokeShape(context, { color }, (path) =>
    path.roundRect(x - 0.5, top - 0.5, width, TAG_HEIGHT_PIXELS, 3),
  );
  context.fillStyle = COLOR.watchedSea;
  context.fill();
  context.fillStyle = color;
  context.fillText(text, x + 6, y);
}
