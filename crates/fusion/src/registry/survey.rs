//! One pass over all tracks after a picture. It indexes them, learns what each radar detects, and
//! finds the tracks that may be duplicates.

use std::f64::consts::PI;

use rayon::prelude::*;
use rustc_hash::FxHashSet;
use trackmesh_types::{Cycle, Domain, Estimate, NodeId, Source};

use super::{
    backlog::PRIMARY_SOURCE_COUNT,
    detections::DetectionCounts,
    prefetch::{iterate_in_batches, prefetch_tracks},
    radar::RadarState,
    retests::Retests,
    store::Store,
    track::{Handle, TrackState},
};
use crate::{
    association::{
        element::ClutterPrior,
        evidence::Prior,
        gater::{Gate, GateBatch, Gater},
        group::MAX_BREAK_CYCLES,
    },
    estimate::{add_scaled, split_vector},
    model::{
        domain::{get_domain_index, get_model_domain},
        hull::{LONG_HULL_SHARE, compute_min_stated_variance},
        score::MAX_MANOEUVRE_GAP_S,
    },
    scene::{ClutterModel, NewcomerModel, ShareModel},
    sensor::{Coverage, CoverageMap},
};

/// A track is compared with its neighbours for this many cycles after its data has begun or resumed.
const YOUNG_CYCLES: u64 = 6;
/// More young tracks than this, as on a cold start, take turns, unless they are suspect otherwise.
const MAX_YOUNG_TRACK_COUNT: usize = 4000;
/// So do more suspects than this among the tracks that a head could have proposed. In a staged start
/// each of those lacks most of its sources, and few are duplicates.
const MAX_PROPOSED_SUSPECT_COUNT: usize = 16_000;
/// The same for the other suspects.
const MAX_SUSPECT_COUNT: usize = 32_000;
/// And so do more recent tracks than this in the search for their predecessors.
const MAX_RECENT_COUNT: usize = 24_000;
/// Bounds on the parallel tasks, each of which has its own counts of all radars.
const MIN_CHUNK_LENGTH: usize = 2048;
const MAX_CHUNK_COUNT: usize = 28;
/// A false merge hides a target, and is this many nats worse than a duplicate.
const FALSE_MERGE_COST: f64 = 1.0;
/// Per m². Clutter comes in bursts and patches, so a radar that has shown none may have this much.
const MIN_CLUTTER_DENSITY: f64 = 1e-9;
/// A slower target may have accelerated to this speed while no radar held it.
const MIN_REACH_SPEED_MPS: f64 = 5.0;
/// Assumed for a radar that has not reported its sensor yet.
const DEFAULT_RANGE_M: f64 = 12e3;

#[derive(Debug, Default)]
pub struct Survey {
    /// The gates hold from this cycle to the next.
    pub cycle: Option<Cycle>,
    pub gater: Gater<Handle>,
    /// The reach of each track with a long gap.
    pub reach_gater: Gater<Handle>,
    /// The tracks that have hints, and those whose data has begun or resumed lately.
    pub hinted_tracks: Vec<Handle>,
    pub recent_tracks: Vec<Handle>,
    /// The tracks that may be duplicates.
    pub suspects: Vec<Handle>,
    /// The tracks with live sources and without data for over `MAX_BREAK_CYCLES`.
    stale_tracks: Vec<Handle>,
    /// Whether some radar reports aircraft as ships.
    pub has_uncertain_domain: bool,
    pub coverage: CoverageMap,
    /// By domain.
    clutter: [ClutterModel; 2],
    pub shares: ShareModel,
    pub newcomers: NewcomerModel,
    pub retests: Retests,
}

