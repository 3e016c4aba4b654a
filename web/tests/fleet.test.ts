/** The console on real nodes that `trackmesh fleet` configured, with a token and TLS. */

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";

import type { Page } from "playwright-core";

import { formatDateTime } from "../src/units";
import {
  BINARY_PATH,
  openPage,
  readShownTime,
  typeTime,
  waitForHeadline,
  waitUntil,
} from "./support/browser";

/** The process ID keeps these loopback addresses apart from those of other test runs. */
const SUBNET_SUFFIX = `${(process.pid >> 8) & 255}.${process.pid & 255}`;
const ROOT_IDS = [1, 2, 3];
/** It runs, but nothing sends to its feed. */
const UNFED_RADAR_ID = 4;
/** It is declared and never started. */
const ABSENT_RADAR_ID = 5;

const directory = mkdtempSync(join(tmpdir(), "trackmesh-console-fleet-"));
const nodes = new Map<number, ChildProcess>();
let page: Page;

function getHost(id: number): string {
  return `127.${SUBNET_SUFFIX}.${id}:7480`;
}

function runCommand(line: string): string {
  return execFileSync(BINARY_PATH, line.split(" "), { cwd: directory, stdio: "pipe" }).toString();
}

function startNode(role: string, id: number) {
  const parameters = [role, "--config", `${role}-${id}.toml`];
  nodes.set(id, spawn(BINARY_PATH, parameters, { cwd: directory, stdio: "ignore" }));
}

function writeFleetFile() {
  const buildRow = (id: number) => {
    const input = `udp://${getHost(id).replace("7480", "8600")}`;
    const role = ROOT_IDS.includes(id) ? "root,,,," : `radar,cat062,${input},20,2.5`;
    const writeToken = ROOT_IDS.includes(id) ? "write.token" : "";
    return `${id},${role},63.${id},4,${getHost(id)},api.token,${writeToken},api-${id}.crt,api-${id}.key,data-${id}`;
  };
  const header =
    "id,role,format,input,range_km,scan_period_s,lat,lon,api_listen,api_token_file," +
    "api_write_token_file,api_tls_certificate_file,api_tls_key_file,data_directory";
  const rows = [...ROOT_IDS, UNFED_RADAR_ID, ABSENT_RADAR_ID].map(buildRow);
  writeFileSync(join(directory, "fleet.csv"), [header, ...rows].join("\n"));
}

before(async () => {
  writeFleetFile();
  const radio = `--subnet 127.${SUBNET_SUFFIX}.0/24 --multicast-group 239.${SUBNET_SUFFIX}.1`;
  runCommand(`fleet fleet.csv ${radio} --rate-mbit-s 10 --out .`);
  runCommand("keygen network.key");
  runCommand("keygen api.token");
  runCommand("keygen write.token");
  runCommand(`certificate root-1.toml root-2.toml root-3.toml radar-${UNFED_RADAR_ID}.toml`);
  for (const id of ROOT_IDS) runCommand(`root init --config root-${id}.toml`);
  for (const id of ROOT_IDS) startNode("root", id);
  startNode("radar", UNFED_RADAR_ID);
  page = await waitUntil(() => openPage(`https://${getHost(1)}`));
});

async function killNodes() {
  const running = [...nodes.values()].filter((node) => node.kill("SIGKILL"));
  await Promise.all(running.map((node) => once(node, "exit")));
}

after(async () => {
  await killNodes();
  rmSync(directory, { recursive: true });
});

async function enterToken(target: Page, token?: string) {
  await target
    .getByLabel("API token")
    .fill(token ?? readFileSync(join(directory, "api.token"), "utf8"));
  await target.keyboard.press("Enter");
}

void test("the page asks for the token, and refuses a wrong one", async () => {
  await enterToken(page, "not-the-token-of-this-fleet");
  await page.getByText("has not accepted the token").waitFor();
  await enterToken(page);
  await waitForHeadline(page, "GLOBAL");
});

