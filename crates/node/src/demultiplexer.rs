//! Passes each message from the mesh to the role that handles it.

use trackmesh_mesh::MeshEvent;
use trackmesh_types::NodeId;
use trackmesh_wire::messages::{WireMessage, crew_changes::CrewMessage, fleet::ReportMessage};

use crate::{
    Event, Output, SpoolInput,
    context::Context,
    message::{
        Attempt, Message, Payload, Redirection, is_detoured, is_report, is_urgent,
        unwrap_radar_report,
    },
    radar::dispatch::notify_radar,
    roles::Roles,
    root::sink::return_payload,
};

impl Roles {
    pub(crate) fn handle_mesh_event(&mut self, context: &mut Context, event: MeshEvent) {
        if let MeshEvent::Delivered { origin, payload } = &event
            && unwrap_radar_report(context.id, payload).is_some()
        {
            context
                .emit_event(Event::ReportDelivered { origin: *origin, payload: payload.clone() });
        }
        match event {
            MeshEvent::Delivered { origin, payload } if is_urgent(&payload) => {
                self.handle_payload(context, origin, payload)
            }
            MeshEvent::Delivered { origin, payload } => {
                self.backlog.push_message(context.now.monotonic, origin, payload)
            }
            MeshEvent::Undeliverable { payload, .. } => {
                notify_radar(context, &payload, Attempt::Unconfirmed)
            }
        }
    }

    /// An isolated radar may still be heard, so the heads may have the reports that they could not
    /// acknowledge. It does not merge those a second time.
    fn is_possible_duplicate(&self, context: &mut Context, bytes: &[u8]) -> bool {
        match Payload::parse(bytes) {
            Some(Payload::Forwarded { payload, .. }) if is_detoured(payload) => {
                self.is_possible_duplicate(context, payload)
            }
            Some(Payload::Detoured { head, .. }) => {
                self.radar.is_some()
                    && head != context.id
                    && self.clustering.was_recently_isolated(context.now, context.mesh)
            }
            _ => false,
        }
    }

    pub(crate) fn handle_payload(&mut self, context: &mut Context, origin: NodeId, bytes: Vec<u8>) {
        let now = context.now;
        let authentic = self.sink.authenticator.unwrap_payload(origin, context.id, &bytes);
        let Some(payload) = Payload::parse(authentic.unwrap_or(&bytes)) else { return };
        match payload {
            Payload::Replication(_) | Payload::Message(Message::Edit(_))
                if authentic.is_none() && self.sink.authenticator.requires_mac() =>
            {
                tracing::debug!(%origin, "ignoring a message between roots that has no MAC")
            }
            Payload::Detoured { .. } | Payload::Forwarded { .. }
                if self.is_possible_duplicate(context, &bytes) => {}
            Payload::RadarReport => self.intake.receive_report(
                context,
                &mut self.head,
                &mut self.clustering,
                origin,
                &bytes,
            ),
            Payload::Returned { destination, payload }
                if destination == context.id && is_report(payload) =>
            {
                self.intake.receive_detour(context, &mut self.head, &mut self.clustering, payload)
            }
            Payload::Message(Message::ClusterReceipt(receipt)) => {
                self.head.uplink.handle_receipt(context, &receipt)
            }
            Payload::Message(Message::RadarReceipt(receipt)) => {
                if let Some(radar) = &mut self.radar {
                    radar.dispatcher.handle_receipt(context, &self.clustering, origin, &receipt);
                }
            }
            Payload::Message(Message::RedirectRadarReport(Redirection(request, attempt))) => {
                if let Some(radar) = &mut self.radar {
                    radar.dispatcher.redirect_report(
                        context,
                        &mut self.clustering,
                        request,
                        attempt,
                    );
                }
            }
            Payload::ClusterReport
            | Payload::Detoured { .. }
            | Payload::Message(
                Message::SyncRequest(_)
                | Message::TransponderReport(_)
                | Message::ZoneRelayRequest(_)
                | Message::HeadSummary(_)
                | Message::DetourReceipt(_),
            ) => {
                self.sink.handle_payload(context, origin, &bytes);
            }
            Payload::Forwarded { entry, origin, payload } => {
                self.sink.take_payload(context, entry, origin, payload)
            }
            Payload::Returned { destination, payload } => {
                return_payload(context, destination, payload.to_vec())
            }
            Payload::Spool(bytes) => context
                .outputs
                .push_back(Output::Spool(SpoolInput::Packet { origin, bytes: bytes.to_vec() })),
            Payload::Crew(bytes) => match CrewMessage::decode(bytes) {
                Ok(CrewMessage::Request(request)) => {
                    self.sink.handle_crew_request(context, origin, request)
                }
                Ok(CrewMessage::Forwarded(radar, request)) => {
                    self.sink.crew_changes.add_request(now.monotonic, radar, request)
                }
                Ok(CrewMessage::Answer(answer)) => {
                    context.outputs.push_back(Output::CrewAnswer(answer))
                }
                Err(error) => tracing::debug!(%origin, %error, "undecodable change"),
            },
            Payload::Fleet => match (ReportMessage::from_bytes(&bytes), &mut self.fleet) {
                (Ok(ReportMessage::Saved(report)), Some(fleet)) => {
                    fleet.record_saved_report(context, report)
                }
                (Ok(message), _) => self.sink.handle_fleet_message(context, origin, message),
                (Err(error), _) => tracing::debug!(%origin, %error, "undecodable fleet message"),
            },
            Payload::Clustering => self.clustering.handle_message(now, origin, &bytes),
            Payload::Message(Message::ZoneRelayReply(reply)) => {
                self.clustering.handle_relay_reply(now, context.mesh, &reply)
            }
            Payload::Replication(message) => {
                if let Some(replica) = self.sink.replica_mut() {
                    replica.handle_message(now.monotonic, origin, message);
                }
            }
            Payload::Message(Message::SyncReply(reply)) => {
                if let Some((totals, _)) = reply.totals {
                    self.clustering.set_totals(totals);
                }
                if let Some(radar) = &mut self.radar {
                    radar.handle_sync_reply(context, *reply);
                }
            }
            Payload::Message(Message::TransponderReply(reply)) => {
                self.transponders.handle_reply(context, &reply)
            }
            Payload::Message(Message::Edit(message)) => {
                self.sink.edits.handle_message(now.monotonic, origin, message)
            }
            Payload::Picture => self.pictures.handle_message(context, origin, &bytes),
        }
    }
}