/// What one parallel task has found.
#[derive(Default)]
struct Findings {
    counts: DetectionCounts,
    stale_sources: Vec<Source>,
    gates: GateBatch<Handle>,
    reach_gates: GateBatch<Handle>,
    hinted_tracks: Vec<Handle>,
    recent_tracks: Vec<Handle>,
    /// Like `targets`, each with the age of its track in cycles.
    clutter: Vec<(u64, Estimate)>,
    /// The sources whose late rows do not fit their tracks.
    misfits: Vec<Source>,
    /// Of the tracks without data of the cycle.
    observed_cycles: Vec<(Handle, Cycle)>,
    targets: Vec<(u64, Domain)>,
    suspects: Vec<Handle>,
    proposed_suspects: Vec<Handle>,
    young_tracks: Vec<Handle>,
    stale_tracks: Vec<Handle>,
    /// The new `TrackState::min_variance_m2` of each track for which it has changed.
    min_variances_m2: Vec<(Handle, f32)>,
    /// The sources of the current tracks that have several.
    shared_source_count: usize,
}

impl Survey {
    /// Returns whether the gates hold in `cycle`.
    pub fn is_current(&self, store: &Store, cycle: Cycle) -> bool {
        !store.has_new_coordinates && self.cycle.is_some_and(|surveyed| surveyed + 1 >= cycle)
    }

    /// Follows the positions of the radars, and how many of their tracks are bound.
    pub fn update_coverage(&mut self, store: &Store, cycle: Cycle) {
        let to_coverage = |(&radar, state): (&NodeId, &RadarState)| {
            let sensor = state.sensor.filter(|s| s.health.feed_ok && state.is_active(cycle))?;
            (!state.alignment.is_suspended()).then_some(())?;
            // The root cannot know of a detection whose source has not arrived, or is yet to be scanned.
            let bound_share = state.bindings.len() as f64 / state.count_tracks().max(1) as f64;
            let known_share = bound_share * (1.0 - f64::from(sensor.unscanned_percent) / 100.0);
            let weights = (state.detection)
                .map(|model| -libm::log(1.0 - known_share * (1.0 - model.get_miss_probability())));
            let (range_m, domains) = (sensor.range_m.into(), sensor.domains);
            Some(Coverage { radar, position_m: state.position_m?, range_m, domains, weights })
        };
        let radars: Vec<_> = store.radars.iter().filter_map(to_coverage).collect();
        self.has_uncertain_domain = radars.iter().any(|radar| !radar.domains.air);
        self.coverage = CoverageMap::new(radars);
    }

