//! The handle through which a driver runs the server.

use std::{net::TcpListener, sync::Arc, thread};

use bytes::Bytes;
use socket2::{Domain, Socket, Type};
use tokio::{runtime, sync::oneshot};
use trackmesh_types::{AccessState, CrewAnswer, Cycle, Picture, Publication};

use crate::{
    ApiConfig, History, StartError, audit, changes, connection,
    hub::{Hub, Priority},
    node_request::NodeRequest,
    outbox,
    pending_events::close_summary_files,
    routes,
    snapshot::Snapshot,
    tls::load_tls_acceptor,
    user_lease::{CONFIRMATION_TIMEOUT, confirm_users},
};

const LISTEN_BACKLOG: i32 = 1024;
const READER_CHECK_DELAY: std::time::Duration = std::time::Duration::from_millis(500);
const MAX_BLOCKING_THREADS: usize = 16;

/// A running server. Dropping it closes the listener and all connections.
pub struct ApiServer {
    hub: Arc<Hub>,
    base_url: String,
    runtime: runtime::Handle,
    shutdown: Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>,
}

impl ApiServer {
    /// Listens on `config.address`. `send_request` runs on the server's threads and must not block.
    pub fn start(
        config: ApiConfig,
        history: Option<Arc<dyn History>>,
        send_request: impl Fn(NodeRequest) + Send + Sync + 'static,
    ) -> Result<Self, StartError> {
        config.validate()?;
        let address = config.address;
        let bind = || {
            let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
            socket.set_reuse_address(true)?;
            socket.bind(&address.into())?;
            socket.listen(LISTEN_BACKLOG)?;
            Ok(socket.into())
        };
        let listener = bind().map_err(|source| StartError::Bind { address, source })?;
        Self::start_on_listener(listener, config, history, send_request)
    }

    /// Like [`Self::start`], on an open listener, whose address replaces `config.address`.
    pub fn start_on_listener(
        listener: TcpListener,
        config: ApiConfig,
        history: Option<Arc<dyn History>>,
        send_request: impl Fn(NodeRequest) + Send + Sync + 'static,
    ) -> Result<Self, StartError> {
        let config = ApiConfig { address: listener.local_addr()?, ..config };
        config.validate()?;
        let tls = config.tls.as_ref().map(load_tls_acceptor).transpose()?;
        let scheme = if tls.is_some() { "https" } else { "http" };
        let base_url = format!("{scheme}://{}", config.address);
        let runtime = build_runtime(config.thread_count)?;
        // A single thread serves both priorities.
        let low_priority_runtime = (config.thread_count > 1)
            .then(|| build_runtime(count_low_priority_threads(config.thread_count)))
            .transpose()?;
        let handle = low_priority_runtime.as_ref().unwrap_or(&runtime).handle().clone();
        listener.set_nonblocking(true)?;
        let listener = {
            let _context = runtime.enter();
            tokio::net::TcpListener::from_std(listener)?
        };
        let tls_proxy = config.tls_proxy;
        config.audit_directory.iter().for_each(|directory| close_summary_files(directory));
        let hub = Arc::new(Hub::new(config, history, Box::new(send_request)));
        if let Some(outbox) = hub.outbox.clone() {
            outbox.send_window(|request| hub.send_request(request));
            handle.spawn(crate::outbox_follower::follow_tracks(hub.clone(), outbox));
        }
        if hub.history.is_some() {
            handle.spawn(audit::submit_pending_events(hub.clone()));
            // The threads of low priority can be seconds behind.
            runtime.spawn(close_invalid_readers(hub.clone()));
        }
        let router = routes::build_router(hub.clone());
        let (shutdown_sender, shutdown_receiver) = oneshot::channel();
        handle.spawn(hub.clone().forward_wake_ups(hub.watch_pictures(Priority::High)));
        runtime.spawn(connection::accept_connections(
            listener,
            tls,
            tls_proxy,
            router,
            handle.clone(),
        ));
        let thread = thread::Builder::new().name("api".into()).spawn(move || {
            let _ = runtime.block_on(shutdown_receiver);
            for runtime in low_priority_runtime.into_iter().chain([runtime]) {
                runtime.shutdown_timeout(std::time::Duration::from_secs(1));
            }
        })?;
        Ok(Self { hub, base_url, runtime: handle, shutdown: Some((shutdown_sender, thread)) })
    }

