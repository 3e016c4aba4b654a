//! Applies NMEA sentences to a sensor.

use std::net::SocketAddr;

use trackmesh_types::{FeedFault, LocalPlane, LocalTrack, UnixTime};

use super::{
    config::CourseReference,
    error::SensorError,
    history::Origin,
    senders::{NmeaSender, SenderKey},
    state::Sensor,
};
use trackmesh_formats::nmea::{
    self, Line, Navigation, Sentence, Target, add_vectors, convert_polar,
};

/// The current changes slowly, so the last OSD serves for this long.
const WATER_MOTION_TIMEOUT_S: f64 = 30.0;
const RADAR_TALKER: &str = "RA";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NmeaInput {
    Radar,
    /// A separate source of own position and heading.
    Navigation,
}

impl Sensor {
    /// Applies each sentence that `bytes` from `address` completes, and returns the first error.
    pub fn add_nmea_bytes(
        &mut self,
        now: UnixTime,
        input: NmeaInput,
        address: Option<SocketAddr>,
        bytes: &[u8],
    ) -> Result<(), SensorError> {
        let lines = self.framers[input as usize].add_bytes(now, address, bytes);
        self.add_lines(input, &lines)
    }

    /// Applies the sentences that have neither a checksum nor a line end. Call it before each list.
    pub fn flush_nmea_input(&mut self, now: UnixTime) -> Result<(), SensorError> {
        let results = [NmeaInput::Navigation, NmeaInput::Radar].map(|input| {
            let lines = self.framers[input as usize].take_expired_lines(now);
            self.add_lines(input, &lines)
        });
        results.into_iter().collect()
    }

    fn add_lines(&mut self, input: NmeaInput, lines: &[Line]) -> Result<(), SensorError> {
        let results: Vec<_> = lines.iter().map(|line| self.add_line(input, line)).collect();
        results.into_iter().collect()
    }

    fn add_line(&mut self, input: NmeaInput, line: &Line) -> Result<(), SensorError> {
        let now = line.arrival;
        let host = line.address.map(|address| address.ip());
        let sender = NmeaSender { host, names: nmea::read_sender_names(&line.bytes) };
        let sentence = nmea::parse_sentence(&line.bytes);
        if let Ok(Sentence::Navigation(navigation) | Sentence::OwnShip { navigation, .. }) =
            &sentence
        {
            // The velocity of OSD can be a sum of a log and a guess of the current.
            let rank = matches!(sentence, Ok(Sentence::Navigation(_))).into();
            let port = line.address.map_or(0, |address| address.port());
            self.add_navigation(Origin { sender: &sender, port, rank, arrival: now }, navigation);
        }
        if input == NmeaInput::Navigation {
            return Ok(sentence.map(drop)?);
        }
        if !sender.matches_name(self.config.sender.as_deref()) {
            self.health.record_ignored_input(now, FeedFault::OtherSenderOnly);
            return Ok(());
        }
        let result = sentence.map_err(SensorError::from);
        let result = result.and_then(|sentence| self.add_radar_sentence(now, sender, sentence));
        result.inspect_err(|error| match nmea::is_target_line(&line.bytes) {
            true => self.record_rejection(now, error.get_cause()),
            false => self.health.record_ignored_input(now, FeedFault::UndecodableData),
        })
    }

    fn add_navigation(&mut self, origin: Origin<'_>, navigation: &Navigation) {
        self.own_ship.add_variation(navigation);
        if origin.sender.matches_name(self.config.position_sender.as_deref())
            && let Some(time) = self.resolve_fix_time(origin, navigation)
        {
            self.own_ship.add_fix(origin, time, navigation);
        }
        if origin.sender.matches_name(self.config.heading_sender.as_deref()) {
            self.own_ship.add_heading(origin, navigation);
        }
    }

    fn resolve_fix_time(&mut self, origin: Origin<'_>, fix: &Navigation) -> Option<UnixTime> {
        let now = origin.arrival;
        if fix.time_of_day_s.is_none() {
            return Some(now);
        }
        let stated_time = self.resolve_time(now, fix.time_of_day_s);
        self.fix_clock.resolve_fix_time(origin, fix, stated_time, self.wall_offset_s)
    }

