//! The fleet state, its distribution between neighbours, and the reports of nodes about it.
//!
//! Builds without a common protocol exchange these too, so fields may only be added.

#[cfg(test)]
mod tests;

use prost::{Message, Oneof};
use trackmesh_types::{
    Build, Cycle, FleetState, KeyChange, NodeId, ProtocolRange, Setting, SettingsOutcome,
    SettingsReport, UnitReport,
};

use super::{WireMessage, narrow_integer};
use crate::DecodeError;

/// The first byte of an unsealed frame. A sealed frame has its format version in the high four bits.
pub const FLEET_FRAME_TAG: u8 = 0xF0;
/// The first byte of a routed `ReportMessage`.
pub const FLEET_MESSAGE_TAG: u8 = 0xDE;

pub fn is_fleet_frame(bytes: &[u8]) -> bool {
    bytes.first() == Some(&FLEET_FRAME_TAG)
}

/// An unsealed frame between neighbours. Anyone can forge it.
#[derive(Clone, PartialEq, Message)]
pub struct FleetFrame {
    #[prost(uint32, tag = "1")]
    pub sender: u32,
    #[prost(oneof = "FrameBody", tags = "2, 3, 4")]
    pub body: Option<FrameBody>,
}

#[derive(Clone, PartialEq, Oneof)]
pub enum FrameBody {
    #[prost(message, tag = "2")]
    Announcement(Announcement),
    #[prost(message, tag = "3")]
    Request(StateRequest),
    #[prost(message, tag = "4")]
    Fragment(ResponseFragment),
}

#[derive(Clone, PartialEq, Message)]
pub struct Announcement {
    #[prost(fixed32, tag = "1")]
    pub authority_id: u32,
    #[prost(uint32, tag = "2")]
    pub revision: u32,
    /// Orders the states of one revision, which two epochs can issue.
    #[prost(fixed32, tag = "3")]
    pub digest: u32,
    /// The sender has all the keys of a change that is under way.
    #[prost(bool, tag = "4")]
    pub has_earlier_keys: bool,
    /// Set if the build of the sender lacks the protocol of its state.
    #[prost(message, optional, tag = "5")]
    pub incompatible_build: Option<BuildMessage>,
    /// This and `key_generation` outrank `revision`, which a restore of the roots lowers.
    #[prost(uint32, tag = "6")]
    pub revoked_count: u32,
    /// 0 without a group key, and from a build that ranks only by `revision`.
    #[prost(uint32, tag = "7")]
    pub key_generation: u32,
}

#[derive(Clone, PartialEq, Message)]
pub struct StateRequest {
    #[prost(fixed32, tag = "1")]
    pub exchange_id: u32,
    /// The first Noise message. Its payload is the certificate of the sender.
    #[prost(bytes, tag = "2")]
    pub handshake: Vec<u8>,
    /// Bit `n` is set if fragment `n` of the response has arrived.
    #[prost(uint64, tag = "3")]
    pub received_mask: u64,
}

/// A part of the second Noise message, whose payload is a `Grant`.
#[derive(Clone, PartialEq, Message)]
pub struct ResponseFragment {
    #[prost(fixed32, tag = "1")]
    pub exchange_id: u32,
    #[prost(uint32, tag = "2")]
    pub index: u32,
    #[prost(uint32, tag = "3")]
    pub count: u32,
    #[prost(bytes, tag = "4")]
    pub data: Vec<u8>,
    /// The time since the response was written, from which the delays of its keys count.
    #[prost(uint32, tag = "5")]
    pub age_ms: u32,
}

