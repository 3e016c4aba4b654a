//! The entries of the replicated log, and the state that they build.
//!
//! The archive stores these types, so a change to their fields changes its format version.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trackmesh_types::{Cycle, EpochId, NodeId};

use crate::{
    EpochBranch, EpochState,
    epoch::push_newest,
    term::{draw_recovery_term, is_same_generation},
};

/// The number of latest terms whose first entries a checkpoint records without omission.
pub(crate) const TERM_HISTORY_LENGTH: usize = 64;
/// Of earlier terms it records this many, and only the first and the last of each generation.
pub(crate) const EARLIER_TERM_COUNT: usize = 256;

pub const MAX_MEMBER_COUNT: usize = 5;

/// One start of one replica, and its Raft ID: the node in the top 16 bits, then a nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

impl Incarnation {
    const NONCE_BITS: u32 = 48;

    /// Returns the incarnation that created the archive. It votes in the initial membership.
    pub(crate) fn first(node: NodeId) -> Self {
        Self(u64::from(node.0) << Self::NONCE_BITS | 1)
    }

    /// Returns an incarnation that never runs, to hold the seat of an absent member.
    pub(crate) fn placeholder(node: NodeId) -> Self {
        Self(u64::from(node.0) << Self::NONCE_BITS | 2)
    }

    /// Like `placeholder`, and a comparison of logs does not need the member. See `recovery`.
    pub(crate) fn excluded(node: NodeId) -> Self {
        Self(u64::from(node.0) << Self::NONCE_BITS | 3)
    }

    pub(crate) fn is_excluded(self) -> bool {
        self == Self::excluded(self.get_node())
    }

    pub(crate) fn from_nonce(node: NodeId, nonce: u64) -> Self {
        let nonce = nonce >> (u64::BITS - Self::NONCE_BITS) | 1 << (Self::NONCE_BITS - 1);
        Self(u64::from(node.0) << Self::NONCE_BITS | nonce)
    }

    pub fn get_node(self) -> NodeId {
        NodeId((self.0 >> Self::NONCE_BITS) as u16)
    }
}

/// Orders logs as Raft does: by the term of the last entry, then by its index.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

/// The incarnations that vote, one for each member, sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Empty before the first change: then the first incarnations of the configured members vote.
    pub voters: Vec<Incarnation>,
    /// During a change, the previous voters. Decisions then need a majority of both lists.
    pub outgoing_voters: Vec<Incarnation>,
}

impl Membership {
    pub(crate) fn list_nodes(&self) -> Vec<NodeId> {
        self.voters.iter().map(|voter| voter.get_node()).collect()
    }

    pub(crate) fn is_valid(&self) -> bool {
        let is_valid_list = |voters: &[Incarnation]| {
            voters.len() <= MAX_MEMBER_COUNT
                && voters.is_sorted_by(|a, b| a.get_node() < b.get_node())
                && !voters.contains(&Incarnation(0))
        };
        !self.voters.is_empty()
            && is_valid_list(&self.voters)
            && is_valid_list(&self.outgoing_voters)
    }
}

/// The output of `trackmesh_wire::encode_log_entry`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedPicture {
    pub cycle: Cycle,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    /// The first entry of a term.
    Empty,
    /// A delta against the previous picture of the log, or a keyframe if there is none.
    Picture(EncodedPicture),
    Membership(Membership),
    /// The number of cycles to keep. `None` keeps all.
    Retention(Option<u64>),
    /// Earlier cycles have passed the retention limit.
    Expiry(Cycle),
    /// The earlier entries are inherited from the epoch that this one continues.
    EpochStart(Box<EpochBranch>),
    /// No picture follows in this epoch.
    Retirement,
    /// A member has left this epoch for that of the log.
    Supersession(EpochId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub position: LogPosition,
    pub payload: Payload,
}

impl Entry {
    pub fn get_picture(&self) -> Option<&EncodedPicture> {
        match &self.payload {
            Payload::Picture(picture) => Some(picture),
            _ => None,
        }
    }
}

