//! Registers the single-sensor tracks of a radar against the tracks of the other radars, its
//! witnesses, and tells whether two independent ones agree against it.

use std::collections::BTreeMap;

use rayon::prelude::*;
use trackmesh_types::{Cycle, Estimate, NodeId, Source};

use super::{
    alignment_state::{Agreement, MIN_TRACK_COUNT},
    radar::RadarState,
    store::Store,
    survey::Survey,
    track::TrackState,
};
use crate::{
    bias::{
        references::References,
        registration::{Hypothesis, MAX_OFFSET_M, MIN_EVIDENCE, Registration},
        rigid::{Point, RigidTransform, measure_squared_m2},
    },
    estimate::add_scaled,
};

/// Of the tracks that a witness covers, and of the others.
const MAX_POINT_COUNTS: [usize; 2] = [192, 64];
/// That a witness holds a target inside its stated coverage, and outside it.
const COVERED_MATCH_PROBABILITY: f64 = 0.7;
const UNCOVERED_MATCH_PROBABILITY: f64 = 0.01;
/// A source that is bound by chance differs from its track by this many times the usual variance.
const CHANCE_VARIANCE_FACTOR: f64 = 2.0;
/// Fewer common tracks do not show that two radars have one frame.
pub const MIN_COMMON_TRACK_COUNT: usize = 2;
/// Radars within this distance may be on one ship, and share its compass.
pub const MAX_PLATFORM_LENGTH_M: f64 = 400.0;

pub struct Comparison<'a> {
    store: &'a Store,
    survey: &'a Survey,
    id: NodeId,
    radar: &'a RadarState,
    radar_position_m: [f64; 2],
    cycle: Cycle,
    points: Vec<Point>,
    /// One of `points` stands for this many tracks.
    stride: usize,
    references: References,
    /// By reference.
    sources: Vec<&'a [Source]>,
}

pub fn to_point(track: &TrackState, cycle: Cycle) -> Option<Point> {
    Some(Point::new(&track.data.filter(|_| !track.is_coasting(cycle))?.predict_to(cycle)))
}

/// Returns up to `max_count` of `points`, evenly spaced.
pub fn sample_points(points: Vec<Point>, max_count: usize) -> impl Iterator<Item = Point> {
    let stride = points.len().div_ceil(max_count).max(1);
    points.into_iter().step_by(stride)
}

/// Returns whether `source` is evidence for or against the radar `id`.
fn is_witness(store: &Store, source: Source, id: NodeId) -> bool {
    source.radar != id
        && store.find_current_radar(source).is_some_and(|radar| !radar.alignment.is_suspended())
}

/// Returns whether two radars may share a compass and a position receiver.
pub fn are_on_one_platform(first: &RadarState, second: &RadarState) -> bool {
    let positions_m = first.position_m.zip(second.position_m);
    positions_m.is_some_and(|(a, b)| measure_squared_m2(a, b).sqrt() < MAX_PLATFORM_LENGTH_M)
}

/// Returns whether two of `ids` share neither a compass nor a position receiver.
pub fn has_independent_pair(store: &Store, ids: &[NodeId]) -> bool {
    let radars = ids.iter().filter_map(|id| store.radars.get(id));
    let located = radars.filter(|radar| radar.position_m.is_some());
    located.clone().any(|first| located.clone().any(|second| !are_on_one_platform(first, second)))
}

/// Returns how many of `tracks` each witness of the radar `id` holds.
pub fn count_witness_tracks<'a>(
    store: &Store,
    id: NodeId,
    tracks: impl Iterator<Item = &'a [Source]>,
) -> BTreeMap<NodeId, usize> {
    let mut counts = BTreeMap::new();
    for source in tracks.flatten().filter(|&&source| is_witness(store, source, id)) {
        *counts.entry(source.radar).or_default() += 1;
    }
    counts
}

fn is_covered(survey: &Survey, estimate: &Estimate, excluded: &[NodeId]) -> bool {
    let mut radars = survey.coverage.list_radars(estimate.position_m, estimate.domain);
    radars.any(|coverage| !excluded.contains(&coverage.radar))
}

