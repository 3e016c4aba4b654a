//! Raises the alarms of the uploaded pictures of a partition, with the times of those pictures.
//!
//! A root replays each segment against the zones and alarms that were saved at its time. The leader
//! saves the result, except what the global pictures or an earlier replay have raised.

mod track_aliases;

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use trackmesh_types::{
    Alarm, AlarmCause, Annotations, Cycle, EndReason, LateAlarm, Occupant, Picture, Table, Track,
    TrackId, Zone, ZoneFields, ZoneKind,
};

use self::track_aliases::{TrackAliases, find_address};
use super::{alarms, distress, partition_drops::has_lapsed, zones};

/// Two sides of a partition that see one event raise their alarms at most this far apart.
const MAX_TIME_DIFFERENCE_S: i64 = 10;

/// A new track is known as a duplicate if it merges within this many pictures.
const LOOKAHEAD_COUNT: usize = 15;

struct Replay {
    annotations: Annotations,
    previous: Option<Picture>,
    aliases: TrackAliases,
    /// The alarm zones that an officer has drawn or changed in a cycle that the replay has not reached.
    pending_zones: Vec<Arc<Zone>>,
}

impl Replay {
    fn new(saved: Option<&Picture>, last_saved: Option<&Picture>) -> Self {
        let mut annotations = saved.map(|saved| saved.annotations.clone()).unwrap_or_default();
        let mut pending_zones = Vec::new();
        if let Some(zones) = last_saved.map(|last| &last.annotations.zones) {
            let is_alarm_zone = |zone: &&Arc<Zone>| zone.fields.kind == ZoneKind::Alarm;
            let is_changed = |zone: &&Arc<Zone>| {
                annotations.zones.find_record(zone.id).is_none_or(|old| {
                    ZoneFields { name: zone.fields.name.clone(), ..old.fields.clone() }
                        != zone.fields
                })
            };
            pending_zones.extend(zones.iter().filter(is_alarm_zone).filter(is_changed).cloned());
            // This frees the bits of the zones that raise no entry any more.
            annotations
                .zones
                .retain_records(|old| zones.find_record(old.id).filter(is_alarm_zone).is_some());
        }
        Self { annotations, previous: None, aliases: TrackAliases::default(), pending_zones }
    }

    /// Returns `picture` with the IDs that its alarms have. `later_pictures` follow it.
    fn evaluate_picture(
        &mut self,
        picture: &Picture,
        later_pictures: &VecDeque<Arc<Picture>>,
    ) -> (&Picture, &Annotations) {
        let (annotations, mut picture) = (&mut self.annotations, picture.clone());
        if let Some(previous) = self.previous.as_ref().filter(|it| it.scope != picture.scope) {
            self.aliases.record_tracks(previous);
        }
        self.aliases.restore_ids(&mut picture);
        annotations.corrections.retain_records(|drop| !has_lapsed(drop, &picture));
        let is_due = |zone: &mut Arc<Zone>| {
            zone.revision / Annotations::REVISIONS_PER_CYCLE <= picture.cycle.0
        };
        for zone in self.pending_zones.extract_if(.., is_due) {
            annotations.zones.insert_record(Zone { bit_index: None, ..Zone::clone(&zone) }.into());
        }
        if let Some(previous) = self.previous.as_ref().filter(|it| it.cycle < picture.cycle) {
            zones::record_crossings(annotations, previous, &mut picture);
        }
        // A new track that will merge into an occupant is its duplicate, and has entered no zone.
        let ends = later_pictures.iter().flat_map(|later| &later.ended);
        for ended in Vec::from_iter(ends).into_iter().rev() {
            let EndReason::Merged { into } = ended.reason else { continue };
            let [track, into] = [ended.id, into].map(|id| self.aliases.get_old_id(id));
            if self.previous.as_ref().is_none_or(|previous| previous.find_track(track).is_none())
                && picture.find_track(track).is_some()
                && annotations.occupants.find_record(track.0).is_none()
                && let Some(&occupant) = annotations.occupants.find_record(into.0)
            {
                annotations.occupants.insert_record(Occupant { track, ..occupant });
            }
        }
        let old_occupants = annotations.occupants.clone();
        alarms::follow_merges(annotations, &picture);
        distress::detect_distress_signals(annotations, &picture);
        zones::detect_entries(annotations, &picture);
        alarms::limit_alarms(annotations);
        // The first pictures of a partition lack tracks, which have not left their zones.
        let is_absent = |it: &&Occupant| picture.find_track(it.track).is_none();
        let occupants = old_occupants.iter().filter(is_absent).chain(annotations.occupants.iter());
        let occupants = BTreeMap::from_iter(occupants.map(|&it| (it.track, it)));
        annotations.occupants =
            Table::from_sorted(occupants.into_values().collect()).unwrap_or_default();
        (self.previous.insert(picture), annotations)
    }

