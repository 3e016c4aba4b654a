/** Keeps the view, the selection, the filters and the replay time in the fragment of the URL. */

import { batch, computed, effect, signal, untracked } from "@preact/signals";

import { containsPosition } from "./feed/area";
import { appliesMasks } from "./marks/state";
import { parseFragment, parseTime } from "./parse";
import { returnToLive, seekToTime } from "./replay";
import { runSearch } from "./search";
import { selectTrack, toggleFollowing } from "./selection";
import * as state from "./state";
import { formatDate, formatTime } from "./units";

/** Safari refuses more than 100 changes of the history in 30 s. */
const WRITE_DELAY_MS = 350;
/** For a position without a scale: about 30 km across a desktop screen. */
const DEFAULT_METRES_PER_PIXEL = 25;
const TRACK_KINDS = ["surface", "air", "single", "stale", "transmitting"] as const;

/** The fragment whose selection waits for the first picture. */
const pendingParameters = signal<URLSearchParams>();
const fragment = computed(formatFragment);

export function startUrlSync() {
  let timer: ReturnType<typeof setTimeout> | undefined;
  applyFragment();
  addEventListener("hashchange", applyFragment);
  effect(() => {
    const parameters = pendingParameters.value;
    if (parameters && state.picture.value) void untracked(() => restoreSelection(parameters));
  });
  const writeUrl = () => {
    timer = undefined;
    const url = new URL(location.href);
    url.hash = fragment.value;
    if (state.isPinned.value) url.searchParams.set("pinned", "");
    else url.searchParams.delete("pinned");
    history.replaceState(null, "", url);
  };
  for (const input of [fragment, state.isPinned]) {
    input.subscribe(() => (timer ??= setTimeout(writeUrl, WRITE_DELAY_MS)));
  }
}

function formatFragment(): string {
  const [view, filter] = [state.chosenView.value, state.filter.value];
  const [pending, time] = [pendingParameters.value, state.replay.value?.time];
  const values = {
    at: view && `${view.center.lat.toFixed(5)},${view.center.lon.toFixed(5)}`,
    scale: view && Number(view.metresPerPixel.toPrecision(5)),
    track: pending?.get("track") ?? state.selection.value?.track.id,
    radar: pending?.get("radar") ?? state.selectedRadarId.value,
    follow: pending?.get("follow") ?? (state.isFollowing.value ? "on" : undefined),
    hide: TRACK_KINDS.filter((kind) => !filter[kind]).join(",") || undefined,
    speed: filter.minSpeedKn || undefined,
    vectors: state.showsVectors.value ? undefined : "off",
    masks: appliesMasks.value ? undefined : "off",
    network: state.showsNetwork.value ? "on" : undefined,
    time: time === undefined ? undefined : `${formatDate(time)}T${formatTime(time)}`,
  };
  const entries = Object.entries(values).filter(([, value]) => value !== undefined);
  return entries.map(([name, value]) => `${name}=${encodeURI(String(value))}`).join("&");
}

/** A value that cannot be read counts as absent. */
function applyFragment() {
  const parameters = parseFragment(location.hash);
  const getValue = (name: string) => parameters.get(name) ?? "";
  const [lat, lon] = getValue("at").split(",").map(parseFloat);
  const metresPerPixel = Number(getValue("scale") || DEFAULT_METRES_PER_PIXEL);
  const hasView = Math.abs(lat) <= 90 && Math.abs(lon) <= 180 && metresPerPixel > 0;
  // A form encoder writes the space between the date and the time as `+`.
  const timeText = getValue("time").replace(/^([\d-]{10})\+/, "$1 ");
  const time = parseTime(timeText, Date.now() / 1000, Infinity);
  const filter = { ...state.ALL_TRACKS, speedText: getValue("speed") };
  for (const kind of TRACK_KINDS) filter[kind] = !getValue("hide").split(",").includes(kind);
  batch(() => {
    state.filterInput.value = filter;
    state.showsVectors.value = getValue("vectors") !== "off";
    appliesMasks.value = getValue("masks") !== "off";
    state.showsNetwork.value = getValue("network") === "on";
    state.viewRequest.value = hasView ? { center: { lat, lon }, metresPerPixel } : {};
    if (time === undefined) returnToLive();
    else seekToTime(time, 0);
    selectTrack(undefined);
    pendingParameters.value = parameters;
  });
}

async function restoreSelection(parameters: URLSearchParams) {
  if (state.replayPendingSince.value !== undefined) return;
  // Afloat, the box of the view arrives after the surroundings.
  const [areas, center] = [state.picture.value?.frame.areas, state.chosenView.value?.center];
  const isViewMissing = center && areas?.every(({ box }) => !containsPosition(box, center));
  const hasSelection =
    state.selection.value !== undefined || state.selectedRadarId.value !== undefined;
  if (parameters.has("track") && parameters.has("at") && isViewMissing && !hasSelection) return;
  pendingParameters.value = undefined;
  if (hasSelection) return;
  const kind = ["track", "radar"].find((name) => parameters.has(name));
  if (!kind) return;
  const query = `${kind} ${parameters.get(kind) ?? ""}`;
  const isFound = await runSearch(query, !parameters.has("at"), true);
  if (isFound && parameters.get("follow") === "on") toggleFollowing();
}
