//! Raises one alarm for each distress signal. It needs no configuration.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_types::{
    Alarm, AlarmCause, Annotations, DistressSignal, Picture, Scope, Sighting, TrackId,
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

fn find_signal_key(mut alarm: Alarm) -> Option<SignalKey> {
    find_signal(&mut alarm.cause, alarm.track).map(|(key, _)| key)
}

/// The cause, track and sighting of the alarm that each signal would raise.
type Signals = BTreeMap<SignalKey, (AlarmCause, TrackId, Sighting)>;

/// A track keeps the last message of a silent transmitter, which is no signal.
fn list_signals(picture: &Picture) -> Signals {
    let located = picture.tracks.iter().filter_map(|track| {
        let identity = track.identity.as_ref().filter(|identity| identity.is_transmitting())?;
        let signal = identity.find_distress_signal()?;
        let cause = AlarmCause::Distress { signal, is_ongoing: true };
        let sighting = find_last_observation(picture, track);
        Some((SignalKey::Track(track.id, signal), (cause, track.id, sighting)))
    });
    let unlocated = picture.unlocated_beacons.iter().map(|&beacon| {
        let cause = AlarmCause::UnlocatedDistress { beacon, is_ongoing: true };
        (SignalKey::UnlocatedMmsi(beacon.mmsi), (cause, TrackId(0), Sighting::default()))
    });
    located.chain(unlocated).collect()
}

/// `picture` has all tracks of its scope.
pub fn detect_distress_signals(annotations: &mut Annotations, picture: &Picture) {
    update_alarms(annotations, picture, list_signals(picture), &BTreeSet::new());
}

/// The partial `picture` has the tracks of some area, and its root's alarms for all areas. Those
/// that the root has raised have IDs above the revision.
pub fn follow_partition_alarms(annotations: &mut Annotations, picture: &Picture) {
    let mut signals = list_signals(picture);
    let known_keys =
        BTreeSet::from_iter(annotations.alarms.iter().copied().filter_map(find_signal_key));
    for &alarm in picture.annotations.alarms.iter() {
        let Some(key) = find_signal_key(alarm) else { continue };
        if alarm.id > picture.annotations.revision && !known_keys.contains(&key) {
            let id = annotations.advance_revision(picture.cycle);
            annotations.alarms.insert_record(Alarm { id, ..alarm });
        }
        if alarm.is_ongoing() {
            signals.entry(key).or_insert((alarm.cause, alarm.track, alarm.sighting));
        }
    }
    let root_keys =
        picture.annotations.alarms.iter().copied().filter_map(find_signal_key).collect();
    update_alarms(annotations, picture, signals, &root_keys);
}

/// The root of the partition has stated whether the signals of `root_keys` are ongoing.
fn update_alarms(
    annotations: &mut Annotations,
    picture: &Picture,
    mut new_signals: Signals,
    root_keys: &BTreeSet<SignalKey>,
) {
    let signal_count = new_signals.len();
    for &old_alarm in annotations.alarms.clone().iter().rev() {
        let mut alarm = old_alarm;
        let Some((key, is_ongoing)) = find_signal(&mut alarm.cause, alarm.track) else { continue };
        // A signal that returns before its alarm is acknowledged continues that alarm.
        let can_continue = *is_ongoing || alarm.acknowledgement_time.is_none();
        // A partition lacks the tracks that it has not heard yet, so that does not end their signals.
        let is_unobserved = picture.scope != Scope::Global
            && alarm.acknowledgement_time.is_some()
            && !root_keys.contains(&key)
            && matches!(key, SignalKey::Track(id, _) if picture.find_track(id).is_none());
        *is_ongoing = can_continue && (new_signals.remove(&key).is_some() || is_unobserved);
        if alarm != old_alarm {
            annotations.alarms.insert_record(alarm);
        }
    }
    let free_count = MAX_ONGOING_COUNT.saturating_sub(signal_count - new_signals.len());
    let mut new_signals = new_signals.into_values();
    for (cause, track, sighting) in new_signals.by_ref().take(free_count) {
        raise_alarm(annotations, picture, cause, track, sighting);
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
