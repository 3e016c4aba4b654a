//! Decides on the labelled sources that heads have passed up alone, because they fit poorly.
//!
//! At the edge of its region a head sees only a part of each track, so it cannot tell a wrong
//! source from a right one whose partners are at another head. The root has all parts. Costs and
//! penalties are in units of chi-square.

use std::{cmp::Reverse, mem};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_types::{Cycle, Source, TrackId, TrackOrigin};

use super::{Registry, claims::PendingClaim, track::TrackData};
use crate::{CovarianceExt, compute_distance_squared, estimate::ASSOCIATION_GATE};

/// The cost of moving to a track in the radar's range that lacks it. Such a vacancy is itself a
/// sign of a wrong association.
const VACANCY_PENALTY: f64 = 3.0;
/// The cost of any other move. Noise gains this much with a probability of 2 × 10⁻⁵.
const MOVE_PENALTY: f64 = 17.0;
/// The mean misfit of a right source. A source that fits worse is that much cheaper to displace.
const EXPECTED_MISFIT: f64 = 5.0;
/// A source displaces the one that its radar has in another track only if it fits this well.
const DISPLACEMENT_GATE: f64 = 24.0;
/// For this long a displaced source does not take its place back, unless its successor fits poorly.
/// Otherwise two targets of one radar could take turns in one track, and never split.
const PROTECTION_CYCLES: u64 = 4;
/// A track with more than this multiple of the variance of a source would fit any source.
const MAX_VARIANCE_RATIO: f64 = 8.0;

/// The estimate of some sources of one track.
#[derive(Debug)]
pub struct Referral {
    pub id: TrackId,
    pub data: TrackData,
    /// Empty if the bindings have changed since the head's report.
    pub sources: SmallVec<[Source; 1]>,
}

/// The misfit of each referred source in its present track.
type Misfits = FxHashMap<Source, f64>;

