//! Holds the partial pictures of one node to the promises about tracks.

use trackmesh_types::NodeId;

use super::{Tally, TrackCheckers};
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
            && (step + 1 - STABLE_CYCLES..=step)
                .all(|step| connectivity.is_partition_unchanged(server, step))
    }

    /// Before the partition is judged, `tally` is `None` and the picture only builds up history.
    pub fn check_step(
        &mut self,
        scene: &Scene,
        picture: Option<DeliveredPicture>,
        tally: Option<&mut Tally>,
    ) {
        self.checkers.stable_ids.observe_scene(scene);
        let Some(matched) = self.matcher.match_picture(scene, picture) else { return };
        let mut discarded = Tally::new(0);
        let tally = tally.unwrap_or(&mut discarded);
        self.checkers.exactly_once.check_picture(&matched, tally);
        self.checkers.stable_ids.check_picture(&matched, tally);
        self.checkers.no_silent_drop.check_picture(&matched, tally);
    }
}
