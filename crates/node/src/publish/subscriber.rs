//! Assembles the pictures that the clients of this node ask for, from the objects of its relay.
//!
//! Each area is published only when all its tiles are of one cycle.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use trackmesh_types::{Area, BoundingBox, ChangeLog, Cycle, Instant, Picture, Publication, Scope};
use trackmesh_wire::{
    DecodeError,
    messages::pictures::{Directory, ObjectName, Part, Subscription, Urgency},
};

use super::{
    changes::{ChangeFetcher, record_summary},
    plan::Link,
    relay::{Relay, create_whole_need},
    store::Store,
    view::{Fetch, View},
};
use crate::context::Context;

const SUBSCRIPTION_LIFETIME: Duration = Duration::from_secs(3);
const MAX_FIRST_AGE_CYCLES: u64 = 2;
/// A new client gets a global picture only from a sink that is confirmed in its cycle.
const NEW_CLIENT_DURATION: Duration = Duration::from_secs(2);
const MAX_VIEW_COUNT: usize = 8;
const RENEWAL_PERIOD: Duration = Duration::from_millis(250);
/// A fetch without progress is given up after the first of these if the newest directory no longer
/// lists all its cycles. That directory can be of another replica, hence the second.
const STALL_TIMEOUTS: [Duration; 2] = [Duration::from_millis(2500), Duration::from_secs(10)];

#[derive(Default)]
pub struct Subscriber {
    views: Vec<View>,
    store: Store,
    pub changes: ChangeFetcher,
    pub subscribed_at: Instant,
    /// A sink that was last confirmed before this cycle may have been lost before this node learned of it.
    scope_change_cycle: Cycle,
    renewal_time: Instant,
    /// When a fetch last got bytes.
    progress_at: Option<Instant>,
}

impl Subscriber {
    pub fn next_deadline(&self) -> Instant {
        if self.views.is_empty() { Instant::NEVER } else { self.renewal_time }
    }

    /// Returns for how long this node has had clients.
    pub fn get_subscription_age(&self, now: Instant) -> Option<Duration> {
        self.iterate_client_views().any(|view| now < view.expiry).then(|| now - self.subscribed_at)
    }

    fn iterate_client_views(&self) -> impl Iterator<Item = &View> {
        self.views.iter().filter(|view| view.has_clients)
    }

    /// Returns whether any view, also one without clients, has a picture.
    pub fn has_picture(&self, now: Instant) -> bool {
        self.views.iter().any(|view| now < view.expiry && view.last.is_some())
    }

    /// Returns the least urgency among the areas of which the clients have a picture.
    pub fn find_least_held_urgency(&self, now: Instant) -> Option<Urgency> {
        let views = self.iterate_client_views().filter(|it| now < it.expiry && it.last.is_some());
        views.map(|view| view.urgency).max()
    }

    pub fn subscribe(&mut self, now: Instant, area: Area) {
        if self.get_subscription_age(now).is_none() {
            self.subscribed_at = now;
        }
        self.renew_view(now, area, true);
    }

    /// Fetches the picture without tracks, which does not count as a client's subscription.
    pub fn subscribe_to_annotations(&mut self, now: Instant) {
        self.renew_view(now, Some(BoundingBox::EMPTY), false);
    }

    fn renew_view(&mut self, now: Instant, area: Area, has_clients: bool) {
        let expiry = now + SUBSCRIPTION_LIFETIME;
        let is_same = |view: &&mut View| (view.area, view.has_clients) == (area, has_clients);
        if let Some(view) = self.views.iter_mut().find(is_same) {
            view.expiry = expiry;
            return;
        }
        self.views.sort_by_key(|view| std::cmp::Reverse(view.expiry));
        self.views.truncate(MAX_VIEW_COUNT - 1);
        self.views.push(View::new(area, has_clients, expiry));
        self.renewal_time = now;
    }

    /// Returns the last picture of each area that has clients.
    pub fn iterate_pictures(&self) -> impl Iterator<Item = &Arc<Picture>> {
        self.iterate_client_views().filter_map(|view| view.last.as_ref())
    }

