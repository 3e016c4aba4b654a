//! Keeps a parent, and tells it what this node and its descendants need.

use std::{hash::BuildHasher, time::Duration};

use rustc_hash::FxBuildHasher;
use trackmesh_mesh::UpstreamNeighbour;
use trackmesh_types::{Cycle, Instant, NodeId, Scope};
use trackmesh_wire::messages::pictures::{Base, Need, PictureBody, Request, Subscription};

use super::{Relay, status::STATUS_PHASE, tree::Position, uplink::Uplink};
use crate::context::Context;

/// The parent is chosen anew after once to twice this, so that few neighbours move at the same time.
const SELECTION_PERIOD_MS: u64 = 200;
/// A later move might not reach the ancestors before the next picture.
const LAST_MOVE_PHASE: Duration = Duration::from_millis(900);
// What another parent has to save: while the node waits for nothing, for old objects that a new
// parent may lack, and for the present picture.
const IDLE_HYSTERESIS: f32 = 0.5;
const BACKLOG_HYSTERESIS: f32 = 2.0;
const BUSY_HYSTERESIS: f32 = 10.0;
/// The subscription is renewed between these times of each cycle, after the status of the parent.
const REFRESH_PHASE: Duration = STATUS_PHASE.saturating_add(Duration::from_millis(40));
const REFRESH_SPREAD_MS: u16 = 120;
/// A renewal is left out if another request has left within this time.
const MIN_REFRESH_PERIOD: Duration = Duration::from_millis(900);
/// A partition's picture is overdue at this time of its cycle.
const DIRECT_PHASE: Duration = Duration::from_millis(800);
const SELECTION_RETRY_PERIOD: Duration = Duration::from_millis(50);
/// A node that no neighbour answers uses routed messages for this long. They take detours, and
/// pass a link that drops long frames.
const ROUTED_DURATION: Duration = Duration::from_secs(3);
/// On a busier channel the picture is late for lack of airtime, and unicasts would take the rest.
const MIN_DIRECT_SPARE_SHARE: f64 = 0.5;
const MAX_DIRECT_PICTURE_SHARE: f64 = 0.02;
/// A dozen unicasts of more than this share of a cycle have saturated the root of a large partition.
const MAX_UNICAST_SHARE: f64 = 0.05;
/// A gateway that was heard more recently has not failed, whatever a child states.
const GATEWAY_SILENCE: Duration = Duration::from_millis(300);
/// Further gaps in one object wait for the next poll.
const MAX_RANGE_COUNT: usize = 32;

impl Relay {
    fn merge_subscriptions(&self) -> Subscription {
        let mut merged = self.own_subscription.clone().unwrap_or_default();
        self.children.values().for_each(|child| merged.merge_subscription(&child.subscription));
        let Subscription { near_tiles, distant_tiles, pulled_tiles, has_all_tiles, .. } =
            &mut merged;
        for tiles in [distant_tiles, pulled_tiles] {
            tiles.retain(|tile| !*has_all_tiles && !near_tiles.contains(tile));
        }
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
        let needs_link_test = context.is_due(self.refresh_time) && self.schedule_refresh(context);
        if is_poll_due || self.get_update_time(context) <= now {
            self.send_request(context, is_poll_due || needs_link_test);
        }
        let request_time = self.get_poll_time(context).min(self.get_update_time(context));
        request_time.min(self.selection_time).min(self.refresh_time)
    }

    /// Returns whether the status of the parent is missing. Its link is then tested before the next
    /// picture needs it.
    fn schedule_refresh(&mut self, context: &Context) -> bool {
        let (now, cycle) = (context.now.monotonic, context.get_cycle());
        let phase =
            REFRESH_PHASE + Duration::from_millis((context.id.0 % REFRESH_SPREAD_MS).into());
        let is_due = context.is_due(context.get_cycle_start(cycle) + phase);
        self.refresh_time = context.get_cycle_start(cycle + u64::from(is_due)) + phase;
        let Some(uplink) = self.uplink.as_mut().filter(|_| is_due) else { return false };
        let is_silent = !uplink.is_routed
            && !uplink.is_waiting_for_answer()
            && uplink.heard_at < context.get_cycle_start(cycle) + STATUS_PHASE;
        if is_silent || now - uplink.requested_at > MIN_REFRESH_PERIOD {
            uplink.update_time = now;
        }
        is_silent
    }

