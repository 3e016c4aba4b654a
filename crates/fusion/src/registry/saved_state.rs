//! The records that the registry saves in the `RootState` of each picture.
//!
//! A field that would change in every cycle is saved relative to one that changes equally.

use std::sync::Arc;

use rayon::prelude::*;
use trackmesh_types::{
    Covariance, Cycle, LiveSource, LogTime, NodeId, Picture, RootState, SourceState, StateRecord,
    StateTableId, Track, TrackId,
};

use super::{
    log_prefix::LogPrefix,
    picture::state_records::{StateRecords, find_last_vacancy_end, is_recent},
    pool::join_steps,
    prefetch::{iterate_in_batches, prefetch_tracks},
    projection::Projection,
    radar::{MIN_RADAR_COUNT, RadarState},
    store::Store,
    track::{Handle, TrackData, TrackState},
    track_table::DraftIndex,
};
use crate::{association::element::Vacancy, estimate::CovarianceExt};

const VACANCY_FIELD_COUNT: usize = 5;
const AGE_UNIT_S: f64 = 0.25;
/// Of the velocity sigma. The other errors are in metres.
const VELOCITY_UNIT_MPS: f64 = 0.02;
/// The tracks of one parallel task.
const CHUNK_TRACK_COUNT: usize = 2048;

/// Fills the root `state` of the picture that `store` has just built.
pub fn save_state(store: &mut Store, state: &mut RootState) {
    let cycle = store.open_cycle;
    state.cycle = cycle;
    store.radars.values_mut().for_each(|radar| radar.log.record_picture(cycle));
    let mut radars: Vec<_> = store.radars.iter().collect();
    radars.sort_unstable_by_key(|&(&id, _)| id);
    let encode_radars = || {
        let lists = radars.par_iter().with_min_len(MIN_RADAR_COUNT);
        let lists: Vec<_> = lists.map(|&(&id, radar)| (id, list_live_sources(radar))).collect();
        state.live_sources.extend(lists);
        let records = radars.iter().map(|&(id, radar)| (id.0.into(), encode_radar(radar, cycle)));
        state.set_table(StateTableId::Radars, records.collect());
        let keys = radars.iter().flat_map(|&(id, radar)| {
            radar.expiry_cycles.keys().map(|&number| u64::from(id.0) << 16 | u64::from(number))
        });
        state.set_table(StateTableId::ExpiredSources, keys.map(|key| (key, [0; 0])).collect());
    };
    let encode_chunk = |chunk: &[(TrackId, Handle)]| {
        let (mut recent, mut stale, mut vacancies) = (Vec::new(), Vec::new(), Vec::new());
        let (mut retests, mut others) = (Vec::new(), Vec::new());
        for &(TrackId(id), handle) in chunk {
            let draft = store.tracks.states.find_draft(handle, cycle);
            match draft.filter(|&draft| !needs_state(store, draft)) {
                Some((_, records)) => retests.extend(records.has_retest.then_some((id, [0; 0]))),
                None => others.push((id, handle)),
            }
        }
        let prefetch = |batch: &[(u64, Handle)]| prefetch_tracks(store, batch.iter().map(|t| t.1));
        for &(id, handle) in iterate_in_batches(&others, prefetch) {
            let Some(track) = store.tracks.states.get(handle) else { continue };
            let data = track.data.as_ref().filter(|data| data.cycle < cycle);
            recent.extend(encode_recent_track(store, track, cycle).map(|fields| (id, fields)));
            stale.extend(
                data.and_then(|data| Some((id, encode_stale_data(&store.projection, data)?))),
            );
            vacancies.extend(encode_vacancies(track, cycle).map(|fields| (id, fields)));
            retests.extend((track.retest_cycle >= cycle).then_some((id, [0; 0])));
        }
        retests.sort_by_key(|&(id, _)| id);
        ((recent, retests), (stale, vacancies))
    };
    let encode_tracks = || {
        let ((recent, retests), (stale, vacancies)): ((Vec<_>, Vec<_>), (Vec<_>, Vec<_>)) =
            store.tracks.published.par_chunks(CHUNK_TRACK_COUNT).map(encode_chunk).unzip();
        [
            (StateTableId::RecentTracks, recent.into_iter().flatten().collect()),
            (StateTableId::StaleTracks, stale.into_iter().flatten().collect()),
            (StateTableId::Vacancies, vacancies.into_iter().flatten().collect()),
            (StateTableId::PendingRetests, retests.into_iter().flatten().collect()),
        ]
    };
    let (tables, ()) = join_steps(store.tracks.published.len(), encode_tracks, encode_radars);
    tables.into_iter().for_each(|(id, table)| state.set_table(id, table));
}

