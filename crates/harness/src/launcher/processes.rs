//! Starts, kills, pauses and resumes the processes of this host, so that they match the schedule.

use std::{
    fs::File,
    io::{self, PipeWriter},
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use nix::{
    sys::{
        personality::{self, Persona},
        signal::{Signal, kill},
    },
    unistd::Pid,
};
use trackmesh_scenario::{FaultAction, NodeSpec};
use trackmesh_types::NodeId;
use trackmesh_verify::recording::{Entry, NodeList, NodeListEntry};

use super::{disks, interrupt::Interrupt, reports::ReportBoard};
use crate::{
    child::{CHILD_SUBCOMMAND, ChildSpec, Task},
    event_sink::EventSink,
    plan::Plan,
    schedule::Schedule,
};

/// A node's process starts this long before the node, so that it is ready in time.
const SPAWN_LEAD_S: f64 = 0.5;
const START_TIMEOUT: Duration = Duration::from_secs(300);

pub struct Supervisor {
    spawner: Spawner,
    events: EventSink,
    generator: Option<Process>,
    nodes: Vec<LocalNode>,
    /// The first processes wait until this pipe is closed.
    start_gate: Option<PipeWriter>,
}

struct Spawner {
    plan: Plan,
    message_pipe: PipeWriter,
    log_file: File,
    /// `None` stands for the program of the launcher.
    program: Option<PathBuf>,
}

struct LocalNode {
    spec: NodeSpec,
    process: Option<Process>,
    /// When the node in `process` starts.
    start_s: f64,
    is_paused: bool,
    /// A node that ended by itself fails the run, and is not restarted.
    has_crashed: bool,
}

/// Killed when dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        // Both fail only if the process is already gone.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Drop for Supervisor {
    /// Signals every process before waiting for any, so that they exit in parallel.
    fn drop(&mut self) {
        for Process(child) in self.nodes.iter_mut().filter_map(|node| node.process.as_mut()) {
            let _ = child.kill();
        }
    }
}

/// Gives all children the same code addresses, so that they share what the branch predictors have
/// learned. A node has too short a time slice to train them itself. The children must listen on
/// loopback only. A container may refuse the call, which costs time only.
fn disable_address_randomization() {
    let _ =
        personality::get().and_then(|flags| personality::set(flags | Persona::ADDR_NO_RANDOMIZE));
}

impl Supervisor {
    pub fn new(plan: &Plan, events: EventSink) -> anyhow::Result<(Self, ReportBoard)> {
        if !plan.placement.is_multi_host() {
            disable_address_randomization();
        }
        let (message_reader, message_pipe) = io::pipe()?;
        let log_file = File::options().create(true).append(true).open(plan.get_log_file())?;
        let specs = plan.network.list_nodes().into_iter();
        let to_local_node = |spec| LocalNode {
            spec,
            process: None,
            start_s: 0.0,
            is_paused: false,
            has_crashed: false,
        };
        let supervisor = Self {
            spawner: Spawner { plan: plan.clone(), message_pipe, log_file, program: None },
            events,
            generator: None,
            nodes: specs
                .filter(|spec| plan.placement.is_local(spec.id))
                .map(to_local_node)
                .collect(),
            start_gate: None,
        };
        Ok((supervisor, ReportBoard::start(message_reader)?))
    }

