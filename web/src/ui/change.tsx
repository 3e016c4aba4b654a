/** What every control that saves a change shares. */

import { type ChangeNotice, changeNotices, removeNotices } from "../marks/changes";
import { getChangedFields, outbox, type OutboxEntry, pendingEntries } from "../marks/outbox";
import { getTrackName, writeObstacle, zoneDraft } from "../marks/state";
import { dismissEntry } from "../marks/write";
import { formatTime } from "../units";

const UNMATCHED_TEXT =
  "The track was not found, so the mark is saved at its last position. Mark it again.";

export function ChangeNotices() {
  const failed =
    outbox.value?.filter(({ state }) => state === "refused" || state === "unmatched") ?? [];
  const pendingCount = pendingEntries.value.length;
  if (changeNotices.value.length + failed.length + pendingCount === 0) return null;
  const isOnlyCount = changeNotices.value.length + failed.length === 0;
  return (
    <section class={`panel change-notices ${isOnlyCount ? "is-count" : ""}`} aria-label="Changes">
      {changeNotices.value.toReversed().map((notice) => (
        <NoticeRow key={notice} notice={notice} />
      ))}
      {failed.map((entry) => (
        <p key={entry.id} class="notice is-alarm" role="alert">
          <span>
            <EntryText entry={entry} />.{" "}
            {entry.error ? `Not saved: ${entry.error}.` : UNMATCHED_TEXT}
          </span>
          <button aria-label="Dismiss" onClick={() => void dismissEntry(entry.id)}>
            ×
          </button>
        </p>
      ))}
      {pendingCount > 0 && (
        <details class="notice is-warning">
          <summary>Marks pending on this radar: {pendingCount}</summary>
          {pendingEntries.value.map((entry) => (
            <div key={entry.id}>
              <EntryText entry={entry} />
            </div>
          ))}
        </details>
      )}
    </section>
  );
}

function EntryText({ entry }: { entry: OutboxEntry }) {
  return (
    <>
      {formatTime(entry.time)} <bdi>{getTrackName(entry.track)}</bdi>:{" "}
      <bdi>{describeEntry(entry)}</bdi>
    </>
  );
}

export function describeEntry(entry: OutboxEntry): string {
  const fields = Object.entries(getChangedFields(entry));
  const texts = fields.map(([name, value]) => `${name} ${JSON.stringify(value)}`);
  return entry.changes ? texts.join(", ") : "removal of the mark";
}

function NoticeRow({ notice }: { notice: ChangeNotice }) {
  const [{ subject, draft }, { error, obstacle }] = [notice.change, notice.result];
  return (
    <p class={`notice ${error ? "is-alarm" : ""}`} role="alert">
      <span>
        <bdi>{subject}</bdi>: {error ?? "Saved. The confirmation was late."}{" "}
        {obstacle && (writeObstacle.value ?? "It can be repeated now.")}
      </span>
      {error && draft && !zoneDraft.value && (
        <button onClick={() => (zoneDraft.value = draft)}>Reopen</button>
      )}
      <button aria-label="Dismiss" onClick={() => removeNotices((other) => other === notice)}>
        ×
      </button>
    </p>
  );
}
