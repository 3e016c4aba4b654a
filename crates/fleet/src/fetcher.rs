//! Asks the neighbours that announce a newer state for it, one at a time.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, seq::IteratorRandom};
use rand_chacha::ChaCha20Rng;
use trackmesh_types::{Instant, Interface, NodeId};
use trackmesh_wire::messages::fleet::{Grant, ResponseFragment, StateRequest};

use crate::{UnitKey, handshake::Initiator};

pub type Neighbour = (Interface, NodeId);

/// Announcements are not authenticated, so a new candidate replaces a random one beyond this.
const MAX_CANDIDATE_COUNT: usize = 16;
/// A candidate is dropped after this many requests in a row without a new fragment.
const MAX_REQUEST_COUNT: u32 = 3;
pub const MAX_FRAGMENT_COUNT: u32 = u64::BITS;

struct Exchange {
    responder: Neighbour,
    initiator: Initiator,
    request: StateRequest,
    request_count: u32,
    start_time: Instant,
    fragments: BTreeMap<u32, Vec<u8>>,
}

#[derive(Default)]
pub struct Fetcher {
    candidates: Vec<Neighbour>,
    exchange: Option<Exchange>,
    deadline: Option<Instant>,
}

pub enum FetchStep {
    Send(Neighbour, StateRequest),
    /// No candidate has answered.
    Failed,
}

impl Fetcher {
    /// The first request leaves at `start_time`, unless others are under way.
    pub fn add_candidate(
        &mut self,
        neighbour: Neighbour,
        start_time: Instant,
        rng: &mut ChaCha20Rng,
    ) {
        if !self.candidates.contains(&neighbour) {
            if self.candidates.len() == MAX_CANDIDATE_COUNT {
                self.candidates.swap_remove(rng.random_range(0..MAX_CANDIDATE_COUNT));
            }
            self.candidates.push(neighbour);
        }
        self.deadline.get_or_insert(start_time);
    }

    pub fn get_next_deadline(&self) -> Instant {
        self.deadline.unwrap_or(Instant::NEVER)
    }

    /// Call it at the deadline. `timeout` is that of a first request.
    pub fn handle_timeout(
        &mut self,
        now: Instant,
        timeout: Duration,
        key: &UnitKey,
        rng: &mut ChaCha20Rng,
    ) -> FetchStep {
        let unfinished = self.exchange.take().filter(|it| it.request_count < MAX_REQUEST_COUNT);
        self.exchange = unfinished.or_else(|| self.start_exchange(now, key, rng));
        let Some(exchange) = &mut self.exchange else {
            self.deadline = None;
            return FetchStep::Failed;
        };
        exchange.request_count += 1;
        let factor = f64::from(exchange.request_count) * rng.random_range(1.0..1.5);
        self.deadline = Some(now + timeout.mul_f64(factor));
        FetchStep::Send(exchange.responder, exchange.request.clone())
    }

    fn start_exchange(
        &mut self,
        now: Instant,
        key: &UnitKey,
        rng: &mut ChaCha20Rng,
    ) -> Option<Exchange> {
        let responder = self.candidates.swap_remove((0..self.candidates.len()).choose(rng)?);
        let (initiator, handshake) = Initiator::start(key, rng.random())?;
        let request = StateRequest { exchange_id: rng.random(), handshake, received_mask: 0 };
        Some(Exchange {
            responder,
            initiator,
            request,
            request_count: 0,
            start_time: now,
            fragments: BTreeMap::new(),
        })
    }

    /// Returns the grant that `fragment` completes, if it is that of `sender`, and when it was written.
    pub fn handle_fragment(
        &mut self,
        now: Instant,
        key: &UnitKey,
        sender: Neighbour,
        fragment: ResponseFragment,
    ) -> Option<(Grant, Instant)> {
        let ResponseFragment { exchange_id, index, count, data, age_ms } = fragment;
        let is_expected =
            |it: &&mut Exchange| (it.responder, it.request.exchange_id) == (sender, exchange_id);
        let exchange = self.exchange.as_mut().filter(is_expected)?;
        if index >= count || count > MAX_FRAGMENT_COUNT {
            return None;
        }
        if exchange.fragments.insert(index, data).is_none() {
            exchange.request.received_mask |= 1 << index;
            exchange.request_count = 0;
        }
        let exchange = self.exchange.take_if(|it| it.fragments.len() >= count as usize)?;
        let response = Vec::from_iter(exchange.fragments.into_values().flatten());
        let time = Instant(now.0.saturating_sub(1000 * u64::from(age_ms))).max(exchange.start_time);
        Some((exchange.initiator.read_grant(key, sender.1, &response)?, time))
    }
}
