/** The changes in progress and their outcomes, which outlive the panels that sent them. */

import { batch, signal } from "@preact/signals";

import type { Frame } from "../feed/frame";
import * as state from "../state";
import { cancelledNonces, type Change, type ChangeResult } from "./write";

/** A change that failed or got no confirmation. `result` loses its error if a picture holds it. */
export interface ChangeNotice {
  change: Change;
  result: ChangeResult;
  /** The revision of the live annotations when the change was sent. */
  baseRevision: number;
  onResult?: (result: ChangeResult) => void;
}

export const changeNotices = signal<ChangeNotice[]>([]);
const pendingChanges = signal<Change[]>([]);

export function isChangePending(key: string): boolean {
  return pendingChanges.value.some((change) => change.key === key);
}

/** `onResult` is called a second time if a picture later confirms an uncertain change. */
export function runChange(change: Change, onResult?: ChangeNotice["onResult"]) {
  const baseRevision = state.livePicture.value?.frame.annotations.revision ?? 0;
  const hasSameKey = (notice: ChangeNotice) => notice.change.key === change.key;
  // An uncertain change can take effect even if its repetition is refused.
  removeNotices((notice) => hasSameKey(notice) && !notice.result.isUncertain);
  pendingChanges.value = [...pendingChanges.value, change];
  void change.send().then((result) =>
    batch(() => {
      pendingChanges.value = pendingChanges.value.filter((pending) => pending !== change);
      const notice = { change, result, baseRevision, onResult };
      if (result.error) changeNotices.value = [...changeNotices.value, notice];
      else removeNotices((earlier) => isSuperseded(earlier.change, change));
      changeNotices.value = changeNotices.value.map(reportCancellation);
      onResult?.(result);
      confirmChanges(state.livePicture.value?.frame);
    }),
  );
}

function isSuperseded(earlier: Change, { key, fieldNames }: Change): boolean {
  const isCovered = (name: string) => fieldNames?.includes(name);
  return earlier.key === key && (earlier.fieldNames?.every(isCovered) ?? true);
}

function reportCancellation(notice: ChangeNotice): ChangeNotice {
  const { nonce } = notice.result;
  if (nonce === undefined || !cancelledNonces.delete(nonce)) return notice;
  return { ...notice, result: { error: "Not saved. A later change has cancelled it." } };
}

export function removeNotices(isRemoved: (notice: ChangeNotice) => boolean) {
  changeNotices.value = changeNotices.value.filter((notice) => !isRemoved(notice));
}

/** Reports as saved each uncertain change that the live picture `frame` holds. */
export function confirmChanges(frame: Frame | undefined) {
  if (frame?.scope !== "global") return;
  for (const notice of changeNotices.value) {
    const { change, result, baseRevision, onResult } = notice;
    const isNewer = frame.annotations.revision > baseRevision;
    if (!(result.isUncertain ?? result.obstacle) || !isNewer || !change.isInEffect(frame)) continue;
    removeNotices((other) => other === notice);
    // A change that was never sent has since been made by another.
    if (!result.isUncertain) continue;
    changeNotices.value = [...changeNotices.value, { ...notice, result: {} }];
    onResult?.({});
  }
}
