//! What the clients of root nodes get after a restore or `root recover`, on virtual time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use trackmesh_archive::{Archive, MemoryFileSystem, back_up_archive, restore_archive};
use trackmesh_node::{Input, Node, NodeConfig, Output};
use trackmesh_replication::{AdminRequest, Replica, ReplicaConfig};
use trackmesh_types::*;

const FIRST_CYCLE: Cycle = Cycle(1_800_000_000);
const LINK: LinkConfig = LinkConfig { rate_bit_s: 1e9, mtu_bytes: 1200 };
const STATION_COUNT: usize = 3;
/// See "Track IDs" in `docs/root-tier.md`.
const MAX_IDS_PER_CYCLE: u64 = 100_000;

#[derive(Default)]
struct Station {
    disk: Arc<MemoryFileSystem>,
    node: Option<Node>,
    /// The global ones.
    publications: Vec<Publication>,
}

#[derive(Default)]
struct Tier {
    stations: [Station; STATION_COUNT],
    time: Instant,
    start_count: u8,
    isolated_index: Option<usize>,
    /// What the clients of all stations ask for.
    area: Option<BoundingBox>,
}

fn to_node_id(index: usize) -> NodeId {
    NodeId(index as u16 + 1)
}

impl Tier {
    fn start_tier() -> Self {
        let mut tier = Self::default();
        for index in 0..STATION_COUNT {
            tier.start_node(index, Archive::create(tier.stations[index].disk.clone()).unwrap());
        }
        tier.run_for_ms(5000);
        tier
    }

    fn get_now(&self) -> Now {
        Now {
            monotonic: self.time,
            wall: UnixTime(FIRST_CYCLE.start_time().0 + self.time.0 as i64),
        }
    }

    fn create_replica(&mut self, index: usize, archive: Archive) -> Replica {
        self.start_count += 1;
        let config = ReplicaConfig {
            id: to_node_id(index),
            members: (0..STATION_COUNT).map(to_node_id).collect(),
            seed: self.start_count.into(),
            link_rate_bit_s: LINK.rate_bit_s,
            has_backbone: true,
        };
        Replica::new(config, Box::new(archive), self.time)
    }

    fn start_node(&mut self, index: usize, archive: Archive) {
        let replica = self.create_replica(index, archive);
        let config = NodeConfig {
            id: to_node_id(index),
            boot: 0,
            seed: [self.start_count; 32],
            keys: KeyRing { primary: NetworkKey([2; 32]), secondary: None },
            radio: LinkConfig { rate_bit_s: 1e7, ..LINK },
            backbone: Some(LINK),
            position: Some(GeoPoint::default()),
            clustering: ClusteringPolicy::Balanced,
            stale_limit: Duration::from_secs(600),
            declared_radars: Vec::new(),
        };
        self.stations[index].node = Some(Node::new_root(config, replica, self.get_now()));
    }

    fn restart_station(&mut self, index: usize) {
        self.stations[index].node = None;
        self.start_node(index, Archive::open(self.stations[index].disk.clone()).unwrap());
    }

    fn create_backup(&self) -> Arc<MemoryFileSystem> {
        let backup = Arc::new(MemoryFileSystem::new());
        back_up_archive(self.stations[0].disk.clone(), backup.clone()).unwrap();
        backup
    }

    fn restore_all(&mut self, backup: &Arc<MemoryFileSystem>) {
        for index in 0..STATION_COUNT {
            self.stations[index].disk = Arc::default();
            restore_archive(backup.clone(), self.stations[index].disk.clone()).unwrap();
            self.restart_station(index);
        }
    }

    fn get_replica(&mut self, index: usize) -> &mut Replica {
        self.stations[index].node.as_mut().unwrap().replica_mut().unwrap()
    }

    fn force_recovery(&mut self, index: usize) {
        let time = self.time;
        self.get_replica(index).handle_admin(time, AdminRequest::ForceRecovery);
    }

    fn run_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.time = self.time + Duration::from_millis(1);
            (0..STATION_COUNT).for_each(|index| self.step_station(index));
        }
    }

    fn step_station(&mut self, index: usize) {
        let now = self.get_now();
        let Station { node: Some(node), publications, .. } = &mut self.stations[index] else {
            return;
        };
        if self.time.0.is_multiple_of(500_000) {
            let after = publications.last().map(|last| last.picture.cycle);
            node.handle_input(now, Input::Subscribe { area: self.area, after });
        }
        if node.next_deadline() <= self.time {
            node.handle_input(now, Input::Timeout);
        }
        while let Some(output) = node.poll_output() {
            match output {
                Output::ReplicaJob(job) => {
                    node.handle_input(now, Input::ReplicaJobFinished(job.run()))
                }
                Output::Picture(it) if it.picture.scope == Scope::Global => publications.push(it),
                _ => {}
            }
        }
        let frames: Vec<_> =
            std::iter::from_fn(|| node.poll_transmit(now, Default::default())).collect();
        for Frame { interface, receiver, bytes, .. } in frames {
            for (other_index, station) in self.stations.iter_mut().enumerate() {
                if let Some(node) = &mut station.node
                    && other_index != index
                    && receiver.is_none_or(|id| id == to_node_id(other_index))
                    && self.isolated_index.is_none_or(|it| it != index && it != other_index)
                {
                    node.handle_input(now, Input::Frame { interface, bytes: &bytes });
                }
            }
        }
    }

    /// Returns the next global publication of the station at `index`.
    #[track_caller]
    fn wait_for_publication(&mut self, index: usize) -> Publication {
        let count = self.stations[index].publications.len();
        let publication = (0..10_000).find_map(|_| {
            self.run_for_ms(1);
            self.stations[index].publications.get(count).cloned()
        });
        publication.expect("no global picture within 10 s")
    }

    fn get_last_picture(&self, index: usize) -> Arc<Picture> {
        self.stations[index].publications.last().unwrap().picture.clone()
    }

    #[track_caller]
    fn assert_one_picture_per_cycle(&self) {
        let mut pictures = BTreeMap::new();
        for Publication { picture, .. } in self.stations.iter().flat_map(|it| &it.publications) {
            let first = *pictures.entry(picture.cycle).or_insert(picture);
            assert!(first == picture, "cycle {} has two global pictures", picture.cycle);
        }
    }

    /// Waits for the pictures of the station at `index`, whose IDs must follow those of `lost`.
    #[track_caller]
    fn expect_ids_after(&mut self, index: usize, lost: &Picture) {
        self.run_for_ms(3000);
        let next_id = self.wait_for_publication(index).picture.next_track_id;
        let min_id = lost.next_track_id.0 + MAX_IDS_PER_CYCLE;
        assert!(next_id.0 >= min_id, "the next ID is {next_id}, expected at least {min_id}");
    }
}

