//! Synthetic target paths: straight legs, on which the speed may change, and circular turns.

use std::f64::consts::{FRAC_PI_2, PI, TAU};

use rand::Rng;
use rand_pcg::Pcg64Mcg;

use crate::{
    Area, Motion, TargetGroup,
    projection::{add_scaled, contains_point},
    ramp::Ramp,
    random::{draw_point, draw_uniform},
};

const WANDER_LEG_S: [f64; 2] = [10.0, 120.0];
const WANDER_MAX_TURN: f64 = 120.0_f64.to_radians();
const LANE_COURSE_INTERVAL_S: [f64; 2] = [10.0, 60.0];
const LANE_MAX_DEVIATION: f64 = 10.0_f64.to_radians();
const TURN_RATE_SHARE: [f64; 2] = [0.3, 1.0];
/// Added to a leg that is cut at the edge of the area, so that the leg ends outside.
const OVERSHOOT_S: f64 = 0.5;

/// Angles are in radians, clockwise from north.
#[derive(Clone, Copy, Debug)]
struct Segment {
    start_s: f64,
    duration_s: f64,
    position_m: [f64; 2],
    heading: f64,
    /// 0 on a straight leg.
    turn_rate: f64,
    /// Constant in a turn.
    speed_mps: Ramp,
    altitude_m: Ramp,
}

impl Segment {
    /// Returns a segment without a duration. `pose` is the position and the heading.
    fn new_straight(
        start_s: f64,
        pose: ([f64; 2], f64),
        speed_mps: Ramp,
        altitude_m: Ramp,
    ) -> Self {
        let (position_m, heading) = pose;
        Self {
            start_s,
            duration_s: 0.0,
            position_m,
            heading,
            turn_rate: 0.0,
            speed_mps,
            altitude_m,
        }
    }
}

/// The range from which each leg draws a setpoint, and the rate at which it is approached.
#[derive(Clone, Copy, Debug)]
struct SetpointRange {
    interval: [f64; 2],
    rate: f64,
}

impl SetpointRange {
    fn draw_ramp(self, initial: f64, rng: &mut impl Rng) -> Ramp {
        let drawn = draw_uniform(rng, self.interval);
        Ramp { initial, setpoint: if self.rate > 0.0 { drawn } else { initial }, rate: self.rate }
    }
}

pub(crate) struct SyntheticState {
    pub position_m: [f64; 2],
    pub velocity_mps: [f64; 2],
    pub altitude_m: f64,
    pub max_acceleration_mps2: f64,
}

#[derive(Clone, Debug)]
pub(crate) struct SyntheticPath {
    rng: Pcg64Mcg,
    area_m: Area,
    /// The axis along which a lane runs. `None` for a target that wanders.
    lane_axis: Option<usize>,
    setpoint_rng: Pcg64Mcg,
    speeds_mps: SetpointRange,
    altitudes_m: SetpointRange,
    max_turn_rate: f64,
    segment: Segment,
}

impl SyntheticPath {
    pub fn new(group: &TargetGroup, mut rng: Pcg64Mcg, setpoint_rng: Pcg64Mcg) -> Self {
        let altitude_m = Ramp::new_constant(draw_uniform(&mut rng, group.altitude_m));
        let area_m = group.area_km.unwrap_or_default().map(|km| km * 1e3);
        let longer_axis = usize::from(area_m[3] - area_m[1] > area_m[2] - area_m[0]);
        let lane_axis = (group.motion == Motion::Lane).then_some(longer_axis);
        let heading = match lane_axis {
            None => draw_uniform(&mut rng, [0.0, TAU]),
            Some(axis) => {
                let deviation = draw_uniform(&mut rng, [-LANE_MAX_DEVIATION, LANE_MAX_DEVIATION]);
                get_lane_heading(axis, rng.random()) + deviation
            }
        };
        let position_m = draw_point(&mut rng, area_m);
        let speed_interval_mps = group.speed_mps.unwrap_or_default();
        let speed_mps = Ramp::new_constant(draw_uniform(&mut rng, speed_interval_mps));
        let mut path = Self {
            rng,
            setpoint_rng,
            speeds_mps: SetpointRange {
                interval: speed_interval_mps,
                rate: group.acceleration_mps2,
            },
            altitudes_m: SetpointRange { interval: group.altitude_m, rate: group.climb_mps },
            area_m,
            lane_axis,
            max_turn_rate: group.turn_rate_deg_s.to_radians(),
            segment: Segment::new_straight(0.0, (position_m, heading), speed_mps, altitude_m),
        };
        path.start_leg(0.0);
        path
    }

