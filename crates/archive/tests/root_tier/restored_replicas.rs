//! Replicas that start on a restored backup, with a failing disk.

use std::sync::Arc;

use trackmesh_archive::Archive;
use trackmesh_replication::{Storage, StorageOrigin};

use crate::cluster::{BACKBONE, Cluster, seconds};

#[test]
fn an_interrupted_set_aside_keeps_the_restored_marker_with_the_log() {
    let mut cluster = Cluster::new(3, BACKBONE, 1);
    cluster.run_for(seconds(70));
    let backup = cluster.create_backup(0);
    for seed in 0..100 {
        cluster.restore_backup(0, &backup);
        let disk = Arc::new(cluster.stations[0].drive.file_system.clone());
        let mut archive = Archive::open(disk.clone()).unwrap();
        disk.set_sync_faults(Some(seed));
        let result = archive.set_aside();
        disk.set_sync_faults(None);
        disk.lose_power(None);
        let log = Archive::open(disk).unwrap().take_log();
        assert_eq!(log.origin == StorageOrigin::Restored, log.term > 0, "seed {seed}: {result:?}");
    }
}
