/** The tracks that may be the target of the selected one, with their marks as a question. */

import type { Track } from "../api";
import { findTrack, type Frame, readTrack } from "../feed/frame";
import { getIdentityLabel } from "../identity";
import { marksByTrack } from "../marks/state";
import { showTrack } from "../search";
import { formatTrackId } from "../units";
import { CorrectionButton } from "./corrections";

export function PossiblyNotices({ track, frame }: { track: Track; frame: Frame }) {
  const referringIndexes = [...frame.possiblyLists].filter(([, ids]) => ids.includes(track.id));
  const referringIds = referringIndexes.map(([index]) => readTrack(frame, index).id);
  return [...new Set([...(track.possibly ?? []), ...referringIds])].map((id) => {
    const mark = marksByTrack.value.get(id);
    const words = [
      mark?.name || getIdentityLabel(findTrack(frame, id)?.identity),
      mark?.classification !== "unknown" && mark?.classification,
      mark?.watched && "watched",
    ].filter(Boolean);
    return (
      <p key={id} class="notice is-warning">
        Possibly the same target as{" "}
        <button onClick={() => showTrack(id, mark?.sighting)}>track {formatTrackId(id)}</button>
        {words.length > 0 && (
          <>
            {" "}
            (<bdi>{words.join(", ")}</bdi>?)
          </>
        )}
        <span class="actions">
          <CorrectionButton request={{ action: "accept", track: track.id, other: id }}>
            One target
          </CorrectionButton>
          <CorrectionButton request={{ action: "reject", track: track.id, other: id }}>
            Two targets
          </CorrectionButton>
        </span>
      </p>
    );
  });
}
