//! A TCP connection that is opened again when it fails.

use std::{
    io::{self, ErrorKind, Read},
    net::SocketAddr,
    os::fd::{AsFd, BorrowedFd},
    time::Duration,
};

use nix::{errno::Errno, libc::MSG_NOSIGNAL};
use socket2::{Domain, Socket, TcpKeepalive, Type};
use trackmesh_ingest::Chunk;
use trackmesh_types::Instant;

use super::{
    chunker::{Chunker, Framing},
    link_monitor::{BACKLOG_FLUSH_TIME, KEEPALIVE_PERIOD, LINK_TIMEOUT, LinkMonitor},
    resolver::Resolver,
};

pub const RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// A server can stop serving a connection without closing it.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);
/// gpsd greets each client with this, and sends NMEA only after the request.
const GPSD_BANNER: &[u8] = br#"{"class":"VERSION""#;
const GPSD_REQUEST: &[u8] = b"?WATCH={\"enable\":true,\"nmea\":true};\n";
pub const READ_BYTES: usize = 16 << 10;
/// Bounds one call, so that a flood cannot starve the timers.
pub const MAX_READ_COUNT: usize = 64;

/// The kernel reports `LINK_TIMEOUT` as the last routing error, if there was one.
fn is_link_outage(error: &io::Error) -> bool {
    let errno = error.raw_os_error().map(Errno::from_raw);
    matches!(errno, Some(Errno::ETIMEDOUT | Errno::EHOSTUNREACH | Errno::ENETUNREACH))
}

pub struct TcpInput {
    resolver: Resolver,
    socket: Option<Socket>,
    address: Option<SocketAddr>,
    is_established: bool,
    /// When to give up a silent connection, or to open the next one.
    deadline: Instant,
    chunker: Chunker,
    is_gpsd: bool,
    pub monitor: LinkMonitor,
    /// A server with one queue for all connections sends its old lines on the new one. This is
    /// `Instant::NEVER` from a link outage until that is established.
    backlog_until: Instant,
}

impl TcpInput {
    /// `server` is `HOST:PORT`.
    pub fn new(server: String, framing: Framing) -> Self {
        Self {
            resolver: Resolver::new(server),
            socket: None,
            address: None,
            is_established: false,
            deadline: Instant(0),
            chunker: Chunker::new(framing),
            is_gpsd: false,
            monitor: LinkMonitor::IDLE,
            backlog_until: Instant(0),
        }
    }

    pub fn is_interrupted(&self, now: Instant) -> bool {
        self.socket.is_none() || now < self.backlog_until
    }

