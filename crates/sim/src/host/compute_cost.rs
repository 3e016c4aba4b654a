//! The virtual time that a job of the root merge takes: a linear function of its counted work.
//!
//! `tools/fit_compute_cost.py` fits the costs to the trace log of this module. See journal/simulator.md.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tracing::Level;
use trackmesh_node::{Job, Work, WorkUnit};

/// Runs `job`, and returns its modelled duration times `compute_factor`, in whole microseconds.
pub(super) fn run_job(job: &mut Job, compute_factor: f64) -> Duration {
    let is_measured = tracing::enabled!(Level::TRACE);
    let work = if is_measured { run_and_log_times(job) } else { job.run_and_count_work() };
    let cost_ns: f64 = work.0.iter().map(|(&unit, &count)| get_cost_ns(unit) * count as f64).sum();
    Duration::from_micros((compute_factor * cost_ns / 1e3) as u64)
}

/// Returns the serial processor time of one `unit`, plus a seventh of its parallel time.
fn get_cost_ns(unit: WorkUnit) -> f64 {
    match unit {
        WorkUnit::LabelledRow => 1500.0,
        WorkUnit::UnlabelledRow => 2500.0,
        WorkUnit::NumberedMember => 540.0,
        WorkUnit::RequestTrack => 70.0,
        WorkUnit::ClosedTrack => 300.0,
        WorkUnit::ClosedNewTrack => 7600.0,
        WorkUnit::ClosedNewSource => 490.0,
        WorkUnit::MaintainedTrack => 670.0,
        WorkUnit::TentativeSource => 3800.0,
        WorkUnit::RestoredSource => 150.0,
    }
}

/// Runs `job` on a thread outside the simulator's pool, so that the global pool runs its parallel
/// steps. The parallel time is valid only while the simulator has one thread.
fn run_and_log_times(job: &mut Job) -> Work {
    let read_times = || {
        [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime]
            .map(|clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default())
    };
    let run_timed = || {
        let (start_times, work) = (read_times(), job.run_and_count_work());
        let end_times = read_times();
        let [serial_us, total_us] = [0, 1].map(|i| (end_times[i] - start_times[i]).as_micros());
        tracing::trace!(serial_us, total_us, work = ?work.0, "job");
        work
    };
    let result = std::thread::scope(|scope| scope.spawn(run_timed).join());
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
