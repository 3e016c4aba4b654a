//! Turns an observation into a track over ground, with the own position and motion at its time.

use trackmesh_formats::nmea::{add_vectors, convert_polar};
use trackmesh_types::{Covariance, Domain, FeedFault, GeoPoint, LocalPlane, LocalTrack, UnixTime};

use crate::{
    clock::{Clock, DatedTime},
    config::{CourseReference, SensorConfig},
    error::SensorError,
    message::{Motion, MotionReference, Observation, Position, SenderKey},
    navigation::OwnShip,
    senders::Senders,
    site::Site,
    tracks::VelocityEstimator,
};

/// The current changes slowly, so the last stabilization serves for this long.
const WATER_MOTION_TIMEOUT_S: f64 = 30.0;
/// A sender that states a site further from own position is not on the platform of the feed.
const MAX_SITE_OFFSET_M: f64 = 2000.0;
/// An error of 1% in it moves a target at 400 km by 2 m.
const EARTH_RADIUS_M: f64 = 6_371_000.0;
/// The error of an old altitude grows at this rate, up to half of its value.
pub const CLIMB_SIGMA_MPS: f64 = 5.0;

/// What the sensors of one feed share, and the index of one of them.
#[derive(Clone, Copy)]
pub struct Surroundings<'a> {
    pub clock: &'a Clock,
    pub own_ship: &'a OwnShip,
    pub senders: &'a Senders,
    pub sensor_index: usize,
}

impl Surroundings<'_> {
    /// Returns the site that the sender has stated, unless that is on the platform of the feed, and
    /// whether it holds at `time`.
    pub fn find_other_site(&self, config: &SensorConfig, time: UnixTime) -> Option<(Site, bool)> {
        let (site, start_time) = self.senders.find_site(self.sensor_index)?;
        let is_other_site = self.own_ship.find_last_fix(time).is_none_or(|(_, own)| {
            config.source.is_none()
                && own.to_ecef().distance_m(site.position.to_ecef()) > MAX_SITE_OFFSET_M
        });
        let is_current = site.is_current(time, start_time, config.compute_track_timeout_s());
        is_other_site.then_some((site, is_current))
    }

    /// Returns the position of the sensor at `time`, or else the newest one with its own time.
    pub fn find_sensor_fix(
        &self,
        config: &SensorConfig,
        time: UnixTime,
    ) -> Option<(UnixTime, GeoPoint)> {
        match self.find_other_site(config, time) {
            Some((site, is_current)) => {
                Some((if is_current { time } else { site.time }, site.position))
            }
            None => self.own_ship.find_last_fix(time),
        }
    }

    /// Returns the position of the sensor at `time`, and its last known one.
    pub fn find_sensor_positions(
        &self,
        config: &SensorConfig,
        time: UnixTime,
    ) -> [Option<GeoPoint>; 2] {
        if let Some((site, is_current)) = self.find_other_site(config, time) {
            return [is_current.then_some(site.position), Some(site.position)];
        }
        let current = self.own_ship.find_position(time);
        [current, current.or_else(|| Some(self.own_ship.find_last_fix(time)?.1))]
    }
}

/// An observation, with what its sensor knows of it.
#[derive(Clone, Copy)]
pub struct DatedObservation<'a> {
    pub observation: &'a Observation,
    /// That of its state.
    pub time: DatedTime,
    /// From its newest plot to `time`.
    pub age_s: f64,
    /// The last altitude of its track, with its time. It corrects a slant range without one.
    pub last_altitude: Option<(UnixTime, f64)>,
}

/// Returns the distance, in the horizontal plane of the antenna, of the point below the target.
fn convert_slant_range_m(range_m: f64, antenna_height_m: f64, altitude_m: f64) -> f64 {
    let radii_product = (EARTH_RADIUS_M + antenna_height_m) * (EARTH_RADIUS_M + altitude_m);
    let squared_chord = (range_m.powi(2) - (altitude_m - antenna_height_m).powi(2)) / radii_product;
    EARTH_RADIUS_M * (2.0 * (squared_chord.max(0.0).sqrt() / 2.0).min(1.0).asin()).sin()
}

