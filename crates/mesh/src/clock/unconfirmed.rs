//! The time of a node that has not had that of the replicas since its start.
//!
//! Its Unix time is that of its wall clock, unless more clocks show another. Its cycles continue
//! from the stored one, so the cycle offset can be negative.

use trackmesh_types::Cycle;

use super::{MAX_REWIND, NetworkClock, PeerTime, convert_cycle_offset, is_clock_set};
use crate::{
    session::OffsetBounds,
    time::{Micros, NEVER, SECOND},
    wall_votes::{do_offsets_agree, find_agreeing_median},
};

/// The stored cycle is a multiple of this.
const STORAGE_PERIOD_CYCLES: u64 = 5;
/// A wall clock that shows a longer downtime may be ahead. Cycles that followed it would make
/// clients refuse the global pictures for as long as its error.
pub(super) const MAX_COUNTED_DOWNTIME: Micros = 600 * SECOND;

/// What a radar keeps across its restarts, so that it continues the cycles of its clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoredTime {
    pub cycle_offset_s: i64,
    pub cycle: Option<Cycle>,
}

impl NetworkClock {
    pub fn get_stored_time(&self, now: Micros) -> StoredTime {
        let cycle = (self.to_network_time(now).max(0) / SECOND) as u64;
        let cycle = Some(Cycle(cycle - cycle % STORAGE_PERIOD_CYCLES));
        StoredTime { cycle_offset_s: self.cycle_offset / SECOND, cycle }
    }

    pub fn restore_time(&mut self, now: Micros, stored: StoredTime) {
        let stored_time =
            stored.cycle.map(|cycle| cycle.0.min((NEVER / SECOND) as u64) as Micros * SECOND);
        // A set clock replaces the cycles of an unset one.
        if stored_time.is_some_and(|time| !is_clock_set(0, time))
            && is_clock_set(now, self.wall_offset)
        {
            return self.set_cycle_offset(0);
        }
        self.set_cycle_offset(convert_cycle_offset(stored.cycle_offset_s));
        stored_time.into_iter().for_each(|time| self.continue_cycles(now, time));
    }

    /// Changes the cycle offset, unless the network time is shortly after `stored_time`.
    pub(super) fn continue_cycles(&mut self, now: Micros, stored_time: Micros) {
        let min_offset = stored_time - now - self.get_unix_offset();
        let offsets = min_offset - MAX_REWIND..=min_offset + MAX_COUNTED_DOWNTIME;
        let known = [self.cycle_offset, 0].into_iter().find(|offset| offsets.contains(offset));
        let known = known.filter(|_| is_clock_set(now, self.get_unix_offset()));
        let continued_s = min_offset.div_euclid(SECOND) + STORAGE_PERIOD_CYCLES as i64;
        self.set_cycle_offset(known.unwrap_or(convert_cycle_offset(continued_s)));
    }

    /// Follows the time that the most clocks show. `parent` is the next hop to the partition root.
    pub fn follow_neighbours(
        &mut self,
        now: Micros,
        neighbours: &[PeerTime],
        parent: Option<PeerTime>,
    ) {
        if self.is_wall_corrected(now) {
            let stored = self.get_stored_time(now);
            self.offset = self.wall_offset.saturating_add(self.cycle_offset);
            self.restore_time(now, stored);
        }
        if let Some(peer) = self.find_better_time(now, neighbours) {
            let lead = (self.offset - peer.bounds.lower) / SECOND * SECOND;
            (self.offset, self.cycle_offset) = (peer.bounds.lower, peer.cycle_offset);
            // The cycles go on, unless they would then be ahead of a set clock.
            let max_offset = if is_clock_set(now, peer.get_unix_offset()) { 0 } else { NEVER };
            self.raise_cycle_offset((peer.cycle_offset + lead).min(max_offset));
        }
        let own = self.to_peer_time();
        let group = neighbours.iter().filter(|peer| peer.agrees_with(own));
        group.clone().for_each(|peer| self.raise_cycle_offset(peer.cycle_offset));
        self.is_shared = self.count_own_clocks(now, neighbours) > 1;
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
            (min_downtime..=MAX_COUNTED_DOWNTIME).contains(&(unix_offset - self.offset))
        };
        let is_better = !self.is_shared
            && fits_cycles(self.wall_offset)
            && !fits_cycles(self.get_unix_offset());
        is_clock_set(now, self.wall_offset)
            && (is_better || !is_clock_set(now, self.get_unix_offset()))
    }

    /// Returns a neighbour whose time more clocks show than that of this node.
    fn find_better_time(&self, now: Micros, neighbours: &[PeerTime]) -> Option<PeerTime> {
        let own = self.to_peer_time();
        let count_clocks = |peer: &PeerTime| {
            let count = count_set_clocks(now, neighbours, *peer);
            if count == 1 && peer.is_corroborated { 2 } else { count }
        };
        let others = neighbours.iter().filter(|peer| !peer.agrees_with(own));
        let best = *others.max_by_key(|peer| (count_clocks(peer), peer.bounds.lower))?;
        let own_count = self.count_own_clocks(now, neighbours);
        // Nodes without any set clock need a common time too.
        let lead = best.get_unix_offset() - self.get_unix_offset();
        let is_later =
            lead >= MAX_REWIND || (lead > -MAX_REWIND && best.cycle_offset > self.cycle_offset);
        let is_set = is_clock_set(now, self.get_unix_offset());
        (count_clocks(&best) > own_count || (is_later && !is_set)).then_some(best)
    }

    fn count_own_clocks(&self, now: Micros, neighbours: &[PeerTime]) -> usize {
        let wall = OffsetBounds { lower: self.wall_offset, upper: self.wall_offset };
        count_set_clocks(now, neighbours, self.to_peer_time())
            + usize::from(self.is_plausible(now, wall))
    }

    fn to_peer_time(&self) -> PeerTime {
        PeerTime {
            bounds: OffsetBounds { lower: self.offset, upper: self.offset },
            cycle_offset: self.cycle_offset,
            is_confirmed: self.is_confirmed,
            is_corroborated: self.is_corroborated(),
        }
    }
}

impl PeerTime {
    /// Returns whether both have the same Unix time, and either may take the larger cycle offset.
    /// A much larger positive one may be that of another network.
    fn agrees_with(self, other: Self) -> bool {
        (self.get_unix_offset() - other.get_unix_offset()).abs() < MAX_REWIND
            && (self.cycle_offset.max(0) - other.cycle_offset.max(0)).abs() <= MAX_COUNTED_DOWNTIME
    }
}

/// Returns how many of `neighbours` have the time of `peer`, or 0 if no set clock shows that time.
fn count_set_clocks(now: Micros, neighbours: &[PeerTime], peer: PeerTime) -> usize {
    let is_set = is_clock_set(now, peer.get_unix_offset());
    neighbours.iter().filter(|other| is_set && other.agrees_with(peer)).count()
}
