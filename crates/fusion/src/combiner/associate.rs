//! Assigns the tracks without a group, radar by radar.

use trackmesh_types::Estimate;

use super::batch::{Batch, Group, MemberIndex};
use crate::{
    Candidate, CovarianceExt, Grid, compute_distance_squared,
    estimate::{ASSOCIATION_GATE, CROWD_GATE},
    information::compute_dilution,
    solve_assignment,
};

/// The most groups that one track competes for. It bounds the time of an assignment.
const MAX_CANDIDATE_COUNT: usize = 12;
/// With more groups than this near a track, its own may be among those that the head lacks.
const MAX_SPARSE_GROUP_COUNT: usize = 3;
/// The dilution between two equally precise tracks.
const TYPICAL_DILUTION: f64 = 3.0;
/// How many pairs of a track and a nearby group are collected before they are gated.
const GATING_BATCH_SIZE: usize = 256;
/// The search radius allows for groups with up to this multiple of the variance of the track.
const MAX_VARIANCE_RATIO: f64 = 8.0;

/// Gives every free track to a group that lacks its radar, or to a new group.
pub fn assign_free_tracks(batch: &mut Batch) {
    let mut index = GroupIndex::default();
    let (mut nearby, mut candidates) = (Vec::new(), Vec::new());
    for radar in 0..batch.radars.len() {
        let free_tracks = std::mem::take(&mut batch.radars[radar].free_tracks);
        if free_tracks.is_empty() {
            continue;
        }
        let (estimates, groups) = (&batch.radars[radar].estimates, &mut batch.groups);
        index.insert_new_groups(groups);
        let get_estimate = |row: u32| &estimates[usize::from(free_tracks[row as usize])];
        candidates.clear();
        // Searching and gating are separate loops, so that the loads of the groups overlap.
        for row in 0..free_tracks.len() as u32 {
            index.visit_nearby(get_estimate(row), |column| nearby.push((row, column as u32)));
            if nearby.len() < GATING_BATCH_SIZE && row + 1 < free_tracks.len() as u32 {
                continue;
            }
            for pairs in nearby.chunk_by(|a, b| a.0 == b.0) {
                gate_groups(get_estimate(pairs[0].0), radar as u16, groups, pairs, &mut candidates);
            }
            nearby.clear();
        }
        let columns = solve_assignment(free_tracks.len(), groups.len(), &candidates);
        groups.reserve(columns.iter().filter(|column| column.is_none()).count());
        for (track, column) in free_tracks.into_iter().zip(columns) {
            let member_index = MemberIndex { radar: radar as u16, track };
            let estimate = &estimates[usize::from(track)];
            match column {
                Some(column) => groups[column as usize].add_member(member_index, estimate),
                None => groups.push(Group::new(None, member_index, *estimate)),
            }
        }
    }
}

/// Adds the candidates of one `track` of `radar`, from `pairs` of its row and a nearby group.
#[inline]
fn gate_groups(
    track: &Estimate,
    radar: u16,
    groups: &[Group],
    pairs: &[(u32, u32)],
    candidates: &mut Vec<Candidate>,
) {
    let (first_candidate, mut gated_count) = (candidates.len(), 0);
    for &(row, column) in pairs {
        let group = &groups[column as usize];
        let distance = compute_distance_squared(track, &group.estimate);
        if distance < ASSOCIATION_GATE {
            gated_count += 1;
            if group.find_member(radar).is_none() {
                let cost = distance + compute_dilution(track, &group.estimate) - TYPICAL_DILUTION;
                candidates.push(Candidate {
                    row,
                    column,
                    gain: (ASSOCIATION_GATE - cost).max(0.01),
                });
            }
        }
    }
    if gated_count > 1 || pairs.len() > MAX_SPARSE_GROUP_COUNT {
        let own_candidates = &mut candidates[first_candidate..];
        own_candidates.iter_mut().for_each(|pair| pair.gain -= ASSOCIATION_GATE - CROWD_GATE);
        own_candidates.sort_by(|a, b| b.gain.total_cmp(&a.gain));
        candidates.truncate(first_candidate + MAX_CANDIDATE_COUNT);
    }
}

/// A spatial index that grows: grids over consecutive ranges of groups, each under half as large as
/// the previous one, so that a group is indexed O(log n) times.
#[derive(Default)]
struct GroupIndex {
    levels: Vec<Level>,
    group_count: usize,
}

struct Level {
    first_group: usize,
    grid: Grid,
    max_variance: f64,
}

impl GroupIndex {
    fn insert_new_groups(&mut self, groups: &[Group]) {
        let mut first_group = std::mem::replace(&mut self.group_count, groups.len());
        if first_group == groups.len() {
            return;
        }
        while let Some(level) = self
            .levels
            .pop_if(|level| first_group - level.first_group <= 2 * (groups.len() - first_group))
        {
            first_group = level.first_group;
        }
        let estimates = groups[first_group..].iter().map(|group| &group.estimate);
        let (total_variance, max_variance) = estimates
            .clone()
            .map(|estimate| estimate.position_covariance.trace())
            .fold((0.0, 0.0), |(total, max), variance| (total + variance, variance.max(max)));
        let mean_variance = total_variance / estimates.len() as f64;
        let cell_size_m = 3.0 * (ASSOCIATION_GATE * mean_variance).sqrt();
        let grid = Grid::new(cell_size_m, estimates.map(|estimate| estimate.position_m));
        self.levels.push(Level { first_group, grid, max_variance });
    }

    /// Calls `visit` with the index of each group whose position may be within the gate of `track`.
    #[inline]
    fn visit_nearby(&self, track: &Estimate, mut visit: impl FnMut(usize)) {
        let variance = track.position_covariance.trace();
        for level in &self.levels {
            let group_variance = level.max_variance.min(MAX_VARIANCE_RATIO * variance);
            let radius_m = (ASSOCIATION_GATE * (variance + group_variance)).sqrt();
            level.grid.visit_within(track.position_m, radius_m, |offset| {
                visit(level.first_group + offset);
            });
        }
    }
}
