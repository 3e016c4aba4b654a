//! What the shared encoder and decoder need from each kind of report.

use trackmesh_types::{Absence, Cycle, FixedPoint, TrackKey};

use super::{
    constants::Constants,
    header::MessageId,
    kinematics::{BaseRow, Kinematics, RowSource, VarianceCodes},
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

/// A kind of report. Only `RadarMessage` and `ClusterMessage` implement it.
pub trait Report: Codec {}

impl<T: Codec> Report for T {}

pub trait Codec: Sized {
    type Track;
    const TAG: u8;

    fn get_cycle(&self) -> Cycle;
    fn get_origin(&self) -> FixedPoint;
    fn get_tracks(&self) -> &[Self::Track];
    fn get_absences(&self) -> &[Absence];
    fn get_key(track: &Self::Track) -> TrackKey;
    fn count_members(_: &Self::Track) -> usize {
        0
    }
    fn get_source(track: &Self::Track) -> RowSource;
    fn get_kinematics(track: &Self::Track) -> Kinematics;
    fn get_variance_codes(track: &Self::Track) -> VarianceCodes;
    /// The first `predictions.len()` of `tracks` have a prediction. The rest are sorted by key.
    ///
    /// Returns the kinematics as they decode, if the other fields of a `BaseRow` decode unchanged.
    fn write_body(
        &self,
        writer: &mut BitWriter,
        constants: &mut Constants,
        tracks: &[&Self::Track],
        predictions: &[BaseRow],
    ) -> Option<Vec<Kinematics>>;
    fn read_body(
        reader: &mut BitReader,
        constants: &mut Constants,
        preamble: Preamble,
    ) -> Result<Self, DecodeError>;
}

/// Returns `None` if `track` has no label.
pub fn to_base_row<M: Codec>(track: &M::Track) -> Option<BaseRow> {
    Some(BaseRow {
        label: M::get_key(track).get_label()?,
        source: M::get_source(track),
        kinematics: M::get_kinematics(track),
        variance_codes: M::get_variance_codes(track),
    })
}

/// The fields that both kinds of message start with.
pub struct Preamble {
    pub id: MessageId,
    pub origin: FixedPoint,
    pub absences: Vec<Absence>,
    pub predictions: Vec<BaseRow>,
}
