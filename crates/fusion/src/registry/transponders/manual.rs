//! Binds and separates a transmitter and radar sources by an officer's decision, whatever the evidence.

use trackmesh_types::{Source, TransponderId};

use super::{Transponders, evidence::Bond};
use crate::registry::{pin::TransmitterKey, store::Store, survey::Survey, track::Handle};

impl Transponders {
    /// Returns `None` unless exactly one transmitter sends `address`.
    pub fn find_transmitter(&self, address: TransponderId) -> Option<TransmitterKey> {
        self.keys.get(&address)?.as_array().map(|&[key]| key)
    }

    /// Notes that an officer has changed the radar sources of the track of `handle`.
    pub fn record_correction(&mut self, store: &Store, handle: Handle) {
        if let Some(pin) = store.tracks[handle].pin {
            self.transmitters[pin.transmitter].is_bound_by_hand = true;
        }
    }

    /// Separates the transmitter of `handle` from its live radar sources. Returns the track of the
    /// transmitter and that of the sources, of which one is new and unpublished. `keeps_id` overrules
    /// whether the transmitter owns the ID.
    pub fn detach_transmitter(
        &mut self,
        store: &mut Store,
        survey: &mut Survey,
        handle: Handle,
        keeps_id: Option<bool>,
    ) -> Option<[Handle; 2]> {
        let track = &store.tracks[handle];
        let (key, source) = (track.pin?.transmitter, *track.get_live_sources().first()?);
        let transmitter = &mut self.transmitters[key];
        transmitter.owns_id = keeps_id.unwrap_or(transmitter.owns_id);
        transmitter.is_bound_by_hand = true;
        self.dissolve_bond(store, survey, key);
        let own_track = store.tracks.find_pinned_track(key);
        let own_track = own_track.unwrap_or_else(|| self.create_track(store, key));
        Some([own_track, store.find_binding(source)?.track])
    }

    /// Gives the transmitter of `key` the radar sources of the track of `source`, in place of its own.
    /// Returns its track.
    pub fn attach_transmitter(
        &mut self,
        store: &mut Store,
        survey: &mut Survey,
        key: TransmitterKey,
        source: Source,
    ) -> Option<Handle> {
        let echo = store.find_binding(source)?.track;
        let holder_key = store.tracks[echo].pin.map(|pin| pin.transmitter);
        if holder_key == Some(key) {
            return Some(echo);
        }
        for key in holder_key.into_iter().chain([key]) {
            let track = store.tracks.find_pinned_track(key).map(|handle| &store.tracks[handle]);
            if track.is_some_and(|track| !track.sources.is_empty()) {
                self.dissolve_bond(store, survey, key);
            }
            // Its time apart from other tracks has rested on the wrong bond.
            self.transmitters[key].evidence.forget_coexistence();
            self.transmitters[key].is_bound_by_hand = true;
        }
        let echo = store.find_binding(source)?.track;
        let handle = match store.tracks.find_pinned_track(key) {
            Some(own_track) => store.merge_pinned_track([own_track, echo]),
            None => {
                store.tracks.pin_track(echo, key);
                echo
            }
        };
        survey.index_track(store, handle);
        let transmitter = &mut self.transmitters[key];
        transmitter.replace_bond(Some(Bond::new(store.open_cycle.start_time())));
        transmitter.evidence.candidates.clear();
        transmitter.owns_id = true;
        Some(handle)
    }
}

/// Returns whether a correction forbids the transmitter of `key` to take the sources of `track`.
pub fn is_binding_forbidden(store: &Store, key: TransmitterKey, track: Handle) -> bool {
    let own_track = store.tracks.find_pinned_track(key);
    (store.tracks[track].pin.is_some() && store.is_bonded(track))
        || own_track.is_some_and(|own| store.is_bonded(own) || store.are_distinct([own, track]))
}
