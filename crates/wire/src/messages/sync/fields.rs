//! The fields of requests and replies that have a type of their own.

use prost::Message;
use trackmesh_types::{
    Alignment, BiasEstimate, Cycle, Domain, FixedPoint, NodeId, Scope, Source, Track, TrackId,
};

use crate::{
    DecodeError,
    messages::{WireMessage, narrow_integer},
    report::bias::{decode_bias, encode_bias},
};

/// Absent in the global scope.
#[derive(Clone, PartialEq, Message)]
pub struct PartitionMessage {
    #[prost(uint32, tag = "1")]
    root: u32,
    #[prost(uint64, tag = "2")]
    since: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct AlignmentMessage {
    #[prost(float, tag = "1")]
    heading_deg: f32,
    #[prost(float, tag = "2")]
    east_m: f32,
    #[prost(float, tag = "3")]
    north_m: f32,
}

/// A radar also stores it on its disk.
#[derive(Clone, PartialEq, Message)]
pub struct KnownErrorsMessage {
    #[prost(uint32, tag = "1")]
    pub boot: u32,
    #[prost(message, optional, tag = "2")]
    pub declared: Option<AlignmentMessage>,
    #[prost(message, optional, tag = "3")]
    pub correction: Option<AlignmentMessage>,
    #[prost(message, optional, tag = "4")]
    pub bias: Option<AlignmentMessage>,
    #[prost(message, optional, tag = "5")]
    pub suspected_error: Option<AlignmentMessage>,
    /// Of a displacement, like `stated`.
    #[prost(message, optional, tag = "6")]
    pub origin: Option<DatedPositionMessage>,
    #[prost(message, optional, tag = "7")]
    pub stated: Option<DatedPositionMessage>,
    #[prost(uint32, tag = "8")]
    pub range_sigma_m: u32,
    #[prost(int32, tag = "9")]
    pub common_heading_cdeg: i32,
    #[prost(int32, tag = "10")]
    pub common_offset_m: i32,
}

impl WireMessage for KnownErrorsMessage {
    fn to_bytes(&self) -> Vec<u8> {
        self.encode_to_vec()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::decode(bytes).map_err(|_| DecodeError::InvalidField("known errors"))
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct DatedPositionMessage {
    #[prost(sint32, tag = "1")]
    pub lat_e5: i32,
    #[prost(sint32, tag = "2")]
    pub lon_e5: i32,
    #[prost(uint64, tag = "3")]
    pub cycle: u64,
}

/// A track of one source, as of its last cycle.
#[derive(Clone, PartialEq, Message)]
pub struct LastStateMessage {
    #[prost(sint64, tag = "1")]
    lag: i64,
    #[prost(uint64, tag = "2")]
    id: u64,
    /// An index in `DOMAINS`.
    #[prost(uint32, tag = "3")]
    domain: u32,
    /// Latitude and longitude, then east and north of `velocity_dm_s` and of `velocity_remainder`.
    #[prost(sint32, repeated, tag = "4")]
    kinematics: Vec<i32>,
    #[prost(sint32, optional, tag = "5")]
    altitude_m: Option<i32>,
    #[prost(uint32, tag = "6")]
    accuracy_m: u32,
    #[prost(uint32, tag = "7")]
    age_cycles: u32,
    #[prost(uint32, tag = "8")]
    observation_age_s: u32,
    /// Radar, boot and track number.
    #[prost(uint32, repeated, tag = "9")]
    source: Vec<u32>,
}

const DOMAINS: [Domain; 3] = [Domain::Surface, Domain::Air, Domain::Unknown];

/// Returns the lag of `other` in a message of `cycle`.
pub fn encode_lag(cycle: Cycle, other: Cycle) -> i64 {
    cycle.0.wrapping_sub(other.0) as i64
}

pub fn decode_lag(cycle: Cycle, lag: i64) -> Cycle {
    Cycle(cycle.0.wrapping_sub(lag as u64))
}

pub fn encode_scope(scope: Scope) -> Option<PartitionMessage> {
    let Scope::Partial { root, since } = scope else { return None };
    Some(PartitionMessage { root: root.0.into(), since: since.0 })
}

pub fn decode_scope(partition: Option<&PartitionMessage>) -> Result<Scope, DecodeError> {
    let Some(&PartitionMessage { root, since }) = partition else { return Ok(Scope::Global) };
    Ok(Scope::Partial {
        root: NodeId(narrow_integer(root, "partition root")?),
        since: Cycle(since),
    })
}

/// It has the resolution of a report, so the radar states exactly the bias that it has applied.
pub fn encode_bias_estimate(estimate: &BiasEstimate) -> Vec<i64> {
    let (mean_codes, error_codes) = encode_bias(estimate);
    [&mean_codes[..], &error_codes].concat()
}

/// Returns `None` if `codes` has too few values, and ignores any further ones.
pub fn decode_bias_estimate(codes: &[i64]) -> Option<BiasEstimate> {
    let (&mean_codes, rest) = codes.split_first_chunk()?;
    Some(decode_bias((mean_codes, *rest.first_chunk()?)))
}

pub fn encode_alignment(alignment: Alignment) -> AlignmentMessage {
    let Alignment { heading_deg, offset_m: [east_m, north_m] } = alignment;
    AlignmentMessage { heading_deg, east_m, north_m }
}

pub fn decode_alignment(message: &AlignmentMessage) -> Result<Alignment, DecodeError> {
    let &AlignmentMessage { heading_deg, east_m, north_m } = message;
    let is_finite = [heading_deg, east_m, north_m].iter().all(|value| value.is_finite());
    (is_finite.then_some(Alignment { heading_deg, offset_m: [east_m, north_m] }))
        .ok_or(DecodeError::InvalidField("alignment"))
}

/// `cycle` is that of the request. Only the first source of the track is encoded.
pub fn encode_last_state(cycle: Cycle, (last_cycle, track): &(Cycle, Track)) -> LastStateMessage {
    let position = [track.position.lat_e5, track.position.lon_e5];
    let flatten = |source: &Source| vec![source.radar.0.into(), source.boot, source.number.into()];
    LastStateMessage {
        lag: encode_lag(cycle, *last_cycle),
        id: track.id.0,
        domain: DOMAINS.iter().position(|&domain| domain == track.domain).unwrap_or(0) as u32,
        kinematics: [
            position,
            track.velocity_dm_s.map(i32::from),
            track.velocity_remainder.map(i32::from),
        ]
        .concat(),
        altitude_m: track.altitude_m,
        accuracy_m: track.accuracy_m,
        age_cycles: track.age_cycles,
        observation_age_s: track.observation_age_s,
        source: track.sources.first().map(flatten).unwrap_or_default(),
    }
}

pub fn decode_last_state(
    cycle: Cycle,
    state: &LastStateMessage,
) -> Result<(Cycle, Track), DecodeError> {
    const FIELD: &str = "last state";
    let (
        &[lat_e5, lon_e5, east, north, east_rest, north_rest],
        &[radar, boot, number],
        Some(&domain),
    ) = (&state.kinematics[..], &state.source[..], DOMAINS.get(state.domain as usize))
    else {
        return Err(DecodeError::InvalidField(FIELD));
    };
    let (radar, number) = (NodeId(narrow_integer(radar, FIELD)?), narrow_integer(number, FIELD)?);
    let track = Track {
        id: TrackId(state.id),
        domain,
        position: FixedPoint { lat_e5, lon_e5 },
        velocity_dm_s: [narrow_integer(east, FIELD)?, narrow_integer(north, FIELD)?],
        velocity_remainder: [narrow_integer(east_rest, FIELD)?, narrow_integer(north_rest, FIELD)?],
        altitude_m: state.altitude_m,
        accuracy_m: state.accuracy_m,
        age_cycles: state.age_cycles,
        observation_age_s: state.observation_age_s,
        sources: [Source { radar, boot, number }].into(),
        origin: None,
        possibly: Box::default(),
        identity: None,
    };
    Ok((decode_lag(cycle, state.lag), track))
}
