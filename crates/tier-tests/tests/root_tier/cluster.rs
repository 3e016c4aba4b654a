//! A root tier on virtual time. It checks the promises on saved cycles at every event.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Mutex},
    time::Duration,
};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use trackmesh_archive::{Archive, ArchiveReader, VirtualDrive};
use trackmesh_replication::{
    AdminRequest, AdminResponse, EpochPin, JobKind, Replica, ReplicaConfig, ReplicaEvent,
    ReplicaJob,
};
use trackmesh_types::{Cycle, EpochId, Instant, NodeId, Picture, ReplicaState, ReplicaStatus};
use trackmesh_wire::{generate_sample_annotations, generate_sample_picture};

const FIRST_CYCLE: u64 = 1_800_000_000;
/// As in the mesh, longer messages queue behind each other at the sender, and are repaired.
const MTU_BYTES: usize = 1200;
/// As in the mesh.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[derive(Clone, Copy, Debug)]
pub struct Network {
    pub delay: Duration,
    /// A random extra delay of up to this much, which reorders messages.
    pub jitter: Duration,
    pub loss: f64,
    pub duplication: f64,
    /// The share of messages that arrive seconds late.
    pub straggler_share: f64,
    /// The share of messages with a changed byte.
    pub mutation_share: f64,
    pub rate_bit_s: f64,
    pub is_backbone: bool,
}

pub const BACKBONE: Network = Network {
    delay: Duration::from_millis(2),
    jitter: Duration::from_micros(200),
    loss: 0.0,
    duplication: 0.0,
    straggler_share: 0.0,
    mutation_share: 0.0,
    rate_bit_s: 1e9,
    is_backbone: true,
};

pub const RADIO: Network = Network {
    delay: Duration::from_millis(60),
    jitter: Duration::from_millis(120),
    loss: 0.05,
    rate_bit_s: 1e6,
    is_backbone: false,
    ..BACKBONE
};

#[derive(Default)]
pub struct Station {
    pub drive: VirtualDrive,
    pub pin: EpochPin,
    /// The `replicas` of its last start.
    pub configured: Vec<NodeId>,
    /// Each with its end.
    codec_jobs: VecDeque<(Instant, ReplicaJob)>,
    /// The cycles and terms that the running disk job syncs.
    pending_syncs: Arc<Mutex<Vec<(Cycle, u64)>>>,
    pub replica: Option<Replica>,
    pub reader: Option<ArchiveReader>,
    pub is_paused: bool,
    pub sent_bytes: usize,
    /// Overrides the rate of the network for the messages that this station sends.
    pub rate_bit_s: Option<f64>,
    /// Added to the delay of the messages that this station sends.
    pub extra_delay: Duration,
    /// Longer messages from and to this station are dropped.
    pub max_message_bytes: Option<usize>,
    busy_until: Instant,
    announced_cycle: Option<Cycle>,
    proposed_cycle: Option<Cycle>,
}

impl Station {
    fn get_next_deadline(&self) -> Instant {
        let codec_end = self.codec_jobs.front().map_or(Instant::NEVER, |(end, _)| *end);
        self.replica.as_ref().unwrap().next_deadline().min(self.drive.get_job_end()).min(codec_end)
    }
}

