//! The addresses of displays.

use std::{
    fmt,
    net::{SocketAddr, ToSocketAddrs},
    str::FromStr,
};

use anyhow::Context;

/// `udp://HOST:PORT`, or `tcp://HOST:PORT` of a server to which Trackmesh connects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Udp(SocketAddr),
    Tcp(SocketAddr),
}

impl Endpoint {
    pub fn is_ipv4_multicast(self) -> bool {
        matches!(self, Self::Udp(SocketAddr::V4(address)) if address.ip().is_multicast())
    }
}

impl FromStr for Endpoint {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let format_error = || format!("{text:?} is not udp://, tcp:// or tls:// with HOST:PORT");
        let lowercase_text = text.to_lowercase();
        let (create_endpoint, address): (fn(_) -> _, _) = match lowercase_text.split_once("://") {
            Some(("udp", address)) => (Self::Udp, address),
            Some(("tcp", address)) => (Self::Tcp, address),
            _ => anyhow::bail!(format_error()),
        };
        resolve_address(address).map(create_endpoint).with_context(format_error)
    }
}

/// Blocks while it resolves the name in `HOST:PORT`. It prefers an IPv4 address.
pub fn resolve_address(address: &str) -> anyhow::Result<SocketAddr> {
    let addresses =
        address.to_socket_addrs().with_context(|| format!("cannot resolve {address:?}"))?;
    addresses.min_by_key(SocketAddr::is_ipv6).with_context(|| format!("{address:?} has no address"))
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Udp(address) => write!(formatter, "udp://{address}"),
            Self::Tcp(address) => write!(formatter, "tcp://{address}"),
        }
    }
}
