/** Conflicts, failures and late answers of changes, in a browser against mock replicas. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Page } from "playwright-core";

import type { Zone } from "../src/marks/api";
import {
  locateInChart,
  pressButton,
  readShownTime,
  searchFor,
  typeZone,
  waitForHeadline,
  waitForRedraw,
  waitUntil,
} from "./support/browser";
import { openConsole } from "./support/mock-network";
import { buildAlarm, buildMark, buildTrack, buildZone } from "./support/pictures";

const CORNERS = "63N 4E\n63.05N 4E\n63N 4.1E";
const HOSTILE = { name: "Trawler", classification: "hostile", note: "", watched: false } as const;

async function openMarkForm(context: TestContext) {
  const { page, network } = await openConsole(context, {
    tracks: [buildTrack("63"), buildTrack("64")],
  });
  network.setAnnotations({ marks: [buildMark("63", HOSTILE)] });
  await searchFor(page, "63");
  // A reload or a second tab takes the selection from the address, which follows with a delay.
  await page.waitForURL(/track=63/);
  await pressButton(page, "Edit mark");
  return { page, network };
}

async function openZoneForm(context: TestContext) {
  const { page, network } = await openConsole(context);
  network.setAnnotations({ zones: [buildZone()] });
  await pressButton(page, "Zones");
  await pressButton(page, "Edit Bay");
  await page.getByLabel("Name").fill("Harbour");
  return { page, network };
}

void test("a removal expects the mark as it was opened, and a conflict names each field", async (t) => {
  const { page, network } = await openMarkForm(t);
  const other = { ...HOSTILE, note: "armed", watched: true };
  network.setAnnotations({ marks: [buildMark("63", other)] });
  await page.getByText("armed").waitFor();
  await pressButton(page, "Remove");
  const { target, body, answer } = await network.waitForChange();
  assert.deepEqual([target, body], ["DELETE /v1/marks/63", { expected: HOSTILE }]);
  answer(409);
  await page.getByText("Changed meanwhile: note, watch state").waitFor();
  await pressButton(page, "Remove");
  assert.deepEqual((await network.waitForChange()).body, { expected: other });
});

void test("a field that is set back is sent, and a conflict may precede its picture", async (t) => {
  const { page, network } = await openMarkForm(t);
  for (const name of ["neutral", "hostile"]) await page.getByLabel("Class").selectOption(name);
  const saveExpecting = async (classification: string) => {
    await pressButton(page, "Save");
    const { body, answer } = await network.waitForChange();
    assert.deepEqual(body, { classification: "hostile", expected: { classification } });
    return answer;
  };
  (await saveExpecting("hostile"))(409);
  await page.getByRole("alert").waitFor();
  network.setAnnotations({ marks: [buildMark("63", { ...HOSTILE, classification: "friendly" })] });
  await page.getByText("Changed meanwhile: class").waitFor();
  (await saveExpecting("friendly"))(200);
  await page.getByRole("button", { name: "Edit mark" }).waitFor();
  assert.equal(await page.getByRole("alert").count(), 0);
});

void test("renaming a zone keeps the shape that another officer has given it", async (t) => {
  const { page, network } = await openZoneForm(t);
  await pressButton(page, "Save");
  (await network.waitForChange()).answer(409);
  await page.getByRole("alert").waitFor();
  const other = buildZone({
    revision: 2,
    vertices: buildZone().vertices.with(0, { lat: 62, lon: 3 }),
  });
  network.setAnnotations({ zones: [other] });
  await page.getByText("Changed meanwhile: shape").waitFor();
  await pressButton(page, "Save");
  const { body, answer } = await network.waitForChange();
  assert.deepEqual(body, { ...other, name: "Harbour" });
  network.setAnnotations({ zones: [{ ...other, revision: 3, name: "Fjord" }] });
  answer(409);
  await page.getByText(/Fjord.*Saving again replaces its name/).waitFor();
});

void test("a refusal is shown after its panel has closed, and the drawing is kept", async (t) => {
  const { page, network } = await openConsole(t);
  await searchFor(page, "63");
  await pressButton(page, "Watch");
  await pressButton(page, "Close");
  (await network.waitForChange()).answer(503);
  await page.getByText("Watch Track 63: Not saved").waitFor();
  await typeZone(page, "New alarm zone", "Bay", CORNERS);
  await pressButton(page, "Save");
  await pressButton(page, "Close");
  (await network.waitForChange()).answer(503);
  await page.getByText("Zone Bay: Not saved").waitFor();
  await pressButton(page, "Reopen");
  await page.getByText("Corners as text: 3").waitFor();
});

void test("a picture confirms a mark and a zone whose answers were lost", async (t) => {
  const { page, network } = await openMarkForm(t);
  await page.getByLabel("Note").fill("armed ");
  await pressButton(page, "Save");
  (await network.waitForChange()).answer(504);
  await page.getByRole("alert").waitFor();
  network.setAnnotations({ marks: [buildMark("63", { ...HOSTILE, watched: true })] });
  await page.getByText("Watched tracks: 1").waitFor();
  assert.equal(await page.locator("form.editor").count(), 1);
  network.setAnnotations({ marks: [buildMark("63", { ...HOSTILE, note: "armed" })] });
  await page.locator("form.editor").waitFor({ state: "detached" });
  await page.getByText("Mark of Trawler: Saved").waitFor();
  await typeZone(page, "New alarm zone", "Bay", `${CORNERS}\n62.9123456N 4.0512345E\n63N 4E`);
  await pressButton(page, "Save");
  const { body, answer } = await network.waitForChange();
  answer(504);
  await page.getByText("Zone Bay: Not confirmed").waitFor();
  // A replica drops the corner that closes the ring.
  const sent = body as Zone;
  network.setAnnotations({
    zones: [{ ...sent, vertices: sent.vertices.slice(0, -1), revision: 9 }],
  });
  await page.getByText("Zone Bay: Saved").waitFor();
  await page.getByRole("button", { name: "Edit Bay" }).waitFor();
});

void test("the notice of a failed drop outlasts another correction of its track", async (t) => {
  const { page, network } = await openConsole(t, { tracks: [buildTrack("63"), buildTrack("64")] });
  await searchFor(page, "63");
  await pressButton(page, "Correct");
  await pressButton(page, "Drop");
  (await network.waitForChange()).answer(504);
  await page.getByText("Drop of track 63: Not confirmed").waitFor();
  await pressButton(page, "Merge with track 64");
  // The first request cancels the drop.
  for (const status of [409, 200]) (await network.waitForChange()).answer(status);
  await page.getByText("Drop of track 63: Not saved. A later change has cancelled it").waitFor();
});

void test("the draft of a mark survives the form of another track", async (t) => {
  const { page } = await openMarkForm(t);
  await page.getByLabel("Note").fill("no lights");
  await searchFor(page, "64");
  await pressButton(page, "Name or classify");
  await searchFor(page, "63");
  await page.getByRole("heading", { name: "Track 63" }).waitFor();
  assert.equal(await page.getByLabel("Note").inputValue(), "no lights");
});

void test("a corner that is dragged during a save remains to be saved", async (t) => {
  const { page, network } = await openZoneForm(t);
  await searchFor(page, "63N 4E");
  await pressButton(page, "Save");
  await page.mouse.move(...(await locateInChart(page)));
  await page.mouse.down();
  await page.mouse.move(...(await locateInChart(page, -100)));
  await page.mouse.up();
  (await network.waitForChange()).answer(200);
  await page.getByText("are not saved yet").waitFor();
  network.setAnnotations({
    zones: [buildZone({ name: "Harbour", revision: 2 })],
    alarms: [buildAlarm(1)],
  });
  await page.getByText("entered Harbour").waitFor();
  await pressButton(page, "Save");
  const { revision, vertices } = (await network.waitForChange()).body as Zone;
  assert.deepEqual([revision, vertices[0].lon.toFixed(2)], [2, "3.98"]);
});

void test("a double click without a first click undoes no earlier corner", async (t) => {
  const { page } = await openConsole(t);
  await typeZone(page, "New alarm zone", "Bay", CORNERS);
  await page.mouse.click(...(await locateInChart(page, -200)));
  await page.getByText("Corners as text: 4").waitFor();
  await page.mouse.move(...(await locateInChart(page, -300, 100)));
  await page.mouse.down();
  await page.mouse.move(...(await locateInChart(page, -306, 100)));
  await page.mouse.up();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await waitForRedraw(page);
  assert.equal(await page.getByText("Corners as text: 4").count(), 1);
});

void test("only the alarms that were in view before the press are acknowledged", async (t) => {
  const { page, network } = await openConsole(t);
  const alarms = Array.from({ length: 294 }, (_, index) => buildAlarm(index + 1));
  network.setAnnotations({ alarms });
  const rows = page.getByRole("list", { name: "Alarms" }).getByRole("listitem");
  const button = page.getByRole("button", { name: "Acknowledge all", disabled: false });
  const readIds = async () => {
    const { body, answer } = await network.waitForChange();
    answer(200);
    return (body as { alarms: number[] }).alarms;
  };
  await button.click();
  const firstIds = await readIds();
  assert.ok(firstIds.includes(1) && Math.max(...firstIds) < 10, String(firstIds));
  await page.mouse.down();
  await rows.nth(100).evaluate((row) => row.scrollIntoView({ block: "nearest" }));
  await waitForRedraw(page);
  // This timer of the page fires after those of the rows.
  await page.evaluate(() => new Promise((resolve) => setTimeout(resolve, 1500)));
  await page.mouse.up();
  assert.ok(Math.max(...(await readIds())) < 10);
  await button.click();
  const lastIds = await readIds();
  assert.ok(lastIds.includes(100) && !lastIds.includes(50) && lastIds.length < 20, String(lastIds));
});

void test("the count of dropped alarms is not cut off", async (t) => {
  const { page, network } = await openConsole(t);
  const marks = [buildMark("63", { name: "A trawler with a very long name" })];
  network.setAnnotations({ marks, alarms: [buildAlarm(1, { overflow_count: 1234 })] });
  assert.ok(await page.getByText("1,234").evaluate((line) => line.scrollWidth <= line.clientWidth));
});

void test("a notice stops naming a lost feed once the feed is back", async (t) => {
  const { page, network } = await openConsole(t);
  await searchFor(page, "63");
  for (const replica of network.replicas) replica.isHung = true;
  await waitForHeadline(page, "FEED LOST");
  await pressButton(page, "Watch");
  await page.getByText("without a live picture").waitFor();
  network.replicas[0].isHung = false;
  await page.getByText("Not saved. It can be repeated now.").waitFor();
});

void test("the copies of a change share an ID, and the next change has another", async (t) => {
  const { page, network } = await openZoneForm(t);
  await pressButton(page, "Save");
  await waitUntil(() => network.changeIds.length === 3);
  (await network.waitForChange()).answer(409);
  await page.getByRole("alert").waitFor();
  await pressButton(page, "Save");
  await network.waitForChange();
  const [first, second, third, next] = network.changeIds;
  assert.match(first, /^[1-9]\d*-\d+$/);
  assert.deepEqual([second, third], [first, first]);
  assert.notEqual(next.split("-")[1], first.split("-")[1]);
});

void test("an unconfirmed change is cancelled before the next change of a mark", async (t) => {
  const { page, network } = await openMarkForm(t);
  const answerRequest = async (status: number) => {
    const { target, body, answer } = await network.waitForChange();
    const nonce = network.changeIds.at(-1)?.split("-")[1];
    answer(status);
    return { target, body, nonce };
  };
  await saveNote(page, "armed");
  const { nonce } = await answerRequest(504);
  await page.getByText("Not confirmed").waitFor();
  const cancellation = { target: "POST /v1/acknowledgements", body: { alarms: [] }, nonce };
  await saveNote(page, "");
  assert.deepEqual(await answerRequest(504), cancellation);
  await page.getByText("Not saved. An earlier change").waitFor();
  await saveNote(page, "");
  assert.deepEqual(await answerRequest(200), cancellation);
  const change = await answerRequest(200);
  assert.deepEqual(change.body, { note: "", expected: { note: "" } });
  assert.notEqual(change.nonce, nonce);
  await page.locator("form.editor").waitFor({ state: "detached" });
});

for (const isAnswered of [true, false])
  void test(`a reload does not forget ${isAnswered ? "an unconfirmed" : "a pending"} change`, async (t) => {
    const { page, network } = await openMarkForm(t);
    await page.getByLabel("Note").fill("armed");
    await pressButton(page, "Save");
    const { answer } = await network.waitForChange();
    const nonce = network.changeIds.at(-1)?.split("-")[1];
    if (isAnswered) {
      answer(504);
      await page.getByText("Not confirmed").waitFor();
    }
    // A tab that crashes stores nothing on `pagehide`.
    if (!isAnswered) await page.evaluate(() => void (Storage.prototype.setItem = () => undefined));
    await page.reload();
    await pressButton(page, "Edit mark");
    await page.getByLabel("Note").fill("unarmed");
    await pressButton(page, "Save");
    const { target, body } = await network.waitForChange();
    assert.deepEqual([target, body], ["POST /v1/acknowledgements", { alarms: [] }]);
    assert.equal(network.changeIds.at(-1)?.split("-")[1], nonce);
  });

async function saveNote(page: Page, note: string) {
  await page.getByLabel("Note").fill(note);
  await pressButton(page, "Save");
}

/** Without `noopener` in `features`, the tab is a duplicate: it gets a copy of `sessionStorage`. */
async function openSecondMarkForm(page: Page, features: string): Promise<Page> {
  const [secondTab] = await Promise.all([
    page.waitForEvent("popup"),
    page.evaluate((text) => void open(location.href, "_blank", text), features),
  ]);
  // A page that is opened under a host alias is no secure context.
  await secondTab.evaluate(() => Reflect.deleteProperty(Navigator.prototype, "locks"));
  await pressButton(secondTab, "Edit mark");
  return secondTab;
}

