//! The tracks and the radars together, and the operations that keep their bindings consistent.

use rustc_hash::FxHashMap;
use trackmesh_types::{Boot, Cycle, LogTime, NodeId, Scope, Source, SourceState, TrackId};

use super::{
    carried_tracks::CarriedTracks,
    constraints::Constraints,
    projection::Projection,
    radar::{Binding, RadarState, Tentative},
    track::{EndedSource, Handle, Input},
    tracks::TrackManager,
};
use crate::association::{element::Vacancy, group::MAX_BREAK_CYCLES, history::History};

/// An end that is reported later than this has left no time for a restart to be associated, so the
/// time to resume its track counts from the report.
const MAX_END_DELAY_CYCLES: u64 = 4;
/// A source that has been bound for longer has passed the test of its heads often enough to count.
const MIN_SETTLED_CYCLES: u64 = 8;
/// A new partition root has had a request of each of its radars after this many cycles.
const START_CYCLES: u64 = 3;

/// What a registry has processed since its start.
#[derive(Clone, Copy, Debug, Default)]
pub struct WorkCounts {
    /// The movable elements of all association problems, and all their elements.
    pub row_count: usize,
    pub element_count: usize,
    /// The rows of reports that were handled on one thread, and the sources that those have bound.
    pub serial_row_count: usize,
    pub bound_count: usize,
    /// The sources whose responsibility was assessed.
    pub assessed_count: usize,
    /// The tracks that a picture has listed without data of its cycle.
    pub stale_count: usize,
    /// The rows of restarts that a request has brought ahead of the heads.
    pub restart_count: usize,
}

/// What a root merge has time for, by the durations of its jobs.
#[derive(Clone, Copy, Debug)]
pub struct WorkLimits {
    /// Of `MERGE_SOURCE_COUNT`. It also scales the comparisons of tracks that are rarely duplicates.
    pub share: f64,
    /// The tentative sources that it requests in a cycle.
    pub max_test_count: usize,
    /// Many targets are still to be introduced, so it tests only those sources and a few suspects.
    pub postpones_tests: bool,
}

impl Default for WorkLimits {
    fn default() -> Self {
        Self { share: 1.0, max_test_count: usize::MAX, postpones_tests: false }
    }
}

#[derive(Debug)]
pub struct Store {
    pub scope: Scope,
    /// The earliest cycle that the next picture can have.
    pub open_cycle: Cycle,
    pub carried_tracks: CarriedTracks,
    /// Of the picture that the registry has started from.
    pub base_cycle: Cycle,
    pub has_partial_base: bool,
    /// The coordinates of all estimates.
    pub projection: Projection,
    /// `projection` has changed the coordinates of a track or a radar since the last survey.
    pub has_new_coordinates: bool,
    pub tracks: TrackManager,
    pub radars: FxHashMap<NodeId, RadarState>,
    pub constraints: Constraints,
    /// No source is ever confirmed, so each keeps its evidence.
    pub keeps_sources_tentative: bool,
    pub work_counts: WorkCounts,
    pub work_limits: WorkLimits,
    /// The tracks whose inputs have changed since they were fused.
    changed_tracks: Vec<Handle>,
}

impl Store {
    pub fn new(scope: Scope, open_cycle: Cycle, next_id: TrackId) -> Self {
        Self {
            scope,
            open_cycle,
            carried_tracks: CarriedTracks::default(),
            base_cycle: Cycle(0),
            has_partial_base: false,
            projection: Projection::default(),
            has_new_coordinates: false,
            tracks: TrackManager::new(scope, next_id),
            radars: FxHashMap::default(),
            constraints: Constraints::default(),
            keeps_sources_tentative: false,
            work_counts: WorkCounts::default(),
            work_limits: WorkLimits::default(),
            changed_tracks: Vec::new(),
        }
    }

    pub fn find_binding(&self, source: Source) -> Option<&Binding> {
        let radar = self.radars.get(&source.radar).filter(|radar| radar.boot == source.boot)?;
        radar.bindings.get(&source.number)
    }

    pub fn find_tentative(&mut self, source: Source) -> Option<&mut Tentative> {
        self.radars.get_mut(&source.radar)?.tentative.get_mut(&source.number)
    }

    /// Makes a bound source tentative, if it is not yet.
    pub fn reopen_source(&mut self, source: Source) {
        if self.find_binding(source).is_some() {
            self.get_radar_mut(source).tentative.entry(source.number).or_default();
        }
    }

