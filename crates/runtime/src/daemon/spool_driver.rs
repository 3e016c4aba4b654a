//! Runs the spool of partial pictures on its own worker, so that no disk delays the node.

use std::{
    os::unix::fs::DirBuilderExt,
    path::PathBuf,
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc::{self, Receiver, SyncSender},
    },
};

use trackmesh_archive::{ArchiveReader, DiskFileSystem};
use trackmesh_node::{Input, SpoolInput};
use trackmesh_replication::GroupStatus;
use trackmesh_spool::{MAX_MISSED_CYCLE_COUNT, Spool, SpoolRole};
use trackmesh_types::{NodeId, SegmentId, SpoolContact, SpoolStatus};

use super::late_alarms::LateAlarmReporter;
use crate::request::RequestSender;

/// While the disk is this many tasks behind, further inputs are dropped.
const MAX_PENDING_COUNT: usize = 256;
/// The same for pictures, which take much more memory.
const MAX_PENDING_PICTURE_COUNT: usize = 16;

/// What only the spool of a root has.
pub struct RootSpool {
    /// Its retention applies to the spool too.
    archive: ArchiveReader,
    reporter: LateAlarmReporter,
    unreadable_segments: Receiver<SegmentId>,
}

impl RootSpool {
    /// Also returns the sender of the segments that another thread has failed to read.
    pub fn new(archive: ArchiveReader, requests: RequestSender) -> (Self, SyncSender<SegmentId>) {
        let (sender, unreadable_segments) = mpsc::sync_channel(MAX_PENDING_PICTURE_COUNT);
        let reporter = LateAlarmReporter::new(archive.clone(), requests);
        (Self { archive, reporter, unreadable_segments }, sender)
    }

    fn prepare_cycle(&mut self, spool: &mut Spool, contact: &SpoolContact) {
        if contact.saved_time.is_some() {
            let cycle = self.archive.get_expiry_cycle();
            spool.set_expiry_time(cycle.0.saturating_sub_signed(contact.cycle_offset_s));
        }
        for id in self.unreadable_segments.try_iter().take(MAX_PENDING_PICTURE_COUNT) {
            // The spool records the outcome.
            let _ = spool.read_segment(id);
        }
        if contact.is_global {
            self.reporter.report_segments(spool);
        }
    }
}

/// Each pending task holds one reference.
pub struct SpoolDriver {
    node: NodeId,
    role: SpoolRole,
    directory: PathBuf,
    root: Option<Mutex<RootSpool>>,
    /// `None` until the directory has been read.
    spool: Mutex<Option<Spool>>,
    /// Each pending picture holds one reference.
    picture_token: Arc<()>,
    is_idle: AtomicBool,
    status: Mutex<SpoolStatus>,
    /// The newest saved cycle that `status` accounts for.
    saved_cycle: AtomicU64,
    /// The pictures that did not reach `spool`.
    dropped_count: AtomicU64,
}

impl SpoolDriver {
    pub fn new(
        node: NodeId,
        directory: PathBuf,
        limit_bytes: u64,
        root: Option<RootSpool>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node,
            role: if root.is_some() { SpoolRole::Root } else { SpoolRole::Radar { limit_bytes } },
            is_idle: (root.is_none() && !directory.exists()).into(),
            status: SpoolStatus { is_incomplete: root.is_some(), ..Default::default() }.into(),
            saved_cycle: AtomicU64::default(),
            directory,
            root: root.map(Mutex::new),
            spool: Mutex::default(),
            picture_token: Arc::default(),
            dropped_count: AtomicU64::default(),
        })
    }

    /// Returns the blocking work for `input`, unless there is none or the worker is too far behind.
    pub fn prepare_task(
        self: &Arc<Self>,
        input: SpoolInput,
    ) -> Option<impl FnOnce() -> Option<Input<'static>> + use<>> {
        let is_picture = matches!(input, SpoolInput::Picture(_));
        if is_picture && Arc::strong_count(&self.picture_token) > MAX_PENDING_PICTURE_COUNT {
            self.dropped_count.fetch_add(1, Relaxed);
            return None;
        }
        if !is_picture
            && (self.is_idle.load(Relaxed) || Arc::strong_count(self) > MAX_PENDING_COUNT)
        {
            return None;
        }
        let (driver, token) = (self.clone(), is_picture.then(|| self.picture_token.clone()));
        Some(move || {
            let _token = token;
            driver.handle_input(input)
        })
    }

    /// A root must confirm no segment that it has written into the mount point of an absent disk.
    fn open_spool(&self) -> std::io::Result<Spool> {
        let files = DiskFileSystem::new(&self.directory);
        let files = if self.root.is_some() { files.with_pinned_root() } else { files };
        if self.root.is_some() && !self.directory.exists() {
            // It would pin its directory only with the first segment. A full disk must not stop it.
            let _ = std::fs::DirBuilder::new().mode(0o750).create(&self.directory);
        }
        Spool::open(self.node, self.role, Arc::new(files))
    }

    fn handle_input(&self, input: SpoolInput) -> Option<Input<'static>> {
        let mut spool = self.spool.lock().unwrap_or_else(PoisonError::into_inner);
        if spool.is_none() {
            let log_error = |error: &_| tracing::warn!(%error, "cannot read the spool");
            *spool = self.open_spool().inspect_err(log_error).ok();
        }
        let Some(spool) = spool.as_mut() else {
            self.dropped_count.fetch_add(matches!(input, SpoolInput::Picture(_)).into(), Relaxed);
            return None;
        };
        let mut saved_cycle = None;
        match input {
            SpoolInput::Picture(picture) => spool.record_picture(&picture),
            SpoolInput::Packet { origin, bytes } => spool.handle_message(origin, &bytes),
            SpoolInput::Contact(contact) => {
                if let Some(root) = &self.root {
                    root.lock()
                        .unwrap_or_else(PoisonError::into_inner)
                        .prepare_cycle(spool, &contact);
                }
                saved_cycle =
                    contact.saved_time.map(|it| it.saturating_add_signed(contact.cycle_offset_s));
                spool.begin_cycle(contact);
            }
        }
        let packets = spool.take_packets();
        self.is_idle.store(spool.is_idle(), Relaxed);
        *self.status.lock().unwrap_or_else(PoisonError::into_inner) = spool.get_status();
        saved_cycle.inspect(|&cycle| self.saved_cycle.store(cycle, Relaxed));
        (!packets.is_empty()).then_some(Input::SpoolPackets(packets))
    }

    /// Makes the roots whose segments this one awaits sources of its history.
    pub fn extend_group_status(&self, status: &mut GroupStatus) {
        let last_cycle = self.saved_cycle.load(Relaxed).saturating_add(MAX_MISSED_CYCLE_COUNT);
        let mut spool = self.get_status();
        // The replica has returned from an absence, which the spool notices only in its next cycle.
        if status.replica.newest_saved_cycle.is_some_and(|cycle| cycle.0 > last_cycle) {
            spool.awaited_roots.extend(&status.reachable);
        }
        spool.extend_replica_status(&mut status.replica);
        if !spool.awaited_roots.is_empty() {
            status.replica.is_only_checking = false;
            let sources = status.history_sources.get_or_insert_default();
            sources.extend(spool.awaited_roots);
            sources.sort_unstable();
            sources.dedup();
        }
    }

    pub fn get_status(&self) -> SpoolStatus {
        let mut status = self.status.lock().unwrap_or_else(PoisonError::into_inner).clone();
        status.lost_picture_count += self.dropped_count.load(Relaxed);
        status
    }
}