for (const tabState of ["closed", "crashed", "open"])
  void test(`a second tab cancels the pending change of a tab that is ${tabState}`, async (t) => {
    const { page, network } = await openMarkForm(t);
    const secondTab = await openSecondMarkForm(page, "noopener");
    await saveNote(page, "armed");
    await network.waitForChange();
    const nonce = network.changeIds[0].split("-")[1];
    // A tab that crashes stores nothing on `pagehide`.
    if (tabState === "crashed")
      await page.evaluate(() => void (Storage.prototype.setItem = () => undefined));
    if (tabState !== "open") await page.goto("about:blank");
    await saveNote(secondTab, "unarmed");
    let change = await network.waitForChange();
    // The first tab may have sent further copies.
    while (JSON.stringify(change.body).includes('"armed"')) change = await network.waitForChange();
    assert.deepEqual([change.target, change.body], ["POST /v1/acknowledgements", { alarms: [] }]);
    assert.ok(network.changeIds.every((id) => id.endsWith(`-${nonce}`)));
  });

void test("a duplicated tab does not cancel a change that waits for the write token", async (t) => {
  const { page, network } = await openMarkForm(t);
  await saveNote(page, "armed");
  (await network.waitForChange()).answer(401);
  await page.getByLabel("Write token", { exact: true }).waitFor();
  await saveNote(await openSecondMarkForm(page, ""), "unarmed");
  assert.equal((await network.waitForChange()).target, "PATCH /v1/marks/63");
});

