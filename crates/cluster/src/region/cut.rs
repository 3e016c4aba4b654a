//! The load along the curve of a grid, and its division into equal ranges.

use std::{collections::BTreeMap, ops::Range};

use trackmesh_types::NodeId;

use super::{Grid, RangeTable, Vacancy};

/// A grid is fitted anew when this share of the load lies outside it.
const MAX_OUTSIDE_SHARE: f64 = 0.03;
/// A grid is fitted anew when its area is this many times that of a fitted one.
const MAX_AREA_RATIO: f64 = 2.5;

#[derive(Clone, Copy, Debug)]
struct Sample {
    key: u32,
    position: [f64; 2],
    load: f64,
    /// The load of all earlier samples, and half of this one's.
    cumulative_load: f64,
}

/// The samples of several heads, in key order.
#[derive(Clone)]
pub(crate) struct LoadProfile {
    grid: Grid,
    samples: Vec<Sample>,
    load: f64,
}

impl LoadProfile {
    /// Keeps `grid` if it still suits the samples, because another grid changes every region.
    pub fn new(samples: &[([f64; 2], f64)], grid: Option<Grid>) -> Self {
        let samples = samples.iter().copied().filter(|&(_, load)| load > 0.0);
        let load: f64 = samples.clone().map(|(_, load)| load).sum();
        let fitted = Grid::fit(samples.clone().map(|(position, _)| position));
        let is_suitable = |grid: &Grid| {
            let outside = samples.clone().filter(|&(position, _)| !grid.contains(position));
            let outside_load: f64 = outside.map(|(_, load)| load).sum();
            outside_load <= MAX_OUTSIDE_SHARE * load
                && (load == 0.0 || grid.get_area_km2() <= MAX_AREA_RATIO * fitted.get_area_km2())
        };
        let grid = grid.filter(is_suitable).unwrap_or(fitted);
        let mut profile = Self { grid, samples: Vec::new(), load: 0.0 };
        profile.add_samples(samples);
        profile
    }

    /// Raises the load within `keys` of `grid` to that which `earlier` has there.
    pub fn fill_range(&mut self, earlier: &Self, grid: Grid, keys: Range<u32>) {
        let is_inside = |sample: &&Sample| keys.contains(&grid.to_key(sample.position));
        let [load, earlier_load] = [&*self, earlier]
            .map(|profile| profile.samples.iter().filter(is_inside).map(|s| s.load).sum::<f64>());
        if load < earlier_load {
            let share = 1.0 - load / earlier_load;
            let samples = earlier.samples.iter().filter(is_inside);
            self.add_samples(samples.map(|sample| (sample.position, share * sample.load)));
        }
    }

    fn add_samples(&mut self, samples: impl Iterator<Item = ([f64; 2], f64)>) {
        self.samples.extend(samples.map(|(position, load)| Sample {
            key: self.grid.to_key(position),
            position,
            load,
            cumulative_load: 0.0,
        }));
        self.samples.sort_by_key(|sample| sample.key);
        self.load = 0.0;
        for sample in &mut self.samples {
            sample.cumulative_load = self.load + sample.load / 2.0;
            self.load += sample.load;
        }
    }

    pub fn get_grid(&self) -> Grid {
        self.grid
    }

    pub fn get_load(&self) -> f64 {
        self.load
    }

    /// Returns the largest load of a range of `table`, which may be on another grid.
    pub fn compute_peak_load(&self, table: &RangeTable) -> f64 {
        let mut loads = BTreeMap::<NodeId, f64>::new();
        for sample in &self.samples {
            if let Some((head, _)) = table.find_range(table.grid.to_key(sample.position)) {
                *loads.entry(head).or_default() += sample.load;
            }
        }
        loads.into_values().fold(0.0, f64::max)
    }

    /// Returns the first key of each but the first of `range_count` ranges of equal load.
    pub fn cut(&self, range_count: usize) -> Vec<u32> {
        (1..range_count).map(|i| self.find_key(self.load * i as f64 / range_count as f64)).collect()
    }

