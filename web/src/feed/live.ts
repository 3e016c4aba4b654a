/**
 * Follows the live picture on one stream. When that stream is late, it opens one to every node and
 * keeps the first that delivers a global picture. Partial pictures fill the time without one.
 */

import type { Picture } from "../api";
import { hasStatus, type Nodes, sendRequest } from "../request";
import type { Box } from "./area";
import type { BoxPicture } from "./combination";
import { type DecodedFrame, FrameDecoder } from "./stream";

/** Pictures come every 1,000 ms. */
const LATE_MS = 1400;
/** Partial pictures are accepted once no node has delivered a global one for this long. */
const GLOBAL_TIMEOUT_MS = 2000;
/** Nodes send a heartbeat at least every 600 ms. */
const SILENCE_TIMEOUT_MS = 2500;
/** If nodes answer but deliver nothing for this long, the cursor may be ahead of their cycles. */
const CURSOR_TIMEOUT_MS = 5000;
/** A picture whose transfer pauses for this long is requested from the other nodes too. */
const STALL_MS = 700;
const TICK_MS = 100;
const RETRY_DELAY_MS = 500;

/** `urls` begins with the node that served the page. Without `box`, it is for the whole picture. */
export interface FeedRequest extends Nodes {
  box?: Box;
}

interface StreamTarget {
  url: string;
  scope: "global" | "any";
}

interface Stream extends StreamTarget {
  controller: AbortController;
  openedAt: number;
  heardAt: number;
  /** The last time that a part of a picture arrived. */
  receivingAt: number;
  decoder?: FrameDecoder;
  failedAt?: number;
}

interface Delivery {
  url: string;
  /** Unset once no node can continue after its cursor. */
  frame?: DecodedFrame;
  receivedAt: number;
}

export class LiveFeed {
  private streams: Stream[] = [];
  private readonly timer = setInterval(() => this.updateStreams(), TICK_MS);
  /** The scopes have separate cursors, because a partition can have a wrong clock. */
  private readonly last: Record<Picture["scope"], Delivery>;

  constructor(
    public request: FeedRequest,
    private readonly onPicture: (picture: BoxPicture) => void,
  ) {
    const [url, receivedAt] = [request.urls[0], -Infinity];
    this.last = { global: { url, receivedAt }, partial: { url, receivedAt } };
    this.updateStreams();
  }

  /** The streams of a new box continue after the cursors of the old one. */
  setRequest(request: FeedRequest) {
    const hasMoved = String(request.box) !== String(this.request.box);
    this.request = request;
    if (!hasMoved) return;
    for (const stream of this.streams.splice(0)) stream.controller.abort();
    this.updateStreams();
  }

  stop() {
    clearInterval(this.timer);
    for (const stream of this.streams) stream.controller.abort();
  }

  private selectTargets(now: number): StreamTarget[] {
    const [{ urls }, { global, partial }] = [this.request, this.last];
    if (urls.length === 1) return [{ url: urls[0], scope: "any" }];
    const current: StreamTarget = { url: global.url, scope: "global" };
    const stream = this.findStream(current);
    const quietMs = now - Math.max(global.receivedAt, stream?.receivingAt ?? -Infinity);
    const isUsable = urls.includes(current.url) && stream?.failedAt === undefined;
    if (quietMs < LATE_MS && isUsable) return [current];
    // On a slow link, a keyframe from every node at once would take several times as long.
    const receiving = this.streams.find(({ scope, decoder, receivingAt, failedAt }) => {
      return (
        scope === "global" && decoder?.isReceiving() && !failedAt && now - receivingAt < STALL_MS
      );
    });
    const globalUrls = urls.filter((url) => !receiving || url === receiving.url);
    const globalTargets = globalUrls.map((url): StreamTarget => ({ url, scope: "global" }));
    if (quietMs < GLOBAL_TIMEOUT_MS) return globalTargets;
    const isPartialLate = now - partial.receivedAt >= LATE_MS;
    const partialUrls = urls.filter((url) => isPartialLate || this.isPreferred(url));
    return [...globalTargets, ...partialUrls.map((url): StreamTarget => ({ url, scope: "any" }))];
  }

