/**
 * Follows the live picture on one stream. When that stream is late, it opens one to every node and
 * keeps the first that delivers a global picture.
 */

import { type Picture, sendRequest } from "../api";

/** Pictures come every 1,000 ms. */
const LATE_MS = 1400;
/** Partial pictures are accepted once no node has delivered a global one for this long. */
const GLOBAL_TIMEOUT_MS = 2000;
/** Nodes send a blank line at least every 600 ms. */
const SILENCE_TIMEOUT_MS = 2500;
const PARTIAL_TIMEOUT_MS = 3000;
const TICK_MS = 100;
const RETRY_DELAY_MS = 500;
/** A partial picture further ahead comes from a wrong clock, and would block the global ones. */
const MAX_PARTIAL_LEAD_CYCLES = 5;

export interface Nodes {
  /** The node that served the page comes first. */
  urls: string[];
  token: string;
}

interface Stream {
  controller: AbortController;
  heardAt: number;
  /** The last time that a part of a picture arrived. */
  receivingAt: number;
  failedAt?: number;
}

export class LiveFeed {
  /** The keys are the stream URLs without `after`. */
  private readonly streams = new Map<string, Stream>();
  private readonly timer = setInterval(() => this.updateStreams(), TICK_MS);
  private currentUrl: string;
  private lastCycle?: number;
  private lastGlobal: { cycle?: number; time: number } = { time: performance.now() };
  private partialTurn = { index: 0, time: performance.now() };

  constructor(
    public nodes: Nodes,
    private readonly onPicture: (picture: Picture, url: string) => void,
  ) {
    this.currentUrl = nodes.urls[0];
    this.updateStreams();
  }

  stop() {
    clearInterval(this.timer);
    for (const stream of this.streams.values()) stream.controller.abort();
  }

  private selectStreams(now: number): Map<string, string> {
    const { urls } = this.nodes;
    const buildEntry = (url: string, scope: string) =>
      [`${url}/v1/stream?format=json&scope=${scope}`, url] as const;
    if (urls.length === 1) return new Map([buildEntry(urls[0], "any")]);
    const current = buildEntry(this.currentUrl, "global");
    const stream = this.streams.get(current[0]);
    const quietMs = now - Math.max(this.lastGlobal.time, stream?.receivingAt ?? 0);
    if (quietMs < GLOBAL_TIMEOUT_MS) this.partialTurn.time = now;
    if (quietMs < LATE_MS && stream?.failedAt === undefined) return new Map([current]);
    const entries = urls.map((url) => buildEntry(url, "global"));
    if (quietMs >= GLOBAL_TIMEOUT_MS) {
      if (now - this.partialTurn.time >= PARTIAL_TIMEOUT_MS) {
        this.partialTurn = { index: this.partialTurn.index + 1, time: now };
      }
      entries.push(buildEntry(urls[this.partialTurn.index % urls.length], "any"));
    }
    return new Map(entries);
  }

  private updateStreams() {
    const now = performance.now();
    const selected = this.selectStreams(now);
    for (const [key, { controller, heardAt, failedAt = now }] of this.streams) {
      const isBroken = now - heardAt > SILENCE_TIMEOUT_MS || now - failedAt > RETRY_DELAY_MS;
      if (isBroken || !selected.has(key)) {
        controller.abort();
        this.streams.delete(key);
      }
    }
    for (const [key, url] of selected) {
      if (this.streams.has(key)) continue;
      const stream: Stream = { controller: new AbortController(), heardAt: now, receivingAt: 0 };
      const markFailed = () => (stream.failedAt = performance.now());
      this.streams.set(key, stream);
      this.readStream(key, url, stream).then(markFailed, markFailed);
    }
  }

  private async readStream(key: string, url: string, stream: Stream) {
    const after = this.lastCycle === undefined ? "" : `&after=${this.lastCycle}`;
    const { body } = await sendRequest(key + after, this.nodes.token, stream.controller.signal);
    const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
    let line = "";
    for (let chunk; (chunk = (await reader?.read())?.value) !== undefined;) {
      const [head, ...starts] = chunk.split("\n");
      line += head;
      for (const start of starts) {
        if (line && !stream.controller.signal.aborted) this.handleLine(line, url);
        line = start;
      }
      stream.heardAt = performance.now();
      if (line) stream.receivingAt = stream.heardAt;
    }
  }

  private handleLine(line: string, url: string) {
    const picture = JSON.parse(line) as Picture;
    const { cycle: globalCycle = Infinity, time: globalTime } = this.lastGlobal;
    const expectedCycle = globalCycle + (performance.now() - globalTime) / 1000;
    if (picture.scope === "partial" && picture.cycle > expectedCycle + MAX_PARTIAL_LEAD_CYCLES) {
      return;
    }
    if (picture.cycle > (this.lastCycle ?? -1)) {
      this.lastCycle = picture.cycle;
      this.onPicture(picture, url);
      this.partialTurn.time = performance.now();
    }
    // A global picture counts even if a partial one of the same cycle came first.
    if (picture.scope === "global" && picture.cycle > (this.lastGlobal.cycle ?? -1)) {
      this.lastGlobal = { cycle: picture.cycle, time: performance.now() };
      this.currentUrl = url;
      this.updateStreams();
    }
  }
}
