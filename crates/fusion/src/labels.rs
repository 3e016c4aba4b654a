//! A radar's copy of the IDs of its local tracks.

use rustc_hash::FxHashMap;
use trackmesh_types::{
    Boot, Cycle, Domain, LoadLevel, LogSequence, Picture, RadarReport, ReportedTrack, Scope,
    SensorProfile, SourceEnd, SourceState, Track, TrackId, TrackKey, TrackNumber,
};

use crate::audits::AuditSchedule;
use crate::claims::PendingClaims;
use crate::source_log::{ListedSource, SourceLog};
use crate::sync::{
    Assignment, LabelClaim, LabelCursor, LabelUpdate, PageSize, REVOKED_LABEL, SensorState,
    SyncRequest, UploadedLabel, compute_dither, compute_label_digest,
};

/// The label of an ended source is kept for this many lists, for the replies that are under way.
const ENDED_LABEL_LIST_COUNT: u32 = 8;
/// A track must be listed in the picture after this many cycles and one more.
const MAX_UNBOUND_CYCLES: u64 = 2;
/// A new root merge has data of nearly every track after this many cycles.
const JOINING_CYCLES: u64 = 3;
/// An ended track can resume for this long, and a request carries at most this many of them.
const LAST_STATE_CYCLES: u64 = 4;
const MAX_LAST_STATE_COUNT: usize = 32;
/// On a saturated channel a request claims labels for at most this share of the tracks, or for so many,
/// which leaves room for the first labelled rows of the same targets. An overloaded channel has half.
const MAX_CLAIM_SHARE: f64 = 0.26;
const MIN_CLAIM_COUNT: usize = 100;
/// These take about as many bytes as the rest of a request.
const MAX_CONGESTED_CLAIM_COUNT: usize = 30;

#[derive(Debug, Default)]
struct Entry {
    label: Option<TrackId>,
    /// Its label in the previous epoch. It is uploaded only while no scope has updated the table.
    former_label: Option<TrackId>,
    birth: LogSequence,
    first_cycle: Cycle,
    /// The last report had no data of the track.
    was_coasting: bool,
    is_tentative: bool,
    /// Other radars are responsible for its target.
    is_redundant: bool,
    /// The last cycle in which it was reported as a responsible source.
    reported_cycle: Cycle,
    /// The cycle in which the track bypasses the heads.
    direct_cycle: Cycle,
    /// No later cycle is left for the data of the track.
    is_last_attempt: bool,
    /// A partition has set the label since the last update from the global scope.
    is_from_partition: bool,
}

#[derive(Debug)]
struct EndedLabel {
    end: SourceEnd,
    birth: LogSequence,
    label: Option<TrackId>,
    was_redundant: bool,
}

impl EndedLabel {
    fn was_live_at(&self, sequence: LogSequence) -> bool {
        (self.birth..self.end.sequence).contains(&sequence)
    }
}

/// The tracks of a list that do not go to their heads.
#[derive(Debug, Default)]
pub struct WithheldTracks {
    /// The root merge is missing them, so they bypass the heads.
    pub direct: Vec<ReportedTrack>,
    /// The redundant sources whose turn it is. They follow the picture.
    pub deferred: Vec<ReportedTrack>,
    /// The label and the position of each track that has begun to coast.
    pub coasting: Vec<(TrackId, [f64; 2])>,
    /// The number of tracks whose targets other radars report.
    pub redundant_count: u32,
    /// The number of tracks that skip this cycle at half their update rate.
    pub skipped_count: u32,
}

