/** Parses what an officer types. Each function returns `undefined` for text that it cannot read. */

import { formatDate } from "./units";

const SECONDS_PER_DAY = 86_400;
/** A time of day this far after the newest picture is still taken as one of the same day. */
const MAX_LEAD_S = 3600;
const TIME_PATTERN = new RegExp(
  String.raw`^(?:(\d{4})[-/.](\d\d?)[-/.](\d\d?)(?:T|,? ))?` +
    String.raw`(\d\d?)[:.](\d\d)(?:[:.](\d\d)(?:[.,]\d+)?)? ?(?:Z|UTC|([+-]\d\d):?(\d\d)?)?$`,
);

/** Replaces no-break spaces and full-width digits, and collapses white space. */
function normalizeText(text: string): string {
  return text.normalize("NFKC").replace(/\s+/g, " ").trim().toUpperCase();
}

/**
 * Returns the Unix second of an ISO 8601 time, in UTC unless it has an offset. A time of day is on
 * the date of `shownTime`, or on the day before if it would be long after `newestTime`.
 */
export function parseTime(text: string, shownTime: number, newestTime: number) {
  const match = TIME_PATTERN.exec(normalizeText(text)) as (string | undefined)[] | null;
  if (!match) return undefined;
  const [year, month, day, hour, minute, second, offsetHours, offsetMinutes] = match.slice(1);
  const padField = (field = "") => field.padStart(2, "0");
  const date = year ? `${year}-${padField(month)}-${padField(day)}` : formatDate(shownTime);
  const local = `${date}T${[hour, minute, second].map(padField).join(":")}`;
  const localTime = Date.parse(`${local}Z`) / 1000;
  // `Date.parse` takes February 30 for a day in March.
  if (Number.isNaN(localTime) || formatDate(localTime) !== date) return undefined;
  const time = Date.parse(`${local}${offsetHours ?? "+00"}:${padField(offsetMinutes)}`) / 1000;
  if (!(time >= 0)) return undefined;
  return !year && time > newestTime + MAX_LEAD_S ? time - SECONDS_PER_DAY : time;
}

/** Returns a speed in knots, and 0 for no text. `1,000` is refused: it may be 1 or 1000. */
export function parseSpeed(text: string): number | undefined {
  const match = /^(\d*)(?:[.,](\d{0,2}))? ?(?:KN|KTS?|KNOTS?)?$/.exec(normalizeText(text));
  return match ? Number(`0${match[1]}.${match.at(2) ?? ""}`) : undefined;
}

/** Returns the ID in a query such as `58`, `Track 58`, `p17-4` or `R17`. */
export function parseQuery(text: string): { kind: "track" | "radar"; id: string } | undefined {
  const query = normalizeText(text).toLowerCase();
  const radarId = /^r(?:adar)? ?#?(\d+)$/.exec(query)?.[1];
  if (radarId) return { kind: "radar", id: radarId };
  const trackId = /^(?:track ?)?#? ?(\d+|p\d+-\d+)$/.exec(query)?.[1];
  return trackId ? { kind: "track", id: trackId } : undefined;
}
