/** What the console derives from the identity of a track. */

import type { Identity, Track } from "./api";

const SHIP_TYPES: Record<number, string | undefined> = {
  30: "Fishing",
  31: "Towing",
  32: "Towing",
  33: "Dredging",
  34: "Diving",
  35: "Military",
  36: "Sailing",
  37: "Pleasure craft",
  50: "Pilot",
  51: "Search and rescue",
  52: "Tug",
  53: "Port tender",
  54: "Anti-pollution",
  55: "Law enforcement",
  58: "Medical transport",
};
const SHIP_CLASSES: Record<number, string | undefined> = {
  2: "Wing in ground",
  4: "High-speed craft",
  6: "Passenger",
  7: "Cargo",
  8: "Tanker",
  9: "Other",
};

/** Equals `Track::is_transmitting`: a squawk that a radar states is a transponder's reply too. */
export function isTransmitting(identity?: Identity): boolean {
  if (identity?.radar_squawk) return true;
  if (identity?.transponder) return identity.transponder !== "silent";
  return identity?.squawk !== undefined;
}

/** Equals `ZoneFilter::not_transmitting`: an own unit is known without a transponder. */
export function isDark({ identity, unit }: Track): boolean {
  return unit === undefined && !isTransmitting(identity);
}

export function getUnitName({ identity, unit }: Track): string {
  return identity?.name ?? `Unit ${String(unit)}`;
}

/**
 * A track has no more than one sensor unless a second radar, or its transponder, confirms it. With
 * `watchingIds`, only those radars count.
 */
export function hasOneSensor({ sources, identity }: Track, watchingIds?: Set<number>): boolean {
  const counted = watchingIds ? sources.filter(([radar]) => watchingIds.has(radar)) : sources;
  if (identity?.transponder === "confirmed") return counted.length === 0;
  return counted.every(([radar]) => radar === counted[0][0]);
}

export function isSelfReported({ sources, identity }: Track): boolean {
  const status = identity?.transponder;
  return status === "unverified" || status === "unseen" || (!!status && sources.length === 0);
}

/** A question mark follows an identity whose binding no fix has confirmed yet. */
export function getIdentityLabel(identity?: Identity): string | undefined {
  const label = identity?.name ?? identity?.callsign ?? identity?.mmsi ?? identity?.icao;
  return label && identity?.transponder === "probable" ? `${label}?` : label;
}

/** Equals `Identity::find_distress_signal`. */
export function isInDistress({ squawk = "", mmsi = "", distress }: Identity = {}): boolean {
  if (["7500", "7600", "7700"].includes(squawk)) return true;
  return distress ? distress === "active" : /^97[0-4]/.test(mmsi);
}

/** Returns the one word with which the chart marks a transponder, if it has a mark. */
export function findWarning(identity?: Identity) {
  const status = identity?.transponder;
  if (isInDistress(identity)) return "distress";
  if (identity?.distress === "test") return "test";
  if (status === "disagrees" || status === "unseen") return status;
  return identity?.duplicate ? "duplicate" : undefined;
}

/** The types of ITU-R M.1371. Where the second digit is the cargo, only the first counts. */
export function describeShipType(code: number): string {
  const name = SHIP_TYPES[code] ?? SHIP_CLASSES[Math.floor(code / 10)];
  return name ? `${name} (${code})` : String(code);
}
