//! The state of one node's mesh, and its public interface. The submodules hold the protocol.

mod acks;
mod advertising;
mod attempt;
mod combined_frames;
mod datagrams;
mod discovery;
mod epochs;
mod flights;
mod forwarding;
mod hello;
mod hello_body;
mod hello_schedule;
mod link_scheduler;
mod next_hop;
mod receive;
mod replica_contact;
mod sink;
mod sink_locator;
#[cfg(test)]
mod tests;
mod time_sync;
mod transfers;
mod transmit;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rustc_hash::FxHashMap;
use sha2::{Digest, Sha256};
use trackmesh_types::{
    ChannelLoad, Frame, FrameKind, GeoPoint, Instant, Interface, NetworkKey, NodeId, Now,
    SUPPORTED_PROTOCOLS, SendQueue, UnixTime,
};

use self::{
    hello_schedule::HelloSchedule,
    link_scheduler::LinkScheduler,
    next_hop::Router,
    replica_contact::ReplicaContact,
    sink_locator::{SinkLocator, SinkState},
    transmit::Transmitter,
};
use crate::{
    advertisements::Advertisements,
    api::*,
    clock::NetworkClock,
    counters::Counters,
    election::Election,
    epoch_view::EpochView,
    jamming::JamDetector,
    key_mismatch::KeyMismatches,
    medium::{Medium, get_medium},
    offers::RouteKind,
    packet::{Class, Packet, PacketId, SeenPackets},
    packet_record::MAX_PACKET_OVERHEAD_BYTES,
    peer_key::PeerKey,
    records::PayloadKind,
    routes::{Peers, ReversePaths, RouteTable},
    seal::{Sealer, SessionId},
    time::{LONG_AGO, LocalClock, MILLISECOND, Micros, NEVER, SECOND, to_duration},
    transfer::{MAX_TRANSFER_LIFETIME, OutgoingTransfers, Reassembler},
    wall_votes::WallVotes,
};

/// The longest encoding of an advertisement record without its payload.
const MAX_ADVERTISEMENT_OVERHEAD_BYTES: usize = 32 + 9 * MAX_SCOPE_DISCS;
/// Above this busy share, queues last into the next cycle.
const MAX_PLANNED_SHARE: f64 = 0.8;
/// The load of a neighbour counts for this long after it was last heard.
const LOAD_LIFETIME: Micros = 1500 * MILLISECOND;
const DUPLICATE_ID_ALARM_TIME: Micros = 10 * SECOND;

#[derive(Default)]
struct Datagrams {
    /// Each with its receiver, or `None` for a broadcast.
    outgoing: VecDeque<(Option<NodeId>, FrameKind, Vec<u8>)>,
    incoming: VecDeque<(NodeId, Vec<u8>)>,
}

/// One node's part of the mesh.
///
/// After each call that takes `&mut self`, call [`poll_transmit`](Self::poll_transmit) and
/// [`poll_event`](Self::poll_event) until they return `None`, and arrange a call of
/// [`handle_timeout`](Self::handle_timeout) at [`next_deadline`](Self::next_deadline).
pub struct Mesh {
    id: NodeId,
    is_replica: bool,
    rng: Pcg64Mcg,
    local_clock: LocalClock,
    /// The latest local time that a call has passed.
    now: Micros,
    clock: NetworkClock,
    wall_votes: WallVotes,

    sealer: Sealer,
    protocol: Option<u16>,
    key_mismatches: KeyMismatches,
    session: SessionId,
    last_stamp: Micros,
    radio: Medium,
    backbone: Option<Medium>,
    /// Sealed control frames, which leave before any packet.
    outbox: VecDeque<Frame>,
    datagrams: Datagrams,

    position: Option<GeoPoint>,
    beacon_payload: Vec<u8>,
    schedule: HelloSchedule,
    peers: Peers,
    /// The other replicas, on a replica.
    replicas: BTreeMap<NodeId, ReplicaContact>,
    routes: RouteTable,
    reverse_paths: ReversePaths,
    advertisements: Advertisements,
    election: Election,
    epochs: EpochView,
    jam_detector: JamDetector,
    /// The length of the longest link that this node has heard.
    reach_m: f64,
    sink: SinkState,

