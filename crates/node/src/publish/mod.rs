//! Brings pictures to the clients of this node, and confirms that a picture is the newest.

mod selection;
mod server;
mod subscriber;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use trackmesh_types::{
    BoundingBox, ChangeLog, Cycle, FeedFault, Instant, NodeId, Picture, Publication, Scope,
    TrackList,
};
use trackmesh_wire::{AnnotationDigest, BucketSet};

use self::{selection::Selection, server::Server, subscriber::Subscriber};
use crate::{
    Output,
    context::Context,
    message::{PictureReply, PictureRequest},
    root::{annotations::AnnotationKeeper, roster::RosterKeeper},
};

/// An older picture is history, such as an entry that commits after an outage, and is not served.
const MAX_PICTURE_DELAY: Duration = Duration::from_millis(2800);
/// How long new clients wait for a first picture, and for a global one that is being transferred.
const FIRST_PICTURE_TIMEOUT: Duration = Duration::from_secs(1);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);
const READ_LIFETIME: Duration = Duration::from_secs(10);
const CONFIRMATION_RETRY_PERIOD: Duration = Duration::from_millis(250);

struct Read {
    request_id: u64,
    token: u64,
    expiry: Instant,
}

/// Numbers the requests for confirmation. Confirming one confirms all that began before it.
#[derive(Default)]
struct Tokens {
    issued: u64,
    requested: u64,
    confirmed: u64,
    /// The answer of a partition root says nothing about the newest global picture.
    confirmed_by_partition: u64,
    retry_time: Instant,
}

impl Tokens {
    fn issue_token(&mut self) -> u64 {
        self.issued += 1;
        self.issued
    }

    fn confirm_token(&mut self, token: u64, is_global: bool) {
        let confirmed =
            if is_global { &mut self.confirmed } else { &mut self.confirmed_by_partition };
        *confirmed = token.max(*confirmed);
    }

    /// Returns the last token whose reads a picture of `scope` may answer.
    fn get_confirmed_token(&self, scope: Scope) -> u64 {
        match scope {
            Scope::Global => self.confirmed,
            Scope::Partial { .. } => self.confirmed.max(self.confirmed_by_partition),
        }
    }
}

pub struct Pictures {
    server: Server,
    subscriber: Subscriber,
    tokens: Tokens,
    reads: VecDeque<Read>,
    selection: Selection,
    pub roster: RosterKeeper,
    pub annotations: AnnotationKeeper,
    /// The newest local picture was too old to publish, so what is published is not the newest.
    is_behind: bool,
    /// Also covers the pictures that were not published.
    pub change_log: ChangeLog,
}

impl Pictures {
    pub fn new(own_id: NodeId, radio_rate_bit_s: f64, roster: RosterKeeper) -> Self {
        Self {
            server: Server::new(radio_rate_bit_s),
            subscriber: Subscriber::default(),
            tokens: Tokens::default(),
            reads: VecDeque::new(),
            selection: Selection::new(own_id),
            roster,
            annotations: AnnotationKeeper::default(),
            is_behind: true,
            change_log: ChangeLog::default(),
        }
    }

    pub fn next_deadline(&self) -> Instant {
        let retry_time = if self.is_waiting_for_confirmation() {
            self.tokens.retry_time
        } else {
            Instant::NEVER
        };
        self.subscriber.next_deadline().min(retry_time).min(self.annotations.next_deadline())
    }

    pub fn subscribe(&mut self, now: Instant, area: Option<BoundingBox>, after: Option<Cycle>) {
        self.subscriber.subscribe(now, area);
        self.subscriber.after = after;
    }

    pub fn restore_changes(&mut self, after: Cycle, log: ChangeLog) {
        self.change_log.insert_log(log);
        self.server.finish_archive_read(after, &self.change_log);
    }

    pub fn has_clients(&self, now: Instant) -> bool {
        self.subscriber.get_subscription_age(now).is_some()
    }

    pub fn begin_read(&mut self, now: Instant, request_id: u64, area: Option<BoundingBox>) {
        self.subscriber.subscribe(now, area);
        self.reads.push_back(Read {
            request_id,
            token: self.tokens.issue_token(),
            expiry: now + READ_LIFETIME,
        });
    }

