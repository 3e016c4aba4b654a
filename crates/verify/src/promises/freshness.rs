//! Tests that tracks of age 0 follow the noise that the radars drew in that very cycle.
//!
//! One sample is the angle between two vectors: the change of the error of a track since the last
//! picture, and the new noise of its sources, weighted by their inverse covariances. A prediction
//! cannot know the new noise, so its angle is uniform. The angle of a fresh track is concentrated
//! near zero. A CUSUM of the log-likelihood ratio of these two hypotheses runs for each track, for
//! each square of 2 and 25 km and for the whole picture. `journal/freshness-test.md` has the derivation.
//! Each area also has the CUSUMs of `dead_reckoning`.

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_scenario::{Observation, TargetId};
use trackmesh_types::{GeoPoint, LocalPlane, NodeId, Source, Track, TrackId};

use super::{Case, Example, Tally, ViolationKind, dead_reckoning};
use crate::{
    history::Step,
    truth::{GRACE_CYCLES, SourceRecord, TargetTruth, Truth},
    view::MatchedPicture,
};

/// The mean cosine under the hypothesis "fresh", which is a wrapped Cauchy distribution, for a
/// track that fuses all its sources. Samples with about half this mean do not drift to an alarm.
const TRACK_CONCENTRATION: f64 = 0.6;
/// An area has many samples, so it can use a hypothesis that even reshuffled tracks satisfy.
const AREA_CONCENTRATION: f64 = 0.25;
/// A fresh track raises a false alarm in fewer than e⁻²⁰ of its samples.
const ALARM_THRESHOLD: f64 = 20.0;
/// The tracks of one head can fill a small square, but be few in a large one.
const SQUARE_SIDES_KM: [i32; 2] = [2, 25];
/// Smaller noise is hidden by the rounding of positions.
const MIN_INNOVATION_M: f64 = 2.0;

#[derive(Clone, Copy)]
struct TrackState {
    target: TargetId,
    error_m: [f64; 2],
    cusum: f64,
}

struct Sample {
    cosine: f64,
    /// The correlation to expect between the data in the track and that of all its sources. It is
    /// below 1 if the stated accuracy shows that only some sources arrived in time, or if a turn or
    /// slant range can change the error by more than the noise does.
    coupling: f64,
    sector_position_m: [f64; 2],
    dead_reckoning_evidence: [f64; 2],
}

impl Sample {
    fn list_areas(&self) -> [Area; 3] {
        let [small, large] = SQUARE_SIDES_KM.map(|side_km| {
            let side_m = f64::from(side_km) * 1e3;
            (
                side_km,
                self.sector_position_m.map(|metres| (metres / side_m).floor() as i32 * side_km),
            )
        });
        [None, Some(small), Some(large)]
    }

    /// Returns the log-likelihood ratio of "predicted" over "fresh".
    fn compute_evidence(&self, full_concentration: f64) -> f64 {
        let concentration = full_concentration * self.coupling;
        let squared = concentration * concentration;
        ((1.0 + squared - 2.0 * concentration * self.cosine) / (1.0 - squared)).ln()
    }
}

/// A square as its side and its south-west corner in kilometres, or `None` for the whole picture.
type Area = Option<(i32, [i32; 2])>;
/// One sum for the angles, then one for each of `dead_reckoning::PREDICTED_SHARES`.
type AreaSums = [f64; 3];

#[derive(Default)]
pub struct FreshnessChecker {
    last_step: Option<Step>,
    tracks: FxHashMap<TrackId, TrackState>,
    area_cusums: FxHashMap<Area, AreaSums>,
    cosine_sum: f64,
    sample_count: u64,
}

