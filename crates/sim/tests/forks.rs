//! What the clients of root nodes get after a restore or `root recover`, on virtual time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use trackmesh_archive::{
    Archive, MemoryFileSystem, StoredEpochs, back_up_archive, restore_archive,
};
use trackmesh_node::{Input, Node, NodeConfig, Output};
use trackmesh_replication::{AdminRequest, Command, EpochBranch, EpochPin, Replica, ReplicaConfig};
use trackmesh_types::*;

const FIRST_CYCLE: Cycle = Cycle(1_800_000_000);
const LINK: LinkConfig = LinkConfig::new(1e9, 1200);
const STATION_COUNT: usize = 3;
/// The radars follow the stations. The first is on the side of an isolated station.
const NODE_COUNT: usize = STATION_COUNT + 2;
/// See "Track IDs" in `docs/root-tier.md`.
const MAX_IDS_PER_CYCLE: u64 = 100_000;

#[derive(Default)]
struct Station {
    disk: Arc<MemoryFileSystem>,
    pin: EpochPin,
    node: Option<Node>,
    /// The global ones.
    publications: Vec<Publication>,
    /// The epoch of each partial picture.
    partial_epochs: Vec<EpochId>,
    edit_results: Vec<EditResult>,
}

#[derive(Default)]
struct Tier {
    stations: [Station; NODE_COUNT],
    time: Instant,
    start_count: u8,
    isolated_index: Option<usize>,
    /// No frame passes between these two nodes.
    cut_pair: Option<[usize; 2]>,
    /// Each station is configured as the only member.
    is_alone: bool,
    /// What the clients of all stations ask for.
    area: Option<BoundingBox>,
}

fn to_node_id(index: usize) -> NodeId {
    NodeId(index as u16 + 1)
}

/// Each radar holds one target of its own, 1 km from that of the other.
fn create_list(index: usize, time: UnixTime) -> TrackList {
    let track = LocalTrack {
        number: 1,
        generation: 0,
        time,
        domain: Domain::Surface,
        position: GeoPoint { lat_deg: index as f64 * 0.009, lon_deg: 0.0 },
        velocity_mps: [0.0; 2],
        altitude_m: None,
        position_covariance: Covariance { xx: 100.0, xy: 0.0, yy: 100.0 },
        velocity_sigma_mps: 1.0,
        altitude_sigma_m: 60.0,
    };
    TrackList {
        time,
        sensor_position: GeoPoint::default(),
        sensor_range_m: 3e4,
        profile: SensorProfile::default(),
        tracks: vec![track],
        unobserved_numbers: Vec::new(),
    }
}

