//! When in a cycle pictures may use the radio, and how much of it.

use std::{collections::BTreeMap, time::Duration};

use trackmesh_types::{Cycle, Instant, NodeId, Scope};

use crate::context::Context;

/// The tracks of a cycle have the channel to themselves from this long before its start, until its
/// picture is out or `MAX_PAUSE` has passed. A global picture that regularly closes at its deadline
/// waits for tracks that are still on the air, so `MAX_GLOBAL_PAUSE` applies to it.
const TRACKS_GUARD: Duration = Duration::from_millis(15);
const MAX_PAUSE: Duration = Duration::from_millis(600);
const MAX_GLOBAL_PAUSE: Duration = Duration::from_millis(880);
/// A picture is late this long after the latest of the last few.
const ARRIVAL_MARGIN: Duration = Duration::from_millis(50);
/// Tracks that keep a channel busy for a share of the cycle have passed this much later.
const TRACKS_LATENCY: Duration = Duration::from_millis(150);
/// The share of the channel that pictures may use beyond the spare one. It keeps small areas within
/// their 3 s.
const MIN_SHARE: f64 = 0.2;
/// The relays that a node hears mostly do not hear each other, and so send at the same time.
const SPARE_FACTOR: f64 = 2.0;
/// Of the time after the arrival of a picture. The rest is for requests and beacons.
const IDLE_FACTOR: f64 = 0.8;

#[derive(Default)]
pub struct Airtime {
    is_global: bool,
    /// The newest cycle of which a picture is known to be out.
    announced_cycle: Cycle,
    /// The times in their cycles at which the last pictures were out.
    arrival_phases: [Duration; 4],
    budget_cycle: Cycle,
    used_share: f64,
    /// The airtime of the pictures that each neighbour has sent in `budget_cycle`.
    heard_shares: BTreeMap<NodeId, f64>,
    /// When in this cycle the tracks around this node and on its route have passed.
    max_pause: Duration,
}

impl Airtime {
    pub fn new(scope: Scope) -> Self {
        Self { is_global: scope == Scope::Global, ..Self::default() }
    }

    pub fn record_announcement(&mut self, context: &Context, cycle: Cycle) {
        if cycle > self.announced_cycle || self.announced_cycle > context.get_cycle() + 2 {
            self.announced_cycle = cycle;
            self.arrival_phases.rotate_right(1);
            let phase = context.now.monotonic - context.get_cycle_start(cycle);
            self.arrival_phases[0] = phase;
        }
    }

    /// Returns the time at which a node that lacks the picture of `cycle` should ask for it.
    pub fn get_overdue_time(&self, context: &Context, cycle: Cycle) -> Instant {
        self.estimate_arrival_time(context, cycle, MAX_PAUSE)
    }

    fn estimate_arrival_time(
        &self,
        context: &Context,
        cycle: Cycle,
        max_phase: Duration,
    ) -> Instant {
        if cycle <= self.announced_cycle {
            return context.get_cycle_start(cycle);
        }
        let phase = self.arrival_phases.into_iter().max().unwrap_or_default();
        context.get_cycle_start(cycle) + phase.min(max_phase) + ARRIVAL_MARGIN
    }

    /// Returns whether the picture of this cycle is overdue, and no neighbour has announced it.
    pub fn is_announcement_overdue(&self, context: &Context) -> bool {
        let cycle = context.get_cycle();
        cycle > self.announced_cycle && context.is_due(self.get_overdue_time(context, cycle))
    }

    /// Returns the earliest time from `time` on at which the tracks do not have the channel.
    pub fn postpone_time(&self, context: &Context, time: Instant) -> Instant {
        let (time, mut cycle) = (time.max(context.now.monotonic), context.get_cycle());
        if time + TRACKS_GUARD >= context.get_cycle_start(cycle + 1) {
            cycle = cycle + 1;
        }
        let pause_end = context.get_cycle_start(cycle) + self.max_pause;
        let max_phase = if self.is_global { MAX_GLOBAL_PAUSE } else { MAX_PAUSE };
        time.max(self.estimate_arrival_time(context, cycle, max_phase).min(pause_end))
    }

    pub fn begin_cycle_if_due(&mut self, context: &Context) {
        if std::mem::replace(&mut self.budget_cycle, context.get_cycle()) != self.budget_cycle {
            let busy_time = Duration::from_secs_f64(context.mesh.get_path_busy_share());
            (self.used_share, self.max_pause) = (0.0, busy_time + TRACKS_LATENCY);
            self.heard_shares.clear();
        }
    }

    /// Returns whether this relay may send more in this cycle. The relays within reach of each other
    /// divide the spare airtime by max-min fairness.
    pub fn has_budget(&self, context: &Context) -> bool {
        let heard_share: f64 = self.heard_shares.values().map(|it| it.min(self.used_share)).sum();
        self.used_share + heard_share < self.compute_budget(context.mesh.get_spare_share())
    }

    /// Frames that wait behind pictures count as load, so a long transfer takes `spare_share` to 0.
    /// The arrival of a picture shows when the tracks have really passed.
    fn compute_budget(&self, spare_share: f64) -> f64 {
        let idle_share = 1.0 - self.arrival_phases[0].max(self.arrival_phases[1]).as_secs_f64();
        (MIN_SHARE + SPARE_FACTOR * spare_share).max(IDLE_FACTOR * idle_share)
    }

    /// Returns the airtime of the pictures that this node has sent and heard in this cycle.
    pub fn sum_picture_shares(&self) -> f64 {
        self.used_share + self.heard_shares.values().sum::<f64>()
    }

    pub fn record_heard_bytes(&mut self, context: &Context, sender: NodeId, byte_count: usize) {
        *self.heard_shares.entry(sender).or_default() +=
            compute_airtime(context, byte_count).as_secs_f64();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_channel_limits_pictures_only_while_they_arrive_late() {
        let budgets = [[250, 250], [250, 900], [900, 250]].map(|phases_ms| {
            let mut airtime = Airtime::new(Scope::Global);
            airtime.arrival_phases[..2].copy_from_slice(&phases_ms.map(Duration::from_millis));
            airtime.compute_budget(0.0)
        });
        assert!(budgets[0] > 0.5 && budgets[1..] == [MIN_SHARE; 2], "budgets are {budgets:?}");
    }
}
