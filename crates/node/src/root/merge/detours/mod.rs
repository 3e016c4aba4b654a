//! Passes a radar's report to its head through the root tier, when the radio has no route there.
//!
//! Two groups of radars that each reach a root may be joined only by a link that comes and goes.
//! The root also knows best whether a head is still connected. So a report waits here until its own
//! head confirms it, and only the reports of the next cycle go to a substitute if it does not.
//! If no head works, a replica makes one radar the fallback head of the cycle.

mod allowance;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use trackmesh_types::{Cycle, Instant, NetworkTotals, NodeId};
use trackmesh_wire::{MessageId, read_message_id, read_track_count};

use self::allowance::LocalAllowance;
use crate::message::Attempt;

/// The root radios carry no more detours than this in one cycle. The rest is combined at the root.
const MAX_DETOUR_COUNT: usize = 96;
/// A report is sent again if its head is heard this long after it, and has not confirmed it. An
/// untried report waits this long for a head that has been silent for over a cycle.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(200);
/// The unconfirmed reports of the last cycle probe whether a failed head has recovered. New reports
/// wait this long for the answer.
const PROBE_TIMEOUT: Duration = Duration::from_millis(90);
/// A report is sent again if the fallback head confirms none for this long, or for one and a half
/// round trips. After the second timeout, the replica combines it unless that head is working.
const FALLBACK_TIMEOUT: Duration = Duration::from_millis(150);
/// The fallback head gets reports of at most this airtime in one cycle. More would congest it.
const MAX_FALLBACK_AIRTIME_S: f64 = 0.04;
/// A substitute needs about this long to combine a report and to send the result.
const SUBSTITUTE_ROUND_TRIP: Duration = Duration::from_millis(150);
/// The result follows the receipt within this time.
const RESULT_DELAY: Duration = Duration::from_millis(30);
/// Substitutes are chosen among this many heads: those whose reports arrive first.
const SUBSTITUTE_COUNT: usize = 8;
/// A head that takes in this share of the mean load hears its radars, whatever becomes of detours.
const MIN_WORKING_LOAD_SHARE: f64 = 0.5;
/// A radar that has become its own root mostly returns within this many cycles, and until then
/// does not make itself a second head.
const ISOLATED_ROOT_CYCLES: u64 = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Detour {
    /// To `head`, through the replica `entry`.
    Head { head: NodeId, entry: NodeId, report: Vec<u8> },
    /// Like `Head`, but makes the radar `head` a head in the cycle of the report.
    Fallback { head: NodeId, entry: NodeId, report: Vec<u8> },
    /// The node of the root merge combines the report.
    Local(Vec<u8>),
}

impl fmt::Display for Detour {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (Self::Head { report, .. } | Self::Fallback { report, .. } | Self::Local(report)) =
            self;
        write!(formatter, "{:?} to ", read_message_id(report).ok())?;
        match self {
            Self::Head { head, .. } => write!(formatter, "head {head}"),
            Self::Fallback { head, .. } => write!(formatter, "fallback head {head}"),
            Self::Local(_) => write!(formatter, "the root merge"),
        }
    }
}

#[derive(Clone, Copy)]
struct Contact {
    cycle: Cycle,
    time: Instant,
    /// The replica that heard the node, and so has a route to it.
    entry: NodeId,
    /// The least time until it can answer, or zero if that is unknown.
    round_trip: Duration,
}

struct PendingReport {
    id: MessageId,
    head: NodeId,
    attempt: Attempt,
    /// The tracks would bypass the heads in the next cycle, so a second head may get them.
    is_overdue: bool,
    /// Its own head has failed, and `head` is a substitute.
    is_substituted: bool,
    bytes: Vec<u8>,
    arrival_time: Instant,
    send_time: Option<Instant>,
}

struct FallbackReport {
    report: PendingReport,
    deadline: Instant,
    is_repeated: bool,
}

