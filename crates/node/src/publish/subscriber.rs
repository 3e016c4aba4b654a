//! Pulls pictures from the sink over the radio, for as long as a client asks for them.

use std::{sync::Arc, time::Duration};

use trackmesh_mesh::Destination;
use trackmesh_types::{
    Annotations, BoundingBox, ChangeLog, Cycle, Instant, MAX_SKIPPED_CYCLES, Picture, Publication,
    Scope, unite_areas,
};
use trackmesh_wire::{
    AnnotationDigest, BucketSet, compute_picture_checksum, decode_picture, read_picture_header,
};

use crate::{
    context::Context,
    message::{Message, PictureReply, PictureRequest},
};

const SUBSCRIPTION_LIFETIME: Duration = Duration::from_secs(3);
const REQUEST_RETRY_PERIOD: Duration = Duration::from_millis(500);
/// The sink is expected to have a base of its scope up to this age.
const MAX_RECENT_BASE_CYCLES: u64 = 4;
/// Annotations of fewer bytes cost a keyframe less than the repetitions of a digest.
const MIN_DIGESTED_BYTES: usize = 4096;

struct PendingRequest {
    request: PictureRequest,
    scope: Scope,
    /// The reads that the reply confirms, or 0.
    token: u64,
    retry_time: Instant,
    /// The source of the annotations that the reply omits.
    annotations: Annotations,
}

impl PendingRequest {
    /// A request can outlast a partition, so each repetition decides whether it needs the digest.
    fn create_message(&self, context: &Context) -> Message {
        let cycle = context.get_cycle();
        let has_recent_base = self.request.base.is_some_and(|(scope, base_cycle)| {
            scope == self.scope && cycle.cycles_since(base_cycle) <= MAX_RECENT_BASE_CYCLES
        });
        (!has_recent_base)
            .then(|| AnnotationDigest::compute_digest(&self.annotations))
            .filter(|&(_, byte_count)| byte_count >= MIN_DIGESTED_BYTES)
            .map(|(digest, _)| Message::KeyframeRequest(self.request.clone(), digest))
            // A message of several fragments ends at its gateway, even if that is not the sink.
            .filter(|message| message.encode().len() <= context.mesh.get_max_payload_bytes())
            .unwrap_or_else(|| Message::PictureRequest(self.request.clone()))
    }
}

#[derive(Default)]
pub struct Subscriber {
    whole_picture_until: Instant,
    /// Covers the areas that were requested in this window and in the previous one.
    area: Option<BoundingBox>,
    area_until: Instant,
    /// Covers those of this window, which lasts at least `SUBSCRIPTION_LIFETIME`.
    window_area: Option<BoundingBox>,
    window_end: Instant,
    pub subscribed_at: Instant,
    /// The oldest cycle since which a client needs the changes.
    pub after: Option<Cycle>,
    /// Those of the last picture that this node has pulled, saved or built.
    pub annotations: Annotations,
    /// The last picture that was pulled.
    base: Option<Publication>,
    pending: Option<PendingRequest>,
}

impl Subscriber {
    pub fn next_deadline(&self) -> Instant {
        self.pending.as_ref().map_or(Instant::NEVER, |pending| pending.retry_time)
    }

    /// Returns for how long clients have asked for pictures without a break.
    pub fn get_subscription_age(&self, now: Instant) -> Option<Duration> {
        (now < self.whole_picture_until.max(self.area_until)).then(|| now - self.subscribed_at)
    }

    /// Returns the last picture that was pulled, unless it is cropped to an area.
    pub fn get_whole_picture(&self) -> Option<&Arc<Picture>> {
        self.base.as_ref().filter(|base| base.area.is_none()).map(|base| &base.picture)
    }

    /// One area is pulled at a time: the box around those of the clients. Each change of it costs
    /// a keyframe, so it shrinks at most once in each window.
    pub fn subscribe(&mut self, now: Instant, area: Option<BoundingBox>) {
        if self.get_subscription_age(now).is_none() {
            self.subscribed_at = now;
        } else if area == Some(BoundingBox::EMPTY)
            && (area != self.area || now < self.whole_picture_until)
        {
            return;
        }
        let expiry = now + SUBSCRIPTION_LIFETIME;
        if area.is_none() {
            self.whole_picture_until = expiry;
            return;
        }
        if now >= self.area_until || self.area == Some(BoundingBox::EMPTY) {
            (self.area, self.window_area, self.window_end) = (area, area, expiry);
        } else if now >= self.window_end {
            (self.area, self.window_area, self.window_end) = (self.window_area, area, expiry);
        }
        self.area = unite_areas(self.area, area);
        self.window_area = unite_areas(self.window_area, area);
        self.area_until = expiry;
    }

