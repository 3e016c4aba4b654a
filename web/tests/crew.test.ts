/** A crew's console on a phone, on real nodes: a root, its boat, and a radar 40 km to the east. */

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";

import type { Page } from "playwright-core";

import type { Picture } from "../src/api";
import { COLOR } from "../src/chart/paint";
import type { Annotations } from "../src/marks/api";
import { fetchJson } from "../src/request";
import * as browser from "./support/browser";
import { getPanel, readFigure, searchFor, waitForHeadline, waitUntil } from "./support/browser";

/** The process ID keeps these loopback addresses apart from those of other test runs. */
const SUBNET_SUFFIX = `${(process.pid >> 8) & 255}.${process.pid & 255}`;
const [ROOT_ID, BOAT_ID, REMOTE_ID] = [1, 2, 3];
/** The boat sails north from 63° N 4° E. Its target is still, 4 NM north and 1 NM east of there. */
const BOAT_SPEED_KN = 10;
const START_TIME_MS = Date.now();

const directory = mkdtempSync(join(tmpdir(), "trackmesh-console-crew-"));
const nodes = new Map<number, ChildProcess>();
const socket = createSocket("udp4");
const feedTimer = setInterval(feedRadars, 500);
let phone: Page;
let link: string;
let targetId: string;
/** A second target lies 2 NM west of the boat. */
let hasSecondTarget = false;

function getAddress(id: number): string {
  return `127.${SUBNET_SUFFIX}.${id}`;
}

function fetchFrom<T>(id: number, path: string): Promise<T> {
  return fetchJson<T>({ urls: [`http://${getAddress(id)}:7480`], token: "" }, path, 5000);
}

function sendSentences(id: number, bodies: string[]) {
  const formatSentence = (body: string) => {
    const checksum = Buffer.from(body).reduce((sum, byte) => sum ^ byte, 0);
    return `$${body}*${checksum.toString(16).toUpperCase().padStart(2, "0")}\r\n`;
  };
  socket.send(bodies.map(formatSentence).join(""), 10110, getAddress(id));
}

function feedRadars() {
  const sailedNm = (BOAT_SPEED_KN * (Date.now() - START_TIME_MS)) / 3_600_000;
  const minutes = (sailedNm * (1852 / 1857.7)).toFixed(5).padStart(8, "0");
  const rangeNm = Math.hypot(1, 4 - sailedNm).toFixed(4);
  const bearing = ((Math.atan2(1, 4 - sailedNm) * 180) / Math.PI).toFixed(2);
  sendSentences(BOAT_ID, [
    `GPRMC,,A,63${minutes},N,00400.000,E,${BOAT_SPEED_KN},0,,,,A`,
    `RATTM,1,${rangeNm},${bearing},T,0,0,T,,,N,,T,,,A`,
    ...(hasSecondTarget ? [`RATTM,2,2,270,T,${BOAT_SPEED_KN},0,T,,,N,,T,,,A`] : []),
  ]);
  sendSentences(REMOTE_ID, ["RATTM,1,1,0,T,0,0,T,,,N,,T,,,A"]);
}

function runCommand(line: string): string {
  return execFileSync(browser.BINARY_PATH, line.split(" "), {
    cwd: directory,
    stdio: "pipe",
  }).toString();
}

function startNode(id: number) {
  const role = id === ROOT_ID ? "root" : "radar";
  const parameters = [role, "--config", `${role}-${id}.toml`];
  nodes.set(id, spawn(browser.BINARY_PATH, parameters, { cwd: directory, stdio: "ignore" }));
}

async function killNode(id: number) {
  const node = nodes.get(id);
  if (node?.kill("SIGKILL")) await once(node, "exit");
}

before(async () => {
  const getFeed = (id: number) => `ttm,udp://${getAddress(id)}:10110,12,1`;
  const rows = [
    `${ROOT_ID},root,Station,,,,,,63,4`,
    `${BOAT_ID},radar,KV Tromsø,surface,${getFeed(BOAT_ID)},,`,
    `${REMOTE_ID},radar,Cape,,${getFeed(REMOTE_ID)},63,4.8`,
  ].map((row, index) => `${row},${getAddress(index + 1)}:7480,write.token,data-${index + 1}`);
  const header =
    "id,role,name,unit_domain,format,input,range_km,scan_period_s,lat,lon," +
    "api_listen,api_write_token_file,data_directory";
  writeFileSync(join(directory, "fleet.csv"), [header, ...rows].join("\n"));
  const radio = `--subnet ${getAddress(0)}/24 --multicast-group 239.${SUBNET_SUFFIX}.1`;
  runCommand(`fleet fleet.csv ${radio} --rate-mbit-s 10 --out .`);
  for (const line of ["keygen network.key", "keygen write.token", "root init --config root-1.toml"])
    runCommand(line);
  [ROOT_ID, BOAT_ID, REMOTE_ID].forEach(startNode);
  targetId = await waitUntil(async () => {
    const { tracks } = await fetchFrom<Picture>(ROOT_ID, "/v1/picture");
    const target = tracks.find(({ sources, unit }) => sources[0][0] === BOAT_ID && !unit);
    return tracks.length === 3 ? target?.id : undefined;
  });
  const token = readFileSync(join(directory, "write.token"), "utf8").trim();
  link = `http://${getAddress(BOAT_ID)}:7480/#write_token=${token}`;
  phone = await browser.openPage(link, { isPhone: true });
  await waitForHeadline(phone, "GLOBAL");
});

after(async () => {
  clearInterval(feedTimer);
  socket.close();
  for (const id of nodes.keys()) await killNode(id);
  rmSync(directory, { recursive: true });
});