/// What a node gives a neighbour that has proved its unit key, and what it stores.
#[derive(Clone, PartialEq, Message)]
pub struct Grant {
    /// That of the sender.
    #[prost(bytes, tag = "1")]
    pub certificate: Vec<u8>,
    /// An encoded `FleetState`, passed on unchanged.
    #[prost(bytes, tag = "2")]
    pub state: Vec<u8>,
    /// Covers `state` and the last of `keys`.
    #[prost(bytes, tag = "3")]
    pub signature: Vec<u8>,
    /// Oldest first.
    #[prost(message, repeated, tag = "4")]
    pub keys: Vec<ScheduledKey>,
    /// The sender, or the node that it has `keys` from, has restarted or has skipped a key.
    #[prost(bool, tag = "5")]
    pub may_lack_keys: bool,
    /// Only stored.
    #[prost(message, repeated, tag = "6")]
    pub unmerged_states: Vec<UnmergedState>,
}

/// A signed state of another history, with changes that the present state lacks.
#[derive(Clone, PartialEq, Message)]
pub struct UnmergedState {
    #[prost(bytes, tag = "1")]
    pub state: Vec<u8>,
    /// As in `Grant`. The roots derive the group key that it covers.
    #[prost(bytes, tag = "2")]
    pub signature: Vec<u8>,
}

#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
pub struct ScheduledKey {
    /// Empty for the keys of `key_file`.
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    /// The time until frames are sealed with it.
    #[prost(uint32, tag = "2")]
    pub activation_delay_ms: u32,
    /// The time until the earlier keys are refused.
    #[prost(uint32, tag = "3")]
    pub lockout_delay_ms: u32,
}

impl std::fmt::Debug for ScheduledKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ScheduledKey(..)")
    }
}

impl WireMessage for FleetFrame {
    fn to_bytes(&self) -> Vec<u8> {
        [&[FLEET_FRAME_TAG], &self.encode_to_vec()[..]].concat()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_message(bytes.strip_prefix(&[FLEET_FRAME_TAG]).ok_or(DecodeError::Truncated)?)
    }
}

impl WireMessage for Grant {
    fn to_bytes(&self) -> Vec<u8> {
        self.encode_to_vec()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_message(bytes)
    }
}

fn decode_message<M: Message + Default>(bytes: &[u8]) -> Result<M, DecodeError> {
    M::decode(bytes).map_err(|_| DecodeError::InvalidField("fleet message"))
}

