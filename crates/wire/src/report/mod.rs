//! The encodings of radar and cluster reports.
//!
//! A report is split into messages that each fit one frame and decode without the others, so a lost
//! frame ages only its own tracks. Each field is stored as a column over the tracks of the message.
//!
//! Tracks that the same receiver was sent in the previous cycle are stored as residuals against
//! their prediction. A receiver that lacks those messages asks for the tracks in full.

mod base;
mod channel;
mod cluster;
mod column;
mod header;
mod kinematics;
mod labels;
mod members;
mod radar;
mod row_count;

pub use channel::{ReportDecoder, ReportEncoder};
pub use cluster::{CLUSTER_REPORT_TAG, ClusterMessage};
pub use header::{MessageId, read_message_id, read_replaced_id, read_track_count};
pub use labels::{
    LabelChange, decode_label_changes, decode_track_numbers, encode_label_changes,
    encode_track_numbers,
};
pub use radar::{RADAR_REPORT_TAG, RadarMessage};
use trackmesh_types::{Absence, Cycle, FixedPoint, NodeId, SourceAges, TrackId, TrackKey};

use self::{
    base::Base,
    column::{Distribution, Scale, read_column, write_column},
    kinematics::{BaseRow, Kinematics},
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

const DURATION_STEP_S: f64 = 0.25;
const MAX_DURATION_S: f64 = 3600.0;

/// A kind of report. Only `RadarMessage` and `ClusterMessage` implement it.
pub trait Report: codec::Codec {}

impl<T: codec::Codec> Report for T {}

mod codec {
    use super::*;

    pub trait Codec: Sized {
        type Track;
        const TAG: u8;

        fn get_cycle(&self) -> Cycle;
        fn get_origin(&self) -> FixedPoint;
        fn get_tracks(&self) -> &[Self::Track];
        fn get_absences(&self) -> &[Absence];
        fn get_key(track: &Self::Track) -> TrackKey;
        fn get_kinematics(track: &Self::Track) -> Kinematics;
        fn get_variance_codes(track: &Self::Track) -> kinematics::VarianceCodes;
        /// The first `predictions.len()` of `tracks` have a prediction. The rest are sorted by key.
        fn write_body(
            &self,
            writer: &mut BitWriter,
            tracks: &[&Self::Track],
            predictions: &[BaseRow],
        );
        fn read_body(reader: &mut BitReader, preamble: Preamble) -> Result<Self, DecodeError>;
    }

    /// The fields that both kinds of message start with.
    pub struct Preamble {
        pub id: MessageId,
        pub origin: FixedPoint,
        pub absences: Vec<Absence>,
        pub predictions: Vec<BaseRow>,
    }
}

fn read_predictions(reader: &mut BitReader, base: &Base) -> Result<Vec<BaseRow>, DecodeError> {
    let indices = column::read_sorted(reader)?;
    let mut rows = Vec::with_capacity(indices.len());
    for index in indices {
        rows.push(base.predict_row(index as usize).ok_or(DecodeError::InvalidField("base index"))?);
    }
    Ok(rows)
}

fn write_labels(writer: &mut BitWriter, labels: impl Iterator<Item = TrackId>) {
    column::write_sorted(writer, labels.map(|label| label.0));
}

fn read_labels(reader: &mut BitReader) -> Result<Vec<TrackId>, DecodeError> {
    Ok(column::read_sorted(reader)?.into_iter().map(TrackId).collect())
}

/// `absences` must be sorted.
fn write_absences(writer: &mut BitWriter, absences: &[Absence]) {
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

fn read_absences(reader: &mut BitReader) -> Result<Vec<Absence>, DecodeError> {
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

fn write_ages(writer: &mut BitWriter, ages: impl Iterator<Item = SourceAges> + Clone) {
    write_column(writer, Distribution::Geometric, ages.clone().map(|ages| ages.held_cycles.into()));
    write_column(writer, Distribution::Geometric, ages.map(|ages| ages.coasting_cycles.into()));
}

fn read_ages(reader: &mut BitReader, row_count: usize) -> Result<Vec<SourceAges>, DecodeError> {
    let held = read_column(reader, Distribution::Geometric, row_count)?;
    let coasting = read_column(reader, Distribution::Geometric, row_count)?;
    let to_ages = |(held, coasting)| SourceAges {
        held_cycles: held as u32,
        coasting_cycles: coasting as u32,
    };
    Ok(held.into_iter().zip(coasting).map(to_ages).collect())
}

fn encode_duration(seconds: f64) -> i64 {
    (seconds.clamp(-MAX_DURATION_S, MAX_DURATION_S) / DURATION_STEP_S).round() as i64
}

fn decode_duration(code: i64) -> f64 {
    (code as f64 * DURATION_STEP_S).clamp(-MAX_DURATION_S, MAX_DURATION_S)
}

/// Rounds a magnitude that is mostly zero to one of two steps an octave, from `unit` upward.
fn encode_magnitude(value: f64, unit: f64) -> i64 {
    Scale::<1>::encode(1.0 + value / unit)
}

fn decode_magnitude(code: i64, unit: f64) -> f64 {
    (Scale::<1>::decode(code.max(0)) - 1.0) * unit
}
