/** Two officers work with marks, zones and alarms, on a desktop and a tablet, against `trackmesh up`. */

import assert from "node:assert/strict";
import { before, test } from "node:test";

import type { Page } from "playwright-core";

import type { Picture, Track } from "../src/api";
import { COLOR } from "../src/chart/paint";
import type { Annotations } from "../src/marks/api";
import { fetchJson } from "../src/request";
import { formatDateTime } from "../src/units";
import * as browser from "./support/browser";
import {
  getPanel,
  locateInChart,
  pressButton,
  searchFor,
  typeZone,
  waitForHeadline,
  waitUntil,
} from "./support/browser";
import { type NodeProcess, startLauncher } from "./support/launcher";

const NAME = '<img src=x onerror="throw 1"> Måløy';
const BAY_CORNERS = "19°58.5'S 179°58'E\n-19.975, -179.97\n19 56S 179 58W\n\n19°56′S 179°58′E";
const SECTOR_CORNERS = "-20.1 179.8\n-20.1 -179.8\n-19.8 -179.8\n-19.8 179.8";
const MAX_ATTEMPT_COUNT = 3;
/** The notices of a change that has met a network without a majority. */
const OUTAGE_PATTERN =
  /Not confirmed|cut off from the majority|without a live picture|can be repeated now/;

const launcher = startLauncher("tests/marks.toml");
let roots: NodeProcess[];
let desktop: Page;
let tablet: Page;
let writeToken: string;
let ship: Track;
let unmarkedTime: number;

function fetchPath<T>(path: string): Promise<T> {
  return fetchJson<T>({ urls: roots.map(({ api }) => api), token: "" }, path, browser.TIMEOUT_MS);
}

function fetchAnnotations(): Promise<Annotations> {
  return fetchPath("/v1/annotations");
}

/** Returns the notices of a failed change, or an empty text once `isDone`. */
async function waitForOutcome(page: Page, isDone: () => Promise<unknown>): Promise<string> {
  const notices = getPanel(page, "Changes").locator(".is-alarm");
  const { texts } = await waitUntil(async () => {
    const texts = await notices.allTextContents();
    return (await isDone()) ? { texts: [] } : texts.length > 0 ? { texts } : undefined;
  });
  await dismissNotices(page);
  return String(texts);
}

function dismissNotices(page: Page) {
  return page
    .getByLabel("Dismiss")
    .evaluateAll((buttons: HTMLElement[]) => buttons.forEach((button) => button.click()));
}

/** Presses `buttonName` once, while the picture is global. */
async function sendChange(page: Page, buttonName: string) {
  await waitForHeadline(page, "GLOBAL");
  await pressButton(page, buttonName);
}

async function isFormClosed(page: Page): Promise<boolean> {
  return (await page.locator("form.editor").count()) === 0;
}

/** A loaded host can lose its majority for a moment, and the officer then repeats the change. */
async function saveForm(page: Page) {
  for (let attemptCount = 1; !(await isFormClosed(page)) || attemptCount === 1; attemptCount++) {
    await pressButton(page, "Save");
    const notice = await waitForOutcome(page, () => isFormClosed(page));
    if (!notice) return;
    assert.match(notice, OUTAGE_PATTERN);
    assert.ok(attemptCount < MAX_ATTEMPT_COUNT, notice);
    await waitForHeadline(page, "GLOBAL");
  }
}

/** Stops the clock of `page` during `action`, so that no load separates the halves of a gesture. */
async function pauseClock(page: Page, action: () => Promise<unknown>) {
  // The jump ends the timeouts of earlier gestures. It fails if its target has passed meanwhile.
  await waitUntil(async () => {
    await page.clock.pauseAt((await page.evaluate(() => Date.now())) + 1000);
    return true;
  });
  await action();
  await page.clock.resume();
}

/** Stops `nodes` with a signal for the time of `action`. */
async function pauseNodes(nodes: NodeProcess[], action: () => Promise<void>) {
  for (const { pid } of nodes) process.kill(pid, "SIGSTOP");
  try {
    await action();
  } finally {
    for (const { pid } of nodes) process.kill(pid, "SIGCONT");
  }
}

