/** The panels of the selected track and of the ruler. */

import { ownShip } from "../afloat";
import type { Source, Track } from "../api";
import { describeOutage } from "../diagnosis";
import type { Frame } from "../feed/frame";
import { getIdentityLabel, getUnitName, hasOneSensor, isSelfReported } from "../identity";
import { marksByTrack } from "../marks/state";
import { computeClosestApproach, findRulerProblem, getEndPosition } from "../ruler";
import { selectRadar, selectTrack } from "../selection";
import * as state from "../state";
import * as units from "../units";
import { CorrectionSection, TrackCorrections } from "./corrections";
import { IdentitySection } from "./identity-section";
import { MarkSection } from "./mark-form";
import { PossiblyNotices } from "./possibly-notices";
import { Facts, Panel, ProblemNotice } from "./panel";
import { KeyButton, SymbolIcon } from "./toolbar";

const DOMAIN_NAMES = { air: "Air", surface: "Surface", unknown: "Air or surface" };

export function TrackPanel({
  selection,
  frame,
}: {
  selection: state.TrackSelection;
  frame?: Frame;
}) {
  const { track, cycle, time, absence, formerIds, trail } = selection;
  const [isStale, isSingle] = [track.age_cycles > 0, hasOneSensor(track, frame?.watchingIds)];
  const title = [
    <SymbolIcon {...{ domain: track.domain, isStale, isSingle }} />,
    `Track ${units.formatTrackId(track.id)}`,
  ];
  const age = units.formatObservationAge(track, state.computePictureAgeS());
  const observedTime =
    track.observation_age_s !== null && units.formatTime(time - track.observation_age_s);
  return (
    <Panel
      name="Track"
      subject={formerIds.at(0) ?? track.id}
      title={title}
      onClose={() => selectTrack(undefined)}
    >
      <p>
        {DOMAIN_NAMES[track.domain]},{" "}
        {absence ? `as it was at ${units.formatTime(time)}` : describeSupport(track, frame)}
      </p>
      {track.unit !== undefined && (
        <p class="notice is-friendly">
          <bdi>{getUnitName(track)}</bdi>:{" "}
          {track.unit === state.ownRadarId.value
            ? "own ship"
            : `friendly, carries radar ${track.unit}`}
        </p>
      )}
      {!absence && <OwnShipReading {...{ track, time }} />}
      <MarkSection
        key={formerIds.at(0) ?? track.id}
        id={track.id}
        formerIds={formerIds}
        isAbsent={Boolean(absence)}
      />
      {absence && <p class="notice is-alarm">{absence}</p>}
      {isStale && !absence && (
        <p class="notice is-warning">
          Stale: not observed for {age}. The position is dead reckoning.
        </p>
      )}
      {formerIds.length > 0 && (
        <p class="notice">Continues track {formerIds.map(units.formatTrackId).join(", ")}.</p>
      )}
      {!absence && frame && <PossiblyNotices {...{ track, frame }} />}
      {!absence && <TrackCorrections id={track.id} />}
      <IdentitySection identity={track.identity} />
      <Facts
        facts={{
          "Full ID": units.formatTrackId(track.id) !== track.id && track.id,
          Position: units.formatPosition(track),
          Course: `${units.formatBearing(track.course_deg)}T`,
          Speed: units.formatSpeed(track.speed_mps),
          Altitude: track.alt_m !== null && units.formatAltitude(track.alt_m),
          Accuracy: `± ${units.formatCount(track.accuracy_m)} m`,
          Observed: observedTime
            ? observedTime + (absence ? "" : `, ${age} ago`)
            : "at an unknown time",
          Trail: units.formatDuration(cycle - (trail.at(0)?.cycle ?? cycle)),
        }}
      />
      <KeyButton shortcut="c" isPressed={state.isFollowing.value}>
        Follow
      </KeyButton>
      {track.sources.length > 0 && <h3>Sources</h3>}
      <ul class="rows">
        {track.sources.map((source) => (
          <SourceRow
            key={String(source)}
            {...{ source, track }}
            frame={absence ? undefined : frame}
          />
        ))}
      </ul>
      {!absence && frame && <CorrectionSection key={track.id} {...{ track, frame }} />}
    </Panel>
  );
}

