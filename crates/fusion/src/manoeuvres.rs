//! What a radar learns from successive updates of its own tracks: which of them manoeuvre, how far
//! its tracker trails them, and whether its velocities are those of slant plots.

use rustc_hash::FxHashMap;
use trackmesh_types::{Domain, LocalPlane, LocalTrack, TrackList, TrackNumber};

use crate::{
    estimate::{CovarianceExt, add_scaled, dot, split_vector, subtract, turn_clockwise},
    model::{domain::assume_domain, motion::compute_max_acceleration_mps2},
    prefetch::prefetch_value,
};

/// A change of velocity up to this many of its sigmas may be noise.
const NOISE_SIGMA_COUNT: f64 = 3.5;
/// Time stamps that are closer than this share of a scan come from a step of the clock, or from a
/// repeated report, and would make noise an acceleration.
const MIN_STEP_SHARE: f64 = 0.5;
/// How much of an acceleration remains after an update without one.
const ACCELERATION_DECAY_FACTOR: f64 = 0.4;
/// A track is steady while its velocity changes by less than this from one update to the next.
const STEADY_CHANGE_MPS: f64 = 0.15;
/// The weight of a lag of `PRIOR_LAG_S`, in (m/s²)², and how much of the evidence each list keeps.
const PRIOR_LAG_WEIGHT: f64 = 30.0;
const PRIOR_LAG_S: f64 = 1.0;
const LAG_DECAY_FACTOR: f64 = 0.998;
const MAX_LAG_S: f64 = 10.0;
/// A displacement that no lag explains within this many sigmas is a jump.
const JUMP_SIGMA_COUNT: f64 = 5.0;
const MIN_JUMP_COUNT: usize = 2;
/// A tracker recovers from a wrong plot with at most this time constant, after this factor for noise.
/// A track that stays displaced has passed to another target.
const MAX_RECOVERY_S: f64 = 10.0;
const JUMP_TOLERANCE_FACTOR: f64 = 1.3;
/// Slant plots outrun their velocities if their self-normalized lead exceeds this.
const GROUND_VELOCITY_SIGMA_COUNT: f64 = 3.0;
/// The limit of one such lead, as a share of the displacement.
const MAX_PLOT_LEAD: f64 = 0.2;

#[derive(Clone, Copy, Debug)]
struct TrackMotion {
    last_update: LocalTrack,
    acceleration_mps2: f64,
    /// That of the last update if it stood out from the noise, and otherwise zero.
    last_acceleration_mps2: [f64; 2],
    /// The same, if the update before it had a like one.
    sustained_acceleration_mps2: [f64; 2],
    /// The smoothed change of velocity in an update. `None` until the second update.
    velocity_change_mps: Option<f64>,
    jump_m: [f64; 2],
    /// The longest that `jump_m` can be while the tracker recovers.
    max_jump_m: f64,
    is_listed: bool,
}

/// How one track has moved lately.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Manoeuvre {
    /// The largest of the last updates, with a decay.
    pub acceleration_mps2: f64,
    /// Zero unless two successive updates have shown it.
    pub sustained_acceleration_mps2: [f64; 2],
    pub is_steady: bool,
    /// What remains of a displacement that its velocity does not explain.
    pub jump_m: [f64; 2],
}

#[derive(Debug, Default)]
pub struct ManoeuvreMonitor {
    tracks: FxHashMap<TrackNumber, TrackMotion>,
    /// The sums of the regression that gives the lag.
    lag_numerator: f64,
    lag_denominator: f64,
    /// The sums of how far slant plots have led their velocities across the line of sight, and of
    /// the squares.
    plot_lead_sums: [f64; 2],
}

/// The change of a track from one update to the next.
struct Step {
    seconds: f64,
    change_mps: [f64; 2],
    mean_velocity_mps: [f64; 2],
    /// The displacement less that of `mean_velocity_mps`.
    lead_m: [f64; 2],
    /// The change of velocity stands out from the noise.
    is_manoeuvre: bool,
    is_jump: bool,
    /// A real target can change its velocity by this much.
    is_possible: bool,
}

/// The last interval between two updates, and its factor. Most tracks of a list share them.
#[derive(Default)]
struct RecoveryCache(Option<(f64, f64)>);

impl RecoveryCache {
    /// Returns the share of a jump that can remain after `seconds`.
    fn compute_factor(&mut self, seconds: f64) -> f64 {
        self.0.take_if(|(cached_seconds, _)| *cached_seconds != seconds);
        self.0.get_or_insert_with(|| (seconds, libm::exp(-seconds / MAX_RECOVERY_S))).1
    }
}

