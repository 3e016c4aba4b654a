//! Sends the pictures of a sink to the nodes that ask for them over the radio.

use std::{
    borrow::Cow,
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use trackmesh_mesh::{Destination, Priority};
use trackmesh_types::{Cycle, Instant, NodeId, Picture, Scope};
use trackmesh_wire::encode_picture;

use crate::{
    context::Context,
    message::{Message, PictureReply, PictureRequest},
};

/// A requester that is further behind gets a whole picture instead of deltas.
pub const RECENT_PICTURE_COUNT: usize = 8;
const REQUEST_LIFETIME: Duration = Duration::from_secs(3);
/// A transfer may take this many times its airtime on one link before it is repeated.
const TRANSFER_TIME_FACTOR: f64 = 6.0;

struct Request {
    request: PictureRequest,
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
}

impl Server {
    pub fn new(radio_rate_bit_s: f64) -> Self {
        Self { radio_rate_bit_s, recent: VecDeque::new(), requests: BTreeMap::new() }
    }

    pub fn add_picture(&mut self, picture: Arc<Picture>) {
        if self.recent.len() == RECENT_PICTURE_COUNT {
            self.recent.pop_front();
        }
        self.recent.push_back(picture);
    }

    pub fn get_newest_cycle(&self) -> Option<Cycle> {
        self.recent.back().map(|picture| picture.cycle)
    }

    pub fn find_global_picture(&self, cycle: Cycle) -> Option<&Arc<Picture>> {
        self.recent.iter().find(|picture| (picture.scope, picture.cycle) == (Scope::Global, cycle))
    }

    /// Replaces the request of `origin`. A repeat is ignored while its reply may be under way.
    pub fn add_request(
        &mut self,
        now: Instant,
        origin: NodeId,
        request: PictureRequest,
        token: u64,
    ) {
        if self.requests.get(&origin).is_none_or(|known| known.request.sequence != request.sequence)
        {
            self.requests.insert(
                origin,
                Request { request, token, is_answered: false, expiry: now + REQUEST_LIFETIME },
            );
        }
    }

    pub fn remove_expired_requests(&mut self, now: Instant) {
        self.requests.retain(|_, request| request.expiry > now);
    }

    pub fn iterate_tokens(&self) -> impl Iterator<Item = u64> {
        self.requests.values().filter(|request| !request.is_answered).map(|request| request.token)
    }

    pub fn send_replies(&mut self, context: &mut Context, confirmed_token: u64) {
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
            let pictures =
                if has_newest { Vec::new() } else { encode_pictures(&self.recent, &state.request) };
            let reply =
                Message::PictureReply(PictureReply { request: state.request.clone(), pictures })
                    .encode();
            tracing::debug!(%origin, byte_count = reply.len(), cycle = %newest.cycle, "sending pictures");
            let airtime_s = reply.len() as f64 * 8.0 / self.radio_rate_bit_s;
            let lifetime = Duration::from_secs_f64(0.7 + TRANSFER_TIME_FACTOR * airtime_s);
            (state.is_answered, state.expiry) = (true, context.now.monotonic + lifetime);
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

/// Encodes every picture of the current scope after the base of `request`, or only the newest if
/// the base is unknown or the request skips to the newest.
fn encode_pictures(recent: &VecDeque<Arc<Picture>>, request: &PictureRequest) -> Vec<Vec<u8>> {
    let base_index =
        recent.iter().position(|picture| Some((picture.scope, picture.cycle)) == request.base);
    let newest_scope = recent.back().map(|picture| picture.scope);
    let newest_cycle = recent.back().map(|picture| picture.cycle);
    let is_needed = |picture: &Picture| {
        Some(picture.scope) == newest_scope
            && (!request.skips_to_newest || Some(picture.cycle) == newest_cycle)
    };
    let pictures: Vec<Cow<Picture>> = (recent.range(base_index.unwrap_or(recent.len() - 1)..))
        .enumerate()
        .filter(|&(index, picture)| index == 0 || is_needed(picture))
        .map(|(_, picture)| {
            request
                .area
                .map_or(Cow::Borrowed(&**picture), |area| Cow::Owned(picture.crop_to(&area)))
        })
        .collect();
    match base_index {
        Some(_) => {
            pictures.windows(2).map(|pair| encode_picture(&pair[1], Some(&pair[0]))).collect()
        }
        None => vec![encode_picture(&pictures[0], None)],
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::TrackId;
    use trackmesh_wire::read_picture_header;

    use super::*;

    fn build_picture(cycle: u64) -> Arc<Picture> {
        Arc::new(Picture {
            cycle: Cycle(cycle),
            scope: Scope::Global,
            previous_cycle: Some(Cycle(cycle - 1)),
            tracks: Vec::new(),
            ended: Vec::new(),
            ending: Vec::new(),
            radars: Vec::new(),
            next_track_id: TrackId(1),
        })
    }

    #[test]
    fn a_request_that_skips_to_the_newest_picture_gets_one_delta() {
        let recent = (10..14).map(build_picture).collect();
        for (skips_to_newest, expected_bases) in [(false, &[10, 11, 12][..]), (true, &[10])] {
            let request = PictureRequest {
                sequence: 1,
                area: None,
                base: Some((Scope::Global, Cycle(10))),
                skips_to_newest,
                needs_confirmation: false,
            };
            let headers: Vec<_> = (encode_pictures(&recent, &request).iter())
                .map(|bytes| read_picture_header(bytes).unwrap())
                .collect();
            let bases: Vec<_> = headers.iter().map(|header| header.base_cycle.unwrap().0).collect();
            assert_eq!(bases, expected_bases);
            assert_eq!(headers.last().unwrap().cycle, Cycle(13));
        }
    }
}
