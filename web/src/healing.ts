/** Remembers which global tracks continue those of partitions, whose IDs the archive lacks. */

import { type Frame, isWithinReach, listTracks, MAX_SOURCE_STEP_S } from "./feed/frame";
import { formatTrackId } from "./units";

const MAX_REPLACEMENT_COUNT = 100_000;

/** The global ID for each ID of a partition, oldest first. */
const replacements = new Map<string, string>();
let previous: Frame | undefined;

/** Takes every live picture, also during a replay. */
export function recordHealing(frame: Frame | undefined) {
  if (previous?.scope === "partial" && frame?.scope === "global") matchSources(previous, frame);
  previous = frame;
  for (const [partialId, id] of frame?.replacements ?? []) replacements.set(partialId, id);
  for (const partialId of replacements.keys()) {
    if (replacements.size <= MAX_REPLACEMENT_COUNT) break;
    replacements.delete(partialId);
  }
}

/** A stream that begins after the healing states no replacements. */
function matchSources(partial: Frame, global: Frame) {
  const partialTracks = listTracks(partial).filter(({ id }) => id.startsWith("p"));
  if (partialTracks.length === 0 || Math.abs(global.time - partial.time) > MAX_SOURCE_STEP_S)
    return;
  const tracksBySource = new Map(
    partialTracks.flatMap((track) => track.sources.map((source) => [String(source), track])),
  );
  for (const track of listTracks(global)) {
    for (const source of track.sources) {
      const former = tracksBySource.get(String(source));
      if (former && isWithinReach(former, track, global.time - partial.time))
        replacements.set(former.id, track.id);
    }
  }
}

/** Returns the ID under which the archive may know the track `id`. */
export function findGlobalId(id: string): string | undefined {
  return id.startsWith("p") ? replacements.get(id) : id;
}

/** Returns the replaced IDs that are shown as `shortId`. */
export function listReplacedIds(shortId: string): string[] {
  return [...replacements.keys()].filter((id) => formatTrackId(id) === shortId);
}
