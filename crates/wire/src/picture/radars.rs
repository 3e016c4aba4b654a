//! The radar list of a picture, as columns of differences from the base list.

use trackmesh_types::{DomainSet, Duty, FeedFault, FixedPoint, NodeId, RadarCoverage};

use super::{
    alignment::{IdEdit, Provenance},
    block::predict_age,
    column::{decode_residual, encode_residual, read_column, write_column},
    sections::Version,
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

const AGE: usize = 4;
const VERSION_1_COLUMN_COUNT: usize = 5;
const COLUMN_COUNT: usize = 7;

// Flags of 0 and a fault code of 0 are the meaning of a radar in version 1.
const NO_SURFACE: i64 = 1;
const NO_AIR: i64 = 2;
const OFF_DUTY: i64 = 4;
const NO_POSITION: i64 = 8;
const BAROMETRIC_ALTITUDE: i64 = 16;
const UNIT_TRACK: i64 = 32;

fn list_fields(radar: &RadarCoverage) -> [i64; COLUMN_COUNT] {
    let FixedPoint { lat_e5, lon_e5 } = radar.position.unwrap_or_default();
    let flags = (i64::from(!radar.domains.surface) * NO_SURFACE)
        | (i64::from(!radar.domains.air) * NO_AIR)
        | (i64::from(radar.duty == Duty::OffDuty) * OFF_DUTY)
        | (i64::from(radar.position.is_none()) * NO_POSITION)
        | (i64::from(radar.has_barometric_altitude) * BAROMETRIC_ALTITUDE)
        | (i64::from(radar.has_unit_track) * UNIT_TRACK);
    let fault_code = radar.feed_fault.map_or(0, FeedFault::to_code).into();
    let (range_m, age_cycles) = (radar.range_m.into(), radar.age_cycles.into());
    [lat_e5.into(), lon_e5.into(), range_m, radar.feed_ok.into(), age_cycles, flags, fault_code]
}

/// Inverts `list_fields`. An unknown fault code reads as no stated cause.
fn build_radar(id: NodeId, fields: [i64; COLUMN_COUNT]) -> RadarCoverage {
    let [lat_e5, lon_e5, range_m, feed_ok, age_cycles, flags, fault_code] = fields;
    let position = FixedPoint { lat_e5: lat_e5 as i32, lon_e5: lon_e5 as i32 };
    RadarCoverage {
        id,
        position: (flags & NO_POSITION == 0).then_some(position),
        range_m: range_m as u32,
        domains: DomainSet { surface: flags & NO_SURFACE == 0, air: flags & NO_AIR == 0 },
        has_barometric_altitude: flags & BAROMETRIC_ALTITUDE != 0,
        has_unit_track: flags & UNIT_TRACK != 0,
        age_cycles: age_cycles as u32,
        feed_ok: feed_ok != 0,
        feed_fault: FeedFault::from_code(fault_code as u8),
        duty: if flags & OFF_DUTY == 0 { Duty::OnDuty } else { Duty::OffDuty },
    }
}

fn predict_fields(
    provenance: Provenance,
    base: &[RadarCoverage],
    elapsed_cycles: u32,
) -> [i64; COLUMN_COUNT] {
    let Provenance::Kept(index) = provenance else { return [0; COLUMN_COUNT] };
    let mut fields = list_fields(&base[index]);
    fields[AGE] = predict_age(base[index].age_cycles, elapsed_cycles);
    fields
}

pub fn write_radars(
    writer: &mut BitWriter,
    radars: &[RadarCoverage],
    base: &[RadarCoverage],
    elapsed_cycles: u32,
) {
    let edit = IdEdit::compute(base, radars, |radar| radar.id.0.into());
    edit.write(writer);
    let mut columns: [Vec<u64>; COLUMN_COUNT] = Default::default();
    for (radar, provenance) in radars.iter().zip(edit.trace_items()) {
        let (fields, predictions) =
            (list_fields(radar), predict_fields(provenance, base, elapsed_cycles));
        for (index, column) in columns.iter_mut().enumerate() {
            column.push(encode_residual(fields[index], predictions[index]));
        }
    }
    columns.iter().for_each(|column| write_column(writer, column));
}

pub fn read_radars(
    reader: &mut BitReader,
    base: &[RadarCoverage],
    elapsed_cycles: u32,
    version: Version,
) -> Result<Vec<RadarCoverage>, DecodeError> {
    let edit = IdEdit::read(reader)?;
    if edit.base_length != base.len() {
        return Err(DecodeError::InvalidField("base radar count"));
    }
    let column_count = if version == Version::One { VERSION_1_COLUMN_COUNT } else { COLUMN_COUNT };
    let mut columns: [Vec<u64>; COLUMN_COUNT] = Default::default();
    for column in &mut columns[..column_count] {
        read_column(reader, edit.count_items(), column)?;
    }
    let decode_radar = |(row, provenance): (usize, Provenance)| {
        let predictions = predict_fields(provenance, base, elapsed_cycles);
        let fields = std::array::from_fn(|index| {
            columns[index].get(row).map_or(0, |&value| decode_residual(value, predictions[index]))
        });
        let id = match provenance {
            Provenance::Kept(index) => base[index].id,
            Provenance::Inserted(index) => NodeId(edit.inserted_ids[index] as u16),
        };
        build_radar(id, fields)
    };
    Ok(edit.trace_items().enumerate().map(decode_radar).collect())
}
