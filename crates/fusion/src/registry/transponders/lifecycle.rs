//! Creates, publishes and ends the tracks of transmitters, through the registry's track manager.

use trackmesh_types::{Cycle, EndReason, Scope, TrackId};

use super::{
    LastFixTimes, Transponders,
    comparer::predict_for_comparison,
    evidence::{Bond, MIN_MISFIT_COUNT},
    transmitter::Transmitter,
};
use crate::{
    association::choice::MAX_DOUBT_CYCLES,
    registry::{
        carried_tracks::CarriedTracks,
        pin::{EchoPeriod, TransmitterKey},
        store::Store,
        track::{Handle, MAX_LATE_CYCLES, TrackData},
    },
};

/// A position that another transmitter of its address cannot have reached may be a wild one. It
/// gets a track of its own after this many fixes.
const MIN_DUPLICATE_FIX_COUNT: u32 = 3;

impl Transponders {
    /// Reconciles each transmitter with what the association of radar sources has done to its track.
    pub(super) fn follow_tracks(&mut self, store: &mut Store) {
        for (key, transmitter) in &mut self.transmitters {
            let track = store.tracks.find_pinned_track(key).map(|handle| &store.tracks[handle]);
            let has_sources = track.is_some_and(|track| !track.sources.is_empty());
            if has_sources != transmitter.evidence.bond.is_some() {
                if track.is_some() {
                    transmitter.adopt_newer_track();
                }
                // Such sources have come by their labels, so another root merge has tested them.
                let bond =
                    Bond { is_established: true, ..Bond::new(store.open_cycle.start_time()) };
                transmitter.replace_bond(has_sources.then_some(bond));
            }
            transmitter.owns_id = track.is_some() && (transmitter.owns_id || !has_sources);
            update_pin(store, key, transmitter, self.stale_limit_cycles);
        }
    }

    /// Publishes the track of each transmitter that no radar holds, and ends those past the stale limit.
    pub(super) fn publish_and_expire_tracks(&mut self, store: &mut Store) {
        for key in self.transmitters.keys().collect::<Vec<_>>() {
            let (transmitter, handle) =
                (&self.transmitters[key], store.tracks.find_pinned_track(key));
            let track = handle.map(|handle| &store.tracks[handle]);
            let has_sources = track.is_some_and(|track| !track.sources.is_empty());
            if track.is_some_and(|track| track.is_published) {
                // An upload of labels can have bound sources that send no data.
                let has_radar_data = has_sources && track.is_some_and(|track| track.data.is_some());
                if !has_radar_data && transmitter.has_expired(self.stale_limit_cycles) {
                    let Transmitter { id, time, heard_time, .. } = *transmitter;
                    self.last_fix_times.insert(id, LastFixTimes { time, heard_time });
                    handle.into_iter().for_each(|handle| store.release_radar_sources(handle));
                    self.remove_transmitter(store, key);
                }
            } else if !has_sources && transmitter.is_silent() {
                self.remove_transmitter(store, key);
            } else if self.is_publishable(store, key)
                && !handle.is_some_and(|h| awaits_radar(store, h))
            {
                let handle = handle.unwrap_or_else(|| self.create_track(store, key));
                store.release_radar_sources(handle);
                store.tracks.publish_track(handle);
                self.transmitters[key].replace_bond(None);
            }
        }
    }

    /// Returns the tracks that had an echo, and show a current fix in the picture of `cycle`.
    pub(super) fn list_carried_tracks(&self, store: &Store, cycle: Cycle) -> CarriedTracks {
        let mut tracks = CarriedTracks::default();
        let carried = self.transmitters.values().filter(|it| it.is_expected_on_radar(cycle));
        for (data, echo_period) in carried.filter_map(|it| predict_echo(it, store, cycle)) {
            tracks.insert_track(data, echo_period);
        }
        tracks
    }

    pub(super) fn create_track(&mut self, store: &mut Store, key: TransmitterKey) -> Handle {
        let transmitter = &mut self.transmitters[key];
        let handle = store.tracks.create_track(store.open_cycle, transmitter.origin.take());
        store.tracks.pin_track(handle, key);
        transmitter.owns_id = true;
        handle
    }

