//! The tracks that the senders of one feed hold, each under a number that names one target.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use trackmesh_types::{
    Description, Domain, LocalTrack, TrackNumber, UnixTime,
    continuity::{Gate, MAX_GAP_DISTANCE_M},
};

use super::{
    duplicates::{Candidate, mark_duplicates},
    senders::SenderId,
};

const GATE: Gate = Gate { margin_m: 100.0, sigma_count: 5.0 };
/// The most targets that one number of one sender can name at a time.
const MAX_TARGETS_PER_NUMBER: usize = 4;
/// With more tracks than this, the search for a spare number would be slow.
const MAX_TRACK_COUNT_FOR_SPARES: usize = 60_000;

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
    /// The track of another sender that is listed for the same target.
    original: Option<TrackNumber>,
    description: Description,
}

/// How long a track can go unmentioned, and how old its observation can be, in seconds.
pub struct Timeouts {
    pub track_s: f64,
    pub displaced_track_s: f64,
    pub coasting_s: f64,
}

pub enum Update {
    Started,
    Continued { previous_time: UnixTime },
    NoSpareNumber,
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
}

fn get_key_range(key: SenderTrack) -> RangeInclusive<EntryKey> {
    (key, 0)..=(key, TrackNumber::MAX)
}

impl TrackTable {
    /// Applies an observation. One that cannot be of a target under `key` starts a new source.
    pub fn update_track(&mut self, now: UnixTime, key: SenderTrack, track: LocalTrack) -> Update {
        let nearest = (self.entries.range_mut(get_key_range(key)))
            .filter_map(|(_, entry)| Some((GATE.measure_distance_m(&entry.track, &track)?, entry)))
            .filter(|(distance_m, entry)| {
                !entry.has_lost_input || *distance_m <= MAX_GAP_DISTANCE_M
            })
            .min_by(|a, b| a.0.total_cmp(&b.0));
        if let Some((_, entry)) = nearest {
            let previous = entry.track;
            (entry.last_message_time, entry.is_displaced, entry.has_lost_input) =
                (now, false, false);
            if previous.time <= track.time {
                // An aircraft stays one when it descends, or when an update lacks its altitude.
                let domain =
                    if previous.domain == Domain::Air { Domain::Air } else { track.domain };
                entry.track = LocalTrack { number: previous.number, domain, ..track };
            }
            return Update::Continued { previous_time: previous.time };
        }
        let Some(number) = self.allocate_number(key.1) else { return Update::NoSpareNumber };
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
            original: None,
            description: Description::default(),
        };
        self.entries.insert((key, number), entry);
        Update::Started
    }

    /// Postpones the timeout of every track by `duration_s`.
    pub fn record_pause(&mut self, duration_s: f64) {
        for entry in self.entries.values_mut() {
            entry.last_message_time = entry.last_message_time.add_seconds(duration_s);
            entry.has_lost_input = true;
        }
    }

    /// Keeps the tracks under `key` in the list, with the time of their last observation.
    pub fn coast_track(&mut self, now: UnixTime, key: SenderTrack) {
        let entries = self.entries.range_mut(get_key_range(key)).map(|(_, entry)| entry);
        entries.filter(|entry| !entry.is_displaced).for_each(|entry| entry.last_message_time = now);
    }

    /// Adds to the description of the track under `key` that has just been updated.
    pub fn describe_track(&mut self, now: UnixTime, key: SenderTrack, description: &Description) {
        let entries = self.entries.range_mut(get_key_range(key)).map(|(_, entry)| entry);
        let updated = entries.filter(|entry| !entry.is_displaced && entry.last_message_time == now);
        updated.for_each(|entry| entry.description.update_from(description));
    }

    /// Returns the descriptions that are known, by the numbers of the last list.
    pub fn list_descriptions(&self) -> Vec<(TrackNumber, Description)> {
        let described = self.entries.values().filter(|entry| !entry.description.is_empty());
        described.map(|e| (e.original.unwrap_or(e.track.number), e.description.clone())).collect()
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
        self.remove_entries(|_, entry| {
            let timeout_s =
                if entry.is_displaced { timeouts.displaced_track_s } else { timeouts.track_s };
            now.seconds_since(entry.last_message_time).abs() > timeout_s
        });
        let candidates = self.entries.iter_mut().map(|(key, entry)| Candidate {
            sender: key.0.0,
            is_coasting: now.seconds_since(entry.track.time) > timeouts.coasting_s,
            track: &entry.track,
            original: &mut entry.original,
        });
        mark_duplicates(candidates.collect());
        let ended_numbers = std::mem::take(&mut self.ended_numbers);
        let mut tracks: Vec<_> = (self.entries.values())
            .filter(|entry| {
                entry.original.is_none() && !ended_numbers.contains(&entry.track.number)
            })
            .map(|entry| entry.track)
            .collect();
        tracks.sort_by_key(|track| track.number);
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

    fn remove_entries(&mut self, predicate: impl Fn(&EntryKey, &Entry) -> bool) {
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
