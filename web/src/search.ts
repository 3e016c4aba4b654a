/** Finds a position, a radar or a track, also one that has merged or ended. */

import type { Position, Track, TrackHistory } from "./api";
import { fetchTrackHistory } from "./archive";
import { findTrack, type Frame, listTracks, readTrack } from "./feed/frame";
import { findGlobalId, listReplacedIds } from "./healing";
import { getIdentityLabel } from "./identity";
import { listIdentityMatches } from "./identity-search";
import type { Mark, Sighting, Zone } from "./marks/api";
import { listNameMatches } from "./marks/search";
import { findNotableTrack, marksByTrack, selectedSighting } from "./marks/state";
import { measureBounds } from "./marks/survey";
import { normalizeText, parsePosition, parseQuery } from "./parse";
import { describeEnd, followPicks, NOT_IN_PICTURE, selectRadar, selectTrack } from "./selection";
import * as state from "./state";
import { EARTH_RADIUS_M, formatPosition, formatTrackId, RADIANS_PER_DEGREE } from "./units";

/** The scale of a result, unless the chart is already closer. */
const RESULT_METRES_PER_PIXEL = 10;
const RADAR_RANGE_PIXELS = 220;
const ZONE_PIXELS = 300;
/** The short history comes first, because it answers most searches with a small download. */
const HISTORY_CYCLE_COUNTS = [120, 3600];
/** A shorter number is no squawk, address or MMSI. */
const MIN_IDENTITY_LENGTH = 4;

let searchCount = 0;

/**
 * Selects or marks what `text` names, or sets `searchError`. Returns whether it exists.
 * With `isIdOnly`, names and identities do not match.
 */
