//! What each radar tells its one-hop neighbours, and the workload score that follows from it.

use std::time::Duration;

use trackmesh_types::{GeoPoint, NodeId};
use trackmesh_wire::{impl_wire_form, messages::clustering as wire};

use crate::{Network, codec::Payload};

/// A link of lower quality makes no neighbour for the purposes of clustering.
const MIN_LINK_QUALITY: f32 = 0.3;
/// A neighbour that has been silent for longer than its beacon interval has lost a frame. One that
/// has been silent for `MAX_SAMPLED_AGE` may be dead, and says nothing about this radio.
const BEACON_INTERVAL: Duration = Duration::from_millis(510);
const MAX_SAMPLED_AGE: Duration = Duration::from_secs(2);
/// The weight of one cycle in the smoothed reception, with `FULL_WEIGHT_PEER_COUNT` neighbours.
const RECEPTION_WEIGHT: f32 = 0.35;
const FULL_WEIGHT_PEER_COUNT: f32 = 8.0;
const MIN_RECEPTION: f32 = 0.74;
/// At a lower speed, a link takes over 25 cycles from its first weakness to its end.
const MIN_FAST_HOPS_PER_S: f64 = 0.008;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Beacon {
    pub track_count: u32,
    /// The tracks of this radar and of its one-hop neighbours.
    pub score: u32,
    /// The load of the last cycle, if this radar is a head.
    pub head_load: Option<u32>,
    pub speed_mps: u8,
    pub sink_hop_count: u8,
    /// The radar has run for long enough to have heard of every head around it.
    pub is_established: bool,
    /// The radar has begun to lose many more frames than its links used to, as when it is jammed.
    pub is_impaired: bool,
    /// The radar is a head, and much of its load has lately found no radio route to it.
    pub is_misplaced: bool,
    /// The coordinator whose table applies at the position of this radar.
    pub coordinator: Option<NodeId>,
}

impl_wire_form!(struct Beacon => wire::Beacon {
    track_count, score, head_load, speed_mps, sink_hop_count, is_established, is_impaired,
    is_misplaced, coordinator,
});

impl Beacon {
    /// Returns whether the links of the radar can end faster than a zone adapts.
    pub fn is_fast(&self, hop_length_m: f64) -> bool {
        f64::from(self.speed_mps) >= MIN_FAST_HOPS_PER_S * hop_length_m
    }

    /// Returns the score less twice the radar's own tracks, which already occupy its radio.
    pub fn get_spare_score(&self) -> u32 {
        self.score.saturating_sub(self.track_count.saturating_mul(2))
    }
}

impl Payload for Beacon {}

/// A neighbour that is a radar. Root replicas send no clustering beacon.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Peer {
    pub id: NodeId,
    pub position: GeoPoint,
    pub quality: f32,
    pub age: Duration,
    pub broadcast_age: Duration,
    pub beacon: Beacon,
}

pub(crate) fn read_peers(network: &dyn Network) -> Vec<Peer> {
    let neighbours = network.get_neighbours().into_iter();
    neighbours
        .filter(|neighbour| neighbour.quality >= MIN_LINK_QUALITY)
        .filter_map(|neighbour| {
            Some(Peer {
                id: neighbour.id,
                position: neighbour.position?,
                quality: neighbour.quality,
                age: neighbour.age,
                broadcast_age: neighbour.broadcast_age,
                beacon: Beacon::decode(neighbour.payload)?,
            })
        })
        .collect()
}

/// Returns the positions of the neighbouring radars that hold tracks.
pub fn list_radar_positions(network: &dyn Network) -> Vec<GeoPoint> {
    let peers = read_peers(network).into_iter();
    peers.filter(|peer| peer.beacon.track_count > 0).map(|peer| peer.position).collect()
}

pub(crate) fn is_own_sink(network: &dyn Network) -> bool {
    network.get_sink_hop_count() == Some(0)
}

/// Returns whether this node is its own partition root, and no link works both ways.
pub(crate) fn is_isolated(network: &dyn Network) -> bool {
    is_own_sink(network) && network.is_out_of_contact()
}

pub(crate) fn compute_score(track_count: u32, peers: &[Peer]) -> u32 {
    peers.iter().fold(track_count, |sum, peer| sum.saturating_add(peer.beacon.track_count))
}

/// The beacons that have lately arrived, as a share of those that the link qualities predict.
///
/// The qualities take 20 s to follow a change, and a head must be replaced within 10.
pub(crate) struct Reception(f32);

impl Default for Reception {
    fn default() -> Self {
        Self(1.0)
    }
}

impl Reception {
    /// Call it at the start of each cycle, when a round of beacons has ended.
    pub fn add_sample(&mut self, peers: &[Peer]) {
        let peers = peers.iter().filter(|peer| peer.age < MAX_SAMPLED_AGE);
        // A quality is that of both directions together.
        let expected_count: f32 = peers.clone().map(|peer| peer.quality.sqrt()).sum();
        let heard_count = peers.filter(|peer| peer.broadcast_age < BEACON_INTERVAL).count() as f32;
        let weight = RECEPTION_WEIGHT / expected_count.max(FULL_WEIGHT_PEER_COUNT);
        self.0 += weight * (heard_count - self.0 * expected_count);
    }

    pub fn is_impaired(&self) -> bool {
        self.0 < MIN_RECEPTION
    }
}
