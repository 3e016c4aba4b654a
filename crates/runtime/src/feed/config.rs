//! The `[feed]` table of a radar, and its rules.

use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, SocketAddr},
};

use anyhow::ensure;
use serde::Deserialize;
use toml::{
    Spanned,
    de::{DeTable, DeValue},
};
use trackmesh_formats::transponder::TransponderFormat;
use trackmesh_ingest::{
    MAX_SENSOR_COUNT,
    config::{NativeConfig, PlatformConfig, SensorConfig},
};
use trackmesh_types::NodeId;

use super::{input_endpoint::InputEndpoint, transponders::TransponderConfig};

/// By default, the further sensors of node 17 are the radars 10017, 20017 and so on.
const FURTHER_ID_STEP: usize = 10_000;
pub(super) const MAX_NODE_ID: u16 = u16::MAX - 1;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "format", rename_all = "lowercase", deny_unknown_fields)]
pub enum FeedConfig {
    /// The datagrams of `trackmesh_formats::native_feed`.
    Native {
        listen: SocketAddr,
        #[serde(default)]
        sensor: NativeConfig,
    },
    Cat062(SensorFeedConfig),
    /// With CAT034.
    Cat048(SensorFeedConfig),
    Cat010(SensorFeedConfig),
    /// NMEA 0183 TTM, TTD or TLL.
    #[serde(alias = "nmea", alias = "ttd", alias = "tll")]
    Ttm(SensorFeedConfig),
    /// The node has only transponder receivers, or only relays.
    None(PlatformFeedConfig),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NavigationFormat {
    /// NMEA 0183, also from gpsd.
    #[default]
    Nmea,
    Mavlink,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SensorFeedConfig {
    pub input: InputEndpoint,
    /// A second input, for own position and heading.
    pub navigation: Option<InputEndpoint>,
    #[serde(default)]
    pub navigation_format: NavigationFormat,
    /// The address of the interface on which to join a multicast `input` or `navigation`.
    pub multicast_interface: Option<Ipv4Addr>,
    /// The radar IDs of the second and further senders of targets, in place of the default ones.
    #[serde(default)]
    pub further_ids: Vec<NodeId>,
    pub sensor: SensorConfig,
}

/// The keys of `SensorFeedConfig` that concern own position.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlatformFeedConfig {
    pub navigation: Option<InputEndpoint>,
    #[serde(default)]
    pub navigation_format: NavigationFormat,
    pub multicast_interface: Option<Ipv4Addr>,
    #[serde(default)]
    pub sensor: PlatformConfig,
}

impl SensorFeedConfig {
    /// Returns the radar ID of each sensor that the feed of node `id` can have.
    pub(super) fn list_radar_ids(&self, id: NodeId) -> Vec<NodeId> {
        let derive_id = |index: usize| {
            let offset = usize::from(id.0.saturating_sub(1)) + index * FURTHER_ID_STEP;
            NodeId((offset % usize::from(MAX_NODE_ID)) as u16 + 1)
        };
        let mut ids = [&[id][..], &self.further_ids].concat();
        ids.extend((ids.len()..MAX_SENSOR_COUNT).map(derive_id));
        ids
    }

    pub fn check_further_ids(&self, id: NodeId) -> anyhow::Result<()> {
        let ids = self.list_radar_ids(id);
        ensure!(
            ids.len() == MAX_SENSOR_COUNT
                && BTreeSet::from_iter(&ids).len() == ids.len()
                && self.further_ids.iter().all(|id| (1..=MAX_NODE_ID).contains(&id.0)),
            "feed.further_ids must hold at most {} IDs in 1..={MAX_NODE_ID} that differ from each other, from id {id} and from the default IDs of later senders",
            MAX_SENSOR_COUNT - 1
        );
        Ok(())
    }
}

impl FeedConfig {
    /// Returns the error of a key in the `[feed]` of `document`, with its own line. `deserialize`
    /// buffers that table to find its `format`, and so locates every error at its header.
    pub fn find_key_error(document: Spanned<DeTable<'_>>) -> Option<toml::de::Error> {
        let feed = document.into_inner().remove("feed")?;
        let span = feed.span();
        let DeValue::Table(mut table) = feed.into_inner() else { return None };
        let format = table.remove("format")?;
        let create_deserializer = |table| toml::Deserializer::from(Spanned::new(span, table));
        match format.get_ref().as_str()? {
            "native" => match table.remove("sensor")?.into_inner() {
                DeValue::Table(sensor) => {
                    NativeConfig::deserialize(create_deserializer(sensor)).err()
                }
                _ => None,
            },
            "none" => PlatformFeedConfig::deserialize(create_deserializer(table)).err(),
            "cat062" | "cat048" | "cat010" | "ttm" | "nmea" | "ttd" | "tll" => {
                SensorFeedConfig::deserialize(create_deserializer(table)).err()
            }
            _ => None,
        }
    }

