/** What every control that saves a change shares. */

import { useSignal } from "@preact/signals";

import { type ChangeResult, tokenPrompt } from "../marks/write";
import { TokenForm } from "./panel";

/** Returns the state of the last change that `run` has sent. */
export function useChange() {
  const [pendingCount, error] = [useSignal(0), useSignal<string>()];
  const run = (change: Promise<ChangeResult>, onResult?: (result: ChangeResult) => void) => {
    pendingCount.value++;
    error.value = undefined;
    void change.then((result) => {
      pendingCount.value--;
      if (result.error) error.value = result.error;
      onResult?.(result);
    });
  };
  return { isPending: pendingCount.value > 0, error, run };
}

export type Change = ReturnType<typeof useChange>;

export function ChangeNotice({ change: { error } }: { change: Change }) {
  return error.value ? (
    <p class="notice is-alarm" role="alert" onClick={() => (error.value = undefined)}>
      {error.value}
    </p>
  ) : null;
}

export function WriteTokenForm() {
  const prompt = tokenPrompt.value;
  if (!prompt) return null;
  const title = prompt.isRetry ? "The write token is wrong" : "A change needs the write token";
  return (
    <TokenForm {...{ title, label: "Write token", action: "Save" }} onSubmit={prompt.resolve}>
      <button type="button" onClick={() => prompt.resolve()}>
        Cancel
      </button>
    </TokenForm>
  );
}