pub struct Cluster {
    pub now: Instant,
    pub rng: Pcg64Mcg,
    pub network: Network,
    /// The cycle at time 0.
    pub first_cycle: Cycle,
    pub cycle_length: Duration,
    pub track_count: usize,
    pub is_proposing: bool,
    /// The epoch that `members`, `saved` and `find_leader` refer to.
    pub epoch: EpochId,
    pub members: Vec<NodeId>,
    pub other_members: BTreeMap<EpochId, Vec<NodeId>>,
    /// Replaces the members of its epoch in the configuration of the next station that starts.
    pub next_configuration: Option<Vec<NodeId>>,
    /// The pictures that the replicas of other epochs have announced.
    other_saved: BTreeMap<(EpochId, Cycle), Arc<Picture>>,
    pub stations: Vec<Station>,
    /// Directed pairs of stations between which nothing passes.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Every picture that any replica announced, with the time of the first announcement.
    pub saved: BTreeMap<Cycle, (Instant, Arc<Picture>)>,
    /// The newest saved cycle at the start of each unanswered read.
    pub pending_reads: BTreeMap<u64, Option<Cycle>>,
    /// Cleared by tests that leave the fault budget.
    pub checks_promises: bool,
    /// The cycles up to this one were synced before this cluster existed.
    pub last_fixture_cycle: Option<Cycle>,
    /// The time that a codec job takes.
    pub codec_duration: Duration,
    /// The stations that have synced each entry, by its cycle and term.
    syncs: BTreeMap<(Cycle, u64), BTreeSet<usize>>,
    /// The pictures that a majority of the members had synced at an earlier announcement, by cycle
    /// and term. Each history can have its own for a cycle.
    verified_cycles: BTreeMap<Cycle, BTreeMap<u64, Arc<Picture>>>,
    in_flight: BTreeMap<(Instant, u64), (usize, usize, Vec<u8>)>,
    next_proposal_at: Instant,
    sequence: u64,
}

impl Cluster {
    /// Returns a cluster whose stations have empty disks and do not run.
    pub fn new_stopped(station_count: usize, network: Network, seed: u64) -> Self {
        Self {
            now: Instant(0),
            rng: Pcg64Mcg::seed_from_u64(seed),
            network,
            first_cycle: Cycle(FIRST_CYCLE),
            cycle_length: seconds(1),
            track_count: 10,
            is_proposing: true,
            members: (0..station_count as u16).map(NodeId).collect(),
            epoch: EpochId::RELEASED,
            other_members: BTreeMap::new(),
            next_configuration: None,
            other_saved: BTreeMap::new(),
            stations: (0..station_count).map(|_| Station::default()).collect(),
            cuts: BTreeSet::new(),
            saved: BTreeMap::new(),
            pending_reads: BTreeMap::new(),
            checks_promises: true,
            last_fixture_cycle: None,
            codec_duration: Duration::ZERO,
            syncs: BTreeMap::new(),
            verified_cycles: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            next_proposal_at: Instant(0),
            sequence: 0,
        }
    }

    /// Returns a cluster that has run for 5 s.
    pub fn new(station_count: usize, network: Network, seed: u64) -> Self {
        let mut cluster = Self::new_stopped(station_count, network, seed);
        (0..station_count).for_each(|index| cluster.create_station(index));
        cluster.run_for(seconds(5));
        cluster
    }

    pub fn create_station(&mut self, index: usize) {
        self.start_replica(
            index,
            Archive::create(Arc::new(self.stations[index].drive.file_system.clone())).unwrap(),
        );
    }

    pub fn open_archive(&self, index: usize, has_peers: bool) -> Archive {
        let Station { drive, pin, .. } = &self.stations[index];
        Archive::open_replica(Arc::new(drive.file_system.clone()), pin.clone(), has_peers).unwrap()
    }

    pub fn restart_station(&mut self, index: usize) {
        self.start_replica(index, self.open_archive(index, false));
    }

    pub fn start_replica(&mut self, index: usize, mut archive: Archive) {
        let station = &mut self.stations[index];
        // The writes of an ended process stay in the page cache.
        station.drive.take_finished_job(Instant::NEVER);
        let Station { drive, pin, .. } = std::mem::take(station);
        let members = self.other_members.get(&pin.epoch).unwrap_or(&self.members);
        let configured = self.next_configuration.take().unwrap_or_else(|| members.clone());
        *station = Station { drive, pin, configured, ..Station::default() };
        let syncs = Arc::clone(&station.pending_syncs);
        archive.set_sync_observer(Box::new(move |synced| {
            syncs.lock().unwrap().push((synced.cycle, synced.term));
        }));
        let config = ReplicaConfig {
            id: NodeId(index as u16),
            members: station.configured.clone(),
            seed: self.rng.random(),
            link_rate_bit_s: self.network.rate_bit_s,
            has_backbone: self.network.is_backbone,
        };
        station.reader = Some(archive.create_reader());
        station.replica = Some(Replica::new(config, Box::new(archive), self.now));
    }