    next_sequence: u32,
    next_packet_id: PacketId,
    packets: FxHashMap<PacketId, Packet>,
    /// Packets without a next hop, by the time of their next attempt.
    parked_packets: BTreeSet<(Micros, PacketId)>,
    /// The peers whose links are not idle.
    active_links: BTreeSet<PeerKey>,
    /// When to test the links that are likely to carry the next cycle's tracks.
    link_test_at: Micros,
    /// The class of the packets in the last frame that had any.
    last_class: Class,
    seen_packets: SeenPackets,
    outgoing: OutgoingTransfers,
    reassembler: Reassembler,

    events: VecDeque<MeshEvent>,
    /// When each ID was last seen in use by two nodes.
    duplicate_ids: BTreeMap<NodeId, Micros>,
    counters: Counters,
}

impl Mesh {
    pub fn new(config: MeshConfig, now: Now) -> Self {
        let MeshConfig { id, is_replica, .. } = config;
        let digest = Sha256::new_with_prefix("trackmesh mesh").chain_update(config.seed).finalize();
        let mut rng = Pcg64Mcg::from_seed(std::array::from_fn(|index| digest[index]));
        let local_clock = LocalClock::new(now.monotonic, rng.random());
        let time = local_clock.to_local(now.monotonic);
        let candidacy_delay = if is_replica { 0 } else { rng.random_range(60..160) * MILLISECOND };
        Self {
            id,
            is_replica,
            local_clock,
            now: time,
            clock: NetworkClock::new(now.wall.0.saturating_sub(time)),
            wall_votes: WallVotes::new(time),
            sealer: Sealer::new(config.keys),
            protocol: Some(SUPPORTED_PROTOCOLS.min),
            key_mismatches: KeyMismatches::default(),
            session: rng.random(),
            last_stamp: 0,
            radio: Medium::new(time, Interface::Radio, config.radio),
            backbone: config.backbone.map(|link| Medium::new(time, Interface::Backbone, link)),
            outbox: VecDeque::new(),
            datagrams: Datagrams::default(),
            position: None,
            reach_m: 0.0,
            beacon_payload: Vec::new(),
            schedule: HelloSchedule::new(time, &mut rng),
            peers: Peers::default(),
            replicas: BTreeMap::new(),
            routes: RouteTable::default(),
            reverse_paths: ReversePaths::default(),
            advertisements: Advertisements::new(id, rng.random()),
            jam_detector: JamDetector::default(),
            epochs: EpochView::new(is_replica.then(Default::default)),
            election: Election::new(time, id, is_replica, candidacy_delay),
            sink: SinkState::new(time),
            next_sequence: rng.random(),
            next_packet_id: 0,
            packets: FxHashMap::default(),
            parked_packets: BTreeSet::new(),
            active_links: BTreeSet::new(),
            link_test_at: NEVER,
            last_class: Class::Control,
            seen_packets: SeenPackets::default(),
            outgoing: OutgoingTransfers::default(),
            reassembler: Reassembler::default(),
            events: VecDeque::new(),
            duplicate_ids: BTreeMap::new(),
            counters: Counters::default(),
            rng,
        }
    }

    /// Takes in a datagram. Any bytes are safe.
    pub fn handle_frame(&mut self, now: Now, interface: Interface, bytes: &[u8]) {
        self.advance_time(now);
        self.receive_frame(interface, bytes);
    }

    /// Does what is due. Calling it early is harmless.
    pub fn handle_timeout(&mut self, now: Now) {
        self.advance_time(now);
        if self.now >= self.sink.update_at {
            self.update_sink();
        }
        self.run_hello_timers();
        self.probe_replicas();
        self.borrow_transmitter().start_link_tests();
        self.retry_parked_packets();
        self.advance_transfers();
    }

