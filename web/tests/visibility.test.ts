/** Alarms and controls are in view, and work by clicks and keys, on a desktop and on a phone. */

import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { chromium, type Page } from "playwright-core";

import { Sprites } from "../src/chart/sprites";
import { packFrame } from "../src/feed/frame";
import { parseAddresses, validateAddresses } from "../src/marks/alerts";
import { NO_ANNOTATIONS, type Zone } from "../src/marks/api";
import { formatDateTime } from "../src/units";
import { clickInView, getPanel, LAUNCH_OPTIONS, searchFor, typeTime } from "./support/browser";
import { pressButton, waitForHeadline, waitUntil, waitUntilInView } from "./support/browser";
import { MockNetwork, openConsole } from "./support/mock-network";
import { buildAlarm, buildPicture, buildTrack, buildZone } from "./support/pictures";

const IDENTITY = { mmsi: "972000001", transponder: "unverified", distress: "active" } as const;
const BEACON = buildTrack("70", { lat: 63.4, identity: IDENTITY });
const DISTRESS = buildAlarm(50, {
  cause: "distress",
  zone: null,
  signal: "man_overboard",
  track: "70",
});

function getButton(page: Page, name: string | RegExp) {
  return page.getByRole("button", { name, exact: true });
}

for (const isPhone of [false, true]) {
  const screen = isPhone ? "phone" : "desktop";

  void test(`a distress is in view behind other alarms and an open panel: ${screen}`, async (t) => {
    const { page, network } = await openConsole(
      t,
      { tracks: [buildTrack("63"), BEACON] },
      { isPhone },
    );
    const entries = Array.from({ length: 12 }, (_, index) => buildAlarm(index + 1));
    network.setAnnotations({ alarms: entries });
    await getPanel(page, "Watch").waitFor();
    await searchFor(page, "63");
    await waitUntilInView(page.getByRole("heading", { name: "Track 63" }));
    network.setAnnotations({ alarms: [...entries, DISTRESS] });
    await waitUntilInView(page.getByText("DISTRESS: man overboard"));
    await clickInView(getButton(page, /^DISTRESS \(man overboard\)/));
    await waitUntilInView(page.getByRole("heading", { name: "Track 70" }));
    if (isPhone) await clickInView(getButton(page, /^Alarms/));
    await waitUntilInView(page.getByText("DISTRESS: man overboard"));
    network.setAnnotations({ alarms: [{ ...DISTRESS, acknowledgement_time: 1 }] });
    await page.locator(".distress-bar").waitFor({ state: "detached" });
    await waitUntilInView(page.getByText("DISTRESS: man overboard"));
  });

  void test(`the form of Past is usable beside a track's panel: ${screen}`, async (t) => {
    const { page, network } = await openConsole(t, {}, { isPhone });
    const unnamed = {
      id: "5",
      first_time: 10,
      last_time: 20,
      mmsi: null,
      icao: null,
      transponder: [],
    };
    const visits = [unnamed, { ...unnamed, first_time: 21, last_time: 90, mmsi: "257000001" }];
    await page.route("**/v1/visits?*", (route) =>
      route.fulfill({ json: { visits }, headers: { "access-control-allow-origin": "*" } }),
    );
    await searchFor(page, "63");
    if (isPhone) await clickInView(getButton(page, "More"));
    await clickInView(getButton(page, "Past"));
    if (isPhone) await clickInView(getButton(page, "More"));
    for (const [label, text] of [
      ["Radius, NM", "2"],
      ["From, UTC", formatDateTime(network.firstTime)],
    ]) {
      const { width } = await waitUntilInView(page.getByLabel(label));
      assert.ok(width > 120, `${label} is ${width} px wide`);
      await clickInView(page.getByLabel(label));
      await page.keyboard.press("ControlOrMeta+a");
      await page.keyboard.type(text);
    }
    await page.mouse.wheel(0, 1000);
    const request = page.waitForRequest(/\/v1\/visits.*,3704$/);
    await clickInView(getPanel(page, "Past").getByRole("button", { name: "Search" }));
    await request;
    await page.getByText(/No picture is saved for 10 min/).waitFor();
    const rows = await page.getByLabel("Tracks found").getByRole("listitem").allTextContents();
    assert.match(
      rows.join("|"),
      /^Track 5first [^|]*00:00:10[^|]*last [^|]*00:01:30[^|]*257000001$/,
    );
  });
}

void test("a live distress is in view during a replay, and leads back to the live picture", async (t) => {
  const { page, network } = await openConsole(t, { tracks: [BEACON] });
  await typeTime(page, formatDateTime(network.firstTime + 5));
  await waitForHeadline(page, "REPLAY");
  network.setAnnotations({ alarms: [DISTRESS] });
  await clickInView(getButton(page, /^DISTRESS \(man overboard\)/));
  await waitForHeadline(page, "GLOBAL");
  await waitUntilInView(page.getByRole("heading", { name: "Track 70" }));
});