  /** Partial pictures stay with one node, and move to the one that served the page if it has any. */
  private isPreferred(url: string): boolean {
    return url === this.last.partial.url || url === this.request.urls[0];
  }

  private findStream(target: StreamTarget): Stream | undefined {
    return this.streams.find((stream) => isSameTarget(stream, target));
  }

  private updateStreams() {
    const [now, deliveries] = [performance.now(), Object.values(this.last)];
    const targets = this.selectTargets(now);
    const deliveredAt = Math.max(...deliveries.map((delivery) => delivery.receivedAt));
    const isStalled = this.streams.some(({ openedAt, receivingAt }) => {
      return now - Math.max(openedAt, receivingAt, deliveredAt) > CURSOR_TIMEOUT_MS;
    });
    if (isStalled) this.dropCursors();
    this.streams = this.streams.filter((stream) => {
      const { heardAt, failedAt = now } = stream;
      const isBroken = now - heardAt > SILENCE_TIMEOUT_MS || now - failedAt > RETRY_DELAY_MS;
      const isKept = !isBroken && !isStalled && targets.some((t) => isSameTarget(stream, t));
      if (!isKept) stream.controller.abort();
      return isKept;
    });
    for (const target of targets.filter((candidate) => !this.findStream(candidate))) {
      const times = { openedAt: now, heardAt: now, receivingAt: -Infinity };
      const stream: Stream = { ...target, ...times, controller: new AbortController() };
      const markFailed = () => (stream.failedAt = performance.now());
      this.streams.push(stream);
      this.readStream(stream).then(markFailed, (error: unknown) => {
        markFailed();
        // The node has another epoch, whose cycles are lower than those of the cursor.
        const isLate = performance.now() - this.last.global.receivedAt >= GLOBAL_TIMEOUT_MS;
        if (isLate && hasStatus(error, 409)) this.dropCursors();
      });
    }
  }

  private dropCursors() {
    for (const delivery of Object.values(this.last)) delivery.frame = undefined;
  }

  private async readStream(stream: Stream) {
    const { url, scope, controller } = stream;
    const { global, partial } = this.last;
    const continuesPartial =
      scope === "any" && partial.url === url && partial.receivedAt > global.receivedAt;
    const cursor = (continuesPartial ? partial : global).frame?.cursor;
    const { box } = this.request;
    const query = (cursor ? `&cursor=${cursor}` : "") + (box ? `&bbox=${String(box)}` : "");
    const streamUrl = `${url}/v1/stream?scope=${scope}${query}`;
    const { body } = await sendRequest(streamUrl, this.request.token, controller.signal);
    const reader = body?.getReader();
    const decoder = (stream.decoder = new FrameDecoder());
    for (let chunk; (chunk = (await reader?.read())?.value) !== undefined;) {
      for (const frame of decoder.decodeChunk(chunk)) {
        if (!controller.signal.aborted) this.handleFrame(frame, url);
      }
      stream.heardAt = performance.now();
      if (decoder.isReceiving()) stream.receivingAt = stream.heardAt;
    }
  }

  private handleFrame(frame: DecodedFrame, url: string) {
    if (!this.isAcceptable(frame, url)) return;
    this.last[frame.picture.scope] = { url, frame, receivedAt: performance.now() };
    const sequence = `${frame.encoded.epoch} ${frame.encoded.scopeName}`;
    this.onPicture({ picture: frame.picture, box: this.request.box, sequence, url });
    this.updateStreams();
  }

  private isAcceptable({ picture, encoded }: DecodedFrame, url: string): boolean {
    const last = this.last[picture.scope];
    const previous = last.frame?.encoded;
    // Cycles order only the pictures of one epoch and partition.
    const isSameSequence =
      previous?.epoch === encoded.epoch && previous.scopeName === encoded.scopeName;
    if (isSameSequence && (picture.scope === "global" || url === last.url)) {
      return encoded.cycle > previous.cycle;
    }
    if (url === last.url || performance.now() - last.receivedAt >= LATE_MS) return true;
    return picture.scope === "global" ? !previous : this.isPreferred(url);
  }
}

function isSameTarget(first: StreamTarget, second: StreamTarget): boolean {
  return first.url === second.url && first.scope === second.scope;
}
