/**
 * Shares one live feed among the tabs that request the same box of the same nodes with the same
 * token. A browser has six HTTP/1.1 connections to a host for all its tabs, and each stream
 * occupies one.
 */

import { type Annotations, NO_ANNOTATIONS } from "../marks/api";
import { type BoxPicture, combinePictures, MAX_LAG_S, removeEndedTracks } from "./combination";
import { type Frame, packFrame } from "./frame";
import { type FeedRequest, LiveFeed } from "./live";

/** Bounds the message queue of a frozen tab. A closed or crashed tab sends no event. */
const MAX_UNACKNOWLEDGED_COUNT = 30;
/** The main box waits this long for the same cycle of a second box that has kept pace so far. */
const SECOND_BOX_TIMEOUT_MS = 300;
/** Without a picture of the main box for this long, the second box is shown alone. */
const MAIN_BOX_TIMEOUT_MS = 5000;

export interface FrameEvent {
  frame: Frame;
  url: string;
  /** It repeats the main box, and so says nothing about whether that still arrives. */
  isRepeat?: boolean;
}

interface Subscription {
  /** Of the main box or the whole picture, and optionally of a second box. */
  feeds: LiveFeed[];
  pictures: (BoxPicture | undefined)[];
  mainReceivedAt: number;
  /** Set while the main picture waits for the second. */
  timer?: ReturnType<typeof setTimeout>;
  annotations: Annotations;
  postFrame: (event: FrameEvent) => void;
  unacknowledgedCount: number;
}

/** By tab ID. */
const subscriptions = new Map<number, Subscription>();
/** The last ones of a whole picture, from which a new tab starts. */
let lastAnnotations = NO_ANNOTATIONS;

/** Subscribes the tab `tabId` to `requests`, and acknowledges the frames that it was sent. */
export function renewSubscription(
  tabId: number,
  requests: FeedRequest[],
  postFrame: Subscription["postFrame"],
) {
  const previousFeeds = listFeeds();
  const subscription = subscriptions.get(tabId) ?? {
    ...{ feeds: [], pictures: [], mainReceivedAt: -Infinity, annotations: lastAnnotations },
    ...{ postFrame, unacknowledgedCount: 0 },
  };
  for (const [id, other] of subscriptions)
    if (id === tabId || !isResponsive(other)) subscriptions.delete(id);
  const otherFeeds = listFeeds();
  const selectFeed = (request: FeedRequest, index: number) => {
    const previous = subscription.feeds.at(index);
    const feed =
      otherFeeds.find((other) => JSON.stringify(other.request) === JSON.stringify(request)) ??
      (previous && !otherFeeds.includes(previous) ? previous : startFeed(request));
    feed.setRequest(request);
    return feed;
  };
  const [feeds, pictures] = [requests.map(selectFeed), subscription.pictures];
  pictures.length = feeds.length;
  subscriptions.set(
    tabId,
    Object.assign(subscription, { feeds, postFrame, unacknowledgedCount: 0 }),
  );
  stopUnusedFeeds(previousFeeds);
}

export function cancelSubscription(tabId: number) {
  const previousFeeds = listFeeds();
  subscriptions.delete(tabId);
  stopUnusedFeeds(previousFeeds);
}

function listFeeds(): LiveFeed[] {
  return [...subscriptions.values()].flatMap(({ feeds }) => feeds);
}

function stopUnusedFeeds(feeds: LiveFeed[]) {
  for (const feed of feeds) if (!listFeeds().includes(feed)) feed.stop();
}

function isResponsive({ unacknowledgedCount }: Subscription): boolean {
  return unacknowledgedCount < MAX_UNACKNOWLEDGED_COUNT;
}

function startFeed(request: FeedRequest): LiveFeed {
  const feed = new LiveFeed(request, (picture) => {
    for (const subscription of [...subscriptions.values()].filter(isResponsive)) {
      if (subscription.feeds[0] === feed) addMainPicture(subscription, picture);
      else if (subscription.feeds[1] === feed) addSecondPicture(subscription, picture);
    }
  });
  return feed;
}

function addMainPicture(subscription: Subscription, main: BoxPicture) {
  const [previous, old] = subscription.pictures;
  const lagS = old?.sequence === main.sequence ? main.picture.cycle - old.picture.cycle : Infinity;
  const second = old && lagS <= MAX_LAG_S ? removeEndedTracks(old, main.picture) : undefined;
  // The ends of a picture that still waits must reach the tab too.
  if (subscription.timer && previous) postPicture(subscription, previous, old);
  subscription.pictures = [main, second];
  subscription.mainReceivedAt = performance.now();
  if (lagS !== 1) return postPicture(subscription, main, second);
  subscription.timer = setTimeout(postPicture, SECOND_BOX_TIMEOUT_MS, subscription, main, second);
}

function addSecondPicture(subscription: Subscription, second: BoxPicture) {
  const [main] = subscription.pictures;
  if (!main || performance.now() - subscription.mainReceivedAt > MAIN_BOX_TIMEOUT_MS) {
    subscription.pictures = [undefined, second];
    return postPicture(subscription, second);
  }
  const isCombined = second.sequence === main.sequence;
  const trimmed = isCombined ? removeEndedTracks(second, main.picture) : second;
  subscription.pictures[1] = trimmed;
  // A newer cycle is shown together with the main box of that cycle.
  if (isCombined && second.picture.cycle <= main.picture.cycle)
    postPicture(subscription, main, trimmed, !subscription.timer);
}

/** The frames of whole pictures, which tabs share. */
const wholeFrames = new WeakMap<BoxPicture, Frame>();

function postPicture(
  subscription: Subscription,
  main: BoxPicture,
  second?: BoxPicture,
  isRepeat = false,
) {
  clearTimeout(subscription.timer);
  subscription.timer = undefined;
  const picture = combinePictures(main, second);
  const { scope, annotations = NO_ANNOTATIONS } = picture;
  // The root of a partition may know older annotations than this worker, or none.
  if (scope === "global" || annotations.revision > subscription.annotations.revision)
    subscription.annotations = annotations;
  const frame =
    wholeFrames.get(main) ?? packFrame({ ...picture, annotations: subscription.annotations });
  if (!main.box) {
    wholeFrames.set(main, frame);
    lastAnnotations = subscription.annotations;
  }
  subscription.unacknowledgedCount++;
  subscription.postFrame({ frame, url: main.url, isRepeat });
}
