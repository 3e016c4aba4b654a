//! Keeps the network time, and on a replica the contact with the other replicas.

use trackmesh_types::{Interface, NodeId};

use super::Mesh;
use crate::{
    Destination, Priority,
    clock::ReplicaSample,
    peer::{Peer, PeerKey},
    records::{HelloKind, PayloadKind, TimeProbe, encode_into},
    session::OffsetBounds,
    time::{LONG_AGO, MILLISECOND, Micros, NEVER, SECOND},
};

const BACKBONE_HELLO_INTERVAL: Micros = 100 * MILLISECOND;
/// The backbone to a replica counts as broken after this long without an answer.
const BACKBONE_TIMEOUT: Micros = 550 * MILLISECOND;
const PROBE_INTERVAL: Micros = 500 * MILLISECOND;

/// What a replica knows of its contact with another one.
pub struct ReplicaContact {
    greet_at: Micros,
    probe_at: Micros,
    /// When the last answered probe was sent.
    answered_at: Micros,
}

impl ReplicaContact {
    pub fn new(now: Micros) -> Self {
        Self { greet_at: now, probe_at: now, answered_at: LONG_AGO }
    }
}

fn get_time_bounds(peer: &Peer) -> Option<OffsetBounds> {
    Some(peer.session.as_ref()?.offset.add_offset(peer.time_offset?))
}

impl Mesh {
    /// Returns the backbone peer `id` while the backbone to it works.
    pub(super) fn get_backbone_peer(&self, id: NodeId) -> Option<&Peer> {
        let peer = self.peers.get(&PeerKey::on_backbone(id))?;
        (self.now - peer.heard_at.min(peer.reached_at) < BACKBONE_TIMEOUT).then_some(peer)
    }

    /// Returns the last time at which a majority of the replicas was joined to this one.
    pub(super) fn get_majority_contact_time(&self) -> Micros {
        let get_contact_time = |(&id, contact): (&NodeId, &ReplicaContact)| match self
            .peers
            .get(&PeerKey::on_backbone(id))
        {
            Some(peer) if contact.answered_at < peer.heard_at => {
                peer.heard_at.min(peer.reached_at) + 2 * BACKBONE_HELLO_INTERVAL
            }
            _ => contact.answered_at + PROBE_INTERVAL + 300 * MILLISECOND,
        };
        let mut times: Vec<_> = self.replicas.iter().map(get_contact_time).chain([NEVER]).collect();
        times.sort_unstable();
        times[(times.len() - 1) / 2]
    }

    pub(super) fn get_probe_deadline(&self) -> Micros {
        self.replicas.values().map(|contact| contact.greet_at).min().unwrap_or(NEVER)
    }

    /// Sends the backbone hellos and the time probes that are due.
    pub(super) fn probe_replicas(&mut self) {
        let now = self.now;
        let is_due =
            |(&id, contact): (&NodeId, &ReplicaContact)| (now >= contact.greet_at).then_some(id);
        for id in self.replicas.iter().filter_map(is_due).collect::<Vec<_>>() {
            if self.backbone.is_some() {
                self.update_sink();
                self.greet_peer(PeerKey::on_backbone(id), HelloKind::Request);
            }
            let is_reachable = self.has_route(id);
            let Some(contact) = self.replicas.get_mut(&id) else { continue };
            let is_starting = contact.answered_at == LONG_AGO && is_reachable;
            contact.greet_at = now + BACKBONE_HELLO_INTERVAL;
            if is_reachable && (now >= contact.probe_at || is_starting) {
                contact.probe_at = now + PROBE_INTERVAL;
                self.send_probe(id, TimeProbe::Request { sent_at: now });
            }
        }
    }

    fn send_probe(&mut self, replica: NodeId, probe: TimeProbe) {
        let mut payload = Vec::new();
        encode_into(&mut payload, &probe);
        let destination = Destination::Node(replica);
        self.originate_packet(
            destination,
            Priority::Control,
            PayloadKind::TimeProbe,
            self.now + SECOND,
            payload.into(),
        );
    }

    pub(super) fn handle_probe(&mut self, origin: NodeId, probe: TimeProbe) {
        let now = self.now;
        match probe {
            TimeProbe::Request { sent_at } => {
                let wall = now.saturating_add(self.clock.wall_offset);
                let confirmed_time =
                    self.clock.is_confirmed.then(|| self.clock.to_network_time(now));
                self.send_probe(
                    origin,
                    TimeProbe::Response { request_sent_at: sent_at, wall, confirmed_time },
                );
            }
            TimeProbe::Response { request_sent_at, wall, confirmed_time } => {
                let is_recent = (now - 3 * SECOND..=now).contains(&request_sent_at);
                let Some(contact) = self.replicas.get_mut(&origin).filter(|_| is_recent) else {
                    return;
                };
                contact.answered_at = contact.answered_at.max(request_sent_at);
                let round_trip = OffsetBounds { lower: -now, upper: -request_sent_at };
                let to_bounds = |time: Micros| round_trip.add_offset(time.clamp(LONG_AGO, NEVER));
                let sample = ReplicaSample {
                    taken_at: now,
                    wall: to_bounds(wall),
                    confirmed_time: confirmed_time.map(to_bounds),
                };
                self.clock.add_sample(origin, sample);
                if !self.clock.is_confirmed {
                    self.update_clock();
                    self.update_sink();
                }
            }
        }
    }

    /// Follows the best source of time: the majority of the replicas, else the next hop to the
    /// sink, else the neighbours.
    pub(super) fn update_clock(&mut self) {
        if self.is_replica && self.clock.follow_replicas(self.now, self.replicas.len() + 1) {
            return;
        }
        let parent = self.get_parent().and_then(|key| self.peers.get(&key));
        let is_source = |peer: &&Peer| peer.is_time_confirmed && peer.is_usable(self.now);
        let source = match parent {
            Some(parent) if parent.is_time_confirmed => Some(parent),
            _ if self.clock.is_confirmed => None,
            _ => self.peers.values().find(is_source).or(parent),
        };
        if let Some((source, bounds)) = source.and_then(|peer| Some((peer, get_time_bounds(peer)?)))
        {
            self.clock.follow_bounds(bounds);
            self.clock.is_confirmed |= source.is_time_confirmed;
        } else if self.clock.is_confirmed {
            self.clock.hold_offset();
        } else {
            let neighbours = self.peers.iter().filter(|(key, peer)| {
                key.interface == Interface::Radio && peer.is_usable(self.now)
            });
            self.clock
                .follow_median(neighbours.filter_map(|(_, peer)| get_time_bounds(peer)).collect());
        }
    }
}
