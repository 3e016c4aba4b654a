//! Records who reads the archive: the first request of an account, and then a summary each minute.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    Extension,
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use tokio::{
    sync::{OwnedMutexGuard, oneshot},
    time::{Instant, sleep_until, timeout},
};
use trackmesh_types::{AuditEvent, Author, Cycle};

use crate::{
    audit::{SLOW_WRITE_DURATION, record_event, run_write_job},
    backlog::lock_mutex,
    error::ApiError,
    hub::Hub,
    pending_events::{PendingEvent, close_summary_file},
};

const SUMMARY_INTERVAL: Duration = Duration::from_secs(60);
/// The creation of a summary file takes two syncs, and saves them for all further reads.
const SUMMARY_CREATION_TIMEOUT: Duration = Duration::from_secs(3);
/// A live client fetches a picture of up to this age if its own node is late.
const MAX_LIVE_CYCLES: u64 = 2;
const MAX_LISTED_COUNT: usize = 10;
const MAX_REQUEST_LENGTH: usize = 200;

struct Read {
    request: String,
    /// That of a saved picture.
    cycle: Option<Cycle>,
}

#[derive(Clone, Default)]
struct Summary {
    request_count: u64,
    /// The lowest and the highest cycle of the pictures.
    cycles: Option<(Cycle, Cycle)>,
    /// The first request, and the first few that are not for a picture.
    requests: Vec<String>,
}

impl Summary {
    fn add_read(mut self, &Read { ref request, cycle }: &Read) -> Self {
        if self.request_count == 0 || cycle.is_none() && self.requests.len() < MAX_LISTED_COUNT {
            self.requests.push(request.clone());
        }
        self.request_count += 1;
        if let Some(cycle) = cycle {
            let (first, last) = self.cycles.unwrap_or((cycle, cycle));
            self.cycles = Some((first.min(cycle), last.max(cycle)));
        }
        self
    }

    fn to_event(&self) -> AuditEvent {
        AuditEvent::new("archive.read", "archive")
            .with_field("request_count", "", self.request_count)
            .with_parameter("cycles", self.cycles.map(|(first, last)| format!("{first} to {last}")))
            .with_field("requests", "", self.requests.join(" "))
    }
}

#[derive(Default)]
struct AccountReads {
    /// Until this time, reads go into `open_summary`.
    interval_end: Option<Instant>,
    /// With its file, which outlasts the process.
    open_summary: Option<(Summary, PathBuf)>,
    /// Held by a write of the summary also after its timeout, so that it overwrites no later one.
    write_lock: Arc<tokio::sync::Mutex<()>>,
}

type SharedReads = Arc<tokio::sync::Mutex<AccountReads>>;

#[derive(Clone)]
pub struct ArchiveReads {
    hub: Arc<Hub>,
    accounts: Arc<Mutex<HashMap<Author, SharedReads>>>,
}

impl ArchiveReads {
    pub fn new(hub: Arc<Hub>) -> Self {
        Self { hub, accounts: Arc::default() }
    }

    /// Returns once the read is on the disk, or saved by a majority.
    async fn store_read(
        self,
        directory: PathBuf,
        author: Author,
        read: Read,
    ) -> Result<(), ApiError> {
        let shared = lock_mutex(&self.accounts).entry(author.clone()).or_default().clone();
        let mut reads = shared.lock().await;
        let open_interval_end =
            reads.interval_end.filter(|&end| end > Instant::now() || reads.open_summary.is_some());
        if let Some(end) = open_interval_end
            && let Ok(guard) = reads.write_lock.clone().try_lock_owned()
        {
            let (summary, path) = reads.open_summary.clone().unzip();
            let (summary, is_new) = (summary.unwrap_or_default().add_read(&read), path.is_none());
            let event = PendingEvent::new(author.clone(), summary.to_event());
            if let Some(path) = write_summary(self.hub.clone(), guard, event, directory, path).await
            {
                reads.open_summary = Some((summary, path));
                if is_new {
                    tokio::spawn(close_summary(shared.clone(), end));
                }
                return Ok(());
            }
        }
        reads.interval_end = open_interval_end.or(Some(Instant::now() + SUMMARY_INTERVAL));
        drop(reads);
        let result =
            record_event(&self.hub, author, Summary::default().add_read(&read).to_event()).await;
        if result.is_err() && open_interval_end.is_none() {
            let mut reads = shared.lock().await;
            reads.interval_end = reads.interval_end.filter(|_| reads.open_summary.is_some());
        }
        result
    }
}

/// Overwrites `path`, or creates a file in `directory`. Returns `None` if that fails or is slow.
async fn write_summary(
    hub: Arc<Hub>,
    guard: OwnedMutexGuard<()>,
    event: PendingEvent,
    directory: PathBuf,
    path: Option<PathBuf>,
) -> Option<PathBuf> {
    let (sender, receiver) = oneshot::channel();
    let duration = if path.is_some() { SLOW_WRITE_DURATION } else { SUMMARY_CREATION_TIMEOUT };
    let write_file = move || match path {
        Some(path) => event.overwrite_summary_file(&path).map(|()| drop(sender.send(path))),
        // After the timeout, the read has a record of its own.
        None => sender.send(event.create_summary_file(&directory)?).or_else(std::fs::remove_file),
    };
    let task = tokio::spawn(async move {
        let _guard = guard;
        run_write_job(&hub, write_file).await
    });
    timeout(duration, task).await.ok()?.ok()?.ok()?;
    receiver.await.ok()
}

async fn close_summary(shared: SharedReads, time: Instant) {
    sleep_until(time).await;
    let mut reads = shared.lock().await;
    reads.interval_end = Some(Instant::now() + SUMMARY_INTERVAL);
    if let Some((_, path)) = reads.open_summary.take() {
        tokio::task::spawn_blocking(move || close_summary_file(&path));
    }
}

pub async fn record_read(
    State(reads): State<ArchiveReads>,
    Extension(author): Extension<Author>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (uri, hub) = (request.uri().clone(), &reads.hub);
    let response = next.run(request).await;
    let cycle = uri.path().strip_prefix("/v1/pictures/").and_then(|it| it.parse().ok()).map(Cycle);
    let is_live = (cycle.zip(hub.accounts.get_saved().cycle))
        .is_some_and(|(cycle, newest)| newest.cycles_since(cycle) <= MAX_LIVE_CYCLES);
    let is_recorded = response.status().is_success() && !is_live;
    if let Some(directory) = hub.config.audit_directory.clone().filter(|_| is_recorded) {
        let request = uri.to_string().chars().take(MAX_REQUEST_LENGTH).collect();
        // A client that disconnects must not cancel the update of the summary.
        let task = tokio::spawn(reads.store_read(directory, author, Read { request, cycle }));
        task.await.map_err(std::io::Error::other)??;
    }
    Ok(response)
}