impl<'a> Comparison<'a> {
    /// Takes the references from around `centre_m`.
    pub fn new(
        (store, survey): (&'a Store, &'a Survey),
        id: NodeId,
        centre_m: [f64; 2],
        cycle: Cycle,
    ) -> Option<Self> {
        let radar = &store.radars[&id];
        let radius_m = f64::from(radar.sensor?.range_m) + MAX_OFFSET_M;
        let (covered, uncovered): (Vec<_>, Vec<_>) = (radar.bindings.values())
            .map(|binding| &store.tracks[binding.track])
            .filter(|track| !store.is_shared(track, id))
            .filter_map(|track| to_point(track, cycle))
            .partition(|point| is_covered(survey, &point.estimate, &[id]));
        let stride = covered.len().div_ceil(MAX_POINT_COUNTS[0]).max(1);
        let is_near = |position_m| measure_squared_m2(position_m, centre_m) < radius_m * radius_m;
        let (references, sources): (Vec<_>, _) = (store.tracks.states.par_values())
            .filter(|track| track.data.iter().any(|data| is_near(data.fused.estimate.position_m)))
            .filter(|track| track.sources.iter().any(|&source| is_witness(store, source, id)))
            .filter_map(|track| Some((to_point(track, cycle)?, &track.sources[..])))
            .unzip();
        Some(Self {
            store,
            survey,
            id,
            radar,
            radar_position_m: radar.position_m?,
            cycle,
            points: ([covered, uncovered].into_iter().zip(MAX_POINT_COUNTS))
                .flat_map(|(points, max_count)| sample_points(points, max_count))
                .collect(),
            stride,
            references: References::new(references),
            sources,
        })
    }

    /// Returns the transform that makes most of the covered tracks duplicates of other tracks.
    pub fn find_transform(&self) -> Option<Hypothesis> {
        let hypothesis = self.run_registration(|r| r.find_transform(self.cycle.0 as usize))?;
        let points = self.points.iter().map(|point| hypothesis.transform.transform_point(point));
        let covered = points.filter(|point| is_covered(self.survey, &point.estimate, &[self.id]));
        let (match_count, [kept_count, undone_count]) =
            (hypothesis.matches.len(), self.test_shared_tracks(&hypothesis.transform));
        let is_sufficient = match_count + kept_count >= MIN_TRACK_COUNT
            && 2 * match_count >= covered.count()
            && match_count * self.stride > undone_count;
        is_sufficient.then_some(hypothesis)
    }

    /// Returns the difference of its ranges from those of other sensors of its platform, and those.
    pub fn find_range_offset(&self) -> Option<(f64, Vec<NodeId>)> {
        let is_on_platform = |id: &NodeId| {
            *id != self.id
                && self.store.radars.get(id).is_some_and(|r| are_on_one_platform(self.radar, r))
        };
        self.store.radars.keys().any(is_on_platform).then_some(())?;
        let (offset_m, hypothesis) = self.run_registration(|r| r.find_range_offset())?;
        let mut references = self.list_references(&hypothesis);
        references.retain(is_on_platform);
        (!references.is_empty()).then_some((offset_m, references))
    }

    /// Returns the distance between the centroids of the disputed tracks and of the missed ones. It is
    /// the scale of the error that would make them the same targets.
    pub fn measure_disagreement_m(&self) -> Option<f64> {
        let compute_centroid_m = |points: Vec<&Point>| {
            let weight = 1.0 / points.len() as f64;
            let add_point =
                |sum, point: &&Point| add_scaled(sum, weight, point.estimate.position_m);
            (!points.is_empty()).then(|| points.iter().fold([0.0; 2], add_point))
        };
        let disputed =
            self.points.iter().filter(|p| is_covered(self.survey, &p.estimate, &[self.id]));
        let missed = self.references.points.iter().zip(&self.sources).filter(|(point, sources)| {
            let Estimate { position_m, domain, .. } = point.estimate;
            sources.iter().all(|source| source.radar != self.id)
                && self.survey.coverage.list_radars(position_m, domain).any(|c| c.radar == self.id)
        });
        let missed_m = compute_centroid_m(missed.map(|(point, _)| point).collect())?;
        Some(measure_squared_m2(compute_centroid_m(disputed.collect())?, missed_m).sqrt())
    }

