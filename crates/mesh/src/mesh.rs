//! The state of one node's mesh, and the calls of its driver. `parts` joins session, routing,
//! transport, time and election.

mod datagrams;
mod hellos;
mod neighbours;
mod overhearing;
mod parts;
mod receive;
mod sink;
#[cfg(test)]
mod tests;
mod time_sync;

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use sha2::{Digest, Sha256};
use trackmesh_types::{ChannelLoad, Frame, Instant, Interface, NetworkKey, NodeId, Now, SendQueue};
use trackmesh_wire::messages::frame::PayloadKind;

use crate::{
    Destination, MeshConfig, MeshEvent, Priority,
    counters::Counters,
    election::state::ElectionState,
    event::PartEvents,
    peer_key::PeerKey,
    routing::{routes::Peers, state::RoutingState},
    session::{seal::Sealer, state::SessionState},
    time::{
        LONG_AGO, LocalClock, MILLISECOND, Micros, NEVER, SECOND, state::TimeState, to_duration,
    },
    transport::{
        medium::Medium,
        packet::{Class, Packet},
        state::TransportState,
        transmit::MAX_OUTBOX_FRAMES,
    },
};

/// Above this busy share, queues last into the next cycle.
const MAX_PLANNED_SHARE: f64 = 0.8;
/// The load of a neighbour counts for this long after it was last heard.
const LOAD_LIFETIME: Micros = 1500 * MILLISECOND;
/// A backbone of 1 Gbit/s sends this many fragments in under 0.2 ms.
const MAX_BURST_FRAMES: usize = 16;

/// One node's part of the mesh.
///
/// After each call that takes `&mut self`, call [`poll_transmit`](Self::poll_transmit) and
/// [`poll_event`](Self::poll_event) until they return `None`, and arrange a call of
/// [`handle_timeout`](Self::handle_timeout) at [`next_deadline`](Self::next_deadline).
pub struct Mesh {
    id: NodeId,
    is_replica: bool,
    rng: Pcg64Mcg,
    /// The latest local time that a call has passed.
    now: Micros,
    /// When the process last ran again after a pause.
    resumed_at: Micros,
    peers: Peers,
    radio: Medium,
    backbone: Option<Medium>,
    counters: Counters,

