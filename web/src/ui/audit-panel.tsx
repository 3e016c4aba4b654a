/** Lists who changed or exported what. */

import { signal, useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";

import { type AuditPage, type AuditRecord } from "../account/audit-log";
import { describeAuthor, filterRecords, joinPages } from "../account/audit-log";
import { getWriteToken } from "../account/session";
import { annotations } from "../marks/state";
import { askForToken } from "../marks/write";
import { fetchJson, hasStatus } from "../request";
import * as state from "../state";
import { formatCount, formatDateTime } from "../units";
import { Panel } from "./panel";

const POLL_INTERVAL_MS = 2000;
const TIMEOUT_MS = 15_000;
/** Further rows would slow the chart. */
const ROW_STEP = 100;
/** An event that was saved later than this also shows its own time. */
const MAX_DELAY_S = 5;
const REFUSALS = {
  401: "The log needs an officer's login, or the write token.",
  403: "The log needs the role officer.",
  404: "The earlier records have expired.",
};

export const showsAuditLog = signal(false);

export function AuditPanel() {
  const [log, failure] = [useSignal<AuditPage>(), useSignal<string>()];
  const [filter, rowCount] = [useSignal(""), useSignal(ROW_STEP)];
  const loadPage = async (cycle?: number) => {
    const nodes = { ...state.getReplicas(), token: getWriteToken() || state.token.value };
    const path = cycle === undefined ? "/v1/audit" : `/v1/audit?cycle=${cycle}`;
    try {
      const page = await fetchJson<AuditPage>(nodes, path, TIMEOUT_MS);
      const known = log.value;
      log.value = cycle !== undefined && known ? joinPages(known, page) : joinPages(page, known);
      if (failure.value !== REFUSALS[404]) failure.value = undefined;
    } catch (error) {
      const refusal = Object.entries(REFUSALS).find(([status]) => hasStatus(error, Number(status)));
      if (hasStatus(error, 401) || hasStatus(error, 403)) log.value = undefined;
      failure.value = refusal?.[1] ?? "No root answers. Newer records may exist.";
    }
  };
  useEffect(() => {
    let isOpen = true;
    const poll = () => isOpen && void loadPage().then(() => setTimeout(poll, POLL_INTERVAL_MS));
    poll();
    return () => (isOpen = false);
  }, []);
  const { records = [], earlier_cycle = null, confirmed = true } = log.value ?? {};
  const matches = filterRecords(records, annotations.peek().marks, filter.value);
  const showEarlier = () => {
    if (matches.length > rowCount.value) rowCount.value += ROW_STEP;
    else if (earlier_cycle !== null) void loadPage(earlier_cycle);
  };
  return (
    <Panel name="Audit log" title="Audit log" onClose={() => (showsAuditLog.value = false)}>
      {failure.value && <p class="notice is-warning">{failure.value}</p>}
      {failure.value === REFUSALS[401] && (
        <button onClick={() => void askForToken(false)}>Enter credentials</button>
      )}
      {!confirmed && <p class="notice is-warning">No majority: newer records may exist.</p>}
      {log.value && (
        <div class="audit">
          <input
            aria-label="Filter the log"
            placeholder="Author, action or value"
            onInput={({ currentTarget }) => (filter.value = currentTarget.value)}
          />
          <ol>
            {matches.slice(0, rowCount.value).map((record) => (
              <RecordRow key={record.sequence} record={record} />
            ))}
          </ol>
          <p>
            {formatCount(matches.length)} of the last {formatCount(records.length)} records
            {(earlier_cycle !== null || matches.length > rowCount.value) && (
              <button onClick={showEarlier}>Earlier records</button>
            )}
          </p>
        </div>
      )}
    </Panel>
  );
}

/** `bdi` keeps a right-to-left control in one text from reordering its neighbours. */
function RecordRow({ record }: { record: AuditRecord }) {
  const { time, event_time, action, subject, fields } = record;
  return (
    <li>
      <time>{formatDateTime(time)}</time> <b>{describeAuthor(record)}</b>
      {event_time !== null && Math.abs(time - event_time) > MAX_DELAY_S && (
        <time> issued {formatDateTime(event_time)}</time>
      )}
      <div>
        {action} · <bdi>{subject}</bdi>
      </div>
      {fields.map((field) => (
        <div class="field">
          {field.name}: {field.old && <del dir="auto">{field.old}</del>}{" "}
          {field.new && <ins dir="auto">{field.new}</ins>}
        </div>
      ))}
    </li>
  );
}
