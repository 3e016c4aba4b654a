/** The login, and the panel of the user. */

import { computed, signal, useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useEffect } from "preact/hooks";

import {
  changePassword,
  isLogoutUnconfirmed,
  isPersonalToken,
  logIn,
  logOut,
  setToken,
} from "../account/session";
import { changeNotices } from "../marks/changes";
import { zoneDraft } from "../marks/state";
import { tokenPrompt } from "../marks/write";
import { fetchJson } from "../request";
import { selectTrack } from "../selection";
import * as state from "../state";
import { showsVisits } from "../visits";
import { showsAuditLog } from "./audit-panel";
import { markDrafts } from "./mark-form";
import { focusOnMount, Panel, TokenForm } from "./panel";

const TIMEOUT_MS = 3000;

const showsAccount = signal(false);
/** Whether the node that served the page, or else a replica, takes passwords. Unset until a form has asked it. */
const hasLogin = signal<boolean>();

/** Removes what a session has shown or left unsaved, once the nodes refuse it or another user logs in. */
export function startSessionCleanup() {
  const isRefused = computed(() => state.refusedToken.value === state.token.value);
  // A radar on loopback needs no token, so the refusal of its replicas ends no session.
  let hasHadToken = false;
  state.token.subscribe((token) => (hasHadToken ||= token !== ""));
  isRefused.subscribe((hasEnded) => {
    if (!hasEnded || !hasHadToken) return;
    selectTrack(undefined);
    showsAuditLog.value = showsVisits.value = false;
    state.livePicture.value = state.replay.value = state.replayResult.value = undefined;
  });
  // The worker can have posted a frame before the session ended.
  state.livePicture.subscribe((picture) => {
    if (picture && isRefused.value && hasHadToken) state.livePicture.value = undefined;
  });
  let lastName: string | undefined;
  computed(() => state.settings.value?.user?.name).subscribe((name) => {
    if (name === undefined) return;
    if (lastName !== undefined && name !== lastName) {
      zoneDraft.value = undefined;
      changeNotices.value = [];
      markDrafts.value = [];
    }
    lastName = name;
  });
}

export function CredentialForms() {
  // A radar on loopback needs no token, although its replicas do.
  const isReplayRefused = state.replayResult.value?.absence?.reason === "refused";
  const [token, prompt] = [state.token.value, tokenPrompt.value];
  if (state.refusedToken.value === token || isReplayRefused) {
    const title = token ? "The node has not accepted the token" : "This node needs a token";
    const submit = (newToken: string) => (setToken(newToken), prompt?.resolve(newToken));
    const loginTitle = isPersonalToken(token) ? "The session has ended" : "Log in";
    const texts = { title, loginTitle, label: "API token", action: "Connect" };
    return (
      <CredentialForm key="read" {...texts} onSubmit={submit}>
        {isLogoutUnconfirmed.value && (
          <p class="notice is-warning" role="alert">
            The logout is not confirmed. This tab has forgotten the session, but it stays valid
            until it expires or the password is changed.
          </p>
        )}
      </CredentialForm>
    );
  }
  if (!prompt) return null;
  const title = prompt.isRetry ? "The write token is wrong" : "A change needs the write token";
  const texts = { title, loginTitle: "Log in as an officer", label: "Write token", action: "Save" };
  return (
    <CredentialForm key="write" {...texts} onSubmit={prompt.resolve}>
      <button type="button" onClick={() => prompt.resolve()}>
        Cancel
      </button>
    </CredentialForm>
  );
}

function CredentialForm(props: Parameters<typeof TokenForm>[0] & { loginTitle: string }) {
  const prefersToken = useSignal(false);
  useEffect(() => {
    const urls = [...new Set([location.origin, ...state.listReplicaUrls()])];
    fetchJson<{ enabled: boolean }>({ urls, token: "" }, "/v1/login", TIMEOUT_MS)
      .then(({ enabled }) => (hasLogin.value = enabled))
      .catch(() => undefined);
  }, []);
  const isLoginKnown = hasLogin.value ?? state.token.value.startsWith("tms_");
  const toggle = isLoginKnown && (
    <button type="button" onClick={() => (prefersToken.value = !prefersToken.value)}>
      {prefersToken.value ? "Use a password" : "Use a token"}
    </button>
  );
  if (!isLoginKnown || prefersToken.value)
    return (
      <TokenForm {...props}>
        {toggle} {props.children}
      </TokenForm>
    );
  const submit = ([name, password]: string[]) => logIn(name, password).then(props.onSubmit);
  return (
    <PasswordForm class="panel token" onSubmit={submit}>
      <h2>{props.loginTitle}</h2>
      <label>
        User <input ref={focusOnMount} autocomplete="username" autocapitalize="off" required />
      </label>
      <label>
        Password <input type="password" autocomplete="current-password" required />
      </label>
      <button>Log in</button>
      {toggle} {props.children}
    </PasswordForm>
  );
}

/** `onSubmit` gets the values of the inputs, and may return a text to show. */
function PasswordForm(props: {
  class?: string;
  onSubmit: (values: string[]) => Promise<unknown>;
  children: ComponentChildren;
}) {
  const [isBusy, result] = [useSignal(false), useSignal<{ text: string; isError?: boolean }>()];
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    if (isBusy.value) return;
    const inputs = [...(event.target as HTMLFormElement).querySelectorAll("input")];
    [isBusy.value, result.value] = [true, undefined];
    void props
      .onSubmit(inputs.map(({ value }) => value))
      .then((text) => (result.value = { text: typeof text === "string" ? text : "" }))
      .catch((error: unknown) => (result.value = { text: (error as Error).message, isError: true }))
      .finally(() => {
        for (const input of inputs) if (input.type === "password") input.value = "";
        isBusy.value = false;
      });
  };
  return (
    <form class={`credentials ${props.class ?? ""}`} aria-busy={isBusy.value} onSubmit={submit}>
      {props.children}
      <output class={result.value?.isError ? "is-alarm" : ""}>{result.value?.text}</output>
    </form>
  );
}

export function AccountButtons() {
  const user = state.settings.value?.user;
  return (
    <span>
      <button onClick={() => (showsAuditLog.value = !showsAuditLog.value)}>Audit log</button>
      {user && (
        <button onClick={() => (showsAccount.value = !showsAccount.value)}>
          {user.name} ({user.role})
        </button>
      )}
    </span>
  );
}

export function AccountPanel() {
  const user = state.settings.value?.user;
  if (!user || !showsAccount.value) return null;
  const submit = async ([currentPassword, password, repetition]: string[]) => {
    if (password !== repetition) throw new Error("the two new passwords differ");
    await changePassword(user.name, currentPassword, password);
    return "The password is changed.";
  };
  const endSession = async () => {
    await logOut();
    showsAccount.value = showsAuditLog.value = false;
  };
  return (
    <Panel name="Account" title={user.name} onClose={() => (showsAccount.value = false)}>
      <PasswordForm onSubmit={submit}>
        <label>
          Present password <input type="password" autocomplete="current-password" required />
        </label>
        <label>
          New password <input type="password" autocomplete="new-password" required />
        </label>
        <label>
          Repeat it <input type="password" autocomplete="new-password" required />
        </label>
        <button>Change password</button>
        <button type="button" onClick={() => void endSession()}>
          Log out
        </button>
      </PasswordForm>
    </Panel>
  );
}
