//! Keeps the clutter of two radars from passing for one target.
//!
//! A radar holds nearly every target in its range. So two new surface tracks that a third radar
//! should see and does not are more likely two false tracks than one real target.

use trackmesh_types::{Cycle, Domain, NodeId, TrackId};

use super::{Registry, claims::PendingClaim, track::TrackState};
use crate::CovarianceExt;

/// A surface track of one radar may be clutter until it has lasted this long.
pub const MAX_CLUTTER_CYCLES: u64 = 10;
/// A position is certainly in the range of a radar if it is this many sigmas inside.
pub const COVERAGE_SIGMA_COUNT: f64 = 3.0;

impl TrackState {
    pub fn may_be_clutter(&self, cycle: Cycle) -> bool {
        self.sources.len() == 1
            && cycle.cycles_since(self.created) <= MAX_CLUTTER_CYCLES
            && self.data.is_some_and(|data| data.estimate.domain == Domain::Surface)
    }
}

impl Registry {
    /// Returns whether `track` may be clutter, and a working radar other than its own and `partner`
    /// has it well within range. After a burst, that radar's source may be in another track.
    pub(super) fn is_unconfirmed_clutter(&self, track: &TrackState, partner: NodeId) -> bool {
        let cycle = self.open_cycle;
        let is_candidate = track.may_be_clutter(cycle) && !self.review.is_after_burst(cycle);
        let Some(data) = track.data.filter(|_| is_candidate) else { return false };
        let min_margin_m = COVERAGE_SIGMA_COUNT * data.estimate.position_covariance.trace().sqrt();
        self.radars.iter().any(|(&radar, state)| {
            radar != partner
                && radar != track.sources[0].radar
                && state.is_active(cycle)
                && self.compute_range_margin_m(radar, data.estimate.position_m) > min_margin_m
        })
    }

    /// Drops each new source that alone claims such a track. Its head then refers it with its own
    /// estimate, which the search for doubles tests with a narrow gate.
    pub(super) fn remove_clutter_claims(&self, claims: &mut Vec<PendingClaim>) {
        let is_lone = |id: &TrackId| {
            self.tracks
                .get(id)
                .is_some_and(|track| track.is_published && track.live_sources().len() == 1)
        };
        let mut ids: Vec<TrackId> = claims.iter().map(|claim| claim.to).filter(is_lone).collect();
        ids.sort_unstable();
        let ids: Vec<_> =
            ids.chunk_by(|a, b| a == b).filter(|run| run.len() == 1).map(|run| run[0]).collect();
        claims.retain(|claim| {
            ids.binary_search(&claim.to).is_err()
                || !self.is_unconfirmed_clutter(&self.tracks[&claim.to], claim.source.radar)
        });
    }
}
