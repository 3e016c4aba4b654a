//! The gater: a spatial index that prunes the candidates of a measurement. It decides nothing.

use std::borrow::Borrow;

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
};

/// The cells of each level are `LEVEL_FACTOR` times as wide as those of the one before.
const FIRST_CELL_SIZE_M: f64 = 400.0;
const LEVEL_FACTOR: f64 = 4.0;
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
/// It bounds the time of a query in any crowd.
const MAX_EXAMINED_COUNT: usize = 4096;
const NO_ENTRY: u32 = u32::MAX;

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

    #[inline(always)]
    fn shrink_radius(&self, share: f64) -> f64 {
        self.displacement_m + share * (self.radius_m - self.displacement_m)
    }
}

#[derive(Clone, Copy, Debug)]
struct Cell {
    first_entry: u32,
    entry_count: u32,
}

#[derive(Debug, Default)]
struct Level {
    cells: FxHashMap<[i32; 2], Cell>,
    max_radius_m: f64,
}

/// Holds each gate in one cell of the finest level whose cells are at least as wide as its radius.
#[derive(Debug)]
pub struct Gater<T> {
    /// By domain.
    levels: [[Level; LEVEL_COUNT]; 3],
    /// Each entry with the index of the next one in its cell.
    entries: Vec<(Gate, T, u32)>,
}

impl<T> Default for Gater<T> {
    fn default() -> Self {
        Self { levels: Default::default(), entries: Vec::new() }
    }
}

impl<T: Copy> Gater<T> {
    pub fn clear(&mut self) {
        self.entries.clear();
        for level in self.levels.iter_mut().flatten() {
            level.cells.clear();
            level.max_radius_m = 0.0;
        }
    }

    pub fn insert_gate(&mut self, gate: Gate, value: T) {
        let index = (0..LEVEL_COUNT - 1).find(|&index| gate.radius_m <= compute_cell_size_m(index));
        let index = index.unwrap_or(LEVEL_COUNT - 1);
        let level = &mut self.levels[gate.domain as usize][index];
        level.max_radius_m = level.max_radius_m.max(gate.radius_m);
        let cell = (level.cells.entry(find_cell(gate.position_m, index)))
            .or_insert(Cell { first_entry: NO_ENTRY, entry_count: 0 });
        let next = std::mem::replace(&mut cell.first_entry, self.entries.len() as u32);
        cell.entry_count += 1;
        self.entries.push((gate, value, next));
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
        let mut ranked = SmallVec::<[(f64, T); 32]>::new();
        let gate = Gate::new(measurement, 0.0);
        let domain = if crosses_domains { Domain::Unknown } else { gate.domain };
        self.visit_candidates(&Gate { domain, ..gate }, |value| {
            if let Some(other) = find_measurement(value) {
                ranked.push((compute_rough_distance(measurement, other.borrow()), value));
            }
        });
        if ranked.len() > count {
            ranked.select_nth_unstable_by(count, |a, b| a.0.total_cmp(&b.0));
        }
        ranked.into_iter().take(count).map(|(_, value)| value)
    }

    /// Calls `visit` with the value of each entry whose gate overlaps `gate`, and whose domain
    /// does not contradict that of `gate`.
    pub fn visit_candidates(&self, gate: &Gate, mut visit: impl FnMut(T)) {
        for domain in [Domain::Surface, Domain::Air, Domain::Unknown] {
            if are_domains_compatible(domain, gate.domain) {
                self.visit_domain(domain, gate, &mut visit);
            }
        }
    }

    fn visit_domain(&self, domain: Domain, gate: &Gate, mut visit: impl FnMut(T)) {
        let levels = self.levels[domain as usize].iter().enumerate();
        let levels = levels.filter(|(_, level)| !level.cells.is_empty());
        let densities = levels.clone().filter_map(|(index, level)| {
            let cell = level.cells.get(&find_cell(gate.position_m, index))?;
            Some(f64::from(cell.entry_count - 1) / compute_cell_size_m(index).powi(2))
        });
        let entry_count = densities.sum::<f64>() * std::f64::consts::PI * gate.radius_m.powi(2);
        let share =
            (CROWD_ENTRY_COUNT / entry_count.max(CROWD_ENTRY_COUNT)).sqrt().max(MIN_CROWD_SHARE);
        let mut remaining_count = MAX_EXAMINED_COUNT;
        let mut visit_cell = |cell: &Cell| {
            let mut next = cell.first_entry;
            while next != NO_ENTRY && remaining_count > 0 {
                let (other, value, following) = &self.entries[next as usize];
                if gate.overlaps(other, share) {
                    visit(*value);
                }
                (next, remaining_count) = (*following, remaining_count - 1);
            }
        };
        for (index, level) in levels {
            let radius_m = gate.shrink_radius(share) + level.max_radius_m;
            let [low, high] = [-radius_m, radius_m]
                .map(|offset_m| find_cell(gate.position_m.map(|value| value + offset_m), index));
            let [width, height] = [0, 1].map(|axis| f64::from(high[axis]) - f64::from(low[axis]));
            if (width + 1.0) * (height + 1.0) > level.cells.len() as f64 {
                let is_inside =
                    |key: &[i32; 2]| (0..2).all(|i| (low[i]..=high[i]).contains(&key[i]));
                let cells = level.cells.iter().filter(|(key, _)| is_inside(key));
                cells.for_each(|(_, cell)| visit_cell(cell));
                continue;
            }
            for x in low[0]..=high[0] {
                (low[1]..=high[1])
                    .filter_map(|y| level.cells.get(&[x, y]))
                    .for_each(&mut visit_cell);
            }
        }
    }
}

#[inline]
fn compute_cell_size_m(level: usize) -> f64 {
    FIRST_CELL_SIZE_M * LEVEL_FACTOR.powi(level as i32)
}

#[inline]
fn find_cell(position_m: [f64; 2], level: usize) -> [i32; 2] {
    // The offset makes the truncation a floor for every position on Earth.
    let scale = 1.0 / compute_cell_size_m(level);
    position_m.map(|value| (value * scale + 1e6) as i32)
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
}
