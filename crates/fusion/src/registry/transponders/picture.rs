//! Gives each pinned track of a picture its identity, and the position of its newest observation.

use std::sync::Arc;

use rayon::prelude::*;
use trackmesh_types::{
    Cycle, Description, Distress, Domain, GeoPoint, Identity, Picture, Track, TrackId, Transponder,
    TransponderId, TransponderStatus,
};

use super::{
    Transponders,
    association::{CHUNK_TRANSMITTER_COUNT, round_offset_m},
    comparer::compute_straight_cost,
    comparison::FixKind,
    evidence::MAX_CLEAR_COST,
    saved_state::{ShownTransmitter, save_identities},
    transmitter::Transmitter,
};
use crate::{
    estimate::split_vector,
    registry::{
        pin::{EchoPeriod, TransmitterKey},
        store::Store,
        track::{Handle, MAX_LATE_CYCLES},
    },
};

/// A ship at anchor stays within this distance of its fix, plus its length.
const MAX_SWING_M: f64 = 200.0;

/// A published track with a pin.
struct PinnedTrack {
    key: TransmitterKey,
    handle: Handle,
    /// The index of its radar data among the tracks of the picture, if it has any.
    index: Option<usize>,
    /// Without `index`, the track as its transmitter reports it.
    own_track: Option<Track>,
}

impl Transponders {
    /// Adds the transmitters to `picture`, which holds the tracks that have radar data.
    pub fn describe_tracks(&mut self, store: &mut Store, picture: &mut Picture) {
        self.statements.describe_tracks(store, &self.receivers, self.listening_cycle, picture);
        let shows_state = |&key: &TransmitterKey| {
            let (transmitter, handle) =
                (&self.transmitters[key], store.tracks.find_pinned_track(key));
            (transmitter.is_urgent() || matches!(transmitter.id, TransponderId::Icao(_)))
                && !transmitter.is_silent()
                && handle.is_some_and(|handle| store.tracks[handle].is_published)
        };
        picture.unlocated_beacons = self.unlocated.list_beacons(picture.cycle, |address| {
            self.keys.get(&address).is_some_and(|keys| keys.iter().any(shows_state))
        });
        self.follow_tracks(store);
        let find_pinned_track = |&key: &TransmitterKey| {
            let handle = store.tracks.find_pinned_track(key)?;
            let id = store.tracks[handle].id.filter(|_| store.tracks[handle].is_published)?;
            let index = picture.tracks.binary_search_by_key(&id, |track| track.id).ok();
            let own_track =
                index.is_none().then(|| self.transmitters[key].build_track(id, picture.cycle));
            Some(PinnedTrack { key, handle, index, own_track })
        };
        let keys: Vec<_> = self.transmitters.keys().collect();
        let keys = keys.par_iter().with_min_len(CHUNK_TRANSMITTER_COUNT);
        let pinned_tracks: Vec<_> = keys.filter_map(find_pinned_track).collect();
        let (mut own_tracks, mut shown_transmitters) = (Vec::new(), Vec::new());
        for PinnedTrack { key, handle, index, own_track } in pinned_tracks {
            let (cycle, transmitter) = (picture.cycle, &mut self.transmitters[key]);
            if let Some(index) = index {
                select_position(picture, index, transmitter, store, handle);
            } else {
                (transmitter.is_position_shown, transmitter.newer_track) = (true, None);
                let origin = store.tracks[handle].origin.take();
                own_tracks.extend(own_track.map(|track| Track { origin, ..track }));
            }
            let track = index.map(|index| &mut picture.tracks[index]).or(own_tracks.last_mut());
            shown_transmitters
                .extend(track.map(|t| self.describe_track(t, key, store, handle, cycle)));
        }
        if !own_tracks.is_empty() {
            own_tracks.sort_unstable_by_key(|track| track.id);
            picture.tracks.append(&mut own_tracks);
            picture.tracks.sort_by_key(|track| track.id);
        }
        save_identities(picture, shown_transmitters, &self.statements);
    }

