//! Scheduling priorities of the processes and threads that share one host.
//!
//! On a saturated host the roots and the generator would queue behind hundreds of radars, and the
//! radars behind hundreds of clients, which their own machines never make them do.

use std::thread;

use rustix::process::{getpriority_process, setpriority_process};

const RAISED_NICE_VALUE: i32 = -15;
const LOWERED_NICE_INCREMENT: i32 = 5;
/// The work of a radar with at most this many tracks is mostly that of its wake-ups.
const UNWEIGHTED_TRACK_COUNT: f64 = 250.0;
/// The ratio of the scheduler's weights for two successive nice values.
const NICE_STEP_WEIGHT: f64 = 1.25;

/// Gives a radar a share of the cores in proportion to its tracks, which a machine of its own would
/// give it in full. With equal shares, the largest lists would leave last by far.
pub struct RadarPriority {
    initial_nice_value: i32,
}

impl RadarPriority {
    pub fn read_initial() -> Self {
        Self { initial_nice_value: getpriority_process(None).unwrap_or(0) }
    }

    /// Concerns the calling thread. Without the privilege to raise a priority, it keeps the default.
    pub fn apply_track_count(&self, track_count: u32) {
        let weight = (f64::from(track_count) / UNWEIGHTED_TRACK_COUNT).max(1.0);
        let step_count = (weight.log(NICE_STEP_WEIGHT) as i32).min(-RAISED_NICE_VALUE - 1);
        let _ = setpriority_process(None, self.initial_nice_value - step_count);
    }
}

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
