//! Which ends of sources a sequence of pictures has to reflect.

use trackmesh_types::{NodeId, Picture, Source};

use super::scene::Scene;
use crate::{
    history::{Step, to_index},
    matching::Matching,
    truth::{GRACE_CYCLES, Vantage},
};

#[derive(Clone, Default)]
struct RadarReports {
    /// The steps in which the radar was established, ascending. A step is removed if the radar is
    /// cut off within 3 cycles, before a picture has held its data of that step.
    established_steps: Vec<Step>,
    /// The step of the newest data of the radar that a picture has held.
    saved_data_step: Option<Step>,
}

#[derive(Default)]
pub struct KnownEnds {
    /// By node index.
    radars: Vec<RadarReports>,
    next_step: Step,
    /// The root merge of the pictures answers for no earlier end.
    first_step: Step,
}

impl KnownEnds {
    /// Returns the state for the same root merge after a change of its partition.
    pub fn restart(&self) -> Self {
        Self { next_step: self.first_step, first_step: self.first_step, ..Self::default() }
    }

    /// Advances to the step of `scene`. Call it before `add_picture`.
    pub fn add_scene(&mut self, scene: &Scene) {
        let Scene { history, connectivity, vantage, .. } = *scene;
        self.radars.resize(history.list_nodes().count(), RadarReports::default());
        for step in std::mem::replace(&mut self.next_step, scene.step + 1)..=scene.step {
            // A partition answers only for the ends that it could learn of as a partition.
            let is_in_scope = match vantage {
                Vantage::Global => true,
                Vantage::Partition(server) => connectivity.is_cut_off(server, step),
            };
            for radar in history.list_radars() {
                let RadarReports { established_steps, saved_data_step } =
                    &mut self.radars[to_index(radar)];
                if !connectivity.can_exchange_frames(vantage, radar, step) {
                    let is_excused = |end: &mut Step| {
                        *end + GRACE_CYCLES >= step && Some(*end) > *saved_data_step
                    };
                    while established_steps.pop_if(is_excused).is_some() {}
                }
                let is_established = match step == scene.step {
                    true => scene.is_established(radar),
                    false => connectivity.is_established(vantage, radar, step),
                };
                established_steps.extend((is_in_scope && is_established).then_some(step));
            }
        }
    }

    /// Call it when the pictures come from another root merge. That answers only for the ends since
    /// the last change of its partition.
    pub fn change_scope(&mut self, scene: &Scene) {
        let Vantage::Partition(server) = scene.vantage else { return };
        let is_change = |&step: &Step| !scene.connectivity.is_partition_unchanged(server, step);
        self.first_step = (0..=scene.step).rev().find(is_change).unwrap_or(0);
        for radar in &mut self.radars {
            radar.established_steps.retain(|&step| step >= self.first_step);
        }
    }

    /// A picture holds data of a radar if `radars` says so, or if only that radar feeds a track.
    pub fn add_picture(&mut self, step: Step, picture: &Picture, matching: &Matching) {
        let mut record_data = |radar: NodeId, age_cycles: u32| {
            if let Some(reports) = self.radars.get_mut(to_index(radar)) {
                reports.saved_data_step = reports.saved_data_step.max(step.checked_sub(age_cycles));
            }
        };
        picture.radars.iter().for_each(|radar| record_data(radar.id, radar.age_cycles));
        for (track, resolved) in picture.tracks.iter().zip(&matching.tracks) {
            if let ([source], [Some(record)]) = (&track.sources[..], &resolved.sources[..])
                && !track.is_self_reported()
                && record.last_step + track.age_cycles.min(step) >= step
            {
                record_data(source.radar, track.age_cycles);
            }
        }
    }

    /// Returns the first step in which the radar of `source` was established, no longer held it
    /// and has no excuse, if that is at least `min_age_cycles` (3 or more) ago.
    pub fn find_end_step(
        &self,
        scene: &Scene,
        source: Source,
        min_age_cycles: Step,
    ) -> Option<Step> {
        let end_step = scene.truth.sources.find_end_step(source)?;
        self.find_known_step(scene, source, end_step, min_age_cycles)
    }

    /// Like `find_end_step`, for a `source` that ended in `end_step`. Its radar must also have been
    /// able to report a restart.
    pub fn find_final_end_step(
        &self,
        scene: &Scene,
        (source, end_step): (Source, Step),
        min_age_cycles: Step,
    ) -> Option<Step> {
        self.find_known_step(scene, source, skip_cut_steps(scene, source, end_step), min_age_cycles)
    }

    fn find_known_step(
        &self,
        scene: &Scene,
        source: Source,
        end_step: Step,
        min_age_cycles: Step,
    ) -> Option<Step> {
        // A source of an unknown radar never existed, so it ended in step 0.
        let known_step = match self.radars.get(to_index(source.radar)) {
            Some(RadarReports { established_steps: steps, .. }) => {
                *steps.get(steps.partition_point(|&step| step < end_step))?
            }
            None => end_step,
        };
        (known_step + min_age_cycles <= scene.step).then_some(known_step)
    }
}

/// Returns the step in which `source` ended. If its radar was cut off in that step or the next 4,
/// returns the step after the last such one. The local track can restart in the first 3, and a cut that
/// begins within the third shows only in the fourth.
pub fn find_conclusive_step(scene: &Scene, source: Source) -> Option<Step> {
    Some(skip_cut_steps(scene, source, scene.truth.sources.find_end_step(source)?))
}

fn skip_cut_steps(scene: &Scene, source: Source, end_step: Step) -> Step {
    let is_cut_off = |&step: &Step| {
        scene.truth.sources.find(source).is_some()
            && !scene.connectivity.can_exchange_frames(scene.vantage, source.radar, step)
    };
    let mut steps = end_step..=(end_step + GRACE_CYCLES + 1).min(scene.step);
    steps.rfind(is_cut_off).map_or(end_step, |step| step + 1)
}
