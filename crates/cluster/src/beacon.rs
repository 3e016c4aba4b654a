//! What each radar tells its one-hop neighbours, and the workload score that follows from it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trackmesh_types::{GeoPoint, NodeId};

use crate::{Network, codec::Payload};

/// A link of lower quality makes no neighbour for the purposes of clustering.
const MIN_LINK_QUALITY: f32 = 0.3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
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
}

impl Beacon {
    /// Returns the score less twice the radar's own tracks, which already occupy its radio.
    pub fn get_spare_score(&self) -> u32 {
        self.score.saturating_sub(self.track_count.saturating_mul(2))
    }
}

impl Payload for Beacon {
    const FORMAT: u8 = 0x01;
}

/// A neighbour that is a radar. Root replicas send no clustering beacon.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Peer {
    pub id: NodeId,
    pub position: GeoPoint,
    pub quality: f32,
    pub age: Duration,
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
                beacon: Beacon::decode(neighbour.payload)?,
            })
        })
        .collect()
}

pub(crate) fn compute_score(track_count: u32, peers: &[Peer]) -> u32 {
    peers.iter().fold(track_count, |sum, peer| sum.saturating_add(peer.beacon.track_count))
}
