//! The root merge as a role: the pipeline that the root leader and a partition root share.

mod closing;
pub mod detours;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use trackmesh_fusion::{BiasSolver, Registry, SyncRequest};
use trackmesh_types::{
    Cycle, HeadStatus, Instant, NetworkTotals, NodeId, Picture, RadarStatus, Scope,
};
use trackmesh_wire::{
    ClusterMessage, MessageId, RadarMessage, ReportDecoder, encode_label_changes,
    encode_track_numbers,
};

use crate::{
    Event, Stage,
    arrivals::ArrivalTimes,
    context::Context,
    message::{HeadSummary, SyncReply},
};

/// The share of a cycle's tracks whose arrival time the deadlines follow.
const ARRIVAL_SHARE: f64 = 0.98;
/// A new merge gives the other replicas this long to pass on the reports that they have kept.
const START_DELAY: Duration = Duration::from_millis(30);
/// The work between cycles starts this long after the picture, so that it does not delay saving it.
const MAINTENANCE_DELAY: Duration = Duration::from_millis(40);
/// Lets the node serve its other roles between two steps of that work.
const MAINTENANCE_PAUSE: Duration = Duration::from_millis(1);
/// By this time in a cycle the samples for the review of associations have arrived.
const REVIEW_TIME: Duration = Duration::from_millis(800);
/// A review that has not finished by this time goes on after the next picture.
const REVIEW_END_TIME: Duration = Duration::from_millis(990);
/// Later in a cycle the network is overloaded, and a resend would only add to that.
const MAX_RESEND_TIME: Duration = Duration::from_millis(600);
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(120);
const HEAD_TIMEOUT_CYCLES: u64 = 2;

pub struct Merge {
    registry: Registry,
    solver: BiasSolver,
    started: Instant,
    /// The earliest cycle that the next picture can have.
    next_cycle: Cycle,
    /// The newest picture that clients may see. Later IDs are not disclosed to radars either.
    released_cycle: Cycle,
    /// A picture waits to be released.
    is_blocked: bool,
    arrival_times: ArrivalTimes,
    last_arrival: Instant,
    /// A report can reach the root tier through two replicas.
    seen_reports: BTreeSet<MessageId>,
    maintenance_deadline: Instant,
    review_deadline: Instant,
    heads: BTreeMap<NodeId, (Cycle, HeadStatus)>,
    pub detours: detours::Detours,
    totals: Option<NetworkTotals>,
}

impl Merge {
    pub fn new(
        context: &Context,
        scope: Scope,
        saved: Option<&Picture>,
        earlier: Option<&Picture>,
        stale_limit: Duration,
    ) -> Self {
        let saved_cycle = saved.map_or(Cycle(0), |picture| picture.cycle);
        let mut registry = Registry::new(scope, saved, stale_limit.as_secs());
        registry.set_radio_rate(context.mesh.get_radio_rate_bit_s());
        if let Some((saved, earlier)) = saved.zip(earlier) {
            registry.backdate_bindings(saved, earlier);
        }
        Self {
            registry,
            solver: BiasSolver::new(),
            started: context.now.monotonic,
            next_cycle: saved_cycle + 1,
            released_cycle: saved_cycle,
            is_blocked: false,
            arrival_times: ArrivalTimes::new(ARRIVAL_SHARE),
            last_arrival: context.now.monotonic,
            seen_reports: BTreeSet::new(),
            maintenance_deadline: Instant::NEVER,
            review_deadline: Instant::NEVER,
            heads: BTreeMap::new(),
            detours: detours::Detours::default(),
            totals: None,
        }
    }

    pub fn get_scope(&self) -> Scope {
        self.registry.get_scope()
    }

    pub fn list_heads(&self) -> Vec<HeadStatus> {
        self.heads.values().map(|(_, status)| status.clone()).collect()
    }

