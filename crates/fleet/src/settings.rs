//! Changes and merges the settings of a fleet state. For each key, the change of the later cycle wins.

use trackmesh_types::{Cycle, FleetState, Setting};
use trackmesh_wire::messages::WireMessage;

/// With the limit of revocations, it keeps a grant within 64 fragments at the smallest MTU. The two are
/// separate so that settings cannot crowd out a revocation.
const MAX_SETTINGS_BYTES: usize = 8192;

fn has_same_key(left: &Setting, right: &Setting) -> bool {
    (left.unit, &left.key) == (right.unit, &right.key)
}

fn iterate_changes(state: &FleetState) -> impl Iterator<Item = &Setting> {
    state.settings.iter().chain(&state.removed_settings)
}

pub fn is_removed(state: &FleetState, setting: &Setting) -> bool {
    state.removed_settings.iter().any(|known| has_same_key(known, setting))
}

/// A `change` with an empty value removes its key.
pub fn apply_change(state: &mut FleetState, change: Setting) {
    let FleetState { settings, removed_settings, .. } = state;
    settings.retain(|known| !has_same_key(known, &change));
    removed_settings.retain(|known| !has_same_key(known, &change));
    if change.value.is_empty() {
        removed_settings.push(change)
    } else {
        settings.push(change)
    }
    settings.sort_by(|left, right| (left.unit, &left.key).cmp(&(right.unit, &right.key)));
}

/// Forgets the oldest removals until the settings are within their limit, or fails.
pub fn limit_settings(state: &mut FleetState) -> Result<(), String> {
    state.removed_settings.sort_by_key(|removal| removal.cycle);
    loop {
        let (settings, removed_settings) = (state.settings.clone(), state.removed_settings.clone());
        let byte_count =
            FleetState { settings, removed_settings, ..Default::default() }.to_bytes().len();
        if byte_count <= MAX_SETTINGS_BYTES {
            return Ok(());
        } else if state.removed_settings.is_empty() {
            return Err(format!(
                "the settings take {byte_count} bytes; the limit is {MAX_SETTINGS_BYTES}"
            ));
        }
        let removals = state.removed_settings.drain(..state.removed_settings.len().div_ceil(4));
        state.settings_horizon = state.settings_horizon.max(removals.map(|it| it.cycle).max());
    }
}

/// Returns the changes of `other` that `state` certainly lacks.
pub fn list_later_changes<'a>(
    other: &'a FleetState,
    state: &'a FleetState,
) -> impl Iterator<Item = &'a Setting> {
    iterate_changes(other).filter(|change| {
        state.settings_horizon.is_some_and(|horizon| change.cycle > horizon)
            && !iterate_changes(state)
                .any(|it| has_same_key(it, change) && it.cycle >= change.cycle)
    })
}

/// Adds the later changes of `other` to `state`, unless the result exceeds the limit.
pub fn merge_settings(state: &mut FleetState, other: &FleetState, cycle: Cycle) {
    let mut merged = state.clone();
    list_later_changes(other, state).for_each(|change| apply_change(&mut merged, change.clone()));
    match limit_settings(&mut merged) {
        Ok(()) => *state = merged,
        Err(error) => {
            tracing::error!("dropping the settings of another history: {error}");
            let cycles = iterate_changes(other).map(|change| change.cycle);
            state.settings_horizon = cycles.chain([cycle]).max();
        }
    }
}
