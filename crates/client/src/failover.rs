//! Decides which node to take pictures from, and which pictures to accept. Free of I/O.
//!
//! The client hears every node announce each new picture, and receives pictures from one of them.
//! A paused, silent or cut-off node is thus exposed by the others within [`LAG_TOLERANCE`], in time
//! to fetch the same cycle elsewhere.

use std::time::Duration;

use trackmesh_types::{Cursor, Cycle, Instant, PictureId, Scope};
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
/// It returns this long after a picture, when the node has sent that to its other clients.
const RETURN_DELAY: Duration = Duration::from_millis(200);

/// The stream that the client should have open. Whenever it changes, the client reconnects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub endpoint_index: usize,
    pub accepts_partial: bool,
    pub opened_at: Instant,
}

#[derive(Clone, Copy, Debug)]
struct KnownPicture {
    id: PictureId,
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
    cursor: Option<Cursor>,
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
            cursor: None,
            accepted_at: now,
            progress_at: now,
            failure_count: 0,
            late_route_count: 0,
        }
    }

    /// Returns the cursor of the last accepted picture.
    pub fn get_cursor(&self) -> Option<Cursor> {
        self.cursor
    }

    /// A node sends a heartbeat for each new picture, and at least every 600 ms.
    pub fn handle_heartbeat(&mut self, now: Instant, index: usize, newest: Option<Announcement>) {
        let endpoint = &mut self.endpoints[index];
        endpoint.has_answered = true;
        endpoint.heard_at = Some(now);
        let Some(Announcement { id, age_ms }) = newest else { return };
        if endpoint.newest.is_some_and(|known| known.id == id) {
            return;
        }
        let time = Instant(now.0.saturating_sub(u64::from(age_ms) * 1000));
        let picture = KnownPicture { id, time };
        let first = record_global(&mut self.newest_global, picture);
        let is_on_time = id.scope == Scope::Global
            && endpoint.newest.is_some_and(|known| known.id.cycle + 1 == id.cycle)
            && first.is_some_and(|first| first.id == id && now - first.time < LAG_TOLERANCE);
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

    /// Returns whether picture `id`, which arrived on the current route with the number `cycle`,
    /// goes to the application.
    pub fn accept_picture(&mut self, now: Instant, id: PictureId, cycle: Cycle) -> bool {
        let next = Cursor::new(id, cycle);
        let is_next = self.cursor.is_none_or(|last| last.precedes(next));
        // The client follows its node into another epoch.
        self.newest_global
            .take_if(|global| is_next && id.scope == Scope::Global && global.id.epoch != id.epoch);
        record_global(&mut self.newest_global, KnownPicture { id, time: now });
        let is_accepted = is_next && self.accepts_scope(now, id.scope);
        if is_accepted {
            self.cursor = Some(next);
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
            let is_awaited = self.is_next(global.id);
            [is_awaited.then_some(global.time + LAG_TOLERANCE), Some(global.time + GLOBAL_TIMEOUT)]
        });
        deadlines.flatten().filter(|&time| time > now).fold(now + POLL_INTERVAL, Instant::min)
    }

    fn accepts_partial(&self, now: Instant) -> bool {
        let is_informed = now - self.started_at >= GLOBAL_TIMEOUT
            || self.endpoints.iter().all(|endpoint| endpoint.has_answered);
        let is_outdated = |global: KnownPicture| {
            now - global.time >= GLOBAL_TIMEOUT
                || self.are_all_partial(now, global.id.cycle + GLOBAL_TIMEOUT.as_secs())
        };
        is_informed && self.newest_global.is_none_or(is_outdated)
    }

    /// Returns whether every reachable node has had a partial picture of `min_cycle` or later for
    /// `POLL_INTERVAL`. A global picture that arrived late must not postpone the partial ones.
    fn are_all_partial(&self, now: Instant, min_cycle: Cycle) -> bool {
        let is_partial = |own: KnownPicture| {
            own.id.scope != Scope::Global
                && !own.id.is_renumbered()
                && own.id.cycle >= min_cycle
                && now - own.time >= POLL_INTERVAL
        };
        let mut reachable =
            (0..self.endpoints.len()).filter(|&index| self.is_reachable(now, index));
        reachable.clone().next().is_some()
            && reachable.all(|index| self.endpoints[index].newest.is_some_and(is_partial))
    }

    fn is_next(&self, id: PictureId) -> bool {
        Cursor::compute_next(self.cursor, id).is_some()
    }

    fn accepts_scope(&self, now: Instant, scope: Scope) -> bool {
        scope == Scope::Global || self.accepts_partial(now)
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
        pictures.is_some_and(|(own, global)| own.id == global.id)
    }

    fn is_late(&self, now: Instant, index: usize) -> bool {
        self.newest_global.is_some_and(|global| now - global.time >= LAG_TOLERANCE)
            && !self.has_newest_global(index)
    }

    /// Returns the picture of the node, if it is live and the client would accept it.
    fn find_awaited_picture(&self, now: Instant, index: usize) -> Option<KnownPicture> {
        self.endpoints[index].newest.filter(|picture| {
            now - picture.time < MAX_LIVE_AGE
                && self.is_next(picture.id)
                && self.accepts_scope(now, picture.id.scope)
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
            Some(global) if self.is_next(global.id) => {
                // If each node has been late in turn, the transfer itself delays the heartbeats.
                let has_untried_node = self.late_route_count < self.endpoints.len();
                freshest.filter(|_| has_untried_node && self.is_late(now, current))
            }
            // A cut-off node can serve each partial picture just before the global one exists.
            _ if self.endpoints[current]
                .newest
                .is_some_and(|own| own.id.scope != Scope::Global) =>
            {
                freshest
            }
            _ => freshest.filter(|&index| {
                index < current
                    && self.endpoints[index].on_time_count >= RETURN_CYCLE_COUNT
                    && now - self.accepted_at >= RETURN_DELAY
            }),
        };
        replacement.or(Some(current))
    }
}

/// Updates `newest` if `picture` is global and newer, and returns the result. Another epoch replaces
/// it only after `GLOBAL_TIMEOUT`, so that the client does not alternate between two epochs.
fn record_global(newest: &mut Option<KnownPicture>, picture: KnownPicture) -> Option<KnownPicture> {
    let is_newer = |known: KnownPicture| match known.id.epoch == picture.id.epoch {
        true => picture.id.cycle > known.id.cycle,
        false => picture.time >= known.time + GLOBAL_TIMEOUT,
    };
    if picture.id.scope == Scope::Global && newest.is_none_or(is_newer) {
        *newest = Some(picture);
    }
    *newest
}
