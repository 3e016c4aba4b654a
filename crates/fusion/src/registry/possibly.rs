//! Finds the current tracks that may be duplicates, and writes all hints into the picture.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Picture, Track, TrackId};

use super::{
    hints::Hint,
    problem::Problem,
    store::Store,
    track::{Handle, TrackState},
    tracks::TrackManager,
};
use crate::association::row::Row;

/// A track may be a duplicate if each of its parts would lose less than this by joining another.
const MAX_DUPLICATE_LOSS: f64 = 4.0;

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

/// Removes from `possibly` the tracks that `picture` ends, or that a partition has not published.
pub fn remove_absent_hints(picture: &mut Picture) {
    for index in 0..picture.tracks.len() {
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
            // One radar can list a target twice, but several radars that hold both see two targets.
            let is_open = |group: usize| {
                (members.len() == 1 && own.radars.len() == 1)
                    || groups[group].elements.iter().all(|&e| !elements[e].shares_radar(own))
            };
            for (group, log_odds) in row
                .list_current_rivals()
                .filter(|rival| rival.1 > -MAX_DUPLICATE_LOSS && is_open(rival.0))
            {
                let other = groups[group]
                    .elements
                    .first()
                    .map(|&element| &store.tracks[destinations[element]]);
                let id = other.filter(|other| other.is_published).and_then(|other| other.id);
                hints.extend(id.map(|id| Hint {
                    id,
                    log_odds: log_odds as f32,
                    cycle: problem.cycle,
                    lead: None,
                }));
            }
            hints.len() > old_count
        };
        if rows.len() == members.len() && rows.iter().all(add_hints) {
            store.tracks[handle].hints.replace_hints(hints, |_| false);
        }
    }
}
