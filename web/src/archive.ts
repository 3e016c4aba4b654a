/** Reads the saved pictures of the replicas by time. Times are Unix seconds. */

import type { Timeline, TimeLookup, TimeRange, TrackHistory } from "./api";
import type { EncodedPicture } from "./feed/delta";
import { type DecodedFrame, FrameDecoder } from "./feed/stream";
import { fetchJson, hasStatus, type Nodes, requestAny, sendRequest } from "./request";

const PICTURE_TIMEOUT_MS = 15_000;
const TIMELINE_TIMEOUT_MS = 2000;
const HISTORY_TIMEOUT_MS = 20_000;

export interface SavedRange extends TimeRange {
  gaps: TimeRange[];
}

export interface ReplayAbsence {
  /** With `unavailable` no replica can tell, and with `refused` the token is why. */
  reason: "unsaved" | "unavailable" | "refused";
  /** The nearest saved times. */
  previousTime?: number;
  nextTime?: number;
}

export type SavedAnswer = (DecodedFrame & { url: string }) | { absence: ReplayAbsence };

/** Returns the range of the replica with the newest cycle: one that is cut off still answers. */
export async function fetchSavedRange({ urls, token }: Nodes): Promise<SavedRange | undefined> {
  const path = "/v1/timeline?local=true&approximate=true";
  const results = await Promise.allSettled(
    urls.map((url) => fetchJson<Timeline>({ urls: [url], token }, path, TIMELINE_TIMEOUT_MS)),
  );
  const getLastCycle = ({ spans }: Timeline) => spans.at(-1)?.last_cycle ?? 0;
  const timelines = results.flatMap((result) => ("value" in result ? [result.value] : []));
  const newest = timelines.sort((a, b) => getLastCycle(b) - getLastCycle(a)).at(0);
  if (!newest || newest.first === null || newest.last === null) return undefined;
  return { first: newest.first, last: newest.last, gaps: newest.gaps };
}

/** Returns the `cycleCount` cycles up to `lastCycle` of a track, unless no replica answers. */
export function fetchTrackHistory(nodes: Nodes, id: string, lastCycle: number, cycleCount: number) {
  const path = `/v1/tracks/${id}?from=${Math.max(0, lastCycle - cycleCount)}&to=${lastCycle}`;
  return fetchJson<TrackHistory>(nodes, path, HISTORY_TIMEOUT_MS).catch(() => undefined);
}

/** Returns the picture of exactly `time`, or why there is none. It comes as a delta to `base`. */
export function fetchSavedPicture(
  { urls, token }: Nodes,
  time: number,
  base?: EncodedPicture,
): Promise<SavedAnswer> {
  const request = async (
    url: string,
    signal: AbortSignal,
    reportProgress: () => void,
  ): Promise<SavedAnswer> => {
    const fetchPath = (path: string) => sendRequest(url + path, token, signal);
    const lookup = (await (await fetchPath(`/v1/timeline/${time}`)).json()) as TimeLookup;
    const neighbours = {
      previousTime: lookup.previous_time ?? undefined,
      nextTime: lookup.next_time ?? undefined,
    };
    if (lookup.cycle === null) return { absence: { reason: "unsaved", ...neighbours } };
    const query = base?.checksum ? `&base=${base.cycle}&base_checksum=${base.checksum}` : "";
    const response = await fetchPath(`/v1/pictures/${lookup.cycle}?format=binary${query}`);
    const checksum = response.headers.get("picture-checksum") ?? undefined;
    const decoder = new FrameDecoder(base);
    for (let chunk, reader = response.body?.getReader(); (chunk = (await reader?.read())?.value);) {
      reportProgress();
      for (const { picture, encoded } of decoder.decodeChunk(chunk)) {
        return { picture, encoded: { ...encoded, checksum }, url };
      }
    }
    throw new RangeError(`the answer for cycle ${lookup.cycle} is truncated`);
  };
  return requestAny(urls, PICTURE_TIMEOUT_MS, request).catch((error: unknown) => ({
    absence: { reason: hasStatus(error, 401) ? "refused" : "unavailable" },
  }));
}
