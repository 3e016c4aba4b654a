//! Relates a transmitter to what does not fit its fix: the other one of its aircraft, the vessel of a
//! distress beacon, and a track that has left its berth.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Domain, Estimate, Fix, GeoPoint, LocalPlane, TrackId, TransponderId};

use super::{
    Transponders,
    comparer::predict_in_plane,
    evidence::{MAX_CLEAR_COST, MIN_MISFIT_COUNT},
    transmitter::Transmitter,
};
use crate::{
    association::gater::Gate,
    estimate::{CovarianceExt, add_scaled, dot, split_vector, subtract},
    model::score::{Shares, compute_fit},
    registry::{pin::TransmitterKey, store::Store, survey::Survey, track::Handle},
};

/// A distress beacon can be aboard a vessel within this distance of it.
const MAX_VESSEL_DISTANCE_M: f64 = 300.0;
/// The variance of the velocity of a vessel at a beacon, which may drift beside it.
const VESSEL_VELOCITY_VARIANCE: f64 = 25.0;
/// The last fixes of a ship, or of an aircraft, lie within this many `FixedPoint` units of latitude
/// of its position.
const SEARCH_BAND_E5: i32 = 3000;
/// A ship leaves its berth at up to this speed, and its path then points this close to the berth.
const MAX_DEPARTURE_SPEED_MPS: f64 = 6.0;
const MAX_BERTH_OFFSET_M: f64 = 100.0;
/// It bounds the time of one search in any crowd.
const MAX_EXAMINED_COUNT: usize = 4096;

/// Some transmitters, sorted by the latitude of their fixes.
struct LatitudeIndex(Vec<(i32, TransmitterKey)>);

impl LatitudeIndex {
    fn new<'a>(transmitters: impl Iterator<Item = (TransmitterKey, &'a Transmitter)>) -> Self {
        let mut entries: Vec<_> = transmitters.map(|(k, t)| (t.fix.position.lat_e5, k)).collect();
        entries.sort_unstable();
        Self(entries)
    }

    fn list_nearby(&self, fix: &Fix) -> impl Iterator<Item = TransmitterKey> {
        let count_below = |lat_e5| self.0.partition_point(|entry| entry.0 < lat_e5);
        let [start, middle, end] = [-SEARCH_BAND_E5, 0, SEARCH_BAND_E5]
            .map(|offset_e5| count_below(fix.position.lat_e5 + offset_e5));
        let start = start.max(middle.saturating_sub(MAX_EXAMINED_COUNT / 2));
        self.0[start..end].iter().take(MAX_EXAMINED_COUNT).map(|entry| entry.1)
    }
}

impl Transponders {
    /// Makes one transmitter of the AIS and the ADS-B of an aircraft.
    pub(super) fn pair_aircraft(&mut self, store: &mut Store, cycle: Cycle) {
        let list_single = |is_ais: bool| {
            self.transmitters.iter().filter(move |(_, transmitter)| {
                transmitter.fix.domain == Domain::Air
                    && matches!(transmitter.id, TransponderId::Mmsi(_)) == is_ais
                    && transmitter.other_address.is_none()
                    && transmitter.fix_count > 0
                    && !transmitter.is_coasting(cycle)
            })
        };
        if list_single(true).next().is_none() {
            return;
        }
        let (index, mut findings) = (LatitudeIndex::new(list_single(false)), Vec::new());
        for (key, ais) in list_single(true) {
            let fits = |&other: &TransmitterKey| {
                compute_mutual_cost(ais, &self.transmitters[other], cycle) <= MAX_CLEAR_COST
            };
            let partners: SmallVec<[_; 2]> = index.list_nearby(&ais.fix).filter(fits).collect();
            findings.push((key, partners.first().copied().filter(|_| partners.len() == 1)));
        }
        for (key, partner) in findings {
            let Some(ais) = self.transmitters.get_mut(key) else { continue };
            let first_count = ais.partner_fix_count.unwrap_or(ais.fix_count);
            ais.partner_fix_count = partner.map(|_| first_count);
            let is_corroborated = ais.fix_count + 1 >= first_count + MIN_MISFIT_COUNT;
            let is_single = |&other: &TransmitterKey| {
                self.transmitters.get(other).is_some_and(|other| other.other_address.is_none())
            };
            let Some(partner) = partner.filter(is_single) else { continue };
            let tracks = [partner, key].map(|key| store.tracks.find_pinned_track(key));
            if tracks.iter().all(Option::is_some) && !is_corroborated {
                continue;
            }
            // The first address keeps the ID if they part, so it is the one that owns the older.
            let mut keys = [partner, key];
            keys.sort_by_key(|&key| {
                let id =
                    store.tracks.find_pinned_track(key).and_then(|track| store.tracks[track].id);
                (!self.transmitters[key].owns_id, id.is_none(), id.map(TrackId::get_issue_order))
            });
            if let Some(other) = self.merge_transmitters(store, keys[0], keys[1]) {
                self.keys.entry(other.id).or_default().push(keys[0]);
                self.transmitters[keys[0]].other_address = Some(other.id);
            }
        }
    }

