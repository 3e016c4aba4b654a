//! Fetches the ends and origins of the pictures that this node has skipped.

use std::{sync::Arc, time::Duration};

use trackmesh_types::{
    ChangeLog, ChangeLogEntry, Changes, Cycle, Instant, MAX_SKIPPED_CYCLES, Picture, Scope,
    find_replacement_start,
};
use trackmesh_wire::{
    Summary,
    messages::pictures::{Base, Directory, ObjectName, Part, Urgency, decode_changes},
};

use super::{
    relay::{Relay, create_whole_need},
    view::Fetch,
};

/// A picture waits this long for its changes. They take longer if the sink reads its archive.
const PICTURE_TIMEOUT: Duration = Duration::from_millis(500);
/// After this long without a new byte, the sink may no longer have the picture that the request names.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

struct PendingRequest {
    name: ObjectName,
    /// Precedes the base of `name` if this request extends an earlier answer.
    after: Cycle,
    requested_at: Instant,
    /// The bytes that have arrived, and when that count last changed.
    progress: (usize, Instant),
}

#[derive(Default)]
pub struct ChangeFetcher {
    /// The oldest cycle since which a client needs the changes.
    pub after: Option<Cycle>,
    pending: Option<PendingRequest>,
    /// The sink has sent all changes that it has from the first cycle to the second.
    answer: Option<(Cycle, Cycle)>,
}

impl ChangeFetcher {
    pub fn reset_transfer(&mut self) {
        (self.pending, self.answer) = (None, None);
    }

    /// Asks for what `change_log` lacks before the summaries of `fetch`, for the clients and for
    /// a view whose last picture is `last`.
    pub fn request_changes(
        &mut self,
        now: Instant,
        relay: &mut Relay,
        change_log: &ChangeLog,
        fetch: &Fetch,
        last: Option<&Picture>,
    ) {
        let Directory { cycle, previous_cycle: Some(mut previous_cycle), .. } = *fetch.directory
        else {
            return;
        };
        // Each summary brings the changes of its own cycle.
        let summaries = fetch.missing.iter().rev().filter(|link| link.name.part == Part::Summary);
        for link in summaries.take_while(|link| link.name.base == Base::Previous) {
            previous_cycle = link.base_cycle.unwrap_or(previous_cycle);
        }
        let first_cycle = match relay.scope {
            Scope::Global => Cycle(0),
            Scope::Partial { since, .. } => since,
        };
        let is_usable = |&after: &Cycle| {
            after >= first_cycle && cycle.cycles_since(after) <= MAX_SKIPPED_CYCLES
        };
        let previous = Picture::create_empty(previous_cycle, relay.scope);
        let view_after = last.and_then(|last| match relay.scope {
            scope if scope == last.scope => Some(last.cycle),
            Scope::Global => find_replacement_start(last.scope, last.cycle),
            Scope::Partial { .. } => None,
        });
        let Some(after) = self.after.into_iter().chain(view_after).filter(is_usable).min() else {
            return;
        };
        if self.pending.is_none()
            && after < self.get_pulled_after(change_log, &previous)
            && !change_log.has_changes(after, &previous)
        {
            // The view has skipped the pictures since a slow answer, so only their changes are missing.
            let answer = self.answer.filter(|&(first, last)| first <= after && last < cycle);
            let base_cycle = answer.map_or(after, |(_, last)| last.max(after));
            let base = Base::Earlier(cycle.cycles_since(base_cycle) as u16);
            let name = ObjectName { cycle, part: Part::Changes, base };
            self.pending =
                Some(PendingRequest { name, after, requested_at: now, progress: (0, now) });
            relay.has_new_objects = true;
            self.request_pending(now, relay);
        }
    }

    fn request_pending(&self, now: Instant, relay: &mut Relay) {
        if let Some(pending) = &self.pending {
            relay.add_demand(now, pending.name, &create_whole_need(Urgency::Near));
        }
    }

    pub fn receive_changes(&mut self, now: Instant, relay: &mut Relay, change_log: &mut ChangeLog) {
        let Some(PendingRequest { name, after, progress, .. }) = &mut self.pending else { return };
        let byte_count = relay.cache.count_held_bytes(*name);
        if progress.0 != byte_count {
            *progress = (byte_count, now);
        }
        if let Some(bytes) = relay.cache.get_bytes(*name) {
            for entry in decode_changes(bytes).into_iter().flatten() {
                change_log.insert_entry(relay.scope, Arc::new(entry));
            }
            (self.answer, self.pending) = (Some((*after, name.cycle)), None);
        }
        self.pending.take_if(|pending| now > pending.progress.1 + STALL_TIMEOUT);
        self.request_pending(now, relay);
    }

    /// Returns whether the picture of `cycle` should wait for its changes.
    pub fn is_due_soon(&self, now: Instant, cycle: Cycle) -> bool {
        let pending = self.pending.as_ref();
        pending.is_some_and(|it| it.name.cycle == cycle && now < it.requested_at + PICTURE_TIMEOUT)
    }

    /// Returns the cycle after which `change_log` has every change up to `picture` that the sink has.
    pub fn get_pulled_after(&self, change_log: &ChangeLog, picture: &Picture) -> Cycle {
        let answer = (self.answer)
            .filter(|&(_, last)| last == picture.cycle || change_log.has_changes(last, picture));
        answer.map_or(picture.cycle, |(after, _)| after)
    }
}

/// `summary` leads to the picture of `fetched_cycle`. A client can have any earlier cycle from the
/// previous epoch.
pub fn record_summary(change_log: &mut ChangeLog, summary: &Summary, fetched_cycle: Cycle) {
    let Picture { cycle, previous_cycle, scope, epoch, .. } = summary.outline;
    if scope == Scope::Global && cycle < fetched_cycle {
        change_log.record_epoch(&Picture { epoch, ..Picture::create_empty(fetched_cycle, scope) });
    }
    change_log.record_picture(&summary.outline);
    let changes =
        Changes { origins: summary.origins.clone(), ..Changes::from_picture(&summary.outline) };
    change_log.insert_entry(scope, Arc::new(ChangeLogEntry { cycle, previous_cycle, changes }));
}
