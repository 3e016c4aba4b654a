/**
 * Drives the console in headless Chromium against `trackmesh up`, through the faults of
 * scenario.toml. TRACKMESH names the binary and CHROMIUM the browser.
 */

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { chromium, type Page } from "playwright-core";

import { fetchJson, type NodeStatus, type Picture } from "../src/api";

const TIMEOUT_MS = 60_000;
const PARTITION_ROOT_INDEX = 2;

const runDirectory = mkdtempSync(join(tmpdir(), "trackmesh-console-"));
const launcher = spawn(
  process.env.TRACKMESH ?? "../target/debug/trackmesh",
  ["up", "tests/scenario.toml", "--forever", "--out", join(runDirectory, "run")],
  { stdio: ["ignore", "ignore", "inherit"] },
);
const launcherExit = once(launcher, "exit");
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"]).toString().trim(),
  args: ["--disable-quic", "--disable-background-networking", "--enable-unsafe-swiftshader"],
});
const pageErrors: string[] = [];

after(async () => {
  launcher.kill("SIGINT");
  await Promise.all([launcherExit, browser.close()]);
  rmSync(runDirectory, { recursive: true });
});

/** Repeats `attempt` until it neither throws nor returns a falsy value. */
async function waitUntil<T>(attempt: () => T | undefined | Promise<T | undefined>): Promise<T> {
  let cause: unknown;
  for (const start = Date.now(); Date.now() - start < TIMEOUT_MS; await setTimeout(200)) {
    try {
      const result = await attempt();
      if (result) return result;
    } catch (error) {
      cause = error;
    }
  }
  throw new Error(`timeout after ${TIMEOUT_MS} ms: ${attempt.toString()}`, { cause });
}

async function openPage(url: string, hasWebGl = true): Promise<Page> {
  const page = await browser.newPage({ viewport: { width: 1280, height: 640 } });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => pageErrors.push(error.message));
  page.on("request", (request) => {
    if (!/^(data:|http:\/\/127\.)/.test(request.url())) pageErrors.push(`loads ${request.url()}`);
  });
  if (!hasWebGl) {
    await page.addInitScript(`{
      const { getContext } = HTMLCanvasElement.prototype;
      HTMLCanvasElement.prototype.getContext = function (type) {
        return type === "2d" ? getContext.call(this, type) : null;
      };
    }`);
  }
  await page.goto(url);
  return page;
}

function waitForHeadline(page: Page, headline: string) {
  return page.getByRole("heading", { name: headline, exact: true }).waitFor();
}

async function readFigure(page: Page, name: string): Promise<string> {
  return page.locator(`[data-figure=${name}] dd`).innerText();
}

async function readCycle(page: Page): Promise<number> {
  return Number((await page.locator("[data-figure=cycle] dt").innerText()).split(" ")[1]);
}

/** Counts the pixels of a screenshot of the chart that have the colour of a surface track. */
async function countTrackPixels(page: Page): Promise<number> {
  const screenshot = await page.locator(".chart").screenshot();
  return page.evaluate(
    async (bytes) => {
      const image = await createImageBitmap(new Blob([new Uint8Array(bytes)]));
      const context = new OffscreenCanvas(image.width, image.height).getContext("2d");
      context?.drawImage(image, 0, 0);
      const pixels = context?.getImageData(0, 0, image.width, image.height).data.buffer;
      return new Uint32Array(pixels ?? new ArrayBuffer(0)).filter((pixel) => pixel === 0xffadd93f)
        .length;
    },
    [...screenshot],
  );
}

let rootUrls: string[];
let leaderUrl: string;
let page: Page;

before(async () => {
  rootUrls = await waitUntil(() => {
    const text = readFileSync(join(runDirectory, "run/nodes.json"), "utf8");
    const { nodes } = JSON.parse(text) as { nodes: { role: string; api: string }[] };
    return nodes.filter((node) => node.role === "root").map((node) => node.api);
  });
  leaderUrl = await waitUntil(async () => {
    const fetchStatus = (url: string) => fetchJson<NodeStatus>([url], "/v1/status", "", TIMEOUT_MS);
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
  const cycle = await readCycle(page);
  await waitUntil(async () => (await readCycle(page)) > cycle);
  await waitForHeadline(page, "GLOBAL");
  assert.equal(await readFigure(page, "radars"), "12 / 12");
});

void test("a partition shows as PARTIAL on one side and as silent radars on the other", async () => {
  const pinnedPage = await openPage(`${rootUrls[PARTITION_ROOT_INDEX]}/?pinned`, false);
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
  assert.equal(await page.locator("[data-renderer]").getAttribute("data-renderer"), "webgl");
  await waitUntil(async () => (await countTrackPixels(page)) > 500);
  await page.getByRole("button", { name: "Surface" }).click();
  await waitUntil(async () => (await countTrackPixels(page)) === 0);
  await page.getByRole("button", { name: /hidden/ }).click();
  await waitUntil(async () => (await countTrackPixels(page)) > 500);
});

void test("a track is found by ID and by a click, with its sources and trail", async () => {
  const { tracks } = await fetchJson<Picture>(rootUrls, "/v1/picture", "", TIMEOUT_MS);
  const track = tracks.find(({ domain, sources }) => domain === "surface" && sources.length > 2);
  assert.ok(track);
  await page.getByRole("searchbox").fill("<b>1</b>");
  await page.keyboard.press("Enter");
  await page.getByText("Not in this picture").waitFor();
  await page.getByRole("searchbox").fill(track.id);
  await page.keyboard.press("Enter");
  const panel = page.getByRole("region", { name: "Track" });
  await panel.getByText(/confirmed by \d+ radars/).waitFor();
  await panel.getByText(/^\d+ min/).waitFor();
  await page.keyboard.press("Escape");
  await panel.waitFor({ state: "detached" });
  await page.locator(".chart").click();
  await panel.getByRole("heading", { name: `Track ${track.id}` }).waitFor();
});

void test("the slider replays saved cycles, and Live returns", async () => {
  const liveCycle = await readCycle(page);
  await page.getByRole("slider").fill("12");
  await waitForHeadline(page, "REPLAY");
  await waitUntil(async () => (await readCycle(page)) < liveCycle - 30);
  const replayCycle = await readCycle(page);
  await page.getByRole("button", { name: "1×" }).click();
  await waitUntil(async () => (await readCycle(page)) > replayCycle);
  const time = new Date((liveCycle - 3) * 1000).toISOString().slice(0, 19).replace("T", " ");
  await page.getByLabel("Time in UTC").fill(time);
  await page.keyboard.press("Enter");
  await page.getByText(new RegExp(`Cycle ${liveCycle - 3}|none was saved`)).waitFor();
  await page.getByRole("button", { name: "Live" }).click();
  await waitForHeadline(page, "GLOBAL");
  assert.ok((await readCycle(page)) >= liveCycle);
});

void test("the page raised no error and loaded nothing from outside", () => {
  assert.deepEqual(pageErrors, []);
});
