//! Starts and ends the faults of the scenario.

use trackmesh_archive::MemoryFileSystem;
use trackmesh_scenario::{ActionKind, DiskState, FaultAction, FaultCandidate, LinkFaults};
use trackmesh_types::{NodeId, NodeStatus, ReplicaState};

use crate::{
    entries::{create_fault_ended, create_fault_started},
    fault_state::{Fault, list_active_actions},
    host::Host,
    simulation::Simulation,
};

fn get_relayed_bytes(status: &NodeStatus) -> u64 {
    status.counters.get("relayed_bytes").copied().unwrap_or(0)
}

impl Simulation {
    fn list_statuses(&self) -> impl Iterator<Item = NodeStatus> {
        self.scheduler.get_hosts().iter().filter_map(|host| host.get_status(self.now))
    }

    pub(crate) fn copy_disks(&mut self, index: usize) {
        let copy_disk =
            |host: &Host| Some((host.spec.id, host.disk.as_ref()?.drive.file_system.copy_disk()));
        self.faults[index].old_disks =
            self.scheduler.get_hosts().iter().filter_map(copy_disk).collect();
    }

    pub(crate) fn sample_relayed_bytes(&mut self, index: usize) {
        let samples = self.list_statuses().map(|status| (status.id, get_relayed_bytes(&status)));
        self.faults[index].earlier_relayed_bytes = samples.collect();
    }

    pub(crate) fn start_fault(&mut self, index: usize) -> anyhow::Result<()> {
        let Fault { schedule, ref earlier_relayed_bytes, .. } = self.faults[index];
        let to_candidate = |status: NodeStatus| FaultCandidate {
            id: status.id,
            is_leader: status.replica.as_ref().is_some_and(|r| r.state == ReplicaState::Leader),
            head_load: status.head_load,
            relayed_bytes: get_relayed_bytes(&status)
                .saturating_sub(earlier_relayed_bytes.get(&status.id).copied().unwrap_or(0)),
        };
        let candidates: Vec<_> = self.list_statuses().map(to_candidate).collect();
        let nodes = self.environment.network.select_nodes(&schedule, &candidates);
        tracing::debug!(time_s = schedule.start_s, action = ?schedule.action, ?nodes, "fault starts");
        self.log_entry(create_fault_started(&schedule, nodes.clone()))?;
        self.faults[index].nodes = Some(nodes.clone());
        let heal_s = f64::from(self.environment.scenario.duration_s);
        let end_s = schedule.end_s.map_or(heal_s, |end_s| end_s.min(heal_s));
        if let Some(misalignment) = schedule.action.to_misalignment(schedule.start_s, end_s) {
            self.environment.world.add_misalignment(&nodes, misalignment);
        }
        self.apply_active_faults(&nodes);
        let kind = self.environment.scenario.faults[schedule.config_index as usize].action;
        for node in nodes {
            self.scheduler.update_host(node, |host| match schedule.action {
                FaultAction::Kill { .. } => host.kill_node(self.now, &self.environment, false),
                FaultAction::Pause => host.pause_node(self.now, kind == ActionKind::Suspend),
                _ => {}
            });
        }
        Ok(())
    }

    /// Does nothing unless the fault is active.
    pub(crate) fn end_fault(&mut self, index: usize) -> anyhow::Result<()> {
        let fault = &mut self.faults[index];
        let Some(nodes) = fault.nodes.take() else { return Ok(()) };
        let (schedule, mut old_disks) = (fault.schedule, std::mem::take(&mut fault.old_disks));
        self.log_entry(create_fault_ended(&schedule))?;
        if let FaultAction::Kill { disk: DiskState::Empty | DiskState::Old } = schedule.action {
            for &node in &nodes {
                self.scheduler.update_host(node, |host| {
                    let Some(disk) = &mut host.disk else { return };
                    disk.drive.file_system =
                        old_disks.remove(&node).unwrap_or_else(MemoryFileSystem::new);
                });
            }
        }
        self.apply_active_faults(&nodes);
        for node in nodes {
            match schedule.action {
                FaultAction::Kill { .. } => self.start_node(node),
                FaultAction::Pause => self.scheduler.update_host(node, |h| h.resume_node(self.now)),
                _ => {}
            }
        }
        Ok(())
    }

    /// Derives the links, and the clocks and disks of `nodes`, from the faults that are active.
    fn apply_active_faults(&mut self, nodes: &[NodeId]) {
        self.environment.link_faults = LinkFaults::default();
        for fault in &self.faults {
            if let Some(nodes) = &fault.nodes {
                self.environment.link_faults.add(&fault.schedule.action, nodes);
            }
        }
        for &node in nodes {
            let (mut clock_offset_s, mut is_disk_full) = (0.0, false);
            for action in list_active_actions(&self.faults, node) {
                match action {
                    FaultAction::ClockSkew { offset_ms } => clock_offset_s += offset_ms / 1e3,
                    FaultAction::DiskFull => is_disk_full = true,
                    _ => {}
                }
            }
            let actions = list_active_actions(&self.faults, node);
            let sync_delay = actions.map(FaultAction::get_sync_delay).sum();
            self.scheduler.update_host(node, |host| {
                host.clock_offset_s = clock_offset_s;
                if let Some(disk) = &mut host.disk {
                    disk.drive.file_system.set_full(is_disk_full);
                    disk.drive.set_sync_delay(self.now, sync_delay);
                }
            });
        }
    }
}
