//! Brings pictures to the clients of this node, and confirms that a picture is the newest.

mod changes;
mod plan;
mod reads;
mod relay;
mod selection;
mod source;
mod store;
mod subscriber;
#[cfg(test)]
mod test_network;
#[cfg(test)]
mod tests;
mod view;

use std::{sync::Arc, time::Duration};

use trackmesh_types::{
    Area, ChangeLog, Cycle, EpochId, FeedFault, Instant, NodeId, Picture, Publication, Scope,
    TrackList,
};
use trackmesh_wire::messages::pictures::{PictureBody, PictureMessage, compute_scope_id};

use self::{
    reads::Reads, relay::Relay, selection::Selection, source::Source, subscriber::Subscriber,
};
use crate::{
    Output, SpoolInput,
    context::Context,
    root::{annotations::AnnotationKeeper, roster::RosterKeeper},
};

/// An older picture is history, such as an entry that commits after an outage, and is not served.
const MAX_PICTURE_DELAY: Duration = Duration::from_millis(2800);
/// How long new clients wait for a first picture, and for a global one that is being transferred.
const FIRST_PICTURE_TIMEOUT: Duration = Duration::from_secs(1);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);
/// The clients of a sink get its picture before it is encoded for the radio.
const SUPPLY_DELAY: Duration = Duration::from_millis(1);

pub struct Pictures {
    source: Source,
    /// When `source` next supplies `relay`.
    supply_time: Instant,
    /// For the last scope that had a sink.
    relay: Relay,
    epoch: Option<EpochId>,
    subscriber: Subscriber,
    pub reads: Reads,
    selection: Selection,
    pub roster: RosterKeeper,
    pub annotations: AnnotationKeeper,
    /// The newest local picture was too old to publish, so what is published is not the newest.
    is_behind: bool,
    /// Also covers the pictures that were not published.
    pub change_log: ChangeLog,
}

impl Pictures {
    pub fn new(own_id: NodeId, roster: RosterKeeper) -> Self {
        Self {
            source: Source::default(),
            supply_time: Instant::NEVER,
            relay: Relay::new(Scope::Global),
            epoch: None,
            subscriber: Subscriber::default(),
            reads: Reads::default(),
            selection: Selection::new(own_id),
            roster,
            annotations: AnnotationKeeper::default(),
            is_behind: true,
            change_log: ChangeLog::default(),
        }
    }

    pub fn next_deadline(&self) -> Instant {
        let deadlines = [
            self.relay.next_deadline(),
            self.subscriber.next_deadline(),
            self.reads.next_deadline(),
            self.annotations.next_deadline(),
        ];
        deadlines.into_iter().fold(self.supply_time, Instant::min)
    }

    pub fn subscribe(&mut self, now: Instant, area: Area, after: Option<Cycle>) {
        self.subscriber.subscribe(now, area);
        self.subscriber.changes.after = after;
    }

    pub fn restore_changes(&mut self, now: Instant, after: Cycle, log: ChangeLog) {
        self.change_log.insert_log(log);
        self.source.finish_archive_read(after, &self.change_log);
        self.supply_time = now;
    }

    /// Fetches the marks and alarms for this node itself, without serving a picture.
    pub fn subscribe_to_annotations(&mut self, now: Instant) {
        self.subscriber.subscribe_to_annotations(now);
    }

    /// Ranks this node as a partition root by what it starts from: 0 without a subscription, 1 without a
    /// picture, 2 with only the annotations, 3 with a client's picture, and 4 if that is of a distant area,
    /// whose tracks then need no keyframes.
    pub fn get_client_rank(&self, now: Instant) -> u32 {
        match self.subscriber.find_least_held_urgency(now) {
            Some(urgency) => 3 + urgency as u32,
            None if self.subscriber.has_picture(now) => 2,
            None => self.subscriber.get_subscription_age(now).is_some().into(),
        }
    }

    pub fn begin_read(&mut self, context: &Context, request_id: u64, area: Area) {
        self.subscriber.subscribe(context.now.monotonic, area);
        self.reads.begin_read(context, request_id, area);
    }

