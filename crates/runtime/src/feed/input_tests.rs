//! Backlogs and sender addresses, on loopback sockets.

use std::{
    io::Write,
    net::{SocketAddr, TcpListener, UdpSocket},
};

use nix::{
    poll::{PollFd, PollFlags, PollTimeout, poll},
    sys::termios,
};
use proptest::{prelude::*, test_runner::RngSeed};
use socket2::SockRef;
use trackmesh_types::{Domain, FeedFault};

use super::*;

const LINE: &[u8] = b"MSG,3,1,1,4CA2D6,1,,,,,,37000,,,51.4,-1.0,,,0,0,0,0\r\n";

fn open_input(input: &str) -> Box<dyn Feed> {
    let text = format!("format = 'basestation'\ninput = '{input}'");
    open_transponder_feed(&toml::from_str(&text).unwrap()).unwrap()
}

fn get_descriptor(feed: &dyn Feed) -> std::os::fd::BorrowedFd<'_> {
    let mut descriptors = Descriptors::new();
    feed.list_descriptors(&mut descriptors);
    descriptors[0]
}

fn wait_until_readable(descriptor: std::os::fd::BorrowedFd<'_>) {
    poll(&mut [PollFd::new(descriptor, PollFlags::POLLIN)], PollTimeout::from(60_000u16)).unwrap();
}

fn count_reports(feed: &mut dyn Feed, time_ms: u64) -> usize {
    let wall = UnixTime(time_ms as i64 * 1000);
    match &feed.poll_inputs(Now { monotonic: Instant(time_ms * 1000), wall }, wall)[..] {
        [Input::SelfReports { reports, .. }] => reports.len(),
        _ => 0,
    }
}

#[test]
fn lines_that_a_server_has_queued_during_a_pause_are_discarded() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let feed = &mut *open_input(&format!("tcp://{}", listener.local_addr().unwrap()));
    count_reports(feed, 0);
    let mut old_connection = listener.accept().unwrap().0;
    let get_address = |feed: &dyn Feed| SockRef::from(&get_descriptor(feed)).local_addr().unwrap();
    let old_address = get_address(feed);
    count_reports(feed, 30_000);
    old_connection.write_all(LINE).unwrap();
    assert_ne!(get_address(feed), old_address, "the connection with the backlog is still in use");
    let mut connection = listener.accept().unwrap().0;
    let counts = [30_010, 30_400].map(|time_ms| {
        connection.write_all(LINE).unwrap();
        wait_until_readable(get_descriptor(feed));
        count_reports(feed, time_ms)
    });
    assert_eq!(counts, [0, 1]);
}

#[test]
fn all_datagrams_from_a_pause_are_discarded() {
    let feed = &mut *open_input("udp://127.0.0.1:0");
    count_reports(feed, 0);
    let address = SockRef::from(&get_descriptor(feed)).local_addr().unwrap().as_socket().unwrap();
    let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
    (0..5000).for_each(|_| _ = sender.send_to(LINE, address).unwrap());
    assert_eq!([30_000, 30_001].map(|time_ms| count_reports(feed, time_ms)), [0, 0]);
    sender.send_to(LINE, address).unwrap();
    wait_until_readable(get_descriptor(feed));
    assert_eq!(count_reports(feed, 30_002), 1);
}

#[test]
fn an_ipv6_socket_gives_the_ipv4_address_of_a_sender() {
    let endpoint = "[::ffff:127.0.0.1]:0".parse().unwrap();
    let mut input = port::Port::open_udp(endpoint, None).unwrap();
    let port::Port::Udp(socket, _) = &input else { panic!("expected UDP") };
    let address = SocketAddr::from(([127, 0, 0, 1], socket.local_addr().unwrap().port()));
    let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
    sender.send_to(LINE, address).unwrap();
    wait_until_readable(input.get_descriptor().unwrap());
    let mut sources = Vec::new();
    input.receive(Instant(0), false, |chunk| sources.push(chunk.address)).unwrap();
    assert_eq!(sources, [sender.local_addr().ok()]);
}

#[test]
fn only_a_port_that_receives_broadcasts_is_shared() {
    for (host, is_shared) in [("127.255.255.255", true), ("127.0.0.1", false)] {
        let address = format!("{host}:0").parse().unwrap();
        let plotter = crate::socket::bind_configured_socket(address, |s| s.set_reuse_address(true));
        let endpoint = plotter.as_ref().unwrap().local_addr().unwrap();
        assert_eq!(port::Port::open_udp(endpoint, None).is_ok(), is_shared, "{host}");
    }
}

#[test]
fn a_multicast_input_receives_only_through_its_own_membership() {
    let endpoint = "239.255.77.1:0".parse().unwrap();
    let input = port::Port::open_udp(endpoint, Some([127, 0, 0, 1].into())).unwrap();
    assert!(!SockRef::from(&input.get_descriptor().unwrap()).multicast_all_v4().unwrap());
}

