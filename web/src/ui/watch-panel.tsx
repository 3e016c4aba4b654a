/**
 * The watched tracks and the alarms. Rows keep their order and their height, new alarms are added
 * at the end, and no row leaves while the officer points at the list.
 */

import { useSignal } from "@preact/signals";
import { useEffect, useRef } from "preact/hooks";

import { ALERTS, isAlertKind, SIGNAL_TEXTS } from "../marks/alerts";
import { CLASSIFICATION_COLORS } from "../chart/annotations";
import type { Frame } from "../feed/frame";
import { isInDistress } from "../identity";
import { type Alarm, isOpen, type Mark } from "../marks/api";
import { runChange } from "../marks/changes";
import { playsSound, playTone } from "../marks/notification";
import * as marks from "../marks/state";
import { buildAcknowledgement, buildWatchChange } from "../marks/write";
import { showTrack } from "../search";
import * as state from "../state";
import * as units from "../units";
import { Panel } from "./panel";

/** An acknowledged alarm stays in its row for this long, or while its distress lasts. */
const ACKNOWLEDGED_S = 30;
/** A finger leaves no pointer on the list, so each touch holds the rows for this long. */
const TOUCH_HOLD_MS = 5000;
const MAX_ROW_COUNT = 200;
/** An alarm counts as shown this long after its row has come into view. */
const SHOWN_DELAY_MS = 1000;

export function WatchPanel() {
  const frame = state.picture.value?.frame;
  const watched = marks.annotations.value.marks.filter((mark) => mark.watched);
  const liveCount = marks.liveOpenAlarms.value.length;
  return (
    <Panel name="Watch" title="Watch" onClose={() => (marks.showsWatch.value = false)}>
      {frame?.scope === "partial" && (
        <p class="notice is-warning">
          A partial picture raises only distress alarms. The others, and the marks, are the last
          saved ones that this station knows.
        </p>
      )}
      {frame?.areas && <p>Of the received area, and every distress alarm.</p>}
      {state.replay.value && (
        <p class={`notice ${liveCount > 0 ? "is-alarm" : ""}`}>
          Replay. Open alarms in the live picture: {liveCount}
        </p>
      )}
      <h3>Watched tracks: {watched.length}</h3>
      {watched.length === 0 && <p>Select a track, and press Watch.</p>}
      <ul class="entries watched" aria-label="Watched tracks">
        {watched.map((mark) => (
          <WatchedRow key={mark.track} {...{ mark, frame }} />
        ))}
      </ul>
      <AlarmList frame={frame} />
    </Panel>
  );
}

function WatchedRow({ mark, frame }: { mark: Mark; frame?: Frame }) {
  const [track, name] = [marks.findNotableTrack(frame, mark.track), marks.getTrackName(mark.track)];
  let [text, severity] = ["not in this picture", "is-warning"];
  if (mark.sighting) {
    [text, severity] = [
      `${mark.end?.reason ?? ""}, seen ${units.formatTime(mark.sighting.time)}`,
      "is-alarm",
    ];
  } else if (track?.age_cycles) {
    text = `stale ${units.formatObservationAge(track)}`;
  } else if (track) {
    [text, severity] = [
      `${units.formatBearing(track.course_deg)} ${units.formatSpeed(track.speed_mps)}`,
      "",
    ];
  }
  return (
    <li>
      <button onClick={() => showTrack(mark.track, mark.sighting)}>
        <bdi style={{ color: CLASSIFICATION_COLORS[mark.classification] }}>{name}</bdi>
        <small class={severity}>{text}</small>
      </button>
      <button
        aria-label={`Stop watching ${name}`}
        title="Stop watching"
        onClick={() => runChange(buildWatchChange(mark.track, false))}
      >
        ×
      </button>
    </li>
  );
}

