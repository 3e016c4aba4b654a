//! The duties of the one head in each zone that cuts its ranges.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_types::{Cycle, NodeId};
use trackmesh_wire::messages::zones::ZoneEntry;

use super::{
    apportionment::ZoneDemand,
    context::Context,
    coverage::Coverage,
    detachment::{Detachment, move_site},
    limits::{LEAD_CYCLES, MAX_REPORT_COUNT, SETTLING_CYCLES},
    messages::{MessageBody, Phase, ZoneRecord},
    recruiting::{choose_coordinator, find_head_at_root, rate_candidates},
    sizing::{JumpFilter, Sizing},
    transfers::PendingTransfers,
    zone::Zone,
};
use crate::region::{Candidate, LoadProfile, LoadReport, RangeTable, select_heads};

/// A head whose report is missing in this many successive cycles is replaced.
const DEAD_CYCLES: u32 = 3;
/// After a late report, this many revisions wait longer for the reports.
const LATE_CYCLES: u64 = 10;
/// The ranges are cut anew when one exceeds both of these multiples: of the zone's mean head load,
/// and of the network's.
const ZONE_TOLERANCE: f64 = 1.05;
const NETWORK_TOLERANCE: f64 = 1.18;
/// Or this multiple of the first alone, because the totals follow a change of the network late.
const MAX_ZONE_RATIO: f64 = 1.3;
/// With a range above this multiple of the zone's mean head load, the new table applies at once.
const URGENT_ZONE_RATIO: f64 = 1.5;
/// Beyond this hop limit, the routes to new heads do not spread before the next cycle. Among up to
/// `MAX_FEW_HEAD_COUNT` heads, no substitutes take their ranges meanwhile.
const MAX_URGENT_HOP_LIMIT: u8 = 8;
const MAX_FEW_HEAD_COUNT: usize = 4;
/// The advertised load is updated when the measured load differs from it by this factor.
const LOAD_UPDATE_RATIO: f64 = 1.3;
/// A zone with fewer nominal loads than this is light: a heavier zone nearby may take its area.
const MIN_NOMINAL_LOADS: f64 = 1.5;
/// A light zone takes the area of another only until this many cycles after that one has started.
/// The change would be a large share of its load, and the apportionment balances both as they are.
const MERGING_CYCLES: u64 = 1;
/// No zone ends if its radars would then be farther from their coordinator.
const MAX_RADIUS_HOPS: u8 = 9;
/// After more revisions without a list of zones, a zone sizes itself by the nominal load.
const MAX_LISTLESS_COUNT: u32 = 3;
pub(super) struct Coordinator {
    /// The newest report of each head, those of neighbouring zones included.
    reports: BTreeMap<NodeId, LoadReport>,
    /// For each head whose report is missing, the number of successive cycles.
    missed_cycles: BTreeMap<NodeId, u32>,
    /// The table under which the reports of the last cycle were made.
    reported_table: Option<RangeTable>,
    /// The load as of the last revision.
    profile: Option<LoadProfile>,
    /// The cycle of the last revision, and the last cycle in which a head's report missed it.
    revised_cycle: Cycle,
    late_cycle: Option<Cycle>,
    transfers: PendingTransfers,
    /// The net load of `transfers` at the last revision.
    revised_transfer_load: f64,
    resigned: BTreeSet<NodeId>,
    /// The radars that could be heads, as of the last revision.
    candidate_count: usize,
    /// The zone is ending without a successor in reach.
    is_dispensable: bool,
    /// The successive revisions without a list of zones.
    listless_count: u32,
    jumps: JumpFilter,
    detachment: Detachment,
    coverage: Coverage,
}

