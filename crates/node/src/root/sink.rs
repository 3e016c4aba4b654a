//! The sink role: runs the root merge on the leader or a partition root, and feeds the leader from
//! the other replicas.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use trackmesh_fleet::RootAuthenticator;
use trackmesh_mesh::{Destination, Priority, SinkOffer};
use trackmesh_replication::{Replica, ReplicaEvent};
use trackmesh_types::{
    Author, Authorization, CrewRequest, Cycle, Edit, Instant, NodeId, Picture, Scope,
};
use trackmesh_wire::{
    CLUSTER_REPORT_TAG, ClusterMessage, DecodeError, ReportDecoder, limit_log_entry,
    messages::fleet::ReportMessage, read_message_id,
};

use crate::{
    Event, Output, Stage,
    context::{Context, REPORT_LIFETIME},
    message::{
        Attempt, Message, Payload, is_detoured, is_report, wrap_detoured, wrap_forwarded,
        wrap_replication, wrap_returned,
    },
    publish::Pictures,
    root::{
        continuity::Continuity,
        crew_changes::CrewChanges,
        downlink::{Downlink, send_reply},
        edits::Edits,
        fleet_ledger::FleetLedger,
        merge::{Job, Merge, Requester, detours::Detour, failures::Failures, standby::Standby},
        zone_relay::SinkRelay,
    },
};

/// Bounds the reports that a replica keeps for the next leader.
const MAX_RETAINED_COUNT: usize = 16_384;

/// A follower that has lost its bases asks each head for a full report in one of this many cycles.
/// All at once would congest the gateways, and delay that cycle's picture.
const BASE_RESET_CYCLES: u64 = 8;

const RETENTION_TIME: Duration = Duration::from_millis(900);

/// A payload for the root merge, kept in case the leader fails before it has saved its effect.
struct Retained {
    expiry: Instant,
    entry: NodeId,
    origin: NodeId,
    payload: Vec<u8>,
}

pub struct Sink {
    replica: Option<Replica>,
    stale_limit: Duration,
    /// With a backbone every replica decodes every report, so that a new leader has the bases.
    has_backbone: bool,
    members: Vec<NodeId>,
    decoder: ReportDecoder<ClusterMessage>,
    merge: Option<Merge>,
    merge_count: u64,
    standby: Standby,
    failures: Failures,
    continuity: Continuity,
    downlink: Downlink,
    pub edits: Edits,
    pub crew_changes: CrewChanges,
    pub fleet_ledger: FleetLedger,
    pub authenticator: RootAuthenticator,
    zone_relay: SinkRelay,
    /// The driver runs the jobs of the merge. Otherwise they run at once.
    pub has_worker: bool,
    /// The merge of a partition that this node is still a candidate for but does not serve. An
    /// election can return to that scope, which must then continue its pictures and not issue its
    /// IDs again.
    suspended_merge: Option<Merge>,
    /// The leader and its term, as last acted on.
    leadership: Option<(NodeId, u64)>,
    retained: VecDeque<Retained>,
    /// The cycle of the last membership check.
    members_cycle: Cycle,
    /// The `Picture::network_id` that this node gives a history without one.
    new_network_id: u32,
}

impl Sink {
    pub fn new(
        replica: Option<Replica>,
        has_backbone: bool,
        stale_limit: Duration,
        seed: u64,
    ) -> Self {
        Self {
            replica,
            stale_limit,
            has_backbone,
            members: Vec::new(),
            decoder: ReportDecoder::default(),
            merge: None,
            merge_count: 0,
            standby: Standby::default(),
            failures: Failures::default(),
            continuity: Continuity::default(),
            downlink: Downlink::default(),
            edits: Edits::default(),
            crew_changes: CrewChanges::default(),
            fleet_ledger: FleetLedger::default(),
            authenticator: RootAuthenticator::default(),
            zone_relay: SinkRelay::default(),
            has_worker: false,
            suspended_merge: None,
            leadership: None,
            retained: VecDeque::new(),
            members_cycle: Cycle(0),
            new_network_id: ((seed ^ seed >> 32) as u32).max(1),
        }
    }

    pub fn get_replica(&self) -> Option<&Replica> {
        self.replica.as_ref()
    }

    pub fn replica_mut(&mut self) -> Option<&mut Replica> {
        self.replica.as_mut()
    }