    session: SessionState,
    routing: RoutingState,
    transport: TransportState,
    time: TimeState,
    election: ElectionState,
    events: PartEvents,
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
            now: time,
            resumed_at: LONG_AGO,
            peers: Peers::default(),
            radio: Medium::new(time, Interface::Radio, config.radio),
            backbone: config.backbone.map(|link| Medium::new(time, Interface::Backbone, link)),
            counters: Counters::default(),
            session: SessionState::new(id, rng.random(), config.keys),
            routing: RoutingState::new(time, id, &mut rng),
            transport: TransportState::new(rng.random()),
            time: TimeState::new(local_clock, now),
            election: ElectionState::new(time, id, is_replica, candidacy_delay),
            events: PartEvents::new(),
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
        if self.now >= self.election.sink.update_at {
            self.update_sink();
        }
        self.run_hello_timers();
        self.probe_replicas();
        self.borrow_transmitter().start_link_tests();
        self.take_standby_packets();
        self.run_transport(|transport| {
            transport.retry_parked_packets();
            transport.advance_transfers();
        });
    }

    /// Returns the next frame to send.
    pub fn poll_transmit(&mut self, now: Now, radio_queue: SendQueue) -> Option<Frame> {
        if let Some(frame) = self.transport.burst.pop_front() {
            return Some(frame);
        }
        self.advance_time(now);
        self.borrow_transmitter().record_queue(radio_queue);
        if let Some(frame) = self.borrow_transmitter().pop_control_frame(radio_queue) {
            return Some(frame);
        }
        (self.pop_link_frame())
            .or_else(|| self.pop_packet_ack_frame())
            .or_else(|| self.pop_datagram_frame())
    }

    fn pop_link_frame(&mut self) -> Option<Frame> {
        if self.transport.active_links.is_empty() {
            return None;
        }
        for copy in self.borrow_transmitter().detect_losses() {
            self.run_transport(|transport| transport.handle_lost_copy(copy));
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
            self.transport.last_class = first_class.unwrap_or(self.transport.last_class);
            if let Some(frame) = self.borrow_transmitter().make_data_frame(key, first_class) {
                if first_class == Some(Class::ControlFragment) {
                    self.fill_burst(key);
                }
                return Some(frame);
            }
        }
    }

    /// Seals the next fragments for a backbone link. A choice among all links for each of them would
    /// take longer than its airtime.
    fn fill_burst(&mut self, key: PeerKey) {
        let mut expected_packet = None;
        while self.transport.burst.len() + 1 < MAX_BURST_FRAMES
            && let Some(packet) = self.borrow_scheduler().find_ready_fragment(key)
            && expected_packet.replace(packet + 1).is_none_or(|expected| expected == packet)
            && let Some(frame) =
                self.borrow_transmitter().make_data_frame(key, Some(Class::ControlFragment))
        {
            self.transport.burst.push_back(frame);
        }
    }

    /// Returns a frame for the link `due_link`, and for all others that have something ready.
    /// `due_class` is `None` if only an acknowledgement is due.
    fn pop_combined_frame(&mut self, due_link: PeerKey, due_class: Option<Class>) -> Option<Frame> {
        let mut links = self.borrow_scheduler().list_combinable_links();
        if let Some(class) = due_class {
            links.retain(|&(key, _)| key != due_link);
            links.insert(0, (due_link, class));
            self.transport.last_class = class;
        }
        self.borrow_transmitter().make_combined_frame(&links, due_class.is_some())
    }

    /// Returns a frame that acknowledges overheard packets, if one is due.
    fn pop_packet_ack_frame(&mut self) -> Option<Frame> {
        if self.now < self.transport.custody.ack_due_at {
            return None;
        }
        let links = self.borrow_scheduler().list_combinable_links();
        self.borrow_transmitter().make_combined_frame(&links, false)
    }

    pub fn next_deadline(&self) -> Instant {
        let deadlines = [
            self.election.sink.update_at,
            self.routing.schedule.get_next_deadline(),
            self.get_probe_deadline(),
            self.transport.link_test_at,
            self.transport.custody.get_next_deadline(),
            self.get_datagram_deadline(),
            self.transport.parked_packets.first().map_or(NEVER, |&(time, _)| time),
            self.transport.outgoing.get_next_deadline(),
            self.borrow_scheduler().get_link_deadline(),
        ];
        self.time.local_clock.to_instant(deadlines.into_iter().fold(NEVER, Micros::min))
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

    /// Yields the receiver of each long control message that is still being delivered.
    pub fn iterate_transfer_receivers(&self) -> impl Iterator<Item = NodeId> {
        let transfers = self.transport.outgoing.transfers.values();
        transfers.filter(|it| it.priority == Priority::Control).map(|it| it.receiver)
    }

    pub fn poll_event(&mut self) -> Option<MeshEvent> {
        self.transport.deliveries.pop_front()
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
        self.run_transport(|transport| {
            transport.send_message(destination, priority, lifetime, payload)
        });
    }

    /// Returns the least time for a message to `origin` and its answer, if a message of that node
    /// has lately arrived here.
    pub fn estimate_round_trip(&self, origin: NodeId) -> Option<Duration> {
        let hop_count = self.transport.reverse_paths.get_hop_count(origin)?;
        Some(to_duration(2 * Micros::from(hop_count) * self.radio.get_hop_delay()))
    }

    /// Returns the messages of this node that no next hop has acknowledged yet, in any order.
    pub fn list_unacknowledged(&self) -> impl Iterator<Item = &[u8]> {
        let is_own_message = |packet: &&Packet| {
            packet.header.name.origin == self.id && packet.header.kind == PayloadKind::Message
        };
        self.transport.packets.values().filter(is_own_message).map(|packet| &packet.payload[..])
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

    /// Returns the longest payload that fits in one frame on the radio.
    pub fn get_max_payload_bytes(&self) -> usize {
        self.borrow_view().get_max_payload_bytes()
    }

    /// Returns the longest payload of an advertisement.
    pub fn max_advertisement_bytes(&self) -> usize {
        self.borrow_view().max_advertisement_bytes()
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

    /// All of `keys` open frames, and the first one seals.
    pub fn set_keys(&mut self, keys: impl IntoIterator<Item = NetworkKey>) {
        self.session.sealer = Sealer::new(keys);
    }

    /// Returns the version of the frames and messages to send, or `None` if this build lacks that
    /// of the fleet.
    pub fn get_protocol(&self) -> Option<u16> {
        self.session.protocol
    }

    pub fn set_protocol(&mut self, protocol: Option<u16>) {
        self.session.protocol = protocol;
    }

    /// Queues a frame of the key exchange like a control frame.
    pub fn send_unsealed_frame(&mut self, frame: Frame) {
        let has_interface = frame.interface == Interface::Radio || self.backbone.is_some();
        if has_interface && self.transport.outbox.len() < MAX_OUTBOX_FRAMES {
            self.transport.outbox.push_back(frame);
        }
    }

    /// Returns a node that has begun to send frames which no key of this one opens.
    pub fn take_new_key_mismatch(&mut self) -> Option<(Interface, NodeId)> {
        self.session.key_mismatches.new_sender.take()
    }

    /// Returns a fingerprint of the key that this node seals with.
    pub fn get_key_id(&self) -> u32 {
        self.session.sealer.get_fingerprint()
    }

    pub fn has_secondary_key(&self) -> bool {
        self.session.sealer.has_secondary_key()
    }

    /// Returns the nodes whose frames of the last 10 s were sealed with a key that this one lacks.
    pub fn list_key_mismatches(&self) -> Vec<NodeId> {
        self.session.key_mismatches.list_senders(self.now).collect()
    }

    /// Returns whether two running nodes were seen to use `id` in the last 10 s.
    pub fn is_duplicate_id(&self, id: NodeId) -> bool {
        self.session.is_duplicate_id(self.now, id)
    }

    /// Returns the totals since the start, by name. They include `relayed_bytes`.
    pub fn get_counters(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.counters.to_pairs()
    }

    fn advance_time(&mut self, now: Now) {
        let time = self.time.local_clock.to_local(now.monotonic);
        self.time.clock.wall_offset = now.wall.0.saturating_sub(time);
        if time - self.now > SECOND {
            // The process was paused. Its candidacies have expired, but their candidates may be
            // well.
            self.election.candidacies.postpone_candidacy(time + 300 * MILLISECOND);
            self.resumed_at = time;
        }
        self.now = self.now.max(time);
        self.radio.clock_offset = self.time.clock.offset;
        if let Some(access) = &mut self.radio.access {
            access.slots.clock_offset = self.time.clock.offset;
            access.advance_time(self.now);
        }
    }
}
