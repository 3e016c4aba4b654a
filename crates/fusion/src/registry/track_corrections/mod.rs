//! Carries out the officers' corrections, and keeps their records true. `docs/corrections.md` has the rules.
//!
//! The records are part of the saved picture. The registry gets them after each picture, with the
//! edits of that picture, and writes them into the next one. So a successor finds a pending
//! correction either unapplied, or applied together with its effect.

mod actions;
mod merged_tracks;
mod parts;
mod restarts;

use std::sync::Arc;

use rustc_hash::FxHashSet;
use trackmesh_types::{
    CorrectionPart, CorrectionRequest, CorrectionState, Picture, Scope, Source, StateTableId,
    Table, TrackCorrection, TrackId,
};

use self::{actions::Editor, parts::PartStates};
use super::{
    constraints::Constraints, store::Store, survey::Survey, track::Handle,
    transponders::Transponders,
};
use crate::has_drop_lapsed;

type Records = Table<Arc<TrackCorrection>>;

#[derive(Debug, Default)]
pub struct TrackCorrections {
    records: Records,
    parts: PartStates,
    /// Those that have lapsed in a partition, which cannot remove their saved records.
    lapsed_ids: FxHashSet<u64>,
    /// The first ID that a correction can have issued since the last picture.
    first_new_id: Option<TrackId>,
    /// The parts that an undo or a lapse has separated since the last picture, each with its new ID.
    separated_parts: Vec<(CorrectionPart, Option<TrackId>)>,
}

impl TrackCorrections {
    pub fn restore(&mut self, store: &mut Store, saved: &Picture) {
        self.parts = PartStates::decode(saved.root_state.get_table(StateTableId::CorrectionParts));
        self.set_records(store, saved.annotations.corrections.clone());
    }

    pub fn set_records(&mut self, store: &mut Store, mut records: Records) {
        if store.scope != Scope::Global {
            // The saved records lack what has happened in the partition.
            records.retain_records(|record| !self.lapsed_ids.contains(&record.id));
            for own in self.records.iter() {
                if records.find_record(own.id).is_some_and(|saved| saved.state == own.state) {
                    records.insert_record(own.clone());
                }
            }
        }
        if self.records != records {
            self.records = records;
            self.update_constraints(store);
        }
    }

    /// Applies the pending corrections and reverses the undone ones. A partition does neither.
    pub fn apply_changes(
        &mut self,
        store: &mut Store,
        survey: &mut Survey,
        transponders: &mut Transponders,
    ) {
        let is_active = |record: &Arc<TrackCorrection>| record.state == CorrectionState::Active;
        if store.scope != Scope::Global || self.records.iter().all(is_active) {
            return;
        }
        self.first_new_id.get_or_insert(store.tracks.next_id);
        let mut parts = std::mem::take(&mut self.parts);
        let mut editor = Editor { store, survey, transponders, parts: &mut parts };
        for record in self.records.clone().iter().filter(|record| !is_active(record)) {
            self.records.remove_record(record.id);
            if record.state == CorrectionState::Undoing {
                self.undo_correction(&mut editor, record);
                editor.restore_hint(record);
            } else if let Some(ids) = editor.apply_correction(record) {
                self.follow_sources(editor.store, ids);
                let mut record = TrackCorrection::clone(record);
                for (part, id) in record.parts.iter_mut().zip(ids) {
                    part.track = id;
                    part.first_track =
                        if record.request.is_separation() { id } else { part.first_track };
                }
                record.state = CorrectionState::Active;
                self.records.insert_record(record.into());
            } else {
                tracing::info!(
                    record.id,
                    "a correction has no effect, since its tracks have changed"
                );
            }
        }
        self.parts = parts;
        store.fuse_changed_tracks();
        self.update_constraints(store);
    }

    fn undo_correction(&mut self, editor: &mut Editor, record: &TrackCorrection) {
        let Some(handles) = editor.undo_correction(record) else { return };
        let ids = handles.map(|handle| editor.store.tracks[handle?].id);
        self.separated_parts.extend(record.parts.iter().cloned().zip(ids));
        if let [Some(first), Some(second)] = ids {
            self.follow_sources(editor.store, [first, second]);
        }
    }

