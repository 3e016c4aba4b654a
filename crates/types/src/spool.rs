//! The files in which a partition root keeps its pictures until the root tier has them.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SpoolStatus {
    /// On a radar, these wait for their upload.
    pub segment_count: u64,
    pub byte_count: u64,
    /// The pictures since the start that could not be written, or were deleted before their upload.
    pub lost_picture_count: u64,
    /// The segments that cannot be read, and that no other root has replaced yet.
    pub damaged_count: u64,
    /// On a root: it may lack a segment that another root has.
    pub is_incomplete: bool,
    /// The roots with which it must finish a comparison before it is complete.
    pub awaited_roots: Vec<NodeId>,
    /// It has known for a while that it lacks some of their segments.
    pub is_behind: bool,
    /// On a root: it hears no majority of the members, which may have saved further segments.
    pub is_cut_off: bool,
}

/// Names an immutable file of successive partial pictures. Segments are ordered by time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentId {
    /// The Unix seconds of its earliest and its latest picture.
    pub first_time: u64,
    pub last_time: u64,
    pub is_time_confirmed: bool,
    /// The partition root that built the pictures.
    pub node: NodeId,
    pub byte_count: u32,
    /// The CRC-32 of the file.
    pub checksum: u32,
}

impl SegmentId {
    pub fn overlaps_times(&self, times: &RangeInclusive<u64>) -> bool {
        self.first_time <= *times.end() && *times.start() <= self.last_time
    }
}

impl fmt::Display for SegmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first_time, last_time, is_time_confirmed, node, byte_count, checksum } = *self;
        let flag = u8::from(is_time_confirmed);
        write!(formatter, "{first_time}-{last_time}-{flag}-{node}-{byte_count}-{checksum}")
    }
}

impl FromStr for SegmentId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let numbers: Vec<u64> =
                text.split('-').map(|part| part.parse().ok()).collect::<Option<_>>()?;
            let [first_time, last_time, flag, node, byte_count, checksum] =
                numbers.try_into().ok()?;
            Some(Self {
                first_time,
                last_time,
                is_time_confirmed: flag == 1,
                node: NodeId(node.try_into().ok()?),
                byte_count: byte_count.try_into().ok()?,
                checksum: checksum.try_into().ok()?,
            })
        };
        parse().filter(|id| id.to_string() == text).ok_or("expected the ID of a segment")
    }
}

/// What a node tells its spool once a cycle.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SpoolContact {
    /// The node reaches a root majority.
    pub is_global: bool,
    /// The node is a root that takes part in consensus, so `other_members` is current.
    pub is_voter: bool,
    pub other_members: Vec<NodeId>,
    /// On a root: the other roots that it hears, of any epoch, whether or not they are members.
    pub heard_roots: Vec<NodeId>,
    /// The bytes that each of these two kinds of root may get in this cycle.
    pub replica_budgets: Vec<(NodeId, usize)>,
    /// The bytes that a radar may send in this cycle.
    pub radio_budget_bytes: usize,
    /// On a root: the Unix second of its newest saved picture, and the cycle offset of that.
    pub saved_time: Option<u64>,
    pub cycle_offset_s: i64,
}

impl SpoolContact {
    /// Returns how many of `other_members` are a majority together with this root.
    pub fn count_majority_peers(&self) -> usize {
        self.other_members.len().div_ceil(2)
    }
}

/// An encoded message of a spool.
#[derive(Clone, Debug)]
pub struct SpoolPacket {
    /// `None` is the nearest root.
    pub destination: Option<NodeId>,
    pub bytes: Vec<u8>,
}
