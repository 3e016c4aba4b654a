//! What a node has heard of transponders, and what of it the root merge still needs.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_types::{
    Boot, Cycle, DatedDescription, Distress, NodeId, ReportedContact, ReportedFix, SelfReport,
    TrackDescription, TrackNumber, TransponderId, TransponderLoss, TransponderReply,
    TransponderReport, UnixTime, UnlocatedBeacon,
};

use super::{
    entry::{Entry, HeldFix, is_urgent},
    rules::{HEARTBEAT_CYCLES, compute_description_digest, compute_pause_cycles},
};

/// Only urgent addresses can use this many entries beyond the limit.
const URGENT_RESERVE_COUNT: usize = 10_000;
/// This many urgent fixes are sent in each cycle, whatever the budget and the period.
const MAX_URGENT_FIX_COUNT: usize = 100;
/// An urgent fix is sent again after this long.
const URGENT_REPEAT_CYCLES: u64 = 2;
/// The count of dropped messages returns to 0 after this long without one.
const LOSS_HOLD_CYCLES: u64 = 60;
/// A beacon sends one burst a minute, and a receiver can miss one.
pub const UNLOCATED_HOLD_CYCLES: u64 = 150;
/// A fix is sent again after this long, because its report may have been lost.
const REPEAT_CYCLES: u64 = 15;
/// The first repetition of a rare fix whose transmitter has no track ID yet.
const EARLY_REPEAT_CYCLES: u64 = 3;
/// An address without a current fix is reported this often, and for this long after its last message.
const CONTACT_PERIOD_CYCLES: u64 = 5;
const CONTACT_LIFETIME_S: f64 = 15.0;
/// Ships send their descriptions every 6 minutes, so one is kept through a gap in the reception.
const DESCRIPTION_LIFETIME_S: f64 = 400.0;
/// The resolution of `ReportedFix::age_ds`.
const TIME_STEP_S: f64 = 0.1;
/// The typical sizes in a report.
const FIX_BYTES: usize = 30;
const CONTACT_BYTES: usize = 10;
const DESCRIPTION_BYTES: usize = 70;
const STATEMENT_BYTES: usize = 40;
/// A report of this size fits one frame of the default size.
const MAX_REPORT_BYTES: usize = 1000;

/// All times are network times.
#[derive(Default)]
pub struct TransponderOutbox {
    /// Further addresses are refused, so a flood displaces no transmitter that is being heard.
    max_entry_count: usize,
    entries: BTreeMap<TransponderId, Entry>,
    requested: BTreeSet<TransponderId>,
    statements: BTreeMap<TrackNumber, DatedDescription>,
    /// The last input of the radar, until `take_reports` dates it.
    undated_statements: Option<Vec<TrackDescription>>,
    /// The numbers whose statement is from before `epoch`, and has not been acknowledged in it.
    unrepeated: BTreeSet<TrackNumber>,
    /// The numbers whose statement, or its withdrawal, the root has not acknowledged.
    unacknowledged: BTreeSet<TrackNumber>,
    epoch: u32,
    report_cycle: Cycle,
    backlog_cycles: u64,
    /// The dropped messages since the start, and those since the last `LOSS_HOLD_CYCLES` without one.
    total_dropped_count: u64,
    recent_dropped_count: u64,
    dropped_cycle: Cycle,
    /// As in `TransponderLoss`, each with the cycle of its last message.
    unlocated_cycles: BTreeMap<u32, Cycle>,
    /// Those that have been heard since the last cycle in contact with the global root.
    undelivered_mmsis: BTreeSet<u32>,
    is_active: bool,
}

impl TransponderOutbox {
    pub fn new(max_entry_count: usize) -> Self {
        Self { max_entry_count, ..Self::default() }
    }

    pub fn count_transponders(&self) -> usize {
        self.entries.len()
    }

    pub fn has_distress_signal(&self) -> bool {
        !self.unlocated_cycles.is_empty()
            || self.entries.iter().any(|(&id, entry)| entry.is_urgent(id))
    }

    pub fn get_total_dropped_count(&self) -> u64 {
        self.total_dropped_count
    }

