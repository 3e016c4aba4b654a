/** Selects tracks and radars, and keeps the selection and the ruler on their targets. */

import { batch } from "@preact/signals";

import type { Track, TrackEnd, TrackHistory } from "./api";
import { fetchTrackHistory } from "./archive";
import { findSuccessor, findTrack, type Frame, MAX_SOURCE_STEP_S } from "./feed/frame";
import { findGlobalId } from "./healing";
import { selectedSighting, zoneDraft } from "./marks/state";
import { fetchJson } from "./request";
import * as state from "./state";
import { formatTime, formatTrackId } from "./units";

const TRAIL_CYCLE_COUNT = 600;
const TRAIL_TIMEOUT_MS = 3000;
/** A longer step between two pictures leaves a hole in the trail, which the archive fills. */
const MAX_TRAIL_STEP_CYCLES = 5;
export const NOT_IN_PICTURE = "Not in this picture.";
const MAX_LOOKUP_CYCLE_COUNT = 3600;
/** A lookup that has explained nothing is repeated for a picture this far from its own. */
const LOOKUP_INTERVAL_CYCLES = 60;

let isFetchingTrail = false;
/** For the last known state of an absent track, the ends that the archive lists up to `cycle`. */
const endLookups = new WeakMap<Track, { cycle: number; ends: TrackHistory["ended"] }>();

/** `details` override those of a track of the shown picture. */
export function selectTrack(track: Track | undefined, details?: Partial<state.TrackSelection>) {
  const { cycle = 0, time = 0 } = state.picture.value?.frame ?? {};
  batch(() => {
    state.selectedRadarId.value = undefined;
    state.markedPosition.value = undefined;
    selectedSighting.value = undefined;
    state.isFollowing.value = false;
    state.searchError.value = state.searchMatches.value = undefined;
    state.selection.value = track && { track, cycle, time, formerIds: [], trail: [], ...details };
  });
  void fetchTrail();
}

export function selectRadar(id: number, movesChart = true) {
  selectTrack(undefined);
  state.selectedRadarId.value = id;
  const center = state.picture.value?.frame.radars.find((radar) => radar.id === id);
  if (center && movesChart) state.viewRequest.value = { center };
}

export function toggleFollowing() {
  state.isFollowing.value = !state.isFollowing.value && state.selection.value !== undefined;
}

export function addRulerEnd(end: state.RulerEnd) {
  const ends = state.ruler.value ?? [];
  state.ruler.value = ends.length === 1 ? [...ends, end] : [end];
}

/** Returns a function that restores the present selection, ruler and draft of a zone. */
export function savePicks(): () => void {
  const { selection, selectedRadarId, ruler, isFollowing } = state;
  const saved = [selection.value, selectedRadarId.value, ruler.value, isFollowing.value] as const;
  const draft = zoneDraft.value;
  return () =>
    batch(() => {
      if (zoneDraft.value?.id === draft?.id) zoneDraft.value = draft;
      [selection.value, selectedRadarId.value, ruler.value, isFollowing.value] = saved;
      followPicks(state.picture.value?.frame);
    });
}

/** Moves the selection and the ends of the ruler to their tracks in `frame`. */
export function followPicks(frame: Frame | undefined) {
  state.ruler.value = state.ruler.value?.map((end) =>
    "track" in end ? followTrack(end, frame) : end,
  );
  const old = state.selection.value;
  if (!old) return;
  const { track, time, absence } = followTrack(old, frame);
  if (absence || !frame) {
    state.selection.value = { ...old, absence };
    return;
  }
  const { cycle } = frame;
  const formerIds = [...new Set([...old.formerIds, old.track.id])].filter((id) => id !== track.id);
  const trail = old.trail.filter(
    (point) => point.cycle < cycle && point.cycle >= cycle - TRAIL_CYCLE_COUNT,
  );
  trail.push({ cycle, lat: track.lat, lon: track.lon });
  state.selection.value = { track, cycle, time, formerIds, trail };
  if (Math.abs(cycle - old.cycle) > MAX_TRAIL_STEP_CYCLES) void fetchTrail();
}

