/** Search, filters, layers and tools, and their keys. */

import type { ComponentChildren } from "preact";

import { SHAPES, STALE_BAR, type TrackSymbol } from "../chart/symbols";
import * as marks from "../marks/state";
import { returnToLive } from "../replay";
import { runSearch } from "../search";
import { selectTrack, toggleFollowing } from "../selection";
import * as state from "../state";
import { formatCount } from "../units";
import { showsVisits } from "../visits";
import { SearchMatches } from "./search-matches";

const ZOOM_STEP = 1.6;

const ACTIONS: Record<string, (() => void) | undefined> = {
  "/": () => document.querySelector<HTMLElement>("input[type=search]")?.focus(),
  v: () => (state.showsVectors.value = !state.showsVectors.value),
  n: () => (state.showsNetwork.value = !state.showsNetwork.value),
  m: () => (state.ruler.value = state.ruler.value ? undefined : []),
  f: () => (state.viewRequest.value = {}),
  c: toggleFollowing,
  l: returnToLive,
  p: () => (showsVisits.value = !showsVisits.value),
  r: () => (state.showsRoster.value = !state.showsRoster.value),
  w: toggleWatchList,
  z: () => (marks.showsZones.value = !marks.showsZones.value),
  "+": () => (state.viewRequest.value = { zoomFactor: ZOOM_STEP }),
  "-": () => (state.viewRequest.value = { zoomFactor: 1 / ZOOM_STEP }),
  escape: () => (state.ruler.value ? (state.ruler.value = undefined) : selectTrack(undefined)),
};

/** On a phone, an open list can be hidden behind another panel. */
function toggleWatchList() {
  const isInView = marks.showsWatch.value && document.querySelector("aside.watch")?.clientHeight;
  if (isInView) marks.showsWatch.value = false;
  else marks.showWatchList();
}

export function handleKey(event: KeyboardEvent) {
  const fields = "textarea, select, input:not([type=range], [type=checkbox])";
  const isTyping = event.target instanceof Element && event.target.matches(fields);
  const action = ACTIONS[event.key.toLowerCase()];
  if (!action || isTyping || event.ctrlKey || event.metaKey || event.altKey) return;
  event.preventDefault();
  action();
}

export function Toolbar() {
  const alarmCount = marks.openAlarms.value.length;
  return (
    <nav class="toolbar">
      <Search />
      <button
        class="more"
        aria-expanded={state.showsAllControls.value}
        onClick={() => (state.showsAllControls.value = !state.showsAllControls.value)}
      >
        More
      </button>
      <div class="group" role="group" aria-label="Tracks to show">
        <FilterButton name="surface" label="Surface" symbol={{}} />
        <FilterButton name="air" label="Air" symbol={{ domain: "air" }} />
        <FilterButton name="single" label="Single radar" symbol={{ isSingle: true }} />
        <FilterButton name="stale" label="Stale" symbol={{ isStale: true }} />
      </div>
      <TransmittingFilter />
      <SpeedFilter />
      <div class="group trailing">
        <KeyButton shortcut="w" isPressed={marks.showsWatch.value}>
          Alarms <b class={`count ${alarmCount > 0 ? "is-open" : ""}`}>{formatCount(alarmCount)}</b>
        </KeyButton>
        <KeyButton shortcut="z" isPressed={marks.showsZones.value}>
          Zones
        </KeyButton>
        <KeyButton shortcut="p" isPressed={showsVisits.value}>
          Past
        </KeyButton>
        <KeyButton shortcut="v" isPressed={state.showsVectors.value}>
          Vectors
        </KeyButton>
        <KeyButton shortcut="n" isPressed={state.showsNetwork.value}>
          Network
        </KeyButton>
        <KeyButton shortcut="m" isPressed={Boolean(state.ruler.value)}>
          Measure
        </KeyButton>
      </div>
    </nav>
  );
}

/** The counts come and go. In the toolbar they would wrap it, and so move the chart. */
export function ChartButtons() {
  const { hiddenCount } = state.chartSummary.value;
  return (
    <div class="chart-buttons">
      <div class="group">
        <KeyButton shortcut="-">−</KeyButton>
        <KeyButton shortcut="f">Fit</KeyButton>
        <KeyButton shortcut="+">+</KeyButton>
      </div>
      {hiddenCount > 0 && (
        <button class="is-warning" onClick={() => (state.filterInput.value = state.ALL_TRACKS)}>
          {formatCount(hiddenCount)} hidden · show all
        </button>
      )}
      <CorrectionsButton />
      <MaskButton />
    </div>
  );
}

