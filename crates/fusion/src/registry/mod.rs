//! The root merge: the single authority that binds sources to track IDs and builds the picture.
//!
//! The root leader and a partition root run the same code. Estimates are taken in as they arrive.
//! New sources are associated by the close of a cycle, and all tentative ones after its picture.

mod alignment;
mod alignment_search;
pub(crate) mod alignment_state;
mod backlog;
mod bias_reply;
mod binding;
mod binding_table;
mod carried_tracks;
mod claims;
mod common_bias;
mod constraint_queries;
mod constraints;
mod corrections;
mod current_sources;
mod decisions;
mod departures;
mod detections;
mod early;
mod ended_state;
mod exchange;
mod expiry;
mod flood;
pub(crate) mod frame_errors;
mod heading_steps;
mod hints;
mod identity;
mod ingest;
mod jumps;
mod log_prefix;
mod overdue;
mod pair_errors;
mod passes;
mod picture;
mod pin;
mod pinned_tracks;
mod pool;
mod possibly;
mod prefetch;
mod problem;
mod projection;
mod projection_updates;
mod radar;
mod radar_updates;
mod range_bias;
mod regions;
mod repairs;
mod requests;
mod responsibility;
mod restart_window;
mod restore;
mod resumption;
mod retests;
mod rows;
mod saved_state;
mod shared_sites;
mod store;
mod survey;
mod suspected_duplicates;
mod track;
mod track_corrections;
mod track_table;
mod tracker_restart;
mod tracks;
mod transponders;
mod uncorrected_bias;
mod witnesses;
mod workload;

use std::sync::Arc;

use trackmesh_types::{
    Absence, BiasEstimate, ClusterReport, Cycle, Duty, Ecef, GeoPoint, LoadLevel, NetworkTotals,
    NodeId, Picture, RadarStatus, Scope, Source, Table, TrackCorrection, TrackId, TransponderLoss,
};

pub use self::{
    backlog::{Backlog, MERGE_SOURCE_COUNT, PRIMARY_SOURCE_COUNT, get_primary_count},
    radar_updates::MIN_PARALLEL_REQUEST_COUNT,
    restart_window::RESTART_WINDOW_CYCLES,
    rows::{has_new_sources, is_bulk},
    saved_state::{find_birth_cycle, find_synced_cycle},
    store::WorkLimits,
    tracks::Progress,
};
use self::{
    early::EarlyPasses,
    expiry::ExpiryClock,
    overdue::{MAX_DIRECT_TRACKS_PER_CYCLE, OverdueTracks},
    passes::{associate_early, associate_tracks},
    pool::{join_steps, run_in_pool, run_with_polling},
    radar::RadarState,
    responsibility::Responsibility,
    retests::Retests,
    store::Store,
    survey::Survey,
    track_corrections::TrackCorrections,
    transponders::Transponders,
};
use crate::{BiasSolver, ReportingState, TransponderReply, TransponderReport};

/// The tentative sources that the radios carry in a cycle, for each bit/s of their rate.
const TENTATIVE_SOURCES_PER_BIT_S: f64 = 0.002;
/// A smaller part of the network, such as a few jammed radars, does not limit the rest.
const BUSIEST_RADAR_SHARE: f64 = 0.1;

#[derive(Debug)]
pub struct Registry {
    store: Store,
    survey: Survey,
    early_passes: EarlyPasses,
    overdue: OverdueTracks,
    responsibility: Responsibility,
    transponders: Transponders,
    track_corrections: TrackCorrections,
    expiry_clock: ExpiryClock,
    max_tentative_count: usize,
    root_position: Option<Ecef>,
    /// The last picture after which the tentative sources were requested.
    requested_cycle: Cycle,
    last_picture_cycle: Option<Cycle>,
    expected_count: usize,
    /// Since the last picture.
    new_source_count: usize,
    /// The first this many unpublished tracks are those that the last picture has left out.
    held_count: usize,
    /// The mean number of sources of a track in the last picture.
    sources_per_track: usize,
    /// The last cycle with a backlog of sources or of reports, in which late data is no sign of a fault.
    forming_cycle: Cycle,
}