    /// Returns a URL such as `http://127.0.0.1:4100`.
    pub fn get_base_url(&self) -> &str {
        &self.base_url
    }

    /// Offers a picture to clients, and encodes nothing. `encoding` is an output of `encode_picture`
    /// that streams can reuse. It is ignored unless it has the cycle and the scope of the picture.
    pub fn publish_picture(&self, publication: Publication, encoding: Option<Bytes>) {
        let snapshot = Snapshot::new(&self.hub.backlog.meter, publication);
        if let Some(encoding) = encoding {
            let previous = self.hub.get_newest().filter(|previous| {
                let Picture { scope, cycle, .. } = *previous.picture;
                (scope, previous.area) == (snapshot.picture.scope, None)
                    && !snapshot.change_log.may_be_abandoned(scope, cycle)
            });
            let previous = previous.as_ref().map(|previous| &*previous.encodings.tiled);
            snapshot.encodings.insert_encoding(encoding, previous);
        }
        self.hub.publish_snapshot(snapshot);
    }

    /// Starts to read the changes from cycle `after` to the global `picture`, unless a read is in
    /// progress. The result is a [`NodeRequest::ArchivedChanges`].
    pub fn read_archived_changes(&self, after: Cycle, picture: Arc<Picture>) {
        self.runtime.spawn(changes::restore_changes(self.hub.clone(), picture, after));
    }

    /// Starts to store the outcomes of [`NodeRequest::CrewChanges`].
    pub fn record_crew_answer(&self, answer: CrewAnswer) {
        self.runtime.spawn(outbox::record_answer(self.hub.clone(), answer));
    }

    /// On a root, call it for each saved picture, before its publication.
    /// While `is_suspended`, the users of `state` admit nobody.
    pub fn set_access_state(&self, cycle: Cycle, state: AccessState, is_suspended: bool) {
        self.hub.accounts.set_saved(cycle, state, is_suspended);
    }

    /// Answers [`NodeRequest::Read`] with the last published picture.
    pub fn confirm_read(&self, request_id: u64) {
        self.hub.confirm_read(request_id);
    }
}

impl Drop for ApiServer {
    fn drop(&mut self) {
        if let Some((shutdown_sender, thread)) = self.shutdown.take() {
            drop(shutdown_sender);
            let _ = thread.join();
        }
    }
}

async fn close_invalid_readers(hub: Arc<Hub>) {
    // A check in the middle of a cycle delays no picture.
    let mut pictures = hub.watch_pictures(Priority::High);
    loop {
        let _ = tokio::time::timeout(2 * READER_CHECK_DELAY, pictures.changed()).await;
        tokio::time::sleep(READER_CHECK_DELAY).await;
        let are_users_outdated = hub.accounts.has_managed_reader(&hub.config)
            && confirm_users(&hub, CONFIRMATION_TIMEOUT).await.is_err();
        hub.accounts.close_invalid_readers(&hub.config, are_users_outdated);
    }
}

/// Leaves half of the cores to the node and to the clients of high priority, if there are four.
fn count_low_priority_threads(thread_count: usize) -> usize {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    (core_count / 2).clamp(2, 2 * thread_count)
}

fn build_runtime(thread_count: usize) -> std::io::Result<runtime::Runtime> {
    let mut builder = match thread_count {
        0 | 1 => runtime::Builder::new_current_thread(),
        _ => runtime::Builder::new_multi_thread(),
    };
    builder
        .worker_threads(thread_count.max(1))
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .thread_name("api")
        .enable_io()
        .enable_time()
        .build()
}