    /// Returns the state at `age_s`, which must not decrease between calls.
    pub fn advance_to(&mut self, age_s: f64) -> SyntheticState {
        while age_s > self.segment.start_s + self.segment.duration_s {
            self.start_next_segment();
        }
        let elapsed_s = age_s - self.segment.start_s;
        let (position_m, heading) = self.compute_pose(elapsed_s);
        let speed_mps = self.segment.speed_mps.compute_value(elapsed_s);
        SyntheticState {
            position_m,
            velocity_mps: to_direction(heading).map(|component| component * speed_mps),
            altitude_m: self.segment.altitude_m.compute_value(elapsed_s),
            max_acceleration_mps2: (speed_mps * self.max_turn_rate).max(self.speeds_mps.rate),
        }
    }

    fn compute_pose(&self, elapsed_s: f64) -> ([f64; 2], f64) {
        let Segment { position_m, heading, turn_rate, speed_mps, .. } = self.segment;
        let turn = turn_rate * elapsed_s;
        let chord_s = if turn == 0.0 { elapsed_s } else { 2.0 * libm::sin(turn / 2.0) / turn_rate };
        let direction = to_direction(heading + turn / 2.0);
        (add_scaled(position_m, speed_mps.compute_integral(chord_s), direction), heading + turn)
    }

    fn start_next_segment(&mut self) {
        let previous = self.segment;
        let pose = self.compute_pose(previous.duration_s);
        let start_s = previous.start_s + previous.duration_s;
        let speed_mps = Ramp::new_constant(previous.speed_mps.compute_value(previous.duration_s));
        let initial = previous.altitude_m.compute_value(previous.duration_s);
        let altitude_m = Ramp { initial, ..previous.altitude_m };
        self.segment = Segment::new_straight(start_s, pose, speed_mps, altitude_m);
        if previous.turn_rate != 0.0 || self.max_turn_rate == 0.0 {
            return self.start_leg(previous.duration_s);
        }
        let turn = match self.lane_axis {
            None => self.draw_wander_turn(),
            Some(axis) => self.draw_lane_turn(axis),
        };
        let rate = self.max_turn_rate * draw_uniform(&mut self.rng, TURN_RATE_SHARE);
        self.segment.turn_rate = rate.copysign(turn);
        self.segment.duration_s = turn.abs() / rate;
    }

    /// Makes the new segment a straight leg that follows a turn of `turn_duration_s`.
    fn start_leg(&mut self, turn_duration_s: f64) {
        let (segment, rng) = (&mut self.segment, &mut self.setpoint_rng);
        segment.speed_mps = self.speeds_mps.draw_ramp(segment.speed_mps.initial, rng);
        segment.altitude_m = self.altitudes_m.draw_ramp(segment.altitude_m.initial, rng);
        self.segment.duration_s = self.draw_leg_duration_s(turn_duration_s);
    }

    /// Draws the duration of a straight leg that follows a turn of `turn_duration_s`.
    fn draw_leg_duration_s(&mut self, turn_duration_s: f64) -> f64 {
        let heading = self.segment.heading;
        let (drawn_s, exit_s) = match self.lane_axis {
            None => (draw_uniform(&mut self.rng, WANDER_LEG_S), self.find_exit_s(heading)),
            Some(axis) => {
                let interval_s = draw_uniform(&mut self.rng, LANE_COURSE_INTERVAL_S);
                (interval_s - turn_duration_s, Some(self.find_crossing_times_s(heading, axis)[1]))
            }
        };
        // A wandering target that is outside and not on course for the area turns again.
        drawn_s.min(exit_s.unwrap_or(0.0) + OVERSHOOT_S).max(OVERSHOOT_S)
    }