impl Registry {
    /// Starts a registry of `scope`, from the tracks and the root state of `saved` if there is one.
    pub fn new(scope: Scope, saved: Option<&Picture>, stale_limit_cycles: u64) -> Self {
        let saved = saved.map(frame_errors::remove_frame_errors);
        let saved = saved.as_deref();
        let (last_picture_cycle, next_id) = match (scope, saved) {
            (Scope::Partial { root, since }, _) => (None, TrackId::first_partial(root, since)),
            (Scope::Global, Some(picture)) => (Some(picture.cycle), picture.next_track_id),
            (Scope::Global, None) => (None, TrackId(1)),
        };
        let open_cycle = saved.map_or(Cycle(0), |picture| picture.cycle + 1);
        let mut store = Store::new(scope, open_cycle, next_id);
        let mut survey = Survey::default();
        if let Some(picture) = saved {
            restore::restore_picture(&mut store, picture);
            alignment::restore_alignments(&mut store, picture);
            survey.retests = Retests::restore(&mut store, picture);
        }
        let transponders = Transponders::new(&mut store, saved, stale_limit_cycles);
        let mut registry = Self {
            expected_count: store.tracks.count_awaited(),
            store,
            survey,
            early_passes: EarlyPasses::default(),
            overdue: OverdueTracks::default(),
            responsibility: Responsibility::default(),
            transponders,
            track_corrections: TrackCorrections::default(),
            expiry_clock: ExpiryClock::new(stale_limit_cycles),
            max_tentative_count: usize::MAX,
            root_position: None,
            requested_cycle: Cycle(0),
            last_picture_cycle,
            new_source_count: 0,
            held_count: 0,
            sources_per_track: 1,
            forming_cycle: Cycle(0),
        };
        if let Some(picture) = saved {
            registry.track_corrections.restore(&mut registry.store, picture);
        }
        registry.update_sources_per_track();
        registry
    }

    /// Limits the tentative sources that the radars are asked to send with their own estimates.
    pub fn set_radio_rate(&mut self, rate_bit_s: f64) {
        self.max_tentative_count = (TENTATIVE_SOURCES_PER_BIT_S * rate_bit_s) as usize;
    }

    /// Sets the configured position of the root, near which the position of a radar is plausible.
    pub fn set_root_position(&mut self, position: Option<GeoPoint>) {
        self.root_position = position.map(|position| position.to_ecef());
    }

    /// Takes the corrections of the last picture, with the edits that its proposal has added.
    pub fn set_track_corrections(&mut self, records: Table<Arc<TrackCorrection>>) {
        self.track_corrections.set_records(&mut self.store, records);
    }

    /// Confirms no source, for a caller that can send every source singly in every cycle.
    pub fn keep_sources_tentative(&mut self) {
        self.store.keeps_sources_tentative = true;
    }

    pub fn get_scope(&self) -> Scope {
        self.store.scope
    }

    pub fn count_tracks(&self) -> usize {
        self.store.tracks.published.len()
    }

    pub fn get_progress(&self) -> Progress {
        let radars = self.store.radars.values();
        let missing_count = self.store.tracks.count_awaited()
            + self.overdue.count_awaited_radars(&self.store)
            + radars.filter(|radar| radar.is_first_list_awaited(self.store.open_cycle)).count();
        let expected_count = self.expected_count.max(missing_count);
        let new_count = self.new_source_count.div_ceil(self.sources_per_track);
        Progress { expected_count, missing_count, new_count }
    }

    /// Makes data before `cycle` count as late, also if the cycles before it had no picture.
    pub fn begin_cycle(&mut self, cycle: Cycle) {
        self.store.open_cycle = self.store.open_cycle.max(cycle);
    }

    /// Notes that reports have long waited for this registry in `cycle`, so that their tracks only seem overdue.
    pub fn record_overload(&mut self, cycle: Cycle) {
        self.forming_cycle = self.forming_cycle.max(cycle);
    }

    /// Takes in part of a head's report, of the open cycle or of an earlier one.
    pub fn add_report(&mut self, report: &ClusterReport) {
        self.add_reports(&[report]);
    }

