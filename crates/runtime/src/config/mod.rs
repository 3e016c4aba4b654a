//! The configuration file of one node. `docs/operations.md` describes every key.

mod api;
mod check;
pub mod fleet;
mod host;
mod load;
pub mod overrides;
mod paths;
mod pin;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::PathBuf,
    time::Duration,
};

use ipnet::Ipv4Net;
use serde::Deserialize;
use trackmesh_types::{
    Alignment, ChannelModel, ClusteringPolicy, GeoPoint, LinkConfig, NodeId, Role,
};
use url::Url;

pub use self::{api::ApiConfig, paths::resolve_path};
use crate::feed::{FeedConfig, TransponderConfig};

pub const DEFAULT_STALE_LIMIT: Duration = Duration::from_secs(600);
pub const DEFAULT_SPOOL_LIMIT_BYTES: u64 = 1_000_000_000;
/// The name of the spool in a data directory and in a backup.
pub const SPOOL_DIRECTORY: &str = "partitions";

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub id: NodeId,
    pub key_file: PathBuf,
    /// Only on a radar.
    pub unit_key_file: Option<PathBuf>,
    /// Only on a root.
    pub fleet_key_file: Option<PathBuf>,
    /// Only on a root: takes no edit or log entry without a MAC of the fleet key, also before the
    /// first group key. It is off for released configurations, whose other roots may send none.
    #[serde(default)]
    pub authenticate_roots: bool,
    pub data_directory: PathBuf,
    #[serde(default)]
    pub clustering: ClusteringPolicy,
    stale_limit_s: Option<u32>,
    pub radio: RadioConfig,
    #[serde(default)]
    pub api: ApiConfig,

    #[serde(default)]
    pub transponders: Vec<TransponderConfig>,

    /// Only on a radar.
    pub feed: Option<FeedConfig>,
    /// Only on a radar: its platform is a track.
    pub unit: Option<trackmesh_ingest::unit::UnitConfig>,
    /// Only on a radar.
    spool_limit_mb: Option<u32>,
    /// Only on a radar.
    alignment: Option<AlignmentConfig>,

    /// Only on a root. By default the path of the configuration, with the extension `epoch`.
    #[serde(default)]
    pub epoch_file: PathBuf,
    /// Only on a root: the IDs of all replicas when the root tier was initialized.
    #[serde(default)]
    pub replicas: Vec<NodeId>,
    /// Only on a root: the IDs of the radars that the roster lists before they are heard.
    #[serde(default)]
    pub radars: Vec<NodeId>,
    /// Only on a root: latitude and longitude in degrees.
    position: Option<Pair<f64>>,
    /// Only on a root.
    pub backbone: Option<BackboneConfig>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RadioConfig {
    /// Node N has the Nth address of this subnet. A fixed plan needs no address discovery, which
    /// unauthenticated packets could mislead.
    pub subnet: Ipv4Net,
    pub rate_mbit_s: f64,
    /// Beacons use the next port.
    #[serde(default = "get_default_radio_port")]
    pub port: u16,
    /// Replaces the broadcast address of `subnet`.
    pub multicast_group: Option<Ipv4Addr>,
    #[serde(default = "get_default_radio_mtu_bytes")]
    pub mtu_bytes: usize,
    #[serde(default)]
    pub frame_overhead_us: u32,
    #[serde(default)]
    pub channel: ChannelModel,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackboneConfig {
    /// The address of every replica, including this one.
    pub addresses: BTreeMap<NodeId, SocketAddr>,
    /// The address to bind, if address translation makes it differ from that in `addresses`.
    pub listen: Option<SocketAddr>,
    pub rate_mbit_s: f64,
    #[serde(default = "get_default_backbone_mtu_bytes")]
    pub mtu_bytes: usize,
}

/// The errors of the first sensor of the feed, as the operator declares them. See `Alignment`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct AlignmentConfig {
    heading_deg: f32,
    offset_m: Pair<f32>,
}

/// An array of exactly two numbers. For `[T; 2]`, the TOML parser would drop any further ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "Vec<T>")]
struct Pair<T: Default>([T; 2]);

impl<T: Default> TryFrom<Vec<T>> for Pair<T> {
    type Error = String;

    fn try_from(values: Vec<T>) -> Result<Self, String> {
        values.try_into().map(Self).map_err(|values: Vec<T>| {
            format!("the array has {} elements; expected 2, with decimal points", values.len())
        })
    }
}