#[derive(Debug, Default)]
pub struct LabelTable {
    /// Of the channel around the radar.
    pub level: LoadLevel,
    /// See `ReportingState::is_level_outdated`.
    pub is_level_outdated: bool,
    /// See `ReportingState::defers_rows`.
    pub defers_rows: bool,
    /// Its requests queue behind those of other radars, on an overloaded channel.
    pub is_route_congested: bool,
    /// Of the root merge that gets the next report.
    pub sink_scope: Option<Scope>,
    entries: FxHashMap<TrackNumber, Entry>,
    claims: PendingClaims,
    /// The picture of this cycle has every accepted claim.
    claimed_cycle: Cycle,
    log: SourceLog,
    /// Of the first list since which the profile has had barometric altitudes.
    barometric_sequence: Option<LogSequence>,
    ended_labels: Vec<EndedLabel>,
    last_states: Vec<(Cycle, Track)>,
    list_cycle: Cycle,
    /// The value of `list_cycle` at the last update.
    update_cycle: Cycle,
    scope: Option<Scope>,
    /// The value of `list_cycle` at the first update from `scope`.
    scope_cycle: Cycle,
    cursor: Option<LabelCursor>,
    /// The cursor after the last update from the global scope.
    global_cursor: Option<LabelCursor>,
    version: Cycle,
    assignment_cycle: Cycle,
    urgent_numbers: Vec<TrackNumber>,
    next_sequence: u32,
    /// Replies to earlier requests are obsolete.
    min_sequence: u32,
    /// No reply has arrived since the last request. On a slow route it can be that to an earlier one.
    lacks_reply: bool,
    has_mismatch: bool,
    page_size: PageSize,
    /// Replaces `page_size` for the log. It does not fall for a page that is no longer than a frame.
    log_page_size: PageSize,
    is_log_page_short: bool,
    /// Of the root merge that got the last request.
    request_scope: Option<Scope>,
    /// That root merge has acknowledged the current upload up to this number.
    last_uploaded_number: Option<TrackNumber>,
}

impl LabelTable {
    /// Takes the sources in the list of `cycle`, and returns the ends that it shows.
    pub fn record_list(
        &mut self,
        cycle: Cycle,
        sources: impl Iterator<Item: Into<ListedSource>>,
    ) -> Vec<SourceEnd> {
        self.list_cycle = cycle;
        self.last_states.retain(|&(last_cycle, _)| last_cycle + LAST_STATE_CYCLES >= cycle);
        let last_sequence = self.log.get_time().sequence;
        self.ended_labels.retain(|e| e.end.sequence + ENDED_LABEL_LIST_COUNT > last_sequence);
        let sources: Vec<ListedSource> = sources.map(Into::into).collect();
        let ends = self.log.record_list(cycle, &sources);
        for &end in &ends {
            self.claims.remove_claim(end.number);
            let entry = self.entries.remove(&end.number);
            let ended = entry.map(|Entry { birth, label, is_redundant, .. }| EndedLabel {
                end,
                birth,
                label,
                was_redundant: is_redundant,
            });
            self.ended_labels.extend(ended);
        }
        let birth = self.log.get_time().sequence;
        for source in sources.iter().filter(|s| s.state != SourceState::Unlocated) {
            let create_entry = || Entry { birth, first_cycle: cycle, ..Entry::default() };
            self.entries.entry(source.number).or_insert_with(create_entry);
        }
        ends
    }

    /// Takes the profile of the list that `record_list` has just taken.
    pub fn record_profile(&mut self, profile: &SensorProfile) {
        let sequence = self.barometric_sequence.unwrap_or(self.log.get_time().sequence);
        self.barometric_sequence = profile.has_barometric_altitude.then_some(sequence);
    }

    /// Counts lists that this node has not processed, as in a pause. Call it before `record_list`.
    pub fn record_missed_lists(&mut self, list_count: u32) {
        self.log.record_missed_lists(list_count);
    }

    /// Forgets all that a root merge has stated, as for a root tier whose IDs are unrelated.
    pub fn forget_labels(&mut self) {
        let Self { level, mut entries, mut log, list_cycle, next_sequence, .. } =
            std::mem::take(self);
        log.forget_receipts();
        for entry in entries.values_mut() {
            let Entry { birth, first_cycle, .. } = *entry;
            let former_label = entry.label.filter(|label| !label.is_partial());
            *entry = Entry { birth, first_cycle, former_label, ..Entry::default() };
        }
        let min_sequence = next_sequence;
        *self = Self {
            level,
            entries,
            log,
            list_cycle,
            next_sequence,
            min_sequence,
            ..Self::default()
        };
    }

    /// Takes the last own picture of the tracks that `record_list` has just ended.
    pub fn keep_last_states(&mut self, picture: Picture) {
        let capacity = MAX_LAST_STATE_COUNT - self.last_states.len();
        for track in picture.tracks.into_iter().take(capacity) {
            let ended = self.ended_labels.iter().rfind(|e| e.end.number == track.sources[0].number);
            let state = ended.and_then(|e| Some((picture.cycle, Track { id: e.label?, ..track })));
            self.last_states.extend(state);
        }
    }

    pub fn get_label(&self, number: TrackNumber) -> Option<TrackId> {
        self.entries.get(&number)?.label
    }

