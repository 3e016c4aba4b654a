/** The replay controls, and the notice for a time that has no picture. */

import { useSignal } from "@preact/signals";

import type { ReplayAbsence, SavedRange } from "../archive";
import { parseTime } from "../parse";
import { getNewestTime, getShownTime, returnToLive, seekToTime } from "../replay";
import { SliderScale } from "../slider-scale";
import * as state from "../state";
import { formatDate, formatDateTime, formatDuration, formatTime } from "../units";

const REPLAY_SPEEDS = [1, 5, 20];
const STEP_BACK_S = 30;

export function Timeline() {
  const [replay, time] = [state.replay.value, getShownTime()];
  const seekBy = (stepS: number, speed?: number) => {
    if (time !== undefined) seekToTime(time + stepS, speed);
  };
  return (
    <fieldset class="timeline" disabled={time === undefined} aria-label="Replay">
      <button onClick={() => seekBy(-STEP_BACK_S)}>−{STEP_BACK_S} s</button>
      <div class="group">
        <button aria-pressed={replay?.speed === 0} onClick={() => seekBy(0, 0)}>
          Pause
        </button>
        {REPLAY_SPEEDS.map((speed) => (
          <button
            key={speed}
            disabled={!replay}
            aria-pressed={replay?.speed === speed}
            onClick={() => seekBy(0, speed)}
          >
            {speed}×
          </button>
        ))}
      </div>
      <Slider range={state.savedRange.value} />
      <TimeField time={time} />
      <button class="live" title="Key: L" aria-pressed={!replay} onClick={returnToLive}>
        Live
      </button>
    </fieldset>
  );
}

function Slider({ range }: { range?: SavedRange }) {
  const [first, last] = [range?.first ?? 0, (range && getNewestTime()) ?? 0];
  const formatFirst = formatDate(first) === formatDate(last) ? formatTime : formatDateTime;
  const scale = new SliderScale(range ?? { first, last, gaps: [] });
  const length = scale.toPosition(last);
  const toPercent = (position: number) => `${(100 * position) / length}%`;
  return (
    <>
      <time>{range && formatFirst(first)}</time>
      <div class="slider">
        <input
          type="range"
          aria-label="Saved time"
          disabled={!range}
          min={0}
          max={length}
          value={scale.toPosition(state.replay.value?.time ?? last)}
          onInput={({ currentTarget }) => seekToTime(scale.toTime(currentTarget.valueAsNumber))}
        />
        <div class="gaps">
          {range?.gaps.map((gap) => (
            <i
              key={gap.first}
              role="img"
              aria-label={`Gap from ${formatDateTime(gap.first)} to ${formatDateTime(gap.last)}`}
              style={{
                left: toPercent(scale.toPosition(gap.first) - 0.5),
                width: toPercent(scale.toPosition(gap.last) + 1 - scale.toPosition(gap.first)),
              }}
            />
          ))}
        </div>
      </div>
    </>
  );
}

/** The text stops while the field has the focus. Only Enter changes the picture. */
function TimeField({ time }: { time?: number }) {
  const [draft, isInvalid] = [useSignal<string>(), useSignal(false)];
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    const input = (event.target as HTMLFormElement).elements[0] as HTMLInputElement;
    const typedTime = parseTime(input.value, time ?? 0, getNewestTime() ?? Infinity);
    isInvalid.value = typedTime === undefined;
    if (typedTime === undefined) return;
    seekToTime(typedTime, 0);
    input.blur();
  };
  return (
    <form onSubmit={submit}>
      <input
        class="time"
        aria-label="Time in UTC"
        aria-invalid={isInvalid.value}
        value={draft.value ?? (time === undefined ? "" : formatDateTime(time))}
        onFocus={({ currentTarget }) => {
          draft.value = currentTarget.value;
          currentTarget.select();
        }}
        onInput={({ currentTarget }) => (draft.value = currentTarget.value)}
        onBlur={() => ([draft.value, isInvalid.value] = [undefined, false])}
      />
      {isInvalid.value && (
        <output class="panel is-alarm">Type a time such as 08:00:00 or 2027-01-15 08:00</output>
      )}
    </form>
  );
}

export function AbsenceNotice() {
  const { time, absence } = state.replayResult.value ?? {};
  if (state.feedState.value !== "missing" || time === undefined || !absence) return null;
  // The form for the token is shown instead.
  if (absence.reason === "refused") return null;
  const { previousTime, nextTime } = absence;
  return (
    <section class="panel absence" aria-label="No picture">
      <h2>No picture of {formatDateTime(time)}</h2>
      <p>{describeAbsence(absence)}</p>
      <div>
        {previousTime !== undefined && (
          <button onClick={() => seekToTime(previousTime, 0)}>
            Previous: {formatDateTime(previousTime)}
          </button>
        )}
        {nextTime !== undefined && (
          <button onClick={() => seekToTime(nextTime)}>Next: {formatDateTime(nextTime)}</button>
        )}
      </div>
    </section>
  );
}

function describeAbsence({ reason, previousTime, nextTime }: ReplayAbsence): string {
  if (reason === "unavailable") {
    return "No replica that can tell is answering. The page keeps asking.";
  }
  if (previousTime === undefined) {
    return nextTime === undefined ? "The archive is empty." : "The archive begins later.";
  }
  // A next time after the newest picture comes from a clock that was ahead.
  if (nextTime === undefined || nextTime > (getNewestTime() ?? Infinity)) {
    return "The archive ends earlier.";
  }
  return `None was saved in this gap of ${formatDuration(nextTime - previousTime - 1)}.`;
}
