//! Turns some tracks and their neighbours into a problem for the associator.

use rayon::prelude::*;
use rustc_hash::FxHashSet;
use smallvec::{SmallVec, smallvec};
use trackmesh_types::{Cycle, Source};

use super::{
    radar::Binding,
    store::Store,
    survey::Survey,
    track::{Handle, Input, TrackData, TrackState},
};
use crate::{
    association::{
        associator::{Associator, MAX_CANDIDATE_COUNT, MIN_TASK_SIZE},
        element::{Element, compute_radar_mask},
        evidence::Prior,
        group::{Lineage, MAX_BREAK_CYCLES},
        history::History,
    },
    model::{
        fuse::{Measurements, REASSOCIATION_GATE, fuse_measurements},
        score::compute_rough_distance,
    },
};

/// A history that has had no cycle for this long says little about the present neighbours.
const MAX_HISTORY_GAP_CYCLES: u64 = 8;
/// The elements of this many tracks stay in the cache between their creation and their insertion.
const CHUNK_TRACK_COUNT: usize = 4096;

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
    /// The tentative sources of the `selected` tracks are movable. So is the rest of such a track
    /// if its flag is set. A track must not be selected twice.
    pub fn build(
        store: &mut Store,
        survey: &Survey,
        selected: &[(Handle, bool)],
        cycle: Cycle,
        granularity: Granularity,
    ) -> Self {
        let mut problem = Self {
            associator: Associator::new(cycle, survey.hulls.get_long_hull_share()),
            origins: Vec::new(),
            cycle,
            granularity,
            split_suspects: Vec::new(),
        };
        let mut loaded: FxHashSet<Handle> = selected.iter().map(|&(handle, _)| handle).collect();
        problem.associator.reserve_rows(selected.len());
        for selected in selected.chunks(CHUNK_TRACK_COUNT) {
            let create_parts = |&(handle, is_suspect): &(Handle, bool)| {
                let parts = split_track(store, handle, cycle, granularity).into_iter();
                let create_part = |(origin, data): (Origin, TrackData)| {
                    let is_movable = is_suspect || origin.tentative.is_some();
                    Part::create(store, survey, origin, data, cycle, is_movable)
                };
                parts.map(create_part).collect()
            };
            let tasks = selected.par_iter().with_min_len(MIN_TASK_SIZE);
            let parts: Vec<_> = tasks.map(create_parts).collect();
            for (&(handle, is_suspect), parts) in selected.iter().zip(parts) {
                problem.add_selected_track(store, handle, is_suspect, parts);
            }
        }
        if loaded.len() == store.tracks.states.len() {
            return problem;
        }
        let mut neighbours = problem.list_neighbours(store, survey);
        neighbours.retain(|&handle| loaded.insert(handle));
        let create_neighbour = |&handle: &Handle| {
            let track =
                store.tracks.states.get(handle).filter(|track| !track.sources.is_empty())?;
            let origin =
                Origin { track: handle, sources: track.sources[..].into(), tentative: None };
            Some(Part::create(store, survey, origin, track.data?, cycle, false))
        };
        let tasks = neighbours.par_iter().with_min_len(2 * MIN_TASK_SIZE);
        let parts: Vec<_> = tasks.map(create_neighbour).collect();
        for Part { origin, element, .. } in parts.into_iter().flatten() {
            let group = problem.add_group(origin.track, &store.tracks[origin.track]);
            problem.associator.add_element(element, Some(group), None);
            problem.origins.push(origin);
        }
        problem
    }

    /// Returns the tracks nearest to each row, with repetitions.
    fn list_neighbours(&self, store: &Store, survey: &Survey) -> Vec<Handle> {
        let Associator { rows, elements, .. } = &self.associator;
        let predict = |handle| Some(store.tracks.states.get(handle)?.data?.predict_to(self.cycle));
        let mut queries: Vec<usize> = rows.iter().map(|row| row.element).collect();
        // The elements of one track that agree have the same neighbours.
        queries.dedup_by(|&mut a, &mut b| {
            self.origins[a].track == self.origins[b].track
                && compute_rough_distance(&elements[a].measurement, &elements[b].measurement)
                    < REASSOCIATION_GATE
        });
        let queries = queries.par_iter().with_min_len(MIN_TASK_SIZE);
        queries
            .flat_map_iter(|&element| {
                let measurement = &elements[element].measurement;
                survey.gater.list_nearest(
                    measurement,
                    survey.has_uncertain_domain,
                    MAX_CANDIDATE_COUNT,
                    predict,
                )
            })
            .collect()
    }

    fn add_selected_track(
        &mut self,
        store: &mut Store,
        handle: Handle,
        is_suspect: bool,
        parts: SmallVec<[Part; 1]>,
    ) {
        self.split_suspects.extend((is_suspect && parts.len() > 1).then_some(handle));
        let track = &store.tracks[handle];
        // A new source has no group until its radar's turn, which keeps the first round small.
        let has_group = !parts.is_empty() && (parts.len() > 1 || track.id.is_some() || !is_suspect);
        let group = has_group.then(|| self.add_group(handle, track));
        for Part { origin, element, prior } in parts {
            let history = match origin.tentative {
                Some(source) => store.find_tentative(source).map(|state| &mut state.history),
                None => is_suspect.then(|| &mut store.tracks[handle].history),
            };
            let mut history = history.map(std::mem::take);
            for history in history.iter_mut() {
                if history.count_idle_cycles(self.cycle) > MAX_HISTORY_GAP_CYCLES {
                    *history = History::default();
                }
            }
            self.associator.add_element(element, group, prior.zip(history));
            self.origins.push(origin);
        }
    }

    fn add_group(&mut self, key: Handle, track: &TrackState) -> usize {
        let vacancies = track.vacancies.iter().copied();
        let vacancies = vacancies.filter(|v| v.end_cycle + MAX_BREAK_CYCLES > self.cycle).collect();
        self.associator.add_group(Some(Lineage { key, fresh_since: track.fresh_since, vacancies }))
    }
}

