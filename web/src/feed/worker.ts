/** Downloads and decodes pictures off the main thread, so that the chart never stutters. */

import { fetchSavedPicture, type ReplayAbsence } from "../archive";
import type { Nodes } from "../request";
import type { EncodedPicture } from "./delta";
import { type Frame, packFrame } from "./frame";
import { LiveFeed } from "./live";

/** Each worker serves one kind of command, so a replay does not delay the live picture. */
export type FeedCommand = { nodes: Nodes } & ({ kind: "live" } | { kind: "replay"; time: number });

export interface FrameEvent {
  frame: Frame;
  url: string;
}

export type ReplayEvent = FrameEvent | { absence: ReplayAbsence };

let liveFeed: LiveFeed | undefined;
let replayBase: EncodedPicture | undefined;

function postFrame(frame: Frame, url: string) {
  const transfer = [frame.rows.buffer, frame.sources.buffer];
  postMessage({ frame, url } satisfies FrameEvent, { transfer });
}

async function postSavedPicture(nodes: Nodes, time: number) {
  const answer = await fetchSavedPicture(nodes, time, replayBase);
  if ("picture" in answer) replayBase = answer.encoded;
  // If the network was replaced, its cycle of that number is another picture.
  else if (answer.absence.reason === "unavailable") replayBase = undefined;
  if ("picture" in answer) postFrame(packFrame(answer.picture), answer.url);
  else postMessage(answer satisfies ReplayEvent);
}

addEventListener("message", ({ data: command }: MessageEvent<FeedCommand>) => {
  if (command.kind === "replay") void postSavedPicture(command.nodes, command.time);
  else if (liveFeed) liveFeed.nodes = command.nodes;
  else liveFeed = new LiveFeed(command.nodes, (picture, url) => postFrame(packFrame(picture), url));
});
