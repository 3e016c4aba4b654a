//! Which tracks are listed when several senders of one feed hold the same or nearby targets.

use trackmesh_ingest::sensor::Sensor;

use crate::support::*;

/// A track number, whose hundreds are the SIC, and the east position, north position and north
/// velocity of its observation, in m and m/s. Without them, the track coasts.
type Record = (u16, Option<[i32; 3]>);

/// A sensor with a scan period of 2 s, and the time of its next scan.
struct Feed {
    sensor: Sensor,
    seconds: u32,
}

impl Feed {
    fn new() -> Self {
        Self { sensor: create_fixed_sensor(), seconds: 0 }
    }

    fn add_record(&mut self, number: u16, [east_m, north_m, speed_mps]: [i32; 3], status: &[u8]) {
        let mut bytes = build_datagram((number / 100) as u8, self.seconds.into(), status);
        bytes[10..13].copy_from_slice(&(2 * east_m).to_be_bytes()[1..]);
        bytes[13..16].copy_from_slice(&(2 * north_m).to_be_bytes()[1..]);
        bytes[16..20].copy_from_slice(&[0, 4 * speed_mps as i16].map(i16::to_be_bytes).concat());
        bytes[20..22].copy_from_slice(&number.to_be_bytes());
        self.sensor.add_asterix_datagram(get_time(self.seconds.into()), &bytes).unwrap();
    }

    /// Sends `records` in each of `scan_count` scans, and returns the numbers of the last list.
    fn run_scans(&mut self, scan_count: u32, records: &[Record]) -> Vec<u16> {
        let mut tracks = Vec::new();
        for _ in 0..scan_count {
            for &(number, state) in records {
                let status = if state.is_some() { CONFIRMED } else { COASTING };
                self.add_record(number, state.unwrap_or_default(), status);
            }
            tracks = list_tracks(&mut self.sensor, f64::from(self.seconds) + 1.5);
            self.seconds += 2;
        }
        tracks.iter().map(|track| track.number).collect()
    }
}

const SHIP: Option<[i32; 3]> = Some([0, 5000, 0]);
/// Its velocity is outside every gate of `SHIP`.
const DEPARTING_SHIP: Option<[i32; 3]> = Some([0, 5000, 30]);

/// Returns a feed whose track 101 coasts, while track 201 has seen their ship depart.
fn create_feed_after_departure() -> Feed {
    let mut feed = Feed::new();
    assert_eq!(feed.run_scans(5, &[(101, SHIP), (201, SHIP)]), [101]);
    assert_eq!(feed.run_scans(1, &[(101, None), (201, SHIP)]), [201]);
    assert_eq!(feed.run_scans(3, &[(101, None), (201, DEPARTING_SHIP)]), [201]);
    feed
}

#[test]
fn only_an_observation_separates_a_coasting_duplicate_from_its_original() {
    for (state, expected) in [(DEPARTING_SHIP, &[201][..]), (SHIP, &[101, 201])] {
        let mut feed = create_feed_after_departure();
        assert_eq!(feed.run_scans(1, &[(101, state), (201, DEPARTING_SHIP)]), expected);
    }
}

#[test]
fn a_superseded_track_does_not_double_a_target_that_either_sender_renumbers() {
    let mut feed = create_feed_after_departure();
    let records = [(101, None), (102, DEPARTING_SHIP), (201, DEPARTING_SHIP)];
    assert_eq!(feed.run_scans(2, &records), [201]);
    assert_eq!(feed.run_scans(5, &records[..2]), [102]);

    let mut feed = create_feed_after_departure();
    feed.add_record(201, [0; 3], LAST);
    assert_eq!(feed.run_scans(2, &[(101, None), (202, DEPARTING_SHIP)]), [202]);
    assert_eq!(feed.run_scans(5, &[(101, DEPARTING_SHIP)]), [101]);
}

#[test]
fn a_coasting_duplicate_within_its_gates_replaces_an_ended_original() {
    let mut feed = Feed::new();
    feed.run_scans(5, &[(101, SHIP), (201, SHIP)]);
    assert_eq!(feed.run_scans(2, &[(101, SHIP), (201, None)]), [101]);
    feed.add_record(101, [0; 3], LAST);
    assert_eq!(feed.run_scans(1, &[(201, None)]), [201]);
}

#[test]
fn neighbours_keep_their_pairs_when_each_is_missed_by_another_sender() {
    let (mut feed, neighbour) = (Feed::new(), Some([250, 5000, 0]));
    let records = [(101, SHIP), (102, neighbour), (201, SHIP), (202, neighbour)];
    let miss_tracks = |numbers: &[u16]| {
        records.map(|(number, state)| (number, state.filter(|_| !numbers.contains(&number))))
    };
    assert_eq!(feed.run_scans(5, &records), [101, 102]);
    assert_eq!(feed.run_scans(1, &miss_tracks(&[102])), [101, 202]);
    assert_eq!(feed.run_scans(1, &miss_tracks(&[101, 202])), [102, 201]);
    assert_eq!(feed.run_scans(1, &records), [102, 201]);
}

