//! Measures when a cycle's tracks arrive, so that deadlines follow the network's speed.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use trackmesh_types::Cycle;

const SAMPLE_COUNT: usize = 7;

/// Tracks the time from the start of a cycle until a given share of its tracks has arrived.
pub struct ArrivalTimes {
    share: f64,
    /// The time and the running total of each arrival.
    open_cycles: BTreeMap<Cycle, Vec<(Duration, usize)>>,
    samples: VecDeque<Duration>,
    typical_time: Option<Duration>,
}

impl ArrivalTimes {
    pub fn new(share: f64) -> Self {
        Self { share, open_cycles: BTreeMap::new(), samples: VecDeque::new(), typical_time: None }
    }

    pub fn record_arrival(&mut self, cycle: Cycle, elapsed: Duration, track_count: usize) {
        let total = self.count_tracks(cycle) + track_count;
        self.open_cycles.entry(cycle).or_default().push((elapsed, total));
    }

    pub fn count_tracks(&self, cycle: Cycle) -> usize {
        self.open_cycles
            .get(&cycle)
            .and_then(|arrivals| arrivals.last())
            .map_or(0, |&(_, total)| total)
    }

    /// Returns when the share had arrived of the tracks that `cycle` has so far, or `None` while
    /// its reports are so few that an average one holds all other tracks.
    pub fn find_bulk_time(&self, cycle: Cycle) -> Option<Duration> {
        let arrivals = self.open_cycles.get(&cycle)?;
        let has_enough_reports = arrivals.len() as f64 * (1.0 - self.share) > 1.0;
        find_share_time(arrivals, self.share).filter(|_| has_enough_reports)
    }

    /// Takes a sample from each cycle before `cycle`, and forgets its arrivals.
    pub fn finish_cycles_before(&mut self, cycle: Cycle) {
        for (_, arrivals) in self.open_cycles.extract_if(..cycle, |_, _| true) {
            self.samples.extend(find_share_time(&arrivals, self.share));
        }
        self.samples.drain(..self.samples.len().saturating_sub(SAMPLE_COUNT));
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_unstable();
        self.typical_time = sorted.get(sorted.len() / 4).copied();
    }

    /// Returns the time of the last finished cycle.
    pub fn get_last_time(&self) -> Option<Duration> {
        self.samples.back().copied()
    }

    /// Returns the lower quartile over the last cycles, which recovers from a disturbance in two.
    pub fn get_typical_time(&self) -> Option<Duration> {
        self.typical_time
    }
}

fn find_share_time(arrivals: &[(Duration, usize)], share: f64) -> Option<Duration> {
    let threshold = arrivals.last()?.1 as f64 * share;
    Some(arrivals.get(arrivals.partition_point(|&(_, total)| (total as f64) < threshold))?.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn typical_time_ignores_stragglers_and_one_slow_cycle() {
        let mut times = ArrivalTimes::new(0.9);
        for (cycle, bulk_ms) in [(1, 40), (2, 700), (3, 42)] {
            times.record_arrival(Cycle(cycle), Duration::from_millis(10), 50);
            times.record_arrival(Cycle(cycle), Duration::from_millis(bulk_ms), 45);
            times.record_arrival(Cycle(cycle), Duration::from_millis(900), 5);
        }
        times.finish_cycles_before(Cycle(4));
        assert_eq!(times.get_typical_time(), Some(Duration::from_millis(40)));
    }
}
