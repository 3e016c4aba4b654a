//! The event loop that drives one [`Node`] on one thread.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use nix::{
    errno::Errno,
    poll::{PollFd, PollFlags, ppoll},
};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use trackmesh_api::{ApiConfig, ApiServer, History, NodeRequest};
use trackmesh_archive::Archive;
use trackmesh_node::{Event, Input, Node, NodeConfig, Output};
use trackmesh_replication::{Replica, ReplicaConfig};
use trackmesh_types::{Instant, NodeId, Now, UnixTime};

use crate::{
    admin::AdminServer,
    clock,
    feed::Feed,
    keys,
    link::{Link, ReceivedFrame},
    request::{Request, RequestQueue},
    status_log::StatusLog,
};

/// A signal that another thread handles does not end the sleep, so this bounds its latency.
const MAX_SLEEP: Duration = Duration::from_secs(1);

/// The surroundings of a node. A test bed overrides these methods to skew and to observe it.
pub trait Platform: Link {
    fn read_clocks(&mut self) -> Now {
        clock::read_clocks()
    }

    fn record_event(&mut self, _event: Event) {}

    /// Called before each sleep. An error stops the daemon.
    fn inspect_node(&mut self, _now: Now, _node: &Node) -> anyhow::Result<()> {
        Ok(())
    }
}

pub enum RoleSetup {
    Radar { feed: Box<dyn Feed> },
    Root { archive: Box<Archive>, replicas: Vec<NodeId>, data_directory: PathBuf },
}

pub struct DaemonSetup {
    pub node: NodeConfig,
    pub role: RoleSetup,
    pub api: ApiConfig,
    /// Read again on SIGHUP.
    pub key_file: PathBuf,
}

/// A node whose sockets are open, but which has not started.
pub struct Daemon {
    node: NodeConfig,
    role: RoleSetup,
    services: Services,
}

/// Everything that asks the node for something, other than frames and tracks.
struct Services {
    api: ApiServer,
    _admin: Option<AdminServer>,
    requests: RequestQueue,
    key_file: PathBuf,
    is_stop_requested: Arc<AtomicBool>,
    is_reload_requested: Arc<AtomicBool>,
}

impl Daemon {
    pub fn open(setup: DaemonSetup) -> anyhow::Result<Self> {
        let DaemonSetup { node, role, api, key_file } = setup;
        let [is_stop_requested, is_reload_requested] = [(); 2].map(|()| Arc::default());
        signal_hook::flag::register(SIGINT, Arc::clone(&is_stop_requested))?;
        signal_hook::flag::register(SIGTERM, Arc::clone(&is_stop_requested))?;
        signal_hook::flag::register(SIGHUP, Arc::clone(&is_reload_requested))?;
        let requests = RequestQueue::new()?;
        let (history, _admin) = match &role {
            RoleSetup::Radar { .. } => (None, None),
            RoleSetup::Root { archive, data_directory, .. } => {
                raise_file_limit();
                let admin = AdminServer::start(data_directory, requests.create_sender());
                let admin = admin.inspect_err(|error| tracing::warn!("{error:#}")).ok();
                (Some(Arc::new(archive.reader()) as Arc<dyn History>), admin)
            }
        };
        let sender = requests.create_sender();
        let api = ApiServer::start(api, history, move |request| {
            sender.send_request(Request::Api(request));
        })
        .context("cannot start the client API")?;
        let services =
            Services { api, _admin, requests, key_file, is_stop_requested, is_reload_requested };
        Ok(Self { node, role, services })
    }

    pub fn get_api_url(&self) -> &str {
        self.services.api.get_base_url()
    }

