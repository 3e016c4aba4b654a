//! Searches through an index file whose checksums are valid and whose content is arbitrary.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
};

use trackmesh_archive::{Archive, ArchiveReader, MemoryFileSystem};
use trackmesh_index::ArchiveIndex;
use trackmesh_replication::{Checkpoint, EncodedPicture, Entry, LogPosition, Payload, Storage};
use trackmesh_types::{Circle, EpochId, Picture, VisitQuery};
use trackmesh_wire::encode_picture;

use crate::{
    pictures::{ADDRESS, generate_pictures},
    steps::{join_steps, split_steps},
};

const MAGIC_BYTES: usize = 8;

/// An archive with one sealed segment.
struct Station {
    reader: ArchiveReader,
    queries: [VisitQuery; 3],
    /// Of the valid index file, relative to the index directory.
    file_path: PathBuf,
    file_bytes: Vec<u8>,
}

static STATION: LazyLock<Station> = LazyLock::new(|| {
    let pictures = generate_pictures(4, 8);
    let reader = create_archive(&pictures).create_reader();
    // A query can end in a gap after its last segment.
    let cycles = pictures[0].cycle..=pictures[3].cycle + 1000;
    let circle = Circle { center: pictures[0].tracks[0].position.into(), radius_m: 50.0 };
    let filters = [(Some(circle), None), (None, Some(ADDRESS)), (None, None)];
    let queries = filters.map(|(circle, address)| VisitQuery {
        cycles: cycles.clone(),
        circle,
        address,
        domain: None,
    });
    let directory = tempfile::tempdir().unwrap();
    let index = ArchiveIndex::new(reader.clone(), directory.path(), EpochId::RELEASED);
    index.find_visits(&queries[0]).unwrap();
    let find_entry = |path: &Path| fs::read_dir(path).unwrap().next().unwrap().unwrap().path();
    let path = find_entry(&find_entry(directory.path()));
    let file_path = path.strip_prefix(directory.path()).unwrap().into();
    Station { reader, queries, file_path, file_bytes: fs::read(path).unwrap() }
});

fn create_archive(pictures: &[Picture]) -> Archive {
    let mut archive = Archive::create(Arc::new(MemoryFileSystem::new())).unwrap();
    let mut base = None;
    for (index, picture) in (1..).zip(pictures) {
        let position = LogPosition { term: 1, index };
        let encode = |base| EncodedPicture {
            cycle: picture.cycle,
            bytes: encode_picture(picture, base).into(),
        };
        let payload = Payload::Picture(encode(base.replace(picture)));
        archive.append_entries(1, &[Entry { position, payload }]).unwrap();
        archive.mark_committed(index);
        if index == pictures.len() as u64 {
            let checkpoint =
                Checkpoint { position, picture: Some(encode(None)), ..Default::default() };
            archive.save_checkpoint(&checkpoint).unwrap();
            archive.seal_previous_log();
        }
    }
    archive
}

fn append_checksum(body: &[u8]) -> Vec<u8> {
    [body, &crc32fast::hash(body).to_le_bytes()].concat()
}

/// The seed has a step for the header and for each bucket, without their checksums.
pub fn list_seeds() -> Vec<Vec<u8>> {
    let (mut rest, mut steps) = (&STATION.file_bytes[MAGIC_BYTES + size_of::<u32>()..], Vec::new());
    while let Some(end) = (1..rest.len()).find(|&n| rest.starts_with(&append_checksum(&rest[..n])))
    {
        steps.push((0, &rest[..end]));
        rest = &rest[end + size_of::<u32>()..];
    }
    vec![join_steps(steps)]
}

/// Returns the number of visits, or 0 if the search has replaced the file.
pub fn search_file(input: &[u8]) -> usize {
    let parts = Vec::from_iter(split_steps(input).map(|(_, body)| append_checksum(body)));
    let header_length = parts.first().map_or(0, Vec::len) as u32;
    let bytes = [&STATION.file_bytes[..MAGIC_BYTES], &header_length.to_le_bytes(), &parts.concat()]
        .concat();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(&STATION.file_path);
    fs::create_dir(path.parent().unwrap()).and_then(|()| fs::write(&path, &bytes)).unwrap();
    let index = ArchiveIndex::new(STATION.reader.clone(), directory.path(), EpochId::RELEASED);
    let count_visits = |query| index.find_visits(query).map_or(0, |visits| visits.len());
    let visit_count = STATION.queries.iter().map(count_visits).sum();
    if fs::read(path).unwrap() == bytes { visit_count } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_with_a_cycle_after_its_segment_is_built_again() {
        let mut input = list_seeds().remove(0);
        // The header has three steps of one cycle and one second, in zigzag encoding.
        let offset = input.windows(6).position(|steps| steps == [1, 2, 1, 2, 1, 2]).unwrap();
        input[offset + 4] = 100;
        assert_eq!(search_file(&input), 0);
    }
}
