//! Archives that the release at commit aedcfb8 wrote, with real processes.
//!
//! Three replicas saved 70 cycles through a restart of all and a failover, and replica 3 stopped
//! first. `backup` is from before the restart, and `other-tier` is of an unrelated single replica.

use std::{path::Path, sync::Arc};

use trackmesh_archive::{ArchiveReader, DiskFileSystem, FileSystem, MemoryFileSystem};
use trackmesh_types::{Cycle, Duty, NodeId};

use crate::{
    cluster::{BACKBONE, Cluster, millis},
    conflicts::resolve_conflict,
    operator::{STATION_COUNT, list_node_ids, read_all_pictures},
};

const MEMBERS: [usize; 3] = [1, 2, 3];
const FIRST_CYCLE: u64 = 1_799_432_392;

fn load_fixture(name: &str) -> MemoryFileSystem {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../archive/tests/golden/released-tier");
    let (fixture, disk) = (DiskFileSystem::new(root.join(name)), MemoryFileSystem::new());
    let markers = fixture.list_directory("").unwrap().into_iter().map(|file| file.name);
    let mut paths = Vec::from_iter(markers.filter(|name| name.starts_with("initialized")));
    for directory in ["log", "history/00000000"] {
        let files = fixture.list_directory(directory).unwrap();
        paths.extend(files.iter().map(|file| format!("{directory}/{}", file.name)));
    }
    for path in paths {
        disk.write_file_atomically(&path, &fixture.read_file(&path).unwrap()).unwrap();
    }
    disk
}

fn open_fixture(name: &str) -> ArchiveReader {
    ArchiveReader::open(Arc::new(load_fixture(name))).unwrap()
}

fn load_stopped_tier() -> Cluster {
    let mut cluster = Cluster::new_stopped(STATION_COUNT, BACKBONE, 1);
    cluster.members = list_node_ids(&MEMBERS);
    for index in MEMBERS {
        cluster.stations[index].drive.file_system = load_fixture(&format!("replica-{index}"));
    }
    cluster.reset_saved(&open_fixture("replica-1"));
    cluster.last_fixture_cycle = cluster.saved.keys().next_back().copied();
    cluster
}

#[test]
fn each_archive_opens_with_its_cycles_marks_zones_and_roster() {
    for (name, cycle_count) in
        [("replica-1", 70), ("replica-2", 70), ("replica-3", 66), ("backup", 20)]
    {
        let pictures = read_all_pictures(&open_fixture(name));
        let expected_cycles: Vec<Cycle> = (FIRST_CYCLE..).take(cycle_count).map(Cycle).collect();
        assert_eq!(Vec::from_iter(pictures.iter().map(|p| p.cycle)), expected_cycles, "{name}");
        let last = pictures.last().unwrap();
        assert_eq!(last.tracks.len(), 2);
        assert!(last.annotations.marks.iter().map(|mark| &*mark.fields.name).eq(["Trawler"]));
        assert!(last.annotations.zones.iter().map(|zone| &*zone.fields.name).eq(["Harbour"]));
        let duties = last.radars.iter().map(|radar| (radar.id, radar.duty));
        assert!(duties.eq([(NodeId(11), Duty::OnDuty), (NodeId(12), Duty::OffDuty)]));
    }
}

#[test]
fn the_replicas_and_their_backup_are_one_history_after_the_upgrade() {
    let mut cluster = load_stopped_tier();
    cluster.power_cycle(&MEMBERS);
    assert!(cluster.run_until(millis(500), |cluster| cluster.find_leader().is_some()).is_some());
    cluster.expect_one_history(&MEMBERS);
    cluster.restore_backup(2, &load_fixture("backup"));
    cluster.restart_station(2);
    cluster.expect_one_history(&MEMBERS);
}

#[test]
fn another_tier_with_the_same_terms_does_not_join() {
    for restarted in [&MEMBERS[..], &[3]] {
        let mut cluster = load_stopped_tier();
        if restarted != MEMBERS {
            cluster.power_cycle(&MEMBERS);
            cluster.expect_one_history(&MEMBERS);
        }
        cluster.restore_backup(3, &load_fixture("other-tier"));
        cluster.power_cycle(restarted);
        resolve_conflict(&mut cluster, 3, &load_fixture("other-tier"));
    }
}

