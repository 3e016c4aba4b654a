//! A radar's copy of the IDs of its local tracks.

use std::{collections::VecDeque, ops::Range};

use rustc_hash::FxHashMap;
use trackmesh_types::{
    Boot, Cycle, LoadLevel, Picture, RadarReport, ReportedTrack, Scope, Track, TrackId, TrackKey,
    TrackNumber,
};

use crate::sync::{
    Assignment, EndedSource, LabelCursor, LabelUpdate, PageSize, REVOKED_LABEL, SensorState,
    SyncRequest, UploadedLabel, compute_label_digest,
};

/// Older ends are dropped. The digest then reveals their bindings, and they are reported again.
const MAX_END_COUNT: usize = 16_384;
/// A track must be listed in the picture after this many cycles and one more.
const MAX_UNBOUND_CYCLES: u64 = 2;
/// A new root merge has data of nearly every track after this many cycles.
const JOINING_CYCLES: u64 = 3;
/// A root merge may start from a saved picture that is this much older than the last global reply.
pub(crate) const SAVED_PICTURE_LAG_CYCLES: u64 = 10;
/// An ended track can resume for this long, and a request carries at most this many of them.
const LAST_STATE_CYCLES: u64 = 4;
const MAX_LAST_STATE_COUNT: usize = 32;
/// A radar with more tracks spreads the reports of its redundant sources over the audit period.
const MAX_AUDIT_BATCH_LENGTH: usize = 500;

#[derive(Debug, Default)]
struct Entry {
    label: Option<TrackId>,
    /// The last cycle whose list held the track.
    listed: Cycle,
    first_cycle: Cycle,
    /// The lists that have held it, missed ones included. They do not jump with the clocks.
    list_count: u32,
    /// The last report had no data of the track.
    was_coasting: bool,
    is_tentative: bool,
    /// Other radars are responsible for its target.
    is_redundant: bool,
    /// The cycle in which the track bypasses the heads.
    direct_cycle: Cycle,
    /// No later cycle is left for the data of the track.
    is_last_attempt: bool,
    /// A partition has set the label since the last update from the global scope.
    is_from_partition: bool,
}

#[derive(Debug)]
struct End {
    number: TrackNumber,
    label: Option<TrackId>,
    /// The first cycle of the track, or 0 if that is not known.
    first_cycle: Cycle,
    cycle: Cycle,
    /// Every request from this one on has carried the end.
    first_sequence: Option<u32>,
    /// The root merge has acknowledged it since the last `restart_pages`.
    is_delivered: bool,
    /// No request carried it in `cycle`, and its number has not been reused since.
    is_delayed: bool,
    /// The version of the first reply that confirmed it. The end is repeated until a newer picture
    /// is saved, because the root's unsaved state is lost in a failover.
    confirmed: Option<Cycle>,
}

impl End {
    fn is_in_request(&self, sequence: u32) -> bool {
        self.first_sequence.is_some_and(|first_sequence| first_sequence <= sequence)
    }
}

/// The tracks of a list that do not go to their heads.
#[derive(Debug, Default)]
pub struct WithheldTracks {
    /// The root merge is missing them, so they bypass the heads.
    pub direct: Vec<ReportedTrack>,
    /// The label and the position of each track that has begun to coast.
    pub coasting: Vec<(TrackId, [f64; 2])>,
    /// The number of tracks whose targets other radars report.
    pub redundant_count: u32,
}

#[derive(Debug, Default)]
pub struct LabelTable {
    /// Of the channel around the radar.
    pub level: LoadLevel,
    /// Of the root merge that gets the next report.
    pub sink_scope: Option<Scope>,
    entries: FxHashMap<TrackNumber, Entry>,
    ends: Vec<End>,
    /// Confirmed ends that the root merge of another scope may lack. Each upload repeats them.
    /// Here `confirmed` is the cycle of the first reply from the global scope.
    past_ends: VecDeque<End>,
    last_states: Vec<(Cycle, Track)>,
    list_cycle: Cycle,
    /// Of the last request, which the root merge takes to hold every end up to that cycle.
    request_cycle: Cycle,
    /// The value of `list_cycle` at the last update.
    update_cycle: Cycle,
    scope: Option<Scope>,
    /// The value of `list_cycle` at the first update from `scope`.
    scope_cycle: Cycle,
    /// The cycle of the last request to another scope than `scope`.
    joining_cycle: Cycle,
    cursor: Option<LabelCursor>,
    /// The cursor after the last update from the global scope.
    global_cursor: Option<LabelCursor>,
    version: Cycle,
    assignment_cycle: Cycle,
    next_sequence: u32,
    /// Replies to earlier requests are obsolete, because those requests carried an older cursor.
    min_sequence: u32,
    has_mismatch: bool,
    page_size: PageSize,
    /// Of the root merge that got the last request.
    request_scope: Option<Scope>,
    /// That root merge has acknowledged the current upload up to this number.
    last_uploaded_number: Option<TrackNumber>,
}

