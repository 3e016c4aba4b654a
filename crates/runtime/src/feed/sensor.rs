//! Receives single tracks as CAT062 or TTM, and builds a list at the start of each cycle.

#[cfg(test)]
mod clock_tests;

use std::{net::Ipv4Addr, time::Duration};

use anyhow::Context;
use serde::Deserialize;
use trackmesh_ingest::sensor::{MAX_SCAN_PERIOD_S, NmeaInput, Sensor, SensorConfig};
use trackmesh_node::Input;
use trackmesh_types::{Cycle, Instant, Now, UnixTime};

use super::{interface::Feed, port::Port};
use crate::{endpoint::Endpoint, log_limit::LogLimit, socket::Descriptors};

/// If a poll is later than this, the process was paused. The input that waits is then of unknown
/// age, so only its ends and statuses are used. A TTM without a time would pass as fresh.
const MAX_POLL_DELAY: Duration = Duration::from_secs(1);
/// A smaller change of the wall clock against the monotonic one may be the time between two readings.
const MIN_CLOCK_STEP_S: f64 = 0.02;
/// The root merge waits this long for the tracks of a new boot, before it ends those of the old one.
const REBOOT_TOLERANCE_S: f64 = 2.0;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SensorFeedConfig {
    pub input: Endpoint,
    /// A second source of NMEA sentences, for own position and heading.
    pub navigation: Option<Endpoint>,
    /// The address of the interface on which to join a multicast `input` or `navigation`.
    pub multicast_interface: Option<Ipv4Addr>,
    pub sensor: SensorConfig,
}

#[derive(Clone, Copy)]
pub enum Protocol {
    Asterix,
    Nmea(NmeaInput),
}

pub struct SensorFeed {
    ports: Vec<(Protocol, Port)>,
    sensor: Sensor,
    last_list_cycle: Option<Cycle>,
    deadline: Instant,
    /// The clocks at the first poll, and the time of the last one.
    poll_times: Option<(Now, Instant)>,
    /// The time from the first poll to the first list.
    warmup_time: Duration,
    /// The observed scan period as of the last list, rounded.
    scan_period_s: Option<u8>,
    log_limit: LogLimit,
}

fn compute_warmup_time(scan_period_s: f64) -> Duration {
    Duration::from_secs_f64((scan_period_s - REBOOT_TOLERANCE_S).max(0.0))
}

impl SensorFeed {
    pub fn open(protocol: Protocol, config: &SensorFeedConfig) -> anyhow::Result<Self> {
        let navigation =
            config.navigation.map(|endpoint| (Protocol::Nmea(NmeaInput::Navigation), endpoint));
        let open_port = |(protocol, endpoint)| {
            let port = Port::open(endpoint, config.multicast_interface);
            Ok((protocol, port.context("cannot open the feed")?))
        };
        // Navigation is read first, so that a target finds the position that arrived with it.
        let ports = navigation.into_iter().chain([(protocol, config.input)]).map(open_port);
        Ok(Self {
            ports: ports.collect::<anyhow::Result<_>>()?,
            sensor: Sensor::new(config.sensor.clone()),
            last_list_cycle: None,
            deadline: Instant(0),
            poll_times: None,
            warmup_time: compute_warmup_time(config.sensor.scan_period_s),
            scan_period_s: None,
            log_limit: LogLimit::default(),
        })
    }

    /// Returns `now` with a wall clock that has not stepped since `start`.
    fn remove_clock_steps(&mut self, start: Now, now: Now) -> Now {
        let wall = start.wall.add_seconds((now.monotonic - start.monotonic).as_secs_f64());
        let offset_s = now.wall.seconds_since(wall);
        if (offset_s - self.sensor.wall_offset_s).abs() > MIN_CLOCK_STEP_S {
            self.sensor.wall_offset_s = offset_s;
        }
        Now { wall, ..now }
    }