#[derive(Default)]
pub struct Detours {
    /// The bytes that the fallback head may get in one cycle, and has got in this one.
    max_fallback_bytes: usize,
    fallback_bytes: usize,
    allowance: LocalAllowance,
    /// The root merge is that of a partition, whose members all make contact when they join.
    pub is_partition: bool,
    cycle: Cycle,
    /// The nodes that were heard in this cycle or the last.
    contacts: BTreeMap<NodeId, Contact>,
    /// The first report or summary of each head in the last cycle that had one.
    heads: BTreeMap<NodeId, Contact>,
    /// The heads with a normal load, each with the cycle of the summary that says so.
    working_heads: BTreeMap<NodeId, Cycle>,
    mean_load: f64,
    /// The first cycle of this root merge.
    first_cycle: Option<Cycle>,
    /// The heads that left a report of the last cycle unconfirmed, or have been silent since.
    failed_heads: BTreeSet<NodeId>,
    /// The nodes that have answered in this cycle that they are no heads.
    former_heads: BTreeSet<NodeId>,
    /// The last cycle in which a head confirmed a report.
    receipt_cycle: Cycle,
    /// The last cycle that began with an overdue report.
    failure_cycle: Cycle,
    pending_reports: Vec<PendingReport>,
    /// When the result of the last report that a substitute has confirmed will have arrived.
    result_time: Option<Instant>,
    /// The fallback head, and the last cycle in which it was sent a report.
    fallback_head: Option<(NodeId, Cycle)>,
    /// The reports that a fallback head has yet to confirm.
    fallback_reports: Vec<FallbackReport>,
    /// The last fallback head that has confirmed a report, and the cycle in which it did.
    fallback_receipt: Option<(NodeId, Cycle)>,
    /// The mesh can deliver a report at several replicas.
    seen_reports: BTreeSet<MessageId>,
    detour_count: usize,
}

impl Detours {
    /// A root merge on a radar uses `default`, because that radar is its own fallback head.
    pub fn new_on_replica(radio_rate_bit_s: f64) -> Self {
        let max_fallback_bytes = (MAX_FALLBACK_AIRTIME_S * radio_rate_bit_s / 8.0) as usize;
        Self { max_fallback_bytes, ..Self::default() }
    }

    /// Call it first for each payload that `entry` has received from `node`.
    pub fn record_contact(&mut self, now: Instant, cycle: Cycle, node: NodeId, entry: NodeId) {
        if std::mem::replace(&mut self.cycle, cycle) != cycle {
            self.begin_cycle(now);
        }
        self.first_cycle.get_or_insert(cycle);
        self.contacts.insert(node, Contact { cycle, time: now, entry, round_trip: Duration::ZERO });
    }

    /// Call it after `record_contact`, if the route of that payload is known.
    pub fn record_round_trip(&mut self, node: NodeId, round_trip: Duration) {
        self.contacts.entry(node).and_modify(|contact| contact.round_trip = round_trip);
    }

    pub fn record_head(&mut self, head: NodeId) {
        if let Some(&contact) = self.contacts.get(&head)
            && self.heads.get(&head).is_none_or(|first| first.cycle != self.cycle)
        {
            self.heads.insert(head, contact);
        }
    }

    pub fn record_summary(&mut self, head: NodeId, load: u32) {
        self.record_head(head);
        if f64::from(load) > MIN_WORKING_LOAD_SHARE * self.mean_load && self.mean_load > 0.0 {
            self.working_heads.insert(head, self.cycle);
        }
    }

    pub fn set_totals(&mut self, totals: NetworkTotals) {
        self.mean_load = f64::from(totals.track_count) / f64::from(totals.head_count.max(1));
        if self.is_on_replica() {
            self.allowance.set_totals(totals);
        }
    }

