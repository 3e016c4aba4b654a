//! Assigns reporting responsibility: which sources of a track report in every cycle.
//!
//! The others are *redundant*. They stay bound and listed, and report only often enough to keep
//! their binding tested. See journal/reporting-responsibility.md.

use std::sync::Arc;

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use slotmap::SecondaryMap;
use smallvec::SmallVec;
use trackmesh_types::{Covariance, Cycle, Domain, NodeId, Scope, Source, TrackId, TrackNumber};

use super::{
    prefetch::{iterate_in_batches, prefetch_bindings},
    radar::{Binding, RadarState},
    store::Store,
    track::{Handle, MAX_LATE_CYCLES, TrackState},
};
use crate::{
    estimate::{CovarianceExt, split_vector, subtract},
    sync::{Assignment, SyncRequest, compute_crowd_limit, compute_dither},
};

/// A track whose sources are unchanged is reassessed once in this many cycles, or more rarely if that
/// would be more than `MAX_PERIODIC_COUNT` tracks in a cycle.
const MIN_PERIOD_CYCLES: u64 = 4;
const MAX_PERIODIC_COUNT: usize = 12_000;
/// More stale tracks than this take turns. A late root merge makes all tracks stale.
const MAX_STALE_COUNT: usize = 30_000;
/// The information of a source that is responsible already counts this much more, because each
/// change costs a row without a residual. A saturated channel can afford few of those.
const INCUMBENT_WEIGHT: f64 = 1.4;
const SATURATED_INCUMBENT_WEIGHT: f64 = 6.0;
/// In a congestion, a radar is replaced only after it has been inactive for this long.
const CONGESTED_SILENCE_CYCLES: u64 = 2;
/// That of a source that may belong to another target counts this much.
const TENTATIVE_WEIGHT: f64 = 0.2;
/// For an aircraft, that of a radar without altitude counts this much.
const NO_ALTITUDE_WEIGHT: f64 = 1e-3;
/// That of a source which is not current counts this much, since its radar sends no row of it.
const COASTING_WEIGHT: f64 = 1e-9;
/// With more stale tracks than this share the cause is congestion, which more sources would worsen.
const MAX_RECALL_SHARE: f64 = 0.05;
/// Fewer tracks do not pay for handing them to another thread.
const CHUNK_TRACK_COUNT: usize = 2048;

#[derive(Debug, Default)]
pub struct Responsibility {
    /// The cycles of the first and of the last assignment.
    cycles: Option<(Cycle, Cycle)>,
    /// The sources of each track at its last assessment.
    assessed_sources: SecondaryMap<Handle, Arc<[Source]>>,
    /// The first picture after a takeover, and the sources of the tracks that had no data in it.
    takeover: Option<(Cycle, FxHashMap<NodeId, Vec<TrackNumber>>)>,
    /// The watched tracks and those in distress, and their sources as of the last assignment.
    pub urgent_ids: Vec<TrackId>,
    urgent_numbers: FxHashMap<NodeId, Vec<TrackNumber>>,
}

struct Candidate<'a> {
    source: Source,
    binding: &'a Binding,
    information: Covariance,
    measures_altitude: bool,
    /// The new value of `Binding::lacks_altitude`.
    lacks_altitude: bool,
}

