//! Runs the transfers of long messages over packets.

use trackmesh_types::NodeId;
use trackmesh_wire::messages::frame::{FragmentHeader, PayloadKind, TransferStatus, encode_into};

use super::{
    part::Transport,
    transfer::{OutgoingTransfer, TransferLimits},
};
use crate::{
    Destination, MAX_MESSAGE_BYTES, Priority,
    election::sink_locator::Uplink,
    time::{MILLISECOND, Micros, SECOND},
};

const BACKBONE_LIMITS: TransferLimits = TransferLimits {
    window_fragments: 2048,
    status_timeout: 200 * MILLISECOND,
    awaits_first_hop: true,
};
const MIN_BULK_BYTES: usize = 48 << 10;
const RADIO_WINDOW_FRAGMENTS: u32 = 96;

impl Transport<'_> {
    pub fn start_transfer(
        &mut self,
        destination: Destination,
        priority: Priority,
        expires_at: Micros,
        payload: Vec<u8>,
    ) {
        let receiver = match (destination, self.borrow_view().borrow_locator().get_uplink()) {
            (Destination::Node(id), _) | (Destination::Sink, Some(Uplink::Backbone(id))) => {
                Some(id).filter(|&id| self.borrow_view().borrow_router().has_route(id))
            }
            (Destination::Sink, _) => self.choose_gateway(priority, &[]),
        };
        let fragment_bytes =
            self.borrow_view().get_packet_capacity().saturating_sub(FragmentHeader::MAX_BYTES + 1);
        let is_possible = fragment_bytes > 0
            && payload.len() <= MAX_MESSAGE_BYTES
            && self.transport.outgoing.has_room(payload.len());
        let Some(receiver) = receiver.filter(|_| is_possible) else {
            return self.report_undeliverable(destination, payload);
        };
        let transfer = OutgoingTransfer::new(
            (destination, receiver),
            priority,
            expires_at,
            payload.into(),
            fragment_bytes,
        );
        let id = self.take_sequence();
        self.transport.outgoing.transfers.insert(id, transfer);
        self.advance_transfer(id);
    }

    pub fn advance_transfers(&mut self) {
        let is_due = |(&id, transfer): (&u32, &OutgoingTransfer)| {
            (self.now >= transfer.get_deadline()).then_some(id)
        };
        for id in self.transport.outgoing.transfers.iter().filter_map(is_due).collect::<Vec<_>>() {
            self.advance_transfer(id);
        }
    }

    /// Ends the transfer, or sends the fragments that are due.
    fn advance_transfer(&mut self, id: u32) {
        let Some(mut transfer) = self.transport.outgoing.transfers.remove(&id) else { return };
        if transfer.is_complete() {
            return;
        }
        if self.now >= transfer.expires_at {
            return self.counters.messages_expired += 1;
        }
        let limits = self.get_transfer_limits(transfer.receiver);
        transfer.postpone_repair(self.now, limits, |id| self.transport.packets.contains_key(&id));
        let fragments = transfer.take_fragments(self.now, id, limits);
        if !fragments.is_empty() {
            let first_id = self.transport.next_packet_id + 1;
            transfer.packet_ids = first_id..first_id + fragments.len() as u64;
        }
        let is_bulk = transfer.payload.len() > MIN_BULK_BYTES;
        // A bulk transfer that started again after each outage might never end.
        let awaits_route = is_bulk && transfer.has_progressed();
        if transfer.has_failed()
            || !(awaits_route || self.borrow_view().borrow_router().has_route(transfer.receiver))
        {
            return self.report_undeliverable(transfer.destination, transfer.payload.into());
        }
        let OutgoingTransfer { receiver, priority, expires_at, .. } = transfer;
        let kind = if is_bulk { PayloadKind::BulkFragment } else { PayloadKind::Fragment };
        self.transport.outgoing.transfers.insert(id, transfer);
        for fragment in fragments {
            self.originate_packet(
                Destination::Node(receiver),
                priority,
                kind,
                expires_at,
                fragment,
            );
        }
    }

    fn get_transfer_limits(&self, receiver: NodeId) -> TransferLimits {
        let locator = self.borrow_view().borrow_locator();
        if locator.get_backbone_peer(receiver).is_some()
            || locator.find_backbone_relay(receiver).is_some()
        {
            return BACKBONE_LIMITS;
        }
        let window_airtime = self.radio.get_full_airtime() * Micros::from(RADIO_WINDOW_FRAGMENTS);
        TransferLimits {
            window_fragments: RADIO_WINDOW_FRAGMENTS,
            status_timeout: 300 * MILLISECOND + window_airtime,
            awaits_first_hop: false,
        }
    }

    pub fn handle_fragment(&mut self, origin: NodeId, header: FragmentHeader, data: &[u8]) {
        let result = self.transport.reassembler.add_fragment(self.now, origin, header, data);
        if let Some(status) = result.status {
            let mut payload = Vec::new();
            encode_into(&mut payload, &status);
            let (destination, kind) = (Destination::Node(origin), PayloadKind::TransferStatus);
            self.originate_packet(
                destination,
                Priority::Control,
                kind,
                self.now + SECOND,
                payload.into(),
            );
        }
        if let Some(message) = result.message {
            self.deliver(origin, message);
        }
    }

    pub fn handle_transfer_status(&mut self, origin: NodeId, status: &TransferStatus) {
        let transfer = self.transport.outgoing.transfers.get_mut(&status.transfer);
        if let Some(transfer) = transfer.filter(|transfer| transfer.receiver == origin) {
            transfer.record_status(status);
            self.advance_transfer(status.transfer);
        }
    }
}
