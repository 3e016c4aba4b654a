//! Takes in the labelled sources that heads have passed up alone, because they fit poorly.
//!
//! A head may see only a part of a track, so it cannot tell which of its members are wrong. The root
//! has all parts. It fuses the referred sources that fit, and has their tracks reviewed.

use std::mem;

use rustc_hash::FxHashSet;
use trackmesh_types::TrackId;

use super::{Registry, track::TrackData};
use crate::{compute_distance_squared, estimate::ASSOCIATION_GATE};

/// The estimate of some sources of one track.
#[derive(Debug)]
pub struct Referral {
    pub id: TrackId,
    pub data: TrackData,
    /// False if the bindings have changed since the head's report.
    pub is_current: bool,
}

impl Registry {
    /// Fuses each referral that fits its track. Those that fit best go first.
    pub(super) fn resolve_referrals(&mut self) {
        let mut referrals: Vec<_> = (mem::take(&mut self.referrals).into_iter())
            .map(|referral| (self.compute_misfit(referral.id, &referral.data), referral))
            .collect();
        referrals.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut unobserved_ids = FxHashSet::default();
        for (_, Referral { id, data, is_current }) in referrals {
            let Some(id) = self.resolve_label(id) else { continue };
            let misfit = self.compute_misfit(id, &data);
            let Some(track) = self.tracks.get_mut(&id) else { continue };
            let unobserved_cycles =
                track.data.map_or(0, |known| data.cycle.cycles_since(known.cycle));
            // Only other sources can show that a source is wrong. A prediction cannot.
            let is_sole_data = unobserved_cycles > 1
                || (unobserved_cycles == 1 && track.referred_count >= track.live_sources().len());
            // Of referrals that disagree, `add_data` keeps the more precise.
            if is_sole_data && is_current {
                unobserved_ids.insert(id);
            }
            if (is_current && unobserved_ids.contains(&id)) || misfit < ASSOCIATION_GATE {
                track.add_data(data);
            }
            if is_current {
                self.review.record_misfit(id, data);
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
}