function AlarmList({ frame }: { frame?: Frame }) {
  const time = frame?.time ?? 0;
  const showsAll = useSignal(false);
  const hold = useRef({ time, until: 0 }).current;
  if (performance.now() > hold.until || time < hold.time) hold.time = time;
  const isRecent = (alarm: Alarm) =>
    (alarm.acknowledgement_time ?? Infinity) > hold.time - ACKNOWLEDGED_S ||
    (alarm.signal && isInDistress(marks.findNotableTrack(frame, alarm.track ?? "")?.identity));
  const alarms = marks.annotations.value.alarms.filter((a) => showsAll.value || isRecent(a));
  const rows = alarms.filter(({ signal }, index) => index < MAX_ROW_COUNT || signal);
  const open = marks.openAlarms.value;
  const shownIds = useSignal(new Set<number>());
  const shown = open.filter(({ id }) => shownIds.value.has(id));
  const setShown = (id: number, isShown: boolean) => {
    const ids = new Set(shownIds.peek());
    if (isShown) ids.add(id);
    else ids.delete(id);
    shownIds.value = ids;
  };
  const list = useRef<HTMLUListElement>(null);
  const isHeld = performance.now() <= hold.until;
  // No row may hide the newest distress, or else the first open alarm, but none moves under the pointer.
  const urgentId = (open.findLast(({ signal }) => signal) ?? open.at(0))?.id;
  const revealedId = useRef<number>(undefined);
  useEffect(() => {
    if (isHeld || revealedId.current === urgentId || !list.current?.clientHeight) return;
    revealedId.current = urgentId;
    list.current.children
      .item(rows.findIndex(({ id }) => id === urgentId))
      ?.scrollIntoView({ block: "nearest" });
  });
  const shownAtPress = useRef(shown);
  const acknowledgeShown = ({ detail: clickCount }: MouseEvent) => {
    const selected = clickCount > 0 ? shownAtPress.current : shown;
    if (selected.length > 0) runChange(buildAcknowledgement(selected));
  };
  const releaseRows = ({ pointerType }: PointerEvent) =>
    (hold.until = pointerType === "mouse" ? 0 : performance.now() + TOUCH_HOLD_MS);
  return (
    <>
      <header>
        <h3 class={open.length > 0 ? "is-alarm" : ""}>Open alarms: {open.length}</h3>
        <button
          aria-label="Acknowledge all"
          title="Acknowledges the alarms whose rows have been in view"
          disabled={shown.length === 0}
          onPointerDown={() => (shownAtPress.current = shown)}
          onClick={acknowledgeShown}
        >
          {shown.length < open.length ? `Ack ${shown.length} shown` : "Ack all"}
        </button>
      </header>
      <div class="options">
        <label>
          <input
            type="checkbox"
            checked={showsAll.value}
            onChange={() => (showsAll.value = !showsAll.value)}
          />
          Earlier ones
        </label>
        <label>
          <input
            type="checkbox"
            checked={playsSound.value}
            onChange={() => (playsSound.value = !playsSound.value) && playTone()}
          />
          Sound
        </label>
      </div>
      <ul
        ref={list}
        class="entries"
        aria-label="Alarms"
        onPointerEnter={() => (hold.until = Infinity)}
        onPointerLeave={releaseRows}
      >
        {rows.map((alarm) => (
          <AlarmRow key={alarm.id} {...{ alarm, setShown }} />
        ))}
        {alarms.length > rows.length && (
          <li class="is-alarm">and {units.formatCount(alarms.length - rows.length)} later ones</li>
        )}
      </ul>
    </>
  );
}

function AlarmRow({
  alarm,
  setShown,
}: {
  alarm: Alarm;
  setShown: (id: number, isShown: boolean) => void;
}) {
  const row = useRef<HTMLLIElement>(null);
  useEffect(() => {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const handleEntries = (entries: IntersectionObserverEntry[]) => {
      if (entries.some((entry) => entry.intersectionRatio >= 0.5))
        timer ??= setTimeout(() => setShown(alarm.id, true), SHOWN_DELAY_MS);
    };
    const observer = new IntersectionObserver(handleEntries, { threshold: 0.5 });
    if (row.current) observer.observe(row.current);
    return () => {
      observer.disconnect();
      clearTimeout(timer);
      setShown(alarm.id, false);
    };
  }, [alarm.id]);
  const { track, cause, time, sighting, overflow_count, acknowledgement_time } = alarm;
  const zone = marks.annotations.value.zones.find(({ id }) => id === alarm.zone);
  const zoneName = zone?.name ?? "a deleted zone";
  const distress = `DISTRESS: ${SIGNAL_TEXTS[alarm.signal ?? "emergency"]}`;
  const events = {
    entry: `entered ${zoneName}`,
    stale: "went stale",
    ended: "ended",
    distress,
    unlocated_distress: distress,
    overload: `and others are not tested: ${zoneName} is overloaded`,
  };
  const otherName = alarm.other ? ` ${marks.getTrackName(alarm.other)}` : "";
  const event = isAlertKind(cause)
    ? `${ALERTS[cause].event}${otherName} in ${zoneName}`
    : events[cause];
  const name = marks.getAlarmName(alarm);
  const isSent = useSignal(false);
  const acknowledge = () => {
    isSent.value = true;
    runChange(buildAcknowledgement([alarm]), ({ error }) => (isSent.value = !error));
  };
  return (
    <li ref={row} class={isOpen(alarm) ? "is-open" : "is-note"}>
      <button
        title={`${name} ${event}`}
        onClick={() => {
          if (!track || !sighting) return;
          marks.isWatchInFront.value = false;
          showTrack(track, sighting);
        }}
      >
        <span>
          <time>{units.formatTime(time)}</time> <bdi>{name}</bdi>
        </span>
        <bdi>{event}</bdi>
        <small>
          {sighting
            ? units.formatPosition(sighting)
            : `no position; node ${String(alarm.receiver)} hears it`}
        </small>
        {overflow_count > 0 && (
          <b>
            {units.formatCount(overflow_count)} {alarm.signal ? "more not listed" : "older dropped"}
          </b>
        )}
      </button>
      <button
        aria-label={isOpen(alarm) ? "Acknowledge" : "Acknowledged"}
        title={
          acknowledgement_time
            ? `Acknowledged ${units.formatTime(acknowledgement_time)}`
            : "Acknowledge"
        }
        disabled={!isOpen(alarm) || (isSent.value && !state.replay.value)}
        onClick={acknowledge}
      >
        {isOpen(alarm) ? "Ack" : "✓"}
      </button>
    </li>
  );
}
