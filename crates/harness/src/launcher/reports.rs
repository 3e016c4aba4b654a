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
        let wait_ms = board.run_queue_ms.compute_mean();
        let (handover_ms, worst_ms) = (board.handover_ms.compute_mean(), board.handover_ms.max);
        let verdict = if wait_ms > SATURATED_RUN_QUEUE_MS || handover_ms > SATURATED_HANDOVER_MS {
            "The host was SATURATED, which inflates the track ages"
        } else {
            "The host was not saturated"
        };
        format!(
            "{verdict}: a node waited {wait_ms:.1} ms a cycle for a core, and the last track list \
             left {handover_ms:.1} ms after the boundary (worst {worst_ms:.1} ms)."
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