export async function runSearch(
  text: string,
  movesChart = true,
  isIdOnly = false,
): Promise<boolean> {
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
  if (!frame) return reportFailure("No picture to search");
  const fullIds = query ? listShortIdMatches(frame, query.id) : [];
  if (fullIds.length > 1) return reportFailure(`Type the full ID: ${fullIds.join(" or ")}`);
  const id = fullIds.at(0) ?? query?.id ?? "";
  const findIdMatch = query?.kind === "radar" ? findRadarMatch : findTrackMatch;
  const idMatch = query && findIdMatch(frame, id, movesChart);
  const textMatches = isIdOnly ? [] : listTextMatches(frame, text, !query);
  const matches = removeDuplicates([idMatch ?? [], textMatches].flat());
  // The matches in the picture do not wait for the archive.
  const isShown = showMatches(matches);
  if (query?.kind === "track" && !idMatch) {
    const lookup = searchHistory(frame, id, matches, movesChart);
    return matches.length > 0 ? isShown : lookup;
  }
  if (matches.length > 0) return isShown;
  if (query) return reportFailure("Not in this picture");
  return reportFailure(
    "Not an ID, a position or a name in this picture: try 58, R17 or 63°42.6′N 4°15′E",
  );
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

/** Shows a single match and returns true, or else lists the matches. */
function showMatches(matches: state.SearchMatch[]): boolean {
  if (matches.length === 1) matches[0].show();
  if (matches.length > 1) state.searchMatches.value = matches;
  return matches.length === 1;
}

/** Keeps the first match of each track. */
function removeDuplicates(matches: state.SearchMatch[]): state.SearchMatch[] {
  const ids = new Set<string>();
  return matches.filter(({ trackId }) => !trackId || (!ids.has(trackId) && ids.add(trackId)));
}

/** Returns the marks, zones and identities that match `text`. */
function listTextMatches(frame: Frame, text: string, acceptsPart: boolean): state.SearchMatch[] {
  const named = listNameMatches(frame.annotations, text).filter(
    ({ name }) => acceptsPart || normalizeText(name) === normalizeText(text),
  );
  const indexes = listIdentityMatches(frame, text, acceptsPart);
  return [
    ...named.map((record) => buildNameMatch(frame, record)),
    ...indexes.map((index) => buildTrackMatch(readTrack(frame, index))),
  ];
}

function buildTrackMatch(track: Track, movesChart = true): state.SearchMatch {
  const { cycle = 0, time = 0 } = state.picture.value?.frame ?? {};
  const name = marksByTrack.value.get(track.id)?.name || getIdentityLabel(track.identity);
  return {
    trackId: track.id,
    label: name ?? `Track ${formatTrackId(track.id)}`,
    detail: formatPosition(track),
    show: () => {
      // The track can have moved, merged or ended since it was listed.
      selectTrack(track, { cycle, time });
      followPicks(state.picture.value?.frame);
      if (movesChart) zoomTo(state.selection.value?.track ?? track);
    },
  };
}

function buildNameMatch(frame: Frame, record: Mark | Zone): state.SearchMatch {
  if (!("track" in record))
    return { label: record.name, detail: "zone", show: () => showZone(record) };
  const track = findNotableTrack(frame, record.track);
  if (track) return buildTrackMatch(track);
  const trackId = record.end?.into ?? record.track;
  return {
    trackId,
    label: record.name || `Track ${record.track}`,
    detail: record.end?.reason ?? "not in this picture",
    show: () => showTrack(trackId, record.sighting),
  };
}

function findTrackMatch(frame: Frame, id: string, movesChart: boolean) {
  const track = findTrack(frame, id);
  if (track) return buildTrackMatch(track, movesChart);
  const mark = frame.annotations.marks.find((candidate) => candidate.track === id);
  return mark?.sighting && !mark.end?.into ? buildNameMatch(frame, mark) : undefined;
}

function reportFailure(message: string): false {
  state.searchError.value = message;
  return false;
}

/** Returns the full IDs that are shown as `shortId`. */
function listShortIdMatches(frame: Frame, shortId: string): string[] {
  if (!shortId.startsWith("p")) return [];
  const ids = listTracks(frame).map(({ id }) => id);
  const presentIds = ids.filter((id) => formatTrackId(id) === shortId);
  return presentIds.length > 0 ? presentIds : listReplacedIds(shortId);
}

function zoomTo(center: Position) {
  const shownScale = state.chosenView.value?.metresPerPixel ?? Infinity;
  const metresPerPixel = Math.min(shownScale, RESULT_METRES_PER_PIXEL);
  state.viewRequest.value = { center, metresPerPixel };
}

function findRadarMatch(
  { roster, radars }: Frame,
  idText: string,
  movesChart: boolean,
): state.SearchMatch | undefined {
  const id = Number(idText);
  if (!roster.some((radar) => radar.id === id)) return undefined;
  const showRadar = () => {
    selectRadar(id, false);
    const center = radars.find((radar) => radar.id === id);
    if (!center || !movesChart) return;
    const metresPerPixel = (center.range_km * 1000) / RADAR_RANGE_PIXELS;
    state.viewRequest.value = { center, metresPerPixel };
  };
  return { label: `Radar ${id}`, detail: "radar", show: showRadar };
}

/**
 * Selects the track that `id` merged into, or its last saved state, or offers it beside the
 * `otherMatches`. A later search cancels it.
 */
async function searchHistory(
  { cycle }: Frame,
  id: string,
  otherMatches: state.SearchMatch[],
  movesChart: boolean,
): Promise<boolean> {
  const [searchIndex, globalId] = [searchCount, findGlobalId(id)];
  const reportStatus = (message: string) => otherMatches.length === 0 && reportFailure(message);
  if (!globalId)
    return reportStatus("Not in this picture. The archive cannot be searched for a partition's ID");
  reportStatus("Searching the archive…");
  for (const cycleCount of HISTORY_CYCLE_COUNTS) {
    const history = await fetchTrackHistory(state.getReplicas(), globalId, cycle, cycleCount);
    if (searchIndex !== searchCount) return false;
    if (!history) return reportStatus("Not in this picture, and the archive gives no answer");
    const lastPoint = history.points.at(-1);
    if (!lastPoint) continue;
    const showHistory = () => {
      selectFromHistory(lastPoint, history.ended);
      if (movesChart) zoomTo(state.selection.value?.track ?? lastPoint);
    };
    const label = `Track ${formatTrackId(id)}`;
    const match = { trackId: lastPoint.id, label, detail: "in the archive", show: showHistory };
    return showMatches(removeDuplicates([match, ...otherMatches]));
  }
  return reportStatus(
    id.length < MIN_IDENTITY_LENGTH
      ? "Not in this picture, nor in the hour before it"
      : "Not in this picture, and no track ID of the hour before it. Past searches the archive for an MMSI",
  );
}

function selectFromHistory(point: TrackHistory["points"][number], ends: TrackHistory["ended"]) {
  const [frame, end] = [state.picture.value?.frame, ends.at(-1)];
  const survivor: Track | undefined = frame && findTrack(frame, end?.into ?? point.id);
  const formerIds = ends.map(({ id }) => id).filter((id) => id !== (survivor ?? point).id);
  if (survivor) return selectTrack(survivor, { formerIds });
  const absence = end?.id === point.id ? describeEnd(end, end.time) : NOT_IN_PICTURE;
  selectTrack(point, { formerIds, absence, cycle: point.cycle, time: point.time });
}
