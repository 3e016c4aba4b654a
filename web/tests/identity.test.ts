/** Names, marks, search and the filter of transponders, in a browser against mock replicas. */

import assert from "node:assert/strict";
import { test } from "node:test";

import type { Page } from "playwright-core";

import type { Identity, Source } from "../src/api";
import { COLOR } from "../src/chart/paint";
import { countPixels, searchFor, waitUntil } from "./support/browser";
import { openConsole } from "./support/mock-network";
import { buildTrack } from "./support/pictures";

const MARKUP = "<IMG SRC=//X>&AMP;";
const IDENTITIES: (Identity | undefined)[] = [
  {
    mmsi: "257000001",
    transponder: "confirmed",
    name: "NORD STAR",
    callsign: "LA1B",
    ship_type: 71,
    length_m: 183,
  },
  { mmsi: "002570002", transponder: "silent", name: "NORD TRADER" },
  { icao: "4CA2D6", transponder: "confirmed", callsign: "RYR12", squawk: "0271" },
  { callsign: "LNABC", squawk: "7700" },
  { mmsi: "257000005", transponder: "unverified", name: MARKUP },
  undefined,
];

function buildTracks(identities: (Identity | undefined)[]) {
  return identities.map((identity, index) => {
    const isSelfReported = ["unverified", "unseen"].includes(identity?.transponder ?? "");
    const sources: Source[] = isSelfReported ? [] : [[17, 1, index]];
    return buildTrack(String(index + 1), { lon: 4 + index / 50, sources, identity });
  });
}

async function findTrack(page: Page, query: string, id: number): Promise<string> {
  await searchFor(page, query);
  await page.getByRole("heading", { name: `Track ${id}`, exact: true }).waitFor();
  return page.getByRole("region", { name: "Track", exact: true }).innerText();
}

void test("search finds a name, an MMSI, a callsign, an address and a squawk as they are typed", async (t) => {
  const { page } = await openConsole(t, { tracks: buildTracks(IDENTITIES) });
  const details = await findTrack(page, " nord-star ", 1);
  for (const text of [
    "NORD STAR",
    "LA1B",
    "257000001",
    "Cargo (71)",
    "183 m",
    "agrees with radar",
  ]) {
    assert.ok(details.includes(text), details);
  }
  const queries = {
    "2570002": 2,
    "MMSI 257 000 001": 1,
    "ryr 12": 3,
    "7700": 4,
    trader: 2,
    "4ca2d6": 3,
    la1b: 1,
  };
  for (const [query, id] of Object.entries(queries)) await findTrack(page, query, id);
  assert.match(await findTrack(page, "6", 6), /not transmitting/);
  await searchFor(page, "nord");
  await page.getByText("2 tracks match").waitFor();
  await page.getByRole("button", { name: "NORD TRADER" }).click();
  await page.getByRole("heading", { name: "Track 2" }).waitFor();
  assert.equal(await page.getByText("2 tracks match").count(), 0);
});

void test("a name is shown as text", async (t) => {
  const { page } = await openConsole(t, { tracks: buildTracks(IDENTITIES) });
  const details = await findTrack(page, MARKUP, 5);
  assert.ok(details.includes(MARKUP) && details.includes("by its transponder only"), details);
  assert.equal(await page.locator("img").count(), 0);
});

void test("the filter leaves the tracks that are not transmitting, also after a reload", async (t) => {
  const { page } = await openConsole(t, { tracks: buildTracks(IDENTITIES) });
  await page.getByRole("button", { name: "Not transmitting" }).click();
  await page.waitForURL(/hide=transmitting/);
  await page.reload();
  // The track that squawks 7700 stays.
  await page.getByRole("button", { name: "3 hidden" }).click();
  // A transponder shows that the track of one radar is no clutter.
  await page.getByRole("button", { name: "Single radar" }).click();
  await page.getByRole("button", { name: "2 hidden" }).waitFor();
});

for (const [identity, color, text] of [
  [{ transponder: "disagrees", offset_m: 1900 }, COLOR.alarm, /reports is 1\.0.* away/],
  [{ transponder: "unseen" }, COLOR.stale, /see nothing there/],
  [{ transponder: "confirmed", duplicate: true }, COLOR.stale, /sends the same MMSI/],
] as const) {
  void test(`the chart marks and the panel explains ${JSON.stringify(identity)}`, async (t) => {
    const { page } = await openConsole(t, {
      tracks: buildTracks([{ mmsi: "257000001", ...identity }]),
    });
    // The notice of hidden tracks has the warning color too, so only the center counts.
    await waitUntil(async () => (await countPixels(page, color, 120)) > 10);
    await page.getByRole("button", { name: "Not transmitting" }).click();
    await waitUntil(async () => (await countPixels(page, color, 120)) === 0);
    assert.match(await findTrack(page, "257000001", 1), text);
  });
}