impl LabelTable {
    /// Takes the track numbers of the list of `cycle`.
    pub fn update_numbers(&mut self, cycle: Cycle, numbers: impl Iterator<Item = TrackNumber>) {
        self.list_cycle = cycle;
        self.last_states.retain(|&(last_cycle, _)| last_cycle + LAST_STATE_CYCLES >= cycle);
        for number in numbers {
            let create_entry = || Entry { first_cycle: cycle, ..Entry::default() };
            let entry = self.entries.entry(number).or_insert_with(create_entry);
            (entry.listed, entry.list_count) = (cycle, entry.list_count.saturating_add(1));
        }
        let ended: Vec<_> = self.entries.extract_if(|_, entry| entry.listed != cycle).collect();
        for (number, entry) in &ended {
            // After a pause, the track may have ended long before this list. But a new root merge would
            // take an end up to `request_cycle` for that of an earlier track with this number.
            let last_cycle = entry.listed.max(self.request_cycle.min(cycle));
            self.add_end(*number, entry.label, entry.first_cycle..last_cycle + 1);
        }
        self.repeat_delayed_ends();
    }

    /// A saved picture counts an omitted request as received, so a new root merge may take a delayed
    /// end for that of an earlier track. A reuse of its number adds an end in the cycle before.
    fn repeat_delayed_ends(&mut self) {
        for end in &mut self.ends {
            end.is_delayed |= self.request_cycle < end.cycle && end.cycle + 1 == self.list_cycle;
        }
        let mut repeated_ends = Vec::new();
        for end in self.past_ends.iter_mut().chain(&mut self.ends).filter(|end| end.is_delayed) {
            let Some(entry) = self.entries.get(&end.number) else { continue };
            end.is_delayed = false;
            let cycles = end.first_cycle..entry.first_cycle - 1;
            repeated_ends.extend((end.cycle < cycles.end).then_some((end.number, cycles)));
        }
        repeated_ends.into_iter().for_each(|(number, cycles)| self.add_end(number, None, cycles));
    }

    /// Counts lists that this node has not processed, as in a pause. Call it before `update_numbers`.
    pub fn record_missed_lists(&mut self, list_count: u32) {
        self.entries
            .values_mut()
            .for_each(|e| e.list_count = e.list_count.saturating_add(list_count));
    }

    /// Takes the last own picture of the tracks that `update_numbers` has just ended.
    pub fn keep_last_states(&mut self, picture: Picture) {
        let capacity = MAX_LAST_STATE_COUNT - self.last_states.len();
        for track in picture.tracks.into_iter().take(capacity) {
            let end = self.ends.iter().rev().find(|end| end.number == track.sources[0].number);
            let state =
                end.and_then(|end| Some((picture.cycle, Track { id: end.label?, ..track })));
            self.last_states.extend(state);
        }
    }

    pub fn get_label(&self, number: TrackNumber) -> Option<TrackId> {
        self.entries.get(&number)?.label
    }

    pub fn get_first_cycle(&self, number: TrackNumber) -> Option<Cycle> {
        Some(self.entries.get(&number)?.first_cycle)
    }

