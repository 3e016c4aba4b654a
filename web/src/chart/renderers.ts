/** Draws the tracks: with deck.gl, or on a plain canvas if the browser has no WebGL 2. */

import { Deck, OrthographicView } from "@deck.gl/core";
import { IconLayer, LineLayer } from "@deck.gl/layers";

import { RADIANS_PER_DEGREE } from "../units";
import { addLine, resetCanvas, strokeShape } from "./paint";
import type { SpriteBatch, Sprites } from "./sprites";
import { CELL_PIXELS, drawAtlas, SYMBOLS } from "./symbols";
import type { View } from "./view";

const VECTOR_OPACITY = 0.5;

export type TrackRenderer = (view: View, sprites: Sprites, showsVectors: boolean) => void;

/** Draws into `container`, and falls back to a plain canvas whenever WebGL fails. */
export function createTrackRenderer(container: HTMLElement, onChange: () => void): TrackRenderer {
  const createCanvas = (name: string) => {
    const canvas = document.createElement("canvas");
    container.dataset.renderer = name;
    container.replaceChildren(canvas);
    return canvas;
  };
  const fallBack = () => {
    render = createCanvasRenderer(createCanvas("canvas"));
    onChange();
  };
  const hasWebGl = document.createElement("canvas").getContext("webgl2") !== null;
  let render = hasWebGl
    ? createDeckRenderer(createCanvas("webgl"), fallBack)
    : createCanvasRenderer(createCanvas("canvas"));
  return (...parameters) => render(...parameters);
}

function createDeckRenderer(canvas: HTMLCanvasElement, onFailure: () => void): TrackRenderer {
  const fail = (error: unknown) => {
    console.warn("WebGL failed, so the chart continues without it", error);
    deck.finalize();
    onFailure();
  };
  const deck = new Deck({
    canvas,
    views: new OrthographicView(),
    deviceProps: { type: "webgl", webgl: { antialias: false } },
    parameters: { depthCompare: "always" },
    onError: fail,
    _pickable: false,
  });
  canvas.addEventListener("webglcontextlost", fail);
  const iconAtlas = drawAtlas();
  const cell = { y: 0, width: CELL_PIXELS, height: CELL_PIXELS };
  const iconMappings = SYMBOLS.map((_, index) => ({ symbol: { ...cell, x: index * CELL_PIXELS } }));
  const slice = (values: Float32Array, { length }: SpriteBatch, size: number) => {
    return { value: values.subarray(0, size * length), size };
  };
  const buildVectors = (batch: SpriteBatch, index: number) => {
    const getSourcePosition = slice(batch.positions, batch, 2);
    const getTargetPosition = slice(batch.vectorEnds, batch, 2);
    const rgb = parseInt(SYMBOLS[index].color.slice(1), 16);
    return new LineLayer({
      id: `vectors-${index}`,
      data: { length: batch.length, attributes: { getSourcePosition, getTargetPosition } },
      getColor: [rgb >> 16, (rgb >> 8) & 255, rgb & 255, 255 * VECTOR_OPACITY],
    });
  };
  const buildIcons = (batch: SpriteBatch, index: number, sizeScale: number) => {
    const [getPosition, getAngle] = [
      slice(batch.positions, batch, 2),
      slice(batch.anglesDeg, batch, 1),
    ];
    return new IconLayer({
      id: `icons-${index}`,
      data: { length: batch.length, attributes: { getPosition, getAngle } },
      iconAtlas,
      iconMapping: iconMappings[index],
      // A constant spares deck.gl one call for each track. Its types allow only a function.
      getIcon: "symbol" as never,
      sizeScale,
    });
  };
  return (view, { batches, sizePixels }, showsVectors) => {
    deck.setProps({
      viewState: { target: [view.width / 2, view.height / 2], zoom: 0 },
      layers: [
        showsVectors && batches.map(buildVectors),
        batches.map((batch, index) => buildIcons(batch, index, sizePixels)),
      ],
    });
  };
}

function createCanvasRenderer(canvas: HTMLCanvasElement): TrackRenderer {
  /** Below this size a shape is unreadable, and a square is many times faster. */
  const MIN_SHAPE_PIXELS = 7;
  const atlas = drawAtlas();
  return (view, { batches, sizePixels: size }, showsVectors) => {
    const context = resetCanvas(canvas, view);
    batches.forEach((batch, symbolIndex) => {
      const { color } = SYMBOLS[symbolIndex];
      context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
      context.fillStyle = color;
      if (size < MIN_SHAPE_PIXELS) {
        for (let index = 0; index < batch.length; index++) {
          context.fillRect(
            batch.positions[2 * index] - 1,
            batch.positions[2 * index + 1] - 1,
            2,
            2,
          );
        }
        return;
      }
      context.globalAlpha = VECTOR_OPACITY;
      strokeShape(context, { color }, (path) => {
        for (let index = 0; showsVectors && index < batch.length; index++) {
          const [x, y] = batch.vectorEnds.subarray(2 * index);
          addLine(path, [batch.getPosition(index), [x, y]]);
        }
      });
      context.globalAlpha = 1;
      for (let index = 0; index < batch.length; index++) {
        const [x, y] = batch.getPosition(index).map((value) => value * devicePixelRatio);
        const angle = -batch.anglesDeg[index] * RADIANS_PER_DEGREE;
        const [cos, sin] = [Math.cos(angle), Math.sin(angle)].map(
          (v) => v * size * devicePixelRatio,
        );
        context.setTransform(cos, sin, -sin, cos, x, y);
        context.drawImage(
          atlas,
          symbolIndex * CELL_PIXELS,
          0,
          CELL_PIXELS,
          CELL_PIXELS,
          -0.5,
          -0.5,
          1,
          1,
        );
      }
    });
  };
}