    /// Moves each part of another correction to that of the separated tracks `ids` which has its sources.
    fn follow_sources(&mut self, store: &Store, ids: [TrackId; 2]) {
        for mut record in self.records.clone().iter().filter(|it| it.parts.len() == 2).cloned() {
            let is_separation = record.request.is_separation();
            for index in
                (0..2).filter(|&it| ids.contains(&record.parts[it].track)).collect::<Vec<_>>()
            {
                let parts =
                    if is_separation { &record.parts[index..=index] } else { &record.parts[..] };
                let has_source = |id: &TrackId| {
                    let track = store.tracks.resolve_label(*id).map(|it| &store.tracks[it]);
                    let mut sources = track.into_iter().flat_map(|track| track.get_live_sources());
                    sources.any(|&s| parts.iter().any(|part| store.is_source_of(&record, part, s)))
                };
                if let [id] = ids.into_iter().filter(has_source).collect::<Vec<_>>()[..] {
                    Arc::make_mut(&mut record).parts[index].track = id;
                }
            }
            self.records.insert_record(record);
        }
    }

    /// Follows the parts of the corrections, and reverses the merges whose parts have
    /// diverged. Call it at the close of a cycle, between the associations of sources and of transponders.
    pub fn follow_parts(
        &mut self,
        store: &mut Store,
        survey: &mut Survey,
        transponders: &mut Transponders,
    ) {
        let is_followed = |record: &&Arc<TrackCorrection>| {
            record.state == CorrectionState::Active && record.parts.len() == 2
        };
        let ids: Vec<_> = self.records.iter().filter(is_followed).map(|it| it.id).collect();
        if ids.is_empty() {
            return;
        }
        self.first_new_id.get_or_insert(store.tracks.next_id);
        let mut parts = std::mem::take(&mut self.parts);
        let mut editor = Editor { store, survey, transponders, parts: &mut parts };
        for &id in &ids {
            let Some(mut record) = self.records.find_record(id).cloned() else { continue };
            if record.request.is_separation() {
                editor.separate_restarts(&record);
                continue;
            }
            let is_merge = record.request.is_merge();
            for index in 0..=usize::from(is_merge) {
                if let Some(handle) = find_track(editor.store, &record) {
                    editor.join_restarts(&record, index, handle);
                }
            }
            let Some(handle) = find_track(editor.store, &record) else { continue };
            if is_merge {
                editor.list_restarts(&mut record, handle);
                add_held_cycles(editor.store, editor.parts, &record);
                editor.observe_parts(&record, handle);
                self.records.insert_record(record);
            } else if self
                .records
                .iter()
                .any(|it| it.request.is_merge() && it.has_track(record.parts[0].track))
            {
                // The data of a merged track is not that of one part.
                editor.parts.get_state_mut(&record, 0).observation = None;
            } else if !editor.observe_rebound_track(&record, handle) {
                self.remove_lapsed_record(id);
            }
        }
        for &id in &ids {
            let record = self.records.find_record(id).filter(|it| it.request.is_merge()).cloned();
            // The marks follow one separation of a track in each picture.
            let is_separated = |merge: &Arc<TrackCorrection>| {
                let parts = self.separated_parts.iter();
                let mut ids = parts.flat_map(|(part, id)| [Some(part.track), *id]).flatten();
                ids.any(|id| merge.has_track(id))
            };
            if let Some(merge) = record.filter(|merge| !is_separated(merge))
                && let Some(handle) = find_track(editor.store, &merge)
                && editor.have_parts_diverged(&merge, handle, &self.records)
            {
                self.remove_lapsed_record(id);
                self.undo_correction(&mut editor, &merge);
            }
        }
        self.parts = parts;
        store.fuse_changed_tracks();
        self.update_constraints(store);
    }

    fn remove_lapsed_record(&mut self, id: u64) {
        tracing::info!(id, "a correction has lapsed, since its parts are two targets");
        self.records.remove_record(id);
        self.lapsed_ids.insert(id);
    }

    /// Call it at the close of a cycle, after the association.
    pub fn fuse_merged_tracks(&self, store: &mut Store) {
        let active = self.records.iter().filter(|it| it.state == CorrectionState::Active);
        for merge in active.filter(|record| record.request.is_merge()) {
            if let Some(handle) = find_track(store, merge) {
                merged_tracks::fuse_merged_track(store, merge, handle);
            }
        }
    }

