//! Keeps a parent, and tells it what this node and its descendants need.

use std::{hash::BuildHasher, time::Duration};

use rustc_hash::FxBuildHasher;
use trackmesh_types::{Instant, NodeId, Scope};
use trackmesh_wire::messages::pictures::{Need, PictureBody, Request, Subscription};

use super::{
    Relay,
    tree::Position,
    uplink::{REFRESH_PERIOD, Uplink},
};
use crate::context::Context;

/// The parent is chosen anew between these times of each cycle, when the picture has mostly passed.
const SELECTION_PHASE: Duration = Duration::from_millis(800);
const SELECTION_SPREAD_MS: u16 = 120;
const SELECTION_RETRY_PERIOD: Duration = Duration::from_millis(50);
/// A node that no neighbour answers uses routed messages for this long. They take detours, and
/// pass a link that drops long frames.
const ROUTED_DURATION: Duration = Duration::from_secs(3);
/// On a busier channel the picture is late for lack of airtime, and unicasts would take the rest.
const MIN_DIRECT_SPARE_SHARE: f64 = 0.5;
/// Further gaps in one object wait for the next poll.
const MAX_RANGE_COUNT: usize = 32;

impl Relay {
    fn merge_subscriptions(&self) -> Subscription {
        let mut merged = self.own_subscription.clone().unwrap_or_default();
        self.children.values().for_each(|child| merged.merge_subscription(&child.subscription));
        let Subscription { near_tiles, distant_tiles, has_all_tiles, .. } = &mut merged;
        distant_tiles.retain(|tile| !*has_all_tiles && !near_tiles.contains(tile));
        merged
    }

    /// Tells the parent of further parts at once. Fewer ones can wait for the next refresh.
    pub(super) fn handle_subscription_change(&mut self, now: Instant) {
        let mut merged = self.merge_subscriptions();
        let Some(uplink) = &mut self.uplink else { return };
        if let Some(sent) = &uplink.subscription {
            merged.merge_subscription(sent);
        }
        if uplink.subscription != Some(merged) {
            uplink.schedule_update(now);
        }
    }

    /// Returns when the next request is due.
    pub(super) fn send_requests(&mut self, context: &mut Context, needs_parent: bool) -> Instant {
        let now = context.now.monotonic;
        if !needs_parent {
            self.replace_parent(context, None);
            self.selection_time = now;
            return Instant::NEVER;
        }
        // Without a sink, each request would only take airtime from the election.
        if context.mesh.is_sink_in_doubt() {
            self.uplink.iter_mut().for_each(|uplink| uplink.restart_timer(now));
            return now + SELECTION_RETRY_PERIOD;
        }
        if context.is_due(self.selection_time) {
            self.select_parent(context);
        }
        if self.get_poll_time(context) <= now
            && let Some(failed) = self.uplink.take_if(|uplink| uplink.has_failed())
        {
            tracing::debug!(parent = %failed.parent, "the picture parent does not answer");
            self.tree.add_suspect(now, failed.parent);
            self.select_parent(context);
        }
        let is_poll_due = self.get_poll_time(context) <= now;
        if is_poll_due || self.get_update_time(context) <= now {
            self.send_request(context, is_poll_due);
        }
        self.selection_time.min(self.get_poll_time(context)).min(self.get_update_time(context))
    }

    fn get_update_time(&self, context: &Context) -> Instant {
        let Some(uplink) = &self.uplink else { return Instant::NEVER };
        self.airtime.postpone_time(context, uplink.update_time)
    }

    fn get_poll_time(&self, context: &Context) -> Instant {
        let Some(uplink) = &self.uplink else { return Instant::NEVER };
        let mut time = uplink.get_poll_time(context);
        if self.directories.is_empty() {
            time = time.max(uplink.get_first_poll_time());
        }
        if self.demands.is_empty() {
            let next_cycle = (self.get_newest_cycle() + 1).min(context.get_cycle() + 1);
            time = time.max(self.airtime.get_overdue_time(context, next_cycle));
        }
        self.airtime.postpone_time(context, time)
    }

