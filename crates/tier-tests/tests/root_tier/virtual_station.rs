//! Runs the procedures of `trackmesh root` on a `Cluster`, with an operator who follows their output.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use rand::Rng;
use trackmesh_archive::{DirectoryEntry, FileSystem, MemoryFileSystem, StoredEpochs};
use trackmesh_procedures::{Directory, Station, join_epoch};
use trackmesh_replication::{AdminRequest, AdminResponse, EpochBranch, EpochPin};
use trackmesh_types::{Cycle, EpochId, Instant, NodeId, Picture, ReplicaState, UnixTime};

use crate::{
    cluster::{BACKBONE, Cluster, millis},
    operator::{STATION_COUNT, list_node_ids, share_disk},
};

/// The further polls of one wait are no steps.
const MAX_POLL_STEP_COUNT: usize = 2;

/// Short cycles seal a segment in less virtual time.
pub const CYCLE_LENGTH: Duration = Duration::from_millis(200);
/// Every replica seals a segment within this time, which ends in the middle of a cycle.
pub const SEGMENT_DURATION: Duration = Duration::from_millis(13_100);

type Action = Box<dyn FnOnce(&mut Tier)>;

pub struct Tier {
    pub cluster: Cluster,
    /// The `replicas` in the configuration files.
    pub configured: Vec<usize>,
    pub spools: Vec<MemoryFileSystem>,
    /// Every picture that a replica of any epoch has had as its newest saved one.
    pub served: BTreeMap<Cycle, Arc<Picture>>,
    /// The delay of the operator between a printed `root join` and running it.
    pub join_delay: Duration,
    pub clock_lag_s: u64,
    /// The epoch that the running process of a station has begun.
    branched_epochs: BTreeMap<usize, EpochId>,
    actions: Vec<(Instant, Action)>,
}

impl Tier {
    /// Returns a tier with a sealed segment.
    pub fn new(members: &[usize], seed: u64) -> Self {
        let mut cluster = Cluster::initialize_tier(members, BACKBONE, seed);
        (cluster.track_count, cluster.cycle_length) = (3, CYCLE_LENGTH);
        let mut tier = Self {
            served: BTreeMap::new(),
            cluster,
            configured: members.to_vec(),
            spools: (0..STATION_COUNT).map(|_| MemoryFileSystem::new()).collect(),
            join_delay: millis(500),
            clock_lag_s: 0,
            branched_epochs: BTreeMap::new(),
            actions: Vec::new(),
        };
        tier.run_for(SEGMENT_DURATION);
        tier
    }

    pub fn schedule_action(&mut self, delay: Duration, action: impl FnOnce(&mut Self) + 'static) {
        self.actions.push((self.cluster.now + delay, Box::new(action)));
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.cluster.now + duration;
        while self.cluster.now < end {
            self.cluster.run_for(millis(100).min(end - self.cluster.now));
            for index in self.cluster.list_running() {
                let replica = self.cluster.get_replica(index);
                let saved = replica
                    .get_newest_saved()
                    .filter(|it| it.epoch == replica.get_epoch() && replica.get_leader().is_some());
                self.served.extend(saved.map(|picture| (picture.cycle, picture)));
            }
            let now = self.cluster.now;
            let due: Vec<_> = self.actions.extract_if(.., |(time, _)| *time <= now).collect();
            due.into_iter().for_each(|(_, action)| action(self));
        }
    }

    pub fn is_running(&self, index: usize) -> bool {
        self.cluster.stations[index].replica.is_some()
    }

    /// Cuts the power of a station, and starts it with the configuration that it had.
    pub fn power_cycle(&mut self, index: usize) {
        self.branched_epochs.remove(&index);
        self.cluster.next_configuration = Some(self.cluster.stations[index].configured.clone());
        self.cluster.power_cycle(&[index]);
    }

    /// Sets `replicas` to `members`, and starts the stations that have never run.
    pub fn configure_members(&mut self, members: &[usize]) {
        self.configured = members.to_vec();
        for &index in members {
            if self.cluster.stations[index].configured.is_empty() {
                self.cluster.start_with_configuration(index, members);
            }
        }
        self.run_for(millis(1000));
    }

