//! Converts and classifies the rows of the heads. It only reads the store, and so runs on all cores.

use rayon::prelude::*;
use trackmesh_types::{
    ClusterReport, ClusterTrack, Cycle, LocalPlane, LogTime, Member, Source, TrackId,
};

use super::{
    atlas::Chart,
    binding::NewSources,
    prefetch::{iterate_in_batches, prefetch_members},
    store::Store,
    track::{Handle, Input},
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

/// Successive rows of one report, by what they need.
#[derive(Default)]
pub struct Rows<'a> {
    /// The fused data of known tracks.
    pub inputs: Vec<(Handle, Input)>,
    /// The rows whose members can all be bound without a further test, each with its sources.
    pub proposals: Vec<(Row<'a>, NewSources)>,
    pub others: Vec<Row<'a>>,
}

/// Returns whether the intake of `reports` is worth several cores.
pub fn is_bulk(reports: &[&ClusterReport]) -> bool {
    let rows = reports.iter().flat_map(|report| &report.tracks);
    rows.map(|row| row.members.len().max(1)).sum::<usize>() >= MIN_PARALLEL_COUNT
}

/// The atlas of `store` must cover the origins of `reports`.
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
    let create_transform = |chart: &Chart| (*chart, PlaneTransform::new(&plane, &chart.plane));
    let common_transform = store.atlas.get_only_chart().map(create_transform);
    let mut rows = Rows::default();
    let prefetch = |batch: &[ClusterTrack]| {
        prefetch_members(store, batch.iter().map(|row| (row.label, &row.members[..])))
    };
    for track in iterate_in_batches(tracks, prefetch) {
        let convert = |(chart, transform): &(Chart, PlaneTransform)| {
            Measurement::from(chart.embed_estimate(transform.transform_estimate(&track.estimate)))
        };
        let measurement = common_transform.as_ref().map(convert).or_else(|| {
            let chart = store.atlas.find_chart(plane.unproject(track.estimate.position_m))?;
            Some(convert(&create_transform(chart)))
        });
        let Some(measurement) = measurement else { continue };
        let row = Row::new(store, track, report.cycle, measurement);
        let fused_label = row.label.filter(|_| row.members.is_empty());
        if let Some(handle) = fused_label.and_then(|label| store.tracks.resolve_label(label)) {
            let is_plausible = has_plausible_source(store, handle, row.cycle);
            rows.inputs
                .extend(is_plausible.then_some((handle, Input { source: None, measurement })));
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
pub fn has_plausible_source(store: &Store, track: Handle, cycle: Cycle) -> bool {
    let track = &store.tracks[track];
    let was_heard = |source: &Source| {
        store
            .radars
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