    /// Gives each track of `report` its label or its claimed one as the key, and the others their age.
    pub fn add_keys(&self, report: &mut RadarReport) {
        for track in &mut report.tracks {
            let Some(number) = track.key.get_number() else { continue };
            let Some(entry) = self.entries.get(&number) else { continue };
            match entry.label.or(self.claims.get_claim(number).map(|claim| claim.label)) {
                Some(label) => track.key = TrackKey::Labelled(label),
                None => track.ages.held_cycles = self.log.get_time().sequence - entry.birth,
            }
        }
    }

    /// Takes `claims` for the tracks of the last list. They go with the next requests.
    pub fn add_claims(&mut self, claims: Vec<LabelClaim>) {
        for claim in claims {
            if self.entries.get(&claim.number).is_some_and(|entry| entry.label.is_none()) {
                self.claims.add_claim(claim);
            }
        }
    }

    /// Returns the numbers of the tracks whose claims are pending, sorted.
    pub fn list_claimed_numbers(&self) -> Vec<TrackNumber> {
        self.claims.list_numbers()
    }

    /// Returns whether a root merge has logged the list with `sequence`.
    pub fn is_acknowledged(&self, sequence: LogSequence) -> bool {
        self.log.is_acknowledged(sequence)
    }

    /// Returns whether the last list has shown `end`, and other radars are responsible for its target.
    pub fn is_new_redundant_end(&self, end: SourceEnd) -> bool {
        end.sequence == self.log.get_time().sequence
            && self.ended_labels.iter().rev().any(|ended| ended.end == end && ended.was_redundant)
    }

    pub fn has_claims(&self) -> bool {
        !self.claims.is_empty()
    }

    pub fn get_state(&self, number: TrackNumber) -> Option<SourceState> {
        self.log.get_state(number)
    }

    pub fn get_first_cycle(&self, number: TrackNumber) -> Option<Cycle> {
        Some(self.entries.get(&number)?.first_cycle)
    }

