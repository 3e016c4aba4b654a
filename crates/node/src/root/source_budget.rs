//! Decides at the root merge how many new sources the whole network introduces in a cycle.
//!
//! All radars follow this one budget, so the sources of a target arrive together. It starts from the
//! rate of the root radios, and follows the measured lateness of the radio and of the merge itself.
//! If those radios carry more than a merge computes, the start is staged. See journal/source-budget.md.

use std::time::Duration;

use trackmesh_types::{ClusterTrack, LoadLevel};

use crate::radar::rate_control::SinkLoad;

/// The new sources that the root tier takes in each cycle, for each bit/s of its radios.
const SOURCES_PER_BIT_S: f64 = 0.0058;
/// The budgets of the radios and of the merge until a burst has measured them. Turns split the targets
/// at the edges of tiles, so a start that fits takes none.
const INITIAL_BUDGET: f64 = 200_000.0;
/// The budget of the radios grows while rows arrive earlier in their cycle than this, on average.
/// It shrinks while they miss the picture of their cycle, which delays their labels.
const EARLY_ARRIVAL_TIME_S: f64 = 0.45;
const LATE_ARRIVAL_TIME_S: f64 = 0.9;
/// An overload that new sources have not caused must leave room for the ordinary ones.
const MIN_RADIO_SHARE: f64 = 0.06;
/// A saturated channel loses sources before they reach a head, so they are never late. The budget is
/// then this multiple of those that arrive.
const SATURATED_GAIN: f64 = 1.5;
/// The jobs of one picture are to take this long.
const MAX_JOB_TIME: Duration = Duration::from_millis(700);
/// The time of the jobs says nothing about the cost of fewer new sources than this.
const MIN_MERGE_BUDGET: f64 = 20_000.0;

/// What has been measured since the last picture.
#[derive(Default)]
struct Measurements {
    row_count: usize,
    new_source_count: usize,
    arrival_time_sum_s: f64,
    job_time: Duration,
}

pub struct SourceBudget {
    measurements: Measurements,
    /// Both in new sources a cycle.
    radio_budget: f64,
    merge_budget: f64,
}

impl Default for SourceBudget {
    fn default() -> Self {
        let measurements = Measurements::default();
        Self { measurements, radio_budget: INITIAL_BUDGET, merge_budget: INITIAL_BUDGET }
    }
}

impl SourceBudget {
    /// `arrival_time` counts from the start of the cycle of `tracks`.
    pub fn record_report(&mut self, arrival_time: Duration, tracks: &[ClusterTrack]) {
        let new_tracks = tracks.iter().filter(|track| track.label.is_none());
        self.measurements.new_source_count += new_tracks.map(|t| t.members.len()).sum::<usize>();
        self.measurements.row_count += tracks.len();
        self.measurements.arrival_time_sum_s += arrival_time.as_secs_f64() * tracks.len() as f64;
    }

    pub fn record_job(&mut self, duration: Duration) {
        self.measurements.job_time += duration;
    }

    /// Call it after each picture.
    pub fn finish_cycle(&mut self, backlog: Backlog) {
        let Measurements { row_count, new_source_count, arrival_time_sum_s, job_time } =
            std::mem::take(&mut self.measurements);
        let mean_arrival_time_s = arrival_time_sum_s / row_count.max(1) as f64;
        let max_budget = SOURCES_PER_BIT_S * backlog.sink_rate_bit_s;
        let goal_s = mean_arrival_time_s.clamp(EARLY_ARRIVAL_TIME_S, LATE_ARRIVAL_TIME_S);
        if mean_arrival_time_s > 0.0 && max_budget > 0.0 {
            let mut budget = self.radio_budget.min(max_budget) * goal_s / mean_arrival_time_s;
            if backlog.is_saturated() {
                budget = SATURATED_GAIN * new_source_count as f64;
            }
            self.radio_budget = budget.max(MIN_RADIO_SHARE * max_budget);
        }
        if new_source_count as f64 >= MIN_MERGE_BUDGET / 2.0 {
            let capacity = new_source_count as f64 * MAX_JOB_TIME.div_duration_f64(job_time);
            self.merge_budget = capacity.max(MIN_MERGE_BUDGET);
        }
    }

    /// Returns what the radars are told about `backlog`. `last_load` is what they were told before.
    pub fn compute_load(
        &self,
        level: LoadLevel,
        backlog: Backlog,
        last_load: SinkLoad,
    ) -> SinkLoad {
        let max_budget = SOURCES_PER_BIT_S * backlog.sink_rate_bit_s;
        let has_fast_radios = max_budget >= INITIAL_BUDGET && !backlog.is_saturated();
        let budget = match has_fast_radios {
            // The credit of the radars follows the lateness of the labels.
            true => INITIAL_BUDGET,
            false => max_budget.min(self.radio_budget).min(self.merge_budget),
        };
        let cycle_count = (backlog.unbound_count as f64 / budget).ceil() as u8;
        // An overloaded merge hears few radars, and would take that for the end of the backlog.
        let min_cycles = last_load.backlog_cycles.saturating_sub(1) * u8::from(last_load.is_staged);
        let backlog_cycles = if cycle_count > 1 { cycle_count } else { 0 }.max(min_cycles);
        SinkLoad { level, backlog_cycles, is_staged: has_fast_radios && backlog_cycles > 0 }
    }
}

