//! Messages under loss, outages, dead nodes and overload.

use std::{collections::BTreeSet, time::Duration};

use rand::Rng;
use trackmesh_mesh::{Destination, MeshEvent, Priority, SinkOffer};
use trackmesh_types::{FrameKind, NodeId};

use crate::{
    advertisements::advertise,
    network::{Conditions, MILLISECOND, Network, SECOND},
};

fn start_grid(conditions: Conditions) -> Network {
    let mut network = Network::new_grid(conditions);
    network.run_for(4 * SECOND);
    network
}

fn take_sink_deliveries(network: &mut Network) -> Vec<(u64, Vec<u8>)> {
    (0..network.replica_count).flat_map(|index| network.take_deliveries(index)).collect()
}

/// Has every radar send a full frame to the sink. Returns the time until the last one arrived.
fn run_cycle(network: &mut Network) -> u64 {
    let start_time = network.time;
    for index in 3..63 {
        network.send(index, Destination::Sink, Priority::Tracks, vec![index as u8; 1000]);
    }
    network.run_for(SECOND);
    let deliveries = take_sink_deliveries(network);
    let origins: BTreeSet<_> = deliveries.iter().map(|(_, payload)| payload[0]).collect();
    assert_eq!(origins.len(), 60, "messages were lost in the cycle at {start_time} µs");
    deliveries.iter().map(|(time, _)| time - start_time).max().unwrap_or(0)
}

#[test]
fn every_report_reaches_the_sink_despite_loss_and_outages() {
    let mut network = start_grid(Conditions::default());
    let durations: Vec<_> = (0..30).map(|_| run_cycle(&mut network)).collect();
    assert!(durations.iter().all(|&duration| duration < 200 * MILLISECOND), "{durations:?}");
}

#[test]
fn reports_turn_to_another_root_in_the_cycle_in_which_theirs_dies() {
    let mut network = start_grid(Conditions::default());
    network.kill(1);
    let durations: Vec<_> = (0..6).map(|_| run_cycle(&mut network)).collect();
    assert!(durations.iter().all(|&duration| duration < 500 * MILLISECOND), "{durations:?}");
}

#[test]
fn a_replica_without_a_vote_relays_over_the_backbone() {
    let mut network = Network::new(
        Conditions::default(),
        3,
        &[[0.0, 0.0], [100.0, 0.0], [200.0, 0.0], [0.0, 10.0]],
    );
    network.call(0, |mesh, _| mesh.set_sink_offer(SinkOffer::Candidate { rank: 0 }));
    network.run_for(4 * SECOND);
    network.send(3, Destination::Sink, Priority::Tracks, vec![7]);
    network.run_for(200 * MILLISECOND);
    assert_eq!([0, 1, 2].map(|index| network.take_deliveries(index).len()), [0, 1, 0]);
}

#[test]
fn a_message_is_delivered_once_although_copies_are_sent() {
    let mut network = start_grid(Conditions { loss: 0.25, ..Conditions::default() });
    for index in 0..200 {
        network.send(62, Destination::Node(NodeId(0)), Priority::Tracks, vec![index; 700]);
        network.run_for(20 * MILLISECOND);
    }
    network.run_for(SECOND);
    let mut payloads: Vec<_> =
        network.take_deliveries(0).iter().map(|(_, payload)| payload[0]).collect();
    payloads.sort_unstable();
    assert_eq!(payloads, (0..200).collect::<Vec<_>>());
    assert!(network.get_counter(0, "messages_duplicated") > 0);
}

