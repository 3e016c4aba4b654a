//! Asks a radar to bypass the heads with the tracks whose data does not arrive.
//!
//! Reports are acknowledged hop by hop, so a radar cannot tell that they expire on the way to a
//! dead head, or that its head has lost the sink. The label exchange passes no head, and tells it.

use trackmesh_types::{
    Cycle, LocalPlane, NodeId, RadarReport, Reporter, Scope, Source, TrackId, TrackKey, TrackNumber,
};

use super::{Registry, radars::RadarState, track::TrackData};
use crate::{
    PlaneTransform,
    prepare::{BiasVariance, is_usable},
    sync::SyncRequest,
};

/// One radar of a track is asked when this many cycles lack its data, although the radar has synced.
const FIRST_MISSED_COUNT: u64 = 2;
/// After this many, the next picture is the last in which the track is not too old. All of its
/// radars are then asked.
const LAST_MISSED_COUNT: u64 = 3;
/// Bounds the extra traffic when the cause is overload.
const MAX_DIRECT_TRACKS_PER_CYCLE: usize = 1000;

/// The tracks that radars were asked to report directly after one cycle.
#[derive(Debug, Default)]
pub struct DirectBudget {
    cycle: Cycle,
    track_count: usize,
}

impl Registry {
    /// Notes the sources of the stale tracks, so that a sync need not visit every binding.
    pub(super) fn index_stale_sources(&mut self) {
        self.radars.values_mut().for_each(|radar| radar.stale_numbers.clear());
        let active_radars =
            self.radars.values().filter(|radar| radar.is_active(self.open_cycle - 1));
        let unbound_count: usize = active_radars.map(RadarState::count_unbound).sum();
        self.awaited_radars.retain(|_, cycle| *cycle >= self.open_cycle);
        self.is_forming = unbound_count > MAX_DIRECT_TRACKS_PER_CYCLE;
        let tracks = self.index.overdue_ids.iter().filter_map(|id| self.tracks.get(id));
        for source in tracks.flat_map(|track| track.live_sources()) {
            if let Some(radar) = self.radars.get_mut(&source.radar) {
                radar.stale_numbers.push(source.number);
            }
        }
    }

    /// Returns the bound tracks that `radar` should report directly in the cycle after `request`,
    /// or `None` if it should report none, not even an unbound one.
    pub(super) fn request_direct_tracks(
        &mut self,
        radar: NodeId,
        request: &SyncRequest,
    ) -> Option<Vec<TrackNumber>> {
        let (state, cycle) = (self.radars.get(&radar)?, request.cycle);
        let is_feed_silent = request.sensor.is_some_and(|sensor| !sensor.health.feed_ok);
        // The labels of a burst are still under way when its last source has been bound.
        if self.is_forming || self.review.is_after_burst(cycle) || is_feed_silent {
            return None;
        }
        let overdue: Vec<_> = (state.stale_numbers.iter())
            .filter_map(|&number| {
                let id = state.bindings.get(&number)?.id;
                let track = &self.tracks[&id];
                let data_cycle = track.data.map_or(Cycle(0), |data| data.cycle);
                let missed_count = cycle.cycles_since(data_cycle.max(state.synced_since - 1));
                let is_asked = track.awaited_cycle > cycle;
                (missed_count >= if is_asked { LAST_MISSED_COUNT } else { FIRST_MISSED_COUNT })
                    .then_some((number, id, missed_count))
            })
            .collect();
        if self.direct_budget.cycle < cycle {
            self.direct_budget = DirectBudget { cycle, track_count: 0 };
        }
        let track_count = self.direct_budget.track_count + overdue.len() + state.count_unbound();
        if track_count > MAX_DIRECT_TRACKS_PER_CYCLE {
            return None;
        }
        self.direct_budget.track_count = track_count;
        if request.has_overdue_track && state.count_unbound() > 0 {
            self.awaited_radars.insert(radar, cycle + 1);
        }
        // A track that stays overdue, such as one that its feed no longer updates, delays no picture.
        for &(_, id, _) in overdue.iter().filter(|entry| entry.2 <= LAST_MISSED_COUNT) {
            self.await_track(id, cycle + 1);
        }
        Some(overdue.into_iter().map(|(number, ..)| number).collect())
    }

    pub(super) fn count_awaited_radars(&self) -> usize {
        self.awaited_radars.values().filter(|&&cycle| cycle == self.open_cycle).count()
    }

    /// Takes the last sample of an ended source of `label`, so that a restart can resume that ID in
    /// a partition that has no data of it.
    pub fn add_last_sample(&mut self, label: TrackId, report: &RadarReport) {
        let Some(track) = report.tracks.first().filter(|track| is_usable(track)) else { return };
        let TrackKey::Unlabelled(number) = track.key else { return };
        if self.scope == Scope::Global || self.aliases.contains_key(&label) {
            return;
        }
        let plane = self.get_or_create_plane(report.origin.into());
        let transform = PlaneTransform::new(&LocalPlane::new(report.origin.into()), &plane);
        let estimate = BiasVariance::new(report.bias.sigma).widen_track(track);
        let id = self.adopt_label(label, report.cycle);
        let Some(state) = self.tracks.get_mut(&id).filter(|state| state.data.is_none()) else {
            return;
        };
        state.add_data(TrackData::new(report.cycle, transform.transform_estimate(&estimate)));
        if state.sources.is_empty() {
            let Reporter { radar, boot, .. } = report.reporter;
            state.sources = [Source { radar, boot, number }].into();
            state.sources_ended = Some(report.cycle + 1);
        }
    }

    /// Makes the picture of `cycle` wait for the stale tracks of `radar`, which has just joined.
    pub(super) fn await_stale_tracks(&mut self, radar: NodeId, cycle: Cycle) {
        let Some(state) = self.radars.get(&radar) else { return };
        let bindings = state.stale_numbers.iter().filter_map(|number| state.bindings.get(number));
        let ids: Vec<_> = bindings.map(|binding| binding.id).collect();
        ids.into_iter().for_each(|id| self.await_track(id, cycle));
    }

    /// Makes the picture of `cycle` wait for the track `id`, although it is stale.
    pub(super) fn await_track(&mut self, id: TrackId, cycle: Cycle) {
        let Some(track) = self.tracks.get_mut(&id) else { return };
        track.awaited_cycle = cycle;
        let lacks_data = track.data.is_none_or(|data| data.cycle < cycle);
        if lacks_data && self.open_cycle == cycle {
            track.start_waiting(&mut self.progress);
        }
    }
}
