/** The last identities of the tracks that have a mark or an alarm, which outlive these tracks. */

import { signal } from "@preact/signals";

import type { Identity } from "../api";
import { fetchTrackHistory } from "../archive";
import { type Frame, readIdentity } from "../feed/frame";
import * as state from "../state";
import { hasTrack, listTrackIds } from "./api";

/** A track is in a saved picture within this many cycles of its sighting. */
const SIGHTING_MARGIN_CYCLES = 5;

/** By track ID. The value is `undefined` for a track that is known to have no identity. */
export const knownIdentities = signal(new Map<string, Identity | undefined>());

let isFetching = false;

/** Keeps the identities that the annotations of `frame` need, and looks up a missing one. */
export function updateKnownIdentities(frame: Frame) {
  const [old, identities] = [knownIdentities.value, new Map<string, Identity | undefined>()];
  const records = [...frame.annotations.marks, ...frame.annotations.alarms.filter(hasTrack)];
  for (const track of records.flatMap(listTrackIds)) {
    const index = frame.notableIndexes.get(track);
    if (index !== undefined) identities.set(track, readIdentity(frame, index));
    else if (old.has(track)) identities.set(track, old.get(track));
  }
  knownIdentities.value = identities;
  const missing = records.find(({ track, sighting }) => sighting && !identities.has(track));
  if (missing?.sighting && frame.scope === "global" && !isFetching)
    void fetchIdentity(missing.track, frame, missing.sighting.time);
}

async function fetchIdentity(id: string, frame: Frame, sightingTime: number) {
  const lastCycle = frame.cycle - Math.max(0, frame.time - sightingTime - SIGHTING_MARGIN_CYCLES);
  isFetching = true;
  const history = await fetchTrackHistory(
    state.getReplicas(),
    id,
    lastCycle,
    2 * SIGHTING_MARGIN_CYCLES,
  );
  isFetching = false;
  if (!history) return;
  const identity = history.points.findLast((point) => point.identity)?.identity;
  knownIdentities.value = new Map(knownIdentities.value).set(id, identity);
}