    /// Returns when a leg on `heading` enters and leaves the extent of the area along `axis`.
    fn find_crossing_times_s(&self, heading: f64, axis: usize) -> [f64; 2] {
        let (direction, speed_mps) = (to_direction(heading)[axis], self.segment.speed_mps);
        let [first, second] = [self.area_m[axis], self.area_m[axis + 2]].map(|edge_m| {
            let offset_m = edge_m - self.segment.position_m[axis];
            if speed_mps.initial == speed_mps.setpoint {
                return offset_m / (direction * speed_mps.initial);
            }
            speed_mps.find_elapsed_s(offset_m / direction)
        });
        [first.min(second), first.max(second)]
    }

    /// Returns when a leg on `heading` leaves the area, or `None` if it is never inside.
    fn find_exit_s(&self, heading: f64) -> Option<f64> {
        let [x, y] = [0, 1].map(|axis| self.find_crossing_times_s(heading, axis));
        let (entry_s, exit_s) = (x[0].max(y[0]), x[1].min(y[1]));
        (exit_s >= entry_s.max(0.0)).then_some(exit_s)
    }

    fn draw_wander_turn(&mut self) -> f64 {
        let Segment { position_m, heading, .. } = self.segment;
        if contains_point(self.area_m, position_m) {
            return draw_uniform(&mut self.rng, [-WANDER_MAX_TURN, WANDER_MAX_TURN]);
        }
        // A reflection at the edge keeps the density uniform, unlike a course for the centre.
        let direction = to_direction(heading);
        let reflected = to_heading([0, 1].map(|axis| match self.compute_excess_m(axis) {
            0.0 => direction[axis],
            excess_m => direction[axis].copysign(-excess_m),
        }));
        let new_heading = match self.find_exit_s(reflected) {
            Some(_) => reflected,
            None => {
                to_heading(add_scaled(draw_point(&mut self.rng, self.area_m), -1.0, position_m))
            }
        };
        wrap_angle(new_heading - heading)
    }

    fn draw_lane_turn(&mut self, axis: usize) -> f64 {
        let heading = self.segment.heading;
        let was_forward = to_direction(heading)[axis] > 0.0;
        let excess_m = self.compute_excess_m(axis);
        let is_forward = if excess_m == 0.0 { was_forward } else { excess_m < 0.0 };
        // Returns the sign of the turn from `heading` that moves the target toward the centre line.
        let across = 1 - axis;
        let centre_m = (self.area_m[across] + self.area_m[across + 2]) / 2.0;
        let offset_m = centre_m - self.segment.position_m[across];
        let find_inward_sign =
            |heading: f64| (to_direction(heading + FRAC_PI_2)[across] * offset_m).signum();

        let lane_heading = get_lane_heading(axis, is_forward);
        let mut deviation = draw_uniform(&mut self.rng, [-LANE_MAX_DEVIATION, LANE_MAX_DEVIATION]);
        if self.compute_excess_m(across) != 0.0 {
            deviation = deviation.copysign(find_inward_sign(lane_heading));
        }
        let turn = wrap_angle(lane_heading + deviation - heading);
        let inward_sign = find_inward_sign(heading);
        if is_forward != was_forward && turn.signum() != inward_sign {
            return turn + inward_sign * TAU;
        }
        turn
    }

    /// Returns the signed distance from the extent of the area along `axis`, 0 inside it.
    fn compute_excess_m(&self, axis: usize) -> f64 {
        let coordinate_m = self.segment.position_m[axis];
        coordinate_m - coordinate_m.clamp(self.area_m[axis], self.area_m[axis + 2])
    }
}

fn get_lane_heading(axis: usize, is_forward: bool) -> f64 {
    [FRAC_PI_2, 0.0][axis] + if is_forward { 0.0 } else { PI }
}

pub(crate) fn to_direction(heading: f64) -> [f64; 2] {
    libm::sincos(heading).into()
}

pub(crate) fn to_heading([east, north]: [f64; 2]) -> f64 {
    libm::atan2(east, north)
}

fn wrap_angle(angle: f64) -> f64 {
    (angle + PI).rem_euclid(TAU) - PI
}
