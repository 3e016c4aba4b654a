//! Removes the members that cannot be the target of their group.

use super::batch::{Batch, MemberIndex};
use crate::estimate::{SEPARATION_GATE, compute_residual};

/// Removes the members that are far from the rest of their group, worst first.
pub fn evict_outliers(batch: &mut Batch) {
    for group_index in 0..batch.groups.len() {
        while let Some(index) = find_outlier(batch, group_index) {
            batch.remove_member(group_index, index);
            batch.update_estimate(group_index);
            batch.outliers.push(index);
        }
    }
}

fn find_outlier(batch: &Batch, group_index: usize) -> Option<MemberIndex> {
    let (group, fused) = (&batch.groups[group_index], &batch.group_estimates[group_index]);
    if group.members.len() < 2 {
        return None;
    }
    let residuals = group
        .get_unsent_members()
        .iter()
        .map(|&index| (compute_residual(batch.get_estimate(index), fused), index));
    let (_, index) = residuals
        .filter(|(residual, _)| *residual > SEPARATION_GATE)
        .max_by(|a, b| a.0.total_cmp(&b.0))?;
    Some(index)
}
