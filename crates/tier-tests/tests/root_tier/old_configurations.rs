//! A member starts with the `replicas` that it had before two replacements.

use crate::{
    cluster::{BACKBONE, Cluster, seconds},
    operator::list_node_ids,
    replacement::run_replacement,
};

const OLD_MEMBERS: [usize; 3] = [0, 1, 2];
const MEMBERS: [usize; 3] = [0, 3, 4];

fn create_replaced_tier() -> Cluster {
    let mut cluster = Cluster::initialize_tier(&OLD_MEMBERS, BACKBONE, 1);
    for (old, new) in [(1, 3), (2, 4)] {
        cluster.replace_member(old, new);
        cluster.kill_station(old);
    }
    cluster
}

#[test]
fn a_member_rejoins_and_saves_through_a_further_failure() {
    let mut cluster = create_replaced_tier();
    for _ in 0..2 {
        cluster.start_with_configuration(0, &OLD_MEMBERS);
        cluster.expect_convergence(&MEMBERS, seconds(3));
    }
    cluster.kill_station(3);
    (0..3).for_each(|_| cluster.expect_progress(seconds(3)));
}

#[test]
fn a_member_does_not_block_a_restart_of_all() {
    let mut cluster = create_replaced_tier();
    cluster.start_with_configuration(0, &OLD_MEMBERS);
    cluster.power_cycle(&[3, 4]);
    cluster.expect_convergence(&MEMBERS, seconds(3));
}

#[test]
fn a_member_that_was_down_during_both_replacements_rejoins() {
    let mut cluster = Cluster::initialize_tier(&OLD_MEMBERS, BACKBONE, 1);
    cluster.kill_station(0);
    for (old, new, configured) in [(1, 3, [0, 2, 3]), (2, 4, MEMBERS)] {
        cluster.start_with_configuration(new, &configured);
        assert!(run_replacement(&mut cluster, new - 1, old, new));
        cluster.kill_station(old);
    }
    cluster.run_for(seconds(3));
    assert_eq!(cluster.get_status(3).members, list_node_ids(&MEMBERS));
    cluster.restart_station(0);
    cluster.expect_convergence(&MEMBERS, seconds(3));
}

#[test]
fn a_member_with_an_empty_disk_rejoins_also_in_a_restart_of_all() {
    for restarted in [&[][..], &[3, 4]] {
        let mut cluster = create_replaced_tier();
        cluster.erase_disk(0);
        cluster.power_cycle(restarted);
        cluster.start_with_configuration(0, &OLD_MEMBERS);
        cluster.expect_convergence(&MEMBERS, seconds(3));
    }
}

#[test]
fn an_old_or_empty_disk_does_not_revive_the_replaced_members() {
    for is_empty in [false, true] {
        let mut cluster = Cluster::initialize_tier(&OLD_MEMBERS, BACKBONE, 1);
        let images = OLD_MEMBERS.map(|index| cluster.copy_disk(index));
        for (old, new) in [(1, 3), (2, 4)] {
            cluster.replace_member(old, new);
            cluster.load_image(old, &images[old]);
        }
        (3..5).for_each(|index| cluster.kill_station(index));
        cluster.load_image(0, &if is_empty { Default::default() } else { images[0].clone() });
        cluster.restart_station(0);
        (1..3).for_each(|index| cluster.start_with_configuration(index, &OLD_MEMBERS));
        assert_eq!(cluster.run_until(seconds(10), |cluster| cluster.find_leader().is_some()), None);
        cluster.power_cycle(&[3, 4]);
        cluster.expect_one_history(&MEMBERS);
    }
}

#[test]
fn an_old_copy_revives_no_tier_that_a_return_to_the_old_members_has_abandoned() {
    let mut cluster = Cluster::initialize_tier(&OLD_MEMBERS, BACKBONE, 1);
    let backup = cluster.create_backup(0);
    for (old, new) in [(1, 3), (2, 4)] {
        cluster.replace_member(old, new);
        cluster.erase_disk(old);
    }
    (3..5).for_each(|index| cluster.kill_station(index));
    cluster.run_for(seconds(4));
    cluster.recover_tier(0, &OLD_MEMBERS);
    cluster.expect_one_history(&OLD_MEMBERS);
    (1..3).for_each(|index| cluster.kill_station(index));
    cluster.restore_backup(0, &backup);
    cluster.power_cycle(&MEMBERS);
    cluster.run_for(seconds(10));
    assert!(MEMBERS.iter().all(|&index| cluster.get_status(index).leader.is_none()));
    cluster.power_cycle(&[1, 2]);
    cluster.expect_one_history(&OLD_MEMBERS);
}
