//! The load that a head should carry, from the totals that the root passes down.

use std::collections::VecDeque;

use trackmesh_types::NetworkTotals;

const RADARS_PER_HEAD: f64 = 12.0;
/// Few tracks cannot be divided evenly, so a head serves up to this many radars to reach
/// `MIN_USEFUL_LOAD`. With the tolerances of a zone, this stays within one head for 25 radars.
const MAX_RADARS_PER_HEAD: f64 = 17.0;
const MIN_USEFUL_LOAD: f64 = 600.0;
/// The target follows the measured mean head load between these multiples of the nominal load.
const MIN_SCALE: f64 = 0.65;
const MAX_SCALE: f64 = 1.15;
const HISTORY_LENGTH: usize = 3;
/// Totals that vary by more than this factor within the history describe a transient.
const STABLE_RATIO: f64 = 1.12;

pub(crate) struct LoadTarget {
    history: VecDeque<NetworkTotals>,
    /// The mean head load over the nominal load, when the totals were last stable.
    scale: f64,
}

impl Default for LoadTarget {
    fn default() -> Self {
        Self { history: VecDeque::new(), scale: 1.0 }
    }
}

impl LoadTarget {
    /// Takes the totals of one cycle.
    pub fn update(&mut self, totals: NetworkTotals) {
        if self.history.len() == HISTORY_LENGTH {
            self.history.pop_front();
        }
        self.history.push_back(totals);
        if !self.is_stable(|totals| totals.track_count) || !self.is_stable(|t| t.radar_count) {
            self.scale = 1.0;
        } else if self.is_stable(|totals| totals.head_count) {
            let head_count = self.history.iter().map(|totals| totals.head_count).fold(1, u32::max);
            let mean_load = f64::from(totals.track_count) / f64::from(head_count);
            self.scale = (mean_load / compute_nominal_load(totals)).clamp(MIN_SCALE, MAX_SCALE);
        }
    }

    /// Returns the tracks of 12 average radars.
    pub fn get_nominal_load(&self) -> Option<f64> {
        self.history.back().copied().map(compute_nominal_load)
    }

    /// Returns the mean head load of the network, as far as it is near the nominal load.
    ///
    /// Balance is judged against the mean. Following it lets the number of heads stay as it is
    /// while the whole network gains or loses load.
    pub fn get_mean_load(&self) -> Option<f64> {
        Some(self.get_nominal_load()? * self.scale)
    }

    fn is_stable(&self, get_value: impl Fn(&NetworkTotals) -> u32) -> bool {
        let values = self.history.iter().map(get_value);
        let (low, high) = values.fold((u32::MAX, 0), |(low, high), v| (low.min(v), high.max(v)));
        self.history.len() == HISTORY_LENGTH && f64::from(high) <= STABLE_RATIO * f64::from(low)
    }
}

fn compute_nominal_load(totals: NetworkTotals) -> f64 {
    let track_count = f64::from(totals.track_count);
    let radar_load = track_count / f64::from(totals.radar_count.max(1));
    let load =
        MIN_USEFUL_LOAD.clamp(radar_load * RADARS_PER_HEAD, radar_load * MAX_RADARS_PER_HEAD);
    load.min(track_count).max(1.0)
}
