/** Tells the officer of a new alarm, also during a replay. */

import { effect, signal } from "@preact/signals";

import { browserStore } from "../storage";
import { annotations, liveOpenAlarms, openAlarms, showsWatch, showWatchList } from "./state";

const TONE_HZ = 880;
const TONE_S = 0.25;
/** Above the number of alarms that can be open at once. */
const MAX_KNOWN_COUNT = 20_000;

export const playsSound = signal(browserStore.getItem("sound") === "on");

let audio: AudioContext | undefined;

export function startNotifications() {
  effect(() => browserStore.setItem("sound", playsSound.value ? "on" : "off"));
  // The alarms of a partition and those saved meanwhile do not arrive in the order of their IDs.
  let [knownIds, lastWatchedCount] = [new Set<number>(), 0];
  effect(() => {
    const alarms = liveOpenAlarms.value.length > 0 ? liveOpenAlarms.value : openAlarms.value;
    const hasNewAlarm = alarms.some(({ id }) => !knownIds.has(id));
    const watchedCount = annotations.value.marks.filter((mark) => mark.watched).length;
    // On a phone, the watch list would replace the form that has the focus.
    if (hasNewAlarm && !document.activeElement?.closest("aside form")) showWatchList();
    if (hasNewAlarm || watchedCount > lastWatchedCount) showsWatch.value = true;
    if (hasNewAlarm && playsSound.peek()) playTone();
    if (hasNewAlarm)
      knownIds = new Set([...knownIds, ...alarms.map(({ id }) => id)].slice(-MAX_KNOWN_COUNT));
    lastWatchedCount = watchedCount;
  });
}

export function playTone() {
  audio ??= new AudioContext();
  // A browser keeps a page silent until its first click or key.
  void audio.resume();
  const oscillator = new OscillatorNode(audio, { frequency: TONE_HZ });
  oscillator.connect(new GainNode(audio, { gain: 0.2 })).connect(audio.destination);
  oscillator.start();
  oscillator.stop(audio.currentTime + TONE_S);
}
