//! Where the radar tracks were in the last hour, so that a delayed fix is compared with its own time.

use std::collections::VecDeque;

use trackmesh_types::{
    Covariance, Cycle, Domain, Estimate, FixedPoint, GeoPoint, TrackId, UnixTime,
};

use crate::{
    estimate::CovarianceExt,
    registry::{store::Store, track::Handle},
};

/// A sample is taken in each period, and kept for `RECENT_CYCLES`. One in each long period is kept
/// for the longest delay of a fix. That is 78 samples, of 32 bytes for each track.
const PERIOD_CYCLES: u64 = 10;
const RECENT_CYCLES: u64 = 200;
const LONG_PERIOD_CYCLES: u64 = 60;
const MAX_AGE_CYCLES: u64 = 3700;
/// No target covers more in half of a long period, in `FixedPoint` units of latitude.
const SHIP_REACH_E5: i32 = 1500;
const AIRCRAFT_REACH_E5: i32 = 10_000;

#[derive(Clone, Copy, Debug)]
struct TrailPoint {
    id: TrackId,
    position: FixedPoint,
    velocity_dm_s: [i16; 2],
    /// Per axis.
    position_variance: f32,
    velocity_variance: f32,
    domain: Domain,
}

/// The radar tracks that had data in one cycle, sorted by latitude.
#[derive(Debug)]
pub struct Sample {
    pub cycle: Cycle,
    points: Vec<TrailPoint>,
}

/// The oldest first.
#[derive(Debug, Default)]
pub struct Trails(VecDeque<Sample>);

impl Trails {
    /// Samples the tracks of `store` that `is_selected`, if that is due after the picture of `cycle`.
    pub fn record_tracks(
        &mut self,
        store: &Store,
        cycle: Cycle,
        is_selected: impl Fn(Handle) -> bool,
    ) {
        if self.0.back().is_some_and(|last| cycle < last.cycle + PERIOD_CYCLES) {
            return;
        }
        let create_point = |&(id, handle): &(TrackId, Handle)| {
            let track = store.tracks.states.get(handle).filter(|_| is_selected(handle))?;
            let estimate = track.data.filter(|data| data.cycle == cycle)?.fused.estimate;
            let geodetic = track.geodetic?;
            Some(TrailPoint {
                id,
                position: geodetic.position,
                velocity_dm_s: geodetic.velocity_dm_s,
                position_variance: (estimate.position_covariance.trace() / 2.0) as f32,
                velocity_variance: estimate.velocity_variance as f32,
                domain: estimate.domain,
            })
        };
        let mut points: Vec<_> = store.tracks.published.iter().filter_map(create_point).collect();
        points.sort_unstable_by_key(|point| (point.position.lat_e5, point.id));
        self.0.push_back(Sample { cycle, points });
        let mut kept_cycle = Cycle(0);
        self.0.retain(|sample| {
            let age_cycles = cycle.cycles_since(sample.cycle);
            let is_kept = age_cycles <= RECENT_CYCLES
                || (age_cycles <= MAX_AGE_CYCLES
                    && kept_cycle + LONG_PERIOD_CYCLES <= sample.cycle);
            kept_cycle = if is_kept { sample.cycle } else { kept_cycle };
            is_kept
        });
    }

    /// Returns the sample nearest to `time`, if that is within half of a long period.
    pub fn find_sample(&self, time: UnixTime) -> Option<&Sample> {
        let count_cycles = |sample: &&Sample| sample.cycle.0.abs_diff(time.to_cycle().0);
        self.0.iter().min_by_key(count_cycles).filter(|s| count_cycles(s) <= LONG_PERIOD_CYCLES / 2)
    }
}

impl Sample {
    /// Returns the tracks that were within reach of a target of `domain` at `position`, each with its
    /// state at that time. It follows their merges.
    pub fn list_nearby(
        &self,
        store: &Store,
        position: FixedPoint,
        domain: Domain,
    ) -> impl Iterator<Item = (Handle, Estimate)> {
        let reach_e5 = if domain == Domain::Air { AIRCRAFT_REACH_E5 } else { SHIP_REACH_E5 };
        let [start, end] = [-reach_e5, reach_e5].map(|offset_e5| {
            self.points.partition_point(|point| point.position.lat_e5 < position.lat_e5 + offset_e5)
        });
        let scale = libm::cos(GeoPoint::from(position).lat_deg.to_radians());
        let is_near = move |point: &&TrailPoint| {
            let offset_e5 = point.position.lon_e5.abs_diff(position.lon_e5);
            f64::from(offset_e5.min(36_000_000_u32.abs_diff(offset_e5))) * scale
                <= f64::from(reach_e5)
                && (domain == Domain::Air || point.domain != Domain::Air)
        };
        self.points[start..end].iter().filter(is_near).filter_map(|point| {
            let ecef = GeoPoint::from(point.position).to_ecef();
            let tangent_plane = store.projection.find_plane(ecef)?;
            let velocity_mps = point.velocity_dm_s.map(|component| f64::from(component) / 10.0);
            let estimate = Estimate {
                domain: point.domain,
                position_m: tangent_plane.project(ecef),
                velocity_mps: tangent_plane.local.map_axes_at(ecef).apply(velocity_mps),
                position_covariance: Covariance::default()
                    .add_isotropic(point.position_variance.into()),
                velocity_variance: point.velocity_variance.into(),
                ..Estimate::default()
            };
            Some((store.tracks.resolve_label(point.id)?, estimate))
        })
    }
}
