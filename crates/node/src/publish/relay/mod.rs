//! Moves the objects of the pictures of one scope down a tree from the sink, without decoding them.
//!
//! A node subscribes at its parent to the tiles that it and its descendants take. The parent
//! broadcasts each delta once, as soon as it has any bytes of it. Whatever else a node lacks, be it
//! a lost frame or a keyframe, it requests by name. The parent answers from its cache, or requests
//! it in turn. Every node also keeps what it overhears from other relays.

mod airtime;
mod cache;
mod downstream;
mod frame_limit;
mod losses;
mod outbox;
mod status;
mod status_schedule;
mod tree;
mod uplink;
mod upstream;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use trackmesh_mesh::{Destination, Priority};
use trackmesh_types::{Cycle, FrameKind, Instant, NodeId, Scope};
use trackmesh_wire::messages::pictures::{
    Base, Chunk, Directory, Need, ObjectName, ObjectVersion, Part, PictureBody, PictureMessage,
    Subscription, Urgency, compute_scope_id,
};

pub use self::cache::Cache;
use self::{
    airtime::Airtime,
    frame_limit::FrameLimit,
    outbox::{MAX_NEED_COUNT, MergedNeed, Outbox},
    status_schedule::StatusSchedule,
    tree::Tree,
    uplink::Uplink,
};
use crate::context::Context;

const CLEANUP_PERIOD: Duration = Duration::from_millis(250);
const DIRECTORY_COUNT: usize = 16;
const ROUTED_LIFETIME: Duration = Duration::from_secs(1);

/// Bytes that this node or a descendant needs, and that the cache lacks.
struct Demand {
    need: MergedNeed,
    /// The parent has been asked, or sends it to its subscribers.
    is_expected: bool,
}

struct Child {
    subscription: Subscription,
    /// The key of its outbox.
    receiver: Option<NodeId>,
    max_datagram_bytes: usize,
    /// That of its newest directory. It requests the parts up to this cycle itself.
    cycle: Cycle,
    expiry: Instant,
}

pub struct Relay {
    pub scope: Scope,
    pub scope_id: u32,
    pub cache: Cache,
    pub directories: BTreeMap<Cycle, Arc<Directory>>,
    /// An object has become complete since this was last cleared.
    pub has_new_objects: bool,
    /// `None` without clients.
    own_subscription: Option<Subscription>,
    children: BTreeMap<NodeId, Child>,
    /// The key is `None` for broadcasts.
    outboxes: BTreeMap<Option<NodeId>, Outbox>,
    /// The deltas that have been put into the outboxes of their subscribers.
    offered: BTreeSet<ObjectName>,
    demands: BTreeMap<ObjectName, Demand>,
    status_schedule: StatusSchedule,
    airtime: Airtime,
    pub frame_limit: FrameLimit,
    tree: Tree,
    broadcast_number: u8,
    uplink: Option<Uplink>,
    selection_time: Instant,
    refresh_time: Instant,
    /// Until then, requests are routed messages.
    routed_until: Instant,
    /// Until then, the partition root is the parent.
    direct_until: Instant,
    send_time: Instant,
    cleanup_time: Instant,
    deadline: Instant,
}

pub fn create_whole_need(urgency: Urgency) -> Need {
    Need { urgency, ranges: std::iter::once(0..u32::MAX).collect() }
}

impl Relay {
    pub fn new(scope: Scope) -> Self {
        Self {
            scope,
            scope_id: compute_scope_id(scope),
            cache: Cache::default(),
            directories: BTreeMap::new(),
            has_new_objects: false,
            own_subscription: None,
            children: BTreeMap::new(),
            outboxes: BTreeMap::new(),
            offered: BTreeSet::new(),
            demands: BTreeMap::new(),
            status_schedule: StatusSchedule::default(),
            airtime: Airtime::new(scope),
            frame_limit: FrameLimit::default(),
            tree: Tree::default(),
            broadcast_number: 0,
            uplink: None,
            selection_time: Instant(0),
            refresh_time: Instant(0),
            routed_until: Instant(0),
            direct_until: Instant(0),
            send_time: Instant(0),
            cleanup_time: Instant(0),
            deadline: Instant::NEVER,
        }
    }

    pub fn next_deadline(&self) -> Instant {
        self.deadline
    }

    pub fn has_children(&self) -> bool {
        !self.children.is_empty()
    }

    pub fn get_newest_cycle(&self) -> Cycle {
        self.directories.last_key_value().map_or(Cycle(0), |(&cycle, _)| cycle)
    }

    pub fn set_own_subscription(&mut self, now: Instant, subscription: Option<Subscription>) {
        if self.own_subscription != subscription {
            self.own_subscription = subscription;
            self.handle_subscription_change(now);
        }
    }

    /// Keeps or fetches `need` of `name` for a while, so the caller repeats it.
    pub fn add_demand(&mut self, now: Instant, name: ObjectName, need: &Need) {
        self.cache.renew_object(now, name);
        let is_new = !self.demands.contains_key(&name);
        if is_new {
            let ranges = need.ranges.iter().cloned().collect();
            if self.demands.len() >= MAX_NEED_COUNT
                || self.cache.list_missing_ranges(name, &ranges).is_empty()
            {
                return;
            }
        }
        let subscription = self.uplink.as_ref().and_then(|uplink| uplink.subscription.as_ref());
        let is_expected = name.base == Base::Previous
            && name.cycle >= self.get_newest_cycle()
            && subscription.is_some_and(|sent| sent.find_urgency(name.part).is_some());
        let demand = Demand { need: MergedNeed::create_empty(), is_expected };
        self.demands.entry(name).or_insert(demand).need.merge_need(now, need);
        if let Some(uplink) = self.uplink.as_mut().filter(|_| is_new && !is_expected) {
            uplink.schedule_update(now);
        }
    }

