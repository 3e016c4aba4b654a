//! The configuration file of one node. `docs/operations.md` describes every key.

mod api;
mod check;
mod fleet;
mod host;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, anyhow, ensure};
use ipnet::Ipv4Net;
use serde::Deserialize;
use toml::de::{DeTable, DeValue};
use trackmesh_formats::toml_document::parse_document;
use trackmesh_types::{ClusteringPolicy, GeoPoint, LinkConfig, NodeId, Role};

pub use self::{
    api::ApiConfig,
    fleet::{Fleet, FleetSettings},
};
use crate::{
    feed::{FeedConfig, TransponderConfig},
    keys::read_text_file,
};

pub const DEFAULT_STALE_LIMIT: Duration = Duration::from_secs(600);
/// The keys, in any table, whose value is a keyword in any letter case.
const KEYWORD_KEYS: [&str; 5] = ["clustering", "format", "domain", "clock", "relative_course_from"];

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub id: NodeId,
    pub key_file: PathBuf,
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

    /// Only on a root: the IDs of all replicas when the root tier was initialized.
    #[serde(default)]
    pub replicas: Vec<NodeId>,
    /// Only on a root: the IDs of the radars that the roster lists before they are heard.
    #[serde(default)]
    pub radars: Vec<NodeId>,
    /// Only on a root: latitude and longitude in degrees.
    position: Option<[f64; 2]>,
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

impl Config {
    /// Reads and checks the configuration of a node that must have `role`.
    pub fn load(path: &Path, role: Role) -> anyhow::Result<Self> {
        let config = Self::load_any_role(path)?;
        let path = path.display();
        match role {
            Role::Radar => ensure!(config.feed.is_some(), "{path}: a radar needs a [feed] table"),
            Role::Root => ensure!(config.feed.is_none(), "{path}: a root has no [feed] table"),
        }
        Ok(config)
    }

    /// Reads and checks a configuration. Its paths are relative to the directory of the file.
    pub fn load_any_role(path: &Path) -> anyhow::Result<Self> {
        let load = || Self::parse(&read_text_file(path)?, path.parent().unwrap_or(path));
        load().with_context(|| path.display().to_string())
    }

    fn parse(text: &str, directory: &Path) -> anyhow::Result<Self> {
        let mut document =
            parse_document(text).map_err(|(line, message)| anyhow!("line {line}: {message}"))?;
        lowercase_keywords(document.get_mut());
        let config = Self::deserialize(toml::Deserializer::from(document)).map_err(|mut error| {
            error.set_input(Some(text));
            error
        });
        config?.resolve(directory)
    }

    /// Checks the rules, and makes the paths start at `directory`.
    fn resolve(mut self, directory: &Path) -> anyhow::Result<Self> {
        check::check_config(&self)?;
        let api = &mut self.api;
        api.set_default_tls_files(self.id);
        let api_paths = [
            &mut api.token_file,
            &mut api.write_token_file,
            &mut api.tls_certificate_file,
            &mut api.tls_key_file,
            &mut api.coastline_file,
        ];
        let paths = [&mut self.key_file, &mut self.data_directory];
        for path in paths.into_iter().chain(api_paths.into_iter().flatten()) {
            *path = directory.join(&path);
        }
        Ok(self)
    }

    pub fn get_role(&self) -> Role {
        if self.feed.is_some() { Role::Radar } else { Role::Root }
    }

    pub fn get_archive_directory(&self) -> PathBuf {
        self.data_directory.join("archive")
    }

    pub fn get_position(&self) -> Option<GeoPoint> {
        self.position.map(|[lat_deg, lon_deg]| GeoPoint { lat_deg, lon_deg })
    }

    pub fn get_stale_limit(&self) -> Duration {
        self.stale_limit_s.map_or(DEFAULT_STALE_LIMIT, |limit| Duration::from_secs(limit.into()))
    }
}

impl RadioConfig {
    pub fn to_link_config(&self) -> LinkConfig {
        LinkConfig { rate_bit_s: self.rate_mbit_s * 1e6, mtu_bytes: self.mtu_bytes }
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
        LinkConfig { rate_bit_s: self.rate_mbit_s * 1e6, mtu_bytes: self.mtu_bytes }
    }
}

fn lowercase_keywords(table: &mut DeTable<'_>) {
    for (key, value) in table.iter_mut() {
        match value.get_mut() {
            DeValue::Table(inner) => lowercase_keywords(inner),
            DeValue::Array(items) => {
                for item in items.iter_mut() {
                    if let DeValue::Table(inner) = item.get_mut() {
                        lowercase_keywords(inner);
                    }
                }
            }
            DeValue::String(text) if KEYWORD_KEYS.contains(&key.get_ref().as_ref()) => {
                *text = text.to_lowercase().into();
            }
            _ => {}
        }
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
