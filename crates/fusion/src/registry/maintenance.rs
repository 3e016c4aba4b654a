//! The work between two pictures, in steps that are short enough to share a thread with consensus.

use std::mem;

use super::{Registry, doubles::Pair, radars::RadarState, review::SurplusSearch};

const PAIRS_PER_STEP: usize = 2000;
const MAX_CAPACITY_FACTOR: usize = 2;

/// The next step.
#[derive(Debug, Default)]
pub enum Maintenance {
    #[default]
    FindDoubles,
    /// The pairs are sorted, the likeliest last.
    MergeDoubles(Vec<Pair>),
    RemoveObsoleteState,
    UpdateIndex,
    ExamineTracks,
    DissolveSurplus(SurplusSearch),
    PlanReview,
    Done,
}

impl Registry {
    /// Does one step of merging doubles and dropping obsolete state, and returns whether more
    /// remain. Call it after each picture has left, until it returns false.
    pub fn prepare_next_cycle(&mut self) -> bool {
        self.maintenance = match mem::take(&mut self.maintenance) {
            Maintenance::FindDoubles if self.is_review_overdue() => {
                self.review_next_crowds();
                Maintenance::FindDoubles
            }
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
                self.remove_expired_breaks();
                let oldest_cycle = self.open_cycle - self.stale_limit_cycles;
                self.aliases.retain(|_, alias| alias.created >= oldest_cycle);
                // Otherwise each radar keeps the capacity for the largest crowd that it ever passed.
                for RadarState { bindings, .. } in self.radars.values_mut() {
                    bindings.shrink_to(MAX_CAPACITY_FACTOR * bindings.len());
                }
                Maintenance::UpdateIndex
            }
            Maintenance::UpdateIndex => {
                self.update_index(self.open_cycle);
                self.index_stale_sources();
                self.queue_examinations();
                Maintenance::ExamineTracks
            }
            Maintenance::ExamineTracks if self.examine_tracks() => Maintenance::ExamineTracks,
            Maintenance::ExamineTracks => Maintenance::DissolveSurplus(self.start_surplus_search()),
            Maintenance::DissolveSurplus(mut search) => {
                if self.dissolve_surplus_tracks(&mut search) {
                    Maintenance::DissolveSurplus(search)
                } else {
                    Maintenance::PlanReview
                }
            }
            Maintenance::PlanReview => {
                self.plan_review();
                Maintenance::Done
            }
            Maintenance::Done => Maintenance::Done,
        };
        !matches!(self.maintenance, Maintenance::Done)
    }

    /// Makes the next call of `prepare_next_cycle` the last, so that a root merge that has no time
    /// for all steps still plans its reviews.
    pub fn skip_to_last_step(&mut self) {
        self.maintenance = Maintenance::PlanReview;
    }
}
