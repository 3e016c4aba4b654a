//! Finds the groups whose position may be within the gate of a track.

use fearless_simd::{Simd, dispatch};
use trackmesh_types::Estimate;

use crate::{
    CovarianceExt, Grid,
    estimate::ASSOCIATION_GATE,
    grid::{BLOCK_SIZE, QueryBlock},
};

/// The search radius allows for groups with up to this multiple of the variance of the track.
const MAX_VARIANCE_RATIO: f64 = 8.0;
/// Fewer queries than this never cause levels to be merged.
const MIN_MERGING_QUERY_COUNT: usize = 2048;

/// A spatial index that grows: grids over consecutive ranges of groups, each under half as large as
/// the previous one, so that a group is indexed O(log n) times.
#[derive(Default)]
pub struct GroupIndex {
    levels: Vec<Level>,
    group_count: usize,
}

struct Level {
    first_group: usize,
    grid: Grid,
    max_variance: f64,
    queries: QueryBlock,
}

/// The indexes of the groups near each of a sequence of tracks.
pub struct NearbyGroups {
    /// The start in `groups` of each track, and the length of `groups` at the end.
    pub starts: Vec<u32>,
    pub groups: Vec<u32>,
}

impl GroupIndex {
    /// Indexes the `groups` that were appended since the last call, before `query_count` queries.
    pub fn insert_new_groups(&mut self, groups: &[Estimate], query_count: usize) {
        let mut first_group = std::mem::replace(&mut self.group_count, groups.len());
        if first_group == groups.len() {
            return;
        }
        // A query of one more level costs as much as indexing several groups again.
        let mut max_merged_count = 2 * (groups.len() - first_group);
        if query_count >= MIN_MERGING_QUERY_COUNT {
            max_merged_count = max_merged_count.max(2 * query_count);
        }
        while let Some(level) =
            self.levels.pop_if(|level| first_group - level.first_group <= max_merged_count)
        {
            first_group = level.first_group;
        }
        let estimates = groups[first_group..].iter();
        let (total_variance, max_variance) = estimates
            .clone()
            .map(|estimate| estimate.position_covariance.trace())
            .fold((0.0, 0.0), |(total, max), variance| (total + variance, variance.max(max)));
        let mean_variance = total_variance / estimates.len() as f64;
        let cell_size_m = 3.0 * (ASSOCIATION_GATE * mean_variance).sqrt();
        let grid = Grid::new(cell_size_m, estimates.map(|estimate| estimate.position_m));
        self.levels.push(Level { first_group, grid, max_variance, queries: QueryBlock::new() });
    }

    /// Returns the groups near the `tracks` in `estimates`. It omits the remaining blocks of
    /// `tracks` once it has found `max_pair_count` pairs.
    pub fn find_nearby(
        &mut self,
        estimates: &[Estimate],
        tracks: &[u16],
        max_pair_count: usize,
    ) -> NearbyGroups {
        let mut nearby = NearbyGroups {
            starts: Vec::with_capacity(tracks.len() + 1),
            groups: Vec::with_capacity(2 * tracks.len()),
        };
        nearby.starts.push(0);
        let simd_level = fearless_simd::Level::new();
        for block in tracks.chunks(BLOCK_SIZE) {
            dispatch!(simd_level, simd => self.search_block(simd, estimates, block, &mut nearby));
            if nearby.groups.len() >= max_pair_count {
                break;
            }
        }
        nearby
    }

    #[inline(always)]
    fn search_block<S: Simd>(
        &mut self,
        simd: S,
        estimates: &[Estimate],
        tracks: &[u16],
        nearby: &mut NearbyGroups,
    ) {
        assert!(tracks.len() <= BLOCK_SIZE);
        let (mut centres_m, mut variances) = ([[0.0; 2]; BLOCK_SIZE], [0.0; BLOCK_SIZE]);
        for (query, &track) in tracks.iter().enumerate() {
            let estimate = &estimates[usize::from(track)];
            centres_m[query] = estimate.position_m;
            variances[query] = estimate.position_covariance.trace();
        }
        for level in &mut self.levels {
            let mut radii_m = [0.0; BLOCK_SIZE];
            for (radius_m, variance) in radii_m.iter_mut().zip(&variances[..tracks.len()]) {
                let group_variance = level.max_variance.min(MAX_VARIANCE_RATIO * variance);
                *radius_m = (ASSOCIATION_GATE * (variance + group_variance)).sqrt();
            }
            level.queries.search_grid(
                simd,
                &level.grid,
                &centres_m[..tracks.len()],
                &radii_m[..tracks.len()],
            );
        }
        let mut ends = [0; BLOCK_SIZE];
        for (query, end) in ends[..tracks.len()].iter_mut().enumerate() {
            for level in &self.levels {
                level.queries.visit_hits(&level.grid, query, |offset| {
                    nearby.groups.push((level.first_group + offset) as u32);
                });
            }
            *end = nearby.groups.len() as u32;
        }
        nearby.starts.extend_from_slice(&ends[..tracks.len()]);
    }
}