    /// Returns whether the witnesses favour `transform`, which must not be fitted to their tracks.
    pub fn confirms_transform(&self, transform: RigidTransform) -> bool {
        let Hypothesis { evidence, matches, .. } =
            self.run_registration(|r| r.test_transform(transform));
        evidence >= MIN_EVIDENCE
            && matches.len() >= MIN_COMMON_TRACK_COUNT
            && matches.len() * self.stride > self.test_shared_tracks(&transform)[1]
    }

    /// Returns how many shared tracks of the radar have a match after `transform`, and how many have
    /// none. A misaligned radar shares tracks near the centre of its rotation, and others by chance.
    fn test_shared_tracks(&self, transform: &RigidTransform) -> [usize; 2] {
        let find_median = |get_variance: fn(&Point) -> f64| {
            let mut variances: Vec<_> = self.points.iter().map(get_variance).collect();
            variances.sort_unstable_by(f64::total_cmp);
            variances.get(variances.len() / 2).copied().unwrap_or(0.0)
        };
        let position_variance = CHANCE_VARIANCE_FACTOR * find_median(|point| point.variance_m2);
        let velocity_variance =
            CHANCE_VARIANCE_FACTOR * find_median(|point| point.estimate.velocity_variance);
        let mut counts = [0; 2];
        let tracks = self.radar.bindings.values().map(|binding| &self.store.tracks[binding.track]);
        let shared = tracks.filter(|track| self.store.is_shared(track, self.id));
        for mut point in shared.filter_map(|track| to_point(track, self.cycle)) {
            point.variance_m2 += position_variance;
            point.estimate.velocity_variance += velocity_variance;
            let reference = self.references.find_match(&transform.transform_point(&point));
            counts[usize::from(reference.is_none())] += 1;
        }
        counts
    }

    /// Returns the witnesses that hold clearly more of the tracks after `hypothesis` than by chance.
    pub fn list_references(&self, hypothesis: &Hypothesis) -> Vec<NodeId> {
        // What the radar shares now is chance, or near the centre of its rotation.
        let Agreement { shared_count, disputed_count, .. } = self.radar.alignment.agreement;
        let chance_share = shared_count as f64 / (shared_count + disputed_count).max(1) as f64;
        let min_share = chance_share + (1.0 - chance_share) / 3.0;
        let mut miss_counts = BTreeMap::<_, usize>::new();
        for (index, point) in self.points.iter().enumerate() {
            let sources = hypothesis.find_reference(index).map_or(&[][..], |i| self.sources[i]);
            let Estimate { position_m, domain, .. } =
                hypothesis.transform.transform_point(point).estimate;
            for coverage in self.survey.coverage.list_radars(position_m, domain) {
                *miss_counts.entry(coverage.radar).or_default() +=
                    usize::from(sources.iter().all(|source| source.radar != coverage.radar));
            }
        }
        let matches = hypothesis.matches.iter().map(|m| self.sources[m.reference_index]);
        let mut counts = count_witness_tracks(self.store, self.id, matches);
        counts.retain(|id, &mut count| {
            let covered_count = count + miss_counts.get(id).unwrap_or(&0);
            count >= MIN_COMMON_TRACK_COUNT && count as f64 > min_share * covered_count as f64
        });
        counts.into_keys().collect()
    }

    fn run_registration<T>(&self, run: impl FnOnce(&Registration) -> T) -> T {
        run(&Registration {
            points: &self.points,
            references: &self.references,
            radar_position_m: self.radar_position_m,
            get_match_probability: &|estimate| match is_covered(self.survey, estimate, &[self.id]) {
                true => COVERED_MATCH_PROBABILITY,
                false => UNCOVERED_MATCH_PROBABILITY,
            },
        })
    }
}
