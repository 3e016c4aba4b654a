//! A TTM feed across steps of the wall clock, pauses, restarts and closed connections.

use std::{
    io::Write,
    net::{TcpListener, UdpSocket},
};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use trackmesh_types::Cycle;

use super::*;
use crate::feed::config::MAX_NODE_ID;

pub fn open_ttm_feed(text: &str) -> SensorFeed {
    let config: SensorFeedConfig = toml::from_str(text).unwrap();
    SensorFeed::open(NodeId(17), &config, Box::new(NmeaDecoder::new(&config.sensor))).unwrap()
}

struct Driver {
    feed: SensorFeed,
    wall_error_s: f64,
}

impl Driver {
    fn new(scan_period_s: u32) -> Self {
        Self::open_input("udp://127.0.0.1:0", scan_period_s)
    }

    fn open_input(input: &str, scan_period_s: u32) -> Self {
        let text = format!(
            "input = '{input}'
            sensor = {{ range_km = 20, scan_period_s = {scan_period_s}, position = [63, 4] }}"
        );
        Self { feed: open_ttm_feed(&text), wall_error_s: 0.0 }
    }

    /// Sends a stationary target that lies `range_nm` north of the sensor.
    fn send_target(&self, range_nm: f64) {
        self.send_sentence(&format!("RATTM,1,{range_nm},0,T,0,0,T,,,N,,T"));
    }

    fn send_sentence(&self, body: &str) {
        let (_, port @ Port::Udp(socket, _)) = &self.feed.ports[0] else { panic!("not UDP") };
        let sentence = format!("${body}*{:02X}\r\n", body.bytes().fold(0, |sum, byte| sum ^ byte));
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        sender.send_to(sentence.as_bytes(), socket.local_addr().unwrap()).unwrap();
        let entry = PollFd::new(port.get_descriptor().unwrap(), PollFlags::POLLIN);
        poll(&mut [entry], PollTimeout::from(60_000u16)).unwrap();
    }

    /// Returns the generation plus 1, the age in seconds and the range in 0.01 NM of each listed track.
    fn poll_tracks(&mut self, time_s: u64) -> Option<Vec<[i64; 3]>> {
        let network_time = Cycle(1_800_000_000 + time_s).start_time();
        let wall = network_time.add_seconds(self.wall_error_s);
        let now = Now { monotonic: Instant(time_s * 1_000_000), wall };
        self.feed.poll_inputs(now, network_time).into_iter().find_map(|input| {
            let Input::TrackList(list) = input else { return None };
            assert_eq!(list.time, wall);
            let tracks = list.tracks.iter().map(|track| {
                let range_m = track.position.to_ecef().distance_m(list.sensor_position.to_ecef());
                [f64::from(track.generation + 1), wall.seconds_since(track.time), range_m / 18.52]
                    .map(|value| value.round() as i64)
            });
            Some(tracks.collect())
        })
    }
}

#[test]
fn a_step_of_the_wall_clock_changes_no_track() {
    for step_s in [-600.0, -3.0, 600.0] {
        let mut driver = Driver::new(2);
        driver.poll_tracks(0);
        driver.send_target(1.0);
        assert_eq!(driver.poll_tracks(1).unwrap(), [[1, 0, 100]]);
        driver.wall_error_s = step_s;
        assert_eq!(driver.poll_tracks(2).unwrap(), [[1, 1, 100]]);
        driver.send_target(1.02);
        assert_eq!(driver.poll_tracks(3).unwrap(), [[1, 0, 102]]);
    }
}

#[test]
fn a_pause_of_the_node_ends_no_track_and_hides_no_reuse_of_a_number() {
    for (pause_s, range_nm) in [(30, 1.22), (590, 2.3), (590, 2.64)] {
        let mut driver = Driver::new(2);
        driver.send_target(1.0);
        driver.poll_tracks(0);
        assert_eq!(driver.poll_tracks(pause_s).unwrap(), [[1, pause_s as i64, 100]]);
        driver.send_target(range_nm);
        let expected = [2, 0, (range_nm * 100.0).round() as i64];
        assert_eq!(driver.poll_tracks(pause_s + 1).unwrap(), [expected]);
    }
}

