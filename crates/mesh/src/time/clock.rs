//! Network time: an offset to the local clock, which follows the root majority.
//!
//! It is the Unix time plus the cycle offset, and numbers the cycles. Once confirmed, it never goes
//! back by more than `MAX_REWIND`: a larger correction is added to the cycle offset instead.

mod numbering;
mod unconfirmed;

use std::ops::Range;

use trackmesh_types::Cycle;

use super::wall_votes::do_offsets_agree;
use crate::{
    session::peer_session::OffsetBounds,
    time::{LONG_AGO, MILLISECOND, Micros, NEVER, SECOND},
};

/// The wall clock is used while it is within this of the bounds that the time source gives.
const WALL_TOLERANCE: Micros = 2 * MILLISECOND;
/// Repeating this many cycles delays a picture less than a failover may.
pub const MAX_REWIND: Micros = 2 * SECOND;
/// The upper bound on the clock of a peer is too high by any time for which that clock stood still.
/// So a step forward ends at most this far past the lower bound.
const MAX_ASSUMED_DELAY: Micros = 100 * MILLISECOND;
/// A step of the majority's wall clocks is followed once it has lasted this long.
pub const STEP_HOLD_TIME: Micros = 4 * SECOND;
/// A replica whose clock is behind its newest saved picture takes that picture to be this old,
/// which is too old to be served as live.
const ASSUMED_DOWNTIME: Micros = 4 * SECOND;
/// 2026-01-01T00:00:00Z, which precedes every release. An earlier wall clock has not been set.
const EARLIEST_UNIX_TIME: Micros = 1_767_225_600 * SECOND;

/// Converts a cycle offset from a frame or a file.
pub fn convert_cycle_offset(cycle_offset_s: i64) -> Micros {
    let limit_s = NEVER / SECOND / 8;
    cycle_offset_s.clamp(-limit_s, limit_s) * SECOND
}

/// What supports the time of a node.
#[derive(Clone, Copy, Default)]
pub struct TimeEvidence {
    /// Its own wall clock shows that time.
    pub is_corroborated: bool,
    /// Its own wall clock is set, and shows another time.
    pub is_contradicted: bool,
    /// Without a confirmed time: at least two wall clocks show it, or did when the node adopted it.
    pub is_shared: bool,
    /// Without a confirmed time: the priority of its cycles in a partition, from 0 to 3.
    pub cycle_rank: u8,
}

impl TimeEvidence {
    pub fn encode_flags(self) -> u8 {
        u8::from(self.is_corroborated)
            | u8::from(self.is_shared) << 1
            | self.cycle_rank << 3
            | u8::from(self.is_contradicted) << 5
    }

    pub fn decode_flags(flags: u8) -> Self {
        Self {
            is_corroborated: flags & 1 != 0,
            is_shared: flags & 2 != 0,
            cycle_rank: flags >> 3 & 3,
            is_contradicted: flags & 32 != 0,
        }
    }
}

/// The network time of a peer.
#[derive(Clone, Copy)]
pub struct PeerTime {
    pub bounds: OffsetBounds,
    pub cycle_offset: Micros,
    pub is_confirmed: bool,
    pub evidence: TimeEvidence,
}

impl PeerTime {
    /// Returns the earliest Unix time that the peer can have, minus the local time.
    pub fn get_unix_offset(self) -> Micros {
        self.bounds.lower - self.cycle_offset
    }
}

pub struct NetworkClock {
    /// The network time minus the local time.
    pub offset: Micros,
    /// The network time minus the Unix time: whole seconds, which only grow once confirmed.
    pub cycle_offset: Micros,
    /// The wall clock minus the local time, as last read.
    pub wall_offset: Micros,
    /// The offset derives from a majority of the replicas.
    pub is_confirmed: bool,
    /// See `TimeEvidence::is_shared`.
    is_shared: bool,
    /// The unconfirmed time was shared when this node adopted it.
    has_adopted_shared_time: bool,
    /// The stored cycle, counted on since the start, minus the local time.
    min_offset: Micros,
    /// Without a confirmed time: the cycle offset that this node would have outside its partition.
    own_cycle_offset: Micros,
    /// See `TimeEvidence::cycle_rank`.
    cycle_rank: u8,
    /// The cycles that the last step of the majority's wall clocks passed over.
    pub skipped_cycles: Range<Cycle>,
    /// The sum of the suspensions of the local clock that peers have shown.
    pub suspend_duration: Micros,
    /// The network time of the newest saved picture that this node holds.
    saved_time: Micros,
    saved_cycle_offset: Micros,
    /// On a replica: the cycle offset that its last backward correction gave.
    pub corrected_cycle_offset: Micros,
    /// On a replica: whether the wall clocks of the majority show the time, while they agree.
    pub is_shown_by_majority: Option<bool>,
    /// The majority's wall clock minus the local time, and the local time of its last step.
    majority_wall_offset: Option<Micros>,
    majority_stepped_at: Micros,
}

