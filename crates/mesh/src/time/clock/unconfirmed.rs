//! The Unix time of a node that has not had that of the replicas since its start.
//!
//! It is that of its wall clock, unless more clocks show another.

use super::{MAX_REWIND, NetworkClock, PeerTime, TimeEvidence, is_clock_set};
use crate::{
    session::peer_session::OffsetBounds,
    time::{
        MILLISECOND, Micros,
        wall_votes::{do_offsets_agree, find_agreeing_median},
    },
};

/// Two times are the same within this. The common phase of a partition moves a time by up to half a
/// second, and leaves different times whole seconds apart.
const SAME_TIME_TOLERANCE: Micros = 600 * MILLISECOND;

/// The support for an unconfirmed time. The greater value prevails.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Support {
    /// The time is set, and does not precede the archive of this node.
    is_plausible: bool,
    is_shared: bool,
    /// The wall clocks of this node and its neighbours that show the time.
    clock_count: usize,
}

impl NetworkClock {
    /// Follows the time that the most clocks show. `parent` is the next hop to the partition root.
    pub fn follow_neighbours(
        &mut self,
        now: Micros,
        neighbours: &[PeerTime],
        parent: Option<PeerTime>,
        is_replica: bool,
    ) {
        if self.is_wall_corrected(now) || self.is_wall_only_candidate(now, neighbours) {
            self.set_unix_offset(now, self.wall_offset);
        }
        if let Some(peer) = self.find_better_time(now, neighbours) {
            self.has_adopted_shared_time = self.count_support(now, neighbours, peer).is_shared;
            self.set_unix_offset(now, peer.get_unix_offset());
        }
        let own = self.to_peer_time();
        let group = Vec::from_iter(neighbours.iter().copied().filter(|peer| peer.agrees_with(own)));
        self.has_adopted_shared_time &= !group.is_empty();
        self.is_shared = self.has_adopted_shared_time
            || self.count_support(now, neighbours, own).clock_count > 1;
        self.release_stored_cycle(now, &group);
        self.join_cycles(now, neighbours, is_replica);
        if let Some(parent) = parent.filter(|&parent| self.has_cycles_of(parent)) {
            return self.follow_cycles(parent);
        }
        let offsets = group.iter().map(|&peer| self.convert_bounds(peer));
        let offsets: Vec<_> = offsets.chain([self.to_peer_time().bounds]).collect();
        match find_agreeing_median(&offsets, offsets.len() / 2 + 1) {
            Some(median) if !do_offsets_agree(median.get_middle(), self.offset) => {
                self.follow_bounds(median)
            }
            _ => self.hold_offset(),
        }
    }

    /// Returns whether the wall clock has been set, or has stepped forward from a time that precedes
    /// the stored cycle and that no other clock shows.
    fn is_wall_corrected(&self, now: Micros) -> bool {
        let is_better = !self.is_shared
            && self.wall_offset > self.get_unix_offset() + MAX_REWIND
            && !self.fits_stored_cycle(now, self.get_unix_offset());
        is_clock_set(now, self.wall_offset)
            && (is_better || !is_clock_set(now, self.get_unix_offset()))
    }

    /// Returns whether this node and a neighbour have different times, and no clock shows any of
    /// the times.
    fn is_wall_only_candidate(&self, now: Micros, neighbours: &[PeerTime]) -> bool {
        let own = self.to_peer_time();
        let has_other_time = |peer: &PeerTime| {
            is_clock_set(now, peer.get_unix_offset())
                && !own.is_near_unix_offset(peer.get_unix_offset())
        };
        let lacks_support = |&time: &PeerTime| {
            self.count_support(now, neighbours, time)
                <= Support { is_plausible: true, ..Support::default() }
        };
        self.is_plausible(now, OffsetBounds { lower: self.wall_offset, upper: self.wall_offset })
            && neighbours.iter().any(has_other_time)
            && neighbours.iter().chain([&own]).all(lacks_support)
    }

    /// Returns a neighbour whose time has more support than that of this node.
    fn find_better_time(&self, now: Micros, neighbours: &[PeerTime]) -> Option<PeerTime> {
        let own = self.to_peer_time();
        let count_support = |time: PeerTime| self.count_support(now, neighbours, time);
        let others = neighbours.iter().filter(|peer| !peer.agrees_with(own));
        let best = *others.max_by_key(|&&peer| (count_support(peer), peer.get_unix_offset()))?;
        (count_support(best) > count_support(own)).then_some(best)
    }

    /// A node that has only adopted `time`, or whose wall clock has since stepped, counts as no clock.
    fn count_support(&self, now: Micros, neighbours: &[PeerTime], time: PeerTime) -> Support {
        let unix_offset = time.get_unix_offset();
        if !self.is_plausible(now, OffsetBounds { lower: unix_offset, upper: unix_offset }) {
            return Support::default();
        }
        let has_own_clock = time.is_near_unix_offset(self.wall_offset);
        let mut group = neighbours.iter().filter(|peer| peer.agrees_with(time));
        let clock_count = group.clone().filter(|peer| peer.evidence.is_corroborated).count()
            + usize::from(has_own_clock);
        Support {
            is_plausible: true,
            is_shared: clock_count > 1 || group.any(|peer| peer.evidence.is_shared),
            clock_count,
        }
    }

    pub(super) fn to_peer_time(&self) -> PeerTime {
        PeerTime {
            bounds: OffsetBounds { lower: self.offset, upper: self.offset },
            cycle_offset: self.cycle_offset,
            is_confirmed: self.is_confirmed,
            evidence: TimeEvidence::default(),
        }
    }
}

impl PeerTime {
    fn agrees_with(self, other: Self) -> bool {
        self.is_near_unix_bounds(other.bounds.add_offset(-other.cycle_offset))
    }

    pub(super) fn is_near_unix_offset(self, unix_offset: Micros) -> bool {
        self.is_near_unix_bounds(OffsetBounds { lower: unix_offset, upper: unix_offset })
    }

    /// Wide bounds, as after a delayed frame, excuse a difference of up to `MAX_REWIND`.
    fn is_near_unix_bounds(self, other: OffsetBounds) -> bool {
        let own = self.bounds.add_offset(-self.cycle_offset);
        let gap = own.lower.max(other.lower).saturating_sub(own.upper.min(other.upper));
        gap < SAME_TIME_TOLERANCE && own.lower.abs_diff(other.lower) < MAX_REWIND as u64
    }
}