/// Asserts that counting from `next_id` reaches no ID of a history that has stopped at `other`.
#[track_caller]
fn assert_unused(next_id: TrackId, other: &Picture) {
    let other_id = other.next_track_id;
    // The IDs from before the fork are below this.
    let min_id = next_id.find_range_start(0).0 + TrackId::compute_time_based(other.cycle).0;
    let is_above = next_id.0 >= other_id.0 + MAX_IDS_PER_CYCLE;
    let is_in_earlier_range = (min_id..other_id.find_range_start(0).0).contains(&next_id.0);
    assert!(
        is_above || is_in_earlier_range,
        "the next ID is {next_id}, and that of the other {other_id}"
    );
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
            members: (0..STATION_COUNT)
                .filter(|&it| it == index || !self.is_alone)
                .map(to_node_id)
                .collect(),
            seed: self.start_count.into(),
            link_rate_bit_s: LINK.rate_bit_s,
            has_backbone: true,
        };
        Replica::new(config, Box::new(archive), self.time)
    }

    fn start_node(&mut self, index: usize, archive: Archive) {
        let replica = self.create_replica(index, archive);
        let config = NodeConfig { backbone: Some(LINK), ..self.create_config(index) };
        self.stations[index].node = Some(Node::new_root(config, replica, self.get_now()));
    }

    fn create_config(&self, index: usize) -> NodeConfig {
        NodeConfig {
            id: to_node_id(index),
            boot: 0,
            seed: [self.start_count + 50 * index as u8; 32],
            keys: KeyRing { primary: NetworkKey([2; 32]), secondary: None },
            radio: LinkConfig { rate_bit_s: 1e7, ..LINK },
            backbone: None,
            position: Some(GeoPoint::default()),
            clustering: ClusteringPolicy::Balanced,
            stale_limit: Duration::from_secs(600),
            declared_radars: Vec::new(),
            alignment: None,
        }
    }

    fn open_archive(&self, index: usize) -> Archive {
        let Station { disk, pin, .. } = &self.stations[index];
        Archive::open_replica(disk.clone(), pin.clone(), false).unwrap()
    }

    fn restart_station(&mut self, index: usize) {
        self.start_node(index, self.open_archive(index));
    }

    fn join_epoch(&mut self, index: usize, epoch: EpochId) {
        self.stations[index].pin.move_to(epoch);
        self.restart_station(index);
    }

    fn create_backup(&self) -> Arc<MemoryFileSystem> {
        let backup = Arc::new(MemoryFileSystem::new());
        back_up_archive(self.stations[0].disk.clone(), backup.clone()).unwrap();
        backup
    }

    /// Restores `backup`, which is of the first epoch, and recovers all stations from it.
    fn restore_all(&mut self, backup: &Arc<MemoryFileSystem>) {
        self.stations.iter_mut().for_each(|station| station.disk = Arc::default());
        restore_archive(backup.clone(), self.stations[0].disk.clone()).unwrap();
        self.stations[0].pin.move_to(EpochId::RELEASED);
        let epoch = self.begin_epoch(0, STATION_COUNT);
        (1..STATION_COUNT).for_each(|index| self.join_epoch(index, epoch));
    }

    /// `root recover` on the station at `index`, for `member_count` members from it on.
    fn begin_epoch(&mut self, index: usize, member_count: usize) -> EpochId {
        // As in `root resize`, only configured stations are omitted.
        let (members, omitted) = (0..STATION_COUNT)
            .filter(|&it| it == index || !self.is_alone)
            .map(to_node_id)
            .partition(|&id| (to_node_id(index)..to_node_id(index + member_count)).contains(&id));
        let id = EpochId(u64::from(self.start_count) << 56);
        let Station { disk, pin, .. } = &mut self.stations[index];
        let branch = EpochBranch { id, min_cycle: Cycle(0), members, omitted };
        StoredEpochs::new(disk.clone()).begin_epoch(pin.epoch, &branch, None).unwrap();
        pin.move_to(id);
        let mut archive = self.open_archive(index);
        archive.mark_as_branched();
        self.start_node(index, archive);
        id
    }

    fn run_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.time = self.time + Duration::from_millis(1);
            (0..NODE_COUNT).for_each(|index| self.step_station(index));
        }
    }

    fn step_station(&mut self, index: usize) {
        let now = self.get_now();
        let Station { node: Some(node), publications, partial_epochs, edit_results, .. } =
            &mut self.stations[index]
        else {
            return;
        };
        if self.time.0.is_multiple_of(500_000) {
            let after = publications.last().map(|last| last.picture.cycle);
            node.handle_input(now, Input::Subscribe { area: self.area, after });
        }
        if index >= STATION_COUNT && self.time.0.is_multiple_of(1_000_000) {
            node.handle_input(now, Input::TrackList(create_list(index, now.wall)));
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
                Output::Picture(it) => partial_epochs.push(it.picture.epoch),
                Output::EditFinished { result, .. } => edit_results.push(result),
                _ => {}
            }
        }
        let frames: Vec<_> =
            std::iter::from_fn(|| node.poll_transmit(now, Default::default())).collect();
        for Frame { interface, receiver, bytes, .. } in frames {
            for (other_index, station) in self.stations.iter_mut().enumerate() {
                if let Some(node) = &mut station.node
                    && other_index != index
                    && self.cut_pair.is_none_or(|pair| {
                        pair != [index, other_index] && pair != [other_index, index]
                    })
                    && receiver.is_none_or(|id| id == to_node_id(other_index))
                    && self.isolated_index.is_none_or(|isolated| {
                        [isolated, STATION_COUNT].contains(&index)
                            == [isolated, STATION_COUNT].contains(&other_index)
                    })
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
            // A picture that a node has pulled lacks the root state.
            let [first, other] = [first, picture]
                .map(|it| Picture { root_state: RootState::default(), ..(**it).clone() });
            assert!(first == other, "cycle {} has two global pictures", picture.cycle);
        }
    }

    /// Waits for the pictures of the station at `index`, whose IDs must avoid those of `lost`.
    #[track_caller]
    fn expect_ids_after(&mut self, index: usize, lost: &Picture) {
        self.run_for_ms(3000);
        let next_id = self.wait_for_publication(index).picture.next_track_id;
        assert_unused(next_id, lost);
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
    tier.begin_epoch(0, 1);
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
        let epoch = tier.stations[0].pin.epoch;
        tier.isolated_index = Some(0);
        tier.run_for_ms(6000);
        tier.begin_epoch(0, 1);
        tier.stations[1..].iter_mut().for_each(|station| station.node = None);
        tier.run_for_ms(outage_ms);
        let discarded = tier.get_last_picture(0);
        (tier.stations[0].disk, tier.isolated_index) = (Arc::default(), None);
        (0..STATION_COUNT).for_each(|index| tier.join_epoch(index, epoch));
        let next_id = tier.wait_for_publication(1).picture.next_track_id;
        assert_unused(next_id, &discarded);
    }
}

