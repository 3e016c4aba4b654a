//! Appends the pictures of a partition root to the open segment, and seals that.

use std::{io, sync::Arc};

use trackmesh_types::{NodeId, Picture, SegmentId};
use trackmesh_wire::segment::{encode_record, iterate_records};

use crate::store::Store;

const OPEN_PATH: &str = "open";
pub const MAX_SEGMENT_S: u64 = 60;
/// A segment is sealed once it is this long. Its readers hold all of it in memory.
const MAX_SEGMENT_BYTES: u32 = 2 << 20;
/// A segment is sealed after this many cycles without a picture, the period of a radar's own ones.
pub const MAX_IDLE_CYCLES: u32 = 4;

/// The synced prefix of the file at `OPEN_PATH`.
struct OpenSegment {
    id: SegmentId,
    last_picture: Arc<Picture>,
    idle_cycles: u32,
    bytes: Vec<u8>,
    /// After a failed seal the file can have either name, so it is written again and not extended.
    has_failed_seal: bool,
}

pub struct Recorder {
    pub node: NodeId,
    open: Option<OpenSegment>,
    is_root: bool,
}

fn get_time(picture: &Picture) -> u64 {
    picture.time.to_seconds().max(0) as u64
}

impl Recorder {
    /// Continues the open segment of the last start, up to its first torn record.
    pub fn open(node: NodeId, store: &Store, is_root: bool) -> io::Result<Self> {
        let mut recorder = Self { node, open: None, is_root };
        let bytes = match store.files.read_file(OPEN_PATH) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(recorder),
            result => result?,
        };
        for (picture, end) in iterate_records(&bytes) {
            recorder.extend_segment(picture, &bytes[recorder.get_length() as usize..end]);
        }
        Ok(recorder)
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_none()
    }

    fn get_length(&self) -> u64 {
        self.open.as_ref().map_or(0, |open| open.id.byte_count.into())
    }

    /// Returns the record for `append_record`. Seals the open segment if `picture` cannot continue it.
    pub fn prepare_record(&mut self, store: &mut Store, picture: &Picture) -> io::Result<Vec<u8>> {
        let can_continue = |OpenSegment { id, has_failed_seal, .. }: &OpenSegment| {
            id.is_time_confirmed == picture.is_time_confirmed
                && (id.last_time..id.first_time + MAX_SEGMENT_S).contains(&get_time(picture))
                && id.byte_count < MAX_SEGMENT_BYTES
                && !has_failed_seal
        };
        if !self.open.as_ref().is_none_or(can_continue) {
            self.seal_segment(store)?;
        }
        let base = self.open.as_ref().map(|open| &*open.last_picture);
        let is_base = |base: &&Picture| base.scope == picture.scope && base.cycle < picture.cycle;
        Ok(encode_record(picture, base.filter(is_base)))
    }

    pub fn append_record(
        &mut self,
        store: &Store,
        picture: Arc<Picture>,
        record: &[u8],
    ) -> io::Result<()> {
        store.files.write_tail(OPEN_PATH, self.get_length(), record)?;
        store.files.sync_file(OPEN_PATH)?;
        self.extend_segment(picture, record);
        Ok(())
    }

    fn extend_segment(&mut self, picture: Arc<Picture>, record: &[u8]) {
        let last_time = get_time(&picture);
        let empty_id = SegmentId {
            first_time: last_time,
            last_time,
            is_time_confirmed: picture.is_time_confirmed,
            node: self.node,
            byte_count: 0,
            checksum: 0,
        };
        let (id, mut bytes) =
            self.open.take().map_or((empty_id, Vec::new()), |it| (it.id, it.bytes));
        bytes.extend(record);
        let mut hasher = crc32fast::Hasher::new_with_initial(id.checksum);
        hasher.update(record);
        let (byte_count, checksum) = (id.byte_count + record.len() as u32, hasher.finalize());
        let id = SegmentId { last_time, byte_count, checksum, ..id };
        self.open = Some(OpenSegment {
            id,
            last_picture: picture,
            idle_cycles: 0,
            bytes,
            has_failed_seal: false,
        });
    }

    pub fn finish_cycle(&mut self, store: &mut Store) -> io::Result<()> {
        let Some(open) = &mut self.open else { return Ok(()) };
        open.idle_cycles += 1;
        if open.idle_cycles > MAX_IDLE_CYCLES { self.seal_segment(store) } else { Ok(()) }
    }

    pub fn seal_segment(&mut self, store: &mut Store) -> io::Result<()> {
        let Some(open) = &mut self.open else { return Ok(()) };
        if std::mem::replace(&mut open.has_failed_seal, true) {
            store.files.write_file_atomically(OPEN_PATH, &open.bytes)?;
        } else {
            // A failed write can have left bytes after the last record.
            store.files.write_tail(OPEN_PATH, open.id.byte_count.into(), &[])?;
            store.files.sync_file(OPEN_PATH)?;
        }
        if self.is_root {
            store.unreported_ids.insert_value(store.files.as_ref(), open.id)?;
        }
        store.adopt_file(OPEN_PATH, open.id)?;
        self.open = None;
        Ok(())
    }
}
