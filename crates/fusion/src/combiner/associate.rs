//! Assigns the tracks without a group, radar by radar.

use trackmesh_types::Estimate;

use super::{
    batch::{Batch, Group, MemberIndex},
    index::{GroupIndex, NearbyGroups},
};
use crate::{
    Candidate, compute_distance_squared,
    estimate::{ASSOCIATION_GATE, CROWD_GATE},
    fuse_estimates,
    information::compute_dilution,
    solve_assignment,
};

/// The most groups that one track competes for. It bounds the time of an assignment.
const MAX_CANDIDATE_COUNT: usize = 12;
/// With more groups than this near a track, its own may be among those that the head lacks.
const MAX_SPARSE_GROUP_COUNT: usize = 3;
/// The dilution between two equally precise tracks.
const TYPICAL_DILUTION: f64 = 3.0;
/// How many pairs of a track and a nearby group are collected before they are gated. It bounds the
/// memory in any crowd.
const MAX_PAIR_COUNT: usize = 1 << 17;
/// This many tracks are gated and then fused, while they and their groups are in the L1 cache.
const GATING_BLOCK_SIZE: usize = 128;

/// Gives every free track to a group that lacks its radar, or to a new group.
pub fn assign_free_tracks(batch: &mut Batch) {
    assign_with_pair_limit(batch, MAX_PAIR_COUNT);
}

fn assign_with_pair_limit(batch: &mut Batch, max_pair_count: usize) {
    let mut index = GroupIndex::default();
    let free_count = batch.radars.iter().map(|radar| radar.free_tracks.len()).sum();
    let mut new_members = Vec::with_capacity(free_count);
    for (radar_index, radar) in batch.radars.iter_mut().enumerate() {
        let free_tracks = std::mem::take(&mut radar.free_tracks);
        if free_tracks.is_empty() {
            continue;
        }
        index.insert_new_groups(&batch.group_estimates, free_tracks.len());
        let mut association = RadarAssociation {
            radar: radar_index as u16,
            estimates: &radar.estimates,
            earlier_groups: if free_tracks.len() < radar.keys.len() { &batch.groups } else { &[] },
            pair_counts: vec![0; batch.group_estimates.len()],
            group_estimates: &mut batch.group_estimates,
            new_members: &mut new_members,
            pending_tracks: Vec::new(),
            pending_candidates: Vec::new(),
        };
        association.find_candidates(free_tracks, &mut index, max_pair_count);
        association.assign_pending_tracks();
    }
    // The member lists are written last, so that they do not evict the estimates from the cache.
    batch.groups.resize_with(batch.group_estimates.len(), Group::default);
    for (group_index, member) in new_members {
        batch.groups[group_index as usize].members.push(member);
    }
}

/// The association of the free tracks of one radar.
struct RadarAssociation<'a> {
    radar: u16,
    estimates: &'a [Estimate],
    /// The groups that may already have a member of `radar`.
    earlier_groups: &'a [Group],
    group_estimates: &'a mut Vec<Estimate>,
    /// For each group, the nearby tracks that `find_sole_candidate` has not rejected.
    pair_counts: Vec<u32>,
    /// The assigned tracks, each with the index of its group.
    new_members: &'a mut Vec<(u32, MemberIndex)>,
    /// The rows and the candidates of the assignment problem.
    pending_tracks: Vec<u16>,
    pending_candidates: Vec<Candidate>,
}

