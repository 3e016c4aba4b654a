//! The in-memory disk of a root replica.

use std::sync::{Arc, mpsc};

use trackmesh_archive::{Archive, ArchiveReader, MemoryFileSystem};
use trackmesh_types::{ChangeLog, Cycle, NodeId, Picture};
use trackmesh_verify::recording::Entry;

use crate::entries::create_synced;

pub(crate) struct Disk {
    pub file_system: MemoryFileSystem,
    /// The reader of the archive that was opened last.
    pub reader: Option<ArchiveReader>,
    sync_sender: mpsc::Sender<Entry>,
    pub syncs: mpsc::Receiver<Entry>,
}

impl Disk {
    pub fn new() -> Self {
        let (sync_sender, syncs) = mpsc::channel();
        Self { file_system: MemoryFileSystem::new(), reader: None, sync_sender, syncs }
    }

    /// Returns the changes of the saved pictures from cycle `after` to `picture`.
    pub fn read_change_log(&self, after: Cycle, picture: &Picture) -> Option<ChangeLog> {
        let mut log = ChangeLog::default();
        for saved in self.reader.as_ref()?.iterate_pictures(after + 1, picture.cycle - 1) {
            log.record_picture(&*saved.ok()?);
        }
        log.record_picture(picture);
        Some(log)
    }

    /// Creates the archive at the first start of the replica, and opens it at each later one.
    pub fn open_archive(&mut self, node: NodeId) -> anyhow::Result<Archive> {
        let file_system = Arc::new(self.file_system.clone());
        let mut archive = match self.reader {
            None => Archive::create(file_system)?,
            Some(_) => Archive::open(file_system)?,
        };
        let sender = self.sync_sender.clone();
        archive.set_sync_observer(Box::new(move |synced| {
            // The receiver outlives the archive.
            let _ = sender.send(create_synced(node, &synced));
        }));
        self.reader = Some(archive.create_reader());
        Ok(archive)
    }
}
