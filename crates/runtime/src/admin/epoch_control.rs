//! Begins epochs in the archive of a running root, and restarts the root on a new pin.
//!
//! The epoch of a process is constant, so no state of one epoch can reach another.

use std::{
    env,
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
};

use anyhow::Context;
use trackmesh_archive::{Archive, StoredEpochs};
use trackmesh_replication::EpochBranch;
use trackmesh_types::EpochId;

use crate::restart::restart_program;

/// Names the epoch that the previous program of this process has begun. No disk image replays it.
const BRANCHED_EPOCH_VARIABLE: &str = "TRACKMESH_BRANCHED_EPOCH";

/// Returns whether this is the first start on `epoch` after its beginning.
pub(crate) fn is_branched_epoch(epoch: EpochId) -> bool {
    env::var(BRANCHED_EPOCH_VARIABLE).is_ok_and(|text| text == epoch.to_string())
}

pub struct EpochControl {
    epoch: EpochId,
    stored_epochs: StoredEpochs,
    branched_epoch: Mutex<Option<EpochId>>,
    is_restart_requested: AtomicBool,
    is_stop_requested: Arc<AtomicBool>,
}

impl EpochControl {
    pub(crate) fn new(archive: &Archive, is_stop_requested: Arc<AtomicBool>) -> Self {
        Self {
            epoch: archive.get_epoch(),
            stored_epochs: archive.get_stored_epochs(),
            branched_epoch: Mutex::default(),
            is_restart_requested: AtomicBool::new(false),
            is_stop_requested,
        }
    }

    pub(super) fn begin_epoch(&self, branch: &EpochBranch) -> Result<(), String> {
        let mut branched_epoch = self.branched_epoch.lock().unwrap_or_else(PoisonError::into_inner);
        self.stored_epochs.begin_epoch(self.epoch, branch).map_err(|error| error.to_string())?;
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
