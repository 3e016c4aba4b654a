//! The tracks of one sensor, each under a number and a generation that name one target.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use trackmesh_types::{
    Description, Domain, GeoPoint, LocalTrack, TrackDescription, TrackNumber, UnixTime,
};

use super::{
    continuity::{Evidence, is_within_noise, measure_continuation_m},
    description::StatedDescription,
    velocity::VelocityEstimator,
};
use crate::profile::{MAX_LATENCY_S, MAX_SCAN_INTERVAL_S};

/// The most targets that one number of the sender can name at a time.
const MAX_TARGETS_PER_NUMBER: usize = 4;
/// With more tracks than this, the search for a spare number would be slow.
const MAX_TRACK_COUNT_FOR_SPARES: usize = 60_000;
/// After this many stated heights, an update without one is no reason to doubt an aircraft.
const MIN_AIR_UPDATE_COUNT: u8 = 2;
/// The picture states for this long that a number may have passed to another target.
const NUMBER_DOUBT_S: f64 = 60.0;

/// The sender's number, and the number in the list. They are equal unless that is in use.
type EntryKey = (u16, TrackNumber);

pub(super) struct Entry {
    pub track: LocalTrack,
    /// See `Update::listed_track`.
    listed_track: Option<LocalTrack>,
    /// When the sender last mentioned the track, with or without a new observation.
    last_message_time: UnixTime,
    /// Another target has since appeared under its number. The number was reused, unless two
    /// senders that cannot be told apart share it, in which case this track is updated again.
    is_displaced: bool,
    has_lost_input: bool,
    /// When it last continued after lost input with a manoeuvre, which may be another target.
    doubt_time: Option<UnixTime>,
    /// The sender has mentioned it without an observation since the last one.
    is_held: bool,
    is_time_known: bool,
    air_update_count: u8,
    /// The last measured altitude, with its time.
    last_altitude: Option<(UnixTime, f64)>,
    description: StatedDescription,
}

impl Entry {
    fn build_listed_track(&self) -> LocalTrack {
        let LocalTrack { number, generation, domain, .. } = self.track;
        self.listed_track.map_or(self.track, |listed| {
            let altitude_m = listed.altitude_m.filter(|_| domain == Domain::Air);
            LocalTrack { number, generation, domain, altitude_m, ..listed }
        })
    }

    fn get_evidence(&self) -> Evidence {
        if self.has_lost_input { Evidence::LostInput } else { Evidence::NoEnd }
    }
}

/// In seconds.
pub struct Timeouts {
    /// A track that is unmentioned for longer may have ended.
    pub doubt_s: f64,
    pub end_s: f64,
    /// Like `end_s`, for a track whose number names another target too.
    pub displaced_s: f64,
    pub coasting_s: f64,
}

pub struct Update<'a> {
    pub track: LocalTrack,
    /// What the list has in place of `track`, if that rests on an earlier altitude.
    pub listed_track: Option<LocalTrack>,
    pub is_domain_stated: bool,
    /// Otherwise the time of `track` is the latest possible one.
    pub is_time_known: bool,
    pub description: Option<&'a Description>,
}

/// Its size is bounded by the 16-bit track numbers.
#[derive(Default)]
pub struct TrackTable {
    pub velocities: VelocityEstimator,
    pub(super) entries: BTreeMap<EntryKey, Entry>,
    used_numbers: BTreeSet<TrackNumber>,
    /// How many tracks have ended under each number of the list.
    generations: BTreeMap<TrackNumber, u16>,
    last_spare_number: TrackNumber,
    /// The position of the sensor in the last whole list.
    pub(super) list_position: Option<GeoPoint>,
    /// The numbers that the sender holds without a usable position, each with its last mention.
    unlocated_numbers: BTreeMap<u16, UnixTime>,
    /// The tracks whose next update would show that the scan period exceeds their timeout.
    timed_out_tracks: BTreeMap<u16, LocalTrack>,
}

fn get_key_range(number: u16) -> RangeInclusive<EntryKey> {
    (number, 0)..=(number, TrackNumber::MAX)
}

