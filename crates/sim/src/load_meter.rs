//! Counts the local tracks that the mesh delivers to a node, from the bytes of each report.

use std::collections::BTreeSet;

use trackmesh_node::unwrap_radar_report;
use trackmesh_types::{Cycle, NodeId};
use trackmesh_verify::recording::Entry;
use trackmesh_wire::{MessageId, read_message_id, read_replaced_id, read_track_count};

/// No copy of a report is under way for longer.
const MEMORY_CYCLES: u64 = 8;

#[derive(Default)]
pub struct LoadMeter {
    counted_ids: BTreeSet<MessageId>,
    /// The messages that a counted message retransmits.
    replaced_ids: BTreeSet<MessageId>,
    pruned_cycle: Cycle,
}

impl LoadMeter {
    /// Returns the entry for `payload`, unless it holds no radar report or a second copy of one.
    pub fn count_payload(&mut self, node: NodeId, origin: NodeId, payload: &[u8]) -> Option<Entry> {
        let report = unwrap_radar_report(node, payload)?;
        let (id, replaced_id) = (read_message_id(report).ok()?, read_replaced_id(report).ok()?);
        let (cycle, track_count) = (id.cycle, read_track_count(report).ok()?);
        if std::mem::replace(&mut self.pruned_cycle, cycle) != cycle {
            for ids in [&mut self.counted_ids, &mut self.replaced_ids] {
                ids.retain(|id| id.cycle.0.abs_diff(cycle.0) <= MEMORY_CYCLES);
            }
        }
        let is_original_counted = replaced_id.is_some_and(|id| self.counted_ids.contains(&id));
        // A copy is recorded too, because it can be retransmitted in turn.
        if !self.counted_ids.insert(id) || is_original_counted || self.replaced_ids.contains(&id) {
            return None;
        }
        self.replaced_ids.extend(replaced_id);
        // A node combines what it sends to itself. It refuses any other report unless it is a head.
        Some(match origin == node && report.len() == payload.len() {
            true => Entry::ReportDelivered { node, cycle, track_count },
            false => Entry::ReportOffered { node, cycle, track_count },
        })
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::*;
    use trackmesh_wire::{RadarMessage, ReportEncoder};

    use super::*;

    #[test]
    fn each_track_counts_once_whatever_the_number_of_parts_and_copies() {
        let (radar, head) = (NodeId(3), NodeId(9));
        let create_track = |number| ReportedTrack {
            key: TrackKey::Unlabelled(number),
            position_m: [f64::from(number) * 37.0, 500.0],
            domain: Domain::Surface,
            velocity_mps: [0.0; 2],
            altitude_m: None,
            prediction_s: 0.0,
            acceleration_mps2: 0.0,
            is_steady: false,
            is_redundant: false,
            ages: SourceAges::default(),
            range_sigma_m: 20.0,
            cross_range_sigma_m: 30.0,
            velocity_sigma_mps: 2.0,
            altitude_sigma_m: 50.0,
        };
        let report = RadarReport {
            cycle: Cycle(7),
            reporter: Reporter { radar, boot: 1, label_version: Cycle(0) },
            origin: FixedPoint::default(),
            bias: BiasEstimate::default(),
            tracker_lag_s: 0.0,
            has_slant_velocities: false,
            is_realigned: false,
            tracks: (0..300).map(create_track).collect(),
        };
        let message = RadarMessage::from(report);
        let mut encoder = ReportEncoder::new(radar);
        let parts = encoder.encode(Some(head), &message, 400);
        let (_, first_part) = encoder.take_for_resend(message.report.cycle, 0).unwrap();
        let retransmission = encoder.encode_replacement(Some(head), &first_part, 200, Some(0));
        assert!(parts.len() > 1 && retransmission.len() > 1);
        let sequence = parts.len() as u32;
        let (_, second_copy) = encoder.take_for_resend(message.report.cycle, sequence).unwrap();
        let third_copy = encoder.encode_replacement(Some(head), &second_copy, 200, Some(sequence));
        for order in [
            [&parts, &retransmission, &parts],
            [&retransmission, &parts, &parts],
            [&parts, &retransmission, &third_copy],
        ] {
            let mut meter = LoadMeter::default();
            let counts = order.into_iter().flatten().map(|bytes| {
                match meter.count_payload(head, radar, bytes) {
                    Some(Entry::ReportOffered { track_count, .. }) => track_count,
                    _ => 0,
                }
            });
            assert_eq!(counts.sum::<u32>(), 300);
        }
    }
}
