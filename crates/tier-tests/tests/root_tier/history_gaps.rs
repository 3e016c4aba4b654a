//! What a replica does and reports about history that it lacks.

use std::sync::Arc;

use trackmesh_archive::{Archive, FileSystem, MemoryFileSystem};
use trackmesh_replication::{Entry, LogPosition, Payload, Storage};
use trackmesh_types::PartialHistory;

use crate::cluster::{BACKBONE, Cluster, millis, seconds};

fn remove_second_segment(cluster: &mut Cluster, index: usize) {
    let disk = &cluster.stations[index].drive.file_system;
    let name = &disk.list_directory("history/00000000").unwrap()[1].name;
    disk.remove_file(&format!("history/00000000/{name}")).unwrap();
}

#[test]
fn a_gap_is_unrecoverable_only_once_every_member_lacks_it() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    cluster.run_for(seconds(200));
    cluster.isolate_station(2);
    (0..3).for_each(|index| remove_second_segment(&mut cluster, index));
    for expected in [PartialHistory::Temporary, PartialHistory::Unrecoverable] {
        cluster.run_for(seconds(15));
        assert_eq!(cluster.get_status(0).partial_history, Some(expected));
        cluster.cuts.clear();
    }
}

#[test]
fn a_full_replica_serves_its_history_only_while_the_others_save_nothing() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    // Between two proposals, so that all logs are equal.
    cluster.run_for(millis(500));
    // A station that joined with an empty disk has no such marker.
    cluster.stations[0].drive.file_system.remove_file("initialized").unwrap();
    for index in 0..3 {
        cluster.kill_station(index);
        cluster.stations[index].drive.file_system.set_full(true);
        cluster.restart_station(index);
    }
    cluster.run_for(seconds(5));
    assert_eq!(cluster.get_status(0).partial_history, Some(PartialHistory::Temporary));
    cluster.stations[1..].iter().for_each(|station| station.drive.file_system.set_full(false));
    cluster.expect_progress(seconds(10));
    cluster.run_for(seconds(1));
    assert_eq!(cluster.get_status(0).partial_history, None);
}

#[test]
fn an_archive_that_is_emptied_under_a_running_replica_is_refilled() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    cluster.run_for(seconds(200));
    for directory in ["log", "history"] {
        let disk = &cluster.stations[1].drive.file_system;
        disk.rename_file(directory, &format!("removed/{directory}")).unwrap();
    }
    cluster.run_for(seconds(3));
    cluster.expect_convergence(&[0, 1, 2], seconds(10));
}

#[test]
fn an_expiry_from_a_wrong_clock_does_not_suppress_the_refill() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    cluster.run_for(seconds(200) + millis(500));
    for index in 0..3 {
        cluster.kill_station(index);
        let disk = Arc::new(cluster.stations[index].drive.file_system.clone());
        let mut archive = Archive::open(disk).unwrap();
        let log = archive.take_log();
        let last = log.entries.last().map_or(log.checkpoint.position, |entry| entry.position);
        let position = LogPosition { index: last.index + 1, ..last };
        let payload = Payload::Expiry(cluster.first_cycle + 86_400);
        archive.append_entries(log.term, &[Entry { position, payload }]).unwrap();
    }
    cluster.stations[2].drive.file_system = MemoryFileSystem::new();
    (0..3).for_each(|index| cluster.restart_station(index));
    cluster.run_for(seconds(30));
    cluster.expect_convergence(&[0, 1, 2], seconds(3));
}
