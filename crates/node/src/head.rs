//! The head role: combines radar reports and decides when to send the result to the sink.
//!
//! Every node has this role, because the root merge combines a report itself if no head takes it.

use std::{collections::BTreeMap, mem, time::Duration};

use rustc_hash::FxHashSet;
use trackmesh_fusion::{Combiner, get_bias_prior};
use trackmesh_mesh::{Destination, Priority};
use trackmesh_types::{
    Absence, ClusterReport, Cycle, FixedPoint, Instant, NetworkTotals, NodeId, ReportedTrack,
    TrackId, TrackKey,
};
use trackmesh_wire::{
    ClusterMessage, DecodeError, RadarMessage, ReportDecoder, ReportEncoder, read_message_id,
};

use crate::{
    Event, Stage,
    admission::Admission,
    arrivals::ArrivalTimes,
    clustering::Clustering,
    context::{Context, REPORT_LIFETIME},
    dispatch::compute_positions,
    message::{FORWARDING_OVERHEAD_BYTES, HeadSummary, Message, ResendRequest},
    radar::rotate_for_cycle,
};

/// The first report leaves when this share of the last cycle's load has arrived. Later tracks add
/// little accuracy, and follow in supplements only if the first report lacks their targets.
const FIRST_REPORT_SHARE: f64 = 0.88;
/// With more unlabelled tracks than this share, the head waits until reports stop arriving.
/// A proposal from a part of the radars would miss its rivals.
const MAX_UNLABELLED_SHARE: f64 = 0.25;
/// Reports count as having stopped after a retransmission and the airtime of `QUIET_BITS`.
const RETRANSMISSION_TIME: Duration = Duration::from_millis(25);
const QUIET_BITS: f64 = 150e3;
const MAX_FIRST_REPORT_TIME: Duration = Duration::from_millis(700);
/// Overdue tracks leave by this time, since the root merge may close the cycle at 420 ms.
const MAX_OVERDUE_REPORT_TIME: Duration = Duration::from_millis(250);
/// Tracks that arrive within this time share a supplement.
const SUPPLEMENT_DELAY: Duration = Duration::from_millis(2);
/// With more new sources than this, and than 5% of its load, a report is part of a burst.
const MIN_BURST_SOURCE_COUNT: usize = 200;
/// The next report does not replace a burst, whose sources a paced head repeats only later.
const BURST_REPORT_LIFETIME: Duration = Duration::from_millis(2300);
/// A paced head sends no bias statistics for this long after it has sent some.
const STATISTICS_PAUSE_CYCLES: u64 = 2;
const REGION_PERIOD_CYCLES: u64 = 4;

struct CycleState {
    /// The node was a head when a report of the cycle arrived.
    is_head: bool,
    load: u32,
    unlabelled_count: u32,
    flush_deadline: Instant,
    /// This node has added tracks of its own that the root merge is missing.
    has_overdue_tracks: bool,
    has_flushed: bool,
    /// The local tracks of radars that have no estimate of their bias yet.
    uncalibrated_count: u32,
    sent_labels: FxHashSet<TrackId>,
    absences: Vec<Absence>,
    origin: FixedPoint,
}

impl CycleState {
    fn is_labelled(&self) -> bool {
        f64::from(self.unlabelled_count) <= MAX_UNLABELLED_SHARE * f64::from(self.load)
    }

    /// Returns when to flush unless another report arrives first.
    ///
    /// `expectation` is the last cycle's load, and the usual time until `FIRST_REPORT_SHARE` of it.
    fn compute_flush_deadline(
        &self,
        now: Instant,
        cycle_start: Instant,
        expectation: Option<(u32, Duration)>,
        quiet_time: Duration,
    ) -> Instant {
        let is_labelled = self.is_labelled();
        if self.has_flushed || !self.is_head {
            let delay = if is_labelled || !self.is_head { SUPPLEMENT_DELAY } else { quiet_time };
            return self.flush_deadline.min(now + delay);
        }
        let is_nearly_complete =
            expectation.is_some_and(|(load, _)| f64::from(self.load) >= 0.95 * f64::from(load));
        let deadline = match expectation.filter(|_| is_labelled) {
            Some((load, _)) if f64::from(self.load) >= FIRST_REPORT_SHARE * f64::from(load) => now,
            Some((_, typical_time)) => {
                now.max(cycle_start + typical_time.mul_f64(1.3)) + quiet_time / 4
            }
            None if is_labelled => now + quiet_time / 2,
            None if is_nearly_complete => now + quiet_time,
            None => now + 2 * quiet_time,
        };
        let limit =
            if self.has_overdue_tracks { MAX_OVERDUE_REPORT_TIME } else { MAX_FIRST_REPORT_TIME };
        deadline.min(cycle_start + limit)
    }
}