    /// Counts a station as a holder of `cycle`, which `root restore` has synced there.
    pub fn record_restored_cycle(&mut self, index: usize, cycle: Cycle) {
        for (_, holders) in self.syncs.range_mut((cycle, 0)..=(cycle, u64::MAX)) {
            holders.insert(index);
        }
    }

    pub fn kill_station(&mut self, index: usize) {
        let station = &mut self.stations[index];
        (station.replica, station.is_paused) = (None, false);
        station.drive.lose_power(self.now, Some(self.rng.random()));
    }

    pub fn isolate_station(&mut self, index: usize) {
        self.cuts
            .extend((0..self.stations.len()).flat_map(|other| [(index, other), (other, index)]));
    }

    pub fn get_replica(&self, index: usize) -> &Replica {
        self.stations[index].replica.as_ref().expect("the station runs")
    }

    pub fn get_status(&self, index: usize) -> ReplicaStatus {
        self.get_replica(index).get_status()
    }

    pub fn list_running(&self) -> Vec<usize> {
        let is_running = |station: &Station| station.replica.is_some() && !station.is_paused;
        (0..self.stations.len()).filter(|&index| is_running(&self.stations[index])).collect()
    }

    pub fn find_leader(&self) -> Option<usize> {
        let leaders = self.list_running().into_iter().filter(|&index| {
            self.get_replica(index).is_leader() && self.stations[index].pin.epoch == self.epoch
        });
        leaders.max_by_key(|&index| self.get_replica(index).get_term())
    }

    pub fn list_followers(&self) -> Vec<usize> {
        self.list_running().into_iter().filter(|&index| Some(index) != self.find_leader()).collect()
    }

    pub fn send_admin_request(&mut self, index: usize, request: AdminRequest) -> AdminResponse {
        let response =
            self.stations[index].replica.as_mut().unwrap().handle_admin(self.now, request);
        self.drain_events(index);
        response
    }

    pub fn request_read(&mut self, index: usize) {
        self.sequence += 1;
        self.pending_reads.insert(self.sequence, self.saved.keys().next_back().copied());
        self.stations[index].replica.as_mut().unwrap().request_read(self.now, self.sequence);
        self.drain_events(index);
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Returns the time that passed until `predicate` held, or `None` after `timeout`.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        predicate: impl Fn(&Self) -> bool,
    ) -> Option<Duration> {
        let start = self.now;
        while !predicate(self) {
            if !self.run_next_event(start + timeout) {
                self.now = start + timeout;
                return None;
            }
        }
        Some(self.now - start)
    }

    /// Runs until a picture that is newer than every saved one is saved.
    #[track_caller]
    pub fn expect_progress(&mut self, timeout: Duration) {
        let count = self.saved.len();
        let elapsed = self.run_until(timeout, |cluster| cluster.saved.len() > count);
        assert!(
            elapsed.is_some(),
            "nothing was saved in {timeout:?}: {}",
            self.describe_stations()
        );
    }

    /// Runs until the stations at `indexes` vote and have all history, then reads it back.
    #[track_caller]
    pub fn expect_convergence(&mut self, indexes: &[usize], timeout: Duration) {
        let newest_cycle = self.saved.keys().next_back().copied();
        let has_converged = |status: ReplicaStatus| {
            status.state != ReplicaState::Recovering
                && status.history_complete
                && status.newest_saved_cycle > newest_cycle
        };
        let elapsed = self.run_until(timeout, |cluster| {
            indexes.iter().all(|&index| has_converged(cluster.get_status(index)))
        });
        assert!(elapsed.is_some(), "no convergence in {timeout:?}: {}", self.describe_stations());
        for &index in indexes {
            let reader = self.stations[index].reader.as_ref().unwrap();
            for (&cycle, (_, picture)) in self.saved.range(..=newest_cycle.unwrap_or_default()) {
                let stored = reader.read_picture(cycle).unwrap();
                assert!(stored.as_ref() == Some(picture), "station {index} lacks cycle {cycle}");
            }
        }
    }

    pub fn describe_stations(&self) -> String {
        let describe = |index| format!("\n{index}: {:?}", self.get_status(index));
        self.list_running().into_iter().map(describe).collect()
    }

