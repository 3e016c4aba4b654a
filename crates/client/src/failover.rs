//! Decides which node to take pictures from, and which pictures to accept. Free of I/O.
//!
//! The client hears every node announce each new picture, and receives pictures from one of them.
//! A paused, silent or cut-off node is thus exposed by the others within [`LAG_TOLERANCE`], in time
//! to fetch the same cycle elsewhere.

use std::time::Duration;

use trackmesh_types::{Cycle, Instant, Scope};
use trackmesh_wire::stream::{Announcement, MAX_LIVE_AGE};

/// How long the current node may lag behind the first node that announces a global picture.
const LAG_TOLERANCE: Duration = Duration::from_millis(50);
/// How long the current node may send nothing although it has a picture for this client.
/// Each failure in a row doubles it, so that reconnecting cannot starve an overloaded network.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_STALL_DOUBLINGS: u32 = 3;
/// A node that has sent no heartbeat for this long is unreachable.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Partial pictures are accepted once no node has had a global one for this long.
const GLOBAL_TIMEOUT: Duration = Duration::from_secs(2);
/// Without any picture for this long, the client tries the next node.
const PICTURE_TIMEOUT: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Between two probes of an idle node. A radar pulls pictures for 3 s after each.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The client returns to a preferred node after it announced this many pictures on time in a row.
const RETURN_CYCLE_COUNT: u32 = 5;
/// A partial picture further ahead than this comes from a wrong clock. Accepting it would block
/// the global pictures, because cycles must increase.
const MAX_PARTIAL_LEAD_CYCLES: u64 = 4;

/// The stream that the client should have open. Whenever it changes, the client reconnects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub endpoint_index: usize,
    pub accepts_partial: bool,
    pub opened_at: Instant,
}

#[derive(Clone, Copy, Debug)]
struct KnownPicture {
    cycle: Cycle,
    scope: Scope,
    /// When the node got it.
    time: Instant,
}

#[derive(Clone, Debug, Default)]
struct Endpoint {
    has_answered: bool,
    heard_at: Option<Instant>,
    retry_at: Instant,
    probe_at: Instant,
    newest: Option<KnownPicture>,
    on_time_count: u32,
}

/// Call [`Self::update_route`] after each other call, and at [`Self::next_deadline`].
#[derive(Debug)]
pub struct Failover {
    /// In order of preference.
    endpoints: Vec<Endpoint>,
    started_at: Instant,
    route: Option<Route>,
    /// The newest global picture that any node has had, with the time that the first one got it.
    newest_global: Option<KnownPicture>,
    last_cycle: Option<Cycle>,
    last_scope: Option<Scope>,
    accepted_at: Instant,
    progress_at: Instant,
    /// The routes that were abandoned since the last accepted picture.
    failure_count: u32,
    /// Likewise, the routes that were abandoned because another node had a newer picture.
    late_route_count: usize,
}

impl Failover {
    pub fn new(now: Instant, endpoint_count: usize) -> Self {
        Self {
            endpoints: vec![Endpoint::default(); endpoint_count],
            started_at: now,
            route: None,
            newest_global: None,
            last_cycle: None,
            last_scope: None,
            accepted_at: now,
            progress_at: now,
            failure_count: 0,
            late_route_count: 0,
        }
    }

    /// Returns the cycle of the last accepted picture.
    pub fn get_last_cycle(&self) -> Option<Cycle> {
        self.last_cycle
    }

    /// A node sends a heartbeat for each new picture, and at least every 600 ms.
    pub fn handle_heartbeat(&mut self, now: Instant, index: usize, newest: Option<Announcement>) {
        let endpoint = &mut self.endpoints[index];
        endpoint.has_answered = true;
        endpoint.heard_at = Some(now);
        let Some(Announcement { cycle, scope, age_ms }) = newest else { return };
        if endpoint.newest.is_some_and(|known| (known.cycle, known.scope) == (cycle, scope)) {
            return;
        }
        let time = Instant(now.0.saturating_sub(u64::from(age_ms) * 1000));
        let picture = KnownPicture { cycle, scope, time };
        let first = record_global(&mut self.newest_global, picture);
        let is_on_time = scope == Scope::Global
            && endpoint.newest.is_some_and(|known| known.cycle + 1 == cycle)
            && first.is_some_and(|first| first.cycle == cycle && now - first.time < LAG_TOLERANCE);
        endpoint.on_time_count = if is_on_time { endpoint.on_time_count + 1 } else { 0 };
        endpoint.newest = Some(picture);
    }

    /// A connection to the node failed or ended.
    pub fn handle_disconnect(&mut self, now: Instant, index: usize) {
        let endpoint = &mut self.endpoints[index];
        endpoint.has_answered = true;
        endpoint.retry_at = now + RETRY_DELAY;
        endpoint.on_time_count = 0;
        self.route = self.route.filter(|route| route.endpoint_index != index);
    }

