//! The joint solution of all radars' biases at the root merge.
//!
//! The exact normal equations couple every two radars that share a target, which is too much for
//! the radio. Instead, the fused tracks of one head form a patch with one unknown rotation, shift
//! and time offset. That model overstates the curvature but has the exact gradient, so repeated
//! solutions converge monotonically to the exact optimum, and errors that are common to many radars
//! are not mistaken for known.

use nalgebra::Matrix4;
use rustc_hash::FxHashMap;
use trackmesh_types::{Bias, BiasEstimate, Cycle, NodeId};

use super::{
    parameters::{
        BiasVector, PRIOR_POSITION_SIGMA_M, compute_heading_displacement, get_bias_prior, is_fault,
        to_bias, widen_for_restart,
    },
    statistics::{BiasStatistics, NormalEquations, ScaleEquation},
};

/// The most statistics that wait for one solution.
const MAX_PENDING_COUNT: usize = 1 << 17;
const ITERATION_COUNT: usize = 40;
/// After this time without statistics, an estimate is only retained. The radar keeps its own.
const EXPIRY_CYCLES: u64 = 60;
/// The error variance of a solution over that of a radar whose neighbours are exact.
const SOLUTION_VARIANCE_FACTOR: f64 = 2.0;
/// The growth of the variance before each update. It settles the gain at 1 − 1/1.25 = 0.2.
const FADING_FACTOR: f64 = 1.25;
/// A solution more than this many sigmas from the estimate means that the bias has changed.
const CHANGE_SIGMA_COUNT: f64 = 3.0;
/// A variance falls at most by this factor in one update, as one solution is not the optimum.
const MAX_VARIANCE_REDUCTION: f64 = 12.0;
/// In units of the prior sigma: 20° of heading, 800 m and 4 s.
const MAX_BIAS: f64 = 40.0;
/// A position error is tested as a fault beyond this chi-square, and this share of that of all biases.
const MIN_FAULT_CHI_SQUARE: f64 = 9.0;
const MIN_FAULT_SHARE: f64 = 0.15;
/// The fault must lower the chi-square of all biases by this much, against no fault and against a
/// fault of any other radar.
const MIN_FAULT_GAINS: [f64; 2] = [25.0, 9.0];
/// The information of the prior on a faulty position: a sigma of 630 m.
const FAULT_PRIOR_WEIGHT: f64 = 1e-3;
/// 2° and 140 m. A larger step of an estimate would look like a sudden misalignment.
const MAX_STEPS: [f64; 4] = [4.0, 7.0, 7.0, MAX_BIAS];
/// The weight of one update in the mean square of the heading's random walk.
const DRIFT_GAIN: f64 = 0.15;
/// In squared prior sigmas per second: 0.25° in 1 s.
const MAX_DRIFT_VARIANCE: f64 = 0.25;
/// The mean age of the heading that a radar applies.
const DRIFT_DELAY_S: f64 = 5.0;
/// How much of the information on an error scale each update keeps, and that of its prior.
const SCALE_DECAY_FACTOR: f64 = 0.5;
const SCALE_PRIOR_INFORMATION: f64 = 8.0;
/// Sigmas are taken to be 1 to 12 times the stated ones. A tracker's sigma allows for a manoeuvre,
/// which the residuals of a straight flight do not show.
const LOG_SCALE_LIMITS: [f64; 2] = [0.0, 2.5];

/// Estimates the bias of every radar. A new solver resumes from what the radars have applied.
#[derive(Default)]
pub struct BiasSolver {
    radars: FxHashMap<NodeId, RadarState>,
    /// The expired and the restored estimates, which start the next boot of their radars.
    retained: FxHashMap<NodeId, BiasEstimate>,
    patches: Vec<Vec<NormalEquations>>,
    pending_count: usize,
}

