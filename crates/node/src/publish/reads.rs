//! Confirms that a global picture is no older than any that a client had when a read began.
//!
//! A replica confirms its newest picture with the leader. A radar asks a replica for the cycle of
//! such a picture, and waits until it has that one or a later one.

use std::{collections::BTreeMap, time::Duration};

use trackmesh_mesh::{Destination, Priority};
use trackmesh_types::{Area, Cycle, Instant, NodeId, Scope};
use trackmesh_wire::messages::pictures::{PictureBody, PictureMessage, compute_scope_id};

use crate::{Output, context::Context};

const READ_LIFETIME: Duration = Duration::from_secs(10);
const REMOTE_READ_LIFETIME: Duration = Duration::from_secs(3);
const LEADER_RETRY_PERIOD: Duration = Duration::from_millis(250);
const SINK_RETRY_PERIOD: Duration = Duration::from_millis(500);

struct Read {
    area: Area,
    token: u64,
    /// The network time at its start, which unlike a token is unique across restarts.
    sequence: u64,
    first_cycle: Cycle,
    /// From the sink: a global picture of this cycle or later is an answer.
    min_cycle: Option<Cycle>,
    expiry: Instant,
}

struct RemoteRead {
    sequence: u64,
    token: u64,
    expiry: Instant,
}

#[derive(Default)]
pub struct Reads {
    /// By request ID.
    reads: BTreeMap<u64, Read>,
    remote_reads: BTreeMap<NodeId, RemoteRead>,
    /// Tokens number the reads. Confirming one confirms all that began before it.
    issued_token: u64,
    requested_token: u64,
    confirmed_token: u64,
    retry_time: Instant,
}

impl Reads {
    pub fn next_deadline(&self) -> Instant {
        if self.is_waiting() { self.retry_time } else { Instant::NEVER }
    }

    /// A repeated `request_id` continues its read.
    pub fn begin_read(&mut self, context: &Context, request_id: u64, area: Area) {
        let time = context.mesh.get_network_time(context.now);
        let expiry = context.now.monotonic + READ_LIFETIME;
        let read = self.reads.entry(request_id).or_insert_with(|| {
            self.issued_token += 1;
            let (token, sequence, first_cycle) =
                (self.issued_token, time.0 as u64, time.to_cycle());
            Read { area, token, sequence, first_cycle, min_cycle: None, expiry }
        });
        read.expiry = expiry;
    }

    pub fn handle_request(&mut self, now: Instant, origin: NodeId, sequence: u64) {
        if self.remote_reads.get(&origin).is_none_or(|known| known.sequence != sequence) {
            self.issued_token += 1;
            let (token, expiry) = (self.issued_token, now + REMOTE_READ_LIFETIME);
            self.remote_reads.insert(origin, RemoteRead { sequence, token, expiry });
        }
    }

    pub fn handle_confirmation(&mut self, sequence: u64, cycle: Cycle) {
        let confirmed = self.reads.values().filter(|read| read.sequence == sequence);
        let token = confirmed.map(|read| read.token).min();
        for read in self.reads.values_mut().filter(|read| Some(read.token) <= token) {
            read.min_cycle.get_or_insert(cycle);
        }
    }

    pub fn confirm_token(&mut self, token: u64) {
        self.confirmed_token = self.confirmed_token.max(token);
    }

    /// Returns a token if the replica should confirm its newest picture with the leader.
    pub fn take_confirmation_request(&mut self, context: &Context) -> Option<u64> {
        let sink = context.mesh.get_sink()?;
        let is_replica_source = sink.is_local && sink.scope == Scope::Global;
        (is_replica_source && self.take_due_request(context, LEADER_RETRY_PERIOD))
            .then_some(self.issued_token)
    }

    pub fn answer_all_reads(&mut self, context: &mut Context) {
        let request_ids = std::mem::take(&mut self.reads).into_keys();
        context.outputs.extend(request_ids.map(|request_id| Output::ReadReady { request_id }));
    }

    /// `find_cycle` returns the newest cycle that is published for an area in the scope of `sink`.
    pub fn advance(
        &mut self,
        context: &mut Context,
        sink_scope: Option<Scope>,
        is_local: bool,
        find_cycle: impl Fn(Area) -> Option<Cycle>,
    ) {
        let now = context.now.monotonic;
        self.reads.retain(|_, read| now < read.expiry);
        self.remote_reads.retain(|_, read| now < read.expiry);
        if sink_scope == Some(Scope::Global) && !is_local {
            self.ask_sink(context);
        }
        if context.is_due(self.retry_time) {
            (self.requested_token, self.retry_time) = (0, now + LEADER_RETRY_PERIOD);
        }
        let Some(scope) = sink_scope else { return };
        self.reads.retain(|&request_id, read| {
            let is_ready = find_cycle(read.area).is_some_and(|cycle| match scope {
                Scope::Global if is_local && read.token <= self.confirmed_token => true,
                Scope::Global => read.min_cycle.is_some_and(|min_cycle| cycle >= min_cycle),
                // A partial picture states nothing about other clients, so it only has to be live.
                Scope::Partial { .. } => is_local || cycle + 1 >= read.first_cycle,
            });
            context.outputs.extend(is_ready.then_some(Output::ReadReady { request_id }));
            !is_ready
        });
        if is_local
            && scope == Scope::Global
            && let Some(cycle) = find_cycle(None)
        {
            let is_confirmed = |_: &_, read: &mut RemoteRead| read.token <= self.confirmed_token;
            for (origin, RemoteRead { sequence, .. }) in
                self.remote_reads.extract_if(.., is_confirmed)
            {
                send_body(
                    context,
                    Destination::Node(origin),
                    cycle,
                    PictureBody::Confirmation { sequence },
                );
            }
        }
    }

    fn ask_sink(&mut self, context: &mut Context) {
        let unconfirmed = self.reads.values().filter(|read| read.min_cycle.is_none());
        if let Some(&Read { sequence, .. }) = unconfirmed.max_by_key(|read| read.token)
            && self.take_due_request(context, SINK_RETRY_PERIOD)
        {
            let body = PictureBody::ConfirmationRequest { sequence };
            send_body(context, Destination::Sink, Cycle(0), body);
        }
    }

    fn take_due_request(&mut self, context: &Context, retry_period: Duration) -> bool {
        let is_due = self.issued_token > self.requested_token || context.is_due(self.retry_time);
        if is_due && self.is_waiting() {
            self.requested_token = self.issued_token;
            self.retry_time = context.now.monotonic + retry_period;
            return true;
        }
        false
    }

    fn is_waiting(&self) -> bool {
        let is_unconfirmed = |token| token > self.confirmed_token;
        self.reads.values().any(|read| read.min_cycle.is_none() && is_unconfirmed(read.token))
            || self.remote_reads.values().any(|read| is_unconfirmed(read.token))
    }
}

fn send_body(context: &mut Context, destination: Destination, cycle: Cycle, body: PictureBody) {
    let message = PictureMessage {
        scope_id: compute_scope_id(Scope::Global),
        cycle,
        broadcast_number: None,
        body,
    };
    context.send_payload(destination, Priority::Background, message.encode());
}
