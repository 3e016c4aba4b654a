/** A picture with its tracks in typed arrays, which move from the worker without a copy. */

import type { Identity, Picture, RadarState, Source, Track } from "../api";
import { findWarning, hasOneSensor, isDark, isInDistress } from "../identity";
import { type Annotations, NO_ANNOTATIONS } from "../marks/api";
import { type Survey, surveyTracks } from "../marks/survey";
import { isWatching } from "../radar-state";
import { measureLine } from "../units";

/** The numbers of one track in `Frame.rows`. */
export const COLUMN = {
  /** The node in an ID of the form p<node>-<sequence>, or -1. */
  idNode: 0,
  idSequence: 1,
  /** An index in `DOMAINS`. */
  domain: 2,
  lat: 3,
  lon: 4,
  /** NaN if unknown. */
  altitudeM: 5,
  speedMps: 6,
  courseDeg: 7,
  accuracyM: 8,
  ageCycles: 9,
  /** NaN if unknown. */
  observationAgeS: 10,
  sourceStart: 11,
  sourceCount: 12,
  /** The range in `Frame.identityText`. */
  identityStart: 13,
  identityEnd: 14,
  isTransmitting: 15,
  /** For the filter, which must not hide a vessel because its radars have fallen silent. */
  hasOneSensor: 16,
  /** For the symbol. */
  hasOneWatchingSensor: 17,
  /** `Track.unit`, or NaN. */
  unit: 18,
  isInDistress: 19,
} as const;
export const DOMAINS = ["surface", "air", "unknown"] as const;
export const ROW_LENGTH = 20;
/** Radars reuse track numbers, so sources identify a target only across a step up to this. */
export const MAX_SOURCE_STEP_S = 15;

export interface Frame extends Omit<Picture, "tracks" | "unlocated_radars">, Survey {
  annotations: Annotations;
  /** Every radar in order of ID, also those without a position. */
  roster: RadarState[];
  watchingIds: Set<number>;
  trackCount: number;
  staleCount: number;
  rows: Float64Array<ArrayBuffer>;
  /** Three numbers for each source. */
  sources: Uint32Array<ArrayBuffer>;
  /** Maps the IDs that a partition gave to the global IDs that replace them. */
  replacements: Map<string, string>;
  /** The identities as JSON, one after another. One string moves far faster than many objects. */
  identityText: string;
  /** The tracks whose transponders the chart marks. */
  warnedIndexes: number[];
  /** `Track.possibly` by the index of each track that has it. */
  possiblyLists: Map<number, string[]>;
  /** By the ID of a radar, the index of the track of its platform. */
  unitIndexes: Map<number, number>;
}

/** The stream decoder keeps an unchanged identity from picture to picture. */
const identityTexts = new WeakMap<Identity, string>();

export function packFrame({ tracks, unlocated_radars = [], ...summary }: Picture): Frame {
  const rows = new Float64Array(tracks.length * ROW_LENGTH);
  const sources = new Uint32Array(3 * tracks.reduce((sum, track) => sum + track.sources.length, 0));
  const replacements = new Map<string, string>();
  const warnedIndexes: number[] = [];
  const possiblyLists = new Map<number, string[]>();
  const unitIndexes = new Map<number, number>();
  const roster = [...summary.radars, ...unlocated_radars].sort((a, b) => a.id - b.id);
  const watchingIds = new Set(roster.filter(isWatching).map(({ id }) => id));
  let identityText = "";
  let [sourceEnd, staleCount] = [0, 0];
  tracks.forEach((track, index) => {
    const row = index * ROW_LENGTH;
    [rows[row + COLUMN.idNode], rows[row + COLUMN.idSequence]] = parseId(track.id);
    rows[row + COLUMN.domain] = DOMAINS.indexOf(track.domain);
    rows[row + COLUMN.lat] = track.lat;
    rows[row + COLUMN.lon] = track.lon;
    rows[row + COLUMN.altitudeM] = track.alt_m ?? NaN;
    rows[row + COLUMN.speedMps] = track.speed_mps;
    rows[row + COLUMN.courseDeg] = track.course_deg;
    rows[row + COLUMN.accuracyM] = track.accuracy_m;
    rows[row + COLUMN.ageCycles] = track.age_cycles;
    rows[row + COLUMN.observationAgeS] = track.observation_age_s ?? NaN;
    rows[row + COLUMN.sourceStart] = sourceEnd;
    rows[row + COLUMN.sourceCount] = track.sources.length;
    for (const source of track.sources) for (const value of source) sources[sourceEnd++] = value;
    if (track.age_cycles > 0) staleCount++;
    if (track.possibly) possiblyLists.set(index, track.possibly);
    if (track.replaces) replacements.set(track.replaces, track.id);
    rows[row + COLUMN.identityStart] = identityText.length;
    if (track.identity) identityText += formatIdentity(track.identity);
    rows[row + COLUMN.identityEnd] = identityText.length;
    rows[row + COLUMN.isTransmitting] = Number(!isDark(track));
    rows[row + COLUMN.unit] = track.unit ?? NaN;
    if (track.unit !== undefined) unitIndexes.set(track.unit, index);
    rows[row + COLUMN.hasOneSensor] = Number(hasOneSensor(track));
    rows[row + COLUMN.hasOneWatchingSensor] = Number(hasOneSensor(track, watchingIds));
    rows[row + COLUMN.isInDistress] = Number(isInDistress(track.identity));
    // The chart draws a limited number of warnings, from the start of the list.
    if (rows[row + COLUMN.isInDistress]) warnedIndexes.unshift(index);
    else if (findWarning(track.identity)) warnedIndexes.push(index);
  });
  const counts = { trackCount: tracks.length, staleCount };
  const annotations = summary.annotations ?? NO_ANNOTATIONS;
  const marks = { annotations, ...surveyTracks(tracks, annotations, summary.scope === "partial") };
  const identities = { identityText, warnedIndexes, possiblyLists, unitIndexes };
  return {
    ...summary,
    ...counts,
    ...marks,
    ...identities,
    roster,
    watchingIds,
    rows,
    sources,
    replacements,
  };
}

