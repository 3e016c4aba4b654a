//! The receiver role: any node passes the transponders that it hears to the root merge.

use trackmesh_fusion::{TransponderOutbox, TransponderReply};
use trackmesh_mesh::{Destination, SinkPath};
use trackmesh_types::{
    Boot, LoadLevel, NodeId, Scope, SelfReport, TrackDescription, TransponderLoss,
};

use crate::{context::Context, message::Message};

/// The shares of the rates of the radio and of the backbone that one node's reports may take.
const RADIO_SHARE: f64 = 0.01;
const BACKBONE_SHARE: f64 = 0.1;
/// In each cycle. It bounds the work of the root merge, at about 30,000 fixes.
const MAX_BUDGET_BYTES: f64 = 1e6;
/// The addresses that a radar and a root hold. No radio carries the fixes of more than the first.
const MAX_RADAR_ADDRESS_COUNT: usize = 10_000;
const MAX_ROOT_ADDRESS_COUNT: usize = 200_000;

pub struct TransponderReceiver {
    boot: Boot,
    outbox: TransponderOutbox,
}

impl TransponderReceiver {
    pub fn new(boot: Boot, is_root: bool) -> Self {
        let address_count = if is_root { MAX_ROOT_ADDRESS_COUNT } else { MAX_RADAR_ADDRESS_COUNT };
        Self { boot, outbox: TransponderOutbox::new(address_count) }
    }

    pub fn add_self_reports(&mut self, context: &Context, input_id: u32, reports: Vec<SelfReport>) {
        let network_time = context.mesh.get_network_time(context.now);
        self.outbox.start_heartbeats();
        for report in reports {
            let time = network_time.add_seconds(report.time.seconds_since(context.now.wall));
            self.outbox.add_self_report(input_id, &SelfReport { time, ..report }, network_time);
        }
    }

    pub fn record_dropped_messages(&mut self, context: &Context, message_count: u64) {
        self.outbox.record_dropped_messages(message_count, context.get_cycle());
    }

    pub fn record_unlocated_distress(&mut self, context: &Context, mmsi: u32) {
        self.outbox.record_unlocated_distress(mmsi, context.get_cycle());
    }

    pub fn set_statements(&mut self, statements: Vec<TrackDescription>) {
        self.outbox.set_statements(statements);
    }

    pub fn handle_reply(&mut self, context: &Context, reply: &TransponderReply) {
        self.outbox.handle_reply(context.get_cycle(), reply);
    }

    /// Call it once a cycle, after the picture. A node without an input sends nothing.
    pub fn send_reports(
        &mut self,
        context: &mut Context,
        merge_node: Option<NodeId>,
        level: LoadLevel,
    ) {
        let now = context.mesh.get_network_time(context.now);
        let path = merge_node.map_or(SinkPath::Radio, |node| context.mesh.get_sink_path(node));
        let (rate_bit_s, period_cycles) = match path {
            SinkPath::Local => (f64::INFINITY, 1),
            SinkPath::Backbone { rate_bit_s } => (BACKBONE_SHARE * rate_bit_s, 1),
            SinkPath::Radio => (
                RADIO_SHARE * level.get_tentative_share() * context.mesh.get_radio_rate_bit_s(),
                level.get_sync_period(),
            ),
        };
        let budget_bytes = (rate_bit_s / 8.0).min(MAX_BUDGET_BYTES) as usize;
        if context.mesh.get_sink().is_some_and(|sink| sink.scope == Scope::Global) {
            self.outbox.record_global_contact(now.to_cycle());
        }
        for report in self.outbox.take_reports(now, self.boot, budget_bytes, period_cycles) {
            context.send_message(Destination::Sink, &Message::TransponderReport(report));
        }
    }

    pub fn has_distress_signal(&self) -> bool {
        self.outbox.has_distress_signal()
    }

    pub fn find_loss(&self, node: NodeId) -> Option<TransponderLoss> {
        self.outbox.find_loss(node)
    }

    /// Returns the counters of the status that are not 0.
    pub fn list_counters(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let counters = [
            ("transponders_heard", self.outbox.count_transponders() as u64),
            ("transponder_messages_refused", self.outbox.get_total_dropped_count()),
        ];
        counters.into_iter().filter(|&(_, count)| count > 0)
    }
}
