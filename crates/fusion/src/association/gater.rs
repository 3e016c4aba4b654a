//! The gater: a spatial index that prunes the candidates of a measurement. It decides nothing.

use std::{borrow::Borrow, ops::Range};

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trackmesh_types::Domain;

use crate::{
    estimate::{CovarianceExt, Measurement, dot, split_vector, subtract},
    model::{
        domain::are_domains_compatible,
        score::{compute_rough_distance, compute_sharp_turn_error},
        slant::SlantPlot,
    },
    prefetch::prefetch_value,
};

/// The cells of each level are `1 << LEVEL_SHIFT` times as wide as those of the one before.
const FIRST_CELL_SIZE_M: f64 = 400.0;
const LEVEL_SHIFT: usize = 2;
const LEVEL_COUNT: usize = 6;
/// The gate of each of two measurements, in its sigmas, and what two plots of a hull may add.
const GATE_SIGMA_COUNT: f64 = 7.0;
const MANOEUVRE_SIGMA_COUNT: f64 = 3.5;
const HULL_RADIUS_M: f64 = 180.0;
/// The mean speed that a target can gain while no radar holds it.
const MAX_SPEED_GAIN_MPS: f64 = 10.0;
/// In a crowd a gate shrinks until it holds about this many entries, but not below that share.
const CROWD_ENTRY_COUNT: f64 = 8.0;
const MIN_CROWD_SHARE: f64 = 0.4;
/// It bounds the time of a query in any crowd. The nearest cells then come first.
const MAX_EXAMINED_COUNT: usize = 4096;
/// `Gater::list_nearest` predicts and scores at most this many candidates, those with the nearest gates.
const MAX_SCORED_COUNT: usize = 128;
/// It makes the truncation of a cell coordinate a floor for every position on Earth.
const CELL_KEY_OFFSET: f64 = 1e6;
const NO_ENTRY: u32 = u32::MAX;
/// `Gater::rebuild` divides a level with this many gates into `SHARD_COUNT` shards, a power of two.
const MIN_SHARDED_COUNT: usize = 8192;
const SHARD_COUNT: usize = 8;

/// The states that a measurement's target can have: a disc of positions and one of velocities.
#[derive(Clone, Copy, Debug)]
pub struct Gate {
    position_m: [f64; 2],
    radius_m: f64,
    velocity_mps: [f64; 2],
    velocity_radius_mps: f64,
    domain: Domain,
    /// The part of `radius_m` that is not noise, and that a crowd does not shrink.
    displacement_m: f64,
}

impl Gate {
    /// The gate holds for `validity_s` after the time of `measurement`.
    pub fn new(measurement: &Measurement, validity_s: f64) -> Self {
        let estimate = &measurement.estimate;
        let mut aged = *estimate;
        aged.observation_age_s += validity_s;
        let (covariance, variance) = compute_sharp_turn_error(&aged);
        let noise_m = GATE_SIGMA_COUNT * estimate.position_covariance.trace().sqrt();
        let hull_m = if estimate.domain == Domain::Air { 0.0 } else { HULL_RADIUS_M };
        let displacement_m = validity_s * split_vector(estimate.velocity_mps).0
            + SlantPlot::compute_reach_m(measurement);
        Self {
            position_m: estimate.position_m,
            radius_m: noise_m.max(hull_m)
                + MANOEUVRE_SIGMA_COUNT * covariance.trace().sqrt()
                + displacement_m,
            velocity_mps: estimate.velocity_mps,
            velocity_radius_mps: 1.5 * GATE_SIGMA_COUNT * estimate.velocity_variance.sqrt()
                + MANOEUVRE_SIGMA_COUNT * variance.sqrt(),
            domain: estimate.domain,
            displacement_m,
        }
    }