    /// Like `add_report`, for `reports` of one cycle. It uses all cores if they have many rows.
    pub fn add_reports(&mut self, reports: &[&ClusterReport]) {
        self.new_source_count += ingest::add_reports(&mut self.store, reports);
    }

    /// Takes in the absences of a head's report of `cycle`.
    pub fn add_absences(&mut self, absences: &[Absence], cycle: Cycle) {
        ingest::add_absences(&mut self.store, absences, cycle);
    }

    /// Does a part of the work of `build_picture`, if enough has arrived since the last call.
    pub fn associate_early(&mut self) {
        let (cycle, progress) = (self.store.open_cycle, self.get_progress());
        if self.survey.is_current(&self.store, cycle)
            && self.early_passes.is_due(cycle, progress, self.new_source_count)
        {
            if !self.early_passes.has_run(cycle) {
                self.survey.update_coverage(&self.store, cycle);
            }
            let selected = self.early_passes.start_pass(&self.store, progress.missing_count);
            let solved = run_in_pool(self.store.tracks.states.len(), || {
                associate_early(&mut self.store, &mut self.survey, selected)
            });
            self.early_passes.record_solved(solved.into_iter());
        }
    }

    /// Closes `cycle`, which must be later than the cycle of the last picture.
    pub fn build_picture(&mut self, cycle: Cycle) -> Picture {
        run_with_polling(self.store.tracks.states.len(), || self.close_cycle(cycle))
    }

    fn close_cycle(&mut self, cycle: Cycle) -> Picture {
        self.store.open_cycle = cycle;
        if let Scope::Partial { root, .. } = self.store.scope {
            // An ID states the cycle of its issue, so that the older one survives when partitions meet.
            let tracks = &mut self.store.tracks;
            tracks.next_id = tracks.next_id.max(TrackId::first_partial(root, cycle));
        }
        if !self.survey.is_current(&self.store, cycle) {
            self.survey.examine_tracks(&mut self.store, cycle);
        } else if !self.early_passes.has_run(cycle) {
            self.survey.update_coverage(&self.store, cycle);
        }
        repairs::detect_repairs(&mut self.store, cycle);
        jumps::resolve_jumps(&mut self.store, cycle);
        self.apply_track_corrections();
        let selected = passes::select_new_tracks(&self.store, self.held_count, cycle);
        associate_tracks(&mut self.store, &mut self.survey, selected, cycle, false);
        self.track_corrections.follow_parts(
            &mut self.store,
            &mut self.survey,
            &mut self.transponders,
        );
        let backlog_cycle = if self.has_backlog(cycle) { cycle } else { self.forming_cycle };
        backlog::mark_incomplete_tracks(&mut self.store, &self.survey.coverage, backlog_cycle);
        self.expiry_clock.record_picture(cycle);
        let expiry_cycle = self.expiry_clock.get_expiry_cycle().unwrap_or(Cycle(0));
        self.transponders.update_tracks(&mut self.store, &mut self.survey, expiry_cycle);
        self.track_corrections.fuse_merged_tracks(&mut self.store);
        let mut picture =
            picture::build_picture(&mut self.store, self.last_picture_cycle, expiry_cycle);
        self.transponders.describe_tracks(&mut self.store, &mut picture);
        let ((), hinted_indexes) = join_steps(
            picture.tracks.len(),
            || saved_state::save_state(&mut self.store, &mut picture.root_state),
            || possibly::list_hinted_indexes(&picture.tracks),
        );
        frame_errors::add_frame_errors(&self.store, &mut picture);
        possibly::remove_absent_hints(&mut picture, hinted_indexes);
        self.track_corrections.complete_picture(&mut self.store, &mut picture);
        (self.expected_count, self.new_source_count) = (self.store.tracks.count_awaited(), 0);
        (self.store.open_cycle, self.held_count) = (cycle + 1, self.store.tracks.unpublished.len());
        self.last_picture_cycle = Some(cycle);
        picture
    }

    /// Tests every tentative source and every suspect track. Call it after the picture of `cycle`.
    pub fn reassociate(&mut self, cycle: Cycle) {
        run_in_pool(self.store.tracks.states.len(), || self.test_tracks(cycle));
    }