#[test]
fn a_source_continues_across_a_pause_at_its_prediction() {
    for (pause_s, range_nm) in [(4, 1.1), (590, 1.02)] {
        let mut driver = Driver::new(2);
        driver.send_target(1.0);
        driver.poll_tracks(0);
        driver.poll_tracks(pause_s);
        driver.send_target(range_nm);
        let expected = [1, 0, (range_nm * 100.0).round() as i64];
        assert_eq!(driver.poll_tracks(pause_s + 1).unwrap(), [expected]);
        let is_empty = |delay_s: &u64| driver.poll_tracks(pause_s + delay_s).unwrap().is_empty();
        assert_eq!((2..20).find(is_empty), Some(8));
    }
}

#[test]
fn a_track_without_an_update_ends_three_scans_after_a_pause() {
    let mut driver = Driver::new(2);
    driver.send_target(1.0);
    driver.poll_tracks(0);
    assert_eq!((30..40).find(|&time_s| driver.poll_tracks(time_s).unwrap().is_empty()), Some(37));
}

#[test]
fn the_first_list_waits_for_most_of_a_slow_scan() {
    let mut driver = Driver::new(10);
    let now = Now { monotonic: Instant(0), wall: Cycle(1_800_000_000).start_time() };
    let inputs = driver.feed.poll_inputs(now, now.wall);
    assert!(matches!(inputs[..], [Input::FeedWarmup { until: Instant(8_000_000) }]));
    driver.send_target(1.0);
    assert_eq!((0..20).find(|&time_s| driver.poll_tracks(time_s).is_some()), Some(8));
}

#[test]
fn a_number_reused_in_a_short_pause_names_a_new_source() {
    check_reuse_in_short_pause(true);
}

/// The receive buffer has overflowed, so an end may be missing. If the target has manoeuvred
/// instead, the root merge decides whether the new source resumes its track.
#[test]
fn a_number_reused_in_lost_input_names_a_new_source() {
    check_reuse_in_short_pause(false);
}

fn check_reuse_in_short_pause(is_end_received: bool) {
    let mut driver = Driver::new(10);
    driver.send_target(1.0);
    (0..10).for_each(|time_s| drop(driver.poll_tracks(time_s)));
    driver.send_target(1.0);
    assert_eq!(driver.poll_tracks(10).unwrap(), [[1, 0, 100]]);
    if is_end_received {
        driver.send_sentence("RATTM,1,1,0,T,0,0,T,,,N,,L");
    }
    driver.poll_tracks(25);
    driver.send_target(1.22);
    assert_eq!(driver.poll_tracks(26).unwrap(), [[2, 0, 122]]);
}

/// A TCP server sends number 1 at 1 NM, closes the connection, and sends it at `range_nm` after
/// `gap_s`. Returns whether the source continues. A scan takes 3 s.
fn is_continued_after_close(gap_s: u64, range_nm: f64) -> bool {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut driver = Driver::open_input(&format!("tcp://{}", listener.local_addr().unwrap()), 3);
    let send_and_close = |driver: &Driver, range_nm: f64| {
        let mut server = listener.accept().unwrap().0;
        write!(server, "$RATTM,1,{range_nm},0,T,0,0,T,,,N,,T\r\n").unwrap();
        drop(server);
        let flags = PollFlags::from_bits_retain(nix::libc::POLLRDHUP);
        let entry = PollFd::new(driver.feed.ports[0].1.get_descriptor().unwrap(), flags);
        poll(&mut [entry], PollTimeout::from(60_000u16)).unwrap();
    };
    driver.poll_tracks(0);
    send_and_close(&driver, 1.0);
    for time_s in 1..=gap_s {
        assert_eq!(driver.poll_tracks(time_s).unwrap().len(), 1);
    }
    send_and_close(&driver, range_nm);
    driver.poll_tracks(gap_s + 1).unwrap() == [[1, 0, (range_nm * 100.0).round() as i64]]
}

