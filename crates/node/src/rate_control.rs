//! Decides how much a radar may send, from its measured channel and the load of the sink.
//!
//! A cold start, a surge and a slow radio are all the same overload. See journal/rate-control.md.

use serde::{Deserialize, Serialize};
use trackmesh_types::{ChannelLoad, LoadLevel};

/// The share of a higher or a lower measurement that one cycle adopts. A level falls slowly, so
/// that the heads can follow the load that returns.
const RISING_GAIN: f64 = 0.3;
const FALLING_GAIN: f64 = 0.1;
/// A channel is saturated above both of these.
const SATURATED_SHARE: f32 = 0.9;
const SATURATED_DELAY_MS: u32 = 400;
/// The new sources that the root tier takes in each cycle, for each bit/s of its radios.
const SOURCES_PER_BIT_S: f64 = 0.0058;
/// New tracks wait for at most 2 to this power cycles.
const MAX_EXPONENT: u8 = 4;
/// So few new tracks fit in the frames that a radar sends anyway.
const MAX_UNLIMITED_COUNT: usize = 10;
/// Until a radar knows the load of the sink, more new tracks than this assume the backlog below.
const MAX_INITIAL_COUNT: usize = 100;
const INITIAL_EXPONENT: u8 = 2;

/// What the root merge tells every radar.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SinkLoad {
    /// Of the busiest part of the network.
    level: LoadLevel,
    /// The root tier needs 2 to this power cycles to take in the sources that are unbound.
    backlog_exponent: u8,
}

impl SinkLoad {
    pub fn new(level: LoadLevel, unbound_count: usize, sink_rate_bit_s: f64) -> Self {
        let cycle_count = unbound_count as f64 / (SOURCES_PER_BIT_S * sink_rate_bit_s);
        Self { level, backlog_exponent: libm::log2(cycle_count).ceil() as u8 }
    }

    pub fn has_backlog(self) -> bool {
        self.backlog_exponent > 0
    }
}

#[derive(Default)]
pub struct RateControl {
    /// The smoothed busy shares of this radio, and of the busiest among it and its neighbours.
    own_share: f64,
    channel_share: f64,
    /// Rises in each cycle that saturates the channel, and falls in each other.
    saturation_exponent: u8,
    /// `None` until the root merge has heard the network.
    pub sink_load: Option<SinkLoad>,
}

impl RateControl {
    /// Call it once a cycle.
    pub fn record_load(&mut self, channel: ChannelLoad, own_share: f64) {
        smooth_share(&mut self.own_share, own_share);
        smooth_share(&mut self.channel_share, channel.busy_share.into());
        if channel.busy_share > SATURATED_SHARE && channel.queue_delay_ms > SATURATED_DELAY_MS {
            self.saturation_exponent = (self.get_admission_exponent() + 1).min(MAX_EXPONENT);
        } else {
            self.saturation_exponent = self.saturation_exponent.saturating_sub(1);
        }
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

    /// Returns the cycles in which each new track has one turn. It is a power of two, so a turn
    /// at one radar is also a turn at each radar with a shorter period.
    pub fn get_admission_period(&self, unlabelled_count: usize) -> u64 {
        if unlabelled_count <= MAX_UNLIMITED_COUNT {
            return 1;
        }
        if self.sink_load.is_none() && unlabelled_count > MAX_INITIAL_COUNT {
            return 1 << self.get_admission_exponent().max(INITIAL_EXPONENT);
        }
        1 << self.get_admission_exponent()
    }

    /// Returns whether new tracks take turns.
    pub fn is_rate_limited(&self) -> bool {
        self.get_admission_exponent() > 0
    }

    pub fn is_channel_busy(&self) -> bool {
        self.is_rate_limited() || self.get_sink_level().get_sync_period() > 1
    }

    fn get_admission_exponent(&self) -> u8 {
        let backlog_exponent = self.sink_load.unwrap_or_default().backlog_exponent;
        self.saturation_exponent.max(backlog_exponent).min(MAX_EXPONENT)
    }
}

fn smooth_share(share: &mut f64, measured: f64) {
    *share += (measured - *share) * if measured > *share { RISING_GAIN } else { FALLING_GAIN };
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_cycle(control: &mut RateControl, busy_share: f32, queue_delay_ms: u32) -> u64 {
        control.record_load(ChannelLoad { busy_share, queue_delay_ms }, busy_share.into());
        control.get_admission_period(50)
    }

    #[test]
    fn saturation_doubles_the_admission_period_and_room_halves_it() {
        let mut control = RateControl::default();
        assert_eq!([0; 5].map(|_| record_cycle(&mut control, 1.0, 900)), [2, 4, 8, 16, 16]);
        assert_eq!(record_cycle(&mut control, 0.85, 100), 8);
        assert!(control.get_own_level().get_source_limit() < 3.0);
        (0..30).for_each(|_| _ = record_cycle(&mut control, 0.1, 5));
        assert!(!control.is_channel_busy() && control.get_own_level().get_source_limit() > 50.0);
    }

    #[test]
    fn a_backlog_at_the_sink_limits_a_radar_on_an_idle_channel() {
        let get_period = |unbound_count| {
            let sink_load = Some(SinkLoad::new(LoadLevel(0), unbound_count, 1e6));
            RateControl { sink_load, ..RateControl::default() }.get_admission_period(500)
        };
        assert_eq!([0, 5000, 6000, 20_000, 1 << 30].map(get_period), [1, 1, 2, 4, 16]);
        assert_eq!(RateControl::default().get_admission_period(500), 4, "the load is unknown");
    }
}
