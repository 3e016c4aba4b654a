//! The receiver role: any node passes the transponders that it hears to the root merge.

use trackmesh_fusion::{TransponderOutbox, TransponderReply};
use trackmesh_mesh::Destination;
use trackmesh_types::{Boot, LoadLevel, SelfReport, TrackDescription};

use crate::{context::Context, message::Message};

/// The share of the radio's rate that one node's transponder reports may take.
const RATE_SHARE: f64 = 0.01;

pub struct TransponderReceiver {
    boot: Boot,
    outbox: TransponderOutbox,
}

impl TransponderReceiver {
    pub fn new(boot: Boot) -> Self {
        Self { boot, outbox: TransponderOutbox::default() }
    }

    pub fn add_self_reports(&mut self, context: &Context, reports: Vec<SelfReport>) {
        let network_time = context.mesh.get_network_time(context.now);
        self.outbox.start_heartbeats();
        for report in reports {
            let time = network_time.add_seconds(report.time.seconds_since(context.now.wall));
            self.outbox.add_self_report(&SelfReport { time, ..report });
        }
    }

    pub fn set_statements(&mut self, statements: Vec<TrackDescription>) {
        self.outbox.set_statements(statements);
    }

    pub fn handle_reply(&mut self, context: &Context, reply: &TransponderReply) {
        self.outbox.handle_reply(context.get_cycle(), reply);
    }

    /// Call it once a cycle, after the picture. A node without an input sends nothing.
    pub fn send_reports(&mut self, context: &mut Context, level: LoadLevel) {
        let now = context.mesh.get_network_time(context.now);
        let share = RATE_SHARE * level.get_tentative_share();
        let budget_bytes = (share * context.mesh.get_radio_rate_bit_s() / 8.0) as usize;
        let period_cycles = level.get_sync_period();
        for report in self.outbox.take_reports(now, self.boot, budget_bytes, period_cycles) {
            context.send_message(Destination::Sink, &Message::TransponderReport(report));
        }
    }

    /// Returns the counters of the status that are not 0.
    pub fn list_counters(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let counters = [
            ("transponders_heard", self.outbox.count_transponders() as u64),
            ("transponder_messages_refused", self.outbox.get_refused_count()),
        ];
        counters.into_iter().filter(|&(_, count)| count > 0)
    }
}