    /// Like `new`, for all states that the target can have reached by any manoeuvres.
    pub fn create_reach(measurement: &Measurement, validity_s: f64) -> Self {
        let gate = Self::new(measurement, validity_s);
        let change_mps = 2.0 * split_vector(gate.velocity_mps).0 + MAX_SPEED_GAIN_MPS;
        let reach_m = change_mps * measurement.estimate.observation_age_s;
        Self {
            radius_m: gate.radius_m + reach_m,
            displacement_m: gate.displacement_m + reach_m,
            velocity_radius_mps: (gate.velocity_radius_mps + change_mps) / MIN_CROWD_SHARE,
            ..gate
        }
    }

    /// Returns whether the gates overlap if their noise terms are multiplied by `share`.
    #[inline(always)]
    fn overlaps(&self, other: &Self, share: f64) -> bool {
        let is_within = |offset: [f64; 2], radius: f64| dot(offset, offset) <= radius * radius;
        let radius_m = self.shrink_radius(share) + other.shrink_radius(share);
        let radius_mps = share * (self.velocity_radius_mps + other.velocity_radius_mps);
        is_within(subtract(self.position_m, other.position_m), radius_m)
            & is_within(subtract(self.velocity_mps, other.velocity_mps), radius_mps)
    }

    /// Returns the squared distance of the centres, in units of the sums of the radii.
    fn compute_relative_distance(&self, other: &Self) -> f64 {
        let divide = |offset: [f64; 2], radius: f64| dot(offset, offset) / (radius * radius);
        let radius_mps = self.velocity_radius_mps + other.velocity_radius_mps;
        divide(subtract(self.position_m, other.position_m), self.radius_m + other.radius_m)
            + divide(subtract(self.velocity_mps, other.velocity_mps), radius_mps)
    }

    #[inline(always)]
    fn shrink_radius(&self, share: f64) -> f64 {
        self.displacement_m + share * (self.radius_m - self.displacement_m)
    }
}

#[derive(Clone, Debug)]
struct Cell {
    /// The newest of the entries that were inserted one by one.
    first_entry: u32,
    entry_count: u32,
    /// Its entries of the last rebuild. They are adjacent, so a query streams them.
    packed_range: Range<u32>,
}

impl Default for Cell {
    fn default() -> Self {
        Self { first_entry: NO_ENTRY, entry_count: 0, packed_range: 0..0 }
    }
}

/// The cells of one level whose columns have one remainder.
#[derive(Debug)]
struct Shard<T> {
    cells: FxHashMap<[i32; 2], Cell>,
    /// Each entry with the index of the next one in its cell.
    entries: Vec<(Gate, T, u32)>,
    packed_entries: Vec<(Gate, T)>,
}

impl<T: Copy> Shard<T> {
    fn new() -> Self {
        Self { cells: FxHashMap::default(), entries: Vec::new(), packed_entries: Vec::new() }
    }

    fn insert_gate(&mut self, key: [i32; 2], gate: Gate, value: T) {
        let cell = self.cells.entry(key).or_default();
        let next = std::mem::replace(&mut cell.first_entry, self.entries.len() as u32);
        cell.entry_count += 1;
        self.entries.push((gate, value, next));
    }

    /// Replaces all entries. A query visits those of a cell in reverse order, as after `insert_gate`.
    fn rebuild(&mut self, entries: &[&BatchEntry<T>]) {
        self.cells.clear();
        self.entries.clear();
        entries.iter().for_each(|entry| self.cells.entry(entry.key).or_default().entry_count += 1);
        let mut end = 0;
        for cell in self.cells.values_mut() {
            end += cell.entry_count;
            cell.packed_range = end..end;
        }
        let mut order = vec![0; entries.len()];
        for (index, entry) in entries.iter().enumerate() {
            let range = &mut self.cells.entry(entry.key).or_default().packed_range;
            range.start -= 1;
            order[range.start as usize] = index;
        }
        self.packed_entries.clear();
        self.packed_entries.extend(order.iter().map(|&i| (entries[i].gate, entries[i].value)));
    }
}

#[derive(Debug)]
struct Level<T> {
    /// None at first, and then one or `SHARD_COUNT`.
    shards: Vec<Shard<T>>,
    cell_count: usize,
    max_radius_m: f64,
}

impl<T> Default for Level<T> {
    fn default() -> Self {
        Self { shards: Vec::new(), cell_count: 0, max_radius_m: 0.0 }
    }
}

