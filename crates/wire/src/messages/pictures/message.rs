//! The names of objects, and the messages about them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use trackmesh_types::{Cycle, NodeId, Scope};

use crate::TileId;

/// The first byte of a [`PictureMessage`].
pub const PICTURE_MESSAGE_TAG: u8 = 0x90;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Part {
    /// A [`super::Directory`].
    Directory,
    /// The ends and origins since the base, from [`super::encode_changes`].
    Changes,
    /// A [`crate::Summary`].
    Summary,
    /// The [`crate::AnnotationRecord`] with this hash.
    Record(u64),
    /// From [`crate::encode_tile`].
    Tile(TileId),
}

/// What an object is a delta against. A sink that lacks that picture answers with a keyframe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Base {
    /// The previous picture of the scope.
    Previous,
    None,
    /// The picture of this many cycles earlier.
    Earlier(u16),
}

/// Names a byte string within one scope. Any node that has it can answer a request for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ObjectName {
    /// 0 for a record.
    pub cycle: Cycle,
    pub part: Part,
    pub base: Base,
}

impl ObjectName {
    /// Returns the name under which the subscribers of `part` get it in `cycle`.
    pub fn from_step(cycle: Cycle, part: Part) -> Self {
        Self { cycle, part, base: Base::Previous }
    }

    /// `previous_cycle` is that of the picture of this object.
    pub fn find_base_cycle(self, previous_cycle: Option<Cycle>) -> Option<Cycle> {
        match self.base {
            Base::Previous => previous_cycle,
            Base::None => None,
            Base::Earlier(distance) => Some(self.cycle - u64::from(distance)),
        }
    }

    pub fn from_record(hash: u64) -> Self {
        Self { cycle: Cycle(0), part: Part::Record(hash), base: Base::None }
    }
}

/// Where the channel cannot carry everything, near objects go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    Near,
    Distant,
}

/// Two replicas can give one name different bytes, as if only one has the base.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ObjectVersion {
    pub length: u32,
    pub checksum: u32,
}

impl ObjectVersion {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self { length: bytes.len() as u32, checksum: crc32fast::hash(bytes) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    pub name: ObjectName,
    pub version: ObjectVersion,
    pub offset: u32,
    /// They end within the object.
    pub bytes: Vec<u8>,
}

/// The parts that a node and its descendants get in each cycle without a request.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Subscription {
    pub near_tiles: BTreeSet<TileId>,
    pub distant_tiles: BTreeSet<TileId>,
    pub has_all_tiles: bool,
    pub has_summary: bool,
    /// The tiles of areas that are catching up. They are requested one by one, and never pushed.
    pub pulled_tiles: BTreeSet<TileId>,
    pub pulls_all_tiles: bool,
}

impl Subscription {
    /// Returns `None` unless `part` is subscribed.
    pub fn find_urgency(&self, part: Part) -> Option<Urgency> {
        match part {
            Part::Directory => Some(Urgency::Near),
            Part::Summary => self.has_summary.then_some(Urgency::Near),
            Part::Tile(tile) if self.near_tiles.contains(&tile) => Some(Urgency::Near),
            Part::Tile(tile) => (self.has_all_tiles || self.distant_tiles.contains(&tile))
                .then_some(Urgency::Distant),
            Part::Changes | Part::Record(_) => None,
        }
    }

    pub fn merge_subscription(&mut self, other: &Self) {
        self.near_tiles.extend(&other.near_tiles);
        self.distant_tiles.extend(&other.distant_tiles);
        self.has_all_tiles |= other.has_all_tiles;
        self.has_summary |= other.has_summary;
        self.pulled_tiles.extend(&other.pulled_tiles);
        self.pulls_all_tiles |= other.pulls_all_tiles;
    }

    /// Returns the tiles that are pushed or pulled, or `None` for all.
    pub fn list_tiles(&self) -> Option<BTreeSet<TileId>> {
        let sets = [&self.near_tiles, &self.distant_tiles, &self.pulled_tiles];
        (!self.has_all_tiles && !self.pulls_all_tiles)
            .then(|| sets.into_iter().flatten().copied().collect())
    }
}

/// What a relay sends anyway. Its neighbours choose their parents by it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RelayStatus {
    /// The relays that pass the picture to the sender, from the sink on. `None` if it has no route.
    pub ancestors: Option<Vec<NodeId>>,
    pub children: Vec<NodeId>,
    /// The children that take all tiles.
    pub whole_child_count: u32,
    /// For each tile, the other children that take it.
    pub tile_child_counts: BTreeMap<TileId, u32>,
}

/// The bytes of one object that a node lacks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Need {
    pub urgency: Urgency,
    /// Ascending and not empty. The last one can reach past the end of the object.
    pub ranges: Vec<Range<u32>>,
}

/// From a node to its parent in the distribution tree.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Request {
    /// Replaces the last one. `None` ends it.
    pub subscription: Option<Subscription>,
    /// These add to the earlier ones.
    pub needs: BTreeMap<ObjectName, Need>,
    /// The parent answers even if it has no chunk, which shows that the link works.
    pub needs_answer: bool,
    /// The parent sends routed messages instead of broadcasts.
    pub is_routed: bool,
    /// Set if longer datagrams than this seem not to reach the node.
    pub max_datagram_bytes: Option<u32>,
    /// A gateway that has stopped answering, although the routes to it have not expired.
    pub failed_gateway: Option<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PictureBody {
    Chunks(Vec<Chunk>),
    Request(Request),
    Status(RelayStatus),
    /// Asks the sink for the newest cycle that any client can have.
    ConfirmationRequest {
        sequence: u64,
    },
    /// The cycle of the message is that cycle.
    Confirmation {
        sequence: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PictureMessage {
    /// From [`compute_scope_id`].
    pub scope_id: u32,
    /// The newest cycle that the sender knows of.
    pub cycle: Cycle,
    /// Counts the broadcasts of the sender, so that a receiver can measure their loss.
    pub broadcast_number: Option<u8>,
    pub body: PictureBody,
}

pub fn compute_scope_id(scope: Scope) -> u32 {
    match scope {
        Scope::Global => 0,
        Scope::Partial { .. } => crc32fast::hash(scope.to_string().as_bytes()).max(1),
    }
}
