//! The tasks that wait while a job of the root merge runs.
//!
//! An overloaded merge sheds only what a newer message replaces: a report keeps the new sources that
//! its head's next one does not repeat. Each head keeps its position in the
//! queue meanwhile, so all regions are equally late.

use std::{collections::VecDeque, time::Duration};

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_fusion::has_new_sources;
use trackmesh_types::{Boot, ClusterReport, ClusterTrack, Cycle, Instant, Member, NodeId};
use trackmesh_wire::ClusterMessage;

use super::{job::Task, queue_order::QueueOrder};

/// Any task that has waited this long is dropped. With the rate of the links, this bounds the memory.
const MAX_WAIT: Duration = Duration::from_secs(4);
/// A request that has waited this long is dropped if its radar has made a newer one.
const MAX_REQUEST_WAIT: Duration = Duration::from_millis(900);
/// A report that waits longer can miss the next picture too.
const MAX_PROMPT_WAIT: Duration = Duration::from_millis(900);
/// Replies leave when their job ends, and a cycle closes only between two jobs. But each job waits
/// for the event loop, which under load takes as long as a batch of this size.
const MAX_BATCH_ROW_COUNT: usize = 32_000;
/// A task counts as at least this many rows.
const MIN_TASK_ROW_COUNT: usize = 100;

type SourceName = (NodeId, Boot, u16);

struct Entry {
    arrival_time: Instant,
    /// The head of a report, and the cycle of its rows.
    origin: Option<(NodeId, Cycle)>,
    task: Task,
}

impl Entry {
    fn new_report(
        now: Instant,
        head: NodeId,
        message: ClusterMessage,
        arrival_cycle: Cycle,
    ) -> Self {
        let origin = Some((head, message.report.cycle));
        Self {
            arrival_time: now,
            origin,
            task: Task::Reports { messages: vec![message], arrival_cycle },
        }
    }
}

#[derive(Default)]
pub struct TaskQueue {
    /// The other tasks wait for these, because labels make later reports far cheaper to fuse.
    requests: VecDeque<Entry>,
    /// The arrival time of each radar's newest request.
    request_times: FxHashMap<NodeId, Instant>,
    others: QueueOrder<Entry>,
    /// The deferred rows that wait for the close of their cycle.
    held: Vec<Entry>,
    dropped_count: u64,
    /// The origin of the reports that have last replaced one, and their sources with a number.
    repeated_sources: (Option<(NodeId, Cycle)>, FxHashSet<SourceName>),
}

impl TaskQueue {
    pub fn push_task(&mut self, now: Instant, task: Task) {
        self.drop_expired_tasks(now);
        let Task::Sync { requester, .. } = task else {
            return self.others.push_back(None, Entry { arrival_time: now, origin: None, task });
        };
        self.request_times.insert(requester.radar, now);
        self.requests.push_back(Entry { arrival_time: now, origin: None, task });
    }

    pub fn push_report(
        &mut self,
        now: Instant,
        head: NodeId,
        message: ClusterMessage,
        arrival_cycle: Cycle,
    ) {
        self.drop_expired_tasks(now);
        self.others.push_back(Some(head), Entry::new_report(now, head, message, arrival_cycle));
    }

    /// Like `push_report`, but the rows of `message` wait for `release_reports`.
    pub fn hold_report(
        &mut self,
        now: Instant,
        head: NodeId,
        mut message: ClusterMessage,
        arrival_cycle: Cycle,
    ) {
        let report =
            ClusterReport { tracks: std::mem::take(&mut message.report.tracks), ..message.report };
        self.held.push(Entry::new_report(now, head, report.into(), arrival_cycle));
        if !message.absences.is_empty() {
            self.push_report(now, head, message, arrival_cycle);
        }
    }

    /// Queues the held rows of the cycles before `open_cycle`.
    pub fn release_reports(&mut self, open_cycle: Cycle) {
        let is_closed =
            |entry: &mut Entry| entry.origin.is_some_and(|origin| origin.1 < open_cycle);
        for entry in self.held.extract_if(.., is_closed) {
            self.others.push_back(entry.origin.map(|(head, _)| head), entry);
        }
    }

