/**
 * Times corrections through the API, the command line and the console, from the request to the
 * effect. Usage: SCENARIO=reference TRACKMESH=../target/release/trackmesh npm run bench:corrections
 */

import { execFile } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

import type { Picture, Track } from "../src/api";
import type { Annotations } from "../src/marks/api";
import * as browser from "./support/browser";
import { startLauncher } from "./support/launcher";

const ROUND_COUNT = Number(process.env.ROUND_COUNT ?? 5);
const WARMUP_MS = 25_000;
const POLL_INTERVAL_MS = 20;

const launcher = startLauncher(process.env.SCENARIO ?? "tests/marks.toml");
const samples = new Map<string, { durationS: number; cycleCount?: number }[]>();

/** `action` returns the cycle of the first picture with the effect, if it knows it. */
async function recordDuration(name: string, action: () => Promise<number | undefined>) {
  // The wait for the next picture depends on the phase of the cycle.
  await setTimeout(Math.random() * 1000);
  const startS = Date.now() / 1000;
  const cycle = await action();
  const cycleCount = cycle === undefined ? undefined : cycle - Math.floor(startS);
  const sample = { durationS: Date.now() / 1000 - startS, cycleCount };
  samples.set(name, [...(samples.get(name) ?? []), sample]);
}

async function timeApi(url: string, token: string, id: number, request: { action: string }) {
  const sendRequest = async (method: string, expectedState: string | undefined) => {
    const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
    const body = method === "PUT" ? JSON.stringify(request) : undefined;
    const response = await fetch(`${url}/v1/corrections/${id}`, { method, headers, body });
    if (!response.ok) throw new Error(`${response.status}: ${await response.text()}`);
    let lastAnswer = "none";
    for (const start = Date.now(); Date.now() - start < 10_000;) {
      const answer = await fetch(`${url}/v1/annotations`, { headers });
      const { cycle, corrections } = (await answer.json()) as Annotations & { cycle: number };
      const state = corrections?.find((it) => it.id === id)?.state;
      if (state === expectedState) return cycle;
      lastAnswer = `${state} in cycle ${cycle}`;
      await setTimeout(POLL_INTERVAL_MS);
    }
    throw new Error(`correction ${id}, saved as ${await response.text()}, is ${lastAnswer}`);
  };
  await recordDuration(`API ${request.action}`, () => sendRequest("PUT", "active"));
  await recordDuration(`API ${request.action} undo`, () => sendRequest("DELETE", undefined));
}

async function timeCommand(url: string, tokenPath: string, track: Track) {
  const command = ["correct", "split", track.id, "--sources", track.sources[0].join("/")];
  await recordDuration("command split", async () => {
    const options = [url, "--token-file", tokenPath];
    const { stdout } = await promisify(execFile)(browser.BINARY_PATH, [...command, ...options]);
    return Number(/cycle (\d+)/.exec(stdout)?.[1]);
  });
}

void test("corrections take effect", async () => {
  const [{ api }] = await launcher.waitForNodes("root");
  const [link] = await launcher.waitForLinks();
  const [token, directory] = [link.split("=")[1], mkdtempSync(join(tmpdir(), "trackmesh-bench-"))];
  after(() => rmSync(directory, { recursive: true }));
  writeFileSync(join(directory, "token"), token);
  await setTimeout(WARMUP_MS);
  const fetchPicture = async () => (await (await fetch(`${api}/v1/picture`)).json()) as Picture;
  const { tracks } = await fetchPicture();
  const page = await browser.openPage(link, { hasWebGl: false });
  await page.evaluate(({ lat, lon }) => (location.hash = `at=${lat},${lon}&scale=25`), tracks[0]);
  const usedIds = new Set<string>();
  const takeTrack = async () => {
    const isUsable = (it: Track) => it.sources.length > 2 && it.domain === "surface";
    const track = (await fetchPicture()).tracks.find((it) => isUsable(it) && !usedIds.has(it.id));
    if (!track) throw new Error("no unused surface track has three sources");
    usedIds.add(track.id);
    return track;
  };
  const runRound = async (round: number) => {
    const { id, sources } = await takeTrack();
    const split = { action: "split", track: id, sources: [sources[0]] };
    const drop = { action: "drop", track: id };
    await timeApi(api, token, 2 * round + 1, split);
    await timeApi(api, token, 2 * round + 2, drop);
    await timeCommand(api, join(directory, "token"), await takeTrack());
    const track = await takeTrack();
    await browser.searchFor(page, track.id);
    await browser.pressButton(page, "Correct");
    await page
      .getByRole("checkbox", { name: /^R\d+$/ })
      .first()
      .check();
    await recordDuration("console split", async () => {
      await browser.pressButton(page, "Split off");
      await page.waitForFunction(
        () => document.querySelector("[aria-label^='Undo: Split']:enabled"),
        undefined,
        { polling: POLL_INTERVAL_MS },
      );
      return undefined;
    });
  };
  for (let round = 0; round < ROUND_COUNT; round++) {
    await runRound(round).catch((error: unknown) => console.log(`failed: ${String(error)}`));
  }
  for (const [name, list] of samples) {
    const durations = list.map((it) => it.durationS.toFixed(2)).join(" ");
    const cycleCounts = list.map((it) => it.cycleCount).join(" ");
    console.log(`${tracks.length} tracks, ${name}: ${durations} s; cycles ${cycleCounts}`);
  }
});