#[test]
fn a_radio_that_expects_many_tracks_gets_no_copies_in_the_next_cycle() {
    let conditions = Conditions { loss: 0.0, outage_share: 0.0, ..Conditions::default() };
    let mut network = Network::new_chain(conditions, 1, 3);
    network.run_for(4 * SECOND + 500 * MILLISECOND);
    let has_copies = [None, Some(60_000), None].map(|expected_bytes| {
        network.call(1, |mesh, _| expected_bytes.into_iter().for_each(|b| mesh.expect_tracks(b)));
        network.run_for(500 * MILLISECOND);
        network.recorded_frames = Some(Vec::new());
        network.send(2, Destination::Node(NodeId(1)), Priority::Tracks, vec![0; 500]);
        network.run_for(500 * MILLISECOND);
        let frames = network.recorded_frames.take().unwrap_or_default();
        frames.iter().any(|(_, frame)| frame.kind == FrameKind::Copy)
    });
    assert_eq!(has_copies, [true, false, true]);
}

#[test]
fn a_reply_follows_the_reverse_path_round_a_broken_link() {
    let mut network = start_grid(Conditions { outage_share: 0.0, ..Conditions::default() });
    network.recorded_frames = Some(Vec::new());
    network.send(62, Destination::Node(NodeId(0)), Priority::Background, vec![1]);
    network.run_for(250 * MILLISECOND);
    assert_eq!(network.take_deliveries(0).len(), 1);
    let frames = network.recorded_frames.take().unwrap_or_default();
    let find_link = |(sender, frame): &(usize, trackmesh_types::Frame)| {
        frame.receiver.filter(|_| (20..40).contains(sender)).map(|id| (usize::from(id.0), *sender))
    };
    let (first, second) =
        frames.iter().find_map(find_link).expect("the request crossed the middle rows");
    network.broken_links.push((first.min(second), first.max(second)));
    network.send(0, Destination::Node(NodeId(62)), Priority::Background, vec![2]);
    network.run_until(400 * MILLISECOND, |network| !network.take_deliveries(62).is_empty());
}

#[test]
fn a_report_for_a_dead_head_comes_back_as_undeliverable() {
    let mut network = start_grid(Conditions::default());
    advertise(&mut network, 35, &[1], 4);
    network.run_for(2 * SECOND);
    network.kill(35);
    let destination = Destination::Node(NodeId(35));
    network.send(36, destination, Priority::Tracks, vec![7]);
    let expected = MeshEvent::Undeliverable { destination, payload: vec![7] };
    network.run_until(130 * MILLISECOND, |network| {
        network
            .stations
            .iter()
            .flat_map(|station| &station.events)
            .any(|(_, event)| *event == expected)
    });
}

#[test]
fn a_message_for_an_unknown_node_is_undeliverable() {
    let mut network = start_grid(Conditions::default());
    let destination = Destination::Node(NodeId(999));
    network.send(10, destination, Priority::Tracks, vec![7]);
    assert_eq!(
        network.stations[10].events,
        [(network.time, MeshEvent::Undeliverable { destination, payload: vec![7] })]
    );
}

/// Returns how long the transfer took.
fn transfer(
    network: &mut Network,
    (from, to): (usize, usize),
    priority: Priority,
    byte_count: usize,
) -> u64 {
    let payload: Vec<u8> = (0..byte_count).map(|_| network.rng.random()).collect();
    let (destination, start_time) = (Destination::Node(NodeId(to as u16)), network.time);
    network.call(from, |mesh, now| {
        mesh.send(now, destination, priority, Duration::from_secs(20), payload.clone())
    });
    network.run_until(20 * SECOND, |network| !network.stations[to].events.is_empty());
    network.run_for(SECOND);
    let deliveries = network.take_deliveries(to);
    assert!(deliveries.len() == 1 && deliveries[0].1 == payload);
    deliveries[0].0 - start_time
}

#[test]
fn the_backbone_carries_long_messages_at_its_rate() {
    let mut network = start_grid(Conditions::default());
    assert!(transfer(&mut network, (0, 1), Priority::Control, 100_000) < 4 * MILLISECOND);
    assert!(transfer(&mut network, (0, 1), Priority::Control, 4_000_000) < 42 * MILLISECOND);
}

