//! The inputs through which a sensor hands its tracks to a radar node.

mod chunker;
mod config;
mod input_endpoint;
#[cfg(test)]
mod input_tests;
mod interface;
mod link_monitor;
mod native;
mod port;
mod resolver;
mod sender_file;
mod sensor;
mod serial;
mod stream;
mod transponders;
mod unit;

use trackmesh_ingest::decoders::{Cat062Decoder, Decoder, MonosensorDecoder, NmeaDecoder};
use trackmesh_node::Input;
use trackmesh_types::{Instant, NodeId, Now, UnixTime};

use self::sensor::SensorFeed;
pub use self::{
    config::{FeedConfig, SensorFeedConfig},
    input_endpoint::InputEndpoint,
    interface::Feed,
    transponders::{TransponderConfig, open_transponder_feed},
    unit::add_unit_track,
};
use crate::socket::Descriptors;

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

/// `id` is that of the node. The feed also reads those of `receivers` that `config` carries.
pub fn open_feed(
    id: NodeId,
    config: &FeedConfig,
    receivers: &[TransponderConfig],
) -> anyhow::Result<Box<dyn Feed>> {
    let open_sensor = |feed, decoder: Box<dyn Decoder>| SensorFeed::open(id, feed, decoder);
    let mut feed = match config {
        FeedConfig::Native { listen, sensor } => {
            return Ok(Box::new(native::NativeFeed::bind(*listen, sensor)?));
        }
        FeedConfig::Cat062(feed) => open_sensor(feed, Box::new(Cat062Decoder::new(&feed.sensor))),
        FeedConfig::Cat048(feed) => {
            open_sensor(feed, Box::new(MonosensorDecoder::for_cat048(&feed.sensor)))
        }
        FeedConfig::Cat010(feed) => {
            open_sensor(feed, Box::new(MonosensorDecoder::for_cat010(&feed.sensor)))
        }
        FeedConfig::Ttm(feed) => open_sensor(feed, Box::new(NmeaDecoder::new(&feed.sensor))),
        FeedConfig::None(feed) => SensorFeed::open_platform(id, feed),
    }?;
    receivers.iter().filter(|r| config.carries_receiver(r)).for_each(|r| feed.add_receiver(r));
    Ok(Box::new(feed))
}
