//! A non-blocking input: a UDP socket, or a TCP connection that is opened again when it fails.

use std::{
    io::{self, ErrorKind, Read},
    net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket},
    os::fd::{AsFd, BorrowedFd},
    time::Duration,
};

use nix::errno::Errno;
use socket2::{Domain, Socket, TcpKeepalive, Type};
use trackmesh_types::Instant;

use crate::{
    endpoint::Endpoint,
    multicast::MulticastMembership,
    socket::{BatchReceiver, MAX_DATAGRAM_BYTES, bind_configured_socket},
};

const RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// The server's kernel answers a keepalive probe even if it has nothing to send. Linux takes no less.
const KEEPALIVE_PERIOD: Duration = Duration::from_secs(1);
/// One unanswered probe closes the connection. Lines are dated by their arrival, so those that the
/// server retransmits after a link outage must not arrive. A second probe would admit an age of 3 s.
const LINK_TIMEOUT: Duration = KEEPALIVE_PERIOD.saturating_mul(2);
/// A server can stop serving a connection without closing it.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);
/// A server with one queue for all connections sends its old lines on the new one, within this time.
const BACKLOG_FLUSH_TIME: Duration = Duration::from_millis(300);
/// NMEA allows 82 bytes. The rest is room for tag blocks and for senders that exceed the limit.
const MAX_LINE_BYTES: usize = 1024;
const READ_BYTES: usize = 16 << 10;
/// Bounds one call, so that a flood cannot starve the timers.
const MAX_READ_COUNT: usize = 64;

pub enum Port {
    Udp { socket: UdpSocket, receiver: BatchReceiver, membership: Option<MulticastMembership> },
    Tcp(LineStream),
}

impl Port {
    /// A multicast address is joined on `multicast_interface`, or on that of the routing table.
    pub fn open(endpoint: Endpoint, multicast_interface: Option<Ipv4Addr>) -> anyhow::Result<Self> {
        let address = match endpoint {
            Endpoint::Udp(address) => address,
            Endpoint::Tcp(address) => return Ok(Self::Tcp(LineStream::new(address))),
        };
        let membership = match address.ip() {
            IpAddr::V4(group) if group.is_multicast() => {
                Some(MulticastMembership::join_group(group, multicast_interface)?)
            }
            _ => None,
        };
        let socket = bind_configured_socket(address, |socket| {
            socket.set_reuse_address(membership.is_some())
        })?;
        Ok(Self::Udp { socket, receiver: BatchReceiver::new(MAX_DATAGRAM_BYTES), membership })
    }

    /// Passes each waiting datagram, or each run of complete lines of a stream, to `handle`, with
    /// the address of its sender.
    pub fn receive(
        &mut self,
        now: Instant,
        mut handle: impl FnMut(Option<SocketAddr>, &[u8]),
    ) -> io::Result<()> {
        match self {
            Self::Udp { socket, receiver, membership } => {
                if let Some(membership) = membership {
                    membership.renew_membership(now);
                }
                receiver.receive(socket, |datagram| handle(datagram.source, datagram.bytes));
                Ok(())
            }
            Self::Tcp(stream) => {
                let address = stream.address;
                stream.receive(now, |bytes| handle(Some(address), bytes))
            }
        }
    }

    /// Removes the input that has queued up during a pause of the process, and passes the part that
    /// has reached this host to `handle`.
    pub fn drain_backlog(
        &mut self,
        now: Instant,
        mut handle: impl FnMut(Option<SocketAddr>, &[u8]),
    ) {
        match self {
            Self::Udp { socket, receiver, .. } => {
                receiver.receive_backlog(socket, |datagram| handle(datagram.source, datagram.bytes))
            }
            // Part of the backlog is in the server's buffers, which only a new connection empties.
            Self::Tcp(stream) if stream.socket.is_some() => {
                let address = stream.address;
                // The new connection makes an error of the old one irrelevant.
                let _ = stream.read_lines(now, |bytes| handle(Some(address), bytes));
                let discard_until = stream.discard_until.max(now + BACKLOG_FLUSH_TIME);
                *stream = LineStream { discard_until, ..LineStream::new(address) };
            }
            Self::Tcp(_) => {}
        }
    }

