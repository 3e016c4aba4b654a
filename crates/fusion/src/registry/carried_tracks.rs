//! The tracks that their transmitters carry after the loss of their radar data. A resumption must not
//! give the returning echo of such a track the ID of a neighbour.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_types::Cycle;

use super::{
    pin::EchoPeriod,
    track::{Handle, TrackData},
    tracks::TrackManager,
};
use crate::{
    association::gater::{Gate, Gater},
    model::score::{Shares, compute_fit},
};

/// They are listed after each picture, and serve until the next.
const VALIDITY_S: f64 = 2.0;

#[derive(Debug, Default)]
pub struct CarriedTracks {
    gater: Gater<usize>,
    /// Each with the state that its transmitter reports.
    entries: Vec<(TrackData, EchoPeriod)>,
}

/// A carried track whose echo a claimant is likely to be.
#[derive(Clone, Copy)]
pub struct CarriedRival {
    pub echo_period: EchoPeriod,
    /// Of its fit with the claimant.
    pub log_density: f64,
}

impl CarriedTracks {
    pub fn insert_track(&mut self, data: TrackData, echo_period: EchoPeriod) {
        self.gater.insert_gate(Gate::new(&data.fused, VALIDITY_S), self.entries.len());
        self.entries.push((data, echo_period));
    }

    /// Returns the rivals of each of `claimants` that has any. A transmitter has one echo in each
    /// radar, so it is the rival only for the claimants that it fits best.
    pub fn find_rivals(
        &self,
        tracks: &TrackManager,
        claimants: impl Iterator<Item = Handle>,
        cycle: Cycle,
    ) -> FxHashMap<Handle, SmallVec<[CarriedRival; 1]>> {
        let mut fits = Vec::new();
        for claimant in claimants.take_while(|_| !self.entries.is_empty()) {
            let Some(own) = tracks[claimant].data.map(|it| it.predict_to(cycle)) else {
                continue;
            };
            self.gater.visit_candidates(&Gate::new(&own, 0.0), |index| {
                let other = self.entries[index].0.predict_to(cycle);
                fits.push((index, compute_fit(&other, &own, Shares::PRIOR).log_density, claimant));
            });
        }
        fits.sort_by(|a, b| a.0.cmp(&b.0).then(b.1.total_cmp(&a.1)));
        let mut rivals = FxHashMap::<_, SmallVec<_>>::default();
        for fits in fits.chunk_by(|a, b| a.0 == b.0) {
            let mut echoes = SmallVec::<[Handle; 2]>::new();
            for &(index, log_density, claimant) in fits {
                if echoes.iter().all(|&echo| tracks[echo].has_disjoint_radars(&tracks[claimant])) {
                    echoes.push(claimant);
                    let rival = CarriedRival { echo_period: self.entries[index].1, log_density };
                    rivals.entry(claimant).or_default().push(rival);
                }
            }
        }
        rivals
    }
}
