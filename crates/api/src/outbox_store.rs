//! The file in which a radar keeps its crew's changes until the root tier has saved or refused them.

use std::{fs, io, path::PathBuf, sync::Mutex};

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use trackmesh_archive::replace_file;
use trackmesh_types::{
    Annotations, CREW_CHANGE_WINDOW, CrewAnswer, CrewChange, CrewChangeId, CrewOutcome, Cycle,
    MarkFields, MarkPatch, TrackId,
};

use crate::{NodeRequest, backlog::lock_mutex};

pub const MAX_PENDING_COUNT: usize = 200;
/// Of the saved changes, and of the others that the crew has not dismissed.
const MAX_FINISHED_COUNTS: [usize; 2] = [50, 1000];

#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub change: CrewChange,
    /// The Unix second at which the radar took the change.
    pub time: i64,
    /// Of the client's `Change-Id`.
    pub nonce: Option<u64>,
    /// `None` while the change is pending.
    pub outcome: Option<CrewOutcome>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Contents {
    pub max_id: CrewChangeId,
    /// In the order of their IDs.
    pub entries: Vec<Entry>,
}

impl Contents {
    pub fn list_pending(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| entry.outcome.is_none())
    }

    pub fn list_window(&self) -> Vec<CrewChange> {
        self.list_pending().take(CREW_CHANGE_WINDOW).map(|entry| entry.change.clone()).collect()
    }

    /// Returns the mark of `track` that the crew knows: that of `annotations`, with its own changes
    /// after `revision_cycle`.
    pub fn compute_known_mark(
        &self,
        track: TrackId,
        annotations: &Annotations,
        revision_cycle: Cycle,
    ) -> MarkFields {
        let saved = annotations.marks.find_record(track.0).map(|mark| mark.fields.clone());
        let is_later = |entry: &&Entry| {
            let outcome = entry.outcome.as_ref();
            outcome.is_none_or(|it| it.find_cycle() > Some(revision_cycle))
        };
        let own_entries = self.entries.iter().filter(|entry| entry.change.track == track);
        own_entries.filter(is_later).fold(saved.unwrap_or_default(), |fields, entry| {
            entry.change.changes.clone().unwrap_or_else(MarkPatch::create_removal).apply_to(&fields)
        })
    }

    pub fn record_answer(&mut self, answer: CrewAnswer) {
        self.max_id = self.max_id.max(answer.max_id);
        for (id, outcome) in answer.outcomes {
            if let Some(entry) = self.entries.iter_mut().find(|entry| entry.change.id == id) {
                entry.outcome.get_or_insert(outcome);
            }
        }
        let mut counts = [0; 2];
        self.entries.reverse();
        self.entries.retain(|entry| {
            entry
                .outcome
                .as_ref()
                .map(|outcome| usize::from(!matches!(outcome, CrewOutcome::Saved(_))))
                .is_none_or(|index| {
                    counts[index] += 1;
                    counts[index] <= MAX_FINISHED_COUNTS[index]
                })
        });
        self.entries.reverse();
    }
}

pub struct Outbox {
    file: Mutex<OutboxFile>,
    /// As synced. An unreadable file is never overwritten, and refuses every request.
    pub contents: watch::Sender<Result<Contents, String>>,
}

impl Outbox {
    pub fn open(path: PathBuf) -> Self {
        let file = OutboxFile(path);
        let contents = file.read_contents().map_err(|error| error.to_string());
        let contents = contents.inspect_err(|error| tracing::error!("{error}"));
        Self { file: Mutex::new(file), contents: watch::Sender::new(contents) }
    }

    /// Tells the node which changes to send.
    pub fn send_window(&self, send_request: impl Fn(NodeRequest)) {
        if let Ok(contents) = &*self.contents.borrow() {
            send_request(NodeRequest::CrewChanges(contents.list_window()));
        }
    }

    pub fn get_contents(&self) -> io::Result<Contents> {
        self.contents.borrow().clone().map_err(io::Error::other)
    }

    /// Blocks until the result of `update` is synced. Only then does the node learn of it.
    pub fn update_contents<T>(
        &self,
        send_request: impl Fn(NodeRequest),
        update: impl FnOnce(&mut Contents) -> T,
    ) -> io::Result<T> {
        let file = lock_mutex(&self.file);
        let mut contents = self.get_contents()?;
        let result = update(&mut contents);
        file.write_contents(&contents)?;
        drop(self.contents.send_replace(Ok(contents)));
        self.send_window(send_request);
        Ok(result)
    }
}

struct OutboxFile(PathBuf);

impl OutboxFile {
    /// A missing file is an empty outbox.
    fn read_contents(&self) -> io::Result<Contents> {
        let result = match fs::read(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Contents::default()),
            result => result.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        result.map_err(|error| self.describe_error("read", error))
    }

    /// Returns once `contents` is synced.
    fn write_contents(&self, contents: &Contents) -> io::Result<()> {
        let result = replace_file(&self.0, &serde_json::to_vec(contents)?);
        result.map_err(|error| self.describe_error("write", error))
    }

    fn describe_error(&self, verb: &str, error: io::Error) -> io::Error {
        io::Error::other(format!("cannot {verb} the outbox {}: {error}", self.0.display()))
    }
}
