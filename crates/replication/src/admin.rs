//! The requests of an operator to a running replica.

use serde::{Deserialize, Serialize};
use trackmesh_types::{Cycle, EpochId, NodeId, ReplicaStatus};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    GetStatus,
    /// Passes the command to the leader. Repeat it until `GroupStatus::is_command_complete`.
    Submit(Command),
    /// Asks whether a new epoch can begin from the log of this replica. Repeat it until
    /// `GroupStatus::is_command_complete`.
    PrepareBranch,
    /// Has the replica fill the gaps of its history also without a vote. `PrepareBranch` then waits
    /// for all that the reachable replicas can supply.
    FetchHistory,
}

/// A change to the replicated settings. Each is idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Makes `new` a member once it has caught up, in place of `old`.
    ReplaceMember { old: NodeId, new: NodeId },
    /// Sets the number of cycles to keep. `None` keeps all.
    SetRetention(Option<u64>),
    /// Ends the pictures of the epoch for good.
    Retire,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(
    clippy::large_enum_variant,
    reason = "a command has one response, which is rarely a refusal"
)]
pub enum AdminResponse {
    Accepted(GroupStatus),
    Refused(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// Its `members` are those of the leader, if this replica reaches one.
    pub replica: ReplicaStatus,
    /// The other replicas that this one hears and is heard by.
    pub reachable: Vec<NodeId>,
    /// Without a leader, the members and the retention limit can be out of date.
    pub is_leader_reachable: bool,
    /// The epoch has saved a picture of its own.
    pub has_saved_in_epoch: bool,
    /// The log is empty, or as `root restore` wrote it, so its members may be out of date.
    pub is_log_restored: bool,
    /// The members and reachable replicas that may hold history that this one lacks. `None` if it has
    /// no gap, and empty if no replica can fill its gaps.
    #[serde(default)]
    pub history_sources: Option<Vec<NodeId>>,
    /// The newest saved cycle of this replica or a reachable one. A full disk stops only the own.
    #[serde(default)]
    pub newest_heard_cycle: Option<Cycle>,
    /// The station whose command has retired the epoch. Only a resize there may continue it.
    #[serde(default)]
    pub retirer: Option<NodeId>,
    /// The epoch saves no lower cycle.
    #[serde(default)]
    pub min_cycle: Cycle,
    /// For other epochs that this replica hears: the last cycle that both have, if it is known.
    #[serde(default)]
    pub common_cycles: Vec<(EpochId, Cycle)>,
    /// Full disks prevent commits, and the reachable members can take a pending retention limit.
    #[serde(default)]
    pub is_blocked_by_full_disks: bool,
    /// The replicas of any epoch that this one hears, and that are known to run c7adeaa.
    #[serde(default)]
    pub released_replicas: Vec<NodeId>,
    pub retention_cycles: Option<u64>,
    /// Full disks have kept `retention_cycles` out of the log so far.
    pub is_retention_pending: bool,
    /// The submitted command is committed, and a new member votes and can write. While a full disk
    /// prevents commits: the limit is pending on every reachable member, and stored on a majority.
    pub is_command_complete: bool,
}

/// Returns the sorted members after `Command::ReplaceMember`, or why it is invalid.
pub(crate) fn replace_member(
    members: &[NodeId],
    old: NodeId,
    new: NodeId,
) -> Result<Vec<NodeId>, String> {
    let mut result: Vec<NodeId> = members.iter().copied().filter(|&id| id != old).collect();
    match (members.contains(&old), members.contains(&new)) {
        (true, false) => result.push(new),
        (false, true) => {}
        // A crash during the replacement of a single replica leaves both as members.
        (true, true) if result == [new] => {}
        (true, true) => return Err(format!("replica {new} is already a member")),
        (false, false) => return Err(format!("replica {old} is not a member")),
    }
    result.sort_unstable();
    Ok(result)
}