    fn select_area(&self, now: Instant) -> Option<BoundingBox> {
        self.area.filter(|_| {
            now >= self.whole_picture_until && self.area_until > self.whole_picture_until
        })
    }

    /// Keeps one request pending at the sink of `scope`, which is `None` if that is not remote.
    pub fn advance(
        &mut self,
        context: &mut Context,
        scope: Option<Scope>,
        unconfirmed_token: Option<u64>,
    ) {
        let now = context.now.monotonic;
        let is_subscribed = self.get_subscription_age(now).is_some() || unconfirmed_token.is_some();
        if !is_subscribed {
            (self.pending, self.base, self.after) = (None, None, None);
            return;
        }
        // A request outlasts an election. A new one would start a second transfer beside the first.
        let Some(scope) = scope else {
            if let Some(pending) = self.pending.as_mut().filter(|p| context.is_due(p.retry_time)) {
                pending.retry_time = now + REQUEST_RETRY_PERIOD;
            }
            return;
        };
        let area = match &self.pending {
            // An area that keeps changing would otherwise abandon every transfer.
            Some(pending) if context.mesh.is_receiving_long_message() => pending.request.area,
            _ => self.select_area(now),
        };
        self.base.take_if(|base| base.area != area);
        // A read does not interrupt a transfer, nor the confirmation of an earlier read.
        self.pending.take_if(|pending| {
            let can_confirm =
                unconfirmed_token.is_some() && pending.token == 0 && pending.request.base.is_some();
            let is_for_other_sink = pending.scope != scope && pending.token != 0;
            is_for_other_sink || pending.request.area != area || can_confirm
        });
        let base = self.base.as_ref();
        let after = self
            .after
            .filter(|&after| context.get_cycle().cycles_since(after) <= MAX_SKIPPED_CYCLES)
            .map(|after| after.max(get_first_cycle(scope)));
        // A client may have taken `base` since its last subscription.
        let after = after.into_iter().chain(base.map(|base| base.picture.cycle)).min();
        let is_new = self.pending.is_none();
        let pending = self.pending.get_or_insert_with(|| PendingRequest {
            request: PictureRequest {
                // The time is unique across restarts, unlike a counter.
                sequence: context.mesh.get_network_time(context.now).0 as u64,
                area,
                base: base.map(|base| (base.picture.scope, base.picture.cycle)),
                base_checksum: base.map_or(0, |base| compute_picture_checksum(&base.picture)),
                after,
                has_changes_to_base: base
                    .zip(after)
                    .is_some_and(|(base, after)| !base.needs_pull(after)),
                needs_confirmation: unconfirmed_token.is_some(),
            },
            scope,
            token: unconfirmed_token.unwrap_or(0),
            retry_time: now,
            annotations: self.annotations.clone(),
        });
        if std::mem::replace(&mut pending.scope, scope) != scope
            || context.is_due(pending.retry_time)
        {
            pending.retry_time = now + REQUEST_RETRY_PERIOD;
            // A repeat may reach another replica, which would start a second transfer.
            if is_new || !context.mesh.is_receiving_long_message() {
                let request = pending.create_message(context);
                context.send_message(Destination::Sink, &request);
            }
        }
    }

    /// Returns the new picture and the token that `reply` confirms, if it answers the request.
    pub fn handle_reply(
        &mut self,
        reply: &PictureReply,
        omitted: BucketSet,
        change_log: &mut ChangeLog,
    ) -> Option<(Option<Publication>, u64)> {
        let PendingRequest { request, token, annotations, .. } =
            self.pending.take_if(|pending| pending.request.sequence == reply.request.sequence)?;
        let Some(bytes) = &reply.picture else { return Some((None, token)) };
        let base = self.base.take().map(|base| base.picture);
        let is_delta = read_picture_header(bytes).ok()?.base_cycle.is_some();
        let mut picture = decode_picture(bytes, base.as_deref().filter(|_| is_delta)).ok()?;
        omitted.replace_buckets(&mut picture.annotations, &annotations);
        let picture = Arc::new(picture);
        if let Some((Scope::Global, cycle)) = request.base.filter(|_| reply.has_base_mismatch) {
            change_log.abandon_history(cycle);
        }
        change_log.record_picture(&picture);
        change_log.ambiguous_cycles.merge(reply.ambiguous_cycles);
        for entry in &reply.changes {
            change_log.insert_entry(picture.scope, entry.clone());
        }
        // A request can outlast its scope.
        let after = reply.request.after.filter(|&after| after >= get_first_cycle(picture.scope));
        self.base = Some(Publication {
            pulled_after: after.or(Some(picture.cycle)),
            picture,
            area: request.area,
            change_log: change_log.clone(),
        });
        Some((self.base.clone(), token))
    }
}

