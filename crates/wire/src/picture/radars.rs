//! The radar list of a picture, as columns of differences from the base list.

use trackmesh_types::{FixedPoint, NodeId, RadarCoverage};

use super::{
    alignment::{IdEdit, Provenance},
    block::predict_age,
    column::{decode_residual, encode_residual, read_column, write_column},
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

const COLUMN_COUNT: usize = 5;

fn list_fields(radar: &RadarCoverage) -> [i64; COLUMN_COUNT] {
    let FixedPoint { lat_e5, lon_e5 } = radar.position;
    let (range_m, age_cycles) = (radar.range_m.into(), radar.age_cycles.into());
    [lat_e5.into(), lon_e5.into(), range_m, radar.feed_ok.into(), age_cycles]
}

fn predict_fields(
    provenance: Provenance,
    base: &[RadarCoverage],
    elapsed_cycles: u32,
) -> [i64; COLUMN_COUNT] {
    let Provenance::Kept(index) = provenance else { return [0; COLUMN_COUNT] };
    let mut fields = list_fields(&base[index]);
    fields[COLUMN_COUNT - 1] = predict_age(base[index].age_cycles, elapsed_cycles);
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
) -> Result<Vec<RadarCoverage>, DecodeError> {
    let edit = IdEdit::read(reader)?;
    if edit.base_length != base.len() {
        return Err(DecodeError::InvalidField("base radar count"));
    }
    let mut columns: [Vec<u64>; COLUMN_COUNT] = Default::default();
    for column in &mut columns {
        read_column(reader, edit.count_items(), column)?;
    }
    let decode_radar = |(row, provenance): (usize, Provenance)| {
        let predictions = predict_fields(provenance, base, elapsed_cycles);
        let [lat_e5, lon_e5, range_m, feed_ok, age_cycles] =
            std::array::from_fn(|index| decode_residual(columns[index][row], predictions[index]));
        RadarCoverage {
            id: match provenance {
                Provenance::Kept(index) => base[index].id,
                Provenance::Inserted(index) => NodeId(edit.inserted_ids[index] as u16),
            },
            position: FixedPoint { lat_e5: lat_e5 as i32, lon_e5: lon_e5 as i32 },
            range_m: range_m as u32,
            age_cycles: age_cycles as u32,
            feed_ok: feed_ok != 0,
        }
    };
    Ok(edit.trace_items().enumerate().map(decode_radar).collect())
}
