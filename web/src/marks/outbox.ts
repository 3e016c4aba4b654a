/** On a radar: the crew's changes of marks, which wait on its disk until the roots have them. */

import { computed, signal } from "@preact/signals";

import { findTrack } from "../feed/frame";
import { fetchJson } from "../request";
import * as state from "../state";
import { type MarkFields, NO_MARK } from "./api";
import { annotations, marksByTrack } from "./state";

const TIMEOUT_MS = 3000;

export interface OutboxEntry {
  id: number;
  time: number;
  nonce: string | null;
  track: string;
  /** `null` is a removal, or a field that is unchanged. */
  changes: { [Name in keyof MarkFields]: MarkFields[Name] | null } | null;
  state: "pending" | "saved" | "unmatched" | "refused";
  cycle: number | null;
  error: string | null;
}

/** Unset on a root, and while the radar does not answer. */
export const outbox = signal<OutboxEntry[]>();

/** In a partition, whose alarms advance the revision: the cycle of the last saved change. */
const savedRevisionCycle = signal<number>();

/** The last list that the radar gave, also while it does not answer. */
const lastEntries = signal<OutboxEntry[]>([]);

export const pendingEntries = computed(() =>
  lastEntries.value.filter((entry) => entry.state === "pending"),
);

/** The tracks of the live picture that have a pending change. */
export const pendingTracks = computed(() => {
  const frame = state.replay.value ? undefined : state.picture.value?.frame;
  const ids = new Set(pendingEntries.value.map(({ track }) => track));
  return frame ? [...ids].flatMap((id) => findTrack(frame, id) ?? []) : [];
});

export async function pollOutbox() {
  if (state.ownRadarId.value === undefined) return;
  const nodes = { urls: [location.origin], token: state.token.value };
  type Answer = { changes: OutboxEntry[]; saved_revision_cycle?: number | null };
  const answer = await fetchJson<Answer>(nodes, "/v1/outbox", TIMEOUT_MS).catch(() => undefined);
  savedRevisionCycle.value = answer?.saved_revision_cycle ?? undefined;
  outbox.value = answer?.changes;
  lastEntries.value = outbox.value ?? lastEntries.value;
}

export function hasListedNonce(nonce: bigint): boolean {
  return lastEntries.value.some((entry) => entry.nonce === String(nonce));
}

/** Returns the fields that `entry` sets. */
export function getChangedFields({ changes }: OutboxEntry): Partial<MarkFields> {
  if (!changes) return NO_MARK;
  return Object.fromEntries(Object.entries(changes).filter(([, value]) => value !== null));
}

/** Returns the saved mark of `track`, with the crew's changes that the shown picture lacks. */
export function computeExpectedMark(track: string): MarkFields {
  const shownCycle = Math.floor(annotations.value.revision / 2 ** 14);
  const revisionCycle = Math.min(shownCycle, savedRevisionCycle.value ?? shownCycle);
  const isLater = ({ state, cycle }: OutboxEntry) =>
    state === "pending" || (cycle ?? 0) > revisionCycle;
  const entries = state.replay.value ? [] : (outbox.value ?? []);
  return entries
    .filter((entry) => entry.track === track && isLater(entry))
    .reduce<MarkFields>(
      (fields, entry) => ({ ...fields, ...getChangedFields(entry) }),
      marksByTrack.value.get(track) ?? NO_MARK,
    );
}
