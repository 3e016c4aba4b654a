//! The in-memory disk of a root replica.

use std::sync::{Arc, mpsc};

use trackmesh_archive::{Archive, ArchiveReader, VirtualDrive};
use trackmesh_replication::FinishedJob;
use trackmesh_types::{ChangeLog, Cycle, Instant, NodeId, Picture};
use trackmesh_verify::recording::Entry;

use crate::entries::create_synced;

pub(crate) struct Disk {
    pub drive: VirtualDrive,
    /// The reader of the archive that was opened last.
    pub reader: Option<ArchiveReader>,
    sync_sender: mpsc::Sender<Entry>,
    syncs: mpsc::Receiver<Entry>,
}

impl Disk {
    pub fn new() -> Self {
        let (sync_sender, syncs) = mpsc::channel();
        Self { drive: VirtualDrive::default(), reader: None, sync_sender, syncs }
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

    /// Returns the job that has ended by `now`, and the log entries of its syncs.
    pub fn take_finished_job(
        &mut self,
        now: Instant,
    ) -> Option<(FinishedJob, impl Iterator<Item = Entry>)> {
        Some((self.drive.take_finished_job(now)?, self.syncs.try_iter()))
    }

    /// The syncs of an interrupted job are not logged. The next start repeats them.
    pub fn lose_power(&mut self, now: Instant, torn_seed: Option<u64>) {
        self.drive.lose_power(now, torn_seed);
        self.syncs.try_iter().for_each(drop);
    }

    /// Creates the archive at the first start of the replica, and opens it at each later one.
    pub fn open_archive(&mut self, node: NodeId) -> anyhow::Result<Archive> {
        let file_system = Arc::new(self.drive.file_system.clone());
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
