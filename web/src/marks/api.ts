/** The JSON of marks, zones and alarms. See docs/marks.md. */

import type { AlertKind, AlertRule } from "./alerts";

export const CLASSIFICATIONS = ["unknown", "friendly", "neutral", "suspect", "hostile"] as const;
export const DISTRESS_SIGNALS = [
  "sart",
  "man_overboard",
  "epirb",
  "unlawful_interference",
  "radio_failure",
  "emergency",
] as const;
export const MAX_NAME_LENGTH = 64;
export const MAX_NOTE_LENGTH = 500;
export const MAX_VERTEX_COUNT = 100;

export interface Vertex {
  lat: number;
  lon: number;
}

export interface Sighting extends Vertex {
  time: number;
  speed_mps: number;
  course_deg: number;
}

export interface MarkFields {
  name: string;
  classification: (typeof CLASSIFICATIONS)[number];
  note: string;
  watched: boolean;
}

export interface Mark extends MarkFields {
  track: string;
  edit_time: number;
  /** Set with `sighting` once the track has left the picture. */
  end?: { id: string; reason: "merged" | "lost" | "expired"; into?: string };
  sighting?: Sighting;
}

export interface Zone extends AlertRule {
  id: number;
  revision: number;
  name: string;
  kind: "alarm" | "mask";
  vertices: Vertex[];
  domain: "air" | "surface" | null;
  min_speed_mps: number | null;
  max_speed_mps: number | null;
  not_transmitting: boolean;
}

export interface Alarm {
  id: number;
  cause: "entry" | "stale" | "ended" | "distress" | "unlocated_distress" | "overload" | AlertKind;
  zone: number | null;
  signal?: (typeof DISTRESS_SIGNALS)[number];
  /** An `unlocated_distress` names the beacon and a node that hears it, and has no track or sighting. */
  mmsi?: string;
  icao?: string;
  receiver?: number;
  track: string | null;
  /** The second track of a closest approach or a rendezvous. */
  other?: string;
  time: number;
  sighting: Sighting | null;
  overflow_count: number;
  acknowledgement_time: number | null;
}

export function hasTrack(alarm: Alarm): alarm is Alarm & { track: string; sighting: Sighting } {
  return alarm.track !== null;
}

/** Returns the IDs of the tracks that a mark or an alarm is about. */
export function listTrackIds({ track, other }: { track: string | null; other?: string }): string[] {
  return [track, other].filter((id) => typeof id === "string");
}

/** See docs/corrections.md. */
export type CorrectionRequest = { track: string } & (
  | { action: "merge" | "accept" | "reject"; other: string }
  | { action: "split"; sources: [radar: number, boot: number, number: number][] }
  | { action: "drop" }
  | { action: "rebind"; mmsi?: string; icao?: string }
);

export type Correction = CorrectionRequest & {
  id: number;
  state: "pending" | "active" | "undoing";
  edit_time: number;
  /** The tracks that it binds now. */
  tracks: string[];
};

export interface Annotations {
  revision: number;
  marks: Mark[];
  zones: Zone[];
  /** In the order in which they were raised. */
  alarms: Alarm[];
  /** Absent if there are none. */
  corrections?: Correction[];
}

export const NO_ANNOTATIONS: Annotations = { revision: 0, marks: [], zones: [], alarms: [] };
export const NO_MARK: MarkFields = {
  name: "",
  classification: "unknown",
  note: "",
  watched: false,
};

export function isOpen(alarm: Alarm): boolean {
  return alarm.acknowledgement_time === null;
}
