//! The interface of the network time, and the probes between the replicas.

use std::{ops::Range, time::Duration};

use trackmesh_types::{Cycle, Instant, NodeId, Now, Picture, Scope, UnixTime};
use trackmesh_wire::messages::frame::{HelloKind, PayloadKind, TimeProbe, encode_into};

use super::Mesh;
use crate::{
    Destination, Priority, SinkOffer,
    peer::Peer,
    peer_key::PeerKey,
    time::{
        LONG_AGO, MILLISECOND, Micros, NEVER, SECOND,
        replica_contact::ReplicaContact,
        state::{BACKBONE_HELLO_INTERVAL, PROBE_INTERVAL},
        to_duration,
    },
};

/// Two probes without an answer, which is sooner than a cut-off replica serves a partition.
const REPLICA_SILENCE_TIME: Micros = 2 * PROBE_INTERVAL + 300 * MILLISECOND;

impl Mesh {
    /// Returns the Unix time that corresponds to `network_time`.
    pub fn to_unix_time(&self, network_time: UnixTime) -> UnixTime {
        UnixTime(network_time.0.saturating_sub(self.time.clock.cycle_offset))
    }

    pub fn get_cycle_offset_s(&self) -> i64 {
        self.time.clock.cycle_offset / SECOND
    }

    /// Returns what a radar passes to `restore_cycle` after a restart. It changes every few cycles.
    pub fn get_stored_cycle(&self) -> Cycle {
        let last_since =
            self.election.candidacies.find_last_since(Cycle(self.borrow_view().get_cycle() as u64));
        self.time.clock.get_stored_cycle(self.now).max(last_since.unwrap_or_default())
    }

    /// Keeps the cycles after `cycle`, until another clock or the replicas confirm the time.
    pub fn restore_cycle(&mut self, cycle: Cycle) {
        self.time.clock.restore_cycle(self.now, cycle);
        self.election.candidacies.restore_last_since(cycle);
    }

    /// Returns whether the time is that of the replicas, and no clock that could be right disputes it.
    pub fn is_time_confirmed(&self) -> bool {
        self.time.clock.is_undisputed(self.now, self.election.sink.offer == SinkOffer::Global)
    }

    /// On a replica: returns whether another one may be cut off, or a neighbour serves a partition, as
    /// a root does that is no member.
    pub fn may_have_partition(&self) -> bool {
        let serves_partition = |peer: &Peer| {
            peer.heard_at + REPLICA_SILENCE_TIME >= self.now
                && peer.served_candidacy.is_some_and(|it| it.to_scope() != Scope::Global)
        };
        self.peers.values().any(serves_partition)
            || self
                .time
                .replicas
                .values()
                .any(|contact| contact.answered_at + REPLICA_SILENCE_TIME < self.now)
    }

    /// Returns for how long in all the monotonic clock is known to have stood still.
    pub fn get_suspend_duration(&self) -> Duration {
        to_duration(self.time.clock.suspend_duration)
    }

    /// Returns the wall clock of this node minus the Unix time of the network.
    pub fn get_clock_error_ms(&self, now: Now) -> f64 {
        now.wall.seconds_since(self.to_unix_time(self.get_network_time(now))) * 1e3
    }

    /// On a replica: returns the cycles that the last forward step of the majority's wall clocks
    /// passed over. No time elapsed in them.
    pub fn get_skipped_cycles(&self) -> Range<Cycle> {
        self.time.clock.skipped_cycles.clone()
    }

    /// On a replica: returns whether the cycle offset comes from a backward correction that it has
    /// seen. The cycles went on through that, whereas the Unix time did not.
    pub fn has_corrected_cycle_offset(&self) -> bool {
        self.time.clock.corrected_cycle_offset == self.time.clock.cycle_offset
    }

    /// On a replica: keeps the network time and the cycle offset from falling behind `picture`.
    pub fn record_saved_picture(&mut self, now: Now, picture: &Picture) {
        let now = self.time.local_clock.to_local(now.monotonic);
        self.time.clock.record_saved_picture(now, picture.cycle.start_time().0, picture.time.0);
    }

    /// On a replica: raises the cycle offset until the cycles have reached `min_cycle`. It has no
    /// effect before the time is confirmed, so call it until then.
    pub fn raise_min_cycle(&mut self, now: Now, min_cycle: Cycle) {
        let (now, old_offset) =
            (self.time.local_clock.to_local(now.monotonic), self.time.clock.cycle_offset);
        self.time.clock.raise_min_cycle(now, min_cycle);
        if self.time.clock.cycle_offset != old_offset {
            self.borrow_routing().trigger_hello();
        }
    }

    /// Returns the time that numbers the cycles: the Unix time plus the cycle offset.
    pub fn get_network_time(&self, now: Now) -> UnixTime {
        UnixTime(self.time.clock.to_network_time(self.time.local_clock.to_local(now.monotonic)))
    }

    /// Returns the moment at which the network time will be, or was, `time`.
    pub fn to_instant(&self, time: UnixTime) -> Instant {
        self.time.local_clock.to_instant(time.0.saturating_sub(self.time.clock.offset))
    }

    /// Names the root replicas, on a replica: its backbone peers, and the clocks that it follows.
    pub fn set_replicas(&mut self, members: &[NodeId]) {
        self.time.replicas.retain(|id, _| members.contains(id));
        for &id in members.iter().filter(|&&id| id != self.id) {
            self.time.replicas.entry(id).or_insert_with(|| ReplicaContact::new(self.now));
        }
    }

    pub(super) fn get_probe_deadline(&self) -> Micros {
        self.time.replicas.values().map(|contact| contact.greet_at).min().unwrap_or(NEVER)
    }

    /// Sends the backbone hellos and the time probes that are due.
    pub(super) fn probe_replicas(&mut self) {
        let now = self.now;
        let is_due =
            |(&id, contact): (&NodeId, &ReplicaContact)| (now >= contact.greet_at).then_some(id);
        for id in self.time.replicas.iter().filter_map(is_due).collect::<Vec<_>>() {
            if self.backbone.is_some() {
                self.update_sink();
                self.run_routing(|routing| {
                    routing.greet_peer(PeerKey::on_backbone(id), HelloKind::Request)
                });
            }
            let is_reachable = self.borrow_view().borrow_router().has_route(id);
            let Some(contact) = self.time.replicas.get_mut(&id) else { continue };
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
        let (kind, expires_at) = (PayloadKind::TimeProbe, self.now + SECOND);
        self.run_transport(|transport| {
            transport.originate_packet(
                destination,
                Priority::Control,
                kind,
                expires_at,
                payload.into(),
            )
        });
    }

    pub(super) fn handle_probe(&mut self, origin: NodeId, probe: TimeProbe) {
        if let TimeProbe::Request { sent_at } = probe {
            let response = self.borrow_timekeeper().make_probe_response(sent_at);
            return self.send_probe(origin, response);
        }
        let was_resampling = self.borrow_timekeeper().is_resampling();
        if !self.borrow_timekeeper().record_probe_response(origin, probe) {
            return;
        }
        if was_resampling && !self.borrow_timekeeper().is_resampling() {
            self.update_clock();
            let peers = self.peers.iter().filter(|(_, peer)| peer.is_usable(self.now));
            for key in Vec::from_iter(peers.map(|(&key, _)| key)) {
                self.run_timekeeper(|timekeeper| timekeeper.learn_peer_time(key));
            }
        }
        if !self.time.clock.has_heard_majority() {
            self.update_clock();
            self.update_sink();
        }
    }
}
