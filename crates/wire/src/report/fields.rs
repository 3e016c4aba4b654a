//! The encodings of the fields that radar and cluster reports share.

use rustc_hash::FxHashMap;
use trackmesh_types::{Absence, FixedPoint, GeoPoint, NodeId, SourceAges, SourceEnd, TrackId};

use super::{
    column::{self, Distribution, Scale, read_column, write_column},
    constants::Constants,
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

const DURATION_STEP_S: f64 = 0.25;
const MAX_DURATION_S: f64 = 3600.0;

pub(super) fn write_origin(writer: &mut BitWriter, constants: &mut Constants, origin: FixedPoint) {
    constants.write_group(writer, [origin.lat_e5.into(), origin.lon_e5.into()]);
}

pub(super) fn read_origin(
    reader: &mut BitReader,
    constants: &mut Constants,
) -> Result<FixedPoint, DecodeError> {
    let [lat_e5, lon_e5] = constants.read_group(reader)?.map(|code| code as i32);
    let origin = Some(FixedPoint { lat_e5, lon_e5 });
    origin
        .filter(|&origin| GeoPoint::from(origin).is_valid())
        .ok_or(DecodeError::InvalidField("origin"))
}

pub(super) fn write_labels(writer: &mut BitWriter, labels: impl Iterator<Item = TrackId>) {
    column::write_sorted(writer, labels.map(|label| label.0));
}

pub(super) fn read_labels(reader: &mut BitReader) -> Result<Vec<TrackId>, DecodeError> {
    Ok(column::read_sorted(reader)?.into_iter().map(TrackId).collect())
}

/// `absences` must be sorted.
pub(super) fn write_absences(writer: &mut BitWriter, absences: &[Absence]) {
    let (mut ends, mut labels) = (Vec::new(), Vec::new());
    let (mut omitting_radars, mut samples) = (Vec::new(), Vec::new());
    for &absence in absences {
        match absence {
            Absence::Ended { radar, boot, end } => ends.push((u64::from(radar.0), boot, end)),
            Absence::Coasting(label) => labels.push(label),
            Absence::Waiting(point) => samples.push(point),
            Absence::Request(radar) => omitting_radars.push(u64::from(radar.0)),
        }
    }
    column::write_sorted(writer, ends.iter().map(|&(radar, ..)| radar));
    write_column(writer, Distribution::Uniform, ends.iter().map(|(.., end)| end.number.into()));
    write_grouped(writer, ends.iter().map(|&(radar, boot, _)| (radar, boot)));
    write_grouped(writer, ends.iter().map(|&(radar, _, end)| (radar, end.sequence)));
    write_labels(writer, labels.into_iter());
    column::write_sorted(writer, omitting_radars.into_iter());
    column::write_sorted(writer, samples.iter().map(|point| point[0].abs_diff(i16::MIN).into()));
    write_column(writer, Distribution::Uniform, samples.iter().map(|point| point[1].into()));
}

pub(super) fn read_absences(reader: &mut BitReader) -> Result<Vec<Absence>, DecodeError> {
    let radars = column::read_sorted(reader)?;
    let numbers = read_column(reader, Distribution::Uniform, radars.len())?;
    let (boots, sequences) = (read_grouped(reader, &radars)?, read_grouped(reader, &radars)?);
    let ends = (0..radars.len()).map(|row| Absence::Ended {
        radar: NodeId(radars[row] as u16),
        boot: boots[row],
        end: SourceEnd { number: numbers[row] as u16, sequence: sequences[row] },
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

/// Writes values that are mostly equal within a group: the first of each group, then the offsets.
fn write_grouped(writer: &mut BitWriter, rows: impl Iterator<Item = (u64, u32)>) {
    let (mut first_values, mut bases, mut offsets) = (FxHashMap::default(), Vec::new(), Vec::new());
    for (group, value) in rows {
        match first_values.get(&group) {
            Some(&base) => offsets.push(i64::from(value) - i64::from(base)),
            None => {
                first_values.insert(group, value);
                bases.push(value.into());
            }
        }
    }
    write_column(writer, Distribution::Peaked, bases.into_iter());
    write_column(writer, Distribution::Peaked, offsets.into_iter());
}

fn read_grouped(reader: &mut BitReader, groups: &[u64]) -> Result<Vec<u32>, DecodeError> {
    let mut first_values: FxHashMap<_, _> = groups.iter().map(|&group| (group, None)).collect();
    let mut bases = read_column(reader, Distribution::Peaked, first_values.len())?.into_iter();
    let offset_count = groups.len() - first_values.len();
    let mut offsets = read_column(reader, Distribution::Peaked, offset_count)?.into_iter();
    let read_value = |&group: &u64| match first_values.entry(group).or_default() {
        Some(base) => offsets.next().unwrap_or(0).wrapping_add(*base) as u32,
        base => *base.insert(bases.next().unwrap_or(0)) as u32,
    };
    Ok(groups.iter().map(read_value).collect())
}

/// Each row has a number for its reporter. A birth is stated as the sequence number of the reported
/// list, which all rows of one reporter share.
pub(super) fn write_ages(
    writer: &mut BitWriter,
    rows: impl Iterator<Item = (u64, SourceAges)> + Clone,
) {
    let ages = || rows.clone().map(|(_, ages)| ages);
    write_column(writer, Distribution::Geometric, ages().map(|ages| ages.coasting_cycles.into()));
    let encode_held =
        |ages: SourceAges| i64::from(ages.birth > 0) * (1 + i64::from(ages.held_cycles));
    write_column(writer, Distribution::Geometric, ages().map(encode_held));
    let born = rows.clone().filter(|(_, ages)| ages.birth > 0);
    write_grouped(writer, born.map(|(group, a)| (group, a.birth.wrapping_add(a.held_cycles))));
}

pub(super) fn read_ages(
    reader: &mut BitReader,
    reporters: &[u64],
) -> Result<Vec<SourceAges>, DecodeError> {
    let coasting = read_column(reader, Distribution::Geometric, reporters.len())?;
    let held = read_column(reader, Distribution::Geometric, reporters.len())?;
    let born = reporters.iter().zip(&held).filter(|&(_, &code)| code > 0);
    let groups: Vec<u64> = born.map(|(&group, _)| group).collect();
    let mut sequences = read_grouped(reader, &groups)?.into_iter();
    let to_ages = |(code, coasting): (i64, i64)| {
        let (held_cycles, coasting_cycles) = ((code.max(1) - 1) as u32, coasting as u32);
        let sequence = (code > 0).then(|| sequences.next()).flatten();
        let birth = sequence.map_or(0, |sequence| sequence.wrapping_sub(held_cycles));
        SourceAges { held_cycles, birth, coasting_cycles }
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
