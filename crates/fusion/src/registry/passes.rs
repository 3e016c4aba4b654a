//! Runs the associator: on all regions in parallel, and then on the tracks at their edges.

use rayon::prelude::*;
use trackmesh_types::{Cycle, Source, TrackNumber};

use super::{
    decisions::{Decisions, apply_decisions},
    early::remove_open_rows,
    prefetch::iterate_in_batches,
    problem::{Granularity, Problem},
    radar::MIN_RADAR_COUNT,
    regions::{Region, Selection, split_into_regions},
    resumption::resume_tracks,
    store::{Store, WorkLimits},
    survey::{Survey, select_turn},
    track::{Handle, KeptRow},
    track_table::MIN_PARALLEL_COUNT,
};
use crate::prefetch::prefetch_value;

/// Where each parallel pass cuts. The second gets the tracks at the cuts of the first.
const CUT_SHARES: [f64; 2] = [0.5, 0.3];

/// More unpublished tracks than this that have no data since their last association take turns.
const MAX_HELD_COUNT: usize = 8000;

/// Returns the tracks without an ID. The last close has tested the first `held_count` unpublished ones.
pub fn select_new_tracks(store: &Store, held_count: usize, cycle: Cycle) -> Vec<Selection> {
    let (mut unchanged, mut changed) = (Vec::new(), Vec::new());
    for (index, &handle) in store.tracks.unpublished.iter().enumerate() {
        let Some(track) = store.tracks.states.get(handle).filter(|t| t.id.is_none()) else {
            continue;
        };
        let has_new_data = track.data.as_ref().is_some_and(|data| data.cycle >= cycle);
        match held_count > MAX_HELD_COUNT && index < held_count && !has_new_data {
            true => unchanged.push(handle),
            false => changed.push(handle),
        }
    }
    select_turn(&unchanged, MAX_HELD_COUNT, cycle).chain(changed).map(|h| (h, true)).collect()
}

/// Returns the suspects, and the tracks of the movable sources.
pub fn select_doubtful_tracks(store: &Store, survey: &Survey, cycle: Cycle) -> Vec<Selection> {
    let mut selected = list_movable_sources(store, cycle);
    let WorkLimits { max_test_count, postpones_tests, .. } = store.work_limits;
    let max_count = if postpones_tests { max_test_count } else { usize::MAX };
    selected.extend(select_turn(&survey.suspects, max_count, cycle).map(|handle| (handle, true)));
    selected.sort_unstable_by_key(|&(handle, is_suspect)| (handle, !is_suspect));
    selected.dedup_by_key(|selection| selection.0);
    selected
}

/// Returns the track of each tentative source that has its own estimate. A backlog leaves most
/// tentative sources without one, and those cannot move.
fn list_movable_sources(store: &Store, cycle: Cycle) -> Vec<Selection> {
    let radars = Vec::from_iter(&store.radars);
    let tracks = radars.par_iter().with_min_len(MIN_RADAR_COUNT).flat_map_iter(|&(&id, radar)| {
        let find_track = |&number| Some((radar.bindings.get(&number)?.track, number));
        let tentative = radar.tentative.iter();
        let tested = tentative.filter(|it| it.1.is_requested || !store.work_limits.postpones_tests);
        let sources: Vec<_> = tested.map(|(number, _)| number).filter_map(find_track).collect();
        let prefetch = |batch: &[(Handle, _)]| {
            let tracks = batch.iter().map(|source| &store.tracks[source.0]);
            tracks.for_each(|track| prefetch_value(&track.inputs));
        };
        let select_track = |&(handle, number): &(Handle, TrackNumber)| {
            let (track, source) =
                (&store.tracks[handle], Source { radar: id, boot: radar.boot, number });
            // A row that has been scored matters again only as the rival of another source.
            let is_of_use = |row: &KeptRow| {
                let conflict = radar.tentative[&number].conflict;
                !row.is_counted || conflict.is_some_and(|(last, _)| last > row.data.cycle)
            };
            let has_estimate = track.inputs.iter().any(|input| input.source == Some(source))
                || track.find_kept_row(source, cycle).is_some_and(is_of_use);
            (has_estimate && track.is_testable(source, cycle)).then_some((handle, false))
        };
        Vec::from_iter(iterate_in_batches(&sources, prefetch).filter_map(select_track))
    });
    tracks.collect()
}

