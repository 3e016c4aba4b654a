//! The true targets of the sources of one track, and the pairs that the gate allows.

use smallvec::SmallVec;
use trackmesh_scenario::{Observation, TargetId};
use trackmesh_types::{Ecef, GeoPoint, Source, Track};

use crate::truth::{SourceRecord, Truth, extrapolate_position};

const GATE_SIGMAS: f64 = 6.0;

/// What the sources of one track truly are.
pub struct ResolvedTrack {
    pub position: Ecef,
    /// In the order of `Track::sources`. `None` for a source that never existed.
    pub sources: SmallVec<[Option<SourceRecord>; 8]>,
    /// The distinct targets of the sources, the most frequent first.
    pub targets: SmallVec<[TargetId; 2]>,
    /// The frame indices of those `targets` that are within the gate.
    pub allowed: SmallVec<[usize; 2]>,
}

impl ResolvedTrack {
    /// Takes each source for the newest local track with that number.
    pub fn resolve(track: &Track, truth: &Truth) -> Self {
        Self::resolve_with(track, truth, |source| truth.sources.find(source))
    }

    pub fn resolve_with(
        track: &Track,
        truth: &Truth,
        find_record: impl Fn(Source) -> Option<SourceRecord>,
    ) -> Self {
        let sources: SmallVec<[_; 8]> = track.sources.iter().copied().map(find_record).collect();
        let mut targets = SmallVec::<[TargetId; 2]>::new();
        for record in sources.iter().flatten() {
            if !targets.contains(&record.target) {
                targets.push(record.target);
            }
        }
        let position = GeoPoint::from(track.position).to_ecef();
        let (allowed, no_targets) = Default::default();
        let mut resolved = Self { position, sources, targets: no_targets, allowed };
        targets.sort_by_key(|&target| std::cmp::Reverse(resolved.count_sources(target)));
        resolved.allowed = (targets.iter().filter_map(|&id| truth.get_frame().find_index(id)))
            .filter(|&index| resolved.is_within_gate(track, truth, index))
            .collect();
        Self { targets, ..resolved }
    }

    /// Returns the number of sources that are, or last were, `target`.
    pub fn count_sources(&self, target: TargetId) -> usize {
        self.sources.iter().flatten().filter(|record| record.target == target).count()
    }

    /// Returns the target that over half of the sources are.
    pub fn find_majority_target(&self) -> Option<TargetId> {
        let target = *self.targets.first()?;
        (2 * self.count_sources(target) > self.sources.len()).then_some(target)
    }

    /// Returns the observations of the sources that their radars hold in the current step.
    pub fn list_observations<'a>(
        &'a self,
        track: &'a Track,
        truth: &'a Truth,
    ) -> impl Iterator<Item = &'a Observation> {
        track.sources.iter().zip(&self.sources).filter_map(|(source, record)| {
            let record = record.filter(|record| record.last_step == truth.get_frame().step)?;
            Some(truth.get_observation(source.radar, record.observation_index))
        })
    }

    /// Returns whether `track` is fresh, and has held sources, none of which is `target`.
    pub fn observes_only_other_targets(
        &self,
        track: &Track,
        truth: &Truth,
        target: TargetId,
    ) -> bool {
        let mut observations = self.list_observations(track, truth).peekable();
        !track.is_stale()
            && observations.peek().is_some()
            && observations.all(|observation| observation.target != target)
    }

    /// Tests the distance to the target, and to where each live source of the track plots it.
    fn is_within_gate(&self, track: &Track, truth: &Truth, target_index: usize) -> bool {
        let frame = truth.get_frame();
        let target = &frame.targets[target_index].state;
        let gate_m = GATE_SIGMAS * self.compute_sigma_m(track, truth, target_index);
        let plots =
            (self.list_observations(track, truth).filter(|o| o.target == target.id)).map(|o| {
                extrapolate_position(o.position, o.velocity_mps, f64::from(frame.step) - o.time_s)
            });
        let mut positions = std::iter::once(target.position).chain(plots);
        positions.any(|position| self.position.distance_m(position) <= gate_m)
    }

    /// Returns the sigma of a target, grown since the last observation in this track.
    pub fn compute_sigma_m(&self, track: &Track, truth: &Truth, target_index: usize) -> f64 {
        let frame = truth.get_frame();
        let target = &frame.targets[target_index];
        let mut lag_s = f64::from(target.limits.max_scan_lag_s);
        if lag_s > 0.0 && !track.is_stale() {
            let observations = self.list_observations(track, truth);
            lag_s = observations.map(|o| f64::from(frame.step) - o.time_s).fold(lag_s, f64::min);
        }
        target.compute_sigma_m(f64::from(track.age_cycles) + lag_s)
    }
}