    /// Returns the alarm of `node`, which owns this outbox, if it sheds or delays data.
    pub fn find_loss(&self, node: NodeId) -> Option<TransponderLoss> {
        TransponderLoss::new(
            node,
            self.recent_dropped_count,
            self.backlog_cycles,
            self.unlocated_cycles.keys().copied().collect(),
        )
    }

    /// Records that the beacon `mmsi` has signalled distress in `cycle`, without a position.
    pub fn record_unlocated_distress(&mut self, mmsi: u32, cycle: Cycle) {
        let is_full = self.unlocated_cycles.len() >= UnlocatedBeacon::MAX_COUNT;
        if is_full && !self.unlocated_cycles.contains_key(&mmsi) {
            return self.record_dropped_messages(1, cycle);
        }
        if self.undelivered_mmsis.len() < UnlocatedBeacon::MAX_COUNT {
            self.undelivered_mmsis.insert(mmsi);
        }
        self.unlocated_cycles.insert(mmsi, cycle);
        // The next heartbeat is due at once.
        (self.is_active, self.report_cycle) = (true, Cycle(0));
    }

    /// Call it in each `cycle` in contact with the global root. The beacons that were heard
    /// without that contact are then stated for a whole hold.
    pub fn record_global_contact(&mut self, cycle: Cycle) {
        while self.unlocated_cycles.len() < UnlocatedBeacon::MAX_COUNT
            && let Some(mmsi) = self.undelivered_mmsis.pop_first()
        {
            self.unlocated_cycles.insert(mmsi, cycle);
        }
    }

    /// Counts messages that a limit has dropped in `cycle`.
    pub fn record_dropped_messages(&mut self, message_count: u64, cycle: Cycle) {
        if message_count > 0 {
            self.total_dropped_count += message_count;
            self.recent_dropped_count += message_count;
            self.dropped_cycle = cycle;
        }
    }

    /// Starts the heartbeats, by which the root tells a node that hears nothing from one out of contact.
    pub fn start_heartbeats(&mut self) {
        self.is_active = true;
    }

    /// Takes in `report`, which has reached the input `input_id` of the node at `now`.
    pub fn add_self_report(&mut self, input_id: u32, report: &SelfReport, now: UnixTime) {
        let is_urgent = is_urgent(report.id, report.fix.as_ref(), &report.description)
            || report.declaration_age_s.is_some();
        let max_count = self.max_entry_count + if is_urgent { URGENT_RESERVE_COUNT } else { 0 };
        if self.entries.len() >= max_count && !self.entries.contains_key(&report.id) {
            return self.record_dropped_messages(1, now.to_cycle());
        }
        if let (TransponderId::Mmsi(mmsi), Some(_)) = (report.id, report.fix) {
            self.unlocated_cycles.remove(&mmsi);
            self.undelivered_mmsis.remove(&mmsi);
        }
        self.entries.entry(report.id).or_default().add_report(input_id, report, now);
    }

    /// Replaces the descriptions that the radar states for its local tracks.
    pub fn set_statements(&mut self, statements: Vec<TrackDescription>) {
        self.undated_statements = Some(statements);
    }

    fn date_statements(&mut self, now: UnixTime) {
        let Some(statements) = self.undated_statements.take() else { return };
        let mut old = std::mem::take(&mut self.statements);
        for TrackDescription { number, description, age_s } in statements {
            let mut statement = old.remove(&number).unwrap_or_default();
            self.unacknowledged.extend((statement.fields != description).then_some(number));
            statement.replace_fields(description, now.add_seconds(-age_s).to_cycle());
            self.statements.insert(number, statement);
        }
        self.unacknowledged.extend(old.keys());
    }