    /// Returns the next frame to send.
    pub fn poll_transmit(&mut self, now: Now, radio_queue: SendQueue) -> Option<Frame> {
        self.advance_time(now);
        self.borrow_transmitter().record_queue(radio_queue);
        if let Some(frame) = self.borrow_transmitter().pop_control_frame(radio_queue) {
            return Some(frame);
        }
        self.pop_link_frame().or_else(|| self.pop_datagram_frame())
    }

    fn pop_link_frame(&mut self) -> Option<Frame> {
        if self.active_links.is_empty() {
            return None;
        }
        for copy in self.borrow_transmitter().detect_losses() {
            self.handle_lost_copy(copy);
        }
        loop {
            let (key, first_class) = self.borrow_scheduler().choose_link()?;
            if self.radio.has_collisions() && self.peers[&key].link.is_combinable(key.interface) {
                match self.pop_combined_frame(key, first_class) {
                    Some(frame) => return Some(frame),
                    None => continue,
                }
            }
            if first_class.is_none()
                && let Some(frame) = self.borrow_transmitter().make_block_ack(key)
            {
                return Some(frame);
            }
            self.last_class = first_class.unwrap_or(self.last_class);
            if let Some(frame) = self.borrow_transmitter().make_data_frame(key, first_class) {
                return Some(frame);
            }
        }
    }

    pub fn next_deadline(&self) -> Instant {
        let deadlines = [
            self.sink.update_at,
            self.schedule.get_next_deadline(),
            self.get_probe_deadline(),
            self.link_test_at,
            self.get_datagram_deadline(),
            self.parked_packets.first().map_or(NEVER, |&(time, _)| time),
            self.outgoing.get_next_deadline(),
            self.borrow_scheduler().get_link_deadline(),
        ];
        self.local_clock.to_instant(deadlines.into_iter().fold(NEVER, Micros::min))
    }

    /// Returns whether an acknowledgement could make this node send before its next deadline.
    /// If not, the driver may pass in a [`trackmesh_types::FrameKind::Ack`] late, with its
    /// time of arrival.
    pub fn is_waiting_for_acks(&self) -> bool {
        self.borrow_scheduler().is_waiting_for_acks()
    }

    /// Returns by how much neighbours often answer late because their processors are overloaded.
    pub fn get_usual_stall(&self) -> Duration {
        to_duration(self.radio.get_usual_stall())
    }

    pub fn poll_event(&mut self) -> Option<MeshEvent> {
        self.events.pop_front()
    }

    /// Sends a message, which is dropped if it has not arrived after `lifetime`.
    ///
    /// A payload of up to [`Self::get_max_payload_bytes`] travels as one packet,
    /// and lives for at most 5 s. A longer one, up to [`MAX_MESSAGE_BYTES`], is fragmented.
    pub fn send(
        &mut self,
        now: Now,
        destination: Destination,
        priority: Priority,
        lifetime: Duration,
        payload: Vec<u8>,
    ) {
        self.advance_time(now);
        self.counters.messages_sent += 1;
        let expires_at =
            self.now + lifetime.as_micros().min(MAX_TRANSFER_LIFETIME as u128) as Micros;
        if self.borrow_locator().is_local(destination) {
            self.deliver(self.id, payload);
        } else if payload.len() <= self.get_packet_capacity() {
            self.originate_packet(
                destination,
                priority,
                PayloadKind::Message,
                expires_at,
                payload.into(),
            );
        } else {
            self.start_transfer(destination, priority, expires_at, payload);
        }
    }

    /// Returns the least time for a message to `origin` and its answer, if a message of that node
    /// has lately arrived here.
    pub fn estimate_round_trip(&self, origin: NodeId) -> Option<Duration> {
        let hop_count = self.reverse_paths.get_hop_count(origin)?;
        Some(to_duration(2 * Micros::from(hop_count) * self.radio.get_hop_delay()))
    }

    /// Returns the messages of this node that no next hop has acknowledged yet, in any order.
    pub fn list_unacknowledged(&self) -> impl Iterator<Item = &[u8]> {
        let is_own_message = |packet: &&Packet| {
            packet.header.name.origin == self.id && packet.header.kind == PayloadKind::Message
        };
        self.packets.values().filter(is_own_message).map(|packet| &packet.payload[..])
    }

