//! Measures the processor time of slow events, without a system call for each fast one.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

/// Shorter events are not measured, and a result can be too large by this much.
const RESOLUTION: Duration = Duration::from_millis(1);

thread_local! {
    /// The last reading of the processor time of this thread, and when it was taken.
    static LAST_READING: Cell<(Instant, Duration)> = Cell::new((Instant::now(), read_cpu_time()));
}

/// Runs `work`, and also returns its processor time, or zero if that is below the resolution.
pub(super) fn measure_cpu_time<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    if start - LAST_READING.get().0 > RESOLUTION {
        LAST_READING.set((start, read_cpu_time()));
    }
    let result = work();
    let is_slow = start.elapsed() > RESOLUTION;
    (result, if is_slow { read_cpu_time() - LAST_READING.get().1 } else { Duration::ZERO })
}

pub(super) fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