/// Polls `feed` every 500 ms of its time, and calls `send` before each poll, until it has a report.
fn wait_for_report(feed: &mut dyn Feed, time_ms: &mut u64, mut send: impl FnMut()) {
    for _ in 0..6000 {
        send();
        std::thread::sleep(std::time::Duration::from_millis(10));
        *time_ms += 500;
        if count_reports(feed, *time_ms) > 0 {
            return;
        }
    }
    panic!("no report after 6000 polls");
}

#[test]
fn a_server_is_found_by_its_host_name() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let feed =
        &mut *open_input(&format!("TCP://LocalHost:{}", listener.local_addr().unwrap().port()));
    wait_for_report(feed, &mut 0, || {
        listener.accept().into_iter().for_each(|(mut stream, _)| _ = stream.write_all(LINE));
    });
}

#[test]
fn a_serial_port_is_set_up_and_is_opened_again_after_a_replug() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ttyUSB0");
    let (feed, mut time_ms) =
        (&mut *open_input(&format!("serial://{}?baud=4800", path.display())), 0);
    assert_eq!(count_reports(feed, time_ms), 0);
    for _ in 0..2 {
        let terminal = nix::pty::openpty(None, None).unwrap();
        std::os::unix::fs::symlink(nix::unistd::ttyname(&terminal.slave).unwrap(), &path).unwrap();
        // A terminal that is not raw would hold back the line, whose end is a carriage return.
        let mut settings = termios::tcgetattr(&terminal.slave).unwrap();
        settings.input_flags.remove(termios::InputFlags::ICRNL);
        termios::tcsetattr(&terminal.slave, termios::SetArg::TCSANOW, &settings).unwrap();
        let mut parts = LINE[..LINE.len() - 1].chunks(20).cycle();
        let mut adapter = std::fs::File::from(terminal.master);
        wait_for_report(feed, &mut time_ms, || adapter.write_all(parts.next().unwrap()).unwrap());
        let settings = termios::tcgetattr(&terminal.slave).unwrap();
        assert_eq!(termios::cfgetispeed(&settings), termios::BaudRate::B4800);
        std::fs::remove_file(&path).unwrap();
    }
}

#[test]
fn a_node_without_a_sensor_reads_its_position_and_ais_from_one_input() {
    let input = "udp://127.0.0.1:0";
    let config = toml::from_str(&format!("format = 'none'\nnavigation = '{input}'")).unwrap();
    let receiver = toml::from_str(&format!("format = 'ais'\ninput = '{input}'")).unwrap();
    let feed = &mut *open_feed(NodeId(17), &config, &[receiver]).unwrap();
    let poll_inputs = |feed: &mut dyn Feed, time_s: u64| {
        let wall = UnixTime(time_s as i64 * 1_000_000);
        feed.poll_inputs(Now { monotonic: Instant(time_s * 1_000_000), wall }, wall)
    };
    poll_inputs(feed, 0);
    let inputs = poll_inputs(feed, 1);
    assert!(matches!(inputs[0], Input::FeedFault(Some(FeedFault::NoOwnPosition))), "{inputs:?}");
    let address = SockRef::from(&get_descriptor(feed)).local_addr().unwrap().as_socket().unwrap();
    let lines =
        b"$GPGLL,6300.0,N,00430.0,W,,A\r\n!AIVDM,1,1,,B,177KQJ5000G?tO`K>RA1wUbN0TKH,0*5C\r\n";
    let [first_inputs, inputs] = [2, 3].map(|time_s| {
        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(lines, address).unwrap();
        wait_until_readable(get_descriptor(feed));
        poll_inputs(feed, time_s)
    });
    assert!(matches!(first_inputs[2], Input::UnlocatedTracks(_)), "one fix is unconfirmed");
    let [Input::SelfReports { reports, .. }, Input::FeedFault(None), Input::TrackList(list), _] =
        &inputs[..]
    else {
        panic!("{inputs:?}")
    };
    assert_eq!((reports.len(), list.sensor_position.lat_deg.round()), (1, 63.0));
    assert!(!list.profile.domains.contains(Domain::Unknown) && list.sensor_range_m as u32 > 0);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn only_the_json_of_gpsd_is_skipped_wherever_its_stream_is_cut(
        lines in prop::collection::vec("[{$!][^\r\n]{0,40}", 0..8),
        segment_bytes in 1..200usize,
    ) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let mut port = port::Port::Tcp(stream::TcpInput::new(address, chunker::Framing::Lines));
        port.receive(Instant(0), false, |_| {}).unwrap();
        let mut server = listener.accept().unwrap().0;
        server.set_nodelay(true).unwrap();
        let text = format!("{{\"class\":\"VERSION\"}}\r\n{}\r\n", lines.join("\r\n"));
        let mut received = Vec::new();
        for segment in text.as_bytes().chunks(segment_bytes) {
            server.write_all(segment).unwrap();
            wait_until_readable(port.get_descriptor().unwrap());
            port.receive(Instant(0), false, |chunk| received.extend(chunk.bytes)).unwrap();
        }
        let received = String::from_utf8(received).unwrap();
        let actual = Vec::from_iter(received.split(['\r', '\n']).filter(|line| !line.is_empty()));
        prop_assert_eq!(actual, Vec::from_iter(lines.iter().filter(|line| !line.starts_with('{'))));
    }
}
