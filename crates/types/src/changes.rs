//! The ends and origins that a client must learn when it skips pictures.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    AmbiguousCycles, BoundingBox, Cursor, Cycle, EndedTrack, EpochId, Picture, PictureId, Scope,
    TrackId, TrackOrigin,
};

/// A client that is more cycles behind than this gets a reset.
pub const MAX_SKIPPED_CYCLES: u64 = 600;
/// A partition can serve its picture for this many cycles after the root hears its radars again.
const REJOIN_CYCLE_COUNT: u64 = 3;
/// Leaves room for the global scope and a partial one in each cycle.
const MAX_ENTRY_COUNT: usize = 2 * MAX_SKIPPED_CYCLES as usize;

/// Returns the cycle after which global pictures can have replaced the IDs of the picture `cycle` of
/// `scope`, if that is partial. The limit leaves a client time to return before the log drops them.
pub fn find_replacement_start(scope: Scope, cycle: Cycle) -> Option<Cycle> {
    let Scope::Partial { since, .. } = scope else { return None };
    Some(since.min(cycle - REJOIN_CYCLE_COUNT).max(cycle - MAX_SKIPPED_CYCLES / 2))
}

/// What happened between the last picture of a client and its next one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The new picture replaces the last one. The other fields may then cover only the new picture.
    pub reset: bool,
    /// Sorted by ID.
    pub ended: Vec<EndedTrack>,
    /// Sorted by ID.
    pub origins: Vec<(TrackId, TrackOrigin)>,
    /// Set in the answer to a client: where it resumes, and the cycle that it sees.
    pub cursor: Option<Cursor>,
}

impl Changes {
    /// Returns the changes from the previous picture of the same scope to `picture`.
    pub fn from_picture(picture: &Picture) -> Self {
        let origins = picture.tracks.iter().filter_map(|track| Some((track.id, track.origin?)));
        Self { ended: picture.ended.clone(), origins: origins.collect(), ..Self::default() }
    }

    pub fn from_reset(picture: &Picture) -> Self {
        Self { reset: true, ..Self::from_picture(picture) }
    }

    /// Returns the cursor after `picture`, which these changes lead to.
    pub fn get_cursor(&self, picture: &Picture) -> Cursor {
        self.cursor.unwrap_or_else(|| Cursor::from_first_picture(PictureId::from_picture(picture)))
    }

