//! Spools on in-memory disks, joined by a network that loses, repeats and reorders packets.

use std::{ops::Range, sync::Arc};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use trackmesh_archive::MemoryFileSystem;
use trackmesh_spool::{Spool, SpoolRole, copy_segments, list_segments, read_segment};
use trackmesh_types::{Cycle, NodeId, Picture, Scope, SpoolContact};
use trackmesh_wire::{generate_sample_picture, segment::iterate_records};

const ROOT_COUNT: usize = 3;
const RADAR: usize = ROOT_COUNT;
const RADIO_BUDGET_BYTES: usize = 4000;
const LIMIT_BYTES: u64 = 200_000;

struct Network {
    disks: Vec<Arc<MemoryFileSystem>>,
    spools: Vec<Spool>,
    cut_indexes: Vec<usize>,
    loss: f64,
    /// The most bytes that the radars have sent in one cycle.
    peak_radio_bytes: usize,
    rng: Pcg64,
}

fn open_spool(index: usize, disk: &Arc<MemoryFileSystem>) -> Spool {
    let role = if index < ROOT_COUNT {
        SpoolRole::Root
    } else {
        SpoolRole::Radar { limit_bytes: LIMIT_BYTES }
    };
    Spool::open(NodeId(index as u16), role, disk.clone()).unwrap()
}

fn read_pictures(disk: &MemoryFileSystem) -> Vec<Arc<Picture>> {
    let read =
        |id| Vec::from_iter(iterate_records(&read_segment(disk, id).unwrap()).map(|it| it.0));
    list_segments(disk, 0..=u64::MAX).unwrap().into_iter().flat_map(read).collect()
}

impl Network {
    fn new(radar_count: usize, seed: u64) -> Self {
        let disks = Vec::from_iter(
            (0..ROOT_COUNT + radar_count).map(|_| Arc::new(MemoryFileSystem::new())),
        );
        let spools =
            disks.iter().enumerate().map(|(index, disk)| open_spool(index, disk)).collect();
        let rng = Pcg64::seed_from_u64(seed);
        Self { disks, spools, cut_indexes: Vec::new(), loss: 0.0, peak_radio_bytes: 0, rng }
    }

    fn record_pictures(
        &mut self,
        index: usize,
        cycles: impl Iterator<Item = u64>,
    ) -> Vec<Arc<Picture>> {
        let scope = Scope::Partial { root: NodeId(index as u16), since: Cycle(1) };
        let mut pictures: Vec<Arc<Picture>> = Vec::new();
        for cycle in cycles.map(Cycle) {
            let sample = generate_sample_picture(pictures.last().map(|it| &**it), cycle, 20, 1);
            pictures.push(Arc::new(Picture { scope, ..sample }));
            self.spools[index].record_picture(&pictures[pictures.len() - 1]);
        }
        pictures
    }

    fn cut_power(&mut self, index: usize) {
        self.disks[index].lose_power(Some(self.rng.random()));
        self.spools[index] = open_spool(index, &self.disks[index]);
    }

    fn replace_disk(&mut self, index: usize) {
        self.disks[index] = Arc::new(MemoryFileSystem::new());
        self.spools[index] = open_spool(index, &self.disks[index]);
    }

    fn run_cycles(&mut self, cycle_count: usize) {
        for _ in 0..cycle_count {
            let (mut packets, mut radio_bytes) = (Vec::new(), 0);
            for (index, spool) in self.spools.iter_mut().enumerate() {
                let others = (0..ROOT_COUNT).filter(|&other| index < ROOT_COUNT && other != index);
                spool.begin_cycle(SpoolContact {
                    is_global: true,
                    replica_budgets: others.map(|other| (NodeId(other as u16), 1 << 20)).collect(),
                    radio_budget_bytes: RADIO_BUDGET_BYTES,
                    cycle_offset_s: 0,
                });
                packets.extend(spool.take_packets().into_iter().map(|packet| (index, packet)));
            }
            while !packets.is_empty() {
                let (origin, packet) = packets.swap_remove(self.rng.random_range(0..packets.len()));
                radio_bytes += if origin < ROOT_COUNT { 0 } else { packet.bytes.len() };
                let gateway = self.rng.random_range(0..ROOT_COUNT);
                let index = packet.destination.map_or(gateway, |node| node.0.into());
                if [origin, index].iter().any(|it| self.cut_indexes.contains(it))
                    || self.rng.random_bool(self.loss)
                {
                    continue;
                }
                for _ in 0..=usize::from(self.rng.random_bool(self.loss / 4.0)) {
                    self.spools[index].handle_message(NodeId(origin as u16), &packet.bytes);
                }
                packets.extend(self.spools[index].take_packets().into_iter().map(|it| (index, it)));
            }
            self.peak_radio_bytes = self.peak_radio_bytes.max(radio_bytes);
        }
    }

