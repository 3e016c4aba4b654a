/** Fills the state from the nodes: live pictures through the worker, and the rest by polling. */

import { batch, computed } from "@preact/signals";
import type { GeoJSON } from "geojson";

import { requestedBoxes, setOwnPosition } from "./afloat";
import type { NodeStatus, Settings } from "./api";
import { fetchSavedRange } from "./archive";
import { readCoastline } from "./coastline";
import type { FrameEvent } from "./feed/subscriptions";
import type { FeedCommand } from "./feed/worker";
import { pollOutbox } from "./marks/outbox";
import { fetchJson, hasStatus } from "./request";
import * as state from "./state";
import { browserStore } from "./storage";

const CLOCK_INTERVAL_MS = 100;
const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 3000;
const COASTLINE_TIMEOUT_MS = 60_000;
/** A node reports its time in whole seconds, so a smaller error of this computer is invisible. */
const MAX_CLOCK_ERROR_S = 2;
/** The clock is polled at this interval while the age of the pictures is plausible. */
const CLOCK_POLL_INTERVAL_MS = 10_000;
/** A shared worker ends without an event if the process of the tab that started it crashes. */
const WORKER_TIMEOUT_MS = 2000;

let clockPolledAt = -Infinity;
/** By URL. It names and locates a replica that no longer answers. */
const lastStatuses = new Map<string, NodeStatus>();

export function connectToNodes() {
  setInterval(() => (state.clock.value = performance.now()), CLOCK_INTERVAL_MS);
  startLiveFeed();
  const polls = [pollSettings, pollOwnPosition, pollOutbox, pollSavedRange, pollNetwork, pollClock];
  for (const poll of polls) startPolling(poll);
}

function startLiveFeed() {
  const tabId = Math.random();
  const hasSettings = computed(() => state.settings.value !== undefined);
  const command = computed(() => {
    const others = state.isPinned.value ? [] : state.listReplicaUrls();
    const nodes = { urls: [...new Set([location.origin, ...others])], token: state.token.value };
    // The settings tell whether the pictures cross a radio.
    const requests = hasSettings.value
      ? requestedBoxes.value.map((box) => ({ ...nodes, box }))
      : [];
    return { kind: "live", tabId, requests } satisfies FeedCommand;
  });
  // A worker loads its script from the node that served the page. This one is loaded now, so that
  // the feed can continue if the shared worker ends after that node has failed.
  const tabWorker = new Worker("worker.js", { type: "module" });
  let port: MessagePort | Worker | undefined;
  let isConnecting = false;
  let timer: ReturnType<typeof setTimeout> | undefined;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(connectToWorker, WORKER_TIMEOUT_MS);
  };
  const renewSubscription = () => {
    if (port !== tabWorker || !isConnecting) {
      port?.postMessage(command.value);
      return restartTimer();
    }
    // Streams of several tabs to the page's own node would block the shared worker's script.
    const requests = command.value.requests
      .map((request) => ({ ...request, urls: request.urls.slice(1) }))
      .filter(({ urls }) => urls.length > 0);
    tabWorker.postMessage({ kind: "live", tabId, requests } satisfies FeedCommand);
  };
  const selectPort = (newPort: MessagePort | Worker) => {
    port = newPort;
    port.onmessage = ({ data }: MessageEvent<FrameEvent>) => {
      renewSubscription();
      const last = data.isRepeat ? state.livePicture.value : undefined;
      state.livePicture.value = last ? { ...last, frame: data.frame } : state.stampPicture(data);
    };
    renewSubscription();
  };
  const connectToWorker = () => {
    // A browser that blocks site data starts no shared worker.
    if (!("SharedWorker" in globalThis) || browserStore.isBlocked()) return selectPort(tabWorker);
    if (isConnecting) selectPort(tabWorker);
    isConnecting = true;
    const sharedPort = new SharedWorker("worker.js", { type: "module" }).port;
    // The first message confirms that the shared worker runs.
    sharedPort.onmessage = () => {
      isConnecting = false;
      tabWorker.postMessage({ kind: "unsubscribe", tabId } satisfies FeedCommand);
      selectPort(sharedPort);
    };
    restartTimer();
  };
  connectToWorker();
  command.subscribe(renewSubscription);
}

function startPolling(poll: () => Promise<void>) {
  const schedule = () => setTimeout(() => startPolling(poll), POLL_INTERVAL_MS);
  // A failed poll changes nothing. The banner reports a lost connection.
  poll().then(schedule, schedule);
}