    /// Returns the next tasks that have arrived by `latest_time`, the most urgent first. Successive
    /// reports of one cycle share a task.
    pub fn take_batch(&mut self, is_holding_requests: bool, latest_time: Instant) -> Vec<Task> {
        let (mut tasks, mut row_count) = (Vec::new(), 0);
        while row_count < MAX_BATCH_ROW_COUNT {
            let request = if is_holding_requests { None } else { self.pop_request(latest_time) };
            let Some(task) = request.or_else(|| self.pop_other_task(latest_time)) else { break };
            row_count += count_rows(&task).max(MIN_TASK_ROW_COUNT);
            append_task(&mut tasks, task);
        }
        tasks
    }

    /// Returns all requests, except those that a newer one replaces.
    pub fn take_requests(&mut self) -> Vec<Task> {
        std::iter::from_fn(|| self.pop_request(Instant::NEVER)).collect()
    }

    /// Returns all tasks other than requests that have arrived by `latest_time`.
    pub fn take_reports(&mut self, latest_time: Instant) -> Vec<Task> {
        let take_batch = || Some(self.take_batch(true, latest_time)).filter(|it| !it.is_empty());
        std::iter::from_fn(take_batch).flatten().collect()
    }

    /// Returns whether a report has waited for over `MAX_PROMPT_WAIT`.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.others.iter().next().is_some_and(|entry| entry.arrival_time + MAX_PROMPT_WAIT < now)
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Returns whether a report waits that has arrived in `cycle`.
    pub fn has_report(&self, cycle: Cycle) -> bool {
        self.others.iter().any(|entry| entry.task.get_arrival_cycle() == Some(cycle))
    }

    /// Returns the number of tasks that have been dropped, or have lost their labelled rows.
    pub fn get_dropped_count(&self) -> u64 {
        self.dropped_count
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.others.iter().next().is_none()
    }

    fn drop_expired_tasks(&mut self, now: Instant) {
        let is_expired = |entry: &Entry| entry.arrival_time + MAX_WAIT <= now;
        self.held.drain(..self.held.partition_point(is_expired));
        while self.requests.pop_front_if(|entry| is_expired(entry)).is_some() {
            self.dropped_count += 1;
        }
        while self.others.iter().next().is_some_and(is_expired) {
            self.others.remove_first(is_expired);
            self.dropped_count += 1;
        }
    }

    fn pop_request(&mut self, latest_time: Instant) -> Option<Task> {
        let has_arrived = |entry: &mut Entry| entry.arrival_time <= latest_time;
        while let Some(Entry { arrival_time, task, .. }) = self.requests.pop_front_if(has_arrived) {
            let is_replaced = matches!(&task, Task::Sync { requester, .. }
                if arrival_time + MAX_REQUEST_WAIT <= self.request_times[&requester.radar]);
            if !is_replaced {
                return Some(task);
            }
            self.dropped_count += 1;
        }
        None
    }

    fn pop_other_task(&mut self, latest_time: Instant) -> Option<Task> {
        let has_arrived = |entry: &Entry| entry.arrival_time <= latest_time;
        let Entry { origin, mut task, .. } = self.others.remove_first(has_arrived)?;
        if let (Some((head, cycle)), Task::Reports { messages, .. }) = (origin, &mut task) {
            let iterate_newer = || {
                let is_newer = |it: &&Entry| has_arrived(it) && it.origin > Some((head, cycle));
                self.others.iterate_head(head).filter(is_newer)
            };
            let Some(next_origin) = iterate_newer().map(|it| it.origin).min() else {
                return Some(task);
            };
            if self.repeated_sources.0 != next_origin {
                let successors = iterate_newer().filter(|it| it.origin == next_origin);
                let rows = successors.flat_map(|it| iterate_rows(&it.task));
                self.repeated_sources = (next_origin, rows.flat_map(iterate_sources).collect());
            }
            let is_replaced = |source| self.repeated_sources.1.contains(&source);
            for message in messages {
                message
                    .report
                    .tracks
                    .retain(|row| has_new_sources(row) && !iterate_sources(row).all(is_replaced));
            }
            self.dropped_count += 1;
            self.others.move_to_front(head);
        }
        Some(task)
    }
}

