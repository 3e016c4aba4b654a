//! Which head owns which keys of a grid.

use std::ops::Range;

use trackmesh_types::NodeId;
use trackmesh_wire::{impl_wire_form, messages::clustering as wire};

use super::{Grid, bound_positions, compute_distance};

/// The most bytes that one range adds to the encoding of a table.
const MAX_RANGE_BYTES: usize = 7;
/// The most bytes of an advertisement that are not ranges.
const MAX_HEADER_BYTES: usize = 64;
/// The number of cells from which the extent of a range is estimated.
const OUTLINE_POINT_COUNT: u64 = 32;

/// Consecutive key ranges that cover a grid, each with its head.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RangeTable {
    pub grid: Grid,
    /// The head and the key count of each range. The last range extends to the end of the grid.
    ranges: Vec<(NodeId, u32)>,
}

impl_wire_form!(struct RangeTable => wire::RangeTable { grid, ranges });

impl RangeTable {
    /// `boundaries` ascends, and holds the first key of each range but the first.
    pub fn new(grid: Grid, heads: &[NodeId], boundaries: &[u32]) -> Self {
        let starts = std::iter::once(&0).chain(boundaries);
        let key_counts = boundaries.iter().zip(starts).map(|(end, start)| end - start).chain([0]);
        Self { grid, ranges: heads.iter().copied().zip(key_counts).collect() }
    }

    /// Returns the number of ranges that fit into an advertisement of `byte_count` bytes.
    pub fn compute_capacity(byte_count: usize) -> usize {
        (byte_count.saturating_sub(MAX_HEADER_BYTES) / MAX_RANGE_BYTES).max(1)
    }

    pub fn is_valid(&self) -> bool {
        let key_count: u64 = self.ranges.iter().map(|&(_, count)| u64::from(count)).sum();
        self.grid.is_valid() && key_count <= u64::from(self.grid.get_key_count())
    }

    pub fn get_head_count(&self) -> usize {
        self.ranges.len()
    }

    pub fn get_heads(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.ranges.iter().map(|&(head, _)| head)
    }

    pub fn has_head(&self, id: NodeId) -> bool {
        self.get_heads().any(|head| head == id)
    }

    pub fn get_ranges(&self) -> impl Iterator<Item = (NodeId, Range<u32>)> + '_ {
        let mut end = 0;
        self.ranges.iter().enumerate().map(move |(index, &(head, key_count))| {
            let start = end;
            let is_last = index + 1 == self.ranges.len();
            end = if is_last { self.grid.get_key_count() } else { start + key_count };
            (head, start..end)
        })
    }

    /// Returns the head and the range of `key`, or `None` if the table is empty.
    pub fn find_range(&self, key: u32) -> Option<(NodeId, Range<u32>)> {
        self.get_ranges().find(|(_, keys)| keys.contains(&key))
    }

    /// Returns the centre and the radius of a disc around the range of `id`.
    pub fn find_extent(&self, id: NodeId) -> Option<([f64; 2], f64)> {
        let (_, keys) = self.get_ranges().find(|&(head, _)| head == id)?;
        let last_offset = u64::from(keys.end - keys.start).saturating_sub(1);
        let outline = (0..=OUTLINE_POINT_COUNT).map(|index| {
            self.grid.to_position(keys.start + (last_offset * index / OUTLINE_POINT_COUNT) as u32)
        });
        let (low, high) = bound_positions(outline.clone())?;
        let centre = [0, 1].map(|axis| (low[axis] + high[axis]) / 2.0);
        let radius = outline.map(|point| compute_distance(point, centre)).fold(0.0, f64::max);
        Some((centre, radius * 1.1))
    }
}
