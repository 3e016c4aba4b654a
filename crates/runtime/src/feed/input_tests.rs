//! Backlogs and sender addresses, on loopback sockets.

use std::{
    io::Write,
    net::{SocketAddr, TcpListener, UdpSocket},
};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use socket2::SockRef;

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
        [Input::SelfReports(reports)] => reports.len(),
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
    let endpoint = Endpoint::Udp("[::ffff:127.0.0.1]:0".parse().unwrap());
    let mut input = port::Port::open(endpoint, None).unwrap();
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
        let endpoint = Endpoint::Udp(plotter.as_ref().unwrap().local_addr().unwrap());
        assert_eq!(port::Port::open(endpoint, None).is_ok(), is_shared, "{host}");
    }
}

#[test]
fn a_multicast_input_receives_only_through_its_own_membership() {
    let endpoint = Endpoint::Udp("239.255.77.1:0".parse().unwrap());
    let input = port::Port::open(endpoint, Some([127, 0, 0, 1].into())).unwrap();
    assert!(!SockRef::from(&input.get_descriptor().unwrap()).multicast_all_v4().unwrap());
}
