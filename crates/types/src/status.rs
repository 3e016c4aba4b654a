//! One snapshot of a node, from which the status page and the metrics are derived.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Alignment, BiasEstimate, BoundingBox, Cycle, Duty, EpochId, FeedFault, FleetStatus, GeoPoint,
    NodeId, RadarCoverage, Scope, SpoolStatus,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Radar,
    Root,
}

/// How heads are elected, and how tracks reach them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ClusteringPolicy {
    /// Heads own regions of equal load.
    #[default]
    Balanced,
    /// A reconstruction of NU-FTG, in which a radar joins the head with the highest score.
    NuFtg,
    /// The same election, after which a radar joins the least loaded head.
    NuFtgLeastLoaded,
    /// `NuFtg`, with overloaded clusters split by position. Radars are fewer hops from their heads
    /// than under `Balanced`, but light heads break the `balance` promise and the root takes in
    /// more tracks. Use it only for comparison (`journal/clustering-regions-or-splitting.md`).
    NuFtgSplit,
    Heed,
    Leach,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub role: Role,
    pub version: String,
    pub cycle: Cycle,
    /// The Unix second at which `cycle` began.
    #[serde(default)]
    pub time: i64,
    pub position: Option<GeoPoint>,
    /// The scope of the root merge that this node reports to, if it reaches one.
    pub scope: Option<Scope>,
    /// The wall clock minus the network time.
    pub clock_offset_ms: f64,
    pub local_track_count: u32,
    /// On a radar: why its feed is unusable.
    pub feed_fault: Option<FeedFault>,
    /// The load of the last cycle, if this node is a head.
    pub head_load: Option<u32>,
    pub neighbours: Vec<NeighbourStatus>,
    #[serde(default)]
    pub channel: ChannelLoad,
    #[serde(default)]
    pub shedding: Shedding,
    /// A fingerprint of the key that this node seals with.
    #[serde(default)]
    pub key_id: u32,
    /// This node also opens frames with a second key.
    #[serde(default)]
    pub has_secondary_key: bool,
    /// The nodes in reach that seal with a key which this node lacks.
    #[serde(default)]
    pub key_mismatches: Vec<NodeId>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub frame_limits: Vec<FrameLimitStatus>,
    /// The nodes that shed or delay AIS or ADS-B: all on the node that runs the root merge, and
    /// elsewhere at most this one.
    #[serde(default)]
    pub transponder_losses: Vec<TransponderLoss>,
    /// The recorded pictures of partitions.
    #[serde(default)]
    pub spool: SpoolStatus,
    /// On the node that runs the root merge: every head. Elsewhere: the heads nearby.
    pub heads: Vec<HeadStatus>,
    /// On the node that runs the root merge: every radar. Elsewhere: empty.
    pub radars: Vec<RadarStatus>,
    pub replica: Option<ReplicaStatus>,
    #[serde(default)]
    pub fleet: Option<FleetStatus>,
    /// Totals since the start of the process, such as `frames_replayed` or `relayed_bytes`.
    pub counters: BTreeMap<String, u64>,
}

/// A limit or a missing position keeps transponder messages of a node out of the picture.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransponderLoss {
    pub node: NodeId,
    /// The messages that were dropped since the last minute without one.
    pub dropped_count: u64,
    /// The longest time for which a fix has waited for airtime.
    pub backlog_s: u64,
    /// The beacons that are in distress and have stated no position.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unlocated_mmsis: Vec<u32>,
}

impl TransponderLoss {
    /// A longer wait makes the track of a ship under way stale.
    const MAX_BACKLOG_S: u64 = 8;

    /// Returns `None` if the values are no loss.
    pub fn new(
        node: NodeId,
        dropped_count: u64,
        backlog_s: u64,
        unlocated_mmsis: Vec<u32>,
    ) -> Option<Self> {
        let loss = Self { node, dropped_count, backlog_s, unlocated_mmsis };
        (loss.is_at_limit() || !loss.unlocated_mmsis.is_empty()).then_some(loss)
    }

