//! Records what the clients on radars receive, as digests of their boxes.
//!
//! A global view is never stored, because the checker compares it with the saved cycles. Of the
//! partial views of one scope and cycle, each distinct track is stored once.

use std::{
    collections::BTreeMap,
    io,
    path::Path,
    sync::{Arc, Mutex, PoisonError},
};

use rustc_hash::FxHashSet;
use trackmesh_types::{Area, Cycle, EndedTrack, FixedPoint, Picture, Scope, TrackId};

use super::{
    Entry, EventLog, PictureDigest, PictureLog, Receipt, ViewRecord,
    digest::{compute_context_digest, compute_track_digest},
};

/// The tracks of a partial picture are remembered for this many cycles, to store them only once.
const FRAGMENT_LIFETIME_CYCLES: u64 = 10;

struct Writer {
    events: EventLog,
    pictures: PictureLog,
    stored_tracks: BTreeMap<(Cycle, Scope), FxHashSet<u64>>,
}

/// Records the views of one client. A clone serves another client, and writes to the same files.
pub struct ViewRecorder {
    writer: Arc<Mutex<Writer>>,
    /// The sorted IDs of the previous view.
    previous_ids: Vec<TrackId>,
}

impl Clone for ViewRecorder {
    fn clone(&self) -> Self {
        Self { writer: Arc::clone(&self.writer), previous_ids: Vec::new() }
    }
}

impl ViewRecorder {
    pub fn create(run_directory: &Path) -> io::Result<Self> {
        let writer = Writer {
            events: EventLog::create(run_directory, "views")?,
            pictures: PictureLog::create(run_directory, "views")?,
            stored_tracks: BTreeMap::new(),
        };
        Ok(Self { writer: Arc::new(Mutex::new(writer)), previous_ids: Vec::new() })
    }

    /// `area` is the box that the client asked for. Tracks outside it are not recorded.
    pub fn record_view(&mut self, receipt: &Receipt, area: Area) -> io::Result<()> {
        let Receipt { client, time, server, picture, changes } = receipt;
        let cursor = changes.get_cursor(picture);
        let is_in_box = |point: FixedPoint| area.is_none_or(|a| a.contains(point.into()));
        let tracks: Vec<_> = (picture.tracks.iter().filter(|track| is_in_box(track.position)))
            .map(|track| (track, compute_track_digest(track)))
            .collect();

        let ids = tracks.iter().map(|(track, _)| track.id).collect();
        let previous_ids = std::mem::replace(&mut self.previous_ids, ids);
        let was_shown = |end: &&EndedTrack| previous_ids.binary_search(&end.id).is_ok();
        let ended: Vec<_> = changes.ended.iter().filter(was_shown).copied().collect();
        let has_departed = |id: &TrackId| {
            self.previous_ids.binary_search(id).is_err() && ended.iter().all(|end| end.id != *id)
        };
        let departed = previous_ids.iter().copied().filter(has_departed).collect();
        let mut record = ViewRecord {
            server: *server,
            scope: picture.scope,
            cycle: cursor.sequence,
            client_cycle: cursor.cycle,
            picture_time: picture.time,
            area,
            reset: changes.reset,
            track_digest: tracks.iter().map(|&(_, digest)| digest).fold(0, u64::wrapping_add),
            context_digest: compute_context_digest(picture),
            ended,
            departed,
            fragment: None,
        };

        let writer = &mut *self.writer.lock().unwrap_or_else(PoisonError::into_inner);
        if record.scope != Scope::Global {
            let (cycle, scope) = (record.cycle, record.scope);
            writer.stored_tracks.retain(|&(old, _), _| old + FRAGMENT_LIFETIME_CYCLES > cycle);
            let stored = writer.stored_tracks.entry((cycle, scope)).or_default();
            let new_tracks: Vec<_> = (tracks.iter())
                .filter(|(_, digest)| stored.insert(*digest))
                .map(|&(track, _)| track.clone())
                .collect();
            if !new_tracks.is_empty() {
                let fragment =
                    Arc::new(Picture { tracks: new_tracks, ..Picture::create_empty(cycle, scope) });
                let digest = PictureDigest::compute(&fragment);
                writer.pictures.store(&fragment, digest)?;
                record.fragment = Some(digest);
            }
        }
        let entry = Entry::ViewReceived { client: *client, view: Box::new(record) };
        writer.events.append(*time, entry)?;
        writer.events.flush()
    }
}
