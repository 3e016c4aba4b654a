//! Accuracy, and the Single Integrated Air Picture (SIAP) metrics.

use serde::Serialize;
use trackmesh_scenario::{Area, Observation, Scenario, TargetId, TargetState};

use super::ratio::{compute_ratio, compute_root_ratio};
use crate::{
    history::Step,
    promises::find_transponder_target,
    truth::extrapolate_position,
    view::{Candidates, MatchedPicture, Scene},
};

const MIN_RADARS_FOR_ACCURACY: u16 = 5;
const FORMED_PER_MILLE: usize = 999;
const DISTANCE_BANDS_KM: [f64; 4] = [0.0, 5.0, 15.0, 35.0];

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Siap {
    pub completeness: Option<f64>,
    pub ambiguity: Option<f64>,
    pub spuriousness: Option<f64>,
    pub id_changes_per_target_hour: Option<f64>,
    pub impure_share: Option<f64>,
    /// The share of the due targets that are matched.
    pub due_share: Option<f64>,
    pub rms_error_m: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct GroupSiap {
    /// The index in `[[targets]]`, or `None` for clutter.
    pub group: Option<usize>,
    #[serde(flatten)]
    pub siap: Siap,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SiapFigures {
    #[serde(flatten)]
    pub total: Siap,
    pub groups: Vec<GroupSiap>,
}

/// The due targets from `min_distance_km` to the next band, from the area of the densest group.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct DistanceBand {
    pub min_distance_km: f64,
    pub due_count: u64,
    pub due_share: Option<f64>,
}

/// Sums over pictures.
#[derive(Clone, Copy, Default)]
struct Counts {
    held: u64,
    matched: u64,
    extra: u64,
    spurious: u64,
    impure: u64,
    id_changes: u64,
    due: u64,
    due_matched: u64,
    squared_error_m2: f64,
}

impl Counts {
    fn to_siap(self) -> Siap {
        let track_count = self.matched + self.extra + self.spurious;
        Siap {
            completeness: compute_ratio(self.matched, self.held),
            ambiguity: compute_ratio(self.matched + self.extra, self.matched),
            spuriousness: compute_ratio(self.spurious, track_count),
            id_changes_per_target_hour: compute_ratio(self.id_changes * 3600, self.held),
            impure_share: compute_ratio(self.impure, track_count),
            due_share: compute_ratio(self.due_matched, self.due),
            rms_error_m: compute_root_ratio(self.squared_error_m2, self.matched as f64),
        }
    }
}

pub struct QualityMeter {
    /// The first target ID beyond each group.
    group_ends: Vec<usize>,
    densest_area_km: Option<Area>,
    total: Counts,
    /// By group, then for clutter.
    groups: Vec<Counts>,
    bands: [Counts; DISTANCE_BANDS_KM.len()],
    stated_variance_m2: f64,
    /// The squared errors of the picture and of the best radar, where 5 or more radars hold.
    compared_errors_m2: [f64; 2],
    pub formation_step: Option<Step>,
}

impl QualityMeter {
    pub fn new(scenario: &Scenario) -> Self {
        let counts = scenario.targets.iter().map(|group| group.get_target_count());
        let densities = scenario.targets.iter().filter_map(|group| {
            let area @ [x_min, y_min, x_max, y_max] = group.area_km?;
            Some((group.get_target_count() as f64 / ((x_max - x_min) * (y_max - y_min)), area))
        });
        let accumulate = |end: &mut usize, count| {
            *end += count;
            Some(*end)
        };
        Self {
            group_ends: counts.scan(0, accumulate).collect(),
            densest_area_km: densities.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, area)| area),
            total: Counts::default(),
            groups: vec![Counts::default(); scenario.targets.len() + 1],
            bands: Default::default(),
            stated_variance_m2: 0.0,
            compared_errors_m2: [0.0; 2],
            formation_step: None,
        }
    }

    /// `changed` holds the frame indices of the targets whose ID changed in this picture.
    pub fn add_picture(&mut self, matched: &MatchedPicture, changed: &[usize]) {
        let scene = matched.scene;
        if self.formation_step.is_none() && is_formed(matched) {
            self.formation_step = Some(scene.step);
        }
        if scene.is_warmup() {
            return;
        }
        scene.list_held().for_each(|index| self.add_target(matched, index));
        (0..matched.picture.tracks.len()).for_each(|index| self.add_track(matched, index));
        for &index in changed {
            self.update_counts(Some(scene.get_target_id(index)), |counts| counts.id_changes += 1);
        }
    }

    fn update_counts(&mut self, target: Option<TargetId>, update: impl Fn(&mut Counts)) {
        update(&mut self.total);
        if let Some(target) = target {
            update(
                &mut self.groups[self.group_ends.partition_point(|&end| end <= target as usize)],
            );
        }
    }

    fn add_target(&mut self, matched: &MatchedPicture, target_index: usize) {
        let scene = matched.scene;
        let (state, coverage) =
            (&scene.truth.get_frame().targets[target_index].state, scene.coverage[target_index]);
        let track_index = matched.matching.pairs.track_of_target[target_index];
        let error_m = track_index
            .map(|index| matched.matching.tracks[index].position.distance_m(state.position));
        let update = |counts: &mut Counts| {
            counts.held += 1;
            counts.matched += u64::from(error_m.is_some());
            counts.due += u64::from(coverage.is_due);
            counts.due_matched += u64::from(coverage.is_due && error_m.is_some());
            counts.squared_error_m2 += error_m.unwrap_or(0.0).powi(2);
        };
        self.update_counts(Some(state.id), update);
        if let Some(area_km) = self.densest_area_km {
            let distance_km = compute_distance_km(area_km, state);
            update(&mut self.bands[DISTANCE_BANDS_KM[1..].partition_point(|&km| km < distance_km)]);
        }
        let Some((track_index, error_m)) = track_index.zip(error_m) else { return };
        self.stated_variance_m2 +=
            f64::from(matched.picture.tracks[track_index].accuracy_m).powi(2);
        if coverage.established_count >= MIN_RADARS_FOR_ACCURACY
            && let Some(best_error_m) = compute_best_radar_error_m(scene, target_index)
        {
            self.compared_errors_m2[0] += error_m.powi(2);
            self.compared_errors_m2[1] += best_error_m.powi(2);
        }
    }

    /// The matched track of a target that no established radar holds is not counted, nor is that of
    /// its transponder.
    fn add_track(&mut self, matched: &MatchedPicture, track_index: usize) {
        let (scene, pairs) = (matched.scene, &matched.matching.pairs);
        let targets = &matched.matching.tracks[track_index].targets;
        let is_held = |index: usize| scene.coverage[index].established_count > 0;
        let is_impure = u64::from(targets.len() > 1);
        if let Some(target_index) = pairs.target_of_track[track_index] {
            if is_held(target_index) {
                self.update_counts(Some(scene.get_target_id(target_index)), |c| {
                    c.impure += is_impure
                });
            }
            return;
        }
        let track = &matched.picture.tracks[track_index];
        let sender =
            find_transponder_target(scene.truth, track).filter(|_| track.sources.is_empty());
        let sender_index = sender.and_then(|id| scene.truth.get_frame().find_index(id));
        if sender_index.is_some_and(|index| !is_held(index)) {
            return;
        }
        let targets = if sender.is_some() { sender.as_slice() } else { &targets[..] };
        let duplicated_target = targets.iter().copied().find(|&id| {
            let index = scene.truth.get_frame().find_index(id);
            index.is_some_and(|index| is_held(index) && pairs.track_of_target[index].is_some())
        });
        self.update_counts(duplicated_target.or(targets.first().copied()), |counts| {
            counts.extra += u64::from(duplicated_target.is_some());
            counts.spurious += u64::from(duplicated_target.is_none());
            counts.impure += is_impure;
        });
    }

    pub fn compute_siap(&self) -> SiapFigures {
        let to_group_siap = |(index, counts): (usize, &Counts)| GroupSiap {
            group: (index < self.group_ends.len()).then_some(index),
            siap: counts.to_siap(),
        };
        let groups = self.groups.iter().enumerate().map(to_group_siap).collect();
        SiapFigures { total: self.total.to_siap(), groups }
    }

    pub fn compute_accuracy_ratio(&self) -> Option<f64> {
        compute_root_ratio(self.compared_errors_m2[0], self.compared_errors_m2[1])
    }

    /// Returns the true RMS error over the RMS of `accuracy_m`.
    pub fn compute_accuracy_honesty(&self) -> Option<f64> {
        compute_root_ratio(self.total.squared_error_m2, self.stated_variance_m2)
    }

    pub fn list_distance_bands(&self) -> Vec<DistanceBand> {
        let to_band = |(min_distance_km, counts): (f64, Counts)| DistanceBand {
            min_distance_km,
            due_count: counts.due,
            due_share: counts.to_siap().due_share,
        };
        DISTANCE_BANDS_KM.into_iter().zip(self.bands).map(to_band).collect()
    }
}

