//! Answers requests for the state, within a limit on processor time and airtime.

use std::{collections::VecDeque, time::Duration};

use trackmesh_types::{Instant, LinkConfig, NodeId};
use trackmesh_wire::messages::fleet::{ResponseFragment, StateRequest};

/// Links that drop long frames mostly pass these.
const MAX_FRAGMENT_BYTES: usize = 480;
/// The tag, the sender and the fields of a fragment.
const FRAGMENT_OVERHEAD_BYTES: usize = 30;
/// A response is kept for the repair of its lost fragments.
const MAX_CACHED_COUNT: usize = 8;
/// Each request, valid or not, takes this much of the budget. That bounds the processor time.
const REQUEST_COST: Duration = Duration::from_millis(20);
/// Responses take at most one part in this many of the airtime.
const AIRTIME_DIVISOR: u32 = 10;
const MAX_BURST: Duration = Duration::from_millis(300);
/// Further fragments follow the next request.
const MAX_FRAGMENTS_PER_REQUEST: usize = 8;

struct Response {
    requester: NodeId,
    handshake: Vec<u8>,
    bytes: Vec<u8>,
    time: Instant,
}

#[derive(Default)]
pub struct Responder {
    responses: VecDeque<Response>,
    /// When the requests so far are paid for.
    budget_time: Instant,
}

pub fn compute_airtime(link: LinkConfig, byte_count: usize) -> Duration {
    Duration::from_secs_f64(8.0 * byte_count as f64 / link.rate_bit_s)
}

/// Returns the time within which a responder that is not overloaded answers.
pub fn compute_response_timeout(link: LinkConfig) -> Duration {
    3 * REQUEST_COST + compute_airtime(link, MAX_FRAGMENT_BYTES) * AIRTIME_DIVISOR
}

impl Responder {
    /// Call it when the state changes.
    pub fn clear_responses(&mut self) {
        self.responses.clear();
    }

    /// Returns the fragments that `requester` lacks, or `None` if the request is refused.
    pub fn handle_request(
        &mut self,
        now: Instant,
        link: LinkConfig,
        requester: NodeId,
        request: &StateRequest,
        write_response: impl FnOnce() -> Option<Vec<u8>>,
    ) -> Option<Vec<ResponseFragment>> {
        if self.budget_time > now + MAX_BURST {
            return None;
        }
        self.budget_time = self.budget_time.max(now) + REQUEST_COST;
        let is_cached =
            |it: &Response| it.requester == requester && it.handshake == request.handshake;
        if !self.responses.iter().any(is_cached) {
            let (bytes, handshake) = (write_response()?, request.handshake.clone());
            self.responses.truncate(MAX_CACHED_COUNT - 1);
            self.responses.push_front(Response { requester, handshake, bytes, time: now });
        }
        let response = self.responses.iter().find(|response| is_cached(response))?;
        let fragment_bytes = MAX_FRAGMENT_BYTES.min(link.mtu_bytes - FRAGMENT_OVERHEAD_BYTES);
        let chunks = response.bytes.chunks(fragment_bytes);
        let (exchange_id, count) = (request.exchange_id, chunks.len() as u32);
        // Rounding up keeps a lockout from moving later with each hop.
        let age_ms = (now - response.time).as_micros().div_ceil(1000) as u32;
        let fragments: Vec<_> = (0..u64::BITS)
            .zip(chunks)
            .filter(|(index, _)| request.received_mask >> index & 1 == 0)
            .take(MAX_FRAGMENTS_PER_REQUEST)
            .map(|(index, data)| ResponseFragment {
                exchange_id,
                index,
                count,
                data: data.into(),
                age_ms,
            })
            .collect();
        let byte_count = fragments.iter().map(|fragment| fragment.data.len()).sum();
        self.budget_time = self.budget_time + compute_airtime(link, byte_count) * AIRTIME_DIVISOR;
        Some(fragments)
    }
}
