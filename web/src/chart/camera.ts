/** Which part of the world the chart shows: gestures, requested moves and the fit. */

import { computed, effect, untracked } from "@preact/signals";
import { select } from "d3-selection";
import { zoom, zoomIdentity, zoomTransform } from "d3-zoom";

import { surroundings, SURROUNDINGS_SIDE_M, SURROUNDINGS_STEP_M } from "../afloat";
import type { Position } from "../api";
import { getCenter } from "../feed/area";
import { COLUMN, type Frame, ROW_LENGTH } from "../feed/frame";
import { showsWatch } from "../marks/state";
import { NOT_IN_PICTURE } from "../selection";
import * as state from "../state";
import { EARTH_RADIUS_M, RADIANS_PER_DEGREE } from "../units";
import { type Box, LabelSpace, measureObstacles, OBSTACLE_SELECTOR } from "./label-space";
import { type Point, projectToWorld, View } from "./view";

/** Pixels for each radian of longitude: from a hemisphere down to under a metre a pixel. */
const SCALE_EXTENT: [number, number] = [600, 2e7];
const MIN_FIT_RADIUS_KM = 1;
const REFIT_GROWTH = 1.2;
/** The width that an open panel covers. */
const PANEL_PIXELS = 260;
const MIN_FOLLOW_STEP_PIXELS = 0.5;
/** The side of the square around the selected track that is kept clear. */
const CLEARANCE_PIXELS = 80;
/** The chart does not move between the two clicks of a double click. */
const REVEAL_DELAY_MS = 500;
/** A hand moves the pointer by less than this during a click or a tap. */
const MIN_DRAG_PIXELS = 10;

