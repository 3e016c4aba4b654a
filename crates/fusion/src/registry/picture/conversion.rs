//! Converts the state of a published track to the track of a picture.

use std::sync::Arc;

use trackmesh_types::{Scope, Source, Track, TrackId};

use super::drafts::{ALTITUDE_HOLD_CYCLES, create_track};
use crate::registry::{
    possibly::list_possibly,
    radar::RadarState,
    restart_window::MIN_RESTART_CYCLES,
    store::Store,
    track::{GeodeticState, TrackState},
};

pub fn convert_track(store: &Store, id: TrackId, track: &TrackState) -> Option<Track> {
    let (data, cycle) = (track.data.as_ref()?, store.open_cycle);
    let converted = track.geodetic.filter(|_| data.cycle == cycle);
    let geodetic = converted
        .or_else(|| GeodeticState::compute(&store.projection, &data.predict_to(cycle).estimate))?;
    let (altitude_m, sources) = (find_altitude_m(store, track), list_sources(store, track));
    Some(Track {
        possibly: list_possibly(&store.tracks, track, cycle),
        ..create_track((id, track), (data, geodetic), altitude_m, sources, cycle)
    })
}

/// Returns the newest measured altitude, for as long as a working radar of `track` can still hold it.
fn find_altitude_m(store: &Store, track: &TrackState) -> Option<f64> {
    let (altitude, data) = (track.find_altitude()?, track.data?);
    let oldest_cycle = altitude.cycle + ALTITUDE_HOLD_CYCLES;
    let can_hold = |radar: &RadarState| {
        let max_age_s = radar.sensor.map_or(0, |sensor| sensor.max_observation_age_s);
        radar.is_working(store.open_cycle) && radar.sync_cycle <= oldest_cycle + max_age_s.into()
    };
    let mut radars = track.sources.iter().filter_map(|source| store.radars.get(&source.radar));
    (data.cycle <= oldest_cycle || radars.any(can_hold)).then_some(altitude.metres)
}

/// Returns whether the number of the ended `source` names another track. A radar that returns binds a
/// reused number before the report that may resume the old track, so that takes `MIN_RESTART_CYCLES`.
pub fn is_reported_again(store: &Store, source: Source) -> bool {
    store.find_binding(source).is_some_and(|binding| {
        let radar = &store.radars[&source.radar];
        store.tracks[binding.track].data.is_some()
            && radar.is_active(store.open_cycle)
            && radar.synced_since + MIN_RESTART_CYCLES <= store.open_cycle
    })
}

/// Returns the sources of an ended track whose radars have not given their numbers to others, or else
/// those whose radars have only just stated that.
fn list_unused_names(store: &Store, track: &TrackState) -> Arc<[Source]> {
    let sources = track.sources.iter().copied();
    let unused: Arc<[_]> = sources.clone().filter(|&s| store.find_binding(s).is_none()).collect();
    if unused.is_empty() {
        sources.filter(|&s| !is_reported_again(store, s)).collect()
    } else {
        unused
    }
}

/// A partition cannot know whether a radar outside it has ended a source, so it lists such sources
/// only for a track that has no other.
fn list_sources(store: &Store, track: &TrackState) -> Arc<[Source]> {
    let sources: Arc<[Source]> = match store.scope {
        _ if track.has_ended => list_unused_names(store, track),
        Scope::Partial { .. } => {
            track.sources.iter().copied().filter(|&source| !store.is_outside(source)).collect()
        }
        Scope::Global => return track.sources.clone(),
    };
    if sources.is_empty() { track.sources.clone() } else { sources }
}
