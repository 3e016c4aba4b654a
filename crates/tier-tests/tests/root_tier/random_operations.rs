//! Seeded sequences of restores of every age, replacements, recoveries and resizes, each of which
//! restarts, pauses and cuts interrupt.

use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_pcg::Pcg64Mcg;
use trackmesh_archive::MemoryFileSystem;

use crate::{
    cluster::{BACKBONE, Cluster, Network, RADIO, millis, seconds},
    operator::STATION_COUNT,
    random_faults::run_seeds,
};

const OPERATION_COUNT: usize = 12;
/// These have failed in releases without epochs.
const REGRESSION_SEEDS: [u64; 2] = [490, 771];

struct Operator {
    cluster: Cluster,
    rng: Pcg64Mcg,
    /// Of every age and membership, and of histories that were abandoned since.
    backups: Vec<MemoryFileSystem>,
}

impl Operator {
    fn new(seed: u64) -> Self {
        let mut rng = Pcg64Mcg::seed_from_u64(seed);
        let network = Network {
            loss: 0.0,
            duplication: 0.02,
            straggler_share: *[0.0, 0.02].choose(&mut rng).unwrap(),
            ..*[BACKBONE, BACKBONE, RADIO].choose(&mut rng).unwrap()
        };
        let members = Vec::from_iter(0..*[3, 3, 5].choose(&mut rng).unwrap());
        let mut cluster = Cluster::initialize_tier(&members, network, seed);
        cluster.cycle_length = millis(*[200, 1000].choose(&mut rng).unwrap());
        cluster.codec_duration = millis(*[0, 15].choose(&mut rng).unwrap());
        cluster.track_count = 3;
        Self { cluster, rng, backups: Vec::new() }
    }

    fn list_members(&self) -> Vec<usize> {
        self.cluster.members.iter().map(|member| member.0.into()).collect()
    }

    fn choose_member(&mut self) -> usize {
        *self.list_members().choose(&mut self.rng).unwrap()
    }

    fn verify_and_back_up(&mut self) {
        self.cluster.expect_one_history(&self.list_members());
        self.cluster.expect_progress(seconds(10));
        self.cluster.run_for(millis(self.rng.random_range(0..4000)));
        let index = self.choose_member();
        self.backups.push(self.cluster.create_backup(index));
    }

    fn run_operation(&mut self) {
        let (members, index) = (self.list_members(), self.choose_member());
        match self.rng.random_range(0..8) {
            0..=3 => {
                for &index in members.choose_multiple(&mut self.rng, members.len() / 2) {
                    self.cluster.restore_backup(index, self.backups.choose(&mut self.rng).unwrap());
                    self.cluster.restart_station(index);
                }
            }
            4 | 5 => {
                let backup = self.backups.choose(&mut self.rng).unwrap();
                self.cluster.restore_after_total_loss(&members, backup);
            }
            6 => self.replace_member(index),
            _ => self.recover_alone(index),
        }
        self.inject_faults();
    }

    /// The new member keeps whatever archive it has from an earlier membership.
    fn replace_member(&mut self, old: usize) {
        let members = self.list_members();
        let spares = (0..STATION_COUNT).filter(|index| !members.contains(index));
        self.cluster.replace_member(old, spares.choose(&mut self.rng).unwrap());
        self.cluster.kill_station(old);
    }

    /// The others save further cycles before they stop, so the recovery abandons their history.
    fn recover_alone(&mut self, survivor: usize) {
        let (members, cluster) = (self.list_members(), &mut self.cluster);
        cluster.isolate_station(survivor);
        cluster.run_for(millis(self.rng.random_range(0..4000)));
        members.iter().filter(|&&i| i != survivor).for_each(|&index| cluster.kill_station(index));
        cluster.cuts.clear();
        cluster.run_for(seconds(15));
        cluster.recover_tier(survivor, &[survivor]);
        self.verify_and_back_up();
        let spares = (0..STATION_COUNT).filter(|&index| index != survivor);
        let mut new_members = spares.choose_multiple(&mut self.rng, members.len() - 1);
        new_members.push(survivor);
        new_members.sort_unstable();
        self.cluster.resize_tier(survivor, &new_members);
    }

    fn inject_faults(&mut self) {
        let members = self.list_members();
        self.cluster.network.loss = *[0.0, 0.05, 0.2].choose(&mut self.rng).unwrap();
        for _ in 0..self.rng.random_range(0..5) {
            let index = self.choose_member();
            let (cluster, rng) = (&mut self.cluster, &mut self.rng);
            match rng.random_range(0..6) {
                0 | 1 => cluster.power_cycle(&members),
                2 => cluster.power_cycle(&[index]),
                3 => cluster.stations[index].is_paused = true,
                4 => cluster.stations[index].drive.set_sync_delay(cluster.now, millis(20)),
                _ => cluster.isolate_station(index),
            }
            let limit_ms = *[30, 300, 2000].choose(rng).unwrap();
            cluster.run_for(millis(rng.random_range(0..limit_ms)));
        }
        self.cluster.cuts.clear();
        self.cluster.network.loss = 0.0;
        self.cluster.stations.iter_mut().for_each(|station| station.is_paused = false);
    }
}

#[test]
fn the_tier_keeps_one_history_under_random_operations() {
    run_seeds((0..60).chain(REGRESSION_SEEDS), |seed| {
        let mut operator = Operator::new(seed);
        operator.verify_and_back_up();
        for _ in 0..OPERATION_COUNT {
            operator.run_operation();
            operator.verify_and_back_up();
        }
    });
}
