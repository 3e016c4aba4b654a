/** Tells the officer of a new alarm, also during a replay. */

import { effect, signal } from "@preact/signals";

import { annotations, liveOpenAlarms, openAlarms, showsWatch } from "./state";

const TONE_HZ = 880;
const TONE_S = 0.25;

export const playsSound = signal(localStorage.getItem("sound") === "on");

let audio: AudioContext | undefined;

export function startNotifications() {
  effect(() => localStorage.setItem("sound", playsSound.value ? "on" : "off"));
  let [lastAlarmId, lastWatchedCount] = [0, 0];
  effect(() => {
    const alarmId = liveOpenAlarms.value.at(-1)?.id ?? openAlarms.value.at(-1)?.id ?? 0;
    const watchedCount = annotations.value.marks.filter((mark) => mark.watched).length;
    if (alarmId > lastAlarmId || watchedCount > lastWatchedCount) showsWatch.value = true;
    if (alarmId > lastAlarmId && playsSound.peek()) playTone();
    [lastAlarmId, lastWatchedCount] = [Math.max(lastAlarmId, alarmId), watchedCount];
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
