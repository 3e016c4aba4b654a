/** Touch input, and what stays clear of panels and edges, on the screen of a tablet. */

import assert from "node:assert/strict";
import { test } from "node:test";

import type { Page } from "playwright-core";

import type { Source } from "../src/api";
import { LabelSpace } from "../src/chart/label-space";
import { COLOR } from "../src/chart/paint";
import { countPixels, locateInChart, searchFor, waitForRedraw, waitUntil } from "./support/browser";
import { openConsole } from "./support/mock-network";
import { buildTrack } from "./support/pictures";

const TABLET = { isTablet: true };

/** Returns the page coordinates of the pixels with `color` in the canvas above the tracks. */
function listOverlayPixels(page: Page, color: string) {
  return page.locator(".chart > canvas:last-child").evaluate((canvas: HTMLCanvasElement, color) => {
    const { width, height, top } = canvas.getBoundingClientRect();
    const data = canvas.getContext("2d")?.getImageData(0, 0, width, height).data ?? [];
    const rgb = parseInt(color.slice(1), 16);
    const points: { x: number; y: number }[] = [];
    for (let index = 0; index < data.length; index += 4) {
      if (((data[index] << 16) | (data[index + 1] << 8) | data[index + 2]) !== rgb) continue;
      points.push({ x: (index / 4) % width, y: top + Math.floor(index / 4 / width) });
    }
    return points;
  }, color);
}

void test("a tag is clear of the edges and the panel wherever its anchor is", () => {
  const panel = { left: 464, top: 26, right: 756, bottom: 500 };
  for (let x = -100; x < 900; x += 25) {
    for (let y = -100; y < 900; y += 25) {
      const space = new LabelSpace({ width: 768, height: 800 }, [panel]);
      const [left, middle] = space.reserveTag([x, y], 22, 250);
      assert.ok(left > 0 && left + 250 < 768 && middle > 10 && middle < 790, `${x} ${y}`);
      const isClear =
        left + 250 <= panel.left || middle - 10 >= panel.bottom || middle + 10 <= panel.top;
      assert.ok(isClear, `${x} ${y}`);
    }
  }
});

void test("a long press marks its position and keeps the selection", async (t) => {
  const { page } = await openConsole(t, {}, TABLET);
  await searchFor(page, "63");
  const [x, y] = await locateInChart(page, -185, 0);
  const session = await page.context().newCDPSession(page);
  await session.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [{ x, y }] });
  await waitUntil(async () => (await listOverlayPixels(page, COLOR.ruler)).length > 0);
  await session.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
  // 1,850 m west of the track.
  await page.getByText("63°00.00′N 003°57.80′E").waitFor();
  await waitForRedraw(page);
  assert.equal(await page.getByRole("heading", { name: "Track 63" }).count(), 1);
});

void test("a selected track comes out from under its panel", async (t) => {
  const sources = [17, 18].map((radar): Source => [radar, 1, 1]);
  const tracks = [buildTrack("63", { sources })];
  const { page, network } = await openConsole(t, { tracks }, TABLET);
  // The track is 250 pixels right of the centre and 250 above it.
  await page.goto(`${network.replicas[0].url}/#at=62.9775,3.9505&scale=10`);
  await waitForRedraw(page);
  await page.touchscreen.tap(...(await locateInChart(page, 250, -250)));
  await page.getByRole("heading", { name: "Track 63" }).waitFor();
  await waitUntil(
    async () => (await countPixels(page, COLOR.surface)) > 0 && !page.url().includes("3.95050"),
  );
});

void test("the ruler's value is drawn beside the panel, not under it", async (t) => {
  const { page } = await openConsole(t, { tracks: [] }, TABLET);
  await page.getByRole("button", { name: "Measure" }).tap();
  const panel = page.getByRole("region", { name: "Ruler" });
  const before = await panel.boundingBox();
  assert.ok(before);
  await page.touchscreen.tap(before.x - 20, before.y + 300);
  await page.touchscreen.tap(before.x - 20, before.y + 60);
  await panel.getByText("000°T").waitFor();
  await waitForRedraw(page);
  const columns = (await listOverlayPixels(page, COLOR.ruler)).map(({ x }) => x);
  assert.ok(Math.max(...columns) < before.x && Math.min(...columns) < before.x - 100);
});
