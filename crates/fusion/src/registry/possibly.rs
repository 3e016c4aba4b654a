//! Finds the current tracks that may be duplicates, and writes all hints into the picture.

use rayon::prelude::*;
use smallvec::SmallVec;
use trackmesh_types::{Cycle, Picture, Track, TrackId};

use super::{
    heading_steps::measure_polar_offset,
    hints::{Hint, MixingError},
    problem::{Origin, Problem},
    radar::RadarState,
    store::Store,
    track::{Handle, TrackState},
    track_table::MIN_PARALLEL_COUNT,
    tracks::TrackManager,
};
use crate::association::{associator::CONFIRMATION_MARGIN, row::Row};

/// A track may be a duplicate if each of its parts would lose less than this by joining another.
const MAX_DUPLICATE_LOSS: f64 = 4.0;
/// The limit for a single source with few neighbours, which may be an outlier of one that lacks its radar.
const MAX_OUTLIER_LOSS: f64 = 11.0;
/// An element with at most this many candidates has few neighbours.
const MAX_SPARSE_COUNT: usize = 2;
/// A source that leaves its track after this long, for no other, names that track for as long again.
const SETTLED_CYCLES: u64 = 15;

/// Returns the IDs that the hints of `track` name in `cycle`, through any merges.
pub fn list_possibly(tracks: &TrackManager, track: &TrackState, cycle: Cycle) -> Box<[TrackId]> {
    let mut ids = SmallVec::<[TrackId; Track::MAX_POSSIBLY_COUNT]>::new();
    for hint in track.hints.iter().filter(|hint| hint.is_current(cycle)) {
        let id = tracks.resolve_label(hint.id).and_then(|handle| tracks[handle].id);
        let is_listed = |id: &TrackId| {
            Some(*id) != track.id && !ids.contains(id) && ids.len() < Track::MAX_POSSIBLY_COUNT
        };
        ids.extend(id.filter(is_listed));
    }
    ids[..].into()
}

pub fn list_hinted_indexes(tracks: &[Track]) -> Vec<usize> {
    let tracks = tracks.par_iter().with_min_len(MIN_PARALLEL_COUNT);
    tracks.positions(|track| !track.possibly.is_empty()).collect()
}

/// Removes from `possibly` the tracks that `picture` ends, or that a partition has not published.
/// Only the tracks with `hinted_indexes` can name those.
pub fn remove_absent_hints(picture: &mut Picture, hinted_indexes: Vec<usize>) {
    for index in hinted_indexes {
        let ids = picture.tracks[index].possibly.iter().copied();
        let is_present = |&id: &TrackId| picture.find_track(id).is_some();
        if !ids.clone().all(|id| is_present(&id)) {
            picture.tracks[index].possibly = ids.filter(is_present).collect();
        }
    }
}

/// Gives a hint to each track of a solved `problem` that could well dissolve into other current tracks.
/// `destinations` holds the track of each element.
pub fn record_duplicate_hints(
    store: &mut Store,
    problem: &Problem,
    rows: &[Row<Handle>],
    destinations: &[Handle],
) {
    let (groups, elements) = (&problem.associator.groups, &problem.associator.elements);
    let mut rows: Vec<_> = rows.iter().filter_map(|row| Some((row.group?, row))).collect();
    rows.sort_unstable_by_key(|&(group, row)| (group, row.element));
    for rows in rows.chunk_by(|a, b| a.0 == b.0) {
        let (handle, members) = (destinations[rows[0].1.element], &groups[rows[0].0].elements);
        let mut hints = SmallVec::<[Hint; 4]>::new();
        let add_hints = |(_, row): &(usize, &Row<Handle>)| {
            let (old_count, own) = (hints.len(), &elements[row.element]);
            // A source is alone for good reason while the others of its target are withheld.
            let mut radars = own.radars.iter().filter_map(|radar| store.radars.get(radar));
            let is_alone = members.len() == 1 && !radars.any(RadarState::has_withheld_sources);
            // One radar can list a target twice, but several radars that hold both see two targets.
            let is_open = |group: usize| {
                (is_alone && own.radars.len() == 1)
                    || groups[group].elements.iter().all(|&e| !elements[e].shares_radar(own))
            };
            let max_loss = |group: usize| {
                let is_vacant =
                    groups[group].elements.iter().all(|&e| !elements[e].shares_radar(own));
                if is_alone && row.options.len() <= MAX_SPARSE_COUNT && is_vacant {
                    MAX_OUTLIER_LOSS
                } else {
                    MAX_DUPLICATE_LOSS
                }
            };
            for (group, log_odds) in row
                .list_current_rivals()
                .filter(|rival| rival.1 > -max_loss(rival.0) && is_open(rival.0))
            {
                // The heading error of a radar does not make one of its tracks another.
                let is_unresolved = |&other: &Handle| {
                    measure_polar_offset(store, [handle, other], problem.cycle)
                        .is_none_or(|offset| offset.compute_support(0.0) > 0.0)
                };
                let other = groups[group].elements.first().map(|&element| destinations[element]);
                let other = other.filter(is_unresolved).map(|other| &store.tracks[other]);
                let id = other.filter(|other| other.is_published).and_then(|other| other.id);
                hints.extend(id.map(|id| Hint::new(id, log_odds, problem.cycle)));
            }
            hints.len() > old_count
        };
        if rows.len() == members.len() && rows.iter().all(add_hints) {
            store.tracks[handle].hints.replace_hints(hints, |_| false);
        }
    }
}

