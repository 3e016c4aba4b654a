//! The other tracks whose target a track may be, which the picture states as `possibly`.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Track, TrackId};

use super::{
    problem::Problem,
    store::Store,
    track::{Handle, TrackState},
    tracks::TrackManager,
};
use crate::association::row::Row;

/// A track may be a duplicate if each of its parts would lose less than this by joining another.
const MAX_DUPLICATE_LOSS: f64 = 4.0;
/// A hint lapses if its pair has not been scored for this long.
const MAX_UNSCORED_CYCLES: u64 = 3;
/// A hint to a track that has ended stays this long, so that an officer can transfer its mark.
const ENDED_HINT_CYCLES: u64 = 30;

#[derive(Clone, Copy, Debug)]
pub struct Hint {
    pub id: TrackId,
    /// That both tracks are one target, against the best alternative.
    pub log_odds: f32,
    /// In which the pair was last scored.
    pub cycle: Cycle,
    pub lead: Option<Lead>,
}

/// An unbroken series of cycles in which a pair has been mutually best.
#[derive(Clone, Copy, Debug)]
pub struct Lead {
    pub first_cycle: Cycle,
    /// The sum of its log odds, without the last cycle.
    pub earlier_odds: f32,
}

/// The most likely first.
#[derive(Debug, Default)]
pub struct Hints(Vec<Hint>);

impl Hints {
    /// Returns the hints of a track that the picture of `cycle` lists with `possibly`.
    pub fn restore(possibly: &[TrackId], cycle: Cycle) -> Self {
        Self(possibly.iter().map(|&id| Hint { id, log_odds: 0.0, cycle, lead: None }).collect())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Hint> {
        self.0.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds `hints` in place of the earlier ones for which `is_replaced` holds.
    pub fn replace_hints(
        &mut self,
        hints: impl IntoIterator<Item = Hint>,
        is_replaced: impl Fn(&Hint) -> bool,
    ) {
        self.0.retain(|hint| !is_replaced(hint));
        for hint in hints {
            self.0.retain(|other| other.id != hint.id);
            self.0.push(hint);
        }
        self.0.sort_by(|a, b| b.log_odds.total_cmp(&a.log_odds));
        self.0.truncate(2 * Track::MAX_POSSIBLY_COUNT);
    }
}

/// Returns whether `hint` still holds in `cycle`.
pub fn is_current(tracks: &TrackManager, hint: &Hint, cycle: Cycle) -> bool {
    let has_ended = tracks.resolve_label(hint.id).is_none();
    cycle <= hint.cycle + if has_ended { ENDED_HINT_CYCLES } else { MAX_UNSCORED_CYCLES }
}

/// Returns the `possibly` of `track` in the picture of `cycle`. It follows merges.
pub fn list_possibly(tracks: &TrackManager, track: &TrackState, cycle: Cycle) -> Box<[TrackId]> {
    let mut ids = SmallVec::<[TrackId; Track::MAX_POSSIBLY_COUNT]>::new();
    for hint in track.hints.iter().filter(|hint| is_current(tracks, hint, cycle)) {
        let id = tracks.resolve_label(hint.id).map_or(Some(hint.id), |handle| tracks[handle].id);
        let is_listed = |id: &TrackId| {
            Some(*id) != track.id && !ids.contains(id) && ids.len() < Track::MAX_POSSIBLY_COUNT
        };
        ids.extend(id.filter(is_listed));
    }
    ids[..].into()
}

/// Gives a hint to each track of a solved `problem` that could well dissolve into other current tracks.
/// `destinations` holds the track of each element.
pub fn record_duplicate_hints(
    store: &mut Store,
    problem: &Problem,
    rows: &[Row<Handle>],
    destinations: &[Handle],
) {
    let groups = &problem.associator.groups;
    let mut rows: Vec<_> = rows.iter().filter_map(|row| Some((row.group?, row))).collect();
    rows.sort_unstable_by_key(|&(group, row)| (group, row.element));
    for rows in rows.chunk_by(|a, b| a.0 == b.0) {
        let (handle, members) = (destinations[rows[0].1.element], &groups[rows[0].0].elements);
        let mut hints = SmallVec::<[Hint; 4]>::new();
        let add_hints = |(_, row): &(usize, &Row<Handle>)| {
            let old_count = hints.len();
            for (group, log_odds) in
                row.list_current_rivals().filter(|rival| rival.1 > -MAX_DUPLICATE_LOSS)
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
