//! The log odds of each pair of a one-to-one assignment, against its best rival assignment.

use rayon::prelude::*;
use smallvec::SmallVec;

use super::assignment::{Candidate, solve_assignment};

/// A rival assignment changes at most this many rows, the nearest first.
const MAX_RIVAL_ROW_COUNT: usize = 12;

/// Returns for each of `candidates` the gain of the best assignment with it, less that of the best
/// one without it. That is positive only for pairs of the optimal assignment. Values below
/// `min_odds` may be too high, and `candidates` must be sorted by row.
pub fn compute_pair_odds(column_count: usize, candidates: &[Candidate], min_odds: f64) -> Vec<f64> {
    let row_count = candidates.last().map_or(0, |candidate| candidate.row as usize + 1);
    let mut graph = Graph {
        candidates,
        columns: solve_assignment(row_count, column_count, candidates),
        holders: vec![None; column_count],
        claimants: vec![SmallVec::new(); column_count],
    };
    for &Candidate { row, column, gain } in candidates {
        graph.claimants[column as usize].extend((gain > 0.0).then_some(row));
        if graph.columns[row as usize] == Some(column) {
            graph.holders[column as usize] = Some(row);
        }
    }
    let compute_odds = |pair: &Candidate| match pair.gain < min_odds {
        true => pair.gain,
        false => graph.compute_odds(pair),
    };
    candidates.par_iter().with_min_len(256).map(compute_odds).collect()
}

struct Graph<'a> {
    candidates: &'a [Candidate],
    /// By row, in the optimal assignment.
    columns: Vec<Option<u32>>,
    /// By column: its row in the optimal assignment, and all rows that gain by it.
    holders: Vec<Option<u32>>,
    claimants: Vec<SmallVec<[u32; 2]>>,
}

impl Graph<'_> {
    fn compute_odds(&self, pair: &Candidate) -> f64 {
        let rows = self.list_nearby_rows(pair);
        let is_available = |c: &&Candidate| {
            self.holders[c.column as usize].is_none_or(|holder| rows.contains(&holder))
        };
        let pairs = rows.iter().flat_map(|&row| self.get_row(row)).filter(is_available);
        let others = pairs.filter(|c| c.gain > 0.0 && (c.row, c.column) != (pair.row, pair.column));
        let compatible = others.clone().filter(|c| c.row != pair.row && c.column != pair.column);
        pair.gain + compute_best_gain(compatible) - compute_best_gain(others)
    }

    /// Returns the rows that compete with `pair`, directly or through other rows.
    fn list_nearby_rows(&self, pair: &Candidate) -> SmallVec<[u32; MAX_RIVAL_ROW_COUNT]> {
        let mut rows = SmallVec::from_slice(&[pair.row]);
        rows.extend(self.holders[pair.column as usize].filter(|&holder| holder != pair.row));
        let mut index = 0;
        while index < rows.len() {
            let columns = self.get_row(rows[index]).iter().filter(|c| c.gain > 0.0);
            let holders = columns.clone().filter_map(|c| self.holders[c.column as usize]);
            let own_column = self.columns[rows[index] as usize];
            let claimants = own_column.iter().flat_map(|&c| &self.claimants[c as usize]).copied();
            for row in holders.chain(claimants) {
                if rows.len() < MAX_RIVAL_ROW_COUNT && !rows.contains(&row) {
                    rows.push(row);
                }
            }
            index += 1;
        }
        rows
    }

    fn get_row(&self, row: u32) -> &[Candidate] {
        let [start, end] = [row, row + 1].map(|r| self.candidates.partition_point(|c| c.row < r));
        &self.candidates[start..end]
    }
}

/// Returns the total gain of the optimal assignment of a few `pairs`.
fn compute_best_gain<'a>(pairs: impl Iterator<Item = &'a Candidate>) -> f64 {
    let (mut rows, mut columns) = (SmallVec::<[u32; 16]>::new(), SmallVec::<[u32; 16]>::new());
    let find_index = |keys: &mut SmallVec<[u32; 16]>, key| {
        let index = keys.iter().position(|&other| other == key).unwrap_or(keys.len());
        keys.extend((index == keys.len()).then_some(key));
        index as u32
    };
    let to_local = |pair: &Candidate| Candidate {
        row: find_index(&mut rows, pair.row),
        column: find_index(&mut columns, pair.column),
        gain: pair.gain,
    };
    let pairs: SmallVec<[Candidate; 32]> = pairs.map(to_local).collect();
    if rows.len() <= 1 || columns.len() <= 1 {
        return pairs.iter().map(|pair| pair.gain).fold(0.0, f64::max);
    }
    let solution = solve_assignment(rows.len(), columns.len(), &pairs);
    pairs.iter().filter(|c| solution[c.row as usize] == Some(c.column)).map(|c| c.gain).sum()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Returns the best total gain of `candidates`, by enumeration.
    fn enumerate_best_gain(candidates: &[Candidate]) -> f64 {
        let Some((first, rest)) = candidates.split_first() else { return 0.0 };
        let is_compatible = |c: &&Candidate| c.row != first.row && c.column != first.column;
        let compatible: Vec<_> = rest.iter().filter(is_compatible).copied().collect();
        enumerate_best_gain(rest).max(first.gain + enumerate_best_gain(&compatible))
    }

    #[test]
    fn the_odds_of_small_problems_equal_those_of_an_enumeration() {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
        for _ in 0..300 {
            let mut candidates = Vec::new();
            for (row, column) in (0..25).map(|index| (index / 5, index % 5)) {
                let gain = f64::from(rng.random_range(-8..60)) / 4.0;
                candidates.extend(rng.random_bool(0.4).then_some(Candidate { row, column, gain }));
            }
            let odds = compute_pair_odds(5, &candidates, f64::NEG_INFINITY);
            for (pair, odds) in candidates.iter().zip(odds) {
                let others: Vec<_> = candidates.iter().filter(|c| *c != pair).copied().collect();
                let mut compatible = others.clone();
                compatible.retain(|c| c.row != pair.row && c.column != pair.column);
                let expected_odds =
                    pair.gain + enumerate_best_gain(&compatible) - enumerate_best_gain(&others);
                assert!((odds - expected_odds).abs() < 1e-6, "{pair:?} in {candidates:?}: {odds}");
            }
        }
    }
}
