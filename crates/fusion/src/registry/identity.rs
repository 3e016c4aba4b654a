//! The one identity rule: an ID stays with the sources that have been held and bound to it longest,
//! and of two IDs in one group the older survives.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_types::{Source, TrackId};

use super::{
    problem::{Origin, Problem},
    store::Store,
    track::{Handle, TrackState},
};
use crate::{
    association::{
        assignment::{Candidate, solve_assignment},
        group::{Group, Summary},
    },
    model::score::compute_rough_distance,
};

/// A perfect fit to the prediction of a resumed track weighs as much as this many votes.
const MAX_PREDICTION_GAIN: f64 = 20.0;

/// Returns for each group the tracks whose identity goes to it, the survivor first.
pub fn assign_identities(store: &Store, problem: &Problem) -> Vec<SmallVec<[Handle; 2]>> {
    let groups = &problem.associator.groups;
    let mut owners = vec![SmallVec::<[Handle; 2]>::new(); groups.len()];
    // The tracks that have a choice or a rival, each with the group that holds most of its votes.
    let mut contenders = Vec::<(Handle, usize, f64)>::new();
    let (mut rows, mut candidates) = (FxHashMap::<Handle, usize>::default(), Vec::new());
    for (group, members) in groups.iter().enumerate() {
        if let Some(track) = find_intact_track(store, problem, members) {
            owners[group].push(track);
            continue;
        }
        let mut votes = SmallVec::<[(Handle, f64); 4]>::new();
        for Origin { track, sources, .. } in members.elements.iter().map(|&e| &problem.origins[e]) {
            let state = &store.tracks[*track];
            if sources.len() == state.sources.len()
                && (members.elements.len() == 1 || state.id.is_none())
            {
                owners[group].push(*track);
                continue;
            }
            match votes.iter_mut().find(|(other, _)| other == track) {
                Some((_, sum)) => *sum += count_votes(store, sources),
                None => votes.push((*track, count_votes(store, sources))),
            }
        }
        for (track, vote_count) in votes {
            let gain = compute_prediction_gain(store, problem, members, &store.tracks[track])
                .unwrap_or(vote_count);
            let row = *rows.entry(track).or_insert(contenders.len());
            contenders.extend((row == contenders.len()).then_some((track, group, gain)));
            if gain > contenders[row].2 {
                contenders[row] = (track, group, gain);
            }
            let candidate = Candidate { row: row as u32, column: group as u32, gain };
            candidates.extend(store.tracks[track].id.is_some().then_some(candidate));
        }
    }
    // An exchange of sources among tracks ends no ID if each can keep a group of its own.
    let columns = solve_assignment(contenders.len(), groups.len(), &candidates);
    for (&(track, best_group, _), column) in contenders.iter().zip(columns) {
        owners[column.map_or(best_group, |column| column as usize)].push(track);
    }
    for (tracks, group) in owners.iter_mut().zip(groups).filter(|(tracks, _)| tracks.len() > 1) {
        // The clients of another partition know an ID that this one has yet to publish.
        let is_publishable =
            group.elements.iter().any(|&element| !problem.associator.elements[element].is_coasting);
        tracks.sort_by_cached_key(|&handle| {
            let track = &store.tracks[handle];
            let is_known = track.is_published || (is_publishable && track.id.is_some());
            (
                !is_known,
                track.id.is_none(),
                track.id.map(TrackId::get_issue_order),
                track.origin.is_none(),
                handle,
            )
        });
        // Two tracks that were distinct before a reboot are not one, so one resumption was wrong.
        for index in 1..tracks.len() {
            let [first, other] = [tracks[0], tracks[index]].map(|handle| &store.tracks[handle]);
            let compute_gain = |track| compute_prediction_gain(store, problem, group, track);
            if other.was_distinct_from(first, problem.cycle)
                && compute_gain(other) > compute_gain(first)
            {
                tracks.swap(0, index);
            }
        }
    }
    owners
}

/// Returns the track with an ID whose elements are exactly those of `group`. It needs no votes.
fn find_intact_track(store: &Store, problem: &Problem, group: &Group<Handle>) -> Option<Handle> {
    let mut origins = group.elements.iter().map(|&element| &problem.origins[element]);
    let handle = origins.clone().next()?.track;
    let (track, source_count) = (&store.tracks[handle], origins.clone().map(|it| it.sources.len()));
    (track.id.is_some()
        && source_count.sum::<usize>() == track.sources.len()
        && origins.all(|origin| origin.track == handle))
    .then_some(handle)
}

/// Returns how well `group` fits the prediction of `track`, if that has just resumed, or reboots have
/// replaced its sources one by one. They are then all equally new, so they cannot vote by their ages.
fn compute_prediction_gain(
    store: &Store,
    problem: &Problem,
    group: &Group<Handle>,
    track: &TrackState,
) -> Option<f64> {
    let before_reboot = track.find_data_before_reboot(problem.cycle).filter(|(cycle, _)| {
        let mut bindings = track.sources.iter().filter_map(|&source| store.find_binding(source));
        !track.has_ended && track.pin.is_none() && bindings.all(|it| it.bound_cycle >= *cycle)
    });
    let ended_data = track.find_ended_state(problem.cycle).map(|state| &state.data);
    let predicted = ended_data.or(before_reboot.map(|(_, data)| data))?.predict_to(problem.cycle);
    let members = group.elements.iter().map(|&index| &problem.associator.elements[index]);
    let distance = compute_rough_distance(&Summary::compute(members)?.fused, &predicted);
    Some(MAX_PREDICTION_GAIN / (1.0 + distance))
}

/// Each source votes with the square root of its age plus that of its binding.
fn count_votes(store: &Store, sources: &[Source]) -> f64 {
    let bindings = sources.iter().filter_map(|&source| store.find_binding(source));
    let count_cycles = |cycle| store.open_cycle.cycles_since(cycle) as f64;
    bindings.map(|b| (1.0 + count_cycles(b.first_cycle) + count_cycles(b.bound_cycle)).sqrt()).sum()
}
