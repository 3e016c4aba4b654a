//! The position, motion and heading of the platform that carries the sensors, at any recent time.

mod history;
mod manual;

use trackmesh_formats::nmea::Navigation;
use trackmesh_types::{Ecef, GeoPoint, LocalPlane, UnixTime};

pub use self::history::Origin;
use self::{
    history::{History, Limits},
    manual::ManualFix,
};
use crate::{
    clock::{Clock, FixClock},
    config::{ManualPosition, SensorConfig},
};

const POSITION_LIMITS: Limits = Limits { tolerance: 50.0, max_rate: 350.0, max_rate_change: 30.0 };
const VELOCITY_LIMITS: Limits = Limits { tolerance: 2.0, max_rate: 15.0, max_rate_change: 15.0 };
const HEADING_LIMITS: Limits = Limits { tolerance: 4.0, max_rate: 60.0, max_rate_change: 30.0 };
const VARIATION_LIMITS: Limits = Limits { tolerance: 1.0, max_rate: 0.1, max_rate_change: 0.1 };
/// A moving platform needs a variation that is at most this old.
const VARIATION_TIMEOUT_S: f64 = 600.0;
/// A faster change of heading may be a step of the compass. It is extrapolated only if the interval
/// before it had `MIN_TURN_RATE_RATIO` of its rate.
const MAX_TURN_RATE_DEG_S: f64 = 25.0;
const MIN_TURN_RATE_RATIO: f64 = 0.25;
/// The standard deviation of a rate of turn that no two headings have shown.
const TURN_RATE_SIGMA_DEG_S: f64 = 3.0;
/// The error of a receiver's dead reckoning grows with a current of about 1 knot, up to a limit.
const DRIFT_SIGMA_MPS: f64 = 0.5;
const MAX_DRIFT_SIGMA_M: f64 = 1000.0;
/// A faster change of position is not extrapolated.
const MAX_SPEED_MPS: f64 = 150.0;
const MAX_HEADING_EXTRAPOLATION_S: f64 = 2.5;
/// The allowance for the variation of a receiver's latency, before its next fix is overdue.
const FIX_JITTER_S: f64 = 0.3;
/// A manual speed must agree with the measured positions over this many intervals, to this much.
const MOTION_INTERVAL_COUNT: usize = 5;
const MANUAL_SPEED_TOLERANCE_MPS: f64 = 0.5;

pub struct OwnShip {
    fixed_position: Option<GeoPoint>,
    fixed_heading_deg: Option<f64>,
    fix_clock: FixClock,
    /// Measured, in earth-centred coordinates.
    positions_m: History<3>,
    /// The `DatedTime::sigma_s` of the newest of them.
    position_sigma_s: f64,
    /// When the newest of them arrived, which is later than its time by the latency of the receiver.
    position_arrival: UnixTime,
    /// The time of the newest of them that the receiver has not dead-reckoned.
    measurement_time: Option<UnixTime>,
    /// Above mean sea level, of the newest of them.
    altitude_m: Option<f64>,
    velocities_mps: History<2>,
    /// Unwrapped, so that successive values differ by at most 180.
    headings_deg: History<1>,
    variations_deg: History<1>,
    manual_use: ManualPosition,
    manual: ManualFix,
}

/// Returns the east and north components at `position_m` of an earth-centred `rate_mps`.
fn project_rate(position_m: [f64; 3], rate_mps: [f64; 3]) -> [f64; 2] {
    let plane = LocalPlane::new(Ecef(position_m).to_geo_point());
    plane.project(Ecef([0, 1, 2].map(|axis| position_m[axis] + rate_mps[axis])))
}

impl OwnShip {
    pub fn new(config: &SensorConfig) -> Self {
        Self {
            fixed_position: config.get_position(),
            fixed_heading_deg: config.heading_deg,
            fix_clock: FixClock::default(),
            positions_m: History::new(POSITION_LIMITS),
            position_sigma_s: 0.0,
            position_arrival: UnixTime::default(),
            measurement_time: None,
            altitude_m: None,
            velocities_mps: History::new(VELOCITY_LIMITS),
            headings_deg: History::new(HEADING_LIMITS),
            variations_deg: History::new(VARIATION_LIMITS),
            manual_use: config.manual_position,
            manual: ManualFix::default(),
        }
    }

