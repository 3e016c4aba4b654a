//! The virtual time that a job of the root merge or of a head takes: a linear function of its counted work.
//!
//! `tools/fit_compute_cost.py` fits the costs to the trace log of this module. See journal/simulator.md.

use std::{sync::Mutex, time::Duration};

use tracing::Level;
use trackmesh_node::{Work, WorkUnit};

use super::stopwatch::read_cpu_time;

/// Runs `job`, which counts its work. Returns its modelled duration times `compute_factor`, in whole microseconds.
pub(super) fn run_job(job: impl FnOnce() -> Work + Send, compute_factor: f64) -> Duration {
    let is_measured = tracing::enabled!(Level::TRACE);
    let work = if is_measured { run_and_log_times(job) } else { job() };
    let cost_ns: f64 = work.0.iter().map(|(&unit, &count)| get_cost_ns(unit) * count as f64).sum();
    Duration::from_micros((compute_factor * cost_ns / 1e3) as u64)
}

/// Returns the serial processor time of one `unit`, plus a seventh of its parallel time.
fn get_cost_ns(unit: WorkUnit) -> f64 {
    match unit {
        WorkUnit::Row => 500.0,
        WorkUnit::NumberedMember => 560.0,
        WorkUnit::BulkRow => 170.0,
        WorkUnit::BulkNumberedMember => 340.0,
        WorkUnit::SerialRow => 1400.0,
        WorkUnit::BoundSource => 63.0,
        WorkUnit::Absence => 1200.0,
        WorkUnit::RequestTrack => 17.0,
        WorkUnit::BulkRequestTrack => 9.0,
        WorkUnit::LabelClaim => 260.0,
        WorkUnit::ClosedTrack => 100.0,
        WorkUnit::ClosedNewTrack => 0.0,
        WorkUnit::ClosedStaleTrack => 220.0,
        WorkUnit::MaintainedTrack => 190.0,
        WorkUnit::TentativeSource => 0.0,
        WorkUnit::AssociatedRow => 3200.0,
        WorkUnit::AssociatedElement => 590.0,
        WorkUnit::AssessedSource => 65.0,
        WorkUnit::RestoredSource => 72.0,
        WorkUnit::GroupedSource => 7700.0,
        WorkUnit::GroupedLabel => 910.0,
    }
}

/// Runs `job` on a thread outside the simulator's pool, so that the global pool runs its parallel
/// steps. One job runs at a time, so the processor time of that pool is its own.
fn run_and_log_times(job: impl FnOnce() -> Work + Send) -> Work {
    static LOCK: Mutex<()> = Mutex::new(());
    let read_pool_time = || rayon::broadcast(|_| read_cpu_time()).into_iter().sum::<Duration>();
    let run_timed = || {
        let _guard = LOCK.lock();
        let (pool_start_time, start_time) = (read_pool_time(), read_cpu_time());
        let work = job();
        let serial_us = (read_cpu_time() - start_time).as_micros();
        let total_us = serial_us + (read_pool_time() - pool_start_time).as_micros();
        tracing::trace!(serial_us, total_us, work = ?work.0, "job");
        work
    };
    let builder = std::thread::Builder::new().name("job".to_owned());
    let result = std::thread::scope(|scope| {
        builder.spawn_scoped(scope, run_timed).expect("cannot start the thread of a job").join()
    });
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
