//! The state of one fused track.

use std::sync::Arc;

use smallvec::SmallVec;
use trackmesh_types::{Cycle, Estimate, FixedPoint, LocalPlane, NodeId, Source, TrackOrigin};

use super::Progress;
use crate::{
    CovarianceExt, compute_distance_squared,
    estimate::{SEPARATION_GATE, add_hard_turn_error},
    fuse_estimates, predict_estimate,
};

/// A track that is stale for longer than this is coasting.
pub const MAX_RECENT_AGE_CYCLES: u64 = 2;

/// Two parts of one track exceed this chi-square with a probability of about 10⁻⁵.
const DISPUTE_GATE: f64 = 30.0;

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

    /// Returns the determinant of the covariance of position and velocity.
    fn compute_volume(&self) -> f64 {
        self.estimate.position_covariance.determinant() * self.estimate.velocity_variance.powi(2)
    }

    pub fn predict_to(&self, cycle: Cycle) -> Estimate {
        match cycle.0 as f64 - self.cycle.0 as f64 {
            0.0 => self.estimate,
            seconds => predict_estimate(&self.estimate, seconds),
        }
    }

    /// Like `predict_to`, but allows for a hard turn in the first seconds. A new track that appears
    /// beside one whose data has just stopped is far more likely that target than another.
    pub fn predict_for_resumption(&self, cycle: Cycle) -> Estimate {
        add_hard_turn_error(&self.predict_to(cycle), cycle.cycles_since(self.cycle) as f64)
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
    /// How long before `sources_ended` the source really ended.
    pub end_delay_cycles: u8,
    /// The cycle whose data was left out, because the sources might have been out of date.
    pub deferred_cycle: Option<Cycle>,
    /// The sources in the last picture, if they have changed since.
    pub published_sources: Option<Arc<[Source]>>,
    pub created: Cycle,
    /// The cycle of the saved picture that the track is from, or zero.
    pub restored: Cycle,
    pub origin: Option<TrackOrigin>,
    pub is_published: bool,
    /// The track has had sources of two radars at once, or was stale when it was restored.
    pub was_confirmed: bool,
    /// The track had data in the last cycle and counts as missing in `Progress`.
    pub is_awaited: bool,
    /// A cycle in which the track is awaited even if it is stale.
    pub awaited_cycle: Cycle,
    /// How many sources have arrived apart from the label since the last picture.
    pub referred_count: usize,
    /// The last cycle in which two parts of the track disagreed.
    pub conflict_cycle: Option<Cycle>,
}

impl TrackState {
    pub fn new(created: Cycle, origin: Option<TrackOrigin>) -> Self {
        Self {
            data: None,
            geodetic: None,
            sources: Arc::default(),
            sources_ended: None,
            end_delay_cycles: 0,
            deferred_cycle: None,
            published_sources: None,
            created,
            restored: Cycle(0),
            origin,
            is_published: false,
            was_confirmed: false,
            is_awaited: false,
            awaited_cycle: Cycle(0),
            referred_count: 0,
            conflict_cycle: None,
        }
    }

    pub fn live_sources(&self) -> &[Source] {
        if self.sources_ended.is_some() { &[] } else { &self.sources }
    }

    /// A coasting track merges only with a new one: its target may have gone, and any older track
    /// nearby was another target while both had data.
    pub fn is_coasting(&self, cycle: Cycle) -> bool {
        self.sources_ended.is_some()
            || self.data.is_none_or(|data| cycle.cycles_since(data.cycle) > MAX_RECENT_AGE_CYCLES)
    }

    pub fn has_borrowed_data(&self) -> bool {
        self.data.is_some_and(|data| data.is_borrowed)
    }

    pub fn find_live_source(&self, radar: NodeId) -> Option<Source> {
        self.live_sources().iter().copied().find(|source| source.radar == radar)
    }

    /// Adds live `sources` of radars that the track lacks.
    pub fn add_sources(&mut self, sources: impl Iterator<Item = Source>) {
        let mut sources: SmallVec<[Source; 32]> =
            self.live_sources().iter().copied().chain(sources).collect();
        self.was_confirmed |= sources.len() > 1;
        sources.sort_unstable();
        self.replace_sources(&sources);
        self.sources_ended = None;
    }

    pub fn remove_source(&mut self, source: Source) {
        let sources: SmallVec<[Source; 32]> =
            self.sources.iter().copied().filter(|&other| other != source).collect();
        self.replace_sources(&sources);
    }

    fn replace_sources(&mut self, sources: &[Source]) {
        let previous = std::mem::replace(&mut self.sources, sources.into());
        self.published_sources.get_or_insert(previous);
    }

    /// Keeps the newer data, and fuses data of one cycle. If the two conflict, it keeps the more
    /// precise one, which has more sources.
    pub fn add_data(&mut self, mut data: TrackData) {
        if let Some(current) = &self.data {
            if data.cycle < current.cycle || (data.cycle == current.cycle && data.is_borrowed) {
                return;
            }
            if data.cycle == current.cycle && !current.is_borrowed {
                if self.is_consistent_with(&data) {
                    data.estimate = fuse_estimates(&current.estimate, &data.estimate);
                } else if current.compute_volume() <= data.compute_volume() {
                    return;
                }
            }
        }
        self.data = Some(data);
        self.geodetic = None;
    }

    /// Notes whether `data` disagrees with another part of its cycle. Returns true if parts have
    /// also disagreed in one of the two cycles before.
    pub fn record_dispute(&mut self, data: &TrackData) -> bool {
        let other_part =
            self.data.as_ref().filter(|part| part.cycle == data.cycle && !part.is_borrowed);
        let is_disputed = other_part.is_some_and(|part| {
            compute_distance_squared(&part.estimate, &data.estimate) > DISPUTE_GATE
        });
        is_disputed
            && (self.conflict_cycle.replace(data.cycle))
                .is_some_and(|previous| (1..=2).contains(&data.cycle.cycles_since(previous)))
    }

    /// Returns whether `data` could be of the target that this track has followed.
    pub fn is_consistent_with(&self, data: &TrackData) -> bool {
        self.data.is_none_or(|current| {
            compute_distance_squared(&current.predict_to(data.cycle), &data.estimate)
                <= SEPARATION_GATE
        })
    }

    pub fn start_waiting(&mut self, progress: &mut Progress) {
        if !std::mem::replace(&mut self.is_awaited, true) {
            progress.expected_count += 1;
            progress.missing_count += 1;
        }
    }

    /// Notes that the data of `count` sources has arrived apart from the track's label.
    pub fn add_referred_sources(&mut self, count: usize, progress: &mut Progress) {
        self.referred_count += count;
        if 2 * self.referred_count > self.sources.len() {
            self.stop_waiting(progress);
        }
    }

    pub fn stop_waiting(&mut self, progress: &mut Progress) {
        progress.missing_count -= usize::from(std::mem::take(&mut self.is_awaited));
    }
}