/// Associates the sources of the `selected` tracks, and then the suspects among those as wholes.
/// Tracks that have resumed since the survey are selected too.
pub fn associate_tracks(
    store: &mut Store,
    survey: &mut Survey,
    mut selected: Vec<Selection>,
    cycle: Cycle,
    adds_history: bool,
) {
    selected.extend(survey.list_resumed_tracks(store, cycle).map(|handle| (handle, true)));
    let mut passes = Passes { store, survey, cycle, adds_history };
    let split_suspects = passes.run_passes(selected, Granularity::Sources);
    passes.run_passes(split_suspects, Granularity::Tracks);
    let is_new =
        |&&handle: &&Handle| store.tracks.states.get(handle).is_some_and(|t| t.id.is_none());
    let mut claimants: Vec<_> = store.tracks.unpublished.iter().filter(is_new).copied().collect();
    claimants.extend(&survey.hinted_tracks);
    if adds_history {
        claimants.extend(&survey.recent_tracks);
    }
    survey.hinted_tracks = resume_tracks(store, survey, &claimants, cycle);
}

/// Binds those of the `selected` new sources that no later report is likely to concern. Returns the
/// tracks that it has solved, whether it has bound their sources or not.
pub fn associate_early(
    store: &mut Store,
    survey: &mut Survey,
    selected: Vec<Selection>,
) -> Vec<Handle> {
    let cycle = store.open_cycle;
    let solve_region = |(region, selected): &(Region, Vec<Selection>)| {
        let mut problem =
            Problem::build(store, survey, (*region, selected), cycle, Granularity::Sources, true);
        problem.associator.assign_rows();
        let rows = problem.associator.rows.iter();
        let solved: Vec<_> = rows.map(|row| problem.origins[row.element].track).collect();
        remove_open_rows(store, &mut problem);
        (Decisions::new(store, problem), solved)
    };
    let regions = split_into_regions(locate_tracks(store, &selected, cycle), CUT_SHARES[0]);
    let (decisions, solved): (Vec<_>, Vec<_>) =
        regions.par_iter().with_max_len(1).map(solve_region).unzip();
    apply_decisions(store, survey, decisions);
    solved.concat()
}

fn locate_tracks(
    store: &Store,
    selected: &[Selection],
    cycle: Cycle,
) -> Vec<([f64; 2], Selection)> {
    let locate_track = |&selection: &Selection| {
        let data = store.tracks.states.get(selection.0)?.data?;
        Some((data.predict_to(cycle).estimate.position_m, selection))
    };
    selected.par_iter().with_min_len(MIN_PARALLEL_COUNT).filter_map(locate_track).collect()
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
            let located = locate_tracks(self.store, &std::mem::take(&mut selected), self.cycle);
            let regions = match share {
                _ if located.is_empty() => break,
                Some(share) => split_into_regions(located, share),
                None => vec![(Region::PLANE, located.into_iter().map(|track| track.1).collect())],
            };
            let mut problems: Vec<_> = (regions.par_iter().with_max_len(1))
                .map(|(region, selected)| self.solve_region(*region, selected, granularity))
                .collect();
            for Decisions { problem, .. } in &mut problems {
                selected.append(&mut problem.edge_tracks);
                split_suspects.extend(problem.split_suspects.drain(..).map(|track| (track, true)));
            }
            self.apply_problems(problems);
        }
        split_suspects
    }

    fn solve_region(
        &self,
        region: Region,
        selected: &[Selection],
        granularity: Granularity,
    ) -> Decisions {
        let mut problem = Problem::build(
            self.store,
            self.survey,
            (region, selected),
            self.cycle,
            granularity,
            false,
        );
        problem.associator.assign_rows();
        if self.adds_history {
            let is_interrupted = |handle| {
                let track = self.store.tracks.states.get(handle);
                track.is_some_and(|track| track.is_lost(self.cycle) && !track.has_ended)
            };
            problem.associator.update_histories(self.cycle, is_interrupted);
        }
        Decisions::new(self.store, problem)
    }

    fn apply_problems(&mut self, problems: Vec<Decisions>) {
        let is_new =
            |store: &Store, handle| store.tracks.states.get(handle).is_some_and(|t| t.id.is_none());
        let list_new_tracks = |decisions: &Decisions| -> Vec<Handle> {
            let tracks = decisions.problem.origins.iter().map(|origin| origin.track);
            tracks.filter(|&handle| !self.adds_history && is_new(self.store, handle)).collect()
        };
        let new_tracks: Vec<_> = problems.par_iter().map(list_new_tracks).collect();
        let changed_tracks = apply_decisions(self.store, self.survey, problems);
        let list_gates = |(mut changed, new_tracks): (Vec<Handle>, Vec<Handle>)| {
            changed.extend(new_tracks);
            changed.sort_unstable();
            changed.dedup();
            let moved = changed.into_iter().filter(|&h| self.adds_history || is_new(self.store, h));
            moved.filter_map(|h| {
                Some((self.survey.create_gate(self.store.tracks.states.get(h)?)?, h))
            })
        };
        let gates: Vec<_> =
            changed_tracks.into_par_iter().zip(new_tracks).flat_map_iter(list_gates).collect();
        gates.into_iter().for_each(|(gate, handle)| self.survey.gater.insert_gate(gate, handle));
    }
}
