//! What a node has heard of transponders, and what of it the root merge still needs.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use trackmesh_types::{
    Boot, Cycle, Description, Fix, SelfReport, TrackDescription, TrackId, TrackNumber,
    TransponderId, UnixTime,
};

use super::description::DatedDescription;
use super::messages::{
    HEARTBEAT_CYCLES, ReportedFix, TransponderReply, TransponderReport, compute_description_digest,
    compute_pause_cycles,
};

/// Further addresses are refused, so a flood displaces no transmitter that is being heard.
const MAX_ENTRY_COUNT: usize = 10_000;
/// A fix is sent again after this long, because its report may have been lost.
const REPEAT_CYCLES: u64 = 15;
/// An address without a current fix is reported this often, and for this long after its last message.
const CONTACT_PERIOD_CYCLES: u64 = 5;
const CONTACT_LIFETIME_S: f64 = 15.0;
/// Ships send their descriptions every 6 minutes, so one is kept through a gap in the reception.
const DESCRIPTION_LIFETIME_S: f64 = 400.0;
/// The resolution of `ReportedFix::age_ds`.
const TIME_STEP_S: f64 = 0.1;
/// The typical sizes in a report.
const FIX_BYTES: usize = 30;
const CONTACT_BYTES: usize = 7;
const DESCRIPTION_BYTES: usize = 70;
const STATEMENT_BYTES: usize = 40;
/// A report of this size fits one frame of the default size.
const MAX_REPORT_BYTES: usize = 1000;

struct HeldFix {
    time: UnixTime,
    fix: Fix,
    /// It is sent from this cycle on.
    due_cycle: Cycle,
    /// An earlier fix came from the same transmitter, so this is no wild position.
    is_confirmed: bool,
}

#[derive(Default)]
struct Entry {
    /// One for each transmitter of the address.
    fixes: SmallVec<[HeldFix; 1]>,
    description: DatedDescription,
    heard_time: UnixTime,
    /// When it was last among the `contacts` of a report.
    contact_cycle: Cycle,
    paused_until: Cycle,
    label: Option<TrackId>,
}

/// All times are network times.
#[derive(Default)]
pub struct TransponderOutbox {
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
    refused_count: u64,
    is_active: bool,
}

impl TransponderOutbox {
    pub fn count_transponders(&self) -> usize {
        self.entries.len()
    }

    /// Returns how many messages were dropped because `MAX_ENTRY_COUNT` addresses were held.
    pub fn get_refused_count(&self) -> u64 {
        self.refused_count
    }

    /// Starts the heartbeats, by which the root tells a node that hears nothing from one out of contact.
    pub fn start_heartbeats(&mut self) {
        self.is_active = true;
    }