    pub fn examine_tracks(&mut self, store: &mut Store, cycle: Cycle) {
        self.update_coverage(store, cycle);
        (self.cycle, store.has_new_coordinates) = (Some(cycle), false);
        self.hinted_tracks.clear();
        self.recent_tracks.clear();
        self.suspects.clear();
        self.stale_tracks.clear();
        self.retests.reopen_due_sources(store, cycle);
        self.clutter.iter_mut().for_each(ClutterModel::begin_cycle);
        for radar in store.radars.values_mut() {
            radar.detection.iter_mut().for_each(|model| model.begin_cycle());
            radar.stale_numbers.clear();
            (radar.unconfirmed_count, radar.undelivered_count) = (0, 0);
            radar.alignment.agreement = Default::default();
        }
        let handles: Vec<_> = store.tracks.states.keys().collect();
        let chunk_length = MIN_CHUNK_LENGTH.max(handles.len().div_ceil(MAX_CHUNK_COUNT));
        let idle_radars = store.radars.iter().filter(|(_, radar)| !radar.is_working(cycle));
        let idle_radars = FxHashSet::from_iter(idle_radars.map(|(&id, _)| id));
        let examine_chunk = |handles| self.examine_chunk(store, handles, &idle_radars, cycle);
        let mut chunks: Vec<_> = handles.par_chunks(chunk_length).map(examine_chunk).collect();
        self.gater.rebuild(&Vec::from_iter(chunks.iter().map(|findings| &findings.gates)));
        self.reach_gater.rebuild(&Vec::from_iter(chunks.iter().map(|f| &f.reach_gates)));
        let (mut proposed_suspects, mut young_tracks) = (Vec::new(), Vec::new());
        self.shares.begin_cycle(chunks.iter().map(|findings| findings.shared_source_count).sum());
        for findings in &mut chunks {
            findings.counts.add_to_radars(&mut store.radars);
            for source in &findings.stale_sources {
                let radar = store.radars.get_mut(&source.radar);
                radar.into_iter().for_each(|radar| radar.stale_numbers.push(source.number));
            }
            for &(age_cycles, estimate) in &findings.clutter {
                self.clutter[get_domain_index(get_model_domain(&estimate))]
                    .count_clutter(age_cycles, &estimate);
            }
            for &(age_cycles, domain) in &findings.targets {
                self.clutter[get_domain_index(domain)].count_target(age_cycles);
            }
            findings.misfits.iter().for_each(|&source| store.reopen_confirmed(source));
            for &(handle, observed_cycle) in &findings.observed_cycles {
                store.tracks[handle].observed_cycle = observed_cycle;
            }
            for &(handle, variance_m2) in &findings.min_variances_m2 {
                store.tracks[handle].min_variance_m2 = variance_m2;
            }
            self.hinted_tracks.append(&mut findings.hinted_tracks);
            self.recent_tracks.append(&mut findings.recent_tracks);
            self.suspects.append(&mut findings.suspects);
            self.stale_tracks.append(&mut findings.stale_tracks);
            proposed_suspects.append(&mut findings.proposed_suspects);
            young_tracks.append(&mut findings.young_tracks);
        }
        for source in self.stale_tracks.iter().flat_map(|&it| store.tracks[it].get_live_sources()) {
            store.radars.entry(source.radar).and_modify(|radar| {
                radar.undelivered_count += usize::from(radar.log.is_current(source.number));
            });
        }
        // Few of these are duplicates, so a merge that is short of time tests them less often.
        let scale_count = |count: usize| (store.work_limits.share * count as f64) as usize;
        for (tracks, max_count) in [
            (std::mem::take(&mut self.suspects), MAX_SUSPECT_COUNT),
            (proposed_suspects, scale_count(MAX_PROPOSED_SUSPECT_COUNT)),
            (young_tracks, scale_count(MAX_YOUNG_TRACK_COUNT)),
        ] {
            self.suspects.extend(select_turn(&tracks, max_count, cycle));
        }
        self.recent_tracks = select_turn(&self.recent_tracks, MAX_RECENT_COUNT, cycle).collect();
    }

    fn examine_chunk(
        &self,
        store: &Store,
        handles: &[Handle],
        idle_radars: &FxHashSet<NodeId>,
        cycle: Cycle,
    ) -> Findings {
        let mut findings = Findings::default();
        let prefetch = |batch: &[Handle]| prefetch_tracks(store, batch.iter().copied());
        for &handle in iterate_in_batches(handles, prefetch) {
            let track = &store.tracks[handle];
            if track.data.is_none_or(|data| data.cycle < cycle) {
                findings.stale_sources.extend_from_slice(track.get_live_sources());
                findings
                    .observed_cycles
                    .extend(store.find_observed_cycle(track).map(|it| (handle, it)));
            }
            let Some(data) = &track.data else { continue };
            let measurement = data.predict_to(cycle);
            // The sources of the open cycle are indexed once they have formed their tracks.
            let is_associated = track.id.is_some() || cycle < store.open_cycle;
            if is_associated {
                findings.gates.push_gate(Gate::new(&measurement, 1.0), handle);
            }
            findings.hinted_tracks.extend((!track.hints.is_empty()).then_some(handle));
            let is_recent = track.fresh_since.max(track.known_since) + MAX_BREAK_CYCLES >= cycle;
            findings.recent_tracks.extend(is_recent.then_some(handle));
            if track.is_coasting(cycle) {
                let age_s = measurement.estimate.observation_age_s;
                if age_s > MAX_MANOEUVRE_GAP_S {
                    findings.reach_gates.push_gate(Gate::create_reach(&measurement, 1.0), handle);
                }
                let is_suspect = !track.is_predecessor(cycle)
                    && track.is_lost(cycle)
                    && !track.has_ended
                    && age_s <= MAX_MANOEUVRE_GAP_S;
                findings.suspects.extend(is_suspect.then_some(handle));
                if track.is_published && !track.has_ended && data.cycle + MAX_BREAK_CYCLES < cycle {
                    findings.stale_tracks.push(handle);
                }
                continue;
            }
            if !is_associated && track.sources.len() == 1 {
                // It is no sample of clutter before it has had the chance to join a track.
                continue;
            }
            if track.sources.len() > 1 {
                findings.misfits.extend(track.list_kept_misfits());
                findings.shared_source_count += track.sources.len();
            }
            let variance_m2 = self.compute_min_variance_m2(store, track, &measurement.estimate);
            if variance_m2 != track.min_variance_m2 {
                findings.min_variances_m2.push((handle, variance_m2));
            }
            let verdict = findings.counts.count_track(
                &store.radars,
                &self.coverage,
                &track.sources,
                idle_radars,
                &measurement.estimate,
            );
            let (estimate, age_cycles) =
                (data.fused.estimate, cycle.cycles_since(track.get_earliest_cycle()));
            match verdict.is_clutter {
                // The age of a restored or resumed track is unknown.
                Some(true) if track.get_earliest_cycle() == Cycle(0) => {}
                Some(true) => findings.clutter.push((age_cycles, estimate)),
                Some(false) => findings.targets.push((age_cycles, get_model_domain(&estimate))),
                None => {}
            }
            if verdict.is_suspect && track.sources.len() >= PRIMARY_SOURCE_COUNT {
                findings.proposed_suspects.push(handle);
            } else if verdict.is_suspect {
                findings.suspects.push(handle);
            } else if track.fresh_since + YOUNG_CYCLES >= cycle {
                findings.young_tracks.push(handle);
            }
        }
        findings.counts.finish_counts(&store.radars, &self.coverage);
        findings
    }

