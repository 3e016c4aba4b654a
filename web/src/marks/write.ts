/** Sends the officer's changes to a replica, and asks for the write token when one is needed. */

import { signal } from "@preact/signals";

import { requestAny } from "../request";
import * as state from "../state";
import type { Alarm, MarkFields, Zone } from "./api";
import { writeObstacle } from "./state";

const TOKEN_NAME = "write_token";
/** A change takes up to a cycle, and a replica gives up after 8 s. */
const HEDGE_DELAY_MS = 2500;
const TIMEOUT_MS = 12_000;
const MAX_ACKNOWLEDGEMENT_COUNT = 1000;
/** Every replica would give the same answer. */
const FINAL_STATUSES = [200, 400, 409, 413];
/** The most telling refusal comes first. A radar answers 404. */
const REFUSAL_STATUSES = [504, 401, 503, 429, 403, 404];

/** The outcome of a change. It has no `error` once the change is saved. */
export interface ChangeResult {
  error?: string;
  isConflict?: boolean;
}

class Answer extends Error {
  constructor(
    readonly status: number,
    message = `the node answered with status ${status}`,
  ) {
    super(message.charAt(0).toUpperCase() + message.slice(1));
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
  const token = new URLSearchParams(location.hash.slice(1)).get(TOKEN_NAME);
  if (token === null) return;
  if (/^[!-~]+$/.test(token)) sessionStorage.setItem(TOKEN_NAME, token);
  const parts = location.hash.slice(1).split("&");
  const fragment = parts.filter((part) => !part.startsWith(TOKEN_NAME)).join("&");
  history.replaceState(null, "", Object.assign(new URL(location.href), { hash: fragment }));
}

/** Sends the fields of `next` that differ from `base`, on condition that nobody has changed them. */
export function saveMark(track: string, base: MarkFields, next: Partial<MarkFields>) {
  const names = (Object.keys(next) as (keyof MarkFields)[]).filter((n) => next[n] !== base[n]);
  if (names.length === 0) return Promise.resolve<ChangeResult>({});
  const pickFields = (fields: Partial<MarkFields>) =>
    Object.fromEntries(names.map((name) => [name, fields[name]]));
  return sendChange("PATCH", `/v1/marks/${track}`, {
    ...pickFields(next),
    expected: pickFields(base),
  });
}

export function deleteMark(track: string) {
  return sendChange("DELETE", `/v1/marks/${track}`);
}

export function saveZone(zone: Zone) {
  return sendChange("PUT", `/v1/zones/${zone.id}`, zone);
}

export function deleteZone({ id, revision }: Zone) {
  return sendChange("DELETE", `/v1/zones/${id}?revision=${revision}`);
}

export async function acknowledgeAlarms(alarms: Alarm[]): Promise<ChangeResult> {
  for (let start = 0; start < alarms.length; start += MAX_ACKNOWLEDGEMENT_COUNT) {
    const ids = alarms.slice(start, start + MAX_ACKNOWLEDGEMENT_COUNT).map(({ id }) => id);
    const result = await sendChange("POST", "/v1/acknowledgements", { alarms: ids });
    if (result.error) return result;
  }
  return {};
}

async function sendChange(method: string, path: string, body?: object): Promise<ChangeResult> {
  if (writeObstacle.value) return { error: `Not saved. ${writeObstacle.value}` };
  const token = sessionStorage.getItem(TOKEN_NAME) ?? "";
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
  const request = async (url: string, signal: AbortSignal) => {
    const response = await fetch(url + path, {
      method,
      headers,
      body: JSON.stringify(body),
      signal,
    });
    const answer = new Answer(
      response.status,
      ((await response.json()) as { error?: string }).error,
    );
    if (!FINAL_STATUSES.includes(answer.status)) throw answer;
    return answer;
  };
  const { urls } = state.getReplicas();
  const answer = await requestAny(urls, TIMEOUT_MS, request, HEDGE_DELAY_MS).catch(selectRefusal);
  if (answer.status === 200) return {};
  if (answer.status !== 401)
    return { error: `${answer.message}.`, isConflict: answer.status === 409 };
  const newToken = await askForToken(token !== "");
  if (newToken === undefined) return { error: "Not saved. A change needs the write token." };
  sessionStorage.setItem(TOKEN_NAME, newToken);
  return sendChange(method, path, body);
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

function askForToken(isRetry: boolean): Promise<string | undefined> {
  if (tokenPrompt.value) return tokenPrompt.value.answer;
  let resolve: (token?: string) => void = () => undefined;
  const answer = new Promise<string | undefined>((resolveAnswer) => (resolve = resolveAnswer));
  tokenPrompt.value = { isRetry, answer, resolve };
  void answer.then(() => (tokenPrompt.value = undefined));
  return answer;
}
