//! Joins the roles of one node, and dispatches its inputs to them.

use std::{collections::VecDeque, time::Duration};

use trackmesh_mesh::{Mesh, MeshConfig, MeshEvent, SinkOffer};
use trackmesh_replication::Replica;
use trackmesh_types::{
    Frame, GeoPoint, Instant, NeighbourStatus, NodeId, NodeStatus, Now, Role, Scope, SendQueue,
    UnixTime,
};
use trackmesh_wire::RadarMessage;

use crate::{
    Event, Input, NodeConfig, Output,
    backlog::{Backlog, STEP_INTERVAL},
    clustering::Clustering,
    context::Context,
    dispatch::notify_radar,
    feed::{CycleList, Feed},
    head::Head,
    intake::Intake,
    message::{Attempt, Message, Payload, is_detoured, is_report, is_urgent, unwrap_radar_report},
    pictures::Pictures,
    radar::Radar,
    roster::RosterKeeper,
    sink::{Sink, return_payload},
    transponders::TransponderReceiver,
};

/// When, after the start of a cycle, a node next to the sink starts its background work.
const IDLE_PHASE_START: Duration = Duration::from_millis(520);
/// Each further hop starts this much earlier, so that relays can pass on many requests at once.
const IDLE_PHASE_HOP_LEAD: Duration = Duration::from_millis(10);
/// A radar's own picture hides the one that is arriving, so it then waits until this time of the cycle.
const LATE_OWN_PICTURE_TIME: Duration = Duration::from_millis(900);
const MAX_LEAD_HOP_COUNT: u8 = 12;
/// A radar with clients outranks the others as a partition root. Their pictures then cross no radio,
/// and hold every radar that good links join to them.
const CLIENT_RANK: u32 = 1 << 20;

/// One radar or root replica.
///
/// After each `handle_input`, a driver calls `poll_transmit` and then `poll_output` until both
/// return `None`, and sends `Input::Timeout` at `next_deadline`. It may interrupt the frames, and
/// continue them after an immediate timeout.
pub struct Node {
    id: NodeId,
    position: Option<GeoPoint>,
    /// The time of the last call.
    now: Now,
    deadline: Instant,
    mesh: Mesh,
    outputs: VecDeque<Output>,
    roles: Roles,
}

struct Roles {
    radar: Option<Radar>,
    clustering: Clustering,
    head: Head,
    intake: Intake,
    sink: Sink,
    pictures: Pictures,
    transponders: TransponderReceiver,
    backlog: Backlog,
    /// A track list, and when to handle it.
    deferred_list: Option<(Instant, CycleList)>,
    idle_phase_deadline: Instant,
    own_picture_deadline: Instant,
    scope: Option<Scope>,
}

impl Node {
    pub fn new_radar(config: NodeConfig, now: Now) -> Self {
        Self::new(config, None, now)
    }

    pub fn new_root(config: NodeConfig, replica: Replica, now: Now) -> Self {
        Self::new(config, Some(replica), now)
    }

    fn new(config: NodeConfig, replica: Option<Replica>, now: Now) -> Self {
        let NodeConfig {
            id,
            boot,
            seed,
            keys,
            radio,
            backbone,
            position,
            clustering,
            stale_limit,
            declared_radars,
        } = config;
        let is_replica = replica.is_some();
        let mut mesh = Mesh::new(MeshConfig { id, seed, keys, radio, backbone, is_replica }, now);
        if let Some(position) = position {
            mesh.set_position(position);
        }
        let clustering_seed =
            seed.iter().fold(0, |hash: u64, &byte| hash.wrapping_mul(257) ^ u64::from(byte));
        let roles = Roles {
            radar: (!is_replica).then(|| Radar::new(id, boot)),
            clustering: Clustering::new(id, clustering, clustering_seed, is_replica),
            head: Head::new(id, radio.rate_bit_s),
            intake: Intake::default(),
            sink: Sink::new(replica, backbone.is_some(), stale_limit),
            pictures: Pictures::new(id, radio.rate_bit_s, RosterKeeper::new(declared_radars)),
            transponders: TransponderReceiver::new(boot),
            backlog: Backlog::default(),
            deferred_list: None,
            idle_phase_deadline: Instant::NEVER,
            own_picture_deadline: Instant::NEVER,
            scope: None,
        };
        let mut node = Self {
            id,
            position,
            now,
            deadline: now.monotonic,
            mesh,
            outputs: VecDeque::new(),
            roles,
        };
        node.advance();
        node
    }