    pub fn submit_edit(
        &mut self,
        context: &mut Context,
        request_id: u64,
        author: Author,
        authorization: Option<Authorization>,
        edit: Edit,
    ) {
        self.edits.submit_edit(
            context,
            self.replica.as_ref(),
            request_id,
            author,
            authorization,
            edit,
        );
    }

    pub fn handle_crew_request(
        &mut self,
        context: &mut Context,
        radar: NodeId,
        request: CrewRequest,
    ) {
        if let Some(replica) = &self.replica {
            CrewChanges::handle_request(context, replica, radar, request);
        }
    }

    pub fn handle_fleet_message(
        &mut self,
        context: &mut Context,
        origin: NodeId,
        message: ReportMessage,
    ) {
        let Some(replica) = &self.replica else { return };
        let is_forwarded = origin != context.id && self.members.contains(&origin);
        let leader = replica.get_leader().filter(|&leader| leader != context.id && !is_forwarded);
        self.fleet_ledger.handle_message(context, leader, origin, message);
    }

    pub fn list_backbone_peers(&self, own_id: NodeId) -> Vec<NodeId> {
        self.members.iter().copied().filter(|&id| self.has_backbone && id != own_id).collect()
    }

    pub fn get_merge(&self) -> Option<&Merge> {
        self.merge.as_ref()
    }

    pub fn next_deadline(&self, context: &Context) -> Instant {
        let replica_deadline = self.replica.as_ref().map_or(Instant::NEVER, Replica::next_deadline);
        let merge = self.merge.as_ref();
        replica_deadline
            .min(self.downlink.next_deadline())
            .min(merge.map_or(self.standby.next_deadline(), |m| m.next_deadline(context)))
    }

    /// Returns the node that runs the root merge, if this node is that one or a gateway to it.
    pub fn find_merge_node(&self, context: &Context) -> Option<NodeId> {
        match context.mesh.get_sink_scope() {
            _ if self.merge.is_some() => Some(context.id),
            Some(Scope::Partial { root, .. }) if self.has_backbone => Some(root),
            _ => self.leadership.map(|(leader, _)| leader),
        }
    }

    /// Handles a payload that `origin` sent to the sink, and that reached this node by radio.
    pub fn handle_payload(&mut self, context: &mut Context, origin: NodeId, payload: &[u8]) {
        let scope = context.mesh.get_sink_scope();
        // A message of several fragments ends at its gateway, even if that is not the sink.
        let merge_node = self.find_merge_node(context).filter(|_| self.merge.is_none());
        if let Some(merge_node) = merge_node {
            forward_payload(context, merge_node, origin, payload);
        }
        let is_global = scope == Some(Scope::Global);
        if self.has_backbone && is_global && payload.first() == Some(&CLUSTER_REPORT_TAG) {
            let own_id = context.id;
            for &member in self
                .members
                .iter()
                .filter(|&&member| member != own_id && Some(member) != merge_node)
            {
                let forwarded = wrap_forwarded(own_id, origin, payload);
                context.send_payload(Destination::Node(member), Priority::Background, forwarded);
            }
        }
        self.take_payload(context, context.id, origin, payload);
    }

    /// Takes a payload that reached the root tier at the node `entry`.
    pub fn take_payload(
        &mut self,
        context: &mut Context,
        entry: NodeId,
        origin: NodeId,
        payload: &[u8],
    ) {
        // A node that is about to become the leader or a partition root needs the payloads so far.
        let now = context.now.monotonic;
        while self.retained.front().is_some_and(|oldest| oldest.expiry <= now)
            || self.retained.len() >= MAX_RETAINED_COUNT
        {
            self.retained.pop_front();
        }
        // A second merge could send a detoured report to a second head.
        if !is_detoured(payload) || (self.merge.is_none() && self.leadership.is_none()) {
            let expiry = now + RETENTION_TIME;
            self.retained.push_back(Retained { expiry, entry, origin, payload: payload.to_vec() });
        }
        if let Some(merge) = &mut self.merge {
            merge.detours.record_contact(now, context.get_cycle(), origin, entry);
            if let Some(round_trip) = context.mesh.estimate_round_trip(origin) {
                merge.detours.record_round_trip(origin, round_trip);
            }
            if payload.first() == Some(&CLUSTER_REPORT_TAG) && origin != context.id {
                merge.detours.record_head(origin);
            }
        }
        match (Payload::parse(payload), &mut self.merge) {
            (Some(Payload::ClusterReport), _) => {
                if let Some(request) = self.take_report(context, payload) {
                    send_reply(context, entry, origin, &request);
                }
            }
            (Some(Payload::Message(Message::ZoneRelayRequest(request))), Some(_)) => {
                self.zone_relay.handle_request(context, entry, origin, &request)
            }
            (Some(payload), Some(merge)) => {
                if let Payload::Message(Message::SyncRequest(request)) = &payload
                    && let Some((replica, cycle)) = self.replica.as_mut().zip(request.lost_cycle)
                    && merge.get_scope() == Scope::Global
                {
                    replica.report_lost_cycle(cycle);
                }
                merge_payload(context, merge, entry, origin, payload)
            }
            _ => {}
        }
    }