    pub fn add_navigation(
        &mut self,
        clock: &Clock,
        config: &SensorConfig,
        origin: Origin<'_>,
        navigation: &Navigation,
    ) {
        if origin.sender.matches_name(config.heading_sender.as_deref()) {
            self.add_heading(origin, navigation);
        }
        self.add_variation(config, origin, navigation);
        if !origin.sender.matches_name(config.position_sender.as_deref()) {
            return;
        }
        let Some(dated) =
            self.fix_clock.date_fix(clock, config, origin.arrival, origin.sender, navigation)
        else {
            return;
        };
        if navigation.is_manual {
            if self.manual_use != ManualPosition::Never {
                self.manual.add_entry(dated.time, navigation);
            }
            return;
        }
        if let Some(position) = navigation.position
            && self.positions_m.add_value(origin, dated.time, position.to_ecef().0)
        {
            (self.position_sigma_s, self.altitude_m) = (dated.sigma_s, navigation.altitude_m);
            self.position_arrival = origin.arrival;
            if !navigation.is_estimated {
                self.measurement_time = Some(dated.time);
            }
        }
        if let Some(velocity_mps) = navigation.velocity_mps {
            self.velocities_mps.add_value(origin, dated.time, velocity_mps);
        }
        let stated_mps = self.velocities_mps.find_value(dated.time).map(|(velocity, _)| velocity);
        let velocity_mps = navigation
            .velocity_mps
            .or_else(|| navigation.position.and(stated_mps.or_else(|| self.measure_motion_mps())));
        velocity_mps
            .into_iter()
            .for_each(|velocity| self.manual.record_measured_velocity(velocity));
    }

    pub fn record_target_stamp(
        &mut self,
        clock: &Clock,
        config: &SensorConfig,
        now: UnixTime,
        time_of_day_s: Option<f64>,
    ) {
        if let Some(time_of_day_s) = time_of_day_s {
            self.fix_clock.record_target_stamp(clock, config, now, time_of_day_s);
        }
    }

    /// Prefers the variation of the compass in use, and then that of the receiver in use.
    fn add_variation(
        &mut self,
        config: &SensorConfig,
        origin: Origin<'_>,
        navigation: &Navigation,
    ) {
        let is_receiver = navigation.position.is_some();
        let name = if is_receiver { &config.position_sender } else { &config.heading_sender };
        if let Some(variation_deg) = navigation.variation_deg
            && origin.sender.matches_name(name.as_deref())
        {
            let rank = match !is_receiver && self.headings_deg.is_selected(origin.sender) {
                true => 2,
                false => self.positions_m.is_selected(origin.sender).into(),
            };
            let origin = Origin { rank, ..origin };
            self.variations_deg.add_value(origin, origin.arrival, [variation_deg]);
        }
    }

    fn find_variation_deg(&self, now: UnixTime) -> Option<f64> {
        let (time, [variation_deg]) = self.variations_deg.get_newest_sample()?;
        let is_valid =
            self.fixed_position.is_some() || now.seconds_since(time) <= VARIATION_TIMEOUT_S;
        (is_valid && !self.variations_deg.is_ambiguous()).then_some(variation_deg)
    }

    /// Prefers a true heading to a magnetic one, which needs a variation.
    fn add_heading(&mut self, origin: Origin<'_>, navigation: &Navigation) {
        let variation_deg = navigation.variation_deg.or(self.find_variation_deg(origin.arrival));
        let corrected_deg = navigation.magnetic_heading_deg.zip(variation_deg).map(|(a, b)| a + b);
        let Some(heading_deg) = navigation.heading_deg.or(corrected_deg) else { return };
        let [last_deg] =
            self.headings_deg.get_newest_sample().map_or([heading_deg], |sample| sample.1);
        let unwrapped_deg = heading_deg - ((heading_deg - last_deg) / 360.0).round() * 360.0;
        let origin = Origin { rank: navigation.heading_deg.is_some().into(), ..origin };
        self.headings_deg.add_value(origin, origin.arrival, [unwrapped_deg]);
    }