struct RadarState {
    mean: BiasVector,
    variance: BiasVector,
    /// How much the variance of the heading grows in a second.
    drift_variance: f64,
    log_scales: [f64; 2],
    scale_informations: [f64; 2],
    residual_m: f32,
    updated: Cycle,
}

impl BiasSolver {
    pub fn new() -> Self {
        Self::default()
    }

    /// Retains `mean` from a saved picture. The widening for a restart also covers its error.
    pub fn restore_estimate(&mut self, radar: NodeId, mean: Bias) {
        if mean != Bias::default() {
            let estimate = BiasEstimate { mean, sigma: Bias::default(), ..get_bias_prior() };
            self.retained.insert(radar, estimate);
        }
    }

    /// Queues the statistics of one head and one cycle. Do not join those of several heads.
    pub fn add_statistics(&mut self, statistics: &[BiasStatistics]) {
        if self.pending_count + statistics.len() <= MAX_PENDING_COUNT && !statistics.is_empty() {
            self.pending_count += statistics.len();
            self.patches.push(statistics.iter().map(NormalEquations::from).collect());
        }
    }

    /// Drops the queued statistics of every head that has fused tracks of `radar` with others.
    pub(crate) fn discard_statistics(&mut self, radar: NodeId) {
        self.patches.retain(|patch| patch.iter().all(|equations| equations.radar != radar));
    }

    /// Forgets `radar`, and returns the mean of its estimate.
    pub(crate) fn remove_radar(&mut self, radar: NodeId) -> Bias {
        self.discard_statistics(radar);
        self.retained.remove(&radar);
        self.radars.remove(&radar).map_or_else(Bias::default, |state| to_bias(state.mean))
    }

    /// Only retains the estimate of a fault of `radar`: the statistics of its last boot would keep
    /// the sigmas narrow, although the fault may have been repaired.
    pub(crate) fn record_restart(&mut self, radar: NodeId) {
        if let Some(estimate) =
            self.radars.get(&radar).filter(|it| is_fault(it.mean)).map(RadarState::to_estimate)
        {
            self.remove_radar(radar);
            self.retained.insert(radar, estimate);
        }
    }

    /// Updates the estimates from the queued statistics.
    pub fn solve(&mut self, cycle: Cycle) {
        let expired = self.radars.extract_if(|_, state| state.updated + EXPIRY_CYCLES < cycle);
        self.retained.extend(expired.map(|(id, state)| (id, state.to_estimate())));
        self.pending_count = 0;
        let patches = std::mem::take(&mut self.patches);
        let system = System::new(&patches);
        let mut solution = Vec::with_capacity(system.unknowns.len());
        for unknown in &system.unknowns {
            let state = self.radars.entry(unknown.first.radar).or_insert_with(|| RadarState {
                mean: unknown.first.applied_mean.map(|value| value.clamp(-MAX_BIAS, MAX_BIAS)),
                variance: unknown.first.applied_sigma.map(|sigma| (sigma * sigma).clamp(1e-6, 1.0)),
                drift_variance: 0.0,
                log_scales: unknown.first.scales.map(|scale| scale.applied_log_scale),
                scale_informations: [0.0; 2],
                residual_m: 0.0,
                updated: cycle,
            });
            solution.push(state.mean);
        }
        system.improve_solution(&mut solution, None);
        let solution = system.solve_with_fault(&solution).unwrap_or(solution);
        for (unknown, measured) in system.unknowns.iter().zip(solution) {
            let Some(state) = self.radars.get_mut(&unknown.first.radar) else { continue };
            let noise = unknown.covariance.diagonal() * SOLUTION_VARIANCE_FACTOR;
            if measured.iter().all(|value| value.abs() <= MAX_BIAS) && noise.min() > 0.0 {
                state.update(measured, noise, cycle.cycles_since(state.updated).max(1) as f64);
                state.update_scales(unknown.scales);
                state.residual_m =
                    (unknown.residual_sum_m2 / unknown.track_count.max(1.0)).sqrt() as f32;
                state.updated = cycle;
            }
        }
    }

