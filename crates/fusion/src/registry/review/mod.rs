//! Reviews the associations that may be wrong, in the idle half of each cycle.
//!
//! A head sees only a part of each track at the edge of its region, so only the root repairs
//! associations. It watches the tracks whose sources could be confused, asks the radars for samples
//! of those sources and of their neighbours, and regroups them all at once.

mod anchors;
mod identity;
mod plan;
mod regroup;
mod surplus;
mod watch;

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use trackmesh_types::{
    Cycle, Domain, LocalPlane, NodeId, RadarReport, Source, TrackId, TrackKey, TrackNumber,
};

pub use self::surplus::SurplusSearch;
use self::{anchors::Anchor, watch::Watch};
use super::{
    Registry,
    track::{MAX_RECENT_AGE_CYCLES, TrackData},
};
use crate::{
    PlaneTransform,
    crowd::SampleHistory,
    estimate::add_hard_turn_error,
    prepare::{BiasVariance, is_usable},
};

/// Bounds the time and the memory of one review on the fastest radios.
const MAX_SAMPLE_COUNT: usize = 200_000;
/// The samples of one review take up to a fifth of a second at the radio that receives them all.
const SAMPLES_PER_BIT_S: f64 = 0.0032;

#[derive(Debug)]
pub struct Review {
    sample_limit: usize,
    /// Each with the cycle in which it gained sources, if that is why it is to be examined.
    unexamined_tracks: Vec<(TrackId, Option<Cycle>)>,
    /// The same for tracks that had no recent data when it was their turn.
    late_tracks: Vec<(TrackId, Option<Cycle>)>,
    has_examined_all: bool,
    watches: BTreeMap<TrackId, Watch>,
    anchors: BTreeMap<TrackId, Anchor>,
    /// Tracks from this ID on have been in no picture.
    pub(super) first_unpublished_id: TrackId,
    /// The earlier tracks that the last picture left out, in order.
    deferred_ids: Vec<TrackId>,
    /// The last picture with very many new tracks.
    last_burst: Cycle,
    /// The parent of each track that was split off lately, and the first picture that shows it.
    split_parents: FxHashMap<TrackId, (TrackId, Cycle)>,
    /// The track that takes the data of a label, up to and including a cycle.
    redirects: BTreeMap<TrackId, (TrackId, Cycle)>,
    /// The last cycle in which the data for a track of one source may be that of moved sources alone.
    mixed_data_cycles: BTreeMap<TrackId, Cycle>,
    /// The cycle of the newest sample.
    sample_cycle: Cycle,
    plan: Plan,
    histories: FxHashMap<Source, SampleHistory>,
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
    requested_count: usize,
    received_count: usize,
    /// The maintenance replaces this plan, if `MIN_UNSENT_SHARE` of its requests remain.
    is_provisional: bool,
}

impl Review {
    pub fn new(first_unpublished_id: TrackId) -> Self {
        Self {
            sample_limit: MAX_SAMPLE_COUNT,
            unexamined_tracks: Vec::new(),
            late_tracks: Vec::new(),
            has_examined_all: false,
            watches: BTreeMap::new(),
            anchors: BTreeMap::new(),
            deferred_ids: Vec::new(),
            last_burst: Cycle(0),
            first_unpublished_id,
            split_parents: FxHashMap::default(),
            redirects: BTreeMap::new(),
            mixed_data_cycles: BTreeMap::new(),
            sample_cycle: Cycle(0),
            plan: Plan::default(),
            histories: FxHashMap::default(),
        }
    }

    pub fn record_binding(&mut self, id: TrackId, cycle: Cycle) {
        self.unexamined_tracks.push((id, Some(cycle)));
    }

    /// Returns whether one of two tracks was split from the other in `cycle`. The data of the parent
    /// is of both until the radars have their new labels.
    pub fn is_recent_split(&self, first: TrackId, second: TrackId, cycle: Cycle) -> bool {
        let find_parent = |id| {
            self.split_parents.get(&id).filter(|(_, split)| cycle <= *split).map(|entry| entry.0)
        };
        find_parent(first) == Some(second) || find_parent(second) == Some(first)
    }

