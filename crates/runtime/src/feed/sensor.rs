//! Receives single tracks, and builds a list for each sensor at the start of each cycle.

#[cfg(test)]
mod clock_tests;

use std::{collections::BTreeSet, net::Ipv4Addr};

use anyhow::{Context, ensure};
use serde::Deserialize;
use trackmesh_ingest::{
    Channel, ListSchedule, MAX_SENSOR_COUNT, SensorOutput, TrackFeed, config::SensorConfig,
    decoders::Decoder,
};
use trackmesh_node::Input;
use trackmesh_types::{Instant, NodeId, Now, UnixTime};

use super::{interface::Feed, port::Port};
use crate::{endpoint::Endpoint, log_limit::LogLimit, socket::Descriptors};

/// By default, the further sensors of node 17 are the radars 10017, 20017 and so on.
const FURTHER_ID_STEP: usize = 10_000;
const MAX_NODE_ID: u16 = u16::MAX - 1;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SensorFeedConfig {
    pub input: Endpoint,
    /// A second source of NMEA sentences, for own position and heading.
    pub navigation: Option<Endpoint>,
    /// The address of the interface on which to join a multicast `input` or `navigation`.
    pub multicast_interface: Option<Ipv4Addr>,
    /// The radar IDs of the second and further senders of targets, in place of the default ones.
    #[serde(default)]
    pub further_ids: Vec<NodeId>,
    pub sensor: SensorConfig,
}

