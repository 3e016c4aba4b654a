//! Scheduling priority for the roots, the generator and the clients.
//!
//! On a saturated host they would queue behind hundreds of radars, which their own machines never
//! make them do. Without the privilege to raise a priority, they keep the default.

use rustix::process::{getpriority_process, setpriority_process};

const RAISED_NICE_VALUE: i32 = -15;

/// Calls `run` at a raised priority, which the threads that it spawns keep.
pub fn run_with_raised_priority<T>(run: impl FnOnce() -> T) -> T {
    // On Linux, both calls concern the calling thread only.
    let previous_nice_value = getpriority_process(None).unwrap_or(0);
    let _ = setpriority_process(None, previous_nice_value.min(RAISED_NICE_VALUE));
    let result = run();
    let _ = setpriority_process(None, previous_nice_value);
    result
}