before(async () => {
  roots = await launcher.waitForNodes("root");
  const [link] = await launcher.waitForLinks();
  writeToken = link.split("=")[1];
  desktop = await browser.openPage(link);
  tablet = await browser.openPage(roots[2].api, { isTablet: true });
  for (const page of [desktop, tablet]) await waitForHeadline(page, "GLOBAL");
  ship = await waitUntil(async () => {
    const { tracks, time } = await fetchPath<Picture>("/v1/picture");
    unmarkedTime = time;
    return tracks.find(({ domain, sources }) => domain === "surface" && sources.length > 3);
  });
});

void test("a mark shows as text on the other console, where its name finds the track", async () => {
  assert.ok(!desktop.url().includes(writeToken));
  await searchFor(desktop, ship.id);
  await pressButton(desktop, "Name or classify");
  // Its letters are also keys of the console.
  await desktop.keyboard.type(NAME);
  await desktop.getByLabel("Class").selectOption("suspect");
  await desktop.getByLabel("Note").pressSequentially("no lights\n<b>zzz</b>");
  await saveForm(desktop);
  await waitUntil(async () => {
    await searchFor(tablet, "MÅLØY");
    return getPanel(tablet, "Track").getByText(NAME).count();
  });
  const text = await getPanel(tablet, "Track").innerText();
  assert.match(text, new RegExp(`Track ${ship.id}\\b[^]*SUSPECT\\s+no lights\\n<b>zzz</b>`));
});

void test("a change asks for the write token, and then goes through", async () => {
  await sendChange(tablet, "Watch");
  await tablet.getByLabel("Write token").fill("not-the-token-of-this-run");
  await tablet.keyboard.press("Enter");
  await tablet.getByText("The write token is wrong").waitFor();
  await tablet.getByLabel("Write token").fill(writeToken);
  await waitForHeadline(tablet, "GLOBAL");
  await tablet.keyboard.press("Enter");
  await desktop.getByRole("list", { name: "Watched tracks" }).getByText(NAME).waitFor();
});

void test("of two officers who edit one note, the second is told and keeps the text", async () => {
  for (const page of [desktop, tablet]) await pressButton(page, "Edit mark");
  await desktop.getByLabel("Name").fill("Trawler");
  await desktop.getByLabel("Note").fill("first");
  await tablet.getByLabel("Note").fill("second");
  await saveForm(desktop);
  await sendChange(tablet, "Save");
  await tablet.getByText("another officer has changed the note").waitFor();
  await dismissNotices(tablet);
  await tablet.locator("blockquote").getByText("first").waitFor();
  await saveForm(tablet);
  const [{ name, note }] = (await fetchAnnotations()).marks;
  assert.deepEqual([name, note], ["Trawler", "second"]);
});

void test("a removal is refused if another officer has changed the mark meanwhile", async () => {
  await desktop.locator("blockquote").getByText("second").waitFor();
  for (const page of [desktop, tablet]) await pressButton(page, "Edit mark");
  await tablet.getByLabel("Class").selectOption("hostile");
  await saveForm(tablet);
  await sendChange(desktop, "Remove");
  await desktop.getByText("has changed the classification").waitFor();
  await dismissNotices(desktop);
  await desktop.getByText("Changed meanwhile: class").waitFor();
  assert.equal((await fetchAnnotations()).marks[0].classification, "hostile");
  await pressButton(desktop, "Cancel");
  for (const page of [desktop, tablet]) await page.keyboard.press("Escape");
});