    /// Returns the last global picture of the view of all tiles, after its predecessor if that is here.
    pub fn list_whole_pictures(&self) -> Vec<Arc<Picture>> {
        let view = self.views.iter().find(|view| view.area.is_none());
        let Some(View { last: Some(last), previous_cycle, .. }) = view else { return Vec::new() };
        let cycle = previous_cycle.filter(|_| *previous_cycle == last.previous_cycle);
        let previous = cycle.and_then(|cycle| {
            let tiles = self.store.list_tiles(last.scope, cycle);
            Some(self.store.assemble_picture(self.store.find_summary(last.scope, cycle)?, &tiles))
        });
        previous.map(Arc::new).into_iter().chain([last.clone()]).collect()
    }

    pub fn is_receiving(&self, now: Instant) -> bool {
        self.iterate_client_views().any(|view| view.fetch.is_some())
            && self.progress_at.is_some_and(|time| now < time + 4 * RENEWAL_PERIOD)
    }

    /// Call it when the scope changes. Another epoch can reuse the global cycles.
    pub fn reset_transfers(&mut self, cycle: Cycle, has_new_epoch: bool) {
        self.scope_change_cycle = cycle;
        self.views.iter_mut().for_each(View::reset_transfer);
        self.changes.reset_transfer();
        self.renewal_time = Instant(0);
        if has_new_epoch {
            self.store.remove_scope(Scope::Global);
            self.views.iter_mut().for_each(|view| (view.last, view.previous_cycle) = (None, None));
        }
    }

    /// Returns the pictures that have become complete, each with `has_clients` of its view. A node that
    /// `is_sink` fetches none.
    pub fn advance(
        &mut self,
        context: &Context,
        relay: &mut Relay,
        change_log: &mut ChangeLog,
        is_sink: bool,
    ) -> Vec<(Publication, bool)> {
        let (now, mut publications) = (context.now.monotonic, Vec::new());
        let is_renewal_due = context.is_due(self.next_deadline());
        if is_renewal_due {
            self.renewal_time = now + RENEWAL_PERIOD;
            self.views.retain(|view| now < view.expiry);
            self.views.iter_mut().for_each(|view| view.update_urgency(context.mesh.get_position()));
        }
        if !(std::mem::take(&mut relay.has_new_objects) || is_renewal_due) {
            return publications;
        }
        self.changes.receive_changes(now, relay, change_log);
        for index in (0..self.views.len()).filter(|_| !is_sink) {
            if is_renewal_due {
                self.renew_fetch(context, relay, index);
            }
            while let Some(publication) = self.advance_view(context, relay, change_log, index) {
                publications.push((publication, self.views[index].has_clients));
            }
        }
        if is_renewal_due || !publications.is_empty() {
            let mut subscription = Subscription::default();
            for view in &self.views {
                view.extend_subscription(&mut subscription, relay);
            }
            relay.set_own_subscription(now, (!self.views.is_empty()).then_some(subscription));
            self.store.remove_old_versions(now, &self.list_pinned_cycles(relay.scope));
        }
        publications
    }

    fn list_pinned_cycles(&self, scope: Scope) -> BTreeSet<(Scope, Cycle)> {
        // A partition inherits the tiles of the last global picture of its root, which a cut can make
        // one older or newer than that of this node.
        let pictures = self.views.iter().filter_map(|view| view.last.as_ref());
        let mut cycles = BTreeSet::from_iter(pictures.map(|it| (it.scope, it.cycle)));
        cycles.extend(self.views.iter().filter_map(|it| Some((Scope::Global, it.previous_cycle?))));
        for Fetch { directory, missing, .. } in self.views.iter().filter_map(|it| it.fetch.as_ref())
        {
            cycles.insert((scope, directory.cycle));
            cycles.extend(missing.iter().filter_map(|link| Some((scope, link.base_cycle?))));
        }
        cycles
    }

