//! What the registry knows of each radar, and the root's side of the label exchange.

use rustc_hash::FxHashMap;
use trackmesh_types::{
    BiasEstimate, Boot, Cycle, GeoPoint, NetworkTotals, NodeId, RadarCoverage, RadarHealth,
    RadarStatus, Scope, Source, TrackId, TrackNumber,
};

use super::{Registry, bindings::Binding, claims::PendingClaim};
use crate::sync::{LabelCursor, LabelUpdate, SensorState, SyncRequest, compute_label_digest};

/// The radar asks for the rest at once, so a large table flows at the pace of its links.
const MAX_CHANGES_PER_UPDATE: usize = 2000;
/// A radar that was heard within this many cycles counts toward the totals.
const ACTIVE_CYCLES: u64 = 2;
/// A radar that has been heard for this long after an end has had the time to report a restart.
const MIN_RESTART_CYCLES: u64 = 2;
/// How long a sign of two nodes with one ID keeps the alarm raised.
const DUPLICATE_ALARM_CYCLES: u64 = 30;
/// A radar with more unbound tracks than both of these has not been heard in full.
const MAX_UNBOUND_COUNT: f64 = 20.0;
const MAX_UNBOUND_SHARE: f64 = 0.03;
/// Covers the errors of a position, and the motion of a radar since its last request.
const RANGE_MARGIN_M: f64 = 100.0;
const MAX_MOVEMENT_PER_CYCLE_M: f64 = 1000.0;

#[derive(Debug)]
pub struct RadarState {
    pub boot: Boot,
    pub bindings: FxHashMap<TrackNumber, Binding>,
    /// The newest cycle of a request or a claim of this boot.
    heard_cycle: Cycle,
    /// The cycle of the newest request. Every end up to it is known.
    pub sync_cycle: Cycle,
    /// The first cycle of the current unbroken sequence of requests.
    pub synced_since: Cycle,
    sync_sequence: u32,
    /// The sources whose tracks were stale in a recent picture.
    pub stale_numbers: Vec<TrackNumber>,
    /// The bindings started from a saved picture or from an upload of all labels.
    has_all_labels: bool,
    sensor: Option<SensorState>,
    /// The cycle of each end in the newest request, which voids claims that arrive late.
    recent_ends: FxHashMap<TrackNumber, Cycle>,
    duplicate_alarm_until: Cycle,
}

impl RadarState {
    pub fn new(boot: Boot, heard_cycle: Cycle) -> Self {
        Self {
            boot,
            bindings: FxHashMap::default(),
            heard_cycle,
            sync_cycle: Cycle(0),
            synced_since: Cycle(0),
            sync_sequence: 0,
            stale_numbers: Vec::new(),
            has_all_labels: false,
            sensor: None,
            recent_ends: FxHashMap::default(),
            duplicate_alarm_until: Cycle(0),
        }
    }

    pub fn restore(coverage: &RadarCoverage, cycle: Cycle) -> Self {
        let health = RadarHealth { feed_ok: coverage.feed_ok, ..RadarHealth::default() };
        let sensor = SensorState {
            position: coverage.position.unwrap_or_default(),
            range_m: coverage.range_m,
            track_count: 0,
            health,
            has_barometric_altitude: coverage.has_barometric_altitude,
        };
        let sync_cycle = cycle - (u64::from(coverage.age_cycles) + 1);
        Self { sync_cycle, sensor: Some(sensor), has_all_labels: true, ..Self::new(0, sync_cycle) }
    }

    pub fn has_ended_since(&self, number: TrackNumber, cycle: Cycle) -> bool {
        self.recent_ends.get(&number).is_some_and(|&end_cycle| end_cycle > cycle)
    }

    pub fn is_active(&self, cycle: Cycle) -> bool {
        cycle.cycles_since(self.sync_cycle) <= ACTIVE_CYCLES
    }

    /// Returns whether the radar could have reported the restart of a track that ended in `cycle`.
    pub fn was_heard_after(&self, cycle: Cycle) -> bool {
        self.sync_cycle >= cycle.max(self.synced_since) + MIN_RESTART_CYCLES
    }

    /// Returns whether every track was bound when a restart after `end_cycle` would have appeared.
    pub fn has_no_restart(&self, end_cycle: Cycle) -> bool {
        self.sync_cycle > end_cycle + MIN_RESTART_CYCLES && self.count_unbound() == 0
    }

    /// Returns how many more tracks the radar has reported to hold than are bound.
    pub fn count_unbound(&self) -> usize {
        let track_count = self.sensor.map_or(0, |sensor| sensor.track_count as usize);
        track_count.saturating_sub(self.bindings.len())
    }

