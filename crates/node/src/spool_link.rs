//! Connects the spool of partial pictures, which the driver runs, to the mesh.

use trackmesh_mesh::{Destination, Priority, SinkPath};
use trackmesh_replication::Replica;
use trackmesh_types::{Scope, SpoolContact, SpoolPacket};

use crate::{context::Context, message::wrap_spool};

/// The shares of the rates of the radio and of the backbone that an upload may take.
const RADIO_SHARE: f64 = 0.02;
const BACKBONE_SHARE: f64 = 0.05;
/// The part of the spare airtime on its route that an upload may take. Two uploads run at a time,
/// and a channel carries about four hops of each.
const MAX_SPARE_FRACTION: f64 = 0.125;

pub fn describe_contact(context: &Context, replica: Option<&Replica>) -> SpoolContact {
    let mesh = &context.mesh;
    let radio_share = RADIO_SHARE.min(MAX_SPARE_FRACTION * mesh.get_spare_share());
    let radio_bit_s = radio_share * mesh.get_radio_rate_bit_s();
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
