//! The time of a node that has not had that of the replicas since its start.
//!
//! Its Unix time is that of its wall clock, unless more clocks show another. Its cycles follow that
//! time, unless they would then precede the stored cycle.

use trackmesh_types::Cycle;

use super::{
    MAX_REWIND, NetworkClock, PeerTime, StoredTime, TimeEvidence, convert_cycle_offset,
    is_clock_set,
};
use crate::{
    session::OffsetBounds,
    time::{Micros, NEVER, SECOND},
    wall_votes::{do_offsets_agree, find_agreeing_median},
};

/// The stored cycle is a multiple of this.
const STORAGE_PERIOD_CYCLES: u64 = 5;
/// A cycle offset that differs by more may be that of another network.
const MAX_CYCLE_OFFSET_DIFFERENCE: Micros = 600 * SECOND;
/// Two times with equal support are joined if they differ by at most this. It bounds the error that
/// one wrong clock can cause on another node, and how long its clients then wait for global pictures.
const MAX_TIE_BREAK_STEP: Micros = 10 * SECOND;

/// The support for an unconfirmed time. The greater value prevails.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Support {
    is_shared: bool,
    /// The wall clocks of this node and its neighbours that show the time.
    clock_count: usize,
}

impl NetworkClock {
    pub fn get_stored_time(&self, now: Micros) -> StoredTime {
        let cycle = (self.to_network_time(now).max(0) / SECOND) as u64;
        let cycle = Some(Cycle(cycle - cycle % STORAGE_PERIOD_CYCLES));
        StoredTime { cycle_offset_s: self.get_confirmed_cycle_offset() / SECOND, cycle }
    }

    fn get_confirmed_cycle_offset(&self) -> Micros {
        if self.is_confirmed {
            self.cycle_offset
        } else {
            self.restored_cycle_offset.max(self.saved_cycle_offset)
        }
    }

    pub fn restore_time(&mut self, now: Micros, stored: StoredTime) {
        let stored_time =
            stored.cycle.map(|cycle| cycle.0.min((NEVER / SECOND) as u64) as Micros * SECOND);
        self.restored_cycle_offset = convert_cycle_offset(stored.cycle_offset_s.max(0));
        self.set_cycle_offset(self.restored_cycle_offset);
        stored_time.into_iter().for_each(|time| self.continue_cycles(now, time));
    }

    /// Sets the last confirmed cycle offset, or a larger one if the cycles would precede `stored_time`.
    pub(super) fn continue_cycles(&mut self, now: Micros, stored_time: Micros) {
        let min_offset = stored_time - now - self.get_unix_offset();
        let confirmed = self.get_confirmed_cycle_offset();
        let is_usable =
            is_clock_set(now, self.get_unix_offset()) && confirmed >= min_offset - MAX_REWIND;
        let continued_s = min_offset.div_euclid(SECOND) + STORAGE_PERIOD_CYCLES as i64;
        self.set_cycle_offset(if is_usable {
            confirmed
        } else {
            convert_cycle_offset(continued_s).max(confirmed)
        });
    }

    /// Follows the time that the most clocks show. `parent` is the next hop to the partition root.
    pub fn follow_neighbours(
        &mut self,
        now: Micros,
        neighbours: &[PeerTime],
        parent: Option<PeerTime>,
        is_replica: bool,
    ) {
        if self.is_wall_corrected(now) || self.is_wall_only_candidate(now, neighbours) {
            let stored = self.get_stored_time(now);
            self.offset = self.wall_offset.saturating_add(self.cycle_offset);
            self.restore_time(now, stored);
        }
        if !is_replica && self.is_stored_cycle_refuted(now, neighbours) {
            self.set_cycle_offset(self.get_confirmed_cycle_offset());
        }
        if let Some(peer) = self.find_better_time(now, neighbours, is_replica) {
            self.has_adopted_shared_time = self.count_support(now, neighbours, peer).is_shared;
            let lead = (self.offset - peer.bounds.lower) / SECOND * SECOND;
            (self.offset, self.cycle_offset) = (peer.bounds.lower, peer.cycle_offset);
            // The cycles go on, unless they would then be ahead of a set clock.
            if !is_clock_set(now, peer.get_unix_offset()) {
                self.raise_cycle_offset(peer.cycle_offset + lead);
            }
        }
        let own = self.to_peer_time();
        let group = neighbours.iter().filter(|peer| peer.agrees_with(own));
        group.clone().for_each(|peer| self.raise_cycle_offset(peer.cycle_offset));
        self.has_adopted_shared_time &= group.clone().next().is_some();
        self.is_shared = self.has_adopted_shared_time
            || self.count_support(now, neighbours, own).clock_count > 1;
        if let Some(parent) = parent.filter(|parent| parent.agrees_with(own)) {
            return self.follow_bounds(self.convert_bounds(parent));
        }
        let offsets = group.map(|&peer| self.convert_bounds(peer));
        let offsets: Vec<_> = offsets.chain([self.to_peer_time().bounds]).collect();
        match find_agreeing_median(&offsets, offsets.len() / 2 + 1) {
            Some(median) if !do_offsets_agree(median.get_middle(), self.offset) => {
                self.follow_bounds(median)
            }
            _ => self.hold_offset(),
        }
    }

