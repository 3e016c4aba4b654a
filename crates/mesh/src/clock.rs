//! Network time: an offset to the local clock, which follows the root majority.

use std::collections::BTreeMap;

use trackmesh_types::NodeId;

use crate::{
    session::OffsetBounds,
    time::{MILLISECOND, Micros, SECOND},
};

/// The wall clock is used while it is within this of the bounds that the time source gives.
const WALL_TOLERANCE: Micros = 2 * MILLISECOND;
/// Two clocks agree if they differ by less than this, measurement error included.
const AGREEMENT_TOLERANCE: Micros = 200 * MILLISECOND;
const SAMPLE_LIFETIME: Micros = 3 * SECOND;
/// How long a new replica waits for a majority that agrees, before it settles for a median.
const AGREEMENT_TIMEOUT: Micros = SECOND;

/// The clocks of another replica, each minus the local clock.
#[derive(Clone, Copy)]
pub struct ReplicaSample {
    pub taken_at: Micros,
    pub wall: OffsetBounds,
    pub confirmed_time: Option<OffsetBounds>,
}

pub struct NetworkClock {
    /// The network time minus the local time.
    pub offset: Micros,
    /// The wall clock minus the local time, as last read.
    pub wall_offset: Micros,
    /// The offset derives from a majority of the replicas.
    pub is_confirmed: bool,
    started_at: Micros,
    samples: BTreeMap<NodeId, ReplicaSample>,
}

impl NetworkClock {
    pub fn new(now: Micros, wall_offset: Micros) -> Self {
        let samples = BTreeMap::new();
        Self { offset: wall_offset, wall_offset, is_confirmed: false, started_at: now, samples }
    }

    pub fn to_network_time(&self, time: Micros) -> Micros {
        time.saturating_add(self.offset)
    }

    /// Returns the time since the start of the cycle.
    pub fn get_phase(&self, time: Micros) -> Micros {
        self.to_network_time(time).rem_euclid(SECOND)
    }

    /// Moves the offset into `bounds`: to the wall clock if that lies there.
    pub fn follow_bounds(&mut self, bounds: OffsetBounds) {
        let contains = |offset: Micros, margin: Micros| {
            (bounds.lower.saturating_sub(margin)..=bounds.upper.saturating_add(margin))
                .contains(&offset)
        };
        // Wide bounds cannot tell a correct wall clock from one that has just stepped.
        let is_wall_near = self.wall_offset.abs_diff(self.offset) < 10 * MILLISECOND as u64;
        if contains(self.wall_offset, WALL_TOLERANCE) && (is_wall_near || !contains(self.offset, 0))
        {
            self.offset = self.wall_offset;
        } else if !contains(self.offset, 0) || bounds.get_width() < 30 * MILLISECOND {
            self.offset = bounds.get_middle();
        }
    }

    /// Keeps the offset, except that it follows the slow drift of the wall clock.
    pub fn hold_offset(&mut self) {
        self.follow_bounds(OffsetBounds { lower: self.offset, upper: self.offset });
    }

    /// Moves to the median of the neighbours' clocks and this one, if they disagree with this one.
    pub fn follow_median(&mut self, mut offsets: Vec<OffsetBounds>) {
        offsets.push(OffsetBounds { lower: self.offset, upper: self.offset });
        match find_agreeing_median(&offsets, offsets.len() / 2 + 1) {
            Some(median) if !do_offsets_agree(median.get_middle(), self.offset) => {
                self.follow_bounds(median)
            }
            _ => self.hold_offset(),
        }
    }

    pub fn add_sample(&mut self, replica: NodeId, sample: ReplicaSample) {
        // A sample with a retransmission in it is kept only if there is no better one.
        let is_worse = self.samples.get(&replica).is_some_and(|old| {
            sample.taken_at - old.taken_at < SAMPLE_LIFETIME / 2
                && old.wall.get_width() * 2 < sample.wall.get_width()
        });
        if !is_worse {
            self.samples.insert(replica, sample);
        }
    }

    /// On a replica: follows the wall clocks of a majority of the `replica_count` replicas.
    /// Returns whether such a majority agrees.
    pub fn follow_replicas(&mut self, now: Micros, replica_count: usize) -> bool {
        if replica_count <= 1 {
            self.is_confirmed = true;
            self.hold_offset();
            return true;
        }
        self.samples.retain(|_, sample| now - sample.taken_at < SAMPLE_LIFETIME);
        let majority_count = replica_count / 2 + 1;
        let mut walls: Vec<_> = self.samples.values().map(|sample| sample.wall).collect();
        walls.push(OffsetBounds { lower: self.wall_offset, upper: self.wall_offset });
        let agreed = find_agreeing_median(&walls, majority_count);
        let find_fallback = || {
            let is_overdue =
                now - self.started_at > AGREEMENT_TIMEOUT && walls.len() >= majority_count;
            let confirmed = self.samples.values().find_map(|sample| sample.confirmed_time);
            confirmed.or_else(|| is_overdue.then(|| get_lower_median(walls.clone())))
        };
        if let Some(bounds) =
            agreed.or_else(|| if self.is_confirmed { None } else { find_fallback() })
        {
            self.follow_bounds(bounds);
            self.is_confirmed = true;
        }
        agreed.is_some()
    }
}

fn do_offsets_agree(first: Micros, second: Micros) -> bool {
    first.abs_diff(second) < AGREEMENT_TOLERANCE as u64
}

/// Of two clocks it takes the earlier, because saved cycle numbers can never go back.
fn get_lower_median(mut offsets: Vec<OffsetBounds>) -> OffsetBounds {
    offsets.sort_by_key(|bounds| bounds.get_middle());
    offsets[(offsets.len() - 1) / 2]
}

/// Returns the median of a group of at least `min_count` clocks that agree.
fn find_agreeing_median(offsets: &[OffsetBounds], min_count: usize) -> Option<OffsetBounds> {
    let median = get_lower_median(offsets.to_vec());
    let agrees = |bounds: &OffsetBounds| do_offsets_agree(bounds.get_middle(), median.get_middle());
    let group: Vec<_> = offsets.iter().copied().filter(agrees).collect();
    (group.len() >= min_count).then(|| get_lower_median(group))
}