impl TrackTable {
    /// Applies one observation. One that continues no track under its number starts a new one.
    ///
    /// Returns the time of the last scan's observation of the target, and the observation with the
    /// domain of its track. Returns `None` if there is no spare number.
    pub fn update_track(
        &mut self,
        now: UnixTime,
        sensor: Option<GeoPoint>,
        update: Update<'_>,
    ) -> Option<(Option<UnixTime>, LocalTrack)> {
        let mut track = update.track;
        self.unlocated_numbers.remove(&track.number);
        let measure_distance_m = |(key, entry): (&EntryKey, &Entry)| {
            let sensor = sensor.filter(|_| !entry.is_displaced);
            Some((
                measure_continuation_m(entry.get_evidence(), sensor, &entry.track, &track)?,
                *key,
            ))
        };
        let nearest = self
            .entries
            .range(get_key_range(track.number))
            .filter_map(measure_distance_m)
            .min_by(|a, b| a.0.total_cmp(&b.0));
        let (key, previous_time) = match nearest {
            Some((_, key)) => (
                key,
                Some(&self.entries[&key])
                    .filter(|e| !e.is_held && e.is_time_known)
                    .map(|e| e.track.time),
            ),
            None => {
                let previous = self.timed_out_tracks.remove(&track.number).filter(|previous| {
                    track.time.seconds_since(previous.time) <= MAX_SCAN_INTERVAL_S
                        && measure_continuation_m(Evidence::NoEnd, None, previous, &track).is_some()
                });
                self.make_room(track.number);
                (self.insert_entry(now, track)?, previous.map(|previous| previous.time))
            }
        };
        let entry = self.entries.get_mut(&key)?;
        if entry.has_lost_input
            && nearest
                .is_some_and(|(distance_m, _)| !is_within_noise(&entry.track, &track, distance_m))
        {
            entry.doubt_time = Some(now);
        }
        (entry.last_message_time, entry.is_displaced) = (now, false);
        (entry.has_lost_input, entry.is_held) = (false, false);
        if !update.is_domain_stated && entry.air_update_count >= MIN_AIR_UPDATE_COUNT {
            track.domain = Domain::Air;
        }
        track.altitude_m = track.altitude_m.filter(|_| track.domain == Domain::Air);
        if entry.track.time <= track.time {
            let is_new_height = update.is_domain_stated
                && track.domain == Domain::Air
                && (nearest.is_none() || entry.track.time < track.time);
            entry.air_update_count = entry.air_update_count.saturating_add(is_new_height.into());
            entry.last_altitude =
                update.track.altitude_m.map(|m| (track.time, m)).or(entry.last_altitude);
            entry.listed_track = update.listed_track;
            entry.is_time_known = update.is_time_known;
            entry.track = LocalTrack { number: key.1, generation: entry.track.generation, ..track };
        }
        if let Some(description) = update.description {
            entry.description.add_statement(entry.track.time, description);
        }
        Some((previous_time, track))
    }

    /// Returns the last altitude, with its time, of the track under `number` that an observation
    /// continues. `locate` returns that observation, given the last state and altitude of a track.
    pub fn find_last_altitude(
        &self,
        number: u16,
        locate: impl Fn(&LocalTrack, (UnixTime, f64)) -> Option<LocalTrack>,
    ) -> Option<(UnixTime, f64)> {
        self.entries.range(get_key_range(number)).find_map(|(_, entry)| {
            let next = locate(&entry.track, entry.last_altitude?)?;
            measure_continuation_m(entry.get_evidence(), None, &entry.track, &next)?;
            entry.last_altitude
        })
    }

    /// Returns the last state of the track under `number`, unless another target has displaced it.
    pub fn find_track(&self, number: u16) -> Option<&LocalTrack> {
        let mut entries = self.entries.range(get_key_range(number)).map(|(_, entry)| entry);
        entries.find(|entry| !entry.is_displaced).map(|entry| &entry.track)
    }