    /// Bytes arrived on the current route.
    pub fn handle_progress(&mut self, now: Instant) {
        self.progress_at = now;
        if let Some(route) = self.route {
            self.endpoints[route.endpoint_index].heard_at = Some(now);
        }
    }

    /// Returns whether a picture that arrived on the current route goes to the application.
    pub fn accept_picture(&mut self, now: Instant, cycle: Cycle, scope: Scope) -> bool {
        record_global(&mut self.newest_global, KnownPicture { cycle, scope, time: now });
        let is_accepted = self.is_acceptable(now, cycle, scope);
        if is_accepted {
            (self.last_cycle, self.last_scope) = (Some(cycle), Some(scope));
            self.accepted_at = now;
            (self.failure_count, self.late_route_count) = (0, 0);
        }
        is_accepted
    }

    /// Returns the route to use now, or `None` while no connection can be opened.
    pub fn update_route(&mut self, now: Instant) -> Option<Route> {
        if let Some(route) = self.route.filter(|&route| self.has_failed(now, route)) {
            self.handle_disconnect(now, route.endpoint_index);
            self.failure_count += 1;
            // The other nodes get their turn first.
            self.endpoints[route.endpoint_index].retry_at = now + STALL_TIMEOUT;
        }
        let accepts_partial = self.accepts_partial(now);
        let selected = self.select_endpoint(now);
        if self.route.is_some_and(|route| {
            selected != Some(route.endpoint_index) && self.is_late(now, route.endpoint_index)
        }) {
            self.late_route_count += 1;
        }
        self.route = selected.map(|endpoint_index| {
            // After a picture that is too far ahead, the node would send no earlier one on that stream.
            let newest = self.endpoints[endpoint_index].newest;
            let accepts_partial = accepts_partial
                && newest.is_none_or(|own| self.is_plausible(now, own.cycle, own.scope));
            // A stream of any scope is narrowed only after the global picture that it is delivering.
            let is_delivering = self.find_awaited_picture(now, endpoint_index).is_some();
            let is_usable = |old: &Route| {
                old.endpoint_index == endpoint_index
                    && (old.accepts_partial == accepts_partial
                        || (old.accepts_partial && is_delivering))
            };
            let route = Route { endpoint_index, accepts_partial, opened_at: now };
            self.route.filter(is_usable).unwrap_or(route)
        });
        self.route
    }

    /// Returns the next node to ask for a picture without tracks. A radar announces pictures only
    /// while it is asked, so its heartbeats alone do not tell whether it has a global one.
    pub fn take_probe(&mut self, now: Instant) -> Option<usize> {
        let current = self.route.filter(|_| self.accepts_partial(now))?.endpoint_index;
        let index = (0..self.endpoints.len()).find(|&index| {
            index != current
                && now >= self.endpoints[index].probe_at
                && self.is_reachable(now, index)
                && self.is_idle(now, index)
        })?;
        self.endpoints[index].probe_at = now + PROBE_INTERVAL;
        Some(index)
    }

    pub fn next_deadline(&self, now: Instant) -> Instant {
        let deadlines = self.newest_global.into_iter().flat_map(|global| {
            let is_awaited = Some(global.cycle) > self.last_cycle;
            [is_awaited.then_some(global.time + LAG_TOLERANCE), Some(global.time + GLOBAL_TIMEOUT)]
        });
        deadlines.flatten().filter(|&time| time > now).fold(now + POLL_INTERVAL, Instant::min)
    }

    fn accepts_partial(&self, now: Instant) -> bool {
        let is_informed = now - self.started_at >= GLOBAL_TIMEOUT
            || self.endpoints.iter().all(|endpoint| endpoint.has_answered);
        let is_outdated = |global: KnownPicture| {
            now - global.time >= GLOBAL_TIMEOUT
                || self.are_all_partial(now, global.cycle + GLOBAL_TIMEOUT.as_secs())
        };
        is_informed && self.newest_global.is_none_or(is_outdated)
    }

    /// Returns whether every reachable node has had a partial picture of `min_cycle` or later for
    /// `POLL_INTERVAL`. A global picture that arrived late must not postpone the partial ones.
    fn are_all_partial(&self, now: Instant, min_cycle: Cycle) -> bool {
        let is_partial = |own: KnownPicture| {
            own.scope != Scope::Global && own.cycle >= min_cycle && now - own.time >= POLL_INTERVAL
        };
        let mut reachable =
            (0..self.endpoints.len()).filter(|&index| self.is_reachable(now, index));
        reachable.clone().next().is_some()
            && reachable.all(|index| self.endpoints[index].newest.is_some_and(is_partial))
    }

    fn is_acceptable(&self, now: Instant, cycle: Cycle, scope: Scope) -> bool {
        Some(cycle) > self.last_cycle
            && (scope == Scope::Global
                || (self.is_plausible(now, cycle, scope) && self.accepts_partial(now)))
    }