    /// Returns false if no event is due by `limit`.
    fn run_next_event(&mut self, limit: Instant) -> bool {
        let timers =
            self.list_running().into_iter().map(|i| (self.stations[i].get_next_deadline(), i));
        let (timer_at, timer_index) = timers.min().unwrap_or((Instant::NEVER, 0));
        let arrival_at = self.in_flight.keys().next().map_or(Instant::NEVER, |&(time, _)| time);
        let time = timer_at.min(arrival_at).min(self.next_proposal_at);
        if time > limit {
            return false;
        }
        self.now = self.now.max(time);
        if time == arrival_at {
            self.deliver_next_message();
        } else if time == timer_at {
            self.stations[timer_index].replica.as_mut().unwrap().handle_timeout(self.now);
            self.drain_events(timer_index);
        } else {
            self.next_proposal_at = self.now + self.cycle_length;
            self.list_running().into_iter().for_each(|index| self.propose_picture(index));
        }
        true
    }

    fn deliver_next_message(&mut self) {
        let ((_, sequence), (from, to, bytes)) = self.in_flight.pop_first().unwrap();
        let Some(station) = self.stations.get_mut(to) else { return };
        if station.is_paused {
            // The message waits in a socket buffer, which drops most of a long pause's input.
            if self.rng.random_bool(0.7) {
                self.in_flight.insert((self.now + millis(500), sequence), (from, to, bytes));
            }
        } else if let Some(replica) = &mut station.replica {
            replica.handle_message(self.now, NodeId(from as u16), &bytes);
            self.drain_events(to);
        }
    }

    /// Every leader proposes its own picture for the present cycle, so a split brain shows.
    fn propose_picture(&mut self, index: usize) {
        let cycle = self.first_cycle + self.now.0 / self.cycle_length.as_micros() as u64;
        let station = &mut self.stations[index];
        let replica = station.replica.as_mut().unwrap();
        if !replica.is_leader() || !self.is_proposing {
            station.proposed_cycle = None;
            return;
        }
        let base = replica.get_newest_saved();
        if station.proposed_cycle > base.as_ref().map(|base| base.cycle)
            && self.rng.random_bool(0.7)
        {
            return;
        }
        // As the cycle offset would.
        let min_cycle =
            base.as_ref().map_or(Cycle(0), |base| base.cycle + 1).max(replica.get_min_cycle());
        let cycle = if cycle + 1 < min_cycle { min_cycle } else { cycle };
        let mut picture =
            generate_sample_picture(base.as_deref(), cycle, self.track_count, self.rng.random());
        let previous = base.map(|base| base.annotations.clone()).unwrap_or_default();
        picture.annotations = generate_sample_annotations(&previous, cycle);
        // The slow links of these tests are sized for entries without corrections.
        picture.annotations.corrections = Default::default();
        if replica.propose(self.now, Arc::new(picture)).is_ok() {
            station.proposed_cycle = Some(cycle);
        }
        self.drain_events(index);
    }

    fn drain_events(&mut self, index: usize) {
        loop {
            while let Some(event) = self.stations[index].replica.as_mut().unwrap().poll_event() {
                self.handle_event(index, event);
            }
            let Station { replica, drive, codec_jobs, pending_syncs, .. } =
                &mut self.stations[index];
            let replica = replica.as_mut().unwrap();
            while let Some(job) = replica.poll_job(self.now) {
                match job.get_kind() {
                    JobKind::Disk => drive.start_job(self.now, job),
                    JobKind::Codec => codec_jobs.push_back((self.now + self.codec_duration, job)),
                }
            }
            if let Some(job) = drive.take_finished_job(self.now) {
                for key in pending_syncs.lock().unwrap().drain(..) {
                    self.syncs.entry(key).or_default().insert(index);
                }
                replica.finish_job(self.now, job);
            } else if let Some((_, job)) = codec_jobs.pop_front_if(|(end, _)| *end <= self.now) {
                replica.finish_job(self.now, job.run());
            } else {
                return;
            }
        }
    }