    /// Extends these changes by the `later` ones that directly follow them.
    pub fn append(&mut self, later: &Self) {
        if self.reset || later.reset {
            *self = Self { reset: true, ..later.clone() };
            return;
        }
        self.cursor = later.cursor;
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

/// The changes of the pictures of any scope in the last [`MAX_SKIPPED_CYCLES`]. It may have gaps.
#[derive(Clone, Debug, Default)]
pub struct ChangeLog {
    entries: BTreeMap<(Cycle, Scope), Arc<ChangeLogEntry>>,
    /// The last global cycle that this node had from another history than its current one.
    last_abandoned_cycle: Option<Cycle>,
    /// The epoch of the global entries, and their newest cycle.
    newest_global: Option<(EpochId, Cycle)>,
    /// The cycle of the last call of `record_silent_nodes`.
    last_inspected_cycle: Option<Cycle>,
    pub ambiguous_cycles: AmbiguousCycles,
}

/// The changes of one picture.
#[derive(Debug, Serialize, Deserialize)]
pub struct ChangeLogEntry {
    pub cycle: Cycle,
    pub previous_cycle: Option<Cycle>,
    pub changes: Changes,
}

impl ChangeLog {
    pub fn record_picture(&mut self, picture: &Picture) {
        let Picture { cycle, scope, previous_cycle, .. } = *picture;
        if scope == Scope::Global {
            self.record_epoch(picture);
        } else if picture.is_time_confirmed {
            self.ambiguous_cycles
                .merge(AmbiguousCycles { last_partial: Some(cycle), last_foreign: None });
        }
        let changes = Changes::from_picture(picture);
        self.insert_entry(scope, Arc::new(ChangeLogEntry { cycle, previous_cycle, changes }));
    }

    /// Returns the epoch of the global entries.
    pub fn get_epoch(&self) -> Option<EpochId> {
        self.newest_global.map(|(epoch, _)| epoch)
    }

    /// Takes the epoch of the newest picture that a replica saved before its start.
    pub fn record_first_epoch(&mut self, picture: &Picture) {
        self.newest_global.get_or_insert((picture.epoch, picture.cycle));
    }

    /// Drops the changes of the last epoch if the global `picture` is of another.
    pub fn record_epoch(&mut self, picture: &Picture) {
        let last = self.newest_global.replace((picture.epoch, picture.cycle));
        let mut last_foreign = picture.has_epoch_conflict.then_some(picture.cycle);
        if let Some((_, last_cycle)) = last.filter(|&(epoch, _)| epoch != picture.epoch) {
            let last_cycle = last_cycle.min(picture.cycle - 1);
            self.abandon_history(last_cycle);
            last_foreign = last_foreign.max(Some(picture.cycle - 1));
        }
        self.ambiguous_cycles.merge(AmbiguousCycles { last_partial: None, last_foreign });
    }

    /// On a replica: records whether any node may be serving a partition beside the saved `picture`.
    /// That is also so in the cycles that this replica has not seen.
    pub fn record_silent_nodes(&mut self, picture: &Picture, has_silent_replica: bool) {
        let has_gap = self.last_inspected_cycle.replace(picture.cycle) != Some(picture.cycle - 1);
        if has_gap || has_silent_replica || picture.has_silent_radar() {
            let last_partial = Some(picture.cycle + REJOIN_CYCLE_COUNT);
            self.ambiguous_cycles.merge(AmbiguousCycles { last_partial, last_foreign: None });
        }
    }

    pub fn insert_entry(&mut self, scope: Scope, entry: Arc<ChangeLogEntry>) {
        let newest_cycle = entry.cycle;
        self.entries.insert((entry.cycle, scope), entry);
        while let Some(&(cycle, _)) = self.entries.keys().next()
            && (newest_cycle.cycles_since(cycle) >= MAX_SKIPPED_CYCLES
                || self.entries.len() > MAX_ENTRY_COUNT)
        {
            self.entries.pop_first();
        }
    }

    pub fn insert_log(&mut self, other: Self) {
        other.entries.into_iter().for_each(|((_, scope), entry)| self.insert_entry(scope, entry));
    }

    /// Removes the global entries, because the pictures after `last_cycle` are of another history.
    pub fn abandon_history(&mut self, last_cycle: Cycle) {
        self.entries.retain(|&(_, scope), _| scope != Scope::Global);
        self.last_abandoned_cycle = self.last_abandoned_cycle.max(Some(last_cycle));
    }

    /// Returns whether this node may have served `cycle` of `scope` from another history.
    pub fn may_be_abandoned(&self, scope: Scope, cycle: Cycle) -> bool {
        scope == Scope::Global && Some(cycle) <= self.last_abandoned_cycle
    }

    /// Iterates from the entry of `picture` back through its scope, until cycle `after` or a gap.
    pub fn iterate_entries(
        &self,
        after: Cycle,
        picture: &Picture,
    ) -> impl Iterator<Item = &Arc<ChangeLogEntry>> {
        let find_entry = |cycle| self.entries.get(&(cycle, picture.scope));
        std::iter::successors(find_entry(picture.cycle), move |entry| {
            find_entry(entry.previous_cycle.filter(|&previous| previous < entry.cycle)?)
        })
        .take_while(move |entry| entry.cycle > after)
    }

    /// Returns whether the log holds all changes from cycle `after` to the later `picture`.
    pub fn has_changes(&self, after: Cycle, picture: &Picture) -> bool {
        let oldest = self.iterate_entries(after, picture).last();
        picture.cycle.cycles_since(after) <= MAX_SKIPPED_CYCLES
            && oldest.and_then(|entry| entry.previous_cycle).is_some_and(|cycle| cycle <= after)
    }

    /// Returns the changes from cycle `after` to `picture`, or `None` if some are not in the log.
    /// They are a reset if the scope has no picture of `after`, since the client's is then of another.
    pub fn collect_changes(&self, after: Cycle, picture: &Picture) -> Option<Changes> {
        self.has_changes(after, picture).then(|| {
            let mut changes = Changes::default();
            for entry in self.iterate_entries(after, picture) {
                changes.reset = entry.previous_cycle != Some(after);
                changes.ended.extend_from_slice(&entry.changes.ended);
                changes.origins.extend_from_slice(&entry.changes.origins);
            }
            changes.ended.sort_by_key(|ended| ended.id);
            changes.origins.sort_by_key(|(id, _)| *id);
            changes
        })
    }
}

/// A picture that a node offers to its clients, with the changes that lead to it.
#[derive(Clone, Debug)]
pub struct Publication {
    pub picture: Arc<Picture>,
    /// Set if the picture holds only the tracks of this area.
    pub area: Option<BoundingBox>,
    pub change_log: ChangeLog,
    /// Set if the node pulled the picture from its sink, with the changes after this cycle.
    pub pulled_after: Option<Cycle>,
    /// Of a partial picture, whose own alarms advance its revision: the cycle of the last saved change.
    pub saved_revision_cycle: Option<Cycle>,
}

impl Publication {
    /// Returns the cycle after which the annotations of the picture have no saved change.
    pub fn get_saved_revision_cycle(&self) -> Cycle {
        self.saved_revision_cycle.unwrap_or(self.picture.annotations.get_revision_cycle())
    }
}

impl Publication {
    /// Returns whether changes since cycle `after` are missing that the sink was not asked for.
    pub fn needs_pull(&self, after: Cycle) -> bool {
        self.pulled_after.is_some_and(|pulled_after| after < pulled_after)
            && (1..=MAX_SKIPPED_CYCLES).contains(&self.picture.cycle.cycles_since(after))
            && !matches!(self.picture.scope, Scope::Partial { since, .. } if after < since)
            && !self.change_log.has_changes(after, &self.picture)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EndReason, NodeId};

    /// Builds a picture in which the track whose ID equals `cycle` ends.
    fn build_picture(previous_cycle: u64, cycle: u64) -> Picture {
        Picture {
            previous_cycle: Some(Cycle(previous_cycle)),
            ended: vec![EndedTrack { id: TrackId(cycle), reason: EndReason::Lost }],
            ..Picture::create_empty(Cycle(cycle), Scope::Global)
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
    fn a_cycle_that_the_scope_skipped_gives_a_reset() {
        let mut log = ChangeLog::default();
        let pictures = [build_picture(9, 10), build_picture(10, 20), build_picture(20, 21)];
        pictures.iter().for_each(|picture| log.record_picture(picture));
        let collect_changes = |after| log.collect_changes(Cycle(after), &pictures[2]).unwrap();
        assert_eq!([10, 15, 20].map(|after| collect_changes(after).reset), [false, true, false]);
        assert_eq!(collect_changes(15).ended.len(), 2);
    }

    #[test]
    fn a_picture_of_another_scope_does_not_fill_a_gap() {
        let pictures = [build_picture(9, 10), build_picture(12, 13)];
        assert_eq!(collect_ended_ids(&pictures, 10), None);
        assert_eq!(collect_ended_ids(&pictures, 12), Some(vec![13]));
        let scope = Scope::Partial { root: NodeId(1), since: Cycle(5) };
        let pictures = [Picture { scope, ..build_picture(9, 10) }, build_picture(10, 11)];
        assert_eq!(collect_ended_ids(&pictures, 9), None);
    }

    #[test]
    fn ends_accumulate_across_pictures_of_another_scope() {
        let scope = Scope::Partial { root: NodeId(1), since: Cycle(5) };
        let partial = Picture { scope, ..build_picture(10, 11) };
        let pictures = [build_picture(9, 10), partial, build_picture(10, 12)];
        assert_eq!(collect_ended_ids(&pictures, 9), Some(vec![10, 12]));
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