    /// Returns the longest payload that fits in one frame on the radio.
    pub fn get_max_payload_bytes(&self) -> usize {
        self.radio.get_packet_room().saturating_sub(MAX_PACKET_OVERHEAD_BYTES)
    }

    /// Assumes queues at all radios for `duration`, in which traffic will not repeat that of the
    /// last cycle. Timeouts are then longer, and no copies are sent.
    pub fn expect_burst(&mut self, duration: Duration) {
        self.radio.burst_until = self.now + duration.as_micros() as Micros;
    }

    /// Returns how busy the channel around this node was in the last second. It changes twice a cycle.
    pub fn get_channel_load(&self) -> ChannelLoad {
        let peers = self.peers.values().filter(|peer| self.now - peer.heard_at < LOAD_LIFETIME);
        let reports = peers.map(|peer| peer.load).chain([self.radio.queue.meter.report]);
        reports.fold(ChannelLoad::default(), |load, report| ChannelLoad {
            busy_share: load.busy_share.max(f32::from(report.busy_share) / 255.0),
            queue_delay_ms: load.queue_delay_ms.max(report.queue_delay_ms.into()),
        })
    }

    /// Returns whether this node has lately found other senders on its frequency.
    pub fn is_channel_shared(&self) -> bool {
        self.radio.is_shared()
    }

    /// Returns the largest busy share of the channel around this node and along its route to the sink.
    pub fn get_path_busy_share(&self) -> f64 {
        let next_hop = self.get_sink().and_then(|sink| sink.next_hop);
        let relay = next_hop.and_then(|id| self.peers.get(&PeerKey::on_radio(id)));
        let relay = relay.filter(|peer| self.now - peer.load_time < 2 * LOAD_LIFETIME);
        // The decrement lets a value expire in a routing loop.
        let upstream_share = relay.map_or(0, |peer| peer.load.path_busy_share.saturating_sub(1));
        f64::from(self.get_channel_load().busy_share).max(f64::from(upstream_share) / 255.0)
    }

    /// Returns the share of the airtime between this node and the sink that further traffic may take
    /// before tracks lose their second source. It is 0 while new sources fill the channel.
    pub fn get_spare_share(&self) -> f64 {
        (MAX_PLANNED_SHARE - self.get_path_busy_share()).max(0.0)
    }

    /// Returns the rate by which to plan traffic. Collisions make it lower than the configured one.
    pub fn get_radio_rate_bit_s(&self) -> f64 {
        self.radio.get_usable_rate_bit_s()
    }

    /// Returns the longest payload of an advertisement.
    pub fn max_advertisement_bytes(&self) -> usize {
        let frame_limit =
            self.radio.get_body_capacity().saturating_sub(MAX_ADVERTISEMENT_OVERHEAD_BYTES);
        frame_limit.min(MAX_ADVERTISEMENT_BYTES)
    }

    /// Names the root replicas, on a replica: its backbone peers, and the clocks that it follows.
    pub fn set_replicas(&mut self, members: &[NodeId]) {
        self.replicas.retain(|id, _| members.contains(id));
        for &id in members.iter().filter(|&&id| id != self.id) {
            self.replicas.entry(id).or_insert_with(|| ReplicaContact::new(self.now));
        }
    }

    pub fn get_position(&self) -> Option<GeoPoint> {
        self.position
    }

    pub fn set_position(&mut self, position: GeoPoint) {
        self.position = Some(position).filter(|position| position.is_valid());
    }

    /// Sets what the neighbours read in [`Neighbour::payload`] after the next beacon.
    /// Bytes past [`MAX_BEACON_PAYLOAD_BYTES`] are cut off.
    pub fn set_beacon_payload(&mut self, mut payload: Vec<u8>) {
        payload.truncate(MAX_BEACON_PAYLOAD_BYTES);
        self.beacon_payload = payload;
    }

