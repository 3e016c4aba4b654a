//! The state that the node and all requests share.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use tokio::{
    sync::{Notify, Semaphore, oneshot, watch},
    time::{Instant, timeout},
};
use trackmesh_types::{
    Area, Cursor, Cycle, MAX_SKIPPED_CYCLES, NewestByArea, NodeStatus, PictureId, Scope,
    covers_area, unite_areas,
};

use crate::{
    ApiConfig, History, NodeRequest, StatusReply,
    accounts::Accounts,
    backlog::{Backlog, lock_mutex},
    encodings::TiledPicture,
    error::ApiError,
    job::run_job,
    lease_state::UserLease,
    outbox_store::Outbox,
    passwords::Passwords,
    position::ServedNumbers,
    snapshot::Snapshot,
};

/// Half of `MAX_BLOCKING_THREADS`, so that a stalled disk leaves threads for other jobs.
const MAX_CONCURRENT_EVENT_WRITES: usize = 8;

/// The number of global pictures that can be the base for a client that comes from another node.
const RECENT_PICTURE_COUNT: usize = 3;
const SUBSCRIBE_INTERVAL: Duration = Duration::from_millis(700);
/// The node gets this many areas in each `SUBSCRIBE_INTERVAL`, and then the box around all of them.
const MAX_SEPARATE_AREA_COUNT: usize = 4;
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const READ_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// Archive reads get this many threads, so that they cannot delay the streams.
const MAX_SLOW_JOBS: usize = 4;
const SLOW_JOB_QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_BACKLOG_LIMIT_BYTES: usize = 256 << 20;
/// Holds about three cycles in all formats.
const BACKLOG_LIMIT_BYTES_PER_TRACK: usize = 3000;

#[derive(Clone, Copy, PartialEq)]
pub enum Priority {
    /// Heartbeats and the whole picture in binary, which need no encoding for each client.
    High,
    /// An area in binary, which is a small answer.
    Medium,
    Low,
}

type ReadAnswer = watch::Sender<Option<Arc<Snapshot>>>;

pub struct Hub {
    pub config: ApiConfig,
    pub accounts: Accounts,
    pub passwords: Passwords,
    pub user_lease: UserLease,
    /// Wakes the task that submits the pending audit events.
    pub event_written: Notify,
    /// Limits the threads that a stalled disk blocks with the writes of audit events.
    pub event_write_permits: Arc<Semaphore>,
    pub history: Option<Arc<dyn History>>,
    pub outbox: Option<Arc<Outbox>>,
    pub served_numbers: Mutex<ServedNumbers>,
    /// Held while changes are read from the archive for the node.
    pub restore_mutex: tokio::sync::Mutex<()>,
    request_sender: Box<dyn Fn(NodeRequest) + Send + Sync>,
    newest: Mutex<NewestByArea<Arc<Snapshot>>>,
    /// Indexed by [`Priority`].
    wake_ups: [watch::Sender<()>; 3],
    recent_pictures: Mutex<VecDeque<Arc<TiledPicture>>>,
    next_request_id: AtomicU64,
    pending_reads: Mutex<BTreeMap<u64, (Area, ReadAnswer)>>,
    subscriptions: Mutex<Subscriptions>,
    slow_job_permits: Arc<Semaphore>,
    pub backlog: Arc<Backlog<Arc<TiledPicture>>>,
}

#[derive(Default)]
struct Subscriptions {
    /// The area of each client, and the cycle since which it needs the changes.
    clients: BTreeMap<u64, (Area, Option<Cycle>)>,
    /// The requests of the last `SUBSCRIBE_INTERVAL`.
    recent_requests: Vec<(Instant, Area, Option<Cycle>)>,
}

