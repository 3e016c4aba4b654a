//! The position, motion and heading of the platform that carries a sensor, at any recent time.

use trackmesh_types::{Ecef, GeoPoint, LocalPlane, UnixTime};

use super::{
    config::SensorConfig,
    history::{History, NAVIGATION_TIMEOUT_S, Origin},
};
use trackmesh_formats::nmea::Navigation;

const POSITION_TOLERANCE_M: f64 = 50.0;
/// The length of the largest ships.
const MAX_ANTENNA_DISTANCE_M: f64 = 400.0;
const VELOCITY_TOLERANCE_MPS: f64 = 2.0;
const HEADING_TOLERANCE_DEG: f64 = 4.0;
/// A faster change of heading or of position is a step, and is not extrapolated.
const MAX_TURN_RATE_DEG_S: f64 = 25.0;
const MAX_SPEED_MPS: f64 = 150.0;
/// Exceeds the speed noise of a receiver at rest.
const MAX_STATIONARY_SPEED_MPS: f64 = 1.0;
/// Slow motion must show over both intervals. The longer one suppresses position noise. The shorter
/// one ends the effect of a position step before `NAVIGATION_TIMEOUT_S` expires a manual speed.
const SLOW_MOTION_INTERVALS_S: [f64; 2] = [2.5, 9.5];
const MAX_HEADING_EXTRAPOLATION_S: f64 = 2.5;

pub struct OwnShip {
    fixed_position: Option<GeoPoint>,
    fixed_heading_deg: Option<f64>,
    /// Earth-centred coordinates.
    positions_m: History<3>,
    /// Excludes manual positions, whose sender can be the selected one of `positions_m`.
    measured_positions_m: History<3>,
    velocities_mps: History<2>,
    /// Unwrapped, so that successive values differ by at most 180.
    headings_deg: History<1>,
    variation_deg: Option<f64>,
    /// The speed at the last measured position or velocity exceeded `MAX_STATIONARY_SPEED_MPS`.
    is_moving: bool,
    /// When a measured position last contradicted a manual one.
    contradiction_time: Option<UnixTime>,
}

impl OwnShip {
    pub fn new(config: &SensorConfig) -> Self {
        Self {
            fixed_position: config.get_position(),
            fixed_heading_deg: config.heading_deg,
            positions_m: History::new(POSITION_TOLERANCE_M),
            measured_positions_m: History::new(POSITION_TOLERANCE_M),
            velocities_mps: History::new(VELOCITY_TOLERANCE_MPS),
            headings_deg: History::new(HEADING_TOLERANCE_DEG),
            variation_deg: None,
            is_moving: false,
            contradiction_time: None,
        }
    }

    /// Adds the position and the velocity of `navigation`, which are valid at `time`.
    /// A manual position does not follow the platform, so it is valid only at rest, and while no
    /// measured position contradicts it.
    pub fn add_fix(&mut self, origin: Origin<'_>, time: UnixTime, navigation: &Navigation) {
        let is_motion = |[east, north]: [f64; 2]| east.hypot(north) > MAX_STATIONARY_SPEED_MPS;
        let states_motion = navigation.velocity_mps.is_some_and(is_motion);
        if navigation.is_manual && self.is_contradicted(time, navigation) {
            self.contradiction_time = Some(time);
            return;
        }
        let is_speed_outdated = || navigation.position.is_none() && self.is_departing(time);
        if navigation.is_manual && (self.is_moving || states_motion || is_speed_outdated()) {
            return;
        }
        if let Some(position) = navigation.position {
            self.positions_m.add_value(origin, time, position.to_ecef().0);
            if !navigation.is_manual {
                self.measured_positions_m.add_value(origin, time, position.to_ecef().0);
            }
        }
        if let Some(velocity_mps) = navigation.velocity_mps {
            self.velocities_mps.add_value(origin, time, velocity_mps);
        }
        // A stated velocity is no news of this sentence, and can be that of a manual position.
        let is_speed_from_position =
            navigation.position.is_some() && self.find_velocity_mps(time).is_none();
        if !navigation.is_manual
            && (navigation.velocity_mps.is_some() || is_speed_from_position)
            && let Some(velocity_mps) = self.estimate_velocity_mps(time)
        {
            // At a departure, `velocity_mps` is still that of the last manual position.
            self.is_moving = states_motion || is_motion(velocity_mps);
        }
    }

    /// Returns whether the position measured at `time` is too far from that of `fix`.
    fn is_contradicted(&self, time: UnixTime, fix: &Navigation) -> bool {
        // Fixes that are too rare for a rate cannot replace `fix`, so they must rule it out.
        let has_rate = self.measured_positions_m.compute_rate().is_some();
        let tolerance_m = if has_rate { POSITION_TOLERANCE_M } else { MAX_ANTENNA_DISTANCE_M };
        let positions = fix.position.zip(self.measured_positions_m.find_value(time));
        positions.is_some_and(|(position, (measured_m, _))| {
            position.to_ecef().distance_m(Ecef(measured_m)) > tolerance_m
        })
    }

