//! The annotations and the control state of a picture in postcard, as the records that differ from
//! those of the base.

use serde::{Deserialize, Serialize};
use trackmesh_types::{Annotations, ControlState, Record, Table};

use crate::{DecodeError, bits::BitWriter};

/// Both lists ascend by key.
#[derive(Serialize, Deserialize)]
pub struct TableDelta<T> {
    removed_keys: Vec<u64>,
    /// The new and the changed records.
    records: Vec<T>,
}

pub fn compute_delta<'a, T: Record + Eq>(
    table: &'a Table<T>,
    base: &Table<T>,
) -> TableDelta<&'a T> {
    let mut delta = TableDelta { removed_keys: Vec::new(), records: Vec::new() };
    if table == base {
        return delta;
    }
    let mut base_records = base.iter().peekable();
    for record in table.iter() {
        while let Some(removed) = base_records.next_if(|old| old.get_key() < record.get_key()) {
            delta.removed_keys.push(removed.get_key());
        }
        if base_records.next_if(|old| old.get_key() == record.get_key()) != Some(record) {
            delta.records.push(record);
        }
    }
    delta.removed_keys.extend(base_records.map(T::get_key));
    delta
}

pub fn apply_delta<T: Record + Eq>(
    delta: TableDelta<T>,
    base: &Table<T>,
) -> Result<Table<T>, DecodeError> {
    if delta.removed_keys.is_empty() && delta.records.is_empty() {
        return Ok(base.clone());
    }
    let mut records = Vec::with_capacity(base.len() + delta.records.len());
    let mut removed_keys = delta.removed_keys.into_iter().peekable();
    let mut new_records = delta.records.into_iter().peekable();
    for old in base.iter().filter(|old| removed_keys.next_if_eq(&old.get_key()).is_none()) {
        while let Some(new) = new_records.next_if(|new| new.get_key() < old.get_key()) {
            records.push(new);
        }
        let replacement = new_records.next_if(|new| new.get_key() == old.get_key());
        records.push(replacement.unwrap_or_else(|| old.clone()));
    }
    records.extend(new_records);
    let table = Table::from_sorted(records).filter(|_| removed_keys.next().is_none());
    table.ok_or(DecodeError::InvalidField("annotation keys"))
}

pub fn write_annotations(writer: &mut BitWriter, annotations: &Annotations, base: &Annotations) {
    let deltas = (
        annotations.revision,
        compute_delta(&annotations.marks, &base.marks),
        compute_delta(&annotations.zones, &base.zones),
        compute_delta(&annotations.alarms, &base.alarms),
        compute_delta(&annotations.occupants, &base.occupants),
    );
    write_postcard(writer, &deltas);
    if !annotations.corrections.is_empty() {
        write_postcard(writer, &compute_delta(&annotations.corrections, &base.corrections));
    }
}

pub fn write_postcard(writer: &mut BitWriter, value: &impl Serialize) {
    let bytes = postcard::to_extend(value, Vec::new()).expect("every list has a known length");
    bytes.into_iter().for_each(|byte| writer.write_bits(byte.into(), 8));
}

pub fn read_annotations(bytes: &[u8], base: &Annotations) -> Result<Annotations, DecodeError> {
    let convert_error = |_| DecodeError::InvalidField("annotations");
    let ((revision, marks, zones, alarms, occupants), rest) =
        postcard::take_from_bytes(bytes).map_err(convert_error)?;
    let corrections = match rest {
        [] => Table::default(),
        _ => apply_delta(postcard::from_bytes(rest).map_err(convert_error)?, &base.corrections)?,
    };
    Ok(Annotations {
        revision,
        marks: apply_delta(marks, &base.marks)?,
        zones: apply_delta(zones, &base.zones)?,
        alarms: apply_delta(alarms, &base.alarms)?,
        occupants: apply_delta(occupants, &base.occupants)?,
        corrections,
    })
}

pub fn write_control_state(writer: &mut BitWriter, state: &ControlState, base: &ControlState) {
    let deltas = (
        compute_delta(&state.outcomes, &base.outcomes),
        compute_delta(&state.merges, &base.merges),
        compute_delta(&state.mark_removals, &base.mark_removals),
        compute_delta(&state.fresh_positions, &base.fresh_positions),
        compute_delta(&state.zone_crossings, &base.zone_crossings),
        compute_delta(&state.corrections, &base.corrections),
    );
    write_postcard(
        writer,
        &(state.expired_outcome_cycle, state.changed_zone_bits, state.skipped_cycle_counts, deltas),
    );
    if !state.transponders.is_empty()
        || !state.statements.is_empty()
        || !state.last_observations.is_empty()
    {
        write_postcard(writer, &compute_delta(&state.transponders, &base.transponders));
        write_postcard(writer, &compute_delta(&state.statements, &base.statements));
        write_postcard(writer, &compute_delta(&state.last_observations, &base.last_observations));
    }
}

pub fn read_control_state(bytes: &[u8], base: &ControlState) -> Result<ControlState, DecodeError> {
    let convert_error = |_| DecodeError::InvalidField("control state");
    let ((expired_outcome_cycle, changed_zone_bits, skipped_cycle_counts, deltas), rest) =
        postcard::take_from_bytes(bytes).map_err(convert_error)?;
    let (transponders, statements, last_observations) = if rest.is_empty() {
        Default::default()
    } else {
        let (transponders, statements, last_observations) =
            postcard::from_bytes(rest).map_err(convert_error)?;
        (
            apply_delta(transponders, &base.transponders)?,
            apply_delta(statements, &base.statements)?,
            apply_delta(last_observations, &base.last_observations)?,
        )
    };
    let (outcomes, merges, mark_removals, fresh_positions, zone_crossings, corrections) = deltas;
    Ok(ControlState {
        outcomes: apply_delta(outcomes, &base.outcomes)?,
        expired_outcome_cycle,
        merges: apply_delta(merges, &base.merges)?,
        mark_removals: apply_delta(mark_removals, &base.mark_removals)?,
        fresh_positions: apply_delta(fresh_positions, &base.fresh_positions)?,
        zone_crossings: apply_delta(zone_crossings, &base.zone_crossings)?,
        changed_zone_bits,
        skipped_cycle_counts,
        corrections: apply_delta(corrections, &base.corrections)?,
        transponders,
        statements,
        last_observations,
    })
}
