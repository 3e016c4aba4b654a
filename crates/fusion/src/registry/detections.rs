//! Counts which of the radars that cover a track hold it.

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_types::{Estimate, NodeId, Source};

use super::{alignment_state::Agreement, radar::RadarState};
use crate::{
    model::domain::{get_domain_index, get_model_domain},
    sensor::{CoverageMap, DetectionModel},
};

/// A track is a suspect while the radars that cover it and lack it weigh this share of those that
/// hold it. The smaller of two duplicates has a share of at least 1.
const SUSPECT_MISS_SHARE: f64 = 0.5;

/// What the radars that cover a track say of it.
pub struct Verdict {
    /// It may be a duplicate.
    pub is_suspect: bool,
    /// `None` if too few radars cover it to tell.
    pub is_clutter: Option<bool>,
}

#[derive(Default)]
struct RadarCounts {
    /// Nearly all its sources are bound, so a track that lacks it is a miss.
    is_complete: bool,
    detection: [DetectionModel; 2],
    agreement: Agreement,
    unconfirmed_count: usize,
}

/// The counts of some tracks, by radar.
#[derive(Default)]
pub struct DetectionCounts(FxHashMap<NodeId, RadarCounts>);

impl DetectionCounts {
    /// The sources of `idle_radars`, which are not working, confirm no other source.
    pub fn count_track(
        &mut self,
        radars: &FxHashMap<NodeId, RadarState>,
        coverage: &CoverageMap,
        sources: &[Source],
        idle_radars: &FxHashSet<NodeId>,
        estimate: &Estimate,
    ) -> Verdict {
        let model_domain = get_model_domain(estimate);
        let domain = get_domain_index(model_domain);
        let (mut support, mut missing_support, mut missing_count) = (0.0, 0.0, 0);
        let mut working = sources.iter().filter(|source| !idle_radars.contains(&source.radar));
        let (first_working, is_shared) = (working.next(), working.next().is_some());
        for coverage in coverage.list_radars(estimate.position_m, model_domain) {
            let counts = self.get_counts(radars, coverage.radar);
            let is_missed =
                !sources.iter().fold(false, |is_held, s| is_held | (s.radar == coverage.radar));
            if sources.len() >= 3 - usize::from(is_missed) && counts.is_complete {
                counts.detection[domain].count_shared_track(is_missed);
            }
            counts.agreement.missed_count += usize::from(is_missed);
            counts.agreement.missed_shared_count += usize::from(is_missed && is_shared);
            counts.agreement.shared_count += usize::from(!is_missed && is_shared);
            if is_missed {
                missing_support += coverage.weights[domain];
                missing_count += 1;
            } else {
                support += coverage.weights[domain];
                counts.detection[domain].track_count += 1;
                if sources.len() >= 3 {
                    counts.detection[domain].count_covered_track(false);
                }
            }
        }
        if let Some(source) = first_working.or(sources.first()).filter(|_| !is_shared) {
            let counts = self.get_counts(radars, source.radar);
            counts.unconfirmed_count += 1;
            counts.agreement.disputed_count += usize::from(missing_count > 0);
        }
        let is_clutter = if let [source] = sources {
            let counts = self.get_counts(radars, source.radar);
            if missing_count >= 2 {
                counts.detection[domain].count_covered_track(true);
            }
            (missing_count >= 2).then_some(true)
        } else {
            (sources.len() >= 3 || missing_count == 0).then_some(false)
        };
        let is_suspect = sources.len() == 1 || missing_support >= SUSPECT_MISS_SHARE * support;
        Verdict { is_suspect, is_clutter }
    }

    pub fn add_to_radars(&self, radars: &mut FxHashMap<NodeId, RadarState>) {
        for (id, counts) in &self.0 {
            let Some(radar) = radars.get_mut(id) else { continue };
            (radar.detection.iter_mut().zip(&counts.detection)).for_each(|(a, b)| a.add_counts(b));
            radar.unconfirmed_count += counts.unconfirmed_count;
            let agreement = &mut radar.alignment.agreement;
            agreement.missed_count += counts.agreement.missed_count;
            agreement.missed_shared_count += counts.agreement.missed_shared_count;
            agreement.shared_count += counts.agreement.shared_count;
            agreement.disputed_count += counts.agreement.disputed_count;
        }
    }

    fn get_counts(
        &mut self,
        radars: &FxHashMap<NodeId, RadarState>,
        id: NodeId,
    ) -> &mut RadarCounts {
        self.0.entry(id).or_insert_with(|| RadarCounts {
            is_complete: radars.get(&id).is_some_and(|r| r.count_unbound() <= r.bindings.len() / 4),
            ..RadarCounts::default()
        })
    }
}