    /// The driver of a radar stores this, and passes it to `restore_cycle_offset` after a restart.
    pub fn get_cycle_offset_s(&self) -> u64 {
        self.mesh.get_cycle_offset_s()
    }

    /// Lets a radar that starts out of contact continue the cycle numbers of its clients. Call it
    /// before the first input.
    pub fn restore_cycle_offset(&mut self, cycle_offset_s: u64) {
        self.mesh.restore_cycle_offset(cycle_offset_s);
    }

    /// Makes the root merge emit its work as `Output::Job` instead of doing it at once.
    pub fn delegate_jobs(&mut self) {
        self.roles.sink.has_worker = true;
    }

    pub fn handle_input(&mut self, now: Now, input: Input) {
        self.now = now;
        let (mut context, roles) = self.split();
        match input {
            Input::Frame { interface, bytes } => context.mesh.handle_frame(now, interface, bytes),
            Input::TrackList(list) => roles.drive_feed(&mut context, |feed, network_time| {
                feed.add_list(now, network_time, list)
            }),
            Input::FeedFault(fault) => {
                roles.radar.iter_mut().for_each(|radar| radar.feed.set_driver_fault(fault))
            }
            Input::TrackDescriptions(list) => roles.transponders.set_statements(list),
            Input::SelfReports(reports) => roles.transponders.add_self_reports(&context, reports),
            Input::Timeout => {
                roles.drive_feed(&mut context, |feed, network_time| {
                    feed.handle_timeout(now, network_time)
                });
                if let Some((origin, payload)) = roles.backlog.pop_message(now.monotonic) {
                    roles.handle_payload(&mut context, origin, payload);
                }
                // After a stall, frames with reports can follow a flush deadline. So no frame
                // causes a flush, and the deadline is tested when they have all been handled.
                if context.is_due(roles.get_flush_deadline()) {
                    roles.head.handle_timeout(&mut context);
                }
            }
            Input::Subscribe { area, after } => {
                roles.pictures.subscribe(now.monotonic, area, after)
            }
            Input::ArchivedChanges { after, log } => roles.pictures.restore_changes(after, log),
            Input::Read { request_id, area } => {
                roles.pictures.begin_read(now.monotonic, request_id, area)
            }
            Input::Edit { request_id, edit } => {
                roles.sink.submit_edit(&mut context, request_id, edit)
            }
            Input::SetKeys(keys) => context.mesh.set_keys(keys),
            Input::ReplicaJobFinished(job) => {
                if let Some(replica) = roles.sink.replica_mut() {
                    replica.finish_job(now.monotonic, job);
                }
            }
            Input::JobFinished(job) => {
                roles.sink.finish_job(&mut context, &mut roles.pictures, job)
            }
        }
        if context.is_due(context.mesh.next_deadline()) {
            context.mesh.handle_timeout(now);
        }
        self.advance();
    }

