//! Decides on the labelled sources that heads have passed up alone, because they fit poorly.
//!
//! At the edge of its region a head sees only a part of each track, so it cannot tell a wrong
//! source from a right one whose partners are at another head. The root has all parts.

use std::mem;

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Source, TrackId, TrackOrigin};

use super::{Registry, claims::PendingClaim, track::TrackData};
use crate::{CovarianceExt, compute_distance_squared, estimate::ASSOCIATION_GATE};

/// What a move must gain in chi-square. Noise gains this much with a probability under 10⁻⁴.
const MIN_MOVE_GAIN: f64 = 14.0;
/// A source displaces the one that its radar has in another track only if it fits this well.
const DISPLACEMENT_GATE: f64 = 24.0;
/// What a swap must gain beyond a move to a track that lacks the radar.
const DISPLACEMENT_PENALTY: f64 = 3.0;
/// A source that was moved on its own estimate cannot be displaced for this long. Otherwise two
/// targets of one radar could take turns in one track, and neither would split off.
const PROTECTION_CYCLES: u64 = 4;

/// The estimate of some sources of one track.
#[derive(Debug)]
pub struct Referral {
    pub id: TrackId,
    pub data: TrackData,
    /// Empty if the bindings have changed since the head's report.
    pub sources: SmallVec<[Source; 1]>,
}

impl Registry {
    /// Fuses, moves or splits off each referral. Those that fit their track best go first.
    pub(super) fn resolve_referrals(&mut self, cycle: Cycle) {
        self.protected_sources.retain(|_, moved| cycle.cycles_since(*moved) <= PROTECTION_CYCLES);
        let mut referrals: Vec<_> = (mem::take(&mut self.referrals).into_iter())
            .map(|referral| (self.compute_misfit(referral.id, &referral.data), referral))
            .collect();
        referrals.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (_, referral) in referrals {
            if let Some(id) = self.resolve_label(referral.id) {
                self.resolve_referral(Referral { id, ..referral }, cycle);
            }
        }
    }

    /// Returns the chi-square distance from `data` to the newest data of the track `id`.
    fn compute_misfit(&self, id: TrackId, data: &TrackData) -> f64 {
        let current = self.tracks.get(&id).and_then(|track| track.data.as_ref());
        current.map_or(0.0, |current| {
            compute_distance_squared(&current.predict_to(data.cycle), &data.estimate)
        })
    }

    fn resolve_referral(&mut self, referral: Referral, cycle: Cycle) {
        let Referral { id, data, sources } = &referral;
        let track = &self.tracks[id];
        let misfit = self.compute_misfit(*id, data);
        let unobserved_cycles = track.data.map_or(0, |known| data.cycle.cycles_since(known.cycle));
        // Only other sources can show that a source is wrong. A prediction cannot.
        let is_sole_data = unobserved_cycles > 0
            && (track.referred_count >= track.live_sources().len() || unobserved_cycles > 1);
        let is_movable = !is_sole_data
            && !sources.is_empty()
            && sources.len() < track.live_sources().len()
            && sources.iter().all(|source| track.live_sources().contains(source));
        if is_movable && misfit > MIN_MOVE_GAIN {
            if let Some(to) = self.find_better_track(&referral, misfit) {
                return self.move_referral(&referral, to, cycle);
            }
            if unobserved_cycles == 0 && !track.is_consistent_with(data) {
                let to = self.create_track(data.cycle, Some(TrackOrigin::SplitFrom(*id)));
                return self.move_referral(&referral, to, cycle);
            }
        }
        if let Some(track) = self.tracks.get_mut(id) {
            if is_sole_data || misfit < ASSOCIATION_GATE {
                track.add_data(*data);
            }
            sources.iter().for_each(|&source| self.release_label(source));
        }
    }

    fn find_better_track(&self, referral: &Referral, misfit: f64) -> Option<TrackId> {
        let variance = referral.data.estimate.position_covariance.trace();
        let compute_cost = |id: TrackId| {
            let track = self.tracks.get(&id).filter(|_| id != referral.id)?;
            // A vague track would fit any source.
            track.data.filter(|data| data.estimate.position_covariance.trace() < 8.0 * variance)?;
            let occupants: SmallVec<[Source; 1]> =
                referral.sources.iter().filter_map(|s| track.find_live_source(s.radar)).collect();
            if occupants.len() == track.live_sources().len()
                || occupants.iter().any(|source| self.protected_sources.contains_key(source))
            {
                return None;
            }
            let distance = self.compute_misfit(id, &referral.data);
            let (gate, penalty) = match occupants.len() {
                0 => (ASSOCIATION_GATE, 0.0),
                _ => (DISPLACEMENT_GATE, DISPLACEMENT_PENALTY),
            };
            (distance < gate).then_some((distance + penalty, id))
        };
        let ids = self.index.recent.find_nearby(&referral.data.predict_to(self.open_cycle));
        let (cost, id) = ids.filter_map(compute_cost).min_by(|a, b| a.0.total_cmp(&b.0))?;
        (misfit - cost > MIN_MOVE_GAIN).then_some(id)
    }

    /// Moves the sources to the track `to`, whose sources of the same radars take their places.
    fn move_referral(&mut self, referral: &Referral, to: TrackId, cycle: Cycle) {
        let mut claims = Vec::new();
        for &source in &referral.sources {
            self.protected_sources.insert(source, cycle);
            claims.push(PendingClaim { source, from: Some(referral.id), to, cycle });
            if let Some(source) = self.tracks[&to].find_live_source(source.radar) {
                claims.push(PendingClaim { source, from: Some(to), to: referral.id, cycle });
            }
        }
        self.tracks.entry(to).and_modify(|track| _ = track.add_data(referral.data));
        self.move_sources(&claims);
    }
}
