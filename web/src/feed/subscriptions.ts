/**
 * Shares one live feed among the tabs that request the same nodes with the same token. A browser
 * has six HTTP/1.1 connections to a host for all its tabs, and each stream occupies one.
 */

import { NO_ANNOTATIONS } from "../marks/api";
import type { Nodes } from "../request";
import { type Frame, packFrame } from "./frame";
import { LiveFeed } from "./live";

/** Bounds the message queue of a frozen tab. A closed or crashed tab sends no event. */
const MAX_UNACKNOWLEDGED_COUNT = 30;

export interface FrameEvent {
  frame: Frame;
  url: string;
}

interface Subscription {
  feed: LiveFeed;
  postFrame: (event: FrameEvent) => void;
  unacknowledgedCount: number;
}

/** By tab ID. */
const subscriptions = new Map<number, Subscription>();
let lastAnnotations = NO_ANNOTATIONS;

/** Subscribes the tab `tabId` to `nodes`, and acknowledges the frames that it was sent. */
export function renewSubscription(
  tabId: number,
  nodes: Nodes,
  postFrame: Subscription["postFrame"],
) {
  const [previousFeeds, previousFeed] = [listFeeds(), subscriptions.get(tabId)?.feed];
  for (const [id, subscription] of subscriptions)
    if (id === tabId || !isResponsive(subscription)) subscriptions.delete(id);
  const otherFeeds = listFeeds();
  const feed =
    otherFeeds.find((other) => JSON.stringify(other.nodes) === JSON.stringify(nodes)) ??
    (previousFeed && !otherFeeds.includes(previousFeed) ? previousFeed : startFeed(nodes));
  feed.nodes = nodes;
  subscriptions.set(tabId, { feed, postFrame, unacknowledgedCount: 0 });
  for (const previous of previousFeeds) if (!listFeeds().includes(previous)) previous.stop();
}

export function cancelSubscription(tabId: number) {
  const feed = subscriptions.get(tabId)?.feed;
  subscriptions.delete(tabId);
  if (feed && !listFeeds().includes(feed)) feed.stop();
}

function listFeeds(): LiveFeed[] {
  return [...subscriptions.values()].map(({ feed }) => feed);
}

function isResponsive({ unacknowledgedCount }: Subscription): boolean {
  return unacknowledgedCount < MAX_UNACKNOWLEDGED_COUNT;
}

function startFeed(nodes: Nodes): LiveFeed {
  const feed = new LiveFeed(nodes, (picture, url) => {
    const { scope, annotations = NO_ANNOTATIONS } = picture;
    // The root of a partition may know older annotations than this worker, or none.
    if (scope === "global" || annotations.revision > lastAnnotations.revision)
      lastAnnotations = annotations;
    const frame = packFrame({ ...picture, annotations: lastAnnotations });
    for (const subscription of subscriptions.values()) {
      if (subscription.feed !== feed || !isResponsive(subscription)) continue;
      subscription.unacknowledgedCount++;
      subscription.postFrame({ frame, url });
    }
  });
  return feed;
}