impl Config {
    pub fn get_alignment(&self) -> Option<Alignment> {
        let AlignmentConfig { heading_deg, offset_m: Pair(offset_m) } = self.alignment?;
        Some(Alignment { heading_deg, offset_m })
    }

    pub fn get_role(&self) -> Role {
        if self.feed.is_some() { Role::Radar } else { Role::Root }
    }

    pub fn get_archive_directory(&self) -> PathBuf {
        self.data_directory.join("archive")
    }

    pub fn get_spool_directory(&self) -> PathBuf {
        self.data_directory.join(SPOOL_DIRECTORY)
    }

    pub fn get_spool_limit_bytes(&self) -> u64 {
        self.spool_limit_mb.map_or(DEFAULT_SPOOL_LIMIT_BYTES, |limit| u64::from(limit) * 1_000_000)
    }

    pub fn get_position(&self) -> Option<GeoPoint> {
        self.position.map(|Pair([lat_deg, lon_deg])| GeoPoint { lat_deg, lon_deg })
    }

    /// Returns the base URL under which the hosts of the other nodes reach this one, if they can.
    pub fn get_api_url(&self) -> Option<String> {
        let api = &self.api;
        if api.url.is_some() || api.tls_proxy.is_some() {
            return api.url.clone();
        }
        let address = *self.list_api_addresses().first()?;
        let scheme = if api.tls_key_file.is_some() { "https" } else { "http" };
        (!address.is_loopback() || self.radio.is_loopback())
            .then(|| format!("{scheme}://{}", SocketAddr::new(address, api.listen.port())))
    }

    /// Returns the host names and the addresses for which the node's certificate must be valid.
    pub fn list_api_names(&self) -> Vec<String> {
        let url = self.api.url.as_deref().and_then(|text| Url::parse(text).ok());
        let host = url.as_ref().and_then(Url::host_str).map(|host| host.trim_matches(['[', ']']));
        let addresses = self.list_api_addresses();
        let local_name = addresses.iter().any(IpAddr::is_loopback).then_some("localhost");
        let names = host.into_iter().chain(local_name).map(String::from);
        names.chain(addresses.iter().map(IpAddr::to_string)).collect()
    }

    /// Returns the known addresses on which the API listens, the fastest route first.
    fn list_api_addresses(&self) -> Vec<IpAddr> {
        let listen = self.api.listen.ip();
        if !listen.is_unspecified() {
            return vec![listen];
        }
        let backbone = self.backbone.as_ref().and_then(|table| table.addresses.get(&self.id));
        let radio = self.radio.get_node_address(self.id).map(IpAddr::V4);
        let addresses = [backbone.map(SocketAddr::ip), radio, Some(Ipv4Addr::LOCALHOST.into())];
        let is_served = |address: &IpAddr| address.is_ipv4() || listen.is_ipv6();
        addresses.into_iter().flatten().filter(is_served).collect()
    }

    pub fn get_stale_limit(&self) -> Duration {
        self.stale_limit_s.map_or(DEFAULT_STALE_LIMIT, |limit| Duration::from_secs(limit.into()))
    }
}

impl RadioConfig {
    pub fn to_link_config(&self) -> LinkConfig {
        let Self { frame_overhead_us, channel, .. } = *self;
        LinkConfig {
            frame_overhead_us,
            channel,
            ..LinkConfig::new(self.rate_mbit_s * 1e6, self.mtu_bytes)
        }
    }

    /// Returns `None` if `subnet` has no host with the number `id`.
    pub fn get_node_address(&self, id: NodeId) -> Option<Ipv4Addr> {
        let bits = self.subnet.network().to_bits().checked_add(id.0.into())?;
        let address = Ipv4Addr::from_bits(bits);
        (id.0 > 0 && address < self.subnet.broadcast()).then_some(address)
    }

    /// Whether the nodes are a trial on one host.
    pub fn is_loopback(&self) -> bool {
        self.subnet.addr().is_loopback()
    }

    pub fn get_broadcast_address(&self) -> Ipv4Addr {
        self.multicast_group.unwrap_or(self.subnet.broadcast())
    }
}

impl BackboneConfig {
    pub fn to_link_config(&self) -> LinkConfig {
        LinkConfig::new(self.rate_mbit_s * 1e6, self.mtu_bytes)
    }
}

fn get_default_radio_port() -> u16 {
    7400
}

fn get_default_radio_mtu_bytes() -> usize {
    1200
}

fn get_default_backbone_mtu_bytes() -> usize {
    1400
}
