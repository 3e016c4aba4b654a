//! What the root merge does while the radios cannot carry all new and tentative sources.
//!
//! In a crowd, the first few sources of several targets form tracks that the others regroup. An ID
//! that has been issued by then moves to another target, or stays as a duplicate. So such a track
//! waits for its first picture, and its sources are tested first. See journal/source-budget.md.

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use slotmap::SecondaryMap;
use trackmesh_types::{Cycle, LoadLevel, NodeId, Source};

use super::{
    radar::{MIN_RADAR_COUNT, RadarState, Tentative},
    store::Store,
    track::{Handle, TrackState},
    track_table::MIN_PARALLEL_COUNT,
};
use crate::{
    estimate::{split_vector, subtract},
    prefetch::prefetch_value,
    sensor::CoverageMap,
    sync::SinkLoad,
};

/// The nearest radars that introduce a target ahead of the others. The root confirms a proposal of so many.
pub const PRIMARY_SOURCE_COUNT: usize = 3;
/// Returns how many radars introduce a target at `level`. An overloaded channel carries one.
pub fn get_primary_count(level: LoadLevel) -> usize {
    if level.is_overloaded() { 1 } else { PRIMARY_SOURCE_COUNT }
}
/// A track waits for data that is this much newer than its first. Its radars repeat it then, together
/// with the sources that were lost.
const MAX_HOLD_CYCLES: u64 = 3;
/// The most that a source which has been withheld waits for the test of its rival.
const MAX_RIVAL_TEST_CYCLES: u64 = 5;
/// Under overload, a probable duplicate waits for at most this long. That is
/// three repeats of a primary source, or one of a secondary source.
const MAX_EVIDENCE_CYCLES: u64 = 9;
/// A track waits while it can expect more further sources than this.
const MAX_PENDING_COUNT: f64 = 1.0;
/// The last unbound sources of a radar are those of one crowd, which is about this share of its tracks.
const CROWD_SHARE: f64 = 0.05;
/// A source whose track lacks all other radars goes before one with a margin this many nats lower.
const DUPLICATE_WEIGHT: f32 = 30.0;

/// So do the rivals for one track, by this much over the source count of the loser's track, and for this long.
const CONFLICT_WEIGHT: f32 = 400.0;
const CONFLICT_CYCLES: u64 = 4;
/// The new sources that a cycle takes for each bit/s of the root radios, and for each bit/s of the
/// radios that share targets. A source and its label take about 20 bytes on the air of either.
const SINK_SOURCES_PER_BIT_S: f64 = 0.0058;
const LOCAL_SOURCES_PER_BIT_S: f64 = 0.005;
/// The new sources that a root merge of nominal speed associates in a cycle.
pub const MERGE_SOURCE_COUNT: f64 = 200_000.0;
/// An overloaded merge hears few radars, which is not the end of their backlog.
const BACKLOG_MEMORY_CYCLES: u64 = 2;

/// How long the unbound sources need to reach the root merge.
#[derive(Debug, Default)]
pub struct Backlog {
    pub unbound_count: f64,
    /// For a radar that is not in `local_cycles`.
    network_load: SinkLoad,
    local_cycles: FxHashMap<NodeId, u8>,
}

impl Backlog {
    /// `sink_rate_bit_s` is that of all root radios together.
    pub(super) fn estimate(
        store: &Store,
        cycle: Cycle,
        radio_rate_bit_s: f64,
        sink_rate_bit_s: f64,
    ) -> Self {
        let is_recent =
            |(_, radar): &(_, &RadarState)| radar.is_active(cycle - BACKLOG_MEMORY_CYCLES);
        let to_demand = |(&id, radar): (&NodeId, &RadarState)| {
            let range_m = f64::from(radar.sensor?.range_m);
            Some((id, radar.position_m?, range_m, radar.count_unbound() as f64))
        };
        let radars = store.radars.iter().filter(is_recent).filter_map(to_demand);
        let demands: Vec<_> = radars.filter(|demand| demand.3 > 0.0).collect();
        let total_count: f64 = demands.iter().map(|demand| demand.3).sum();
        let local_capacity = LOCAL_SOURCES_PER_BIT_S * radio_rate_bit_s;
        let compute_local_cycles =
            |&(id, position_m, range_m, _): &(NodeId, [f64; 2], f64, f64)| {
                let overlapping = demands.iter().filter(|other| {
                    split_vector(subtract(other.1, position_m)).0 < range_m + other.2
                });
                let cycle_count = overlapping.map(|other| other.3).sum::<f64>() / local_capacity;
                (cycle_count > 1.0).then_some((id, (cycle_count as u8).max(2)))
            };
        let local_cycles: FxHashMap<_, _> =
            (demands.iter().take_while(|_| total_count > local_capacity))
                .filter_map(compute_local_cycles)
                .collect();
        let merge_cycles =
            (total_count / (store.work_limits.share * MERGE_SOURCE_COUNT)).ceil() as u8;
        let sink_cycles = (total_count / (SINK_SOURCES_PER_BIT_S * sink_rate_bit_s)).ceil() as u8;
        let backlog_cycles = match sink_cycles.max(merge_cycles) {
            0 | 1 => u8::from(!local_cycles.is_empty()),
            cycle_count => cycle_count,
        };
        Self {
            unbound_count: total_count,
            network_load: SinkLoad { backlog_cycles, merge_cycles, ..SinkLoad::default() },
            local_cycles,
        }
    }