#[test]
fn two_epochs_state_their_conflict_and_the_kept_one_skips_the_ids_of_the_other() {
    for (area, retired, kept) in [(None, 0, 1), (None, 2, 0), (Some(BoundingBox::EMPTY), 0, 2)] {
        let mut tier = Tier { area, ..Tier::start_tier() };
        tier.isolated_index = Some(0);
        tier.run_for_ms(4000);
        let epoch = tier.begin_epoch(0, 1);
        tier.run_for_ms(8000);
        let list_states = |tier: &Tier| {
            [0, 1, 2]
                .map(|index| tier.get_last_picture(index))
                .map(|it| (it.epoch, it.has_epoch_conflict))
        };
        let epochs = [epoch, EpochId::RELEASED, EpochId::RELEASED];
        assert_eq!(list_states(&tier), epochs.map(|epoch| (epoch, false)));
        let other_cycle = tier.get_last_picture(retired).cycle;
        tier.isolated_index = None;
        tier.run_for_ms(3000);
        assert_eq!(list_states(&tier), epochs.map(|epoch| (epoch, true)));

        let replica = tier.stations[retired].node.as_mut().unwrap().replica_mut().unwrap();
        replica.handle_admin(tier.time, AdminRequest::Submit(Command::Retire));
        tier.run_for_ms(7000);
        let last = tier.stations[retired]
            .publications
            .iter()
            .rfind(|it| it.picture.epoch == epochs[retired]);
        let last = last.unwrap().picture.clone();
        tier.expect_ids_after(kept, &last);
        let picture = tier.get_last_picture(kept);
        assert_eq!((picture.epoch, picture.has_epoch_conflict), (epochs[kept], false));
        assert!(picture.cycle > last.cycle + 8);
        // A client of the retired epoch that resumes with `after` gets a reset.
        let change_log = &tier.stations[kept].publications.last().unwrap().change_log;
        let last_foreign = change_log.ambiguous_cycles.last_foreign;
        assert!(
            (Some(other_cycle)..Some(picture.cycle)).contains(&last_foreign),
            "{last_foreign:?}"
        );
    }
}

#[test]
fn two_epochs_that_restart_in_one_cycle_issue_different_ids() {
    let mut tier = Tier::start_tier();
    tier.isolated_index = Some(0);
    tier.run_for_ms(4000);
    tier.begin_epoch(0, 1);
    tier.run_for_ms(4000);
    tier.begin_epoch(1, 1);
    tier.run_for_ms(4000);
    (0..2).for_each(|index| tier.restart_station(index));
    tier.run_for_ms(3000);
    let [first, second] = [0, 1].map(|index| tier.get_last_picture(index).next_track_id.0);
    assert!(first.abs_diff(second) > TrackId::RANGE_LENGTH / 2, "{first} and {second}");
    assert!(
        (1000..MAX_IDS_PER_CYCLE - 1000).contains(&(first.abs_diff(second) % MAX_IDS_PER_CYCLE)),
        "{first} and {second}"
    );
}

/// Asserts that the stations 0 and 1 save in different epochs and ranges of IDs.
#[track_caller]
fn assert_different_ranges(tier: &mut Tier) {
    // The first publication after a start is the inherited picture.
    tier.run_for_ms(4000);
    let [first, second] = [0, 1].map(|index| tier.get_last_picture(index));
    assert_eq!([first.epoch, second.epoch], [0, 1].map(|index| tier.stations[index].pin.epoch));
    assert_ne!(first.epoch, second.epoch);
    let [first, second] = [first, second].map(|picture| picture.next_track_id);
    assert_ne!(first.find_range_start(0), second.find_range_start(0), "{first} and {second}");
}

