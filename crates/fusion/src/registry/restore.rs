//! Rebuilds the tracks and their bindings from a saved picture and its root state.

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_types::{
    Covariance, Cycle, EndReason, Estimate, GeoPoint, LogTime, NodeId, Picture, Scope, Source,
    Track, TrackId,
};

use super::{
    alignment_state::AlignmentState,
    hints::Hints,
    picture::state_records::RECENT_LABEL_CYCLES,
    projection::Projection,
    radar::{Binding, RadarState},
    saved_state::{DataQuality, SavedState},
    store::Store,
    track::{Handle, MAX_LATE_CYCLES, TrackData, TrackState},
    track_table::{SHARD_LENGTH, Shard},
};
use crate::{
    estimate::{CovarianceExt, add_scaled},
    model::domain::DomainEvidence,
};

/// The errors of a track that only its row describes: a fresh one, whose next report replaces them,
/// or one of a picture without root state.
const ROW_VELOCITY_VARIANCE: f64 = 1.0;
const ROW_ALTITUDE_VARIANCE: f64 = 1e4;
/// The velocity of a row is the mean of its sources, or of at least this many of them.
const MAX_FUSED_COUNT: usize = 4;
/// The `accuracy_m` of a stale row is mostly its prediction, which its data does not have.
const MAX_STALE_SIGMA_M: f64 = 50.0;
/// One track stands for all in a cell of this many `FixedPoint` units, which is 1°.
const CELL_SIZE_E5: i32 = 100_000;
/// The tracks of one parallel task.
const CHUNK_TRACK_COUNT: usize = 8192;

#[derive(Default)]
struct Chunk {
    shards: Vec<Shard>,
    /// By track.
    summaries: Vec<TrackSummary>,
    /// The live sources, each with the index of its track.
    sources: FxHashMap<NodeId, Vec<(Source, u16)>>,
}

/// What the bindings need of a track, in a list that is small enough to stay in the cache.
#[derive(Clone, Copy)]
struct TrackSummary {
    handle: Handle,
    label: Option<TrackId>,
    label_cycle: Cycle,
    is_fresh: bool,
}