    fn compute_min_variance_m2(
        &self,
        store: &Store,
        track: &TrackState,
        estimate: &Estimate,
    ) -> f32 {
        // Ships that cannot show their length leave the share near its prior.
        let share = self.shares.compute_observed_hull_share();
        if share <= LONG_HULL_SHARE || get_model_domain(estimate) != Domain::Surface {
            return 0.0;
        }
        let radars_m = track.sources.iter().filter_map(|s| store.radars.get(&s.radar)?.position_m);
        compute_min_stated_variance(estimate.position_m, radars_m, share) as f32
    }

    /// Returns the stale tracks whose data has resumed since `examine_tracks`. Other radars may have
    /// started a second track of their targets in the gap.
    pub fn list_resumed_tracks(&self, store: &Store, cycle: Cycle) -> impl Iterator<Item = Handle> {
        self.stale_tracks.iter().copied().filter(move |&handle| {
            store.tracks.states.get(handle).is_some_and(|track| !track.is_coasting(cycle))
        })
    }

    /// Adds a track that is new or has moved since `examine_tracks`.
    pub fn index_track(&mut self, store: &Store, handle: Handle) {
        if let Some(gate) =
            store.tracks.states.get(handle).and_then(|track| self.create_gate(track))
        {
            self.gater.insert_gate(gate, handle);
        }
    }

    pub fn create_gate(&self, track: &TrackState) -> Option<Gate> {
        let data = track.data.as_ref()?;
        Some(Gate::new(&data.predict_to(self.cycle?.max(data.cycle)), 1.0))
    }

    /// Returns whether watching radars cover the reach of a target around its `predicted` position.
    pub fn covers_reach(&self, predicted: &Estimate) -> bool {
        let speed_mps = split_vector(predicted.velocity_mps).0.max(MIN_REACH_SPEED_MPS);
        let radius_m = speed_mps * predicted.observation_age_s;
        [[0.0, 0.0], [1.0, 0.0], [0.0, 1.0], [-1.0, 0.0], [0.0, -1.0]].into_iter().all(
            |direction| {
                let position_m = add_scaled(predicted.position_m, radius_m, direction);
                self.coverage.list_radars(position_m, get_model_domain(predicted)).next().is_some()
            },
        )
    }

