//! The ends and origins that a client must learn when it skips pictures.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::{Cycle, EndedTrack, Picture, Scope, TrackId, TrackOrigin};

/// A client that is more cycles behind than this gets a reset.
pub const MAX_SKIPPED_CYCLES: u64 = 600;

/// What happened between the last picture of a client and its next one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The new picture replaces the last one. The other fields then cover the new picture only.
    pub reset: bool,
    /// Sorted by ID.
    pub ended: Vec<EndedTrack>,
    /// Sorted by ID.
    pub origins: Vec<(TrackId, TrackOrigin)>,
}

impl Changes {
    /// Returns the changes from the previous picture of the same scope to `picture`.
    pub fn from_picture(picture: &Picture) -> Self {
        let origins = picture.tracks.iter().filter_map(|track| Some((track.id, track.origin?)));
        Self { reset: false, ended: picture.ended.clone(), origins: origins.collect() }
    }

    pub fn from_reset(picture: &Picture) -> Self {
        Self { reset: true, ..Self::from_picture(picture) }
    }

    /// Extends these changes by the `later` ones that directly follow them.
    pub fn append(&mut self, later: &Self) {
        if self.reset || later.reset {
            *self = Self { reset: true, ..later.clone() };
            return;
        }
        self.ended.extend_from_slice(&later.ended);
        self.ended.sort_by_key(|ended| ended.id);
        self.origins.extend_from_slice(&later.origins);
        self.origins.sort_by_key(|(id, _)| *id);
    }

    pub fn find_origin(&self, id: TrackId) -> Option<TrackOrigin> {
        let index = self.origins.binary_search_by_key(&id, |(id, _)| *id).ok()?;
        Some(self.origins[index].1)
    }
}

/// The changes of the newest unbroken sequence of pictures, for up to [`MAX_SKIPPED_CYCLES`].
#[derive(Debug, Default)]
pub struct ChangeLog {
    scope: Option<Scope>,
    entries: VecDeque<ChangeLogEntry>,
}

#[derive(Debug)]
struct ChangeLogEntry {
    cycle: Cycle,
    previous_cycle: Option<Cycle>,
    changes: Changes,
}

impl ChangeLog {
    pub fn record_picture(&mut self, picture: &Picture) {
        // A radar gets a cycle twice when the area that it pulls changes.
        self.entries.pop_back_if(|entry| entry.cycle == picture.cycle);
        let newest_cycle = self.entries.back().map(|entry| entry.cycle);
        if self.scope != Some(picture.scope) || newest_cycle != picture.previous_cycle {
            self.entries.clear();
        }
        self.scope = Some(picture.scope);
        while self.entries.len() >= MAX_SKIPPED_CYCLES as usize {
            self.entries.pop_front();
        }
        self.entries.push_back(ChangeLogEntry {
            cycle: picture.cycle,
            previous_cycle: picture.previous_cycle,
            changes: Changes::from_picture(picture),
        });
    }

    /// Returns the changes from cycle `after` to `picture`, or `None` if some are not in the log.
    pub fn collect_changes(&self, after: Cycle, picture: &Picture) -> Option<Changes> {
        let oldest = self.entries.front()?;
        let is_covered = self.scope == Some(picture.scope)
            && picture.cycle.cycles_since(after) <= MAX_SKIPPED_CYCLES
            && oldest.previous_cycle.unwrap_or(oldest.cycle) <= after
            && self.entries.back()?.cycle >= picture.cycle;
        let entries = self.entries.iter().filter(|e| e.cycle > after && e.cycle <= picture.cycle);
        is_covered.then(|| {
            let mut changes = Changes::default();
            for entry in entries {
                changes.ended.extend_from_slice(&entry.changes.ended);
                changes.origins.extend_from_slice(&entry.changes.origins);
            }
            changes.ended.sort_by_key(|ended| ended.id);
            changes.origins.sort_by_key(|(id, _)| *id);
            changes
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EndReason, NodeId};

    /// Builds a picture in which the track whose ID equals `cycle` ends.
    fn build_picture(previous_cycle: u64, cycle: u64) -> Picture {
        Picture {
            cycle: Cycle(cycle),
            scope: Scope::Global,
            previous_cycle: Some(Cycle(previous_cycle)),
            tracks: Vec::new(),
            ended: vec![EndedTrack { id: TrackId(cycle), reason: EndReason::Lost }],
            radars: Vec::new(),
            ending: Vec::new(),
            next_track_id: TrackId(10_000),
        }
    }

    fn collect_ended_ids(pictures: &[Picture], after: u64) -> Option<Vec<u64>> {
        let mut log = ChangeLog::default();
        pictures.iter().for_each(|picture| log.record_picture(picture));
        let changes = log.collect_changes(Cycle(after), pictures.last()?)?;
        Some(changes.ended.iter().map(|ended| ended.id.0).collect())
    }

    #[test]
    fn ends_accumulate_across_cycles_without_a_picture() {
        let pictures = [build_picture(9, 10), build_picture(10, 13), build_picture(13, 14)];
        assert_eq!(collect_ended_ids(&pictures, 9), Some(vec![10, 13, 14]));
        assert_eq!(collect_ended_ids(&pictures, 13), Some(vec![14]));
        assert_eq!(collect_ended_ids(&pictures, 8), None);
    }

    #[test]
    fn a_missed_picture_or_another_scope_breaks_the_log() {
        let pictures = [build_picture(9, 10), build_picture(12, 13)];
        assert_eq!(collect_ended_ids(&pictures, 10), None);
        assert_eq!(collect_ended_ids(&pictures, 12), Some(vec![13]));
        let scope = Scope::Partial { root: NodeId(1), since: Cycle(5) };
        let pictures = [Picture { scope, ..build_picture(9, 10) }, build_picture(10, 11)];
        assert_eq!(collect_ended_ids(&pictures, 9), None);
    }

    #[test]
    fn the_log_covers_a_scope_from_its_first_picture() {
        let first = Picture { previous_cycle: None, ..build_picture(0, 10) };
        let pictures = [first, build_picture(10, 11)];
        assert_eq!(collect_ended_ids(&pictures, 10), Some(vec![11]));
        assert_eq!(collect_ended_ids(&pictures, 9), None);
    }

    #[test]
    fn the_log_covers_exactly_ten_minutes() {
        let pictures: Vec<_> = (1..=1000).map(|cycle| build_picture(cycle - 1, cycle)).collect();
        assert_eq!(collect_ended_ids(&pictures, 400).map(|ids| ids.len()), Some(600));
        assert_eq!(collect_ended_ids(&pictures, 399), None);
    }
}
