//! The tracks of the previous cycle, against which a message stores only residuals.

use std::{ops::Range, sync::Arc};

use rustc_hash::FxHashMap;
use trackmesh_types::{AxisMap, FixedPoint, LocalPlane, TrackId};

use super::kinematics::{BaseRow, Kinematics};

/// The labelled tracks of one message, as decoded. Sender and receiver hold identical copies.
#[derive(Debug)]
pub struct BasePart {
    pub origin: FixedPoint,
    pub rows: Vec<BaseRow>,
}

struct MappedPart {
    part: Arc<BasePart>,
    plane: LocalPlane,
    axis_map: AxisMap,
}

/// The rows of several messages, indexed in sequence.
pub struct Base {
    parts: Vec<MappedPart>,
    plane: LocalPlane,
}

impl Base {
    /// `origin` is that of the message which refers to `parts`.
    pub fn new(parts: impl IntoIterator<Item = Arc<BasePart>>, origin: FixedPoint) -> Self {
        let target_plane = LocalPlane::new(origin.into());
        let map_part = |part: Arc<BasePart>| {
            let plane = LocalPlane::new(part.origin.into());
            MappedPart { part, plane, axis_map: target_plane.map_axes_from(&plane) }
        };
        Self { parts: parts.into_iter().map(map_part).collect(), plane: target_plane }
    }

    pub fn index_labels(&self) -> FxHashMap<TrackId, usize> {
        let rows = self.parts.iter().flat_map(|mapped| &mapped.part.rows);
        let mut indices = FxHashMap::default();
        indices.reserve(self.parts.iter().map(|mapped| mapped.part.rows.len()).sum());
        for (index, row) in rows.enumerate() {
            indices.entry(row.label).or_insert(index);
        }
        indices
    }

    /// Returns the parts that span the sorted `indices`, and the index of the first row of those parts.
    pub fn find_parts(&self, indices: &[u64]) -> (Range<usize>, u64) {
        let (Some(&first), Some(&last)) = (indices.first(), indices.last()) else {
            return (0..0, 0);
        };
        let add_length = |end: &mut u64, mapped: &MappedPart| {
            *end += mapped.part.rows.len() as u64;
            Some(*end)
        };
        let ends: Vec<u64> = self.parts.iter().scan(0, add_length).collect();
        let [start, end] = [first, last].map(|index| ends.partition_point(|&end| end <= index));
        (start..end + 1, start.checked_sub(1).map_or(0, |previous| ends[previous]))
    }

    /// Returns the row at `index`, moved on by one second and converted to the new plane.
    ///
    /// The arithmetic is IEEE 754 and `libm`, so every machine gets the same bits.
    pub fn predict_row(&self, mut index: usize) -> Option<BaseRow> {
        for MappedPart { part, plane, axis_map } in &self.parts {
            if let Some(&(mut row)) = part.rows.get(index) {
                let Kinematics { position_m, velocity_mps, .. } = &mut row.kinematics;
                let moved_m = [0, 1].map(|axis| position_m[axis] + velocity_mps[axis]);
                *position_m = self.plane.project(plane.unproject(moved_m));
                *velocity_mps = axis_map.apply(*velocity_mps);
                return Some(row);
            }
            index -= part.rows.len();
        }
        None
    }
}
