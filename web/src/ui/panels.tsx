/** The panels of the selected track, the selected radar and the network. */

import type { ComponentChildren } from "preact";

import type { HeadStatus, Radar } from "../api";
import { describeReplica, FULL_LOAD_RATIO, getHeadColor } from "../chart/network";
import { computeMeanLoad, findProblem, MAX_LOAD_RATIO } from "../diagnosis";
import { selectRadar, selectTrack } from "../selection";
import * as state from "../state";
import * as units from "../units";
import { SymbolIcon } from "./toolbar";

export function Panels() {
  const radars = state.picture.value?.frame.radars ?? [];
  const radar = radars.find(({ id }) => id === state.selectedRadarId.value);
  return (
    <aside>
      {state.selection.value && <TrackPanel selection={state.selection.value} radars={radars} />}
      {radar && <RadarPanel radar={radar} />}
      {state.showsNetwork.value && !state.replay.value && <NetworkPanel radars={radars} />}
    </aside>
  );
}

function Panel(props: {
  name: string;
  title: ComponentChildren;
  onClose: () => void;
  children: ComponentChildren;
}) {
  return (
    <section class="panel" aria-label={props.name}>
      <header>
        <h2>{props.title}</h2>
        <button aria-label="Close" onClick={props.onClose}>
          ×
        </button>
      </header>
      {props.children}
    </section>
  );
}

function Facts({ facts }: { facts: Record<string, string | false | undefined> }) {
  const entries = Object.entries(facts).filter(([, value]) => value);
  return <dl>{entries.flatMap(([name, value]) => [<dt>{name}</dt>, <dd>{value}</dd>])}</dl>;
}

function TrackPanel({ selection, radars }: { selection: state.TrackSelection; radars: Radar[] }) {
  const { track, cycle, absence, formerIds, trail } = selection;
  const [isStale, isSingle] = [track.age_cycles > 0, track.sources.length < 2];
  const title = [
    <SymbolIcon {...{ domain: track.domain, isStale, isSingle }} />,
    `Track ${track.id}`,
  ];
  const corroboration = isSingle ? "one radar only" : `confirmed by ${track.sources.length} radars`;
  return (
    <Panel name="Track" title={title} onClose={() => selectTrack(undefined)}>
      <p>
        {track.domain === "air" ? "Air" : "Surface"}, {corroboration}
      </p>
      {absence && <p class="notice is-alarm">{absence}</p>}
      {isStale && !absence && (
        <p class="notice is-warning">
          Stale for {units.formatDuration(track.age_cycles)}. The position is dead reckoning.
        </p>
      )}
      {formerIds.length > 0 && <p class="notice">Continues track {formerIds.join(", ")}.</p>}
      <Facts
        facts={{
          Position: units.formatPosition(track),
          Course: `${units.formatBearing(track.course_deg)}T`,
          Speed: units.formatSpeed(track.speed_mps),
          Altitude: track.alt_m !== null && units.formatAltitude(track.alt_m),
          Accuracy: `± ${units.formatCount(track.accuracy_m)} m`,
          Observed: units.formatTime(cycle - track.age_cycles),
          Trail: units.formatDuration(cycle - (trail.at(0)?.cycle ?? cycle)),
        }}
      />
      <h3>Sources</h3>
      <ul class="rows">
        {track.sources.map(([id, boot, number]) => {
          const radar = radars.find((candidate) => candidate.id === id);
          const line = radar && units.measureLine(radar, track);
          return (
            <li key={`${id}/${boot}/${number}`}>
              <button onClick={() => selectRadar(id)}>
                <span>
                  R{id} <small>no. {number}</small>
                </span>
                {line &&
                  `${units.formatBearing(line.bearingDeg)} ${(line.rangeM / units.METRES_PER_NM).toFixed(1)} NM`}
              </button>
            </li>
          );
        })}
      </ul>
    </Panel>
  );
}

function RadarPanel({ radar }: { radar: Radar }) {
  const network = state.replay.value ? undefined : state.network.value;
  const status = network?.radars.find(({ id }) => id === radar.id);
  const head = network?.heads.find(({ id }) => id === radar.id);
  const problem = findProblem(radar, status);
  const statusFacts = status && {
    Tracks: units.formatCount(status.track_count),
    Unconfirmed: `${(100 * status.unconfirmed_share).toFixed(0)}%`,
    "Heading bias": `${status.bias.mean.heading_deg.toFixed(2)}° ± ${status.bias.sigma.heading_deg.toFixed(2)}°`,
    "Position bias": `${Math.hypot(...status.bias.mean.position_m).toFixed(0)} m`,
    Residual: `${status.residual_m.toFixed(0)} m`,
    "Clock offset": `${status.health.clock_offset_ms} ms`,
  };
  return (
    <Panel name="Radar" title={`Radar ${radar.id}`} onClose={() => selectTrack(undefined)}>
      {problem && <p class={`notice is-${problem.severity}`}>{problem.text}</p>}
      <Facts
        facts={{
          Position: units.formatPosition(radar),
          Range: units.formatRange(radar.range_km * 1000),
          "Head load": head && `${units.formatCount(head.load)} tracks`,
          ...statusFacts,
        }}
      />
    </Panel>
  );
}

function NetworkPanel({ radars }: { radars: Radar[] }) {
  const network = state.network.value;
  const statuses = new Map(network?.radars.map((status) => [status.id, status]));
  const problems = radars.flatMap((radar) => {
    const problem = findProblem(radar, statuses.get(radar.id));
    return problem ? [{ id: radar.id, ...problem }] : [];
  });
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
      {network?.heads.length ? <HeadLoads heads={network.heads} /> : <h3>No heads are reported</h3>}
      <h3>Radars with a problem: {problems.length}</h3>
      <ul class="rows">
        {problems.map(({ id, severity, text }) => (
          <li key={id}>
            <button class={`is-${severity}`} onClick={() => selectRadar(id)}>
              <span>R{id}</span>
              {text}
            </button>
          </li>
        ))}
      </ul>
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
