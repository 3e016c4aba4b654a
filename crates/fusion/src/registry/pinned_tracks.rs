//! A transmitter pins the ID of its track, so only radar sources move between such tracks.
//!
//! A pinned track outlasts its radar sources, and then has neither `sources` nor `data`.

use smallvec::SmallVec;
use trackmesh_types::{Cycle, EndReason, Source, TrackId, TrackOrigin, TransponderId};

use super::{
    pin::{EchoPeriod, Pin, TransmitterKey},
    store::Store,
    track::{Handle, TrackState},
    tracks::TrackManager,
};
use crate::association::group::MAX_BREAK_CYCLES;

impl TrackState {
    /// Returns whether the association of radar sources may change the track. If it coasts and its
    /// transmitter has observed the target since, only that fix decides which new track resumes it.
    pub fn is_associable(&self, cycle: Cycle) -> bool {
        let has_newer_fix =
            self.pin.is_some_and(|pin| pin.fix_cycle >= self.data.map(|data| data.cycle));
        let is_carried = has_newer_fix && self.is_coasting(cycle);
        // No client knows such a track, so a match could only add the sources of another target.
        let is_unclaimed = self.id.is_none()
            && self
                .data
                .is_some_and(|data| data.cycle.max(self.known_since) + MAX_BREAK_CYCLES < cycle);
        !self.sources.is_empty() && !is_carried && !is_unclaimed
    }

    /// Two tracks for which this returns different addresses are two targets.
    pub fn find_veto_address(&self) -> Option<TransponderId> {
        self.pin?.veto_address
    }

    /// Exchanges everything that derives from radar sources, and keeps the IDs and the pins.
    fn swap_radar_state(&mut self, other: &mut Self) {
        use std::mem::swap;
        swap(self, other);
        swap(&mut self.id, &mut other.id);
        swap(&mut self.aliases, &mut other.aliases);
        swap(&mut self.origin, &mut other.origin);
        swap(&mut self.is_published, &mut other.is_published);
        swap(&mut self.pin, &mut other.pin);
    }
}

impl TrackManager {
    pub fn find_pinned_track(&self, transmitter: TransmitterKey) -> Option<Handle> {
        self.pinned.get(transmitter).copied()
    }

    /// `transmitter` must pin no other track, and the track of `handle` must have no pin.
    pub fn pin_track(&mut self, handle: Handle, transmitter: TransmitterKey) {
        let pin = Pin {
            transmitter,
            continues_track: true,
            fix_cycle: None,
            veto_address: None,
            echo_period: None,
        };
        debug_assert!(self[handle].pin.is_none() && !self.pinned.contains_key(transmitter));
        self[handle].pin = Some(pin);
        self.pinned.insert(transmitter, handle);
    }

    /// Returns the track that `transmitter` has pinned. The caller ends it if it has no sources.
    pub fn unpin_track(&mut self, transmitter: TransmitterKey) -> Option<Handle> {
        let handle = self.pinned.remove(transmitter)?;
        self[handle].pin = None;
        Some(handle)
    }

    /// Returns whether the track of `handle`, whose sources have gone to `survivor`, stays under its
    /// ID. Two pinned IDs never merge. Otherwise a pin moves to `survivor`.
    pub(super) fn survives_merge(&mut self, handle: Handle, survivor: Handle) -> bool {
        let Some(pin) = self[handle].pin else { return false };
        if self[survivor].pin.is_some() {
            self.clear_radar_state(handle);
            return true;
        }
        (self[handle].pin, self[survivor].pin) = (None, Some(pin));
        self.pinned.insert(pin.transmitter, survivor);
        false
    }

    /// Returns whether the track of `handle` stays under its ID after the end of its sources.
    pub(super) fn survives_end(&mut self, handle: Handle) -> bool {
        let Some(pin) = self[handle].pin else { return false };
        match pin.continues_track {
            true => self.clear_radar_state(handle),
            false => _ = self.unpin_track(pin.transmitter),
        }
        pin.continues_track
    }

    fn clear_radar_state(&mut self, handle: Handle) {
        self[handle].swap_radar_state(&mut TrackState::default());
        self.set_awaited(handle, false);
    }
}

impl EchoPeriod {
    /// A radar that renumbers a target lists it twice for less than this.
    const MIN_COEXISTENCE_CYCLES: u64 = 3;

    /// Returns whether the radars held `track` beside that echo, so that it is another target.
    pub fn excludes_track(self, track: &TrackState) -> bool {
        self.overlaps_data(track, track.data.map_or(Cycle(0), |data| data.cycle))
    }

