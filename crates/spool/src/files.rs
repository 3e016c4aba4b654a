//! The sealed segments in a directory, which has one subdirectory for each day.

use std::{io, ops::RangeInclusive, sync::Arc};

use trackmesh_archive::FileSystem;
use trackmesh_types::{Picture, SegmentId};
use trackmesh_wire::segment::iterate_records;

const SECONDS_PER_DAY: u64 = 86_400;

pub fn format_path(id: SegmentId) -> String {
    format!("{}/{id}", id.first_time / SECONDS_PER_DAY)
}

pub fn is_intact(id: SegmentId, bytes: &[u8]) -> bool {
    bytes.len() == id.byte_count as usize && crc32fast::hash(bytes) == id.checksum
}

/// Returns the segments that overlap the Unix seconds `times`, in order.
pub fn list_segments(
    files: &dyn FileSystem,
    times: RangeInclusive<u64>,
) -> io::Result<Vec<SegmentId>> {
    let days = (times.start() / SECONDS_PER_DAY).saturating_sub(1)..=times.end() / SECONDS_PER_DAY;
    let mut ids = Vec::new();
    for directory in files.list_directory("")? {
        if directory.name.parse().is_ok_and(|day| days.contains(&day)) {
            let entries = files.list_directory(&directory.name)?.into_iter();
            ids.extend(entries.filter_map(|entry| entry.name.parse::<SegmentId>().ok()));
        }
    }
    ids.retain(|id| id.overlaps_times(&times));
    ids.sort_unstable();
    Ok(ids)
}

/// A damaged segment is an error of kind `InvalidData`.
pub fn read_segment(files: &dyn FileSystem, id: SegmentId) -> io::Result<Vec<u8>> {
    let bytes = files.read_file(&format_path(id))?;
    let create_error =
        || io::Error::new(io::ErrorKind::InvalidData, format!("segment {id} is damaged"));
    is_intact(id, &bytes).then_some(bytes).ok_or_else(create_error)
}

pub fn iterate_pictures(segment: &[u8]) -> impl Iterator<Item = Arc<Picture>> {
    iterate_records(segment).map(|(picture, _)| picture)
}

/// Copies each segment that `destination` lacks or has damaged. Returns the count of the copied
/// ones, and those that `source` cannot read.
pub fn copy_segments(
    source: &dyn FileSystem,
    destination: &dyn FileSystem,
) -> io::Result<(usize, Vec<SegmentId>)> {
    let (mut copied_count, mut unreadable_ids) = (0, Vec::new());
    for id in list_segments(source, 0..=u64::MAX)? {
        if read_segment(destination, id).is_ok() {
            continue;
        }
        match read_segment(source, id) {
            Ok(bytes) => {
                destination.write_file_atomically(&format_path(id), &bytes)?;
                copied_count += 1;
            }
            // It has expired since the listing.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(_) => unreadable_ids.push(id),
        }
    }
    Ok((copied_count, unreadable_ids))
}
