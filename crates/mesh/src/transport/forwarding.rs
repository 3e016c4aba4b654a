//! The life of a packet on this node: acceptance, attempts, and delivery or failure.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use smallvec::SmallVec;
use trackmesh_types::{Interface, NodeId};
use trackmesh_wire::messages::frame::{
    MAX_PATH_LENGTH, PacketHeader, PacketName, PayloadKind, Target,
};

use super::{
    link::{PacketCopy, QueueEntry},
    link_scheduler::TRACKS_PHASE,
    packet::{Class, MAX_PACKET_LIFETIME, Packet, PacketId, SeenPacket, get_deviation},
    part::Transport,
    transfer::MAX_TRANSFER_LIFETIME,
};
use crate::{
    Destination, MeshEvent, Priority,
    election::sink_locator::Uplink,
    event::PartEvent,
    peer::HOP_COST,
    peer_key::PeerKey,
    routing::{
        attempt::{MAX_RETARGET_COUNT, Transmission},
        offers::{MAX_HOP_COUNT, RouteKind},
    },
    session::arrival::Arrival,
    time::{MILLISECOND, Micros, SECOND, decode_age},
};

/// The most packets that a radar holds. A replica holds more, for its transfers on the backbone.
const MAX_PACKETS: usize = 2048;
const MAX_REPLICA_PACKETS: usize = 32_768;

/// Attempts at one node, after which the packet is treated as if it had no next hop.
const MAX_TRIED_HOPS: usize = 12;
const PARK_TIME: Micros = 20 * MILLISECOND;
const MAX_PARK_COUNT: u8 = 3;
/// The least time that a relay holds a background packet for the sink, for others to share its frame.
const BATCH_TIME: Micros = 12 * MILLISECOND;

