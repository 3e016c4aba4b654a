//! A spatial index of the tracks of one picture: tiles of equal track counts along a Z-order curve.

use trackmesh_types::{Area, BoundingBox, GeoPoint, Track};

pub const TRACKS_PER_TILE: usize = 128;

pub struct Tiles {
    /// The index in the picture and the position of each track. Each chunk is one tile.
    entries: Vec<(u32, GeoPoint)>,
    /// The index in `entries` of each track of the picture.
    entry_indexes: Vec<u32>,
    /// The south-west and the north-east corner of each tile.
    corners: Vec<[GeoPoint; 2]>,
}

impl Tiles {
    pub fn new(tracks: &[Track]) -> Self {
        let compute_key = |(track, index): (&Track, u32)| {
            let [lat, lon] = [track.position.lat_e5, track.position.lon_e5].map(spread_bits);
            u64::from(lat << 1 | lon) << 32 | u64::from(index)
        };
        let mut keys: Vec<u64> = tracks.iter().zip(0..).map(compute_key).collect();
        keys.sort_unstable();
        let to_entry = |key| (key as u32, GeoPoint::from(tracks[key as u32 as usize].position));
        let entries: Vec<_> = keys.into_iter().map(to_entry).collect();
        let mut entry_indexes = vec![0; tracks.len()];
        for (&(track_index, _), entry_index) in entries.iter().zip(0..) {
            entry_indexes[track_index as usize] = entry_index;
        }
        let find_corners = |tile: &[(u32, GeoPoint)]| {
            [f64::min, f64::max].map(|select| {
                tile.iter().fold(tile[0].1, |corner, (_, point)| GeoPoint {
                    lat_deg: select(corner.lat_deg, point.lat_deg),
                    lon_deg: select(corner.lon_deg, point.lon_deg),
                })
            })
        };
        let corners = entries.chunks(TRACKS_PER_TILE).map(find_corners).collect();
        Self { entries, entry_indexes, corners }
    }

    /// Returns the indexes of the tiles that can have a track inside `area`.
    pub fn select_tiles(&self, area: Area) -> impl Iterator<Item = usize> {
        (0..self.corners.len())
            .filter(move |&index| area.is_none_or(|area| overlaps_area(self.corners[index], &area)))
    }

    /// Returns the ascending indexes of exactly the tracks inside `area`.
    pub fn select_tracks(&self, area: Area) -> Vec<u32> {
        let Some(bounds) = area else { return (0..self.entries.len() as u32).collect() };
        let entries = self.select_tiles(area).flat_map(|index| self.get_entries(index));
        let inside = entries.filter(|(_, position)| bounds.contains(*position));
        let mut indexes: Vec<u32> = inside.map(|&(index, _)| index).collect();
        indexes.sort_unstable();
        indexes
    }

    /// Returns the index in the picture and the position of each track of a tile.
    pub fn get_entries(&self, tile_index: usize) -> &[(u32, GeoPoint)] {
        self.entries.chunks(TRACKS_PER_TILE).nth(tile_index).unwrap_or_default()
    }

    /// Returns the index of the tile of a track, and its index within that tile.
    pub fn locate_track(&self, track_index: u32) -> (usize, usize) {
        let entry_index = self.entry_indexes[track_index as usize] as usize;
        (entry_index / TRACKS_PER_TILE, entry_index % TRACKS_PER_TILE)
    }
}

/// Moves 16 bits of a coordinate, in steps of 0.0026°, to the even bits. They repeat every 168°,
/// which only widens a tile.
fn spread_bits(coordinate_e5: i32) -> u32 {
    let steps = [(8, 0x00FF_00FF), (4, 0x0F0F_0F0F), (2, 0x3333_3333), (1, 0x5555_5555)];
    let bits = u32::from((coordinate_e5 >> 8) as u16);
    steps.into_iter().fold(bits, |bits, (shift, mask)| (bits | bits << shift) & mask)
}

fn overlaps_area([south_west, north_east]: [GeoPoint; 2], area: &BoundingBox) -> bool {
    // If any point of the tile is inside, then so is the one nearest to the south-west corner of
    // the area or, for an area across the antimeridian, one on the west edge of the tile.
    let lat_deg = area.south_deg.clamp(south_west.lat_deg, north_east.lat_deg);
    [area.west_deg.clamp(south_west.lon_deg, north_east.lon_deg), south_west.lon_deg]
        .into_iter()
        .any(|lon_deg| area.contains(GeoPoint { lat_deg, lon_deg }))
}
