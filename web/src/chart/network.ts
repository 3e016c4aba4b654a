/** The network layer: regions and links beneath the tracks, radars and replicas above them. */

import type { HeadStatus, Radar } from "../api";
import { computeMeanLoad, findProblem, MAX_LOAD_RATIO } from "../diagnosis";
import { isHeard } from "../radar-state";
import * as state from "../state";
import type { LabelSpace } from "./label-space";
import {
  addCircle,
  addLine,
  COLOR,
  type Context,
  drawLabel,
  PROBLEM_COLORS,
  strokeShape,
} from "./paint";
import { type Rectangle, traceOutline } from "./outline";
import type { Point, View } from "./view";

const LOAD_BAR_PIXELS = 36;
/** The load ratio at the end of a bar. */
export const FULL_LOAD_RATIO = 2;
const MAX_NAMED_RADARS = 80;
const MAX_DESCRIBED_PROBLEMS = 8;

/** The golden ratio gives distant hues to nearby IDs. Red and amber are left to problems. */
export function getHeadColor(head: HeadStatus, opacity = 1): string {
  return `oklch(0.75 0.13 ${120 + 230 * ((head.id * 0.618) % 1)} / ${opacity})`;
}

export function drawRegionsAndLinks(context: Context, view: View, radars: Radar[]) {
  const status = state.network.value;
  if (!status) return;
  for (const head of status.heads) {
    const rectangles = head.region.map((box): Rectangle => {
      const northWest = view.project({ lat: box.north_deg, lon: box.west_deg });
      const southEast = view.project({ lat: box.south_deg, lon: box.east_deg });
      return [northWest.map(Math.round), southEast.map(Math.round)];
    });
    // A tint would make watched sea look unwatched, so only the selected region gets one.
    if (head.id === state.selectedRadarId.value) {
      context.beginPath();
      for (const [[x, y], [right, bottom]] of rectangles) context.rect(x, y, right - x, bottom - y);
      context.fillStyle = getHeadColor(head, 0.25);
      context.fill();
    }
    strokeShape(context, { color: getHeadColor(head, 0.8), width: 2 }, (path) => {
      for (const segment of traceOutline(rectangles)) addLine(path, segment);
    });
  }
  const points = new Map(radars.map((radar) => [radar.id, view.project(radar)]));
  const silentIds = new Set(radars.filter((radar) => !isHeard(radar)).map((radar) => radar.id));
  for (const { id, point } of listReplicas(view)) points.set(id, point);
  strokeShape(context, { color: `${COLOR.network}b0` }, (path) => {
    for (const { id, health } of status.radars) {
      const [from, to] = [points.get(id), points.get(health.next_hop ?? -1)];
      if (from && to && !silentIds.has(id)) addLine(path, [from, to]);
    }
  });
}

export function drawNodes(context: Context, view: View, radars: Radar[], space: LabelSpace) {
  const status = state.network.value;
  const statuses = new Map(status?.radars.map((radar) => [radar.id, radar]));
  const heads = new Map(status?.heads.map((head) => [head.id, head]));
  const meanLoad = computeMeanLoad([...heads.values()]);
  const labels: { text: string; point: Point; color: string; rank: number }[] = [];
  const visible = radars.filter((radar) => view.contains(view.project(radar), 20));
  const problemCount = visible.filter((radar) => findProblem(radar, statuses.get(radar.id))).length;
  const isSparse = visible.length <= MAX_NAMED_RADARS;
  for (const radar of visible) {
    const [point, head] = [view.project(radar), heads.get(radar.id)];
    const problem = findProblem(radar, statuses.get(radar.id));
    const problemColor = problem && PROBLEM_COLORS[problem.severity];
    const color = problemColor ?? (head ? getHeadColor(head) : COLOR.network);
    drawRadar(context, point, color, head ? 8 : isSparse || problem ? 4.5 : 3, Boolean(head));
    if (head) drawLoadBar(context, point, head.load / meanLoad, color);
    const detail = problem ? problemCount <= MAX_DESCRIBED_PROBLEMS && problem.text : "head";
    const text = `R${radar.id} ${detail || ""}`.trim();
    if (problem || (head && isSparse)) labels.push({ text, point, color, rank: problem ? 1 : 2 });
  }
  for (const { id, point, label, isWell } of listReplicas(view)) {
    const color = isWell ? COLOR.text : COLOR.alarm;
    context.fillStyle = label === "leader" ? color : COLOR.watchedSea;
    context.fillRect(point[0] - 6, point[1] - 6, 12, 12);
    strokeShape(context, { color, width: 2 }, (path) =>
      path.rect(point[0] - 6, point[1] - 6, 12, 12),
    );
    labels.push({ text: `Root ${id} ${label}`, point, color, rank: 0 });
  }
  for (const { text, point, color } of labels.sort((a, b) => a.rank - b.rank)) {
    const start = space.reserveBeside(point, 12, context.measureText(text).width);
    if (start) drawLabel(context, text, start, color);
  }
}

export function describeReplica({ failure, status }: state.ReplicaReport) {
  if (failure || !status?.replica) return { label: failure ?? "no replica", isWell: false };
  if (status.replica.state === "recovering") return { label: "recovering", isWell: false };
  if (status.scope !== "global") return { label: "no majority", isWell: false };
  return { label: status.replica.state, isWell: true };
}

function listReplicas(view: View) {
  return state.replicas.value.flatMap((report) => {
    const { status } = report;
    if (!status?.position || !status.replica) return [];
    const point = view.project({ lat: status.position.lat_deg, lon: status.position.lon_deg });
    return [{ id: status.id, point, ...describeReplica(report) }];
  });
}

function drawRadar(context: Context, point: Point, color: string, radius: number, isHead: boolean) {
  strokeShape(context, { color: COLOR.watchedSea, width: 5 }, (path) =>
    addCircle(path, point, radius),
  );
  context.fillStyle = isHead ? color : COLOR.watchedSea;
  context.fill();
  strokeShape(context, { color, width: 1.8 }, (path) => addCircle(path, point, radius));
}

function drawLoadBar(context: Context, [x, y]: Point, ratio: number, color: string) {
  const [left, top] = [x - LOAD_BAR_PIXELS / 2, y + 13];
  const toPixels = (value: number) => Math.min(1, value / FULL_LOAD_RATIO) * LOAD_BAR_PIXELS;
  context.fillStyle = "#000c";
  context.fillRect(left - 1, top - 1, LOAD_BAR_PIXELS + 2, 7);
  context.fillStyle = ratio > MAX_LOAD_RATIO ? COLOR.alarm : color;
  context.fillRect(left, top, toPixels(ratio), 5);
  context.fillStyle = COLOR.text;
  context.fillRect(left + toPixels(MAX_LOAD_RATIO), top - 2, 1.5, 9);
}
