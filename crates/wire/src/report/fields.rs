//! The encodings of the fields that radar and cluster reports share.

use trackmesh_types::{Absence, NodeId, SourceAges, TrackId};

use super::{
    base::Base,
    column::{self, Distribution, Scale, read_column, write_column},
    kinematics::BaseRow,
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

const DURATION_STEP_S: f64 = 0.25;
const MAX_DURATION_S: f64 = 3600.0;

pub(super) fn read_predictions(
    reader: &mut BitReader,
    base: &Base,
) -> Result<Vec<BaseRow>, DecodeError> {
    let indices = column::read_sorted(reader)?;
    let mut rows = Vec::with_capacity(indices.len());
    for index in indices {
        rows.push(base.predict_row(index as usize).ok_or(DecodeError::InvalidField("base index"))?);
    }
    Ok(rows)
}

pub(super) fn write_labels(writer: &mut BitWriter, labels: impl Iterator<Item = TrackId>) {
    column::write_sorted(writer, labels.map(|label| label.0));
}

pub(super) fn read_labels(reader: &mut BitReader) -> Result<Vec<TrackId>, DecodeError> {
    Ok(column::read_sorted(reader)?.into_iter().map(TrackId).collect())
}

/// `absences` must be sorted.
pub(super) fn write_absences(writer: &mut BitWriter, absences: &[Absence]) {
    let (mut radars, mut numbers, mut labels) = (Vec::new(), Vec::new(), Vec::new());
    let (mut omitting_radars, mut samples) = (Vec::new(), Vec::new());
    for &absence in absences {
        match absence {
            Absence::Ended { radar, number } => {
                radars.push(u64::from(radar.0));
                numbers.push(i64::from(number));
            }
            Absence::Coasting(label) => labels.push(label),
            Absence::Waiting(point) => samples.push(point),
            Absence::Request(radar) => omitting_radars.push(u64::from(radar.0)),
        }
    }
    column::write_sorted(writer, radars.into_iter());
    write_column(writer, Distribution::Uniform, numbers.into_iter());
    write_labels(writer, labels.into_iter());
    column::write_sorted(writer, omitting_radars.into_iter());
    column::write_sorted(writer, samples.iter().map(|point| point[0].abs_diff(i16::MIN).into()));
    write_column(writer, Distribution::Uniform, samples.iter().map(|point| point[1].into()));
}

pub(super) fn read_absences(reader: &mut BitReader) -> Result<Vec<Absence>, DecodeError> {
    let radars = column::read_sorted(reader)?;
    let numbers = read_column(reader, Distribution::Uniform, radars.len())?;
    let ends = (radars.into_iter().zip(numbers)).map(|(radar, number)| Absence::Ended {
        radar: NodeId(radar as u16),
        number: number as u16,
    });
    let coasting = read_labels(reader)?.into_iter().map(Absence::Coasting);
    let requests = (column::read_sorted(reader)?.into_iter())
        .map(|radar| Absence::Request(NodeId(radar as u16)));
    let easts = column::read_sorted(reader)?;
    let norths = read_column(reader, Distribution::Uniform, easts.len())?;
    let samples = (easts.into_iter().zip(norths))
        .map(|(east, north)| Absence::Waiting([i16::MIN.wrapping_add(east as i16), north as i16]));
    Ok(ends.chain(coasting).chain(requests).chain(samples).collect())
}

pub(super) fn write_ages(writer: &mut BitWriter, ages: impl Iterator<Item = SourceAges> + Clone) {
    write_column(writer, Distribution::Geometric, ages.clone().map(|ages| ages.held_cycles.into()));
    write_column(writer, Distribution::Geometric, ages.map(|ages| ages.coasting_cycles.into()));
}

pub(super) fn read_ages(
    reader: &mut BitReader,
    row_count: usize,
) -> Result<Vec<SourceAges>, DecodeError> {
    let held = read_column(reader, Distribution::Geometric, row_count)?;
    let coasting = read_column(reader, Distribution::Geometric, row_count)?;
    let to_ages = |(held, coasting)| SourceAges {
        held_cycles: held as u32,
        coasting_cycles: coasting as u32,
    };
    Ok(held.into_iter().zip(coasting).map(to_ages).collect())
}

pub(super) fn encode_duration(seconds: f64) -> i64 {
    (seconds.clamp(-MAX_DURATION_S, MAX_DURATION_S) / DURATION_STEP_S).round() as i64
}

pub(super) fn decode_duration(code: i64) -> f64 {
    (code as f64 * DURATION_STEP_S).clamp(-MAX_DURATION_S, MAX_DURATION_S)
}

/// Rounds a magnitude that is mostly zero to one of two steps an octave, from `unit` upward.
pub(super) fn encode_magnitude(value: f64, unit: f64) -> i64 {
    Scale::<1>::encode(1.0 + value / unit)
}

pub(super) fn decode_magnitude(code: i64, unit: f64) -> f64 {
    (Scale::<1>::decode(code.max(0)) - 1.0) * unit
}
