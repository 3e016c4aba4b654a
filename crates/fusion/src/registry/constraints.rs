//! The active corrections of the officers, indexed for the decisions that they bind.

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use trackmesh_types::{CorrectionRequest, Cycle, NodeId, Source, TrackCorrection, TrackId};

/// Every ID in it may have become an alias since the last picture. Each source is listed with a cycle
/// in which it had its track number.
#[derive(Debug, Default)]
pub struct Constraints {
    pub distinct_ids: FxHashMap<TrackId, SmallVec<[TrackId; 2]>>,
    /// The tracks that a source never joins, whichever track it has meanwhile moved to.
    pub forbidden_ids: FxHashMap<Source, SmallVec<[(TrackId, Cycle); 1]>>,
    /// By radar: each part of a separation with a source of that radar, and the other part.
    pub separated_ids: FxHashMap<NodeId, SmallVec<[[TrackId; 2]; 1]>>,
    /// The sources of merges, each with a later cycle in which it had its track number.
    pub held_cycles: FxHashMap<Source, Cycle>,
    pub dropped_ids: FxHashSet<TrackId>,
    /// The tracks whose transponder stays with their radar sources, whatever its fixes say.
    pub bonded_ids: FxHashSet<TrackId>,
    /// The sources that stay together.
    pub locked_sources: FxHashMap<Source, Cycle>,
}

impl Constraints {
    pub fn add_correction(&mut self, correction: &TrackCorrection) {
        match (&correction.request, &correction.parts[..]) {
            (CorrectionRequest::Drop { .. }, [part]) => _ = self.dropped_ids.insert(part.track),
            (CorrectionRequest::Rebind { .. }, [part, _]) => _ = self.bonded_ids.insert(part.track),
            (request, [first, second]) if request.is_separation() => {
                for (own, other) in [(first, second), (second, first)] {
                    self.distinct_ids.entry(own.track).or_default().push(other.track);
                    for &source in &own.sources {
                        let ids = [own.track, other.track];
                        self.separated_ids.entry(source.radar).or_default().push(ids);
                        self.forbidden_ids
                            .entry(source)
                            .or_default()
                            .push((other.track, correction.cycle));
                    }
                }
            }
            (_, parts) => {
                for part in parts {
                    self.bonded_ids.extend(part.address.map(|_| part.track));
                    self.locked_sources.extend(part.sources.iter().map(|&s| (s, correction.cycle)));
                }
            }
        }
    }

    /// Returns whether any correction keeps tracks apart.
    pub fn has_exclusions(&self) -> bool {
        !self.distinct_ids.is_empty() || !self.dropped_ids.is_empty()
    }
}
