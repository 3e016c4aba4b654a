//! Maps positions to keys on a Hilbert curve that is fitted to one area.
//!
//! A curve over the whole world leaves a sector and re-enters it far away, which gives ranges of
//! two distant pieces (`journal/clustering-zones.md`). A fitted curve has no such jumps, and works
//! at any latitude and longitude.

use trackmesh_types::{GeoPoint, LocalPlane};
use trackmesh_wire::{impl_wire_form, messages::clustering as wire};

use super::bound_positions;

/// A tile has `2^ORDER` cells a side: 6 m each for a tile of 100 km.
const ORDER: u8 = 14;
const TILE_CELLS: u32 = 1 << ORDER;
const TILE_KEYS: u32 = 1 << (2 * ORDER);
const MAX_TILE_COUNT: u32 = 15;
const SITE_STEPS_PER_DEGREE: f64 = 1000.0;

/// A point rounded to about 100 m: the origin of the plane of a grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Site([i32; 2]);

impl_wire_form!(newtype Site => wire::Site);

impl Site {
    pub fn new(point: GeoPoint) -> Self {
        Self([point.lat_deg, point.lon_deg].map(|degrees| (degrees * SITE_STEPS_PER_DEGREE) as i32))
    }

    pub fn to_geo_point(self) -> GeoPoint {
        let [lat_deg, lon_deg] = self.0.map(|steps| f64::from(steps) / SITE_STEPS_PER_DEGREE);
        GeoPoint { lat_deg, lon_deg }
    }

    /// Returns 28 bits that differ between any two sites within 16 degrees of each other.
    pub fn compute_hash(self) -> u32 {
        let [lat, lon] = self.0.map(|steps| steps as u32 & 0x3FFF);
        lat << 14 | lon
    }

    /// Returns the next site towards the equator.
    pub fn to_adjacent(self) -> Self {
        Self([self.0[0] + if self.0[0] > 0 { -1 } else { 1 }, self.0[1]])
    }

    pub fn to_plane(self) -> LocalPlane {
        LocalPlane::new(self.to_geo_point())
    }
}

/// A rectangle in the plane of a site, covered by a row of nearly square Hilbert tiles.
///
/// A position outside the rectangle has the key of the nearest position inside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Grid {
    corner_km: [i16; 2],
    size_km: [u16; 2],
}

impl_wire_form!(struct Grid => wire::Grid { corner_km, size_km });

impl Grid {
    /// Returns a grid around `positions`, with a margin of 4%.
    pub fn fit(positions: impl Iterator<Item = [f64; 2]>) -> Self {
        let (low, high) = bound_positions(positions).unwrap_or_default();
        let margin_km = |axis: usize| (high[axis] - low[axis]) * 0.04 / 1000.0 + 0.5;
        let corner_km = [0, 1].map(|axis| (low[axis] / 1000.0 - margin_km(axis)).floor() as i16);
        let size_km = [0, 1].map(|axis| {
            let size_km = high[axis] / 1000.0 + margin_km(axis) - f64::from(corner_km[axis]);
            (size_km.ceil() as u16).max(1)
        });
        Self { corner_km, size_km }
    }

    pub fn is_valid(&self) -> bool {
        !self.size_km.contains(&0)
    }

    pub fn get_area_km2(&self) -> f64 {
        f64::from(self.size_km[0]) * f64::from(self.size_km[1])
    }

    pub fn get_half_width_m(&self) -> f64 {
        f64::from(self.size_km[0]) * 500.0
    }

    pub fn get_centre(&self) -> [f64; 2] {
        self.interpolate([0.5; 2])
    }

    pub fn contains(&self, position: [f64; 2]) -> bool {
        self.to_fractions(position).iter().all(|fraction| (0.0..=1.0).contains(fraction))
    }

    /// Returns the number of keys.
    pub fn get_key_count(&self) -> u32 {
        self.get_tile_count() * TILE_KEYS
    }

    pub fn to_key(self, position: [f64; 2]) -> u32 {
        let [long_axis, short_axis] = self.get_axes();
        let fractions = self.to_fractions(position);
        let to_cell = |axis: usize, cell_count: u32| {
            ((fractions[axis] * f64::from(cell_count)) as u32).min(cell_count - 1)
        };
        let along = to_cell(long_axis, self.get_tile_count() * TILE_CELLS);
        let across = to_cell(short_axis, TILE_CELLS);
        let tile_key = fast_hilbert::xy2h((along % TILE_CELLS) as u16, across as u16, ORDER);
        along / TILE_CELLS * TILE_KEYS + tile_key
    }

    /// Returns the centre of the cell with `key`.
    pub fn to_position(self, key: u32) -> [f64; 2] {
        let [long_axis, short_axis] = self.get_axes();
        let (along, across): (u16, u16) = fast_hilbert::h2xy(key % TILE_KEYS, ORDER);
        let along = f64::from(key / TILE_KEYS * TILE_CELLS + u32::from(along));
        let mut fractions = [0.0; 2];
        fractions[long_axis] = (along + 0.5) / f64::from(self.get_tile_count() * TILE_CELLS);
        fractions[short_axis] = (f64::from(across) + 0.5) / f64::from(TILE_CELLS);
        self.interpolate(fractions)
    }

    /// Returns the long axis, then the short one.
    fn get_axes(&self) -> [usize; 2] {
        if self.size_km[0] >= self.size_km[1] { [0, 1] } else { [1, 0] }
    }

    fn get_tile_count(&self) -> u32 {
        let [long, short] = self.get_axes().map(|axis| u32::from(self.size_km[axis]));
        ((long + short / 2) / short).min(MAX_TILE_COUNT)
    }

    fn to_fractions(self, position: [f64; 2]) -> [f64; 2] {
        [0, 1].map(|axis| {
            (position[axis] / 1000.0 - f64::from(self.corner_km[axis]))
                / f64::from(self.size_km[axis])
        })
    }

    fn interpolate(&self, fractions: [f64; 2]) -> [f64; 2] {
        [0, 1].map(|axis| {
            let offset_km = fractions[axis] * f64::from(self.size_km[axis]);
            (f64::from(self.corner_km[axis]) + offset_km) * 1000.0
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::region::compute_distance;

    fn fit_corners(width_m: f64, height_m: f64) -> Grid {
        Grid::fit([[-5000.0, 7000.0], [width_m - 5000.0, height_m + 7000.0]].into_iter())
    }

    #[test]
    fn the_curve_is_continuous_from_tile_to_tile() {
        for grid in [fit_corners(300e3, 50e3), fit_corners(40e3, 130e3)] {
            assert!(grid.get_tile_count() >= 3);
            for key in (1..grid.get_tile_count()).map(|tile| tile * TILE_KEYS) {
                assert!(compute_distance(grid.to_position(key - 1), grid.to_position(key)) < 10.0);
            }
        }
    }

    #[test]
    fn keys_round_trip_through_positions() {
        let grid = fit_corners(300e3, 50e3);
        for key in (0..grid.get_key_count()).step_by(1_000_003) {
            assert_eq!(grid.to_key(grid.to_position(key)), key);
        }
    }

    #[test]
    fn every_position_has_a_key() {
        let grid = fit_corners(10e3, 10e3);
        for value in [f64::NAN, f64::INFINITY, -1e12, 1e12] {
            assert!(grid.to_key([value, -value]) < grid.get_key_count());
        }
    }
}