/// Returns whether the `records` of the track with the draft `index` must be encoded from its state.
fn needs_state(store: &Store, (index, records): (DraftIndex, StateRecords)) -> bool {
    let is_corrected = |track: &Track| store.has_constraint(Some(track.id), &track.sources);
    records.has_fields
        || (store.has_constraints() && is_corrected(store.tracks.states.get_draft(index)))
}

/// Returns the cycle of the first list that held `source`, if that is live in `state`.
pub fn find_birth_cycle(state: &RootState, source: trackmesh_types::Source) -> Option<Cycle> {
    let record = state.get_table(StateTableId::Radars).find_record(source.radar.0.into())?;
    let [boot, _, list_offset] = record.to_array();
    let live = state.live_sources.get(&source.radar)?.iter().find(|s| s.number == source.number)?;
    (boot == i64::from(source.boot)).then(|| Cycle(live.birth.into()).add_signed(list_offset))
}

/// Returns since when `radar` has been heard without a break, if `state` knows it.
pub fn find_synced_cycle(state: &RootState, radar: trackmesh_types::NodeId) -> Option<Cycle> {
    let record = state.get_table(StateTableId::Radars).find_record(radar.0.into())?;
    Some(Cycle(record.get(7) as u64))
}

fn list_live_sources(radar: &RadarState) -> Arc<[LiveSource]> {
    if radar.uncounted_numbers.is_empty() {
        return radar.log.sources.clone();
    }
    let unlogged = radar.uncounted_numbers.iter().filter_map(|&number| {
        let birth = radar.bindings.get(&number)?.birth?;
        let logged = radar.log.find_source(number).filter(|logged| logged.birth == birth);
        Some(logged.copied().unwrap_or(LiveSource { number, birth, state: SourceState::Current }))
    });
    let mut unlogged: Vec<_> = unlogged.collect();
    unlogged.sort_unstable_by_key(|source| source.number);
    let mut logged = &radar.log.sources[..];
    let mut sources = Vec::with_capacity(logged.len() + unlogged.len());
    for source in unlogged {
        let (lower, higher) = logged.split_at(logged.partition_point(|s| s.number < source.number));
        sources.extend_from_slice(lower);
        sources.push(source);
        logged = &higher[usize::from(higher.first().is_some_and(|s| s.number == source.number))..];
    }
    sources.extend_from_slice(logged);
    sources.into()
}

fn encode_radar(radar: &RadarState, cycle: Cycle) -> [i64; 14] {
    let LogTime { sequence, cycle: list_cycle } = radar.log.newest_time;
    let count_cycles = |earlier: Cycle| cycle.0 as i64 - earlier.0 as i64;
    let sensor_fields = radar.sensor.map_or([0; 4], |sensor| {
        let counts = [sensor.track_count, sensor.max_observation_age_s].map(i64::from);
        [counts[0], counts[1], sensor.is_starting.into(), sensor.unscanned_percent.into()]
    });
    let [track_count, max_observation_age_s, is_starting, unscanned_percent] = sensor_fields;
    [
        radar.boot.into(),
        count_cycles(list_cycle),
        list_cycle.0 as i64 - i64::from(sequence),
        (sequence - radar.log.sequence).into(),
        count_cycles(radar.sync_cycle),
        radar.omitted_cycle.cycles_since(radar.sync_cycle) as i64,
        count_cycles(radar.heard_cycle.min(cycle - 1)),
        radar.synced_since.0 as i64,
        radar.first_binding_cycle.map_or(0, |cycle| cycle.0 as i64),
        track_count,
        max_observation_age_s,
        is_starting,
        unscanned_percent,
        radar.previous_logged_cycle.0 as i64,
    ]
}

