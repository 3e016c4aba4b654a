//! Limits a radar that is flooded with short-lived false tracks to a fair share of the network.
//!
//! Nobody can tell a false track from a true one at its birth. So such a radar reports a track only
//! once it has outlived nearly all that ended lately. The picture shows the radar as not watching.
//!
//! It still reports the tracks in a few cells of a grid that all radars share. From those the root
//! merge learns whether other radars confirm the withheld ones, also if they are flooded too.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use trackmesh_types::{Cycle, Ecef, TrackList, TrackNumber};

/// A track that lives longer repays the cost of its introduction, whatever it is.
const MAX_SHORT_LIFE_CYCLES: u64 = 60;
/// A track that ends beyond this share of the sensor's range has probably left it.
const MAX_INNER_RANGE_SHARE: f64 = 0.9;
/// A flood ends at least this many short-lived tracks in each list.
const MIN_FLOOD_END_COUNT: usize = 30;
/// It does so in this many successive lists, unlike a crowd that vanishes at once.
const WINDOW_LENGTH: usize = 3;
/// One in this many cells is sampled. A cell is several times the error of a track.
const SAMPLE_DIVISOR: u64 = 32;
const SAMPLE_CELL_M: f64 = 1000.0;
/// Other cells are sampled after this time, so that no group of targets stays outside the sample.
const SAMPLE_PERIOD_CYCLES: u64 = 8;

