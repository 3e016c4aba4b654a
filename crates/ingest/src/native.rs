//! Turns the datagrams of one sensor into track lists with a profile.

use std::net::IpAddr;

use trackmesh_types::{
    DomainSet, FeedFault, GeoPoint, LocalTrack, SensorProfile, TrackList, UnixTime,
    continuity::Gate,
};

use crate::{
    profile::{MAX_SCAN_PERIOD_S, ProfileObserver},
    sensor::{NativeConfig, TrackClock},
};
use trackmesh_formats::native_feed::{FeedError, ListAssembler, ListHeader, decode_datagram};

/// The format requires a sender to end a number before it reuses it, so only a jump that no error
/// can explain overrides it.
const GATE: Gate = Gate { margin_m: 2000.0, sigma_count: 20.0 };
/// A sensor or an error is forgotten after this time.
const INPUT_TIMEOUT_S: f64 = 2.5;
/// A sensor position that moves by more than this margin and this speed is another sensor's.
const SENSOR_MARGIN_M: f64 = 1000.0;
const MAX_SENSOR_SPEED_MPS: f64 = 350.0;
const LIST_INTERVAL_S: f64 = 1.0;

/// The last datagram of the accepted sensor.
struct LastDatagram {
    arrival: UnixTime,
    host: Option<IpAddr>,
    time: UnixTime,
    sensor_position: GeoPoint,
}

#[derive(Default)]
pub struct ListReceiver {
    config: NativeConfig,
    assembler: ListAssembler,
    observer: ProfileObserver,
    /// The largest age of a track so far. It stands for the scan period until that is observed.
    max_track_age_s: f64,
    /// Sorted by number.
    last_tracks: Vec<LocalTrack>,
    last_datagram: Option<LastDatagram>,
    last_list_time: Option<UnixTime>,
    last_error_time: Option<UnixTime>,
    second_sensor_time: Option<UnixTime>,
}

impl ListReceiver {
    pub fn new(config: NativeConfig) -> Self {
        Self { config, ..Self::default() }
    }

    /// Returns the list that `datagram` from `host` completes, if any.
    pub fn add_datagram(
        &mut self,
        now: UnixTime,
        host: Option<IpAddr>,
        datagram: &[u8],
    ) -> Result<Option<TrackList>, FeedError> {
        let result = decode_datagram(datagram).and_then(|part| {
            let header = part.header;
            self.check_sensor(now, host, &header)?;
            Ok(self.assembler.add_part(part)?.map(|tracks| self.build_list(now, header, tracks)))
        });
        result.inspect_err(|error| match error {
            FeedError::SecondSensor => self.second_sensor_time = Some(now),
            _ => self.last_error_time = Some(now),
        })
    }

    /// Returns what is wrong with the recent input. The node detects silence by itself.
    pub fn find_fault(&self, now: UnixTime) -> Option<FeedFault> {
        let is_recent = |time: Option<UnixTime>| {
            time.is_some_and(|time| now.seconds_since(time).abs() <= INPUT_TIMEOUT_S)
        };
        let is_undecodable = is_recent(self.last_error_time) && !is_recent(self.last_list_time);
        (is_recent(self.second_sensor_time).then_some(FeedFault::AmbiguousSender))
            .or(is_undecodable.then_some(FeedFault::UndecodableData))
    }

    /// Returns the number of lists that were discarded because a part was missing.
    pub fn get_incomplete_list_count(&self) -> u64 {
        self.assembler.get_incomplete_list_count()
    }

    fn check_sensor(
        &mut self,
        now: UnixTime,
        host: Option<IpAddr>,
        header: &ListHeader,
    ) -> Result<(), FeedError> {
        let ListHeader { time, sensor_position, .. } = *header;
        let is_other_sensor = self.last_datagram.as_ref().is_some_and(|last| {
            let reach_m =
                SENSOR_MARGIN_M + MAX_SENSOR_SPEED_MPS * time.seconds_since(last.time).abs();
            let distance_m = last.sensor_position.to_ecef().distance_m(sensor_position.to_ecef());
            now.seconds_since(last.arrival).abs() <= INPUT_TIMEOUT_S
                && (last.host != host || distance_m > reach_m)
        });
        if is_other_sensor {
            return Err(FeedError::SecondSensor);
        }
        self.last_datagram = Some(LastDatagram { arrival: now, host, time, sensor_position });
        Ok(())
    }

    /// Leaves out a track whose number has passed to another target, which ends the old source.
    fn build_list(
        &mut self,
        now: UnixTime,
        header: ListHeader,
        mut tracks: Vec<LocalTrack>,
    ) -> TrackList {
        let ListHeader { mut time, sensor_position, sensor_range_m, .. } = header;
        let previous_tracks = std::mem::replace(&mut self.last_tracks, tracks.clone());
        self.last_tracks.sort_by_key(|track| track.number);
        self.last_list_time = Some(now);
        let mut next_index = 0;
        tracks.retain(|track| {
            // Most sensors keep their lists sorted, which spares the search.
            let is_next = previous_tracks.get(next_index).is_some_and(|t| t.number == track.number);
            let index = match is_next {
                true => Ok(next_index),
                false => previous_tracks.binary_search_by_key(&track.number, |track| track.number),
            };
            next_index = index.map_or_else(|index| index, |index| index + 1);
            let previous = index.ok().map(|index| &previous_tracks[index]);
            self.observer.add_update(time, previous.map(|previous| previous.time), track);
            self.max_track_age_s = self.max_track_age_s.max(time.seconds_since(track.time));
            previous.is_none_or(|previous| {
                GATE.measure_distance_m(previous, track).is_some()
                    || GATE.is_overhead_pass(sensor_position, [previous, track])
            })
        });
        if self.config.clock == TrackClock::Arrival {
            tracks
                .iter_mut()
                .for_each(|track| track.time = now.add_seconds(track.time.seconds_since(time)));
            time = now;
        }
        let profile = header.profile.unwrap_or_else(|| self.estimate_profile());
        let config = &self.config;
        let profile = SensorProfile {
            domains: config
                .domains
                .as_ref()
                .map_or(profile.domains, |list| list.iter().copied().collect()),
            scan_period_s: config.scan_period_s.unwrap_or(profile.scan_period_s),
            latency_s: config.latency_s.unwrap_or(profile.latency_s),
            measures_altitude: config.measures_altitude.unwrap_or(profile.measures_altitude),
            ..profile
        };
        TrackList {
            time,
            sensor_position,
            sensor_range_m,
            profile,
            tracks,
            unobserved_numbers: Vec::new(),
        }
    }

    fn estimate_profile(&self) -> SensorProfile {
        let scan_period_s = self.observer.estimate_scan_period_s().unwrap_or(self.max_track_age_s);
        let scan_period_s = scan_period_s.clamp(LIST_INTERVAL_S, MAX_SCAN_PERIOD_S);
        // An update of a slow scan waits for the next list, which its scan period already allows for.
        let list_wait_s = (scan_period_s - LIST_INTERVAL_S).min(LIST_INTERVAL_S);
        SensorProfile {
            domains: self.observer.get_domains().unwrap_or(DomainSet::ALL),
            scan_period_s,
            latency_s: (self.observer.estimate_latency_s() - list_wait_s).max(0.0),
            measures_altitude: self.observer.has_altitude,
            has_barometric_altitude: false,
        }
    }
}