#[test]
fn a_total_restore_within_one_cycle_repeats_neither_a_cycle_nor_an_id() {
    for lost_count in [4, 1] {
        let mut tier = Tier::start_tier();
        tier.wait_for_publication(0);
        tier.run_for_ms(50);
        let backup = tier.create_backup();
        (0..lost_count).for_each(|_| drop(tier.wait_for_publication(0)));
        let lost = tier.get_last_picture(0);
        tier.restore_all(&backup);
        tier.expect_ids_after(0, &lost);
        tier.assert_one_picture_per_cycle();
    }
}

#[test]
fn a_recovery_does_not_repeat_the_cycle_in_which_the_majority_stopped() {
    let mut tier = Tier::start_tier();
    tier.isolated_index = Some(0);
    tier.run_for_ms(5000);
    tier.wait_for_publication(1);
    tier.stations[1..].iter_mut().for_each(|station| station.node = None);
    tier.force_recovery(0);
    tier.wait_for_publication(0);
    tier.assert_one_picture_per_cycle();
}

#[test]
fn two_restores_with_equal_gaps_issue_no_id_again() {
    let mut tier = Tier::start_tier();
    let backups = [(); 2].map(|()| {
        tier.run_for_ms(6000);
        tier.create_backup()
    });
    for backup in &backups {
        let (lost, end_time) = (tier.get_last_picture(0), tier.time + Duration::from_secs(6));
        tier.restore_all(backup);
        tier.expect_ids_after(0, &lost);
        tier.run_for_ms((end_time - tier.time).as_millis() as u64);
    }
}

#[test]
fn an_outage_as_long_as_the_gap_of_a_discarded_recovery_issues_none_of_its_ids() {
    for (was_restored, outage_ms) in
        [4000, 5000, 6000, 7000].into_iter().flat_map(|ms| [(false, ms), (true, ms)])
    {
        let mut tier = Tier::start_tier();
        if was_restored {
            tier.restore_all(&tier.create_backup());
            tier.run_for_ms(3000);
        }
        tier.isolated_index = Some(0);
        tier.run_for_ms(6000);
        tier.force_recovery(0);
        tier.stations[1..].iter_mut().for_each(|station| station.node = None);
        tier.run_for_ms(outage_ms);
        let discarded_id = tier.get_last_picture(0).next_track_id.0;
        (tier.stations[0].disk, tier.isolated_index) = (Arc::default(), None);
        (0..STATION_COUNT).for_each(|index| tier.restart_station(index));
        let next_id = tier.wait_for_publication(1).picture.next_track_id.0;
        assert!(next_id.abs_diff(discarded_id) >= MAX_IDS_PER_CYCLE, "{next_id} was issued twice");
        // Only a history with a restore or a recovery has the long time-based IDs.
        assert!(if was_restored { next_id > discarded_id } else { next_id < 2_000_000 });
    }
}

#[test]
fn a_replica_that_a_recovery_has_left_out_resets_its_streams_when_the_sides_meet() {
    for (is_fork, area) in [(false, None), (true, None), (true, Some(BoundingBox::EMPTY))] {
        let mut tier = Tier { area, ..Tier::start_tier() };
        tier.isolated_index = Some(0);
        tier.run_for_ms(4000);
        if is_fork {
            tier.force_recovery(0);
        }
        tier.run_for_ms(8000);
        let after = tier.get_last_picture(1).cycle;
        tier.isolated_index = None;
        tier.run_for_ms(4000);
        let Publication { picture, change_log, .. } = tier.wait_for_publication(1);
        assert_eq!(change_log.may_be_abandoned(Scope::Global, after), is_fork);
        assert!(!change_log.may_be_abandoned(Scope::Global, picture.cycle));
    }
}

/// A replica that sets its archive aside continues as one with an empty disk, in the same node.
#[test]
fn a_replica_that_loses_its_saved_pictures_while_it_runs_resets_its_streams() {
    let mut tier = Tier::start_tier();
    let after = tier.get_last_picture(2).cycle;
    let archive = Archive::open(Arc::new(MemoryFileSystem::new())).unwrap();
    *tier.get_replica(2) = tier.create_replica(2, archive);
    let Publication { picture, change_log, .. } = tier.wait_for_publication(2);
    assert!(change_log.may_be_abandoned(Scope::Global, after));
    assert!(!change_log.has_changes(after - 2, &picture));
}
