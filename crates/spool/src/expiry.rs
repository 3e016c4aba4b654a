//! Applies the retention limit of the archive to the segments of a root.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io,
};

use trackmesh_archive::FileSystem;
use trackmesh_types::SegmentId;

use crate::store::Store;

/// Has an empty file `TIME_ID` for each entry of `Expiry::receipt_times`.
const RECEIPT_DIRECTORY: &str = "receipts";

pub struct Expiry {
    /// The Unix second before which segments have expired.
    time: u64,
    /// A segment with an unconfirmed time ages from the saved time at which this root first held
    /// it. The entry outlasts the segment, which would otherwise be fetched from another root.
    receipt_times: BTreeMap<SegmentId, u64>,
}

impl Expiry {
    pub fn open(files: &dyn FileSystem) -> io::Result<Self> {
        let parse_receipt = |name: &str| {
            let (time, id) = name.split_once('_')?;
            Some((id.parse().ok()?, time.parse().ok()?))
        };
        let entries = files.list_directory(RECEIPT_DIRECTORY)?.into_iter();
        Ok(Self {
            time: 0,
            receipt_times: entries.filter_map(|it| parse_receipt(&it.name)).collect(),
        })
    }

    pub fn is_expired(&self, id: &SegmentId) -> bool {
        let time =
            if id.is_time_confirmed { Some(&id.last_time) } else { self.receipt_times.get(id) };
        time.is_some_and(|&time| time < self.time)
    }

    pub fn delete_segments_before(&mut self, store: &mut Store, time: u64) {
        if std::mem::replace(&mut self.time, time) != time || !store.get_damaged_ids().is_empty() {
            let ids = store.get_ids().iter().chain(store.get_damaged_ids()).copied();
            for id in Vec::from_iter(ids.filter(|id| self.is_expired(id))) {
                store.remove_segment(id);
            }
        }
    }

    /// `saved_time` is the Unix second of the newest saved picture.
    pub fn record_receipts(&mut self, store: &Store, saved_time: u64) -> io::Result<()> {
        for &id in store.get_ids().iter().filter(|id| !id.is_time_confirmed) {
            if let Entry::Vacant(entry) = self.receipt_times.entry(id) {
                let path = format!("{RECEIPT_DIRECTORY}/{saved_time}_{id}");
                store.files.write_file_atomically(&path, &[])?;
                entry.insert(saved_time);
            }
        }
        Ok(())
    }
}
