//! The fault schedule, the selection of nodes, and the effect of faults on links.

use std::{cmp::Reverse, time::Duration};

use serde::{Deserialize, Serialize};
use trackmesh_types::{NodeId, Role};

use crate::{
    ActionKind, Area, DiskState, FaultConfig, Misalignment, Network, Scenario, Selector,
    SensorBias,
    projection::contains_point,
    random::{Stream, derive_key, mix_key},
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill { disk: DiskState },
    Pause,
    Partition { one_way: bool },
    Jam { loss: f64 },
    ClockSkew { offset_ms: f64 },
    DiskFull,
    SlowDisk { delay_ms: f64 },
    Misalign { heading_deg: f64, offset_m: [f64; 2] },
}

impl FaultAction {
    /// Returns the time that this action adds to each sync. Overlapping faults add up.
    pub fn get_sync_delay(self) -> Duration {
        let Self::SlowDisk { delay_ms } = self else { return Duration::ZERO };
        Duration::from_secs_f64(delay_ms / 1e3)
    }

    /// Returns the argument of `World::add_misalignment`, or `None` for any other action.
    pub fn to_misalignment(self, start_s: f64, end_s: f64) -> Option<Misalignment> {
        let Self::Misalign { heading_deg, offset_m } = self else { return None };
        Some(Misalignment {
            start_s,
            end_s,
            error: SensorBias { heading_deg, position_m: offset_m },
        })
    }
}

/// One occurrence of a `[[faults]]` entry.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ScheduledFault {
    /// The index into the result of [`Scenario::list_faults`].
    pub index: usize,
    /// The index into `Scenario::faults`.
    pub config_index: u32,
    /// Counts the occurrences of that entry from 0.
    pub repetition: u32,
    pub start_s: f64,
    /// `None` if the fault lasts until the end. May lie after `Scenario::duration_s`.
    pub end_s: Option<f64>,
    pub action: FaultAction,
    pub select: Option<Selector>,
    pub count: usize,
    pub area_km: Option<Area>,
}

/// A running node, as of the last cycle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FaultCandidate {
    pub id: NodeId,
    pub is_leader: bool,
    /// `None` if the node is not a head.
    pub head_load: Option<u32>,
    pub relayed_bytes: u64,
}

impl FaultConfig {
    fn to_action(self) -> FaultAction {
        match self.action {
            ActionKind::Kill => FaultAction::Kill { disk: self.disk.unwrap_or_default() },
            ActionKind::Pause => FaultAction::Pause,
            ActionKind::Partition => FaultAction::Partition { one_way: self.one_way == Some(true) },
            ActionKind::Jam => FaultAction::Jam { loss: self.loss.unwrap_or(0.0) },
            ActionKind::ClockSkew => {
                FaultAction::ClockSkew { offset_ms: self.offset_ms.unwrap_or(0.0) }
            }
            ActionKind::DiskFull => FaultAction::DiskFull,
            ActionKind::SlowDisk => {
                FaultAction::SlowDisk { delay_ms: self.delay_ms.unwrap_or(0.0) }
            }
            ActionKind::Misalign => FaultAction::Misalign {
                heading_deg: self.heading_deg.unwrap_or_default(),
                offset_m: self.offset_m.unwrap_or_default(),
            },
        }
    }
}

impl Scenario {
    /// Returns every occurrence of a fault that starts before `duration_s`, sorted by start.
    pub fn list_faults(&self) -> Vec<ScheduledFault> {
        let mut faults = Vec::new();
        for (config, config_index) in self.faults.iter().zip(0..) {
            let every_s = config.every_s.unwrap_or(0.0);
            let occurrences = (0..config.repeat.unwrap_or(1))
                .map(|repetition| (repetition, config.at_s + f64::from(repetition) * every_s))
                .take_while(|&(_, start_s)| start_s < f64::from(self.duration_s));
            faults.extend(occurrences.map(|(repetition, start_s)| ScheduledFault {
                index: 0,
                config_index,
                repetition,
                start_s,
                end_s: config.duration_s.map(|duration_s| start_s + duration_s),
                action: config.to_action(),
                select: config.select,
                count: config.count.unwrap_or(1) as usize,
                area_km: config.area_km,
            }));
        }
        faults.sort_by(|a, b| a.start_s.total_cmp(&b.start_s));
        faults.iter_mut().enumerate().for_each(|(index, fault)| fault.index = index);
        faults
    }
}

impl Network {
    /// Returns the nodes that `fault` hits, sorted. The order of `running` has no effect.
    pub fn select_nodes(&self, fault: &ScheduledFault, running: &[FaultCandidate]) -> Vec<NodeId> {
        let is_match = |node: &&FaultCandidate| {
            let Some(spec) = self.get_node(node.id) else { return false };
            let position_km = self.get_sector_position_m(node.id).map(|m| m / 1e3);
            fault.area_km.is_none_or(|area_km| contains_point(area_km, position_km))
                && fault.select.is_none_or(|selector| match selector {
                    Selector::RootLeader => spec.role == Role::Root && node.is_leader,
                    Selector::RootFollower => spec.role == Role::Root && !node.is_leader,
                    Selector::Root => spec.role == Role::Root,
                    Selector::BusiestHead | Selector::Head => node.head_load.is_some(),
                    Selector::BusiestRelay | Selector::Radar => spec.role == Role::Radar,
                })
        };
        let mut matches: Vec<_> = running.iter().filter(is_match).collect();
        if let Some(selector) = fault.select {
            let key = derive_key(self.seed, Stream::FaultSelection, fault.index as u64);
            matches.sort_by_key(|node| {
                let load = match selector {
                    Selector::BusiestHead => node.head_load.unwrap_or(0).into(),
                    Selector::BusiestRelay => node.relayed_bytes,
                    _ => 0,
                };
                (Reverse(load), mix_key(key, node.id.0.into()))
            });
            matches.truncate(fault.count);
        }
        let mut ids: Vec<_> = matches.iter().map(|node| node.id).collect();
        ids.sort_unstable();
        ids
    }
}

/// The active partitions and jams. Node lists are sorted.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LinkFaults {
    /// The nodes of each partition, and whether they still hear the rest.
    partitions: Vec<(Vec<NodeId>, bool)>,
    jams: Vec<(Vec<NodeId>, f64)>,
}

impl LinkFaults {
    /// Adds an active fault. Actions that do not affect links are ignored.
    pub fn add(&mut self, action: &FaultAction, nodes: &[NodeId]) {
        let mut nodes = nodes.to_vec();
        nodes.sort_unstable();
        match *action {
            FaultAction::Partition { one_way } => self.partitions.push((nodes, one_way)),
            FaultAction::Jam { loss } => self.jams.push((nodes, loss)),
            _ => {}
        }
    }

    /// Returns whether a partition blocks frames from `sender` to `receiver`.
    pub fn is_cut(&self, sender: NodeId, receiver: NodeId) -> bool {
        self.partitions.iter().any(|(nodes, is_one_way)| {
            match [sender, receiver].map(|id| nodes.binary_search(&id).is_ok()) {
                [true, false] => true,
                [false, true] => !is_one_way,
                _ => false,
            }
        })
    }

    /// Returns the share of radio frames to `receiver` that survive all jams.
    pub(crate) fn compute_jam_survival(&self, receiver: NodeId) -> f64 {
        let jams = self.jams.iter().filter(|(nodes, _)| nodes.binary_search(&receiver).is_ok());
        jams.map(|(_, loss)| 1.0 - loss).product()
    }
}
