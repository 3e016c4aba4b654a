//! The unit in which a transport delivers input.

use std::net::SocketAddr;

/// A datagram, or whole lines of a stream.
#[derive(Clone, Copy)]
pub struct Chunk<'a> {
    /// `None` if the transport does not tell senders apart.
    pub address: Option<SocketAddr>,
    pub bytes: &'a [u8],
    /// It has waited for an unknown time, in a pause of the process or an outage of the link.
    pub is_backlog: bool,
    /// It was sent at most this long ago. It is 0 unless the link has just had a short outage.
    pub max_delay_s: f64,
}
