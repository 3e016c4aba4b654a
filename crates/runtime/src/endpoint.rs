//! The addresses of sensors and displays.

use std::{fmt, net::SocketAddr, str::FromStr};

use anyhow::Context;
use serde::Deserialize;

/// `udp://ADDRESS:PORT`, or `tcp://ADDRESS:PORT` of a server to which Trackmesh connects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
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
        let parse = || match text.to_lowercase().split_once("://")? {
            ("udp", address) => address.parse().ok().map(Self::Udp),
            ("tcp", address) => address.parse().ok().map(Self::Tcp),
            _ => None,
        };
        parse().with_context(|| format!("{text:?} is not udp://IP:PORT or tcp://IP:PORT"))
    }
}

impl TryFrom<String> for Endpoint {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        text.parse()
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Udp(address) => write!(formatter, "udp://{address}"),
            Self::Tcp(address) => write!(formatter, "tcp://{address}"),
        }
    }
}
