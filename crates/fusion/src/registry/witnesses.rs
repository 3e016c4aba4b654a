//! Registers the single-sensor tracks of a radar against the tracks of the other radars, its
//! witnesses, and tells whether the radar or its witness is wrong.

use std::collections::BTreeMap;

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
        polar_error::PolarError,
        references::References,
        registration::{Hypothesis, MAX_OFFSET_M, MIN_EVIDENCE, Registration, is_rotation_about},
        rigid::{Point, RigidTransform, measure_squared_m2},
    },
    estimate::{add_scaled, subtract},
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
/// The matches must be this many times likelier with a rotation than with a translation alone.
const MIN_ROTATION_LIKELIHOOD_RATIO: f64 = 50.0;
/// The log-likelihood ratio that all searches together must reach. Noise has given 9.4 in one.
const MIN_TOTAL_ROTATION_EVIDENCE: f64 = 14.0;

/// Why the error is that of the radar and not of its witnesses, the strongest reason first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Attribution {
    /// The transform undoes its correction.
    Removal,
    PositionJump,
    Rotation,
    /// A third radar holds the same targets as the witness.
    Majority,
    /// A third radar agrees with the witness on other targets.
    SupportedWitness,
    /// Like `Rotation`, found in the search of another radar.
    WitnessRotation,
}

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

fn is_witness(store: &Store, radar: NodeId, excluded: &[NodeId]) -> bool {
    !excluded.contains(&radar)
        && store.radars.get(&radar).is_some_and(|radar| !radar.alignment.is_suspended())
}

/// Returns whether two radars may share a compass and a position receiver.
pub fn are_on_one_platform(first: &RadarState, second: &RadarState) -> bool {
    let positions_m = first.position_m.zip(second.position_m);
    positions_m.is_some_and(|(a, b)| measure_squared_m2(a, b).sqrt() < MAX_PLATFORM_LENGTH_M)
}

/// The result includes `radar`.
fn list_platform_radars(store: &Store, radar: &RadarState) -> Vec<NodeId> {
    let radars = store.radars.iter().filter(|(_, other)| are_on_one_platform(radar, other));
    radars.map(|(&id, _)| id).collect()
}