    /// Starts the node, and runs it until SIGINT or SIGTERM.
    pub fn run(self, mut platform: impl Platform) -> anyhow::Result<()> {
        let Self { node: config, role, services } = self;
        let now = platform.read_clocks();
        let (node, feed) = match role {
            RoleSetup::Radar { feed } => (Node::new_radar(config, now), Some(feed)),
            RoleSetup::Root { archive, replicas, .. } => {
                let replica_config = ReplicaConfig {
                    id: config.id,
                    members: replicas,
                    seed: getrandom::u64()?,
                    link_rate_bit_s: config.backbone.unwrap_or(config.radio).rate_bit_s,
                };
                let replica = Replica::new(replica_config, archive, now.monotonic);
                (Node::new_root(config, replica, now), None)
            }
        };
        let (node_time, status_log) = (now.monotonic, StatusLog::default());
        EventLoop {
            node,
            platform,
            feed,
            services,
            node_time,
            status_log,
            wake_count: 0,
            timeout_count: 0,
        }
        .run()
    }
}

/// Raises the limit on open files to its hard limit, because each client needs a socket.
pub fn raise_file_limit() {
    use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};
    let raise = |(_, hard_limit)| setrlimit(RLIMIT_NOFILE, hard_limit, hard_limit);
    if let Err(error) = getrlimit(RLIMIT_NOFILE).and_then(raise) {
        tracing::warn!(%error, "cannot raise RLIMIT_NOFILE");
    }
}

struct EventLoop<P> {
    node: Node,
    platform: P,
    feed: Option<Box<dyn Feed>>,
    services: Services,
    /// The newest time that the node has seen. A deferred beacon must not turn it back.
    node_time: Instant,
    status_log: StatusLog,
    wake_count: u64,
    timeout_count: u64,
}

#[derive(Default)]
struct Readiness {
    has_requests: bool,
    has_feed_input: bool,
}

impl<P: Platform> EventLoop<P> {
    fn run(mut self) -> anyhow::Result<()> {
        let mut frames = Vec::new();
        while !self.services.is_stop_requested.load(Ordering::Relaxed) {
            let readiness = self.wait_for_input()?;
            self.wake_count += 1;
            let wake_time = clock::read_monotonic_clock();
            self.platform.receive(wake_time, &mut frames);
            let has_frames = !frames.is_empty();
            frames.drain(..).for_each(|frame| self.handle_frame(frame));
            if has_frames {
                self.drain_node();
            }
            if let Some(feed) = &mut self.feed
                && (readiness.has_feed_input || feed.next_deadline() <= wake_time)
                && let Some(list) = feed.poll_list(self.platform.read_clocks())
            {
                self.handle_input(Input::TrackList(list));
            }
            // A deadline that expired after `wake_time` waits for the next iteration, which first
            // reads the frames that arrived meanwhile. One of them may cancel the timeout.
            if self.node.next_deadline() <= wake_time {
                self.timeout_count += 1;
                self.handle_input(Input::Timeout);
            }
            if readiness.has_requests {
                let requests = self.services.requests.take_requests();
                requests.into_iter().for_each(|request| self.handle_request(request));
            }
            if self.services.is_reload_requested.swap(false, Ordering::Relaxed) {
                self.reload_keys();
            }
            let now = self.read_clocks();
            self.status_log.log_stall(now, now.monotonic - wake_time);
            self.status_log.log_changes(now, &self.node);
            self.platform.inspect_node(now, &self.node)?;
        }
        tracing::info!("stopped by a signal");
        Ok(())
    }

    /// Sleeps in `ppoll`, which unlike `epoll_wait` takes a timeout below one millisecond.
    fn wait_for_input(&self) -> anyhow::Result<Readiness> {
        let now = clock::read_monotonic_clock();
        let feed_deadline = self.feed.as_ref().map_or(Instant::NEVER, |feed| feed.next_deadline());
        let deadline = (self.node.next_deadline().min(self.platform.next_deadline()))
            .min(feed_deadline)
            .min(now + MAX_SLEEP);
        let mut descriptors = vec![self.services.requests.get_descriptor()];
        if let Some(feed) = &self.feed {
            feed.list_descriptors(&mut descriptors);
        }
        let feed_indices = 1..descriptors.len();
        self.platform.list_descriptors(deadline, &mut descriptors);
        let to_entry = |descriptor| PollFd::new(descriptor, PollFlags::POLLIN);
        let mut entries: Vec<_> = descriptors.into_iter().map(to_entry).collect();
        match ppoll(&mut entries, Some((deadline - now).into()), None) {
            Err(Errno::EINTR) => return Ok(Readiness::default()),
            result => result.context("cannot wait for input")?,
        };
        let is_ready = |entry: &PollFd<'_>| entry.any().unwrap_or(true);
        Ok(Readiness {
            has_requests: is_ready(&entries[0]),
            has_feed_input: entries[feed_indices].iter().any(is_ready),
        })
    }

