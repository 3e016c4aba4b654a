//! The root merge: the single authority that binds sources to track IDs and builds the picture.
//!
//! The root leader and a partition root run the same code. Estimates are taken in as they arrive,
//! bindings change when a cycle closes, and the search for doubles runs between cycles.

mod bindings;
mod breaks;
mod claims;
mod clutter;
mod doubles;
mod index;
mod ingest;
mod maintenance;
mod overdue;
mod picture;
mod radars;
mod referrals;
mod resumption;
mod review;
mod table;
mod track;

use std::sync::Arc;

use rustc_hash::FxHashMap;
use trackmesh_types::{
    Cycle, EndReason, EndedTrack, GeoPoint, LocalPlane, NodeId, Picture, Scope, Source, TrackId,
    TrackOrigin,
};

use self::{
    breaks::Break,
    claims::{PendingClaim, PendingTrack},
    doubles::Pair,
    index::TrackIndex,
    maintenance::Maintenance,
    overdue::DirectBudget,
    radars::RadarState,
    referrals::Referral,
    review::Review,
    table::TrackTable,
    track::TrackState,
};

/// How many of the tracks that had data in the last cycle have no newer data yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub expected_count: usize,
    pub missing_count: usize,
    /// Cluster tracks without a known ID since the last picture.
    pub new_count: usize,
}

/// What a label that names no track stands for.
#[derive(Clone, Copy, Debug)]
struct Alias {
    /// `None` if the track was lost or has expired.
    target: Option<TrackId>,
    created: Cycle,
}

#[derive(Debug)]
pub struct Registry {
    scope: Scope,
    stale_limit_cycles: u64,
    /// The plane of all estimates, at the first position that the registry was given.
    plane: Option<LocalPlane>,
    last_picture_cycle: Option<Cycle>,
    /// The earliest cycle that the next picture can have.
    open_cycle: Cycle,
    next_track_id: TrackId,
    tracks: TrackTable,
    radars: FxHashMap<NodeId, RadarState>,
    aliases: FxHashMap<TrackId, Alias>,
    /// Published tracks that have ended since the last picture, with their sources in it.
    ended: Vec<(EndedTrack, Arc<[Source]>)>,
    pending_claims: Vec<PendingClaim>,
    pending_tracks: Vec<PendingTrack>,
    /// The unbound sources in `pending_claims` and `pending_tracks`.
    pending_source_count: usize,
    referrals: Vec<Referral>,
    review: Review,
    /// When each track last lost a source of each radar, while that radar may still restart it.
    breaks: FxHashMap<(TrackId, NodeId), Break>,
    /// The tracks that have not been searched for a double yet.
    new_ids: Vec<TrackId>,
    /// The new tracks that the last picture left out. They are compared again before the next.
    held_ids: Vec<TrackId>,
    /// The pairs of new tracks that may resume a coasting one. They are decided when the cycle closes.
    deferred_pairs: Vec<Pair>,
    index: TrackIndex,
    maintenance: Maintenance,
    progress: Progress,
    direct_budget: DirectBudget,
    /// The radars that were asked for an overdue claim, each with the cycle that waits for it.
    awaited_radars: FxHashMap<NodeId, Cycle>,
    /// Many sources are unbound, as on a cold start. Their claims congest the radios, so late data
    /// and late syncs are no sign of a fault.
    is_forming: bool,
}

