//! Associates a crowd again after aligning its uncalibrated radars with each other.
//!
//! The starting bias sigmas triple the error of a track. In a crowd that mixes the sources of
//! neighbours, and leaves more surplus tracks than the reviews on a slow radio can remove in time.

use std::mem;

use smallvec::smallvec;
use trackmesh_types::Estimate;

use super::{
    associate::assign_free_tracks,
    batch::{Batch, Group, MemberIndex, MemberList, Radar},
    compute_bias_weights,
};
use crate::{
    Grid,
    bias::{Alignment, is_uncalibrated},
};

/// Wrong pairs bias the first offsets toward zero, and the second round corrects that.
const ROUND_COUNT: usize = 2;
/// With a smaller share of contested groups, the first association stands.
const MIN_CONTESTED_SHARE: f64 = 0.05;
/// A fragment has at most this share of the members of the largest group within the radius.
const MAX_FRAGMENT_SHARE: f64 = 0.55;
const SURROUNDINGS_RADIUS_M: f64 = 400.0;
const MAX_SURROUNDING_COUNT: usize = 256;

/// Like `assign_free_tracks`, for a batch that has not been flushed. Groups are fused from the
/// tracks as reported, since the offsets say nothing about the error that all radars share.
pub fn assign_aligned_tracks(batch: &mut Batch) {
    if !batch.radars.iter().any(|radar| is_uncalibrated(&radar.bias)) {
        return assign_free_tracks(batch);
    }
    let labelled_groups = batch.groups.clone();
    let free_tracks: Vec<_> = batch.radars.iter().map(|radar| radar.free_tracks.clone()).collect();
    assign_free_tracks(batch);
    let contested_count =
        compute_bias_weights(batch).iter().filter(|&&weight| weight < 1.0).count();
    if contested_count as f64 <= MIN_CONTESTED_SHARE * batch.groups.len() as f64 {
        return;
    }
    let reported: Vec<_> =
        batch.radars.iter_mut().map(|radar| mem::take(&mut radar.estimates)).collect();
    for _ in 0..ROUND_COUNT {
        let mut alignments: Vec<_> = batch
            .radars
            .iter()
            .map(|radar| Alignment::new(&radar.bias, radar.position_m))
            .collect();
        let groups = batch.groups.iter().zip(&batch.group_estimates);
        for (group, fused) in groups.filter(|(group, _)| group.members.len() >= 2) {
            for index in &group.members {
                let (radar, track) = (usize::from(index.radar), usize::from(index.track));
                alignments[radar].add_track(&reported[radar][track], fused);
            }
        }
        for (index, radar) in batch.radars.iter_mut().enumerate() {
            radar.estimates = alignments[index].correct_tracks(&reported[index]);
            radar.free_tracks.clone_from(&free_tracks[index]);
        }
        batch.groups.clone_from(&labelled_groups);
        batch.group_estimates.truncate(labelled_groups.len());
        update_estimates(batch);
        assign_free_tracks(batch);
    }
    let restore_tracks =
        |(radar, tracks): (&mut Radar, _)| mem::replace(&mut radar.estimates, tracks);
    let aligned: Vec<_> = batch.radars.iter_mut().zip(reported).map(restore_tracks).collect();
    update_estimates(batch);
    split_fragments(batch, &aligned);
}

/// Makes a group of each member of an unlabelled group that lacks many radars of those around it.
///
/// The rest of such a fragment has gone to the next head. Without it, the sources of different
/// targets look like one. The root has both parts, but cannot take a group apart without samples.
/// The members keep their `aligned` estimates, with which the root can tell their tracks.
fn split_fragments(batch: &mut Batch, aligned: &[Vec<Estimate>]) {
    let get_aligned =
        |index: MemberIndex| aligned[usize::from(index.radar)][usize::from(index.track)];
    let sizes: Vec<usize> = batch.groups.iter().map(|group| group.members.len()).collect();
    let positions_m = batch.group_estimates.iter().map(|estimate| estimate.position_m);
    let grid = Grid::new(SURROUNDINGS_RADIUS_M, positions_m);
    for (group_index, &size) in sizes.iter().enumerate() {
        let (centre_m, mut max_size) = (batch.group_estimates[group_index].position_m, 0);
        let radius_m = grid.limit_radius(centre_m, SURROUNDINGS_RADIUS_M, MAX_SURROUNDING_COUNT);
        grid.visit_within(centre_m, radius_m, |index| max_size = sizes[index].max(max_size));
        let group = &mut batch.groups[group_index];
        if group.label.is_none() && size as f64 <= MAX_FRAGMENT_SHARE * max_size as f64 {
            batch.group_estimates[group_index] = get_aligned(group.members[0]);
            for index in group.members.drain(1..).collect::<MemberList>() {
                batch.groups.push(Group { label: None, members: smallvec![index], sent_count: 0 });
                batch.group_estimates.push(get_aligned(index));
            }
        }
    }
}

fn update_estimates(batch: &mut Batch) {
    (0..batch.groups.len()).for_each(|index| batch.update_estimate(index));
}
