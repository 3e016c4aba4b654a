//! Applies the groups of the associator to the tracks, and records the evidence for each source.

use std::mem::take;

use rayon::prelude::*;
use smallvec::SmallVec;
use trackmesh_types::{Cycle, Domain, Source, TrackOrigin};

use super::{
    backlog::mark_conflict,
    hints::MixingError,
    identity::assign_identities,
    possibly::{
        create_split_hint, record_duplicate_hints, record_mixing_errors, record_new_duplicates,
    },
    prefetch::{prefetch_bindings, prefetch_tracks},
    problem::{Granularity, Origin, Problem},
    retests::RETEST_MARGIN,
    store::Store,
    survey::Survey,
    track::{Handle, Input, KeptRow, MeasuredAltitude, TrackData},
};
use crate::association::{associator::CONFIRMATION_MARGIN, choice::Choice, row::Row};
use crate::model::domain::get_model_domain;

/// A solved problem, with the tracks whose identity goes to each of its groups.
pub struct Decisions {
    pub problem: Problem,
    rows: Vec<Row<Handle>>,
    owners: Vec<SmallVec<[Handle; 2]>>,
}

impl Decisions {
    /// Reads only the tracks of `problem`, so it can run in parallel for disjoint regions.
    pub fn new(store: &Store, mut problem: Problem) -> Self {
        let rows = std::mem::take(&mut problem.associator.rows);
        rows.iter().for_each(|row| trace_row(store, &problem, row));
        problem.associator.release_predecessors();
        Self { owners: assign_identities(store, &problem), problem, rows }
    }

    /// Makes one track of each group of `problem`.
    pub fn create_merges(store: &Store, problem: Problem) -> Self {
        Self { owners: assign_identities(store, &problem), problem, rows: Vec::new() }
    }
}

/// Logs the score of each candidate of `row`, to explain a wrong binding.
fn trace_row(store: &Store, problem: &Problem, row: &Row<Handle>) {
    let describe_element = |element: usize| {
        let Origin { track, sources, .. } = &problem.origins[element];
        (store.tracks[*track].id, sources.first())
    };
    let describe_choice = |choice: &Choice| {
        let member = problem.associator.groups[choice.group].elements.first();
        (member.copied().map(describe_element), choice.score as f32, choice.cost, choice.is_blocked)
    };
    tracing::trace!(
        cycle = %problem.cycle,
        scope = %store.scope,
        element = ?describe_element(row.element),
        margin = row.margin as f32,
        candidates = ?row.options.iter().map(describe_choice).collect::<Vec<_>>(),
        "scores"
    );
}

/// Applies the decisions of disjoint problems to the bindings. Returns for each problem the tracks
/// that have gained sources.
pub fn apply_decisions(
    store: &mut Store,
    survey: &mut Survey,
    mut decisions: Vec<Decisions>,
) -> Vec<Vec<Handle>> {
    let changed = decisions.iter_mut().map(|it| apply_problem(store, survey, it)).collect();
    store.fuse_changed_tracks();
    // Freeing a problem takes a third as long as applying it.
    decisions.into_par_iter().for_each(drop);
    changed
}

