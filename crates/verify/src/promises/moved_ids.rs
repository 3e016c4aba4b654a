//! An ID whose pair was settled does not pass to another target.

use rustc_hash::FxHashMap;
use trackmesh_scenario::TargetId;
use trackmesh_types::{Source, Track, TrackId};

use super::{Case, Example, Tally, ViolationKind, ambiguity, example::format_source};
use crate::{history::Step, truth::SourceRecord, view::MatchedPicture};

/// The last picture of a pair that has been settled.
struct SettledPair {
    target: TargetId,
    is_clutter: bool,
    step: Step,
    update_step: Step,
    sources: Vec<(Source, SourceRecord)>,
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
            let is_clutter = scene.truth.get_frame().targets[index].state.group.is_none();
            let old = self.pairs.remove(&track.id);
            if let Some(old) = old.as_ref().filter(|old| old.target != target) {
                check_move(matched, track, old, (target, is_clutter), tally);
            }
            let is_continued = old.as_ref().is_some_and(|old| old.target == target);
            if matching.is_settled[track_index] || is_continued {
                let mut sources = old.map(|old| old.sources).unwrap_or_default();
                sources.clear();
                let records = track.sources.iter().zip(&matching.tracks[track_index].sources);
                sources.extend(records.filter_map(|(&source, &record)| Some((source, record?))));
                let update_step = matched.get_update_step(track);
                let pair =
                    SettledPair { target, is_clutter, step: scene.step, update_step, sources };
                self.pairs.insert(track.id, pair);
            }
        }
    }
}

fn check_move(
    matched: &MatchedPicture,
    track: &Track,
    old: &SettledPair,
    (new_target, is_new_clutter): (TargetId, bool),
    tally: &mut Tally,
) {
    let (scene, sources) = (matched.scene, &matched.scene.truth.sources);
    let is_live = |(source, record): &&(Source, SourceRecord)| sources.is_live(*source, record);
    let live_source = old.sources.iter().find(is_live).map(|&(source, _)| source);
    // Two successive false tracks at one position give the same data as one that breaks.
    if live_source.is_none() && old.is_clutter && is_new_clutter {
        return;
    }
    let kind = live_source.map_or(ViolationKind::IdReassigned, |_| ViolationKind::IdMoved);
    let ambiguous = ambiguity::list_confusable(scene, old.target, old.update_step).next().is_some();
    let case = Case { ambiguous, ..Case::new(kind, scene.step, track.id.0) };
    tally.add_case(case, |case| {
        let source_state = match live_source {
            Some(source) => format!("its source {} has not ended", format_source(source)),
            None => "all its sources have ended".to_owned(),
        };
        let message = format!(
            "ID {} is paired with target {new_target}, but was settled on target {} until step {}, \
             and {source_state}",
            track.id, old.target, old.step
        );
        Example::in_scene(scene, case, message)
            .with_previous_track(matched, track.id)
            .with_target(matched, old.target)
            .with_target(matched, new_target)
    });
}
