//! Turns the single updates of a CAT062 or TTM feed into whole track lists.

mod config;
mod own_ship;

use std::collections::{BTreeMap, BTreeSet};

pub use config::{CourseReference, ErrorModel, RangeError, SensorConfig, TrackClock};
use trackmesh_types::{Domain, GeoPoint, LocalPlane, LocalTrack, TrackList, TrackNumber, UnixTime};

use self::own_ship::OwnShip;
use crate::{
    asterix::{self, AsterixError, DataSource, SystemTrack},
    nmea::{self, NmeaError, Sentence, Target, convert_polar},
};

const MISSED_SCAN_LIMIT: f64 = 3.0;
/// Allows for the jitter of a sensor that scans much faster than the cycle.
const MIN_TRACK_TIMEOUT_S: f64 = 1.5;
/// The silence after the last track timeout in which lists go on, so that one reports the end.
const FEED_TIMEOUT_MARGIN_S: f64 = 1.5;
const SECONDS_PER_DAY: f64 = 86_400.0;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum SensorError {
    #[error(transparent)]
    Asterix(#[from] AsterixError),
    #[error(transparent)]
    Nmea(#[from] NmeaError),
    #[error("track {number} needs {quantity}, and the feed has no recent one")]
    Missing { number: TrackNumber, quantity: &'static str },
    #[error(
        "the time of track {number} is {offset_s:.1} s from the clock of this node; synchronize \
         the clocks, or set feed.sensor.clock = \"arrival\""
    )]
    Time { number: TrackNumber, offset_s: f64 },
    #[error("{other} sends to the feed of {accepted}; choose one with feed.sensor.source")]
    Source { accepted: DataSource, other: DataSource },
}

/// The tracks that one sensor holds. Its size is bounded by the 16-bit track numbers.
pub struct Sensor {
    config: SensorConfig,
    own_ship: OwnShip,
    tracks: BTreeMap<TrackNumber, LocalTrack>,
    /// The numbers that ended since the last list. The next list lacks them even if they are in
    /// use again, because only a missing number tells the node that a source has ended.
    ended_numbers: BTreeSet<TrackNumber>,
    source: Option<DataSource>,
    last_input_time: Option<UnixTime>,
    /// When an update last lacked own position, heading or a plausible time.
    last_rejection_time: Option<UnixTime>,
}

impl Sensor {
    pub fn new(config: SensorConfig) -> Self {
        Self {
            own_ship: OwnShip::new(&config),
            config,
            tracks: BTreeMap::new(),
            ended_numbers: BTreeSet::new(),
            source: None,
            last_input_time: None,
            last_rejection_time: None,
        }
    }

    /// Applies each usable record of an ASTERIX datagram, and returns the first error.
    pub fn add_asterix_datagram(&mut self, now: UnixTime, bytes: &[u8]) -> Result<(), SensorError> {
        let records = asterix::decode_datagram(bytes)?;
        if records.is_empty() {
            self.last_input_time = Some(now);
        }
        let mut result = Ok(());
        for record in &records {
            let record_result = self.add_record(now, record);
            result = result.and(record_result);
        }
        result
    }

    /// Applies one line from the radar. Any valid sentence shows that the feed is alive.
    pub fn add_radar_sentence(&mut self, now: UnixTime, line: &[u8]) -> Result<(), SensorError> {
        match nmea::parse_sentence(line)? {
            Sentence::Target(target) => {
                let track = self.convert_target(now, &target);
                let track = track.inspect_err(|_| self.last_rejection_time = Some(now))?;
                self.update_track(track);
            }
            Sentence::TargetLost { number } => self.end_track(number),
            Sentence::Navigation(navigation) => self.own_ship.add_navigation(now, navigation),
            Sentence::Other => {}
        }
        self.last_input_time = Some(now);
        Ok(())
    }

    /// Applies one line from a separate source of position and heading.
    pub fn add_navigation_sentence(
        &mut self,
        now: UnixTime,
        line: &[u8],
    ) -> Result<(), SensorError> {
        if let Sentence::Navigation(navigation) = nmea::parse_sentence(line)? {
            self.own_ship.add_navigation(now, navigation);
        }
        Ok(())
    }

    /// Ends the tracks that three scans have missed, and returns the others.
    ///
    /// Returns `None` while the feed is silent, the position of the sensor has never been known,
    /// or every update is rejected. An empty list would claim that the area has no targets.
    pub fn take_list(&mut self, now: UnixTime) -> Option<TrackList> {
        let timeout_s = self.get_track_timeout_s();
        self.tracks.retain(|_, track| now.seconds_since(track.time).abs() <= timeout_s);
        if self.tracks.is_empty() {
            self.source = None;
        }
        let is_recent = |time| now.seconds_since(time).abs() <= timeout_s + FEED_TIMEOUT_MARGIN_S;
        let is_rejecting =
            self.tracks.is_empty() && self.last_rejection_time.is_some_and(is_recent);
        if is_rejecting || !self.last_input_time.is_some_and(is_recent) {
            return None;
        }
        let sensor_position = self.own_ship.get_last_position()?;
        let ended_numbers = std::mem::take(&mut self.ended_numbers);
        let tracks = self.tracks.values().filter(|track| !ended_numbers.contains(&track.number));
        let (sensor_range_m, tracks) = (self.config.range_km * 1e3, tracks.copied().collect());
        Some(TrackList {
            time: now,
            sensor_position,
            sensor_range_m,
            profile: Default::default(),
            tracks,
        })
    }

    fn get_track_timeout_s(&self) -> f64 {
        (MISSED_SCAN_LIMIT * self.config.scan_period_s).max(MIN_TRACK_TIMEOUT_S)
    }

    fn update_track(&mut self, track: LocalTrack) {
        if self.tracks.get(&track.number).is_none_or(|held| held.time <= track.time) {
            self.tracks.insert(track.number, track);
        }
    }

    fn end_track(&mut self, number: TrackNumber) {
        if self.tracks.remove(&number).is_some() {
            self.ended_numbers.insert(number);
        }
    }

    fn add_record(&mut self, now: UnixTime, record: &SystemTrack) -> Result<(), SensorError> {
        let accepted = self.config.source.unwrap_or(*self.source.get_or_insert(record.source));
        if record.source != accepted {
            let error = SensorError::Source { accepted, other: record.source };
            return if self.config.source.is_some() { Ok(()) } else { Err(error) };
        }
        let status = record.status;
        // A coasting record is a prediction, and only an observation may refresh a track.
        let is_observation = !(status.is_coasting || status.is_tentative || status.is_simulated);
        if status.is_last || (status.is_first && !is_observation) {
            self.end_track(record.number);
        } else if is_observation {
            let track = self.convert_record(now, record);
            let track = track.inspect_err(|_| self.last_rejection_time = Some(now))?;
            let is_restart = |held: &LocalTrack| status.is_first && held.time < track.time;
            if self.tracks.get(&track.number).is_some_and(is_restart) {
                self.end_track(track.number);
            }
            self.update_track(track);
        }
        self.last_input_time = Some(now);
        Ok(())
    }

    fn convert_record(
        &self,
        now: UnixTime,
        record: &SystemTrack,
    ) -> Result<LocalTrack, SensorError> {
        let number = record.number;
        let build_error = |quantity| SensorError::Missing { number, quantity };
        let time = self.resolve_time(now, number, record.time_of_day_s)?;
        let sensor = self.own_ship.get_last_position().ok_or(build_error("own position"))?;
        let position = record.position.filter(|position| position.is_valid()).or_else(|| {
            let plane = LocalPlane::new(self.own_ship.predict_position(now, time)?);
            Some(plane.unproject(record.cartesian_position_m?).to_geo_point())
        });
        let position = position.ok_or(build_error("a position in I062/105 or I062/100"))?;
        let velocity_mps = record.velocity_mps.ok_or(build_error("a velocity in I062/185"))?;
        let track = self.build_track(number, time, sensor, position, velocity_mps);
        let altitude_m = record.altitude_m.filter(|_| !record.status.is_surface);
        Ok(LocalTrack {
            domain: match altitude_m {
                Some(_) => Domain::Air,
                None if record.status.is_surface => Domain::Surface,
                None => track.domain,
            },
            altitude_m,
            position_covariance: record.position_covariance.unwrap_or(track.position_covariance),
            velocity_sigma_mps: record.velocity_sigma_mps.unwrap_or(track.velocity_sigma_mps),
            altitude_sigma_m: record.altitude_sigma_m.unwrap_or(track.altitude_sigma_m),
            ..track
        })
    }

    fn convert_target(&self, now: UnixTime, target: &Target) -> Result<LocalTrack, SensorError> {
        let number = target.number;
        let build_error = |quantity| SensorError::Missing { number, quantity };
        let time = self.resolve_time(now, number, target.time_of_day_s)?;
        let sensor =
            self.own_ship.predict_position(now, time).ok_or(build_error("own position"))?;
        let get_zero_deg = |is_from_heading: bool| match is_from_heading {
            true => self.own_ship.get_heading_deg(now).ok_or(build_error("own heading")),
            false => Ok(0.0),
        };
        let bearing_deg = target.bearing_deg + get_zero_deg(target.is_bearing_relative)?;
        let is_course_from_heading = target.is_motion_relative
            && self.config.relative_course_from == CourseReference::Heading;
        let course_deg = target.course_deg + get_zero_deg(is_course_from_heading)?;
        let mut velocity_mps = convert_polar(target.speed_mps, course_deg);
        if target.is_motion_relative {
            let own_mps = self.own_ship.get_velocity_mps(now).ok_or(build_error("own velocity"))?;
            velocity_mps = [velocity_mps[0] + own_mps[0], velocity_mps[1] + own_mps[1]];
        }
        // North at the target differs from north at the sensor: by 0.35 degrees at 63 N and 20 km.
        let plane = LocalPlane::new(sensor);
        let point = plane.unproject(convert_polar(target.range_m, bearing_deg));
        let velocity_mps = plane.map_axes_at(point).invert().apply(velocity_mps);
        Ok(self.build_track(number, time, sensor, point.to_geo_point(), velocity_mps))
    }

    /// Returns a track with the configured domain and errors.
    fn build_track(
        &self,
        number: TrackNumber,
        time: UnixTime,
        sensor: GeoPoint,
        position: GeoPoint,
        velocity_mps: [f64; 2],
    ) -> LocalTrack {
        let errors = &self.config.errors;
        LocalTrack {
            number,
            time,
            domain: self.config.domain,
            position,
            velocity_mps,
            altitude_m: None,
            position_covariance: errors.compute_covariance(sensor, position),
            velocity_sigma_mps: errors.velocity_sigma_mps,
            altitude_sigma_m: errors.altitude_sigma_m,
        }
    }

    /// Neither format has a date, so this takes the day that puts the time nearest to `now`.
    fn resolve_time(
        &self,
        now: UnixTime,
        number: TrackNumber,
        time_of_day_s: Option<f64>,
    ) -> Result<UnixTime, SensorError> {
        let (Some(time_of_day_s), TrackClock::Sensor) = (time_of_day_s, self.config.clock) else {
            return Ok(now);
        };
        let day = ((now.seconds_since(UnixTime(0)) - time_of_day_s) / SECONDS_PER_DAY).round();
        let time = UnixTime(0).add_seconds(day * SECONDS_PER_DAY).add_seconds(time_of_day_s);
        let offset_s = time.seconds_since(now);
        if offset_s.abs() > self.get_track_timeout_s() {
            return Err(SensorError::Time { number, offset_s });
        }
        Ok(time)
    }
}
