//! The retired radars and the radar records of a picture, as differences from those of the base.

use trackmesh_types::{NodeId, RadarRecord, Roster};

use super::{
    alignment::{IdEdit, Provenance},
    column::{decode_residual, encode_residual, read_column, write_column},
    radars::{read_radars, write_radars},
    sections::Version,
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

const COLUMN_COUNT: usize = 10;

fn list_fields(record: &RadarRecord) -> [i64; COLUMN_COUNT] {
    let [major, minor, patch] = record.version;
    [
        u32::from_be_bytes([0, major, minor, patch]).into(),
        record.key_id.into(),
        record.clock_offset_ms.into(),
        record.track_count.into(),
        record.heading_bias_cdeg.into(),
        record.position_bias_m[0].into(),
        record.position_bias_m[1].into(),
        record.clock_bias_cs.into(),
        record.residual_m.into(),
        record.unconfirmed_percent.into(),
    ]
}

/// Inverts `list_fields`.
fn build_record(id: NodeId, fields: [i64; COLUMN_COUNT]) -> RadarRecord {
    let [_, version @ ..] = (fields[0] as u32).to_be_bytes();
    RadarRecord {
        id,
        version,
        key_id: fields[1] as u32,
        clock_offset_ms: fields[2] as i32,
        track_count: fields[3] as u32,
        heading_bias_cdeg: fields[4] as i32,
        position_bias_m: [fields[5] as i32, fields[6] as i32],
        clock_bias_cs: fields[7] as i32,
        residual_m: fields[8] as u32,
        unconfirmed_percent: fields[9] as u8,
    }
}

/// A new record is predicted by the one before it, since a fleet shares its version and its key.
fn predict_fields(
    provenance: Provenance,
    base: &[RadarRecord],
    preceding: &[RadarRecord],
) -> [i64; COLUMN_COUNT] {
    match provenance {
        Provenance::Kept(index) => list_fields(&base[index]),
        Provenance::Inserted(_) => preceding.last().map_or([0; COLUMN_COUNT], list_fields),
    }
}

pub fn write_roster(writer: &mut BitWriter, roster: &Roster, base: &Roster, elapsed_cycles: u32) {
    write_radars(writer, &roster.retired, &base.retired, elapsed_cycles);
    let edit = IdEdit::compute(&base.records, &roster.records, |record| record.id.0.into());
    edit.write(writer);
    let mut columns: [Vec<u64>; COLUMN_COUNT] = Default::default();
    for (row, provenance) in edit.trace_items().enumerate() {
        let fields = list_fields(&roster.records[row]);
        let predictions = predict_fields(provenance, &base.records, &roster.records[..row]);
        for (index, column) in columns.iter_mut().enumerate() {
            column.push(encode_residual(fields[index], predictions[index]));
        }
    }
    columns.iter().for_each(|column| write_column(writer, column));
}

pub fn read_roster(
    reader: &mut BitReader,
    base: &Roster,
    elapsed_cycles: u32,
) -> Result<Roster, DecodeError> {
    let retired = read_radars(reader, &base.retired, elapsed_cycles, Version::Two)?;
    let edit = IdEdit::read(reader)?;
    if edit.base_length != base.records.len() {
        return Err(DecodeError::InvalidField("base record count"));
    }
    let mut columns: [Vec<u64>; COLUMN_COUNT] = Default::default();
    for column in &mut columns {
        read_column(reader, edit.count_items(), column)?;
    }
    let mut records = Vec::new();
    for (row, provenance) in edit.trace_items().enumerate() {
        let predictions = predict_fields(provenance, &base.records, &records);
        let id = match provenance {
            Provenance::Kept(index) => base.records[index].id,
            Provenance::Inserted(index) => NodeId(edit.inserted_ids[index] as u16),
        };
        let decode_field = |index: usize| decode_residual(columns[index][row], predictions[index]);
        records.push(build_record(id, std::array::from_fn(decode_field)));
    }
    Ok(Roster { retired, records })
}