    /// Gives the tracks of `report` their keys, and takes out those that the heads do not get.
    pub fn label_report(&mut self, report: &mut RadarReport) -> WithheldTracks {
        let mut withheld = WithheldTracks::default();
        // One batch needs no further messages in the other cycles, but a large one would overload a head.
        let is_one_batch = report.tracks.len() <= MAX_AUDIT_BATCH_LENGTH;
        let audit_period = self.level.get_audit_period();
        let has_changed_scope = self.scope != self.sink_scope;
        let is_joining = has_changed_scope || report.cycle <= self.scope_cycle + JOINING_CYCLES;
        report.tracks.retain_mut(|track| {
            let Some(number) = track.key.get_number() else { return true };
            let Some(entry) = self.entries.get_mut(&number) else { return true };
            let is_coasting = track.ages.coasting_cycles > 0;
            // A root merge that lacks the track can list it only from a report.
            let needs_report = is_coasting && is_joining;
            match entry.label {
                None => {
                    track.ages.held_cycles = report.cycle.cycles_since(entry.first_cycle) as u32
                }
                // Another root merge has other sources under an ID that a partition has passed on.
                Some(label)
                    if entry.is_tentative
                        || needs_report
                        || (has_changed_scope
                            && entry.is_from_partition
                            && !label.is_partial()) =>
                {
                    track.key = TrackKey::Tentative(label, number)
                }
                Some(label) => track.key = TrackKey::Labelled(label),
            }
            let was_coasting = std::mem::replace(&mut entry.was_coasting, is_coasting);
            // No update has stated whether the first direct report has arrived, and no later cycle is left.
            if entry.direct_cycle == self.update_cycle + 1
                && entry.direct_cycle + 1 == report.cycle
                && entry.label.is_some()
                && !(entry.is_last_attempt || was_coasting)
            {
                (entry.direct_cycle, entry.is_last_attempt) = (report.cycle, true);
            }
            if entry.direct_cycle == report.cycle {
                withheld.direct.push(*track);
                return false;
            }
            if let TrackKey::Labelled(label) = track.key
                && entry.is_redundant
            {
                let phase = if is_one_batch { report.reporter.radar.0.into() } else { label.0 };
                let is_audited = phase.wrapping_add(report.cycle.0).is_multiple_of(audit_period);
                withheld.redundant_count += u32::from(!is_audited);
                return is_audited && !is_coasting;
            }
            // The root needs even a coasting track once, to list it.
            let Some(label) = entry.label.filter(|_| is_coasting && !needs_report) else {
                return true;
            };
            withheld.coasting.extend((!was_coasting).then_some((label, track.position_m)));
            false
        });
        withheld
    }

    /// Returns whether a direct track of `cycle` has no time left for a detour to a head.
    pub fn is_last_attempt(&self, cycle: Cycle) -> bool {
        self.entries.values().any(|entry| entry.direct_cycle == cycle && entry.is_last_attempt)
    }

    /// The labels include every binding up to the picture of this cycle.
    pub fn get_version(&self) -> Cycle {
        self.version
    }

    /// Builds the next request to the root merge of `sink_scope`.
    pub fn create_request(
        &mut self,
        cycle: Cycle,
        boot: Boot,
        sensor: Option<SensorState>,
        sink_scope: Scope,
    ) -> SyncRequest {
        self.request_cycle = cycle;
        self.ends.drain(..self.ends.len().saturating_sub(MAX_END_COUNT));
        self.past_ends.drain(..self.past_ends.len().saturating_sub(MAX_END_COUNT));
        if self.request_scope.replace(sink_scope) != Some(sink_scope) {
            self.restart_pages();
            self.page_size = PageSize::default();
        } else if self.min_sequence != self.next_sequence {
            self.page_size.record_loss();
        }
        let needs_upload = self.has_mismatch || self.scope != Some(sink_scope);
        if self.scope != Some(sink_scope) {
            // The responsible radars may be in another partition.
            self.entries.values_mut().for_each(|entry| entry.is_redundant = false);
            (self.assignment_cycle, self.joining_cycle) = (Cycle(0), cycle);
        }
        let (ended, has_more_ends) = self.select_ends(cycle, needs_upload);
        // Most root merges start from a saved picture, and all labels of a sector are a megabyte.
        let cursor = if needs_upload {
            self.global_cursor.filter(|_| !self.has_mismatch)
        } else {
            self.cursor
        };
        let uploaded = (self.entries.iter())
            .filter(|(_, entry)| cursor.is_none() || entry.is_from_partition)
            .filter(|&(&number, _)| !has_more_ends && Some(number) > self.last_uploaded_number)
            .filter_map(|(&number, entry)| {
                let held_cycles = entry.list_count - 1;
                Some(UploadedLabel { number, label: entry.label?, held_cycles })
            });
        let mut upload: Option<Vec<_>> = needs_upload.then(|| uploaded.collect());
        let mut has_next_page = has_more_ends;
        if let Some(labels) = &mut upload {
            labels.sort_unstable_by_key(|label| label.number);
            has_next_page |= labels.len() > self.page_size.get_max_upload_count();
            labels.truncate(self.page_size.get_max_upload_count());
        }
        let is_joining = sink_scope != Scope::Global
            && (needs_upload || cycle <= self.scope_cycle + JOINING_CYCLES);
        self.next_sequence += 1;
        SyncRequest {
            sequence: self.next_sequence - 1,
            cycle,
            boot,
            sensor,
            scope: self.scope,
            cursor,
            assignment_cycle: self.assignment_cycle,
            ended,
            page_size: self.page_size,
            has_next_page,
            has_overdue_track: (self.entries.values()).any(|e| {
                e.label.is_none() && e.first_cycle + MAX_UNBOUND_CYCLES == self.list_cycle
            }),
            upload,
            last_states: if is_joining { self.last_states.clone() } else { Vec::new() },
        }
    }

