//! The wall clocks of the replicas, and the time on which a majority of them agree.

use std::collections::BTreeMap;

use trackmesh_types::NodeId;

use crate::{
    session::peer_session::OffsetBounds,
    time::{MILLISECOND, Micros, SECOND},
};

/// Two clocks agree if they differ by less than this, measurement error included.
const AGREEMENT_TOLERANCE: Micros = 200 * MILLISECOND;
const SAMPLE_LIFETIME: Micros = 3 * SECOND;
/// How long a new replica waits for a better source, before it settles for a doubtful clock.
const AGREEMENT_TIMEOUT: Micros = SECOND;

/// The clocks of another replica, each minus the local clock.
#[derive(Clone, Copy)]
pub struct ReplicaSample {
    pub taken_at: Micros,
    pub wall: OffsetBounds,
    /// Its network time less its cycle offset, if it has heard the clocks of a majority.
    pub confirmed_time: Option<OffsetBounds>,
    /// See `NetworkClock::follow_majority`. It covers the neighbours of that replica.
    pub radar_support: i16,
}

pub struct WallVotes {
    waiting_since: Micros,
    /// Since when the global picture has needed one of several clocks that disagree.
    selection_needed_since: Option<Micros>,
    /// Since when the first majority of clocks has been ahead of a time that radars' clocks show.
    pub disputed_since: Option<Micros>,
    /// A probe that was sent earlier spans a suspension of the local clock.
    valid_since: Micros,
    samples: BTreeMap<NodeId, ReplicaSample>,
}

impl WallVotes {
    pub fn new(now: Micros) -> Self {
        Self {
            waiting_since: now,
            selection_needed_since: None,
            disputed_since: None,
            valid_since: now,
            samples: BTreeMap::new(),
        }
    }

    pub fn add_sample(&mut self, replica: NodeId, sample: ReplicaSample) {
        // A sample with a retransmission in it is kept only if there is no better one.
        let is_worse = self.samples.get(&replica).is_some_and(|old| {
            sample.taken_at - old.taken_at < SAMPLE_LIFETIME / 2
                && old.wall.get_width() * 2 < sample.wall.get_width()
        });
        if !is_worse && sample.taken_at - sample.wall.get_width() >= self.valid_since {
            self.samples.insert(replica, sample);
        }
    }

    /// Call it when the local clock may have stood still.
    pub fn discard_samples(&mut self, now: Micros) {
        self.samples.clear();
        self.valid_since = now;
    }

    /// Returns whether `needs_selection` has been true in every call for `AGREEMENT_TIMEOUT`.
    pub fn poll_selection_timeout(&mut self, now: Micros, needs_selection: bool) -> bool {
        self.selection_needed_since =
            needs_selection.then_some(self.selection_needed_since.unwrap_or(now));
        self.selection_needed_since.is_some_and(|since| now - since > AGREEMENT_TIMEOUT)
    }

    /// Returns the recent wall clocks of the other replicas, and the local one.
    pub fn list_walls(&mut self, now: Micros, own_offset: Micros) -> Vec<OffsetBounds> {
        self.samples.retain(|_, sample| now - sample.taken_at < SAMPLE_LIFETIME);
        let own = OffsetBounds { lower: own_offset, upper: own_offset };
        self.samples.values().map(|sample| sample.wall).chain([own]).collect()
    }

    pub fn count_samples(&self) -> usize {
        self.samples.len()
    }

    pub fn find_confirmed_time(&self) -> Option<OffsetBounds> {
        self.samples.values().find_map(|sample| sample.confirmed_time)
    }

    /// Returns whether the wall clock and the confirmed time of another replica both show `wall`.
    pub fn is_adopted(&self, wall: OffsetBounds) -> bool {
        let agrees = |time: OffsetBounds| do_offsets_agree(time.get_middle(), wall.get_middle());
        self.samples
            .values()
            .any(|sample| agrees(sample.wall) && sample.confirmed_time.is_some_and(agrees))
    }

    /// Returns whether fewer than `min_count` samples have replaced those that were just discarded.
    pub fn is_resampling(&self, now: Micros, min_count: usize) -> bool {
        self.samples.len() < min_count
            && self.valid_since > self.waiting_since
            && now - self.valid_since < AGREEMENT_TIMEOUT
    }

    pub fn sum_radar_support(&self) -> i32 {
        self.samples.values().map(|sample| i32::from(sample.radar_support)).sum()
    }

    pub fn is_agreement_overdue(&self, now: Micros) -> bool {
        now - self.waiting_since > AGREEMENT_TIMEOUT
    }
}

pub fn do_offsets_agree(first: Micros, second: Micros) -> bool {
    first.abs_diff(second) < AGREEMENT_TOLERANCE as u64
}

fn get_lower_median(mut offsets: Vec<OffsetBounds>) -> OffsetBounds {
    offsets.sort_by_key(|bounds| bounds.get_middle());
    offsets[(offsets.len() - 1) / 2]
}

/// Returns the median of a group of at least `min_count` clocks that agree.
pub fn find_agreeing_median(offsets: &[OffsetBounds], min_count: usize) -> Option<OffsetBounds> {
    let median = get_lower_median(offsets.to_vec());
    let agrees = |bounds: &OffsetBounds| do_offsets_agree(bounds.get_middle(), median.get_middle());
    let group: Vec<_> = offsets.iter().copied().filter(agrees).collect();
    (group.len() >= min_count).then(|| get_lower_median(group))
}
