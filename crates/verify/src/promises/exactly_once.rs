//! Missing targets, duplicate tracks and ghosts. `delivery` checks the timing part of this promise.

use rustc_hash::FxHashMap;
use trackmesh_scenario::TargetId;
use trackmesh_types::{Source, Track, TrackId};

use super::{Case, Example, Tally, ViolationKind, ambiguity, ends::RESUME_CYCLES};
use crate::{history::Step, truth::GRACE_CYCLES, view::MatchedPicture};

pub const DUPLICATE_PICTURE_COUNT: u32 = 4;
pub const GHOST_CYCLES: Step = 8;

/// The numbers of successive pictures in which one target has had an extra track.
#[derive(Clone, Copy, Default)]
struct ExtraStreaks {
    any_count: u32,
    /// Leaves out the stale tracks whose target is unrecognizable.
    recognizable_count: u32,
}

#[derive(Default)]
pub struct ExactlyOnceChecker {
    extra_streaks: FxHashMap<TargetId, ExtraStreaks>,
    sourceless_tracks: FxHashMap<TrackId, SourcelessTrack>,
}

/// A track that has neither a source nor a transponder.
struct SourcelessTrack {
    /// Its first step without a source, or 0 if it could have gone on listing one.
    first_step: Step,
    /// The sources that it listed last, each with the step in which that use of the number ended.
    ends: Vec<(Source, Step)>,
}

impl SourcelessTrack {
    fn new(matched: &MatchedPicture, id: TrackId) -> Self {
        let (scene, previous) = (matched.scene, matched.previous.as_ref());
        let sources = previous.and_then(|it| it.find_track(id)).map_or(&[][..], |it| &it.sources);
        let find_end = |&source: &Source| {
            Some((source, scene.truth.sources.find_replaced(source)?.last_step + 1))
        };
        match sources.iter().map(find_end).collect() {
            Some(ends) => Self { first_step: scene.step, ends },
            None => Self { first_step: 0, ends: Vec::new() },
        }
    }
}

impl ExactlyOnceChecker {
    pub fn check_picture(&mut self, matched: &MatchedPicture, tally: &mut Tally) {
        let scene = matched.scene;
        let extend_streaks = |index| {
            let id = scene.get_target_id(index);
            let old = self.extra_streaks.get(&id).copied().unwrap_or_default();
            let is_matched = matched.find_matched_track(index).is_some();
            let (track_count, unrecognizable_count) = count_tracks(matched, index);
            let extend = |streak: u32, track_count: usize| {
                if track_count > usize::from(is_matched) { streak + 1 } else { 0 }
            };
            let any_count = extend(old.any_count, track_count);
            let recognizable_count =
                extend(old.recognizable_count, track_count - unrecognizable_count);
            (id, ExtraStreaks { any_count, recognizable_count })
        };
        self.extra_streaks =
            matched.matching.list_targets_with_extras().map(extend_streaks).collect();
        for index in scene.list_due() {
            check_matched_track(matched, index, tally);
            if !scene.is_excused() {
                tally.checked += 1;
                self.check_duplicates(matched, index, tally);
            }
        }
        let tracks = matched.picture.tracks.iter();
        let sourceless =
            tracks.filter(|track| track.sources.is_empty() && !track.is_self_reported());
        let mut old_tracks = std::mem::take(&mut self.sourceless_tracks);
        for &Track { id, .. } in sourceless {
            let track = old_tracks.remove(&id).unwrap_or_else(|| SourcelessTrack::new(matched, id));
            self.sourceless_tracks.insert(id, track);
        }
        if !scene.is_overloaded() {
            check_ghosts(matched, &self.sourceless_tracks, tally);
        }
    }

    fn check_duplicates(&self, matched: &MatchedPicture, target_index: usize, tally: &mut Tally) {
        let streaks = self.extra_streaks.get(&matched.scene.get_target_id(target_index));
        let Some(streaks) = streaks.filter(|s| s.any_count >= DUPLICATE_PICTURE_COUNT) else {
            return;
        };
        let (_, unrecognizable_count) = count_tracks(matched, target_index);
        if unrecognizable_count > 0 && streaks.recognizable_count < DUPLICATE_PICTURE_COUNT {
            tally.unrecognized += 1;
        } else {
            let problem = format!("has had an extra track in {} pictures", streaks.any_count);
            add_case(matched, target_index, ViolationKind::DuplicateTrack, problem, tally);
        }
    }
}