    /// Runs `procedure` on the station at `index`. Returns its result and its output.
    pub fn run_procedure<T>(
        &mut self,
        index: usize,
        procedure: impl FnOnce(&VirtualStation) -> anyhow::Result<T>,
    ) -> (anyhow::Result<T>, String) {
        let station = VirtualStation::new(self, index, usize::MAX);
        (procedure(&station), station.output.take())
    }

    /// Runs `root join` on up to `count` of `indexes`, first on those without a vote.
    pub fn join_stations(&mut self, mut indexes: Vec<usize>, count: usize, epoch: EpochId) {
        indexes.retain(|&index| self.is_running(index));
        let get_status = |index| self.cluster.get_status(index);
        indexes.sort_by_key(|&it| {
            get_status(it).state != ReplicaState::Recovering && !get_status(it).epoch.is_retired
        });
        for index in indexes.into_iter().take(count) {
            let (result, _) = self.run_procedure(index, |station| join_epoch(station, epoch));
            if result.is_err() {
                self.schedule_action(millis(5000), move |tier| {
                    tier.join_stations(vec![index], 1, epoch)
                });
            }
        }
    }

    /// Returns the cycles of `served` that the pinned epoch of a station lacks or has changed.
    pub fn list_missing_cycles(&self, index: usize) -> Vec<Cycle> {
        let reader = self.cluster.stations[index].reader.as_ref().unwrap();
        let newest_cycle = self.served.keys().next_back().copied();
        let is_missing =
            |(cycle, served): &(&Cycle, &Arc<Picture>)| match reader.read_picture(**cycle) {
                Ok(Some(picture)) => picture.tracks != served.tracks,
                // The commit of the newest can be on its way.
                Ok(None) => Some(**cycle) != newest_cycle,
                Err(_) => true,
            };
        self.served.iter().filter(is_missing).map(|(&cycle, _)| cycle).collect()
    }

    /// Asserts that `members` are in one saving epoch, and each holds every served cycle.
    #[track_caller]
    pub fn expect_members(&mut self, members: &[usize]) {
        let (running, last_cycle) = (
            Vec::from_iter(members.iter().copied().filter(|&index| self.is_running(index))),
            self.served.keys().next_back().copied(),
        );
        let is_ready = |tier: &Self, index: usize| {
            let status = tier.cluster.get_status(index);
            status.members == list_node_ids(members)
                && status.epoch.id == tier.cluster.get_status(running[0]).epoch.id
                && status.newest_saved_cycle > last_cycle
                && tier.list_missing_cycles(index).is_empty()
        };
        for _ in 0..100 {
            self.run_for(millis(1000));
            if running.iter().all(|&index| is_ready(self, index)) {
                return;
            }
        }
        let missing = Vec::from_iter(running.iter().map(|&it| self.list_missing_cycles(it)));
        panic!("missing cycles: {missing:?}{}", self.cluster.describe_stations());
    }
}

/// Fails for good after a number of steps, as a command that is killed does nothing more.
#[derive(Clone)]
struct StepLimit(Arc<AtomicUsize>);

impl StepLimit {
    fn take_step(&self) -> io::Result<()> {
        let count = self.0.load(Ordering::Relaxed).saturating_sub(1);
        self.0.store(count, Ordering::Relaxed);
        self.check_limit()
    }

    fn check_limit(&self) -> io::Result<()> {
        match self.0.load(Ordering::Relaxed) {
            0 => Err(io::Error::other("interrupted")),
            _ => Ok(()),
        }
    }
}

/// Each change is a step.
struct InterruptibleDisk(MemoryFileSystem, StepLimit);

