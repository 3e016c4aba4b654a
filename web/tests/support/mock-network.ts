/** Three replicas on loopback that serve the built console and the API of docs/api.md. */

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { extname } from "node:path";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";

import type {
  Picture,
  Position,
  Timeline,
  TimeLookup,
  TimeRange,
  TrackHistory,
} from "../../src/api";
import { type Box, containsPosition } from "../../src/feed/area";
import { type Annotations, NO_ANNOTATIONS } from "../../src/marks/api";
import { openPage, waitForHeadline, waitUntil } from "./browser";
import { encodeFrame, HEARTBEAT_FRAME } from "./encoder";
import { buildPicture, CYCLE_OFFSET } from "./pictures";

const HISTORY_S = 3600;
const SKIPPED_S = 7;
const STREAM_INTERVAL_MS = 100;
const ASSET_TYPES: Record<string, string | undefined> = {
  ".html": "text/html",
  ".css": "text/css",
  ".js": "text/javascript",
  ".json": "application/json",
};

interface Replica {
  url: string;
  /** A hung replica accepts connections and sends nothing. */
  isHung: boolean;
  /** The time of its last saved picture, if it is cut off from the majority. */
  cutTime?: number;
  /** The token that it requires for the history. */
  historyToken?: string;
}

interface ChangeRequest {
  /** The method and the path. */
  target: string;
  body: unknown;
  /** Every replica that gets the request gives this answer. */
  answer: (status: number) => void;
}

export class MockNetwork {
  private clockErrorS = 0;
  private cycleOffset = CYCLE_OFFSET;
  readonly replicas: Replica[] = [];
  readonly firstTime = this.getTime() - HISTORY_S;
  readonly gap: TimeRange = { first: this.firstTime + 900, last: this.firstTime + 1499 };
  /** The first of `SKIPPED_S` times without a picture, which the timeline does not list as a gap. */
  readonly skippedTime = this.firstTime + 2000;
  /** The saved history of each track ID. */
  readonly histories = new Map<number, TrackHistory>();
  /** The `Change-Id` header of each copy of each change. */
  readonly changeIds: string[] = [];
  readonly openStreams = new Set<ServerResponse>();
  /** Set if the nodes stand for this radar. */
  radar?: Position & { id: number };
  /** A stream of a box for which this is true gets no pictures. */
  isBoxStarved: (box: Box) => boolean = () => false;
  private readonly changeRequests: ChangeRequest[] = [];
  private lastChange?: { text: string; replicas: Set<Replica>; status: Promise<number> };

  /** `content` overrides members of every picture, and tests change it. */
  constructor(readonly content: Partial<Picture>) {}

  getTime(): number {
    return Math.floor(Date.now() / 1000) + this.clockErrorS;
  }

  setAnnotations(changes: Partial<Annotations>) {
    const old = this.content.annotations ?? NO_ANNOTATIONS;
    this.content.annotations = { ...old, ...changes, revision: old.revision + 1 };
  }

  /** Cycles keep increasing when the clock goes back. */
  shiftClock(stepS: number) {
    this.clockErrorS += stepS;
    this.cycleOffset += Math.max(0, -stepS);
  }

