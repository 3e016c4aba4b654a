//! Detects that this node loses most frames of all its neighbours.
//!
//! The estimate of one link takes 20 s to follow a change, and ignores long runs of losses. Across
//! all links, a few such runs in a row are enough evidence.

use crate::time::{MILLISECOND, Micros};

/// A broadcast that follows this many lost ones counts as evidence.
pub const MIN_LOST_COUNT: u8 = 2;
const JAMMED_LEVEL: u8 = 3;
const MAX_LEVEL: u8 = 4;
/// The first broadcasts after a pause or a cut also follow runs of losses. That verdict ends sooner.
const MIN_SUSTAINED_TIME: Micros = 1200 * MILLISECOND;

#[derive(Default)]
pub struct JamDetector {
    level: u8,
    is_jammed: bool,
    /// The times of the first and the last broadcast in the current series of evidence.
    series_started_at: Micros,
    evidence_at: Micros,
}

impl JamDetector {
    pub fn is_jammed(&self) -> bool {
        self.is_jammed
    }

    pub fn is_sustained(&self) -> bool {
        self.is_jammed && self.evidence_at - self.series_started_at >= MIN_SUSTAINED_TIME
    }

    /// Takes the number of broadcasts of one neighbour that were lost before the one that arrived.
    pub fn record_broadcast(&mut self, now: Micros, lost_count: u8) {
        if lost_count >= MIN_LOST_COUNT {
            if !self.is_jammed && (self.level == 0 || now - self.evidence_at > MIN_SUSTAINED_TIME) {
                self.series_started_at = now;
            }
            self.evidence_at = now;
        }
        self.level = match lost_count {
            0 => self.level.saturating_sub(1),
            MIN_LOST_COUNT.. => MAX_LEVEL.min(self.level + 1),
            _ => self.level,
        };
        self.is_jammed = self.level >= JAMMED_LEVEL || (self.is_jammed && self.level > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_verdicts<const N: usize>(lost_counts: [u8; N]) -> [bool; N] {
        let mut detector = JamDetector::default();
        lost_counts.map(|lost_count| {
            detector.record_broadcast(0, lost_count);
            detector.is_jammed()
        })
    }

    #[test]
    fn scattered_losses_are_not_jamming() {
        assert_eq!(list_verdicts([1, 1, 5, 0, 1, 3, 2, 0, 0]), [false; 9]);
    }

    #[test]
    fn jamming_starts_after_three_runs_of_losses_and_ends_after_three_arrivals() {
        assert_eq!(list_verdicts([4, 2, 9, 0, 0, 0]), [false, false, true, true, true, false]);
    }
}