/// A sink has no changes since an earlier cycle, so such a request would serve no other client.
fn get_first_cycle(scope: Scope) -> Cycle {
    match scope {
        Scope::Global => Cycle(0),
        Scope::Partial { since, .. } => since,
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_mesh::{Mesh, MeshConfig};
    use trackmesh_types::{KeyRing, LinkConfig, NetworkKey, NodeId, Now, TrackId, TrackOrigin};
    use trackmesh_wire::generate_sample_picture;

    use super::{
        super::{Pictures, server::build_reply},
        *,
    };

    /// Pulls the last of `sink_pictures` into a subscriber that holds `base`, and returns the result.
    fn pull_picture(
        sink_pictures: &[Picture; 2],
        base: Option<&Picture>,
        area: Option<BoundingBox>,
        after: Cycle,
    ) -> Publication {
        let (mut sink_log, mut own_log) = <(ChangeLog, ChangeLog)>::default();
        sink_pictures.iter().for_each(|picture| sink_log.record_picture(picture));
        base.into_iter().for_each(|picture| own_log.record_picture(picture));
        let request = PictureRequest {
            sequence: 1,
            area,
            base: base.map(|base| (base.scope, base.cycle)),
            base_checksum: base.map_or(0, compute_picture_checksum),
            after: Some(after),
            has_changes_to_base: base.is_some(),
            needs_confirmation: false,
        };
        let [sink_base, newest] = sink_pictures;
        let reply = build_reply(request.clone(), newest, base.and(Some(sink_base)), &sink_log);
        let base = base.map(|base| Publication {
            picture: base.clone().into(),
            area,
            change_log: own_log.clone(),
            pulled_after: None,
        });
        let pending = Some(PendingRequest {
            request,
            scope: Scope::Global,
            token: 0,
            retry_time: Instant(0),
            annotations: Annotations::default(),
        });
        let mut subscriber = Subscriber { base, pending, ..Subscriber::default() };
        subscriber.handle_reply(&reply, BucketSet::default(), &mut own_log).unwrap().0.unwrap()
    }

    fn generate_sink_pictures() -> [Picture; 2] {
        let first = generate_sample_picture(None, Cycle(100), 20, 1);
        let second = generate_sample_picture(Some(&first), Cycle(101), 20, 1);
        [first, second]
    }

    #[test]
    fn a_base_of_another_history_is_replaced_by_a_keyframe() {
        let pictures = generate_sink_pictures();
        for is_fork in [false, true] {
            let mut base = pictures[0].clone();
            base.tracks.iter_mut().for_each(|track| track.position.lat_e5 += i32::from(is_fork));
            let pulled = pull_picture(&pictures, Some(&base), None, base.cycle);
            assert!(*pulled.picture == pictures[1], "is_fork: {is_fork}");
            assert_eq!(pulled.change_log.may_be_abandoned(Scope::Global, base.cycle), is_fork);
            let entry_count = pulled.change_log.iterate_entries(Cycle(0), &pulled.picture).count();
            assert_eq!(entry_count, if is_fork { 1 } else { 2 });
        }
    }

    #[test]
    fn a_replica_that_pulls_another_history_resets_its_streams() {
        let [sink_base, newest] = generate_sink_pictures();
        let (mut saved, abandoned_id) = (sink_base.clone(), TrackId(9999));
        (saved.tracks.last_mut().unwrap().id, saved.epoch) =
            (abandoned_id, trackmesh_types::EpochId(7));
        let (id, after) = (NodeId(2), saved.cycle);
        let now = Now { monotonic: Instant(0), wall: newest.cycle.start_time() };
        let radio = LinkConfig { rate_bit_s: 1e6, mtu_bytes: 1200 };
        let keys = KeyRing { primary: NetworkKey([1; 32]), secondary: None };
        let config =
            MeshConfig { id, seed: [0; 32], keys, radio, backbone: None, is_replica: true };
        let (mesh, outputs) = (&mut Mesh::new(config, now), &mut Default::default());
        let context = &mut Context { id, now, mesh, outputs };
        let mut pictures = Pictures::new(id, radio.rate_bit_s, Default::default());
        pictures.add_local_picture(context, saved.into());
        pictures.subscribe(now.monotonic, None, Some(after));

        pictures.subscriber.advance(context, Some(Scope::Global), None);
        let request = pictures.subscriber.pending.as_ref().unwrap().request.clone();
        let base = request.base.and(Some(&sink_base));
        let reply = build_reply(request, &newest, base, &ChangeLog::default());
        pictures.handle_reply(context, &reply, BucketSet::default());

        let change_log = &pictures.change_log;
        let has_end_or_reset = change_log.collect_changes(after, &newest).is_some_and(|changes| {
            changes.reset || changes.ended.iter().any(|ended| ended.id == abandoned_id)
        });
        assert!(
            has_end_or_reset || change_log.may_be_abandoned(Scope::Global, after),
            "a track of the saved picture has neither an end nor a reset"
        );
    }

    #[test]
    fn the_pull_of_an_area_logs_the_origins_outside_it_for_any_after() {
        let mut pictures = generate_sink_pictures();
        let origin = Some(TrackOrigin::Replaces(TrackId(7)));
        pictures[1].tracks[0].origin = origin;
        for after in [100, 101, 102].map(Cycle) {
            let pulled = pull_picture(&pictures, None, Some(BoundingBox::EMPTY), after);
            let changes = pulled.change_log.collect_changes(Cycle(100), &pulled.picture).unwrap();
            assert_eq!(changes.find_origin(pictures[1].tracks[0].id), origin, "after {after}");
        }
    }

    #[test]
    fn a_request_for_no_tracks_leaves_the_area_of_the_other_clients() {
        let area = BoundingBox { west_deg: 4.0, south_deg: 63.0, east_deg: 5.0, north_deg: 64.0 };
        let (mut subscriber, now) = (Subscriber::default(), Instant(1));
        for requested in [BoundingBox::EMPTY, area, BoundingBox::EMPTY] {
            subscriber.subscribe(now, Some(requested));
        }
        assert!(subscriber.area == Some(area) && subscriber.whole_picture_until < now);
    }

    #[test]
    fn only_the_box_around_the_areas_of_the_clients_is_pulled() {
        let [steady, brief, union] =
            ["4,63,5,64", "5,63,6,64", "4,63,6,64"].map(|text| Some(text.parse().unwrap()));
        for brief_time_s in 1..8 {
            let mut subscriber = Subscriber::default();
            for time_s in 0..20 {
                let now = Instant(time_s * 1_000_000);
                subscriber.subscribe(now, steady);
                if time_s == brief_time_s {
                    subscriber.subscribe(now, brief);
                }
                let area = subscriber.select_area(now);
                match time_s.checked_sub(brief_time_s) {
                    Some(0..3) => assert_eq!(area, union),
                    Some(3..6) => assert!(area == union || area == steady),
                    _ => assert_eq!(area, steady),
                }
            }
        }
    }

    #[test]
    fn a_cycle_before_the_partition_does_not_count_as_a_pull_of_its_changes() {
        let scope = Scope::Partial { root: trackmesh_types::NodeId(9), since: Cycle(100) };
        let request = PictureRequest {
            sequence: 1,
            area: None,
            base: None,
            base_checksum: 0,
            after: Some(Cycle(90)),
            has_changes_to_base: false,
            needs_confirmation: false,
        };
        let pending = PendingRequest {
            request: request.clone(),
            scope,
            token: 0,
            retry_time: Instant(0),
            annotations: Annotations::default(),
        };
        let mut subscriber = Subscriber { pending: Some(pending), ..Subscriber::default() };
        let picture = Picture {
            previous_cycle: Some(Cycle(119)),
            ..Picture::create_empty(Cycle(120), scope)
        };
        let picture = Some(trackmesh_wire::encode_picture(&picture, None));
        let reply = PictureReply {
            request,
            picture,
            changes: Vec::new(),
            has_base_mismatch: false,
            ambiguous_cycles: Default::default(),
        };
        let (publication, _) = subscriber
            .handle_reply(&reply, BucketSet::default(), &mut ChangeLog::default())
            .unwrap();
        assert!(publication.unwrap().needs_pull(Cycle(106)));
    }
}
