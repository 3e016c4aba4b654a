/** Parses what an officer types. Each function returns `undefined` for text that it cannot read. */

import Dms from "geodesy/dms.js";

import type { Position } from "./api";
import { formatDate, METRES_PER_NM } from "./units";

const SECONDS_PER_DAY = 86_400;
/** A time of day this far after the newest picture is still taken as one of the same day. */
const MAX_LEAD_S = 3600;
const MAX_MIDNIGHT_STEP_S = 6 * 3600;
/** The four fields of a position in an NMEA sentence. */
const NMEA_PATTERN = /(?<![\d.])(\d{4}\.\d+),([NS]),(\d{5}\.\d+),([EW])/;
const TIME_PATTERN = new RegExp(
  String.raw`^(?:(\d{4})[-/.](\d\d?)[-/.](\d\d?)(?:T|,? ))?` +
    String.raw`(\d\d?)[:.](\d\d)(?:[:.](\d\d)(?:[.,]\d+)?)? ?(?:Z|UTC|([+-]\d\d):?(\d\d)?)?$`,
);

/** Replaces no-break spaces and full-width digits, and collapses white space. */
export function normalizeText(text: string): string {
  return text.normalize("NFKC").replace(/\s+/g, " ").trim().toUpperCase();
}

/**
 * Returns the Unix second of an ISO 8601 time, in UTC unless it has an offset. A time of day is on
 * the date of `shownTime` unless it is a few hours away across midnight, or on the day before if
 * it would be long after `newestTime`.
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
  if (year) return time;
  const isNear = (candidate: number) => Math.abs(candidate - shownTime) <= MAX_MIDNIGHT_STEP_S;
  const nearest = [time - SECONDS_PER_DAY, time + SECONDS_PER_DAY].find(isNear) ?? time;
  return nearest > newestTime + MAX_LEAD_S ? nearest - SECONDS_PER_DAY : nearest;
}

/** Returns the parameters in `hash`, which begins with `#`. Unlike in a query, `+` is no space. */
export function parseFragment(hash: string): URLSearchParams {
  return new URLSearchParams(hash.slice(1).replaceAll("+", "%2B"));
}

/** Returns a speed in knots, and 0 for no text. `1,000` is refused: it may be 1 or 1000. */
export function parseSpeed(text: string): number | undefined {
  const match = /^(\d*)(?:[.,](\d{0,2}))? ?(?:KN|KTS?|KNOTS?)?$/.exec(normalizeText(text));
  return match ? Number(`0${match[1]}.${match.at(2) ?? ""}`) : undefined;
}

/** Returns a distance in metres. The default unit is NM. `1,000` is refused, as for a speed. */
export function parseDistance(text: string): number | undefined {
  const match = /^(\d*)(?:,(\d{0,2})|\.(\d*))? ?(NM|KM|M)?$/.exec(normalizeText(text));
  if (!match) return undefined;
  const unitM = { NM: METRES_PER_NM, KM: 1000, M: 1 }[match.at(4) ?? "NM"] ?? NaN;
  return Number(`0${match[1]}.${match.at(2) ?? match.at(3) ?? ""}`) * unitM;
}

/** Returns the ID in a query such as `58`, `Track 58`, `p17-4` or `R17`. */
export function parseQuery(text: string): { kind: "track" | "radar"; id: string } | undefined {
  const query = normalizeText(text).toLowerCase();
  const radarId = /^r(?:adar)? ?#?(\d+)$/.exec(query)?.[1];
  if (radarId) return { kind: "radar", id: radarId };
  const trackId = /^(?:track ?)?#? ?(\d+|p\d+-\d+)$/.exec(query)?.[1];
  return trackId ? { kind: "track", id: trackId } : undefined;
}

/**
 * Returns the position in degrees, degrees and minutes, or degrees, minutes and seconds. Without
 * hemisphere letters the latitude comes first, and a minus sign means south or west.
 */
export function parsePosition(text: string): Position | undefined {
  const angles = splitPosition(normalizeText(text.replace(/[º˚]/g, "°").replace(/[−–]/g, "-")));
  if (angles?.length !== 2) return undefined;
  const [lat, lon] = (/[EW]/.test(angles[0]) ? angles.toReversed() : angles).map(parseAngle);
  return Math.abs(lat) <= 90 && Math.abs(lon) <= 180 ? { lat, lon } : undefined;
}

/** Returns the two angles, each with its hemisphere letter last. */
function splitPosition(text: string): string[] | undefined {
  const nmea = NMEA_PATTERN.exec(text);
  if (nmea) return [nmea[1] + nmea[2], nmea[3] + nmea[4]];
  const body = text.replace(/^\((.*)\)$/, "$1");
  const prefixed = /^([NSEW])([^A-Z]+?)[ ,;/]*([NSEW])([^A-Z]+)$/.exec(body);
  const suffixed = /^([^A-Z]+)([NSEW])[ ,;/]*([^A-Z]+)([NSEW])$/.exec(body);
  const parts = prefixed ? [2, 1, 4, 3].map((group) => prefixed[group]) : suffixed?.slice(1);
  if (parts) {
    const isPair = /[NS]/.test(parts[1]) !== /[NS]/.test(parts[3]);
    return isPair ? [0, 2].map((index) => parts[index].trim() + parts[index + 1]) : undefined;
  }
  if (/[A-Z]/.test(body)) return undefined;
  // `63,5` is one number with a decimal comma, but `63.5,4.2` is a position.
  const separated = body.split(body.includes(".") ? / ?[,;/] ?/ : / ?[;/] ?|, /);
  if (separated.length > 1) return separated;
  // Whole numbers that only spaces separate could be an ID, or degrees and minutes.
  const words = /[.,°]/.test(body) ? body.split(" ") : [];
  const halves = [words.slice(0, words.length / 2), words.slice(words.length / 2)];
  const isSingleAngle =
    (words.length === 2 && !/[.,°]/.test(words[0])) || /^[^°]*°[^°]*$/.test(body);
  return words.length % 2 === 0 && !isSingleAngle
    ? halves.map((half) => half.join(" "))
    : undefined;
}

/** Returns NaN unless `text` is one angle whose minutes and seconds are below 60. */
function parseAngle(text: string): number {
  // The compact forms 6342.6N and 0041530E.
  const spaced = text
    .replace(",", ".")
    .replace(
      /^(\d\d)(\d\d)(\d\d)?(?=(\.\d+)?[NS]$)|^(\d{3})(\d\d)(\d\d)?(?=(\.\d+)?[EW]$)/,
      (digits) => digits.replace(/(?<=\d\d)(?=(\d\d)+$)/g, " "),
    );
  const isAngle =
    /^(?:[+-](?!.*[A-Z]))?\d{1,3}(?:[°: -]+[0-5]?\d(?:[′'’: -]+[0-5]?\d)?)?(?:\.\d+)?[°′'’"” ]*[NSEW]?$/;
  return isAngle.test(spaced) ? Dms.parse(spaced.replace("+", "")) : NaN;
}
