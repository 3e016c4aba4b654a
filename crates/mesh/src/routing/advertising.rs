//! Floods changed advertisements through their scopes, and repairs what the flood missed.

use rand::Rng;
use trackmesh_types::{FrameKind, GeoPoint, Interface, NodeId};
use trackmesh_wire::messages::frame::{
    AdvertisementRecord, Record, RouteRecord, RouteRole, encode_into, get_encoded_size,
};

use super::{
    discovery::Witness,
    offers::{RouteKind, get_route_key, is_valid_route},
    part::Routing,
};
use crate::{
    MAX_SCOPE_DISCS,
    peer_key::PeerKey,
    session::arrival::Arrival,
    time::{MILLISECOND, NEVER, encode_age},
};

impl Routing<'_> {
    pub fn refresh_advertisements(&mut self) {
        self.routing.advertisements.refresh(
            self.routing.position.map(GeoPoint::to_ecef),
            |origin| {
                let route = self.routing.routes.get((RouteKind::Advertiser, origin))?;
                Some(route.best_path.map_or(u8::MAX, |path| path.hop_count))
            },
        );
    }

    /// Returns the routes that this node offers to itself and to other advertisers.
    pub fn make_advertiser_records(&self) -> impl Iterator<Item = RouteRecord> {
        let origins = self
            .routing
            .routes
            .iter(RouteKind::Advertiser)
            .map(|(origin, _)| origin)
            .chain([self.id]);
        origins
            .filter(|&origin| {
                self.routing
                    .advertisements
                    .get(origin)
                    .is_some_and(|stored| stored.content.is_some())
            })
            .filter_map(|origin| self.make_advertiser_record(origin))
    }

    fn make_advertiser_record(&self, origin: NodeId) -> Option<RouteRecord> {
        let stored = self.routing.advertisements.get(origin).filter(|stored| stored.is_relayed)?;
        let role = RouteRole::Advertiser { version: stored.version };
        if origin == self.id {
            return Some(self.make_own_route_record(role));
        }
        let record = self
            .routing
            .routes
            .get((RouteKind::Advertiser, origin))?
            .make_record(self.now, origin)?;
        // A newer sign of the origin may have named another version, and does not confirm this one.
        let age_ms = record.age_ms.max(encode_age(self.now - stored.confirmed_at));
        Some(RouteRecord { role, age_ms, ..record })
    }

    fn make_advertisement(&self, origin: NodeId) -> Option<Record<'static>> {
        let content = self.routing.advertisements.get(origin)?.content.clone();
        Some(Record::Advertisement(AdvertisementRecord {
            route: self.make_advertiser_record(origin)?,
            content,
        }))
    }

    pub fn broadcast_advertisements(&mut self) {
        let capacity = self.compute_control_capacity(Interface::Radio);
        let mut bodies: Vec<Vec<u8>> = Vec::new();
        for origin in self.routing.advertisements.take_broadcasts() {
            let Some(record) = self.make_advertisement(origin) else { continue };
            let size = get_encoded_size(&record);
            if bodies.last().is_none_or(|body| body.len() + size > capacity) {
                bodies.push(Vec::new());
            }
            encode_into(bodies.last_mut().expect("a body was just added"), &record);
        }
        let copy_count = self.count_broadcast_copies();
        for body in bodies.iter().cycle().take(bodies.len() * copy_count) {
            self.send_control_frame(Interface::Radio, None, FrameKind::Control, body.clone());
        }
    }

    pub fn send_advertisement(&mut self, receiver: PeerKey, origin: NodeId) {
        if let Some(record) = self.make_advertisement(origin) {
            self.send_record(receiver, &record);
        }
    }

    fn send_record(&mut self, receiver: PeerKey, record: &Record) {
        let mut body = Vec::new();
        encode_into(&mut body, record);
        self.send_control_frame(receiver.interface, Some(receiver.id), FrameKind::Control, body);
    }

    pub fn request_advertisement(&mut self, receiver: PeerKey, origin: NodeId) {
        if self.routing.advertisements.start_request(self.now, origin) {
            self.send_record(receiver, &Record::AdvertisementRequest(origin));
        }
    }

    /// Returns whether the record names a version that this node lacks.
    pub fn add_advertiser_record(&mut self, witness: Witness, record: &RouteRecord) -> bool {
        let RouteRole::Advertiser { version } = record.role else { return false };
        let confirmed_at = witness.get_confirmation_time(record.age_ms);
        self.routing.routes.add_record(self.now, witness.link, record, confirmed_at);
        self.routing.advertisements.check_version(record.origin, version, confirmed_at)
            && self.routing.routes.get(get_route_key(record)).is_some()
    }

    pub fn handle_advertisement(&mut self, arrival: Arrival, record: AdvertisementRecord) {
        let AdvertisementRecord { route, content } = record;
        let RouteRole::Advertiser { version } = route.role else { return };
        let is_within_limits = content.as_ref().is_none_or(|content| {
            content.discs.len() <= MAX_SCOPE_DISCS
                && content.payload.len() <= self.borrow_view().max_advertisement_bytes()
        });
        if !is_within_limits || !is_valid_route(&route) || route.origin == self.id {
            return;
        }
        let Some(witness) = self.add_offers(arrival, &[route]) else { return };
        if self.add_advertiser_record(witness, &route) {
            let confirmed_at = witness.get_confirmation_time(route.age_ms);
            let path =
                self.routing.routes.get(get_route_key(&route)).and_then(|route| route.best_path);
            let stored =
                self.routing.advertisements.store(route.origin, version, content, confirmed_at);
            stored.update_scope(
                path.map_or(u8::MAX, |path| path.hop_count),
                self.routing.position.map(GeoPoint::to_ecef),
            );
            // A new delay for each advertisement would leave a burst no time for suppression.
            if stored.is_relayed && self.routing.schedule.advertise_at == NEVER {
                self.routing.schedule.advertise_at =
                    self.now + self.rng.random_range(2 * MILLISECOND..30 * MILLISECOND);
            }
        }
        self.routing.advertisements.count_copy(route.origin, version);
    }
}
