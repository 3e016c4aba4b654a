/** Logs a named user in and out, and holds the token with which this tab writes. */

import { signal } from "@preact/signals";

import { requestAny } from "../request";
import * as state from "../state";
import { tabStore } from "../storage";

export const WRITE_TOKEN_NAME = "write_token";
const TIMEOUT_MS = 20_000;
/** Longer than a change takes, since the requests of this file are not safe to repeat. */
const HEDGE_DELAY_MS = 10_000;

/** Set after a logout that no majority has confirmed. */
export const isLogoutUnconfirmed = signal(false);

/** Returns whether `token` is a session or a personal token, and so names its user. */
export function isPersonalToken(token: string): boolean {
  return /^tm[su]_/.test(token);
}

/** A user's own token comes first, so that no change of theirs is saved under a shared account. */
export function getWriteToken(): string {
  const token = state.token.value;
  return isPersonalToken(token) ? token : (tabStore.getItem(WRITE_TOKEN_NAME) ?? "");
}

export function setToken(token: string) {
  isLogoutUnconfirmed.value = false;
  tabStore.setItem("token", (state.token.value = token));
}

/** Returns the answer of the first replica that can give one, or throws its reason. */
async function sendToReplicas<T>(method: string, path: string, body?: object): Promise<T> {
  const { urls, token } = state.getReplicas();
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
  const request = async (url: string, signal: AbortSignal) => {
    const options = { method, headers, body: JSON.stringify(body), signal };
    const response = await fetch(url + path, options).catch(() => {
      throw new Error("no root answers");
    });
    const answer = (await response.json()) as T & { error?: string };
    if (response.status === 503) throw new Error(answer.error);
    return answer;
  };
  const answer = await requestAny(urls, TIMEOUT_MS, request, HEDGE_DELAY_MS).catch(
    (error: unknown) => Promise.reject((error as AggregateError).errors[0] as Error),
  );
  if (answer.error !== undefined) throw new Error(answer.error);
  return answer;
}

/** Returns the token of the session. */
export async function logIn(name: string, password: string): Promise<string> {
  const body = { name, password };
  const { token } = await sendToReplicas<{ token: string }>("POST", "/v1/login", body);
  setToken(token);
  return token;
}

/** The tab forgets the session even if no majority can end it. */
export async function logOut() {
  isLogoutUnconfirmed.value = await sendToReplicas("POST", "/v1/logout").then(
    () => false,
    () => true,
  );
  tabStore.removeItem("token");
  tabStore.removeItem(WRITE_TOKEN_NAME);
  // The page can be reloaded only from its own node, which may be down.
  state.token.value = state.refusedToken.value = "";
  if (state.settings.value) state.settings.value = { ...state.settings.value, user: null };
}

/** That ends every session of the user, so this tab opens a new one. */
export async function changePassword(name: string, currentPassword: string, password: string) {
  const body = { current_password: currentPassword, password };
  await sendToReplicas("PUT", `/v1/users/${encodeURIComponent(name)}/password`, body);
  await logIn(name, password);
}
