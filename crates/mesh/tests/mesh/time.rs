//! Network time under wrong and stepping wall clocks.

use trackmesh_mesh::SinkOffer;
use trackmesh_types::{Cycle, Scope};

use crate::network::{Conditions, EPOCH, MILLISECOND, Network, SECOND};

const HOUR: i64 = 3600 * SECOND as i64;

/// Returns the errors of the Unix time and of the cycles of a station, in microseconds.
pub fn get_errors(network: &Network, index: usize) -> [i64; 2] {
    let mesh = network.get_mesh(index);
    let time = mesh.get_network_time(network.get_now(index));
    [mesh.to_unix_time(time).0, time.0].map(|time| time - EPOCH - network.time as i64)
}

/// Returns the largest error that a client can see among the stations that have a sink.
fn get_max_error(network: &Network) -> u64 {
    let has_sink = |&index: &usize| {
        network.stations[index].mesh.as_ref().is_some_and(|mesh| mesh.get_sink().is_some())
    };
    // No client sees the cycles of an unconfirmed time.
    let get_error = |index| {
        let [time_error, cycle_error] = get_errors(network, index);
        let is_confirmed = network.get_mesh(index).is_time_confirmed();
        time_error.unsigned_abs().max(if is_confirmed { cycle_error.unsigned_abs() } else { 0 })
    };
    (0..network.stations.len()).filter(has_sink).map(get_error).max().unwrap_or(0)
}

fn assert_error_below(network: &mut Network, duration: u64, limit: u64) {
    for _ in 0..duration / (20 * MILLISECOND) {
        network.run_for(20 * MILLISECOND);
        let error = get_max_error(network);
        assert!(error < limit, "an error of {error} µs at {} µs", network.time);
    }
    assert!(
        (0..network.stations.len())
            .all(|index| network.stations[index].mesh.is_none()
                || network.get_scope(index).is_some())
    );
}

#[test]
fn correct_wall_clocks_give_the_exact_time() {
    assert_error_below(&mut Network::new_grid(Conditions::default()), 10 * SECOND, 1);
}

#[test]
#[should_panic(expected = "time error after the wall clock was corrected")]
fn an_isolated_radar_follows_its_corrected_wall_clock() {
    let mut network = Network::new_chain(Conditions::default(), 1, 2);
    network.run_for(5 * SECOND);
    (network.stations[1].group, network.stations[1].wall_error) = (1, 2_500_000);
    network.start(1);
    network.run_for(1600 * MILLISECOND);
    network.stations[1].wall_error = 0;
    network.run_for(30 * SECOND);
    let [error, _] = get_errors(&network, 1);
    assert!(error.abs() < 100_000, "time error after the wall clock was corrected: {error} µs");
}

#[test]
fn stepped_wall_clocks_do_not_move_the_network_time() {
    let mut network = Network::new_grid(Conditions::default());
    network.run_for(3 * SECOND);
    for (index, wall_error) in [(1, HOUR), (14, -2_500_000), (24, 40_000), (62, -HOUR)] {
        network.stations[index].wall_error = wall_error;
    }
    assert_error_below(&mut network, 10 * SECOND, 4 * MILLISECOND);
}

#[test]
fn nodes_that_boot_an_hour_off_have_no_sink_until_they_have_the_time() {
    for (backbone_loss, wall_error) in [(Some(0.0), HOUR), (Some(0.0), -HOUR), (None, HOUR)] {
        let mut network = Network::new_grid(Conditions { backbone_loss, ..Conditions::default() });
        for index in [1, 15, 62] {
            network.stations[index].wall_error = wall_error;
            network.start(index);
        }
        assert_error_below(&mut network, 5 * SECOND, 30 * MILLISECOND);
    }
}

#[test]
fn a_partition_root_that_boots_an_hour_off_follows_its_neighbours() {
    let mut network = Network::new_grid(Conditions::default());
    (0..3).for_each(|index| network.kill(index));
    network.stations[62].wall_error = HOUR;
    network.start(62);
    assert_error_below(&mut network, 6 * SECOND, 10 * MILLISECOND);
}

