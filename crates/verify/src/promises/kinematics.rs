//! Fresh tracks have a true velocity, altitude and `accuracy_m`. This is part of `true_picture`.

use rayon::prelude::*;
use trackmesh_scenario::Observation;
use trackmesh_types::{NodeId, Source, Track};

use super::{Case, Example, Tally, ViolationKind};
use crate::{
    history::{History, Step},
    truth::{GRACE_CYCLES, SourceRecord, Vantage},
    view::{Candidates, MatchedPicture, Scene},
};

/// The altitude of a source is outdated once its radar has been unreachable for this many steps.
const ALTITUDE_OUTAGE_STEPS: Step = 8;

const MIN_SAMPLE_COUNT: u64 = 1000;
const MAX_ERROR_RATIO: f64 = 1.2;
/// At most `MAX_OUTLIER_SHARE` of the tracks lie beyond this multiple of `accuracy_m`.
const OUTLIER_FACTOR: f64 = 3.0;
const MAX_OUTLIER_SHARE: f64 = 0.01;
/// At most `MAX_INLIER_SHARE` of the tracks lie within this multiple of `accuracy_m`.
const INLIER_FACTOR: f64 = 0.2;
const MAX_INLIER_SHARE: f64 = 0.5;
/// The velocity must meet both limits. A large heading error raises the first, and leaving out an
/// accurate radar raises the second.
const VELOCITY_CANDIDATES: [Candidates; 2] = [Candidates::All, Candidates::Aligned];

/// The sums of the squared errors of one quantity.
#[derive(Clone, Copy, Default)]
struct SquaredErrors {
    sample_count: u64,
    picture_sum: f64,
    best_radar_sum: f64,
}

impl SquaredErrors {
    /// `errors` holds the error of the picture and that of the best radar.
    fn add_sample(&mut self, errors: Option<[f64; 2]>) {
        if let Some([picture_error, best_radar_error]) = errors {
            self.sample_count += 1;
            self.picture_sum += picture_error * picture_error;
            self.best_radar_sum += best_radar_error * best_radar_error;
        }
    }

    fn find_objection(&self, quantity: &str, unit: &str) -> Option<String> {
        let [picture_rms, best_radar_rms] = [self.picture_sum, self.best_radar_sum]
            .map(|sum| (sum / self.sample_count as f64).sqrt());
        (picture_rms > MAX_ERROR_RATIO * best_radar_rms).then(|| {
            format!(
                "the RMS {quantity} error is {picture_rms:.2} {unit}, and that of the best radar \
                 {best_radar_rms:.2} {unit}"
            )
        })
    }
}

struct Sample {
    position_error_m: f64,
    accuracy_m: f64,
    /// For each of `VELOCITY_CANDIDATES`.
    velocity_errors_mps: [Option<[f64; 2]>; 2],
    altitude_errors_m: Option<[f64; 2]>,
}

/// Sums over the fresh tracks of settled pairs.
#[derive(Default)]
pub struct KinematicsChecker {
    velocities: [SquaredErrors; 2],
    altitude: SquaredErrors,
    sample_count: u64,
    outlier_count: u64,
    inlier_count: u64,
}

impl KinematicsChecker {
    pub fn check_picture(&mut self, matched: &MatchedPicture, tally: &mut Tally) {
        check_altitudes(matched, tally);
        let track_indices = (0..matched.picture.tracks.len()).into_par_iter().with_min_len(1024);
        let samples: Vec<_> =
            track_indices.filter_map(|index| measure_track(matched, index)).collect();
        for sample in samples {
            self.sample_count += 1;
            self.outlier_count +=
                u64::from(sample.position_error_m > OUTLIER_FACTOR * sample.accuracy_m);
            self.inlier_count +=
                u64::from(sample.position_error_m <= INLIER_FACTOR * sample.accuracy_m);
            for (sums, errors) in self.velocities.iter_mut().zip(sample.velocity_errors_mps) {
                sums.add_sample(errors);
            }
            self.altitude.add_sample(sample.altitude_errors_m);
        }
    }

