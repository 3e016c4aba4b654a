//! Distance vectors to a set of origins, with every neighbour's offer kept as a possible next hop.

use std::mem::discriminant;

use rustc_hash::FxHashMap;
use trackmesh_types::NodeId;
use trackmesh_wire::messages::frame::{Cost, PacketName, RouteRecord, RouteRole};

use super::offers::{MAX_ROUTES, RouteKey, RouteKind, get_route_key};
use crate::{
    peer::{HOP_COST, Peer},
    peer_key::PeerKey,
    time::{LONG_AGO, MILLISECOND, Micros, SECOND, encode_age},
};

pub type Peers = FxHashMap<PeerKey, Peer>;

/// An origin is unreachable when no newer sign of it has arrived for this long.
const STALL_TIMEOUT: Micros = 1700 * MILLISECOND;
/// Replaces `STALL_TIMEOUT` where so few neighbours offer the route that loss alone can stall it.
const SPARSE_STALL_TIMEOUT: Micros = 2700 * MILLISECOND;
/// Replaces it from `DISTANT_HOP_COUNT` hops to an advertiser. Its signs travel against the round of
/// beacons, through relays that may offer routes only once a cycle.
const DISTANT_STALL_TIMEOUT: Micros = 2200 * MILLISECOND;
const DISTANT_HOP_COUNT: u8 = 3;
const SPARSE_OFFER_COUNT: u8 = 3;
/// A stalled route is still offered for this long, because it may still work.
const OFFER_TIMEOUT: Micros = 5 * SECOND;
/// A stalled route is remembered for this long, so that a neighbour's old offer cannot revive it.
const REMOVAL_TIMEOUT: Micros = 15 * SECOND;
/// Smaller advances of a confirmation time are the same sign over a faster path.
const MIN_ADVANCE: Micros = 100 * MILLISECOND;

/// A route through one neighbour.
#[derive(Clone, Copy)]
pub struct Path {
    pub next_hop: NodeId,
    pub cost: Cost,
    pub hop_count: u8,
}

impl Path {
    /// Returns the path that ends at the neighbour.
    pub fn to_neighbour(now: Micros, next_hop: NodeId, peer: &Peer) -> Self {
        // One lost beacon is usually chance, and should not move the routes of other nodes.
        let outage_cost = peer.count_missed_beacons(now).saturating_sub(1) * 2 * HOP_COST;
        Self { next_hop, cost: peer.get_cost() + outage_cost, hop_count: 1 }
    }

    fn extend(self, cost: Cost, hop_count: u8) -> Self {
        Self { cost: self.cost.saturating_add(cost), hop_count: self.hop_count + hop_count, ..self }
    }
}

pub struct Route {
    /// The last time at which the origin is known to have been joined to this node both ways.
    pub confirmed_at: Micros,
    /// When `confirmed_at` last advanced.
    pub advanced_at: Micros,
    /// When the origin last became reachable, or changed the kind of its role.
    pub reachable_at: Micros,
    /// `confirmed_at` as of `advanced_at`.
    advanced_to: Micros,
    /// The role as of `confirmed_at`.
    pub role: RouteRole,
    /// The best path as of the last hello that this node sent, or any better one since.
    pub best_path: Option<Path>,
    offer_count: u8,
}

impl Route {
    pub fn is_reachable(&self, now: Micros) -> bool {
        let is_distant = self.best_path.is_some_and(|path| path.hop_count >= DISTANT_HOP_COUNT);
        let timeout = match self.role {
            _ if self.offer_count < SPARSE_OFFER_COUNT => SPARSE_STALL_TIMEOUT,
            RouteRole::Advertiser { .. } if is_distant => DISTANT_STALL_TIMEOUT,
            _ => STALL_TIMEOUT,
        };
        now - self.advanced_at < timeout
    }

    /// Returns the best path, unless the route has stalled for too long to be used.
    pub fn get_path(&self, now: Micros) -> Option<Path> {
        self.best_path.filter(|_| now - self.advanced_at < OFFER_TIMEOUT)
    }

    pub fn make_record(&self, now: Micros, origin: NodeId) -> Option<RouteRecord> {
        let Path { cost, hop_count, .. } = self.get_path(now)?;
        let age_ms = encode_age(now - self.confirmed_at);
        Some(RouteRecord { origin, age_ms, cost, hop_count, role: self.role })
    }

    fn consider_path(&mut self, path: Path) {
        if self.best_path.is_none_or(|best| path.cost < best.cost) {
            self.best_path = Some(path);
        }
    }
}

#[derive(Default)]
pub struct RouteTable {
    /// Ascending.
    keys: Vec<RouteKey>,
    /// In the order of `keys`.
    routes: Vec<Route>,
}

impl RouteTable {
    pub fn get(&self, key: RouteKey) -> Option<&Route> {
        Some(&self.routes[self.keys.binary_search(&key).ok()?])
    }

    pub fn iter(&self, kind: RouteKind) -> impl Iterator<Item = (NodeId, &Route)> {
        let start = self.keys.partition_point(|key| key.0 < kind);
        let entries = self.keys[start..].iter().zip(&self.routes[start..]);
        entries.map_while(move |(key, route)| (key.0 == kind).then_some((key.1, route)))
    }