fn decode_node_id(id: u32) -> Result<NodeId, DecodeError> {
    narrow_integer(id, "node ID").map(NodeId)
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct BuildMessage {
    /// Major, minor and patch, in the three low bytes.
    #[prost(uint32, tag = "1")]
    version: u32,
    #[prost(uint32, tag = "2")]
    min_protocol: u32,
    #[prost(uint32, tag = "3")]
    max_protocol: u32,
}

impl From<Build> for BuildMessage {
    fn from(Build { version: [major, minor, patch], protocols }: Build) -> Self {
        let version = u32::from_be_bytes([0, major, minor, patch]);
        Self { version, min_protocol: protocols.min.into(), max_protocol: protocols.max.into() }
    }
}

impl TryFrom<BuildMessage> for Build {
    type Error = DecodeError;

    fn try_from(message: BuildMessage) -> Result<Self, DecodeError> {
        let [_, version @ ..] = message.version.to_be_bytes();
        let min = narrow_integer(message.min_protocol, "protocol")?;
        let max = narrow_integer(message.max_protocol, "protocol")?;
        Ok(Self { version, protocols: ProtocolRange { min, max } })
    }
}

#[derive(Message)]
struct StateMessage {
    #[prost(uint32, tag = "1")]
    revision: u32,
    #[prost(uint32, optional, tag = "2")]
    protocol: Option<u32>,
    #[prost(message, optional, tag = "3")]
    key_change: Option<KeyChangeMessage>,
    #[prost(uint32, repeated, tag = "4")]
    revoked: Vec<u32>,
    #[prost(message, repeated, tag = "5")]
    settings: Vec<SettingMessage>,
    #[prost(message, repeated, tag = "6")]
    removed_settings: Vec<SettingMessage>,
    #[prost(uint64, optional, tag = "7")]
    settings_horizon: Option<u64>,
}

#[derive(Message)]
struct KeyChangeMessage {
    #[prost(uint32, tag = "1")]
    generation: u32,
    #[prost(uint64, tag = "2")]
    cycle: u64,
    #[prost(uint32, tag = "3")]
    duration_s: u32,
}

#[derive(Message)]
struct SettingMessage {
    #[prost(uint32, optional, tag = "1")]
    unit: Option<u32>,
    #[prost(string, tag = "2")]
    key: String,
    #[prost(string, tag = "3")]
    value: String,
    #[prost(uint32, tag = "4")]
    revision: u32,
    #[prost(uint32, tag = "5")]
    revert_timeout_s: u32,
    #[prost(uint64, tag = "6")]
    cycle: u64,
}

impl WireMessage for FleetState {
    fn to_bytes(&self) -> Vec<u8> {
        let encode_setting = |setting: &Setting| SettingMessage {
            unit: setting.unit.map(|id| id.0.into()),
            key: setting.key.clone(),
            value: setting.value.clone(),
            revision: setting.revision,
            revert_timeout_s: setting.revert_timeout_s.into(),
            cycle: setting.cycle.0,
        };
        let message = StateMessage {
            revision: self.revision,
            protocol: self.protocol.map(u32::from),
            key_change: self.key_change.map(|change| KeyChangeMessage {
                generation: change.generation,
                cycle: change.cycle.0,
                duration_s: change.duration_s.into(),
            }),
            revoked: self.revoked.iter().map(|id| id.0.into()).collect(),
            settings: self.settings.iter().map(encode_setting).collect(),
            removed_settings: self.removed_settings.iter().map(encode_setting).collect(),
            settings_horizon: self.settings_horizon.map(|cycle| cycle.0),
        };
        message.encode_to_vec()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let message: StateMessage = decode_message(bytes)?;
        let decode_change = |KeyChangeMessage { generation, cycle, duration_s }| {
            let duration_s = narrow_integer(duration_s, "key change duration")?;
            Ok(KeyChange { generation, cycle: Cycle(cycle), duration_s })
        };
        let decode_setting =
            |SettingMessage { unit, key, value, revision, revert_timeout_s, cycle }| {
                let unit = unit.map(decode_node_id).transpose()?;
                let revert_timeout_s = narrow_integer(revert_timeout_s, "revert timeout")?;
                Ok(Setting { unit, key, value, revision, revert_timeout_s, cycle: Cycle(cycle) })
            };
        let decode_settings = |messages: Vec<_>| {
            messages.into_iter().map(decode_setting).collect::<Result<_, DecodeError>>()
        };
        Ok(Self {
            revision: message.revision,
            protocol: message.protocol.map(|it| narrow_integer(it, "protocol")).transpose()?,
            key_change: message.key_change.map(decode_change).transpose()?,
            revoked: message.revoked.into_iter().map(decode_node_id).collect::<Result<_, _>>()?,
            settings: decode_settings(message.settings)?,
            removed_settings: decode_settings(message.removed_settings)?,
            settings_horizon: message.settings_horizon.map(Cycle),
        })
    }
}

#[derive(Clone, PartialEq, Message)]
struct UnitMessage {
    #[prost(uint32, tag = "1")]
    id: u32,
    #[prost(message, required, tag = "2")]
    build: BuildMessage,
    #[prost(uint32, tag = "3")]
    revision: u32,
    #[prost(fixed32, optional, tag = "4")]
    authority_id: Option<u32>,
    #[prost(fixed32, tag = "5")]
    settings_digest: u32,
    /// 0: applied, 1: on trial, 2: reverted, others: rejected.
    #[prost(uint32, tag = "6")]
    settings_outcome: u32,
    #[prost(string, tag = "7")]
    rejection_reason: String,
    #[prost(uint32, repeated, tag = "8")]
    hosted_radars: Vec<u32>,
}

impl From<&UnitReport> for UnitMessage {
    fn from(report: &UnitReport) -> Self {
        let (settings_outcome, reason) = match &report.settings.outcome {
            SettingsOutcome::Applied => (0, ""),
            SettingsOutcome::OnTrial => (1, ""),
            SettingsOutcome::Reverted => (2, ""),
            SettingsOutcome::Rejected(reason) => (3, reason.as_str()),
        };
        Self {
            id: report.id.0.into(),
            build: report.build.into(),
            revision: report.revision,
            authority_id: report.authority_id,
            settings_digest: report.settings.digest,
            settings_outcome,
            rejection_reason: reason.to_owned(),
            hosted_radars: report.hosted_radars.iter().map(|id| id.0.into()).collect(),
        }
    }
}

impl TryFrom<UnitMessage> for UnitReport {
    type Error = DecodeError;

    fn try_from(message: UnitMessage) -> Result<Self, DecodeError> {
        let outcome = match message.settings_outcome {
            0 => SettingsOutcome::Applied,
            1 => SettingsOutcome::OnTrial,
            2 => SettingsOutcome::Reverted,
            _ => SettingsOutcome::Rejected(message.rejection_reason),
        };
        let hosted_radars = message.hosted_radars.into_iter().map(decode_node_id);
        Ok(Self {
            id: decode_node_id(message.id)?,
            build: message.build.try_into()?,
            revision: message.revision,
            authority_id: message.authority_id,
            settings: SettingsReport { digest: message.settings_digest, outcome },
            hosted_radars: hosted_radars.collect::<Result<_, _>>()?,
        })
    }
}

impl WireMessage for UnitReport {
    fn to_bytes(&self) -> Vec<u8> {
        UnitMessage::from(self).encode_to_vec()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_message::<UnitMessage>(bytes)?.try_into()
    }
}

/// A sealed and routed message between a node and the root tier.
#[derive(Clone, Debug, PartialEq)]
pub enum ReportMessage {
    /// To a replica, which passes it on to the leader unless it is saved.
    Report(UnitReport),
    /// The answer: a majority has saved this report.
    Saved(UnitReport),
    /// To a replica, from a neighbour of a node whose build lacks the protocol of the fleet.
    Incompatible(NodeId, Build),
    /// To a replica, until the node gets a state that has the changes of this one.
    Unmerged(UnmergedState),
}

#[derive(Message)]
struct ReportEnvelope {
    #[prost(oneof = "ReportBody", tags = "1, 2, 3, 4")]
    body: Option<ReportBody>,
}

#[derive(Oneof)]
enum ReportBody {
    #[prost(message, tag = "1")]
    Report(UnitMessage),
    #[prost(message, tag = "2")]
    Saved(UnitMessage),
    #[prost(message, tag = "3")]
    Incompatible(UnitMessage),
    #[prost(message, tag = "4")]
    Unmerged(UnmergedState),
}

impl WireMessage for ReportMessage {
    fn to_bytes(&self) -> Vec<u8> {
        let body = match *self {
            Self::Report(ref report) => ReportBody::Report(report.into()),
            Self::Unmerged(ref state) => ReportBody::Unmerged(state.clone()),
            Self::Saved(ref report) => ReportBody::Saved(report.into()),
            Self::Incompatible(id, build) => {
                ReportBody::Incompatible((&UnitReport { id, build, ..Default::default() }).into())
            }
        };
        [&[FLEET_MESSAGE_TAG], &ReportEnvelope { body: Some(body) }.encode_to_vec()[..]].concat()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let bytes = bytes.strip_prefix(&[FLEET_MESSAGE_TAG]).ok_or(DecodeError::Truncated)?;
        match decode_message::<ReportEnvelope>(bytes)?.body {
            Some(ReportBody::Report(unit)) => Ok(Self::Report(unit.try_into()?)),
            Some(ReportBody::Saved(unit)) => Ok(Self::Saved(unit.try_into()?)),
            Some(ReportBody::Incompatible(unit)) => {
                Ok(Self::Incompatible(decode_node_id(unit.id)?, unit.build.try_into()?))
            }
            Some(ReportBody::Unmerged(state)) => Ok(Self::Unmerged(state)),
            None => Err(DecodeError::InvalidField("fleet message")),
        }
    }
}
