//! Tells which of the sources that a track lists still supply data.
//!
//! A source stays listed while it coasts, and while its radar is dead, cut off or without a feed. It
//! is then no evidence for the position of that track.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use trackmesh_types::{Cycle, LiveSource, NodeId, Picture, SILENT_AGE_CYCLES, Source};

use super::{log_prefix::is_logged_as_current, radar::RadarState, store::Store, track::TrackState};

fn is_radar_working(age_cycles: u32, feed_ok: bool) -> bool {
    feed_ok && age_cycles < SILENT_AGE_CYCLES
}

impl RadarState {
    /// Returns whether it is heard in `cycle`, and has a feed.
    pub fn is_working(&self, cycle: Cycle) -> bool {
        let feed_ok = self.sensor.is_some_and(|sensor| sensor.health.feed_ok);
        is_radar_working(self.compute_age_cycles(cycle), feed_ok)
    }
}

impl Store {
    /// Returns the radar of `source`, if that source supplies data.
    pub fn find_current_radar(&self, source: Source) -> Option<&RadarState> {
        self.radars.get(&source.radar).filter(|radar| {
            radar.is_working(self.open_cycle) && radar.log.is_current(source.number)
        })
    }

    /// Returns the radars other than `id` that supply data to `track`.
    pub fn list_other_radars<'a>(
        &'a self,
        track: &'a TrackState,
        id: NodeId,
    ) -> impl Iterator<Item = (NodeId, &'a RadarState)> {
        let sources = track.get_live_sources().iter().filter(move |source| source.radar != id);
        sources.filter_map(|&source| Some((source.radar, self.find_current_radar(source)?)))
    }

    /// Returns the last cycle in which a working radar has logged a source of `track` as current.
    pub fn find_observed_cycle(&self, track: &TrackState) -> Option<Cycle> {
        let radars = track.get_live_sources().iter().filter_map(|&it| self.find_current_radar(it));
        radars.map(RadarState::get_logged_cycle).max()
    }

    /// Returns whether a radar other than `id` supplies data to `track`.
    pub fn is_shared(&self, track: &TrackState, id: NodeId) -> bool {
        self.list_other_radars(track, id).next().is_some()
    }
}

/// The source logs of the working radars of a picture.
#[derive(Default)]
pub struct CurrentSources(FxHashMap<NodeId, Arc<[LiveSource]>>);

impl CurrentSources {
    pub fn from_picture(picture: &Picture) -> Self {
        let radars = picture.radars.iter().filter(|it| is_radar_working(it.age_cycles, it.feed_ok));
        let get_log = |id| picture.root_state.live_sources.get(&id).cloned().unwrap_or_default();
        Self(radars.map(|radar| (radar.id, get_log(radar.id))).collect())
    }

    pub fn contains(&self, source: Source) -> bool {
        self.0.get(&source.radar).is_some_and(|log| is_logged_as_current(log, source.number))
    }
}