    /// Takes a picture that this node has saved, or built as a partition root.
    pub fn add_local_picture(&mut self, context: &mut Context, picture: Arc<Picture>) {
        if picture.scope == Scope::Global {
            self.change_log.record_silent_nodes(&picture, context.mesh.may_have_partition());
        }
        let publication = self.create_publication(picture.clone());
        self.offer_publication(context, publication);
        self.annotations.schedule_evaluation(context.now.monotonic, &picture);
        self.server.add_picture(picture);
    }

    /// Call it in the idle half of each cycle, so that the next picture does not wait for it.
    pub fn remove_oldest_picture(&mut self) {
        self.server.remove_oldest_picture();
    }

    /// Returns the picture from which a partition root on this node starts in `cycle`: the newest of
    /// `saved`, the last one that it has pulled and the last one that it has built.
    pub fn select_partition_base(
        &self,
        saved: Option<Arc<Picture>>,
        cycle: Cycle,
    ) -> Option<Arc<Picture>> {
        let others = [self.subscriber.get_whole_picture(), self.server.get_newest_picture()];
        let others = others.into_iter().flatten().filter(|picture| picture.cycle <= cycle).cloned();
        others.chain(saved).max_by_key(|picture| picture.cycle)
    }

    pub fn record_track_list(&mut self, now: Instant, list: &TrackList) {
        self.selection.record_track_list(now, list);
    }

    /// Returns whether the picture for clients is late, as in an election or a long first transfer.
    pub fn is_picture_overdue(&self, context: &Context) -> bool {
        let is_global = context.mesh.get_sink().is_some_and(|sink| sink.scope == Scope::Global);
        let is_under_way = is_global && context.mesh.is_receiving_long_message();
        let timeout = if is_under_way { TRANSFER_TIMEOUT } else { FIRST_PICTURE_TIMEOUT };
        let now = context.now.monotonic;
        self.subscriber.get_subscription_age(now) >= Some(timeout)
            && self.selection.is_overdue(
                context.get_cycle(),
                is_global,
                self.subscriber.subscribed_at,
            )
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
        let publication = self.create_publication(picture);
        tracing::debug!(cycle = %publication.picture.cycle, "serving the own picture");
        self.selection.record_own_picture(context.now.monotonic, publication.picture.clone());
        context.emit_publication(publication);
        let answers =
            self.reads.drain(..).map(|read| Output::ReadReady { request_id: read.request_id });
        context.outputs.extend(answers);
    }

    /// Returns a token if the replica should confirm its newest picture with the leader.
    pub fn take_confirmation_request(&mut self, context: &Context) -> Option<u64> {
        let is_due =
            self.tokens.issued > self.tokens.requested || context.is_due(self.tokens.retry_time);
        let is_replica_source = context
            .mesh
            .get_sink()
            .is_some_and(|sink| sink.is_local && sink.scope == Scope::Global);
        (is_due && is_replica_source && self.is_waiting_for_confirmation()).then(|| {
            self.tokens.requested = self.tokens.issued;
            self.tokens.retry_time = context.now.monotonic + CONFIRMATION_RETRY_PERIOD;
            self.tokens.issued
        })
    }

    pub fn confirm_reads(&mut self, token: u64) {
        self.tokens.confirm_token(token, true);
    }

    pub fn handle_request(
        &mut self,
        now: Instant,
        origin: NodeId,
        request: PictureRequest,
        digest: Option<AnnotationDigest>,
    ) {
        let token = if request.needs_confirmation { self.tokens.issue_token() } else { 0 };
        self.server.add_request(now, origin, request, digest, token);
    }

