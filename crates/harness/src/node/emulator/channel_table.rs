//! The table of a shared channel, in a file that all nodes of a run map into memory.

use std::{fs::File, io, path::Path, sync::atomic::AtomicU64};

use memmap2::MmapRaw;
use trackmesh_scenario::{Network, SharedChannel};
use trackmesh_types::NodeId;

pub struct ChannelTable(MmapRaw);

impl ChannelTable {
    /// Creates the file with `word_count` zero words, unless another node has done so.
    pub fn open(path: &Path, word_count: usize) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.set_len((word_count * size_of::<AtomicU64>()) as u64)?;
        MmapRaw::map_raw(&file).map(Self)
    }

    /// Returns the table as the radio of `sender` sees it.
    pub fn get_channel<'a>(
        &'a self,
        network: &Network,
        sender: NodeId,
        audible_senders: &'a [NodeId],
    ) -> SharedChannel<'a> {
        let node_count = network.get_nodes().len();
        SharedChannel { table: self.get_words(), node_count, sender, audible_senders }
    }

    #[expect(unsafe_code, reason = "no safe interface shares atomics between processes")]
    fn get_words(&self) -> &[AtomicU64] {
        let word_count = self.0.len() / size_of::<AtomicU64>();
        // SAFETY: The mapping is page-aligned, writable and lives as long as `self`. Every bit
        // pattern is a valid `AtomicU64`, and all processes access the file only through atomics.
        unsafe { std::slice::from_raw_parts(self.0.as_mut_ptr().cast(), word_count) }
    }
}