#[test]
fn further_recoveries_of_two_saving_epochs_never_share_a_range_of_ids() {
    let mut tier = Tier::start_tier();
    tier.isolated_index = Some(0);
    tier.run_for_ms(4000);
    tier.begin_epoch(1, 1);
    for index in [0, 0, 1, 0, 0, 1, 1, 1] {
        tier.begin_epoch(index, 1);
        assert_different_ranges(&mut tier);
    }
}

#[test]
fn a_member_that_recovers_from_an_old_backup_shares_no_range_with_the_epoch_that_it_left() {
    let mut tier = Tier::start_tier();
    let backup = tier.create_backup();
    tier.restore_all(&backup);
    tier.run_for_ms(5000);
    tier.isolated_index = Some(0);
    tier.stations[0].disk = Arc::default();
    restore_archive(backup, tier.stations[0].disk.clone()).unwrap();
    tier.stations[0].pin.move_to(EpochId::RELEASED);
    tier.begin_epoch(0, 1);
    assert_different_ranges(&mut tier);
}

#[test]
fn a_recovered_epoch_and_its_parent_count_in_different_ranges_also_after_a_restart_of_all() {
    let mut tier = Tier::start_tier();
    tier.isolated_index = Some(0);
    tier.run_for_ms(4000);
    tier.begin_epoch(0, 1);
    tier.run_for_ms(4000);
    tier.stations.iter_mut().for_each(|station| station.node = None);
    tier.run_for_ms(5000);
    (0..STATION_COUNT).for_each(|index| tier.restart_station(index));
    let child_id = tier.wait_for_publication(0).picture.next_track_id;
    // The parent needs all its members for its restart.
    (tier.stations[0], tier.isolated_index) = Default::default();
    tier.restart_station(0);
    let parent_id = tier.wait_for_publication(1).picture.next_track_id;
    assert!(parent_id >= TrackId::MIN_TIME_BASED);
    assert!(child_id.0 - parent_id.0 > TrackId::RANGE_LENGTH / 2, "{child_id} and {parent_id}");
}

/// Two tiers have given one ID to different targets, before the first began an epoch.
#[test]
fn a_radar_takes_no_label_into_another_epoch() {
    (0..1000).step_by(50).for_each(check_labels_after_retirement);
}

/// Retires one of two epochs that use the same track ID, at `phase_ms` after the start of a cycle.
fn check_labels_after_retirement(phase_ms: u64) {
    let mut tier = Tier { is_alone: true, isolated_index: Some(0), ..Tier::default() };
    for index in 0..2 {
        tier.start_node(index, Archive::create(tier.stations[index].disk.clone()).unwrap());
        let radar = Node::new_radar(tier.create_config(STATION_COUNT + index), tier.get_now());
        tier.stations[STATION_COUNT + index].node = Some(radar);
    }
    tier.run_for_ms(6000);
    let epoch = tier.begin_epoch(0, 1);
    tier.run_for_ms(6000);
    tier.isolated_index = None;
    tier.run_for_ms(4000 + phase_ms);
    let list_radars = |picture: &Picture| -> Vec<Vec<NodeId>> {
        picture
            .tracks
            .iter()
            .map(|it| it.sources.iter().map(|source| source.radar).collect())
            .collect()
    };
    let (pictures, radars) = ([0, 1].map(|it| tier.get_last_picture(it)), [3, 4].map(to_node_id));
    assert_eq!(pictures[0].tracks[0].id, pictures[1].tracks[0].id);
    for (picture, radar) in pictures.iter().zip(radars) {
        assert_eq!((list_radars(picture), picture.has_epoch_conflict), (vec![vec![radar]], true));
    }

    let replica = tier.stations[1].node.as_mut().unwrap().replica_mut().unwrap();
    replica.handle_admin(tier.time, AdminRequest::Submit(Command::Retire));
    for _ in 0..10 {
        let picture = tier.wait_for_publication(0).picture;
        assert_eq!(list_radars(&picture)[0], [radars[0]], "phase_ms={phase_ms}");
    }
    for index in [0, 4] {
        let picture = tier.get_last_picture(index);
        assert_eq!(
            (picture.epoch, list_radars(&picture)),
            (epoch, radars.map(|it| vec![it]).to_vec())
        );
    }
}

