//! The states of all tracks, in shards that several cores can update at once.

use std::ops::{Index, IndexMut};

use rayon::prelude::*;
use slotmap::SlotMap;
use trackmesh_types::{Cycle, Track};

use super::{
    picture::{drafts::DraftShard, state_records::StateRecords},
    track::{Handle, TrackState},
};
use crate::prefetch::prefetch_value;

/// Fewer updates take under a millisecond, which does not pay for waking other threads.
pub const MIN_PARALLEL_COUNT: usize = 2048;
pub const SHARD_LENGTH: usize = 1024;
/// In items of `update_tracks`.
const PREFETCH_DISTANCE: usize = 3;
/// The shards of one task of a parallel scan.
const MIN_SHARD_COUNT: usize = 4;

pub type Shard = Vec<Option<TrackState>>;

/// Names a draft until the next mutable access to its track.
#[derive(Clone, Copy)]
pub struct DraftIndex(u32);

/// Iterates in the order of the slots of the handles. Growth moves no full shard.
#[derive(Debug, Default)]
pub struct TrackTable {
    /// The index of each track in the concatenated shards.
    indexes: SlotMap<Handle, u32>,
    free_indexes: Vec<u32>,
    shards: Vec<Shard>,
    /// One for each of `shards`.
    drafts: Vec<DraftShard>,
}

impl TrackTable {
    pub fn len(&self) -> usize {
        self.indexes.len()
    }

    pub fn reserve(&mut self, additional_count: usize) {
        self.indexes.reserve(additional_count);
    }

    pub fn contains_key(&self, handle: Handle) -> bool {
        self.indexes.contains_key(handle)
    }

    pub fn get(&self, handle: Handle) -> Option<&TrackState> {
        let (shard, offset) = split_index(*self.indexes.get(handle)?);
        self.shards[shard][offset].as_ref()
    }

    pub fn get_mut(&mut self, handle: Handle) -> Option<&mut TrackState> {
        let (shard, offset) = split_index(*self.indexes.get(handle)?);
        self.drafts[shard].invalidate_draft(offset);
        self.shards[shard][offset].as_mut()
    }

    /// Returns the draft of a track for the picture of `cycle`, unless it may have changed since
    /// `update_tracks`.
    pub fn find_draft(&self, handle: Handle, cycle: Cycle) -> Option<(DraftIndex, StateRecords)> {
        let index = *self.indexes.get(handle)?;
        let (shard, offset) = split_index(index);
        Some((DraftIndex(index), self.drafts[shard].find_records(offset, cycle)?))
    }

    pub fn get_draft(&self, DraftIndex(index): DraftIndex) -> &Track {
        let (shard, offset) = split_index(index);
        self.drafts[shard].get_track(offset)
    }

    pub fn prefetch_draft(&self, DraftIndex(index): DraftIndex) {
        let (shard, offset) = split_index(index);
        self.drafts[shard].prefetch_track(offset);
    }

    pub fn insert(&mut self, track: TrackState) -> Handle {
        let index = self.free_indexes.pop().unwrap_or(self.indexes.len() as u32);
        let (shard, offset) = split_index(index);
        if shard == self.shards.len() {
            // Most partitions never fill the first shard.
            self.shards.push(Vec::with_capacity(if shard == 0 { 0 } else { SHARD_LENGTH }));
            self.drafts.push(DraftShard::default());
        }
        match self.shards[shard].get_mut(offset) {
            Some(slot) => *slot = Some(track),
            None => self.shards[shard].push(Some(track)),
        }
        self.indexes.insert(index)
    }

    /// Inserts up to `SHARD_LENGTH` tracks without moving them, and returns their handles.
    pub fn append_shard(&mut self, mut shard: Shard) -> Vec<Handle> {
        assert!(shard.len() <= SHARD_LENGTH && shard.iter().all(Option::is_some));
        let start = self.shards.len() * SHARD_LENGTH;
        // `insert` takes the next index only if all earlier ones are in use or free.
        if let Some(last) = self.shards.last_mut() {
            let unused = start - SHARD_LENGTH + last.len()..start;
            self.free_indexes.extend(unused.map(|index| index as u32));
            last.resize_with(SHARD_LENGTH, || None);
        }
        let indexes = start..start + shard.len();
        shard.reserve_exact(if start == 0 { 0 } else { SHARD_LENGTH - shard.len() });
        self.shards.push(shard);
        self.drafts.push(DraftShard::default());
        indexes.map(|index| self.indexes.insert(index as u32)).collect()
    }

