/**
 * Maps times to positions on the slider. A long gap is shortened, because one picture from a clock
 * that was years behind would otherwise leave no room for the rest.
 */

import type { SavedRange } from "./archive";

/** The longest that a gap is drawn, as a share of the saved time. */
const MAX_GAP_SHARE = 0.25;

export class SliderScale {
  /** The breakpoints of a piecewise linear function with slope 1 outside the gaps. */
  private readonly times: number[];
  private readonly positions = [0];

  constructor({ first, last, gaps }: SavedRange) {
    const gapS = gaps.reduce((sum, gap) => sum + gap.last - gap.first, 0);
    const maxGapLength = Math.max(1, Math.round(MAX_GAP_SHARE * (last - first - gapS)));
    this.times = [first];
    for (const gap of gaps) {
      const start = this.toPosition(gap.first);
      this.times.push(gap.first, gap.last);
      this.positions.push(start, start + Math.min(gap.last - gap.first, maxGapLength));
    }
  }

  toPosition(time: number): number {
    return interpolate(this.times, this.positions, time);
  }

  toTime(position: number): number {
    return interpolate(this.positions, this.times, position);
  }
}

function interpolate(inputs: number[], outputs: number[], input: number): number {
  const index = Math.max(
    0,
    inputs.findLastIndex((candidate) => candidate <= input),
  );
  const isInside = index + 1 < inputs.length && input >= inputs[0];
  const slope = isInside
    ? (outputs[index + 1] - outputs[index]) / (inputs[index + 1] - inputs[index])
    : 1;
  return Math.round(outputs[index] + slope * (input - inputs[index]));
}
