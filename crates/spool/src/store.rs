//! The index of the sealed segments of one node.

use std::{collections::BTreeSet, io, ops::Bound, sync::Arc};

use trackmesh_archive::FileSystem;
use trackmesh_types::SegmentId;
use trackmesh_wire::messages::spool::SegmentRange;

use crate::files::{format_path, list_segments, read_segment};

/// The spool leaves this much of its disk to the archive and the boot counter.
const RESERVED_DISK_BYTES: u64 = 64 << 20;

pub struct Store {
    pub files: Arc<dyn FileSystem>,
    ids: BTreeSet<SegmentId>,
    byte_count: u64,
}

impl Store {
    pub fn open(files: Arc<dyn FileSystem>) -> io::Result<Self> {
        let ids = BTreeSet::from_iter(list_segments(files.as_ref(), 0..=u64::MAX)?);
        let byte_count = ids.iter().map(|id| u64::from(id.byte_count)).sum();
        Ok(Self { files, ids, byte_count })
    }

    pub fn get_ids(&self) -> &BTreeSet<SegmentId> {
        &self.ids
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn iterate_range(&self, [start, end]: SegmentRange) -> impl Iterator<Item = SegmentId> {
        let start = start.map_or(Bound::Unbounded, Bound::Included);
        self.ids.range((start, end.map_or(Bound::Unbounded, Bound::Excluded))).copied()
    }

    pub fn check_free_space(&self) -> io::Result<()> {
        match self.files.get_free_bytes() {
            Some(..RESERVED_DISK_BYTES) => Err(io::ErrorKind::StorageFull.into()),
            _ => Ok(()),
        }
    }

    pub fn write_segment(&mut self, id: SegmentId, bytes: &[u8]) -> io::Result<()> {
        self.files.write_file_atomically(&format_path(id), bytes)?;
        self.insert_id(id);
        Ok(())
    }

    /// Makes the synced file at `path` the segment `id`.
    pub fn adopt_file(&mut self, path: &str, id: SegmentId) -> io::Result<()> {
        self.files.rename_file(path, &format_path(id))?;
        self.insert_id(id);
        Ok(())
    }

    fn insert_id(&mut self, id: SegmentId) {
        if self.ids.insert(id) {
            self.byte_count += u64::from(id.byte_count);
        }
    }

    /// Deletes the segment if it is damaged or has vanished, so that a root fetches it again.
    pub fn read_segment(&mut self, id: SegmentId) -> io::Result<Vec<u8>> {
        read_segment(self.files.as_ref(), id).inspect_err(|error| {
            if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::NotFound) {
                self.remove_segment(id);
            }
        })
    }

    pub fn remove_segment(&mut self, id: SegmentId) {
        if self.ids.remove(&id) {
            self.byte_count -= u64::from(id.byte_count);
            if let Err(error) = self.files.remove_file(&format_path(id)) {
                tracing::warn!(%error, "cannot delete a segment of the spool");
            }
        }
    }
}