    fn is_plausible(&self, now: Instant, cycle: Cycle, scope: Scope) -> bool {
        let can_follow = |known_cycle: Cycle, time: Instant| {
            cycle <= known_cycle + (now - time).as_secs() + MAX_PARTIAL_LEAD_CYCLES
        };
        // One scope has one clock. If that leaps ahead, the clock of this client has stood still.
        self.last_scope == Some(scope)
            || self.last_cycle.is_some_and(|last_cycle| can_follow(last_cycle, self.accepted_at))
            || self.newest_global.is_none_or(|global| can_follow(global.cycle, global.time))
    }

    fn is_reachable(&self, now: Instant, index: usize) -> bool {
        let endpoint = &self.endpoints[index];
        now >= endpoint.retry_at
            && endpoint.heard_at.is_some_and(|heard_at| now - heard_at < SILENCE_TIMEOUT)
    }

    fn is_idle(&self, now: Instant, index: usize) -> bool {
        self.endpoints[index].newest.is_none_or(|own| now - own.time >= MAX_LIVE_AGE)
    }

    fn has_newest_global(&self, index: usize) -> bool {
        let pictures = self.endpoints[index].newest.zip(self.newest_global);
        pictures
            .is_some_and(|(own, global)| own.scope == Scope::Global && own.cycle == global.cycle)
    }

    fn is_late(&self, now: Instant, index: usize) -> bool {
        self.newest_global.is_some_and(|global| now - global.time >= LAG_TOLERANCE)
            && !self.has_newest_global(index)
    }

    /// Returns the picture of the node, if it is live and the client would accept it.
    fn find_awaited_picture(&self, now: Instant, index: usize) -> Option<KnownPicture> {
        self.endpoints[index].newest.filter(|picture| {
            now - picture.time < MAX_LIVE_AGE
                && self.is_acceptable(now, picture.cycle, picture.scope)
        })
    }

    fn has_failed(&self, now: Instant, route: Route) -> bool {
        let active_at = self.progress_at.max(route.opened_at);
        let stall_timeout = STALL_TIMEOUT * (1 << self.failure_count.min(MAX_STALL_DOUBLINGS));
        let is_stalled = (self.find_awaited_picture(now, route.endpoint_index))
            .is_some_and(|picture| now - picture.time.max(active_at) >= stall_timeout);
        // A large picture on a slow link may take longer than any timeout.
        let is_receiving = now - self.progress_at < POLL_INTERVAL;
        let is_fruitless =
            now - self.accepted_at.max(route.opened_at) >= PICTURE_TIMEOUT && !is_receiving;
        let has_alternative = (0..self.endpoints.len())
            .any(|index| index != route.endpoint_index && self.is_reachable(now, index));
        has_alternative && (is_stalled || is_fruitless)
    }

    fn select_endpoint(&self, now: Instant) -> Option<usize> {
        let reachable = || (0..self.endpoints.len()).filter(|&index| self.is_reachable(now, index));
        let is_live = self.newest_global.is_some_and(|global| now - global.time < MAX_LIVE_AGE);
        let freshest = reachable().find(|&index| is_live && self.has_newest_global(index));
        let current = (self.route.map(|route| route.endpoint_index))
            .filter(|&index| self.is_reachable(now, index));
        let Some(current) = current else {
            let least_recently_failed = reachable().min_by_key(|&i| self.endpoints[i].retry_at);
            return freshest.or(least_recently_failed).or(self.route.map(|r| r.endpoint_index));
        };
        let replacement = match self.newest_global {
            _ if self.accepts_partial(now) => {
                let is_idle = self.is_idle(now, current);
                reachable()
                    .find(|&index| is_idle && self.find_awaited_picture(now, index).is_some())
            }
            Some(global) if Some(global.cycle) > self.last_cycle => {
                // If each node has been late in turn, the transfer itself delays the heartbeats.
                let has_untried_node = self.late_route_count < self.endpoints.len();
                freshest.filter(|_| has_untried_node && self.is_late(now, current))
            }
            // A cut-off node can serve each partial picture just before the global one exists.
            _ if self.endpoints[current].newest.is_some_and(|own| own.scope != Scope::Global) => {
                freshest
            }
            _ => freshest.filter(|&index| {
                index < current && self.endpoints[index].on_time_count >= RETURN_CYCLE_COUNT
            }),
        };
        replacement.or(Some(current))
    }
}

/// Updates `newest` if `picture` is global and newer, and returns the result.
fn record_global(newest: &mut Option<KnownPicture>, picture: KnownPicture) -> Option<KnownPicture> {
    if picture.scope == Scope::Global && newest.is_none_or(|known| picture.cycle > known.cycle) {
        *newest = Some(picture);
    }
    *newest
}
