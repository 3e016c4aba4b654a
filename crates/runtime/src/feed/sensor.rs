//! Receives single tracks, and builds a list for each sensor at the start of each cycle.

#[cfg(test)]
mod clock_tests;

use std::{net::Ipv4Addr, path::Path};

use anyhow::Context;
use trackmesh_ingest::{
    Channel, ListSchedule, SensorOutput, TrackFeed,
    config::SensorConfig,
    decoders::{Decoder, MavlinkDecoder, NmeaDecoder},
    unit::PlatformFix,
};
use trackmesh_node::Input;
use trackmesh_types::{Instant, NodeId, Now, UnixTime};

use super::{
    chunker::Framing,
    config::{NavigationFormat, PlatformFeedConfig, SensorFeedConfig},
    input_endpoint::InputEndpoint,
    interface::Feed,
    port::Port,
    sender_file::SenderFile,
    transponders::{Receiver, TransponderConfig},
};
use crate::{log_limit::LogLimit, socket::Descriptors};

pub struct SensorFeed {
    /// Navigation is read first, so that a target finds the position that arrived with it.
    ports: Vec<(Channel, Port)>,
    /// For each of `ports`, its endpoint, and the receiver of the AIS sentences on it.
    receivers: Vec<(InputEndpoint, Option<Receiver>)>,
    feed: TrackFeed,
    schedule: ListSchedule,
    radar_ids: Vec<NodeId>,
    sender_file: Option<SenderFile>,
    has_alignment: bool,
    /// For each active sensor, the time of its first list.
    warmup_deadlines: Vec<Option<Instant>>,
    platform_fix: Option<PlatformFix>,
    further_inputs: Vec<(NodeId, Input<'static>)>,
    log_limit: LogLimit,
}

impl SensorFeed {
    pub fn open(
        id: NodeId,
        config: &SensorFeedConfig,
        decoder: Box<dyn Decoder>,
    ) -> anyhow::Result<Self> {
        let mut feed = Self::new(config.list_radar_ids(id), config.sensor.clone(), decoder);
        feed.open_navigation(
            config.navigation.as_ref(),
            config.navigation_format,
            config.multicast_interface,
        )?;
        feed.open_port(Channel::Tracks, &config.input, config.multicast_interface, Framing::Lines)?;
        Ok(feed)
    }

    /// Opens a feed whose lists have own position and no track.
    pub fn open_platform(id: NodeId, config: &PlatformFeedConfig) -> anyhow::Result<Self> {
        let sensor = config.sensor.to_sensor_config();
        let decoder = Box::new(NmeaDecoder::new(&sensor));
        let mut feed = Self::new(vec![id], sensor, decoder);
        feed.open_navigation(
            config.navigation.as_ref(),
            config.navigation_format,
            config.multicast_interface,
        )?;
        Ok(feed)
    }

    fn new(radar_ids: Vec<NodeId>, sensor: SensorConfig, decoder: Box<dyn Decoder>) -> Self {
        Self {
            ports: Vec::new(),
            receivers: Vec::new(),
            schedule: ListSchedule::new(sensor.scan_period_s),
            feed: TrackFeed::new(sensor, decoder),
            radar_ids,
            sender_file: None,
            has_alignment: false,
            warmup_deadlines: Vec::new(),
            platform_fix: None,
            further_inputs: Vec::new(),
            log_limit: LogLimit::default(),
        }
    }

    fn open_navigation(
        &mut self,
        endpoint: Option<&InputEndpoint>,
        format: NavigationFormat,
        multicast_interface: Option<Ipv4Addr>,
    ) -> anyhow::Result<()> {
        let Some(endpoint) = endpoint else { return Ok(()) };
        let framing = match format {
            NavigationFormat::Nmea => Framing::Lines,
            NavigationFormat::Mavlink => {
                self.feed.set_navigation_decoder(Box::<MavlinkDecoder>::default());
                Framing::Bytes
            }
        };
        self.open_port(Channel::Navigation, endpoint, multicast_interface, framing)
    }

    fn open_port(
        &mut self,
        channel: Channel,
        endpoint: &InputEndpoint,
        multicast_interface: Option<Ipv4Addr>,
        framing: Framing,
    ) -> anyhow::Result<()> {
        let port = Port::open(endpoint, multicast_interface, framing);
        self.ports.push((channel, port.context("cannot open the feed")?));
        self.receivers.push((endpoint.clone(), None));
        Ok(())
    }

