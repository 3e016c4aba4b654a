//! Raises one alarm for each distress signal. It needs no configuration.

use std::collections::BTreeMap;

use trackmesh_types::{Alarm, AlarmCause, Annotations, DistressSignal, Picture, Track, TrackId};

use super::{alarms::raise_alarm, marks::find_last_observation};

/// Further signals are counted in the newest alarm, and get their own once others have ceased.
pub const MAX_ONGOING_COUNT: usize = 1000;

pub fn detect_distress_signals(annotations: &mut Annotations, picture: &Picture) {
    let find_signal =
        |track: &Track| Some((track.id, track.identity.as_ref()?.find_distress_signal()?));
    // Whether each signal of the picture has an alarm.
    let mut signals: BTreeMap<(TrackId, DistressSignal), bool> =
        picture.tracks.iter().filter_map(find_signal).map(|key| (key, false)).collect();
    for &alarm in annotations.alarms.clone().iter().rev() {
        let AlarmCause::Distress { signal, is_ongoing: was_ongoing } = alarm.cause else {
            continue;
        };
        // A signal that returns before its alarm is acknowledged continues that alarm.
        let can_continue = was_ongoing || alarm.acknowledgement_time.is_none();
        let has_alarm = signals.get_mut(&(alarm.track, signal)).filter(|_| can_continue);
        let is_ongoing = has_alarm.is_some_and(|has_alarm| !std::mem::replace(has_alarm, true));
        if is_ongoing != was_ongoing {
            let cause = AlarmCause::Distress { signal, is_ongoing };
            annotations.alarms.insert_record(Alarm { cause, ..alarm });
        }
    }
    let ongoing_count = signals.values().filter(|&&has_alarm| has_alarm).count();
    let mut new_signals = signals.into_iter().filter(|&(_, has_alarm)| !has_alarm);
    let free_count = MAX_ONGOING_COUNT.saturating_sub(ongoing_count);
    for ((id, signal), _) in new_signals.by_ref().take(free_count) {
        let track = picture.find_track(id).expect("the signal is that of a track of the picture");
        let cause = AlarmCause::Distress { signal, is_ongoing: true };
        raise_alarm(annotations, picture, cause, id, find_last_observation(picture, track));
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