#[test]
fn the_track_that_was_listed_first_stays_listed_when_a_pair_forms() {
    let (mut feed, other) = (Feed::new(), (100, Some([3000, 0, 0])));
    feed.run_scans(5, &[other, (201, SHIP)]);
    assert_eq!(feed.run_scans(1, &[other, (101, DEPARTING_SHIP), (201, SHIP)]), [100, 101, 201]);
    assert_eq!(feed.run_scans(1, &[other, (101, SHIP), (201, SHIP)]), [100, 201]);
}

#[test]
fn the_second_observation_decides_on_a_new_track_just_outside_the_gates() {
    let outlier = Some([0, 5000, 4]);
    for (state, expected) in [(SHIP, &[101][..]), (outlier, &[101, 201]), (None, &[101, 201])] {
        let mut feed = Feed::new();
        feed.run_scans(5, &[(101, SHIP)]);
        assert_eq!(feed.run_scans(1, &[(101, SHIP), (201, outlier)]), [101]);
        assert_eq!(feed.run_scans(1, &[(101, SHIP), (201, state)]), expected);
    }
}

#[test]
fn distant_ships_of_two_senders_are_resolved_in_range() {
    for (east_m, range_offset_m, expected_count) in [(0, 600, 2), (600, 0, 1), (300, 150, 1)] {
        let records =
            [(101, Some([0, 35_000, 0])), (201, Some([east_m, 35_000 + range_offset_m, 0]))];
        assert_eq!(Feed::new().run_scans(2, &records).len(), expected_count, "{records:?}");
    }
}

#[test]
fn a_passing_boat_does_not_hide_the_coasting_track_of_another_sender() {
    let mut feed = Feed::new();
    for scan in 0..200 {
        let records = [(101, SHIP.filter(|_| scan < 5)), (201, Some([0, 4600 + 4 * scan, 2]))];
        assert_eq!(feed.run_scans(1, &records), [101, 201], "scan {scan}");
    }
}

#[test]
fn a_boat_that_is_acquired_later_does_not_hide_the_coasting_track_of_another_sender() {
    let mut feed = Feed::new();
    feed.run_scans(5, &[(101, SHIP)]);
    feed.run_scans(5, &[(101, None)]);
    for scan in 0..200 {
        let records = [(101, None), (201, Some([0, 4700 + 4 * scan, 2]))];
        assert_eq!(feed.run_scans(1, &records), [101, 201], "scan {scan}");
    }
}

/// Returns the final track count of an air sensor with scans of 12 s. Each record has a time in s, a
/// sender, a speed in m/s and a course in degrees. Every target is 20 km north at the last time.
fn count_crossing_tracks(records: &[(f64, u8, f64, f64)]) -> Option<usize> {
    let config = serde_json::json!({
        "position": [63, -4.5], "range_km": 60, "scan_period_s": 12, "domain": "air"
    });
    let mut sensor = Sensor::new(serde_json::from_value(config).unwrap());
    let mut track_count = None;
    for &(seconds, sender, speed_mps, course_deg) in records {
        let distance_km = speed_mps * (seconds - records.last()?.0) / 1e3;
        let (sine, cosine) = course_deg.to_radians().sin_cos();
        let [east_km, north_km] = [distance_km * sine, 20.0 + distance_km * cosine];
        let body = format!(
            "RATTM,{sender},{:.3},{:.2},T,{:.1},{course_deg:.1},T,,,K,,T",
            east_km.hypot(north_km),
            east_km.atan2(north_km).to_degrees().rem_euclid(360.0),
            3.6 * speed_mps,
        );
        add_bytes(&mut sensor, seconds, &format!("127.0.0.{sender}:1"), &build_line(&body))
            .unwrap();
        track_count = count_tracks(&mut sensor, seconds);
    }
    track_count
}

#[test]
fn the_turn_allowance_admits_no_speed_difference() {
    assert_eq!(count_crossing_tracks(&[(0.0, 1, 150.0, 90.0), (10.0, 2, 100.0, 90.0)]), Some(2));
}

#[test]
fn the_turn_allowance_pairs_no_new_track_with_a_coasting_one() {
    for (course_deg, expected_count) in [(60.0, 2), (90.0, 1)] {
        let records = [(0.0, 1, 50.0, 90.0), (20.0, 2, 50.0, course_deg)];
        assert_eq!(count_crossing_tracks(&records), Some(expected_count));
    }
}

#[test]
fn the_turn_allowance_pairs_no_two_listed_tracks() {
    let records = [(0.0, 2, 150.0, 60.0), (2.0, 1, 150.0, 90.0), (12.0, 2, 150.0, 60.0)];
    assert_eq!(count_crossing_tracks(&records), Some(2));
}