    /// Returns how many tracks `radar` sends in a cycle. One that has yet to learn of the backlog
    /// states all of them, but will share each target with one of the radars around it.
    pub(super) fn predict_reported_count(
        &self,
        store: &Store,
        id: NodeId,
        radar: &RadarState,
    ) -> u32 {
        let count = radar.count_reported_tracks() as u32;
        let is_unaware = self.get_load(id).is_limited_by_airtime()
            && radar.get_reporting().is_some_and(|state| !state.level.is_saturated());
        let Some(position_m) = radar.position_m.filter(|_| is_unaware && radar.bindings.is_empty())
        else {
            return count;
        };
        let covers = |other: &&RadarState| {
            (other.position_m.zip(other.sensor)).is_some_and(|(other_m, sensor)| {
                split_vector(subtract(other_m, position_m)).0 < f64::from(sensor.range_m)
            })
        };
        count.saturating_mul(2) / (store.radars.values().filter(covers).count() as u32).max(2)
    }

    pub fn is_empty(&self) -> bool {
        self.network_load.backlog_cycles == 0
    }

    pub fn get_load(&self, radar: NodeId) -> SinkLoad {
        let local_cycles = self.local_cycles.get(&radar).copied().unwrap_or(0);
        let backlog_cycles = self.network_load.backlog_cycles.max(local_cycles);
        SinkLoad { backlog_cycles, ..self.network_load }
    }
}

/// Sets `is_incomplete` of each unpublished track. `backlog_cycle` is the last with many unbound sources.
pub fn mark_incomplete_tracks(store: &mut Store, coverage: &CoverageMap, backlog_cycle: Cycle) {
    let has_backlog = backlog_cycle == store.open_cycle;
    for index in 0..store.tracks.unpublished.len() {
        let handle = store.tracks.unpublished[index];
        let Some(track) = store.tracks.states.get(handle) else { continue };
        let has_been_repeated =
            track.data.is_some_and(|data| data.cycle >= track.fresh_since + MAX_HOLD_CYCLES);
        let states =
            track.sources.iter().filter_map(|s| store.radars.get(&s.radar)?.get_reporting());
        let level = states.map(|state| state.level).max().unwrap_or_default();
        // Sources that fit each other and no other track are not regrouped.
        let may_regroup = track.sources.len() == 1
            || track.is_doubtful
            || track.mixing_error.get_variance_m2(store.open_cycle) > 0.0;
        let lacks_sources = has_backlog
            && may_regroup
            && !has_been_repeated
            && track.sources.len() < get_primary_count(level)
            && estimate_pending_count(store, coverage, track) > MAX_PENDING_COUNT;
        let is_recent = store.open_cycle <= backlog_cycle + 2 * MAX_RIVAL_TEST_CYCLES;
        let awaits_evidence = level.is_overloaded() && may_be_duplicate(store, track);
        store.tracks[handle].is_incomplete =
            lacks_sources || awaits_evidence || (is_recent && awaits_rival_test(store, track));
    }
}

/// Returns whether the new `track` is probably a duplicate, and the rows that decide it may only be late.
fn may_be_duplicate(store: &Store, track: &TrackState) -> bool {
    // A source that a picture has listed must stay listed.
    let is_unlisted =
        |&source: &Source| store.find_binding(source).is_some_and(|it| it.label.is_none());
    track.id.is_none()
        && store.open_cycle < track.known_since + MAX_EVIDENCE_CYCLES
        && track.data.is_some_and(|data| data.cycle <= track.duplicate_cycle)
        && track.sources.iter().all(is_unlisted)
}

/// Returns whether `track` consists of withheld sources that other sources of their radars keep out of
/// a track which they fit better. The test takes so long that it would be a duplicate for 4 cycles.
fn awaits_rival_test(store: &Store, track: &TrackState) -> bool {
    let is_blocked = |&source: &Source| {
        let radar = store.radars.get(&source.radar);
        let tentative = radar.and_then(|radar| radar.tentative.get(&source.number));
        // A source that a picture has listed has been displaced, and must stay listed.
        tentative.is_some_and(|tentative| tentative.conflict.is_some())
            && store.find_binding(source).is_some_and(|binding| {
                binding.label.is_none()
                    && binding.first_cycle + MAX_HOLD_CYCLES <= track.known_since
            })
    };
    store.open_cycle < track.known_since + MAX_RIVAL_TEST_CYCLES
        && !track.sources.is_empty()
        && track.sources.iter().all(is_blocked)
}

