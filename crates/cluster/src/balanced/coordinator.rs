//! The duties of the one head in each zone that cuts its ranges.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_types::{Cycle, NodeId};

use super::{
    context::Context,
    coverage::{Coverage, UNDERLOAD_THRESHOLD},
    detachment::{Detachment, move_site},
    founding::prefers_detours,
    limits::{LEAD_CYCLES, MAX_REPORT_COUNT, MAX_SEARCH_HOPS, SETTLING_CYCLES},
    messages::{MessageBody, Phase, ZoneRecord},
    sizing::{JumpFilter, Sizing, compute_ideal_count, needs_urgent_resize},
    transfers::PendingTransfers,
    zone::Zone,
};
use crate::region::{
    Candidate, LoadProfile, LoadReport, RangeTable, compute_distance, estimate_mean_load,
    select_heads,
};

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
/// The advertised load is updated when the measured load differs from it by this factor.
const LOAD_UPDATE_RATIO: f64 = 1.3;
/// A zone with fewer nominal loads than this ends, if a heavier zone can take its area. A whole
/// number of heads cannot carry so little at an even load.
const SETTLING_MIN_LOAD: f64 = 2.0;
const SETTLED_MIN_LOAD: f64 = 1.5;
/// A zone that can fill one head does not end in favour of a zone farther away than this.
const MAX_SUCCESSOR_HOPS: u8 = 8;
/// A settled zone ends only after it has been too light for this many cycles.
const LIGHT_CYCLES: u32 = 3;
/// Totals are outdated if one zone has more than this multiple of their tracks.
const MAX_LOAD_OVER_TOTALS: f64 = 2.0;
/// How many hops nearer to a range another radar must be to replace a working head.
const SETTLING_INCUMBENCY: f64 = 0.4;
const SETTLED_INCUMBENCY: f64 = 2.5;
/// The cost of a radar in another zone, which that zone may be recruiting in the same cycle.
const FOREIGN_COST: f64 = 3.0;
/// The same for a detached zone, which the radars of other zones do not use at all.
const NON_MEMBER_COST: f64 = 100.0;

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
    resigned: BTreeSet<NodeId>,
    sizing: Sizing,
    jumps: JumpFilter,
    light_cycles: u32,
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
            resigned: BTreeSet::new(),
            sizing: Sizing::default(),
            jumps: JumpFilter::default(),
            light_cycles: 0,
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
                self.reports.insert(origin, report);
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
        self.revised_cycle = cycle;
        // A successor that is only silent may already have cut for this zone's load.
        let is_successor =
            |zone: &Zone| zone.record.site != record.site && !zone.record.is_ending();
        let has_successor = context.view.get_zones().any(is_successor)
            || prefers_detours(context.local, record.load.into(), 1);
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
        }
        // A head that has left may be unable to repeat its resignation.
        self.resigned.retain(|&id| {
            context.zone.get_table(cycle + 1).has_head(id)
                && (!record.table.has_head(id) || self.missed_cycles.contains_key(&id))
        });
        move_site(context, &mut record);
        record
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
        let capacity = context.mean_load * context.zone.record.table.get_head_count() as f64;
        !self.reports.is_empty()
            && (table.get_heads().all(is_accounted) || reported_load > 1.5 * capacity)
    }

    fn is_dead(&self, head: NodeId) -> bool {
        self.missed_cycles.get(&head).is_some_and(|&count| count >= DEAD_CYCLES)
    }

    fn revise_table(&mut self, context: &Context, record: &mut ZoneRecord) {
        let cycle = context.local.cycle;
        let is_first = record.phase == Phase::Founded || record.is_surveyed_in(cycle);
        let profile = self.build_profile(context);
        let load = profile.get_load();
        let mean_load = correct_mean_load(context, load);
        let peak_load = profile.compute_peak_load(&record.table);
        let is_overloaded =
            peak_load * record.table.get_head_count() as f64 > URGENT_ZONE_RATIO * load;
        // The load of a dead head returns when its radars turn to substitutes.
        let has_dead_head = self.missed_cycles.keys().any(|&head| self.is_dead(head));
        let transfer_cycle = self.transfers.find_effective_cycle();
        let expects_jump = is_first
            || has_dead_head
            || is_overloaded
            || cycle < record.settled_cycle
            || transfer_cycle.is_some();
        let has_fallen = self.jumps.has_doubted_fall();
        if self.jumps.is_doubtful(load, expects_jump) {
            return;
        }
        if has_fallen || transfer_cycle.is_some() {
            self.sizing.skip_delay();
        }
        let is_urgent =
            is_first || needs_urgent_resize(load / mean_load, record.table.get_head_count());
        if is_urgent || context.nominal_load.is_none() {
            record.settled_cycle = cycle + SETTLING_CYCLES;
        }
        let is_settling = cycle < record.settled_cycle;
        if self.should_end(context, load, is_settling) {
            record.load = load as u32;
            end_zone(record, cycle);
            return;
        }
        let head_count = if is_settling {
            compute_ideal_count(load / mean_load)
        } else {
            self.sizing.adjust_count(load / mean_load, record.table.get_head_count())
        };
        let candidates = self.list_candidates(context, is_settling);
        let head_count = head_count.min(candidates.len()).min(context.max_head_count);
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
        let is_recut = peak_load > max_load
            || profile.get_grid() != record.table.grid
            || BTreeSet::from_iter(heads.iter().copied()) != record.table.get_heads().collect();
        if is_recut {
            record.table = RangeTable::new(profile.get_grid(), &heads, &boundaries);
            // Radars that lack a route to a new head spread its range, which already relieves the old.
            let regular_cycle = cycle + if is_urgent || is_overloaded { 1 } else { LEAD_CYCLES };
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

    fn should_end(&mut self, context: &Context, load: f64, is_settling: bool) -> bool {
        let min_load = if is_settling { SETTLING_MIN_LOAD } else { SETTLED_MIN_LOAD };
        let nominal_load = context.nominal_load.unwrap_or(0.0);
        let is_light = load < min_load * nominal_load;
        let max_hop_count = if load < UNDERLOAD_THRESHOLD * nominal_load {
            MAX_SEARCH_HOPS
        } else {
            MAX_SUCCESSOR_HOPS
        };
        self.light_cycles = if is_light { self.light_cycles.saturating_add(1) } else { 0 };
        // Both sides compare advertised loads, so two zones never end in favour of each other.
        let record = &context.zone.record;
        let rank = (record.load, record.site);
        let mut others = context.view.get_other_zones(record.site);
        let has_successor = others.any(|other| {
            other.hop_count <= max_hop_count
                && !other.is_route_weak
                && !other.is_fading()
                && (record.is_fast || !other.record.is_fast)
                && (other.record.load, other.record.site) > rank
        });
        // A zone whose tracks still surround its site can share a border.
        let is_absorbed = self.detachment.record_contact(has_successor)
            && record.is_detached
            && (is_light || !record.table.grid.contains([0.0; 2]));
        let is_dispensable = self.light_cycles >= LIGHT_CYCLES
            && prefers_detours(context.local, load, record.table.get_head_count());
        let is_too_light = self.light_cycles >= if is_settling { 1 } else { LIGHT_CYCLES };
        is_dispensable || is_absorbed || (has_successor && is_too_light && !record.is_detached)
    }

    /// Returns the nominated radars that are free to be heads here, each with a cost.
    fn list_candidates(&self, context: &Context, is_settling: bool) -> Vec<(Candidate, f64)> {
        let Context { zone, view, .. } = context;
        let others = view.get_other_zones(zone.record.site);
        let incumbency = if is_settling { SETTLING_INCUMBENCY } else { SETTLED_INCUMBENCY };
        let hop_length_m = context.local.estimate_hop_length_m();
        let get_cost = |candidate: &Candidate| {
            let id = candidate.id;
            let is_incumbent = zone.record.table.has_head(id);
            let has_id = |other: &Zone| other.get_tables().any(|table| table.has_head(id));
            // The partition root has a load as the fallback head.
            let is_released = has_id(zone)
                || Some(id) == context.local.partition_root
                || view.get_zones().any(|other| other.record.is_ending() && has_id(other));
            let is_taken = others.clone().any(|other| other.record.table.has_head(id))
                || (candidate.beacon.head_load.is_some() && !is_released);
            let position = zone.plane.unproject(candidate.get_position());
            let get_distance = |zone: &Zone| zone.site_ecef.distance_m(position);
            let is_foreign = others.clone().any(|other| get_distance(other) < get_distance(zone));
            // Several zones succeed an ending one, and only the nearest may recruit each of its heads.
            let is_taken = is_taken || (is_released && is_foreign && !has_id(zone));
            // Across a weak link a radar may follow another side of this zone, and miss its recruitment.
            let follows_other = candidate.beacon.coordinator.is_some_and(|coordinator| {
                coordinator != context.local.id
                    && !zone.get_tables().any(|table| table.has_head(coordinator))
            });
            // A fast radar may soon be outside a slow zone.
            let may_leave = !zone.record.is_fast && candidate.beacon.is_fast(hop_length_m);
            match (is_incumbent, is_foreign || follows_other || may_leave) {
                _ if self.is_dead(id) || self.resigned.contains(&id) => None,
                (true, _) if candidate.beacon.is_misplaced => Some(0.0),
                (true, _) => Some(-incumbency),
                _ if is_taken => None,
                _ if follows_other && zone.record.is_detached => Some(NON_MEMBER_COST),
                (false, true) => Some(FOREIGN_COST),
                (false, false) => Some(if is_released { -incumbency / 2.0 } else { 0.0 }),
            }
        };
        let nominated = self.reports.values().flat_map(|report| &report.candidates);
        let nominated = nominated.chain(self.transfers.get_candidates());
        let unique: BTreeMap<_, _> =
            nominated.map(|candidate| (candidate.id, *candidate)).collect();
        unique.into_values().filter_map(|c| Some((c, get_cost(&c)?))).collect()
    }
}

/// Returns the mean head load for a zone with `zone_load`. Totals with far fewer tracks than that
/// are those of a partition that this node has left.
fn correct_mean_load(context: &Context, zone_load: f64) -> f64 {
    let track_count = f64::from(context.local.target.get_track_count());
    if zone_load > MAX_LOAD_OVER_TOTALS * track_count {
        context.mean_load.max(estimate_mean_load(context.local.list_track_counts()))
    } else {
        context.mean_load
    }
}

/// Returns the partition root, if it is a candidate and the partition needs only one head. Its
/// tracks then save a hop, and the head is the same node as the fallback head.
fn find_head_at_root(context: &Context, candidates: &[(Candidate, f64)]) -> Option<NodeId> {
    let root = context.local.partition_root.filter(|_| context.local.target.needs_single_head())?;
    let is_fit = |candidate: &Candidate| candidate.id == root && !candidate.beacon.is_impaired;
    candidates.iter().any(|(candidate, _)| is_fit(candidate)).then_some(root)
}

/// Ends a zone so that its neighbours can still cut for the added load.
fn end_zone(record: &mut ZoneRecord, cycle: Cycle) {
    let is_first_round = record.phase == Phase::Founded && record.is_surveyed_in(cycle);
    record.end(if is_first_round { record.start_cycle } else { cycle + LEAD_CYCLES + 1 });
}

/// Keeps this node as long as it is a head, and otherwise names the most central head. A fast
/// radar ranks last, because it can take the record out of reach of the zone.
fn choose_coordinator(
    context: &Context,
    table: &RangeTable,
    candidates: &[(Candidate, f64)],
) -> NodeId {
    let (own_id, hop_length_m) = (context.local.id, context.local.estimate_hop_length_m());
    let get_rank = |head: &Candidate| {
        let distance_m = compute_distance(head.get_position(), table.grid.get_centre()) as u64;
        (head.beacon.is_fast(hop_length_m), head.id != own_id, distance_m)
    };
    let heads = candidates.iter().map(|(candidate, _)| candidate).filter(|c| table.has_head(c.id));
    heads.min_by_key(|head| get_rank(head)).map_or(own_id, |head| head.id)
}