    /// Removes the rejected hints from `picture`, and gives a global one the records that still apply.
    pub fn complete_picture(&mut self, store: &mut Store, picture: &mut Picture) {
        // The associator can merge a new track before any picture has shown it.
        if let Some(first_new_id) = self.first_new_id.take() {
            // A partition also has the IDs of other roots, which can be greater than its own.
            let new_ids = first_new_id..store.tracks.next_id;
            picture.ended.retain(|ended| !new_ids.contains(&ended.id));
        }
        let separated_parts = std::mem::take(&mut self.separated_parts);
        if store.scope == Scope::Global {
            self.lapsed_ids.clear();
            let mut records = self.records.clone();
            for record in self.records.iter() {
                match follow_tracks(store, picture, record) {
                    Some(followed) if Arc::ptr_eq(&followed, record) => {}
                    Some(followed) => records.insert_record(followed),
                    None => {
                        tracing::info!(record.id, ?record.state, "a correction has lapsed");
                        records.remove_record(record.id);
                    }
                }
            }
            picture.annotations.corrections = records.clone();
            self.set_records(store, records);
            let encode_part = |(part, id): (CorrectionPart, Option<TrackId>)| {
                let id = id.and_then(|id| store.tracks[store.tracks.resolve_label(id)?].id);
                (part.first_track.0, [part.track.0 as i64, id.map_or(0, |id| id.0 as i64)])
            };
            let state = &mut picture.root_state;
            state.set_table(
                StateTableId::SeparatedParts,
                separated_parts.into_iter().map(encode_part).collect(),
            );
            state.set_table(StateTableId::CorrectionParts, self.parts.encode());
        }
        for record in self.records.iter().filter(|record| record.request.is_separation()) {
            if let [first, second] = &record.parts[..] {
                remove_hint(picture, first.track, second.track);
                remove_hint(picture, second.track, first.track);
            }
        }
    }

    fn update_constraints(&mut self, store: &mut Store) {
        self.parts.retain_corrections(|id| self.records.find_record(id).is_some());
        store.constraints = Constraints::default();
        for record in self.records.iter() {
            if record.state == CorrectionState::Active {
                store.constraints.add_correction(record);
            }
            add_held_cycles(store, &self.parts, record);
        }
    }
}

fn add_held_cycles(store: &mut Store, parts: &PartStates, record: &TrackCorrection) {
    for (index, part) in record.parts.iter().enumerate() {
        let Some(state) = parts.find_state(record, index) else { continue };
        let find_cycle = |source: &Source| Some((*source, *state.held_cycles.get(&source.radar)?));
        store.constraints.held_cycles.extend(part.sources.iter().filter_map(find_cycle));
    }
}

fn find_track(store: &Store, record: &TrackCorrection) -> Option<Handle> {
    store.tracks.resolve_label(record.parts.first()?.track)
}

/// Returns `record` with the IDs that its tracks have in `picture`, or `None` if it has lapsed.
fn follow_tracks(
    store: &Store,
    picture: &Picture,
    record: &Arc<TrackCorrection>,
) -> Option<Arc<TrackCorrection>> {
    let mut record = record.clone();
    for index in 0..record.parts.len() {
        let id = store.tracks[store.tracks.resolve_label(record.parts[index].track)?].id?;
        if id != record.parts[index].track {
            Arc::make_mut(&mut record).parts[index].track = id;
        }
    }
    let (part, track) = (record.parts.first()?, picture.find_track(record.parts.first()?.track)?);
    let transponder = track.identity.as_deref().and_then(|identity| identity.transponder);
    let is_current = match record.request {
        CorrectionRequest::Drop { .. } => !has_drop_lapsed(&record, picture, |source| {
            store.find_binding(source).is_some() && !store.is_source_of(&record, part, source)
        }),
        CorrectionRequest::Rebind { address, .. } => {
            !track.sources.is_empty() && transponder.is_some_and(|t| t.has_address(address))
        }
        _ => record.request.is_merge() || record.parts.get(1)?.track != track.id,
    };
    is_current.then_some(record)
}

fn remove_hint(picture: &mut Picture, id: TrackId, hinted_id: TrackId) {
    if let Ok(index) = picture.tracks.binary_search_by_key(&id, |track| track.id) {
        let possibly = &mut picture.tracks[index].possibly;
        *possibly = possibly.iter().copied().filter(|&other| other != hinted_id).collect();
    }
}
