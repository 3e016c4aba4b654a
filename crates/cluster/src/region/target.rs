//! The load that a head should carry, from the totals that the root passes down.

use std::collections::VecDeque;

use trackmesh_types::{Cycle, NetworkTotals};

const RADARS_PER_HEAD: f64 = 12.0;
/// Few tracks cannot be divided evenly, so a head serves up to this many radars to reach
/// `MIN_USEFUL_LOAD`. With the tolerances of a zone, this stays within one head for 25 radars.
const MAX_RADARS_PER_HEAD: f64 = 17.0;
const MIN_USEFUL_LOAD: f64 = 600.0;
/// The only head of a network takes this multiple of the totals, which lag, and at least this load.
const SINGLE_HEAD_CAPACITY: f64 = 2.0;
const MIN_SINGLE_HEAD_LOAD: f64 = 80.0;
/// The target follows the measured mean head load between these multiples of the nominal load.
const MIN_SCALE: f64 = 0.65;
const MAX_SCALE: f64 = 1.15;
/// The head count answers a change of the target about this many cycles later. Following it any
/// faster makes the head count oscillate (`journal/clustering-zones.md`).
const HISTORY_LENGTH: usize = 6;
/// Totals that vary by more than this factor within the history describe a transient.
const STABLE_RATIO: f64 = 1.15;
/// A new root merge may have heard only a few radars. So totals that lack half of the radars are
/// ignored for this many cycles.
const DOUBT_CYCLES: u64 = 2;
/// Older totals may be those of a network that this node has left.
const MAX_AGE_CYCLES: u64 = 3;

pub(crate) struct LoadTarget {
    history: VecDeque<NetworkTotals>,
    /// The cycle of the newest totals.
    cycle: Cycle,
    /// The first cycle of the totals that have been ignored since.
    doubted_cycle: Option<Cycle>,
    /// The mean head load over the nominal load, when the totals were last stable.
    scale: f64,
    /// Before this cycle, the history counts the heads of a zone that has ended.
    outdated_until: Cycle,
}

impl Default for LoadTarget {
    fn default() -> Self {
        Self {
            history: VecDeque::new(),
            cycle: Cycle::default(),
            doubted_cycle: None,
            scale: 1.0,
            outdated_until: Cycle::default(),
        }
    }
}

impl LoadTarget {
    /// Takes the totals of `cycle`, which replace any earlier ones of that cycle.
    pub fn update(&mut self, cycle: Cycle, totals: NetworkTotals) {
        let has_shrunk = |last: &NetworkTotals| totals.radar_count < last.radar_count / 2;
        if self.history.back().is_some_and(has_shrunk)
            && cycle < *self.doubted_cycle.get_or_insert(cycle) + DOUBT_CYCLES
        {
            return;
        }
        self.doubted_cycle = None;
        if std::mem::replace(&mut self.cycle, cycle) == cycle {
            self.history.pop_back();
        } else if self.history.len() == HISTORY_LENGTH {
            self.history.pop_front();
        }
        self.history.push_back(totals);
        if !self.is_stable(|totals| totals.track_count) || !self.is_stable(|t| t.radar_count) {
            self.scale = 1.0;
            return;
        }
        // The scale moves only as far as every head count of the history agrees.
        let nominal_count = f64::from(totals.track_count) / compute_nominal_load(totals);
        let [high, low] = self
            .find_extremes(|totals| totals.head_count)
            .map(|count| (nominal_count / count.max(1.0)).clamp(MIN_SCALE, MAX_SCALE));
        let min_scale = if cycle < self.outdated_until { self.scale.min(1.0) } else { 0.0 };
        self.scale = self.scale.clamp(low, high).max(min_scale);
    }

    /// Keeps the `head_count` light heads of zones that are ending in `cycle` from lowering the mean
    /// load. Their successors would recruit as many again.
    pub fn discount_ending_heads(&mut self, cycle: Cycle, head_count: usize) {
        let Some(&totals) = self.history.back() else { return };
        let nominal_count = f64::from(totals.track_count) / compute_nominal_load(totals);
        let remaining_count = (f64::from(totals.head_count) - head_count as f64).max(1.0);
        self.scale = self.scale.max((nominal_count / remaining_count).min(1.0));
        self.outdated_until = cycle + HISTORY_LENGTH as u64;
    }

