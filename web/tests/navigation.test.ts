/** The URL, search and the camera, in a browser against mock replicas. */

import assert from "node:assert/strict";
import { test } from "node:test";

import type { Page } from "playwright-core";

import { COLOR } from "../src/chart/paint";
import { formatDate, formatTime } from "../src/units";
import {
  countPixels,
  locateInChart,
  readShownTime,
  searchFor,
  waitForHeadline,
  waitForRedraw,
  waitUntil,
} from "./support/browser";
import { openConsole } from "./support/mock-network";
import { buildTrack, encodePartialId } from "./support/pictures";

/** Returns the view that the URL holds. */
function readView(page: Page) {
  const parameters = new URLSearchParams(new URL(page.url()).hash.slice(1));
  const [lat, lon] = (parameters.get("at") ?? "").split(",").map(parseFloat);
  return { lat, lon, scale: Number(parameters.get("scale")) };
}

function waitForCenter(page: Page, lat: number, lon: number) {
  return waitUntil(() => Math.hypot(readView(page).lat - lat, readView(page).lon - lon) < 3e-4);
}

async function readCursorAt(page: Page, offsetX: number, offsetY: number): Promise<string> {
  await page.mouse.move(...(await locateInChart(page, offsetX, offsetY)), { steps: 2 });
  await waitForRedraw(page);
  return page.getByLabel("Cursor").innerText();
}

void test("a reload restores the view, the selection and the filters", async (t) => {
  const tracks = [buildTrack("63", { lat: 63.02, lon: 4.05 }), buildTrack("64")];
  const { page } = await openConsole(t, { tracks });
  await searchFor(page, "63");
  await page.getByRole("button", { name: "Stale" }).click();
  await page.getByLabel("Speed").fill("2,5");
  await page.getByRole("button", { name: "+" }).click();
  await page.getByRole("button", { name: "Vectors" }).click();
  await page.waitForURL(/track=63&hide=stale&speed=2.5&vectors=off$/);
  const [url, position] = [page.url(), await readCursorAt(page, -200, 100)];
  await page.reload();
  await page.getByRole("heading", { name: "Track 63" }).waitFor();
  await page.getByRole("button", { name: "2 hidden" }).waitFor();
  await page.getByRole("button", { name: "Stale", pressed: false }).waitFor();
  await page.getByRole("button", { name: "Vectors", pressed: false }).waitFor();
  assert.equal(await readCursorAt(page, -200, 100), position);
  assert.equal(page.url(), url);
});

void test("a link opens a replay, and unreadable values in it are ignored", async (t) => {
  const { page, network } = await openConsole(t);
  const [{ url }, time] = [network.replicas[1], network.firstTime + 60];
  await page.goto(
    `${url}/#at=63.1,4.2&scale=20&radar=17&time=${formatDate(time)}T${formatTime(time)}`,
  );
  await waitForHeadline(page, "REPLAY");
  await page.getByRole("heading", { name: "Radar 17" }).waitFor();
  assert.equal(await readShownTime(page), time);
  await waitForCenter(page, 63.1, 4.2);
  await page.goto(`${url}/#at=NaN,1e9&scale=-1&track=<b>&time=never&hide=%`);
  await waitForHeadline(page, "GLOBAL");
  await page.waitForURL(`${url}/`);
});

void test("search zooms to a position and marks it, and to a track", async (t) => {
  const { page } = await openConsole(t, { tracks: [buildTrack("58", { lat: 63.05, lon: 3.9 })] });
  await searchFor(page, "63°06′N 004°12′E");
  await waitForCenter(page, 63.1, 4.2);
  assert.ok((await countPixels(page, COLOR.ruler, 40)) > 0);
  await page.keyboard.press("f");
  await page.waitForURL(/\/$/);
  await searchFor(page, "Track 58");
  await waitForCenter(page, 63.05, 3.9);
  assert.equal(readView(page).scale, 10);
});