impl<T> Level<T> {
    #[inline]
    fn find_cell(&self, key: [i32; 2]) -> Option<(&Shard<T>, &Cell)> {
        let shard = &self.shards[key[0] as usize & (self.shards.len() - 1)];
        Some((shard, shard.cells.get(&key)?))
    }

    /// Calls `visit` with each occupied cell whose key lies between `low` and `high`.
    #[inline]
    fn visit_cells<'a>(
        &'a self,
        [low, high]: [[i32; 2]; 2],
        mut visit: impl FnMut([i32; 2], &'a Shard<T>, &'a Cell),
    ) {
        let [width, height] = [0, 1].map(|axis| f64::from(high[axis]) - f64::from(low[axis]));
        if (width + 1.0) * (height + 1.0) > self.cell_count as f64 {
            let is_inside = |key: &[i32; 2]| (0..2).all(|i| (low[i]..=high[i]).contains(&key[i]));
            for shard in &self.shards {
                let cells = shard.cells.iter().filter(|(key, _)| is_inside(key));
                cells.for_each(|(&key, cell)| visit(key, shard, cell));
            }
            return;
        }
        for x in low[0]..=high[0] {
            for y in low[1]..=high[1] {
                if let Some((shard, cell)) = self.find_cell([x, y]) {
                    visit([x, y], shard, cell);
                }
            }
        }
    }
}

/// Holds each gate in one cell of the finest level whose cells are at least as wide as its radius.
#[derive(Debug)]
pub struct Gater<T> {
    /// By domain.
    levels: [[Level<T>; LEVEL_COUNT]; 3],
}

impl<T> Default for Gater<T> {
    fn default() -> Self {
        Self { levels: Default::default() }
    }
}

/// Gates for `Gater::rebuild`, by domain, level and shard.
pub struct GateBatch<T> {
    buckets: Vec<Vec<BatchEntry<T>>>,
    gate_count: u32,
}

struct BatchEntry<T> {
    /// In its batch.
    index: u32,
    key: [i32; 2],
    gate: Gate,
    value: T,
}

impl<T> Default for GateBatch<T> {
    fn default() -> Self {
        let buckets = (0..3 * LEVEL_COUNT * SHARD_COUNT).map(|_| Vec::new()).collect();
        Self { buckets, gate_count: 0 }
    }
}

impl<T> GateBatch<T> {
    pub fn push_gate(&mut self, gate: Gate, value: T) {
        let index = find_level(&gate);
        let key = find_cell(gate.position_m, index);
        let shard = key[0] as usize % SHARD_COUNT;
        let bucket = (gate.domain as usize * LEVEL_COUNT + index) * SHARD_COUNT + shard;
        self.buckets[bucket].push(BatchEntry { index: self.gate_count, key, gate, value });
        self.gate_count += 1;
    }
}

impl<T: Copy + Send + Sync> Gater<T> {
    /// Replaces all gates by those of `batches`. It uses all cores if they are many.
    pub fn rebuild(&mut self, batches: &[&GateBatch<T>]) {
        for (level_index, level) in self.levels.iter_mut().flatten().enumerate() {
            let list_buckets = |shard: usize| {
                batches.iter().map(move |batch| &batch.buckets[level_index * SHARD_COUNT + shard])
            };
            let gate_count: usize = (0..SHARD_COUNT).flat_map(list_buckets).map(Vec::len).sum();
            let shard_count = if gate_count < MIN_SHARDED_COUNT { 1 } else { SHARD_COUNT };
            level.shards.resize_with(shard_count, Shard::new);
            let fill_shard = |(shard_index, shard): (usize, &mut Shard<T>)| {
                let mut entries = Vec::with_capacity(gate_count / shard_count);
                for batch in batches {
                    let buckets = &batch.buckets[level_index * SHARD_COUNT..][..SHARD_COUNT];
                    let start = entries.len();
                    entries.extend(buckets.iter().skip(shard_index).step_by(shard_count).flatten());
                    if shard_count == 1 {
                        entries[start..].sort_by_key(|entry: &&BatchEntry<T>| entry.index);
                    }
                }
                shard.rebuild(&entries);
                shard.packed_entries.iter().map(|entry| entry.0.radius_m).fold(0.0, f64::max)
            };
            let radii_m = level.shards.par_iter_mut().enumerate().map(fill_shard);
            level.max_radius_m = radii_m.reduce(|| 0.0, f64::max);
            level.cell_count = level.shards.iter().map(|shard| shard.cells.len()).sum();
        }
    }
}