    /// Returns whether a stream drops its lines, as it does after an outage or a pause.
    pub fn is_discarding(&self, now: Instant) -> bool {
        matches!(self, Self::Tcp(stream) if now < stream.discard_until)
    }

    /// Returns whether a stream waits for its next connection attempt.
    pub fn is_disconnected(&self) -> bool {
        matches!(self, Self::Tcp(stream) if stream.socket.is_none())
    }

    pub fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        match self {
            Self::Udp { socket, .. } => Some(socket.as_fd()),
            Self::Tcp(stream) => stream.socket.as_ref().map(AsFd::as_fd),
        }
    }
}

fn is_line_end(byte: &u8) -> bool {
    b"\r\n".contains(byte)
}

/// The kernel reports `LINK_TIMEOUT` as the last routing error, if there was one.
fn is_link_outage(error: &io::Error) -> bool {
    let errno = error.raw_os_error().map(Errno::from_raw);
    matches!(errno, Some(Errno::ETIMEDOUT | Errno::EHOSTUNREACH | Errno::ENETUNREACH))
}

pub struct LineStream {
    address: SocketAddr,
    socket: Option<Socket>,
    /// When to give up a silent connection, or to open the next one.
    deadline: Instant,
    incomplete_line: Vec<u8>,
    /// `Instant::NEVER` from a link outage until the next connection is established.
    discard_until: Instant,
}

impl LineStream {
    fn new(address: SocketAddr) -> Self {
        Self {
            address,
            socket: None,
            deadline: Instant(0),
            incomplete_line: Vec::new(),
            discard_until: Instant(0),
        }
    }

    fn receive(&mut self, now: Instant, handle: impl FnMut(&[u8])) -> io::Result<()> {
        self.read_lines(now, handle).map_err(|error| {
            let discard_until =
                if is_link_outage(&error) { Instant::NEVER } else { self.discard_until };
            *self =
                Self { deadline: now + RECONNECT_DELAY, discard_until, ..Self::new(self.address) };
            // A timeout limits the rate of attempts itself, and a delay would lose lines.
            if error.kind() == ErrorKind::TimedOut {
                self.connect(now).ok();
            }
            io::Error::new(error.kind(), format!("tcp://{}: {error}", self.address))
        })
    }

    fn read_lines(&mut self, now: Instant, mut handle: impl FnMut(&[u8])) -> io::Result<()> {
        let Some(socket) = &mut self.socket else {
            return if now < self.deadline { Ok(()) } else { self.connect(now) };
        };
        if self.discard_until == Instant::NEVER && socket.peer_addr().is_ok() {
            self.discard_until = now + BACKLOG_FLUSH_TIME;
        }
        let mut buffer = [0; READ_BYTES];
        for _ in 0..MAX_READ_COUNT {
            let length = match socket.read(&mut buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => result?,
            };
            self.deadline = now + SILENCE_TIMEOUT;
            self.incomplete_line.extend(&buffer[..length]);
            if let Some(end) = self.incomplete_line.iter().rposition(is_line_end) {
                let lines = self.incomplete_line.drain(..=end);
                if now >= self.discard_until {
                    handle(lines.as_slice());
                }
            }
            if self.incomplete_line.len() > MAX_LINE_BYTES {
                return Err(io::Error::other(format!("a line exceeds {MAX_LINE_BYTES} bytes")));
            }
        }
        if now >= self.deadline { Err(ErrorKind::TimedOut.into()) } else { Ok(()) }
    }