impl Coordinator {
    /// `predecessor` is a coordinator that fell silent, and counts as a dead head unless it reports.
    pub fn new(record: &ZoneRecord, predecessor: Option<NodeId>) -> Self {
        Self {
            reports: BTreeMap::new(),
            missed_cycles: predecessor.map(|id| (id, DEAD_CYCLES)).into_iter().collect(),
            reported_table: None,
            profile: None,
            revised_cycle: Cycle::default(),
            late_cycle: None,
            transfers: PendingTransfers::default(),
            revised_transfer_load: 0.0,
            resigned: BTreeSet::new(),
            candidate_count: record.table.get_head_count(),
            is_dispensable: false,
            listless_count: 0,
            jumps: JumpFilter::new((record.phase != Phase::Founded).then_some(record.load.into())),
            detachment: Detachment::new(record),
            coverage: Coverage::new(record.hop_limit),
        }
    }

    pub fn handle_message(&mut self, origin: NodeId, body: MessageBody) {
        match body {
            MessageBody::Load(report) if self.reports.len() < MAX_REPORT_COUNT => {
                // A report that has missed its revision still shows that the head runs.
                if self.missed_cycles.remove(&origin).is_some()
                    && report.cycle == self.revised_cycle
                {
                    self.late_cycle = Some(report.cycle);
                }
                let is_repeat = self.reports.get(&origin).is_some_and(|known| {
                    known.cycle == report.cycle && known.candidates.len() > report.candidates.len()
                });
                if !is_repeat {
                    self.reports.insert(origin, report);
                }
            }
            MessageBody::Transfer(transfer) => self.transfers.add_transfer(origin, transfer),
            MessageBody::Resignation if self.resigned.len() < MAX_REPORT_COUNT => {
                self.resigned.insert(origin);
            }
            MessageBody::Load(_) | MessageBody::Resignation => {}
            MessageBody::Coverage { hop_limit, sensor_range_km } => {
                self.coverage.add_request(hop_limit, sensor_range_km);
            }
        }
    }

    /// Returns whether a head's report has missed a revision in the `LATE_CYCLES` before `cycle`.
    pub fn has_late_reports(&self, cycle: Cycle) -> bool {
        self.late_cycle.is_some_and(|late_cycle| cycle <= late_cycle + LATE_CYCLES)
    }

    /// Returns the record to advertise, after the reports of this cycle have arrived.
    pub fn revise_record(&mut self, context: &Context) -> ZoneRecord {
        let mut record = context.zone.record.clone();
        let cycle = context.local.cycle;
        self.transfers.remove_expired(cycle);
        (self.revised_cycle, self.revised_transfer_load) =
            (cycle, self.transfers.compute_net_load());
        self.listless_count =
            context.zone_list.map_or(self.listless_count.saturating_add(1), |_| 0);
        // A successor that is only silent may already have cut for this zone's load.
        let is_successor =
            |zone: &Zone| zone.record.site != record.site && !zone.record.is_ending();
        let has_successor = context.view.get_zones().any(is_successor) || self.is_dispensable;
        if record.is_ending() && cycle + 1 < record.effective_cycle && !has_successor {
            // The successor has failed, or has ended too on a stale view of this zone.
            record.table = context.zone.get_table(cycle).clone();
            record.effective_cycle = cycle + 1;
            return record;
        }
        // A side whose coordinator is joining the other keeps its table until then.
        let is_joining = context.zone.find_rival(cycle + LEAD_CYCLES).is_some();
        if record.is_ending() || cycle + 1 < record.start_cycle || is_joining {
            return record;
        }
        self.coverage.revise_record(context, &mut record);
        record.is_detached = self.detachment.revise_state(context);
        record.is_fast = context.local.beacon.is_fast(context.local.estimate_hop_length_m());
        let owners = context.view.get_owning_zones(context.local, cycle + LEAD_CYCLES);
        if owners.iter().all(|zone| zone.record.site != record.site) {
            end_zone(&mut record, cycle);
        } else if self.check_reports(context) {
            self.revise_table(context, &mut record);
        } else if self.has_failed_to_start(context) {
            record.end(cycle + 1);
        }
        // A head that has left may be unable to repeat its resignation.
        self.resigned.retain(|&id| {
            context.zone.get_table(cycle + 1).has_head(id)
                && (!record.table.has_head(id) || self.missed_cycles.contains_key(&id))
        });
        move_site(context, &mut record);
        record
    }