impl Hub {
    pub fn new(
        config: ApiConfig,
        history: Option<Arc<dyn History>>,
        request_sender: Box<dyn Fn(NodeRequest) + Send + Sync>,
    ) -> Self {
        Self {
            outbox: config.outbox_file.clone().map(|path| Arc::new(Outbox::open(path))),
            accounts: Accounts::default(),
            user_lease: UserLease::new(),
            event_written: Notify::new(),
            event_write_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_EVENT_WRITES)),
            passwords: Passwords::new(&config),
            config,
            history,
            served_numbers: Mutex::default(),
            restore_mutex: Default::default(),
            request_sender,
            newest: Mutex::default(),
            wake_ups: Default::default(),
            recent_pictures: Mutex::default(),
            next_request_id: AtomicU64::new(1),
            pending_reads: Mutex::default(),
            subscriptions: Mutex::default(),
            slow_job_permits: Arc::new(Semaphore::new(MAX_SLOW_JOBS)),
            backlog: Backlog::new(),
        }
    }

    pub fn publish_snapshot(&self, snapshot: Snapshot) {
        let (picture, area) = (&snapshot.picture, snapshot.area);
        self.accounts.advance_cycle(picture.cycle);
        let mut recent = lock_mutex(&self.recent_pictures);
        if picture.scope == Scope::Global && area.is_none() && self.history.is_some() {
            recent.retain(|tiled| tiled.picture.epoch == picture.epoch);
            recent.push_front(snapshot.encodings.tiled.clone());
        }
        let evicted = (recent.len() > RECENT_PICTURE_COUNT).then(|| recent.pop_back());
        drop(recent);
        let picture = picture.clone();
        let replaced = lock_mutex(&self.newest).insert_value(&picture, area, Arc::new(snapshot));
        self.wake_ups[Priority::High as usize].send_replace(());
        // Freeing a large picture takes a millisecond, so the clients are woken first.
        drop((evicted, replaced));
    }

    /// Wakes the clients of lower priority for each picture. The node would take too long to wake
    /// thousands of tasks itself.
    pub async fn forward_wake_ups(self: Arc<Self>, mut pictures: watch::Receiver<()>) {
        while pictures.changed().await.is_ok() {
            for priority in [Priority::Medium, Priority::Low] {
                // The clients that are awake run first.
                tokio::task::yield_now().await;
                self.wake_ups[priority as usize].send_replace(());
            }
            self.evict_holdings();
        }
    }

    pub fn send_request(&self, request: NodeRequest) {
        (self.request_sender)(request);
    }

    pub fn confirm_read(&self, request_id: u64) {
        if let Some((area, answer)) = lock_mutex(&self.pending_reads).get(&request_id) {
            answer.send_replace(self.find_newest(*area));
        }
    }

    /// Returns the newest picture of any area.
    pub fn get_newest(&self) -> Option<Arc<Snapshot>> {
        lock_mutex(&self.newest).get_newest().cloned()
    }

    /// Returns the newest picture that holds all of `area`.
    pub fn find_newest(&self, area: Area) -> Option<Arc<Snapshot>> {
        lock_mutex(&self.newest).find_value(area).cloned()
    }

    /// The receiver is marked as changed after each new picture.
    pub fn watch_pictures(&self, priority: Priority) -> watch::Receiver<()> {
        self.wake_ups[priority as usize].subscribe()
    }

    /// Returns the newest picture of each area.
    pub fn list_newest(&self) -> Vec<Arc<Snapshot>> {
        lock_mutex(&self.newest).iterate_values().cloned().collect()
    }

    pub fn find_recent_picture(&self, cycle: Cycle) -> Option<Arc<TiledPicture>> {
        self.history.as_ref()?;
        let recent = lock_mutex(&self.recent_pictures);
        recent.iter().find(|tiled| tiled.picture.cycle == cycle).cloned()
    }

    /// Call it for each live picture that a client gets, with the cursor after it.
    pub fn record_answer(&self, id: PictureId, cursor: Cursor) {
        if id.is_renumbered() {
            lock_mutex(&self.served_numbers).record_answer(cursor);
        }
    }

    pub fn count_subscriptions(&self) -> usize {
        lock_mutex(&self.subscriptions).clients.len()
    }

    pub async fn fetch_status(&self) -> Result<NodeStatus, ApiError> {
        let (sender, receiver) = oneshot::channel();
        self.send_request(NodeRequest::Status(StatusReply(sender)));
        let status = timeout(STATUS_TIMEOUT, receiver).await.ok().and_then(Result::ok);
        status.ok_or_else(|| ApiError::from_unavailable("the node did not report its status"))
    }

    /// Returns a picture of `area` that the node has confirmed as the newest.
    pub async fn read_newest(&self, area: Area) -> Result<Arc<Snapshot>, ApiError> {
        timeout(READ_TIMEOUT, self.wait_for_read(area)).await.map_err(|_| {
            ApiError::from_unavailable(format!(
                "the node could not confirm its newest picture within {READ_TIMEOUT:?}"
            ))
        })
    }

    /// Like [`Self::read_newest`], without a timeout.
    pub async fn wait_for_read(&self, area: Area) -> Arc<Snapshot> {
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (sender, mut receiver) = watch::channel(None);
        lock_mutex(&self.pending_reads).insert(request_id, (area, sender));
        let _pending_read = PendingRead { hub: self, request_id };
        loop {
            self.send_request(NodeRequest::Read { request_id, area });
            let answer = timeout(READ_RETRY_INTERVAL, receiver.wait_for(Option::is_some)).await;
            if let Some(snapshot) = answer.ok().and_then(|answer| answer.ok()?.clone()) {
                return snapshot;
            }
        }
    }

    /// Runs `build` as a slow job, unless unread answers fill the memory.
    pub async fn build_saved_answer<T: Send + 'static>(
        self: &Arc<Self>,
        build: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ApiError> {
        let hub = self.clone();
        let job = move || {
            // Answers that are too young to evict may exceed the limit.
            if hub.evict_holdings() * 2 < hub.backlog.meter.get_byte_count() {
                let message = "too many answers wait for slow clients";
                return Err(io::Error::new(io::ErrorKind::ResourceBusy, message));
            }
            build(&hub)
        };
        self.run_slow_job(job).await
    }

    /// Applies the limit of the backlog, and returns it.
    fn evict_holdings(&self) -> usize {
        let track_count = self.get_newest().map_or(0, |newest| newest.picture.tracks.len());
        let max_byte_count =
            MIN_BACKLOG_LIMIT_BYTES.max(track_count * BACKLOG_LIMIT_BYTES_PER_TRACK);
        self.backlog.evict_holdings(std::time::Instant::now(), max_byte_count);
        max_byte_count
    }

    pub async fn run_slow_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T, ApiError> {
        let permit = timeout(SLOW_JOB_QUEUE_TIMEOUT, self.slow_job_permits.clone().acquire_owned())
            .await
            .map_err(|_| ApiError::from_unavailable("too many requests are in progress"))?;
        run_job(move || {
            let _permit = permit;
            job()
        })
        .await
    }
}

