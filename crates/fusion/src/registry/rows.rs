//! Converts and classifies the rows of the heads. It only reads the store, and so runs on all cores.

use std::cmp::Ordering;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use trackmesh_types::{
    ClusterReport, ClusterTrack, Cycle, LocalPlane, LogTime, Member, NodeId, Reporter, Source,
    TrackId,
};

use super::{
    binding::NewSources,
    prefetch::{iterate_in_batches, prefetch_members},
    projection::TangentPlane,
    radar::RadarState,
    store::Store,
    track::{Handle, Input, TrackState},
    track_table::MIN_PARALLEL_COUNT,
};
use crate::{
    estimate::{Measurement, PlaneTransform},
    model::motion::predict_straight,
};

/// A radar whose reports arrive is heard at least this often.
const MAX_SILENT_CYCLES: u64 = 5;
/// The rows of one parallel task.
const CHUNK_ROW_COUNT: usize = 128;

/// One cluster track, in the coordinates of the store.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub label: Option<TrackId>,
    pub members: &'a [Member],
    pub report_cycle: Cycle,
    /// Earlier than `report_cycle` for a source that is coasting.
    pub cycle: Cycle,
    pub measurement: Measurement,
}

/// The data of a row for a track that holds its members.
pub struct Update {
    pub input: Input,
    /// The row names no member, so nothing shows that it is of the sources of the track.
    pub is_fused: bool,
}

/// Successive rows of one report, by what they need.
#[derive(Default)]
pub struct Rows<'a> {
    /// The rows that concern only one known track each, and those tracks.
    pub updates: Vec<Update>,
    pub updated_tracks: Vec<Handle>,
    /// The radars of `updates` that have not been heard in the cycle of the report.
    pub heard_radars: Vec<NodeId>,
    /// The rows whose members can all be bound without a further test, each with its sources.
    pub proposals: Vec<(Row<'a>, NewSources)>,
    pub others: Vec<Row<'a>>,
}

/// Returns whether the intake of `reports` is worth several cores.
pub fn is_bulk(reports: &[&ClusterReport]) -> bool {
    let rows = reports.iter().flat_map(|report| &report.tracks);
    rows.map(|row| row.members.len().max(1)).sum::<usize>() >= MIN_PARALLEL_COUNT
}

/// The projection of `store` must cover the origins of `reports`.
pub fn classify_rows<'a>(store: &Store, reports: &[&'a ClusterReport]) -> Vec<Rows<'a>> {
    let classify = |(report, tracks)| classify_chunk(store, report, tracks);
    if !is_bulk(reports) {
        return reports.iter().map(|&report| classify((report, &report.tracks[..]))).collect();
    }
    let list_chunks = |&report: &&'a ClusterReport| {
        report.tracks.chunks(CHUNK_ROW_COUNT).map(move |tracks| (report, tracks))
    };
    let chunks: Vec<_> = reports.iter().flat_map(list_chunks).collect();
    chunks.into_par_iter().map(classify).collect()
}

fn classify_chunk<'a>(
    store: &Store,
    report: &ClusterReport,
    tracks: &'a [ClusterTrack],
) -> Rows<'a> {
    let plane = LocalPlane::new(report.origin.into());
    let create_transform = |tangent_plane: &TangentPlane| {
        (*tangent_plane, PlaneTransform::new(&plane, &tangent_plane.local))
    };
    let common_transform = store.projection.get_only_plane().map(create_transform);
    let mut rows = Rows::default();
    rows.updates.reserve(tracks.len());
    let handles = Vec::from_iter(tracks.iter().map(|row| store.tracks.resolve_label(row.label?)));
    let prefetch = |batch: &[ClusterTrack]| {
        let rows = batch.iter().filter(|row| !row.members.is_empty());
        prefetch_members(store, rows.map(|row| (row.label, &row.members[..])))
    };
    for (track, handle) in iterate_in_batches(tracks, prefetch).zip(handles) {
        let convert = |(tangent_plane, transform): &(TangentPlane, PlaneTransform)| {
            Measurement::from(
                tangent_plane.embed_estimate(transform.transform_estimate(&track.estimate)),
            )
        };
        let measurement = common_transform.as_ref().map(convert).or_else(|| {
            let tangent_plane =
                store.projection.find_plane(plane.unproject(track.estimate.position_m))?;
            Some(convert(&create_transform(tangent_plane)))
        });
        let Some(measurement) = measurement else { continue };
        let row = Row::new(store, track, report.cycle, measurement);
        if let Some((handle, source)) = row.find_bound_track(store, handle) {
            let (input, is_fused) =
                (Input { source, measurement: row.measurement }, row.members.is_empty());
            rows.updates.push(Update { input, is_fused });
            rows.updated_tracks.push(handle);
            let radars = row.members.iter().map(|member| member.reporter.radar);
            rows.heard_radars.extend(radars.filter(|id| store.radars[id].heard_cycle < row.cycle));
        } else if let Some(sources) = row.list_unbound_sources(store) {
            rows.proposals.push((row, sources));
        } else {
            rows.others.push(row);
        }
    }
    rows
}