impl<T: Copy> Gater<T> {
    pub fn insert_gate(&mut self, gate: Gate, value: T) {
        let index = find_level(&gate);
        let (level, key) =
            (&mut self.levels[gate.domain as usize][index], find_cell(gate.position_m, index));
        level.max_radius_m = level.max_radius_m.max(gate.radius_m);
        if level.shards.is_empty() {
            level.shards.push(Shard::new());
        }
        let shard_index = key[0] as usize & (level.shards.len() - 1);
        let shard = &mut level.shards[shard_index];
        let old_count = shard.cells.len();
        shard.insert_gate(key, gate, value);
        level.cell_count += shard.cells.len() - old_count;
    }

    /// Returns the values of the `count` candidates of `measurement` that are nearest to it. A value
    /// for which `find_measurement` has none is left out.
    pub fn list_nearest<M: Borrow<Measurement>>(
        &self,
        measurement: &Measurement,
        crosses_domains: bool,
        count: usize,
        find_measurement: impl Fn(T) -> Option<M>,
    ) -> impl Iterator<Item = T> {
        let mut candidates = SmallVec::<[_; 32]>::new();
        let gate = Gate::new(measurement, 0.0);
        let domain = if crosses_domains { Domain::Unknown } else { gate.domain };
        self.visit_entries(&Gate { domain, ..gate }, |other, value| {
            candidates.push((gate.compute_relative_distance(other), value));
        });
        keep_nearest(&mut candidates, MAX_SCORED_COUNT);
        // The cache misses of this short loop overlap.
        let found: SmallVec<[_; 16]> = candidates
            .iter()
            .filter_map(|&(_, value)| Some((find_measurement(value)?, value)))
            .collect();
        let compute_distance =
            |(other, value): &(M, T)| (compute_rough_distance(measurement, other.borrow()), *value);
        let mut ranked: SmallVec<[(f64, T); 32]> = found.iter().map(compute_distance).collect();
        keep_nearest(&mut ranked, count);
        ranked.into_iter().map(|(_, value)| value)
    }

    /// Returns whether some gate overlaps that of `measurement`, in any domain and without the shrinking in a crowd.
    pub fn has_candidate(&self, measurement: &Measurement) -> bool {
        let (gate, mut has_candidate) = (Gate::new(measurement, 0.0), false);
        for domain in [Domain::Surface, Domain::Air, Domain::Unknown] {
            self.visit_domain(domain, &gate, 1.0, |_, _| has_candidate = true);
        }
        has_candidate
    }

    /// Calls `visit` with the value of each entry whose gate overlaps `gate`, and whose domain
    /// does not contradict that of `gate`.
    pub fn visit_candidates(&self, gate: &Gate, mut visit: impl FnMut(T)) {
        self.visit_entries(gate, |_, value| visit(value));
    }

    fn visit_entries(&self, gate: &Gate, mut visit: impl FnMut(&Gate, T)) {
        for domain in [Domain::Surface, Domain::Air, Domain::Unknown] {
            if are_domains_compatible(domain, gate.domain) {
                self.visit_domain(domain, gate, self.compute_share(domain, gate), &mut visit);
            }
        }
    }

    fn list_levels(&self, domain: Domain) -> impl Iterator<Item = (usize, &Level<T>)> {
        self.levels[domain as usize].iter().enumerate().filter(|(_, level)| level.cell_count > 0)
    }