    /// Starts every process, also those of nodes that power on later, and waits until all are ready.
    pub fn start_processes(
        &mut self,
        schedule: &Schedule,
        time_s: f64,
        reports: &ReportBoard,
        interrupt: &Interrupt,
    ) -> anyhow::Result<()> {
        let (gate_reader, start_gate) = io::pipe()?;
        self.start_gate = Some(start_gate);
        let open_gate = || gate_reader.try_clone().map(Stdio::from);
        let task = Task::Generator { first_cycle: (time_s > 0.0).then_some(schedule.first_cycle) };
        self.generator = Some(self.spawner.spawn_process(task, open_gate()?)?);
        for node in &mut self.nodes {
            let start_s = time_s.max(node.spec.start_s);
            // A kill at the very start of a node must still find its process.
            let start_s = match schedule.find_power_time_s(&node.spec, start_s) {
                power_time_s if time_s > 0.0 => power_time_s,
                _ => start_s,
            };
            self.spawner.spawn_node(node, schedule, start_s, open_gate()?)?;
        }
        let start_time = Instant::now();
        while reports.get_ready_count() <= self.nodes.len() {
            ensure!(!interrupt.is_requested(), "interrupted before the first cycle");
            ensure!(start_time.elapsed() < START_TIMEOUT, "no start within {START_TIMEOUT:?}");
            if let Some(message) = self.reap_crashed_nodes()?.pop() {
                bail!(message);
            }
            thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    /// Lets the processes read the schedule file.
    pub fn release_processes(&mut self, schedule: &Schedule) -> anyhow::Result<()> {
        self.start_gate = None;
        self.spawner.program = self.spawner.plan.restart_program.clone();
        self.write_node_list(schedule)
    }

    pub fn apply_schedule(&mut self, schedule: &Schedule, time_s: f64) -> anyhow::Result<()> {
        let mut killed_nodes = Vec::new();
        for node in &mut self.nodes {
            killed_nodes.extend(node.send_signals(schedule, time_s, &self.events)?);
        }
        let mut has_changed = !killed_nodes.is_empty();
        for (process, id, disk) in killed_nodes {
            drop(process);
            disks::apply_disk_fault(&self.spawner.plan, id, disk)?;
        }
        for node in self.nodes.iter_mut().filter(|n| n.process.is_none() && !n.has_crashed) {
            let start_s = schedule.find_power_time_s(&node.spec, time_s);
            if start_s - time_s <= SPAWN_LEAD_S {
                self.spawner.spawn_node(node, schedule, start_s, Stdio::null())?;
                has_changed = true;
            }
        }
        if has_changed { self.write_node_list(schedule) } else { Ok(()) }
    }

    pub fn has_process(&self, id: NodeId) -> bool {
        self.get_pid(id).is_some()
    }

    fn get_pid(&self, id: NodeId) -> Option<u32> {
        let index = self.nodes.binary_search_by_key(&id, |node| node.spec.id).ok()?;
        self.nodes[index].process.as_ref().map(|Process(child)| child.id())
    }

    /// Copies the disk of each local replica for the kills with these indices.
    pub fn copy_old_disks(&self, fault_indices: Vec<usize>) -> anyhow::Result<()> {
        fault_indices.into_iter().try_for_each(|index| disks::copy_disks(&self.spawner.plan, index))
    }

    /// Logs each node whose process has ended by itself, and returns a message for each.
    pub fn reap_crashed_nodes(&mut self) -> anyhow::Result<Vec<String>> {
        let log_file = self.spawner.plan.get_log_file();
        let log_file = log_file.display();
        if let Some(Process(generator)) = &mut self.generator
            && let Some(status) = generator.try_wait()?
        {
            bail!("the generator ended ({status}); see {log_file}");
        }
        let mut messages = Vec::new();
        for node in &mut self.nodes {
            if let Some(Process(child)) = &mut node.process
                && let Some(status) = child.try_wait()?
            {
                let id = node.spec.id;
                self.events.append_entry(Entry::NodeDied { node: id, is_crash: true });
                messages.push(format!("node {id} ended by itself ({status}); see {log_file}"));
                (node.process, node.has_crashed) = (None, true);
            }
        }
        Ok(messages)
    }

    fn write_node_list(&self, schedule: &Schedule) -> anyhow::Result<()> {
        let plan = &self.spawner.plan;
        let to_entry = |NodeSpec { id, role, .. }| NodeListEntry {
            id,
            role,
            pid: self.get_pid(id),
            api: Some(plan.placement.get_api_url(id)),
        };
        let nodes = plan.network.list_nodes().into_iter().map(to_entry).collect();
        Ok(NodeList { first_cycle: schedule.first_cycle, nodes }.write(&plan.run_directory)?)
    }
}

impl LocalNode {
    /// Returns the process if it was killed. Dropping that waits for its exit.
    fn send_signals(
        &mut self,
        schedule: &Schedule,
        time_s: f64,
        events: &EventSink,
    ) -> anyhow::Result<Option<(Process, NodeId, disks::DiskFault)>> {
        let Some(Process(child)) = &mut self.process else { return Ok(None) };
        let node = self.spec.id;
        for fault in schedule.list_node_faults(node) {
            if let FaultAction::Kill { disk } = fault.action
                && (self.start_s..=time_s).contains(&fault.start_s)
            {
                child.kill()?;
                events.append_entry(Entry::NodeDied { node, is_crash: false });
                let disk_fault = disks::DiskFault { state: disk, fault_index: fault.index };
                return Ok(self.process.take().map(|process| (process, node, disk_fault)));
            }
        }
        let is_paused = schedule.has_active_action(node, FaultAction::Pause, time_s);
        if std::mem::replace(&mut self.is_paused, is_paused) != is_paused {
            let (signal, entry) = match is_paused {
                true => (Signal::SIGSTOP, Entry::NodePaused { node }),
                false => (Signal::SIGCONT, Entry::NodeResumed { node }),
            };
            kill(Pid::from_raw(child.id() as i32), signal)?;
            events.append_entry(entry);
        }
        Ok(None)
    }
}

impl Spawner {
    fn spawn_node(
        &self,
        node: &mut LocalNode,
        schedule: &Schedule,
        start_s: f64,
        input: Stdio,
    ) -> anyhow::Result<()> {
        let id = node.spec.id;
        let task = Task::Node { id, boot: schedule.get_boot(id, start_s), start_s };
        node.process = Some(self.spawn_process(task, input)?);
        (node.start_s, node.is_paused) = (start_s, false);
        Ok(())
    }

    fn spawn_process(&self, task: Task, input: Stdio) -> anyhow::Result<Process> {
        let run_directory = self.plan.run_directory.clone();
        let spec = ChildSpec { task, run_directory, launcher_pid: std::process::id() };
        // This path still names the same program after a rebuild has replaced the file.
        Command::new(self.program.as_deref().unwrap_or("/proc/self/exe".as_ref()))
            .arg0("trackmesh")
            .args([CHILD_SUBCOMMAND, &serde_json::to_string(&spec)?])
            .args(&self.plan.log_arguments)
            .stdin(input)
            .stdout(self.message_pipe.try_clone()?)
            .stderr(self.log_file.try_clone()?)
            // Ctrl-C must reach only the launcher, which still needs the nodes for the read-back.
            .process_group(0)
            .spawn()
            .map(Process)
            .with_context(|| format!("cannot start the process for {task:?}"))
    }
}