    /// Decodes a head's message, and returns the request to the head if its base is missing.
    fn take_report(&mut self, context: &mut Context, bytes: &[u8]) -> Option<Message> {
        let id = read_message_id(bytes).ok()?;
        let is_admitted =
            self.merge.as_mut().map_or(self.has_backbone, |merge| merge.admit_report(context, id));
        if !is_admitted {
            return None;
        }
        match (self.decoder.decode(bytes), &mut self.merge) {
            (Ok(message), Some(merge)) => {
                let event = Event::HeadReportArrived { cycle: id.cycle, head: id.sender };
                context.outputs.push_back(Output::Event(event));
                merge.handle_report(context, id.sender, message)
            }
            (Ok(message), None) => self.standby.record_report(context, &message),
            (Err(DecodeError::MissingBase), None) => {
                let is_turn =
                    (id.cycle.0 + u64::from(id.sender.0)).is_multiple_of(BASE_RESET_CYCLES);
                return is_turn
                    .then(|| Message::ClusterReceipt(self.decoder.create_receipt(id, false)));
            }
            (Err(DecodeError::MissingBase), Some(merge)) => {
                tracing::debug!(?id, "missing base");
                let needs_resend = merge.await_resend(context, id.cycle);
                return Some(Message::ClusterReceipt(
                    self.decoder.create_receipt(id, needs_resend),
                ));
            }
            (Err(error), _) => tracing::debug!(?id, %error, "undecodable report"),
        }
        None
    }

    /// Call it once a cycle.
    pub fn remove_old_reports(&mut self, cycle: Cycle) {
        self.decoder.remove_old_messages(cycle);
        self.standby.finish_cycle(cycle);
    }

    /// Call it at the start of the idle half of each cycle.
    pub fn publish_zone_list(&mut self, context: &mut Context) {
        if self.merge.is_some() {
            self.zone_relay.publish_list(context);
        } else {
            self.zone_relay = SinkRelay::default();
        }
    }

    /// Follows the state of the replica and the mesh, and closes the cycle when it is due.
    pub fn advance(&mut self, context: &mut Context, pictures: &mut Pictures) {
        self.drain_replica(context, pictures);
        self.update_merge(context, pictures);
        self.downlink.handle_timeout(context);
        let Some(merge) = &mut self.merge else { return self.update_standby(context) };
        send_detours(context, merge);
        while let Some(mut job) = self.merge.as_mut().and_then(|merge| merge.start_job(context)) {
            job.attach_evaluation(|| {
                let base = self.replica.as_ref()?.get_newest_proposed()?;
                Some(pictures.annotations.get_evaluation(base))
            });
            if self.has_worker {
                return context.outputs.push_back(Output::Job(job));
            }
            job.run();
            self.finish_job(context, pictures, job);
        }
    }

    fn update_standby(&mut self, context: &mut Context) {
        if context.is_due(self.standby.next_deadline())
            && let Some(replica) = &self.replica
            && let Some(mut saved) = replica.get_newest_saved()
        {
            if !replica.is_likely_successor(context.now.monotonic) {
                // Its restoration frees the registry that this replica may have from an earlier cycle.
                saved = Picture::create_empty(saved.cycle, Scope::Global).into();
            }
            let merge = self.create_merge(context, Scope::Global, Some(saved.clone()));
            let job = self.standby.start_restoration(context, saved, merge);
            context.outputs.extend(job.map(Output::Job));
        }
    }

    fn create_merge(
        &mut self,
        context: &Context,
        scope: Scope,
        saved: Option<Arc<Picture>>,
    ) -> Merge {
        self.merge_count += 1;
        Merge::new(context, self.merge_count, scope, saved, self.stale_limit)
    }

