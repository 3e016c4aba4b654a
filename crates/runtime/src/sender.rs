//! Sends paced messages to a display, over UDP or a TCP or TLS connection that is opened on demand.

use std::{
    collections::BTreeSet,
    io::{self, Write},
    net::{Ipv4Addr, SocketAddr, ToSocketAddrs},
    os::fd::AsRawFd,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use nix::{
    errno::Errno,
    libc,
    sys::socket::{MsgFlags, recv},
};
use rustls::ClientConnection;
use socket2::{Domain, Socket, Type};

use crate::{
    clock,
    endpoint::Endpoint,
    log_limit::LogLimit,
    tls_client::{self, TlsClient},
};

const TCP_TIMEOUT: Duration = Duration::from_secs(2);
const TCP_ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// Nothing refuses a datagram, so the name of a UDP display is resolved again this often.
const UDP_LOOKUP_INTERVAL: Duration = Duration::from_secs(10);
/// The most input that is discarded for each batch of messages.
const DISCARD_BYTES: usize = 1 << 20;
/// Shorter sleeps would cost more than the sends between them.
const MIN_SLEEP: Duration = Duration::from_millis(1);

/// Without a configured rate, the datagrams of a picture are spread over this part of its cycle.
const SPREAD_DURATION_S: f64 = 0.5;
/// A batch that needs a lower rate than this is too small to overflow a queue.
const MIN_SPREAD_RATE_BIT_S: f64 = 1e6;

#[derive(Clone, Copy)]
pub struct MulticastOptions {
    pub ttl: u8,
    /// The address of the outgoing interface. Without it, the routing table decides.
    pub interface: Option<Ipv4Addr>,
}

pub struct MessageSender {
    endpoint: Endpoint,
    /// The `HOST:PORT` from which `endpoint` was resolved.
    server_name: Option<String>,
    /// The pending lookup of `server_name` for UDP. A slow resolver must not delay the pictures.
    lookup: Option<JoinHandle<BTreeSet<SocketAddr>>>,
    lookup_time: Instant,
    rate_bit_s: Option<f64>,
    multicast: MulticastOptions,
    tls: Option<TlsClient>,
    socket: Option<Socket>,
    /// That of `socket`.
    session: Option<ClientConnection>,
    log_limit: LogLimit,
}

impl MessageSender {
    pub fn new(endpoint: Endpoint, rate_bit_s: Option<f64>, multicast: MulticastOptions) -> Self {
        Self {
            endpoint,
            server_name: None,
            lookup: None,
            lookup_time: Instant::now(),
            rate_bit_s,
            multicast,
            tls: None,
            socket: None,
            session: None,
            log_limit: LogLimit::default(),
        }
    }

    /// Resolves `name`, a `HOST:PORT`, again after each failure, and for UDP periodically.
    pub fn set_server_name(&mut self, name: String) {
        self.server_name = Some(name);
    }

    /// Selects the next address of the name, IPv4 first. Without an answer, the last one stays.
    fn resolve_endpoint(&mut self) {
        let Some(Ok(addresses)) = self.server_name.as_ref().map(|name| name.to_socket_addrs())
        else {
            return;
        };
        let addresses = BTreeSet::from_iter(addresses);
        // Nothing refuses a datagram, so UDP keeps to the first address.
        let is_tcp = matches!(self.endpoint, Endpoint::Tcp(_));
        let (Endpoint::Udp(address) | Endpoint::Tcp(address)) = &mut self.endpoint;
        let next = addresses
            .iter()
            .find(|&other| other > address)
            .filter(|_| is_tcp && addresses.contains(address));
        *address = *next.or(addresses.first()).unwrap_or(address);
    }

    /// Moves a UDP endpoint whose name has lost its address, and starts the next lookup if it is due.
    fn follow_udp_name(&mut self) {
        let (Endpoint::Udp(address), Some(name)) = (&mut self.endpoint, &self.server_name) else {
            return;
        };
        if let Some(Ok(addresses)) =
            self.lookup.take_if(|it| it.is_finished()).map(JoinHandle::join)
            && let Some(&first) = addresses.first().filter(|_| !addresses.contains(address))
        {
            (*address, self.socket) = (first, None);
        }
        if self.lookup.is_none() && self.lookup_time <= Instant::now() {
            let name = name.clone();
            let resolve = move || name.to_socket_addrs().into_iter().flatten().collect();
            self.lookup = thread::Builder::new().spawn(resolve).ok();
            self.lookup_time = Instant::now() + UDP_LOOKUP_INTERVAL;
        }
    }

    /// Secures each later TCP connection.
    pub fn set_tls_client(&mut self, client: TlsClient) {
        self.tls = Some(client);
    }

    /// Blocks until a TCP display has acknowledged every message, or its connection has failed.
    ///
    /// Otherwise the buffers on the way to a slow display would fill with old pictures.
    pub fn wait_until_delivered(&self) {
        let (Endpoint::Tcp(_), Some(socket)) = (self.endpoint, &self.socket) else { return };
        // `TCP_ACKNOWLEDGEMENT_TIMEOUT` bounds the wait, and leaves the socket without a peer.
        while socket.peer_addr().is_ok() && count_unacknowledged_bytes(socket).is_ok_and(|n| n > 0)
        {
            thread::sleep(MIN_SLEEP);
        }
    }

    /// Returns whether all messages of `encode` were sent. On a failure, logs it and drops the
    /// remaining ones. The next call opens a new socket, which also finds an interface that was replugged.
    ///
    /// `encode` is called only once a socket is open, and is told whether that is new: any number of
    /// the messages to an earlier one may have been lost.
    pub fn send_messages(&mut self, encode: impl FnOnce(bool) -> Vec<Vec<u8>>) -> bool {
        self.follow_udp_name();
        let result = self.write_messages(encode);
        if let Err(error) = &result
            && let Some(error_count) = self.log_limit.admit_message(clock::read_monotonic_clock())
        {
            let needs_interface =
                self.endpoint.is_ipv4_multicast() && self.multicast.interface.is_none();
            let hint =
                if needs_interface { "; --multicast-interface chooses the interface" } else { "" };
            tracing::warn!(endpoint = %self.endpoint, %error, error_count, "cannot send{hint}");
        }
        if result.is_err() {
            self.resolve_endpoint();
        }
        result.is_ok()
    }

    fn write_messages(&mut self, encode: impl FnOnce(bool) -> Vec<Vec<u8>>) -> io::Result<()> {
        // A TAK server sends its other traffic back, and would stall if nobody read it.
        let open_socket = self.socket.take();
        if let (Some(socket), Some(session)) = (&open_socket, &mut self.session) {
            tls_client::discard_input(session, socket)?;
        }
        let open_socket = open_socket.filter(|socket| {
            matches!(self.endpoint, Endpoint::Udp(_))
                || self.tls.is_some()
                || recv(socket.as_raw_fd(), &mut vec![0; DISCARD_BYTES], MsgFlags::MSG_DONTWAIT)
                    .map_or_else(|error| error == Errno::EAGAIN, |byte_count| byte_count > 0)
        });
        let is_new = open_socket.is_none();
        let mut socket = open_socket.map_or_else(|| self.open_socket(), Ok)?;
        if let Some(client) = self.tls.as_ref().filter(|_| is_new) {
            self.session = Some(client.open_session(&socket)?);
        }
        let messages = encode(is_new);
        let rate_bit_s = self.select_rate_bit_s(&messages);
        let mut due_time = Instant::now();
        for message in &messages {
            match self.endpoint {
                Endpoint::Udp(address) => socket.send_to(message, &address.into()).map(drop)?,
                Endpoint::Tcp(_) => match &mut self.session {
                    None => socket.write_all(message)?,
                    Some(session) => {
                        let mut stream = rustls::Stream::new(session, &mut socket);
                        stream.write_all(message).and_then(|()| stream.flush())?;
                    }
                },
            }
            due_time += Duration::from_secs_f64(message.len() as f64 * 8.0 / rate_bit_s);
            let delay = due_time.saturating_duration_since(Instant::now());
            if delay >= MIN_SLEEP {
                thread::sleep(delay);
            }
        }
        self.socket = Some(socket);
        Ok(())
    }

    fn select_rate_bit_s(&self, messages: &[Vec<u8>]) -> f64 {
        self.rate_bit_s.unwrap_or_else(|| match self.endpoint {
            Endpoint::Tcp(_) => f64::INFINITY,
            Endpoint::Udp(_) => {
                let bit_count = 8 * messages.iter().map(Vec::len).sum::<usize>();
                (bit_count as f64 / SPREAD_DURATION_S).max(MIN_SPREAD_RATE_BIT_S)
            }
        })
    }

    fn open_socket(&self) -> io::Result<Socket> {
        match self.endpoint {
            Endpoint::Udp(address) => {
                let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
                socket.set_broadcast(true)?;
                match address {
                    SocketAddr::V4(_) => socket.set_multicast_ttl_v4(self.multicast.ttl.into())?,
                    SocketAddr::V6(_) => socket.set_multicast_hops_v6(self.multicast.ttl.into())?,
                }
                if let Some(interface) = self.multicast.interface {
                    socket.set_multicast_if_v4(&interface)?;
                }
                Ok(socket)
            }
            Endpoint::Tcp(address) => {
                let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
                socket.connect_timeout(&address.into(), TCP_TIMEOUT)?;
                // Otherwise the kernel queues pictures through an outage, and delivers them late.
                socket.set_tcp_user_timeout(Some(TCP_ACKNOWLEDGEMENT_TIMEOUT))?;
                socket.set_write_timeout(Some(TCP_TIMEOUT))?;
                socket.set_read_timeout(Some(TCP_TIMEOUT))?;
                Ok(socket)
            }
        }
    }
}

#[allow(unsafe_code)]
fn count_unacknowledged_bytes(socket: &Socket) -> nix::Result<libc::c_int> {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: for a socket, TIOCOUTQ writes one `c_int`, and `byte_count` outlives the call.
    Errno::result(unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &mut byte_count) })?;
    Ok(byte_count)
}

