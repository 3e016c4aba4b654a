//! Runs the associator: on all regions in parallel, and then on the tracks at their edges.

use rayon::prelude::*;
use trackmesh_types::Cycle;

use super::{
    decisions::{Decisions, apply_decisions},
    problem::{Granularity, Problem},
    regions::{Region, Selection, split_into_regions},
    store::Store,
    survey::Survey,
    track::Handle,
};

/// Where each parallel pass cuts. The second gets the tracks at the cuts of the first.
const CUT_SHARES: [f64; 2] = [0.5, 0.3];

/// Associates the sources of the `selected` tracks, and then the suspects among those as wholes.
pub fn associate_tracks(
    store: &mut Store,
    survey: &mut Survey,
    selected: Vec<Selection>,
    cycle: Cycle,
    adds_history: bool,
) {
    let mut passes = Passes { store, survey, cycle, adds_history };
    let split_suspects = passes.run_passes(selected, Granularity::Sources);
    passes.run_passes(split_suspects, Granularity::Tracks);
}

struct Passes<'a> {
    store: &'a mut Store,
    survey: &'a mut Survey,
    cycle: Cycle,
    adds_history: bool,
}

impl Passes<'_> {
    /// Returns the suspects that consisted of several elements.
    fn run_passes(
        &mut self,
        mut selected: Vec<Selection>,
        granularity: Granularity,
    ) -> Vec<Selection> {
        let mut split_suspects = Vec::new();
        for share in CUT_SHARES.map(Some).into_iter().chain([None]) {
            let locate = |selection: Selection| {
                let data = self.store.tracks.states.get(selection.0)?.data?;
                Some((data.predict_to(self.cycle).estimate.position_m, selection))
            };
            let located: Vec<_> = selected.drain(..).filter_map(locate).collect();
            let regions = match share {
                _ if located.is_empty() => break,
                Some(share) => split_into_regions(located, share),
                None => vec![(Region::PLANE, located.into_iter().map(|track| track.1).collect())],
            };
            let problems: Vec<_> = (regions.par_iter().with_max_len(1))
                .map(|(region, selected)| self.solve_region(*region, selected, granularity))
                .collect();
            for mut decisions in problems {
                selected.append(&mut decisions.problem.edge_tracks);
                self.apply_problem(decisions, &mut split_suspects);
            }
        }
        split_suspects
    }

    fn solve_region(
        &self,
        region: Region,
        selected: &[Selection],
        granularity: Granularity,
    ) -> Decisions {
        let mut problem =
            Problem::build(self.store, self.survey, (region, selected), self.cycle, granularity);
        problem.associator.assign_rows();
        if self.adds_history {
            problem.associator.update_histories(self.cycle);
        }
        Decisions::new(self.store, problem)
    }

    fn apply_problem(&mut self, mut decisions: Decisions, split_suspects: &mut Vec<Selection>) {
        let Problem { split_suspects: suspects, origins, .. } = &mut decisions.problem;
        split_suspects.extend(suspects.drain(..).map(|handle| (handle, true)));
        let tracks = origins.iter().map(|origin| origin.track);
        let is_new =
            |&handle: &Handle| !self.adds_history && self.store.tracks[handle].id.is_none();
        let mut changed: Vec<_> = tracks.filter(is_new).collect();
        changed.extend(apply_decisions(self.store, self.survey, decisions));
        changed.sort_unstable();
        changed.dedup();
        let has_moved = |&handle: &Handle| {
            self.adds_history
                || self.store.tracks.states.get(handle).is_some_and(|t| t.id.is_none())
        };
        changed.into_iter().filter(has_moved).for_each(|h| self.survey.index_track(self.store, h));
    }
}
