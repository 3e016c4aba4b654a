//! A non-blocking input: a UDP socket, a multicast group, a TCP connection or a serial port.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket},
    os::fd::{AsFd, BorrowedFd},
};

use nix::{ifaddrs::getifaddrs, sys::socket::SockaddrStorage};
use trackmesh_ingest::Chunk;
use trackmesh_types::Instant;

use super::{
    chunker::Framing, input_endpoint::InputEndpoint, serial::SerialPort, stream::TcpInput,
};
use crate::{
    multicast::{MulticastMembership, bind_input_socket},
    socket::{BatchReceiver, Datagram, MAX_DATAGRAM_BYTES},
};

pub enum Port {
    Udp(UdpSocket, BatchReceiver),
    Multicast(MulticastMembership, BatchReceiver),
    Tcp(TcpInput),
    Serial(SerialPort),
}

/// Returns whether a socket that is bound to `address` receives broadcasts, of which each listener
/// gets a copy. Of two sockets on a unicast address, one would get nothing.
fn receives_broadcasts(address: IpAddr) -> bool {
    let IpAddr::V4(address) = address else { return address.is_unspecified() };
    let to_ip = |storage: Option<SockaddrStorage>| Some(storage?.as_sockaddr_in()?.ip());
    let mut subnets = getifaddrs()
        .into_iter()
        .flatten()
        .filter_map(|entry| to_ip(entry.address).zip(to_ip(entry.netmask)));
    address.is_unspecified()
        || address.is_broadcast()
        || subnets.any(|(own, mask)| address == own | !mask && address != own)
}

fn receive_datagrams(
    socket: &UdpSocket,
    receiver: &mut BatchReceiver,
    is_backlog: bool,
    mut handle: impl FnMut(Chunk<'_>),
) {
    let handle = |Datagram { source, bytes, .. }: Datagram<'_>| {
        handle(Chunk { address: source, bytes, is_backlog, max_delay_s: 0.0 })
    };
    match is_backlog {
        true => receiver.receive_backlog(socket, handle),
        false => receiver.receive(socket, handle),
    }
}

impl Port {
    /// `framing` applies to a stream.
    pub fn open(
        endpoint: &InputEndpoint,
        multicast_interface: Option<Ipv4Addr>,
        framing: Framing,
    ) -> anyhow::Result<Self> {
        match endpoint.clone() {
            InputEndpoint::Udp(address) => Self::open_udp(address, multicast_interface),
            InputEndpoint::Tcp(server) => Ok(Self::Tcp(TcpInput::new(server, framing))),
            InputEndpoint::Serial { path, baud } => {
                SerialPort::new(path, baud, framing).map(Self::Serial)
            }
        }
    }

    /// A multicast address is joined on `multicast_interface`, or on that of the routing table.
    pub fn open_udp(
        address: SocketAddr,
        multicast_interface: Option<Ipv4Addr>,
    ) -> anyhow::Result<Self> {
        let receiver = BatchReceiver::new(MAX_DATAGRAM_BYTES);
        Ok(match address.ip() {
            IpAddr::V4(group) if group.is_multicast() => Self::Multicast(
                MulticastMembership::receive_group(group, multicast_interface, address.port())?,
                receiver,
            ),
            ip => Self::Udp(bind_input_socket(address, receives_broadcasts(ip))?, receiver),
        })
    }

    /// Passes the waiting input to `handle`. With `was_paused`, all of it is backlog.
    pub fn receive(
        &mut self,
        now: Instant,
        was_paused: bool,
        handle: impl FnMut(Chunk<'_>),
    ) -> std::io::Result<()> {
        match self {
            Self::Udp(socket, receiver) => receive_datagrams(socket, receiver, was_paused, handle),
            Self::Multicast(membership, receiver) => {
                if let Some(socket) = membership.get_socket() {
                    receive_datagrams(socket, receiver, was_paused, handle);
                }
                membership.renew_membership(now);
            }
            Self::Tcp(stream) => return stream.receive(now, was_paused, handle),
            Self::Serial(port) => return port.receive(now, was_paused, handle),
        }
        Ok(())
    }

    /// Returns whether a stream has no connection, or may still get the backlog of its last one.
    pub fn is_interrupted(&self, now: Instant) -> bool {
        match self {
            Self::Tcp(stream) => stream.is_interrupted(now),
            Self::Serial(port) => port.get_descriptor().is_none(),
            Self::Udp(..) | Self::Multicast(..) => false,
        }
    }

    /// Returns when `receive` must be called, even without input.
    pub fn next_deadline(&self) -> Instant {
        if let Self::Tcp(stream) = self { stream.monitor.deadline } else { Instant::NEVER }
    }

    pub fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        match self {
            Self::Udp(socket, _) => Some(socket.as_fd()),
            Self::Multicast(membership, _) => membership.get_socket().map(AsFd::as_fd),
            Self::Tcp(stream) => stream.get_descriptor(),
            Self::Serial(port) => port.get_descriptor(),
        }
    }
}