    fn get_update_time(&self, context: &Context) -> Instant {
        let Some(uplink) = &self.uplink else { return Instant::NEVER };
        self.airtime.postpone_time(context, uplink.update_time)
    }

    fn get_poll_time(&self, context: &Context) -> Instant {
        let Some(uplink) = &self.uplink else { return Instant::NEVER };
        // The repairs of a long transfer are not left for its end, since they add up along the path.
        let is_long = |it: &Subscription| it.has_all_tiles || it.pulls_all_tiles;
        let is_eager = (self.has_children() || uplink.subscription.as_ref().is_some_and(is_long))
            && self
                .demands
                .last_key_value()
                .is_some_and(|(name, _)| name.cycle >= context.get_cycle());
        let mut time = uplink.get_poll_time(context, is_eager);
        if self.directories.is_empty() {
            time = time.max(uplink.get_first_poll_time());
        }
        if self.demands.is_empty() && (uplink.is_routed || !uplink.is_waiting_for_answer()) {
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
        let cycle = context.get_cycle();
        let is_picture_near = context.is_due(context.get_cycle_start(cycle) + LAST_MOVE_PHASE)
            || now < self.airtime.postpone_time(context, now);
        let hysteresis = match self.demands.keys().map(|name| name.cycle).min() {
            _ if is_picture_near => BUSY_HYSTERESIS,
            None if self.get_newest_cycle() >= cycle || self.directories.is_empty() => {
                IDLE_HYSTERESIS
            }
            Some(oldest_cycle) if oldest_cycle + 1 < cycle => BACKLOG_HYSTERESIS,
            _ => BUSY_HYSTERESIS,
        };
        let neighbours = self.list_candidates(context);
        let position = Position {
            id: context.id,
            parent,
            hysteresis,
            children: &children,
            subscription: &subscription,
            directory: self.directories.values().next_back().map(|it| &**it),
        };
        let neighbour = self.tree.select_parent(&neighbours, &position);
        if neighbour.is_some_and(|id| self.tree.is_suspect(id)) && neighbour != parent {
            self.routed_until = now + ROUTED_DURATION;
        }
        let parent = (context.mesh.get_backbone_uplink().map(|id| (id, true)))
            .or(self.select_direct_root(context).map(|id| (id, true)))
            .or(neighbour.map(|id| (id, now < self.routed_until)));
        self.replace_parent(context, parent);
        let jitter_ms = FxBuildHasher.hash_one((context.id, now)) % SELECTION_PERIOD_MS;
        self.selection_time = match self.uplink {
            None => now + SELECTION_RETRY_PERIOD,
            Some(_) => now + Duration::from_millis(SELECTION_PERIOD_MS + jitter_ms),
        };
    }

    /// Returns the neighbours that lead to a working gateway. The mesh takes seconds to notice a
    /// failed one, and meanwhile its children would only choose each other.
    fn list_candidates(&mut self, context: &Context) -> Vec<UpstreamNeighbour> {
        let neighbours = context.mesh.list_upstream_neighbours(None);
        let is_stalled =
            !self.demands.is_empty() && self.uplink.as_ref().is_some_and(Uplink::is_stalled);
        if (is_stalled || self.airtime.is_announcement_overdue(context))
            && let Some(gateway) =
                neighbours.iter().find(|it| it.route_cost == 0.0 && self.tree.is_suspect(it.id))
        {
            self.tree.record_failed_gateway(context.now.monotonic, gateway.id);
        }
        let Some(failed_id) = self.tree.get_failed_gateway() else { return neighbours };
        let others = context.mesh.list_upstream_neighbours(Some(failed_id));
        if others.is_empty() {
            self.tree.forget_failed_gateway();
            return neighbours;
        }
        others
    }

    /// Takes the statement of a child, whose newest directory is of `child_cycle`.
    pub(super) fn handle_failed_gateway(&mut self, now: Instant, id: NodeId, child_cycle: Cycle) {
        let has_newer_picture = self.uplink.is_some() && self.get_newest_cycle() > child_cycle;
        let is_heard = self.tree.losses.is_heard_within(now, id, GATEWAY_SILENCE);
        if !has_newer_picture && !is_heard && self.tree.record_failed_gateway(now, id) {
            self.selection_time = now;
            self.uplink.iter_mut().for_each(|uplink| uplink.schedule_update(now));
        }
    }

    /// Returns the partition root while the tree brings none of its pictures. A partition outlasts a
    /// fading link, over which only routed messages pass, and behind which parents can form a loop.
    fn select_direct_root(&mut self, context: &Context) -> Option<NodeId> {
        let Scope::Partial { root, .. } = self.scope else { return None };
        let (&newest_cycle, _) = self.directories.last_key_value()?;
        let demanded_cycles = self.demands.keys().filter(|it| it.base == Base::Previous);
        let missing_cycle =
            demanded_cycles.map(|name| name.cycle).fold(newest_cycle + 1, Cycle::min);
        // Below an intact path the picture is only queued, and each unicast would delay it further.
        let has_intact_path = self.uplink.as_ref().is_some_and(|uplink| {
            !uplink.is_routed
                && !uplink.is_failing()
                && self.tree.list_ancestors(context.id, uplink.parent).is_some()
        });
        if !has_intact_path
            && context.is_due(context.get_cycle_start(missing_cycle) + DIRECT_PHASE)
            && context.mesh.get_spare_share() > MIN_DIRECT_SPARE_SHARE
            && self.airtime.sum_picture_shares() < MAX_DIRECT_PICTURE_SHARE
            && self.estimate_unicast_share(context) < MAX_UNICAST_SHARE
        {
            self.direct_until = context.now.monotonic + ROUTED_DURATION;
        }
        (!context.is_due(self.direct_until)).then_some(root)
    }

    /// Returns the airtime of one cycle's deltas for this node and its descendants, over all hops.
    fn estimate_unicast_share(&self, context: &Context) -> f64 {
        let Some(directory) = self.directories.values().last() else { return 0.0 };
        let tiles = self.merge_subscriptions().list_tiles();
        let tiles = tiles.unwrap_or_else(|| directory.tiles.keys().copied().collect());
        let hop_count = context.mesh.get_sink().map_or(1, |sink| sink.hop_count);
        directory.estimate_delta_bits(tiles) * f64::from(hop_count)
            / context.mesh.get_radio_rate_bit_s()
    }

    /// `parent` holds the ID, and whether messages are routed.
    fn replace_parent(&mut self, context: &mut Context, parent: Option<(NodeId, bool)>) {
        if self.uplink.as_ref().map(|uplink| (uplink.parent, uplink.is_routed)) == parent {
            return;
        }
        tracing::debug!(?parent, "the picture parent changes");
        let new = parent.map(|(id, is_routed)| Uplink::new(context.now.monotonic, id, is_routed));
        if let Some(old) = std::mem::replace(&mut self.uplink, new)
            && parent.is_none_or(|(id, _)| id != old.parent)
        {
            let farewell = PictureBody::Request(Request::default());
            self.send_body(context, Some(old.parent), old.is_routed, farewell);
        }
        self.demands.values_mut().for_each(|demand| demand.is_expected = false);
        self.status_schedule.schedule_check(context.now.monotonic);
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
                failed_gateway: self.tree.get_failed_gateway(),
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