    /// Returns whether the wall clock has been set, or has stepped to a time that fits the stored
    /// cycles from one that did not and that no other clock shows.
    fn is_wall_corrected(&self, now: Micros) -> bool {
        let min_downtime = -(STORAGE_PERIOD_CYCLES as Micros * SECOND) - MAX_REWIND;
        let fits_cycles = |unix_offset: Micros| {
            unix_offset + self.get_confirmed_cycle_offset() - self.offset >= min_downtime
        };
        let is_better = !self.is_shared
            && fits_cycles(self.wall_offset)
            && !fits_cycles(self.get_unix_offset());
        is_clock_set(now, self.wall_offset)
            && (is_better || !is_clock_set(now, self.get_unix_offset()))
    }

    /// Returns whether this node and a neighbour have different times, no clock shows any of the
    /// times, and the wall clock has stepped forward.
    fn is_wall_only_candidate(&self, now: Micros, neighbours: &[PeerTime]) -> bool {
        let own = self.to_peer_time();
        let has_other_time = |peer: &PeerTime| {
            is_clock_set(now, peer.get_unix_offset())
                && !own.is_near_unix_offset(peer.get_unix_offset())
        };
        let lacks_support =
            |&time: &PeerTime| self.count_support(now, neighbours, time) == Support::default();
        self.wall_offset > self.get_unix_offset() + MAX_REWIND
            && is_clock_set(now, self.wall_offset)
            && neighbours.iter().any(has_other_time)
            && neighbours.iter().chain([&own]).all(lacks_support)
    }

    /// Returns whether only the stored cycle separates this node from a neighbour whose wall clock
    /// shows the same time, and which has the confirmed cycle offset.
    fn is_stored_cycle_refuted(&self, now: Micros, neighbours: &[PeerTime]) -> bool {
        let own = self.to_peer_time();
        !self.is_shared
            && is_clock_set(now, self.get_unix_offset())
            && neighbours.iter().any(|peer| {
                peer.evidence.is_corroborated
                    && peer.is_near_unix_offset(self.get_unix_offset())
                    && peer.cycle_offset == self.get_confirmed_cycle_offset()
                    && !peer.has_similar_cycle_offset(own)
            })
    }

    /// Returns a neighbour whose time has more support than that of this node, or wins a tie.
    fn find_better_time(
        &self,
        now: Micros,
        neighbours: &[PeerTime],
        is_replica: bool,
    ) -> Option<PeerTime> {
        let own = self.to_peer_time();
        let count_support = |time: PeerTime| self.count_support(now, neighbours, time);
        let others = neighbours.iter().filter(|peer| !peer.agrees_with(own));
        let best = *others.max_by_key(|&&peer| (count_support(peer), peer.bounds.lower))?;
        // Nodes without any set clock need a common time too.
        let lead = best.get_unix_offset() - self.get_unix_offset();
        let is_later =
            lead >= MAX_REWIND || (lead > -MAX_REWIND && best.cycle_offset > self.cycle_offset);
        let is_set = is_clock_set(now, self.get_unix_offset());
        // A replica without a majority imposes its time on nobody. Of two radars the later prevails,
        // so that no cycles are repeated.
        let (support, own_support) = (count_support(best), count_support(own));
        let wins_tie = support == own_support
            && !best.evidence.is_replica
            && (best.evidence.is_corroborated || support.clock_count != 1)
            && (MAX_REWIND..=MAX_TIE_BREAK_STEP).contains(&lead.abs())
            && best.has_similar_cycle_offset(own)
            && (lead > 0 || (is_replica && is_set && own.is_near_unix_offset(self.wall_offset)));
        (support > own_support || wins_tie || (is_later && !is_set)).then_some(best)
    }

    /// A node that has only adopted `time`, or whose wall clock has since stepped, counts as no clock.
    fn count_support(&self, now: Micros, neighbours: &[PeerTime], time: PeerTime) -> Support {
        if !is_clock_set(now, time.get_unix_offset()) {
            return Support::default();
        }
        let (own, wall) = (self.to_peer_time(), self.wall_offset);
        // The wall clock counts once, also if two times differ only in their cycle offsets.
        let has_own_clock = time.is_near_unix_offset(wall)
            && (time.agrees_with(own) || !own.is_near_unix_offset(wall))
            && self.is_plausible(now, OffsetBounds { lower: wall, upper: wall });
        let mut group = neighbours.iter().filter(|peer| peer.agrees_with(time));
        let clock_count = group.clone().filter(|peer| peer.evidence.is_corroborated).count()
            + usize::from(has_own_clock);
        Support {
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
    /// Returns whether both have the same Unix time, and either may take the larger cycle offset.
    fn agrees_with(self, other: Self) -> bool {
        self.is_near_unix_offset(other.get_unix_offset()) && self.has_similar_cycle_offset(other)
    }

    pub(super) fn is_near_unix_offset(self, unix_offset: Micros) -> bool {
        self.get_unix_offset().abs_diff(unix_offset) < MAX_REWIND as u64
    }

    fn has_similar_cycle_offset(self, other: Self) -> bool {
        (self.cycle_offset - other.cycle_offset).abs() <= MAX_CYCLE_OFFSET_DIFFERENCE
    }
}
