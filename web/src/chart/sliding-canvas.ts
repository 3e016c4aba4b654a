/** A canvas that is slow to draw. While the camera moves, CSS moves its last image instead. */

import { type Context, resetCanvas } from "./paint";
import type { View } from "./view";

/** The canvas is redrawn once the camera has rested for this long. */
const SETTLE_MS = 120;
/** It is redrawn during a move once a corner of its image is this far from that of the chart. */
const MAX_SHIFT_PIXELS = 200;

export class SlidingCanvas {
  readonly element = document.createElement("canvas");
  private drawnView?: View;
  private lastView?: View;
  private movedAt = 0;

  /** Calls `draw` if `isDirty`, or if the image no longer serves for `view`. */
  update(view: View, isDirty: boolean, draw: (context: Context) => void) {
    if (!view.equals(this.lastView)) [this.lastView, this.movedAt] = [view, performance.now()];
    if (!isDirty && view.equals(this.drawnView)) return;
    const isMoving = performance.now() - this.movedAt < SETTLE_MS;
    const transform = !isDirty && isMoving ? this.computeTransform(view) : undefined;
    Object.assign(this.element.style, { transform: transform ?? "", transformOrigin: "0 0" });
    if (transform) return;
    this.drawnView = view;
    draw(resetCanvas(this.element, view));
  }

  /** Returns the CSS transform that aligns the image with `view`, unless it is too far off. */
  private computeTransform({ width, height, transform }: View): string | undefined {
    const drawn = this.drawnView;
    if (drawn?.width !== width || drawn.height !== height) return undefined;
    const scale = transform.k / drawn.transform.k;
    const x = transform.x - scale * drawn.transform.x;
    const y = transform.y - scale * drawn.transform.y;
    const shifts = [x, y, x + (scale - 1) * width, y + (scale - 1) * height];
    if (shifts.some((shift) => Math.abs(shift) > MAX_SHIFT_PIXELS)) return undefined;
    return `translate(${x}px, ${y}px) scale(${scale})`;
  }
}
