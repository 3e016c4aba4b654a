//! Spools on in-memory disks, joined by a network that loses, repeats and reorders packets.

use std::{ops::Range, sync::Arc};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use trackmesh_archive::{FileSystem, MemoryFileSystem};
use trackmesh_spool::{
    Spool, SpoolRole, copy_segments, list_segments, read_segment, update_manifest,
};
use trackmesh_types::*;
use trackmesh_wire::{generate_sample_picture, segment::iterate_records};

const ROOT_COUNT: usize = 3;
const RADAR: usize = ROOT_COUNT;
const RADIO_BUDGET_BYTES: usize = 4000;
const LIMIT_BYTES: u64 = 200_000;
const SAVED_TIME: u64 = 5000;

struct Network {
    disks: Vec<Arc<MemoryFileSystem>>,
    spools: Vec<Spool>,
    cut_indexes: Vec<usize>,
    /// This root is heard, and handles no message.
    hung_index: Option<usize>,
    /// The only root that the radars reach. Otherwise they reach each.
    gateway_index: Option<usize>,
    member_indexes: Range<usize>,
    replica_budget_bytes: usize,
    saved_time: u64,
    /// The leader saves the alarms of each segment at once.
    is_reporting: bool,
    /// Each segment whose alarms were saved, with the index of the reporting root.
    reports: Vec<(usize, SegmentId)>,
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
        Self {
            disks,
            spools,
            cut_indexes: Vec::new(),
            hung_index: None,
            gateway_index: None,
            member_indexes: 0..ROOT_COUNT,
            replica_budget_bytes: 1 << 20,
            saved_time: SAVED_TIME,
            is_reporting: true,
            reports: Vec::new(),
            loss: 0.0,
            peak_radio_bytes: 0,
            rng,
        }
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
                let list_nodes = |predicate: &dyn Fn(&usize) -> bool| {
                    Vec::from_iter(others.clone().filter(predicate).map(|it| NodeId(it as u16)))
                };
                let is_cut = |other: &usize| self.cut_indexes.contains(other);
                let is_member = self.member_indexes.contains(&index);
                if self.is_reporting && is_member {
                    for id in spool.list_unreported_ids() {
                        spool.finish_report(id);
                        self.reports.push((index, id));
                    }
                }
                spool.begin_cycle(SpoolContact {
                    is_global: is_member || index >= ROOT_COUNT,
                    is_voter: is_member,
                    other_members: list_nodes(&|other| self.member_indexes.contains(other)),
                    heard_roots: list_nodes(&|other| !is_cut(other) && !is_cut(&index)),
                    replica_budgets: (others
                        .map(|it| (NodeId(it as u16), self.replica_budget_bytes)))
                    .collect(),
                    radio_budget_bytes: RADIO_BUDGET_BYTES,
                    saved_time: Some(self.saved_time),
                    cycle_offset_s: 0,
                });
                packets.extend(spool.take_packets().into_iter().map(|packet| (index, packet)));
            }
            while !packets.is_empty() {
                let (origin, packet) = packets.swap_remove(self.rng.random_range(0..packets.len()));
                radio_bytes += if origin < ROOT_COUNT { 0 } else { packet.bytes.len() };
                let gateway = self.rng.random_range(0..ROOT_COUNT);
                let gateway = self.gateway_index.unwrap_or(gateway);
                let index = packet.destination.map_or(gateway, |node| node.0.into());
                let is_unreachable = origin.max(index) >= ROOT_COUNT
                    && self.gateway_index.is_some_and(|it| it != origin.min(index));
                if is_unreachable
                    || [origin, index].iter().any(|it| self.cut_indexes.contains(it))
                    || self.hung_index == Some(index)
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

    fn is_complete(&self, index: usize) -> bool {
        !self.spools[index].get_status().is_incomplete
    }

    fn run_until_complete(&mut self, index: usize) {
        let is_complete = (0..300).any(|_| {
            self.run_cycles(1);
            self.is_complete(index)
        });
        assert!(is_complete, "root {index} is incomplete after 300 cycles");
    }

    /// Returns the pictures of a partition, which the roots have and the radar has deleted.
    fn upload_partition(&mut self) -> Vec<Arc<Picture>> {
        let pictures = self.record_pictures(RADAR, 1000..1100);
        self.run_cycles(60);
        assert!(self.spools[RADAR].is_idle());
        pictures
    }

    fn damage_segment(&self, index: usize) {
        let id = list_segments(&*self.disks[index], 0..=u64::MAX).unwrap()[0];
        self.disks[index].write_tail(&format!("0/{id}"), 50, b"damage").unwrap();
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

#[test]
fn a_rolling_exchange_of_disks_that_waits_for_completeness_loses_nothing() {
    let mut network = Network::new(1, 1);
    let expected = network.upload_partition();
    (network.replica_budget_bytes, network.loss) = (1000, 0.2);
    for index in 0..ROOT_COUNT {
        network.replace_disk(index);
        network.run_until_complete(index);
        network.expect_pictures(index..index + 1, &expected);
    }
}

#[test]
fn the_successor_of_an_only_member_is_complete_once_it_has_the_segments_of_that() {
    let mut network = Network::new(0, 1);
    (network.member_indexes, network.cut_indexes) = (0..1, vec![1, 2]);
    let expected = network.record_pictures(0, 1000..1100);
    network.run_cycles(20);
    (network.member_indexes, network.cut_indexes) = (1..2, vec![2]);
    network.replica_budget_bytes = 1000;
    network.run_cycles(3);
    network.cut_indexes = vec![0, 2];
    network.cut_power(1);
    network.run_cycles(30);
    let status = network.spools[1].get_status();
    assert_eq!((status.is_incomplete, status.awaited_roots), (true, vec![NodeId(0)]));
    network.cut_indexes = vec![2];
    network.run_until_complete(1);
    network.expect_pictures(1..2, &expected);
}

#[test]
fn a_restarted_root_is_complete_without_a_dead_member_and_not_while_it_cannot_store_a_segment() {
    let mut network = Network::new(1, 1);
    network.cut_indexes = vec![2];
    network.cut_power(0);
    network.run_until_complete(0);
    network.cut_indexes.clear();
    network.disks[0].set_full(true);
    network.record_pictures(RADAR, 1000..1010);
    network.run_cycles(100);
    assert_eq!([0, 1].map(|index| network.is_complete(index)), [false, true]);
    network.disks[0].set_full(false);
    network.run_until_complete(0);
}

#[test]
fn a_root_that_has_missed_saved_cycles_is_complete_once_it_has_the_segments_of_that_time() {
    let mut network = Network::new(1, 1);
    network.run_until_complete(0);
    network.cut_indexes = vec![0];
    let expected = network.upload_partition();
    (network.cut_indexes, network.replica_budget_bytes) = (Vec::new(), 1000);
    network.saved_time += 60;
    network.run_until_complete(0);
    network.expect_pictures(0..1, &expected);
}

#[test]
fn a_root_that_has_missed_saved_cycles_is_complete_beside_a_hung_member() {
    let mut network = Network::new(1, 1);
    network.run_until_complete(0);
    network.hung_index = Some(2);
    network.saved_time += 60;
    network.run_until_complete(0);
}

#[test]
fn a_root_repairs_a_damaged_segment_before_it_is_complete() {
    let mut network = Network::new(1, 1);
    let expected = network.upload_partition();
    network.damage_segment(0);
    network.spools[0] = open_spool(0, &network.disks[0]);
    network.run_until_complete(0);
    network.expect_pictures(0..1, &expected);
}

#[test]
fn a_damaged_only_copy_is_kept_and_counted() {
    let mut network = Network::new(0, 1);
    (network.member_indexes, network.cut_indexes) = (0..1, vec![1, 2]);
    network.record_pictures(0, 1000..1010);
    network.run_cycles(5);
    network.damage_segment(0);
    network.spools[0] = open_spool(0, &network.disks[0]);
    network.run_until_complete(0);
    assert_eq!(network.spools[0].get_status().damaged_count, 1);
    assert_eq!(list_segments(&*network.disks[0], 0..=u64::MAX).unwrap().len(), 1);
}

#[test]
fn a_radar_with_little_free_space_exchanges_its_oldest_pictures_for_new_ones() {
    let mut network = Network::new(1, 1);
    let mut expected = network.record_pictures(RADAR, 1000..1150);
    let used_bytes = network.disks[RADAR].count_bytes();
    network.disks[RADAR].set_capacity(used_bytes + (1 << 20));
    expected.extend(network.record_pictures(RADAR, 1150..1400));
    network.cut_indexes = vec![RADAR];
    network.run_cycles(5);
    let lost_count = network.spools[RADAR].get_status().lost_picture_count as usize;
    assert!(lost_count <= 320 && network.disks[RADAR].count_bytes() <= used_bytes, "{lost_count}");
    network.expect_pictures(RADAR..RADAR + 1, &expected[lost_count..]);
}

#[test]
fn recording_continues_after_failed_syncs() {
    for seed in 0..40 {
        let mut network = Network::new(1, seed);
        network.cut_indexes = vec![RADAR];
        let mut expected = network.record_pictures(RADAR, 1000..1010);
        network.disks[RADAR].set_sync_faults(Some(seed));
        network.run_cycles(6);
        network.disks[RADAR].set_sync_faults(None);
        expected.extend(network.record_pictures(RADAR, 1020..1030));
        network.run_cycles(5);
        network.cut_power(RADAR);
        network.expect_pictures(RADAR..RADAR + 1, &expected);
    }
}

#[test]
fn a_radar_whose_id_has_changed_deletes_its_uploaded_segments() {
    let mut network = Network::new(2, 1);
    let expected = network.record_pictures(RADAR, (1..=20).map(|index| index * 100));
    network.cut_indexes = vec![RADAR];
    network.run_cycles(5);
    network.disks[RADAR + 1] = network.disks[RADAR].copy_disk().into();
    network.cut_power(RADAR + 1);
    network.run_cycles(100);
    assert!(network.spools[RADAR + 1].is_idle());
    network.expect_pictures(0..ROOT_COUNT, &expected);
}

#[test]
fn a_segment_with_an_unconfirmed_time_expires_by_its_receipt_and_is_not_fetched_again() {
    let mut network = Network::new(0, 1);
    let sample = generate_sample_picture(None, Cycle(10), 20, 1);
    network.spools[0].record_picture(&Picture { is_time_confirmed: false, ..sample });
    network.run_cycles(30);
    for (expiry_time, expected_count) in [(SAVED_TIME, 1), (SAVED_TIME + 1, 0)] {
        network.cut_power(0);
        network.spools[0].set_expiry_time(expiry_time);
        network.run_cycles(30);
        assert_eq!(read_pictures(&network.disks[0]).len(), expected_count);
    }
}

#[test]
fn a_segment_stays_unreported_and_on_its_radar_until_its_alarms_are_saved() {
    let mut network = Network::new(1, 1);
    network.is_reporting = false;
    let expected = network.record_pictures(RADAR, 1000..1010);
    network.record_pictures(1, 2000..2010);
    network.run_cycles(100);
    network.expect_pictures(RADAR..RADAR + 1, &expected);
    network.cut_power(1);
    let ids = network.spools[1].list_unreported_ids();
    assert_eq!(Vec::from_iter(ids.iter().map(|id| id.node)), [NodeId(1)]);
    network.is_reporting = true;
    network.run_cycles(30);
    assert!(network.spools[RADAR].is_idle() && network.spools[1].list_unreported_ids().is_empty());
}

#[test]
fn a_record_keeps_the_corrections_and_pictures_of_several_scopes() {
    let mut network = Network::new(0, 1);
    let mut expected = Vec::new();
    for (cycle, since) in [(1000, 1000), (1004, 1004), (1004, 1003), (1005, 1003)] {
        let scope = Scope::Partial { root: NodeId(0), since: Cycle(since) };
        let mut picture = Picture { scope, ..generate_sample_picture(None, Cycle(cycle), 3, 1) };
        picture.annotations.revision = 1;
        picture.annotations.corrections.insert_record(Arc::new(TrackCorrection {
            id: 1,
            request: CorrectionRequest::Drop { track: picture.tracks[0].id },
            state: CorrectionState::Active,
            cycle: Cycle(900),
            edit_time: 900,
            parts: vec![CorrectionPart::from_track(&picture.tracks[0])],
            distance_m: 0,
        }));
        network.spools[0].record_picture(&picture);
        expected.push(Arc::new(picture));
    }
    network.run_cycles(5);
    network.expect_pictures(0..1, &expected);
    assert_eq!(network.spools[0].get_status().segment_count, 1);
}

#[test]
fn one_member_reports_the_segments_of_a_root_that_has_left() {
    for is_recorder_running in [true, false] {
        let mut network = Network::new(0, 1);
        (network.member_indexes, network.is_reporting) = (0..2, false);
        network.record_pictures(2, 1000..1100);
        network.run_cycles(30);
        network.cut_indexes = Vec::from_iter((!is_recorder_running).then_some(2));
        (0..2).for_each(|index| network.cut_power(index));
        network.is_reporting = true;
        network.run_cycles(30);
        let ids = list_segments(&*network.disks[2], 0..=u64::MAX).unwrap();
        assert_eq!(network.reports, [(0, ids[0]), (0, ids[1])]);
        network.replace_disk(0);
        network.run_cycles(30);
        assert_eq!(network.reports.len(), 2, "a refilled disk has repeated a report");
    }
}

#[test]
fn a_member_is_complete_once_it_has_the_open_segment_of_a_root_that_has_left() {
    let mut network = Network::new(0, 1);
    network.run_until_complete(0);
    let expected = network.record_pictures(2, 1000..1020);
    network.member_indexes = 0..1;
    network.saved_time += 20;
    network.run_until_complete(0);
    network.expect_pictures(0..1, &expected);
}

#[test]
fn a_root_that_cannot_store_segments_relays_the_upload() {
    for seed in 0..12 {
        let mut network = Network::new(2, seed);
        let gateway_index = seed as usize % ROOT_COUNT;
        (network.gateway_index, network.loss) = (Some(gateway_index), 0.1);
        match seed % 2 {
            0 => network.disks[gateway_index].set_capacity(50 << 20),
            _ => network.disks[gateway_index].set_sync_faults(Some(seed)),
        }
        let mut expected = network.record_pictures(RADAR, 1000..1100);
        expected.extend(network.record_pictures(RADAR + 1, 2000..2100));
        // The first delegate answers nothing.
        network.hung_index = Some(usize::from(gateway_index == 0));
        network.run_cycles(200);
        let index = ROOT_COUNT - gateway_index - network.hung_index.take().unwrap();
        network.expect_pictures(index..index + 1, &expected);
        network.run_cycles(200);
        assert!(network.spools[RADAR..].iter().all(Spool::is_idle), "seed {seed}");
        for id in list_segments(&*network.disks[index], 0..=u64::MAX).unwrap() {
            assert!(network.reports.iter().any(|report| report.1 == id), "seed {seed}");
        }
    }
}

#[test]
fn a_root_that_hears_no_majority_states_that() {
    let mut network = Network::new(0, 1);
    network.cut_indexes = vec![0];
    network.run_cycles(1);
    assert_eq!([0, 1].map(|index| network.spools[index].get_status().is_cut_off), [true, false]);
}

#[test]
fn a_backup_and_a_restore_name_each_segment_that_the_backup_has_lost() {
    let (mut network, backup) = (Network::new(0, 1), MemoryFileSystem::new());
    network.record_pictures(0, 1000..1150);
    network.run_cycles(5);
    copy_segments(&*network.disks[0], &backup).unwrap();
    assert_eq!(update_manifest(&*network.disks[0], &backup).unwrap(), []);
    let ids = list_segments(&backup, 0..=u64::MAX).unwrap();
    backup.remove_file(&format!("0/{}", ids[0])).unwrap();
    backup.write_tail(&format!("0/{}", ids[1]), 50, b"damage").unwrap();
    network.spools[0].set_expiry_time(SAVED_TIME);
    assert_eq!(update_manifest(&*network.disks[0], &backup).unwrap(), ids[..2]);
    assert_eq!(copy_segments(&backup, &MemoryFileSystem::new()).unwrap(), (1, ids[..2].to_vec()));
}
