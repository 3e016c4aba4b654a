/** Coverage, the ruler, search and selection say nothing untrue, against mock replicas. */

import assert from "node:assert/strict";
import { test } from "node:test";

import LatLon from "geodesy/latlon-ellipsoidal-vincenty.js";
import type { Page } from "playwright-core";

import type { Source, Track } from "../src/api";
import { COLOR } from "../src/chart/paint";
import { computeClosestApproach } from "../src/ruler";
import { formatDateTime, formatTime } from "../src/units";
import {
  countPixels,
  getPanel,
  locateInChart,
  pressButton,
  readShownTime,
  searchFor,
  typeTime,
  waitForHeadline,
  waitForRedraw,
  waitUntil,
} from "./support/browser";
import { openConsole } from "./support/mock-network";
import {
  buildAlarm,
  buildMark,
  buildRadar,
  buildTrack,
  buildZone,
  encodePartialId,
} from "./support/pictures";

const IDENTITY = { mmsi: "257000001", transponder: "confirmed", name: "NORD STAR" } as const;

/** Returns a function that reads the texts of the last drawing of the canvas above the tracks. */
async function recordChartText(page: Page) {
  const texts = await page
    .locator(".chart > canvas:last-child")
    .evaluateHandle((canvas: HTMLCanvasElement) => {
      const context = canvas.getContext("2d") as CanvasRenderingContext2D;
      const record = { text: "", time: document.timeline.currentTime };
      context.fillText = (text) => {
        const time = document.timeline.currentTime;
        Object.assign(record, {
          time,
          text: `${time === record.time ? record.text : ""}${text}\n`,
        });
      };
      return record;
    });
  return async () => (await texts.jsonValue()).text;
}

void test("the closest approach at 63° N is that of constant courses, in both orders", () => {
  const tracks = [
    buildTrack("1", { lat: 63.28926, lon: 5.69769, course_deg: 292.6, speed_mps: 109.92 }),
    buildTrack("2", { lat: 63.22333, lon: 4.02629, course_deg: 47.1, speed_mps: 83.14 }),
  ];
  let points = tracks.map(({ lat, lon }) => new LatLon(lat, lon));
  let expected = { timeS: 0, rangeM: Infinity };
  for (let timeS = 0; points[0].distanceTo(points[1]) < expected.rangeM; timeS += 0.05) {
    expected = { timeS, rangeM: points[0].distanceTo(points[1]) };
    points = tracks.map((track, index) =>
      points[index].destinationPoint(0.05 * track.speed_mps, track.course_deg),
    );
  }
  const ends = tracks.map((track) => ({ track, time: 0 }));
  for (const [from, to] of [ends, ends.toReversed()]) {
    const { rangeM = NaN, timeS = NaN } = computeClosestApproach(from, to) ?? {};
    assert.ok(Math.abs(rangeM - expected.rangeM) < 2, `${rangeM} m, expected ${expected.rangeM} m`);
    assert.ok(Math.abs(timeS - expected.timeS) < 0.1);
  }
});

void test("the coverage of a long range ends within 300 m of that range", async (t) => {
  const radar = buildRadar(17, { lat: 66, lon: 0, range_km: 111 });
  const { page } = await openConsole(t, { radars: [radar], tracks: [] });
  for (const bearingDeg of [180, 0, 250]) {
    for (const rangeM of [110_700, 111_300]) {
      const { lat, lon } = new LatLon(radar.lat, radar.lon).destinationPoint(rangeM, bearingDeg);
      await page.evaluate((hash) => {
        history.replaceState(null, "", hash);
        dispatchEvent(new Event("hashchange"));
      }, `#at=${lat},${lon}&scale=10`);
      await waitUntil(
        async () => (await countPixels(page, COLOR.hatch, 30)) > 0 === rangeM > 111_000,
      );
    }
  }
});

void test("a selection follows a merge and an end that a jump has skipped", async (t) => {
  const { page, network } = await openConsole(t, { tracks: [buildTrack("70")] });
  const [panel, time] = [getPanel(page, "Track"), network.firstTime];
  await typeTime(page, formatDateTime(time));
  await waitUntil(async () => (await readShownTime(page)) === time);
  await searchFor(page, "70");
  network.content.tracks = [buildTrack("63", { lat: 63.05, sources: [[17, 1, 1]] })];
  network.histories.set(70, {
    points: [],
    ended: [{ id: "70", reason: "merged", into: "63", time: time + 2 }],
  });
  await typeTime(page, formatDateTime(time + 100));
  await panel.getByText("Continues track 70").waitFor();
  await panel.getByText("3.0 NM").waitFor();
  network.content.tracks = [];
  network.histories.set(63, {
    points: [],
    ended: [{ id: "63", reason: "lost", time: time + 102 }],
  });
  await pressButton(page, "5×");
  await panel.getByText(`Lost by ${formatTime(time + 102)}`).waitFor();
  assert.doesNotMatch(await panel.innerText(), /NM/);
});

