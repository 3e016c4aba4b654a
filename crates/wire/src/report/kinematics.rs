//! The columns of domain, position, velocity and altitude that both kinds of report share.

use trackmesh_types::Domain;

use super::column::{Distribution, Scale, read_column, write_column};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

const MAX_POSITION_M: f64 = 3e6;
const MAX_VELOCITY_MPS: f64 = 3e3;
const MAX_ALTITUDE_M: f64 = 1e6;

#[derive(Clone, Copy)]
pub struct Kinematics {
    pub domain: Domain,
    pub position_m: [f64; 2],
    pub velocity_mps: [f64; 2],
    pub altitude_m: Option<f64>,
}

/// The smallest standard deviations among the tracks of a message.
pub struct MinSigmas {
    pub position_m: f64,
    pub velocity_mps: f64,
    pub altitude_m: f64,
}

pub fn find_min(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(f64::INFINITY, f64::min)
}

/// Writes the exponent of the largest power of two up to `sigma / 2`, and returns its inverse.
///
/// Rounding to that step adds at most 2% to the variance.
fn write_step(writer: &mut BitWriter, sigma: f64) -> f64 {
    let exponent = (Scale::<8>::encode(sigma / 2.0) >> 8).clamp(-6, 9);
    writer.write_bits((exponent + 6) as u64, 4);
    1.0 / Scale::<0>::decode(exponent)
}

fn read_step(reader: &mut BitReader) -> Result<f64, DecodeError> {
    Ok(Scale::<0>::decode(reader.read_bits(4)? as i64 - 6))
}

fn write_values(writer: &mut BitWriter, inverse_step: f64, values: impl Iterator<Item = f64>) {
    write_column(
        writer,
        Distribution::Uniform,
        values.map(|value| (value * inverse_step).round() as i64),
    );
}

fn read_values<'a>(
    reader: &mut BitReader,
    step: f64,
    limit: f64,
    fields: impl Iterator<Item = &'a mut f64>,
) -> Result<(), DecodeError> {
    let fields: Vec<&mut f64> = fields.collect();
    let codes = read_column(reader, Distribution::Uniform, fields.len())?;
    for (field, code) in fields.into_iter().zip(codes) {
        *field = (code as f64 * step).clamp(-limit, limit);
    }
    Ok(())
}

pub fn write_kinematics(writer: &mut BitWriter, rows: &[Kinematics], sigmas: &MinSigmas) {
    let kinds = rows.iter().map(|row| match (row.domain, row.altitude_m) {
        (Domain::Surface, None) => 0,
        (Domain::Air, Some(_)) => 1,
        (Domain::Air, None) => 2,
        (Domain::Surface, Some(_)) => 3,
    });
    write_column(writer, Distribution::Uniform, kinds);
    let position_scale = write_step(writer, sigmas.position_m);
    let velocity_scale = write_step(writer, sigmas.velocity_mps);
    let altitude_scale = write_step(writer, sigmas.altitude_m);
    for axis in 0..2 {
        write_values(writer, position_scale, rows.iter().map(|row| row.position_m[axis]));
        // Surface and air speeds differ by a factor of ten, so each domain has its own width.
        for domain in [Domain::Surface, Domain::Air] {
            let domain_rows = rows.iter().filter(|row| row.domain == domain);
            write_values(writer, velocity_scale, domain_rows.map(|row| row.velocity_mps[axis]));
        }
    }
    write_values(writer, altitude_scale, rows.iter().filter_map(|row| row.altitude_m));
}

pub fn read_kinematics(
    reader: &mut BitReader,
    row_count: usize,
) -> Result<Vec<Kinematics>, DecodeError> {
    let create_row = |kind| Kinematics {
        domain: if matches!(kind, 1 | 2) { Domain::Air } else { Domain::Surface },
        position_m: [0.0; 2],
        velocity_mps: [0.0; 2],
        altitude_m: matches!(kind, 1 | 3).then_some(0.0),
    };
    let kinds = read_column(reader, Distribution::Uniform, row_count)?;
    let mut rows: Vec<Kinematics> = kinds.into_iter().map(create_row).collect();
    let (position_step, velocity_step) = (read_step(reader)?, read_step(reader)?);
    let altitude_step = read_step(reader)?;
    for axis in 0..2 {
        let positions = rows.iter_mut().map(|row| &mut row.position_m[axis]);
        read_values(reader, position_step, MAX_POSITION_M, positions)?;
        for domain in [Domain::Surface, Domain::Air] {
            let domain_rows = rows.iter_mut().filter(|row| row.domain == domain);
            let velocities = domain_rows.map(|row| &mut row.velocity_mps[axis]);
            read_values(reader, velocity_step, MAX_VELOCITY_MPS, velocities)?;
        }
    }
    let altitudes = rows.iter_mut().filter_map(|row| row.altitude_m.as_mut());
    read_values(reader, altitude_step, MAX_ALTITUDE_M, altitudes)?;
    Ok(rows)
}

/// Reads a scale column that has a value only for the rows with an altitude. The others get 1.
pub fn read_altitude_scales<const MANTISSA_BITS: u32>(
    reader: &mut BitReader,
    rows: &[Kinematics],
) -> Result<Vec<f64>, DecodeError> {
    let value_count = rows.iter().filter(|row| row.altitude_m.is_some()).count();
    let mut values = Scale::<MANTISSA_BITS>::read_column(reader, value_count)?.into_iter();
    Ok(rows.iter().map(|row| row.altitude_m.and_then(|_| values.next()).unwrap_or(1.0)).collect())
}
