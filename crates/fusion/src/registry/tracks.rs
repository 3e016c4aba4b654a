//! The track manager: creates tracks, gives them their IDs, and deletes them.

use std::{
    mem::{MaybeUninit, take},
    ops::{Index, IndexMut},
};

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use slotmap::SecondaryMap;
use smallvec::SmallVec;
use trackmesh_types::{Cycle, EndReason, EndedTrack, Scope, Source, Track, TrackId, TrackOrigin};

use super::{
    pin::TransmitterKey,
    track::{Handle, TrackState},
    track_table::TrackTable,
};

/// More new tracks than this share mean that the last picture does not predict this cycle.
const MAX_NEW_SHARE: f64 = 0.05;
/// Bounds the memory of a partition that never heals.
const MAX_RETIRED_IDS: usize = 200_000;
const PAGE_BYTES: usize = 4096;

/// How many of the tracks that had data in the last cycle have no newer data yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub expected_count: usize,
    pub missing_count: usize,
    /// About how many tracks the sources that are new since the last picture could form.
    pub new_count: usize,
}

impl Progress {
    /// Returns whether the last picture tells which tracks this cycle will bring.
    pub fn is_predictable(self) -> bool {
        self.expected_count > 0
            && self.new_count as f64 <= MAX_NEW_SHARE * self.expected_count as f64
    }
}

#[derive(Debug)]
pub struct TrackManager {
    scope: Scope,
    pub states: TrackTable,
    /// The track of each ID and each alias.
    handles: FxHashMap<TrackId, Handle>,
    /// The IDs that have ended without a successor, each with the cycle of its end.
    retired_ids: FxHashMap<TrackId, Cycle>,
    pub next_id: TrackId,
    /// The inverse of `TrackState::pin`.
    pub(super) pinned: SecondaryMap<TransmitterKey, Handle>,
    /// The tracks of the last picture, sorted by ID. Like the next, it may name deleted tracks.
    pub published: Vec<(TrackId, Handle)>,
    /// Those after this many of `published` have been added since the last picture, in any order.
    sorted_count: usize,
    pub unpublished: Vec<Handle>,
    /// Empty, with the capacity for the tracks of the next picture.
    pub(super) picture_buffer: Vec<Track>,
    /// Since the last picture.
    pub ended: Vec<EndedTrack>,
    /// The sources that the last picture listed under an ID, and that have left its track since.
    pub departures: Vec<(TrackId, Source)>,

    /// The tracks whose data the open cycle waits for.
    pub(super) awaited: SecondaryMap<Handle, ()>,
}

impl Index<Handle> for TrackManager {
    type Output = TrackState;

    fn index(&self, handle: Handle) -> &TrackState {
        &self.states[handle]
    }
}

impl IndexMut<Handle> for TrackManager {
    fn index_mut(&mut self, handle: Handle) -> &mut TrackState {
        &mut self.states[handle]
    }
}

impl TrackManager {
    pub fn new(scope: Scope, next_id: TrackId) -> Self {
        Self {
            scope,
            states: TrackTable::default(),
            handles: FxHashMap::default(),
            retired_ids: FxHashMap::default(),
            next_id,
            pinned: SecondaryMap::default(),
            published: Vec::new(),
            sorted_count: 0,
            picture_buffer: Vec::new(),
            unpublished: Vec::new(),
            ended: Vec::new(),
            departures: Vec::new(),
            awaited: SecondaryMap::default(),
        }
    }

    pub fn reserve_tracks(&mut self, count: usize) {
        self.states.reserve(count);
        self.handles.reserve(count);
    }

    pub fn create_track(&mut self, cycle: Cycle, origin: Option<TrackOrigin>) -> Handle {
        let (known_since, end_cycle) = (cycle, cycle);
        self.insert_track(TrackState { origin, known_since, end_cycle, ..TrackState::default() })
    }

    pub fn insert_track(&mut self, track: TrackState) -> Handle {
        let (id, is_published) = (track.id, track.is_published);
        let handle = self.states.insert(track);
        self.register_track(handle, id, is_published);
        handle
    }

