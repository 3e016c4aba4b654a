//! The requests of an operator to a running replica.

use serde::{Deserialize, Serialize};
use trackmesh_types::{NodeId, ReplicaStatus};

use crate::MAX_MEMBER_COUNT;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    GetStatus,
    /// Passes the command to the leader. Repeat it until `GroupStatus::is_command_complete`.
    Submit(Command),
    /// Continues with the replicas that this one reaches. Loses the cycles that only others hold.
    ForceRecovery,
}

/// A change to the replicated settings. Each is idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Makes `new` a member once it has caught up, in place of `old` if that is given.
    ReplaceMember { old: Option<NodeId>, new: NodeId },
    /// Sets the number of cycles to keep. `None` keeps all.
    SetRetention(Option<u64>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    /// The newest saved picture is of the current term, so it follows every earlier recovery.
    pub has_saved_in_term: bool,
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
    old: Option<NodeId>,
    new: NodeId,
) -> Result<Vec<NodeId>, String> {
    let is_old_member = old.is_some_and(|old| members.contains(&old));
    let mut result: Vec<NodeId> = members.iter().copied().filter(|&id| Some(id) != old).collect();
    match (members.contains(&new), old) {
        // A crash during the replacement of a single replica leaves both as members.
        (true, _) if result == [new] => {}
        (true, _) if is_old_member => return Err(format!("replica {new} is already a member")),
        (true, _) => {}
        (false, Some(old)) if !is_old_member => {
            return Err(format!("replica {old} is not a member"));
        }
        (false, _) => result.push(new),
    }
    if result.len() > MAX_MEMBER_COUNT {
        return Err(format!("the root tier has at most {MAX_MEMBER_COUNT} members"));
    }
    result.sort_unstable();
    Ok(result)
}