/// Returns the number of matched and extra tracks of a target, and how many of them are stale ones
/// beside which it may have a new track. The tracks of a radar whose fault has just started or
/// ended do not count.
fn count_tracks(matched: &MatchedPicture, target_index: usize) -> (usize, usize) {
    let (scene, target) = (matched.scene, matched.scene.get_target_id(target_index));
    let is_counted = |&index: &usize| {
        let track = &matched.picture.tracks[index];
        track.sources.iter().zip(&matched.matching.tracks[index].sources).any(|(source, record)| {
            record.is_some_and(|record| record.target == target)
                && !scene.truth.faulty_radars.is_in_transition(source.radar)
        })
    };
    let is_unrecognizable =
        |&index: &usize| matched.unrecognizable.contains(matched.picture.tracks[index].id, target);
    let indices = matched.matching.list_tracks(target_index).filter(is_counted);
    (indices.clone().count(), indices.filter(is_unrecognizable).count())
}

fn check_matched_track(matched: &MatchedPicture, target_index: usize, tally: &mut Tally) {
    let scene = matched.scene;
    let Some(Track { id, age_cycles, .. }) = matched.find_matched_track(target_index) else {
        if !scene.is_excused() {
            let problem = "has no matching track".into();
            add_case(matched, target_index, ViolationKind::MissingTarget, problem, tally);
        }
        return;
    };
    let is_replacement = |index: usize| {
        matched.picture.tracks[index].age_cycles <= GRACE_CYCLES
            && matched.matching.tracks[index].allowed.contains(&target_index)
    };
    let is_replaced = || {
        matched.unrecognizable.contains(*id, scene.get_target_id(target_index))
            && matched.matching.list_tracks(target_index).any(is_replacement)
    };
    if *age_cycles > GRACE_CYCLES && !scene.is_overloaded() && !is_replaced() {
        let problem = format!("has track {id}, which is {age_cycles} cycles old");
        add_case(matched, target_index, ViolationKind::TrackTooOld, problem, tally);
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
    let update_steps = (matched.matching.list_tracks(target_index))
        .map(|index| matched.get_update_step(&matched.picture.tracks[index]));
    let update_step = update_steps.min().unwrap_or(scene.step);
    let unresolved = ambiguity::find_unresolved(scene, target_index, update_step);
    let case = Case {
        ambiguous: unresolved.is_some(),
        hinted: matched.has_hint(target_index, None),
        ..Case::new(kind, scene.step, id)
    };
    tally.add_case(case, |case| {
        let message = format!("due target {id} {problem}");
        let example = Example::in_scene(scene, case, message).with_target(matched, id);
        let other =
            unresolved.or_else(|| ambiguity::list_confusable(scene, id, update_step).next());
        other.into_iter().fold(example, |example, other| example.with_target(matched, other))
    });
}

/// A stale track cannot list an ended source whose number is in use again. It then stays without
/// sources for the cycles in which it can resume, but no longer than it could with them.
fn check_ghosts(
    matched: &MatchedPicture,
    sourceless_tracks: &FxHashMap<TrackId, SourcelessTrack>,
    tally: &mut Tally,
) {
    let scene = matched.scene;
    for (track, resolved) in matched.picture.tracks.iter().zip(&matched.matching.tracks) {
        let is_held =
            resolved.sources.iter().flatten().any(|record| record.last_step == scene.step);
        let sourceless = sourceless_tracks.get(&track.id);
        if is_held || (track.sources.is_empty() && sourceless.is_none()) {
            continue;
        }
        let resumable = sourceless.filter(|it| {
            track.is_stale() && u64::from(scene.step - it.first_step) <= RESUME_CYCLES
        });
        if resumable.is_some_and(|it| it.ends.is_empty()) {
            continue;
        }
        let find_end = |&source| Some((source, scene.truth.sources.find_end_step(source)?));
        let former_ends = resumable.iter().flat_map(|it| &it.ends).map(|&end| Some(end));
        let mut ends = track.sources.iter().map(find_end).chain(former_ends);
        let last_end_step = ends.try_fold(0, |last_step, end| {
            Some(matched.known_ends.find_final_end_step(scene, end?, GHOST_CYCLES)?.max(last_step))
        });
        let Some(end_step) = last_end_step.filter(|_| scene.step >= GHOST_CYCLES) else { continue };
        tally.add_case(Case::new(ViolationKind::Ghost, scene.step, track.id.0), |case| {
            let message = format!(
                "track {} stands, but established radars had ended all its sources by step {end_step}",
                track.id
            );
            Example::in_scene(scene, case, message).with_track(matched, track)
        });
    }
}
