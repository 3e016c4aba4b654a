/** The list of zones, and the form of the one that is being drawn or changed. */

import { useSignal } from "@preact/signals";
import { useLayoutEffect } from "preact/hooks";

import { ALERTS } from "../marks/alerts";
import { MAX_NAME_LENGTH, MAX_VERTEX_COUNT, type Vertex, type Zone } from "../marks/api";
import { isChangePending, runChange } from "../marks/changes";
import { isSameZone, ZONE_FIELD_LABELS, type ZoneField } from "../marks/compare";
import { annotations, showsZones, type ZoneDraft, zoneDraft } from "../marks/state";
import { buildZoneChange, buildZoneRemoval, type ChangeResult } from "../marks/write";
import {
  editZone,
  rebaseDraft,
  removeSelectedVertex,
  startZone,
  updateDraft,
} from "../marks/zone-editor";
import { parsePosition, parseSpeed } from "../parse";
import { showZone } from "../search";
import * as state from "../state";
import { formatCount, formatPosition, formatSpeed, MPS_PER_KNOT, roundToKnots } from "../units";
import { AlertFields } from "./alert-fields";
import { Panel } from "./panel";

const DOMAINS = [null, "surface", "air"] as const;

export function ZonePanel() {
  const draft = zoneDraft.value;
  if (draft) return <ZoneForm key={draft.id} draft={draft} />;
  const counts = state.picture.value?.frame.zoneCounts;
  const zones = annotations.value.zones.toSorted((a, b) => a.name.localeCompare(b.name));
  return (
    <Panel name="Zones" title="Zones" onClose={() => (showsZones.value = false)}>
      <div class="actions">
        <button
          title="Reports each track that enters, or behaves in a chosen way"
          onClick={() => startZone("alarm")}
        >
          New alarm zone
        </button>
        <button title="Hides tracks from the chart" onClick={() => startZone("mask")}>
          New mask
        </button>
      </div>
      <ul class="entries">
        {zones.map((zone) => (
          <li key={zone.id}>
            <button title={describeFilter(zone)} onClick={() => showZone(zone)}>
              <bdi>{zone.name}</bdi>
              <small>
                {formatCount(counts?.get(zone.id) ?? 0)}{" "}
                {zone.kind === "mask" ? "masked" : "inside"}
              </small>
              <small>{describeFilter(zone)}</small>
            </button>
            <button aria-label={`Edit ${zone.name}`} onClick={() => editZone(zone)}>
              Edit
            </button>
          </li>
        ))}
      </ul>
    </Panel>
  );
}

function describeFilter(zone: Zone): string {
  const { trigger, domain, min_speed_mps, max_speed_mps, not_transmitting } = zone;
  const parts = [
    trigger && ALERTS[trigger].label,
    domain,
    min_speed_mps !== null && `≥ ${formatSpeed(min_speed_mps)}`,
    max_speed_mps !== null && `≤ ${formatSpeed(max_speed_mps)}`,
    not_transmitting && "not transmitting",
  ];
  return parts.filter(Boolean).join(", ") || "all tracks";
}

function ConflictNotice({ draft: { conflict, base } }: { draft: ZoneDraft }) {
  if (!conflict) return null;
  if (base.revision === 0)
    return <p class="notice is-warning">This zone was deleted. Saving creates it again.</p>;
  const { changedFields, replacedFields } = conflict;
  const formatFields = (names: ZoneField[]) => names.map((n) => ZONE_FIELD_LABELS[n]).join(", ");
  return (
    <p class="notice is-warning">
      Changed meanwhile: {formatFields(changedFields) || "nothing"}. It is saved as “
      <bdi>{base.name}</bdi>”, for {describeFilter(base)}.{" "}
      {replacedFields.length > 0
        ? `Saving again replaces its ${formatFields(replacedFields)}.`
        : "This form now includes these changes."}
    </p>
  );
}

