/** The chart: three stacked canvases, the pointer and the drawing loop. */

import { computed } from "@preact/signals";
import { pointer, select } from "d3-selection";

import { setView } from "../afloat";
import { type Frame, packFrame, readTrack } from "../feed/frame";
import { outbox } from "../marks/outbox";
import { appliesMasks, draftZoneId, zoneDraft } from "../marks/state";
import { addHandleListeners, handleDraftClick } from "../marks/zone-editor";
import { addRulerEnd, followPicks, savePicks, selectTrack } from "../selection";
import * as state from "../state";
import { drawAreaCaptions, drawAreas, drawPendingMarks, drawUnits } from "./afloat";
import { drawAlarms, drawDraft, drawMarks, drawZoneLabels, drawZoneOutlines } from "./annotations";
import { drawCoverage, drawGraticule, drawMargins } from "./background";
import { Camera } from "./camera";
import { LabelSpace } from "./label-space";
import { LandLayer } from "./land";
import { addLongPressListener } from "./long-press";
import { drawNodes, drawRegionsAndLinks } from "./network";
import { drawHover, drawRuler, drawSelection, drawTrackLabels } from "./overlay";
import { type Context, resetCanvas } from "./paint";
import { createTrackRenderer } from "./renderers";
import { SlidingCanvas } from "./sliding-canvas";
import { drawWarnings } from "./warnings";
import { Sprites, type TrackRenderer } from "./sprites";
import type { Point, View } from "./view";

const PICK_PIXELS = 14;
/** Tracks stop when pictures do, so that a frozen feed does not look alive. */
const MAX_ADVANCE_S = 1.8;
/** The chart is redrawn when a track of this speed has moved `MIN_STEP_PIXELS`. */
const FAST_TRACK_MPS = 300;
const MIN_STEP_PIXELS = 0.2;
/** Stands in where there is no picture: no tracks, and nothing watched. */
const EMPTY_FRAME = packFrame({
  cycle: 0,
  time: 0,
  time_confirmed: true,
  epoch: "",
  scope: "global",
  tracks: [],
  ended: [],
  radars: [],
});

export class Chart {
  private readonly background = new SlidingCanvas();
  private readonly overlayCanvas = document.createElement("canvas");
  private readonly camera: Camera;
  private readonly renderTracks: TrackRenderer;
  private readonly land = new LandLayer(() => (this.isDirty.background = true));
  private sprites?: Sprites;
  private pointerAt?: Point;
  private isDirty = { background: true, tracks: true, overlay: true };
  private drawnElapsedS = 0;
  /** Restores the selection and the ruler to their state before the last click. */
  private undoClick?: () => void;
  /** The presses since the last click. A browser sends no click for a tap that ends a fling. */
  private pressCount = 0;

  constructor(private readonly element: HTMLElement) {
    // Started before the loop of deck.gl, so that both draw the same state in each frame.
    this.scheduleFrame();
    const trackContainer = document.createElement("div");
    element.append(this.background.element, trackContainer, this.overlayCanvas);
    this.renderTracks = createTrackRenderer(trackContainer, () => this.invalidateAll());
    this.camera = new Camera(element, () => (this.isDirty.tracks = this.isDirty.overlay = true));
    const target = select(element);
    const zoomIn = target.on("dblclick.zoom");
    target
      .on("pointerdown", () => this.pressCount++, true)
      // d3-zoom also calls this listener for a double tap.
      .on("dblclick.zoom", (event: MouseEvent, datum) => {
        if (this.pressCount === 1) this.undoClick?.();
        zoomIn?.call(element, event, datum);
      })
      .on("click", (event: MouseEvent) => {
        if (event.detail <= 1) this.handleClick(pointer(event));
        // A click picks from the drawn picture, and a newer one may not have been drawn yet.
        const frame = state.picture.value?.frame;
        if (frame !== this.sprites?.frame) followPicks(frame);
      })
      .on("pointermove", (event) => this.handlePointer(pointer(event)))
      .on("pointerleave", () => this.handlePointer(undefined));
    addHandleListeners(element, () => this.camera.getView());
    addLongPressListener(element, (point) => {
      state.markedPosition.value = this.camera.getView().unproject(point);
    });
    const { picture, filter, showsVectors, showsNetwork, network, replicas, coastline } = state;
    const inputs = [picture, filter, showsVectors, showsNetwork, network, replicas, coastline];
    for (const input of [...inputs, state.selectedRadarId, appliesMasks, draftZoneId])
      input.subscribe(() => this.invalidateAll());
    const pictureAgeS = computed(() => Math.floor(state.computePictureAgeS()));
    for (const input of [
      state.selection,
      state.ruler,
      state.markedPosition,
      zoneDraft,
      outbox,
      pictureAgeS,
    ])
      input.subscribe(() => (this.isDirty.overlay = true));
  }

  private invalidateAll() {
    this.isDirty = { background: true, tracks: true, overlay: true };
  }

  private findTrackAt(point: Point) {
    const index = this.sprites?.findNearest(point, PICK_PIXELS);
    return this.sprites && index !== undefined ? readTrack(this.sprites.frame, index) : undefined;
  }

