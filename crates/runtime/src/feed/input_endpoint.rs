//! Where an input comes from: a UDP port, a TCP server or a serial port.

use std::{fmt, net::SocketAddr, path::PathBuf, str::FromStr};

use anyhow::{Context, bail};
use serde::Deserialize;

use super::serial::find_baud_rate;
use crate::endpoint::resolve_address;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum InputEndpoint {
    /// A host name is resolved when it is parsed.
    Udp(SocketAddr),
    /// `HOST:PORT`. A host name is resolved when the connection is opened.
    Tcp(String),
    Serial {
        path: PathBuf,
        baud: u32,
    },
}

impl InputEndpoint {
    pub fn is_ipv4_multicast(&self) -> bool {
        matches!(self, Self::Udp(SocketAddr::V4(address)) if address.ip().is_multicast())
    }
}

fn has_host_and_port(address: &str) -> bool {
    let is_name = |host: &str| {
        host.contains(|c: char| c.is_ascii_alphabetic())
            && host.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c))
    };
    address.parse::<SocketAddr>().is_ok()
        || address
            .split_once(':')
            .is_some_and(|(host, port)| is_name(host) && port.parse::<u16>().is_ok())
}

impl FromStr for InputEndpoint {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (scheme, rest) = text.split_once("://").unwrap_or_default();
        match (scheme.to_lowercase().as_str(), rest.split_once("?baud=")) {
            ("udp", _) if has_host_and_port(rest) => resolve_address(rest).map(Self::Udp),
            ("tcp", _) if has_host_and_port(rest) => Ok(Self::Tcp(rest.to_lowercase())),
            ("serial", Some((path, baud))) if path.starts_with('/') => {
                let baud = baud
                    .parse()
                    .with_context(|| format!("the baud rate of {text:?} is no number"))?;
                find_baud_rate(baud)?;
                Ok(Self::Serial { path: path.into(), baud })
            }
            _ => bail!(
                "{text:?} is not udp://HOST:PORT, tcp://HOST:PORT or serial:///PATH?baud=RATE"
            ),
        }
    }
}

impl TryFrom<String> for InputEndpoint {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse().map_err(|error| format!("{error:#}"))
    }
}

impl fmt::Display for InputEndpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Udp(address) => write!(formatter, "udp://{address}"),
            Self::Tcp(server) => write!(formatter, "tcp://{server}"),
            Self::Serial { path, baud } => {
                write!(formatter, "serial://{}?baud={baud}", path.display())
            }
        }
    }
}
