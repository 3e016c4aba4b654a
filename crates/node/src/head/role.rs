//! The head role: combines radar reports and decides when to send the result to the sink.
//!
//! Every node has this role, because the root merge combines a report itself if no head takes it.

use std::{collections::BTreeMap, mem, time::Duration};

use trackmesh_fusion::{BiasStatistics, Combiner, get_bias_prior};
use trackmesh_mesh::Destination;
use trackmesh_types::{
    Absence, ClusterReport, Cycle, Domain, FixedPoint, Instant, NodeId, RadarReport, ReportedTrack,
    TrackKey,
};
use trackmesh_wire::{ClusterMessage, DecodeError, RadarMessage, ReportDecoder, read_message_id};

use crate::{
    Event, Output, Stage,
    arrivals::ArrivalTimes,
    clustering::Clustering,
    context::Context,
    head::{
        grouping::{Grouper, GroupingJob},
        uplink::Uplink,
    },
    message::{HeadSummary, Message},
    radar::{
        admission::take_waiting_positions, dispatch::compute_positions, rate_control::RateControl,
    },
};

/// The first report leaves when this share of the last cycle's load has arrived. Later tracks add
/// little accuracy, and follow in supplements only if the first report lacks their targets.
const FIRST_REPORT_SHARE: f64 = 0.9;
/// On a saturated channel a target has one or two sources, so most later tracks would need a supplement.
const SATURATED_FIRST_REPORT_SHARE: f64 = 0.96;
/// With more unlabelled tracks than this share, the head waits until reports stop arriving.
/// A proposal from a part of the radars would miss its rivals.
const MAX_UNLABELLED_SHARE: f64 = 0.25;
/// Reports count as having stopped after a retransmission and the airtime of `QUIET_BITS`.
const RETRANSMISSION_TIME: Duration = Duration::from_millis(25);
const QUIET_BITS: f64 = 150e3;
/// Nearer to the sink, a report is early enough even after a wait for a retransmission, which keeps
/// the accuracy of a small network.
const MIN_DISTANT_HOP_COUNT: u8 = 4;
/// An aircraft that is predicted for longer may have turned, which only a newer observation shows.
const MAX_RELIABLE_PREDICTION_S: f64 = 1.0;
const MAX_FIRST_REPORT_TIME: Duration = Duration::from_millis(700);
/// Overdue tracks leave by this time, since the root merge may close the cycle at 420 ms.
const MAX_OVERDUE_REPORT_TIME: Duration = Duration::from_millis(250);
/// Tracks that arrive within this time share a supplement.
const SUPPLEMENT_DELAY: Duration = Duration::from_millis(2);
/// On a busy channel a head sends no bias statistics for this long after it has sent some.
const STATISTICS_PAUSE_CYCLES: u64 = 2;
/// The turn of a group of heads includes one cycle in which settled statistics are due.
const STATISTICS_TURN_CYCLES: u64 = 4;
const REGION_PERIOD_CYCLES: u64 = 4;
/// The bytes on the radio of a new head for each local track: a row without a base, and its share
/// of the headers, the retries and the head's own report.
const NEW_HEAD_ROW_BYTES: usize = 17;

#[derive(Clone, Copy)]
struct FlushTiming {
    cycle_start: Instant,
    /// The last cycle's load, and the usual time until `FIRST_REPORT_SHARE` of it.
    expectation: Option<(u32, Duration)>,
    /// The time until `FIRST_REPORT_SHARE` of this cycle's load so far, if it has many reports.
    bulk_time: Option<Duration>,
    /// The time from which a report reaches the sink with the last ones of its cycle. It is
    /// `None` near the sink.
    departure_deadline: Option<Duration>,
    quiet_time: Duration,
    /// By how much the processors of the neighbours are often late.
    stall: Duration,
    is_saturated: bool,
}

#[derive(Default)]
struct CycleState {
    /// The node was a head when a report of the cycle arrived.
    is_head: bool,
    /// The local tracks that the picture waits for, and those that follow it.
    load: u32,
    deferred_load: u32,
    unlabelled_count: u32,
    flush_deadline: Instant,
    /// When the labelled tracks leave ahead of new sources that wait. `None` once they have.
    labelled_deadline: Option<Instant>,
    /// This node has added tracks of its own that the root merge is missing.
    has_overdue_tracks: bool,
    /// Some air track is predicted for over `MAX_RELIABLE_PREDICTION_S`.
    has_extrapolated_aircraft: bool,
    has_flushed: bool,
    /// The picture waits for some of what has arrived since the last flush.
    has_awaited_rows: bool,
    /// A flush has left its new sources until the running job has finished.
    awaits_job: bool,
    /// The local tracks of radars that have no estimate of their bias yet.
    uncalibrated_count: u32,
    absences: Vec<Absence>,
    origin: FixedPoint,
}

