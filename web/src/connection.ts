/** Fills the state from the nodes: pictures through the worker, and the rest by polling. */

import { batch, computed, effect } from "@preact/signals";
import type { GeoJSON } from "geojson";

import { fetchJson, HttpError, type NodeStatus, type SavedRange, type Settings } from "./api";
import type { Frame } from "./feed/frame";
import type { FeedCommand, FeedEvent } from "./feed/worker";
import { followTracks } from "./selection";
import * as state from "./state";

const CLOCK_INTERVAL_MS = 100;
const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 1500;
const COASTLINE_TIMEOUT_MS = 60_000;
/** A node reports its time in whole cycles, so a smaller error of this computer is invisible. */
const MAX_CLOCK_ERROR_S = 2;

/** Network time minus the time of this computer. */
let clockOffsetS = 0;

export function connectToNodes() {
  setInterval(() => (state.clock.value = performance.now()), CLOCK_INTERVAL_MS);
  startFeed();
  startPolling(pollSettings);
  startPolling(pollSavedRange);
  startPolling(pollNetwork);
  startPolling(pollClock, 10 * POLL_INTERVAL_MS);
  setInterval(advanceReplay, 1000);
}

function startFeed() {
  const worker = new Worker("worker.js", { type: "module" });
  const replayCycle = computed(() => state.replay.value?.cycle);
  /** The saved cycle that the worker is loading. Dragging the slider skips the cycles meanwhile. */
  let pendingCycle: number | undefined;
  const sendCommand = () => {
    const [cycle, token] = [replayCycle.value, state.token.value];
    const others = state.isPinned.value ? [] : state.listReplicaUrls();
    if (cycle === undefined) {
      const urls = [...new Set([location.origin, ...others])];
      worker.postMessage({ mode: "live", urls, token } satisfies FeedCommand);
    } else if (pendingCycle === undefined) {
      pendingCycle = cycle;
      worker.postMessage({
        mode: "replay",
        urls: rankReplicaUrls(),
        token,
        cycle,
      } satisfies FeedCommand);
    }
  };
  effect(sendCommand);
  worker.addEventListener("message", ({ data: event }: MessageEvent<FeedEvent>) => {
    const replay = state.replay.value;
    if (event.kind === "live") {
      if (!replay) showFrame(event.frame, event.url);
      return;
    }
    const isCurrent = pendingCycle === replay?.cycle;
    pendingCycle = undefined;
    if (!replay) return;
    if (event.kind === "replay") showFrame(event.frame);
    const reason =
      event.kind === "missing" && event.isUnsaved ? "none was saved" : "no replica has it";
    const problem = event.kind === "missing" ? `No picture of this cycle: ${reason}` : undefined;
    state.replay.value = { ...replay, problem };
    if (!isCurrent) sendCommand();
  });
}

function showFrame(frame: Frame, url?: string) {
  const ageS = url ? Math.max(0, Date.now() / 1000 + clockOffsetS - frame.cycle) : 0;
  batch(() => {
    state.picture.value = { frame, receivedAt: performance.now(), ageS, url };
    followTracks(frame);
  });
}

function advanceReplay() {
  const [replay, range] = [state.replay.value, state.savedRange.value];
  if (!replay?.speed || !range) return;
  const cycle = Math.min(replay.cycle + replay.speed, range.last);
  state.replay.value = { ...replay, cycle };
}

function startPolling(poll: () => Promise<void>, intervalMs = POLL_INTERVAL_MS) {
  const schedule = () => setTimeout(() => startPolling(poll, intervalMs), intervalMs);
  // A failed poll changes nothing. The banner reports a lost connection.
  poll().then(schedule, schedule);
}

function fetchFrom<T>(urls: string[], path: string, timeoutMs = POLL_TIMEOUT_MS): Promise<T> {
  return fetchJson<T>(urls, path, state.token.value, timeoutMs);
}

/** Returns the replicas, with the one that sent the last picture first. */
function rankReplicaUrls(): string[] {
  const sourceUrl = state.picture.peek()?.url;
  return state.listReplicaUrls().sort((a, b) => Number(b === sourceUrl) - Number(a === sourceUrl));
}

function getSourceUrl(): string {
  return state.picture.value?.url ?? location.origin;
}

async function pollSettings() {
  const urls = [...new Set([getSourceUrl(), ...state.listReplicaUrls()])];
  const settings = await fetchFrom<Settings>(urls, "/v1/console").catch((error: unknown) => {
    state.needsToken.value = error instanceof HttpError && error.status === 401;
    throw error;
  });
  const old = state.settings.value;
  batch(() => {
    state.needsToken.value = false;
    // A tour is about the network.
    if (settings.narration && !old?.narration) state.showsNetwork.value = true;
    const replica_urls =
      settings.replica_urls.length > 0 ? settings.replica_urls : old?.replica_urls;
    state.settings.value = { ...settings, replica_urls: replica_urls ?? [] };
  });
  if (settings.has_coastline && !old?.has_coastline) {
    state.coastline.value = await fetchFrom<GeoJSON>(urls, "/v1/coastline", COASTLINE_TIMEOUT_MS);
  }
}

async function pollSavedRange() {
  const { first, last } = await fetchFrom<SavedRange>(rankReplicaUrls(), "/v1/pictures");
  if (first !== null && last !== null) state.savedRange.value = { first, last };
}

async function pollClock() {
  const { cycle } = await fetchFrom<NodeStatus>([getSourceUrl()], "/v1/status");
  const offsetS = cycle + 0.5 - Date.now() / 1000;
  clockOffsetS = Math.abs(offsetS) > MAX_CLOCK_ERROR_S ? offsetS : 0;
}

async function pollNetwork() {
  if (!state.showsNetwork.value && state.selectedRadarId.value === undefined) {
    state.network.value = undefined;
    return;
  }
  const pollReplica = async (url: string): Promise<state.ReplicaReport> => {
    // Two attempts, because one can time out while this page is busy.
    const status = await fetchFrom<NodeStatus>([url, url], "/v1/status").catch(() => undefined);
    const old = state.replicas.value.find((report) => report.url === url);
    return { url, isReachable: status !== undefined, status: status ?? old?.status };
  };
  const reports = await Promise.all(state.listReplicaUrls().map(pollReplica));
  state.replicas.value = reports;
  const isLeader = ({ isReachable, status }: state.ReplicaReport) =>
    isReachable && status?.replica?.state === "leader" && status.scope === "global";
  // The leader knows nothing current about the other side of a partition.
  const isPartial = state.picture.value?.frame.scope === "partial";
  const sourceStatus = isPartial ? (await pollReplica(getSourceUrl())).status : undefined;
  state.network.value = sourceStatus ?? reports.find(isLeader)?.status;
}