#[test]
fn long_messages_survive_loss_on_the_backbone() {
    let mut network = start_grid(Conditions { backbone_loss: Some(0.1), ..Conditions::default() });
    assert!(transfer(&mut network, (0, 1), Priority::Control, 100_000) < 30 * MILLISECOND);
    assert!(transfer(&mut network, (0, 1), Priority::Control, 4_000_000) < 100 * MILLISECOND);
}

#[test]
fn a_busy_replica_causes_no_retransmission_on_a_backbone_without_loss() {
    let mut network = start_grid(Conditions::default());
    let previous_count = network.get_counter(0, "retransmissions");
    network.pause(1);
    network.send(0, Destination::Node(NodeId(1)), Priority::Control, vec![7; 100_000]);
    network.run_for(80 * MILLISECOND);
    network.resume(1);
    network.run_for(20 * MILLISECOND);
    assert_eq!(network.take_deliveries(1).len(), 1);
    assert_eq!(network.get_counter(0, "retransmissions"), previous_count);
}

/// Sets the backbone's delay to 220 ms, and then sends an entry of 30 kB each second.
fn expect_entries_at_a_long_backbone_delay(initial_delay: u64) {
    let conditions = Conditions { backbone_delay: initial_delay, ..Conditions::default() };
    let mut network = Network::new(conditions, 3, &[[0.0, 0.0], [50.0, 0.0], [100.0, 0.0]]);
    network.run_for(10 * SECOND);
    network.conditions.backbone_delay = 220 * MILLISECOND;
    let mut arrival_times = vec![network.time];
    for _ in 0..40 {
        network.send(0, Destination::Node(NodeId(1)), Priority::Control, vec![7; 30_000]);
        network.run_for(SECOND);
    }
    arrival_times.extend(network.take_deliveries(1).into_iter().map(|(time, _)| time));
    arrival_times.push(network.time);
    let max_gap = arrival_times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    assert!(max_gap <= 3 * SECOND, "no entry arrived for {max_gap} µs");
}

#[test]
fn entries_cross_a_backbone_with_a_constant_long_delay() {
    expect_entries_at_a_long_backbone_delay(220 * MILLISECOND);
}

#[test]
fn entries_cross_a_backbone_after_a_delay_step() {
    expect_entries_at_a_long_backbone_delay(2 * MILLISECOND);
}

#[test]
fn the_backbone_may_have_a_smaller_mtu_than_the_radio() {
    let mut network = start_grid(Conditions { backbone_mtu_bytes: 400, ..Conditions::default() });
    for byte_count in [1000, 100_000] {
        assert!(transfer(&mut network, (0, 1), Priority::Control, byte_count) < 10 * MILLISECOND);
    }
    network.call(0, |mesh, _| mesh.set_sink_offer(SinkOffer::Candidate { rank: 0 }));
    network.run_for(3 * SECOND);
    assert!(run_cycle(&mut network) < 300 * MILLISECOND);
}

#[test]
fn replicas_without_a_backbone_use_the_radio() {
    let mut network = start_grid(Conditions { backbone_loss: None, ..Conditions::default() });
    let duration = transfer(&mut network, (0, 2), Priority::Control, 100_000);
    assert!(duration < 400 * MILLISECOND, "{duration} µs");
}

#[test]
fn replicas_turn_to_the_radio_when_the_backbone_breaks() {
    let mut network = start_grid(Conditions::default());
    network.conditions.backbone_loss = Some(1.0);
    network.run_for(3 * SECOND);
    assert!(transfer(&mut network, (0, 1), Priority::Control, 10_000) < 200 * MILLISECOND);
}

