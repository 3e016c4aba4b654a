//! Compares the fix of a transmitter with the radar tracks near it, by the fit of radar sources.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Domain, Estimate, GeoPoint};

use super::transmitter::{TRACKER_LAG_S, Transmitter};
use crate::{
    association::{
        choice::{CROSS_DOMAIN_COST, compute_local_density},
        gater::Gater,
    },
    estimate::{CovarianceExt, Measurement, split_vector, subtract},
    model::{
        domain::{MAX_SURFACE_SPEED_MPS, get_domain_index},
        score::{Fit, Shares, compute_fit},
        slant::MAX_CROSS_DOMAIN_ALTITUDE_M,
    },
    registry::{store::Store, survey::Survey, track::Handle},
    sensor::Coverage,
};

const CANDIDATE_COUNT: usize = 6;
/// The probability that a transmitter is not where it says, or that all radars miss it together.
const FALSE_POSITION_SHARE: f64 = 0.02;
/// A position is covered if the radars there would miss a target with under e to the minus this.
const MIN_COVERAGE_WEIGHT: f64 = 1.5;
/// A radar does not see the vessel or the aircraft that carries it.
const MIN_RANGE_M: f64 = 300.0;
/// A chart of the registry is of no use farther from its origin.
const MAX_PLANE_DISTANCE_M: f64 = 3e6;
/// The echo of a ship can move this far from its antenna, plus its length.
const MAX_ECHO_SHIFT_M: f64 = 100.0;
const MAX_SIGMA_COUNT: f64 = 2.5;

/// What the age of a fix allows a comparison to show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FixKind {
    /// Its successor follows within a minute.
    Frequent,
    /// Of a ship at rest, which would report its departure. It holds until its successor is overdue.
    Rare,
    /// It is too old to rule out a track, since the target may have manoeuvred unseen.
    Late,
}

/// One fix and one radar track, predicted to the same cycle.
#[derive(Clone, Copy, Debug)]
pub struct Comparison {
    pub track: Handle,
    /// Otherwise the track is a prediction, and the comparison is no evidence.
    pub has_data: bool,
    /// The log-likelihood ratio that the track is the transmitter, against its being another target
    /// while no radar holds the transmitter.
    pub score: f64,
    pub cost: f64,
    /// The cost if the fix had the position of the track.
    pub velocity_cost: f64,
    /// From the fix to the track.
    pub offset_m: [f64; 2],
    pub velocity_offset_mps: [f64; 2],
    pub velocity_variance: f64,
    /// The largest offset that those errors and the stated length explain.
    pub max_offset_m: f64,
    /// The lower of the two speeds.
    pub speed_mps: f64,
    /// The transmitter is an aircraft, and the track may be a vessel.
    pub is_cross_domain: bool,
}

pub struct Comparer<'a> {
    pub store: &'a Store,
    pub survey: &'a Survey,
    /// Holds the tracks that can be candidates.
    pub gater: &'a Gater<Handle>,
    pub cycle: Cycle,
}