    fn select_parent(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        let subscription = self.merge_subscriptions();
        let children: Vec<NodeId> = self.children.keys().copied().collect();
        let parent = self.uplink.as_ref().map(|uplink| uplink.parent);
        // A new parent would have to fetch a backlog again. And two nodes that moved in the same
        // cycle could just exchange their parents.
        let has_backlog = self.demands.keys().any(|name| name.cycle < context.get_cycle());
        let is_settled =
            has_backlog || FxBuildHasher.hash_one((context.id, context.get_cycle())) & 1 == 0;
        let position =
            Position { parent, is_settled, children: &children, subscription: &subscription };
        let neighbours = context.mesh.list_upstream_neighbours();
        let neighbour = self.tree.select_parent(now, &neighbours, &position);
        if neighbour.is_some_and(|id| self.tree.is_suspect(id)) && neighbour != parent {
            self.routed_until = now + ROUTED_DURATION;
        }
        let parent = (context.mesh.get_backbone_uplink().map(|id| (id, true)))
            .or(self.select_direct_root(context).map(|id| (id, true)))
            .or(neighbour.map(|id| (id, now < self.routed_until)));
        self.replace_parent(context, parent);
        let spread = Duration::from_millis((context.id.0 % SELECTION_SPREAD_MS).into());
        let time = context.get_cycle_start(context.get_cycle()) + SELECTION_PHASE + spread;
        self.selection_time = match &mut self.uplink {
            None => now + SELECTION_RETRY_PERIOD,
            Some(_) if now < time => time,
            Some(uplink) => {
                if now - uplink.requested_at > REFRESH_PERIOD * 9 / 10 {
                    uplink.update_time = now;
                }
                time + REFRESH_PERIOD
            }
        };
    }

    /// Returns the partition root while the tree brings none of its pictures. A partition outlasts a
    /// fading link, over which only routed messages pass, and behind which parents can form a loop.
    fn select_direct_root(&mut self, context: &Context) -> Option<NodeId> {
        let Scope::Partial { root, .. } = self.scope else { return None };
        let (&newest_cycle, _) = self.directories.last_key_value()?;
        if context.is_due(context.get_cycle_start(newest_cycle + 1) + SELECTION_PHASE)
            && context.mesh.get_spare_share() > MIN_DIRECT_SPARE_SHARE
        {
            self.direct_until = context.now.monotonic + ROUTED_DURATION;
        }
        (!context.is_due(self.direct_until)).then_some(root)
    }

    /// `parent` holds the ID, and whether messages are routed.
    fn replace_parent(&mut self, context: &mut Context, parent: Option<(NodeId, bool)>) {
        if self.uplink.as_ref().map(|uplink| (uplink.parent, uplink.is_routed)) == parent {
            return;
        }
        let new = parent.map(|(id, is_routed)| Uplink::new(context.now.monotonic, id, is_routed));
        if let Some(old) = std::mem::replace(&mut self.uplink, new)
            && parent.is_none_or(|(id, _)| id != old.parent)
        {
            let farewell = PictureBody::Request(Request::default());
            self.send_body(context, Some(old.parent), old.is_routed, farewell);
        }
        self.demands.values_mut().for_each(|demand| demand.is_expected = false);
    }

    /// A poll repeats all needs, and any other request holds only the new ones. What does not fit
    /// in one frame waits for a later poll.
    fn send_request(&mut self, context: &mut Context, is_poll: bool) {
        let (now, capacity) = (context.now.monotonic, context.mesh.get_max_payload_bytes());
        if is_poll
            && !self.demands.is_empty()
            && self.uplink.as_ref().is_some_and(|it| !it.is_first_poll())
        {
            self.frame_limit.record_repetition(now);
        }
        let limit = self.frame_limit.find_limit(now, capacity);
        let (capacity, max_datagram_bytes) = (limit.unwrap_or(capacity), limit.map(|it| it as u32));
        let mut subscription = self.merge_subscriptions();
        if subscription.count_encoded_bytes() > capacity / 2 {
            subscription =
                Subscription { has_all_tiles: true, has_summary: true, ..Default::default() };
        }
        let mut needs = Vec::new();
        for (&name, demand) in &mut self.demands {
            if !std::mem::replace(&mut demand.is_expected, true) || is_poll {
                let mut ranges = self.cache.list_missing_ranges(name, &demand.need.ranges);
                ranges.truncate(MAX_RANGE_COUNT);
                let need = Need { urgency: demand.need.urgency, ranges };
                needs.extend((!need.ranges.is_empty()).then_some((name, need)));
            }
        }
        needs.sort_by_key(|(_, need)| need.urgency);
        let Some(uplink) = &mut self.uplink else { return };
        let (parent, is_routed) = (uplink.parent, uplink.is_routed);
        (uplink.requested_at, uplink.update_time) = (now, Instant::NEVER);
        uplink.subscription = Some(subscription.clone());
        // The answer to a mere refresh would be for nothing.
        let is_first = self.directories.is_empty() && uplink.is_first_poll();
        let needs_answer =
            is_poll || is_first || (!needs.is_empty() && !uplink.is_waiting_for_answer());
        if needs_answer {
            uplink.record_poll(now);
        }
        loop {
            let subscription = Some(subscription.clone());
            let request = Request {
                subscription,
                needs: needs.iter().cloned().collect(),
                needs_answer,
                is_routed,
                max_datagram_bytes,
            };
            let message = self.create_message(PictureBody::Request(request));
            if needs.is_empty() || message.encode().len() <= capacity {
                self.send_body(context, Some(parent), is_routed, message.body);
                return;
            }
            needs.truncate(needs.len() * 2 / 3);
        }
    }
}