impl RadarAssociation<'_> {
    fn find_candidates(
        &mut self,
        free_tracks: Vec<u16>,
        index: &mut GroupIndex,
        max_pair_count: usize,
    ) {
        if self.group_estimates.is_empty() {
            self.pending_tracks = free_tracks;
            return;
        }
        let mut remaining_tracks = &free_tracks[..];
        while !remaining_tracks.is_empty() {
            let nearby = index.find_nearby(self.estimates, remaining_tracks, max_pair_count);
            let tracks;
            (tracks, remaining_tracks) = remaining_tracks.split_at(nearby.starts.len() - 1);
            self.gate_tracks(tracks, &nearby, remaining_tracks.is_empty());
        }
    }

    /// Makes each of `tracks` pending, unless it and a group are each other's only candidate. Every
    /// optimal assignment has such a pair, so it is fused at once. That requires `are_last_tracks`,
    /// because a later track could compete for the group.
    fn gate_tracks(&mut self, tracks: &[u16], nearby: &NearbyGroups, are_last_tracks: bool) {
        let pair_counts = &mut self.pair_counts[..];
        nearby.groups.iter().for_each(|&column| pair_counts[column as usize] += 1);
        let mut sole_columns = [None; GATING_BLOCK_SIZE];
        for (block_index, block) in tracks.chunks(GATING_BLOCK_SIZE).enumerate() {
            let starts = &nearby.starts[block_index * GATING_BLOCK_SIZE..][..=block.len()];
            let get_columns = |offset: usize| {
                &nearby.groups[starts[offset] as usize..starts[offset + 1] as usize]
            };
            for (offset, (&track, column)) in block.iter().zip(&mut sole_columns).enumerate() {
                *column = self.find_sole_candidate(track, get_columns(offset));
            }
            for (offset, (&track, &column)) in block.iter().zip(&sole_columns).enumerate() {
                match column {
                    Some(column) if are_last_tracks && self.pair_counts[column as usize] == 1 => {
                        self.fuse_track(track, column);
                    }
                    _ => self.add_pending_track(track, get_columns(offset)),
                }
            }
        }
    }

    /// Returns the only group of `columns` within the gate of `track`, if `track` may join it and
    /// is not in a crowd.
    #[inline(always)]
    fn find_sole_candidate(&mut self, track: u16, columns: &[u32]) -> Option<u32> {
        if columns.len() > MAX_SPARSE_GROUP_COUNT {
            return None;
        }
        let track = &self.estimates[usize::from(track)];
        let (mut gated_count, mut gated_column) = (0, 0);
        for &column in columns {
            let distance = compute_distance_squared(track, &self.group_estimates[column as usize]);
            let is_gated = distance < ASSOCIATION_GATE;
            self.pair_counts[column as usize] -= u32::from(!is_gated);
            gated_count += u32::from(is_gated);
            gated_column = std::hint::select_unpredictable(is_gated, column, gated_column);
        }
        (gated_count == 1 && self.lacks_radar(gated_column)).then_some(gated_column)
    }

    /// Adds a row for `track`, with a candidate for each group in `columns` that it may join.
    #[inline(never)]
    fn add_pending_track(&mut self, track: u16, columns: &[u32]) {
        let row = self.pending_tracks.len() as u32;
        self.pending_tracks.push(track);
        let track = &self.estimates[usize::from(track)];
        let (first_candidate, mut gated_count) = (self.pending_candidates.len(), 0);
        for &column in columns {
            let estimate = &self.group_estimates[column as usize];
            let distance = compute_distance_squared(track, estimate);
            if distance < ASSOCIATION_GATE {
                gated_count += 1;
                if self.lacks_radar(column) {
                    let cost = distance + compute_dilution(track, estimate) - TYPICAL_DILUTION;
                    let gain = (ASSOCIATION_GATE - cost).max(0.01);
                    self.pending_candidates.push(Candidate { row, column, gain });
                }
            }
        }
        if gated_count > 1 || columns.len() > MAX_SPARSE_GROUP_COUNT {
            let own_candidates = &mut self.pending_candidates[first_candidate..];
            own_candidates.iter_mut().for_each(|pair| pair.gain -= ASSOCIATION_GATE - CROWD_GATE);
            own_candidates.sort_by(|a, b| b.gain.total_cmp(&a.gain));
            self.pending_candidates.truncate(first_candidate + MAX_CANDIDATE_COUNT);
        }
    }

    #[inline(always)]
    fn lacks_radar(&self, column: u32) -> bool {
        let group = self.earlier_groups.get(column as usize);
        group.is_none_or(|group| group.find_member(self.radar).is_none())
    }

    fn assign_pending_tracks(mut self) {
        let tracks = std::mem::take(&mut self.pending_tracks);
        let columns =
            solve_assignment(tracks.len(), self.group_estimates.len(), &self.pending_candidates);
        // The margin saves a reallocation for the first new group of the next radar.
        let new_count = columns.iter().filter(|column| column.is_none()).count();
        self.group_estimates.reserve(new_count + new_count / 8);
        for (track, column) in tracks.into_iter().zip(columns) {
            if let Some(column) = column {
                self.fuse_track(track, column);
            } else {
                self.record_member(track, self.group_estimates.len() as u32);
                self.group_estimates.push(self.estimates[usize::from(track)]);
            }
        }
    }

    #[inline(always)]
    fn fuse_track(&mut self, track: u16, column: u32) {
        let estimate = &mut self.group_estimates[column as usize];
        *estimate = fuse_estimates(estimate, &self.estimates[usize::from(track)]);
        self.record_member(track, column);
    }

    #[inline(always)]
    fn record_member(&mut self, track: u16, column: u32) {
        self.new_members.push((column, MemberIndex { radar: self.radar, track }));
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use trackmesh_types::{BiasEstimate, Cycle, GeoPoint, NodeId, RadarReport, Reporter};

    use super::*;
    use crate::combiner::convert::tests::draw_tracks;

    fn build_batch(extent_m: f64) -> Batch {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
        let (origin, cycle) = (GeoPoint::default().into(), Cycle(1));
        let mut batch = Batch::new(origin);
        for (radar, track_count) in (0..).zip([3000, 40, 2500, 700]) {
            let reporter = Reporter { radar: NodeId(radar), boot: 1, label_version: cycle };
            let tracks = draw_tracks(&mut rng, track_count, extent_m);
            batch.add_report(RadarReport {
                cycle,
                reporter,
                origin,
                bias: BiasEstimate::default(),
                tracks,
            });
        }
        batch
    }

    #[test]
    fn early_fusion_gives_the_groups_of_the_assignment_solver() {
        for extent_m in [1e3, 1e4, 3e4] {
            let (mut batch, mut expected) = (build_batch(extent_m), build_batch(extent_m));
            assign_free_tracks(&mut batch);
            // With this limit all but the last block of each radar go through the solver.
            assign_with_pair_limit(&mut expected, 0);
            assert!(batch.groups.iter().filter(|group| group.members.len() > 1).count() > 100);
            assert!(batch.group_estimates == expected.group_estimates, "extent_m {extent_m}");
            assert!(batch.groups.iter().zip(&expected.groups).all(|(a, b)| a.members == b.members));
        }
    }
}
