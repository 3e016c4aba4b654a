//! Splits an overloaded whole-radar cluster by position.
//!
//! The head recruits delegates among its neighbours and gives each a key range. Light clusters stay
//! as they are, and targets that two clusters see still reach the root twice.

use std::{collections::BTreeMap, time::Duration};

use trackmesh_types::{Ecef, Instant, NodeId};
use trackmesh_wire::{impl_wire_form, messages::clustering as wire};

use crate::{
    Network,
    codec::Payload,
    policy::{Arrival, LocalState},
    region::{
        Grid, LoadProfile, LoadReport, RangeTable, Site, list_candidates, predict_positions,
        select_heads,
    },
};

const REPORT_TIMEOUT: Duration = Duration::from_millis(220);
/// A cluster is cut anew when a part carries more nominal loads than `HIGH_LOAD`, or when the
/// parts carry fewer than `LOW_LOAD` on average.
const HIGH_LOAD: f64 = 1.25;
const LOW_LOAD: f64 = 0.6;
/// A delegate whose report is missing for this many cycles is replaced.
const DEAD_CYCLES: u32 = 3;
/// How many hops nearer to a range another radar must be to replace a delegate.
const INCUMBENCY: f64 = 2.5;
/// Keeps the elected head among the heads of its cluster.
const ELECTED_INCUMBENCY: f64 = 100.0;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Split {
    site: Site,
    pub table: RangeTable,
}

impl_wire_form!(struct Split => wire::Split { site, table });

impl Split {
    pub fn is_valid(&self) -> bool {
        self.table.is_valid() && self.site.to_geo_point().is_valid()
    }

    pub fn route_tracks(&self, positions: &[Ecef]) -> impl Iterator<Item = Option<NodeId>> {
        let plane = self.site.to_plane();
        positions.iter().map(move |&position| {
            let key = self.table.grid.to_key(plane.project(position));
            self.table.find_range(key).map(|(head, _)| head)
        })
    }
}

#[derive(Default)]
pub(super) struct Splitter {
    /// The ranges of this node's cluster, while it is an elected head.
    pub split: Option<Split>,
    /// The elected head whose delegate this node is.
    pub delegation: Option<(NodeId, Split)>,
    pub revision_time: Option<Instant>,
    reports: BTreeMap<NodeId, LoadReport>,
    incomplete_cycles: u32,
}

impl Splitter {
    pub fn handle_cycle(
        &mut self,
        local: &LocalState,
        network: &mut dyn Network,
        is_elected: bool,
        arrivals: &[Arrival],
    ) {
        self.split = self.split.take().filter(|_| is_elected);
        let (Some(position), Some(load)) = (local.position, local.target.get_nominal_load()) else {
            return;
        };
        let build_report = |split: &Split| {
            let plane = split.site.to_plane();
            let predicted = predict_positions(arrivals.iter(), &plane, 1);
            let mut positions: Vec<_> = predicted.map(|position| plane.project(position)).collect();
            let candidates = list_candidates(local, &plane);
            LoadReport::new(local.cycle, &mut positions, split.table.grid, load, candidates)
        };
        if is_elected {
            let split = self.split.get_or_insert_with(|| {
                let reach_m = local.estimate_hop_length_m() + local.sensor_range_m;
                let grid = Grid::fit([[-reach_m; 2], [reach_m; 2]].into_iter());
                Split { site: Site::new(position), table: RangeTable::new(grid, &[local.id], &[]) }
            });
            self.reports.insert(local.id, build_report(split));
            self.revision_time = Some(local.now + REPORT_TIMEOUT);
        } else if let Some((head, split)) = &self.delegation {
            network.send(*head, build_report(split).encode_message());
        }
    }

    pub fn handle_message(&mut self, origin: NodeId, body: &[u8]) {
        let is_delegate = self.split.as_ref().is_some_and(|split| split.table.has_head(origin));
        if let Some(report) = LoadReport::decode(body).filter(|_| is_delegate) {
            self.reports.insert(origin, report);
        }
    }

    pub fn revise_split(&mut self, local: &LocalState, max_head_count: usize) {
        let reports = std::mem::take(&mut self.reports);
        let (Some(split), Some(load)) = (&mut self.split, local.target.get_nominal_load()) else {
            return;
        };
        let is_complete = split.table.get_heads().all(|head| reports.contains_key(&head));
        self.incomplete_cycles = if is_complete { 0 } else { self.incomplete_cycles + 1 };
        let samples = Vec::from_iter(reports.values().flat_map(LoadReport::get_samples));
        let profile = LoadProfile::new(&samples, Some(split.table.grid));
        let cluster_load = profile.get_load() / load;
        let head_count = split.table.get_head_count();
        let is_in_band = match head_count {
            1 => cluster_load <= HIGH_LOAD,
            _ => {
                profile.get_grid() == split.table.grid
                    && profile.compute_peak_load(&split.table) <= HIGH_LOAD * load
                    && cluster_load >= LOW_LOAD * head_count as f64
            }
        };
        if if is_complete { is_in_band } else { self.incomplete_cycles < DEAD_CYCLES } {
            return;
        }
        let nominated = reports.values().flat_map(|report| &report.candidates);
        let unique: BTreeMap<_, _> =
            nominated.map(|candidate| (candidate.id, *candidate)).collect();
        let candidates: Vec<_> = unique
            .into_values()
            .filter_map(|candidate| match candidate.id {
                id if id == local.id => Some((candidate, -ELECTED_INCUMBENCY)),
                id if split.table.has_head(id) => {
                    reports.contains_key(&id).then_some((candidate, -INCUMBENCY))
                }
                _ => candidate.beacon.head_load.is_none().then_some((candidate, 0.0)),
            })
            .collect();
        let head_count = ((cluster_load / 1.1).ceil() as usize).clamp(1, max_head_count);
        let boundaries = profile.cut(head_count.min(candidates.len()));
        let vacancies = profile.describe_ranges(&boundaries, &split.table);
        if vacancies.len() <= candidates.len() {
            let heads = select_heads(&vacancies, &candidates, local.estimate_hop_length_m(), load);
            split.table = RangeTable::new(profile.get_grid(), &heads, &boundaries);
        }
        self.incomplete_cycles = 0;
    }
}
