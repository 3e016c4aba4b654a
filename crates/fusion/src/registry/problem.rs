//! Turns some tracks and their neighbours into a problem for the associator.

use rustc_hash::FxHashSet;
use smallvec::{SmallVec, smallvec};
use trackmesh_types::{Cycle, Domain, Estimate, Source};

use super::{
    prefetch::{iterate_in_batches, prefetch_bound_tracks},
    radar::Binding,
    regions::{Region, Selection},
    store::Store,
    survey::Survey,
    track::{Handle, TrackData, TrackState},
};
use crate::{
    association::{
        associator::{Associator, MAX_CANDIDATE_COUNT},
        element::{Element, compute_radar_mask},
        group::{Lineage, MAX_BREAK_CYCLES},
        history::History,
    },
    estimate::{CovarianceExt, Measurement},
    model::{
        domain::get_model_domain,
        fuse::{Measurements, REASSOCIATION_GATE, fuse_measurements},
        score::compute_rough_distance,
    },
};

/// A history that has had no cycle for this long says little about the present neighbours.
const MAX_HISTORY_GAP_CYCLES: u64 = 8;
/// A source this near to the edge of its region may have new sources of its target beyond it.
const EDGE_SIGMA_COUNT: f64 = 1.5;

/// Where an element has come from.
pub struct Origin {
    pub track: Handle,
    pub sources: SmallVec<[Source; 2]>,
    /// The tentative source whose own estimate the element has. `None` for the rest of a track.
    pub tentative: Option<Source>,
}

pub struct Problem {
    pub associator: Associator<Handle>,
    /// By element.
    pub origins: Vec<Origin>,
    pub cycle: Cycle,
    pub granularity: Granularity,
    /// The suspect tracks that consist of several elements.
    pub split_suspects: Vec<Handle>,
    /// The selected tracks that are left out, because they reach beyond the region.
    pub edge_tracks: Vec<Selection>,
    /// The cycle is still open. A track with an awaited neighbour then counts as an edge track.
    is_early: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Granularity {
    /// Each tentative source is an element.
    Sources,
    /// Each track is one element. Sources that agree with each other never leave their track one
    /// by one, so only this merges a track of tentative sources with its duplicate.
    Tracks,
}

impl Problem {
    pub fn new(survey: &Survey, cycle: Cycle, granularity: Granularity) -> Self {
        let mut associator = Associator::new(cycle, survey.shares.compute_shares());
        associator.observed_hull_share = survey.shares.compute_observed_hull_share();
        let (origins, split_suspects, edge_tracks) = Default::default();
        Self {
            associator,
            origins,
            cycle,
            granularity,
            split_suspects,
            edge_tracks,
            is_early: false,
        }
    }

    /// The tentative sources of the `selected` tracks are movable. So is the rest of such a track
    /// if its flag is set. A track must not be selected twice.
    ///
    /// The problem has only tracks of `region`, so those of disjoint regions are independent.
    pub fn build(
        store: &Store,
        survey: &Survey,
        (region, selected): (Region, &[Selection]),
        cycle: Cycle,
        granularity: Granularity,
        is_early: bool,
    ) -> Self {
        let mut problem = Self { is_early, ..Self::new(survey, cycle, granularity) };
        let (mut loaded, mut neighbours) = (FxHashSet::default(), Vec::new());
        let prefetch_selected =
            |batch: &[Selection]| prefetch_bound_tracks(store, batch.iter().map(|s| s.0), |_| true);
        for &(handle, is_suspect) in iterate_in_batches(selected, prefetch_selected) {
            let parts = split_track(store, handle, cycle, granularity);
            let movable = parts.iter().filter(|part| is_suspect || part.0.tentative.is_some());
            let old_count = neighbours.len();
            let measurements = movable.map(|(_, data)| data.predict_to(cycle));
            if problem.add_neighbours(store, survey, region, measurements, &mut neighbours) {
                loaded.insert(handle);
                problem.add_selected_track(store, survey, handle, is_suspect, parts);
            } else {
                neighbours.truncate(old_count);
                // A new source must not attract others before it has had its own turn.
                loaded.extend(store.tracks[handle].id.is_none().then_some(handle));
                problem.edge_tracks.push((handle, is_suspect));
            }
        }
        neighbours.retain(|&handle| loaded.insert(handle));
        problem.associator.elements.reserve(neighbours.len());
        problem.associator.groups.reserve(neighbours.len());
        let prefetch_neighbours = |batch: &[Handle]| {
            prefetch_bound_tracks(store, batch.iter().copied(), |track| !has_old_data(track, cycle))
        };
        for &handle in iterate_in_batches(&neighbours, prefetch_neighbours) {
            problem.add_whole_tracks(store, survey, &[handle]);
        }
        problem
    }

