//! The interface of one node to its driver: inputs, outputs, deadline and status.

use std::{collections::VecDeque, time::Duration};

use trackmesh_fleet::{Agent, AgentConfig};
use trackmesh_mesh::{Mesh, MeshConfig};
use trackmesh_replication::Replica;
use trackmesh_types::{
    Cycle, FleetState, Frame, GeoPoint, Instant, MemberFault, MemberFaultKind, NeighbourStatus,
    NodeId, NodeStatus, Now, ReplicaStatus, Role, SendQueue, UnixTime,
};
use trackmesh_wire::messages::fleet::is_fleet_frame;

use crate::{
    Input, NodeConfig, Output,
    backlog::Backlog,
    clustering::Clustering,
    context::Context,
    fleet_link::{FleetLink, apply_sealing},
    head::{intake::Intake, role::Head},
    publish::Pictures,
    radar::{known_errors::KnownErrorStore, role::Radar, transponders::TransponderReceiver},
    roles::Roles,
    root::{roster::RosterKeeper, sink::Sink},
    spool_link,
};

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
            alignment,
        } = config;
        let is_replica = replica.is_some();
        let mut mesh = Mesh::new(MeshConfig { id, seed, keys, radio, backbone, is_replica }, now);
        if let Some(replica) = &replica {
            mesh.pin_epoch(replica.get_epoch());
        }
        if let Some(position) = position {
            mesh.set_position(position);
        }
        let short_seed =
            seed.iter().fold(0, |hash: u64, &byte| hash.wrapping_mul(257) ^ u64::from(byte));
        let roles = Roles {
            radar: (!is_replica).then(|| Radar::new(id, boot, alignment)),
            clustering: Clustering::new(id, clustering, short_seed, is_replica),
            head: Head::new(id, radio.rate_bit_s),
            intake: Intake::default(),
            sink: Sink::new(replica, backbone.is_some(), stale_limit, short_seed),
            pictures: Pictures::new(id, RosterKeeper::new(declared_radars)),
            transponders: TransponderReceiver::new(boot, is_replica),
            backlog: Backlog::default(),
            crew_link: Default::default(),
            fleet: None,
            deferred_list: None,
            idle_phase_deadline: Instant::NEVER,
            own_picture_deadline: Instant::NEVER,
            scope: None,
            epoch: None,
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

    /// The driver of a radar stores this, and passes it to `restore_cycle` after a restart.
    pub fn get_stored_cycle(&self) -> Cycle {
        self.mesh.get_stored_cycle()
    }

    /// Keeps a radar whose clock is behind from repeating the names and track IDs of its earlier
    /// partitions. Call it before the first input.
    pub fn restore_cycle(&mut self, cycle: Cycle) {
        self.mesh.restore_cycle(cycle);
    }

    /// The driver of a radar stores this whenever it changes, and passes it to `restore_errors` after
    /// a restart. It is empty for a radar that has never had a known alignment error.
    pub fn get_stored_errors(&self) -> &[u8] {
        self.roles.radar.as_ref().map_or(&[], |radar| &radar.known_errors.stored_bytes)
    }

    /// Call it before the first input.
    pub fn restore_errors(&mut self, bytes: &[u8]) {
        if let Some(radar) = &mut self.roles.radar {
            radar.known_errors = KnownErrorStore::restore(bytes);
        }
    }

    /// Makes the node follow the fleet state. Call it before the first input.
    pub fn start_fleet_agent(&mut self, config: AgentConfig) {
        let agent = Agent::new(config, self.now.monotonic);
        self.roles.fleet = Some(Box::new(FleetLink::new(agent)));
        self.advance();
    }

    pub fn get_fleet_state(&self) -> Option<&FleetState> {
        self.roles.fleet.as_ref().map(|fleet| fleet.agent.get_state())
    }

    /// Returns whether the node reaches the roots, and they have saved its present `UnitReport`.
    pub fn is_unit_report_saved(&self) -> bool {
        self.roles.fleet.as_ref().is_some_and(|fleet| fleet.is_report_saved(self.id, &self.mesh))
    }

    /// Returns the time that the monotonic clock has not counted, as in a paused virtual machine.
    pub fn get_suspend_duration(&self) -> Duration {
        self.mesh.get_suspend_duration()
    }

    /// Makes the node emit `Output::Job` and `Output::GroupingJob` instead of doing their work at once.
    pub fn delegate_jobs(&mut self) {
        self.roles.sink.has_worker = true;
    }

    pub fn handle_input(&mut self, now: Now, input: Input) {
        self.now = now;
        let (mut context, roles) = self.split();
        match input {
            Input::Frame { interface, bytes } if is_fleet_frame(bytes) => {
                if let Some(fleet) = &mut roles.fleet {
                    fleet.agent.handle_frame(now.monotonic, interface, bytes);
                }
            }
            Input::Frame { .. } if context.mesh.get_protocol().is_none() => {}
            Input::Frame { interface, bytes } => context.mesh.handle_frame(now, interface, bytes),
            Input::TrackList(list) => roles.drive_feed(&mut context, |feed, network_time| {
                feed.add_list(now, network_time, list)
            }),
            Input::UnlocatedTracks(numbers) => roles
                .radar
                .iter_mut()
                .for_each(|radar| radar.hold_unlocated_tracks(context.get_cycle(), &numbers)),
            Input::FeedFault(fault) => {
                roles.radar.iter_mut().for_each(|radar| radar.feed.set_driver_fault(fault))
            }
            Input::FeedWarmup { until } => {
                roles.radar.iter_mut().for_each(|radar| radar.warmup_deadline = until)
            }
            Input::TrackDescriptions(list) => roles.transponders.set_statements(list),
            Input::SelfReportsDropped(count) => {
                roles.transponders.record_dropped_messages(&context, count)
            }
            Input::UnlocatedDistress(mmsi) => {
                roles.transponders.record_unlocated_distress(&context, mmsi)
            }
            Input::SelfReports { input_id, reports } => {
                roles.transponders.add_self_reports(&context, input_id, reports)
            }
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
                    roles.head.handle_timeout(&mut context, roles.sink.has_worker);
                }
            }
            Input::Subscribe { area, after } => {
                roles.pictures.subscribe(now.monotonic, area, after)
            }
            Input::ArchivedChanges { after, log } => {
                roles.pictures.restore_changes(now.monotonic, after, log)
            }
            Input::Read { request_id, area } => {
                roles.pictures.begin_read(&context, request_id, area)
            }
            Input::Edit { request_id, author, authorization, edit } => {
                roles.sink.submit_edit(&mut context, request_id, author, authorization, edit)
            }
            Input::SpoolPackets(packets) => spool_link::send_packets(&mut context, packets),
            Input::CrewChanges(changes) => roles.crew_link.set_changes(now.monotonic, changes),
            Input::SetKeys(keys) => match &mut roles.fleet {
                Some(fleet) => fleet.agent.set_configured_keys(now.monotonic, keys),
                None => context.mesh.set_keys(keys),
            },
            Input::SetSealing(sealing) => apply_sealing(context.mesh, sealing),
            Input::SettingsReport(report) => {
                if let Some(fleet) = &mut roles.fleet {
                    fleet.settings = report;
                }
            }
            Input::HostedRadar(id) => {
                roles.fleet.iter_mut().for_each(|fleet| fleet.hosted_radars.push(id))
            }
            Input::ReplicaJobFinished(job) => {
                if let Some(replica) = roles.sink.replica_mut() {
                    replica.finish_job(now.monotonic, job);
                }
            }
            Input::GroupingFinished(job) => roles.head.finish_grouping(&mut context, job),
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
                if self.mesh.get_protocol().is_some() || is_fleet_frame(&frame.bytes) {
                    return Some(frame);
                }
                continue;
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

    /// Returns the wall clock minus the Unix time of the network.
    pub fn get_clock_error_s(&self, now: Now) -> f64 {
        self.mesh.get_clock_error_ms(now) / 1e3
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
                status.transponder_losses = merge.list_transponder_losses();
                let cycle = self.mesh.get_network_time(now).to_cycle();
                status.radars =
                    self.roles.pictures.roster.complete_statuses(merge.list_radars(cycle));
            }
            None => status.heads = self.roles.clustering.get_head_statuses(),
        }
        status.fleet = self.roles.fleet.as_ref().map(|it| it.get_status(self.id, &self.roles.sink));
        for radar in &mut status.radars {
            radar.duplicate_id |= self.mesh.is_duplicate_id(radar.id);
        }
        status
    }

    /// Leaves `neighbours`, `heads`, `radars` and `fleet` empty, so its cost does not grow with the picture.
    pub fn get_brief_status(&self, now: Now) -> NodeStatus {
        let Roles { radar, head, sink, .. } = &self.roles;
        let network_time = self.mesh.get_network_time(now);
        let mut replica = sink.get_replica().map(Replica::get_status);
        if let Some(ReplicaStatus { members, member_faults: Some(faults), .. }) = &mut replica {
            let ids = members.iter().copied().filter(|&id| self.mesh.is_duplicate_id(id));
            faults.extend(ids.map(|id| MemberFault { id, kind: MemberFaultKind::DuplicateId }));
        }
        NodeStatus {
            id: self.id,
            role: if radar.is_some() { Role::Radar } else { Role::Root },
            version: env!("CARGO_PKG_VERSION").to_owned(),
            cycle: network_time.to_cycle(),
            time: self.mesh.to_unix_time(network_time).to_seconds(),
            position: radar.as_ref().and_then(Radar::get_position).or(self.position),
            scope: self.mesh.get_sink().map(|sink| sink.scope),
            clock_offset_ms: self.mesh.get_clock_error_ms(now),
            local_track_count: radar.as_ref().map_or(0, Radar::count_tracks),
            feed_fault: radar.as_ref().and_then(|radar| radar.get_feed_fault(now)),
            head_load: head.get_load(),
            neighbours: Vec::new(),
            key_id: self.mesh.get_key_id(),
            has_secondary_key: self.mesh.has_secondary_key(),
            channel: self.mesh.get_channel_load(),
            shedding: radar.as_ref().map(|radar| radar.shedding).unwrap_or_default(),
            key_mismatches: self.mesh.list_key_mismatches(),
            frame_limits: self.mesh.list_frame_limits(),
            transponder_losses: Vec::from_iter(self.roles.transponders.find_loss(self.id)),
            spool: Default::default(),
            heads: Vec::new(),
            radars: Vec::new(),
            replica,
            fleet: None,
            counters: self
                .mesh
                .get_counters()
                .chain([("messages_shed", self.roles.backlog.get_dropped_count())])
                .chain(radar.as_ref().map(|radar| ("tracks_rejected", radar.total_rejected_count)))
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
