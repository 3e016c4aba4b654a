//! The tracks that the senders of one feed hold, each under a number that names one target.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use trackmesh_types::{
    Description, GeoPoint, LocalTrack, TrackDescription, TrackNumber, UnixTime,
    continuity::{Gate, MAX_GAP_DISTANCE_M, compute_distance_m},
};

use super::{
    description::StatedDescription,
    domain::DomainFilter,
    duplicates::{Candidate, Listing, mark_duplicates},
    senders::SenderId,
};
use crate::profile::{MAX_LATENCY_S, MAX_SCAN_PERIOD_S};

const GATE: Gate = Gate { margin_m: 100.0, sigma_count: 5.0 };
/// The most targets that one number of one sender can name at a time.
const MAX_TARGETS_PER_NUMBER: usize = 4;
/// With more tracks than this, the search for a spare number would be slow.
const MAX_TRACK_COUNT_FOR_SPARES: usize = 60_000;
/// The longest interval between the updates of two successive scans, with their jitter.
const MAX_SCAN_INTERVAL_S: f64 = MAX_SCAN_PERIOD_S + 1.0;

/// Past its `continuation_deadline`, a track is not continued by an update with a larger change.
const MAX_ALTITUDE_CHANGE_M: f64 = 300.0;

/// A sender and its own track number.
pub type SenderTrack = (SenderId, u16);
/// The last part is the number in the list. It is the sender's own, unless that is in use.
type EntryKey = (SenderTrack, TrackNumber);

struct Entry {
    track: LocalTrack,
    /// When the sender last mentioned the track, with or without a new observation.
    last_message_time: UnixTime,
    /// Another target has since appeared under its number. The number was reused, unless two
    /// senders that cannot be told apart share it, in which case this track is updated again.
    is_displaced: bool,
    /// Input has been lost since its last update, and its end may have been in that.
    has_lost_input: bool,
    /// After a pause: when the track would have timed out. After a closed connection: when it has
    /// missed a scan. Its number may name another target from then on, so only an update at its
    /// predicted position continues it.
    continuation_deadline: Option<UnixTime>,
    first_observation_time: UnixTime,
    listing: Listing,
    description: StatedDescription,
    /// The track has coasted for so long that another sender may have a newer description.
    is_description_outdated: bool,
    domain_filter: DomainFilter,
}

impl Entry {
    /// Returns whether `track` is at the prediction, with no allowance for a manoeuvre.
    fn matches_prediction(&self, track: &LocalTrack) -> bool {
        let altitudes_m = self.track.altitude_m.zip(track.altitude_m);
        compute_distance_m(&self.track, track) <= GATE.compute_radius_m(&self.track, track)
            && altitudes_m.is_none_or(|(old, new)| (new - old).abs() <= MAX_ALTITUDE_CHANGE_M)
    }

    /// Returns the distance from `track` to the prediction, if both can be of one target.
    fn measure_distance_m(&self, sensor: Option<GeoPoint>, track: &LocalTrack) -> Option<f64> {
        let distance_m = GATE.measure_distance_m(&self.track, track).or_else(|| {
            let is_next_scan = track.time.seconds_since(self.track.time) <= MAX_SCAN_INTERVAL_S;
            (is_next_scan
                && !self.is_displaced
                && GATE.is_overhead_pass(sensor?, [&self.track, track]))
            .then(|| compute_distance_m(&self.track, track))
        });
        distance_m.filter(|&distance_m| !self.has_lost_input || distance_m <= MAX_GAP_DISTANCE_M)
    }

    fn expire_description(&mut self, now: UnixTime, timeouts: &Timeouts) {
        self.is_description_outdated =
            now.seconds_since(self.track.time) > timeouts.coasting_s + timeouts.track_s;
        self.description.expire_fields(self.track.time, timeouts.track_s);
    }
}

/// How long a track can go unmentioned, and how old its observation can be, in seconds.
pub struct Timeouts {
    pub track_s: f64,
    pub displaced_track_s: f64,
    pub coasting_s: f64,
}

pub struct Update {
    /// The time of the previous observation of the target, also if its track has timed out since.
    pub previous_time: Option<UnixTime>,
    /// The observation, with the domain of its track.
    pub track: LocalTrack,
}

/// Its size is bounded by the 16-bit track numbers.
#[derive(Default)]
pub struct TrackTable {
    entries: BTreeMap<EntryKey, Entry>,
    used_numbers: BTreeSet<TrackNumber>,
    /// The numbers that ended since the last list. The next list lacks them even if they are in
    /// use again, because only a missing number tells the node that a source has ended.
    ended_numbers: BTreeSet<TrackNumber>,
    last_spare_number: TrackNumber,
    /// The tracks whose next update would show that the scan period exceeds their timeout.
    timed_out_tracks: BTreeMap<SenderTrack, LocalTrack>,
}

fn get_key_range(key: SenderTrack) -> RangeInclusive<EntryKey> {
    (key, 0)..=(key, TrackNumber::MAX)
}

