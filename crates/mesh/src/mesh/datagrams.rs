//! Unacknowledged frames to radio neighbours, which leave only when no packet is ready.

use std::time::Duration;

use trackmesh_types::{Frame, FrameKind, Interface, NodeId};
use trackmesh_wire::messages::frame::{Record, encode_into};

use super::Mesh;
use crate::{
    UpstreamNeighbour,
    election::sink_locator::Uplink,
    peer::HOP_COST,
    routing::{offers::RouteKind, routes::Path},
    session::arrival::{Arrival, MAX_LATENESS},
    time::{Micros, NEVER, to_duration},
};

/// Further datagrams are dropped, in each direction.
const MAX_QUEUED_COUNT: usize = 64;
/// The tag of the record and the length of its payload.
const RECORD_OVERHEAD_BYTES: usize = 4;

impl Mesh {
    /// Sends `payload` once to `receiver`, or to all neighbours. It is dropped if it exceeds
    /// [`Self::get_max_datagram_bytes`].
    pub fn send_datagram(&mut self, receiver: Option<NodeId>, kind: FrameKind, payload: Vec<u8>) {
        if payload.len() <= self.get_max_datagram_bytes()
            && self.transport.datagrams.outgoing.len() < MAX_QUEUED_COUNT
        {
            self.transport.datagrams.outgoing.push_back((receiver, kind, payload));
        }
    }

    /// Returns the sender and the payload of the next datagram that has arrived.
    pub fn poll_datagram(&mut self) -> Option<(NodeId, Vec<u8>)> {
        self.transport.datagrams.incoming.pop_front()
    }

    /// Like `poll_datagram`, for the payloads whose first byte is `tag`.
    pub fn poll_tagged_datagram(&mut self, tag: u8) -> Option<Vec<u8>> {
        let incoming = &mut self.transport.datagrams.incoming;
        let index = incoming.iter().position(|(_, payload)| payload.first() == Some(&tag))?;
        incoming.remove(index).map(|(_, payload)| payload)
    }

    pub fn count_queued_datagrams(&self) -> usize {
        self.transport.datagrams.outgoing.len()
    }

    pub fn get_max_datagram_bytes(&self) -> usize {
        self.radio.get_body_capacity().saturating_sub(RECORD_OVERHEAD_BYTES)
    }

    /// Returns the time within which an idle neighbour answers a short frame.
    pub fn get_answer_timeout(&self) -> Duration {
        to_duration(self.radio.get_idle_timeout() + self.radio.get_usual_stall())
    }

    /// Returns the next hop to the sink if that is on the backbone.
    pub fn get_backbone_uplink(&self) -> Option<NodeId> {
        match self.borrow_view().borrow_locator().get_uplink()? {
            Uplink::Backbone(id) => Some(id),
            Uplink::Local => None,
        }
    }

    /// Returns the neighbours with a route to a gateway, by ID. A stalled route counts only if all are.
    /// `excluded_id` is neither a gateway nor a neighbour.
    pub fn list_upstream_neighbours(&self, excluded_id: Option<NodeId>) -> Vec<UpstreamNeighbour> {
        let mut gateways: Vec<_> = self.borrow_view().borrow_locator().get_gateways().collect();
        gateways.retain(|gateway| Some(gateway.id) != excluded_id);
        if gateways.iter().any(|gateway| gateway.route.is_reachable(self.now)) {
            gateways.retain(|gateway| gateway.route.is_reachable(self.now));
        }
        let peers = (self.peers.iter())
            .filter(|(key, peer)| key.interface == Interface::Radio && peer.is_usable(self.now));
        let mut neighbours: Vec<_> = peers
            .filter(|(key, _)| Some(key.id) != excluded_id)
            .filter_map(|(key, peer)| {
                let keys = gateways.iter().map(|gateway| (RouteKind::Anchor, gateway.id));
                let route_cost = keys.filter_map(|key| peer.offers.get_cost(key)).min()?;
                let [link_cost, route_cost] =
                    [Path::to_neighbour(self.now, key.id, peer).cost, route_cost]
                        .map(|cost| f32::from(cost) / f32::from(HOP_COST));
                Some(UpstreamNeighbour { id: key.id, link_cost, route_cost })
            })
            .collect();
        neighbours.sort_by_key(|neighbour| neighbour.id);
        neighbours
    }

    pub(super) fn receive_datagram(&mut self, arrival: Arrival, payload: &[u8]) {
        self.radio.queue.datagram_airtime += self.radio.get_airtime(payload.len());
        if arrival.lateness <= MAX_LATENESS
            && self.accepts_packet(arrival, false)
            && self.transport.datagrams.incoming.len() < MAX_QUEUED_COUNT
        {
            self.transport.datagrams.incoming.push_back((arrival.peer.id, payload.to_vec()));
        }
    }

    pub(super) fn get_datagram_deadline(&self) -> Micros {
        if self.transport.datagrams.outgoing.is_empty() {
            return NEVER;
        }
        self.radio.get_next_send_time(self.now, false)
    }

    pub(super) fn pop_datagram_frame(&mut self) -> Option<Frame> {
        let is_due = self.get_datagram_deadline() <= self.now;
        let (receiver, kind, payload) =
            self.transport.datagrams.outgoing.pop_front_if(|_| is_due)?;
        let mut body = Vec::with_capacity(payload.len() + RECORD_OVERHEAD_BYTES);
        encode_into(&mut body, &Record::Datagram(&payload));
        let interface = Interface::Radio;
        let bytes = self.session.seal_body(self.now, interface, receiver, false, &body);
        let frame = Frame { interface, receiver, kind, bytes };
        Some(self.borrow_transmitter().record_frame(frame, None))
    }
}
