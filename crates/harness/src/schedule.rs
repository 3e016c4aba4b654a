//! The faults whose nodes have been chosen, which the launcher shares with its processes in a file.
//!
//! The launcher adds a fault before the cycle in which it starts. Each process checks the file
//! once a cycle, and applies the fault at its exact time, so no process needs a control channel.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use trackmesh_runtime::{boot::replace_file, clock};
use trackmesh_scenario::{FaultAction, LinkFaults, NodeSpec};
use trackmesh_types::{Boot, Cycle, NodeId, UnixTime};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Schedule {
    pub first_cycle: Cycle,
    /// Sorted by start.
    pub faults: Vec<ChosenFault>,
    /// When a new launcher took over this host and restarted all its nodes.
    pub resume_times_s: Vec<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChosenFault {
    /// The index into `Scenario::list_faults`.
    pub index: usize,
    pub action: FaultAction,
    /// Sorted.
    pub nodes: Vec<NodeId>,
    pub start_s: f64,
    /// No later than the end of the run, when every fault heals.
    pub end_s: f64,
}

impl ChosenFault {
    pub fn is_active(&self, time_s: f64) -> bool {
        (self.start_s..self.end_s).contains(&time_s)
    }

    pub fn is_kill(&self) -> bool {
        matches!(self.action, FaultAction::Kill { .. })
    }
}

impl Schedule {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Syncs the file only if `is_resumable`, because a stalled sync makes the launcher miss faults.
    pub fn write(&self, path: &Path, is_resumable: bool) -> anyhow::Result<()> {
        let content = serde_json::to_vec(self)?;
        let result = if is_resumable {
            replace_file(path, &content)
        } else {
            let temporary_path = path.with_extension("tmp");
            fs::write(&temporary_path, content).and_then(|()| fs::rename(&temporary_path, path))
        };
        result.with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn to_unix_time(&self, time_s: f64) -> UnixTime {
        self.first_cycle.start_time().add_seconds(time_s)
    }

    /// Returns the current scenario time, which is negative before the first cycle.
    pub fn read_time_s(&self) -> f64 {
        clock::read_wall_clock().seconds_since(self.first_cycle.start_time())
    }

    pub fn list_node_faults(&self, id: NodeId) -> impl Iterator<Item = &ChosenFault> {
        self.faults.iter().filter(move |fault| fault.nodes.binary_search(&id).is_ok())
    }

    pub fn has_active_action(&self, id: NodeId, action: FaultAction, time_s: f64) -> bool {
        self.list_node_faults(id).any(|fault| fault.action == action && fault.is_active(time_s))
    }

    pub fn has_active_kill(&self, id: NodeId, time_s: f64) -> bool {
        self.list_node_faults(id).any(|fault| fault.is_kill() && fault.is_active(time_s))
    }

    /// Returns the earliest time from `time_s` on at which `node` has power.
    pub fn find_power_time_s(&self, node: &NodeSpec, time_s: f64) -> f64 {
        let kills = self.list_node_faults(node.id).filter(|fault| fault.is_kill());
        kills.fold(time_s.max(node.start_s), |time_s, kill| {
            if kill.is_active(time_s) { kill.end_s } else { time_s }
        })
    }

    /// Returns whether `node` has power and is not paused.
    pub fn is_running(&self, node: &NodeSpec, time_s: f64) -> bool {
        self.find_power_time_s(node, time_s) == time_s
            && !self.has_active_action(node.id, FaultAction::Pause, time_s)
    }

    pub fn get_boot(&self, id: NodeId, time_s: f64) -> Boot {
        let kills = self.list_node_faults(id).filter(|fault| fault.is_kill());
        let restart_times_s = kills.map(|kill| &kill.end_s).chain(&self.resume_times_s);
        1 + restart_times_s.filter(|&&restart_s| restart_s <= time_s).count() as Boot
    }

    pub fn get_clock_offset_s(&self, id: NodeId, time_s: f64) -> f64 {
        let get_offset_s = |fault: &ChosenFault| match fault.action {
            FaultAction::ClockSkew { offset_ms } if fault.is_active(time_s) => offset_ms / 1e3,
            _ => 0.0,
        };
        self.list_node_faults(id).map(get_offset_s).sum()
    }

    pub fn get_sync_delay(&self, id: NodeId, time_s: f64) -> Duration {
        let active = self.list_node_faults(id).filter(|fault| fault.is_active(time_s));
        active.map(|fault| fault.action.get_sync_delay()).sum()
    }

    pub fn build_link_faults(&self, time_s: f64) -> LinkFaults {
        let mut link_faults = LinkFaults::default();
        for fault in self.faults.iter().filter(|fault| fault.is_active(time_s)) {
            link_faults.add(&fault.action, &fault.nodes);
        }
        link_faults
    }

    /// Returns the first start or end of a fault after `time_s`, or `limit_s` if that is earlier.
    pub fn find_next_change_s(&self, time_s: f64, limit_s: f64) -> f64 {
        let changes_s = self.faults.iter().flat_map(|fault| [fault.start_s, fault.end_s]);
        changes_s.filter(|&change_s| change_s > time_s).fold(limit_s, f64::min)
    }
}

/// The copy of the schedule in a child process.
pub struct ScheduleReader {
    path: PathBuf,
    /// The length and the modification time of the file that `schedule` came from.
    version: Option<(u64, i64, i64)>,
    schedule: Schedule,
}

impl ScheduleReader {
    pub fn open(path: PathBuf) -> anyhow::Result<Self> {
        let mut reader = Self { path, version: None, schedule: Schedule::default() };
        reader.reload_schedule()?;
        Ok(reader)
    }

    /// Costs one `stat` call if the file is unchanged.
    pub fn reload_schedule(&mut self) -> anyhow::Result<()> {
        let metadata = fs::metadata(&self.path).context("cannot find the schedule")?;
        let version = Some((metadata.len(), metadata.mtime(), metadata.mtime_nsec()));
        if version != self.version {
            self.schedule = Schedule::read(&self.path)?;
            self.version = version;
        }
        Ok(())
    }

    pub fn get_schedule(&self) -> &Schedule {
        &self.schedule
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_scenario::DiskState;
    use trackmesh_types::Role;

    use super::*;

    #[test]
    fn only_the_schedule_of_a_resumable_run_is_synced() {
        for is_resumable in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("schedule.json");
            // A write to /dev/null succeeds, and a sync of it fails.
            std::os::unix::fs::symlink("/dev/null", path.with_extension("tmp")).unwrap();
            assert_eq!(Schedule::default().write(&path, is_resumable).is_err(), is_resumable);
        }
    }

    #[test]
    fn kills_and_resumes_decide_power_and_boot() {
        let id = NodeId(4);
        let build_fault = |action, start_s, end_s| ChosenFault {
            index: 0,
            action,
            nodes: vec![id],
            start_s,
            end_s,
        };
        let kill = FaultAction::Kill { disk: DiskState::Kept };
        let faults = vec![
            build_fault(kill, 5.0, 8.0),
            build_fault(kill, 8.0, 9.5),
            build_fault(FaultAction::Pause, 12.0, 14.0),
        ];
        let schedule = Schedule { first_cycle: Cycle(0), faults, resume_times_s: vec![20.0] };
        let node = NodeSpec { id, role: Role::Radar, group: 0, start_s: 2.0, radio_range_m: 0.0 };
        let times_s = [0.0, 4.0, 5.0, 9.5, 13.0, 20.0];
        let power_times_s = times_s.map(|time_s| schedule.find_power_time_s(&node, time_s));
        assert_eq!(power_times_s, [2.0, 4.0, 9.5, 9.5, 13.0, 20.0]);
        let are_running = times_s.map(|time_s| schedule.is_running(&node, time_s));
        assert_eq!(are_running, [false, true, false, true, false, true]);
        assert_eq!(times_s.map(|time_s| schedule.get_boot(id, time_s)), [1, 1, 1, 3, 3, 4]);
        let are_killed = times_s.map(|time_s| schedule.has_active_kill(id, time_s));
        assert_eq!(are_killed, [false, false, true, false, false, false]);
        assert_eq!(schedule.get_boot(NodeId(5), 10.0), 1);
    }
}
