//! The inputs through which a sensor hands its tracks to a radar node.

#[cfg(test)]
mod input_tests;
mod interface;
mod native;
mod port;
mod sensor;
mod stream;
mod transponders;
mod unit;

use std::net::SocketAddr;

use anyhow::ensure;
use serde::Deserialize;
use trackmesh_ingest::{
    config::NativeConfig,
    decoders::{Cat062Decoder, Decoder, NmeaDecoder},
};
use trackmesh_node::Input;
use trackmesh_types::{Instant, NodeId, Now, UnixTime};

use self::sensor::SensorFeed;
pub use self::{
    interface::Feed,
    sensor::SensorFeedConfig,
    transponders::{TransponderConfig, open_transponder_feed},
    unit::add_unit_track,
};
use crate::{endpoint::Endpoint, socket::Descriptors};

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
    pub fn list_endpoints(&self) -> Vec<Endpoint> {
        match self {
            Self::Native { listen, .. } => vec![Endpoint::Udp(*listen)],
            Self::Cat062(feed) | Self::Ttm(feed) => {
                feed.navigation.into_iter().chain([feed.input]).collect()
            }
        }
    }

    pub fn check_rules(&self, id: NodeId) -> anyhow::Result<()> {
        let feed = match self {
            Self::Native { sensor, .. } => return Ok(sensor.check_ranges()?),
            Self::Cat062(feed) | Self::Ttm(feed) => feed,
        };
        feed.sensor.check_ranges()?;
        feed.check_further_ids(id)?;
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

/// All inputs of one node.
impl Feed for Vec<Box<dyn Feed>> {
    fn poll_inputs(&mut self, now: Now, network_time: UnixTime) -> Vec<Input<'static>> {
        self.iter_mut().flat_map(|feed| feed.poll_inputs(now, network_time)).collect()
    }

    fn list_descriptors<'a>(&'a self, descriptors: &mut Descriptors<'a>) {
        self.iter().for_each(|feed| feed.list_descriptors(descriptors));
    }

    fn next_deadline(&self) -> Instant {
        self.iter().map(|feed| feed.next_deadline()).fold(Instant::NEVER, Instant::min)
    }

    fn set_clock_error(&mut self, error_s: f64) {
        self.iter_mut().for_each(|feed| feed.set_clock_error(error_s));
    }

    fn take_further_inputs(&mut self) -> Vec<(NodeId, Input<'static>)> {
        self.iter_mut().flat_map(|feed| feed.take_further_inputs()).collect()
    }
}

/// `id` is that of the node.
pub fn open_feed(id: NodeId, config: &FeedConfig) -> anyhow::Result<Box<dyn Feed>> {
    let (feed, decoder): (_, Box<dyn Decoder>) = match config {
        FeedConfig::Native { listen, sensor } => {
            return Ok(Box::new(native::NativeFeed::bind(*listen, sensor)?));
        }
        FeedConfig::Cat062(feed) => (feed, Box::new(Cat062Decoder::new(&feed.sensor))),
        FeedConfig::Ttm(feed) => (feed, Box::new(NmeaDecoder::new(&feed.sensor))),
    };
    Ok(Box::new(SensorFeed::open(id, feed, decoder)?))
}
