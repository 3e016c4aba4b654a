/** The entry point of the console. */

import { effect, untracked } from "@preact/signals";
import { render } from "preact";

import { Chart } from "./chart/chart";
import { connectToNodes } from "./connection";
import { recordHealing } from "./healing";
import { confirmChanges } from "./marks/changes";
import { updateKnownIdentities } from "./marks/known-identities";
import { startNotifications } from "./marks/notification";
import { liveOpenAlarms } from "./marks/state";
import { takeTokenFromUrl } from "./marks/write";
import { startReplay } from "./replay";
import { followPicks } from "./selection";
import * as state from "./state";
import { CredentialForms, startSessionCleanup } from "./ui/account";
import { Banner, HEADLINES } from "./ui/banner";
import { ChangeNotices } from "./ui/change";
import { DistressBar } from "./ui/distress-bar";
import { StatusLine } from "./ui/status-line";
import { AbsenceNotice, Timeline } from "./ui/timeline";
import { Panels, WatchColumn } from "./ui/panels";
import { ChartButtons, handleKey, Toolbar } from "./ui/toolbar";
import { startUrlSync } from "./url";

function Narration() {
  const text = state.settings.value?.narration;
  return text ? (
    <p key={text} class="narration" role="status">
      {text}
    </p>
  ) : null;
}

takeTokenFromUrl();
addEventListener("hashchange", takeTokenFromUrl);
render(
  <>
    <Banner />
    <Toolbar />
    <main>
      <div class="chart" />
      <DistressBar />
      <ChartButtons />
      <WatchColumn />
      <Panels />
      <ChangeNotices />
      <AbsenceNotice />
      <CredentialForms />
    </main>
    <Narration />
    <Timeline />
    <StatusLine />
  </>,
  document.body,
);
effect(() => {
  document.body.dataset.feed = state.feedState.value;
  document.body.classList.toggle("is-compact", !state.showsAllControls.value);
  const alarms = liveOpenAlarms.value.length > 0 ? `(${liveOpenAlarms.value.length}) ` : "";
  document.title = `${alarms}${HEADLINES[state.feedState.value][0]} · Trackmesh`;
});
addEventListener("keydown", handleKey);
new Chart(document.querySelector(".chart") as HTMLElement);
state.livePicture.subscribe((shown) => {
  recordHealing(shown?.frame);
  confirmChanges(shown?.frame);
});
state.picture.subscribe((shown) => shown && updateKnownIdentities(shown.frame));
effect(() => {
  const frame = state.picture.value?.frame;
  untracked(() => followPicks(frame));
});
connectToNodes();
startReplay();
startUrlSync();
startNotifications();
startSessionCleanup();
