/** Draws the zones, the marks, the alarms and the handles of a draft. */

import type { Frame } from "../feed/frame";
import { type Alarm, hasTrack, type MarkFields, type Sighting, type Zone } from "../marks/api";
import * as marks from "../marks/state";
import { listMidpoints, projectVertices } from "../marks/zone-editor";
import * as state from "../state";
import { formatCount, formatTime } from "../units";
import type { Overlay } from "./overlay";
import { addCircle, addLine, COLOR, type Context, drawLabel, strokeShape } from "./paint";
import type { Point, View } from "./view";

const MARK_PIXELS = 11;
const ALARM_PIXELS = 17;
const HANDLE_PIXELS = 6;
/** More of these in view would hide the tracks. Marks then shrink to dots, and the newest alarms keep their rings. */
const MAX_FRAME_COUNT = 100;
const MAX_RING_COUNT = 40;
const MAX_LABEL_COUNT = 30;

export const CLASSIFICATION_COLORS: Record<MarkFields["classification"], string> = {
  unknown: COLOR.text,
  friendly: COLOR.friendly,
  neutral: "#a8f07a",
  suspect: "#ffd84d",
  hostile: "#ff7ad9",
};

/** Returns the zones with their colours, without the one that the draft replaces. */
function listShownZones(): [Zone, string][] {
  const alarmedIds = new Set(marks.openAlarms.value.map(({ zone }) => zone));
  return marks.annotations.value.zones
    .filter(({ id }) => id !== marks.draftZoneId.value)
    .map((zone) => [zone, alarmedIds.has(zone.id) ? COLOR.alarm : COLOR[`${zone.kind}Zone`]]);
}

/** They belong to the background, which is not redrawn for each frame. */
export function drawZoneOutlines(context: Context, view: View) {
  for (const [zone, color] of listShownZones()) {
    drawOutline(context, zone, projectVertices(view, zone.vertices), color);
  }
}

/** Each label is at the northernmost corner in view. */
export function drawZoneLabels({ context, view, space }: Overlay, { zoneCounts }: Frame) {
  let labelCount = 0;
  for (const [zone, color] of listShownZones()) {
    const isMasking = zone.kind === "mask" && marks.appliesMasks.value;
    const count = isMasking ? ` · ${formatCount(zoneCounts.get(zone.id) ?? 0)} masked` : "";
    const corners = zone.vertices.toSorted((a, b) => b.lat - a.lat);
    const corner = corners.find((vertex) => view.contains(view.project(vertex), -20));
    if (!corner || labelCount++ >= MAX_LABEL_COUNT) continue;
    const [[x, y], text] = [view.project(corner), zone.name + count];
    const start = space.reserveBeside([x, y - 9], 0, context.measureText(text).width);
    if (start) drawLabel(context, text, start, color);
  }
}

function drawOutline(context: Context, { kind }: Zone, points: Point[], color: string) {
  strokeShape(context, { color, width: 2, dash: kind === "mask" ? [8, 5] : [] }, (path) => {
    addLine(path, points);
    path.closePath();
  });
}

export function drawDraft(overlay: Overlay) {
  const [{ context, view }, draft] = [overlay, marks.zoneDraft.value];
  if (!draft) return;
  const points = projectVertices(view, draft.vertices);
  drawOutline(context, draft, points, COLOR.ruler);
  context.fillStyle = `${COLOR.ruler}20`;
  context.fill();
  const drawHandle = (point: Point, radius: number, isFilled: boolean) => {
    strokeShape(context, { color: COLOR.ruler, width: 3 }, (path) =>
      addCircle(path, point, radius),
    );
    context.fillStyle = isFilled ? COLOR.ruler : COLOR.watchedSea;
    context.fill();
  };
  for (const { point } of listMidpoints(points)) drawHandle(point, HANDLE_PIXELS / 2, false);
  points.forEach((point, index) => drawHandle(point, HANDLE_PIXELS, index === draft.selectedIndex));
}

/** A ring is on each track of the alarm of a zone, or at the last position of a watched one. */
export function drawAlarms({ context, view, elapsedS }: Overlay, frame: Frame) {
  let ringCount = 0;
  const listPoints = ({
    track: id,
    other,
    zone,
    sighting,
  }: Alarm & { track: string; sighting: Sighting }) => {
    const track = zone === null ? undefined : marks.findNotableTrack(frame, id);
    const otherTrack = other && marks.findNotableTrack(frame, other);
    const point = track ? view.projectTrack(track, elapsedS) : view.project(sighting);
    return otherTrack ? [point, view.projectTrack(otherTrack, elapsedS)] : [point];
  };
  for (const point of marks.openAlarms.value.filter(hasTrack).reverse().flatMap(listPoints)) {
    if (!view.contains(point, ALARM_PIXELS)) continue;
    if (ringCount++ === MAX_RING_COUNT) return;
    strokeShape(context, { color: COLOR.alarm, width: 2.5 }, (path) =>
      addCircle(path, point, ALARM_PIXELS),
    );
  }
}

/** A watched track has a diamond, and another marked one a square. No filter hides them. */
export function drawMarks({ context, view, space, elapsedS }: Overlay, frame: Frame) {
  const visible = frame.annotations.marks.flatMap((mark) => {
    const track = marks.findNotableTrack(frame, mark.track);
    const lastPoint = mark.sighting && mark.watched ? view.project(mark.sighting) : undefined;
    const point = track ? view.projectTrack(track, elapsedS) : lastPoint;
    return point && view.contains(point, MARK_PIXELS) ? [{ mark, point }] : [];
  });
  for (const { mark, point } of visible) {
    const { track: id, name, watched, sighting } = mark;
    const color = CLASSIFICATION_COLORS[mark.classification];
    if (visible.length > MAX_FRAME_COUNT) {
      context.fillStyle = color;
      context.fillRect(Math.round(point[0]) - 2, Math.round(point[1]) - 2, 4, 4);
      continue;
    }
    strokeShape(context, { color, width: 1.5, dash: sighting ? [3, 3] : [] }, (path) =>
      addFrame(path, point, watched),
    );
    const text = sighting ? `${marks.getTrackName(id)} at ${formatTime(sighting.time)}` : name;
    if (!text || id === state.selection.value?.track.id) continue;
    const start = space.reserveBeside(point, ALARM_PIXELS + 3, context.measureText(text).width);
    if (start) drawLabel(context, text, start, color);
  }
}

function addFrame(path: CanvasPath, [x, y]: Point, isDiamond: boolean) {
  const corners = [0, 1, 2, 3].map((index): Point => {
    const angle = ((index + (isDiamond ? 0 : 0.5)) * Math.PI) / 2;
    return [x + 1.3 * MARK_PIXELS * Math.cos(angle), y + 1.3 * MARK_PIXELS * Math.sin(angle)];
  });
  addLine(path, corners);
  path.closePath();
}