    /// Returns the net load of the transfers that have arrived since the last revision.
    pub fn compute_unrevised_load(&self) -> f64 {
        self.transfers.compute_net_load() - self.revised_transfer_load
    }

    /// Returns the entry of the zone in the list of all zones. The relay fills in the coordinator.
    pub fn build_entry(&self, record: &ZoneRecord) -> ZoneEntry {
        let load = self.jumps.get_accepted_load().unwrap_or(record.load.into());
        // A zone that gets no list would not follow the others in dividing its load more finely.
        let is_listed = self.listless_count == 0;
        let candidate_count =
            if is_listed { self.candidate_count } else { record.table.get_head_count() };
        ZoneEntry {
            coordinator: 0,
            site_hash: record.site.compute_hash(),
            load: (load + self.compute_unrevised_load()) as u32,
            head_count: record.table.get_head_count() as u32,
            candidate_count: candidate_count as u32,
            recent_fall: (self.jumps.get_peak_load() - load) as u32,
        }
    }

    /// Counts missing reports and drops old ones. Returns whether the rest describe the zone.
    fn check_reports(&mut self, context: &Context) -> bool {
        let cycle = context.local.cycle;
        if context.zone.record.is_surveyed_in(cycle) {
            return !self.reports.is_empty();
        }
        let table = context.zone.get_table(cycle);
        // The last report of a head stands in for a missing one, unless the ranges have changed much.
        let is_settled = cycle >= context.zone.record.settled_cycle + LEAD_CYCLES;
        let is_unchanged = self.reported_table.replace(table.clone()).is_some_and(|previous| {
            previous == *table || (is_settled && previous.get_heads().eq(table.get_heads()))
        });
        self.reports.retain(|&head, report| {
            report.cycle == cycle
                || (is_unchanged && report.cycle + 1 == cycle && table.has_head(head))
        });
        let is_missing = |head: &NodeId| self.reports.get(head).is_none_or(|r| r.cycle != cycle);
        self.missed_cycles = (table.get_heads().filter(is_missing))
            .map(|head| (head, self.missed_cycles.get(&head).map_or(1, |n| n.saturating_add(1))))
            .collect();
        if !self.missed_cycles.is_empty() {
            tracing::debug!(missed_cycles = ?self.missed_cycles, "load reports of the zone are missing");
        }
        let is_accounted = |head| {
            self.reports.contains_key(&head) || self.is_dead(head) || self.resigned.contains(&head)
        };
        // An overload can itself be what delays a report, so it is acted on without waiting.
        let reported_load: f64 = self.reports.values().map(|report| f64::from(report.load)).sum();
        let capacity = context.nominal_load * context.zone.record.table.get_head_count() as f64;
        !self.reports.is_empty()
            && (table.get_heads().all(is_accounted) || reported_load > 1.5 * capacity)
    }

    /// Returns whether lists are not arriving, or are not to be expected yet.
    fn is_unlisted(&self, context: &Context) -> bool {
        self.listless_count > MAX_LISTLESS_COUNT
            || context.local.cycle <= context.zone.record.start_cycle + 1
    }

    /// Returns whether the first table has reached none of its heads, as when the founder is behind
    /// a link that works one way. The zone would own an area that nobody serves.
    fn has_failed_to_start(&self, context: &Context) -> bool {
        let record = &context.zone.record;
        context.local.cycle == record.start_cycle
            && record.table.get_heads().all(|head| self.missed_cycles.contains_key(&head))
    }

    fn is_dead(&self, head: NodeId) -> bool {
        self.missed_cycles.get(&head).is_some_and(|&count| count >= DEAD_CYCLES)
    }

