//! The local clock, which stamps frames and runs all timers of the mesh.

use std::time::Duration;

use trackmesh_types::Instant;
pub use trackmesh_wire::messages::frame::Micros;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;
/// Later than any local time. Adding a timeout to it does not overflow.
pub const NEVER: Micros = i64::MAX / 4;
/// Earlier than any local time.
pub const LONG_AGO: Micros = -NEVER;

/// The monotonic clock plus a random offset, so that two boots of a node use different stamps.
#[derive(Clone, Copy)]
pub struct LocalClock {
    offset: Micros,
}

impl LocalClock {
    /// Starts below 2^45, which leaves 7 years in the 48 bits of a stamp.
    pub fn new(start: Instant, random_bits: u64) -> Self {
        let start_time = (1 << 40) + (random_bits >> 20) as Micros;
        Self { offset: start_time - start.0 as Micros }
    }

    pub fn to_local(self, instant: Instant) -> Micros {
        (instant.0 as Micros).saturating_add(self.offset)
    }

    pub fn to_instant(self, time: Micros) -> Instant {
        if time >= NEVER {
            return Instant::NEVER;
        }
        Instant(time.saturating_sub(self.offset).max(0) as u64)
    }
}

pub fn to_duration(micros: Micros) -> Duration {
    Duration::from_micros(micros.max(0) as u64)
}

/// Encodes an age in milliseconds, rounded up so that relaying never makes a time look later.
pub fn encode_age(age: Micros) -> u16 {
    ((age + MILLISECOND - 1) / MILLISECOND).clamp(0, u16::MAX.into()) as u16
}

pub fn decode_age(age_ms: u16) -> Micros {
    Micros::from(age_ms) * MILLISECOND
}
