//! Decides how much a radar may send, from the channels on its route and the backlog of the sink.
//!
//! A cold start, a surge and a slow radio are all the same overload. See journal/airtime-budget.md.

use std::time::Duration;

use trackmesh_fusion::SinkLoad;
use trackmesh_types::LoadLevel;

use super::admission::MAX_ORDINARY_COUNT;

/// The share of a higher or a lower measurement that one cycle adopts.
const RISING_GAIN: f64 = 0.3;
const FALLING_GAIN: f64 = 0.1;
/// Spare sources return more slowly, so that the heads can follow their load.
const SPARE_FALLING_GAIN: f64 = 0.03;
/// New tracks are paced on a channel that was busier in the last second.
const MAX_IDLE_SHARE: f64 = 0.75;
/// A channel that was less busy has room for all claims of its radars, and for the sources that remain.
const MAX_FREE_SHARE: f64 = 0.5;
/// A saturated channel also pauses while its radars wait for labels, so its peak fades by this factor a cycle.
const PEAK_FACTOR: f64 = 0.9;
/// The new sources that a neighbourhood sends in a cycle, for each bit/s of its radios.
const SOURCES_PER_BIT_S: f64 = 0.004;
/// A backlog that the radios need this much longer for than the root merge overloads them.
const LONG_BACKLOG_CYCLES: u8 = 5;
/// New sources that take a smaller share of a cycle are no backlog.
const NEGLIGIBLE_CYCLES: f64 = 0.25;
/// Until a radar knows the load of the sink, it assumes the one below for more new tracks than this.
const MAX_INITIAL_COUNT: usize = 100;
const INITIAL_LOAD: SinkLoad =
    SinkLoad { backlog_cycles: 8, merge_cycles: 1, tile_credit: None, arrival_time: None };
/// Deferred rows leave by this time, so that the root merge can test them before the next cycle.
const MAX_DEFERRAL_TIME: Duration = Duration::from_millis(500);

/// Of a row with a base, from a radar.
const ROW_BITS: f64 = 16.0;

/// Returns the airtime of all sources of a radar's `track_count` targets, without headers.
pub fn estimate_airtime_ms(track_count: usize, neighbour_count: usize, rate_bit_s: f64) -> u16 {
    (1e3 * ROW_BITS * estimate_source_count(track_count, neighbour_count) / rate_bit_s) as u16
}

/// About half of the neighbours of a radar see each of its targets too.
fn estimate_source_count(track_count: usize, neighbour_count: usize) -> f64 {
    (track_count * neighbour_count) as f64 / 2.0
}

/// The channel of a radar, as of one list.
#[derive(Clone, Copy)]
pub struct Channel {
    /// Of the busiest channel between the radar and the sink.
    pub busy_share: f64,
    pub rate_bit_s: f64,
    pub neighbour_count: usize,
    /// The last list has left many new tracks waiting.
    pub has_waiting_tracks: bool,
}

impl Channel {
    /// Returns the cycles that all sources of the targets of `unlabelled_count` tracks take.
    fn estimate_cycles(&self, unlabelled_count: usize) -> f64 {
        estimate_source_count(unlabelled_count, self.neighbour_count)
            / (SOURCES_PER_BIT_S * self.rate_bit_s)
    }
}

#[derive(Default)]
pub struct RateControl {
    /// The smoothed busy share of the busiest channel between this radar and the sink.
    busy_share: f64,
    /// The fading maximum of its measurements.
    peak_share: f64,
    /// `None` until the root merge has heard the network.
    sink_load: Option<SinkLoad>,
    is_overloaded_by_bulk: bool,
}

impl RateControl {
    /// Call it once a cycle.
    pub fn record_load(&mut self, busy_share: f64) {
        self.peak_share = busy_share.max(PEAK_FACTOR * self.peak_share);
        let gain = if busy_share > self.busy_share {
            RISING_GAIN
        } else if self.get_level() > LoadLevel::TWO_SOURCES {
            FALLING_GAIN
        } else {
            SPARE_FALLING_GAIN
        };
        self.busy_share += (busy_share - self.busy_share) * gain;
    }

