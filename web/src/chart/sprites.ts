/** Advances the tracks to the moment of drawing, and lists those in view in screen pixels. */

import { COLUMN, DOMAINS, type Frame, ROW_LENGTH } from "../feed/frame";
import type { TrackFilter } from "../state";
import { EARTH_RADIUS_M, RADIANS_PER_DEGREE, roundToKnots } from "../units";
import { getSymbolIndex, SYMBOLS } from "./symbols";
import { type Point, projectToWorld, type View } from "./view";

const VECTOR_CHOICES_S = [1, 2, 5, 10, 15, 30, 60, 120, 180, 360, 720];
const TYPICAL_SPEED_MPS = { air: 150, surface: 10 };
const MARGIN_PIXELS = 60;
const DENSITY_CELL_PIXELS = 100;
/** The natural logarithm of a ratio of track counts. */
const MAX_COUNT_CHANGE = 0.3;

export type TrackRenderer = (view: View, sprites: Sprites, showsVectors: boolean) => void;

/** The tracks of one symbol. */
export class SpriteBatch {
  /** The number of sprites in view. */
  length = 0;
  readonly positions: Float32Array;
  /** Counter-clockwise from north. */
  readonly anglesDeg: Float32Array;
  readonly vectorEnds: Float32Array;
  readonly trackIndexes: Uint32Array;
  /** For each member: x, y and the velocity, in world coordinates. */
  private readonly motions: Float64Array;

  constructor(
    private readonly frame: Frame,
    private readonly members: number[],
    originLon: number,
  ) {
    this.positions = new Float32Array(2 * members.length);
    this.anglesDeg = new Float32Array(members.length);
    this.vectorEnds = new Float32Array(2 * members.length);
    this.trackIndexes = new Uint32Array(members.length);
    const motions = (this.motions = new Float64Array(4 * members.length));
    members.forEach((trackIndex, index) => {
      const [rows, row] = [frame.rows, trackIndex * ROW_LENGTH];
      const [lat, lon] = [rows[row + COLUMN.lat], rows[row + COLUMN.lon]];
      const course = rows[row + COLUMN.courseDeg] * RADIANS_PER_DEGREE;
      const speed =
        rows[row + COLUMN.speedMps] / EARTH_RADIUS_M / Math.cos(lat * RADIANS_PER_DEGREE);
      [motions[4 * index], motions[4 * index + 1]] = projectToWorld({ lat, lon }, originLon);
      motions[4 * index + 2] = speed * Math.sin(course);
      motions[4 * index + 3] = -speed * Math.cos(course);
    });
  }

  update(view: View, elapsedS: number, vectorS: number) {
    const { members, motions, positions, vectorEnds } = this;
    const { k, x: originX, y: originY } = view.transform;
    const [maxX, maxY] = [view.width + MARGIN_PIXELS, view.height + MARGIN_PIXELS];
    let length = 0;
    for (let index = 0; index < members.length; index++) {
      const velocityX = motions[4 * index + 2] * k;
      const velocityY = motions[4 * index + 3] * k;
      const x = motions[4 * index] * k + originX + velocityX * elapsedS;
      const y = motions[4 * index + 1] * k + originY + velocityY * elapsedS;
      if (x < -MARGIN_PIXELS || x > maxX || y < -MARGIN_PIXELS || y > maxY) continue;
      positions[2 * length] = x;
      positions[2 * length + 1] = y;
      vectorEnds[2 * length] = x + velocityX * vectorS;
      vectorEnds[2 * length + 1] = y + velocityY * vectorS;
      this.anglesDeg[length] = -this.frame.rows[members[index] * ROW_LENGTH + COLUMN.courseDeg];
      this.trackIndexes[length++] = members[index];
    }
    this.length = length;
  }

  getPosition(index: number): Point {
    return [this.positions[2 * index], this.positions[2 * index + 1]];
  }
}

export class Sprites {
  /** One for each of `SYMBOLS`. */
  readonly batches: SpriteBatch[];
  readonly hiddenCount: number;
  /** By the index of the track: 1 unless a filter or a mask hides it. */
  readonly shownFlags: Uint8Array;
  /** Symbols and vectors shrink as the view gets crowded. */
  sizePixels = 0;
  vectorS = { air: 0, surface: 0, unknown: 0 };
  private sizedFor = { scale: 0, visibleCount: 0 };

