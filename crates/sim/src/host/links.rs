//! The radio and the backbone interface of a host.

use std::time::Duration;

use std::sync::Arc;

use rand::Rng;
use trackmesh_scenario::{Scenario, Transceiver};
use trackmesh_types::{Frame, Instant, Interface, NodeId};
use trackmesh_verify::recording::RadioUsage;

use super::Environment;

#[derive(Clone)]
pub(crate) struct Datagram {
    pub interface: Interface,
    pub bytes: Arc<[u8]>,
}

/// A datagram that was not lost.
pub(crate) struct Transmission {
    pub receiver: NodeId,
    pub arrival: Instant,
    pub datagram: Datagram,
}

pub(crate) struct Links {
    id: NodeId,
    pub radio: Transceiver,
    backbone: Transceiver,
    /// The nodes that a broadcast can reach in this step.
    pub in_reach: Vec<NodeId>,
    pub outbox: Vec<Transmission>,
    usage: RadioUsage,
    reported_airtime_ns: u64,
}

impl Links {
    pub fn new(id: NodeId, scenario: &Scenario) -> Self {
        Self {
            id,
            radio: Transceiver::new_radio(&scenario.radio),
            backbone: Transceiver::new_backbone(&scenario.backbone),
            in_reach: Vec::new(),
            outbox: Vec::new(),
            usage: RadioUsage::default(),
            reported_airtime_ns: 0,
        }
    }

    pub fn get_transceiver(&mut self, interface: Interface) -> &mut Transceiver {
        match interface {
            Interface::Radio => &mut self.radio,
            Interface::Backbone => &mut self.backbone,
        }
    }

    pub fn send_frame(
        &mut self,
        now: Instant,
        frame: Frame,
        environment: &Environment,
        rng: &mut impl Rng,
    ) {
        let Frame { interface, receiver, kind, bytes } = frame;
        let sent_bytes_before = self.radio.get_counters().sent_bytes;
        let Some(start) = self.get_transceiver(interface).send(now, bytes.len()) else { return };
        let bytes_on_air = self.radio.get_counters().sent_bytes - sent_bytes_before;
        self.usage.add_sent_frame(kind, bytes_on_air as usize);

        let Environment { network, link_faults, lookahead, scenario, .. } = environment;
        let transceiver = if interface == Interface::Radio { &self.radio } else { &self.backbone };
        let datagram = Datagram { interface, bytes: bytes.into() };
        let stress = scenario.stress.unwrap_or_default();
        let max_reorder_delay = Duration::from_millis(stress.max_reorder_delay_ms.into());
        for &receiver in receiver.as_ref().map_or(&self.in_reach[..], std::slice::from_ref) {
            let loss = network.compute_loss(interface, self.id, receiver, start, link_faults);
            if rng.random::<f64>() < loss {
                continue;
            }
            let arrival = start + transceiver.draw_delay(rng).max(*lookahead);
            let is_reordered = rng.random::<f64>() < stress.reorder_share;
            let is_duplicated = rng.random::<f64>() < stress.duplicate_share;
            let mut push_copy = |is_held_back: bool| {
                let arrival = match is_held_back {
                    true => arrival + max_reorder_delay.mul_f64(rng.random()),
                    false => arrival,
                };
                self.outbox.push(Transmission { receiver, arrival, datagram: datagram.clone() });
            };
            push_copy(is_reordered);
            if is_duplicated {
                push_copy(true);
            }
        }
    }

    /// Returns the use of the radio since the last call.
    pub fn take_usage(&mut self) -> RadioUsage {
        let airtime_ns = self.radio.get_counters().airtime_ns;
        let new_ns = airtime_ns - std::mem::replace(&mut self.reported_airtime_ns, airtime_ns);
        RadioUsage { airtime_s: new_ns as f32 / 1e9, ..std::mem::take(&mut self.usage) }
    }
}
