//! Lets a keyframe omit the annotations that its receiver has. They can be many times its tracks.
//!
//! The records are divided into buckets by key, and compared by content, so the two sides need no
//! common picture or history.

use serde::{Deserialize, Serialize};
use trackmesh_types::{Annotations, Record, Table};

/// The buckets of one table. Each count is a prime, because keys can share their low bits.
#[derive(Clone, Copy)]
struct Buckets {
    first_index: u64,
    count: u64,
}

const MARK_BUCKETS: Buckets = Buckets { first_index: 0, count: 37 };
const ZONE_BUCKETS: Buckets = Buckets { first_index: 37, count: 13 };
const ALARM_BUCKETS: Buckets = Buckets { first_index: 50, count: 13 };
const BUCKET_COUNT: usize = 63;

impl Buckets {
    fn get_index(self, record: &impl Record) -> usize {
        (self.first_index + record.get_key() % self.count) as usize
    }

    /// Adds each record to the hasher of its bucket, and returns the byte count of all.
    fn hash_table<T: Record + Serialize>(
        self,
        table: &[T],
        hashers: &mut [crc32fast::Hasher],
    ) -> usize {
        let hash_record = |record: &T| {
            let bytes = postcard::to_stdvec(record).expect("every list has a known length");
            hashers[self.get_index(record)].update(&bytes);
            bytes.len()
        };
        table.iter().map(hash_record).sum()
    }

    fn replace_records<T: Record + Eq>(
        self,
        table: &mut Table<T>,
        source: &[T],
        selected: BucketSet,
    ) {
        let is_selected = |record: &&T| selected.0 >> self.get_index(*record) & 1 == 1;
        let kept = table.iter().filter(|record| !is_selected(record));
        let mut records: Vec<T> = kept.chain(source.iter().filter(is_selected)).cloned().collect();
        records.sort_by_key(T::get_key);
        *table = Table::from_sorted(records).expect("each key is in one bucket");
    }
}

/// The CRC-32 of each bucket of the marks, zones and alarms.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnotationDigest(Vec<[u8; 4]>);

impl AnnotationDigest {
    /// Also returns the byte count of the records.
    pub fn compute_digest(annotations: &Annotations) -> (Self, usize) {
        let mut hashers = vec![crc32fast::Hasher::new(); BUCKET_COUNT];
        let byte_count = MARK_BUCKETS.hash_table(&annotations.marks, &mut hashers)
            + ZONE_BUCKETS.hash_table(&annotations.zones, &mut hashers)
            + ALARM_BUCKETS.hash_table(&annotations.alarms, &mut hashers);
        let checksums = hashers.into_iter().map(|hasher| hasher.finalize().to_le_bytes());
        (Self(checksums.collect()), byte_count)
    }

    pub fn find_equal_buckets(&self, annotations: &Annotations) -> BucketSet {
        let (other, _) = Self::compute_digest(annotations);
        let pairs = self.0.iter().zip(&other.0).enumerate();
        BucketSet(pairs.map(|(index, (own, other))| u64::from(own == other) << index).sum())
    }
}

/// One bit for each bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketSet(u64);

impl BucketSet {
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Replaces these buckets of `annotations` by those of `source`.
    pub fn replace_buckets(self, annotations: &mut Annotations, source: &Annotations) {
        if !self.is_empty() {
            MARK_BUCKETS.replace_records(&mut annotations.marks, &source.marks, self);
            ZONE_BUCKETS.replace_records(&mut annotations.zones, &source.zones, self);
            ALARM_BUCKETS.replace_records(&mut annotations.alarms, &source.alarms, self);
        }
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_types::Cycle;

    use super::*;
    use crate::generate_sample_annotations;

    #[test]
    fn omitted_buckets_are_restored_from_any_older_or_newer_annotations() {
        let mut versions = vec![Annotations::default()];
        for index in 0..20 {
            versions.push(generate_sample_annotations(&versions[index], Cycle(100 + index as u64)));
        }
        for known in &versions {
            let (digest, _) = AnnotationDigest::compute_digest(known);
            for expected in &versions {
                let (omitted, mut sent) = (digest.find_equal_buckets(expected), expected.clone());
                omitted.replace_buckets(&mut sent, &Annotations::default());
                assert!(known != expected || AnnotationDigest::compute_digest(&sent).1 == 0);
                omitted.replace_buckets(&mut sent, known);
                assert_eq!(&sent, expected);
            }
        }
    }
}