    /// Returns `None` for a radar without recent statistics, which should keep its own estimate.
    pub fn get_estimate(&self, radar: NodeId) -> Option<BiasEstimate> {
        self.radars.get(&radar).map(RadarState::to_estimate)
    }

    /// Returns the current or the retained estimate, with the sigmas that hold after a restart.
    pub fn get_initial_estimate(&self, radar: NodeId) -> Option<BiasEstimate> {
        self.get_estimate(radar).or(self.retained.get(&radar).copied()).map(widen_for_restart)
    }

    /// Returns the heading sigma that `radar` states, while that is no narrower than the prior.
    pub(crate) fn get_unsolved_heading_sigma_deg(&self, radar: NodeId) -> Option<f32> {
        let prior_deg = get_bias_prior().sigma.heading_deg;
        let Some(estimate) = self.get_initial_estimate(radar) else { return Some(prior_deg) };
        let is_unsolved =
            !self.radars.contains_key(&radar) && estimate.sigma.heading_deg > prior_deg;
        is_unsolved.then_some(estimate.sigma.heading_deg)
    }

    pub fn has_changed_since(&self, radar: NodeId, cycle: Cycle) -> bool {
        self.radars.get(&radar).is_some_and(|state| state.updated > cycle)
    }

    /// Returns the root-mean-square distance from the radar's tracks to those of other radars.
    pub fn get_residual_m(&self, radar: NodeId) -> f32 {
        self.radars.get(&radar).map_or(0.0, |state| state.residual_m)
    }
}

impl RadarState {
    fn to_estimate(&self) -> BiasEstimate {
        let mut variance = self.variance;
        variance[0] = (variance[0] + DRIFT_DELAY_S * self.drift_variance).min(1.0);
        BiasEstimate {
            mean: to_bias(self.mean),
            sigma: to_bias(variance.map(f64::sqrt)),
            log_error_scale: self.log_scales.map(|log_scale| log_scale as f32),
        }
    }

    /// One step of a fading Kalman filter for each component.
    fn update(&mut self, measured: BiasVector, noise: BiasVector, elapsed_s: f64) {
        let excess = (measured[0] - self.mean[0]).powi(2) - self.variance[0] - noise[0];
        self.drift_variance +=
            DRIFT_GAIN * ((excess / elapsed_s).min(MAX_DRIFT_VARIANCE) - self.drift_variance);
        self.drift_variance = self.drift_variance.max(0.0);
        self.variance[0] += self.drift_variance * elapsed_s;
        for index in 0..4 {
            let innovation = measured[index] - self.mean[index];
            let previous_variance = self.variance[index];
            let change = innovation * innovation - CHANGE_SIGMA_COUNT.powi(2) * noise[index];
            let variance = (FADING_FACTOR * previous_variance).max(change);
            let gain = variance / (variance + noise[index]);
            let step = (gain * innovation).clamp(-MAX_STEPS[index], MAX_STEPS[index]);
            self.mean[index] += step;
            self.variance[index] = (gain * noise[index])
                .max(previous_variance / MAX_VARIANCE_REDUCTION)
                .max(0.25 * step * step)
                .min(1.0);
        }
    }

    fn update_scales(&mut self, equations: [ScaleEquation; 2]) {
        let scales = self.log_scales.iter_mut().zip(&mut self.scale_informations);
        for ((log_scale, information), equation) in scales.zip(equations) {
            let factor = 1.0 + equation.gradient / (equation.information + 1.0);
            let measured = equation.applied_log_scale + libm::log(factor.max(0.5)) / 2.0;
            *information = SCALE_DECAY_FACTOR * *information + equation.information;
            let gain = equation.information / (*information + SCALE_PRIOR_INFORMATION);
            *log_scale += gain * (measured - *log_scale);
            *log_scale = log_scale.clamp(LOG_SCALE_LIMITS[0], LOG_SCALE_LIMITS[1]);
        }
    }
}

