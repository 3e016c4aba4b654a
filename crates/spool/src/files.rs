//! The sealed segments in a directory, which has one subdirectory for each day.

use std::{collections::BTreeSet, io, ops::RangeInclusive, sync::Arc};

use trackmesh_archive::FileSystem;
use trackmesh_types::{Picture, SegmentId};
use trackmesh_wire::segment::iterate_records;

const SECONDS_PER_DAY: u64 = 86_400;
/// In a backup: lists each segment that it has ever had, one on each line.
pub const MANIFEST_PATH: &str = "manifest";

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

/// Returns the segments in `files`, and those that its manifest lists.
fn list_expected_segments(files: &dyn FileSystem) -> io::Result<BTreeSet<SegmentId>> {
    let mut ids = read_manifest(files)?;
    ids.extend(list_segments(files, 0..=u64::MAX)?);
    Ok(ids)
}

fn read_manifest(files: &dyn FileSystem) -> io::Result<BTreeSet<SegmentId>> {
    let bytes = match files.read_file(MANIFEST_PATH) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    Ok(String::from_utf8_lossy(&bytes).lines().filter_map(|line| line.parse().ok()).collect())
}

/// Adds the segments of `backup` to its manifest, and verifies those that `source` has not supplied.
/// Returns the ones that are damaged or absent.
pub fn update_manifest(
    source: &dyn FileSystem,
    backup: &dyn FileSystem,
) -> io::Result<Vec<SegmentId>> {
    let ids = list_expected_segments(backup)?;
    if !ids.is_empty() {
        let text = String::from_iter(ids.iter().map(|id| format!("{id}\n")));
        backup.write_file_atomically(MANIFEST_PATH, text.as_bytes())?;
    }
    let source_ids = list_expected_segments(source)?;
    Ok(ids
        .difference(&source_ids)
        .copied()
        .filter(|&id| read_segment(backup, id).is_err())
        .collect())
}

/// Copies each segment that `destination` lacks or has damaged. Returns the count of the copied
/// ones, and those that `source` cannot read, or lacks although its manifest lists them.
pub fn copy_segments(
    source: &dyn FileSystem,
    destination: &dyn FileSystem,
) -> io::Result<(usize, Vec<SegmentId>)> {
    let (mut copied_count, mut unreadable_ids) = (0, Vec::new());
    let manifest_ids = read_manifest(source)?;
    for id in list_expected_segments(source)? {
        if read_segment(destination, id).is_ok() {
            continue;
        }
        match read_segment(source, id) {
            Ok(bytes) => {
                destination.write_file_atomically(&format_path(id), &bytes)?;
                copied_count += 1;
            }
            // It has expired since the listing.
            Err(error)
                if error.kind() == io::ErrorKind::NotFound && !manifest_ids.contains(&id) => {}
            Err(_) => unreadable_ids.push(id),
        }
    }
    Ok((copied_count, unreadable_ids))
}