    /// Returns the next frame to send.
    pub fn poll_transmit(&mut self, now: Now, radio_queue: SendQueue) -> Option<Frame> {
        self.now = now;
        loop {
            if let Some(frame) = self.mesh.poll_transmit(now, radio_queue) {
                return Some(frame);
            }
            // Looking for a next hop can turn a message into an event.
            let event = self.mesh.poll_event()?;
            let (mut context, roles) = self.split();
            roles.handle_mesh_event(&mut context, event);
            self.advance();
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn next_deadline(&self) -> Instant {
        self.deadline.min(self.mesh.next_deadline())
    }

    /// Returns whether a [`trackmesh_types::FrameKind::Ack`] is worth a wake-up before the deadline.
    pub fn is_waiting_for_acks(&self) -> bool {
        self.mesh.is_waiting_for_acks()
    }

    /// Returns the time whose whole seconds are the starts of cycles.
    pub fn get_network_time(&self, now: Now) -> UnixTime {
        self.mesh.get_network_time(now)
    }

    /// After a change to the replica, the driver sends `Input::Timeout`.
    pub fn replica_mut(&mut self) -> Option<&mut Replica> {
        self.roles.sink.replica_mut()
    }

    pub fn get_status(&self, now: Now) -> NodeStatus {
        let mut status = self.get_brief_status(now);
        status.neighbours = (self.mesh.get_neighbours())
            .map(|neighbour| NeighbourStatus { id: neighbour.id, quality: neighbour.quality })
            .collect();
        match self.roles.sink.get_merge() {
            Some(merge) => {
                status.heads = merge.list_heads();
                status.radars =
                    self.roles.pictures.roster.complete_statuses(merge.list_radars(status.cycle));
            }
            None => status.heads = self.roles.clustering.get_head_statuses(),
        }
        for radar in &mut status.radars {
            radar.duplicate_id |= self.mesh.is_duplicate_id(radar.id);
        }
        status
    }

    /// Leaves `neighbours`, `heads` and `radars` empty, so its cost does not grow with the picture.
    pub fn get_brief_status(&self, now: Now) -> NodeStatus {
        let Roles { radar, head, sink, .. } = &self.roles;
        let network_time = self.mesh.get_network_time(now);
        let cycle = network_time.to_cycle();
        NodeStatus {
            id: self.id,
            role: if radar.is_some() { Role::Radar } else { Role::Root },
            version: env!("CARGO_PKG_VERSION").to_owned(),
            cycle,
            time: self.mesh.to_unix_time(network_time).to_seconds(),
            position: radar.as_ref().and_then(Radar::get_position).or(self.position),
            scope: self.mesh.get_sink().map(|sink| sink.scope),
            clock_offset_ms: self.mesh.get_clock_error_ms(now),
            local_track_count: radar.as_ref().map_or(0, Radar::count_tracks),
            feed_fault: radar.as_ref().and_then(|radar| radar.feed.get_fault(now)),
            head_load: head.get_load(),
            neighbours: Vec::new(),
            key_id: self.mesh.get_key_id(),
            channel: self.mesh.get_channel_load(),
            shedding: radar.as_ref().map(|radar| radar.shedding).unwrap_or_default(),
            key_mismatches: self.mesh.list_key_mismatches(),
            heads: Vec::new(),
            radars: Vec::new(),
            replica: sink.get_replica().map(Replica::get_status),
            counters: self
                .mesh
                .get_counters()
                .chain([("messages_shed", self.roles.backlog.get_dropped_count())])
                .chain(self.roles.transponders.list_counters())
                .chain(
                    sink.get_merge().map(|merge| ("merge_tasks_shed", merge.get_dropped_count())),
                )
                .map(|(name, count)| (name.to_owned(), count))
                .collect(),
        }
    }

    fn split(&mut self) -> (Context<'_>, &mut Roles) {
        let context = Context {
            id: self.id,
            now: self.now,
            mesh: &mut self.mesh,
            outputs: &mut self.outputs,
        };
        (context, &mut self.roles)
    }

    /// Runs the roles until no message for this node is left.
    fn advance(&mut self) {
        let (mut context, roles) = self.split();
        let mut event = context.mesh.poll_event();
        loop {
            while let Some(current) = event {
                roles.handle_mesh_event(&mut context, current);
                event = context.mesh.poll_event();
            }
            roles.handle_timeouts(&mut context);
            event = context.mesh.poll_event();
            if event.is_none() {
                break;
            }
        }
        self.deadline = roles.next_deadline(&context);
    }
}

impl Roles {
    fn next_deadline(&self, context: &Context) -> Instant {
        let deadlines = [
            self.clustering.next_deadline(),
            self.radar.as_ref().map_or(Instant::NEVER, Radar::next_deadline),
            self.radar.as_ref().map_or(Instant::NEVER, |radar| {
                radar.feed.next_deadline(context.now, context.mesh.get_network_time(context.now))
            }),
            self.get_flush_deadline().max(context.now.monotonic + STEP_INTERVAL),
            self.sink.next_deadline(context),
            self.sink.edits.next_deadline(),
            self.pictures.next_deadline(),
            self.own_picture_deadline,
            self.backlog.next_deadline(),
            self.deferred_list.as_ref().map_or(Instant::NEVER, |(time, _)| *time),
        ];
        deadlines.into_iter().fold(self.idle_phase_deadline, Instant::min)
    }

    fn get_flush_deadline(&self) -> Instant {
        self.backlog.postpone_deadline(self.head.next_deadline())
    }

    /// Applies `action` to the feed at the network time, and reports the list that it returns.
    fn drive_feed(
        &mut self,
        context: &mut Context,
        action: impl FnOnce(&mut Feed, UnixTime) -> Option<CycleList>,
    ) {
        let network_time = context.mesh.get_network_time(context.now);
        let Some(list) =
            self.radar.as_mut().and_then(|radar| action(&mut radar.feed, network_time))
        else {
            return;
        };
        self.pictures.record_track_list(context.now.monotonic, &list.list);
        match self.clustering.compute_report_delay(context.now, context.mesh) {
            Some(delay) => self.deferred_list = Some((context.now.monotonic + delay, list)),
            None => self.handle_list(context, list),
        }
    }

    fn handle_list(&mut self, context: &mut Context, list: CycleList) {
        let Some(radar) = &mut self.radar else { return };
        if let Some(report) = radar.handle_list(context, &mut self.clustering, list) {
            tracing::debug!(track_count = report.tracks.len(), "bypassing the heads");
            let (cycle, track_count) = (report.cycle, report.tracks.len() as u32);
            context.emit_event(Event::OwnTracksCombined { cycle, track_count });
            self.head.uplink.reset_sink(cycle - 1);
            let message = RadarMessage { report, absences: Vec::new() };
            self.head.handle_report(context, &mut self.clustering, message);
            self.head.limit_report_time(context, cycle);
        }
    }

    fn handle_timeouts(&mut self, context: &mut Context) {
        if let Some((_, list)) = self.deferred_list.take_if(|(time, _)| context.is_due(*time)) {
            self.handle_list(context, list);
        }
        // On busy radios a table arrives after the regular time to read it, and a new head must
        // advertise its route before the next cycle.
        if context.mesh.take_advertisement_change()
            && self.radar.as_ref().is_some_and(|radar| radar.rate_control.is_channel_busy())
        {
            self.clustering.handle_advertisements(context.now, context.mesh);
        }
        if context.is_due(self.clustering.next_deadline()) {
            self.clustering.handle_timeout(context.now, context.mesh);
        }
        if let Some(radar) = &mut self.radar {
            radar.handle_timeout(context);
            let has_clients = self.pictures.has_clients(context.now.monotonic);
            let rank = radar.count_tracks() | if has_clients { CLIENT_RANK } else { 0 };
            context.mesh.set_sink_offer(SinkOffer::Candidate { rank });
        }
        self.sink.advance(context, &mut self.pictures);
        self.pictures.advance(context);
        let scope = context.mesh.get_sink().map(|sink| sink.scope);
        if scope.is_some() && std::mem::replace(&mut self.scope, scope) != scope {
            self.head.uplink.reset_sink(context.get_cycle());
            // The new root merge needs this radar's sources before its next picture.
            self.radar.iter_mut().for_each(|radar| radar.send_sync_request(context));
        }
        // The first test also catches a step of the network time.
        if self.idle_phase_deadline - context.now.monotonic > Duration::from_secs(2) {
            self.idle_phase_deadline =
                context.get_cycle_start(context.get_cycle()) + IDLE_PHASE_START;
        }
        if context.is_due(self.idle_phase_deadline) {
            self.run_idle_phase(context);
        }
        if context.is_due(self.own_picture_deadline) {
            self.own_picture_deadline = Instant::NEVER;
            if let Some(radar) = &self.radar
                && self.pictures.is_picture_overdue(context)
                && let Some(picture) = radar.build_own_picture(context)
            {
                self.pictures.publish_own_picture(
                    context,
                    picture,
                    radar.feed.get_fault(context.now),
                );
            }
        }
    }

    fn run_idle_phase(&mut self, context: &mut Context) {
        let cycle = context.get_cycle();
        self.sink.remove_old_reports(cycle);
        self.pictures.remove_oldest_picture();
        if let Some(merge) = self.sink.get_merge().filter(|m| m.get_scope() == Scope::Global) {
            self.pictures.roster.refresh_records(cycle, || merge.list_radars(cycle));
        }
        self.intake.remove_old_entries(context);
        self.head.handle_cycle(context, &self.clustering, cycle);
        self.clustering.handle_cycle(context.now, context.mesh, cycle);
        if let Some(radar) = &mut self.radar {
            radar.handle_cycle(context);
            self.head.set_limits(&radar.rate_control);
        }
        let level = self.radar.as_ref().map(|radar| radar.rate_control.get_sink_level());
        self.transponders.send_reports(context, level.unwrap_or_default());
        self.own_picture_deadline = if context.mesh.is_receiving_long_message() {
            context.get_cycle_start(cycle) + LATE_OWN_PICTURE_TIME
        } else {
            context.now.monotonic
        };
        let hop_count =
            context.mesh.get_sink().map_or(0, |sink| sink.hop_count.min(MAX_LEAD_HOP_COUNT));
        self.idle_phase_deadline = context.get_cycle_start(cycle + 1)
            + (IDLE_PHASE_START - IDLE_PHASE_HOP_LEAD * hop_count.into());
    }

    fn handle_mesh_event(&mut self, context: &mut Context, event: MeshEvent) {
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
                    && self.clustering.is_isolated(context.now, context.mesh)
            }
            _ => false,
        }
    }