function followTrack(old: state.FollowedTrack, frame: Frame | undefined): state.FollowedTrack {
  if (!frame) return { ...old, absence: NOT_IN_PICTURE };
  const hasEnded = old.absence !== undefined && old.absence !== NOT_IN_PICTURE;
  const elapsedS = frame.time - old.time;
  // For a saved track the archive has the exact answer.
  const isSaved = state.replay.value !== undefined && !old.track.id.startsWith("p");
  const hasSources = !hasEnded && !isSaved && Math.abs(elapsedS) <= MAX_SOURCE_STEP_S;
  const former = hasSources ? old.track : { ...old.track, sources: [] };
  const track = findSuccessor(frame, former, elapsedS);
  if (track) return { track, time: frame.time };
  const end = frame.ended.find((ended) => ended.id === old.track.id);
  if (end) return { ...old, absence: describeEnd(end, frame.time) };
  if (frame.time <= old.time) return { ...old, absence: NOT_IN_PICTURE };
  return hasEnded ? old : followSkippedEnds(old, frame);
}

/** Follows `old` through the pictures before `frame` that were not shown. */
function followSkippedEnds(old: state.FollowedTrack, frame: Frame): state.FollowedTrack {
  const id = findGlobalId(old.track.id);
  if (id === undefined) return { ...old, absence: NOT_IN_PICTURE };
  const lookup = endLookups.get(old.track);
  const end = lookup?.ends.findLast(({ time }) => time <= frame.time);
  const track = findTrack(frame, end?.into ?? id);
  if (track) return { track, time: frame.time };
  if (end && !end.into) return { ...old, absence: describeEnd(end, end.time) };
  const isDue = !lookup || Math.abs(frame.cycle - lookup.cycle) > LOOKUP_INTERVAL_CYCLES;
  if (isDue && frame.scope === "global") void lookUpEnds(old, id, frame);
  return { ...old, absence: NOT_IN_PICTURE };
}

async function lookUpEnds(old: state.FollowedTrack, id: string, { cycle, time }: Frame) {
  endLookups.set(old.track, { cycle, ends: [] });
  const cycleCount = Math.min(time - old.time, MAX_LOOKUP_CYCLE_COUNT);
  const history = await fetchTrackHistory(state.getReplicas(), id, cycle, cycleCount);
  if (!history) return void endLookups.delete(old.track);
  endLookups.set(old.track, { cycle, ends: history.ended });
  followPicks(state.picture.value?.frame);
}

/** A picture lists every end since the previous one, which can be long ago: hence "by". */
export function describeEnd({ reason, into = "" }: TrackEnd, time: number): string {
  if (reason === "lost") return `Lost by ${formatTime(time)}: no sensor holds it any more.`;
  if (reason === "expired") return `Expired by ${formatTime(time)}: it was stale for too long.`;
  return `Merged into ${formatTrackId(into)}, which has ended.`;
}

async function fetchTrail() {
  const requested = state.selection.value;
  if (!requested || isFetchingTrail) return;
  const { track, cycle } = requested;
  const path = `/v1/tracks/${track.id}?from=${cycle - TRAIL_CYCLE_COUNT}&to=${cycle}`;
  isFetchingTrail = true;
  // Without a replica the trail begins at the moment of selection.
  const history = await fetchJson<TrackHistory>(state.getReplicas(), path, TRAIL_TIMEOUT_MS).catch(
    () => undefined,
  );
  isFetchingTrail = false;
  const current = state.selection.value;
  if (!current) return;
  const hasJumped = Math.abs(current.cycle - cycle) > TRAIL_CYCLE_COUNT / 10;
  if (current.track.id !== track.id || hasJumped) return fetchTrail();
  if (!history) return;
  const lastCycle = history.points.at(-1)?.cycle ?? 0;
  const trail = [...history.points, ...current.trail.filter((point) => point.cycle > lastCycle)];
  state.selection.value = { ...current, trail: trail.filter((p) => p.cycle <= current.cycle) };
}
