//! Runs the spool of partial pictures on its own worker, so that no disk delays the node.

use std::{
    path::PathBuf,
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use trackmesh_archive::{ArchiveReader, DiskFileSystem};
use trackmesh_node::{Input, SpoolInput};
use trackmesh_spool::{Spool, SpoolRole};
use trackmesh_types::{NodeId, SpoolStatus};

/// While the disk is this many tasks behind, further inputs are dropped.
const MAX_PENDING_COUNT: usize = 256;
/// The same for pictures, which take much more memory.
const MAX_PENDING_PICTURE_COUNT: usize = 16;

/// Each pending task holds one reference.
pub struct SpoolDriver {
    node: NodeId,
    role: SpoolRole,
    directory: PathBuf,
    /// On a root. Its retention applies to the spool too.
    archive: Option<ArchiveReader>,
    /// `None` until the directory has been read.
    spool: Mutex<Option<Spool>>,
    /// Each pending picture holds one reference.
    picture_token: Arc<()>,
    is_idle: AtomicBool,
    status: Mutex<SpoolStatus>,
    /// The pictures that did not reach `spool`.
    dropped_count: AtomicU64,
}

impl SpoolDriver {
    pub fn new(
        node: NodeId,
        directory: PathBuf,
        limit_bytes: u64,
        archive: Option<ArchiveReader>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node,
            role: if archive.is_some() {
                SpoolRole::Root
            } else {
                SpoolRole::Radar { limit_bytes }
            },
            is_idle: (archive.is_none() && !directory.exists()).into(),
            directory,
            archive,
            spool: Mutex::default(),
            picture_token: Arc::default(),
            status: Mutex::default(),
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

    fn handle_input(&self, input: SpoolInput) -> Option<Input<'static>> {
        let mut spool = self.spool.lock().unwrap_or_else(PoisonError::into_inner);
        if spool.is_none() {
            let files = Arc::new(DiskFileSystem::new(&self.directory));
            let log_error = |error: &_| tracing::warn!(%error, "cannot read the spool");
            *spool = Spool::open(self.node, self.role, files).inspect_err(log_error).ok();
        }
        let Some(spool) = spool.as_mut() else {
            self.dropped_count.fetch_add(matches!(input, SpoolInput::Picture(_)).into(), Relaxed);
            return None;
        };
        match input {
            SpoolInput::Picture(picture) => spool.record_picture(&picture),
            SpoolInput::Packet { origin, bytes } => spool.handle_message(origin, &bytes),
            SpoolInput::Contact(contact) => {
                if let Some(archive) = &self.archive {
                    let cycle = archive.get_expiry_cycle();
                    spool.set_expiry_time(cycle.0.saturating_sub_signed(contact.cycle_offset_s));
                }
                spool.begin_cycle(contact);
            }
        }
        let packets = spool.take_packets();
        self.is_idle.store(spool.is_idle(), Relaxed);
        *self.status.lock().unwrap_or_else(PoisonError::into_inner) = spool.get_status();
        (!packets.is_empty()).then_some(Input::SpoolPackets(packets))
    }

    pub fn get_status(&self) -> SpoolStatus {
        let mut status = *self.status.lock().unwrap_or_else(PoisonError::into_inner);
        status.lost_picture_count += self.dropped_count.load(Relaxed);
        status
    }
}