#[cfg(test)]
mod tests {
    use std::{
        io::Read,
        net::{Shutdown, TcpListener},
        os::fd::AsFd,
    };

    use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

    use super::*;

    /// Returns the outcome of two batches, and what a server that demands a certificate has read.
    fn send_over_tls(server_name: &str, has_certificate: bool) -> (bool, Option<[u8; 4]>) {
        use rustls::{RootCertStore, ServerConfig, ServerConnection, server::WebPkiClientVerifier};
        let directory = tempfile::tempdir().unwrap();
        let [server, client] = ["server", "client"].map(|name| {
            let issued = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
            let (path, key) = (directory.path().join(name), issued.signing_key);
            std::fs::write(&path, issued.cert.pem() + &key.serialize_pem()).unwrap();
            (path, issued.cert.der().clone(), key)
        });
        let mut roots = RootCertStore::empty();
        roots.add(client.1).unwrap();
        let provider = trackmesh_api::create_crypto_provider();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
        let config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_client_cert_verifier(verifier.build().unwrap())
            .with_single_cert(vec![server.1], server.2.serialize_der().try_into().unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let multicast = MulticastOptions { ttl: 1, interface: None };
        let mut sender =
            MessageSender::new(Endpoint::Tcp(listener.local_addr().unwrap()), None, multicast);
        let identity = has_certificate.then_some([&client.0; 2]);
        sender.set_tls_client(TlsClient::new(server_name, &server.0, identity).unwrap());
        let (signal, first_batch) = std::sync::mpsc::channel();
        let reader = thread::spawn(move || {
            let session = ServerConnection::new(config.unwrap().into()).unwrap();
            let mut stream = rustls::StreamOwned::new(session, listener.accept().unwrap().0);
            let mut received = [0; 4];
            stream.read_exact(&mut received[..2]).and_then(|()| stream.write_all(b"echo")).ok()?;
            signal.send(()).unwrap();
            stream.read_exact(&mut received[2..]).ok().map(|()| received)
        });
        let is_first_sent = sender.send_messages(|_| vec![b"ab".into()]);
        let _ = first_batch.recv();
        (is_first_sent && sender.send_messages(|_| vec![b"cd".into()]), reader.join().unwrap())
    }

    #[test]
    fn tls_needs_the_name_of_the_server_and_the_certificate_of_the_client() {
        assert_eq!(send_over_tls("server", true), (true, Some(*b"abcd")));
        assert_eq!(send_over_tls("other", true), (false, None));
        assert_eq!(send_over_tls("server", false), (false, None));
    }

    #[test]
    fn a_refused_connection_is_a_failure() {
        // A socket that is bound and does not listen keeps its port, and refuses connections.
        let display = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        display.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into()).unwrap();
        let endpoint = Endpoint::Tcp(display.local_addr().unwrap().as_socket().unwrap());
        let multicast = MulticastOptions { ttl: 1, interface: None };
        assert!(
            !MessageSender::new(endpoint, None, multicast)
                .send_messages(|_| panic!("a picture was encoded for no display"))
        );
    }