void test("a zone is drawn and reshaped with the mouse, and with a finger", async () => {
  for (const isTablet of [false, true]) {
    const url = `${roots[0].api}/#at=-30,180&scale=10&write_token=${writeToken}`;
    const page = await browser.openPage(url, { isTablet, hasMockClock: true });
    await waitForHeadline(page, "GLOBAL");
    const session = await page.context().newCDPSession(page);
    const sendTouch = (type: "touchStart" | "touchMove" | "touchEnd", x = 0, y = 0) =>
      session.send("Input.dispatchTouchEvent", { type, touchPoints: x ? [{ x, y }] : [] });
    await pressButton(page, "Zones");
    await pressButton(page, "New alarm zone");
    const [x, y] = await locateInChart(page, 0, 150);
    for (const [offsetX, offsetY] of [
      [-80, 0],
      [60, 0],
      [60, -100],
    ]) {
      await (isTablet
        ? page.touchscreen.tap(x + offsetX, y + offsetY)
        : page.mouse.click(x + offsetX, y + offsetY));
    }
    // The middle of the first edge becomes a corner, 50 pixels further south.
    if (isTablet) {
      await sendTouch("touchStart", x - 10, y);
      for (const step of [25, 50]) await sendTouch("touchMove", x - 10, y + step);
      // A finger that leaves in motion starts a fling, and the next tap would then be no click.
      await page.waitForTimeout(200);
      await sendTouch("touchEnd");
      await pauseClock(page, () =>
        session.send("Input.synthesizeTapGesture", { x: x - 60, y: y - 200, tapCount: 2 }),
      );
    } else {
      await page.mouse.move(x - 10, y);
      await page.mouse.down();
      await page.mouse.move(x - 10, y + 50, { steps: 2 });
      await page.mouse.up();
      await pauseClock(page, () => page.mouse.dblclick(x - 100, y - 200));
    }
    await page.getByLabel("Name").fill("Drawn");
    await saveForm(page);
    const [{ vertices }] = (await fetchAnnotations()).zones;
    const offsets = vertices.map(({ lat, lon }) => {
      const metres = [(lon - 180 * Math.sign(lon)) * 96_300, (-30 - lat) * 111_200];
      return metres.map((offset) => Math.round(offset / 100) * 10);
    });
    assert.deepEqual(offsets, [
      [-80, 150],
      [-10, 200],
      [60, 150],
      [60, 50],
    ]);
    await pressButton(page, "Edit Drawn");
    await pressButton(page, "Delete");
    await sendChange(page, "Really delete");
    await page.locator("form.editor").waitFor({ state: "detached" });
    await page.close();
  }
});

void test("a zone across the antimeridian raises alarms, whose rows stay in place", async () => {
  await typeZone(desktop, "New alarm zone", "Bay", "1N 1E\n2N 2E\n1N 2E\n2N 1E");
  await sendChange(desktop, "Save");
  await desktop.getByText("crosses or touches another edge").waitFor();
  await dismissNotices(desktop);
  await desktop.getByLabel("Corners, one a line").fill(BAY_CORNERS);
  await desktop.getByLabel("Domain").selectOption("air");
  await desktop.getByLabel("Minimum speed").fill("100,5");
  await saveForm(desktop);
  await getPanel(desktop, "Zones").getByText("air, ≥ 100 kn").waitFor();
  const getRows = (page: Page) => page.getByRole("list", { name: "Alarms" }).getByRole("listitem");
  await getRows(tablet).nth(1).getByText("entered Bay").waitFor();
  await getRows(desktop).nth(1).waitFor();
  const readRow = async () => [
    await getRows(tablet).nth(1).boundingBox(),
    await getRows(tablet).nth(1).innerText(),
  ];
  const secondRow = await readRow();
  await sendChange(desktop, "Acknowledge");
  await getRows(tablet).first().getByRole("button", { name: "Acknowledged" }).waitFor();
  await getRows(tablet).nth(2).waitFor();
  assert.deepEqual(await readRow(), secondRow);
  await waitUntil(async () => {
    const { alarms } = await fetchAnnotations();
    assert.ok(alarms.every(({ sighting }) => sighting && Math.abs(sighting.lon) > 179.9));
    return new Set(alarms.map(({ sighting }) => Math.sign(sighting?.lon ?? 0))).size === 2;
  });
});

