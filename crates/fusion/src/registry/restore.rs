//! Rebuilds the tracks and their bindings from a saved picture.

use std::sync::Arc;

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_types::{
    Covariance, Cycle, EndReason, Estimate, GeoPoint, NodeId, Picture, RadarCoverage, Scope,
    Source, Track, TrackId,
};

use super::{
    alignment_state::AlignmentState,
    atlas::Atlas,
    radar::{Binding, RESTORED_START_CYCLES, RadarState},
    store::Store,
    track::{Handle, MAX_LATE_CYCLES, TrackData, TrackState},
};
use crate::{
    estimate::{CovarianceExt, add_scaled},
    model::domain::DomainEvidence,
};

/// A picture holds no velocity or altitude error, so a restored track assumes these.
const RESTORED_VELOCITY_VARIANCE: f64 = 1.0;
const RESTORED_ALTITUDE_VARIANCE: f64 = 1e4;
/// The `accuracy_m` of a stale track is mostly its prediction, which its data does not have.
const MAX_STALE_SIGMA_M: f64 = 50.0;
/// From a last observation to its last cycle as data, where the picture does not hold it.
const ASSUMED_SCAN_LAG_S: u32 = 5;
/// One track stands for all in a cell of this many `FixedPoint` units, which is 1°.
const CELL_SIZE_E5: i32 = 100_000;
/// The tracks of one parallel task.
const CHUNK_TRACK_COUNT: usize = 8192;

/// What a parallel task has prepared of one track.
struct SavedTrack {
    id: TrackId,
    sources: Arc<[Source]>,
    data: TrackData,
    end_cycle: Option<Cycle>,
    /// By `observation_age_s`, if that is of its radar data.
    observed_cycle: Option<Cycle>,
    is_stale: bool,
    /// The earlier picture is at hand, and lacks it.
    is_new: bool,
}

/// A live source of a saved track.
struct SavedSource {
    source: Source,
    /// Of its track in its `Chunk`.
    index: u16,
    /// The earlier picture lists it in the same track.
    is_known: bool,
}

#[derive(Default)]
struct Chunk {
    tracks: Vec<SavedTrack>,
    /// By track.
    summaries: Vec<TrackSummary>,
    sources: FxHashMap<NodeId, Vec<SavedSource>>,
}

/// What the bindings need of a track, in a list that is small enough to stay in the cache.
struct TrackSummary {
    handle: Handle,
    id: TrackId,
    data_cycle: Cycle,
    /// The cycle in which its source was last observed, if it has only one.
    single_source_cycle: Option<Cycle>,
    is_new: bool,
}

/// Fills an empty `store` from `saved`. `earlier` is the picture before it, which tells what is new.
pub fn restore_picture(store: &mut Store, saved: &Picture, earlier: Option<&Picture>) {
    store.base_cycle = saved.cycle;
    // A picture holds no scan periods, so each radar may have the slowest that its tracks show.
    let fresh_tracks =
        saved.tracks.iter().filter(|track| !track.is_stale() && !track.is_self_reported());
    let max_observation_age_s = fresh_tracks.map(|track| track.observation_age_s).max();
    for coverage in saved.radars.iter().chain(&saved.roster.retired) {
        let mut radar =
            RadarState::restore(coverage, saved.cycle, max_observation_age_s.unwrap_or(0) + 1);
        radar.position_m = coverage.position.and_then(|position| {
            let position = GeoPoint::from(position);
            store.cover_position(position);
            store.atlas.project(position.to_ecef())
        });
        let correction = saved.control_state.corrections.find_record(coverage.id.0.into());
        radar.alignment = correction.map(AlignmentState::restore).unwrap_or_default();
        radar.is_inherited = store.scope != Scope::Global;
        store.radars.insert(coverage.id, radar);
    }
    let mut cells = FxHashSet::default();
    for Track { position, .. } in saved.tracks.iter().filter(|track| !track.sources.is_empty()) {
        if cells.insert([position.lat_e5, position.lon_e5].map(|value| value / CELL_SIZE_E5)) {
            store.cover_position((*position).into());
        }
    }
    let prepare_chunk = |tracks| prepare_chunk(&store.atlas, saved, tracks, earlier);
    let mut chunks: Vec<_> =
        saved.tracks.par_chunks(CHUNK_TRACK_COUNT).map(prepare_chunk).collect();
    // The spare capacity keeps the first new tracks from moving all others.
    store.tracks.reserve_tracks(saved.tracks.len() + saved.tracks.len() / 4);
    for chunk in &mut chunks {
        let tracks = std::mem::take(&mut chunk.tracks).into_iter();
        chunk.summaries = tracks.map(|track| insert_track(store, saved.cycle, track)).collect();
        chunk.sources.keys().for_each(|&radar| _ = store.radars.entry(radar).or_default());
    }
    let cycles = (saved.cycle, earlier.map_or(saved.cycle, |earlier| earlier.cycle));
    let radars = store.radars.par_iter_mut();
    let mut ended_sources: Vec<_> =
        radars.flat_map_iter(|(&id, radar)| restore_bindings(id, radar, &chunks, cycles)).collect();
    ended_sources.sort_unstable();
    for (handle, source) in ended_sources {
        match &mut store.tracks[handle] {
            state if state.sources.len() > 1 => state.remove_sources(&[source]),
            state => (state.has_ended, state.end_cycle) = (true, saved.cycle),
        }
    }
    for ended in &saved.ended {
        if let EndReason::Merged { into } = ended.reason
            && let Some(survivor) = store.tracks.resolve_label(into)
        {
            store.tracks.add_alias(survivor, ended.id, saved.cycle);
        }
    }
}