#[test]
fn a_single_replica_follows_a_step_of_its_wall_clock_once_it_has_lasted() {
    let mut network =
        Network::new_chain(Conditions { outage_share: 0.0, ..Conditions::default() }, 1, 3);
    network.run_for(2 * SECOND);
    network.stations[0].wall_error = HOUR;
    assert_error_below(&mut network, 4 * SECOND, 1);
    network.run_for(2 * SECOND);
    assert!(get_max_error(&network).abs_diff(HOUR as u64) < 10 * MILLISECOND);
    network.stations[0].wall_error = 0;
    network.run_for(6 * SECOND);
    for index in 0..network.stations.len() {
        let (mesh, now) = (network.get_mesh(index), network.get_now(index));
        assert_eq!(mesh.get_clock_error_ms(now), 0.0);
        assert_eq!(mesh.get_network_time(now).seconds_since(now.wall), 3600.0);
    }
}

#[test]
fn the_stored_cycle_of_a_radar_does_not_spread() {
    let mut network = Network::new_grid(Conditions::default());
    start_radar_with_cycle_lead(&mut network, 62);
    network.run_for(3 * SECOND);
    assert_error_below(&mut network, 3 * SECOND, 1);
}

/// Returns `station_count` stopped stations that are all in reach of each other.
fn create_stopped_network(replica_count: usize, station_count: u32) -> Network {
    let positions_km: Vec<_> = (0..station_count).map(|index| [f64::from(index), 0.0]).collect();
    let conditions = Conditions { outage_share: 0.0, ..Conditions::default() };
    let mut network = Network::new(conditions, replica_count, &positions_km);
    (0..positions_km.len()).for_each(|index| network.kill(index));
    network
}

/// Starts a station that has stored its time `downtime_s` ago, if that is given.
fn start_station(network: &mut Network, index: usize, wall_error: i64, downtime_s: Option<u64>) {
    network.stations[index].wall_error = wall_error;
    network.start(index);
    let cycle = downtime_s.map(|seconds| Cycle((EPOCH as u64 + network.time) / SECOND - seconds));
    network.call(index, |mesh, _| mesh.restore_cycle(cycle.unwrap_or_default()));
}

pub fn get_errors_s(network: &Network, index: usize) -> [i64; 2] {
    get_errors(network, index).map(|error| (error as f64 / 1e6).round() as i64)
}

#[track_caller]
fn assert_one_partition(network: &Network) {
    let scope = network.get_scope(0);
    assert!((0..network.stations.len()).all(|index| network.get_scope(index) == scope));
    let cycle = network.get_mesh(0).get_network_time(network.get_now(0)).to_cycle();
    assert!(matches!(scope, Some(Scope::Partial { since, .. }) if since <= cycle), "{scope:?}");
}

#[test]
fn the_first_node_imposes_no_time_and_joins_a_majority() {
    for wall_error in [HOUR, -HOUR] {
        let mut network = create_stopped_network(0, 3);
        start_station(&mut network, 2, wall_error, None);
        network.run_for(4 * SECOND);
        start_station(&mut network, 1, 0, None);
        network.run_for(4 * SECOND);
        assert_eq!(get_errors_s(&network, 1)[0], 0);
        let scope = network.get_scope(1);
        assert!(matches!(scope, Some(Scope::Partial { root, .. }) if root.0 == 2), "{scope:?}");
        assert_eq!(network.get_scope(2), scope);
        start_station(&mut network, 0, 0, None);
        network.run_for(4 * SECOND);
        assert_error_below(&mut network, SECOND, 10 * MILLISECOND);
        assert_one_partition(&network);
    }
}

#[test]
fn a_node_with_one_neighbour_follows_a_time_that_two_clocks_show() {
    let conditions = Conditions { outage_share: 0.0, ..Conditions::default() };
    let mut network = Network::new_chain(conditions, 0, 3);
    start_station(&mut network, 2, HOUR, None);
    network.run_for(6 * SECOND);
    assert_error_below(&mut network, SECOND, 10 * MILLISECOND);
}

#[test]
fn a_scope_does_not_start_in_the_future_after_a_boot_with_a_clock_ahead() {
    let mut network = create_stopped_network(1, 2);
    start_station(&mut network, 1, HOUR, None);
    network.run_for(4 * SECOND);
    network.start(0);
    network.run_for(4 * SECOND);
    network.kill(0);
    network.run_for(4 * SECOND);
    let cycle = network.get_now(0).wall.to_cycle();
    assert!(matches!(network.get_scope(1), Some(Scope::Partial { since, .. }) if since <= cycle));
}