    /// Call it once for each track that enters `states`.
    pub fn register_track(&mut self, handle: Handle, id: Option<TrackId>, is_published: bool) {
        self.handles.extend(id.map(|id| (id, handle)));
        match id.filter(|_| is_published) {
            Some(id) => self.published.push((id, handle)),
            None => self.unpublished.push(handle),
        }
    }

    /// Returns the track that `label` stands for, through any merges.
    pub fn resolve_label(&self, label: TrackId) -> Option<Handle> {
        self.handles.get(&label).copied()
    }

    /// Resolves a label that another scope may have issued, and creates its track if needed.
    ///
    /// A partition keeps foreign IDs. The global scope issues all of its own.
    pub fn adopt_label(&mut self, label: TrackId, cycle: Cycle) -> Handle {
        if let Some(handle) = self.resolve_label(label) {
            return handle;
        }
        if self.scope != Scope::Global && !self.retired_ids.contains_key(&label) {
            let track = TrackState { id: Some(label), end_cycle: cycle, ..TrackState::default() };
            return self.insert_track(track);
        }
        // A partial label is beyond the last range, and so is that of a faulty peer.
        let is_in_range = label.0 - label.find_range_start(0).0 < TrackId::RANGE_LENGTH;
        if self.scope == Scope::Global && is_in_range && label >= self.next_id {
            // After a recovery that lost saved cycles, radars hold IDs that must not be issued again.
            // No count of missing cycles covers the time-based IDs that followed `label` and have ended.
            self.next_id = if label >= TrackId::MIN_TIME_BASED {
                TrackId(label.find_range_start(0).0 + TrackId::compute_time_based(cycle).0)
                    .max(TrackId(label.0 + TrackId::RESERVED_PER_CYCLE))
            } else {
                TrackId(label.0 + 1)
            };
        }
        let handle =
            self.create_track(cycle, label.is_partial().then_some(TrackOrigin::Replaces(label)));
        self.add_alias(handle, label, cycle);
        handle
    }

    pub fn add_alias(&mut self, handle: Handle, label: TrackId, cycle: Cycle) {
        self.states[handle].aliases.push((label, cycle));
        self.handles.insert(label, handle);
    }

    /// Makes a track part of the next picture, and returns its ID.
    pub fn publish_track(&mut self, handle: Handle) -> TrackId {
        let id = self.states[handle].id.unwrap_or_else(|| self.issue_id());
        (self.states[handle].id, self.states[handle].is_published) = (Some(id), true);
        self.handles.insert(id, handle);
        self.published.push((id, handle));
        id
    }

    /// Takes `published`, sorted by ID. Call `set_sorted_published` before the next track is published.
    pub fn take_sorted_published(&mut self) -> Vec<(TrackId, Handle)> {
        let (mut published, sorted_count) =
            (take(&mut self.published), take(&mut self.sorted_count));
        if !published[sorted_count.saturating_sub(1)..].is_sorted_by_key(|&(id, _)| id) {
            published.sort_by_key(|&(id, _)| id);
        }
        published
    }

    pub fn set_sorted_published(&mut self, published: Vec<(TrackId, Handle)>) {
        (self.sorted_count, self.published) = (published.len(), published);
    }

    /// Allocates the tracks of the next picture, and takes their page faults ahead of the close. One
    /// huge page takes up to 9 ms in a virtual machine whose host backs memory on demand.
    pub fn prepare_picture_buffer(&mut self) {
        self.picture_buffer = Vec::with_capacity(self.states.len() + self.states.len() / 64);
        let slots = self.picture_buffer.spare_capacity_mut();
        let first_slots = slots.iter_mut().step_by(PAGE_BYTES / size_of::<Track>());
        first_slots.for_each(|slot| *slot = MaybeUninit::zeroed());
        std::hint::black_box(slots);
    }