void test("a partition's ID leads to its global track after a healing during a replay", async (t) => {
  const sources: Source[] = [[17, 1, 1]];
  const { page, network } = await openConsole(t, { tracks: [] });
  for (const replica of network.replicas) replica.cutTime = network.getTime();
  network.content.tracks = [buildTrack(encodePartialId(56_048_211n), { sources })];
  await waitForHeadline(page, "PARTIAL");
  await searchFor(page, "p17-048211");
  await typeTime(page, formatDateTime(network.gap.first));
  for (const replica of network.replicas) replica.cutTime = undefined;
  network.content.tracks = [buildTrack("63", { sources })];
  for (const alarmCount of [1, 2]) {
    // The title counts the alarms of the live picture, and so tells that it has arrived.
    network.setAnnotations({ alarms: [1, 2].slice(0, alarmCount).map((id) => buildAlarm(id)) });
    await waitUntil(async () => (await page.title()).startsWith(`(${alarmCount})`));
    network.content.tracks = [buildTrack("63")];
  }
  await pressButton(page, "Live");
  await page.getByText("Continues track p17-048211").waitFor();
  await page.keyboard.press("Escape");
  network.histories.set(63, { points: [{ ...buildTrack("63"), cycle: 1, time: 1 }], ended: [] });
  await searchFor(page, "p17-048211");
  await page.getByRole("heading", { name: "Track 63" }).waitFor();
});

void test("search says what the archive cannot be searched for", async (t) => {
  const { page } = await openConsole(t);
  await searchFor(page, IDENTITY.mmsi);
  await page.getByText("Past searches the archive for an MMSI").waitFor();
  await searchFor(page, "p17-048211");
  await page.getByText("cannot be searched for a partition's ID").waitFor();
});

void test("search offers a choice between matches of different kinds", async (t) => {
  const tracks = [
    buildTrack("1", { identity: { squawk: "7700" } }),
    buildTrack("2", { identity: { squawk: "7000" } }),
    buildTrack("7700", { identity: IDENTITY }),
  ];
  const { page, network } = await openConsole(t, { tracks });
  network.setAnnotations({
    marks: [buildMark("1", { name: "Nordic", watched: true })],
    zones: [buildZone({ name: "Nordfjord" })],
  });
  await page.getByText("Watched tracks: 1").waitFor();
  network.histories.set(7000, {
    points: [{ ...buildTrack("7000"), cycle: 1, time: 1 }],
    ended: [],
  });
  const cases = {
    "7700": "NORD STAR,Nordic",
    "7000": "Track 7000,Track 2",
    nord: "Nordic,Nordfjord,NORD STAR",
  };
  for (const [query, expected] of Object.entries(cases)) {
    await searchFor(page, query);
    await waitUntil(
      async () => String(await page.locator(".matches span").allTextContents()) === expected,
    );
  }
});

void test("a short gap offers the saved times on either side", async (t) => {
  const { page, network } = await openConsole(t);
  await typeTime(page, formatDateTime(network.skippedTime + 2));
  await page.getByText(`Previous: ${formatDateTime(network.skippedTime - 1)}`).waitFor();
  await pressButton(page, `Next: ${formatDateTime(network.skippedTime + 7)}`);
  await waitForHeadline(page, "REPLAY");
});

void test("a reopened network panel shows nothing of its earlier answers", async (t) => {
  const { page } = await openConsole(t);
  const time = await readShownTime(page);
  await waitUntil(async () => (await readShownTime(page)) > time + 2);
  await page.route("**/v1/status", () => undefined);
  const text = await page.evaluate(async () => {
    dispatchEvent(new KeyboardEvent("keydown", { key: "n" }));
    await new Promise(requestAnimationFrame);
    return document.querySelector("[aria-label=Network]")?.textContent ?? "";
  });
  assert.doesNotMatch(text, /Root|No heads/);
  assert.match(text, /Asking the replicas/);
});

void test("a name outlasts the acknowledgement of an alarm, its track and a reload", async (t) => {
  const track = buildTrack("63", { identity: IDENTITY });
  const { page, network } = await openConsole(t, { tracks: [track] });
  const alarm = buildAlarm(1, { acknowledgement_time: network.getTime() + 3600 });
  network.setAnnotations({ alarms: [alarm] });
  await page.keyboard.press("w");
  await page.getByRole("list", { name: "Alarms" }).getByText(IDENTITY.name).waitFor();
  network.content.tracks = [];
  network.setAnnotations({ marks: [buildMark("63", { watched: true, sighting: alarm.sighting })] });
  await pressButton(page, /NORD STAR lost/);
  await getPanel(page, "Track").getByText(IDENTITY.mmsi).waitFor();
  network.histories.set(63, { points: [{ ...track, cycle: 1, time: 1 }], ended: [] });
  await page.reload();
  await pressButton(page, /NORD STAR lost/);
});

