//! Answers a batch of requests. The steps that concern only one radar run on all cores.

use rustc_hash::FxHashSet;
use trackmesh_types::{Cycle, NodeId};

use super::{
    Registry, claims, exchange, radar::RadarState, radar_updates::MIN_PARALLEL_REQUEST_COUNT,
    restart_window::add_restarts,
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
            if effects.is_log_current && !request.has_next_page {
                self.new_source_count += add_restarts(store, radar, request);
                claimants.extend((!request.claims.is_empty()).then_some((radar, request)));
            }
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
                    state.assignment_cycle = request.assignment_cycle;
                    let relabelled =
                        FxHashSet::from_iter(update.changes.iter().map(|change| change.0));
                    let is_relabelled = |number| relabelled.contains(&number);
                    update.assignment =
                        responsibility.create_update(radar, state, request, is_relabelled);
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

#[cfg(test)]
mod tests {
    use trackmesh_types::*;

    use super::*;
    use crate::{LabelTable, estimate::tests::create_estimate, sync::LabelClaim};

    const TARGET_COUNT: u16 = 200;
    const CYCLE: Cycle = Cycle(100);

    /// Returns a registry with a published track of three sources for each target.
    fn create_registry() -> Registry {
        let create_row = |target: u16| {
            let create_member = |radar| Member {
                reporter: Reporter { radar: NodeId(radar), boot: 1, label_version: Cycle(0) },
                number: Some(target),
                ages: SourceAges::default(),
            };
            let estimate = create_estimate([3000.0 * f64::from(target), 0.0], [0.0; 2]);
            ClusterTrack { label: None, estimate, members: (1..=3).map(create_member).collect() }
        };
        let mut registry = Registry::new(Scope::Global, None, 600);
        let tracks = (0..TARGET_COUNT).map(create_row).collect();
        registry.begin_cycle(CYCLE);
        registry.add_report(&ClusterReport { cycle: CYCLE, origin: FixedPoint::default(), tracks });
        assert_eq!(registry.build_picture(CYCLE).tracks.len(), TARGET_COUNT.into());
        registry
    }

    /// Returns a request that claims each track, and the track `repeated_id` with a second source.
    fn create_request(repeated_id: u16) -> SyncRequest {
        let mut request = LabelTable::default().create_request(CYCLE, 1, None, Scope::Global);
        let create_source = |number| LiveSource { number, birth: 1, state: SourceState::Current };
        request.log_page.time = LogTime { sequence: 1, cycle: CYCLE };
        request.log_page.sources = (0..=TARGET_COUNT).map(create_source).collect();
        let create_claim = |(number, id): (u16, u16)| LabelClaim {
            number,
            label: TrackId(id.into()),
            is_doubtful: id < 9,
        };
        request.claims =
            (0..).zip((1..=TARGET_COUNT).chain([repeated_id])).map(create_claim).collect();
        request
    }

    #[test]
    fn a_parallel_batch_of_requests_equals_the_same_requests_one_by_one() {
        let radar_count = MIN_PARALLEL_REQUEST_COUNT as u16 + 4;
        let requests =
            Vec::from_iter((1..=radar_count).map(|i| (NodeId(50 - i), create_request(i))));
        let requests = Vec::from_iter(requests.iter().map(|(radar, request)| (*radar, request)));
        let (mut batched, mut serial) = (create_registry(), create_registry());
        let replies = batched.handle_requests(&requests, CYCLE);
        for (&(radar, request), reply) in requests.iter().zip(&replies) {
            assert_eq!(*reply, serial.handle_sync(radar, request, CYCLE));
            assert_eq!(reply.as_ref().unwrap().rejected_numbers, Some(vec![TARGET_COUNT]));
        }
        batched.store.assert_invariants();
        let picture = batched.build_picture(CYCLE + 1);
        assert!(picture == serial.build_picture(CYCLE + 1));
        assert!(picture.tracks.iter().all(|it| it.sources.len() == usize::from(3 + radar_count)));
    }
}
