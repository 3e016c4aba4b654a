//! Identifiers of nodes, sources and tracks.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::Cycle;

/// A radar or a root replica. Unique within one network.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct NodeId(pub u16);

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Names one history of saved cycles. Only an operator's command starts an epoch.
///
/// An epoch and a cycle name one global picture. It prints as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EpochId(pub u64);

impl EpochId {
    /// The first epoch of every root tier, and that of all history from releases without epochs.
    pub const RELEASED: Self = Self(0);
    const RECOVERY_MASK: u64 = 0xffff << 32;
    const RECOVERY_BITS: u64 = 0x7ec0 << 32;

    /// Marks a random ID as that of an epoch which may lack saved cycles of its parent. Every member
    /// and every picture has the ID, so each knows that fact.
    pub fn into_recovered(self) -> Self {
        Self(self.0 & !Self::RECOVERY_MASK | Self::RECOVERY_BITS)
    }

    pub fn is_recovered(self) -> bool {
        self == self.into_recovered()
    }
}

impl fmt::Display for EpochId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// JSON has the printed form, because its numbers do not hold 64 bits everywhere.
impl Serialize for EpochId {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for EpochId {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom),
            false => u64::deserialize(deserializer).map(Self),
        }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("epoch {0:?} is not 16 hexadecimal digits")]
pub struct ParseEpochIdError(String);

impl FromStr for EpochId {
    type Err = ParseEpochIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_complete = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let value = u64::from_str_radix(text, 16).ok().filter(|_| is_complete);
        value.map(Self).ok_or_else(|| ParseEpochIdError(text.to_owned()))
    }
}

/// Counts the starts of one radar. A new boot ends the sources of the previous boot.
pub type Boot = u32;

/// The number that a radar gives to one of its local tracks.
pub type TrackNumber = u16;

/// Names one local track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Source {
    pub radar: NodeId,
    pub boot: Boot,
    pub number: TrackNumber,
}

/// The ID of a fused track. Global IDs count up, so a smaller ID is older.
///
/// An ID that a partition issues has the top bit set and prints as `p<node>-<sequence>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TrackId(pub u64);

impl TrackId {
    /// No cycle issues more global IDs than this.
    pub const RESERVED_PER_CYCLE: u64 = 100_000;
    /// Time-based IDs count the cycles from 2026-01-01T00:00:00Z.
    pub const EPOCH: Cycle = Cycle(1_767_225_600);
    /// Lower IDs are from before the first gap of a history, after which they are time-based.
    pub const MIN_TIME_BASED: Self = Self(1_000_000_000_000);
    /// Time-based IDs fill a range of this length in 31 years. Each new epoch moves to a later range.
    pub const RANGE_LENGTH: u64 = 100_000_000_000_000;
    /// JSON parsers that use doubles round larger integers, so the ranges end below it.
    const MAX_EXACT: u64 = 1 << 53;
    const PARTIAL_FLAG: u64 = 1 << 63;
    const SEQUENCE_BITS: u32 = 46;
    const SEQUENCE_MASK: u64 = (1 << Self::SEQUENCE_BITS) - 1;

    /// Returns an ID above those that any history can have issued before `cycle` in the first range.
    pub fn compute_time_based(cycle: Cycle) -> Self {
        Self(cycle.cycles_since(Self::EPOCH) * Self::RESERVED_PER_CYCLE + 1)
    }

    /// Returns the start of the range that follows that of this global ID by `range_count`.
    pub fn find_range_start(self, range_count: u64) -> Self {
        let last_index = Self::MAX_EXACT / Self::RANGE_LENGTH - 1;
        Self((self.0 / Self::RANGE_LENGTH + range_count).min(last_index) * Self::RANGE_LENGTH)
    }

    /// Returns the first ID that `node` issues in `cycle` as the root of a partition.
    ///
    /// Each cycle reserves 2^20 IDs, so two partitions of one node share no ID within two years.
    pub fn first_partial(node: NodeId, cycle: Cycle) -> Self {
        Self::from_partial_parts(node, cycle.0 << 20)
    }

    fn from_partial_parts(node: NodeId, sequence: u64) -> Self {
        let node_bits = u64::from(node.0) << Self::SEQUENCE_BITS;
        Self(Self::PARTIAL_FLAG | node_bits | (sequence & Self::SEQUENCE_MASK))
    }

    pub fn is_partial(self) -> bool {
        self.0 & Self::PARTIAL_FLAG != 0
    }

    /// Returns a key that sorts global IDs first, and the others by the cycle of their issue.
    /// `Ord` sorts those by their node.
    pub fn get_issue_order(self) -> (Option<u64>, Self) {
        (self.is_partial().then_some(self.0 & Self::SEQUENCE_MASK), self)
    }

    pub fn is_older_than(self, other: Self) -> bool {
        self.get_issue_order() < other.get_issue_order()
    }
}

impl fmt::Display for TrackId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.is_partial() {
            return self.0.fmt(formatter);
        }
        let node = (self.0 >> Self::SEQUENCE_BITS) as u16;
        write!(formatter, "p{node}-{}", self.0 & Self::SEQUENCE_MASK)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("track ID {0:?} is neither a number nor of the form p<node>-<sequence>")]
pub struct ParseTrackIdError(String);

impl FromStr for TrackId {
    type Err = ParseTrackIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || match text.strip_prefix('p') {
            None => text.parse().ok().map(Self).filter(|id| !id.is_partial()),
            Some(parts) => {
                let (node, sequence) = parts.split_once('-')?;
                let sequence = sequence.parse().ok().filter(|&n| n <= Self::SEQUENCE_MASK)?;
                Some(Self::from_partial_parts(NodeId(node.parse().ok()?), sequence))
            }
        };
        parse().ok_or_else(|| ParseTrackIdError(text.to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn track_ids_round_trip_through_text() {
        for id in [TrackId(48_211), TrackId::first_partial(NodeId(65_535), Cycle(1_800_000_042))] {
            assert_eq!(id.to_string().parse(), Ok(id));
        }
    }

    #[test]
    fn an_epoch_parses_only_from_all_of_its_digits() {
        assert_eq!(EpochId(0xAB).to_string(), "00000000000000ab");
        assert_eq!("00000000000000AB".parse(), Ok(EpochId(0xAB)));
        for text in ["ab", "+0000000000000ab", "00000000000000ag", ""] {
            assert!(text.parse::<EpochId>().is_err(), "{text}");
        }
    }

    #[test]
    fn the_last_range_of_ids_is_exact_in_a_double() {
        let start = (0..200).fold(TrackId(1), |id, _| id.find_range_start(1));
        assert!(((1 << 52)..(1 << 53)).contains(&(start.0 + TrackId::RANGE_LENGTH)));
    }

    #[test]
    fn a_number_never_parses_as_a_partial_id() {
        assert!((1u64 << 63).to_string().parse::<TrackId>().is_err());
    }
}
