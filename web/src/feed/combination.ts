/** Combines the pictures of two boxes, each of which comes at its own pace, into one for the chart. */

import type { Picture, Position, Track } from "../api";
import { type Alarm, type Annotations, NO_ANNOTATIONS } from "../marks/api";
import { advanceTrack } from "../units";
import { type Box, containsPosition } from "./area";

/** The tracks of a box that lags by more than this are shown as stale. */
const MAX_FRESH_LAG_S = 3;
/** An older box counts as not received. */
export const MAX_LAG_S = 60;

export interface BoxPicture {
  picture: Picture;
  /** Unset for the whole picture. */
  box?: Box;
  /** Names the epoch and the partition. Cycles order only the pictures of one sequence. */
  sequence: string;
  url: string;
}

/** Returns `main`, with what `other` has outside its box. Both are of one sequence. */
export function combinePictures(main: BoxPicture, other?: BoxPicture): Picture {
  const { picture, box } = main;
  if (!box) return picture;
  if (!other?.box) return { ...picture, areas: [{ box, lagS: 0 }] };
  const lagS = picture.cycle - other.picture.cycle;
  const ids = new Set(picture.tracks.map(({ id }) => id));
  const isOutside = (position: Position) => !containsPosition(box, position);
  const tracks = other.picture.tracks
    .filter(({ id }) => !ids.has(id))
    .map((track) => (lagS === 0 ? track : predictTrack(track, lagS)))
    .filter(isOutside);
  const isElsewhere = (id: string | null, sighting?: Position | null) =>
    !ids.has(id ?? "") && (!sighting || isOutside(sighting));
  return {
    ...picture,
    tracks: [...picture.tracks, ...tracks],
    ended: [...picture.ended, ...other.picture.ended],
    annotations: combineAnnotations(picture.annotations, other.picture.annotations, isElsewhere),
    areas: [
      { box, lagS: 0 },
      { box: other.box, lagS },
    ],
  };
}

/** Returns `older` without the tracks that have ended in `newer`. */
export function removeEndedTracks(older: BoxPicture, newer: Picture): BoxPicture {
  const ids = new Set(newer.ended.map(({ id }) => id));
  const tracks = older.picture.tracks.filter(({ id }) => !ids.has(id));
  return { ...older, picture: { ...older.picture, tracks } };
}

function predictTrack(track: Track, lagS: number): Track {
  const { age_cycles, observation_age_s: ageS } = track;
  return {
    ...track,
    ...advanceTrack(track, lagS),
    age_cycles: age_cycles + (lagS > MAX_FRESH_LAG_S ? lagS : 0),
    observation_age_s: ageS === null ? null : ageS + Math.max(0, lagS),
  };
}

function combineAnnotations(
  main = NO_ANNOTATIONS,
  other = NO_ANNOTATIONS,
  isElsewhere: (track: string | null, sighting?: Position | null) => boolean,
): Annotations {
  const addMissing = <T>(own: T[], others: T[], getKey: (record: T) => unknown) => {
    const keys = new Set(own.map(getKey));
    return [...own, ...others.filter((record) => !keys.has(getKey(record)))];
  };
  const marks = other.marks.filter(({ track, sighting }) => isElsewhere(track, sighting));
  // Every box has all distress alarms.
  const isOfOtherBox = ({ track, signal, sighting }: Alarm) =>
    !signal && isElsewhere(track, sighting);
  const alarms = addMissing(main.alarms, other.alarms.filter(isOfOtherBox), ({ id }) => id);
  const others = other.corrections?.filter(({ tracks }) => tracks.every((id) => isElsewhere(id)));
  const corrections = addMissing(main.corrections ?? [], others ?? [], ({ id }) => id);
  return {
    revision: main.revision,
    marks: addMissing(main.marks, marks, ({ track }) => track),
    zones: addMissing(main.zones, other.zones, ({ id }) => id),
    alarms: alarms.sort((first, second) => first.id - second.id),
    ...(corrections.length > 0 && { corrections }),
  };
}