impl Registry {
    /// Starts a registry of `scope` from the tracks of `saved`, or empty.
    pub fn new(scope: Scope, saved: Option<&Picture>, stale_limit_cycles: u64) -> Self {
        let (last_picture_cycle, next_track_id) = match (scope, saved) {
            (Scope::Partial { root, since }, _) => (None, TrackId::first_partial(root, since)),
            (Scope::Global, Some(picture)) => (Some(picture.cycle), picture.next_track_id),
            (Scope::Global, None) => (None, TrackId(1)),
        };
        let mut registry = Self {
            scope,
            stale_limit_cycles,
            plane: None,
            last_picture_cycle,
            open_cycle: saved.map_or(Cycle(0), |picture| picture.cycle + 1),
            next_track_id,
            tracks: TrackTable::default(),
            radars: FxHashMap::default(),
            aliases: FxHashMap::default(),
            ended: Vec::new(),
            pending_claims: Vec::new(),
            pending_tracks: Vec::new(),
            pending_source_count: 0,
            referrals: Vec::new(),
            review: Review::new(next_track_id),
            breaks: FxHashMap::default(),
            new_ids: Vec::new(),
            held_ids: Vec::new(),
            deferred_pairs: Vec::new(),
            index: TrackIndex::default(),
            maintenance: Maintenance::Done,
            progress: Progress::default(),
            direct_budget: DirectBudget::default(),
            awaited_radars: FxHashMap::default(),
            is_forming: false,
        };
        if let Some(picture) = saved {
            registry.restore_picture(picture);
        }
        registry
    }

    pub fn get_scope(&self) -> Scope {
        self.scope
    }

    pub fn count_tracks(&self) -> usize {
        self.tracks.len()
    }

    pub fn get_progress(&self) -> Progress {
        let missing_count = self.progress.missing_count + self.count_awaited_radars();
        Progress { missing_count, ..self.progress }
    }

    /// Makes data before `cycle` count as late, also if the cycles before it had no picture.
    pub fn begin_cycle(&mut self, cycle: Cycle) {
        self.open_cycle = self.open_cycle.max(cycle);
    }

    fn get_or_create_plane(&mut self, origin: GeoPoint) -> LocalPlane {
        *self.plane.get_or_insert_with(|| LocalPlane::new(origin))
    }

    /// Returns the track that `label` stands for, through any merges.
    fn resolve_label(&self, mut label: TrackId) -> Option<TrackId> {
        // An alias names a track that existed when it was made and is never reused, so this ends.
        while !self.tracks.contains_key(&label) {
            label = self.aliases.get(&label)?.target?;
        }
        Some(label)
    }

    /// Resolves a label that another scope may have issued, and creates its track if needed.
    ///
    /// A partition keeps foreign IDs. The global scope issues all of its own.
    fn adopt_label(&mut self, label: TrackId, cycle: Cycle) -> TrackId {
        if let Some(id) = self.resolve_label(label) {
            return id;
        }
        if self.scope != Scope::Global && !self.aliases.contains_key(&label) {
            self.tracks.insert(label, TrackState::new(cycle, None));
            self.new_ids.push(label);
            return label;
        }
        if !label.is_partial() {
            // After a recovery that lost saved cycles, radars hold IDs that must not be issued again.
            self.next_track_id = self.next_track_id.max(TrackId(label.0 + 1));
        }
        let id =
            self.create_track(cycle, label.is_partial().then_some(TrackOrigin::Replaces(label)));
        self.aliases.insert(label, Alias { target: Some(id), created: cycle });
        id
    }

    fn create_track(&mut self, cycle: Cycle, origin: Option<TrackOrigin>) -> TrackId {
        // A partition root that restarts within a cycle can adopt IDs of its own range.
        while self.resolve_label(self.next_track_id).is_some() {
            self.next_track_id.0 += 1;
        }
        let id = self.next_track_id;
        self.next_track_id = TrackId(id.0 + 1);
        self.tracks.insert(id, TrackState::new(cycle, origin));
        self.new_ids.push(id);
        id
    }

    /// Removes a track whose sources are unbound, and records why if clients have seen it.
    fn remove_track(&mut self, id: TrackId, reason: EndReason) -> Option<TrackState> {
        let mut track = self.tracks.remove(&id)?;
        track.stop_waiting(&mut self.progress);
        let target = match reason {
            EndReason::Merged { into } => Some(into),
            EndReason::Lost | EndReason::Expired => None,
        };
        if track.is_published {
            let sources = track.published_sources.take().unwrap_or_else(|| track.sources.clone());
            self.ended.push((EndedTrack { id, reason }, sources));
        }
        if track.is_published || target.is_some() {
            self.aliases.insert(id, Alias { target, created: self.open_cycle });
        }
        Some(track)
    }
}
