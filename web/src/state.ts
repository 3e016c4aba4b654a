/** Everything that the chart and the panels show. */

import { computed, signal } from "@preact/signals";
import type { GeoJSON } from "geojson";

import type { NodeStatus, Position, Settings, Track } from "./api";
import type { Frame } from "./feed/frame";

const FROZEN_TIMEOUT_MS = 1800;
const MAX_LIVE_AGE_S = 3;

export interface ShownPicture {
  frame: Frame;
  /** On the clock of `performance.now()`. */
  receivedAt: number;
  /** The time from the start of the cycle to `receivedAt`. Zero in a replay. */
  ageS: number;
  /** The node that sent it. Unset in a replay. */
  url?: string;
}

export interface Replay {
  cycle: number;
  /** Cycles each second. Zero while paused. */
  speed: number;
  problem?: string;
}

export interface TrackSelection {
  /** The last known state, if `absence` is set. */
  track: Track;
  cycle: number;
  absence?: string;
  formerIds: string[];
  trail: (Position & { cycle: number })[];
}

/** An end of the ruler stays on `track` if it has one. */
export interface RulerEnd {
  position: Position;
  track?: Track;
}

export interface ReplicaReport {
  url: string;
  isReachable: boolean;
  /** The last answer. */
  status?: NodeStatus;
}

export const ALL_TRACKS = { air: true, surface: true, single: true, stale: true, minSpeedKn: 0 };

/** `performance.now()`, updated several times a second. */
export const clock = signal(0);
export const token = signal(sessionStorage.getItem("token") ?? "");
export const needsToken = signal(false);
export const settings = signal<Settings>();
export const coastline = signal<GeoJSON>();
/** Shows the picture of the node that served the page, even if another has a global one. */
export const isPinned = signal(new URLSearchParams(location.search).has("pinned"));
export const picture = signal<ShownPicture>();
export const replay = signal<Replay>();
export const savedRange = signal<{ first: number; last: number }>();
export const filter = signal(ALL_TRACKS);
export const showsVectors = signal(true);
export const showsNetwork = signal(false);
/** The status of the node that runs the root merge. */
export const network = signal<NodeStatus>();
export const replicas = signal<ReplicaReport[]>([]);
export const selection = signal<TrackSelection>();
export const selectedRadarId = signal<number>();
/** Unset while the ruler is off. */
export const ruler = signal<RulerEnd[]>();
export const cursor = signal<Position>();
/** Set to move the chart: to a position, or out to the whole picture. */
export const viewRequest = signal<{ center?: Position; zoomFactor?: number }>();
/** What the chart last drew. */
export const chartSummary = signal({ hiddenCount: 0, airVectorS: 0, surfaceVectorS: 0 });

export const replicaUrls = computed(() => settings.value?.replica_urls.join(" ") ?? "");

/** Returns the URLs of the replicas, or of this node if it names none. */
export function listReplicaUrls(): string[] {
  const urls = replicaUrls.value.split(" ").filter(Boolean);
  return urls.length > 0
    ? [...new Set(urls.map((url) => url.replace(/\/$/, "")))]
    : [location.origin];
}

export type FeedState = "waiting" | "global" | "delayed" | "partial" | "frozen" | "replay";

export const feedState = computed<FeedState>(() => {
  const shown = picture.value;
  if (replay.value) return "replay";
  if (!shown?.url) return "waiting";
  if (clock.value - shown.receivedAt > FROZEN_TIMEOUT_MS) return "frozen";
  if (shown.frame.scope === "partial") return "partial";
  return shown.ageS > MAX_LIVE_AGE_S ? "delayed" : "global";
});