    /// Like `reopen_source`, for a source that has fitted its track until now.
    pub fn reopen_confirmed(&mut self, source: Source) {
        let Some(&Binding { track, bound_cycle, .. }) = self.find_binding(source) else { return };
        let is_settled = bound_cycle + MIN_SETTLED_CYCLES < self.open_cycle;
        let history =
            if is_settled { History::create_confirmed(track) } else { History::default() };
        let tentative = self.get_radar_mut(source).tentative.entry(source.number);
        tentative.or_insert(Tentative { history, ..Tentative::default() });
    }

    pub fn confirm_source(&mut self, source: Source) {
        self.get_radar_mut(source).tentative.remove(&source.number);
    }

    /// Points the bindings of `sources`, which their old track no longer lists, to `track`.
    pub fn rebind_sources(&mut self, track: Handle, sources: &[Source]) {
        let (label, cycle) = (self.tracks[track].id, self.open_cycle);
        tracing::trace!(%cycle, scope = %self.scope, ?sources, ?track, ?label, "rebinding");
        for &source in sources {
            self.get_radar_mut(source).bindings.update_binding(source.number, |binding| {
                (binding.track, binding.bound_cycle, binding.changed) = (track, cycle, cycle);
                binding.is_relabelled = binding.label.is_some();
                binding.label = label.or(binding.label);
            });
        }
        self.tracks[track].add_sources(sources);
        self.record_label_change(track, sources);
    }

    /// Gives the sources of `track` its ID as their label.
    pub fn label_sources(&mut self, track: Handle, id: TrackId) {
        let cycle = self.open_cycle;
        for source in self.tracks[track].get_live_sources() {
            let Some(radar) = self.radars.get_mut(&source.radar) else { continue };
            radar.bindings.update_binding(source.number, |binding| {
                if binding.label != Some(id) {
                    (binding.label, binding.changed) = (Some(id), cycle);
                }
            });
        }
        self.record_label_change(track, &self.tracks[track].sources.clone());
    }

    fn record_label_change(&mut self, track: Handle, sources: &[Source]) {
        let is_older = |&source: &Source| {
            self.find_binding(source).is_some_and(|binding| binding.first_cycle < self.open_cycle)
        };
        if sources.iter().any(is_older) {
            self.tracks[track].label_cycle = self.open_cycle;
        }
    }

    /// Removes the binding of `source`, and returns its track, which still lists the source.
    pub fn remove_binding(&mut self, source: Source) -> Option<Handle> {
        let radar = self.radars.get_mut(&source.radar).filter(|radar| radar.boot == source.boot)?;
        radar.tentative.remove(&source.number);
        radar.uncounted_numbers.remove(&source.number);
        radar.bindings.remove(source.number).map(|binding| binding.track)
    }

    /// Ends `source`, which the list of `end_cycle` lacked, as the root has learned in `cycle`.
    pub fn end_source(&mut self, source: Source, end_cycle: Cycle, cycle: Cycle) {
        self.add_end(EndedSource { source, end_cycle, is_reusable: true }, cycle);
    }

    /// Like `end_source`, ahead of the source log. The first list without `source` was no later than
    /// `end`, and `source` is known to have been alive only until the last request of its radar.
    pub fn end_reported_source(&mut self, source: Source, end: LogTime, cycle: Cycle) {
        let (Some(radar), end_cycle) = (self.radars.get_mut(&source.radar), end.cycle) else {
            return;
        };
        radar.discount_ended_source(source.number, end);
        let (logged_cycle, omitted_cycle) = (radar.log.newest_time.cycle, radar.omitted_cycle);
        let Some(&Binding { track, first_cycle, .. }) = self.find_binding(source) else { return };
        let alive_cycle = logged_cycle.min(end_cycle - 1).max(first_cycle);
        self.end_source(source, end_cycle, cycle);
        // `source` can have ended, and its track restarted, at any time in a gap of the requests.
        if alive_cycle.max(omitted_cycle) + MAX_END_DELAY_CYCLES < end_cycle {
            let mut vacancies = self.tracks[track].vacancies.iter_mut();
            if let Some(vacancy) = vacancies.find(|vacancy| vacancy.radar == source.radar) {
                vacancy.earliest_end_cycle = alive_cycle + 1;
            }
        }
    }

