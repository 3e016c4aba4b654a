//! A target keeps its ID, and an ended ID is never used again.

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_scenario::TargetId;
use trackmesh_types::{EndReason, Source, TrackId};

use super::{
    Case, Example, Tally, ViolationKind, ambiguity, ends, exactly_once::GHOST_CYCLES,
    moved_ids::MovedIdChecker,
};
use crate::{
    history::Step,
    truth::{GRACE_CYCLES, Vantage},
    view::{MatchedPicture, Scene, find_conclusive_step},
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
    /// The pair of track `id` and the target has been settled.
    is_settled: bool,
    /// Track `id` stands, or stood when it ended, beside a new one for an unrecognizable target.
    is_unrecognizable: bool,
}

#[derive(Default)]
pub struct StableIdChecker {
    identities: FxHashMap<TargetId, Identity>,
    /// The reason is `None` if the end was in a saved picture that no client saw.
    ends: FxHashMap<TrackId, Option<EndReason>>,
    /// The tracks that ended as lost under 5 cycles after their radars could first report the end.
    prematurely_lost_ids: FxHashSet<TrackId>,
    /// The IDs that the first picture of the present partition lacked.
    absent_ids: FxHashSet<TrackId>,
    moved_ids: MovedIdChecker,
}

impl StableIdChecker {
    /// Discards the ID of each target. An ended ID still must not be used again.
    pub fn reset_identities(&mut self) {
        *self = Self { ends: std::mem::take(&mut self.ends), ..Self::default() };
    }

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
        self.moved_ids.check_picture(matched, tally);
        self.check_unrecognizable(matched, tally);
        let scene = matched.scene;
        let mut changed = Vec::new();
        for (index, coverage) in scene.coverage.iter().enumerate() {
            let Some(track_index) = matched.matching.pairs.track_of_target[index] else { continue };
            let (track, target, step) =
                (&matched.picture.tracks[track_index], scene.get_target_id(index), scene.step);
            let update_step = matched.get_update_step(track);
            let mut is_settled = matched.matching.is_settled[track_index];
            if let Some(identity) = self.identities.get_mut(&target).filter(|i| i.id == track.id) {
                is_settled |= identity.is_settled;
                *identity = Identity { update_step, is_settled, ..*identity };
            }
            if !coverage.is_due {
                continue;
            }
            let identity = Identity {
                id: track.id,
                due_step: step,
                update_step,
                held_step: step,
                connected_step: step,
                was_out_of_view: false,
                is_settled,
                is_unrecognizable: matched.unrecognizable.contains(track.id, target),
            };
            let old = self.identities.insert(target, identity).filter(|_| !scene.is_warmup());
            let Some(old) = old else { continue };
            tally.checked += u64::from(!scene.is_excused());
            if self.is_change_allowed(&old, track.id)
                || is_unmixing(matched, target, &old, track.id)
            {
                continue;
            }
            if old.is_unrecognizable && !self.is_merged_into_newer(old.id) {
                tally.unrecognized += 1;
            } else {
                changed.push(index);
                if !scene.is_excused() {
                    self.add_change(matched, target, &old, track.id, tally);
                }
            }
        }
        changed
    }

    /// Updates `Identity::is_unrecognizable`, and checks that a stale track which is merged with
    /// its replacement keeps the older ID.
    fn check_unrecognizable(&mut self, matched: &MatchedPicture, tally: &mut Tally) {
        let (scene, unrecognizable) = (matched.scene, matched.unrecognizable);
        for (id, target) in unrecognizable.list_previous().chain(unrecognizable.list_current()) {
            let is_present = matched.picture.find_track(id).is_some();
            if let Some(identity) = self.identities.get_mut(&target).filter(|i| i.id == id) {
                identity.is_unrecognizable = !is_present || unrecognizable.contains(id, target);
            } else if self.is_merged_into_newer(id) && !scene.is_excused() {
                tally.add_case(Case::new(ViolationKind::IdChanged, scene.step, target), |case| {
                    let message = format!("ID {id} of target {target} was merged into a newer ID");
                    let example = Example::in_scene(scene, case, message);
                    example.with_previous_track(matched, id).with_target(matched, target)
                });
            }
        }
    }

    fn is_merged_into_newer(&self, id: TrackId) -> bool {
        matches!(self.ends.get(&id), Some(&Some(EndReason::Merged { into })) if id.is_older_than(into))
    }

    fn check_reuse(&mut self, matched: &MatchedPicture, tally: &mut Tally) {
        if matched.previous.is_none() && matched.scene.vantage != Vantage::Global {
            self.ends.clear();
            self.prematurely_lost_ids.clear();
            // A reset lists no ends. When partitions meet, the older of a target's IDs survives.
            let old_ids = self.identities.values().map(|identity| identity.id);
            self.absent_ids =
                old_ids.filter(|&id| matched.picture.find_track(id).is_none()).collect();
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
            let end_step = find_conclusive_step(scene, source).unwrap_or(scene.step);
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
                Some(&Some(EndReason::Merged { into })) if into.is_older_than(id) => id = into,
                Some(None) => return new_id.is_older_than(id) || old.was_out_of_view,
                Some(Some(EndReason::Expired)) => return true,
                // The rule against ghosts forces this end while only cut-off radars hold the
                // target, and an ended ID cannot return. See journal/checker-definitions.md.
                Some(Some(EndReason::Lost)) => {
                    return old.was_out_of_view && !self.prematurely_lost_ids.contains(&id);
                }
                None if self.absent_ids.contains(&id) => return new_id.is_older_than(id),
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
        let index = scene.truth.get_frame().find_index(target);
        let hinted = index.is_some_and(|index| matched.has_hint(index, Some(old.id)));
        tally.add_case(Case { ambiguous: other.is_some(), hinted, ..case }, |case| {
            let fate = match self.ends.get(&old.id) {
                None => "has not ended".into(),
                Some(None) => "ended in a picture that no client got".into(),
                Some(Some(reason)) => format!("ended as {reason:?}"),
            };
            let pair_state = if old.is_settled { "settled" } else { "not settled" };
            let message = format!(
                "target {target} has ID {new_id}, but had {} when due in step {} ({pair_state}); that ID {fate}",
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

/// Returns whether a pair that is not settled changed to a track that listed a source of `target`
/// in the last picture, while the old ID is still there.
fn is_unmixing(
    matched: &MatchedPicture,
    target: TargetId,
    old: &Identity,
    new_id: TrackId,
) -> bool {
    let sources = &matched.scene.truth.sources;
    let is_target = |&source: &Source| sources.find(source).is_some_and(|r| r.target == target);
    let previous_track = matched.previous.as_ref().and_then(|picture| picture.find_track(new_id));
    !old.is_settled
        && matched.picture.find_track(old.id).is_some()
        && previous_track.is_some_and(|track| track.sources.iter().any(is_target))
}
