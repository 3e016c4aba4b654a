//! An officer's corrections of the association: what was requested, and what the root merge enforces.

use serde::{Deserialize, Serialize};

use crate::{Cycle, Domain, FixedPoint, Record, Source, Track, TrackId, TransponderId};

const MAX_SPLIT_SOURCE_COUNT: usize = 256;

/// Saved pictures hold it in postcard, so the order of the variants is part of the archive format.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CorrectionRequest {
    /// The two tracks are one target.
    Merge { track: TrackId, other: TrackId },
    /// `sources` are another target than the rest of `track`, which may be only its transponder.
    Split { track: TrackId, sources: Vec<Source> },
    /// `track` is no target.
    Drop { track: TrackId },
    /// The transponder with `address` belongs to the radar sources of `track`.
    Rebind { track: TrackId, address: TransponderId },
    /// Like `Merge`, for tracks of which one names the other in `possibly`.
    Accept { track: TrackId, other: TrackId },
    /// The two tracks are two targets.
    Reject { track: TrackId, other: TrackId },
}

impl CorrectionRequest {
    pub fn get_action_name(&self) -> &'static str {
        match self {
            Self::Merge { .. } => "merge",
            Self::Split { .. } => "split",
            Self::Drop { .. } => "drop",
            Self::Rebind { .. } => "rebind",
            Self::Accept { .. } => "accept",
            Self::Reject { .. } => "reject",
        }
    }

    /// Returns the track that the officer has selected, and the second one that the request names.
    pub fn get_tracks(&self) -> (TrackId, Option<TrackId>) {
        match *self {
            Self::Merge { track, other }
            | Self::Accept { track, other }
            | Self::Reject { track, other } => (track, Some(other)),
            Self::Split { track, .. } | Self::Drop { track } | Self::Rebind { track, .. } => {
                (track, None)
            }
        }
    }

    pub fn is_merge(&self) -> bool {
        matches!(self, Self::Merge { .. } | Self::Accept { .. })
    }

    pub fn is_separation(&self) -> bool {
        matches!(self, Self::Split { .. } | Self::Reject { .. })
    }

    /// Checks everything that needs no picture.
    pub fn validate(&self) -> Result<(), String> {
        let (track, other) = self.get_tracks();
        if let Some(id) = other.into_iter().chain([track]).find(|id| id.is_partial()) {
            return Err(format!(
                "track {id} has the ID of a partition; correct the global picture"
            ));
        }
        match self {
            _ if other == Some(track) => Err(format!("track and other are both {track}")),
            Self::Split { sources, .. }
                if !(1..=MAX_SPLIT_SOURCE_COUNT).contains(&sources.len()) =>
            {
                let count = sources.len();
                Err(format!("sources has {count} items; expected 1 to {MAX_SPLIT_SOURCE_COUNT}"))
            }
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CorrectionState {
    /// The next picture shows its effect.
    Pending,
    Active,
    /// The next picture shows its reversal, and no longer lists it.
    Undoing,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TrackCorrection {
    /// Chosen by the client, which makes the request safe to repeat.
    pub id: u64,
    pub request: CorrectionRequest,
    pub state: CorrectionState,
    /// Of the first picture that lists it. `parts` describes the tracks of that picture.
    pub cycle: Cycle,
    /// The Unix second of that picture.
    pub edit_time: i64,
    /// | request | first part | second part |
    /// |---|---|---|
    /// | merge, accept | the older track | the newer track |
    /// | split | what remains | the sources that leave |
    /// | reject | `track` | `other` |
    /// | drop | `track` | |
    /// | rebind | `track` | the track that had `address` |
    pub parts: Vec<CorrectionPart>,
    /// Between the parts of a merge, in that picture.
    pub distance_m: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CorrectionPart {
    /// The ID that it had in the picture of `TrackCorrection::cycle`, or that its split has given it.
    pub first_track: TrackId,
    /// The ID of the track that holds it now.
    pub track: TrackId,
    pub sources: Vec<Source>,
    pub address: Option<TransponderId>,
    /// Set for a stale part of a merge, which returns to this state if the merge is undone, and
    /// for a dropped track, whose movement is measured from it.
    pub stale_row: Option<StaleRow>,
}

/// The members of a `Track` with the same names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StaleRow {
    pub domain: Domain,
    pub position: FixedPoint,
    pub velocity_dm_s: [i16; 2],
    pub altitude_m: Option<i32>,
    pub accuracy_m: u32,
    pub age_cycles: u32,
    pub observation_age_s: u32,
}

impl CorrectionPart {
    pub fn from_track(track: &Track) -> Self {
        let transponder = track.identity.as_ref().and_then(|identity| identity.transponder);
        Self {
            first_track: track.id,
            track: track.id,
            sources: track.sources.to_vec(),
            address: transponder.map(|transponder| transponder.id),
            stale_row: None,
        }
    }

    /// Returns the track that `stale_row` was taken from, without its hints and its identity.
    pub fn build_stale_track(&self) -> Option<Track> {
        let row = self.stale_row?;
        Some(Track {
            id: self.first_track,
            domain: row.domain,
            position: row.position,
            velocity_dm_s: row.velocity_dm_s,
            velocity_remainder: [0; 2],
            altitude_m: row.altitude_m,
            accuracy_m: row.accuracy_m,
            age_cycles: row.age_cycles,
            observation_age_s: row.observation_age_s,
            sources: self.sources[..].into(),
            origin: None,
            possibly: Box::default(),
            identity: None,
        })
    }
}

impl From<&Track> for StaleRow {
    fn from(track: &Track) -> Self {
        let Track { domain, position, velocity_dm_s, altitude_m, accuracy_m, .. } = *track;
        let Track { age_cycles, observation_age_s, .. } = *track;
        Self {
            domain,
            position,
            velocity_dm_s,
            altitude_m,
            accuracy_m,
            age_cycles,
            observation_age_s,
        }
    }
}

impl TrackCorrection {
    pub fn has_track(&self, id: TrackId) -> bool {
        self.parts.iter().any(|part| part.track == id)
    }

    pub fn find_dropped_track(&self) -> Option<TrackId> {
        let part = self.parts.first();
        part.filter(|_| matches!(self.request, CorrectionRequest::Drop { .. })).map(|p| p.track)
    }
}

impl Record for TrackCorrection {
    fn get_key(&self) -> u64 {
        self.id
    }
}