    /// Returns the factor of the noise terms of `gate` in a crowd.
    fn compute_share(&self, domain: Domain, gate: &Gate) -> f64 {
        let densities = self.list_levels(domain).filter_map(|(index, level)| {
            let (_, cell) = level.find_cell(find_cell(gate.position_m, index))?;
            Some(f64::from(cell.entry_count - 1) / compute_cell_size_m(index).powi(2))
        });
        let entry_count = densities.sum::<f64>() * std::f64::consts::PI * gate.radius_m.powi(2);
        (CROWD_ENTRY_COUNT / entry_count.max(CROWD_ENTRY_COUNT)).sqrt().max(MIN_CROWD_SHARE)
    }

    fn visit_domain(
        &self,
        domain: Domain,
        gate: &Gate,
        share: f64,
        mut visit: impl FnMut(&Gate, T),
    ) {
        // The cache misses of all cells overlap.
        let (mut cells, mut entry_count) = (SmallVec::<[_; 16]>::new(), 0);
        for (index, level) in self.list_levels(domain) {
            let radius_m = gate.shrink_radius(share) + level.max_radius_m;
            let [low, high] = [-radius_m, radius_m]
                .map(|offset_m| find_cell(gate.position_m.map(|value| value + offset_m), index));
            level.visit_cells([low, high], |key, shard, cell| {
                let first = shard.packed_entries.get(cell.packed_range.start as usize);
                first.into_iter().for_each(prefetch_value);
                entry_count += cell.entry_count as usize;
                cells.push((index, key, shard, cell));
            });
        }
        if entry_count > MAX_EXAMINED_COUNT {
            let measure_gap_m = |&(index, key, ..): &(_, _, &Shard<T>, &Cell)| {
                measure_cell_distance_m(gate.position_m, index, key)
            };
            cells.sort_by(|a, b| measure_gap_m(a).total_cmp(&measure_gap_m(b)));
        }
        let mut remaining_count = MAX_EXAMINED_COUNT;
        for (_, _, shard, cell) in cells {
            let mut next = cell.first_entry;
            while next != NO_ENTRY && remaining_count > 0 {
                let (other, value, following) = &shard.entries[next as usize];
                if gate.overlaps(other, share) {
                    visit(other, *value);
                }
                (next, remaining_count) = (*following, remaining_count - 1);
            }
            let Range { start, end } = cell.packed_range;
            let count = remaining_count.min((end - start) as usize);
            for (other, value) in &shard.packed_entries[start as usize..][..count] {
                if gate.overlaps(other, share) {
                    visit(other, *value);
                }
            }
            remaining_count -= count;
        }
    }
}

/// Keeps the `count` elements of `ranked` with the smallest distances.
fn keep_nearest<T>(ranked: &mut SmallVec<[(f64, T); 32]>, count: usize) {
    if ranked.len() > count {
        ranked.select_nth_unstable_by(count, |a, b| a.0.total_cmp(&b.0));
        ranked.truncate(count);
    }
}

#[inline]
fn compute_cell_size_m(level: usize) -> f64 {
    FIRST_CELL_SIZE_M * f64::from(1u32 << (LEVEL_SHIFT * level))
}

#[inline]
fn find_level(gate: &Gate) -> usize {
    (0..LEVEL_COUNT - 1).filter(|&index| gate.radius_m > compute_cell_size_m(index)).count()
}

#[inline]
fn find_cell(position_m: [f64; 2], level: usize) -> [i32; 2] {
    let scale = 1.0 / compute_cell_size_m(level);
    position_m.map(|value| (value * scale + CELL_KEY_OFFSET) as i32)
}