pub struct Head {
    quiet_time: Duration,
    decoder: ReportDecoder<RadarMessage>,
    combiner: Combiner,
    admission: Admission,
    encoder: ReportEncoder<ClusterMessage>,
    cycles: BTreeMap<Cycle, CycleState>,
    arrival_times: ArrivalTimes,
    /// Reports of earlier cycles are dropped, since the combiner has released their state.
    first_open_cycle: Cycle,
    last_load: Option<u32>,
    /// The last cycle whose summary held bias statistics.
    statistics_cycle: Cycle,
    /// The cycle whose summary waits for the first report, which yields the bias statistics.
    deferred_summary_cycle: Option<Cycle>,
}

impl Head {
    pub fn new(id: NodeId, radio_rate_bit_s: f64) -> Self {
        Self {
            quiet_time: RETRANSMISSION_TIME
                + Duration::from_secs_f64(QUIET_BITS / radio_rate_bit_s),
            decoder: ReportDecoder::default(),
            combiner: Combiner::default(),
            admission: Admission::new(),
            encoder: ReportEncoder::new(id),
            cycles: BTreeMap::new(),
            arrival_times: ArrivalTimes::new(FIRST_REPORT_SHARE),
            first_open_cycle: Cycle(0),
            last_load: None,
            statistics_cycle: Cycle(0),
            deferred_summary_cycle: None,
        }
    }

    /// Returns the load of the last cycle, if the node was a head in it.
    pub fn get_load(&self) -> Option<u32> {
        self.last_load
    }

    pub fn set_totals(&mut self, context: &Context, totals: NetworkTotals) {
        self.admission.set_totals(totals, context.mesh.get_sink_rate_bit_s());
    }

    pub fn next_deadline(&self) -> Instant {
        self.cycles.values().map(|state| state.flush_deadline).min().unwrap_or(Instant::NEVER)
    }

    /// Decodes a radar's message, or asks the radar for its tracks in full.
    pub fn decode_report(&mut self, context: &mut Context, bytes: &[u8]) -> Option<RadarMessage> {
        let result = self.decoder.decode(bytes);
        if let (Err(DecodeError::MissingBase), Ok(id)) = (&result, read_message_id(bytes))
            && id.cycle >= context.get_cycle()
        {
            let request = Message::ResendRadarReport(id.into());
            context.send_message(Destination::Node(id.sender), &request);
        }
        result.ok()
    }

    /// Sends the sink the full tracks of a message that it could not decode.
    pub fn resend_report(&mut self, context: &mut Context, request: ResendRequest) {
        if let Some((_, message)) = self.encoder.take_for_resend(request.cycle, request.sequence) {
            send_message(context, &mut self.encoder, &message);
        }
    }

    /// Makes the next report independent of those so far, which the sink may lack.
    pub fn reset_sink(&mut self, cycle: Cycle) {
        self.encoder.suspend_bases(None, cycle + 1);
    }