    pub fn get_further_ids(&self) -> &[NodeId] {
        self.get_sensor_feed().map_or(&[], |feed| &feed.further_ids)
    }

    fn get_sensor_feed(&self) -> Option<&SensorFeedConfig> {
        match self {
            Self::Cat062(feed) | Self::Cat048(feed) | Self::Cat010(feed) | Self::Ttm(feed) => {
                Some(feed)
            }
            Self::Native { .. } | Self::None(_) => None,
        }
    }

    fn get_navigation(&self) -> Option<(&InputEndpoint, NavigationFormat)> {
        match self {
            Self::None(feed) => Some((feed.navigation.as_ref()?, feed.navigation_format)),
            _ => self
                .get_sensor_feed()
                .and_then(|f| Some((f.navigation.as_ref()?, f.navigation_format))),
        }
    }

    pub fn list_endpoints(&self) -> Vec<InputEndpoint> {
        if let Self::Native { listen, .. } = self {
            return vec![InputEndpoint::Udp(*listen)];
        }
        let navigation = self.get_navigation().map(|(endpoint, _)| endpoint);
        navigation
            .into_iter()
            .chain(self.get_sensor_feed().map(|feed| &feed.input))
            .cloned()
            .collect()
    }

    /// Returns whether the AIS sentences of `receiver` arrive on an NMEA input of this feed.
    pub fn carries_receiver(&self, receiver: &TransponderConfig) -> bool {
        receiver.format == TransponderFormat::Ais
            && (self.get_navigation() == Some((&receiver.input, NavigationFormat::Nmea))
                || matches!(self, Self::Ttm(feed) if feed.input == receiver.input))
    }

    pub fn check_rules(&self, id: NodeId) -> anyhow::Result<()> {
        let (format, feed) = match self {
            Self::Native { sensor, .. } => return Ok(sensor.check_ranges()?),
            Self::None(feed) => {
                ensure!(
                    feed.navigation.is_some() || feed.sensor.position.is_some(),
                    "feed.format \"none\" needs feed.navigation or feed.sensor.position"
                );
                return Ok(feed.sensor.check_ranges()?);
            }
            Self::Cat062(feed) => ("cat062", feed),
            Self::Cat048(feed) => ("cat048", feed),
            Self::Cat010(feed) => ("cat010", feed),
            Self::Ttm(feed) => ("ttm", feed),
        };
        feed.sensor.check_ranges()?;
        feed.check_further_ids(id)?;
        ensure!(feed.navigation.as_ref() != Some(&feed.input), "feed.navigation equals feed.input");
        ensure!(
            feed.navigation.is_some() || feed.navigation_format == NavigationFormat::Nmea,
            "feed.navigation_format needs feed.navigation"
        );
        if matches!(self, Self::Ttm(_)) {
            return Ok(());
        }
        ensure!(
            matches!(feed.input, InputEndpoint::Udp(_)),
            "a {format} feed.input must be udp://"
        );
        // CAT034 states the position of its radar.
        ensure!(
            feed.navigation.is_some()
                || feed.sensor.position.is_some()
                || matches!(self, Self::Cat048(_)),
            "a {format} feed needs feed.navigation or feed.sensor.position"
        );
        ensure!(
            feed.sensor.sender.is_none(),
            "a {format} feed takes feed.sensor.source, not sender"
        );
        Ok(())
    }
}
