//! Collects the tracks of a picture from their drafts and their outcomes, on all cores.

use rayon::prelude::*;
use trackmesh_types::{Cycle, EndReason, Track, TrackId};

use crate::{
    prefetch::prefetch_reference_count,
    registry::{
        pool::join_steps,
        prefetch::{iterate_in_batches, prefetch_tracks},
        store::Store,
        track::Handle,
        track_table::{DraftIndex, TrackTable},
        tracks::TrackManager,
    },
};

/// The tracks of one parallel task.
const CHUNK_TRACK_COUNT: usize = 1024;
/// Waking other threads takes as long as dropping this many outcomes.
const MIN_PARALLEL_DROP_COUNT: usize = 16_384;
/// In tracks of `clone_tracks`.
const PREFETCH_DISTANCE: usize = 8;

/// What the picture of the open cycle does with a published track.
#[derive(Debug, PartialEq)]
pub enum Outcome {
    Listed {
        track: Track,
        end_cycle: Option<Cycle>,
        is_awaited: bool,
    },
    Ended(EndReason),
    /// It has been deleted, or has no radar data.
    Unlisted,
}

/// Where a track of the picture is.
#[derive(Clone, Copy)]
enum Location {
    Draft(DraftIndex),
    /// The index in `Chunk::outcomes`.
    Outcome(u32),
}

/// Successive published tracks.
struct Chunk<'a> {
    tracks: &'a [(TrackId, Handle)],
    /// Of those without a draft, each with its index in `tracks`.
    outcomes: Vec<(usize, Outcome)>,
    /// Of those that the picture lists.
    locations: Vec<Location>,
}

/// The published tracks at the close of a cycle.
pub struct Listing<'a> {
    chunks: Vec<Chunk<'a>>,
}