    /// Returns whether a first position or heading is in use that no other has confirmed.
    pub fn awaits_confirmation(&self, now: UnixTime) -> bool {
        (self.fixed_position.is_none() && self.positions_m.awaits_confirmation(now))
            || (self.fixed_heading_deg.is_none() && self.headings_deg.awaits_confirmation(now))
    }

    /// Returns whether such a value has proved wrong since the last call.
    pub fn take_wrong_start(&mut self) -> bool {
        (self.fixed_position.is_none() & self.positions_m.take_wrong_start())
            | (self.fixed_heading_deg.is_none() & self.headings_deg.take_wrong_start())
    }

    /// Returns whether the position or the heading is unknown because two senders disagree.
    pub fn is_ambiguous(&self) -> bool {
        self.positions_m.is_ambiguous()
            || self.headings_deg.is_ambiguous()
            || self.variations_deg.is_ambiguous()
    }

    pub fn find_position(&self, time: UnixTime) -> Option<GeoPoint> {
        let manual = self.manual.find_position(time);
        (self.fixed_position.or(manual.filter(|_| self.manual_use == ManualPosition::Always)))
            .or_else(|| self.find_measured_position(time))
            .or_else(|| manual.filter(|_| !self.is_manual_contradicted(time)))
    }

    /// Interpolates between fixes, or else dead-reckons from the nearest.
    fn find_measured_position(&self, time: UnixTime) -> Option<GeoPoint> {
        let (fix_m, offset_s) = self.positions_m.find_value(time)?;
        let offset_m =
            self.estimate_velocity_mps(time).unwrap_or_default().map(|speed| speed * offset_s);
        Some(LocalPlane::new(Ecef(fix_m).to_geo_point()).unproject(offset_m).to_geo_point())
    }

    fn is_manual_contradicted(&self, time: UnixTime) -> bool {
        self.manual.is_contradicted(time, self.positions_m.get_newest_sample())
    }

    /// Returns the stated velocity at `time`, or else the rate of change of the position.
    fn estimate_velocity_mps(&self, time: UnixTime) -> Option<[f64; 2]> {
        self.find_velocity_mps(time).or_else(|| {
            let [east, north] = project_rate(
                self.positions_m.find_value(time)?.0,
                self.positions_m.compute_rate()?,
            );
            (east.hypot(north) <= MAX_SPEED_MPS).then_some([east, north])
        })
    }

    /// Returns the velocity that the last measured positions show, whatever their noise and steps.
    fn measure_motion_mps(&self) -> Option<[f64; 2]> {
        let rate_mps = self.positions_m.compute_median_rate(MOTION_INTERVAL_COUNT)?;
        Some(project_rate(self.positions_m.get_newest_sample()?.1, rate_mps))
    }

    /// Returns one standard deviation of the own position, east and north, if the fixes may be late.
    pub fn estimate_delay_error_m(&self, time: UnixTime) -> [f64; 2] {
        let velocity_mps = (self.position_sigma_s > 0.0).then(|| self.estimate_velocity_mps(time));
        velocity_mps.flatten().unwrap_or_default().map(|speed| speed * self.position_sigma_s)
    }

    /// Returns the standard deviation that the receiver's dead reckoning adds to each axis.
    pub fn estimate_drift_sigma_m(&self) -> f64 {
        let times = self.positions_m.get_newest_sample().zip(self.measurement_time);
        times.filter(|_| self.fixed_position.is_none()).map_or(0.0, |((newest, _), measured)| {
            (DRIFT_SIGMA_MPS * newest.seconds_since(measured)).clamp(0.0, MAX_DRIFT_SIGMA_M)
        })
    }