    /// Sends the replies of `job`, and saves or serves its picture.
    pub fn finish_job(&mut self, context: &mut Context, pictures: &mut Pictures, job: Job) {
        if job.has_failed() {
            self.standby.discard_merge(&job);
            self.suspended_merge.take_if(|merge| merge.is_origin_of(&job));
            if self.merge.take_if(|merge| merge.is_origin_of(&job)).is_some() {
                self.failures.record_failure(context.get_cycle());
            }
            return;
        }
        let mut merges =
            self.merge.iter_mut().chain(&mut self.suspended_merge).chain(self.standby.merge_mut());
        let Some(merge) = merges.find(|merge| merge.is_origin_of(&job)) else { return };
        let results = merge.finish_job(context, job);
        for (requester, reply) in results.replies {
            self.downlink.add_reply(context, requester, reply);
        }
        for (Requester { radar, entry }, reply) in results.transponder_replies {
            send_reply(context, entry, radar, &Message::TransponderReply(reply));
        }
        let Some(mut picture) = results.picture else { return };
        self.failures.record_picture();
        context.stamp_picture(&mut picture);
        let base = self.replica.as_ref().and_then(match picture.scope {
            Scope::Global => Replica::get_newest_proposed,
            Scope::Partial { .. } => Replica::get_newest_saved,
        });
        pictures.roster.complete_picture(Arc::make_mut(&mut picture), base.as_deref());
        let base_cycle = base.as_ref().map(|base| base.cycle);
        match results.evaluation.filter(|evaluation| Some(evaluation.get_cycle()) == base_cycle) {
            Some(evaluation) => evaluation.complete_successor(Arc::make_mut(&mut picture)),
            None => {
                pictures.annotations.complete_picture(Arc::make_mut(&mut picture), base.clone())
            }
        }
        match self.replica.as_mut().filter(|_| picture.scope == Scope::Global) {
            Some(replica) => {
                let network_id = base.as_ref().map(|base| base.network_id).filter(|&id| id != 0);
                Arc::make_mut(&mut picture).network_id = network_id.unwrap_or(self.new_network_id);
                self.continuity.link_picture(context, replica, &mut picture);
                self.fleet_ledger.complete_picture(
                    Arc::make_mut(&mut picture),
                    base.as_deref(),
                    &self.members,
                );
                self.edits.apply_edits(Arc::make_mut(&mut picture), base.as_deref());
                let (now, base) = (context.now.monotonic, base.as_deref());
                self.crew_changes.apply_changes(now, Arc::make_mut(&mut picture), base);
                merge.set_track_corrections(&picture.annotations.corrections);
                let cycle = picture.cycle;
                let limitation = limit_log_entry(Arc::make_mut(&mut picture), base);
                match &limitation {
                    Ok(false) => {}
                    Ok(true) => tracing::warn!(%cycle, "truncated the root state to its limit"),
                    Err(error) => tracing::error!(%cycle, %error, "the picture cannot be saved"),
                }
                if limitation.is_err() || replica.propose(now, picture).is_err() {
                    // The registry is now ahead of the log. It starts again from the saved picture.
                    self.merge = None;
                } else {
                    self.continuity.record_proposal(replica, cycle);
                }
                self.drain_replica(context, pictures);
            }
            None => {
                Arc::make_mut(&mut picture).epoch = context.mesh.get_epoch().unwrap_or_default();
                merge.set_track_corrections(&picture.annotations.corrections);
                merge.release_picture(context.now.monotonic, picture.cycle);
                if self.merge.as_ref().map(Merge::get_scope) == Some(picture.scope) {
                    pictures.add_local_picture(context, picture);
                }
            }
        }
    }

