//! Links a slow aircraft to the surface track that another sensor of its site has at its position.
//!
//! They are one aircraft, or a vessel with an aircraft above it, so the associator keeps them apart.

use rayon::prelude::*;
use trackmesh_types::{Cycle, Domain};

use super::{
    hints::Hint,
    store::Store,
    survey::Survey,
    track::{Handle, TrackState},
};
use crate::{
    association::associator::MAX_CANDIDATE_COUNT,
    estimate::Measurement,
    model::{
        domain::{assume_domain, may_hide_vessel},
        score::{Shares, compute_fit},
    },
};

/// The cost of a fit within four sigmas.
const MAX_FIT_COST: f64 = 8.0;

/// Gives the newer track of each such pair a hint.
pub fn link_slow_aircraft(store: &mut Store, survey: &Survey, cycle: Cycle) {
    if !survey.has_uncertain_domain {
        return;
    }
    let find_pair = |track: &TrackState| {
        let estimate = track.data.as_ref()?.fused.estimate;
        let is_slow = assume_domain(Domain::Unknown, estimate.velocity_mps) == Domain::Surface;
        (estimate.domain == Domain::Air && is_slow).then_some(())?;
        let own = predict_track(track, cycle)?;
        let predict_vessel = |handle: Handle| {
            let other = store.tracks.states.get(handle)?;
            predict_track(other, cycle)
                .filter(|it| have_shared_site(store, [(track, &own), (other, it)]))
        };
        let score_vessel = |handle: Handle| {
            let cost = compute_fit(&own, &predict_vessel(handle)?, Shares::default()).cost;
            (cost < MAX_FIT_COST).then_some((cost, store.tracks[handle].id?))
        };
        let vessels = survey.gater.list_nearest(&own, true, MAX_CANDIDATE_COUNT, predict_vessel);
        let (_, vessel_id) = vessels.filter_map(score_vessel).min_by(|a, b| a.0.total_cmp(&b.0))?;
        let mut ids = [track.id?, vessel_id];
        ids.sort_by_key(|id| id.get_issue_order());
        Some(ids)
    };
    let pairs: Vec<_> = store.tracks.states.par_values().filter_map(find_pair).collect();
    for [older_id, newer_id] in pairs {
        let Some(handle) = store.tracks.resolve_label(newer_id) else { continue };
        store.tracks[handle].hints.replace_hints([Hint::new(older_id, 0.0, cycle)], |_| false);
    }
}

fn predict_track(track: &TrackState, cycle: Cycle) -> Option<Measurement> {
    Some(track.data.filter(|_| !track.get_live_sources().is_empty())?.predict_to(cycle))
}

/// Returns whether `may_hide_vessel` holds for a radar of each track, and no radar holds both.
fn have_shared_site(store: &Store, tracks: [(&TrackState, &Measurement); 2]) -> bool {
    let [first, second] = tracks.map(|(track, measurement)| {
        track.get_live_sources().iter().map(move |source| {
            let site_m = store.radars.get(&source.radar).and_then(|radar| radar.position_m);
            (source.radar, Measurement::new(measurement.estimate, site_m))
        })
    });
    let mut pairs = first.flat_map(|own| second.clone().map(move |other| (own, other)));
    pairs.clone().all(|(own, other)| own.0 != other.0)
        && pairs.any(|(own, other)| may_hide_vessel(&own.1, &other.1))
}
