/** Selects tracks and radars, and keeps a selection on its target from picture to picture. */

import { batch } from "@preact/signals";

import { fetchJson, type Track, type TrackHistory } from "./api";
import { findSuccessor, findTrack, type Frame } from "./feed/frame";
import * as state from "./state";
import { formatTime } from "./units";

const TRAIL_CYCLE_COUNT = 600;
const TRAIL_TIMEOUT_MS = 3000;
/** A longer step between two pictures leaves a hole in the trail, which the archive fills. */
const MAX_TRAIL_STEP_CYCLES = 5;

let isFetchingTrail = false;

export function selectTrack(track: Track | undefined) {
  const cycle = state.picture.value?.frame.cycle ?? 0;
  batch(() => {
    state.selectedRadarId.value = undefined;
    state.selection.value = track && { track, cycle, formerIds: [], trail: [] };
  });
  void fetchTrail();
}

export function selectRadar(id: number) {
  selectTrack(undefined);
  state.selectedRadarId.value = id;
  const center = state.picture.value?.frame.radars.find((radar) => radar.id === id);
  if (center) state.viewRequest.value = { center };
}

/** Selects the track with the ID `query`, or a radar such as R17. Returns whether it exists. */
export function selectById(query: string): boolean {
  const frame = state.picture.value?.frame;
  const id = query.trim().toLowerCase().replace(/^#/, "");
  const radarId = Number(/^r\w*?\s*(\d+)$/.exec(id)?.[1]);
  if (frame?.radars.some((radar) => radar.id === radarId)) {
    selectRadar(radarId);
    return true;
  }
  const track = frame && findTrack(frame, id);
  if (!track) return false;
  selectTrack(track);
  state.viewRequest.value = { center: track };
  return true;
}

/** Moves the selection and the ends of the ruler to their tracks in `frame`. */
export function followTracks(frame: Frame) {
  state.ruler.value = state.ruler.value?.map((end) => {
    const track = end.track && findSuccessor(frame, end.track);
    return { position: track ?? end.position, track };
  });
  const old = state.selection.value;
  if (!old) return;
  // Radars reuse track numbers, so the sources of a track that has ended identify nothing.
  const track = findSuccessor(frame, old.absence ? { ...old.track, sources: [] } : old.track);
  if (!track) {
    state.selection.value = { ...old, absence: old.absence ?? describeAbsence(frame, old.track) };
    return;
  }
  const { cycle } = frame;
  const formerIds = [...new Set([...old.formerIds, old.track.id])].filter((id) => id !== track.id);
  const trail = old.trail.filter(
    (point) => point.cycle < cycle && point.cycle >= cycle - TRAIL_CYCLE_COUNT,
  );
  trail.push({ cycle, lat: track.lat, lon: track.lon });
  state.selection.value = { track, cycle, formerIds, trail };
  if (Math.abs(cycle - old.cycle) > MAX_TRAIL_STEP_CYCLES) void fetchTrail();
}

function describeAbsence(frame: Frame, track: Track): string {
  const time = formatTime(frame.cycle);
  const end = frame.ended.find((ended) => ended.id === track.id);
  if (end?.reason === "lost") return `Lost at ${time}: every radar has dropped it.`;
  if (end?.reason === "expired") return `Expired at ${time}: it was stale for too long.`;
  return end ? `Merged into ${end.into ?? ""}, which has ended.` : "Not in this picture.";
}

async function fetchTrail() {
  const requested = state.selection.value;
  if (!requested || isFetchingTrail) return;
  const { track, cycle } = requested;
  const path = `/v1/tracks/${track.id}?from=${cycle - TRAIL_CYCLE_COUNT}&to=${cycle}`;
  isFetchingTrail = true;
  // Without a replica the trail begins at the moment of selection.
  const history = await fetchJson<TrackHistory>(
    state.listReplicaUrls(),
    path,
    state.token.value,
    TRAIL_TIMEOUT_MS,
  ).catch(() => undefined);
  isFetchingTrail = false;
  const current = state.selection.value;
  if (current && current.track.id !== track.id) return fetchTrail();
  if (!current || !history) return;
  const lastCycle = history.points.at(-1)?.cycle ?? 0;
  const trail = [...history.points, ...current.trail.filter((point) => point.cycle > lastCycle)];
  state.selection.value = { ...current, trail: trail.filter((p) => p.cycle <= current.cycle) };
}
