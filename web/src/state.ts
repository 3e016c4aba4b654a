/** Everything that the chart and the panels show. */

import { computed, signal } from "@preact/signals";

import type { ReplayAbsence, SavedRange } from "./archive";
import type { NodeStatus, Position, Settings, Track } from "./api";
import type { Coastline } from "./coastline";
import type { Frame } from "./feed/frame";
import { parseSpeed } from "./parse";
import type { Nodes } from "./request";
import { tabStore } from "./storage";

const FROZEN_TIMEOUT_MS = 1800;
export const MAX_LIVE_AGE_S = 3;
/** A replay that takes longer than this to load says so, and dims the previous picture. */
const LOADING_NOTICE_MS = 400;

export interface ShownPicture {
  frame: Frame;
  /** On the clock of `performance.now()`. */
  receivedAt: number;
  /** The time on this computer's wall clock at `receivedAt`, in Unix seconds. */
  receivedTime: number;
  /** The node that sent it. */
  url: string;
}

export interface Replay {
  /** The Unix second that was asked for. */
  time: number;
  /** Seconds each second. Zero while paused. */
  speed: number;
}

/** The answer for one time: its picture, or the reason why there is none. */
export interface ReplayResult {
  time: number;
  picture?: ShownPicture;
  absence?: ReplayAbsence;
}

/** A track that the officer has picked, followed from picture to picture. */
export interface FollowedTrack {
  /** The last known state, if `absence` is set. */
  track: Track;
  /** The time of the picture that held `track`. */
  time: number;
  /** Why the shown picture lacks the track. */
  absence?: string;
}

export interface TrackSelection extends FollowedTrack {
  cycle: number;
  formerIds: string[];
  trail: (Position & { cycle: number })[];
}

export type RulerEnd = FollowedTrack | { position: Position };

export interface SearchMatch {
  /** Unset for a radar or a zone. */
  trackId?: string;
  label: string;
  detail: string;
  show: () => void;
}

export interface ReplicaReport {
  url: string;
  failure?: "no answer" | "token refused";
  /** The last answer. */
  status?: NodeStatus;
}

/** Without any member it asks for the whole picture. */
export interface ViewRequest {
  center?: Position;
  /** The scale at `center`. Unset keeps the zoom. */
  metresPerPixel?: number;
  zoomFactor?: number;
}

export const ALL_TRACKS = {
  air: true,
  surface: true,
  single: true,
  stale: true,
  transmitting: true,
  speedText: "",
};

export type TrackFilter = typeof ALL_TRACKS & { minSpeedKn?: number };

/** `performance.now()`, updated several times a second. */
export const clock = signal(0);
export const token = signal(tabStore.getItem("token") ?? "");
/** The last token that the nodes refused; empty if they refused a request without one. */
export const refusedToken = signal<string>();
export const settings = signal<Settings>();
/** The ID of the node that served the page, if that is a radar. */
export const ownRadarId = signal<number>();
export const coastline = signal<Coastline>();
/** Why the node's coastline file is not drawn. */
export const coastlineError = signal<string>();
/** Shows the picture of the node that served the page, even if another has a global one. */
export const isPinned = signal(new URLSearchParams(location.search).has("pinned"));
/** Network time minus the time of this computer. Zero unless they clearly differ. */
export const clockOffsetS = signal(0);
/** It is kept current during a replay. */
export const livePicture = signal<ShownPicture>();
export const replay = signal<Replay>();
export const replayResult = signal<ReplayResult>();
/** Since when `replayResult` has been of another time than `replay`, on `clock`. */
export const replayPendingSince = signal<number>();
/** A saved picture never stands in for a live one, nor the reverse. */
export const picture = computed(() =>
  replay.value ? replayResult.value?.picture : livePicture.value,
);
export const savedRange = signal<SavedRange>();
export const filterInput = signal(ALL_TRACKS);
/** `minSpeedKn` is unset while `speedText` is no speed. */
export const filter = computed<TrackFilter>(() => {
  return { ...filterInput.value, minSpeedKn: parseSpeed(filterInput.value.speedText) };
});
/** On a phone: the filters, the tools and the timeline, which otherwise leave their space to the chart. */
export const showsAllControls = signal(false);
export const showsRoster = signal(false);
export const showsVectors = signal(true);
export const showsNetwork = signal(false);
/** The status of the node that runs the root merge. */
export const network = signal<NodeStatus>();
export const replicas = signal<ReplicaReport[]>([]);
export const selection = signal<TrackSelection>();
/** Keeps the selected track at the centre of the chart. */
export const isFollowing = signal(false);
export const selectedRadarId = signal<number>();
/** Unset while the ruler is off. */
export const ruler = signal<RulerEnd[]>();
export const cursor = signal<Position>();
/** A position that the officer has asked for, which the chart marks. */
export const markedPosition = signal<Position>();
/** Set to move the chart. */
export const viewRequest = signal<ViewRequest>();
/** Where the officer has moved the chart. Unset while it fits the whole picture. */
export const chosenView = signal<{ center: Position; metresPerPixel: number }>();
/** Why the last search, or the selection in the URL, has no result yet. */
export const searchError = signal<string>();
/** What the last search found, if there are several matches. */
export const searchMatches = signal<SearchMatch[]>();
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

/** Returns the replicas, with the sources of the last saved and live pictures first. */
export function getReplicas(): Nodes {
  const urls = listReplicaUrls();
  const sources = [replayResult.peek()?.picture, livePicture.peek()].map((shown) => shown?.url);
  const preferred = sources.flatMap((source) => urls.filter((url) => url === source));
  return { urls: [...new Set([...preferred, ...urls])], token: token.value };
}

export function stampPicture(event: { frame: Frame; url: string }): ShownPicture {
  return { ...event, receivedAt: performance.now(), receivedTime: Date.now() / 1000 };
}

/** Returns the network time from the picture's `time` until it arrived. */
export function computeArrivalAgeS({ frame, receivedTime }: ShownPicture): number {
  return receivedTime + clockOffsetS.value - frame.time;
}

/** Returns how far the shown picture lags: its age on arrival, counting up once pictures stop. */
export function computePictureAgeS(): number {
  const shown = picture.value;
  if (!shown || replay.value) return 0;
  const frozenS = feedState.value === "frozen" ? (clock.value - shown.receivedAt) / 1000 : 0;
  return Math.max(0, computeArrivalAgeS(shown)) + frozenS;
}

export type FeedState =
  | "waiting"
  | "global"
  | "mixed"
  | "delayed"
  | "partial"
  | "frozen"
  | "replay"
  | "loading"
  | "missing";

export const feedState = computed<FeedState>(() => {
  const shown = picture.value;
  if (replay.value) {
    const pendingMs = clock.value - (replayPendingSince.value ?? Infinity);
    if (pendingMs > LOADING_NOTICE_MS || !replayResult.value) return "loading";
    return shown ? "replay" : "missing";
  }
  if (!shown) return "waiting";
  if (clock.value - shown.receivedAt > FROZEN_TIMEOUT_MS) return "frozen";
  if (shown.frame.scope === "partial") return "partial";
  if (computeArrivalAgeS(shown) > MAX_LIVE_AGE_S) return "delayed";
  return shown.frame.areas?.some(({ lagS }) => lagS !== 0) ? "mixed" : "global";
});
