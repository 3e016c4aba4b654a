//! Takes in the reports of the heads. A new source starts a track that has no ID yet.

use std::cmp::Ordering;

use smallvec::SmallVec;
use trackmesh_types::{
    Absence, ClusterReport, ClusterTrack, Cycle, LocalPlane, LogTime, Member, Reporter, Source,
    TrackId,
};

use super::{
    atlas::Chart,
    jumps::defer_jump,
    prefetch::{BATCH_LENGTH, prefetch_bindings, prefetch_rows, prefetch_tracks},
    radar::Binding,
    store::Store,
    track::{Handle, Input},
};
use crate::{
    estimate::{Measurement, PlaneTransform},
    model::{fuse::REASSOCIATION_GATE, motion::predict_straight, score::compute_rough_distance},
};

/// A head does not know which radars see nothing, so a smaller proposal may be two false tracks.
const MIN_CONFIRMED_PROPOSAL_COUNT: usize = 3;

/// A radar whose reports arrive is heard at least this often.
const MAX_SILENT_CYCLES: u64 = 5;

/// Adds part of a head's report, of any recent cycle. Returns the number of new sources.
pub fn add_report(store: &mut Store, report: &ClusterReport) -> usize {
    if report.tracks.is_empty() {
        return 0;
    }
    store.cover_position(report.origin.into());
    let plane = LocalPlane::new(report.origin.into());
    let create_transform = |chart: &Chart| (*chart, PlaneTransform::new(&plane, &chart.plane));
    let common_transform = store.atlas.get_only_chart().map(create_transform);
    let mut new_count = 0;
    for (index, ClusterTrack { label, estimate, members }) in report.tracks.iter().enumerate() {
        if index % BATCH_LENGTH == 0 {
            prefetch_rows(
                store,
                &report.tracks[index..report.tracks.len().min(index + BATCH_LENGTH)],
            );
        }
        let convert = |(chart, transform): &(Chart, PlaneTransform)| {
            Measurement::from(chart.embed_estimate(transform.transform_estimate(estimate)))
        };
        let measurement = common_transform.as_ref().map(convert).or_else(|| {
            let chart = store.atlas.find_chart(plane.unproject(estimate.position_m))?;
            Some(convert(&create_transform(chart)))
        });
        let Some(mut measurement) = measurement else { continue };
        let mut cycle = report.cycle;
        if let [member] = members[..] {
            let radar = store.radars.get(&member.reporter.radar);
            measurement.radar_position_m = radar.and_then(|radar| radar.position_m);
            let coasting_cycles = member.ages.coasting_cycles;
            cycle = cycle - coasting_cycles.into();
            let estimate = predict_straight(&measurement.estimate, -f64::from(coasting_cycles));
            measurement.estimate.position_m = estimate.position_m;
            measurement.estimate.observation_age_s = estimate.observation_age_s;
        }
        let row = Row { report_cycle: report.cycle, cycle, measurement };
        match (*label, &members[..]) {
            (Some(label), []) => {
                let track = store.tracks.adopt_label(label, cycle);
                if has_plausible_source(store, track, cycle) {
                    store.add_input(track, cycle, Input { source: None, measurement });
                }
            }
            (Some(label), [member]) if member.ages.held_cycles == 0 => {
                row.add_labelled_source(store, label, member);
            }
            (label, members) => new_count += row.add_new_sources(store, label, members),
        }
    }
    store.fuse_changed_tracks();
    new_count
}