    /// Takes a picture that this node has saved, or built as a partition root.
    pub fn add_local_picture(&mut self, context: &mut Context, mut picture: Arc<Picture>) {
        if picture.scope == Scope::Global {
            self.change_log.record_silent_nodes(&picture, context.mesh.may_have_partition());
        } else {
            self.annotations.add_partition_alarms(&mut picture);
            // Another node can serve a picture that this one withholds.
            context.outputs.push_back(Output::Spool(SpoolInput::Picture(picture.clone())));
        }
        let publication = self.create_publication(picture.clone());
        self.offer_publication(context, publication);
        self.annotations.schedule_evaluation(context.now.monotonic, &picture);
        self.source.has_children = self.relay.has_children();
        self.source.add_picture(context, picture, || self.subscriber.list_whole_pictures());
        if self.relay.has_children() {
            self.supply_time = context.now.monotonic + SUPPLY_DELAY;
        }
    }

    /// Call it in the idle half of each cycle, so that the next picture does not wait for it.
    pub fn remove_old_pictures(&mut self, now: Instant) {
        self.source.remove_old_pictures(now);
    }

    /// Returns the picture from which a partition root on this node starts in `cycle`: the newest of
    /// `saved`, those that it has fetched for any area, and the last one that it has built.
    pub fn select_partition_base(
        &self,
        saved: Option<Arc<Picture>>,
        cycle: Cycle,
    ) -> Option<Arc<Picture>> {
        let others = self.subscriber.iterate_pictures().chain(self.source.get_newest_picture());
        let others = others.filter(|picture| picture.cycle <= cycle).cloned();
        others.chain(saved).max_by_key(|picture| (picture.cycle, picture.tracks.len()))
    }

    pub fn record_track_list(&mut self, now: Instant, list: &TrackList) {
        self.selection.record_track_list(now, list);
    }

    pub fn is_receiving(&self, now: Instant) -> bool {
        self.subscriber.is_receiving(now)
    }

    /// Returns whether the picture for clients is late, as in an election or a long first transfer.
    pub fn is_picture_overdue(&self, context: &Context) -> bool {
        let now = context.now.monotonic;
        let is_global = context.mesh.get_sink_scope() == Some(Scope::Global);
        // A one-way link brings parts of a picture whose requests never arrive.
        let is_under_way = is_global && self.is_receiving(now) && !context.mesh.is_sink_in_doubt();
        let timeout = if is_under_way { TRANSFER_TIMEOUT } else { FIRST_PICTURE_TIMEOUT };
        // The roots can take so long to notice that their disks have failed.
        let expiring_cycle = self.selection.find_expiring_cycle(context.get_cycle());
        let is_sink_silent = expiring_cycle >= Some(self.relay.get_newest_cycle());
        let subscribed_at = self.subscriber.subscribed_at;
        self.subscriber.get_subscription_age(now) >= Some(timeout)
            && (is_sink_silent
                || self.selection.is_overdue(context.get_cycle(), is_global, subscribed_at))
    }

    /// Cycles only increase, so such a picture hides any picture that is under way. It is
    /// therefore published only once in four cycles.
    pub fn publish_own_picture(
        &mut self,
        context: &mut Context,
        mut picture: Picture,
        feed_fault: Option<FeedFault>,
    ) {
        self.selection.limit_own_coverage(&mut picture, feed_fault);
        self.roster.complete_picture(&mut picture, None);
        // A scope that no other picture has makes this one and the next a reset for every client.
        let scope = context.mesh.reserve_partial_scope();
        picture.scope = scope;
        picture.epoch = context.mesh.get_epoch().unwrap_or_default();
        self.annotations.complete_picture(&mut picture, None);
        let mut picture = Arc::new(picture);
        context.stamp_picture(&mut picture);
        if context.mesh.get_sink().is_none_or(|sink| sink.scope != Scope::Global) {
            context.outputs.push_back(Output::Spool(SpoolInput::Picture(picture.clone())));
        }
        let mut publication = self.create_publication(picture);
        self.update_annotations(&mut publication);
        tracing::debug!(cycle = %publication.picture.cycle, "serving the own picture");
        self.selection.record_own_picture(context.now.monotonic, publication.picture.clone());
        context.emit_publication(publication);
        self.reads.answer_all_reads(context);
    }

