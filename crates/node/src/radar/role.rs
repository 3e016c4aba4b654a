//! The radar role: reports each track list to the heads, and keeps its labels up to date.

use std::time::Duration;

use rustc_hash::FxHashMap;
use trackmesh_fusion::{
    ErrorProfile, KnownErrors, LabelTable, ListedSource, ManoeuvreMonitor, REALIGNMENT_CYCLES,
    ReportingState, SensorState, build_own_picture, correct_alignment, get_bias_prior,
    prepare_report, reset_alignment_bias, widen_ranges,
};
use trackmesh_mesh::{Destination, Priority};
use trackmesh_types::{
    Absence, Alignment, BiasEstimate, Boot, Cycle, DomainSet, Ecef, FeedFault, GeoPoint, Instant,
    LocalPlane, LocalTrack, NodeId, Now, Picture, RadarHealth, RadarReport, ReportedTrack,
    Reporter, Scope, Shedding, SourceState, TrackList, TrackNumber, UnixTime,
};
use trackmesh_wire::messages::source_log::encode_log_page;

use crate::{
    Stage,
    clustering::{Clustering, list_radar_positions},
    context::Context,
    message::{Message, SyncReply},
    radar::{
        admission::{Admission, Limits, Outcome, remove_spare_sources, take_secondary_births},
        clutter::ClutterFilter,
        correlator::Correlator,
        dispatch::{Dispatcher, withhold_report},
        ends::EndReporter,
        feed::{CycleList, Feed},
        known_errors::KnownErrorStore,
        rate_control::{Channel, RateControl, estimate_airtime_ms},
        restarts::RestartFinder,
        round_trips::RoundTripMeter,
    },
};

/// With more unlabelled tracks than this, the request for their labels is urgent.
const MANY_UNLABELLED_COUNT: usize = 100;
/// So it is with more than this share of the tracks, unless they are only a few.
const MANY_UNLABELLED_SHARE: f64 = 0.2;
const FEW_UNLABELLED_COUNT: usize = 10;
/// More tentative and unlabelled tracks cost more airtime in a cycle than the request that may confirm them.
const MAX_PENDING_COUNT: usize = 12;
/// An end that is unacknowledged after this many lists goes ahead of tracks, before its track is a ghost.
const LATE_END_LIST_COUNT: u32 = 3;
/// The reply to an urgent request is long, and is not asked for again within this time.
const URGENT_REPLY_TIMEOUT: Duration = Duration::from_millis(1300);
/// An urgent request is repeated at this time, when even the slowest cycle has been saved.
const SECOND_SYNC_TIME: Duration = Duration::from_millis(930);
/// While a rate-limited network lacks labels, radios are congested for this long after each list.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// For this many lists a radar sends nothing that has no head. When a whole network starts at
/// once, its raw tracks would congest the root radios and delay the first election.
const ELECTION_LIST_COUNT: u64 = 2;
/// A radar that joins a running network has sent the sources of its first list within this many lists.
const JOINING_LIST_COUNT: u64 = 10;

pub struct Radar {
    boot: Boot,
    pub dispatcher: Dispatcher,
    labels: LabelTable,
    bias: BiasEstimate,
    /// The correction in its configuration, which replaces every one of the root merge.
    declared_alignment: Option<Alignment>,
    /// The correction for the next list, and that of `last_list`.
    alignment: Option<Alignment>,
    list_alignment: Option<Alignment>,
    /// The cycle in which `alignment` last changed.
    alignment_cycle: Option<Cycle>,
    range_sigma_m: u16,
    pub known_errors: KnownErrorStore,
    manoeuvres: ManoeuvreMonitor,
    sync_deadline: Instant,
    /// When the rows leave that the picture does not wait for.
    deferral_deadline: Instant,
    /// See `Input::FeedWarmup`.
    pub warmup_deadline: Instant,
    /// Until when the reply to an urgent request may still arrive.
    reply_deadline: Instant,
    /// An urgent request was left out because the reply to the last one was under way.
    has_skipped_request: bool,
    round_trips: RoundTripMeter,
    admission: Admission,
    pub correlator: Correlator,
    clutter_filter: ClutterFilter,
    list_count: u64,
    /// The `list_count` before the first list without a feed fault. A sensor can start after its node.
    sensor_start_index: Option<u64>,
    /// The first lists that were empty for the latency of the sensor. Only tracks start an election.
    latency_list_count: u64,
    /// The network already had heads when this radar started.
    has_found_heads: bool,
    last_list: Option<(Cycle, TrackList)>,
    last_list_time: Instant,
    /// The start of the cycle of `last_list`, on the clock of the sensor.
    cycle_start: UnixTime,
    pub feed: Feed,
    pub rate_control: RateControl,
    pub shedding: Shedding,
    /// As of the last list.
    reporting: Option<ReportingState>,
    ends: EndReporter,
    restarts: RestartFinder,
    /// The last cycle whose report stands in for the request.
    omitted_cycle: Cycle,
    /// The tracks that `prepare_report` has left out, of the last list and of all lists.
    rejected_count: usize,
    pub total_rejected_count: u64,
}

