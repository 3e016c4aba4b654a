/** Loads the picture of the time that the officer asks for. That time is never adjusted. */

import { batch } from "@preact/signals";

import type { FeedCommand, ReplayEvent } from "./feed/worker";
import * as state from "./state";

const PLAY_INTERVAL_MS = 1000;

let worker: Worker | undefined;
/** The time that the worker is loading. Dragging the slider skips the times meanwhile. */
let loadingTime: number | undefined;

export function startReplay() {
  worker = new Worker("worker.js", { type: "module" });
  worker.addEventListener("message", ({ data }: MessageEvent<ReplayEvent>) => handleAnswer(data));
  setInterval(advanceReplay, PLAY_INTERVAL_MS);
}

export function seekToTime(time: number, speed = state.replay.value?.speed ?? 0) {
  const live = state.livePicture.value;
  batch(() => {
    // A global picture is a saved one, so it can stay until the first answer.
    if (!state.replay.value && live?.frame.scope === "global") {
      state.replayResult.value = { time: live.frame.time, picture: live };
    }
    state.replay.value = { time, speed };
    loadRequestedTime();
  });
}

export function returnToLive() {
  batch(() => {
    state.replay.value = undefined;
    state.replayResult.value = undefined;
    state.replayPendingSince.value = undefined;
  });
}

/** Returns the time that the replay controls start from. */
export function getShownTime(): number | undefined {
  return state.replay.value?.time ?? state.livePicture.value?.frame.time ?? getNewestTime();
}

/** Returns the time of the newest picture that is known to be saved. */
export function getNewestTime(): number | undefined {
  const [live, last] = [state.livePicture.value?.frame, state.savedRange.value?.last];
  return live?.scope === "global" ? Math.max(live.time, last ?? 0) : last;
}

function loadRequestedTime() {
  const time = state.replay.value?.time;
  if (time === undefined || time === state.replayResult.value?.time) {
    state.replayPendingSince.value = undefined;
  } else {
    state.replayPendingSince.value ??= performance.now();
    requestPicture(time);
  }
}

function requestPicture(time: number) {
  if (loadingTime !== undefined) return;
  loadingTime = time;
  worker?.postMessage({ kind: "replay", nodes: state.getReplicas(), time } satisfies FeedCommand);
}

function handleAnswer(event: ReplayEvent) {
  const time = loadingTime;
  loadingTime = undefined;
  if (time === undefined || !state.replay.value) return;
  batch(() => {
    if (state.replayPendingSince.value !== undefined || time === state.replay.value?.time) {
      state.replayResult.value =
        "frame" in event ? { time, picture: state.stampPicture(event) } : { time, ...event };
    }
    state.replayPendingSince.value = undefined;
    loadRequestedTime();
  });
}

/** Playback waits for each answer, and at the newest saved picture. */
function advanceReplay() {
  const [replay, result] = [state.replay.value, state.replayResult.value];
  if (!replay || replay.time !== result?.time) return;
  const newestTime = getNewestTime() ?? -Infinity;
  const nextTime = Math.min(replay.time + replay.speed, newestTime);
  const isUnanswered = ["unavailable", "refused"].includes(result.absence?.reason ?? "");
  // Without a majority, a replica lists its gaps but confirms no time in them.
  const isInGap = state.savedRange.value?.gaps.some(
    ({ first, last }) => first <= replay.time && replay.time <= last,
  );
  if ((!isUnanswered || isInGap) && nextTime > replay.time) seekToTime(nextTime);
  // A replica may have returned, or the time may have been saved since.
  else if (result.absence) requestPicture(replay.time);
}