export class Camera {
  /** Unset until a picture or a requested view says where the chart is. */
  originLon?: number;
  private readonly zoomBehaviour = zoom<HTMLElement, unknown>().scaleExtent(SCALE_EXTENT);
  /** The panels and buttons over the chart. */
  obstacles: Box[] = [];
  private fittedRadarCount = 0;
  private elapsedS = 0;
  /** The centre of the element at the last move or resize. */
  private centerPoint: Point = [0, 0];
  private revealTimer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly element: HTMLElement,
    onChange: () => void,
  ) {
    addDragListener(element, () => {
      state.isFollowing.value = false;
      clearTimeout(this.revealTimer);
    });
    this.zoomBehaviour.clickDistance(4).on("zoom", () => {
      if (this.originLon === undefined) return;
      const view = this.getView();
      const center = view.unproject(this.updateCenterPoint());
      state.chosenView.value = { center, metresPerPixel: 1 / view.getPixelsPerMetre() };
      onChange();
    });
    select(element).call(this.zoomBehaviour);
    const observer = new ResizeObserver(() => {
      const [oldCenter, center] = [this.centerPoint, this.updateCenterPoint()];
      if (state.chosenView.value) this.shiftPoint(oldCenter, center);
      // The next animation frame fits the picture again.
      else if (String(center) !== String(oldCenter)) this.fittedRadarCount = 0;
      this.obstacles = measureObstacles(element);
      this.scheduleReveal();
      onChange();
    });
    for (const target of [element, ...document.querySelectorAll(OBSTACLE_SELECTOR)])
      observer.observe(target);
    computed(() => state.selection.value?.track.id).subscribe(() => this.scheduleReveal());
    surroundings.subscribe(() => (this.fittedRadarCount = 0));
    // Each step of following would interrupt an animated zoom.
    const durationMs = this.zoomBehaviour.duration();
    effect(() => void this.zoomBehaviour.duration(state.isFollowing.value ? 0 : durationMs));
    effect(() => {
      const request = state.viewRequest.value;
      if (request) untracked(() => this.handleRequest(request));
    });
  }

  getView(): View {
    const { clientWidth, clientHeight } = this.element;
    return new View(clientWidth, clientHeight, this.originLon ?? 0, zoomTransform(this.element));
  }

  /** A network that is still forming outgrows its first picture. A chosen view is kept. */
  fitIfGrown(frame: Frame) {
    const hasGrown = frame.radars.length > REFIT_GROWTH * this.fittedRadarCount;
    if (!state.chosenView.value && (this.originLon === undefined || hasGrown)) this.fitFrame(frame);
  }

  /** Keeps the selected track at the centre in follow mode. Tracks have advanced by `elapsedS`. */
  followSelection(elapsedS: number) {
    this.elapsedS = elapsedS;
    const { clientWidth, clientHeight } = this.element;
    const point = state.isFollowing.value ? this.projectSelection() : undefined;
    if (point) this.shiftPoint(point, this.findClearPoint([clientWidth / 2, clientHeight / 2]));
  }

  private updateCenterPoint(): Point {
    return (this.centerPoint = [this.element.clientWidth / 2, this.element.clientHeight / 2]);
  }

  /** Pans the selected track out from under a panel or an edge, if it is on the chart. */
  private scheduleReveal() {
    clearTimeout(this.revealTimer);
    this.revealTimer = setTimeout(() => {
      const point = this.projectSelection();
      if (point && this.getView().contains(point))
        this.shiftPoint(point, this.findClearPoint(point));
    }, REVEAL_DELAY_MS);
  }

  private projectSelection(): Point | undefined {
    const [selection, frame] = [state.selection.value, state.picture.value?.frame];
    if (!selection?.absence)
      return selection && this.getView().projectTrack(selection.track, this.elapsedS);
    // Afloat only the box of the view is received, so that must stay where the track will return.
    const isAwaited =
      selection.absence === NOT_IN_PICTURE && frame?.areas && state.isFollowing.value;
    return this.getView().projectTrack(
      selection.track,
      isAwaited ? frame.time - selection.time : 0,
    );
  }

  private findClearPoint([x, y]: Point): Point {
    const [space, size] = [new LabelSpace(this.getView(), this.obstacles), CLEARANCE_PIXELS];
    const [left, middle] = space.findNearestClear([x - size / 2, y], size, size);
    return [left + size / 2, middle];
  }

  /** Pans the chart so that what is drawn at `from` moves to `to`. */
  private shiftPoint(from: Point, to: Point) {
    const [deltaX, deltaY, { k }] = [to[0] - from[0], to[1] - from[1], zoomTransform(this.element)];
    if (Math.hypot(deltaX, deltaY) < MIN_FOLLOW_STEP_PIXELS) return;
    this.zoomBehaviour.translateBy(select(this.element), deltaX / k, deltaY / k);
  }

  private handleRequest({ center, metresPerPixel, zoomFactor }: state.ViewRequest) {
    const frame = state.picture.value?.frame;
    if (!zoomFactor) state.isFollowing.value = false;
    if (center) this.moveTo(center, metresPerPixel);
    else if (zoomFactor) this.zoomBehaviour.scaleBy(select(this.element), zoomFactor);
    else if (frame) this.fitFrame(frame);
    // The next picture is fitted.
    else [state.chosenView.value, this.fittedRadarCount] = [undefined, 0];
  }

  private moveTo(center: Position, metresPerPixel?: number) {
    const target = select(this.element);
    this.originLon ??= center.lon;
    if (metresPerPixel) {
      const metresPerRadian = EARTH_RADIUS_M * Math.cos(center.lat * RADIANS_PER_DEGREE);
      this.zoomBehaviour.scaleTo(target, metresPerRadian / metresPerPixel);
    }
    this.zoomBehaviour.translateTo(target, ...projectToWorld(center, this.originLon));
  }

  /** Shows every track and the range of every radar. A radar shows its surroundings instead. */
  private fitFrame({ radars, rows, trackCount }: Frame) {
    if (surroundings.value) {
      const pixels = Math.max(this.element.clientWidth, this.element.clientHeight);
      this.moveTo(
        getCenter(surroundings.value),
        (SURROUNDINGS_SIDE_M - SURROUNDINGS_STEP_M / 3) / pixels,
      );
      [state.chosenView.value, this.fittedRadarCount] = [undefined, Infinity];
      return;
    }
    const tracks = Array.from({ length: trackCount }, (_, index) => {
      const row = index * ROW_LENGTH;
      return { lat: rows[row + COLUMN.lat], lon: rows[row + COLUMN.lon], range_km: 0 };
    });
    const discs = [...radars, ...tracks];
    if (discs.length === 0) return;
    this.originLon ??= discs[0].lon;
    let [left, top, right, bottom] = [Infinity, Infinity, -Infinity, -Infinity];
    for (const disc of discs) {
      const [x, y] = projectToWorld(disc, this.originLon);
      const radius =
        (Math.max(MIN_FIT_RADIUS_KM, disc.range_km) * 1000) /
        EARTH_RADIUS_M /
        Math.cos(disc.lat * RADIANS_PER_DEGREE);
      [left, right] = [Math.min(left, x - radius), Math.max(right, x + radius)];
      [top, bottom] = [Math.min(top, y - radius), Math.max(bottom, y + radius)];
    }
    const { clientWidth, clientHeight: height } = this.element;
    // On a narrow screen, the chart between two panels would be too small.
    const leftWidth = showsWatch.value && clientWidth > 4 * PANEL_PIXELS ? PANEL_PIXELS : 0;
    const width = clientWidth - leftWidth - (state.showsNetwork.value ? PANEL_PIXELS : 0);
    const scale = Math.max(
      SCALE_EXTENT[0],
      Math.min(width / (right - left), height / (bottom - top)),
    );
    const transform = zoomIdentity
      .translate(leftWidth + width / 2, height / 2)
      .scale(scale)
      .translate(-(left + right) / 2, -(top + bottom) / 2);
    this.zoomBehaviour.transform(select(this.element), transform);
    state.chosenView.value = undefined;
    this.fittedRadarCount = radars.length;
  }
}

/** A pinch is no drag, even after one finger has left: it only zooms while the chart follows. */
function addDragListener(element: HTMLElement, onDrag: () => void) {
  let start: PointerEvent | undefined;
  element.addEventListener("pointerdown", (event) => {
    start = event.isPrimary && event.button === 0 ? event : undefined;
  });
  for (const type of ["pointerup", "pointercancel"])
    addEventListener(type, () => (start = undefined));
  addEventListener("pointermove", ({ x, y }) => {
    if (start && Math.hypot(x - start.x, y - start.y) >= MIN_DRAG_PIXELS) onDrag();
  });
}
