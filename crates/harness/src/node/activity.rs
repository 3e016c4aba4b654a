//! What this process has done since the start of each recent cycle.

use std::collections::VecDeque;

use nix::time::ClockId;
use trackmesh_runtime::daemon::ActivityMeter;
use trackmesh_types::Cycle;
use trackmesh_verify::recording::Activity;

const RETAINED_CYCLE_COUNT: usize = 16;

pub struct CycleActivity {
    meter: ActivityMeter,
    /// The totals at the first wake-up in each cycle.
    starts: VecDeque<(Cycle, Activity)>,
}

impl CycleActivity {
    pub fn new(meter: ActivityMeter) -> Self {
        Self { meter, starts: VecDeque::new() }
    }

    /// `link_times_s` are the total busy times of the radio and of the backbone.
    pub fn start_cycle(&mut self, cycle: Cycle, link_times_s: [f64; 2]) {
        if self.starts.front().is_none_or(|&(newest, _)| newest < cycle) {
            self.starts.push_front((cycle, self.read_totals(link_times_s)));
            self.starts.truncate(RETAINED_CYCLE_COUNT);
        }
    }

    pub fn measure_since(&self, cycle: Cycle, link_times_s: [f64; 2]) -> Option<Activity> {
        let &(_, start) = self.starts.iter().find(|&&(start_cycle, _)| start_cycle == cycle)?;
        Some(self.read_totals(link_times_s) - start)
    }

    fn read_totals(&self, [radio_s, backbone_s]: [f64; 2]) -> Activity {
        let totals = self.meter.read_totals();
        let cpu_time = ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map(std::time::Duration::from);
        Activity {
            computing_s: totals.computing.as_secs_f64(),
            cpu_s: cpu_time.unwrap_or_default().as_secs_f64(),
            disk_s: totals.disk.as_secs_f64(),
            radio_s,
            backbone_s,
        }
    }
}
