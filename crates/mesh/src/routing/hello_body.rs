//! Fills the frames of a hello with this node's state, links and routes.

use smallvec::SmallVec;
use trackmesh_types::{FrameKind, Interface, NodeId};
use trackmesh_wire::messages::frame::{
    Cost, Hello, HelloKind, NodeState, Record, RouteRecord, RouteRole, encode_into,
    get_encoded_size, route_list,
};

use super::{offers::RouteKind, part::Routing};
use crate::{
    peer::GOOD_LINK_COST,
    peer_key::PeerKey,
    time::{Micros, SECOND, encode_age},
};

/// The record tag, the kind and the lengths of the three lists.
const HELLO_OVERHEAD_BYTES: usize = 12;

impl Routing<'_> {
    /// Sends a hello to `receiver` or to all radio neighbours, in as many frames as it takes.
    /// Returns their airtime.
    pub fn send_hello(
        &mut self,
        receiver: Option<PeerKey>,
        kind: HelloKind,
        frame_kind: FrameKind,
    ) -> Micros {
        let interface = receiver.map_or(Interface::Radio, |key| key.interface);
        let (mut echoes, mut links) = self.list_links(receiver);
        let mut routes = Vec::new();
        if matches!(kind, HelloKind::Heartbeat { .. }) {
            links.clear();
        } else if interface == Interface::Radio {
            routes = self.make_route_records();
        }
        let capacity = self.compute_control_capacity(interface);
        let mut bodies = SmallVec::<[Vec<u8>; 1]>::new();
        let (mut kind, mut state) = (kind, Some(self.make_node_state()));
        loop {
            let mut room = capacity.saturating_sub(HELLO_OVERHEAD_BYTES + get_encoded_size(&state));
            let hello = Hello {
                kind: std::mem::replace(&mut kind, HelloKind::Statement),
                state: state.take(),
                echoes: take_fitting(&mut echoes, &mut room, get_encoded_size),
                links: take_fitting(&mut links, &mut room, get_encoded_size),
                routes: take_fitting(&mut routes, &mut room, route_list::compute_max_bytes),
            };
            if hello.state.is_none()
                && hello.echoes.len() + hello.links.len() + hello.routes.len() == 0
            {
                break;
            }
            let mut body = Vec::with_capacity(capacity - room);
            encode_into(&mut body, &Record::Hello(hello));
            bodies.push(body);
        }
        drop(state);
        if interface == Interface::Backbone {
            let is_reached =
                |&id: &NodeId| self.borrow_view().borrow_locator().get_backbone_peer(id).is_some();
            let ids = self.time.replicas.keys().copied().filter(is_reached).collect();
            encode_into(&mut bodies[0], &Record::BackbonePeers(ids));
        }
        let airtime = bodies
            .iter()
            .map(|body| self.borrow_view().get_medium(interface).get_airtime(body.len()))
            .sum();
        for body in bodies {
            self.send_control_frame(interface, receiver.map(|key| key.id), frame_kind, body);
        }
        airtime
    }

    /// Returns the longest body that every link of `interface` carries in one frame.
    pub fn compute_control_capacity(&self, interface: Interface) -> usize {
        let peers = self.peers.iter().filter(|(key, _)| key.interface == interface);
        let limits = peers.filter_map(|(_, peer)| peer.link.frame_limit.get_max_body_bytes());
        limits.fold(self.borrow_view().get_medium(interface).get_body_capacity(), usize::min)
    }

    fn make_node_state(&self) -> NodeState<'_> {
        NodeState {
            time_offset: self.time.clock.offset,
            cycle_offset_s: self.time.clock.cycle_offset / SECOND,
            is_time_confirmed: self.time.clock.is_confirmed,
            time_evidence: self.time.clock.get_evidence(self.now).encode_flags(),
            position: self.routing.position.map(Into::into),
            queue_profile: self.radio.queue_profile.encode(),
            load: self.radio.queue.meter.report,
            track_load_ms: encode_age(self.radio.get_advertised_load()),
            hello_delay_ms: encode_age(self.radio.queue.get_hello_delay(self.now)),
            path_delay_ms: encode_age(self.borrow_view().get_path_delay()),
            flags: (u8::from(self.sends_heartbeats()) * NodeState::SENDS_HEARTBEATS)
                | (u8::from(self.borrow_view().borrow_locator().is_sink()) * NodeState::IS_SINK),
            candidacies: self.election.candidacies.make_records(self.now),
            epochs: Some((
                self.election.epochs.epoch.unwrap_or_default(),
                self.borrow_view().make_rival_record(),
            ))
            .filter(|epochs| *epochs != Default::default()),
            payload: &self.routing.beacon_payload,
        }
    }

    fn make_route_records(&self) -> Vec<RouteRecord> {
        let own_record = self.election.sink.role.map(|role| self.make_own_route_record(role));
        let anchors = self
            .routing
            .routes
            .iter(RouteKind::Anchor)
            .filter(|(_, route)| self.is_anchor_role(route.role));
        let anchors = anchors.filter_map(|(origin, route)| route.make_record(self.now, origin));
        let mut records: Vec<_> =
            own_record.into_iter().chain(anchors).chain(self.make_advertiser_records()).collect();
        // A packet that a busy node relays waits for about a fifth of that node's load.
        let load_cost = self
            .borrow_view()
            .borrow_router()
            .to_cost(self.radio.load / 5)
            .min((4 * GOOD_LINK_COST).into()) as Cost;
        for record in records.iter_mut().filter(|record| record.origin != self.id) {
            record.cost = record.cost.saturating_add(load_cost);
        }
        records
    }

    pub fn make_own_route_record(&self, role: RouteRole) -> RouteRecord {
        RouteRecord { origin: self.id, age_ms: 0, cost: 0, hop_count: 0, role }
    }

    /// Returns whether routes to a node with `role` cross the whole network. Those to a radar do
    /// so only while its candidacy stands.
    pub fn is_anchor_role(&self, role: RouteRole) -> bool {
        match role {
            RouteRole::Advertiser { .. } => false,
            RouteRole::PartialGateway { root, is_replica: false, .. } => {
                self.election.candidacies.has_candidacy_of(root)
            }
            _ => true,
        }
    }
}

/// Removes items from the end of `items` while their encodings fit in `room` bytes.
fn take_fitting<T>(items: &mut Vec<T>, room: &mut usize, get_size: fn(&T) -> usize) -> Vec<T> {
    let fits = |item: &&T| room.checked_sub(get_size(item)).inspect(|&rest| *room = rest).is_some();
    let count = items.iter().rev().take_while(fits).count();
    items.split_off(items.len() - count)
}
