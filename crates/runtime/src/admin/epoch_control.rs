//! Begins epochs in the archive of a running root, and restarts the root on a new pin.
//!
//! The epoch of a process is constant, so no state of one epoch can reach another.

use std::{
    env, fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use trackmesh_archive::{Archive, StoredEpochs};
use trackmesh_replication::EpochBranch;
use trackmesh_types::{Cycle, EpochId};

use crate::restart::restart_program;

/// Names the epoch that the previous program of this process has begun. No disk image replays it.
const BRANCHED_EPOCH_VARIABLE: &str = "TRACKMESH_BRANCHED_EPOCH";

/// Returns whether this is the first start on `epoch` after its beginning.
pub(crate) fn is_branched_epoch(epoch: EpochId) -> bool {
    env::var(BRANCHED_EPOCH_VARIABLE).is_ok_and(|text| text == epoch.to_string())
}

/// Where a file is, or would be created. Two processes can reach one directory by different paths.
#[derive(Debug, Serialize, Deserialize)]
pub struct FileLocation {
    pub path: PathBuf,
    /// The device and the inode of the parent of `path`.
    directory: Option<(u64, u64)>,
}

impl FileLocation {
    pub fn from_path(path: &Path) -> Self {
        let path = std::path::absolute(path).unwrap_or_else(|_| path.to_owned());
        let metadata = path.parent().and_then(|parent| fs::metadata(parent).ok());
        Self { directory: metadata.map(|it| (it.dev(), it.ino())), path }
    }

    pub fn is_same_file(&self, other: &Self) -> bool {
        (self.directory, self.path.file_name()) == (other.directory, other.path.file_name())
    }
}

/// What a root has taken from its configuration at its start.
#[derive(Debug, Serialize, Deserialize)]
pub struct RootSetup {
    pub epoch_file: FileLocation,
    pub has_backbone: bool,
}

pub struct EpochControl {
    epoch_file: PathBuf,
    has_backbone: bool,
    epoch: EpochId,
    stored_epochs: StoredEpochs,
    branched_epoch: Mutex<Option<EpochId>>,
    is_restart_requested: AtomicBool,
    is_stop_requested: Arc<AtomicBool>,
}

impl EpochControl {
    pub(crate) fn new(
        archive: &Archive,
        epoch_file: PathBuf,
        has_backbone: bool,
        is_stop_requested: Arc<AtomicBool>,
    ) -> Self {
        Self {
            epoch_file,
            has_backbone,
            epoch: archive.get_epoch(),
            stored_epochs: archive.get_stored_epochs(),
            branched_epoch: Mutex::default(),
            is_restart_requested: AtomicBool::new(false),
            is_stop_requested,
        }
    }

    pub(super) fn describe_setup(&self) -> RootSetup {
        RootSetup {
            epoch_file: FileLocation::from_path(&self.epoch_file),
            has_backbone: self.has_backbone,
        }
    }

    pub(super) fn mark_resize(&self) -> Result<(), String> {
        self.stored_epochs.mark_resize(self.epoch).map_err(|error| error.to_string())
    }

    pub(super) fn begin_epoch(
        &self,
        branch: &EpochBranch,
        saved_cycle: Option<Cycle>,
    ) -> Result<(), String> {
        let mut branched_epoch = self.branched_epoch.lock().unwrap_or_else(PoisonError::into_inner);
        // Only the ID of a recovered epoch suspends the users, and c7adeaa chooses no such ID.
        if !branch.id.is_recovered()
            && !self.stored_epochs.is_retired(self.epoch).map_err(|error| error.to_string())?
        {
            return Err(format!(
                "epoch {} is not retired; run `root recover` of the replica's release",
                self.epoch
            ));
        }
        self.stored_epochs
            .begin_epoch(self.epoch, branch, saved_cycle)
            .map_err(|error| error.to_string())?;
        tracing::warn!(parent = %self.epoch, epoch = %branch.id, "began an epoch");
        *branched_epoch = Some(branch.id);
        Ok(())
    }

    pub(super) fn request_restart(&self) {
        tracing::info!("restarting on a new pin");
        self.is_restart_requested.store(true, Ordering::SeqCst);
        self.is_stop_requested.store(true, Ordering::SeqCst);
    }

    /// Call it after the node has stopped. Returns only on an error, or if no restart was requested.
    pub(crate) fn restart_if_requested(&self) -> anyhow::Result<()> {
        if !self.is_restart_requested.load(Ordering::SeqCst) {
            return Ok(());
        }
        let branched_epoch = *self.branched_epoch.lock().unwrap_or_else(PoisonError::into_inner);
        let epoch_text = branched_epoch.map(|id| id.to_string()).unwrap_or_default();
        restart_program(&[(BRANCHED_EPOCH_VARIABLE, epoch_text)])
            .context("cannot restart on the new epoch")
    }
}
