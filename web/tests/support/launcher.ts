/** Runs `trackmesh up` until the tests of the importing file have ended. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";

import { BINARY_PATH, waitUntil } from "./browser";

export interface NodeProcess {
  api: string;
  pid: number;
}

/** Returns functions that wait for the nodes, and for the links that `up` prints. */
export function startLauncher(scenarioPath: string) {
  const directory = mkdtempSync(join(tmpdir(), "trackmesh-console-"));
  const launcher = spawn(BINARY_PATH, ["up", scenarioPath, "--forever", "--out", directory], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const launcherExit = once(launcher, "exit");
  let output = "";
  launcher.stdout.on("data", (chunk) => (output += String(chunk)));
  after(async () => {
    launcher.kill("SIGINT");
    await launcherExit;
    rmSync(directory, { recursive: true });
  });
  const listNodes = (role: string) => {
    const text = readFileSync(join(directory, "nodes.json"), "utf8");
    const { nodes } = JSON.parse(text) as { nodes: (NodeProcess & { role: string })[] };
    return nodes.filter((node) => node.role === role);
  };
  const listLinks = () => (output.includes("first cycle") ? output.match(/http:\S+/g) : null);
  return {
    waitForNodes: (role: "root" | "radar"): Promise<NodeProcess[]> =>
      waitUntil(() => listNodes(role)),
    waitForLinks: () => waitUntil(() => listLinks() ?? undefined),
  };
}
