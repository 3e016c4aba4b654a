/** What the console derives from the identity of a track. */

import type { Identity } from "./api";

/** Equals `Track::is_transmitting`: a squawk that a radar states is a transponder's reply too. */
export function isTransmitting(identity?: Identity): boolean {
  if (identity?.transponder) return identity.transponder !== "silent";
  return identity?.squawk !== undefined;
}