impl ManoeuvreMonitor {
    /// `log_velocity_scale` is that of the radar's `BiasEstimate`.
    pub fn observe_list(&mut self, list: &TrackList, log_velocity_scale: f32) {
        self.lag_numerator *= LAG_DECAY_FACTOR;
        self.lag_denominator *= LAG_DECAY_FACTOR;
        let (plane, has_slant_velocities) =
            (LocalPlane::new(list.sensor_position), self.has_slant_velocities());
        self.plot_lead_sums = self.plot_lead_sums.map(|sum| sum * LAG_DECAY_FACTOR);
        let noise_factor = NOISE_SIGMA_COUNT * libm::exp(log_velocity_scale.into());
        list.tracks
            .iter()
            .filter_map(|track| self.tracks.get(&track.number))
            .for_each(prefetch_value);
        let min_step_s = MIN_STEP_SHARE * list.profile.scan_period_s;
        let mut recovery = RecoveryCache::default();
        // Each with whether its displacement follows its velocity.
        let mut manoeuvres = Vec::new();
        for track in &list.tracks {
            let create_motion = || TrackMotion {
                last_update: *track,
                acceleration_mps2: 0.0,
                last_acceleration_mps2: [0.0; 2],
                sustained_acceleration_mps2: [0.0; 2],
                velocity_change_mps: None,
                jump_m: [0.0; 2],
                max_jump_m: 0.0,
                is_listed: true,
            };
            let motion = self.tracks.entry(track.number).or_insert_with(create_motion);
            if motion.last_update.generation != track.generation {
                *motion = create_motion();
            }
            motion.is_listed = true;
            let is_slant_plot = track.altitude_m.is_none()
                && assume_domain(track.domain, track.velocity_mps) == Domain::Air;
            let Some(step) =
                motion.add_update(track, noise_factor, min_step_s, is_slant_plot, &mut recovery)
            else {
                continue;
            };
            if is_slant_plot {
                self.add_plot_lead(&step, plane.project(track.position.to_ecef()));
            }
            if step.is_manoeuvre {
                manoeuvres.push((step, has_slant_velocities || !is_slant_plot));
            }
        }
        self.tracks.retain(|_, motion| std::mem::take(&mut motion.is_listed));
        let jump_count = manoeuvres.iter().filter(|(step, _)| step.is_jump).count();
        if jump_count >= MIN_JUMP_COUNT.max(manoeuvres.len() / 3) {
            // The heading of the sensor has changed, and not the courses of the targets.
            self.tracks.values_mut().for_each(|motion| motion.acceleration_mps2 = 0.0);
            return;
        }
        for (step, _) in manoeuvres.iter().filter(|(_, follows_velocity)| *follows_velocity) {
            self.add_lag(step);
        }
    }

    /// Returns how long the velocities of the tracker trail the true ones.
    pub fn get_tracker_lag_s(&self) -> f64 {
        let numerator = self.lag_numerator + PRIOR_LAG_WEIGHT * PRIOR_LAG_S;
        (numerator / (self.lag_denominator + PRIOR_LAG_WEIGHT)).clamp(0.0, MAX_LAG_S)
    }

    /// Returns whether the velocities of air tracks without an altitude are those of their plots.
    ///
    /// A plot is farther from the radar than its aircraft, so it outruns a ground velocity.
    pub fn has_slant_velocities(&self) -> bool {
        let [sum, square_sum] = self.plot_lead_sums;
        sum < GROUND_VELOCITY_SIGMA_COUNT * square_sum.sqrt()
    }

    pub(crate) fn describe_track(&self, number: TrackNumber) -> Manoeuvre {
        self.tracks.get(&number).map_or(Manoeuvre::default(), |motion| Manoeuvre {
            acceleration_mps2: motion.acceleration_mps2,
            sustained_acceleration_mps2: motion.sustained_acceleration_mps2,
            is_steady: motion.velocity_change_mps.is_some_and(|mps| mps < STEADY_CHANGE_MPS),
            jump_m: motion.jump_m,
        })
    }

    /// The displacement shows the true velocity, which leads the reported one by lag × acceleration.
    fn add_lag(&mut self, step: &Step) {
        let squared_change = dot(step.change_mps, step.change_mps);
        let lag_s = dot(step.lead_m, step.change_mps) / squared_change;
        if step.is_possible && lag_s.abs() < 3.0 * MAX_LAG_S {
            let weight = squared_change / step.seconds.powi(2);
            self.lag_numerator += weight * lag_s;
            self.lag_denominator += weight;
        }
    }

