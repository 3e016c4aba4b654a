//! The fleet state and the reports of the nodes in the root state of a picture, and their edits.
//!
//! A record holds an encoded message, one byte a field, so a leader passes on what it cannot decode.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_fleet::{Inventory, apply_fleet_edit};
use trackmesh_types::{
    AuditEvent, Cycle, Duty, EditError, FleetEdit, FleetState, NodeId, Picture, StateTableId,
    UnitReport, find_unit_report,
};
use trackmesh_wire::messages::WireMessage;

/// The keys of `StateTableId::FleetState`. Those of `StateTableId::UnitReports` are node IDs.
const STATE_KEY: u64 = 0;
const ROOTS_KEY: u64 = 1;
const USER_SUSPENSION_KEY: u64 = 2;
/// For a state without a `settings_horizon`: its revision, and a cycle whose picture already had it.
const RELEASED_STATE_KEY: u64 = 3;

fn read_fields(picture: &Picture, table: StateTableId, key: u64) -> &[i64] {
    picture.root_state.get_table(table).find_record(key).map_or(&[], |record| record.fields)
}

fn to_bytes(fields: &[i64]) -> Vec<u8> {
    fields.iter().map(|&field| field as u8).collect()
}

fn to_fields(message: &impl WireMessage) -> Vec<i64> {
    message.to_bytes().into_iter().map(i64::from).collect()
}

fn replace_records(picture: &mut Picture, table: StateTableId, mut records: Vec<(u64, Vec<i64>)>) {
    records.retain(|(key, fields)| read_fields(picture, table, *key) != fields);
    if !records.is_empty() {
        let previous = picture.root_state.get_table(table).iter();
        records.extend(previous.map(|record| (record.key, record.fields.to_vec())));
        picture.root_state.set_table(table, records.into_iter().collect());
    }
}

pub fn copy_tables(picture: &mut Picture, base: &Picture) {
    for code in [StateTableId::FleetState, StateTableId::UnitReports].map(|id| id as u8) {
        let table = base.root_state.tables.get(&code);
        picture.root_state.tables.extend(table.map(|table| (code, table.clone())));
    }
}

pub fn read_state_bytes(picture: &Picture) -> Vec<u8> {
    to_bytes(read_fields(picture, StateTableId::FleetState, STATE_KEY))
}

pub fn read_state(picture: &Picture) -> FleetState {
    FleetState::from_bytes(&read_state_bytes(picture)).unwrap_or_default()
}

/// Dates a `state` that a leader of c7adeaa has written, and that the picture of `cycle` has.
pub fn record_released_state(picture: &mut Picture, state: &FleetState, cycle: Cycle) {
    if state.settings_horizon.is_none()
        && state.revision > 0
        && find_released_cycle(picture, state).is_none()
    {
        let record = (RELEASED_STATE_KEY, vec![state.revision.into(), cycle.0 as i64]);
        replace_records(picture, StateTableId::FleetState, vec![record]);
    }
}

fn find_released_cycle(picture: &Picture, state: &FleetState) -> Option<Cycle> {
    match *read_fields(picture, StateTableId::FleetState, RELEASED_STATE_KEY) {
        [revision, cycle] if revision == i64::from(state.revision) => Some(Cycle(cycle as u64)),
        _ => None,
    }
}

/// Returns the state from which an edit starts. No setting has changed since a state of c7adeaa was
/// dated. After a restore, the present cycle as its horizon would hide the lost changes.
pub fn read_editable_state(picture: &Picture) -> FleetState {
    let state = read_state(picture);
    let settings_horizon = state.settings_horizon.or_else(|| find_released_cycle(picture, &state));
    FleetState { settings_horizon, ..state }
}

/// Also marks the revoked radars as off duty, so that their silence raises no alarm.
pub fn write_state(picture: &mut Picture, state: &FleetState) {
    replace_records(picture, StateTableId::FleetState, vec![(STATE_KEY, to_fields(state))]);
    let reports = read_reports(picture);
    let is_revoked = |id| {
        let host = find_unit_report(reports.values(), id).map_or(id, |report| report.id);
        state.revoked.contains(&id) || state.revoked.contains(&host)
    };
    for radar in picture.radars.iter_mut().filter(|radar| is_revoked(radar.id)) {
        radar.duty = Duty::OffDuty;
    }
}