#[test]
fn a_transfer_is_repaired_when_a_relay_loses_its_queue() {
    let mut network =
        Network::new_chain(Conditions { outage_share: 0.0, ..Conditions::default() }, 1, 4);
    network.run_for(3 * SECOND);
    let payload: Vec<u8> = (0..1_000_000).map(|_| network.rng.random()).collect();
    let lifetime = Duration::from_secs(20);
    network.call(3, |mesh, now| {
        mesh.send(now, Destination::Sink, Priority::Background, lifetime, payload.clone())
    });
    network.run_for(500 * MILLISECOND);
    network.start(1);
    network.run_until(10 * SECOND, |network| !network.stations[0].events.is_empty());
    assert!(network.take_deliveries(0)[0].1 == payload);
}

#[test]
fn a_transfer_resumes_at_its_full_rate_after_an_outage_of_its_only_link() {
    let conditions = Conditions { outage_share: 0.0, rate_bit_s: 1e6, ..Conditions::default() };
    let measure_arrival_time = |outage_duration| {
        let mut network = Network::new_chain(conditions, 1, 2);
        network.run_for(3 * SECOND);
        let (destination, lifetime) = (Destination::Node(NodeId(1)), Duration::from_secs(100));
        network.call(0, |mesh, now| {
            mesh.send(now, destination, Priority::Background, lifetime, vec![7; 500_000])
        });
        network.run_for(SECOND);
        network.broken_links = vec![(0, 1), (1, 0)];
        network.run_for(outage_duration);
        network.broken_links.clear();
        network.run_until(100 * SECOND, |network| !network.stations[1].events.is_empty());
        network.take_deliveries(1)[0].0
    };
    // The longer outage also ends the route.
    for outage_duration in [2 * SECOND, 5 * SECOND] {
        let delay = measure_arrival_time(outage_duration) - measure_arrival_time(0);
        assert!(delay < outage_duration + 6 * SECOND, "{delay} µs");
    }
}

#[test]
fn a_background_transfer_does_not_delay_tracks() {
    let mut network = start_grid(Conditions::default());
    let lifetime = Duration::from_secs(60);
    network.call(57, |mesh, now| {
        mesh.send(now, Destination::Sink, Priority::Background, lifetime, vec![0; 8_000_000])
    });
    network.run_for(SECOND);
    let durations: Vec<_> = (0..4).map(|_| run_cycle(&mut network)).collect();
    assert!(durations.iter().all(|&duration| duration < 200 * MILLISECOND), "{durations:?}");
}

#[test]
fn overload_keeps_the_root_radios_busy_with_new_tracks_and_ends_at_once() {
    let mut network = start_grid(Conditions { rate_bit_s: 2e6, ..Conditions::default() });
    for cycle in 0..8 {
        for index in (3..63).cycle().take(60 * 30) {
            network.send(index, Destination::Sink, Priority::Tracks, vec![cycle; 1100]);
        }
        network.run_for(SECOND);
        // Three radios of 2 Mbit/s can take in 600 such frames a second.
        let fresh_count = take_sink_deliveries(&mut network)
            .iter()
            .filter(|(_, payload)| payload[0] == cycle)
            .count();
        assert!(fresh_count > 300, "only {fresh_count} frames of cycle {cycle} arrived in it");
        assert!(
            (0..63).all(|index| network.get_scope(index) == Some(trackmesh_types::Scope::Global))
        );
    }
    network.run_for(SECOND);
    take_sink_deliveries(&mut network);
    assert!(run_cycle(&mut network) < 800 * MILLISECOND);
}

#[test]
fn an_expected_burst_on_slow_radios_causes_fewer_retransmissions() {
    let [unexpected_count, expected_count] = [false, true].map(|is_expected| {
        let mut network = start_grid(Conditions { rate_bit_s: 2e6, ..Conditions::default() });
        for index in (0..63).filter(|_| is_expected) {
            network.call(index, |mesh, _| mesh.expect_burst(Duration::from_secs(1)));
        }
        run_cycle(&mut network);
        (0..63).map(|index| network.get_counter(index, "retransmissions")).sum::<u64>()
    });
    assert!(3 * expected_count < 2 * unexpected_count, "{expected_count} of {unexpected_count}");
}