    fn add_end(&mut self, ended: EndedSource, cycle: Cycle) {
        let EndedSource { source, end_cycle, .. } = ended;
        let first_cycle = self.find_binding(source).map_or(end_cycle, Binding::get_earliest_cycle);
        let Some(handle) = self.remove_binding(source) else { return };
        tracing::trace!(%cycle, scope = %self.scope, ?source, ?handle, %end_cycle, "ending");
        let data = self.tracks[handle].data;
        self.get_radar_mut(source).alignment.keep_earlier_track(data);
        self.remove_outside_sources(handle, source);
        // A congested route delays an end as much as the restart, whose row the request carries.
        let is_congested = ended.is_reusable && self.radars[&source.radar].is_saturated();
        let late_cycle = if is_congested { cycle - MAX_END_DELAY_CYCLES } else { cycle };
        let track = &mut self.tracks[handle];
        if !ended.is_reusable {
            track.keep_data_before_reboot(cycle);
        }
        let is_late = end_cycle + MAX_END_DELAY_CYCLES < cycle;
        // With a more recent source, the track has to stand even if the number of `source` is in use.
        let may_be_reused = |ended: &EndedSource| {
            ended.is_reusable && ended.end_cycle + MAX_END_DELAY_CYCLES <= cycle
        };
        if track.end_cycle + MAX_END_DELAY_CYCLES < cycle {
            track.forget_ended_sources(|_| true);
        } else if is_late {
            track.forget_ended_sources(may_be_reused);
        }
        track.end_cycle =
            track.end_cycle.max(if is_late { late_cycle } else { end_cycle.min(cycle) });
        track.end_source(ended);
        let radar = source.radar;
        track.vacancies.retain(|v| v.radar != radar && v.end_cycle + MAX_BREAK_CYCLES > cycle);
        track.vacancies.push(Vacancy {
            radar,
            first_cycle,
            end_cycle,
            earliest_end_cycle: end_cycle,
            is_reboot: !ended.is_reusable,
        });
        if track.has_ended {
            for vacancy in &track.vacancies {
                self.radars.entry(vacancy.radar).and_modify(|it| it.ended_track_cycle = cycle);
            }
            self.tracks.set_awaited(handle, false);
        } else if is_late {
            track.forget_ended_sources(may_be_reused);
        }
    }

    /// Returns whether the radar of `source` is known only from the picture that a partition has
    /// started from. It may have ended the source since, and reused its number.
    pub fn is_outside(&self, source: Source) -> bool {
        self.radars.get(&source.radar).is_none_or(|radar| radar.is_inherited)
    }

    /// Returns whether this is a partition root that may not have had a request of each radar yet.
    pub fn is_starting(&self) -> bool {
        matches!(self.scope, Scope::Partial { since, .. } if self.open_cycle <= since + START_CYCLES)
    }

    /// Lets a published track end with `ended`, if that is its last source inside the partition.
    fn remove_outside_sources(&mut self, handle: Handle, ended: Source) {
        let track = &self.tracks[handle];
        let others = track.sources.iter().copied().filter(|&source| source != ended);
        if self.scope != Scope::Global
            && track.is_published
            && !self.is_starting()
            && others.clone().all(|source| self.is_outside(source))
        {
            for source in others.collect::<Vec<_>>() {
                self.remove_binding(source);
                self.tracks[handle].remove_sources(&[source]);
            }
        }
    }

    /// Notes that `boot` of `radar` ran in `cycle`. Returns `None` if another boot has replaced it.
    pub fn observe_boot(
        &mut self,
        radar: NodeId,
        boot: Boot,
        cycle: Cycle,
    ) -> Option<&mut RadarState> {
        let state = self.radars.entry(radar).or_insert_with(|| RadarState::new(boot, cycle));
        if state.boot != boot {
            if (cycle, boot) < (state.heard_cycle, state.boot) {
                return None;
            }
            let to_source = |&number| Source { radar, boot: state.boot, number };
            let sources: Vec<_> = state.bindings.keys().map(to_source).collect();
            // The old boot may have reported once more after it was last heard.
            let end_cycle = cycle.min(state.heard_cycle + 1) + 1;
            for source in sources {
                let ended = EndedSource { source, end_cycle, is_reusable: false };
                self.add_end(ended, cycle);
            }
            let state = self.radars.get_mut(&radar)?;
            (state.boot, state.sync_sequence, state.synced_since) = (boot, 0, cycle);
            (state.first_binding_cycle, state.previous_logged_cycle) =
                (None, state.get_logged_cycle());
            (state.log, state.tracker_restart) = Default::default();
            state.alignment.record_boot(boot);
            state.sensor.iter_mut().for_each(|sensor| sensor.is_starting = true);
        }
        let state = self.radars.get_mut(&radar)?;
        state.heard_cycle = state.heard_cycle.max(cycle);
        Some(state)
    }