    fn issue_id(&mut self) -> TrackId {
        // A partition root that restarts within a cycle can adopt IDs of its own range.
        while self.handles.contains_key(&self.next_id) {
            self.next_id.0 += 1;
        }
        self.next_id.0 += 1;
        TrackId(self.next_id.0 - 1)
    }

    /// Deletes a track that has lost its sources to `survivor`, which inherits its labels and
    /// its pin. If both tracks are pinned, it stays without radar sources.
    pub fn merge_track(&mut self, handle: Handle, survivor: Handle, cycle: Cycle) {
        if self.survives_merge(handle, survivor) {
            return;
        }
        if self.states[survivor].id.is_none() {
            let hints = take(&mut self.states[handle].hints);
            self.states[survivor].hints.inherit_evidence(&hints);
        }
        // `take_ended_tracks` resolves this ID to that of the last survivor.
        let into = self.states[handle].id.unwrap_or(TrackId(0));
        for (label, since) in self.remove_track(handle, EndReason::Merged { into }, cycle) {
            self.add_alias(survivor, label, since);
        }
    }

    /// Deletes a track that is lost or has expired, unless its transmitter continues it.
    pub fn end_track(&mut self, handle: Handle, reason: EndReason, cycle: Cycle) {
        if self.survives_end(handle) {
            return;
        }
        let was_published = self.states[handle].is_published;
        for (label, _) in self.remove_track(handle, reason, cycle) {
            self.handles.remove(&label);
            self.retired_ids.extend(was_published.then_some((label, cycle)));
        }
    }

    /// Returns the ends since the last picture, sorted by ID. `find_track` gives that of a source.
    ///
    /// The sources of a merged track can have scattered in several steps. Its end names the track
    /// that has the most of them, an older one first, or else the one that has inherited its labels.
    pub fn take_ended_tracks(
        &mut self,
        find_track: impl Fn(Source) -> Option<Handle>,
    ) -> Vec<EndedTrack> {
        let (mut ended, mut departures) = (take(&mut self.ended), take(&mut self.departures));
        departures.sort_unstable();
        let get_id =
            |handle: Handle| self.states[handle].id.filter(|_| self.states[handle].is_published);
        for track in
            ended.iter_mut().filter(|track| matches!(track.reason, EndReason::Merged { .. }))
        {
            let own = departures[departures.partition_point(|&(id, _)| id < track.id)..].iter();
            let holders: SmallVec<[TrackId; 8]> = (own.take_while(|&&(id, _)| id == track.id))
                .filter_map(|&(_, source)| get_id(find_track(source)?))
                .collect();
            let heir = self.resolve_label(track.id).and_then(|handle| self.states[handle].id);
            let count_sources = |id: &TrackId| holders.iter().filter(|other| *other == id).count();
            let rank = |id: &TrackId| {
                (holders.contains(id), id.is_older_than(track.id), count_sources(id))
            };
            let into = holders.iter().copied().chain(heir).max_by_key(rank);
            track.reason = into.map_or(EndReason::Lost, |into| EndReason::Merged { into });
        }
        ended.sort_unstable_by_key(|track| track.id);
        ended
    }

    /// Forgets the aliases and retired IDs from before `oldest_cycle`. A partition adopts the labels
    /// of radars that join it at any later time, so it keeps up to `MAX_RETIRED_IDS`.
    pub fn remove_old_labels(&mut self, oldest_cycle: Cycle) {
        if self.scope == Scope::Global || self.retired_ids.len() > MAX_RETIRED_IDS {
            self.retired_ids.retain(|_, cycle| *cycle >= oldest_cycle);
        }
        let tracks = self.states.select_values_mut(|track| !track.aliases.is_empty());
        let aliases = tracks.flat_map_iter(|t| t.aliases.extract_if(.., |a| a.1 < oldest_cycle));
        for (label, _) in aliases.collect::<Vec<_>>() {
            self.handles.remove(&label);
        }
    }

    pub fn set_awaited(&mut self, handle: Handle, is_awaited: bool) {
        match is_awaited {
            true => self.awaited.insert(handle, ()),
            false => self.awaited.remove(handle),
        };
    }

