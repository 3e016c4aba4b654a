//! Which cells of the bounding box of a polygon are wholly inside or outside.

/// Chart coordinates, east and north.
type Point = [f64; 2];

const SIDE_COUNT: usize = 64;
/// In cells. Far above the rounding errors.
const BORDER_MARGIN: f64 = 0.01;

pub struct Raster {
    origin: Point,
    /// Cells for each unit of the chart.
    scales: [f64; 2],
    /// For each row, a bit for each cell that an edge touches, and for each other cell that is inside.
    border_rows: [u64; SIDE_COUNT],
    inside_rows: [u64; SIDE_COUNT],
}

/// Returns the cells that hold any coordinate between `first` and `second`, with the margin.
fn list_cells(first: f64, second: f64) -> std::ops::RangeInclusive<usize> {
    let [low, high] = [first.min(second) - BORDER_MARGIN, first.max(second) + BORDER_MARGIN];
    low as usize..=(high as usize).min(SIDE_COUNT - 1)
}

impl Raster {
    /// `[min, max]` are the corners of the bounding box of `edges`.
    pub fn new(
        [min, max]: [Point; 2],
        edges: impl Iterator<Item = [Point; 2]>,
        contains_point: impl Fn(Point) -> bool,
    ) -> Self {
        let scales = [0, 1].map(|axis| SIDE_COUNT as f64 / (max[axis] - min[axis]));
        let (origin, rows) = (min, [0; SIDE_COUNT]);
        let mut raster = Self { origin, scales, border_rows: rows, inside_rows: rows };
        for edge in edges {
            let [from, to] = edge.map(|point| raster.convert_to_cells(point));
            for row in list_cells(from[1], to[1]) {
                let find_x = |y: f64, fallback_share| {
                    let share = (y - from[1]) / (to[1] - from[1]);
                    let share =
                        if share.is_finite() { share.clamp(0.0, 1.0) } else { fallback_share };
                    from[0] + share * (to[0] - from[0])
                };
                let [south, north] =
                    [-BORDER_MARGIN, 1.0 + BORDER_MARGIN].map(|it| row as f64 + it);
                for column in list_cells(find_x(south, 0.0), find_x(north, 1.0)) {
                    raster.border_rows[row] |= 1 << column;
                }
            }
        }
        for (row, border_bits) in raster.border_rows.into_iter().enumerate() {
            // Adjacent cells without an edge are on the same side.
            let mut side = None;
            for column in 0..SIDE_COUNT {
                let centre = [(0, column), (1, row)]
                    .map(|(axis, index)| origin[axis] + (index as f64 + 0.5) / scales[axis]);
                side = (border_bits >> column & 1 == 0)
                    .then(|| side.unwrap_or_else(|| contains_point(centre)));
                raster.inside_rows[row] |= u64::from(side == Some(true)) << column;
            }
        }
        raster
    }

    /// Returns whether the line from `start` to `end` is inside, if one cell without an edge holds it.
    pub fn classify_line(&self, start: Point, end: Point) -> Option<bool> {
        let [[column, row], end] = [self.find_cell(start)?, self.find_cell(end)?];
        ([column, row] == end && self.border_rows[row] >> column & 1 == 0)
            .then_some(self.inside_rows[row] >> column & 1 != 0)
    }

    fn find_cell(&self, point: Point) -> Option<[usize; 2]> {
        let [x, y] = self.convert_to_cells(point);
        let range = 0.0..SIDE_COUNT as f64;
        (range.contains(&x) && range.contains(&y)).then_some([x as usize, y as usize])
    }

    fn convert_to_cells(&self, point: Point) -> [f64; 2] {
        [0, 1].map(|axis| (point[axis] - self.origin[axis]) * self.scales[axis])
    }
}