impl Radar {
    pub fn new(id: NodeId, boot: Boot, declared_alignment: Option<Alignment>) -> Self {
        Self {
            boot,
            dispatcher: Dispatcher::new(id),
            labels: LabelTable::default(),
            bias: get_bias_prior(),
            declared_alignment,
            alignment: None,
            list_alignment: None,
            alignment_cycle: None,
            range_sigma_m: 0,
            known_errors: KnownErrorStore::default(),
            manoeuvres: ManoeuvreMonitor::default(),
            sync_deadline: Instant::NEVER,
            deferral_deadline: Instant::NEVER,
            warmup_deadline: Instant(0),
            reply_deadline: Instant(0),
            has_skipped_request: false,
            round_trips: RoundTripMeter::default(),
            admission: Admission::default(),
            correlator: Correlator::default(),
            clutter_filter: ClutterFilter::default(),
            list_count: 0,
            sensor_start_index: None,
            latency_list_count: 0,
            has_found_heads: false,
            last_list: None,
            last_list_time: Instant(0),
            cycle_start: UnixTime(0),
            feed: Feed::default(),
            rate_control: RateControl::default(),
            reporting: None,
            shedding: Shedding::default(),
            ends: EndReporter::default(),
            restarts: RestartFinder::default(),
            omitted_cycle: Cycle(0),
            rejected_count: 0,
            total_rejected_count: 0,
        }
    }

    pub fn get_position(&self) -> Option<GeoPoint> {
        self.last_list.as_ref().map(|(_, list)| list.sensor_position)
    }

    /// Call it when the node follows another epoch.
    pub fn forget_labels(&mut self) {
        self.labels.forget_labels();
    }

    pub fn count_tracks(&self) -> u32 {
        self.last_list.as_ref().map_or(0, |(_, list)| list.tracks.len() as u32)
    }

    /// Returns whether the rejected tracks alone keep this radar from being shown as watching.
    fn has_too_many_rejections(&self) -> bool {
        SensorState::exceeds_unlisted_limit(self.rejected_count, self.count_tracks())
    }

    /// Returns why the feed is unusable, or `None` while it works.
    pub fn get_feed_fault(&self, now: Now) -> Option<FeedFault> {
        let is_rejected = self.rejected_count >= self.count_tracks().max(1) as usize;
        self.feed.get_fault(now).or(is_rejected.then_some(FeedFault::TargetsRejected))
    }

