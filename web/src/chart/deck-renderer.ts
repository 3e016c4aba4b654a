/** Draws the tracks with deck.gl. */

import { Deck, OrthographicView } from "@deck.gl/core";
import { IconLayer, LineLayer } from "@deck.gl/layers";

import { parseColor } from "./paint";
import type { SpriteBatch, TrackRenderer } from "./sprites";
import { CELL_PIXELS, drawAtlas, SYMBOLS, VECTOR_OPACITY } from "./symbols";

export function createDeckRenderer(
  canvas: HTMLCanvasElement,
  onFailure: () => void,
): TrackRenderer {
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
    return new LineLayer({
      id: `vectors-${index}`,
      data: { length: batch.length, attributes: { getSourcePosition, getTargetPosition } },
      getColor: parseColor(SYMBOLS[index].color, VECTOR_OPACITY),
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
