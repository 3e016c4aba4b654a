/** The form and the results of a search of the saved cycles. */

import { useSignal, useSignalEffect } from "@preact/signals";

import * as state from "../state";
import * as units from "../units";
import { searchVisits, showsVisits, showVisit, type Visit, type VisitResult } from "../visits";
import { Panel } from "./panel";

const MAX_ROW_COUNT = 200;

export function VisitPanel() {
  const outcome = useSignal<VisitResult | Error | "pending">();
  const position = useSignal(state.markedPosition.peek() ?? state.selection.peek()?.track);
  useSignalEffect(() => void (position.value = state.markedPosition.value ?? position.peek()));
  const initialSubject = position.value ? units.formatPosition(position.value) : "";
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    const data = new FormData(event.target as HTMLFormElement);
    const [subject, radius, from, to] = ["subject", "radius", "from", "to"].map(
      (name) => data.get(name) as string,
    );
    outcome.value = "pending";
    searchVisits({ subject, radius, from, to, isSurfaceOnly: data.has("surface") }).then(
      (result) => (outcome.value = result),
      (error: unknown) => (outcome.value = error as Error),
    );
  };
  const result = outcome.value;
  return (
    <Panel name="Past" title="Search the past" onClose={() => (showsVisits.value = false)}>
      <form class="visits" onSubmit={submit}>
        <label>
          Position or MMSI
          <input key={initialSubject} name="subject" required defaultValue={initialSubject} />
        </label>
        <label>
          Radius, NM
          <input name="radius" inputMode="decimal" defaultValue="1" />
        </label>
        <label>
          From, UTC
          <input name="from" placeholder="2 hours earlier" />
        </label>
        <label>
          To, UTC
          <input name="to" placeholder="now" />
        </label>
        <label>
          No aircraft
          <input name="surface" type="checkbox" />
        </label>
        <button disabled={result === "pending"}>Search</button>
      </form>
      {result instanceof Error && <p class="notice is-alarm">{result.message}</p>}
      {typeof result === "object" && "visits" in result && <VisitList {...result} />}
    </Panel>
  );
}

function VisitList({ visits, times, missingS }: VisitResult) {
  return (
    <>
      <h3>Tracks found: {units.formatCount(new Set(visits.map(({ id }) => id)).size)}</h3>
      <p>{times.map(units.formatDateTime).join(" to ")}</p>
      {missingS > 0 && (
        <p class="notice is-warning">
          No picture is saved for {units.formatDuration(missingS)} of that time.
        </p>
      )}
      <ul class="entries" aria-label="Tracks found">
        {visits.slice(0, MAX_ROW_COUNT).map((visit) => (
          <VisitRow key={visit} visit={visit} />
        ))}
        {visits.length > MAX_ROW_COUNT && (
          <li class="is-warning">
            and {units.formatCount(visits.length - MAX_ROW_COUNT)} later ones
          </li>
        )}
      </ul>
    </>
  );
}

function VisitRow({ visit }: { visit: Visit }) {
  const { id, name, callsign, mmsi, icao, transponder, first_time, last_time } = visit;
  const details = [mmsi, icao, ...transponder.filter((status) => status !== "confirmed")];
  return (
    <li>
      <button onClick={() => showVisit(visit)}>
        <bdi>{name || callsign || `Track ${units.formatTrackId(id)}`}</bdi>
        <small>first {units.formatDateTime(first_time)}</small>
        <small>last {units.formatDateTime(last_time)}</small>
        <small>{details.filter(Boolean).join(", ")}</small>
      </button>
    </li>
  );
}