    /// Returns the tracks that the root merge is missing, which this node is to combine itself.
    pub fn handle_list(
        &mut self,
        context: &mut Context,
        clustering: &mut Clustering,
        CycleList { cycle, mut list, cycle_start }: CycleList,
    ) -> Option<RadarReport> {
        let was_awaiting_tracks =
            self.count_sensor_lists() > ELECTION_LIST_COUNT && self.is_awaiting_tracks();
        self.shedding.clutter_count = self.clutter_filter.filter_list(cycle, &mut list);
        self.manoeuvres.observe_list(&list, self.bias.log_error_scale[1]);
        self.list_alignment = self.alignment;
        if let Some(alignment) = self.declared_alignment.or(self.alignment) {
            correct_alignment(&mut list, alignment);
        }
        widen_ranges(&mut list, self.range_sigma_m);
        context.mesh.set_position(list.sensor_position);
        self.correlator.add_claims(&mut self.labels);
        let mut absent_tracks = self.update_labels(context, cycle, &list, cycle_start);
        self.cycle_start = cycle_start;
        let mut report = self.create_report(context, cycle, &list);
        report.is_realigned = self
            .alignment_cycle
            .is_some_and(|changed| (changed..=changed + REALIGNMENT_CYCLES).contains(&cycle));
        self.record_rejected_tracks(&list, list.tracks.len() - report.tracks.len());
        let is_global = context.mesh.get_sink().is_some_and(|sink| sink.scope == Scope::Global);
        let full_report = (is_global
            && (self.correlator.has_introduced_tracks() || self.lacks_labels(&list)))
        .then(|| report.clone());
        let (mut introduced_numbers, has_bulk) = (Vec::new(), self.has_bulk(&list));
        // On separate channels, three introducers list all sources sooner than one.
        let has_shared_bulk = has_bulk && context.mesh.is_channel_shared();
        let bulk_count = has_shared_bulk.then(|| self.count_unlabelled(&list));
        let channel = self.measure_channel(context, context.mesh.get_neighbours().count());
        self.rate_control.record_list(bulk_count, channel);
        let [direct_tracks, mut deferred_tracks] =
            self.select_tracks(context, &list, &mut report, &mut absent_tracks);
        let direct_report =
            (!direct_tracks.is_empty()).then_some(RadarReport { tracks: direct_tracks, ..report });
        if self.get_feed_fault(context.now).is_none() {
            self.sensor_start_index.get_or_insert(self.list_count);
        }
        if list.tracks.is_empty() && self.list_count < list.profile.latency_s.ceil() as u64 {
            self.latency_list_count = self.list_count + 1;
        }
        self.list_count += 1;
        if self.rate_control.is_rate_limited()
            && self.has_election_ended(context)
            && self.lacks_many_labels()
        {
            context.mesh.expect_burst(BURST_DURATION);
        }
        // A radar without a head names itself, and the sink finds a head or combines the tracks.
        let fallback_head = self.has_election_ended(context).then_some(context.id);
        // After a reboot, the first reply restores the bias estimate. Tracks that are reported
        // before it are uncorrected, and can be bound to the neighbours of their targets.
        if self.list_count <= ELECTION_LIST_COUNT && self.labels.get_version() == Cycle(0) {
            withhold_report(context, clustering, &report);
        } else {
            let outcome =
                self.admit_tracks(context, &mut report, has_bulk, fallback_head.is_some());
            absent_tracks.extend(outcome.samples);
            introduced_numbers = outcome.introduced_numbers;
            if self.labels.defers_rows && self.shedding.redundant_count > 0 && !has_bulk {
                let neighbours = list_radar_positions(context.now, context.mesh);
                deferred_tracks.extend(take_secondary_births(&mut report, &neighbours));
            }
            if !deferred_tracks.is_empty() {
                self.deferral_deadline =
                    context.get_cycle_start(cycle) + self.rate_control.get_deferral_time();
            }
            let deferred_report = RadarReport { tracks: deferred_tracks, ..report };
            self.dispatcher.send_report(
                context,
                clustering,
                [report, deferred_report],
                &absent_tracks,
                fallback_head,
            );
        }
        context.emit_stage(cycle, Stage::RadarReported);
        self.correlator.record_list(full_report, introduced_numbers);
        let is_first_barometric_list =
            list.profile.has_barometric_altitude && !self.has_barometric_altitude();
        self.last_list = Some((cycle, list));
        if was_awaiting_tracks || is_first_barometric_list {
            // The picture of `cycle` is still open, and the last request lacked its track count or
            // its kind of altitude.
            self.send_request(context, was_awaiting_tracks);
        }
        let (report, is_last_attempt) = (direct_report?, self.labels.is_last_attempt(cycle));
        self.dispatcher.send_overdue_tracks(context, clustering, report, is_last_attempt)
    }

    /// Lets the root merge keep the tracks of the last boot while no list can be built.
    pub fn hold_unlocated_tracks(&mut self, cycle: Cycle, numbers: &[TrackNumber]) {
        self.labels.record_list(cycle, numbers.iter().map(create_unlocated_source));
    }

