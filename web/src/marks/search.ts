/** Finds marks and zones by the names that officers gave them. */

import { normalizeText } from "../parse";
import type { Annotations, Mark, Zone } from "./api";

/**
 * Returns the marks and zones with the name `text`, or else those whose name contains it. The mark
 * of an ended track gives way to that of a present one.
 */
export function listNameMatches({ marks, zones }: Annotations, text: string): (Mark | Zone)[] {
  const query = normalizeText(text);
  const partial = [...marks, ...zones].filter(
    ({ name }) => query && normalizeText(name).includes(query),
  );
  const exact = partial.filter(({ name }) => normalizeText(name) === query);
  const matches = exact.length > 0 ? exact : partial;
  const present = matches.filter((match) => !("end" in match) || match.end?.into);
  return present.length > 0 ? present : matches;
}
