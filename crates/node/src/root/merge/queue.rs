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
    dropped_count: u64,
}

impl TaskQueue {
    pub fn push_task(&mut self, now: Instant, task: Task) {
        let queue = &mut self.queues[usize::from(!matches!(task, Task::Sync { .. }))];
        while queue.pop_front_if(|(expiry, _)| *expiry <= now).is_some() {
            self.dropped_count += 1;
        }
        queue.push_back((now + MAX_WAIT, task));
    }

    /// Returns the next tasks, the most urgent first.
    pub fn take_batch(&mut self, is_holding_requests: bool) -> Vec<Task> {
        let queues = &mut self.queues[usize::from(is_holding_requests)..];
        let pop_task = || Some(queues.iter_mut().find_map(VecDeque::pop_front)?.1);
        std::iter::from_fn(pop_task).take(MAX_BATCH_LENGTH).collect()
    }

    pub fn get_dropped_count(&self) -> u64 {
        self.dropped_count
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_fusion::LabelTable;
    use trackmesh_types::{Cycle, NodeId, Scope};

    use super::*;
    use crate::root::merge::Requester;

    fn create_sync_task() -> Task {
        let request = LabelTable::default().create_request(Cycle(1), 1, None, Scope::Global);
        Task::Sync { requester: Requester { radar: NodeId(2), entry: NodeId(1) }, request }
    }

    #[test]
    fn requests_leave_first_unless_they_are_held() {
        let mut queue = TaskQueue::default();
        for task in [Task::Close(Cycle(1)), create_sync_task()] {
            queue.push_task(Instant(0), task);
        }
        assert!(matches!(queue.take_batch(true)[..], [Task::Close(_)]));
        queue.push_task(Instant(0), Task::Close(Cycle(1)));
        assert!(matches!(queue.take_batch(false)[..], [Task::Sync { .. }, Task::Close(_)]));
    }

    #[test]
    fn expired_tasks_are_dropped_and_counted() {
        let mut queue = TaskQueue::default();
        queue.push_task(Instant(0), Task::Close(Cycle(1)));
        queue.push_task(Instant(0) + MAX_WAIT, Task::Close(Cycle(1)));
        assert_eq!((queue.take_batch(false).len(), queue.get_dropped_count()), (1, 1));
    }
}