    pub fn handle_message(&mut self, context: &mut Context, sender: NodeId, bytes: &[u8]) {
        let now = context.now.monotonic;
        let Ok(PictureMessage { scope_id, cycle, broadcast_number, body }) =
            PictureMessage::decode(bytes)
        else {
            return;
        };
        if let Some(number) = broadcast_number.filter(|_| scope_id == self.relay.scope_id) {
            self.relay.record_broadcast(context, sender, number, cycle);
        }
        match body {
            PictureBody::ConfirmationRequest { sequence } => {
                self.reads.handle_request(now, sender, sequence)
            }
            PictureBody::Confirmation { sequence }
                if scope_id == compute_scope_id(Scope::Global) =>
            {
                self.reads.handle_confirmation(sequence, cycle)
            }
            PictureBody::Chunks(chunks) if scope_id == self.relay.scope_id => {
                self.relay.handle_chunks(context, sender, &chunks)
            }
            PictureBody::Status(status) if scope_id == self.relay.scope_id => {
                self.relay.handle_status(context, sender, status)
            }
            PictureBody::Request(request) if scope_id == self.relay.scope_id => {
                for &name in request.needs.keys() {
                    self.source.record_use(now, self.relay.scope, name);
                }
                self.relay.handle_request(now, sender, cycle, request);
                self.supply_time = self.supply_time.min(now);
            }
            _ => {}
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        context.outputs.extend(self.annotations.take_due_evaluation(now).map(Output::Evaluation));
        let (sink_scope, epoch) = (context.mesh.get_sink_scope(), context.mesh.get_epoch());
        let scope = sink_scope.unwrap_or(self.relay.scope);
        let is_sink = context.mesh.is_sink_local();
        let has_new_epoch = std::mem::replace(&mut self.epoch, epoch) != epoch;
        if scope != self.relay.scope || has_new_epoch {
            self.relay.frame_limit =
                std::mem::replace(&mut self.relay, Relay::new(scope)).frame_limit;
            self.subscriber.reset_transfers(context.get_cycle(), has_new_epoch);
        }
        while let Some((sender, bytes)) = context.mesh.poll_datagram() {
            self.relay.frame_limit.record_datagram(now, bytes.len());
            self.handle_message(context, sender, &bytes);
        }
        if context.is_due(self.supply_time) {
            self.supply_time = Instant::NEVER;
            if is_sink && !self.is_behind {
                self.source.supply_relay(context, &mut self.relay, &self.change_log);
            }
        }
        for (mut publication, has_clients) in
            self.subscriber.advance(context, &mut self.relay, &mut self.change_log, is_sink)
        {
            tracing::debug!(cycle = %publication.picture.cycle, "received a picture");
            if has_clients {
                self.offer_publication(context, publication);
            } else {
                self.update_annotations(&mut publication);
            }
        }
        self.relay.advance(context, is_sink);
        let is_current = !(is_sink && self.is_behind);
        let find_cycle = |area| self.selection.find_cycle(scope, area).filter(|_| is_current);
        self.reads.advance(context, sink_scope, is_sink, find_cycle);
    }

    fn create_publication(&mut self, picture: Arc<Picture>) -> Publication {
        self.change_log.record_picture(&picture);
        Publication {
            picture,
            area: None,
            change_log: self.change_log.clone(),
            pulled_after: None,
            saved_revision_cycle: None,
        }
    }

    fn update_annotations(&mut self, publication: &mut Publication) {
        self.annotations.update_picture(&mut publication.picture);
        publication.saved_revision_cycle = (publication.picture.scope != Scope::Global)
            .then(|| self.annotations.get_saved_revision_cycle());
    }

    /// Hands `publication` to the clients, unless it is too old or the selection rejects it.
    fn offer_publication(&mut self, context: &mut Context, mut publication: Publication) {
        self.roster.record_picture(&publication.picture);
        self.update_annotations(&mut publication);
        let start_time = publication.picture.cycle.start_time();
        let delay_s = context.mesh.get_network_time(context.now).seconds_since(start_time);
        self.is_behind = delay_s > MAX_PICTURE_DELAY.as_secs_f64();
        let is_served = !self.is_behind
            && self.selection.select_publication(context.now.monotonic, &publication);
        if is_served {
            let Picture { cycle, scope, ref tracks, .. } = *publication.picture;
            tracing::debug!(%cycle, ?scope, track_count = tracks.len(), "serving a picture");
            context.emit_publication(publication);
        }
    }
}