function CorrectionsButton() {
  const count = marks.annotations.value.corrections?.length;
  if (!count) return null;
  const toggleList = () => (marks.showsCorrections.value = !marks.showsCorrections.value);
  return (
    <button aria-pressed={marks.showsCorrections.value} onClick={toggleList}>
      Corrections: {formatCount(count)}
    </button>
  );
}

function MaskButton() {
  const [frame, isOn] = [state.picture.value?.frame, marks.appliesMasks.value];
  const hasMask = frame?.annotations.zones.some(({ kind }) => kind === "mask");
  if (!frame || (!hasMask && frame.maskedCount === 0)) return null;
  if (frame.scope === "partial")
    return (
      <button disabled title="The marks and zones that this station knows can be outdated">
        Masks off in a partial picture
      </button>
    );
  return (
    <button
      class={isOn && frame.maskedCount > 0 ? "is-warning" : ""}
      title="Mask zones and drops hide tracks from the chart, and delete nothing"
      onClick={() => (marks.appliesMasks.value = !isOn)}
    >
      {isOn ? `${formatCount(frame.maskedCount)} masked · show` : "Masks off · apply"}
    </button>
  );
}

function TransmittingFilter() {
  const filter = state.filterInput.value;
  const toggle = () =>
    (state.filterInput.value = { ...filter, transmitting: !filter.transmitting });
  return (
    <button
      title="Show only the tracks without a transponder, or with a silent one"
      aria-pressed={!filter.transmitting}
      onClick={toggle}
    >
      Not transmitting
    </button>
  );
}

/** The field holds the text as typed: writing a parsed number back would move the caret. */
function SpeedFilter() {
  const isInvalid = state.filter.value.minSpeedKn === undefined;
  return (
    <label>
      Speed ≥
      <input
        class="speed"
        inputMode="decimal"
        placeholder="0"
        aria-invalid={isInvalid}
        value={state.filterInput.value.speedText}
        onInput={({ currentTarget }) => {
          state.filterInput.value = { ...state.filterInput.value, speedText: currentTarget.value };
        }}
      />
      kn
      {isInvalid && <output class="is-alarm">Not applied: type a speed such as 12.5</output>}
    </label>
  );
}

function Search() {
  const error = state.searchError;
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    const input = (event.target as HTMLFormElement).elements[0] as HTMLInputElement;
    void runSearch(input.value).then((isFound) => isFound && input.blur());
  };
  return (
    <form onSubmit={submit}>
      <input
        type="search"
        required
        placeholder="ID, name, MMSI or position"
        aria-label="Search for a track, a radar or a position"
        aria-invalid={error.value !== undefined}
        onInput={() => (error.value = state.searchMatches.value = undefined)}
        onFocus={({ currentTarget }) => currentTarget.select()}
      />
      {error.value && <output class="panel is-alarm">{error.value}</output>}
      <SearchMatches />
    </form>
  );
}

export function KeyButton(props: {
  shortcut: string;
  isPressed?: boolean;
  children: ComponentChildren;
}) {
  const title = `Key: ${props.shortcut.toUpperCase()}`;
  return (
    <button title={title} aria-pressed={props.isPressed} onClick={ACTIONS[props.shortcut]}>
      {props.children}
    </button>
  );
}

/** Doubles as the legend of its symbol. */
function FilterButton(props: {
  name: "air" | "surface" | "single" | "stale";
  label: string;
  symbol: Partial<TrackSymbol>;
}) {
  const filter = state.filterInput.value;
  const toggle = () => (state.filterInput.value = { ...filter, [props.name]: !filter[props.name] });
  return (
    <button class="filter" aria-pressed={filter[props.name]} onClick={toggle}>
      <SymbolIcon {...props.symbol} />
      {props.label}
    </button>
  );
}

export function SymbolIcon({ domain = "surface", isSingle, isStale }: Partial<TrackSymbol>) {
  return (
    <svg class={`symbol ${isStale ? "stale" : domain}`} viewBox="-16 -16 32 32" aria-hidden="true">
      <path d={SHAPES[domain]} fill={isSingle ? "none" : "currentColor"} />
      {isStale && <path d={STALE_BAR} />}
    </svg>
  );
}