    fn describe_track(
        &mut self,
        track: &mut Track,
        key: TransmitterKey,
        store: &Store,
        handle: Handle,
        cycle: Cycle,
    ) -> ShownTransmitter {
        let is_duplicate = self.has_duplicate(store, key);
        let transmitter = &mut self.transmitters[key];
        transmitter.owns_id |= transmitter.is_position_shown;
        if transmitter.is_position_shown {
            add_hints(track, transmitter.list_hints(store));
        }
        if transmitter.fix.domain == Domain::Air || track.domain == Domain::Unknown {
            track.domain = transmitter.fix.domain;
        }
        // These fields must end with the statement. A receiver repeats those that were transmitted.
        let stated = self.statements.find_description(track.id);
        if let Some(stated) = stated
            && std::mem::take(&mut transmitter.is_description_restored)
        {
            transmitter.description = transmitter.description.find_differing_fields(stated);
            transmitter.known_digests.clear();
        }
        let (status, offset_m) = compute_status(transmitter, track, store, handle, cycle);
        let is_bound = matches!(status, TransponderStatus::Confirmed | TransponderStatus::Probable);
        if is_bound && !track.is_stale() && transmitter.owns_id {
            let first_cycle = transmitter.echo_period.map_or(cycle, |period| period.first_cycle);
            transmitter.echo_period = Some(EchoPeriod { first_cycle, last_cycle: cycle });
        }
        let has_radar_squawk = status == TransponderStatus::Silent
            && stated.is_some_and(|stated| stated.fields.has_transponder_reply());
        let mut transponder = Transponder {
            id: transmitter.id,
            status,
            is_duplicate,
            offset_m,
            has_radar_squawk,
            is_on_ground: transmitter.fix.is_on_ground,
            is_altitude_geometric: transmitter.fix.is_altitude_geometric,
            distress: transmitter.fix.distress,
            other_address: transmitter.other_address,
        };
        let combined =
            self.statements.combine_descriptions(track, transmitter, self.listening_cycle);
        let transmitted = &transmitter.description;
        let shown = &combined.as_ref().unwrap_or(transmitted).fields;
        if shown.explains_emergency_flag() {
            transmitter.emergency_flag.squawk_cycle = Some(cycle);
        } else if transmitter.emergency_flag.is_explained() {
            transponder.distress.take_if(|distress| *distress == Distress::Active);
        }
        if transmitted.fields.explains_emergency_flag() && shown.squawk == transmitted.fields.squawk
        {
            transponder.distress = Some(Distress::Active);
        }
        let periods = transmitted.list_shown_periods(shown);
        track.identity = Some(build_identity(transmitter, transponder, shown));
        transmitter.has_hidden_field =
            combined.is_some() && periods != transmitted.list_shown_periods(&transmitted.fields);
        transmitter.identity = track.identity.clone();
        ShownTransmitter::new(transmitter, track.id, periods, store, cycle)
    }

    /// Returns whether another transmitter of the same address has a track, and is being heard.
    fn has_duplicate(&self, store: &Store, key: TransmitterKey) -> bool {
        self.keys[&self.transmitters[key].id].iter().any(|&other| {
            other != key
                && store.tracks.find_pinned_track(other).is_some()
                && !self.transmitters[other].is_silent()
        })
    }
}

