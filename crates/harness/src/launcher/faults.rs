//! Chooses the nodes of each fault, and logs when faults start and end.

use std::collections::BTreeMap;

use trackmesh_scenario::{
    DiskState, FaultAction, FaultCandidate, Network, PartitionClients, Scenario, ScheduledFault,
};
use trackmesh_sim::entries::{create_fault_ended, create_fault_started};
use trackmesh_types::NodeId;

use crate::{
    child_channel::NodeReport,
    event_sink::EventSink,
    schedule::{ChosenFault, Schedule},
};

pub struct FaultDriver {
    faults: Vec<ScheduledFault>,
    /// The faults before this index have their nodes.
    next_index: usize,
    /// The old disks for the faults before this index have been copied.
    next_copy_index: usize,
    /// The starts and ends until this time have been logged.
    logged_time_s: f64,
    network: Network,
    partition_clients: PartitionClients,
}

/// The start or the end of a fault.
pub struct FaultChange {
    pub fault: ScheduledFault,
    pub nodes: Vec<NodeId>,
    pub is_start: bool,
}

impl FaultDriver {
    /// `schedule` holds the choices of an earlier launcher, if this one resumes at `start_s`.
    pub fn new(scenario: &Scenario, schedule: &Schedule, start_s: f64) -> Self {
        let faults = scenario.list_faults();
        let is_copied =
            |fault: &ScheduledFault| fault.start_s - DiskState::OLD_COPY_AGE_S < start_s;
        Self {
            next_index: schedule.faults.last().map_or(0, |fault| fault.index + 1),
            next_copy_index: if start_s > 0.0 { faults.partition_point(is_copied) } else { 0 },
            faults,
            logged_time_s: f64::NEG_INFINITY,
            network: Network::new(scenario),
            partition_clients: PartitionClients::default(),
        }
    }

    /// Adds the faults that start until the end of `step` to `schedule`. Returns whether there
    /// were any. Equal `reports` give equal choices on every host.
    pub fn choose_nodes(
        &mut self,
        schedule: &mut Schedule,
        step: u32,
        end_s: f64,
        reports: &[NodeReport],
    ) -> bool {
        let previous_count = schedule.faults.len();
        let reports: BTreeMap<_, _> = reports.iter().map(|report| (report.id, report)).collect();
        let to_candidate = |id| match reports.get(&id) {
            Some(&&NodeReport { is_leader, head_load, relayed_bytes, .. }) => {
                FaultCandidate { id, is_leader, head_load, relayed_bytes }
            }
            None => FaultCandidate { id, ..FaultCandidate::default() },
        };
        while let Some(fault) = self.faults.get(self.next_index)
            && fault.start_s < end_s.min(f64::from(step) + 1.0)
        {
            self.next_index += 1;
            self.network.advance_to(fault.start_s as u32);
            let nodes = self.network.get_nodes().iter();
            let running = nodes.filter(|node| schedule.is_running(node, fault.start_s));
            let candidates: Vec<_> = running.map(|node| to_candidate(node.id)).collect();
            schedule.faults.push(ChosenFault {
                index: fault.index,
                action: fault.action,
                nodes: self.network.select_nodes(fault, &candidates),
                start_s: fault.start_s,
                end_s: fault.end_s.unwrap_or(end_s).min(end_s),
            });
        }
        schedule.faults.len() > previous_count
    }

    /// Logs and returns the changes since the last call, until `time_s`.
    pub fn log_changes(
        &mut self,
        schedule: &Schedule,
        time_s: f64,
        events: &EventSink,
    ) -> Vec<FaultChange> {
        let mut changes = Vec::new();
        for chosen in &schedule.faults {
            let fault = self.faults[chosen.index];
            for (change_s, is_start) in [(chosen.start_s, true), (chosen.end_s, false)] {
                if self.logged_time_s < change_s && change_s <= time_s {
                    let entry = match is_start {
                        true => create_fault_started(&fault, chosen.nodes.clone()),
                        false => create_fault_ended(&fault),
                    };
                    events.append_entry_at(schedule.to_unix_time(change_s), entry);
                    changes.push(FaultChange { fault, nodes: chosen.nodes.clone(), is_start });
                }
            }
        }
        self.logged_time_s = time_s;
        changes
    }

    /// Returns the indices of the kills whose old disks are to be copied at the end of `step`.
    pub fn list_old_disk_kills(&mut self, step: u32) -> Vec<usize> {
        let limit_s = f64::from(step) + 1.0 + DiskState::OLD_COPY_AGE_S;
        let due_count = self.faults.partition_point(|fault| fault.start_s <= limit_s);
        let first_index = std::mem::replace(&mut self.next_copy_index, due_count).min(due_count);
        let is_old = |&index: &usize| {
            self.faults[index].action == FaultAction::Kill { disk: DiskState::Old }
        };
        (first_index..due_count).filter(is_old).collect()
    }

    /// Returns the radars that need a partition client in `step`.
    pub fn select_partition_radars(&mut self, schedule: &Schedule, step: u32) -> &[NodeId] {
        let time_s = f64::from(step);
        self.network.advance_to(step);
        let is_running =
            |id| self.network.get_node(id).is_some_and(|node| schedule.is_running(node, time_s));
        let is_disk_full = |id| schedule.has_active_action(id, FaultAction::DiskFull, time_s);
        let link_faults = schedule.build_link_faults(time_s);
        self.partition_clients.update(&self.network, &link_faults, is_running, is_disk_full)
    }
}
