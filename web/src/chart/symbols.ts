/** The track symbols: the shape tells the domain, a hollow one has one radar, a bar marks stale. */

import { DOMAINS } from "../feed/frame";
import { COLOR } from "./paint";

/** Shapes point north in a box from -16 to 16. */
export const SHAPES = {
  surface: "M0 -12 Q6 -5 6 1 V10 H-6 V1 Q-6 -5 0 -12 Z",
  air: "M0 -12 L10 11 L0 5 L-10 11 Z",
  unknown: "M0 -12 L9 0 L0 11 L-9 0 Z",
};
export const STALE_BAR = "M-13 1 H13";
export const CELL_PIXELS = 64;
export const VECTOR_OPACITY = 0.5;

export interface TrackSymbol {
  domain: keyof typeof SHAPES;
  isSingle: boolean;
  isStale: boolean;
  color: string;
}

/** In drawing order, and in the order of `getSymbolIndex`. */
export const SYMBOLS: TrackSymbol[] = [false, true].flatMap((isStale) =>
  DOMAINS.flatMap((domain) =>
    [false, true].map((isSingle) => {
      return { domain, isSingle, isStale, color: isStale ? COLOR.stale : COLOR[domain] };
    }),
  ),
);

export function getSymbolIndex(isStale: boolean, domainIndex: number, isSingle: boolean): number {
  return 2 * (DOMAINS.length * Number(isStale) + domainIndex) + Number(isSingle);
}

/** Returns all symbols side by side. */
export function drawAtlas(): HTMLCanvasElement {
  const canvas = document.createElement("canvas");
  [canvas.width, canvas.height] = [SYMBOLS.length * CELL_PIXELS, CELL_PIXELS];
  const context = canvas.getContext("2d") as CanvasRenderingContext2D;
  context.lineJoin = "round";
  SYMBOLS.forEach(({ domain, isSingle, isStale, color }, index) => {
    const [scale, path] = [CELL_PIXELS / 32, new Path2D(SHAPES[domain])];
    context.setTransform(scale, 0, 0, scale, (index + 0.5) * CELL_PIXELS, CELL_PIXELS / 2);
    // A dark edge keeps overlapping symbols apart.
    Object.assign(context, { strokeStyle: COLOR.watchedSea, lineWidth: 6 });
    context.stroke(path);
    context.fillStyle = isSingle ? COLOR.watchedSea : color;
    context.strokeStyle = color;
    context.lineWidth = 2.4;
    context.fill(path);
    context.stroke(path);
    if (isStale) context.stroke(new Path2D(STALE_BAR));
  });
  return canvas;
}