    pub fn remove(&mut self, handle: Handle) -> Option<TrackState> {
        let index = self.indexes.remove(handle)?;
        self.free_indexes.push(index);
        let (shard, offset) = split_index(index);
        self.drafts[shard].invalidate_draft(offset);
        self.shards[shard][offset].take()
    }

    pub fn keys(&self) -> impl Iterator<Item = Handle> + Clone {
        self.indexes.keys()
    }

    pub fn values(&self) -> impl Iterator<Item = &TrackState> + Clone {
        self.shards.iter().flatten().flatten()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut TrackState> {
        self.drafts.iter_mut().for_each(DraftShard::invalidate_all_drafts);
        self.shards.iter_mut().flatten().flatten()
    }

    pub fn par_values(&self) -> impl ParallelIterator<Item = &TrackState> {
        self.shards.par_iter().with_min_len(MIN_SHARD_COUNT).flat_map_iter(|s| s.iter().flatten())
    }

    /// Returns the tracks for which `is_selected` holds. The others keep their drafts.
    pub fn select_values_mut(
        &mut self,
        is_selected: fn(&TrackState) -> bool,
    ) -> impl ParallelIterator<Item = &mut TrackState> {
        let shards = self.shards.par_iter_mut().zip(&mut self.drafts).with_min_len(MIN_SHARD_COUNT);
        shards.flat_map_iter(move |(shard, drafts)| {
            shard.iter_mut().enumerate().filter_map(move |(offset, slot)| {
                let track = slot.as_mut().filter(|track| is_selected(track))?;
                drafts.invalidate_draft(offset);
                Some(track)
            })
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = (Handle, &TrackState)> + Clone {
        self.keys().map(|handle| (handle, &self[handle]))
    }

    /// Calls `update` once for each existing track of `items`, with its items in their order. Returns
    /// the results that are `Some`, in an order that does not depend on the number of threads. It
    /// also converts those tracks for the picture of `draft_cycle`.
    pub fn update_tracks<'a, T: Sync + 'a, R: Send>(
        &mut self,
        items: impl Iterator<Item = (Handle, &'a T)>,
        draft_cycle: Cycle,
        update: impl Fn(Handle, &mut TrackState, &mut dyn Iterator<Item = &'a T>) -> Option<R> + Sync,
    ) -> Vec<R> {
        let locate_item = |(handle, item)| Some((*self.indexes.get(handle)?, handle, item));
        let mut items: Vec<Item<T>> = items.filter_map(locate_item).collect();
        if items.len() < MIN_PARALLEL_COUNT {
            items.sort_by_key(|item| item.0);
            return update_run(
                (&mut self.shards, &mut self.drafts),
                0,
                &items,
                draft_cycle,
                &update,
            );
        }
        let capacity = 2 * items.len() / self.shards.len();
        let mut buckets = Vec::from_iter(self.shards.iter().map(|_| Vec::with_capacity(capacity)));
        items.into_iter().for_each(|item| buckets[split_index(item.0).0].push(item));
        let shards = self.shards.par_chunks_mut(1).zip(self.drafts.par_chunks_mut(1));
        let shards = shards.zip(buckets).enumerate();
        let results = shards.map(|(index, (shard, mut bucket)): (_, (_, Vec<Item<T>>))| {
            bucket.sort_by_key(|item| item.0);
            update_run(shard, index, &bucket, draft_cycle, &update)
        });
        results.collect::<Vec<_>>().into_iter().flatten().collect()
    }
}

impl Drop for TrackTable {
    fn drop(&mut self) {
        std::mem::take(&mut self.shards)
            .into_par_iter()
            .with_min_len(MIN_SHARD_COUNT)
            .for_each(drop);
    }
}

/// An item of `update_tracks`, with the index and the handle of its track.
type Item<'a, T> = (u32, Handle, &'a T);

/// Applies the sorted `items` to `shards`, the first of which is `first_shard` of its table.
fn update_run<'a, T, R>(
    (shards, drafts): (&mut [Shard], &mut [DraftShard]),
    first_shard: usize,
    items: &[Item<'a, T>],
    draft_cycle: Cycle,
    update: impl Fn(Handle, &mut TrackState, &mut dyn Iterator<Item = &'a T>) -> Option<R>,
) -> Vec<R> {
    let (mut results, mut start) = (Vec::new(), 0);
    let (mut loaded_count, mut listed_count) = (0, 0);
    for run in items.chunk_by(|a, b| a.0 == b.0) {
        let get_slot = |index| {
            let (shard, offset) = split_index(index);
            &shards[shard - first_shard][offset]
        };
        let end = (start + 2 * PREFETCH_DISTANCE).min(items.len());
        for &(index, _, item) in &items[std::mem::replace(&mut loaded_count, end)..end] {
            prefetch_value(get_slot(index));
            prefetch_value(item);
            let (shard, offset) = split_index(index);
            drafts[shard - first_shard].prefetch_track(offset);
        }
        let end = (start + PREFETCH_DISTANCE).min(items.len());
        for item in &items[std::mem::replace(&mut listed_count, end)..end] {
            get_slot(item.0).iter().for_each(TrackState::prefetch_lists);
        }
        start += run.len();
        let ((shard, offset), handle) = (split_index(run[0].0), run[0].1);
        if let Some(track) = &mut shards[shard - first_shard][offset] {
            results.extend(update(handle, track, &mut run.iter().map(|item| item.2)));
            drafts[shard - first_shard].update_draft(offset, track, draft_cycle);
        }
    }
    results
}

impl<'a> IntoIterator for &'a TrackTable {
    type Item = (Handle, &'a TrackState);
    type IntoIter = Box<dyn Iterator<Item = Self::Item> + 'a>;

    fn into_iter(self) -> Self::IntoIter {
        Box::new(self.iter())
    }
}

impl Index<Handle> for TrackTable {
    type Output = TrackState;

    fn index(&self, handle: Handle) -> &TrackState {
        self.get(handle).expect("the handle names a removed track")
    }
}

impl IndexMut<Handle> for TrackTable {
    fn index_mut(&mut self, handle: Handle) -> &mut TrackState {
        self.get_mut(handle).expect("the handle names a removed track")
    }
}

/// Returns the shard of `index`, and the offset in it.
fn split_index(index: u32) -> (usize, usize) {
    (index as usize / SHARD_LENGTH, index as usize % SHARD_LENGTH)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn updates_skip_removed_tracks_and_keep_the_order_of_each_track() {
        for track_count in [10, 3 * SHARD_LENGTH] {
            let mut table = TrackTable::default();
            let handles: Vec<_> =
                (0..track_count).map(|_| table.insert(TrackState::default())).collect();
            table.remove(handles[3]);
            let successor = table.insert(TrackState::default());
            let items: Vec<_> =
                (1..=2).flat_map(|digit| handles.iter().map(move |&h| (h, digit))).collect();
            let updated = table.update_tracks(
                items.iter().map(|(h, digit)| (*h, digit)),
                Cycle(0),
                |handle, track, digits| {
                    digits.for_each(|digit| track.end_cycle.0 = 10 * track.end_cycle.0 + digit);
                    Some(handle)
                },
            );
            assert_eq!((updated.len(), table.len()), (track_count - 1, track_count));
            for (handle, track) in &table {
                assert_eq!(track.end_cycle, Cycle(if handle == successor { 0 } else { 12 }));
            }
        }
    }

    #[test]
    fn inserted_tracks_fill_the_gaps_between_appended_shards() {
        let create_track = |index| TrackState { end_cycle: Cycle(index), ..TrackState::default() };
        let (mut table, mut handles) = (TrackTable::default(), Vec::new());
        for indexes in [0..5, 5..12] {
            handles.extend(table.append_shard(indexes.map(create_track).map(Some).collect()));
        }
        handles
            .extend((12..3 * SHARD_LENGTH as u64).map(|index| table.insert(create_track(index))));
        assert!((0..).zip(handles).all(|(index, handle)| table[handle].end_cycle == Cycle(index)));
        assert_eq!((table.values().count(), table.shards.len()), (3 * SHARD_LENGTH, 3));
    }
}