impl EpochBranch {
    /// Returns the entries that begin the epoch after a log that ends at `last_index` in `term`.
    /// They count as committed, and so does every entry before them.
    pub fn create_entries(&self, term: u64, last_index: u64) -> [Entry; 2] {
        let term = draw_recovery_term(term, self.id.0);
        let voters = self.members.iter().copied().map(Incarnation::placeholder).collect();
        let create_entry = |offset, payload| Entry {
            position: LogPosition { term, index: last_index + offset },
            payload,
        };
        [
            create_entry(1, Payload::Membership(Membership { voters, ..Default::default() })),
            create_entry(2, Payload::EpochStart(Box::new(self.clone()))),
        ]
    }
}

/// The replicated state apart from the picture.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupState {
    pub membership: Membership,
    pub retention_cycles: Option<u64>,
    /// Earlier cycles have passed a retention limit, and are not refilled. Never decreases.
    pub expired_before: Cycle,
    /// The first entries of the latest terms. They tell a replica that receives a checkpoint which
    /// of its own entries were committed, so that it keeps them. Before them come the first entries
    /// of some earlier terms, for the `Lineage`.
    pub term_starts: Vec<LogPosition>,
    pub epoch: EpochState,
}

impl GroupState {
    pub fn apply_entry(&mut self, entry: &Entry) {
        if self.term_starts.last().is_none_or(|start| start.term != entry.position.term) {
            push_term_start(&mut self.term_starts, entry.position);
        }
        match &entry.payload {
            // The version that wrote encoding 1 expired history by cycle number, and logged nothing.
            Payload::Picture(picture) if picture.bytes.starts_with(&[1]) => {
                let limit = picture.cycle - self.retention_cycles.unwrap_or(u64::MAX);
                self.expired_before = self.expired_before.max(limit);
            }
            Payload::Empty | Payload::Picture(_) => {}
            Payload::Expiry(cycle) => self.expired_before = self.expired_before.max(*cycle),
            Payload::Membership(membership) => {
                // The first incarnations can stem from a configuration, and not from the log.
                let previous = self.membership.voters.iter();
                let previous =
                    previous.filter(|&&voter| voter != Incarnation::first(voter.get_node()));
                let previous = previous.chain(&membership.outgoing_voters).map(|it| it.get_node());
                self.epoch.record_members(&Vec::from_iter(previous), &membership.list_nodes());
                self.membership = membership.clone();
            }
            Payload::EpochStart(branch) => self.epoch.start_epoch(branch),
            Payload::Retirement => self.epoch.is_retired = true,
            Payload::Supersession(epoch) => push_newest(&mut self.epoch.superseded, *epoch),
            Payload::Retention(cycle_count) => self.retention_cycles = *cycle_count,
        }
    }

    pub(crate) fn find_term(&self, index: u64) -> Option<u64> {
        let latest = &self.term_starts[count_earlier_starts(&self.term_starts)..];
        latest.iter().rfind(|start| start.index <= index).map(|start| start.term)
    }
}

/// Returns the number of leading `term_starts` after which terms can be omitted.
pub(crate) fn count_earlier_starts(term_starts: &[LogPosition]) -> usize {
    term_starts.len().saturating_sub(TERM_HISTORY_LENGTH)
}

/// Appends `start`, and keeps `term_starts` within its bounds.
fn push_term_start(term_starts: &mut Vec<LogPosition>, start: LogPosition) {
    term_starts.push(start);
    let earlier_count = count_earlier_starts(term_starts);
    if let [.., previous, _, next] = term_starts[..=earlier_count]
        && is_same_generation(previous.term, next.term)
    {
        term_starts.remove(earlier_count - 1);
    }
    term_starts.drain(..count_earlier_starts(term_starts).saturating_sub(EARLIER_TERM_COUNT));
}

/// The state after the committed entry at `position`. The default precedes the first entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub position: LogPosition,
    pub group: GroupState,
    /// A keyframe of the newest picture.
    pub picture: Option<EncodedPicture>,
}