    /// Returns whether a transmitter without radar sources has waited long enough for its track.
    fn is_publishable(&self, store: &Store, key: TransmitterKey) -> bool {
        let (transmitter, cycle) = (&self.transmitters[key], store.open_cycle);
        let is_better_known = |&other: &TransmitterKey| {
            other != key
                && (store.tracks.find_pinned_track(other).is_some()
                    || self.transmitters[other].fix_count > transmitter.fix_count)
        };
        let may_be_wild = transmitter.fix_count < MIN_DUPLICATE_FIX_COUNT
            && self.keys[&transmitter.id].iter().any(is_better_known);
        let doubt_cycles = transmitter.list_hints(store).next().map_or(0, |_| MAX_DOUBT_CYCLES);
        let is_examined =
            transmitter.evidence.first_cycle.is_some_and(|first| first + doubt_cycles < cycle);
        // A receiver repeats its last fixes to a new root merge, also those of targets that have left.
        let is_heard = !transmitter.is_fix_overdue(cycle);
        transmitter.fix_count > 0
            && !may_be_wild
            && (!transmitter.awaits_trail || transmitter.is_urgent())
            && (transmitter.id.is_distress_beacon() || (is_examined && is_heard))
    }

    /// Follows the IDs that receivers have brought from other root merges. As for radar sources, a
    /// partition keeps the oldest ID, and the global scope replaces that of a partition.
    pub(super) fn adopt_label(&mut self, store: &mut Store, key: TransmitterKey, label: TrackId) {
        let own_track = store.tracks.find_pinned_track(key);
        let own = own_track.map(|handle| &store.tracks[handle]);
        let is_from_base = own.is_some_and(|own| {
            // The base can still list the sources of a track that has expired since.
            let has_expired = own.id.is_some_and(|id| id.is_older_than(label))
                && own.get_live_sources().iter().all(|&source| store.is_outside(source));
            !own.is_published && (own.sources.is_empty() || has_expired)
        });
        let is_adopted = match store.scope {
            Scope::Global => label.is_partial() && own.is_none(),
            Scope::Partial { .. } => {
                (is_from_base && !label.is_partial())
                    || own.and_then(|own| own.id).is_none_or(|id| label.is_older_than(id))
            }
        };
        if !is_adopted {
            return;
        }
        let track = store.tracks.adopt_label(label, store.open_cycle);
        if store.tracks[track].pin.is_some() {
            return;
        }
        match own_track.filter(|_| !is_from_base) {
            Some(own_track) if store.have_disjoint_radars(own_track, track) => {
                store.merge_pinned_track([own_track, track]);
            }
            Some(_) => {}
            None => {
                store.release_pin(key, EndReason::Lost);
                store.tracks.pin_track(track, key);
                self.transmitters[key].owns_id = store.scope != Scope::Global;
            }
        }
    }

    /// A transmitter that has stopped when another of its address began is that one, after a jump
    /// of its position. Two that have been heard together stay separate.
    pub(super) fn follow_jumps(&mut self, store: &mut Store, cycle: Cycle) {
        let mut jumps = Vec::new();
        for keys in self.keys.values().filter(|keys| keys.len() > 1) {
            let list_transmitters = || keys.iter().map(|&key| (key, &self.transmitters[key]));
            let has_stopped = |&(key, old): &(TransmitterKey, &Transmitter)| match old.has_echo() {
                true => old.fix_count == 0 || old.is_coasting(cycle),
                false => old.is_silent() && store.tracks.find_pinned_track(key).is_some(),
            };
            let stopped = list_transmitters().filter(has_stopped);
            let Some((old_key, old)) = stopped.max_by_key(|(_, old)| old.time) else { continue };
            // An inoperative transmitter is dated before its own `first_time`.
            let is_successor = |&(new_key, new): &(TransmitterKey, &Transmitter)| {
                new_key != old_key
                    && new.first_time > old.time
                    && new.fix_count > 1
                    && !(new.evidence.bond.is_some() && old.evidence.bond.is_some())
            };
            jumps.extend(list_transmitters().find(is_successor).map(|new| (old_key, new.0)));
        }
        for (old_key, new_key) in jumps {
            // An aircraft with two addresses can be in two of the jumps.
            let Some(old) = self.transmitters.get(old_key) else { continue };
            if !old.has_echo() {
                self.merge_transmitters(store, new_key, old_key);
            } else if let Some(new) = self.merge_transmitters(store, old_key, new_key) {
                let old = &mut self.transmitters[old_key];
                old.take_fix_from(&new);
                old.has_jumped = true;
                old.evidence.bond.iter_mut().for_each(|bond| bond.misfit_count = MIN_MISFIT_COUNT);
            }
        }
    }

