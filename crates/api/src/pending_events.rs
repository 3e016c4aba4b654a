//! The events that wait in the data directory of a root until a majority has them in the audit log.

use std::{
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use serde::{Deserialize, Serialize};
use trackmesh_archive::replace_file;
use trackmesh_types::{AuditEvent, Author, Edit};

use crate::credentials::generate_random_bytes;

const FILE_PREFIX: &str = "audit-";
const SUMMARY_EXTENSION: &str = "summary";
const MAX_PENDING_COUNT: usize = 10_000;
/// Holds the spare files, whose blocks an event can overwrite when the disk is full.
const SPARE_DIRECTORY: &str = "audit_reserve";
const SPARE_FILE_COUNT: usize = 64;
const SPARE_FILE_BYTES: usize = 4096;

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
        self.create_file(directory, "json")
    }

    /// Like `write_file`, for an event that is not submitted until `close_summary_file`.
    pub(crate) fn create_summary_file(&self, directory: &Path) -> io::Result<PathBuf> {
        self.create_file(directory, SUMMARY_EXTENSION)
    }

    /// Overwrites the result of `create_summary_file` in place, which allocates no block. It does not
    /// sync, so a power loss can leave an earlier summary.
    pub(crate) fn overwrite_summary_file(&self, path: &Path) -> io::Result<()> {
        File::options().write(true).open(path)?.write_all(&self.encode_block()?)
    }

    fn encode_block(&self) -> io::Result<Vec<u8>> {
        let mut content = serde_json::to_vec(self)?;
        content.resize(content.len().next_multiple_of(SPARE_FILE_BYTES), b' ');
        Ok(content)
    }

    fn create_file(&self, directory: &Path, extension: &str) -> io::Result<PathBuf> {
        if list_event_files(directory, "json")?.len() >= MAX_PENDING_COUNT {
            return Err(io::Error::other(format!("{MAX_PENDING_COUNT} events are pending")));
        }
        let nonce = hex::encode(generate_random_bytes::<8>());
        let path = directory.join(format!("{FILE_PREFIX}{}-{nonce}.{extension}", self.time_ms));
        let content = self.encode_block()?;
        replace_file(&path, &content)
            .or_else(|error| overwrite_spare_file(directory, &path, content).map_err(|_| error))?;
        // The root must be able to read the file of a command that ran under `sudo`.
        match fs::set_permissions(&path, Permissions::from_mode(0o644)) {
            // The root may already have saved the event.
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(path),
        }
    }
}

/// Makes the summary in `path` a pending event. After a failure, the next start does that.
pub fn close_summary_file(path: &Path) {
    if let Err(error) = fs::rename(path, path.with_extension("json")) {
        tracing::warn!(%error, path = %path.display(), "cannot close a summary of archive reads");
    }
}

/// Closes the summaries that an earlier process has left.
pub fn close_summary_files(directory: &Path) {
    let paths = list_event_files(directory, SUMMARY_EXTENSION).unwrap_or_default();
    paths.iter().for_each(|path| close_summary_file(path));
}

/// Creates the missing spare files, as far as the disk has room.
pub fn create_spare_files(directory: &Path) -> io::Result<()> {
    let directory = directory.join(SPARE_DIRECTORY);
    if !directory.exists() {
        fs::create_dir(&directory)?;
    }
    let paths = (0..SPARE_FILE_COUNT).map(|index| directory.join(index.to_string()));
    for path in paths.filter(|path| !path.exists()) {
        let temporary_path = directory.join("new");
        fs::write(&temporary_path, [b' '; SPARE_FILE_BYTES])?;
        fs::rename(temporary_path, path)?;
    }
    Ok(())
}

/// Turns a spare file into the file `path`, which allocates no block.
fn overwrite_spare_file(directory: &Path, path: &Path, mut content: Vec<u8>) -> io::Result<()> {
    let (spare_directory, temporary_path) =
        (directory.join(SPARE_DIRECTORY), path.with_extension("tmp"));
    // The rename claims the file, also against a command in another process.
    let claim_file =
        |index: usize| fs::rename(spare_directory.join(index.to_string()), &temporary_path).is_ok();
    if content.len() > SPARE_FILE_BYTES || !(0..SPARE_FILE_COUNT).any(claim_file) {
        let _ = fs::remove_file(&temporary_path);
        return Err(io::ErrorKind::StorageFull.into());
    }
    content.resize(SPARE_FILE_BYTES, b' ');
    let mut file = File::options().write(true).open(&temporary_path)?;
    file.write_all(&content)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    File::open(directory)?.sync_all()
}

/// Returns the oldest first.
fn list_event_files(directory: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        if name.to_str().is_some_and(|it| it.starts_with(FILE_PREFIX) && it.ends_with(extension)) {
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
    Ok(list_event_files(directory, "json")?
        .into_iter()
        .filter_map(read_file)
        .take(max_count)
        .collect())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use trackmesh_types::AuthorKind;

    use super::*;

    #[test]
    fn events_take_the_blocks_of_the_spare_files_until_none_is_left() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        create_spare_files(directory).unwrap();
        let read_inode = |path: &Path| fs::metadata(path).unwrap().ino();
        let first_inode = read_inode(&directory.join(SPARE_DIRECTORY).join("0"));
        let write_event = |index: usize| {
            let event = AuditEvent::new("archive.export", index.to_string());
            let event = PendingEvent::new(Author::new(AuthorKind::User, "anna"), event);
            let path = directory.join(format!("{FILE_PREFIX}{index:03}.json"));
            overwrite_spare_file(directory, &path, serde_json::to_vec(&event).unwrap())
        };
        (0..SPARE_FILE_COUNT).try_for_each(write_event).unwrap();
        assert_eq!(write_event(SPARE_FILE_COUNT).unwrap_err().kind(), io::ErrorKind::StorageFull);
        let events = read_event_files(directory, usize::MAX).unwrap();
        assert_eq!(read_inode(&events[0].0), first_inode);
        let subjects = events.iter().map(|(_, it)| it.event.subject.parse::<usize>().unwrap());
        assert!(subjects.eq(0..SPARE_FILE_COUNT));
        create_spare_files(directory).unwrap();
        write_event(SPARE_FILE_COUNT).unwrap();
    }
}
