//! Frames that are damaged, replayed or sealed with another key, and duplicate IDs.

use proptest::prelude::*;
use trackmesh_mesh::{Destination, Priority};
use trackmesh_types::{Frame, FrameKind, Interface, NodeId, Scope};

use crate::network::{Conditions, MILLISECOND, Network, SECOND, make_keys};

fn start_pair() -> Network {
    let mut network = Network::new_chain(
        Conditions { loss: 0.0, outage_share: 0.0, ..Conditions::default() },
        1,
        2,
    );
    network.recorded_frames = Some(Vec::new());
    network.run_for(2 * SECOND);
    network.send(1, Destination::Sink, Priority::Control, b"secret payload".to_vec());
    network.run_for(100 * MILLISECOND);
    assert_eq!(network.take_deliveries(0).len(), 1);
    network
}

/// Returns all that station 1 has sent, its handshake included.
fn take_frames(network: &mut Network) -> Vec<Frame> {
    let frames = network.recorded_frames.take().unwrap_or_default();
    frames.into_iter().filter(|(sender, _)| *sender == 1).map(|(_, frame)| frame).collect()
}

fn inject(network: &mut Network, bytes: &[u8]) {
    network.call(0, |mesh, now| mesh.handle_frame(now, Interface::Radio, bytes));
}

#[test]
fn a_payload_is_not_readable_on_the_air() {
    let frames = take_frames(&mut start_pair());
    assert!(frames.iter().any(|frame| frame.kind == FrameKind::Data));
    assert!(!frames.iter().any(|frame| frame.bytes.windows(6).any(|window| window == b"secret")));
}

#[test]
fn damaged_frames_are_counted_by_cause() {
    let mut network = start_pair();
    let bytes = take_frames(&mut network).pop().expect("station 1 has sent frames").bytes;
    let flip_bits = |index: usize| {
        let mut damaged = bytes.clone();
        damaged[index] ^= 0x80;
        damaged
    };
    for damaged in [
        bytes[..20].to_vec(),
        flip_bits(0),
        flip_bits(1),
        flip_bits(5),
        flip_bits(20),
        bytes[..30].to_vec(),
    ] {
        inject(&mut network, &damaged);
    }
    let names = ["frames_truncated", "frames_foreign", "frames_forged"];
    assert_eq!(names.map(|name| network.get_counter(0, name)), [1, 2, 3]);
}

#[test]
fn replayed_frames_deliver_nothing_whichever_node_has_restarted() {
    for restarted in [&[][..], &[0], &[1], &[0, 1]] {
        let mut network = start_pair();
        let frames = take_frames(&mut network);
        network.run_for(20 * SECOND);
        restarted.iter().for_each(|&index| network.start(index));
        let count_rejected = |network: &Network| {
            network.get_counter(0, "frames_replayed") + network.get_counter(0, "frames_unverified")
        };
        for _ in 0..2 {
            let previous_count = count_rejected(&network);
            frames.iter().for_each(|frame| inject(&mut network, &frame.bytes));
            assert_eq!(count_rejected(&network) - previous_count, frames.len() as u64);
            network.run_for(2 * SECOND);
        }
        assert_eq!(network.take_deliveries(0), []);
        assert_eq!(network.get_scope(1), Some(Scope::Global));
        assert!(!network.get_mesh(0).is_duplicate_id(NodeId(1)));
    }
}

#[test]
fn a_short_header_is_authenticated_and_ends_with_a_restart_of_its_receiver() {
    let mut network = start_pair();
    let send_message = |network: &mut Network| {
        network.send(1, Destination::Sink, Priority::Control, b"secret payload".to_vec());
        network.run_for(SECOND);
        assert_eq!(network.take_deliveries(0).len(), 1);
    };
    send_message(&mut network);
    let mut frames = take_frames(&mut network);
    frames.retain(|frame| frame.kind == FrameKind::Data);
    let short = &frames[1].bytes;
    assert_eq!(short.len() + 9, frames[0].bytes.len());
    inject(&mut network, short);
    for index in 0..short.len() {
        let mut damaged = short.clone();
        damaged[index] ^= 1;
        inject(&mut network, &damaged);
    }
    // Only an authentic frame gets as far as the replay window.
    assert_eq!(network.get_counter(0, "frames_replayed"), 1);
    network.start(0);
    network.run_for(SECOND);
    send_message(&mut network);
}

