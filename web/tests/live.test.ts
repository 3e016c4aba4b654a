/** The failover of the live feed and of single requests, on virtual time. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";

import type { Picture } from "../src/api";
import { LiveFeed } from "../src/feed/live";
import { renewSubscription } from "../src/feed/subscriptions";
import { NO_ANNOTATIONS } from "../src/marks/api";
import { requestAny } from "../src/request";
import { encodeFrame, HEARTBEAT_FRAME } from "./support/encoder";
import { buildPicture, buildZone } from "./support/pictures";

const STEP_MS = 50;
const URLS = ["http://first", "http://second", "http://third"];

/** Returns a function that advances the timers and `performance.now()`, and calls `onStep`. */
function startVirtualTime(context: TestContext, onStep?: (nowMs: number) => void) {
  let nowMs = 0;
  context.mock.timers.enable({ apis: ["setInterval", "setTimeout"] });
  context.mock.method(performance, "now", () => nowMs);
  return async (durationMs: number) => {
    for (const endMs = nowMs + durationMs; nowMs < endMs;) {
      nowMs += STEP_MS;
      context.mock.timers.tick(STEP_MS);
      await setImmediate();
      onStep?.(nowMs);
      await setImmediate();
    }
  };
}

type PictureSource = (url: string, time: number) => Picture | undefined;

/** Mocks nodes that serve `servePicture(url, time)`, and hang where it is undefined. */
function startNodes(context: TestContext, servePicture: PictureSource) {
  const streams = new Set<{ url: URL; controller: ReadableStreamDefaultController }>();
  context.mock.method(globalThis, "fetch", (url: string, { signal }: { signal: AbortSignal }) => {
    const start = (controller: ReadableStreamDefaultController) => {
      const stream = { url: new URL(url), controller };
      streams.add(stream);
      signal.addEventListener("abort", () => streams.delete(stream));
    };
    return Promise.resolve(new Response(new ReadableStream({ start })));
  });
  return startVirtualTime(context, (nowMs) => {
    for (const { url, controller } of streams) {
      const picture = servePicture(url.origin, Math.floor(nowMs / 1000));
      if (!picture) continue;
      const isSelected =
        picture.cycle > Number(url.searchParams.get("cursor")) &&
        (picture.scope === "global" || url.searchParams.get("scope") === "any");
      if (isSelected) url.searchParams.set("cursor", String(picture.cycle));
      controller.enqueue(isSelected ? encodeFrame(picture) : HEARTBEAT_FRAME);
    }
  });
}

function startFeed(context: TestContext, servePicture: PictureSource) {
  const advanceTime = startNodes(context, servePicture);
  const deliveries: (Picture & { url: string; atMs: number })[] = [];
  const feed = new LiveFeed({ urls: URLS, token: "" }, ({ picture, url }) =>
    deliveries.push({ ...picture, url, atMs: performance.now() }),
  );
  context.after(() => feed.stop());
  return { advanceTime, deliveries };
}

for (const survivor of URLS) {
  void test(`with the other two hung, the picture of ${survivor} comes within 2 s`, async (t) => {
    const { advanceTime, deliveries } = startFeed(t, (url, time) => {
      if (time < 5) return buildPicture(time);
      return url === survivor ? buildPicture(time, { scope: "partial" }) : undefined;
    });
    await advanceTime(20_000);
    const partials = deliveries.filter(({ scope }) => scope === "partial");
    assert.ok(partials[0].atMs - 5000 <= 2000, `first partial picture at ${partials[0].atMs} ms`);
    assert.equal(partials.length, 21 - partials[0].time);
  });
}

void test("a global picture replaces partial ones whose clock is ahead", async (t) => {
  const { advanceTime, deliveries } = startFeed(t, (url, time) => {
    if (url === URLS[0]) return buildPicture(time + 3600, { scope: "partial" });
    return time < 5 ? undefined : buildPicture(time);
  });
  await advanceTime(10_000);
  const times = deliveries.filter(({ atMs }) => atMs > 5500).map(({ time }) => time);
  assert.deepEqual(times, [6, 7, 8, 9, 10]);
});

void test("the feed continues on a network whose cycles start lower", async (t) => {
  const { advanceTime, deliveries } = startFeed(t, (_, time) =>
    buildPicture(time, time < 5 ? {} : { cycle: time }),
  );
  await advanceTime(15_000);
  assert.equal(deliveries.at(-1)?.cycle, 15);
});

void test("the feed follows its node into a new epoch without a gap", async (t) => {
  const { advanceTime, deliveries } = startFeed(t, (_, time) =>
    buildPicture(time, time < 5 ? {} : { epoch: "00000000000000cd" }),
  );
  await advanceTime(10_000);
  const times = deliveries.filter(({ epoch }) => epoch.endsWith("cd")).map(({ time }) => time);
  assert.deepEqual(times, [5, 6, 7, 8, 9, 10]);
});

void test("partial pictures of several nodes do not alternate", async (t) => {
  const { advanceTime, deliveries } = startFeed(t, (url, time) =>
    url === URLS[0] ? undefined : buildPicture(time, { scope: "partial" }),
  );
  await advanceTime(10_000);
  assert.equal(new Set(deliveries.map(({ url }) => url)).size, 1);
});

void test("a tab that changes its feed during a partition keeps its annotations", async (t) => {
  const annotations = { ...NO_ANNOTATIONS, revision: 1, zones: [buildZone()] };
  const advanceTime = startNodes(t, (_, time) =>
    buildPicture(time, time < 3 ? { annotations } : { scope: "partial" }),
  );
  for (const tabId of [1, 2])
    renewSubscription(tabId, [{ urls: URLS, token: "" }], () => undefined);
  await advanceTime(6000);
  // Tab 2 starts a new feed, and tab 1 joins that of tab 3, which has had no global picture.
  renewSubscription(3, [{ urls: [URLS[1]], token: "" }], () => undefined);
  const zoneCounts: Record<number, number> = {};
  for (const tabId of [2, 1])
    renewSubscription(tabId, [{ urls: [URLS[tabId]], token: "" }], ({ frame }) => {
      zoneCounts[tabId] = frame.annotations.zones.length;
    });
  await advanceTime(2000);
  assert.deepEqual(zoneCounts, { 1: 1, 2: 1 });
});

void test("a request passes two hung nodes within half a second", async (t) => {
  const advanceTime = startVirtualTime(t);
  let answer: string | undefined;
  const request = (url: string) =>
    url === URLS[2] ? Promise.resolve(url) : new Promise<string>(() => undefined);
  void requestAny(URLS, 5000, request).then((url) => (answer = url));
  await advanceTime(500);
  assert.equal(answer, URLS[2]);
});
