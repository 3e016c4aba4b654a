//! A spatial index over the targets of one step.

use trackmesh_types::{Ecef, LocalPlane};

use crate::{TargetId, TargetState};

/// Rows of a fixed height, each sorted by easting.
pub(crate) struct TargetGrid {
    plane: LocalPlane,
    row_height_m: f64,
    /// Row, easting in metres, target and position, sorted.
    entries: Vec<((i32, i32), TargetId, Ecef)>,
}

impl TargetGrid {
    pub fn new(plane: LocalPlane, row_height_m: f64, targets: &[Option<TargetState>]) -> Self {
        use rayon::slice::ParallelSliceMut;
        let mut grid = Self { plane, row_height_m, entries: Vec::new() };
        grid.entries = (targets.iter().flatten())
            .map(|target| (grid.to_key(plane.project(target.position)), target.id, target.position))
            .collect();
        grid.entries.par_sort_unstable_by_key(|entry| entry.0);
        grid
    }

    fn to_key(&self, [east_m, north_m]: [f64; 2]) -> (i32, i32) {
        ((north_m / self.row_height_m).floor() as i32, east_m.floor() as i32)
    }

    /// Returns the targets within `range_m` of `centre`, sorted.
    pub fn find_in_range(&self, centre: Ecef, range_m: f64) -> Vec<TargetId> {
        // An orthographic projection never lengthens a distance, so the square holds every match.
        let projected = self.plane.project(centre);
        let [(first_row, west), (last_row, east)] =
            [-range_m, range_m].map(|offset_m| self.to_key(projected.map(|m| m + offset_m)));
        let mut found = Vec::new();
        for row in first_row..=last_row {
            let start = self.entries.partition_point(|entry| entry.0 < (row, west));
            let candidates =
                self.entries[start..].iter().take_while(|entry| entry.0 <= (row, east));
            found.extend(candidates.filter(|e| e.2.distance_m(centre) <= range_m).map(|e| e.1));
        }
        found.sort_unstable();
        found
    }
}
