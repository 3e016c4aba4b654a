/** Finds a position, a radar or a track, also one that has merged or ended. */

import type { Position, Track, TrackHistory } from "./api";
import { findTrack, type Frame, readTrack } from "./feed/frame";
import { listIdentityMatches } from "./identity-search";
import type { Mark, Sighting, Zone } from "./marks/api";
import { listNameMatches } from "./marks/search";
import { findNotableTrack, selectedSighting } from "./marks/state";
import { measureBounds } from "./marks/survey";
import { normalizeText, parsePosition, parseQuery } from "./parse";
import { fetchJson } from "./request";
import { describeEnd, NOT_IN_PICTURE, selectRadar, selectTrack } from "./selection";
import * as state from "./state";
import { EARTH_RADIUS_M, formatTrackId, RADIANS_PER_DEGREE } from "./units";

/** The scale of a result, unless the chart is already closer. */
const RESULT_METRES_PER_PIXEL = 10;
const RADAR_RANGE_PIXELS = 220;
const ZONE_PIXELS = 300;
const MAX_LISTED_MATCH_COUNT = 5;
const MAX_LISTED_TRACK_COUNT = 12;
/** The short history comes first, because it answers most searches with a small download. */
const HISTORY_CYCLE_COUNTS = [120, 3600];
const HISTORY_TIMEOUT_MS = 20_000;

let searchCount = 0;

/** Selects or marks what `text` names, or sets `searchError`. Returns whether it exists. */
export async function runSearch(text: string, movesChart = true): Promise<boolean> {
  const [query, position] = [parseQuery(text), parsePosition(text)];
  const frame = state.picture.value?.frame;
  searchCount++;
  state.searchError.value = state.searchMatches.value = undefined;
  if (position) {
    selectTrack(undefined);
    state.markedPosition.value = position;
    zoomTo(position);
    return true;
  }
  const named = frame ? listNameMatches(frame.annotations, text) : [];
  if (frame && showIdentityMatch(frame, text, named)) return !state.searchMatches.value;
  if (!query && named.length > 0) return showNameMatch(named);
  if (!query)
    return reportFailure("Not an ID, a name or a position: try 58, R17 or 63°42.6′N 4°15′E");
  if (!frame) return reportFailure("No picture to search");
  if (query.kind === "radar") return searchRadar(frame, Number(query.id), movesChart);
  const matches = listShortIdMatches(frame, query.id);
  if (matches.length > 1) return reportFailure(`Type the full ID: ${matches.join(" or ")}`);
  const track = findTrack(frame, matches.at(0) ?? query.id);
  const endedMark = frame.annotations.marks.find((mark) => mark.track === query.id);
  if (track) selectTrack(track);
  else if (endedMark?.sighting && !endedMark.end?.into) return showNameMatch([endedMark]);
  else if (named.some(({ name }) => name === text.trim())) return showNameMatch(named);
  else if (!(await searchHistory(frame, query.id))) return false;
  if (movesChart && state.selection.value) zoomTo(state.selection.value.track);
  return true;
}

/** Selects a track. If it is stale or absent, the chart marks its `sighting`. */
export function showTrack(id: string, sighting?: Sighting) {
  const frame = state.picture.value?.frame;
  const track = frame && findTrack(frame, id);
  const position = track ?? sighting;
  searchCount++;
  selectTrack(track);
  if (track?.age_cycles !== 0) state.markedPosition.value = sighting;
  if (!track) selectedSighting.value = sighting && { id, sighting };
  if (position) zoomTo(position);
}

export function showZone({ vertices }: Zone) {
  const { center, heightDeg, widthDeg } = measureBounds(vertices);
  const sizeDeg = Math.max(heightDeg, widthDeg * Math.cos(center.lat * RADIANS_PER_DEGREE));
  const metresPerPixel = (sizeDeg * RADIANS_PER_DEGREE * EARTH_RADIUS_M) / ZONE_PIXELS;
  state.viewRequest.value = { center, metresPerPixel };
}

/**
 * Selects the track whose identity matches `text`, or lists several. A present track or radar of that
 * ID goes first, and so does an officer's name unless only the identity matches it whole.
 */
