//! The messages between replicas. The types of the same names in `trackmesh-replication` describe
//! the fields, and the archive has its own encoding of them.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trackmesh_types::{Cycle, EpochId, Instant, NodeId};

use super::positional::PositionalMessage;

#[derive(Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub epoch: EpochId,
    pub sender: Incarnation,
    pub body: Body,
}

impl PositionalMessage for Envelope {
    const PREFIX: &[u8] = &[4];
    type Extension = StatusExtension;
}

/// The later fields of `Status`. Every other body has the default.
#[derive(Clone, prost::Message)]
pub struct StatusExtension {
    /// The sender keeps the exclusions of its log when it coordinates a comparison of logs. Stated
    /// only while it could: it has a log, and no leader. Also stated with a blank disk, to tell it from
    /// c7adeaa.
    #[prost(bool, tag = "1")]
    pub supports_exclusion: bool,
    /// The newest membership in the sender's log excludes the sender.
    #[prost(bool, tag = "2")]
    pub is_excluded: bool,
    /// The epochs that the sender's has superseded. Empty if that is retired, and for a receiver
    /// that is known to pin it.
    #[prost(fixed64, repeated, tag = "3")]
    pub superseded_epochs: Vec<u64>,
    /// The members that the sender does not reach, and that are not excluded yet.
    #[prost(uint32, repeated, tag = "4")]
    pub absent_members: Vec<u32>,
    /// The sender is an only member, and its log has the receiver as a former one. False if its
    /// epoch is retired.
    #[prost(bool, tag = "10")]
    pub has_replaced_receiver: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

#[derive(Debug, Serialize, Deserialize)]
pub enum Body {
    Raft(Box<RaftMessage>),
    Relayed { leader: Incarnation, hops: Vec<Hop>, message: Box<RaftMessage> },
    Commit(LogPosition),
    Receipt { term: u64, index: u64 },
    Status(Status),
    Proposal(Proposal),
    HistoryRequest { gap: HistoryGap, max_bytes: u32 },
    HistoryResponse { chunk: Option<Box<HistoryChunk>> },
    Command { command: Command, term: u64, status_sent_at: Instant },
    Chunk(Chunk),
    ChunkAcknowledgement { message_id: u64, chunk_count: u64 },
    Synced(LogPosition),
    LogRequest { source: Incarnation, position: LogPosition, committed_index: u64 },
    SlowLinks(Vec<u8>),
    LinkProbe { sent_at: Instant, padding: Bytes },
    LinkProbeReply { sent_at: Instant },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    pub receiver: Incarnation,
    pub term: u64,
    pub kind: u8,
    pub position: LogPosition,
    pub commit: LogPosition,
    pub reject_hint: Option<u64>,
    pub context: Bytes,
    pub entries: Vec<Entry>,
    pub checkpoint: Option<Checkpoint>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Entry {
    pub position: LogPosition,
    pub payload: Payload,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Payload {
    Empty,
    Picture(EncodedPicture),
    Membership(Membership),
    Retention(Option<u64>),
    Expiry(Cycle),
    EpochStart(Box<EpochBranch>),
    Retirement,
    Supersession(EpochId),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EncodedPicture {
    pub cycle: Cycle,
    pub bytes: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Membership {
    pub voters: Vec<Incarnation>,
    pub outgoing_voters: Vec<Incarnation>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EpochBranch {
    pub id: EpochId,
    pub min_cycle: Cycle,
    pub members: Vec<NodeId>,
    pub omitted: Vec<NodeId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    pub position: LogPosition,
    pub group: GroupState,
    pub picture: Option<EncodedPicture>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GroupState {
    pub membership: Membership,
    pub retention_cycles: Option<u64>,
    pub expired_before: Cycle,
    pub term_starts: Vec<LogPosition>,
    pub epoch: EpochState,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EpochState {
    pub id: EpochId,
    pub min_cycle: Cycle,
    pub is_retired: bool,
    pub superseded: Vec<EpochId>,
    pub former_members: Vec<NodeId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Hop {
    pub parent: NodeId,
    pub receiver: Incarnation,
    pub depth: u8,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Status {
    pub sent_at: Instant,
    pub echo: Option<Echo>,
    pub standing: Standing,
    pub history: Box<HistoryReport>,
    pub measured_round_trip: Duration,
    pub distances: Distances,
    pub majority_age: Option<Duration>,
    pub is_backlogged: bool,
    pub deletion_limit: Cycle,
    pub has_degraded_link: bool,
    pub promise: Option<RoundId>,
    pub is_term_synced: bool,
    pub disk_speed: DiskSpeed,
    pub settings: Option<Box<LeaderSettings>>,
    pub pending_limit: Option<PendingLimit>,
    pub is_saving: bool,
    pub rival_epoch: Option<EpochId>,
    pub earlier_epochs: Vec<EpochId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Echo {
    pub incarnation: Incarnation,
    pub sent_at: Instant,
    pub held_for: Duration,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Standing {
    pub incarnation: Incarnation,
    pub term: u64,
    pub position: LogPosition,
    pub is_voter: bool,
    pub knows_leader: bool,
    pub can_write: bool,
    pub is_blank: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HistoryReport {
    pub lineage: Lineage,
    pub is_truncated: bool,
    pub members: Vec<NodeId>,
    pub is_restored: bool,
    pub sample: Option<CycleSample>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Lineage {
    pub term_starts: Vec<LogPosition>,
    pub last_index: u64,
    pub committed_index: u64,
    pub newest_cycle: Option<Cycle>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CycleSample {
    pub index: u64,
    pub cycle: Option<Cycle>,
    pub expired_before: Cycle,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Distances(pub Vec<(NodeId, u16)>);

#[derive(Debug, Serialize, Deserialize)]
pub struct RoundId {
    pub coordinator: Incarnation,
    pub term: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum DiskSpeed {
    Fast,
    Slow,
    Stalled,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LeaderSettings {
    pub members: Vec<NodeId>,
    pub is_membership_changing: bool,
    pub inactive_members: Vec<NodeId>,
    pub retention_cycles: Option<u64>,
    pub is_retention_changing: bool,
    pub retention_index: u64,
    pub is_retired: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PendingLimit {
    pub retention_cycles: Option<u64>,
    pub applied_index: u64,
    pub is_requested: bool,
    pub is_stored: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub round: RoundId,
    pub position: LogPosition,
    pub participants: Vec<Incarnation>,
    pub superseded: Vec<(Incarnation, LogPosition)>,
    pub members: Vec<NodeId>,
    pub former_members: Vec<NodeId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HistoryGap {
    pub after_index: u64,
    pub last_index: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HistoryChunk {
    pub checkpoint: Option<Checkpoint>,
    pub entries: Vec<Entry>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    ReplaceMember { old: NodeId, new: NodeId },
    SetRetention(Option<u64>),
    Retire,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub message_id: u64,
    pub index: u64,
    pub count: u64,
    pub bytes: Bytes,
}
