//! The learned model of what each radar detects: where, how reliably, and how much clutter.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_types::{Domain, DomainSet, NodeId};

use crate::{
    estimate::{dot, subtract},
    model::domain::get_domain_index,
};

/// No radar is taken to miss fewer targets, since a break or a lost report looks like a miss.
const MIN_MISS_PROBABILITY: f64 = 0.02;
/// The priors, and how many tracks each of them weighs.
const PRIOR_MISS_PROBABILITY: f64 = 0.1;
const PRIOR_CLUTTER_SHARE: f64 = 0.01;
const PRIOR_TRACK_COUNT: f64 = 10.0;
/// How much of the counts each cycle keeps.
const DECAY_FACTOR: f64 = 0.9;
const CLUTTER_DECAY_FACTOR: f64 = 0.96;
/// A target this near to the limit of a radar's range may be outside it.
const RANGE_MARGIN_M: f64 = 150.0;
const CELL_SIZE_M: f64 = 8000.0;
/// Makes the coordinates of cells positive, so that truncation rounds them down.
const CELL_OFFSET: f64 = 1e6;
/// A radar with a longer range is listed for every cell.
const MAX_INDEXED_RANGE_M: f64 = 100e3;

/// Counts of tracks in one radar's coverage and one domain.
#[derive(Clone, Copy, Debug, Default)]
pub struct DetectionModel {
    /// The tracks that other radars agree on, and those of them that this radar lacks.
    shared_count: f64,
    missed_count: f64,
    /// Its tracks that other radars cover, and those of them that no other holds.
    covered_count: f64,
    unconfirmed_count: f64,
    /// Its tracks in the last cycle.
    pub track_count: u32,
}

impl DetectionModel {
    pub fn begin_cycle(&mut self) {
        self.shared_count *= DECAY_FACTOR;
        self.missed_count *= DECAY_FACTOR;
        self.covered_count *= CLUTTER_DECAY_FACTOR;
        self.unconfirmed_count *= CLUTTER_DECAY_FACTOR;
        self.track_count = 0;
    }

    pub fn add_counts(&mut self, other: &Self) {
        self.shared_count += other.shared_count;
        self.missed_count += other.missed_count;
        self.covered_count += other.covered_count;
        self.unconfirmed_count += other.unconfirmed_count;
        self.track_count += other.track_count;
    }

    pub fn count_shared_tracks(&mut self, track_count: u32, is_missed: bool) {
        self.shared_count += f64::from(track_count);
        self.missed_count += f64::from(track_count * u32::from(is_missed));
    }

    pub fn count_covered_tracks(&mut self, track_count: u32, is_unconfirmed: bool) {
        self.covered_count += f64::from(track_count);
        self.unconfirmed_count += f64::from(track_count * u32::from(is_unconfirmed));
    }

    pub fn get_miss_probability(&self) -> f64 {
        let missed_count = self.missed_count + PRIOR_TRACK_COUNT * PRIOR_MISS_PROBABILITY;
        (missed_count / (self.shared_count + PRIOR_TRACK_COUNT)).max(MIN_MISS_PROBABILITY)
    }

    pub fn get_clutter_share(&self) -> f64 {
        let count = self.unconfirmed_count + PRIOR_TRACK_COUNT * PRIOR_CLUTTER_SHARE;
        count / (self.covered_count + PRIOR_TRACK_COUNT)
    }
}

/// One watching radar in the plane of the registry.
#[derive(Clone, Copy, Debug)]
pub struct Coverage {
    pub radar: NodeId,
    pub position_m: [f64; 2],
    pub range_m: f64,
    pub domains: DomainSet,
    /// By domain, the evidence against a target that the radar covers and lacks.
    pub weights: [f64; 2],
}

impl Coverage {
    fn covers(&self, position_m: [f64; 2], domain: Domain) -> bool {
        let offset_m = subtract(position_m, self.position_m);
        (dot(offset_m, offset_m) < (self.range_m - RANGE_MARGIN_M).max(0.0).powi(2))
            & self.domains.contains(domain)
    }

    fn may_cover_cell(&self, cell: [i32; 2]) -> bool {
        let offset_m = [0, 1].map(|axis| {
            let low_m = (f64::from(cell[axis]) - CELL_OFFSET) * CELL_SIZE_M;
            self.position_m[axis].clamp(low_m, low_m + CELL_SIZE_M) - self.position_m[axis]
        });
        dot(offset_m, offset_m) <= self.range_m * self.range_m
    }
}