function formatIdentity(identity: Identity): string {
  const text = identityTexts.get(identity) ?? JSON.stringify(identity);
  identityTexts.set(identity, text);
  return text;
}

export function readIdentity({ rows, identityText }: Frame, index: number): Identity | undefined {
  const row = index * ROW_LENGTH;
  const text = identityText.slice(rows[row + COLUMN.identityStart], rows[row + COLUMN.identityEnd]);
  return text ? (JSON.parse(text) as Identity) : undefined;
}

export function readTrack(frame: Frame, index: number): Track {
  const [{ rows, sources }, identity] = [frame, readIdentity(frame, index)];
  const possibly = frame.possiblyLists.get(index);
  const row = rows.subarray(index * ROW_LENGTH);
  const [node, sequence] = [row[COLUMN.idNode], row[COLUMN.idSequence]];
  const readSource = (_: unknown, position: number): Source => {
    const start = row[COLUMN.sourceStart] + 3 * position;
    return [sources[start], sources[start + 1], sources[start + 2]];
  };
  return {
    id: node < 0 ? String(sequence) : `p${node}-${sequence}`,
    domain: DOMAINS[row[COLUMN.domain]],
    lat: row[COLUMN.lat],
    lon: row[COLUMN.lon],
    alt_m: Number.isNaN(row[COLUMN.altitudeM]) ? null : row[COLUMN.altitudeM],
    speed_mps: row[COLUMN.speedMps],
    course_deg: row[COLUMN.courseDeg],
    accuracy_m: row[COLUMN.accuracyM],
    age_cycles: row[COLUMN.ageCycles],
    observation_age_s: Number.isNaN(row[COLUMN.observationAgeS])
      ? null
      : row[COLUMN.observationAgeS],
    sources: Array.from({ length: row[COLUMN.sourceCount] }, readSource),
    ...(possibly && { possibly }),
    ...(identity && { identity }),
    ...(!Number.isNaN(row[COLUMN.unit]) && { unit: row[COLUMN.unit] }),
  };
}

export function listTracks(frame: Frame): Track[] {
  return Array.from({ length: frame.trackCount }, (_, index) => readTrack(frame, index));
}

export function findTrack(frame: Frame, id: string): Track | undefined {
  const [node, sequence] = parseId(id);
  for (let index = 0, row = 0; index < frame.trackCount; index++, row += ROW_LENGTH) {
    if (frame.rows[row + COLUMN.idSequence] === sequence && frame.rows[row] === node) {
      return readTrack(frame, index);
    }
  }
  return undefined;
}

/** Returns whether the target of `from` can be at `to`, `elapsedS` earlier or later. */
export function isWithinReach(from: Track, to: Track, elapsedS: number): boolean {
  const agesS = [from, to].map((track) => track.observation_age_s ?? track.age_cycles);
  const durationS = Math.abs(elapsedS) + Math.max(...agesS);
  const travelM = Math.max(from.speed_mps, to.speed_mps) * durationS;
  return measureLine(from, to).rangeM <= travelM + 3 * (from.accuracy_m + to.accuracy_m);
}

/** Returns the track of `frame` that continues `track`: itself, or what it merged into. */
export function findSuccessor(frame: Frame, track: Track, elapsedS = 0): Track | undefined {
  let id = frame.replacements.get(track.id) ?? track.id;
  // Each merge leads to an older ID, so the chain ends.
  for (let end; (end = frame.ended.find((ended) => ended.id === id)); id = end.into) {
    if (end.into === undefined) return undefined;
  }
  // A reset or a jump in a replay hides the ends, but the sources still identify the target.
  return findTrack(frame, id) ?? findTrackWithSource(frame, track, elapsedS);
}

function findTrackWithSource(frame: Frame, former: Track, elapsedS: number): Track | undefined {
  const expected = former.sources;
  const { rows, sources } = frame;
  const numbers = new Set(expected.map(([, , number]) => number));
  const keys = new Set(expected.map(String));
  for (let index = 0, start = 0; index < frame.trackCount; index++) {
    const end = start + 3 * rows[index * ROW_LENGTH + COLUMN.sourceCount];
    for (; start < end; start += 3) {
      if (numbers.has(sources[start + 2]) && keys.has(String(sources.subarray(start, start + 3)))) {
        const track = readTrack(frame, index);
        if (isWithinReach(former, track, elapsedS)) return track;
      }
    }
  }
  return undefined;
}

function parseId(id: string): number[] {
  return id.startsWith("p") ? id.slice(1).split("-").map(Number) : [-1, Number(id)];
}
