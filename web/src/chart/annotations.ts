/** Draws the zones, the marks, the alarms and the handles of a draft above the tracks. */

import type { Frame } from "../feed/frame";
import type { MarkFields, Zone } from "../marks/api";
import * as marks from "../marks/state";
import { listMidpoints, projectVertices } from "../marks/zone-editor";
import * as state from "../state";
import { formatCount, formatTime } from "../units";
import type { Overlay } from "./overlay";
import { addCircle, addLine, COLOR, drawLabel, strokeShape } from "./paint";
import type { Point } from "./view";

const MARK_PIXELS = 11;
const ALARM_PIXELS = 17;
const HANDLE_PIXELS = 6;
/** More labels would hide the tracks. */
const MAX_LABEL_COUNT = 100;

export const CLASSIFICATION_COLORS: Record<MarkFields["classification"], string> = {
  unknown: COLOR.text,
  friendly: "#5fe0ff",
  neutral: "#a8f07a",
  suspect: "#ffd84d",
  hostile: "#ff7ad9",
};

export function drawZones(overlay: Overlay, { annotations, zoneCounts }: Frame) {
  const { context, view, space } = overlay;
  const alarmedIds = new Set(marks.openAlarms.value.map(({ zone }) => zone));
  for (const zone of annotations.zones.filter(({ id }) => id !== marks.zoneDraft.value?.id)) {
    const points = projectVertices(view, zone.vertices);
    const color = alarmedIds.has(zone.id) ? COLOR.alarm : COLOR[`${zone.kind}Zone`];
    drawOutline(overlay, zone, points, color);
    const isMasking = zone.kind === "mask" && marks.appliesMasks.value;
    const count = isMasking ? ` · ${formatCount(zoneCounts.get(zone.id) ?? 0)} masked` : "";
    const corners = points.filter((point) => view.contains(point)).sort((a, b) => a[1] - b[1]);
    for (const [x, y] of corners) {
      const start = space.reserveBeside(
        [x, y - 9],
        0,
        context.measureText(zone.name + count).width,
      );
      if (start) drawLabel(context, zone.name + count, start, color);
      if (start) break;
    }
  }
}

function drawOutline({ context }: Overlay, { kind }: Zone, points: Point[], color: string) {
  strokeShape(context, { color, width: 2, dash: kind === "mask" ? [8, 5] : [] }, (path) => {
    addLine(path, points);
    path.closePath();
  });
}

export function drawDraft(overlay: Overlay) {
  const [{ context, view }, draft] = [overlay, marks.zoneDraft.value];
  if (!draft) return;
  const points = projectVertices(view, draft.vertices);
  drawOutline(overlay, draft, points, COLOR.ruler);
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

/** A watched track has a diamond, and another marked one a square. No filter hides them. */
export function drawMarks(overlay: Overlay, frame: Frame) {
  const { context, view, space, elapsedS } = overlay;
  let labelCount = 0;
  const drawName = (text: string, point: Point, color: string) => {
    if (labelCount++ >= MAX_LABEL_COUNT) return;
    const start = space.reserveBeside(point, ALARM_PIXELS + 3, context.measureText(text).width);
    if (start) drawLabel(context, text, start, color);
  };
  strokeShape(context, { color: COLOR.alarm, width: 2.5 }, (path) => {
    for (const { track: id, cause, sighting } of marks.openAlarms.value) {
      const track = cause === "entry" ? marks.findNotableTrack(frame, id) : undefined;
      const point = track ? view.projectTrack(track, elapsedS) : view.project(sighting);
      if (view.contains(point, ALARM_PIXELS)) addCircle(path, point, ALARM_PIXELS);
    }
  });
  for (const { track: id, name, classification, watched, sighting } of frame.annotations.marks) {
    const track = marks.findNotableTrack(frame, id);
    const lastPoint = sighting && watched ? view.project(sighting) : undefined;
    const point = track ? view.projectTrack(track, elapsedS) : lastPoint;
    if (!point || !view.contains(point, MARK_PIXELS)) continue;
    const color = CLASSIFICATION_COLORS[classification];
    strokeShape(context, { color, width: 1.5, dash: track ? [] : [3, 3] }, (path) => {
      addFrame(path, point, watched);
    });
    if (id === state.selection.value?.track.id) continue;
    if (sighting)
      drawName(`${marks.getTrackName(id)} at ${formatTime(sighting.time)}`, point, color);
    else if (name) drawName(name, point, color);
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
