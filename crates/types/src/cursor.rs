//! The position of a client in the sequence of pictures, and the cycle numbers that it sees.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Cycle, EpochId, Picture, Scope};

/// Names one picture among those of all epochs and partitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PictureId {
    pub cycle: Cycle,
    pub scope: Scope,
    pub epoch: EpochId,
    pub is_time_confirmed: bool,
}

impl PictureId {
    pub fn from_picture(picture: &Picture) -> Self {
        let Picture { cycle, scope, epoch, is_time_confirmed, .. } = *picture;
        Self { cycle, scope, epoch, is_time_confirmed }
    }

    /// Returns whether `cycle` comes from an unconfirmed clock. It then orders only the pictures of
    /// `scope`, and each client gets a number of its own instead.
    pub fn is_renumbered(self) -> bool {
        self.scope != Scope::Global && !self.is_time_confirmed
    }

    /// Returns the number of this picture for a client whose last one had the number `last_cycle`,
    /// or `None` if that would not increase.
    ///
    /// A renumbered picture counts on from `last_cycle`, or from the start of its partition. Either
    /// count stays behind the global cycles, so it never keeps a client from a global picture.
    pub fn compute_client_cycle(self, last_cycle: Option<Cycle>) -> Option<Cycle> {
        let cycle = match self.scope {
            Scope::Partial { since, .. } if self.is_renumbered() => {
                last_cycle.unwrap_or(Cycle(self.cycle.cycles_since(since))) + 1
            }
            _ => self.cycle,
        };
        (Some(cycle) > last_cycle).then_some(cycle)
    }
}

/// The last picture that a client got. Clients treat its text as opaque.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "EncodedCursor", try_from = "EncodedCursor")]
pub struct Cursor {
    pub epoch: EpochId,
    pub scope: Scope,
    /// The cycle of the picture in `scope`.
    pub sequence: Cycle,
    /// The cycle that the client saw. See [`PictureId::compute_client_cycle`].
    pub cycle: Cycle,
}

impl Cursor {
    pub fn new(id: PictureId, cycle: Cycle) -> Self {
        Self { epoch: id.epoch, scope: id.scope, sequence: id.cycle, cycle }
    }

    /// Returns the cursor of a client whose first picture is `id`.
    pub fn from_first_picture(id: PictureId) -> Self {
        Self::new(id, id.compute_client_cycle(None).unwrap_or(id.cycle))
    }

    /// Returns the cursor after picture `id`, or `None` if `id` may not follow `last`.
    pub fn compute_next(last: Option<Self>, id: PictureId) -> Option<Self> {
        let next = Self::new(id, id.compute_client_cycle(last.map(|last| last.cycle))?);
        last.is_none_or(|last| last.precedes(next)).then_some(next)
    }

    /// Returns whether a client at this cursor may get the picture of `next`.
    pub fn precedes(self, next: Self) -> bool {
        self.cycle < next.cycle && (self.needs_reset(next) || self.sequence < next.sequence)
    }

    /// Returns whether the picture of `next` is of another epoch or partition.
    pub fn needs_reset(self, next: Self) -> bool {
        (self.epoch, self.scope) != (next.epoch, next.scope)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}.{}.{}.{}", self.epoch, self.scope, self.sequence, self.cycle)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("cursor {0:?} is not the unchanged `cursor` of a picture")]
pub struct ParseCursorError(String);

impl FromStr for Cursor {
    type Err = ParseCursorError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let [epoch, scope, sequence, cycle] = *text.splitn(4, '.').collect::<Vec<_>>() else {
                return None;
            };
            Some(Self {
                epoch: epoch.parse().ok()?,
                scope: scope.parse().ok()?,
                sequence: Cycle(sequence.parse().ok()?),
                cycle: Cycle(cycle.parse().ok()?),
            })
        };
        parse().ok_or_else(|| ParseCursorError(text.to_owned()))
    }
}

