//! Serves the children of a relay.

use std::{collections::BTreeMap, time::Duration};

use trackmesh_types::{Cycle, Instant, NodeId};
use trackmesh_wire::messages::pictures::{
    MAX_HEADER_BYTES, Need, ObjectName, Part, PictureBody, Request, Urgency,
};

use super::{
    Child, Relay,
    airtime::compute_airtime,
    create_whole_need,
    frame_limit::MIN_LIMIT_BYTES,
    outbox::{MAX_NEED_COUNT, Outbox},
};
use crate::context::Context;

/// Outlasts two lost refreshes.
const CHILD_LIFETIME: Duration = Duration::from_millis(3500);
/// Chunks are chosen late, so that an urgent one need not wait behind others.
const MAX_QUEUED_DATAGRAM_COUNT: usize = 2;

impl Relay {
    /// `child_cycle` is that of the newest directory that `sender` has.
    pub fn handle_request(
        &mut self,
        now: Instant,
        sender: NodeId,
        child_cycle: Cycle,
        request: Request,
    ) {
        let Some(subscription) = request.subscription else {
            self.children.remove(&sender);
            self.status_schedule.schedule_check(now);
            return;
        };
        if let Some(id) = request.failed_gateway {
            self.handle_failed_gateway(now, id, child_cycle);
        }
        let receiver = request.is_routed.then_some(sender);
        let max_datagram_bytes = request.max_datagram_bytes.map_or(usize::MAX, |it| it as usize);
        let is_changed = self.children.get(&sender).is_none_or(|c| c.subscription != subscription);
        self.children.insert(
            sender,
            Child {
                subscription,
                receiver,
                max_datagram_bytes,
                cycle: child_cycle,
                expiry: now + CHILD_LIFETIME,
            },
        );
        if is_changed {
            self.handle_subscription_change(now);
            self.status_schedule.schedule_check(now);
        }
        self.status_schedule.owes_answer |= request.needs_answer && !request.is_routed;
        let newest_cycle = self.get_newest_cycle();
        let directory = ObjectName::from_step(newest_cycle, Part::Directory);
        if child_cycle < newest_cycle && self.cache.get_bytes(directory).is_some() {
            let outbox = self.outboxes.entry(receiver).or_default();
            outbox.add_need(now, directory, &create_whole_need(Urgency::Near));
        }
        for (name, need) in &request.needs {
            self.add_child_need(now, receiver, *name, need);
        }
    }

    fn add_child_need(
        &mut self,
        now: Instant,
        receiver: Option<NodeId>,
        name: ObjectName,
        need: &Need,
    ) {
        self.outboxes.entry(receiver).or_default().add_need(now, name, need);
        self.add_demand(now, name, need);
    }

    /// Queues the delta `name` for its subscribers, once.
    pub(super) fn offer_step(&mut self, now: Instant, name: ObjectName) {
        if !self.has_children()
            || self.offered.len() >= MAX_NEED_COUNT
            || !self.offered.insert(name)
        {
            return;
        }
        let mut subscribers = BTreeMap::new();
        for child in self.children.values().filter(|child| child.cycle < name.cycle) {
            if let Some(urgency) = child.subscription.find_urgency(name.part) {
                let known = subscribers.entry(child.receiver).or_insert(urgency);
                *known = urgency.min(*known);
            }
        }
        for (receiver, urgency) in subscribers {
            self.add_child_need(now, receiver, name, &create_whole_need(urgency));
        }
    }

    pub(super) fn remove_expired_children(&mut self, now: Instant) {
        self.children.retain(|_, child| now < child.expiry);
        self.outboxes.retain(|&receiver, outbox| {
            outbox.remove_expired_needs(now);
            self.children.values().any(|child| child.receiver == receiver)
        });
    }

    /// Returns when there may be more to send.
    pub(super) fn send_chunks(&mut self, context: &mut Context) -> Instant {
        let now = context.now.monotonic;
        while self.outboxes.values().any(Outbox::has_queued_objects) {
            let start_time = self.airtime.postpone_time(context, self.send_time);
            if now < start_time {
                return start_time;
            }
            if !self.airtime.has_budget(context) {
                return context.get_cycle_start(context.get_cycle() + 1);
            }
            if context.mesh.count_queued_datagrams() >= MAX_QUEUED_DATAGRAM_COUNT {
                return now + compute_airtime(context, context.mesh.get_max_datagram_bytes());
            }
            for receiver in Vec::from_iter(self.outboxes.keys().copied()) {
                self.send_frame(context, receiver);
            }
        }
        Instant::NEVER
    }

    /// Returns the longest message that reaches the children of the outbox `receiver`.
    pub(super) fn find_frame_capacity(&self, context: &Context, receiver: Option<NodeId>) -> usize {
        let children = self.children.values().filter(|child| child.receiver == receiver);
        let limits = children.map(|child| child.max_datagram_bytes.max(MIN_LIMIT_BYTES));
        limits.fold(usize::MAX, usize::min).min(match receiver {
            None => context.mesh.get_max_datagram_bytes(),
            Some(_) => context.mesh.get_max_payload_bytes(),
        })
    }

    fn send_frame(&mut self, context: &mut Context, receiver: Option<NodeId>) {
        let (now, cycle) = (context.now.monotonic, self.get_newest_cycle());
        let room = self.find_frame_capacity(context, receiver).saturating_sub(MAX_HEADER_BYTES);
        let Some(outbox) = self.outboxes.get_mut(&receiver) else { return };
        let round_trip = context.mesh.get_answer_timeout();
        let chunks = outbox.take_chunks(&self.cache, (cycle, room), (now, round_trip));
        if chunks.is_empty() {
            return;
        }
        let byte_count = self.send_body(context, receiver, true, PictureBody::Chunks(chunks));
        let airtime = self.airtime.record_bytes(context, byte_count);
        match receiver {
            None => self.status_schedule.owes_answer = false,
            // The queue of the mesh has no limit that would pace these.
            Some(_) => self.send_time = self.send_time.max(now) + airtime * 3 / 2,
        }
    }
}