    /// Adds data of `cycle` to `track`. Call `fuse_changed_tracks` before the data is read.
    pub fn add_input(&mut self, track: Handle, cycle: Cycle, input: Input) {
        if input.source.is_some_and(|source| self.is_undated(source, cycle)) {
            // `cycle` is only the latest possible one, so any data with a known time is better.
            if self.tracks[track].data.is_some() {
                return;
            }
            self.tracks[track].undated_cycle = Some(cycle);
        }
        let Some(state) = self.tracks.states.get_mut(track) else { return };
        if state.add_input(cycle, input) {
            let is_awaited = state.is_awaited_after(cycle, self.open_cycle);
            self.changed_tracks.push(track);
            self.tracks.set_awaited(track, is_awaited);
        }
    }

    /// Returns whether `cycle` is only an upper bound on the time of the data of `source`.
    pub fn is_undated(&self, source: Source, cycle: Cycle) -> bool {
        let radar = self.radars.get(&source.radar).filter(|_| cycle < self.open_cycle);
        let live = radar.and_then(|radar| radar.log.find_source(source.number));
        live.is_some_and(|live| live.state == SourceState::Undated)
    }

    /// Makes the picture of `cycle` wait for `track`, although it is stale.
    pub fn await_track(&mut self, track: Handle, cycle: Cycle) {
        self.tracks[track].awaited_cycle = cycle;
        if self.open_cycle == cycle && self.tracks[track].data.is_none_or(|data| data.cycle < cycle)
        {
            self.tracks.set_awaited(track, true);
        }
    }

    pub fn mark_changed(&mut self, track: Handle) {
        self.tracks[track].geodetic = None;
        self.changed_tracks.push(track);
    }

    /// Fuses the tracks with new inputs, and makes the sources that do not fit tentative.
    pub fn fuse_changed_tracks(&mut self) {
        let changed_tracks = self.changed_tracks.iter().map(|&handle| (handle, &()));
        let misfits =
            self.tracks.states.update_tracks(changed_tracks, self.open_cycle, |_, track, _| {
                let misfits = track.geodetic.is_none().then(|| track.fuse_inputs(&self.projection));
                misfits.filter(|sources| !sources.is_empty())
            });
        self.changed_tracks.clear();
        misfits.into_iter().flatten().for_each(|source| self.reopen_confirmed(source));
    }

    /// Asserts that the tracks and the radars agree on every binding.
    pub fn assert_invariants(&self) {
        let mut live_count = 0;
        for (handle, track) in &self.tracks.states {
            assert!(track.sources.windows(2).all(|pair| pair[0].radar < pair[1].radar));
            let has_radar_data = track.data.is_some() && !track.sources.is_empty();
            assert!(!track.is_published || has_radar_data || track.pin.is_some());
            let pinned = track.pin.map(|pin| self.tracks.find_pinned_track(pin.transmitter));
            assert!(pinned.is_none_or(|pinned| pinned == Some(handle)));
            assert!(track.id.is_none_or(|id| self.tracks.resolve_label(id) == Some(handle)));
            for &source in track.get_live_sources() {
                let binding = self.find_binding(source);
                assert_eq!(binding.map(|binding| binding.track), Some(handle), "{source:?}");
                assert!(!track.is_published || binding.and_then(|b| b.label) == track.id);
                live_count += 1;
            }
        }
        assert_eq!(
            live_count,
            self.radars.values().map(|radar| radar.bindings.len()).sum::<usize>()
        );
        for radar in self.radars.values() {
            radar.bindings.assert_invariants();
            let mut numbers = radar.tentative.keys().chain(&radar.uncounted_numbers);
            assert!(numbers.all(|number| radar.bindings.contains_key(number)));
        }
        let awaited_count =
            self.tracks.states.keys().filter(|&h| self.tracks.is_awaited(h)).count();
        assert_eq!(awaited_count, self.tracks.count_awaited());
    }

    pub(super) fn get_radar_mut(&mut self, source: Source) -> &mut RadarState {
        let cycle = self.open_cycle;
        self.radars.entry(source.radar).or_insert_with(|| RadarState::new(source.boot, cycle))
    }
}