impl FreshnessChecker {
    pub fn check_picture(&mut self, matched: &MatchedPicture, tally: &mut Tally) {
        let scene = matched.scene;
        let is_successive =
            self.last_step.replace(scene.step).map(|step| step + 1) == Some(scene.step);
        let samples: Vec<_> = (matched.picture.tracks.par_iter().enumerate().with_min_len(512))
            .filter_map(|(index, track)| self.measure_track(matched, index, track, is_successive))
            .collect();
        self.tracks.clear();
        let mut area_evidence = FxHashMap::<Area, AreaSums>::default();
        let mut report = |subject: u64, name: String, track: Option<&Track>| {
            tally.add_case(Case::new(ViolationKind::NotFresh, scene.step, subject), |case| {
                let message = format!("{name} claimed age 0 without following the new noise");
                let example = Example::in_scene(scene, case, message);
                track.into_iter().fold(example, |example, track| example.with_track(matched, track))
            });
        };
        for (track, mut state, sample) in samples {
            if let Some(sample) = sample {
                self.cosine_sum += sample.cosine;
                self.sample_count += 1;
                let [few, many] = sample.dead_reckoning_evidence;
                let evidence = [sample.compute_evidence(AREA_CONCENTRATION), few, many];
                for area in sample.list_areas() {
                    let sums = area_evidence.entry(area).or_default();
                    sums.iter_mut().zip(evidence).for_each(|(sum, term)| *sum += term);
                }
                if update_cusum(&mut state.cusum, sample.compute_evidence(TRACK_CONCENTRATION)) {
                    report(track.id.0, format!("track {}", track.id), Some(track));
                }
            }
            self.tracks.insert(track.id, state);
        }
        for (area, evidence) in area_evidence {
            let cusums = self.area_cusums.entry(area).or_default();
            let alarms = [0, 1, 2].map(|index| update_cusum(&mut cusums[index], evidence[index]));
            let subject = match alarms {
                [false, false, false] => continue,
                [true, ..] => "the tracks",
                [false, ..] => "dead-reckoned tracks",
            };
            let name = area.map_or("the picture".into(), |(side_km, corner_km)| {
                format!("the {side_km} km square at {corner_km:?}")
            });
            report(u64::MAX - u64::from(scene.step), format!("{subject} of {name}"), None);
        }
    }

    /// Returns the mean cosine of all samples: 0 for predictions, and up to 1 for fresh tracks.
    pub fn get_mean_cosine(&self) -> Option<f64> {
        (self.sample_count > 0).then(|| self.cosine_sum / self.sample_count as f64)
    }

    /// Returns the new state of a matched track, and its sample if it yields one.
    fn measure_track<'a>(
        &self,
        matched: &MatchedPicture,
        track_index: usize,
        track: &'a Track,
        is_successive: bool,
    ) -> Option<(&'a Track, TrackState, Option<Sample>)> {
        let target_index = matched.matching.pairs.target_of_track[track_index]?;
        let TargetTruth { state: target, limits } =
            &matched.scene.truth.get_frame().targets[target_index];
        let plane = LocalPlane::new(GeoPoint::from(track.position));
        let error_m = plane.project(target.position).map(|metres| -metres);
        let previous = self.tracks.get(&track.id);
        let cusum = previous.map_or(0.0, |previous| previous.cusum);
        // The error of a long prediction hides the angle of the new noise, but a track that merely
        // continues the prediction still lies on its dead reckoning.
        let last_track = matched.previous.as_ref().and_then(|picture| picture.find_track(track.id));
        let was_predicted = last_track.is_some_and(|last| last.age_cycles > GRACE_CYCLES);
        let measure = |previous: &TrackState| {
            let (innovation_m, coupling) = fuse_innovations(matched, track_index)?;
            let change_m = [0, 1].map(|axis| error_m[axis] - previous.error_m[axis]);
            let [innovation_length_m, change_length_m] =
                [innovation_m, change_m].map(|[east, north]| (east * east + north * north).sqrt());
            let dot_product = innovation_m[0] * change_m[0] + innovation_m[1] * change_m[1];
            let cosine = dot_product / (innovation_length_m * change_length_m).max(1e-12);
            // In a turn, the error of extrapolating an older observation changes by this in a cycle.
            let turn_m = target.max_acceleration_mps2 * f64::from(limits.max_scan_lag_s);
            let disturbance_m = turn_m + compute_slant_change_m(matched.scene.truth, target_index);
            let coupling = coupling / (1.0 + (disturbance_m / innovation_length_m).powi(2)).sqrt();
            (innovation_length_m >= MIN_INNOVATION_M).then(|| Sample {
                cosine,
                coupling: if was_predicted { 0.0 } else { coupling },
                sector_position_m: target.sector_position_m,
                dead_reckoning_evidence: find_updated_predecessor(matched, track_index).map_or(
                    [0.0; 2],
                    |previous| {
                        dead_reckoning::compute_evidence(&plane, previous, innovation_length_m)
                    },
                ),
            })
        };
        let is_testable = is_successive && !track.is_stale() && !track.is_self_reported();
        let sample = previous
            .filter(|previous| is_testable && previous.target == target.id)
            .and_then(measure);
        Some((track, TrackState { target: target.id, error_m, cusum }, sample))
    }
}

/// Returns by how much slant range can change the error of a track in one cycle: by the error of a
/// plot if the weight of its source changes, and by more as the bearing and the range change.
fn compute_slant_change_m(truth: &Truth, target_index: usize) -> f64 {
    let target = &truth.get_frame().targets[target_index].state;
    let Some(altitude_m) = target.altitude_m else { return 0.0 };
    let step_m = target.velocity_mps[0].hypot(target.velocity_mps[1]);
    (truth.get_holdings(target_index).iter())
        .filter(|h| truth.get_observation(h.radar, h.observation_index).altitude_m.is_none())
        .filter_map(|holding| truth.world.get_sensor(holding.radar))
        .map(|sensor| {
            let range_m = sensor.get_true_position().to_ecef().distance_m(target.position);
            (range_m.hypot(altitude_m) - range_m) * (1.0 + step_m / range_m.max(1.0))
        })
        .fold(0.0, f64::max)
}