    fn connect(&mut self, now: Instant) -> io::Result<()> {
        let domain = Domain::for_address(self.address);
        let socket = Socket::new(domain, Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_keepalive(
            &TcpKeepalive::new().with_time(KEEPALIVE_PERIOD).with_interval(KEEPALIVE_PERIOD),
        )?;
        socket.set_tcp_user_timeout(Some(LINK_TIMEOUT))?;
        // A read reports the outcome of a connection that is in progress.
        if let Err(error) = socket.connect(&self.address.into())
            && error.raw_os_error() != Some(Errno::EINPROGRESS as i32)
        {
            return Err(error);
        }
        (self.socket, self.deadline) = (Some(socket), now + SILENCE_TIMEOUT);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::Write,
        net::{TcpListener, TcpStream},
        thread::sleep,
    };

    use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
    use socket2::SockRef;

    use super::*;

    fn wait_for_input(port: &mut Port, now: Instant) -> io::Result<Vec<u8>> {
        let entry = PollFd::new(port.get_descriptor().unwrap(), PollFlags::POLLIN);
        poll(&mut [entry], PollTimeout::from(60_000u16)).unwrap();
        let mut lines = Vec::new();
        port.receive(now, |_, bytes| lines.extend(bytes)).map(|()| lines)
    }

    #[test]
    fn a_stream_joins_split_lines_and_reconnects_after_each_failure() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut port = Port::open(Endpoint::Tcp(listener.local_addr().unwrap()), None).unwrap();
        let accept_connection = |port: &mut Port, now| {
            port.receive(now, |_, _| panic!("no input expected")).unwrap();
            listener.accept().unwrap().0
        };
        let mut now = Instant(0);
        let mut server = accept_connection(&mut port, now);
        server.write_all(b"one\r\ntw").unwrap();
        assert_eq!(wait_for_input(&mut port, now).unwrap(), b"one\r\n");
        server.write_all(b"o\nthr").unwrap();
        assert_eq!(wait_for_input(&mut port, now).unwrap(), b"two\n");
        drop(server);
        assert_eq!(wait_for_input(&mut port, now).unwrap_err().kind(), ErrorKind::UnexpectedEof);

        now = now + RECONNECT_DELAY;
        let mut server = accept_connection(&mut port, now);
        server.write_all(b"four\n").unwrap();
        assert_eq!(wait_for_input(&mut port, now).unwrap(), b"four\n");
        server.write_all(&[b'x'; MAX_LINE_BYTES + 1]).unwrap();
        assert!(wait_for_input(&mut port, now).unwrap_err().to_string().contains("exceeds"));

        now = now + RECONNECT_DELAY;
        let _silent_server = accept_connection(&mut port, now);
        let result = port.receive(now + SILENCE_TIMEOUT, |_, _| {});
        assert_eq!(result.unwrap_err().kind(), ErrorKind::TimedOut);
    }

    fn open_connection() -> (TcpListener, Port, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut port = Port::open(Endpoint::Tcp(listener.local_addr().unwrap()), None).unwrap();
        port.receive(Instant(0), |_, _| {}).unwrap();
        let server = listener.accept().unwrap().0;
        (listener, port, server)
    }

    #[test]
    fn lines_from_a_link_outage_are_discarded() {
        let (listener, mut port, mut server) = open_connection();
        // The socket drops each packet whose TTL is below its minimum.
        SockRef::from(&port.get_descriptor().unwrap()).set_min_ttl_v4(255).unwrap();
        server.write_all(b"retransmitted\n").unwrap();
        sleep(Duration::from_secs(3));
        SockRef::from(&port.get_descriptor().unwrap()).set_min_ttl_v4(0).unwrap();
        let result = wait_for_input(&mut port, Instant(3_000_000));
        assert_eq!(result.map_err(|error| error.kind()), Err(ErrorKind::TimedOut));

        // The flush time starts with the connection, however long that takes.
        let (mut server, now) = (listener.accept().unwrap().0, Instant(5_000_000));
        server.write_all(b"queued\n").unwrap();
        assert_eq!(wait_for_input(&mut port, now).unwrap(), b"");
        server.write_all(b"new\n").unwrap();
        assert_eq!(wait_for_input(&mut port, now + BACKLOG_FLUSH_TIME).unwrap(), b"new\n");
    }

    #[test]
    fn a_quiet_server_loses_no_line() {
        let (listener, mut port, mut server) = open_connection();
        sleep(2 * LINK_TIMEOUT);
        let now = Instant(0) + 2 * LINK_TIMEOUT;
        server.write_all(b"one\n").unwrap();
        assert_eq!(wait_for_input(&mut port, now).unwrap(), b"one\n");

        let now = now + SILENCE_TIMEOUT;
        port.receive(now, |_, _| {}).unwrap_err();
        assert!(port.get_descriptor().is_some(), "no connection right after SILENCE_TIMEOUT");
        let mut server = listener.accept().unwrap().0;
        server.write_all(b"two\n").unwrap();
        assert_eq!(wait_for_input(&mut port, now).unwrap(), b"two\n");
    }
}