fn assert_stored_cycles_continue(error_s: i64, downtime_s: u64) {
    let mut network = create_stopped_network(0, 1);
    start_station(&mut network, 0, error_s * SECOND as i64, Some(downtime_s));
    network.run_for(3 * SECOND);
    assert!(get_errors_s(&network, 0)[1] <= 0, "the cycles are ahead");
    assert_eq!(get_errors_s(&network, 0), [error_s, 5 - downtime_s as i64]);
    network.stations[0].wall_error = 0;
    network.run_for(SECOND);
    assert_eq!(get_errors_s(&network, 0), [0, 0]);
}

#[test]
fn a_lone_radar_continues_its_stored_cycles_if_its_clock_is_behind_or_unset() {
    for (error_s, downtime_s) in [(-3600, 30), (-1_700_000_000, 30), (-90_000, 28_800)] {
        assert_stored_cycles_continue(error_s, downtime_s);
    }
}

/// A clock that is ahead and a longer downtime look the same to that radar.
#[test]
fn a_lone_radar_confirms_no_time_after_any_clock_error_or_downtime() {
    for (error_s, downtime_s) in [(3600, 30), (0, 3630), (300, 30), (0, 330), (0, 28_800)] {
        let mut network = create_stopped_network(1, 2);
        start_station(&mut network, 1, error_s * SECOND as i64, Some(downtime_s));
        network.run_for(3 * SECOND);
        assert_eq!(get_errors_s(&network, 1)[0], error_s);
        assert!(!network.get_mesh(1).is_time_confirmed());
        network.start(0);
        network.run_for(4 * SECOND);
        assert_eq!([0, 1].map(|index| get_errors_s(&network, index)), [[0, 0]; 2]);
    }
}

#[test]
fn radars_whose_clocks_were_corrected_join_a_radar_with_a_right_clock() {
    for (early_count, error_s) in [(1, -5), (1, 5), (1, 3600), (2, -28_790), (2, 3600)] {
        let mut network = create_stopped_network(0, early_count as u32 + 1);
        for index in 0..early_count {
            start_station(&mut network, index, error_s * SECOND as i64, Some(28_800));
        }
        network.run_for(3 * SECOND);
        network.stations.iter_mut().for_each(|station| station.wall_error = 0);
        network.run_for(7 * SECOND);
        start_station(&mut network, early_count, 0, Some(28_810));
        network.run_for(5 * SECOND);
        assert_error_below(&mut network, SECOND, 10 * MILLISECOND);
        assert_one_partition(&network);
    }
}

#[test]
fn two_nodes_whose_clocks_are_seconds_apart_form_one_partition() {
    for (replica_count, error_s) in [(0, -3), (0, 9), (1, -3), (1, 9)] {
        let mut network = create_stopped_network(replica_count, 2);
        network.stations[0].wall_error = error_s * SECOND as i64;
        network.start_with_offer(0, SinkOffer::Candidate { rank: 0 });
        network.run_for(4 * SECOND);
        network.start(1);
        network.run_for(5 * SECOND);
        assert_one_partition(&network);
        assert_eq!([0, 1].map(|index| get_errors_s(&network, index)[0]), [error_s, 0]);
    }
}

#[test]
fn starting_replicas_do_not_hold_a_confirmed_time_that_no_clock_shows() {
    assert_replicas_start_with_true_time(0);
}

/// The replicas see the same as in a restart during a brief forward error of their own clocks.
#[test]
fn starting_replicas_do_not_hold_the_time_of_a_radar_whose_clock_is_behind() {
    assert_replicas_start_with_true_time(-30 * SECOND as i64);
}

/// Starts three replicas beside a radar whose confirmed time is 30 s behind.
fn assert_replicas_start_with_true_time(radar_wall_error: i64) {
    let mut network = create_stopped_network(3, 4);
    (0..4).for_each(|index| start_station(&mut network, index, -30 * SECOND as i64, None));
    network.run_for(3 * SECOND);
    (0..3).for_each(|index| network.kill(index));
    network.stations.iter_mut().for_each(|station| station.wall_error = 0);
    network.stations[3].wall_error = radar_wall_error;
    network.run_for(5 * SECOND);
    assert_eq!(get_errors_s(&network, 3), [-30, -30]);
    (0..3).for_each(|index| network.start(index));
    for _ in 0..600 {
        network.run_for(10 * MILLISECOND);
        for index in (0..3).filter(|&index| network.get_scope(index) == Some(Scope::Global)) {
            assert_eq!(
                get_errors_s(&network, index),
                [0, 0],
                "the replica has the time of the radar"
            );
            assert!(network.get_mesh(index).get_skipped_cycles().is_empty());
        }
    }
    assert_eq!(network.get_scope(3), Some(Scope::Global));
}