    pub fn handle_undeliverable_reply(&mut self, requester: NodeId, reply: &PictureReply) {
        self.server.remove_request(requester, reply.request.sequence);
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        reply: &PictureReply,
        omitted: BucketSet,
    ) {
        let Some((publication, confirmed_token)) =
            self.subscriber.handle_reply(reply, omitted, &mut self.change_log)
        else {
            return;
        };
        let base_scope = reply.request.base.map(|(scope, _)| scope);
        let reply_scope = publication.as_ref().map(|new| new.picture.scope).or(base_scope);
        if let Some(publication) = publication {
            let Picture { cycle, scope, .. } = *publication.picture;
            tracing::debug!(%cycle, "received a picture");
            // A one-way link can still bring a picture of a scope that this node has left.
            if context.mesh.get_sink().is_some_and(|sink| sink.scope != scope) {
                self.is_behind |= scope == Scope::Global;
            } else {
                self.offer_publication(context, publication);
            }
        }
        self.tokens.confirm_token(confirmed_token, reply_scope == Some(Scope::Global));
    }

    pub fn advance(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        self.reads.retain(|read| read.expiry > now);
        self.server.remove_expired_requests(now);
        context.outputs.extend(self.annotations.take_due_evaluation(now).map(Output::Evaluation));
        if context.is_due(self.tokens.retry_time) {
            self.tokens.requested = 0;
            self.tokens.retry_time = now + CONFIRMATION_RETRY_PERIOD;
        }
        let sink = context.mesh.get_sink();
        let confirmed_token =
            self.tokens.get_confirmed_token(sink.map_or(Scope::Global, |sink| sink.scope));
        let unconfirmed_token =
            self.reads.back().map(|read| read.token).filter(|&token| token > confirmed_token);
        self.subscriber.advance(
            context,
            sink.filter(|sink| !sink.is_local).map(|sink| sink.scope),
            unconfirmed_token,
        );
        let Some(sink) = sink.filter(|_| !self.is_behind) else { return };
        // A partial picture states nothing about other clients, so it needs no confirmation.
        let confirmed_token =
            if sink.is_local && sink.scope != Scope::Global { u64::MAX } else { confirmed_token };
        let published = self.selection.get_published_picture();
        let is_published = published.is_some_and(|picture| picture.scope == sink.scope);
        while let Some(read) =
            self.reads.pop_front_if(|read| is_published && read.token <= confirmed_token)
        {
            context.outputs.push_back(Output::ReadReady { request_id: read.request_id });
        }
        // Another sink may have confirmed the token, for a picture that this replica still lacks.
        let is_server_current = self.server.get_newest_picture().is_some_and(|newest| {
            newest.scope == sink.scope && published.is_none_or(|last| newest.cycle >= last.cycle)
        });
        if sink.is_local && is_server_current {
            self.server.send_replies(context, &self.change_log, confirmed_token);
        }
    }

    fn is_waiting_for_confirmation(&self) -> bool {
        let is_unconfirmed = |token: u64| token > self.tokens.confirmed;
        self.reads.back().is_some_and(|read| is_unconfirmed(read.token))
            || self.server.iterate_tokens().any(is_unconfirmed)
    }

    fn create_publication(&mut self, picture: Arc<Picture>) -> Publication {
        self.change_log.record_picture(&picture);
        Publication { picture, area: None, change_log: self.change_log.clone(), pulled_after: None }
    }

    /// Hands `publication` to the clients, unless it is too old or the selection rejects it.
    fn offer_publication(&mut self, context: &mut Context, mut publication: Publication) {
        self.roster.record_picture(&publication.picture);
        self.annotations.update_picture(&mut publication.picture);
        self.subscriber.annotations = publication.picture.annotations.clone();
        let start_time = publication.picture.cycle.start_time();
        let delay_s = context.mesh.get_network_time(context.now).seconds_since(start_time);
        self.is_behind = delay_s > MAX_PICTURE_DELAY.as_secs_f64();
        if !self.is_behind && self.selection.select_publication(context.now.monotonic, &publication)
        {
            let Picture { cycle, scope, .. } = *publication.picture;
            tracing::debug!(%cycle, ?scope, "serving a picture");
            context.emit_publication(publication);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_answer_of_a_partition_root_confirms_no_global_picture() {
        let mut tokens = Tokens::default();
        tokens.confirm_token(1, true);
        tokens.confirm_token(2, false);
        let scopes = [Scope::Global, Scope::Partial { root: NodeId(1), since: Cycle(0) }];
        assert_eq!(scopes.map(|scope| tokens.get_confirmed_token(scope)), [1, 2]);
    }
}