#[test]
fn a_fleet_is_rekeyed_without_losing_a_message() {
    let mut network = start_pair();
    let first_key_id = network.get_mesh(0).get_key_id();
    for keys in [make_keys(1, Some(2)), make_keys(2, Some(1)), make_keys(2, None)] {
        for index in 0..2 {
            network.call(index, |mesh, _| mesh.set_keys(keys.clone()));
            network.send(1, Destination::Sink, Priority::Control, vec![7]);
            network.run_for(SECOND);
        }
    }
    assert_eq!(network.take_deliveries(0).len(), 6);
    assert_ne!(network.get_mesh(0).get_key_id(), first_key_id);
    assert_eq!(network.get_mesh(0).list_key_mismatches(), []);

    network.call(1, |mesh, _| mesh.set_keys(make_keys(1, None)));
    network.run_for(3 * SECOND);
    assert!(network.get_counter(0, "frames_foreign") > 0);
    assert_ne!(network.get_scope(1), Some(Scope::Global));
    network.run_for(5 * SECOND);
    let ids = [0, 1].map(|index| network.stations[index].id);
    assert_eq!(network.get_mesh(0).list_key_mismatches(), [ids[1]]);
    assert_eq!(network.get_mesh(1).list_key_mismatches(), [ids[0]]);

    network.call(1, |mesh, _| mesh.set_keys(make_keys(2, None)));
    network.run_for(12 * SECOND);
    assert_eq!(network.get_mesh(0).list_key_mismatches(), []);
}

#[test]
fn two_neighbours_with_one_id_notice_it() {
    let mut network = Network::new(Conditions::default(), 1, &[[0.0, 0.0], [5.0, 0.0], [0.0, 5.0]]);
    network.stations[2].id = NodeId(1);
    network.start(2);
    network.run_until(3 * SECOND, |network| {
        (0..3).all(|index| network.get_mesh(index).is_duplicate_id(NodeId(1)))
    });
}

#[test]
fn a_late_frame_of_the_previous_boot_raises_no_duplicate_id() {
    let mut network = start_pair();
    network.recorded_frames = Some(Vec::new());
    // Station 0 receives the frames of this interval only after the restart of station 1.
    network.broken_links = vec![(0, 1)];
    network.run_for(SECOND);
    let late_frames = take_frames(&mut network);
    network.broken_links.clear();
    network.start(1);
    network.run_for(SECOND);
    assert!(!network.get_mesh(0).is_duplicate_id(NodeId(1)));
    late_frames.iter().for_each(|frame| inject(&mut network, &frame.bytes));
    assert!(!network.get_mesh(0).is_duplicate_id(NodeId(1)), "false duplicate ID");
}

#[test]
fn the_sink_tells_distant_nodes_with_one_id_from_a_restart() {
    let positions = [0.0, -18.0, -36.0, 18.0, 36.0].map(|x_km| [x_km, 0.0]);
    let mut network =
        Network::new(Conditions { outage_share: 0.0, ..Conditions::default() }, 1, &positions);
    network.stations[4].id = NodeId(2);
    network.start(4);
    for cycle in 0..20 {
        network.run_for(SECOND);
        if cycle % 6 == 5 {
            network.start(3);
        }
        (2..5).for_each(|index| {
            network.send(index, Destination::Sink, Priority::Background, vec![7])
        });
    }
    assert_eq!([2, 3].map(|id| network.get_mesh(0).is_duplicate_id(NodeId(id))), [true, false]);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn arbitrary_datagrams_are_rejected(bytes in proptest::collection::vec(any::<u8>(), 0..1300)) {
        let mut network = start_pair();
        let handshake_count = network.get_counter(0, "frames_unverified");
        inject(&mut network, &bytes);
        // A short header that names no session counts as unverified.
        let names = ["frames_truncated", "frames_foreign", "frames_forged", "frames_unverified"];
        let rejected_count: u64 = names.iter().map(|name| network.get_counter(0, name)).sum();
        prop_assert_eq!(rejected_count - handshake_count, 1);
    }
}