impl TrackTable {
    /// Applies an observation. One that cannot be of a target under `key` starts a new source.
    /// Returns `None` if there is no spare number for that.
    pub fn update_track(
        &mut self,
        now: UnixTime,
        key: SenderTrack,
        sensor: Option<GeoPoint>,
        mut track: LocalTrack,
    ) -> Option<Update> {
        self.resolve_paused_tracks(now, key, Some(&track));
        let nearest = (self.entries.range_mut(get_key_range(key)))
            .filter_map(|(_, entry)| Some((entry.measure_distance_m(sensor, &track)?, entry)))
            .min_by(|a, b| a.0.total_cmp(&b.0));
        if let Some((_, entry)) = nearest {
            let previous = entry.track;
            (entry.last_message_time, entry.is_displaced, entry.has_lost_input) =
                (now, false, false);
            entry.domain_filter.resolve_domain(&previous, &mut track);
            if previous.time <= track.time {
                entry.track = LocalTrack { number: previous.number, ..track };
            }
            return Some(Update { previous_time: Some(previous.time), track });
        }
        let number = self.allocate_number(key.1)?;
        let displaced = self.displace_tracks(key);
        if displaced.len() >= MAX_TARGETS_PER_NUMBER {
            let oldest =
                displaced.into_iter().min_by_key(|key| self.entries[key].last_message_time);
            oldest.into_iter().for_each(|key| self.remove_entry(key));
        }
        let track = LocalTrack { number, ..track };
        let entry = Entry {
            track,
            last_message_time: now,
            is_displaced: false,
            has_lost_input: false,
            continuation_deadline: None,
            first_observation_time: track.time,
            listing: Listing::default(),
            description: StatedDescription::default(),
            is_description_outdated: false,
            domain_filter: DomainFilter::new(track.domain),
        };
        self.entries.insert((key, number), entry);
        let previous = self.timed_out_tracks.remove(&key).filter(|previous| {
            track.time.seconds_since(previous.time) <= MAX_SCAN_INTERVAL_S
                && GATE.measure_distance_m(previous, &track).is_some()
        });
        Some(Update { previous_time: previous.map(|previous| previous.time), track })
    }

    /// Ends each track under `key` that is past its `continuation_deadline`, unless `update` is at
    /// its prediction. Without an `update`, the next one decides. Its description ends in any case.
    fn resolve_paused_tracks(
        &mut self,
        now: UnixTime,
        key: SenderTrack,
        update: Option<&LocalTrack>,
    ) {
        let overdue = self.entries.range_mut(get_key_range(key)).filter_map(|(key, entry)| {
            let deadline = entry.continuation_deadline.take().filter(|&deadline| now > deadline)?;
            entry.description = StatedDescription::default();
            entry.continuation_deadline = update.is_none().then_some(deadline);
            (!entry.matches_prediction(update?)).then_some(*key)
        });
        Vec::from_iter(overdue).into_iter().for_each(|key| self.remove_entry(key));
    }

    /// Postpones the timeout of every track, which is `timeout_s`, by `duration_s`.
    pub fn record_pause(&mut self, duration_s: f64, timeout_s: f64) {
        self.limit_continuations(timeout_s);
        for entry in self.entries.values_mut() {
            entry.last_message_time = entry.last_message_time.add_seconds(duration_s);
            entry.has_lost_input = true;
        }
    }

    /// Sets each missing `continuation_deadline` to `timeout_s` after the last message of its track.
    pub fn limit_continuations(&mut self, timeout_s: f64) {
        for entry in self.entries.values_mut() {
            let deadline = entry.last_message_time.add_seconds(timeout_s);
            entry.continuation_deadline.get_or_insert(deadline);
        }
    }

