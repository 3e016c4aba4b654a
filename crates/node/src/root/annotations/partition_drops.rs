//! Selects the drops that hide their tracks in partial pictures, which cannot change a saved correction.

use std::{collections::BTreeSet, sync::Arc};

use trackmesh_fusion::has_drop_lapsed;
use trackmesh_types::{Annotations, Cycle, Picture, Scope, Table, TrackCorrection};

/// A partition begins within this many cycles of the last picture of the scope before it.
const MAX_FORMING_CYCLES: u64 = 15;

#[derive(Default)]
pub struct PartitionDrops {
    /// Until this cycle, this node has learned of every undo that could reach it. A radar without a
    /// client pulls no picture, and so misses them.
    confirmed_cycle: Cycle,
    lapsed_ids: BTreeSet<u64>,
}

impl PartitionDrops {
    /// Takes each published `picture`, and the `newest` saved annotations that this node knows.
    pub fn record_picture(&mut self, picture: &Picture, newest: &Annotations) {
        if self.is_confirmed(picture) {
            self.confirmed_cycle = self.confirmed_cycle.max(picture.cycle);
        }
        if picture.scope == Scope::Global {
            return self.lapsed_ids.clear();
        }
        let lapsed = newest.corrections.iter().filter(|drop| has_lapsed(drop, picture));
        self.lapsed_ids.extend(lapsed.map(|drop| drop.id));
    }

    /// Returns the corrections of `newest` without the drops that have lapsed, or may have been undone.
    /// The root of the partition has tested those that the partial `picture` lists.
    pub fn select_corrections(
        &self,
        picture: &Picture,
        newest: &Annotations,
    ) -> Table<Arc<TrackCorrection>> {
        let mut corrections = newest.corrections.clone();
        corrections.retain_records(|drop| {
            let is_listed = picture.annotations.corrections.find_record(drop.id).is_some();
            drop.find_dropped_track().is_none()
                || ((is_listed || self.is_confirmed(picture))
                    && !self.lapsed_ids.contains(&drop.id)
                    && !has_lapsed(drop, picture))
        });
        corrections
    }

    fn is_confirmed(&self, picture: &Picture) -> bool {
        match picture.scope {
            Scope::Global => true,
            Scope::Partial { since, .. } => since <= self.confirmed_cycle + MAX_FORMING_CYCLES,
        }
    }
}

pub fn has_lapsed(drop: &TrackCorrection, picture: &Picture) -> bool {
    has_drop_lapsed(drop, picture, |source| !drop.parts[0].sources.contains(&source))
}