impl FileSystem for InterruptibleDisk {
    fn lock_for_writing(&self) -> io::Result<()> {
        self.1.check_limit()
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<DirectoryEntry>> {
        self.1.check_limit().and_then(|()| self.0.list_directory(path))
    }

    fn read_file(&self, path: &str) -> io::Result<Vec<u8>> {
        self.1.check_limit().and_then(|()| self.0.read_file(path))
    }

    fn write_tail(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.check_limit().and_then(|()| self.0.write_tail(path, offset, bytes))
    }

    fn sync_file(&self, path: &str) -> io::Result<()> {
        self.1.check_limit().and_then(|()| self.0.sync_file(path))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.1.take_step().and_then(|()| self.0.rename_file(from, to))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.1.take_step().and_then(|()| self.0.remove_file(path))
    }

    fn link_files(&self, pairs: &[[String; 2]]) -> io::Result<()> {
        self.1.take_step().and_then(|()| self.0.link_files(pairs))
    }

    fn get_free_bytes(&self) -> Option<u64> {
        None
    }
}

pub struct VirtualStation<'a> {
    tier: RefCell<&'a mut Tier>,
    index: usize,
    limit: StepLimit,
    poll_count: Cell<usize>,
    pub output: RefCell<String>,
    /// Interrupts the command after the first change of the pin to another epoch.
    pub stops_after_pin: Cell<bool>,
    /// Omits `GroupStatus::newest_heard_cycle`, as a replica of c7adeaa does.
    pub omits_heard_cycle: Cell<bool>,
    /// Is added to `GroupStatus::released_replicas`.
    pub released_replica: Cell<Option<NodeId>>,
}

impl<'a> VirtualStation<'a> {
    /// The command is killed after `step_count` steps.
    pub fn new(tier: &'a mut Tier, index: usize, step_count: usize) -> Self {
        Self {
            tier: RefCell::new(tier),
            index,
            limit: StepLimit(Arc::new(step_count.saturating_add(1).into())),
            poll_count: Cell::new(0),
            output: RefCell::default(),
            stops_after_pin: Cell::new(false),
            omits_heard_cycle: Cell::new(false),
            released_replica: Cell::new(None),
        }
    }

    pub fn is_interrupted(&self) -> bool {
        self.limit.check_limit().is_err()
    }

    pub fn open_disk(&self, disk: &MemoryFileSystem) -> Directory {
        let files = Arc::new(InterruptibleDisk(disk.clone(), self.limit.clone()));
        Directory { files, name: "disk".to_owned() }
    }

    fn take_step(&self) -> io::Result<()> {
        self.poll_count.set(0);
        self.limit.take_step()
    }

    /// Returns the epochs on the disk of the running replica, and its own.
    fn open_replica_epochs(&self) -> anyhow::Result<(StoredEpochs, EpochId)> {
        self.take_step()?;
        let station = &self.tier.borrow().cluster.stations[self.index];
        let epoch = station.replica.as_ref().context("no running replica answers")?.get_epoch();
        Ok((StoredEpochs::new(share_disk(&station.drive.file_system)), epoch))
    }

    /// Has the operator run the `root join` that `text` asks for.
    fn schedule_joins(&self, text: &str) -> Option<()> {
        let (head, epoch) = text.split_once("run: trackmesh root join --epoch ")?;
        let (head, ids) = head.split_once("of the replicas ")?;
        let count = head.split_whitespace().next_back()?.parse().unwrap_or(usize::MAX);
        let indexes = ids.split(", ").filter_map(|id| id.parse().ok()).collect();
        let (tier, epoch) = (&mut **self.tier.borrow_mut(), epoch.parse().ok()?);
        tier.schedule_action(tier.join_delay, move |tier| {
            tier.join_stations(indexes, count, epoch)
        });
        Some(())
    }
}

