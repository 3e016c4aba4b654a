//! A uniform grid for radius queries over a fixed set of points.

mod block;

use block::LANE_COUNT;
pub use block::{BLOCK_SIZE, QueryBlock};

/// The most points that one query examines. It bounds the time of a query in any crowd.
const MAX_EXAMINED_COUNT: usize = 4096;

/// Points sorted by cell. The grid wraps around, so its memory follows the number of points and
/// not their extent. The cells of one row are contiguous, so a query pays for each row but not for
/// each column, and cells are four times as high as wide.
#[derive(Clone, Debug)]
pub struct Grid {
    columns: Axis,
    rows: Axis,
    /// The first point of each cell, and the number of points at the end.
    cell_starts: Vec<u32>,
    /// The index of each point in the positions given to `new`.
    indexes: Vec<u32>,
    /// The coordinates of the points, followed by `LANE_COUNT` values of padding.
    east_m: Vec<f32>,
    north_m: Vec<f32>,
}

#[derive(Clone, Copy, Debug)]
struct Axis {
    cells_per_metre: f64,
    /// A power of two.
    cell_count: usize,
}

impl Axis {
    /// Returns the cell before it is wrapped.
    #[inline(always)]
    fn find_cell(&self, coordinate_m: f64) -> usize {
        // Adding 1.5 × 2⁵² rounds to an integer, which the low bits of the sum then hold.
        (coordinate_m * self.cells_per_metre + 6_755_399_441_055_744.0).to_bits() as usize
    }

    #[inline(always)]
    fn wrap_cell(&self, cell: usize) -> usize {
        cell & (self.cell_count - 1)
    }

    /// Returns the first cell within `radius_m` of `centre_m`, and the number of such cells.
    #[inline(always)]
    fn find_cells(&self, centre_m: f64, radius_m: f64) -> (usize, usize) {
        let first = self.find_cell(centre_m - radius_m);
        let span = self.find_cell(centre_m + radius_m).wrapping_sub(first);
        (self.wrap_cell(first), span.min(self.cell_count - 1) + 1)
    }
}

/// Returns the columns and the rows of a grid for `point_count` points.
fn build_axes(cell_size_m: f64, point_count: usize) -> [Axis; 2] {
    let side = 1 << ((point_count.max(4).ilog2() + 2) / 2);
    [
        Axis { cells_per_metre: 2.0 / cell_size_m, cell_count: 2 * side },
        Axis { cells_per_metre: 0.5 / cell_size_m, cell_count: side / 2 },
    ]
}

/// A stable counting sort. Returns `Grid::cell_starts` and `Grid::indexes`.
fn sort_by_cell(
    [columns, rows]: [Axis; 2],
    positions: impl Iterator<Item = [f64; 2]>,
) -> (Vec<u32>, Vec<u32>) {
    let find_cell = |[x, y]: [f64; 2]| {
        (rows.wrap_cell(rows.find_cell(y)) * columns.cell_count
            + columns.wrap_cell(columns.find_cell(x))) as u32
    };
    let cells: Vec<u32> = positions.map(find_cell).collect();
    let mut cell_starts = vec![0; columns.cell_count * rows.cell_count + 1];
    cells.iter().for_each(|&cell| cell_starts[cell as usize] += 1);
    let mut total = 0;
    for start in &mut cell_starts {
        total += *start;
        *start = total;
    }
    let mut indexes = vec![0; cells.len()];
    for (index, &cell) in cells.iter().enumerate().rev() {
        let start = &mut cell_starts[cell as usize];
        *start -= 1;
        indexes[*start as usize] = index as u32;
    }
    (cell_starts, indexes)
}

/// Returns the indexes of `positions`, in an order that keeps neighbours together.
pub fn sort_by_position(
    cell_size_m: f64,
    positions: impl ExactSizeIterator<Item = [f64; 2]>,
) -> Vec<u32> {
    sort_by_cell(build_axes(cell_size_m, positions.len()), positions).1
}

