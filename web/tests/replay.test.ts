/** Replay and the return to live, in a browser against mock replicas. */

import assert from "node:assert/strict";
import { test } from "node:test";

import type { Page } from "playwright-core";

import { COLOR } from "../src/chart/paint";
import { formatDateTime, formatTime } from "../src/units";
import {
  countPixels,
  readFigure,
  readShownTime,
  searchFor,
  typeTime,
  waitForHeadline,
  waitUntil,
} from "./support/browser";
import { openConsole } from "./support/mock-network";
import { buildTrack } from "./support/pictures";

async function waitForReplayOf(page: Page, time: number) {
  await waitUntil(async () => (await readShownTime(page)) === time);
  await waitForHeadline(page, "REPLAY");
}

void test("replay passes the moment at which the first replica was cut off", async (t) => {
  const { page, network } = await openConsole(t);
  const cutTime = (network.replicas[0].cutTime = network.getTime() - 600);
  await typeTime(page, formatDateTime(cutTime - 2));
  await waitForReplayOf(page, cutTime - 2);
  await page.getByRole("button", { name: "20×" }).click();
  await waitUntil(async () => (await readShownTime(page)) > cutTime + 30);
  await typeTime(page, formatDateTime(cutTime + 500));
  await waitForReplayOf(page, cutTime + 500);
  const slider = page.getByRole("slider");
  assert.ok(network.firstTime + Number(await slider.getAttribute("max")) >= cutTime + 600);
});

void test("replay crosses a gap that no majority confirms", async (t) => {
  const { page, network } = await openConsole(t);
  for (const replica of network.replicas) replica.cutTime = network.getTime();
  await typeTime(page, formatDateTime(network.gap.last - 30));
  await waitForHeadline(page, "NO REPLAY");
  await page.getByRole("button", { name: "20×" }).click();
  await waitForHeadline(page, "REPLAY");
  assert.ok((await readShownTime(page)) > network.gap.last);
});

void test("replay uses the third replica while two hang, and asks it first", async (t) => {
  const { page, network } = await openConsole(t);
  network.replicas[0].isHung = network.replicas[1].isHung = true;
  await typeTime(page, formatDateTime(network.firstTime + 100));
  await waitForReplayOf(page, network.firstTime + 100);
  const nextRequest = page.waitForRequest(`**/v1/timeline/${network.firstTime + 70}`);
  await page.getByRole("button", { name: "−30 s" }).click();
  assert.equal(new URL((await nextRequest).url()).origin, network.replicas[2].url);
  await waitForReplayOf(page, network.firstTime + 70);
});

void test("a time without a picture shows no tracks and no coverage, and says why", async (t) => {
  const { page, network } = await openConsole(t);
  const { gap, firstTime, skippedTime } = network;
  const notice = page.getByRole("region", { name: "No picture" });
  const cases: [number, string][] = [
    [firstTime - 1, "The archive begins later"],
    [network.getTime() + 86_400, "The archive ends earlier"],
    [skippedTime, "None was saved in this gap of 7 s"],
    [gap.first + 5, "None was saved in this gap of 10 min"],
  ];
  for (const [time, reason] of cases) {
    await typeTime(page, formatDateTime(firstTime));
    await waitUntil(async () => (await countPixels(page, COLOR.surface)) > 0);
    await typeTime(page, formatDateTime(time));
    await notice.getByText(formatDateTime(time)).first().waitFor();
    await notice.getByText(reason).waitFor();
    await waitForHeadline(page, "NO REPLAY");
    await waitUntil(async () => (await countPixels(page, COLOR.surface)) === 0);
    assert.ok((await countPixels(page, COLOR.hatch)) > 10_000);
    assert.equal(await page.locator("[data-figure=tracks]").count(), 0);
  }
  await notice.getByRole("button", { name: "Next" }).click();
  await waitForReplayOf(page, gap.last + 1);
});

void test("the slider marks a gap where its thumb finds it", async (t) => {
  const { page, network } = await openConsole(t);
  const mark = page.getByRole("img", { name: `Gap from ${formatDateTime(network.gap.first)}` });
  const box = await mark.boundingBox();
  assert.ok(box);
  for (const [x, headline] of [
    [box.x + 3, "NO REPLAY"],
    [box.x + box.width + 20, "REPLAY"],
    [box.x + box.width - 3, "NO REPLAY"],
    [box.x - 3, "REPLAY"],
  ] as const) {
    await page.mouse.click(x, box.y + box.height / 2);
    await waitForHeadline(page, headline);
  }
});

void test("replay says that no replica answers, and recovers by itself", async (t) => {
  const { page, network } = await openConsole(t);
  for (const replica of network.replicas) replica.isHung = true;
  await typeTime(page, formatDateTime(network.firstTime));
  await page.getByText("No replica that can tell is answering").waitFor();
  network.replicas[1].isHung = false;
  await waitForReplayOf(page, network.firstTime);
});

void test("replay asks for a token that the live picture did not need", async (t) => {
  const { page, network } = await openConsole(t);
  for (const replica of network.replicas) replica.historyToken = "shore-token";
  await typeTime(page, formatDateTime(network.firstTime));
  await page.getByLabel("API token").fill("shore-token");
  await page.keyboard.press("Enter");
  await waitForReplayOf(page, network.firstTime);
});

void test("Live during an outage shows the last live picture, grey and with its age", async (t) => {
  const { page, network } = await openConsole(t);
  const liveTime = await readShownTime(page);
  await typeTime(page, formatDateTime(liveTime - 120));
  await waitForReplayOf(page, liveTime - 120);
  for (const replica of network.replicas) replica.isHung = true;
  await page.getByRole("button", { name: "Live" }).click();
  await waitForHeadline(page, "FEED LOST");
  assert.ok((await readShownTime(page)) >= liveTime);
  assert.doesNotMatch(await readFigure(page, "age"), /^0/);
  assert.equal(await countPixels(page, COLOR.surface), 0);
  network.replicas[2].isHung = false;
  await waitForHeadline(page, "GLOBAL");
});

void test("the time field stays live on focus, and takes the banner's text", async (t) => {
  const { page } = await openConsole(t);
  const time = await readShownTime(page);
  await page.getByLabel("Time in UTC").click();
  await waitUntil(async () => (await readShownTime(page)) > time + 1);
  await typeTime(page, "2027-02-30 08:00");
  await page.getByText("Type a time such as").waitFor();
  assert.equal(
    await page.getByRole("button", { name: "Live" }).getAttribute("aria-pressed"),
    "true",
  );
  await typeTime(page, formatTime(time));
  await waitForReplayOf(page, time);
});

void test("a jump does not move the selection to a track with a reused number", async (t) => {
  const { page, network } = await openConsole(t, {
    tracks: [buildTrack("63", { sources: [[17, 1, 7]] })],
  });
  await page.getByRole("button", { name: "Pause" }).click();
  await waitForHeadline(page, "REPLAY");
  await searchFor(page, "63");
  network.content.tracks = [buildTrack("5", { sources: [[17, 1, 7]] })];
  await typeTime(page, formatDateTime(network.firstTime));
  await page.getByRole("region", { name: "Track" }).getByText("Not in this picture").waitFor();
});
