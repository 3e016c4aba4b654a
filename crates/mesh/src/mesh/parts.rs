//! Lends each part the state that it can change, and dispatches the events between the parts.
//!
//! A call that can emit an event goes through a `run_` method, so no event outlasts a call of `Mesh`.

use trackmesh_wire::messages::frame::HelloKind;

use super::Mesh;
use crate::{
    election::elector::Elector,
    event::PartEvent,
    routing::part::Routing,
    session::admission::Admitter,
    time::{state::TimeState, timekeeper::Timekeeper},
    transport::{
        link_scheduler::LinkScheduler, part::Transport, state::TransportState,
        transmit::Transmitter,
    },
    view::MeshView,
};

impl Mesh {
    pub(super) fn dispatch_events(&mut self) {
        while let Some(event) = self.events.pop_front() {
            match event {
                PartEvent::BroadcastsLost(count) => {
                    self.routing.jam_detector.record_broadcast(self.now, count)
                }
                PartEvent::Suspension { peer, before, after } => {
                    self.run_timekeeper(|timekeeper| {
                        timekeeper.handle_suspension(peer, before, after)
                    });
                    self.borrow_timekeeper().restart_sampling();
                }
                PartEvent::ControlFrame { interface, receiver, kind, body } => {
                    self.borrow_transmitter().queue_control_frame(interface, receiver, kind, &body)
                }
                PartEvent::DuplicateId(id) => self.borrow_admitter().record_duplicate_id(id),
                PartEvent::ProbeReceived { origin, probe } => self.handle_probe(origin, probe),
                PartEvent::HelloNeeded => self.borrow_routing().trigger_hello(),
                PartEvent::GreetingNeeded(peer) => {
                    self.borrow_routing().offer_greeting(peer, HelloKind::Request)
                }
                // The cycles of one scope must increase, and must measure the ages of its tracks.
                PartEvent::ClockStepped => self.election.candidacies.withdraw_own_candidacy(),
                PartEvent::CandidaciesChanged => self.borrow_routing().withdraw_beaten_candidates(),
                PartEvent::EpochChanged => {
                    self.borrow_transport().drop_queued_messages();
                    self.borrow_routing().withdraw_global_gateways();
                }
            }
        }
    }

    pub(super) fn update_clock(&mut self) {
        self.run_timekeeper(|timekeeper| timekeeper.update_clock());
    }

    pub(super) fn update_sink(&mut self) {
        self.run_elector(|elector| elector.update_sink());
    }

    pub(super) fn run_routing<T>(&mut self, action: impl FnOnce(&mut Routing) -> T) -> T {
        let result = action(&mut self.borrow_routing());
        self.dispatch_events();
        result
    }

    pub(super) fn run_transport<T>(&mut self, action: impl FnOnce(&mut Transport) -> T) -> T {
        let result = action(&mut self.borrow_transport());
        self.dispatch_events();
        result
    }

    pub(super) fn run_timekeeper<T>(&mut self, action: impl FnOnce(&mut Timekeeper) -> T) -> T {
        let result = action(&mut self.borrow_timekeeper());
        self.dispatch_events();
        result
    }

    pub(super) fn run_elector<T>(&mut self, action: impl FnOnce(&mut Elector) -> T) -> T {
        let result = action(&mut self.borrow_elector());
        self.dispatch_events();
        result
    }

    pub(super) fn borrow_view(&self) -> MeshView<'_> {
        let Self { peers, radio, backbone, routing, transport, time, election, .. } = self;
        MeshView {
            id: self.id,
            now: self.now,
            peers,
            radio,
            backbone,
            routing,
            transport,
            time,
            election,
        }
    }

    pub(super) fn borrow_admitter(&mut self) -> Admitter<'_> {
        let Self { id, now, .. } = *self;
        let Self { session, peers, radio, backbone, counters, events, .. } = self;
        Admitter { id, now, session, peers, radio, backbone, counters, events }
    }

    pub(super) fn borrow_timekeeper(&mut self) -> Timekeeper<'_> {
        let Self { id, is_replica, now, .. } = *self;
        let Self { time, events, peers, radio, backbone, routing, transport, election, .. } = self;
        Timekeeper {
            id,
            is_replica,
            now,
            time,
            events,
            peers,
            radio,
            backbone,
            routing,
            transport,
            election,
        }
    }

    pub(super) fn borrow_elector(&mut self) -> Elector<'_> {
        let Self { id, is_replica, now, .. } = *self;
        let Self { election, peers, events, radio, backbone, routing, transport, time, .. } = self;
        Elector {
            id,
            is_replica,
            now,
            election,
            peers,
            events,
            radio,
            backbone,
            routing,
            transport,
            time,
        }
    }

    pub(super) fn borrow_routing(&mut self) -> Routing<'_> {
        let Self { id, now, .. } = *self;
        let Self {
            routing, peers, rng, events, radio, backbone, transport, time, election, ..
        } = self;
        Routing { id, now, routing, peers, rng, events, radio, backbone, transport, time, election }
    }

    pub(super) fn borrow_transport(&mut self) -> Transport<'_> {
        let Self { id, is_replica, now, .. } = *self;
        let Self {
            transport,
            peers,
            radio,
            rng,
            counters,
            events,
            backbone,
            routing,
            time,
            election,
            ..
        } = self;
        Transport {
            id,
            is_replica,
            now,
            transport,
            peers,
            radio,
            rng,
            counters,
            events,
            backbone,
            routing,
            time,
            election,
        }
    }

    pub(super) fn borrow_scheduler(&self) -> LinkScheduler<'_> {
        let Self { radio, backbone, peers, .. } = self;
        let TransportState { last_class, ref active_links, ref packets, .. } = self.transport;
        let (now, clock) = (self.now, &self.time.clock);
        LinkScheduler { now, last_class, clock, radio, backbone, peers, active_links, packets }
    }

    pub(super) fn borrow_transmitter(&mut self) -> Transmitter<'_> {
        let Self { session, radio, backbone, peers, counters, .. } = self;
        let TransportState { outbox, active_links, link_test_at, packets, custody, .. } =
            &mut self.transport;
        let TimeState { clock, local_clock, .. } = &self.time;
        Transmitter {
            id: self.id,
            now: self.now,
            session,
            clock,
            local_clock,
            outbox,
            radio,
            backbone,
            peers,
            active_links,
            link_test_at,
            packets,
            custody,
            counters,
        }
    }
}
