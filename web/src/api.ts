/** The JSON of the HTTP API, as far as the console reads it. See docs/openapi.yaml. */

import type { Box } from "./feed/area";
import type { Annotations } from "./marks/api";

export interface Position {
  lat: number;
  lon: number;
}

export type Domain = "air" | "surface";

/** Radar, boot and track number. */
export type Source = [number, number, number];

export type TransponderStatus =
  "confirmed" | "disagrees" | "unverified" | "unseen" | "silent" | "probable";

/** Its texts come from transponders, and are never markup. */
export interface Identity {
  mmsi?: string;
  icao?: string;
  /** Absent if only a radar states the callsign or the squawk. */
  transponder?: TransponderStatus;
  /** Another transmitter sends the same MMSI or ICAO address. */
  duplicate?: boolean;
  /** From the track to the self-reported position, if the two disagree. */
  offset_m?: number;
  distress?: "active" | "test";
  on_ground?: boolean;
  name?: string;
  callsign?: string;
  squawk?: string;
  /** The transponder is silent, but a radar still states a squawk. */
  radar_squawk?: boolean;
  military_emergency?: boolean;
  ship_type?: number;
  length_m?: number;
}

export interface Track extends Position {
  id: string;
  domain: Domain | "unknown";
  alt_m: number | null;
  speed_mps: number;
  course_deg: number;
  accuracy_m: number;
  age_cycles: number;
  observation_age_s: number | null;
  sources: Source[];
  split_from?: string;
  replaces?: string;
  /** The IDs of other tracks whose target this may be. */
  possibly?: string[];
  identity?: Identity;
  /** The radar whose platform this is. */
  unit?: number;
  /** Only in JSON. The console reads `Annotations.corrections`. */
  suppressed?: boolean;
}

export interface TrackEnd {
  id: string;
  reason: "merged" | "lost" | "expired";
  into?: string;
}

/** An entry of the roster. */
export interface RadarState {
  id: number;
  domains: Domain[];
  age_cycles: number;
  never_heard?: boolean;
  feed_ok: boolean;
  /** The code of `feed_fault` in the binary form. */
  feed_fault_code?: number;
  duty: "on_duty" | "off_duty";
}

export interface Radar extends RadarState, Position {
  range_km: number;
}

/** A box whose tracks a picture holds. */
export interface Area {
  box: Box;
  /** How much older its cycle is than that of the picture. */
  lagS: number;
}

export interface Picture {
  /** Orders the pictures. It is no time. */
  cycle: number;
  /** The Unix second of the positions. */
  time: number;
  time_confirmed: boolean;
  scope: "global" | "partial";
  epoch: string;
  /** Another epoch is saving pictures too. */
  epoch_conflict?: boolean;
  tracks: Track[];
  ended: TrackEnd[];
  radars: Radar[];
  unlocated_radars?: RadarState[];
  /** Only the binary form has them. */
  annotations?: Annotations;
  /** Set by the console if it has only these boxes. The first has precedence. */
  areas?: Area[];
}

export interface TrackHistory {
  points: (Track & { cycle: number; time: number })[];
  /** Each merge, and the end if there is one. */
  ended: (TrackEnd & { time: number })[];
}

/** Unix seconds, with both ends included. */
export interface TimeRange {
  first: number;
  last: number;
}

export interface Timeline {
  first: number | null;
  last: number | null;
  gaps: TimeRange[];
  spans: { first_cycle: number; last_cycle: number; first_time: number }[];
}

export interface TimeLookup {
  cycle: number | null;
  previous_time: number | null;
  next_time: number | null;
}

export interface Settings {
  replica_urls: string[];
  narration: string | null;
  has_coastline: boolean;
  /** The named user that the token belongs to. */
  user?: { name: string; role: string } | null;
  /** The ID of the node if it is a radar. */
  radar?: number | null;
  /** The description of each `feed_fault_code`. */
  feed_faults: Record<number, string | undefined>;
}

export interface Bias {
  heading_deg: number;
  position_m: [number, number];
  clock_s: number;
}

export interface RadarStatus {
  id: number;
  track_count: number;
  health: { next_hop: number | null; clock_offset_ms: number };
  bias: { mean: Bias; sigma: Bias };
  residual_m: number;
  unconfirmed_share: number;
  clutter_count?: number;
  duplicate_id: boolean;
  misalignment: { heading_deg: number; offset_m: [number, number] } | null;
  contradicted: boolean;
}

export interface HeadStatus {
  id: number;
  load: number;
  region: { west_deg: number; south_deg: number; east_deg: number; north_deg: number }[];
}

export interface NodeStatus {
  id: number;
  time: number;
  position: { lat_deg: number; lon_deg: number } | null;
  scope: "global" | { partial: object } | null;
  heads: HeadStatus[];
  radars: RadarStatus[];
  replica: { state: "recovering" | "follower" | "candidate" | "leader" } | null;
}
