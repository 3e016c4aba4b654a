//! Raises one alarm for each distress signal. It needs no configuration.

use std::collections::BTreeMap;

use trackmesh_types::{
    Alarm, AlarmCause, Annotations, DistressSignal, Picture, Sighting, Track, TrackId,
};

use super::{alarms::raise_alarm, marks::find_last_observation};

/// Further signals are counted in the newest alarm, and get their own once others have ceased.
pub const MAX_ONGOING_COUNT: usize = 1000;

/// What identifies a signal from one picture to the next.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SignalKey {
    Track(TrackId, DistressSignal),
    UnlocatedMmsi(u32),
}

/// Returns the signal of an alarm with `cause` and `track`, and whether that is ongoing.
fn find_signal(cause: &mut AlarmCause, track: TrackId) -> Option<(SignalKey, &mut bool)> {
    match cause {
        AlarmCause::Distress { signal, is_ongoing } => {
            Some((SignalKey::Track(track, *signal), is_ongoing))
        }
        AlarmCause::UnlocatedDistress { beacon, is_ongoing } => {
            Some((SignalKey::UnlocatedMmsi(beacon.mmsi), is_ongoing))
        }
        _ => None,
    }
}

/// Returns the cause of the alarm that each signal of `picture` would raise, with its track.
fn list_signals(picture: &Picture) -> BTreeMap<SignalKey, (AlarmCause, Option<&Track>)> {
    let located = picture.tracks.iter().filter_map(|track| {
        let signal = track.identity.as_ref()?.find_distress_signal()?;
        let cause = AlarmCause::Distress { signal, is_ongoing: true };
        Some((SignalKey::Track(track.id, signal), (cause, Some(track))))
    });
    let unlocated = picture.unlocated_beacons.iter().map(|&beacon| {
        let cause = AlarmCause::UnlocatedDistress { beacon, is_ongoing: true };
        (SignalKey::UnlocatedMmsi(beacon.mmsi), (cause, None))
    });
    located.chain(unlocated).collect()
}

pub fn detect_distress_signals(annotations: &mut Annotations, picture: &Picture) {
    let mut new_signals = list_signals(picture);
    let signal_count = new_signals.len();
    for &old_alarm in annotations.alarms.clone().iter().rev() {
        let mut alarm = old_alarm;
        let Some((key, is_ongoing)) = find_signal(&mut alarm.cause, alarm.track) else { continue };
        // A signal that returns before its alarm is acknowledged continues that alarm.
        let can_continue = *is_ongoing || alarm.acknowledgement_time.is_none();
        *is_ongoing = can_continue && new_signals.remove(&key).is_some();
        if alarm != old_alarm {
            annotations.alarms.insert_record(alarm);
        }
    }
    let free_count = MAX_ONGOING_COUNT.saturating_sub(signal_count - new_signals.len());
    let mut new_signals = new_signals.into_values();
    for (cause, track) in new_signals.by_ref().take(free_count) {
        let (id, sighting) = track.map_or((TrackId(0), Sighting::default()), |track| {
            (track.id, find_last_observation(picture, track))
        });
        raise_alarm(annotations, picture, cause, id, sighting);
    }
    let overflow_count = new_signals.count() as u32;
    if let Some(&newest) = annotations.alarms.iter().rfind(|alarm| alarm.is_ongoing())
        && overflow_count > newest.overflow_count
    {
        let acknowledgement_time = None;
        annotations.alarms.insert_record(Alarm { overflow_count, acknowledgement_time, ..newest });
        annotations.advance_revision(picture.cycle);
    }
}
