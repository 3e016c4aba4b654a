//! Turns an observation into a track over ground, with the own position and motion at its time.

use trackmesh_formats::nmea::{add_vectors, convert_polar};
use trackmesh_types::{Domain, FeedFault, GeoPoint, LocalPlane, LocalTrack, UnixTime};

use crate::{
    clock::{Clock, DatedTime},
    config::{CourseReference, SensorConfig},
    error::SensorError,
    message::{Motion, Observation, Position, SenderKey},
    navigation::OwnShip,
    senders::Senders,
    tracks::VelocityEstimator,
};

/// The current changes slowly, so the last stabilization serves for this long.
const WATER_MOTION_TIMEOUT_S: f64 = 30.0;
/// A sender that states a site further from own position is not on the platform of the feed.
const MAX_SITE_OFFSET_M: f64 = 2000.0;

/// What the sensors of one feed share, and the index of one of them.
#[derive(Clone, Copy)]
pub struct Surroundings<'a> {
    pub clock: &'a Clock,
    pub own_ship: &'a OwnShip,
    pub senders: &'a Senders,
    pub sensor_index: usize,
}

impl Surroundings<'_> {
    /// Returns the position of the sensor at `time`, and its last known one.
    pub fn find_sensor_positions(
        &self,
        config: &SensorConfig,
        time: UnixTime,
    ) -> [Option<GeoPoint>; 2] {
        let current = self.own_ship.find_position(time);
        let last = current.or(self.own_ship.get_last_position());
        let is_other_site = |site: &GeoPoint| {
            last.is_none_or(|own| {
                config.source.is_none()
                    && own.to_ecef().distance_m(site.to_ecef()) > MAX_SITE_OFFSET_M
            })
        };
        let site = self.senders.find_site(self.sensor_index).filter(is_other_site);
        [site.or(current), site.or(last)]
    }
}

/// Returns the track `age_s` before `time`, which is the time of the state. Its domain is unknown.
///
/// Returns `None` if the observation has no velocity, and `velocities` cannot estimate one yet.
pub fn locate_target(
    config: &SensorConfig,
    surroundings: Surroundings<'_>,
    sender: &SenderKey,
    observation: &Observation,
    DatedTime { time, sigma_s, .. }: DatedTime,
    age_s: f64,
    velocities: &mut VelocityEstimator,
) -> Result<Option<LocalTrack>, SensorError> {
    let (own_ship, number) = (surroundings.own_ship, observation.number);
    let build_error = |quantity, cause| match own_ship.is_ambiguous() {
        true => SensorError::AmbiguousNavigation,
        false => SensorError::Missing { number, quantity, cause },
    };
    // A geodetic position needs that of the sensor only for its error.
    let is_geodetic = matches!(observation.position, Position::Geodetic(_));
    let [current, last] = surroundings.find_sensor_positions(config, time);
    let sensor = current.or(last.filter(|_| is_geodetic));
    let sensor = sensor.ok_or_else(|| build_error("own position", FeedFault::NoOwnPosition))?;
    let find_zero_deg = |is_from_heading: bool| match is_from_heading {
        true => own_ship
            .find_heading_deg(time)
            .ok_or_else(|| build_error("own heading", FeedFault::NoOwnMotion)),
        false => Ok(0.0),
    };
    let plane = LocalPlane::new(sensor);
    let mut position = match observation.position {
        Position::Geodetic(position) => position,
        Position::Cartesian(offset_m) => plane.unproject(offset_m).to_geo_point(),
        Position::Polar { range_m, bearing_deg, is_from_heading } => plane
            .unproject(convert_polar(range_m, bearing_deg + find_zero_deg(is_from_heading)?))
            .to_geo_point(),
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
        Motion::Polar { speed_mps, course_deg, is_relative } => {
            let zero_deg = find_zero_deg(
                is_relative && config.relative_course_from == CourseReference::Heading,
            )?;
            let (quantity, frame_mps) = match is_relative {
                true => ("own velocity", own_ship.find_velocity_mps(time)),
                false => {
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
    let own_error_m = if is_geodetic { [0.0; 2] } else { own_ship.estimate_delay_error_m(time) };
    for [east_m, north_m] in [velocity_mps.map(|speed_mps| speed_mps * sigma_s), own_error_m] {
        position_covariance.xx += east_m * east_m;
        position_covariance.xy += east_m * north_m;
        position_covariance.yy += north_m * north_m;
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