pub fn write_roots(picture: &mut Picture, roots: &[NodeId]) {
    let fields = roots.iter().map(|id| id.0.into()).collect();
    replace_records(picture, StateTableId::FleetState, vec![(ROOTS_KEY, fields)]);
}

/// Returns whether the users of `picture` await an operator's confirmation.
pub fn has_user_suspension(picture: &Picture) -> bool {
    read_fields(picture, StateTableId::FleetState, USER_SUSPENSION_KEY) == [1]
}

pub fn write_user_suspension(picture: &mut Picture, is_suspended: bool) {
    let record = (USER_SUSPENSION_KEY, vec![is_suspended.into()]);
    replace_records(picture, StateTableId::FleetState, vec![record]);
}

pub fn read_reports(picture: &Picture) -> BTreeMap<NodeId, UnitReport> {
    let records = picture.root_state.get_table(StateTableId::UnitReports).iter();
    let reports = records.filter_map(|it| UnitReport::from_bytes(&to_bytes(it.fields)).ok());
    reports.map(|report| (report.id, report)).collect()
}

pub fn has_report(picture: &Picture, report: &UnitReport) -> bool {
    read_fields(picture, StateTableId::UnitReports, report.id.0.into()) == to_fields(report)
}

pub fn write_reports<'a>(picture: &mut Picture, reports: impl Iterator<Item = &'a UnitReport>) {
    let records = reports.map(|report| (report.id.0.into(), to_fields(report)));
    replace_records(picture, StateTableId::UnitReports, records.collect());
}

pub fn apply_edit(picture: &mut Picture, edit: &FleetEdit) -> Result<Vec<AuditEvent>, EditError> {
    let roots = read_fields(picture, StateTableId::FleetState, ROOTS_KEY).iter();
    let inventory = Inventory {
        cycle: picture.cycle,
        roots: roots.map(|&id| NodeId(id as u16)).collect::<BTreeSet<_>>(),
        radars: picture.radars.iter().map(|radar| radar.id).collect(),
        retired_radars: picture.roster.retired.iter().map(|radar| radar.id).collect(),
        reports: read_reports(picture),
    };
    let previous = read_editable_state(picture);
    let state = apply_fleet_edit(&previous, &inventory, edit).map_err(EditError::Invalid)?;
    if state == previous {
        return Ok(Vec::new());
    }
    write_state(picture, &state);
    Ok(vec![describe_edit(edit, &previous, &state)])
}

fn describe_edit(edit: &FleetEdit, old: &FleetState, new: &FleetState) -> AuditEvent {
    let action = match edit {
        FleetEdit::ChangeKey { .. } if old.revoked != new.revoked => "fleet.revoke",
        FleetEdit::ChangeKey { .. } => "fleet.change_key",
        FleetEdit::Finalize { .. } => "fleet.finalize",
        FleetEdit::Configure { .. } => "fleet.configure",
    };
    let list_fields = |state: &FleetState| {
        let settings = state.settings.iter().map(|it| (it.describe_target(), it.value.clone()));
        let revocations = state.revoked.iter().map(|id| (format!("radar {id}"), "revoked".into()));
        let key = state.key_change.map(|it| ("group key".into(), it.generation.to_string()));
        let protocol = state.protocol.map(|it| ("protocol".into(), it.to_string()));
        BTreeMap::from_iter(settings.chain(revocations).chain(key).chain(protocol))
    };
    let sides = [old, new].map(list_fields);
    let event = AuditEvent::new(action, format!("fleet revision {}", new.revision));
    BTreeSet::from_iter(sides.iter().flat_map(BTreeMap::keys)).into_iter().fold(
        event,
        |event, name| {
            let [old, new] =
                sides.each_ref().map(|fields| fields.get(name).map_or("", String::as_str));
            event.with_field(name, old, new)
        },
    )
}