    /// On the sink: returns the objects that it has to encode.
    pub fn list_demands(&self) -> Vec<ObjectName> {
        self.demands.keys().copied().collect()
    }

    /// On the sink: takes an object that it has encoded.
    pub fn insert_object(&mut self, context: &Context, name: ObjectName, bytes: Vec<u8>) {
        let chunk = Chunk { name, version: ObjectVersion::from_bytes(&bytes), offset: 0, bytes };
        self.insert_chunk(context, &chunk, true);
    }

    /// Takes the header of a broadcast, whose sender has the directory of `cycle`.
    pub fn record_broadcast(
        &mut self,
        context: &Context,
        sender: NodeId,
        number: u8,
        cycle: Cycle,
    ) {
        self.tree.losses.record_broadcast(context.now.monotonic, sender, number);
        if self.tree.get_failed_gateway() == Some(sender) {
            self.tree.forget_failed_gateway();
        }
        if cycle > self.get_newest_cycle() {
            self.airtime.record_announcement(context, cycle);
        }
    }

    pub fn handle_chunks(&mut self, context: &Context, sender: NodeId, chunks: &[Chunk]) {
        let now = context.now.monotonic;
        let Some(uplink) = &mut self.uplink else { return };
        let is_from_parent = uplink.parent == sender;
        if is_from_parent {
            uplink.record_parent_frame(now);
        }
        self.airtime.record_heard_bytes(
            context,
            sender,
            chunks.iter().map(|it| it.bytes.len()).sum(),
        );
        for chunk in chunks {
            self.insert_chunk(context, chunk, is_from_parent);
        }
    }

    fn insert_chunk(&mut self, context: &Context, chunk: &Chunk, is_from_parent: bool) {
        let (now, name) = (context.now.monotonic, chunk.name);
        let is_needed = self.demands.contains_key(&name) || name.part == Part::Directory;
        if !self.cache.insert_chunk(now, chunk, is_needed, is_from_parent) {
            return;
        }
        if name.base == Base::Previous && name.cycle >= self.get_newest_cycle() {
            self.offer_step(now, name);
        }
        self.outboxes.values_mut().for_each(|outbox| outbox.queue_object(name));
        if let Some(demand) = self.demands.get(&name) {
            self.uplink.iter_mut().for_each(Uplink::record_progress);
            if self.cache.list_missing_ranges(name, &demand.need.ranges).is_empty() {
                self.demands.remove(&name);
            }
        }
        let Some(bytes) = self.cache.get_bytes(name) else { return };
        self.has_new_objects |= is_needed;
        if name.part == Part::Directory
            && let Ok(directory) = Directory::decode(bytes)
        {
            self.add_directory(context, Arc::new(directory));
        }
    }

    fn add_directory(&mut self, context: &Context, directory: Arc<Directory>) {
        let (now, cycle) = (context.now.monotonic, directory.cycle);
        let is_newest = cycle > self.get_newest_cycle();
        self.directories.insert(cycle, directory.clone());
        if self.directories.len() > DIRECTORY_COUNT {
            self.directories.pop_first();
        }
        if is_newest {
            self.airtime.record_announcement(context, cycle);
            self.uplink.iter_mut().for_each(|uplink| uplink.record_directory(now));
            self.offered.retain(|name| name.cycle >= cycle);
            let tiles = directory.tiles.keys().copied().map(Part::Tile);
            for part in tiles.chain([Part::Summary]) {
                self.offer_step(now, ObjectName::from_step(cycle, part));
            }
        }
    }

    /// Sends what is due. A node that `is_sink` has no parent.
    pub fn advance(&mut self, context: &mut Context, is_sink: bool) {
        let now = context.now.monotonic;
        self.airtime.begin_cycle_if_due(context);
        if context.is_due(self.cleanup_time) {
            self.cleanup_time = now + CLEANUP_PERIOD;
            self.cache.remove_expired_objects(now);
            self.demands.retain(|_, demand| now < demand.need.expiry);
            self.remove_expired_children(now);
            self.tree.remove_expired_entries(now);
        }
        let is_active = self.own_subscription.is_some() || self.has_children();
        let request_time = self.send_requests(context, is_active && !is_sink);
        let chunk_time = self.send_chunks(context);
        self.deadline = request_time.min(chunk_time).min(self.send_status(context, is_sink));
    }

    fn create_message(&self, body: PictureBody) -> PictureMessage {
        PictureMessage {
            scope_id: self.scope_id,
            cycle: self.get_newest_cycle(),
            broadcast_number: None,
            body,
        }
    }

    /// Sends a datagram, unless it `is_routed`. Returns its length.
    fn send_body(
        &mut self,
        context: &mut Context,
        receiver: Option<NodeId>,
        is_routed: bool,
        body: PictureBody,
    ) -> usize {
        let mut message = self.create_message(body);
        if receiver.is_none() {
            self.broadcast_number = self.broadcast_number.wrapping_add(1);
            message.broadcast_number = Some(self.broadcast_number);
        }
        let bytes = message.encode();
        let byte_count = bytes.len();
        match receiver.filter(|_| is_routed).map(Destination::Node) {
            Some(node) => {
                context.mesh.send(context.now, node, Priority::Background, ROUTED_LIFETIME, bytes)
            }
            None => context.mesh.send_datagram(receiver, FrameKind::Picture, bytes),
        }
        byte_count
    }
}