    /// Takes the new tracks that have to wait out of `report`.
    fn admit_tracks(
        &mut self,
        context: &mut Context,
        report: &mut RadarReport,
        has_bulk: bool,
        has_election_ended: bool,
    ) -> Outcome {
        let (limits, track_count) =
            (self.find_admission_limits(context, report, has_bulk), report.tracks.len());
        let outcome = match has_election_ended {
            true => self.admission.limit_report(report, limits.as_ref()),
            // The first election is to see the load that the heads will have.
            false => limits.map(|limits| remove_spare_sources(report, &limits)).unwrap_or_default(),
        };
        self.reporting.iter_mut().for_each(|state| state.reported_count -= outcome.spare_count);
        self.shedding.waiting_count = (track_count - report.tracks.len()) as u32;
        tracing::debug!(
            sent_count = report.tracks.len(),
            new_count =
                report.tracks.iter().filter(|track| track.key.get_label().is_none()).count(),
            waiting_count = self.shedding.waiting_count,
            track_count = self.count_tracks(),
            level = self.rate_control.get_level().0,
            busy_share = context.mesh.get_path_busy_share(),
            label_lag_cycles = report.cycle.cycles_since(self.labels.get_version()),
            "reporting"
        );
        outcome
    }

    fn find_admission_limits(
        &self,
        context: &mut Context,
        report: &RadarReport,
        has_bulk: bool,
    ) -> Option<Limits> {
        let unlabelled = report.tracks.iter().filter(|track| track.key.get_label().is_none());
        let neighbours = list_radar_positions(context.now, context.mesh);
        let (control, channel) =
            (&self.rate_control, self.measure_channel(context, neighbours.len()));
        let Channel { busy_share, rate_bit_s, .. } = channel;
        Some(Limits {
            load: control.get_admission_load(unlabelled.count(), channel)?,
            level: control.get_level(),
            is_channel_shared: context.mesh.is_channel_shared(),
            is_channel_free: control.is_channel_free(),
            has_bulk,
            busy_share,
            rate_bit_s,
            track_count: self.count_tracks() as usize,
            claimed_numbers: self.labels.list_claimed_numbers(),
            hears_labels: self.correlator.count_heard_tracks() > FEW_UNLABELLED_COUNT,
            has_just_joined: self.has_found_heads && self.list_count <= JOINING_LIST_COUNT,
            source_limit: self.reporting?.get_source_limit(),
            label_version: self.labels.get_version(),
            neighbours,
        })
    }

    fn measure_channel(&self, context: &Context, neighbour_count: usize) -> Channel {
        Channel {
            busy_share: context.mesh.get_path_busy_share(),
            rate_bit_s: context.mesh.get_radio_rate_bit_s(),
            neighbour_count,
            has_waiting_tracks: self.admission.has_backlog(),
        }
    }

    fn record_rejected_tracks(&mut self, list: &TrackList, rejected_count: usize) {
        self.total_rejected_count += rejected_count as u64;
        if std::mem::replace(&mut self.rejected_count, rejected_count) == 0 && rejected_count > 0 {
            tracing::warn!(
                rejected_count,
                sensor_position = ?list.sensor_position,
                "rejecting tracks with a distance from sensor_position over 2,000 km, a speed over \
                 3,000 m/s, an altitude over 1,000 km, an age over 1 h, or 64 others in their cell \
                 of 100 m"
            );
        }
    }

    /// Leaves the tracks for the heads in `report`, and returns those that bypass the heads and
    /// those that follow the picture.
    fn select_tracks(
        &mut self,
        context: &Context,
        list: &TrackList,
        report: &mut RadarReport,
        absent_tracks: &mut Vec<(Absence, Ecef)>,
    ) -> [Vec<ReportedTrack>; 2] {
        let (level, errors) = (self.rate_control.get_level(), ErrorProfile::from_report(report));
        let reporting = ReportingState {
            level,
            is_level_outdated: self.rate_control.is_level_outdated(),
            offered_airtime_ms: estimate_airtime_ms(
                list.tracks.len(),
                context.mesh.get_neighbours().count(),
                context.mesh.get_radio_rate_bit_s(),
            ),
            errors,
            has_altitude: list.profile.measures_altitude,
            reported_count: 0,
            withheld_count: self.shedding.clutter_count,
        };
        (self.labels.level, self.labels.defers_rows) = (level, reporting.defers_rows());
        self.labels.is_level_outdated = reporting.is_level_outdated;
        self.labels.sink_scope = context.mesh.get_sink().map(|sink| sink.scope);
        let withheld = self.labels.label_report(report);
        self.restarts.record_report(report, &withheld.direct);
        self.shedding.redundant_count = withheld.redundant_count;
        self.shedding.skipped_count = withheld.skipped_count;
        self.shedding.omitted_request_count =
            self.rate_control.get_level().get_sync_period() as u32 - 1;
        let reported_count = (report.tracks.len() + withheld.deferred.len()) as u32;
        self.reporting = Some(ReportingState { reported_count, ..reporting });
        let busy_share = context.mesh.get_path_busy_share();
        self.ends.select_ends(absent_tracks, level, busy_share, |list| {
            self.labels.is_acknowledged(list)
        });
        if self.labels.defers_rows {
            // The request of this cycle has them, and the picture waits for none of them.
            absent_tracks.retain(|&(absence, _)| {
                !matches!(absence, Absence::Ended { end, .. } if self.labels.is_new_redundant_end(end))
            });
        }
        let plane = LocalPlane::new(report.origin.into());
        for (label, position_m) in withheld.coasting {
            absent_tracks.push((Absence::Coasting(label), plane.unproject(position_m)));
        }
        // It goes with a track, so that it needs no message of its own.
        if let Some(track) = report.tracks.first()
            && self.may_omit_request(context, report)
        {
            self.omitted_cycle = report.cycle;
            absent_tracks.push((Absence::Request(context.id), plane.unproject(track.position_m)));
        }
        [withheld.direct, withheld.deferred]
    }