/// Returns the track in the last picture, unless a source that is data lacks a new observation. A
/// track that rests on such a source is fresh, and yet lies on its prediction.
fn find_updated_predecessor<'a>(
    matched: &'a MatchedPicture,
    track_index: usize,
) -> Option<&'a Track> {
    let (track, resolved) =
        (&matched.picture.tracks[track_index], &matched.matching.tracks[track_index]);
    let (truth, step) = (matched.scene.truth, matched.scene.step);
    let is_repeated = |(source, record): (&Source, &Option<SourceRecord>)| {
        record.filter(|record| record.has_data(step)).is_some_and(|record| {
            truth.get_observation(source.radar, record.observation_index).innovation_m == [0.0; 2]
        })
    };
    let has_repeated = track.sources.iter().zip(&resolved.sources).any(is_repeated);
    matched.previous.as_ref().filter(|_| !has_repeated)?.find_track(track.id)
}

/// Returns the listed local tracks whose radars can deliver. If there are none, a fresh track can
/// only follow those that it does not list yet, so these are returned.
fn list_contributions<'a>(
    matched: &'a MatchedPicture,
    track_index: usize,
    can_deliver: impl Fn(NodeId) -> bool,
) -> SmallVec<[&'a Observation; 16]> {
    let (scene, truth) = (matched.scene, matched.scene.truth);
    let find_observation = |radar, observation_index| {
        can_deliver(radar).then(|| truth.get_observation(radar, observation_index))
    };
    let sources = matched.picture.tracks[track_index].sources.iter();
    let listed: SmallVec<_> = (sources.zip(&matched.matching.tracks[track_index].sources))
        .filter_map(|(source, record)| {
            let record = record.filter(|record| record.last_step == scene.step)?;
            find_observation(source.radar, record.observation_index)
        })
        .collect();
    match matched.matching.pairs.target_of_track[track_index] {
        Some(target_index) if listed.is_empty() => (truth.get_holdings(target_index).iter())
            .filter_map(|holding| find_observation(holding.radar, holding.observation_index))
            .collect(),
        _ => listed,
    }
}

/// Returns how far the new noise of the contributions moves their best linear fusion, and
/// `Sample::coupling`.
fn fuse_innovations(matched: &MatchedPicture, track_index: usize) -> Option<([f64; 2], f64)> {
    let track = &matched.picture.tracks[track_index];
    let mut worst_variance_m2: f64 = 0.0;
    let ([mut xx, mut xy, mut yy], mut weighted) = ([0.0; 3], [0.0; 2]);
    let scene = matched.scene;
    let mut contributions = list_contributions(matched, track_index, |radar| {
        scene.connectivity.can_exchange_frames(scene.vantage, radar, scene.step)
    });
    // Data that came over one-way links must be as fresh as any other.
    if contributions.is_empty() {
        contributions = list_contributions(matched, track_index, |_| true);
    }
    for observation in contributions {
        let covariance = observation.covariance;
        let determinant = covariance.xx * covariance.yy - covariance.xy * covariance.xy;
        let inverse = [covariance.yy, -covariance.xy, covariance.xx].map(|v| v / determinant);
        let [east, north] = observation.innovation_m;
        worst_variance_m2 = worst_variance_m2.max(covariance.xx + covariance.yy);
        (xx, xy, yy) = (xx + inverse[0], xy + inverse[1], yy + inverse[2]);
        weighted[0] += inverse[0] * east + inverse[1] * north;
        weighted[1] += inverse[1] * east + inverse[2] * north;
    }
    let determinant = xx * yy - xy * xy;
    let fused = [yy * weighted[0] - xy * weighted[1], xx * weighted[1] - xy * weighted[0]];
    // No fresh track is worse than its worst source, whatever it states.
    let stated_variance_m2 = f64::from(track.accuracy_m).powi(2).min(worst_variance_m2);
    let coupling = ((xx + yy) / determinant / stated_variance_m2).sqrt().min(1.0);
    (determinant > 0.0).then(|| (fused.map(|value| value / determinant), coupling))
}

/// Returns whether the sum crossed the threshold, and then restarts it.
fn update_cusum(cusum: &mut f64, evidence: f64) -> bool {
    *cusum = (*cusum + evidence).max(0.0);
    let is_alarm = *cusum > ALARM_THRESHOLD;
    if is_alarm {
        *cusum = 0.0;
    }
    is_alarm
}
