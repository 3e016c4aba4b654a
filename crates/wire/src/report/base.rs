//! The earlier messages against whose tracks a message stores only residuals.

use std::sync::Arc;

use trackmesh_types::{Cycle, FixedPoint, LocalPlane};

use super::{
    column::{read_sorted, write_sorted},
    constants::Constants,
    kinematics::{BaseRow, Kinematics},
    row_count::{MAX_ROW_COUNT, read_row_count},
};
use crate::{
    DecodeError,
    bits::{BitReader, BitWriter},
};

/// A track that its receiver was last sent more cycles ago is sent in full.
pub const MAX_BASE_AGE_CYCLES: u64 = 8;

const CHECKSUM_BITS: u32 = 24;

/// Names an earlier message of the same sender. The order is newest cycle first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BaseReference {
    /// The cycles since that message, from 1 to `MAX_BASE_AGE_CYCLES`.
    pub age_cycles: u8,
    pub sequence: u32,
}

impl BaseReference {
    /// `cycle` is the one that the age counts from.
    pub fn get_cycle(self, cycle: Cycle) -> Cycle {
        cycle - u64::from(self.age_cycles)
    }
}

/// `references` must be sorted.
pub fn write_references(writer: &mut BitWriter, references: &[BaseReference]) {
    writer.write_exp_golomb(references.len() as u64);
    let (mut age_cycles, mut next_sequence) = (1, 0);
    for reference in references {
        writer.write_exp_golomb((reference.age_cycles - age_cycles).into());
        if std::mem::replace(&mut age_cycles, reference.age_cycles) != age_cycles {
            next_sequence = 0;
        }
        writer.write_exp_golomb(u64::from(reference.sequence) - next_sequence);
        next_sequence = u64::from(reference.sequence) + 1;
    }
}

/// Returns sorted, distinct references.
pub fn read_references(reader: &mut BitReader) -> Result<Vec<BaseReference>, DecodeError> {
    let (mut age_cycles, mut next_sequence) = (1u64, 0u64);
    let count = read_row_count(reader)?;
    let read_reference = |_| {
        let age_step = reader.read_exp_golomb()?;
        age_cycles = age_cycles.saturating_add(age_step);
        if age_cycles > MAX_BASE_AGE_CYCLES {
            return Err(DecodeError::InvalidField("base age"));
        }
        let min_sequence = if age_step == 0 { next_sequence } else { 0 };
        let sequence = u32::try_from(min_sequence.saturating_add(reader.read_exp_golomb()?))
            .map_err(|_| DecodeError::InvalidField("base sequence"))?;
        next_sequence = u64::from(sequence) + 1;
        Ok(BaseReference { age_cycles: age_cycles as u8, sequence })
    };
    (0..count).map(read_reference).collect()
}

/// The labelled tracks of one message, as decoded. Sender and receiver hold identical copies.
#[derive(Debug, PartialEq)]
pub struct BasePart {
    pub origin: FixedPoint,
    pub rows: Vec<BaseRow>,
    pub constant_values: Vec<i64>,
    /// The CRC-32 of the message's bytes, which include the checksum of its own base.
    pub checksum: u32,
}

/// The index of a part in its `Base`, and of a row in that part.
pub type RowLocation = (usize, usize);

/// Earlier messages, sorted by their references.
#[derive(Default)]
pub struct Base {
    pub parts: Vec<(BaseReference, Arc<BasePart>)>,
}

impl Base {
    /// Returns the constants of the newest part.
    pub fn get_constants(&self) -> Constants {
        Constants::new(self.parts.first().map_or(&[], |(_, part)| &part.constant_values))
    }

    /// Ends a message with the checksum of this base. A `MessageId` does not identify the content,
    /// since a sender repeats it after a restart, a new epoch or a step of its clock.
    pub fn write_checksum(&self, writer: &mut BitWriter) {
        if !self.parts.is_empty() {
            writer.write_bits(self.compute_checksum(), CHECKSUM_BITS);
        }
    }

    /// Fails if the message was encoded against another base. Release c7adeaa sends no checksum.
    pub fn verify_checksum(&self, reader: &mut BitReader) -> Result<(), DecodeError> {
        let has_only_padding = reader.count_remaining_bits() < 8;
        if self.parts.is_empty()
            || has_only_padding
            || reader.read_bits(CHECKSUM_BITS)? == self.compute_checksum()
        {
            return Ok(());
        }
        Err(DecodeError::InvalidField("base checksum"))
    }

    fn compute_checksum(&self) -> u64 {
        let mut hasher = crc32fast::Hasher::new();
        self.parts.iter().for_each(|(_, part)| hasher.update(&part.checksum.to_le_bytes()));
        (hasher.finalize() >> (u32::BITS - CHECKSUM_BITS)).into()
    }

    /// Returns the parts that the sorted `locations` name, and the locations among those.
    pub fn select_parts(&self, locations: &[RowLocation]) -> (Self, Vec<RowLocation>) {
        let (mut selection, mut selected) = (Self::default(), Vec::with_capacity(locations.len()));
        for run in locations.chunk_by(|a, b| a.0 == b.0) {
            selected.extend(run.iter().map(|&(_, row_index)| (selection.parts.len(), row_index)));
            selection.parts.push(self.parts[run[0].0].clone());
        }
        (selection, selected)
    }

    /// Writes the sorted `locations` as one list for each part, since the previous cycle's parts
    /// mostly have all their rows named, and older ones few. Both must be from `select_parts`.
    pub fn write_locations(&self, writer: &mut BitWriter, locations: &[RowLocation]) {
        for run in locations.chunk_by(|a, b| a.0 == b.0) {
            write_sorted(writer, run.iter().map(|&(_, row_index)| row_index as u64));
        }
    }

    pub fn read_locations(&self, reader: &mut BitReader) -> Result<Vec<RowLocation>, DecodeError> {
        let mut locations = Vec::new();
        for (part_index, (_, part)) in self.parts.iter().enumerate() {
            let indices = read_sorted(reader)?;
            if locations.len() + indices.len() > MAX_ROW_COUNT
                || indices.iter().any(|&index| index >= part.rows.len() as u64)
            {
                return Err(DecodeError::InvalidField("base index"));
            }
            locations.extend(indices.into_iter().map(|index| (part_index, index as usize)));
        }
        Ok(locations)
    }

    /// Appends to `rows` those at the sorted `locations`, each moved on by the age of its part and
    /// converted to the plane at `origin`.
    ///
    /// The arithmetic is IEEE 754 and `libm`, so every machine gets the same bits.
    pub fn predict_rows(
        &self,
        locations: &[RowLocation],
        origin: FixedPoint,
        rows: &mut Vec<BaseRow>,
    ) {
        rows.reserve(locations.len());
        let target_plane = LocalPlane::new(origin.into());
        for run in locations.chunk_by(|a, b| a.0 == b.0) {
            let (reference, part) = &self.parts[run[0].0];
            let plane = LocalPlane::new(part.origin.into());
            let axis_map = target_plane.map_axes_from(&plane);
            let age_s = f64::from(reference.age_cycles);
            rows.extend(run.iter().map(|&(_, row_index)| {
                let mut row = part.rows[row_index];
                let Kinematics { position_m, velocity_mps, .. } = &mut row.kinematics;
                let moved_m = [0, 1].map(|axis| position_m[axis] + velocity_mps[axis] * age_s);
                *position_m = target_plane.project(plane.unproject(moved_m));
                *velocity_mps = axis_map.apply(*velocity_mps);
                row
            }));
        }
    }
}