fn iterate_rows(task: &Task) -> impl Iterator<Item = &ClusterTrack> {
    let messages = if let Task::Reports { messages, .. } = task { &messages[..] } else { &[] };
    messages.iter().flat_map(|message| &message.report.tracks)
}

/// Yields the members of `row` that have a number.
fn iterate_sources(row: &ClusterTrack) -> impl Iterator<Item = SourceName> {
    let get_name =
        |member: &Member| Some((member.reporter.radar, member.reporter.boot, member.number?));
    row.members.iter().filter_map(get_name)
}

fn count_rows(task: &Task) -> usize {
    let Task::Reports { messages, .. } = task else { return 0 };
    messages.iter().map(|message| message.report.tracks.len()).sum()
}

fn append_task(tasks: &mut Vec<Task>, task: Task) {
    match (tasks.last_mut(), task) {
        (
            Some(Task::Reports { messages: batch, arrival_cycle: batch_cycle }),
            Task::Reports { messages, arrival_cycle },
        ) if *batch_cycle == arrival_cycle && batch[0].report.cycle == messages[0].report.cycle => {
            batch.extend(messages)
        }
        (_, task) => tasks.push(task),
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_fusion::LabelTable;
    use trackmesh_types::*;

    use super::*;
    use crate::root::merge::Requester;

    fn create_sync_task(radar: u16) -> Task {
        let request = LabelTable::default().create_request(Cycle(1), 1, None, Scope::Global);
        let requester = Requester { radar: NodeId(radar), entry: NodeId(1) };
        Task::Sync { requester, request: Box::new(request) }
    }

    /// Queues a report with a row of the label `head` and a row of a new source.
    fn push_report(queue: &mut TaskQueue, head: u16, cycle: u64) {
        let message = create_message(head, cycle);
        queue.push_report(Instant(cycle * 1_000_000), NodeId(head), message, Cycle(cycle));
    }

    fn create_message(head: u16, cycle: u64) -> ClusterMessage {
        let reporter = Reporter { radar: NodeId(9), boot: 1, label_version: Cycle(0) };
        let member = Member {
            reporter,
            number: Some(100 * head + cycle as u16),
            ages: SourceAges::default(),
        };
        let rows = [(Some(TrackId(head.into())), Vec::new()), (None, vec![member])];
        let estimate = Estimate::default();
        let tracks = rows.map(|(label, members)| ClusterTrack { label, estimate, members }).into();
        ClusterReport { cycle: Cycle(cycle), origin: FixedPoint::default(), tracks }.into()
    }

    /// Returns the head, the cycle and the row count of each report, by task.
    fn take_reports(queue: &mut TaskQueue) -> Vec<Vec<(u16, u64, usize)>> {
        let describe_message = |ClusterMessage { report, .. }: &ClusterMessage| {
            let head = report.tracks.last().unwrap().members[0].number.unwrap() / 100;
            (head, report.cycle.0, report.tracks.len())
        };
        let describe_task = |task| match task {
            Task::Reports { messages, .. } => messages.iter().map(describe_message).collect(),
            _ => panic!("expected only reports"),
        };
        queue.take_batch(false, Instant::NEVER).into_iter().map(describe_task).collect()
    }

    #[test]
    fn requests_leave_first_unless_they_are_held() {
        let mut queue = TaskQueue::default();
        for task in [Task::Close(Cycle(1)), create_sync_task(2)] {
            queue.push_task(Instant(0), task);
        }
        assert!(matches!(queue.take_batch(true, Instant::NEVER)[..], [Task::Close(_)]));
        queue.push_task(Instant(0), Task::Close(Cycle(1)));
        assert!(matches!(
            queue.take_batch(false, Instant::NEVER)[..],
            [Task::Sync { .. }, Task::Close(_)]
        ));
    }

    #[test]
    fn expired_tasks_are_dropped_and_counted() {
        let mut queue = TaskQueue::default();
        queue.push_task(Instant(0), Task::Close(Cycle(1)));
        queue.push_task(Instant(0) + MAX_WAIT, Task::Close(Cycle(1)));
        assert_eq!(
            (queue.take_batch(false, Instant::NEVER).len(), queue.get_dropped_count()),
            (1, 1)
        );
    }

    #[test]
    fn an_old_request_is_dropped_only_for_a_newer_one_of_its_radar() {
        let mut queue = TaskQueue::default();
        for (time_ms, radar) in [(0, 2), (0, 3), (1000, 2)] {
            queue.push_task(Instant(1000 * time_ms), create_sync_task(radar));
        }
        let radars = queue.take_batch(false, Instant::NEVER).into_iter().map(|task| match task {
            Task::Sync { requester, .. } => requester.radar.0,
            _ => panic!("expected only requests"),
        });
        assert_eq!(radars.collect::<Vec<_>>(), [3, 2]);
    }

    #[test]
    fn a_replaced_report_keeps_its_new_sources_and_passes_on_its_position() {
        let mut queue = TaskQueue::default();
        for (head, cycle) in [(5, 1), (6, 1), (4, 3), (5, 3)] {
            push_report(&mut queue, head, cycle);
        }
        let expected = [[(5, 1, 1)], [(5, 3, 2)], [(6, 1, 2)], [(4, 3, 2)]];
        assert_eq!(take_reports(&mut queue), expected);
    }

    #[test]
    fn a_replaced_report_loses_only_the_rows_whose_sources_are_all_repeated() {
        let (mut queue, mut earlier, mut later) =
            (TaskQueue::default(), create_message(5, 1), create_message(5, 2));
        let [repeated, ended] = [create_message(5, 7), create_message(5, 8)]
            .map(|mut message| message.report.tracks.remove(1));
        let members = [repeated.members.clone(), ended.members].concat();
        earlier
            .report
            .tracks
            .extend([repeated.clone(), ClusterTrack { members, ..repeated.clone() }]);
        later.report.tracks.push(repeated);
        for (cycle, message) in [(1, earlier), (2, later)] {
            queue.push_report(Instant(cycle), NodeId(5), message, Cycle(cycle));
        }
        assert_eq!(take_reports(&mut queue), [[(5, 1, 2)], [(5, 2, 3)]]);
    }

    #[test]
    fn a_report_after_the_latest_time_waits_and_replaces_none() {
        let mut queue = TaskQueue::default();
        [1, 2].into_iter().for_each(|cycle| push_report(&mut queue, 5, cycle));
        let tasks = queue.take_batch(false, Instant(1_900_000));
        assert!(
            matches!(&tasks[..], [Task::Reports { messages, .. }] if messages[0].report.tracks.len() == 2)
        );
        assert_eq!(take_reports(&mut queue), [[(5, 2, 2)]]);
    }

    #[test]
    fn held_rows_wait_for_the_close_of_their_cycle_and_their_absences_do_not() {
        let (mut queue, mut message) = (TaskQueue::default(), create_message(4, 1));
        message.absences.push(Absence::Coasting(TrackId(7)));
        queue.hold_report(Instant(0), NodeId(4), message, Cycle(1));
        queue.release_reports(Cycle(1));
        let tasks = queue.take_batch(false, Instant::NEVER);
        let [Task::Reports { messages, .. }] = &tasks[..] else { panic!("expected one task") };
        let counts = messages.iter().map(|it| (it.report.tracks.len(), it.absences.len()));
        assert_eq!(Vec::from_iter(counts), [(0, 1)]);
        queue.release_reports(Cycle(2));
        assert_eq!(take_reports(&mut queue), [[(4, 1, 2)]]);
    }

    #[test]
    fn successive_reports_of_one_cycle_share_a_task() {
        let mut queue = TaskQueue::default();
        [4, 5].into_iter().for_each(|head| push_report(&mut queue, head, 1));
        assert_eq!(take_reports(&mut queue), [[(4, 1, 2), (5, 1, 2)]]);
    }
}
