//! The states of all tracks, in shards that several cores can update at once.

use std::ops::{Index, IndexMut};

use rayon::prelude::*;
use slotmap::SlotMap;

use super::track::{Handle, TrackState};
use crate::prefetch::prefetch_value;

/// Fewer updates take under a millisecond, which does not pay for waking other threads.
pub const MIN_PARALLEL_COUNT: usize = 2048;
const SHARD_LENGTH: usize = 1024;
/// In items of `update_tracks`.
const PREFETCH_DISTANCE: usize = 3;
/// The shards of one task of a parallel scan.
const MIN_SHARD_COUNT: usize = 4;

/// Iterates in the order of the slots of the handles. Growth moves no full shard.
#[derive(Debug, Default)]
pub struct TrackTable {
    /// The index of each track in the concatenated shards.
    indexes: SlotMap<Handle, u32>,
    free_indexes: Vec<u32>,
    shards: Vec<Vec<Option<TrackState>>>,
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
        self.shards[shard][offset].as_mut()
    }

    pub fn insert(&mut self, track: TrackState) -> Handle {
        let index = self.free_indexes.pop().unwrap_or(self.indexes.len() as u32);
        let (shard, offset) = split_index(index);
        if shard == self.shards.len() {
            // Most partitions never fill the first shard.
            self.shards.push(Vec::with_capacity(if shard == 0 { 0 } else { SHARD_LENGTH }));
        }
        match self.shards[shard].get_mut(offset) {
            Some(slot) => *slot = Some(track),
            None => self.shards[shard].push(Some(track)),
        }
        self.indexes.insert(index)
    }

    pub fn remove(&mut self, handle: Handle) -> Option<TrackState> {
        let index = self.indexes.remove(handle)?;
        self.free_indexes.push(index);
        let (shard, offset) = split_index(index);
        self.shards[shard][offset].take()
    }

    pub fn keys(&self) -> impl Iterator<Item = Handle> + Clone {
        self.indexes.keys()
    }

    pub fn values(&self) -> impl Iterator<Item = &TrackState> + Clone {
        self.shards.iter().flatten().flatten()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut TrackState> {
        self.shards.iter_mut().flatten().flatten()
    }

    pub fn par_values(&self) -> impl ParallelIterator<Item = &TrackState> {
        self.shards.par_iter().with_min_len(MIN_SHARD_COUNT).flat_map_iter(|s| s.iter().flatten())
    }

    pub fn par_values_mut(&mut self) -> impl ParallelIterator<Item = &mut TrackState> {
        let shards = self.shards.par_iter_mut().with_min_len(MIN_SHARD_COUNT);
        shards.flat_map_iter(|shard| shard.iter_mut().flatten())
    }

    pub fn iter(&self) -> impl Iterator<Item = (Handle, &TrackState)> + Clone {
        self.keys().map(|handle| (handle, &self[handle]))
    }

    /// Calls `update` for each of `items` whose track exists, and returns the results that are `Some`.
    /// The items of one track keep their order. No order depends on the number of threads.
    pub fn update_tracks<'a, T: Sync + 'a, R: Send>(
        &mut self,
        items: impl IntoIterator<Item = &'a (Handle, T), IntoIter: Clone>,
        update: impl Fn(Handle, &mut TrackState, &T) -> Option<R> + Sync,
    ) -> Vec<R> {
        let items = items.into_iter();
        let item_count = items.clone().count();
        if item_count < MIN_PARALLEL_COUNT {
            let update_item =
                |(handle, item): &(_, T)| update(*handle, self.get_mut(*handle)?, item);
            return items.filter_map(update_item).collect();
        }
        let capacity = 2 * item_count / self.shards.len().max(1);
        let mut buckets = Vec::from_iter(self.shards.iter().map(|_| Vec::with_capacity(capacity)));
        for item in items {
            if let Some((shard, offset)) = self.indexes.get(item.0).copied().map(split_index) {
                buckets[shard].push((offset, item));
            }
        }
        let shards = self.shards.par_iter_mut().zip(buckets);
        let results = shards.flat_map_iter(|(shard, bucket)| {
            let update = &update;
            (0..bucket.len()).filter_map(move |index| {
                // The first item loads those that no earlier item could.
                let start = if index == 0 { 0 } else { index + PREFETCH_DISTANCE };
                for &(offset, item) in bucket.iter().take(index + PREFETCH_DISTANCE + 1).skip(start)
                {
                    prefetch_value(&shard[offset]);
                    prefetch_value(item);
                }
                let (offset, (handle, item)): (usize, &(Handle, T)) = bucket[index];
                update(*handle, shard[offset].as_mut()?, item)
            })
        });
        results.collect()
    }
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
    use trackmesh_types::Cycle;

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
            let updated = table.update_tracks(&items, |handle, track, digit| {
                track.end_cycle.0 = 10 * track.end_cycle.0 + digit;
                Some(handle)
            });
            assert_eq!((updated.len(), table.len()), (2 * (track_count - 1), track_count));
            for (handle, track) in &table {
                assert_eq!(track.end_cycle, Cycle(if handle == successor { 0 } else { 12 }));
            }
        }
    }
}