    /// Returns whether the measured positions at `time` move, and contradict a manual position.
    fn is_departing(&self, time: UnixTime) -> bool {
        let is_recent = |earlier| time.seconds_since(earlier) <= NAVIGATION_TIMEOUT_S;
        let is_motion = |[x, y, z]: [f64; 3]| x.hypot(y).hypot(z) > VELOCITY_TOLERANCE_MPS;
        let has_slow_motion = |interval_s| {
            let rate_mps = self.measured_positions_m.compute_mean_rate(interval_s);
            rate_mps.is_some_and(|[x, y, z]| x.hypot(y).hypot(z) > MAX_STATIONARY_SPEED_MPS)
        };
        self.contradiction_time.is_some_and(is_recent)
            && (self.measured_positions_m.compute_rate().is_some_and(is_motion)
                || SLOW_MOTION_INTERVALS_S.into_iter().all(has_slow_motion))
    }

    /// Prefers a true heading to a magnetic one, which needs a variation from any sentence.
    pub fn add_heading(&mut self, origin: Origin<'_>, navigation: &Navigation) {
        let corrected_deg =
            navigation.magnetic_heading_deg.zip(self.variation_deg).map(|(a, b)| a + b);
        let Some(heading_deg) = navigation.heading_deg.or(corrected_deg) else { return };
        let [last_deg] = self.headings_deg.get_newest_value().unwrap_or([heading_deg]);
        let unwrapped_deg = heading_deg - ((heading_deg - last_deg) / 360.0).round() * 360.0;
        let origin = Origin { rank: navigation.heading_deg.is_some().into(), ..origin };
        self.headings_deg.add_value(origin, origin.arrival, [unwrapped_deg]);
    }

    pub fn add_variation(&mut self, navigation: &Navigation) {
        self.variation_deg = navigation.variation_deg.or(self.variation_deg);
    }

    /// Returns whether the position or the heading is unknown because two senders disagree.
    pub fn is_ambiguous(&self) -> bool {
        self.positions_m.is_ambiguous() || self.headings_deg.is_ambiguous()
    }

    /// Interpolates between fixes, or else dead-reckons from the nearest.
    pub fn find_position(&self, time: UnixTime) -> Option<GeoPoint> {
        self.fixed_position.or_else(|| {
            let (fix_m, offset_s) = self.positions_m.find_value(time)?;
            let plane = LocalPlane::new(Ecef(fix_m).to_geo_point());
            let velocity_mps = self.estimate_velocity_mps(time);
            let offset_m = velocity_mps.unwrap_or_default().map(|speed| speed * offset_s);
            Some(plane.unproject(offset_m).to_geo_point())
        })
    }

    /// Returns the stated velocity at `time`, or else the rate of change of the position.
    fn estimate_velocity_mps(&self, time: UnixTime) -> Option<[f64; 2]> {
        self.find_velocity_mps(time).or_else(|| {
            let (fix_m, _) = self.positions_m.find_value(time)?;
            let plane = LocalPlane::new(Ecef(fix_m).to_geo_point());
            let rate_mps = self.positions_m.compute_rate()?;
            let [east, north] = plane.project(Ecef([0, 1, 2].map(|i| fix_m[i] + rate_mps[i])));
            (east.hypot(north) <= MAX_SPEED_MPS).then_some([east, north])
        })
    }

    /// Returns the newest position, however old.
    pub fn get_last_position(&self) -> Option<GeoPoint> {
        let newest_m = self.positions_m.get_newest_value();
        self.fixed_position.or_else(|| newest_m.map(|fix_m| Ecef(fix_m).to_geo_point()))
    }

    pub fn find_velocity_mps(&self, time: UnixTime) -> Option<[f64; 2]> {
        let measured_mps = self.velocities_mps.find_value(time).map(|(velocity, _)| velocity);
        self.fixed_position.map(|_| [0.0; 2]).or(measured_mps)
    }

    /// Interpolates between headings, or else continues the current turn.
    pub fn find_heading_deg(&self, time: UnixTime) -> Option<f64> {
        self.fixed_heading_deg.or_else(|| {
            let ([heading_deg], offset_s) = self.headings_deg.find_value(time)?;
            let rate =
                self.headings_deg.compute_rate().filter(|[r]| r.abs() <= MAX_TURN_RATE_DEG_S);
            let [rate_deg_s] = rate.unwrap_or_default();
            (offset_s >= -MAX_HEADING_EXTRAPOLATION_S)
                .then(|| heading_deg + rate_deg_s * offset_s.min(MAX_HEADING_EXTRAPOLATION_S))
        })
    }
}