#[test]
fn a_target_of_three_senders_is_listed_once_whichever_of_them_coast() {
    let mut feed = Feed::new();
    feed.run_scans(20, &[(101, SHIP), (201, SHIP), (301, SHIP)]);
    for mask in (0..8).flat_map(|first| (0..8).flat_map(move |second| [7, 7, first, second])) {
        let records = [0, 1, 2].map(|bit| (101 + 100 * bit, SHIP.filter(|_| mask >> bit & 1 == 1)));
        assert_eq!(feed.run_scans(1, &records).len(), 1, "{records:?}");
    }
}

#[test]
fn neighbours_that_two_senders_acquire_in_opposite_orders_are_both_listed() {
    let (mut feed, neighbour) = (Feed::new(), Some([130, 5000, 0]));
    let records = [(101, SHIP), (202, neighbour), (201, SHIP), (102, neighbour)];
    for count in 1..records.len() {
        feed.run_scans(2, &records[..count]);
    }
    let numbers = feed.run_scans(1, &records);
    assert!(matches!(numbers[..], [first, second] if first % 100 != second % 100), "{numbers:?}");
}

#[test]
fn an_aircraft_that_turns_between_the_slow_scans_of_two_senders_is_listed_once() {
    let config = serde_json::json!({
        "position": [63, -4.5], "range_km": 60, "scan_period_s": 12, "domain": "air"
    });
    let mut sensor = Sensor::new(serde_json::from_value(config).unwrap());
    let (speed_mps, turn_rad_s) = (100.0, 3_f64.to_radians());
    for (seconds, address) in [(0.0, "127.0.0.1:1"), (10.0, "127.0.0.2:1")] {
        let (course_rad, radius_m) = (turn_rad_s * seconds, speed_mps / turn_rad_s);
        let [east_m, north_m] = [-radius_m * course_rad.cos(), 2e4 + radius_m * course_rad.sin()];
        let body = format!(
            "RATTM,1,{:.3},{:.2},T,{:.1},{:.1},T,,,K,,T",
            east_m.hypot(north_m) / 1e3,
            east_m.atan2(north_m).to_degrees().rem_euclid(360.0),
            3.6 * speed_mps,
            course_rad.to_degrees()
        );
        add_bytes(&mut sensor, seconds, address, &build_line(&body)).unwrap();
    }
    assert_eq!(count_tracks(&mut sensor, 10.0), Some(1));
}

/// The records equal those of one ship and a range bias between the senders.
#[test]
#[should_panic(expected = "a ship is not listed")]
fn distinct_ships_within_the_gates_of_two_senders_are_both_listed() {
    let records = [(101, Some([0, 20_000, 0])), (201, Some([0, 20_350, 0]))];
    assert_eq!(Feed::new().run_scans(5, &records), [101, 201], "a ship is not listed");
}

/// The records equal those of two ships, each of which one sender holds.
#[test]
#[should_panic(expected = "the ship is listed twice")]
fn a_range_bias_between_two_senders_doubles_no_ship() {
    let records = [(101, Some([0, 35_000, 0])), (201, Some([0, 35_400, 0]))];
    assert_eq!(Feed::new().run_scans(5, &records), [101], "the ship is listed twice");
}

/// Its first record equals an outlier of the other ship.
#[test]
#[should_panic(expected = "the new ship is not listed")]
fn a_new_ship_just_outside_the_gates_is_listed_in_its_first_scan() {
    let mut feed = Feed::new();
    let records = [(101, Some([0, 35_000, 0])), (201, Some([850, 35_000, 0]))];
    feed.run_scans(5, &records[..1]);
    assert_eq!(feed.run_scans(1, &records), [101, 201], "the new ship is not listed");
}

#[test]
#[should_panic(expected = "the ship is listed twice")]
fn a_wrong_first_velocity_beside_a_coasting_track_doubles_no_ship() {
    let mut feed = Feed::new();
    feed.run_scans(5, &[(101, SHIP)]);
    feed.run_scans(1, &[(101, None), (201, DEPARTING_SHIP)]);
    assert_eq!(feed.run_scans(5, &[(101, None), (201, SHIP)]).len(), 1, "the ship is listed twice");
}

#[test]
#[should_panic(expected = "the ship is listed twice")]
fn a_track_that_coasts_on_a_wrong_velocity_doubles_no_ship() {
    let mut feed = Feed::new();
    assert_eq!(feed.run_scans(5, &[(101, SHIP), (201, SHIP)]), [101]);
    feed.run_scans(1, &[(101, DEPARTING_SHIP), (201, SHIP)]);
    assert_eq!(feed.run_scans(5, &[(101, None), (201, SHIP)]).len(), 1, "the ship is listed twice");
}
