//! Takes in the reports of the heads. A new source starts a track that has no ID yet.

use std::cmp::Ordering;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use trackmesh_types::{
    Absence, ClusterReport, Cycle, Domain, LogTime, Member, NodeId, Reporter, Scope, Source,
    TrackId,
};

use super::{
    binding::{NewSources, PendingBinding},
    jumps::{defer_jump, is_jump},
    prefetch::{BATCH_LENGTH, prefetch_bindings, prefetch_members, prefetch_tracks},
    radar::{Binding, RadarState},
    rows::{Row, Rows, classify_rows, has_plausible_source},
    store::Store,
    track::{Handle, Input, KeptRow, MAX_LATE_CYCLES, TrackData, TrackState},
};
use crate::{
    association::group::MAX_BREAK_CYCLES,
    estimate::Measurement,
    model::{fuse::REASSOCIATION_GATE, score::compute_rough_distance},
};

/// A head does not know which radars see nothing, so a smaller proposal may be two false tracks.
const MIN_CONFIRMED_PROPOSAL_COUNT: usize = 3;

/// The tracks that get the data of one row.
type Tracks = SmallVec<[Handle; 2]>;

/// Adds parts of heads' reports, which are all of one recent cycle. Returns the number of new sources.
pub fn add_reports(store: &mut Store, reports: &[&ClusterReport]) -> usize {
    let reports: Vec<_> = reports.iter().copied().filter(|r| !r.tracks.is_empty()).collect();
    let Some(cycle) = reports.first().map(|report| report.cycle) else { return 0 };
    debug_assert!(reports.iter().all(|report| report.cycle == cycle));
    reports.iter().for_each(|report| store.cover_position(report.origin.into()));
    let mut chunks = classify_rows(store, &reports);
    add_updates(store, &chunks, cycle);
    let serial_row_count: usize = chunks.iter().map(|c| c.proposals.len() + c.others.len()).sum();
    let mut new_count = add_proposals(store, &mut chunks);
    for Rows { others, .. } in &chunks {
        for batch in others.chunks(BATCH_LENGTH) {
            prefetch_members(store, batch.iter().map(|row| (row.label, row.members)));
            new_count += batch.iter().map(|row| row.add_any_members(store)).sum::<usize>();
        }
    }
    store.fuse_changed_tracks();
    store.work_counts.bound_count += new_count;
    store.work_counts.serial_row_count += serial_row_count;
    new_count
}

/// Adds the updates of `chunks`, and fuses each track while it is in the cache.
fn add_updates(store: &mut Store, chunks: &[Rows], cycle: Cycle) {
    let updates =
        chunks.iter().flat_map(|rows| rows.updated_tracks.iter().copied().zip(&rows.updates));
    let Store { tracks, radars, projection, open_cycle, .. } = &mut *store;
    let effects = tracks.states.update_tracks(updates, *open_cycle, |handle, track, updates| {
        let (mut is_changed, mut singles, mut jumps) =
            (false, SmallVec::<[_; 8]>::new(), Vec::new());
        // A single source is tested against the fused data of its cycle.
        for update in updates {
            if !update.is_fused {
                singles.push(&update.input);
            } else if has_plausible_source(radars, track, cycle)
                && !track.is_from_departed_sources(cycle, &update.input)
            {
                is_changed |= track.add_input(cycle, update.input);
            }
        }
        for &input in singles {
            if precedes_responsible_sources(radars, track, cycle, input.source) {
                track.keep_row(cycle, input, false);
                continue;
            }
            if is_untested_misfit(radars, track, cycle, &input) {
                jumps.push(input);
                continue;
            }
            match input.source.is_some_and(|s| is_jump(&radars[&s.radar], track, cycle, &input)) {
                true => jumps.push(input),
                false => is_changed |= track.add_input(cycle, input),
            }
        }
        let misfits = if is_changed { track.fuse_inputs(projection) } else { SmallVec::new() };
        let doubts = (!misfits.is_empty() || !jumps.is_empty()).then(|| Box::new((misfits, jumps)));
        Some((handle, is_changed.then(|| track.is_awaited_after(cycle, *open_cycle)), doubts))
    });
    for (handle, is_awaited, doubts) in effects {
        is_awaited.into_iter().for_each(|is_awaited| store.tracks.set_awaited(handle, is_awaited));
        let Some(doubts) = doubts else { continue };
        doubts.0.into_iter().for_each(|source| store.reopen_confirmed(source));
        doubts.1.into_iter().for_each(|input| add_tested_input(store, handle, cycle, input));
    }
    for id in chunks.iter().flat_map(|rows| &rows.heard_radars) {
        store.radars.entry(*id).and_modify(|radar| radar.heard_cycle = cycle);
    }
}

