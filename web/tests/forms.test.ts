/** Forms, notices and fields keep what the officer has typed, and say what became of it. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { COLOR } from "../src/chart/paint";
import {
  countPixels,
  getPanel,
  locateInChart,
  openPage,
  pressButton,
  searchFor,
  typeZone,
  waitForHeadline,
  waitForRedraw,
  waitUntil,
} from "./support/browser";
import { openConsole } from "./support/mock-network";
import { buildAlarm, buildMark } from "./support/pictures";

void test("the console works while the browser blocks site data", async (t) => {
  const { network } = await openConsole(t);
  const initScript = `for (const name of ["localStorage", "sessionStorage"])
    Object.defineProperty(window, name, { get() { throw new DOMException("", "SecurityError"); } });`;
  const page = await openPage(network.replicas[0].url, { initScript });
  t.after(() => page.close());
  await waitForHeadline(page, "GLOBAL");
  await searchFor(page, "63");
  await pressButton(page, "Watch");
  assert.equal((await network.waitForChange()).target, "PATCH /v1/marks/63");
});

void test("the form of a lost track outlives the removal of its mark", async (t) => {
  const { page, network } = await openConsole(t);
  const { sighting } = buildAlarm(1);
  network.setAnnotations({ marks: [buildMark("9", { name: "Nord", watched: true, sighting })] });
  await page.getByLabel("Watched tracks").getByText("Nord").click();
  await pressButton(page, "Edit mark");
  await page.getByLabel("Note").fill("armed");
  network.setAnnotations({ marks: [] });
  await page.getByText("The mark was removed.").waitFor();
  assert.equal(await page.getByLabel("Note").inputValue(), "armed");
  await pressButton(page, "Cancel");
  assert.equal(await getPanel(page, "Track").getByRole("button", { name: "Watch" }).count(), 0);
});

void test("an unconfirmed change that a change of another field cancels is not saved", async (t) => {
  const { page, network } = await openConsole(t);
  await searchFor(page, "63");
  const saveField = async (label: string) => {
    await pressButton(page, "Name or classify");
    await page.getByLabel(label).fill("text");
    await pressButton(page, "Save");
  };
  await saveField("Note");
  (await network.waitForChange()).answer(504);
  await page.getByText("Not confirmed").waitFor();
  await pressButton(page, "Cancel");
  await saveField("Name");
  (await network.waitForChange()).answer(409);
  (await network.waitForChange()).answer(200);
  await page.getByText("Not saved. A later change has cancelled it.").waitFor();
});

void test("a refusal in a replay clears once the alarm is acknowledged", async (t) => {
  const { page, network } = await openConsole(t);
  network.setAnnotations({ alarms: [buildAlarm(1), buildAlarm(2)] });
  await getPanel(page, "Watch").waitFor();
  await pressButton(page, "−30 s");
  await waitForHeadline(page, "REPLAY");
  await page.getByRole("button", { name: "Acknowledge", exact: true }).last().click();
  await page.getByText("Not saved").waitFor();
  await pressButton(page, "Live");
  const acknowledgement_time = network.getTime();
  network.setAnnotations({ alarms: [1, 2].map((id) => buildAlarm(id, { acknowledgement_time })) });
  await page.getByText("Not saved").waitFor({ state: "detached" });
});

void test("acknowledged rows do not hide an open alarm", async (t) => {
  const { page, network } = await openConsole(t);
  const alarms = Array.from({ length: 20 }, (_, index) => buildAlarm(index + 1));
  network.setAnnotations({ alarms });
  await page.getByText("Open alarms: 20").waitFor();
  const acknowledgement_time = network.getTime() + 3600;
  network.setAnnotations({
    alarms: alarms.map((a) => (a.id < 20 ? { ...a, acknowledgement_time } : a)),
  });
  await page.getByText("Open alarms: 1", { exact: true }).waitFor();
  await page.getByText("Ack all").waitFor();
});

void test("a bad corner is reported although its field is collapsed", async (t) => {
  const { page } = await openConsole(t);
  await typeZone(page, "New alarm zone", "Bay", "63N 4E\nnorth");
  await page.getByText("Corners as text").click();
  await pressButton(page, "Save");
  await page.getByLabel("Corners, one a line").waitFor();
});

void test("typing replaces the text of the replay field", async (t) => {
  const { page } = await openConsole(t);
  await page.getByLabel("Time in UTC").click();
  await page.keyboard.type("17:35");
  assert.equal(await page.getByLabel("Time in UTC").inputValue(), "17:35");
});

void test("following survives a click on the track, and a phone's panel leaves it visible", async (t) => {
  const { page } = await openConsole(t);
  await searchFor(page, "63");
  await pressButton(page, "Follow");
  await waitForRedraw(page);
  await page.mouse.click(...(await locateInChart(page)));
  await waitForRedraw(page);
  assert.equal(
    await page.getByRole("button", { name: "Follow" }).getAttribute("aria-pressed"),
    "true",
  );
  await page.setViewportSize({ width: 360, height: 740 });
  await waitUntil(async () => {
    const [chart, panel] = await Promise.all(
      [".chart", "aside:not(.watch)"].map((selector) => page.locator(selector).boundingBox()),
    );
    return chart && panel && panel.y > chart.y + chart.height / 3;
  });
  await waitUntil(async () => (await countPixels(page, COLOR.surface)) > 0);
});

void test("a link with a position and no scale goes there, and a replay explains Network", async (t) => {
  const { page, network } = await openConsole(t);
  await page.goto(`${network.replicas[0].url}/#at=60,5&network=on`);
  await page.waitForURL(/at=60\.0+,5\.0+&scale=25/);
  await pressButton(page, "−30 s");
  await page.getByText("The network is not saved").waitFor();
});

void test("the open form of the past takes each new marked position", async (t) => {
  const { page } = await openConsole(t);
  await searchFor(page, "63N 4E");
  await page.getByRole("button", { name: "Past", exact: true }).click();
  await searchFor(page, "62N 5E");
  const subject = page.getByLabel("Position or MMSI");
  await waitUntil(async () => (await subject.inputValue()).startsWith("62"));
});