impl<'a> Listing<'a> {
    /// Calls `decide_outcome` for each of `published` that has no draft of `draft_cycle`.
    pub fn new(
        store: &Store,
        published: &'a [(TrackId, Handle)],
        draft_cycle: Option<Cycle>,
        decide_outcome: impl Fn(TrackId, Handle) -> Outcome + Sync,
    ) -> Self {
        let states = &store.tracks.states;
        let find_draft = |&(id, handle): &(TrackId, Handle)| {
            let (index, _) = states.find_draft(handle, draft_cycle?)?;
            debug_assert_eq!(decide_outcome(id, handle), {
                let track = states.get_draft(index).clone();
                Outcome::Listed { track, end_cycle: None, is_awaited: true }
            });
            Some(index)
        };
        let create_chunk = |tracks: &'a [(TrackId, Handle)]| {
            let drafts = Vec::from_iter(tracks.iter().map(find_draft));
            let indexes = Vec::from_iter((0..tracks.len()).filter(|&i| drafts[i].is_none()));
            let prefetch =
                |batch: &[usize]| prefetch_tracks(store, batch.iter().map(|&i| tracks[i].1));
            let decide = |&index: &usize| (index, decide_outcome(tracks[index].0, tracks[index].1));
            let mut outcomes = Vec::with_capacity(indexes.len());
            outcomes.extend(iterate_in_batches(&indexes, prefetch).map(decide));
            let (mut remaining, mut locations) =
                ((0..).zip(&outcomes), Vec::with_capacity(tracks.len()));
            locations.extend(drafts.into_iter().filter_map(|draft| match draft {
                Some(index) => Some(Location::Draft(index)),
                None => {
                    let (index, (_, outcome)) = remaining.next()?;
                    matches!(outcome, Outcome::Listed { .. }).then_some(Location::Outcome(index))
                }
            }));
            Chunk { tracks, outcomes, locations }
        };
        Self { chunks: published.par_chunks(CHUNK_TRACK_COUNT).map(create_chunk).collect() }
    }

    /// Iterates over the tracks without a draft.
    pub fn iterate_outcomes(&self) -> impl Iterator<Item = ((TrackId, Handle), &Outcome)> {
        (self.chunks.iter())
            .flat_map(|it| it.outcomes.iter().map(|(i, outcome)| (it.tracks[*i], outcome)))
    }

    /// Returns the listed tracks, and makes the next cycle wait for those with a draft. All tracks stay
    /// published except `removed_tracks`, which are in the order of `iterate_outcomes`.
    pub fn finish(self, tracks: &mut TrackManager, removed_tracks: &[Handle]) -> Vec<Track> {
        let TrackManager { states, awaited, picture_buffer, .. } = tracks;
        let await_drafts = || {
            for Chunk { tracks, outcomes, .. } in &self.chunks {
                let mut start = 0;
                for end in outcomes.iter().map(|it| it.0).chain([tracks.len()]) {
                    tracks[start..end].iter().for_each(|it| _ = awaited.insert(it.1, ()));
                    start = end + 1;
                }
            }
        };
        let clone_tracks = || self.clone_tracks(states, std::mem::take(picture_buffer));
        let list_published = || self.list_published(removed_tracks);
        let count = states.len();
        let ((), (published, listed)) =
            join_steps(count, await_drafts, || join_steps(count, list_published, clone_tracks));
        tracks.set_sorted_published(published);
        let outcome_count: usize = self.chunks.iter().map(|chunk| chunk.outcomes.len()).sum();
        let min_length = if outcome_count < MIN_PARALLEL_DROP_COUNT { usize::MAX } else { 1 };
        self.chunks.into_par_iter().with_min_len(min_length).for_each(drop);
        listed
    }

    fn list_published(&self, removed_tracks: &[Handle]) -> Vec<(TrackId, Handle)> {
        // The spare capacity is for the new tracks of the next picture.
        let chunk_count = self.chunks.len();
        let capacity = if chunk_count > 1 { (chunk_count + 1) * CHUNK_TRACK_COUNT } else { 0 };
        let mut published = Vec::with_capacity(capacity);
        let mut removed_tracks = removed_tracks.iter().peekable();
        for Chunk { tracks, outcomes, .. } in &self.chunks {
            let mut start = 0;
            for &(index, _) in outcomes {
                if removed_tracks.next_if_eq(&&tracks[index].1).is_some() {
                    published.extend_from_slice(&tracks[start..index]);
                    start = index + 1;
                }
            }
            published.extend_from_slice(&tracks[start..]);
        }
        published
    }

    /// Only an iterator of known length lets all cores write into one list.
    fn clone_tracks(&self, states: &TrackTable, mut tracks: Vec<Track>) -> Vec<Track> {
        let mut starts = vec![0];
        for chunk in &self.chunks {
            starts.push(starts[starts.len() - 1] + chunk.locations.len());
        }
        let clone_track = |chunk_index: &mut usize, index: usize| {
            while starts[*chunk_index + 1] <= index {
                *chunk_index += 1;
            }
            let Chunk { outcomes, locations, .. } = &self.chunks[*chunk_index];
            let locations = &locations[index - starts[*chunk_index]..];
            if let Some(&Location::Draft(index)) = locations.get(2 * PREFETCH_DISTANCE) {
                states.prefetch_draft(index);
            }
            if let Some(&Location::Draft(index)) = locations.get(PREFETCH_DISTANCE) {
                prefetch_reference_count(&states.get_draft(index).sources);
            }
            match locations[0] {
                Location::Draft(index) => states.get_draft(index).clone(),
                Location::Outcome(index) => match &outcomes[index as usize].1 {
                    Outcome::Listed { track, .. } => track.clone(),
                    _ => unreachable!("only a listed track has a location"),
                },
            }
        };
        let indexes = (0..starts[self.chunks.len()]).into_par_iter();
        indexes
            .with_min_len(CHUNK_TRACK_COUNT)
            .map_init(|| 0, clone_track)
            .collect_into_vec(&mut tracks);
        tracks
    }
}