impl Responsibility {
    /// Call it after the picture of `cycle`. A second call has no effect.
    pub fn assign_sources(&mut self, store: &mut Store, cycle: Cycle) {
        if self.cycles.is_some_and(|(_, last)| last == cycle) {
            return;
        }
        let urgent_tracks = self.find_urgent_tracks(store);
        if self.keeps_inherited_assignment(store, cycle) {
            return;
        }
        self.cycles = Some((self.cycles.map_or(cycle, |(first, _)| first), cycle));
        let count_missed_cycles =
            |track: &TrackState, cycle| count_missed_cycles(store, track, cycle);
        let stale = store.tracks.states.par_values().filter(|t| count_missed_cycles(t, cycle) > 0);
        let (stale_count, late_count) = (stale.map(|t| (1, usize::from(!t.is_coasting(cycle)))))
            .reduce(|| (0_usize, 0), |a, b| (a.0 + b.0, a.1 + b.1));
        let stale_period_cycles = stale_count.div_ceil(MAX_STALE_COUNT).max(1) as u64;
        let may_recall = late_count as f64 <= MAX_RECALL_SHARE * store.tracks.states.len() as f64;
        let period_cycles =
            MIN_PERIOD_CYCLES.max((store.tracks.states.len() / MAX_PERIODIC_COUNT) as u64);
        let select_track = |&handle: &Handle| {
            let track = &store.tracks[handle];
            let id = track.id.filter(|_| !track.has_ended)?;
            let missed_count = count_missed_cycles(track, cycle);
            let is_unchanged = (self.assessed_sources.get(handle))
                .is_some_and(|sources| Arc::ptr_eq(sources, &track.sources));
            let has_turn = |period_cycles| id.0.wrapping_add(cycle.0).is_multiple_of(period_cycles);
            let is_due = has_turn(period_cycles)
                || (missed_count > 0 && has_turn(stale_period_cycles))
                || is_altitude_overdue(track);
            let sources = (!is_unchanged).then(|| (handle, track.sources.clone()));
            (!is_unchanged || is_due).then_some(((id, track, missed_count), sources))
        };
        let list_changes = |&(id, track, missed_count): &(TrackId, &TrackState, u64)| {
            let (mut candidates, mut source_limit, single_share) =
                list_candidates(store, track, cycle, !may_recall);
            if is_on_surface(track) && !urgent_tracks.contains(&id) {
                source_limit -= single_share;
            }
            // The fraction of the limit applies to that share of the tracks.
            let dither = compute_dither(id);
            let recalled_count = if may_recall { missed_count as usize } else { 0 };
            let count = ((source_limit + dither) as usize).saturating_add(recalled_count);
            // The parts of a merge by hand can be far apart, so no source stands for another.
            let count = if store.is_corrected(track) { usize::MAX } else { count };
            select_altitude_sources(&mut candidates, track);
            move_best_to_front(&mut candidates, count);
            candidates.into_iter().enumerate().filter_map(move |(index, candidate)| {
                let Candidate { source, binding, lacks_altitude, .. } = candidate;
                let flags = (index >= count, lacks_altitude);
                (flags != (binding.is_redundant, binding.lacks_altitude)).then_some((source, flags))
            })
        };
        let prefetch = |batch: &[(TrackId, &TrackState, u64)]| {
            prefetch_bindings(
                store,
                batch.iter().flat_map(|assessment| assessment.1.sources.iter().copied()),
            )
        };
        let assess_chunk = |handles: &[Handle]| {
            let (assessments, lists): (Vec<_>, Vec<_>) =
                handles.iter().filter_map(select_track).unzip();
            let changes = iterate_in_batches(&assessments, prefetch).flat_map(list_changes);
            let source_count: usize = assessments.iter().map(|it| it.1.sources.len()).sum();
            (source_count, (Vec::from_iter(changes), Vec::from_iter(lists.into_iter().flatten())))
        };
        let handles = Vec::from_iter(store.tracks.states.keys());
        let (source_counts, (changes, lists)): (Vec<_>, (Vec<_>, Vec<_>)) =
            handles.par_chunks(CHUNK_TRACK_COUNT).map(assess_chunk).unzip();
        store.work_counts.assessed_count += source_counts.iter().sum::<usize>();
        let replaced = lists.into_iter().flatten();
        let replaced: Vec<_> = replaced
            .filter_map(|(track, list)| self.assessed_sources.insert(track, list))
            .collect();
        replaced.into_par_iter().with_min_len(CHUNK_TRACK_COUNT).for_each(drop);
        let changes = changes.into_iter().flatten();
        let changes = changes.map(|(source, flags)| (source.radar, (source.number, flags)));
        store.update_by_radar(changes, |radar, changes| {
            for (number, (is_redundant, lacks_altitude)) in changes {
                radar.bindings.update_binding(number, |binding| {
                    if binding.is_redundant != is_redundant {
                        (binding.is_redundant, binding.assigned_cycle) = (is_redundant, cycle);
                    }
                    binding.lacks_altitude = lacks_altitude;
                });
            }
        });
    }

    /// After its first picture a new leader has no requests of the radars, and so would make every
    /// source responsible. It only recalls the sources of stale tracks then.
    fn keeps_inherited_assignment(&mut self, store: &Store, cycle: Cycle) -> bool {
        if store.scope != Scope::Global || store.base_cycle == Cycle(0) {
            return false;
        }
        let list_stale_sources = || {
            let mut numbers = FxHashMap::<_, Vec<_>>::default();
            let tracks = store.tracks.states.values();
            let stale = tracks.filter(|track| count_missed_cycles(store, track, cycle) > 0);
            for source in stale.flat_map(TrackState::get_live_sources) {
                numbers.entry(source.radar).or_default().push(source.number);
            }
            (cycle, numbers)
        };
        self.takeover.get_or_insert_with(list_stale_sources).0 == cycle
    }

