//! A uniform grid for radius queries over a fixed set of points.

/// The most points that one query examines. It bounds the time of a query in any crowd.
const MAX_EXAMINED_COUNT: usize = 4096;

/// Points sorted by cell. The grid wraps around, so its memory follows the number of points and
/// not their extent, and the cells of one row are contiguous.
#[derive(Clone, Debug, Default)]
pub struct Grid {
    cells_per_metre: f64,
    /// The grid has `1 << side_bits` cells on each side.
    side_bits: u32,
    /// The index in `points` at which each cell starts, and the total at the end.
    cell_starts: Vec<u32>,
    points: Vec<Point>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Point {
    position_m: [f32; 2],
    index: u32,
}

impl Grid {
    /// Indexes `positions`. Queries are fastest if their radius is about half of `cell_size_m`.
    pub fn new(cell_size_m: f64, positions: impl IntoIterator<Item = [f64; 2]>) -> Self {
        let positions: Vec<[f64; 2]> = positions.into_iter().collect();
        let side_bits = (positions.len().max(4).ilog2() + 2) / 2;
        let mut grid = Self {
            cells_per_metre: 1.0 / cell_size_m,
            side_bits,
            cell_starts: vec![0; (1 << (2 * side_bits)) + 1],
            points: vec![Point::default(); positions.len()],
        };
        let cells: Vec<u32> = positions
            .iter()
            .map(|&[x, y]| (grid.wrap(grid.to_cell(y)) << side_bits) + grid.wrap(grid.to_cell(x)))
            .map(|cell| cell as u32)
            .collect();
        for &cell in &cells {
            grid.cell_starts[cell as usize] += 1;
        }
        let mut total = 0;
        for start in &mut grid.cell_starts {
            total += *start;
            *start = total;
        }
        for (index, (&cell, position)) in cells.iter().zip(&positions).enumerate().rev() {
            let start = &mut grid.cell_starts[cell as usize];
            *start -= 1;
            grid.points[*start as usize] =
                Point { position_m: [position[0] as f32, position[1] as f32], index: index as u32 };
        }
        grid
    }

    /// Calls `visit` once with the index of each position within `radius_m` of `centre_m`.
    /// It omits the rest after it has examined 4,096 points.
    #[inline]
    pub fn visit_within(&self, centre_m: [f64; 2], radius_m: f64, mut visit: impl FnMut(usize)) {
        let (x, y) = (centre_m[0] as f32, centre_m[1] as f32);
        let radius_squared = (radius_m * radius_m) as f32;
        let mut remaining_count = MAX_EXAMINED_COUNT;
        self.visit_rows(centre_m, radius_m, |points| {
            let points = &points[..points.len().min(remaining_count)];
            remaining_count -= points.len();
            for point in points {
                let [dx, dy] = [point.position_m[0] - x, point.position_m[1] - y];
                if dx * dx + dy * dy <= radius_squared {
                    visit(point.index as usize);
                }
            }
        });
    }

    /// Reduces `radius_m`, but not below one cell, until a query examines at most `max_count` points.
    #[inline]
    pub fn limit_radius(&self, centre_m: [f64; 2], mut radius_m: f64, max_count: usize) -> f64 {
        // The limit on the iterations covers an infinite radius.
        for _ in 0..32 {
            if radius_m * self.cells_per_metre <= 1.0 {
                break;
            }
            let mut count = 0;
            self.visit_rows(centre_m, radius_m, |points| count += points.len());
            if count <= max_count {
                break;
            }
            radius_m *= 0.6;
        }
        radius_m
    }

    /// Calls `visit` with runs of points that cover the square around the circle.
    #[inline]
    fn visit_rows(&self, centre_m: [f64; 2], radius_m: f64, mut visit: impl FnMut(&[Point])) {
        if self.points.is_empty() {
            return;
        }
        let side = 1usize << self.side_bits;
        let to_cell_range = |centre_m: f64| {
            let first = self.to_cell(centre_m - radius_m);
            let last = self.to_cell(centre_m + radius_m);
            (self.wrap(first), (last.abs_diff(first) as usize).min(side - 1) + 1)
        };
        let (first_column, column_count) = to_cell_range(centre_m[0]);
        let (first_row, row_count) = to_cell_range(centre_m[1]);
        let mut visit_cells = |first: usize, end: usize| {
            visit(&self.points[self.cell_starts[first] as usize..self.cell_starts[end] as usize]);
        };
        let end_column = first_column + column_count;
        for row in first_row..first_row + row_count {
            let row_start = (row & (side - 1)) << self.side_bits;
            visit_cells(row_start + first_column, row_start + end_column.min(side));
            if end_column > side {
                visit_cells(row_start, row_start + end_column - side);
            }
        }
    }

    /// Returns the indexes of all positions, cell by cell.
    pub fn iterate_by_cell(&self) -> impl Iterator<Item = usize> {
        self.points.iter().map(|point| point.index as usize)
    }

    #[inline]
    fn to_cell(&self, coordinate_m: f64) -> u32 {
        // The offset makes the truncation round down for negative coordinates too.
        (coordinate_m * self.cells_per_metre + f64::from(1u32 << 31)) as u32
    }

    #[inline]
    fn wrap(&self, cell: u32) -> usize {
        cell as usize & ((1 << self.side_bits) - 1)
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