    /// Returns whether the radar may have ended sources before `cycle` without reporting it.
    pub fn has_unknown_ends(&self, cycle: Cycle) -> bool {
        self.has_all_labels && !self.has_reported_ends(cycle)
    }

    /// Returns whether the newest request covers the list before `cycle`. The first request after a
    /// pause may precede the first list.
    pub fn has_reported_ends(&self, cycle: Cycle) -> bool {
        self.sync_cycle + 1 >= cycle && self.sensor.is_none_or(|sensor| sensor.health.feed_ok)
    }

    /// Returns whether `request` comes from another position than the last request of its cycle.
    fn is_other_node(&self, request: &SyncRequest) -> bool {
        let to_point = |sensor: SensorState| GeoPoint::from(sensor.position).to_ecef();
        let positions = self.sensor.map(to_point).zip(request.sensor.map(to_point));
        request.cycle == self.sync_cycle
            && positions.is_some_and(|(a, b)| a.distance_m(b) > MAX_MOVEMENT_PER_CYCLE_M)
    }

    fn compute_age_cycles(&self, cycle: Cycle) -> u32 {
        cycle.cycles_since(self.sync_cycle + 1) as u32
    }

    /// Returns the bindings that the picture of `version` shows and the radar lacks, oldest first.
    fn list_changes(&self, request: &SyncRequest, version: Cycle) -> Vec<(LabelCursor, TrackId)> {
        let uploaded: FxHashMap<_, _> = request.upload.iter().flatten().copied().collect();
        let is_missing = |position: LabelCursor, label| match uploaded.get(&position.number) {
            Some(&uploaded_label) => uploaded_label != label,
            None => Some(position) > request.cursor,
        };
        let mut changes: Vec<_> = (self.bindings.iter())
            .map(|(&number, binding)| {
                (LabelCursor { changed: binding.changed, number }, binding.id)
            })
            .filter(|&(position, label)| position.changed <= version && is_missing(position, label))
            .collect();
        changes.sort_unstable();
        changes
    }
}

impl Registry {
    /// Takes in a request of `radar`. The reply discloses only IDs of pictures up to `version`.
    pub fn handle_sync(
        &mut self,
        radar: NodeId,
        request: &SyncRequest,
        version: Cycle,
    ) -> Option<LabelUpdate> {
        let is_foreign = request.scope != Some(self.scope);
        if is_foreign && request.upload.is_none() {
            return None;
        }
        self.record_request(radar, request)?;
        if let Some(labels) = &request.upload {
            self.adopt_upload(radar, request, labels, is_foreign);
        }
        let direct_numbers = self.request_direct_tracks(radar, request);
        let state = self.radars.get_mut(&radar)?;
        state.has_all_labels |= request.upload.is_some() && request.cursor.is_none();
        let mut changes = state.list_changes(request, version);
        let is_truncated = changes.len() > MAX_CHANGES_PER_UPDATE;
        changes.truncate(MAX_CHANGES_PER_UPDATE);
        let is_complete =
            !is_truncated && state.bindings.values().all(|binding| binding.changed <= version);
        let labels = state.bindings.iter().map(|(&number, binding)| (number, binding.id));
        Some(LabelUpdate {
            sequence: request.sequence,
            scope: self.scope,
            version,
            continuation: changes.last().map(|&(position, _)| position).filter(|_| is_truncated),
            changes: changes
                .into_iter()
                .map(|(position, label)| (position.number, label))
                .collect(),
            needs_all_labels: !state.has_all_labels,
            direct_numbers,
            digest: is_complete.then(|| compute_label_digest(labels)),
        })
    }

    /// Returns the totals of the radars that were heard lately. The caller counts the heads.
    pub fn compute_totals(&self, cycle: Cycle) -> NetworkTotals {
        let is_active = |radar: &&RadarState| radar.is_active(cycle);
        let count_tracks = |radar: &RadarState| {
            radar.sensor.map_or(0, |sensor| sensor.track_count).max(radar.bindings.len() as u32)
        };
        let counts =
            self.radars.values().filter(is_active).map(count_tracks).filter(|&count| count > 0);
        NetworkTotals {
            radar_count: counts.clone().count() as u32,
            track_count: counts.fold(0, u32::saturating_add),
            head_count: 0,
        }
    }

    /// Returns how many tracks of the radars that were heard lately are bound to no ID.
    pub fn count_unbound_sources(&self, cycle: Cycle) -> usize {
        let active_radars = self.radars.values().filter(|radar| radar.is_active(cycle));
        active_radars.map(RadarState::count_unbound).sum()
    }

