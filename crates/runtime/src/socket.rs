//! Non-blocking UDP sockets that send and receive in batches.

mod batch_sender;

use std::{
    io::IoSliceMut,
    net::{SocketAddr, UdpSocket},
    os::fd::{AsRawFd, BorrowedFd},
};

use anyhow::Context;
use nix::sys::{
    socket::{ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg},
    time::TimeSpec,
};
use smallvec::SmallVec;
use socket2::{Domain, Socket, Type};
use trackmesh_types::UnixTime;

pub use self::batch_sender::BatchSender;
use crate::clock;

/// The largest UDP payload over IPv4.
pub const MAX_DATAGRAM_BYTES: usize = 65_507;
/// The kernel caps this at `net.core.rmem_max`, and uses memory only for waiting datagrams.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const BATCH_SIZE: usize = 16;
/// Bounds one call of [`BatchReceiver::receive`], so that a flood cannot starve the timers.
const MAX_BATCH_COUNT: usize = 256;
/// Exceeds what a full socket holds: the kernel doubles `SOCKET_BUFFER_BYTES`, and charges over 256
/// bytes for each datagram.
const MAX_BACKLOG_BATCH_COUNT: usize = 2 * SOCKET_BUFFER_BYTES / 256 / BATCH_SIZE;

/// What ends one sleep of the event loop. It is listed before each, so it stays off the heap.
pub type Descriptors<'a> = SmallVec<[BorrowedFd<'a>; 8]>;

/// Binds a non-blocking socket that no other socket shares.
pub fn bind_socket(address: SocketAddr) -> anyhow::Result<UdpSocket> {
    bind_configured_socket(address, |_| Ok(()))
}

/// Binds a non-blocking socket after `configure` has set its options.
pub fn bind_configured_socket(
    address: SocketAddr,
    configure: impl FnOnce(&Socket) -> std::io::Result<()>,
) -> anyhow::Result<UdpSocket> {
    let bind = || {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        configure(&socket)?;
        socket.bind(&address.into()).map(|()| socket.into())
    };
    bind().with_context(|| format!("cannot bind UDP address {address}"))
}

pub struct Datagram<'a> {
    pub bytes: &'a [u8],
    /// An IPv4 sender has its IPv4 address on a dual-stack socket too.
    pub source: Option<SocketAddr>,
    /// When the kernel received the datagram, if the socket has `SO_TIMESTAMPNS`.
    pub receive_time: Option<UnixTime>,
}

/// The buffers for `recvmmsg`. Use one receiver only for sockets with equal options, because the
/// kernel shrinks the header lengths to those of the last datagram.
pub struct BatchReceiver {
    headers: MultiHeaders<SockaddrStorage>,
    buffer: Vec<u8>,
}

impl BatchReceiver {
    pub fn new(max_datagram_bytes: usize) -> Self {
        Self {
            headers: MultiHeaders::preallocate(BATCH_SIZE, Some(nix::cmsg_space!(TimeSpec))),
            buffer: vec![0; BATCH_SIZE * max_datagram_bytes],
        }
    }

    /// Passes the datagrams that wait on `socket` to `handle`. Longer ones than the buffer are cut.
    pub fn receive(&mut self, socket: &UdpSocket, handle: impl FnMut(Datagram<'_>)) {
        self.receive_batches(socket, MAX_BATCH_COUNT, handle);
    }

    /// Like `receive`, but leaves none of the datagrams that waited at the time of the call.
    pub fn receive_backlog(&mut self, socket: &UdpSocket, handle: impl FnMut(Datagram<'_>)) {
        self.receive_batches(socket, MAX_BACKLOG_BATCH_COUNT, handle);
    }

    fn receive_batches(
        &mut self,
        socket: &UdpSocket,
        max_batch_count: usize,
        mut handle: impl FnMut(Datagram<'_>),
    ) {
        let slot_bytes = self.buffer.len() / BATCH_SIZE;
        for _ in 0..max_batch_count {
            let mut slots = self.buffer.chunks_exact_mut(slot_bytes);
            let mut slices: [_; BATCH_SIZE] =
                std::array::from_fn(|_| [IoSliceMut::new(slots.next().unwrap_or_default())]);
            let (descriptor, flags) = (socket.as_raw_fd(), MsgFlags::MSG_DONTWAIT);
            // An error means an empty queue, or reports an ICMP message, which needs no action.
            let Ok(messages) = recvmmsg(descriptor, &mut self.headers, &mut slices, flags, None)
            else {
                return;
            };
            let mut message_count = 0;
            for message in messages {
                message_count += 1;
                let receive_time = message.cmsgs().into_iter().flatten().find_map(to_receive_time);
                let bytes = message.iovs().next().unwrap_or_default();
                let source = message.address.and_then(to_socket_address);
                handle(Datagram { bytes, source, receive_time });
            }
            if message_count < BATCH_SIZE {
                return;
            }
        }
    }
}

fn to_socket_address(address: SockaddrStorage) -> Option<SocketAddr> {
    let ipv4_address = address.as_sockaddr_in().map(|&address| address.into());
    ipv4_address.or_else(|| {
        address.as_sockaddr_in6().map(|a| SocketAddr::new(a.ip().to_canonical(), a.port()))
    })
}

fn to_receive_time(message: ControlMessageOwned) -> Option<UnixTime> {
    match message {
        ControlMessageOwned::ScmTimestampns(time) => Some(UnixTime(clock::to_micros(time))),
        _ => None,
    }
}
