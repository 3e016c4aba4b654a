//! Missing targets, doubles and ghosts. `delivery` checks the timing part of this promise.

use rustc_hash::FxHashMap;
use trackmesh_scenario::TargetId;
use trackmesh_types::{Source, Track};

use super::{Case, Example, Tally, ViolationKind, ambiguity};
use crate::{
    history::Step,
    truth::{GRACE_CYCLES, Vantage},
    view::{MatchedPicture, Scene},
};

const DOUBLE_PICTURE_COUNT: u32 = 4;
pub const GHOST_CYCLES: Step = 8;

#[derive(Default)]
pub struct ExactlyOnceChecker {
    /// The number of successive pictures in which each target has had an extra track.
    extra_streaks: FxHashMap<TargetId, u32>,
}

impl ExactlyOnceChecker {
    pub fn check_picture(&mut self, matched: &MatchedPicture, tally: &mut Tally) {
        let scene = matched.scene;
        self.extra_streaks = (matched.matching.list_targets_with_extras())
            .map(|index| scene.get_target_id(index))
            .map(|id| (id, self.extra_streaks.get(&id).unwrap_or(&0) + 1))
            .collect();
        for index in scene.list_due() {
            let mut report = |kind, problem: String| add_case(matched, index, kind, problem, tally);
            match matched.find_matched_track(index) {
                None if !scene.is_warmup() => {
                    report(ViolationKind::MissingTarget, "has no matching track".into());
                }
                Some(Track { id, age_cycles, .. }) if *age_cycles > GRACE_CYCLES => {
                    let problem = format!("has track {id}, which is {age_cycles} cycles old");
                    report(ViolationKind::TrackTooOld, problem);
                }
                _ => {}
            }
            let streak = self.extra_streaks.get(&scene.get_target_id(index)).copied().unwrap_or(0);
            if streak >= DOUBLE_PICTURE_COUNT && !scene.is_warmup() {
                report(
                    ViolationKind::Double,
                    format!("has had an extra track in {streak} pictures"),
                );
            }
            tally.checked += u64::from(!scene.is_warmup());
        }
        let tracks = matched.picture.tracks.iter().zip(&matched.matching.tracks);
        let unheld = tracks.filter(|(_, resolved)| {
            resolved.sources.iter().flatten().all(|record| record.last_step < scene.step)
        });
        for (track, _) in unheld.filter(|(track, _)| is_ghost(scene, track)) {
            tally.add_case(Case::new(ViolationKind::Ghost, scene.step, track.id.0), |case| {
                let message = format!(
                    "track {} stands {GHOST_CYCLES} cycles after all its sources ended",
                    track.id
                );
                Example::in_scene(scene, case, message).with_track(matched, track)
            });
        }
    }
}

fn add_case(
    matched: &MatchedPicture,
    target_index: usize,
    kind: ViolationKind,
    problem: String,
    tally: &mut Tally,
) {
    let scene = matched.scene;
    let id = scene.get_target_id(target_index);
    let extras = matched.matching.get_extras(target_index).iter();
    let tracks = extras.map(|&index| &matched.picture.tracks[index]);
    let update_steps = (tracks.chain(matched.find_matched_track(target_index)))
        .map(|track| matched.get_update_step(track));
    let update_step = update_steps.min().unwrap_or(scene.step);
    let unresolved = ambiguity::find_unresolved(scene, target_index, update_step);
    let case = Case { ambiguous: unresolved.is_some(), ..Case::new(kind, scene.step, id) };
    tally.add_case(case, |case| {
        let message = format!("due target {id} {problem}");
        let example = Example::in_scene(scene, case, message).with_target(matched, id);
        let other =
            unresolved.or_else(|| ambiguity::list_confusable(scene, id, update_step).next());
        other.into_iter().fold(example, |example, other| example.with_target(matched, other))
    });
}

fn is_ghost(scene: &Scene, track: &Track) -> bool {
    let Some(deadline_step) = scene.step.checked_sub(GHOST_CYCLES) else { return false };
    // The radar must stay established for the 3 cycles in which it reports the end.
    let could_report_end = |radar, step| {
        let is_established = |step| scene.connectivity.is_established(scene.vantage, radar, step);
        // A partition answers only for the ends that it could learn of as a partition.
        let is_in_scope = match scene.vantage {
            Vantage::Global => true,
            Vantage::Partition(server) => scene.connectivity.is_cut_off(server, step),
        };
        is_in_scope && is_established(step) && is_established(step + GRACE_CYCLES)
    };
    let is_ended = |&source: &Source| {
        scene.truth.sources.find_end_step(source).is_some_and(|end_step| {
            (end_step..=deadline_step).rev().any(|step| could_report_end(source.radar, step))
        })
    };
    track.sources.iter().all(is_ended)
}
