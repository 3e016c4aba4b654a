//! The launcher: runs one host's share of a scenario from start to read-back.

mod clients;
mod disks;
mod faults;
mod interrupt;
mod options;
mod peers;
mod processes;
mod progress;
mod radar_clients;
mod reports;
mod run_loop;
mod settle;
mod setup;
mod tour;
mod tour_zones;

use self::interrupt::Interrupt;
pub use self::{
    options::{HostShare, RunOptions},
    setup::parse_host,
    tour::build_tour,
};

pub struct RunOutcome {
    /// Whether the host was saturated, and a warning if the clocks of the hosts differed.
    pub host_notices: Vec<String>,
}

/// Runs the scenario, heals it, reads the archives back, and stops every process.
///
/// Call this on the main thread: the children die with the thread that started them. The first
/// SIGINT or SIGTERM ends the scenario early, and the second exits at once.
pub fn run_scenario(options: RunOptions) -> anyhow::Result<RunOutcome> {
    trackmesh_runtime::memory::retain_freed_memory();
    let (mut launcher, _locks) = setup::start_run(options, Interrupt::register()?)?;
    launcher.run_until(|launcher, time_s| time_s >= launcher.end_s || launcher.is_interrupted())?;
    if launcher.plan.is_recorded {
        launcher.finish_recording()?;
    }
    launcher.progress.print_line("Stopping the nodes.");
    let mut host_notices = vec![launcher.reports.describe_host_load()];
    host_notices.extend(launcher.peers.describe_clock_offset());
    Ok(RunOutcome { host_notices })
}
