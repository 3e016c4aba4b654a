//! The computing part of the root merge, in jobs that a driver can run on another thread.
//!
//! A job owns the registry while it runs, so nothing is shared. Meanwhile the node goes on
//! acknowledging frames, decoding reports and replicating, and queues the tasks of the next job.

use std::{fmt, sync::Arc, time::Duration};

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use trackmesh_fusion::{
    Backlog, BiasSolver, BiasStatistics, LabelUpdate, Progress, Registry, SyncRequest,
    TransponderReply, TransponderReport, WorkLimits,
};
use trackmesh_types::{
    Cycle, GeoPoint, Instant, NetworkTotals, NodeId, Picture, RadarStatus, Scope, Table,
    TrackCorrection, TrackId, TransponderLoss,
};
use trackmesh_wire::ClusterMessage;

use crate::{
    Evaluation,
    message::SyncReply,
    panic_guard::{PanicGuard, run_unguarded},
};

/// The state that tasks work on.
pub struct Fuser {
    registry: Registry,
    solver: BiasSolver,
    pub config: FuserConfig,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FuserConfig {
    pub scope: Scope,
    pub stale_limit: Duration,
    pub radio_rate_bit_s: f64,
    pub root_position: Option<GeoPoint>,
}

impl FuserConfig {
    fn create_registry(self, saved: Option<&Picture>) -> Registry {
        let mut registry = Registry::new(self.scope, saved, self.stale_limit.as_secs());
        registry.set_radio_rate(self.radio_rate_bit_s);
        registry.set_root_position(self.root_position);
        registry
    }
}

/// The radar that made a request, and the node at which it reached the root tier.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Requester {
    pub radar: NodeId,
    pub entry: NodeId,
}

#[derive(Serialize, Deserialize)]
pub enum Task {
    /// The `messages` are all of one cycle.
    Reports {
        messages: Vec<ClusterMessage>,
        arrival_cycle: Cycle,
    },
    Sync {
        requester: Requester,
        #[serde(with = "crate::sync_messages::request")]
        request: Box<SyncRequest>,
    },
    BiasStatistics(Vec<BiasStatistics>),
    Transponders(
        Requester,
        #[serde(with = "crate::transponder_messages::report")] TransponderReport,
    ),
    /// Follows the last queued report.
    AssociateEarly,
    /// The work that follows the picture of this cycle.
    Maintain(Cycle),
    Close(Cycle),
    /// Starts from a saved picture. It must be the last variant, because a recording skips it.
    #[serde(skip)]
    Restore(Arc<Picture>),
}

impl Task {
    pub fn get_request(&self) -> Option<(Requester, &SyncRequest)> {
        match self {
            Self::Sync { requester, request } => Some((*requester, request)),
            _ => None,
        }
    }

    pub fn get_stage_name(&self) -> &'static str {
        match self {
            Self::Restore(_) => "restore a standby",
            Self::Reports { .. } => "take in reports",
            Self::AssociateEarly => "early passes",
            Self::Close(_) => "close",
            Self::Maintain(_) | Self::BiasStatistics(_) => "work after the picture",
            _ => "requests",
        }
    }

    pub fn get_arrival_cycle(&self) -> Option<Cycle> {
        match self {
            Self::Reports { arrival_cycle, .. } => Some(*arrival_cycle),
            _ => None,
        }
    }
}

pub enum Outcome {
    Reply(Requester, Box<SyncReply>),
    TransponderReply(Requester, TransponderReply),
    Maintained { cycle: Cycle, radars: Vec<RadarStatus>, transponder_losses: Vec<TransponderLoss> },
    Picture(Arc<Picture>),
}

/// Work of the root merge. A driver calls `run`, and returns it in `Input::JobFinished`.
pub struct Job {
    /// Tells the merge that made this job from its successors.
    pub(super) merge_id: u64,
    pub(super) start_time: Instant,
    pub(super) fuser: Box<Fuser>,
    pub(super) tasks: Vec<Task>,
    /// The newest picture whose IDs the replies may disclose.
    pub(super) released_cycle: Cycle,
    pub(super) outcomes: Vec<Outcome>,
    /// Of the predecessor of the global picture that this job builds.
    pub(super) evaluation: Option<Arc<Evaluation>>,
    /// A task has panicked, so `fuser` is inconsistent.
    pub(super) has_failed: bool,
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Job with {} tasks", self.tasks.len())
    }
}

