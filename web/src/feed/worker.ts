/** Downloads and parses pictures off the main thread, so that the chart never stutters. */

import { fetchJson, HttpError, type Picture } from "../api";
import { type Frame, packFrame } from "./frame";
import { LiveFeed, type Nodes } from "./live";

const REPLAY_TIMEOUT_MS = 5000;

export type FeedCommand = Nodes & ({ mode: "live" } | { mode: "replay"; cycle: number });

export type FeedEvent =
  | { kind: "live"; frame: Frame; url: string }
  | { kind: "replay"; frame: Frame }
  | { kind: "missing"; cycle: number; isUnsaved: boolean };

let liveFeed: LiveFeed | undefined;

function postEvent(event: FeedEvent) {
  const transfer = "frame" in event ? [event.frame.rows.buffer, event.frame.sources.buffer] : [];
  postMessage(event, { transfer });
}

async function postSavedPicture({ urls, token }: Nodes, cycle: number) {
  try {
    const picture = await fetchJson<Picture>(
      urls,
      `/v1/pictures/${cycle}`,
      token,
      REPLAY_TIMEOUT_MS,
    );
    postEvent({ kind: "replay", frame: packFrame(picture) });
  } catch (error) {
    const isUnsaved = error instanceof HttpError && error.status === 404;
    postEvent({ kind: "missing", cycle, isUnsaved });
  }
}

addEventListener("message", ({ data: command }: MessageEvent<FeedCommand>) => {
  if (command.mode === "replay") {
    liveFeed?.stop();
    liveFeed = undefined;
    void postSavedPicture(command, command.cycle);
  } else if (liveFeed) {
    liveFeed.nodes = command;
  } else {
    liveFeed = new LiveFeed(command, (picture, url) => {
      postEvent({ kind: "live", frame: packFrame(picture), url });
    });
  }
});
