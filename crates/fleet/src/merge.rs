//! Merges the fleet states of two histories, as after a restore of the roots or a second epoch.

use trackmesh_types::{Cycle, FleetState};

use crate::{
    DEFAULT_KEY_CHANGE_S,
    edits::{change_key, start_revision},
    settings::{list_later_changes, merge_settings},
};

/// Returns whether `later` is `earlier`, or a later revision that lacks none of its changes.
pub(crate) fn continues_state(later: &FleetState, earlier: &FleetState) -> bool {
    let get_generation = |state: &FleetState| state.key_change.map(|change| change.generation);
    later == earlier
        || later.revision > earlier.revision
            && later.protocol >= earlier.protocol
            && later.revoked.is_superset(&earlier.revoked)
            && get_generation(later) >= get_generation(earlier)
            && list_later_changes(earlier, later).next().is_none()
}

/// Returns a state that continues both `saved` and `distributed`, or `None` if `saved` does.
pub fn merge_states(
    saved: &FleetState,
    distributed: &FleetState,
    cycle: Cycle,
) -> Option<FleetState> {
    if continues_state(saved, distributed) {
        return None;
    }
    if continues_state(distributed, saved) {
        return Some(distributed.clone());
    }
    let (newer, older) = match saved.revision >= distributed.revision {
        true => (saved, distributed),
        false => (distributed, saved),
    };
    let changes = saved.key_change.into_iter().chain(distributed.key_change);
    let mut merged = FleetState {
        protocol: saved.protocol.max(distributed.protocol),
        key_change: changes.max_by_key(|change| change.generation),
        revoked: &saved.revoked | &distributed.revoked,
        ..newer.clone()
    };
    start_revision(&mut merged, cycle);
    merge_settings(&mut merged, older, cycle);
    if merged.key_change.is_some() {
        change_key(&mut merged, cycle, DEFAULT_KEY_CHANGE_S);
    }
    Some(merged)
}