fn add_tested_input(store: &mut Store, track: Handle, cycle: Cycle, input: Input) {
    if precedes_responsible_sources(&store.radars, &store.tracks[track], cycle, input.source) {
        store.tracks[track].keep_row(cycle, input, false);
    } else if let Some(source) = input.source
        && is_untested_misfit(&store.radars, &store.tracks[track], cycle, &input)
        && !store.is_locked(source)
    {
        store.tracks[track].keep_row(cycle, input, false);
        store.reopen_source(source);
    } else if !store.tracks[track].is_from_departed_sources(cycle, &input)
        && !defer_jump(store, track, cycle, &input)
    {
        store.add_input(track, cycle, input);
    }
}

/// Returns whether `input` would replace or join the data of other sources of a ship, which it misfits. On
/// a saturated channel no head compares the sources, and the others would follow a wrong binding.
fn is_untested_misfit(
    radars: &FxHashMap<NodeId, RadarState>,
    track: &TrackState,
    cycle: Cycle,
    input: &Input,
) -> bool {
    let Some((source, data)) = input.source.zip(track.data.as_ref()) else { return false };
    let is_misfit = |cycle, row: &Measurement| {
        compute_rough_distance(&data.predict_to(cycle), row) > REASSOCIATION_GATE
    };
    // The association has left the source in the track, so the ship has manoeuvred.
    let is_tested = |row: &KeptRow| row.is_counted && is_misfit(row.data.cycle, &row.data.fused);
    data.cycle <= cycle
        && data.fused.estimate.domain == Domain::Surface
        && track.sources.len() > 1
        && track.inputs.iter().all(|other| other.source != input.source)
        && radars.get(&source.radar).is_some_and(RadarState::is_saturated)
        && !track.is_lost(cycle)
        && is_misfit(cycle, &input.measurement)
        && !track.find_kept_row(source, cycle).is_some_and(is_tested)
}

/// Binds the sources of the proposals, and returns their number. A row that repeats a source of an
/// earlier one joins the other rows.
fn add_proposals(store: &mut Store, chunks: &mut [Rows]) -> usize {
    let (mut pending, mut seen_sources) = (Vec::new(), FxHashSet::default());
    for Rows { proposals, others, .. } in chunks {
        for batch in proposals.chunks(BATCH_LENGTH) {
            let labels = batch.iter().filter_map(|(row, _)| row.label);
            prefetch_tracks(store, labels.filter_map(|label| store.tracks.resolve_label(label)));
            for (row, sources) in batch {
                if !sources
                    .iter()
                    .all(|(source, _)| seen_sources.insert((source.radar, source.number)))
                {
                    others.push(*row);
                    continue;
                }
                for (Source { radar, boot, .. }, _) in sources {
                    store.observe_boot(*radar, *boot, row.report_cycle);
                }
                let mut tracks = Tracks::new();
                row.list_new_sources(store, sources.clone(), &mut tracks, &mut pending);
                let source = Some(sources[0].0).filter(|_| sources.len() == 1);
                row.add_inputs(store, &tracks, source);
            }
        }
    }
    store.insert_bindings(&pending);
    pending.len()
}

/// Moves the tentative `source` to a new track, and returns that, if it is young and would give an
/// inherited track its first data in a partition. That data would replace the prediction of the older
/// sources, so the binding could not be tested again while their radars are outside.
fn release_young_source(store: &mut Store, source: Source) -> Option<Handle> {
    let is_young =
        |binding: &Binding| binding.get_earliest_cycle() + MAX_BREAK_CYCLES > store.base_cycle;
    let handle =
        store.find_binding(source).filter(|b| store.scope != Scope::Global && is_young(b))?.track;
    let track = &store.tracks[handle];
    track.data.filter(|data| data.cycle <= store.base_cycle && !store.is_locked(source))?;
    track.sources.iter().filter_map(|&other| store.find_binding(other)).find(|b| !is_young(b))?;
    store.tracks[handle].remove_sources(&[source]);
    let new_track = store.tracks.create_track(store.open_cycle, None);
    store.rebind_sources(new_track, &[source]);
    Some(new_track)
}

/// Returns the greatest age in `cycle` that the newest observation of the sources of `track` can have.
fn bound_observation_age_s(store: &Store, track: Handle, cycle: Cycle) -> f64 {
    let track = &store.tracks[track];
    let sensors = track.sources.iter().filter_map(|source| store.radars.get(&source.radar)?.sensor);
    let known_age_s = track.data.map(|data| data.predict_to(cycle).estimate.observation_age_s);
    let ages_s = sensors.map(|sensor| f64::from(sensor.max_observation_age_s)).chain(known_age_s);
    ages_s.reduce(f64::min).unwrap_or(0.0)
}

