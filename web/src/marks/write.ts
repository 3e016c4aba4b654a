/** Sends the officer's changes to a replica, and asks for the write token when one is needed. */

import { signal } from "@preact/signals";

import { getWriteToken, isPersonalToken, setToken, WRITE_TOKEN_NAME } from "../account/session";
import { findTrack, type Frame } from "../feed/frame";
import { parseFragment } from "../parse";
import { requestAny } from "../request";
import * as state from "../state";
import { browserStore, tabStore } from "../storage";
import { type Alarm, isOpen, type MarkFields, NO_MARK, type Zone } from "./api";
import { isSameZone, listMarkDifferences } from "./compare";
import { hasListedNonce, outbox, pollOutbox } from "./outbox";
import { getAlarmName, getTrackName, marksByTrack, writeObstacle, type ZoneDraft } from "./state";

const KEY_PREFIX = "unconfirmed_";
/** A change takes up to a cycle, and a replica gives up after 8 s. */
const HEDGE_DELAY_MS = 2500;
const TIMEOUT_MS = 12_000;
const ACKNOWLEDGEMENT_PATH = "/v1/acknowledgements";
const MAX_ACKNOWLEDGEMENT_COUNT = 1000;
/** Every replica would give the same answer. */
const FINAL_STATUSES = [200, 202, 400, 409, 413];
/** The most telling refusal comes first. A radar answers 404. */
const REFUSAL_STATUSES = [504, 401, 503, 429, 403, 404];

/** The outcome of a change. It has no `error` once it is saved, or waits in the outbox. */
export interface ChangeResult {
  error?: string;
  isConflict?: boolean;
  /** No replica confirmed the change, but one may have saved it. */
  isUncertain?: boolean;
  /** Names an uncertain change in `cancelledNonces`. */
  nonce?: bigint;
  /** The `writeObstacle` for which the change was not sent. */
  obstacle?: string;
}

export interface Change {
  /** A change supersedes the notices of earlier changes with the same key. */
  key: string;
  /** If it sets only these fields, it supersedes no change of other fields. */
  fieldNames?: string[];
  /** Names the change in its notice. */
  subject: string;
  send: () => Promise<ChangeResult>;
  isInEffect: (frame: Frame) => boolean;
  /** The drawing that the notice of a failure can reopen. */
  draft?: ZoneDraft;
}

class Answer extends Error {
  constructor(
    readonly status: number,
    message = `the node answered with status ${status}`,
    /** Of the change in the outbox of a radar. */
    readonly entryId?: number,
  ) {
    super(message.charAt(0).toUpperCase() + message.slice(1));
  }

  get isUncertain(): boolean {
    return this.status >= 500 && this.status !== 503;
  }
}

/** Set while changes wait for the write token. */
export const tokenPrompt = signal<{
  isRetry: boolean;
  answer: Promise<string | undefined>;
  resolve: (token?: string) => void;
}>();

/** `trackmesh up` prints a link with the write token, which must not stay in the address. */
export function takeTokenFromUrl() {
  const token = parseFragment(location.hash).get(WRITE_TOKEN_NAME);
  if (token === null) return;
  if (/^[!-~]+$/.test(token)) tabStore.setItem(WRITE_TOKEN_NAME, token);
  const parts = location.hash.slice(1).split("&");
  const fragment = parts.filter((part) => !part.startsWith(WRITE_TOKEN_NAME)).join("&");
  history.replaceState(null, "", Object.assign(new URL(location.href), { hash: fragment }));
}

/** Sets every field of `next`, on condition that it still has its value of `base`. */
export function buildMarkChange(
  track: string,
  base: MarkFields,
  next: Partial<MarkFields>,
): Change {
  const names = Object.keys(next) as (keyof MarkFields)[];
  const expected = Object.fromEntries(names.map((name) => [name, base[name]]));
  const hasEnded = marksByTrack.value.get(track)?.end !== undefined;
  return {
    key: `mark ${track}`,
    fieldNames: names,
    subject: `Mark of ${getTrackName(track)}`,
    send: () => sendChange("PATCH", `/v1/marks/${track}`, { ...next, expected }),
    isInEffect: (frame) => {
      const mark = frame.annotations.marks.find((candidate) => candidate.track === track);
      // A mark that has disappeared together with its track may have moved in a merge.
      const isKnown = mark !== undefined || hasEnded || findTrack(frame, track) !== undefined;
      return isKnown && listMarkDifferences(mark ?? NO_MARK, next).length === 0;
    },
  };
}

export function buildWatchChange(track: string, watched: boolean): Change {
  return {
    ...buildMarkChange(track, { ...NO_MARK, watched: !watched }, { watched }),
    key: `watch ${track}`,
    subject: `${watched ? "Watch" : "Stop watching"} ${getTrackName(track)}`,
  };
}

/** Removes the mark on condition that all its fields still have their values of `base`. */
export function buildMarkRemoval(track: string, base: MarkFields): Change {
  const { name, classification, note, watched } = base;
  const expected = { name, classification, note, watched };
  return {
    ...buildMarkChange(track, base, NO_MARK),
    subject: `Removal of the mark of ${getTrackName(track)}`,
    send: () => sendChange("DELETE", `/v1/marks/${track}`, { expected }),
  };
}

