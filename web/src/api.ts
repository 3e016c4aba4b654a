/** The JSON of the HTTP API, as far as the console reads it. See docs/openapi.yaml. */

export interface Position {
  lat: number;
  lon: number;
}

/** Radar, boot and track number. */
export type Source = [number, number, number];

export interface Track extends Position {
  id: string;
  domain: "air" | "surface";
  alt_m: number | null;
  speed_mps: number;
  course_deg: number;
  accuracy_m: number;
  age_cycles: number;
  sources: Source[];
  split_from?: string;
  replaces?: string;
}

export interface TrackEnd {
  id: string;
  reason: "merged" | "lost" | "expired";
  into?: string;
}

export interface Radar extends Position {
  id: number;
  range_km: number;
  age_cycles: number;
  feed_ok: boolean;
}

export interface Picture {
  cycle: number;
  scope: "global" | "partial";
  tracks: Track[];
  ended: TrackEnd[];
  radars: Radar[];
}

export interface TrackHistory {
  points: (Track & { cycle: number })[];
}

export interface SavedRange {
  first: number | null;
  last: number | null;
}

export interface Settings {
  replica_urls: string[];
  narration: string | null;
  has_coastline: boolean;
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
  duplicate_id: boolean;
}

export interface HeadStatus {
  id: number;
  load: number;
  region: { west_deg: number; south_deg: number; east_deg: number; north_deg: number }[];
}

export interface NodeStatus {
  id: number;
  cycle: number;
  position: { lat_deg: number; lon_deg: number } | null;
  scope: "global" | { partial: object } | null;
  heads: HeadStatus[];
  radars: RadarStatus[];
  replica: { state: "recovering" | "follower" | "candidate" | "leader" } | null;
}

export class HttpError extends Error {
  constructor(readonly status: number) {
    super(`the node answered with status ${status}`);
  }
}

export async function sendRequest(url: string, token: string, signal: AbortSignal) {
  const headers: HeadersInit = token ? { authorization: `Bearer ${token}` } : {};
  const response = await fetch(url, { headers, signal });
  if (!response.ok) throw new HttpError(response.status);
  return response;
}

/** Returns the answer of the first node that has one, or throws the last error. */
export async function fetchJson<T>(
  baseUrls: string[],
  path: string,
  token: string,
  timeoutMs: number,
): Promise<T> {
  let lastError: unknown = new Error("no node is known");
  for (const baseUrl of baseUrls) {
    try {
      const response = await sendRequest(baseUrl + path, token, AbortSignal.timeout(timeoutMs));
      return (await response.json()) as T;
    } catch (error) {
      lastError = error;
    }
  }
  throw lastError;
}