    /// Returns the status of each radar. The caller adds the bias and the residual.
    pub fn list_radar_statuses(&self, cycle: Cycle) -> Vec<RadarStatus> {
        // One pass over the tracks avoids a lookup for each binding, which stalled the leader.
        let mut unconfirmed_counts = FxHashMap::<NodeId, usize>::default();
        for (&id, track) in self.tracks.iter() {
            if let [source] = track.sources[..]
                && self.find_binding(source).is_some_and(|binding| binding.id == id)
            {
                *unconfirmed_counts.entry(source.radar).or_default() += 1;
            }
        }
        let statuses = self.radars.iter().filter_map(|(&id, radar)| {
            let sensor = radar.sensor?;
            let unconfirmed_count = unconfirmed_counts.get(&id).copied().unwrap_or(0);
            Some(RadarStatus {
                id,
                position: (sensor.range_m > 0).then(|| sensor.position.into()),
                duty: Default::default(),
                age_cycles: radar.compute_age_cycles(cycle),
                track_count: sensor.track_count,
                health: sensor.health,
                bias: BiasEstimate::default(),
                residual_m: 0.0,
                unconfirmed_share: unconfirmed_count as f32 / radar.bindings.len().max(1) as f32,
                duplicate_id: cycle < radar.duplicate_alarm_until,
            })
        });
        let mut statuses: Vec<_> = statuses.collect();
        statuses.sort_unstable_by_key(|status| status.id);
        statuses
    }

    /// Returns whether nearly every track of `radar` is bound. Until then, as on a congested start,
    /// a track that lacks the radar proves nothing: its source may not have arrived.
    pub(super) fn is_complete(&self, radar: NodeId) -> bool {
        self.radars.get(&radar).is_none_or(|state| {
            let track_count = state.sensor.map_or(0, |sensor| sensor.track_count);
            let unbound_count = f64::from(track_count) - state.bindings.len() as f64;
            unbound_count <= MAX_UNBOUND_COUNT.max(MAX_UNBOUND_SHARE * f64::from(track_count))
        })
    }

    /// Returns whether a track at `position_m` that lacks `radar` should have a source of it.
    pub(super) fn is_source_expected(&self, radar: NodeId, position_m: [f64; 2]) -> bool {
        self.is_complete(radar) && self.is_in_range(radar, position_m)
    }

    /// Returns whether `radar` may hold a target at `position_m`. An unknown range has no limit.
    pub(super) fn is_in_range(&self, radar: NodeId, position_m: [f64; 2]) -> bool {
        self.compute_range_margin_m(radar, position_m) >= -RANGE_MARGIN_M
    }

    /// Returns how far `position_m` is inside the range of `radar`. It is zero for an unknown range.
    pub(super) fn compute_range_margin_m(&self, radar: NodeId, position_m: [f64; 2]) -> f64 {
        let sensor = self.radars.get(&radar).and_then(|state| state.sensor);
        sensor.zip(self.plane).map_or(0.0, |(sensor, plane)| {
            let origin = GeoPoint::from(sensor.position).to_ecef();
            f64::from(sensor.range_m) - origin.distance_m(plane.unproject(position_m))
        })
    }

    pub(super) fn list_coverage(&self, cycle: Cycle) -> Vec<RadarCoverage> {
        let coverage = self.radars.iter().filter_map(|(&id, radar)| {
            let SensorState { position, range_m, health, .. } = radar.sensor?;
            Some(RadarCoverage {
                age_cycles: radar.compute_age_cycles(cycle),
                position: (range_m > 0).then_some(position),
                feed_ok: health.feed_ok,
                feed_fault: health.feed_fault,
                has_barometric_altitude: radar.sensor?.has_barometric_altitude,
                ..RadarCoverage::create_watching(id, position, range_m)
            })
        });
        let mut coverage: Vec<_> = coverage.collect();
        coverage.sort_unstable_by_key(|radar| radar.id);
        coverage
    }

    /// Notes that `boot` of `radar` ran in `cycle`. Returns `None` if another boot has replaced it.
    pub(super) fn observe_boot(&mut self, radar: NodeId, boot: Boot, cycle: Cycle) -> Option<()> {
        if self.awaited_radars.get(&radar).is_some_and(|&awaited| awaited <= cycle) {
            self.awaited_radars.remove(&radar);
        }
        let state = self.radars.entry(radar).or_insert_with(|| RadarState::new(boot, cycle));
        if state.boot == boot {
            state.heard_cycle = state.heard_cycle.max(cycle);
            return Some(());
        }
        if (cycle, boot) < (state.heard_cycle, state.boot) {
            return None;
        }
        let sources: Vec<_> = state
            .bindings
            .keys()
            .map(|&number| Source { radar, boot: state.boot, number })
            .collect();
        // Reports of the new boot from before `cycle` may still arrive, and are no older targets.
        let end_cycle = cycle.min(state.heard_cycle + 1);
        sources.into_iter().for_each(|source| self.record_end(source, end_cycle, cycle));
        let state = self.radars.get_mut(&radar)?;
        (state.boot, state.heard_cycle, state.sync_sequence) = (boot, cycle, 0);
        state.recent_ends.clear();
        Some(())
    }

