//! The pending events of one host, ordered by time and then by insertion.

use std::{cmp::Ordering, collections::BinaryHeap};

use trackmesh_types::Instant;

struct Scheduled<T> {
    key: (Instant, u64),
    event: T,
}

pub(super) struct EventQueue<T> {
    heap: BinaryHeap<Scheduled<T>>,
    next_sequence: u64,
}

impl<T> EventQueue<T> {
    pub fn new() -> Self {
        Self { heap: BinaryHeap::new(), next_sequence: 0 }
    }

    pub fn push(&mut self, time: Instant, event: T) {
        self.heap.push(Scheduled { key: (time, self.next_sequence), event });
        self.next_sequence += 1;
    }

    pub fn get_next_time(&self) -> Instant {
        self.heap.peek().map_or(Instant::NEVER, |scheduled| scheduled.key.0)
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<T> {
        (self.get_next_time() <= now).then(|| self.heap.pop())?.map(|scheduled| scheduled.event)
    }
}

impl<T> Ord for Scheduled<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(&self.key)
    }
}

impl<T> PartialOrd for Scheduled<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Scheduled<T> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl<T> Eq for Scheduled<T> {}