    /// Updates `urgent_numbers`, and returns the present IDs of the urgent tracks.
    fn find_urgent_tracks(&mut self, store: &Store) -> FxHashSet<TrackId> {
        let handles = self.urgent_ids.iter().filter_map(|&id| store.tracks.resolve_label(id));
        let tracks = handles.map(|handle| &store.tracks[handle]);
        self.urgent_numbers.clear();
        for source in tracks.clone().flat_map(TrackState::get_live_sources) {
            self.urgent_numbers.entry(source.radar).or_default().push(source.number);
        }
        self.urgent_numbers.values_mut().for_each(|numbers| numbers.sort_unstable());
        tracks.filter_map(|track| track.id).collect()
    }

    /// Returns what a radar lacks after `request`, the last that `state` has recorded. `is_relabelled` tells
    /// whether the same reply gives a number its label, which also makes it responsible.
    pub fn create_update(
        &self,
        radar: NodeId,
        state: &RadarState,
        request: &SyncRequest,
        is_relabelled: impl Fn(u16) -> bool,
    ) -> Option<Assignment> {
        let known_cycle = request.assignment_cycle;
        let mut update = Assignment { cycle: known_cycle, ..Assignment::default() };
        if let Some((first_cycle, cycle)) = self.cycles {
            // The radar may have an assignment of another root merge.
            let is_complete = known_cycle <= first_cycle;
            (update.cycle, update.is_complete) = (cycle, is_complete);
            // The reply to an upload can relabel any number.
            let needs_all = is_complete || request.upload.is_some();
            for (number, binding) in state.bindings.iterate_candidates(needs_all) {
                let has_changed = binding.assigned_cycle > known_cycle;
                if binding.is_redundant && (is_complete || has_changed || is_relabelled(number)) {
                    update.redundant_numbers.push(number);
                } else if has_changed && !is_complete {
                    update.recalled_numbers.push(number);
                }
            }
        } else {
            update.recalled_numbers.clone_from(self.takeover.as_ref()?.1.get(&radar)?);
        }
        update.redundant_numbers.sort_unstable();
        update.recalled_numbers.sort_unstable();
        if state.is_saturated() {
            update.urgent_numbers = self.urgent_numbers.get(&radar).cloned().unwrap_or_default();
        }
        Some(update)
    }
}

fn is_on_surface(track: &TrackState) -> bool {
    track.data.as_ref().is_some_and(|data| data.fused.estimate.domain == Domain::Surface)
}

/// Returns the age of the data of `track`, less the cycle that a radar of it may have skipped.
fn count_missed_cycles(store: &Store, track: &TrackState, cycle: Cycle) -> u64 {
    let age_cycles = track.data.map_or(0, |data| cycle.cycles_since(data.cycle));
    let may_skip = |source: &Source| {
        let reporting = store.radars.get(&source.radar).and_then(RadarState::get_reporting);
        reporting.is_some_and(|reporting| reporting.level.get_half_rate_share() > 0.0)
    };
    let has_skipped = age_cycles > 0 && is_on_surface(track) && track.sources.iter().any(may_skip);
    age_cycles - u64::from(has_skipped)
}