for (const track of ["63", "64"])
  void test(`a change does not overtake a pending one of ${track === "63" ? "the same" : "a merged"} track`, async (t) => {
    const { page, network } = await openMarkForm(t);
    await pressButton(page, "Cancel");
    await pressButton(page, "Watch");
    const { answer } = await network.waitForChange();
    if (track === "64") {
      Object.assign(network.content, {
        tracks: [buildTrack("64")],
        ended: [{ id: "63", reason: "merged", into: "64" }],
      });
      await page.waitForURL(/track=64/);
    }
    await pressButton(page, track === "63" ? "Edit mark" : "Name or classify");
    await saveNote(page, "armed");
    answer(504);
    const cancellation = await network.waitForChange();
    assert.equal(cancellation.target, "POST /v1/acknowledgements");
    cancellation.answer(409);
    assert.equal((await network.waitForChange()).target, `PATCH /v1/marks/${track}`);
  });

void test("a pending change delays no change of another mark, and a reload needs confirmation", async (t) => {
  const { page, network } = await openMarkForm(t);
  await saveNote(page, "armed");
  await network.waitForChange();
  await searchFor(page, "64");
  await pressButton(page, "Watch");
  assert.equal((await network.waitForChange()).target, "PATCH /v1/marks/64");
  const dialogTypes: string[] = [];
  page.on("dialog", (dialog) => {
    dialogTypes.push(dialog.type());
    void dialog.accept();
  });
  await page.reload();
  assert.deepEqual(dialogTypes, ["beforeunload"]);
});

