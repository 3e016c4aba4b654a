/** The column of panels, and those of the selected radar, the roster and the network. */

import type { HeadStatus, Radar, RadarState, RadarStatus } from "../api";
import { describeReplica, FULL_LOAD_RATIO, getHeadColor } from "../chart/network";
import { computeMeanLoad, findProblem, MAX_LOAD_RATIO } from "../diagnosis";
import { isHeard } from "../radar-state";
import {
  isWatchInFront,
  selectedSighting,
  showsCorrections,
  showsWatch,
  showsZones,
  zoneDraft,
} from "../marks/state";
import { selectRadar, selectTrack } from "../selection";
import * as state from "../state";
import * as units from "../units";
import { AccountPanel } from "./account";
import { AuditPanel, showsAuditLog } from "./audit-panel";
import { CorrectionsPanel } from "./corrections";
import { showsVisits } from "../visits";
import { Facts, Panel, ProblemNotice } from "./panel";
import { SightingPanel } from "./sighting-panel";
import { RulerPanel, TrackPanel } from "./track-panels";
import { VisitPanel } from "./visit-panel";
import { WatchPanel } from "./watch-panel";
import { ZonePanel } from "./zone-panel";

const SEVERITY_RANKS = { alarm: 0, warning: 1, note: 2 };

export function WatchColumn() {
  return (
    <aside class={`watch ${isWatchInFront.value ? "is-in-front" : ""}`}>
      {showsWatch.value && <WatchPanel />}
    </aside>
  );
}

export function Panels() {
  const frame = state.picture.value?.frame;
  const radar = frame?.roster.find(({ id }) => id === state.selectedRadarId.value);
  const showsNetwork = state.showsNetwork.value && !state.replay.value;
  return (
    <aside>
      {frame && state.feedState.value === "frozen" && (
        <p class="panel is-alarm">Everything shown is as of {units.formatTime(frame.time)}.</p>
      )}
      <AccountPanel />
      {(showsZones.value || zoneDraft.value) && <ZonePanel />}
      {state.showsRoster.value && (
        <Panel name="Radars" title="Radars" onClose={() => (state.showsRoster.value = false)}>
          <RadarProblems />
        </Panel>
      )}
      {showsCorrections.value && <CorrectionsPanel />}
      {state.ruler.value && <RulerPanel ends={state.ruler.value} />}
      {state.selection.value && <TrackPanel selection={state.selection.value} frame={frame} />}
      {selectedSighting.value && <SightingPanel {...selectedSighting.value} />}
      {radar && <RadarPanel radar={radar} />}
      {showsVisits.value && <VisitPanel />}
      {showsNetwork && <NetworkPanel />}
      {showsAuditLog.value && <AuditPanel />}
      {state.showsNetwork.value && state.replay.value && (
        <p class="panel">The network is not saved, so a replay does not show it.</p>
      )}
    </aside>
  );
}

function RadarPanel({ radar }: { radar: Radar | RadarState }) {
  const network = state.replay.value ? undefined : state.network.value;
  const status = network?.radars.find(({ id }) => id === radar.id);
  const head = network?.heads.find(({ id }) => id === radar.id);
  const problem = findProblem(radar, status);
  const statusFacts = status &&
    isHeard(radar) && {
      Tracks: units.formatCount(status.track_count),
      Unconfirmed: `${(100 * status.unconfirmed_share).toFixed(0)}%`,
      "Heading bias": `${status.bias.mean.heading_deg.toFixed(2)}° ± ${status.bias.sigma.heading_deg.toFixed(2)}°`,
      "Position bias": `${Math.hypot(...status.bias.mean.position_m).toFixed(0)} m`,
      Residual: `${status.residual_m.toFixed(0)} m`,
      "Clock offset": `${status.health.clock_offset_ms} ms`,
    };
  return (
    <Panel
      name="Radar"
      subject={radar.id}
      title={`Radar ${radar.id}`}
      onClose={() => selectTrack(undefined)}
    >
      <ProblemNotice problem={problem} />
      <Facts
        facts={{
          Position: "lat" in radar ? units.formatPosition(radar) : "unknown",
          Range: "lat" in radar && radar.range_km > 0 && units.formatRange(radar.range_km * 1000),
          Domains: radar.domains.join(" and ") || "none",
          "Head load": head && `${units.formatCount(head.load)} tracks`,
          ...statusFacts,
        }}
      />
    </Panel>
  );
}

