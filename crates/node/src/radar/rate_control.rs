//! Decides how much a radar may send, from its measured channel and the load of the sink.
//!
//! A cold start, a surge and a slow radio are all the same overload. See journal/rate-control.md.

use serde::{Deserialize, Serialize};
use trackmesh_types::{ChannelLoad, LoadLevel};

/// The share of a higher or a lower measurement that one cycle adopts. A level falls slowly, so
/// that the heads can follow the load that returns.
const RISING_GAIN: f64 = 0.3;
const FALLING_GAIN: f64 = 0.1;
/// A channel that was busier in the last second has no room for secondary sources.
const CONGESTED_SHARE: f32 = 0.95;
/// So few new tracks fit in the frames that a radar sends anyway.
const MAX_UNLIMITED_COUNT: usize = 10;
/// Until a radar knows the load of the sink, more new tracks than this take the period below.
const MAX_INITIAL_COUNT: usize = 100;
const INITIAL_PERIOD: u64 = 4;

/// What the root merge tells every radar.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SinkLoad {
    /// Of the busiest part of the network.
    pub level: LoadLevel,
    /// The cycles that the root tier needs to take in the unbound sources, or 0 if one is enough.
    pub backlog_cycles: u8,
    /// The nearest radars of each target are to introduce it first.
    pub is_staged: bool,
}

#[derive(Default)]
pub struct RateControl {
    /// The smoothed busy shares of this radio, and of the busiest among it and its neighbours.
    own_share: f64,
    channel_share: f64,
    pub is_congested: bool,
    /// `None` until the root merge has heard the network.
    pub sink_load: Option<SinkLoad>,
}

impl RateControl {
    /// Call it once a cycle.
    pub fn record_load(&mut self, channel: ChannelLoad, own_share: f64) {
        smooth_share(&mut self.own_share, own_share);
        smooth_share(&mut self.channel_share, channel.busy_share.into());
        self.is_congested = channel.busy_share > CONGESTED_SHARE;
    }

    /// Returns the level that limits the radar's reports. It leaves out the neighbours, because
    /// fewer sources do not relieve a radio that is busy with the reports of heads.
    pub fn get_own_level(&self) -> LoadLevel {
        LoadLevel::from_share(self.own_share)
    }

    pub fn get_channel_level(&self) -> LoadLevel {
        LoadLevel::from_share(self.channel_share)
    }

    /// Returns the level that limits the traffic to and from the sink.
    pub fn get_sink_level(&self) -> LoadLevel {
        self.get_channel_level().max(self.sink_load.unwrap_or_default().level)
    }

    /// Returns the cycles over which the new tracks are to be spread.
    ///
    /// `None` sets no limit. On a saturated channel, even a period of 1 delays the repeats.
    pub fn get_admission_period(&self, unlabelled_count: usize) -> Option<u64> {
        if self.sink_load.is_none() && unlabelled_count > MAX_INITIAL_COUNT {
            return Some(INITIAL_PERIOD);
        }
        let is_limited = self.is_rate_limited() || self.get_channel_level().is_saturated();
        (is_limited && unlabelled_count > MAX_UNLIMITED_COUNT)
            .then(|| self.sink_load.unwrap_or_default().backlog_cycles.max(1).into())
    }

    /// Returns whether new tracks take turns.
    pub fn is_rate_limited(&self) -> bool {
        self.sink_load.is_some_and(|load| load.backlog_cycles > 0)
    }

    pub fn is_staged(&self) -> bool {
        self.sink_load.is_some_and(|load| load.is_staged)
    }

    pub fn is_channel_busy(&self) -> bool {
        self.is_rate_limited() || self.get_sink_level().get_sync_period() > 1
    }
}

fn smooth_share(share: &mut f64, measured: f64) {
    *share += (measured - *share) * if measured > *share { RISING_GAIN } else { FALLING_GAIN };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_channel_limits_the_sources_until_it_has_room() {
        let mut control = RateControl::default();
        let mut record_cycles = |cycle_count, busy_share: f32| {
            let channel = ChannelLoad { busy_share, queue_delay_ms: 0 };
            (0..cycle_count).for_each(|_| control.record_load(channel, busy_share.into()));
            (control.get_own_level().get_source_limit(), control.get_admission_period(50))
        };
        assert!(matches!(record_cycles(6, 1.0), (..3.0, Some(1))));
        assert!(matches!(record_cycles(30, 0.1), (50.0.., None)));
    }

    #[test]
    fn a_backlog_at_the_sink_limits_a_radar_with_more_than_a_few_new_tracks() {
        let get_period = |(backlog_cycles, unlabelled_count)| {
            let sink_load = Some(SinkLoad { backlog_cycles, ..SinkLoad::default() });
            RateControl { sink_load, ..RateControl::default() }
                .get_admission_period(unlabelled_count)
        };
        let periods = [(0, 500), (4, 500), (4, 5)].map(get_period);
        assert_eq!(periods, [None, Some(4), None]);
        assert_eq!(RateControl::default().get_admission_period(500), Some(4), "load unknown");
    }
}