    /// Returns the nodes that this node has heard on the radio in the last few seconds.
    pub fn get_neighbours(&self) -> impl Iterator<Item = Neighbour<'_>> {
        let is_neighbour = |key: &PeerKey| key.interface == Interface::Radio && key.id != self.id;
        (self.peers.iter())
            .filter(move |(key, peer)| {
                is_neighbour(key)
                    && peer.foreign_interface.is_none()
                    && self.now - peer.get_two_way_time() < 5 * SECOND
            })
            .map(|(key, peer)| Neighbour {
                id: key.id,
                position: peer.position,
                quality: peer.get_quality(),
                age: to_duration(self.now - peer.heard_at - peer.hello_delay),
                broadcast_age: to_duration(
                    self.now - peer.broadcast_at.unwrap_or(LONG_AGO) - peer.hello_delay,
                ),
                payload: &peer.payload,
            })
    }

    /// Sets or withdraws the advertisement of this node. Bytes past
    /// [`max_advertisement_bytes`](Self::max_advertisement_bytes) are cut off.
    pub fn set_advertisement(&mut self, mut advertisement: Option<Advertisement>) {
        if let Some(advertisement) = &mut advertisement {
            advertisement.payload.truncate(self.max_advertisement_bytes());
        }
        if self.advertisements.set_own(advertisement, self.position) {
            self.schedule.advertise_at = self.now;
        }
    }

    /// Returns the advertisements of other nodes, ascending by origin.
    pub fn get_advertisements(&self) -> impl Iterator<Item = KnownAdvertisement<'_>> {
        self.routes.iter(RouteKind::Advertiser).filter_map(|(origin, route)| {
            let content = self.advertisements.get(origin)?.content.as_ref()?;
            let path = route.get_path(self.now)?;
            Some(KnownAdvertisement {
                origin,
                payload: &content.payload,
                cost: f32::from(path.cost) / f32::from(crate::peer::HOP_COST),
                hop_count: path.hop_count,
                age: to_duration(self.now - route.advanced_at),
                is_reachable: route.is_reachable(self.now),
            })
        })
    }

    pub fn set_sink_offer(&mut self, offer: SinkOffer) {
        let is_global = |offer| offer == SinkOffer::Global;
        let previous_offer = std::mem::replace(&mut self.sink.offer, offer);
        if is_global(previous_offer) != is_global(offer) {
            if !self.clock.has_heard_majority() {
                self.update_clock();
            }
            self.update_sink();
        }
    }

    /// Returns `None` during an election, and until the network time can be trusted.
    pub fn get_sink(&self) -> Option<Sink> {
        self.borrow_locator().describe_sink()
    }

    /// Returns the time that numbers the cycles: the Unix time plus the cycle offset.
    pub fn get_network_time(&self, now: Now) -> UnixTime {
        UnixTime(self.clock.to_network_time(self.local_clock.to_local(now.monotonic)))
    }

    /// Returns the moment at which the network time will be, or was, `time`.
    pub fn to_instant(&self, time: UnixTime) -> Instant {
        self.local_clock.to_instant(time.0.saturating_sub(self.clock.offset))
    }

    /// All of `keys` open frames, and the first one seals.
    pub fn set_keys(&mut self, keys: impl IntoIterator<Item = NetworkKey>) {
        self.sealer = Sealer::new(keys);
    }

    /// Returns the version of the frames and messages to send, or `None` if this build lacks that
    /// of the fleet.
    pub fn get_protocol(&self) -> Option<u16> {
        self.protocol
    }

    pub fn set_protocol(&mut self, protocol: Option<u16>) {
        self.protocol = protocol;
    }

    /// Queues a frame of the key exchange like a control frame.
    pub fn send_unsealed_frame(&mut self, frame: Frame) {
        let has_interface = frame.interface == Interface::Radio || self.backbone.is_some();
        if has_interface && self.outbox.len() < transmit::MAX_OUTBOX_FRAMES {
            self.outbox.push_back(frame);
        }
    }

    /// Returns a node that has begun to send frames which no key of this one opens.
    pub fn take_new_key_mismatch(&mut self) -> Option<(Interface, NodeId)> {
        self.key_mismatches.new_sender.take()
    }

    /// Returns a fingerprint of the key that this node seals with.
    pub fn get_key_id(&self) -> u32 {
        self.sealer.get_fingerprint()
    }

    pub fn has_secondary_key(&self) -> bool {
        self.sealer.has_secondary_key()
    }

    /// Returns the nodes whose frames of the last 10 s were sealed with a key that this one lacks.
    pub fn list_key_mismatches(&self) -> Vec<NodeId> {
        self.key_mismatches.list_senders(self.now).collect()
    }

    /// Returns whether two running nodes were seen to use `id` in the last 10 s.
    pub fn is_duplicate_id(&self, id: NodeId) -> bool {
        self.duplicate_ids
            .get(&id)
            .is_some_and(|&seen_at| self.now - seen_at < DUPLICATE_ID_ALARM_TIME)
    }

    /// Returns the totals since the start, by name. They include `relayed_bytes`.
    pub fn get_counters(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.counters.to_pairs()
    }

    fn borrow_locator(&self) -> SinkLocator<'_> {
        let Self { id, now, ref sink, ref election, ref routes, ref peers, ref replicas, .. } =
            *self;
        let is_time_confirmed = self.clock.is_confirmed && !self.awaits_replica_clocks();
        SinkLocator { id, now, is_time_confirmed, sink, election, routes, peers, replicas }
    }

    fn borrow_router(&self) -> Router<'_> {
        let Self {
            id, now, ref clock, ref radio, ref peers, ref routes, ref reverse_paths, ..
        } = *self;
        let (packet_capacity, locator) = (self.get_packet_capacity(), self.borrow_locator());
        let global_epoch = self.epochs.epoch.filter(|_| self.has_global_candidacy());
        Router {
            id,
            now,
            packet_capacity,
            global_epoch,
            locator,
            clock,
            radio,
            peers,
            routes,
            reverse_paths,
        }
    }

    fn borrow_scheduler(&self) -> LinkScheduler<'_> {
        let Self { clock, radio, backbone, peers, active_links, packets, .. } = self;
        let (now, last_class) = (self.now, self.last_class);
        LinkScheduler { now, last_class, clock, radio, backbone, peers, active_links, packets }
    }

    fn borrow_transmitter(&mut self) -> Transmitter<'_> {
        Transmitter {
            id: self.id,
            now: self.now,
            session: self.session,
            sealer: &self.sealer,
            clock: &self.clock,
            local_clock: &self.local_clock,
            last_stamp: &mut self.last_stamp,
            outbox: &mut self.outbox,
            radio: &mut self.radio,
            backbone: &mut self.backbone,
            peers: &mut self.peers,
            active_links: &mut self.active_links,
            link_test_at: &mut self.link_test_at,
            packets: &mut self.packets,
            counters: &mut self.counters,
        }
    }

    fn advance_time(&mut self, now: Now) {
        let time = self.local_clock.to_local(now.monotonic);
        self.clock.wall_offset = now.wall.0.saturating_sub(time);
        if time - self.now > SECOND {
            // The process was paused. Its candidacies have expired, but their candidates may be
            // well.
            self.election.postpone_candidacy(time + 300 * MILLISECOND);
        }
        self.now = self.now.max(time);
        self.radio.clock_offset = self.clock.offset;
        if let Some(access) = &mut self.radio.access {
            access.slots.clock_offset = self.clock.offset;
            access.advance_time(self.now);
        }
    }

    /// Returns the longest payload that fits in one frame on every interface of this node.
    fn get_packet_capacity(&self) -> usize {
        let backbone_capacity = self.get_medium(Interface::Backbone).get_body_capacity();
        self.get_max_payload_bytes()
            .min(backbone_capacity.saturating_sub(MAX_PACKET_OVERHEAD_BYTES))
    }

    fn get_cycle(&self) -> i64 {
        self.clock.to_network_time(self.now).div_euclid(SECOND)
    }

    fn get_medium(&self, interface: Interface) -> &Medium {
        get_medium(&self.radio, &self.backbone, interface)
    }

    fn record_duplicate_id(&mut self, id: NodeId) {
        self.counters.duplicate_ids_detected += u64::from(!self.is_duplicate_id(id));
        self.duplicate_ids.insert(id, self.now);
    }
}
