//! The stale limit, across pauses of the root merge and in partitions.

use trackmesh_fusion::Registry;
use trackmesh_types::*;

use crate::network::{FIRST_CYCLE, Network, STALE_LIMIT_CYCLES, list_ids, list_radar_ages};

const PARTITION: Scope = Scope::Partial { root: NodeId(9), since: FIRST_CYCLE };

fn set_cut_off(network: &mut Network, is_cut_off: bool) {
    network.radars.iter_mut().for_each(|radar| radar.is_cut_off = is_cut_off);
}

fn collect_end_reasons(network: &mut Network, picture_count: u64, period: u64) -> Vec<EndReason> {
    let pictures = (0..picture_count).map(|_| {
        network.cycle = network.cycle + (period - 1);
        network.run_cycle()
    });
    pictures.flat_map(|picture| picture.ended).map(|end| end.reason).collect()
}

#[test]
fn a_pause_beyond_the_stale_limit_keeps_the_ids() {
    for scope in [Scope::Global, PARTITION] {
        let mut network = Network::new(2, 3);
        network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
        let expected_ids = list_ids(&network.run_cycles(15));
        network.cycle = network.cycle + 2 * STALE_LIMIT_CYCLES;
        set_cut_off(&mut network, true);
        assert_eq!(collect_end_reasons(&mut network, 7, 1), []);
        assert_eq!(u64::from(network.run_cycle().tracks[0].age_cycles), 2 * STALE_LIMIT_CYCLES + 8);
        set_cut_off(&mut network, false);
        let picture = network.run_cycles(12);
        assert_eq!(list_ids(&picture), expected_ids);
        network.assert_consistent(&picture);
    }
}

#[test]
fn the_tracks_of_silent_radars_expire_although_every_picture_follows_a_gap() {
    let mut network = Network::new(2, 3);
    network.run_cycles(15);
    set_cut_off(&mut network, true);
    assert_eq!(collect_end_reasons(&mut network, 16, 4), [EndReason::Expired; 3]);
}

#[test]
fn a_track_whose_sources_are_all_outside_the_partition_expires() {
    let mut network = Network::new(2, 3);
    let saved = network.run_cycles(15);
    network.registry = Registry::new(PARTITION, Some(&saved), STALE_LIMIT_CYCLES);
    set_cut_off(&mut network, true);
    assert_eq!(collect_end_reasons(&mut network, STALE_LIMIT_CYCLES, 1), []);
    assert_eq!(collect_end_reasons(&mut network, 1, 1), [EndReason::Expired; 3]);
}

#[test]
fn a_radar_stays_watching_while_its_log_states_that_expired_tracks_coast() {
    let mut network = Network::new(2, 5);
    network.run_cycles(15);
    for coasting_cycles in 1..3 * STALE_LIMIT_CYCLES as u32 {
        for radar in &mut network.radars {
            (radar.coasting_cycles, radar.observation_age_s) = (coasting_cycles, coasting_cycles);
            radar.state = SourceState::Coasting;
            // A radar's node does not send the rows of tracks that are known to coast.
            radar.has_dead_head = coasting_cycles > 1;
        }
        let picture = network.run_cycle();
        assert!(picture.radars.iter().all(|radar| radar.age_cycles == 0), "{coasting_cycles}");
    }
    assert_eq!(list_ids(&network.run_cycle()), []);
}

#[test]
fn a_radar_stays_watching_while_it_lists_expired_tracks() {
    let mut network = Network::new(2, 5);
    network.run_cycles(15);
    for coasting_cycles in 1..3 * STALE_LIMIT_CYCLES as u32 {
        for radar in &mut network.radars {
            (radar.coasting_cycles, radar.observation_age_s) = (coasting_cycles, coasting_cycles);
        }
        let picture = network.run_cycle();
        assert!(picture.radars.iter().all(|radar| radar.age_cycles == 0), "{coasting_cycles}");
    }
    assert_eq!(list_ids(&network.run_cycle()), []);
}

#[test]
fn a_radar_with_expired_coasting_tracks_stays_watching_after_a_failover() {
    let mut network = Network::new(2, 5);
    network.run_cycles(15);
    let run_coasting_cycles = |network: &mut Network, cycle_count| {
        let run_cycle = |_| {
            for radar in &mut network.radars {
                radar.coasting_cycles += 1;
                radar.observation_age_s = radar.coasting_cycles;
                radar.state = SourceState::Coasting;
                // A radar's node does not send the rows of tracks that are known to coast.
                radar.has_dead_head = radar.coasting_cycles > 1;
            }
            network.run_cycle()
        };
        (0..cycle_count).map(run_cycle).reduce(|_, picture| picture).unwrap()
    };
    let saved = run_coasting_cycles(&mut network, 2 * STALE_LIMIT_CYCLES);
    assert_eq!((saved.tracks.len(), list_radar_ages(&saved)), (0, vec![0, 0]));
    network.registry = Registry::new(Scope::Global, Some(&saved), STALE_LIMIT_CYCLES);
    let picture = run_coasting_cycles(&mut network, 20);
    assert_eq!(list_radar_ages(&picture), [0, 0], "radar ages after the failover");
}