void test("six tabs on one node leave a connection for a change", async (t) => {
  const { page, network } = await openMarkForm(t);
  for (const replica of network.replicas.slice(1)) replica.isHung = true;
  for (let index = 1; index < 6; index++) await openSecondMarkForm(page, "noopener");
  await saveNote(page, "armed");
  assert.equal((await network.waitForChange()).target, "PATCH /v1/marks/63");
});

void test("a tab stays live after the tab that started their shared feed has closed", async (t) => {
  const { page, network } = await openMarkForm(t);
  const secondTab = await openSecondMarkForm(page, "noopener");
  await page.goto("about:blank");
  const closingTime = network.getTime();
  await waitUntil(async () => (await readShownTime(secondTab)) > closingTime + 1);
});

void test("a tab whose shared worker does not load fails over, and joins it later", async (t) => {
  const { page, network } = await openConsole(t);
  // The status 404 stands for a script whose node has failed.
  await page.addInitScript(`{
    globalThis.isWorkerBlocked = true;
    globalThis.SharedWorker = class extends SharedWorker {
      constructor(url, options) {
        super(isWorkerBlocked ? "missing" : url, options);
        this.port.addEventListener("message", () => (globalThis.hasConnected = true));
      }
    };
  }`);
  await page.reload();
  await page.waitForRequest(`${network.replicas[2].url}/v1/timeline*`);
  await waitForHeadline(page, "GLOBAL");
  network.replicas[0].isHung = true;
  const hangTime = network.getTime();
  await waitUntil(async () => (await readShownTime(page)) > hangTime);
  await page.evaluate("isWorkerBlocked = false");
  network.replicas[0].isHung = false;
  await waitUntil(() => page.evaluate("globalThis.hasConnected"));
  const joinTime = network.getTime();
  await waitUntil(async () => (await readShownTime(page)) > joinTime + 3);
  await waitUntil(() => network.openStreams.size === 1);
});

void test("expected failure: tabs without a common worker share a stream", async (t) => {
  const { page, network } = await openMarkForm(t);
  await page.context().addInitScript("delete globalThis.SharedWorker");
  await openSecondMarkForm(page, "noopener");
  await assert.rejects(async () => {
    // A stream is closed for a moment when it reconnects.
    for (let sampleIndex = 0; sampleIndex < 100; sampleIndex++, await sleep(100))
      assert.ok(network.openStreams.size <= 1, "each tab has a stream");
  }, /each tab has a stream/);
});