    /// Passes the input of the port with the endpoint of `config` to a transponder decoder too.
    pub fn add_receiver(&mut self, config: &TransponderConfig) {
        let entries = self.receivers.iter_mut().filter(|entry| entry.0 == config.input);
        entries.for_each(|entry| entry.1 = Some(Receiver::new(config)));
    }

    /// Returns the inputs of the transponder receivers.
    fn read_ports(&mut self, clocks: Now, time: UnixTime) -> Vec<Input<'static>> {
        let (now, mut inputs) = (clocks.monotonic, Vec::new());
        let pause_s = self.schedule.measure_pause_s(now);
        if let Some(pause_s) = pause_s {
            self.feed.record_pause(time, pause_s);
        }
        let mut log_error = |error: &dyn std::fmt::Display| {
            if let Some(error_count) = self.log_limit.admit_message(now) {
                tracing::warn!(%error, error_count, "cannot use feed input");
            }
        };
        for ((channel, port), (_, receiver)) in self.ports.iter_mut().zip(&mut self.receivers) {
            let result = port.receive(now, pause_s.is_some(), |chunk| {
                self.feed
                    .add_chunk(time, *channel, chunk)
                    .unwrap_or_else(|error| log_error(&error));
                receiver.iter_mut().for_each(|receiver| receiver.add_chunk(clocks, chunk));
            });
            inputs.extend(receiver.iter_mut().flat_map(|r| r.take_inputs(clocks, port)));
            // After a timeout, the next connection is already open.
            if *channel == Channel::Tracks && (result.is_err() || port.is_interrupted(now)) {
                self.feed.record_lost_input(time);
            }
            result.unwrap_or_else(|error| log_error(&error));
        }
        self.feed.flush_input(time).unwrap_or_else(|error| log_error(&error));
        inputs
    }
}

impl Feed for SensorFeed {
    fn poll_inputs(&mut self, now: Now, network_time: UnixTime) -> Vec<Input<'static>> {
        let time = self.feed.clock.read_time(now);
        if let Some(file) = self.sender_file.as_ref().filter(|_| self.warmup_deadlines.is_empty()) {
            self.feed.restore_senders(time, &file.keys, self.has_alignment);
        }
        let mut inputs = Vec::from_iter(self.read_ports(now, time).into_iter().map(|it| (0, it)));
        self.warmup_deadlines.resize(self.feed.count_sensors(), None);
        for (index, deadline) in self.warmup_deadlines.iter_mut().enumerate() {
            if deadline.is_none() && self.feed.is_sensor_active(index) {
                let until = *deadline.insert(now.monotonic + self.schedule.get_warmup_time());
                inputs.push((index, Input::FeedWarmup { until }));
            }
        }
        if self.schedule.record_poll(now.monotonic, network_time) {
            if let Some(file) = &mut self.sender_file
                && let Err(error) = file.store_keys(self.feed.list_sender_keys())
                && self.log_limit.admit_message(now.monotonic).is_some()
            {
                tracing::warn!("{error:#}");
            }
            self.platform_fix = self.feed.find_platform_fix(time);
            let outputs = self.feed.take_confirmed_outputs(time).into_iter().enumerate();
            for (index, SensorOutput { list, unlocated_numbers, fault, descriptions }) in outputs
                .filter(|(index, _)| {
                    self.warmup_deadlines[*index].is_some_and(|it| now.monotonic >= it)
                })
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
        let deadlines = self.ports.iter().map(|(_, port)| port.next_deadline());
        deadlines.fold(self.schedule.next_deadline(), Instant::min)
    }

    fn set_clock_error(&mut self, error_s: f64) {
        self.feed.clock.error_s = error_s;
        let receivers = self.receivers.iter_mut().filter_map(|entry| entry.1.as_mut());
        receivers.for_each(|receiver| receiver.decoder.clock.error_s = error_s);
    }

    fn keep_senders(&mut self, data_directory: &Path, has_alignment: bool) {
        self.sender_file = Some(SenderFile::open(data_directory));
        self.has_alignment = has_alignment;
    }

    fn get_platform_fix(&self) -> Option<PlatformFix> {
        self.platform_fix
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
