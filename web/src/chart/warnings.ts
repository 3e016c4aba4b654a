/** Marks distress signals, transponders that the radars do not bear out, and shared addresses. */

import { COLUMN, readTrack, ROW_LENGTH } from "../feed/frame";
import { findWarning, getIdentityLabel } from "../identity";
import * as state from "../state";
import type { Overlay } from "./overlay";
import { addLine, COLOR, drawLabel, strokeShape } from "./paint";
import type { Sprites } from "./sprites";
import type { Point } from "./view";

const STYLES = {
  distress: { color: COLOR.alarm, width: 4 },
  test: { color: COLOR.muted, width: 1, dash: [2, 3] },
  disagrees: { color: COLOR.alarm, width: 2 },
  unseen: { color: COLOR.stale, width: 2, dash: [5, 3] },
  duplicate: { color: COLOR.stale, width: 2 },
};
const MIN_RADIUS_PIXELS = 10;
/** More triangles would take too long to draw, and more labels would hide the tracks. */
const MAX_TRIANGLE_COUNT = 500;
const MAX_LABEL_COUNT = 20;

export function drawWarnings({ context, view, space, elapsedS }: Overlay, sprites: Sprites) {
  const { frame, shownFlags, sizePixels } = sprites;
  const radius = Math.max(MIN_RADIUS_PIXELS, 0.9 * sizePixels);
  const isInView = (index: number) => {
    const [lat, lon] = [COLUMN.lat, COLUMN.lon].map(
      (column) => frame.rows[index * ROW_LENGTH + column],
    );
    return shownFlags[index] > 0 && view.contains(view.project({ lat, lon }), radius);
  };
  const indexes = frame.warnedIndexes.filter(isInView);
  for (const track of indexes
    .slice(0, MAX_TRIANGLE_COUNT)
    .map((index) => readTrack(frame, index))) {
    const warning = findWarning(track.identity);
    if (!warning) continue;
    const [x, y] = view.projectTrack(track, elapsedS);
    const corners = [0, 1, 2].map((corner): Point => {
      const angle = (2 * Math.PI * corner) / 3;
      return [x + radius * Math.sin(angle), y - radius * Math.cos(angle)];
    });
    strokeShape(context, STYLES[warning], (path) => {
      addLine(path, corners);
      path.closePath();
    });
    if (
      (indexes.length > MAX_LABEL_COUNT && warning !== "distress") ||
      track.id === state.selection.value?.track.id
    )
      continue;
    const text = `${getIdentityLabel(track.identity) ?? ""} ${warning}`;
    const start = space.reserveBeside(
      [x, y + sizePixels / 3],
      radius,
      context.measureText(text).width,
    );
    if (start) drawLabel(context, text, start, STYLES[warning].color);
  }
}
