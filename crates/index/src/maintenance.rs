//! Keeps one index file for each sealed segment, and no other file.

use std::{
    collections::HashSet,
    ffi::OsString,
    fs, io,
    path::Path,
    sync::mpsc::{self, RecvTimeoutError, Sender},
    thread,
    time::{Duration, Instant},
};

use trackmesh_archive::SegmentKey;

use crate::{
    file::Selection,
    store::{ArchiveIndex, format_file_name, lower_thread_priority},
};

/// A pass builds for at most this long, so that new segments come before an old backlog.
const PASS_INTERVAL: Duration = Duration::from_secs(30);
/// The indexes of earlier epochs are built on request, and are not told of the retention.
const EARLIER_EPOCH_LIFETIME: Duration = Duration::from_secs(86_400);

/// The thread ends after its pass once this is dropped.
pub struct IndexMaintenance {
    _sender: Sender<()>,
}

pub fn spawn_maintenance(index: ArchiveIndex) -> io::Result<IndexMaintenance> {
    let (_sender, receiver) = mpsc::channel();
    let run = move || {
        index.restore_timeline();
        lower_thread_priority();
        let (mut has_failed, mut cleanup_time) = (false, Instant::now());
        loop {
            let deadline = Instant::now() + PASS_INTERVAL;
            if cleanup_time <= Instant::now() {
                cleanup_time += EARLIER_EPOCH_LIFETIME;
                index.remove_earlier_epochs();
            }
            let result = index.update_files(deadline);
            if let (Err(error), false) = (&result, has_failed) {
                tracing::warn!(%error, "cannot index the archive, so searches are slower");
            }
            has_failed = result.is_err();
            let timeout = deadline.saturating_duration_since(Instant::now());
            if receiver.recv_timeout(timeout) != Err(RecvTimeoutError::Timeout) {
                return;
            }
        }
    };
    thread::Builder::new().name("index".into()).spawn(run)?;
    Ok(IndexMaintenance { _sender })
}

impl ArchiveIndex {
    /// Tells the archive which cycles its unchecked segments hold.
    pub fn restore_timeline(&self) {
        for key in self.reader.list_segments().iter().flatten().rev() {
            if let Some(index) = self.read_file(key, Selection::NoLegs) {
                let cycles: Vec<_> = index.moments.iter().map(|moment| moment.cycle).collect();
                self.reader.record_segment_cycles(key, &cycles);
            }
        }
    }

    /// Removes the files of no segment, and builds the missing ones until `deadline`, newest first.
    pub fn update_files(&self, deadline: Instant) -> io::Result<()> {
        // A search can write a file at any time, and a later listing of the segments includes it.
        let mut names = list_names(&self.directory);
        let keys = self.reader.list_segments().map_err(io::Error::other)?;
        let is_missing = |key: &SegmentKey| {
            key.is_sealed && !names.remove(&OsString::from(format_file_name(key)))
        };
        let missing: Vec<_> = keys.into_iter().rev().filter(is_missing).collect();
        // A search may just have renamed its temporary file.
        names.iter().for_each(|name| drop(fs::remove_file(self.directory.join(name))));
        for key in missing.iter().take_while(|_| Instant::now() < deadline) {
            match self.build_index(key) {
                Ok(index) => self.write_file(key, &index)?,
                // The archive reports a damaged segment, and refills it.
                Err(error) => tracing::debug!(%error, ?key, "cannot index a segment"),
            }
        }
        Ok(())
    }

    fn remove_earlier_epochs(&self) {
        let Some(parent) = self.directory.parent() else { return };
        let paths = list_names(parent).into_iter().map(|name| parent.join(name));
        for path in paths.filter(|path| *path != self.directory) {
            if let Err(error) = fs::remove_dir_all(&path) {
                tracing::warn!(%error, path = %path.display(), "cannot remove an old index");
            }
        }
    }
}

fn list_names(directory: &Path) -> HashSet<OsString> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.map(|entry| entry.file_name()).collect()
}
