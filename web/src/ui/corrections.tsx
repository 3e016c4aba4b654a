/** The controls that correct a track by hand, and the lists of the corrections in force. */

import { useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";

import type { Source, Track } from "../api";
import { type Frame, listTracks } from "../feed/frame";
import { getIdentityLabel } from "../identity";
import type { Correction, CorrectionRequest } from "../marks/api";
import { isChangePending, runChange } from "../marks/changes";
import { buildCorrection, buildUndo, describeRequest, getRequestKey } from "../marks/corrections";
import { annotations, showsCorrections } from "../marks/state";
import { showTrack } from "../search";
import { formatBearing, formatRange, formatTime, formatTrackId, measureLine } from "../units";
import { Panel } from "./panel";

const NEIGHBOUR_COUNT = 6;
/** The replicas refuse a merge of current tracks that are farther apart. */
const MAX_NEIGHBOUR_RANGE_M = 5000;

export function CorrectionButton(props: {
  request: CorrectionRequest;
  isDisabled?: boolean;
  label?: string;
  children: ComponentChildren;
}) {
  return (
    <button
      aria-label={props.label}
      disabled={props.isDisabled === true || isChangePending(getRequestKey(props.request))}
      onClick={() => runChange(buildCorrection(props.request))}
    >
      {props.children}
    </button>
  );
}

export function CorrectionsPanel() {
  const corrections = annotations.value.corrections?.toSorted((a, b) => a.edit_time - b.edit_time);
  return (
    <Panel name="Corrections" title="Corrections" onClose={() => (showsCorrections.value = false)}>
      {corrections ? <CorrectionList corrections={corrections} /> : <p>None is in force.</p>}
    </Panel>
  );
}

export function TrackCorrections({ id }: { id: string }) {
  const corrections = annotations.value.corrections?.filter(({ tracks }) => tracks.includes(id));
  if (!corrections?.length) return null;
  return (
    <>
      {corrections.some(({ action }) => action === "drop") && (
        <p class="notice is-warning">
          Dropped: it is hidden from the chart, and raises no zone alarm.
        </p>
      )}
      <CorrectionList corrections={corrections} />
    </>
  );
}

function CorrectionList({ corrections }: { corrections: Correction[] }) {
  return (
    <ul class="entries corrections">
      {corrections.map((correction) => {
        const [text, undo] = [describeRequest(correction), buildUndo(correction)];
        const isBusy = correction.state !== "active" || isChangePending(undo.key);
        return (
          <li key={correction.id}>
            <button title={text} onClick={() => showTrack(correction.tracks[0])}>
              <span>{text}</span>
              <small>
                {correction.state === "active"
                  ? formatTime(correction.edit_time)
                  : correction.state}
              </small>
            </button>
            <button aria-label={undo.subject} disabled={isBusy} onClick={() => runChange(undo)}>
              Undo
            </button>
          </li>
        );
      })}
    </ul>
  );
}

export function CorrectionSection({ track, frame }: { track: Track; frame: Frame }) {
  // The neighbours are listed once, so that no row moves under the pointer.
  const neighbours = useSignal<Track[]>();
  const toggleForm = () =>
    (neighbours.value = neighbours.value ? undefined : listNeighbours(track, frame));
  return (
    <div class="mark" role="group" aria-label="Correct by hand">
      <div class="actions">
        <button aria-pressed={Boolean(neighbours.value)} onClick={toggleForm}>
          Correct
        </button>
        {neighbours.value && (
          <CorrectionButton request={{ action: "drop", track: track.id }}>Drop</CorrectionButton>
        )}
      </div>
      {neighbours.value && <SplitForm track={track} />}
      {neighbours.value && <h3>Neighbours</h3>}
      {neighbours.value?.length === 0 && <p>None within {formatRange(MAX_NEIGHBOUR_RANGE_M)}.</p>}
      <ul class="entries corrections">
        {neighbours.value?.map((other) => (
          <NeighbourRow key={other.id} {...{ track, other }} />
        ))}
      </ul>
    </div>
  );
}

function listNeighbours(track: Track, frame: Frame): Track[] {
  return listTracks(frame)
    .filter(({ id }) => id !== track.id)
    .map((other) => ({ other, rangeM: measureLine(track, other).rangeM }))
    .filter(({ rangeM }) => rangeM <= MAX_NEIGHBOUR_RANGE_M)
    .sort((a, b) => a.rangeM - b.rangeM)
    .slice(0, NEIGHBOUR_COUNT)
    .map(({ other }) => other);
}

function SplitForm({ track }: { track: Track }) {
  const selectedKeys = useSignal<string[]>([]);
  const hasTransponder = track.identity?.transponder !== undefined;
  if (track.sources.length + Number(hasTransponder) < 2) return null;
  const isSelected = (source: Source) => selectedKeys.value.includes(String(source));
  const toggleSource = (source: Source) => {
    const others = selectedKeys.value.filter((key) => key !== String(source));
    selectedKeys.value = isSelected(source) ? others : [...others, String(source)];
  };
  const sources = track.sources.filter(isSelected);
  const isAll = sources.length === track.sources.length;
  return (
    <div class="actions sources">
      {track.sources.map((source) => (
        <label key={String(source)}>
          <input
            type="checkbox"
            checked={isSelected(source)}
            onChange={() => toggleSource(source)}
          />{" "}
          R{source[0]}
        </label>
      ))}
      <CorrectionButton
        request={{ action: "split", track: track.id, sources }}
        isDisabled={sources.length === 0 || (isAll && !hasTransponder)}
      >
        {isAll && hasTransponder ? "Split from the transponder" : "Split off"}
      </CorrectionButton>
    </div>
  );
}

function NeighbourRow({ track, other }: { track: Track; other: Track }) {
  const [name, { rangeM, bearingDeg }] = [formatTrackId(other.id), measureLine(track, other)];
  const { mmsi, icao } = other.identity ?? {};
  const address = mmsi ? { mmsi } : icao && { icao };
  return (
    <li>
      <button onClick={() => showTrack(other.id)}>
        <bdi>{getIdentityLabel(other.identity) ?? `Track ${name}`}</bdi>
        <small>
          {formatBearing(bearingDeg)} {formatRange(rangeM)}
        </small>
      </button>
      {address && track.sources.length > 0 && (
        <CorrectionButton
          label={`Take the identity of track ${name}`}
          request={{ action: "rebind", track: track.id, ...address }}
        >
          Take identity
        </CorrectionButton>
      )}
      <CorrectionButton
        label={`Merge with track ${name}`}
        request={{ action: "merge", track: track.id, other: other.id }}
      >
        Merge
      </CorrectionButton>
    </li>
  );
}
