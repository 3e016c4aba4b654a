/**
 * Drives the console in headless Chromium against `trackmesh up`, through the faults of
 * scenario.toml. TRACKMESH names the binary and CHROMIUM the browser.
 */

import assert from "node:assert/strict";
import { before, test } from "node:test";

import type { Page } from "playwright-core";

import type { NodeStatus, Picture, Settings } from "../src/api";
import { COLOR } from "../src/chart/paint";
import { fetchJson } from "../src/request";
import { formatDateTime } from "../src/units";
import {
  countPixels,
  openPage,
  readShownTime,
  searchFor,
  TIMEOUT_MS,
  typeTime,
  waitForHeadline,
  waitUntil,
} from "./support/browser";
import { startLauncher } from "./support/launcher";
import { recordPageStates, type StateFinder } from "./support/page-states";

const PARTITION_ROOT_INDEX = 2;

const launcher = startLauncher("tests/scenario.toml");

function countTrackPixels(page: Page): Promise<number> {
  return countPixels(page, COLOR.surface);
}

let rootUrls: string[];
let leaderUrl: string;
let page: Page;
let pinnedPage: Page;
let findState: StateFinder;
let findPinnedState: StateFinder;

function fetchPath<T>(urls: string[], path: string): Promise<T> {
  return fetchJson<T>({ urls, token: "" }, path, TIMEOUT_MS);
}

async function findLeaderUrl(): Promise<string | undefined> {
  const statuses = await Promise.all(
    rootUrls.map((url) => fetchPath<NodeStatus>([url], "/v1/status")),
  );
  return rootUrls.find((_, index) => statuses[index].replica?.state === "leader");
}

/** An unpinned page takes the node that delivers first, which need not be the one that served it. */
async function followLeader() {
  await page.goto(`${leaderUrl}/?webgl&pinned`);
  findState = await recordPageStates(page);
  await waitForHeadline(page, "GLOBAL");
  await page.getByLabel("This node only").dispatchEvent("click");
}

before(async () => {
  rootUrls = (await launcher.waitForNodes("root")).map(({ api }) => api);
  leaderUrl = await waitUntil(findLeaderUrl);
  page = await openPage("about:blank");
  await followLeader();
  pinnedPage = await openPage(`${rootUrls[PARTITION_ROOT_INDEX]}/?pinned`, { hasWebGl: false });
  findPinnedState = await recordPageStates(pinnedPage);
  // A loaded host can elect another leader before the first fault, and the page then moves to it.
  await waitUntil(async () => {
    const url = await findLeaderUrl().catch(() => undefined);
    if ((await fetchPath<Settings>(rootUrls, "/v1/console")).narration) return true;
    if (!url || url === leaderUrl) return false;
    leaderUrl = url;
    await followLeader();
    return false;
  });
});

void test("the page fails over when the leader that serves it dies", async () => {
  const leaderSource = `From ${new URL(leaderUrl).host}`;
  const served = await findState(
    ({ headline, source }) => headline === "GLOBAL" && source === leaderSource,
  );
  const killed = await findState(({ narration }) => /Killed .*leader/.test(narration), served);
  const moved = await findState(({ source }) => source !== leaderSource, killed);
  const next = await findState(
    ({ headline, time }) => headline === "GLOBAL" && time > moved.time,
    moved,
  );
  assert.equal(next.radars, "12 / 12");
});

void test("a partition shows as PARTIAL on one side and as silent radars on the other", async () => {
  const [cut, pinnedCut] = await Promise.all(
    [findState, findPinnedState].map((find) =>
      find(({ narration }) => narration.includes("Cut off")),
    ),
  );
  const partial = await findPinnedState(({ headline }) => headline === "PARTIAL", pinnedCut);
  const silent = await findState(
    ({ headline, radars, problem }) =>
      headline === "GLOBAL" && radars === "8 / 12" && /R\d+silent/.test(problem),
    cut,
  );
  assert.ok(Number(silent.stale) >= 10, silent.stale);
  await findPinnedState(({ headline }) => headline === "GLOBAL", partial);
  await findState(({ radars }) => radars === "12 / 12", silent);
  assert.equal(await pinnedPage.locator("[data-renderer]").getAttribute("data-renderer"), "canvas");
  // The narration switched on the network layer, which dims the tracks.
  await pinnedPage.keyboard.press("n");
  await waitUntil(async () => (await countTrackPixels(pinnedPage)) > 500);
  await pinnedPage.close();
});

void test("a frozen feed is announced, and the page recovers", async () => {
  const healed = await findState(({ narration }) => narration.includes("Reconnected"));
  const frozen = await findState(({ headline }) => headline === "FEED LOST", healed);
  // The later tests start only after the last fault has ended.
  await findState(
    ({ headline, narration }) => headline === "GLOBAL" && narration.includes("Resumed"),
    frozen,
  );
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
  const { tracks } = await fetchPath<Picture>(rootUrls, "/v1/picture");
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

void test("the past is searched by position and by MMSI, and a result replays its track", async () => {
  const { tracks } = await fetchPath<Picture>(rootUrls, "/v1/picture");
  const track = tracks.find(({ identity }) => identity?.transponder === "confirmed");
  assert.ok(track?.identity?.mmsi);
  await page.getByRole("button", { name: "Past", exact: true }).click();
  const panel = page.getByRole("region", { name: "Past" });
  const search = async (subject: string) => {
    await panel.getByLabel("Position or MMSI").fill(subject);
    await panel.getByRole("button", { name: "Search" }).click();
  };
  await search("<b>1</b>");
  await panel.getByText("Not a position").waitFor();
  await search(`MMSI ${track.identity.mmsi}`);
  const row = panel.getByRole("button", { name: track.identity.mmsi }).last();
  await row.waitFor();
  await search("-43.5, 100");
  await panel.getByText("Tracks found: 0").waitFor();
  await panel.getByLabel("Radius").fill("0,1");
  await search(`${track.lat}, ${track.lon}`);
  await row.click();
  await waitForHeadline(page, "REPLAY");
  await page.getByRole("heading", { name: `Track ${track.id}` }).waitFor();
});
