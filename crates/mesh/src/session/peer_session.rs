//! One boot of a peer: its replay windows, and the offset of its clock.

use std::collections::VecDeque;

use trackmesh_wire::messages::frame::SessionId;

use super::seal::Header;
use crate::time::{MILLISECOND, Micros, NEVER};

/// The most frames by which one frame can be overtaken and still be accepted.
const REPLAY_WINDOW_FRAMES: usize = 2048;
/// The most time by which one frame can be overtaken and still be accepted.
const REPLAY_WINDOW_SPAN: Micros = 1500 * MILLISECOND;
/// Two clocks drift apart by at most one part in this many.
const DRIFT_DIVISOR: Micros = 10_000;
/// A frame that is this much earlier than the bounds allow shows that the local clock stood still.
pub const MIN_SUSPENSION: Micros = 30 * MILLISECOND;

/// Accepts each stamp above a rising floor once.
struct ReplayWindow {
    floor: Micros,
    /// Ascending.
    stamps: VecDeque<Micros>,
}

impl ReplayWindow {
    fn accept(&mut self, stamp: Micros) -> bool {
        let Err(index) = self.stamps.binary_search(&stamp) else { return false };
        if stamp <= self.floor {
            return false;
        }
        self.stamps.insert(index, stamp);
        while let Some(&oldest) = self.stamps.front()
            && (self.stamps.len() > REPLAY_WINDOW_FRAMES || oldest < stamp - REPLAY_WINDOW_SPAN)
        {
            self.floor = oldest;
            self.stamps.pop_front();
        }
        true
    }
}

/// Bounds on the remote clock minus the local clock. They assume only that no delay is negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OffsetBounds {
    pub lower: Micros,
    pub upper: Micros,
}

impl OffsetBounds {
    pub fn get_width(self) -> Micros {
        self.upper - self.lower
    }

    pub fn get_middle(self) -> Micros {
        self.lower + self.get_width() / 2
    }

    pub fn add_offset(self, offset: Micros) -> Self {
        Self { lower: self.lower.saturating_add(offset), upper: self.upper.saturating_add(offset) }
    }
}

/// A session that has echoed a recent frame of this node, and so is known not to be a replay.
pub struct Session {
    pub id: SessionId,
    /// The local time at which the session was verified.
    pub verified_at: Micros,
    replay_window: ReplayWindow,
    pub offset: OffsetBounds,
    widened_at: Micros,
}

impl Session {
    /// `header` is that of the frame with the echo. No older frame is accepted.
    pub fn new(now: Micros, header: &Header) -> Self {
        Self {
            id: header.session,
            verified_at: now,
            replay_window: ReplayWindow { floor: header.stamp - 1, stamps: VecDeque::new() },
            offset: OffsetBounds { lower: header.stamp - now, upper: NEVER },
            widened_at: now,
        }
    }

    /// Returns whether the frame with `stamp` shows that the local clock has stood still.
    pub fn shows_suspension(&self, now: Micros, stamp: Micros) -> bool {
        let drift = (now - self.widened_at) / DRIFT_DIVISOR;
        stamp - now > self.offset.upper + drift + MIN_SUSPENSION
    }

    /// Allows for a suspension of the peer's clock of up to `duration`, before the frame with `stamp`.
    pub fn allow_suspension(&mut self, now: Micros, stamp: Micros, duration: Micros) {
        self.offset.lower = (self.offset.lower - duration).max(stamp - now);
    }

    /// Returns how much longer than the fastest frame this one took, or `None` for a replay.
    pub fn accept_frame(&mut self, now: Micros, stamp: Micros) -> Option<Micros> {
        if !self.replay_window.accept(stamp) {
            return None;
        }
        let drift = (now - self.widened_at) / DRIFT_DIVISOR;
        self.widened_at += drift * DRIFT_DIVISOR;
        self.offset.lower = (self.offset.lower - drift).max(stamp - now);
        self.offset.upper = (self.offset.upper + drift).max(self.offset.lower);
        Some(self.offset.lower - (stamp - now))
    }

    /// Records that the peer's clock read `remote_time` at or after `local_time`.
    pub fn record_response(&mut self, local_time: Micros, remote_time: Micros) {
        self.offset.upper = self.offset.upper.min(remote_time - local_time);
        // The bounds cross only if one of the clocks stood still, as in a suspended machine.
        self.offset.lower = self.offset.lower.min(self.offset.upper);
    }

    /// Returns the earliest local time at which the frame with `stamp` can have been sent.
    pub fn to_earliest_time(&self, stamp: Micros) -> Micros {
        stamp - self.offset.upper
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replay_window_accepts_reordered_stamps_once() {
        let mut window = ReplayWindow { floor: 0, stamps: VecDeque::new() };
        let results = [5, 3, 5, 4, 3, 0].map(|stamp| window.accept(stamp));
        assert_eq!(results, [true, true, false, true, false, false]);
    }

    #[test]
    fn replay_window_rejects_stamps_that_it_has_evicted() {
        let mut window = ReplayWindow { floor: 0, stamps: VecDeque::new() };
        assert!((1..10_000).all(|stamp| window.accept(stamp)));
        assert!((1..10_000).all(|stamp| !window.accept(stamp)));
        assert_eq!(window.stamps.len(), REPLAY_WINDOW_FRAMES);
    }
}