/// Finds the radars that cover a position.
#[derive(Debug, Default)]
pub struct CoverageMap {
    radars: Vec<Coverage>,
    indexes: FxHashMap<NodeId, u16>,
    cells: FxHashMap<[i32; 2], SmallVec<[u16; 32]>>,
    long_range_radars: Vec<u16>,
}

impl CoverageMap {
    pub fn new(radars: Vec<Coverage>) -> Self {
        let mut map = Self::default();
        for (index, radar) in (0..).zip(&radars) {
            map.indexes.insert(radar.radar, index);
            if radar.range_m > MAX_INDEXED_RANGE_M {
                map.long_range_radars.push(index);
                continue;
            }
            let [low, high] = [-radar.range_m, radar.range_m]
                .map(|offset_m| find_cell(radar.position_m.map(|value| value + offset_m)));
            for x in low[0]..=high[0] {
                let cells = (low[1]..=high[1]).filter(|&y| radar.may_cover_cell([x, y]));
                cells.for_each(|y| map.cells.entry([x, y]).or_default().push(index));
            }
        }
        Self { radars, ..map }
    }

    pub fn list_radars(
        &self,
        position_m: [f64; 2],
        domain: Domain,
    ) -> impl ExactSizeIterator<Item = &Coverage> {
        let indexes = self.list_indexes(position_m, domain).into_iter();
        indexes.map(|index| &self.radars[usize::from(index)])
    }

    pub fn get_radars(&self) -> &[Coverage] {
        &self.radars
    }

    /// Like `list_radars`, and returns the indexes in `get_radars`.
    pub fn list_indexes(&self, position_m: [f64; 2], domain: Domain) -> SmallVec<[u16; 64]> {
        let mut indexes = SmallVec::<[u16; 64]>::from_slice(
            self.cells.get(&find_cell(position_m)).map_or(&[], |indexes| indexes),
        );
        indexes.extend_from_slice(&self.long_range_radars);
        // A branch for each radar would be mispredicted half of the time.
        let (slice, mut count) = (&mut indexes[..], 0);
        for position in 0..slice.len() {
            slice[count] = slice[position];
            count += usize::from(self.radars[usize::from(slice[count])].covers(position_m, domain));
        }
        indexes.truncate(count);
        indexes
    }

    /// Returns the weight of `radar`, or 0 if it does not cover the target. A radar can hold a target
    /// that it does not cover, and must not cancel the miss of one that does.
    pub fn get_weight(&self, radar: NodeId, position_m: [f64; 2], domain: Domain) -> f64 {
        let radar = self.indexes.get(&radar).map(|&index| &self.radars[usize::from(index)]);
        radar
            .filter(|r| r.covers(position_m, domain))
            .map_or(0.0, |r| r.weights[get_domain_index(domain)])
    }

    /// Returns the sum of the weights of the radars that cover a target.
    pub fn sum_weights(&self, position_m: [f64; 2], domain: Domain) -> f64 {
        self.list_radars(position_m, domain)
            .map(|radar| radar.weights[get_domain_index(domain)])
            .sum()
    }
}

fn find_cell(position_m: [f64; 2]) -> [i32; 2] {
    position_m.map(|value| (value / CELL_SIZE_M + CELL_OFFSET) as i32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_miss_probability_follows_the_counts() {
        let mut model = DetectionModel::default();
        for _ in 0..10 {
            model.begin_cycle();
            (0..100).for_each(|index| model.count_shared_tracks(1, index % 5 == 0));
        }
        assert!((model.get_miss_probability() - 0.2).abs() < 0.005);
    }

    #[test]
    fn a_radar_covers_only_its_range_and_its_domains() {
        let create_radar = |radar, range_m, air| Coverage {
            radar: NodeId(radar),
            position_m: [-5000.0, 0.0],
            range_m,
            domains: DomainSet { surface: true, air },
            weights: [f64::from(radar); 2],
        };
        let map =
            CoverageMap::new(vec![create_radar(1, 12e3, false), create_radar(2, 200e3, true)]);
        assert_eq!(map.sum_weights([5000.0, 0.0], Domain::Surface), 3.0);
        assert_eq!(map.sum_weights([5000.0, 0.0], Domain::Air), 2.0);
        assert_eq!(map.sum_weights([8000.0, 0.0], Domain::Surface), 2.0);
        let weights =
            [5000.0, 6950.0].map(|m| map.get_weight(NodeId(1), [m, 0.0], Domain::Surface));
        assert_eq!(weights, [1.0, 0.0]);
    }
}