/** Without the track of own ship its motion is unknown, and so is the closest approach. */
function OwnShipReading(target: state.FollowedTrack) {
  const own = ownShip.value;
  if (state.ownRadarId.value === undefined || target.track.unit === state.ownRadarId.value)
    return null;
  if (!own) return <p class="notice is-warning">The position of own ship is unknown.</p>;
  const reading = describeReading(own, target);
  const unknown = { CPA: "own motion unknown", TCPA: undefined };
  return (
    <div aria-label="From own ship" role="group">
      <h3>From own ship</h3>
      <ProblemNotice problem={findRulerProblem([own])} />
      <Facts facts={"track" in own ? reading : { ...reading, ...unknown }} />
    </div>
  );
}

/** A radar that is not watching confirms nothing, and two sources of one radar count once. */
function describeSupport(track: Track, frame?: Frame): string {
  if (isSelfReported(track)) return "by its transponder only";
  const ids = new Set(track.sources.map(([id]) => id));
  if (ids.size === 1 && track.unit !== undefined) return "by its own navigation";
  const count = [...ids].filter((id) => frame?.watchingIds.has(id)).length;
  const text = ["no radar", "one radar only"].at(count) ?? `confirmed by ${count} radars`;
  return count < ids.size ? `${text}; ${ids.size - count} not watching` : text;
}

/** `frame` is the picture that holds `track`. Without it, the row only names the source. */
function SourceRow(props: { source: Source; track: Track; frame?: Frame }) {
  const [id, , number] = props.source;
  const radar = props.frame?.radars.find((candidate) => candidate.id === id);
  const outage = radar ? describeOutage(radar) : props.frame && "not in this picture";
  const line = radar && units.measureLine(radar, props.track);
  return (
    <li>
      <button class={outage ? "is-alarm" : ""} onClick={() => selectRadar(id)}>
        <span>
          R{id} <small>no. {number}</small>
        </span>
        {outage ??
          (line &&
            `${units.formatBearing(line.bearingDeg)} ${(line.rangeM / units.METRES_PER_NM).toFixed(1)} NM`)}
      </button>
    </li>
  );
}

export function RulerPanel({ ends }: { ends: state.RulerEnd[] }) {
  const problem = findRulerProblem(ends);
  const [from, to] = ends.map((end) =>
    "track" in end ? describeEnd(end.track) : units.formatPosition(end.position),
  );
  const hasReading = ends.length === 2 && problem?.severity !== "alarm";
  const absence = ends.map((end) => "track" in end && end.absence).find(Boolean);
  return (
    <Panel name="Ruler" title="Ruler" onClose={() => (state.ruler.value = undefined)}>
      {ends.length < 2 && <p>Click two points or tracks. Esc ends.</p>}
      <ProblemNotice problem={problem} />
      {absence && <p class="notice">{absence}</p>}
      <Facts facts={{ From: from, To: to, ...(hasReading && describeReading(ends[0], ends[1])) }} />
    </Panel>
  );
}

function describeEnd({ id, identity }: Track): string {
  const name = marksByTrack.value.get(id)?.name || getIdentityLabel(identity);
  return `${name ? `${name}, track` : "Track"} ${units.formatTrackId(id)}`;
}

function describeReading(from: state.RulerEnd, to: state.RulerEnd) {
  const { rangeM, bearingDeg } = units.measureLine(getEndPosition(from), getEndPosition(to));
  const approach = computeClosestApproach(from, to);
  const hasTrack = "track" in from || "track" in to;
  return {
    Bearing: `${units.formatBearing(bearingDeg)}T`,
    Range: units.formatRange(rangeM),
    CPA: hasTrack && (approach ? units.formatRange(approach.rangeM) : "not closing"),
    TCPA: approach && units.formatDuration(approach.timeS),
  };
}
