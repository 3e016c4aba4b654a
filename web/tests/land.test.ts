/** The built-in land, in a browser against mock replicas. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { COLOR } from "../src/chart/paint";
import { countPixels, waitUntil } from "./support/browser";
import { openConsole } from "./support/mock-network";
import { buildRadar } from "./support/pictures";

const SQUARE_PIXELS = 20;
const POSITIONS = [
  { name: "Madrid", lat: 40.4, lon: -3.7, isLand: true },
  { name: "a corner of four tiles in Gabon", lat: 0, lon: 11.25, isLand: true },
  { name: "Chukotka beyond the antimeridian", lat: 67.5, lon: -179.5, isLand: true },
  { name: "Antarctica", lat: -80, lon: 40, isLand: true },
  { name: "the Caspian Sea", lat: 42, lon: 50.5, isLand: false },
  { name: "the sea on the latitude of Chukotka", lat: 67, lon: 0, isLand: false },
];

for (const { name, lat, lon, isLand } of POSITIONS) {
  void test(`${name} is drawn as ${isLand ? "land" : "sea"}`, async (t) => {
    const radars = [buildRadar(17, { lat, lon, range_km: isLand ? 50 : 700 })];
    const { page } = await openConsole(t, { tracks: [], radars });
    await waitUntil(async () => (await countPixels(page, COLOR.land)) > 0);
    const color = isLand ? COLOR.land : COLOR.watchedSea;
    // The graticule may cross the square.
    const minCount = (SQUARE_PIXELS - 1) ** 2;
    await waitUntil(async () => (await countPixels(page, color, SQUARE_PIXELS)) >= minCount);
  });
}

void test("the page and its land take under 200 kB, and land shows the air coverage", async (t) => {
  const radars = [buildRadar(17, { lat: 40.4, lon: -3.7, domains: ["surface"] })];
  const { page } = await openConsole(t, { tracks: [], radars });
  await waitUntil(async () => (await countPixels(page, COLOR.land, 100)) > 0);
  assert.ok((await countPixels(page, COLOR.unwatchedAir, 100)) > 0);
  const byteCount = await page.evaluate(() =>
    (performance.getEntriesByType("resource") as PerformanceResourceTiming[])
      .filter(({ name }) => !name.includes("/v1/"))
      .reduce((sum, entry) => sum + entry.encodedBodySize, 0),
  );
  assert.ok(byteCount > 10_000 && byteCount < 200_000, `${byteCount} bytes`);
});