fn apply_problem(store: &mut Store, survey: &mut Survey, decisions: &mut Decisions) -> Vec<Handle> {
    let Decisions { problem, rows, owners } = decisions;
    store.work_counts.row_count += rows.len();
    store.work_counts.element_count += problem.origins.len();
    let origins = rows.iter().map(|row| &problem.origins[row.element]);
    let survivors = rows.iter().filter_map(|row| owners[row.group?].first().copied());
    prefetch_tracks(store, origins.clone().map(|origin| origin.track).chain(survivors));
    prefetch_bindings(store, origins.filter_map(|origin| origin.tentative));
    let mut moves = Vec::new();
    let mut destinations = vec![Handle::default(); problem.origins.len()];
    for (group, owners) in problem.associator.groups.iter().zip(&*owners) {
        let Some(&first) = group.elements.first() else { continue };
        let survivor = owners.first().copied().unwrap_or_else(|| {
            let parent = &store.tracks[problem.origins[first].track];
            let origin = parent.id.filter(|_| parent.is_published).map(TrackOrigin::SplitFrom);
            let hint = create_split_hint(store, &problem.origins[first], problem.cycle);
            let handle = store.tracks.create_track(problem.cycle, origin);
            store.tracks[handle].hints.replace_hints(hint, |_| false);
            handle
        });
        for &element in &group.elements {
            destinations[element] = survivor;
            if problem.origins[element].track != survivor {
                moves.push(detach_element(store, &problem.origins[element], survivor));
            }
        }
    }
    // All sources leave before any arrives, because two of one radar may change places.
    moves.iter().for_each(|change| attach_element(store, change));
    for owners in owners.iter().filter(|owners| owners.len() > 1) {
        for &track in &owners[1..] {
            if store.tracks[track].was_distinct_from(&store.tracks[owners[0]], problem.cycle) {
                store.tracks[track].undo_resumption(store.open_cycle);
                store.tracks.set_awaited(track, false);
            } else {
                store.tracks.merge_track(track, owners[0], problem.cycle);
            }
        }
    }
    record_duplicate_hints(store, problem, rows, &destinations);
    record_new_duplicates(store, problem, rows, &destinations);
    record_mixing_errors(store, problem, rows, &destinations);
    for row in rows {
        let track = destinations[row.element];
        let is_ship =
            get_model_domain(&problem.associator.elements[row.element].measurement.estimate)
                == Domain::Surface;
        if let Some((probability, weight)) = row.get_hull_sample()
            && is_ship
            && row.margin >= CONFIRMATION_MARGIN
        {
            survey.shares.count_ship(probability, weight);
        }
        // A source that fits another track better is a wrong binding, and no outlier.
        let origin = &problem.origins[row.element];
        if let Some((probability, group)) = row.get_outlier_sample()
            && origin.tentative.is_some()
            && problem.associator.groups[group]
                .track
                .as_ref()
                .is_some_and(|t| t.key == origin.track)
        {
            survey.shares.count_outlier(probability);
        }
        record_evidence(store, survey, problem, row, track);
    }
    let mut changed: Vec<Handle> = moves.iter().map(|change| change.destination).collect();
    changed.dedup();
    changed
}

/// Moves some of the live sources of `track` to `destination`. Without estimates of their own, they
/// take a copy of its data.
pub fn move_sources(store: &mut Store, track: Handle, sources: &[Source], destination: Handle) {
    let origin = Origin { track, sources: sources.into(), tentative: sources.first().copied() };
    let change = detach_element(store, &origin, destination);
    attach_element(store, &change);
}

/// The live sources of an element and their data, between two tracks.
#[derive(Default)]
struct Move {
    destination: Handle,
    sources: SmallVec<[Source; 2]>,
    inputs: SmallVec<[Input; 1]>,
    kept_rows: Vec<KeptRow>,
    cycle: Cycle,
    altitude: Option<MeasuredAltitude>,
    /// That of the old track, if `inputs` has data that names no source.
    mixing_error: Option<MixingError>,
}

fn detach_element(store: &mut Store, origin: &Origin, destination: Handle) -> Move {
    for &source in &origin.sources {
        let binding = store.find_binding(source).filter(|b| b.bound_cycle < store.open_cycle);
        store
            .tracks
            .departures
            .extend(binding.and_then(|binding| binding.label).map(|id| (id, source)));
    }
    let track = &mut store.tracks[origin.track];
    let cycle = track.data.map_or(Cycle(0), |data| data.cycle);
    // One source of several has only the altitude in its own input.
    let is_single = origin.tentative.is_some() && origin.sources.len() == 1;
    let altitude = track.earlier_altitude.filter(|_| !is_single || track.sources.len() == 1);
    if track.has_ended {
        return Move { destination, cycle, ..Move::default() };
    }
    let is_own = |input: &Input| match input.source {
        Some(source) => origin.sources.contains(&source),
        None => origin.tentative.is_none(),
    };
    let mut inputs: SmallVec<[Input; 1]> = track.inputs.iter().copied().filter(is_own).collect();
    track.inputs.retain(|input| !is_own(input));
    let is_own_row = |row: &mut KeptRow| origin.sources.contains(&row.source);
    let kept_rows = Vec::from_iter(track.kept_rows.extract_if(.., is_own_row));
    let has_lost_data = !inputs.is_empty() && track.inputs.is_empty();
    let own_data = inputs.iter().map(|input| TrackData { cycle, fused: input.measurement });
    for data in own_data.chain(kept_rows.iter().map(|row| row.data)) {
        track.record_departure(data);
    }
    if inputs.is_empty() && (kept_rows.is_empty() || !is_single) {
        // A restored track has no inputs.
        inputs.extend(track.data.map(|data| Input { source: None, measurement: data.fused }));
    }
    let mixing_error = inputs.iter().any(|it| it.source.is_none()).then_some(track.mixing_error);
    track.remove_sources(&origin.sources);
    if has_lost_data {
        track.restore_kept_row();
    }
    store.mark_changed(origin.track);
    let sources = origin.sources.clone();
    Move { destination, sources, inputs, kept_rows, cycle, altitude, mixing_error }
}