    /// A signal that returns after this raises a new alarm, and one that lasts raises none.
    fn close_ceased_alarms(&mut self) {
        self.annotations.alarms.retain_records(Alarm::is_ongoing);
        for &alarm in self.annotations.alarms.clone().iter() {
            self.annotations.alarms.insert_record(Alarm { acknowledgement_time: None, ..alarm });
        }
    }
}

/// Returns the alarms of `pictures`. `saved` is the last global picture before them, and
/// `earlier_pictures` are those of the partition that precede them. `last_saved` is the last global
/// picture up to their end, or `None` if their time is unknown. `read_saved` returns the last global
/// picture up to a cycle.
pub fn find_late_alarms(
    saved: Option<&Picture>,
    last_saved: Option<&Picture>,
    read_saved: impl Fn(Cycle) -> Option<Arc<Picture>>,
    earlier_pictures: impl Iterator<Item = Arc<Picture>>,
    pictures: impl Iterator<Item = Arc<Picture>>,
) -> Vec<LateAlarm> {
    let mut replay = Replay::new(saved, last_saved);
    saved.into_iter().for_each(|picture| _ = replay.evaluate_picture(picture, &VecDeque::new()));
    earlier_pictures.for_each(|picture| _ = replay.evaluate_picture(&picture, &VecDeque::new()));
    replay.close_ceased_alarms();
    let mut late_alarms = BTreeMap::<u64, LateAlarm>::new();
    let mut pictures = pictures.fuse();
    let mut later_pictures = VecDeque::from_iter(pictures.by_ref().take(LOOKAHEAD_COUNT));
    while let Some(picture) = later_pictures.pop_front() {
        later_pictures.extend(pictures.next());
        let old_revision = replay.annotations.revision;
        let (picture, Annotations { alarms, .. }) =
            replay.evaluate_picture(&picture, &later_pictures);
        late_alarms.retain(|&id, _| alarms.find_record(id).is_some());
        let concurrent = LazyCell::new(|| read_saved(picture.cycle));
        for &alarm in alarms.iter().filter(|alarm| alarm.id > old_revision) {
            let track = picture.find_track(alarm.track);
            let (address, source) =
                (track.and_then(find_address), track.and_then(|it| it.sources.first().copied()));
            // A track without a label has another ID in each scope.
            let is_repetition = |it: &LateAlarm| {
                (it.alarm.cause, it.source) == (alarm.cause, source)
                    && source.is_some()
                    && picture.find_track(it.alarm.track).is_none()
            };
            let is_heard = last_saved.is_some_and(|last| is_heard_elsewhere(last, alarm))
                && concurrent.as_ref().is_none_or(|saved| !is_silent(saved, alarm.track));
            if !late_alarms.values().any(is_repetition) && !is_heard {
                late_alarms
                    .insert(alarm.id, LateAlarm { alarm, address, source, is_lasting: false });
            }
        }
    }
    for late in late_alarms.values_mut() {
        late.alarm =
            replay.annotations.alarms.find_record(late.alarm.id).copied().unwrap_or(late.alarm);
        // The global picture has missed the exit too, so it raises no alarm for the return.
        let has_returned =
            last_saved.and(saved).is_some_and(|it| is_occupant(&it.annotations, late.alarm));
        late.is_lasting = late.alarm.is_ongoing()
            || is_occupant(&replay.annotations, late.alarm) && !has_returned;
    }
    late_alarms.into_values().collect()
}

/// Returns whether `alarm` is an entry into a `not_transmitting` zone, and the receivers of the
/// global picture `last_saved` still heard the transmitter of its track afterwards.
fn is_heard_elsewhere(last_saved: &Picture, alarm: Alarm) -> bool {
    let zone = alarm.cause.get_zone().and_then(|id| last_saved.annotations.zones.find_record(id));
    zone.is_some_and(|zone| zone.fields.filter.not_transmitting)
        && last_saved.time.to_seconds() + MAX_TIME_DIFFERENCE_S >= alarm.time
        && last_saved.find_track(alarm.track).is_some_and(Track::is_transmitting)
}

