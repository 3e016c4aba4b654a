//! The JSON form of an officer's correction, as it is requested and as it is listed.

use serde::{Deserialize, Serialize};
use trackmesh_types::{
    Boot, CorrectionRequest, CorrectionState, NodeId, Source, TrackCorrection, TrackId,
    TrackNumber, TransponderId,
};

use crate::json::IdText;

#[derive(Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum RequestJson {
    Merge {
        track: String,
        other: String,
    },
    Split {
        track: String,
        sources: Vec<(NodeId, Boot, TrackNumber)>,
    },
    Drop {
        track: String,
    },
    Rebind {
        track: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        mmsi: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        icao: Option<String>,
    },
    Accept {
        track: String,
        other: String,
    },
    Reject {
        track: String,
        other: String,
    },
}

impl RequestJson {
    pub fn to_request(&self) -> Result<CorrectionRequest, String> {
        let parse_id =
            |text: &str| text.trim().parse::<TrackId>().map_err(|error| error.to_string());
        Ok(match self {
            Self::Merge { track, other } => {
                CorrectionRequest::Merge { track: parse_id(track)?, other: parse_id(other)? }
            }
            Self::Split { track, sources } => {
                let sources =
                    sources.iter().map(|&(radar, boot, number)| Source { radar, boot, number });
                CorrectionRequest::Split { track: parse_id(track)?, sources: sources.collect() }
            }
            Self::Drop { track } => CorrectionRequest::Drop { track: parse_id(track)? },
            Self::Rebind { track, mmsi, icao } => {
                let address = parse_address(mmsi.as_deref(), icao.as_deref())?;
                CorrectionRequest::Rebind { track: parse_id(track)?, address }
            }
            Self::Accept { track, other } => {
                CorrectionRequest::Accept { track: parse_id(track)?, other: parse_id(other)? }
            }
            Self::Reject { track, other } => {
                CorrectionRequest::Reject { track: parse_id(track)?, other: parse_id(other)? }
            }
        })
    }
}

/// Exactly one of `mmsi` and `icao` must be given.
pub fn parse_address(mmsi: Option<&str>, icao: Option<&str>) -> Result<TransponderId, String> {
    match (mmsi, icao) {
        (Some(text), None) => TransponderId::parse_mmsi(text),
        (None, Some(text)) => TransponderId::parse_icao(text),
        _ => Err("expected exactly one of mmsi and icao".into()),
    }
}

impl From<&CorrectionRequest> for RequestJson {
    fn from(request: &CorrectionRequest) -> Self {
        let (track, other) = request.get_tracks();
        let (track, other) =
            (track.to_string(), other.map(|id| id.to_string()).unwrap_or_default());
        match request {
            CorrectionRequest::Merge { .. } => Self::Merge { track, other },
            CorrectionRequest::Split { sources, .. } => {
                let sources =
                    sources.iter().map(|source| (source.radar, source.boot, source.number));
                Self::Split { track, sources: sources.collect() }
            }
            CorrectionRequest::Drop { .. } => Self::Drop { track },
            CorrectionRequest::Rebind { address, .. } => {
                let is_mmsi = matches!(address, TransponderId::Mmsi(_));
                let [mmsi, icao] =
                    [is_mmsi, !is_mmsi].map(|is_kind| is_kind.then(|| address.to_string()));
                Self::Rebind { track, mmsi, icao }
            }
            CorrectionRequest::Accept { .. } => Self::Accept { track, other },
            CorrectionRequest::Reject { .. } => Self::Reject { track, other },
        }
    }
}

#[derive(Serialize)]
pub struct CorrectionJson {
    id: u64,
    #[serde(flatten)]
    request: RequestJson,
    state: CorrectionState,
    edit_time: i64,
    /// The tracks that it binds now.
    tracks: Vec<IdText>,
}

impl From<&TrackCorrection> for CorrectionJson {
    fn from(correction: &TrackCorrection) -> Self {
        let TrackCorrection { id, state, edit_time, .. } = *correction;
        let mut tracks: Vec<_> = correction.parts.iter().map(|part| IdText(part.track)).collect();
        tracks.dedup_by_key(|id| id.0);
        Self { id, request: (&correction.request).into(), state, edit_time, tracks }
    }
}
