//! Holds the partial pictures of one node to the promises about tracks.

use trackmesh_types::NodeId;

use super::{
    hints::HintCounts,
    kinematics::KinematicsChecker,
    statements,
    verdicts::{Promises, TrackCheckers},
};
use crate::{
    history::Step,
    truth::Connectivity,
    view::{DeliveredPicture, Matcher, Scene},
};

/// A partition is judged after it has been unchanged for this many cycles.
const STABLE_CYCLES: Step = 5;

#[derive(Default)]
pub struct PartitionChecker {
    matcher: Matcher,
    checkers: TrackCheckers,
}

impl PartitionChecker {
    pub fn is_judged(connectivity: &Connectivity, server: NodeId, step: Step) -> bool {
        step >= STABLE_CYCLES
            && (step + 1 - STABLE_CYCLES..=step).all(|step| {
                connectivity.is_partition_unchanged(server, step)
                    && !connectivity.is_meeting_completed(server, step)
            })
    }

    /// Forgets the partition that has changed.
    pub fn restart(&mut self) {
        *self = Self { matcher: self.matcher.restart(), ..Self::default() };
    }

    pub fn get_matcher(&self) -> &Matcher {
        &self.matcher
    }

    /// Before the partition is judged, its picture only builds up history.
    pub fn check_step(
        &mut self,
        scene: &Scene,
        picture: Option<DeliveredPicture>,
        is_judged: bool,
        kinematics: &mut KinematicsChecker,
        hint_counts: &mut HintCounts,
        promises: &mut Promises,
    ) {
        self.checkers.stable_ids.observe_scene(scene);
        self.checkers.transponders.observe_scene(scene);
        self.checkers.self_reports.observe_scene(scene);
        let Some(matched) = self.matcher.match_picture(scene, picture) else { return };
        kinematics.check_picture(&matched, &mut promises.true_picture);
        statements::check_tracks(&matched, &mut promises.true_picture);
        self.checkers.hints.check_picture(&matched, hint_counts, &mut promises.true_picture);
        let mut discarded = Promises::new(0);
        let Promises { partial_label, true_picture, .. } =
            if is_judged { promises } else { &mut discarded };
        partial_label.count_promise("exactly_once", |tally| {
            self.checkers.exactly_once.check_picture(&matched, tally);
            self.checkers.self_reports.check_ghosts(&matched, tally);
        });
        partial_label.count_promise("stable_ids", |tally| {
            self.checkers.stable_ids.check_picture(&matched, tally);
        });
        self.checkers.no_silent_drop.check_picture(&matched, partial_label);
        self.checkers.self_reports.check_ages(&matched, partial_label);
        self.checkers.observation_ages.check_picture(
            &matched,
            &self.checkers.self_reports,
            partial_label,
        );
        self.checkers.not_watching.check_picture(&matched, true_picture);
        self.checkers.transponders.check_picture(&matched, true_picture);
    }
}
