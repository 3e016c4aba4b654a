//! Measures the history for the retention limit, and stores a limit that the log cannot take.

use std::{io, time::Duration};

use trackmesh_replication::PendingRetention;
use trackmesh_types::Cycle;

use crate::{FileSystem, catalog::Catalog, segment::Span};

/// An empty file with this prefix holds the fields of `PendingRetention` in its name.
const PENDING_PREFIX: &str = "pending-retention-";
/// The name of that file while no limit is pending.
const NO_PENDING_PATH: &str = "pending-retention-none";
/// The growth rate is measured over this many segments, which is about an hour.
const GROWTH_SEGMENT_COUNT: usize = 60;
/// A shorter history says more about its first keyframe than about its growth.
const MIN_GROWTH_CYCLES: u64 = 5;
/// The log segment and the oldest segment can each exceed the retention limit by a minute.
const RETENTION_EXCESS_CYCLES: u64 = 120;

impl Catalog {
    pub fn find_expiry_cycle(&self, retention_cycles: u64) -> Cycle {
        let mut remaining_count: u64 = self.iterate_cycle_counts().map(|(_, count)| count).sum();
        let mut expiry = Cycle(0);
        for (first_cycle, count) in self.iterate_cycle_counts() {
            if remaining_count < retention_cycles {
                break;
            }
            // The first picture of a segment is also the last one of the segment before it.
            (expiry, remaining_count) = (first_cycle + 1, remaining_count - count);
        }
        expiry
    }

    /// For each segment, returns the cycle after which it adds to the earlier ones, and a lower
    /// bound of the saved cycles that it adds.
    fn iterate_cycle_counts(&self) -> impl Iterator<Item = (Cycle, u64)> {
        self.iterate_outer_segments().map(|(previous, file)| {
            let added = Span {
                first_index: file.span.first_index.max(previous.last_index),
                first_cycle: file.span.first_cycle.max(previous.last_cycle),
                ..file.span
            };
            let delta_count = file.picture_count.map_or(u64::MAX, |count| count.saturating_sub(1));
            (added.first_cycle, added.count_saved_cycles().min(delta_count))
        })
    }

    /// Returns the growth of the last hour, before any deletion.
    pub fn compute_bytes_per_cycle(&self) -> Option<f64> {
        let recent = || self.segments.values().rev().take(GROWTH_SEGMENT_COUNT);
        let cycle_count: u64 = recent().map(|file| file.span.count_saved_cycles()).sum();
        let byte_count: u64 = recent().map(|file| file.length).sum();
        (cycle_count >= MIN_GROWTH_CYCLES).then(|| byte_count as f64 / cycle_count as f64)
    }

    pub fn estimate_time_until_full(
        &self,
        free_bytes: u64,
        retention_cycles: Option<u64>,
    ) -> Option<Duration> {
        let bytes_per_cycle = self.compute_bytes_per_cycle().filter(|_| self.is_listed())?;
        let mut remaining_count: u64 = self.iterate_cycle_counts().map(|(_, count)| count).sum();
        let mut cycles_until_full = free_bytes as f64 / bytes_per_cycle;
        let fits_disk = retention_cycles.is_some_and(|cycle_count| {
            let kept_count = cycle_count.saturating_add(RETENTION_EXCESS_CYCLES);
            let mut segments = self.iterate_outer_segments().zip(self.iterate_cycle_counts());
            // The bytes of a segment are free only if it expires before the disk is full.
            segments.all(|((_, file), (_, count))| {
                remaining_count -= count;
                let is_freed =
                    (kept_count.saturating_sub(remaining_count) as f64) < cycles_until_full;
                if is_freed {
                    cycles_until_full += file.length as f64 / bytes_per_cycle;
                }
                is_freed
            })
        });
        Duration::try_from_secs_f64(cycles_until_full).ok().filter(|_| !fits_disk)
    }
}

fn list_pending_names(file_system: &dyn FileSystem) -> io::Result<Vec<String>> {
    let names = file_system.list_directory("")?.into_iter().map(|entry| entry.name);
    Ok(names.filter(|name| name.starts_with(PENDING_PREFIX)).collect())
}

pub fn read_pending_retention(
    file_system: &dyn FileSystem,
) -> io::Result<Option<PendingRetention>> {
    let parse_name = |name: &String| {
        let fields = name[PENDING_PREFIX.len()..].split('-').map(|field| field.parse().ok());
        let [cycle_count, expired_before, applied_index] =
            fields.collect::<Option<Vec<u64>>>()?.try_into().ok()?;
        let retention_cycles = Some(cycle_count).filter(|&count| count > 0);
        Some(PendingRetention {
            retention_cycles,
            expired_before: Cycle(expired_before),
            applied_index,
        })
    };
    Ok(list_pending_names(file_system)?.iter().find_map(parse_name))
}

/// Creates the file of a pending limit in advance, because a full XFS permits only its rename.
pub fn reserve_pending_retention(file_system: &dyn FileSystem) -> io::Result<()> {
    match list_pending_names(file_system)?.is_empty() {
        true => file_system.write_tail(NO_PENDING_PATH, 0, &[]),
        false => Ok(()),
    }
}

pub fn write_pending_retention(
    file_system: &dyn FileSystem,
    pending: Option<PendingRetention>,
) -> io::Result<()> {
    let new_name =
        pending.map(|PendingRetention { retention_cycles, expired_before, applied_index }| {
            format!(
                "{PENDING_PREFIX}{}-{expired_before}-{applied_index}",
                retention_cycles.unwrap_or(0)
            )
        });
    match (list_pending_names(file_system)?.first(), new_name) {
        (Some(old_name), Some(new_name)) => file_system.rename_file(old_name, &new_name),
        (Some(old_name), None) => file_system.rename_file(old_name, NO_PENDING_PATH),
        (None, Some(new_name)) => file_system.write_file_atomically(&new_name, &[]),
        (None, None) => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::SegmentFile;

    /// Builds an hour of segments for each growth rate in `bytes_per_cycle`.
    fn build_catalog(bytes_per_cycle: [u64; 2]) -> Catalog {
        let mut catalog = Catalog::default();
        for first_index in (0..7200).step_by(60) {
            let last_index = first_index + 60;
            let (first_cycle, last_cycle) = (Cycle(first_index + 1), Cycle(last_index + 1));
            let span = Span { first_index, last_index, first_cycle, last_cycle };
            let length = 60 * bytes_per_cycle[first_index as usize / 3600];
            catalog
                .segments
                .insert(first_index, SegmentFile { span, length, ..SegmentFile::default() });
        }
        catalog
    }

    #[test]
    fn bytes_count_as_free_only_once_they_have_expired() {
        let estimate_s = |bytes_per_cycle, free_bytes, retention_cycles| {
            let catalog = build_catalog(bytes_per_cycle);
            Some(catalog.estimate_time_until_full(free_bytes, retention_cycles)?.as_secs())
        };
        assert_eq!(estimate_s([1000, 1], 1000, Some(86_400)), Some(1000));
        assert_eq!(estimate_s([1000, 1], 80_000, Some(86_400)), None);
        assert_eq!(estimate_s([1000, 1], 80_000, None), Some(80_000));
        assert_eq!(estimate_s([10, 10], 2000, Some(7200)), None);
        // Each minute frees the bytes of 30 s, and 28 segments expire in time.
        assert_eq!(estimate_s([5, 10], 10_000, Some(7200)), Some(1000 + 28 * 30));
    }
}
