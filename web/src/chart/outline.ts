/** The outline of a union of rectangles. */

import type { Point } from "./view";

/** Rectangles that are closer than this count as joined. */
const MAX_GAP_PIXELS = 8;

/** The smallest and the largest corner, in whole pixels. */
export type Rectangle = [min: number[], max: number[]];

/** Returns the outer edges, moved one pixel inwards so that adjacent outlines both show. */
export function traceOutline(rectangles: Rectangle[]): Point[][] {
  return rectangles.flatMap(([min, max]) =>
    [0, 1].flatMap((axis) => {
      const along = 1 - axis;
      const traceSide = (edge: number, outward: number) => {
        const [nearest, farthest] = [edge, edge + outward * MAX_GAP_PIXELS].sort((a, b) => a - b);
        const covers = rectangles
          .filter(([low, high]) => low[axis] < farthest && nearest < high[axis])
          .map(([low, high]) => [low[along], high[along]]);
        const toPoint = (value: number): Point =>
          axis === 0 ? [edge - outward, value] : [value, edge - outward];
        return subtractIntervals(min[along], max[along], covers).map((ends) => ends.map(toPoint));
      };
      return [...traceSide(min[axis], -1), ...traceSide(max[axis], 1)];
    }),
  );
}

function subtractIntervals(start: number, end: number, intervals: number[][]): number[][] {
  const remainders: number[][] = [];
  for (const [low, high] of [...intervals.toSorted((a, b) => a[0] - b[0]), [end, end]]) {
    if (start < Math.min(low, end)) remainders.push([start, Math.min(low, end)]);
    start = Math.max(start, high);
  }
  return remainders;
}