    /// Takes the report `id` for `head`. A radar names itself if it knows no head, and does so with
    /// `Attempt::Unconfirmed` if the tracks are overdue.
    pub fn add_report(
        &mut self,
        now: Instant,
        id: MessageId,
        head: NodeId,
        attempt: Attempt,
        bytes: &[u8],
    ) {
        let is_overdue = head == id.sender && attempt == Attempt::Unconfirmed;
        // Whatever such a head has received goes to another root merge.
        let is_outside = self.is_partition && !self.contacts.contains_key(&head);
        let attempt = if head == id.sender || is_outside { Attempt::Refused } else { attempt };
        let is_isolated_root = !self.is_on_replica()
            && self.contacts.keys().eq([&id.sender])
            && self.first_cycle.is_some_and(|first| self.cycle < first + ISOLATED_ROOT_CYCLES);
        if is_isolated_root && head != id.sender {
            return;
        }
        if self.is_recent(id.cycle) && self.seen_reports.insert(id) {
            let bytes = bytes.to_vec();
            let report = PendingReport {
                id,
                head,
                attempt,
                is_overdue,
                is_substituted: false,
                bytes,
                arrival_time: now,
                send_time: None,
            };
            self.pending_reports.push(report);
            self.detour_count += 1;
        }
    }

    /// Records that the report `id` has reached `node`, which has taken it in if `is_head`.
    pub fn handle_receipt(&mut self, id: MessageId, node: NodeId, is_head: bool) {
        let is_meant = |report: &PendingReport| report.id == id && report.head == node;
        if is_head {
            if self.pending_reports.iter().any(|report| is_meant(report) && report.is_substituted) {
                self.result_time =
                    self.contacts.get(&node).map(|contact| contact.time + RESULT_DELAY);
            }
            if self.fallback_reports.extract_if(.., |it| is_meant(&it.report)).count() > 0 {
                self.fallback_receipt = Some((node, self.cycle));
            }
            // The other reports queue behind this one.
            if let Some(contact) = self.contacts.get(&node) {
                for entry in self.fallback_reports.iter_mut().filter(|it| it.report.head == node) {
                    entry.deadline = entry.deadline.max(contact.time + FALLBACK_TIMEOUT);
                }
            }
            self.receipt_cycle = self.cycle;
            self.failed_heads.remove(&node);
            self.pending_reports.retain(|report| !is_meant(report));
        } else if let Some(report) = self.pending_reports.iter_mut().find(|report| is_meant(report))
        {
            self.heads.remove(&node);
            self.former_heads.insert(node);
            report.attempt = Attempt::Refused;
        }
    }

    pub fn next_deadline(&self) -> Instant {
        let reports = self.pending_reports.iter();
        let times = reports.filter_map(|report| self.compute_substitution_time(report));
        let fallback_deadline = self.fallback_reports.iter().map(|entry| entry.deadline);
        times.chain(fallback_deadline).min().unwrap_or(Instant::NEVER)
    }

    /// Returns when the tracks of the reports for failed heads will have reached the root merge.
    pub fn estimate_completion_time(&self) -> Option<Instant> {
        let reports = self.pending_reports.iter();
        let times = reports.filter_map(|report| {
            let send_time = report.send_time.filter(|_| report.is_substituted);
            Some(self.compute_substitution_time(report).or(send_time)? + SUBSTITUTE_ROUND_TRIP)
        });
        let fallback_times = self.fallback_reports.iter().map(|it| it.deadline + RESULT_DELAY);
        times.chain(fallback_times).chain(self.result_time).max()
    }