fn encode_recent_track(store: &Store, track: &TrackState, cycle: Cycle) -> Option<[i64; 5]> {
    let is_recent = is_recent(track, cycle) || store.is_corrected(track);
    let reference = track.label_cycle.max(track.fresh_since);
    let cycles = [track.label_cycle, track.known_since, track.fresh_since, track.absent_since];
    let [label, known, fresh, absent] = cycles.map(|other| encode_cycle(other, reference));
    is_recent.then_some([reference.0 as i64, label, known, fresh, absent])
}

/// Encodes `cycle` by its distance from `reference`, and `Cycle(0)`, which means none, as 0.
fn encode_cycle(cycle: Cycle, reference: Cycle) -> i64 {
    let distance = reference.0 as i64 - cycle.0 as i64;
    if cycle == Cycle(0) { 0 } else { distance + i64::from(distance >= 0) }
}

/// The picture shows only the prediction of `data`, and not even that under a transponder's fix.
fn encode_stale_data(projection: &Projection, data: &TrackData) -> Option<[i64; 7]> {
    let estimate = &data.fused.estimate;
    let tangent_plane = projection.get_plane(estimate.position_m)?;
    let axis_map =
        tangent_plane.local.map_axes_at(tangent_plane.unproject(estimate.position_m)).invert();
    let Covariance { xx, xy, yy } = estimate.position_covariance.map_axes(&axis_map);
    Some([
        data.cycle.0 as i64,
        (estimate.observation_age_s / AGE_UNIT_S).round() as i64,
        xx.sqrt().ceil() as i64,
        yy.sqrt().ceil() as i64,
        (100.0 * xy / (xx * yy).sqrt()) as i64,
        (estimate.velocity_variance.sqrt() / VELOCITY_UNIT_MPS).ceil() as i64,
        estimate.altitude_m.map_or(0, |_| estimate.altitude_variance.sqrt().ceil() as i64),
    ])
}

fn encode_vacancies(track: &TrackState, cycle: Cycle) -> Option<Vec<i64>> {
    let last_end = find_last_vacancy_end(track, cycle)?;
    let encode_vacancy = |vacancy: &Vacancy| -> [i64; VACANCY_FIELD_COUNT] {
        let cycles = [vacancy.first_cycle, vacancy.end_cycle, vacancy.earliest_end_cycle];
        let [first, end, earliest_end] = cycles.map(|cycle| encode_cycle(cycle, last_end));
        [vacancy.radar.0.into(), first, end, earliest_end, vacancy.is_reboot.into()]
    };
    let vacancies = track.vacancies.iter().flat_map(encode_vacancy);
    Some(std::iter::once(last_end.0 as i64).chain(vacancies).collect())
}

/// Reads the root state of a picture, which is empty if a client or a release has saved it.
#[derive(Clone, Copy)]
pub struct SavedState<'a> {
    state: &'a RootState,
    cycle: Cycle,
}

impl<'a> SavedState<'a> {
    pub fn new(picture: &'a Picture) -> Self {
        Self { state: &picture.root_state, cycle: picture.cycle }
    }

    /// Converts a saved cycle, by the clock step since the state was saved.
    fn decode_absolute(self, field: i64) -> Cycle {
        let shift = self.cycle.0 as i64 - self.state.cycle.0 as i64;
        if field == 0 { Cycle(0) } else { Cycle(field as u64).add_signed(shift) }
    }

    pub fn list_radars(self) -> impl Iterator<Item = (NodeId, StateRecord<'a>)> {
        let records = self.state.get_table(StateTableId::Radars).iter();
        records.map(|record| (NodeId(record.key as u16), record))
    }