impl Job {
    pub fn run(&mut self) {
        self.run_guarded(&run_unguarded);
    }

    /// Like `run`. After a panic, the node starts a new merge from its last picture.
    pub fn run_guarded(&mut self, guard: PanicGuard) {
        self.has_failed = !guard(&mut || {
            for step in split_into_steps(std::mem::take(&mut self.tasks)) {
                self.outcomes.extend(self.fuser.run_step(step, self.released_cycle));
            }
        });
        self.prepare_annotations(guard);
    }

    pub(super) fn prepare_annotations(&mut self, guard: PanicGuard) {
        if let (Some(evaluation), Some(Outcome::Picture(picture))) =
            (&self.evaluation, self.outcomes.last_mut())
        {
            evaluation.prepare_successor(Arc::make_mut(picture), guard);
        }
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Calls `get_evaluation` if this job builds a global picture.
    pub(crate) fn attach_evaluation(
        &mut self,
        get_evaluation: impl FnOnce() -> Option<Arc<Evaluation>>,
    ) {
        if self.fuser.config.scope == Scope::Global
            && matches!(self.tasks.last(), Some(Task::Close(_)))
        {
            self.evaluation = get_evaluation();
        }
    }
}

/// Returns the tasks that run together: successive requests of different radars, or one other task.
pub fn split_into_steps(tasks: Vec<Task>) -> Vec<Vec<Task>> {
    let (mut steps, mut radars) = (Vec::<Vec<Task>>::new(), FxHashSet::default());
    for task in tasks {
        let radar = task.get_request().map(|(requester, _)| requester.radar);
        if radar.is_none_or(|radar| radars.is_empty() || radars.contains(&radar)) {
            radars.clear();
            steps.push(Vec::new());
        }
        radars.extend(radar);
        steps.last_mut().expect("the first task has started a step").push(task);
    }
    steps
}

impl Fuser {
    pub fn new(config: FuserConfig) -> Self {
        Self { registry: config.create_registry(None), solver: BiasSolver::new(), config }
    }

    pub fn get_registry(&self) -> &Registry {
        &self.registry
    }

    pub fn get_progress(&self) -> Progress {
        self.registry.get_progress()
    }

    pub fn count_tracks(&self) -> usize {
        self.registry.count_tracks()
    }

    pub fn compute_totals(&self, cycle: Cycle, backlog: &Backlog) -> NetworkTotals {
        self.registry.compute_totals(cycle, backlog)
    }

    pub fn estimate_backlog(&self, cycle: Cycle, sink_rate_bit_s: f64) -> Backlog {
        self.registry.estimate_backlog(cycle, self.config.radio_rate_bit_s, sink_rate_bit_s)
    }

    pub fn set_work_limits(&mut self, limits: WorkLimits) {
        self.registry.set_work_limits(limits);
    }

    pub fn record_overload(&mut self, cycle: Cycle) {
        self.registry.record_overload(cycle);
    }

    pub fn set_urgent_tracks(&mut self, ids: Vec<TrackId>) {
        self.registry.set_urgent_tracks(ids);
    }

    pub fn set_track_corrections(&mut self, records: Table<Arc<TrackCorrection>>) {
        self.registry.set_track_corrections(records);
    }

    pub fn list_radars(&self, cycle: Cycle) -> Vec<RadarStatus> {
        let mut radars = self.registry.list_radar_statuses(cycle);
        for radar in &mut radars {
            radar.bias = (self.solver.get_estimate(radar.id))
                .or_else(|| self.solver.get_initial_estimate(radar.id))
                .unwrap_or_else(trackmesh_fusion::get_bias_prior);
            radar.residual_m = self.solver.get_residual_m(radar.id);
        }
        radars
    }

    /// `step` is from `split_into_steps`.
    pub fn run_step(&mut self, step: Vec<Task>, released_cycle: Cycle) -> Vec<Outcome> {
        let requests: Vec<_> = step.iter().filter_map(Task::get_request).collect();
        if requests.is_empty() {
            return step.into_iter().filter_map(|task| self.run_task(task)).collect();
        }
        let replies = self.create_replies(&requests, released_cycle).into_iter();
        replies.map(|(requester, reply)| Outcome::Reply(requester, Box::new(reply))).collect()
    }

