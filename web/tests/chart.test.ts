/** What the chart, the panels and the tools show, in a browser against mock replicas. */

import assert from "node:assert/strict";
import { test } from "node:test";

import type { Domain } from "../src/api";
import { COLOR } from "../src/chart/paint";
import { formatTime, MPS_PER_KNOT } from "../src/units";
import {
  countPixels,
  locateInChart,
  readFigure,
  readShownTime,
  searchFor,
  waitForHeadline,
  waitForRedraw,
  waitUntil,
} from "./support/browser";
import { openConsole } from "./support/mock-network";
import { buildRadar, buildTrack } from "./support/pictures";

void test("coverage is drawn for each domain, and only for a radar that watches", async (t) => {
  const { page, network } = await openConsole(t, { tracks: [] });
  const cases: [Domain[], boolean, { sea: boolean; air: boolean }][] = [
    [["air"], true, { sea: false, air: true }],
    [["surface"], true, { sea: true, air: false }],
    [["air", "surface"], false, { sea: false, air: false }],
    [["air", "surface"], true, { sea: true, air: true }],
  ];
  for (const [domains, feed_ok, expected] of cases) {
    network.content.radars = [buildRadar(17, { domains, feed_ok })];
    await waitUntil(async () => {
      const sea = (await countPixels(page, COLOR.watchedSea, 100)) > 0;
      const hatch = (await countPixels(page, COLOR.hatch, 100)) > 0;
      const air = (await countPixels(page, COLOR.unwatchedAir, 100)) === 0;
      return sea === expected.sea && hatch !== expected.sea && air === expected.air;
    });
  }
});

void test("the count of radars opens the list of those not watching, also in replay", async (t) => {
  const unheard = { age_cycles: 2 ** 32 - 1, never_heard: true, feed_ok: false };
  const { page } = await openConsole(t, {
    radars: [
      buildRadar(1),
      buildRadar(2, { duty: "off_duty", age_cycles: 90_000 }),
      buildRadar(3, { age_cycles: 7325 }),
      buildRadar(4, { feed_ok: false, feed_fault_code: 5 }),
      buildRadar(5, { feed_ok: false, feed_fault_code: 99 }),
    ],
    unlocated_radars: [{ id: 6, domains: ["surface"], duty: "on_duty", ...unheard }],
  });
  await page.getByRole("button", { name: "Pause" }).click();
  await waitForHeadline(page, "REPLAY");
  await page.getByRole("button", { name: "1 / 5" }).click();
  const rows = page.getByRole("region", { name: "Radars" }).getByRole("listitem");
  await rows.first().waitFor();
  assert.deepEqual(await rows.allTextContents(), [
    "R3silent 2 h 2 min",
    "R4feed failed: the tracker reports NOGO",
    "R5feed failed: cause 99",
    "R6never heard",
    "R2off duty, silent 1 d 1 h",
  ]);
  await searchFor(page, "R6");
  await page.getByRole("region", { name: "Radar", exact: true }).getByText("unknown").waitFor();
});

void test("a track shows the age of its observation, and marks its silent sources", async (t) => {
  const radars = Array.from({ length: 12 }, (_, id) =>
    buildRadar(id, { age_cycles: id > 0 ? 9 : 0 }),
  );
  const sources = radars.map(({ id }): [number, number, number] => [id, 1, 5]);
  const tracks = [buildTrack("63", { sources, observation_age_s: 25 })];
  const { page } = await openConsole(t, { radars, tracks });
  await page.getByRole("button", { name: "Pause" }).click();
  await waitForHeadline(page, "REPLAY");
  await searchFor(page, "Track 63");
  const panel = page.getByRole("region", { name: "Track" });
  await panel.getByText(`${formatTime((await readShownTime(page)) - 25)}, 25 s ago`).waitFor();
  await panel.getByText("one radar only; 11 not watching").waitFor();
  assert.equal(await panel.getByText("silent 9 s").count(), 11);
});

void test("the age of an observation counts on while the feed is lost", async (t) => {
  const { page, network } = await openConsole(t);
  await searchFor(page, "63");
  for (const replica of network.replicas) replica.isHung = true;
  await page.getByText("Everything shown is as of").waitFor();
  const panel = page.getByRole("region", { name: "Track" });
  await waitUntil(async () => Number(/(\d+) s ago/.exec(await panel.innerText())?.[1]) >= 5);
});

void test("search does not take 63.0 for track 63", async (t) => {
  const { page } = await openConsole(t);
  await searchFor(page, "63.0");
  await page.getByText("Not an ID").waitFor();
  assert.equal(await page.getByRole("region", { name: "Track" }).count(), 0);
});

