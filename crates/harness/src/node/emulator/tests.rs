//! Real loopback sockets on virtual time. Loopback queues a datagram before `send_to` returns.

use std::path::Path;

use trackmesh_scenario::FaultAction;
use trackmesh_types::FrameKind;

use super::*;

const NODE_COUNT: usize = 4;
const DELAY_US: u64 = 5_000;
/// With its overhead, a frame of this length takes 1 ms.
const FRAME_BYTES: usize = 85;
const AIRTIME_US: u64 = 1_000;

/// Node 1 is a root, and nodes 2 to 4 are radars in reach of it and of each other.
fn bind_emulators(loss: f64) -> ([Emulator; NODE_COUNT], UdpSocket) {
    bind_emulators_with(&format!("loss = {loss}"))
}

fn bind_emulators_with(radio_keys: &str) -> ([Emulator; NODE_COUNT], UdpSocket) {
    let channel_file = tempfile::NamedTempFile::new().unwrap();
    let text = format!(
        "[radio]\n{radio_keys}\noutage_share = 0\nrate_mbit_s = 1\nqueue_frames = 100\n\
         [[roots]]\nposition_km = [0, 0]\n\
         [[radars]]\nkind = 'boat'\ncount = 3\narea_km = [0, 0, 1, 1]\nspeed_mps = [0, 0]"
    );
    let scenario = Scenario::parse(&text, Path::new("test")).unwrap();
    let (placement, reservation) = Placement::reserve_loopback(NODE_COUNT).unwrap();
    let bind = |index: usize| {
        let id = NodeId(index as u16 + 1);
        let mut emulator =
            Emulator::bind(id, &scenario, &placement, channel_file.path(), Instant(0)).unwrap();
        emulator.rng = Pcg64Mcg::seed_from_u64(index as u64);
        emulator
    };
    (std::array::from_fn(bind), reservation)
}

fn send_frames(sender: &mut Emulator, now: u64, receiver: Option<u16>, frame_count: usize) {
    let kind = if receiver.is_some() { FrameKind::Data } else { FrameKind::Beacon };
    let (receiver, bytes) = (receiver.map(NodeId), vec![0; FRAME_BYTES]);
    let frame = Frame { interface: Interface::Radio, receiver, kind, bytes };
    (0..frame_count).for_each(|_| sender.send_frame(Instant(now), &frame));
}

/// Wakes `receiver` only at its own deadlines, and returns the delivery times of its data frames.
fn list_delivery_times_us(receiver: &mut Emulator) -> Vec<u64> {
    let (mut now, mut times_us) = (Instant(0), Vec::new());
    while now != Instant::NEVER {
        let mut frames = Vec::new();
        receiver.receive_frames(now, &mut frames);
        times_us.extend(frames.iter().filter(|frame| frame.arrival.is_none()).map(|_| now.0));
        now = receiver.next_deadline();
    }
    times_us
}

#[test]
fn a_unicast_takes_one_airtime_and_one_delay_and_is_not_overheard() {
    let ([mut root, mut sender, mut bystander, _], _reservation) = bind_emulators(0.0);
    send_frames(&mut sender, 0, Some(1), 1);
    let [time_us] = list_delivery_times_us(&mut root)[..] else { panic!("expected one frame") };
    assert!((DELAY_US * 6 / 10..=DELAY_US * 14 / 10).contains(&(time_us - AIRTIME_US)));
    assert_eq!(list_delivery_times_us(&mut bystander), [0; 0]);
}

#[test]
fn many_senders_cannot_beat_the_rate_of_one_receiver() {
    let ([mut root, senders @ ..], _reservation) = bind_emulators(0.0);
    senders.into_iter().for_each(|mut sender| send_frames(&mut sender, 0, Some(1), 30));
    let times_us = list_delivery_times_us(&mut root);
    assert_eq!(times_us.len(), 90);
    assert!(times_us.windows(2).all(|pair| pair[1] - pair[0] >= AIRTIME_US));
}

#[test]
fn separate_pairs_take_turns_only_on_a_shared_channel() {
    for (channel, is_expected_to_wait) in [("separate", false), ("shared", true)] {
        let ([_root, mut first, mut second, mut receiver], _reservation) =
            bind_emulators_with(&format!("loss = 0\nchannel = '{channel}'"));
        send_frames(&mut first, 0, Some(1), 50);
        send_frames(&mut second, 0, Some(4), 1);
        let [time_us] = list_delivery_times_us(&mut receiver)[..] else { panic!("expected one") };
        assert_eq!(time_us > 51 * AIRTIME_US, is_expected_to_wait, "{channel}: {time_us}");
    }
}

