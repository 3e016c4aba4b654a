//! The rules by which the root leader changes the fleet state.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use trackmesh_types::{Cycle, FleetEdit, FleetState, KeyChange, NodeId, Setting, UnitReport};
use trackmesh_wire::messages::WireMessage;

/// Leaves 20 s for a state to cross the network, and 20 s of slack within a minute.
pub const DEFAULT_KEY_CHANGE_S: u16 = 40;
pub const KEY_CHANGE_RANGE_S: RangeInclusive<u16> = 2..=600;
pub const REVERT_TIMEOUT_RANGE_S: RangeInclusive<u16> = 5..=3600;
/// After its first change, the group key changes by itself at this age.
const KEY_LIFETIME_CYCLES: u64 = 86_400;
/// These two limits keep a grant within 64 fragments at the smallest MTU. They are separate so that
/// settings cannot crowd out a revocation.
const MAX_REVOKED_COUNT: usize = 1500;
const MAX_SETTINGS_BYTES: usize = 8192;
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
    fn find_host(&self, id: NodeId) -> Option<&UnitReport> {
        self.reports.values().find(|report| report.hosted_radars.contains(&id))
    }

    fn check_radar(&self, id: NodeId, accepts_unknown_id: bool) -> Result<(), String> {
        let is_known = self.radars.contains(&id) || self.retired_radars.contains(&id);
        match self.find_host(id) {
            _ if self.roots.contains(&id) => Err(format!("node {id} is a root, not a radar")),
            Some(host) => Err(format!("radar {id} runs on node {}; name that node", host.id)),
            None if is_known || accepts_unknown_id => Ok(()),
            None => Err(format!("radar {id} is not in the roster")),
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
            let reports = ids.iter().map(|&id| (id, self.reports.get(&id).or(self.find_host(id))));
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
            change_settings(&mut state, units, values, revert_timeout_s)?;
        }
    }
    state.revision += u32::from(state != *previous);
    Ok(state)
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

fn change_key(state: &mut FleetState, cycle: Cycle, duration_s: u16) {
    let generation = state.key_change.map_or(0, |change| change.generation) + 1;
    state.key_change = Some(KeyChange { generation, cycle, duration_s });
}

fn change_settings(
    state: &mut FleetState,
    units: &[NodeId],
    values: &[(String, Option<String>)],
    revert_timeout_s: u16,
) -> Result<(), String> {
    let (settings, revision) = (&mut state.settings, state.revision + 1);
    for unit in units.iter().copied().map(Some).chain(units.is_empty().then_some(None)) {
        for (key, value) in values {
            settings.retain(|setting| (setting.unit, &setting.key) != (unit, key));
            let create_setting =
                |value| Setting { unit, key: key.clone(), value, revision, revert_timeout_s };
            settings.extend(value.clone().map(create_setting));
        }
    }
    settings.sort_by(|left, right| (left.unit, &left.key).cmp(&(right.unit, &right.key)));
    let byte_count =
        FleetState { settings: settings.clone(), ..Default::default() }.to_bytes().len();
    match byte_count <= MAX_SETTINGS_BYTES {
        true => Ok(()),
        false => {
            Err(format!("the settings take {byte_count} bytes; the limit is {MAX_SETTINGS_BYTES}"))
        }
    }
}

/// Returns `state` with a new group key, if its key is due for a change in `cycle`.
pub fn renew_group_key(state: &FleetState, cycle: Cycle) -> Option<FleetState> {
    state.key_change.filter(|change| cycle.cycles_since(change.cycle) >= KEY_LIFETIME_CYCLES)?;
    let mut renewed = FleetState { revision: state.revision + 1, ..state.clone() };
    change_key(&mut renewed, cycle, DEFAULT_KEY_CHANGE_S);
    Some(renewed)
}

/// After a restore or a second epoch, the fleet can have a state that `saved` does not continue.
/// Returns a state that succeeds both and reverts no revocation, key change or protocol of either,
/// or `None` if `saved` is such a state.
pub fn merge_states(
    saved: &FleetState,
    distributed: &FleetState,
    cycle: Cycle,
) -> Option<FleetState> {
    let get_generation = |state: &FleetState| state.key_change.map(|change| change.generation);
    let is_successor = |later: &FleetState, earlier: &FleetState| {
        later.revision > earlier.revision
            && later.protocol >= earlier.protocol
            && later.revoked.is_superset(&earlier.revoked)
            && get_generation(later) >= get_generation(earlier)
    };
    if saved == distributed || is_successor(saved, distributed) {
        return None;
    }
    if is_successor(distributed, saved) {
        return Some(distributed.clone());
    }
    let newer = if saved.revision >= distributed.revision { saved } else { distributed };
    let changes = saved.key_change.into_iter().chain(distributed.key_change);
    let mut merged = FleetState {
        revision: newer.revision + 1,
        protocol: saved.protocol.max(distributed.protocol),
        key_change: changes.max_by_key(|change| change.generation),
        revoked: &saved.revoked | &distributed.revoked,
        settings: newer.settings.clone(),
    };
    if merged.key_change.is_some() {
        change_key(&mut merged, cycle, DEFAULT_KEY_CHANGE_S);
    }
    Some(merged)
}