/// Unregisters a read when it ends or its client disconnects.
struct PendingRead<'a> {
    hub: &'a Hub,
    request_id: u64,
}

impl Drop for PendingRead<'_> {
    fn drop(&mut self) {
        lock_mutex(&self.hub.pending_reads).remove(&self.request_id);
    }
}

/// The interest of one client in an area. The node pulls pictures only while one is renewed.
pub struct Subscription {
    hub: Arc<Hub>,
    id: u64,
    area: Area,
}

impl Subscription {
    pub fn new(hub: Arc<Hub>, area: Area) -> Self {
        let id = hub.next_request_id.fetch_add(1, Ordering::Relaxed);
        Self { hub, id, area }
    }

    /// Asks the node for what all clients need, unless a recent request covers this one, which
    /// needs the changes since cycle `after`.
    pub fn renew(&self, after: Option<Cycle>) {
        // A client that will get a reset must not hide the `after` of the others.
        let newest_cycle = self.hub.get_newest().map_or(Cycle(0), |newest| newest.picture.cycle);
        let after = after.filter(|&after| newest_cycle.cycles_since(after) < MAX_SKIPPED_CYCLES);
        let mut subscriptions = lock_mutex(&self.hub.subscriptions);
        subscriptions.clients.insert(self.id, (self.area, after));
        let Subscriptions { clients, recent_requests } = &mut *subscriptions;
        recent_requests.retain(|(sent_at, ..)| sent_at.elapsed() < SUBSCRIBE_INTERVAL);
        // A small area keeps its own pace beside a larger one that covers it.
        let is_separate = recent_requests.len() < MAX_SEPARATE_AREA_COUNT;
        if recent_requests.iter().any(|&(_, sent_area, sent_after)| {
            (sent_area == self.area || !is_separate && covers_area(sent_area, self.area))
                && after.is_none_or(|after| sent_after.is_some_and(|sent| sent <= after))
        }) {
            return;
        }
        let areas = clients.values().map(|&(area, _)| area).filter(|_| !is_separate);
        let area = areas.fold(self.area, unite_areas);
        let after = clients.values().filter_map(|&(_, after)| after).min();
        recent_requests.push((Instant::now(), area, after));
        drop(subscriptions);
        self.hub.send_request(NodeRequest::Subscribe { area, after });
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        lock_mutex(&self.hub.subscriptions).clients.remove(&self.id);
    }
}
