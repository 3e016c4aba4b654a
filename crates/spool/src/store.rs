//! The index of the sealed segments of one node.

use std::{collections::BTreeSet, io, ops::Bound, sync::Arc};

use trackmesh_archive::FileSystem;
use trackmesh_types::SegmentId;
use trackmesh_wire::messages::spool::SegmentRange;

use crate::{
    files::{format_path, list_segments, read_segment},
    markers::MarkerSet,
};

/// The spool leaves this much of its disk to the archive and the boot counter.
const RESERVED_DISK_BYTES: u64 = 64 << 20;

pub struct Store {
    pub files: Arc<dyn FileSystem>,
    ids: BTreeSet<SegmentId>,
    byte_count: u64,
    /// Not in `ids`. Their files stay until an intact copy replaces them.
    damaged_ids: BTreeSet<SegmentId>,
    /// The segments that reads have found to be damaged or absent, until the spool takes them.
    pub lost_ids: Vec<SegmentId>,
    /// On a root: the segments that roots have recorded, until their alarms are saved. Each copy of
    /// such a segment inherits the marker, since the recording root can leave the tier.
    pub unreported_ids: MarkerSet<SegmentId>,
}

impl Store {
    pub fn open(files: Arc<dyn FileSystem>) -> io::Result<Self> {
        let ids = BTreeSet::from_iter(list_segments(files.as_ref(), 0..=u64::MAX)?);
        let byte_count = ids.iter().map(|id| u64::from(id.byte_count)).sum();
        let unreported_ids = MarkerSet::open(files.as_ref(), "unreported")?;
        Ok(Self {
            files,
            ids,
            byte_count,
            damaged_ids: BTreeSet::new(),
            lost_ids: Vec::new(),
            unreported_ids,
        })
    }

    pub fn get_ids(&self) -> &BTreeSet<SegmentId> {
        &self.ids
    }

    pub fn get_damaged_ids(&self) -> &BTreeSet<SegmentId> {
        &self.damaged_ids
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

    pub fn write_segment(
        &mut self,
        id: SegmentId,
        bytes: &[u8],
        is_unreported: bool,
    ) -> io::Result<()> {
        if is_unreported {
            self.unreported_ids.insert_value(self.files.as_ref(), id)?;
        }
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
        self.damaged_ids.remove(&id);
        if self.ids.insert(id) {
            self.byte_count += u64::from(id.byte_count);
        }
    }

    /// A segment that cannot be read leaves the index, so that a root fetches it again.
    pub fn read_segment(&mut self, id: SegmentId) -> io::Result<Vec<u8>> {
        if !self.ids.contains(&id) && !self.damaged_ids.contains(&id) {
            return Err(io::ErrorKind::NotFound.into());
        }
        let result = read_segment(self.files.as_ref(), id);
        match &result {
            Ok(_) => self.insert_id(id),
            Err(error) => {
                if self.remove_id(id) {
                    tracing::warn!(%error, "cannot read a segment of the spool");
                    self.lost_ids.push(id);
                }
                match error.kind() {
                    io::ErrorKind::NotFound => self.damaged_ids.remove(&id),
                    _ => self.damaged_ids.insert(id),
                };
            }
        }
        result
    }

    fn remove_id(&mut self, id: SegmentId) -> bool {
        let is_removed = self.ids.remove(&id);
        self.byte_count -= u64::from(is_removed) * u64::from(id.byte_count);
        is_removed
    }

    pub fn remove_segment(&mut self, id: SegmentId) {
        if (self.remove_id(id) || self.damaged_ids.remove(&id))
            && let Err(error) = self.files.remove_file(&format_path(id))
        {
            tracing::warn!(%error, "cannot delete a segment of the spool");
        }
    }
}
