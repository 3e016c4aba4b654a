//! Tests the groups of a batch, and repairs wrong associations.
//!
//! All gains and thresholds are in units of chi-square, which is twice a log-likelihood ratio.

use trackmesh_types::{Cycle, Estimate, TrackKey};

use super::{
    batch::{Batch, Group, MemberIndex},
    exchange::{Evidence, PairSearch, Slot},
};
use crate::{
    compute_distance_squared,
    estimate::{ASSOCIATION_GATE, CROWD_GATE, SEPARATION_GATE, compute_residual},
    neighbours::{find_neighbours, to_member_scale},
};

/// Two groups are neighbours within this distance, measured with the errors of single members.
const NEIGHBOUR_GATE: f64 = 30.0;
/// A member that gains this much by a move is referred. The root knows whether the vacancy is real.
const MIN_REFERRAL_GAIN: f64 = 1.0;

/// Removes the members that are far from the rest of their group, worst first.
pub fn evict_outliers(batch: &mut Batch) {
    for group_index in 0..batch.groups.len() {
        while let Some(index) = find_outlier(batch, &batch.groups[group_index]) {
            batch.remove_member(group_index, index);
            batch.update_estimate(group_index);
            batch.outliers.push(index);
        }
    }
}

fn find_outlier(batch: &Batch, group: &Group) -> Option<MemberIndex> {
    if group.members.len() < 2 {
        return None;
    }
    let residuals = group
        .get_unsent_members()
        .iter()
        .map(|&index| (compute_residual(batch.get_estimate(index), &group.estimate), index));
    let (_, index) = residuals
        .filter(|(residual, _)| *residual > SEPARATION_GATE)
        .max_by(|a, b| a.0.total_cmp(&b.0))?;
    Some(index)
}

/// Exchanges members between neighbouring groups where that explains the tracks much better.
pub fn repair_neighbours(batch: &mut Batch, evidence: &mut Evidence, cycle: Cycle) {
    let mut slots = Vec::new();
    update_neighbours(batch);
    for pair_index in 0..batch.neighbours.len() {
        let mut pair = batch.neighbours[pair_index].map(|index| index as usize);
        pair.sort_by_key(|&index| batch.groups[index].label);
        let groups = pair.map(|index| &batch.groups[index]);
        if groups.iter().any(|group| group.members.is_empty())
            || groups.iter().all(|group| group.get_unsent_members().is_empty())
        {
            continue;
        }
        if may_be_one_target(groups) {
            merge_unlabelled_group(batch, pair);
            continue;
        }
        let is_minor =
            [0, 1].map(|side| 2 * groups[side].members.len() <= groups[1 - side].members.len());
        let mut search = PairSearch::new(batch, groups, is_minor, &mut slots);
        search.weigh_evidence(batch, evidence, cycle);
        let exchange_count = search.order_exchanges();
        for slot in &slots[..exchange_count] {
            exchange_members(batch, pair, slot.members);
        }
        if exchange_count > 0 {
            pair.into_iter().for_each(|index| batch.update_estimate(index));
        }
        if let Some(side) = is_minor.iter().position(|&is_minor| is_minor) {
            batch.groups[pair[side]].dominant_neighbour.get_or_insert(pair[1 - side] as u32);
        }
        mark_misfits(batch, &slots[exchange_count..], is_minor);
    }
}

/// Marks the members of unexchanged `slots` that the root may want to move: those that fit a
/// vacancy, and those whose place a member of a minor group contests.
fn mark_misfits(batch: &mut Batch, slots: &[Slot], is_minor: [bool; 2]) {
    for slot in slots.iter().filter(|slot| slot.gain > MIN_REFERRAL_GAIN) {
        let index = match (slot.members, is_minor) {
            ([Some(index), None] | [None, Some(index)], _)
            | ([Some(_), Some(index)], [true, _])
            | ([Some(index), Some(_)], [_, true]) => index,
            _ => continue,
        };
        batch.misfits.insert(index);
    }
}

/// Searches for neighbours if the groups have grown by a tenth, so that the many small supplements
/// of a large batch together cost a few searches.
fn update_neighbours(batch: &mut Batch) {
    if batch.groups.len() * 10 <= batch.searched_group_count * 11 {
        return;
    }
    batch.searched_group_count = batch.groups.len();
    let estimates: Vec<Estimate> = (batch.groups.iter())
        .map(|group| to_member_scale(&group.estimate, group.members.len()))
        .collect();
    let mut pairs = find_neighbours(&estimates, NEIGHBOUR_GATE);
    pairs.sort_by(|a, b| a.distance.total_cmp(&b.distance));
    batch.neighbours = pairs.iter().map(|pair| pair.indexes.map(|index| index as u32)).collect();
    for &index in batch.neighbours.as_flattened() {
        batch.groups[index as usize].is_contested = true;
    }
}

/// Exchanges between two halves of one target would sort the members by their noise, and hide the
/// double from the root.
fn may_be_one_target([first, second]: [&Group; 2]) -> bool {
    first.members.iter().all(|index| second.find_member(index.radar).is_none())
        && compute_distance_squared(&first.estimate, &second.estimate) < ASSOCIATION_GATE
}

/// Merges the first group into the second if it consists of unlabelled tracks. Two labels are left
/// to the root, which knows all of their sources.
fn merge_unlabelled_group(batch: &mut Batch, [from, into]: [usize; 2]) {
    let is_unlabelled =
        |&index: &MemberIndex| matches!(batch.get_key(index), TrackKey::Unlabelled(_));
    let group = &batch.groups[from];
    if compute_distance_squared(&group.estimate, &batch.groups[into].estimate) < CROWD_GATE
        && group.label.is_none()
        && group.sent_count == 0
        && group.members.iter().all(is_unlabelled)
    {
        let members = std::mem::take(&mut batch.groups[from].members);
        batch.groups[into].members.extend(members);
        batch.update_estimate(into);
    }
}

fn exchange_members(batch: &mut Batch, pair: [usize; 2], members: [Option<MemberIndex>; 2]) {
    for (side, member) in members.into_iter().enumerate() {
        if let Some(index) = member {
            batch.remove_member(pair[side], index);
            batch.groups[pair[1 - side]].members.push(index);
        }
    }
}
