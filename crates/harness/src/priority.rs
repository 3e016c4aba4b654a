//! Scheduling priorities of the processes and threads that share one host.
//!
//! On a saturated host the roots and the generator would queue behind hundreds of radars, and the
//! radars behind hundreds of clients, which their own machines never make them do.

use std::thread;

use rustix::process::{getpriority_process, setpriority_process};

const RAISED_NICE_VALUE: i32 = -15;
const LOWERED_NICE_INCREMENT: i32 = 5;

/// Calls `run` at a raised priority, which the threads that it spawns keep. Without the privilege
/// to raise a priority, it keeps the default.
pub fn run_with_raised_priority<T>(run: impl FnOnce() -> T) -> T {
    // On Linux, both calls concern the calling thread only.
    let previous_nice_value = getpriority_process(None).unwrap_or(0);
    let _ = setpriority_process(None, previous_nice_value.min(RAISED_NICE_VALUE));
    let result = run();
    let _ = setpriority_process(None, previous_nice_value);
    result
}

/// Calls `run` at a lowered priority, which the threads that it spawns keep. It uses a thread of
/// its own, because restoring the priority would need a privilege.
pub fn run_with_lowered_priority<T: Send>(run: impl FnOnce() -> T + Send) -> T {
    let run_lowered = || {
        let nice_value = getpriority_process(None).unwrap_or(0);
        let _ = setpriority_process(None, nice_value + LOWERED_NICE_INCREMENT);
        run()
    };
    thread::scope(|scope| scope.spawn(run_lowered).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
