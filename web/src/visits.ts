/** Searches the saved cycles for the tracks that were in a circle, or had an address. */

import { effect, signal } from "@preact/signals";

import type { Timeline, TimeRange, TransponderStatus } from "./api";
import { normalizeText, parseDistance, parsePosition, parseTime } from "./parse";
import { getNewestTime, getShownTime, seekToTime } from "./replay";
import { fetchJson, hasStatus, requestAny, sendRequest } from "./request";
import { runSearch } from "./search";
import * as state from "./state";
import { METRES_PER_NM } from "./units";

const TIMELINE_TIMEOUT_MS = 5000;
const SEARCH_TIMEOUT_MS = 120_000;
/** A search costs a replica seconds, so the next one is asked late. */
const HEDGE_DELAY_MS = 10_000;
const DEFAULT_RANGE_S = 7200;
const MAX_RADIUS_NM = 250;

export interface Visit {
  id: string;
  first_time: number;
  last_time: number;
  mmsi: string | null;
  icao: string | null;
  transponder: TransponderStatus[];
  name: string;
  callsign: string;
}

/** The fields as typed. */
export interface VisitForm {
  subject: string;
  radius: string;
  from: string;
  to: string;
  isSurfaceOnly: boolean;
}

export interface VisitResult {
  visits: Visit[];
  /** The first and the last saved time that were searched. */
  times: [number, number];
  /** The seconds of `times` that are gaps in the archive. */
  missingS: number;
}

export const showsVisits = signal(false);

/** Throws an error for the officer if a field is invalid, or if no replica can answer. */
export async function searchVisits(form: VisitForm): Promise<VisitResult> {
  const filter = parseSubject(form) + (form.isSurfaceOnly ? "&domain=surface" : "");
  const newestTime = getNewestTime() ?? 0;
  const parseField = (name: string, text: string, defaultTime: number) => {
    const time = text.trim() ? parseTime(text, getShownTime() ?? 0, newestTime) : defaultTime;
    if (time === undefined) throw new Error(`${name} is no time such as 2027-01-15 08:00`);
    return time;
  };
  const to = parseField("To", form.to, newestTime);
  const from = parseField("From", form.from, to - DEFAULT_RANGE_S);
  if (from > to) throw new Error("From is after To");
  const nodes = state.getReplicas();
  const timeline = await fetchJson<Timeline>(
    nodes,
    "/v1/timeline?approximate=true",
    TIMELINE_TIMEOUT_MS,
  ).catch(describeFailure);
  const ranges = selectCycles(timeline, from, to);
  if (ranges.length === 0) throw new Error("No picture of that time is saved");
  const visits: Visit[][] = [];
  for (const [first, last] of ranges) {
    const request = async (url: string, signal: AbortSignal) => {
      const path = `/v1/visits?from=${first}&to=${last}&${filter}`;
      const response = await sendRequest(url + path, nodes.token, signal);
      return ((await response.json()) as { visits: Visit[] }).visits;
    };
    const answer = requestAny(nodes.urls, SEARCH_TIMEOUT_MS, request, HEDGE_DELAY_MS);
    visits.push(await answer.catch(describeFailure));
  }
  const times = [Math.max(from, timeline.first ?? from), Math.min(to, timeline.last ?? to)];
  const measureOverlapS = ({ first, last }: TimeRange) =>
    Math.max(0, Math.min(last, times[1]) - Math.max(first, times[0]) + 1);
  const missingS = timeline.gaps.reduce((sum, gap) => sum + measureOverlapS(gap), 0);
  return { visits: mergeVisits(visits.flat()), times: [times[0], times[1]], missingS };
}

/** A replica lists a track once more for its time without an address. */
function mergeVisits(visits: Visit[]): Visit[] {
  const hasAddress = ({ mmsi, icao }: Visit) => (mmsi ?? icao) !== null;
  const named = new Map(visits.filter(hasAddress).map((visit) => [visit.id, visit]));
  const merged = visits.filter((visit) => {
    const other = hasAddress(visit) ? undefined : named.get(visit.id);
    if (!other) return true;
    other.first_time = Math.min(other.first_time, visit.first_time);
    other.last_time = Math.max(other.last_time, visit.last_time);
    return false;
  });
  return merged.sort((a, b) => a.first_time - b.first_time);
}

function parseSubject({ subject, radius }: VisitForm): string {
  const address = normalizeText(subject).replace(/^(MMSI|ICAO)| /g, "");
  const position = parsePosition(subject);
  if (position) {
    const radiusM = parseDistance(radius);
    if (!radiusM || radiusM > MAX_RADIUS_NM * METRES_PER_NM)
      throw new Error(`The radius is no distance above 0 and up to ${MAX_RADIUS_NM} NM`);
    return `circle=${position.lat},${position.lon},${radiusM}`;
  }
  if (/^\d{7,9}$/.test(address)) return `mmsi=${address}`;
  if (/^[\dA-F]{6}$/.test(address)) return `icao=${address}`;
  throw new Error("Not a position, an MMSI or an ICAO address: try 63°42.6′N 4°15′E");
}

/** Returns the ranges of cycles with the times `from` to `to`. A range continues across a gap. */
export function selectCycles({ spans }: Timeline, from: number, to: number): [number, number][] {
  const ranges: [number, number][] = [];
  spans.forEach(({ first_cycle, last_cycle, first_time }, index) => {
    const first = Math.max(first_cycle, first_cycle + from - first_time);
    const last = Math.min(last_cycle, first_cycle + to - first_time);
    if (first > last) return;
    const previous = ranges.at(-1);
    if (previous && previous[1] === spans[index - 1].last_cycle && first === first_cycle)
      previous[1] = last;
    else ranges.push([first, last]);
  });
  return ranges;
}

function describeFailure(error: unknown): never {
  if (hasStatus(error, 400)) throw new Error("Too many tracks: shorten the radius or the time");
  if (hasStatus(error, 401)) throw new Error("The replicas refused the token");
  throw new Error("No replica can search all of that time now");
}

let cancelSelection: (() => void) | undefined;

/** Replays the first time of `visit`, and selects its track once that picture is shown. */
export function showVisit({ id, first_time }: Visit) {
  cancelSelection?.();
  seekToTime(first_time, 0);
  let isDone = false;
  cancelSelection = effect(() => {
    isDone ||= state.replay.value?.time !== first_time;
    if (isDone || state.replayResult.value?.time !== first_time) return;
    isDone = true;
    queueMicrotask(() => void runSearch(id, true, true));
  });
}