    /// On a busy channel the radars take turns with their requests.
    fn may_omit_request(&self, context: &Context, report: &RadarReport) -> bool {
        let level = self.rate_control.get_level();
        let period = level.get_sync_period();
        let pending = report.tracks.iter().filter(|track| track.key.get_number().is_some());
        pending.count() <= MAX_PENDING_COUNT * if level.is_overloaded() { 2 } else { 1 }
            && !self.ends.has_bulk_ends
            && !self.restarts.has_restarts()
            && !self.labels.defers_rows
            // Nothing confirms an end in a report, and the radar may fail before its next request.
            && (level.is_saturated() || !self.labels.has_unsaved_ends())
            && !(report.cycle.0 + u64::from(context.id.0)).is_multiple_of(period)
            && context.mesh.get_sink().is_some_and(|sink| self.labels.is_synchronized(sink.scope))
            && self.get_feed_fault(context.now).is_none()
            && self.alignment.is_none()
    }

    fn has_election_ended(&self, context: &Context) -> bool {
        let delay = if !self.rate_control.knows_sink_load() || self.rate_control.is_rate_limited() {
            context.mesh.count_discovery_cycles()
        } else {
            0
        };
        self.has_found_heads
            || self.list_count > self.latency_list_count + ELECTION_LIST_COUNT + delay
    }

    /// Returns the picture of this radar alone, if it has a list of the current cycle.
    pub fn build_own_picture(&self, context: &Context) -> Option<Picture> {
        let (cycle, list) = self.last_list.as_ref().filter(|last| last.0 == context.get_cycle())?;
        let report = self.create_report(context, *cycle, list);
        let range_m = list.sensor_range_m as u32;
        let mut picture = build_own_picture(&report, range_m, &self.labels);
        for radar in &mut picture.radars {
            radar.has_unit_track = self.has_unit_track();
            radar.age_cycles = self.has_too_many_rejections().into();
        }
        if let Some(errors) = self.known_errors.newest {
            errors.widen_accuracies(&mut picture, self.boot);
        }
        Some(picture)
    }

    fn create_report(&self, context: &Context, cycle: Cycle, list: &TrackList) -> RadarReport {
        let reporter = Reporter {
            radar: context.id,
            boot: self.boot,
            label_version: self.labels.get_version(),
        };
        prepare_report(list, self.cycle_start, cycle, reporter, &self.bias, &self.manoeuvres)
    }

