//! The order of the queued tasks other than requests, with an index of each head's reports.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use trackmesh_types::NodeId;

/// A sequence in which the operations on one head take no time for the items of other heads.
pub struct QueueOrder<T> {
    /// By position, with the head of each.
    items: BTreeMap<i64, (Option<NodeId>, T)>,
    head_positions: FxHashMap<NodeId, BTreeSet<i64>>,
}

impl<T> Default for QueueOrder<T> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), head_positions: FxHashMap::default() }
    }
}

impl<T> QueueOrder<T> {
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.values().map(|(_, item)| item)
    }

    pub fn iterate_head(&self, head: NodeId) -> impl Iterator<Item = &T> {
        self.head_positions.get(&head).into_iter().flatten().map(|position| &self.items[position].1)
    }

    pub fn push_back(&mut self, head: Option<NodeId>, item: T) {
        let position = self.items.last_key_value().map_or(0, |(last, _)| last + 1);
        self.insert_item(position, head, item);
    }

    /// Removes the first item that satisfies `predicate`.
    pub fn remove_first(&mut self, predicate: impl Fn(&T) -> bool) -> Option<T> {
        let (&position, _) = self.items.iter().find(|(_, (_, item))| predicate(item))?;
        let (head, item) = self.items.remove(&position)?;
        head.and_then(|head| self.head_positions.get_mut(&head)).map(|it| it.remove(&position));
        Some(item)
    }

    /// Moves the items of `head` before all others, in their order.
    pub fn move_to_front(&mut self, head: NodeId) {
        for old_position in self.head_positions.remove(&head).into_iter().flatten().rev() {
            let position = self.items.first_key_value().map_or(0, |(first, _)| first - 1);
            if let Some((head, item)) = self.items.remove(&old_position) {
                self.insert_item(position, head, item);
            }
        }
    }

    fn insert_item(&mut self, position: i64, head: Option<NodeId>, item: T) {
        self.items.insert(position, (head, item));
        head.map(|head| self.head_positions.entry(head).or_default().insert(position));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_is_that_of_a_stable_sort_of_a_list() {
        let (mut order, mut list) = (QueueOrder::default(), Vec::<(NodeId, u32)>::new());
        for step in 0..2000_u32 {
            let hash = step.wrapping_mul(2_654_435_761) >> 16;
            let head = NodeId((hash % 7) as u16);
            match hash / 7 % 4 {
                0 => {
                    order.move_to_front(head);
                    list.sort_by_key(|item| item.0 != head);
                }
                1 => {
                    let index = list.iter().position(|item| !item.1.is_multiple_of(3));
                    let expected = index.map(|index| list.remove(index));
                    assert_eq!(
                        order.remove_first(|item: &(NodeId, u32)| !item.1.is_multiple_of(3)),
                        expected
                    );
                }
                _ => {
                    order.push_back(Some(head), (head, step));
                    list.push((head, step));
                }
            }
            assert!(order.iter().eq(&list));
            assert!(order.iterate_head(head).eq(list.iter().filter(|item| item.0 == head)));
        }
    }
}