    /// Returns the tracks of 12 average radars.
    pub fn get_nominal_load(&self) -> Option<f64> {
        self.history.back().copied().map(compute_nominal_load)
    }

    /// Returns the totals, unless they are too old to describe the network in `cycle`.
    pub fn get_recent_totals(&self, cycle: Cycle) -> Option<NetworkTotals> {
        self.history.back().copied().filter(|_| cycle <= self.cycle + MAX_AGE_CYCLES)
    }

    /// Returns the number of heads in the network, or 0 before the first totals.
    pub fn get_head_count(&self) -> u32 {
        self.history.back().map_or(0, |totals| totals.head_count)
    }

    /// Returns the number of local tracks in the network, or 0 before the first totals.
    pub fn get_track_count(&self) -> u32 {
        self.history.back().map_or(0, |totals| totals.track_count)
    }

    /// Returns the mean head load of the network, as far as it is near the nominal load.
    ///
    /// Balance is judged against the mean. Following it lets the number of heads stay as it is
    /// while the whole network gains or loses load.
    pub fn get_mean_load(&self) -> Option<f64> {
        let nominal_load = self.get_nominal_load()?;
        Some(match self.needs_single_head() {
            true => (SINGLE_HEAD_CAPACITY * nominal_load).max(MIN_SINGLE_HEAD_LOAD),
            false => nominal_load * self.scale,
        })
    }

    /// Returns whether one head takes all tracks of the network.
    pub fn needs_single_head(&self) -> bool {
        self.get_nominal_load().is_some_and(|load| load >= self.get_track_count().into())
    }

    fn is_stable(&self, get_value: fn(&NetworkTotals) -> u32) -> bool {
        let [low, high] = self.find_extremes(get_value);
        self.history.len() == HISTORY_LENGTH && high <= STABLE_RATIO * low
    }

    /// Returns the lowest and the highest value of the history.
    fn find_extremes(&self, get_value: fn(&NetworkTotals) -> u32) -> [f64; 2] {
        let values = self.history.iter().map(get_value);
        [values.clone().min(), values.max()].map(|value| f64::from(value.unwrap_or(0)))
    }
}

/// Returns a stand-in for the mean head load from the `track_counts` of this radar and its
/// neighbours, until totals arrive.
///
/// The lower quartile leaves out the radars of a hotspot, which are a small part of the network.
pub(crate) fn estimate_mean_load(mut track_counts: Vec<u32>) -> f64 {
    track_counts.sort_unstable();
    (f64::from(track_counts[track_counts.len() / 4]) * RADARS_PER_HEAD).max(MIN_USEFUL_LOAD)
}

fn compute_nominal_load(totals: NetworkTotals) -> f64 {
    let track_count = f64::from(totals.track_count);
    let radar_load = track_count / f64::from(totals.radar_count.max(1));
    let load =
        MIN_USEFUL_LOAD.clamp(radar_load * RADARS_PER_HEAD, radar_load * MAX_RADARS_PER_HEAD);
    // A single radar can unbalance two light heads. A larger network must have a head at all times.
    let is_small = f64::from(totals.radar_count) < 2.0 * RADARS_PER_HEAD;
    if is_small { track_count } else { load.min(track_count / 2.0) }.max(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ending_zone_raises_the_mean_load_only_by_its_share_of_the_heads() {
        let mut target = LoadTarget::default();
        let totals = NetworkTotals { radar_count: 120, track_count: 8400, head_count: 14 };
        (1..=6).for_each(|cycle| target.update(Cycle(cycle), totals));
        assert_eq!(target.get_mean_load().unwrap().round(), 600.0);
        target.discount_ending_heads(Cycle(6), 2);
        assert_eq!(target.get_mean_load().unwrap().round(), 700.0);
    }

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