#[test]
fn one_replica_and_one_radar_that_start_first_do_not_set_the_time() {
    for (error_s, gap) in [(30, 0), (-20, 0), (-20, 300 * MILLISECOND), (30, 5 * SECOND)] {
        let mut network = create_stopped_network(3, 5);
        for (index, error_s) in [(0, error_s), (3, error_s), (4, 0)] {
            start_station(&mut network, index, error_s * SECOND as i64, None);
        }
        network.run_for(2500 * MILLISECOND);
        network.start(2);
        network.run_for(gap);
        network.start(1);
        network.run_for(1500 * MILLISECOND);
        assert_error_below(&mut network, 6 * SECOND, 10 * MILLISECOND);
    }
}

#[test]
fn radars_with_different_downtimes_share_the_true_cycles() {
    let mut network = create_stopped_network(1, 4);
    for (index, wall_error, downtime_s) in [(1, 0, 1005), (2, HOUR, 2000), (3, 0, 90_000)] {
        start_station(&mut network, index, wall_error, Some(downtime_s));
    }
    network.run_for(4 * SECOND);
    for index in 1..4 {
        assert_eq!(get_errors_s(&network, index), [0, 0]);
        assert_eq!(network.get_scope(index).unwrap(), network.get_scope(1).unwrap());
    }
    network.start(0);
    network.run_for(2 * SECOND);
    assert_error_below(&mut network, SECOND, 10 * MILLISECOND);
}

#[test]
fn radars_with_unset_clocks_share_a_time_and_follow_the_first_clock_that_is_set() {
    for downtime_s in [None, Some(30)] {
        let mut network = create_stopped_network(0, 3);
        for index in 0..3 {
            let wall_error = -EPOCH - network.time as i64;
            start_station(&mut network, index, wall_error, downtime_s);
            network.run_for(5 * SECOND);
        }
        assert_one_partition(&network);
        network.stations[1].wall_error = 0;
        network.run_for(5 * SECOND);
        assert_error_below(&mut network, SECOND, 10 * MILLISECOND);
        assert_one_partition(&network);
    }
}

#[test]
fn replicas_whose_clocks_disagree_do_not_take_one_that_is_behind() {
    for offer in [SinkOffer::Global, SinkOffer::Candidate { rank: 0 }] {
        let mut network = create_stopped_network(3, 6);
        network.stations[1].wall_error = -20 * SECOND as i64;
        (1..6).for_each(|index| network.start(index));
        (1..3).for_each(|index| network.call(index, |mesh, _| mesh.set_sink_offer(offer)));
        network.run_for(4 * SECOND);
        assert_error_below(&mut network, SECOND, 10 * MILLISECOND);
        assert_eq!(network.get_scope(5) == Some(Scope::Global), offer == SinkOffer::Global);
    }
}

#[test]
fn a_replica_that_learns_of_a_step_from_a_peer_counts_its_cycles_as_skipped() {
    let mut network = create_stopped_network(3, 4);
    (0..4).for_each(|index| network.start(index));
    network.run_for(2 * SECOND);
    network.stations[0].group = 1;
    (1..3).for_each(|index| network.stations[index].wall_error = HOUR);
    network.stations[0].wall_error = HOUR;
    network.run_for(20 * SECOND);
    network.stations[0].group = 0;
    network.run_for(3 * SECOND);
    let cycles = network.get_mesh(0).get_skipped_cycles();
    assert!(cycles.end.cycles_since(cycles.start).abs_diff(3600) <= 1, "{cycles:?}");
}

