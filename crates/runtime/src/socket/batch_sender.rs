//! Sends consecutive datagrams of one length and receiver in one system call (`UDP_SEGMENT`).
//!
//! The kernel or the network card splits the batch, so the receiver gets the same datagrams.

use std::{
    io::{self, IoSlice},
    net::{SocketAddr, UdpSocket},
    os::fd::AsRawFd,
};

use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};

/// A batch is a burst on the link, and a full queue on the sending host drops it whole.
const MAX_DATAGRAM_COUNT: usize = 16;
/// A batch must fit into one IP packet.
const MAX_BATCH_BYTES: usize = 65_000;
/// Shorter datagrams do not come in series, unless their link drops long ones.
const MIN_BATCHED_BYTES: usize = 1024;

#[derive(Default)]
pub struct BatchSender {
    /// The receiver and the length of each datagram in `buffer`, unless that is empty.
    series: Option<(SocketAddr, usize)>,
    buffer: Vec<u8>,
}

impl BatchSender {
    /// Sends `datagram` now, or at the latest in `flush_batch`. The order of datagrams is kept.
    /// An error can concern an earlier datagram.
    pub fn send_datagram(
        &mut self,
        socket: &UdpSocket,
        address: SocketAddr,
        datagram: &[u8],
    ) -> io::Result<()> {
        let series = Some((address, datagram.len()));
        let has_room = self.buffer.len() + datagram.len()
            <= MAX_BATCH_BYTES.min(MAX_DATAGRAM_COUNT * datagram.len());
        let result =
            if self.series == series && has_room { Ok(()) } else { self.flush_batch(socket) };
        if datagram.len() < MIN_BATCHED_BYTES {
            return result.and(socket.send_to(datagram, address).map(drop));
        }
        self.series = series;
        self.buffer.extend_from_slice(datagram);
        result
    }

    pub fn flush_batch(&mut self, socket: &UdpSocket) -> io::Result<()> {
        let Some((address, length)) = self.series.take() else { return Ok(()) };
        let send_batch = || {
            let (slices, segment_bytes) = ([IoSlice::new(&self.buffer)], length as u16);
            let control = [ControlMessage::UdpGsoSegments(&segment_bytes)];
            let address = SockaddrStorage::from(address);
            sendmsg(socket.as_raw_fd(), &slices, &control, MsgFlags::empty(), Some(&address))
        };
        // The kernel refuses a batch whose datagrams exceed the MTU of the route, or that needs IPsec.
        let result = match self.buffer.len() > length && send_batch().is_ok() {
            true => Ok(()),
            false => {
                self.buffer.chunks(length).try_for_each(|it| socket.send_to(it, address).map(drop))
            }
        };
        self.buffer.clear();
        result
    }
}

#[cfg(test)]
mod tests {
    use std::{net::Ipv4Addr, time::Duration};

    use nix::sys::socket::{setsockopt, sockopt::UdpGroSegment};

    use super::*;

    fn bind_loopback() -> UdpSocket {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket
    }

    fn receive_datagram(socket: &UdpSocket) -> Vec<u8> {
        let mut buffer = vec![0; MAX_BATCH_BYTES];
        let length = socket.recv(&mut buffer).unwrap();
        buffer[..length].to_vec()
    }

    #[test]
    fn each_receiver_gets_its_datagrams_whole_and_in_order() {
        let (socket, receivers) = (bind_loopback(), [bind_loopback(), bind_loopback()]);
        let series = [(0, 1200, 19), (1, 1200, 2), (1, 1201, 2), (1, 40, 2), (0, 25_000, 3)];
        let rows =
            series.into_iter().flat_map(|(index, length, count)| vec![(index, length); count]);
        let datagrams =
            Vec::from_iter(rows.zip(0u8..).map(|((i, length), n)| (i, vec![n; length])));
        let mut sender = BatchSender::default();
        for (index, datagram) in &datagrams {
            sender
                .send_datagram(&socket, receivers[*index].local_addr().unwrap(), datagram)
                .unwrap();
        }
        sender.flush_batch(&socket).unwrap();
        for (index, expected) in datagrams {
            assert_eq!(receive_datagram(&receivers[index]), expected);
        }
    }

    /// With `UDP_GRO`, a receiver on the same host gets each batch undivided.
    #[test]
    fn long_datagrams_leave_in_batches_of_16() {
        let (socket, receiver, mut sender) =
            (bind_loopback(), bind_loopback(), BatchSender::default());
        setsockopt(&receiver, UdpGroSegment, &true).unwrap();
        for _ in 0..20 {
            sender.send_datagram(&socket, receiver.local_addr().unwrap(), &[7; 1200]).unwrap();
        }
        sender.flush_batch(&socket).unwrap();
        assert_eq!([(); 2].map(|()| receive_datagram(&receiver).len()), [16 * 1200, 4 * 1200]);
    }
}