    /// Adds one group of the tracks `handles`, which are not movable.
    pub fn add_whole_tracks(&mut self, store: &Store, survey: &Survey, handles: &[Handle]) {
        let mut group = None;
        for &handle in handles {
            if let Some((origin, data)) = find_whole_origin(store, handle, self.cycle) {
                let group =
                    *group.get_or_insert_with(|| self.add_group(handle, &store.tracks[handle]));
                self.add_element(store, survey, origin, data, Some(group), None);
            }
        }
    }

    /// Adds the tracks nearest to `measurements`. Returns whether all of these lie in `region`.
    fn add_neighbours(
        &self,
        store: &Store,
        survey: &Survey,
        region: Region,
        measurements: impl Iterator<Item = Measurement>,
        neighbours: &mut Vec<Handle>,
    ) -> bool {
        let predict = |handle| Some(store.tracks.states.get(handle)?.data?.predict_to(self.cycle));
        let (old_count, mut last_query) = (neighbours.len(), None);
        for measurement in measurements {
            // The elements of one track that agree have the same neighbours.
            let is_near = |last| compute_rough_distance(&measurement, &last) < REASSOCIATION_GATE;
            if last_query.is_some_and(is_near) {
                continue;
            }
            let Estimate { position_m, position_covariance, .. } = measurement.estimate;
            let margin_m = EDGE_SIGMA_COUNT * position_covariance.trace().sqrt();
            if region != Region::PLANE && !region.contains(position_m, margin_m) {
                return false;
            }
            let (gater, crosses_domains) = (&survey.gater, survey.has_uncertain_domain);
            let count = MAX_CANDIDATE_COUNT;
            neighbours.extend(gater.list_nearest(&measurement, crosses_domains, count, predict));
            last_query = Some(measurement);
        }
        if self.is_early && neighbours[old_count..].iter().any(|&h| store.tracks.is_awaited(h)) {
            return false;
        }
        let mut found = neighbours[old_count..].iter().filter_map(|&handle| predict(handle));
        region == Region::PLANE
            || found.all(|other| region.contains(other.estimate.position_m, 0.0))
    }

    fn add_selected_track(
        &mut self,
        store: &Store,
        survey: &Survey,
        handle: Handle,
        is_suspect: bool,
        parts: SmallVec<[(Origin, TrackData); 2]>,
    ) {
        self.split_suspects.extend((is_suspect && parts.len() > 1).then_some(handle));
        let track = &store.tracks[handle];
        // A new source has no group until its radar's turn, which keeps the first round small.
        let has_group = !parts.is_empty() && (parts.len() > 1 || track.id.is_some() || !is_suspect);
        let group = has_group.then(|| self.add_group(handle, track));
        for (origin, data) in parts {
            let history = match origin.tentative {
                Some(source) => store.radars.get(&source.radar).and_then(|radar| {
                    radar.tentative.get(&source.number).map(|state| &state.history)
                }),
                None => is_suspect.then_some(&track.history),
            };
            let history = history.map(|history| match history.count_idle_cycles(self.cycle) {
                0..=MAX_HISTORY_GAP_CYCLES => history.clone(),
                _ => History::default(),
            });
            self.add_element(store, survey, origin, data, group, history);
        }
    }

    fn add_group(&mut self, key: Handle, track: &TrackState) -> usize {
        let lineage = Lineage::new(key, track.fresh_since, &track.vacancies, self.cycle);
        let before_gap = track.known_since..track.absent_since;
        self.associator.add_group(Some(Lineage { before_gap, ..lineage }))
    }