    fn drain_replica(&mut self, context: &mut Context, pictures: &mut Pictures) {
        let Some(replica) = &mut self.replica else { return };
        let now = context.now.monotonic;
        replica.set_longest_step(
            self.merge.as_ref().map_or(Duration::ZERO, Merge::estimate_longest_step),
        );
        // A full queue drops the frames of all neighbours, as jamming does.
        let is_in_burst = self.merge.as_ref().is_some_and(|m| m.is_in_burst(context.get_cycle()));
        // The first beacons after a cut look like jamming too, and must not cause a second failover.
        let is_jammed = match self.merge.as_ref().is_some_and(|merge| merge.is_new(now)) {
            true => context.mesh.is_jamming_sustained(),
            false => context.mesh.is_jammed(),
        };
        replica.set_jammed(!self.has_backbone && !is_in_burst && is_jammed);
        replica.set_mesh_epoch(context.mesh.get_rival_epoch());
        if context.is_due(replica.next_deadline()) {
            replica.set_busy_receivers(context.mesh.iterate_transfer_receivers());
            replica.handle_timeout(now);
        }
        if let Some(token) = pictures.reads.take_confirmation_request(context) {
            replica.request_read(now, token);
        }
        if let Some(saved) = replica.get_newest_saved() {
            context.mesh.record_saved_picture(context.now, &saved);
            pictures.annotations.record_annotations(&saved);
            pictures.change_log.record_first_epoch(&saved);
        }
        context.mesh.raise_min_cycle(context.now, replica.get_min_cycle());
        if std::mem::replace(&mut self.members_cycle, context.get_cycle()) != self.members_cycle {
            self.members = replica.get_status().members;
            context.mesh.set_replicas(&self.members);
        }
        while let Some(event) = replica.poll_event() {
            match event {
                ReplicaEvent::Send { to, bytes, is_bulk, lifetime } => {
                    let priority = if is_bulk { Priority::Background } else { Priority::Control };
                    context.mesh.send(
                        context.now,
                        Destination::Node(to),
                        priority,
                        lifetime,
                        self.authenticator.wrap_payload(context.id, to, wrap_replication(&bytes)),
                    );
                    context.mesh.discover_backbone_peer(to);
                }
                ReplicaEvent::Saved(picture) => {
                    // Without a worker a restoration takes no time, so it is left to the takeover.
                    if self.has_backbone && self.has_worker && self.merge.is_none() {
                        self.standby.schedule_restoration(context, picture.cycle);
                    }
                    handle_saved_picture(context, pictures, self.merge.as_mut(), picture)
                }
                ReplicaEvent::ReadReady { request_id } => pictures.reads.confirm_token(request_id),
            }
        }
        context
            .outputs
            .extend(std::iter::from_fn(|| replica.poll_job(now)).map(Output::ReplicaJob));
        self.edits.advance(context, replica, &self.authenticator);
        let rank = replica.get_newest_saved().map_or(0, |picture| picture.cycle.0 as u32);
        context.mesh.set_sink_offer(if replica.has_majority(now) {
            SinkOffer::Global
        } else {
            SinkOffer::Candidate { rank }
        });
    }

    /// Starts or stops the root merge, and passes the retained payloads to a new one.
    fn update_merge(&mut self, context: &mut Context, pictures: &Pictures) {
        let local_scope = context.mesh.get_sink_scope().filter(|_| context.mesh.is_sink_local());
        let is_leader = self.replica.as_ref().is_some_and(|it| it.is_leader() && !it.is_retired());
        let scope = local_scope.filter(|&scope| scope != Scope::Global || is_leader);
        let replica = self.replica.as_ref().filter(|replica| !replica.is_leader_backlogged());
        let leadership =
            replica.and_then(|replica| Some((replica.get_leader()?, replica.get_term())));
        let leadership = leadership.filter(|&(leader, _)| leader != context.id || is_leader);
        let has_new_leader = std::mem::replace(&mut self.leadership, leadership) != leadership;
        let needs_restart = has_new_leader
            || self
                .replica
                .as_ref()
                .is_some_and(|replica| self.continuity.needs_restart(context, replica));
        let is_obsolete = |merge: &mut Merge| {
            Some(merge.get_scope()) != scope || (needs_restart && scope == Some(Scope::Global))
        };
        let stopped = self.merge.take_if(is_obsolete).filter(|m| m.get_scope() != Scope::Global);
        self.suspended_merge = (stopped.or(self.suspended_merge.take()))
            .filter(|merge| context.mesh.get_candidacy_scope() == Some(merge.get_scope()));
        let now = context.now.monotonic;
        // A picture that this leader proposed before it lost the majority can still be saved.
        let has_base = scope != Some(Scope::Global)
            || self.replica.as_ref().is_some_and(|replica| self.continuity.is_saved(replica));
        if let Some(scope) = scope.filter(|_| self.merge.is_none() && has_base)
            && self.failures.allows_start(context.get_cycle())
            && (self.replica.as_ref().filter(|_| scope == Scope::Global))
                .is_none_or(|replica| self.continuity.is_cycle_unused(context, replica))
        {
            let saved = (self.replica.as_ref())
                .and_then(|replica| self.continuity.prepare_base(context, scope, replica));
            let saved = match scope {
                Scope::Global => saved,
                Scope::Partial { .. } => pictures.select_partition_base(saved, context.get_cycle()),
            };
            let saved = saved.map(|saved| self.failures.reduce_base(saved));
            let resumed = self.suspended_merge.take_if(|merge| merge.get_scope() == scope);
            let merge = resumed.unwrap_or_else(|| self.create_merge(context, scope, saved));
            let is_global = scope == Scope::Global;
            self.merge = Some(if is_global { self.standby.take_over(merge) } else { merge });
            // These pass through the node's backlog, because merging them at once would stall a
            // new leader past its first heartbeats.
            for retained in self.retained.drain(..).filter(|retained| retained.expiry > now) {
                let payload = wrap_forwarded(retained.entry, retained.origin, &retained.payload);
                context.send_report(Destination::Node(context.id), payload);
            }
        } else if let Some((leader, _)) =
            leadership.filter(|_| has_new_leader && self.merge.is_none())
        {
            let own_id = context.id;
            let is_own = |retained: &&Retained| retained.entry == own_id && retained.expiry > now;
            for retained in self.retained.iter().filter(is_own) {
                forward_payload(context, leader, retained.origin, &retained.payload);
            }
        }
    }
}

