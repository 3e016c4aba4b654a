/** Downloads and decodes pictures off the main thread, so that the chart never stutters. */

import { fetchSavedPicture, type ReplayAbsence } from "../archive";
import type { Nodes } from "../request";
import type { EncodedPicture } from "./delta";
import { type Frame, packFrame } from "./frame";
import type { FeedRequest } from "./live";
import { cancelSubscription, type FrameEvent, renewSubscription } from "./subscriptions";

/** A worker serves either the live feed or replay, so a replay delays no live picture. */
export type FeedCommand =
  | { kind: "live"; tabId: number; requests: FeedRequest[] }
  | { kind: "unsubscribe"; tabId: number }
  | { kind: "replay"; time: number; nodes: Nodes };

export type ReplayEvent = FrameEvent | { absence: ReplayAbsence };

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

function handleCommand(command: FeedCommand, postLiveFrame: (event: FrameEvent) => void) {
  if (command.kind === "replay") void postSavedPicture(command.nodes, command.time);
  else if (command.kind === "unsubscribe") cancelSubscription(command.tabId);
  else renewSubscription(command.tabId, command.requests, postLiveFrame);
}

addEventListener("message", ({ data }: MessageEvent<FeedCommand>) =>
  handleCommand(data, (event) => postMessage(event)),
);

// A shared worker gets this event, with a port for each tab.
addEventListener("connect", (connection) => {
  const [port] = (connection as MessageEvent).ports;
  port.onmessage = ({ data }: MessageEvent<FeedCommand>) =>
    handleCommand(data, (event) => port.postMessage(event));
  port.postMessage("connected");
});