impl Grid {
    /// Indexes `positions`. Queries are fastest if their radius is about half of `cell_size_m`.
    pub fn new(cell_size_m: f64, positions: impl IntoIterator<Item = [f64; 2]>) -> Self {
        let points: Vec<[f32; 2]> =
            positions.into_iter().map(|[x, y]| [x as f32, y as f32]).collect();
        let [columns, rows] = build_axes(cell_size_m, points.len());
        let (cell_starts, indexes) =
            sort_by_cell([columns, rows], points.iter().map(|&[x, y]| [x.into(), y.into()]));
        let [east_m, north_m] = [0, 1].map(|axis| {
            let coordinates = indexes.iter().map(|&index| points[index as usize][axis]);
            coordinates.chain([0.0; LANE_COUNT]).collect()
        });
        Self { columns, rows, cell_starts, indexes, east_m, north_m }
    }

    /// Calls `visit` once with the index of each position within `radius_m` of `centre_m`.
    /// It omits the rest after it has examined 4,096 points.
    #[inline(always)]
    pub fn visit_within(&self, centre_m: [f64; 2], radius_m: f64, mut visit: impl FnMut(usize)) {
        let (x, y) = (centre_m[0] as f32, centre_m[1] as f32);
        let radius_squared = (radius_m * radius_m) as f32;
        let mut remaining_count = MAX_EXAMINED_COUNT;
        self.visit_rows(centre_m, radius_m, |start, end| {
            let count = (end - start).min(remaining_count);
            remaining_count -= count;
            for point in start..start + count {
                let [dx, dy] = [self.east_m[point] - x, self.north_m[point] - y];
                if dx * dx + dy * dy <= radius_squared {
                    visit(self.indexes[point] as usize);
                }
            }
        });
    }

    /// Reduces `radius_m`, but not below the cell size, until a query examines `max_count` points.
    #[inline]
    pub fn limit_radius(&self, centre_m: [f64; 2], mut radius_m: f64, max_count: usize) -> f64 {
        // The limit on the iterations covers an infinite radius.
        for _ in 0..32 {
            if radius_m * self.columns.cells_per_metre <= 2.0 {
                break;
            }
            let mut count = 0;
            self.visit_rows(centre_m, radius_m, |start, end| count += end - start);
            if count <= max_count {
                break;
            }
            radius_m *= 0.6;
        }
        radius_m
    }

    /// Calls `visit` with the start and end of the runs of points that cover the circle.
    #[inline(always)]
    fn visit_rows(&self, centre_m: [f64; 2], radius_m: f64, mut visit: impl FnMut(usize, usize)) {
        let (mut first_column, mut column_count) = self.columns.find_cells(centre_m[0], radius_m);
        let (first_row, row_count) = self.rows.find_cells(centre_m[1], radius_m);
        // A second pass covers the columns that wrap around.
        while column_count > 0 {
            let run_length = column_count.min(self.columns.cell_count - first_column);
            for row in first_row..first_row + row_count {
                let cell = self.rows.wrap_cell(row) * self.columns.cell_count + first_column;
                visit(
                    self.cell_starts[cell] as usize,
                    self.cell_starts[cell + run_length] as usize,
                );
            }
            (first_column, column_count) = (0, column_count - run_length);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn queries_equal_a_linear_scan() {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
        let mut draw_position = || [(); 2].map(|()| f64::from(rng.random_range(-3000..3000)));
        let positions: Vec<[f64; 2]> = (0..500).map(|_| draw_position()).collect();
        let grid = Grid::new(100.0, positions.iter().copied());
        for radius_m in [0.5, 80.5, 700.5, 1e5, f64::INFINITY].repeat(40) {
            let [x, y] = draw_position();
            let mut found = Vec::new();
            grid.visit_within([x, y], radius_m, |index| found.push(index));
            found.sort_unstable();
            let is_within = |&index: &usize| {
                libm::hypot(positions[index][0] - x, positions[index][1] - y) <= radius_m
            };
            assert_eq!(found, (0..500).filter(is_within).collect::<Vec<_>>());
        }
    }
}
