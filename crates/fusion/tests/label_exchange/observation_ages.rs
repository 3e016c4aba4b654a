//! `observation_age_s` is the age of the newest observation in the data of a track, whichever
//! sources the track lists and whichever root merge holds it.

use trackmesh_fusion::Registry;
use trackmesh_types::*;

use crate::network::{Network, Radar, STALE_LIMIT_CYCLES};

/// The observations of radar 0 are current. Those of the others are this old.
const SLOW_AGE_S: u32 = 3;

fn create_network() -> Network {
    let mut network = Network::new(3, 1);
    network.radars[1..].iter_mut().for_each(|radar| radar.observation_age_s = SLOW_AGE_S);
    network
}

#[test]
fn a_stale_track_keeps_the_time_of_its_newest_observation_through_ends_and_failovers() {
    let changes: [fn(&mut Radar); 3] = [
        |_| {},
        |radar| radar.number_by_target.clear(),
        |radar| *radar = Radar { boot: 1, ..Radar::default() },
    ];
    for (index, change_radar) in changes.into_iter().enumerate() {
        for failover_step in 0..8 {
            let mut network = create_network();
            let mut picture = network.run_cycles(5);
            let observed_cycle = picture.cycle;
            network.radars.iter_mut().for_each(|radar| radar.is_cut_off = true);
            for step in 0..8 {
                if step == failover_step {
                    network.registry =
                        Registry::new(Scope::Global, Some(&picture), STALE_LIMIT_CYCLES);
                }
                if step == 2 && index > 0 {
                    network.radars[0].is_cut_off = false;
                    change_radar(&mut network.radars[0]);
                }
                if step == 4 && index > 0 {
                    network.radars[0].number_by_target.insert(30, 0);
                }
                picture = network.run_cycle();
                let age_s = u64::from(picture.tracks[0].observation_age_s);
                let expected_age_s = picture.cycle.cycles_since(observed_cycle);
                assert_eq!(
                    age_s, expected_age_s,
                    "change {index}, failover in step {failover_step}"
                );
            }
        }
    }
}

#[test]
fn a_track_has_the_age_of_its_slow_sources_once_the_fast_one_has_ended() {
    let mut network = create_network();
    assert_eq!(network.run_cycles(5).tracks[0].observation_age_s, 0);
    network.radars[0].number_by_target.clear();
    assert_eq!(network.run_cycle().tracks[0].observation_age_s, SLOW_AGE_S);
}

#[test]
fn an_adopted_track_has_the_age_of_its_data_before_all_labels_are_uploaded() {
    for loses_requests in [false, true] {
        let mut network = create_network();
        let scope = Scope::Partial { root: NodeId(0), since: network.cycle };
        network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
        network.run_cycles(10);
        network.registry = Registry::new(Scope::Global, None, STALE_LIMIT_CYCLES);
        network.radars[0].loses_requests = loses_requests;
        network.exchange_labels();
        let track = &network.run_cycle().tracks[0];
        let expected = (3 - usize::from(loses_requests), 0);
        assert_eq!((track.sources.len(), track.observation_age_s), expected);
    }
}

/// Restarts the node of the only radar, whose sensor keeps its track in `state`.
fn restart_node(network: &mut Network, state: SourceState) {
    network.radars[0] =
        Radar { boot: 1, state, number_by_target: [(0, 0)].into(), ..Radar::default() };
}

#[test]
fn a_source_that_has_coasted_since_before_its_boot_has_the_earlier_time_or_an_unknown_age() {
    for is_known in [true, false] {
        let mut network = Network::new(1, is_known.into());
        let observed_cycle = network.run_cycles(5).cycle;
        network.radars[0].is_cut_off = true;
        network.run_cycles(6);
        restart_node(&mut network, SourceState::Undated);
        let mut picture = Picture::create_empty(network.cycle, Scope::Global);
        for index in 0..8 {
            (network.radars[0].coasting_cycles, network.radars[0].observation_age_s) =
                (1 + index, 3 + index);
            if index == 6 {
                network.registry = Registry::new(Scope::Global, Some(&picture), STALE_LIMIT_CYCLES);
            }
            picture = network.run_cycle();
        }
        let age_s = picture.cycle.cycles_since(observed_cycle) as u32;
        let tracks = picture.tracks.iter().map(|t| (t.sources[0].boot, t.observation_age_s));
        assert!(
            tracks.eq([(1, if is_known { age_s } else { Track::UNKNOWN_AGE_S })]),
            "{picture:?}"
        );
        let radar = &mut network.radars[0];
        (radar.state, radar.coasting_cycles, radar.observation_age_s) =
            (SourceState::Current, 0, 0);
        assert_eq!(network.run_cycle().tracks[0].observation_age_s, 0);
    }
}

#[test]
fn a_track_stays_while_the_new_boot_holds_its_number_without_a_position() {
    for is_observed_again in [true, false] {
        let mut network = Network::new(1, 1);
        let id = network.run_cycles(5).tracks[0].id;
        restart_node(&mut network, SourceState::Unlocated);
        let track = &network.run_cycles(15).tracks[0];
        assert_eq!((track.id, track.observation_age_s), (id, 15));
        network.radars[0].state = SourceState::Current;
        network.radars[0].number_by_target.retain(|_, _| is_observed_again);
        let tracks =
            network.run_cycles(8).tracks.into_iter().map(|track| (track.id, track.age_cycles));
        assert!(tracks.eq(is_observed_again.then_some((id, 0))));
    }
}