    /// Repeats the needs of a view, or gives up its fetch.
    fn renew_fetch(&mut self, context: &Context, relay: &mut Relay, index: usize) {
        let (now, view) = (context.now.monotonic, &mut self.views[index]);
        let need = create_whole_need(view.urgency);
        let last_cycle = view.get_last_cycle(relay.scope);
        if let Some(summary) = last_cycle.and_then(|it| self.store.find_summary(relay.scope, it)) {
            // A partition has no other source for the marks of other areas.
            let names = summary.references.iter().map(|it| ObjectName::from_record(it.hash));
            let scope = relay.scope;
            for name in Vec::from_iter(names.filter(|&name| !self.store.has_object(scope, name))) {
                match relay.cache.get_bytes(name) {
                    Some(bytes) => _ = self.store.decode_object(now, (scope, name), None, bytes),
                    None => relay.add_demand(now, name, &create_whole_need(Urgency::Distant)),
                }
            }
        }
        let Some(fetch) = &mut view.fetch else { return };
        fetch.missing.iter().for_each(|link| relay.add_demand(now, link.name, &need));
        let byte_count =
            fetch.missing.iter().map(|link| relay.cache.count_held_bytes(link.name)).sum();
        let kept_cycles = relay.directories.values().last().map_or(&[][..], |it| &it.kept_cycles);
        let is_kept = fetch.missing.iter().all(|link| kept_cycles.contains(&link.name.cycle));
        if fetch.progress.0 != (fetch.missing.len(), byte_count) {
            self.progress_at = self.progress_at.max((byte_count > 0).then_some(now));
            fetch.progress = ((fetch.missing.len(), byte_count), now);
        } else if now > fetch.progress.1 + STALL_TIMEOUTS[usize::from(is_kept)]
            && relay.get_newest_cycle() > fetch.directory.cycle
        {
            tracing::debug!(cycle = %fetch.directory.cycle, "giving up a picture");
            view.fetch = None;
        }
    }

    fn advance_view(
        &mut self,
        context: &Context,
        relay: &mut Relay,
        change_log: &mut ChangeLog,
        index: usize,
    ) -> Option<Publication> {
        let (now, scope, view) = (context.now.monotonic, relay.scope, &mut self.views[index]);
        let need = create_whole_need(view.urgency);
        let (mut is_changed, has_clients) = (view.fetch.is_none(), view.has_clients);
        let (last, epoch) = (view.last.clone(), change_log.get_epoch());
        if is_changed {
            let last_cycle = view.get_last_cycle(scope);
            // A directory from an earlier subscription names pictures that the sink no longer keeps.
            if last_cycle.is_none()
                && relay.get_newest_cycle() + MAX_FIRST_AGE_CYCLES < context.get_cycle()
            {
                return None;
            }
            if last_cycle.is_none()
                && let Some(cycle) = relay.directories.values().last()?.inherited_cycle
            {
                self.store.inherit_tiles(scope, cycle);
            }
            let rate_bit_s = context.mesh.get_radio_rate_bit_s();
            let fetch = view.start_fetch(now, (relay, rate_bit_s), &self.store)?;
            let (cycle, object_count) = (fetch.directory.cycle, fetch.missing.len());
            tracing::debug!(%cycle, object_count, fetch.is_preliminary, "fetching a picture");
            if has_clients && !fetch.is_preliminary {
                self.changes.request_changes(now, relay, change_log, fetch, last.as_deref());
            }
        }
        let fetch = view.fetch.as_mut()?;
        loop {
            let missing_count = fetch.missing.len();
            if let Err(error) = decode_objects(now, fetch, &mut self.store, relay, change_log) {
                tracing::debug!(%error, "discarding the pictures of another history");
                if scope == Scope::Global {
                    change_log.abandon_history(fetch.directory.cycle - 1);
                }
                self.store.remove_scope(scope);
                self.changes.reset_transfer();
                self.views.iter_mut().for_each(View::reset_transfer);
                return None;
            }
            if has_clients && fetch.missing.len() < missing_count {
                self.progress_at = Some(now);
            }
            if !fetch.missing.is_empty() || std::mem::replace(&mut fetch.has_listed_records, true) {
                break;
            }
            fetch.missing = list_records(fetch, view.area, &self.store, scope);
            is_changed = true;
        }
        if epoch.is_some() && epoch != change_log.get_epoch() {
            // The first summary of another epoch has removed all entries, also those of that epoch.
            self.changes.reset_transfer();
            self.changes.request_changes(now, relay, change_log, fetch, None);
            self.changes.receive_changes(now, relay, change_log);
        }
        if is_changed {
            fetch.missing.iter().for_each(|link| relay.add_demand(now, link.name, &need));
        }
        if view.fetch.take_if(|it| it.is_preliminary && it.missing.is_empty()).is_some() {
            return self.advance_view(context, relay, change_log, index);
        }
        // A one-way link or a neighbour's cache still brings global pictures to a node that is cut
        // off, and each would hide a partial one.
        let Directory { cycle, previous_cycle, .. } = *view.fetch.as_ref()?.directory;
        let is_established = now > self.subscribed_at + NEW_CLIENT_DURATION;
        let is_joined = match scope {
            Scope::Partial { .. } => true,
            _ if view.get_last_cycle(scope) == previous_cycle && is_established => {
                !context.mesh.is_sink_in_doubt()
            }
            _ => {
                let first_cycle = cycle.max(self.scope_change_cycle.min(context.get_cycle()));
                context.mesh.is_sink_confirmed_since(context.get_cycle_start(first_cycle))
            }
        };
        let has_arrived = view.fetch.as_ref()?.missing.is_empty();
        // The next input may confirm the sink.
        relay.has_new_objects |= has_arrived && !is_joined;
        let is_complete = has_arrived && is_joined && !self.changes.is_due_soon(now, cycle);
        view.update_pace(now, relay, is_complete);
        relay.has_new_objects |= view.fetch.is_none();
        let fetch = view.fetch.take_if(|_| is_complete)?;
        let picture =
            self.store.assemble_picture(self.store.find_summary(scope, cycle)?, &fetch.tiles);
        view.previous_cycle = view.get_last_cycle(Scope::Global).filter(|_| scope == Scope::Global);
        let picture = view.last.insert(Arc::new(picture)).clone();
        change_log.ambiguous_cycles.merge(fetch.directory.ambiguous_cycles);
        let pulled_after = Some(self.changes.get_pulled_after(change_log, &picture));
        Some(Publication {
            picture,
            area: view.area,
            change_log: change_log.clone(),
            pulled_after,
            saved_revision_cycle: None,
        })
    }
}

