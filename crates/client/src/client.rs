//! The blocking interface to the live picture.

use std::{
    collections::VecDeque,
    path::PathBuf,
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, Instant},
};

use tokio::sync::oneshot;
use trackmesh_types::{BoundingBox, Changes, MAX_SKIPPED_CYCLES, Picture};

use crate::{ClientError, driver, http::Endpoint};

const MAX_QUEUED_UPDATES: usize = 4;
/// Nodes send a heartbeat every 600 ms. This only frees dead connections; failover is far quicker.
const READ_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Default)]
pub struct ClientConfig {
    /// The nodes, in order of preference. Rotate the list to spread clients over the replicas.
    pub base_urls: Vec<String>,
    pub area: Option<BoundingBox>,
    pub token: Option<String>,
    /// PEM certificates that replace the roots of the system for `https` URLs.
    pub ca_file: Option<PathBuf>,
}

/// One picture. The cycles of successive updates strictly increase.
#[derive(Clone, Debug)]
pub struct Update {
    pub picture: Arc<Picture>,
    /// Every end and origin since the previous update, or a reset.
    pub changes: Changes,
    /// The index in [`ClientConfig::base_urls`] of the node that sent the picture.
    pub endpoint_index: usize,
    pub decoded_at: Instant,
}

/// Follows the live picture on a thread of its own, until it is dropped.
pub struct Client {
    mailbox: Arc<Mailbox>,
    _shutdown: oneshot::Sender<()>,
}

impl Client {
    /// Returns at once. Nodes that are down are retried for as long as the client lives.
    pub fn connect(config: ClientConfig) -> Result<Self, ClientError> {
        let endpoints = Endpoint::build_all(&config, READ_TIMEOUT)?;
        let mailbox = Arc::new(Mailbox::default());
        mailbox.lock_state().errors.resize(endpoints.len(), None);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (shutdown_sender, shutdown_receiver) = oneshot::channel();
        runtime.spawn(driver::follow_pictures(endpoints, config.area, mailbox.clone()));
        let run = move || drop(runtime.block_on(shutdown_receiver));
        thread::Builder::new().name("client".into()).spawn(run)?;
        Ok(Self { mailbox, _shutdown: shutdown_sender })
    }

    /// Waits up to `timeout` for the next update. A caller that falls behind skips pictures.
    pub fn receive_update(&self, timeout: Duration) -> Option<Update> {
        let state = self.mailbox.lock_state();
        let result =
            self.mailbox.arrival.wait_timeout_while(state, timeout, |s| s.updates.is_empty());
        result.unwrap_or_else(PoisonError::into_inner).0.updates.pop_front()
    }

    /// Returns for each node why it is failing now, if it is.
    pub fn get_errors(&self) -> Vec<Option<String>> {
        self.mailbox.lock_state().errors.clone()
    }
}

#[derive(Default)]
pub struct Mailbox {
    state: Mutex<MailboxState>,
    arrival: Condvar,
}

#[derive(Default)]
struct MailboxState {
    updates: VecDeque<Update>,
    /// The number of pictures that the first update stands for, beyond its own.
    merged_count: u64,
    errors: Vec<Option<String>>,
}

impl Mailbox {
    fn lock_state(&self) -> MutexGuard<'_, MailboxState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// If the queue is full, the oldest picture is dropped and its changes move to the next.
    pub fn push_update(&self, update: Update) {
        let mut state = self.lock_state();
        state.updates.push_back(update);
        if state.updates.len() <= MAX_QUEUED_UPDATES {
            state.merged_count = 0;
        } else if let Some(Update { mut changes, .. }) = state.updates.pop_front() {
            state.merged_count += 1;
            changes.reset |= state.merged_count >= MAX_SKIPPED_CYCLES;
            let next = &mut state.updates[0];
            changes.append(&next.changes);
            next.changes = changes;
        }
        drop(state);
        self.arrival.notify_one();
    }

    pub fn set_error(&self, endpoint_index: usize, error: Option<&ClientError>) {
        self.lock_state().errors[endpoint_index] = error.map(ClientError::to_string);
    }
}
