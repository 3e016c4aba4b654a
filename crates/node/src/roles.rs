//! The roles of one node, and the timers that drive them.

use std::time::Duration;

use trackmesh_mesh::SinkOffer;
use trackmesh_types::{EpochId, Instant, Scope, UnixTime};
use trackmesh_wire::RADAR_REPORT_TAG;

use crate::{
    Event, Output, SpoolInput,
    backlog::{Backlog, STEP_INTERVAL},
    clustering::Clustering,
    context::Context,
    crew_link::CrewLink,
    fleet_link::FleetLink,
    head::{intake::Intake, role::Head},
    publish::Pictures,
    radar::{
        dispatch::Dispatcher,
        feed::{CycleList, Feed},
        role::Radar,
        transponders::TransponderReceiver,
    },
    root::sink::Sink,
    spool_link,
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

pub(crate) struct Roles {
    pub(crate) radar: Option<Radar>,
    pub(crate) clustering: Clustering,
    pub(crate) head: Head,
    pub(crate) intake: Intake,
    pub(crate) sink: Sink,
    pub(crate) pictures: Pictures,
    pub(crate) transponders: TransponderReceiver,
    pub(crate) backlog: Backlog,
    pub(crate) crew_link: CrewLink,
    pub(crate) fleet: Option<Box<FleetLink>>,
    /// A track list, and when to handle it.
    pub(crate) deferred_list: Option<(Instant, CycleList)>,
    pub(crate) idle_phase_deadline: Instant,
    pub(crate) own_picture_deadline: Instant,
    pub(crate) scope: Option<Scope>,
    /// The epoch of the last global sink.
    pub(crate) epoch: Option<EpochId>,
}

impl Roles {
    pub(crate) fn next_deadline(&self, context: &Context) -> Instant {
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
            self.crew_link.next_deadline(),
            self.fleet.as_ref().map_or(Instant::NEVER, |fleet| fleet.agent.next_deadline()),
            self.deferred_list.as_ref().map_or(Instant::NEVER, |(time, _)| *time),
        ];
        deadlines.into_iter().fold(self.idle_phase_deadline, Instant::min)
    }

    pub(crate) fn get_flush_deadline(&self) -> Instant {
        self.backlog.postpone_deadline(self.head.next_deadline())
    }

    /// Applies `action` to the feed at the network time, and reports the list that it returns.
    pub(crate) fn drive_feed(
        &mut self,
        context: &mut Context,
        action: impl FnOnce(&mut Feed, UnixTime) -> Option<CycleList>,
    ) {
        let network_time = context.mesh.get_network_time(context.now);
        let Some(radar) = &mut self.radar else { return };
        radar.feed.record_suspensions(
            context.now,
            network_time,
            context.mesh.get_suspend_duration(),
        );
        let Some(list) = action(&mut radar.feed, network_time) else { return };
        self.pictures.record_track_list(context.now.monotonic, &list.list);
        match self.clustering.begin_cycle(context.now, context.mesh, list.cycle) {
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
            // The whole range of a head would follow without residuals.
            if !self.clustering.is_head(cycle) {
                self.head.uplink.reset_sink();
            }
            self.head.handle_report(context, &mut self.clustering, report.into());
            self.head.limit_report_time(context, cycle);
        }
    }

    /// Discards the labels of the previous epoch, and the buffered reports that carry them.
    fn discard_labelled_state(&mut self, context: &Context) {
        if let Some(radar) = &mut self.radar {
            radar.forget_labels();
            radar.dispatcher = Dispatcher::new(context.id);
        }
        self.head = Head::new(context.id, context.mesh.get_radio_rate_bit_s());
        self.intake = Intake::default();
        while self.backlog.pop_message(context.now.monotonic).is_some() {}
        self.scope = None;
    }

    pub(crate) fn handle_timeouts(&mut self, context: &mut Context) {
        let epoch = context.mesh.get_epoch();
        if std::mem::replace(&mut self.epoch, epoch).is_some_and(|previous| Some(previous) != epoch)
        {
            self.discard_labelled_state(context);
        }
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
            radar.handle_timeout(context, &self.clustering);
            let rank = radar.count_tracks()
                | (self.pictures.get_client_rank(context.now.monotonic) * CLIENT_RANK);
            context.mesh.set_sink_offer(SinkOffer::Candidate { rank });
        }
        self.crew_link.advance(context);
        self.sink.advance(context, &mut self.pictures);
        while let Some(bytes) = context.mesh.poll_tagged_datagram(RADAR_REPORT_TAG) {
            self.radar.iter_mut().for_each(|radar| radar.correlator.handle_announcement(&bytes));
        }
        self.pictures.advance(context);
        let scope = context.mesh.get_sink_scope();
        if scope.is_some() && std::mem::replace(&mut self.scope, scope) != scope {
            self.head.uplink.reset_sink();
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
        self.fleet.iter_mut().for_each(|fleet| fleet.advance(context, &mut self.sink));
        if context.is_due(self.own_picture_deadline) {
            self.own_picture_deadline = Instant::NEVER;
            if let Some(radar) = &self.radar
                && self.pictures.is_picture_overdue(context)
                && let Some(picture) = radar.build_own_picture(context)
            {
                self.pictures.publish_own_picture(
                    context,
                    picture,
                    radar.get_feed_fault(context.now),
                );
            }
        }
    }

    fn run_idle_phase(&mut self, context: &mut Context) {
        let cycle = context.get_cycle();
        self.sink.remove_old_reports(cycle);
        self.pictures.remove_old_pictures(context.now.monotonic);
        self.sink.publish_zone_list(context);
        if let Some(merge) = self.sink.get_merge().filter(|m| m.get_scope() == Scope::Global) {
            self.pictures.roster.refresh_records(cycle, || merge.list_radars(cycle));
        }
        self.intake.remove_old_entries(context);
        self.head.handle_cycle(context, &self.clustering, cycle);
        self.clustering.handle_cycle(context.now, context.mesh, cycle);
        if let Some(radar) = &mut self.radar {
            radar.handle_cycle(context);
            self.head.set_limits(&radar.rate_control);
            // A partition with this signal needs the acknowledgement of its alarm.
            if self.transponders.has_distress_signal() {
                self.pictures.subscribe_to_annotations(context.now.monotonic);
            }
        }
        let level = self.radar.as_ref().map(|radar| radar.rate_control.get_level());
        let merge_node = self.sink.find_merge_node(context);
        self.transponders.send_reports(context, merge_node, level.unwrap_or_default());
        self.fleet.iter_mut().for_each(|fleet| fleet.handle_cycle(context, &mut self.sink));
        let contact = spool_link::describe_contact(context, self.sink.get_replica());
        context.outputs.push_back(Output::Spool(SpoolInput::Contact(contact)));
        self.own_picture_deadline = if self.pictures.is_receiving(context.now.monotonic) {
            context.get_cycle_start(cycle) + LATE_OWN_PICTURE_TIME
        } else {
            context.now.monotonic
        };
        let hop_count =
            context.mesh.get_sink().map_or(0, |sink| sink.hop_count.min(MAX_LEAD_HOP_COUNT));
        self.idle_phase_deadline = context.get_cycle_start(cycle + 1)
            + (IDLE_PHASE_START - IDLE_PHASE_HOP_LEAD * hop_count.into());
    }
}