impl NetworkClock {
    pub fn new(wall_offset: Micros) -> Self {
        Self {
            offset: wall_offset,
            cycle_offset: 0,
            wall_offset,
            is_confirmed: false,
            is_shared: false,
            has_adopted_shared_time: false,
            min_offset: LONG_AGO,
            own_cycle_offset: 0,
            cycle_rank: 0,
            skipped_cycles: Cycle(0)..Cycle(0),
            suspend_duration: 0,
            saved_time: LONG_AGO,
            saved_cycle_offset: 0,
            corrected_cycle_offset: 0,
            is_shown_by_majority: None,
            majority_wall_offset: None,
            majority_stepped_at: LONG_AGO,
        }
    }

    pub fn to_network_time(&self, time: Micros) -> Micros {
        time.saturating_add(self.offset)
    }

    /// Returns the Unix time minus the local time.
    fn get_unix_offset(&self) -> Micros {
        self.offset - self.cycle_offset
    }

    /// Returns the time since the start of the cycle.
    pub fn get_phase(&self, time: Micros) -> Micros {
        self.to_network_time(time).rem_euclid(SECOND)
    }

    /// Moves the offset into `bounds`: to the wall clock if that lies there.
    fn follow_bounds(&mut self, bounds: OffsetBounds) {
        let contains = |offset: Micros, margin: Micros| {
            (bounds.lower.saturating_sub(margin)..=bounds.upper.saturating_add(margin))
                .contains(&offset)
        };
        let wall_offset = self.wall_offset.saturating_add(self.cycle_offset);
        // Wide bounds cannot tell a correct wall clock from one that has just stepped.
        let is_wall_near = wall_offset.abs_diff(self.offset) < 10 * MILLISECOND as u64;
        if contains(wall_offset, WALL_TOLERANCE) && (is_wall_near || !contains(self.offset, 0)) {
            self.offset = wall_offset;
        } else if !contains(self.offset, 0) || bounds.get_width() < 30 * MILLISECOND {
            self.offset =
                bounds.get_middle().min(self.offset.max(bounds.lower + MAX_ASSUMED_DELAY));
        }
    }

    /// Keeps the offset, except that it follows the slow drift of the wall clock.
    pub fn hold_offset(&mut self) {
        self.follow_bounds(OffsetBounds { lower: self.offset, upper: self.offset });
    }

    /// Follows `source`, unless it has yet to learn of a step that this node knows.
    pub fn follow_peer(&mut self, source: PeerTime) {
        if !self.is_confirmed {
            if source.is_confirmed {
                self.discard_unconfirmed_cycle_offset();
            }
            self.raise_cycle_offset(source.cycle_offset);
            self.follow_bounds(self.convert_bounds(source));
            self.is_confirmed = source.is_confirmed;
        } else if source.cycle_offset >= self.cycle_offset
            && source.bounds.upper + MAX_REWIND >= self.offset
        {
            self.follow_bounds(source.bounds);
        }
    }

    /// Catches up with a `peer` that has a larger cycle offset, or whose clients may have had later
    /// cycles. Returns whether it did.
    pub fn merge_peer_time(&mut self, now: Micros, peer: PeerTime) -> bool {
        if !(self.is_confirmed && peer.is_confirmed) {
            return false;
        }
        let is_ahead = peer.bounds.lower > self.offset + MAX_REWIND;
        let has_larger_offset = peer.cycle_offset > self.cycle_offset;
        self.raise_cycle_offset(peer.cycle_offset);
        if is_ahead {
            self.step_forward(now, peer.bounds);
        }
        is_ahead || has_larger_offset
    }

    /// Makes up for a time in which the local clock stood still. `before` and `after` are the time
    /// of a peer without and with the frame that shows the suspension.
    ///
    /// The clock of the peer may have gained instead. So the offset passes `max_offset` only as far
    /// as the wall clock shows the suspension too.
    pub fn skip_suspension(&mut self, before: PeerTime, after: PeerTime, max_offset: Micros) {
        if self.has_cycles_of(before) && (after.is_confirmed || !self.is_confirmed) {
            let wall_lead = self.wall_offset.saturating_sub(self.get_unix_offset());
            let limit = wall_lead.max(max_offset.saturating_sub(self.offset));
            let duration =
                (after.bounds.lower - self.offset.max(before.bounds.lower)).min(limit).max(0);
            self.offset += duration;
            self.suspend_duration += duration;
            self.majority_wall_offset.iter_mut().for_each(|offset| *offset += duration);
        }
    }