    pub fn handle_reply(&mut self, cycle: Cycle, reply: &TransponderReply) {
        if std::mem::replace(&mut self.epoch, reply.epoch) != reply.epoch {
            self.entries.values_mut().for_each(|entry| entry.resume_reports(cycle));
            self.unrepeated = self.statements.keys().copied().collect();
        }
        self.record_dropped_messages(reply.refused_count.into(), cycle);
        let is_held = |id: &&TransponderId| self.entries.contains_key(id);
        self.requested.extend(reply.requested_descriptions.iter().filter(is_held));
        for &id in &reply.paused {
            if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.can_pause(id)) {
                entry.paused_until = cycle + compute_pause_cycles(id);
            }
        }
        for id in &reply.resumed {
            self.entries.get_mut(id).into_iter().for_each(|entry| entry.resume_reports(cycle));
        }
        for (id, time) in &reply.superseded {
            if let Some(entry) = self.entries.get_mut(id) {
                entry.fixes.retain(|held| held.time.seconds_since(*time).abs() > TIME_STEP_S);
            }
        }
        for &(id, label) in &reply.labels {
            self.entries.entry(id).and_modify(|entry| entry.label = label);
        }
        for (number, digest) in &reply.received_statements {
            let fields = self.statements.get(number).map(|statement| &statement.fields);
            if fields.map_or(0, compute_description_digest) == *digest {
                self.unacknowledged.remove(number);
                self.unrepeated.remove(number);
            }
        }
        let is_stated = |number: &&TrackNumber| self.statements.contains_key(number);
        self.unacknowledged.extend(reply.requested_statements.iter().filter(is_stated));
    }

    /// Returns the reports of the cycle of `now`, with about `budget_bytes` at most. The fixes that
    /// have waited longest go first. Until `period_cycles` after the last ones, they hold only urgent fixes.
    pub fn take_reports(
        &mut self,
        now: UnixTime,
        boot: Boot,
        budget_bytes: usize,
        period_cycles: u64,
    ) -> Vec<TransponderReport> {
        self.remove_old_entries(now);
        self.date_statements(now);
        let cycle = now.to_cycle();
        if cycle.0.abs_diff(self.dropped_cycle.0) > LOSS_HOLD_CYCLES {
            self.recent_dropped_count = 0;
        }
        self.unlocated_cycles.retain(|_, last| cycle.0.abs_diff(last.0) <= UNLOCATED_HOLD_CYCLES);
        let empty = TransponderReport {
            cycle,
            boot,
            epoch: self.epoch,
            backlog_cycles: self.backlog_cycles,
            dropped_count: self.recent_dropped_count,
            unlocated_mmsis: self.unlocated_cycles.keys().copied().collect(),
            has_repeated_statements: self.unrepeated.is_empty(),
            ..Default::default()
        };
        let mut packer = Packer { empty, reports: Vec::new(), report_bytes: 0, budget_bytes };
        self.pack_urgent_fixes(cycle, &mut packer);
        self.pack_contacts(now, true, MAX_URGENT_FIX_COUNT, &mut packer);
        if cycle.0.abs_diff(self.report_cycle.0) < period_cycles {
            return packer.reports;
        }
        // An urgent report has a higher priority, which other data must not share.
        packer.report_bytes = MAX_REPORT_BYTES;
        // Descriptions take half of the budget at most, so that they never stop the fixes.
        let description_count = (budget_bytes / 4).div_ceil(DESCRIPTION_BYTES);
        for id in std::iter::from_fn(|| self.requested.pop_first()).take(description_count) {
            if let Some(entry) = self.entries.get(&id) {
                let description = entry.description.clone();
                packer.reserve_bytes(DESCRIPTION_BYTES).descriptions.push((id, description));
            }
        }
        let numbers =
            self.unacknowledged.iter().chain(self.unrepeated.difference(&self.unacknowledged));
        for &number in numbers.take((budget_bytes / 4).div_ceil(STATEMENT_BYTES)) {
            let description = self.statements.get(&number).cloned().unwrap_or_default();
            packer.reserve_bytes(STATEMENT_BYTES).statements.push((number, description));
        }
        self.pack_contacts(now, false, (budget_bytes / 8).div_ceil(CONTACT_BYTES), &mut packer);
        self.backlog_cycles =
            self.pack_fixes(cycle, period_cycles.saturating_sub(1) as u8, &mut packer);
        self.is_active |= !self.entries.is_empty() || !self.statements.is_empty();
        if self.is_active && cycle.0.abs_diff(self.report_cycle.0) >= HEARTBEAT_CYCLES {
            packer.reserve_bytes(0);
        }
        if !packer.reports.is_empty() {
            self.report_cycle = cycle;
        }
        packer.reports.iter_mut().for_each(|report| report.backlog_cycles = self.backlog_cycles);
        packer.reports
    }

    /// Packs up to `max_count` of the due contacts whose urgency equals `is_urgent`.
    fn pack_contacts(
        &mut self,
        now: UnixTime,
        is_urgent: bool,
        max_count: usize,
        packer: &mut Packer,
    ) {
        let cycle = now.to_cycle();
        let is_due = |entry: &Entry| {
            let is_overdue = |held: &HeldFix| {
                entry.heard_time.seconds_since(held.get_heard_time())
                    > held.fix.compute_coasting_age_s()
            };
            entry.fixes.iter().all(is_overdue)
                && now.seconds_since(entry.heard_time) <= CONTACT_LIFETIME_S
                && cycle.0.abs_diff(entry.contact_cycle.0) >= CONTACT_PERIOD_CYCLES
        };
        let entries = self.entries.iter_mut();
        let mut due = Vec::from_iter(
            entries.filter(|(id, entry)| entry.is_urgent(**id) == is_urgent && is_due(entry)),
        );
        due.sort_by_key(|(_, entry)| entry.contact_cycle);
        for (&id, entry) in due.into_iter().take(max_count) {
            entry.contact_cycle = cycle;
            let age_cycles = cycle.cycles_since(entry.heard_time.to_cycle()) as u8;
            let description_digest = compute_description_digest(&entry.description.fields);
            let description =
                (is_urgent && description_digest != 0).then(|| (id, entry.description.clone()));
            let report = packer.reserve_bytes(
                CONTACT_BYTES + description.as_ref().map_or(0, |_| DESCRIPTION_BYTES),
            );
            let has_distress = entry.has_distress(id);
            report.contacts.push(ReportedContact {
                id,
                age_cycles,
                is_urgent,
                description_digest,
                has_distress,
            });
            report.flag_cycles.extend(entry.find_flag_cycle(id, cycle));
            report.descriptions.extend(description);
        }
    }

    /// Packs the urgent fixes that are due, each in one report with the description that it needs.
    fn pack_urgent_fixes(&mut self, cycle: Cycle, packer: &mut Packer) {
        let find_due_cycle = |entry: &Entry| entry.fixes.iter().map(|held| held.due_cycle).min();
        let urgent = self.entries.iter_mut().filter(|(id, entry)| {
            !entry.fixes.is_empty() && entry.paused_until <= cycle && entry.is_urgent(**id)
        });
        let mut urgent: Vec<_> = urgent.collect();
        urgent.sort_by_key(|(_, entry)| find_due_cycle(entry));
        for (&id, entry) in urgent.into_iter().take(MAX_URGENT_FIX_COUNT) {
            let is_requested = self.requested.remove(&id);
            let mut fixes = Vec::new();
            for index in 0..entry.fixes.len() {
                if entry.fixes[index].due_cycle <= cycle || is_requested {
                    entry.fixes[index].due_cycle = cycle + URGENT_REPEAT_CYCLES;
                    fixes.push(report_fix(id, entry, index, cycle));
                }
            }
            if fixes.is_empty() {
                continue;
            }
            // `Distress::Active` without its squawk would show as `DistressSignal::Emergency`.
            let needs_squawk = entry.description.fields.find_squawk_signal().is_some();
            let description =
                (is_requested || needs_squawk).then(|| (id, entry.description.clone()));
            let report = packer.reserve_bytes(
                fixes.len() * FIX_BYTES + description.as_ref().map_or(0, |_| DESCRIPTION_BYTES),
            );
            report.fixes.extend(fixes);
            report.flag_cycles.extend(entry.find_flag_cycle(id, cycle));
            report.descriptions.extend(description);
        }
    }

    /// Adds `delay_s` to each interval, or the root would ask other receivers for the late fixes.
    /// Returns the longest wait, in cycles, among the fixes that did not fit.
    fn pack_fixes(&mut self, cycle: Cycle, delay_s: u8, packer: &mut Packer) -> u64 {
        let mut due = Vec::new();
        for (&id, entry) in self.entries.iter().filter(|(_, e)| e.paused_until <= cycle) {
            let fixes = entry.fixes.iter().enumerate().filter(|(_, held)| held.due_cycle <= cycle);
            due.extend(fixes.map(|(index, held)| (held.due_cycle, id, index)));
        }
        due.sort_unstable();
        let waiting = due.split_off(packer.budget_bytes.div_ceil(FIX_BYTES).min(due.len()));
        for (_, id, index) in due {
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            let held = &mut entry.fixes[index];
            let is_unacknowledged = entry.label.is_none()
                && u64::from(held.fix.interval_s) > REPEAT_CYCLES
                && cycle < held.get_heard_time().to_cycle() + EARLY_REPEAT_CYCLES;
            held.due_cycle =
                cycle + if is_unacknowledged { EARLY_REPEAT_CYCLES } else { REPEAT_CYCLES };
            let mut reported = report_fix(id, entry, index, cycle);
            reported.fix.interval_s = reported.fix.interval_s.saturating_add(delay_s);
            let report = packer.reserve_bytes(FIX_BYTES);
            report.fixes.push(reported);
            report.flag_cycles.extend(entry.find_flag_cycle(id, cycle));
        }
        waiting.first().map_or(0, |&(due_cycle, ..)| cycle.cycles_since(due_cycle))
    }

    fn remove_old_entries(&mut self, now: UnixTime) {
        // A step of the clock can put an entry into the future.
        let is_within = |time, limit_s| (-2.0..=limit_s).contains(&now.seconds_since(time));
        self.entries.retain(|id, entry| {
            // A new root merge lets this node end a distress only after it has repeated that fix,
            // so any message of the address retains it. A beacon never ends its distress.
            let is_retained = !id.is_distress_beacon()
                && matches!(&entry.fixes[..], [held] if held.fix.distress == Some(Distress::Active));
            entry.fixes.retain(|held| {
                let timeout_s = held.fix.compute_timeout_s();
                is_within(held.get_heard_time(), timeout_s)
                    || (is_retained && is_within(entry.heard_time, timeout_s))
            });
            entry.label.take_if(|_| entry.fixes.is_empty());
            let lifetime_s = match entry.description.fields.is_empty() {
                true => CONTACT_LIFETIME_S,
                false => DESCRIPTION_LIFETIME_S,
            };
            !entry.fixes.is_empty() || is_within(entry.heard_time, lifetime_s)
        });
    }
}