    fn read_ports(&mut self, now: Now, last_poll_time: Instant) {
        let is_backlog = now.monotonic > self.deadline + MAX_POLL_DELAY;
        if is_backlog {
            self.sensor.record_pause((now.monotonic - last_poll_time).as_secs_f64());
        }
        let mut log_error = |error: &dyn std::fmt::Display| {
            if let Some(error_count) = self.log_limit.admit_message(now.monotonic) {
                tracing::warn!(%error, error_count, "cannot use feed input");
            }
        };
        for (protocol, port) in &mut self.ports {
            let mut nmea_chunks = Vec::new();
            let result = port.receive(now.monotonic, is_backlog, |chunk| {
                let result = match *protocol {
                    Protocol::Asterix if chunk.is_backlog => {
                        return self.sensor.add_asterix_backlog(now.wall, chunk.bytes);
                    }
                    Protocol::Nmea(_) if chunk.is_backlog => {
                        return nmea_chunks.push((chunk.address, chunk.bytes.to_vec()));
                    }
                    Protocol::Asterix => self.sensor.add_asterix_datagram(now.wall, chunk.bytes),
                    Protocol::Nmea(input) => {
                        self.sensor.add_nmea_bytes(now.wall, input, chunk.address, chunk.bytes)
                    }
                };
                result.unwrap_or_else(|error| log_error(&error));
            });
            if matches!(protocol, Protocol::Nmea(NmeaInput::Radar))
                && (is_backlog || !nmea_chunks.is_empty())
            {
                self.sensor.add_nmea_backlog(&nmea_chunks);
            }
            // After a timeout, the next connection is already open.
            let is_disconnected = result.is_err() || port.is_interrupted(now.monotonic);
            result.unwrap_or_else(|error| log_error(&error));
            if let Protocol::Nmea(NmeaInput::Radar) = protocol {
                if port.is_interrupted(now.monotonic) && port.get_descriptor().is_some() {
                    self.sensor.record_discarded_input();
                } else if is_disconnected {
                    self.sensor.record_disconnection();
                }
            }
        }
        self.sensor.flush_nmea_input(now.wall).unwrap_or_else(|error| log_error(&error));
    }
}

impl Feed for SensorFeed {
    fn poll_inputs(&mut self, now: Now, network_time: UnixTime) -> Vec<Input<'static>> {
        let is_first_poll = self.poll_times.is_none();
        let (start, last_poll_time) = self.poll_times.unwrap_or((now, now.monotonic));
        self.poll_times = Some((start, now.monotonic));
        let now = self.remove_clock_steps(start, now);
        self.read_ports(now, last_poll_time);
        let cycle = network_time.to_cycle();
        let remaining_us = (cycle + 1).start_time().0.saturating_sub(network_time.0);
        self.deadline = now.monotonic + Duration::from_micros(remaining_us.max(0) as u64);
        let is_new_cycle = self.last_list_cycle.replace(cycle).is_some_and(|last| last != cycle);
        let until = start.monotonic + self.warmup_time;
        if !is_new_cycle || now.monotonic < until {
            return Vec::from_iter(is_first_poll.then_some(Input::FeedWarmup { until }));
        }
        let list = self.sensor.take_list(now.wall).map(Input::TrackList);
        self.scan_period_s =
            self.sensor.estimate_scan_period_s().map(|period_s| period_s.round() as u8);
        let fault = Input::FeedFault(self.sensor.find_fault(now.wall));
        let descriptions = Input::TrackDescriptions(self.sensor.list_descriptions(now.wall));
        [fault].into_iter().chain(list).chain([descriptions]).collect()
    }

    fn list_descriptors<'a>(&'a self, descriptors: &mut Descriptors<'a>) {
        descriptors.extend(self.ports.iter().filter_map(|(_, port)| port.get_descriptor()));
    }

    fn next_deadline(&self) -> Instant {
        self.deadline
    }

    fn set_clock_error(&mut self, error_s: f64) {
        self.sensor.clock_error_s = error_s;
    }

    fn get_scan_period_s(&self) -> Option<u8> {
        self.scan_period_s
    }

    fn restore_scan_period(&mut self, scan_period_s: u8) {
        let scan_period_s = f64::from(scan_period_s).min(MAX_SCAN_PERIOD_S);
        self.warmup_time = self.warmup_time.max(compute_warmup_time(scan_period_s));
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
        let mut feed =
            SensorFeed::open(Protocol::Nmea(NmeaInput::Radar), &toml::from_str(text).unwrap())
                .unwrap();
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