  private handlePointer(point: Point | undefined) {
    this.pointerAt = point;
    this.isDirty.overlay = true;
  }

  private handleClick(point: Point) {
    const [view, track] = [this.camera.getView(), this.findTrackAt(point)];
    [this.undoClick, this.pressCount] = [savePicks(), 0];
    if (state.ruler.value) {
      const time = this.sprites?.frame.time ?? 0;
      return addRulerEnd(track ? { track, time } : { position: view.unproject(point) });
    }
    if (zoneDraft.value) return handleDraftClick(view.unproject(point));
    const radar = this.sprites?.frame.radars.find((candidate) => {
      const [x, y] = view.project(candidate);
      return state.showsNetwork.value && Math.hypot(x - point[0], y - point[1]) < PICK_PIXELS / 2;
    });
    if (!radar && track && track.id === state.selection.value?.track.id) return;
    selectTrack(radar ? undefined : track);
    state.selectedRadarId.value = radar?.id;
  }

  private scheduleFrame() {
    requestAnimationFrame(() => {
      this.scheduleFrame();
      this.drawFrame();
    });
  }

  private drawFrame() {
    const shown = state.picture.value;
    if (shown) this.camera.fitIfGrown(shown.frame);
    if (this.camera.originLon === undefined) return;
    const { frame, receivedAt } = shown ?? { frame: EMPTY_FRAME, receivedAt: 0 };
    const ageS = shown && !state.replay.value ? Math.max(0, state.computeArrivalAgeS(shown)) : 0;
    const isMoving = (state.replay.value?.speed ?? 1) === 1;
    const advanceS = Math.min(MAX_ADVANCE_S, (performance.now() - receivedAt) / 1000);
    const elapsedS = isMoving ? Math.min(ageS, MAX_ADVANCE_S) + advanceS : 0;
    this.camera.followSelection(elapsedS);
    const view = this.camera.getView();
    setView(view.getBox());
    // The position under a resting pointer changes with every move of the camera.
    if (this.isDirty.overlay) state.cursor.value = this.pointerAt && view.unproject(this.pointerAt);
    const stepM = Math.abs(elapsedS - this.drawnElapsedS) * FAST_TRACK_MPS;
    const [old, filter, masks] = [this.sprites, state.filter.value, appliesMasks.value];
    if (this.sprites?.frame !== frame || old?.filter !== filter || old.appliesMasks !== masks) {
      this.sprites = new Sprites(frame, filter, masks, view.originLon, old);
    }
    this.background.update(view, this.isDirty.background, (context) =>
      this.drawBackground(context, view, frame),
    );
    if (this.isDirty.tracks || stepM * view.getPixelsPerMetre() >= MIN_STEP_PIXELS) {
      this.drawnElapsedS = elapsedS;
      this.drawTracks(view, this.sprites);
      this.isDirty.overlay = true;
    }
    if (this.isDirty.overlay) this.drawOverlay(view, this.sprites);
    this.isDirty = { background: false, tracks: false, overlay: false };
  }

  private drawBackground(context: Context, view: View, { radars, areas }: Frame) {
    this.element.classList.toggle("shows-network", showsLiveNetwork());
    drawCoverage(context, view, radars, this.land);
    drawAreas(context, view, areas);
    drawGraticule(context, view);
    drawZoneOutlines(context, view);
    if (showsLiveNetwork()) drawRegionsAndLinks(context, view, radars);
  }

  private drawTracks(view: View, sprites: Sprites) {
    sprites.update(view, this.drawnElapsedS);
    this.renderTracks(view, sprites, state.showsVectors.value);
    const { hiddenCount, vectorS } = sprites;
    const summary = { hiddenCount, airVectorS: vectorS.air, surfaceVectorS: vectorS.surface };
    if (JSON.stringify(summary) !== JSON.stringify(state.chartSummary.value)) {
      state.chartSummary.value = summary;
    }
  }

  private drawOverlay(view: View, sprites: Sprites) {
    const context = resetCanvas(this.overlayCanvas, view);
    const space = new LabelSpace(view, this.camera.obstacles);
    const overlay = { context, view, space, elapsedS: this.drawnElapsedS };
    drawMargins(context, view, space);
    if (showsLiveNetwork()) drawNodes(context, view, sprites.frame.radars, space);
    drawSelection(overlay, sprites.frame);
    drawRuler(overlay);
    drawAlarms(overlay, sprites.frame);
    drawMarks(overlay, sprites.frame);
    drawPendingMarks(overlay);
    drawUnits(overlay, sprites.frame);
    drawWarnings(overlay, sprites);
    drawZoneLabels(overlay, sprites.frame);
    drawDraft(overlay);
    const hovered = this.pointerAt && this.findTrackAt(this.pointerAt);
    if (hovered) drawHover(overlay, hovered);
    drawTrackLabels(overlay, sprites);
    drawAreaCaptions(overlay, sprites.frame);
  }
}

/** The state of the network is not saved, so a replay does not show it. */
function showsLiveNetwork(): boolean {
  return state.showsNetwork.value && !state.replay.value;
}