    /// Keeps the track under `number`, with the time of its last observation if it has had one.
    pub fn hold_track(&mut self, now: UnixTime, number: u16) {
        if !self.has_track(number) {
            self.unlocated_numbers.insert(number, now);
        }
        let entries = self.entries.range_mut(get_key_range(number)).map(|(_, entry)| entry);
        entries
            .filter(|entry| !entry.is_displaced)
            .for_each(|entry| (entry.last_message_time, entry.is_held) = (now, true));
    }

    /// Records that `number` may name another target from now on.
    pub fn doubt_track(&mut self, number: u16) {
        self.entries.range_mut(get_key_range(number)).for_each(|(_, e)| e.has_lost_input = true);
    }

    /// Like `doubt_track` for every number. A track unmentioned for `doubt_s` loses its description.
    pub fn record_lost_input(&mut self, now: UnixTime, doubt_s: f64) {
        for entry in self.entries.values_mut() {
            entry.has_lost_input = true;
            if now.seconds_since(entry.last_message_time) > doubt_s {
                entry.description = StatedDescription::default();
            }
        }
    }

    pub fn postpone_timeouts(&mut self, duration_s: f64) {
        let times = self.entries.values_mut().map(|entry| &mut entry.last_message_time);
        times
            .chain(self.unlocated_numbers.values_mut())
            .for_each(|time| *time = time.add_seconds(duration_s));
    }

    pub fn count_tracks(&self) -> usize {
        self.entries.len()
    }

    /// Returns whether a number may lately have passed to another target, without a new generation.
    pub fn has_doubtful_number(&self, now: UnixTime) -> bool {
        let mut times = self.entries.values().filter_map(|entry| entry.doubt_time);
        times.any(|time| now.seconds_since(time) <= NUMBER_DOUBT_S)
    }

    pub fn has_track(&self, number: u16) -> bool {
        self.entries.range(get_key_range(number)).any(|(_, entry)| !entry.is_displaced)
    }

    /// Returns whether every track under `number` was last observed before `time`.
    pub fn is_older(&self, number: u16, time: UnixTime) -> bool {
        self.entries.range(get_key_range(number)).all(|(_, entry)| entry.track.time < time)
    }

    /// If `number` names several targets, the one that is no longer updated times out soon.
    pub fn end_track(&mut self, number: u16) {
        self.unlocated_numbers.remove(&number);
        self.velocities.remove_history(number);
        if let [key] = self.displace_tracks(number)[..] {
            self.remove_entry(key);
        }
    }

    pub fn end_all_tracks(&mut self) {
        self.unlocated_numbers.clear();
        self.velocities = VelocityEstimator::default();
        self.remove_entries(|_, _| true);
    }

    /// Keeps the numbers of all tracks, as if they had had no observation.
    pub fn discard_positions(&mut self) {
        let entries = std::mem::take(&mut self.entries).into_iter();
        self.unlocated_numbers.extend(entries.map(|(key, entry)| (key.0, entry.last_message_time)));
        self.used_numbers.clear();
        self.velocities = VelocityEstimator::default();
    }

    /// Ends the tracks that have timed out, and returns the others, sorted by number.
    pub fn take_tracks(&mut self, now: UnixTime, timeouts: &Timeouts) -> Vec<LocalTrack> {
        let mut timed_out_tracks = Vec::new();
        self.remove_entries(|key, entry| {
            let timeout_s = if entry.is_displaced { timeouts.displaced_s } else { timeouts.end_s };
            let is_timed_out = now.seconds_since(entry.last_message_time) > timeout_s;
            timed_out_tracks
                .extend((is_timed_out && !entry.is_held).then_some((key.0, entry.track)));
            is_timed_out
        });
        self.timed_out_tracks.extend(timed_out_tracks);
        self.velocities.remove_expired_histories(now);
        self.timed_out_tracks.retain(|_, track| {
            now.seconds_since(track.time) <= MAX_SCAN_INTERVAL_S + MAX_LATENCY_S
        });
        self.unlocated_numbers.retain(|_, time| now.seconds_since(*time) <= timeouts.end_s);
        for entry in self.entries.values_mut() {
            entry.has_lost_input |= now.seconds_since(entry.last_message_time) > timeouts.doubt_s;
            // After so long, another sensor may have a newer description.
            entry.description.is_outdated =
                now.seconds_since(entry.track.time) > timeouts.coasting_s + timeouts.doubt_s;
            entry.description.expire_fields(entry.track.time, timeouts.doubt_s);
        }
        let mut tracks = Vec::from_iter(self.entries.values().map(Entry::build_listed_track));
        tracks.sort_by_key(|track| track.number);
        tracks
    }

