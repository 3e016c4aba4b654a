/** What every control that saves a change shares. */

import { type ChangeNotice, changeNotices, removeNotices } from "../marks/changes";
import { writeObstacle, zoneDraft } from "../marks/state";
import { tokenPrompt } from "../marks/write";
import { TokenForm } from "./panel";

export function ChangeNotices() {
  if (changeNotices.value.length === 0) return null;
  return (
    <section class="panel change-notices" aria-label="Changes">
      {changeNotices.value.toReversed().map((notice) => (
        <NoticeRow key={notice} notice={notice} />
      ))}
    </section>
  );
}

function NoticeRow({ notice }: { notice: ChangeNotice }) {
  const [{ subject, draft }, { error, obstacle }] = [notice.change, notice.result];
  return (
    <p class={`notice ${error ? "is-alarm" : ""}`} role="alert">
      <span>
        <bdi>{subject}</bdi>: {error ?? "Saved. The confirmation was late."}{" "}
        {obstacle && (writeObstacle.value ?? "It can be repeated now.")}
      </span>
      {error && draft && !zoneDraft.value && (
        <button onClick={() => (zoneDraft.value = draft)}>Reopen</button>
      )}
      <button aria-label="Dismiss" onClick={() => removeNotices((other) => other === notice)}>
        ×
      </button>
    </p>
  );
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
