//! Sparse optimal assignment by shortest augmenting paths (Jonker and Volgenant).

use std::{cmp::Reverse, collections::BinaryHeap};

const NONE: u32 = u32::MAX;

/// A pair that may be assigned, and what assigning it gains over leaving both sides unassigned.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Candidate {
    pub row: u32,
    pub column: u32,
    pub gain: f64,
}

/// Returns the column of each row in a one-to-one assignment of maximal total gain.
///
/// `candidates` may come in any order, and those without a positive gain are never assigned. A row
/// whose best column is free costs one pass over its candidates.
pub fn solve_assignment(
    row_count: usize,
    column_count: usize,
    candidates: &[Candidate],
) -> Vec<Option<u32>> {
    let mut solver = Solver::new(row_count, column_count, candidates);
    for row in 0..row_count as u32 {
        solver.insert_row(row);
    }
    solver.column_of_row.into_iter().map(|column| (column != NONE).then_some(column)).collect()
}

/// Gains are integers, so that ties and reduced costs are exact.
type Gain = i64;

#[derive(Clone, Copy)]
struct Column {
    /// The dual variable. It is zero while the column is free.
    price: Gain,
    distance: Gain,
    row: u32,
    previous_row: u32,
}

struct Solver {
    row_starts: Vec<u32>,
    edges: Vec<(u32, i32)>,
    columns: Vec<Column>,
    column_of_row: Vec<u32>,
    queue: BinaryHeap<Reverse<(Gain, u32)>>,
    reached_columns: Vec<u32>,
}

impl Solver {
    fn new(row_count: usize, column_count: usize, candidates: &[Candidate]) -> Self {
        let mut row_starts = vec![0u32; row_count + 1];
        for candidate in candidates {
            row_starts[candidate.row as usize] += 1;
        }
        let mut total = 0;
        for start in &mut row_starts {
            total += *start;
            *start = total;
        }
        let mut edges = vec![(0, 0); candidates.len()];
        for candidate in candidates.iter().rev() {
            let start = &mut row_starts[candidate.row as usize];
            *start -= 1;
            edges[*start as usize] = (candidate.column, (candidate.gain * 4096.0) as i32);
        }
        let free_column = Column { price: 0, distance: Gain::MAX, row: NONE, previous_row: NONE };
        Self {
            row_starts,
            edges,
            columns: vec![free_column; column_count],
            column_of_row: vec![NONE; row_count],
            queue: BinaryHeap::new(),
            reached_columns: Vec::new(),
        }
    }

    /// Returns the dual variable of `row` and the column that attains it, or `(0, NONE)`.
    fn find_best_column(&self, row: u32) -> (Gain, u32) {
        let range = self.row_starts[row as usize]..self.row_starts[row as usize + 1];
        let mut best = (0, NONE);
        for &(column, gain) in &self.edges[range.start as usize..range.end as usize] {
            let profit = Gain::from(gain) - self.columns[column as usize].price;
            if profit > best.0 {
                best = (profit, column);
            }
        }
        best
    }

    fn insert_row(&mut self, row: u32) {
        let (_, column) = self.find_best_column(row);
        if column == NONE {
            return;
        }
        if self.columns[column as usize].row == NONE {
            self.columns[column as usize].row = row;
            self.column_of_row[row as usize] = column;
        } else {
            self.augment_from(row);
        }
    }

    /// Runs Dijkstra's algorithm to the nearest free column, or to the cheapest row to unassign.
    fn augment_from(&mut self, first_row: u32) {
        let (mut row, mut distance) = (first_row, 0);
        let (mut end_distance, mut end_row, mut end_column) = (Gain::MAX, NONE, NONE);
        'search: loop {
            let release_distance = distance + self.find_best_column(row).0;
            if release_distance < end_distance {
                (end_distance, end_row, end_column) = (release_distance, row, NONE);
            }
            for index in self.row_starts[row as usize]..self.row_starts[row as usize + 1] {
                let (column_index, gain) = self.edges[index as usize];
                let column = &mut self.columns[column_index as usize];
                let candidate_distance = release_distance + column.price - Gain::from(gain);
                if candidate_distance >= column.distance.min(end_distance) {
                    continue;
                }
                if column.row == NONE {
                    (end_distance, end_row, end_column) = (candidate_distance, row, column_index);
                    continue;
                }
                if column.distance == Gain::MAX {
                    self.reached_columns.push(column_index);
                }
                (column.distance, column.previous_row) = (candidate_distance, row);
                self.queue.push(Reverse((candidate_distance, column_index)));
            }
            while let Some(Reverse((queued_distance, column_index))) = self.queue.pop() {
                let column = &self.columns[column_index as usize];
                if queued_distance < end_distance && queued_distance == column.distance {
                    (row, distance) = (column.row, queued_distance);
                    continue 'search;
                }
            }
            break;
        }
        for column_index in self.reached_columns.drain(..) {
            let column = &mut self.columns[column_index as usize];
            column.price += (end_distance - column.distance).max(0);
            column.distance = Gain::MAX;
        }
        self.flip_path(end_row, end_column);
    }

    /// Gives `column` to `row`, and each vacated column to the row that reached it.
    fn flip_path(&mut self, mut row: u32, mut column: u32) {
        loop {
            if column != NONE {
                self.columns[column as usize].row = row;
            }
            column = std::mem::replace(&mut self.column_of_row[row as usize], column);
            if column == NONE {
                return;
            }
            row = self.columns[column as usize].previous_row;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    fn search_best_gain(candidates: &[Candidate], row: u32, used_columns: u32) -> f64 {
        if row == 7 {
            return 0.0;
        }
        candidates
            .iter()
            .filter(|pair| pair.row == row && used_columns & (1 << pair.column) == 0)
            .map(|pair| {
                pair.gain + search_best_gain(candidates, row + 1, used_columns | (1 << pair.column))
            })
            .fold(search_best_gain(candidates, row + 1, used_columns), f64::max)
    }

    #[test]
    fn total_gain_equals_that_of_exhaustive_search() {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
        for _ in 0..1000 {
            let mut candidates = Vec::new();
            for (column, row) in (0..42).map(|index| (index / 7, index % 7)) {
                if rng.random_bool(0.4) {
                    let gain = f64::from(rng.random_range(-3..20));
                    candidates.push(Candidate { row, column, gain });
                }
            }
            let columns = solve_assignment(7, 6, &candidates);
            let assigned: Vec<_> = candidates
                .iter()
                .filter(|pair| columns[pair.row as usize] == Some(pair.column))
                .collect();
            assert!(assigned.windows(2).all(|pairs| pairs[0].column != pairs[1].column));
            let total_gain: f64 = assigned.iter().map(|pair| pair.gain).sum();
            assert_eq!(total_gain, search_best_gain(&candidates, 0, 0));
        }
    }
}