#[test]
fn on_a_csma_channel_unicasts_are_overheard_and_those_of_one_slot_collide() {
    let ([mut root, mut first, mut second, mut bystander], _reservation) =
        bind_emulators_with("loss = 0\nchannel = 'csma'\ncapture_ratio = 1e9");
    for now_us in (0..80).map(|index| index * 10_000) {
        send_frames(&mut first, now_us, Some(1), 1);
        send_frames(&mut second, now_us, Some(1), 1);
    }
    let received_count = list_delivery_times_us(&mut root).len();
    assert!((130..160).contains(&received_count), "{received_count}");
    assert_eq!(list_delivery_times_us(&mut bystander), [0; 0]);
    let mut overheard_frames = Vec::new();
    bystander.receive_frames(Instant(1_000_000), &mut overheard_frames);
    assert_eq!(overheard_frames.len(), received_count);
}

#[test]
fn sending_delays_receiving_and_a_full_queue_drops() {
    let ([mut root, mut relay, mut source, _], _reservation) = bind_emulators(0.0);
    send_frames(&mut relay, 0, Some(1), 120);
    send_frames(&mut source, 0, Some(2), 1);
    assert_eq!(relay.get_radio_queue(Instant(0)).depth, 100);
    assert_eq!(list_delivery_times_us(&mut relay), [101 * AIRTIME_US]);
    assert_eq!(list_delivery_times_us(&mut root).len(), 100);
}

#[test]
fn an_early_frame_is_held_and_still_waits_for_the_airtime_of_unread_beacons() {
    let ([mut root, mut neighbour, mut source, _], _reservation) = bind_emulators(0.0);
    send_frames(&mut neighbour, 0, None, 40);
    send_frames(&mut source, 20_000, Some(1), 1);
    assert!(root.hold_early_frames(Instant(20_000)));
    assert_eq!(root.received_count, 1);
    let deadline = root.next_deadline();
    assert!(!root.hold_early_frames(deadline));
    let [time_us] = list_delivery_times_us(&mut root)[..] else { panic!("expected one frame") };
    assert!(time_us > deadline.0 && root.received_count == 41, "{time_us}, {deadline:?}");
}

#[test]
fn beacons_cause_no_wake_up_but_use_airtime() {
    let ([mut root, mut first, mut second, mut source], _reservation) = bind_emulators(0.0);
    send_frames(&mut first, 0, None, 40);
    send_frames(&mut second, 0, None, 40);
    assert_eq!(list_delivery_times_us(&mut root), [0; 0]);
    send_frames(&mut source, 50_000, Some(1), 1);
    let [time_us] = list_delivery_times_us(&mut root)[..] else { panic!("expected one frame") };
    assert!(time_us > 81 * AIRTIME_US, "{time_us}");
}

#[test]
fn an_acknowledgement_causes_a_wake_up_only_if_it_is_urgent() {
    let ([mut root, mut sender, ..], _reservation) = bind_emulators(0.0);
    let (receiver, bytes) = (Some(NodeId(1)), vec![0; FRAME_BYTES]);
    let frame = Frame { interface: Interface::Radio, receiver, kind: FrameKind::Ack, bytes };
    sender.send_frame(Instant(0), &frame);
    let mut frames = Vec::new();
    root.receive_frames(Instant(0), &mut frames);
    assert_eq!(root.next_deadline(), Instant::NEVER);
    root.is_deferrable_urgent = true;
    let delivery_time = root.next_deadline();
    root.receive_frames(Instant(100_000), &mut frames);
    assert_eq!(frames.pop().and_then(|frame| frame.arrival), Some(delivery_time));
}

#[test]
fn a_focused_network_has_the_links_of_the_whole_one() {
    let scenario = Scenario::load("reference").unwrap();
    let faults = LinkFaults::default();
    for id in [1, 100, 500].map(NodeId) {
        let mut networks = [None, Some(id)].map(|focus| Network::with_focus(&scenario, focus));
        for step in [0, 1, 2, 90] {
            let [expected, actual] = networks.each_mut().map(|network| {
                network.advance_to(step);
                let time = Instant(u64::from(step) * 1_000_000 + 300_000);
                let compute_loss =
                    |to| network.compute_loss(Interface::Radio, id, to, time, &faults);
                let losses: Vec<_> = (1..=605).map(NodeId).map(compute_loss).collect();
                (network.list_in_reach(id), network.list_audible_senders(id), losses)
            });
            assert_eq!(actual, expected);
        }
    }
}

#[test]
fn loss_and_partitions_apply() {
    let ([mut root, mut sender, mut cut_sender, _], _reservation) = bind_emulators(0.5);
    send_frames(&mut sender, 0, Some(1), 100);
    assert!((35..=65).contains(&list_delivery_times_us(&mut root).len()));
    cut_sender.link_faults.add(&FaultAction::Partition { one_way: true }, &[NodeId(3)]);
    send_frames(&mut cut_sender, 200_000, Some(1), 100);
    assert_eq!(list_delivery_times_us(&mut root), [0; 0]);
}
