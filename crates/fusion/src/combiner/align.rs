//! Associates a crowd again after aligning its uncalibrated radars with each other.
//!
//! The starting bias sigmas triple the error of a track. In a crowd that mixes the sources of
//! neighbours, and leaves more surplus tracks than the reviews on a slow radio can remove in time.

use std::mem;

use super::{associate::assign_free_tracks, batch::Batch, compute_bias_weights};
use crate::bias::{Alignment, is_uncalibrated};

/// Wrong pairs bias the first offsets toward zero, and the second round corrects that.
const ROUND_COUNT: usize = 2;
/// With a smaller share of contested groups, the first association stands.
const MIN_CONTESTED_SHARE: f64 = 0.05;

/// Like `assign_free_tracks`, for a batch that has not been flushed. It leaves the estimates as the
/// radars reported them, since the offsets say nothing about the error that all radars share.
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
    batch.radars.iter_mut().zip(reported).for_each(|(radar, tracks)| radar.estimates = tracks);
    update_estimates(batch);
}

fn update_estimates(batch: &mut Batch) {
    (0..batch.groups.len()).for_each(|index| batch.update_estimate(index));
}