    /// The element is movable if it has a `history`.
    fn add_element(
        &mut self,
        store: &Store,
        survey: &Survey,
        origin: Origin,
        data: TrackData,
        group: Option<usize>,
        history: Option<History<Handle>>,
    ) {
        let element = create_element(store, survey, &origin, data, self.cycle);
        let evidence =
            (history.zip(store.radars.get(&origin.sources[0].radar))).map(|(history, radar)| {
                (survey.compute_prior(radar, &element.measurement.estimate), history)
            });
        self.associator.add_element(element, group, evidence);
        self.origins.push(origin);
    }
}

fn find_whole_origin(store: &Store, handle: Handle, cycle: Cycle) -> Option<(Origin, TrackData)> {
    let track = &store.tracks[handle];
    let data = track.data.filter(|_| track.is_associable(cycle))?;
    Some((Origin { track: handle, sources: track.sources[..].into(), tentative: None }, data))
}

/// Returns the element of all sources of a track, if it has data.
pub fn create_whole_element(
    store: &Store,
    survey: &Survey,
    handle: Handle,
    cycle: Cycle,
) -> Option<Element> {
    find_whole_origin(store, handle, cycle)
        .map(|(origin, data)| create_element(store, survey, &origin, data, cycle))
}

/// Returns whether the sources of `track` began too long ago to be the restart of another.
fn has_old_data(track: &TrackState, cycle: Cycle) -> bool {
    track.fresh_since + 2 * MAX_BREAK_CYCLES < cycle
}

fn create_element(
    store: &Store,
    survey: &Survey,
    origin: &Origin,
    data: TrackData,
    cycle: Cycle,
) -> Element {
    let (track, sources) = (&store.tracks[origin.track], &origin.sources);
    let measurement = data.predict_to(cycle);
    // A tentative source that carries the stale sources of its track has the past of that track.
    let tentative = origin.tentative.filter(|_| sources.len() == 1);
    let tentative = tentative.and_then(|source| store.find_binding(source));
    let first_cycle =
        tentative.map_or(Cycle(0), Binding::get_earliest_cycle).max(track.known_since);
    let is_old = sources.len() > 1 && has_old_data(track, cycle);
    let find_start = |&s: &Source| Some((s.radar, store.find_binding(s)?.get_earliest_cycle()));
    let source_starts: SmallVec<[_; 2]> =
        sources.iter().take_while(|_| !is_old).filter_map(find_start).collect();
    let lacks_air = |source: &Source| {
        let sensor = store.radars.get(&source.radar).and_then(|radar| radar.sensor);
        sensor.is_some_and(|sensor| !sensor.domains.air)
    };
    let is_of_current_boot = |source: &&Source| {
        !track.has_ended || store.radars.get(&source.radar).is_some_and(|r| r.boot == source.boot)
    };
    let is_recent = |source: &&Source| {
        let radar = store.radars.get(&source.radar);
        radar.is_none_or(|radar| cycle.cycles_since(radar.synced_since) <= 2 * MAX_BREAK_CYCLES)
    };
    let oldest_cycle = source_starts.iter().map(|start| start.1).min();
    let radar = store.radars.get(&sources[0].radar);
    let clutter = radar.filter(|_| sources.len() == 1).map(|radar| {
        let first_cycles = [oldest_cycle.unwrap_or(track.fresh_since), track.get_earliest_cycle()];
        survey.compute_clutter_prior(radar, &measurement.estimate, first_cycles, data.cycle)
    });
    let radars: SmallVec<_> =
        sources.iter().filter(is_of_current_boot).map(|source| source.radar).collect();
    let is_whole_track = track.id.is_some() && sources.len() == track.sources.len();
    let is_coasting = track.is_lost(cycle);
    let (position_m, domain) =
        (measurement.estimate.position_m, get_model_domain(&measurement.estimate));
    let mut element = Element {
        boundary_data: match is_coasting {
            true => Some(data.to_boundary_data()),
            false => track.first_data.clone(),
        },
        source_starts,
        is_outside_coverage: is_coasting
            && survey.coverage.list_radars(position_m, domain).next().is_none(),
        clutter: clutter.unwrap_or_default(),
        measurement,
        radar_mask: compute_radar_mask(&radars),
        radars,
        support: survey.sum_support(sources.iter(), &measurement.estimate),
        recent_support: survey.sum_support(sources.iter().filter(is_recent), &measurement.estimate),
        first_cycle: oldest_cycle.unwrap_or(Cycle(0)),
        known_since: first_cycle,
        absent_since: if first_cycle > track.absent_since { Cycle(0) } else { track.absent_since },
        fresh_since: first_cycle.max(track.fresh_since),
        data_cycle: data.cycle,
        is_coasting,
        has_ended: track.has_ended,
        is_domain_uncertain: measurement.estimate.domain == Domain::Unknown
            || (survey.has_uncertain_domain && sources.iter().any(lacks_air)),
        is_whole_track,
        transponder: track.find_veto_address().filter(|_| is_whole_track),
        track_id: track.id,
        constraint: store.create_constraint(track, sources, cycle),
        vacancies: if is_whole_track { track.vacancies.clone() } else { SmallVec::new() },
        is_predecessor: track.is_predecessor(cycle),
        is_inside_coverage: false,
    };
    element.is_inside_coverage =
        element.has_long_gap() && survey.covers_reach(&measurement.estimate);
    element
}

/// Returns one part for each tentative source with its own estimate, and one for the rest.
fn split_track(
    store: &Store,
    handle: Handle,
    cycle: Cycle,
    granularity: Granularity,
) -> SmallVec<[(Origin, TrackData); 2]> {
    let track: &TrackState = &store.tracks[handle];
    let Some(data) = track.data.filter(|_| track.is_associable(cycle)) else { return smallvec![] };
    let find_tentative = |source: Option<Source>| {
        let source = source.filter(|source| track.sources.contains(source))?;
        let is_tentative = store.radars.get(&source.radar)?.tentative.contains_key(&source.number)
            && !store.is_locked(source);
        (is_tentative && granularity == Granularity::Sources && track.is_testable(source, cycle))
            .then_some(source)
    };
    let mut parts = SmallVec::<[(Origin, TrackData); 2]>::new();
    let mut rest = Origin { track: handle, sources: track.sources[..].into(), tentative: None };
    let mut rest_inputs = Measurements::new();
    for input in &track.inputs {
        let Some(source) = find_tentative(input.source) else {
            rest_inputs.push(input.measurement);
            continue;
        };
        rest.sources.retain(|other| *other != source);
        let origin = Origin { track: handle, sources: smallvec![source], tentative: Some(source) };
        parts.push((origin, TrackData { fused: input.measurement, ..data }));
    }
    let current_count = parts.len();
    for &source in track.sources.iter().take_while(|_| !track.kept_rows.is_empty()) {
        let row = track.find_kept_row(source, cycle);
        // The data of a track without inputs needs a source to stand for.
        let has_other = current_count > 0 || rest.sources.len() > 1;
        let row = row.filter(|_| has_other && rest.sources.contains(&source));
        if let Some(row) = row.filter(|_| find_tentative(Some(source)).is_some()) {
            rest.sources.retain(|other| *other != source);
            let origin =
                Origin { track: handle, sources: smallvec![source], tentative: Some(source) };
            parts.push((origin, TrackData { fused: row.data.predict_to(data.cycle), ..data }));
        }
    }
    if parts.is_empty() || (current_count == 0 && rest_inputs.is_empty()) {
        parts.push((rest, data));
    } else if rest_inputs.is_empty() {
        // Sources without data of this cycle stay with the one that has been with them longest.
        let get_bound_cycle =
            |origin: &Origin| store.find_binding(origin.sources[0]).map(|b| b.bound_cycle);
        let oldest =
            parts[..current_count].iter_mut().min_by_key(|(origin, _)| get_bound_cycle(origin));
        oldest.into_iter().for_each(|(origin, _)| origin.sources.extend_from_slice(&rest.sources));
    } else if !rest.sources.is_empty() {
        parts.push((rest, TrackData { fused: fuse_measurements(&rest_inputs).fused, ..data }));
    }
    parts
}
