/** The entry point of the console. */

import { effect, untracked } from "@preact/signals";
import { render } from "preact";

import { Chart } from "./chart/chart";
import { connectToNodes } from "./connection";
import { startReplay } from "./replay";
import { followPicks } from "./selection";
import * as state from "./state";
import { Banner, HEADLINES } from "./ui/banner";
import { StatusLine } from "./ui/status-line";
import { AbsenceNotice, Timeline } from "./ui/timeline";
import { Panels } from "./ui/panels";
import { handleKey, Toolbar, ZoomButtons } from "./ui/toolbar";
import { startUrlSync } from "./url";

function Narration() {
  const text = state.settings.value?.narration;
  return text ? (
    <p key={text} class="narration" role="status">
      {text}
    </p>
  ) : null;
}

function TokenForm() {
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    const input = (event.target as HTMLFormElement).elements[0] as HTMLInputElement;
    state.token.value = input.value.trim();
    sessionStorage.setItem("token", state.token.value);
  };
  // A radar on loopback needs no token, although its replicas do.
  const isReplayRefused = state.replayResult.value?.absence?.reason === "refused";
  if (state.refusedToken.value !== state.token.value && !isReplayRefused) return null;
  return (
    <form class="panel token" onSubmit={submit}>
      <h2>
        {state.token.value ? "The node has not accepted the token" : "This node needs a token"}
      </h2>
      <input
        type="password"
        autocomplete="current-password"
        aria-label="API token"
        pattern="\s*[!-~]+\s*"
        required
        autoFocus
      />
      <button>Connect</button>
    </form>
  );
}

render(
  <>
    <Banner />
    <Toolbar />
    <main>
      <div class="chart" />
      <ZoomButtons />
      <Panels />
      <AbsenceNotice />
      <TokenForm />
    </main>
    <Narration />
    <Timeline />
    <StatusLine />
  </>,
  document.body,
);
effect(() => {
  document.body.dataset.feed = state.feedState.value;
  document.title = `${HEADLINES[state.feedState.value][0]} · Trackmesh`;
});
addEventListener("keydown", handleKey);
new Chart(document.querySelector(".chart") as HTMLElement);
effect(() => {
  const frame = state.picture.value?.frame;
  untracked(() => followPicks(frame));
});
connectToNodes();
startReplay();
startUrlSync();