    /// Puts every track past its `continuation_deadline`.
    pub fn expire_continuations(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.continuation_deadline = Some(UnixTime(0)));
    }

    /// Keeps the tracks under `key` in the list, with the time of their last observation.
    pub fn coast_track(&mut self, now: UnixTime, key: SenderTrack) {
        self.resolve_paused_tracks(now, key, None);
        let entries = self.entries.range_mut(get_key_range(key)).map(|(_, entry)| entry);
        entries.filter(|entry| !entry.is_displaced).for_each(|entry| entry.last_message_time = now);
    }

    /// Adds to the description of the track under `key` that has just been updated.
    pub fn describe_track(&mut self, now: UnixTime, key: SenderTrack, description: &Description) {
        let entries = self.entries.range_mut(get_key_range(key)).map(|(_, entry)| entry);
        let updated = entries.filter(|entry| !entry.is_displaced && entry.last_message_time == now);
        updated.for_each(|entry| entry.description.add_statement(entry.track.time, description));
    }

    /// Returns the descriptions that are known, by the numbers of the last list. Of several senders'
    /// values for one field, that of the last sender to change its description counts.
    pub fn list_descriptions(&self, now: UnixTime) -> Vec<TrackDescription> {
        let mut described: Vec<_> = (self.entries.values())
            .filter(|e| !e.description.value.is_empty() && !e.is_description_outdated)
            .collect();
        described.sort_by_key(|entry| entry.description.change_time);
        let mut descriptions = BTreeMap::<_, TrackDescription>::new();
        for Entry { listing, track, description: stated, .. } in described {
            let number = listing.original.unwrap_or(track.number);
            let merged = descriptions
                .entry(number)
                .or_insert(TrackDescription { number, ..Default::default() });
            merged.description.update_from(&stated.value);
            if merged.description.squawk == stated.value.squawk {
                merged.age_s = stated.compute_age_s(now);
            }
        }
        descriptions.into_values().collect()
    }

    pub fn has_track(&self, key: SenderTrack) -> bool {
        self.entries.range(get_key_range(key)).any(|(_, entry)| !entry.is_displaced)
    }

    /// Returns whether every track under `key` was last observed before `time`.
    pub fn is_older(&self, key: SenderTrack, time: UnixTime) -> bool {
        self.entries.range(get_key_range(key)).all(|(_, entry)| entry.track.time < time)
    }

    /// If `key` names several targets, the one that is no longer updated times out soon.
    pub fn end_track(&mut self, key: SenderTrack) {
        if let [entry_key] = self.displace_tracks(key)[..] {
            self.remove_entry(entry_key);
        }
    }

    pub fn end_sender_tracks(&mut self, sender: SenderId) {
        self.remove_entries(|key, _| key.0.0 == sender);
    }

    /// Ends the tracks that have timed out, and returns the others, sorted by number.
    pub fn take_tracks(&mut self, now: UnixTime, timeouts: &Timeouts) -> Vec<LocalTrack> {
        let mut timed_out_tracks = Vec::new();
        self.remove_entries(|key, entry| {
            let timeout_s =
                if entry.is_displaced { timeouts.displaced_track_s } else { timeouts.track_s };
            let is_timed_out = now.seconds_since(entry.last_message_time).abs() > timeout_s;
            timed_out_tracks.extend(is_timed_out.then_some((key.0, entry.track)));
            is_timed_out
        });
        self.timed_out_tracks.extend(timed_out_tracks);
        self.timed_out_tracks.retain(|_, track| {
            now.seconds_since(track.time).abs() <= MAX_SCAN_INTERVAL_S + MAX_LATENCY_S
        });
        let ended_numbers = std::mem::take(&mut self.ended_numbers);
        for entry in self.entries.values_mut() {
            entry.expire_description(now, timeouts);
            entry.listing.original.take_if(|number| ended_numbers.contains(number));
        }
        let candidates = self.entries.iter_mut().map(|(key, entry)| Candidate {
            sender: key.0.0,
            is_coasting: now.seconds_since(entry.track.time) > timeouts.coasting_s,
            track: &entry.track,
            is_new: entry.track.time == entry.first_observation_time,
            listing: &mut entry.listing,
        });
        // A track whose number this list lacks must not hide the track of another sender.
        let candidates = candidates.filter(|c| !ended_numbers.contains(&c.track.number));
        mark_duplicates(now, candidates.collect());
        let mut tracks: Vec<_> = (self.entries.values())
            .filter(|entry| entry.listing.start_time.is_some())
            .map(|entry| entry.track)
            .collect();
        tracks.sort_by_key(|track| track.number);
        for Entry { track: duplicate, listing, .. } in self.entries.values() {
            if let Some(original) = &listing.original
                && duplicate.altitude_m.is_some()
                && now.seconds_since(duplicate.time) <= timeouts.coasting_s
                && let Ok(index) = tracks.binary_search_by_key(original, |track| track.number)
                && tracks[index].altitude_m.is_none()
            {
                tracks[index].altitude_m = duplicate.altitude_m;
                tracks[index].altitude_sigma_m = duplicate.altitude_sigma_m;
            }
        }
        tracks
    }

    fn displace_tracks(&mut self, key: SenderTrack) -> Vec<EntryKey> {
        let displace = |(key, entry): (&EntryKey, &mut Entry)| {
            entry.is_displaced = true;
            *key
        };
        self.entries.range_mut(get_key_range(key)).map(displace).collect()
    }

    /// Spare numbers count down from the largest, which senders rarely use.
    fn allocate_number(&mut self, preferred_number: TrackNumber) -> Option<TrackNumber> {
        let mut number = preferred_number;
        while !self.used_numbers.insert(number) {
            if self.used_numbers.len() > MAX_TRACK_COUNT_FOR_SPARES {
                return None;
            }
            self.last_spare_number = self.last_spare_number.wrapping_sub(1);
            number = self.last_spare_number;
        }
        Some(number)
    }

    fn remove_entries(&mut self, mut predicate: impl FnMut(&EntryKey, &Entry) -> bool) {
        let entries = self.entries.iter().filter(|(key, entry)| predicate(key, entry));
        let keys: Vec<_> = entries.map(|(key, _)| *key).collect();
        keys.into_iter().for_each(|key| self.remove_entry(key));
    }

    fn remove_entry(&mut self, key: EntryKey) {
        self.entries.remove(&key);
        self.used_numbers.remove(&key.1);
        self.ended_numbers.insert(key.1);
    }
}