/// Returns the sources of `track` that can be relied on to report, and the means of their radars'
/// source limits and single-source shares. The other sources keep their state, since their radars may not learn of a change.
fn list_candidates<'a>(
    store: &'a Store,
    track: &TrackState,
    cycle: Cycle,
    is_congested: bool,
) -> (SmallVec<[Candidate<'a>; 16]>, f64, f64) {
    let (mut limit_sum, mut share_sum, mut airtime_sum_ms) = (0.0, 0.0, 0.0);
    let to_candidate = |&source: &Source| {
        let (data, radar) = (track.data.as_ref()?, store.radars.get(&source.radar)?);
        let sensor = radar.sensor.as_ref().filter(|sensor| sensor.health.feed_ok)?;
        // A request that is only late must not move the responsibility, since that adds to the congestion.
        let is_saturated = radar.is_saturated();
        let is_silent = match is_congested && is_saturated {
            true => !radar.is_active(cycle - CONGESTED_SILENCE_CYCLES),
            false => {
                !radar.is_active(cycle)
                    || (data.cycle < cycle && radar.compute_age_cycles(cycle) > 0)
            }
        };
        let reporting =
            sensor.reporting.filter(|_| !is_silent && !radar.alignment.is_suspended())?;
        let estimate = &data.fused.estimate;
        let (range_m, direction) = split_vector(subtract(estimate.position_m, radar.position_m?));
        let weigh = |applies: bool, weight: f64| if applies { weight } else { 1.0 };
        let binding = radar.bindings.get(&source.number)?;
        let weight = weigh(
            !binding.is_redundant,
            if is_saturated { SATURATED_INCUMBENT_WEIGHT } else { INCUMBENT_WEIGHT },
        ) * weigh(radar.tentative.contains_key(&source.number), TENTATIVE_WEIGHT)
            * weigh(!radar.log.is_current(source.number), COASTING_WEIGHT)
            * weigh(estimate.domain == Domain::Air && !reporting.has_altitude, NO_ALTITUDE_WEIGHT);
        limit_sum += reporting.level.get_source_limit();
        airtime_sum_ms += f64::from(reporting.offered_airtime_ms);
        share_sum += reporting.level.get_single_source_share();
        let covariance = reporting.errors.compute_covariance(range_m, direction);
        Some(Candidate {
            source,
            binding,
            information: covariance.invert().scale(weight),
            measures_altitude: reporting.has_altitude,
            lacks_altitude: binding.lacks_altitude,
        })
    };
    let candidates: SmallVec<_> = track.sources.iter().filter_map(to_candidate).collect();
    let count = candidates.len().max(1) as f64;
    (
        candidates,
        (limit_sum / count).min(compute_crowd_limit(airtime_sum_ms / count)),
        share_sum / count,
    )
}

/// Returns the cycle of the newest altitude of `track`, and that of its data, if more cycles lie between
/// them than lost rows explain.
fn find_altitude_gap(track: &TrackState) -> Option<[Cycle; 2]> {
    let data_cycle = track.earlier_altitude.and(track.data.as_ref())?.cycle;
    let altitude_cycle = track.find_altitude()?.cycle;
    (altitude_cycle + MAX_LATE_CYCLES < data_cycle).then_some([altitude_cycle, data_cycle])
}

/// Returns whether the data of `track` is the first for which `find_altitude_gap` has a result.
fn is_altitude_overdue(track: &TrackState) -> bool {
    find_altitude_gap(track).is_some_and(|[altitude, data]| altitude + MAX_LATE_CYCLES + 1 == data)
}

/// Lowers the information of the sources that have been responsible for `track` without delivering an
/// altitude. A fused row names no source, so the sources with an altitude are found by elimination.
fn select_altitude_sources(candidates: &mut [Candidate], track: &TrackState) {
    let may_have_altitude = |it: &Candidate| it.measures_altitude && !it.lacks_altitude;
    if let Some([altitude_cycle, data_cycle]) = find_altitude_gap(track) {
        // An audit has delivered an altitude although all sources were eliminated.
        let is_refuted = (candidates.iter())
            .all(|it| !may_have_altitude(it) && it.binding.assigned_cycle < altitude_cycle);
        for Candidate { binding, lacks_altitude, .. } in candidates.iter_mut() {
            let has_reported =
                !binding.is_redundant && binding.assigned_cycle + MAX_LATE_CYCLES < data_cycle;
            *lacks_altitude = has_reported || (*lacks_altitude && !is_refuted);
        }
    }
    if candidates.iter().any(may_have_altitude) {
        for candidate in
            candidates.iter_mut().filter(|it| it.measures_altitude && it.lacks_altitude)
        {
            candidate.information = candidate.information.scale(NO_ALTITUDE_WEIGHT);
        }
    }
}

/// Chooses `count` candidates, each the one that most reduces the error of those before it.
fn move_best_to_front(candidates: &mut [Candidate], count: usize) {
    let mut information = Covariance::default();
    for index in (0..count).take_while(|_| count < candidates.len()).collect::<SmallVec<[_; 16]>>()
    {
        let errors = (candidates.iter().enumerate().skip(index)).map(|(other, candidate)| {
            (other, information.add(candidate.information).invert().trace())
        });
        let best = errors.min_by(|a, b| a.1.total_cmp(&b.1)).map_or(index, |(other, _)| other);
        candidates.swap(index, best);
        information = information.add(candidates[index].information);
    }
}
