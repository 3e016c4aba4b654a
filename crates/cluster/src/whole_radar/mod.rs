//! The baseline policies, under which a radar sends all its tracks to one head.

mod heed;
mod leach;
mod split;

use std::time::Duration;

use rand::Rng;
use trackmesh_types::{
    BoundingBox, ClusteringPolicy, Cycle, Ecef, GeoPoint, HeadStatus, Instant, NodeId,
};
use trackmesh_wire::{impl_wire_form, messages::clustering as wire};

use self::{
    heed::{Announcement, Election, Outcome},
    split::{Split, Splitter},
};
use crate::{
    Advertisement, Network,
    codec::Payload,
    policy::{Arrival, LocalState, Policy},
    region::{RangeTable, bound_points},
};

const ITERATION_INTERVAL: Duration = Duration::from_millis(100);
/// HEED and LEACH elect anew at this interval.
const ROUND_CYCLES: u64 = 20;
/// A head is a neighbour, and stays reachable over relays while the direct link is out.
const NEIGHBOUR_HOP_LIMIT: u8 = 3;
/// LEACH assumes that every head is in direct reach. The mesh stands in for that.
const LEACH_HOP_LIMIT: u8 = 6;
/// A radar joins a head only over a link of this quality.
const JOIN_QUALITY: f32 = 0.5;
/// Of two NU-FTG heads with a link of this quality, the one with the lower score resigns.
const CONTENTION_QUALITY: f32 = 0.7;
const CONTENTION_CYCLES: u32 = 5;
/// A radar without a head for this many cycles starts an election.
const UNCOVERED_CYCLES: u32 = 2;
/// The chance per cycle that a radar looks for a less loaded head. Below 1, so that the members
/// of one head do not all move at once.
const REJOIN_PROBABILITY: f64 = 0.2;

#[derive(Clone, Debug, PartialEq)]
struct HeadAdvertisement {
    is_head: bool,
    /// The round that `announcement` belongs to, modulo 256.
    round: u8,
    announcement: Option<Announcement>,
    /// Under LEACH, where the head was when it was elected.
    position: Option<GeoPoint>,
    split: Option<Split>,
}

impl_wire_form!(struct HeadAdvertisement => wire::RadarHeadAdvertisement {
    is_head, round, announcement, position, split,
});

impl Payload for HeadAdvertisement {
    fn is_valid(&self) -> bool {
        self.split.iter().all(Split::is_valid)
    }
}

pub(crate) struct WholeRadarPolicy {
    policy: ClusteringPolicy,
    is_head: bool,
    head: Option<NodeId>,
    /// The cost with which this node last stood for election.
    cost: i64,
    elected_position: Option<GeoPoint>,
    election: Option<Election>,
    next_iteration: Instant,
    rotation: leach::Rotation,
    splitter: Splitter,
    round: Option<u64>,
    uncovered_cycles: u32,
    contended_cycles: u32,
    /// The box around the arrivals of the last cycle.
    region: Option<BoundingBox>,
}

impl WholeRadarPolicy {
    pub fn new(policy: ClusteringPolicy) -> Self {
        Self {
            policy,
            is_head: false,
            head: None,
            cost: 0,
            elected_position: None,
            election: None,
            next_iteration: Instant::NEVER,
            rotation: leach::Rotation::default(),
            splitter: Splitter::default(),
            round: None,
            uncovered_cycles: 0,
            contended_cycles: 0,
            region: None,
        }
    }

    /// Returns whether this node takes tracks, as an elected head or as the delegate of one.
    fn is_serving(&self) -> bool {
        self.is_head || self.splitter.delegation.is_some()
    }

    fn start_election(&mut self, local: &LocalState) {
        let score = local.beacon.score;
        let (probability, cost) = if self.policy == ClusteringPolicy::Heed {
            // Radars have no battery level, so every node starts at Cprob. The cost is the degree.
            (heed::START_PROBABILITY, local.peers.len() as i64)
        } else {
            let max_score = local.peers.iter().map(|peer| peer.beacon.score).fold(score, u32::max);
            let share = f64::from(score) / f64::from(max_score.max(1));
            (heed::START_PROBABILITY * share, -i64::from(score))
        };
        self.cost = cost;
        self.election = Some(Election::new(local.id, probability, cost));
        self.next_iteration = local.now;
    }