#[test]
fn a_closed_connection_hides_no_reuse_of_a_number() {
    for gap_s in [3, 4, 6] {
        assert!(!is_continued_after_close(gap_s, 1.164), "another target continues the source");
        assert!(is_continued_after_close(gap_s, 1.1), "a manoeuvre within the error ends it");
    }
}

#[test]
fn a_silent_connection_hides_no_reuse_of_a_number() {
    for (range_nm, is_continued) in [(1.02, true), (1.18, false)] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut driver =
            Driver::open_input(&format!("tcp://{}", listener.local_addr().unwrap()), 8);
        let accept_and_send = |driver: &Driver, range_nm: f64| {
            let mut server = listener.accept().unwrap().0;
            server
                .write_all(format!("$RATTM,1,{range_nm},0,T,0,0,T,,,N,,T\r\n").as_bytes())
                .unwrap();
            let entry =
                PollFd::new(driver.feed.ports[0].1.get_descriptor().unwrap(), PollFlags::POLLIN);
            poll(&mut [entry], PollTimeout::from(60_000u16)).unwrap();
            server
        };
        driver.poll_tracks(0);
        let _silent_server = accept_and_send(&driver, 1.0);
        (1..=16).for_each(|time_s| _ = driver.poll_tracks(time_s));
        let _server = accept_and_send(&driver, range_nm);
        let continued_tracks = [[1, 0, (range_nm * 100.0).round() as i64]];
        assert_eq!(driver.poll_tracks(17).unwrap() == continued_tracks, is_continued);
    }
}

#[test]
fn a_second_sender_is_a_further_radar_with_its_own_warmup() {
    let mut driver = Driver::new(4);
    (0..5).for_each(|time_s| drop(driver.poll_tracks(time_s)));
    driver.send_target(1.0);
    driver.poll_tracks(5);
    driver.send_sentence("IITTM,1,2,0,T,0,0,T,,,N,,T");
    assert_eq!(driver.poll_tracks(6).unwrap(), [[1, 1, 100]]);
    let inputs = driver.feed.take_further_inputs();
    assert!(matches!(
        inputs[..],
        [(NodeId(10_017), Input::FeedWarmup { until: Instant(8_000_000) })]
    ));
    (7..9).for_each(|time_s| drop(driver.poll_tracks(time_s)));
    let inputs = driver.feed.take_further_inputs();
    assert!(
        matches!(&inputs[1], (NodeId(10_017), Input::TrackList(list)) if list.tracks.len() == 1)
    );
}

#[test]
fn further_ids_replace_the_default_ones_and_must_be_unique() {
    let parse_config = |ids: &str| -> SensorFeedConfig {
        let text = format!(
            "input = 'udp://127.0.0.1:0'\nfurther_ids = {ids}\nsensor = {{ range_km = 1, scan_period_s = 1 }}"
        );
        toml::from_str(&text).unwrap()
    };
    assert_eq!(parse_config("[18]").list_radar_ids(NodeId(17))[..3], [17, 18, 20_017].map(NodeId));
    for ids in ["[17]", "[0]", "[18, 18]", "[20017]", "[1, 2, 3, 4, 5, 6, 7, 8]"] {
        assert!(parse_config(ids).check_further_ids(NodeId(17)).is_err(), "{ids}");
    }
    let config = parse_config("[]");
    assert!((1..=MAX_NODE_ID).all(|id| config.check_further_ids(NodeId(id)).is_ok()));
}