/// Gives `merge` a payload other than a cluster report.
fn merge_payload(
    context: &mut Context,
    merge: &mut Merge,
    entry: NodeId,
    origin: NodeId,
    payload: Payload,
) {
    match payload {
        Payload::Message(Message::SyncRequest(request)) => {
            merge.handle_sync_request(context, Requester { radar: origin, entry }, *request);
        }
        Payload::Message(Message::TransponderReport(report)) => {
            merge.handle_transponders(context, Requester { radar: origin, entry }, report);
        }
        Payload::Message(Message::HeadSummary(summary)) => {
            merge.detours.record_summary(origin, summary.load);
            merge.handle_summary(context, origin, summary);
        }
        Payload::Detoured { head, attempt, payload } => {
            let Ok(id) = read_message_id(payload) else { return };
            tracing::debug!(?id, %head, ?attempt, "a report takes a detour");
            let is_own = id.sender == context.id && head == context.id;
            if is_own || merge.admits_detour(context, id.cycle) {
                merge.detours.add_report(context.now.monotonic, id, head, attempt, payload);
            }
        }
        Payload::Message(Message::DetourReceipt(receipt)) => {
            tracing::debug!(?receipt, %origin, "receipt of a detoured report");
            merge.detours.handle_receipt(receipt.id, origin, receipt.is_head);
        }
        _ => {}
    }
}

fn send_detours(context: &mut Context, merge: &mut Merge) {
    for detour in merge.detours.take_detours(context.now.monotonic) {
        tracing::debug!(%detour, "passing on a detoured report");
        let (destination, payload) = match detour {
            Detour::Head { head, entry, report } => (entry, wrap_returned(head, &report)),
            Detour::Fallback { head, entry, report } => {
                (entry, wrap_returned(head, &wrap_detoured(head, Attempt::Refused, &report)))
            }
            Detour::Local(report) => (context.id, report),
        };
        context.send_report(Destination::Node(destination), payload);
    }
}

/// Sends a reply of the root merge along the reverse path of the message that it answers.
pub fn return_payload(context: &mut Context, destination: NodeId, payload: Vec<u8>) {
    if is_report(&payload) {
        context.send_report(Destination::Node(destination), wrap_returned(destination, &payload));
    } else if let Some(Payload::Message(reply)) = Payload::parse(&payload) {
        context.send_payload(Destination::Node(destination), reply.get_priority(), payload);
    }
}

fn forward_payload(context: &mut Context, receiver: NodeId, origin: NodeId, payload: &[u8]) {
    if receiver == context.id {
        return;
    }
    let priority = if is_report(payload) { Priority::Tracks } else { Priority::Background };
    context.mesh.send(
        context.now,
        Destination::Node(receiver),
        priority,
        REPORT_LIFETIME,
        wrap_forwarded(context.id, origin, payload),
    );
}

fn handle_saved_picture(
    context: &mut Context,
    pictures: &mut Pictures,
    merge: Option<&mut Merge>,
    picture: Arc<Picture>,
) {
    if let Some(merge) = merge.filter(|merge| merge.get_scope() == Scope::Global) {
        merge.release_picture(context.now.monotonic, picture.cycle);
        merge.record_annotations(&picture.annotations);
    }
    context.emit_stage(picture.cycle, Stage::Saved);
    pictures.add_local_picture(context, picture);
}