    /// Records that the wall clocks of the majority have just stepped.
    pub fn record_majority_step(&mut self, now: Micros) {
        self.majority_stepped_at = now;
    }

    /// Returns whether following `wall` would raise the cycle offset.
    pub fn is_backward_step(&self, wall: OffsetBounds) -> bool {
        self.get_unix_offset() > wall.upper + MAX_REWIND
    }

    /// Returns whether a return from `wall` would raise the cycle offset.
    pub fn is_forward_step(&self, wall: OffsetBounds) -> bool {
        wall.lower > self.get_unix_offset() + MAX_REWIND
    }

    /// On a replica: follows `wall`, the wall clock on which a majority of the replicas agree.
    ///
    /// A large backward step is either an error or the end of one, and only other clocks can tell
    /// which. It is not followed while `radar_support`, the radars whose clocks show the present time
    /// less those whose clocks do not, is positive. If another replica already has the time of `wall`,
    /// `is_adopted` is true, and the step is one of the local clock or has been decided.
    pub fn follow_majority(
        &mut self,
        now: Micros,
        wall: OffsetBounds,
        radar_support: i32,
        is_adopted: bool,
    ) {
        let last_offset = self.majority_wall_offset.replace(wall.get_middle());
        if last_offset.is_some_and(|last| !do_offsets_agree(last, wall.get_middle())) {
            self.majority_stepped_at = now;
        }
        if !self.is_confirmed {
            self.confirm_wall_clock(now, wall);
        }
        let bounds = wall.add_offset(self.cycle_offset);
        let is_settled = now - self.majority_stepped_at >= STEP_HOLD_TIME;
        let is_backward = self.is_backward_step(wall);
        let is_doubtful = !is_settled || (is_backward && radar_support > 0);
        if do_offsets_agree(bounds.get_middle(), self.offset) {
            self.follow_bounds(bounds);
        } else if !is_clock_set(now, wall.upper) || (is_doubtful && !is_adopted) {
            self.hold_offset();
        } else if is_backward {
            let lead_s = (self.offset - bounds.get_middle() + SECOND / 2) / SECOND;
            self.raise_cycle_offset(self.cycle_offset + lead_s * SECOND);
            self.corrected_cycle_offset = self.cycle_offset;
            self.follow_bounds(wall.add_offset(self.cycle_offset));
        } else {
            self.step_forward(now, bounds);
        }
        self.is_shown_by_majority =
            Some(!self.is_backward_step(wall) && !self.is_forward_step(wall));
    }

    /// Returns whether the time is that of the replicas, and the best clocks in reach do not contradict
    /// it: those of the majority, or in a partition the own one. Such a contradiction cannot be
    /// decided, since either those clocks or the time can be wrong.
    pub fn is_undisputed(&self, now: Micros, is_global: bool) -> bool {
        let own = OffsetBounds { lower: self.wall_offset, upper: self.wall_offset };
        let is_contradicted = is_clock_set(now, self.wall_offset)
            && (self.is_backward_step(own) || self.is_forward_step(own));
        self.is_confirmed && self.is_shown_by_majority.unwrap_or(is_global || !is_contradicted)
    }

    /// Raises the cycle offset until the present cycle is at least `min_cycle`. Keeps the Unix time.
    pub fn raise_min_cycle(&mut self, now: Micros, min_cycle: Cycle) {
        let lag = min_cycle.start_time().0.min(NEVER / 8) - self.to_network_time(now);
        if self.is_confirmed && lag > 0 {
            self.set_cycle_offset(self.cycle_offset + (lag / SECOND + 1) * SECOND);
        }
    }

    pub fn get_evidence(&self, now: Micros) -> TimeEvidence {
        let is_corroborated = if self.is_confirmed {
            self.has_unix_offset(self.wall_offset)
        } else {
            self.to_peer_time().is_near_unix_offset(self.wall_offset)
        };
        TimeEvidence {
            is_corroborated,
            is_contradicted: !is_corroborated && is_clock_set(now, self.wall_offset),
            is_shared: self.is_shared,
            cycle_rank: self.cycle_rank,
        }
    }

    pub fn has_unix_offset(&self, unix_offset: Micros) -> bool {
        do_offsets_agree(unix_offset, self.get_unix_offset())
    }

