//! The recording clients: the failover logic of the client library over a link without delay.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
    time::Duration,
};

use trackmesh_client::Failover;
use trackmesh_scenario::{Network, RadarClient};
use trackmesh_types::{
    Area, Changes, Cursor, Cycle, Instant, MAX_SKIPPED_CYCLES, NewestByArea, NodeId, Picture,
    PictureId, Publication, Scope,
};
use trackmesh_verify::recording::{ClientId, Entry, PictureRecorder, Receipt, ViewRecorder};
use trackmesh_wire::stream::{Announcement, MAX_LIVE_AGE};

use crate::{
    host::{HostEvent, HostInput},
    options::to_unix_time,
    scheduler::Scheduler,
};

const SUBSCRIBE_INTERVAL: Duration = Duration::from_millis(700);

/// The state of the client API of one node.
#[derive(Default)]
struct Server {
    /// The newest pictures, and when the node published them.
    newest: NewestByArea<(Publication, Instant)>,
    subscribe_at: Instant,
}

/// What a client of `[[radar_clients]]` has beyond the others.
struct Crew {
    spec: RadarClient,
    recorder: ViewRecorder,
    subscribe_at: Instant,
}

struct Client {
    id: ClientId,
    /// The radar that a partition client asks. `None` for any other client.
    radar: Option<NodeId>,
    endpoints: Vec<NodeId>,
    failover: Failover,
    area: Area,
    crew: Option<Crew>,
    deadline: Instant,
}

pub(crate) struct Clients {
    clients: Vec<Client>,
    next_id: ClientId,
    servers: BTreeMap<NodeId, Server>,
    recorder: PictureRecorder,
    view_recorder: ViewRecorder,
    deadline: Instant,
    /// The global cycles that any client has received.
    pub global_cycles: BTreeSet<Cycle>,
}

impl Clients {
    pub fn create(run_directory: &Path) -> io::Result<Self> {
        Ok(Self {
            clients: Vec::new(),
            next_id: 0,
            servers: BTreeMap::new(),
            recorder: PictureRecorder::create(run_directory)?,
            view_recorder: ViewRecorder::create(run_directory)?,
            deadline: Instant(0),
            global_cycles: BTreeSet::new(),
        })
    }

    /// `endpoints` are in the order of preference.
    pub fn start_client(
        &mut self,
        now: Instant,
        endpoints: Vec<NodeId>,
        radar: Option<NodeId>,
    ) -> Entry {
        let (id, failover) = (self.next_id, Failover::new(now, endpoints.len()));
        self.next_id += 1;
        self.clients.push(Client {
            id,
            radar,
            endpoints,
            failover,
            area: None,
            crew: None,
            deadline: now,
        });
        self.deadline = now;
        Entry::ClientStarted { client: id, node: radar }
    }

    pub fn start_radar_client(
        &mut self,
        now: Instant,
        mut spec: RadarClient,
        network: &Network,
    ) -> Entry {
        let (id, radar) = (self.next_id, spec.radar);
        let area = spec.update_box(network.get_position(radar));
        self.next_id += 1;
        self.clients.push(Client {
            id,
            radar: None,
            endpoints: vec![radar],
            failover: Failover::new(now, 1),
            area,
            crew: Some(Crew { spec, recorder: self.view_recorder.clone(), subscribe_at: now }),
            deadline: now,
        });
        self.deadline = now;
        Entry::BoxRequested { client: id, radar, area }
    }

    /// Moves the boxes with their radars. Each move is a new subscription.
    pub fn move_boxes(&mut self, now: Instant, network: &Network) -> Vec<Entry> {
        let move_box = |client: &mut Client| {
            let Crew { spec, subscribe_at, .. } = client.crew.as_mut()?;
            let (radar, area) = (spec.radar, spec.update_box(network.get_position(spec.radar)));
            (std::mem::replace(&mut client.area, area) != area).then(|| {
                *subscribe_at = now;
                (client.deadline, self.deadline) = (now, now);
                Entry::BoxRequested { client: client.id, radar, area }
            })
        };
        self.clients.iter_mut().filter_map(move_box).collect()
    }

    /// Starts and stops partition clients, so that exactly `radars` have one.
    pub fn set_partition_clients(&mut self, now: Instant, radars: &[NodeId]) -> Vec<Entry> {
        let mut entries = self.stop_clients(|radar| radar.is_some_and(|id| !radars.contains(&id)));
        for &radar in radars {
            if self.clients.iter().all(|client| client.radar != Some(radar)) {
                entries.push(self.start_client(now, vec![radar], Some(radar)));
            }
        }
        entries
    }

    pub fn stop_clients(&mut self, is_stopped: impl Fn(Option<NodeId>) -> bool) -> Vec<Entry> {
        let stopped = self.clients.extract_if(.., |client| is_stopped(client.radar));
        let to_entry = |client: Client| match client.crew {
            Some(_) => Entry::BoxCancelled { client: client.id },
            None => Entry::ClientStopped { client: client.id },
        };
        stopped.map(to_entry).collect()
    }

    pub fn get_newest_picture(&self, node: NodeId) -> Option<&Picture> {
        self.servers.get(&node)?.newest.find_value(None).map(|(newest, _)| &*newest.picture)
    }

    /// Call [`Self::poll`] afterwards.
    pub fn publish_picture(&mut self, now: Instant, node: NodeId, publication: Publication) {
        let (picture, area) = (publication.picture.to_client_picture(), publication.area);
        let publication = Publication { picture: picture.clone(), ..publication };
        let server = self.servers.entry(node).or_default();
        server.newest.insert_value(&picture, area, (publication, now));
        for client in self.clients.iter_mut().filter(|client| client.endpoints == [node]) {
            client.deadline = now;
        }
    }