/// Runs a node that hears `talkers` in this order each second, and returns the radar ID of each.
fn list_radars_after_start(
    directory: &Path,
    has_alignment: bool,
    talkers: &[&str],
) -> Vec<Option<u16>> {
    let mut driver = Driver::new(1);
    driver.feed.keep_senders(directory, has_alignment);
    let mut radar_ids = vec![None; talkers.len()];
    for time_s in 0..16 {
        let time = Cycle(1_800_000_000 + time_s).start_time();
        let now = Now { monotonic: Instant(time_s * 1_000_000), wall: time };
        let mut inputs = Vec::new();
        for (number, talker) in talkers.iter().enumerate() {
            driver.send_sentence(&format!("{talker}TTM,{number},1,0,T,0,0,T,,,N,,T"));
            inputs
                .extend(driver.feed.poll_inputs(now, time).into_iter().map(|it| (NodeId(17), it)));
        }
        for (id, input) in inputs.into_iter().chain(driver.feed.take_further_inputs()) {
            let Input::TrackList(list) = input else { continue };
            assert!(id == NodeId(17) || !list.tracks.is_empty(), "radar {id} has no sender");
            list.tracks.iter().for_each(|track| radar_ids[usize::from(track.number)] = Some(id.0));
        }
        if let Some(write) = driver.feed.sender_file.as_mut().and_then(|it| it.pending_write.take())
        {
            write.join().unwrap().unwrap();
        }
    }
    radar_ids
}

#[test]
fn each_sender_keeps_its_radar_id_through_restarts_in_any_order() {
    let directory = tempfile::tempdir().unwrap();
    let starts: [(bool, &[&str], &[u16]); 6] = [
        (true, &["RA", "II", "AR"], &[17, 10_017, 20_017]),
        (true, &["AR", "II", "RA"], &[20_017, 10_017, 17]),
        (true, &["AR"], &[20_017]),
        // A new sender takes the ID of a silent one, but not the one with a declared alignment.
        (true, &["XX", "AR"], &[10_017, 20_017]),
        (false, &["YY", "RA"], &[10_017, 17]),
        (false, &["ZZ"], &[17]),
    ];
    for (has_alignment, talkers, expected) in starts {
        let radar_ids = list_radars_after_start(directory.path(), has_alignment, talkers);
        assert_eq!(radar_ids, Vec::from_iter(expected.iter().copied().map(Some)), "{talkers:?}");
    }
}

#[test]
fn the_track_of_a_unit_without_a_fix_keeps_the_time_and_the_velocity_of_the_last_one() {
    let text = "input = 'udp://127.0.0.1:0'\nsensor = { range_km = 20, scan_period_s = 1 }";
    let feed = open_ttm_feed(text);
    let (_, Port::Udp(socket, _)) = &feed.ports[0] else { panic!("not UDP") };
    let socket = socket.try_clone().unwrap();
    let unit = toml::from_str("domain = 'surface'").unwrap();
    let mut feed = crate::feed::add_unit_track(Box::new(feed), Some(&unit));
    let mut last_track = None;
    for time_s in 0..40 {
        if time_s <= 5 {
            let sentence = format!("$GPRMC,,A,6300.0{time_s},N,00400.0,E,36,0,,,,A\r\n");
            socket.send_to(sentence.as_bytes(), socket.local_addr().unwrap()).unwrap();
            let entry = PollFd::new(std::os::fd::AsFd::as_fd(&socket), PollFlags::POLLIN);
            poll(&mut [entry], PollTimeout::from(60_000u16)).unwrap();
        }
        let time = Cycle(1_800_000_000 + time_s).start_time();
        let now = Now { monotonic: Instant(time_s * 1_000_000), wall: time };
        for input in feed.poll_inputs(now, time) {
            if let Input::TrackList(list) = input {
                last_track = list.tracks.last().copied();
            }
        }
    }
    let track = last_track.unwrap();
    assert_eq!(track.time, Cycle(1_800_000_005).start_time());
    assert!((track.velocity_mps[1] - 18.5).abs() < 0.2, "{track:?}");
}