    pub fn set_sink_load(&mut self, load: SinkLoad) {
        self.sink_load = Some(load);
        if load.is_limited_by_airtime() {
            self.busy_share = self.busy_share.max(f64::from(LoadLevel::TWO_SOURCES.0) / 100.0);
        }
    }

    /// Call it for each list, with the number of its tracks that lack a label if they are many. If those
    /// overload the channel, the updates make room for them at once, and until they have their labels.
    pub fn record_list(&mut self, bulk_count: Option<usize>, channel: Channel) {
        self.peak_share = self.peak_share.max(channel.busy_share);
        let is_backlog_long = self.sink_load.is_some_and(|load| {
            load.backlog_cycles >= load.merge_cycles.saturating_add(LONG_BACKLOG_CYCLES)
        });
        // Hellos and replicas can fill a channel for a second, whose new sources take a moment.
        let is_backlog = |count| {
            self.sink_load.is_some_and(|load| load.backlog_cycles > 0)
                || channel.estimate_cycles(count) > NEGLIGIBLE_CYCLES
        };
        self.is_overloaded_by_bulk = bulk_count.is_some_and(|count| {
            self.is_overloaded_by_bulk
                || is_backlog_long
                || (channel.busy_share > MAX_IDLE_SHARE && is_backlog(count))
        });
        if self.is_overloaded_by_bulk {
            self.busy_share = self.busy_share.max(f64::from(LoadLevel::BACKLOG.0) / 100.0);
        }
    }

    fn is_busy(&self, busy_share: f64) -> bool {
        busy_share > MAX_IDLE_SHARE || self.get_level().is_saturated()
    }

    pub fn get_level(&self) -> LoadLevel {
        LoadLevel::from_share(self.busy_share)
    }

    pub fn is_channel_free(&self) -> bool {
        self.peak_share < MAX_FREE_SHARE
    }

    /// Returns whether the measurements refute the level. The estimate of a backlog assumes that all
    /// radars of a target share one channel, and the level falls slowly for the sake of the heads.
    pub fn is_level_outdated(&self) -> bool {
        self.is_channel_free() && self.busy_share > MAX_FREE_SHARE
    }

    /// Returns the load by which the new tracks are paced, or `None` if all may leave in each cycle.
    pub fn get_admission_load(
        &self,
        unlabelled_count: usize,
        channel: Channel,
    ) -> Option<SinkLoad> {
        if self.sink_load.is_none() && unlabelled_count > MAX_INITIAL_COUNT {
            return Some(INITIAL_LOAD);
        }
        let mut load = self.sink_load.unwrap_or_default();
        // A backlog of 1 is that of other radars.
        let has_own_backlog = load.backlog_cycles > 1 || load.tile_credit.is_some();
        let is_busy = self.is_busy(channel.busy_share);
        let cycle_count = channel.estimate_cycles(unlabelled_count);
        // Claims list the rest of a backlog in a tenth of the airtime.
        let has_remainder = channel.has_waiting_tracks && cycle_count > NEGLIGIBLE_CYCLES;
        if is_busy {
            // The root merge states a surge two cycles late.
            load.backlog_cycles =
                load.backlog_cycles.max((cycle_count + 1.0 - NEGLIGIBLE_CYCLES) as u8);
        }
        ((is_busy || has_own_backlog || has_remainder) && unlabelled_count > MAX_ORDINARY_COUNT)
            .then_some(load)
    }

    /// Returns the time in a cycle at which the rows leave that its picture does not wait for.
    pub fn get_deferral_time(&self) -> Duration {
        let arrival_time = self.sink_load.and_then(|load| load.arrival_time);
        arrival_time.unwrap_or(Duration::MAX).min(MAX_DEFERRAL_TIME)
    }

    pub fn knows_sink_load(&self) -> bool {
        self.sink_load.is_some()
    }

    /// Returns whether the network has a backlog of new sources, for which each picture closes late.
    pub fn is_rate_limited(&self) -> bool {
        self.sink_load.is_some_and(|load| load.backlog_cycles > 0)
    }

