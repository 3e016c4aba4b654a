//! Converts reported tracks to estimates in the plane of a batch, several tracks per instruction.

use fearless_simd::{Level, dispatch};
use trackmesh_types::{Covariance, Estimate, ReportedTrack};

use crate::{PlaneTransform, prepare::BiasVariance};

/// Several vectors, so that the latencies of their divisions and square roots overlap.
const LANE_COUNT: usize = 32;

type Lanes = [f64; LANE_COUNT];

/// The steps from the tracks of one report to their estimates.
pub struct Conversion {
    pub bias_variance: BiasVariance,
    pub transform: PlaneTransform,
}

impl Conversion {
    /// Appends the estimate of `tracks[index]` for each index in `order`.
    pub fn convert_tracks(
        &self,
        tracks: &[ReportedTrack],
        order: &[u32],
        estimates: &mut Vec<Estimate>,
    ) {
        estimates.reserve(order.len());
        dispatch!(Level::new(), _ => self.convert_blocks(tracks, order, estimates));
    }

    /// Transposes each block into one array per field, so that the compiler vectorizes
    /// `convert_track`. Each lane rounds exactly as the scalar code does.
    #[inline(always)]
    fn convert_blocks(
        &self,
        tracks: &[ReportedTrack],
        order: &[u32],
        estimates: &mut Vec<Estimate>,
    ) {
        let mut inputs: [Lanes; 9] = Default::default();
        let mut outputs: [Lanes; 9] = Default::default();
        for indexes in order.chunks(LANE_COUNT) {
            let mut block = [&tracks[indexes[0] as usize]; LANE_COUNT];
            for (lane, &index) in indexes.iter().enumerate() {
                block[lane] = &tracks[index as usize];
                write_lane(&mut inputs, lane, flatten_track(block[lane]));
            }
            for (lane, track) in block.iter().enumerate() {
                let estimate = self.convert_track(&restore_track(track, read_lane(&inputs, lane)));
                write_lane(&mut outputs, lane, flatten_estimate(&estimate));
            }
            let lanes = block[..indexes.len()].iter().enumerate();
            estimates.extend(
                lanes.map(|(lane, track)| restore_estimate(track, read_lane(&outputs, lane))),
            );
        }
    }

    #[inline(always)]
    fn convert_track(&self, track: &ReportedTrack) -> Estimate {
        self.transform.transform_estimate(&self.bias_variance.widen_track(track))
    }
}

#[inline(always)]
fn write_lane(fields: &mut [Lanes; 9], lane: usize, values: [f64; 9]) {
    for field in 0..values.len() {
        fields[field][lane] = values[field];
    }
}

#[inline(always)]
fn read_lane(fields: &[Lanes; 9], lane: usize) -> [f64; 9] {
    let mut values = [0.0; 9];
    for field in 0..values.len() {
        values[field] = fields[field][lane];
    }
    values
}

#[inline(always)]
fn flatten_track(track: &ReportedTrack) -> [f64; 9] {
    let ([x, y], [vx, vy]) = (track.position_m, track.velocity_mps);
    let (range, cross_range) = (track.range_sigma_m, track.cross_range_sigma_m);
    let (velocity, altitude) = (track.velocity_sigma_mps, track.altitude_sigma_m);
    [x, y, vx, vy, track.prediction_s, range, cross_range, velocity, altitude]
}

/// The inverse of `flatten_track`. The other fields are those of `track`.
#[inline(always)]
fn restore_track(track: &ReportedTrack, values: [f64; 9]) -> ReportedTrack {
    let [x, y, vx, vy, prediction_s, range, cross_range, velocity, altitude] = values;
    ReportedTrack {
        position_m: [x, y],
        velocity_mps: [vx, vy],
        prediction_s,
        range_sigma_m: range,
        cross_range_sigma_m: cross_range,
        velocity_sigma_mps: velocity,
        altitude_sigma_m: altitude,
        ..*track
    }
}

#[inline(always)]
fn flatten_estimate(estimate: &Estimate) -> [f64; 9] {
    let ([x, y], [vx, vy]) = (estimate.position_m, estimate.velocity_mps);
    let Covariance { xx, xy, yy } = estimate.position_covariance;
    [x, y, vx, vy, xx, xy, yy, estimate.velocity_variance, estimate.altitude_variance]
}

/// The inverse of `flatten_estimate`. The conversion keeps the domain and the altitude of `track`.
#[inline(always)]
fn restore_estimate(track: &ReportedTrack, values: [f64; 9]) -> Estimate {
    let [x, y, vx, vy, xx, xy, yy, velocity_variance, altitude_variance] = values;
    Estimate {
        domain: track.domain,
        position_m: [x, y],
        velocity_mps: [vx, vy],
        altitude_m: track.altitude_m,
        position_covariance: Covariance { xx, xy, yy },
        velocity_variance,
        altitude_variance,
    }
}

#[cfg(test)]
pub(super) mod tests {
    use rand::{Rng, SeedableRng};
    use rand_pcg::Pcg64;
    use trackmesh_types::{Bias, Domain, GeoPoint, LocalPlane, TrackKey};

    use super::*;

    /// Returns unlabelled tracks within `extent_m` of the origin on each axis.
    pub fn draw_tracks(rng: &mut Pcg64, track_count: u16, extent_m: f64) -> Vec<ReportedTrack> {
        let draw_track = |number| {
            let altitude_m = rng.random_bool(0.3).then(|| rng.random_range(100.0..900.0));
            ReportedTrack {
                key: TrackKey::Unlabelled(number),
                domain: if altitude_m.is_some() { Domain::Air } else { Domain::Surface },
                position_m: [(); 2].map(|()| rng.random_range(-extent_m..extent_m)),
                velocity_mps: [(); 2].map(|()| f64::from(rng.random_range(-3..4)) * 1.7),
                altitude_m,
                prediction_s: f64::from(rng.random_range(-1..4)) * 0.7,
                range_sigma_m: rng.random_range(0.0..50.0),
                cross_range_sigma_m: rng.random_range(0.0..90.0),
                velocity_sigma_mps: rng.random_range(0.0..3.0),
                altitude_sigma_m: rng.random_range(0.0..200.0),
            }
        };
        (0..track_count).map(draw_track).collect()
    }

    #[test]
    fn lanes_equal_the_scalar_conversion() {
        let mut tracks = draw_tracks(&mut Pcg64::seed_from_u64(1), 1001, 3e4);
        tracks[3].position_m = [0.0; 2];
        (tracks[4].range_sigma_m, tracks[4].velocity_sigma_mps) = (f64::NAN, f64::INFINITY);
        let order: Vec<u32> = (0..1001).map(|index| index * 3 % 1001).collect();
        let sigma = Bias { heading_deg: 0.3, position_m: [20.0; 2], clock_s: 0.2 };
        let planes = [4.0, 4.5].map(|lon_deg| LocalPlane::new(GeoPoint { lat_deg: 63.0, lon_deg }));
        for plane in &planes {
            let transform = PlaneTransform::new(&planes[0], plane);
            let conversion = Conversion { bias_variance: BiasVariance::new(sigma), transform };
            let mut estimates = Vec::new();
            conversion.convert_tracks(&tracks, &order, &mut estimates);
            assert_eq!(estimates.len(), order.len());
            for (estimate, &index) in estimates.iter().zip(&order) {
                assert_eq!(*estimate, conversion.convert_track(&tracks[index as usize]));
            }
        }
    }
}
