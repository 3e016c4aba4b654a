//! Binds and separates a transmitter and radar sources by an officer's decision, whatever the evidence.

use trackmesh_types::{
    Cycle, EndReason, GeoPoint, Source, Track, TrackId, TrackOrigin, TransponderId,
};

use super::{
    Transponders,
    association::round_offset_m,
    evidence::{Bond, MIN_MISFIT_COUNT},
};
use crate::registry::{pin::TransmitterKey, store::Store, survey::Survey, track::Handle};

/// A fix that is farther than this from the radar data that an officer binds it to disagrees with that.
const MAX_AGREEING_OFFSET_M: f64 = 500.0;

impl Transponders {
    /// Returns the track that the fixes of `key` give in `cycle`. It has no ID.
    pub fn predict_track(&self, key: TransmitterKey, cycle: Cycle) -> Track {
        self.transmitters[key].build_track(TrackId(0), cycle)
    }

    /// Its time apart from other tracks has rested on a wrong bond.
    pub fn forget_coexistence(&mut self, key: TransmitterKey) {
        self.transmitters[key].evidence.forget_coexistence();
    }

    /// Gives the transmitter of `key`, whose track has no live radar source, a new track and returns that.
    pub fn release_transmitter(&mut self, store: &mut Store, key: TransmitterKey) -> Handle {
        let id = store.tracks.find_pinned_track(key).and_then(|handle| store.tracks[handle].id);
        store.release_pin(key, EndReason::Lost);
        let transmitter = &mut self.transmitters[key];
        transmitter.origin = id.map(TrackOrigin::SplitFrom);
        transmitter.replace_bond(None);
        self.create_track(store, key)
    }

    /// Like `detach_transmitter`, for radar sources that have ended. Returns their track.
    pub fn release_ended_sources(
        &mut self,
        store: &mut Store,
        handle: Handle,
        keeps_id: bool,
    ) -> Option<Handle> {
        let key = store.tracks[handle].pin?.transmitter;
        store.tracks[handle].sources.first()?;
        if keeps_id {
            self.transmitters[key].replace_bond(None);
            return Some(store.split_radar_sources(handle));
        }
        self.release_transmitter(store, key);
        Some(handle)
    }

    /// Returns `None` unless exactly one transmitter sends `address`.
    pub fn find_transmitter(&self, address: TransponderId) -> Option<TransmitterKey> {
        self.keys.get(&address)?.as_array().map(|&[key]| key)
    }

    /// Notes that an officer has changed the radar sources of the track of `handle`.
    pub fn record_correction(&mut self, store: &Store, handle: Handle) {
        let Some(key) = store.tracks[handle].pin.map(|pin| pin.transmitter) else { return };
        let offset_m = self.measure_offset_m(store, key, handle);
        let transmitter = &mut self.transmitters[key];
        transmitter.is_bound_by_hand = true;
        // No comparison is made while the radar data is stale, and a trusted fix would replace that data.
        if let Some(offset_m) = offset_m.filter(|&offset_m| offset_m > MAX_AGREEING_OFFSET_M) {
            let (misfit_count, offset_m) = (MIN_MISFIT_COUNT, round_offset_m(offset_m));
            let bond = Bond::new(store.open_cycle.start_time());
            transmitter.replace_bond(Some(Bond { misfit_count, offset_m, ..bond }));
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
            self.forget_coexistence(key);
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

    /// Returns the distance between the predictions of `key` and of the radar data of `handle`.
    fn measure_offset_m(&self, store: &Store, key: TransmitterKey, handle: Handle) -> Option<f64> {
        let estimate = store.tracks[handle].data?.predict_to(store.open_cycle).estimate;
        let position = GeoPoint::from(self.predict_track(key, store.open_cycle).position);
        Some(store.projection.unproject(estimate.position_m)?.distance_m(position.to_ecef()))
    }
}

/// Returns whether a correction forbids the transmitter of `key` to take the sources of `track`.
pub fn is_binding_forbidden(store: &Store, key: TransmitterKey, track: Handle) -> bool {
    let own_track = store.tracks.find_pinned_track(key);
    (store.tracks[track].pin.is_some() && store.is_bonded(track))
        || own_track.is_some_and(|own| store.is_bonded(own) || store.are_distinct([own, track]))
}
