//! Distance vectors to a set of origins, with every neighbour's offer kept as a possible next hop.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use trackmesh_types::NodeId;

use crate::{
    peer::{HOP_COST, Peer, PeerKey},
    records::{Cost, PacketName, RouteRecord, RouteRole},
    time::{LONG_AGO, MILLISECOND, Micros, SECOND, encode_age},
};

pub type Peers = FxHashMap<PeerKey, Peer>;

pub const MAX_HOP_COUNT: u8 = 120;
/// An origin is unreachable when no newer sign of it has arrived for this long.
const STALL_TIMEOUT: Micros = 1700 * MILLISECOND;
/// Replaces `STALL_TIMEOUT` where so few neighbours offer the route that loss alone can stall it.
const SPARSE_STALL_TIMEOUT: Micros = 3700 * MILLISECOND;
const SPARSE_OFFER_COUNT: usize = 3;
/// A stalled route is still offered for this long, because it may still work.
const OFFER_TIMEOUT: Micros = 5 * SECOND;
/// A stalled route is remembered for this long, so that a neighbour's old offer cannot revive it.
const REMOVAL_TIMEOUT: Micros = 15 * SECOND;
/// Smaller advances of a confirmation time are the same sign over a faster path.
const MIN_ADVANCE: Micros = 100 * MILLISECOND;
/// An offer lapses when its neighbour sends hellos without it for this long.
const OMISSION_TIMEOUT: Micros = 700 * MILLISECOND;
const MAX_ROUTES: usize = 1024;

#[derive(Clone, Copy)]
pub struct Offer {
    pub neighbour: NodeId,
    pub cost: Cost,
    pub hop_count: u8,
    pub sent_at: Micros,
}

/// A route through one neighbour.
#[derive(Clone, Copy)]
pub struct Path {
    pub next_hop: NodeId,
    pub cost: Cost,
    pub hop_count: u8,
}

pub struct Route {
    /// The last time at which the origin is known to have been joined to this node both ways.
    pub confirmed_at: Micros,
    /// When `confirmed_at` last advanced.
    pub advanced_at: Micros,
    /// `confirmed_at` as of `advanced_at`.
    advanced_to: Micros,
    /// The role as of `confirmed_at`.
    pub role: RouteRole,
    /// The best path as of the last hello that this node sent, or any better one since.
    pub best_path: Option<Path>,
    /// Ascending by neighbour.
    offers: Vec<Offer>,
}

impl Route {
    pub fn is_reachable(&self, now: Micros) -> bool {
        let is_sparse = self.offers.len() < SPARSE_OFFER_COUNT;
        let timeout = if is_sparse { SPARSE_STALL_TIMEOUT } else { STALL_TIMEOUT };
        now - self.advanced_at < timeout
    }

    pub fn is_offered(&self, now: Micros) -> bool {
        now - self.advanced_at < OFFER_TIMEOUT
    }

    /// Returns the offers that stand, each with its neighbour.
    pub fn get_offers<'a>(
        &'a self,
        now: Micros,
        peers: &'a Peers,
    ) -> impl Iterator<Item = (&'a Offer, &'a Peer)> {
        self.offers.iter().filter_map(move |offer| {
            let peer = peers.get(&PeerKey::on_radio(offer.neighbour))?;
            let stands = peer.is_usable(now) && peer.hello_at - offer.sent_at < OMISSION_TIMEOUT;
            stands.then_some((offer, peer))
        })
    }

    /// Returns whether `neighbour` is no nearer to the origin than this node.
    pub fn is_detour(&self, neighbour: NodeId) -> bool {
        let offer = self.offers.iter().find(|offer| offer.neighbour == neighbour);
        offer
            .zip(self.best_path)
            .is_none_or(|(offer, path)| offer.cost.saturating_add(HOP_COST / 2) > path.cost)
    }

    pub fn make_record(&self, now: Micros, origin: NodeId) -> Option<RouteRecord> {
        let Path { cost, hop_count, .. } = self.best_path.filter(|_| self.is_offered(now))?;
        let age_ms = encode_age(now - self.confirmed_at);
        Some(RouteRecord { origin, age_ms, cost, hop_count, role: self.role })
    }
}

fn make_path(now: Micros, offer: &Offer, peer: &Peer) -> Path {
    // One lost beacon is usually chance, and should not move the routes of other nodes.
    let outage_cost = peer.count_missed_beacons(now).saturating_sub(1) * 2 * HOP_COST;
    Path {
        next_hop: offer.neighbour,
        cost: offer.cost.saturating_add(peer.get_cost() + outage_cost),
        hop_count: offer.hop_count + 1,
    }
}

#[derive(Default)]
pub struct RouteTable {
    routes: BTreeMap<NodeId, Route>,
}

impl RouteTable {
    pub fn get(&self, origin: NodeId) -> Option<&Route> {
        self.routes.get(&origin)
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Route)> {
        self.routes.iter().map(|(&origin, route)| (origin, route))
    }

    /// Stores the offer of a neighbour. Returns whether it makes the origin reachable, or changes
    /// the kind of its role.
    pub fn add_offer(
        &mut self,
        now: Micros,
        (neighbour, peer): (NodeId, &Peer),
        record: &RouteRecord,
        confirmed_at: Micros,
    ) -> bool {
        let is_full = self.routes.len() >= MAX_ROUTES && !self.routes.contains_key(&record.origin);
        if is_full || record.hop_count >= MAX_HOP_COUNT || record.age_ms == u16::MAX {
            return false;
        }
        let route = self.routes.entry(record.origin).or_insert(Route {
            confirmed_at: LONG_AGO,
            advanced_at: LONG_AGO,
            advanced_to: LONG_AGO,
            role: record.role,
            best_path: None,
            offers: Vec::new(),
        });
        let RouteRecord { cost, hop_count, .. } = *record;
        let offer = Offer { neighbour, cost, hop_count, sent_at: peer.heard_at };
        match route.offers.binary_search_by_key(&neighbour, |offer| offer.neighbour) {
            Ok(index) => route.offers[index] = offer,
            Err(index) => route.offers.insert(index, offer),
        }
        let path = make_path(now, &offer, peer);
        if route.best_path.is_none_or(|best| path.cost < best.cost) {
            route.best_path = Some(path);
        }
        if confirmed_at <= route.confirmed_at {
            return false;
        }
        let was_reachable = route.is_reachable(now);
        if confirmed_at > route.advanced_to + MIN_ADVANCE {
            (route.advanced_at, route.advanced_to) = (now, confirmed_at);
        }
        let has_new_role =
            std::mem::discriminant(&record.role) != std::mem::discriminant(&route.role);
        route.confirmed_at = confirmed_at;
        route.role = record.role;
        has_new_role || (!was_reachable && route.is_reachable(now))
    }

    /// Drops what has expired, and finds the best path of each route.
    pub fn refresh(&mut self, now: Micros, peers: &Peers) {
        self.routes.retain(|_, route| {
            route.offers.retain(|offer| now - offer.sent_at < OFFER_TIMEOUT);
            let paths =
                route.get_offers(now, peers).map(|(offer, peer)| make_path(now, offer, peer));
            route.best_path = paths.min_by_key(|path| path.cost);
            now - route.advanced_at < REMOVAL_TIMEOUT || !route.offers.is_empty()
        });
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

    pub fn remove_expired(&mut self, now: Micros) {
        self.paths.retain(|_, path| now - path.updated_at < Self::LIFETIME);
    }
}