    pub fn is_awaited(&self, handle: Handle) -> bool {
        self.awaited.contains_key(handle)
    }

    pub fn count_awaited(&self) -> usize {
        self.awaited.len()
    }

    /// Returns the labels of the track, each with the cycle since which it is an alias.
    fn remove_track(
        &mut self,
        handle: Handle,
        reason: EndReason,
        cycle: Cycle,
    ) -> impl Iterator<Item = (TrackId, Cycle)> + use<> {
        self.set_awaited(handle, false);
        let track = self.states.remove(handle).unwrap_or_default();
        let published_id = track.id.filter(|_| track.is_published);
        self.ended.extend(published_id.map(|id| EndedTrack { id, reason }));
        track.aliases.into_iter().chain(track.id.map(|id| (id, cycle)))
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::NodeId;

    use super::*;

    #[test]
    fn a_label_that_no_history_can_have_issued_leaves_the_next_id() {
        let mut tracks = TrackManager::new(Scope::Global, TrackId(7));
        for (label, expected) in [((1 << 63) - 5, 7), (1 << 53, 8)] {
            let adopted = tracks.adopt_label(TrackId(label), Cycle(1_800_000_000));
            assert_eq!(tracks.publish_track(adopted), TrackId(expected));
        }
    }

    #[test]
    fn a_time_based_label_of_a_lost_history_skips_all_ids_of_that_history() {
        let (recovery_cycle, cycle) = (Cycle(1_800_000_000), Cycle(1_800_000_030));
        let label = TrackId::compute_time_based(recovery_cycle);
        // The lost history can have resumed again in its last cycle.
        let last_lost_id = TrackId(TrackId::compute_time_based(cycle - 1).0 + 99_999);
        for next_id in [TrackId(7), TrackId::compute_time_based(recovery_cycle - 50)] {
            let mut tracks = TrackManager::new(Scope::Global, next_id);
            tracks.adopt_label(TrackId(next_id.0 - 1), cycle);
            assert_eq!(tracks.next_id, next_id);
            let adopted = tracks.adopt_label(label, cycle);
            assert!(tracks.publish_track(adopted) > last_lost_id);
        }
    }

    #[test]
    fn a_partition_does_not_adopt_an_id_that_has_long_ended_in_it() {
        let (label, cycle) = (TrackId(1), Cycle(1));
        let scope = Scope::Partial { root: NodeId(1), since: cycle };
        let mut tracks = TrackManager::new(scope, TrackId(2));
        let expired = tracks.adopt_label(label, cycle);
        assert_eq!(tracks.publish_track(expired), label);
        tracks.end_track(expired, EndReason::Expired, cycle);
        tracks.remove_old_labels(Cycle(1000));
        let adopted = tracks.adopt_label(label, Cycle(1000));
        assert_ne!(tracks.publish_track(adopted), label);

        tracks.retired_ids.extend((0..=MAX_RETIRED_IDS as u64).map(|id| (TrackId(id), cycle)));
        tracks.remove_old_labels(Cycle(1000));
        assert!(tracks.retired_ids.len() <= MAX_RETIRED_IDS);
    }

    #[test]
    fn a_merged_track_names_one_that_has_its_listed_sources_and_prefers_an_older_one() {
        for (older_count, expected) in [(1, TrackId(1)), (0, TrackId(4))] {
            let mut tracks = TrackManager::new(Scope::Global, TrackId(1));
            let [older, heir, merged, newer] = [(); 4].map(|()| {
                let handle = tracks.create_track(Cycle(1), None);
                tracks.publish_track(handle);
                handle
            });
            let sources = [0, 1, 2].map(|number| Source { radar: NodeId(1), boot: 0, number });
            tracks.departures.extend(sources.map(|source| (TrackId(3), source)));
            tracks.merge_track(merged, heir, Cycle(2));
            let ended = tracks
                .take_ended_tracks(|s| Some(if s.number < older_count { older } else { newer }));
            assert_eq!(ended[0].reason, EndReason::Merged { into: expected });
        }
    }
}