  constructor(
    readonly frame: Frame,
    readonly filter: TrackFilter,
    readonly appliesMasks: boolean,
    originLon: number,
    previous?: Sprites,
  ) {
    if (previous) {
      const { sizePixels, vectorS, sizedFor } = previous;
      Object.assign(this, { sizePixels, vectorS, sizedFor });
    }
    this.shownFlags = new Uint8Array(frame.trackCount);
    const showsDomain = { ...filter, unknown: filter.air || filter.surface };
    const members = SYMBOLS.map((): number[] => []);
    for (let index = 0, row = 0; index < frame.trackCount; index++, row += ROW_LENGTH) {
      if (appliesMasks && frame.maskFlags[index]) continue;
      const domainIndex = frame.rows[row + COLUMN.domain];
      const isStale = frame.rows[row + COLUMN.ageCycles] > 0;
      const isSingle = frame.rows[row + COLUMN.hasOneSensor] > 0;
      const isTransmitting = frame.rows[row + COLUMN.isTransmitting] > 0;
      const passesFilter =
        showsDomain[DOMAINS[domainIndex]] &&
        (filter.stale || !isStale) &&
        (filter.single || !isSingle || isTransmitting) &&
        (filter.transmitting || !isTransmitting) &&
        roundToKnots(frame.rows[row + COLUMN.speedMps]) >= (filter.minSpeedKn ?? 0);
      const isShown = passesFilter || frame.rows[row + COLUMN.isInDistress] > 0;
      this.shownFlags[index] = Number(isShown);
      const isHollow = frame.rows[row + COLUMN.hasOneWatchingSensor] > 0;
      if (isShown) members[getSymbolIndex(isStale, domainIndex, isHollow)].push(index);
    }
    this.batches = members.map((indexes) => new SpriteBatch(frame, indexes, originLon));
    const unmaskedCount = frame.trackCount - (appliesMasks ? frame.maskedCount : 0);
    this.hiddenCount = members.reduce((count, indexes) => count - indexes.length, unmaskedCount);
  }

  get visibleCount(): number {
    return this.batches.reduce((sum, batch) => sum + batch.length, 0);
  }

  update(view: View, elapsedS: number) {
    const updateBatches = () => {
      this.batches.forEach((batch, index) => {
        batch.update(view, elapsedS, this.vectorS[SYMBOLS[index].domain]);
      });
    };
    updateBatches();
    const { scale, visibleCount } = this.sizedFor;
    // Symbols keep their size while the view changes little, so that they do not flicker.
    const countChange = Math.abs(Math.log((this.visibleCount + 1) / (visibleCount + 1)));
    if (scale === view.transform.k && countChange < MAX_COUNT_CHANGE) return;
    this.sizedFor = { scale: view.transform.k, visibleCount: this.visibleCount };
    const spacingPixels = this.measureSpacing();
    this.sizePixels = Math.max(3, Math.min(24, 0.62 * spacingPixels));
    const maxLengthM = (this.sizePixels + this.sizePixels ** 2 / 14) / view.getPixelsPerMetre();
    const chooseTime = (speedMps: number) =>
      VECTOR_CHOICES_S.findLast((seconds) => seconds * speedMps <= maxLengthM) ?? 1;
    this.vectorS = {
      air: chooseTime(TYPICAL_SPEED_MPS.air),
      surface: chooseTime(TYPICAL_SPEED_MPS.surface),
      unknown: chooseTime(TYPICAL_SPEED_MPS.surface),
    };
    updateBatches();
  }

  /** Returns the mean distance between tracks, within the part of the view that has any. */
  private measureSpacing(): number {
    const cells = new Set<number>();
    for (const { length, positions } of this.batches) {
      for (let index = 0; index < length; index++) {
        const column = Math.floor(positions[2 * index] / DENSITY_CELL_PIXELS);
        cells.add(1000 * column + Math.floor(positions[2 * index + 1] / DENSITY_CELL_PIXELS));
      }
    }
    return DENSITY_CELL_PIXELS * Math.sqrt((cells.size + 1) / (this.visibleCount + 1));
  }

  /** Returns the index in the frame of the nearest track within `maxPixels` of the point. */
  findNearest([x, y]: Point, maxPixels: number): number | undefined {
    let [nearest, bestSquare] = [-1, maxPixels ** 2];
    for (const { length, positions, trackIndexes } of this.batches) {
      for (let index = 0; index < length; index++) {
        const square = (positions[2 * index] - x) ** 2 + (positions[2 * index + 1] - y) ** 2;
        if (square < bestSquare) [nearest, bestSquare] = [trackIndexes[index], square];
      }
    }
    return nearest < 0 ? undefined : nearest;
  }
}
