//! Epochs: the histories that an operator has named.
//!
//! Each epoch is an independent Raft group with a constant number of members. A station pins one,
//! and keeps the others as read-only archives. An epoch begins on one station, as a copy of its log
//! with the entries of `EpochBranch::create_entries`.

use serde::{Deserialize, Serialize};
use trackmesh_types::{Cycle, EpochId, NodeId};

/// Bounds each list of earlier epochs, and that of former members. The oldest item is dropped.
pub const MAX_EARLIER_COUNT: usize = 32;

/// In `EpochState::superseded`, this plus a node ID names the station whose command retires the epoch.
/// c7adeaa applies and saves such an entry, and can decode no new kind of payload.
const RETIRER_PREFIX: u64 = 0x7265_7469_7265_0000;

/// Returns the value of a `Payload::Supersession` that names `node` as the retirer.
pub(crate) fn encode_retirer(node: NodeId) -> EpochId {
    EpochId(RETIRER_PREFIX | u64::from(node.0))
}

fn decode_retirer(epoch: &EpochId) -> Option<NodeId> {
    u16::try_from(epoch.0 ^ RETIRER_PREFIX).ok().map(NodeId)
}

/// Makes `item` the newest of `list`.
pub(crate) fn push_newest<T: PartialEq>(list: &mut Vec<T>, item: T) {
    list.retain(|other| *other != item);
    list.push(item);
    list.drain(..list.len().saturating_sub(MAX_EARLIER_COUNT));
}

/// The operator's choice for one station. It is stored apart from the archive, so a lost or
/// rolled-back disk does not change it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EpochPin {
    pub epoch: EpochId,
    /// The epochs that the station pinned before, oldest first.
    pub earlier_epochs: Vec<EpochId>,
}

impl EpochPin {
    pub fn move_to(&mut self, epoch: EpochId) {
        push_newest(&mut self.earlier_epochs, std::mem::replace(&mut self.epoch, epoch));
        self.earlier_epochs.retain(|&earlier| earlier != epoch);
    }
}

/// What the log has recorded about its epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochState {
    pub id: EpochId,
    /// The epoch saves no lower cycle.
    pub min_cycle: Cycle,
    /// The epoch saves no further picture.
    pub is_retired: bool,
    /// The epochs that a member has left for this one. A member that pins one of them again runs on
    /// an image of its machine, and counts as a lost disk. See also `RETIRER_PREFIX`.
    pub superseded: Vec<EpochId>,
    /// The stations that an operator has replaced or omitted. A configuration that names them is
    /// older than the log.
    pub former_members: Vec<NodeId>,
}

/// An operator's request for a new epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochBranch {
    /// Random.
    pub id: EpochId,
    pub min_cycle: Cycle,
    /// Sorted.
    pub members: Vec<NodeId>,
    /// The configured replicas that are not among `members`.
    pub omitted: Vec<NodeId>,
}

impl EpochBranch {
    /// Returns the epoch of the inherited pictures that are not known to be saved. It differs from `id`,
    /// whose first picture has a later cycle than any lost history, and track IDs of its own.
    pub fn get_unconfirmed_epoch(&self) -> EpochId {
        EpochId((!self.id.0).max(1))
    }
}

impl EpochState {
    pub fn list_superseded(&self) -> impl Iterator<Item = &EpochId> {
        self.superseded.iter().filter(|epoch| decode_retirer(epoch).is_none())
    }

    /// Returns the station whose command has retired the epoch, unless a leader of c7adeaa has logged that.
    pub(crate) fn find_retirer(&self) -> Option<NodeId> {
        self.superseded.iter().rev().find_map(decode_retirer).filter(|_| self.is_retired)
    }

    pub(crate) fn start_epoch(&mut self, branch: &EpochBranch) {
        self.superseded.retain(|epoch| decode_retirer(epoch).is_none());
        push_newest(&mut self.superseded, std::mem::replace(&mut self.id, branch.id));
        (self.min_cycle, self.is_retired) = (self.min_cycle.max(branch.min_cycle), false);
        branch.omitted.iter().for_each(|&node| push_newest(&mut self.former_members, node));
    }

    pub(crate) fn record_members(&mut self, previous: &[NodeId], members: &[NodeId]) {
        for &node in previous.iter().filter(|node| !members.contains(node)) {
            push_newest(&mut self.former_members, node);
        }
        self.former_members.retain(|node| !members.contains(node));
    }
}