    /// Resigns if a neighbouring head has had a higher score for `CONTENTION_CYCLES`.
    fn resolve_contention(&mut self, local: &LocalState, network: &dyn Network) {
        let heads = read_advertisements(network);
        let is_contended = local.peers.iter().any(|peer| {
            heads.iter().any(|(id, advertisement)| *id == peer.id && advertisement.is_head)
                && peer.quality >= CONTENTION_QUALITY
                && (peer.beacon.score, peer.id) > (local.beacon.score, local.id)
        });
        self.contended_cycles = if is_contended { self.contended_cycles + 1 } else { 0 };
        self.is_head &= self.contended_cycles < CONTENTION_CYCLES;
    }

    fn advertise(&self, network: &mut dyn Network) {
        let announcement = match &self.election {
            Some(election) => election.get_announcement(),
            None => self.is_head.then_some(Announcement { cost: self.cost, is_final: true }),
        };
        let payload = HeadAdvertisement {
            is_head: self.is_head,
            round: self.round.unwrap_or(0) as u8,
            announcement,
            position: self.elected_position,
            split: self.splitter.split.clone().filter(|split| split.table.get_head_count() > 1),
        };
        let is_leach = self.policy == ClusteringPolicy::Leach;
        network.set_advertisement((self.is_serving() || announcement.is_some()).then(|| {
            Advertisement {
                payload: payload.encode(),
                hop_limit: if is_leach { LEACH_HOP_LIMIT } else { NEIGHBOUR_HOP_LIMIT },
                disc: None,
            }
        }));
    }

    /// Applies the join rule of the policy.
    fn choose_head(&self, local: &mut LocalState, network: &dyn Network) -> Option<NodeId> {
        let mut heads = read_advertisements(network);
        heads.retain(|(id, advertisement)| advertisement.is_head && !local.is_suspect(*id));
        let may_rejoin = local.rng.random_bool(REJOIN_PROBABILITY);
        let origin = local.position?.to_ecef();
        let get_cost = |id: NodeId, advertisement: &HeadAdvertisement| {
            if self.policy == ClusteringPolicy::Leach {
                return Some(advertisement.position?.to_ecef().distance_m(origin) as i64);
            }
            let is_current = self.head == Some(id);
            let peer = local.find_peer(id);
            let beacon = peer.filter(|peer| is_current || peer.quality >= JOIN_QUALITY)?.beacon;
            let load = i64::from(beacon.head_load.unwrap_or(0));
            match self.policy {
                ClusteringPolicy::Heed => Some(advertisement.announcement?.cost),
                ClusteringPolicy::NuFtgLeastLoaded if !is_current => {
                    Some(load + i64::from(local.beacon.track_count))
                }
                ClusteringPolicy::NuFtgLeastLoaded => Some(if may_rejoin { load } else { -1 }),
                _ => Some(-i64::from(beacon.score)),
            }
        };
        let costs = heads.iter().filter_map(|(id, head)| Some((get_cost(*id, head)?, *id)));
        costs.min().map(|(_, id)| id)
    }
}

fn read_advertisements(network: &dyn Network) -> Vec<(NodeId, HeadAdvertisement)> {
    let advertisements = network.get_advertisements().into_iter();
    advertisements
        .filter(|known| known.is_reachable)
        .filter_map(|known| Some((known.origin, HeadAdvertisement::decode(known.payload)?)))
        .collect()
}

/// Returns the usable head with the fewest hops. Ties differ from radar to radar.
fn find_nearest_head(local: &LocalState, network: &dyn Network) -> Option<NodeId> {
    let is_head = |payload| HeadAdvertisement::decode(payload).is_some_and(|head| head.is_head);
    (network.get_advertisements().into_iter())
        .filter(|known| known.is_reachable && !local.is_suspect(known.origin))
        .filter(|known| is_head(known.payload))
        .min_by_key(|known| (known.hop_count, known.origin.0 ^ local.id.0))
        .map(|known| known.origin)
}

impl Policy for WholeRadarPolicy {
    fn handle_cycle(
        &mut self,
        local: &mut LocalState,
        network: &mut dyn Network,
        arrivals: &[Arrival],
    ) {
        self.region = bound_points(arrivals.iter().map(|arrival| arrival.position));
        if self.policy == ClusteringPolicy::NuFtgSplit {
            self.splitter.handle_cycle(local, network, self.is_head, arrivals);
        }
        if local.position.is_none() || self.election.is_some() {
            return;
        }
        let is_covered = self.is_head || self.choose_head(local, network).is_some();
        self.uncovered_cycles = if is_covered { 0 } else { self.uncovered_cycles + 1 };
        let needs_head = self.uncovered_cycles >= UNCOVERED_CYCLES;
        let round = local.cycle.0 / ROUND_CYCLES;
        let is_new_round = self.round != Some(round);
        match self.policy {
            ClusteringPolicy::Leach if is_new_round => {
                self.round = Some(round);
                self.is_head = self.rotation.draw(round, &mut local.rng);
                self.elected_position = local.position;
            }
            ClusteringPolicy::Leach => {}
            ClusteringPolicy::Heed if needs_head || (is_new_round && self.round.is_some()) => {
                self.round = Some(round);
                self.start_election(local);
            }
            ClusteringPolicy::Heed => {}
            _ if needs_head => self.start_election(local),
            _ => self.resolve_contention(local, network),
        }
        self.advertise(network);
    }