    /// See `TrackList::unobserved_numbers`.
    pub fn list_unobserved_numbers(&self) -> Vec<TrackNumber> {
        let undated = self
            .entries
            .values()
            .filter(|entry| !entry.is_time_known)
            .map(|entry| entry.track.number);
        let unlocated = self
            .unlocated_numbers
            .keys()
            .filter(|n| !self.used_numbers.contains(n) && !self.generations.contains_key(n));
        BTreeSet::from_iter(undated.chain(unlocated.copied())).into_iter().collect()
    }

    /// Returns the descriptions that are known, sorted by number.
    pub fn list_descriptions(&self, now: UnixTime) -> Vec<TrackDescription> {
        let describe = |Entry { track, description, .. }: &Entry| {
            (!description.is_outdated && !description.value.is_empty()).then(|| TrackDescription {
                number: track.number,
                description: description.value.clone(),
                age_s: description.compute_age_s(now),
            })
        };
        let mut descriptions = Vec::from_iter(self.entries.values().filter_map(describe));
        descriptions.sort_by_key(|description| description.number);
        descriptions
    }

    /// Prepares `number` for a new target. A track whose end may have been lost has then ended.
    fn make_room(&mut self, number: u16) {
        let mut keys = self.displace_tracks(number);
        keys.sort_by_key(|key| std::cmp::Reverse(self.entries[key].last_message_time));
        for (index, key) in keys.into_iter().enumerate() {
            if self.entries[&key].has_lost_input || index + 1 >= MAX_TARGETS_PER_NUMBER {
                self.remove_entry(key);
            }
        }
    }

    fn displace_tracks(&mut self, number: u16) -> Vec<EntryKey> {
        let displace = |(key, entry): (&EntryKey, &mut Entry)| {
            entry.is_displaced = true;
            *key
        };
        self.entries.range_mut(get_key_range(number)).map(displace).collect()
    }

    /// Spare numbers count down from the largest, which senders rarely use.
    pub(super) fn insert_entry(&mut self, now: UnixTime, track: LocalTrack) -> Option<EntryKey> {
        let mut number = track.number;
        while !self.used_numbers.insert(number) {
            if self.used_numbers.len() > MAX_TRACK_COUNT_FOR_SPARES {
                return None;
            }
            self.last_spare_number = self.last_spare_number.wrapping_sub(1);
            number = self.last_spare_number;
        }
        let generation = self.generations.get(&number).copied().unwrap_or(0);
        let entry = Entry {
            track: LocalTrack { number, generation, ..track },
            last_message_time: now,
            is_displaced: false,
            has_lost_input: false,
            doubt_time: None,
            is_held: false,
            is_time_known: true,
            air_update_count: 0,
            last_altitude: None,
            listed_track: None,
            description: StatedDescription::default(),
        };
        self.entries.insert((track.number, number), entry);
        Some((track.number, number))
    }

    fn remove_entries(&mut self, mut predicate: impl FnMut(&EntryKey, &Entry) -> bool) {
        let entries = self.entries.iter().filter(|(key, entry)| predicate(key, entry));
        let keys: Vec<_> = entries.map(|(key, _)| *key).collect();
        keys.into_iter().for_each(|key| self.remove_entry(key));
    }

    pub(super) fn remove_entry(&mut self, key: EntryKey) {
        if let Some(entry) = self.entries.remove(&key) {
            self.used_numbers.remove(&key.1);
            self.generations.insert(key.1, entry.track.generation.wrapping_add(1));
        }
    }
}
