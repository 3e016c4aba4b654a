//! Pairs the tracks of a picture with true targets, one to one.

use std::collections::VecDeque;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_scenario::TargetId;
use trackmesh_types::{Ecef, GeoPoint, Picture, Track, TrackId};

use crate::truth::{SourceRecord, Truth};

pub const GATE_SIGMAS: f64 = 6.0;

/// What the sources of one track truly are.
pub struct ResolvedTrack {
    pub position: Ecef,
    /// In the order of `Track::sources`. `None` for a source that never existed.
    pub sources: SmallVec<[Option<SourceRecord>; 8]>,
    /// The distinct targets of the sources, the most frequent first.
    pub targets: SmallVec<[TargetId; 2]>,
    /// The frame indices of those `targets` that are within the gate.
    allowed: SmallVec<[usize; 2]>,
}

impl ResolvedTrack {
    pub fn resolve(track: &Track, truth: &Truth) -> Self {
        let sources: SmallVec<[_; 8]> =
            track.sources.iter().map(|&source| truth.sources.find(source)).collect();
        let mut targets = SmallVec::<[TargetId; 2]>::new();
        for record in sources.iter().flatten() {
            if !targets.contains(&record.target) {
                targets.push(record.target);
            }
        }
        targets.sort_by_key(|&target| {
            std::cmp::Reverse(sources.iter().flatten().filter(|r| r.target == target).count())
        });
        let position = GeoPoint::from(track.position).to_ecef();
        let mut resolved = Self { position, sources, targets, allowed: SmallVec::new() };
        let frame = truth.get_frame();
        resolved.allowed = (resolved.targets.iter().filter_map(|&id| frame.find_index(id)))
            .filter(|&index| {
                let distance_m = position.distance_m(frame.targets[index].state.position);
                distance_m <= GATE_SIGMAS * resolved.compute_sigma_m(track, truth, index)
            })
            .collect();
        resolved
    }

    /// Returns the sigma of a target, grown since the last observation in this track.
    pub fn compute_sigma_m(&self, track: &Track, truth: &Truth, target_index: usize) -> f64 {
        let frame = truth.get_frame();
        let target = &frame.targets[target_index];
        let mut lag_s = f64::from(target.limits.max_scan_lag_s);
        if lag_s > 0.0 && !track.is_stale() {
            for (source, record) in track.sources.iter().zip(&self.sources) {
                if let Some(record) = record.filter(|record| record.last_step == frame.step) {
                    let observation = truth.get_observation(source.radar, record.observation_index);
                    lag_s = lag_s.min(f64::from(frame.step) - observation.time_s);
                }
            }
        }
        target.compute_sigma_m(f64::from(track.age_cycles) + lag_s)
    }
}

pub struct Matching {
    /// By track index.
    pub tracks: Vec<ResolvedTrack>,
    pub pairs: Pairs,
    /// The indices of the leftover tracks that list a source of each target, by frame index.
    extras: FxHashMap<usize, SmallVec<[usize; 2]>>,
}

impl Matching {
    /// Keeps `previous_pairs` while they are allowed, and matches as many of the rest as possible.
    pub fn compute(
        picture: &Picture,
        truth: &Truth,
        previous_pairs: &FxHashMap<TrackId, TargetId>,
    ) -> Self {
        let frame = truth.get_frame();
        let tracks: Vec<_> = (picture.tracks.par_iter().with_min_len(256))
            .map(|track| ResolvedTrack::resolve(track, truth))
            .collect();
        let allowed: Vec<&[usize]> = tracks.iter().map(|track| &track.allowed[..]).collect();
        let previous = picture.tracks.iter().enumerate().filter_map(|(track_index, track)| {
            Some((track_index, frame.find_index(*previous_pairs.get(&track.id)?)?))
        });
        let pairs = Pairs::compute(&allowed, frame.targets.len(), previous);
        let mut extras = FxHashMap::<_, SmallVec<_>>::default();
        for (track_index, track) in tracks.iter().enumerate() {
            if pairs.target_of_track[track_index].is_none() {
                for target_index in track.targets.iter().filter_map(|&id| frame.find_index(id)) {
                    extras.entry(target_index).or_default().push(track_index);
                }
            }
        }
        Self { tracks, pairs, extras }
    }

    pub fn get_extras(&self, target_index: usize) -> &[usize] {
        self.extras.get(&target_index).map_or(&[], |tracks| tracks)
    }

    pub fn list_targets_with_extras(&self) -> impl Iterator<Item = usize> {
        self.extras.keys().copied()
    }
}

/// A bipartite matching between track indices and target indices.
pub struct Pairs {
    pub target_of_track: Vec<Option<usize>>,
    pub track_of_target: Vec<Option<usize>>,
}

impl Pairs {
    /// Among equal matchings, prefers tracks with a lower index and targets early in `allowed`.
    fn compute(
        allowed: &[&[usize]],
        target_count: usize,
        previous: impl Iterator<Item = (usize, usize)>,
    ) -> Self {
        let mut pairs = Self {
            target_of_track: vec![None; allowed.len()],
            track_of_target: vec![None; target_count],
        };
        let mut is_kept = vec![false; target_count];
        for (track, target) in previous {
            if allowed[track].contains(&target) && !is_kept[target] {
                is_kept[target] = true;
                pairs.set_pair(track, target);
            }
        }
        for track in 0..allowed.len() {
            if pairs.target_of_track[track].is_none() {
                pairs.augment_from(track, allowed, &is_kept);
            }
        }
        pairs
    }

    /// Returns the previous target of `track`.
    fn set_pair(&mut self, track: usize, target: usize) -> Option<usize> {
        self.track_of_target[target] = Some(track);
        self.target_of_track[track].replace(target)
    }

    /// Searches breadth first for an augmenting path that avoids the kept pairs, and applies it.
    fn augment_from(&mut self, start: usize, allowed: &[&[usize]], is_kept: &[bool]) {
        let mut reached_from = FxHashMap::default();
        let mut queue = VecDeque::from([start]);
        while let Some(track) = queue.pop_front() {
            for &target in allowed[track] {
                if is_kept[target] || reached_from.contains_key(&target) {
                    continue;
                }
                reached_from.insert(target, track);
                if let Some(holder) = self.track_of_target[target] {
                    queue.push_back(holder);
                    continue;
                }
                let mut free_target = Some(target);
                while let Some(target) = free_target {
                    free_target = self.set_pair(reached_from[&target], target);
                }
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_augmenting_path_matches_every_track() {
        let pairs = Pairs::compute(&[&[0, 1], &[1, 2], &[0]], 3, [].into_iter());
        assert_eq!(pairs.target_of_track, [Some(1), Some(2), Some(0)]);
    }

    #[test]
    fn a_previous_pair_is_kept_although_it_blocks_another() {
        let pairs = Pairs::compute(&[&[0, 1], &[0]], 2, [(0, 0)].into_iter());
        assert_eq!(pairs.target_of_track, [Some(0), None]);
    }

    #[test]
    fn a_previous_pair_that_is_no_longer_allowed_is_dropped() {
        let pairs = Pairs::compute(&[&[1], &[0]], 2, [(0, 0)].into_iter());
        assert_eq!(pairs.target_of_track, [Some(1), Some(0)]);
    }
}
