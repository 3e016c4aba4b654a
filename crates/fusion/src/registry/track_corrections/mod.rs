//! Carries out the officers' corrections, and keeps their records true. `docs/corrections.md` has the rules.
//!
//! The records are part of the saved picture. The registry gets them after each picture, with the
//! edits of that picture, and writes them into the next one. So a successor finds a pending
//! correction either unapplied, or applied together with its effect.

mod actions;
mod merged_tracks;

use std::sync::Arc;

use rustc_hash::FxHashSet;
use trackmesh_types::{
    CorrectionRequest, CorrectionState, Picture, Scope, Table, TrackCorrection, TrackId,
};

use self::actions::Editor;
use super::{constraints::Constraints, store::Store, survey::Survey, transponders::Transponders};
use crate::has_drop_lapsed;

#[derive(Debug, Default)]
pub struct TrackCorrections {
    records: Table<Arc<TrackCorrection>>,
    /// The merges that have lapsed in a partition, which cannot remove their saved records.
    lapsed_ids: FxHashSet<u64>,
    /// The first ID that a correction can have issued since the last picture.
    first_new_id: Option<TrackId>,
}

impl TrackCorrections {
    pub fn set_records(&mut self, store: &mut Store, records: Table<Arc<TrackCorrection>>) {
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
        let mut editor = Editor { store, survey, transponders };
        for record in self.records.clone().iter().filter(|record| !is_active(record)) {
            self.records.remove_record(record.id);
            if record.state == CorrectionState::Undoing {
                editor.undo_correction(record);
                editor.restore_hint(record);
            } else if let Some(ids) = editor.apply_correction(record) {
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
        store.fuse_changed_tracks();
        self.update_constraints(store);
    }

    /// Call it at the close of a cycle, after the association.
    pub fn fuse_merged_tracks(&mut self, store: &mut Store) {
        let has_lapsed = |record: &&Arc<TrackCorrection>| {
            record.request.is_merge()
                && record.state == CorrectionState::Active
                && !self.lapsed_ids.contains(&record.id)
                && !merged_tracks::fuse_merged_track(store, record)
        };
        let lapsed_ids: Vec<_> = self.records.iter().filter(has_lapsed).map(|r| r.id).collect();
        if lapsed_ids.is_empty() {
            return;
        }
        match store.scope {
            Scope::Global => self.records.retain_records(|record| !lapsed_ids.contains(&record.id)),
            Scope::Partial { .. } => self.lapsed_ids.extend(lapsed_ids),
        }
        self.update_constraints(store);
    }

    /// Removes the rejected hints from `picture`, and gives a global one the records that still apply.
    pub fn complete_picture(&mut self, store: &mut Store, picture: &mut Picture) {
        // The associator can merge a new track before any picture has shown it.
        if let Some(first_new_id) = self.first_new_id.take() {
            picture.ended.retain(|ended| ended.id < first_new_id);
        }
        if store.scope == Scope::Global {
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
        }
        for record in self.records.iter().filter(|record| record.request.is_separation()) {
            if let [first, second] = &record.parts[..] {
                remove_hint(picture, first.track, second.track);
                remove_hint(picture, second.track, first.track);
            }
        }
    }

    fn update_constraints(&self, store: &mut Store) {
        store.constraints = Constraints::default();
        for record in self.records.iter() {
            if record.state == CorrectionState::Active && !self.lapsed_ids.contains(&record.id) {
                store.constraints.add_correction(record);
            }
        }
    }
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