export function buildZoneChange(zone: Zone): Change {
  return {
    key: `zone ${zone.id}`,
    subject: `Zone ${zone.name}`,
    send: () => sendChange("PUT", `/v1/zones/${zone.id}`, zone),
    isInEffect: ({ annotations }) =>
      annotations.zones.some((saved) => saved.id === zone.id && isSameZone(saved, zone)),
  };
}

export function buildZoneRemoval({ id, name, revision }: Zone): Change {
  return {
    key: `zone ${id}`,
    subject: `Deletion of the zone ${name}`,
    send: () => sendChange("DELETE", `/v1/zones/${id}?revision=${revision}`),
    isInEffect: ({ annotations }) => annotations.zones.every((saved) => saved.id !== id),
  };
}

export function buildAcknowledgement(alarms: Alarm[]): Change {
  const ids = new Set(alarms.map(({ id }) => id));
  const description = ids.size > 1 ? `${ids.size} alarms` : getAlarmName(alarms[0]);
  return {
    key: `alarm ${alarms[0].id}`,
    subject: `Acknowledgement of ${description}`,
    send: () => acknowledgeAlarms(alarms),
    isInEffect: ({ annotations }) => {
      // An alarm that is no longer listed may have overflowed.
      const listed = annotations.alarms.filter(({ id }) => ids.has(id));
      return listed.length > 0 && !listed.some(isOpen);
    },
  };
}

async function acknowledgeAlarms(alarms: Alarm[]): Promise<ChangeResult> {
  for (let start = 0; start < alarms.length; start += MAX_ACKNOWLEDGEMENT_COUNT) {
    const ids = alarms.slice(start, start + MAX_ACKNOWLEDGEMENT_COUNT).map(({ id }) => id);
    const result = await sendChange("POST", ACKNOWLEDGEMENT_PATH, { alarms: ids });
    if (result.error) return result;
  }
  return {};
}

/** The path of each change of this tab that has no result yet. */
const pendingPaths = new Map<Promise<ChangeResult>, string>();
/** The nonces of the changes whose answers this tab awaits. */
const awaitedNonces = new Set<bigint>();

/** The unconfirmed changes that a later one has cancelled, until their notices say so. */
export const cancelledNonces = new Set<bigint>();

addEventListener("beforeunload", (event) => {
  if (pendingPaths.size > 0) event.preventDefault();
});

/** Waits for this tab's earlier changes of the same mark or zone. */
export function sendChange(method: string, path: string, body?: object): Promise<ChangeResult> {
  const predecessors = [...pendingPaths]
    .filter(
      ([, earlierPath]) =>
        (outbox.value ?? !writeObstacle.value) && mayShareTarget(earlierPath, path),
    )
    .map(([result]) => result);
  const send = () => submitChange(method, path, body);
  const result = predecessors.length > 0 ? Promise.allSettled(predecessors).then(send) : send();
  pendingPaths.set(result, path);
  return result.finally(() => pendingPaths.delete(result));
}

function mayShareTarget(path: string, otherPath: string): boolean {
  const [collection, id] = path.split(/[/?]/).slice(2);
  const [otherCollection, otherId] = otherPath.split(/[/?]/).slice(2);
  if (collection !== otherCollection || path === ACKNOWLEDGEMENT_PATH) return false;
  // A merge moves a mark to another path.
  return id === otherId || (collection === "marks" && [id, otherId].some(mayHaveMerged));
}

function mayHaveMerged(track: string): boolean {
  const frame = state.livePicture.value?.frame;
  if (frame && findTrack(frame, track) !== undefined) return false;
  const end = frame?.annotations.marks.find((mark) => mark.track === track)?.end;
  return end === undefined || end.reason === "merged";
}

function getKeyPrefix(path: string): string {
  return `${KEY_PREFIX}${path.split("/")[2]}_`;
}

async function submitChange(method: string, path: string, body?: object): Promise<ChangeResult> {
  if (outbox.value && !state.replay.value && path.startsWith("/v1/marks/")) {
    const result = await submitToOutbox(method, path, body);
    if (result) return result;
  }
  if (writeObstacle.value) return { error: "Not saved.", obstacle: writeObstacle.value };
  const failure = await cancelUnconfirmedChanges(getKeyPrefix(path));
  if (failure) return failure;
  const nonce = createNonce();
  awaitedNonces.add(nonce);
  const answer = await sendRequest(nonce, method, path, body);
  awaitedNonces.delete(nonce);
  if (answer.isUncertain)
    return { error: `Not confirmed. ${answer.message}.`, isUncertain: true, nonce };
  if (answer.status === 200) return {};
  return { error: `Not saved. ${answer.message}.`, isConflict: answer.status === 409 };
}

function createNonce(): bigint {
  return crypto.getRandomValues(new BigUint64Array(1))[0];
}

