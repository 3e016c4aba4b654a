//! Tests a link with probes just before a cycle's tracks need it.
//!
//! Beacons show an outage up to half a second late, and one lost beacon is usually chance. A packet
//! that finds the outage itself loses two timeouts or more.

use crate::time::{LONG_AGO, Micros, SECOND};

/// A test fails after this many rounds. Round `n` has `n` probes.
const ROUND_COUNT: u8 = 3;
/// A link is tested if it has carried tracks within this time. Routes alternate between next
/// hops of about the same cost.
const USAGE_MEMORY: Micros = 15 * SECOND;

pub struct Probes {
    /// When the link last carried tracks, and tracks for the sink.
    tracks_at: Micros,
    sink_tracks_at: Micros,
    /// The round of the running test from 1, or 0.
    round: u8,
    unsent_count: u8,
}

impl Default for Probes {
    fn default() -> Self {
        Self { tracks_at: LONG_AGO, sink_tracks_at: LONG_AGO, round: 0, unsent_count: 0 }
    }
}

impl Probes {
    pub fn record_tracks(&mut self, now: Micros, is_for_sink: bool) {
        self.tracks_at = now;
        if is_for_sink {
            self.sink_tracks_at = now;
        }
    }

    pub fn is_testing(&self) -> bool {
        self.round > 0
    }

    /// Returns whether a frame that asks for an acknowledgement is to be sent now.
    pub fn is_due(&self) -> bool {
        self.unsent_count > 0
    }

    pub(super) fn record_flight(&mut self) {
        self.unsent_count = self.unsent_count.saturating_sub(1);
    }

    pub(super) fn end_test(&mut self) {
        (self.round, self.unsent_count) = (0, 0);
    }

    /// Starts a test if the link is likely to carry the next tracks. Radar reports use ten times
    /// as many links as those for the sink, so theirs are tested only if the link `is_suspect`.
    pub(super) fn start_test(&mut self, now: Micros, is_suspect: bool) {
        let used_at = if is_suspect { self.tracks_at } else { self.sink_tracks_at };
        if now - used_at < USAGE_MEMORY {
            (self.round, self.unsent_count) = (1, 1);
        }
    }

    /// Starts the next round of a test. Call it when no frame of the link is in flight.
    pub(super) fn advance_test(&mut self) {
        if self.is_testing() && !self.is_due() {
            self.round = (self.round + 1) % (ROUND_COUNT + 1);
            self.unsent_count = self.round;
        }
    }
}
