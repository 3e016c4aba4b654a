//! Learns how hard a radar's targets turn, so that the predictions of a slow scan allow for it.

use rustc_hash::FxHashMap;
use trackmesh_types::{Domain, LocalTrack, TrackList, TrackNumber, UnixTime};

use crate::{
    CovarianceExt,
    estimate::{TURN_RATE_SIGMA_RAD_S, compute_turn_error, dot, split_vector},
};

/// The hardest turn that has been seen counts as this many sigmas, as a standard-rate turn does.
const HARDEST_TURN_SIGMA_COUNT: f64 = 2.1;
const MAX_TURN_RATE_RAD_S: f64 = 0.5;
/// For each list. A turn is half forgotten after about ten minutes.
const DECAY_FACTOR: f64 = 0.999;
/// A change of course up to this many sigmas of two velocities may be noise.
const NOISE_SIGMA_COUNT: f64 = 5.0;

#[derive(Debug, Default)]
pub struct TurnMonitor {
    /// The time and velocity of each track in the last list.
    updates: FxHashMap<TrackNumber, (UnixTime, [f64; 2])>,
    /// The rate of the hardest recent turn on the surface and in the air.
    turn_rates_rad_s: [f64; 2],
}

impl TurnMonitor {
    /// Learns from `list`, and widens the errors of its tracks by what turns harder than the usual
    /// ones may have done since their updates. A list that needs no prediction costs one pass.
    pub fn widen_list(&mut self, list: &mut TrackList) {
        if list.tracks.iter().all(|track| track.time == list.time) {
            return;
        }
        self.turn_rates_rad_s = self.turn_rates_rad_s.map(|rate| rate * DECAY_FACTOR);
        list.tracks.iter().for_each(|track| self.observe_track(track));
        self.updates.clear();
        for track in &mut list.tracks {
            self.updates.insert(track.number, (track.time, track.velocity_mps));
            let sigma_rad_s =
                self.turn_rates_rad_s[to_index(track.domain)] / HARDEST_TURN_SIGMA_COUNT;
            let excess_variance = sigma_rad_s.powi(2) - TURN_RATE_SIGMA_RAD_S.powi(2);
            if excess_variance > 0.0 {
                let seconds = list.time.seconds_since(track.time);
                let (covariance, velocity_variance) =
                    compute_turn_error(track.velocity_mps, excess_variance.sqrt(), seconds);
                track.position_covariance = track.position_covariance.add(covariance);
                track.velocity_sigma_mps =
                    (track.velocity_sigma_mps.powi(2) + velocity_variance).sqrt();
            }
        }
    }

    fn observe_track(&mut self, track: &LocalTrack) {
        let Some(&(time, velocity_mps)) = self.updates.get(&track.number) else { return };
        let seconds = track.time.seconds_since(time);
        if seconds <= 0.0 {
            return;
        }
        let [(old_speed, old_course), (speed, course)] =
            [velocity_mps, track.velocity_mps].map(split_vector);
        let sigma_rad = std::f64::consts::SQRT_2 * track.velocity_sigma_mps / speed.min(old_speed);
        let turn_rad =
            libm::acos(dot(old_course, course).clamp(-1.0, 1.0)) - NOISE_SIGMA_COUNT * sigma_rad;
        // `max` ignores a rate that is not a number.
        let hardest = &mut self.turn_rates_rad_s[to_index(track.domain)];
        *hardest = hardest.max(turn_rad / seconds).min(MAX_TURN_RATE_RAD_S);
    }
}

fn to_index(domain: Domain) -> usize {
    usize::from(domain == Domain::Air)
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{Covariance, GeoPoint};

    use super::*;

    /// Returns the velocity sigma of a track that was updated 3 s ago, after two scans 4 s apart.
    fn widen_after_turn(turn_rate_deg_s: f64) -> f64 {
        let mut monitor = TurnMonitor::default();
        let sigmas = [0.0, 4.0].map(|seconds: f64| {
            let (sin, cos) = libm::sincos((turn_rate_deg_s * seconds).to_radians());
            let track = LocalTrack {
                number: 1,
                time: UnixTime(0).add_seconds(seconds),
                domain: Domain::Air,
                position: GeoPoint::default(),
                velocity_mps: [300.0 * sin, 300.0 * cos],
                altitude_m: None,
                position_covariance: Covariance::default(),
                velocity_sigma_mps: 1.0,
                altitude_sigma_m: 60.0,
            };
            let (time, sensor_position) = (track.time.add_seconds(3.0), track.position);
            let mut list = TrackList {
                time,
                sensor_position,
                sensor_range_m: 1e4,
                profile: Default::default(),
                tracks: vec![track],
            };
            monitor.widen_list(&mut list);
            list.tracks[0].velocity_sigma_mps
        });
        sigmas[1]
    }

    #[test]
    fn only_a_hard_turn_widens_the_errors() {
        assert_eq!(widen_after_turn(3.0), 1.0);
        // The velocity changes by 140 m/s in 3 s.
        assert!((50.0..70.0).contains(&widen_after_turn(9.0)));
    }
}