    /// Removes and returns the transmitter of `other_key`, whose target is that of `key`. Their
    /// tracks merge under the older ID.
    pub(super) fn merge_transmitters(
        &mut self,
        store: &mut Store,
        key: TransmitterKey,
        other_key: TransmitterKey,
    ) -> Option<Transmitter> {
        let [own, other] = [key, other_key].map(|key| store.tracks.find_pinned_track(key));
        if key == other_key
            || !self.transmitters.contains_key(key)
            || own.zip(other).is_some_and(|(own, other)| !store.have_disjoint_radars(own, other))
        {
            return None;
        }
        match (own, store.tracks.unpin_track(other_key)) {
            (Some(own), Some(other)) => _ = store.merge_pinned_track([own, other]),
            (None, Some(other)) => store.tracks.pin_track(other, key),
            (_, None) => {}
        }
        let other = self.remove_transmitter(store, other_key)?;
        let transmitter = &mut self.transmitters[key];
        transmitter.owns_id |= other.owns_id;
        transmitter.description.merge_from(&other.description);
        Some(other)
    }
}

/// Returns where the echo of `transmitter` would be in `cycle`, if it has had one.
pub fn predict_echo(
    transmitter: &Transmitter,
    store: &Store,
    cycle: Cycle,
) -> Option<(TrackData, EchoPeriod)> {
    let echo_period = transmitter.echo_period?;
    Some((
        TrackData { cycle, fused: predict_for_comparison(transmitter, store, cycle)? },
        echo_period,
    ))
}

/// Tells the association of radar sources what it needs to know of `transmitter`.
pub fn update_pin(
    store: &mut Store,
    key: TransmitterKey,
    transmitter: &Transmitter,
    stale_limit_cycles: u64,
) {
    let Some(handle) = store.tracks.find_pinned_track(key) else { return };
    let Some(pin) = &mut store.tracks[handle].pin else { return };
    pin.continues_track = !transmitter.disagrees() && !transmitter.has_expired(stale_limit_cycles);
    let is_own_fix = transmitter.radar_observation.is_none() && !transmitter.has_jumped;
    pin.fix_cycle = (is_own_fix && transmitter.is_trusted()).then(|| transmitter.time.to_cycle());
    let is_vetoing =
        transmitter.evidence.bond.is_some_and(|bond| bond.misfit_count == 0 && !bond.is_contested);
    pin.echo_period = transmitter.echo_period.filter(|_| !transmitter.disagrees());
    pin.veto_address = is_vetoing.then_some(transmitter.id);
}

/// Returns whether a radar may still supply the unpublished track of `handle`. A partition does not
/// wait for the radars outside it.
fn awaits_radar(store: &Store, handle: Handle) -> bool {
    let (track, cycle) = (&store.tracks[handle], store.open_cycle);
    let mut sources = track.get_live_sources().iter();
    (store.is_starting() && !track.sources.is_empty())
        || sources.any(|&it| store.find_current_radar(it).is_some() && !store.is_outside(it))
        || (!track.inputs.is_empty()
            && track.data.is_some_and(|d| d.cycle + MAX_LATE_CYCLES >= cycle))
}
