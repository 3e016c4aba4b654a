//! The ages and the end of a track whose position is that of a transponder, against its receptions.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_scenario::TargetId;
use trackmesh_types::{Fix, NodeId, Track};

use super::{
    Case, Example, Tally, ViolationKind, exactly_once::GHOST_CYCLES,
    transponder_truth::find_transponder_target,
};
use crate::{
    history::Step,
    truth::{GRACE_CYCLES, STALE_LIMIT_CYCLES, Vantage},
    view::{MatchedPicture, Scene},
};

/// A fix is sent within its step, and a track states its ages in whole seconds.
const ROUNDING_CYCLES: Step = 1;

struct ReceptionRecord {
    /// The last fix that was sent, for its coasting age and timeout.
    fix: Fix,
    /// The last step in which a running node received a fix.
    received_step: Step,
    /// The step of the newest fix that can have reached the root merge of this view.
    deliverable_step: Step,
    /// Each node that has received a fix, with the step of its last one.
    receivers: SmallVec<[(NodeId, Step); 8]>,
    /// A receiver or a replica has not been established in some step since `received_step`.
    has_outage: bool,
    /// The step of the newest radar data that its track has shown.
    radar_data_step: Step,
}

#[derive(Default)]
pub struct SelfReportChecker {
    /// Receptions before this step are unknown, so any of them can have been delivered.
    first_step: Option<Step>,
    records: FxHashMap<TargetId, ReceptionRecord>,
}

impl SelfReportChecker {
    /// Must be called in every cycle, also in one without a picture.
    pub fn observe_scene(&mut self, scene: &Scene) {
        let Scene { history, step, .. } = *scene;
        if !history.scenario.has_transponders() {
            return;
        }
        let (world, first_step) = (&scene.truth.world, *self.first_step.get_or_insert(step));
        for sent in world.get_transponders().get_transmissions() {
            let Some(fix) = sent.fix else { continue };
            self.records.entry(sent.target).or_insert_with(|| ReceptionRecord {
                fix,
                received_step: first_step,
                deliverable_step: first_step,
                receivers: SmallVec::new(),
                has_outage: true,
                radar_data_step: step,
            });
        }
        let is_running = |&node: &NodeId| history.get_timeline(node).is_ever_running(step);
        for node in history.list_nodes().filter(is_running) {
            for sent in world.list_receptions(node).filter(|sent| sent.fix.is_some()) {
                let Some(record) = self.records.get_mut(&sent.target) else { continue };
                record.receivers.retain(|&mut (receiver, _)| receiver != node);
                record.receivers.push((node, step));
                (record.received_step, record.has_outage) = (step, false);
            }
        }
        let has_root_outage = scene.vantage == Vantage::Global
            && history.list_roots().any(|root| !scene.is_established(root));
        let mut deliverability = FxHashMap::default();
        for record in self.records.values_mut() {
            for &(node, received_step) in &record.receivers {
                record.has_outage |= has_root_outage || !scene.is_established(node);
                if *deliverability.entry(node).or_insert_with(|| can_deliver(scene, node)) {
                    record.deliverable_step = record.deliverable_step.max(received_step);
                }
            }
        }
    }

    /// Returns the step of the newest fix of `target` that can have reached the root merge.
    pub fn find_deliverable_step(&self, target: TargetId) -> Option<Step> {
        self.records.get(&target).map(|record| record.deliverable_step).or(self.first_step)
    }

    /// Checks that no self-reported track claims newer data than it can have.
    pub fn check_ages(&mut self, matched: &MatchedPicture, tally: &mut Tally) {
        let step = matched.scene.step;
        for track in &matched.picture.tracks {
            let target = find_transponder_target(matched.scene.truth, track);
            let Some(record) = target.and_then(|id| self.records.get_mut(&id)) else { continue };
            let data_step = matched.get_update_step(track);
            if !track.is_self_reported() {
                record.radar_data_step = record.radar_data_step.max(data_step);
                continue;
            }
            let fix_step = (step.saturating_sub(track.observation_age_s))
                .min(record.deliverable_step + ROUNDING_CYCLES);
            let coasting_cycles = record.fix.compute_coasting_age_s().ceil() as Step;
            if data_step > record.radar_data_step.max(fix_step + coasting_cycles + ROUNDING_CYCLES)
            {
                let problem = format!(
                    "claims age {}, but its fix is of step {fix_step}, and stale after {coasting_cycles} s",
                    track.age_cycles
                );
                add_case(matched, track, ViolationKind::WrongAge, &problem, tally);
            }
        }
    }

    /// Checks that a track without sources is stale and silent, or has ended, 8 cycles after the timeout
    /// of its transponder, and has ended after the stale limit. After an outage, the root cannot tell
    /// silence from a lost report, so only the stale limit applies.
    pub fn check_ghosts(&self, matched: &MatchedPicture, tally: &mut Tally) {
        if matched.scene.is_overloaded() {
            return;
        }
        for track in matched.picture.tracks.iter().filter(|track| track.sources.is_empty()) {
            let target = find_transponder_target(matched.scene.truth, track);
            let Some(record) = target.and_then(|id| self.records.get(&id)) else { continue };
            let timeout_s = match record.has_outage || track.is_stale() && !track.is_transmitting()
            {
                true => record.fix.compute_coasting_age_s() + STALE_LIMIT_CYCLES as f64,
                false => record.fix.compute_timeout_s(),
            };
            let last_step = record.received_step.max(record.radar_data_step);
            if matched.scene.step >= last_step + timeout_s.ceil() as Step + GHOST_CYCLES {
                let problem = format!("has no source, and no observation after step {last_step}");
                add_case(matched, track, ViolationKind::Ghost, &problem, tally);
            }
        }
    }
}

/// Returns whether a frame of `node` can reach the root merge in time for the picture of `scene`.
pub fn can_deliver(scene: &Scene, node: NodeId) -> bool {
    (scene.step.saturating_sub(1)..=scene.step + GRACE_CYCLES).any(|step| match scene.vantage {
        Vantage::Global => scene.connectivity.can_reach_root(node, step),
        Vantage::Partition(server) => scene.connectivity.can_reach_node(node, server, step),
    })
}

fn add_case(
    matched: &MatchedPicture,
    track: &Track,
    kind: ViolationKind,
    problem: &str,
    tally: &mut Tally,
) {
    tally.add_case(Case::new(kind, matched.scene.step, track.id.0), |case| {
        let message = format!("self-reported track {} {problem}", track.id);
        Example::in_scene(matched.scene, case, message).with_track(matched, track)
    });
}
