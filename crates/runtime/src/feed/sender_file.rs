//! The sender of each radar ID of a feed, kept across the restarts of its node.

use std::{
    fs, io,
    path::{Path, PathBuf},
    thread::{self, JoinHandle},
};

use anyhow::Context;
use trackmesh_ingest::message::SenderKey;

use crate::boot::replace_file;

const FILE_NAME: &str = "senders.json";

pub struct SenderFile {
    path: PathBuf,
    /// The content of the file, by sensor index.
    pub keys: Vec<SenderKey>,
    /// Returns the keys that it has written.
    pub(super) pending_write: Option<JoinHandle<io::Result<Vec<SenderKey>>>>,
}

impl SenderFile {
    /// A missing or unreadable file means no senders.
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let keys = fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
        let keys = keys.unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, path = %path.display(), "cannot read the senders of the radar IDs");
            }
            Vec::new()
        });
        Self { path, keys, pending_write: None }
    }

    /// Starts to write `keys` on a thread, unless they are stored or another write is pending.
    /// Returns the error of the last write, which the next call repeats.
    pub fn store_keys(&mut self, keys: Vec<SenderKey>) -> anyhow::Result<()> {
        let describe_error = || format!("cannot write {}", self.path.display());
        if let Some(write) = self.pending_write.take_if(|write| write.is_finished()) {
            self.keys =
                write.join().expect("a write does not panic").with_context(describe_error)?;
        }
        if self.pending_write.is_none() && keys != self.keys {
            let (path, bytes) = (self.path.clone(), serde_json::to_vec(&keys)?);
            let write = move || replace_file(&path, &bytes).map(|()| keys);
            let builder = thread::Builder::new().name("senders".into());
            self.pending_write = Some(builder.spawn(write).with_context(describe_error)?);
        }
        Ok(())
    }
}