    /// Describes the ranges between `boundaries`, and who holds them under `current`.
    pub fn describe_ranges(&self, boundaries: &[u32], current: &RangeTable) -> Vec<Vacancy> {
        let starts = std::iter::once(0).chain(boundaries.iter().copied());
        let ends = boundaries.iter().copied().chain([u32::MAX]);
        let describe_range = |(start, end)| {
            let samples = self.slice_samples(start..end);
            let load: f64 = samples.iter().map(|sample| sample.load).sum();
            let Some(median) = samples.get(samples.len() / 2) else {
                return Vacancy { centroid: self.grid.get_centre(), incumbent: None };
            };
            let centroid = [0, 1].map(|axis| {
                samples.iter().map(|sample| sample.position[axis] * sample.load).sum::<f64>() / load
            });
            let incumbent = current.find_range(current.grid.to_key(median.position));
            Vacancy { centroid, incumbent: incumbent.map(|(head, _)| head) }
        };
        starts.zip(ends).map(describe_range).collect()
    }

    fn slice_samples(&self, keys: Range<u32>) -> &[Sample] {
        let find_index = |key| self.samples.partition_point(|sample| sample.key < key);
        &self.samples[find_index(keys.start)..find_index(keys.end)]
    }

    /// Returns the key below which the load is `cumulative_load`.
    fn find_key(&self, cumulative_load: f64) -> u32 {
        let index = self.samples.partition_point(|s| s.cumulative_load < cumulative_load);
        let below = index.checked_sub(1).and_then(|index| self.samples.get(index));
        match (below, self.samples.get(index)) {
            (Some(below), Some(above)) => {
                let fraction = (cumulative_load - below.cumulative_load)
                    / (above.cumulative_load - below.cumulative_load);
                below.key + (fraction * f64::from(above.key - below.key)).ceil() as u32
            }
            (Some(sample), None) | (None, Some(sample)) => sample.key,
            (None, None) => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_pcg::Pcg64Mcg;
    use trackmesh_types::Cycle;

    use super::*;
    use crate::region::LoadReport;

    #[test]
    fn a_range_is_filled_only_with_the_load_that_no_other_head_reports() {
        let mut positions: Vec<_> = (0..400).map(|index| [f64::from(index) * 50.0, 0.0]).collect();
        let grid = Grid::fit(positions.iter().copied());
        let mut create_profile = |count: usize| {
            let report =
                LoadReport::new(Cycle(1), &mut positions[..count], grid, 100.0, Vec::new());
            LoadProfile::new(&Vec::from_iter(report.get_samples()), Some(grid))
        };
        let earlier = create_profile(400);
        for count in [100, 400] {
            let mut profile = create_profile(count);
            profile.fill_range(&earlier, grid, 0..grid.get_key_count());
            assert_eq!(profile.get_load().round(), 400.0);
        }
    }

    #[test]
    fn samples_cut_a_corridor_in_open_sea_into_equal_ranges() {
        let mut rng = Pcg64Mcg::seed_from_u64(1);
        let mut draw =
            |width: f64, height: f64| [rng.random_range(0.0..width), rng.random_range(0.0..height)];
        let mut positions: Vec<_> = (0..10_000).map(|_| draw(90e3, 70e3)).collect();
        positions.extend((0..20_000).map(|_| draw(20e3, 2e3)));
        let grid = Grid::fit(positions.iter().copied());
        let report = LoadReport::new(Cycle(1), &mut positions, grid, 3000.0, Vec::new());
        let profile = LoadProfile::new(&Vec::from_iter(report.get_samples()), Some(grid));
        let heads: Vec<_> = (0..10).map(NodeId).collect();
        let table = RangeTable::new(grid, &heads, &profile.cut(heads.len()));

        let mut loads = [0; 10];
        for position in positions {
            loads[usize::from(table.find_range(grid.to_key(position)).unwrap().0.0)] += 1;
        }
        assert!(loads.iter().all(|load| (2900..3100).contains(load)), "{loads:?}");
    }
}
