//! The list of alarms: raising, acknowledging, and keeping it bounded.

use std::collections::BTreeMap;

use trackmesh_types::{Alarm, AlarmCause, Annotations, Picture, Sighting, TrackId};

/// Each zone has its own limit, so that a flood in one displaces no other alarm.
pub const MAX_OPEN_COUNT_PER_ZONE: usize = 100;
const MAX_OPEN_COUNT: usize = 1000;
pub const MAX_ACKNOWLEDGED_COUNT: usize = 100;

/// The open alarms that share one limit.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    Zone(u64),
    WatchList,
    Overload,
    Distress,
}

pub fn raise_alarm(
    annotations: &mut Annotations,
    picture: &Picture,
    cause: AlarmCause,
    track: TrackId,
    sighting: Sighting,
) {
    let (id, time) = (annotations.advance_revision(picture.cycle), picture.time.to_seconds());
    let (overflow_count, acknowledgement_time) = (0, None);
    let alarm = Alarm { id, cause, track, time, sighting, overflow_count, acknowledgement_time };
    annotations.alarms.insert_record(alarm);
}

/// Acknowledges the open alarms that satisfy `predicate`.
pub fn acknowledge_alarms(picture: &mut Picture, predicate: impl Fn(&Alarm) -> bool) {
    let acknowledgement_time = Some(picture.time.to_seconds());
    let annotations = &mut picture.annotations;
    for alarm in annotations.alarms.clone().iter() {
        if alarm.acknowledgement_time.is_none() && predicate(alarm) {
            annotations.alarms.insert_record(Alarm { acknowledgement_time, ..*alarm });
            annotations.advance_revision(picture.cycle);
        }
    }
}

pub fn follow_merges(annotations: &mut Annotations, picture: &Picture) {
    for alarm in annotations.alarms.clone().iter() {
        let track = picture.follow_merges(alarm.track);
        if track != alarm.track {
            annotations.alarms.insert_record(Alarm { track, ..*alarm });
            annotations.advance_revision(picture.cycle);
        }
    }
}

/// Drops the alarms that were acknowledged longest ago. Open ones beyond a limit are the oldest of
/// their group, and are counted in the oldest that remains. That of an ongoing signal always stays.
pub fn limit_alarms(annotations: &mut Annotations) {
    let mut open_groups: BTreeMap<Group, Vec<Alarm>> = BTreeMap::new();
    let mut acknowledged = Vec::new();
    for &alarm in annotations.alarms.iter().filter(|alarm| !alarm.is_ongoing()) {
        let group = match alarm.cause {
            // The flood of the same zone must not displace it.
            cause if cause.is_overload() => Group::Overload,
            AlarmCause::Entry { zone } | AlarmCause::Alert { zone, .. } => Group::Zone(zone),
            AlarmCause::Stale | AlarmCause::Ended => Group::WatchList,
            AlarmCause::Distress { .. } | AlarmCause::UnlocatedDistress { .. } => Group::Distress,
        };
        match alarm.acknowledgement_time {
            Some(time) => acknowledged.push((time, alarm.id)),
            None => open_groups.entry(group).or_default().push(alarm),
        }
    }
    acknowledged.sort_unstable();
    let expired = acknowledged.iter().rev().skip(MAX_ACKNOWLEDGED_COUNT);
    let mut dropped_ids: Vec<u64> = expired.map(|&(_, id)| id).collect();
    for (group, alarms) in open_groups {
        let max_count = match group {
            Group::Zone(_) => MAX_OPEN_COUNT_PER_ZONE,
            Group::WatchList | Group::Overload | Group::Distress => MAX_OPEN_COUNT,
        };
        let (overflow, kept) = alarms.split_at(alarms.len().saturating_sub(max_count));
        if !overflow.is_empty() {
            let counts = overflow.iter().map(|alarm| alarm.overflow_count.saturating_add(1));
            let overflow_count = counts.fold(kept[0].overflow_count, u32::saturating_add);
            annotations.alarms.insert_record(Alarm { overflow_count, ..kept[0] });
            dropped_ids.extend(overflow.iter().map(|alarm| alarm.id));
        }
    }
    if !dropped_ids.is_empty() {
        dropped_ids.sort_unstable();
        annotations.alarms.retain_records(|alarm| dropped_ids.binary_search(&alarm.id).is_err());
        annotations.revision += 1;
    }
}
