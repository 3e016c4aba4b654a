//! The load that a head should carry, from the totals that the root passes down.

use trackmesh_types::{Cycle, NetworkTotals};

const RADARS_PER_HEAD: f64 = 12.0;
/// Few tracks cannot be divided evenly, so a head serves up to this many radars to reach
/// `MIN_USEFUL_LOAD`. With the tolerance of the apportionment, this stays within one head for 25 radars.
const MAX_RADARS_PER_HEAD: f64 = 17.0;
const MIN_USEFUL_LOAD: f64 = 600.0;
/// A new root merge may have heard only a few radars. So totals that lack half of the radars are
/// ignored for this many cycles.
const DOUBT_CYCLES: u64 = 2;
/// Older totals may be those of a network that this node has left.
const MAX_AGE_CYCLES: u64 = 3;

#[derive(Default)]
pub(crate) struct LoadTarget {
    totals: Option<NetworkTotals>,
    /// The cycle of `totals`.
    cycle: Cycle,
    /// The first cycle of the totals that have been ignored since.
    doubted_cycle: Option<Cycle>,
}

impl LoadTarget {
    pub fn update(&mut self, cycle: Cycle, totals: NetworkTotals) {
        let has_shrunk = |last: NetworkTotals| totals.radar_count < last.radar_count / 2;
        if !self.totals.is_some_and(has_shrunk)
            || cycle >= *self.doubted_cycle.get_or_insert(cycle) + DOUBT_CYCLES
        {
            (self.totals, self.cycle, self.doubted_cycle) = (Some(totals), cycle, None);
        }
    }

    /// Returns the tracks of 12 average radars.
    pub fn get_nominal_load(&self) -> Option<f64> {
        self.compute_nominal_load(0.0)
    }

    /// Like `get_nominal_load`, in a network with at least `min_track_count` tracks.
    pub fn compute_nominal_load(&self, min_track_count: f64) -> Option<f64> {
        let totals = self.totals?;
        let track_count = f64::from(totals.track_count).max(min_track_count);
        let radar_load = track_count / f64::from(totals.radar_count.max(1));
        let load =
            MIN_USEFUL_LOAD.clamp(radar_load * RADARS_PER_HEAD, radar_load * MAX_RADARS_PER_HEAD);
        Some(
            if self.needs_single_head() { track_count } else { load.min(track_count / 2.0) }
                .max(1.0),
        )
    }

    /// Returns the nominal head count that the radars need, whatever their load.
    pub fn get_min_nominal_count(&self) -> f64 {
        match self.totals.filter(|_| !self.needs_single_head()) {
            Some(totals) => (f64::from(totals.radar_count) / MAX_RADARS_PER_HEAD).max(2.0),
            None => 1.0,
        }
    }

    /// Returns the totals, unless they are too old to describe the network in `cycle`.
    pub fn get_recent_totals(&self, cycle: Cycle) -> Option<NetworkTotals> {
        self.totals.filter(|_| cycle <= self.cycle + MAX_AGE_CYCLES)
    }

    /// Returns the number of heads in the network, or 0 before the first totals.
    pub fn get_head_count(&self) -> u32 {
        self.totals.map_or(0, |totals| totals.head_count)
    }

    /// Returns whether one head takes all tracks of the network. A single radar can unbalance two
    /// light heads, but a larger network must have a head at all times.
    pub fn needs_single_head(&self) -> bool {
        self.totals.is_some_and(|totals| f64::from(totals.radar_count) < 2.0 * RADARS_PER_HEAD)
    }
}

/// Returns a stand-in for the nominal load from the `track_counts` of this radar and its
/// neighbours, until totals arrive.
///
/// The lower quartile leaves out the radars of a hotspot, which are a small part of the network.
pub(crate) fn estimate_mean_load(mut track_counts: Vec<u32>) -> f64 {
    track_counts.sort_unstable();
    (f64::from(track_counts[track_counts.len() / 4]) * RADARS_PER_HEAD).max(MIN_USEFUL_LOAD)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn totals_that_lack_most_radars_count_only_if_they_last() {
        let mut target = LoadTarget::default();
        let head_counts = [(1, 40, 4), (2, 2, 1), (3, 2, 1), (4, 2, 1)].map(|entry| {
            let (cycle, radar_count, head_count) = entry;
            let totals = NetworkTotals { radar_count, track_count: 30 * radar_count, head_count };
            target.update(Cycle(cycle), totals);
            target.get_head_count()
        });
        assert_eq!(head_counts, [4, 4, 4, 1]);
    }
}