    fn revise_table(&mut self, context: &Context, record: &mut ZoneRecord) {
        let cycle = context.local.cycle;
        let is_first = record.phase == Phase::Founded || record.is_surveyed_in(cycle);
        let profile = self.build_profile(context);
        let load = profile.get_load();
        let peak_load = profile.compute_peak_load(&record.table);
        let is_overloaded =
            peak_load * record.table.get_head_count() as f64 > URGENT_ZONE_RATIO * load;
        // The load of a dead head returns when its radars turn to substitutes.
        let has_dead_head = self.missed_cycles.keys().any(|&head| self.is_dead(head));
        let transfer_cycle = self.transfers.find_effective_cycle();
        let expects_jump = is_first
            || has_dead_head
            || (context.local.beacon.is_impaired && record.table.get_head_count() == 1)
            || is_overloaded
            || cycle < record.settled_cycle
            || transfer_cycle.is_some();
        if self.jumps.is_doubtful(load, expects_jump) {
            return;
        }
        self.candidate_count =
            self.list_candidates(context, false).len().min(context.max_head_count);
        let head_count = record.table.get_head_count();
        let demand = ZoneDemand {
            load,
            peak_load: self.jumps.get_peak_load(),
            head_count,
            max_head_count: self.candidate_count,
        };
        let sizing = Sizing::new(context, demand, is_first || self.is_unlisted(context));
        let (is_urgent, mean_load) = (is_first || sizing.is_urgent(demand), sizing.mean_load);
        if is_urgent || context.local.target.get_nominal_load().is_none() {
            record.settled_cycle = cycle + SETTLING_CYCLES;
        }
        let is_settling = cycle < record.settled_cycle;
        self.is_dispensable = sizing.is_dispensable;
        if self.should_end(context) {
            record.load = load as u32;
            end_zone(record, cycle);
            return;
        }
        let candidates = self.list_candidates(context, is_settling);
        let head_count = sizing.head_count.min(self.candidate_count);
        if head_count == 0 {
            return;
        }
        let boundaries = profile.cut(head_count);
        let vacancies = profile.describe_ranges(&boundaries, &record.table);
        let hop_length_m = context.local.estimate_hop_length_m();
        let heads = match find_head_at_root(context, &candidates).filter(|_| head_count == 1) {
            Some(root) => vec![root],
            None => select_heads(&vacancies, &candidates, hop_length_m, mean_load),
        };

        let zone_mean = load / head_count as f64;
        let max_load = (NETWORK_TOLERANCE * mean_load)
            .clamp(ZONE_TOLERANCE * zone_mean, MAX_ZONE_RATIO * zone_mean);
        let keeps_heads =
            BTreeSet::from_iter(heads.iter().copied()) == record.table.get_heads().collect();
        let is_recut =
            peak_load > max_load || profile.get_grid() != record.table.grid || !keeps_heads;
        if is_recut {
            record.table = RangeTable::new(profile.get_grid(), &heads, &boundaries);
            // Radars that lack a route to a new head spread its range, which already relieves the old.
            let needs_routes = !(is_first || keeps_heads)
                && record.hop_limit > MAX_URGENT_HOP_LIMIT
                && head_count <= MAX_FEW_HEAD_COUNT;
            let is_immediate = (is_urgent || is_overloaded) && !needs_routes;
            let regular_cycle = cycle + if is_immediate { 1 } else { LEAD_CYCLES };
            record.effective_cycle = transfer_cycle.filter(|_| !is_first).unwrap_or(regular_cycle);
        }
        // A successor would lack the pending transfers.
        if cycle >= record.start_cycle
            && (transfer_cycle.is_none_or(|c| c == cycle + 1)
                || self.resigned.contains(&context.local.id))
        {
            record.coordinator = choose_coordinator(context, &record.table, &candidates);
        }
        // The zone of a single radar gives way to any other that it meets.
        let load = if context.local.peers.is_empty() { 0.0 } else { load };
        // Retries over a fading link delay the survey, and a negligible zone gets no second round.
        let is_incomplete = record.phase == Phase::Founded && context.zone.record.is_detached;
        let load = if is_incomplete { load.max(record.load.into()) } else { load };
        let load_ratio = (load + 1.0) / (f64::from(record.load) + 1.0);
        let is_outdated = load_ratio.max(1.0 / load_ratio) > LOAD_UPDATE_RATIO;
        if is_recut || is_outdated || record.phase != Phase::Measured {
            (record.load, record.phase) = (load as u32, Phase::Measured);
        }
    }

