//! A station on which `root recover` has run starts beside the replicas that it left out.

use trackmesh_archive::{FileSystem, MemoryFileSystem};

use crate::{
    cluster::{BACKBONE, Cluster, millis, seconds},
    operator::list_node_ids,
    stale_archives::{create_recovered_tier, recover_tier},
};

const ALL: [usize; 3] = [0, 1, 2];

/// Stops station 0, and lets stations 1 and 2 save for `duration_s`.
fn resume_omitted_replicas(cluster: &mut Cluster, duration_s: u64) {
    cluster.kill_station(0);
    cluster.checks_promises = false;
    cluster.cuts.clear();
    (1..3).for_each(|index| cluster.stations[index].is_paused = false);
    cluster.run_for(seconds(duration_s));
}

/// Gives station 0 the contents of `backup`, by `root restore` or as a disk image.
fn roll_back_disk(cluster: &mut Cluster, backup: &MemoryFileSystem, is_restored: bool) {
    cluster.restore_backup(0, backup);
    let disk = &cluster.stations[0].drive.file_system;
    for entry in disk.list_directory("").unwrap() {
        if !is_restored && entry.name.starts_with("restored-") {
            disk.remove_file(&entry.name).unwrap();
        }
    }
}

fn reset_expected_history(cluster: &mut Cluster, index: usize) {
    cluster.reset_saved(&cluster.stations[index].reader.clone().unwrap());
}

#[test]
fn a_recovery_is_discarded_once_its_station_has_rejoined_the_others() {
    for is_restored in [true, false] {
        for (configured, restarted) in
            [(&ALL[..], &[][..]), (&[0], &[]), (&ALL, &[1]), (&[0], &[2])]
        {
            let mut cluster = create_recovered_tier(&[]);
            let backup = cluster.create_backup(0);
            cluster.members = list_node_ids(&ALL);
            resume_omitted_replicas(&mut cluster, 1);
            cluster.erase_disk(0);
            cluster.restart_station(0);
            cluster.run_for(millis(3500));
            roll_back_disk(&mut cluster, &backup, is_restored);
            cluster.power_cycle(restarted);
            cluster.start_with_configuration(0, configured);
            let has_stopped = |cluster: &Cluster| cluster.get_status(1).leader.is_none();
            assert!(!restarted.is_empty() || cluster.run_until(seconds(3), has_stopped).is_none());
            // An only member by its disk and its configuration leads until it hears the others.
            cluster.run_for(millis(100));
            reset_expected_history(&mut cluster, 1);
            cluster.expect_progress(seconds(2));
            cluster.expect_one_history(&ALL);
            assert_eq!(ALL.map(|index| cluster.count_abandoned_archives(index)), [1, 0, 0]);
        }
    }
}

#[test]
fn a_restored_recovery_precedes_a_longer_history_that_its_station_has_not_rejoined() {
    let mut cluster = create_recovered_tier(&[]);
    let (backup, expected) = (cluster.create_backup(0), cluster.saved.clone());
    resume_omitted_replicas(&mut cluster, 60);
    cluster.restore_backup(0, &backup);
    cluster.restart_station(0);
    cluster.run_for(seconds(2));
    (1..3).for_each(|index| cluster.expect_wait(index, "have abandoned its history"));
    cluster.saved = expected;
    cluster.expect_one_history(&[0]);
}

#[test]
fn an_operator_decides_on_a_recovery_that_can_be_current_or_discarded() {
    for (is_restored, configured, restarted, duration_s) in
        [(false, &ALL[..], &[][..], 60), (true, &[0], &[1, 2], 60), (true, &ALL, &[1, 2], 3)]
    {
        for chosen in [0, 1] {
            let mut cluster = create_recovered_tier(&[]);
            let backup = cluster.create_backup(0);
            resume_omitted_replicas(&mut cluster, duration_s);
            roll_back_disk(&mut cluster, &backup, is_restored);
            cluster.members = list_node_ids(&ALL);
            cluster.power_cycle(restarted);
            cluster.start_with_configuration(0, configured);
            cluster.run_for(seconds(3));
            for index in ALL {
                cluster
                    .expect_wait(index, "`root recover` on a replica whose history is to continue");
                assert_eq!(cluster.count_abandoned_archives(index), 0);
            }
            reset_expected_history(&mut cluster, chosen);
            cluster.force_recovery(chosen);
            if chosen == 0 {
                cluster.members = list_node_ids(&[0]);
                (1..3).for_each(|new| cluster.replace_member(None, new));
            }
            cluster.expect_one_history(&ALL);
        }
    }
}

#[test]
fn a_recovered_tier_resumes_beside_the_abandoned_leader_after_its_old_member_lost_its_disk() {
    let members = [0, 3, 4];
    for is_restored in [None, Some(true), Some(false)] {
        let cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
        let backup = cluster.create_backup(0);
        let mut cluster = recover_tier(cluster, &[3, 4]);
        let expected = cluster.saved.clone();
        members.into_iter().for_each(|index| cluster.kill_station(index));
        resume_omitted_replicas(&mut cluster, 3);
        match is_restored {
            Some(is_restored) => roll_back_disk(&mut cluster, &backup, is_restored),
            None => cluster.erase_disk(0),
        }
        cluster.restart_station(0);
        cluster.run_for(seconds(3));
        cluster.expect_wait(0, "replicas 3, 4, which its configuration names");
        cluster.power_cycle(&[3, 4]);
        cluster.run_for(seconds(3));
        (1..3).for_each(|index| cluster.expect_wait(index, "have abandoned its history"));
        cluster.saved = expected;
        cluster.expect_one_history(&members);
    }
}

#[test]
fn a_member_whose_configuration_is_two_replacements_old_names_the_present_members() {
    let mut cluster = Cluster::initialize_tier(&ALL, BACKBONE, 1);
    for (old, new) in [(1, 3), (2, 4)] {
        cluster.replace_member(Some(old), new);
        cluster.kill_station(old);
    }
    cluster.start_with_configuration(0, &ALL);
    cluster.run_for(seconds(2));
    cluster.expect_progress(seconds(2));
    cluster.expect_wait(0, "set `replicas = [0, 3, 4]`");
    cluster.power_cycle(&[0]);
    cluster.expect_one_history(&[0, 3, 4]);
}
