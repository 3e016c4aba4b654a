/** The key of the chart, the position of the cursor, and the source of the picture. */

import * as state from "../state";
import { formatDuration, formatPosition } from "../units";
import { AccountButtons } from "./account";

export function StatusLine() {
  const { airVectorS, surfaceVectorS } = state.chartSummary.value;
  const url = state.picture.value?.url;
  return (
    <footer class="status">
      <span>
        <i class="swatch surface" /> Sea not watched
      </span>
      <span>
        <i class="swatch air" /> Air not watched
      </span>
      {state.ownRadarId.value !== undefined && (
        <span>
          <i class="swatch unreceived" /> Not received
        </span>
      )}
      {state.showsVectors.value && airVectorS > 0 && (
        <span>
          Vectors: surface {formatDuration(surfaceVectorS)}, air {formatDuration(airVectorS)}
        </span>
      )}
      {!state.coastline.value && (
        <span title="Made with Natural Earth, 1:10 million. Not for navigation">
          Land: Natural Earth
        </span>
      )}
      {state.coastlineError.value && (
        <span>Coastline file not used: {state.coastlineError.value}</span>
      )}
      <CursorPosition />
      <span data-figure="source">{url && `From ${new URL(url).host}`}</span>
      <label title="Show this node's picture even if another node has a global one">
        <input
          type="checkbox"
          checked={state.isPinned.value}
          onChange={({ currentTarget }) => (state.isPinned.value = currentTarget.checked)}
        />
        This node only
      </label>
      <AccountButtons />
    </footer>
  );
}

function CursorPosition() {
  const position = state.cursor.value ?? state.markedPosition.value;
  return (
    <output class="trailing" aria-label="Cursor" aria-live="off">
      {position && formatPosition(position)}
    </output>
  );
}