impl CycleState {
    fn get_total_load(&self) -> u32 {
        self.load + self.deferred_load
    }

    fn is_labelled(&self) -> bool {
        f64::from(self.unlabelled_count) <= MAX_UNLABELLED_SHARE * f64::from(self.load)
    }

    /// Returns when to flush unless another report arrives first.
    fn compute_flush_deadline(&self, now: Instant, timing: FlushTiming) -> Instant {
        let FlushTiming { cycle_start, expectation, is_saturated, .. } = timing;
        let is_labelled = self.is_labelled();
        let quiet_time =
            timing.quiet_time + if is_labelled { Duration::ZERO } else { timing.stall };
        if self.has_flushed || !self.is_head {
            let is_urgent = (is_labelled && !is_saturated) || !self.is_head;
            let delay = if is_urgent { SUPPLEMENT_DELAY } else { quiet_time };
            return self.flush_deadline.min(now + delay);
        }
        let is_nearly_complete =
            expectation.is_some_and(|(load, _)| f64::from(self.load) >= 0.95 * f64::from(load));
        let share = if is_saturated { SATURATED_FIRST_REPORT_SHARE } else { FIRST_REPORT_SHARE };
        // No supplement corrects a sent track, so a missing report is worth a retransmission.
        let extra_wait =
            if self.has_extrapolated_aircraft { RETRANSMISSION_TIME } else { Duration::ZERO };
        // After a change of its range a head does not know its load. So one without slack waits only
        // until less than a tenth of its tracks have arrived in the time of a hop.
        let gap_end = timing.bulk_time.map(|time| time + quiet_time / 6 + timing.stall);
        let latest_time = (timing.departure_deadline.zip(gap_end).filter(|_| !is_saturated))
            .map_or(MAX_FIRST_REPORT_TIME, |(deadline, gap_end)| deadline.max(gap_end));
        let latest_time = now.max(cycle_start + latest_time);
        let deadline = match expectation.filter(|_| is_labelled) {
            Some((load, _)) if f64::from(self.load) >= share * f64::from(load) => now,
            Some((_, typical_time)) => {
                let usual_time = now.max(cycle_start + typical_time.mul_f64(1.3));
                (usual_time + quiet_time / 4).min(latest_time) + extra_wait
            }
            None if is_labelled => (now + quiet_time / 2).min(latest_time + extra_wait),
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
    grouper: Grouper,
    pub uplink: Uplink,
    cycles: BTreeMap<Cycle, CycleState>,
    arrival_times: ArrivalTimes,
    /// Reports of earlier cycles are dropped, since the combiner has released their state.
    first_open_cycle: Cycle,
    last_load: Option<u32>,
    statistics_group_count: u64,
    is_rate_limited: bool,
    /// A supplement then waits for others, since a message costs more than a dozen rows.
    is_saturated: bool,
    /// The last cycle whose summary held bias statistics.
    statistics_cycle: Cycle,
}

impl Head {
    pub fn new(id: NodeId, radio_rate_bit_s: f64) -> Self {
        Self {
            quiet_time: RETRANSMISSION_TIME
                + Duration::from_secs_f64(QUIET_BITS / radio_rate_bit_s),
            decoder: ReportDecoder::default(),
            combiner: Combiner::default(),
            grouper: Grouper::default(),
            uplink: Uplink::new(id),
            cycles: BTreeMap::new(),
            arrival_times: ArrivalTimes::new(FIRST_REPORT_SHARE),
            first_open_cycle: Cycle(0),
            last_load: None,
            statistics_group_count: 1,
            is_rate_limited: false,
            is_saturated: false,
            statistics_cycle: Cycle(0),
        }
    }

    /// Returns the load of the last cycle, if the node was a head in it.
    pub fn get_load(&self) -> Option<u32> {
        self.last_load
    }

    pub fn next_deadline(&self) -> Instant {
        let deadlines = (self.cycles.values())
            .flat_map(|state| state.labelled_deadline.into_iter().chain([state.flush_deadline]));
        deadlines.fold(self.uplink.next_deadline(), Instant::min)
    }

    /// Call it once a cycle.
    pub fn set_limits(&mut self, control: &RateControl) {
        self.statistics_group_count = control.get_level().get_statistics_group_count();
        self.is_rate_limited = control.is_rate_limited();
        self.is_saturated = control.get_level().is_saturated();
        self.combiner.proposes_labels = self.is_rate_limited || self.is_saturated;
    }

    /// Decodes a radar's message, or tells the radar which bases it holds.
    pub fn decode_report(&mut self, context: &mut Context, bytes: &[u8]) -> Option<RadarMessage> {
        let result = self.decoder.decode(bytes);
        if let (Err(DecodeError::MissingBase), Ok(id)) = (&result, read_message_id(bytes)) {
            tracing::debug!(?id, "missing base");
            let receipt = Message::RadarReceipt(self.decoder.create_receipt(id, true));
            context.send_message(Destination::Node(id.sender), &receipt);
        }
        result.ok()
    }

    pub fn handle_report(
        &mut self,
        context: &mut Context,
        clustering: &mut Clustering,
        message: RadarMessage,
    ) {
        let RadarMessage { mut report, mut absences, is_deferred } = message;
        let cycle = report.cycle;
        if cycle < self.first_open_cycle || !context.get_valid_cycles().contains(&cycle) {
            return;
        }
        let (now, cycle_start) = (context.now.monotonic, context.get_cycle_start(cycle));
        let previous_load =
            self.cycles.get(&(cycle - 1)).filter(|state| state.is_head).map(|state| state.load);
        let expectation = previous_load.zip(self.arrival_times.get_typical_time());
        let state = self.cycles.entry(cycle).or_insert_with(|| CycleState {
            is_head: clustering.is_head(cycle),
            flush_deadline: Instant::NEVER,
            labelled_deadline: Some(Instant::NEVER),
            origin: report.origin,
            ..CycleState::default()
        });
        // A fallback head may have combined overdue tracks of its own earlier in the cycle.
        state.is_head = state.is_head || clustering.is_head(cycle);
        if is_deferred {
            self.combiner.add_deferred_report(&mut report);
            state.deferred_load += report.tracks.len() as u32;
            state.flush_deadline = state.flush_deadline.min(now + self.quiet_time);
            if state.is_head {
                record_load(clustering, &report);
            }
            return;
        }
        self.combiner.add_report(&mut report);
        state.has_awaited_rows = true;
        let is_unlabelled = |track: &&ReportedTrack| matches!(track.key, TrackKey::Unlabelled(_));
        state.load += report.tracks.len() as u32;
        state.unlabelled_count += report.tracks.iter().filter(is_unlabelled).count() as u32;
        state.has_extrapolated_aircraft |= report.tracks.iter().any(|track| {
            track.domain == Domain::Air && track.prediction_s > MAX_RELIABLE_PREDICTION_S
        });
        if report.bias.sigma.heading_deg > get_bias_prior().sigma.heading_deg / 2.0 {
            state.uncalibrated_count += report.tracks.len() as u32;
        }
        let waiting_positions = take_waiting_positions(&mut absences, report.origin);
        state.absences.extend(absences);
        if state.is_head {
            self.arrival_times.record_arrival(cycle, now - cycle_start, report.tracks.len());
        }
        let timing = FlushTiming {
            cycle_start,
            expectation,
            bulk_time: self.arrival_times.find_bulk_time(cycle),
            departure_deadline: (context.mesh.get_sink())
                .filter(|sink| sink.hop_count >= MIN_DISTANT_HOP_COUNT)
                .and_then(|_| context.mesh.estimate_departure_deadline()),
            quiet_time: self.quiet_time,
            stall: context.mesh.get_usual_stall(),
            is_saturated: self.is_saturated,
        };
        state.flush_deadline = state.compute_flush_deadline(now, timing);
        let deadline = if state.is_labelled() { Instant::NEVER } else { now + self.quiet_time / 2 };
        state.labelled_deadline = state.labelled_deadline.and(Some(deadline));
        if state.is_head {
            record_load(clustering, &report);
            let velocities = vec![[0.0; 2]; waiting_positions.len()];
            clustering.record_load(cycle, &waiting_positions, &velocities);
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

    /// With `has_worker`, the driver groups a burst of new sources on another thread.
    pub fn handle_timeout(&mut self, context: &mut Context, has_worker: bool) {
        for (&cycle, state) in &mut self.cycles {
            if context.is_due(state.flush_deadline) {
                let empty_report =
                    || ClusterReport { cycle, origin: state.origin, tracks: Vec::new() };
                if has_worker {
                    let (now, epoch) = (context.now.monotonic, context.mesh.get_epoch());
                    let job = self.grouper.start_job(now, epoch, &mut self.combiner, cycle);
                    context.outputs.extend(job.map(Output::GroupingJob));
                }
                state.awaits_job = self.grouper.is_running();
                let flush =
                    if state.awaits_job { Combiner::flush_labelled } else { Combiner::flush };
                let report = flush(&mut self.combiner, cycle).unwrap_or_else(empty_report);
                let is_deferred =
                    !mem::take(&mut state.has_awaited_rows) && state.deferred_load > 0;
                let absences = mem::take(&mut state.absences);
                let message = ClusterMessage { report, absences, is_deferred };
                self.uplink.send_report(context, &self.combiner, message, self.is_rate_limited);
                while let Some(report) = flush(&mut self.combiner, cycle) {
                    let message = ClusterMessage { is_deferred, ..report.into() };
                    self.uplink.send_report(context, &self.combiner, message, self.is_rate_limited);
                }
                (state.flush_deadline, state.labelled_deadline) = (Instant::NEVER, None);
                if !mem::replace(&mut state.has_flushed, true) && state.is_head {
                    context.emit_stage(cycle, Stage::HeadReported);
                }
            } else if state.labelled_deadline.take_if(|time| context.is_due(*time)).is_some() {
                // The root radios are idle while the heads wait for their new sources.
                while let Some(report) = self.combiner.flush_labelled(cycle) {
                    self.uplink.send_report(
                        context,
                        &self.combiner,
                        report.into(),
                        self.is_rate_limited,
                    );
                }
            }
        }
        self.uplink.handle_timeout(context);
    }

    /// Sends the rows of `job`, and makes the flushes due that have waited for it.
    pub fn finish_grouping(&mut self, context: &mut Context, job: GroupingJob) {
        let (now, epoch) = (context.now.monotonic, context.mesh.get_epoch());
        if let Some(report) = self.grouper.finish_job(now, epoch, &mut self.combiner, job) {
            let is_deferred = self.cycles.get(&report.cycle).is_some_and(|it| it.deferred_load > 0);
            let message = ClusterMessage { is_deferred, ..report.into() };
            self.uplink.send_report(context, &self.combiner, message, self.is_rate_limited);
        }
        for state in self.cycles.values_mut().filter(|state| state.awaits_job) {
            state.flush_deadline = state.flush_deadline.min(now);
        }
    }

    /// Finishes the cycles before `cycle`. Call it in the idle half of each cycle.
    pub fn handle_cycle(&mut self, context: &mut Context, clustering: &Clustering, cycle: Cycle) {
        let previous_cycle = cycle - 1;
        self.arrival_times.finish_cycles_before(cycle);
        self.first_open_cycle = cycle;
        self.decoder.remove_old_messages(cycle);
        self.uplink.finish_cycles_before(cycle);
        self.last_load = clustering.is_head(previous_cycle).then_some(0);
        let (mut finished_statistics, mut has_deferred_load) = (Vec::new(), false);
        for (finished_cycle, state) in self.cycles.extract_if(..cycle, |_, _| true) {
            // This also releases the combiner's state of that cycle.
            has_deferred_load = state.deferred_load > 0;
            finished_statistics = self.combiner.take_bias_statistics(finished_cycle);
            if state.is_head && finished_cycle == previous_cycle {
                self.last_load = Some(state.get_total_load());
            } else if !state.is_head && state.get_total_load() > 0 {
                self.last_load = None;
                context.emit_event(Event::HeadlessTracks {
                    cycle: finished_cycle,
                    track_count: state.get_total_load(),
                });
            }
        }
        if let Some(load) = self.last_load {
            let scope = context.mesh.get_sink().map(|sink| sink.scope);
            tracing::debug!(cycle = %previous_cycle, load, ?scope, "head load");
            context.emit_event(Event::HeadLoad { cycle: previous_cycle, load });
        }
        if clustering.is_head(cycle) {
            self.send_summary(context, clustering, cycle, finished_statistics, has_deferred_load);
        } else if clustering.is_head(cycle + 1) {
            // Its neighbours would otherwise send three copies of each report to an idle radio.
            context
                .mesh
                .expect_tracks(clustering.get_mean_head_load() as usize * NEW_HEAD_ROW_BYTES);
            // The root merge would otherwise name a fallback head beside this one.
            let notice = HeadSummary {
                cycle: cycle + 1,
                load: 0,
                is_fallback: false,
                region: None,
                bias_statistics: Vec::new(),
            };
            context.send_message(Destination::Sink, &Message::HeadSummary(notice));
        }
    }

    fn send_summary(
        &mut self,
        context: &mut Context,
        clustering: &Clustering,
        cycle: Cycle,
        finished_statistics: Vec<BiasStatistics>,
        expects_deferred_load: bool,
    ) {
        let state = self.cycles.get(&cycle);
        let is_region_due =
            self.last_load.is_none() || cycle.0.is_multiple_of(REGION_PERIOD_CYCLES);
        // While rows of the cycle are still arriving, the statistics are those of the last one.
        let is_idle = !expects_deferred_load
            && state.is_some_and(|state| {
                state.has_flushed && !state.awaits_job && state.flush_deadline == Instant::NEVER
            });
        // A new bias takes two cycles to reach the reports.
        let is_uncalibrated = state.is_some_and(|state| 10 * state.uncalibrated_count > state.load);
        let pause_cycles = if is_uncalibrated { 1 } else { STATISTICS_PAUSE_CYCLES };
        let is_paused =
            self.statistics_group_count > 1 && self.statistics_cycle + pause_cycles >= cycle;
        let turn = cycle.0 / STATISTICS_TURN_CYCLES + u64::from(context.id.0);
        let has_turn = is_uncalibrated || turn.is_multiple_of(self.statistics_group_count);
        let bias_statistics = if is_paused || !has_turn {
            Vec::new()
        } else if is_idle {
            self.combiner.compute_bias_statistics(cycle)
        } else {
            finished_statistics
        };
        if !bias_statistics.is_empty() {
            self.statistics_cycle = cycle;
        }
        let summary = HeadSummary {
            cycle,
            load: state.map_or(0, CycleState::get_total_load),
            is_fallback: !clustering.is_elected(cycle),
            region: is_region_due.then(|| clustering.get_own_region()),
            bias_statistics,
        };
        context.send_message(Destination::Sink, &Message::HeadSummary(summary));
    }
}

fn record_load(clustering: &mut Clustering, report: &RadarReport) {
    let velocities = report.tracks.iter().map(|track| track.velocity_mps.map(|value| value as f32));
    clustering.record_load(report.cycle, &compute_positions(report), &Vec::from_iter(velocities));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when a head flushes that gets 1,000 tracks in `report_count` reports by 20 ms, and
    /// then 5 in every 8 ms.
    fn compute_flush_ms(
        report_count: u32,
        last_load: Option<u32>,
        departure_deadline_ms: u64,
    ) -> u64 {
        let mut times = ArrivalTimes::new(FIRST_REPORT_SHARE);
        let mut state =
            CycleState { is_head: true, flush_deadline: Instant::NEVER, ..CycleState::default() };
        let bulk =
            (1..=report_count).map(|i| (u64::from(20 * i / report_count), 1000 / report_count));
        for (time_ms, count) in bulk.chain((1..=5).map(|index| (20 + 8 * index, 5))) {
            let now = Instant(time_ms * 1000);
            if state.flush_deadline < now {
                break;
            }
            state.load += count;
            times.record_arrival(Cycle(1), now - Instant(0), count as usize);
            let timing = FlushTiming {
                cycle_start: Instant(0),
                expectation: last_load.map(|load| (load, Duration::from_millis(50))),
                bulk_time: times.find_bulk_time(Cycle(1)),
                departure_deadline: Some(Duration::from_millis(departure_deadline_ms)),
                quiet_time: Duration::from_millis(42),
                stall: Duration::ZERO,
                is_saturated: false,
            };
            state.flush_deadline = state.compute_flush_deadline(now, timing);
        }
        state.flush_deadline.0 / 1000
    }

    #[test]
    fn a_head_that_does_not_know_its_load_waits_for_single_reports_only_while_it_has_slack() {
        let flush_times_ms = [10, 40, 200].map(|deadline_ms| {
            [None, Some(1500), Some(1000)].map(|load| compute_flush_ms(20, load, deadline_ms))
        });
        assert_eq!(flush_times_ms, [[25, 25, 18], [40, 40, 18], [81, 75, 18]]);
    }

    #[test]
    fn a_head_with_few_radars_waits_for_a_retransmission_even_without_slack() {
        assert_eq!(compute_flush_ms(4, Some(1500), 10), 75);
    }
}
