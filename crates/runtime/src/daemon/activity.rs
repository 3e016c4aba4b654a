//! Measures how long a node computes, and how long it only waits for its disk.

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use trackmesh_types::Instant;

use crate::clock;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Activity {
    Computing,
    Disk,
}

/// Elapsed times since the start of the daemon. They do not overlap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ActivityTotals {
    /// The event loop or a worker was computing.
    pub computing: Duration,
    /// A disk task was running, and nothing was computing.
    pub disk: Duration,
}

/// Shared by the threads of one daemon.
#[derive(Clone, Default)]
pub struct ActivityMeter(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// The running tasks, indexed by `Activity`.
    task_counts: [u32; 2],
    update_time: Instant,
    totals: ActivityTotals,
}

impl ActivityMeter {
    pub fn read_totals(&self) -> ActivityTotals {
        self.update_state().totals
    }

    pub(super) fn measure_task<T>(&self, activity: Activity, task: impl FnOnce() -> T) -> T {
        self.update_state().task_counts[activity as usize] += 1;
        let result = task();
        self.update_state().task_counts[activity as usize] -= 1;
        result
    }

    fn update_state(&self) -> MutexGuard<'_, State> {
        let mut state = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        state.advance_to(clock::read_monotonic_clock());
        state
    }
}

impl State {
    fn advance_to(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        if self.task_counts[Activity::Computing as usize] > 0 {
            self.totals.computing += elapsed;
        } else if self.task_counts[Activity::Disk as usize] > 0 {
            self.totals.disk += elapsed;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_tasks_count_once_and_computing_precedes_the_disk() {
        let mut state = State::default();
        for (task_counts, end_us) in [([0, 0], 100), ([2, 0], 110), ([1, 1], 130), ([0, 1], 170)] {
            state.task_counts = task_counts;
            state.advance_to(Instant(end_us));
        }
        let [computing, disk] = [30, 40].map(Duration::from_micros);
        assert_eq!(state.totals, ActivityTotals { computing, disk });
    }
}
