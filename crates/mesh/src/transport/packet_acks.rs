//! Drops the packets that an overheard frame shows to have passed this node.

use trackmesh_types::NodeId;
use trackmesh_wire::messages::frame::{PacketAck, PacketHeader};

use super::{custody::get_final_hop, part::Transport};
use crate::peer_key::PeerKey;

impl Transport<'_> {
    /// Drops the copies of a packet that `ack` of `sender` makes redundant. That of its final hop
    /// applies to all of them.
    pub fn handle_packet_ack(&mut self, sender: NodeId, ack: PacketAck) {
        let is_delivered = |header: &PacketHeader| sender == get_final_hop(header.target);
        self.transport.custody.release_standby_packets(self.now, |packet| {
            packet.header.name == ack.name && is_delivered(&packet.header)
        });
        self.transport.packets.retain(|_, packet| {
            packet.header.name != ack.name
                || !(is_delivered(&packet.header)
                    || (ack.previous_hop == self.id && packet.backup_hops.contains(&sender)))
        });
    }

    /// Takes a packet that `sender` relays as an acknowledgement of the copies that were sent to it.
    pub fn handle_relayed_packet(&mut self, sender: NodeId, header: &PacketHeader) {
        // A copy with no more hops is an earlier one, which may lead to this node.
        let precedes =
            |own: &PacketHeader| own.name == header.name && own.hop_count < header.hop_count;
        self.transport.custody.release_standby_packets(self.now, |packet| {
            precedes(&packet.header) && packet.next_hop == sender
        });
        self.transport.packets.retain(|_, packet| {
            !precedes(&packet.header)
                || !(packet.tried_hops.contains(&PeerKey::on_radio(sender))
                    || packet.backup_hops.contains(&sender))
        });
    }
}
