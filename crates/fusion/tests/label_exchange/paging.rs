//! A link that delivers no long message within its lifetime.

use trackmesh_fusion::Registry;
use trackmesh_types::*;

use crate::network::{Network, STALE_LIMIT_CYCLES, list_ids};

fn create_slow_network(loss: f64) -> (Network, Picture) {
    let mut network = Network::new(1, 2400);
    let saved = network.run_cycles(4);
    (network.max_message_bytes, network.loss) = (1400, loss);
    (network, saved)
}

fn run_until_consistent(network: &mut Network) -> Picture {
    network.run_cycles(30);
    network.loss = 0.0;
    let picture = network.run_cycles(10);
    network.assert_consistent(&picture);
    picture
}

#[test]
fn the_labels_of_many_new_tracks_cross_a_slow_link() {
    let mut network = Network { max_message_bytes: 1400, ..Network::new(1, 2400) };
    run_until_consistent(&mut network);
}

#[test]
fn many_ends_cross_a_slow_link_although_the_leader_changes() {
    for (loss, failover_cycle) in [(0.0, 5), (0.0, 8), (0.2, 7)] {
        let (mut network, saved) = create_slow_network(loss);
        network.radars[0].number_by_target.retain(|&target, _| target < 10);
        network.run_cycles(failover_cycle);
        network.registry = Registry::new(Scope::Global, Some(&saved), 600);
        assert_eq!(run_until_consistent(&mut network).tracks.len(), 10);
        assert!(!network.radars[0].labels.has_unsaved_ends());
    }
}

#[test]
fn an_upload_crosses_a_slow_link_and_restarts_for_another_partition_root() {
    for loss in [0.0, 0.1] {
        let (mut network, saved) = create_slow_network(loss);
        for (root, cycle_count) in [(7, 10), (8, 1)] {
            let scope = Scope::Partial { root: NodeId(root), since: network.cycle };
            network.registry = Registry::new(scope, None, STALE_LIMIT_CYCLES);
            network.run_cycles(cycle_count);
        }
        assert_eq!(list_ids(&run_until_consistent(&mut network)), list_ids(&saved));
    }
}
