//! Runs the jobs of the root merge beside the event loop.

use std::{
    sync::mpsc::{self, Receiver, Sender},
    thread::{self, JoinHandle},
};

use anyhow::{Context, anyhow, ensure};
use trackmesh_node::Job;

use crate::request::RequestSender;

/// Its thread starts with the first job, because most radars never run a root merge.
pub struct Worker {
    waker: RequestSender,
    thread: Option<anyhow::Result<WorkerThread>>,
    running_count: usize,
}

struct WorkerThread {
    jobs: Sender<Job>,
    finished_jobs: Receiver<Job>,
    handle: JoinHandle<()>,
}

impl Worker {
    pub fn new(waker: RequestSender) -> Self {
        Self { waker, thread: None, running_count: 0 }
    }

    /// The event loop wakes when `job` has run. `take_finished_job` reports any failure.
    pub fn start_job(&mut self, job: Job) {
        self.running_count += 1;
        if let Ok(thread) = self.thread.get_or_insert_with(|| spawn_thread(self.waker.clone())) {
            let _ = thread.jobs.send(job);
        }
    }

    pub fn take_finished_job(&mut self) -> anyhow::Result<Option<Job>> {
        let Some(thread) = self.thread.as_ref().filter(|_| self.running_count > 0) else {
            return Ok(None);
        };
        let thread = thread.as_ref().map_err(|error| anyhow!("{error:#}"))?;
        ensure!(!thread.handle.is_finished(), "the root merge panicked");
        Ok(thread.finished_jobs.try_recv().ok().inspect(|_| self.running_count -= 1))
    }
}

fn spawn_thread(waker: RequestSender) -> anyhow::Result<WorkerThread> {
    let (jobs, pending_jobs) = mpsc::channel::<Job>();
    let (results, finished_jobs) = mpsc::channel();
    let span = tracing::Span::current();
    let run_jobs = move || {
        let _span = span.entered();
        for mut job in pending_jobs {
            job.run();
            // The receiver is gone only if the daemon is stopping.
            let _ = results.send(job);
            waker.wake_event_loop();
        }
    };
    let handle = thread::Builder::new().name("merge".into()).spawn(run_jobs);
    Ok(WorkerThread {
        jobs,
        finished_jobs,
        handle: handle.context("cannot start the merge thread")?,
    })
}
