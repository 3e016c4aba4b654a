//! The columns of domain, position, velocity and altitude that both kinds of report share.

use std::ops::RangeInclusive;

use trackmesh_types::{Boot, Domain, NodeId, TrackId, TrackNumber};

use super::{
    column::{Distribution, Scale, read_column, read_column_into, write_column},
    constants::Constants,
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

/// The largest magnitude of east and north position, east and north velocity, and altitude. A message
/// with a larger one is invalid. A radar refuses a track far below these limits.
const LIMITS: [f64; 5] = [1e7, 1e7, 1e6, 1e6, 1e7];
const STEP_CODES: RangeInclusive<i64> = -24..=39;
const ALTITUDE_FIELD: usize = 4;
/// The velocity step of a steady track. At 2 kn it costs under 1° of course.
const STEADY_VELOCITY_STEP_MPS: f64 = 1.0 / 64.0;
/// An altitude, such as a flight level, is often far more precise than its configured sigma.
const MAX_ALTITUDE_STEP_M: f64 = 12.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Kinematics {
    pub domain: Domain,
    pub position_m: [f64; 2],
    pub velocity_mps: [f64; 2],
    pub altitude_m: Option<f64>,
    pub is_steady: bool,
}

impl Kinematics {
    pub fn has_same_kind(&self, other: &Self) -> bool {
        self.get_kind() == other.get_kind()
    }

    fn get_kind(&self) -> i64 {
        match (self.domain, self.altitude_m) {
            (Domain::Surface, None) => 0,
            (Domain::Air, Some(_)) => 1,
            (Domain::Air, None) => 2,
            (Domain::Surface, Some(_)) => 3,
            (Domain::Unknown, None) => 4,
            (Domain::Unknown, Some(_)) => 5,
        }
    }

    /// Returns the row of `kind` whose values are all 0.
    fn create_zero(kind: i64) -> Self {
        Self {
            domain: match kind {
                1 | 2 => Domain::Air,
                4 | 5 => Domain::Unknown,
                _ => Domain::Surface,
            },
            position_m: [0.0; 2],
            velocity_mps: [0.0; 2],
            altitude_m: matches!(kind, 1 | 3 | 5).then_some(0.0),
            is_steady: false,
        }
    }

    /// Returns the values in the order of `LIMITS`.
    fn to_values(self) -> [f64; 5] {
        let ([east_m, north_m], [east_mps, north_mps]) = (self.position_m, self.velocity_mps);
        [east_m, north_m, east_mps, north_mps, self.altitude_m.unwrap_or(0.0)]
    }

    /// The inverse of `to_values`.
    fn set_values(&mut self, [east_m, north_m, east_mps, north_mps, altitude_m]: [f64; 5]) {
        (self.position_m, self.velocity_mps) = ([east_m, north_m], [east_mps, north_mps]);
        self.altitude_m = self.altitude_m.and(Some(altitude_m));
    }

    /// Sets the values to `predicted` plus `codes` times `steps`. Sender and receiver share this
    /// arithmetic, so their bases have the same bits.
    fn dequantize_values(&mut self, predicted: [f64; 5], codes: [i64; 5], steps: [f64; 5]) {
        self.set_values(std::array::from_fn(|field| {
            predicted[field] + codes[field] as f64 * steps[field]
        }));
    }
}

/// The quantized errors and the observation age of a cluster track.
pub type VarianceCodes = [i16; 8];

/// What a labelled row states about its only source. Rows of one label differ in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RowSource {
    /// `None` in a radar's report, and for a row that a head has fused.
    pub radar: Option<(NodeId, Boot)>,
    /// Of a tentative source.
    pub number: Option<TrackNumber>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BaseRow {
    pub label: TrackId,
    pub source: RowSource,
    pub kinematics: Kinematics,
    pub variance_codes: VarianceCodes,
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

/// Returns the code of the largest step up to `sigma / 2` that has 2 mantissa bits.
///
/// Rounding to that step adds at most 2% to the variance.
fn encode_step(sigma: f64) -> i64 {
    (Scale::<8>::encode(sigma / 2.0) >> 6).clamp(*STEP_CODES.start(), *STEP_CODES.end())
}

fn decode_step(code: i64) -> f64 {
    Scale::<2>::decode(code.clamp(*STEP_CODES.start(), *STEP_CODES.end()))
}

/// Returns the row indices that share a column: predicted or not, and surface, air or steady, since
/// the codes of these groups differ in size by a factor of ten.
fn group_rows(rows: &[Kinematics], predicted_count: usize) -> [(Distribution, Vec<u32>); 6] {
    let mut groups: [_; 6] = std::array::from_fn(|group| {
        (if group < 3 { Distribution::Peaked } else { Distribution::Uniform }, Vec::new())
    });
    for (index, row) in rows.iter().enumerate() {
        let class = if row.is_steady { 2 } else { usize::from(row.domain == Domain::Air) };
        let indices = &mut groups[3 * usize::from(index >= predicted_count) + class].1;
        indices.reserve(rows.len() - index);
        indices.push(index as u32);
    }
    groups
}

/// By how much the steps of velocity and of altitude of one row exceed those of its message.
/// A coarser position would too often equal its prediction, and so hide the new observation.
pub type StepFactors = [f64; 2];

/// Returns the step of each field of `row`, from those of position, velocity and altitude.
fn select_steps(row: &Kinematics, steps: [f64; 3], factors: StepFactors) -> [f64; 5] {
    let [position, velocity, altitude] = [steps[0], steps[1] * factors[0], steps[2] * factors[1]];
    let velocity = if row.is_steady { velocity.min(STEADY_VELOCITY_STEP_MPS) } else { velocity };
    [position, position, velocity, velocity, altitude.min(MAX_ALTITUDE_STEP_M)]
}

/// Writes all of `rows` but their values. The first `predicted_count` have the kinds of their bases.
pub fn write_kinds(writer: &mut BitWriter, rows: &[Kinematics], predicted_count: usize) {
    let kinds = rows[predicted_count..].iter().map(Kinematics::get_kind);
    write_column(writer, Distribution::Uniform, kinds);
    write_column(writer, Distribution::Geometric, rows.iter().map(|row| row.is_steady.into()));
}

/// Writes the values of `rows`, and replaces them by those that `read_values` yields. The first rows
/// are stored as residuals against `predictions`.
pub fn write_values(
    writer: &mut BitWriter,
    constants: &mut Constants,
    rows: &mut [Kinematics],
    predictions: &[BaseRow],
    sigmas: &MinSigmas,
    get_factors: impl Fn(usize) -> StepFactors,
) {
    let step_codes = [sigmas.position_m, sigmas.velocity_mps, sigmas.altitude_m].map(encode_step);
    constants.write_group(writer, step_codes);
    let steps = step_codes.map(decode_step);
    let quantize = |(index, row): (usize, &mut Kinematics)| -> [i64; 5] {
        let predicted = predictions.get(index).map_or([0.0; 5], |row| row.kinematics.to_values());
        let (values, steps) = (row.to_values(), select_steps(row, steps, get_factors(index)));
        let codes = std::array::from_fn(|field| {
            round_to_integer((values[field] - predicted[field]) / steps[field])
        });
        row.dequantize_values(predicted, codes, steps);
        codes
    };
    let codes: Vec<[i64; 5]> = rows.iter_mut().enumerate().map(quantize).collect();
    for (distribution, mut indices) in group_rows(rows, predictions.len()) {
        for (field, _) in LIMITS.iter().enumerate() {
            if field == ALTITUDE_FIELD {
                indices.retain(|&index| rows[index as usize].altitude_m.is_some());
            }
            let column = indices.iter().map(|&index| codes[index as usize][field]);
            write_column(writer, distribution, column);
        }
    }
}

/// Rounds half away from zero. Unlike `f64::round`, it needs no library call on x86-64.
fn round_to_integer(value: f64) -> i64 {
    (value + 0.5f64.copysign(value)) as i64
}

/// Returns the rows of `predictions`, and `other_count` rows whose values are 0.
pub fn read_kinds(
    reader: &mut BitReader,
    predictions: &[BaseRow],
    other_count: usize,
) -> Result<Vec<Kinematics>, DecodeError> {
    let kinds = read_column(reader, Distribution::Uniform, other_count)?;
    let mut rows = Vec::with_capacity(predictions.len() + other_count);
    rows.extend(predictions.iter().map(|row| row.kinematics));
    rows.extend(kinds.into_iter().map(Kinematics::create_zero));
    let flags = read_column(reader, Distribution::Geometric, rows.len())?;
    rows.iter_mut().zip(flags).for_each(|(row, flag)| row.is_steady = flag != 0);
    Ok(rows)
}

/// Adds the stored values to `rows`, which are from `read_kinds`.
pub fn read_values(
    reader: &mut BitReader,
    constants: &mut Constants,
    rows: &mut [Kinematics],
    predicted_count: usize,
    get_factors: impl Fn(usize) -> StepFactors,
) -> Result<(), DecodeError> {
    let steps = constants.read_group(reader)?.map(decode_step);
    let (mut codes, mut column) = (vec![[0; 5]; rows.len()], Vec::with_capacity(rows.len()));
    for (distribution, mut indices) in group_rows(rows, predicted_count) {
        for (field, _) in LIMITS.iter().enumerate() {
            if field == ALTITUDE_FIELD {
                indices.retain(|&index| rows[index as usize].altitude_m.is_some());
            }
            read_column_into(reader, distribution, indices.len(), &mut column)?;
            for (&index, &code) in indices.iter().zip(&column) {
                codes[index as usize][field] = code;
            }
        }
    }
    for (index, (row, codes)) in rows.iter_mut().zip(codes).enumerate() {
        row.dequantize_values(row.to_values(), codes, select_steps(row, steps, get_factors(index)));
        if !row.to_values().iter().zip(LIMITS).all(|(value, limit)| value.abs() <= limit) {
            return Err(DecodeError::InvalidField("position, velocity or altitude"));
        }
    }
    Ok(())
}
