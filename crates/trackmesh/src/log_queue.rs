//! Writes the log of a node on its own thread, because a write to standard error can block.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc::{self, Receiver, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};

const MAX_QUEUED_MESSAGES: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// When dropped, waits up to `FLUSH_TIMEOUT` for the queued messages to be written.
pub struct LogQueue(Arc<QueueWriter>);

/// Takes one whole message in each `write`, and drops it if the queue is full.
pub struct QueueWriter {
    sender: SyncSender<Vec<u8>>,
    unwritten_count: AtomicU64,
    dropped_count: AtomicU64,
}

impl LogQueue {
    pub fn spawn_thread() -> io::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_MESSAGES);
        let writer =
            Arc::new(QueueWriter { sender, unwritten_count: 0.into(), dropped_count: 0.into() });
        let queue = Self(writer.clone());
        thread::Builder::new().name("log".into()).spawn(move || writer.write_messages(receiver))?;
        Ok(queue)
    }

    pub fn get_writer(&self) -> Arc<QueueWriter> {
        self.0.clone()
    }
}

impl Drop for LogQueue {
    fn drop(&mut self) {
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        while self.0.unwritten_count.load(Ordering::SeqCst) > 0 && Instant::now() < deadline {
            thread::sleep(FLUSH_POLL_INTERVAL);
        }
    }
}

impl QueueWriter {
    fn write_messages(&self, receiver: Receiver<Vec<u8>>) {
        for message in receiver {
            // A failure of standard error cannot be reported anywhere.
            let _ = io::stderr().write_all(&message);
            if self.unwritten_count.load(Ordering::SeqCst) == 1
                && let dropped_count @ 1.. = self.dropped_count.swap(0, Ordering::SeqCst)
            {
                tracing::error!(dropped_count, "standard error blocked; log messages were dropped");
            }
            self.unwritten_count.fetch_sub(1, Ordering::SeqCst);
        }
    }
}

impl Write for &QueueWriter {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        self.unwritten_count.fetch_add(1, Ordering::SeqCst);
        if self.sender.try_send(message.to_vec()).is_err() {
            self.dropped_count.fetch_add(1, Ordering::SeqCst);
            self.unwritten_count.fetch_sub(1, Ordering::SeqCst);
        }
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
