//! The head role: combines radar reports and decides when to send the result to the sink.
//!
//! Every node has this role, because a node that cannot pass a report on combines it itself.

use std::{collections::BTreeMap, mem, time::Duration};

use rustc_hash::FxHashSet;
use trackmesh_fusion::Combiner;
use trackmesh_mesh::Destination;
use trackmesh_types::{ClusterReport, Cycle, FixedPoint, Instant, TrackId};
use trackmesh_wire::{RadarMessage, encode_cluster_report};

use crate::{
    Event, Stage,
    arrivals::ArrivalTimes,
    clustering::Clustering,
    context::Context,
    message::{FORWARDING_OVERHEAD_BYTES, HeadSummary, Message},
    radar::{compute_positions, rotate_for_cycle},
};

/// The first report leaves when this share of the last cycle's load has arrived. Later tracks add
/// little accuracy, and follow in supplements only if the first report lacks their targets.
const FIRST_REPORT_SHARE: f64 = 0.88;
/// Assumed for the arrival of that share until it has been measured.
const INITIAL_ARRIVAL_TIME: Duration = Duration::from_millis(60);
const MAX_FIRST_REPORT_TIME: Duration = Duration::from_millis(700);
/// Tracks that arrive within this time share a supplement.
const SUPPLEMENT_DELAY: Duration = Duration::from_millis(2);
const REGION_PERIOD_CYCLES: u64 = 4;

struct CycleState {
    /// The node was a head when the first report of the cycle arrived.
    is_head: bool,
    load: u32,
    flush_deadline: Instant,
    has_flushed: bool,
    next_sequence: u32,
    sent_labels: FxHashSet<TrackId>,
    ended_labels: Vec<TrackId>,
    origin: FixedPoint,
}

pub struct Head {
    combiner: Combiner,
    cycles: BTreeMap<Cycle, CycleState>,
    arrival_times: ArrivalTimes,
    /// Reports of earlier cycles are dropped, since the combiner has released their state.
    first_open_cycle: Cycle,
    last_load: Option<u32>,
}

impl Head {
    pub fn new() -> Self {
        Self {
            combiner: Combiner::new(),
            cycles: BTreeMap::new(),
            arrival_times: ArrivalTimes::new(FIRST_REPORT_SHARE),
            first_open_cycle: Cycle(0),
            last_load: None,
        }
    }

    /// Returns the load of the last cycle, if the node was a head in it.
    pub fn get_load(&self) -> Option<u32> {
        self.last_load
    }

    pub fn next_deadline(&self) -> Instant {
        self.cycles.values().map(|state| state.flush_deadline).min().unwrap_or(Instant::NEVER)
    }

    pub fn handle_report(
        &mut self,
        context: &mut Context,
        clustering: &mut Clustering,
        message: RadarMessage,
    ) {
        let RadarMessage { report, ended_labels } = message;
        let cycle = report.cycle;
        if cycle < self.first_open_cycle || !context.get_valid_cycles().contains(&cycle) {
            return;
        }
        let (now, cycle_start) = (context.now.monotonic, context.get_cycle_start(cycle));
        let previous_load =
            self.cycles.get(&(cycle - 1)).filter(|state| state.is_head).map(|state| state.load);
        let typical_time =
            self.arrival_times.get_typical_time().filter(|_| previous_load.is_some());
        let max_wait =
            typical_time.unwrap_or(INITIAL_ARRIVAL_TIME).mul_f64(1.25) + Duration::from_millis(8);
        let state = self.cycles.entry(cycle).or_insert_with(|| CycleState {
            is_head: clustering.is_head(cycle),
            load: 0,
            flush_deadline: cycle_start + max_wait.min(MAX_FIRST_REPORT_TIME),
            has_flushed: false,
            next_sequence: 0,
            sent_labels: FxHashSet::default(),
            ended_labels: Vec::new(),
            origin: report.origin,
        });
        state.load += report.tracks.len() as u32;
        state.ended_labels.extend(ended_labels);
        if state.has_flushed || !state.is_head {
            state.flush_deadline = state.flush_deadline.min(now + SUPPLEMENT_DELAY);
        } else if previous_load.is_some_and(|load| {
            load > 0 && f64::from(state.load) >= FIRST_REPORT_SHARE * f64::from(load)
        }) {
            state.flush_deadline = now;
        }
        if state.is_head {
            self.arrival_times.record_arrival(cycle, now - cycle_start, report.tracks.len());
            let velocities: Vec<_> = report
                .tracks
                .iter()
                .map(|track| track.velocity_mps.map(|value| value as f32))
                .collect();
            clustering.record_load(cycle, &compute_positions(&report), &velocities);
        }
        self.combiner.add_report(report);
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        for (&cycle, state) in &mut self.cycles {
            if context.is_due(state.flush_deadline) {
                let empty_report =
                    || ClusterReport { cycle, origin: state.origin, tracks: Vec::new() };
                let report = self.combiner.flush(cycle).unwrap_or_else(empty_report);
                send_report(context, state, report);
            }
        }
    }

    /// Finishes the cycles before `cycle`. Call it in the idle half of each cycle.
    pub fn handle_cycle(&mut self, context: &mut Context, clustering: &Clustering, cycle: Cycle) {
        let previous_cycle = cycle - 1;
        self.arrival_times.finish_cycles_before(cycle);
        self.first_open_cycle = cycle;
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
        if clustering.is_head(cycle) {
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
        let summary = HeadSummary {
            cycle,
            load: state.map_or(0, |state| state.load),
            region: is_region_due.then(|| clustering.get_own_region()),
            bias_statistics: if is_idle {
                self.combiner.take_bias_statistics(cycle)
            } else {
                Vec::new()
            },
        };
        context.send_in_background(Destination::Sink, &Message::HeadSummary(summary));
    }
}

fn send_report(context: &mut Context, state: &mut CycleState, report: ClusterReport) {
    let cycle = report.cycle;
    state.sent_labels.extend(report.tracks.iter().filter_map(|track| track.label));
    let mut ended_labels = mem::take(&mut state.ended_labels);
    ended_labels.retain(|&label| !state.sent_labels.contains(&label));
    ended_labels.sort_unstable();
    ended_labels.dedup();
    let max_bytes = context.mesh.max_payload_bytes() - FORWARDING_OVERHEAD_BYTES;
    let mut messages = encode_cluster_report(report, &ended_labels, state.next_sequence, max_bytes);
    state.next_sequence += messages.len() as u32;
    state.flush_deadline = Instant::NEVER;
    rotate_for_cycle(&mut messages, cycle);
    for bytes in messages {
        context.send_report(Destination::Sink, bytes);
    }
    if !mem::replace(&mut state.has_flushed, true) && state.is_head {
        context.emit_stage(cycle, Stage::HeadReported);
    }
}