/// The normal equations of all queued patches, with the motions of the patches eliminated.
struct System<'a> {
    unknowns: Vec<Unknown<'a>>,
    patches: Vec<Patch<'a>>,
}

struct Unknown<'a> {
    first: &'a NormalEquations,
    /// The covariance if all other radars were exact. It is also the preconditioner.
    covariance: Matrix4<f64>,
    residual_sum_m2: f64,
    track_count: f64,
    scales: [ScaleEquation; 2],
}

struct Patch<'a> {
    entries: Vec<Entry<'a>>,
    motion_covariance: Matrix4<f64>,
}

struct Entry<'a> {
    unknown: usize,
    equations: &'a NormalEquations,
    /// Maps a motion of the patch to the bias of this radar that would look the same.
    motion_map: Matrix4<f64>,
}

impl<'a> System<'a> {
    fn new(patches: &'a [Vec<NormalEquations>]) -> Self {
        let mut indexes = FxHashMap::default();
        let mut unknowns = Vec::new();
        let mut build_entry = |equations: &'a NormalEquations| {
            let index = *indexes.entry(equations.radar).or_insert_with(|| {
                let covariance = Matrix4::identity();
                let (residual_sum_m2, track_count) = (0.0, 0.0);
                unknowns.push(Unknown {
                    first: equations,
                    covariance,
                    residual_sum_m2,
                    track_count,
                    scales: Default::default(),
                });
                unknowns.len() - 1
            });
            // `covariance` holds the information until all entries are summed.
            unknowns[index].covariance += equations.information;
            unknowns[index].residual_sum_m2 += equations.residual_sum_m2;
            unknowns[index].track_count += f64::from(equations.track_count);
            for (sum, scale) in unknowns[index].scales.iter_mut().zip(equations.scales) {
                sum.applied_log_scale = scale.applied_log_scale;
                sum.gradient += scale.gradient;
                sum.information += scale.information;
            }
            let mut motion_map = Matrix4::identity();
            let [east, north] = compute_heading_displacement(equations.radar_position_m);
            motion_map[(1, 0)] = east / PRIOR_POSITION_SIGMA_M;
            motion_map[(2, 0)] = north / PRIOR_POSITION_SIGMA_M;
            Entry { unknown: index, equations, motion_map }
        };
        let patches = patches
            .iter()
            .map(|patch| Patch::new(patch.iter().map(&mut build_entry).collect()))
            .collect();
        for unknown in &mut unknowns {
            unknown.covariance = invert_symmetric(unknown.covariance);
        }
        Self { unknowns, patches }
    }

    /// Sums `get_term` for each radar, less the part that the motions of the patches explain.
    fn sum_projected(&self, get_term: impl Fn(&Entry) -> BiasVector) -> Vec<BiasVector> {
        let mut sums = vec![BiasVector::zeros(); self.unknowns.len()];
        for patch in &self.patches {
            let mut patch_sum = BiasVector::zeros();
            for entry in &patch.entries {
                let term = get_term(entry);
                sums[entry.unknown] += term;
                patch_sum += entry.motion_map.tr_mul(&term);
            }
            let motion = patch.motion_covariance * patch_sum;
            for entry in &patch.entries {
                sums[entry.unknown] -= entry.equations.information * (entry.motion_map * motion);
            }
        }
        sums
    }

    /// Returns the solution in which one radar's position is faulty, if only that explains `solution`.
    /// The normal prior spreads such a fault over the radars that agree with each other.
    fn solve_with_fault(&self, solution: &[BiasVector]) -> Option<Vec<BiasVector>> {
        const CANDIDATE_COUNT: usize = 4;
        let normal_cost = compute_dot_product(solution, solution);
        let get_chi_square = |index: &usize| solution[*index].rows(1, 2).norm_squared();
        let mut indexes: Vec<_> = (0..solution.len()).collect();
        indexes.sort_by(|a, b| get_chi_square(b).total_cmp(&get_chi_square(a)));
        if get_chi_square(indexes.first()?)
            < MIN_FAULT_CHI_SQUARE.max(MIN_FAULT_SHARE * normal_cost)
        {
            return None;
        }
        let solve_candidate = |&index: &usize| {
            let mut candidate = solution.to_vec();
            self.improve_solution(&mut candidate, Some(index));
            (compute_dot_product(&candidate, &apply_prior(&candidate, Some(index))), candidate)
        };
        let mut candidates: Vec<_> =
            indexes.iter().take(CANDIDATE_COUNT).map(solve_candidate).collect();
        candidates.sort_by(|a, b| b.0.total_cmp(&a.0));
        let (cost, best) = candidates.pop()?;
        (normal_cost - cost > MIN_FAULT_GAINS[0]
            && candidates.last()?.0 - cost > MIN_FAULT_GAINS[1])
            .then_some(best)
    }

    /// Runs preconditioned conjugate gradients from `solution`.
    fn improve_solution(&self, solution: &mut [BiasVector], faulty_index: Option<usize>) {
        let mut residuals = self.sum_projected(|Entry { unknown, equations, .. }| {
            equations.gradient
                + equations.information * (equations.applied_mean - solution[*unknown])
        });
        add_multiple(&mut residuals, -1.0, &apply_prior(solution, faulty_index));
        let mut direction = vec![BiasVector::zeros(); solution.len()];
        let mut previous_norm = f64::INFINITY;
        for _ in 0..ITERATION_COUNT {
            let mut next_direction: Vec<BiasVector> = (self.unknowns.iter().zip(&residuals))
                .map(|(unknown, residual)| unknown.covariance * residual)
                .collect();
            let norm = compute_dot_product(&residuals, &next_direction);
            if norm.is_nan() || norm < 1e-4 * solution.len().max(1) as f64 {
                return;
            }
            add_multiple(&mut next_direction, norm / previous_norm, &direction);
            (direction, previous_norm) = (next_direction, norm);
            let mut product =
                self.sum_projected(|entry| entry.equations.information * direction[entry.unknown]);
            add_multiple(&mut product, 1.0, &apply_prior(&direction, faulty_index));
            let step = norm / compute_dot_product(&direction, &product);
            add_multiple(solution, step, &direction);
            add_multiple(&mut residuals, -step, &product);
        }
    }
}

