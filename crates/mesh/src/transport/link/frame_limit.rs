//! Detects a link that drops long frames, as in the black hole detection of RFC 8899.
//!
//! Beacons and acknowledgements are short, so such a link looks good while it carries no report.
//! A few lost long frames start rounds of padded probes, which settle the question within a cycle.

use std::collections::VecDeque;

use crate::time::{Micros, SECOND};

/// A limit needs this many lost frames that are longer than any that arrived meanwhile.
const MIN_LOST_COUNT: usize = 16;
/// A shorter frame must have arrived directly after that many of them, which excludes an outage.
const MIN_ALTERNATION_COUNT: usize = 5;
const MAX_OUTCOME_COUNT: usize = 256;
/// No link is taken to carry less than this, which keeps the number of segments small.
const MIN_BODY_BYTES: usize = 160;
/// Probes start after this many lost frames that are longer than any that arrived meanwhile.
const MIN_SUSPECT_COUNT: usize = 3;
/// Each round has this many long probes, and a short one after each.
const ROUND_PAIR_COUNT: usize = 3;
/// Probes end after this many rounds in which no frame arrived, since the link is then down.
const MAX_SILENT_ROUND_COUNT: u8 = 2;
/// A limited link gets one long probe in this time, which shows whether the limit still holds.
const TRIAL_INTERVAL: Micros = 10 * SECOND;

#[derive(Clone, Copy)]
struct Outcome {
    body_bytes: u16,
    is_delivered: bool,
}

impl Outcome {
    /// Frames of nearly one length differ only by chance.
    fn exceeds(self, body_bytes: usize) -> bool {
        usize::from(self.body_bytes) > body_bytes + 8
    }
}

#[derive(Clone, Copy)]
struct Limit {
    body_bytes: usize,
    /// The longest body that is known to arrive.
    passed_bytes: usize,
    /// The delivery of a body of this length lifts the limit.
    lost_bytes: usize,
    trial_at: Micros,
}

#[derive(Default)]
pub struct FrameLimit {
    /// The frames since the oldest lost one that is longer than all delivered ones.
    outcomes: VecDeque<Outcome>,
    limit: Option<Limit>,
    /// The body lengths of the probes to send.
    probes: VecDeque<usize>,
    silent_round_count: u8,
}

impl FrameLimit {
    /// Returns the length of the longest body that the link carries, if it has dropped longer ones.
    pub fn get_max_body_bytes(&self) -> Option<usize> {
        self.limit.map(|limit| limit.body_bytes)
    }

    /// Returns a length that is known to arrive, if the link has dropped longer ones.
    pub fn get_passed_body_bytes(&self) -> Option<usize> {
        self.limit.map(|limit| limit.passed_bytes)
    }

    /// Returns the most bytes of a frame, if a body of `body_bytes` has to be sent in segments.
    pub fn select_segment_bytes(&mut self, now: Micros, body_bytes: usize) -> Option<usize> {
        let limit = self.limit.as_mut().filter(|limit| body_bytes > limit.body_bytes)?;
        if now >= limit.trial_at {
            limit.trial_at = now + TRIAL_INTERVAL;
            self.probes.push_back(limit.lost_bytes);
        }
        Some(limit.body_bytes)
    }

    pub fn has_due_probe(&self) -> bool {
        !self.probes.is_empty()
    }

    /// Returns the length to which the body of the next probe is to be padded.
    pub fn take_probe(&mut self) -> Option<usize> {
        self.probes.pop_front()
    }

    /// Starts a round of probes if some length is in doubt. Call it when no frame is in flight.
    pub(super) fn plan_probes(&mut self) {
        if self.has_due_probe() || self.silent_round_count >= MAX_SILENT_ROUND_COUNT {
            return;
        }
        let passed_bytes = self.compute_passed_bytes();
        let long = self.outcomes.iter().filter(|outcome| outcome.exceeds(passed_bytes));
        let lost_bytes = (long.clone().map(|outcome| usize::from(outcome.body_bytes)).max())
            .filter(|_| long.count() >= MIN_SUSPECT_COUNT);
        let untested_limit = self.limit.filter(|limit| limit.body_bytes > limit.passed_bytes);
        let Some(long_bytes) = untested_limit.map(|limit| limit.body_bytes).or(lost_bytes) else {
            return;
        };
        self.silent_round_count += 1;
        // Until a short frame arrives, an outage is far more likely.
        match untested_limit.is_some() || self.outcomes.iter().any(|outcome| outcome.is_delivered) {
            true => self.probes.extend([[long_bytes, 0]; ROUND_PAIR_COUNT].as_flattened()),
            false => self.probes.push_back(0),
        }
    }