/// An element of a problem, with its prior if it is movable.
struct Part {
    origin: Origin,
    element: Element,
    prior: Option<Prior>,
}

impl Part {
    fn create(
        store: &Store,
        survey: &Survey,
        origin: Origin,
        data: TrackData,
        cycle: Cycle,
        is_movable: bool,
    ) -> Self {
        let (track, sources) = (&store.tracks[origin.track], &origin.sources);
        let measurement = data.predict_to(cycle);
        let tentative = origin.tentative.and_then(|source| store.find_binding(source));
        let first_cycle = tentative.map_or(Cycle(0), Binding::get_earliest_cycle);
        // The sources of an old track began too long ago to be the restart of another.
        let is_old = sources.len() > 1 && track.fresh_since + 2 * MAX_BREAK_CYCLES < cycle;
        let bindings =
            sources.iter().take_while(|_| !is_old).filter_map(|&s| store.find_binding(s));
        let lacks_air = |source: &Source| {
            let sensor = store.radars.get(&source.radar).and_then(|radar| radar.sensor);
            sensor.is_some_and(|sensor| !sensor.domains.air)
        };
        let is_of_current_boot = |source: &&Source| {
            !track.has_ended
                || store.radars.get(&source.radar).is_some_and(|r| r.boot == source.boot)
        };
        let oldest_cycle = bindings.map(Binding::get_earliest_cycle).min();
        let radar = store.radars.get(&sources[0].radar);
        let clutter = radar.filter(|_| sources.len() == 1).map(|radar| {
            let first_cycles =
                [oldest_cycle.unwrap_or(track.fresh_since), track.get_earliest_cycle()];
            survey.compute_clutter_prior(radar, &measurement.estimate, first_cycles, cycle)
        });
        let radars: SmallVec<_> =
            sources.iter().filter(is_of_current_boot).map(|source| source.radar).collect();
        let element = Element {
            clutter: clutter.unwrap_or_default(),
            measurement,
            radar_mask: compute_radar_mask(&radars),
            radars,
            support: survey.sum_support(sources, measurement.estimate.domain),
            first_cycle: oldest_cycle.unwrap_or(Cycle(0)),
            absent_since: if first_cycle > track.absent_since {
                Cycle(0)
            } else {
                track.absent_since
            },
            fresh_since: first_cycle.max(track.fresh_since),
            data_cycle: data.cycle,
            is_coasting: track.is_coasting(cycle),
            has_ended: track.has_ended,
            is_domain_uncertain: survey.has_uncertain_domain && sources.iter().all(lacks_air),
        };
        let prior = (radar.filter(|_| is_movable))
            .map(|radar| survey.compute_prior(radar, &measurement.estimate));
        Self { origin, element, prior }
    }
}

/// Returns one part for each tentative source with its own estimate, and one for the rest.
fn split_track(
    store: &Store,
    handle: Handle,
    cycle: Cycle,
    granularity: Granularity,
) -> SmallVec<[(Origin, TrackData); 2]> {
    let track: &TrackState = &store.tracks[handle];
    let Some(data) = track.data.filter(|_| !track.sources.is_empty()) else { return smallvec![] };
    let find_tentative = |input: &Input| {
        let source = input.source.filter(|source| track.sources.contains(source))?;
        let is_tentative = store.radars.get(&source.radar)?.tentative.contains_key(&source.number);
        (is_tentative && granularity == Granularity::Sources && !track.is_coasting(cycle))
            .then_some(source)
    };
    let mut parts = SmallVec::<[(Origin, TrackData); 2]>::new();
    let mut rest = Origin { track: handle, sources: track.sources[..].into(), tentative: None };
    let mut rest_inputs = Measurements::new();
    for input in &track.inputs {
        let Some(source) = find_tentative(input) else {
            rest_inputs.push(input.measurement);
            continue;
        };
        rest.sources.retain(|other| *other != source);
        let origin = Origin { track: handle, sources: smallvec![source], tentative: Some(source) };
        parts.push((origin, TrackData { fused: input.measurement, ..data }));
    }
    if parts.is_empty() {
        parts.push((rest, data));
    } else if rest_inputs.is_empty() {
        // Sources without data of this cycle stay with the one that has been with them longest.
        let get_bound_cycle =
            |origin: &Origin| store.find_binding(origin.sources[0]).map(|b| b.bound_cycle);
        let oldest = parts.iter_mut().min_by_key(|(origin, _)| get_bound_cycle(origin));
        oldest.into_iter().for_each(|(origin, _)| origin.sources.extend_from_slice(&rest.sources));
    } else if !rest.sources.is_empty() {
        parts.push((rest, TrackData { fused: fuse_measurements(&rest_inputs).fused, ..data }));
    }
    parts
}