    /// Returns the label that the radars will use for what they reported as `label` in `cycle`.
    #[inline]
    pub fn redirect_label(&self, label: TrackId, cycle: Cycle) -> TrackId {
        let redirect = self.redirects.get(&label).filter(|(_, last_cycle)| cycle <= *last_cycle);
        redirect.map_or(label, |&(to, _)| to)
    }

    /// Adds `redirects` after those of earlier crowds of the same review.
    fn add_redirects(&mut self, redirects: BTreeMap<TrackId, TrackId>, last_cycle: Cycle) {
        self.redirects.retain(|_, (_, cycle)| *cycle >= last_cycle);
        for (to, _) in self.redirects.values_mut() {
            *to = redirects.get(to).copied().unwrap_or(*to);
        }
        for (label, to) in redirects {
            self.redirects.entry(label).or_insert((to, last_cycle));
        }
    }

    /// Returns the newest sample of `source`.
    pub fn find_sample(&self, source: Source) -> Option<TrackData> {
        let (cycle, estimate) = self.histories.get(&source)?.get_newest()?;
        Some(TrackData::new(cycle, *estimate))
    }

    /// Notes that `data` carried the label of the track `id`, but fits it poorly.
    pub fn record_misfit(&mut self, id: TrackId, data: TrackData) {
        self.watches.entry(id).or_insert_with(|| Watch::new(data.cycle)).add_misfit(data);
    }
}

impl Registry {
    /// Limits the samples of each review to what radios of `rate_bit_s` can spare.
    pub fn set_radio_rate(&mut self, rate_bit_s: f64) {
        self.review.sample_limit = MAX_SAMPLE_COUNT.min((SAMPLES_PER_BIT_S * rate_bit_s) as usize);
    }

    /// Returns whether data of `cycle` for the track `id` may lack its only source. A label may be
    /// one cycle late, but the track must not start to coast.
    #[inline]
    pub(super) fn is_data_mixed(&self, id: TrackId, cycle: Cycle) -> bool {
        self.review.mixed_data_cycles.get(&id).is_some_and(|&last_cycle| cycle <= last_cycle + 1)
            && self
                .tracks
                .get(&id)
                .and_then(|track| track.data)
                .is_some_and(|data| cycle <= data.cycle + MAX_RECENT_AGE_CYCLES)
    }

    /// Returns the local tracks of `radar` that the next review needs samples of, in order.
    pub fn take_sample_request(&mut self, radar: NodeId) -> Vec<TrackNumber> {
        self.plan_provisional_review();
        let mut numbers = self.review.plan.requests.remove(&radar).unwrap_or_default();
        numbers.sort_unstable();
        numbers
    }

    /// Takes in the answer to a sample request: a report that names its tracks by number.
    pub fn add_samples(&mut self, report: &RadarReport) {
        let Some(plane) = self.plane else { return };
        let transform = PlaneTransform::new(&LocalPlane::new(report.origin.into()), &plane);
        let bias_variance = BiasVariance::new(report.bias.sigma);
        self.review.sample_cycle = self.review.sample_cycle.max(report.cycle);
        let (radar, boot) = (report.reporter.radar, report.reporter.boot);
        for track in report.tracks.iter().filter(|track| is_usable(track)) {
            let TrackKey::Unlabelled(number) = track.key else { continue };
            let source = Source { radar, boot, number };
            if self.find_binding(source).is_some() {
                let mut estimate = bias_variance.widen_track(track);
                if track.domain == Domain::Air {
                    estimate = add_hard_turn_error(&estimate, track.prediction_s.abs());
                }
                let estimate = transform.transform_estimate(&estimate);
                self.review.plan.received_count += 1;
                self.review.histories.entry(source).or_default().add_sample(report.cycle, estimate);
            }
        }
    }
}
