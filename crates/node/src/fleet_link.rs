//! Runs the fleet agent on the mesh, and reports the build, key and settings of this node to the roots.

use trackmesh_fleet::{Agent, Sealing};
use trackmesh_mesh::{Destination, Mesh, Priority};
use trackmesh_types::{EpochId, FleetStatus, NodeId, Scope, SettingsReport, UnitReport};
use trackmesh_wire::messages::{WireMessage, fleet::ReportMessage};

use crate::{
    Output,
    context::Context,
    root::{
        fleet_tables::{read_reports, read_state_bytes},
        sink::Sink,
    },
};

/// A radar repeats an unsaved report at this period, at a phase that its ID gives.
const RETRY_CYCLES: u64 = 3;
/// A longer unmerged state is repeated less often.
const BYTES_PER_RETRY: usize = 512;
/// A saved report is repeated too, in case a delayed older one has replaced it.
const REFRESH_CYCLES: u64 = 600;

pub struct FleetLink {
    pub agent: Agent,
    pub settings: SettingsReport,
    pub hosted_radars: Vec<NodeId>,
    /// The last report that the roots have confirmed, and their epoch.
    saved_report: Option<(UnitReport, Option<EpochId>)>,
    scope: Option<Scope>,
}

impl FleetLink {
    pub fn new(agent: Agent) -> Self {
        let (settings, hosted_radars) = Default::default();
        Self { agent, settings, hosted_radars, saved_report: None, scope: None }
    }

    fn create_report(&self, id: NodeId) -> UnitReport {
        UnitReport {
            id,
            build: self.agent.get_build(),
            revision: self.agent.get_state().revision,
            authority_id: self.agent.get_authority_id(),
            settings: self.settings.clone(),
            hosted_radars: self.hosted_radars.clone(),
        }
    }

    /// Returns whether node `id` reaches the roots, and they have confirmed its present report.
    pub fn is_report_saved(&self, id: NodeId, mesh: &Mesh) -> bool {
        self.scope == Some(Scope::Global)
            && self.saved_report == Some((self.create_report(id), mesh.get_epoch()))
    }

    pub fn record_saved_report(&mut self, context: &Context, report: UnitReport) {
        self.saved_report = Some((report, context.mesh.get_epoch()));
    }

    pub fn advance(&mut self, context: &mut Context, sink: &mut Sink) {
        let now = context.now.monotonic;
        if let Some(sender) = context.mesh.take_new_key_mismatch() {
            self.agent.handle_key_mismatch(now, sender);
        }
        if context.is_due(self.agent.next_deadline()) {
            self.agent.handle_timeout(now);
        }
        while let Some(frame) = self.agent.poll_frame() {
            context.mesh.send_unsealed_frame(frame);
        }
        if let Some(sealing) = self.agent.take_sealing() {
            sink.authenticator = self.agent.create_root_authenticator();
            apply_sealing(context.mesh, sealing.clone());
            context.outputs.push_back(Output::Sealing(sealing));
        }
        context.outputs.extend(self.agent.take_stored_state().map(Output::StoreFleetState));
    }

    /// Call it at the start of the idle half of each cycle.
    pub fn handle_cycle(&mut self, context: &mut Context, sink: &mut Sink) {
        let (now, cycle) = (context.now.monotonic, context.get_cycle());
        let saved = sink.get_replica().and_then(|replica| replica.get_newest_saved());
        if let Some(saved) = &saved {
            self.agent.publish_saved_state(now, &read_state_bytes(saved), saved.cycle.max(cycle));
        }
        if sink.get_replica().is_some() {
            let states = sink.fleet_ledger.unverified_states.drain(..);
            states.for_each(|state| self.agent.accept_unmerged_state(state));
            sink.fleet_ledger.advance(context, saved.as_deref(), self.agent.list_known_states());
        }
        self.agent.set_backbone_peers(sink.list_backbone_peers(context.id));
        let scope = context.mesh.get_sink_scope();
        if matches!(std::mem::replace(&mut self.scope, scope), Some(Scope::Partial { .. }))
            && scope == Some(Scope::Global)
        {
            self.agent.restart_announcements(now);
        }
        let incompatible_neighbour = self.agent.take_incompatible_neighbour();
        if scope != Some(Scope::Global) {
            return;
        }
        let phase = (cycle + context.id.0.into()).0;
        let is_turn = |period| phase.is_multiple_of(period);
        let is_due = match self.is_report_saved(context.id, context.mesh) {
            true => is_turn(REFRESH_CYCLES),
            false => is_turn(RETRY_CYCLES) || sink.get_replica().is_some(),
        };
        let report = is_due.then(|| ReportMessage::Report(self.create_report(context.id)));
        let notice =
            incompatible_neighbour.map(|(id, build)| ReportMessage::Incompatible(id, build));
        let unmerged_states = (self.agent.iterate_unmerged_states())
            .filter(|it| is_turn(RETRY_CYCLES * it.state.len().div_ceil(BYTES_PER_RETRY) as u64))
            .map(|state| ReportMessage::Unmerged(state.clone()));
        for message in report.into_iter().chain(notice).chain(unmerged_states) {
            context.send_payload(Destination::Sink, Priority::Background, message.to_bytes());
        }
    }

    pub fn get_status(&self, id: NodeId, sink: &Sink) -> FleetStatus {
        let saved = sink.get_replica().and_then(|replica| replica.get_newest_saved());
        FleetStatus {
            state: self.agent.get_state().clone(),
            protocol: self.agent.get_protocol(),
            own_report: self.create_report(id),
            units: saved
                .as_deref()
                .map_or(Vec::new(), |it| read_reports(it).into_values().collect()),
            incompatible_units: sink.fleet_ledger.list_incompatible_units(),
        }
    }
}

pub fn apply_sealing(mesh: &mut Mesh, Sealing { keys, protocol }: Sealing) {
    mesh.set_keys(keys);
    mesh.set_protocol(protocol);
}