impl Transport<'_> {
    pub fn send_message(
        &mut self,
        destination: Destination,
        priority: Priority,
        lifetime: Duration,
        payload: Vec<u8>,
    ) {
        self.counters.messages_sent += 1;
        let expires_at =
            self.now + lifetime.as_micros().min(MAX_TRANSFER_LIFETIME as u128) as Micros;
        if self.borrow_view().borrow_locator().is_local(destination) {
            self.deliver(self.id, payload);
        } else if payload.len() <= self.borrow_view().get_packet_capacity() {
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

    /// Drops all queued messages, since their labels are track IDs of the previous epoch.
    pub fn drop_queued_messages(&mut self) {
        self.transport.packets.values_mut().for_each(|packet| packet.expires_at = self.now);
        self.remove_expired_packets();
        self.transport.outgoing = Default::default();
        self.transport.reassembler = Default::default();
        self.transport.deliveries.clear();
    }

    pub fn take_sequence(&mut self) -> u32 {
        self.transport.next_sequence = self.transport.next_sequence.wrapping_add(1);
        self.transport.next_sequence
    }

    pub fn originate_packet(
        &mut self,
        destination: Destination,
        priority: Priority,
        kind: PayloadKind,
        expires_at: Micros,
        payload: Bytes,
    ) {
        let target = match destination {
            Destination::Node(node) => Target::Node(node),
            // A gateway that names itself is replaced at the first attempt, if there is another.
            Destination::Sink => Target::Sink {
                gateway: self.choose_gateway(priority, &[]).unwrap_or(self.id),
                retarget_count: 0,
                abandoned: None,
            },
        };
        let cycle = self.borrow_view().get_cycle();
        let header = PacketHeader {
            name: PacketName { origin: self.id, sequence: self.take_sequence() },
            target,
            priority,
            kind,
            cycle: cycle as u8,
            lifetime_ms: 0,
            hop_count: 0,
            detour_count: 0,
            path: SmallVec::new(),
        };
        self.accept_packet(Packet::new(
            header,
            payload,
            cycle,
            self.now..expires_at.min(self.now + MAX_PACKET_LIFETIME),
        ));
    }

    pub fn receive_packet(&mut self, arrival: Arrival, mut header: PacketHeader, payload: &[u8]) {
        let (now, name, sender) = (self.now, header.name, arrival.peer.id);
        let expires_at =
            now - arrival.lateness + decode_age(header.lifetime_ms).min(MAX_PACKET_LIFETIME);
        if expires_at <= now || header.hop_count >= MAX_HOP_COUNT {
            return self.counters.messages_expired += 1;
        }
        let is_delivered = self.is_target(header.target);
        let is_duplicate = |seen: &mut SeenPacket| {
            if is_delivered { seen.is_delivered } else { !seen.needs_relay(&header, sender) }
        };
        if self.transport.seen_packets.get_mut(name).is_some_and(is_duplicate) {
            return self.counters.messages_duplicated += 1;
        }
        let seen =
            SeenPacket { is_delivered, deviation: get_deviation(&header), ..SeenPacket::default() };
        self.transport.seen_packets.insert(now, name, seen);
        if name.origin != self.id
            && self.transport.reverse_paths.record_packet(now, name, header.hop_count, arrival.peer)
        {
            self.events.push_back(PartEvent::DuplicateId(name.origin));
        }
        let own_cycle = self.borrow_view().get_cycle();
        let cycle = own_cycle + i64::from(header.cycle.wrapping_sub(own_cycle as u8) as i8).min(1);
        if is_delivered {
            if header.priority == Priority::Tracks && matches!(header.target, Target::Sink { .. }) {
                self.transport
                    .arrivals
                    .record_arrival(self.time.clock.to_network_time(now) - cycle * SECOND);
            }
            return self.deliver_packet(&header, payload);
        }
        if payload.len() > self.borrow_view().get_max_payload_bytes() {
            return self.counters.messages_overflowed += 1;
        }
        self.counters.relayed_bytes += payload.len() as u64;
        self.correct_offer(arrival.peer, header.target);
        header.hop_count += 1;
        if sender != name.origin {
            header.path.push(sender);
        }
        header.path.drain(..header.path.len().saturating_sub(MAX_PATH_LENGTH));
        if let Target::NodeVia { node, waypoint } = header.target
            && waypoint == self.id
        {
            header.target = Target::Node(node);
        }
        self.accept_packet(Packet::new(
            header,
            Bytes::copy_from_slice(payload),
            cycle,
            now..expires_at,
        ));
    }

    fn is_target(&self, target: Target) -> bool {
        match target {
            Target::Node(node) | Target::NodeVia { node, .. } => node == self.id,
            Target::Sink { .. } => {
                self.borrow_view().borrow_locator().get_uplink() == Some(Uplink::Local)
            }
        }
    }

    fn deliver_packet(&mut self, header: &PacketHeader, payload: &[u8]) {
        let origin = header.name.origin;
        let result = match header.kind {
            PayloadKind::Message => return self.deliver(origin, payload.to_vec()),
            PayloadKind::Fragment | PayloadKind::BulkFragment => postcard::take_from_bytes(payload)
                .map(|(fragment, data)| self.handle_fragment(origin, fragment, data)),
            PayloadKind::TransferStatus => postcard::from_bytes(payload)
                .map(|status| self.handle_transfer_status(origin, &status)),
            PayloadKind::TimeProbe => postcard::from_bytes(payload)
                .map(|probe| self.events.push_back(PartEvent::ProbeReceived { origin, probe })),
        };
        self.counters.frames_malformed += u64::from(result.is_err());
    }

    pub fn deliver(&mut self, origin: NodeId, payload: Vec<u8>) {
        self.counters.messages_delivered += 1;
        self.transport.deliveries.push_back(MeshEvent::Delivered { origin, payload });
    }

    pub fn report_undeliverable(&mut self, destination: Destination, payload: Vec<u8>) {
        tracing::debug!(?destination, byte_count = payload.len(), "a message is undeliverable");
        self.counters.messages_undeliverable += 1;
        self.transport.deliveries.push_back(MeshEvent::Undeliverable { destination, payload });
    }

    fn accept_packet(&mut self, packet: Packet) {
        let max_count = if self.is_replica { MAX_REPLICA_PACKETS } else { MAX_PACKETS };
        if self.transport.packets.len() >= max_count {
            self.evict_packets(max_count * 7 / 8);
        }
        self.transport.next_packet_id += 1;
        self.start_attempt(self.transport.next_packet_id, packet);
    }

    /// Keeps the `kept_count` packets that would leave first.
    fn evict_packets(&mut self, kept_count: usize) {
        let mut keys: Vec<_> = self
            .transport
            .packets
            .iter()
            .map(|(&id, packet)| (packet.get_class(false), id))
            .collect();
        keys.sort_unstable();
        for (_, id) in keys.split_off(kept_count) {
            self.transport.packets.remove(&id);
            self.counters.messages_overflowed += 1;
        }
        self.remove_expired_packets();
    }

    pub fn remove_expired_packets(&mut self) {
        let count = self.transport.packets.len();
        self.transport.packets.retain(|_, packet| self.now < packet.expires_at);
        self.counters.messages_expired += (count - self.transport.packets.len()) as u64;
        self.transport.parked_packets.retain(|(_, id)| self.transport.packets.contains_key(id));
        for key in &self.transport.active_links {
            if let Some(peer) = self.peers.get_mut(key) {
                peer.link.retain_entries(|id| self.transport.packets.contains_key(&id));
            }
        }
    }

    /// Queues the next round of copies of a packet that is not in `self.transport.packets`.
    fn start_attempt(&mut self, id: PacketId, mut packet: Packet) {
        if self.now >= packet.expires_at {
            return self.counters.messages_expired += 1;
        }
        packet.attempt = packet.attempt.wrapping_add(1);
        packet.pending_count = 0;
        let mut plan = SmallVec::new();
        if packet.tried_hops.len() < MAX_TRIED_HOPS && self.is_gateway_valid(packet.header.target) {
            plan = self.borrow_view().borrow_router().plan_attempt(&packet);
        }
        if plan.is_empty() && self.retarget_packet(&mut packet) {
            plan = self.borrow_view().borrow_router().plan_attempt(&packet);
        }
        if plan.is_empty() {
            return self.park_packet(id, packet);
        }
        self.counters.retransmissions += u64::from(!packet.tried_hops.is_empty());
        for transmission in plan {
            self.enqueue_copies(id, &mut packet, &transmission);
        }
        self.transport.packets.insert(id, packet);
    }

    fn is_gateway_valid(&self, target: Target) -> bool {
        let Target::Sink { gateway: id, .. } = target else { return true };
        self.borrow_view().borrow_locator().get_uplink().is_some()
            || self.borrow_view().borrow_locator().get_gateways().any(|gateway| gateway.id == id)
    }

    /// Points a packet for the sink at another gateway. Returns whether there is one.
    fn retarget_packet(&mut self, packet: &mut Packet) -> bool {
        let header = &mut packet.header;
        let Target::Sink {
            gateway: current,
            retarget_count: count @ ..MAX_RETARGET_COUNT,
            abandoned,
        } = header.target
        else {
            return false;
        };
        let excluded = [Some(current), abandoned.filter(|_| packet.park_count == 0)];
        let Some(gateway) = self.choose_gateway(header.priority, &excluded) else {
            return false;
        };
        header.target =
            Target::Sink { gateway, retarget_count: count + 1, abandoned: Some(current) };
        header.detour_count = 0;
        header.path.clear();
        packet.tried_hops.clear();
        true
    }

    /// Holds a packet without a next hop for a later attempt, or gives it up.
    fn park_packet(&mut self, id: PacketId, mut packet: Packet) {
        let header = &packet.header;
        let destination = match header.target {
            Target::Node(node) | Target::NodeVia { node, .. } => Destination::Node(node),
            Target::Sink { .. } => Destination::Sink,
        };
        if self.borrow_view().borrow_locator().is_local(destination) {
            return self.deliver_packet(header, &packet.payload);
        }
        if let Some(park_time) = self.choose_park_time(destination, &packet) {
            if !packet.tried_hops.is_empty() || packet.header.detour_count > 0 {
                packet.start_detour_round(match (destination, packet.header.priority) {
                    (Destination::Sink, _) => 8,
                    (_, Priority::Tracks) => 1,
                    // The repair of a fragment between replicas holds up a picture for far longer.
                    (Destination::Node(node), _) if self.is_reachable_anchor(node) => 4,
                    _ => 2,
                });
            }
            packet.park_count = packet.park_count.saturating_add(1);
            packet.tried_hops.clear();
            self.transport.parked_packets.insert((self.now + park_time, id));
            self.transport.packets.insert(id, packet);
        } else if header.kind == PayloadKind::Message {
            self.report_undeliverable(destination, packet.payload.into());
        }
    }

    fn is_reachable_anchor(&self, node: NodeId) -> bool {
        self.routing
            .routes
            .get((RouteKind::Anchor, node))
            .is_some_and(|route| route.is_reachable(self.now))
    }

    /// Returns `None` if the packet is to be given up.
    fn choose_park_time(&self, destination: Destination, packet: &Packet) -> Option<Micros> {
        let park_time = PARK_TIME * Micros::from(packet.park_count.saturating_sub(2).clamp(1, 5));
        let has_parks_left = packet.park_count < MAX_PARK_COUNT;
        match destination {
            Destination::Sink => (has_parks_left
                || self.borrow_view().borrow_locator().get_gateways().next().is_some())
            .then_some(park_time),
            // The node can send tracks elsewhere, so they wait only if the receiver may be stalled.
            Destination::Node(_) if packet.header.priority == Priority::Tracks => {
                Some(self.radio.get_longest_stall())
                    .filter(|&stall| stall > PARK_TIME && packet.park_count == 0)
            }
            Destination::Node(_)
                if packet.header.detour_count > 0
                    && self.borrow_view().borrow_router().limits_detours(packet) =>
            {
                None
            }
            Destination::Node(_) => has_parks_left.then_some(park_time),
        }
    }

    pub fn retry_parked_packets(&mut self) {
        while let Some(&(time, id)) = self.transport.parked_packets.first()
            && time <= self.now
        {
            self.transport.parked_packets.pop_first();
            if let Some(packet) = self.transport.packets.remove(&id) {
                self.start_attempt(id, packet);
            }
        }
    }

    fn enqueue_copies(&mut self, id: PacketId, packet: &mut Packet, transmission: &Transmission) {
        let key = transmission.peer;
        let airtime =
            self.borrow_view().get_medium(key.interface).get_airtime(packet.payload.len());
        let Some(peer) = self.peers.get_mut(&key) else { return };
        let is_batched = packet.get_class(false) == Class::Background
            && matches!(packet.header.target, Target::Sink { .. })
            && packet.header.hop_count > 0
            && packet.tried_hops.is_empty()
            && !transmission.is_near_expiry
            // An open cycle may be waiting for the rows that a head has deferred.
            && self.time.clock.get_phase(self.now) > TRACKS_PHASE;
        if is_batched && peer.link.get_queued_airtime() == 0 {
            peer.link.hold_until = self.now + BATCH_TIME.max(5 * self.radio.get_full_airtime());
        }
        for index in 0..transmission.copy_count {
            let is_spare = index > 0 && transmission.has_spare_copies;
            let copy = PacketCopy { packet: id, attempt: packet.attempt };
            let entry = QueueEntry { copy, heading: transmission.heading, airtime };
            peer.link.enqueue((packet.get_class(is_spare), id, index), entry);
            packet.pending_count += u8::from(!is_spare);
        }
        if let Some(access) = &mut self.radio.access
            && key.interface == Interface::Radio
            && packet.is_new()
            && packet.attempt == 1
        {
            access.record_new_packet(self.now);
        }
        packet.tried_hops.push(key);
        packet.backup_hop = transmission.backup_hop;
        packet
            .backup_hops
            .extend(packet.backup_hop.filter(|hop| !packet.backup_hops.contains(hop)));
        self.transport.active_links.insert(key);
        if let Some(seen) = self.transport.seen_packets.get_mut(packet.header.name) {
            let hops =
                [(&mut seen.next_hops, Some(key.id)), (&mut seen.backup_hops, packet.backup_hop)];
            for (last_hops, hop) in hops {
                if hop.is_some() && last_hops[0] != hop {
                    *last_hops = [hop, last_hops[0]];
                }
            }
        }
    }

    /// Starts the next attempt once every copy of the current one is lost.
    pub fn handle_lost_copy(&mut self, copy: PacketCopy) {
        let Some(packet) = self
            .transport
            .packets
            .get_mut(&copy.packet)
            .filter(|packet| packet.attempt == copy.attempt)
        else {
            return;
        };
        packet.pending_count = packet.pending_count.saturating_sub(1);
        if packet.pending_count == 0
            && let Some(packet) = self.transport.packets.remove(&copy.packet)
        {
            self.start_attempt(copy.packet, packet);
        }
    }

    /// A neighbour that hands this node a packet is no nearer to its target, whatever its last
    /// hello said. Until its next one, that keeps other packets out of a loop.
    fn correct_offer(&mut self, sender: PeerKey, target: Target) {
        let (Target::Sink { gateway: id, .. } | Target::Node(id)) = target else { return };
        let key = (RouteKind::Anchor, id);
        let path = self.routing.routes.get(key).and_then(|route| route.best_path);
        if let Some((path, peer)) = path.zip(self.peers.get_mut(&sender)) {
            peer.offers.raise_cost(key, path.cost.saturating_add(HOP_COST));
        }
    }

    pub fn choose_gateway(
        &mut self,
        priority: Priority,
        excluded: &[Option<NodeId>],
    ) -> Option<NodeId> {
        let random_bits = self.rng.random();
        self.borrow_view().borrow_router().choose_gateway(priority, excluded, random_bits)
    }
}
