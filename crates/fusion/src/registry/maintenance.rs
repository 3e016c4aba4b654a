//! The work between two pictures, in steps that are short enough to share a thread with consensus.

use std::mem;

use super::{Registry, doubles::Pair};

/// A radar restarts a broken track within this time, and the root has bound it.
const RESTART_CYCLES: u64 = 4;
const PAIRS_PER_STEP: usize = 2000;

/// The next step.
#[derive(Debug, Default)]
pub enum Maintenance {
    #[default]
    FindDoubles,
    /// The pairs are sorted, the likeliest last.
    MergeDoubles(Vec<Pair>),
    RemoveObsoleteState,
    UpdateIndex,
    PlanReview,
    Done,
}

impl Registry {
    /// Does one step of merging doubles and dropping obsolete state, and returns whether more
    /// remain. Call it after each picture has left, until it returns false.
    pub fn prepare_next_cycle(&mut self) -> bool {
        self.maintenance = match mem::take(&mut self.maintenance) {
            Maintenance::FindDoubles => Maintenance::MergeDoubles(self.find_doubles()),
            Maintenance::MergeDoubles(mut pairs) => {
                let likeliest = pairs.split_off(pairs.len().saturating_sub(PAIRS_PER_STEP));
                self.merge_pairs(likeliest);
                if pairs.is_empty() {
                    Maintenance::RemoveObsoleteState
                } else {
                    Maintenance::MergeDoubles(pairs)
                }
            }
            Maintenance::RemoveObsoleteState => {
                self.remove_silent_radars();
                self.breaks.retain(|_, end_cycle| *end_cycle + RESTART_CYCLES >= self.open_cycle);
                let oldest_cycle = self.open_cycle - self.stale_limit_cycles;
                self.aliases.retain(|_, alias| alias.created >= oldest_cycle);
                Maintenance::UpdateIndex
            }
            Maintenance::UpdateIndex => {
                self.update_index(self.open_cycle);
                self.index_stale_sources();
                Maintenance::PlanReview
            }
            Maintenance::PlanReview if self.plan_review() => Maintenance::PlanReview,
            Maintenance::PlanReview | Maintenance::Done => Maintenance::Done,
        };
        !matches!(self.maintenance, Maintenance::Done)
    }
}
