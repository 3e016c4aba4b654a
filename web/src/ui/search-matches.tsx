/** The tracks to choose from when a search matches several. */

import { getIdentityLabel } from "../identity";
import { marksByTrack } from "../marks/state";
import { showTrack } from "../search";
import * as state from "../state";
import { formatCount, formatPosition, formatTrackId } from "../units";

export function SearchMatches() {
  if (!state.searchMatches.value) return null;
  const { tracks, count } = state.searchMatches.value;
  return (
    <output class="panel matches">
      {formatCount(count)} tracks match{count > tracks.length && "; type more to narrow them"}
      <ul class="rows">
        {tracks.map((track) => (
          <li key={track.id}>
            <button type="button" onClick={() => showTrack(track.id)}>
              <span>
                {marksByTrack.value.get(track.id)?.name ||
                  (getIdentityLabel(track.identity) ?? formatTrackId(track.id))}
              </span>
              <small>{formatPosition(track)}</small>
            </button>
          </li>
        ))}
      </ul>
    </output>
  );
}
