//! What the event log keeps of one picture at a client on a radar.

use serde::{Deserialize, Serialize};
use trackmesh_types::{Area, Cycle, EndedTrack, NodeId, Scope, TrackId, UnixTime};

use super::PictureDigest;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewRecord {
    pub server: NodeId,
    pub scope: Scope,
    /// The cycle in `scope`, and the cycle that the client saw.
    pub cycle: Cycle,
    pub client_cycle: Cycle,
    pub picture_time: UnixTime,
    pub area: Area,
    pub reset: bool,
    /// The wrapping sum of the digests of the tracks in `area`.
    pub track_digest: u64,
    /// Covers the radars, the roster, the beacons without a position, the time and the epoch.
    pub context_digest: u64,
    /// The ends that the client was told, of the tracks of its previous view.
    pub ended: Vec<EndedTrack>,
    /// The other tracks of its previous view that this one lacks.
    pub departed: Vec<TrackId>,
    /// A stored picture with the tracks of this partial view that no earlier view had.
    pub fragment: Option<PictureDigest>,
}
