//! The state of the network time.

use std::collections::BTreeMap;

use trackmesh_types::{NodeId, Now};

use super::{
    clock::{NetworkClock, PeerTime, TimeEvidence},
    replica_contact::ReplicaContact,
    wall_votes::WallVotes,
};
use crate::{
    peer::Peer,
    time::{LocalClock, MILLISECOND, Micros},
};

pub const BACKBONE_HELLO_INTERVAL: Micros = 100 * MILLISECOND;
pub const PROBE_INTERVAL: Micros = 500 * MILLISECOND;

pub struct TimeState {
    pub local_clock: LocalClock,
    pub clock: NetworkClock,
    pub wall_votes: WallVotes,
    /// The other replicas, on a replica.
    pub replicas: BTreeMap<NodeId, ReplicaContact>,
}

impl TimeState {
    pub fn new(local_clock: LocalClock, now: Now) -> Self {
        let time = local_clock.to_local(now.monotonic);
        Self {
            local_clock,
            clock: NetworkClock::new(now.wall.0.saturating_sub(time)),
            wall_votes: WallVotes::new(time),
            replicas: BTreeMap::new(),
        }
    }
}

pub fn get_peer_time(peer: &Peer) -> Option<PeerTime> {
    let bounds = peer.session.as_ref()?.offset.add_offset(peer.time_offset?);
    Some(PeerTime {
        bounds,
        cycle_offset: peer.cycle_offset,
        is_confirmed: peer.is_time_confirmed,
        evidence: TimeEvidence::decode_flags(peer.time_evidence),
    })
}