    /// Returns the ends for the next request, and whether undelivered ones remain. Delivered ends
    /// are repeated in the room that those leave.
    fn select_ends(&mut self, cycle: Cycle, needs_upload: bool) -> (Vec<EndedSource>, bool) {
        let past_ends = self.past_ends.iter_mut().filter(|_| needs_upload);
        let ends: Vec<_> = past_ends.chain(&mut self.ends).collect();
        let max_count = self.page_size.get_max_end_count();
        let undelivered_count = ends.iter().filter(|end| !end.is_delivered).count();
        let mut capacities = [max_count, max_count.saturating_sub(undelivered_count)];
        let mut selected = Vec::new();
        for end in ends {
            let capacity = &mut capacities[usize::from(end.is_delivered)];
            if *capacity == 0 {
                end.first_sequence = None;
                continue;
            }
            *capacity -= 1;
            end.first_sequence.get_or_insert(self.next_sequence);
            let cycles_ago = cycle.cycles_since(end.cycle) as u32;
            selected.push(EndedSource { number: end.number, cycles_ago });
        }
        (selected, undelivered_count > max_count)
    }

    /// Makes the next request the first page, for a root merge that may have had none.
    fn restart_pages(&mut self) {
        self.last_uploaded_number = None;
        for end in self.past_ends.iter_mut().chain(&mut self.ends) {
            end.is_delivered = false;
        }
        self.past_ends.iter_mut().for_each(|end| end.first_sequence = None);
    }

    /// Applies a reply. Returns whether the radar should send another request at once.
    pub fn apply_update(&mut self, update: &LabelUpdate) -> bool {
        if !(self.min_sequence..self.next_sequence).contains(&update.sequence) {
            return false;
        }
        self.min_sequence = self.next_sequence;
        self.page_size.record_reply();
        if update.needs_all_labels {
            self.restart_pages();
            return !std::mem::replace(&mut self.has_mismatch, true);
        }
        if self.request_scope == Some(update.scope) {
            for end in self.past_ends.iter_mut().chain(&mut self.ends) {
                end.is_delivered |= end.is_in_request(update.sequence);
            }
            self.last_uploaded_number = (update.page_receipt)
                .and_then(|receipt| receipt.last_uploaded_number.max(self.last_uploaded_number));
        }
        if update.page_receipt.is_some() {
            return true;
        }
        self.confirm_ends(update);
        self.update_cycle = self.list_cycle;
        if self.scope.replace(update.scope) != Some(update.scope) {
            self.scope_cycle = self.list_cycle;
        }
        for &(number, label) in &update.changes {
            self.set_label(number, label, update.scope);
        }
        for (number, entry) in &mut self.entries {
            entry.is_tentative = update.tentative_numbers.binary_search(number).is_ok();
        }
        if let Some(assignment) = &update.assignment {
            self.apply_assignment(assignment);
        }
        if let Some(numbers) = &update.direct_numbers {
            self.mark_direct_tracks(numbers, update.version);
        }
        self.cursor = update.continuation.or(Some(LabelCursor::after_cycle(update.version)));
        self.version = update.continuation.map_or(update.version, |cursor| cursor.changed - 1);
        if update.scope == Scope::Global {
            self.global_cursor = self.cursor;
            self.entries.values_mut().for_each(|entry| entry.is_from_partition = false);
        }
        let unconfirmed_ends = self.ends.iter().filter(|end| end.confirmed.is_none());
        let ended_labels = unconfirmed_ends.filter_map(|end| Some((end.number, end.label?)));
        let digest = compute_label_digest(self.iterate_labels().chain(ended_labels));
        let had_mismatch = self.has_mismatch;
        self.has_mismatch = update.digest.is_some_and(|expected| expected != digest);
        if self.has_mismatch {
            self.restart_pages();
        }
        update.continuation.is_some() || (self.has_mismatch && !had_mismatch)
    }