    fn add_plot_lead(&mut self, step: &Step, position_m: [f64; 2]) {
        let across = turn_clockwise(split_vector(position_m).1);
        let across_m = dot(step.mean_velocity_mps, across) * step.seconds;
        // The limit keeps a few large leads, as of an aircraft overhead, from hiding the others.
        let lead = (dot(step.lead_m, across) / across_m).clamp(-MAX_PLOT_LEAD, MAX_PLOT_LEAD);
        if lead.is_finite() {
            self.plot_lead_sums = add_scaled(self.plot_lead_sums, 1.0, [lead, lead * lead]);
        }
    }
}

impl TrackMotion {
    /// Adds `lead_m` to the last jump while that recovers. Otherwise it is a new one, if `can_be_jump`.
    fn update_jump(&mut self, lead_m: [f64; 2], recovery_factor: f64, can_be_jump: bool) {
        self.jump_m = add_scaled(self.jump_m, 1.0, lead_m);
        self.max_jump_m *= recovery_factor;
        if split_vector(self.jump_m).0 > self.max_jump_m {
            self.jump_m = if can_be_jump { lead_m } else { [0.0; 2] };
            self.max_jump_m = JUMP_TOLERANCE_FACTOR * split_vector(self.jump_m).0;
        }
    }

    /// Returns the step to `track` if that is a new update, and a manoeuvre or a slant plot.
    fn add_update(
        &mut self,
        track: &LocalTrack,
        noise_factor: f64,
        min_step_s: f64,
        is_slant_plot: bool,
        recovery: &mut RecoveryCache,
    ) -> Option<Step> {
        let seconds = Some(track.time.seconds_since(self.last_update.time)).filter(|&s| s > 0.0)?;
        let last = std::mem::replace(&mut self.last_update, *track);
        let seconds = seconds.max(min_step_s);
        let change_mps = subtract(track.velocity_mps, last.velocity_mps);
        let squared_change = Some(dot(change_mps, change_mps)).filter(|value| *value < 1e8)?;
        let smoothed_mps = self.velocity_change_mps.get_or_insert(squared_change.sqrt());
        *smoothed_mps += 0.5 * (squared_change.sqrt() - *smoothed_mps);
        let excess = squared_change - (noise_factor * track.velocity_sigma_mps).powi(2);
        let acceleration_mps2 = if excess > 0.0 { squared_change.sqrt() / seconds } else { 0.0 };
        self.acceleration_mps2 =
            acceleration_mps2.max(ACCELERATION_DECAY_FACTOR * self.acceleration_mps2);
        let last_mps2 = change_mps.map(|mps| if excess > 0.0 { mps / seconds } else { 0.0 });
        let earlier_mps2 = std::mem::replace(&mut self.last_acceleration_mps2, last_mps2);
        let is_sustained = dot(last_mps2, earlier_mps2) > 0.0;
        self.sustained_acceleration_mps2 = if is_sustained { last_mps2 } else { [0.0; 2] };
        let displacement_m = LocalPlane::new(last.position).project(track.position.to_ecef());
        let mean_velocity_mps = add_scaled(last.velocity_mps, 0.5, change_mps);
        let lead_m = add_scaled(displacement_m, -seconds, mean_velocity_mps);
        // A slant plot outruns its velocity, and a jump with a new velocity is to another target.
        self.update_jump(lead_m, recovery.compute_factor(seconds), !is_slant_plot && excess <= 0.0);
        (excess > 0.0 || is_slant_plot).then(|| {
            let sigma_m = track.position_covariance.add(last.position_covariance).trace().sqrt();
            let max_lead_m = MAX_LAG_S * squared_change.sqrt() + JUMP_SIGMA_COUNT * sigma_m;
            let is_jump = dot(lead_m, lead_m) > max_lead_m * max_lead_m;
            let speed_mps =
                split_vector(last.velocity_mps).0.min(split_vector(track.velocity_mps).0);
            Step {
                seconds,
                change_mps,
                mean_velocity_mps,
                lead_m,
                is_manoeuvre: excess > 0.0,
                is_jump,
                is_possible: acceleration_mps2
                    <= compute_max_acceleration_mps2(track.domain, speed_mps),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{Covariance, GeoPoint, UnixTime};

    use super::*;

    /// Returns a list with one aircraft.
    fn create_list(
        seconds: f64,
        position: GeoPoint,
        velocity_mps: [f64; 2],
        altitude_m: Option<f64>,
    ) -> TrackList {
        let track = LocalTrack {
            number: 1,
            generation: 0,
            time: UnixTime(0).add_seconds(seconds),
            domain: Domain::Air,
            position,
            velocity_mps,
            altitude_m,
            position_covariance: Covariance::default(),
            velocity_sigma_mps: 1.0,
            altitude_sigma_m: 60.0,
        };
        TrackList {
            time: track.time,
            unobserved_numbers: Vec::new(),
            sensor_position: GeoPoint::default(),
            sensor_range_m: 1e4,
            profile: Default::default(),
            tracks: vec![track],
        }
    }

    /// Follows an aircraft for 20 s of a constant acceleration, through a tracker with `lag_s`.
    fn observe_aircraft(acceleration_mps2: f64, lag_s: f64) -> ManoeuvreMonitor {
        let (mut monitor, plane) =
            (ManoeuvreMonitor::default(), LocalPlane::new(GeoPoint::default()));
        for seconds in (0..20).map(f64::from) {
            let north_m = acceleration_mps2 * seconds * seconds / 2.0;
            let position = plane.unproject([200.0 * seconds, north_m]).to_geo_point();
            let velocity_mps = [200.0, acceleration_mps2 * (seconds - lag_s)];
            monitor.observe_list(&create_list(seconds, position, velocity_mps, Some(900.0)), 0.0);
        }
        monitor
    }

    #[test]
    fn a_number_that_names_another_target_has_no_manoeuvre() {
        let mut monitor = observe_aircraft(10.0, 0.0);
        let mut list = create_list(20.0, GeoPoint::default(), [-100.0, 0.0], Some(900.0));
        list.tracks[0].generation = 1;
        monitor.observe_list(&list, 0.0);
        assert_eq!(monitor.describe_track(1), Manoeuvre::default());
    }

    #[test]
    fn a_turn_gives_the_acceleration_and_the_lag() {
        for lag_s in [0.0, 3.0] {
            let monitor = observe_aircraft(10.0, lag_s);
            assert!((monitor.get_tracker_lag_s() - lag_s).abs() < 0.1);
            let Manoeuvre { acceleration_mps2, sustained_acceleration_mps2, is_steady, .. } =
                monitor.describe_track(1);
            assert_eq!((acceleration_mps2, is_steady), (10.0, false));
            assert_eq!(split_vector(sustained_acceleration_mps2).0, 10.0);
        }
    }

    #[test]
    fn plots_that_outrun_their_velocities_show_ground_velocities() {
        let plane = LocalPlane::new(GeoPoint::default());
        for (plot_mps, expected) in [(200.0, true), (240.0, false)] {
            let mut monitor = ManoeuvreMonitor::default();
            for seconds in (0..20).map(f64::from) {
                let position_m = [plot_mps * seconds, 15e3 + 20.0 * libm::sin(2.0 * seconds)];
                monitor.observe_list(
                    &create_list(
                        seconds,
                        plane.unproject(position_m).to_geo_point(),
                        [200.0, 0.0],
                        None,
                    ),
                    0.0,
                );
            }
            assert_eq!(monitor.has_slant_velocities(), expected);
        }
    }

    #[test]
    fn a_step_of_the_clock_is_no_sharp_turn() {
        let mut monitor = observe_aircraft(10.0, 0.0);
        let position = LocalPlane::new(GeoPoint::default()).unproject([4e3, 2e3]).to_geo_point();
        monitor.observe_list(&create_list(19.001, position, [200.0, 200.0], Some(900.0)), 0.0);
        assert!(monitor.describe_track(1).acceleration_mps2 <= 20.0);
    }

    #[test]
    fn an_impossible_speed_does_not_change_the_lag() {
        let mut monitor = observe_aircraft(10.0, 3.0);
        let position = LocalPlane::new(GeoPoint::default()).unproject([4e3, 2e3]).to_geo_point();
        monitor.observe_list(&create_list(20.0, position, [2000.0, 170.0], Some(900.0)), 0.0);
        assert!((monitor.get_tracker_lag_s() - 3.0).abs() < 0.1);
    }

    #[test]
    fn a_constant_velocity_is_steady() {
        let manoeuvre = observe_aircraft(0.0, 3.0).describe_track(1);
        assert!(split_vector(manoeuvre.jump_m).0 < 1.0);
        let expected = Manoeuvre { is_steady: true, ..Manoeuvre::default() };
        assert_eq!(Manoeuvre { jump_m: [0.0; 2], ..manoeuvre }, expected);
    }
}
