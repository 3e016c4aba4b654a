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

export function isAlertKind(cause: string): cause is AlertKind {
  return cause in ALERTS;
}

/** Returns the addresses of a pasted list as a replica writes them. Six characters are an ICAO one. */
export function parseAddresses(text: string): string[] {
  const words = text
    .toUpperCase()
    .split(/[\s,;]+/)
    .filter(Boolean);
  return words.map((word) => word.padStart(word.length > 6 ? 9 : 6, "0"));
}