    pub fn handle_report(
        &mut self,
        context: &mut Context,
        clustering: &mut Clustering,
        message: RadarMessage,
    ) {
        let RadarMessage { mut report, absences } = message;
        let cycle = report.cycle;
        context
            .emit_event(Event::ReportDelivered { cycle, track_count: report.tracks.len() as u32 });
        if cycle < self.first_open_cycle || !context.get_valid_cycles().contains(&cycle) {
            return;
        }
        let (now, cycle_start) = (context.now.monotonic, context.get_cycle_start(cycle));
        let previous_load =
            self.cycles.get(&(cycle - 1)).filter(|state| state.is_head).map(|state| state.load);
        let expectation = previous_load.zip(self.arrival_times.get_typical_time());
        let state = self.cycles.entry(cycle).or_insert_with(|| CycleState {
            is_head: clustering.is_head(cycle),
            load: 0,
            unlabelled_count: 0,
            flush_deadline: Instant::NEVER,
            has_overdue_tracks: false,
            has_flushed: false,
            uncalibrated_count: 0,
            sent_labels: FxHashSet::default(),
            absences: Vec::new(),
            origin: report.origin,
        });
        // A fallback head may have combined overdue tracks of its own earlier in the cycle.
        state.is_head = state.is_head || clustering.is_head(cycle);
        self.combiner.add_report(&mut report);
        let is_unlabelled = |track: &&ReportedTrack| matches!(track.key, TrackKey::Unlabelled(_));
        state.load += report.tracks.len() as u32;
        state.unlabelled_count += report.tracks.iter().filter(is_unlabelled).count() as u32;
        if report.bias.sigma.heading_deg > get_bias_prior().sigma.heading_deg / 2.0 {
            state.uncalibrated_count += report.tracks.len() as u32;
        }
        state.absences.extend(absences);
        let stall =
            if state.is_labelled() { Duration::ZERO } else { context.mesh.get_usual_stall() };
        state.flush_deadline =
            state.compute_flush_deadline(now, cycle_start, expectation, self.quiet_time + stall);
        if state.is_head {
            self.arrival_times.record_arrival(cycle, now - cycle_start, report.tracks.len());
            let velocities: Vec<_> = report
                .tracks
                .iter()
                .map(|track| track.velocity_mps.map(|value| value as f32))
                .collect();
            clustering.record_load(cycle, &compute_positions(&report), &velocities);
        }
    }

    /// Call it after `handle_report` for overdue tracks of `cycle`.
    pub fn limit_report_time(&mut self, context: &Context, cycle: Cycle) {
        if let Some(state) = self.cycles.get_mut(&cycle) {
            let limit = context.get_cycle_start(cycle) + MAX_OVERDUE_REPORT_TIME;
            (state.has_overdue_tracks, state.flush_deadline) =
                (true, state.flush_deadline.min(limit));
        }
    }

    pub fn handle_timeout(&mut self, context: &mut Context, clustering: &Clustering) {
        for (&cycle, state) in &mut self.cycles {
            if context.is_due(state.flush_deadline) {
                let empty_report =
                    || ClusterReport { cycle, origin: state.origin, tracks: Vec::new() };
                let mut report = self.combiner.flush(cycle).unwrap_or_else(empty_report);
                self.admission.limit_report(&mut report, state.unlabelled_count);
                send_report(context, &mut self.encoder, state, report);
            }
        }
        let has_flushed = |cycle: &mut Cycle| self.cycles.get(cycle).is_some_and(|s| s.has_flushed);
        if let Some(cycle) = self.deferred_summary_cycle.take_if(has_flushed) {
            self.send_summary(context, clustering, cycle);
        }
    }

    /// Finishes the cycles before `cycle`. Call it in the idle half of each cycle.
    pub fn handle_cycle(&mut self, context: &mut Context, clustering: &Clustering, cycle: Cycle) {
        let previous_cycle = cycle - 1;
        self.arrival_times.finish_cycles_before(cycle);
        self.first_open_cycle = cycle;
        self.decoder.remove_old_messages(cycle);
        self.encoder.prepare_bases();
        self.last_load = clustering.is_head(previous_cycle).then_some(0);
        for (finished_cycle, state) in self.cycles.extract_if(..cycle, |_, _| true) {
            // This releases the combiner's state of that cycle.
            self.combiner.take_bias_statistics(finished_cycle);
            if state.is_head && finished_cycle == previous_cycle {
                self.last_load = Some(state.load);
            } else if !state.is_head && state.load > 0 {
                self.last_load = None;
                context.emit_event(Event::HeadlessTracks {
                    cycle: finished_cycle,
                    track_count: state.load,
                });
            }
        }
        if let Some(load) = self.last_load {
            context.emit_event(Event::HeadLoad { cycle: previous_cycle, load });
        }
        let is_late = self.cycles.get(&cycle).is_some_and(|s| s.is_head && !s.has_flushed);
        if is_late && self.admission.is_paced() {
            self.deferred_summary_cycle = Some(cycle);
        } else if clustering.is_head(cycle) {
            self.send_summary(context, clustering, cycle);
        }
    }