    /// Returns the end and the last position of each track that `list` is the first to lack.
    fn update_labels(
        &mut self,
        context: &Context,
        cycle: Cycle,
        list: &TrackList,
        cycle_start: UnixTime,
    ) -> Vec<(Absence, Ecef)> {
        let now = context.now.monotonic;
        let elapsed = now - std::mem::replace(&mut self.last_list_time, now);
        let gap_cycles = self.last_list.as_ref().map_or(0, |last| cycle.cycles_since(last.0 + 1));
        if gap_cycles > 0 {
            // The cycles that a clock step passes over have no lists.
            self.labels.record_missed_lists(gap_cycles.min(elapsed.as_secs()) as u32);
        }
        let ends = self.labels.record_list(cycle, list_sources(list, cycle_start));
        self.labels.record_profile(&list.profile);
        let ends: FxHashMap<_, _> = ends.into_iter().map(|end| (end.number, end)).collect();
        let Some((last_cycle, last_list)) = &self.last_list else { return Vec::new() };
        let has_ended = |track: &&LocalTrack| ends.contains_key(&track.number);
        let tracks = last_list.tracks.iter().filter(has_ended).copied().collect();
        let ended = TrackList { tracks, unobserved_numbers: Vec::new(), ..*last_list };
        let was_reported = |&LocalTrack { number, .. }: &LocalTrack| {
            !self.labels.is_new_redundant_end(ends[&number]) && !self.admission.is_waiting(number)
        };
        let reported = ended.tracks.iter().copied().filter(was_reported);
        self.restarts.record_list(cycle, &list.tracks, reported, &self.labels);
        let last_report = self.create_report(context, *last_cycle, &ended);
        self.labels.keep_last_states(build_own_picture(&last_report, 0, &self.labels));
        let to_absence =
            |number| Absence::Ended { radar: context.id, boot: self.boot, end: ends[&number] };
        ended.tracks.iter().map(|t| (to_absence(t.number), t.position.to_ecef())).collect()
    }

    /// Call it in the idle half of each cycle.
    pub fn handle_cycle(&mut self, context: &mut Context) {
        self.dispatcher.prepare_bases();
        self.rate_control.record_load(context.mesh.get_path_busy_share());
        if !self.admission.postpones_announcements {
            self.correlator.announce_labels(context, &self.labels);
        }
        if !self.lacks_many_labels() && !context.is_due(self.reply_deadline) {
            // A request would repeat the page that is under way, and halve the following ones.
            (self.has_skipped_request, self.sync_deadline) = (true, self.reply_deadline);
        } else if !self.lacks_many_labels() {
            if self.omitted_cycle != context.get_cycle() || self.labels.has_claims() {
                self.send_sync_request(context);
            }
        } else {
            // A rate-limited cycle closes late, so no new labels exist yet.
            if !self.rate_control.is_rate_limited() {
                self.send_urgent_request(context);
            }
            self.sync_deadline = context.get_cycle_start(context.get_cycle()) + SECOND_SYNC_TIME;
        }
    }

    pub fn next_deadline(&self) -> Instant {
        self.sync_deadline.min(self.deferral_deadline)
    }

    pub fn handle_timeout(&mut self, context: &mut Context, clustering: &Clustering) {
        if context.is_due(self.deferral_deadline) {
            self.deferral_deadline = Instant::NEVER;
            self.dispatcher.send_deferred_report(context, clustering);
        }
        if context.is_due(self.sync_deadline) {
            self.sync_deadline = Instant::NEVER;
            if self.lacks_many_labels() || self.has_skipped_request {
                self.send_urgent_request(context);
            }
        }
    }

    fn send_urgent_request(&mut self, context: &mut Context) {
        self.has_skipped_request = !context.is_due(self.reply_deadline);
        if !self.has_skipped_request {
            self.send_sync_request(context);
        }
    }

    fn lacks_many_labels(&self) -> bool {
        let tracks = self.last_list.iter().flat_map(|(_, list)| &list.tracks);
        let is_unlabelled = |number| self.labels.get_label(number).is_none();
        let max_count = ((MANY_UNLABELLED_SHARE * f64::from(self.count_tracks())) as usize)
            .clamp(FEW_UNLABELLED_COUNT, MANY_UNLABELLED_COUNT);
        self.list_count > ELECTION_LIST_COUNT
            && tracks.filter(|track| is_unlabelled(track.number)).count() > max_count
    }

    /// Returns whether so many of its sources are new that their targets are as a rule new too.
    fn has_bulk(&self, list: &TrackList) -> bool {
        self.count_unlabelled(list)
            > FEW_UNLABELLED_COUNT.max((MANY_UNLABELLED_SHARE * list.tracks.len() as f64) as usize)
    }

    fn lacks_labels(&self, list: &TrackList) -> bool {
        self.count_unlabelled(list) > FEW_UNLABELLED_COUNT
    }

    fn count_unlabelled(&self, list: &TrackList) -> usize {
        list.tracks.iter().filter(|track| self.labels.get_label(track.number).is_none()).count()
    }