/// Either the replica goes wrong, or all clocks were wrong and that of the replica is corrected. The
/// radars see the same step away from their own clocks, and then no replica.
#[test]
fn a_partition_whose_time_has_stepped_away_from_its_clocks_does_not_confirm_it() {
    for (initial_error, expected_error_s) in [(0, 3600), (-HOUR, 0)] {
        let mut network = create_stopped_network(1, 3);
        (0..3).for_each(|index| start_station(&mut network, index, initial_error, None));
        network.run_for(2 * SECOND);
        assert!(network.get_mesh(1).is_time_confirmed());
        network.stations[0].wall_error += HOUR;
        network.run_for(7 * SECOND);
        (network.stations[0].group, network.stations[0].wall_error) = (1, 0);
        network.run_for(20 * SECOND);
        assert_eq!(get_errors_s(&network, 1)[0], expected_error_s);
        assert!(!network.get_mesh(1).is_time_confirmed());
    }
}

#[test]
fn a_new_station_is_no_majority_by_itself() {
    let mut network = create_stopped_network(2, 3);
    network.stations[1].wall_error = HOUR;
    for index in [0, 2, 1] {
        network.start(index);
        network.call(index, |mesh, _| mesh.set_replicas(&[]));
    }
    network.call(1, |mesh, _| mesh.set_sink_offer(SinkOffer::Candidate { rank: 0 }));
    network.run_for(3 * SECOND);
    assert_error_below(&mut network, 6 * SECOND, 10 * MILLISECOND);
}

#[test]
fn a_radar_whose_clock_restarts_in_1970_repeats_no_scope() {
    let mut network = create_stopped_network(0, 1);
    let (mut stored, mut scopes) = (Cycle(0), Vec::new());
    for _ in 0..3 {
        network.stations[0].wall_error = 100 * SECOND as i64 - EPOCH - network.time as i64;
        network.start(0);
        network.call(0, |mesh, _| mesh.restore_cycle(stored));
        network.run_for(3 * SECOND);
        let scope = network.get_scope(0).unwrap();
        assert!(!scopes.contains(&scope), "{scope:?}");
        scopes.push(scope);
        stored = network.get_mesh(0).get_stored_cycle();
    }
    network.stations[0].wall_error = 0;
    network.start(0);
    network.call(0, |mesh, _| mesh.restore_cycle(stored));
    assert_eq!(get_errors_s(&network, 0), [0, 0]);
}

/// Runs station `index` alone with its clock `error_s` ahead, starts the others, and restarts it
/// with a right clock.
fn restart_after_clock_error(network: &mut Network, index: usize, error_s: i64) {
    start_station(network, index, error_s * SECOND as i64, Some(30));
    network.run_for(3 * SECOND);
    let stored = network.get_mesh(index).get_stored_cycle();
    network.kill(index);
    for other_index in 0..index {
        network.start_with_offer(other_index, SinkOffer::Candidate { rank: 0 });
    }
    network.run_for(10 * SECOND);
    network.stations[index].wall_error = 0;
    network.start(index);
    network.call(index, |mesh, _| mesh.restore_cycle(stored));
    network.run_for(10 * SECOND);
}

#[track_caller]
fn assert_same_scope(network: &Network) {
    assert_eq!(network.get_scope(0), network.get_scope(1), "the nodes form two partitions");
    assert_one_partition(network);
}

#[test]
fn a_past_clock_error_of_a_radar_moves_no_cycles_of_other_nodes() {
    let mut network = create_stopped_network(1, 3);
    restart_after_clock_error(&mut network, 2, 500);
    assert!(get_errors_s(&network, 0)[1] <= 0, "the cycles are ahead");
}

#[test]
fn a_radar_that_stored_future_cycles_joins_a_radar_with_its_time() {
    let mut network = create_stopped_network(0, 2);
    restart_after_clock_error(&mut network, 1, 3600);
    assert_same_scope(&network);
    assert_error_below(&mut network, 5 * SECOND, 10 * MILLISECOND);
}

#[test]
fn a_radar_with_an_empty_disk_joins_a_radar_with_a_large_cycle_offset() {
    let mut network = create_stopped_network(0, 2);
    start_radar_with_cycle_lead(&mut network, 0);
    network.start(1);
    network.run_for(25 * SECOND);
    assert_same_scope(&network);
}

#[test]
fn a_radar_whose_clock_is_behind_rewinds_no_replica() {
    let mut network = create_stopped_network(1, 2);
    network.start_with_offer(0, SinkOffer::Candidate { rank: 0 });
    network.run_for(10 * SECOND);
    start_station(&mut network, 1, -9 * SECOND as i64, Some(28_800));
    network.run_for(5 * SECOND);
    assert!(get_errors_s(&network, 0)[1] >= 0, "the replica repeats cycles");
}

