//! Dates the single updates of a sensor, whose time stamps have no date.

use trackmesh_types::UnixTime;

use super::lag::{Clock, DatedTime, MAX_DELAY_S, MAX_LEAD_S, Stamp, TimeBase};
use crate::{config::SensorConfig, profile::MAX_LATENCY_S};

/// The wall clock agrees with the network time if they differ by at most this.
const MAX_CLOCK_ERROR_S: f64 = 0.1;

/// The clock of one sensor.
#[derive(Default)]
pub struct TargetClock {
    /// The `Clock::error_s` when a time stamp was last plausible on the wall clock.
    accepted_error_s: Option<f64>,
    /// The last state may have been later than `MAX_LATENCY_S`, which no `DatedTime` allows for.
    pub is_in_doubt: bool,
}

/// Returns the time that is `lag_s` before `now`, or the lag if it is implausible for a sensor.
pub(super) fn apply_lag(config: &SensorConfig, now: UnixTime, lag_s: f64) -> Result<UnixTime, f64> {
    if lag_s.abs() > config.compute_track_timeout_s() + config.latency_s {
        return Err(lag_s);
    }
    Ok(if lag_s < -MAX_LEAD_S { now } else { now.add_seconds(-lag_s) })
}

impl TargetClock {
    /// Returns the time of a state that arrives `now`, or its lag if that is implausible.
    /// `max_delay_s` is that of its `Chunk`.
    pub fn date_state(
        &mut self,
        clock: &Clock,
        config: &SensorConfig,
        now: UnixTime,
        time_of_day_s: Option<f64>,
        max_delay_s: f64,
    ) -> Result<DatedTime, f64> {
        self.is_in_doubt = false;
        let Some(stamp) = time_of_day_s.filter(|_| config.clock != TimeBase::Arrival) else {
            return Ok(DatedTime::with_alternative(now, -max_delay_s));
        };
        let stamp = Stamp::TimeOfDay(stamp);
        if config.clock != TimeBase::Unknown {
            return apply_lag(config, now, clock.measure_lag_s(now, stamp, config.clock))
                .map(Into::into);
        }
        let [wall_lag_s, network_lag_s] =
            [TimeBase::Node, TimeBase::Utc].map(|base| clock.measure_lag_s(now, stamp, base));
        let [wall_mismatch_s, network_mismatch_s] =
            [wall_lag_s, network_lag_s].map(|lag_s| (lag_s - config.latency_s).abs());
        let is_lead_explained = wall_lag_s < -MAX_CLOCK_ERROR_S && clock.error_s < 0.0;
        let fits_network_time = clock.error_s.abs() > MAX_CLOCK_ERROR_S
            && (network_mismatch_s < wall_mismatch_s || is_lead_explained);
        let network_time = apply_lag(config, now, network_lag_s).ok().filter(|_| fits_network_time);
        match apply_lag(config, now, wall_lag_s) {
            // A sender on either clock gives this input, so both times must lie within the error.
            Ok(time) => {
                self.accepted_error_s = Some(clock.error_s);
                let offset_s = network_time.map_or(0.0, |other| other.seconds_since(time));
                Ok(DatedTime::with_alternative(time, offset_s))
            }
            Err(lag_s) => {
                // The data of a sender that has shown the wall clock is late, not on another clock.
                let shares_wall_clock = self
                    .accepted_error_s
                    .is_some_and(|accepted_s| (accepted_s - clock.error_s).abs() <= MAX_LEAD_S);
                let time =
                    network_time.filter(|_| !(shares_wall_clock && lag_s > 0.0)).ok_or(lag_s)?;
                // A sender on the wall clock with a latency that it has not declared gives it too.
                let may_be_late = (0.0..=MAX_LATENCY_S).contains(&lag_s);
                self.is_in_doubt = !may_be_late && (0.0..=MAX_DELAY_S).contains(&lag_s);
                Ok(DatedTime::with_alternative(
                    time,
                    if may_be_late { -clock.error_s } else { 0.0 },
                ))
            }
        }
    }
}
