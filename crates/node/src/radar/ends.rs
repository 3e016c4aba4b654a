//! Chooses the ends of sources that a radar's report carries on a saturated channel.
//!
//! The source log states every end, but its request can be late by several cycles there, and a report
//! can be lost. So a report repeats a few ends until the log has brought them to the root merge.

use trackmesh_types::{Absence, Ecef, LoadLevel, LogSequence};

/// More ends of one list than this travel only in the request, in a tenth of the bytes.
const MAX_REPORTED_COUNT: usize = 32;
/// An end is repeated from this many lists later. By then its request has been answered as a rule.
const REPEAT_DELAY_LIST_COUNT: u64 = 2;
/// The load level follows a surge only after 3 cycles, so this busy share starts the repeats as well.
const MIN_REPEAT_BUSY_SHARE: f64 = 0.9;

#[derive(Default)]
pub struct EndReporter {
    /// Each with the number of lists since its first report.
    unacknowledged: Vec<(u64, (Absence, Ecef))>,
    /// The last report has left the ends of its list to the request.
    pub has_bulk_ends: bool,
}

impl EndReporter {
    /// Replaces the `ends` of a list, each with its last position, by those that its report is to carry.
    pub fn select_ends(
        &mut self,
        ends: &mut Vec<(Absence, Ecef)>,
        level: LoadLevel,
        busy_share: f64,
        is_acknowledged: impl Fn(LogSequence) -> bool,
    ) {
        self.has_bulk_ends = level.is_saturated() && ends.len() > MAX_REPORTED_COUNT;
        if self.has_bulk_ends {
            ends.clear();
        }
        self.unacknowledged.retain_mut(|(list_count, (absence, _))| {
            *list_count += 1;
            matches!(absence, Absence::Ended { end, .. } if !is_acknowledged(end.sequence))
        });
        self.unacknowledged.extend(ends.iter().map(|&end| (0, end)));
        self.unacknowledged.drain(..self.unacknowledged.len().saturating_sub(MAX_REPORTED_COUNT));
        if level.is_saturated() || busy_share >= MIN_REPEAT_BUSY_SHARE {
            let overdue = self.unacknowledged.iter().filter(|it| it.0 >= REPEAT_DELAY_LIST_COUNT);
            ends.extend(overdue.map(|&(_, end)| end));
        }
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{GeoPoint, NodeId, SourceEnd};

    use super::*;

    /// Returns how many ends each report carries. The first list has `end_count` ends, which the root
    /// merge has acknowledged by the fifth.
    fn count_reported_ends(end_count: u16, level: u8, busy_share: f64) -> [usize; 5] {
        let create_end = |number| {
            let end = SourceEnd { number, sequence: 7 };
            (Absence::Ended { radar: NodeId(1), boot: 1, end }, GeoPoint::default().to_ecef())
        };
        let (mut reporter, mut new_ends) =
            (EndReporter::default(), Vec::from_iter((0..end_count).map(create_end)));
        std::array::from_fn(|index| {
            let mut ends = std::mem::take(&mut new_ends);
            reporter.select_ends(&mut ends, LoadLevel(level), busy_share, |_| index >= 4);
            ends.len()
        })
    }

    #[test]
    fn a_saturated_channel_repeats_few_ends_and_leaves_many_to_the_request() {
        assert_eq!(count_reported_ends(3, 80, 0.8), [3, 0, 3, 3, 0]);
        assert_eq!(count_reported_ends(100, 80, 0.8), [0; 5]);
        assert_eq!(count_reported_ends(100, 50, 0.5), [100, 0, 0, 0, 0]);
    }

    #[test]
    fn ends_are_repeated_at_the_start_of_a_surge() {
        assert_eq!(count_reported_ends(3, 50, 1.0), [3, 0, 3, 3, 0]);
    }
}
