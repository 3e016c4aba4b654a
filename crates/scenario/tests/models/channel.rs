use std::{collections::BTreeSet, ops::Range, path::Path, sync::atomic::AtomicU64};

use trackmesh_scenario::{
    ChannelModel, Network, RadioConfig, Scenario, SharedChannel, Transceiver,
};
use trackmesh_types::{Instant, NodeId, SendQueue};

/// With the overhead of 40 bytes, these take 800 and 80 µs at 10 Mbit/s.
const LONG_BYTES: usize = 960;
const SHORT_BYTES: usize = 60;
const RADIO_COUNT: usize = 3;

/// Nodes 1 to 3 in a row. The outer ones do not hear each other.
struct Row {
    table: Vec<AtomicU64>,
    radios: Vec<Transceiver>,
}

impl Row {
    fn new() -> Self {
        let config = RadioConfig { channel: ChannelModel::Shared, ..RadioConfig::default() };
        Self {
            table: (0..RADIO_COUNT * (1 + config.queue_frames))
                .map(|_| AtomicU64::new(0))
                .collect(),
            radios: vec![Transceiver::new_radio(&config); RADIO_COUNT],
        }
    }

    /// Returns the start of the frame in microseconds.
    fn send_frame(&mut self, id: u16, now_us: u64, payload_bytes: usize) -> u64 {
        let audible_senders: &[_] = if id == 2 { &[NodeId(1), NodeId(3)] } else { &[NodeId(2)] };
        let (table, sender) = (&self.table, NodeId(id));
        let channel = SharedChannel { table, node_count: RADIO_COUNT, sender, audible_senders };
        let radio = &mut self.radios[usize::from(id) - 1];
        radio.send(Instant(now_us), payload_bytes, Some(channel)).unwrap().0
    }
}

#[test]
fn only_senders_that_hear_each_other_take_turns() {
    // The second start lies just below the time at which the slots wrap around.
    for start_us in [0, (1 << 38) - 900] {
        let mut row = Row::new();
        let starts_us = [1, 3, 2, 1].map(|id| row.send_frame(id, start_us, LONG_BYTES) - start_us);
        assert_eq!(starts_us, [0, 0, 800, 1600]);
    }
}

#[test]
fn a_frame_takes_the_first_gap_that_is_long_enough() {
    for (payload_bytes, expected_us) in [(SHORT_BYTES, 800), (LONG_BYTES, 1800)] {
        let mut row = Row::new();
        row.send_frame(1, 0, LONG_BYTES);
        row.send_frame(3, 1000, LONG_BYTES);
        assert_eq!(row.send_frame(2, 0, payload_bytes), expected_us);
    }
}

#[test]
fn a_radio_receives_while_it_waits_for_a_gap_but_not_while_it_sends() {
    let mut row = Row::new();
    (0..3).for_each(|_| _ = row.send_frame(1, 0, LONG_BYTES));
    assert_eq!(row.send_frame(2, 0, LONG_BYTES), 2400);
    assert_eq!(row.radios[1].receive(Instant(100), LONG_BYTES), Some(Instant(900)));
    assert_eq!(row.radios[1].receive(Instant(2000), LONG_BYTES), Some(Instant(4000)));
}

/// Replicas at fixed positions on one CSMA channel.
struct CsmaLine {
    network: Network,
    table: Vec<AtomicU64>,
    radios: Vec<Transceiver>,
}

impl CsmaLine {
    fn new(positions_km: [f64; RADIO_COUNT]) -> Self {
        let roots = positions_km.map(|x_km| format!("[[roots]]\nposition_km = [{x_km}, 0]\n"));
        let text =
            format!("[radio]\nchannel = 'csma'\nframe_overhead_us = 200\n{}", roots.concat());
        let scenario = Scenario::parse(&text, Path::new("test")).unwrap();
        let word_count = SharedChannel::count_table_words(&scenario).unwrap();
        Self {
            network: Network::new(&scenario),
            table: (0..word_count).map(|_| AtomicU64::new(0)).collect(),
            radios: vec![Transceiver::new_radio(&scenario.radio); RADIO_COUNT],
        }
    }

    /// Returns the airtime of a frame of `LONG_BYTES`.
    fn send_frame(&mut self, id: u16, now_us: u64) -> Range<Instant> {
        let (table, sender) = (&self.table, NodeId(id));
        let audible_senders = &self.network.list_audible_senders(sender);
        let channel = SharedChannel { table, node_count: RADIO_COUNT, sender, audible_senders };
        let radio = &mut self.radios[usize::from(id) - 1];
        let start = radio.send(Instant(now_us), LONG_BYTES, Some(channel)).unwrap();
        radio.get_collision_window(start, LONG_BYTES).unwrap()
    }

    fn has_collision(&self, listener: u16, origin: u16, airtime: &Range<Instant>) -> bool {
        let (table, sender) = (&self.table, NodeId(listener));
        let audible_senders = &self.network.list_audible_senders(sender);
        let channel = SharedChannel { table, node_count: RADIO_COUNT, sender, audible_senders };
        channel.has_collision(&self.network, NodeId(origin), airtime.clone())
    }
}

#[test]
fn frames_of_hidden_senders_collide_unless_one_is_nearer_by_the_capture_ratio() {
    // The distances of the outer nodes from the middle one have the ratios 1.75 and 1.82.
    for (middle_km, second_start_us, expected) in
        [(12.0, 800, [true, true]), (11.7, 800, [false, true]), (12.0, 1135, [false, false])]
    {
        let mut line = CsmaLine::new([0.0, middle_km, 33.0]);
        let frames = [(1, line.send_frame(1, 0)), (3, line.send_frame(3, second_start_us))];
        assert_eq!(frames.map(|(id, airtime)| line.has_collision(2, id, &airtime)), expected);
    }
}

#[test]
fn neighbours_collide_only_in_one_backoff_slot_and_then_do_not_receive_each_other() {
    let mut line = CsmaLine::new([0.0, 1.0, 2.0]);
    let (mut backoffs_us, mut collision_count) = (BTreeSet::new(), 0);
    for now_us in (0..1600).map(|index| index * 10_000) {
        let [first, second] = [1, 3].map(|id| line.send_frame(id, now_us));
        assert_eq!(first.end.0 - first.start.0, 1000);
        backoffs_us.insert(first.start.0 - now_us);
        let is_same_slot = first.start == second.start;
        assert!(is_same_slot || second.start >= first.end);
        assert_eq!([2, 3].map(|id| line.has_collision(id, 1, &first)), [is_same_slot; 2]);
        assert_eq!(line.radios[0].get_send_queue(Instant(now_us)), SendQueue::default());
        collision_count += usize::from(is_same_slot);
    }
    assert_eq!(backoffs_us, (0..16).map(|slot| slot * 9).collect());
    assert!((70..130).contains(&collision_count), "{collision_count} of 1600");
}