  async startReplica(context: TestContext) {
    const server = createServer((request, response) => {
      if (replica.isHung) return;
      response.setHeader("access-control-allow-origin", "*");
      response.setHeader("access-control-allow-headers", "authorization, *");
      response.setHeader("access-control-allow-methods", "*");
      const url = new URL(request.url ?? "", replica.url);
      const token = url.pathname.startsWith("/v1/timeline") ? replica.historyToken : undefined;
      if (request.method === "OPTIONS") response.end();
      else if (request.method !== "GET") {
        this.changeIds.push(String(request.headers["change-id"]));
        void text(request)
          .then((body) => this.handleChange(replica, `${request.method} ${request.url}`, body))
          .then((status) => response.writeHead(status).end("{}"));
      } else if (token && request.headers.authorization !== `Bearer ${token}`) {
        response.writeHead(401).end();
      } else this.handleRequest(replica, url, response);
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    const { port } = server.address() as AddressInfo;
    const replica: Replica = { url: `http://127.0.0.1:${port}`, isHung: false };
    this.replicas.push(replica);
    context.after(() => server.close().closeAllConnections());
  }

  /** Returns the next change that a console sends, for the test to answer. */
  waitForChange(): Promise<ChangeRequest> {
    return waitUntil(() => this.changeRequests.shift());
  }

  /** A console sends one change to each replica at most once. */
  private handleChange(replica: Replica, target: string, bodyText: string): Promise<number> {
    const last = this.lastChange;
    if (last?.text === target + bodyText && !last.replicas.has(replica)) {
      last.replicas.add(replica);
      return last.status;
    }
    const body: unknown = JSON.parse(bodyText || "null");
    const status = new Promise<number>((answer) =>
      this.changeRequests.push({ target, body, answer }),
    );
    this.lastChange = { text: target + bodyText, replicas: new Set([replica]), status };
    return status;
  }

  private buildPictureAt(time: number): Picture {
    return buildPicture(time, { ...this.content, cycle: time + this.cycleOffset });
  }

  private handleRequest(replica: Replica, url: URL, response: ServerResponse) {
    const path = url.pathname === "/" ? "/index.html" : url.pathname;
    const assetType = ASSET_TYPES[extname(path)];
    if (assetType) {
      const suffix = path.endsWith(".html") ? "" : ".gz";
      if (suffix) response.setHeader("content-encoding", "gzip");
      response.setHeader("content-type", assetType).end(readFileSync(`dist${path}${suffix}`));
    } else if (path === "/v1/stream") {
      this.streamPictures(replica, url.searchParams, response);
    } else {
      const [, , resource, parameter] = path.split("/");
      const answer = this.answerQuery(replica, resource, Number(parameter));
      if (typeof answer === "number") response.writeHead(answer).end();
      else response.end(Buffer.isBuffer(answer) ? answer : JSON.stringify(answer));
    }
  }

  /** Returns the body, or the status of an error. */
  private answerQuery({ cutTime }: Replica, resource: string, parameter: number): object | number {
    const last = cutTime ?? this.getTime();
    const position = this.radar && { lat_deg: this.radar.lat, lon_deg: this.radar.lon };
    if (resource === "status") return { time: this.getTime(), position, heads: [], radars: [] };
    if (resource === "tracks") return this.histories.get(parameter) ?? { points: [], ended: [] };
    if (resource === "console") {
      const feed_faults = { 5: "the tracker reports NOGO" };
      return {
        replica_urls: this.replicas.map(({ url }) => url),
        feed_faults,
        radar: this.radar?.id,
      };
    }
    if (resource === "timeline" && Number.isNaN(parameter)) {
      const [first_cycle, last_cycle] = [this.firstTime, last].map(
        (time) => time + this.cycleOffset,
      );
      const spans = [{ first_cycle, last_cycle, first_time: this.firstTime }];
      return { first: this.firstTime, last, gaps: [this.gap], spans } satisfies Timeline;
    }
    const time = resource === "pictures" ? parameter - this.cycleOffset : parameter;
    const isSaved = this.lookUpTime(time, last).cycle !== null;
    if (cutTime !== undefined && !isSaved && !this.isSkipped(time)) return 503;
    if (resource === "timeline") return this.lookUpTime(time, last);
    return resource === "pictures" && isSaved ? encodeFrame(this.buildPictureAt(time)) : 404;
  }

  private isSkipped(time: number): boolean {
    return time >= this.skippedTime && time < this.skippedTime + SKIPPED_S;
  }

  private lookUpTime(time: number, last: number): TimeLookup {
    const length = last - this.firstTime + 1;
    const times = Array.from({ length }, (_, index) => this.firstTime + index).filter(
      (saved) => (saved < this.gap.first || saved > this.gap.last) && !this.isSkipped(saved),
    );
    return {
      cycle: times.includes(time) ? time + this.cycleOffset : null,
      previous_time: times.findLast((saved) => saved < time) ?? null,
      next_time: times.find((saved) => saved > time) ?? null,
    };
  }

  private streamPictures(replica: Replica, query: URLSearchParams, response: ServerResponse) {
    let lastCycle = Number(query.get("cursor"));
    const timer = setInterval(() => {
      if (replica.isHung) return;
      const picture = this.buildPictureAt(this.getTime());
      if (replica.cutTime !== undefined) picture.scope = "partial";
      const isInScope = picture.scope === "global" || query.get("scope") === "any";
      const box = query.get("bbox")?.split(",").map(Number) as Box | undefined;
      if (box) picture.tracks = picture.tracks.filter((track) => containsPosition(box, track));
      const isSelected = isInScope && picture.cycle > lastCycle && !(box && this.isBoxStarved(box));
      if (isSelected) lastCycle = picture.cycle;
      response.write(isSelected ? encodeFrame(picture) : HEARTBEAT_FRAME);
    }, STREAM_INTERVAL_MS);
    this.openStreams.add(response);
    response.on("close", () => {
      clearInterval(timer);
      this.openStreams.delete(response);
    });
  }
}

/** Opens the console of the first replica, and waits until it is live and has drawn the chart. */
export async function openConsole(
  context: TestContext,
  content: Partial<Picture> = {},
  options?: { isTablet?: boolean; isPhone?: boolean },
) {
  const network = new MockNetwork(content);
  for (let index = 0; index < 3; index++) await network.startReplica(context);
  const page = await openPage(network.replicas[0].url, options);
  context.after(() => page.close());
  await waitForHeadline(page, "GLOBAL");
  await page.getByText("Vectors: surface").waitFor({ state: "attached" });
  // The page has learned of all replicas once the network panel lists them.
  await page.keyboard.press("n");
  await page.getByRole("link", { name: "Root" }).nth(2).waitFor();
  await page.keyboard.press("n");
  return { page, network };
}