/// Moves the missing objects of `fetch` that have arrived into `store`.
fn decode_objects(
    now: Instant,
    fetch: &mut Fetch,
    store: &mut Store,
    relay: &mut Relay,
    change_log: &mut ChangeLog,
) -> Result<(), DecodeError> {
    let (scope, mut missing) = (relay.scope, Vec::<Link>::new());
    for link @ Link { name, base_cycle } in std::mem::take(&mut fetch.missing) {
        if store.has_object(scope, name) {
            continue;
        }
        let has_base = missing.last().is_none_or(|last| last.name.part != name.part);
        let Some(bytes) = relay.cache.get_bytes(name).filter(|_| has_base) else {
            missing.push(link);
            continue;
        };
        (store.decode_object(now, (scope, name), base_cycle, bytes))
            .inspect_err(|_| relay.cache.remove_object(name))?;
        if name.part == Part::Summary
            && let Some(summary) = store.find_summary(scope, name.cycle)
        {
            record_summary(change_log, summary, fetch.directory.cycle);
        }
    }
    fetch.missing = missing;
    Ok(())
}

/// Returns the marks and zones that the picture of `fetch` needs. A reader without tracks takes all.
fn list_records(fetch: &Fetch, area: Area, store: &Store, scope: Scope) -> Vec<Link> {
    let cycle = fetch.directory.cycle;
    let takes_all = area.is_none_or(|area| area == BoundingBox::EMPTY);
    let has_track = |id| {
        let mut lists = fetch.tiles.iter().map(|&tile| store.get_tracks(scope, tile, cycle));
        lists.any(|tracks| tracks.binary_search_by_key(&id, |track| track.id).is_ok())
    };
    let references =
        store.find_summary(scope, cycle).into_iter().flat_map(|it| it.references.iter());
    references
        .filter(|it| takes_all || it.track.is_none_or(has_track))
        .map(|it| Link { name: ObjectName::from_record(it.hash), base_cycle: None })
        .collect()
}
