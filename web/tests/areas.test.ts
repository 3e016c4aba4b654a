/** A console on a radar, whose two boxes come at different paces, against mock nodes. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { COLOR } from "../src/chart/paint";
import { type Box, containsBox, containsPosition, createSquare, scaleBox } from "../src/feed/area";
import { combinePictures, removeEndedTracks } from "../src/feed/combination";
import { advanceTrack } from "../src/units";
import {
  countPixels,
  getPanel,
  openPage,
  readFigure,
  waitForHeadline,
  waitUntil,
} from "./support/browser";
import { MockNetwork } from "./support/mock-network";
import { buildPicture, buildTrack } from "./support/pictures";

const OWN_POSITION = { lat: 63, lon: 4 };

void test("a box across the antimeridian contains and grows like any other", () => {
  const box = createSquare({ lat: -20, lon: 179.95 }, 30_000);
  const longitudes = [179.7, 179.9, -179.95, -179.8, 0];
  const results = longitudes.map((lon) => containsPosition(box, { lat: -20, lon }));
  assert.deepEqual(results, [false, true, true, false, false]);
  assert.ok(containsBox(scaleBox(box, 1.1), box) && !containsBox(box, scaleBox(box, 1.1)));
  assert.deepEqual(scaleBox(box, 10_000), [-180, -90, 180, 90]);
});

void test("the newer box wins, and the older one keeps no track that has ended or is in it", () => {
  const [near, far]: Box[] = [createSquare(OWN_POSITION, 30_000), [2, 62, 6, 64]];
  const buildStill = (id: string, lon: number) => buildTrack(id, { lat: 63, lon, speed_mps: 0 });
  const olderTracks = [
    buildStill("1", 5),
    buildStill("2", 4),
    buildStill("3", 5),
    buildStill("4", 5),
  ];
  const older = buildPicture(100, { cycle: 100, tracks: olderTracks });
  const ended = [{ id: "3", reason: "merged" as const, into: "1" }];
  const newer = buildPicture(105, { cycle: 105, tracks: [buildStill("1", 4.1)], ended });
  const common = { sequence: "", url: "" };
  const { tracks, areas } = combinePictures(
    { ...common, picture: newer, box: near },
    removeEndedTracks({ ...common, picture: older, box: far }, newer),
  );
  const states = tracks.map(({ id, lon, age_cycles }) => `${id} at ${lon}, age ${age_cycles}`);
  assert.deepEqual(states, ["1 at 4.1, age 0", "4 at 5, age 5"]);
  assert.deepEqual(
    areas?.map(({ lagS }) => lagS),
    [0, 5],
  );
});

void test("a view that is missing or older says so, and is never labelled global", async (t) => {
  const tracks = [4, 4.8].map((lon, index) => buildTrack(String(index + 1), { lat: 63, lon }));
  const network = new MockNetwork({ tracks });
  const isView = ([west, , east]: Box) => east - west > 1;
  Object.assign(network, { radar: { id: 17, ...OWN_POSITION }, isBoxStarved: isView });
  await network.startReplica(t);
  const page = await openPage(`${network.replicas[0].url}/#at=63,4&scale=100`);
  t.after(() => page.close());
  await waitForHeadline(page, "GLOBAL");
  await waitUntil(async () => (await countPixels(page, COLOR.grid)) > 50_000);
  assert.equal(await countPixels(page, COLOR.grid, 250), 0);
  assert.equal(await readFigure(page, "tracks"), "1");

  network.isBoxStarved = () => false;
  await waitUntil(async () => (await readFigure(page, "tracks")) === "2");
  await waitUntil(async () => (await countPixels(page, COLOR.grid)) === 0);
  await waitForHeadline(page, "GLOBAL");

  network.isBoxStarved = isView;
  await waitUntil(async () => (await readFigure(page, "stale")) === "1");
  assert.equal(await page.getByRole("heading", { level: 1 }).innerText(), "MIXED");
  network.isBoxStarved = () => false;
  await waitForHeadline(page, "GLOBAL");
});

void test("a distant track is followed after a reload, and again after its box was missing", async (t) => {
  const track = buildTrack("7", { lat: 63, lon: 5, speed_mps: 250, course_deg: 90 });
  const network = new MockNetwork({});
  const startTime = network.getTime();
  const listTracks = () => [{ ...track, ...advanceTrack(track, network.getTime() - startTime) }];
  Object.defineProperty(network.content, "tracks", { get: listTracks, enumerable: true });
  const isView = (box: Box) => !containsPosition(box, OWN_POSITION);
  Object.assign(network, { radar: { id: 17, ...OWN_POSITION }, isBoxStarved: isView });
  await network.startReplica(t);
  const page = await openPage(`${network.replicas[0].url}/#at=63,5&scale=30&track=7&follow=on`);
  t.after(() => page.close());
  await waitForHeadline(page, "GLOBAL");
  network.isBoxStarved = () => false;
  await page.getByRole("heading", { name: "Track 7" }).waitFor();
  await page.waitForURL(/follow=on/);
  network.isBoxStarved = isView;
  network.shiftClock(200);
  await getPanel(page, "Track").getByText("Not in this picture").waitFor();
  network.isBoxStarved = () => false;
  await getPanel(page, "Track").getByText("Not in this picture").waitFor({ state: "detached" });
});