    fn expect_pictures(&self, indexes: Range<usize>, expected: &[Arc<Picture>]) {
        for index in indexes {
            assert!(read_pictures(&self.disks[index]) == expected, "node {index}");
        }
    }
}

#[test]
fn every_picture_reaches_every_root_despite_losses_power_cuts_and_one_lost_disk() {
    for seed in 0..40 {
        let mut network = Network::new(1, seed);
        network.loss = 0.3;
        let mut expected = network.record_pictures(RADAR, 1000..1090);
        network.cut_power(RADAR);
        expected.extend(network.record_pictures(RADAR, 1095..1200));
        let replacement_round = network.rng.random_range(0..30);
        for round in 0..30 {
            let index = network.rng.random_range(0..=RADAR);
            network.cut_indexes = vec![network.rng.random_range(0..=RADAR)];
            network.run_cycles(7);
            network.cut_power(index);
            if round == replacement_round {
                network.replace_disk(index % ROOT_COUNT);
            }
        }
        network.cut_indexes.clear();
        network.run_cycles(600);
        network.expect_pictures(0..ROOT_COUNT, &expected);
        assert!(network.spools[RADAR].is_idle(), "seed {seed}");
    }
}

#[test]
fn a_radar_keeps_its_copy_until_a_majority_has_synced_it() {
    let mut network = Network::new(1, 1);
    let expected = network.record_pictures(RADAR, 1000..1010);
    network.cut_indexes = vec![1];
    network.disks[2].set_full(true);
    network.run_cycles(200);
    network.expect_pictures(0..1, &expected);
    network.expect_pictures(RADAR..RADAR + 1, &expected);
    network.disks[2].set_full(false);
    network.run_cycles(200);
    network.expect_pictures(RADAR..RADAR + 1, &[]);
}

#[test]
fn many_radars_that_rejoin_at_once_upload_in_turn() {
    let mut network = Network::new(60, 1);
    (RADAR..RADAR + 60).for_each(|index| drop(network.record_pictures(index, 1000..1060)));
    network.run_cycles(300);
    assert_eq!(read_pictures(&network.disks[0]).len(), 60 * 60);
    assert!(network.peak_radio_bytes < 15 * RADIO_BUDGET_BYTES, "{}", network.peak_radio_bytes);
}

#[test]
fn the_roots_exchange_their_own_segments_and_refill_an_empty_disk() {
    let mut network = Network::new(0, 1);
    let mut expected = network.record_pictures(0, (1..700).map(|index| index * 200));
    expected.extend(network.record_pictures(1, [50_001, 90_001].into_iter()));
    expected.sort_by_key(|picture| picture.cycle);
    network.run_cycles(60);
    network.replace_disk(0);
    network.run_cycles(30);
    network.expect_pictures(0..ROOT_COUNT, &expected);
}

#[test]
fn a_full_spool_drops_its_oldest_pictures_and_counts_them() {
    let mut network = Network::new(1, 1);
    let expected = network.record_pictures(RADAR, 1000..4000);
    network.cut_indexes = vec![RADAR];
    network.run_cycles(5);
    let lost_count = network.spools[RADAR].get_status().lost_picture_count as usize;
    assert!(lost_count > 0 && network.disks[RADAR].count_bytes() < LIMIT_BYTES * 11 / 10);
    network.expect_pictures(RADAR..RADAR + 1, &expected[lost_count..]);
}

#[test]
fn an_expired_segment_is_deleted_and_not_fetched_again() {
    let mut network = Network::new(1, 1);
    let expected = network.record_pictures(0, 1000..1120);
    network.record_pictures(RADAR, 900..910);
    network.cut_indexes = vec![RADAR];
    network.run_cycles(30);
    network.spools[0].set_expiry_time(1070);
    network.cut_indexes = vec![2];
    network.run_cycles(30);
    network.expect_pictures(0..1, &expected[60..]);
}

#[test]
fn a_backup_repairs_its_damaged_segment_and_names_one_of_its_source() {
    let (mut network, backup) = (Network::new(0, 1), MemoryFileSystem::new());
    let expected = network.record_pictures(0, 1000..1100);
    network.run_cycles(5);
    assert_eq!(copy_segments(&*network.disks[0], &backup).unwrap(), (2, vec![]));
    backup.corrupt_byte(1);
    assert_eq!(copy_segments(&backup, &MemoryFileSystem::new()).unwrap().1.len(), 1);
    assert_eq!(copy_segments(&*network.disks[0], &backup).unwrap(), (1, vec![]));
    assert!(read_pictures(&backup) == expected);
}