/// Returns whether `source` is redundant, and its row of `cycle` would replace the recent data of the
/// responsible sources. The row is sent as a test of its binding, which may be wrong.
fn precedes_responsible_sources(
    radars: &FxHashMap<NodeId, RadarState>,
    track: &TrackState,
    cycle: Cycle,
    source: Option<Source>,
) -> bool {
    let is_recent = |data: &TrackData| data.cycle < cycle && cycle <= data.cycle + MAX_LATE_CYCLES;
    let is_redundant = |source: Source| {
        radars.get(&source.radar).is_some_and(|radar| radar.knows_redundancy(source.number))
    };
    track.data.as_ref().is_some_and(is_recent) && source.is_some_and(is_redundant)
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
            let may_report = |source: &Source| {
                let radar = &store.radars[&source.radar];
                radar.is_active(cycle) && !radar.knows_redundancy(source.number)
            };
            (!store.tracks[track].get_live_sources().iter().any(may_report)).then_some(track)?
        }
    };
    (cycle >= store.open_cycle).then(|| store.tracks.set_awaited(track, false))
}

impl Row<'_> {
    /// Adds a row of any kind. Returns the number of new sources.
    fn add_any_members(&self, store: &mut Store) -> usize {
        match (self.label, self.members) {
            (Some(label), []) => {
                let track = store.tracks.adopt_label(label, self.cycle);
                if has_plausible_source(&store.radars, &store.tracks[track], self.cycle) {
                    self.add_input(store, track, None);
                }
            }
            (Some(label), [member]) if member.ages.held_cycles == 0 => {
                self.add_labelled_source(store, label, member);
            }
            _ => return self.add_new_sources(store),
        }
        0
    }

    fn add_input(&self, store: &mut Store, track: Handle, source: Option<Source>) {
        add_tested_input(store, track, self.cycle, Input { source, measurement: self.measurement });
    }

    /// Gives the row to each of the `tracks` that hold its members.
    fn add_inputs(&self, store: &mut Store, tracks: &[Handle], source: Option<Source>) {
        for &track in tracks {
            let mut row = *self;
            // The row states the newest observation of any member, which another track may hold.
            if tracks.len() > 1 {
                let age_s = &mut row.measurement.estimate.observation_age_s;
                *age_s = age_s.max(bound_observation_age_s(store, track, self.cycle));
            }
            row.add_input(store, track, source);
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
            let Some(&Binding { track: binding_track, .. }) =
                store.find_binding(source).filter(is_same_source)
            else {
                let track = store.tracks.adopt_label(label, self.report_cycle);
                let is_unknown = !store.tracks[track].is_published;
                return is_unknown.then(|| self.add_input(store, track, None));
            };
            let track = release_young_source(store, source).unwrap_or(binding_track);
            self.add_input(store, track, Some(source));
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

    /// Returns the track of `label`, if it is not lost and fits this row.
    fn find_proposed_track(&self, store: &Store, label: TrackId) -> Option<Handle> {
        let handle = store.tracks.resolve_label(label)?;
        let track = &store.tracks[handle];
        let data = track.data.filter(|_| track.is_published && !track.is_lost(self.cycle))?;
        let distance = compute_rough_distance(&data.predict_to(self.cycle), &self.measurement);
        (distance < REASSOCIATION_GATE).then_some(handle)
    }

    /// Binds the members that are not bound yet, and returns their number.
    fn add_new_sources(&self, store: &mut Store) -> usize {
        let (mut new_sources, mut tracks) = (NewSources::new(), Tracks::new());
        let mut last_source = None;
        for member in self.members {
            let Some(source) = self.find_source(store, member) else { continue };
            let birth = self.compute_birth(member);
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
        let mut pending = Vec::new();
        self.list_new_sources(store, new_sources, &mut tracks, &mut pending);
        store.insert_bindings(&pending);
        let source = last_source.filter(|_| self.members.len() == 1);
        self.add_inputs(store, &tracks, source);
        pending.len()
    }

    /// Lists `new_sources` in the track that their head proposes, or else in a new track, and adds
    /// those to `tracks`.
    fn list_new_sources(
        &self,
        store: &mut Store,
        mut new_sources: NewSources,
        tracks: &mut Tracks,
        pending: &mut Vec<PendingBinding>,
    ) {
        let label = self.label.filter(|_| !new_sources.is_empty());
        if let Some(track) = label.and_then(|label| self.find_proposed_track(store, label)) {
            // The associator decides between a member and the source that its radar has in the track.
            let (accepted, blocked): (NewSources, _) =
                (new_sources.into_iter()).partition(|(source, _)| {
                    store.tracks[track].find_live_source(source.radar).is_none()
                });
            tracks.extend((!accepted.is_empty() && !tracks.contains(&track)).then_some(track));
            store.list_sources(track, &accepted, false, pending);
            new_sources = blocked;
        }
        if !new_sources.is_empty() {
            let track = store.tracks.create_track(self.report_cycle, None);
            let is_tentative = new_sources.len() < MIN_CONFIRMED_PROPOSAL_COUNT;
            store.list_sources(track, &new_sources, is_tentative, pending);
            tracks.push(track);
        }
    }
}