    #[test]
    fn a_failure_resolves_the_name_again() {
        let old_display = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        old_display.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into()).unwrap();
        let endpoint = Endpoint::Tcp(old_display.local_addr().unwrap().as_socket().unwrap());
        let mut sender =
            MessageSender::new(endpoint, None, MulticastOptions { ttl: 1, interface: None });
        let display = TcpListener::bind("127.0.0.1:0").unwrap();
        sender.set_server_name(format!("localhost:{}", display.local_addr().unwrap().port()));
        assert_eq!([(); 2].map(|()| sender.send_messages(|_| vec![vec![0]])), [false, true]);
    }

    #[test]
    fn a_udp_display_is_followed_to_the_new_address_of_its_name() {
        let [old, new] = [(); 2].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        let multicast = MulticastOptions { ttl: 1, interface: None };
        let mut sender =
            MessageSender::new(Endpoint::Udp(old.local_addr().unwrap()), None, multicast);
        sender.set_server_name(new.local_addr().unwrap().to_string());
        assert!(sender.send_messages(|_| vec![vec![0]]));
        while sender.lookup.as_ref().is_some_and(|lookup| !lookup.is_finished()) {
            thread::yield_now();
        }
        assert!(sender.send_messages(|is_new| vec![vec![is_new.into()]]));
        new.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let mut received = [0];
        new.recv(&mut received).unwrap();
        assert_eq!(received, [1]);
    }

    #[test]
    fn a_display_that_takes_no_data_is_given_up_before_the_send_buffer_is_full() {
        let display = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        display.set_recv_buffer_size(1).unwrap();
        display.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into()).unwrap();
        display.listen(1).unwrap();
        let endpoint = Endpoint::Tcp(display.local_addr().unwrap().as_socket().unwrap());
        let multicast = MulticastOptions { ttl: 1, interface: None };
        let mut sender = MessageSender::new(endpoint, None, multicast);
        assert!(sender.send_messages(|_| vec![vec![0; 8000]]));
        let entry = PollFd::new(sender.socket.as_ref().unwrap().as_fd(), PollFlags::POLLIN);
        assert_eq!(poll(&mut [entry], PollTimeout::from(30_000u16)), Ok(1));
        sender.wait_until_delivered();
    }

    #[test]
    fn the_next_picture_waits_until_a_slow_display_has_the_last_one() {
        let listener = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        listener.set_recv_buffer_size(1).unwrap();
        listener.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into()).unwrap();
        listener.listen(1).unwrap();
        let endpoint = Endpoint::Tcp(listener.local_addr().unwrap().as_socket().unwrap());
        let mut sender =
            MessageSender::new(endpoint, None, MulticastOptions { ttl: 1, interface: None });
        assert!(sender.send_messages(|_| vec![vec![0; 8000]]));
        let count_queued_bytes = || count_unacknowledged_bytes(sender.socket.as_ref().unwrap());
        assert_ne!(count_queued_bytes(), Ok(0));
        let mut display = listener.accept().unwrap().0;
        let reader = thread::spawn(move || display.read_exact(&mut [0; 8000]).map(|()| display));
        sender.wait_until_delivered();
        assert_eq!(count_queued_bytes(), Ok(0));
        reader.join().unwrap().unwrap();
    }

    #[test]
    fn datagrams_are_spread_over_half_a_cycle_unless_a_rate_is_set() {
        let endpoint = Endpoint::Udp((Ipv4Addr::LOCALHOST, 9).into());
        let select_rate = |rate_bit_s, message_count| {
            let multicast = MulticastOptions { ttl: 1, interface: None };
            let sender = MessageSender::new(endpoint, rate_bit_s, multicast);
            sender.select_rate_bit_s(&vec![vec![0; 500]; message_count])
        };
        assert_eq!([select_rate(None, 300), select_rate(None, 3)], [2.4e6, 1e6]);
        assert_eq!(select_rate(Some(48e3), 300), 48e3);
    }

    #[test]
    fn a_closed_connection_is_opened_again_for_the_next_messages() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let multicast = MulticastOptions { ttl: 1, interface: None };
        let mut sender =
            MessageSender::new(Endpoint::Tcp(listener.local_addr().unwrap()), None, multicast);
        for expected in [b"abcd", b"efgh"] {
            assert!(sender.send_messages(|is_new| {
                assert!(is_new);
                vec![expected[..1].to_vec(), expected[1..2].to_vec()]
            }));
            assert!(sender.send_messages(|is_new| {
                assert!(!is_new);
                vec![expected[2..].to_vec()]
            }));
            let (mut display, mut received) = (listener.accept().unwrap().0, [0; 4]);
            display.read_exact(&mut received).unwrap();
            assert_eq!(&received, expected);
            display.shutdown(Shutdown::Both).unwrap();
            let entry = PollFd::new(sender.socket.as_ref().unwrap().as_fd(), PollFlags::POLLIN);
            poll(&mut [entry], PollTimeout::from(60_000u16)).unwrap();
        }
    }
}