void test("a link takes a time with a positive offset", async (t) => {
  const { page, network } = await openConsole(t);
  const text = formatDateTime(network.firstTime + 7200)
    .replace(" ", "T")
    .replace("Z", "+02:00");
  await page.goto(`${network.replicas[1].url}/#time=${text}`);
  assert.equal(await readShownTime(page), network.firstTime);
});

void test("the ruler has one reading on the chart and in its panel", async (t) => {
  const { page, network } = await openConsole(t);
  await searchFor(page, "63N 4E");
  await page.keyboard.press("m");
  await waitForRedraw(page);
  for (const offsetX of [0, -150]) await page.mouse.click(...(await locateInChart(page, offsetX)));
  const motion: Partial<Track> = { lat: 63.005, speed_mps: 300, course_deg: 0 };
  network.content.tracks = [buildTrack("63", motion)];
  await getPanel(page, "Ruler").getByText("250°T").waitFor();
  const readText = await recordChartText(page);
  assert.match(await waitUntil(readText), /250°T {2}0\.87 NM/);
});

void test("the age in a tag counts on while the feed is lost", async (t) => {
  const { page, network } = await openConsole(t);
  await searchFor(page, "63");
  const readText = await recordChartText(page);
  for (const replica of network.replicas) replica.isHung = true;
  await waitUntil(async () => Number(/age (\d+) s/.exec(await readText())?.[1]) >= 5);
});

void test("follow mode survives a double click that moves by a pixel", async (t) => {
  const { page } = await openConsole(t);
  await searchFor(page, "63");
  await pressButton(page, "Follow");
  const [x, y] = await locateInChart(page, -200);
  await page.mouse.move(x, y);
  for (const clickCount of [1, 2]) {
    await page.mouse.down({ clickCount });
    await page.mouse.move(x + clickCount, y);
    await page.mouse.up({ clickCount });
  }
  await page.getByRole("button", { name: "Follow", pressed: true }).waitFor();
});

void test("a silent radar shows no figures of its last report", async (t) => {
  const { page, network } = await openConsole(t);
  const bias = { heading_deg: 0, position_m: [0, 0], clock_s: 0 };
  const radar = {
    id: 17,
    track_count: 132,
    residual_m: 0,
    health: {},
    bias: { mean: bias, sigma: bias },
  };
  const json = { scope: "global", replica: { state: "leader" }, heads: [], radars: [radar] };
  await page.route("**/v1/status", (route) => route.fulfill({ json }));
  await searchFor(page, "R17");
  await getPanel(page, "Radar").getByText("132").waitFor();
  network.content.radars = [buildRadar(17, { age_cycles: 68 })];
  await getPanel(page, "Radar").getByText("silent 1 min").waitFor();
  assert.doesNotMatch(await getPanel(page, "Radar").innerText(), /132|Residual/);
});

void test("a silent source fills no symbol, and makes no filter hide the track", async (t) => {
  const sources = [17, 18].map((radar): Source => [radar, 1, 1]);
  const content = {
    tracks: [buildTrack("63", { sources })],
    radars: [buildRadar(17), buildRadar(18)],
  };
  const { page, network } = await openConsole(t, content);
  await pressButton(page, "Single radar");
  const filledCount = await waitUntil(() => countPixels(page, COLOR.surface, 60));
  network.content.radars = [buildRadar(17), buildRadar(18, { age_cycles: 9 })];
  await waitUntil(async () => (await countPixels(page, COLOR.surface, 60)) < filledCount / 2);
  assert.equal(await page.getByRole("button", { name: "hidden" }).count(), 0);
});

void test("rotating a tablet fits the picture again, or keeps a chosen centre", async (t) => {
  const sources = [17, 18].map((radar): Source => [radar, 1, 1]);
  const radars = sources.map(([id]) => buildRadar(id));
  const { page } = await openConsole(
    t,
    { tracks: [buildTrack("63", { sources })], radars },
    { isTablet: true },
  );
  await page.setViewportSize({ width: 1024, height: 768 });
  await waitUntil(() => countPixels(page, COLOR.surface, 20));
  await searchFor(page, "63N 4E");
  await page.setViewportSize({ width: 768, height: 1024 });
  await waitUntil(() => countPixels(page, COLOR.surface, 20));
});

void test("a link selects its radar or track although a zone has that name", async (t) => {
  const { page, network } = await openConsole(t, {
    radars: [buildRadar(17)],
    tracks: [buildTrack("58")],
  });
  network.setAnnotations({
    zones: [buildZone({ id: 1, name: "Radar 17" }), buildZone({ id: 2, name: "Track 58" })],
  });
  await pressButton(page, "Zones");
  await page.getByRole("button", { name: "Edit Track 58" }).waitFor();
  await getPanel(page, "Zones").getByRole("button", { name: "Close" }).click();
  for (const [fragment, panel] of [
    ["radar=17", "Radar"],
    ["track=58", "Track"],
  ]) {
    await page.evaluate((hash) => {
      history.replaceState(null, "", `#${hash}`);
      dispatchEvent(new Event("hashchange"));
    }, fragment);
    await getPanel(page, panel).waitFor();
  }
});