impl Comparer<'_> {
    /// Compares `transmitter` with the tracks nearby, and with `own_track` at any distance.
    pub fn list_comparisons(
        &self,
        transmitter: &Transmitter,
        own_track: Option<Handle>,
    ) -> SmallVec<[Comparison; 2]> {
        let Some(own) = predict_for_comparison(transmitter, self.store, self.cycle) else {
            return SmallVec::new();
        };
        let find_measurement = |handle| {
            let track = self.store.tracks.states.get(handle)?;
            Some(track.data.filter(|_| !track.sources.is_empty())?.predict_to(self.cycle))
        };
        // A radar without the air domain reports a low aircraft as a ship.
        let crosses_domains = self.survey.has_uncertain_domain
            && own.estimate.domain == Domain::Air
            && own.estimate.altitude_m.is_none_or(|m| m < MAX_CROSS_DOMAIN_ALTITUDE_M);
        let nearest =
            self.gater.list_nearest(&own, crosses_domains, CANDIDATE_COUNT, find_measurement);
        let mut handles: SmallVec<[Handle; 8]> = nearest.chain(own_track).collect();
        handles.sort_unstable();
        handles.dedup();
        // The errors of a fix include a stated length, which rules out a longer hull.
        let shares =
            if transmitter.get_length_m() > 0.0 { Shares::default() } else { Shares::PRIOR };
        let fit_track = |handle| {
            let other = find_measurement(handle)?;
            Some(((handle, other), compute_fit(&own, &other, shares)))
        };
        let (tracks, fits): (SmallVec<[_; 2]>, SmallVec<[Fit; 2]>) =
            handles.into_iter().filter_map(fit_track).unzip();
        let local_density = compute_local_density(&fits);
        let create_comparison = |((handle, other), fit): ((Handle, Measurement), Fit)| {
            let (own_estimate, estimate) = (&own.estimate, &other.estimate);
            let is_cross_domain = own_estimate.domain == Domain::Air
                && estimate.domain != Domain::Air
                && split_vector(estimate.velocity_mps).0 <= MAX_SURFACE_SPEED_MPS;
            let Estimate { position_m, altitude_m, .. } = *estimate;
            let moved = Estimate { position_m, altitude_m, ..*own_estimate };
            let score = self.score_fit(handle, own_estimate, fit, local_density)?
                - if is_cross_domain { CROSS_DOMAIN_COST } else { 0.0 };
            let [own_mps, other_mps] = [own_estimate, estimate].map(|e| e.velocity_mps);
            let offset_m = subtract(position_m, own_estimate.position_m);
            let covariance = own_estimate.position_covariance.add(estimate.position_covariance);
            Some(Comparison {
                track: handle,
                has_data: has_radar_data(self.store, handle, self.cycle),
                score,
                cost: fit.cost,
                velocity_cost: match own_track == Some(handle) {
                    true => compute_fit(&moved.into(), &other, Shares::PRIOR).cost,
                    false => fit.cost,
                },
                offset_m,
                velocity_offset_mps: subtract(other_mps, own_mps),
                velocity_variance: own_estimate.velocity_variance + estimate.velocity_variance,
                // A slant range, or a tracker that trails a turn, adds to the offset of an aircraft.
                max_offset_m: match own_estimate.domain {
                    Domain::Air => f64::INFINITY,
                    _ => {
                        MAX_ECHO_SHIFT_M
                            + transmitter.get_length_m()
                            + MAX_SIGMA_COUNT * covariance.trace().sqrt()
                    }
                },
                speed_mps: split_vector(own_mps).0.min(split_vector(other_mps).0),
                is_cross_domain,
            })
        };
        tracks.into_iter().zip(fits).filter_map(create_comparison).collect()
    }

    /// Returns whether watching radars should detect `transmitter`.
    pub fn is_covered(&self, transmitter: &Transmitter) -> bool {
        let Some(estimate) = predict_in_plane(transmitter, self.store, self.cycle) else {
            return false;
        };
        let Estimate { position_m, domain, .. } = estimate;
        let radars = self.survey.coverage.list_radars(position_m, domain);
        let others =
            radars.filter(|r| split_vector(subtract(position_m, r.position_m)).0 > MIN_RANGE_M);
        // The weight of a radar follows the share of its tracks that are bound, so it needs some.
        // An empty list shows an absence only after the first scan and its latency.
        let get_weight = |coverage: &Coverage| match self.store.radars.get(&coverage.radar) {
            Some(radar)
                if radar.count_tracks() == 0
                    && radar.sensor.is_some_and(|s| s.unscanned_percent == 0) =>
            {
                -libm::log(radar.detection[get_domain_index(domain)].get_miss_probability())
            }
            _ => coverage.weights[get_domain_index(domain)],
        };
        others.map(get_weight).sum::<f64>() >= MIN_COVERAGE_WEIGHT
    }

    fn score_fit(&self, track: Handle, own: &Estimate, fit: Fit, density: f64) -> Option<f64> {
        let mut sources = self.store.tracks[track].sources.iter();
        let radar = sources.find_map(|source| self.store.radars.get(&source.radar))?;
        let prior = self.survey.compute_prior(radar, own);
        let missed_share = libm::exp(-prior.expected_support).max(FALSE_POSITION_SHARE);
        let score = fit.log_density - libm::log((prior.target_density + density) * missed_share);
        Some(score.max(-1e3))
    }
}

/// A restored track has no inputs, and may have the position of its transmitter.
pub fn has_radar_data(store: &Store, handle: Handle, cycle: Cycle) -> bool {
    let track = &store.tracks[handle];
    !track.is_coasting(cycle) && !track.inputs.is_empty() && !track.sources.is_empty()
}

/// Returns the cost of the last data of the track of `handle`, if the target has kept its velocity
/// since the fix of `transmitter`.
pub fn compute_straight_cost(
    transmitter: &Transmitter,
    store: &Store,
    handle: Handle,
) -> Option<f64> {
    let data = store.tracks[handle].data?;
    let predicted = predict_in_plane(transmitter, store, data.cycle)?;
    // The fit allows for a manoeuvre according to the age.
    let own = Estimate { observation_age_s: 0.0, ..predicted };
    Some(compute_fit(&own.into(), &data.fused, Shares::PRIOR).cost)
}

pub fn predict_in_plane(
    transmitter: &Transmitter,
    store: &Store,
    cycle: Cycle,
) -> Option<Estimate> {
    let point = GeoPoint::from(transmitter.fix.position).to_ecef();
    let chart = store.atlas.find_chart(point)?;
    (chart.plane.measure_distance_m(point) < MAX_PLANE_DISTANCE_M)
        .then(|| chart.embed_estimate(transmitter.predict_estimate(&chart.plane, cycle)))
}

/// A ship with rare fixes makes no manoeuvre, but wanders at the speed that it has reported.
/// Any other transmitter is ahead of the radars by the manoeuvre that its fixes show.
fn predict_for_comparison(
    transmitter: &Transmitter,
    store: &Store,
    cycle: Cycle,
) -> Option<Measurement> {
    let mut estimate = predict_in_plane(transmitter, store, cycle)?;
    if transmitter.classify_fix(cycle) == FixKind::Rare {
        let variance = split_vector(estimate.velocity_mps).0.powi(2) / 2.0;
        let drift_variance = variance * estimate.observation_age_s.powi(2);
        estimate.position_covariance = estimate.position_covariance.add_isotropic(drift_variance);
        estimate.velocity_variance += variance;
        estimate.observation_age_s = 0.0;
    } else {
        let lag_mps = transmitter.acceleration_mps2 * TRACKER_LAG_S;
        let lag_m = lag_mps * TRACKER_LAG_S / 2.0;
        estimate.position_covariance =
            estimate.position_covariance.add_isotropic(lag_m * lag_m / 2.0);
        estimate.velocity_variance += lag_mps * lag_mps / 2.0;
    }
    Some(estimate.into())
}