fn is_formed(matched: &MatchedPicture) -> bool {
    let targets = matched.scene.coverage.iter().zip(&matched.matching.pairs.track_of_target);
    let held = targets.filter(|(coverage, _)| coverage.is_held_by_connected);
    let held_count = held.clone().count();
    let matched_count = held.filter(|(_, track)| track.is_some()).count();
    held_count > 0 && matched_count * 1000 >= held_count * FORMED_PER_MILLE
}

fn compute_distance_km(area_km: Area, target: &TargetState) -> f64 {
    let [east_km, north_km] = [0, 1].map(|axis| {
        let position_km = target.sector_position_m[axis] / 1e3;
        (area_km[axis] - position_km).max(position_km - area_km[axis + 2]).max(0.0)
    });
    (east_km * east_km + north_km * north_km).sqrt()
}

/// Returns the error at the start of the cycle of the established radar with the smallest sigma,
/// which is chosen without regard to the noise that it has drawn.
fn compute_best_radar_error_m(scene: &Scene, target_index: usize) -> Option<f64> {
    let get_rank =
        |o: &Observation| Some((o.sigma_m, o.covariance.xx + o.covariance.yy, -o.time_s));
    let best = scene.find_best_observation(target_index, Candidates::Aligned, get_rank)?;
    let lag_s = f64::from(scene.step) - best.time_s;
    let position = extrapolate_position(best.position, best.velocity_mps, lag_s);
    Some(position.distance_m(scene.truth.get_frame().targets[target_index].state.position))
}