#[test]
fn radars_whose_clocks_were_corrected_before_contact_share_the_true_time() {
    let mut network = create_stopped_network(0, 2);
    network.stations[0].group = 1;
    for (index, error_s) in [(0, -28_790), (1, -28_730)] {
        start_station(&mut network, index, error_s * SECOND as i64, Some(28_800));
    }
    network.run_for(3 * SECOND);
    network.stations.iter_mut().for_each(|station| station.wall_error = 0);
    network.run_for(3 * SECOND);
    network.stations[0].group = 0;
    network.run_for(6 * SECOND);
    assert_same_scope(&network);
    assert_error_below(&mut network, 5 * SECOND, 10 * MILLISECOND);
}

#[test]
fn two_radars_whose_clocks_are_thirty_seconds_apart_form_one_partition() {
    let mut network = create_stopped_network(0, 2);
    start_station(&mut network, 0, 0, Some(28_800));
    start_station(&mut network, 1, 30 * SECOND as i64, Some(28_800));
    network.run_for(25 * SECOND);
    assert_same_scope(&network);
}

#[test]
fn a_radar_with_an_unset_clock_does_not_affect_the_global_time() {
    assert_true_global_time_with_unset_radar(HOUR);
}

#[test]
fn two_replica_clocks_within_two_seconds_outvote_an_earlier_one() {
    assert_true_global_time_with_unset_radar(300 * MILLISECOND as i64);
}

/// One replica's clock is right, one is an hour behind, and one has `third_wall_error`.
fn assert_true_global_time_with_unset_radar(third_wall_error: i64) {
    let mut network = create_stopped_network(3, 5);
    start_station(&mut network, 3, 0, Some(28_800));
    start_station(&mut network, 4, 1000 * SECOND as i64 - EPOCH, Some(28_800));
    network.run_for(4 * SECOND);
    for (index, wall_error) in [(0, 0), (1, -HOUR), (2, third_wall_error)] {
        start_station(&mut network, index, wall_error, None);
    }
    network.run_for(20 * SECOND);
    assert_eq!(network.get_scope(0), Some(Scope::Global));
    assert_eq!(get_errors_s(&network, 0)[0], 0, "the global time is wrong");
}

/// Either the two equal clocks are wrong, or the third is.
#[test]
fn a_radar_that_two_clocks_outvote_does_not_confirm_their_time() {
    for wall_errors in [[0, HOUR, HOUR], [-HOUR, 0, 0]] {
        let mut network = create_stopped_network(0, 3);
        (0..3).for_each(|index| start_station(&mut network, index, wall_errors[index], None));
        network.run_for(5 * SECOND);
        assert_eq!(get_errors_s(&network, 0)[0], wall_errors[1] / SECOND as i64);
        assert!((0..3).all(|index| !network.get_mesh(index).is_time_confirmed()));
    }
}

/// Suspends station `index` for 5 s, which both of its clocks count with an error of `gain_ms`.
fn miscount_suspend(index: usize, gain_ms: i64) -> Network {
    let mut network = create_stopped_network(3, 7);
    (0..7).for_each(|index| network.start(index));
    network.run_for(5 * SECOND);
    network.stations[index].group = 1;
    network.pause(index);
    network.run_for(5 * SECOND);
    let station = &mut network.stations[index];
    station.group = 0;
    (station.wall_error, station.monotonic_error) = (gain_ms * 1000, gain_ms * 1000);
    network.resume(index);
    network
}

#[test]
fn one_node_whose_clocks_gain_or_lose_out_of_contact_moves_no_time() {
    for (index, gain_ms) in [0, 6]
        .into_iter()
        .flat_map(|index| [400, 1500, 3700, -1500, -4900].map(|gain_ms| (index, gain_ms)))
    {
        let mut network = miscount_suspend(index, gain_ms);
        for elapsed_ms in 1..6000 {
            network.run_for(MILLISECOND);
            for other in (0..7).filter(|&other| (1..3).contains(&other) || elapsed_ms > 1500) {
                let [time_error, cycle_error] = get_errors(&network, other);
                assert!(
                    time_error.abs() < 30_000 && (gain_ms > 2000 || cycle_error == time_error),
                    "{gain_ms} ms on {index}: {other} is off by {time_error} and {cycle_error} µs after {elapsed_ms} ms"
                );
            }
        }
    }
}