    fn handle_payload(&mut self, context: &mut Context, origin: NodeId, bytes: Vec<u8>) {
        let now = context.now;
        let Some(payload) = Payload::parse(&bytes) else { return };
        match payload {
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
            Payload::Message(Message::ResetClusterBase) => {
                self.head.uplink.reset_sink(context.get_cycle())
            }
            Payload::Message(Message::ResendClusterReport(request)) => {
                self.head.uplink.resend_report(context, request)
            }
            Payload::Message(Message::ResendRadarReport(request)) => {
                if let Some(radar) = &mut self.radar {
                    radar.dispatcher.resend_report(context, &self.clustering, request);
                }
            }
            Payload::Message(Message::RedirectRadarReport(request, attempt)) => {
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
                | Message::HeadSummary(_)
                | Message::DetourReceipt { .. },
            ) => {
                self.sink.handle_payload(context, origin, &bytes);
            }
            Payload::Forwarded { entry, origin, payload } => {
                self.sink.take_payload(context, entry, origin, payload)
            }
            Payload::Returned { destination, payload } => {
                return_payload(context, destination, payload.to_vec())
            }
            Payload::Clustering => self.clustering.handle_message(now, origin, &bytes),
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
            Payload::Message(Message::PictureRequest(request)) => {
                self.pictures.handle_request(now.monotonic, origin, request)
            }
            Payload::Message(Message::PictureReply(reply)) => {
                self.pictures.handle_reply(context, &reply)
            }
        }
    }
}
