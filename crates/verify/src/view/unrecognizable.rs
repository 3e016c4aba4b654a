//! The stale tracks whose targets manoeuvred unseen, and may therefore have a second track.

use std::collections::BTreeSet;

use trackmesh_scenario::TargetId;
use trackmesh_types::{Picture, Track, TrackId};

use super::scene::Scene;
use crate::{matching::Matching, truth::GRACE_CYCLES};

const MIN_UNSEEN_CYCLES: u32 = 15;
const MIN_DEVIATION_M: f64 = 300.0;

/// Each entry is a stale track and its target. It lasts while the target has another track, until a
/// radar of the stale track has been established for 3 cycles and holds the target.
#[derive(Default)]
pub struct UnrecognizableTracks {
    current: BTreeSet<(TrackId, TargetId)>,
    previous: BTreeSet<(TrackId, TargetId)>,
}

impl UnrecognizableTracks {
    pub fn add_picture(&mut self, scene: &Scene, picture: &Picture, matching: &Matching) {
        self.previous = std::mem::take(&mut self.current);
        for target_index in matching.list_targets_with_extras() {
            for track in matching.list_tracks(target_index).map(|index| &picture.tracks[index]) {
                let entry = (track.id, scene.get_target_id(target_index));
                let is_continued =
                    self.previous.contains(&entry) && !is_merge_due(scene, track, target_index);
                if is_continued || is_unrecognizable(scene, track, target_index) {
                    self.current.insert(entry);
                }
            }
        }
    }

    pub fn contains(&self, id: TrackId, target: TargetId) -> bool {
        self.current.contains(&(id, target))
    }

    pub fn list_current(&self) -> impl Iterator<Item = (TrackId, TargetId)> {
        self.current.iter().copied()
    }

    /// Returns the entries of the previous picture.
    pub fn list_previous(&self) -> impl Iterator<Item = (TrackId, TargetId)> {
        self.previous.iter().copied()
    }
}

fn is_unrecognizable(scene: &Scene, track: &Track, target_index: usize) -> bool {
    let target = &scene.truth.get_frame().targets[target_index].state;
    let mut holdings = scene.list_established_holdings(target_index);
    track.age_cycles > MIN_UNSEEN_CYCLES
        && (scene.truth.trajectories.predict_position(target.id, track.age_cycles))
            .is_some_and(|position| position.distance_m(target.position) > MIN_DEVIATION_M)
        && !holdings.any(|holding| track.sources.iter().any(|source| source.radar == holding.radar))
}

fn is_merge_due(scene: &Scene, track: &Track, target_index: usize) -> bool {
    let first_step = scene.step.saturating_sub(GRACE_CYCLES);
    scene.list_established_holdings(target_index).any(|holding| {
        track.sources.iter().any(|source| source.radar == holding.radar)
            && scene.connectivity.is_established(scene.vantage, holding.radar, first_step)
    })
}
