//! The state of a transmitter at the start of a cycle, with the errors of its fix.

use std::sync::Arc;

use trackmesh_types::{
    Covariance, Cycle, Domain, Estimate, Fix, GeoPoint, LocalPlane, Track, TrackId,
};

use super::transmitter::Transmitter;
use crate::{
    estimate::{CovarianceExt, split_vector},
    model::motion::{compute_manoeuvre_error, compute_manoeuvre_probability, predict_straight},
};

/// The errors of a fix, per axis. The velocities are of a ship and of an aircraft.
const POSITION_SIGMA_M: f64 = 10.0;
const VELOCITY_SIGMAS_MPS: [f64; 2] = [0.3, 2.0];
const UNKNOWN_VELOCITY_SIGMAS_MPS: [f64; 2] = [5.0, 120.0];
/// AIS states whole seconds, and ADS-B may be dated by its arrival.
const TIME_SIGMA_S: f64 = 0.4;
/// ADS-B states a pressure altitude, which differs from the geometric one by this much and share.
const ALTITUDE_SIGMA_M: f64 = 100.0;
const ALTITUDE_SIGMA_SHARE: f64 = 0.03;
/// The distance between the antenna and the echo, per axis, as a share of the stated length.
const ANTENNA_SIGMA_SHARE: f64 = 0.25;

impl Transmitter {
    /// Returns its state in `plane` at the start of `cycle`.
    pub fn predict_estimate(&self, plane: &LocalPlane, cycle: Cycle) -> Estimate {
        let Fix { domain, position, altitude_m, .. } = self.fix;
        let point = GeoPoint::from(position).to_ecef();
        let (velocity_mps, sigmas_mps) = match self.fix.get_velocity_mps() {
            Some(velocity_mps) => {
                (plane.map_axes_at(point).apply(velocity_mps), VELOCITY_SIGMAS_MPS)
            }
            None => ([0.0; 2], UNKNOWN_VELOCITY_SIGMAS_MPS),
        };
        let antenna_m = ANTENNA_SIGMA_SHARE * self.get_length_m();
        let radar_m = self.radar_observation.map_or(0.0, |radar| radar.accuracy_m.into());
        let variance = POSITION_SIGMA_M.powi(2) + antenna_m.powi(2) + radar_m * radar_m / 2.0;
        let altitude_m = altitude_m.filter(|_| domain == Domain::Air).map(f64::from);
        let altitude_share_m = ALTITUDE_SIGMA_SHARE * altitude_m.unwrap_or(0.0);
        let estimate = Estimate {
            domain,
            position_m: plane.project(point),
            velocity_mps,
            altitude_m,
            position_covariance: (Covariance::default().add_isotropic(variance))
                .add_along(velocity_mps, TIME_SIGMA_S.powi(2)),
            velocity_variance: sigmas_mps[usize::from(domain == Domain::Air)].powi(2),
            altitude_variance: ALTITUDE_SIGMA_M.powi(2) + altitude_share_m.powi(2),
            ..Estimate::default()
        };
        let predicted = predict_straight(&estimate, self.compute_age_s(cycle));
        Estimate { observation_age_s: predicted.observation_age_s.max(0.0), ..predicted }
    }

    /// Returns a track without sources that shows its state at the start of `cycle`.
    pub fn build_track(&self, id: TrackId, cycle: Cycle) -> Track {
        let plane = LocalPlane::new(self.fix.position.into());
        let estimate = self.predict_estimate(&plane, cycle);
        let age_s = estimate.observation_age_s;
        let error = compute_manoeuvre_error(estimate.velocity_mps, age_s).position_covariance;
        // A ship that has reported no way is moored or adrift, and would report if it left.
        let is_moving = split_vector(estimate.velocity_mps).0.powi(2) > estimate.velocity_variance;
        let probability = if is_moving { compute_manoeuvre_probability(age_s) } else { 0.0 };
        let variance = estimate.position_covariance.trace() + probability * error.trace();
        Track {
            id,
            domain: self.fix.domain,
            position: plane.unproject(estimate.position_m).to_geo_point().into(),
            velocity_dm_s: self.fix.velocity_dm_s.unwrap_or_default(),
            velocity_remainder: [0; 2],
            altitude_m: estimate.altitude_m.map(|altitude_m| altitude_m as i32),
            accuracy_m: variance.sqrt().round() as u32,
            age_cycles: match self.radar_observation {
                Some(radar) => cycle.cycles_since(radar.fresh_cycle) as u32,
                None => (age_s - self.fix.compute_coasting_age_s()).ceil() as u32,
            },
            observation_age_s: match self.is_time_known {
                true => age_s.round() as u32,
                false => Track::UNKNOWN_AGE_S,
            },
            sources: Arc::default(),
            origin: None,
            possibly: Box::default(),
            identity: None,
        }
    }
}