    fn test_tracks(&mut self, cycle: Cycle) {
        self.store.tracks.prepare_picture_buffer();
        self.remove_obsolete_state();
        self.store.centre_projection();
        jumps::accept_isolated_jumps(&mut self.store);
        self.apply_track_corrections();
        self.survey.examine_tracks(&mut self.store, cycle);
        let selected = passes::select_doubtful_tracks(&self.store, &self.survey, cycle);
        associate_tracks(&mut self.store, &mut self.survey, selected, cycle, true);
        shared_sites::link_slow_aircraft(&mut self.store, &self.survey, cycle);
        self.transponders.reassociate(&mut self.store, &mut self.survey, cycle);
        if self.has_backlog(cycle) {
            self.forming_cycle = self.forming_cycle.max(cycle);
        }
        flood::assess_samples(&mut self.store, cycle);
        self.request_tentative_sources(cycle);
        self.responsibility.assign_sources(&mut self.store, cycle);
        self.update_sources_per_track();
        if cfg!(debug_assertions) {
            self.store.assert_invariants();
        }
    }

    /// Corrects misaligned radars. Call it after `reassociate`, and before `solver` solves.
    pub fn correct_radars(&mut self, solver: &mut BiasSolver, cycle: Cycle) {
        alignment::mark_remote_radars(&mut self.store, self.root_position);
        alignment::correct_radars(&mut self.store, &self.survey, solver, cycle);
    }

    /// Takes in the transponders that `node` hears. Returns the reply, if one is needed.
    pub fn handle_transponders(
        &mut self,
        node: NodeId,
        report: &TransponderReport,
    ) -> Option<TransponderReply> {
        self.transponders.handle_report(&mut self.store, node, report)
    }

    pub fn list_transponder_losses(&self) -> Vec<TransponderLoss> {
        self.transponders.list_losses()
    }

    /// Returns the totals of the radars that were heard lately. The caller counts the heads.
    pub fn compute_totals(&self, cycle: Cycle, backlog: &Backlog) -> NetworkTotals {
        let is_counted =
            |(_, radar): &(_, &RadarState)| radar.is_active(cycle) && radar.count_tracks() > 0;
        let radars = self.store.radars.iter().filter(is_counted);
        let counts =
            radars.map(|(&id, radar)| backlog.predict_reported_count(&self.store, id, radar));
        NetworkTotals {
            radar_count: counts.clone().count() as u32,
            track_count: counts.fold(0, u32::saturating_add),
            head_count: 0,
        }
    }

    /// Returns the level that the busiest `BUSIEST_RADAR_SHARE` of the radars reach.
    fn compute_network_level(&self, cycle: Cycle) -> LoadLevel {
        let states = self.list_active_radars(cycle).filter_map(RadarState::get_reporting);
        let get_level = |state: ReportingState| match state.is_level_outdated {
            true => LoadLevel::default(),
            false => state.level,
        };
        let mut levels: Vec<_> = states.map(get_level).collect();
        levels.sort_unstable_by(|a, b| b.cmp(a));
        levels
            .get((BUSIEST_RADAR_SHARE * levels.len() as f64) as usize)
            .copied()
            .unwrap_or_default()
    }

    /// Returns how many tracks of the radars that were heard lately are bound to no track.
    pub fn count_unbound_sources(&self, cycle: Cycle) -> usize {
        self.list_active_radars(cycle).map(RadarState::count_unbound).sum()
    }

    /// `sink_rate_bit_s` is that of all root radios together.
    pub fn estimate_backlog(
        &self,
        cycle: Cycle,
        radio_rate_bit_s: f64,
        sink_rate_bit_s: f64,
    ) -> Backlog {
        Backlog::estimate(&self.store, cycle, radio_rate_bit_s, sink_rate_bit_s)
    }

    /// Names the tracks that keep their second source and their update rate on a saturated channel.
    pub fn set_urgent_tracks(&mut self, ids: Vec<TrackId>) {
        self.responsibility.urgent_ids = ids;
    }