fn attach_element(store: &mut Store, change: &Move) {
    if !change.sources.is_empty() {
        let track = &mut store.tracks[change.destination];
        if track.has_ended && track.data.is_some_and(|data| data.cycle > change.cycle) {
            // The ages of a track are those of the sources that it lists.
            (track.data, track.known_since) = (None, store.open_cycle);
        }
        if let Some(error) = change.mixing_error.filter(|_| track.data.is_none()) {
            track.mixing_error = error;
        }
        store.rebind_sources(change.destination, &change.sources);
    }
    store.tracks[change.destination].keep_altitude(change.altitude);
    change
        .inputs
        .iter()
        .for_each(|&input| store.add_input(change.destination, change.cycle, input));
    for &KeptRow { source, data, .. } in &change.kept_rows {
        let input = Input { source: Some(source), measurement: data.fused };
        store.add_input(change.destination, data.cycle, input);
    }
}

/// Confirms the source of `row` or keeps its evidence, and reopens the sources that block it.
fn record_evidence(
    store: &mut Store,
    survey: &mut Survey,
    problem: &Problem,
    row: &mut Row<Handle>,
    track: Handle,
) {
    let (origin, associator) = (&problem.origins[row.element], &problem.associator);
    if problem.granularity == Granularity::Tracks {
        if track == origin.track {
            store.tracks[track].history = take(&mut row.history);
        }
        return;
    }
    let blocked_groups = row.list_blocked_groups();
    let is_doubtful = row.margin < CONFIRMATION_MARGIN;
    let state = &mut store.tracks[track];
    state.is_doubtful = is_doubtful && state.sources.len() == origin.sources.len();
    let kept_row = state.kept_rows.iter_mut().find(|row| Some(row.source) == origin.tentative);
    let is_repeated = kept_row.is_some_and(|row| std::mem::replace(&mut row.is_counted, true));
    match origin.tentative {
        Some(_) if is_repeated => {}
        Some(source)
            if row.lasting_margin < CONFIRMATION_MARGIN
                || row.is_misfit()
                || store.keeps_sources_tentative =>
        {
            if let Some(tentative) = store.find_tentative(source) {
                (tentative.history, tentative.margin) =
                    (take(&mut row.history), row.lasting_margin as f32);
            }
        }
        Some(source) => {
            store.confirm_source(source);
            if row.margin < RETEST_MARGIN {
                survey.retests.schedule_source(store, source);
            }
        }
        None if track == origin.track => state.history = take(&mut row.history),
        None => {}
    }
    let radars = &associator.elements[row.element].radars;
    for group in blocked_groups {
        let others = associator.groups[group].elements.iter().map(|&e| &problem.origins[e]);
        let blockers = others.flat_map(|other| &other.sources);
        let blockers = blockers.filter(|source| radars.contains(&source.radar));
        blockers.clone().for_each(|&source| store.reopen_confirmed(source));
        origin.sources.iter().for_each(|&source| store.reopen_source(source));
        mark_conflict(store, blockers.chain(&origin.sources), track);
    }
}
