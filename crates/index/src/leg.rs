//! The path of one track through successive pictures of a segment: a line, and a bound on its error.

use std::ops::RangeInclusive;

use trackmesh_types::{
    Circle, Domain, Ecef, FixedPoint, GeoPoint, Track, TrackId, TransponderId, TransponderStatus,
};

/// No step of 10⁻⁵ degrees is longer, along a meridian or the equator.
const MAX_STEP_M: f64 = 1.118;
/// A leg with a larger error leaves too many crossings of a small circle undecided.
const MIN_SPLIT_ERROR_M: u32 = 250;
const MAX_PART_COUNT: usize = 8;

/// What stays constant along a leg.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub addresses: [Option<TransponderId>; 2],
    pub domain: Domain,
    pub has_description: bool,
}

impl Label {
    pub fn from_track(track: &Track) -> Self {
        let transponder = track.identity.as_ref().and_then(|identity| identity.transponder);
        Self {
            addresses: [transponder.map(|it| it.id), transponder.and_then(|it| it.other_address)],
            domain: track.domain,
            has_description: track.identity.as_ref().is_some_and(|it| !it.description.is_empty()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg {
    pub track: TrackId,
    pub label: Label,
    /// One bit for each `TransponderStatus` that occurs.
    pub status_bits: u8,
    /// The index of its first picture in the segment, and the number of further ones.
    pub first_index: u32,
    pub step_count: u32,
    pub ends: [FixedPoint; 2],
    /// No saved position is further from that of `interpolate_position`.
    pub error_m: u32,
}

pub fn list_statuses(status_bits: u8) -> Vec<TransponderStatus> {
    let is_set = |status: &TransponderStatus| status_bits >> *status as u8 & 1 == 1;
    TransponderStatus::ALL.into_iter().filter(is_set).collect()
}

/// The indexes of the pictures in which a leg was in a circle, from the first to the last.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Crossing {
    pub certain: Option<RangeInclusive<u32>>,
    pub possible: Option<RangeInclusive<u32>>,
}

impl Leg {
    pub fn get_indexes(&self) -> RangeInclusive<u32> {
        self.first_index..=self.first_index + self.step_count
    }

    /// Appends one leg for `positions`, which are those of all its pictures, or one for each part
    /// between their sharp turns.
    pub fn append_parts(mut self, positions: &[FixedPoint], legs: &mut Vec<Self>) {
        let turn_index = self.fit_line(positions);
        if self.error_m < MIN_SPLIT_ERROR_M {
            return legs.push(self);
        }
        let (leg_count, (before, after)) = (legs.len(), positions.split_at(turn_index));
        self.append_parts(before, legs);
        Self { first_index: self.first_index + turn_index as u32, ..self }
            .append_parts(after, legs);
        // Noise needs many parts, and they would gain little.
        if legs.len() - leg_count > MAX_PART_COUNT {
            legs.truncate(leg_count);
            legs.push(self);
        }
    }

    /// Returns the index in `positions` of the one that is furthest from the line.
    fn fit_line(&mut self, positions: &[FixedPoint]) -> usize {
        self.ends = [positions[0], positions[positions.len() - 1]];
        self.step_count = positions.len() as u32 - 1;
        let min_lat_e5 = positions.iter().map(|it| it.lat_e5.unsigned_abs()).min().unwrap_or(0);
        let lon_scale = (f64::from(min_lat_e5) / 1e5).to_radians().cos().abs();
        let errors_m = self.get_indexes().zip(positions).map(|(index, &position)| {
            bound_distance_m(position, self.interpolate_position(index), lon_scale)
        });
        let (index, error_m) =
            errors_m.enumerate().max_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or_default();
        self.error_m = error_m.ceil() as u32;
        index
    }

    fn interpolate_position(&self, index: u32) -> FixedPoint {
        let (step, step_count) = (i64::from(index - self.first_index), self.step_count.max(1));
        let interpolate = |start: i32, end: i32| {
            (i64::from(start) + (i64::from(end) - i64::from(start)) * step / i64::from(step_count))
                as i32
        };
        let [start, end] = self.ends;
        FixedPoint {
            lat_e5: interpolate(start.lat_e5, end.lat_e5),
            lon_e5: interpolate(start.lon_e5, end.lon_e5),
        }
    }

    /// Tests the pictures `indexes`, which must be within the leg.
    pub fn find_crossing(&self, circle: &CircleTest, indexes: RangeInclusive<u32>) -> Crossing {
        let (error_m, [start, end]) = (f64::from(self.error_m), self.ends);
        let reach_m = bound_distance_m(start, end, 1.0) + error_m;
        if circle.is_further_than(start, reach_m) {
            return Crossing::default();
        }
        let find_range = |max_excess_m: f64| {
            let is_within = |&index: &u32| {
                circle.measure_excess_m(self.interpolate_position(index)) <= max_excess_m
            };
            let first = indexes.clone().find(is_within)?;
            Some(first..=indexes.clone().rfind(is_within)?)
        };
        let possible = find_range(error_m);
        Crossing { certain: possible.as_ref().and_then(|_| find_range(-error_m)), possible }
    }
}

/// Returns an upper bound: the way along a parallel, whose steps are `lon_scale` times those of the
/// equator at most, and then along a meridian.
fn bound_distance_m(from: FixedPoint, to: FixedPoint, lon_scale: f64) -> f64 {
    let [lat_steps, lon_steps] =
        [from.lat_e5.abs_diff(to.lat_e5), from.lon_e5.abs_diff(to.lon_e5)].map(f64::from);
    MAX_STEP_M * (lat_steps + lon_scale * lon_steps)
}

/// Distances are chords, which at 500 km are 130 m shorter than along the surface.
pub struct CircleTest {
    circle: Circle,
    center: Ecef,
}

impl CircleTest {
    pub fn new(circle: Circle) -> Self {
        Self { circle, center: circle.center.to_ecef() }
    }

    /// Returns how far `position` is outside the circle, or a negative value inside.
    pub fn measure_excess_m(&self, position: FixedPoint) -> f64 {
        GeoPoint::from(position).to_ecef().distance_m(self.center) - self.circle.radius_m
    }

    fn is_further_than(&self, position: FixedPoint, excess_m: f64) -> bool {
        /// A chord that spans a degree of latitude is longer on average, even from pole to pole.
        const MIN_DEGREE_M: f64 = 70_000.0;
        let lat_difference_deg = GeoPoint::from(position).lat_deg - self.circle.center.lat_deg;
        lat_difference_deg.abs() * MIN_DEGREE_M > self.circle.radius_m + excess_m
            || self.measure_excess_m(position) > excess_m
    }
}
