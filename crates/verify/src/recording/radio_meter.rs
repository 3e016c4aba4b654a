//! Counts what one radio sends, for the event log.

use std::collections::BTreeMap;

use trackmesh_types::{Cycle, FrameKind, NodeId};

use super::{Entry, RadioUsage, event_log::FrameTotals};

#[derive(Default)]
pub struct RadioMeter {
    totals: BTreeMap<FrameKind, FrameTotals>,
    reported_airtime_ns: u64,
}

impl RadioMeter {
    pub fn add_sent_frame(&mut self, kind: FrameKind, bytes_on_air: u64) {
        let totals = self.totals.entry(kind).or_default();
        totals.frame_count += 1;
        totals.bytes += bytes_on_air;
    }

    /// Returns the entries for the time since the last call. `airtime_ns` is the radio's total.
    pub fn take_entries(&mut self, node: NodeId, cycle: Cycle, airtime_ns: u64) -> [Entry; 2] {
        let new_ns = airtime_ns - std::mem::replace(&mut self.reported_airtime_ns, airtime_ns);
        let mut usage = RadioUsage { airtime_s: new_ns as f32 / 1e9, ..RadioUsage::default() };
        let totals = std::mem::take(&mut self.totals);
        for (kind, totals) in &totals {
            let counter = match kind {
                FrameKind::Beacon => &mut usage.beacon_bytes,
                FrameKind::Control => &mut usage.control_bytes,
                _ => &mut usage.data_bytes,
            };
            *counter = counter.saturating_add(totals.bytes.try_into().unwrap_or(u32::MAX));
        }
        [Entry::RadioUsage { node, cycle, usage }, Entry::RadioFrames { node, cycle, totals }]
    }
}