/// Pauses station `index` for `duration_ms`, which neither of its clocks counts.
fn pause_clocks(network: &mut Network, index: usize, duration_ms: u64) {
    network.stations[index].group = 1;
    network.pause(index);
    network.run_for(duration_ms * MILLISECOND);
    network.stations[index].group = 0;
    step_clocks(network, index, -(duration_ms as i64));
    network.resume(index);
}

fn step_clocks(network: &mut Network, index: usize, step_ms: i64) {
    network.stations[index].wall_error += step_ms * 1000;
    network.stations[index].monotonic_error += step_ms * 1000;
}

#[test]
fn uncounted_pauses_of_the_sink_move_no_time() {
    // The replicas, how many of them stop, the radars, and the pause.
    for case @ (replica_count, stopped_count, radar_count, duration_ms) in [
        (1, 1, 3, 300),
        (1, 1, 3, 800),
        (1, 1, 2, 1500),
        (1, 1, 8, 5000),
        (3, 1, 3, 800),
        (3, 1, 3, 1500),
        (1, 0, 1, 5000),
        (1, 0, 3, 5000),
    ] {
        eprintln!("{case:?}");
        let mut network = create_stopped_network(replica_count, replica_count as u32 + radar_count);
        let station_count = network.stations.len();
        (0..station_count).for_each(|index| network.start(index));
        network.run_for(5 * SECOND);
        (replica_count - stopped_count..replica_count).for_each(|index| network.kill(index));
        network.run_for(6 * SECOND);
        for _ in 0..8 {
            let sink_index = match network.get_scope(station_count - 1).unwrap() {
                Scope::Partial { root, .. } => root.0 as usize,
                Scope::Global => 0,
            };
            pause_clocks(&mut network, sink_index, duration_ms);
            network.run_for(630 * MILLISECOND);
            assert_error_below(&mut network, 9 * SECOND, 100 * MILLISECOND);
        }
    }
}

#[test]
fn radars_whose_clocks_gain_move_no_replica() {
    // The radars, how many of them gain 1.5 s, and for how long those are out of contact.
    for case @ (radar_count, gaining_count, silence_ms) in
        [(2, 1, 0), (5, 2, 0), (1, 1, 2500), (3, 3, 2500), (3, 3, 8000)]
    {
        let mut network = create_stopped_network(1, 1 + radar_count);
        (0..=radar_count as usize).for_each(|index| network.start(index));
        network.run_for(5 * SECOND);
        (1..=gaining_count).for_each(|index| network.stations[index].group = 1);
        network.run_for(silence_ms * MILLISECOND);
        for index in 1..=gaining_count {
            step_clocks(&mut network, index, 1500);
            network.stations[index].group = 0;
        }
        for _ in 0..600 {
            network.run_for(10 * MILLISECOND);
            assert_eq!(get_errors(&network, 0), [0, 0], "{case:?}");
        }
    }
}

#[test]
fn a_clock_error_of_under_two_seconds_spreads_to_no_unconfirmed_node() {
    for error_ms in [800, 1200, 1800, -800, -1800] {
        for (station_count, faulty_index) in [(2, 0), (2, 1), (3, 0), (3, 2)] {
            let mut network = create_stopped_network(1, station_count as u32);
            network.stations[faulty_index].wall_error = error_ms * 1000;
            for index in (0..station_count).rev() {
                network.start_with_offer(index, SinkOffer::Candidate { rank: index as u32 });
                network.run_for(6 * SECOND);
            }
            assert_one_partition(&network);
            // Two right clocks also correct the faulty node.
            for index in (0..station_count).filter(|&i| i != faulty_index || station_count > 2) {
                let errors = get_errors(&network, index);
                // The cycles continue those of the wrong clock, so their offset keeps its error.
                let max_offset_us =
                    (error_ms.unsigned_abs() * MILLISECOND).next_multiple_of(SECOND);
                assert!(
                    errors[0].unsigned_abs() <= SECOND / 2
                        && errors[1].abs_diff(errors[0]) <= max_offset_us,
                    "{error_ms} ms on {faulty_index} of {station_count}: {index} is off by {errors:?} µs"
                );
            }
        }
    }
}

