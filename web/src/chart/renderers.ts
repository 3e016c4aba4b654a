/** Draws the tracks: with deck.gl, or on a plain canvas if the browser has no GPU. */

import { createCanvasRenderer } from "./canvas-renderer";
import type { TrackRenderer } from "./sprites";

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
  // Without a GPU, WebGL is many times slower than the plain canvas (journal/console.md).
  // `?webgl` uses it all the same, so that a test can reach that code on any machine.
  const hasWebGl = new URLSearchParams(location.search).has("webgl") || detectGpu();
  let render = createCanvasRenderer(createCanvas("canvas"));
  // deck.gl is nine tenths of the download, so the plain canvas draws until it has arrived.
  const startDeck = async () => {
    const { createDeckRenderer } = await import("./deck-renderer");
    render = createDeckRenderer(createCanvas("webgl"), fallBack);
    onChange();
  };
  if (hasWebGl) startDeck().catch(fallBack);
  return (...parameters) => render(...parameters);
}

function detectGpu(): boolean {
  const options: WebGLContextAttributes = { failIfMajorPerformanceCaveat: true };
  const context = document.createElement("canvas").getContext("webgl2", options);
  const extension = context?.getExtension("WEBGL_debug_renderer_info");
  const name: unknown = extension && context?.getParameter(extension.UNMASKED_RENDERER_WEBGL);
  return context !== null && !/swiftshader|llvmpipe|software/i.test(String(name));
}
