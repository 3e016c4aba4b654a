//! Sends the pictures of a sink to the nodes that ask for them over the radio.

use std::{
    borrow::Cow,
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use trackmesh_mesh::{Destination, Priority};
use trackmesh_types::{
    BoundingBox, ChangeLog, Cycle, Instant, MAX_SKIPPED_CYCLES, NodeId, Picture, Scope,
};
use trackmesh_wire::{AnnotationDigest, compute_picture_checksum, encode_picture};

use crate::{
    Output,
    context::Context,
    message::{Message, PictureReply, PictureRequest},
};

/// A requester that is further behind gets a keyframe instead of a delta.
const RECENT_PICTURE_COUNT: usize = 8;
const REQUEST_LIFETIME: Duration = Duration::from_secs(3);
/// A transfer may take this many times its airtime on one link before it is repeated.
const TRANSFER_TIME_FACTOR: f64 = 6.0;

struct Request {
    request: PictureRequest,
    digest: Option<AnnotationDigest>,
    /// The confirmation that the reply waits for, or 0.
    token: u64,
    is_answered: bool,
    expiry: Instant,
}

pub struct Server {
    radio_rate_bit_s: f64,
    /// Pictures of an earlier scope stay as bases, since a keyframe is ten times a delta.
    recent: VecDeque<Arc<Picture>>,
    requests: BTreeMap<NodeId, Request>,
    /// The last picture sent to each node, with an expiry. A long transfer outlasts `recent`.
    sent_pictures: BTreeMap<NodeId, (Arc<Picture>, Instant)>,
    /// The archive lacks some changes after this cycle, so it is not read again for an older one.
    unarchived_after: Cycle,
}

impl Server {
    pub fn new(radio_rate_bit_s: f64) -> Self {
        let (recent, requests, sent_pictures) = Default::default();
        Self { radio_rate_bit_s, recent, requests, sent_pictures, unarchived_after: Cycle(0) }
    }

    pub fn add_picture(&mut self, picture: Arc<Picture>) {
        self.remove_oldest_picture();
        self.recent.push_back(picture);
    }

    /// Leaves room for one picture. Freeing one takes about 30 ns for each track.
    pub fn remove_oldest_picture(&mut self) {
        if self.recent.len() == RECENT_PICTURE_COUNT {
            self.recent.pop_front();
        }
    }

    pub fn get_newest_picture(&self) -> Option<&Arc<Picture>> {
        self.recent.back()
    }

    /// Replaces the request of `origin`. A repeat is ignored while its reply may be under way.
    pub fn add_request(
        &mut self,
        now: Instant,
        origin: NodeId,
        request: PictureRequest,
        digest: Option<AnnotationDigest>,
        token: u64,
    ) {
        if self.requests.get(&origin).is_none_or(|known| known.request.sequence != request.sequence)
        {
            self.requests.insert(
                origin,
                Request {
                    request,
                    digest,
                    token,
                    is_answered: false,
                    expiry: now + REQUEST_LIFETIME,
                },
            );
        }
    }

    /// Lets the next repeat of the request with `sequence` have a new reply.
    pub fn remove_request(&mut self, origin: NodeId, sequence: u64) {
        self.requests.retain(|&id, known| (id, known.request.sequence) != (origin, sequence));
    }

    /// `change_log` now holds what the archive has after cycle `after`.
    pub fn finish_archive_read(&mut self, after: Cycle, change_log: &ChangeLog) {
        if self.recent.back().is_some_and(|newest| needs_archive(after, newest, change_log)) {
            self.unarchived_after = self.unarchived_after.max(after);
        }
    }

    pub fn remove_expired_requests(&mut self, now: Instant) {
        self.requests.retain(|_, request| request.expiry > now);
        self.sent_pictures.retain(|_, (_, expiry)| *expiry > now);
    }

    pub fn iterate_tokens(&self) -> impl Iterator<Item = u64> {
        self.requests.values().filter(|request| !request.is_answered).map(|request| request.token)
    }

    pub fn send_replies(
        &mut self,
        context: &mut Context,
        change_log: &ChangeLog,
        confirmed_token: u64,
    ) {
        let Some(newest) = self.recent.back() else { return };
        for (&origin, state) in &mut self.requests {
            let has_newest = state
                .request
                .base
                .is_some_and(|(scope, cycle)| scope == newest.scope && cycle >= newest.cycle);
            if state.is_answered
                || state.token > confirmed_token
                || (has_newest && !state.request.needs_confirmation)
            {
                continue;
            }
            let request = state.request.clone();
            let reply = if has_newest {
                Message::PictureReply(PictureReply {
                    request,
                    picture: None,
                    changes: Vec::new(),
                    has_base_mismatch: false,
                    ambiguous_cycles: change_log.ambiguous_cycles,
                })
            } else {
                let base = (self.recent.iter())
                    .chain(self.sent_pictures.get(&origin).map(|(picture, _)| picture))
                    .find(|base| Some((base.scope, base.cycle)) == request.base);
                let after = select_first_cycle(&request, newest);
                let digest = state.digest.as_ref().filter(|_| base.is_none());
                let omitted = digest.map(|digest| digest.find_equal_buckets(&newest.annotations));
                let mut sent = Cow::Borrowed(&**newest);
                if let Some(omitted) = omitted {
                    omitted.replace_buckets(&mut sent.to_mut().annotations, &Default::default());
                }
                let mut reply = build_reply(request, &sent, base.map(Arc::as_ref), change_log);
                // The picture does not wait for the archive. The radar asks for the changes again.
                if after > self.unarchived_after && needs_archive(after, newest, change_log) {
                    let picture = newest.clone();
                    context.outputs.push_back(Output::ReadArchivedChanges { after, picture });
                    reply.request.after = None;
                }
                match omitted {
                    Some(omitted) => Message::KeyframeReply(reply, omitted),
                    None => Message::PictureReply(reply),
                }
            };
            let reply = reply.encode();
            tracing::debug!(%origin, byte_count = reply.len(), cycle = %newest.cycle, "sending pictures");
            let airtime_s = reply.len() as f64 * 8.0 / self.radio_rate_bit_s;
            let lifetime = Duration::from_secs_f64(0.7 + TRANSFER_TIME_FACTOR * airtime_s);
            (state.is_answered, state.expiry) = (true, context.now.monotonic + lifetime);
            self.sent_pictures.insert(origin, (newest.clone(), state.expiry + REQUEST_LIFETIME));
            context.mesh.send(
                context.now,
                Destination::Node(origin),
                Priority::Background,
                lifetime,
                reply,
            );
        }
    }
}

/// Returns the cycle after which the requester lacks the changes.
fn select_first_cycle(request: &PictureRequest, newest: &Picture) -> Cycle {
    match request.base {
        Some((scope, cycle)) if request.has_changes_to_base && scope == newest.scope => cycle,
        _ => request.after.unwrap_or(newest.cycle - 1),
    }
}

/// Returns whether `change_log` lacks saved changes from cycle `after` to `newest`.
fn needs_archive(after: Cycle, newest: &Picture, change_log: &ChangeLog) -> bool {
    newest.scope == Scope::Global
        && (1..=MAX_SKIPPED_CYCLES).contains(&newest.cycle.cycles_since(after))
        && !change_log.has_changes(after, newest)
}

pub(super) fn build_reply(
    request: PictureRequest,
    newest: &Picture,
    base: Option<&Picture>,
    change_log: &ChangeLog,
) -> PictureReply {
    // The requester logs the changes of each picture that it gets, also if `after` excludes them.
    let after = select_first_cycle(&request, newest).min(newest.cycle - 1);
    // `newest` holds its own changes, except for the origins outside the area.
    let entries = change_log.iterate_entries(after, newest).filter(|entry| {
        entry.cycle < newest.cycle || (request.area.is_some() && !entry.changes.origins.is_empty())
    });
    let mut base = base.map(|base| crop_picture(base, request.area));
    let has_base_mismatch =
        base.take_if(|base| compute_picture_checksum(base) != request.base_checksum).is_some();
    let picture = Some(encode_picture(&crop_picture(newest, request.area), base.as_deref()));
    PictureReply {
        changes: entries.cloned().collect(),
        picture,
        request,
        has_base_mismatch,
        ambiguous_cycles: change_log.ambiguous_cycles,
    }
}

fn crop_picture(picture: &Picture, area: Option<BoundingBox>) -> Cow<'_, Picture> {
    area.map_or(Cow::Borrowed(picture), |area| Cow::Owned(picture.crop_to(&area)))
}

