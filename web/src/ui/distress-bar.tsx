/** Shows the open distress alarms of the live picture above every panel, also during a replay. */

import { SIGNAL_TEXTS } from "../marks/alerts";
import { getAlarmName, liveOpenAlarms, showWatchList } from "../marks/state";
import { returnToLive } from "../replay";
import { showTrack } from "../search";
import * as state from "../state";
import { formatCount } from "../units";

export function DistressBar() {
  const alarms = liveOpenAlarms.value.filter(({ signal }) => signal);
  const newest = alarms.at(-1);
  if (!newest?.signal) return null;
  const showAlarm = () => {
    if (state.replay.value) returnToLive();
    if (newest.track && newest.sighting) showTrack(newest.track, newest.sighting);
    else showWatchList();
  };
  return (
    <div class="distress-bar" role="alert">
      <button title="Go to the newest distress alarm" onClick={showAlarm}>
        DISTRESS ({SIGNAL_TEXTS[newest.signal]}) <bdi>{getAlarmName(newest)}</bdi>
        {alarms.length > 1 && <span>and {formatCount(alarms.length - 1)} more</span>}
      </button>
    </div>
  );
}