    pub fn add_self_report(&mut self, report: &SelfReport) {
        if self.entries.len() >= MAX_ENTRY_COUNT && !self.entries.contains_key(&report.id) {
            self.refused_count += 1;
            return;
        }
        let entry = self.entries.entry(report.id).or_default();
        entry.heard_time = report.time;
        report.fix.into_iter().for_each(|fix| entry.add_fix(report.time, fix));
        entry.add_description(&report.description, report.time.to_cycle());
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
        let is_held = |id: &&TransponderId| self.entries.contains_key(id);
        self.requested.extend(reply.requested_descriptions.iter().filter(is_held));
        for &id in &reply.paused {
            if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.fixes.len() == 1) {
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
    /// have waited longest go first. There are none until `period_cycles` after the last ones.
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
        if cycle.0.abs_diff(self.report_cycle.0) < period_cycles {
            return Vec::new();
        }
        let empty = TransponderReport {
            cycle,
            boot,
            epoch: self.epoch,
            has_repeated_statements: self.unrepeated.is_empty(),
            ..Default::default()
        };
        let mut packer = Packer { empty, reports: Vec::new(), report_bytes: 0, budget_bytes };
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
        self.pack_contacts(now, budget_bytes / 8, &mut packer);
        let backlog_cycles =
            self.pack_fixes(cycle, period_cycles.saturating_sub(1) as u8, &mut packer);
        self.is_active |= !self.entries.is_empty() || !self.statements.is_empty();
        if self.is_active && cycle.0.abs_diff(self.report_cycle.0) >= HEARTBEAT_CYCLES {
            packer.reserve_bytes(0);
        }
        if !packer.reports.is_empty() {
            self.report_cycle = cycle;
        }
        packer.reports.iter_mut().for_each(|report| report.backlog_cycles = backlog_cycles);
        packer.reports
    }

    fn pack_contacts(&mut self, now: UnixTime, budget_bytes: usize, packer: &mut Packer) {
        let cycle = now.to_cycle();
        let is_due = |entry: &Entry| {
            let is_overdue = |held: &HeldFix| {
                entry.heard_time.seconds_since(held.time) > held.fix.compute_coasting_age_s()
            };
            entry.fixes.iter().all(is_overdue)
                && now.seconds_since(entry.heard_time) <= CONTACT_LIFETIME_S
                && cycle.0.abs_diff(entry.contact_cycle.0) >= CONTACT_PERIOD_CYCLES
        };
        let mut due = Vec::from_iter(self.entries.iter_mut().filter(|(_, entry)| is_due(entry)));
        due.sort_by_key(|(_, entry)| entry.contact_cycle);
        for (&id, entry) in due.into_iter().take(budget_bytes.div_ceil(CONTACT_BYTES)) {
            entry.contact_cycle = cycle;
            let age_cycles = cycle.cycles_since(entry.heard_time.to_cycle()) as u8;
            packer.reserve_bytes(CONTACT_BYTES).contacts.push((id, age_cycles));
        }
    }

    /// Adds `delay_s` to each interval, or the root would ask other receivers for the late fixes.
    /// Returns the longest wait, in cycles, among the fixes that did not fit.
    fn pack_fixes(&mut self, cycle: Cycle, delay_s: u8, packer: &mut Packer) -> u64 {
        let mut due = Vec::new();
        for (&id, entry) in self.entries.iter_mut().filter(|(_, e)| e.paused_until <= cycle) {
            // The later positions are wild ones, or those of other transmitters.
            let labels = std::iter::once(entry.label).chain(std::iter::repeat(None));
            let fixes =
                entry.fixes.iter_mut().zip(labels).filter(|(held, _)| held.due_cycle <= cycle);
            due.extend(fixes.map(|(held, label)| (id, held, &entry.description, label)));
        }
        due.sort_by_key(|(_, held, ..)| held.due_cycle);
        let waiting = due.split_off(packer.budget_bytes.div_ceil(FIX_BYTES).min(due.len()));
        for (id, held, description, label) in due {
            held.due_cycle = cycle + REPEAT_CYCLES;
            packer.reserve_bytes(FIX_BYTES).fixes.push(ReportedFix {
                id,
                fix: Fix { interval_s: held.fix.interval_s.saturating_add(delay_s), ..held.fix },
                age_ds: ((cycle + 1).start_time().seconds_since(held.time) * 10.0).round() as u16,
                delay_s: 0,
                description_digest: compute_description_digest(&description.fields),
                label,
            });
        }
        waiting.iter().map(|(_, held, ..)| cycle.cycles_since(held.due_cycle)).max().unwrap_or(0)
    }

    fn remove_old_entries(&mut self, now: UnixTime) {
        // A step of the clock can put an entry into the future.
        let is_within = |time, limit_s| (-2.0..=limit_s).contains(&now.seconds_since(time));
        self.entries.retain(|_, entry| {
            entry.fixes.retain(|held| is_within(held.time, held.fix.compute_timeout_s()));
            entry.label.take_if(|_| entry.fixes.is_empty());
            let lifetime_s = match entry.description.fields.is_empty() {
                true => CONTACT_LIFETIME_S,
                false => DESCRIPTION_LIFETIME_S,
            };
            !entry.fixes.is_empty() || is_within(entry.heard_time, lifetime_s)
        });
    }
}

impl Entry {
    fn add_fix(&mut self, time: UnixTime, fix: Fix) {
        let measure_distance = |held: &HeldFix| {
            held.fix.measure_reachable_distance_m(&fix, time.seconds_since(held.time))
        };
        let nearest = (self.fixes.iter_mut())
            .filter_map(|held| Some((measure_distance(held)?, held)))
            .min_by(|a, b| a.0.total_cmp(&b.0));
        let due_cycle = time.to_cycle();
        match nearest {
            Some((_, held)) if held.time > time => {}
            Some((_, held)) => {
                // The root expects the next fix after the old interval, and would not ask sooner.
                if fix.interval_s < held.fix.interval_s {
                    self.paused_until = Cycle(0);
                }
                let due_cycle = held.due_cycle.min(due_cycle);
                *held = HeldFix { time, fix, due_cycle, is_confirmed: true }
            }
            None => {
                if self.fixes.len() >= Fix::MAX_TRANSMITTER_COUNT {
                    let oldest = (0..self.fixes.len()).min_by_key(|&index| self.fixes[index].time);
                    self.fixes.remove(oldest.unwrap_or(0));
                }
                self.fixes.push(HeldFix { time, fix, due_cycle, is_confirmed: false });
                self.paused_until = Cycle(0);
            }
        }
    }

    fn add_description(&mut self, description: &Description, cycle: Cycle) {
        let (old, mut stated) = (self.description.fields.clone(), description.clone());
        // A description has no position, so with two transmitters it would alternate.
        if self.fixes.iter().filter(|held| held.is_confirmed).count() > 1 {
            stated.update_from(&old);
        }
        self.description.merge_from(&DatedDescription::new(stated, cycle));
        // The receiver that reports this transmitter may have missed the message.
        if self.description.fields != old {
            self.resume_reports(cycle);
        }
    }

    fn resume_reports(&mut self, cycle: Cycle) {
        self.paused_until = Cycle(0);
        self.fixes.iter_mut().for_each(|held| held.due_cycle = held.due_cycle.min(cycle));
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
