//! Pairs the AIS and the ADS-B transmitter of one aircraft, so that it has one track without radars.

use trackmesh_types::{Cycle, Domain, Estimate, LocalPlane, TrackId, TransponderId};

use super::{
    association::{Emitters, MAX_CLEAR_COST},
    emitter::{Emitter, EmitterKey, MIN_MISFIT_COUNT},
};
use crate::model::score::{Shares, compute_fit};

/// An AIS fix is tested against the ADS-B fixes within 0.05° of latitude and 0.3° of longitude.
const SEARCH_RADII_E5: [i32; 2] = [5_000, 30_000];
/// Bounds the work for one fix in a flood of addresses.
const MAX_CANDIDATE_COUNT: usize = 128;

/// Ends the pairs whose fixes no longer fit, and forms those that have no alternative.
pub fn update_pairs(emitters: &mut Emitters, cycle: Cycle) {
    let aircraft =
        emitters.iter().filter(|(_, e)| e.fix.domain == Domain::Air && !e.is_coasting(cycle));
    let (ais_keys, mut adsb_keys): (Vec<_>, Vec<_>) = (aircraft.map(|(key, _)| key))
        .partition(|&key| matches!(emitters[key].id, TransponderId::Mmsi(_)));
    if ais_keys.is_empty() {
        return;
    }
    adsb_keys.sort_by_key(|&key| emitters[key].fix.position.lat_e5);
    for key in ais_keys {
        let partner =
            emitters[key].partner.and_then(|other| emitters.get_disjoint_mut([key, other]));
        if let Some([ais, adsb]) = partner {
            if ais.paired_time != ais.time && !adsb.is_coasting(cycle) {
                ais.pair_misfit_count =
                    if fixes_agree(ais, adsb) { 0 } else { ais.pair_misfit_count + 1 };
                ais.paired_time = ais.time;
            }
            if ais.pair_misfit_count >= MIN_MISFIT_COUNT {
                (ais.partner, adsb.partner, ais.pair_misfit_count) = (None, None, 0);
            }
        } else if let Some(other) = find_partner(emitters, &emitters[key], &adsb_keys) {
            (emitters[key].partner, emitters[other].partner) = (Some(other), Some(key));
        }
    }
}

/// Leaves each pair without a radar track with one ID, on the emitter that has the better fix.
/// Returns each other ID with its survivor.
pub fn merge_own_tracks(emitters: &mut Emitters, cycle: Cycle) -> Vec<(TrackId, TrackId)> {
    let mut merges = Vec::new();
    let ais_emitters = emitters.iter().filter(|(_, e)| matches!(e.id, TransponderId::Mmsi(_)));
    let pairs: Vec<_> = ais_emitters.filter_map(|(key, e)| Some([key, e.partner?])).collect();
    for keys in pairs {
        let Some([ais, adsb]) = emitters.get_disjoint_mut(keys) else { continue };
        let ids = ais.get_listed_id().into_iter().chain(adsb.get_listed_id());
        let oldest_id = ids.clone().min_by_key(|id| id.get_issue_order());
        let Some(into) = oldest_id.filter(|_| ais.label.is_none() && adsb.label.is_none()) else {
            continue;
        };
        merges.extend(ids.filter(|&id| id != into).map(|id| (id, into)));
        let is_ais_better = adsb.is_coasting(cycle) && ais.time > adsb.time;
        let (shown, hidden) = if is_ais_better { (ais, adsb) } else { (adsb, ais) };
        (shown.own_id, shown.is_inherited, shown.origin) = (Some(into), false, None);
        shown.unseen_cycle_count = shown.unseen_cycle_count.max(hidden.unseen_cycle_count);
        (hidden.own_id, hidden.identity, hidden.is_position_shown) = (None, None, false);
    }
    merges
}

/// `adsb_keys` are sorted by latitude.
fn find_partner(
    emitters: &Emitters,
    ais: &Emitter,
    adsb_keys: &[EmitterKey],
) -> Option<EmitterKey> {
    let measure_offsets_e5 = |key: &EmitterKey| {
        let (own, other) = (ais.fix.position, emitters[*key].fix.position);
        [other.lat_e5 - own.lat_e5, other.lon_e5 - own.lon_e5]
    };
    let [start, end] = [-SEARCH_RADII_E5[0], SEARCH_RADII_E5[0]]
        .map(|limit_e5| adsb_keys.partition_point(|key| measure_offsets_e5(key)[0] < limit_e5));
    let mut candidates = (adsb_keys[start..end].iter().copied().take(MAX_CANDIDATE_COUNT))
        .filter(|key| measure_offsets_e5(key)[1].abs() <= SEARCH_RADII_E5[1])
        .filter(|&key| fixes_agree(ais, &emitters[key]));
    let key = candidates.next().filter(|_| candidates.next().is_none())?;
    emitters[key].partner.is_none_or(|other| !emitters.contains_key(other)).then_some(key)
}

/// Compares them at the time of the AIS fix, with no allowance for a manoeuvre.
fn fixes_agree(ais: &Emitter, adsb: &Emitter) -> bool {
    let plane = LocalPlane::new(ais.fix.position.into());
    let [first, second] = [ais, adsb].map(|emitter| {
        let estimate = emitter.predict_estimate(&plane, ais.time.to_cycle());
        Estimate { observation_age_s: 0.0, ..estimate }.into()
    });
    compute_fit(&first, &second, Shares::PRIOR).cost <= MAX_CLEAR_COST
}
