//! A radar announces each change of its zones to their coordinators before it moves any track.
//!
//! Nodes hear of a zone at different times and over different routes, so only the radar itself
//! knows in which cycle its tracks move (`journal/bug-load-moves-before-its-table.md`).

use std::collections::BTreeMap;

use trackmesh_types::{Cycle, Ecef, NodeId};

use super::{
    limits::{LEAD_CYCLES, MAX_REPORT_COUNT},
    messages::{MessageBody, Transfer},
    reporting::{Outgoing, sample_own_tracks},
    view::{View, find_nearest_zone},
    zone::Zone,
};
use crate::{
    policy::LocalState,
    region::{Candidate, LoadReport, RangeTable, Site, compute_distance},
};

/// Returns a transfer for each zone that gains or loses some of `tracks` within `LEAD_CYCLES`.
pub(super) fn build_transfers<'a>(
    local: &LocalState,
    view: &'a View,
    tracks: &[Ecef],
) -> Vec<Outgoing<'a>> {
    let [current, next, planned] =
        [0, 1, LEAD_CYCLES].map(|offset| view.get_owning_zones(local, local.cycle + offset));
    let list_sites = |zones: &[&Zone]| Vec::from_iter(zones.iter().map(|zone| zone.record.site));
    if list_sites(&current) == list_sites(&planned) {
        return Vec::new();
    }
    let effective_cycle =
        local.cycle + if list_sites(&next) == list_sites(&planned) { 1 } else { LEAD_CYCLES };
    // The added and the removed positions of each zone.
    let mut changes = BTreeMap::<Site, [Vec<[f64; 2]>; 2]>::new();
    for &position in tracks {
        let find_zone = |zones: &[&'a Zone]| Some(zones[find_nearest_zone(zones, position)?]);
        if let (Some(destination), Some(source)) = (find_zone(&planned), find_zone(&current))
            && destination.record.site != source.record.site
        {
            for (index, zone) in [destination, source].into_iter().enumerate() {
                changes.entry(zone.record.site).or_default()[index]
                    .push(zone.plane.project(position));
            }
        }
    }
    // A zone that has yet to start learns its load from the survey.
    let is_running = |zone: &&Zone| zone.is_live() && zone.record.start_cycle <= local.cycle;
    let build_transfer = |zone: &'a Zone| {
        let [added, mut removed] = (changes.remove(&zone.record.site)?)
            .map(|positions| sample_own_tracks(local, zone, positions));
        removed.candidates.clear();
        Some((zone, MessageBody::Transfer(Transfer { effective_cycle, added, removed })))
    };
    view.get_zones().filter(is_running).filter_map(build_transfer).collect()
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
        let pending_cycles = cycle + 1..=cycle + LEAD_CYCLES;
        self.0.retain(|_, transfer| pending_cycles.contains(&transfer.effective_cycle));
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