/// Records that `sources` compete for one track, so that one of them is in `loser_track` instead.
pub fn mark_conflict<'a>(
    store: &mut Store,
    sources: impl Iterator<Item = &'a Source>,
    loser_track: Handle,
) {
    let conflict = Some((store.open_cycle, loser_track));
    for &source in sources {
        store
            .find_tentative(source)
            .into_iter()
            .for_each(|tentative| tentative.conflict = conflict);
    }
}

/// Sets `is_requested` of `max_count` tentative sources, track by track: first those of possible
/// duplicates, then the most doubtful ones, and those that have waited longest.
pub fn request_tentative_sources(
    store: &mut Store,
    coverage: &CoverageMap,
    max_count: usize,
    cycle: Cycle,
) {
    let is_active = |radar: &&mut RadarState| radar.is_active(cycle);
    let (tracks, radars) = (&store.tracks, store.radars.values_mut().filter(is_active));
    let radars: Vec<_> = radars.map(|radar| (&radar.bindings, &mut radar.tentative)).collect();
    let is_limited = radars.iter().map(|radar| radar.1.len()).sum::<usize>() > max_count;
    let compute_rank = |track: Option<&TrackState>, source: &Tentative| {
        let missing_share = track.map_or(0.0, |track| compute_missing_share(coverage, track));
        // Only a test of both rivals in one cycle removes the duplicate that the loser forms.
        let conflict = source.conflict.filter(|&(last, _)| cycle <= last + CONFLICT_CYCLES);
        let loser_track = conflict.and_then(|(_, handle)| tracks.states.get(handle));
        let conflict_weight =
            loser_track.map_or(0.0, |track| CONFLICT_WEIGHT / track.sources.len().max(1) as f32);
        let idle_cycles = source.history.count_idle_cycles(cycle);
        source.margin - idle_cycles as f32 - DUPLICATE_WEIGHT * missing_share - conflict_weight
    };
    let radars = radars.into_par_iter().with_min_len(MIN_RADAR_COUNT);
    let sources = radars.flat_map_iter(|(bindings, tentative)| {
        // The cache misses of these short loops overlap.
        let numbers = tentative.keys().take_while(|_| is_limited);
        let handles = Vec::from_iter(numbers.map(|number| bindings.get(number).map(|b| b.track)));
        let states = Vec::from_iter(handles.iter().map(|&handle| Some(&tracks[handle?])));
        for track in states.iter().flatten() {
            prefetch_value(&track.data);
            prefetch_value(&track.sources);
        }
        tentative.values_mut().enumerate().map(move |(index, source)| {
            let rank = states.get(index).map_or(0.0, |&track| compute_rank(track, source));
            source.is_requested = !is_limited;
            (rank, handles.get(index).copied().flatten(), source)
        })
    });
    let mut sources: Vec<_> = sources.collect();
    if is_limited {
        // A source that is tested without the others of a mixed track leaves it, and forms a duplicate.
        let mut track_ranks = SecondaryMap::<Handle, f32>::new();
        for (rank, track) in sources.iter().filter_map(|it| Some((it.0, it.1?))) {
            track_ranks
                .entry(track)
                .map(|it| it.and_modify(|it| *it = it.min(rank)).or_insert(rank));
        }
        let chunks = sources.par_iter_mut().with_min_len(MIN_PARALLEL_COUNT);
        chunks.for_each(|(rank, track, _)| *rank = track.map_or(*rank, |it| track_ranks[it]));
        sources.select_nth_unstable_by(max_count, |a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        sources.iter_mut().take(max_count).for_each(|(.., source)| source.is_requested = true);
    }
}

/// Returns the share of the radars that cover `track` and have no source in it.
fn compute_missing_share(coverage: &CoverageMap, track: &TrackState) -> f32 {
    let Some(estimate) = track.data.as_ref().map(|data| &data.fused.estimate) else { return 0.0 };
    let radar_count = coverage.list_radars(estimate.position_m, estimate.domain).len();
    radar_count.saturating_sub(track.sources.len()) as f32 / radar_count.max(1) as f32
}

/// Returns how many more sources `track` can expect: each radar that covers it and has no source in
/// it counts in full if a crowd of its tracks is unbound, and otherwise in part.
fn estimate_pending_count(store: &Store, coverage: &CoverageMap, track: &TrackState) -> f64 {
    let Some(estimate) = track.data.as_ref().map(|data| &data.fused.estimate) else { return 0.0 };
    (coverage.list_radars(estimate.position_m, estimate.domain))
        .filter(|covering| track.find_live_source(covering.radar).is_none())
        .filter_map(|covering| store.radars.get(&covering.radar))
        .map(|radar| radar.count_unbound() as f64 / radar.count_tracks().max(1) as f64)
        .map(|unbound_share| (unbound_share / CROWD_SHARE).min(1.0))
        .sum()
}
