/** The part of the track panel that shows and changes the mark of the track. */

import { signal } from "@preact/signals";

import { CLASSIFICATION_COLORS } from "../chart/annotations";
import { CLASSIFICATIONS, type Mark, type MarkFields, NO_MARK } from "../marks/api";
import { MAX_NAME_LENGTH, MAX_NOTE_LENGTH } from "../marks/api";
import { annotations, marksByTrack } from "../marks/state";
import { deleteMark, saveMark } from "../marks/write";
import { formatDateTime } from "../units";
import { type Change, ChangeNotice, useChange } from "./change";
import { focusOnMount } from "./panel";

interface MarkDraft {
  track: string;
  /** The mark as it was when the officer began. */
  base: MarkFields;
  changes: Partial<MarkFields>;
}

/** It outlives the panel, so that a stray click on the chart loses no typing. */
const markDraft = signal<MarkDraft>();

export function MarkSection({ id, formerIds }: { id: string; formerIds: string[] }) {
  const change = useChange();
  const mark = marksByTrack.value.get(id);
  const [fields, draft] = [mark ?? NO_MARK, markDraft.value];
  const mergedMarks = annotations.value.marks.filter(({ end }) => end?.into === id);
  const toggleWatch = () => change.run(saveMark(id, fields, { watched: !fields.watched }));
  const startDraft = () => (markDraft.value = { track: id, base: fields, changes: {} });
  return (
    <div class="mark">
      {mark && <MarkText mark={mark} />}
      {mergedMarks.map((merged) => (
        <div key={merged.track} class="notice">
          Track {merged.track} merged into this one, and was marked as:
          <MarkText mark={merged} />
          <button onClick={() => change.run(deleteMark(merged.track))}>Discard</button>
        </div>
      ))}
      {draft && [id, ...formerIds].includes(draft.track) ? (
        <MarkForm {...{ id, draft, change }} />
      ) : (
        <div class="actions">
          <button aria-pressed={fields.watched} disabled={change.isPending} onClick={toggleWatch}>
            {fields.watched ? "Watched" : "Watch"}
          </button>
          <button onClick={startDraft}>{mark ? "Edit mark" : "Name or classify"}</button>
        </div>
      )}
      <ChangeNotice change={change} />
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

function MarkForm({ id, draft, change }: { id: string; draft: MarkDraft; change: Change }) {
  const { name, classification, note } = { ...draft.base, ...draft.changes };
  const setFields = (changes: Partial<MarkFields>) =>
    (markDraft.value = { ...draft, changes: { ...draft.changes, ...changes } });
  const closeForm = () => (markDraft.value = change.error.value = undefined);
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    change.run(saveMark(id, draft.base, draft.changes), ({ error, isConflict }) => {
      if (markDraft.value?.track !== draft.track) return;
      const base = marksByTrack.value.get(id);
      if (!error) closeForm();
      else if (isConflict) {
        markDraft.value = { ...markDraft.value, base: base ?? NO_MARK };
        if (base) change.error.value = `${error} It is shown above. Save again to replace it.`;
      }
    });
  };
  const removeMark = () => change.run(deleteMark(id), ({ error }) => error ?? closeForm());
  return (
    <form class="editor" onSubmit={submit}>
      <fieldset disabled={change.isPending}>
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
          <button>{change.isPending ? "Saving…" : "Save"}</button>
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
