//! Validates the bindings that heads have proposed, and applies them when a cycle closes.

use std::{cmp::Reverse, mem};

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_types::{Cycle, Estimate, Source, TrackId};

use super::{Registry, track::TrackData};
use crate::CovarianceExt;

/// More new sources than this are bound before the cycle closes.
const MAX_PENDING_SOURCE_COUNT: usize = 2000;
/// The variance of one local track over that of a well observed cluster track.
const SINGLE_SOURCE_VARIANCE_RATIO: f64 = 16.0;

#[derive(Clone, Copy, Debug)]
pub struct PendingClaim {
    pub source: Source,
    /// The binding that the claim was made against. The claim is void if that has changed.
    pub from: Option<TrackId>,
    pub to: TrackId,
    pub cycle: Cycle,
}

/// A cluster track that has no ID yet.
#[derive(Debug)]
pub struct PendingTrack {
    pub data: TrackData,
    pub sources: Vec<Source>,
}

impl Registry {
    /// Applies the claims and new tracks that heads have sent since the last picture.
    pub(super) fn apply_pending_claims(&mut self) {
        let claims = mem::take(&mut self.pending_claims);
        self.apply_with_pending_tracks(claims);
    }

    /// Binds new sources before the cycle closes if there are many, as in a cold start, so that
    /// closing it takes a bounded time.
    pub(super) fn apply_excess_claims(&mut self) {
        if self.pending_source_count > MAX_PENDING_SOURCE_COUNT {
            let claims = self.pending_claims.extract_if(.., |claim| claim.from.is_none()).collect();
            self.apply_with_pending_tracks(claims);
            self.merge_new_tracks(self.open_cycle);
        }
    }

    fn apply_with_pending_tracks(&mut self, mut claims: Vec<PendingClaim>) {
        self.update_index(self.open_cycle);
        self.pending_source_count = 0;
        self.remove_clutter_claims(&mut claims);
        for PendingTrack { data, sources } in mem::take(&mut self.pending_tracks) {
            let to = self.create_track(data.cycle, None);
            self.tracks.entry(to).and_modify(|track| track.data = Some(data));
            claims.extend(sources.into_iter().map(|source| PendingClaim {
                source,
                from: None,
                to,
                cycle: data.cycle,
            }));
        }
        self.apply_claims(claims);
    }

    pub(super) fn apply_claims(&mut self, mut claims: Vec<PendingClaim>) {
        // The sort brings the newest claim of each source first.
        claims.sort_unstable_by_key(|claim| (claim.source, Reverse(claim.cycle), claim.to));
        claims.dedup_by_key(|claim| claim.source);
        let claims: Vec<_> =
            claims.into_iter().filter_map(|claim| self.validate_claim(claim)).collect();
        let (accepted, rejected) = self.partition_by_exclusion(claims);
        self.move_sources(&accepted);
        rejected.iter().for_each(|claim| self.create_track_for_rejected_claim(claim));
    }

    /// Returns the claim with current IDs, unless it is obsolete or changes nothing.
    fn validate_claim(&mut self, claim: PendingClaim) -> Option<PendingClaim> {
        let radar =
            self.radars.get(&claim.source.radar).filter(|radar| radar.boot == claim.source.boot)?;
        let bound_id = radar.bindings.get(&claim.source.number).map(|binding| binding.id);
        if radar.has_ended_since(claim.source.number, claim.cycle) || bound_id != claim.from {
            return None;
        }
        let to = self.resolve_label(claim.to)?;
        (bound_id != Some(to)).then_some(PendingClaim { to, ..claim })
    }

    /// Splits `claims` into those that leave every track with one source of a radar, and the rest.
    fn partition_by_exclusion(
        &self,
        claims: Vec<PendingClaim>,
    ) -> (Vec<PendingClaim>, Vec<PendingClaim>) {
        let mut claimants = FxHashMap::default();
        let (mut accepted, mut rejected): (Vec<_>, Vec<_>) =
            claims.into_iter().partition(|claim| {
                *claimants.entry((claim.to, claim.source.radar)).or_insert(claim.source)
                    == claim.source
            });
        // Rejecting one move keeps its source in a track that another claim may have counted on.
        loop {
            let moving: FxHashSet<Source> = accepted
                .iter()
                .filter(|claim| claim.from.is_some())
                .map(|claim| claim.source)
                .collect();
            let is_blocked = |claim: &mut PendingClaim| {
                let occupant = self.tracks[&claim.to].find_live_source(claim.source.radar);
                occupant.is_some_and(|source| !moving.contains(&source))
            };
            let rejected_count = rejected.len();
            rejected.extend(accepted.extract_if(.., is_blocked));
            if rejected[rejected_count..].iter().all(|claim| claim.from.is_none()) {
                return (accepted, rejected);
            }
        }
    }

    /// Gives a new source a track of its own, which the search for doubles may then merge.
    fn create_track_for_rejected_claim(&mut self, claim: &PendingClaim) {
        // The source in the way may have ended. That is known once the radar's ends have arrived.
        let are_ends_known = self.radars[&claim.source.radar].has_reported_ends(claim.cycle);
        if claim.from.is_some() || !are_ends_known {
            return;
        }
        let widen = |data: TrackData| TrackData {
            cycle: claim.cycle,
            estimate: Estimate {
                position_covariance: data
                    .estimate
                    .position_covariance
                    .scale(SINGLE_SOURCE_VARIANCE_RATIO),
                velocity_variance: data.estimate.velocity_variance * SINGLE_SOURCE_VARIANCE_RATIO,
                ..data.predict_to(claim.cycle)
            },
            is_borrowed: true,
        };
        let data = self.resolve_label(claim.to).and_then(|id| self.tracks[&id].data);
        // Older data may be from before the source existed.
        let data = data.filter(|data| data.cycle >= claim.cycle).map(widen);
        let id = self.create_track(claim.cycle, None);
        self.tracks.entry(id).and_modify(|track| track.data = data);
        self.bind_sources(id, &[(claim.source, claim.cycle)]);
    }
}
