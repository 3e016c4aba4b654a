/** Whether a radar is heard and watches. The worker needs it too. */

import type { RadarState } from "./api";

/** A radar is often unheard for a cycle or two on a lossy radio, while its tracks arrive. */
const SILENT_CYCLE_COUNT = 3;

export function isHeard(radar: RadarState): boolean {
  return radar.age_cycles < SILENT_CYCLE_COUNT;
}

export function isWatching(radar: RadarState): boolean {
  return isHeard(radar) && radar.feed_ok;
}
