/**
 * Draws the tracks without a GPU. A canvas call for each track takes microseconds, so each symbol is
 * rasterized once for each heading, and its pixels are copied into one image.
 */

import { RADIANS_PER_DEGREE } from "../units";
import { type Context, parseColor } from "./paint";
import type { SpriteBatch, TrackRenderer } from "./sprites";
import { CELL_PIXELS, drawAtlas, SYMBOLS, VECTOR_OPACITY } from "./symbols";

const HEADING_COUNT = 48;
const MIN_ALPHA = 48;
/** No symbol reaches further from its centre, in CSS pixels. */
const MAX_RADIUS_PIXELS = 16;

/** The visible pixels of one symbol at one heading. */
interface Stamp {
  /** From the centre, in an image of the current width. */
  offsets: Int32Array;
  /** RGBA in memory order, which is little-endian on every platform that has a browser. */
  colors: Int32Array;
}

export function createCanvasRenderer(canvas: HTMLCanvasElement): TrackRenderer {
  const atlas = drawAtlas();
  let image = new ImageData(1, 1);
  let stamps: (Stamp | undefined)[] = [];
  let stampSize = 0;
  return (view, { batches, sizePixels }, showsVectors) => {
    const scale = devicePixelRatio;
    const [width, height] = [view.width, view.height].map((size) => Math.ceil(size * scale) || 1);
    const size = Math.round(sizePixels * scale);
    // Symbols at the left and right edges spill into a margin instead of the next row.
    const stride = width + Math.ceil(2 * MAX_RADIUS_PIXELS * scale);
    if (image.width !== stride || image.height !== height || stampSize !== size) {
      Object.assign(canvas, { width, height });
      [image, stamps, stampSize] = [new ImageData(stride, height), [], size];
    }
    const target = { pixels: new Int32Array(image.data.buffer).fill(0), width, stride, scale };
    if (showsVectors) batches.forEach((batch, index) => drawVectors(target, batch, index));
    batches.forEach((batch, symbolIndex) => {
      drawSymbols(target, batch, (heading) => {
        const key = symbolIndex * HEADING_COUNT + heading;
        return (stamps[key] ??= buildStamp(atlas, symbolIndex, heading, size, stride));
      });
    });
    canvas.getContext("2d")?.putImageData(image, 0, 0);
  };
}

/** A write above or below the image is outside `pixels`, where a typed array ignores it. */
interface Target {
  pixels: Int32Array;
  width: number;
  stride: number;
  scale: number;
}

function drawVectors(target: Target, batch: SpriteBatch, symbolIndex: number) {
  const { pixels, width, stride, scale } = target;
  const { positions, vectorEnds } = batch;
  const bytes = Uint8Array.from(parseColor(SYMBOLS[symbolIndex].color, VECTOR_OPACITY));
  const [color] = new Int32Array(bytes.buffer);
  for (let index = 0; index < 2 * batch.length; index += 2) {
    const startX = positions[index] * scale;
    const startY = positions[index + 1] * scale;
    const deltaX = vectorEnds[index] * scale - startX;
    const deltaY = vectorEnds[index + 1] * scale - startY;
    const length = Math.max(Math.abs(deltaX), Math.abs(deltaY));
    for (let step = 1; step <= Math.min(length, width); step++) {
      const x = Math.round(startX + (deltaX * step) / length);
      const y = Math.round(startY + (deltaY * step) / length);
      if (x >= 0 && x < width && y >= 0) pixels[y * stride + x] = color;
    }
  }
}

function drawSymbols(target: Target, batch: SpriteBatch, getStamp: (heading: number) => Stamp) {
  const { pixels, width, stride, scale } = target;
  for (let index = 0; index < batch.length; index++) {
    const x = Math.round(batch.positions[2 * index] * scale);
    const center = Math.round(batch.positions[2 * index + 1] * scale) * stride + x;
    if (x < 0 || x >= width || center < 0 || center >= pixels.length) continue;
    const heading = Math.round((-batch.anglesDeg[index] / 360) * HEADING_COUNT) % HEADING_COUNT;
    const { offsets, colors } = getStamp(heading);
    for (let part = 0; part < offsets.length; part++) {
      // The most opaque pixel wins, which is close to blending and needs no arithmetic.
      const pixel = center + offsets[part];
      if (colors[part] >>> 24 >= pixels[pixel] >>> 24) pixels[pixel] = colors[part];
    }
  }
}

function buildStamp(
  atlas: HTMLCanvasElement,
  symbolIndex: number,
  heading: number,
  size: number,
  stride: number,
): Stamp {
  const canvas = Object.assign(document.createElement("canvas"), {
    width: 2 * size,
    height: 2 * size,
  });
  const context = canvas.getContext("2d", { willReadFrequently: true }) as Context;
  context.imageSmoothingQuality = "high";
  context.translate(size + 0.5, size + 0.5);
  context.rotate((heading / HEADING_COUNT) * 360 * RADIANS_PER_DEGREE);
  const cell = [symbolIndex * CELL_PIXELS, 0, CELL_PIXELS, CELL_PIXELS] as const;
  context.drawImage(atlas, ...cell, -size / 2, -size / 2, size, size);
  const pixels = new Int32Array(context.getImageData(0, 0, 2 * size, 2 * size).data.buffer);
  const indexes = [...pixels.keys()].filter((index) => pixels[index] >>> 24 >= MIN_ALPHA);
  const toOffset = (index: number) =>
    (Math.floor(index / (2 * size)) - size) * stride + (index % (2 * size)) - size;
  return {
    offsets: Int32Array.from(indexes, toOffset),
    colors: Int32Array.from(indexes, (index) => pixels[index]),
  };
}
