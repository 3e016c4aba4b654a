//! Finds the head for each track of a radar.

use std::{collections::BTreeSet, ops::Range};

use rand::{RngCore, SeedableRng};
use rand_pcg::Pcg64Mcg;
use trackmesh_types::{Cycle, Ecef, NodeId};

use super::{
    view::{View, find_nearest_zone},
    zone::Zone,
};
use crate::{policy::LocalState, region::Site};

/// The range of an unreachable head is spread over other heads in at least this many slices.
const SLICE_COUNT: u32 = 64;
/// A slice is about 400 m wide at most, so that a dense corner of a wide range is divided too.
const MAX_SLICE_KEYS: u32 = 1 << 12;
/// Fewer heads would be overloaded by the range of another, which then takes a detour instead.
const MIN_SUBSTITUTE_COUNT: usize = 5;

/// Where one position lies.
pub(super) struct Owner {
    pub head: NodeId,
    site: Site,
    keys: Range<u32>,
    key: u32,
}

pub(super) fn find_owner(zones: &[&Zone], cycle: Cycle, position: Ecef) -> Option<Owner> {
    let zone = zones[find_nearest_zone(zones, position)?];
    let table = zone.get_table(cycle);
    let key = table.grid.to_key(zone.plane.project(position));
    let (head, keys) = table.find_range(key)?;
    Some(Owner { head, site: zone.record.site, keys, key })
}

/// Returns the head of each position, and the sites of the zones that the positions lie in.
pub(super) fn route_tracks(
    local: &LocalState,
    view: &View,
    zones: &[&Zone],
    positions: &[Ecef],
) -> (Vec<Option<NodeId>>, BTreeSet<Site>) {
    let mut usable: Vec<_> = zones
        .iter()
        .flat_map(|zone| zone.get_table(local.cycle).get_heads())
        .filter(|&head| head == local.id || (view.is_reachable(head) && !local.is_suspect(head)))
        .collect();
    usable.sort_unstable();
    let substitutes = list_nearest_heads(view, &usable);
    let mut sites = BTreeSet::new();
    let mut route_track = |position: Ecef| {
        let owner = find_owner(zones, local.cycle, position)?;
        sites.insert(owner.site);
        if usable.len() < MIN_SUBSTITUTE_COUNT || usable.binary_search(&owner.head).is_ok() {
            Some(owner.head)
        } else {
            find_substitute(&substitutes, &owner)
        }
    };
    let heads: Vec<_> = positions.iter().map(|&position| route_track(position)).collect();
    (heads, sites)
}

/// Returns the `MIN_SUBSTITUTE_COUNT` nearest of `usable`, and those that are no farther. Routes to
/// the others end at the edge of their scope, and would fail and congest the radios in turn.
fn list_nearest_heads(view: &View, usable: &[NodeId]) -> Vec<NodeId> {
    let get_hop_count = |head: NodeId| view.get_hop_count(head).unwrap_or(0);
    let mut heads = usable.to_vec();
    heads.sort_by_key(|&head| get_hop_count(head));
    let max_hop_count = heads.get(MIN_SUBSTITUTE_COUNT - 1).map_or(0, |&head| get_hop_count(head));
    heads.retain(|&head| get_hop_count(head) <= max_hop_count);
    heads
}

/// Picks by rendezvous hashing, so that radars with slightly different `usable` mostly agree.
fn find_substitute(usable: &[NodeId], owner: &Owner) -> Option<NodeId> {
    let Owner { keys, key, .. } = owner;
    let slice = u64::from(key / ((keys.end - keys.start) / SLICE_COUNT).clamp(1, MAX_SLICE_KEYS));
    usable.iter().copied().max_by_key(|head| {
        let seed = slice << 32 | u64::from(owner.head.0) << 16 | u64::from(head.0);
        Pcg64Mcg::seed_from_u64(seed).next_u64()
    })
}
