//! Monotonic time, Unix time and cycles. All times have a resolution of one microsecond.

use std::{
    fmt,
    ops::{Add, Sub},
    time::Duration,
};

use serde::{Deserialize, Serialize};

pub const SECONDS_PER_DAY: f64 = 86_400.0;
const MICROS_PER_SECOND: i64 = 1_000_000;

/// Microseconds on a node's monotonic clock, from an origin that its driver chooses.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Instant(pub u64);

impl Instant {
    /// A deadline that never expires.
    pub const NEVER: Self = Self(u64::MAX);
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros() as u64))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Microseconds since the Unix epoch.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct UnixTime(pub i64);

impl UnixTime {
    /// Returns the cycle that contains this time.
    pub fn to_cycle(self) -> Cycle {
        Cycle((self.0 / MICROS_PER_SECOND).max(0) as u64)
    }

    /// Returns the whole seconds since the Unix epoch, rounded down.
    pub fn to_seconds(self) -> i64 {
        self.0.div_euclid(MICROS_PER_SECOND)
    }

    /// Returns `self - earlier` in seconds, negative if `earlier` is later.
    pub fn seconds_since(self, earlier: Self) -> f64 {
        self.0.saturating_sub(earlier.0) as f64 / MICROS_PER_SECOND as f64
    }

    pub fn add_seconds(self, seconds: f64) -> Self {
        Self(self.0.saturating_add((seconds * MICROS_PER_SECOND as f64).round() as i64))
    }
}

/// Both clocks of a node, read at the same moment. `wall` can step and can be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    pub monotonic: Instant,
    pub wall: UnixTime,
}

/// Cycle N begins at Unix second N.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Cycle(pub u64);

impl Cycle {
    pub fn start_time(self) -> UnixTime {
        UnixTime(i64::try_from(self.0).unwrap_or(i64::MAX).saturating_mul(MICROS_PER_SECOND))
    }

    /// Saturates at the bounds of the type.
    pub fn add_signed(self, cycle_count: i64) -> Self {
        Self(self.0.saturating_add_signed(cycle_count))
    }

    /// Returns the number of cycles from `earlier` to `self`, saturating at zero.
    pub fn cycles_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<u64> for Cycle {
    type Output = Self;

    fn add(self, cycle_count: u64) -> Self {
        Self(self.0.saturating_add(cycle_count))
    }
}

impl Sub<u64> for Cycle {
    type Output = Self;

    fn sub(self, cycle_count: u64) -> Self {
        Self(self.0.saturating_sub(cycle_count))
    }
}

impl fmt::Display for Cycle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
