//! Two epochs that save within one network.

use trackmesh_mesh::{Destination, Priority, SinkOffer};
use trackmesh_types::{EpochId, Scope};

use crate::network::{Conditions, MILLISECOND, Network, SECOND};

const EPOCHS: [EpochId; 2] = [EpochId::RELEASED, EpochId(0xfedc_ba98_7654_3210)];
const STATION_COUNT: usize = 26;

/// Returns two ladders of radars that meet end to end, each with the only replica of its epoch at
/// its far end. The stations with even indexes have formed the first, apart from the second.
fn create_split_network(seed: u64) -> Network {
    let get_position = |index: usize| {
        let distance_km = 7.0 + 14.0 * ((STATION_COUNT - 1 - index) / 4) as f64;
        [if index.is_multiple_of(2) { -distance_km } else { distance_km }, (index / 2 % 2) as f64]
    };
    let conditions =
        Conditions { outage_share: 0.0, backbone_loss: None, seed, ..Default::default() };
    let mut network =
        Network::new(conditions, 2, &Vec::from_iter((0..STATION_COUNT).map(get_position)));
    (0..STATION_COUNT).for_each(|index| network.stations[index].group = (index % 2) as u8);
    for (index, epoch) in EPOCHS.into_iter().enumerate() {
        let id = network.stations[index].id;
        network.call(index, |mesh, _| {
            mesh.pin_epoch(epoch);
            mesh.set_replicas(&[id]);
        });
    }
    network.run_for(6 * SECOND);
    network
}

fn is_following(network: &Network, index: usize, epoch: EpochId) -> bool {
    network.get_scope(index) == Some(Scope::Global)
        && network.get_mesh(index).get_epoch() == Some(epoch)
}

fn list_rivals(network: &Network) -> [Option<EpochId>; 2] {
    [0, 1].map(|index| network.get_mesh(index).get_rival_epoch())
}

/// Sends a message from each radar, and returns the senders that each replica has heard.
fn send_to_sinks(network: &mut Network) -> [Vec<usize>; 2] {
    for index in 2..STATION_COUNT {
        network.send(index, Destination::Sink, Priority::Tracks, vec![index as u8]);
    }
    network.run_for(SECOND);
    [0, 1].map(|replica| {
        let deliveries = network.take_deliveries(replica).into_iter();
        let mut senders: Vec<usize> = deliveries.map(|(_, payload)| payload[0].into()).collect();
        senders.sort_unstable();
        senders
    })
}

#[test]
fn radars_keep_their_epoch_and_report_the_other_until_it_ends() {
    for (seed, kept) in (0..6).zip([0, 1].into_iter().cycle()) {
        let mut network = create_split_network(seed);
        assert_eq!(list_rivals(&network), [None; 2]);
        network.stations.iter_mut().for_each(|station| station.group = 0);
        let expected_rivals = [Some(EPOCHS[1]), Some(EPOCHS[0])];
        network.run_until(3 * SECOND, |network| list_rivals(network) == expected_rivals);
        for _ in 0..20 {
            let expected = [2, 3].map(|first| Vec::from_iter((first..STATION_COUNT).step_by(2)));
            assert_eq!(send_to_sinks(&mut network), expected);
            assert_eq!(list_rivals(&network), expected_rivals);
            assert!((0..STATION_COUNT).all(|it| is_following(&network, it, EPOCHS[it % 2])));
        }
        let is_own = |id: u16| id.is_multiple_of(2);
        assert!(network.get_mesh(STATION_COUNT - 2).get_neighbours().all(|it| is_own(it.id.0)));

        network.call(1 - kept, |mesh, _| mesh.set_sink_offer(SinkOffer::Candidate { rank: 0 }));
        network.run_until(3 * SECOND, |network| {
            (2..STATION_COUNT).all(|index| is_following(network, index, EPOCHS[kept]))
        });
        network.run_for(3 * SECOND);
        assert_eq!(send_to_sinks(&mut network)[kept], Vec::from_iter(2..STATION_COUNT));
        assert_eq!(list_rivals(&network), [None; 2]);
        assert_ne!(network.get_scope(1 - kept), Some(Scope::Global));
    }
}

#[test]
fn an_epoch_that_follows_a_retirement_has_no_rival() {
    let mut network = create_split_network(1);
    network.stations.iter_mut().for_each(|station| station.group = 0);
    network.call(1, |mesh, _| mesh.set_sink_offer(SinkOffer::Candidate { rank: 0 }));
    network.run_for(8 * SECOND);
    network.call(0, |mesh, _| mesh.set_sink_offer(SinkOffer::Candidate { rank: 0 }));
    network.run_for(50 * MILLISECOND);
    network.call(1, |mesh, _| mesh.set_sink_offer(SinkOffer::Global));
    network.run_until(4 * SECOND, |network| {
        assert_eq!(list_rivals(network)[1], None);
        (1..STATION_COUNT).all(|index| is_following(network, index, EPOCHS[1]))
    });
}

#[test]
fn a_root_accepts_all_packets_of_another_epoch_once_that_has_stopped_saving() {
    let mut network = Network::new(Conditions::default(), 2, &[[0.0, 0.0], [500.0, 0.0]]);
    let ids = [0, 1].map(|index| network.stations[index].id);
    for (index, epoch) in EPOCHS.into_iter().enumerate() {
        network.call(index, |mesh, _| {
            mesh.pin_epoch(epoch);
            mesh.set_replicas(&[ids[index]]);
        });
    }
    network.run_for(6 * SECOND);
    for is_saving in [true, false] {
        if !is_saving {
            network.call(1, |mesh, _| mesh.set_sink_offer(SinkOffer::Candidate { rank: 0 }));
        }
        // The statuses of the replicas keep the link working, so discovery sends no further hello.
        for _ in 0..300 {
            for (index, other) in [(0, ids[1]), (1, ids[0])] {
                network.send(index, Destination::Node(other), Priority::Control, vec![0]);
                network.call(index, |mesh, _| mesh.discover_backbone_peer(other));
            }
            network.run_for(20 * MILLISECOND);
        }
        network.send(1, Destination::Node(ids[0]), Priority::Background, vec![1]);
        network.run_for(50 * MILLISECOND);
        let is_delivered = network.take_deliveries(0).iter().any(|(_, payload)| payload == &[1]);
        assert_eq!(is_delivered, !is_saving);
    }
}
