//! The processor time and the memory of this process.

use std::{fs::File, os::unix::fs::FileExt, time::Duration};

use nix::time::ClockId;

pub struct UsageMeter {
    cpu_time: Duration,
    run_queue_ns: u64,
    /// Both stay open, because resolving their paths costs more than reading them.
    schedstat_file: Option<File>,
    status_file: Option<File>,
}

pub struct ProcessUsage {
    /// User and system time of all threads.
    pub cpu_s: f32,
    /// How long the main thread waited for a core. Zero if the kernel does not count it.
    pub run_queue_ms: f32,
    pub peak_rss_bytes: u64,
}

impl UsageMeter {
    /// Starts measuring now.
    pub fn start() -> Self {
        let mut meter = Self {
            cpu_time: Duration::ZERO,
            run_queue_ns: 0,
            schedstat_file: File::open("/proc/self/schedstat").ok(),
            status_file: File::open("/proc/self/status").ok(),
        };
        meter.take_usage();
        meter
    }

    /// Returns the usage since the last call.
    pub fn take_usage(&mut self) -> ProcessUsage {
        let cpu_time = ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map_or(self.cpu_time, Into::into);
        let run_queue_ns =
            read_number(self.schedstat_file.as_ref(), " ").unwrap_or(self.run_queue_ns);
        // `getrusage` would be cheaper, but its peak includes the memory of the launcher before `exec`.
        let peak_rss_kib = read_number(self.status_file.as_ref(), "VmHWM:").unwrap_or(0);
        let usage = ProcessUsage {
            cpu_s: (cpu_time - self.cpu_time).as_secs_f32(),
            run_queue_ms: (run_queue_ns - self.run_queue_ns) as f32 / 1e6,
            peak_rss_bytes: peak_rss_kib * 1024,
        };
        (self.cpu_time, self.run_queue_ns) = (cpu_time, run_queue_ns);
        usage
    }
}

/// Returns the number that follows the first `prefix` in the first 4 KiB of `file`.
fn read_number(file: Option<&File>, prefix: &str) -> Option<u64> {
    let mut buffer = [0; 4096];
    let length = file?.read_at(&mut buffer, 0).ok()?;
    let (_, rest) = str::from_utf8(&buffer[..length]).ok()?.split_once(prefix)?;
    rest.split_whitespace().next()?.parse().ok()
}
