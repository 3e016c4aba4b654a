/** The triggers of an alarm zone other than an entry. See docs/alerts.md. */

/** In the order of `AlertKind`. */
export const ALERT_KINDS = [
  "closest_approach",
  "loitering",
  "rendezvous",
  "going_dark",
  "false_position",
  "dwell",
  "watch_list",
] as const;

export type AlertKind = (typeof ALERT_KINDS)[number];

/** A limit that the trigger does not have is absent, as all are in a zone that reports entries. */
export interface AlertRule {
  trigger?: AlertKind;
  distance_m?: number;
  duration_s?: number;
  addresses?: string[];
}

/** The defaults equal those of `AlertRule::new`, and `event` follows the name of the track. */
export const ALERTS: Record<AlertKind, { label: string; event: string; defaults: AlertRule }> = {
  closest_approach: {
    label: "closest approach",
    event: "is closing on",
    defaults: { distance_m: 30, duration_s: 30 },
  },
  loitering: {
    label: "loitering",
    event: "is loitering",
    defaults: { distance_m: 1000, duration_s: 1800 },
  },
  rendezvous: {
    label: "rendezvous",
    event: "has met",
    defaults: { distance_m: 50, duration_s: 900 },
  },
  going_dark: { label: "going dark", event: "went dark", defaults: { duration_s: 300 } },
  false_position: {
    label: "false position",
    event: "reports a false position",
    defaults: { duration_s: 120 },
  },
  dwell: { label: "dwell time", event: "is staying", defaults: { duration_s: 1800 } },
  watch_list: { label: "listed MMSI or ICAO", event: "is listed", defaults: { addresses: [] } },
};

export const SIGNAL_TEXTS = {
  sart: "SART",
  man_overboard: "man overboard",
  epirb: "EPIRB",
  unlawful_interference: "squawk 7500",
  radio_failure: "squawk 7600",
  emergency: "emergency",
};

export function isAlertKind(cause: string): cause is AlertKind {
  return cause in ALERTS;
}

/** Returns the words of a pasted list. An MMSI can be written in groups, such as `257 999 002`. */
export function parseAddresses(text: string): string[] {
  return text
    .toUpperCase()
    .replace(/\b(\d{3}) (\d{3}) (\d{3})\b/g, "$1$2$3")
    .split(/[\s,;]+/)
    .filter(Boolean);
}

/** Returns why `addresses` cannot be saved, or an empty text. Padding could name another vessel. */
export function validateAddresses(addresses: string[]): string {
  const invalid = addresses.find((address) => !/^(\d{9}|[\dA-F]{6})$/.test(address));
  return invalid ? `${invalid} is neither an MMSI of 9 digits nor an ICAO address of 6` : "";
}