void test("search finds the survivor of a merge, and the last position of an ended track", async (t) => {
  const { page, network } = await openConsole(t);
  const time = network.getTime() - 100;
  const buildPoint = (id: string) => ({ ...buildTrack(id, { lat: 63.1 }), cycle: 1000, time });
  network.histories.set(70, {
    points: [buildPoint("70"), buildPoint("63")],
    ended: [{ id: "70", reason: "merged", into: "63", time }],
  });
  network.histories.set(71, {
    points: [buildPoint("71")],
    ended: [{ id: "71", reason: "lost", time: time + 1 }],
  });
  await searchFor(page, "70");
  await page.getByRole("heading", { name: "Track 63" }).waitFor();
  await page.getByText("Continues track 70.").waitFor();
  await waitForCenter(page, 63, 4);
  await searchFor(page, "71");
  await waitForCenter(page, 63.1, 4);
  const shownTime = await readShownTime(page);
  await waitUntil(async () => (await readShownTime(page)) > shownTime);
  await page.getByText(`Lost by ${formatTime(time + 1)}`).waitFor();
  await searchFor(page, "72");
  await page.getByText("nor in the hour before it").waitFor();
});

void test("follow mode survives a merge, a zoom and a reload, and a drag ends it", async (t) => {
  const { page, network } = await openConsole(t);
  await searchFor(page, "63");
  await page.getByRole("button", { name: "Follow" }).click();
  network.content.tracks = [buildTrack("60", { lat: 63.01 })];
  network.content.ended = [{ id: "63", reason: "merged", into: "60" }];
  await waitForCenter(page, 63.01, 4);
  await page.mouse.dblclick(...(await locateInChart(page, -200, 100)));
  await waitUntil(() => readView(page).scale < 6 && page.url().endsWith("track=60&follow=on"));
  await page.reload();
  network.content.tracks = [buildTrack("60", { lat: 63.02 })];
  await waitForCenter(page, 63.02, 4);
  await page.mouse.down();
  await page.mouse.move(...(await locateInChart(page, -100, 100)), { steps: 3 });
  await page.mouse.up();
  await page.getByRole("button", { name: "Follow", pressed: false }).waitFor();
  await waitUntil(() => readView(page).lon < 3.995);
});

void test("a partition's ID is shown short, and search takes it unless it is ambiguous", async (t) => {
  const sequences = [56_000_000_048_211n, 56_000_000_048_212n, 56_000_001_048_212n];
  const { page } = await openConsole(t, {
    tracks: sequences.map((n) => buildTrack(encodePartialId(n))),
  });
  await searchFor(page, "P17-048211");
  await page.getByRole("heading", { name: "Track p17-048211" }).waitFor();
  await page.getByText("p17-56000000048211").waitFor();
  await searchFor(page, "p17-048212");
  await page.getByText("p17-56000000048212 or p17-56000001048212").waitFor();
  await searchFor(page, "p17-56000001048212");
  await page.getByRole("heading", { name: "Track p17-048212" }).waitFor();
});

void test("the coverage moves with a drag, and is redrawn where the drag ends", async (t) => {
  const { page, network } = await openConsole(t, { tracks: [] });
  // A land tile, the last poll of a closed network panel and a picture each redraw the coverage.
  // A paused replay on a new page without land has none of them.
  await page.route("**/land/*", () => undefined);
  await page.goto(network.replicas[0].url);
  await waitForHeadline(page, "GLOBAL");
  await page.getByText("Vectors: surface").waitFor();
  await page.getByRole("button", { name: "Pause" }).click();
  await waitForHeadline(page, "REPLAY");
  const canvas = page.locator(".chart > canvas:first-child");
  const pixelCount = await countPixels(page, COLOR.watchedSea, 400);
  await page.mouse.move(...(await locateInChart(page)));
  await page.mouse.down();
  const offsets = await canvas.evaluateHandle((element) => {
    const values: number[] = [];
    const record = () => values.push(Math.round(element.getBoundingClientRect().x));
    new MutationObserver(record).observe(element, { attributes: true });
    return values;
  });
  await page.mouse.move(...(await locateInChart(page, 150)));
  await waitUntil(async () => (await offsets.jsonValue()).at(-1) === 0);
  assert.equal((await offsets.jsonValue())[0], 150);
  assert.ok((await countPixels(page, COLOR.watchedSea, 400)) < 0.8 * pixelCount);
});
