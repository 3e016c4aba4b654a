use std::sync::atomic::AtomicU64;

use trackmesh_scenario::{ChannelModel, RadioConfig, SharedChannel, Transceiver};
use trackmesh_types::{Instant, NodeId};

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