    pub fn list_radars(&self, cycle: Cycle) -> Vec<RadarStatus> {
        let mut radars = self.registry.list_radar_statuses(cycle);
        for radar in &mut radars {
            radar.bias =
                self.solver.get_estimate(radar.id).unwrap_or_else(trackmesh_fusion::get_bias_prior);
            radar.residual_m = self.solver.get_residual_m(radar.id);
        }
        radars
    }

    /// Returns whether the message `id` is of use and has not come before.
    pub fn admit_report(&mut self, context: &Context, id: MessageId) -> bool {
        context.get_valid_cycles().contains(&id.cycle)
            && id.cycle <= context.get_cycle().max(self.next_cycle)
            && self.seen_reports.insert(id)
    }

    /// Returns whether a resend of tracks of `cycle` can reach its picture, and if so waits for it.
    pub fn await_resend(&mut self, context: &Context, cycle: Cycle) -> bool {
        let now = context.now.monotonic;
        if cycle < self.next_cycle || now - context.get_cycle_start(cycle) > MAX_RESEND_TIME {
            return false;
        }
        let round_trip = self.arrival_times.get_typical_time().unwrap_or(INITIAL_ROUND_TRIP) / 2;
        self.last_arrival = self.last_arrival.max(now + round_trip.min(INITIAL_ROUND_TRIP));
        true
    }

    pub fn handle_report(&mut self, context: &Context, head: NodeId, message: &ClusterMessage) {
        let (cycle, current_cycle) = (message.report.cycle, context.get_cycle());
        self.registry.begin_cycle(current_cycle);
        self.registry.add_report(&message.report);
        for &label in &message.ended_labels {
            self.registry.add_ended_label(label, cycle);
        }
        let elapsed = context.now.monotonic - context.get_cycle_start(cycle);
        self.arrival_times.record_arrival(cycle, elapsed, message.report.tracks.len());
        let (track_count, progress) = (message.report.tracks.len(), self.registry.get_progress());
        tracing::trace!(%cycle, %head, track_count, progress.missing_count, ?elapsed, "report");
        if cycle >= current_cycle {
            self.last_arrival = self.last_arrival.max(context.now.monotonic);
        }
    }

    pub fn handle_sync_request(
        &mut self,
        context: &Context,
        radar: NodeId,
        request: &SyncRequest,
    ) -> Option<SyncReply> {
        if !context.get_valid_cycles().contains(&request.cycle) {
            return None;
        }
        let labels = self.registry.handle_sync(radar, request, self.released_cycle)?;
        tracing::debug!(%radar, upload = ?request.upload.as_ref().map(Vec::len), end_count = request.ended.len(), change_count = labels.changes.len(), "sync");
        if self.totals.is_none() {
            self.update_totals(context, context.get_cycle());
        }
        let packed_changes = encode_label_changes(&labels.changes);
        Some(SyncReply {
            labels,
            packed_changes,
            bias: self.solver.get_estimate(radar),
            totals: self.totals,
            sample_request: encode_track_numbers(&self.registry.take_sample_request(radar)),
        })
    }

    pub fn handle_samples(&mut self, context: &Context, bytes: &[u8]) {
        let message = ReportDecoder::<RadarMessage>::default().decode(bytes).ok();
        let report = message.map(|message| message.report);
        if let Some(report) = report.filter(|r| context.get_valid_cycles().contains(&r.cycle)) {
            self.registry.add_samples(&report);
            // Samples that are too late for their review are reviewed after the next picture.
            let review_time = context.get_cycle_start(context.get_cycle()) + REVIEW_TIME;
            if !context.is_due(review_time) {
                self.review_deadline = review_time;
            }
        }
    }

    pub fn handle_summary(&mut self, context: &Context, head: NodeId, summary: HeadSummary) {
        let is_duplicate = self.heads.get(&head).is_some_and(|(cycle, _)| *cycle >= summary.cycle);
        if is_duplicate || !context.get_valid_cycles().contains(&summary.cycle) {
            return;
        }
        self.solver.add_statistics(&summary.bias_statistics);
        let region =
            summary.region.or_else(|| self.heads.remove(&head).map(|(_, status)| status.region));
        let status =
            HeadStatus { id: head, load: summary.load, region: region.unwrap_or_default() };
        self.heads.insert(head, (summary.cycle, status));
    }