    /// Like `excludes_track`, for the target that `track` had before its last gap.
    pub fn excludes_resumed_track(self, track: &TrackState) -> bool {
        self.overlaps_data(track, track.absent_since)
    }

    fn overlaps_data(self, track: &TrackState, last_cycle: Cycle) -> bool {
        last_cycle.min(self.last_cycle)
            >= track.known_since.max(self.first_cycle) + Self::MIN_COEXISTENCE_CYCLES
    }
}

impl Store {
    /// Exchanges the radar sources of two tracks, with their data.
    pub fn swap_radar_sources(&mut self, handles: [Handle; 2]) {
        let [first, second] = handles;
        if first == second || !handles.iter().all(|&h| self.tracks.states.contains_key(h)) {
            return;
        }
        let mut track = std::mem::take(&mut self.tracks[first]);
        track.swap_radar_state(&mut self.tracks[second]);
        self.tracks[first] = track;
        let were_awaited = handles.map(|handle| self.tracks.is_awaited(handle));
        for (handle, is_awaited) in handles.into_iter().zip(were_awaited.into_iter().rev()) {
            self.tracks.set_awaited(handle, is_awaited);
            if !self.tracks[handle].get_live_sources().is_empty() {
                let sources = std::mem::take(&mut self.tracks[handle].sources);
                self.rebind_sources(handle, &sources);
            }
        }
    }

    /// Returns whether no radar has a live source in both tracks.
    pub fn have_disjoint_radars(&self, first: Handle, second: Handle) -> bool {
        self.tracks[first].has_disjoint_radars(&self.tracks[second])
    }

    /// Gives `destination` the sources of `origin`, and the newer data of the two. The tracks must
    /// `have_disjoint_radars`.
    pub fn move_radar_sources(&mut self, origin: Handle, destination: Handle) {
        let rank = |handle| {
            let track: &TrackState = &self.tracks[handle];
            (!track.get_live_sources().is_empty(), track.data.map(|data| data.cycle))
        };
        if rank(origin) > rank(destination) {
            self.swap_radar_sources([origin, destination]);
        }
        let sources: SmallVec<[Source; 4]> = self.tracks[origin].get_live_sources().into();
        if !sources.is_empty() {
            self.rebind_sources(destination, &sources);
        }
        self.tracks.clear_radar_state(origin);
    }

    /// Moves the radar sources of `handle` to a new track, and returns that.
    pub fn split_radar_sources(&mut self, handle: Handle) -> Handle {
        let track = &self.tracks[handle];
        let origin = track.id.filter(|_| track.is_published).map(TrackOrigin::SplitFrom);
        let child = self.tracks.create_track(self.open_cycle, origin);
        self.swap_radar_sources([handle, child]);
        (self.tracks[child].is_doubtful, self.tracks[child].is_incomplete) = (false, false);
        child
    }

    /// Unbinds the radar sources of `handle`, which is pinned.
    pub fn release_radar_sources(&mut self, handle: Handle) {
        for source in self.tracks[handle].get_live_sources().to_vec() {
            self.remove_binding(source);
        }
        self.tracks.clear_radar_state(handle);
    }

    /// Returns the track whose ID survives a merge of the two, and then the other.
    pub fn order_by_seniority(&self, mut handles: [Handle; 2]) -> [Handle; 2] {
        handles.sort_by_key(|&handle| {
            let id = self.tracks[handle].id;
            (id.is_none(), id.map(TrackId::get_issue_order))
        });
        handles
    }

    /// Merges two tracks with one pin between them under the older ID, and returns the survivor.
    /// They must `have_disjoint_radars`.
    pub fn merge_pinned_track(&mut self, handles: [Handle; 2]) -> Handle {
        let [survivor, other] = self.order_by_seniority(handles);
        self.move_radar_sources(other, survivor);
        if self.tracks[other].is_published && !self.tracks[survivor].is_published {
            let id = self.tracks.publish_track(survivor);
            self.label_sources(survivor, id);
        }
        self.tracks.merge_track(other, survivor, self.open_cycle);
        survivor
    }

    /// Removes the pin of `transmitter`, and ends its track unless that has radar sources.
    pub fn release_pin(&mut self, transmitter: TransmitterKey, reason: EndReason) {
        let handle = self.tracks.unpin_track(transmitter);
        if let Some(handle) = handle.filter(|&handle| self.tracks[handle].sources.is_empty()) {
            self.tracks.end_track(handle, reason, self.open_cycle);
        }
    }
}