    /// Returns the reports to pass on now. Call it after each payload, and at `next_deadline`.
    pub fn take_detours(&mut self, now: Instant) -> Vec<Detour> {
        let expired = Vec::from_iter(self.fallback_reports.extract_if(.., |it| now >= it.deadline));
        let mut detours = Vec::from_iter(
            expired.into_iter().filter_map(|entry| self.handle_fallback_timeout(now, entry)),
        );
        for mut report in std::mem::take(&mut self.pending_reports) {
            if report.send_time.is_none()
                && read_track_count(&report.bytes)
                    .is_ok_and(|count| self.allowance.reserve_tracks(count))
            {
                detours.push(Detour::Local(report.bytes));
                continue;
            }
            let substitution_time = self.compute_substitution_time(&report);
            let needs_substitute = report.attempt == Attempt::Refused
                || substitution_time.is_some_and(|time| now >= time);
            if needs_substitute && report.attempt != Attempt::Refused {
                self.failed_heads.insert(report.head);
                (report.is_overdue, report.is_substituted) = (false, true);
            }
            let head =
                if needs_substitute { self.choose_substitute(&report) } else { Some(report.head) };
            let is_excess = self.detour_count > MAX_DETOUR_COUNT && report.arrival_time == now;
            let Some(head) = head.filter(|_| !is_excess) else {
                if report.is_substituted {
                    self.result_time = Some(now + SUBSTITUTE_ROUND_TRIP);
                }
                detours.push(match self.fallback_bytes < self.max_fallback_bytes && !is_excess {
                    true => self.assign_fallback_head(now, report),
                    false => Detour::Local(report.bytes),
                });
                continue;
            };
            if needs_substitute {
                (report.head, report.attempt, report.send_time) = (head, Attempt::None, None);
            }
            let is_held = !needs_substitute && substitution_time.is_some();
            let is_due = |contact: &&Contact| {
                !is_held
                    && report
                        .send_time
                        .is_none_or(|time| contact.time >= time + self.get_receipt_timeout(head))
            };
            if let Some(&Contact { entry, .. }) = self.contacts.get(&head).filter(is_due) {
                (report.attempt, report.send_time) = (Attempt::Unconfirmed, Some(now));
                detours.push(Detour::Head { head, entry, report: report.bytes.clone() });
            }
            self.pending_reports.push(report);
        }
        detours
    }

    /// A far head is not taken for failed before its receipt can have arrived.
    fn get_receipt_timeout(&self, head: NodeId) -> Duration {
        let round_trip = self.contacts.get(&head).map(|contact| contact.round_trip);
        RECEIPT_TIMEOUT.max(round_trip.unwrap_or_default() * 3 / 2)
    }

    fn is_on_replica(&self) -> bool {
        self.max_fallback_bytes > 0
    }

    /// The first radar whose report needs a fallback head becomes it. Its report has just arrived,
    /// and earlier than those of radars with worse routes. A former head ranks last, because a
    /// radar resigns when its reception is impaired.
    fn assign_fallback_head(&mut self, now: Instant, report: PendingReport) -> Detour {
        let candidates = self.fallback_head.map(|(head, _)| head).into_iter();
        let senders = self.seen_reports.iter().rev().map(|id| id.sender);
        let senders = [report.id.sender].into_iter().chain(senders);
        let choice = (candidates.chain(senders.filter(|id| !self.former_heads.contains(id))))
            .chain([report.id.sender])
            .filter(|head| !self.failed_heads.contains(head))
            .find_map(|head| Some((head, *self.contacts.get(&head)?)));
        let Some((head, contact)) = choice else { return Detour::Local(report.bytes) };
        self.fallback_head = Some((head, self.cycle));
        self.fallback_bytes += report.bytes.len();
        self.send_to_fallback_head(now, contact, PendingReport { head, ..report }, false)
    }

    fn send_to_fallback_head(
        &mut self,
        now: Instant,
        contact: Contact,
        report: PendingReport,
        is_repeated: bool,
    ) -> Detour {
        let (head, entry) = (report.head, contact.entry);
        let detour = Detour::Fallback { head, entry, report: report.bytes.clone() };
        let deadline = now + FALLBACK_TIMEOUT.max(contact.round_trip * 3 / 2);
        self.fallback_reports.push(FallbackReport { report, deadline, is_repeated });
        detour
    }

    /// One timeout is mostly a lost frame, and the head discards a second copy. The report of a
    /// working head is left to the mesh after that, since it would otherwise count twice.
    fn handle_fallback_timeout(&mut self, now: Instant, entry: FallbackReport) -> Option<Detour> {
        let FallbackReport { report, is_repeated, .. } = entry;
        if let Some(&contact) = self.contacts.get(&report.head).filter(|_| !is_repeated) {
            return Some(self.send_to_fallback_head(now, contact, report, true));
        }
        if self.fallback_receipt == Some((report.head, self.cycle)) {
            return None;
        }
        self.failed_heads.insert(report.head);
        self.fallback_bytes = self.max_fallback_bytes;
        Some(Detour::Local(report.bytes))
    }

