//! Reviews the associations that may be wrong, in the idle half of each cycle.
//!
//! A head sees only a part of each track at the edge of its region, so only the root repairs
//! associations. It watches the tracks whose sources could be confused, asks the radars for samples
//! of those sources and of their neighbours, and regroups them all at once.

mod anchors;
mod identity;
mod plan;
mod regroup;

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_types::{
    Cycle, Estimate, LocalPlane, NodeId, RadarReport, Source, TrackId, TrackKey, TrackNumber,
};

use self::anchors::Anchor;
use super::Registry;
use crate::{
    PlaneTransform,
    crowd::SampleHistory,
    prepare::{BiasVariance, is_usable},
};

/// The samples that one review asks for on fast radios. It bounds the time of a review.
const MAX_SAMPLE_COUNT: usize = 16_000;
/// The samples of one review take about a tenth of a second at the radio that receives them all.
const SAMPLES_PER_BIT_S: f64 = 0.0016;

#[derive(Debug)]
pub struct Review {
    sample_limit: usize,
    /// The tracks that have gained sources and have not been examined, each with that cycle.
    changed_tracks: Vec<(TrackId, Cycle)>,
    watches: BTreeMap<TrackId, Watch>,
    anchors: BTreeMap<TrackId, Anchor>,
    /// Tracks from this ID on have been in no picture.
    first_unpublished_id: TrackId,
    /// The earlier tracks that the last picture left out, in order.
    deferred_ids: Vec<TrackId>,
    /// The parent of each track that was split off lately, and the first picture that shows it.
    split_parents: FxHashMap<TrackId, (TrackId, Cycle)>,
    plan: Plan,
    histories: FxHashMap<Source, SampleHistory>,
}

/// A track that is reviewed until all of its sources are decided.
#[derive(Debug)]
struct Watch {
    /// Sources that were bound before this cycle count as decided.
    since: Cycle,
    /// The newer sources that a review has decided.
    decided_sources: SmallVec<[Source; 8]>,
    review_count: u32,
    last_review: Cycle,
    /// The newest estimate that carried the label of the track and did not fit it.
    misfit: Option<(Cycle, Estimate)>,
    /// The track lacks radars that its neighbours have.
    is_incomplete: bool,
}

impl Watch {
    fn new(since: Cycle) -> Self {
        Self {
            since,
            decided_sources: SmallVec::new(),
            review_count: 0,
            last_review: Cycle(0),
            misfit: None,
            is_incomplete: false,
        }
    }
}

/// Tracks that are regrouped together, each with whether all of its surroundings are among them.
type Crowd = BTreeMap<TrackId, bool>;

/// The tracks of the next review.
#[derive(Debug, Default)]
struct Plan {
    cycle: Cycle,
    /// The most urgent comes first.
    crowds: VecDeque<Crowd>,
    /// The sources that each radar has not been asked for yet.
    requests: BTreeMap<NodeId, Vec<TrackNumber>>,
}

impl Review {
    pub fn new(first_unpublished_id: TrackId) -> Self {
        Self {
            sample_limit: MAX_SAMPLE_COUNT,
            changed_tracks: Vec::new(),
            watches: BTreeMap::new(),
            anchors: BTreeMap::new(),
            deferred_ids: Vec::new(),
            first_unpublished_id,
            split_parents: FxHashMap::default(),
            plan: Plan::default(),
            histories: FxHashMap::default(),
        }
    }

    pub fn record_binding(&mut self, id: TrackId, cycle: Cycle) {
        if self.changed_tracks.last() != Some(&(id, cycle)) {
            self.changed_tracks.push((id, cycle));
        }
    }

    /// Returns whether one of two tracks has just been split from the other. The data of the parent
    /// is of both until the radars have their new labels.
    pub fn is_recent_split(&self, first: TrackId, second: TrackId) -> bool {
        let find_parent = |id| self.split_parents.get(&id).map(|&(parent, _)| parent);
        find_parent(first) == Some(second) || find_parent(second) == Some(first)
    }

    /// Notes that `estimate` of `cycle` carried the label of the track `id`, but fits it poorly.
    pub fn record_misfit(&mut self, id: TrackId, cycle: Cycle, estimate: Estimate) {
        self.watches.entry(id).or_insert_with(|| Watch::new(cycle)).misfit =
            Some((cycle, estimate));
    }
}

impl Registry {
    /// Limits the samples of each review to what radios of `rate_bit_s` can spare.
    pub fn set_radio_rate(&mut self, rate_bit_s: f64) {
        self.review.sample_limit = MAX_SAMPLE_COUNT.min((SAMPLES_PER_BIT_S * rate_bit_s) as usize);
    }

    /// Returns the local tracks of `radar` that the next review needs samples of, in order.
    pub fn take_sample_request(&mut self, radar: NodeId) -> Vec<TrackNumber> {
        let mut numbers = self.review.plan.requests.remove(&radar).unwrap_or_default();
        numbers.sort_unstable();
        numbers
    }

    /// Takes in the answer to a sample request: a report that names its tracks by number.
    pub fn add_samples(&mut self, report: &RadarReport) {
        let Some(plane) = self.plane else { return };
        let transform = PlaneTransform::new(&LocalPlane::new(report.origin.into()), &plane);
        let bias_variance = BiasVariance::new(report.bias.sigma);
        let (radar, boot) = (report.reporter.radar, report.reporter.boot);
        for track in report.tracks.iter().filter(|track| is_usable(track)) {
            let TrackKey::Unlabelled(number) = track.key else { continue };
            let source = Source { radar, boot, number };
            if self.find_binding(source).is_some() {
                let estimate = transform.transform_estimate(&bias_variance.widen_track(track));
                self.review.histories.entry(source).or_default().add_sample(report.cycle, estimate);
            }
        }
    }
}
