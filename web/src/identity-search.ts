/** Finds tracks by what their transponders and radars state. */

import { type Frame, readIdentity } from "./feed/frame";
import { normalizeText } from "./parse";

const MMSI_LENGTH = 9;

/** Spaces and punctuation do not count, so `nord-star` is `NORD STAR`, and `257 000 001` an MMSI. */
function compactText(text = ""): string {
  return normalizeText(text).replace(/[ .-]/g, "");
}

/**
 * Returns the indexes of the tracks whose name, callsign, address or squawk is `text`. If there are
 * none and it `acceptsPart`, returns those whose name or callsign contains it.
 */
export function listIdentityMatches(frame: Frame, text: string, acceptsPart: boolean): number[] {
  const query = compactText(normalizeText(text).replace(/^(MMSI|ICAO|SQUAWK|CALLSIGN):? /, ""));
  const [exact, partial]: number[][] = [[], []];
  for (let index = 0; query && index < frame.trackCount; index++) {
    const identity = readIdentity(frame, index);
    if (!identity) continue;
    const texts = [identity.name, identity.callsign].map(compactText);
    // Software often drops the leading zeros of an MMSI, which has at least seven other digits.
    const isMmsi = query.length >= 7 && identity.mmsi === query.padStart(MMSI_LENGTH, "0");
    if (isMmsi || [...texts, identity.icao, identity.squawk].includes(query)) exact.push(index);
    else if (acceptsPart && texts.some((name) => name.includes(query))) partial.push(index);
  }
  return exact.length > 0 ? exact : partial;
}
