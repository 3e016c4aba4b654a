//! Runs the work that computes for long or blocks beside the event loop.

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::mpsc::{self, Receiver, Sender},
    thread,
};

use anyhow::Context;
use trackmesh_node::Input;

use super::activity::{Activity, ActivityMeter};
use crate::request::RequestSender;

/// Each has one thread, which runs its tasks in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Worker {
    Merge,
    Grouping,
    Codec,
    Disk,
    Spool,
}

type Task = Box<dyn FnOnce() -> Option<Input<'static>> + Send>;
type TaskResult = anyhow::Result<Input<'static>>;

/// A thread starts with its first task, because most radars never have one.
pub struct Workers {
    waker: RequestSender,
    meter: ActivityMeter,
    queues: BTreeMap<Worker, Sender<Task>>,
    result_sender: Sender<TaskResult>,
    results: Receiver<TaskResult>,
}

impl Workers {
    pub fn new(waker: RequestSender, meter: ActivityMeter) -> Self {
        let (result_sender, results) = mpsc::channel();
        Self { waker, meter, queues: Default::default(), result_sender, results }
    }

    /// The event loop wakes if `task` returns an input. `take_input` reports any failure.
    pub fn start_task(
        &mut self,
        worker: Worker,
        task: impl FnOnce() -> Option<Input<'static>> + Send + 'static,
    ) {
        let queue = self.queues.entry(worker).or_insert_with(|| {
            let (waker, results) = (self.waker.clone(), self.result_sender.clone());
            spawn_thread(worker, move |result| {
                // The receiver is gone only if the daemon is stopping.
                let _ = results.send(result);
                waker.wake_event_loop();
            })
        });
        let activity = match worker {
            Worker::Merge | Worker::Grouping | Worker::Codec => Activity::Computing,
            Worker::Disk | Worker::Spool => Activity::Disk,
        };
        let meter = self.meter.clone();
        let _ = queue.send(Box::new(move || meter.measure_task(activity, task)));
    }

    pub fn take_input(&self) -> anyhow::Result<Option<Input<'static>>> {
        self.results.try_recv().ok().transpose()
    }

    /// Blocks until the tasks of `worker` have run.
    pub fn wait_until_idle(&mut self, worker: Worker) {
        let (sender, receiver) = mpsc::channel::<()>();
        self.start_task(worker, move || {
            drop(sender);
            None
        });
        // Returns an error when `sender` is dropped.
        let _ = receiver.recv();
    }
}

fn spawn_thread(
    worker: Worker,
    send_result: impl Fn(TaskResult) + Clone + Send + 'static,
) -> Sender<Task> {
    let (queue, tasks) = mpsc::channel::<Task>();
    let name = format!("{worker:?}").to_lowercase();
    let (span, send_task_result) = (tracing::Span::current(), send_result.clone());
    let builder = thread::Builder::new().name(name.clone());
    let panic_message = format!("the {name} thread panicked");
    let spawned = builder.spawn(move || {
        let _span = span.entered();
        for task in tasks {
            let result = catch_unwind(AssertUnwindSafe(task)).ok().context(panic_message.clone());
            result.transpose().into_iter().for_each(&send_task_result);
        }
    });
    if let Err(error) = spawned.with_context(|| format!("cannot start the {name} thread")) {
        send_result(Err(error));
    }
    queue
}