    pub fn is_at_limit(&self) -> bool {
        self.dropped_count > 0 || self.backlog_s > Self::MAX_BACKLOG_S
    }
}

/// What a radar left out of its last cycle to save airtime.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shedding {
    /// Tracks whose targets other radars report.
    pub redundant_count: u32,
    /// Surface tracks that skip the cycle, at half their update rate.
    #[serde(default)]
    pub skipped_count: u32,
    /// New tracks that wait for their turn or for their label.
    pub waiting_count: u32,
    /// Young tracks in a flood of clutter.
    pub clutter_count: u32,
    /// Of the cycles between two label requests.
    pub omitted_request_count: u32,
}

/// How busy the radio channel around a node was in the last second. Each value is the largest of
/// the node and its neighbours.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChannelLoad {
    /// The share of the time in which a radio sent, received or waited for the channel. Near 1,
    /// more is offered than the channel carries.
    pub busy_share: f32,
    /// The longest time that tracks waited for their first transmission.
    pub queue_delay_ms: u32,
}

/// A link that drops frames of the configured `mtu_bytes`, so that the node sends them in segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameLimitStatus {
    pub id: NodeId,
    pub is_backbone: bool,
    /// The longest UDP payload that has arrived over that link since.
    pub max_bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NeighbourStatus {
    pub id: NodeId,
    /// The estimated probability that a frame and its acknowledgement both arrive.
    pub quality: f32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeadStatus {
    pub id: NodeId,
    pub load: u32,
    /// Boxes whose union covers the tracks of the head.
    pub region: Vec<BoundingBox>,
}

/// A radar that misses a cycle or two is normal on a lossy radio. From this age on it is silent.
pub const SILENT_AGE_CYCLES: u32 = 3;

/// One radar of the roster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RadarStatus {
    pub id: NodeId,
    /// `None` until the radar has reported a position.
    pub position: Option<GeoPoint>,
    /// As in `RadarCoverage`.
    pub age_cycles: u32,
    #[serde(default)]
    pub duty: Duty,
    pub track_count: u32,
    pub health: RadarHealth,
    pub bias: BiasEstimate,
    /// The root-mean-square distance from its tracks to those of other radars.
    pub residual_m: f32,
    /// The share of its tracks that no other radar holds.
    pub unconfirmed_share: f32,
    /// The young tracks that it withholds as a flood of clutter, besides `track_count`.
    #[serde(default)]
    pub clutter_count: u32,
    /// Two running nodes use this ID.
    pub duplicate_id: bool,
    /// The gross errors that are being corrected, if there are any.
    #[serde(default)]
    pub misalignment: Option<Alignment>,
    /// Its tracks disagree with those of the other radars, and no correction has resolved that.
    #[serde(default)]
    pub contradicted: bool,
    /// The error that it may have beyond `misalignment`. It widens `accuracy_m`, and is not corrected.
    #[serde(default)]
    pub suspected_misalignment: Option<Alignment>,
}

impl RadarStatus {
    pub fn is_on_duty(&self) -> bool {
        self.duty == Duty::OnDuty
    }

    pub fn was_heard(&self) -> bool {
        self.age_cycles != RadarCoverage::NEVER_HEARD_AGE
    }

    pub fn is_silent(&self) -> bool {
        self.age_cycles >= SILENT_AGE_CYCLES
    }
}

