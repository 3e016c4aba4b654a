//! Which radars a coordinator may make heads, and which head coordinates next.

use std::collections::BTreeMap;

use trackmesh_types::NodeId;

use super::{context::Context, zone::Zone};
use crate::region::{Candidate, RangeTable, compute_distance};

/// How many hops nearer to a range another radar must be to replace a working head.
const SETTLING_INCUMBENCY: f64 = 0.4;
const SETTLED_INCUMBENCY: f64 = 2.5;
/// For a misplaced head. An adjacent radar would miss the same reports, so it must be over a hop nearer.
const MISPLACED_INCUMBENCY: f64 = 1.3;
/// A running zone with at most this many heads keeps them while it settles. Each change would move
/// half of its load, and unsettle it again.
const MAX_STEADY_HEAD_COUNT: usize = 2;
/// The cost of a radar in another zone, which that zone may be recruiting in the same cycle.
const FOREIGN_COST: f64 = 3.0;
/// The same for a detached zone, which the radars of other zones do not use at all.
const NON_MEMBER_COST: f64 = 100.0;

/// Returns the nominated radars that are free to be heads here, each with a cost.
pub(super) fn rate_candidates<'a>(
    context: &Context,
    nominated: impl Iterator<Item = &'a Candidate>,
    is_excluded: impl Fn(NodeId) -> bool,
    is_settling: bool,
) -> Vec<(Candidate, f64)> {
    let Context { zone, view, .. } = context;
    let others = view.get_other_zones(zone.record.site);
    let is_settling = is_settling
        && (zone.record.table.get_head_count() > MAX_STEADY_HEAD_COUNT
            || context.local.cycle < zone.record.start_cycle);
    let incumbency = if is_settling { SETTLING_INCUMBENCY } else { SETTLED_INCUMBENCY };
    let hop_length_m = context.local.estimate_hop_length_m();
    let get_cost = |candidate: &Candidate| {
        let id = candidate.id;
        let is_incumbent = zone.record.table.has_head(id);
        let has_id = |other: &Zone| other.get_tables().any(|table| table.has_head(id));
        // The partition root has a load as the fallback head.
        let is_released = has_id(zone)
            || Some(id) == context.local.partition_root
            || view.get_zones().any(|other| other.record.is_ending() && has_id(other));
        let has_other_range = others.clone().any(|other| other.record.table.has_head(id));
        let is_working = candidate.beacon.head_load.is_some() && !is_released;
        // The radars that lack the table still reach the fallback head, which is then no second head.
        let is_fallback_head = is_working
            && !has_other_range
            && context.local.target.needs_single_head()
            && context.local.cycle < zone.record.start_cycle;
        let is_taken = has_other_range || is_working;
        let position = zone.plane.unproject(candidate.get_position());
        let get_distance = |zone: &Zone| zone.site_ecef.distance_m(position);
        let is_foreign = others.clone().any(|other| get_distance(other) < get_distance(zone));
        // Several zones succeed an ending one, and only the nearest may recruit each of its heads.
        let is_taken = is_taken || (is_released && is_foreign && !has_id(zone));
        // Across a weak link a radar may follow another side of this zone, and miss its recruitment.
        let follows_other = candidate.beacon.coordinator.is_some_and(|coordinator| {
            coordinator != context.local.id
                && !zone.get_tables().any(|table| table.has_head(coordinator))
        });
        // A fast radar may soon be outside a slow zone.
        let may_leave = !zone.record.is_fast && candidate.beacon.is_fast(hop_length_m);
        match (is_incumbent, is_foreign || follows_other || may_leave) {
            _ if is_excluded(id) => None,
            _ if is_fallback_head => Some(-SETTLED_INCUMBENCY),
            (true, _) if candidate.beacon.is_misplaced => {
                Some(-incumbency.min(MISPLACED_INCUMBENCY))
            }
            (true, _) => Some(-incumbency),
            _ if is_taken => None,
            _ if follows_other && zone.record.is_detached => Some(NON_MEMBER_COST),
            (false, true) => Some(FOREIGN_COST),
            (false, false) => Some(if is_released { -incumbency / 2.0 } else { 0.0 }),
        }
    };
    let unique: BTreeMap<_, _> = nominated.map(|candidate| (candidate.id, *candidate)).collect();
    unique.into_values().filter_map(|c| Some((c, get_cost(&c)?))).collect()
}

/// Returns the partition root, if it is a candidate and the partition needs only one head. Its
/// tracks then save a hop, and the head is the same node as the fallback head.
pub(super) fn find_head_at_root(
    context: &Context,
    candidates: &[(Candidate, f64)],
) -> Option<NodeId> {
    let root = context.local.partition_root.filter(|_| context.local.target.needs_single_head())?;
    let is_fit = |candidate: &Candidate| candidate.id == root && !candidate.beacon.is_impaired;
    candidates.iter().any(|(candidate, _)| is_fit(candidate)).then_some(root)
}

/// Keeps this node as long as it is a head, and otherwise names the most central head. A fast
/// radar ranks last, because it can take the record out of reach of the zone.
pub(super) fn choose_coordinator(
    context: &Context,
    table: &RangeTable,
    candidates: &[(Candidate, f64)],
) -> NodeId {
    let (own_id, hop_length_m) = (context.local.id, context.local.estimate_hop_length_m());
    let get_rank = |head: &Candidate| {
        let distance_m = compute_distance(head.get_position(), table.grid.get_centre()) as u64;
        (head.beacon.is_fast(hop_length_m), head.id != own_id, distance_m)
    };
    let heads = candidates.iter().map(|(candidate, _)| candidate).filter(|c| table.has_head(c.id));
    heads.min_by_key(|head| get_rank(head)).map_or(own_id, |head| head.id)
}
