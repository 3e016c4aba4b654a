//! The cycles that an only member has lost with its disk. No other replica can show them, but a
//! radar that has run since knows that they were saved.

use trackmesh_types::Cycle;

#[derive(Default)]
pub(super) struct Rollback {
    /// The last cycle in the log on which this process started, committed or not.
    start_cycle: Cycle,
    /// The first cycle that this process has proposed.
    first_cycle: Option<Cycle>,
    /// The newest cycle between them that a radar knows to have been saved.
    lost_cycle: Option<Cycle>,
}

impl Rollback {
    pub fn new(start_cycle: Cycle) -> Self {
        Self { start_cycle, ..Self::default() }
    }

    pub fn record_proposal(&mut self, cycle: Cycle) {
        self.first_cycle.get_or_insert(cycle);
    }

    pub fn record_saved_cycle(&mut self, cycle: Cycle) {
        if cycle > self.lost_cycle.unwrap_or(self.start_cycle)
            && self.first_cycle.is_none_or(|first_cycle| cycle < first_cycle)
        {
            self.lost_cycle = Some(cycle);
            tracing::error!(after = %self.start_cycle, up_to = %cycle, "the disk lacks saved cycles");
        }
    }

    pub fn has_lost_cycles(&self) -> bool {
        self.lost_cycle.is_some()
    }

    /// Completes "waiting for".
    pub fn describe_loss(&self) -> Option<String> {
        Some(format!(
            "an operator, because its disk is old: it lacks the saved cycles after {}, up to at \
             least {}, and every change that was confirmed in them. Start it on a newer disk, or \
             repeat those changes and restart it",
            self.start_cycle, self.lost_cycle?
        ))
    }
}