/// Returns the distance from `position_m` to the nearest point of the cell `key` of `level`.
fn measure_cell_distance_m(position_m: [f64; 2], level: usize, key: [i32; 2]) -> f64 {
    let size_m = compute_cell_size_m(level);
    let measure_axis = |axis: usize| {
        let low_m = (f64::from(key[axis]) - CELL_KEY_OFFSET) * size_m;
        position_m[axis] - position_m[axis].clamp(low_m, low_m + size_m)
    };
    split_vector([0, 1].map(measure_axis)).0
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::estimate::tests::create_estimate;

    #[test]
    fn queries_among_sparse_gates_equal_a_linear_scan() {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
        let mut draw_gate = || {
            let position_m = [(); 2].map(|()| rng.random_range(-30e3..30e3));
            let mut estimate = create_estimate(position_m, [rng.random_range(0.0..30.0), 0.0]);
            estimate.observation_age_s = rng.random_range(0.0..2.0_f64).powi(4);
            Gate::new(&estimate.into(), 1.0)
        };
        let gates: Vec<Gate> = (0..600).map(|_| draw_gate()).collect();
        let mut gater = Gater::default();
        gates.iter().enumerate().for_each(|(index, &gate)| gater.insert_gate(gate, index));
        let mut found_count = 0;
        for query in (0..600).map(|_| draw_gate()) {
            let mut found = Vec::new();
            gater.visit_candidates(&query, |index| found.push(index));
            found.sort_unstable();
            let expected = (0..600).filter(|&index| query.overlaps(&gates[index], 1.0));
            assert_eq!(found, expected.collect::<Vec<_>>());
            found_count += found.len();
        }
        assert!(found_count > 100);
    }

    #[test]
    fn a_query_in_a_crowd_scores_a_bounded_number_of_candidates_and_finds_the_nearest() {
        let measure = |index: u32| {
            Measurement::from(create_estimate([f64::from(index) / 20.0, 0.0], [0.0; 2]))
        };
        let mut gater = Gater::default();
        (0..2000).for_each(|index| gater.insert_gate(Gate::new(&measure(index), 0.0), index));
        let scored_count = std::cell::Cell::new(0);
        let find_measurement = |index| {
            scored_count.set(scored_count.get() + 1);
            Some(measure(index))
        };
        let nearest = Vec::from_iter(gater.list_nearest(&measure(700), false, 1, find_measurement));
        assert_eq!((nearest, scored_count.get()), (vec![700], MAX_SCORED_COUNT));
    }

    #[test]
    fn a_query_among_more_wide_gates_than_it_examines_finds_the_nearest() {
        let measure = |index: u32| {
            let position_m = [index % 100, index / 100].map(|n| 150.0 * f64::from(n));
            let mut estimate = create_estimate(position_m, [0.0; 2]);
            estimate.position_covariance = estimate.position_covariance.add_isotropic(4e4);
            Measurement::from(estimate)
        };
        let mut gater = Gater::default();
        (0..10_000).for_each(|index| gater.insert_gate(Gate::new(&measure(index), 0.0), index));
        for index in (0..10_000).step_by(97) {
            let query = measure(index);
            let mut nearest = gater.list_nearest(&query, false, 1, |it| Some(measure(it)));
            assert_eq!(nearest.next(), Some(index));
        }
    }

    #[test]
    fn a_rebuilt_index_visits_the_same_gates_in_the_same_order() {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(2);
        let mut draw_gate = || {
            let position_m = [(); 2].map(|()| rng.random_range(-10e3..10e3));
            Gate::new(&create_estimate(position_m, [1.0, 0.0]).into(), 1.0)
        };
        for gate_count in [900, 3 * MIN_SHARDED_COUNT] {
            let (mut inserted, mut rebuilt) = (Gater::default(), Gater::default());
            let mut batches = [(); 2].map(|()| GateBatch::default());
            for index in 0..gate_count {
                let gate = draw_gate();
                inserted.insert_gate(gate, index);
                match batches.get_mut(3 * index / gate_count) {
                    Some(batch) => batch.push_gate(gate, index),
                    None => rebuilt.insert_gate(gate, index),
                }
                if index + 1 == 2 * gate_count / 3 {
                    rebuilt.rebuild(&batches.each_ref());
                }
            }
            let mut found = [Vec::new(), Vec::new()];
            for query in (0..200).map(|_| draw_gate()) {
                inserted.visit_candidates(&query, |index| found[0].push(index));
                rebuilt.visit_candidates(&query, |index| found[1].push(index));
            }
            assert!(found[0].len() > 100 && found[0] == found[1]);
        }
    }
}