function showIdentityMatch(frame: Frame, text: string, named: (Mark | Zone)[]): boolean {
  const query = parseQuery(text);
  const isPresent =
    query?.kind === "radar"
      ? frame.roster.some(({ id }) => id === Number(query.id))
      : query && findTrack(frame, query.id);
  if (isPresent || named.some(({ name }) => normalizeText(name) === normalizeText(text)))
    return false;
  const indexes = listIdentityMatches(frame, text, !query && named.length === 0);
  const tracks = indexes.slice(0, MAX_LISTED_TRACK_COUNT).map((index) => readTrack(frame, index));
  if (tracks.length === 1) showTrack(tracks[0].id);
  if (tracks.length > 1) state.searchMatches.value = { tracks, count: indexes.length };
  return tracks.length > 0;
}

function showNameMatch(matches: (Mark | Zone)[]): boolean {
  const [match, frame] = [matches[0], state.picture.value?.frame];
  const tracks = matches.flatMap((m) => ("track" in m && findNotableTrack(frame, m.track)) || []);
  if (matches.length > 1 && tracks.length === matches.length) {
    state.searchMatches.value = {
      tracks: tracks.slice(0, MAX_LISTED_TRACK_COUNT),
      count: tracks.length,
    };
    return false;
  }
  if (matches.length > 1) {
    const names = matches.map((m) => `${m.name} (${"track" in m ? `track ${m.track}` : "zone"})`);
    const rest = names.length > MAX_LISTED_MATCH_COUNT ? ", …" : "";
    return reportFailure(
      `Several match: ${names.slice(0, MAX_LISTED_MATCH_COUNT).join(", ")}${rest}`,
    );
  }
  if ("track" in match) showTrack(match.end?.into ?? match.track, match.sighting);
  else showZone(match);
  return true;
}

function reportFailure(message: string): false {
  state.searchError.value = message;
  return false;
}

/** Returns the full IDs that are shown as `shortId`. */
function listShortIdMatches(frame: Frame, shortId: string): string[] {
  if (!shortId.startsWith("p")) return [];
  const ids = Array.from({ length: frame.trackCount }, (_, index) => readTrack(frame, index).id);
  return ids.filter((id) => formatTrackId(id) === shortId);
}

function zoomTo(center: Position) {
  const shownScale = state.chosenView.value?.metresPerPixel ?? Infinity;
  const metresPerPixel = Math.min(shownScale, RESULT_METRES_PER_PIXEL);
  state.viewRequest.value = { center, metresPerPixel };
}

function searchRadar({ roster, radars }: Frame, id: number, movesChart: boolean): boolean {
  if (!roster.some((radar) => radar.id === id)) return reportFailure("Not in this picture");
  selectRadar(id, false);
  const center = radars.find((radar) => radar.id === id);
  if (center && movesChart) {
    const metresPerPixel = (center.range_km * 1000) / RADAR_RANGE_PIXELS;
    state.viewRequest.value = { center, metresPerPixel };
  }
  return true;
}

/** Selects the track that `id` merged into, or its last saved state. A later search cancels it. */
async function searchHistory({ cycle }: Frame, id: string): Promise<boolean> {
  const searchIndex = searchCount;
  state.searchError.value = "Searching the archive…";
  for (const cycleCount of HISTORY_CYCLE_COUNTS) {
    const path = `/v1/tracks/${id}?from=${Math.max(0, cycle - cycleCount)}&to=${cycle}`;
    const request = fetchJson<TrackHistory>(state.getReplicas(), path, HISTORY_TIMEOUT_MS);
    const history = await request.catch(() => undefined);
    if (searchIndex !== searchCount) return false;
    if (!history) return reportFailure("Not in this picture, and the archive gives no answer");
    const lastPoint = history.points.at(-1);
    if (!lastPoint) continue;
    selectFromHistory(lastPoint, history.ended);
    state.searchError.value = undefined;
    return true;
  }
  return reportFailure("Not in this picture, nor in the hour before it");
}

function selectFromHistory(point: TrackHistory["points"][number], ends: TrackHistory["ended"]) {
  const [frame, end] = [state.picture.value?.frame, ends.at(-1)];
  const survivor: Track | undefined = frame && findTrack(frame, end?.into ?? point.id);
  const formerIds = ends.map(({ id }) => id).filter((id) => id !== (survivor ?? point).id);
  if (survivor) return selectTrack(survivor, { formerIds });
  const absence = end?.id === point.id ? describeEnd(end, end.time) : NOT_IN_PICTURE;
  selectTrack(point, { formerIds, absence, cycle: point.cycle, time: point.time });
}