    fn add_radar_sentence(
        &mut self,
        now: UnixTime,
        sender: NmeaSender,
        sentence: Sentence,
    ) -> Result<(), SensorError> {
        let is_heartbeat =
            self.config.navigation_is_heartbeat || sender.names.talker == RADAR_TALKER;
        match sentence {
            Sentence::Other => self.health.record_ignored_input(now, FeedFault::UnsupportedData),
            Sentence::UnsupportedTarget => self.record_rejection(now, FeedFault::UnsupportedData),
            Sentence::Navigation(_) if !is_heartbeat => {
                self.health.record_ignored_input(now, FeedFault::OtherSenderOnly);
            }
            _ => return self.add_sign_of_life(now, SenderKey::Nmea(sender), sentence),
        }
        Ok(())
    }

    fn add_sign_of_life(
        &mut self,
        now: UnixTime,
        key: SenderKey,
        sentence: Sentence,
    ) -> Result<(), SensorError> {
        let sender = self.senders.record_message(now, key.clone()).ok_or(SensorError::Capacity)?;
        let sender_id = sender.id;
        // An operator who counts any own-ship sentence has vouched for its sender.
        sender.has_sent_targets |= self.config.navigation_is_heartbeat;
        match sentence {
            Sentence::Target(target) => {
                sender.has_sent_targets = true;
                if target.time_of_day_s.is_some()
                    && self.resolve_time(now, target.time_of_day_s).is_ok()
                {
                    self.fix_clock.confirmation_time = Some(now);
                }
                let track = (self.convert_target(now, &key, &target))
                    .inspect_err(|_| self.tracks.coast_track(now, (sender_id, target.number)))?;
                self.update_track(now, (sender_id, target.number), track)?;
            }
            Sentence::TargetLost { number } => self.tracks.end_track((sender_id, number)),
            Sentence::OwnShip { water_motion, .. } => {
                sender.stabilization = Some((now, water_motion))
            }
            _ => {}
        }
        Ok(())
    }

    /// Takes own position, heading and velocity at the time of the observation.
    fn convert_target(
        &mut self,
        now: UnixTime,
        key: &SenderKey,
        target: &Target,
    ) -> Result<LocalTrack, SensorError> {
        let number = target.number;
        let target_time = self.resolve_target_time(now, target.time_of_day_s);
        let target_time = target_time.map_err(|offset_s| SensorError::Time { number, offset_s })?;
        let time = target_time.time;
        let build_error = |quantity, cause| match self.own_ship.is_ambiguous() {
            true => SensorError::AmbiguousNavigation,
            false => SensorError::Missing { number, quantity, cause },
        };
        let sensor = self.own_ship.find_position(time);
        let sensor = sensor.ok_or_else(|| build_error("own position", FeedFault::NoOwnPosition))?;
        let get_zero_deg = |is_from_heading: bool| match is_from_heading {
            true => (self.own_ship.find_heading_deg(time))
                .ok_or_else(|| build_error("own heading", FeedFault::NoOwnMotion)),
            false => Ok(0.0),
        };
        let bearing_deg = target.bearing_deg + get_zero_deg(target.is_bearing_relative)?;
        let is_course_from_heading = target.is_motion_relative
            && self.config.relative_course_from == CourseReference::Heading;
        let course_deg = target.course_deg + get_zero_deg(is_course_from_heading)?;
        let (quantity, frame_mps) = match target.is_motion_relative {
            true => ("own velocity", self.own_ship.find_velocity_mps(time)),
            false => ("own velocity or the current", self.find_current_mps(now, key)),
        };
        let frame_mps = frame_mps.ok_or_else(|| build_error(quantity, FeedFault::NoOwnMotion))?;
        let velocity_mps = add_vectors(convert_polar(target.speed_mps, course_deg), frame_mps);
        // North at the target differs from north at the sensor: by 0.35 degrees at 63 N and 20 km.
        let plane = LocalPlane::new(sensor);
        let point = plane.unproject(convert_polar(target.range_m, bearing_deg));
        let velocity_mps = plane.map_axes_at(point).invert().apply(velocity_mps);
        let track = self.build_track(number, time, sensor, point.to_geo_point(), velocity_mps);
        Ok(target_time.add_position_error(track))
    }

    /// Returns the velocity over ground of the frame of the true vectors of a radar.
    fn find_current_mps(&self, now: UnixTime, key: &SenderKey) -> Option<[f64; 2]> {
        let Some((time, motion)) = self.senders.find_water_motion(key) else {
            return Some([0.0; 2]);
        };
        let velocities_mps = self.own_ship.find_velocity_mps(time).zip(motion.own_velocity_mps);
        let measured_mps =
            velocities_mps.map(|(ground, water)| add_vectors(ground, water.map(|v| -v)));
        let is_recent = now.seconds_since(time).abs() <= WATER_MOTION_TIMEOUT_S;
        measured_mps.or(motion.current_mps).filter(|_| is_recent)
    }
}
