//! The processor time and the memory of this process.

use std::{fs, time::Duration};

use nix::time::ClockId;

#[derive(Default)]
pub struct UsageMeter {
    cpu_time: Duration,
    run_queue_ns: u64,
}

pub struct ProcessUsage {
    /// User and system time of all threads.
    pub cpu_s: f32,
    /// How long the main thread waited for a core. Zero if the kernel does not count it.
    pub run_queue_ms: f32,
    pub peak_rss_bytes: u64,
}

impl UsageMeter {
    /// Returns the usage since the last call.
    pub fn take_usage(&mut self) -> ProcessUsage {
        let cpu_time = ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map_or(self.cpu_time, Into::into);
        let run_queue_ns = read_run_queue_ns().unwrap_or(self.run_queue_ns);
        let previous = std::mem::replace(self, Self { cpu_time, run_queue_ns });
        ProcessUsage {
            cpu_s: (cpu_time - previous.cpu_time).as_secs_f32(),
            run_queue_ms: (run_queue_ns - previous.run_queue_ns) as f32 / 1e6,
            peak_rss_bytes: read_peak_rss_bytes().unwrap_or(0),
        }
    }
}

fn read_run_queue_ns() -> Option<u64> {
    fs::read_to_string("/proc/self/schedstat").ok()?.split(' ').nth(1)?.parse().ok()
}

/// `getrusage` would be cheaper, but its peak includes the memory of the launcher before `exec`.
fn read_peak_rss_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kib: u64 = status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(kib * 1024)
}