    /// Forgets a radar that has been silent for the stale limit, except as a track's last source.
    pub(super) fn remove_silent_radars(&mut self) {
        let oldest_cycle = self.open_cycle - self.stale_limit_cycles;
        let silent_radars =
            self.radars.iter().filter(|(_, state)| state.heard_cycle < oldest_cycle);
        let mut sources: Vec<Source> = silent_radars
            .flat_map(|(&radar, state)| {
                state.bindings.keys().map(move |&number| Source { radar, boot: state.boot, number })
            })
            .collect();
        sources.sort_unstable();
        for source in sources {
            if self
                .find_binding(source)
                .is_some_and(|binding| self.tracks[&binding.id].sources.len() > 1)
            {
                self.unbind_source(source);
            }
        }
        self.radars
            .retain(|_, state| state.heard_cycle >= oldest_cycle || !state.bindings.is_empty());
    }

    /// Records the state and the ends of the radar. Returns `None` for an obsolete request.
    fn record_request(&mut self, radar: NodeId, request: &SyncRequest) -> Option<()> {
        if let Some(state) =
            self.radars.get_mut(&radar).filter(|state| state.is_other_node(request))
        {
            state.duplicate_alarm_until = request.cycle + DUPLICATE_ALARM_CYCLES;
        }
        self.observe_boot(radar, request.boot, request.cycle)?;
        let state = self.radars.get_mut(&radar)?;
        if (request.cycle, request.sequence) < (state.sync_cycle, state.sync_sequence) {
            return None;
        }
        if !state.is_active(request.cycle) {
            state.synced_since = request.cycle;
        }
        (state.sync_cycle, state.sync_sequence) = (request.cycle, request.sequence);
        state.sensor = request.sensor.or(state.sensor);
        let ends =
            request.ended.iter().map(|end| (end.number, request.cycle - end.cycles_ago.into()));
        state.recent_ends = ends.clone().collect();
        for (number, end_cycle) in ends {
            let source = Source { radar, boot: request.boot, number };
            // A binding from `end_cycle` on is that of a new track with the same number.
            if self.find_binding(source).is_some_and(|binding| binding.first_cycle < end_cycle) {
                self.record_end(source, end_cycle, request.cycle);
            }
        }
        Some(())
    }

    /// The time to resume the track counts from `known_cycle`: its successor was out of reach too.
    fn record_end(&mut self, source: Source, end_cycle: Cycle, known_cycle: Cycle) {
        let Some(id) = self.find_binding(source).map(|binding| binding.id) else { return };
        self.end_source(source, end_cycle);
        if let Some(track) = self.tracks.get_mut(&id).filter(|t| t.sources_ended.is_some()) {
            track.sources_ended = Some(known_cycle);
            track.end_delay_cycles = known_cycle.cycles_since(end_cycle).min(u8::MAX.into()) as u8;
        }
    }

    /// Binds the sources that the registry does not know. Labels from another scope are newer
    /// than the registry's bindings, so they also move known sources.
    fn adopt_upload(
        &mut self,
        radar: NodeId,
        request: &SyncRequest,
        labels: &[(TrackNumber, TrackId)],
        is_foreign: bool,
    ) {
        let mut claims = Vec::new();
        for &(number, label) in labels {
            let source = Source { radar, boot: request.boot, number };
            let from = self.find_binding(source).map(|binding| binding.id);
            // A partition gives its own ID to a source whose global label had not arrived.
            if from.is_none() || (is_foreign && from != Some(label) && !label.is_partial()) {
                let to = self.adopt_label(label, request.cycle);
                claims.push(PendingClaim { source, from, to, cycle: request.cycle });
                self.await_track(to, request.cycle + 1);
            }
        }
        self.apply_claims(claims);
        if self.scope != Scope::Global && is_foreign {
            self.await_stale_tracks(radar, request.cycle + 1);
        }
        let open_cycle = self.open_cycle;
        for &(number, label) in labels {
            let binding = self.find_binding_mut(Source { radar, boot: request.boot, number });
            // The radar has this label already, so no later update needs to repeat it.
            if let Some(binding) =
                binding.filter(|binding| binding.changed == open_cycle && binding.id == label)
            {
                binding.changed = Cycle(0);
            }
        }
    }
}