    pub fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.socket.as_ref().map(AsFd::as_fd)
    }

    pub fn receive(
        &mut self,
        now: Instant,
        was_paused: bool,
        mut handle: impl FnMut(Chunk<'_>),
    ) -> io::Result<()> {
        // Part of the backlog of a pause is in the server's buffers, which only a new connection empties.
        if was_paused && self.socket.is_some() {
            // The new connection makes an error of the old one irrelevant.
            let _ = self.read_chunks(now, |chunk| handle(Chunk { is_backlog: true, ..chunk }));
            self.backlog_until = self.backlog_until.max(now + BACKLOG_FLUSH_TIME);
            self.close_connection(now);
        }
        self.read_chunks(now, handle).map_err(|error| {
            if is_link_outage(&error) {
                self.backlog_until = Instant::NEVER;
            }
            if !self.is_established {
                self.resolver.discard_address();
            }
            self.close_connection(now + RECONNECT_DELAY);
            // A timeout limits the rate of attempts itself, and a delay would lose lines.
            if error.kind() == ErrorKind::TimedOut {
                self.connect(now).ok();
            }
            io::Error::new(error.kind(), format!("tcp://{}: {error}", self.resolver.server))
        })
    }

    fn close_connection(&mut self, reconnect_time: Instant) {
        (self.socket, self.deadline) = (None, reconnect_time);
        (self.is_established, self.is_gpsd, self.monitor) = (false, false, LinkMonitor::IDLE);
        self.chunker.discard_incomplete_line();
    }

    fn read_chunks(&mut self, now: Instant, mut handle: impl FnMut(Chunk<'_>)) -> io::Result<()> {
        let Some(socket) = &mut self.socket else {
            return if now < self.deadline { Ok(()) } else { self.connect(now) };
        };
        self.is_established = self.is_established || socket.peer_addr().is_ok();
        if self.backlog_until == Instant::NEVER && self.is_established {
            self.backlog_until = now + BACKLOG_FLUSH_TIME;
        }
        if self.is_established {
            self.monitor.check_link(now, socket)?;
        }
        let mut buffer = [0; READ_BYTES];
        for _ in 0..MAX_READ_COUNT {
            let length = match socket.read(&mut buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => result?,
            };
            self.deadline = now + SILENCE_TIMEOUT;
            let max_delay_s = self.monitor.record_data(now).as_secs_f64();
            self.chunker.add_bytes(&buffer[..length], |lines| {
                if !self.is_gpsd && lines.starts_with(GPSD_BANNER) {
                    self.is_gpsd = true;
                    socket.send_with_flags(GPSD_REQUEST, MSG_NOSIGNAL)?;
                }
                let (address, is_backlog) = (self.address, now < self.backlog_until);
                let mut handle_lines =
                    |bytes: &[u8]| handle(Chunk { address, bytes, is_backlog, max_delay_s });
                match self.is_gpsd {
                    true => (lines.split_inclusive(|&byte| byte == b'\n'))
                        .filter(|line| !line.starts_with(b"{"))
                        .for_each(handle_lines),
                    false => handle_lines(lines),
                }
                Ok(())
            })?;
        }
        if now >= self.deadline { Err(ErrorKind::TimedOut.into()) } else { Ok(()) }
    }

    fn connect(&mut self, now: Instant) -> io::Result<()> {
        self.address = self.resolver.poll_address()?;
        let Some(address) = self.address else { return Ok(()) };
        let domain = Domain::for_address(address);
        let socket = Socket::new(domain, Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_keepalive(
            &TcpKeepalive::new().with_time(KEEPALIVE_PERIOD).with_interval(KEEPALIVE_PERIOD),
        )?;
        socket.set_tcp_user_timeout(Some(LINK_TIMEOUT))?;
        // A read reports the outcome of a connection that is in progress.
        if let Err(error) = socket.connect(&address.into())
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
    use crate::feed::{chunker::MAX_LINE_BYTES, port::Port};

    fn wait_for_input(port: &mut Port, now: Instant) -> io::Result<Vec<u8>> {
        let entry = PollFd::new(port.get_descriptor().unwrap(), PollFlags::POLLIN);
        poll(&mut [entry], PollTimeout::from(60_000u16)).unwrap();
        let mut lines = Vec::new();
        port.receive(now, false, |chunk| {
            lines.extend(chunk.bytes.iter().filter(|_| !chunk.is_backlog))
        })
        .map(|()| lines)
    }

    #[test]
    fn a_stream_joins_split_lines_and_reconnects_after_each_failure() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut port =
            Port::Tcp(TcpInput::new(listener.local_addr().unwrap().to_string(), Framing::Lines));
        let accept_connection = |port: &mut Port, now| {
            port.receive(now, false, |_| panic!("no input expected")).unwrap();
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
        let result = port.receive(now + SILENCE_TIMEOUT, false, |_| {});
        assert_eq!(result.unwrap_err().kind(), ErrorKind::TimedOut);
    }

    fn open_connection() -> (TcpListener, Port, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut port =
            Port::Tcp(TcpInput::new(listener.local_addr().unwrap().to_string(), Framing::Lines));
        port.receive(Instant(0), false, |_| {}).unwrap();
        let server = listener.accept().unwrap().0;
        (listener, port, server)
    }

    #[test]
    fn lines_from_a_link_outage_are_backlog() {
        let (listener, mut port, mut server) = open_connection();
        // The socket drops each packet whose TTL is below its minimum.
        SockRef::from(&port.get_descriptor().unwrap()).set_min_ttl_v4(255).unwrap();
        server.write_all(b"retransmitted\n").unwrap();
        sleep(LINK_TIMEOUT + KEEPALIVE_PERIOD);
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

    /// Sends one line, polls as a feed does, and returns the line's true and stated delay in seconds.
    fn measure_delays_s(outage: Duration) -> [f64; 2] {
        let (_listener, mut port, mut server) = open_connection();
        let start = std::time::Instant::now();
        let get_time = || Instant(60_000_000) + start.elapsed();
        let set_min_ttl = |port: &Port, ttl| {
            SockRef::from(&port.get_descriptor().unwrap()).set_min_ttl_v4(ttl).unwrap()
        };
        port.receive(Instant(1), false, |_| {}).unwrap();
        let Port::Tcp(input) = &mut port else { unreachable!() };
        input.deadline = Instant::NEVER;
        set_min_ttl(&port, if outage.is_zero() { 0 } else { 255 });
        server.write_all(b"line\n").unwrap();
        let mut stated_delay_s = None;
        while stated_delay_s.is_none() {
            let record_delay = |chunk: Chunk<'_>| stated_delay_s = Some(chunk.max_delay_s);
            port.receive(get_time(), false, record_delay).unwrap();
            if start.elapsed() >= outage {
                set_min_ttl(&port, 0);
            }
            sleep(Duration::from_millis(10));
        }
        [start.elapsed().as_secs_f64(), stated_delay_s.unwrap()]
    }

    #[test]
    fn a_line_after_a_short_outage_states_how_late_it_may_be() {
        assert_eq!(measure_delays_s(Duration::ZERO)[1], 0.0);
        let [delay_s, stated_delay_s] = measure_delays_s(Duration::from_millis(1300));
        assert!(stated_delay_s > 1.3, "{stated_delay_s} s for a delay of {delay_s} s");
    }

    #[test]
    fn the_banner_of_gpsd_is_answered_and_its_json_is_skipped() {
        let (_listener, mut port, mut server) = open_connection();
        server.write_all(b"{\"class\":\"VERSION\",\"release\":\"3.22\"}\r\n").unwrap();
        assert_eq!(wait_for_input(&mut port, Instant(0)).unwrap(), b"");
        let mut request = [0; GPSD_REQUEST.len()];
        server.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        server.read_exact(&mut request).unwrap();
        assert!(request.starts_with(b"?WATCH="));
        server.write_all(b"{\"class\":\"WATCH\"}\r\n$GPHDT,1,T\r\n").unwrap();
        assert_eq!(wait_for_input(&mut port, Instant(0)).unwrap(), b"$GPHDT,1,T\r\n");
    }

    #[test]
    fn a_quiet_server_loses_no_line() {
        let (listener, mut port, mut server) = open_connection();
        sleep(2 * LINK_TIMEOUT);
        let now = Instant(0) + 2 * LINK_TIMEOUT;
        server.write_all(b"one\n").unwrap();
        assert_eq!(wait_for_input(&mut port, now).unwrap(), b"one\n");

        let now = now + SILENCE_TIMEOUT;
        port.receive(now, false, |_| {}).unwrap_err();
        assert!(port.get_descriptor().is_some(), "no connection right after SILENCE_TIMEOUT");
        let mut server = listener.accept().unwrap().0;
        server.write_all(b"two\n").unwrap();
        assert_eq!(wait_for_input(&mut port, now).unwrap(), b"two\n");
    }
}
