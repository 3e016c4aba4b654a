//! The tracks of the registry: stored contiguously in ID order, and found through a hash index.

use std::{hint::black_box, ops::Index, sync::Arc};

use rustc_hash::FxHashMap;
use trackmesh_types::TrackId;

use super::track::TrackState;

/// The table is compacted once more than one slot in this many is vacant.
const SLOTS_PER_VACANCY: usize = 8;
const SLOTS_PER_PREFETCH: usize = 128;

/// A map from IDs to tracks. New IDs ascend, so appending keeps the slots sorted.
#[derive(Debug, Default)]
pub struct TrackTable {
    /// A removed track leaves a vacant slot until `compact_slots`.
    slots: Vec<(TrackId, Option<TrackState>)>,
    slot_indexes: FxHashMap<TrackId, u32>,
    is_unsorted: bool,
}

/// The result of [`TrackTable::entry`].
pub struct Entry<'a>(Option<&'a mut TrackState>);

impl Entry<'_> {
    pub fn and_modify(self, modify: impl FnOnce(&mut TrackState)) {
        self.0.map(modify);
    }
}

impl TrackTable {
    pub fn len(&self) -> usize {
        self.slot_indexes.len()
    }

    pub fn contains_key(&self, id: &TrackId) -> bool {
        self.slot_indexes.contains_key(id)
    }

    #[inline]
    pub fn get(&self, id: &TrackId) -> Option<&TrackState> {
        self.slots[*self.slot_indexes.get(id)? as usize].1.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, id: &TrackId) -> Option<&mut TrackState> {
        self.slots[*self.slot_indexes.get(id)? as usize].1.as_mut()
    }

    pub fn entry(&mut self, id: TrackId) -> Entry<'_> {
        Entry(self.get_mut(&id))
    }

    pub fn insert(&mut self, id: TrackId, track: TrackState) {
        self.remove(&id);
        self.is_unsorted |= self.slots.last().is_some_and(|&(last_id, _)| last_id > id);
        self.slot_indexes.insert(id, self.slots.len() as u32);
        self.slots.push((id, Some(track)));
    }

    pub fn remove(&mut self, id: &TrackId) -> Option<TrackState> {
        self.slots[self.slot_indexes.remove(id)? as usize].1.take()
    }

    /// Iterates by ID, except that IDs inserted out of order since `compact_slots` come last.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&TrackId, &TrackState)> {
        self.slots.iter().filter_map(|(id, track)| Some((id, track.as_ref()?)))
    }

    /// Loads the track `id` into the cache. The loads of successive calls overlap, which those of
    /// code that branches on each track do not.
    #[inline]
    pub fn prefetch_track(&self, id: TrackId) {
        let read_fields = |track: &TrackState| {
            let data = track.data.map(|data| (data.cycle, data.estimate.position_m[0].to_bits()));
            (data, track.geodetic.is_some(), track.conflict_cycle, track.is_awaited)
        };
        black_box(self.get(&id).map(read_fields));
    }

    /// Iterates by ID, and loads the reference counts of the source lists ahead of their use.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&TrackId, &mut TrackState)> {
        if self.is_unsorted {
            self.compact_slots();
        }
        let slots = self.slots.chunks_mut(SLOTS_PER_PREFETCH).flat_map(|slots| {
            let tracks = slots.iter().filter_map(|(_, track)| track.as_ref());
            black_box(tracks.fold(0, |bits, track| bits | Arc::strong_count(&track.sources)));
            slots
        });
        slots.filter_map(|(id, track)| Some((&*id, track.as_mut()?)))
    }

    /// Sorts the slots and drops the vacant ones, unless they are sorted and few are vacant.
    pub fn compact_slots(&mut self) {
        let vacant_count = self.slots.len() - self.len();
        if !self.is_unsorted && vacant_count * SLOTS_PER_VACANCY <= self.slots.len() {
            return;
        }
        self.slots.retain(|(_, track)| track.is_some());
        if std::mem::take(&mut self.is_unsorted) {
            self.slots.sort_by_cached_key(|&(id, _)| id);
        }
        self.slot_indexes.extend(self.slots.iter().map(|&(id, _)| id).zip(0..));
    }
}

impl Index<&TrackId> for TrackTable {
    type Output = TrackState;

    #[inline]
    fn index(&self, id: &TrackId) -> &TrackState {
        self.get(id).expect("the table has no track with this ID")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use trackmesh_types::Cycle;

    use super::*;

    #[test]
    fn the_table_equals_a_sorted_map() {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
        let (mut table, mut expected) = (TrackTable::default(), BTreeMap::new());
        for step in 0..3000 {
            let id = TrackId(rng.random_range(0..100));
            match rng.random_range(0..20) {
                0 => table.compact_slots(),
                1 => {
                    let tracks = table.iter_mut().map(|(&id, track)| (id, track.created));
                    assert!(tracks.eq(expected.clone()));
                }
                2..10 => assert_eq!(table.remove(&id).map(|t| t.created), expected.remove(&id)),
                _ => {
                    table.insert(id, TrackState::new(Cycle(step), None));
                    expected.insert(id, Cycle(step));
                }
            }
            assert_eq!(table.get(&id).map(|track| &track.created), expected.get(&id));
            assert_eq!((table.len(), table.iter().count()), (expected.len(), expected.len()));
        }
    }
}