/** Lists every radar that is not watching, is biased or is off duty, with the alarms first. */
function RadarProblems({ statuses = [] }: { statuses?: RadarStatus[] }) {
  const frame = state.picture.value?.frame;
  if (!frame) return <h3 class="is-alarm">Without a picture, no radar is known to watch</h3>;
  const statusById = new Map(statuses.map((status) => [status.id, status]));
  const problems = frame.roster
    .flatMap((radar) => {
      const problem = findProblem(radar, statusById.get(radar.id));
      return problem ? [{ id: radar.id, ...problem }] : [];
    })
    .sort((a, b) => SEVERITY_RANKS[a.severity] - SEVERITY_RANKS[b.severity]);
  const problemCount = problems.filter(({ severity }) => severity !== "note").length;
  return (
    <>
      <h3>
        Radars with a problem at {units.formatTime(frame.time)}: {problemCount}
      </h3>
      {frame.scope === "partial" && (
        <p class="notice is-warning">Radars beyond the partition may be missing from this list.</p>
      )}
      <ul class="rows problems">
        {problems.map(({ id, severity, text }) => (
          <li key={id}>
            <button class={`is-${severity}`} onClick={() => selectRadar(id)}>
              <span>R{id}</span>
              {text}
            </button>
          </li>
        ))}
      </ul>
    </>
  );
}

function NetworkPanel() {
  const network = state.network.value;
  return (
    <Panel name="Network" title="Network" onClose={() => (state.showsNetwork.value = false)}>
      <ul class="rows">
        {state.replicas.value.map((report) => {
          const { label, isWell } = describeReplica(report);
          return (
            <li key={report.url} class={isWell ? "" : "is-alarm"}>
              <a
                href={`${report.url}/?pinned`}
                target="_blank"
                title="Open the picture of this replica"
              >
                Root {report.status?.id ?? report.url}
              </a>
              {label}
            </li>
          );
        })}
      </ul>
      {network?.heads.length ? (
        <HeadLoads heads={network.heads} />
      ) : (
        <h3>
          {state.replicas.value.length > 0 ? "No heads are reported" : "Asking the replicas…"}
        </h3>
      )}
      <RadarProblems statuses={network?.radars} />
    </Panel>
  );
}

/** The bars are in order of ID, so that they stay in place as loads change. */
function HeadLoads({ heads }: { heads: HeadStatus[] }) {
  const meanLoad = computeMeanLoad(heads);
  const worstRatio = Math.max(...heads.map((head) => head.load)) / meanLoad;
  const toHeight = (ratio: number) => `${100 * Math.min(1, ratio / FULL_LOAD_RATIO)}%`;
  return (
    <>
      <h3 class={worstRatio > MAX_LOAD_RATIO ? "is-alarm" : ""}>
        {heads.length} heads, busiest {worstRatio.toFixed(2)} × mean
      </h3>
      <div class="loads">
        {heads
          .toSorted((a, b) => a.id - b.id)
          .map((head) => {
            const ratio = head.load / meanLoad;
            const background = ratio > MAX_LOAD_RATIO ? "var(--alarm)" : getHeadColor(head);
            return (
              <button
                key={head.id}
                title={`R${head.id}: ${units.formatCount(head.load)} tracks`}
                style={{ height: toHeight(ratio), background }}
                onClick={() => selectRadar(head.id)}
              />
            );
          })}
        <div class="limit" style={{ bottom: toHeight(MAX_LOAD_RATIO) }}>
          {MAX_LOAD_RATIO} × mean
        </div>
      </div>
    </>
  );
}