fn is_silent(picture: &Picture, id: TrackId) -> bool {
    picture.find_track(id).is_some_and(|track| !track.is_transmitting())
}

/// Returns whether `alarm` is an entry whose track is still in its zone.
fn is_occupant(annotations: &Annotations, alarm: Alarm) -> bool {
    let zone = alarm.cause.get_zone().and_then(|id| annotations.zones.find_record(id));
    let occupant = annotations.occupants.find_record(alarm.track.0);
    (zone.and_then(|zone| zone.bit_index).zip(occupant))
        .is_some_and(|(index, occupant)| occupant.zone_bits >> index & 1 == 1)
}

/// Returns `cause` without what can differ between two alarms of one event.
fn normalize_cause(cause: AlarmCause) -> AlarmCause {
    match cause {
        AlarmCause::Distress { signal, .. } => AlarmCause::Distress { signal, is_ongoing: false },
        AlarmCause::UnlocatedDistress { beacon, .. } => {
            AlarmCause::UnlocatedDistress { beacon, is_ongoing: false }
        }
        cause => cause,
    }
}

fn is_same_cause(left: AlarmCause, right: AlarmCause) -> bool {
    use AlarmCause::UnlocatedDistress;
    match (left, right) {
        (UnlocatedDistress { beacon, .. }, UnlocatedDistress { beacon: other, .. }) => {
            beacon.mmsi == other.mmsi
        }
        _ => normalize_cause(left) == normalize_cause(right),
    }
}

/// Adds to the global `picture` those of `late_alarms` that it lacks. A repetition has no effect.
pub fn raise_late_alarms(picture: &mut Picture, late_alarms: &[LateAlarm]) {
    let addresses = BTreeSet::from_iter(late_alarms.iter().filter_map(|late| late.address));
    let sources = BTreeSet::from_iter(late_alarms.iter().filter_map(|late| late.source));
    let (mut address_tracks, mut source_tracks) = (BTreeMap::new(), BTreeMap::new());
    for track in &picture.tracks {
        let address = find_address(track).filter(|address| addresses.contains(address));
        address_tracks.extend(address.map(|address| (address, track.id)));
        let own_sources = track.sources.iter().filter(|source| sources.contains(source));
        source_tracks.extend(own_sources.map(|&source| (source, track.id)));
    }
    let mut old_alarms = BTreeMap::<TrackId, Vec<Alarm>>::new();
    for &alarm in picture.annotations.alarms.iter() {
        old_alarms.entry(alarm.track).or_default().push(alarm);
    }
    for &LateAlarm { alarm, address, source, is_lasting } in late_alarms {
        let address_track = address.and_then(|address| address_tracks.get(&address).copied());
        // A radar can have given the number of the source to another target, so it names no track.
        let source_track = source.and_then(|source| source_tracks.get(&source).copied());
        // A partition that starts from an old picture inherits its signals, without hearing them.
        let is_inherited = matches!(alarm.cause, AlarmCause::Distress { .. })
            && alarm.time.saturating_sub(alarm.sighting.time) > MAX_TIME_DIFFERENCE_S;
        let is_same_event = |old: &Alarm| {
            let delay_s = old.time.saturating_sub(alarm.time);
            is_same_cause(old.cause, alarm.cause)
                && (is_inherited
                    || delay_s.abs() <= MAX_TIME_DIFFERENCE_S
                    || is_lasting && (delay_s > 0 || old.is_ongoing()))
        };
        let is_known =
            [Some(alarm.track), address_track, source_track].into_iter().flatten().any(|track| {
                old_alarms.get(&track).is_some_and(|alarms| alarms.iter().any(is_same_event))
                    || is_lasting && is_occupant(&picture.annotations, Alarm { track, ..alarm })
            });
        let annotations = &mut picture.annotations;
        let is_zone_deleted =
            alarm.cause.get_zone().is_some_and(|id| annotations.zones.find_record(id).is_none());
        if !is_known && !is_zone_deleted {
            let (id, cause) =
                (annotations.advance_revision(picture.cycle), normalize_cause(alarm.cause));
            let track = address_track.unwrap_or(alarm.track);
            annotations.alarms.insert_record(Alarm {
                id,
                cause,
                track,
                acknowledgement_time: None,
                ..alarm
            });
        }
    }
    alarms::limit_alarms(&mut picture.annotations);
}
