/** Detects a finger or a pen that rests on an element. */

import { pointer } from "d3-selection";

import type { Point } from "./view";

const LONG_PRESS_MS = 500;
const MAX_DRIFT_PIXELS = 10;

/** Calls `onPress` with the point in `element`, and suppresses the click and menu that follow. */
export function addLongPressListener(element: HTMLElement, onPress: (point: Point) => void) {
  let timer: ReturnType<typeof setTimeout> | undefined;
  let [start, hasFired]: [Point, boolean] = [[0, 0], false];
  const cancel = () => clearTimeout(timer);
  element.addEventListener("pointerdown", (event) => {
    cancel();
    [start, hasFired] = [pointer(event), false];
    if (event.pointerType === "mouse" || !event.isPrimary) return;
    timer = setTimeout(() => {
      hasFired = true;
      onPress(start);
    }, LONG_PRESS_MS);
  });
  element.addEventListener("pointermove", (event) => {
    const [x, y] = pointer(event);
    if (Math.hypot(x - start[0], y - start[1]) > MAX_DRIFT_PIXELS) cancel();
  });
  element.addEventListener("pointerup", cancel);
  element.addEventListener("pointercancel", cancel);
  element.addEventListener("contextmenu", (event) => {
    if (event.pointerType !== "mouse") event.preventDefault();
  });
  element.addEventListener("click", (event) => hasFired && event.stopPropagation(), true);
}
