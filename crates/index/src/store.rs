//! The index files of one epoch.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use trackmesh_archive::{ArchiveReader, SegmentKey, Span};
use trackmesh_types::EpochId;

use crate::{
    IndexError,
    builder::{SegmentIndex, build_index},
    file::{Selection, encode_index, read_index},
};

#[derive(Clone)]
pub struct ArchiveIndex {
    pub(crate) reader: ArchiveReader,
    pub(crate) directory: PathBuf,
}

impl ArchiveIndex {
    /// `reader` reads `epoch`. All epochs of a station share `index_directory`.
    pub fn new(reader: ArchiveReader, index_directory: &Path, epoch: EpochId) -> Self {
        Self { reader, directory: index_directory.join(epoch.to_string()) }
    }

    /// Returns `None` for a missing or damaged file, and for one with a cycle after its segment.
    pub(crate) fn read_file(&self, key: &SegmentKey, selection: Selection) -> Option<SegmentIndex> {
        let file = File::open(self.directory.join(format_file_name(key))).ok()?;
        read_index(&file, selection)
            .filter(|index| index.moments.iter().all(|moment| moment.cycle <= key.span.last_cycle))
    }

    pub(crate) fn build_index(&self, key: &SegmentKey) -> Result<SegmentIndex, IndexError> {
        Ok(build_index(self.reader.read_segment(key)?.iter().map(|it| &it.bytes[..]))?)
    }

    /// Does not sync, because the checksums show a torn file.
    pub(crate) fn write_file(&self, key: &SegmentKey, index: &SegmentIndex) -> io::Result<()> {
        fs::DirBuilder::new().recursive(true).mode(0o750).create(&self.directory)?;
        let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
        file.write_all(&encode_index(index))?;
        file.persist(self.directory.join(format_file_name(key)))?;
        Ok(())
    }
}

pub fn format_file_name(key: &SegmentKey) -> String {
    let Span { first_index, last_index, first_cycle, last_cycle } = key.span;
    format!("{first_index:012}-{last_index:012}-{first_cycle}-{last_cycle}-{}.idx", key.length)
}

/// Leaves the cores to the live picture.
pub fn lower_thread_priority() {
    // A failure costs only time.
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 19);
}
