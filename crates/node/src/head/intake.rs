//! Receives radars' reports at a head, each at most once.
//!
//! A radar retransmits a report whose acknowledgement was lost, and the root merge repeats a
//! detour until its receipt arrives. The header identifies such a duplicate, so it is not decoded.

use std::collections::BTreeSet;

use trackmesh_mesh::Destination;
use trackmesh_types::NodeId;
use trackmesh_wire::{MessageId, RadarMessage, read_message_id, read_replaced_id};

use crate::{
    clustering::Clustering,
    context::Context,
    head::role::Head,
    message::{Attempt, DetourReceipt, Message, Payload},
    radar::dispatch::notify_radar,
};

#[derive(Default)]
pub struct Intake {
    log: DeliveryLog,
}

impl Intake {
    /// Gives a radar's report to `head`, unless the radar has an outdated table.
    pub fn receive_report(
        &mut self,
        context: &mut Context,
        head: &mut Head,
        clustering: &mut Clustering,
        origin: NodeId,
        bytes: &[u8],
    ) {
        let Ok(id) = read_message_id(bytes) else { return };
        let is_own = origin == context.id;
        if is_own && would_be_stray_head(context, clustering, id) {
            return;
        }
        if is_own {
            // The root merge sends its own node the reports for which it has found no head.
            clustering.become_fallback_head(id.cycle);
        }
        if !is_own && !clustering.is_head(id.cycle) {
            notify_radar(context, bytes, Attempt::Refused);
        } else if let Some(message) = self.decode_once(context, head, id, bytes) {
            head.handle_report(context, clustering, message);
        }
    }

    /// Like `receive_report`, for a report that has come through the root tier. If it is still
    /// wrapped as a detour, the root merge has found no head, and makes this radar the fallback head.
    pub fn receive_detour(
        &mut self,
        context: &mut Context,
        head: &mut Head,
        clustering: &mut Clustering,
        bytes: &[u8],
    ) {
        let (bytes, is_fallback) = match Payload::parse(bytes) {
            Some(Payload::Detoured { payload, .. }) => (payload, true),
            _ => (bytes, false),
        };
        let Ok(id) = read_message_id(bytes) else { return };
        if is_fallback {
            clustering.become_fallback_head(id.cycle);
        }
        let is_head = clustering.is_head(id.cycle);
        let receipt = Message::DetourReceipt(DetourReceipt { id, is_head });
        context.send_message(Destination::Sink, &receipt);
        if is_head && let Some(message) = self.decode_once(context, head, id, bytes) {
            clustering.record_detour(message.report.tracks.len());
            head.handle_report(context, clustering, message);
        }
    }

    fn decode_once(
        &mut self,
        context: &mut Context,
        head: &mut Head,
        id: MessageId,
        bytes: &[u8],
    ) -> Option<RadarMessage> {
        let replaced_id = read_replaced_id(bytes).ok()?;
        if self.log.is_duplicate(id, replaced_id) {
            return None;
        }
        let message = head.decode_report(context, bytes)?;
        self.log.record_delivery(id, replaced_id);
        Some(message)
    }

    /// Call it once a cycle.
    pub fn remove_old_entries(&mut self, context: &Context) {
        let valid_cycles = context.get_valid_cycles();
        self.log.delivered_ids.retain(|id| valid_cycles.contains(&id.cycle));
        self.log.replaced_ids.retain(|id| valid_cycles.contains(&id.cycle));
    }
}

/// Returns whether the report `id` would make this radar a second head, with its own tracks alone.
fn would_be_stray_head(context: &mut Context, clustering: &Clustering, id: MessageId) -> bool {
    id.sender == context.id
        && !context.mesh.get_sink().is_some_and(|sink| sink.is_local)
        && !clustering.is_head(id.cycle)
        && clustering.has_returned(context.now, context.mesh, id.cycle)
}

#[derive(Default)]
struct DeliveryLog {
    delivered_ids: BTreeSet<MessageId>,
    /// The messages that a delivered message retransmits.
    replaced_ids: BTreeSet<MessageId>,
}

impl DeliveryLog {
    fn is_duplicate(&self, id: MessageId, replaced_id: Option<MessageId>) -> bool {
        self.replaced_ids.contains(&id)
            || replaced_id.into_iter().chain([id]).any(|id| self.delivered_ids.contains(&id))
    }

    fn record_delivery(&mut self, id: MessageId, replaced_id: Option<MessageId>) {
        self.delivered_ids.insert(id);
        self.replaced_ids.extend(replaced_id);
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::Cycle;

    use super::*;

    fn create_id(sequence: u32) -> MessageId {
        MessageId { cycle: Cycle(7), sender: NodeId(3), sequence }
    }

    #[test]
    fn a_repeat_and_a_retransmission_of_a_delivered_message_are_duplicates() {
        let mut log = DeliveryLog::default();
        log.record_delivery(create_id(0), None);
        assert!(log.is_duplicate(create_id(0), None));
        assert!(log.is_duplicate(create_id(2), Some(create_id(0))));
        assert!(!log.is_duplicate(create_id(3), Some(create_id(1))));
    }

    #[test]
    fn a_retransmission_in_two_parts_is_delivered_and_its_late_original_is_a_duplicate() {
        let mut log = DeliveryLog::default();
        log.record_delivery(create_id(1), Some(create_id(0)));
        assert!(!log.is_duplicate(create_id(2), Some(create_id(0))));
        assert!(log.is_duplicate(create_id(0), None));
    }
}