function tapButton(name: string) {
  return phone.getByRole("button", { name, exact: true }).first().tap();
}

async function saveName(name: string) {
  await phone.getByRole("button", { name: /^(Name or classify|Edit mark)$/ }).tap();
  await phone.getByLabel("Name", { exact: true }).fill(name);
  await tapButton("Save");
}

function waitForSavedName(name: string) {
  return waitUntil(async () => {
    const { marks } = await fetchFrom<Annotations>(ROOT_ID, "/v1/annotations");
    return marks.some((mark) => mark.track === targetId && mark.name === name);
  });
}

void test("the console asks only for its surroundings, until its view reaches further", async () => {
  await waitUntil(async () => (await readFigure(phone, "tracks")) === "2");
  await waitUntil(async () => (await browser.countPixels(phone, COLOR.friendly)) > 30);
  for (let count = 0; count < 4; count++) await tapButton("−");
  await waitUntil(async () => (await readFigure(phone, "tracks")) === "3");
  await tapButton("Fit");
  await waitUntil(async () => (await readFigure(phone, "tracks")) === "2");
});

void test("a phone gives most of its screen to the chart, and fits a finger", async () => {
  const chart = await phone.locator(".chart").boundingBox();
  assert.ok(chart && chart.height > 0.65 * 700, JSON.stringify(chart));
  await tapButton("More");
  const misfits = await phone
    .locator("button:visible, input[type=search]")
    .evaluateAll((controls) =>
      controls
        .filter((control) => {
          const { left, right, height } = control.getBoundingClientRect();
          return left < 0 || right > 390 || (height < 40 && !control.closest(".banner"));
        })
        .map((control) => control.outerHTML),
    );
  assert.deepEqual(misfits, []);
  await tapButton("More");
});

void test("a track has its bearing, range and closest approach from own ship", async () => {
  await searchFor(phone, "tromso");
  await getPanel(phone, "Track").getByText("KV Tromso: own ship").waitFor();
  await searchFor(phone, targetId);
  const reading = phone.getByRole("group", { name: "From own ship" });
  const pattern =
    /Bearing\s01[45]°T\sRange\s(3\.[6-9]|4\.[01])\d NM\sCPA\s(0\.9|1\.0)\d NM\sTCPA\s2[0-5] min/;
  await waitUntil(async () => pattern.test(await reading.innerText()));
  const tablet = await browser.openPage(link, { isTablet: true });
  await waitForHeadline(tablet, "GLOBAL");
  await searchFor(tablet, targetId);
  await tablet.getByRole("group", { name: "From own ship" }).getByText("TCPA").waitFor();
  await tablet.close();
});

void test("a mark is saved over the radio, or pending until the partition heals", async () => {
  await saveName("Skiff");
  await waitForSavedName("Skiff");
  await phone.getByRole("button", { name: "Edit mark" }).waitFor();
  await killNode(ROOT_ID);
  await waitForHeadline(phone, "PARTIAL");
  await saveName("Launch");
  await getPanel(phone, "Track").getByText('Pending: name "Launch"').waitFor();
  await phone.reload();
  const pending = phone.getByText("Marks pending on this radar: 1");
  await pending.waitFor();
  startNode(ROOT_ID);
  await waitForSavedName("Launch");
  await pending.waitFor({ state: "detached" });
});

void test("a mark that conflicts with a change ashore is shown as refused", async () => {
  await waitForHeadline(phone, "GLOBAL");
  await getPanel(phone, "Track").getByText("Launch", { exact: true }).waitFor();
  await killNode(ROOT_ID);
  await waitForHeadline(phone, "PARTIAL");
  await saveName("Raft");
  const pending = phone.getByText("Marks pending on this radar: 1");
  await pending.waitFor();
  await killNode(BOAT_ID);
  await phone.waitForEvent("requestfailed", (request) => request.url().endsWith("/v1/outbox"));
  await waitForHeadline(phone, "FEED LOST");
  assert.ok(await pending.isVisible());
  startNode(ROOT_ID);
  const rootUrl = `http://${getAddress(ROOT_ID)}:7480`;
  await waitUntil(() =>
    runCommand(`mark ${targetId} ${rootUrl} --token-file write.token --name Ferry`),
  );
  startNode(BOAT_ID);
  const notice = getPanel(phone, "Changes").getByText(
    /name "Raft".*another officer has changed the name/,
  );
  await notice.waitFor();
  await waitForSavedName("Ferry");
  await tapButton("Dismiss");
  await notice.waitFor({ state: "detached" });
});

void test("the mark of a target that only the partition saw is shown at its last position", async () => {
  await killNode(ROOT_ID);
  hasSecondTarget = true;
  const listWesternIds = async () => {
    const { tracks } = await fetchFrom<Picture>(BOAT_ID, "/v1/picture");
    return tracks.filter(({ lon }) => lon < 3.99).map(({ id }) => id);
  };
  const id = await waitUntil(async () => (await listWesternIds()).at(0));
  runCommand(
    `mark ${id} http://${getAddress(BOAT_ID)}:7480 --token-file write.token --name Dinghy --watched yes`,
  );
  hasSecondTarget = false;
  await waitUntil(async () => (await listWesternIds()).length === 0);
  startNode(ROOT_ID);
  await getPanel(phone, "Changes").getByText("The track was not found").waitFor();
  const desktop = await browser.openPage(link.replace(getAddress(BOAT_ID), getAddress(ROOT_ID)));
  await waitForHeadline(desktop, "GLOBAL");
  const stopButton = desktop.getByRole("button", { name: "Stop watching Dinghy" });
  await stopButton.click();
  await stopButton.waitFor({ state: "detached" });
});