    /// Returns until when `report` waits for a sign of its head, if it may go to a substitute.
    fn compute_substitution_time(&self, report: &PendingReport) -> Option<Instant> {
        if report.is_overdue {
            let send_time = report.send_time.filter(|_| !self.is_only_working_head(report.head));
            return Some(send_time? + self.get_receipt_timeout(report.head));
        }
        let is_heard = self.contacts.contains_key(&report.head);
        let delay = match (self.failed_heads.contains(&report.head), is_heard) {
            (false, true) => return None,
            (_, false) if self.allowance.is_network_large() => Duration::ZERO,
            (false, false) => RECEIPT_TIMEOUT,
            // A head whose outage has just ended is first heard with its report of this cycle.
            (true, _) => PROBE_TIMEOUT,
        };
        (report.attempt == Attempt::None).then(|| report.arrival_time + delay)
    }

    /// Picks by a hash of the ID, so that the reports of one range spread over several heads.
    fn choose_substitute(&self, report: &PendingReport) -> Option<NodeId> {
        // All heads may be deaf. Only overdue tracks find that out within the cycle.
        let is_doubtful = self.is_recent(self.failure_cycle)
            && !self.is_recent(self.receipt_cycle)
            && self.working_heads.is_empty();
        if is_doubtful && report.head == report.id.sender && !report.is_overdue {
            return None;
        }
        let fallback_head = self.fallback_head.map(|(head, _)| head);
        let mut heads: Vec<_> = self.heads.keys().copied().collect();
        heads.retain(|&head| !self.failed_heads.contains(&head) && Some(head) != fallback_head);
        heads.sort_by_key(|head| (self.heads[head].cycle != self.cycle, self.heads[head].time));
        // The heads that were heard first are the nearest.
        heads.into_iter().take(SUBSTITUTE_COUNT).max_by_key(|head| {
            let mut hasher = DefaultHasher::new();
            (report.id.sender, report.id.sequence, head).hash(&mut hasher);
            hasher.finish()
        })
    }

    /// The fallback head is no second head, because it has no range.
    fn is_only_working_head(&self, head: NodeId) -> bool {
        let fallback_head = self.fallback_head.map(|(head, _)| head);
        let head_count = self.heads.keys().filter(|&&other| Some(other) != fallback_head).count();
        head_count <= 1 && self.working_heads.contains_key(&head)
    }

    fn is_recent(&self, cycle: Cycle) -> bool {
        cycle.0.abs_diff(self.cycle.0) <= 1
    }

    fn begin_cycle(&mut self, now: Instant) {
        let last_cycle = self.cycle - 1;
        self.contacts.retain(|_, contact| contact.cycle == last_cycle);
        self.heads.retain(|_, first| first.cycle == last_cycle);
        self.fallback_head.take_if(|(_, cycle)| *cycle != last_cycle);
        self.seen_reports.retain(|id| id.cycle == last_cycle || id.cycle == self.cycle);
        self.failed_heads.retain(|head| !self.contacts.contains_key(head));
        self.former_heads.clear();
        self.working_heads.retain(|_, cycle| *cycle == last_cycle);
        let reports = self.pending_reports.iter();
        let late = reports.filter(|it| now - it.arrival_time > self.get_receipt_timeout(it.head));
        for head in late.map(|report| report.head).collect::<Vec<_>>() {
            if !self.is_only_working_head(head) {
                self.failed_heads.insert(head);
            }
            self.failure_cycle = self.cycle;
        }
        self.pending_reports.retain(|report| report.id.cycle >= last_cycle);
        (self.detour_count, self.fallback_bytes) = (0, 0);
        self.allowance.begin_cycle();
    }
}

#[cfg(test)]
mod tests;
