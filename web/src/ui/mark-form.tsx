/** The part of the track panel that shows and changes the mark of the track. */

import { signal } from "@preact/signals";
import { useLayoutEffect } from "preact/hooks";

import { CLASSIFICATION_COLORS } from "../chart/annotations";
import { CLASSIFICATIONS, type Mark, type MarkFields, NO_MARK } from "../marks/api";
import { MAX_NAME_LENGTH, MAX_NOTE_LENGTH } from "../marks/api";
import { isChangePending, runChange } from "../marks/changes";
import { listMarkDifferences, MARK_FIELD_LABELS } from "../marks/compare";
import { computeExpectedMark, pendingEntries } from "../marks/outbox";
import { annotations, marksByTrack } from "../marks/state";
import {
  buildMarkChange,
  buildMarkRemoval,
  buildWatchChange,
  type ChangeResult,
} from "../marks/write";
import * as state from "../state";
import { formatDateTime } from "../units";
import { describeEntry } from "./change";
import { focusOnMount } from "./panel";

interface MarkDraft {
  track: string;
  /** The mark as it was when the officer began. */
  base: MarkFields;
  /** Every field that the officer has touched, even if it has its value of `base` again. */
  changes: Partial<MarkFields>;
  /** A replica has reported a conflict, and no picture has shown the other version yet. */
  awaitsRebase?: boolean;
  /** The fields that another officer has changed. */
  changedFields?: (keyof MarkFields)[];
}

/** They outlive the panel, so that selecting another track loses no typing. */
export const markDrafts = signal<MarkDraft[]>([]);

addEventListener("beforeunload", (event) => {
  if (markDrafts.value.some(({ changes }) => Object.keys(changes).length > 0))
    event.preventDefault();
});

function setDraft(track: string, draft?: MarkDraft) {
  markDrafts.value = markDrafts.value.filter((other) => other.track !== track).concat(draft ?? []);
}

export function MarkSection(props: { id: string; formerIds: string[]; isAbsent: boolean }) {
  const { id, formerIds, isAbsent } = props;
  const mark = marksByTrack.value.get(id);
  const fields = computeExpectedMark(id);
  const ids = [id, ...formerIds];
  const draft = markDrafts.value.find(({ track }) => ids.includes(track));
  const isPending = (kind: string) => ids.some((track) => isChangePending(`${kind} ${track}`));
  const mergedMarks = annotations.value.marks.filter(({ end }) => end?.into === id);
  const toggleWatch = () => runChange(buildWatchChange(id, !fields.watched));
  const startDraft = () => setDraft(id, { track: id, base: fields, changes: {} });
  // Only a track of the picture can get a new mark.
  if (isAbsent && !mark && !draft) return null;
  return (
    <div class="mark">
      {mark && <MarkText mark={mark} />}
      {pendingEntries.value
        .filter(({ track }) => ids.includes(track))
        .map((entry) => (
          <p key={entry.id} class="notice is-warning">
            Pending: <bdi>{describeEntry(entry)}</bdi>
          </p>
        ))}
      {mergedMarks.map((merged) => (
        <div key={merged.track} class="notice">
          Track {merged.track} merged into this one, and was marked as:
          <MarkText mark={merged} />
          <button onClick={() => runChange(buildMarkRemoval(merged.track, merged))}>Discard</button>
        </div>
      ))}
      {draft ? (
        <MarkForm {...{ id, draft }} isPending={isPending("mark")} />
      ) : (
        <div class="actions">
          <button aria-pressed={fields.watched} disabled={isPending("watch")} onClick={toggleWatch}>
            {fields.watched ? "Watched" : "Watch"}
          </button>
          <button onClick={startDraft}>{mark ? "Edit mark" : "Name or classify"}</button>
        </div>
      )}
    </div>
  );
}

function MarkText({ mark: { name, classification, note, edit_time } }: { mark: Mark }) {
  return (
    <div title={`Edited ${formatDateTime(edit_time)}`}>
      <strong style={{ color: CLASSIFICATION_COLORS[classification] }}>
        <bdi>{name}</bdi>
        {classification !== "unknown" && <small>{classification}</small>}
      </strong>
      {note && <blockquote dir="auto">{note}</blockquote>}
    </div>
  );
}

function MarkForm({ id, draft, isPending }: { id: string; draft: MarkDraft; isPending: boolean }) {
  const { name, classification, note } = { ...draft.base, ...draft.changes };
  const saved = state.replay.value ? draft.base : computeExpectedMark(id);
  // The report of a conflict can arrive before the picture that holds the other version.
  useLayoutEffect(() => {
    const changedFields = listMarkDifferences(draft.base, saved);
    if (draft.awaitsRebase && changedFields.length > 0)
      setDraft(draft.track, { ...draft, base: saved, awaitsRebase: false, changedFields });
  });
  const setFields = (changes: Partial<MarkFields>) =>
    setDraft(draft.track, { ...draft, changes: { ...draft.changes, ...changes } });
  const closeForm = () => setDraft(draft.track);
  const handleResult = ({ error, isConflict }: ChangeResult, sent: Partial<MarkFields>) => {
    const current = markDrafts.value.find(({ track }) => track === draft.track);
    if (!current) return;
    if (error) setDraft(draft.track, { ...current, awaitsRebase: isConflict });
    else if (current.changes === draft.changes) closeForm();
    else setDraft(draft.track, { ...current, base: { ...current.base, ...sent } });
  };
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    if (Object.keys(draft.changes).length === 0) return closeForm();
    const change = buildMarkChange(id, draft.base, draft.changes);
    runChange(change, (result) => handleResult(result, draft.changes));
  };
  const removeMark = () =>
    runChange(buildMarkRemoval(id, draft.base), (result) => handleResult(result, NO_MARK));
  return (
    <form class="editor" onSubmit={submit}>
      <fieldset disabled={isPending}>
        {draft.changedFields && (
          <p class="notice is-warning">
            Changed meanwhile: {draft.changedFields.map((n) => MARK_FIELD_LABELS[n]).join(", ")}.{" "}
            {saved === NO_MARK
              ? "The mark was removed."
              : `The saved mark is shown above, and is ${saved.watched ? "" : "not "}watched.`}{" "}
            Saving again replaces the fields that you have edited.
          </p>
        )}
        {!draft.changedFields && saved === NO_MARK && draft.base !== NO_MARK && !isPending && (
          <p class="notice is-warning">The mark was removed.</p>
        )}
        <label>
          Name
          <input
            ref={focusOnMount}
            maxLength={MAX_NAME_LENGTH}
            value={name}
            onInput={({ currentTarget }) => setFields({ name: currentTarget.value })}
          />
        </label>
        <label>
          Class
          <select
            value={classification}
            onChange={({ currentTarget }) =>
              setFields({ classification: CLASSIFICATIONS[currentTarget.selectedIndex] })
            }
          >
            {CLASSIFICATIONS.map((option) => (
              <option key={option}>{option}</option>
            ))}
          </select>
        </label>
        <label>
          Note
          <textarea
            maxLength={MAX_NOTE_LENGTH}
            value={note}
            onInput={({ currentTarget }) => setFields({ note: currentTarget.value })}
          />
        </label>
        <div class="actions">
          <button>{isPending ? "Saving…" : "Save"}</button>
          <button type="button" onClick={closeForm}>
            Cancel
          </button>
          {marksByTrack.value.has(id) && (
            <button type="button" onClick={removeMark}>
              Remove
            </button>
          )}
        </div>
      </fieldset>
    </form>
  );
}
