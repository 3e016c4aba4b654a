//! A radar announces each change of its zones to their coordinators before it moves any track.
//!
//! Nodes hear of a zone at different times and over different routes, so only the radar itself
//! knows in which cycle its tracks move (`journal/bugs/load-moves-before-its-table.md`).

use std::collections::BTreeMap;

use trackmesh_types::{Cycle, Ecef, NodeId};

use super::{
    limits::{LEAD_CYCLES, MAX_REPORT_COUNT},
    messages::{MessageBody, Transfer, ZoneMessage},
    reporting::sample_own_tracks,
    view::{View, find_nearest_zone},
    zone::Zone,
};
use crate::{
    policy::LocalState,
    region::{Candidate, LoadReport, RangeTable, Site, compute_distance},
};

/// The effective cycle of the last transfer that this radar has sent to each coordinator.
#[derive(Default)]
pub(super) struct Announcements(BTreeMap<(NodeId, Site), Cycle>);

impl Announcements {
    /// Returns the transfers of `tracks`, and an expired one in place of each that no longer applies.
    pub fn build_messages(
        &mut self,
        local: &LocalState,
        view: &View,
        tracks: &[Ecef],
    ) -> Vec<(NodeId, ZoneMessage)> {
        self.0.retain(|_, effective_cycle| is_pending(*effective_cycle, local.cycle));
        let mut transfers = build_transfers(local, view, tracks);
        self.0.extend(transfers.iter().map(|(&key, transfer)| (key, transfer.effective_cycle)));
        let build_message = |&(coordinator, site): &(NodeId, Site)| {
            let body =
                MessageBody::Transfer(transfers.remove(&(coordinator, site)).unwrap_or_default());
            (coordinator, ZoneMessage { site, body })
        };
        self.0.keys().map(build_message).collect()
    }
}

fn is_pending(effective_cycle: Cycle, cycle: Cycle) -> bool {
    (cycle + 1..=cycle + LEAD_CYCLES).contains(&effective_cycle)
}

/// Returns a transfer for the coordinator of each zone, or side of a zone, that gains or loses some
/// of `tracks` within `LEAD_CYCLES`.
fn build_transfers(
    local: &LocalState,
    view: &View,
    tracks: &[Ecef],
) -> BTreeMap<(NodeId, Site), Transfer> {
    let [current, next, planned] = [0, 1, LEAD_CYCLES].map(|offset| {
        let cycle = local.cycle + offset;
        let zones = view.get_owning_zones(local, cycle);
        let sides =
            zones.iter().map(|zone| (zone.record.site, zone.get_coordinator(cycle))).collect();
        Owners { zones, sides }
    });
    if current.sides == planned.sides {
        return BTreeMap::new();
    }
    let effective_cycle = local.cycle + if next.sides == planned.sides { 1 } else { LEAD_CYCLES };
    // The zone of each side, with its added and its removed positions.
    let mut changes = BTreeMap::new();
    for &position in tracks {
        if let (Some(destination), Some(source)) =
            (planned.find_side(position), current.find_side(position))
            && destination.0 != source.0
        {
            for (index, (side, zone)) in [destination, source].into_iter().enumerate() {
                let (_, positions) =
                    changes.entry(side).or_insert((zone, [Vec::new(), Vec::new()]));
                positions[index].push(zone.plane.project(position));
            }
        }
    }
    let mut transfers = BTreeMap::new();
    for ((site, coordinator), (zone, positions)) in changes {
        // A zone that has yet to start learns its load from the survey.
        let is_running = zone.is_live() && zone.record.start_cycle <= local.cycle;
        if is_running || coordinator != zone.record.coordinator {
            let [added, removed] =
                positions.map(|positions| sample_own_tracks(local, zone, positions));
            transfers.insert((coordinator, site), Transfer { effective_cycle, added, removed });
        }
    }
    transfers
}

/// The zones that a radar uses in one cycle.
struct Owners<'a> {
    zones: Vec<&'a Zone>,
    /// The site and the coordinator of each of `zones`.
    sides: Vec<(Site, NodeId)>,
}

impl<'a> Owners<'a> {
    fn find_side(&self, position: Ecef) -> Option<((Site, NodeId), &'a Zone)> {
        let index = find_nearest_zone(&self.zones, position)?;
        Some((self.sides[index], self.zones[index]))
    }
}

/// The newest transfer of each radar, until the load reports of the heads reflect it.
#[derive(Default)]
pub(super) struct PendingTransfers(BTreeMap<NodeId, Transfer>);

impl PendingTransfers {
    pub fn add_transfer(&mut self, radar: NodeId, transfer: Transfer) {
        if self.0.len() < MAX_REPORT_COUNT {
            self.0.insert(radar, transfer);
        }
    }

    /// Keeps the transfers that take effect within `LEAD_CYCLES` after `cycle`.
    pub fn remove_expired(&mut self, cycle: Cycle) {
        self.0.retain(|_, transfer| is_pending(transfer.effective_cycle, cycle));
    }

    /// Returns the cycle in which the most load moves, or `None` if no transfer is pending.
    pub fn find_effective_cycle(&self) -> Option<Cycle> {
        let mut loads = BTreeMap::<Cycle, u64>::new();
        for Transfer { effective_cycle, added, removed } in self.0.values() {
            *loads.entry(*effective_cycle).or_default() +=
                u64::from(added.load) + u64::from(removed.load);
        }
        loads.into_iter().max_by_key(|&(_, load)| load).map(|(cycle, _)| cycle)
    }

    /// Returns the added load less the removed load.
    pub fn compute_net_load(&self) -> f64 {
        self.0.values().map(|it| f64::from(it.added.load) - f64::from(it.removed.load)).sum()
    }

    pub fn get_candidates(&self) -> impl Iterator<Item = &Candidate> {
        self.0.values().flat_map(|transfer| &transfer.added.candidates)
    }

    /// Returns the samples of `reports`, which were made under `table`, after all transfers.
    pub fn predict_samples(
        &self,
        reports: &BTreeMap<NodeId, LoadReport>,
        table: &RangeTable,
    ) -> Vec<([f64; 2], f64)> {
        let mut head_samples: BTreeMap<_, Vec<_>> =
            reports.iter().map(|(&head, report)| (head, report.get_samples().collect())).collect();
        for (position, load) in self.0.values().flat_map(|transfer| transfer.removed.get_samples())
        {
            let range = table.find_range(table.grid.to_key(position));
            if let Some(samples) = range.and_then(|(head, _)| head_samples.get_mut(&head)) {
                subtract_load(samples, position, load);
            }
        }
        let added = self.0.values().flat_map(|transfer| transfer.added.get_samples());
        head_samples.into_values().flatten().chain(added).collect()
    }
}

/// Subtracts `load` from the `samples` that are nearest to `position`.
fn subtract_load(samples: &mut Vec<([f64; 2], f64)>, position: [f64; 2], mut load: f64) {
    while let Some(index) =
        (0..samples.len()).min_by_key(|&index| compute_distance(samples[index].0, position) as u64)
    {
        if samples[index].1 > load {
            samples[index].1 -= load;
            return;
        }
        load -= samples.swap_remove(index).1;
    }
}