/** Returns nothing if the radar has no write token, so that only a replica can take the change. */
async function submitToOutbox(
  method: string,
  path: string,
  body?: object,
): Promise<ChangeResult | undefined> {
  const nonce = createNonce();
  const answer = await sendRequest(nonce, method, path, body, location.origin);
  if (answer.status === 403) return undefined;
  // The result reports this refusal.
  if (answer.status === 409 && answer.entryId !== undefined) await dismissEntry(answer.entryId);
  else await pollOutbox();
  // The outbox reports the outcome of a change whose answer was lost.
  if (answer.status === 504 && hasListedNonce(nonce)) return {};
  if (answer.status === 504)
    return {
      error:
        "Not confirmed. The radar gave no answer. It lists the change as pending if it has it.",
      isUncertain: true,
    };
  if (answer.status < 300) return {};
  return { error: `Not saved. ${answer.message}.`, isConflict: answer.status === 409 };
}

export async function dismissEntry(id: number) {
  await sendRequest(createNonce(), "DELETE", `/v1/outbox/${id}`, undefined, location.origin);
  await pollOutbox();
}

/**
 * Sends an empty change under the nonce of each unconfirmed change of `keyPrefix`. A nonce has one
 * outcome, so afterwards that change has taken effect or never will, and a tab that still awaits it
 * gets 200 or 409 accordingly. Returns the failure, if any.
 */
async function cancelUnconfirmedChanges(keyPrefix: string): Promise<ChangeResult | undefined> {
  for (const key of browserStore.listKeys()) {
    if (!key.startsWith(keyPrefix)) continue;
    const nonce = BigInt(key.slice(keyPrefix.length));
    // `sendChange` has waited for the awaited changes that may have the same target.
    if (awaitedNonces.has(nonce) || browserStore.getItem(key) === undefined) continue;
    const answer = await sendRequest(nonce, "POST", ACKNOWLEDGEMENT_PATH, { alarms: [] });
    if (!FINAL_STATUSES.includes(answer.status))
      return { error: `Not saved. An earlier change is still unconfirmed. ${answer.message}.` };
    if (answer.status === 409) cancelledNonces.add(nonce);
    browserStore.removeItem(key);
  }
  return undefined;
}

/** Without `radarUrl`, it asks the replicas. */
async function sendRequest(
  nonce: bigint,
  method: string,
  path: string,
  body?: object,
  radarUrl?: string,
): Promise<Answer> {
  const token = getWriteToken();
  const headers = {
    authorization: `Bearer ${token}`,
    "content-type": "application/json",
    // An aborted copy can still reach its replica, even after a later change.
    "change-id": `${state.picture.value?.frame.cycle ?? 0}-${String(nonce)}`,
  };
  const request = async (url: string, signal: AbortSignal) => {
    const response = await fetch(url + path, {
      method,
      headers,
      body: JSON.stringify(body),
      signal,
    });
    const { error, id } = (await response.json()) as { error?: string; id?: number };
    const answer = new Answer(response.status, error, id);
    if (!FINAL_STATUSES.includes(answer.status)) throw answer;
    return answer;
  };
  const urls = radarUrl ? [radarUrl] : state.getReplicas().urls;
  // A request outlives its tab, which can crash without any event.
  const key = getKeyPrefix(path) + String(nonce);
  if (path !== ACKNOWLEDGEMENT_PATH && !radarUrl) browserStore.setItem(key, "");
  const answer = await requestAny(urls, TIMEOUT_MS, request, HEDGE_DELAY_MS).catch(selectRefusal);
  if (!answer.isUncertain) browserStore.removeItem(key);
  if (answer.status !== 401) return answer;
  const newToken = await askForToken(token !== "");
  if (newToken === undefined) return new Answer(401, "a change needs the write token");
  return sendRequest(nonce, method, path, body, radarUrl);
}

function selectRefusal({ errors }: AggregateError): Answer {
  const answers = errors.filter((error) => error instanceof Answer);
  const ranked = REFUSAL_STATUSES.flatMap((status) => answers.filter((a) => a.status === status));
  // A replica without an answer may have saved the change, unless the token is wrong.
  if (ranked.at(0)?.status === 401 || answers.length === errors.length)
    return ranked[0] ?? answers[0];
  const cause = ranked.length > 0 ? ` (another says: ${ranked[0].message})` : "";
  return new Answer(
    504,
    `a replica gave no answer${cause}. The change may be lost; it is safe to repeat`,
  );
}

export function askForToken(isRetry: boolean): Promise<string | undefined> {
  if (tokenPrompt.value) return tokenPrompt.value.answer;
  let resolve: (token?: string) => void = () => undefined;
  const input = new Promise<string | undefined>((resolveInput) => (resolve = resolveInput));
  const answer = input.then((token) => {
    // It replaces a session that has ended.
    if (token !== undefined && isPersonalToken(state.token.value)) setToken(token);
    else if (token !== undefined) tabStore.setItem(WRITE_TOKEN_NAME, token);
    return token;
  });
  tokenPrompt.value = { isRetry, answer, resolve };
  void answer.then(() => (tokenPrompt.value = undefined));
  return answer;
}
