/**
 * Times alerts through the API, a webhook and the console, and each output to a display.
 * Usage: SCENARIO=reference TRACKMESH=../target/release/trackmesh npm run bench:outputs
 */

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer as createHttpServer } from "node:http";
import { type AddressInfo, createServer, type Server } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

import type { Picture } from "../src/api";
import type { Annotations } from "../src/marks/api";
import * as browser from "./support/browser";
import { startLauncher } from "./support/launcher";

const ROUND_COUNT = Number(process.env.ROUND_COUNT ?? 3);
const WARMUP_MS = 15_000;
const POLL_INTERVAL_MS = 50;
const PICTURE_COUNT = 4;
const TRIGGERS = ["closest_approach", "loitering", "rendezvous", "going_dark", "false_position"];

const launcher = startLauncher(process.env.SCENARIO ?? "tests/marks.toml");
const directory = mkdtempSync(join(tmpdir(), "trackmesh-bench-"));
after(() => rmSync(directory, { recursive: true }));

const getTimeS = () => Date.now() / 1000;
const runCommand = (...words: string[]) => promisify(execFile)(browser.BINARY_PATH, words);

function readChildCpuTimeS(): number {
  const fields = readFileSync("/proc/self/stat", "utf8").split(" ");
  return (Number(fields[15]) + Number(fields[16])) / 100;
}

async function startServer(server: Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Prints, for each picture, the time, the processor time and the bytes. */
async function timePublish(url: string, format: string) {
  let [byteCount, firstS, lastS] = [0, 0, 0];
  const display = createServer((socket) =>
    socket.on("data", (chunk: Buffer) => {
      [byteCount, firstS, lastS] = [byteCount + chunk.length, firstS || getTimeS(), getTimeS()];
    }),
  );
  const [target, cpuTimeS] = [`tcp://${await startServer(display)}`, readChildCpuTimeS()];
  await runCommand("publish", url, "--format", format, "--to", target, `--count=${PICTURE_COUNT}`);
  const [cpuS, megabytes] = [readChildCpuTimeS() - cpuTimeS, byteCount / 1e6].map((total) =>
    (total / PICTURE_COUNT).toFixed(3),
  );
  const span = `${PICTURE_COUNT} in ${(lastS - firstS).toFixed(1)} s`;
  const phase = `done ${(lastS % 1).toFixed(2)} s into a cycle`;
  console.log(`publish ${format}: ${span}, ${phase}, each ${cpuS} CPU s and ${megabytes} MB`);
}

async function printDuration(name: string, action: () => Promise<unknown>) {
  const startS = getTimeS();
  await action();
  console.log(`${name}: ${(getTimeS() - startS).toFixed(2)} s`);
}

function buildSquare({ lat, lon }: { lat: number; lon: number }, halfSideDeg: number) {
  const signs = [-1, -1, -1, 1, 1, 1, 1, -1];
  return [0, 2, 4, 6].map((index) => ({
    lat: lat + signs[index] * halfSideDeg,
    lon: ((lon + signs[index + 1] * halfSideDeg + 540) % 360) - 180,
  }));
}

/** Five zones over everything are the load. Each round draws a `dwell` zone of 1 s around a ship. */
async function timeAlerts(url: string, link: string, { tracks }: Picture) {
  const headers = {
    authorization: `Bearer ${link.split("=")[1]}`,
    "content-type": "application/json",
  };
  const putZone = async (id: number, zone: object) => {
    const body = JSON.stringify({ kind: "alarm", name: `Zone-${id}`, ...zone });
    const response = await fetch(`${url}/v1/zones/${id}`, { method: "PUT", headers, body });
    if (!response.ok) throw new Error(`${response.status}: ${await response.text()}`);
  };
  const postedZoneIds = new Set<number | null>();
  const webhook = createHttpServer((request, response) => {
    void text(request).then((body) => {
      postedZoneIds.add((JSON.parse(body) as { alarm: Annotations["alarms"][0] }).alarm.zone);
      response.end();
    });
  });
  const options = ["--to", `http://${await startServer(webhook)}`];
  options.push("--state-file", join(directory, "notify.json"));
  const notifier = spawn(browser.BINARY_PATH, ["notify", url, ...options], { stdio: "ignore" });
  after(() => notifier.kill());
  const page = await browser.openPage(link, { hasWebGl: false });
  const ships = tracks.filter((track) => track.domain === "surface");
  await page.evaluate(({ lat, lon }) => (location.hash = `at=${lat},${lon}&scale=25`), ships[0]);
  for (const [index, trigger] of TRIGGERS.entries()) {
    await putZone(index + 1, { trigger, vertices: buildSquare(ships[0], 4) });
  }
  for (let round = 0; round < ROUND_COUNT; round++) {
    const [id, vertices] = [100 + round, buildSquare(ships[round], 0.01)];
    await putZone(id, { trigger: "dwell", duration_s: 1, vertices });
    const startS = getTimeS();
    const measureDelay = async (hasAlarm: () => boolean | Promise<boolean>) => {
      while (!(await hasAlarm()) && getTimeS() < startS + 30) await setTimeout(POLL_INTERVAL_MS);
      return (getTimeS() - startS).toFixed(1);
    };
    const rows = page.getByText(`is staying in Zone-${id}`);
    const delays = await Promise.all([
      measureDelay(async () => {
        const { alarms } = (await (await fetch(`${url}/v1/annotations`)).json()) as Annotations;
        return alarms.some((alarm) => alarm.zone === id);
      }),
      measureDelay(() => postedZoneIds.has(id)),
      measureDelay(async () => (await rows.count()) > 0),
    ]);
    console.log(`dwell alarm, API / webhook / console: ${delays.join(" / ")} s`);
  }
}

void test("alerts and displays are timed", async () => {
  const [{ api }] = await launcher.waitForNodes("root");
  const [link] = await launcher.waitForLinks();
  await setTimeout(WARMUP_MS);
  const picture = (await (await fetch(`${api}/v1/picture`)).json()) as Picture;
  console.log(`${picture.tracks.length} tracks`);
  for (const format of ["cat062", "cot", "tll", "ais"]) await timePublish(api, format);
  await printDuration("GeoJSON over HTTP", async () =>
    (await fetch(`${api}/v1/picture?format=geojson`)).arrayBuffer(),
  );
  const range = [`--from=${picture.cycle}`, `--to=${picture.cycle}`];
  await printDuration("export of one cycle", () =>
    runCommand("export", api, ...range, "--out", join(directory, "cycle.geojson")),
  );
  await timeAlerts(api, link, picture);
});
