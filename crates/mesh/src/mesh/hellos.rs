//! The order in which the parts act on a hello, and on the timer of the beacons.

use trackmesh_types::Interface;
use trackmesh_wire::messages::frame::{Candidacy, CandidacyRecord, Hello, HelloKind};

use super::Mesh;
use crate::{
    routing::discovery::Witness,
    session::arrival::Arrival,
    time::{Micros, NEVER, SECOND},
};

const SATURATED_SHARE: f32 = 0.6;
const PEER_LIFETIME: Micros = 60 * SECOND;

impl Mesh {
    pub(super) fn run_hello_timers(&mut self) {
        let is_triggered = self.now >= self.routing.schedule.triggered_at;
        let is_beacon_due = self.now >= self.routing.schedule.beacon_at;
        if is_beacon_due {
            self.run_maintenance();
        }
        if self.now >= self.routing.schedule.advertise_at {
            self.routing.schedule.advertise_at = NEVER;
            self.run_routing(|routing| routing.broadcast_advertisements());
        }
        if is_triggered || is_beacon_due {
            self.borrow_routing().refresh_routes();
            self.update_sink();
            self.run_routing(|routing| routing.broadcast_hello());
            self.update_sink();
        }
        if is_beacon_due {
            self.borrow_routing().schedule_beacon();
        }
    }

    /// Expires and smooths state, once a beacon interval.
    fn run_maintenance(&mut self) {
        let now = self.now;
        self.peers.retain(|_, peer| {
            peer.link.decay(now);
            now - peer.get_last_activity() < PEER_LIFETIME || !peer.link.is_idle()
        });
        self.transport.reverse_paths.remove_expired(now);
        self.transport.reassembler.remove_expired(now);
        self.borrow_transport().remove_expired_packets();
        self.session.duplicate_ids.retain(|_, seen_at| now - *seen_at < PEER_LIFETIME);
        self.update_clock();
        if let Some(access) = &mut self.radio.access {
            self.radio.queue.meter.set_busy_time(access.take_busy_time());
            self.election
                .sink
                .hop_count
                .inspect(|&hop_count| access.slots.set_hop_count(hop_count));
            access.neighbour_count = self.routing.schedule.neighbour_count;
        }
        self.radio.queue.meter.finish_interval(now);
        let path_busy_share = self.get_path_busy_share();
        self.radio.queue.meter.report.path_busy_share = (path_busy_share * 255.0) as u8;
        if let Some(access) = &mut self.radio.access {
            access.record_busy_share(path_busy_share as f32);
        }
        self.radio.is_saturated = self.get_channel_load().busy_share > SATURATED_SHARE;
        let cycle = self.borrow_view().get_cycle();
        if std::mem::replace(&mut self.routing.schedule.last_beacon_cycle, cycle) != cycle {
            self.radio.finish_cycle();
            self.transport.arrivals.finish_cycle();
        }
        self.borrow_routing().rotate_echo();
        self.refresh_foreign_roots();
    }

    /// Asks the roots of another saving epoch for their state. On the backbone only members exchange
    /// hellos regularly, so `Peer::foreign_interface` would outlast the retirement of that epoch.
    fn refresh_foreign_roots(&mut self) {
        let foreign_peers = self.peers.iter().filter(|(_, peer)| {
            peer.foreign_interface == Some(Interface::Backbone)
                && peer.has_working_backbone(self.now)
        });
        for key in Vec::from_iter(foreign_peers.map(|(&key, _)| key)) {
            self.run_routing(|routing| routing.greet_peer(key, HelloKind::Request));
        }
    }

    pub(super) fn handle_hello(&mut self, arrival: Arrival, hello: Hello) {
        if let Some(state) = self.borrow_routing().record_hello(arrival, &hello) {
            self.run_elector(|elector| elector.compare_epochs(arrival, state));
        }
        let Some(peer) = self.peers.get(&arrival.peer) else { return };
        let needs_echo = peer.needs_echo;
        let candidacy = hello.state.as_ref().and_then(|state| state.candidacies.first());
        // A jammed replica would get no pictures from another root, and has none of its own.
        let refuses_partitions = self.is_replica
            && arrival.peer.interface == Interface::Radio
            && self.routing.jam_detector.is_sustained();
        let accepts_link = |record: &CandidacyRecord| {
            (record.candidacy == Candidacy::Global || !refuses_partitions)
                && self.election.candidacies.accepts_link(
                    self.now,
                    record.candidacy,
                    arrival.peer.interface,
                    peer,
                )
        };
        if peer.is_usable(self.now)
            && peer.foreign_interface.is_none()
            && candidacy.is_none_or(accepts_link)
        {
            self.learn_from_hello(arrival, &hello);
        }
        self.run_routing(|routing| routing.answer_hello(arrival, &hello, needs_echo));
    }

    fn learn_from_hello(&mut self, arrival: Arrival, hello: &Hello) {
        let mut has_news = arrival.peer.interface == Interface::Backbone;
        if let Some(state) = &hello.state {
            let witness = Witness::new(self.now, arrival, &self.peers[&arrival.peer]);
            let shares_cycles =
                state.is_time_confirmed || self.borrow_timekeeper().has_cycles_of(arrival.peer);
            has_news |= self
                .run_elector(|elector| elector.confirm_candidacies(state, witness, shares_cycles));
            if state.is_time_confirmed {
                self.run_timekeeper(|timekeeper| timekeeper.learn_peer_time(arrival.peer));
            } else if self.is_replica && !self.time.clock.is_confirmed {
                self.update_clock();
                has_news |= self.time.clock.is_confirmed;
            }
        }
        if self.run_routing(|routing| routing.learn_routes(arrival, &hello.routes)) {
            self.borrow_routing().trigger_hello();
            has_news = true;
        }
        if has_news {
            self.update_sink();
        }
    }
}
