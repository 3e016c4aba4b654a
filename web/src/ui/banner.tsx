/** The banner that says what the chart shows, and whether it can be trusted. */

import type { ComponentChildren } from "preact";

import { isHeard } from "../feed/frame";
import * as state from "../state";
import { formatCount, formatDate, formatDuration, formatTime } from "../units";

export const HEADLINES = {
  waiting: ["NO PICTURE", "Waiting for a node to deliver one"],
  global: ["GLOBAL", "Live, saved on a majority of replicas"],
  delayed: ["DELAYED", "Global, but over 3 s old on arrival"],
  partial: ["PARTIAL", "Only the radars on this side of a partition. Not saved"],
  frozen: ["FEED LOST", "The chart is frozen. Reconnecting"],
  replay: ["REPLAY", "A saved picture. This is not live"],
};

export function Banner() {
  const [feedState, shown] = [state.feedState.value, state.picture.value];
  const [headline, explanation] = HEADLINES[feedState];
  return (
    <header class="banner">
      <h1 aria-live="assertive">{headline}</h1>
      <p>{state.replay.value?.problem ?? explanation}</p>
      {shown && <Figures shown={shown} />}
    </header>
  );
}

function Figures({ shown }: { shown: state.ShownPicture }) {
  const { cycle, radars, trackCount, staleCount } = shown.frame;
  const heardCount = radars.filter(isHeard).length;
  return (
    <dl>
      <Figure name="cycle" label={`Cycle ${cycle}`}>
        {formatTime(cycle)}
      </Figure>
      {state.replay.value ? (
        <Figure name="date" label="Date">
          {formatDate(cycle)}
        </Figure>
      ) : (
        <PictureAge shown={shown} />
      )}
      <Figure name="radars" label="Radars heard" isWarning={heardCount < radars.length}>
        {heardCount} / {radars.length}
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

/** Shows the age on arrival while pictures come, and counts up once they stop. */
function PictureAge({ shown }: { shown: state.ShownPicture }) {
  const isFrozen = state.feedState.value === "frozen";
  const ageS = shown.ageS + (isFrozen ? (state.clock.value - shown.receivedAt) / 1000 : 0);
  return (
    <Figure name="age" label="Picture age">
      {ageS < 10 ? `${ageS.toFixed(isFrozen ? 1 : 2)} s` : formatDuration(ageS)}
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
