//! Limits a radar that is flooded with short-lived false tracks to a fair share of the network.
//!
//! Nobody can tell a false track from a true one at its birth. So such a radar reports a track only
//! once it has outlived nearly all that ended lately. The picture shows the radar as not watching.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use trackmesh_types::{Cycle, TrackList, TrackNumber};

/// A track that lives longer repays the cost of its introduction, whatever it is.
const MAX_SHORT_LIFE_CYCLES: u64 = 60;
/// A track that ends beyond this share of the sensor's range has probably left it.
const MAX_INNER_RANGE_SHARE: f64 = 0.9;
/// A flood ends at least this many short-lived tracks in each list.
const MIN_FLOOD_END_COUNT: usize = 30;
/// It does so in this many successive lists, unlike a crowd that vanishes at once.
const WINDOW_LENGTH: usize = 3;

#[derive(Default)]
pub struct ClutterFilter {
    /// The root merge has found that no other radar confirms very many of the tracks.
    pub is_uncorroborated: bool,
    is_flooded: bool,
    tracks: FxHashMap<TrackNumber, Entry>,
    /// For each recent list, the lifetimes of the short-lived tracks that it was the first to lack.
    recent_lifetimes: VecDeque<Vec<u64>>,
}

#[derive(Default)]
struct Entry {
    first_cycle: Cycle,
    last_cycle: Cycle,
    is_near_edge: bool,
    is_reported: bool,
}

impl ClutterFilter {
    /// Removes the tracks that are too young from the list of `cycle`, and returns their count.
    pub fn filter_list(&mut self, cycle: Cycle, list: &mut TrackList) -> u32 {
        let lifetimes = self.recent_lifetimes.iter().flatten().filter(|_| self.is_flooded);
        let min_age_cycles = lifetimes.max().map_or(0, |longest| longest + 1);
        let (radar, track_count) = (list.sensor_position.to_ecef(), list.tracks.len());
        let inner_range_m = MAX_INNER_RANGE_SHARE * list.sensor_range_m;
        list.tracks.retain(|track| {
            let create_entry = || Entry { first_cycle: cycle, ..Entry::default() };
            let entry = self.tracks.entry(track.number).or_insert_with(create_entry);
            entry.last_cycle = cycle;
            entry.is_near_edge = self.is_uncorroborated
                && track.position.to_ecef().distance_m(radar) > inner_range_m;
            entry.is_reported |= cycle.cycles_since(entry.first_cycle) >= min_age_cycles;
            entry.is_reported
        });
        self.record_ends(cycle);
        (track_count - list.tracks.len()) as u32
    }

    fn record_ends(&mut self, cycle: Cycle) {
        let ended = self.tracks.extract_if(|_, entry| entry.last_cycle != cycle);
        let lifetimes = (ended.filter(|(_, entry)| !entry.is_near_edge))
            .map(|(_, entry)| 1 + entry.last_cycle.cycles_since(entry.first_cycle))
            .filter(|&lifetime| lifetime <= MAX_SHORT_LIFE_CYCLES);
        self.recent_lifetimes.push_front(lifetimes.collect());
        self.recent_lifetimes.truncate(WINDOW_LENGTH);
        let busy_lists =
            self.recent_lifetimes.iter().filter(|ends| ends.len() >= MIN_FLOOD_END_COUNT);
        self.is_flooded = match busy_lists.count() {
            0 => false,
            count => self.is_flooded || (count == WINDOW_LENGTH && self.is_uncorroborated),
        };
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::*;

    use super::*;

    /// Returns the numbers that pass of a list with lasting track 0, and with `births_per_cycle`
    /// further tracks in each cycle, which live for 4 cycles.
    fn filter_numbers(filter: &mut ClutterFilter, cycle: u16, births_per_cycle: u16) -> Vec<u16> {
        let create_track = |number| LocalTrack {
            number,
            generation: 0,
            time: UnixTime(0),
            domain: Domain::Surface,
            position: GeoPoint::default(),
            velocity_mps: [0.0; 2],
            altitude_m: None,
            position_covariance: Covariance::default(),
            velocity_sigma_mps: 1.0,
            altitude_sigma_m: 1.0,
        };
        let numbers = (cycle * births_per_cycle..(cycle + 4) * births_per_cycle).chain([0]);
        let mut list = TrackList {
            time: UnixTime(0),
            unobserved_numbers: Vec::new(),
            sensor_position: GeoPoint::default(),
            sensor_range_m: 12e3,
            profile: SensorProfile::default(),
            tracks: numbers.map(create_track).collect(),
        };
        filter.filter_list(Cycle(cycle.into()), &mut list);
        list.tracks.iter().map(|track| track.number).collect()
    }

    #[test]
    fn a_flood_is_withheld_until_it_ends_and_a_lasting_track_is_not() {
        let mut filter = ClutterFilter { is_uncorroborated: true, ..ClutterFilter::default() };
        (1..12).for_each(|cycle| _ = filter_numbers(&mut filter, cycle, 500));
        filter.is_uncorroborated = false;
        assert_eq!(filter_numbers(&mut filter, 12, 500), [0]);
        (13..20).for_each(|cycle| _ = filter_numbers(&mut filter, cycle, 2));
        assert_eq!(filter_numbers(&mut filter, 22, 2).len(), 9);
    }

    #[test]
    fn short_lived_tracks_that_other_radars_confirm_all_pass() {
        let mut filter = ClutterFilter::default();
        assert!((1..20).all(|cycle| filter_numbers(&mut filter, cycle, 500).len() == 2001));
    }
}
