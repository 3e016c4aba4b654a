//! When in a cycle pictures may use the radio, and how much of it.

use std::time::Duration;

use trackmesh_types::{Cycle, Instant};

use crate::context::Context;

/// The tracks of a cycle have the channel to themselves from this long before its start, until its
/// picture is out or `MAX_PAUSE` has passed.
const TRACKS_GUARD: Duration = Duration::from_millis(15);
const MAX_PAUSE: Duration = Duration::from_millis(600);
/// A picture is late this long after the latest of the last few.
const ARRIVAL_MARGIN: Duration = Duration::from_millis(50);
/// The share of its radio that a relay may use even where the tracks leave none. It keeps small
/// areas within their 3 s.
const MIN_SHARE: f64 = 0.12;

#[derive(Default)]
pub struct Airtime {
    /// The newest cycle of which a picture is known to be out.
    announced_cycle: Cycle,
    /// The times in their cycles at which the last pictures were out.
    arrival_phases: [Duration; 4],
    budget_cycle: Cycle,
    used_share: f64,
}

impl Airtime {
    pub fn record_announcement(&mut self, context: &Context, cycle: Cycle) {
        if cycle > self.announced_cycle || self.announced_cycle > context.get_cycle() + 2 {
            self.announced_cycle = cycle;
            self.arrival_phases.rotate_right(1);
            let phase = context.now.monotonic - context.get_cycle_start(cycle);
            self.arrival_phases[0] = phase.min(MAX_PAUSE);
        }
    }

    /// Returns the time at which a node that lacks the picture of `cycle` should ask for it.
    pub fn get_overdue_time(&self, context: &Context, cycle: Cycle) -> Instant {
        if cycle <= self.announced_cycle {
            return context.get_cycle_start(cycle);
        }
        let phase = self.arrival_phases.into_iter().max().unwrap_or_default() + ARRIVAL_MARGIN;
        context.get_cycle_start(cycle) + phase
    }

    /// Returns the earliest time from `time` on at which the tracks do not have the channel.
    pub fn postpone_time(&self, context: &Context, time: Instant) -> Instant {
        let (time, cycle) = (time.max(context.now.monotonic), context.get_cycle());
        if time + TRACKS_GUARD < context.get_cycle_start(cycle + 1) {
            time.max(self.get_overdue_time(context, cycle))
        } else {
            time.max(self.get_overdue_time(context, cycle + 1))
        }
    }

    /// Returns whether this relay may send more in this cycle. Relays within reach of each other
    /// divide the spare airtime by their carrier sense.
    pub fn has_budget(&mut self, context: &Context) -> bool {
        if std::mem::replace(&mut self.budget_cycle, context.get_cycle()) != self.budget_cycle {
            self.used_share = 0.0;
        }
        self.used_share < MIN_SHARE.max(context.mesh.get_spare_share())
    }

    /// Returns the airtime of `byte_count`.
    pub fn record_bytes(&mut self, context: &Context, byte_count: usize) -> Duration {
        let airtime = compute_airtime(context, byte_count);
        self.used_share += airtime.as_secs_f64();
        airtime
    }
}

pub fn compute_airtime(context: &Context, byte_count: usize) -> Duration {
    Duration::from_secs_f64(byte_count as f64 * 8.0 / context.mesh.get_radio_rate_bit_s())
}
