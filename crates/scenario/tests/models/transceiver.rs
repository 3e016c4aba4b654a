use rand::SeedableRng;
use trackmesh_scenario::{BackboneConfig, RadioConfig, Transceiver};
use trackmesh_types::Instant;

use crate::{assert_near, compute_mean};

/// With the overhead of 40 bytes, this takes 800 µs at 10 Mbit/s.
const PAYLOAD_BYTES: usize = 960;
const FRAMES_PER_SECOND: usize = 1250;

/// Saturates each route for one second, and counts the frames that reach the ends of the routes.
fn count_delivered_frames(routes: &[&[usize]]) -> usize {
    enum Event {
        Ready,
        Arrival,
    }
    let mut radios = vec![Transceiver::new_radio(&RadioConfig::default()); 10];
    let mut events = std::collections::BTreeMap::new();
    let mut sequence = 0..;
    for time_us in (0..1_000_000).step_by(200) {
        for route in routes {
            events.insert((Instant(time_us), sequence.next()), (Event::Ready, *route));
        }
    }
    let mut delivered_count = 0;
    while let Some(((now, _), (event, route))) = events.pop_first() {
        let radio = &mut radios[route[0]];
        let next = match event {
            _ if now > Instant(1_000_000) => break,
            Event::Ready if route.len() == 1 => {
                delivered_count += 1;
                None
            }
            Event::Ready => {
                radio.send(now, PAYLOAD_BYTES, None).map(|t| (t, Event::Arrival, &route[1..]))
            }
            Event::Arrival => radio.receive(now, PAYLOAD_BYTES).map(|t| (t, Event::Ready, route)),
        };
        if let Some((time, event, route)) = next {
            events.insert((time, sequence.next()), (event, route));
        }
    }
    delivered_count
}

#[test]
fn a_link_carries_exactly_the_rate() {
    assert_eq!(count_delivered_frames(&[&[0, 1]]), FRAMES_PER_SECOND);
}

#[test]
fn both_directions_of_a_link_share_the_rate() {
    assert!((1..=FRAMES_PER_SECOND).contains(&count_delivered_frames(&[&[0, 1], &[1, 0]])));
}

#[test]
fn a_relay_carries_at_most_half_the_rate() {
    let delivered_count = count_delivered_frames(&[&[0, 1, 2]]);
    assert!((FRAMES_PER_SECOND / 4..=FRAMES_PER_SECOND / 2).contains(&delivered_count));
}

#[test]
fn many_senders_into_one_radio_share_the_rate() {
    let routes: [&[usize]; 4] = [&[1, 0], &[2, 0], &[3, 0], &[4, 0]];
    assert_eq!(count_delivered_frames(&routes), FRAMES_PER_SECOND);
}

#[test]
fn the_queue_is_bounded_and_idle_airtime_is_not_saved() {
    let mut radio = Transceiver::new_radio(&RadioConfig::default());
    let now = Instant(9_000_000);
    assert_eq!(radio.send(now, 1201, None), None);
    let starts: Vec<_> = (0..300).filter_map(|_| radio.send(now, PAYLOAD_BYTES, None)).collect();
    assert_eq!(starts, (0..256).map(|index| Instant(now.0 + 800 * index)).collect::<Vec<_>>());
    assert_eq!(radio.get_next_departure(now), Some(starts[1]));
    assert_eq!([now, starts[6]].map(|time| radio.get_send_queue(time).depth), [256, 250]);
    assert_eq!(
        (radio.get_counters().dropped_frames, radio.get_counters().sent_bytes),
        (45, 256_000)
    );
}

#[test]
fn the_backbone_is_full_duplex() {
    let mut backbone = Transceiver::new_backbone(&BackboneConfig::default());
    assert_eq!(backbone.send(Instant(0), PAYLOAD_BYTES, None), Some(Instant(0)));
    assert_eq!(backbone.receive(Instant(0), PAYLOAD_BYTES), Some(Instant(8)));
}

#[test]
fn the_delay_jitters_by_40_percent() {
    let radio = Transceiver::new_radio(&RadioConfig::default());
    let mut rng = rand_pcg::Pcg64Mcg::seed_from_u64(1);
    let mut delays_us: Vec<_> =
        (0..10_000).map(|_| radio.draw_delay(&mut rng).as_micros()).collect();
    delays_us.sort_unstable();
    assert!((3000..3010).contains(&delays_us[0]) && (6990..7000).contains(&delays_us[9999]));
    assert_near(compute_mean(delays_us.iter().map(|&us| us as f64)), 5000.0, 40.0);
}
