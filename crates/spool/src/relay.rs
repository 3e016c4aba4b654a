//! Carries an upload through a root that cannot store it, since a radar reaches only its nearest root.

use std::collections::BTreeMap;

use trackmesh_types::{NodeId, SpoolContact};
use trackmesh_wire::messages::spool::SpoolMessage;

/// A member that answers no radar for this long is exchanged. It exceeds the period of the offers.
const DELEGATE_TIMEOUT_CYCLES: u32 = 12;

#[derive(Default)]
pub struct Relay {
    /// The member to which this root forwards the messages of radars, while it cannot store segments.
    delegate: Option<NodeId>,
    /// The cycles since the first message that `delegate` has not answered.
    unanswered_cycles: Option<u32>,
    /// The root through which each radar last sent, unless it sent directly.
    gateways: BTreeMap<NodeId, NodeId>,
}

impl Relay {
    pub fn begin_cycle(&mut self, contact: &SpoolContact, can_store: bool) {
        self.gateways.retain(|node, _| !contact.heard_roots.contains(node));
        self.unanswered_cycles = self.unanswered_cycles.map(|count| count + 1);
        let is_usable = |node: &&NodeId| !can_store && contact.heard_roots.contains(node);
        let candidates = contact.other_members.iter().filter(is_usable).copied();
        if self.unanswered_cycles > Some(DELEGATE_TIMEOUT_CYCLES)
            || !candidates.clone().any(|node| Some(node) == self.delegate)
        {
            let successor = candidates.clone().filter(|&node| Some(node) > self.delegate).min();
            (self.delegate, self.unanswered_cycles) = (successor.or(candidates.min()), None);
        }
    }

    /// Returns the member that must get a message that `radar` has sent to this root, if any.
    pub fn route_direct_message(&mut self, radar: NodeId) -> Option<NodeId> {
        self.gateways.remove(&radar);
        self.delegate.inspect(|_| _ = self.unanswered_cycles.get_or_insert(0))
    }

    pub fn record_answer(&mut self, member: NodeId) {
        self.unanswered_cycles.take_if(|_| self.delegate == Some(member));
    }

    pub fn set_gateway(&mut self, radar: NodeId, gateway: NodeId) {
        self.gateways.insert(radar, gateway);
    }

    /// Returns the next hop of `message` for `destination`, and the message for that hop.
    pub fn wrap_message(
        &self,
        destination: Option<NodeId>,
        message: SpoolMessage,
    ) -> (Option<NodeId>, SpoolMessage) {
        match destination.and_then(|radar| self.gateways.get_key_value(&radar)) {
            Some((&radar, &gateway)) => {
                (Some(gateway), SpoolMessage::ToRadar { radar, bytes: message.encode() })
            }
            None => (destination, message),
        }
    }
}