fn prepare_chunk(
    atlas: &Atlas,
    saved: &Picture,
    tracks: &[Track],
    earlier: Option<&Picture>,
) -> Chunk {
    let mut chunk = Chunk { tracks: Vec::with_capacity(tracks.len()), ..Chunk::default() };
    for (index, track) in (0..).zip(tracks.iter().filter(|track| !track.sources.is_empty())) {
        let ending = saved.ending.binary_search_by_key(&track.id, |&(id, _)| id).ok();
        let end_cycle = ending.map(|index| saved.ending[index].1);
        let radar_track = match saved.find_observation_age_s(track) {
            _ if track.is_self_reported() => Some(assume_radar_ages(saved, track, end_cycle)),
            age_s if age_s == track.observation_age_s => None,
            observation_age_s => Some(Track { observation_age_s, ..track.clone() }),
        };
        let observed_cycle =
            (!track.is_self_reported()).then(|| saved.cycle - track.observation_age_s.into());
        let track = radar_track.as_ref().unwrap_or(track);
        let known = earlier.and_then(|earlier| earlier.find_track(track.id));
        for &source in track.sources.iter().filter(|_| ending.is_none()) {
            let is_known = known.is_some_and(|known| known.sources.contains(&source));
            chunk.sources.entry(source.radar).or_default().push(SavedSource {
                source,
                index,
                is_known,
            });
        }
        chunk.tracks.push(SavedTrack {
            id: track.id,
            sources: track.sources.clone(),
            data: restore_data(atlas, track, saved.cycle),
            end_cycle,
            observed_cycle,
            is_stale: track.is_stale(),
            is_new: earlier.is_some() && known.is_none(),
        });
    }
    chunk
}

/// The ages of a self-reported track are those of its transponder. Its radar data is older.
fn assume_radar_ages(saved: &Picture, track: &Track, end_cycle: Option<Cycle>) -> Track {
    let radar_ages = track.sources.iter().filter_map(|source| {
        let index = saved.radars.binary_search_by_key(&source.radar, |radar| radar.id).ok()?;
        Some(saved.radars[index].age_cycles).filter(|&age| age != RadarCoverage::NEVER_HEARD_AGE)
    });
    let ended_cycles = end_cycle.map_or(0, |cycle| saved.cycle.cycles_since(cycle));
    let age_cycles =
        radar_ages.min().unwrap_or(0).max(ended_cycles.max(MAX_LATE_CYCLES) as u32) + 1;
    Track { age_cycles, observation_age_s: age_cycles + ASSUMED_SCAN_LAG_S, ..track.clone() }
}

fn insert_track(store: &mut Store, saved_cycle: Cycle, track: SavedTrack) -> TrackSummary {
    let SavedTrack { id, sources, data, end_cycle, observed_cycle, is_stale, is_new } = track;
    let single_source_cycle = observed_cycle.filter(|_| sources.len() == 1);
    let handle = store.tracks.insert_track(TrackState {
        id: Some(id),
        is_published: store.scope == Scope::Global,
        sources,
        has_ended: end_cycle.is_some(),
        end_cycle: end_cycle.unwrap_or_default(),
        data: Some(data),
        domain_evidence: DomainEvidence::new(data.fused.estimate.domain, data.cycle),
        has_unlisted_data: is_stale,
        saved_observed_cycle: observed_cycle,
        fresh_since: if is_new { saved_cycle } else { Cycle(0) },
        ..TrackState::default()
    });
    store.tracks.set_awaited(handle, !is_stale);
    TrackSummary { handle, id, data_cycle: data.cycle, single_source_cycle, is_new }
}

