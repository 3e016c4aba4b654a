//! The tasks that wait while a job of the root merge runs.

use std::{collections::VecDeque, time::Duration};

use trackmesh_types::Instant;

use super::job::Task;

/// A task that has waited this long is dropped, so an overloaded merge works on recent cycles.
/// With the rate of the links, this also bounds the memory.
const MAX_WAIT: Duration = Duration::from_millis(900);
/// Replies leave when their job ends, and a cycle closes only between two jobs.
const MAX_BATCH_LENGTH: usize = 32;

#[derive(Default)]
pub struct TaskQueue {
    /// Each task with its expiry. Reports are in the second queue and wait for the first, because
    /// the labels in the replies make later reports far cheaper to fuse.
    queues: [VecDeque<(Instant, Task)>; 2],
}

impl TaskQueue {
    pub fn push_task(&mut self, now: Instant, task: Task) {
        let queue = &mut self.queues[usize::from(!matches!(task, Task::Sync { .. }))];
        while queue.pop_front_if(|(expiry, _)| *expiry <= now).is_some() {}
        queue.push_back((now + MAX_WAIT, task));
    }

    /// Returns the next tasks, the most urgent first.
    pub fn take_batch(&mut self, is_holding_requests: bool) -> Vec<Task> {
        let queues = &mut self.queues[usize::from(is_holding_requests)..];
        let pop_task = || Some(queues.iter_mut().find_map(VecDeque::pop_front)?.1);
        std::iter::from_fn(pop_task).take(MAX_BATCH_LENGTH).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }
}