    pub fn restore_radar(self, record: StateRecord, radar: &mut RadarState) {
        let [boot, list_age, list_offset, unlogged_count, sync_age, omitted_count, heard_age] =
            record.to_array();
        let rewind_cycle = |age: i64| self.cycle.add_signed(-age);
        let sequence = (self.state.cycle.0 as i64 - list_age - list_offset) as u32;
        let sources = self.state.live_sources.get(&NodeId(record.key as u16)).cloned();
        radar.boot = boot as u32;
        radar.log = LogPrefix::restore(
            sequence.saturating_sub(unlogged_count as u32),
            sources.unwrap_or_default(),
            LogTime { sequence, cycle: rewind_cycle(list_age) },
        );
        (radar.sync_cycle, radar.heard_cycle) = (rewind_cycle(sync_age), rewind_cycle(heard_age));
        radar.omitted_cycle = rewind_cycle(sync_age - omitted_count);
        radar.synced_since = self.decode_absolute(record.get(7));
        radar.first_binding_cycle = Some(self.decode_absolute(record.get(8))).filter(|c| c.0 > 0);
        radar.previous_logged_cycle = self.decode_absolute(record.get(13));
        let keys = self.state.get_table(StateTableId::ExpiredSources).get_keys();
        let own_keys = keys[keys.partition_point(|key| key >> 16 < record.key)..].iter();
        let own_keys = own_keys.take_while(|&key| key >> 16 == record.key);
        radar.expiry_cycles = own_keys.map(|&key| (key as u16, self.cycle)).collect();
        if let Some(sensor) = &mut radar.sensor {
            (sensor.track_count, sensor.max_observation_age_s) =
                (record.get(9) as u32, record.get(10) as u32);
            (sensor.is_starting, sensor.unscanned_percent) =
                (record.get(11) != 0, record.get(12) as u8);
        }
    }

    /// Restores the history and the vacancies of the track `id`.
    pub fn restore_track(self, id: TrackId, track: &mut TrackState) {
        if let Some(record) = self.state.get_table(StateTableId::RecentTracks).find_record(id.0) {
            let reference = self.decode_absolute(record.get(0));
            [track.label_cycle, track.known_since, track.fresh_since, track.absent_since] =
                [1, 2, 3, 4].map(|index| decode_cycle(record.get(index), reference));
        }
        if let Some(record) = self.state.get_table(StateTableId::Vacancies).find_record(id.0) {
            let last_end = self.decode_absolute(record.get(0));
            let fields = record.fields.get(1..).unwrap_or_default();
            let vacancies = fields.as_chunks::<VACANCY_FIELD_COUNT>().0.iter();
            let vacancies = vacancies.map(|&[radar, first, end, earliest_end, flag]| Vacancy {
                radar: NodeId(radar as u16),
                first_cycle: decode_cycle(first, last_end),
                end_cycle: decode_cycle(end, last_end),
                earliest_end_cycle: decode_cycle(earliest_end, last_end),
                is_reboot: flag != 0,
            });
            track.vacancies = vacancies.collect();
        }
    }

    /// Returns the cycle and the errors of the radar data of the track `id`, if that is stale.
    pub fn find_stale_data(self, id: TrackId) -> Option<DataQuality> {
        let record = self.state.get_table(StateTableId::StaleTracks).find_record(id.0)?;
        let [_, age, east_m, north_m, percent, velocity, altitude_m] =
            record.to_array().map(|field| field as f64);
        let xy = percent.clamp(-99.0, 99.0) / 100.0 * east_m * north_m;
        Some(DataQuality {
            cycle: self.decode_absolute(record.get(0)),
            observation_age_s: age * AGE_UNIT_S,
            position_covariance: Covariance { xx: east_m.powi(2), xy, yy: north_m.powi(2) },
            velocity_variance: (velocity * VELOCITY_UNIT_MPS).powi(2),
            altitude_variance: altitude_m.powi(2),
        })
    }
}

fn decode_cycle(field: i64, reference: Cycle) -> Cycle {
    if field == 0 { Cycle(0) } else { reference.add_signed(i64::from(field > 0) - field) }
}

/// The time and the errors of a track's radar data, as in its `Estimate`, along true east and north.
pub struct DataQuality {
    pub cycle: Cycle,
    pub observation_age_s: f64,
    pub position_covariance: Covariance,
    pub velocity_variance: f64,
    pub altitude_variance: f64,
}