/// Shows the fix of `transmitter` on the radar track with `index` while that has no data. A fix from
/// before the radars' last observation is shown only if it is still fresh, and that agrees with it.
fn select_position(
    picture: &mut Picture,
    index: usize,
    transmitter: &mut Transmitter,
    store: &Store,
    handle: Handle,
) {
    let radar_age_s = picture.find_observation_age_s(&picture.tracks[index]);
    let (cycle, track) = (picture.cycle, &mut picture.tracks[index]);
    let lag_s = transmitter.compute_age_s(cycle) - f64::from(radar_age_s);
    let is_outdated = track.is_stale()
        && (transmitter.radar_observation.is_some()
            || match transmitter.is_position_shown {
                true => lag_s >= transmitter.fix.compute_coasting_age_s(),
                false => {
                    lag_s > 0.0
                        && (transmitter.is_coasting(cycle)
                            || contradicts_fix(transmitter, store, handle))
                }
            });
    transmitter.newer_track = is_outdated
        .then(|| Box::new((Track { observation_age_s: radar_age_s, ..track.clone() }, cycle)));
    let max_age_cycles = if transmitter.is_position_shown { 0 } else { MAX_LATE_CYCLES };
    transmitter.is_position_shown =
        transmitter.is_trusted() && !is_outdated && u64::from(track.age_cycles) > max_age_cycles;
    if transmitter.is_position_shown {
        let (sources, origin) = (track.sources.clone(), track.origin);
        *track = Track { sources, origin, ..transmitter.build_track(track.id, cycle) };
        picture.control_state.last_observations.remove_record(track.id.0);
    }
}

/// Returns whether the last radar data of the track needs a manoeuvre since the fix.
fn contradicts_fix(transmitter: &Transmitter, store: &Store, handle: Handle) -> bool {
    compute_straight_cost(transmitter, store, handle).is_some_and(|cost| cost > MAX_CLEAR_COST)
}

/// Returns the status of `transmitter` on `track`, and its offset if it disagrees.
fn compute_status(
    transmitter: &Transmitter,
    track: &Track,
    store: &Store,
    handle: Handle,
    cycle: Cycle,
) -> (TransponderStatus, u32) {
    use TransponderStatus::*;
    let is_shown = transmitter.is_position_shown;
    if transmitter.is_silent() && (is_shown || !transmitter.has_contact()) {
        return (Silent, 0);
    }
    let Some(bond) = transmitter.evidence.bond.filter(|_| !is_shown) else {
        return (if transmitter.is_unseen() { Unseen } else { Unverified }, 0);
    };
    let departure_m = measure_departure_m(transmitter, track, cycle)
        .filter(|_| contradicts_fix(transmitter, store, handle));
    match departure_m {
        Some(distance_m) => (Disagrees, round_offset_m(distance_m)),
        None if bond.disagrees() => (Disagrees, bond.offset_m),
        None if transmitter.has_untested_resumption(&store.tracks[handle], cycle) => (Probable, 0),
        None if bond.is_confirmed && !bond.is_ambiguous => (Confirmed, 0),
        None => (Probable, 0),
    }
}

/// Returns the distance of the radar `track` from a rare fix, if that is beyond the swing of a ship.
fn measure_departure_m(transmitter: &Transmitter, track: &Track, cycle: Cycle) -> Option<f64> {
    let is_testable = transmitter.classify_fix(cycle) == FixKind::Rare;
    let speed_mps = split_vector(transmitter.fix.get_velocity_mps().filter(|_| is_testable)?).0;
    let [own, other] =
        [transmitter.fix.position, track.position].map(|p| GeoPoint::from(p).to_ecef());
    let reach_m = transmitter.get_length_m() + speed_mps * transmitter.compute_age_s(cycle);
    let margin_m = MAX_SWING_M.max(3.0 * f64::from(track.accuracy_m));
    Some(own.distance_m(other)).filter(|&distance_m| distance_m > reach_m + margin_m)
}

fn add_hints(track: &mut Track, ids: impl Iterator<Item = TrackId>) {
    let mut hints = track.possibly.to_vec();
    for id in ids {
        hints.extend((id != track.id && !hints.contains(&id)).then_some(id));
    }
    hints.truncate(Track::MAX_POSSIBLY_COUNT);
    track.possibly = hints.into();
}

/// Shares the identity of the last picture if it is unchanged, so encoders compare only its address.
fn build_identity(
    transmitter: &Transmitter,
    transponder: Transponder,
    description: &Description,
) -> Arc<Identity> {
    let transponder = Some(transponder);
    let is_current =
        |old: &Arc<Identity>| old.transponder == transponder && old.description == *description;
    (transmitter.identity.clone().filter(is_current))
        .unwrap_or_else(|| Identity { transponder, description: description.clone() }.into())
}