    /// Returns the position at `time`, or else the newest one with its own time, however old.
    pub fn find_last_fix(&self, time: UnixTime) -> Option<(UnixTime, GeoPoint)> {
        let measured = self.positions_m.get_newest_sample();
        (self.find_position(time).map(|position| (time, position)))
            .or(measured.map(|(fix_time, fix_m)| (fix_time, Ecef(fix_m).to_geo_point())))
            .or(self.manual.get_last_position())
    }

    /// Returns the newest measured fix with its time, if the position at `time` is dead-reckoned from
    /// it, and no fix has arrived for the last interval between fixes plus `FIX_JITTER_S`.
    pub fn find_overdue_fix(&self, time: UnixTime) -> Option<(UnixTime, GeoPoint)> {
        let (fix_time, fix_m) = self.positions_m.get_newest_sample()?;
        let (_, interval_s) = self.positions_m.list_rates().next()?;
        let is_in_use = self.find_measured_position(time)? == self.find_position(time)?;
        (is_in_use && time.seconds_since(self.position_arrival) > interval_s + FIX_JITTER_S)
            .then(|| (fix_time, Ecef(fix_m).to_geo_point()))
    }

    /// Returns the last altitude that the selected receiver has stated.
    pub fn get_altitude_m(&self) -> Option<f64> {
        self.altitude_m
    }

    /// Returns a stated velocity. A manual one counts unless a measurement contradicts it.
    pub fn find_velocity_mps(&self, time: UnixTime) -> Option<[f64; 2]> {
        let manual_mps = self.manual.find_velocity_mps(time);
        let is_confirmed = |&[east, north]: &[f64; 2]| match self.positions_m.find_value(time) {
            Some(_) => self
                .measure_motion_mps()
                .is_none_or(|[x, y]| (x - east).hypot(y - north) <= MANUAL_SPEED_TOLERANCE_MPS),
            None => !self.is_manual_contradicted(time),
        };
        (self.fixed_position.map(|_| [0.0; 2]))
            .or(manual_mps.filter(|_| self.manual_use == ManualPosition::Always))
            .or_else(|| self.velocities_mps.find_value(time).map(|(velocity, _)| velocity))
            .or_else(|| manual_mps.filter(is_confirmed))
    }

    /// Interpolates between headings, or else continues the current turn. Returns the heading, and
    /// the standard deviation that the extrapolation adds to it.
    pub fn find_heading_deg(&self, time: UnixTime) -> Option<[f64; 2]> {
        if let Some(heading_deg) = self.fixed_heading_deg {
            return Some([heading_deg, 0.0]);
        }
        let ([heading_deg], offset_s) = self.headings_deg.find_value(time)?;
        if offset_s < -MAX_HEADING_EXTRAPOLATION_S {
            return None;
        }
        let mut rates = self.headings_deg.list_rates();
        let Some(([rate_deg_s], interval_s)) = rates.next() else {
            return Some([heading_deg, TURN_RATE_SIGMA_DEG_S * offset_s.abs()]);
        };
        let previous_deg_s = rates.next().map(|([rate_deg_s], _)| rate_deg_s);
        if rate_deg_s.abs() > MAX_TURN_RATE_DEG_S
            && previous_deg_s.is_none_or(|previous| previous / rate_deg_s < MIN_TURN_RATE_RATIO)
        {
            return Some([heading_deg, (rate_deg_s * offset_s).abs()]);
        }
        let span_s = offset_s.min(MAX_HEADING_EXTRAPOLATION_S);
        let acceleration_deg_s2 = previous_deg_s.map_or(0.0, |it| (rate_deg_s - it) / interval_s);
        let sigma_deg = (acceleration_deg_s2 * span_s * (span_s.abs() + interval_s) / 2.0).abs()
            + rate_deg_s.abs() * (offset_s - span_s);
        Some([heading_deg + rate_deg_s * span_s, sigma_deg])
    }
}
