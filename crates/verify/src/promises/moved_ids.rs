//! An ID whose pair was settled does not pass to another target while one of its sources lasts.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use trackmesh_scenario::TargetId;
use trackmesh_types::{Source, Track, TrackId};

use super::{Case, Example, Tally, ViolationKind, ambiguity, example::format_source};
use crate::{history::Step, view::MatchedPicture};

/// The last picture of a pair that has been settled.
struct SettledPair {
    target: TargetId,
    step: Step,
    update_step: Step,
    sources: Arc<[Source]>,
}

#[derive(Default)]
pub struct MovedIdChecker {
    pairs: FxHashMap<TrackId, SettledPair>,
}

impl MovedIdChecker {
    pub fn check_picture(&mut self, matched: &MatchedPicture, tally: &mut Tally) {
        let (scene, matching) = (matched.scene, &matched.matching);
        if matched.previous.is_none() {
            self.pairs.clear();
        }
        for ended in &matched.picture.ended {
            self.pairs.remove(&ended.id);
        }
        for (track_index, track) in matched.picture.tracks.iter().enumerate() {
            let Some(index) = matching.pairs.target_of_track[track_index] else { continue };
            let target = scene.get_target_id(index);
            let old = self.pairs.remove(&track.id);
            if let Some(old) = old.as_ref().filter(|old| old.target != target) {
                check_move(matched, track, old, target, tally);
            }
            if matching.is_settled[track_index] || old.is_some_and(|old| old.target == target) {
                let (update_step, sources) =
                    (matched.get_update_step(track), track.sources.clone());
                let pair = SettledPair { target, step: scene.step, update_step, sources };
                self.pairs.insert(track.id, pair);
            }
        }
    }
}

fn check_move(
    matched: &MatchedPicture,
    track: &Track,
    old: &SettledPair,
    new_target: TargetId,
    tally: &mut Tally,
) {
    let (scene, sources) = (matched.scene, &matched.scene.truth.sources);
    // A number that is in use again names another local track.
    let is_live = |source: &&Source| {
        sources.find(**source).is_some_and(|record| record.first_step <= old.step)
            && sources.find_end_step(**source).is_none()
    };
    let Some(&live_source) = old.sources.iter().find(is_live) else { return };
    let ambiguous = ambiguity::list_confusable(scene, old.target, old.update_step).next().is_some();
    let case = Case { ambiguous, ..Case::new(ViolationKind::IdMoved, scene.step, track.id.0) };
    tally.add_case(case, |case| {
        let message = format!(
            "ID {} is paired with target {new_target}, but was settled on target {} until step {}, \
             and its source {} has not ended",
            track.id,
            old.target,
            old.step,
            format_source(live_source)
        );
        Example::in_scene(scene, case, message)
            .with_previous_track(matched, track.id)
            .with_target(matched, old.target)
            .with_target(matched, new_target)
    });
}
