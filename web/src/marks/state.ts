/** The marks, zones and alarms of the shown picture, and the officer's unsaved changes. */

import { computed, signal } from "@preact/signals";

import type { Track } from "../api";
import { type Frame, readTrack } from "../feed/frame";
import * as state from "../state";
import { formatTrackId } from "../units";
import { type Alarm, isOpen, NO_ANNOTATIONS, type Sighting, type Zone } from "./api";
import type { ZoneField } from "./compare";
import { knownIdentities } from "./known-identities";

/** A zone that is being drawn or changed. Its `revision` is 0 if it is new. */
export interface ZoneDraft extends Zone {
  /** The corner that was last added or touched. */
  selectedIndex?: number;
  /** The version from which the officer's changes are counted. */
  base: Zone;
  /** The versions that this draft has sent. Finding one of them saved is no conflict. */
  sentVersions: Zone[];
  /** A replica has reported a conflict, and no picture has shown the other version yet. */
  awaitsRebase?: boolean;
  /** The fields that another officer has changed, and those of them that a save would replace. */
  conflict?: { changedFields: ZoneField[]; replacedFields: ZoneField[] };
}

export const showsWatch = signal(false);
/** A phone has room for one column of panels. Set while that is the list of alarms. */
export const isWatchInFront = signal(false);
export const showsZones = signal(false);
export const showsCorrections = signal(false);
export const appliesMasks = signal(true);
/** The track that the officer has asked for, if only a sighting of it is known. */
export const selectedSighting = signal<{ id: string; sighting: Sighting }>();
export const zoneDraft = signal<ZoneDraft>();

/** The zone whose saved shape the chart omits. Another officer's conflicting shape is drawn. */
export const draftZoneId = computed(() =>
  zoneDraft.value?.conflict?.replacedFields.includes("vertices") ? undefined : zoneDraft.value?.id,
);
export const annotations = computed(() => state.picture.value?.frame.annotations ?? NO_ANNOTATIONS);
export const marksByTrack = computed(
  () => new Map(annotations.value.marks.map((mark) => [mark.track, mark])),
);
export const openAlarms = computed(() => annotations.value.alarms.filter(isOpen));
export const liveOpenAlarms = computed(
  () => state.livePicture.value?.frame.annotations.alarms.filter(isOpen) ?? [],
);

/** Why nothing can be changed now, if that is so. */
export const writeObstacle = computed(() => {
  if (state.replay.value) return "A replay cannot be changed. Press Live first.";
  if (state.feedState.value === "partial") {
    return "This station is cut off from the majority, so nothing can be saved until the picture is global.";
  }
  const isLive = ["global", "mixed", "delayed"].includes(state.feedState.value);
  return isLive ? undefined : "Nothing can be saved without a live picture.";
});

export function showWatchList() {
  showsWatch.value = isWatchInFront.value = true;
}

/** Equals `findTrack` for a track with a mark or an alarm, in constant time. */
export function findNotableTrack(frame: Frame | undefined, id: string): Track | undefined {
  const index = frame?.notableIndexes.get(id);
  return frame && index !== undefined ? readTrack(frame, index) : undefined;
}

/** Returns the officer's name for a track, or else the name that it states, or else its ID. */
export function getTrackName(id: string): string {
  const identity =
    findNotableTrack(state.picture.value?.frame, id)?.identity ?? knownIdentities.value.get(id);
  const name = marksByTrack.value.get(id)?.name || identity?.name || identity?.callsign;
  return name ?? `Track ${formatTrackId(id)}`;
}

export function getAlarmName({ track, mmsi = "", icao }: Alarm): string {
  if (track !== null) return getTrackName(track);
  return icao === undefined ? `MMSI ${mmsi}` : `ICAO ${icao}`;
}
