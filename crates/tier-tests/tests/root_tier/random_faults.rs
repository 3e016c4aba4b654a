//! Seeded sequences of overlapping faults within the fault budget, then a demand to converge.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_pcg::Pcg64Mcg;
use trackmesh_archive::MemoryFileSystem;

use crate::{
    cluster::{BACKBONE, Cluster, Network, RADIO, millis, seconds},
    replacement::{request_replacement, restart_new_station, run_replacement, start_new_station},
};

const FAULT_COUNT: usize = 120;
/// Each left enough voters for a majority, but not for both halves of a joint membership.
const REGRESSION_SEEDS: [u64; 3] = [2992, 3708, 5739];

struct FaultInjector {
    cluster: Cluster,
    rng: Pcg64Mcg,
    old_disks: Vec<Vec<MemoryFileSystem>>,
    /// The stations that have lost data and not refilled it. Always a minority.
    damaged: BTreeSet<usize>,
    has_sync_faults: bool,
    /// After some faults, the tier runs until it has excluded its absent members.
    has_exclusions: bool,
    /// The old and the new station of a `root replace` that is repeated during the faults.
    replacement: Option<(usize, usize)>,
}

impl FaultInjector {
    fn new(seed: u64, mutation_share: f64) -> Self {
        let mut rng = Pcg64Mcg::seed_from_u64(seed);
        let station_count = *[1, 3, 3, 3, 5, 5, 5].choose(&mut rng).unwrap();
        let network = Network {
            loss: *[0.0, 0.05, 0.2].choose(&mut rng).unwrap(),
            duplication: 0.02,
            straggler_share: *[0.0, 0.02].choose(&mut rng).unwrap(),
            mutation_share,
            ..*[BACKBONE, BACKBONE, RADIO].choose(&mut rng).unwrap()
        };
        let mut cluster = Cluster::new_stopped(station_count, network, seed);
        cluster.cycle_length = millis(*[20, 100, 1000].choose(&mut rng).unwrap());
        cluster.checks_promises = mutation_share == 0.0;
        // With 500 tracks, entries on the radio are long enough to be relayed.
        cluster.track_count = if cluster.cycle_length == seconds(1) { 500 } else { 3 };
        cluster.codec_duration = millis(*[0, 2, 15].choose(&mut rng).unwrap());
        (0..station_count).for_each(|index| cluster.create_station(index));
        let old_disks = vec![Vec::new(); station_count];
        Self {
            cluster,
            rng,
            old_disks,
            damaged: BTreeSet::new(),
            has_sync_faults: false,
            has_exclusions: false,
            replacement: None,
        }
    }

    fn start_replacement(&mut self) {
        let old = self.rng.random_range(0..self.cluster.stations.len());
        self.old_disks.push(Vec::new());
        self.replacement = Some((old, start_new_station(&mut self.cluster, old)));
    }

    fn inject_faults(&mut self) {
        for _ in 0..FAULT_COUNT {
            self.inject_fault();
            if self.has_exclusions && self.rng.random_bool(0.3) {
                self.exclude_station();
            }
            self.update_sync_faults();
            if let Some((old, new)) = self.replacement
                && let Some(&index) = self.cluster.list_running().choose(&mut self.rng)
                && self.rng.random_bool(0.2)
            {
                request_replacement(&mut self.cluster, index, old, new);
            }
            let limit_ms = *[3, 30, 300, 2000].choose(&mut self.rng).unwrap();
            self.cluster.run_for(millis(self.rng.random_range(0..limit_ms)));
            for index in self.cluster.list_running() {
                if self.cluster.get_status(index).history_complete {
                    self.damaged.remove(&index);
                }
                if self.rng.random_bool(0.3) {
                    self.cluster.request_read(index);
                }
            }
        }
    }

    /// Cuts a station off, and reports its port as closed. That is untrue, and must still be safe.
    fn exclude_station(&mut self) {
        if self.rng.random_bool(0.5) {
            self.heal_faults();
            self.cluster.run_for(millis(self.rng.random_range(0..1500)));
        }
        let index = self.rng.random_range(0..self.cluster.stations.len());
        self.cluster.isolate_station(index);
        self.cluster.run_for(millis(1500));
        for replica in self.cluster.stations.iter_mut().filter_map(|it| it.replica.as_mut()) {
            replica.list_absent_members().into_iter().for_each(|it| replica.record_closed_port(it));
        }
    }

    /// A failed sync loses no synced byte, so it does not count against the fault budget.
    fn update_sync_faults(&mut self) {
        let is_failing = self.has_sync_faults && self.rng.random_bool(0.3);
        for station in &self.cluster.stations {
            station.drive.file_system.set_sync_faults(is_failing.then(|| self.rng.random()));
        }
    }

    fn expect_recovery_from_faults(mut self) {
        self.inject_faults();
        self.has_sync_faults = false;
        self.update_sync_faults();
        self.heal_faults();
        let cluster = &mut self.cluster;
        cluster.network.loss = 0.0;
        cluster.expect_progress(seconds(10));
        let mut indexes = cluster.list_running();
        if let Some((old, new)) = self.replacement {
            // A new member may lag by one entry, which a round trip of several cycles exceeds.
            cluster.is_proposing = false;
            assert!(run_replacement(cluster, 0, old, new), "{}", cluster.describe_stations());
            cluster.is_proposing = true;
            indexes.remove(old);
            // It needs the whole history, and on the radio a lost request for it takes 102 s.
            cluster.run_until(seconds(102), |cluster| cluster.get_status(new).history_complete);
        }
        cluster.expect_convergence(&indexes, seconds(120));
    }