    fn send_summary(&mut self, context: &mut Context, clustering: &Clustering, cycle: Cycle) {
        let state = self.cycles.get(&cycle);
        let is_region_due =
            self.last_load.is_none() || cycle.0.is_multiple_of(REGION_PERIOD_CYCLES);
        // On a slow network the cycle is still arriving, and its statistics are dropped with it.
        let is_idle =
            state.is_some_and(|state| state.has_flushed && state.flush_deadline == Instant::NEVER);
        // A paced start needs the airtime, and a new bias takes two cycles to reach the reports.
        let is_uncalibrated = state.is_some_and(|state| 10 * state.uncalibrated_count > state.load);
        let pause_cycles = if is_uncalibrated { 1 } else { STATISTICS_PAUSE_CYCLES };
        let is_paused = self.admission.is_paced() && self.statistics_cycle + pause_cycles >= cycle;
        let bias_statistics = if is_idle && !is_paused {
            self.combiner.take_bias_statistics(cycle)
        } else {
            Vec::new()
        };
        if !bias_statistics.is_empty() {
            self.statistics_cycle = cycle;
        }
        let summary = HeadSummary {
            cycle,
            load: state.map_or(0, |state| state.load),
            region: is_region_due.then(|| clustering.get_own_region()),
            bias_statistics,
        };
        context.send_message(Destination::Sink, &Message::HeadSummary(summary));
    }
}

fn send_report(
    context: &mut Context,
    encoder: &mut ReportEncoder<ClusterMessage>,
    state: &mut CycleState,
    report: ClusterReport,
) {
    let cycle = report.cycle;
    if count_new_sources(&report) > MIN_BURST_SOURCE_COUNT.max(state.load as usize / 20) {
        // A network that is forming overloads the root radios, so the base would likely be lost.
        encoder.suspend_bases(None, cycle + 1);
    }
    state.sent_labels.extend(report.tracks.iter().filter_map(|track| track.label));
    let mut absences = mem::take(&mut state.absences);
    absences.retain(
        |absence| !matches!(absence, Absence::Coasting(id) if state.sent_labels.contains(id)),
    );
    absences.sort_unstable();
    absences.dedup();
    state.flush_deadline = Instant::NEVER;
    send_message(context, encoder, &ClusterMessage { report, absences });
    if !mem::replace(&mut state.has_flushed, true) && state.is_head {
        context.emit_stage(cycle, Stage::HeadReported);
    }
}

fn send_message(
    context: &mut Context,
    encoder: &mut ReportEncoder<ClusterMessage>,
    message: &ClusterMessage,
) {
    let max_bytes = context.mesh.get_max_payload_bytes() - FORWARDING_OVERHEAD_BYTES;
    let mut parts = encoder.encode(None, message, max_bytes);
    tracing::trace!(cycle = %message.report.cycle, track_count = message.report.tracks.len(), part_count = parts.len(), "sending a report");
    rotate_for_cycle(&mut parts, message.report.cycle);
    let is_burst = count_new_sources(&message.report) > MIN_BURST_SOURCE_COUNT;
    let lifetime = if is_burst { BURST_REPORT_LIFETIME } else { REPORT_LIFETIME };
    for bytes in parts {
        context.mesh.send(context.now, Destination::Sink, Priority::Tracks, lifetime, bytes);
    }
}

fn count_new_sources(report: &ClusterReport) -> usize {
    let new_tracks = report.tracks.iter().filter(|track| track.label.is_none());
    new_tracks.map(|track| track.members.len()).sum()
}
