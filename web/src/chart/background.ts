/** What lies beneath the tracks: radar coverage, land and the graticule. */

import type { Domain, Radar } from "../api";
import { isWatching } from "../radar-state";
import { formatAngle, METRES_PER_NM, RADIANS_PER_DEGREE, wrapLongitude } from "../units";
import type { LabelSpace } from "./label-space";
import type { LandLayer } from "./land";
import { addLine, COLOR, type Context, drawLabel, strokeShape } from "./paint";
import { projectRangeRing } from "./range-ring";
import type { Point, View } from "./view";

const TILE_PIXELS = 9;
const AIR_DOT: Point[] = [
  [1, 2],
  [2, 2],
];
const GRATICULE_STEPS_MINUTES = [0.1, 0.2, 0.5, 1, 2, 5, 10, 20, 30, 60, 120, 300, 600, 1800];
const SCALE_CHOICES_NM = [0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 20, 50, 100, 200, 500];
const MIN_GRATICULE_PIXELS = 150;

/** Hatches the sea where no radar watches it, and dots sea and land where none watches the air. */
export function drawCoverage(context: Context, view: View, radars: Radar[], land: LandLayer) {
  const fillView = (style: string | CanvasPattern, operation: GlobalCompositeOperation) => {
    Object.assign(context, { fillStyle: style, globalCompositeOperation: operation });
    context.fillRect(0, 0, view.width, view.height);
  };
  const rings = radars
    .filter(isWatching)
    .map((radar) => ({ radar, ring: projectRangeRing(view, radar) }));
  const fillCircles = (domain: Domain, operation: GlobalCompositeOperation) => {
    Object.assign(context, { fillStyle: COLOR.watchedSea, globalCompositeOperation: operation });
    for (const { radar, ring } of rings) {
      if (ring.length === 0 || !radar.domains.includes(domain)) continue;
      context.beginPath();
      addLine(context, ring);
      context.fill();
    }
  };
  const diagonal = Array.from({ length: TILE_PIXELS }, (_, x): Point => [x, TILE_PIXELS - 1 - x]);
  // From top to bottom, so that the circles can erase the dots and nothing else.
  context.save();
  fillView(createPattern(context, COLOR.unwatchedAir, AIR_DOT), "source-over");
  fillCircles("air", "destination-out");
  land.drawBeneath(context, view);
  fillCircles("surface", "destination-over");
  fillView(createPattern(context, COLOR.hatch, diagonal), "destination-over");
  fillView(COLOR.unwatchedSea, "destination-over");
  context.restore();
}

/** Returns a transparent pattern in whose tile `pixels` have `color`. */
export function createPattern(context: Context, color: string, pixels: Point[]): CanvasPattern {
  const tile = new OffscreenCanvas(TILE_PIXELS, TILE_PIXELS);
  const tileContext = tile.getContext("2d") as OffscreenCanvasRenderingContext2D;
  tileContext.fillStyle = color;
  for (const [x, y] of pixels) tileContext.fillRect(x, y, 1, 1);
  return context.createPattern(tile, "repeat") as CanvasPattern;
}

export function drawGraticule(context: Context, view: View) {
  const { meridians, parallels } = listGraticule(view);
  strokeShape(context, { color: COLOR.graticule }, (path) => {
    for (const { pixel } of meridians)
      addLine(path, [
        [pixel, 0],
        [pixel, view.height],
      ]);
    for (const { pixel } of parallels)
      addLine(path, [
        [0, pixel],
        [view.width, pixel],
      ]);
  });
}

/** Draws the labels of the graticule and the scale bar. */
export function drawMargins(context: Context, view: View, space: LabelSpace) {
  const { meridians, parallels } = listGraticule(view);
  const drawIfFree = (text: string, start: Point) => {
    if (space.reserve(start, context.measureText(text).width)) {
      drawLabel(context, text, start, COLOR.muted);
    }
  };
  for (const { pixel, text } of meridians) drawIfFree(text, [pixel + 4, 10]);
  for (const { pixel, text } of parallels)
    if (pixel < view.height - 75) drawIfFree(text, [6, pixel - 8]);
  const pixelsPerMile = view.getPixelsPerMetre() * METRES_PER_NM;
  const miles = SCALE_CHOICES_NM.findLast((choice) => choice * pixelsPerMile <= 190) ?? 0.01;
  const [left, right, y] = [14.5, 14.5 + Math.round(miles * pixelsPerMile), view.height - 14.5];
  const addBar = (path: CanvasPath) =>
    addLine(path, [
      [left, y - 6],
      [left, y],
      [right, y],
      [right, y - 6],
    ]);
  space.reserve([left, y - 7], right - left);
  strokeShape(context, { color: COLOR.watchedSea, width: 4 }, addBar);
  strokeShape(context, { color: COLOR.text }, addBar);
  drawLabel(context, `${miles} NM`, [left + 7, y - 9], COLOR.text);
}

function listGraticule(view: View) {
  const topLeft = view.unproject([0, 0]);
  const south = view.unproject([0, view.height]).lat;
  const pixelsPerLonDegree = view.transform.k * RADIANS_PER_DEGREE;
  const listLines = (from: number, to: number, pixels: number, hemispheres: string) => {
    const minMinutes = ((to - from) * 60 * MIN_GRATICULE_PIXELS) / pixels;
    const stepMinutes = GRATICULE_STEPS_MINUTES.find((step) => step >= minMinutes) ?? 3600;
    const firstIndex = Math.ceil((from * 60) / stepMinutes);
    const length = Math.floor((to * 60) / stepMinutes) - firstIndex + 1;
    return Array.from({ length }, (_, index) => {
      const degrees = ((firstIndex + index) * stepMinutes) / 60;
      return {
        degrees,
        text: formatAngle(wrapLongitude(degrees), hemispheres, stepMinutes < 1 ? 1 : 0),
      };
    });
  };
  const snap = (pixel: number) => Math.round(pixel) + 0.5;
  const east = topLeft.lon + view.width / pixelsPerLonDegree;
  return {
    meridians: listLines(topLeft.lon, east, view.width, "EW").map(({ degrees, text }) => {
      return { pixel: snap((degrees - topLeft.lon) * pixelsPerLonDegree), text };
    }),
    parallels: listLines(south, topLeft.lat, view.height, "NS").map(({ degrees, text }) => {
      return { pixel: snap(view.project({ lat: degrees, lon: 0 })[1]), text };
    }),
  };
}