/// Starts the radar at `index`, which has just stored a cycle that is 3,600 s ahead.
fn start_radar_with_cycle_lead(network: &mut Network, index: usize) {
    network.start(index);
    let cycle = network.get_now(index).wall.to_cycle() + 3600;
    network.call(index, |mesh, _| mesh.restore_cycle(cycle));
}

/// The replicas have a backup without an offset. The radars start earlier, with them, or later.
#[test]
fn only_a_minimum_cycle_raises_the_cycle_offset_of_restored_replicas() {
    for case @ (replica_count, radar_delay_s) in [(3, -5_i64), (3, 0), (3, 5), (1, -5), (1, 5)] {
        for lead_s in [0, 3600] {
            let mut network = create_stopped_network(replica_count, replica_count as u32 + 2);
            let mut groups = [0..replica_count, replica_count..replica_count + 2];
            groups.rotate_left(usize::from(radar_delay_s < 0));
            for indexes in groups {
                for index in indexes {
                    match index < replica_count {
                        true => network.start(index),
                        false => start_radar_with_cycle_lead(&mut network, index),
                    }
                }
                network.run_for(radar_delay_s.unsigned_abs() * SECOND);
            }
            network.run_for(3 * SECOND);
            let min_cycle = network.get_now(0).wall.to_cycle() + lead_s;
            network.call(0, |mesh, now| mesh.raise_min_cycle(now, min_cycle));
            network.run_for(3 * SECOND);
            for index in 0..network.stations.len() {
                let [time_error_s, offset_s] = get_errors_s(&network, index);
                assert_eq!(time_error_s, 0, "{case:?}");
                assert!((0..=1).contains(&(offset_s - lead_s as i64)), "{case:?}: {offset_s}");
                assert!(lead_s > 0 || offset_s == 0, "{case:?}: {offset_s}");
            }
        }
    }
}

/// The radars run on, with the cycles that they had from the lost replicas.
#[test]
fn a_restore_after_a_loss_with_clocks_ahead_keeps_the_cycles_increasing() {
    let mut network = create_stopped_network(3, 5);
    (0..5).for_each(|index| start_station(&mut network, index, HOUR, None));
    network.run_for(5 * SECOND);
    (0..3).for_each(|index| network.kill(index));
    network.stations.iter_mut().for_each(|station| station.wall_error = 0);
    network.run_for(5 * SECOND);
    (0..3).for_each(|index| network.start(index));
    network.run_for(8 * SECOND);
    assert_eq!(get_errors_s(&network, 0), [0, 3600]);
}

#[test]
#[should_panic(expected = "the cycle offset has fallen")]
fn restored_replicas_continue_the_cycles_of_restarted_radars() {
    let mut network = create_stopped_network(3, 5);
    (3..5).for_each(|index| start_radar_with_cycle_lead(&mut network, index));
    network.run_for(5 * SECOND);
    (0..3).for_each(|index| network.start(index));
    network.run_for(8 * SECOND);
    assert!(get_errors_s(&network, 0)[1] >= 3600, "the cycle offset has fallen");
}

#[test]
fn a_replica_knows_that_a_cut_off_member_may_serve_a_partition() {
    let mut network = create_stopped_network(3, 4);
    (0..4).for_each(|index| network.start(index));
    for (group, expected) in [(0, false), (1, true), (0, false)] {
        network.stations[2].group = group;
        network.run_for(4 * SECOND);
        assert_eq!(network.get_mesh(0).may_have_partition(), expected);
    }
}

#[test]
fn a_restored_replica_spreads_no_foreign_cycle_offset() {
    let mut network = create_stopped_network(3, 4);
    (0..2).for_each(|index| network.start(index));
    start_radar_with_cycle_lead(&mut network, 3);
    network.stations[2..].iter_mut().for_each(|station| station.group = 1);
    network.run_for(5 * SECOND);
    network.start(2);
    network.run_for(4 * SECOND);
    assert_eq!(get_errors_s(&network, 0), [0, 0]);
    network.stations.iter_mut().for_each(|station| station.group = 0);
    network.run_for(8 * SECOND);
    assert_eq!(get_errors_s(&network, 0), [0, 0], "the offset of the running replicas");
}