void test("the roster lists a radar without a feed, one never heard, and one off duty", async () => {
  await page.getByRole("button", { name: "0 / 2" }).click();
  const panel = page.getByRole("region", { name: "Radars" });
  await panel.getByText(`R${UNFED_RADAR_ID}feed failed: no data arrives`).waitFor();
  await panel.getByText(`R${ABSENT_RADAR_ID}never heard`).waitFor();
  await waitUntil(() => {
    runCommand(`roster off-duty ${ABSENT_RADAR_ID} --config root-2.toml`);
    return true;
  });
  await panel.getByText(`R${ABSENT_RADAR_ID}off duty`).waitFor();
  await page.getByRole("button", { name: "0 / 1" }).click();
});

void test("live and replay continue on another replica while the first hangs", async () => {
  await page.keyboard.press("n");
  await page.getByRole("link", { name: "Root 3" }).waitFor();
  nodes.get(1)?.kill("SIGSTOP");
  await page.getByText(/^Root 1no answer/).waitFor();
  const hangTime = await readShownTime(page);
  const liveTime = await waitUntil(async () => {
    const text = await page.locator(".banner").innerText();
    const match = /^GLOBAL[^]*?(\d{4}-\d\d-\d\d)\s+(\S+Z)/.exec(text);
    const time = Date.parse(`${match?.[1]}T${match?.[2]}`) / 1000;
    return time > hangTime ? time : undefined;
  });
  await waitUntil(async () => (await readShownTime(page)) > liveTime);
  await typeTime(page, formatDateTime(liveTime));
  await waitForHeadline(page, "REPLAY");
  await waitUntil(async () => (await readShownTime(page)) === liveTime);
  assert.notEqual(await page.locator("[data-figure=source]").innerText(), `From ${getHost(1)}`);
  nodes.get(1)?.kill("SIGCONT");
});

void test("the console of a radar fails over to a replica when that radar dies", async () => {
  const radarPage = await openPage(`https://${getHost(UNFED_RADAR_ID)}`);
  await enterToken(radarPage);
  await radarPage.locator("input[type=range]:enabled").waitFor();
  nodes.get(UNFED_RADAR_ID)?.kill("SIGKILL");
  await radarPage.getByText(/^From .*\.[123]:7480$/).waitFor();
  await waitForHeadline(radarPage, "GLOBAL");
});

void test("a zone needs the write token, and survives the loss of all disks through a backup", async () => {
  await page.getByRole("button", { name: "Live" }).click();
  await waitForHeadline(page, "GLOBAL");
  await page.keyboard.press("z");
  await page.getByRole("button", { name: "New alarm zone" }).click();
  await page.getByLabel("Name").fill("Harbour");
  await page.getByText("Corners as text").click();
  await page.getByLabel("Corners, one a line").fill("63N 4E\n63N 5E\n64N 5E");
  await page.getByRole("button", { name: "Save" }).click();
  for (const name of ["api.token", "write.token"]) {
    await page
      .getByText(name === "api.token" ? "needs the write token" : "token is wrong")
      .waitFor();
    await page.getByLabel("Write token").fill(readFileSync(join(directory, name), "utf8"));
    await page.keyboard.press("Enter");
  }
  await page.getByRole("button", { name: "Edit Harbour" }).waitFor();
  const savedTime = await readShownTime(page);
  await waitUntil(async () => (await readShownTime(page)) > savedTime + 2);
  runCommand("root backup --to backup --config root-2.toml");
  await killNodes();
  for (const id of ROOT_IDS) {
    rmSync(join(directory, `data-${id}`), { recursive: true });
    // The third starts with an empty disk.
    if (id < 3) runCommand(`root restore --from backup --config root-${id}.toml`);
    startNode("root", id);
  }
  const output = await waitUntil(() =>
    runCommand("root recover --accept-data-loss --config root-1.toml"),
  );
  const joinCommand = /root join --epoch \w+/.exec(output)?.[0];
  assert.ok(joinCommand, output);
  for (const id of [2, 3]) runCommand(`${joinCommand} --config root-${id}.toml`);
  const newPage = await waitUntil(() => openPage(`https://${getHost(3)}/?pinned`));
  await enterToken(newPage);
  await waitForHeadline(newPage, "GLOBAL");
  await newPage.keyboard.press("z");
  await newPage.getByRole("button", { name: "Edit Harbour" }).waitFor();
});
