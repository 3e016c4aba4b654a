/** Decodes the officers' corrections in the section of the annotations. */

import type { Correction, CorrectionRequest } from "../marks/api";
import type { BitReader } from "./bits";
import { readList, readOption, readSigned, readTrackId, readUnsigned } from "./postcard";

const ACTIONS = ["merge", "split", "drop", "rebind", "accept", "reject"] as const;
const STATES = ["pending", "active", "undoing"] as const;

export function readCorrection(reader: BitReader): Correction {
  const [id, request, state] = [
    readUnsigned(reader),
    readRequest(reader),
    STATES[readUnsigned(reader)],
  ];
  // Its first cycle.
  readUnsigned(reader);
  const [edit_time, tracks] = [readSigned(reader), readList(reader, readPartTrack)];
  // The distance between the parts.
  readUnsigned(reader);
  return { id, ...request, state, edit_time, tracks: [...new Set(tracks)] };
}

function readRequest(reader: BitReader): CorrectionRequest {
  const [action, track] = [ACTIONS[readUnsigned(reader)], readTrackId(reader)];
  if (action === "drop") return { action, track };
  if (action === "split") return { action, track, sources: readList(reader, readSource) };
  if (action === "rebind") return { action, track, ...readAddress(reader) };
  return { action, track, other: readTrackId(reader) };
}

/** Returns the track that holds the part now. Only the replicas need its other fields. */
function readPartTrack(reader: BitReader): string {
  const [, track] = [readTrackId(reader), readTrackId(reader)];
  readList(reader, readSource);
  readOption(reader, readAddress);
  readOption(reader, () => {
    reader.readList(() => readUnsigned(reader), 5);
    readOption(reader, readSigned);
    reader.readList(() => readUnsigned(reader), 3);
  });
  return track;
}

function readSource(reader: BitReader): [number, number, number] {
  return [readUnsigned(reader), readUnsigned(reader), readUnsigned(reader)];
}

export function readAddress(reader: BitReader): { mmsi: string } | { icao: string } {
  const [isIcao, value] = [readUnsigned(reader), readUnsigned(reader)];
  return isIcao
    ? { icao: value.toString(16).toUpperCase().padStart(6, "0") }
    : { mmsi: String(value).padStart(9, "0") };
}
