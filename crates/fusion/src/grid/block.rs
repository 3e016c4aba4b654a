//! Radius queries in blocks.
//!
//! One query is a long chain of dependent loads and unpredictable branches. Here each step is a
//! short loop over many queries without such branches, so that their latencies overlap.

use fearless_simd::{f32x8, prelude::*};

use super::Grid;

/// The most queries in one `QueryBlock`.
pub const BLOCK_SIZE: usize = 64;
/// The points in one `f32x8`.
pub(super) const LANE_COUNT: usize = 8;

/// The circles of up to `BLOCK_SIZE` queries, and their results.
///
/// The usual circle is covered by two runs of at most `LANE_COUNT` points, in adjacent rows.
pub struct QueryBlock {
    east_m: [f64; BLOCK_SIZE],
    north_m: [f64; BLOCK_SIZE],
    radii_m: [f64; BLOCK_SIZE],
    /// Nonzero for the circles that two such runs do not cover.
    overflows: [u32; BLOCK_SIZE],
    run_starts: [[u32; BLOCK_SIZE]; 2],
    /// `LANE_COUNT` bits for each run, set for the points within the circle.
    hit_masks: [[u8; 2]; BLOCK_SIZE],
}

impl QueryBlock {
    pub fn new() -> Self {
        Self {
            east_m: [0.0; BLOCK_SIZE],
            north_m: [0.0; BLOCK_SIZE],
            radii_m: [0.0; BLOCK_SIZE],
            overflows: [0; BLOCK_SIZE],
            run_starts: [[0; BLOCK_SIZE]; 2],
            hit_masks: [[0; 2]; BLOCK_SIZE],
        }
    }

    /// Queries `grid` for the circles of `centres_m` and `radii_m`, which have the same length.
    #[inline(always)]
    #[expect(clippy::needless_range_loop, reason = "each loop indexes several parallel arrays")]
    pub fn search_grid<S: Simd>(
        &mut self,
        simd: S,
        grid: &Grid,
        centres_m: &[[f64; 2]],
        radii_m: &[f64],
    ) {
        let query_count = radii_m.len();
        assert!(query_count <= BLOCK_SIZE && query_count == centres_m.len());
        let (columns, rows) = (grid.columns, grid.rows);
        let (mut first_cells, mut end_cells) = ([[0; BLOCK_SIZE]; 2], [[0; BLOCK_SIZE]; 2]);
        for query in 0..query_count {
            let ([x, y], radius_m) = (centres_m[query], radii_m[query]);
            (self.east_m[query], self.north_m[query], self.radii_m[query]) = (x, y, radius_m);
            let (first_column, column_count) = columns.find_cells(x, radius_m);
            let (first_row, row_count) = rows.find_cells(y, radius_m);
            let overflows = (row_count > 2) | (first_column + column_count > columns.cell_count);
            self.overflows[query] = overflows.into();
            for run in 0..2 {
                let cell = rows.wrap_cell(first_row + run) as u32 * columns.cell_count as u32
                    + first_column as u32;
                first_cells[run][query] = cell;
                end_cells[run][query] =
                    cell + if overflows | (run >= row_count) { 0 } else { column_count as u32 };
            }
        }
        let mut run_lengths = [[0; BLOCK_SIZE]; 2];
        let cell_starts = &grid.cell_starts[..];
        for query in 0..query_count {
            for run in 0..2 {
                let start = cell_starts[first_cells[run][query] as usize];
                self.run_starts[run][query] = start;
                run_lengths[run][query] = cell_starts[end_cells[run][query] as usize] - start;
            }
        }
        let (east_m, north_m) = (&grid.east_m[..], &grid.north_m[..grid.east_m.len()]);
        for query in 0..query_count {
            let (x, y) = (self.east_m[query] as f32, self.north_m[query] as f32);
            let radius_squared = (radii_m[query] * radii_m[query]) as f32;
            for run in 0..2 {
                let start = self.run_starts[run][query] as usize;
                let dx = f32x8::from_slice(simd, &east_m[start..start + LANE_COUNT]) - x;
                let dy = f32x8::from_slice(simd, &north_m[start..start + LANE_COUNT]) - y;
                self.hit_masks[query][run] =
                    (dx * dx + dy * dy).simd_le(radius_squared).to_bitmask() as u8;
            }
        }
        for query in 0..query_count {
            for run in 0..2 {
                let length = run_lengths[run][query];
                self.overflows[query] |= u32::from(length > LANE_COUNT as u32);
                self.hit_masks[query][run] &= !u32::MAX.wrapping_shl(length) as u8;
            }
        }
    }

    /// Makes the calls of `Grid::visit_within` for one `query` of the last search of `grid`.
    #[inline(always)]
    pub fn visit_hits(&self, grid: &Grid, query: usize, mut visit: impl FnMut(usize)) {
        if self.overflows[query] != 0 {
            std::hint::cold_path();
            let centre_m = [self.east_m[query], self.north_m[query]];
            return grid.visit_within(centre_m, self.radii_m[query], visit);
        }
        let mut hit_mask = u16::from_le_bytes(self.hit_masks[query]);
        while hit_mask != 0 {
            let bit = hit_mask.trailing_zeros() as usize;
            let start = self.run_starts[bit / LANE_COUNT][query] as usize;
            visit(grid.indexes[start + bit % LANE_COUNT] as usize);
            hit_mask &= hit_mask - 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use fearless_simd::{Level, dispatch};
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn blocks_equal_single_queries() {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
        let mut block = QueryBlock::new();
        for level in [Level::new(), Level::baseline()].repeat(300) {
            let (point_count, query_count) =
                (rng.random_range(0..600), rng.random_range(0..=BLOCK_SIZE));
            let radii_m: Vec<f64> =
                (0..query_count).map(|_| 400.0 / f64::from(rng.random_range(0..12))).collect();
            let extent_m = rng.random_range(200.0..3000.0);
            let mut draw_position = |_| [(); 2].map(|()| rng.random_range(-extent_m..extent_m));
            let grid = Grid::new(100.0, (0..point_count).map(&mut draw_position));
            let centres_m: Vec<_> = (0..query_count).map(draw_position).collect();
            dispatch!(level, simd => block.search_grid(simd, &grid, &centres_m, &radii_m));
            for query in 0..query_count {
                let (mut found, mut expected) = (Vec::new(), Vec::new());
                block.visit_hits(&grid, query, |index| found.push(index));
                grid.visit_within(centres_m[query], radii_m[query], |index| expected.push(index));
                assert_eq!(found, expected);
            }
        }
    }
}
