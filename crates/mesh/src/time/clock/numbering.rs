//! The cycles of a node without a confirmed time.
//!
//! No client sees them: they only order the pictures of a partition, and name it and its track IDs.
//! They follow the Unix time of the node, unless they would then precede its stored cycle. A partition
//! needs common cycles, so the network time may be that of a neighbour instead.

use trackmesh_types::Cycle;

use super::{MAX_REWIND, NetworkClock, PeerTime, convert_cycle_offset, is_clock_set};
use crate::time::{LONG_AGO, Micros, NEVER, SECOND, wall_votes::do_offsets_agree};

/// The stored cycle is a multiple of this.
const STORAGE_PERIOD_CYCLES: u64 = 4;
/// A cycle is stored this long after its start, so the disk is idle while the tracks travel.
const STORAGE_DELAY: Micros = SECOND * 7 / 10;
/// The last cycle of a node exceeds its stored cycle by less than this.
const MAX_STORAGE_LAG_CYCLES: i64 = STORAGE_PERIOD_CYCLES as i64 + 1;
/// Nearer nodes elect one root and follow it. The margin covers their errors of measurement.
const MIN_JOIN_STEP: Micros = MAX_REWIND * 3 / 4;

impl NetworkClock {
    pub fn get_stored_cycle(&self, now: Micros) -> Cycle {
        let cycle =
            (self.to_network_time(now).saturating_sub(STORAGE_DELAY).max(0) / SECOND) as u64;
        Cycle(cycle - cycle % STORAGE_PERIOD_CYCLES)
    }

    pub fn restore_cycle(&mut self, now: Micros, cycle: Cycle) {
        self.continue_cycles(now, cycle.start_time().0.min(NEVER));
    }

    /// Returns the time of the own cycles minus the local time.
    pub(super) fn get_own_offset(&self) -> Micros {
        self.get_unix_offset() + self.own_cycle_offset
    }

    /// Returns whether the cycles of a Unix time are set, and do not precede the stored cycle.
    pub(super) fn fits_stored_cycle(&self, now: Micros, unix_offset: Micros) -> bool {
        is_clock_set(now, unix_offset)
            && unix_offset + self.saved_cycle_offset + MAX_REWIND >= self.min_offset
    }

    pub(super) fn continue_cycles(&mut self, now: Micros, stored_time: Micros) {
        self.min_offset = stored_time - now;
        self.set_unix_offset(now, self.get_unix_offset());
    }

    /// Also sets the saved cycle offset, or a larger one that continues the stored cycle.
    pub(super) fn set_unix_offset(&mut self, now: Micros, unix_offset: Micros) {
        let mut cycle_offset = self.saved_cycle_offset;
        if !self.fits_stored_cycle(now, unix_offset) {
            let lag_s = self.min_offset.saturating_sub(unix_offset).div_euclid(SECOND);
            cycle_offset = convert_cycle_offset(lag_s + MAX_STORAGE_LAG_CYCLES).max(cycle_offset);
        }
        self.set_own_cycle_offset(cycle_offset);
        self.offset = unix_offset.saturating_add(self.cycle_offset);
    }

    /// Keeps the Unix time, and leaves the cycles of the partition.
    pub(super) fn set_own_cycle_offset(&mut self, cycle_offset: Micros) {
        (self.own_cycle_offset, self.cycle_rank) = (cycle_offset, 0);
        self.set_cycle_offset(cycle_offset);
    }

    /// Stops counting on from the stored cycle once the clock of a neighbour in `group` shows this
    /// Unix time. Otherwise each such node would step the cycles of the partition that it joins.
    pub(super) fn release_stored_cycle(&mut self, now: Micros, group: &[PeerTime]) {
        if self.min_offset > LONG_AGO
            && group.iter().any(|peer| peer.evidence.is_corroborated)
            && is_clock_set(now, self.get_unix_offset())
            && !self.precedes_saved_time(now, self.get_unix_offset() + self.saved_cycle_offset)
        {
            self.min_offset = LONG_AGO;
            if self.own_cycle_offset != self.saved_cycle_offset {
                self.set_own_cycle_offset(self.saved_cycle_offset);
            }
        }
    }

    /// Takes the network time with the highest rank, and of those the latest, so that all nodes in
    /// contact converge.
    pub(super) fn join_cycles(&mut self, now: Micros, neighbours: &[PeerTime], is_replica: bool) {
        // One wrong clock must not interrupt a partition, and a replica's cycles age its saved tracks.
        let own_rank = u8::from(self.is_shared) << 1 | u8::from(is_replica);
        if own_rank > self.cycle_rank || self.precedes_saved_time(now, self.offset) {
            self.cycle_rank = self.cycle_rank.max(own_rank);
            self.set_cycle_offset(self.own_cycle_offset);
        }
        let get_priority = |peer: &PeerTime| (peer.evidence.cycle_rank, peer.bounds.lower);
        let best = neighbours.iter().copied().max_by_key(get_priority);
        let Some(best) = best.filter(|peer| get_priority(peer) > (self.cycle_rank, self.offset))
        else {
            return;
        };
        // Cycles that would precede the archive lose instead, as the earlier of equal ranks.
        self.cycle_rank = best.evidence.cycle_rank;
        if self.find_nearest_offset(best).abs_diff(self.offset) > MIN_JOIN_STEP as u64
            && !self.precedes_saved_time(now, best.bounds.lower)
        {
            self.follow_cycles(best);
        }
    }

    fn find_nearest_offset(&self, peer: PeerTime) -> Micros {
        self.offset.min(peer.bounds.upper).max(peer.bounds.lower)
    }

    /// Follows the network time of `peer`. Unless both have nearly the same Unix time, that of this
    /// node moves by at most half a second, to the same phase.
    pub(super) fn follow_cycles(&mut self, peer: PeerTime) {
        if peer.evidence.is_corroborated && peer.is_near_unix_offset(self.get_unix_offset()) {
            self.set_cycle_offset(peer.cycle_offset);
        } else {
            let nearest = self.find_nearest_offset(peer);
            // Rounding from the wall clock keeps the errors of several steps from adding up.
            let is_wall_near = self.wall_offset.abs_diff(self.get_unix_offset()) < SECOND as u64;
            let is_step = !do_offsets_agree(nearest, self.offset);
            let unix_offset =
                if is_wall_near && is_step { self.wall_offset } else { self.get_unix_offset() };
            self.set_cycle_offset((nearest - unix_offset + SECOND / 2).div_euclid(SECOND) * SECOND);
        }
        self.follow_bounds(peer.bounds);
    }
}