#[test]
fn an_archive_that_a_restore_of_the_backup_has_omitted_stays_readable() {
    let mut cluster = load_stopped_tier();
    cluster.restore_after_total_loss(&MEMBERS, &load_fixture("backup"));
    cluster.expect_one_history(&MEMBERS);
    cluster.restore_backup(1, &load_fixture("replica-1"));
    cluster.power_cycle(&MEMBERS);
    cluster.expect_one_history(&MEMBERS);
    cluster.expect_readable_backup(1, &load_fixture("replica-1"));
}

/// Leaves the station stopped.
fn remove_first_segment(cluster: &mut Cluster, index: usize) {
    cluster.kill_station(index);
    let disk = &cluster.stations[index].drive.file_system;
    let first = &disk.list_directory("history/00000000").unwrap()[0].name;
    disk.remove_file(&format!("history/00000000/{first}")).unwrap();
}

#[test]
fn a_leader_that_lacks_the_compared_entry_admits_only_a_prefix() {
    for name in ["other-tier", "backup"] {
        for (restored, seed) in [2, 3].into_iter().cycle().zip(0..8) {
            let mut cluster = load_stopped_tier();
            cluster.rng = rand::SeedableRng::seed_from_u64(seed);
            cluster.power_cycle(&MEMBERS);
            cluster.expect_one_history(&MEMBERS);
            cluster.run_for(millis(500));
            remove_first_segment(&mut cluster, 1);
            cluster.restore_backup(restored, &load_fixture(name));
            cluster.power_cycle(&[2, 3]);
            cluster.restart_station(1);
            match name {
                "backup" => cluster.expect_one_history(&MEMBERS),
                _ => resolve_conflict(&mut cluster, restored, &load_fixture(name)),
            }
        }
    }
}

/// No member can confirm or refute that the archive is a prefix, so it does not count as one.
#[test]
fn another_released_tier_does_not_join_although_no_member_holds_the_compared_entry() {
    for name in ["other-tier", "backup"] {
        let mut cluster = load_stopped_tier();
        cluster.power_cycle(&MEMBERS);
        cluster.expect_one_history(&MEMBERS);
        (1..3).for_each(|index| remove_first_segment(&mut cluster, index));
        cluster.restore_backup(3, &load_fixture(name));
        cluster.power_cycle(&MEMBERS);
        cluster.run_for(millis(5000));
        cluster.expect_saving(&[1, 2]);
        cluster.expect_wait(3, "its log conflicts");
        cluster.expect_readable_backup(3, &load_fixture(name));
    }
}

/// Commit c7adeaa saved entries whose root state its own decoder refused, and then stopped: one track
/// had 2,000 pairs in a `closest_approach` zone, beside 2,001 episodes of a `dwell` zone.
#[test]
fn a_tier_that_stopped_at_an_oversized_root_state_opens_whole_and_saves_again() {
    let mut cluster = Cluster::new_stopped(STATION_COUNT, BACKBONE, 1);
    cluster.members = list_node_ids(&MEMBERS);
    let get_name = |index| format!("../oversized-state/replica-{index}");
    for index in MEMBERS {
        cluster.stations[index].drive.file_system = load_fixture(&get_name(index));
    }
    cluster.reset_saved(&open_fixture(&get_name(1)));
    assert!(cluster.saved.keys().copied().eq((1_799_590_926..=1_799_590_942).map(Cycle)));
    let (_, last) = cluster.saved.values().next_back().unwrap();
    assert_eq!((last.tracks.len(), last.annotations.zones.len()), (2001, 2));
    cluster.last_fixture_cycle = Some(last.cycle);
    cluster.power_cycle(&MEMBERS);
    cluster.expect_saving(&MEMBERS);
    cluster.expect_one_history(&MEMBERS);
}
