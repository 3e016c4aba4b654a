//! The encoded objects of one scope that this node holds, whole or in part.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rangemap::RangeSet;
use trackmesh_types::Instant;
use trackmesh_wire::messages::pictures::{Chunk, ObjectName, ObjectVersion};

/// An object stays for this long after its last use.
const OBJECT_LIFETIME: Duration = Duration::from_secs(13);
const MAX_BYTE_COUNT: usize = 16 << 20;
/// The limit for objects that nobody has asked for.
const MAX_SPECULATIVE_BYTE_COUNT: usize = 4 << 20;
/// What an entry takes beside its bytes.
const ENTRY_BYTES: usize = 256;

struct Entry {
    version: ObjectVersion,
    bytes: Vec<u8>,
    held: RangeSet<u32>,
    used_at: Instant,
}

impl Entry {
    fn is_complete(&self) -> bool {
        self.held.gaps(&(0..self.version.length)).next().is_none()
    }
}

#[derive(Default)]
pub struct Cache {
    entries: BTreeMap<ObjectName, Entry>,
    byte_count: usize,
}

impl Cache {
    /// Returns whether `chunk` has new bytes. If it `is_from_parent`, which can supply the rest,
    /// it replaces an incomplete object of another version.
    pub fn insert_chunk(
        &mut self,
        now: Instant,
        chunk: &Chunk,
        is_needed: bool,
        is_from_parent: bool,
    ) -> bool {
        let Chunk { name, version, offset, ref bytes, .. } = *chunk;
        match self.entries.get(&name) {
            Some(entry) if entry.is_complete() => return false,
            Some(entry) if entry.version == version => {}
            Some(_) if !is_from_parent => return false,
            _ => {
                self.remove_object(name);
                let limit = if is_needed { MAX_BYTE_COUNT } else { MAX_SPECULATIVE_BYTE_COUNT };
                let byte_count = self.byte_count + ENTRY_BYTES + version.length as usize;
                if byte_count > limit {
                    return false;
                }
                let (bytes, held) = (vec![0; version.length as usize], RangeSet::new());
                self.entries.insert(name, Entry { version, bytes, held, used_at: now });
                self.byte_count = byte_count;
            }
        }
        let range = offset..offset + bytes.len() as u32;
        let Some(entry) = self.entries.get_mut(&name) else { return false };
        if entry.held.gaps(&range).next().is_none() {
            return entry.is_complete();
        }
        entry.bytes[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        entry.held.insert(range);
        entry.used_at = now;
        if entry.is_complete() && ObjectVersion::from_bytes(&entry.bytes) != version {
            self.remove_object(name);
            return false;
        }
        true
    }

    pub fn remove_object(&mut self, name: ObjectName) {
        let removed = self.entries.remove(&name);
        self.byte_count -= removed.map_or(0, |entry| ENTRY_BYTES + entry.bytes.len());
    }

    pub fn renew_object(&mut self, now: Instant, name: ObjectName) {
        self.entries.entry(name).and_modify(|entry| entry.used_at = now);
    }

    pub fn remove_expired_objects(&mut self, now: Instant) {
        self.entries.retain(|_, entry| now < entry.used_at + OBJECT_LIFETIME);
        self.byte_count = self.entries.values().map(|entry| ENTRY_BYTES + entry.bytes.len()).sum();
    }

    /// Returns `None` unless the object is complete.
    pub fn get_bytes(&self, name: ObjectName) -> Option<&[u8]> {
        self.entries.get(&name).filter(|entry| entry.is_complete()).map(|entry| &entry.bytes[..])
    }

    pub fn count_held_bytes(&self, name: ObjectName) -> usize {
        self.entries.get(&name).map_or(0, |entry| entry.held.iter().map(Range::len).sum())
    }

    /// Returns the parts of `ranges` that are in the object and have not arrived.
    pub fn list_missing_ranges(&self, name: ObjectName, ranges: &RangeSet<u32>) -> Vec<Range<u32>> {
        let Some(entry) = self.entries.get(&name) else { return ranges.iter().cloned().collect() };
        let whole = 0..entry.version.length;
        ranges.intersection(&entry.held.gaps(&whole).collect()).collect()
    }

    /// Returns the first bytes of `ranges` that have arrived, at most `max_byte_count`.
    pub fn read_chunk(
        &self,
        name: ObjectName,
        ranges: &RangeSet<u32>,
        max_byte_count: usize,
    ) -> Option<Chunk> {
        let entry = self.entries.get(&name)?;
        let Range { start, end } = entry.held.intersection(ranges).next()?;
        let bytes = &entry.bytes[start as usize..end as usize];
        let bytes = bytes[..bytes.len().min(max_byte_count)].to_vec();
        Some(Chunk { name, version: entry.version, offset: start, bytes })
    }
}