#[cfg(test)]
mod tests {
    use trackmesh_types::RadarCoverage;
    use trackmesh_wire::read_picture_header;

    use super::*;

    fn build_picture(cycle: u64) -> Picture {
        let previous_cycle = Some(Cycle(cycle - 1));
        Picture { previous_cycle, ..Picture::create_empty(Cycle(cycle), Scope::Global) }
    }

    #[test]
    fn a_first_reply_states_a_radar_that_was_silent_shortly_before_after() {
        let watching = RadarCoverage::create_watching(NodeId(7), Default::default(), 1000);
        let radars = vec![RadarCoverage { age_cycles: 5, ..watching }];
        let mut change_log = ChangeLog::default();
        (1..10).for_each(|cycle| change_log.record_silent_nodes(&build_picture(cycle), false));
        change_log.record_silent_nodes(&Picture { radars, ..build_picture(10) }, false);
        for after in 10..16 {
            let newest = build_picture(after + 1);
            change_log.record_picture(&newest);
            change_log.record_silent_nodes(&newest, false);
            let request = PictureRequest {
                sequence: 1,
                area: None,
                base: None,
                base_checksum: 0,
                after: Some(Cycle(after)),
                has_changes_to_base: false,
                needs_confirmation: false,
            };
            let ambiguous = build_reply(request, &newest, None, &change_log).ambiguous_cycles;
            assert_eq!(Some(Cycle(after)) <= ambiguous.last_partial, after <= 13, "{after}");
        }
    }

    #[test]
    fn a_reply_holds_the_newest_picture_and_the_changes_that_the_requester_lacks() {
        let mut change_log = ChangeLog::default();
        (1..=13).for_each(|cycle| change_log.record_picture(&build_picture(cycle)));
        let partition = Scope::Partial { root: NodeId(7), since: Cycle(9) };
        for (scope, has_changes_to_base, expected_cycles) in [
            (Scope::Global, true, &[12, 11][..]),
            (Scope::Global, false, &[12, 11, 10, 9]),
            (partition, true, &[12, 11, 10, 9]),
        ] {
            let base = Picture { scope, ..build_picture(10) };
            let request = PictureRequest {
                sequence: 1,
                area: None,
                base: Some((scope, base.cycle)),
                base_checksum: compute_picture_checksum(&base),
                after: Some(Cycle(8)),
                has_changes_to_base,
                needs_confirmation: false,
            };
            let reply = build_reply(request, &build_picture(13), Some(&base), &change_log);
            let header = read_picture_header(&reply.picture.unwrap()).unwrap();
            assert_eq!((header.base_cycle, header.cycle), (Some(base.cycle), Cycle(13)));
            let cycles: Vec<_> = reply.changes.iter().map(|entry| entry.cycle.0).collect();
            assert_eq!(cycles, expected_cycles);
        }
    }
}