void test("the ruler warns of a stale track, and has no reading once it has ended", async (t) => {
  const { page, network } = await openConsole(t);
  await searchFor(page, "63");
  await page.keyboard.press("m");
  await waitForRedraw(page);
  await page.mouse.click(...(await locateInChart(page)));
  await page.mouse.click(...(await locateInChart(page, -150)));
  const panel = page.getByRole("region", { name: "Ruler" });
  await panel.getByText("270°T").waitFor();
  await panel.getByText("Track 63", { exact: true }).waitFor();
  await waitUntil(async () => (await countPixels(page, COLOR.ruler)) > 0);
  network.content.tracks = [buildTrack("63", { age_cycles: 2, observation_age_s: 4 })];
  await panel.getByText("Track 63 is stale, last observed 4 s ago").waitFor();
  Object.assign(network.content, { tracks: [], ended: [{ id: "63", reason: "lost" }] });
  await panel.getByText(/^Lost by/).waitFor();
  assert.doesNotMatch(await panel.innerText(), /°T|NM/);
  await waitForHeadline(page, "GLOBAL");
  await waitUntil(async () => (await countPixels(page, COLOR.ruler)) === 0);
});

void test("the speed filter takes a decimal as it is typed", async (t) => {
  // On these courses, the components of each speed are whole steps of the encoding.
  const coursesDeg = [81, 87.3, 87.4];
  const tracks = [12.4, 12.46, 13].map((knots, index) =>
    buildTrack(String(index + 1), {
      speed_mps: knots * MPS_PER_KNOT,
      course_deg: coursesDeg[index],
    }),
  );
  const { page } = await openConsole(t, { tracks });
  const field = page.getByLabel("Speed");
  for (const text of ["12.5", "12,5"]) {
    await field.pressSequentially(text);
    assert.equal(await field.inputValue(), text);
    await page.getByRole("button", { name: "1 hidden" }).click();
    await waitUntil(async () => (await field.inputValue()) === "");
  }
  await field.fill("-4");
  await page.getByText("Not applied").waitFor();
});

void test("the cursor's position follows a zoom by keyboard", async (t) => {
  const { page } = await openConsole(t);
  const cursor = page.getByLabel("Cursor");
  const [x, y] = await locateInChart(page, 200, 100);
  await page.mouse.move(x, y);
  const before = await waitUntil(() => cursor.innerText());
  await page.keyboard.press("+");
  await waitForRedraw(page);
  const after = await cursor.innerText();
  assert.notEqual(after, before);
  await page.mouse.move(x + 9, y);
  await page.mouse.move(x, y);
  await waitForRedraw(page);
  assert.equal(await cursor.innerText(), after);
});

void test("a double click zooms, and changes neither the selection nor the ruler", async (t) => {
  const { page } = await openConsole(t);
  const cursor = page.getByLabel("Cursor");
  await searchFor(page, "63");
  const [pivot, probe] = [await locateInChart(page, -200), await locateInChart(page, 100, 100)];
  const zoomByDoubleClick = async () => {
    await page.mouse.move(...probe);
    await waitForRedraw(page);
    const before = await cursor.innerText();
    await page.mouse.dblclick(...pivot);
    await page.mouse.move(...probe);
    await waitForRedraw(page);
    await waitUntil(async () => (await cursor.innerText()) !== before);
  };
  await zoomByDoubleClick();
  assert.equal(await page.getByRole("heading", { name: "Track 63" }).count(), 1);
  await page.keyboard.press("m");
  for (const offsetY of [-100, 100])
    await page.mouse.click(...(await locateInChart(page, 0, offsetY)));
  const ruler = page.getByRole("region", { name: "Ruler" });
  await ruler.getByText("Range").waitFor();
  const reading = await ruler.innerText();
  await zoomByDoubleClick();
  assert.equal(await ruler.innerText(), reading);
});

void test("the banner follows the network's clock ahead and back", async (t) => {
  const { page, network } = await openConsole(t);
  assert.ok(Math.abs((await readShownTime(page)) - network.getTime()) < 600);
  network.shiftClock(7200 + 1800);
  const warning = page.getByText(/clock is 2 h \d+ min ahead/);
  await warning.waitFor();
  network.shiftClock(-7200 - 1800);
  await warning.waitFor({ state: "detached" });
  await waitForHeadline(page, "GLOBAL");
  await waitUntil(async () => parseFloat(await readFigure(page, "age")) < 3);
  assert.ok(Math.abs((await readShownTime(page)) - network.getTime()) < 600);
});
