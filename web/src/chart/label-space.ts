/** Allocates screen space, so that labels stay clear of the edges, the panels and each other. */

import type { Point } from "./view";

export const TAG_HEIGHT_PIXELS = 20;
export const OBSTACLE_SELECTOR = "main > aside, main > .chart-buttons";
const LABEL_HEIGHT_PIXELS = 13;
const EDGE_PIXELS = 3;

/** In the pixels of the chart. */
export interface Box {
  left: number;
  top: number;
  right: number;
  bottom: number;
}

/** Returns the boxes of the panels and the buttons that lie over `chart`. */
export function measureObstacles(chart: HTMLElement): Box[] {
  const { x, y } = chart.getBoundingClientRect();
  return [...document.querySelectorAll(`:is(${OBSTACLE_SELECTOR}):not(:empty)`)].map((element) => {
    const { left, top, right, bottom } = element.getBoundingClientRect();
    return { left: left - x, top: top - y, right: right - x, bottom: bottom - y };
  });
}

/** `start` is the middle of the left side, here and below. */
function buildBox([x, y]: Point, width: number, height: number): Box {
  return { left: x, top: y - height / 2, right: x + width, bottom: y + height / 2 };
}

function isOverlapping(a: Box, b: Box): boolean {
  return a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
}

export class LabelSpace {
  private readonly labels: Box[] = [];
  private readonly obstacles: Box[];

  constructor(
    private readonly size: { width: number; height: number },
    obstacles: Box[],
  ) {
    this.obstacles = [...obstacles];
  }

  /** Reserves a label if it is clear, and keeps `gap` pixels between it and the other labels. */
  reserve(start: Point, width: number, gap = 0): boolean {
    const box = buildBox(start, width, LABEL_HEIGHT_PIXELS);
    const padded = buildBox([start[0] - gap, start[1]], width + 2 * gap, LABEL_HEIGHT_PIXELS + gap);
    const isFree = this.isClear(box) && !this.labels.some((other) => isOverlapping(padded, other));
    if (isFree) this.labels.push(box);
    return isFree;
  }

  /** Returns the start of a label `offset` pixels right of `anchor`, or else left, if one is free. */
  reserveBeside([x, y]: Point, offset: number, width: number, gap = 0): Point | undefined {
    const starts = [x + offset, x - offset - width].map((left): Point => [left, y]);
    return starts.find((start) => this.reserve(start, width, gap));
  }

  /** Returns the start of a tag, which is always drawn: at a corner of `anchor`, or near one. */
  reserveTag([x, y]: Point, offset: number, width: number): Point {
    const corners = [y - offset, y + offset].flatMap((middle) =>
      [x + offset, x - offset - width].map((left): Point => [left, middle]),
    );
    const start =
      corners.find((corner) => this.isClear(buildBox(corner, width, TAG_HEIGHT_PIXELS))) ??
      this.findNearestClear(corners[0], width, TAG_HEIGHT_PIXELS);
    this.obstacles.push(buildBox(start, width, TAG_HEIGHT_PIXELS));
    return start;
  }

  /** Returns the start nearest to the given one at which a box of this size is clear, if any. */
  findNearestClear([x, y]: Point, width: number, height: number): Point {
    const [margin, half] = [EDGE_PIXELS + 1, height / 2 + EDGE_PIXELS + 1];
    const clamp = (value: number, min: number, max: number) => Math.max(min, Math.min(max, value));
    const inside: Point = [
      clamp(x, margin, this.size.width - width - margin),
      clamp(y, half, this.size.height - half),
    ];
    const lefts = this.obstacles.flatMap((box) => [box.left - width - margin, box.right + margin]);
    const middles = this.obstacles.flatMap((box) => [box.top - half, box.bottom + half]);
    const getDistance = (start: Point) => Math.hypot(start[0] - x, start[1] - y);
    const starts = [inside[0], ...lefts]
      .flatMap((left) => [inside[1], ...middles].map((middle): Point => [left, middle]))
      .filter((start) => this.isClear(buildBox(start, width, height)));
    return starts.sort((a, b) => getDistance(a) - getDistance(b)).at(0) ?? inside;
  }

  private isClear(box: Box): boolean {
    const { width, height } = this.size;
    const edgeDistance = Math.min(box.left, box.top, width - box.right, height - box.bottom);
    return (
      edgeDistance >= EDGE_PIXELS && !this.obstacles.some((other) => isOverlapping(box, other))
    );
  }
}
