//! The rules by which the root leader changes the fleet state.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use trackmesh_types::{
    Cycle, FleetEdit, FleetState, KeyChange, NodeId, Setting, SettingsOutcome, UnitReport,
    find_unit_report,
};

use crate::settings::{apply_change, is_removed, limit_settings};

/// Leaves 20 s for a state to cross the network, and 20 s of slack within a minute.
pub const DEFAULT_KEY_CHANGE_S: u16 = 40;
pub const KEY_CHANGE_RANGE_S: RangeInclusive<u16> = 2..=600;
pub const REVERT_TIMEOUT_RANGE_S: RangeInclusive<u16> = 5..=3600;
/// After its first change, the group key changes by itself at this age.
const KEY_LIFETIME_CYCLES: u64 = 86_400;
/// With the limit of the settings, it keeps a grant within 64 fragments at the smallest MTU.
const MAX_REVOKED_COUNT: usize = 1500;
const MAX_NAMED_COUNT: usize = 12;

/// What the saved picture of `cycle` knows of the nodes.
pub struct Inventory {
    pub cycle: Cycle,
    pub roots: BTreeSet<NodeId>,
    /// The roster, without the retired radars.
    pub radars: BTreeSet<NodeId>,
    pub retired_radars: BTreeSet<NodeId>,
    pub reports: BTreeMap<NodeId, UnitReport>,
}

impl Inventory {
    fn check_radar(&self, id: NodeId, accepts_unknown_id: bool) -> Result<(), String> {
        let is_known = self.radars.contains(&id) || self.retired_radars.contains(&id);
        match find_unit_report(self.reports.values(), id) {
            _ if self.roots.contains(&id) => Err(format!("node {id} is a root, not a radar")),
            _ if accepts_unknown_id => Ok(()),
            Some(host) if host.id != id => {
                Err(format!("radar {id} runs on node {}; name that node", host.id))
            }
            _ if is_known => Ok(()),
            _ => Err(format!("radar {id} is not in the roster")),
        }
    }

    /// Fails if a root, or unless `is_forced` a radar, has not reported that it `is_ready`.
    fn check_readiness(
        &self,
        state: &FleetState,
        requirement: &str,
        is_forced: bool,
        is_ready: impl Fn(&UnitReport) -> bool,
    ) -> Result<(), String> {
        let list_unready = |ids: &BTreeSet<NodeId>| {
            let reports = ids.iter().map(|&id| (id, find_unit_report(self.reports.values(), id)));
            let unready = reports.filter(|&(id, report)| {
                !state.revoked.contains(&report.map_or(id, |report| report.id))
                    && !report.is_some_and(&is_ready)
            });
            join_node_ids(unready.map(|(id, _)| id))
        };
        match (list_unready(&self.roots), list_unready(&self.radars).filter(|_| !is_forced)) {
            (Some(ids), _) => Err(format!("these roots have not reported {requirement}: {ids}")),
            (_, Some(ids)) => Err(format!(
                "these radars have not reported {requirement}: {ids}. With --force, those that \
                 lack it are cut off until they have it"
            )),
            _ => Ok(()),
        }
    }
}

/// Lists the first few of `ids` and counts the others, or returns `None` if there are none.
pub fn join_node_ids(ids: impl IntoIterator<Item = impl ToString>) -> Option<String> {
    let mut names = Vec::from_iter(ids.into_iter().map(|id| id.to_string()));
    if names.len() > MAX_NAMED_COUNT {
        let omitted_count = names.drain(MAX_NAMED_COUNT..).count();
        names.push(format!("and {omitted_count} more"));
    }
    (!names.is_empty()).then(|| names.join(", "))
}

/// Returns the state after `edit`, or the reason for its refusal.
pub fn apply_fleet_edit(
    previous: &FleetState,
    inventory: &Inventory,
    edit: &FleetEdit,
) -> Result<FleetState, String> {
    let mut state = previous.clone();
    start_revision(&mut state, inventory.cycle);
    let unchanged = state.clone();
    match *edit {
        FleetEdit::ChangeKey { ref revoked_units, duration_s, is_forced } => {
            check_range("duration of the key change", duration_s, KEY_CHANGE_RANGE_S)?;
            revoked_units.iter().try_for_each(|&id| inventory.check_radar(id, is_forced))?;
            state.revoked.extend(revoked_units);
            if state.revoked.len() > MAX_REVOKED_COUNT {
                return Err(format!("at most {MAX_REVOKED_COUNT} units can be revoked"));
            }
            if revoked_units.is_empty() || state.revoked != previous.revoked {
                check_unit_keys(&state, inventory, is_forced)?;
                change_key(&mut state, inventory.cycle, duration_s);
            }
        }
        FleetEdit::Finalize { protocol, is_forced } => {
            if let Some(current) = state.protocol.filter(|&current| current > protocol) {
                return Err(format!("protocol {current} is finalized, and cannot be lowered"));
            }
            if state.protocol.replace(protocol) != Some(protocol) {
                let requirement = format!("a build with protocol {protocol}");
                inventory.check_readiness(&state, &requirement, is_forced, |report| {
                    report.build.protocols.contains(protocol)
                })?;
            }
        }
        FleetEdit::Configure { ref units, ref values, revert_timeout_s } => {
            check_range("revert timeout", revert_timeout_s, REVERT_TIMEOUT_RANGE_S)?;
            units.iter().try_for_each(|&id| inventory.check_radar(id, false))?;
            change_settings(&mut state, inventory, units, values, revert_timeout_s)?;
            check_equal_keys(&state, inventory)?;
        }
    }
    Ok(if state == unchanged { previous.clone() } else { state })
}

