//! The clocks of the operating system, in the time types of the node logic.

use std::time::Duration;

use nix::{sys::time::TimeSpec, time::ClockId};
use trackmesh_types::{Instant, Now, UnixTime};

pub fn read_clocks() -> Now {
    Now { monotonic: read_monotonic_clock(), wall: read_wall_clock() }
}

/// Unlike `CLOCK_MONOTONIC`, this clock counts a suspend, which is then an ordinary pause.
pub fn read_monotonic_clock() -> Instant {
    Instant(read_micros(ClockId::CLOCK_BOOTTIME) as u64)
}

pub fn read_wall_clock() -> UnixTime {
    UnixTime(read_micros(ClockId::CLOCK_REALTIME))
}

/// Returns the time until the wall clock reaches `time`, or zero if it has passed.
pub fn get_time_until(time: UnixTime) -> Duration {
    Duration::from_micros(time.0.saturating_sub(read_wall_clock().0).max(0) as u64)
}

/// Returns when the wall clock has reached `time`, and never earlier.
pub fn sleep_until(time: UnixTime) {
    while read_wall_clock() < time {
        std::thread::sleep(get_time_until(time));
    }
}

pub(crate) fn to_micros(time: TimeSpec) -> i64 {
    Duration::from(time).as_micros() as i64
}

fn read_micros(clock: ClockId) -> i64 {
    to_micros(clock.now().expect("POSIX requires the monotonic and the real-time clock"))
}
