//! Runs the work that computes for long or blocks beside the event loop.

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread,
    time::Duration,
};

use anyhow::Context;
use trackmesh_node::{Input, PanicGuard};

use super::activity::{Activity, ActivityMeter};
use crate::request::RequestSender;

/// Each has one thread, which runs its tasks in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Worker {
    Merge,
    Grouping,
    Evaluation,
    Codec,
    Disk,
    Spool,
    Settings,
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
    panic_count: Arc<AtomicU64>,
}

impl Workers {
    pub fn new(waker: RequestSender, meter: ActivityMeter) -> Self {
        let (result_sender, results) = mpsc::channel();
        Self {
            waker,
            meter,
            queues: Default::default(),
            result_sender,
            results,
            panic_count: Arc::default(),
        }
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
            Worker::Merge | Worker::Grouping | Worker::Evaluation | Worker::Codec => {
                Activity::Computing
            }
            Worker::Disk | Worker::Spool | Worker::Settings => Activity::Disk,
        };
        let meter = self.meter.clone();
        let _ = queue.send(Box::new(move || meter.measure_task(activity, task)));
    }

    /// Like `start_task`, for work that every replica repeats on the same saved picture, so that one
    /// panic would end them all. The process outlives a panic inside the guard that `task` gets.
    pub fn start_guarded_task(
        &mut self,
        worker: Worker,
        task: impl FnOnce(PanicGuard) -> Option<Input<'static>> + Send + 'static,
    ) {
        let panic_count = self.panic_count.clone();
        self.start_task(worker, move || {
            task(&|step| {
                let has_panicked = catch_unwind(AssertUnwindSafe(step)).is_err();
                if has_panicked {
                    tracing::error!(?worker, "discarding the work that has panicked");
                    panic_count.fetch_add(1, Ordering::Relaxed);
                }
                !has_panicked
            })
        });
    }

    /// Returns the number of panics that `start_guarded_task` has caught.
    pub fn get_panic_count(&self) -> u64 {
        self.panic_count.load(Ordering::Relaxed)
    }

    pub fn take_input(&self) -> anyhow::Result<Option<Input<'static>>> {
        self.results.try_recv().ok().transpose()
    }

    /// Blocks until the tasks of `worker` have run, or for `timeout`.
    pub fn wait_until_idle(&mut self, worker: Worker, timeout: Duration) {
        let (sender, receiver) = mpsc::channel::<()>();
        self.start_task(worker, move || {
            drop(sender);
            None
        });
        if receiver.recv_timeout(timeout) == Err(RecvTimeoutError::Timeout) {
            tracing::warn!(?worker, ?timeout, "abandoning the tasks that have not finished");
        }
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
        if worker == Worker::Codec
            && let Err(error) = join_own_pool()
        {
            return send_task_result(Err(error));
        }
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

/// Makes this thread the first of a pool of the global one's size. There, a picture would wait
/// until every parallel step of the root merge that began before it has run out of work.
fn join_own_pool() -> anyhow::Result<()> {
    let builder = rayon::ThreadPoolBuilder::new().num_threads(rayon::current_num_threads());
    let pool = builder.thread_name(|_| "codec".into()).use_current_thread().build();
    // The threads serve until the process ends.
    pool.map(std::mem::forget).context("cannot start the pool of the codec thread")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::request::RequestQueue;

    fn create_workers() -> Workers {
        Workers::new(RequestQueue::new().unwrap().create_sender(), ActivityMeter::default())
    }

    #[test]
    fn only_a_panic_outside_a_guard_ends_the_daemon() {
        let mut workers = create_workers();
        workers.start_guarded_task(Worker::Merge, |guard| {
            let results = [guard(&mut || panic!("a defect")), guard(&mut || ())];
            (results == [false, true]).then_some(Input::Timeout)
        });
        workers.start_task(Worker::Merge, || panic!("a defect"));
        workers.wait_until_idle(Worker::Merge, Duration::from_secs(600));
        assert!(matches!(workers.take_input(), Ok(Some(Input::Timeout))));
        assert!(workers.take_input().is_err());
        assert_eq!(workers.get_panic_count(), 1);
    }

    #[test]
    fn a_parallel_codec_task_finishes_while_the_global_pool_is_occupied() {
        let (mut workers, lock) = (create_workers(), Arc::new(std::sync::RwLock::new(())));
        let (guard, (sender, receiver)) = (lock.write().unwrap(), mpsc::channel());
        let waiting_lock = lock.clone();
        rayon::spawn_broadcast(move |_| {
            sender.send(()).unwrap();
            drop(waiting_lock.read());
        });
        receiver.iter().take(rayon::current_num_threads()).count();
        workers.start_task(Worker::Codec, || rayon::join(|| Some(Input::Timeout), || ()).0);
        workers.wait_until_idle(Worker::Codec, Duration::from_secs(60));
        assert!(matches!(workers.take_input(), Ok(Some(Input::Timeout))));
        drop(guard);
    }

    #[test]
    fn a_stalled_task_does_not_block_the_exit() {
        let (mut workers, (sender, receiver)) = (create_workers(), mpsc::channel::<()>());
        workers.start_task(Worker::Disk, move || receiver.recv().ok().map(|()| Input::Timeout));
        workers.wait_until_idle(Worker::Disk, Duration::from_millis(10));
        assert!(matches!(workers.take_input(), Ok(None)));
        drop(sender);
    }
}
