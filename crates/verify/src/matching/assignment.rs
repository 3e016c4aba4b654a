//! Maximum-weight bipartite matching on a sparse graph, by shortest augmenting paths.

use std::{cmp::Reverse, collections::BinaryHeap};

use smallvec::SmallVec;

/// The targets that one track may pair with, each with a positive weight.
pub type Edges = SmallVec<[(usize, i128); 2]>;

/// A bipartite matching between track indices and target indices.
pub struct Pairs {
    pub target_of_track: Vec<Option<usize>>,
    pub track_of_target: Vec<Option<usize>>,
}

impl Pairs {
    /// Returns the matching with the largest sum of weights. `edges` is indexed by track.
    pub fn compute(edges: &[Edges], target_count: usize) -> Self {
        let columns = vec![Column::default(); target_count + edges.len()];
        let (scanned, queue) = Default::default();
        let assigned_columns = vec![None; edges.len()];
        let mut solver = Solver { edges, target_count, columns, assigned_columns, scanned, queue };
        (0..edges.len()).for_each(|track| solver.insert_track(track));
        let target_columns = solver.columns[..target_count].iter();
        Self {
            track_of_target: target_columns.map(|column| Some(column.owner?.0)).collect(),
            target_of_track: (solver.assigned_columns.into_iter())
                .map(|column| column.filter(|&column| column < target_count))
                .collect(),
        }
    }
}

/// A target, or the dummy column of weight 0 that leaves one track unmatched.
#[derive(Clone, Copy, Default)]
struct Column {
    /// The dual variable.
    price: i128,
    /// The assigned track, and the weight of its edge.
    owner: Option<(usize, i128)>,
    /// In the current search: the track whose edge reached this column, and its weight.
    predecessor: Option<(usize, i128)>,
}

struct Solver<'a> {
    edges: &'a [Edges],
    target_count: usize,
    columns: Vec<Column>,
    assigned_columns: Vec<Option<usize>>,
    /// The columns that the current search has reached, with their distances.
    scanned: Vec<(usize, i128)>,
    /// Distance, column, track and weight.
    queue: BinaryHeap<Reverse<(i128, usize, usize, i128)>>,
}

impl Solver<'_> {
    /// Runs Dijkstra's algorithm on the reduced costs to the nearest free column, and augments.
    fn insert_track(&mut self, start: usize) {
        self.queue.clear();
        self.push_edges(start, 0);
        while let Some(Reverse((distance, index, track, weight))) = self.queue.pop() {
            let column = &mut self.columns[index];
            if column.predecessor.is_some() {
                continue;
            }
            column.predecessor = Some((track, weight));
            self.scanned.push((index, distance));
            let Some((owner, owner_weight)) = column.owner else {
                return self.augment_path(index, distance);
            };
            let offset = distance + owner_weight - column.price;
            self.push_edges(owner, offset);
        }
    }

    fn push_edges(&mut self, track: usize, offset: i128) {
        let dummy_edge = (self.target_count + track, 0);
        for &(index, weight) in self.edges[track].iter().chain([&dummy_edge]) {
            let distance = offset + self.columns[index].price - weight;
            self.queue.push(Reverse((distance, index, track, weight)));
        }
    }

    fn augment_path(&mut self, free_index: usize, path_distance: i128) {
        let mut next_index = Some(free_index);
        while let Some(index) = next_index {
            let column = &mut self.columns[index];
            column.owner = column.predecessor;
            next_index =
                column.owner.and_then(|(track, _)| self.assigned_columns[track].replace(index));
        }
        for (index, distance) in self.scanned.drain(..) {
            self.columns[index].price += path_distance - distance;
            self.columns[index].predecessor = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{
        collection::{btree_map, vec},
        prelude::*,
        test_runner::RngSeed,
    };

    use super::*;

    fn search_best_weight(edges: &[Edges], used_targets: u32) -> i128 {
        let Some((first, rest)) = edges.split_first() else { return 0 };
        (first.iter().filter(|(target, _)| used_targets >> target & 1 == 0))
            .map(|(target, weight)| weight + search_best_weight(rest, used_targets | 1 << target))
            .fold(search_best_weight(rest, used_targets), i128::max)
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..<_>::default() })]

        #[test]
        fn the_weight_equals_that_of_an_exhaustive_search(
            graph in vec(btree_map(0..6usize, 1..9i128, 0..4), 0..8),
        ) {
            let edges: Vec<Edges> = graph.iter().map(|row| row.clone().into_iter().collect()).collect();
            let pairs = Pairs::compute(&edges, 6);
            let mut total_weight = 0;
            for (track, target) in pairs.target_of_track.iter().enumerate() {
                let Some(target) = target else { continue };
                prop_assert_eq!(pairs.track_of_target[*target], Some(track));
                total_weight += graph[track][target];
            }
            prop_assert_eq!(total_weight, search_best_weight(&edges, 0));
        }
    }
}