fn check_range(name: &str, value_s: u16, range: RangeInclusive<u16>) -> Result<(), String> {
    let (min, max) = (range.start(), range.end());
    let error = || format!("the {name} is {value_s} s; expected {min} to {max}");
    range.contains(&value_s).then_some(()).ok_or_else(error)
}

/// The first change cuts off the nodes without a unit key. After it there are no such members, so a
/// radar that was never heard does not hold up a revocation.
fn check_unit_keys(
    state: &FleetState,
    inventory: &Inventory,
    is_forced: bool,
) -> Result<(), String> {
    if state.key_change.is_some() {
        return Ok(());
    }
    let mut root_reports = inventory.roots.iter().filter_map(|id| inventory.reports.get(id));
    let authority_id = (root_reports.find_map(|report| report.authority_id))
        .ok_or("no root has reported a fleet_key_file, so the fleet has no unit keys")?;
    inventory.check_readiness(state, "a key of this fleet", is_forced, |report| {
        report.authority_id == Some(authority_id)
    })
}

pub(crate) fn change_key(state: &mut FleetState, cycle: Cycle, duration_s: u16) {
    let generation = state.key_change.map_or(0, |change| change.generation) + 1;
    state.key_change = Some(KeyChange { generation, cycle, duration_s });
}

/// Call it once for each new state. It also starts the record of setting changes, which a released
/// leader does not keep.
pub(crate) fn start_revision(state: &mut FleetState, cycle: Cycle) {
    state.settings_horizon.get_or_insert(if state.revision == 0 { Cycle(0) } else { cycle });
    state.revision += 1;
}

fn change_settings(
    state: &mut FleetState,
    inventory: &Inventory,
    units: &[NodeId],
    values: &[(String, Option<String>)],
    revert_timeout_s: u16,
) -> Result<(), String> {
    let (revision, cycle) = (state.revision, inventory.cycle);
    // A radar that has reverted a removal tries a later revision of it.
    let has_reversion =
        inventory.reports.values().any(|it| it.settings.outcome == SettingsOutcome::Reverted);
    for unit in units.iter().copied().map(Some).chain(units.is_empty().then_some(None)) {
        for (key, value) in values {
            let (key, value) = (key.clone(), value.clone().unwrap_or_default());
            let change = Setting { unit, key, value, revision, revert_timeout_s, cycle };
            if !change.value.is_empty() || has_reversion || !is_removed(state, &change) {
                apply_change(state, change);
            }
        }
    }
    limit_settings(state)
}

/// A node takes and relays only the states that its own keys verify. After the first key change, one
/// with other keys is cut off anyway.
fn check_equal_keys(state: &FleetState, inventory: &Inventory) -> Result<(), String> {
    let find_authority = |id| inventory.reports.get(id).map(|report| report.authority_id);
    let expected = inventory.roots.iter().filter_map(find_authority).max();
    let differing_ids = (inventory.roots.iter().chain(&inventory.radars))
        .filter(|id| find_authority(id).is_some_and(|it| Some(it) != expected));
    match join_node_ids(differing_ids).filter(|_| state.key_change.is_none()) {
        Some(ids) => Err(format!(
            "settings cannot reach or pass the nodes {ids}, whose keys differ from those of the \
             roots. Install their keys, or retire them from the roster"
        )),
        None => Ok(()),
    }
}

/// Returns `state` with a new group key, if its key is due for a change in `cycle`.
pub fn renew_group_key(state: &FleetState, cycle: Cycle) -> Option<FleetState> {
    state.key_change.filter(|change| cycle.cycles_since(change.cycle) >= KEY_LIFETIME_CYCLES)?;
    let mut renewed = state.clone();
    start_revision(&mut renewed, cycle);
    change_key(&mut renewed, cycle, DEFAULT_KEY_CHANGE_S);
    Some(renewed)
}
