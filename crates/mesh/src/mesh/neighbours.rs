//! The interface of the routing: neighbours, positions and advertisements.

use std::time::Duration;

use trackmesh_types::{FrameKind, FrameLimitStatus, GeoPoint, Interface, NodeId};
use trackmesh_wire::messages::frame::HelloKind;

use super::Mesh;
use crate::{
    Advertisement, KnownAdvertisement, MAX_BEACON_PAYLOAD_BYTES, Neighbour,
    peer::{HOP_COST, Peer},
    peer_key::PeerKey,
    routing::offers::RouteKind,
    session::seal::SEAL_OVERHEAD_BYTES,
    time::{LONG_AGO, MILLISECOND, Micros, SECOND, to_duration},
};

/// With longer frames, the first hellos of some 30 neighbours take most of the first cycle.
const MAX_FAST_AIRTIME: Micros = 5 * MILLISECOND / 2;

impl Mesh {
    /// Tells the neighbours that `byte_count` bytes of tracks will pass this radio in the next cycle,
    /// which no measurement shows yet. Call it between the two beacons of a cycle.
    pub fn expect_tracks(&mut self, byte_count: usize) {
        self.radio.expect_load(self.radio.get_airtime(byte_count));
    }

    /// Returns the time from the start of a cycle after which tracks for the sink would arrive with
    /// the last ones of that cycle, or `None` without a route to a gateway.
    pub fn estimate_departure_deadline(&self) -> Option<Duration> {
        let view = self.borrow_view();
        let router = view.borrow_router();
        Some(to_duration(router.estimate_departure_deadline(router.get_gateway_cost())?.max(0)))
    }

    /// Returns the whole cycles that pass at a start before neighbours have each other's beacon
    /// payloads. It depends on the radio rate alone, so all nodes of a network agree on it.
    pub fn count_discovery_cycles(&self) -> u64 {
        (self.radio.get_full_airtime() > MAX_FAST_AIRTIME).into()
    }

    /// Looks on the backbone for a root that `set_replicas` does not name, such as one that is to
    /// become a member. It creates no peer, because a silent backbone peer gets nothing by radio.
    pub fn discover_backbone_peer(&mut self, id: NodeId) {
        if self.backbone.is_some()
            && !self.time.replicas.contains_key(&id)
            && self.borrow_view().borrow_locator().get_backbone_peer(id).is_none()
        {
            let receiver = Some(PeerKey::on_backbone(id));
            self.run_routing(|routing| {
                routing.send_hello(receiver, HelloKind::Request, FrameKind::Control)
            });
        }
    }

    /// Lists the links that drop frames of the configured length.
    pub fn list_frame_limits(&self) -> Vec<FrameLimitStatus> {
        let describe = |(key, peer): (&PeerKey, &Peer)| {
            let max_bytes = peer.link.frame_limit.get_passed_body_bytes()? + SEAL_OVERHEAD_BYTES;
            let is_backbone = key.interface == Interface::Backbone;
            Some(FrameLimitStatus { id: key.id, is_backbone, max_bytes })
        };
        self.peers.iter().filter_map(describe).collect()
    }

    /// Returns whether the radio loses most frames of all neighbours.
    pub fn is_jammed(&self) -> bool {
        self.routing.jam_detector.is_jammed()
    }

    /// Like `is_jammed`, but false for the short verdict that follows a pause or a cut.
    pub fn is_jamming_sustained(&self) -> bool {
        self.routing.jam_detector.is_sustained()
    }

    /// Returns whether the advertisement of another node has changed since the last call.
    pub fn take_advertisement_change(&mut self) -> bool {
        std::mem::take(&mut self.routing.advertisements.has_changed)
    }

    pub fn get_position(&self) -> Option<GeoPoint> {
        self.routing.position
    }

    pub fn set_position(&mut self, position: GeoPoint) {
        self.routing.position = Some(position).filter(|position| position.is_valid());
    }

    /// Sets what the neighbours read in [`Neighbour::payload`] after the next beacon.
    /// Bytes past [`MAX_BEACON_PAYLOAD_BYTES`] are cut off.
    pub fn set_beacon_payload(&mut self, mut payload: Vec<u8>) {
        payload.truncate(MAX_BEACON_PAYLOAD_BYTES);
        self.routing.beacon_payload = payload;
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
            advertisement.payload.truncate(self.borrow_view().max_advertisement_bytes());
        }
        if self.routing.advertisements.set_own(advertisement, self.routing.position) {
            self.routing.schedule.advertise_at = self.now;
        }
    }

    /// Returns the advertisements of other nodes, ascending by origin.
    pub fn get_advertisements(&self) -> impl Iterator<Item = KnownAdvertisement<'_>> {
        self.routing.routes.iter(RouteKind::Advertiser).filter_map(|(origin, route)| {
            let content = self.routing.advertisements.get(origin)?.content.as_ref()?;
            let path = route.get_path(self.now)?;
            Some(KnownAdvertisement {
                origin,
                payload: &content.payload,
                cost: f32::from(path.cost) / f32::from(HOP_COST),
                hop_count: path.hop_count,
                age: to_duration(self.now - route.advanced_at),
                is_reachable: route.is_reachable(self.now),
            })
        })
    }
}
