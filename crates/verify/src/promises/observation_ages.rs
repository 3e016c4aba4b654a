//! No track claims a newer observation than can have entered it.

use rustc_hash::FxHashMap;
use trackmesh_types::{EndReason, Source, Track, TrackId, TrackOrigin};

use super::{
    Case, Example, Tally, ViolationKind, ends,
    self_reports::{SelfReportChecker, can_deliver},
    transponder_truth::find_transponder_target,
};
use crate::{
    history::Step,
    matching::ResolvedTrack,
    truth::{GRACE_CYCLES, SourceRecord},
    view::MatchedPicture,
};

/// `observation_age_s` is in whole seconds.
const TOLERANCE_S: f64 = 1.0;

#[derive(Default)]
pub struct ObservationAgeChecker {
    /// For each track of the last picture, the time of the newest observation that can be in it.
    newest_times_s: FxHashMap<TrackId, f64>,
    previous_step: Step,
}

impl ObservationAgeChecker {
    pub fn check_picture(
        &mut self,
        matched: &MatchedPicture,
        self_reports: &SelfReportChecker,
        tally: &mut Tally,
    ) {
        let scene = matched.scene;
        if matched.previous.is_none() {
            *self = Self::default();
        }
        let mut inherited_times_s = std::mem::take(&mut self.newest_times_s);
        let ends = ends::collect_ends(matched);
        for (&id, _) in ends.iter().filter(|end| matches!(end.1, EndReason::Merged { .. })) {
            let survivor = ends::find_survivor(&matched.picture, &ends, id);
            if let Some((survivor, &time_s)) = survivor.zip(inherited_times_s.get(&id)) {
                let survivor_time_s = inherited_times_s.entry(survivor.id).or_insert(time_s);
                *survivor_time_s = survivor_time_s.max(time_s);
            }
        }
        for (track, resolved) in matched.picture.tracks.iter().zip(&matched.matching.tracks) {
            let parent_id = match track.origin {
                Some(TrackOrigin::SplitFrom(id)) => Some(id),
                _ => None,
            };
            let inherited_s =
                (inherited_times_s.get(&track.id)).or_else(|| inherited_times_s.get(&parent_id?));
            let fix_step = find_transponder_target(scene.truth, track)
                .and_then(|target| self_reports.find_deliverable_step(target));
            // A radar observation is never newer than the data that holds it.
            let data_time_s = f64::from(matched.get_update_step(track));
            let listed_s = find_newest_time_s(resolved.sources.iter().flatten().copied());
            let mut newest_s = (inherited_s.copied().into_iter().chain(fix_step.map(f64::from)))
                .fold(listed_s.min(data_time_s), f64::max);
            let claimed_s = f64::from(scene.step) - f64::from(track.observation_age_s);
            if claimed_s > newest_s + TOLERANCE_S {
                let unlisted_s = self.find_unlisted_time_s(matched, track, resolved);
                newest_s = newest_s.max(unlisted_s.min(data_time_s));
            }
            // A track without any true source or transponder breaks other promises.
            if claimed_s > newest_s + TOLERANCE_S && newest_s.is_finite() {
                add_case(matched, track, newest_s, tally);
            }
            self.newest_times_s.insert(track.id, newest_s);
        }
        self.previous_step = scene.step;
    }

    /// Returns the time of the newest observation that can have entered `track` since the last
    /// picture from a source that it does not list: one that has since ended, or that it listed in
    /// that picture, or that no track lists yet.
    fn find_unlisted_time_s(
        &self,
        matched: &MatchedPicture,
        track: &Track,
        resolved: &ResolvedTrack,
    ) -> f64 {
        let (scene, sources) = (matched.scene, &matched.scene.truth.sources);
        let previous_track = matched.previous.as_ref().and_then(|p| p.find_track(track.id));
        let previous_records = (previous_track.iter().flat_map(|track| track.sources.iter()))
            .filter_map(|&source| sources.find(source));
        let could_enter = |(source, record): &(Source, SourceRecord)| {
            if record.last_step < scene.step {
                return record.last_step + GRACE_CYCLES >= self.previous_step;
            }
            let counts = matched.listings.get_radar_counts(source.radar);
            counts[record.observation_index as usize] == 0 && can_deliver(scene, source.radar)
        };
        let targets =
            resolved.targets.iter().copied().chain(find_transponder_target(scene.truth, track));
        let records = targets.flat_map(|target| sources.list_records(target)).filter(could_enter);
        find_newest_time_s(records.map(|(_, record)| record).chain(previous_records))
    }
}

fn find_newest_time_s(records: impl Iterator<Item = SourceRecord>) -> f64 {
    records.map(|record| record.observation_time_s.into()).fold(f64::NEG_INFINITY, f64::max)
}

fn add_case(matched: &MatchedPicture, track: &Track, newest_s: f64, tally: &mut Tally) {
    let scene = matched.scene;
    tally.add_case(Case::new(ViolationKind::WrongObservationAge, scene.step, track.id.0), |case| {
        let message = format!(
            "track {} claims observation_age_s {}, but the newest observation that can have \
             entered it is {:.2} s old",
            track.id,
            track.observation_age_s,
            f64::from(scene.step) - newest_s
        );
        (Example::in_scene(scene, case, message).with_previous_track(matched, track.id))
            .with_track(matched, track)
    });
}