/// Returns the fix with `index` of `entry`, for a report of `cycle`.
fn report_fix(id: TransponderId, entry: &Entry, index: usize, cycle: Cycle) -> ReportedFix {
    let (held, description) = (&entry.fixes[index], &entry.description.fields);
    ReportedFix {
        id,
        fix: held.fix,
        age_ds: ((cycle + 1).start_time().seconds_since(held.time) * 10.0).round() as u32,
        delay_s: held.delay_s,
        is_urgent: is_urgent(id, Some(&held.fix), description),
        description_digest: compute_description_digest(description),
        // The later positions are wild ones, or those of other transmitters.
        label: entry.label.filter(|_| index == 0),
    }
}

/// Fills reports of at most `MAX_REPORT_BYTES`, so that a lost frame costs only its own part.
struct Packer {
    empty: TransponderReport,
    reports: Vec<TransponderReport>,
    report_bytes: usize,
    budget_bytes: usize,
}

impl Packer {
    /// Returns the report that has room for `byte_count` more bytes.
    fn reserve_bytes(&mut self, byte_count: usize) -> &mut TransponderReport {
        if self.reports.is_empty() || self.report_bytes + byte_count > MAX_REPORT_BYTES {
            self.reports.push(self.empty.clone());
            self.report_bytes = 0;
        }
        self.report_bytes += byte_count;
        self.budget_bytes = self.budget_bytes.saturating_sub(byte_count);
        self.reports.last_mut().expect("a report was pushed above")
    }
}
