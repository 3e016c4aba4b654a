//! Connects the spool of partial pictures, which the driver runs, to the mesh.

use trackmesh_mesh::{Destination, Priority, SinkPath};
use trackmesh_replication::Replica;
use trackmesh_types::{Scope, SpoolContact, SpoolPacket};

use crate::{context::Context, message::wrap_spool};

/// The shares of the rates of the radio and of the backbone that an upload may take.
const RADIO_SHARE: f64 = 0.02;
const BACKBONE_SHARE: f64 = 0.05;
/// An upload pauses while the channel around its sender is busier than this.
const MAX_BUSY_SHARE: f32 = 0.7;

pub fn describe_contact(context: &Context, replica: Option<&Replica>) -> SpoolContact {
    let mesh = &context.mesh;
    let has_airtime = mesh.get_channel_load().busy_share < MAX_BUSY_SHARE;
    let radio_bit_s = if has_airtime { RADIO_SHARE * mesh.get_radio_rate_bit_s() } else { 0.0 };
    let radio_budget_bytes = (radio_bit_s / 8.0) as usize;
    let find_budget = |node| match mesh.get_sink_path(node) {
        SinkPath::Local => None,
        SinkPath::Backbone { rate_bit_s } => {
            Some((node, (BACKBONE_SHARE * rate_bit_s / 8.0) as usize))
        }
        SinkPath::Radio => Some((node, radio_budget_bytes)),
    };
    let members = replica.map(|replica| replica.get_status().members).unwrap_or_default();
    SpoolContact {
        is_global: mesh.get_sink().is_some_and(|sink| sink.scope == Scope::Global)
            && (replica.is_none() || members.contains(&context.id)),
        replica_budgets: members.into_iter().filter_map(find_budget).collect(),
        radio_budget_bytes,
        cycle_offset_s: mesh.get_cycle_offset_s(),
    }
}

pub fn send_packets(context: &mut Context, packets: Vec<SpoolPacket>) {
    for SpoolPacket { destination, bytes } in packets {
        let destination = destination.map_or(Destination::Sink, Destination::Node);
        context.send_payload(destination, Priority::Background, wrap_spool(&bytes));
    }
}