/// What a radar reports about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RadarHealth {
    pub feed_ok: bool,
    /// Why `feed_ok` is false, if the radar has said so.
    pub feed_fault: Option<FeedFault>,
    /// Major, minor and patch.
    pub version: [u8; 3],
    /// A fingerprint of the key that the radar seals with.
    pub key_id: u32,
    /// The radar also opens frames with a second key.
    #[serde(default)]
    pub has_secondary_key: bool,
    /// As in its `SensorProfile`.
    #[serde(default)]
    pub has_unit_track: bool,
    pub clock_offset_ms: i32,
    /// The neighbour through which the radar reaches the root.
    pub next_hop: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ReplicaState {
    Recovering,
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PartialHistory {
    Temporary,
    /// No member can supply the missing cycles.
    Unrecoverable,
    /// The log conflicts with that of other members of its epoch, so its cycles name no one picture.
    Conflicting,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The default from an earlier release.
    #[serde(default)]
    pub epoch: EpochStatus,
    pub state: ReplicaState,
    pub leader: Option<NodeId>,
    pub members: Vec<NodeId>,
    pub newest_saved_cycle: Option<Cycle>,
    /// Whether the archive holds every saved cycle within the retention limit.
    pub history_complete: bool,
    /// Set if the history is not complete, but the archive can tell which older cycles it lacks.
    pub partial_history: Option<PartialHistory>,
    /// What recovery is waiting for, in one sentence.
    pub waiting_for: Option<String>,
    /// It works and knows of no gap, and waits only for the routine check of its checksums.
    #[serde(default)]
    pub is_only_checking: bool,
    /// At the present growth of the archive. `None` if the retention limit prevents it.
    pub disk_full_in_days: Option<f64>,
    /// What this replica sees wrong with the members. `None` from an earlier release.
    pub member_faults: Option<Vec<MemberFault>>,
    /// The absent members without which the others can restart.
    #[serde(default)]
    pub excluded_members: Vec<NodeId>,
    #[serde(default)]
    pub slow_links: Vec<SlowLink>,
    /// It has lately heard that the majority has saved several cycles more, and still lacks them. Or it
    /// is an only member that has stopped for a later history.
    #[serde(skip)]
    pub is_lagging: bool,
    /// The newest saved cycle of its leader, while it reaches that or leads, and the leader states
    /// that it cannot save in time: its epoch is retired, or its majority is stalled or lost.
    #[serde(skip)]
    pub idle_leader_cycle: Option<Cycle>,
}

impl SpoolStatus {
    /// Makes `replica`, which describes the saved cycles, describe the pictures of partitions too.
    pub fn extend_replica_status(&self, replica: &mut ReplicaStatus) {
        if !self.is_incomplete {
            return;
        }
        if std::mem::take(&mut replica.history_complete)
            || replica.partial_history == Some(PartialHistory::Unrecoverable)
        {
            replica.partial_history = Some(PartialHistory::Temporary);
        }
        if replica.waiting_for.is_none() || replica.is_only_checking {
            replica.is_only_checking = !self.is_behind && replica.state != ReplicaState::Recovering;
            if self.is_behind {
                let nodes =
                    Vec::from_iter(self.awaited_roots.iter().map(NodeId::to_string)).join(", ");
                replica.waiting_for =
                    Some(format!("the pictures of partitions from replicas {nodes}"));
            } else if replica.is_only_checking {
                replica.waiting_for.get_or_insert("the check of the pictures of partitions".into());
            }
        }
    }
}

/// A follower that receives the log too slowly to serve the pictures, as its leader measures it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowLink {
    pub id: NodeId,
    /// The age of the oldest entry that it lacks.
    pub delay_s: u64,
    pub delivered_bit_s: u64,
    /// One picture a second, without the overhead of frames.
    pub required_bit_s: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochStatus {
    /// The epoch that the replica pins.
    pub id: EpochId,
    /// An operator has ended its pictures.
    pub is_retired: bool,
    /// The epoch of another history that saves at the same time.
    pub conflicts_with: Option<EpochId>,
    pub foreign_replicas: Vec<ForeignReplica>,
}

/// A replica that is heard, and that pins another epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForeignReplica {
    pub id: NodeId,
    pub epoch: EpochId,
    pub is_saving: bool,
    pub newest_saved_cycle: Option<Cycle>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberFault {
    pub id: NodeId,
    pub kind: MemberFaultKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberFaultKind {
    Unreachable,
    CannotWrite,
    SlowDisk,
    Recovering,
    /// Two running nodes use its ID.
    DuplicateId,
    /// It pins another epoch.
    OtherEpoch,
    /// Its log conflicts with that of the reporting replica.
    ConflictingLog,
}