#[test]
fn a_partial_picture_states_the_epoch_that_it_continues() {
    let mut tier = Tier { is_alone: true, ..Tier::default() };
    tier.start_node(0, Archive::create(tier.stations[0].disk.clone()).unwrap());
    tier.run_for_ms(5000);
    let epoch = tier.begin_epoch(0, 1);
    let radar = Node::new_radar(tier.create_config(STATION_COUNT), tier.get_now());
    tier.stations[STATION_COUNT].node = Some(radar);
    tier.run_for_ms(6000);
    tier.stations[0].node = None;
    tier.stations[STATION_COUNT].partial_epochs.clear();
    tier.run_for_ms(8000);
    let mut epochs = tier.stations[STATION_COUNT].partial_epochs.clone();
    epochs.dedup();
    assert_eq!(epochs, [epoch]);
}

#[test]
fn a_follower_cut_only_from_the_leader_serves_pictures_and_accepts_changes() {
    let mut tier = Tier::start_tier();
    let is_leader =
        |station: &mut Station| station.node.as_mut().unwrap().replica_mut().unwrap().is_leader();
    let leader = tier.stations.iter_mut().position(is_leader).unwrap();
    let follower = (leader + 1) % STATION_COUNT;
    tier.cut_pair = Some([leader, follower]);
    tier.run_for_ms(10_000);
    let vertices =
        [(0, 0), (0, 900), (900, 0)].map(|(lat_e5, lon_e5)| FixedPoint { lat_e5, lon_e5 }).into();
    let fields = Some(ZoneFields {
        name: "Bay".into(),
        kind: ZoneKind::Mask,
        vertices,
        filter: ZoneFilter::default(),
    });
    let edit = Edit::Annotation(AnnotationEdit::Zone { id: 1, fields, expected_revision: None });
    let now = tier.get_now();
    tier.stations[follower].node.as_mut().unwrap().handle_input(
        now,
        Input::Edit {
            request_id: 1,
            author: trackmesh_types::Author::new(trackmesh_types::AuthorKind::User, "officer"),
            authorization: None,
            edit,
        },
    );
    tier.run_for_ms(3000);
    assert!(matches!(tier.stations[follower].edit_results[..], [Ok(_)]));
    assert_eq!(tier.wait_for_publication(follower).picture.annotations.zones.len(), 1);
}

#[test]
fn radars_show_an_only_member_which_cycles_its_old_disk_lacks() {
    // The radar starts before or after the copy, and does or does not notice the outage.
    for (radar_start_s, outage_ms, is_old) in
        [(0, 0, true), (0, 9000, true), (6, 2000, true), (0, 0, false), (0, 9000, false)]
    {
        let mut tier = Tier { is_alone: true, ..Tier::default() };
        tier.start_node(0, Archive::create(tier.stations[0].disk.clone()).unwrap());
        let mut image = None;
        for second in 0..20 {
            if second == radar_start_s {
                let config = tier.create_config(STATION_COUNT);
                tier.stations[STATION_COUNT].node = Some(Node::new_radar(config, tier.get_now()));
            }
            tier.run_for_ms(1000);
            if second == 5 {
                image = Some((tier.stations[0].disk.copy_disk(), tier.get_last_picture(0).cycle));
            }
        }
        let ((disk, image_cycle), last_cycle) = (image.unwrap(), tier.get_last_picture(0).cycle);
        tier.stations[0].node = None;
        tier.run_for_ms(outage_ms);
        if is_old {
            tier.stations[0].disk = Arc::new(disk);
        }
        tier.restart_station(0);
        tier.run_for_ms(10_000);
        let status = tier.stations[0].node.as_mut().unwrap().replica_mut().unwrap().get_status();
        // The receipt that shows a list as saved arrives in the next cycle.
        let expected = format!("cycles after {image_cycle}, up to at least {},", last_cycle - 1);
        let has_alarm = status.waiting_for.as_ref().is_some_and(|text| text.contains(&expected));
        assert_eq!(
            (has_alarm, status.history_complete),
            (is_old, !is_old),
            "{expected} {status:?}"
        );
    }
}
