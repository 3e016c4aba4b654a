//! Turns the datagrams of one sensor into track lists with a profile.

use std::{collections::BTreeMap, net::IpAddr};

use trackmesh_types::{
    DomainSet, FeedFault, GeoPoint, LocalTrack, SensorProfile, TrackList, TrackNumber, UnixTime,
};

use crate::{
    config::NativeConfig,
    profile::{MAX_SCAN_PERIOD_S, ProfileObserver},
};
use trackmesh_formats::native_feed::{FeedError, ListAssembler, ListHeader, decode_datagram};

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
    /// The observation times in the last list without a profile.
    track_times: BTreeMap<TrackNumber, UnixTime>,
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

    fn build_list(
        &mut self,
        now: UnixTime,
        header: ListHeader,
        tracks: Vec<LocalTrack>,
    ) -> TrackList {
        let ListHeader { time, sensor_position, sensor_range_m, .. } = header;
        self.last_list_time = Some(now);
        if header.profile.is_none() {
            let last_times = std::mem::replace(
                &mut self.track_times,
                tracks.iter().map(|t| (t.number, t.time)).collect(),
            );
            tracks.iter().for_each(|track| {
                self.observer.add_update(time, last_times.get(&track.number).copied(), track)
            });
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
        // Until a scan has been measured, an old observation counts as that of a coasting track.
        let scan_period_s = self.observer.estimate_scan_period_s().unwrap_or(LIST_INTERVAL_S);
        let scan_period_s = scan_period_s.clamp(LIST_INTERVAL_S, MAX_SCAN_PERIOD_S);
        // An update of a slow scan waits for the next list, which its scan period already allows for.
        let list_wait_s = (scan_period_s - LIST_INTERVAL_S).min(LIST_INTERVAL_S);
        SensorProfile {
            domains: self.observer.get_domains().unwrap_or(DomainSet::ALL),
            scan_period_s,
            latency_s: (self.observer.estimate_latency_s() - list_wait_s).max(0.0),
            measures_altitude: self.observer.has_altitude,
            has_barometric_altitude: false,
            has_unit_track: false,
        }
    }
}