void test("all controls of a small phone leave the banner, a distress and some chart", async (t) => {
  const { page, network } = await openConsole(t, { tracks: [BEACON] }, { isPhone: true });
  network.setAnnotations({ alarms: [DISTRESS] });
  await clickInView(getButton(page, "More"));
  for (const size of [
    { width: 375, height: 553 },
    { width: 667, height: 325 },
  ]) {
    await page.setViewportSize(size);
    await waitUntil(async () => ((await page.locator("main").boundingBox())?.height ?? 0) > 90);
    for (const selector of [".banner h1", ".distress-bar", ".toolbar .more", ".status"])
      await waitUntilInView(page.locator(selector));
  }
});

void test("a single node has a picture while the browser's setting blocks site data", async (t) => {
  const [network, directory] = [
    new MockNetwork({}),
    mkdtempSync(join(tmpdir(), "trackmesh-profile-")),
  ];
  await network.startReplica(t);
  const preferences = { profile: { default_content_setting_values: { cookies: 2 } } };
  mkdirSync(join(directory, "Default"));
  writeFileSync(join(directory, "Default", "Preferences"), JSON.stringify(preferences));
  const context = await chromium.launchPersistentContext(directory, LAUNCH_OPTIONS);
  t.after(() => context.close().then(() => rmSync(directory, { recursive: true })));
  const page = await context.newPage();
  await page.goto(network.replicas[0].url);
  await assert.rejects(page.evaluate("localStorage.length"), /Access is denied/);
  await waitForHeadline(page, "GLOBAL");
});

void test("no filter or drop hides a distress, and no mask the second track of an alarm", () => {
  const inside = { lat: 63.01, lon: 4.01 };
  const fast = { ...inside, speed_mps: 5 };
  const tracks = [buildTrack("1", fast), buildTrack("2", fast), buildTrack("3", fast), BEACON];
  const drop = { id: 1, action: "drop", track: "70", state: "active", edit_time: 1 } as const;
  const annotations = {
    ...NO_ANNOTATIONS,
    zones: [buildZone({ kind: "mask" })],
    alarms: [buildAlarm(1, { cause: "closest_approach", track: "1", other: "2" })],
    corrections: [{ ...drop, tracks: ["70"] }],
  };
  const frame = packFrame(buildPicture(1, { tracks, annotations }));
  const kinds = { air: true, surface: true, single: true, stale: true, transmitting: true };
  const sprites = new Sprites(frame, { ...kinds, speedText: "2", minSpeedKn: 2 }, true, 4);
  assert.deepEqual([...sprites.shownFlags], [1, 1, 0, 1]);
  assert.equal(frame.notableIndexes.get("2"), 1);
});

void test("a watch list takes an MMSI in groups, and refuses an incomplete one", () => {
  const addresses = parseAddresses("257 999 002, 4ca123\n257999003 257 999 004");
  assert.deepEqual(addresses, ["257999002", "4CA123", "257999003", "257999004"]);
  assert.equal(validateAddresses(addresses), "");
  assert.match(validateAddresses(parseAddresses("25799900")), /^25799900 is neither/);
});

void test("a conflict in a watch list keeps the additions and removals of both officers", async (t) => {
  const { page, network } = await openConsole(t);
  const zone = buildZone({ trigger: "watch_list", addresses: ["257000001", "257000002"] });
  network.setAnnotations({ zones: [zone] });
  await clickInView(getButton(page, "Zones"));
  await clickInView(getButton(page, /^Edit/));
  await clickInView(page.getByLabel("Addresses"));
  await page.keyboard.press("ControlOrMeta+End");
  await page.keyboard.type("\n257 000 003");
  for (const kind of ["entry", "watch_list"]) await page.getByLabel("Reports").selectOption(kind);
  await pressButton(page, "Save");
  const first = await network.waitForChange();
  network.setAnnotations({
    zones: [{ ...zone, revision: 2, addresses: ["257000002", "257000004"] }],
  });
  first.answer(409);
  const expected = ["257000002", "257000004", "257000003"];
  await waitUntil(
    async () => (await page.getByLabel("Addresses").inputValue()) === expected.join("\n"),
  );
  await pressButton(page, "Save");
  assert.deepEqual(((await network.waitForChange()).body as Zone).addresses, expected);
});

void test("a new alarm leaves the form in which a phone's user is typing", async (t) => {
  const { page, network } = await openConsole(t, { tracks: [buildTrack("63")] }, { isPhone: true });
  await searchFor(page, "63");
  await getButton(page, "Name or classify").click();
  await page.getByLabel("Note").click();
  network.setAnnotations({ alarms: [buildAlarm(1)] });
  await page.locator("[aria-label=Watch]").waitFor({ state: "attached" });
  await page.keyboard.type("nets out");
  assert.equal(await page.getByLabel("Note").inputValue(), "nets out");
  await waitUntilInView(page.getByLabel("Note"));
});

void test("a console that never had a token keeps its picture when a node refuses it", async (t) => {
  const { page, network } = await openConsole(t, { tracks: [BEACON] });
  await page.route("**/v1/**", (route) =>
    route.fulfill({ status: 401, headers: { "access-control-allow-origin": "*" } }),
  );
  for (const stream of network.openStreams) stream.end();
  await page.getByLabel("API token").waitFor();
  assert.doesNotMatch(await page.locator(".banner h1").innerText(), /NO PICTURE/);
});