    fn read_clocks(&mut self) -> Now {
        let now = self.platform.read_clocks();
        self.node_time = now.monotonic;
        now
    }

    /// The caller drains the node, so that one acknowledgement can cover a batch of frames.
    fn handle_frame(&mut self, frame: ReceivedFrame) {
        let now = self.platform.read_clocks();
        self.node_time = frame.arrival.unwrap_or(now.monotonic).max(self.node_time);
        let deferral_us = (now.monotonic - self.node_time).as_micros() as i64;
        let now = Now { monotonic: self.node_time, wall: UnixTime(now.wall.0 - deferral_us) };
        let ReceivedFrame { interface, bytes, .. } = frame;
        self.node.handle_input(now, Input::Frame { interface, bytes: &bytes });
    }

    fn handle_input(&mut self, input: Input<'_>) {
        let now = self.read_clocks();
        self.node.handle_input(now, input);
        self.drain_node();
    }

    /// Frames leave before `poll_output` syncs the archive, so the sync overlaps their travel.
    fn drain_node(&mut self) {
        self.send_frames();
        loop {
            while let Some(output) = self.node.poll_output() {
                self.handle_output(output);
            }
            if self.send_frames() == 0 {
                return;
            }
        }
    }

    fn handle_output(&mut self, output: Output) {
        match output {
            Output::Picture { picture, area } => self.services.api.publish_picture(picture, area),
            Output::ReadReady { request_id } => self.services.api.confirm_read(request_id),
            Output::Event(event) => self.platform.record_event(event),
        }
    }

    /// Returns the number of frames.
    fn send_frames(&mut self) -> usize {
        let mut frame_count = 0;
        loop {
            let now = self.read_clocks();
            let queue_depth = self.platform.get_radio_queue_depth(now.monotonic);
            let Some(frame) = self.node.poll_transmit(now, queue_depth) else { return frame_count };
            self.platform.send(clock::read_monotonic_clock(), frame);
            frame_count += 1;
        }
    }

    fn handle_request(&mut self, request: Request) {
        let now = self.read_clocks();
        match request {
            Request::Api(NodeRequest::Subscribe { area }) => {
                self.handle_input(Input::Subscribe { area });
            }
            Request::Api(NodeRequest::Read { request_id, area }) => {
                self.handle_input(Input::Read { request_id, area });
            }
            Request::Api(NodeRequest::Status(reply)) => {
                let mut status = self.node.get_status(now);
                status.counters.insert("wake_ups".into(), self.wake_count);
                status.counters.insert("timeouts".into(), self.timeout_count);
                reply.send_status(status);
            }
            Request::Admin(request, reply) => {
                if let Some(replica) = self.node.replica_mut() {
                    // The operator may have disconnected.
                    let _ = reply.send(replica.handle_admin(now.monotonic, request));
                }
                self.handle_input(Input::Timeout);
            }
        }
    }

    fn reload_keys(&mut self) {
        match keys::read_key_file(&self.services.key_file) {
            Ok(keys) => {
                tracing::info!(has_secondary_key = keys.secondary.is_some(), "reloaded the keys");
                self.handle_input(Input::SetKeys(keys));
            }
            Err(error) => tracing::error!("keeping the previous keys: {error:#}"),
        }
    }
}
