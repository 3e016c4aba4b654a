//! Decides which tables of the root state have a record of a track.

use trackmesh_types::Cycle;

use crate::{
    association::{element::Vacancy, group::MAX_BREAK_CYCLES},
    registry::track::TrackState,
};

/// For this long after its `label_cycle`, a track has a record in `RecentTracks`. A radar with
/// older labels gets all of them again from a new root merge.
pub const RECENT_LABEL_CYCLES: u64 = 4;
/// So it has after the start of its data, for as long as the association counts it as young,
/// and while it has hints, or a correction whose undo can bring them back.
const RECENT_START_CYCLES: u64 = 16;

/// The tables of the root state in which a fresh track has records, unless a correction adds one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StateRecords {
    pub has_retest: bool,
    /// In a table whose fields need the state of the track.
    pub has_fields: bool,
}

impl StateRecords {
    pub fn new(track: &TrackState, cycle: Cycle) -> Self {
        let has_fields = is_recent(track, cycle) || find_last_vacancy_end(track, cycle).is_some();
        Self { has_retest: track.retest_cycle >= cycle, has_fields }
    }
}

pub fn is_recent(track: &TrackState, cycle: Cycle) -> bool {
    track.label_cycle + RECENT_LABEL_CYCLES > cycle
        || track.fresh_since + RECENT_START_CYCLES > cycle
        || !track.hints.is_empty()
}

/// A fresh track saves only the vacancies of a reboot. The others make a restart likelier than an
/// acquisition, which decides little beside current data, and would add 5% to each log entry.
pub fn find_last_vacancy_end(track: &TrackState, cycle: Cycle) -> Option<Cycle> {
    let is_stale = track.has_ended || track.data.is_some_and(|data| data.cycle < cycle);
    let has_rebooted = |v: &Vacancy| v.is_reboot && v.end_cycle + MAX_BREAK_CYCLES > cycle;
    let last_end = track.vacancies.iter().map(|vacancy| vacancy.end_cycle).max();
    last_end.filter(|_| is_stale || track.vacancies.iter().any(has_rebooted))
}