    /// Gives the tracks of `report` their keys, and takes out those that the heads do not get.
    pub fn label_report(&mut self, report: &mut RadarReport) -> WithheldTracks {
        let mut withheld = WithheldTracks::default();
        let audits = AuditSchedule::new(report, self.level, self.defers_rows);
        let has_changed_scope = self.scope != self.sink_scope;
        let is_joining = has_changed_scope || report.cycle <= self.scope_cycle + JOINING_CYCLES;
        report.tracks.retain_mut(|track| {
            let Some(number) = track.key.get_number() else { return true };
            let Some(entry) = self.entries.get_mut(&number) else { return true };
            // A row waits for the request that qualifies its altitude or its time.
            let qualifiers = [
                self.barometric_sequence.filter(|_| track.altitude_m.is_some()),
                (track.ages.coasting_cycles > 0
                    && self.log.get_state(number) == Some(SourceState::Undated))
                .then_some(entry.birth),
            ];
            if qualifiers.into_iter().flatten().any(|sequence| !self.log.is_acknowledged(sequence))
            {
                return false;
            }
            let is_coasting = track.ages.coasting_cycles > 0;
            // A root merge that lacks the track can list it only from a report.
            let needs_report = is_coasting && is_joining;
            match entry.label {
                None => {
                    track.ages.birth = entry.birth;
                    track.ages.held_cycles = self.log.get_time().sequence - entry.birth;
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
            if let TrackKey::Tentative(label, _) = track.key
                && entry.is_redundant
                && !(is_coasting || has_changed_scope)
            {
                // It is tested against the responsible sources of the same cycle.
                let is_skipped = may_skip_cycle(self.level, label, track, report.cycle);
                withheld.skipped_count += u32::from(is_skipped);
                withheld.deferred.extend((!is_skipped && self.defers_rows).then_some(*track));
                return !is_skipped && !self.defers_rows;
            }
            if let TrackKey::Labelled(label) = track.key
                && entry.is_redundant
            {
                let is_audited = audits.is_due(label, track.position_m) && !is_coasting;
                track.is_redundant = true;
                withheld.redundant_count += u32::from(!is_audited);
                withheld.deferred.extend((is_audited && self.defers_rows).then_some(*track));
                return is_audited && !self.defers_rows;
            }
            if let TrackKey::Labelled(label) = track.key
                && !is_coasting
            {
                if entry.reported_cycle + 1 == report.cycle
                    && may_skip_cycle(self.level, label, track, report.cycle)
                    && self.urgent_numbers.binary_search(&number).is_err()
                {
                    withheld.skipped_count += 1;
                    return false;
                }
                entry.reported_cycle = report.cycle;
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
        if self.request_scope.replace(sink_scope) != Some(sink_scope) {
            self.log.restart_pages();
            self.last_uploaded_number = None;
            (self.page_size, self.log_page_size) = Default::default();
            self.claims = PendingClaims::default();
        } else if self.lacks_reply {
            self.page_size.record_loss();
            if !self.is_log_page_short {
                self.log_page_size = self.page_size;
            }
        }
        (self.lacks_reply, self.is_log_page_short) = (true, false);
        let needs_upload = self.has_mismatch || self.scope != Some(sink_scope);
        if self.scope != Some(sink_scope) {
            // The responsible radars may be in another partition.
            self.entries.values_mut().for_each(|entry| entry.is_redundant = false);
            self.assignment_cycle = Cycle(0);
        }
        let shared_count = self.page_size.get_max_event_count();
        let log_page = match needs_upload {
            true => self.log.create_page(sink_scope, shared_count, 0),
            false => {
                let max_event_count = self.log_page_size.get_max_event_count();
                self.log.create_page(sink_scope, max_event_count, shared_count)
            }
        };
        let has_more_events = log_page.next_number.is_some();
        // Most root merges start from a saved picture, and all labels of a sector are a megabyte.
        let cursor = if needs_upload {
            self.global_cursor.filter(|_| !self.has_mismatch)
        } else {
            self.cursor
        };
        let get_label = |entry: &Entry| match self.scope {
            None => entry.former_label.filter(|_| sink_scope == Scope::Global),
            Some(_) => entry.label,
        };
        let uploaded = (self.entries.iter())
            .filter(|(_, entry)| cursor.is_none() || entry.is_from_partition)
            .filter(|&(&number, _)| !has_more_events && Some(number) > self.last_uploaded_number)
            .filter_map(|(&number, entry)| {
                Some(UploadedLabel { number, label: get_label(entry)? })
            });
        let mut upload: Option<Vec<_>> = needs_upload.then(|| uploaded.collect());
        let mut has_next_page = has_more_events;
        if let Some(labels) = &mut upload {
            labels.sort_unstable_by_key(|label| label.number);
            let max_count = self.page_size.get_max_upload_count(log_page.count_events());
            has_next_page |= labels.len() > max_count;
            labels.truncate(max_count);
        }
        let is_joining = sink_scope != Scope::Global
            && (needs_upload || cycle <= self.scope_cycle + JOINING_CYCLES);
        let claim_share = match self.level {
            _ if self.is_level_outdated => 1.0,
            level if level.is_overloaded() => MAX_CLAIM_SHARE / 2.0,
            level if level.is_saturated() => MAX_CLAIM_SHARE,
            _ => 1.0,
        };
        let max_claim_count = ((claim_share * self.entries.len() as f64) as usize)
            .max(MIN_CLAIM_COUNT)
            .min(if self.is_route_congested { MAX_CONGESTED_CLAIM_COUNT } else { usize::MAX })
            .min(if has_next_page { 0 } else { self.page_size.get_max_claim_count() });
        let claims = self.claims.select_claims(self.next_sequence, max_claim_count);
        self.next_sequence += 1;
        SyncRequest {
            sequence: self.next_sequence - 1,
            cycle,
            boot,
            sensor,
            scope: self.scope,
            cursor,
            assignment_cycle: self.assignment_cycle,
            declared_alignment: None,
            known_errors: None,
            log_page,
            page_size: self.page_size,
            has_next_page,
            has_overdue_track: (self.entries.values()).any(|e| {
                e.label.is_none() && e.first_cycle + MAX_UNBOUND_CYCLES == self.list_cycle
            }),
            upload,
            claims,
            has_unsaved_claims: self.version < self.claimed_cycle,
            lost_cycle: self.log.get_lost_cycle(),
            last_states: if is_joining { self.last_states.clone() } else { Vec::new() },
            restarts: None,
        }
    }

    /// Notes that the log page of the last request fits in one frame, so a shorter one is lost as often.
    pub fn record_short_log_page(&mut self) {
        self.is_log_page_short = true;
    }

    /// Applies a reply. Returns whether the radar should send another request at once.
    pub fn apply_update(&mut self, update: &LabelUpdate) -> bool {
        if !(self.min_sequence..self.next_sequence).contains(&update.sequence) {
            return false;
        }
        let is_awaited_scope = self.request_scope == Some(update.scope);
        let had_upload = self.has_mismatch || self.scope != Some(update.scope);
        (self.min_sequence, self.lacks_reply) = (self.next_sequence, false);
        self.page_size.record_reply();
        self.log_page_size.record_reply();
        if is_awaited_scope {
            self.log.record_receipt(update.log_receipt, update.scope);
        }
        if update.needs_all_labels {
            self.last_uploaded_number = None;
            return !std::mem::replace(&mut self.has_mismatch, true);
        }
        if is_awaited_scope {
            self.last_uploaded_number = (update.page_receipt)
                .and_then(|receipt| receipt.last_uploaded_number.max(self.last_uploaded_number));
        }
        if update.page_receipt.is_some() {
            return true;
        }
        let sequence = update.log_receipt.sequence;
        self.update_cycle = self.list_cycle;
        if self.scope.replace(update.scope) != Some(update.scope) {
            self.scope_cycle = self.list_cycle;
        }
        let rejected_numbers = update.rejected_numbers.as_ref();
        let accepted =
            rejected_numbers.map(|numbers| self.claims.resolve_claims(update.sequence, numbers));
        for LabelClaim { number, label, .. } in accepted.into_iter().flatten() {
            self.set_label(number, label, update.scope, sequence, update.are_claims_redundant);
            self.claimed_cycle = self.list_cycle + 1;
        }
        for &(number, label) in &update.changes {
            self.claims.remove_claim(number);
            self.set_label(number, label, update.scope, sequence, false);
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
        let digest = compute_label_digest(self.iterate_labels(sequence));
        let had_mismatch = self.has_mismatch;
        // The root merge can have accepted a pending claim in a request whose reply was lost.
        self.has_mismatch =
            self.claims.is_empty() && update.digest.is_some_and(|expected| expected != digest);
        if self.has_mismatch {
            self.last_uploaded_number = None;
        }
        if is_awaited_scope && !(had_upload || self.has_mismatch || update.continuation.is_some()) {
            // A later request has an older cursor, so its reply repeats `changes` and adds newer ones.
            self.min_sequence = update.sequence + 1;
        }
        update.continuation.is_some() || (self.has_mismatch && !had_mismatch)
    }

    /// Returns whether the root merge of `scope` and this table agreed after the last request.
    pub fn is_synchronized(&self, scope: Scope) -> bool {
        self.scope == Some(scope) && !self.has_mismatch && self.min_sequence == self.next_sequence
    }

    /// Returns whether a track has ended that a saved picture may still list.
    pub fn has_unsaved_ends(&self) -> bool {
        self.log.has_unsaved_ends()
    }

    fn apply_assignment(&mut self, update: &Assignment) {
        self.assignment_cycle = update.cycle;
        self.urgent_numbers.clone_from(&update.urgent_numbers);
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

    /// Returns the labels of the sources in the list with `sequence`.
    fn iterate_labels(
        &self,
        sequence: LogSequence,
    ) -> impl Iterator<Item = (TrackNumber, TrackId)> {
        let live = self.entries.iter().filter(move |(_, entry)| entry.birth <= sequence);
        let ended = self.ended_labels.iter().filter(move |ended| ended.was_live_at(sequence));
        (live.filter_map(|(&number, entry)| Some((number, entry.label?))))
            .chain(ended.filter_map(|ended| Some((ended.end.number, ended.label?))))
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

    /// Labels the source that had `number` in the list with `sequence`.
    fn set_label(
        &mut self,
        number: TrackNumber,
        label: TrackId,
        scope: Scope,
        sequence: LogSequence,
        is_redundant: bool,
    ) {
        let label = (label != REVOKED_LABEL).then_some(label);
        if let Some(entry) = self.entries.get_mut(&number).filter(|entry| entry.birth <= sequence) {
            (entry.label, entry.is_from_partition) = (label, scope != Scope::Global);
            entry.is_redundant = is_redundant;
        } else if let Some(ended) = (self.ended_labels.iter_mut())
            .find(|ended| ended.end.number == number && ended.was_live_at(sequence))
        {
            ended.label = label;
        }
    }
}

/// Returns whether `level` halves the update rate of `track`, and `cycle` is one that it skips. All
/// radars of a target skip the same cycles.
fn may_skip_cycle(level: LoadLevel, label: TrackId, track: &ReportedTrack, cycle: Cycle) -> bool {
    let is_predictable = track.domain == Domain::Surface && track.acceleration_mps2 == 0.0;
    is_predictable
        && label.0.wrapping_add(cycle.0).is_multiple_of(2)
        && compute_dither(label) < level.get_half_rate_share()
}
