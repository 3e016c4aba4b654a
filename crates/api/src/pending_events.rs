//! The events that wait in the data directory of a root until a majority has them in the audit log.

use std::{
    fs::{self, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use serde::{Deserialize, Serialize};
use trackmesh_archive::replace_file;
use trackmesh_types::{AuditEvent, Author, Edit};

use crate::credentials::generate_random_bytes;

const FILE_PREFIX: &str = "audit-";
const MAX_FILE_COUNT: usize = 10_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct PendingEvent {
    pub author: Author,
    event: AuditEvent,
    time_ms: i64,
}

impl PendingEvent {
    /// Takes the time from the wall clock.
    pub fn new(author: Author, event: AuditEvent) -> Self {
        let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
        Self { author, event, time_ms }
    }

    pub fn to_edit(&self) -> Edit {
        Edit::Record { event: self.event.clone(), event_time_ms: self.time_ms }
    }

    /// Returns the path of the file once it is synced.
    pub fn write_file(&self, directory: &Path) -> io::Result<PathBuf> {
        if list_event_files(directory)?.len() >= MAX_FILE_COUNT {
            return Err(io::Error::other(format!("{MAX_FILE_COUNT} events are pending")));
        }
        let nonce = hex::encode(generate_random_bytes::<8>());
        let path = directory.join(format!("{FILE_PREFIX}{}-{nonce}.json", self.time_ms));
        replace_file(&path, &serde_json::to_vec(self)?)?;
        // The root must be able to read the file of a command that ran under `sudo`.
        match fs::set_permissions(&path, Permissions::from_mode(0o644)) {
            // The root may already have saved the event.
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(path),
        }
    }
}

/// Returns the oldest first.
fn list_event_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        if name.to_str().is_some_and(|it| it.starts_with(FILE_PREFIX) && it.ends_with(".json")) {
            paths.push(directory.join(name));
        }
    }
    paths.sort();
    Ok(paths)
}

/// Returns the oldest events with their paths, and quarantines a damaged file.
pub fn read_event_files(
    directory: &Path,
    max_count: usize,
) -> io::Result<Vec<(PathBuf, PendingEvent)>> {
    let read_file = |path: PathBuf| {
        let event = serde_json::from_slice(&fs::read(&path).ok()?).inspect_err(|error| {
            tracing::error!(%error, path = %path.display(), "a pending audit event is damaged");
            let _ = fs::rename(&path, path.with_extension("damaged"));
        });
        Some((path, event.ok()?))
    };
    Ok(list_event_files(directory)?.into_iter().filter_map(read_file).take(max_count).collect())
}
