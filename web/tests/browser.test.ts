/**
 * Drives the console in headless Chromium against `trackmesh up`, through the faults of
 * scenario.toml. TRACKMESH names the binary and CHROMIUM the browser.
 */

import assert from "node:assert/strict";
import { before, test } from "node:test";

import type { Page } from "playwright-core";

import type { NodeStatus, Picture } from "../src/api";
import { COLOR } from "../src/chart/paint";
import { fetchJson } from "../src/request";
import { formatDateTime } from "../src/units";
import {
  countPixels,
  openPage,
  readFigure,
  readShownTime,
  searchFor,
  TIMEOUT_MS,
  typeTime,
  waitForHeadline,
  waitUntil,
} from "./support/browser";
import { startLauncher } from "./support/launcher";

const PARTITION_ROOT_INDEX = 2;

const launcher = startLauncher("tests/scenario.toml");

function countTrackPixels(page: Page): Promise<number> {
  return countPixels(page, COLOR.surface);
}

let rootUrls: string[];
let leaderUrl: string;
let page: Page;

before(async () => {
  rootUrls = (await launcher.waitForNodes("root")).map(({ api }) => api);
  leaderUrl = await waitUntil(async () => {
    const fetchStatus = (url: string) =>
      fetchJson<NodeStatus>({ urls: [url], token: "" }, "/v1/status", TIMEOUT_MS);
    const statuses = await Promise.all(rootUrls.map(fetchStatus));
    return rootUrls.find((_, index) => statuses[index].replica?.state === "leader");
  });
  page = await openPage(`${leaderUrl}/?webgl`);
});

void test("the page fails over when the leader that serves it dies", async () => {
  await waitForHeadline(page, "GLOBAL");
  await page.getByText(`From ${new URL(leaderUrl).host}`).waitFor();
  await page.getByText(/Killed .*leader/).waitFor();
  await page.getByText(`From ${new URL(leaderUrl).host}`).waitFor({ state: "detached" });
  const time = await readShownTime(page);
  await waitUntil(async () => (await readShownTime(page)) > time);
  await waitForHeadline(page, "GLOBAL");
  assert.equal(await readFigure(page, "radars"), "12 / 12");
});

void test("a partition shows as PARTIAL on one side and as silent radars on the other", async () => {
  const pinnedPage = await openPage(`${rootUrls[PARTITION_ROOT_INDEX]}/?pinned`, {
    hasWebGl: false,
  });
  await waitForHeadline(pinnedPage, "PARTIAL");
  await waitUntil(async () => (await readFigure(page, "radars")) === "8 / 12");
  await waitForHeadline(page, "GLOBAL");
  await page
    .getByRole("region", { name: "Network" })
    .getByText(/^R\d+silent/)
    .first()
    .waitFor();
  assert.ok(Number(await readFigure(page, "stale")) >= 10);
  await waitForHeadline(pinnedPage, "GLOBAL");
  await waitUntil(async () => (await readFigure(page, "radars")) === "12 / 12");
  assert.equal(await pinnedPage.locator("[data-renderer]").getAttribute("data-renderer"), "canvas");
  // The narration switched on the network layer, which dims the tracks.
  await pinnedPage.keyboard.press("n");
  await waitUntil(async () => (await countTrackPixels(pinnedPage)) > 500);
  await pinnedPage.close();
});

void test("a frozen feed is announced, and the page recovers", async () => {
  await waitForHeadline(page, "FEED LOST");
  await waitForHeadline(page, "GLOBAL");
});

void test("tracks are drawn with WebGL, and the filter hides them", async () => {
  await page.keyboard.press("n");
  await page.locator("[data-renderer=webgl]").waitFor();
  await waitUntil(async () => (await countTrackPixels(page)) > 500);
  assert.ok((await countPixels(page, COLOR.land)) > 500);
  await page.getByRole("button", { name: "Surface" }).click();
  await waitUntil(async () => (await countTrackPixels(page)) === 0);
  await page.getByRole("button", { name: /hidden/ }).click();
  await waitUntil(async () => (await countTrackPixels(page)) > 500);
});

void test("a track is found by ID and by a click, with its sources and trail", async () => {
  const { tracks } = await fetchJson<Picture>(
    { urls: rootUrls, token: "" },
    "/v1/picture",
    TIMEOUT_MS,
  );
  const track = tracks.find(({ domain, sources }) => domain === "surface" && sources.length > 2);
  assert.ok(track);
  await searchFor(page, "<b>1</b>");
  await page.getByText("Not an ID").waitFor();
  await searchFor(page, "999999999");
  await page.getByText("Not in this picture").waitFor();
  await searchFor(page, track.id);
  const panel = page.getByRole("region", { name: "Track" });
  await panel.getByText(/confirmed by \d+ radars/).waitFor();
  await panel.getByText(/^\d+ min/).waitFor();
  await page.keyboard.press("Escape");
  await panel.waitFor({ state: "detached" });
  await page.locator(".chart").click();
  await panel.getByRole("heading", { name: `Track ${track.id}` }).waitFor();
});

void test("the slider replays saved cycles, and Live returns", async () => {
  await waitForHeadline(page, "GLOBAL");
  const liveTime = await readShownTime(page);
  await page.getByRole("slider").fill("12");
  await waitForHeadline(page, "REPLAY");
  await waitUntil(async () => (await readShownTime(page)) < liveTime - 30);
  const replayTime = await readShownTime(page);
  await page.getByRole("button", { name: "1×" }).click();
  await waitUntil(async () => (await readShownTime(page)) > replayTime);
  await typeTime(page, formatDateTime(liveTime));
  await waitUntil(async () => (await readShownTime(page)) === liveTime);
  await page.getByRole("button", { name: "Live" }).click();
  await waitForHeadline(page, "GLOBAL");
  assert.ok((await readShownTime(page)) >= liveTime);
});
