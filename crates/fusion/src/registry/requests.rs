//! Answers a batch of requests. The steps that concern only one radar run on all cores.

use rustc_hash::FxHashSet;
use trackmesh_types::{Cycle, NodeId};

use super::{
    Registry, claims, exchange, radar::RadarState, radar_updates::MIN_PARALLEL_REQUEST_COUNT,
};
use crate::sync::{LabelUpdate, SyncRequest};

/// The labels of many new sources are under way for this many cycles after the last one is bound.
const LABEL_DELAY_CYCLES: u64 = 2;

impl Registry {
    /// Takes in a request of `radar`. The reply discloses only IDs of pictures up to `version`.
    pub fn handle_sync(
        &mut self,
        radar: NodeId,
        request: &SyncRequest,
        version: Cycle,
    ) -> Option<LabelUpdate> {
        self.handle_requests(&[(radar, request)], version).pop().flatten()
    }

    /// Like `handle_sync`, for `requests` whose radars differ. Returns the replies in their order.
    pub fn handle_requests(
        &mut self,
        requests: &[(NodeId, &SyncRequest)],
        version: Cycle,
    ) -> Vec<Option<LabelUpdate>> {
        // After a late picture the requests come before `reassociate`.
        if let Some(cycle) = self.last_picture_cycle.filter(|&cycle| cycle > self.requested_cycle) {
            self.request_tentative_sources(cycle);
            self.responsibility.assign_sources(&mut self.store, cycle);
        }
        let (store, is_parallel) = (&mut self.store, requests.len() >= MIN_PARALLEL_REQUEST_COUNT);
        let admit_request = |(index, &(radar, request))| {
            Some((radar, (index, request, exchange::admit_request(store, radar, request)?)))
        };
        let admitted = requests.iter().enumerate().filter_map(admit_request).collect();
        let pages = store.map_radars(admitted, is_parallel, |radar, state, item| {
            let (index, request, admission) = item;
            (radar, (index, request, exchange::record_request(state, request, admission)))
        });
        let mut claimants = Vec::new();
        for &(radar, (_, request, ref effects)) in &pages {
            exchange::update_tracks(store, radar, request, effects);
            let may_claim =
                effects.is_log_current && !request.has_next_page && !request.claims.is_empty();
            claimants.extend(may_claim.then_some((radar, request)));
        }
        let rejections = claims::apply_claims(store, &claimants);
        let mut rejections = claimants.iter().zip(rejections).peekable();
        let (scope, responsibility) = (store.scope, &self.responsibility);
        let updates =
            store.map_radars(pages, is_parallel, |radar, state: &mut RadarState, item| {
                let (index, request, effects) = item;
                let mut update =
                    exchange::create_update(state, request, effects.is_log_current, scope, version);
                if update.page_receipt.is_none() {
                    let relabelled =
                        FxHashSet::from_iter(update.changes.iter().map(|change| change.0));
                    let is_relabelled = |number| relabelled.contains(&number);
                    update.assignment = responsibility.create_update(
                        radar,
                        state,
                        request.assignment_cycle,
                        is_relabelled,
                    );
                }
                (index, update)
            });
        let mut replies = Vec::from_iter(requests.iter().map(|_| None));
        for (index, mut update) in updates {
            let (radar, request) = requests[index];
            update.rejected_numbers = rejections.next_if(|it| it.0.0 == radar).map(|it| it.1);
            if update.page_receipt.is_none() {
                self.await_reports(radar, request, version, &mut update);
            }
            replies[index] = Some(update);
        }
        replies
    }

    /// Makes the next picture wait for the tracks that `radar` is to refresh.
    fn await_reports(
        &mut self,
        radar: NodeId,
        request: &SyncRequest,
        version: Cycle,
        update: &mut LabelUpdate,
    ) {
        let state = &self.store.radars[&radar];
        if request.scope != Some(self.store.scope) || request.cycle == state.synced_since {
            // The radar has just joined or returned, and its next report refreshes these tracks.
            let tracks: Vec<_> = state.bindings.values().map(|binding| binding.track).collect();
            tracks.into_iter().for_each(|track| self.store.await_track(track, request.cycle + 1));
        }
        // Labels leave only with a saved picture, and until then their tracks are rate-limited.
        if request.cycle.min(version) > self.forming_cycle + LABEL_DELAY_CYCLES {
            update.direct_numbers =
                self.overdue.request_direct_tracks(&mut self.store, radar, request);
        }
    }
}