    pub fn disconnect_server(&mut self, now: Instant, node: NodeId) {
        self.servers.remove(&node);
        for client in &mut self.clients {
            if let Some(index) = client.endpoints.iter().position(|&id| id == node) {
                client.failover.handle_disconnect(now, index);
                client.deadline = now;
            }
        }
        self.deadline = now;
    }

    pub fn next_deadline(&self) -> Instant {
        self.deadline
    }

    /// Lets each client hear its nodes, choose one, and take its picture. `barrier` is the time that
    /// the hosts have reached, which is `now` or slightly later.
    pub fn poll(
        &mut self,
        now: Instant,
        barrier: Instant,
        scheduler: &mut Scheduler,
    ) -> io::Result<()> {
        self.deadline = Instant::NEVER;
        for index in 0..self.clients.len() {
            let client = &mut self.clients[index];
            // With a client on every radar, each picture would otherwise poll all of them.
            if client.crew.is_some() && now < client.deadline {
                self.deadline = self.deadline.min(client.deadline);
                continue;
            }
            let route = client.select_server(now, &self.servers, scheduler);
            if let Some(node) = route.filter(|&node| scheduler.get_host(node).is_running()) {
                let server = self.servers.entry(node).or_default();
                let crew_subscribe_at = client.crew.as_mut().map(|crew| &mut crew.subscribe_at);
                let subscribe_at = crew_subscribe_at.unwrap_or(&mut server.subscribe_at);
                if now >= *subscribe_at {
                    *subscribe_at = now + SUBSCRIBE_INTERVAL;
                    let event = HostEvent::Input(build_subscription(&self.clients, index, node));
                    scheduler.update_host(node, |host| host.schedule_event(barrier, event));
                }
                let client = &mut self.clients[index];
                if let Some(receipt) = client.take_picture(now, node, server, scheduler) {
                    if receipt.picture.scope == Scope::Global {
                        self.global_cycles.insert(receipt.picture.cycle);
                    }
                    match &mut client.crew {
                        Some(crew) => crew.recorder.record_view(&receipt, client.area)?,
                        None => self.recorder.record(receipt)?,
                    }
                }
            }
            let client = &mut self.clients[index];
            client.deadline = client.failover.next_deadline(now);
            self.deadline = self.deadline.min(client.deadline);
        }
        Ok(())
    }
}

/// As in the API, `after` also covers the other clients that ask only `node`.
fn build_subscription(clients: &[Client], index: usize, node: NodeId) -> HostInput {
    let peers = clients.iter().filter(|client| client.endpoints == [node]).chain([&clients[index]]);
    let cursors = peers.filter_map(|client| client.failover.get_cursor());
    HostInput::Subscribe {
        area: clients[index].area,
        after: cursors.map(|cursor| cursor.sequence).min(),
    }
}

impl Client {
    fn select_server(
        &mut self,
        now: Instant,
        servers: &BTreeMap<NodeId, Server>,
        scheduler: &Scheduler,
    ) -> Option<NodeId> {
        for (index, node) in self.endpoints.iter().enumerate() {
            if scheduler.get_host(*node).is_running() {
                let newest = servers.get(node).and_then(|server| server.newest.get_newest());
                let announcement =
                    newest.map(|(Publication { picture, .. }, published_at)| Announcement {
                        id: PictureId::from_picture(picture),
                        age_ms: (now - *published_at).as_millis() as u32,
                    });
                self.failover.handle_heartbeat(now, index, announcement);
            }
        }
        self.failover.update_route(now).map(|route| self.endpoints[route.endpoint_index])
    }

    fn take_picture(
        &mut self,
        now: Instant,
        node: NodeId,
        server: &Server,
        scheduler: &Scheduler,
    ) -> Option<Receipt> {
        let (publication, published_at) = server.newest.find_value(self.area)?;
        let picture = &publication.picture;
        let (id, last) = (PictureId::from_picture(picture), self.failover.get_cursor());
        let next = Cursor::compute_next(last, id)?;
        let after = last.filter(|last| !last.needs_reset(next)).map(|last| last.sequence);
        if now - *published_at > MAX_LIVE_AGE
            || after.is_some_and(|after| publication.needs_pull(after))
            || !self.failover.accept_picture(now, id, next.cycle)
        {
            return None;
        }
        self.failover.handle_progress(now);
        let changes = match after {
            None => last.is_none().then(|| Changes::from_picture(picture)),
            Some(after) => (publication.change_log.collect_changes(after, picture))
                .or_else(|| read_archived_changes(scheduler, node, after, picture)),
        };
        Some(Receipt {
            client: self.id,
            time: to_unix_time(now),
            server: node,
            changes: Changes {
                cursor: Some(next),
                ..changes.unwrap_or_else(|| Changes::from_reset(picture))
            },
            picture: picture.clone(),
        })
    }
}

/// Covers the pictures that a replica saved before its start or while it was catching up.
fn read_archived_changes(
    scheduler: &Scheduler,
    node: NodeId,
    after: Cycle,
    picture: &Picture,
) -> Option<Changes> {
    let disk = scheduler.get_host(node).disk.as_ref().filter(|_| picture.scope == Scope::Global)?;
    (picture.cycle.cycles_since(after) <= MAX_SKIPPED_CYCLES).then_some(())?;
    disk.read_change_log(after, picture)?.collect_changes(after, picture)
}
