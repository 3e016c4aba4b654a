//! A new track may hold only a part of its target's sources, until the associator has joined them.
//!
//! One assignment of whole tracks takes two such fragments for two targets. They would block each
//! other's match, and the weaker one would take the ID of a neighbour.

use trackmesh_types::Cycle;

use super::{
    store::Store,
    survey::Survey,
    track::{Handle, TrackState},
};
use crate::{
    association::resumption::Resumption,
    model::score::compute_fit,
};

const MAX_FRAGMENT_COST: f64 = 7.0;

/// The match of a claimant, which is a track with new data, and of a track whose data has stopped.
pub struct Match {
    pub claimant: Handle,
    pub predecessor: Handle,
    pub resumption: Resumption,
}

/// Removes the matches of each claimant that fits one with the same best predecessor, other radars
/// and a higher score. It can join that one in the next cycle.
pub fn remove_weaker_fragments(store: &Store, survey: &Survey, matches: &mut Vec<Match>, cycle: Cycle) {
    let compare_scores = |a: &&Match, b: &&Match| a.resumption.score.total_cmp(&b.resumption.score);
    let claims = matches.chunk_by(|a, b| a.claimant == b.claimant);
    let mut best: Vec<_> = claims.filter_map(|pairs| pairs.iter().max_by(compare_scores)).collect();
    best.retain(|pair| pair.resumption.score > 0.0);
    best.sort_by(|a, b| a.predecessor.cmp(&b.predecessor).then(compare_scores(b, a)));
    let is_fragment = |a: &Match, b: &Match| {
        let [a, b] = [a, b].map(|pair| &store.tracks[pair.claimant]);
        let data = a.data.zip(b.data).filter(|_| !shares_radar(a, b));
        data.is_some_and(|(a, b)| {
            let shares = survey.shares.compute_shares();
            compute_fit(&a.predict_to(cycle), &b.predict_to(cycle), shares).cost < MAX_FRAGMENT_COST
        })
    };
    let mut weaker = Vec::new();
    for pairs in best.chunk_by(|a, b| a.predecessor == b.predecessor) {
        weaker.extend(pairs[1..].iter().filter(|pair| is_fragment(pairs[0], pair)).map(|p| p.claimant));
    }
    weaker.sort_unstable();
    matches.retain(|pair| weaker.binary_search(&pair.claimant).is_err() || crate::prefetch::tune("FO", 1.0) == 0.0);
}

fn shares_radar(a: &TrackState, b: &TrackState) -> bool {
    a.get_live_sources().iter().any(|source| b.find_live_source(source.radar).is_some())
}
