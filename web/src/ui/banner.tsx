/** The banner that says what the chart shows, and whether it can be trusted. */

import type { ComponentChildren } from "preact";

import { isOnDuty } from "../diagnosis";
import { isWatching } from "../radar-state";
import * as state from "../state";
import { formatCount, formatDate, formatDateTime, formatDuration, formatTime } from "../units";

const CLOCK_WARNING_S = 10;

export const HEADLINES = {
  waiting: ["NO PICTURE", "Waiting for a node to deliver one"],
  global: ["GLOBAL", "Live, saved on a majority of replicas"],
  mixed: ["MIXED", "Saved pictures of two cycles. The tinted area is older"],
  delayed: ["DELAYED", "Global, but over 3 s old on arrival"],
  partial: ["PARTIAL", "Only the radars on this side of a partition. Not saved"],
  frozen: ["FEED LOST", "The chart is frozen. Reconnecting"],
  replay: ["REPLAY", "A saved picture. This is not live"],
  loading: ["LOADING", "Replay: waiting for the picture of"],
  missing: ["NO REPLAY", "No picture is shown for"],
};

export function Banner() {
  const [feedState, shown] = [state.feedState.value, state.picture.value];
  const [headline, explanation] = HEADLINES[feedState];
  const time = feedState === "missing" ? state.replayResult.value?.time : state.replay.value?.time;
  const namesTime = time !== undefined && feedState !== "replay";
  return (
    <header class="banner">
      <h1 aria-live="assertive">{headline}</h1>
      <p>
        {explanation} {namesTime && formatDateTime(time)}
        {shown?.frame.areas && "· Only the received area"}
        <ClockWarning />
        {shown?.frame.epoch_conflict && (
          <strong class="is-warning" role="alert">
            Two groups of stations are saving different pictures. Tell the operator
          </strong>
        )}
        {shown?.frame.time_confirmed === false && (
          <strong class="is-warning">The time is not confirmed</strong>
        )}
      </p>
      {shown && <Figures shown={shown} />}
    </header>
  );
}

/** The console cannot tell which of the two clocks is wrong. */
function ClockWarning() {
  const offsetS = state.clockOffsetS.value;
  if (Math.abs(offsetS) < CLOCK_WARNING_S || state.replay.value) return null;
  return (
    <strong class="is-warning">
      The network's clock is {formatDuration(Math.round(Math.abs(offsetS)))}{" "}
      {offsetS > 0 ? "ahead of" : "behind"} this computer's
    </strong>
  );
}

function Figures({ shown }: { shown: state.ShownPicture }) {
  const { time, roster, trackCount, staleCount } = shown.frame;
  const onDuty = roster.filter(isOnDuty);
  const watchingCount = onDuty.filter(isWatching).length;
  const isWarning = watchingCount < onDuty.length || watchingCount === 0;
  return (
    <dl>
      <Figure name="time" label={formatDate(time)}>
        {formatTime(time)}
      </Figure>
      {!state.replay.value && <PictureAge />}
      <Figure name="radars" label="Radars watching" isWarning={isWarning}>
        <button
          title="List the radars that are not watching. Key: R"
          aria-expanded={state.showsRoster.value}
          onClick={() => (state.showsRoster.value = !state.showsRoster.value)}
        >
          {watchingCount} / {onDuty.length}
        </button>
      </Figure>
      <Figure name="tracks" label="Tracks">
        {formatCount(trackCount)}
      </Figure>
      <Figure name="stale" label="Stale" isWarning={staleCount > trackCount / 50}>
        {formatCount(staleCount)}
      </Figure>
    </dl>
  );
}

function PictureAge() {
  const isFrozen = state.feedState.value === "frozen";
  const ageS = state.computePictureAgeS();
  // The offset of the network's clock is known only to half a second.
  const isRough = state.clockOffsetS.value !== 0;
  const text = isRough ? `≈ ${Math.round(ageS)} s` : `${ageS.toFixed(isFrozen ? 1 : 2)} s`;
  return (
    <Figure name="age" label="Picture age">
      {ageS < 10 ? text : formatDuration(ageS)}
    </Figure>
  );
}

function Figure(props: {
  name: string;
  label: string;
  isWarning?: boolean;
  children: ComponentChildren;
}) {
  return (
    <div data-figure={props.name} class={props.isWarning ? "is-warning" : ""}>
      <dt>{props.label}</dt>
      <dd>{props.children}</dd>
    </div>
  );
}
