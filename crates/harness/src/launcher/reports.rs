//! Collects the messages of the children, and judges from them whether the host kept up.

use std::{
    collections::BTreeMap,
    io::{self, BufRead, BufReader, PipeReader},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
};

use trackmesh_types::NodeId;

use crate::child_channel::{ChildMessage, NodeReport};

/// Above this mean wait of a node for a core in one cycle, the host adds noticeably to track age.
const SATURATED_RUN_QUEUE_MS: f64 = 20.0;
const SATURATED_HANDOVER_MS: f64 = 50.0;
/// One wait or handover above this can make tracks stale, although it barely moves the mean.
const SATURATED_MAX_DELAY_MS: f64 = 100.0;

pub struct ReportBoard(Arc<Mutex<Board>>);

#[derive(Default)]
struct Board {
    ready_count: usize,
    reports: BTreeMap<NodeId, NodeReport>,
    run_queue_ms: Statistic,
    handover_ms: Statistic,
}

#[derive(Default)]
struct Statistic {
    count: u64,
    sum: f64,
    max: f64,
}

impl Statistic {
    fn add_sample(&mut self, value: f64) {
        *self = Self { count: self.count + 1, sum: self.sum + value, max: self.max.max(value) };
    }

    fn compute_mean(&self) -> f64 {
        self.sum / self.count.max(1) as f64
    }
}

impl ReportBoard {
    /// Reads `pipe` on a thread, until all its writers have closed it.
    pub fn start(pipe: PipeReader) -> io::Result<Self> {
        let board = Self(Arc::default());
        let shared_board = Self(Arc::clone(&board.0));
        thread::Builder::new().name("reports".into()).spawn(move || {
            let lines = BufReader::new(pipe).lines().map_while(Result::ok);
            for message in lines.filter_map(|line| serde_json::from_str(&line).ok()) {
                shared_board.lock_board().add_message(message);
            }
        })?;
        Ok(board)
    }

    pub fn get_ready_count(&self) -> usize {
        self.lock_board().ready_count
    }

    /// Returns the newest report of each node that has reported in `step` or the step before.
    pub fn take_reports(&self, step: u32) -> Vec<NodeReport> {
        let mut board = self.lock_board();
        board.reports.retain(|_, report| report.step + 1 >= step);
        board.reports.values().copied().collect()
    }

    pub fn describe_host_load(&self) -> String {
        let board = self.lock_board();
        let (wait_ms, max_wait_ms) = (board.run_queue_ms.compute_mean(), board.run_queue_ms.max);
        let (handover_ms, worst_ms) = (board.handover_ms.compute_mean(), board.handover_ms.max);
        let is_saturated = wait_ms > SATURATED_RUN_QUEUE_MS
            || handover_ms > SATURATED_HANDOVER_MS
            || max_wait_ms.max(worst_ms) > SATURATED_MAX_DELAY_MS;
        let verdict = if is_saturated {
            "The host was SATURATED, which inflates the track ages"
        } else {
            "The host was not saturated"
        };
        format!(
            "{verdict}: a node waited {wait_ms:.1} ms a cycle for a core (worst {max_wait_ms:.1} ms), \
             and the last track list left {handover_ms:.1} ms after the boundary \
             (worst {worst_ms:.1} ms)."
        )
    }

    fn lock_board(&self) -> MutexGuard<'_, Board> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Board {
    fn add_message(&mut self, message: ChildMessage) {
        match message {
            ChildMessage::Ready => self.ready_count += 1,
            ChildMessage::Node(report) => {
                self.run_queue_ms.add_sample(report.run_queue_ms.into());
                self.reports.insert(report.id, report);
            }
            ChildMessage::Handover { delay_ms } => self.handover_ms.add_sample(delay_ms),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_long_delay_among_many_short_ones_counts_as_saturation() {
        for (wait_ms, handover_ms, expected) in
            [(90.0, 90.0, false), (400.0, 1.0, true), (1.0, 400.0, true)]
        {
            let mut board = Board::default();
            for _ in 0..1000 {
                board.run_queue_ms.add_sample(1.0);
                board.handover_ms.add_sample(1.0);
            }
            board.run_queue_ms.add_sample(wait_ms);
            board.handover_ms.add_sample(handover_ms);
            let text = ReportBoard(Arc::new(Mutex::new(board))).describe_host_load();
            assert_eq!(text.contains("SATURATED"), expected, "{text}");
        }
    }
}
