//! A binding of a transmitter to radar sources is confirmed only by a later fix.

use rustc_hash::FxHashMap;
use trackmesh_scenario::TargetId;
use trackmesh_types::TransponderStatus;

use super::{
    Case, Example, Tally, ViolationKind,
    transponder_truth::{find_status, find_transponder_target},
};
use crate::{history::Step, view::MatchedPicture};

#[derive(Default)]
pub struct ConfirmationChecker {
    /// The last step whose picture showed each transmitter without radar sources, or not at all,
    /// until its next binding is confirmed.
    unbound_steps: FxHashMap<TargetId, Step>,
}

impl ConfirmationChecker {
    /// `sent_steps` has the last step in which each transmitter sent a fix.
    pub fn check_picture(
        &mut self,
        matched: &MatchedPicture,
        sent_steps: &FxHashMap<TargetId, Step>,
        tally: &mut Tally,
    ) {
        let scene = matched.scene;
        let mut unbound_steps: FxHashMap<_, _> =
            sent_steps.keys().map(|&target| (target, scene.step)).collect();
        for track in matched.picture.tracks.iter().filter(|track| !track.sources.is_empty()) {
            let Some(target) = find_transponder_target(scene.truth, track) else { continue };
            unbound_steps.remove(&target);
            let unbound_step =
                self.unbound_steps.get(&target).filter(|_| matched.previous.is_some());
            let Some(&unbound_step) = unbound_step else { continue };
            if find_status(track) != Some(TransponderStatus::Confirmed) {
                unbound_steps.insert(target, unbound_step);
            } else if sent_steps.get(&target) <= Some(&unbound_step) {
                tally.add_case(Case::new(ViolationKind::ConfirmedEarly, scene.step, target), |case| {
                    let message = format!(
                        "track {} is confirmed, but its transponder had no radar source in step \
                         {unbound_step}, and has sent no later fix",
                        track.id
                    );
                    Example::in_scene(scene, case, message).with_track(matched, track)
                });
            }
        }
        self.unbound_steps = unbound_steps;
    }
}
