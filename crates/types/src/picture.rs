//! The fused picture. Values are quantized, so that every copy of a picture is identical.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Annotations, BoundingBox, ControlState, Cycle, EndReason, EndedTrack, EpochId, RadarCoverage,
    RadarRecord, RootState, Scope, Track, TrackId, UnixTime, UnlocatedBeacon,
};

/// What the root tier remembers of radars beyond `Picture::radars`. Both lists are sorted by ID.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// The radars that an operator has removed from `Picture::radars`, and can put back.
    pub retired: Vec<RadarCoverage>,
    pub records: Vec<RadarRecord>,
}

/// The result of one cycle. With its `root_state`, a global picture is the replicated state.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Picture {
    pub cycle: Cycle,
    /// The whole Unix second at which the cycle began: `cycle` minus the saved cycle offset.
    pub time: UnixTime,
    /// A majority of the root replicas has confirmed the clock behind `time`. Otherwise `cycle`
    /// need not follow `time`.
    #[serde(default = "get_true")]
    pub is_time_confirmed: bool,
    pub scope: Scope,
    /// Drawn at random for the first saved picture, and kept through every later epoch. 0 is unknown.
    #[serde(default)]
    pub network_id: u32,
    /// The history that a global picture belongs to, or that a partial one continues.
    #[serde(default)]
    pub epoch: EpochId,
    /// Another epoch is saving pictures too, until an operator ends one of the two.
    #[serde(default)]
    pub has_epoch_conflict: bool,
    /// The cycle of the previous picture of this scope. A reader detects a missed picture by it.
    pub previous_cycle: Option<Cycle>,
    /// Sorted by ID.
    pub tracks: Vec<Track>,
    /// The tracks of the previous picture of this scope that this one lacks, sorted by ID.
    pub ended: Vec<EndedTrack>,
    /// The tracks whose sources have all ended, sorted by ID, each with the cycle of the last end.
    /// A new root merge needs them to end those tracks on time.
    #[serde(default)]
    pub ending: Vec<(TrackId, Cycle)>,
    /// Sorted by ID.
    pub radars: Vec<RadarCoverage>,
    #[serde(default)]
    pub roster: Roster,
    /// Sorted by MMSI.
    #[serde(default)]
    pub unlocated_beacons: Vec<UnlocatedBeacon>,
    #[serde(default)]
    pub annotations: Annotations,
    #[serde(default)]
    pub control_state: ControlState,
    /// Only `encode_log_entry` carries it, and no checksum or digest covers it.
    #[serde(skip)]
    pub root_state: RootState,
    /// The smallest ID that this scope has not issued.
    pub next_track_id: TrackId,
}

fn get_true() -> bool {
    true
}

impl Picture {
    /// Returns a picture without tracks, radars or a predecessor, and with a cycle offset of 0.
    pub fn create_empty(cycle: Cycle, scope: Scope) -> Self {
        Self {
            cycle,
            time: cycle.start_time(),
            is_time_confirmed: true,
            scope,
            network_id: 0,
            unlocated_beacons: Vec::new(),
            epoch: EpochId::RELEASED,
            has_epoch_conflict: false,
            previous_cycle: None,
            tracks: Vec::new(),
            ended: Vec::new(),
            ending: Vec::new(),
            radars: Vec::new(),
            roster: Roster::default(),
            annotations: Annotations::default(),
            control_state: ControlState::default(),
            root_state: RootState::default(),
            next_track_id: TrackId(1),
        }
    }

    pub fn find_track(&self, id: TrackId) -> Option<&Track> {
        let index = self.tracks.binary_search_by_key(&id, |track| track.id).ok()?;
        Some(&self.tracks[index])
    }

    pub fn find_end(&self, id: TrackId) -> Option<EndReason> {
        let index = self.ended.binary_search_by_key(&id, |ended| ended.id).ok()?;
        Some(self.ended[index].reason)
    }

    /// Returns the ID that continues the ID `id` of the previous picture.
    pub fn follow_merges(&self, id: TrackId) -> TrackId {
        let find_survivor = |&id: &TrackId| match self.find_end(id)? {
            EndReason::Merged { into } => Some(into),
            _ => None,
        };
        let chain = std::iter::successors(Some(id), find_survivor);
        chain.take(self.ended.len() + 1).last().unwrap_or(id)
    }

    /// Returns the age of the observation from which `track` is predicted, even if its source has ended.
    pub fn find_observation_age_s(&self, track: &Track) -> u32 {
        let record = self.control_state.last_observations.find_record(track.id.0);
        record.map_or(track.observation_age_s, |last| self.cycle.cycles_since(last.cycle) as u32)
    }

    /// Returns whether a radar, also one that is off duty or retired, may be serving a partition.
    pub fn has_silent_radar(&self) -> bool {
        self.radars.iter().chain(&self.roster.retired).any(|radar| radar.age_cycles > 0)
    }

    /// Returns the radar whose platform `track` is.
    pub fn find_unit(&self, track: &Track) -> Option<crate::NodeId> {
        track.find_unit_radar(&self.radars).map(|radar| radar.id)
    }

    /// Returns whether a barometric altitude may have entered that of `track`.
    pub fn is_altitude_barometric(&self, track: &Track) -> bool {
        let transponder = track.identity.as_ref().and_then(|identity| identity.transponder);
        track.is_self_reported() && !transponder.is_some_and(|t| t.is_altitude_geometric)
            || track.sources.iter().any(|source| {
                let index = self.radars.binary_search_by_key(&source.radar, |radar| radar.id);
                index.is_ok_and(|index| self.radars[index].has_barometric_altitude)
            })
    }

    /// Returns a copy with only the tracks that satisfy `predicate`. All ends and radars remain.
    /// No leader continues from such a copy, so it has no control state.
    pub fn filter_tracks(&self, predicate: impl Fn(&Track) -> bool) -> Self {
        let tracks = self.tracks.iter().filter(|track| predicate(track)).cloned().collect();
        Self {
            tracks,
            ended: self.ended.clone(),
            ending: self.ending.clone(),
            radars: self.radars.clone(),
            roster: self.roster.clone(),
            unlocated_beacons: self.unlocated_beacons.clone(),
            annotations: self.annotations.clone(),
            control_state: ControlState::default(),
            root_state: RootState::default(),
            ..*self
        }
    }

    /// Returns a copy with only the tracks and annotations of `area`.
    pub fn crop_to(&self, area: &BoundingBox) -> Self {
        let picture = self.filter_tracks(|track| area.contains(track.position.into()));
        Self { annotations: self.annotations.crop_to(area, &picture.tracks), ..picture }
    }

    /// Returns the whole picture as a client gets it: without the state of the roots.
    pub fn to_client_picture(self: &Arc<Self>) -> Arc<Self> {
        if self.control_state == ControlState::default() {
            return self.clone();
        }
        Arc::new(self.filter_tracks(|_| true))
    }
}