    /// Returns whether this node and `peer` can be in one partition.
    pub fn has_cycles_of(&self, peer: PeerTime) -> bool {
        (peer.cycle_offset == self.cycle_offset || !(self.is_confirmed || peer.is_confirmed))
            && peer.bounds.lower.abs_diff(self.offset) < MAX_REWIND as u64
    }

    pub fn has_time_of(&self, peer: PeerTime) -> bool {
        self.convert_bounds(peer).get_middle().abs_diff(self.offset) < MAX_REWIND as u64
    }

    pub fn has_heard_majority(&self) -> bool {
        self.majority_wall_offset.is_some()
    }

    /// On a replica: takes its first confirmed time from `wall`, but not before the saved cycles.
    pub fn confirm_wall_clock(&mut self, now: Micros, wall: OffsetBounds) {
        self.discard_unconfirmed_cycle_offset();
        self.follow_bounds(wall.add_offset(self.cycle_offset));
        self.pass_saved_time(now);
        self.is_confirmed = true;
    }

    /// Returns whether `wall` is set, and no earlier than the newest saved picture.
    pub fn is_plausible(&self, now: Micros, wall: OffsetBounds) -> bool {
        is_clock_set(now, wall.upper)
            && !self.precedes_saved_time(now, wall.upper + self.saved_cycle_offset)
    }

    pub fn record_saved_picture(&mut self, now: Micros, network_time: Micros, unix_time: Micros) {
        let is_first = self.saved_time == LONG_AGO;
        self.saved_time = network_time.min(NEVER);
        self.saved_cycle_offset = network_time.saturating_sub(unix_time).clamp(0, NEVER);
        if self.is_confirmed {
            self.raise_cycle_offset(self.saved_cycle_offset);
        } else if is_first && self.own_cycle_offset < self.saved_cycle_offset {
            self.set_own_cycle_offset(self.saved_cycle_offset);
        }
        self.pass_saved_time(now);
    }

    /// Moves a network time that is behind the newest saved picture past that picture.
    pub fn pass_saved_time(&mut self, now: Micros) {
        let offset = self.saved_time - now;
        if self.is_confirmed {
            if self.precedes_saved_time(now, self.offset) {
                self.step_forward(now, OffsetBounds { lower: offset, upper: offset });
            }
        } else if self.precedes_saved_time(now, self.get_own_offset()) {
            if self.own_cycle_offset < self.saved_cycle_offset {
                self.continue_cycles(now, self.saved_time);
            } else {
                (self.offset, self.cycle_offset) =
                    (offset + ASSUMED_DOWNTIME, self.own_cycle_offset);
            }
        }
    }

    /// `offset` is a network time minus the local time.
    fn precedes_saved_time(&self, now: Micros, offset: Micros) -> bool {
        now + offset + MAX_REWIND < self.saved_time
    }

    /// A confirmed clock keeps its network time, and another its Unix time.
    pub fn raise_cycle_offset(&mut self, cycle_offset: Micros) {
        let increase = (cycle_offset - self.cycle_offset).max(0);
        self.cycle_offset += increase;
        self.offset += if self.is_confirmed { 0 } else { increase };
    }

    /// An unconfirmed offset only numbers a partition, and must not spread to the replicas.
    fn discard_unconfirmed_cycle_offset(&mut self) {
        self.own_cycle_offset = self.saved_cycle_offset;
        self.set_cycle_offset(self.own_cycle_offset);
    }

    /// Keeps the Unix time.
    fn set_cycle_offset(&mut self, cycle_offset: Micros) {
        self.offset += cycle_offset - self.cycle_offset;
        self.cycle_offset = cycle_offset;
    }

    fn step_forward(&mut self, now: Micros, bounds: OffsetBounds) {
        let to_cycle = |offset: Micros| Cycle((now + offset).max(0) as u64 / SECOND as u64);
        // Otherwise this node is learning how long it was down, and the cycles did pass.
        let is_wall_step = now - self.majority_stepped_at < 2 * STEP_HOLD_TIME;
        if is_wall_step && bounds.lower > self.offset + MAX_REWIND {
            self.skipped_cycles = to_cycle(self.offset) + 1..to_cycle(bounds.lower) + 1;
        }
        self.follow_bounds(bounds);
    }

    /// Returns the network time that has the Unix time of `peer`, and the cycle offset of this node.
    fn convert_bounds(&self, peer: PeerTime) -> OffsetBounds {
        peer.bounds.add_offset(self.cycle_offset - peer.cycle_offset)
    }
}

/// `unix_offset` is a Unix time minus the local time.
fn is_clock_set(now: Micros, unix_offset: Micros) -> bool {
    now.saturating_add(unix_offset) >= EARLIEST_UNIX_TIME
}