void test("a split, a merge and a drop show on the other console, which undoes them", async () => {
  const fetchTracks = async () => (await fetchPath<Picture>("/v1/picture")).tracks;
  const fetchCorrections = async () => (await fetchAnnotations()).corrections ?? [];
  const { id, sources } = await waitUntil(async () =>
    (await fetchTracks()).findLast(
      (track) => track.domain === "surface" && track.sources.length > 3 && !track.possibly,
    ),
  );
  const undoOnTablet = async (name: RegExp) => {
    await waitForHeadline(tablet, "GLOBAL");
    await getPanel(tablet, "Corrections").getByRole("button", { name }).click();
    await waitUntil(async () => (await fetchCorrections()).length === 0);
  };
  await searchFor(desktop, id);
  await pressButton(desktop, "Correct");
  await desktop.getByRole("checkbox", { name: `R${sources[0][0]}`, exact: true }).check();
  await sendChange(desktop, "Split off");
  const newId = await waitUntil(async () => (await fetchCorrections()).at(0)?.tracks.at(1));
  const part = (await fetchTracks()).find((track) => track.id === newId);
  assert.deepEqual(part?.sources, [sources[0]]);

  await getPanel(desktop, "Track").getByText(`Split of R${sources[0][0]}`).waitFor();
  await pressButton(desktop, "Correct");
  await pressButton(desktop, "Correct");
  await sendChange(desktop, `Merge with track ${newId}`);
  const notice = await waitForOutcome(desktop, () => Promise.resolve(false));
  assert.match(notice, /Not saved.*undo correction \d+ \(split/);
  await pressButton(tablet, "Corrections: 1");
  await undoOnTablet(/Undo: Split/);
  assert.ok((await fetchTracks()).every((track) => track.id !== newId));

  await sendChange(desktop, "Drop");
  await waitUntil(async () => (await fetchTracks()).find((track) => track.id === id)?.suppressed);
  await tablet.getByRole("button", { name: "1 masked · show" }).waitFor();
  await getPanel(desktop, "Track").getByText("Dropped:").waitFor();
  await undoOnTablet(/Undo: Drop/);
  await getPanel(tablet, "Corrections").getByLabel("Close").click();
});

void test("a zone with a trigger is drawn on one console, and its alarms show on the other", async () => {
  await typeZone(desktop, "New alarm zone", "Roads", SECTOR_CORNERS);
  await desktop.getByLabel("Reports").selectOption("dwell");
  await desktop.getByLabel("For seconds").fill("2");
  await saveForm(desktop);
  const zone = (await fetchAnnotations()).zones.find(({ name }) => name === "Roads");
  assert.deepEqual([zone?.trigger, zone?.duration_s], ["dwell", 2]);
  await tablet.getByText("is staying in Roads").first().waitFor();
  await pressButton(desktop, "Edit Roads");
  await pressButton(desktop, "Delete");
  await sendChange(desktop, "Really delete");
  await waitUntil(() => isFormClosed(desktop));
});

void test("a mask hides and counts the unmarked ships, and deletes nothing", async () => {
  const countShipPixels = () => browser.countPixels(desktop, COLOR.surface);
  await desktop.evaluate(() => (location.hash = "at=-19.955,180&scale=25&hide=air"));
  await waitUntil(async () => (await countShipPixels()) > 1000);
  await typeZone(desktop, "New mask", "Sector", SECTOR_CORNERS);
  await saveForm(desktop);
  await waitUntil(async () => {
    const { tracks } = await fetchPath<Picture>("/v1/picture");
    const maskedCount = tracks.filter(({ domain }) => domain === "surface").length - 1;
    return maskedCount > 30 && desktop.getByText(`${maskedCount} masked · show`).count();
  });
  await waitUntil(async () => (await countShipPixels()) < 400);
  await pressButton(desktop, /masked · show/);
  await waitUntil(async () => (await countShipPixels()) > 1000);
  await waitUntil(() => desktop.url().includes("masks=off"));
});

void test("a replay shows the marks of its time, and cannot be changed", async () => {
  const markedTime = (await browser.readShownTime(desktop)) - 1;
  await browser.typeTime(desktop, formatDateTime(unmarkedTime));
  await desktop.getByText("Watched tracks: 0").waitFor();
  await desktop.getByText("Open alarms: 0").waitFor();
  await desktop.getByText(/Open alarms in the live picture: [1-9]/).waitFor();
  await browser.typeTime(desktop, formatDateTime(markedTime));
  await desktop.getByText("Watched tracks: 1").waitFor();
  await searchFor(desktop, "trawl");
  await getPanel(desktop, "Track").getByText("second").waitFor();
  await pressButton(desktop, "Acknowledge all");
  await desktop.getByText("A replay cannot be changed").waitFor();
  await dismissNotices(desktop);
  await pressButton(desktop, "Live");
});

void test("a change fails over from a hung replica, and a partition refuses it", async () => {
  await waitForHeadline(desktop, "GLOBAL");
  await pressButton(desktop, "Edit mark");
  await desktop.getByLabel("Note").fill("third");
  await pauseNodes([roots[0]], () => saveForm(desktop));
  await pauseNodes(roots.slice(0, 2), async () => {
    await waitForHeadline(tablet, "PARTIAL");
    await tablet.getByText("A partial picture raises only distress alarms").waitFor();
    await pressButton(tablet, "Stop watching Trawler");
    await tablet.getByText("This station is cut off from the majority").waitFor();
    await dismissNotices(tablet);
    const headers = { authorization: `Bearer ${writeToken}` };
    const response = await fetch(`${roots[2].api}/v1/zones/1`, { method: "DELETE", headers });
    assert.match(`${response.status} ${await response.text()}`, /^503 .*cut off from the majority/);
  });
  await waitForHeadline(tablet, "GLOBAL");
  const [{ note, watched }] = (await waitUntil(fetchAnnotations)).marks;
  assert.deepEqual([note, watched], ["third", true]);
});

void test("a watched track that goes stale raises an alarm with its last position", async () => {
  await pressButton(tablet, "Acknowledge all");
  await pauseNodes(await launcher.waitForNodes("radar"), async () => {
    const alarms = tablet.getByRole("list", { name: "Alarms" });
    await alarms
      .getByRole("button", { name: /Trawler went stale 19°5\d\.\d\d′S/ })
      .last()
      .click();
    await getPanel(tablet, "Track").getByText("Stale: not observed").waitFor();
    await tablet
      .getByRole("list", { name: "Watched tracks" })
      .getByText(/stale \d+ s/)
      .waitFor();
  });
});

void test("a watched track that ends raises an alarm, and its name still finds its note", async () => {
  const headers = { authorization: `Bearer ${writeToken}`, "content-type": "application/json" };
  // Clutter is seen by one radar, and ends within seconds.
  const { name } = await waitUntil(async () => {
    const { tracks } = await fetchPath<Picture>("/v1/picture");
    const echo = tracks.findLast(
      ({ domain, sources }) => domain === "surface" && sources.length < 2,
    );
    const body = JSON.stringify({ name: `Echo ${echo?.id}`, note: "faint", watched: true });
    if (echo)
      await fetch(`${roots[0].api}/v1/marks/${echo.id}`, { method: "PATCH", headers, body });
    return (await fetchAnnotations()).marks.find(({ end }) => end?.reason === "lost");
  });
  await desktop.getByRole("button", { name: `${name} ended` }).waitFor();
  await searchFor(desktop, name);
  await getPanel(desktop, "Track").getByText("Not in this picture: lost.").waitFor();
  await getPanel(desktop, "Track").getByText("faint").waitFor();
  await pressButton(desktop, "Edit mark");
  await sendChange(desktop, "Remove");
  await desktop
    .getByRole("button", { name: `Stop watching ${name}`, exact: true })
    .waitFor({ state: "detached" });
});