    fn run_task(&mut self, task: Task) -> Option<Outcome> {
        match task {
            Task::Restore(saved) => self.restore_picture(&saved),
            Task::Reports { messages, arrival_cycle } => self.add_reports(&messages, arrival_cycle),
            Task::Sync { .. } => unreachable!("`run_step` answers the requests"),
            Task::BiasStatistics(statistics) => self.solver.add_statistics(&statistics),
            Task::Transponders(requester, report) => {
                let reply = self.registry.handle_transponders(requester.radar, &report)?;
                return Some(Outcome::TransponderReply(requester, reply));
            }
            Task::AssociateEarly => self.registry.associate_early(),
            Task::Maintain(cycle) => {
                self.registry.reassociate(cycle);
                self.registry.correct_radars(&mut self.solver, cycle);
                self.solver.solve(cycle);
                let (radars, transponder_losses) =
                    (self.list_radars(cycle), self.registry.list_transponder_losses());
                return Some(Outcome::Maintained { cycle, radars, transponder_losses });
            }
            Task::Close(cycle) => {
                return Some(Outcome::Picture(Arc::new(self.registry.build_picture(cycle))));
            }
        }
        None
    }

    fn restore_picture(&mut self, saved: &Picture) {
        // Freeing the old registry first halves the peak memory.
        self.registry = self.config.create_registry(None);
        self.registry = self.config.create_registry(Some(saved));
        for record in &saved.roster.records {
            self.solver.restore_estimate(record.id, record.get_bias());
        }
    }

    fn add_reports(&mut self, messages: &[ClusterMessage], arrival_cycle: Cycle) {
        self.registry.begin_cycle(arrival_cycle);
        self.registry.add_reports(&Vec::from_iter(messages.iter().map(|message| &message.report)));
        let absences = Vec::from_iter(messages.iter().flat_map(|m| m.absences.iter().copied()));
        self.registry.add_absences(&absences, messages[0].report.cycle);
    }

    /// The merge adds the totals.
    fn create_replies(
        &mut self,
        requests: &[(Requester, &SyncRequest)],
        released_cycle: Cycle,
    ) -> Vec<(Requester, SyncReply)> {
        let batch = Vec::from_iter(requests.iter().map(|&(from, request)| (from.radar, request)));
        let updates = self.registry.handle_requests(&batch, released_cycle);
        let create_reply = |(&(requester, request), labels): (
            &(Requester, &SyncRequest),
            Option<LabelUpdate>,
        )| {
            let (radar, labels) = (requester.radar, labels?);
            tracing::debug!(%radar, upload = ?request.upload.as_ref().map(Vec::len), event_count = request.log_page.count_events(), change_count = labels.changes.len(), "sync");
            let bias = self.registry.select_bias_estimate(&mut self.solver, radar, request);
            let errors = self.registry.get_known_errors(&self.solver, radar);
            Some((requester, SyncReply::new(labels, bias).with_known_errors(&errors)))
        };
        requests.iter().zip(updates).filter_map(create_reply).collect()
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_fusion::LabelTable;
    use trackmesh_types::RadarRecord;

    use super::*;

    #[test]
    fn a_new_leader_gives_a_rebooted_radar_its_saved_bias() {
        // The reply rounds the sigmas 0.15 and 0.625 to the resolution of a report.
        assert_eq!(get_restored_heading_deg(50), (0.5, 144.0 * 0.001));
        assert_eq!(get_restored_heading_deg(125), (1.25, 640.0 * 0.001));
    }

    /// Returns the mean and the sigma in the first reply of a new leader.
    fn get_restored_heading_deg(heading_bias_cdeg: i32) -> (f32, f32) {
        let (id, cycle) = (NodeId(7), Cycle(100));
        let mut saved = Picture::create_empty(cycle, Scope::Global);
        saved.roster.records = vec![RadarRecord { id, heading_bias_cdeg, ..Default::default() }];
        let mut fuser = Fuser::new(FuserConfig {
            scope: Scope::Global,
            stale_limit: Duration::from_secs(600),
            radio_rate_bit_s: 1e7,
            root_position: None,
        });
        fuser.restore_picture(&saved);
        let request = LabelTable::default().create_request(cycle + 1, 2, None, Scope::Global);
        let requests = [(Requester { radar: id, entry: id }, &request)];
        let bias = fuser.create_replies(&requests, cycle)[0].1.unpack_bias().unwrap();
        (bias.mean.heading_deg, bias.sigma.heading_deg)
    }
}