/// Adds an error with the standard deviation and the direction of a vector.
fn add_error(covariance: &mut Covariance, [east_m, north_m]: [f64; 2]) {
    covariance.xx += east_m * east_m;
    covariance.xy += east_m * north_m;
    covariance.yy += north_m * north_m;
}

/// Returns the track `age_s` before `time`, which is the time of the state. Its domain is unknown.
///
/// Returns `None` if the observation has no velocity, and `velocities` cannot estimate one yet.
pub fn locate_target(
    config: &SensorConfig,
    surroundings: Surroundings<'_>,
    sender: &SenderKey,
    DatedObservation { observation, time, age_s, last_altitude }: DatedObservation<'_>,
    velocities: &mut VelocityEstimator,
) -> Result<Option<LocalTrack>, SensorError> {
    let DatedTime { time, sigma_s, .. } = time;
    let (own_ship, number) = (surroundings.own_ship, observation.number);
    let build_error = |quantity, cause| match own_ship.is_ambiguous() {
        true => SensorError::AmbiguousNavigation,
        false => SensorError::Missing { number, quantity, cause },
    };
    // A geodetic position needs that of the sensor only for its error.
    let is_geodetic = matches!(observation.position, Position::Geodetic(_));
    let [current, last] = surroundings.find_sensor_positions(config, time);
    let sensor = current.or(last.filter(|_| is_geodetic));
    if let (None, Position::Geodetic(position), Motion::Unknown) =
        (sensor, observation.position, observation.motion)
    {
        let covariance = config.errors.compute_covariance(position, position);
        velocities.add_position(number, time, position, covariance);
    }
    let sensor = sensor.ok_or_else(|| build_error("own position", FeedFault::NoOwnPosition))?;
    let find_zero_deg = |is_from_heading: bool| match is_from_heading {
        true => own_ship
            .find_heading_deg(time)
            .ok_or_else(|| build_error("own heading", FeedFault::NoOwnMotion)),
        false => Ok([0.0; 2]),
    };
    let plane = LocalPlane::new(sensor);
    // With the error that the conversion adds.
    let (mut position, conversion_error_m) = match observation.position {
        Position::Geodetic(position) => (position, [0.0; 2]),
        Position::Cartesian(offset_m) => (plane.unproject(offset_m).to_geo_point(), [0.0; 2]),
        Position::Polar { range_m, bearing_deg, is_from_heading } => {
            let [zero_deg, sigma_deg] = find_zero_deg(is_from_heading)?;
            let azimuth_deg = bearing_deg + zero_deg;
            let error_m =
                convert_polar(range_m * sigma_deg.to_radians().min(1.0), azimuth_deg + 90.0);
            (plane.unproject(convert_polar(range_m, azimuth_deg)).to_geo_point(), error_m)
        }
        Position::Slant { range_m, azimuth_deg, antenna_height_m } => {
            let is_on_platform = surroundings.find_other_site(config, time).is_none();
            let platform_m = own_ship.get_altitude_m().filter(|_| is_on_platform);
            let antenna_height_m = antenna_height_m.or(platform_m).unwrap_or(0.0);
            let (altitude_time, altitude_m) =
                (observation.altitude_m.map(|value_m| (time, value_m)))
                    .or(last_altitude)
                    .unwrap_or((time, 0.0));
            let sigma_m = (CLIMB_SIGMA_MPS * time.seconds_since(altitude_time).abs())
                .min(altitude_m.abs() / 2.0);
            let [ground_m, lower_m] = [altitude_m, altitude_m - sigma_m]
                .map(|value_m| convert_slant_range_m(range_m, antenna_height_m, value_m));
            let error_m = convert_polar(lower_m - ground_m, azimuth_deg);
            (plane.unproject(convert_polar(ground_m, azimuth_deg)).to_geo_point(), error_m)
        }
    };
    let errors = &config.errors;
    let mut velocity_sigma_mps =
        observation.velocity_sigma_mps.unwrap_or(errors.velocity_sigma_mps);
    let velocity_mps = match observation.motion {
        Motion::Unknown => {
            let covariance = errors.compute_covariance(sensor, position);
            let Some(estimate) = velocities.add_position(number, time, position, covariance) else {
                return Ok(None);
            };
            velocity_sigma_mps = velocity_sigma_mps.max(estimate.sigma_mps);
            estimate.velocity_mps
        }
        Motion::Ground(velocity_mps) => velocity_mps,
        Motion::Polar { speed_mps, course_deg, reference } => {
            let [zero_deg, _] = find_zero_deg(
                reference == MotionReference::OwnShip
                    && config.relative_course_from == CourseReference::Heading,
            )?;
            let (quantity, frame_mps) = match reference {
                MotionReference::OwnShip => ("own velocity", own_ship.find_velocity_mps(time)),
                MotionReference::Ground => ("nothing", Some([0.0; 2])),
                MotionReference::Stabilization => {
                    ("own velocity or the current", find_current_mps(surroundings, sender, time))
                }
            };
            let frame_mps =
                frame_mps.ok_or_else(|| build_error(quantity, FeedFault::NoOwnMotion))?;
            let velocity_mps =
                add_vectors(convert_polar(speed_mps, course_deg + zero_deg), frame_mps);
            // North at the target differs from north at the sensor: by 0.35 degrees at 63 N and 20 km.
            plane.map_axes_at(position.to_ecef()).invert().apply(velocity_mps)
        }
    };
    // The state can be a prediction. Taken back to the last plot, it has its true age.
    if age_s > 0.0 {
        let offset_m = velocity_mps.map(|speed_mps| -speed_mps * age_s);
        position = LocalPlane::new(position).unproject(offset_m).to_geo_point();
    }
    let mut position_covariance = observation
        .position_covariance
        .unwrap_or_else(|| errors.compute_covariance(sensor, position));
    let (own_error_m, drift_m) = match surroundings.find_other_site(config, time) {
        _ if is_geodetic => ([0.0; 2], 0.0),
        Some((site, _)) => (site.estimate_travel_m(time), 0.0),
        None => (own_ship.estimate_delay_error_m(time), own_ship.estimate_drift_sigma_m()),
    };
    let time_error_m = velocity_mps.map(|speed_mps| speed_mps * sigma_s);
    for error_m in [time_error_m, own_error_m, conversion_error_m, [drift_m, 0.0], [0.0, drift_m]] {
        add_error(&mut position_covariance, error_m);
    }
    Ok(Some(LocalTrack {
        number,
        generation: 0,
        time: time.add_seconds(-age_s),
        domain: Domain::Unknown,
        position,
        velocity_mps,
        altitude_m: observation.altitude_m,
        position_covariance,
        velocity_sigma_mps,
        altitude_sigma_m: observation.altitude_sigma_m.unwrap_or(errors.altitude_sigma_m),
    }))
}

/// Returns the velocity over ground of the frame of the true vectors of `sender`.
fn find_current_mps(
    Surroundings { own_ship, senders, .. }: Surroundings<'_>,
    sender: &SenderKey,
    time: UnixTime,
) -> Option<[f64; 2]> {
    let Some((stated_time, motion)) = senders.find_water_motion(sender) else {
        return Some([0.0; 2]);
    };
    let velocities_mps = own_ship.find_velocity_mps(stated_time).zip(motion.own_velocity_mps);
    let measured_mps = velocities_mps.map(|(ground, water)| add_vectors(ground, water.map(|v| -v)));
    let is_recent = time.seconds_since(stated_time).abs() <= WATER_MOTION_TIMEOUT_S;
    measured_mps.or(motion.current_mps).filter(|_| is_recent)
}
