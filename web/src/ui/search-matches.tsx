/** The choice when a search has several matches. */

import * as state from "../state";
import { formatCount } from "../units";

const MAX_ROW_COUNT = 12;

export function SearchMatches() {
  const matches = state.searchMatches.value;
  if (!matches) return null;
  const chooseMatch = (match: state.SearchMatch) => {
    state.searchMatches.value = undefined;
    match.show();
  };
  return (
    <output class="panel matches">
      {formatCount(matches.length)}{" "}
      {matches.every(({ trackId }) => trackId) ? "tracks match" : "matches"}
      {matches.length > MAX_ROW_COUNT && "; type more to narrow them"}
      <ul class="rows">
        {matches.slice(0, MAX_ROW_COUNT).map((match) => (
          <li key={match}>
            <button type="button" onClick={() => chooseMatch(match)}>
              <span>{match.label}</span>
              <small>{match.detail}</small>
            </button>
          </li>
        ))}
      </ul>
    </output>
  );
}