    /// Returns the sum of the detection weights of the radars of `sources` that cover `estimate`.
    pub fn sum_support<'a>(
        &self,
        sources: impl Iterator<Item = &'a Source>,
        estimate: &Estimate,
    ) -> f64 {
        let (position_m, domain) = (estimate.position_m, get_model_domain(estimate));
        sources.map(|s| self.coverage.get_weight(s.radar, position_m, domain)).sum()
    }

    /// Returns the prior of a source of `radar` that began in the first of `first_cycles`. Its track
    /// began in the second.
    pub fn compute_clutter_prior(
        &self,
        radar: &RadarState,
        estimate: &Estimate,
        first_cycles: [Cycle; 2],
        cycle: Cycle,
    ) -> ClutterPrior {
        let [source_age, track_age] = first_cycles.map(|first| cycle.cycles_since(first));
        let domain = get_domain_index(get_model_domain(estimate));
        let model = &self.clutter[domain];
        let learned_density = compute_target_density(radar, get_model_domain(estimate))
            * radar.detection[domain].get_clutter_share();
        let density = (learned_density + MIN_CLUTTER_DENSITY)
            * model.compute_velocity_ratio(estimate)
            * libm::exp(FALSE_MERGE_COST);
        ClutterPrior {
            density: density * model.compute_survival_share(source_age),
            track_density: density * model.compute_age_ratio(track_age),
            first_cycle: first_cycles[0],
        }
    }

    /// Returns the prior of an element that has a source of `radar`.
    pub fn compute_prior(&self, radar: &RadarState, estimate: &Estimate) -> Prior {
        let domain = get_model_domain(estimate);
        let miss_probability = radar.detection[get_domain_index(domain)].get_miss_probability();
        Prior {
            target_density: compute_target_density(radar, domain),
            detection_odds: libm::log(
                (1.0 - miss_probability).max(0.5) / miss_probability.min(0.5),
            ),
            radar_position_m: radar.position_m.unwrap_or(estimate.position_m),
            range_m: get_range_m(radar),
            expected_support: self.coverage.sum_weights(estimate.position_m, domain),
            has_withheld_sources: radar.has_withheld_sources(),
        }
    }
}

/// Returns up to `max_count` of `tracks`, and others in the next cycles.
pub fn select_turn(
    tracks: &[Handle],
    max_count: usize,
    cycle: Cycle,
) -> impl Iterator<Item = Handle> {
    let period = tracks.len().div_ceil(max_count).max(1);
    tracks.iter().copied().skip(cycle.0 as usize % period).step_by(period)
}

fn get_range_m(radar: &RadarState) -> f64 {
    radar.sensor.map_or(DEFAULT_RANGE_M, |sensor| f64::from(sensor.range_m).max(1e3))
}

/// Returns the targets per m² in the coverage of `radar`.
fn compute_target_density(radar: &RadarState, domain: Domain) -> f64 {
    let track_count = f64::from(radar.detection[get_domain_index(domain)].track_count);
    // The last survey has not counted the sources of a radar that has just started or returned.
    let surveyed_count: u32 = radar.detection.iter().map(|model| model.track_count).sum();
    let new_count = radar.count_tracks().saturating_sub(surveyed_count as usize);
    (track_count.max(new_count as f64 / 2.0) + 1.0) / (PI * get_range_m(radar).powi(2))
}

#[cfg(test)]
mod tests {
    use trackmesh_types::DomainSet;

    use super::*;
    use crate::estimate::tests::create_estimate;

    #[test]
    fn the_reach_of_a_target_leaves_the_coverage_as_its_gap_grows() {
        let coverage = CoverageMap::new(vec![Coverage {
            radar: NodeId(1),
            position_m: [0.0; 2],
            range_m: 5e3,
            domains: DomainSet::ALL,
            weights: [3.0; 2],
        }]);
        let survey = Survey { coverage, ..Survey::default() };
        let results = [60.0, 120.0].map(|observation_age_s| {
            let estimate = create_estimate([0.0, 4e3], [10.0, 0.0]);
            survey.covers_reach(&Estimate { observation_age_s, ..estimate })
        });
        assert_eq!(results, [true, false]);
    }
}