    pub fn is_channel_busy(&self) -> bool {
        self.is_rate_limited() || self.get_level().get_sync_period() > 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_channel(busy_share: f64) -> Channel {
        Channel { busy_share, rate_bit_s: 1e6, neighbour_count: 20, has_waiting_tracks: false }
    }

    fn find_backlog(control: &RateControl, unlabelled_count: usize, busy_share: f64) -> Option<u8> {
        Some(
            control
                .get_admission_load(unlabelled_count, create_channel(busy_share))?
                .backlog_cycles,
        )
    }

    #[test]
    fn a_busy_channel_limits_the_sources_until_it_has_room() {
        let mut control = RateControl::default();
        let mut record_cycles = |cycle_count, busy_share| {
            (0..cycle_count).for_each(|_| control.record_load(busy_share));
            (control.get_level().get_source_limit(), find_backlog(&control, 50, busy_share))
        };
        assert!(matches!(record_cycles(6, 1.0), (..3.0, Some(_))));
        assert!(matches!(record_cycles(30, 0.1), (50.0.., None)));
    }

    #[test]
    fn a_backlog_at_the_sink_limits_a_radar_with_more_than_a_few_new_tracks() {
        let get_backlog = |(backlog_cycles, unlabelled_count)| {
            let mut control = RateControl::default();
            control.set_sink_load(SinkLoad {
                backlog_cycles,
                merge_cycles: backlog_cycles,
                ..SinkLoad::default()
            });
            find_backlog(&control, unlabelled_count, 0.1)
        };
        assert_eq!([(0, 500), (4, 500), (4, 5)].map(get_backlog), [None, Some(4), None]);
        assert_eq!(find_backlog(&RateControl::default(), 500, 0.1), Some(8), "load unknown");
    }

    #[test]
    fn a_surge_on_a_busy_channel_is_paced_before_the_root_merge_states_it() {
        let mut control = RateControl::default();
        control.set_sink_load(SinkLoad::default());
        assert_eq!([0.3, 0.9].map(|share| find_backlog(&control, 1200, share)), [None, Some(3)]);
    }

    #[test]
    fn a_bulk_of_new_tracks_takes_the_second_source_at_once_only_on_a_busy_channel() {
        let shares = [0.5, 0.8].map(|busy_share| {
            let mut control = RateControl::default();
            control.record_list(Some(500), create_channel(busy_share));
            control.get_level().get_single_source_share()
        });
        assert_eq!(shares, [0.0, 1.0]);
    }

    #[test]
    fn only_a_channel_that_stays_free_refutes_the_level_of_a_backlog() {
        let results = [[0.2, 0.2, 0.2], [0.9, 0.2, 0.2]].map(|shares| {
            let mut control = RateControl::default();
            control.set_sink_load(SinkLoad { backlog_cycles: 5, ..SinkLoad::default() });
            shares.into_iter().for_each(|share| control.record_load(share));
            control.is_level_outdated()
        });
        assert_eq!(results, [true, false]);
    }

    #[test]
    fn a_small_bulk_overloads_a_busy_channel_only_if_the_root_merge_states_a_backlog() {
        let results = [0, 1].map(|backlog_cycles| {
            let mut control = RateControl::default();
            control.set_sink_load(SinkLoad { backlog_cycles, ..SinkLoad::default() });
            control.record_list(Some(50), create_channel(0.8));
            control.get_level().is_overloaded()
        });
        assert_eq!(results, [false, true]);
    }

    #[test]
    fn only_a_backlog_of_the_radios_sheds_the_spare_sources_at_once() {
        let source_limits = [1, 5].map(|merge_cycles| {
            let mut control = RateControl::default();
            control.set_sink_load(SinkLoad {
                backlog_cycles: 5,
                merge_cycles,
                ..SinkLoad::default()
            });
            control.get_level().get_source_limit()
        });
        assert_eq!(source_limits, [2.0, 200.0]);
    }
}