/// Fills an empty `store` from `saved`.
pub fn restore_picture(store: &mut Store, saved: &Picture) {
    (store.base_cycle, store.has_partial_base) = (saved.cycle, saved.scope != Scope::Global);
    restore_radars(store, saved);
    let mut cells = FxHashSet::default();
    for Track { position, .. } in saved.tracks.iter().filter(|track| !track.sources.is_empty()) {
        if cells.insert([position.lat_e5, position.lon_e5].map(|value| value / CELL_SIZE_E5)) {
            store.cover_position((*position).into());
        }
    }
    let prepare_chunk = |tracks| prepare_chunk(store, saved, tracks);
    let mut chunks: Vec<_> =
        saved.tracks.par_chunks(CHUNK_TRACK_COUNT).map(prepare_chunk).collect();
    // The spare capacity keeps the first new tracks from moving all others.
    store.tracks.reserve_tracks(saved.tracks.len() + saved.tracks.len() / 4);
    for chunk in &mut chunks {
        let shards = std::mem::take(&mut chunk.shards).into_iter();
        let handles: Vec<_> = shards.flat_map(|s| store.tracks.states.append_shard(s)).collect();
        for (summary, handle) in chunk.summaries.iter_mut().zip(handles) {
            summary.handle = handle;
            store.tracks.register_track(handle, summary.label, store.scope == Scope::Global);
            store.tracks.set_awaited(handle, summary.is_fresh);
        }
        chunk.sources.keys().for_each(|&radar| _ = store.radars.entry(radar).or_default());
    }
    let radars = store.radars.par_iter_mut();
    let mut ended_sources: Vec<_> =
        radars.flat_map_iter(|(&id, radar)| restore_bindings(id, radar, &chunks, saved)).collect();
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

fn restore_radars(store: &mut Store, saved: &Picture) {
    for coverage in saved.radars.iter().chain(&saved.roster.retired) {
        let mut radar = RadarState::restore(coverage, saved.cycle);
        radar.position_m = coverage.position.and_then(|position| {
            let position = GeoPoint::from(position);
            store.cover_position(position);
            store.projection.project(position.to_ecef())
        });
        let correction = saved.control_state.corrections.find_record(coverage.id.0.into());
        radar.alignment = correction.map(AlignmentState::restore).unwrap_or_default();
        radar.is_inherited = store.scope != Scope::Global;
        store.radars.insert(coverage.id, radar);
    }
    let state = SavedState::new(saved);
    for (id, record) in state.list_radars() {
        state.restore_radar(record, store.radars.entry(id).or_default());
    }
}

fn prepare_chunk(store: &Store, saved: &Picture, tracks: &[Track]) -> Chunk {
    let mut chunk = Chunk::default();
    let saved_state = SavedState::new(saved);
    for (index, track) in (0..).zip(tracks.iter().filter(|track| !track.sources.is_empty())) {
        let ending = saved.ending.binary_search_by_key(&track.id, |&(id, _)| id).ok();
        for &source in track.sources.iter().filter(|_| ending.is_none()) {
            chunk.sources.entry(source.radar).or_default().push((source, index));
        }
        let quality = saved_state.find_stale_data(track.id).unwrap_or_else(|| {
            read_row_quality(track, saved.find_observation_age_s(track), saved.cycle)
        });
        let data = restore_data(&store.projection, track, saved.cycle, quality);
        let mut state = TrackState {
            id: Some(track.id),
            is_published: store.scope == Scope::Global,
            sources: track.sources.clone(),
            has_ended: ending.is_some(),
            end_cycle: ending.map_or(Cycle(0), |index| saved.ending[index].1),
            data: Some(data),
            undated_cycle: (track.observation_age_s == Track::UNKNOWN_AGE_S).then_some(data.cycle),
            hints: Hints::restore(&track.possibly, saved.cycle),
            domain_evidence: DomainEvidence::new(track.domain, data.cycle),
            ..TrackState::default()
        };
        saved_state.restore_track(track.id, &mut state);
        let (handle, label_cycle) = (Handle::default(), state.label_cycle);
        let is_fresh = data.cycle == saved.cycle;
        chunk.summaries.push(TrackSummary { handle, label: state.id, label_cycle, is_fresh });
        match chunk.shards.last_mut().filter(|shard| shard.len() < SHARD_LENGTH) {
            Some(shard) => shard,
            None => chunk.shards.push_mut(Vec::with_capacity(SHARD_LENGTH.min(tracks.len()))),
        }
        .push(Some(state));
    }
    chunk
}

/// Returns the sources of `radar` that must have ended. A picture of archive version 1 can list
/// those beside live ones.
fn restore_bindings(
    id: NodeId,
    radar: &mut RadarState,
    chunks: &[Chunk],
    saved: &Picture,
) -> Vec<(Handle, Source)> {
    let sources = chunks.iter().flat_map(|chunk| {
        let sources = chunk.sources.get(&id).into_iter().flatten();
        sources.map(|&(source, index)| (source, chunk.summaries[usize::from(index)]))
    });
    radar.boot = sources.clone().map(|(source, _)| source.boot).fold(radar.boot, Ord::max);
    radar.bindings.reserve(sources.clone().count());
    let mut ended_sources = Vec::new();
    for (source, TrackSummary { handle: track, label, label_cycle, .. }) in sources {
        if radar.boot != source.boot || radar.bindings.contains_key(&source.number) {
            ended_sources.push((track, source));
            continue;
        }
        let birth = radar
            .log
            .find_source(source.number)
            .map(|live| radar.log.newest_time.move_to(live.birth));
        let time = birth.unwrap_or(LogTime { sequence: 0, cycle: radar.sync_cycle + 1 });
        let changed = label_cycle.max(time.cycle).max(saved.cycle - RECENT_LABEL_CYCLES);
        let changed = if birth.is_some() { changed.min(saved.cycle) } else { saved.cycle };
        let binding = Binding {
            birth: birth.map(|birth| birth.sequence),
            bound_cycle: time.cycle.min(saved.cycle),
            ..Binding::new(track, time, label, changed)
        };
        radar.bindings.insert(source.number, binding);
        let is_unlogged = time.sequence > radar.log.sequence;
        radar.uncounted_numbers.extend(is_unlogged.then_some(source.number));
    }
    ended_sources
}

/// Gives a track that has no data the state that its only source had in its last `cycle`.
pub fn restore_last_state(store: &mut Store, cycle: Cycle, track: &Track) {
    let data = restore_row_data(store, cycle, track);
    let handle = store.tracks.adopt_label(track.id, cycle);
    let state = &mut store.tracks[handle];
    if state.data.is_none() && state.get_live_sources().is_empty() && track.sources.len() == 1 {
        (state.data, state.sources) = (Some(data), track.sources.clone());
        (state.has_ended, state.end_cycle) = (true, cycle + 1);
    }
}

/// Returns the data behind the row `track` in the picture of `cycle`.
pub fn restore_row_data(store: &mut Store, cycle: Cycle, track: &Track) -> TrackData {
    store.cover_position(track.position.into());
    let quality = read_row_quality(track, track.observation_age_s, cycle);
    restore_data(&store.projection, track, cycle, quality)
}

/// Returns what the row `track` in the picture of `cycle` shows of its radar data.
fn read_row_quality(track: &Track, observation_age_s: u32, cycle: Cycle) -> DataQuality {
    // A row shows a transponder's fix only while its radar data is coasting.
    let min_age_cycles = if track.is_self_reported() { MAX_LATE_CYCLES as u32 + 1 } else { 0 };
    let age_cycles = track.age_cycles.max(min_age_cycles);
    let observation_age_s = Some(observation_age_s).filter(|&age_s| age_s != Track::UNKNOWN_AGE_S);
    let max_sigma_m = if age_cycles > 0 { MAX_STALE_SIGMA_M } else { f64::INFINITY };
    let variance = f64::from(track.accuracy_m.max(1)).min(max_sigma_m).powi(2);
    DataQuality {
        cycle: cycle - age_cycles.into(),
        observation_age_s: observation_age_s.unwrap_or(0).saturating_sub(age_cycles).into(),
        position_covariance: Covariance::default().add_isotropic(variance / 2.0),
        velocity_variance: ROW_VELOCITY_VARIANCE
            / track.sources.len().clamp(1, MAX_FUSED_COUNT) as f64,
        altitude_variance: ROW_ALTITUDE_VARIANCE,
    }
}

/// Returns data that predicts to the position that `track` has in the picture of `cycle`.
fn restore_data(
    projection: &Projection,
    track: &Track,
    cycle: Cycle,
    quality: DataQuality,
) -> TrackData {
    let point = GeoPoint::from(track.position).to_ecef();
    let tangent_plane =
        projection.find_plane(point).expect("the caller has covered `track.position`");
    let axis_map = tangent_plane.local.map_axes_at(point);
    let velocity_mps = axis_map.apply(track.velocity_mps());
    let age_s = cycle.cycles_since(quality.cycle) as f64;
    let estimate = Estimate {
        domain: track.domain,
        position_m: add_scaled(tangent_plane.project(point), -age_s, velocity_mps),
        velocity_mps,
        altitude_m: track.altitude_m.map(f64::from),
        position_covariance: quality.position_covariance.map_axes(&axis_map),
        velocity_variance: quality.velocity_variance,
        altitude_variance: quality.altitude_variance,
        observation_age_s: quality.observation_age_s,
        ..Estimate::default()
    };
    TrackData { cycle: quality.cycle, fused: estimate.into() }
}
