//! A target keeps its ID, and an ended ID is never used again.

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_scenario::TargetId;
use trackmesh_types::{EndReason, Source, TrackId};

use super::{Case, Example, Tally, ViolationKind, ambiguity, ends, exactly_once::GHOST_CYCLES};
use crate::{
    history::Step,
    truth::{GRACE_CYCLES, Vantage},
    view::{MatchedPicture, Scene},
};

/// What is known of a target since it was last due and matched.
#[derive(Clone, Copy)]
struct Identity {
    id: TrackId,
    due_step: Step,
    /// The step of the newest data in track `id` while it was matched to the target.
    update_step: Step,
    /// The last steps in which a running radar, and a connected one, held the target.
    held_step: Step,
    connected_step: Step,
    /// Over 3 successive cycles passed in which no connected radar held the target.
    was_out_of_view: bool,
}

#[derive(Default)]
pub struct StableIdChecker {
    identities: FxHashMap<TargetId, Identity>,
    /// The reason is `None` if the end was in a saved picture that no client saw.
    ends: FxHashMap<TrackId, Option<EndReason>>,
    /// The tracks that ended as lost under 5 cycles after their radars could first report the end.
    prematurely_lost_ids: FxHashSet<TrackId>,
}

impl StableIdChecker {
    /// Must be called in every cycle, also in one without a picture.
    pub fn observe_scene(&mut self, scene: &Scene) {
        self.identities.retain(|&target, identity| {
            if let Some(index) = scene.truth.get_frame().find_index(target) {
                if !scene.truth.get_holdings(index).is_empty() {
                    identity.held_step = scene.step;
                }
                if scene.coverage[index].is_held_by_connected {
                    identity.connected_step = scene.step;
                }
            }
            identity.was_out_of_view |= scene.step - identity.connected_step > GRACE_CYCLES;
            scene.step - identity.held_step <= GRACE_CYCLES
        });
    }

    /// Returns the frame indices of the targets whose ID changed, ambiguous cases included.
    pub fn check_picture(&mut self, matched: &MatchedPicture, tally: &mut Tally) -> Vec<usize> {
        self.check_reuse(matched, tally);
        self.record_premature_losses(matched);
        let scene = matched.scene;
        let mut changed = Vec::new();
        for (index, coverage) in scene.coverage.iter().enumerate() {
            let Some(track) = matched.find_matched_track(index) else { continue };
            let (target, step) = (scene.get_target_id(index), scene.step);
            let update_step = matched.get_update_step(track);
            if !coverage.is_due {
                if let Some(identity) =
                    self.identities.get_mut(&target).filter(|i| i.id == track.id)
                {
                    identity.update_step = update_step;
                }
                continue;
            }
            let identity = Identity {
                id: track.id,
                due_step: step,
                update_step,
                held_step: step,
                connected_step: step,
                was_out_of_view: false,
            };
            let old = self.identities.insert(target, identity).filter(|_| !scene.is_warmup());
            let Some(old) = old else { continue };
            tally.checked += 1;
            if !self.is_change_allowed(&old, track.id) {
                changed.push(index);
                self.add_change(matched, target, &old, track.id, tally);
            }
        }
        changed
    }

    fn check_reuse(&mut self, matched: &MatchedPicture, tally: &mut Tally) {
        if matched.previous.is_none() {
            self.ends.clear();
            self.prematurely_lost_ids.clear();
        }
        if let Some(previous) =
            matched.previous.as_ref().filter(|_| ends::has_unobserved_ends(matched))
        {
            let ids = previous.tracks.iter().map(|track| track.id);
            self.ends.extend(
                ids.filter(|&id| matched.picture.find_track(id).is_none()).map(|id| (id, None)),
            );
        }
        self.ends
            .extend(ends::collect_ends(matched).into_iter().map(|(id, reason)| (id, Some(reason))));
        let scene = matched.scene;
        let mut last_id = None;
        for track in &matched.picture.tracks {
            let is_unordered = last_id.replace(track.id) >= Some(track.id);
            let reason = self.ends.remove(&track.id);
            if reason.is_some() || is_unordered {
                tally.add_case(
                    Case::new(ViolationKind::IdReused, scene.step, track.id.0),
                    |case| {
                        let message = match reason {
                            Some(_) => format!("ID {} is in use after its end", track.id),
                            None => format!("ID {} is repeated or out of order", track.id),
                        };
                        Example::in_scene(scene, case, message).with_track(matched, track)
                    },
                );
            }
        }
    }

    fn record_premature_losses(&mut self, matched: &MatchedPicture) {
        let (scene, Some(previous)) = (matched.scene, &matched.previous) else { return };
        let could_be_known = |&source: &Source| {
            let end_step = scene.truth.sources.find_end_step(source).unwrap_or(scene.step);
            let first_step = (end_step..scene.step).find(|&step| {
                scene.connectivity.can_exchange_frames(scene.vantage, source.radar, step)
            });
            // Without a majority no source can resume a track, but the rule against ghosts applies.
            let could_resume = |&step: &Step| {
                scene.vantage != Vantage::Global || scene.connectivity.has_majority(step)
            };
            let steps = first_step.unwrap_or(scene.step)..scene.step;
            steps.len() >= GHOST_CYCLES as usize
                || steps.filter(could_resume).count() as u64 >= ends::RESUME_CYCLES
        };
        let premature = (matched.picture.ended.iter())
            .filter(|ended| ended.reason == EndReason::Lost)
            .filter_map(|ended| previous.find_track(ended.id))
            .filter(|track| !track.sources.iter().all(could_be_known));
        self.prematurely_lost_ids.extend(premature.map(|track| track.id));
    }

    fn is_change_allowed(&self, old: &Identity, new_id: TrackId) -> bool {
        let mut id = old.id;
        while id != new_id {
            match self.ends.get(&id) {
                Some(&Some(EndReason::Merged { into })) if into < id => id = into,
                Some(None) => return new_id < id || old.was_out_of_view,
                Some(Some(EndReason::Expired)) => return true,
                // The rule against ghosts forces this end while only cut-off radars hold the
                // target, and an ended ID cannot return. See journal/checker-definitions.md.
                Some(Some(EndReason::Lost)) => {
                    return old.was_out_of_view && !self.prematurely_lost_ids.contains(&id);
                }
                _ => return false,
            }
        }
        true
    }

    fn add_change(
        &self,
        matched: &MatchedPicture,
        target: TargetId,
        old: &Identity,
        new_id: TrackId,
        tally: &mut Tally,
    ) {
        let scene = matched.scene;
        let other = ambiguity::list_confusable(scene, target, old.update_step).next();
        let case = Case::new(ViolationKind::IdChanged, scene.step, target);
        tally.add_case(Case { ambiguous: other.is_some(), ..case }, |case| {
            let fate = match self.ends.get(&old.id) {
                None => "has not ended".into(),
                Some(None) => "ended in a picture that no client got".into(),
                Some(Some(reason)) => format!("ended as {reason:?}"),
            };
            let message = format!(
                "target {target} has ID {new_id}, but had {} when due in step {}; that ID {fate}",
                old.id, old.due_step
            );
            let mut example = Example::in_scene(scene, case, message)
                .with_previous_track(matched, old.id)
                .with_previous_track(matched, new_id)
                .with_target(matched, target);
            if let Some(old_track) = matched.picture.find_track(old.id) {
                example = example.with_track(matched, old_track);
            }
            other.into_iter().fold(example, |example, other| example.with_target(matched, other))
        });
    }
}
