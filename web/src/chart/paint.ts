/** The colours of the chart, and drawing steps that its layers share. */

import type { Point, View } from "./view";

export type Context = CanvasRenderingContext2D;

/** style.css repeats those that the panels use. */
export const COLOR = {
  watchedSea: "#04162a",
  unwatchedSea: "#25282d",
  unreceived: "#1a0f08",
  grid: "#54371c",
  friendly: "#5fe0ff",
  hatch: "#3d424a",
  unwatchedAir: "#41648f",
  land: "#3b3927",
  coast: "#a39e74",
  graticule: "#9fb8d022",
  muted: "#8ea2b5",
  text: "#e8f0f7",
  surface: "#3fd9ad",
  air: "#79b4ff",
  unknown: "#e6e08a",
  stale: "#ffb03d",
  alarm: "#ff6262",
  network: "#c9a2ff",
  ruler: "#fff27a",
  alarmZone: "#ff9d7a",
  maskZone: "#b9c4cf",
};

export const PROBLEM_COLORS = { alarm: COLOR.alarm, warning: COLOR.stale, note: COLOR.muted };

/** Returns the bytes of a colour such as #3fd9ad. */
export function parseColor(color: string, opacity = 1): [number, number, number, number] {
  const rgb = parseInt(color.slice(1), 16);
  return [rgb >> 16, (rgb >> 8) & 255, rgb & 255, Math.round(255 * opacity)];
}

/** Resizes the canvas to `view`, clears it, and sets one unit to one CSS pixel. */
export function resetCanvas(canvas: HTMLCanvasElement, view: View): Context {
  const [width, height] = [view.width, view.height].map((size) =>
    Math.round(size * devicePixelRatio),
  );
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  const context = canvas.getContext("2d") as Context;
  context.reset();
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "11px ui-monospace, 'DejaVu Sans Mono', Consolas, monospace";
  context.textBaseline = "middle";
  context.lineJoin = "round";
  return context;
}

export function addCircle(path: CanvasPath, [x, y]: Point, radius: number) {
  path.moveTo(x + radius, y);
  path.arc(x, y, radius, 0, 2 * Math.PI);
}

export function addLine(path: CanvasPath, points: Point[]) {
  points.forEach(([x, y], index) => (index === 0 ? path.moveTo(x, y) : path.lineTo(x, y)));
}

export function strokeShape(
  context: Context,
  style: { color: string; width?: number; dash?: number[] },
  build: (path: CanvasPath) => void,
) {
  context.beginPath();
  build(context);
  context.strokeStyle = style.color;
  context.lineWidth = style.width ?? 1;
  context.setLineDash(style.dash ?? []);
  context.stroke();
  context.setLineDash([]);
}

/** Draws `text` with a dark outline, which keeps it legible over tracks. */
export function drawLabel(context: Context, text: string, [x, y]: Point, color: string) {
  context.strokeStyle = COLOR.watchedSea;
  context.lineWidth = 4;
  context.strokeText(text, x, y);
  context.fillStyle = color;
  context.fillText(text, x, y);
}
