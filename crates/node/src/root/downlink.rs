//! Sends the replies of the root merge in one batch a cycle, so that they share frames.
//!
//! A reply is shorter than the header and the acknowledgement of a frame. Replies that leave
//! together travel in one frame as far as their paths agree.

use std::{ops::Range, time::Duration};

use trackmesh_mesh::Destination;
use trackmesh_types::{Instant, NodeId};

use crate::{
    context::Context,
    message::{Message, SyncReply, wrap_returned},
    root::merge::Requester,
};

/// The regular requests arrive in this part of the cycle. Its end leaves the replies time to reach
/// the coordinators, which need the totals at 740 ms.
const BATCH_PHASE: Range<Duration> = Duration::from_millis(400)..Duration::from_millis(600);

#[derive(Default)]
pub struct Downlink {
    replies: Vec<(Requester, SyncReply)>,
    deadline: Instant,
}

impl Downlink {
    pub fn add_reply(&mut self, context: &mut Context, requester: Requester, reply: SyncReply) {
        let cycle_start = context.get_cycle_start(context.get_cycle());
        if reply.is_batchable() && BATCH_PHASE.contains(&(context.now.monotonic - cycle_start)) {
            self.deadline = cycle_start + BATCH_PHASE.end;
            self.replies.push((requester, reply));
        } else {
            send_sync_reply(context, requester, reply);
        }
    }

    pub fn next_deadline(&self) -> Instant {
        if self.replies.is_empty() { Instant::NEVER } else { self.deadline }
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        if context.is_due(self.deadline) {
            for (requester, reply) in self.replies.drain(..) {
                send_sync_reply(context, requester, reply);
            }
        }
    }
}

fn send_sync_reply(context: &mut Context, Requester { radar, entry }: Requester, reply: SyncReply) {
    send_reply(context, entry, radar, &Message::SyncReply(Box::new(reply)));
}

/// Sends `reply` to `origin`, whose message reached the root tier at the node `entry`.
pub fn send_reply(context: &mut Context, entry: NodeId, origin: NodeId, reply: &Message) {
    if entry == context.id {
        context.send_message(Destination::Node(origin), reply);
    } else {
        let payload = wrap_returned(origin, &reply.encode());
        context.send_payload(Destination::Node(entry), reply.get_priority(), payload);
    }
}