function ZoneForm({ draft }: { draft: ZoneDraft }) {
  const { selectedIndex, base, sentVersions, awaitsRebase, conflict, ...zone } = draft;
  const [hint, isDeleting] = [useSignal<string>(), useSignal(false)];
  const isPending = isChangePending(`zone ${zone.id}`);
  const live = state.livePicture.value?.frame.annotations;
  const saved = live?.zones.find(({ id }) => id === zone.id);
  // The answer to a change can arrive before the picture that holds the saved version.
  useLayoutEffect(() => {
    if ((saved?.revision ?? 0) === zone.revision) return;
    if (saved && sentVersions.some((sent) => isSameZone(saved, sent))) {
      const { revision } = saved;
      updateDraft({ base: saved, revision, awaitsRebase: false, conflict: undefined });
    } else if (awaitsRebase) rebaseDraft(draft, saved);
  });
  const closeForm = () => (zoneDraft.value = undefined);
  const handleResult = ({ error, isConflict }: ChangeResult, sent?: Zone) => {
    if (zoneDraft.value?.id !== zone.id) return;
    isDeleting.value = false;
    if (error) updateDraft({ awaitsRebase: isConflict });
    else if (!sent || isSameZone(sent, zoneDraft.value)) closeForm();
    else hint.value = "The changes that you made after pressing Save are not saved yet.";
  };
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    hint.value = zone.vertices.length < 3 ? "Set at least 3 corners on the chart." : undefined;
    if (hint.value) return;
    updateDraft({ sentVersions: [...sentVersions, zone] });
    const change = { ...buildZoneChange(zone), draft: zoneDraft.value };
    runChange(change, (result) => handleResult(result, zone));
  };
  const requestDeletion = () =>
    isDeleting.value
      ? runChange(buildZoneRemoval({ ...zone, name: base.name }), handleResult)
      : (isDeleting.value = true);
  return (
    <Panel name="Zone" title={zone.kind === "mask" ? "Mask" : "Alarm zone"} onClose={closeForm}>
      <p>
        {zone.revision === 0 && "Click or tap the chart at each corner. "}
        Drag a corner to move it, or the middle of an edge to add one.
      </p>
      <ConflictNotice draft={draft} />
      {hint.value && (
        <p class="notice is-alarm" role="alert">
          {hint.value}
        </p>
      )}
      <form class="editor" onSubmit={submit}>
        <fieldset disabled={isPending}>
          <label>
            Name
            <input
              required
              maxLength={MAX_NAME_LENGTH}
              value={zone.name}
              onInput={({ currentTarget }) => updateDraft({ name: currentTarget.value })}
            />
          </label>
          {zone.kind === "alarm" && <AlertFields key={conflict} rule={zone} />}
          <FilterFields key={conflict} zone={zone} />
          <CornerField vertices={zone.vertices} />
          <button
            type="button"
            disabled={zone.vertices.length === 0}
            onClick={removeSelectedVertex}
          >
            Remove {selectedIndex === undefined ? "last" : "filled"} corner
          </button>
          <div class="actions">
            <button>{isPending ? "Saving…" : "Save"}</button>
            <button type="button" onClick={closeForm}>
              Cancel
            </button>
            {zone.revision > 0 && (
              <button type="button" class="is-alarm" onClick={requestDeletion}>
                {isDeleting.value ? "Really delete" : "Delete"}
              </button>
            )}
          </div>
        </fieldset>
      </form>
    </Panel>
  );
}

function FilterFields({ zone }: { zone: Zone }) {
  return (
    <>
      <label>
        Domain
        <select
          value={zone.domain ?? "all"}
          onChange={({ currentTarget }) =>
            updateDraft({ domain: DOMAINS[currentTarget.selectedIndex] })
          }
        >
          {DOMAINS.map((domain) => (
            <option key={domain}>{domain ?? "all"}</option>
          ))}
        </select>
      </label>
      <div class="options">
        Speed
        <SpeedField zone={zone} name="min_speed_mps" label="Minimum speed" />
        to
        <SpeedField zone={zone} name="max_speed_mps" label="Maximum speed" />
        kn
      </div>
      <label>
        <input
          type="checkbox"
          checked={zone.not_transmitting}
          onChange={({ currentTarget }) => updateDraft({ not_transmitting: currentTarget.checked })}
        />
        Only tracks that are not transmitting
      </label>
    </>
  );
}

function SpeedField(props: { zone: Zone; name: `${"min" | "max"}_speed_mps`; label: string }) {
  const speedMps = props.zone[props.name];
  const text = useSignal(speedMps === null ? "" : String(roundToKnots(speedMps)));
  const handleInput = (input: HTMLInputElement) => {
    const knots = parseSpeed((text.value = input.value));
    input.setCustomValidity(knots === undefined ? "Type a speed such as 12.5" : "");
    updateDraft({ [props.name]: input.value.trim() ? (knots ?? 0) * MPS_PER_KNOT : null });
  };
  return (
    <input
      class="speed"
      inputMode="decimal"
      placeholder="any"
      aria-label={props.label}
      value={text.value}
      onInput={({ currentTarget }) => handleInput(currentTarget)}
    />
  );
}

/** Takes the corners as an order states them. A line that is not retyped keeps its precision. */
function CornerField({ vertices }: { vertices: Vertex[] }) {
  const typed = useSignal<{ text: string; vertices: Vertex[]; error?: string }>();
  const current = typed.value?.vertices === vertices ? typed.value : undefined;
  const handleInput = (text: string) => {
    const lines = text.split("\n").filter((line) => line.trim());
    const findVertex = (line: string) => vertices.find((v) => formatPosition(v) === line);
    const parsed = lines.map((line) => findVertex(line) ?? parsePosition(line));
    const badLine = lines.find((_, index) => !parsed[index]);
    const tooMany =
      lines.length > MAX_VERTEX_COUNT ? `The limit is ${MAX_VERTEX_COUNT} corners` : undefined;
    const error = badLine ? `Not a position: ${badLine}` : tooMany;
    const next = error ? vertices : parsed.filter((vertex) => vertex !== undefined);
    typed.value = { text, vertices: next, error };
    updateDraft({ vertices: next, selectedIndex: undefined });
  };
  return (
    <details>
      <summary>Corners as text: {vertices.length}</summary>
      <textarea
        ref={(area) => area?.setCustomValidity(current?.error ?? "")}
        // A browser reports no error of a field that is collapsed.
        onInvalid={({ currentTarget }) =>
          currentTarget.closest("details")?.setAttribute("open", "")
        }
        aria-label="Corners, one a line"
        placeholder="63°42.6′N 004°15′E"
        rows={5}
        value={current?.text ?? vertices.map(formatPosition).join("\n")}
        onInput={({ currentTarget }) => handleInput(currentTarget.value)}
      />
    </details>
  );
}