function fetchFrom<T>(urls: string[], path: string, timeoutMs = POLL_TIMEOUT_MS): Promise<T> {
  return fetchJson<T>({ urls, token: state.token.value }, path, timeoutMs);
}

function getSourceUrl(): string {
  return state.livePicture.value?.url ?? location.origin;
}

async function pollSettings() {
  const urls = [...new Set([getSourceUrl(), ...state.listReplicaUrls()])];
  const token = state.token.value;
  const settings = await fetchFrom<Settings>(urls, "/v1/console").catch((error: unknown) => {
    if (hasStatus(error, 401)) state.refusedToken.value = token;
    throw error;
  });
  const old = state.settings.value;
  // The first settings are those of the node that served the page.
  if (!old && typeof settings.radar === "number") {
    state.ownRadarId.value = settings.radar;
    await pollOwnPosition().catch(() => undefined);
  }
  batch(() => {
    state.refusedToken.value = undefined;
    // A tour is about the network, unless the URL that opened the page says what to show.
    const isRestored = !old && location.hash !== "";
    if (settings.narration && !old?.narration && !isRestored) state.showsNetwork.value = true;
    const replica_urls =
      settings.replica_urls.length > 0 ? settings.replica_urls : old?.replica_urls;
    state.settings.value = { ...settings, replica_urls: replica_urls ?? [] };
  });
  if (settings.has_coastline && !state.coastline.value && !state.coastlineError.value) {
    const file = await fetchFrom<GeoJSON>(urls, "/v1/coastline", COASTLINE_TIMEOUT_MS).catch(
      (error: unknown) => {
        if ((error as AggregateError).errors[0] instanceof SyntaxError)
          state.coastlineError.value = "it is not valid JSON";
        throw error;
      },
    );
    try {
      state.coastline.value = readCoastline(file);
    } catch (error) {
      state.coastlineError.value = (error as Error).message;
    }
  }
}

async function pollOwnPosition() {
  if (state.ownRadarId.value === undefined) return;
  const { position } = await fetchFrom<NodeStatus>([location.origin], "/v1/status?brief=true");
  if (position) setOwnPosition({ lat: position.lat_deg, lon: position.lon_deg });
}

async function pollSavedRange() {
  state.savedRange.value = (await fetchSavedRange(state.getReplicas())) ?? state.savedRange.value;
}

async function pollClock() {
  const shown = state.livePicture.value;
  if (!shown) return;
  const ageS = state.computeArrivalAgeS(shown);
  const isPlausible = ageS > -MAX_CLOCK_ERROR_S && ageS <= state.MAX_LIVE_AGE_S;
  if (isPlausible && performance.now() - clockPolledAt < CLOCK_POLL_INTERVAL_MS) return;
  const sentTime = Date.now() / 1000;
  const { time } = await fetchFrom<NodeStatus>([shown.url], "/v1/status?brief=true");
  const receivedTime = Date.now() / 1000;
  clockPolledAt = performance.now();
  // The node read its clock during the request, so a slow request proves no error.
  const offsetS = time + 0.5 - (sentTime + receivedTime) / 2;
  const isCertain = Math.abs(offsetS) > MAX_CLOCK_ERROR_S + (receivedTime - sentTime) / 2;
  state.clockOffsetS.value = isCertain ? offsetS : 0;
}

async function pollNetwork() {
  if (!state.showsNetwork.value && state.selectedRadarId.value === undefined) {
    state.network.value = undefined;
    if (state.replicas.value.length > 0) state.replicas.value = [];
    return;
  }
  const reports = await Promise.all(state.listReplicaUrls().map(pollReplica));
  const isLeader = ({ failure, status }: state.ReplicaReport) =>
    !failure && status?.replica?.state === "leader" && status.scope === "global";
  // The leader knows nothing current about the other side of a partition.
  const isPartial = state.livePicture.value?.frame.scope === "partial";
  const sourceStatus = isPartial ? (await pollReplica(getSourceUrl())).status : undefined;
  state.replicas.value = reports;
  state.network.value = sourceStatus ?? reports.find(isLeader)?.status;
}

async function pollReplica(url: string): Promise<state.ReplicaReport> {
  try {
    const status = await fetchFrom<NodeStatus>([url], "/v1/status");
    lastStatuses.set(url, status);
    return { url, status };
  } catch (error) {
    const status = lastStatuses.get(url);
    return { url, status, failure: hasStatus(error, 401) ? "token refused" : "no answer" };
  }
}