/// The sources that wait, and the root radios that they must pass.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    pub unbound_count: usize,
    /// Those of them whose radars are on a saturated channel.
    pub saturated_count: usize,
    pub sink_rate_bit_s: f64,
}

impl Backlog {
    fn is_saturated(self) -> bool {
        2 * self.saturated_count > self.unbound_count
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::*;

    use super::*;

    const BACKLOG: Backlog =
        Backlog { unbound_count: 600_000, saturated_count: 0, sink_rate_bit_s: 30e6 };

    /// Returns the power of two of the period of the tiles, if the start is not staged.
    fn compute_exponent(budget: &SourceBudget, backlog: Backlog) -> u32 {
        let load = budget.compute_load(LoadLevel(0), backlog, SinkLoad::default());
        assert!(!load.is_staged);
        load.backlog_cycles.next_power_of_two().ilog2()
    }

    fn record_sources(budget: &mut SourceBudget, source_count: usize, arrival_time_ms: u64) {
        let reporter = Reporter { radar: NodeId(1), boot: 1, label_version: Cycle(0) };
        let members = vec![Member { reporter, number: Some(0), ages: SourceAges::default() }; 10];
        let track = ClusterTrack { label: None, estimate: Estimate::default(), members };
        let arrival_time = Duration::from_millis(arrival_time_ms);
        budget.record_report(arrival_time, &vec![track; source_count / 10]);
    }

    /// Returns the exponent for `BACKLOG` after a cycle with timely reports.
    fn run_cycle(budget: &mut SourceBudget, source_count: usize, job_time_ms: u64) -> u32 {
        record_sources(budget, source_count, 90);
        budget.record_job(Duration::from_millis(job_time_ms));
        budget.finish_cycle(BACKLOG);
        compute_exponent(budget, BACKLOG)
    }

    #[test]
    fn the_period_follows_the_backlog() {
        let compute_exponent = |unbound_count| {
            let backlog = Backlog { unbound_count, sink_rate_bit_s: 1e6, ..BACKLOG };
            compute_exponent(&SourceBudget::default(), backlog)
        };
        assert_eq!([0, 5000, 6000, 20_000].map(compute_exponent), [0, 0, 1, 2]);
    }

    #[test]
    fn the_period_follows_the_speed_of_the_merge() {
        let mut budget = SourceBudget::default();
        assert_eq!(run_cycle(&mut budget, 36_000, 100), 2, "the radios are the limit");
        assert_eq!(run_cycle(&mut budget, 150_000, 2500), 4);
        assert_eq!(run_cycle(&mut budget, 36_000, 300), 3);
    }

    #[test]
    fn late_reports_lengthen_the_period_and_a_straggler_does_not() {
        let mut budget = SourceBudget::default();
        record_sources(&mut budget, 100, 2500);
        assert_eq!(run_cycle(&mut budget, 36_000, 0), 2);
        record_sources(&mut budget, 36_000, 1400);
        assert_eq!(run_cycle(&mut budget, 0, 0), 3);
        assert_eq!(run_cycle(&mut budget, 36_000, 0), 2);
    }

    #[test]
    fn on_a_saturated_channel_the_budget_follows_the_sources_that_arrive() {
        let mut budget = SourceBudget::default();
        assert_eq!(run_cycle(&mut budget, 36_000, 0), 2);
        record_sources(&mut budget, 36_000, 500);
        budget.finish_cycle(Backlog { saturated_count: 400_000, ..BACKLOG });
        assert_eq!(compute_exponent(&budget, BACKLOG), 4);
    }

    #[test]
    fn a_merge_that_is_slow_without_new_sources_keeps_its_budget() {
        let mut budget = SourceBudget::default();
        run_cycle(&mut budget, 36_000, 100);
        assert_eq!(run_cycle(&mut budget, 500, 3000), 2);
    }

    #[test]
    fn fast_root_radios_do_not_lift_the_budget_of_a_saturated_channel() {
        let backlog =
            Backlog { unbound_count: 150_000, saturated_count: 100_000, sink_rate_bit_s: 50e6 };
        let mut budget = SourceBudget::default();
        record_sources(&mut budget, 20_000, 500);
        budget.finish_cycle(backlog);
        assert_eq!(compute_exponent(&budget, backlog), 3);
    }

    #[test]
    fn a_start_on_fast_radios_is_staged_and_its_period_falls_by_one_cycle_at_most() {
        let (budget, mut load) = (SourceBudget::default(), SinkLoad::default());
        let loads = [150_000, 700_000, 0, 500_000, 0, 0, 0].map(|unbound_count| {
            let backlog = Backlog { unbound_count, sink_rate_bit_s: 50e6, ..BACKLOG };
            load = budget.compute_load(LoadLevel(0), backlog, load);
            load.is_staged.then_some(load.backlog_cycles)
        });
        assert_eq!(loads, [None, Some(4), Some(3), Some(3), Some(2), Some(1), None]);
    }
}