/// Returns whether `row` brings sources that have no label yet. No later report replaces it.
pub fn has_new_sources(row: &ClusterTrack) -> bool {
    is_new(row.label, &row.members)
}

fn is_new(label: Option<TrackId>, members: &[Member]) -> bool {
    match members {
        [] => false,
        [member] => label.is_none() || member.ages.held_cycles > 0,
        _ => true,
    }
}

/// Returns whether fused data of `cycle` can come from the sources of `track`. Otherwise a partition
/// has given its label to other sources, which their radars have yet to upload.
pub fn has_plausible_source(
    radars: &FxHashMap<NodeId, RadarState>,
    track: &TrackState,
    cycle: Cycle,
) -> bool {
    let was_heard = |source: &Source| {
        radars
            .get(&source.radar)
            .is_some_and(|r| r.heard_cycle.max(r.omitted_cycle) + MAX_SILENT_CYCLES >= cycle)
    };
    !track.is_published
        || track.get_live_sources().iter().any(was_heard)
        || track.ended_sources.iter().any(|ended| cycle < ended.end_cycle)
}

impl<'a> Row<'a> {
    fn new(
        store: &Store,
        track: &'a ClusterTrack,
        report_cycle: Cycle,
        mut measurement: Measurement,
    ) -> Self {
        let mut cycle = report_cycle;
        if let [member] = track.members[..] {
            let radar = store.radars.get(&member.reporter.radar);
            measurement.radar_position_m = radar.and_then(|radar| radar.position_m);
            let coasting_cycles = member.ages.coasting_cycles;
            cycle = cycle - coasting_cycles.into();
            let estimate = predict_straight(&measurement.estimate, -f64::from(coasting_cycles));
            measurement.estimate.position_m = estimate.position_m;
            measurement.estimate.observation_age_s = estimate.observation_age_s;
        }
        Self { label: track.label, members: &track.members, report_cycle, cycle, measurement }
    }

    pub fn compute_birth(&self, member: &Member) -> LogTime {
        let cycle = self.report_cycle - member.ages.held_cycles.into();
        LogTime { sequence: member.ages.birth, cycle }
    }

    /// Returns the track and the source of a current row that changes no binding, and so needs none
    /// of the cases of `add_any_members`. `labelled_track` is that of its label.
    fn find_bound_track(
        &self,
        store: &Store,
        labelled_track: Option<Handle>,
    ) -> Option<(Handle, Option<Source>)> {
        let find_binding = |member: &Member| {
            let Reporter { radar: id, boot, label_version } = member.reporter;
            let radar = store.radars.get(&id).filter(|radar| radar.boot == boot)?;
            let number = match member.number {
                Some(number) => number,
                None => store.tracks[labelled_track?].find_live_source(id)?.number,
            };
            let binding = radar.bindings.get(&number)?;
            let is_bound = match (member.number, is_new(self.label, self.members)) {
                (None, false) => {
                    binding.changed <= label_version && !radar.is_foreign(label_version)
                }
                (None, true) => false,
                (Some(_), false) => {
                    Some(binding.track) == labelled_track && radar.tentative.contains_key(&number)
                }
                (Some(_), true) => {
                    binding.birth.is_some()
                        && binding.compare_birth(self.compute_birth(member)) == Ordering::Equal
                        && !radar.log.has_ended(number, member.ages.birth)
                }
            };
            is_bound.then_some((binding.track, Source { radar: id, boot, number }))
        };
        let Some((first, others)) = self.members.split_first() else {
            return Some((labelled_track?, None));
        };
        let (track, source) = find_binding(first).filter(|_| self.cycle == self.report_cycle)?;
        if others.is_empty() {
            return (!store.is_undated(source, self.cycle)).then_some((track, Some(source)));
        }
        let is_in_track = |member| find_binding(member).is_some_and(|found| found.0 == track);
        others.iter().all(is_in_track).then_some((track, None))
    }

    /// Returns the members, if each is a new, live and unbound source of another running radar.
    fn list_unbound_sources(&self, store: &Store) -> Option<NewSources> {
        let mut sources = NewSources::new();
        for member in self.members.iter().take_while(|_| is_new(self.label, self.members)) {
            let (radar, boot) = (member.reporter.radar, member.reporter.boot);
            let (number, state) = (member.number?, store.radars.get(&radar)?);
            let is_unbound = state.boot == boot
                && !state.bindings.contains_key(&number)
                && !state.alignment.is_suspended()
                && !state.log.has_ended(number, member.ages.birth)
                && sources.iter().all(|(other, _)| other.radar != radar);
            sources.push(
                is_unbound.then(|| (Source { radar, boot, number }, self.compute_birth(member)))?,
            );
        }
        (!sources.is_empty()).then_some(sources)
    }
}
