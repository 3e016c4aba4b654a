//! Assigns the tracks without a group, radar by radar.

use trackmesh_types::Estimate;

use super::{
    batch::{Batch, Group, MemberIndex},
    information::compute_dilution,
};
use crate::{Candidate, CovarianceExt, Grid, compute_distance_squared, solve_assignment};

/// Two estimates of one target exceed this chi-square with a probability of about 10⁻⁸. A narrower
/// gate makes doubles, and within the gate the assignment decides.
pub const ASSOCIATION_GATE: f64 = 45.0;
/// The most groups that one track competes for. It bounds the time of an assignment.
const MAX_CANDIDATE_COUNT: usize = 12;
/// The search radius allows for groups with up to this multiple of the variance of the track.
const MAX_VARIANCE_RATIO: f64 = 8.0;

/// Gives every free track to a group that lacks its radar, or to a new group.
pub fn assign_free_tracks(batch: &mut Batch) {
    let mut index = GroupIndex::default();
    let mut candidates = Vec::new();
    for radar in 0..batch.radars.len() {
        let free_tracks = std::mem::take(&mut batch.radars[radar].free_tracks);
        if free_tracks.is_empty() {
            continue;
        }
        let (members, groups) = (&batch.radars[radar].members, &mut batch.groups);
        index.insert_new_groups(groups);
        candidates.clear();
        for (row, &track) in free_tracks.iter().enumerate() {
            let estimate = &members[usize::from(track)].estimate;
            index.collect_candidates(groups, radar as u16, estimate, row as u32, &mut candidates);
        }
        let columns = solve_assignment(free_tracks.len(), groups.len(), &candidates);
        groups.reserve(columns.iter().filter(|column| column.is_none()).count());
        for (track, column) in free_tracks.into_iter().zip(columns) {
            let member_index = MemberIndex { radar: radar as u16, track };
            let estimate = &members[usize::from(track)].estimate;
            match column {
                Some(column) => groups[column as usize].add_member(member_index, estimate),
                None => groups.push(Group::new(None, member_index, *estimate)),
            }
        }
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

    #[inline]
    fn collect_candidates(
        &self,
        groups: &[Group],
        radar: u16,
        estimate: &Estimate,
        row: u32,
        candidates: &mut Vec<Candidate>,
    ) {
        let first_candidate = candidates.len();
        let variance = estimate.position_covariance.trace();
        for level in &self.levels {
            let group_variance = level.max_variance.min(MAX_VARIANCE_RATIO * variance);
            let radius_m = (ASSOCIATION_GATE * (variance + group_variance)).sqrt();
            level.grid.visit_within(estimate.position_m, radius_m, |offset| {
                let column = level.first_group + offset;
                let group = &groups[column];
                let distance = compute_distance_squared(estimate, &group.estimate);
                if distance < ASSOCIATION_GATE
                    && group.is_open()
                    && group.find_member(radar).is_none()
                {
                    let dilution = compute_dilution(estimate, &group.estimate);
                    let gain = (ASSOCIATION_GATE + 4.0 - distance - dilution).max(0.01);
                    candidates.push(Candidate { row, column: column as u32, gain });
                }
            });
        }
        if candidates.len() - first_candidate > MAX_CANDIDATE_COUNT {
            candidates[first_candidate..].sort_by(|a, b| b.gain.total_cmp(&a.gain));
            candidates.truncate(first_candidate + MAX_CANDIDATE_COUNT);
        }
    }
}