fn is_centre(radar: &RadarState, transform: &RigidTransform) -> bool {
    radar.position_m.is_some_and(|position_m| is_rotation_about(transform, position_m))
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
            .filter(|track| track.sources.len() == 1)
            .filter_map(|track| to_point(track, cycle))
            .partition(|point| is_covered(survey, &point.estimate, &[id]));
        let stride = covered.len().div_ceil(MAX_POINT_COUNTS[0]).max(1);
        let is_near = |position_m| measure_squared_m2(position_m, centre_m) < radius_m * radius_m;
        let (references, sources) = (store.tracks.states.values())
            .filter(|track| track.data.iter().any(|data| is_near(data.fused.estimate.position_m)))
            .filter(|track| track.sources.iter().any(|s| is_witness(store, s.radar, &[id])))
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
        for (mut point, _) in self.list_tracks(self.radar).filter(|track| track.1.len() > 1) {
            point.variance_m2 += position_variance;
            point.estimate.velocity_variance += velocity_variance;
            let reference = self.references.find_match(&transform.transform_point(&point));
            counts[usize::from(reference.is_none())] += 1;
        }
        counts
    }

    fn list_tracks(&self, radar: &RadarState) -> impl Iterator<Item = (Point, &[Source])> {
        let tracks = radar.bindings.values().map(|binding| &self.store.tracks[binding.track]);
        tracks.filter_map(|track| Some((to_point(track, self.cycle)?, &track.sources[..])))
    }

    /// Returns the radar that holds the most matches of `hypothesis`.
    pub fn find_main_witness(&self, hypothesis: &Hypothesis) -> Option<NodeId> {
        let mut match_counts = BTreeMap::<_, usize>::new();
        let sources = hypothesis.matches.iter().flat_map(|m| self.sources[m.reference_index]);
        for source in sources.filter(|source| is_witness(self.store, source.radar, &[self.id])) {
            *match_counts.entry(source.radar).or_default() += 1;
        }
        Some(match_counts.into_iter().max_by_key(|&(_, count)| count)?.0)
    }

    /// Returns whether the matches fit `hypothesis` clearly better than any translation. Over a compact
    /// group, a position error of one radar resembles a rotation about another.
    fn excludes_translation(&self, hypothesis: &Hypothesis) -> bool {
        // Searches repeat without limit, so they form one sequential test.
        let evidence = self.compute_rotation_evidence(hypothesis);
        evidence > libm::log(MIN_ROTATION_LIKELIHOOD_RATIO)
            && evidence + self.radar.alignment.rotation_evidence > MIN_TOTAL_ROTATION_EVIDENCE
    }

    /// Returns the log-likelihood ratio of `hypothesis` and the best translation of its matches.
    pub fn compute_rotation_evidence(&self, hypothesis: &Hypothesis) -> f64 {
        let match_count = hypothesis.matches.len() as f64;
        let compute_scatter_m2 = |transform: &RigidTransform| {
            let residuals_m = hypothesis.matches.iter().map(|m| {
                let position_m = transform.apply(self.points[m.point_index].estimate.position_m);
                subtract(self.references.points[m.reference_index].estimate.position_m, position_m)
            });
            let mean_m =
                residuals_m.clone().fold([0.0; 2], |sum, r| add_scaled(sum, 1.0 / match_count, r));
            residuals_m.map(|residual_m| measure_squared_m2(residual_m, mean_m)).sum::<f64>()
        };
        // The stated variances include errors common to all tracks, so the scatter estimates the noise.
        let translation_m2 = compute_scatter_m2(&RigidTransform::new([[0.0; 2]; 2], 0.0));
        (match_count - 1.0) * libm::log(translation_m2 / compute_scatter_m2(&hypothesis.transform))
    }

    /// Returns `None` if the inverse error of `witness_id` explains `hypothesis` as well.
    pub fn attribute_error(
        &self,
        hypothesis: &Hypothesis,
        witness_id: NodeId,
    ) -> Option<Attribution> {
        let transform = &hypothesis.transform;
        let (witness, pair) = (self.store.radars.get(&witness_id)?, [self.id, witness_id]);
        // What the radar shares with its witness now is chance, which a majority must clearly exceed.
        let Agreement { shared_count, disputed_count, .. } = self.radar.alignment.agreement;
        let own_share = (shared_count as f64 / (shared_count + disputed_count).max(1) as f64)
            .max(self.compute_third_radar_share(self.list_tracks(self.radar), &pair));
        let min_share = own_share + (1.0 - own_share) / 3.0;
        let corrected_tracks = self.points.iter().enumerate().map(|(index, point)| {
            let sources = hypothesis.find_reference(index).map_or(&[][..], |i| self.sources[i]);
            (transform.transform_point(point), sources)
        });
        let has_jumped = |radar: &RadarState| radar.alignment.displaced_from.is_some();
        if is_centre(self.radar, transform)
            && !is_centre(witness, transform)
            && self.excludes_translation(hypothesis)
        {
            return Some(Attribution::Rotation);
        } else if has_jumped(self.radar) && !has_jumped(witness) {
            return Some(Attribution::PositionJump);
        }
        // A third radar supports the witness only where an error of the witness would have shown.
        let excluded = [&pair[..], &list_platform_radars(self.store, witness)].concat();
        if self.compute_third_radar_share(corrected_tracks, &excluded) > min_share {
            return Some(Attribution::Majority);
        }
        let pairs: Vec<_> = (hypothesis.matches.iter())
            .map(|m| [self.references.points[m.reference_index], self.points[m.point_index]])
            .collect();
        let witness_error = PolarError::fit_pairs(&pairs, witness.position_m?);
        let tracks = self.list_tracks(witness).filter(|(point, _)| {
            witness_error.iter().all(|error| error.correct_position(point).is_far_from(point))
        });
        (self.compute_third_radar_share(tracks, &excluded) > min_share)
            .then_some(Attribution::SupportedWitness)
    }

    /// Returns the radars that the inverse of `hypothesis` corrects, if it is a rotation about
    /// `witness_id` that no radar elsewhere refutes. Their own searches can miss it, because they
    /// agree with others near the centre, or with each other.
    pub fn list_faulty_witnesses(
        &self,
        hypothesis: &Hypothesis,
        witness_id: NodeId,
    ) -> Vec<NodeId> {
        let transform = &hypothesis.transform;
        let ids = self.list_turned_witnesses(transform, witness_id);
        let tracks = self.list_tracks(&self.store.radars[&witness_id]);
        let refuting_tracks = tracks.filter(|(point, sources)| {
            sources.iter().any(|source| is_witness(self.store, source.radar, &ids))
                && transform.invert().transform_point(point).is_far_from(point)
        });
        let is_faulty = !is_centre(self.radar, transform)
            && self.excludes_translation(hypothesis)
            && 2 * refuting_tracks.count() < hypothesis.matches.len();
        if is_faulty { ids } else { Vec::new() }
    }

    /// If `transform` is a rotation about `witness_id`, returns that radar and those on its platform
    /// that agree with it.
    fn list_turned_witnesses(&self, transform: &RigidTransform, witness_id: NodeId) -> Vec<NodeId> {
        let witness = &self.store.radars[&witness_id];
        if !is_centre(witness, transform) {
            return Vec::new();
        }
        let platform_radars = list_platform_radars(self.store, witness);
        let is_on_platform = |source: &&Source| platform_radars.contains(&source.radar);
        let displaced_tracks = (self.list_tracks(witness))
            .filter(|(point, _)| transform.invert().transform_point(point).is_far_from(point));
        let mut track_counts = BTreeMap::<_, usize>::new();
        for source in displaced_tracks.flat_map(|track| track.1).filter(is_on_platform) {
            *track_counts.entry(source.radar).or_default() += 1;
        }
        track_counts.retain(|&id, count| {
            is_witness(self.store, id, &[self.id]) && *count >= MIN_COMMON_TRACK_COUNT
        });
        track_counts.entry(witness_id).or_default();
        track_counts.into_keys().collect()
    }

    /// Of the `tracks` that a radar outside `excluded` covers, returns the share that one holds.
    fn compute_third_radar_share<'s>(
        &self,
        tracks: impl Iterator<Item = (Point, &'s [Source])>,
        excluded: &[NodeId],
    ) -> f64 {
        let (mut shared_count, mut covered_count) = (0, 0);
        for (point, sources) in tracks {
            let is_shared = sources.iter().any(|s| is_witness(self.store, s.radar, excluded));
            shared_count += usize::from(is_shared);
            covered_count +=
                usize::from(is_shared || is_covered(self.survey, &point.estimate, excluded));
        }
        if shared_count < MIN_COMMON_TRACK_COUNT {
            0.0
        } else {
            shared_count as f64 / covered_count as f64
        }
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
