/** What the console must never hide: distress, doubt, and a marked track under an old mask. */

import assert from "node:assert/strict";
import { test } from "node:test";

import type { Picture } from "../src/api";
import { packFrame } from "../src/feed/frame";
import { NO_ANNOTATIONS } from "../src/marks/api";
import { getPanel, pressButton, searchFor } from "./support/browser";
import { openConsole } from "./support/mock-network";
import { buildAlarm, buildMark, buildPicture, buildTrack, buildZone } from "./support/pictures";

const SART = { mmsi: "970010808", transponder: "unseen", distress: "active" } as const;

void test("a mask hides no warning, no possible marked track, and nothing in a partition", () => {
  const inside = { lat: 63.01, lon: 4.01 };
  const tracks = [
    buildTrack("1", inside),
    buildTrack("2", { ...inside, identity: { mmsi: "257000001", transponder: "unseen" } }),
    buildTrack("3", { ...inside, identity: { squawk: "7700" } }),
    buildTrack("4", { ...inside, possibly: ["9"] }),
  ];
  const zones = [buildZone({ kind: "mask" })];
  const annotations = { ...NO_ANNOTATIONS, zones, marks: [buildMark("9", { watched: true })] };
  const listMaskFlags = (scope: Picture["scope"]) => [
    ...packFrame(buildPicture(1, { tracks, annotations, scope })).maskFlags,
  ];
  assert.deepEqual(listMaskFlags("global"), [1, 0, 0, 0]);
  assert.deepEqual(listMaskFlags("partial"), [0, 0, 0, 0]);
});

void test("a distress alarm opens the list, also behind a full one and under a lower ID", async (t) => {
  const { page, network } = await openConsole(t, {
    tracks: [buildTrack("63", { identity: SART })],
  });
  const entries = Array.from({ length: 250 }, (_, index) => buildAlarm(index + 1));
  network.setAnnotations({ alarms: [...entries, buildAlarm(900)] });
  await getPanel(page, "Watch").waitFor();
  await pressButton(page, "Close");
  const distress = buildAlarm(300, { cause: "distress", zone: null, signal: "sart" });
  network.setAnnotations({ alarms: [...entries, distress, buildAlarm(900)] });
  await page.getByText("DISTRESS: SART").click();
  await page.getByText("It sends a distress signal.").waitFor();
  assert.equal(await page.getByText("see nothing there").count(), 0);
});

void test("a beacon without a position is an alarm that names a receiver", async (t) => {
  const { page, network } = await openConsole(t, { tracks: [] });
  network.setAnnotations({ alarms: [buildAlarm(1, { mmsi: "972000001", receiver: 17 })] });
  const name = /MMSI 972000001 DISTRESS: man overboard no position; node 17 hears it/i;
  await page.getByRole("button", { name }).waitFor();
});

void test("a hint shows the other track's mark as a question, from both tracks", async (t) => {
  const tracks = [buildTrack("63", { age_cycles: 30 }), buildTrack("64", { possibly: ["63"] })];
  const { page, network } = await openConsole(t, { tracks });
  network.setAnnotations({ marks: [buildMark("63", { name: "Nord", classification: "hostile" })] });
  await searchFor(page, "64");
  await page.getByText("Possibly the same target as track 63 (Nord, hostile?)").waitFor();
  await pressButton(page, "track 63");
  await page.getByText("Possibly the same target as track 64").waitFor();
});

void test("unknown values, unconfirmed time and a conflict of epochs are stated", async (t) => {
  const identity = { mmsi: "257000001", transponder: "probable" } as const;
  const tracks = [buildTrack("63", { domain: "unknown", observation_age_s: null, identity })];
  const { page } = await openConsole(t, { tracks, time_confirmed: false, epoch_conflict: true });
  await searchFor(page, "63");
  for (const text of [
    "Air or surface",
    "at an unknown time",
    "AIS, probably this track",
    "The time is not confirmed",
    "saving different pictures",
  ])
    await page.getByText(text).waitFor();
});

void test("a watch list counts only the listed tracks as inside", () => {
  const identities = [{ mmsi: "257000001" }, { mmsi: "257000002" }, { icao: "4781A0" }, undefined];
  const tracks = identities.map((identity, index) =>
    buildTrack(String(index + 1), { lat: 63.01, lon: 4.01, identity }),
  );
  const zone = buildZone({ trigger: "watch_list", addresses: ["257000001", "4781A0"] });
  const annotations = { ...NO_ANNOTATIONS, zones: [zone] };
  assert.equal(packFrame(buildPicture(1, { tracks, annotations })).zoneCounts.get(zone.id), 2);
});
