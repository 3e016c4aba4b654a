/** The replay controls, the key of the chart, and the source of the picture. */

import { useSignal } from "@preact/signals";

import * as state from "../state";
import { formatDate, formatDuration, formatPosition, formatTime } from "../units";

const REPLAY_SPEEDS = [1, 5, 20];
const STEP_BACK_CYCLES = 30;

export function Timeline() {
  const draft = useSignal<string>();
  const [range, replay] = [state.savedRange.value, state.replay.value];
  const { first = 0, last = 0 } = range ?? {};
  const cycle = replay?.cycle ?? last;
  const seek = (target: number, speed = replay?.speed ?? 0) => {
    state.replay.value = { cycle: Math.max(first, Math.min(last, target)), speed };
  };
  const seekToTime = ({ currentTarget }: { currentTarget: HTMLInputElement }) => {
    const match = /^(\d{4}-\d\d-\d\d)[ T]+(\d\d:\d\d(?::\d\d)?)Z?$/i.exec(
      currentTarget.value.trim(),
    );
    const time = match ? Date.parse(`${match[1]}T${match[2]}Z`) : NaN;
    if (Number.isNaN(time))
      currentTarget.setCustomValidity("Type a time such as 2027-01-15 08:00:00");
    if (currentTarget.reportValidity()) seek(time / 1000, 0);
  };
  return (
    <fieldset class="timeline" disabled={!range} aria-label="Replay">
      <button onClick={() => seek(cycle - STEP_BACK_CYCLES)}>−{STEP_BACK_CYCLES} s</button>
      <div class="group">
        <button aria-pressed={replay?.speed === 0} onClick={() => seek(cycle, 0)}>
          Pause
        </button>
        {REPLAY_SPEEDS.map((speed) => (
          <button
            key={speed}
            disabled={!replay}
            aria-pressed={replay?.speed === speed}
            onClick={() => seek(cycle, speed)}
          >
            {speed}×
          </button>
        ))}
      </div>
      <time>{range && formatTime(first)}</time>
      <input
        type="range"
        aria-label="Saved cycle"
        min={0}
        max={last - first}
        value={cycle - first}
        onInput={({ currentTarget }) => seek(first + currentTarget.valueAsNumber)}
      />
      <label>
        <input
          class="time"
          aria-label="Time in UTC"
          value={draft.value ?? (range && `${formatDate(cycle)} ${formatTime(cycle).slice(0, -1)}`)}
          onFocus={() => seek(cycle, 0)}
          onChange={seekToTime}
          onInput={({ currentTarget }) => {
            currentTarget.setCustomValidity("");
            draft.value = currentTarget.value;
          }}
          onBlur={() => (draft.value = undefined)}
        />
        UTC
      </label>
      <button
        class="live"
        title="Key: L"
        aria-pressed={!replay}
        onClick={() => (state.replay.value = undefined)}
      >
        Live
      </button>
    </fieldset>
  );
}

export function StatusLine() {
  const { airVectorS, surfaceVectorS } = state.chartSummary.value;
  const url = state.picture.value?.url;
  return (
    <footer class="status">
      <span>
        <i class="swatch" /> No radar coverage
      </span>
      {state.showsVectors.value && airVectorS > 0 && (
        <span>
          Vectors: surface {formatDuration(surfaceVectorS)}, air {formatDuration(airVectorS)}
        </span>
      )}
      {state.ruler.value && <span class="hint">Click two points or tracks. Esc ends.</span>}
      <CursorPosition />
      <span data-figure="source">{url && `From ${new URL(url).host}`}</span>
      <label title="Show this node's picture even if another node has a global one">
        <input
          type="checkbox"
          checked={state.isPinned.value}
          onChange={({ currentTarget }) => (state.isPinned.value = currentTarget.checked)}
        />
        This node only
      </label>
    </footer>
  );
}

function CursorPosition() {
  return (
    <output class="trailing">{state.cursor.value && formatPosition(state.cursor.value)}</output>
  );
}