    fn handle_timeout(&mut self, local: &mut LocalState, network: &mut dyn Network) {
        if self.splitter.revision_time.take_if(|time| local.now >= *time).is_some() {
            let byte_count = network.get_max_advertisement_bytes();
            self.splitter.revise_split(local, RangeTable::compute_capacity(byte_count));
            self.advertise(network);
        }
        let is_due = local.now >= self.next_iteration;
        let Some(election) = self.election.as_mut().filter(|_| is_due) else { return };
        let round = self.round.unwrap_or(0) as u8;
        let heard: Vec<_> = read_advertisements(network)
            .into_iter()
            .filter(|(id, _)| local.find_peer(*id).is_some_and(|peer| peer.quality >= JOIN_QUALITY))
            .filter(|(_, advertisement)| advertisement.round == round)
            .filter_map(|(id, advertisement)| Some((id, advertisement.announcement?)))
            .collect();
        self.next_iteration = local.now + ITERATION_INTERVAL;
        if let Some(outcome) = election.run_iteration(&heard, &mut local.rng) {
            self.is_head = outcome == Outcome::Head;
            self.election = None;
            self.next_iteration = Instant::NEVER;
            self.uncovered_cycles = 0;
        }
        self.advertise(network);
    }

    fn handle_message(&mut self, _: &LocalState, origin: NodeId, body: &[u8]) {
        self.splitter.handle_message(origin, body);
    }

    fn get_deadline(&self) -> Instant {
        self.next_iteration.min(self.splitter.revision_time.unwrap_or(Instant::NEVER))
    }

    fn assign_heads(
        &mut self,
        local: &mut LocalState,
        network: &mut dyn Network,
        positions: &[Ecef],
    ) -> Vec<Option<NodeId>> {
        self.head = if self.is_head { Some(local.id) } else { self.choose_head(local, network) };
        let head = self.head.or_else(|| find_nearest_head(local, network));
        if self.policy != ClusteringPolicy::NuFtgSplit {
            return vec![head; positions.len()];
        }
        let advertisements = read_advertisements(network);
        let mut splits = (advertisements.iter())
            .filter_map(|(id, advertisement)| Some((*id, advertisement.split.as_ref()?)));
        let delegation = splits.clone().find(|(_, split)| split.table.has_head(local.id));
        self.splitter.delegation = delegation.map(|(id, split)| (id, split.clone()));
        self.advertise(network);
        let own_split = self.splitter.split.as_ref().filter(|_| self.is_head);
        let split = own_split.or(splits.find(|(id, _)| Some(*id) == head).map(|(_, split)| split));
        let is_usable = |delegate: &NodeId| {
            let is_advertised = advertisements.iter().any(|(id, _)| id == delegate);
            *delegate == local.id || (is_advertised && !local.is_suspect(*delegate))
        };
        split.map_or(vec![head; positions.len()], |split| {
            split
                .route_tracks(positions)
                .map(|delegate| delegate.filter(is_usable).or(head))
                .collect()
        })
    }

    fn is_head(&self, _: &LocalState, _: Cycle) -> bool {
        self.is_serving()
    }

    fn reassign_heads(
        &self,
        local: &LocalState,
        network: &dyn Network,
        positions: &[Ecef],
    ) -> Vec<Option<NodeId>> {
        vec![find_nearest_head(local, network); positions.len()]
    }

    fn has_route(&self, _: NodeId) -> bool {
        true
    }

    fn get_head_statuses(&self, local: &LocalState) -> Vec<HeadStatus> {
        let peers = local.peers.iter().map(|peer| (peer.id, peer.beacon));
        peers
            .chain([(local.id, local.beacon)])
            .filter_map(|(id, beacon)| {
                Some(HeadStatus { id, load: beacon.head_load?, region: Vec::new() })
            })
            .collect()
    }

    fn get_own_region(&self) -> Vec<BoundingBox> {
        self.region.into_iter().collect()
    }
}