    pub fn next_deadline(&self, context: &Context) -> Instant {
        self.get_closing_deadline(context)
            .min(self.maintenance_deadline)
            .min(self.detours.next_deadline())
            .min(self.review_deadline)
    }

    /// Returns the picture if a cycle closes. The next one waits for `release_picture`.
    pub fn handle_timeout(&mut self, context: &mut Context) -> Option<Arc<Picture>> {
        let is_closing = context.is_due(self.get_closing_deadline(context));
        if context.is_due(self.maintenance_deadline) {
            self.run_maintenance(context);
        }
        if context.is_due(self.review_deadline) {
            let has_more = self.registry.review_associations();
            let next_step = context.now.monotonic + MAINTENANCE_PAUSE;
            let elapsed = next_step - context.get_cycle_start(context.get_cycle());
            let is_idle = (REVIEW_TIME..REVIEW_END_TIME).contains(&elapsed);
            self.review_deadline = if has_more && is_idle { next_step } else { Instant::NEVER };
        }
        if !is_closing {
            return None;
        }
        let cycle = context.get_cycle().max(self.next_cycle);
        tracing::debug!(%cycle, progress = ?self.registry.get_progress(), "closing");
        context.emit_stage(cycle, Stage::RootClosed);
        let picture = self.registry.build_picture(cycle);
        tracing::debug!(%cycle, scope = ?picture.scope, track_count = picture.tracks.len(), "built a picture");
        (self.next_cycle, self.is_blocked) = (cycle + 1, true);
        self.maintenance_deadline = context.now.monotonic + MAINTENANCE_DELAY;
        Some(Arc::new(picture))
    }

    pub fn release_picture(&mut self, cycle: Cycle) {
        self.released_cycle = cycle;
        self.is_blocked &= cycle + 1 < self.next_cycle;
    }

    fn get_closing_deadline(&self, context: &Context) -> Instant {
        if self.is_blocked {
            return Instant::NEVER;
        }
        let cycle_start = context.get_cycle_start(context.get_cycle().max(self.next_cycle));
        let typical_time = self.arrival_times.get_typical_time();
        let closing_time = closing::compute_closing_time(
            self.registry.get_progress(),
            typical_time,
            self.last_arrival - cycle_start,
        );
        (cycle_start + closing_time).max(self.started + START_DELAY)
    }

    fn run_maintenance(&mut self, context: &mut Context) {
        if self.registry.prepare_next_cycle() {
            self.maintenance_deadline = context.now.monotonic + MAINTENANCE_PAUSE;
            return;
        }
        self.maintenance_deadline = Instant::NEVER;
        let cycle = self.next_cycle - 1;
        self.solver.solve(cycle);
        let track_count = self.arrival_times.count_tracks(cycle - 1) as u32;
        if track_count > 0 {
            context.emit_event(Event::RootInput {
                cycle: cycle - 1,
                is_global: self.get_scope() == Scope::Global,
                track_count,
            });
        }
        self.arrival_times.finish_cycles_before(cycle);
        self.seen_reports.retain(|id| id.cycle + 2 >= cycle);
        self.heads.retain(|_, (head_cycle, _)| *head_cycle + HEAD_TIMEOUT_CYCLES >= cycle);
        self.update_totals(context, cycle);
    }

    fn update_totals(&mut self, context: &Context, cycle: Cycle) {
        // Totals from before every radar could have been heard would make heads retire.
        let is_complete = context.now.monotonic - self.started >= Duration::from_millis(700);
        let totals = NetworkTotals {
            head_count: self.heads.len() as u32,
            ..self.registry.compute_totals(cycle)
        };
        self.totals = Some(totals).filter(|totals| is_complete && totals.radar_count > 0);
    }
}
