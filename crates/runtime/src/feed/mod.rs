//! The inputs through which a sensor hands its tracks to a radar node.

mod native;
mod port;
mod sensor;

use std::net::SocketAddr;

use anyhow::ensure;
use serde::Deserialize;
use trackmesh_formats::sensor::{NativeConfig, NmeaInput};
use trackmesh_node::Input;
use trackmesh_types::{Instant, Now, UnixTime};

pub use self::sensor::SensorFeedConfig;
use self::sensor::{Protocol, SensorFeed};
use crate::endpoint::Endpoint;
use crate::socket::Descriptors;

/// The `[feed]` table of a radar.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "format", rename_all = "lowercase", deny_unknown_fields)]
pub enum FeedConfig {
    /// The datagrams of `trackmesh_formats::native_feed`.
    Native {
        listen: SocketAddr,
        #[serde(default)]
        sensor: NativeConfig,
    },
    /// ASTERIX CAT062.
    Cat062(SensorFeedConfig),
    /// NMEA 0183 TTM.
    Ttm(SensorFeedConfig),
}

impl FeedConfig {
    pub fn check_rules(&self) -> anyhow::Result<()> {
        let feed = match self {
            Self::Native { sensor, .. } => return Ok(sensor.check_ranges()?),
            Self::Cat062(feed) | Self::Ttm(feed) => feed,
        };
        feed.sensor.check_ranges()?;
        ensure!(feed.navigation != Some(feed.input), "feed.navigation equals feed.input");
        if let Self::Cat062(_) = self {
            ensure!(matches!(feed.input, Endpoint::Udp(_)), "a cat062 feed.input must be udp://");
            ensure!(
                feed.navigation.is_some() || feed.sensor.position.is_some(),
                "a cat062 feed needs feed.navigation or feed.sensor.position"
            );
            ensure!(
                feed.sensor.sender.is_none(),
                "a cat062 feed takes feed.sensor.source, not sender"
            );
        }
        Ok(())
    }
}

/// A source of track lists. No method blocks.
pub trait Feed {
    /// Reads the waiting input, and returns the lists that are due and the changes of the fault.
    ///
    /// The daemon calls this when a descriptor is readable or the deadline has come.
    fn poll_inputs(&mut self, now: Now, network_time: UnixTime) -> Vec<Input<'static>>;

    fn list_descriptors<'a>(&'a self, descriptors: &mut Descriptors<'a>);

    /// Returns when to poll although no input has arrived.
    fn next_deadline(&self) -> Instant;
}

pub fn open_feed(config: &FeedConfig) -> anyhow::Result<Box<dyn Feed>> {
    match config {
        FeedConfig::Native { listen, sensor } => {
            Ok(Box::new(native::NativeFeed::bind(*listen, sensor)?))
        }
        FeedConfig::Cat062(feed) => Ok(Box::new(SensorFeed::open(Protocol::Asterix, feed)?)),
        FeedConfig::Ttm(feed) => {
            Ok(Box::new(SensorFeed::open(Protocol::Nmea(NmeaInput::Radar), feed)?))
        }
    }
}
