//! How old the confirmations of the global candidacy are when they arrive.
//!
//! The hop count does not show the delay of a route, or the rounds of beacons that it loses.

use crate::time::{LONG_AGO, MILLISECOND, Micros, SECOND};

/// The least of this many ages counts, so that one late confirmation postpones no election.
const SAMPLE_COUNT: usize = 4;
/// A smaller advance is the same confirmation over a faster path.
const MIN_ADVANCE: Micros = 100 * MILLISECOND;
/// The age limits of a candidacy include this age on arrival.
const INCLUDED_AGE: Micros = 300 * MILLISECOND;
/// Covers the spread between the least and the greatest age.
const SPREAD_FACTOR: Micros = 2;
const MAX_ALLOWANCE: Micros = 5 * SECOND;

pub struct ArrivalAges {
    /// Newest first.
    ages: [Micros; SAMPLE_COUNT],
    confirmed_at: Micros,
}

impl Default for ArrivalAges {
    fn default() -> Self {
        Self { ages: [0; SAMPLE_COUNT], confirmed_at: LONG_AGO }
    }
}

impl ArrivalAges {
    pub fn record_confirmation(&mut self, now: Micros, confirmed_at: Micros) {
        if confirmed_at >= self.confirmed_at + MIN_ADVANCE {
            self.ages.rotate_right(1);
            (self.ages[0], self.confirmed_at) = (now - confirmed_at, confirmed_at);
        } else if confirmed_at > self.confirmed_at {
            self.ages[0] = self.ages[0].min(now - confirmed_at);
        }
    }

    /// Returns the time to add to the age limits of the global candidacy.
    pub fn compute_allowance(&self) -> Micros {
        let least_age = self.ages.into_iter().min().unwrap_or(0);
        (SPREAD_FACTOR * (least_age - INCLUDED_AGE)).clamp(0, MAX_ALLOWANCE)
    }
}