impl SensorFeedConfig {
    /// Returns the radar ID of each sensor that the feed of node `id` can have.
    fn list_radar_ids(&self, id: NodeId) -> Vec<NodeId> {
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

pub struct SensorFeed {
    ports: Vec<(Channel, Port)>,
    feed: TrackFeed,
    schedule: ListSchedule,
    radar_ids: Vec<NodeId>,
    /// For each sensor so far, the time of its first list.
    warmup_deadlines: Vec<Instant>,
    further_inputs: Vec<(NodeId, Input<'static>)>,
    log_limit: LogLimit,
}

impl SensorFeed {
    pub fn open(
        id: NodeId,
        config: &SensorFeedConfig,
        decoder: Box<dyn Decoder>,
    ) -> anyhow::Result<Self> {
        let navigation = config.navigation.map(|endpoint| (Channel::Navigation, endpoint));
        let open_port = |(channel, endpoint)| {
            let port = Port::open(endpoint, config.multicast_interface);
            Ok((channel, port.context("cannot open the feed")?))
        };
        // Navigation is read first, so that a target finds the position that arrived with it.
        let ports = navigation.into_iter().chain([(Channel::Tracks, config.input)]).map(open_port);
        Ok(Self {
            ports: ports.collect::<anyhow::Result<_>>()?,
            feed: TrackFeed::new(config.sensor.clone(), decoder),
            schedule: ListSchedule::new(config.sensor.scan_period_s),
            radar_ids: config.list_radar_ids(id),
            warmup_deadlines: Vec::new(),
            further_inputs: Vec::new(),
            log_limit: LogLimit::default(),
        })
    }

    fn read_ports(&mut self, now: Instant, time: UnixTime) {
        let pause_s = self.schedule.measure_pause_s(now);
        if let Some(pause_s) = pause_s {
            self.feed.record_pause(time, pause_s);
        }
        let mut log_error = |error: &dyn std::fmt::Display| {
            if let Some(error_count) = self.log_limit.admit_message(now) {
                tracing::warn!(%error, error_count, "cannot use feed input");
            }
        };
        for (channel, port) in &mut self.ports {
            let result = port.receive(now, pause_s.is_some(), |chunk| {
                self.feed
                    .add_chunk(time, *channel, chunk)
                    .unwrap_or_else(|error| log_error(&error));
            });
            // After a timeout, the next connection is already open.
            if *channel == Channel::Tracks && (result.is_err() || port.is_interrupted(now)) {
                self.feed.record_lost_input(time);
            }
            result.unwrap_or_else(|error| log_error(&error));
        }
        self.feed.flush_input(time).unwrap_or_else(|error| log_error(&error));
    }
}

impl Feed for SensorFeed {
    fn poll_inputs(&mut self, now: Now, network_time: UnixTime) -> Vec<Input<'static>> {
        let time = self.feed.clock.read_time(now);
        self.read_ports(now.monotonic, time);
        let mut inputs = Vec::new();
        for index in self.warmup_deadlines.len()..self.feed.count_sensors() {
            let until = now.monotonic + self.schedule.get_warmup_time();
            self.warmup_deadlines.push(until);
            inputs.push((index, Input::FeedWarmup { until }));
        }
        if self.schedule.record_poll(now.monotonic, network_time) {
            let outputs = self.feed.take_outputs(time).into_iter().enumerate();
            for (index, SensorOutput { list, unlocated_numbers, fault, descriptions }) in
                outputs.filter(|(index, _)| now.monotonic >= self.warmup_deadlines[*index])
            {
                inputs.push((index, Input::FeedFault(fault)));
                inputs.push((
                    index,
                    list.map_or(Input::UnlocatedTracks(unlocated_numbers), Input::TrackList),
                ));
                inputs.push((index, Input::TrackDescriptions(descriptions)));
            }
        }
        let further_inputs = inputs.extract_if(.., |(index, _)| *index > 0);
        self.further_inputs
            .extend(further_inputs.map(|(index, input)| (self.radar_ids[index], input)));
        inputs.into_iter().map(|(_, input)| input).collect()
    }

    fn list_descriptors<'a>(&'a self, descriptors: &mut Descriptors<'a>) {
        descriptors.extend(self.ports.iter().filter_map(|(_, port)| port.get_descriptor()));
    }

    fn next_deadline(&self) -> Instant {
        self.schedule.next_deadline()
    }

    fn set_clock_error(&mut self, error_s: f64) {
        self.feed.clock.error_s = error_s;
    }

    fn take_further_inputs(&mut self) -> Vec<(NodeId, Input<'static>)> {
        std::mem::take(&mut self.further_inputs)
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
    use trackmesh_types::FeedFault;

    use super::*;

    /// Returns the time of each track in ms. The wall clock is 300 ms ahead of the network time.
    fn poll_track_times(
        feed: &mut SensorFeed,
        time_ms: u64,
    ) -> Option<(Vec<i64>, Option<FeedFault>)> {
        let network_time = UnixTime(time_ms as i64 * 1000);
        let now = Now { monotonic: Instant(time_ms * 1000), wall: network_time.add_seconds(0.3) };
        match &feed.poll_inputs(now, network_time)[..] {
            [Input::FeedFault(fault), Input::TrackList(list), _] => {
                Some((list.tracks.iter().map(|track| track.time.0 / 1000).collect(), *fault))
            }
            _ => None,
        }
    }

    #[test]
    fn one_list_is_built_each_cycle_and_input_from_a_pause_is_discarded() {
        let text = "input = 'udp://127.0.0.1:0'
            sensor = { range_km = 20, scan_period_s = 2, position = [63, 4] }";
        let mut feed = clock_tests::open_ttm_feed(text);
        let send_target = |feed: &SensorFeed| {
            let (_, Port::Udp(socket, _)) = &feed.ports[0] else { panic!("expected UDP") };
            let sentence = b"$RATTM,1,1,60,T,1,0,T,,,N,,T*43\r\n";
            let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
            sender.send_to(sentence, socket.local_addr().unwrap()).unwrap();
            let entry = PollFd::new(feed.ports[0].1.get_descriptor().unwrap(), PollFlags::POLLIN);
            poll(&mut [entry], PollTimeout::from(60_000u16)).unwrap();
        };
        send_target(&feed);
        assert_eq!(poll_track_times(&mut feed, 300), None);
        assert_eq!(feed.next_deadline(), Instant(1_000_000));
        assert_eq!(
            [1000, 1500].map(|ms| poll_track_times(&mut feed, ms)),
            [Some((vec![600], None)), None]
        );
        send_target(&feed);
        // The track from before the pause keeps its time, and ends after 6 s of reading.
        for time_s in 9..16 {
            let expected = Vec::from_iter((time_s < 14).then_some(600));
            assert_eq!(
                poll_track_times(&mut feed, time_s * 1000),
                Some((expected, Some(FeedFault::NoData)))
            );
        }
    }
}
