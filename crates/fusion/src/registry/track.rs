//! The state of one fused track.

use std::sync::Arc;

use trackmesh_types::{Cycle, Estimate, FixedPoint, LocalPlane, NodeId, Source, TrackOrigin};

use super::Progress;
use crate::{compute_distance_squared, fuse_estimates, predict_estimate};

/// Two estimates of one track and cycle that lie further apart than this are of two targets.
const CONFLICT_CHI_SQUARE: f64 = 60.0;

/// The newest radar data of a track.
#[derive(Clone, Copy, Debug)]
pub struct TrackData {
    pub cycle: Cycle,
    pub estimate: Estimate,
    /// The estimate is that of a cluster track in which this track's sources were a minority.
    pub is_borrowed: bool,
}

impl TrackData {
    pub fn new(cycle: Cycle, estimate: Estimate) -> Self {
        Self { cycle, estimate, is_borrowed: false }
    }

    pub fn predict_to(&self, cycle: Cycle) -> Estimate {
        match cycle.0 as f64 - self.cycle.0 as f64 {
            0.0 => self.estimate,
            seconds => predict_estimate(&self.estimate, seconds),
        }
    }
}

/// Position and velocity as a picture holds them.
#[derive(Clone, Copy, Debug)]
pub struct GeodeticState {
    pub position: FixedPoint,
    pub velocity_dm_s: [i16; 2],
}

impl GeodeticState {
    pub fn compute(plane: &LocalPlane, estimate: &Estimate) -> Self {
        let point = plane.unproject(estimate.position_m);
        let velocity_mps = plane.map_axes_at(point).invert().apply(estimate.velocity_mps);
        Self {
            position: point.to_geo_point().into(),
            velocity_dm_s: velocity_mps.map(|component| (component * 10.0).round() as i16),
        }
    }
}

#[derive(Debug)]
pub struct TrackState {
    /// `None` while only an upload of labels has named the track.
    pub data: Option<TrackData>,
    /// The conversion of `data`, made on arrival so that closing the cycle is quick.
    pub geodetic: Option<GeodeticState>,
    /// Sorted, with at most one source of each radar.
    pub sources: Arc<[Source]>,
    /// Set if `sources` holds only the last source, which ended in this cycle.
    pub sources_ended: Option<Cycle>,
    pub created: Cycle,
    pub origin: Option<TrackOrigin>,
    pub is_published: bool,
    /// The track had data in the last cycle and counts as missing in `Progress`.
    pub is_awaited: bool,
}

impl TrackState {
    pub fn new(created: Cycle, origin: Option<TrackOrigin>) -> Self {
        Self {
            data: None,
            geodetic: None,
            sources: Arc::default(),
            sources_ended: None,
            created,
            origin,
            is_published: false,
            is_awaited: false,
        }
    }

    pub fn live_sources(&self) -> &[Source] {
        if self.sources_ended.is_some() { &[] } else { &self.sources }
    }

    pub fn find_live_source(&self, radar: NodeId) -> Option<Source> {
        self.live_sources().iter().copied().find(|source| source.radar == radar)
    }

    pub fn add_source(&mut self, source: Source) {
        let (before, after) = self
            .live_sources()
            .split_at(self.live_sources().partition_point(|&other| other < source));
        self.sources = before.iter().chain([&source]).chain(after).copied().collect();
        self.sources_ended = None;
    }

    pub fn remove_source(&mut self, source: Source) {
        self.sources = self.sources.iter().copied().filter(|&other| other != source).collect();
    }

    /// Keeps the newer data, and fuses data of one cycle. Returns false if the two conflict.
    pub fn add_data(&mut self, mut data: TrackData) -> bool {
        if let Some(current) = &self.data {
            if data.cycle < current.cycle || (data.cycle == current.cycle && data.is_borrowed) {
                return true;
            }
            if data.cycle == current.cycle && !current.is_borrowed {
                if compute_distance_squared(&current.estimate, &data.estimate) > CONFLICT_CHI_SQUARE
                {
                    return false;
                }
                data.estimate = fuse_estimates(&current.estimate, &data.estimate);
            }
        }
        self.data = Some(data);
        self.geodetic = None;
        true
    }

    /// Returns whether `data` could be of the target that this track has followed.
    pub fn is_consistent_with(&self, data: &TrackData) -> bool {
        self.data.is_none_or(|current| {
            compute_distance_squared(&current.predict_to(data.cycle), &data.estimate)
                <= CONFLICT_CHI_SQUARE
        })
    }

    pub fn start_waiting(&mut self, progress: &mut Progress) {
        if !std::mem::replace(&mut self.is_awaited, true) {
            progress.expected_count += 1;
            progress.missing_count += 1;
        }
    }

    pub fn stop_waiting(&mut self, progress: &mut Progress) {
        progress.missing_count -= usize::from(std::mem::take(&mut self.is_awaited));
    }
}