    fn restart_station(&mut self, index: usize) {
        match self.replacement {
            Some((old, new)) if index == new => restart_new_station(&mut self.cluster, old, new),
            _ => self.cluster.restart_station(index),
        }
    }

    fn inject_fault(&mut self) {
        let (cluster, rng) = (&mut self.cluster, &mut self.rng);
        let station_count = cluster.stations.len();
        let leader = cluster.find_leader().filter(|_| rng.random_bool(0.4));
        let index = leader.unwrap_or_else(|| rng.random_range(0..station_count));
        match rng.random_range(0..20) {
            0 => cluster.kill_station(index),
            1..=3 => {
                cluster.kill_station(index);
                self.damage_disk(index);
                self.restart_station(index);
            }
            4 => {
                (0..station_count).for_each(|index| cluster.kill_station(index));
                self.damage_disk(index);
                (0..station_count).for_each(|index| self.restart_station(index));
            }
            5 => cluster.stations[index].is_paused = true,
            6 => cluster.stations[index].drive.file_system.set_full(true),
            7 => cluster.isolate_station(index),
            8 => cluster.cuts.extend((0..station_count).map(|other| (index, other))),
            9 => drop(cluster.cuts.insert((rng.random_range(0..station_count), index))),
            10 | 11 => {
                self.old_disks[index].push(cluster.stations[index].drive.file_system.copy_disk())
            }
            12..=14 => {
                let sync_delay = millis(*[2, 40, 400, 3000].choose(rng).unwrap());
                cluster.stations[index].drive.set_sync_delay(cluster.now, sync_delay);
            }
            _ => self.heal_faults(),
        }
    }

    fn damage_disk(&mut self, index: usize) {
        let other_count = self.damaged.iter().filter(|&&other| other != index).count();
        if other_count >= self.cluster.members.len() / 2 {
            return;
        }
        let disk = &mut self.cluster.stations[index].drive.file_system;
        match (self.rng.random_range(0..4), self.old_disks[index].choose(&mut self.rng)) {
            (0, _) => *disk = MemoryFileSystem::new(),
            (1, Some(old_disk)) => *disk = old_disk.copy_disk(),
            (2, _) => disk.corrupt_byte(self.rng.random()),
            _ => return,
        }
        self.damaged.insert(index);
    }

    fn heal_faults(&mut self) {
        self.cluster.cuts.clear();
        for index in 0..self.cluster.stations.len() {
            self.cluster.stations[index].is_paused = false;
            self.cluster.stations[index].drive.file_system.set_full(false);
            self.cluster.stations[index]
                .drive
                .set_sync_delay(self.cluster.now, millis(self.rng.random_range(0..3)));
            if self.cluster.stations[index].replica.is_none() {
                self.restart_station(index);
            }
        }
    }
}

/// `TRACKMESH_SEEDS=A..B` runs other seeds than `default`.
pub fn run_seeds(
    default: impl Iterator<Item = u64>,
    run_seed: impl Fn(u64) + std::panic::RefUnwindSafe,
) {
    let parse_range = |text: String| {
        let (start, end) = text.split_once("..")?;
        Some(start.parse().ok()?..end.parse().ok()?)
    };
    let range = std::env::var("TRACKMESH_SEEDS").ok().and_then(parse_range);
    let seeds: Vec<u64> = range.map_or_else(|| default.collect(), Iterator::collect);
    let fails = |&seed: &u64| std::panic::catch_unwind(|| run_seed(seed)).is_err();
    assert_eq!(seeds.into_iter().filter(fails).collect::<Vec<u64>>(), [0u64; 0], "failing seeds");
}

#[test]
fn no_saved_cycle_is_lost_under_random_faults() {
    run_seeds((0..150).chain(REGRESSION_SEEDS), |seed| {
        FaultInjector::new(seed, 0.0).expect_recovery_from_faults();
    });
}

#[test]
fn no_saved_cycle_is_lost_under_failed_syncs() {
    run_seeds(0..40, |seed| {
        let injector = FaultInjector { has_sync_faults: true, ..FaultInjector::new(seed, 0.0) };
        injector.expect_recovery_from_faults();
    });
}

#[test]
fn no_saved_cycle_is_lost_under_repeated_exclusions() {
    run_seeds(0..30, |seed| {
        let mut injector = FaultInjector { has_exclusions: true, ..FaultInjector::new(seed, 0.0) };
        if seed % 4 == 0 {
            injector.start_replacement();
        }
        injector.expect_recovery_from_faults();
    });
}

#[test]
fn no_saved_cycle_is_lost_while_a_station_is_replaced_under_random_faults() {
    run_seeds(0..60, |seed| {
        let mut injector = FaultInjector::new(seed, 0.0);
        injector.start_replacement();
        injector.expect_recovery_from_faults();
    });
}

/// Sealing keeps changed messages from a real replica. Here they may stall it, but not crash it.
#[test]
fn mutated_messages_never_panic() {
    run_seeds(0..60, |seed| {
        let mut injector = FaultInjector::new(seed, 0.05);
        injector.inject_faults();
        assert!(injector.cluster.now.0 > 0);
    });
}