impl<'a> Patch<'a> {
    fn new(entries: Vec<Entry<'a>>) -> Self {
        let information = entries.iter().fold(Matrix4::identity() * 1e-3, |sum, entry| {
            sum + entry.motion_map.tr_mul(&(entry.equations.information * entry.motion_map))
        });
        Self { entries, motion_covariance: invert_symmetric(information) }
    }
}

/// Multiplies by the information of the prior: the identity, except for the position of `faulty_index`.
fn apply_prior(vectors: &[BiasVector], faulty_index: Option<usize>) -> Vec<BiasVector> {
    let mut products = vectors.to_vec();
    faulty_index.into_iter().for_each(|i| products[i].rows_mut(1, 2).scale_mut(FAULT_PRIOR_WEIGHT));
    products
}

/// Returns zero for a matrix that is not positive definite.
fn invert_symmetric(matrix: Matrix4<f64>) -> Matrix4<f64> {
    matrix.cholesky().map_or_else(Matrix4::zeros, |factor| factor.inverse())
}

fn add_multiple(target: &mut [BiasVector], factor: f64, source: &[BiasVector]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target += source * factor);
}

fn compute_dot_product(first: &[BiasVector], second: &[BiasVector]) -> f64 {
    first.iter().zip(second).map(|(first, second)| first.dot(second)).sum()
}