    /// Notes the vessels near each distress beacon. It can be aboard or in the water beside one, so
    /// it never joins their tracks.
    pub(super) fn link_beacons(&mut self, store: &Store, survey: &Survey, cycle: Cycle) {
        let is_beacon = |transmitter: &Transmitter| transmitter.id.is_distress_beacon();
        let beacons: Vec<_> =
            self.transmitters.iter().filter(|(_, t)| is_beacon(t)).map(|(key, _)| key).collect();
        if beacons.is_empty() {
            return;
        }
        let is_unheld_ship = |(_, t): &(TransmitterKey, &Transmitter)| {
            t.fix.domain == Domain::Surface && !is_beacon(t) && t.is_position_shown
        };
        let index = LatitudeIndex::new(self.transmitters.iter().filter(is_unheld_ship));
        for key in beacons {
            let beacon = &self.transmitters[key];
            let mut vessels = list_radar_vessels(beacon, store, survey, cycle);
            let plane = LocalPlane::new(beacon.fix.position.into());
            let position_m = beacon.predict_estimate(&plane, cycle).position_m;
            vessels.extend(index.list_nearby(&beacon.fix).filter_map(|other| {
                let other_m = self.transmitters[other].predict_estimate(&plane, cycle).position_m;
                let distance_m = split_vector(subtract(other_m, position_m)).0;
                Some((distance_m, store.tracks.find_pinned_track(other)?))
            }));
            vessels.retain(|&(distance_m, _)| distance_m <= MAX_VESSEL_DISTANCE_M);
            vessels.sort_by(|a, b| a.0.total_cmp(&b.0));
            self.transmitters[key].nearby_vessels = vessels.into_iter().map(|v| v.1).collect();
        }
    }
}

/// Returns the cost of the fit of two transmitters in `cycle`.
pub fn compute_mutual_cost(first: &Transmitter, second: &Transmitter, cycle: Cycle) -> f64 {
    let [first_point, second_point] = [first, second].map(|t| GeoPoint::from(t.fix.position));
    let elapsed_s = first.time.seconds_since(second.time);
    if first_point.to_ecef().distance_m(second_point.to_ecef())
        > first.fix.compute_reach_m(elapsed_s)
    {
        return f64::INFINITY;
    }
    let plane = LocalPlane::new(first_point);
    let [first, second] = [first, second].map(|t| t.predict_estimate(&plane, cycle).into());
    compute_fit(&first, &second, Shares::default()).cost
}

/// Returns the radar tracks around `beacon`, each with its distance.
fn list_radar_vessels(
    beacon: &Transmitter,
    store: &Store,
    survey: &Survey,
    cycle: Cycle,
) -> Vec<(f64, Handle)> {
    let Some(estimate) = predict_in_plane(beacon, store, cycle) else { return Vec::new() };
    let search = Estimate { velocity_variance: VESSEL_VELOCITY_VARIANCE, ..estimate };
    let measure = |(handle, other): (Handle, Estimate)| {
        (split_vector(subtract(other.position_m, estimate.position_m)).0, handle)
    };
    list_gated_tracks(search, store, survey, cycle).into_iter().map(measure).collect()
}

/// Returns the tracks that have appeared since the last fix of the moored `ship`, and can have come
/// from its berth since then. Only its next fix shows whether it has left.
pub fn list_departed_tracks(
    ship: &Transmitter,
    store: &Store,
    survey: &Survey,
    cycle: Cycle,
) -> Vec<Handle> {
    let Some(berth) = predict_in_plane(ship, store, cycle) else { return Vec::new() };
    let age_s = ship.compute_age_s(cycle);
    let sigma_m = MAX_DEPARTURE_SPEED_MPS * age_s / 3.0;
    let search = Estimate {
        position_covariance: berth.position_covariance.add_isotropic(sigma_m * sigma_m),
        velocity_variance: VESSEL_VELOCITY_VARIANCE,
        observation_age_s: 0.0,
        ..berth
    };
    let has_departed = |&(handle, other): &(Handle, Estimate)| {
        let track = &store.tracks[handle];
        let (offset_m, velocity_mps) =
            (subtract(other.position_m, berth.position_m), other.velocity_mps);
        let voyage_s = dot(offset_m, velocity_mps) / dot(velocity_mps, velocity_mps);
        let miss_m = split_vector(add_scaled(offset_m, -voyage_s.min(age_s), velocity_mps)).0;
        track.pin.is_none()
            && track.known_since > ship.time.to_cycle()
            && voyage_s > 0.0
            && miss_m <= MAX_BERTH_OFFSET_M + split_vector(offset_m).0 / 4.0
    };
    let tracks = list_gated_tracks(search, store, survey, cycle).into_iter();
    tracks.filter(has_departed).map(|(handle, _)| handle).collect()
}

/// Returns whether `transmitter` can have reached a radar track without a transmitter since its fix.
pub fn has_reachable_track(
    transmitter: &Transmitter,
    store: &Store,
    survey: &Survey,
    cycle: Cycle,
) -> bool {
    let Some(start) = predict_in_plane(transmitter, store, transmitter.time.to_cycle()) else {
        return false;
    };
    let reach_m = transmitter.fix.compute_reach_m(transmitter.compute_age_s(cycle));
    let search = Estimate {
        position_covariance: start.position_covariance.add_isotropic((reach_m / 3.0).powi(2)),
        velocity_variance: VESSEL_VELOCITY_VARIANCE + dot(start.velocity_mps, start.velocity_mps),
        observation_age_s: 0.0,
        ..start
    };
    list_gated_tracks(search, store, survey, cycle).into_iter().any(|(handle, other)| {
        store.tracks[handle].pin.is_none()
            && split_vector(subtract(other.position_m, start.position_m)).0 <= reach_m
    })
}

fn list_gated_tracks(
    search: Estimate,
    store: &Store,
    survey: &Survey,
    cycle: Cycle,
) -> Vec<(Handle, Estimate)> {
    let mut tracks = Vec::new();
    survey.gater.visit_candidates(&Gate::new(&search.into(), 0.0), |handle| {
        let data = store.tracks.states.get(handle).and_then(|track| track.data);
        tracks.extend(data.map(|data| (handle, data.predict_to(cycle).estimate)));
    });
    tracks
}