    fn handle_event(&mut self, index: usize, event: ReplicaEvent) {
        match event {
            ReplicaEvent::Send { to, bytes, .. } => self.send_message(index, to.0.into(), bytes),
            ReplicaEvent::Saved(picture) => {
                let previous = self.stations[index].announced_cycle.replace(picture.cycle);
                assert!(previous < Some(picture.cycle));
                let cycle = picture.cycle;
                let epoch = self.stations[index].pin.epoch;
                if epoch != self.epoch {
                    let first = self.other_saved.entry((epoch, cycle)).or_insert(picture.clone());
                    let is_unique = *first == picture || !self.checks_promises;
                    return assert!(
                        is_unique,
                        "epoch {epoch} saved two pictures for cycle {cycle}"
                    );
                }
                let is_fixture = Some(cycle) <= self.last_fixture_cycle || picture.epoch != epoch;
                let is_repeated = self.saved.contains_key(&cycle);
                let (_, first) = self.saved.entry(cycle).or_insert((self.now, picture.clone()));
                if self.checks_promises {
                    assert!(*first == picture, "two pictures were saved for cycle {cycle}");
                    if !is_fixture {
                        self.verify_sync(picture, is_repeated);
                    }
                }
            }
            ReplicaEvent::ReadReady { request_id } => {
                let required_cycle = self.pending_reads.remove(&request_id).unwrap();
                let is_current = self.stations[index].announced_cycle >= required_cycle;
                assert!(
                    is_current || !self.checks_promises,
                    "station {index} served an old picture"
                );
            }
        }
    }

    /// Asserts that a majority has synced an entry for `picture` that is not another picture's.
    fn verify_sync(&mut self, picture: Arc<Picture>, is_repeated: bool) {
        let cycle = picture.cycle;
        let verified = self.verified_cycles.entry(cycle).or_default();
        // Members that were added since do not raise the majority of a saved cycle.
        if is_repeated && verified.values().any(|other| *other == picture) {
            return;
        }
        let mut entries = self.syncs.range((cycle, 0)..=(cycle, u64::MAX));
        let entry = entries.find(|((_, term), holders)| {
            holders.len() > self.members.len() / 2
                && verified.get(term).is_none_or(|other| *other == picture)
        });
        let Some((&(_, term), _)) = entry else { panic!("{cycle} is not synced") };
        verified.insert(term, picture);
    }

    fn send_message(&mut self, from: usize, to: usize, mut bytes: Vec<u8>) {
        assert!(bytes.len() <= MAX_MESSAGE_BYTES);
        self.stations[from].sent_bytes += bytes.len();
        let mut byte_limits =
            [from, to].into_iter().filter_map(|index| self.stations.get(index)?.max_message_bytes);
        if byte_limits.any(|limit| bytes.len() > limit) {
            return;
        }
        let (network, rng) = (self.network, &mut self.rng);
        let delay = network.delay + self.stations[from].extra_delay;
        let is_fragmented = bytes.len() > MTU_BYTES;
        let rate_bit_s = self.stations[from].rate_bit_s.unwrap_or(network.rate_bit_s);
        let airtime = Duration::from_secs_f64(bytes.len() as f64 * 8.0 / rate_bit_s);
        let mut sent_at = self.now + airtime;
        if is_fragmented {
            sent_at = self.stations[from].busy_until.max(self.now) + airtime;
            self.stations[from].busy_until = sent_at;
        }
        let loss = if is_fragmented { network.loss * network.loss } else { network.loss };
        if self.cuts.contains(&(from, to)) || rng.random_bool(loss) {
            return;
        }
        if rng.random_bool(network.mutation_share) {
            let index = rng.random_range(0..bytes.len());
            bytes[index] = if rng.random() { rng.random() } else { rng.random_range(0..12) };
        }
        for _ in 0..1 + usize::from(rng.random_bool(network.duplication)) {
            let is_straggler = rng.random_bool(network.straggler_share);
            let jitter =
                if is_straggler { seconds(6) } else { network.jitter }.mul_f64(rng.random());
            self.sequence += 1;
            let arrival = (sent_at + delay + jitter, self.sequence);
            self.in_flight.insert(arrival, (from, to, bytes.clone()));
        }
    }
}
