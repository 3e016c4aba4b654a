//! Keeps the clutter of two radars from passing for one target.
//!
//! A radar holds nearly every target in its range. So two new surface tracks that a third radar
//! should see and does not are more likely two false tracks than one real target.

use trackmesh_types::{Cycle, Domain, NodeId, TrackId};

use super::{
    Registry,
    claims::PendingClaim,
    track::{TrackData, TrackState},
};
use crate::{CovarianceExt, estimate::ASSOCIATION_GATE};

/// A surface track of one radar may be clutter until it has lasted this long.
pub const MAX_CLUTTER_CYCLES: u64 = 10;
/// A position is certainly in the range of a radar if it is this many sigmas inside.
pub const COVERAGE_SIGMA_COUNT: f64 = 3.0;
/// The most tracks that are tested for paired clutter while a cycle closes.
const MAX_SPLIT_CANDIDATE_COUNT: usize = 1000;

impl TrackState {
    pub fn may_be_clutter(&self, cycle: Cycle) -> bool {
        // The age of a restored track is unknown.
        let first_cycle =
            if self.was_confirmed { self.created } else { self.created.max(self.restored) };
        self.sources.len() == 1
            && cycle.cycles_since(first_cycle) <= MAX_CLUTTER_CYCLES
            && self.data.is_some_and(|data| data.estimate.domain == Domain::Surface)
    }

    pub fn may_be_ended_clutter(&self) -> bool {
        self.sources_ended.is_some()
            && !self.was_confirmed
            && self.data.is_some_and(|data| self.may_be_clutter(data.cycle))
    }
}

impl Registry {
    /// Returns whether `track` may be clutter, and a working radar other than its own and `partner`
    /// has it well within range. After a burst, that radar's source may be in another track.
    pub(super) fn is_unconfirmed_clutter(&self, track: &TrackState, partner: NodeId) -> bool {
        let cycle = self.open_cycle;
        let is_candidate = (track.may_be_clutter(cycle) || track.may_be_ended_clutter())
            && !(track.was_confirmed && track.is_coasting(cycle))
            && !self.review.is_after_burst(cycle);
        is_candidate && self.is_covered_by_third_radar(track, [track.sources[0].radar, partner])
    }

    /// Returns whether a radar other than `radars` was active, and had `track` well within range.
    fn is_covered_by_third_radar(&self, track: &TrackState, radars: [NodeId; 2]) -> bool {
        let Some(TrackData { estimate, cycle, .. }) = track.data else { return false };
        let min_margin_m = COVERAGE_SIGMA_COUNT * estimate.position_covariance.trace().sqrt();
        self.radars.iter().any(|(&radar, state)| {
            !radars.contains(&radar)
                && state.is_active(cycle)
                && self.compute_range_margin_m(radar, estimate.position_m) > min_margin_m
        })
    }

    /// Splits each new surface track of two sources that a third radar does not confirm. A
    /// head lacks the radars' ranges, and has paired the sources with its wide gate. The search for
    /// doubles tests the two tracks once each has data of its own.
    pub(super) fn split_clutter_pairs(&mut self, cycle: Cycle) {
        if self.is_forming || self.review.is_after_burst(cycle) {
            return;
        }
        let find_split = |id: TrackId| {
            let track = self.tracks.get(&id)?;
            let &[first, second] = track.live_sources() else { return None };
            let data = track.data.filter(|data| data.estimate.domain == Domain::Surface)?;
            let is_unconfirmed = track.origin.is_none()
                && self.find_neighbours(id, ASSOCIATION_GATE).is_empty()
                && self.is_covered_by_third_radar(track, [first.radar, second.radar]);
            is_unconfirmed.then_some((id, second, TrackData { is_borrowed: true, ..data }))
        };
        // The range excludes the labels that a partition has adopted.
        let new_ids = self.review.first_unpublished_id.0..self.next_track_id.0;
        let new_ids = new_ids.take(MAX_SPLIT_CANDIDATE_COUNT).map(TrackId);
        for (id, source, data) in new_ids.filter_map(find_split).collect::<Vec<_>>() {
            let to = self.create_track(data.cycle, None);
            self.move_sources(&[PendingClaim { source, from: Some(id), to, cycle }]);
            for id in [id, to] {
                self.tracks
                    .entry(id)
                    .and_modify(|track| (track.data, track.was_confirmed) = (Some(data), false));
            }
        }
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