/// Returns the sources of `radar` that must have ended. A picture of archive version 1 can list
/// those beside live ones.
fn restore_bindings(
    id: NodeId,
    radar: &mut RadarState,
    chunks: &[Chunk],
    (saved_cycle, earlier_cycle): (Cycle, Cycle),
) -> Vec<(Handle, Source)> {
    let sources = chunks.iter().flat_map(|chunk| {
        let sources = chunk.sources.get(&id).into_iter().flatten();
        sources.map(|saved| (saved, &chunk.summaries[usize::from(saved.index)]))
    });
    radar.boot = sources.clone().map(|(saved, _)| saved.source.boot).fold(radar.boot, Ord::max);
    radar.bindings.reserve(sources.clone().count());
    let mut ended_sources = Vec::new();
    for (&SavedSource { source, is_known, .. }, track) in sources {
        if radar.boot != source.boot || radar.bindings.contains_key(&source.number) {
            ended_sources.push((track.handle, source));
            continue;
        }
        // A radar that has not synced since `saved_cycle` then needs only the labels that are new in it.
        let changed = if is_known { earlier_cycle } else { saved_cycle };
        let known_end_cycle = compute_known_end_cycle(track, radar.sync_cycle);
        let first_cycle = if track.is_new { changed } else { changed.min(known_end_cycle) };
        let binding = Binding {
            track: track.handle,
            first_cycle,
            bound_cycle: if is_known { changed - 10 } else { changed },
            label: Some(track.id),
            changed,
            is_relabelled: false,
            is_restored: !track.is_new,
            start_margin_cycles: saved_cycle.cycles_since(first_cycle).min(RESTORED_START_CYCLES)
                as u8,
            end_margin_cycles: first_cycle
                .cycles_since(known_end_cycle)
                .try_into()
                .unwrap_or(u8::MAX),
            is_redundant: false,
            assigned_cycle: Cycle(0),
        };
        radar.bindings.insert(source.number, binding);
    }
    ended_sources
}

/// Returns the last cycle in which an end of a track number is that of an earlier source than the one
/// in `track`. The picture holds all ends of the radar up to `sync_cycle`.
fn compute_known_end_cycle(track: &TrackSummary, sync_cycle: Cycle) -> Cycle {
    // Without an observation after `sync_cycle`, the data may be that of another radar's ended source.
    if track.single_source_cycle > Some(sync_cycle) {
        sync_cycle.max(track.data_cycle - 1)
    } else if track.is_new {
        sync_cycle.max(track.data_cycle - RESTORED_START_CYCLES)
    } else {
        sync_cycle
    }
}

/// Gives a track that has no data the state that its only source had in its last `cycle`.
pub fn restore_last_state(store: &mut Store, cycle: Cycle, track: &Track) {
    store.cover_position(track.position.into());
    let data = restore_data(&store.atlas, track, cycle);
    let handle = store.tracks.adopt_label(track.id, cycle);
    let state = &mut store.tracks[handle];
    if state.data.is_none() && state.get_live_sources().is_empty() && track.sources.len() == 1 {
        (state.data, state.sources) = (Some(data), track.sources.clone());
        (state.has_ended, state.end_cycle) = (true, cycle + 1);
    }
}

/// Returns data that predicts to the position that `track` has in the picture of `cycle`.
fn restore_data(atlas: &Atlas, track: &Track, cycle: Cycle) -> TrackData {
    let point = GeoPoint::from(track.position).to_ecef();
    let chart = atlas.find_chart(point).expect("the caller has covered `track.position`");
    let velocity_mps = chart.plane.map_axes_at(point).apply(track.velocity_mps());
    let max_sigma_m = if track.is_stale() { MAX_STALE_SIGMA_M } else { f64::INFINITY };
    let variance = f64::from(track.accuracy_m.max(1)).min(max_sigma_m).powi(2);
    let estimate = Estimate {
        domain: track.domain,
        position_m: add_scaled(chart.project(point), -f64::from(track.age_cycles), velocity_mps),
        velocity_mps,
        altitude_m: track.altitude_m.map(f64::from),
        position_covariance: Covariance::default().add_isotropic(variance / 2.0),
        velocity_variance: RESTORED_VELOCITY_VARIANCE,
        altitude_variance: RESTORED_ALTITUDE_VARIANCE,
        observation_age_s: track.observation_age_s.saturating_sub(track.age_cycles).into(),
        ..Estimate::default()
    };
    TrackData { cycle: cycle - track.age_cycles.into(), fused: estimate.into() }
}
