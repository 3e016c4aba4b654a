/** Builds the changes that save and undo an officer's corrections. See docs/corrections.md. */

import { formatTrackId } from "../units";
import type { Correction, CorrectionRequest } from "./api";
import { type Change, sendChange } from "./write";

/** The IDs stay below 2^53, and short enough to type into `trackmesh correct undo`. */
const ID_COUNT = 2 ** 40;

export function describeRequest(request: CorrectionRequest): string {
  const track = formatTrackId(request.track);
  switch (request.action) {
    case "merge":
    case "accept":
      return `Merge of tracks ${track} and ${formatTrackId(request.other)}`;
    case "reject":
      return `Tracks ${track} and ${formatTrackId(request.other)} are two targets`;
    case "split":
      return `Split of ${request.sources.map(([id]) => `R${id}`).join(", ")} from track ${track}`;
    case "drop":
      return `Drop of track ${track}`;
    case "rebind":
      return `Rebinding of ${request.mmsi ?? request.icao ?? ""} to track ${track}`;
  }
}

export function getRequestKey({ track }: CorrectionRequest): string {
  return `correction of ${track}`;
}

export function buildCorrection(request: CorrectionRequest): Change {
  const id = Math.floor(Math.random() * ID_COUNT);
  return {
    key: getRequestKey(request),
    // Only a repetition of `request` supersedes it.
    fieldNames: [JSON.stringify(request)],
    subject: describeRequest(request),
    send: () => sendChange("PUT", `/v1/corrections/${id}`, request),
    isInEffect: ({ annotations }) => annotations.corrections?.some((it) => it.id === id) ?? false,
  };
}

export function buildUndo(correction: Correction): Change {
  const isInForce = ({ id, state }: Correction) => id === correction.id && state !== "undoing";
  return {
    key: `undo ${correction.id}`,
    subject: `Undo: ${describeRequest(correction)}`,
    send: () => sendChange("DELETE", `/v1/corrections/${correction.id}`),
    isInEffect: ({ annotations }) => !annotations.corrections?.some(isInForce),
  };
}