    fn build_profile(&mut self, context: &Context) -> LoadProfile {
        let (record, table) = (&context.zone.record, context.zone.get_table(context.local.cycle));
        let samples = self.transfers.predict_samples(&self.reports, table);
        let kept_grid = (record.phase != Phase::Founded).then_some(record.table.grid);
        let mut profile = LoadProfile::new(&samples, kept_grid);
        // A reachable head whose reports are lost may still take in its range, which no other head then
        // reports. If most reports are lost, it is this node that has lost the zone.
        let unreported: Vec<_> =
            table.get_ranges().filter(|(head, _)| !self.reports.contains_key(head)).collect();
        if let Some(last) = self.profile.take()
            && 2 * unreported.len() <= table.get_head_count()
        {
            for (_, keys) in unreported.into_iter().filter(|(head, _)| {
                context.view.is_reachable(*head) && !self.resigned.contains(head)
            }) {
                profile.fill_range(&last, table.grid, keys);
            }
        }
        self.profile.insert(profile).clone()
    }

    fn should_end(&mut self, context: &Context) -> bool {
        let (record, target) = (&context.zone.record, &context.local.target);
        let min_load = MIN_NOMINAL_LOADS * target.get_nominal_load().unwrap_or(0.0);
        let is_light = self.jumps.get_peak_load() < min_load;
        // Both sides compare advertised loads, so two zones never end in favour of each other.
        let successors = context.view.get_other_zones(record.site).filter(|other| {
            other.hop_count.saturating_add(record.estimate_radius()) <= MAX_RADIUS_HOPS
                && !other.is_route_weak
                && !other.is_fading()
                && (record.is_fast || !other.record.is_fast)
                && (other.record.load, other.record.site) > (record.load, record.site)
        });
        let successor_load = successors.map(|other| f64::from(other.record.load)).reduce(f64::max);
        // A zone whose tracks still surround its site can share a border.
        let is_absorbed = self.detachment.record_contact(successor_load.is_some())
            && record.is_detached
            && (is_light || !record.table.grid.contains([0.0; 2]));
        let accepts_light_successor = context.local.cycle <= record.start_cycle + MERGING_CYCLES
            || (target.needs_single_head() && context.zone_list.is_some());
        let is_merged =
            successor_load.is_some_and(|load| accepts_light_successor || load >= min_load);
        self.is_dispensable || is_absorbed || (is_merged && is_light && !record.is_detached)
    }

    fn list_candidates(&self, context: &Context, is_settling: bool) -> Vec<(Candidate, f64)> {
        let nominated = self.reports.values().flat_map(|report| &report.candidates);
        let nominated = nominated.chain(self.transfers.get_candidates());
        let is_excluded = |id| self.is_dead(id) || self.resigned.contains(&id);
        rate_candidates(context, nominated, is_excluded, is_settling)
    }
}

/// Ends a zone so that its neighbours can still cut for the added load.
fn end_zone(record: &mut ZoneRecord, cycle: Cycle) {
    // The radars of a departing group still have the zone that they were leaving.
    let is_withdrawn =
        record.is_surveyed_in(cycle) && (record.phase == Phase::Founded || record.is_detached);
    record.end(if is_withdrawn { record.start_cycle } else { cycle + LEAD_CYCLES + 1 });
}