    pub(super) fn record_loss(&mut self, body_bytes: usize) {
        let is_trial = self.limit.is_some_and(|limit| body_bytes > limit.body_bytes);
        if !is_trial && (body_bytes > MIN_BODY_BYTES || !self.outcomes.is_empty()) {
            self.push_outcome(body_bytes, false);
        }
    }

    pub(super) fn record_delivery(&mut self, now: Micros, body_bytes: usize) {
        self.silent_round_count = 0;
        self.limit.take_if(|limit| {
            limit.body_bytes = limit.body_bytes.max(body_bytes);
            limit.passed_bytes = limit.passed_bytes.max(body_bytes);
            body_bytes >= limit.lost_bytes
        });
        if self.outcomes.is_empty() {
            return;
        }
        self.push_outcome(body_bytes, true);
        let delivered_count = self.outcomes.iter().filter(|outcome| outcome.is_delivered).count();
        let passed_bytes = self.compute_passed_bytes();
        let is_long = |outcome: &Outcome| outcome.exceeds(passed_bytes);
        while self.outcomes.pop_front_if(|outcome| !is_long(outcome)).is_some() {}
        let long = self.outcomes.iter().filter(|outcome| is_long(outcome));
        let lost_count = long.clone().count();
        let alternation_count = (self.outcomes.iter().zip(self.outcomes.iter().skip(1)))
            .filter(|(earlier, later)| is_long(earlier) && later.is_delivered)
            .count();
        // A link that loses most short frames too is only bad.
        let is_short_reliable = 2 * delivered_count >= self.outcomes.len() - lost_count;
        if lost_count >= MIN_LOST_COUNT
            && alternation_count >= MIN_ALTERNATION_COUNT
            && is_short_reliable
        {
            let lost_bytes = long.map(|outcome| usize::from(outcome.body_bytes)).max().unwrap_or(0);
            let body_bytes = passed_bytes.max(lost_bytes * 3 / 5);
            let lost_bytes = self.limit.map_or(lost_bytes, |limit| limit.lost_bytes);
            self.limit = Some(Limit {
                body_bytes,
                passed_bytes,
                lost_bytes,
                trial_at: now + TRIAL_INTERVAL,
            });
            self.outcomes.clear();
        }
    }

    /// Returns the length of the longest body among `outcomes` that has arrived.
    fn compute_passed_bytes(&self) -> usize {
        let delivered = self.outcomes.iter().filter(|outcome| outcome.is_delivered);
        delivered.map(|outcome| usize::from(outcome.body_bytes)).fold(MIN_BODY_BYTES, usize::max)
    }

    fn push_outcome(&mut self, body_bytes: usize, is_delivered: bool) {
        if self.outcomes.len() == MAX_OUTCOME_COUNT {
            self.outcomes.pop_front();
        }
        let body_bytes = body_bytes.try_into().unwrap_or(u16::MAX);
        self.outcomes.push_back(Outcome { body_bytes, is_delivered });
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;

    #[test]
    fn loss_and_outages_that_are_independent_of_length_set_no_limit() {
        for loss in [0.1, 0.3, 0.5] {
            let (mut rng, mut limit) = (Pcg64Mcg::seed_from_u64(1), FrameLimit::default());
            for index in 0..100_000 {
                let body_bytes = [3, 3, 90, 400, 1170][rng.random_range(0..5)];
                match index % 500 < 100 || rng.random_bool(loss) {
                    true => limit.record_loss(body_bytes),
                    false => limit.record_delivery(0, body_bytes),
                }
                assert_eq!(limit.get_max_body_bytes(), None, "loss {loss}, frame {index}");
            }
        }
    }
}
