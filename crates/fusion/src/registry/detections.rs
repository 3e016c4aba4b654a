//! Counts which of the radars that cover a track hold it.

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_types::{Estimate, NodeId, Source};

use super::{alignment_state::Agreement, radar::RadarState};
use crate::{
    model::domain::{get_domain_index, get_model_domain},
    sensor::{Coverage, CoverageMap, DetectionModel},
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

impl RadarCounts {
    /// Adds covered tracks of `source_count` sources: those that the radar holds, and those that it lacks.
    fn add_tracks(
        &mut self,
        domain: usize,
        source_count: usize,
        [held_count, missed_count]: [u32; 2],
        is_shared: bool,
    ) {
        let detection = &mut self.detection[domain];
        if self.is_complete && source_count >= 2 {
            detection.count_shared_tracks(missed_count, true);
        }
        if source_count >= 3 {
            detection.count_shared_tracks(held_count * u32::from(self.is_complete), false);
            detection.count_covered_tracks(held_count, false);
        }
        detection.track_count += held_count;
        self.agreement.missed_count += missed_count as usize;
        if is_shared {
            self.agreement.missed_shared_count += missed_count as usize;
            self.agreement.shared_count += held_count as usize;
        }
    }
}

/// The tracks that one radar covers: by domain, by their number of sources from 1 to 3 or more, by
/// whether several working radars hold them, and by whether this radar lacks them.
type Histogram = [[[[u32; 2]; 2]; 3]; 2];

/// The counts of some tracks, by radar.
#[derive(Default)]
pub struct DetectionCounts {
    by_radar: FxHashMap<NodeId, RadarCounts>,
    /// By the index in the `CoverageMap`. `finish_counts` adds them to `by_radar`.
    histograms: Vec<Histogram>,
    /// By radar ID: whether it has a source in the track that `count_track` is counting.
    is_held: Vec<bool>,
}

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
        self.histograms.resize(coverage.get_radars().len(), Histogram::default());
        self.mark_sources(sources, true);
        let size_index = sources.len().clamp(1, 3) - 1;
        for &index in &coverage.list_indexes(estimate.position_m, model_domain) {
            let Coverage { radar, weights, .. } = &coverage.get_radars()[usize::from(index)];
            let is_missed = self.is_held.get(usize::from(radar.0)) != Some(&true);
            let counts = &mut self.histograms[usize::from(index)][domain][size_index];
            counts[usize::from(is_shared)][usize::from(is_missed)] += 1;
            if is_missed {
                missing_support += weights[domain];
                missing_count += 1;
            } else {
                support += weights[domain];
            }
        }
        self.mark_sources(sources, false);
        if let Some(source) = first_working.or(sources.first()).filter(|_| !is_shared) {
            let counts = self.get_counts(radars, source.radar);
            counts.unconfirmed_count += 1;
            counts.agreement.disputed_count += usize::from(missing_count > 0);
        }
        let is_clutter = if let [source] = sources {
            let counts = self.get_counts(radars, source.radar);
            if missing_count >= 2 {
                counts.detection[domain].count_covered_tracks(1, true);
            }
            (missing_count >= 2).then_some(true)
        } else {
            (sources.len() >= 3 || missing_count == 0).then_some(false)
        };
        let is_suspect = sources.len() == 1 || missing_support >= SUSPECT_MISS_SHARE * support;
        Verdict { is_suspect, is_clutter }
    }

    /// Call it after the last `count_track`, with the same `radars` and `coverage`.
    pub fn finish_counts(
        &mut self,
        radars: &FxHashMap<NodeId, RadarState>,
        coverage: &CoverageMap,
    ) {
        let histograms =
            std::mem::take(&mut self.histograms).into_iter().zip(coverage.get_radars());
        for (histogram, coverage) in histograms.filter(|it| it.0 != Histogram::default()) {
            let counts = self.get_counts(radars, coverage.radar);
            for (domain, histogram) in histogram.into_iter().enumerate() {
                for (source_count, [single, shared]) in (1..).zip(histogram) {
                    counts.add_tracks(domain, source_count, single, false);
                    counts.add_tracks(domain, source_count, shared, true);
                }
            }
        }
    }

    fn mark_sources(&mut self, sources: &[Source], is_held: bool) {
        for index in sources.iter().map(|source| usize::from(source.radar.0)) {
            if self.is_held.len() <= index {
                self.is_held.resize(index + 1, false);
            }
            self.is_held[index] = is_held;
        }
    }

    pub fn add_to_radars(&self, radars: &mut FxHashMap<NodeId, RadarState>) {
        for (id, counts) in &self.by_radar {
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
        self.by_radar.entry(id).or_insert_with(|| RadarCounts {
            is_complete: radars.get(&id).is_some_and(|r| r.count_unbound() <= r.bindings.len() / 4),
            ..RadarCounts::default()
        })
    }
}