    /// Returns the status of each radar. The caller adds the bias and the residual.
    pub fn list_radar_statuses(&self, cycle: Cycle) -> Vec<RadarStatus> {
        let statuses = self.store.radars.iter().filter_map(|(&id, radar)| {
            let sensor = radar.sensor?;
            Some(RadarStatus {
                id,
                position: (sensor.range_m > 0).then(|| sensor.position.into()),
                duty: Duty::OnDuty,
                age_cycles: radar.compute_age_cycles(cycle),
                track_count: sensor.track_count,
                health: sensor.health,
                bias: BiasEstimate::default(),
                residual_m: 0.0,
                unconfirmed_share: radar.unconfirmed_count as f32
                    / radar.count_tracks().max(1) as f32,
                clutter_count: radar.count_withheld_tracks(),
                duplicate_id: cycle < radar.duplicate_alarm_until,
                misalignment: radar.alignment.get_misalignment(),
                contradicted: radar.alignment.is_contradicted(),
                suspected_misalignment: radar
                    .alignment
                    .suspected_error
                    .or(radar.alignment.pair_error),
            })
        });
        let mut statuses: Vec<_> = statuses.collect();
        statuses.sort_unstable_by_key(|status| status.id);
        statuses
    }

    fn apply_track_corrections(&mut self) {
        let Self { store, survey, transponders, .. } = self;
        self.track_corrections.apply_changes(store, survey, transponders);
    }

    /// Returns whether so many sources are unbound, as on a cold start, that they congest the radios.
    fn has_backlog(&self, cycle: Cycle) -> bool {
        self.count_unbound_sources(cycle) > MAX_DIRECT_TRACKS_PER_CYCLE
    }

    fn list_active_radars(&self, cycle: Cycle) -> impl Iterator<Item = &RadarState> + Clone {
        self.store.radars.values().filter(move |radar| radar.is_active(cycle))
    }

    /// Asks for as many tentative sources as the radios carry.
    fn request_tentative_sources(&mut self, cycle: Cycle) {
        self.requested_cycle = cycle;
        let share = self.compute_network_level(cycle).get_tentative_share();
        let max_count = (share * self.max_tentative_count as f64) as usize;
        // Unbound sources use up to half of the same airtime.
        let count = max_count.saturating_sub(self.count_unbound_sources(cycle)).max(max_count / 2);
        let count = count.min(self.store.work_limits.max_test_count);
        backlog::request_tentative_sources(&mut self.store, &self.survey.coverage, count, cycle);
    }

    /// Forgets a radar that has been silent for the stale limit, except its known errors, and except as a
    /// track's last source.
    fn remove_obsolete_state(&mut self) {
        let Some(expiry_cycle) = self.expiry_clock.get_expiry_cycle() else { return };
        let store = &mut self.store;
        let oldest_cycle = expiry_cycle + 1;
        store.tracks.remove_old_labels(oldest_cycle);
        let mut silent_sources = Vec::new();
        for (&radar, state) in &mut store.radars {
            // Otherwise each radar keeps the capacity for the largest crowd that it ever passed.
            state.bindings.shrink_capacity();
            state.tentative.shrink_to(2 * state.tentative.len() + 8);
            if state.heard_cycle < oldest_cycle {
                let to_source = |&number| Source { radar, boot: state.boot, number };
                silent_sources.extend(state.bindings.keys().map(to_source));
            }
        }
        for source in silent_sources {
            // A partition ends a track whose other sources are all outside it.
            let keeps_track = |&other: &Source| other != source && !store.is_outside(other);
            let track = store.find_binding(source).map(|binding| &store.tracks[binding.track]);
            if track.is_some_and(|track| track.sources.iter().any(keeps_track)) {
                store.end_source(source, oldest_cycle, oldest_cycle);
            }
        }
        store.radars.retain(|&id, state| {
            if state.heard_cycle >= oldest_cycle || !state.bindings.is_empty() {
                return true;
            }
            // A radar returns with its error, however long it was off.
            *state = RadarState {
                alignment: std::mem::take(&mut state.alignment),
                ..RadarState::default()
            };
            state.alignment.to_saved_correction(id).is_some()
        });
    }

    fn update_sources_per_track(&mut self) {
        let source_count: usize =
            self.store.radars.values().map(|radar| radar.bindings.len()).sum();
        self.sources_per_track = (source_count / self.store.tracks.states.len().max(1)).max(1);
    }
}