/// Sets `duplicate_cycle` of each unpublished track of a solved `problem` whose parts could all join a
/// track that is published, or has more sources. `destinations` holds the track of each element.
pub fn record_new_duplicates(
    store: &mut Store,
    problem: &Problem,
    rows: &[Row<Handle>],
    destinations: &[Handle],
) {
    let groups = &problem.associator.groups;
    let is_new = |row: &&Row<Handle>| !store.tracks[destinations[row.element]].is_published;
    let get_rank = |handle: Handle| {
        (store.tracks[handle].is_published, store.tracks[handle].sources.len(), handle)
    };
    let has_rival = |row: &&Row<Handle>| {
        let own = destinations[row.element];
        let min_odds =
            if row.options.len() <= MAX_SPARSE_COUNT { -MAX_DUPLICATE_LOSS } else { 0.0 };
        let precedes_own = |group: usize| {
            let first = groups[group].elements.first();
            first.is_some_and(|&other| get_rank(destinations[other]) > get_rank(own))
        };
        let blocked = row.list_blocked_groups().into_iter();
        let blocked = blocked.filter(|_| store.tracks[own].sources.len() == 1);
        // In a crowd most distinct targets have a likely rival, and a track without an ID gets few rows.
        !row.is_in_crowd() && row.list_vacant_groups(min_odds).chain(blocked).any(precedes_own)
    };
    let rows = rows.iter().filter(is_new).filter(has_rival);
    let mut rows = Vec::from_iter(rows.filter_map(|row| Some((row.group?, row.element))));
    rows.sort_unstable();
    for rows in rows.chunk_by(|a, b| a.0 == b.0) {
        if rows.len() == groups[rows[0].0].elements.len() {
            let track = &mut store.tracks[destinations[rows[0].1]];
            track.duplicate_cycle = track.data.map_or(Cycle(0), |data| data.cycle);
        }
    }
}

/// Returns the hint of a new track that `origin` forms by itself. A long-bound source that fits no
/// other track has either an outlier, or has passed to a target that no other radar holds.
pub fn create_split_hint(store: &Store, origin: &Origin, cycle: Cycle) -> Option<Hint> {
    let binding = store.find_binding(origin.tentative?)?;
    let hint = Hint::new(store.tracks[origin.track].id?, 0.0, cycle);
    (binding.bound_cycle + SETTLED_CYCLES < cycle)
        .then_some(Hint { last_cycle: cycle + SETTLED_CYCLES, ..hint })
}

/// Records for the track of each of `rows` how far its target is expected to be from the target of
/// its sources, which may be those of a neighbour.
pub fn record_mixing_errors(
    store: &mut Store,
    problem: &Problem,
    rows: &[Row<Handle>],
    destinations: &[Handle],
) {
    for row in rows.iter().filter(|row| row.margin < CONFIRMATION_MARGIN) {
        let variance_m2 = problem.associator.compute_mixing_variance(row) as f32;
        let error = &mut store.tracks[destinations[row.element]].mixing_error;
        if f64::from(variance_m2) >= error.get_variance_m2(problem.cycle) {
            *error = MixingError { cycle: problem.cycle, variance_m2 };
        }
    }
}
