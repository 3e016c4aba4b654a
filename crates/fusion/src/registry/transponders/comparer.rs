//! Compares the fix of a transmitter with the radar tracks near it, by the fit of radar sources.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Domain, Estimate, GeoPoint};

use super::{
    comparison::{Comparison, FixKind},
    trails::Trails,
    transmitter::{TRACKER_LAG_S, Transmitter},
};
use crate::{
    association::{
        choice::{CROSS_DOMAIN_COST, compute_local_density},
        gater::Gater,
    },
    estimate::{CovarianceExt, Measurement, split_vector, subtract},
    model::{
        domain::{MAX_SURFACE_SPEED_MPS, get_domain_index},
        score::{Fit, Shares, compute_fit, compute_rough_distance},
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
/// A tangent plane of the registry is of no use farther from its origin.
const MAX_PLANE_DISTANCE_M: f64 = 3e6;
/// The echo of a ship can move this far from its antenna, plus its length.
const MAX_ECHO_SHIFT_M: f64 = 100.0;
const MAX_SIGMA_COUNT: f64 = 2.5;

/// The states of a transmitter and of a radar track at one instant.
struct Pair {
    track: Handle,
    own: Measurement,
    other: Measurement,
    is_past: bool,
}

pub struct Comparer<'a> {
    pub store: &'a Store,
    pub survey: &'a Survey,
    /// Holds the tracks that can be candidates.
    pub gater: &'a Gater<Handle>,
    pub trails: &'a Trails,
    pub cycle: Cycle,
}

impl Comparer<'_> {
    /// Compares `transmitter` with the tracks nearby, and with `own_track` at any distance.
    pub fn list_comparisons(
        &self,
        transmitter: &Transmitter,
        own_track: Option<Handle>,
    ) -> SmallVec<[Comparison; 2]> {
        let mut pairs = self.list_current_pairs(transmitter, own_track).unwrap_or_default();
        if transmitter.is_delayed(self.cycle) && transmitter.has_unscored_fix() {
            self.use_past_states(transmitter, own_track, &mut pairs);
        }
        // The errors of a fix include a stated length, which rules out a longer hull.
        let shares =
            if transmitter.get_length_m() > 0.0 { Shares::default() } else { Shares::PRIOR };
        let fits: SmallVec<[Fit; 2]> =
            pairs.iter().map(|pair| compute_fit(&pair.own, &pair.other, shares)).collect();
        let local_density = compute_local_density(&fits);
        let create_comparison = |(pair, fit): (&Pair, Fit)| {
            let (own, other) = (&pair.own.estimate, &pair.other.estimate);
            let [own_mps, other_mps] = [own, other].map(|e| split_vector(e.velocity_mps).0);
            let is_cross_domain = own.domain == Domain::Air
                && other.domain != Domain::Air
                && other_mps <= MAX_SURFACE_SPEED_MPS;
            let moved =
                Estimate { position_m: other.position_m, altitude_m: other.altitude_m, ..*own };
            let sigma_m = own.position_covariance.add(other.position_covariance).trace().sqrt();
            Some(Comparison {
                track: pair.track,
                has_data: has_radar_data(self.store, pair.track, self.cycle),
                score: self.score_fit(pair.track, own, fit, local_density)?
                    - if is_cross_domain { CROSS_DOMAIN_COST } else { 0.0 },
                cost: fit.cost,
                velocity_cost: match own_track == Some(pair.track) {
                    true => compute_fit(&moved.into(), &pair.other, Shares::PRIOR).cost,
                    false => fit.cost,
                },
                offset_m: subtract(other.position_m, own.position_m),
                velocity_offset_mps: subtract(other.velocity_mps, own.velocity_mps),
                velocity_variance: own.velocity_variance + other.velocity_variance,
                // A slant range, or a tracker that trails a turn, adds to the offset of an aircraft.
                max_offset_m: match own.domain {
                    Domain::Air => f64::INFINITY,
                    _ => MAX_ECHO_SHIFT_M + transmitter.get_length_m() + MAX_SIGMA_COUNT * sigma_m,
                },
                speed_mps: own_mps.min(other_mps),
                is_cross_domain,
                is_past: pair.is_past,
            })
        };
        pairs.iter().zip(fits).filter_map(create_comparison).collect()
    }

    fn list_current_pairs(
        &self,
        transmitter: &Transmitter,
        own_track: Option<Handle>,
    ) -> Option<Vec<Pair>> {
        let own = predict_for_comparison(transmitter, self.store, self.cycle)?;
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
        let create_pair =
            |track| Some(Pair { track, own, other: find_measurement(track)?, is_past: false });
        Some(handles.into_iter().filter_map(create_pair).collect())
    }

    /// Replaces the `pairs` of the tracks that had data at the time of the fix by their states then.
    fn use_past_states(
        &self,
        transmitter: &Transmitter,
        own_track: Option<Handle>,
        pairs: &mut Vec<Pair>,
    ) -> Option<()> {
        let (store, sample) = (self.store, self.trails.find_sample(transmitter.time)?);
        let observation_age_s = transmitter.compute_age_s(sample.cycle).abs();
        let own = predict_in_plane(transmitter, store, sample.cycle)?;
        let own = Measurement::from(Estimate { observation_age_s, ..own });
        let nearby = sample.list_nearby(store, transmitter.fix.position, transmitter.fix.domain);
        let mut past: Vec<_> = nearby
            .filter(|&(track, _)| !store.tracks[track].sources.is_empty())
            .map(|(track, other)| Pair { track, own, other: other.into(), is_past: true })
            .collect();
        past.sort_by_cached_key(|pair| compute_rough_distance(&own, &pair.other).to_bits());
        pairs.retain(|pair| {
            Some(pair.track) == own_track || store.tracks[pair.track].fresh_since > sample.cycle
        });
        for pair in past.into_iter().take(CANDIDATE_COUNT).rev() {
            pairs.retain(|other| other.track != pair.track);
            pairs.push(pair);
        }
        Some(())
    }

    /// Returns whether watching radars should detect `transmitter`.
    pub fn is_covered(&self, transmitter: &Transmitter) -> bool {
        predict_in_plane(transmitter, self.store, self.cycle)
            .is_some_and(|it| self.covers_state(it))
    }

    /// Like `is_covered`, for the position of its fix.
    pub fn is_fix_covered(&self, transmitter: &Transmitter) -> bool {
        let estimate = predict_in_plane(transmitter, self.store, transmitter.time.to_cycle());
        estimate.is_some_and(|it| self.covers_state(it))
    }

    fn covers_state(&self, Estimate { position_m, domain, .. }: Estimate) -> bool {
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
    let tangent_plane = store.projection.find_plane(point)?;
    (tangent_plane.local.measure_distance_m(point) < MAX_PLANE_DISTANCE_M).then(|| {
        tangent_plane.embed_estimate(transmitter.predict_estimate(&tangent_plane.local, cycle))
    })
}

/// A ship with rare fixes makes no manoeuvre, but wanders at the speed that it has reported.
/// Any other transmitter is ahead of the radars by the manoeuvre that its fixes show.
pub fn predict_for_comparison(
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