impl Station for VirtualStation<'_> {
    fn get_id(&self) -> NodeId {
        NodeId(self.index as u16)
    }

    fn list_configured_replicas(&self) -> Vec<NodeId> {
        list_node_ids(&self.tier.borrow().configured)
    }

    fn open_archive(&self) -> Directory {
        self.open_disk(&self.tier.borrow().cluster.stations[self.index].drive.file_system)
    }

    fn open_spool(&self) -> Directory {
        self.open_disk(&self.tier.borrow().spools[self.index])
    }

    fn check_file_access(&self) -> anyhow::Result<()> {
        Ok(())
    }

    fn transfer_files(&self) -> anyhow::Result<()> {
        Ok(self.take_step()?)
    }

    /// The default pin stands for an absent file.
    fn read_pin(&self) -> anyhow::Result<Option<EpochPin>> {
        let pin = self.tier.borrow().cluster.stations[self.index].pin.clone();
        Ok(Some(pin).filter(|pin| *pin != EpochPin::default()))
    }

    fn write_pin(&self, pin: &EpochPin) -> anyhow::Result<()> {
        self.take_step()?;
        let stored = &mut self.tier.borrow_mut().cluster.stations[self.index].pin;
        if std::mem::replace(stored, pin.clone()).epoch != pin.epoch && self.stops_after_pin.get() {
            self.limit.0.store(0, Ordering::Relaxed);
        }
        Ok(())
    }

    fn check_addresses(&self, _: &[NodeId]) -> anyhow::Result<()> {
        Ok(())
    }

    fn is_stopped(&self) -> bool {
        !self.tier.borrow().is_running(self.index)
    }

    fn check_restart(&self) -> anyhow::Result<()> {
        Ok(())
    }

    fn check_links(&self) -> anyhow::Result<()> {
        Ok(())
    }

    fn send_request(&self, request: &AdminRequest) -> anyhow::Result<AdminResponse> {
        match self.poll_count.get() < MAX_POLL_STEP_COUNT {
            true => self.limit.take_step()?,
            false => self.limit.check_limit()?,
        }
        anyhow::ensure!(!self.is_stopped(), "no running replica answers");
        let mut response =
            self.tier.borrow_mut().cluster.send_admin_request(self.index, request.clone());
        if let AdminResponse::Accepted(status) = &mut response {
            status.newest_heard_cycle.take_if(|_| self.omits_heard_cycle.get());
            status.released_replicas.extend(self.released_replica.get());
        }
        Ok(response)
    }

    fn mark_resize(&self) -> anyhow::Result<()> {
        let (stored, epoch) = self.open_replica_epochs()?;
        Ok(stored.mark_resize(epoch)?)
    }

    fn begin_epoch(&self, branch: &EpochBranch, saved_cycle: Option<Cycle>) -> anyhow::Result<()> {
        let (stored, epoch) = self.open_replica_epochs()?;
        stored.begin_epoch(epoch, branch, saved_cycle)?;
        self.tier.borrow_mut().branched_epochs.insert(self.index, branch.id);
        Ok(())
    }

    fn restart_replica(&self) -> anyhow::Result<()> {
        self.take_step()?;
        let tier = &mut **self.tier.borrow_mut();
        let mut archive = tier.cluster.open_archive(self.index, false);
        if tier.branched_epochs.remove(&self.index) == Some(archive.get_epoch()) {
            archive.mark_as_branched();
        }
        tier.cluster.next_configuration = Some(list_node_ids(&tier.configured));
        tier.cluster.start_replica(self.index, archive);
        Ok(())
    }

    fn read_monotonic_clock(&self) -> Duration {
        self.tier.borrow().cluster.now - Instant(0)
    }

    fn read_wall_clock(&self) -> UnixTime {
        let tier = self.tier.borrow();
        let second = tier.cluster.first_cycle.0
            + self.read_monotonic_clock().div_duration_f64(CYCLE_LENGTH) as u64;
        UnixTime((second - tier.clock_lag_s) as i64 * 1_000_000)
    }

    fn sleep(&self, duration: Duration) {
        self.poll_count.update(|count| count + 1);
        self.tier.borrow_mut().run_for(duration);
    }

    fn generate_random_number(&self) -> anyhow::Result<u64> {
        Ok(self.tier.borrow_mut().cluster.rng.random())
    }

    fn print_line(&self, text: &str) -> anyhow::Result<()> {
        self.take_step()?;
        self.print_diagnostic(text);
        self.schedule_joins(text);
        Ok(())
    }

    fn print_diagnostic(&self, text: &str) {
        self.output.borrow_mut().extend([text, "\n"]);
    }
}
