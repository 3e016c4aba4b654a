//! Connects the spool of partial pictures, which the driver runs, to the mesh.

use std::collections::BTreeSet;

use trackmesh_mesh::{Destination, Priority, SinkPath};
use trackmesh_replication::Replica;
use trackmesh_types::{ReplicaState, Scope, SpoolContact, SpoolPacket};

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
    let status = replica.map(Replica::get_status);
    let mut members = status.as_ref().map(|status| status.members.clone()).unwrap_or_default();
    let is_member = members.contains(&context.id);
    members.retain(|&node| node != context.id);
    let heard_roots =
        replica.map(|it| it.list_heard_nodes(context.now.monotonic)).unwrap_or_default();
    let peers = BTreeSet::from_iter(members.iter().chain(&heard_roots).copied());
    // The offset of the mesh follows the clock of a node whose time is not confirmed.
    let saved = replica.and_then(Replica::get_newest_saved);
    SpoolContact {
        is_global: mesh.get_sink().is_some_and(|sink| sink.scope == Scope::Global)
            && (replica.is_none() || is_member),
        is_voter: is_member
            && status.is_some_and(|it| it.state != ReplicaState::Recovering || it.history_complete),
        other_members: members,
        heard_roots,
        replica_budgets: peers.into_iter().filter_map(find_budget).collect(),
        radio_budget_bytes,
        saved_time: saved.as_ref().map(|saved| saved.time.to_seconds().max(0) as u64),
        cycle_offset_s: saved.map_or(0, |saved| saved.cycle.0 as i64 - saved.time.to_seconds()),
    }
}

pub fn send_packets(context: &mut Context, packets: Vec<SpoolPacket>) {
    for SpoolPacket { destination, bytes } in packets {
        let destination = destination.map_or(Destination::Sink, Destination::Node);
        context.send_payload(destination, Priority::Background, wrap_spool(&bytes));
    }
}