/// A reader of the binary stream gets the cycle without parsing the cursor.
#[derive(Serialize, Deserialize)]
struct EncodedCursor {
    cycle: Cycle,
    text: String,
}

impl From<Cursor> for EncodedCursor {
    fn from(cursor: Cursor) -> Self {
        Self { cycle: cursor.cycle, text: cursor.to_string() }
    }
}

impl TryFrom<EncodedCursor> for Cursor {
    type Error = ParseCursorError;

    fn try_from(encoded: EncodedCursor) -> Result<Self, Self::Error> {
        encoded.text.parse()
    }
}

/// The cycles whose number does not identify a global picture, because another node may have served
/// another picture under it. Only a request without a cursor depends on them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AmbiguousCycles {
    /// The newest cycle in which a partition may have been served.
    pub last_partial: Option<Cycle>,
    /// The newest cycle in which another epoch may have been served.
    pub last_foreign: Option<Cycle>,
}

impl AmbiguousCycles {
    pub fn merge(&mut self, other: Self) {
        self.last_partial = self.last_partial.max(other.last_partial);
        self.last_foreign = self.last_foreign.max(other.last_foreign);
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;
    use crate::NodeId;

    const PARTITION: Scope = Scope::Partial { root: NodeId(7), since: Cycle(5000) };

    fn build_id(scope: Scope, cycle: u64, is_time_confirmed: bool) -> PictureId {
        PictureId { cycle: Cycle(cycle), scope, epoch: EpochId(3), is_time_confirmed }
    }

    /// Returns the cycle that one client sees for each of `ids`, or `None` if it skips that one.
    fn list_client_cycles<const N: usize>(ids: [PictureId; N]) -> [Option<u64>; N] {
        let mut last = None;
        ids.map(|id| {
            let next = Cursor::compute_next(last, id);
            last = next.or(last);
            next.map(|cursor| cursor.cycle.0)
        })
    }

    #[test]
    fn unconfirmed_cycles_count_on_from_the_last_cycle_and_block_no_global_picture() {
        let ids = [
            build_id(Scope::Global, 100, true),
            build_id(PARTITION, 5002, false),
            build_id(PARTITION, 5002, false),
            build_id(PARTITION, 5007, false),
            build_id(Scope::Global, 103, true),
            build_id(PARTITION, 102, true),
        ];
        let expected = [Some(100), Some(101), None, Some(102), Some(103), None];
        assert_eq!(list_client_cycles(ids), expected);
    }

    #[test]
    fn a_new_client_counts_unconfirmed_cycles_from_the_start_of_the_partition() {
        let ids = [build_id(PARTITION, 5002, false), build_id(Scope::Global, 100, true)];
        assert_eq!(list_client_cycles(ids), [Some(3), Some(100)]);
    }

    #[test]
    fn a_global_picture_keeps_its_cycle_while_its_time_is_unconfirmed() {
        let ids = [build_id(Scope::Global, 100, true), build_id(Scope::Global, 105, false)];
        assert_eq!(list_client_cycles(ids), [Some(100), Some(105)]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn cursors_round_trip_through_text(numbers: [u64; 4], root: Option<u16>) {
            let [sequence, cycle, since, epoch] = numbers.map(Cycle);
            let scope = root.map_or(Scope::Global, |id| Scope::Partial { root: NodeId(id), since });
            let cursor = Cursor { epoch: EpochId(epoch.0), scope, sequence, cycle };
            prop_assert_eq!(cursor.to_string().parse(), Ok(cursor));
        }

        #[test]
        fn any_text_is_refused_or_names_one_cursor(
            text in "[0-9a-g]{15,17}(\\.(global|[-+0-9é]{0,21})){2,4}",
        ) {
            if let Ok(cursor) = text.parse::<Cursor>() {
                prop_assert_eq!(cursor.to_string().parse(), Ok(cursor));
            }
        }
    }
}
