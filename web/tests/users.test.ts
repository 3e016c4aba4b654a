/** The login and the audit log of the console, on three real roots. */

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";

import type { Page } from "playwright-core";

import { type AuditRecord, filterRecords, joinPages } from "../src/account/audit-log";
import { BINARY_PATH, openPage, waitForHeadline, waitUntil } from "./support/browser";

/** The process ID keeps these loopback addresses apart from those of other test runs. */
const SUBNET_SUFFIX = `${(process.pid >> 8) & 255}.${process.pid & 255}`;
const ROOT_IDS = [1, 2, 3];
const PASSWORD = "blåbær og fløte";
const ZONE_NAME = "<img src=x onerror=alert(1)>";

const directory = mkdtempSync(join(tmpdir(), "trackmesh-console-users-"));
const roots: ChildProcess[] = [];

function runCommand(line: string): string {
  return execFileSync(BINARY_PATH, line.split(" "), { cwd: directory, stdio: "pipe" }).toString();
}

before(async () => {
  const rows = ROOT_IDS.map(
    (id) => `${id},root,63.${id},4,127.${SUBNET_SUFFIX}.${id}:7480,users.key,data-${id}`,
  );
  const header = "id,role,lat,lon,api_listen,api_user_key_file,data_directory";
  writeFileSync(join(directory, "fleet.csv"), [header, ...rows].join("\n"));
  writeFileSync(join(directory, "password"), PASSWORD);
  const radio = `--subnet 127.${SUBNET_SUFFIX}.0/24 --multicast-group 239.${SUBNET_SUFFIX}.1`;
  runCommand(`fleet fleet.csv ${radio} --rate-mbit-s 10 --out .`);
  for (const name of ["network", "users"]) runCommand(`keygen ${name}.key`);
  for (const id of ROOT_IDS) {
    runCommand(`root init --config root-${id}.toml`);
    const parameters = ["root", "--config", `root-${id}.toml`];
    roots.push(spawn(BINARY_PATH, parameters, { cwd: directory, stdio: "ignore" }));
  }
  for (const user of ["anna --role officer", "vera --role viewer"])
    await waitUntil(() =>
      runCommand(`user add ${user} --password-file password --config root-1.toml`),
    );
});

after(async () => {
  const running = roots.filter((root) => root.kill("SIGKILL"));
  await Promise.all(running.map((root) => once(root, "exit")));
  rmSync(directory, { recursive: true });
});

function openConsole(id: number): Promise<Page> {
  return openPage(`http://127.${SUBNET_SUFFIX}.${id}:7480`);
}

async function logIn(page: Page, name: string, password = PASSWORD) {
  await page.getByLabel("User").fill(name);
  await page.getByLabel("Password", { exact: true }).fill(password);
  await page.keyboard.press("Enter");
}

async function saveZone(page: Page) {
  await page.getByRole("button", { name: "Zones" }).click();
  await page.getByRole("button", { name: "New alarm zone" }).click();
  await page.getByLabel("Name").fill(ZONE_NAME);
  await page.getByText("Corners as text").click();
  await page.getByLabel("Corners, one a line").fill("63N 4E\n63N 5E\n64N 5E");
  await page.getByRole("button", { name: "Save" }).click();
}

void test("a viewer changes only their password, and logs out", async () => {
  const page = await openConsole(2);
  await logIn(page, "vera", "a wrong password");
  await page.getByText("the name or the password is wrong").waitFor();
  await logIn(page, "Vera");
  await waitForHeadline(page, "GLOBAL");
  await saveZone(page);
  await page.getByText("needs the role officer, and vera has viewer").first().waitFor();
  await page.getByRole("button", { name: "vera (viewer)" }).click();
  await page.getByLabel("Present password").fill(PASSWORD);
  for (const label of ["New password", "Repeat it"]) await page.getByLabel(label).fill(ZONE_NAME);
  await page.keyboard.press("Enter");
  await page.getByText("The password is changed").waitFor();
  await page.getByRole("button", { name: "Log out" }).click();
  await waitForHeadline(page, "NO PICTURE");
  await logIn(page, "vera", ZONE_NAME);
  await waitForHeadline(page, "GLOBAL");
});

void test("a session outlasts its root, signs a change, and ends with a revocation", async () => {
  const page = await openConsole(1);
  await logIn(page, "anna");
  await waitForHeadline(page, "GLOBAL");
  roots[0].kill("SIGKILL");
  await once(roots[0], "exit");
  await page.getByText(/^From .*\.[23]:7480$/).waitFor();
  await waitUntil(() => runCommand("user set-role vera officer --config root-2.toml"));
  await page.getByRole("button", { name: "Audit log" }).click();
  await saveZone(page);
  const panel = page.getByRole("region", { name: "Audit log" });
  await panel.getByText("zone.create").waitFor();
  await panel.getByLabel("Filter the log").fill("ANNA zone");
  await panel.getByText(/^1 of the last/).waitFor();
  assert.equal(await panel.locator("ins").first().innerText(), ZONE_NAME);
  assert.equal(await panel.locator("img").count(), 0);
  await panel.getByLabel("Filter the log").fill("user.change role");
  assert.equal(await panel.locator("del").innerText(), "viewer");
  runCommand("user revoke anna --config root-3.toml");
  await page.getByText("The session has ended").waitFor();
  await waitForHeadline(page, "NO PICTURE");
  assert.equal(await panel.count(), 0);
  await logIn(page, "vera", ZONE_NAME);
  await waitForHeadline(page, "GLOBAL");
  roots[1].kill("SIGKILL");
  await once(roots[1], "exit");
  await page.getByRole("button", { name: "vera (officer)" }).click();
  await page.getByRole("button", { name: "Log out" }).click();
  await page.getByText("The logout is not confirmed").waitFor();
});

void test("pages of the log are joined only without a gap", () => {
  const createPage = (...sequences: number[]) => ({
    records: sequences.map((sequence) => ({ sequence, cycle: sequence }) as AuditRecord),
    earlier_cycle: Math.min(...sequences) - 1,
    confirmed: true,
  });
  assert.deepEqual(joinPages(createPage(6, 5), createPage(5, 4, 3)), createPage(6, 5, 4, 3));
  assert.deepEqual(joinPages(createPage(6, 5), createPage(3, 2)), createPage(6, 5));
});

void test("a number in the filter of the log matches no part of another number", () => {
  const createRecord = (subject: string) => ({ subject, fields: [] }) as unknown as AuditRecord;
  const records = ["track 1", "track 17"].map(createRecord);
  assert.deepEqual(filterRecords(records, [], "track 1"), [records[0]]);
});

void test("the name of a ship in the filter of the log matches all records of its track", () => {
  const records = [
    { subject: "alarm 3 (entry of track 1 into zone 17)", fields: [] },
    { subject: "track 17", fields: [{ name: "note", old: "", new: "armed" }] },
    { subject: "track 1", fields: [{ name: "name", old: "", new: "Aurora" }] },
  ] as AuditRecord[];
  const marks = [{ track: "17", name: "Borealis" }];
  assert.deepEqual(filterRecords(records, marks, "aurora"), [records[0], records[2]]);
  assert.deepEqual(filterRecords(records, marks, "borealis"), [records[1]]);
});
