//! Pairs the tracks of a picture with true targets, one to one.

mod assignment;
mod resolved;
mod reused_numbers;

use assignment::{Edges, Pairs};
use rayon::prelude::*;
pub use resolved::ResolvedTrack;
use reused_numbers::ReusedNumbers;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use trackmesh_scenario::TargetId;
use trackmesh_types::{NodeId, Picture, Source, TrackId};

use crate::truth::Truth;

/// A pair is settled once most sources of its track have been its target in this many pictures.
const SETTLING_PICTURE_COUNT: u32 = 4;

/// The criteria of the matching, in lexicographic order: each weight exceeds the sum of all lower
/// ones over 2¹⁹ pairs. The lowest, the rank of the track by ID, prefers the older of equal tracks.
const PAIR_WEIGHT: i128 = 1 << 108;
const SETTLED_PAIR_WEIGHT: i128 = 1 << 87;
/// Outweighs a settled pair, which a stale track of another target may have to give up.
const UNOBSERVED_PAIR_PENALTY: i128 = 2 * SETTLED_PAIR_WEIGHT;
const AGREEING_SOURCE_WEIGHT: i128 = 1 << 61;
const PREVIOUS_PAIR_WEIGHT: i128 = 1 << 40;

/// What the matching of one picture carries to the next, for one track.
#[derive(Clone, Copy, Default)]
struct TrackState {
    paired_target: Option<TargetId>,
    is_settled: bool,
    /// The target that most sources are, and in how many successive pictures they have been.
    majority: Option<(TargetId, u32)>,
}

impl TrackState {
    fn compute_next(self, track: &ResolvedTrack, paired_target: Option<TargetId>) -> Self {
        let majority = track.find_majority_target().map(|target| {
            let previous = self.majority.filter(|&(previous, _)| previous == target);
            (target, previous.map_or(1, |(_, picture_count)| picture_count + 1))
        });
        let is_settled = paired_target.is_some_and(|target| {
            self.is_settled && self.paired_target == paired_target
                || track.count_sources(target) == track.sources.len()
                || majority
                    .is_some_and(|(id, count)| id == target && count >= SETTLING_PICTURE_COUNT)
        });
        Self { paired_target, is_settled, majority }
    }

    fn compute_weight(self, track: &ResolvedTrack, target: TargetId) -> i128 {
        let is_previous = self.paired_target == Some(target);
        PAIR_WEIGHT
            + SETTLED_PAIR_WEIGHT * i128::from(is_previous && self.is_settled)
            + AGREEING_SOURCE_WEIGHT * track.count_sources(target) as i128
            + PREVIOUS_PAIR_WEIGHT * i128::from(is_previous)
    }
}

/// The state of each track in the previous picture.
#[derive(Default)]
pub struct PairHistory {
    states: FxHashMap<TrackId, TrackState>,
    reused_numbers: ReusedNumbers,
}

pub struct Matching {
    /// By track index.
    pub tracks: Vec<ResolvedTrack>,
    pub pairs: Pairs,
    /// By track index: whether the track is in a settled pair.
    pub is_settled: Vec<bool>,
    /// The sources of the previous picture that meant an earlier local track with their number.
    pub previously_replaced: FxHashSet<(TrackId, Source)>,
    /// The indices of the leftover tracks that list a source of each target, by frame index.
    extras: FxHashMap<usize, SmallVec<[usize; 2]>>,
}

impl Matching {
    /// Returns a maximum matching, and advances `history` from `previous` to `picture`.
    pub fn compute(
        picture: &Picture,
        previous: Option<&Picture>,
        truth: &Truth,
        is_established: impl Fn(NodeId) -> bool + Sync,
        history: &mut PairHistory,
    ) -> Self {
        let frame = truth.get_frame();
        let get_target_id = |index: usize| frame.targets[index].state.id;
        let (tracks, (previous_states, edges)): (Vec<_>, (Vec<_>, Vec<Edges>)) =
            (picture.tracks.par_iter().enumerate().with_min_len(256))
                .map(|(track_index, track)| {
                    let resolved = ResolvedTrack::resolve_with(track, truth, |source| {
                        history.reused_numbers.find_record(
                            truth,
                            (picture, previous),
                            (track, source),
                            &is_established,
                        )
                    });
                    let state = history.states.get(&track.id).copied().unwrap_or_default();
                    let rank = (picture.tracks.len() - track_index) as i128;
                    let to_edge = |&index: &usize| {
                        let target = get_target_id(index);
                        let is_unobserved =
                            resolved.observes_only_other_targets(track, truth, target);
                        let penalty = UNOBSERVED_PAIR_PENALTY * i128::from(is_unobserved);
                        (index, state.compute_weight(&resolved, target) + rank - penalty)
                    };
                    let edges = resolved.allowed.iter().map(to_edge).collect();
                    (resolved, (state, edges))
                })
                .unzip();
        let pairs = Pairs::compute(&edges, frame.targets.len());
        let previously_replaced = history.reused_numbers.add_picture(truth, picture, &tracks);
        history.states.clear();
        let mut is_settled = Vec::with_capacity(tracks.len());
        let mut extras = FxHashMap::<_, SmallVec<_>>::default();
        for (track_index, track) in tracks.iter().enumerate() {
            let paired_target = pairs.target_of_track[track_index].map(get_target_id);
            let state = previous_states[track_index].compute_next(track, paired_target);
            history.states.insert(picture.tracks[track_index].id, state);
            is_settled.push(state.is_settled);
            if paired_target.is_none() {
                let targets = track.targets.iter().filter(|&&id| {
                    !track.observes_only_other_targets(&picture.tracks[track_index], truth, id)
                });
                for target_index in targets.filter_map(|&id| frame.find_index(id)) {
                    extras.entry(target_index).or_default().push(track_index);
                }
            }
        }
        Self { tracks, pairs, is_settled, previously_replaced, extras }
    }

    pub fn get_extras(&self, target_index: usize) -> &[usize] {
        self.extras.get(&target_index).map_or(&[], |tracks| tracks)
    }

    pub fn list_targets_with_extras(&self) -> impl Iterator<Item = usize> {
        self.extras.keys().copied()
    }

    /// Returns the index of the matched track of a target, and then those of its extra tracks.
    pub fn list_tracks(&self, target_index: usize) -> impl Iterator<Item = usize> + Clone {
        let extras = self.get_extras(target_index).iter().copied();
        self.pairs.track_of_target[target_index].into_iter().chain(extras)
    }
}
