//! `possibly` is rare, and names the stale track of an unrecognizable target.

use std::collections::BTreeMap;

use trackmesh_scenario::TargetId;
use trackmesh_types::{Domain, EndReason, Track, TrackId};

use super::{Case, Example, Tally, ViolationKind, ends, exactly_once::DUPLICATE_PICTURE_COUNT};
use crate::{
    figures::compute_ratio,
    history::{History, Step},
    truth::GRACE_CYCLES,
    view::MatchedPicture,
};

const MIN_FRESH_COUNT: u64 = 1000;
const MAX_HINTED_SHARE: f64 = 0.02;
const MIN_UNRECOGNIZED_COUNT: u64 = 50;
const MIN_RECALL: f64 = 0.8;
/// A hint may name an ID for this long after it has ended as lost.
const LOST_HINT_CYCLES: Step = 30;

/// Sums over the pictures of a run.
#[derive(Default)]
pub struct HintCounts {
    fresh_count: u64,
    hinted_count: u64,
    /// The unrecognized targets without a rival, and those of them with the right hint.
    unrecognized_count: u64,
    recalled_count: u64,
}

impl HintCounts {
    pub fn compute_hinted_share(&self) -> Option<f64> {
        compute_ratio(self.hinted_count, self.fresh_count)
    }

    pub fn compute_recall(&self) -> Option<f64> {
        compute_ratio(self.recalled_count, self.unrecognized_count)
    }

    pub fn check_run(&self, history: &History, tally: &mut Tally) {
        let Self { fresh_count, hinted_count, unrecognized_count, recalled_count } = *self;
        let mut add_case = |kind, message| {
            let case = Case::new(kind, history.step_count - 1, 0u64);
            tally.add_case(case, |case| Example::new(history, case, message));
        };
        if fresh_count >= MIN_FRESH_COUNT && self.compute_hinted_share() > Some(MAX_HINTED_SHARE) {
            let message = format!("{hinted_count} of {fresh_count} fresh tracks have a hint");
            add_case(ViolationKind::HintedShare, message);
        }
        if unrecognized_count >= MIN_UNRECOGNIZED_COUNT && self.compute_recall() < Some(MIN_RECALL)
        {
            let message = format!(
                "only {recalled_count} of {unrecognized_count} unrecognized targets without a \
                 rival name their stale track"
            );
            add_case(ViolationKind::MissingHint, message);
        }
    }
}

#[derive(Default)]
pub struct HintChecker {
    /// For how many successive pictures each stale track has had an unrecognizable target.
    picture_counts: BTreeMap<(TrackId, TargetId), u32>,
    /// The step in which each ID was lost.
    lost_steps: BTreeMap<TrackId, Step>,
    /// The last step before which pictures may have ended IDs that no client was told of.
    unobserved_step: Option<Step>,
}

impl HintChecker {
    pub fn check_picture(
        &mut self,
        matched: &MatchedPicture,
        counts: &mut HintCounts,
        tally: &mut Tally,
    ) {
        let step = matched.scene.step;
        let is_recent = |other: Step| step <= other + LOST_HINT_CYCLES;
        self.lost_steps.retain(|_, lost_step| is_recent(*lost_step));
        let lost = ends::collect_ends(matched).into_iter().filter(|end| end.1 == EndReason::Lost);
        self.lost_steps.extend(lost.map(|(id, _)| (id, step)));
        if ends::has_unobserved_ends(matched) {
            self.unobserved_step = Some(step);
        }
        let may_be_lost =
            |id| self.lost_steps.contains_key(&id) || self.unobserved_step.is_some_and(is_recent);
        for track in &matched.picture.tracks {
            counts.fresh_count += u64::from(!track.is_stale());
            counts.hinted_count += u64::from(!track.is_stale() && !track.possibly.is_empty());
            check_hinted_ids(matched, track, may_be_lost, tally);
        }
        let count_picture = |entry| (entry, self.picture_counts.get(&entry).unwrap_or(&0) + 1);
        self.picture_counts = matched.unrecognizable.list_current().map(count_picture).collect();
        // A target counts once, in the picture in which it first counts as `unrecognized`.
        for (&(id, target), _) in
            self.picture_counts.iter().filter(|entry| *entry.1 == DUPLICATE_PICTURE_COUNT)
        {
            let Some(index) = matched.scene.truth.get_frame().find_index(target) else { continue };
            let mut tracks =
                matched.matching.list_tracks(index).map(|i| &matched.picture.tracks[i]);
            if matched.scene.coverage[index].is_due && !has_rival(matched, index, id) {
                counts.unrecognized_count += 1;
                counts.recalled_count +=
                    u64::from(tracks.any(|track| track.possibly.contains(&id)));
            }
        }
    }
}

/// Returns whether a stale track other than `id` can have reached the target at `target_index`.
fn has_rival(matched: &MatchedPicture, target_index: usize, id: TrackId) -> bool {
    let target = &matched.scene.truth.get_frame().targets[target_index].state;
    let compute_speed_mps = |[east_mps, north_mps]: [f64; 2]| east_mps.hypot(north_mps);
    matched.picture.tracks.iter().zip(&matched.matching.tracks).any(|(track, resolved)| {
        // The shown position has moved on at the speed of the track.
        let speed_mps =
            compute_speed_mps(track.velocity_mps()) + compute_speed_mps(target.velocity_mps);
        track.id != id
            && track.age_cycles > GRACE_CYCLES
            && [target.domain, Domain::Unknown].contains(&track.domain)
            && resolved.position.distance_m(target.position)
                <= speed_mps * f64::from(track.age_cycles)
    })
}

fn check_hinted_ids(
    matched: &MatchedPicture,
    track: &Track,
    may_be_lost: impl Fn(TrackId) -> bool,
    tally: &mut Tally,
) {
    let is_valid = |(index, &id): (usize, &TrackId)| {
        index < Track::MAX_POSSIBLY_COUNT
            && id != track.id
            && !track.possibly[..index].contains(&id)
            && (matched.picture.find_track(id).is_some() || may_be_lost(id))
    };
    if !track.possibly.iter().enumerate().all(is_valid) {
        tally.add_case(
            Case::new(ViolationKind::InvalidHint, matched.scene.step, track.id.0),
            |case| {
                let message = format!(
                    "possibly of track {} is {:?}, not up to 3 other present or lately lost tracks",
                    track.id, track.possibly
                );
                Example::in_scene(matched.scene, case, message).with_track(matched, track)
            },
        );
    }
}
