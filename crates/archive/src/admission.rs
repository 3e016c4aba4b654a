//! Finds the entry that made an incarnation a voter.

use trackmesh_replication::{Incarnation, Payload};

use crate::catalog::Store;

/// `voter` must be a present voter. An incarnation is admitted once, so a bisection of the
/// checkpoints finds the segment. If the entry has expired or is missing, the result is an upper
/// bound: the first entry of the next segment.
pub fn find_admission_index(store: &Store, voter: Incarnation) -> Option<u64> {
    store.list_all_shards().ok()?;
    let first_indexes: Vec<u64> = store
        .lock_catalog()
        .iterate_outer_segments()
        .map(|(_, file)| file.span.first_index)
        .collect();
    let load_segment =
        |first_index: &u64| store.load_segment(|catalog| catalog.segments.get(first_index)).ok()?;
    let earlier_count = first_indexes.partition_point(|first_index| {
        load_segment(first_index)
            .is_none_or(|segment| !segment.checkpoint.group.membership.voters.contains(&voter))
    });
    let segment = first_indexes[..earlier_count].last().and_then(load_segment);
    let entry = segment.iter().flat_map(|segment| segment.get_committed_entries()).find(|entry| {
        matches!(&entry.payload, Payload::Membership(membership) if membership.voters.contains(&voter))
    });
    let upper_bound = first_indexes.get(earlier_count).map(|checkpoint_index| checkpoint_index + 1);
    entry.map(|entry| entry.position.index).or(upper_bound)
}