impl Registry {
    /// Fuses, moves or splits off each referral. Those that fit their track best go first.
    pub(super) fn resolve_referrals(&mut self, cycle: Cycle) {
        self.displacements.retain(|_, (_, moved)| cycle.cycles_since(*moved) <= PROTECTION_CYCLES);
        let mut referrals: Vec<_> = (mem::take(&mut self.referrals).into_iter())
            .map(|referral| (self.compute_misfit(referral.id, &referral.data), referral))
            .collect();
        referrals.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut misfits: Misfits = (referrals.iter())
            .flat_map(|(misfit, referral)| referral.sources.iter().map(|&source| (source, *misfit)))
            .collect();
        for (_, referral) in referrals {
            // An earlier referral may have displaced the sources.
            let binding = referral.sources.first().and_then(|&source| self.find_binding(source));
            if let Some(id) = binding.map(|binding| binding.id).or(self.resolve_label(referral.id))
            {
                self.resolve_referral(&Referral { id, ..referral }, &mut misfits, cycle);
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

    fn resolve_referral(&mut self, referral: &Referral, misfits: &mut Misfits, cycle: Cycle) {
        let Referral { id, data, sources } = referral;
        let track = &self.tracks[id];
        let is_movable = !sources.is_empty()
            && sources.iter().all(|source| track.live_sources().contains(source));
        let unobserved_cycles = track.data.map_or(0, |known| data.cycle.cycles_since(known.cycle));
        // Only other sources can show that a source is wrong. A prediction cannot.
        let is_sole_data = unobserved_cycles > 1
            || (unobserved_cycles == 1 && track.referred_count >= track.live_sources().len());
        let misfit = self.compute_misfit(*id, data);
        if is_movable {
            let known_misfit = if is_sole_data { 0.0 } else { misfit };
            if let Some(to) = self.find_better_track(referral, misfits, known_misfit) {
                sources.iter().for_each(|source| _ = misfits.remove(source));
                return self.move_referral(referral, to, cycle);
            }
            let has_other_sources = sources.len() < track.live_sources().len();
            if has_other_sources && unobserved_cycles == 0 && !track.is_consistent_with(data) {
                return self.split_track(referral, cycle);
            }
        }
        if is_sole_data || misfit < ASSOCIATION_GATE {
            self.tracks.entry(*id).and_modify(|track| track.add_data(*data));
        }
        sources.iter().for_each(|&source| self.release_label(source));
    }

    /// Returns the track to which a move costs the least, if that is less than the present `misfit`.
    fn find_better_track(
        &self,
        referral: &Referral,
        misfits: &Misfits,
        misfit: f64,
    ) -> Option<TrackId> {
        let own_count = self.tracks[&referral.id].live_sources().len();
        let max_variance = MAX_VARIANCE_RATIO * referral.data.estimate.position_covariance.trace();
        let compute_cost = |id: TrackId| {
            let track = self.tracks.get(&id).filter(|_| id != referral.id)?;
            let estimate = track.data?.estimate;
            let occupants: SmallVec<[Source; 1]> =
                referral.sources.iter().filter_map(|s| track.find_live_source(s.radar)).collect();
            if estimate.position_covariance.trace() > max_variance
                || occupants.len() == track.live_sources().len()
            {
                return None;
            }
            let distance = self.compute_misfit(id, &referral.data);
            // A track with far fewer sources than a neighbour is probably surplus.
            let is_minor = 2 * own_count <= track.live_sources().len()
                && referral.sources.iter().all(|source| self.is_complete(source.radar));
            let cost = if is_minor { distance - MOVE_PENALTY } else { distance };
            let is_vacant = |&source: &Source| {
                self.is_source_expected(source.radar, estimate.position_m)
                    && !self.is_awaiting_restart(id, source)
            };
            if occupants.is_empty() && referral.sources.iter().all(is_vacant) {
                return (distance < ASSOCIATION_GATE).then_some((cost + VACANCY_PENALTY, id));
            }
            let mut penalty = self.compute_displacement_penalty(referral, &occupants, misfits)?;
            if is_minor && !occupants.is_empty() {
                // The minor track may as well be clutter that a target is passing.
                penalty += MOVE_PENALTY / 2.0;
            }
            (distance < DISPLACEMENT_GATE).then_some((cost + penalty, id))
        };
        let ids = self.index.recent.find_nearby(&referral.data.predict_to(self.open_cycle));
        let (cost, id) = ids.filter_map(compute_cost).min_by(|a, b| a.0.total_cmp(&b.0))?;
        (cost < misfit).then_some(id)
    }

    /// Returns `None` if an occupant is protected.
    fn compute_displacement_penalty(
        &self,
        referral: &Referral,
        occupants: &[Source],
        misfits: &Misfits,
    ) -> Option<f64> {
        let mut penalty = if occupants.is_empty() { MOVE_PENALTY } else { 0.0 };
        for source in occupants {
            let misfit =
                misfits.get(source).map_or(0.0, |misfit| misfit - EXPECTED_MISFIT).max(0.0);
            let was_displaced =
                |own| self.displacements.get(own).is_some_and(|(by, _)| by == source);
            if misfit < MOVE_PENALTY && referral.sources.iter().any(was_displaced) {
                return None;
            }
            penalty = f64::max(penalty, MOVE_PENALTY - misfit);
        }
        Some(penalty)
    }

    /// Separates the sources of `referral` from the rest. The ID stays with the larger part, and
    /// between equal parts with the older source.
    fn split_track(&mut self, referral: &Referral, cycle: Cycle) {
        let track = &self.tracks[&referral.id];
        let Some(track_data) = track.data else { return };
        let is_other = |source: &Source| !referral.sources.contains(source);
        let rest = track.live_sources().iter().copied().filter(is_other).collect();
        let rest = Referral { id: referral.id, data: track_data, sources: rest };
        let get_first_cycle = |part: &Referral| {
            let bindings = part.sources.iter().filter_map(|&source| self.find_binding(source));
            bindings.map(|binding| binding.first_cycle).min().unwrap_or(cycle)
        };
        let rank = |part: &Referral| (Reverse(part.sources.len()), get_first_cycle(part));
        let (staying, leaving) =
            if rank(referral) < rank(&rest) { (referral, &rest) } else { (&rest, referral) };
        // The new track is as old as its sources, so that it cannot resume a coasting track.
        let to =
            self.create_track(get_first_cycle(leaving), Some(TrackOrigin::SplitFrom(referral.id)));
        self.move_referral(leaving, to, cycle);
        self.tracks.entry(referral.id).and_modify(|track| {
            (track.data, track.geodetic) = (Some(staying.data), None);
        });
    }

    /// Moves the sources to the track `to`, whose sources of the same radars take their places.
    fn move_referral(&mut self, referral: &Referral, to: TrackId, cycle: Cycle) {
        let mut claims = Vec::new();
        for &source in &referral.sources {
            claims.push(PendingClaim { source, from: Some(referral.id), to, cycle });
            if let Some(occupant) = self.tracks[&to].find_live_source(source.radar) {
                self.displacements.insert(occupant, (source, cycle));
                claims.push(PendingClaim {
                    source: occupant,
                    from: Some(to),
                    to: referral.id,
                    cycle,
                });
            }
        }
        self.tracks.entry(to).and_modify(|track| track.add_data(referral.data));
        self.move_sources(&claims);
    }
}
