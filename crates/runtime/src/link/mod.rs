//! The network interfaces of a node.

mod interface;
mod port_monitors;
mod rate_limiter;
mod udp;

pub use interface::{Link, ReceivedFrame};
pub use udp::UdpLink;
