/** Draws own units, the crew's pending marks, and which parts of the chart a radar has received. */

import type { Area } from "../api";
import { type Box, measureWidthDeg } from "../feed/area";
import { type Frame, readTrack } from "../feed/frame";
import { getUnitName } from "../identity";
import { computeExpectedMark, pendingTracks } from "../marks/outbox";
import { marksByTrack } from "../marks/state";
import * as state from "../state";
import { formatDuration, RADIANS_PER_DEGREE } from "../units";
import { CLASSIFICATION_COLORS } from "./annotations";
import { createPattern } from "./background";
import type { Overlay } from "./overlay";
import { addCircle, COLOR, type Context, drawLabel, strokeShape } from "./paint";
import type { Point, View } from "./view";

const UNIT_PIXELS = 12;
const PENDING_PIXELS = 15;
/** The labels of more units would hide the tracks. */
const MAX_LABELLED_UNIT_COUNT = 40;
const CAPTION_SPACING_PIXELS: Point = [230, 130];
const GRID: Point[] = Array.from({ length: 9 }, (_, index): Point[] => [
  [index, 0],
  [0, index],
]).flat();

type Rectangle = [x: number, y: number, width: number, height: number];

/** Returns the rectangle of `box` on the screen, and its copies a turn of the globe away. */
function projectBox(view: View, box: Box): Rectangle[] {
  const [left, top] = view.project({ lat: box[3], lon: box[0] });
  const [, bottom] = view.project({ lat: box[1], lon: box[0] });
  const pixelsPerDegree = view.transform.k * RADIANS_PER_DEGREE;
  const width = measureWidthDeg(box) * pixelsPerDegree;
  return [-360, 0].map((turnDeg) => [left + turnDeg * pixelsPerDegree, top, width, bottom - top]);
}

/** Covers what lies in no received box with a grid, and tints a box of an older cycle. */
export function drawAreas(context: Context, view: View, areas?: Area[]) {
  if (!areas) return;
  context.save();
  for (const { box, lagS } of areas) {
    const rectangles = projectBox(view, box);
    context.fillStyle = `${COLOR.stale}1c`;
    if (lagS > 0) for (const rectangle of rectangles) context.fillRect(...rectangle);
    // The boxes come in the order of precedence.
    context.beginPath();
    context.rect(0, 0, view.width, view.height);
    for (const rectangle of rectangles) context.rect(...rectangle);
    context.clip("evenodd");
  }
  for (const style of [`${COLOR.unreceived}d0`, createPattern(context, COLOR.grid, GRID)]) {
    context.fillStyle = style;
    context.fillRect(0, 0, view.width, view.height);
  }
  context.restore();
}

/** Repeats a caption over each part of the chart that is not of the picture's cycle. */
export function drawAreaCaptions({ context, view, space }: Overlay, { areas }: Frame) {
  if (!areas) return;
  const shapes = areas.map(({ box, lagS }) => ({ lagS, rectangles: projectBox(view, box) }));
  const findLagS = (x: number, y: number) =>
    shapes.find(({ rectangles }) =>
      rectangles.some(
        ([left, top, width, height]) =>
          x >= left && x <= left + width && y >= top && y <= top + height,
      ),
    )?.lagS;
  const [stepX, stepY] = CAPTION_SPACING_PIXELS;
  for (let y = stepY / 3; y < view.height; y += stepY) {
    for (let x = stepX / 3; x < view.width; x += stepX) {
      const lagS = findLagS(x, y);
      if (lagS !== undefined && lagS <= 0) continue;
      const text = lagS === undefined ? "NOT RECEIVED" : `${formatDuration(lagS)} OLDER`;
      const { width } = context.measureText(text);
      if (findLagS(x + width, y) === lagS && space.reserve([x, y], width))
        drawLabel(context, text, [x, y], COLOR.stale);
    }
  }
}

/** A unit has a ring, and own ship a double one. No filter hides them. */
export function drawUnits({ context, view, space, elapsedS }: Overlay, frame: Frame) {
  const color = COLOR.friendly;
  const visible = [...frame.unitIndexes].flatMap(([radar, index]) => {
    const track = readTrack(frame, index);
    const point = view.projectTrack(track, elapsedS);
    const isOwn = radar === state.ownRadarId.value;
    return view.contains(point, UNIT_PIXELS) ? [{ track, point, isOwn }] : [];
  });
  const isCrowded = visible.length > MAX_LABELLED_UNIT_COUNT;
  for (const { track, point, isOwn } of visible) {
    const radii = isOwn ? [UNIT_PIXELS, UNIT_PIXELS + 4] : [UNIT_PIXELS / (isCrowded ? 2 : 1)];
    strokeShape(context, { color, width: 1.5 }, (path) => {
      for (const radius of radii) addCircle(path, point, radius);
    });
    const isNamed = marksByTrack.value.get(track.id)?.name;
    if ((isCrowded && !isOwn) || isNamed || track.id === state.selection.value?.track.id) continue;
    const text = getUnitName(track);
    const start = space.reserveBeside(point, UNIT_PIXELS + 8, context.measureText(text).width);
    if (start) drawLabel(context, text, start, color);
  }
}

export function drawPendingMarks({ context, view, space, elapsedS }: Overlay) {
  for (const track of pendingTracks.value) {
    const [x, y] = view.projectTrack(track, elapsedS);
    if (!view.contains([x, y], PENDING_PIXELS)) continue;
    const { name, classification } = computeExpectedMark(track.id);
    const color = CLASSIFICATION_COLORS[classification];
    strokeShape(context, { color, width: 1.5, dash: [2, 3] }, (path) =>
      path.rect(x - PENDING_PIXELS, y - PENDING_PIXELS, 2 * PENDING_PIXELS, 2 * PENDING_PIXELS),
    );
    if (track.id === state.selection.value?.track.id) continue;
    const text = `\u2068${name}\u2069 (pending)`;
    const start = space.reserveBeside([x, y], PENDING_PIXELS + 5, context.measureText(text).width);
    if (start) drawLabel(context, text, start, color);
  }
}