    /// Returns whether the root merge of `scope` and this table agreed after the last request.
    pub fn is_synchronized(&self, scope: Scope) -> bool {
        self.scope == Some(scope) && !self.has_mismatch && self.min_sequence == self.next_sequence
    }

    /// Returns whether a track has ended that a saved picture may still list.
    pub fn has_unsaved_ends(&self) -> bool {
        !self.ends.is_empty()
    }

    fn apply_assignment(&mut self, update: &Assignment) {
        self.assignment_cycle = update.cycle;
        if update.is_complete {
            self.entries.values_mut().for_each(|entry| entry.is_redundant = false);
        }
        let recalled = update.recalled_numbers.iter().map(|number| (number, false));
        for (number, is_redundant) in
            recalled.chain(update.redundant_numbers.iter().map(|n| (n, true)))
        {
            self.entries.entry(*number).and_modify(|entry| entry.is_redundant = is_redundant);
        }
    }

    fn iterate_labels(&self) -> impl Iterator<Item = (TrackNumber, TrackId)> {
        self.entries.iter().filter_map(|(&number, entry)| Some((number, entry.label?)))
    }

    /// Marks `numbers`, and the tracks that are overdue for a label although pictures up to
    /// `version` could have bound them.
    fn mark_direct_tracks(&mut self, numbers: &[TrackNumber], version: Cycle) {
        let next_cycle = self.list_cycle + 1;
        for number in numbers {
            if let Some(entry) =
                self.entries.get_mut(number).filter(|e| e.direct_cycle < next_cycle)
            {
                // A coasting track had no data to lose, so it shows no failure of the detour.
                entry.is_last_attempt =
                    entry.direct_cycle == self.list_cycle && !entry.was_coasting;
                entry.direct_cycle = next_cycle;
            }
        }
        for entry in self.entries.values_mut() {
            let cycle = entry.first_cycle;
            if entry.label.is_some() || cycle >= version {
                continue;
            }
            let is_last_attempt = cycle + MAX_UNBOUND_CYCLES < next_cycle;
            // While a network forms, a late label is no sign of a lost report.
            if is_last_attempt || cycle > self.scope_cycle + JOINING_CYCLES {
                (entry.direct_cycle, entry.is_last_attempt) = (next_cycle, is_last_attempt);
            }
        }
    }

    fn add_end(&mut self, number: TrackNumber, label: Option<TrackId>, cycles: Range<Cycle>) {
        let Range { start: first_cycle, end: cycle } = cycles;
        self.ends.push(End {
            number,
            label,
            first_cycle,
            cycle,
            first_sequence: None,
            is_delivered: false,
            is_delayed: false,
            confirmed: None,
        });
    }

    fn confirm_ends(&mut self, update: &LabelUpdate) {
        let saved_ends = self.ends.extract_if(.., |end| {
            let is_in_request = end.is_in_request(update.sequence);
            if is_in_request || end.is_delivered {
                end.confirmed.get_or_insert(update.version);
            }
            is_in_request && end.confirmed.is_some_and(|version| update.version > version)
        });
        self.past_ends.extend(saved_ends.map(|end| End { confirmed: None, ..end }));
        if update.scope == Scope::Global {
            // After an outage of the root, the first reply has the version of a picture before it.
            let cycle = update.version.max(self.list_cycle);
            self.past_ends.retain_mut(|end| {
                *end.confirmed.get_or_insert(cycle) + SAVED_PICTURE_LAG_CYCLES > update.version
            });
        } else {
            // Another root merge can know a track that began in this partition only from a recent picture.
            self.past_ends.retain(|end| {
                end.first_cycle <= self.joining_cycle
                    || end.cycle + SAVED_PICTURE_LAG_CYCLES > update.version
            });
        }
    }

    fn set_label(&mut self, number: TrackNumber, label: TrackId, scope: Scope) {
        let label = (label != REVOKED_LABEL).then_some(label);
        // If the root does not know of an end yet, the label belongs to the ended track.
        let mut ends = self.ends.iter_mut().rev().take_while(|end| end.confirmed.is_none());
        if let Some(end) = ends.find(|end| end.number == number) {
            end.label = label;
        } else if let Some(entry) = self.entries.get_mut(&number) {
            (entry.label, entry.is_from_partition) = (label, scope != Scope::Global);
            entry.is_redundant = false;
        } else if label.is_some() {
            self.add_end(number, label, Cycle(0)..self.list_cycle);
        }
    }
}