/// Returns whether fused data of `cycle` can come from the sources of `track`. Otherwise a partition
/// has given its label to other sources, which their radars have yet to upload.
fn has_plausible_source(store: &Store, track: Handle, cycle: Cycle) -> bool {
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

pub fn add_absences(store: &mut Store, absences: &[Absence], cycle: Cycle) {
    for batch in absences.chunks(BATCH_LENGTH) {
        let ended_sources = batch.iter().filter_map(|absence| match *absence {
            Absence::Ended { radar, boot, end } => Some(Source { radar, boot, number: end.number }),
            _ => None,
        });
        prefetch_bindings(store, ended_sources.clone());
        prefetch_tracks(store, ended_sources.filter_map(|s| Some(store.find_binding(s)?.track)));
        batch.iter().for_each(|&absence| _ = add_absence(store, absence, cycle));
    }
}

/// Ends a source or notes that it coasts, and stops waiting for a track that no other radar refreshes.
fn add_absence(store: &mut Store, absence: Absence, cycle: Cycle) -> Option<()> {
    let track = match absence {
        Absence::Coasting(label) => store.tracks.resolve_label(label)?,
        Absence::Waiting(_) => return None,
        Absence::Request(radar) => {
            return store.radars.get_mut(&radar).map(|state| state.record_omitted_request(cycle));
        }
        Absence::Ended { radar, boot, end } => {
            let state = store.radars.get_mut(&radar).filter(|state| state.boot == boot)?;
            state.log.record_early_end(end);
            let source = Source { radar, boot, number: end.number };
            let end = LogTime { sequence: end.sequence, cycle };
            let track = store.find_binding(source).filter(|b| b.is_ended_by(end))?.track;
            store.end_reported_source(source, end, cycle);
            let is_active = |source: &Source| store.radars[&source.radar].is_active(cycle);
            (!store.tracks[track].get_live_sources().iter().any(is_active)).then_some(track)?
        }
    };
    (cycle >= store.open_cycle).then(|| store.tracks.set_awaited(track, false))
}

/// The data of one cluster track.
struct Row {
    report_cycle: Cycle,
    /// Earlier than `report_cycle` for a source that is coasting.
    cycle: Cycle,
    measurement: Measurement,
}

impl Row {
    fn add_input(&self, store: &mut Store, track: Handle, source: Option<Source>) {
        let input = Input { source, measurement: self.measurement };
        if !defer_jump(store, track, self.cycle, &input) {
            store.add_input(track, self.cycle, input);
        }
    }

    /// Returns the source that `member` names by number, unless its boot has ended.
    fn find_source(&self, store: &mut Store, member: &Member) -> Option<Source> {
        let (radar, boot) = (member.reporter.radar, member.reporter.boot);
        store.observe_boot(radar, boot, self.report_cycle)?;
        Some(Source { radar, boot, number: member.number? })
    }

    fn add_labelled_source(
        &self,
        store: &mut Store,
        label: TrackId,
        member: &Member,
    ) -> Option<()> {
        if member.number.is_some() {
            let source = self.find_source(store, member)?;
            // The radar's upload of its labels binds a source that is unknown here.
            // So it does if another scope has labelled a source whose number an ended one had here.
            let is_same_source = |binding: &&Binding| {
                store.tracks.resolve_label(label) == Some(binding.track)
                    || (binding.is_relabelled && binding.changed > member.reporter.label_version)
            };
            let Some(binding) = store.find_binding(source).filter(is_same_source) else {
                let track = store.tracks.adopt_label(label, self.report_cycle);
                let is_unknown = !store.tracks[track].is_published;
                return is_unknown.then(|| self.add_input(store, track, None));
            };
            self.add_input(store, binding.track, Some(source));
            store.reopen_source(source);
            return Some(());
        }
        let Reporter { radar, boot, label_version } = member.reporter;
        let is_foreign =
            store.observe_boot(radar, boot, self.report_cycle)?.is_foreign(label_version);
        let track = store.tracks.adopt_label(label, self.report_cycle);
        let source = store.tracks[track].find_live_source(radar).filter(|_| !is_foreign);
        // Until the radar has learned of a change, its label may be that of another source.
        let is_current = |&source: &Source| {
            store.find_binding(source).is_some_and(|b| b.changed <= label_version)
        };
        (source.is_some() || !store.tracks[track].is_published)
            .then(|| source.filter(is_current))
            .map(|source| self.add_input(store, track, source))
    }

    /// Returns the track of `label`, if it has current data that fits this row.
    fn find_proposed_track(&self, store: &Store, label: TrackId) -> Option<Handle> {
        let handle = store.tracks.resolve_label(label)?;
        let track = &store.tracks[handle];
        let data = track.data.filter(|_| track.is_published && !track.is_coasting(self.cycle))?;
        let distance = compute_rough_distance(&data.predict_to(self.cycle), &self.measurement);
        (distance < REASSOCIATION_GATE).then_some(handle)
    }

    /// Binds `members` to the track of `label`, which their head proposes, or else to a new track.
    /// Returns how many of them were not bound yet.
    fn add_new_sources(
        &self,
        store: &mut Store,
        label: Option<TrackId>,
        members: &[Member],
    ) -> usize {
        let mut new_sources = SmallVec::<[(Source, LogTime); 16]>::new();
        let mut tracks = SmallVec::<[Handle; 2]>::new();
        let mut last_source = None;
        for member in members {
            let Some(source) = self.find_source(store, member) else { continue };
            let cycle = self.report_cycle - member.ages.held_cycles.into();
            let birth = LogTime { sequence: member.ages.birth, cycle };
            if store.radars[&source.radar].log.has_ended(source.number, birth.sequence) {
                continue;
            }
            match store.find_binding(source).map(|binding| binding.compare_birth(birth)) {
                // The radar has used the number again, so the source that had it has ended.
                Some(Ordering::Less) => store.end_reported_source(source, birth, self.report_cycle),
                Some(Ordering::Greater) => continue,
                _ => {}
            }
            match store.find_binding(source) {
                // Only the source log tells whether the restored source has ended.
                Some(Binding { birth: None, .. }) => continue,
                Some(binding) if tracks.contains(&binding.track) => {}
                Some(binding) => tracks.push(binding.track),
                None if store.radars[&source.radar].alignment.is_suspended() => {}
                None if new_sources.iter().any(|(other, _)| other.radar == source.radar) => {}
                None => new_sources.push((source, birth)),
            }
            last_source = Some(source);
        }
        let new_count = new_sources.len();
        let label = label.filter(|_| new_count > 0);
        if let Some(track) = label.and_then(|label| self.find_proposed_track(store, label)) {
            // The associator decides between a member and the source that its radar has in the track.
            let (accepted, blocked): (SmallVec<[_; 16]>, _) =
                (new_sources.into_iter()).partition(|(source, _)| {
                    store.tracks[track].find_live_source(source.radar).is_none()
                });
            tracks.extend((!accepted.is_empty() && !tracks.contains(&track)).then_some(track));
            store.bind_sources(track, &accepted);
            if crate::knob!("TM_SPARE", 0) > 0.0 {
                for (source, _) in &accepted {
                    store.radars.get_mut(&source.radar).unwrap().bindings.get_mut(&source.number).unwrap().is_redundant = true;
                }
            }
            new_sources = blocked;
        }
        if !new_sources.is_empty() {
            tracks.push(store.tracks.create_track(self.report_cycle, None));
            store.bind_sources(tracks[tracks.len() - 1], &new_sources);
            if new_sources.len() < MIN_CONFIRMED_PROPOSAL_COUNT {
                new_sources.iter().for_each(|&(source, _)| store.reopen_source(source));
            }
        }
        let source = last_source.filter(|_| members.len() == 1);
        for track in tracks {
            self.add_input(store, track, source);
        }
        new_count
    }
}