    fn has_barometric_altitude(&self) -> bool {
        self.last_list.as_ref().is_some_and(|(_, list)| list.profile.has_barometric_altitude)
    }

    fn has_unit_track(&self) -> bool {
        self.last_list.as_ref().is_some_and(|(_, list)| list.profile.has_unit_track)
    }

    fn count_sensor_lists(&self) -> u64 {
        self.list_count - self.sensor_start_index.unwrap_or(0)
    }

    /// Returns whether the next list may be the first with tracks. The lists of a sensor that has
    /// just started are empty for as long as its latency.
    fn is_awaiting_tracks(&self) -> bool {
        let latency_s = self.last_list.as_ref().map_or(0.0, |(_, list)| list.profile.latency_s);
        self.count_sensor_lists() <= ELECTION_LIST_COUNT.max(latency_s.ceil() as u64)
            && self.count_tracks() == 0
    }

    /// Sends a request whose `SensorState` holds for the picture of the next cycle.
    pub fn send_sync_request(&mut self, context: &mut Context) {
        self.send_request(context, false);
    }

    /// With `is_for_open_picture`, it holds only for the picture of the last list.
    fn send_request(&mut self, context: &mut Context, is_for_open_picture: bool) {
        let sink = context.mesh.get_sink().filter(|_| context.is_due(self.warmup_deadline));
        let Some(sink) = sink else { return };
        self.labels.is_route_congested = self.rate_control.get_level().is_overloaded()
            && context.mesh.is_channel_shared()
            && self.round_trips.is_route_slow();
        let network_time = context.mesh.get_network_time(context.now);
        let cycle = network_time.to_cycle();
        let feed_fault = self.get_feed_fault(context.now);
        // A radar whose feed has never worked has a range of 0, and reports only its health.
        let list = self.last_list.as_ref().map(|(_, list)| list);
        // After a pause, a request can precede the next list.
        let list_age_s = (context.now.monotonic - self.last_list_time).as_secs() as f64;
        let cycle_start = self.cycle_start.add_seconds(list_age_s);
        // A list that was pending at the pause is handled after it.
        let is_list_old =
            list_age_s > 1.0 || self.last_list.as_ref().is_some_and(|l| l.0 + 1 < cycle);
        let sensor = Some(SensorState {
            position: list.map(|list| list.sensor_position.into()).unwrap_or_default(),
            range_m: list.map_or(0, |list| list.sensor_range_m as u32),
            // The root would wait for a rejected track for ever.
            track_count: self.count_tracks().saturating_sub(self.rejected_count as u32),
            domains: list.map_or(DomainSet::ALL, |list| list.profile.domains),
            is_starting: (!is_for_open_picture && self.is_awaiting_tracks())
                || (feed_fault.is_none() && (is_list_old || self.has_too_many_rejections())),
            unscanned_percent: list.map_or(0, |list| {
                let elapsed_s = self.count_sensor_lists() as f64;
                (100.0 * (1.0 - list.profile.compute_scanned_share(elapsed_s))) as u8
            }),
            max_observation_age_s: (list.iter().flat_map(|list| &list.tracks))
                .map(|track| cycle_start.seconds_since(track.time).ceil() as u32)
                .fold(0, u32::max),
            health: RadarHealth {
                feed_ok: feed_fault.is_none_or(FeedFault::is_warning),
                feed_fault,
                version: [
                    env!("CARGO_PKG_VERSION_MAJOR"),
                    env!("CARGO_PKG_VERSION_MINOR"),
                    env!("CARGO_PKG_VERSION_PATCH"),
                ]
                .map(|part| part.parse().unwrap_or(u8::MAX)),
                key_id: context.mesh.get_key_id(),
                has_unit_track: self.has_unit_track(),
                has_secondary_key: context.mesh.has_secondary_key(),
                clock_offset_ms: context.mesh.get_clock_error_ms(context.now) as i32,
                next_hop: sink.next_hop,
            },
            alignment: self.list_alignment,
            reporting: self.reporting,
            has_barometric_altitude: self.has_barometric_altitude(),
        });
        self.correlator.add_claims(&mut self.labels);
        let mut request = self.labels.create_request(cycle, self.boot, sensor, sink.scope);
        request.declared_alignment = self.declared_alignment;
        self.restarts.set_scope(sink.scope);
        if !request.has_next_page {
            request.restarts = self.restarts.create_restarts(&self.labels);
        }
        request.add_known_errors(self.known_errors.newest, sink.scope);
        // A partition lists none of these sources until their labels arrive.
        let has_partition_upload = sink.scope != Scope::Global
            && request.cursor.is_none()
            && request.upload.as_ref().is_some_and(|labels| !labels.is_empty());
        let is_urgent = self.lacks_many_labels() || request.has_next_page || has_partition_upload;
        if is_urgent {
            self.reply_deadline = context.now.monotonic + URGENT_REPLY_TIMEOUT;
        }
        let page = &request.log_page;
        if encode_log_page(page, cycle).len() <= context.mesh.get_max_datagram_bytes() {
            self.labels.record_short_log_page();
        }
        let has_late_end = (page.ends.iter())
            .filter(|end| !self.labels.is_acknowledged(end.sequence))
            .any(|end| end.sequence + LATE_END_LIST_COUNT <= page.time.sequence);
        let has_urgent_events = has_late_end || self.ends.has_bulk_ends || page.first_number > 0;
        let priority = if is_urgent || has_urgent_events || is_for_open_picture {
            Priority::Control
        } else {
            Priority::Background
        };
        self.round_trips.record_request(request.sequence, context.now.monotonic);
        context.send_payload(
            Destination::Sink,
            priority,
            Message::SyncRequest(Box::new(request)).encode(),
        );
    }