    /// Judges the sums. `scope` names the pictures that they are from.
    pub fn check_run(&self, history: &History, scope: &str, tally: &mut Tally) {
        let find_excess = |count: u64, max_share: f64, condition: &str| {
            let share = count as f64 / self.sample_count as f64;
            (share > max_share).then(|| format!("{:.2}% lie {condition}", 100.0 * share))
        };
        let outliers = find_excess(
            self.outlier_count,
            MAX_OUTLIER_SHARE,
            "over 3 accuracy_m from their target",
        );
        let inliers =
            find_excess(self.inlier_count, MAX_INLIER_SHARE, "within a fifth of accuracy_m");
        let Self { velocities: [all, aligned], altitude, .. } = self;
        let is_broken = aligned.sample_count >= MIN_SAMPLE_COUNT
            && aligned.find_objection("velocity", "m/s").is_some();
        let velocity = if is_broken { aligned } else { all };
        let results = [
            (
                ViolationKind::VelocityError,
                velocity.sample_count,
                velocity.find_objection("velocity", "m/s"),
            ),
            (
                ViolationKind::AltitudeError,
                altitude.sample_count,
                altitude.find_objection("altitude", "m"),
            ),
            (ViolationKind::AccuracyOptimistic, self.sample_count, outliers),
            (ViolationKind::AccuracyPessimistic, self.sample_count, inliers),
        ];
        for (kind, sample_count, objection) in
            results.into_iter().filter(|r| r.1 >= MIN_SAMPLE_COUNT)
        {
            tally.checked += 1;
            let Some(objection) = objection else { continue };
            tally.add_case(Case::new(kind, history.step_count - 1, sample_count), |case| {
                let message =
                    format!("of {sample_count} fresh tracks in {scope} pictures, {objection}");
                Example::new(history, case, message)
            });
        }
    }
}

/// Returns whether `radar` has reported the source of `record`, and has since had a long outage that
/// lasts, or has only just ended.
fn is_outdated(scene: &Scene, radar: NodeId, record: SourceRecord) -> bool {
    let is_reachable = |step| {
        let is_connected = |vantage| scene.connectivity.is_connected(vantage, radar, step);
        is_connected(scene.vantage) || is_connected(Vantage::Global)
    };
    let ends_outage = |end: Step| {
        let start = (end + 1).saturating_sub(ALTITUDE_OUTAGE_STEPS);
        !(start..=end).any(is_reachable) && (record.first_step..start).any(is_reachable)
    };
    (scene.step.saturating_sub(GRACE_CYCLES)..=scene.step).any(ends_outage)
}

fn check_altitudes(matched: &MatchedPicture, tally: &mut Tally) {
    let scene = matched.scene;
    let lacks_altitude = |(index, track): &(usize, &Track)| {
        let resolved = &matched.matching.tracks[*index];
        let is_air =
            |&id| scene.truth.get_frame().find(id).is_some_and(|t| t.state.altitude_m.is_some());
        let has_altitude = |(source, record): (&Source, &Option<SourceRecord>)| {
            record.filter(|record| record.last_step == scene.step).is_some_and(|record| {
                let observation =
                    scene.truth.get_observation(source.radar, record.observation_index);
                observation.altitude_m.is_some() && !is_outdated(scene, source.radar, record)
            })
        };
        !track.is_stale()
            && !track.is_self_reported()
            && track.altitude_m.is_none()
            && resolved.targets.iter().any(is_air)
            && track.sources.iter().zip(&resolved.sources).any(has_altitude)
    };
    let tracks = matched.picture.tracks.par_iter().enumerate().with_min_len(1024);
    for (_, track) in tracks.filter(lacks_altitude).collect::<Vec<_>>() {
        tally.add_case(Case::new(ViolationKind::MissingAltitude, scene.step, track.id.0), |case| {
            let message =
                format!("fresh track {} omits the altitude that a source measures", track.id);
            Example::in_scene(scene, case, message).with_track(matched, track)
        });
    }
}

fn measure_track(matched: &MatchedPicture, track_index: usize) -> Option<Sample> {
    let (scene, matching) = (matched.scene, &matched.matching);
    let track = &matched.picture.tracks[track_index];
    let target_index = matching.pairs.target_of_track[track_index].filter(|_| {
        matching.is_settled[track_index] && !track.is_stale() && !track.is_self_reported()
    })?;
    let target = &scene.truth.get_frame().targets[target_index].state;
    let find_best = |candidates, get_sigma: fn(&Observation) -> Option<f64>| {
        scene.find_best_observation(target_index, candidates, |o| {
            Some((get_sigma(o)?, -o.time_s, o.sigma_m))
        })
    };
    let compute_velocity_error = |[east, north]: [f64; 2]| {
        ((east - target.velocity_mps[0]).powi(2) + (north - target.velocity_mps[1]).powi(2)).sqrt()
    };
    let compute_altitude_errors = || {
        let (shown_m, true_m) = track.altitude_m.zip(target.altitude_m)?;
        let measured_m = find_best(Candidates::All, |o| o.altitude_sigma_m)?.altitude_m?;
        Some([f64::from(shown_m) - true_m, measured_m - true_m])
    };
    Some(Sample {
        position_error_m: matching.tracks[track_index].position.distance_m(target.position),
        accuracy_m: track.accuracy_m.into(),
        velocity_errors_mps: VELOCITY_CANDIDATES.map(|candidates| {
            let best = find_best(candidates, |observation| Some(observation.velocity_sigma_mps))?;
            Some([track.velocity_mps(), best.velocity_mps].map(compute_velocity_error))
        }),
        altitude_errors_m: compute_altitude_errors(),
    })
}