    /// Takes in a record that came over `link`. Returns whether it makes the origin reachable, or
    /// changes the kind of its role.
    pub fn add_record(
        &mut self,
        now: Micros,
        link: Path,
        record: &RouteRecord,
        confirmed_at: Micros,
    ) -> bool {
        let index = match self.keys.binary_search(&get_route_key(record)) {
            Ok(index) => index,
            Err(_) if self.keys.len() >= MAX_ROUTES => return false,
            Err(index) => {
                let route = Route {
                    confirmed_at: LONG_AGO,
                    advanced_at: LONG_AGO,
                    reachable_at: LONG_AGO,
                    advanced_to: LONG_AGO,
                    role: record.role,
                    best_path: None,
                    offer_count: 0,
                };
                self.keys.insert(index, get_route_key(record));
                self.routes.insert(index, route);
                index
            }
        };
        let route = &mut self.routes[index];
        route.consider_path(link.extend(record.cost, record.hop_count));
        if confirmed_at <= route.confirmed_at {
            return false;
        }
        let was_reachable = route.is_reachable(now);
        if confirmed_at > route.advanced_to + MIN_ADVANCE {
            (route.advanced_at, route.advanced_to) = (now, confirmed_at);
        }
        let has_new_role = discriminant(&record.role) != discriminant(&route.role);
        route.confirmed_at = confirmed_at;
        route.role = record.role;
        let is_news = has_new_role || (!was_reachable && route.is_reachable(now));
        if is_news {
            route.reachable_at = now;
        }
        is_news
    }

    /// Makes the anchors with a role that `is_obsolete` accepts unusable, until they are offered again.
    pub fn withdraw_anchors(&mut self, is_obsolete: impl Fn(RouteRole) -> bool) {
        let entries = self.keys.iter().zip(&mut self.routes);
        for (_, route) in entries.filter(|(key, _)| key.0 == RouteKind::Anchor) {
            if is_obsolete(route.role) {
                (route.best_path, route.advanced_at) = (None, LONG_AGO);
            }
        }
    }

    /// Finds the best path of each route, and drops what has expired.
    pub fn refresh(&mut self, now: Micros, peers: &Peers) {
        let mut offer_counts = vec![0u8; self.routes.len()];
        self.routes.iter_mut().for_each(|route| route.best_path = None);
        for (key, peer) in peers.iter().filter(|(_, peer)| peer.is_usable(now)) {
            let link = Path::to_neighbour(now, key.id, peer);
            for offer in peer.offers.iter() {
                let Ok(index) = self.keys.binary_search(&offer.key) else { continue };
                self.routes[index].consider_path(link.extend(offer.cost, offer.hop_count));
                offer_counts[index] =
                    offer_counts[index].saturating_add((link.cost < 3 * HOP_COST).into());
            }
        }
        for (index, offer_count) in offer_counts.into_iter().enumerate().rev() {
            let route = &mut self.routes[index];
            if route.is_reachable(now) {
                route.offer_count = offer_count;
            } else if now - route.advanced_at > REMOVAL_TIMEOUT && route.best_path.is_none() {
                self.keys.remove(index);
                self.routes.remove(index);
            }
        }
    }
}

/// The neighbour from which the newest packet of an origin came.
#[derive(Clone, Copy)]
struct ReversePath {
    previous_hop: PeerKey,
    hop_count: u8,
    updated_at: Micros,
    sequence: u32,
    /// When the origin's sequence numbers first and last jumped, in the current series of jumps.
    jump_times: (Micros, Micros),
}

/// Routes back to the origins of recent packets.
#[derive(Default)]
pub struct ReversePaths {
    paths: FxHashMap<NodeId, ReversePath>,
}

impl ReversePaths {
    const LIFETIME: Micros = 10 * SECOND;
    const MIN_SEQUENCE_JUMP: u32 = 1 << 20;
    const MAX_JUMP_GAP: Micros = 1500 * MILLISECOND;
    const MIN_JUMP_SERIES: Micros = 4 * SECOND;

    /// Returns whether two running nodes share the ID `origin`. A restart makes the sequence
    /// numbers jump for a moment, but only two nodes make them jump for seconds on end.
    pub fn record_packet(
        &mut self,
        now: Micros,
        name: PacketName,
        hop_count: u8,
        previous_hop: PeerKey,
    ) -> bool {
        let PacketName { origin, sequence } = name;
        let new_path = ReversePath {
            previous_hop,
            hop_count,
            updated_at: now,
            sequence,
            jump_times: (LONG_AGO, LONG_AGO),
        };
        let path = self.paths.entry(origin).or_insert(new_path);
        let (mut first_jump, mut last_jump) = path.jump_times;
        let has_jumped =
            (sequence.wrapping_sub(path.sequence) as i32).unsigned_abs() > Self::MIN_SEQUENCE_JUMP;
        if has_jumped {
            if now - last_jump > Self::MAX_JUMP_GAP {
                first_jump = now;
            }
            last_jump = now;
        }
        // Preferring the newer packet, and else the shorter path, keeps the paths free of loops.
        let is_newer = sequence.wrapping_sub(path.sequence) as i32 > 0;
        if has_jumped || is_newer || (sequence == path.sequence && hop_count < path.hop_count) {
            *path = ReversePath { jump_times: (first_jump, last_jump), ..new_path };
        }
        has_jumped && last_jump - first_jump > Self::MIN_JUMP_SERIES
    }

    pub fn get_next_hop(&self, origin: NodeId) -> Option<PeerKey> {
        self.paths.get(&origin).map(|path| path.previous_hop)
    }

    pub fn get_hop_count(&self, origin: NodeId) -> Option<u8> {
        self.paths.get(&origin).map(|path| path.hop_count + 1)
    }

    pub fn remove_expired(&mut self, now: Micros) {
        self.paths.retain(|_, path| now - path.updated_at < Self::LIFETIME);
    }
}