    pub fn handle_sync_reply(&mut self, context: &mut Context, reply: SyncReply) {
        let Ok(labels) = reply.unpack_labels() else { return };
        self.restarts.record_reply();
        self.round_trips.record_reply(labels.sequence, context.now.monotonic);
        self.clutter_filter.is_uncorroborated = labels.is_uncorroborated;
        self.clutter_filter.is_sample_confirmed = labels.is_sample_confirmed;
        if let Some(alignment) = labels.alignment.filter(|_| self.declared_alignment.is_none()) {
            let correction = (alignment != Alignment::default()).then_some(alignment);
            if std::mem::replace(&mut self.alignment, correction) != correction {
                self.alignment_cycle = Some(context.get_cycle());
                tracing::warn!(?correction, "the correction of a misaligned sensor has changed");
            }
            self.bias = reset_alignment_bias(self.bias);
        }
        self.range_sigma_m = labels.range_sigma_m;
        // A late reply of the last scope is older than the errors that the radar holds.
        if context.mesh.get_sink().is_some_and(|sink| sink.scope == labels.scope)
            && let Ok(errors) = reply.unpack_known_errors()
        {
            self.known_errors.record_errors(KnownErrors { boot: self.boot, ..errors });
        }
        // An estimate that accompanies a removal is from before the repair.
        let is_removal = labels.alignment == Some(Alignment::default());
        self.bias = reply.unpack_bias().filter(|_| !is_removal).unwrap_or(self.bias);
        self.reply_deadline = Instant(0);
        if let Some((totals, sink_load)) = reply.totals {
            self.rate_control.set_sink_load(sink_load);
            self.has_found_heads |= self.list_count < ELECTION_LIST_COUNT && totals.head_count > 0;
        }
        let has_skipped_request = std::mem::take(&mut self.has_skipped_request);
        if self.labels.apply_update(&labels) || has_skipped_request {
            self.send_sync_request(context);
        }
    }
}

/// Returns the sources in `list`, with their states at `cycle_start`.
fn list_sources(list: &TrackList, cycle_start: UnixTime) -> impl Iterator<Item = ListedSource> {
    let coasting_age_s = list.profile.compute_coasting_age_s();
    let located = list.tracks.iter().map(move |track| {
        let state = if list.unobserved_numbers.binary_search(&track.number).is_ok() {
            SourceState::Undated
        } else if cycle_start.seconds_since(track.time) > coasting_age_s {
            SourceState::Coasting
        } else {
            SourceState::Current
        };
        ListedSource { number: track.number, generation: track.generation, state }
    });
    // Of two sources with one number, the log keeps the first.
    located.chain(list.unobserved_numbers.iter().map(create_unlocated_source))
}

fn create_unlocated_source(&number: &TrackNumber) -> ListedSource {
    ListedSource { number, generation: 0, state: SourceState::Unlocated }
}