#[derive(Default)]
pub struct ClutterFilter {
    /// The root merge has found that no other radar confirms very many of the tracks.
    pub is_uncorroborated: bool,
    /// The root merge has found that other radars confirm most of the sample.
    pub is_sample_confirmed: bool,
    is_flooded: bool,
    /// The cycle of the first list since the start of this node or of its sensor.
    start_cycle: Cycle,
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
        // Withholding makes `is_uncorroborated` false, so that alone ends no flood.
        self.is_flooded &= self.is_uncorroborated || !self.is_sample_confirmed;
        let needs_positions = self.is_uncorroborated || self.is_flooded;
        let lifetimes = self.recent_lifetimes.iter().flatten().filter(|_| self.is_flooded);
        let min_age_cycles = lifetimes.max().map_or(0, |longest| longest + 1);
        let (radar, track_count) = (list.sensor_position.to_ecef(), list.tracks.len());
        let inner_range_m = MAX_INNER_RANGE_SHARE * list.sensor_range_m;
        list.tracks.retain(|track| {
            let create_entry = || Entry { first_cycle: cycle, ..Entry::default() };
            let entry = self.tracks.entry(track.number).or_insert_with(create_entry);
            entry.last_cycle = cycle;
            let position = needs_positions.then(|| track.position.to_ecef());
            entry.is_near_edge = position.is_some_and(|it| it.distance_m(radar) > inner_range_m);
            entry.is_reported = entry.is_reported
                || cycle.cycles_since(entry.first_cycle) >= min_age_cycles
                || position.is_some_and(|position| is_sampled(position, cycle));
            entry.is_reported
        });
        self.record_ends(cycle, list.profile.compute_coasting_age_s().ceil() as u64);
        (track_count - list.tracks.len()) as u32
    }

    /// The sensor lists each of its targets within `scan_cycles` of its start.
    fn record_ends(&mut self, cycle: Cycle, scan_cycles: u64) {
        let has_older_track = |it: &Entry| it.first_cycle < cycle && it.last_cycle == cycle;
        if !self.tracks.values().any(has_older_track) {
            self.start_cycle = cycle;
        }
        let ended = self.tracks.extract_if(|_, entry| entry.last_cycle != cycle);
        // A track of the first scan has an unknown age.
        let is_dated = |entry: &Entry| entry.first_cycle > self.start_cycle + scan_cycles;
        let lifetimes = (ended.filter(|(_, entry)| !entry.is_near_edge && is_dated(entry)))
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

fn is_sampled(position: Ecef, cycle: Cycle) -> bool {
    let cell = position.0.map(|metres| (metres / SAMPLE_CELL_M).floor() as i64);
    // Every radar must select the same cells, so this is no hash that depends on the platform.
    let mix = |hash: u64, index: i64| {
        (hash ^ hash >> 32 ^ index as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15)
    };
    cell.into_iter().fold(mix(0, (cycle.0 / SAMPLE_PERIOD_CYCLES) as i64), mix)
        <= u64::MAX / SAMPLE_DIVISOR
}

#[cfg(test)]
mod tests {
    use trackmesh_types::*;

    use super::*;

    /// Returns the numbers that pass of a list with lasting track 0, and with `births_per_cycle`
    /// further tracks in each cycle, which live for 4 cycles.
    fn filter_numbers(filter: &mut ClutterFilter, cycle: u16, births_per_cycle: u16) -> Vec<u16> {
        let numbers = (cycle * births_per_cycle..(cycle + 4) * births_per_cycle).chain([0]);
        filter_tracks(filter, cycle, numbers)
    }

    fn filter_tracks(
        filter: &mut ClutterFilter,
        cycle: u16,
        numbers: impl Iterator<Item = u16>,
    ) -> Vec<u16> {
        let plane = LocalPlane::new(GeoPoint::default());
        let locate = |number: u16| {
            let position_m = [211, 139].map(|count| f64::from(number % count) * 300.0 - 20e3);
            plane.unproject(position_m).to_geo_point()
        };
        let create_track = |number| LocalTrack {
            number,
            generation: 0,
            time: UnixTime(0),
            domain: Domain::Surface,
            position: locate(number),
            velocity_mps: [0.0; 2],
            altitude_m: None,
            position_covariance: Covariance::default(),
            velocity_sigma_mps: 1.0,
            altitude_sigma_m: 1.0,
        };
        let mut list = TrackList {
            time: UnixTime(0),
            unobserved_numbers: Vec::new(),
            sensor_position: GeoPoint::default(),
            sensor_range_m: 60e3,
            profile: SensorProfile::default(),
            tracks: numbers.map(create_track).collect(),
        };
        filter.filter_list(Cycle(cycle.into()), &mut list);
        list.tracks.iter().map(|track| track.number).collect()
    }

    #[test]
    fn a_flood_is_withheld_until_it_ends_and_a_lasting_track_is_not() {
        let mut filter = ClutterFilter { is_uncorroborated: true, ..ClutterFilter::default() };
        (1..16).for_each(|cycle| _ = filter_numbers(&mut filter, cycle, 500));
        filter.is_uncorroborated = false;
        let numbers = filter_numbers(&mut filter, 16, 500);
        assert!(numbers.contains(&0) && (20..150).contains(&numbers.len()), "{numbers:?}");
        (17..24).for_each(|cycle| _ = filter_numbers(&mut filter, cycle, 2));
        assert_eq!(filter_numbers(&mut filter, 26, 2).len(), 9);
    }

    #[test]
    fn two_flooded_radars_report_the_same_sample_and_all_once_that_is_confirmed() {
        let create_filter = || ClutterFilter { is_uncorroborated: true, ..Default::default() };
        let mut filters = [create_filter(), create_filter()];
        (1..10).for_each(|cycle| _ = filter_numbers(&mut filters[0], cycle, 500));
        for cycle in 10..30 {
            let [first, second] = filters.each_mut().map(|it| filter_numbers(it, cycle, 500));
            assert!(cycle < 25 || (first == second && first.len() > 20), "cycle {cycle}");
        }
        (filters[0].is_uncorroborated, filters[0].is_sample_confirmed) = (false, true);
        assert_eq!(filter_numbers(&mut filters[0], 30, 500).len(), 2001);
    }

    #[test]
    fn the_ends_of_tracks_from_before_a_restart_are_no_flood() {
        let mut filter = ClutterFilter { is_uncorroborated: true, ..ClutterFilter::default() };
        for cycle in 1..200 {
            // Each target lasts 150 cycles. The sensor restarts in cycle 100, with new numbers.
            let first_number = cycle * 40 + if cycle < 100 { 0 } else { 20_000 };
            let numbers = filter_tracks(&mut filter, cycle, first_number..first_number + 6000);
            assert_eq!(numbers.len(), 6000, "cycle {cycle}");
        }
    }

    #[test]
    fn short_lived_tracks_that_other_radars_confirm_all_pass() {
        let mut filter = ClutterFilter::default();
        assert!((1..20).all(|cycle| filter_numbers(&mut filter, cycle, 500).len() == 2001));
    }
}