#[test]
fn a_packet_returns_to_its_origin_if_that_has_the_only_link_to_the_sink() {
    let positions = [[0.0, 0.0], [21.5, 0.0], [30.0, 0.0], [30.0, 2.0], [32.0, 1.0]];
    let conditions = Conditions { outage_share: 0.0, ..Conditions::default() };
    let mut network = Network::new(conditions, 1, &positions);
    network.run_for(10 * SECOND);
    for index in 0..100 {
        network.send(1, Destination::Sink, Priority::Tracks, vec![index; 200]);
        network.run_for(SECOND);
    }
    assert_eq!(take_sink_deliveries(&mut network).len(), 100);
}

#[test]
fn the_channel_load_shows_a_busy_neighbour_and_falls_when_it_is_idle() {
    let conditions = Conditions { loss: 0.0, outage_share: 0.0, ..Conditions::default() };
    let mut network = Network::new_chain(conditions, 1, 3);
    network.run_for(4 * SECOND);
    let previous_airtime = network.stations[1].airtime;
    for _ in 0..300 {
        network.send(1, Destination::Sink, Priority::Tracks, vec![7; 1100]);
    }
    network.run_for(SECOND);
    let load = network.get_mesh(2).get_channel_load();
    let true_share = (network.stations[1].airtime - previous_airtime) as f32 / SECOND as f32;
    assert!((load.busy_share / true_share - 1.0).abs() < 0.1, "{load:?}, not {true_share}");
    assert!(load.queue_delay_ms > 280, "300 frames of 1 ms each gave {load:?}");
    network.run_for(2 * SECOND);
    let load = network.get_mesh(2).get_channel_load();
    assert!(load.busy_share < 0.01 && load.queue_delay_ms < 5, "{load:?}");
}

#[test]
fn the_load_beside_the_sink_reaches_a_distant_node() {
    let conditions = Conditions { loss: 0.0, outage_share: 0.0, ..Conditions::default() };
    let mut network = Network::new_chain(conditions, 1, 8);
    network.run_for(4 * SECOND);
    for _ in 0..6 {
        for _ in 0..500 {
            network.send(1, Destination::Sink, Priority::Tracks, vec![7; 1100]);
        }
        network.run_for(SECOND);
    }
    let mesh = network.get_mesh(7);
    assert!(mesh.get_channel_load().busy_share < 0.05);
    assert!(mesh.get_path_busy_share() > 0.4 && mesh.get_spare_share() < 0.4);
    network.run_for(6 * SECOND);
    assert!(network.get_mesh(7).get_spare_share() > 0.75);
}

#[test]
fn a_third_replica_relays_between_two_whose_backbone_link_is_cut() {
    for cuts in [vec![(0, 2)], vec![(0, 2), (2, 0)]] {
        let positions_km = [[0.0, 0.0], [100.0, 0.0], [200.0, 0.0]];
        let mut network = Network::new(Conditions::default(), 3, &positions_km);
        network.run_for(2 * SECOND);
        network.backbone_cuts = cuts;
        network.run_for(SECOND);
        for (sender, receiver) in [(0, 2), (2, 0)] {
            for byte_count in [10, 200_000] {
                let destination = Destination::Node(NodeId(receiver as u16));
                network.send(sender, destination, Priority::Control, vec![7; byte_count]);
                network.run_for(100 * MILLISECOND);
                let deliveries = network.take_deliveries(receiver);
                assert_eq!(Vec::from_iter(deliveries.iter().map(|it| it.1.len())), [byte_count]);
            }
        }
        network.backbone_cuts.clear();
        network.run_for(SECOND);
        let relayed_bytes = network.get_counter(1, "relayed_bytes");
        network.run_for(2 * SECOND);
        assert_eq!(network.get_counter(1, "relayed_bytes"), relayed_bytes);
    }
}
