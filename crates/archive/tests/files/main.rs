//! The archive's files: their format, and what damage to them costs.

mod backups;
mod checkpoints;
mod epochs;
mod failed_syncs;
mod gaps;
mod overlaps;

use std::{path::Path, sync::Arc};

use trackmesh_archive::{
    Archive, ArchiveError, ArchiveReader, DiskFileSystem, FileSystem, MemoryFileSystem,
    back_up_archive, reserve_pending_retention,
};
use trackmesh_replication::{
    Checkpoint, EncodedPicture, Entry, EpochBranch, GroupState, HistoryGap, Incarnation,
    LogPosition, Membership, Payload, PendingRetention, Storage,
};
use trackmesh_types::{Cycle, EndReason, EpochId, NodeId, Picture, SavedSpan, Timeline, TrackId};
use trackmesh_wire::{encode_picture, generate_sample_picture};

const LOG_PATH: &str = "log/000000000000.seg";

fn get_cycle(index: u64) -> Cycle {
    Cycle(1_800_000_000 + index)
}

fn encode(picture: &Picture, base: Option<&Picture>) -> EncodedPicture {
    EncodedPicture { cycle: picture.cycle, bytes: encode_picture(picture, base).into() }
}

fn generate_pictures(count: u64, track_count: usize) -> Vec<Picture> {
    let mut pictures: Vec<Picture> = Vec::new();
    for index in 1..=count {
        pictures.push(generate_sample_picture(pictures.last(), get_cycle(index), track_count, 1));
    }
    pictures
}

/// The first of `pictures` has index 1.
fn create_entry(pictures: &[Picture], index: u64) -> Entry {
    let (picture, earlier) = pictures[..index as usize].split_last().unwrap();
    let payload = Payload::Picture(encode(picture, earlier.last()));
    Entry { position: LogPosition { term: 1, index }, payload }
}

fn create_checkpoint(pictures: &[Picture], index: u64) -> Checkpoint {
    let picture = Some(encode(&pictures[index as usize - 1], None));
    Checkpoint { position: LogPosition { term: 1, index }, group: GroupState::default(), picture }
}

/// Saves `pictures` from index 1 on, with a checkpoint after every `segment_length` of them.
fn write_archive(
    file_system: Arc<dyn FileSystem>,
    pictures: &[Picture],
    segment_length: u64,
) -> Archive {
    let mut archive = Archive::create(file_system).unwrap();
    for index in 1..=pictures.len() as u64 {
        archive.append_entries(1, &[create_entry(pictures, index)]).unwrap();
        archive.mark_committed(index);
        if index % segment_length == 0 {
            archive.save_checkpoint(&create_checkpoint(pictures, index)).unwrap();
            archive.seal_previous_log();
        }
    }
    archive
}

const SHARD_PATH: &str = "history/00000000";

/// Returns a disk with the archive of `write_archive`.
fn write_disk(pictures: &[Picture], segment_length: u64) -> Arc<MemoryFileSystem> {
    let disk = Arc::new(MemoryFileSystem::new());
    write_archive(disk.clone(), pictures, segment_length);
    disk
}

fn list_paths(disk: &MemoryFileSystem, directory: &str) -> Vec<String> {
    let entries = disk.list_directory(directory).unwrap();
    entries.iter().map(|entry| format!("{directory}/{}", entry.name)).collect()
}

fn invert_middle_byte(disk: &MemoryFileSystem, path: &str) {
    let mut bytes = disk.read_file(path).unwrap();
    let offset = bytes.len() / 2;
    bytes[offset] ^= 0xFF;
    disk.write_file_atomically(path, &bytes).unwrap();
}

/// Finishes the check of the history, and returns its gaps.
fn check_history(archive: &mut Archive) -> Vec<HistoryGap> {
    let mut steps = std::iter::repeat_with(|| archive.maintain_history(Cycle(0)));
    steps.find(|progress| !progress.is_checking).unwrap().gaps
}

fn read_all_pictures(reader: &ArchiveReader) -> Vec<Picture> {
    let pictures = reader.iterate_pictures(Cycle(0), Cycle(u64::MAX));
    pictures.map(|picture| Picture::clone(&picture.unwrap())).collect()
}

#[test]
fn interleaved_readers_each_continue_without_reading_their_segment_again() {
    let pictures = generate_pictures(85, 5);
    let disk = write_disk(&pictures, 10);
    let reader = ArchiveReader::open(disk.clone()).unwrap();
    for offset in 1..=9 {
        for index in (0..8).map(|reader_index| 10 * reader_index + offset) {
            let picture = reader.read_picture(get_cycle(index)).unwrap().unwrap();
            assert_eq!(*picture, pictures[index as usize - 1]);
        }
        list_paths(&disk, SHARD_PATH).iter().for_each(|path| disk.remove_file(path).unwrap());
    }
}

#[test]
fn every_cycle_reads_back_from_a_real_disk_in_any_order() {
    let directory = tempfile::tempdir().unwrap();
    let open_disk = || Arc::new(DiskFileSystem::new(directory.path().join("archive")));
    let pictures = generate_pictures(25, 300);
    let archive = write_archive(open_disk(), &pictures, 10);
    assert!(Archive::open(open_disk()).is_err(), "a second writer is refused");
    drop(archive);
    let reader = Archive::open(open_disk()).unwrap().create_reader();
    for picture in pictures.iter().rev().chain(pictures.iter().step_by(3)) {
        assert_eq!(reader.read_picture(picture.cycle).unwrap().as_deref(), Some(picture));
    }
    assert_eq!(read_all_pictures(&reader), pictures);
    assert!([0, 26].iter().all(|&index| reader.read_picture(get_cycle(index)).unwrap().is_none()));
    let statistics = reader.get_statistics();
    assert_eq!(statistics.oldest_cycle, Some(get_cycle(1)));
    assert_eq!(statistics.newest_cycle, Some(get_cycle(25)));
    assert!(statistics.days_left > Some(0.0));
}

#[test]
fn an_uncommitted_entry_is_invisible_and_can_be_replaced() {
    let disk = Arc::new(MemoryFileSystem::new());
    let pictures = generate_pictures(3, 5);
    let mut archive = write_archive(disk.clone(), &pictures[..1], 10);
    for (term, picture) in [(1, &pictures[1]), (2, &pictures[2])] {
        let payload = Payload::Picture(encode(picture, Some(&pictures[0])));
        let entry = Entry { position: LogPosition { term, index: 2 }, payload };
        archive.append_entries(term, &[entry]).unwrap();
        assert_eq!(read_all_pictures(&archive.create_reader()), pictures[..1]);
    }
    let mut archive = Archive::open(disk).unwrap();
    assert_eq!(read_all_pictures(&archive.create_reader()), pictures[..1]);
    archive.mark_committed(2);
    assert_eq!(
        read_all_pictures(&archive.create_reader()),
        [pictures[0].clone(), pictures[2].clone()]
    );
}

#[test]
fn a_late_history_chunk_leaves_a_log_that_came_from_the_history_writable() {
    let pictures = generate_pictures(25, 5);
    let mut complete = write_archive(Arc::new(MemoryFileSystem::new()), &pictures, 100);
    let chunk = complete.read_history(HistoryGap { after_index: 20, last_index: 25 }, 1).unwrap();
    let disk = Arc::new(MemoryFileSystem::new());
    write_archive(disk.clone(), &pictures[..20], 10);
    disk.remove_file("log/000000000020.seg").unwrap();
    let mut archive = Archive::open(disk).unwrap();
    archive.write_history(&chunk).unwrap();
    archive.append_entries(1, &chunk.entries).unwrap();
    archive.mark_committed(21);
    assert_eq!(read_all_pictures(&archive.create_reader()), pictures[..21]);
}

#[test]
fn the_history_of_a_track_follows_merges() {
    let pictures = generate_pictures(50, 20);
    let readers = [1, 7, 10, 100].map(|segment_length| {
        write_archive(Arc::new(MemoryFileSystem::new()), &pictures, segment_length).create_reader()
    });
    let mut merge_count = 0;
    let ids = (0..=pictures[49].next_track_id.0).map(TrackId);
    for (first_id, from) in ids.flat_map(|id| [15, 21, 40].map(|index| (id, get_cycle(index)))) {
        let (mut id, mut expected_points, mut expected_ends) = (first_id, Vec::new(), Vec::new());
        for picture in &pictures[..45] {
            if let Some(&end) = picture.ended.iter().find(|end| end.id == id) {
                expected_ends.push((picture.cycle, end));
                let EndReason::Merged { into } = end.reason else { break };
                (id, merge_count) = (into, merge_count + 1);
            }
            expected_points
                .extend(picture.find_track(id).map(|track| (picture.cycle, track.clone())));
        }
        expected_points.retain(|(cycle, _)| *cycle >= from);
        expected_ends.retain(|(cycle, _)| *cycle >= from);
        for reader in &readers {
            let history = reader.read_track_history(first_id, from, get_cycle(45)).unwrap();
            assert_eq!((&history.points, &history.ends), (&expected_points, &expected_ends));
        }
    }
    assert!(merge_count > 2);
}

#[test]
fn the_timeline_shows_every_gap_and_change_of_the_cycle_offset() {
    let (mut pictures, mut expected) = (generate_pictures(200, 2), Timeline::default());
    for (index, picture) in pictures.iter_mut().enumerate() {
        let count_events = |indexes: &[usize]| indexes.partition_point(|&at| at <= index) as u64;
        picture.cycle = picture.cycle + 500 * count_events(&[33, 70, 155]);
        picture.time = (picture.cycle - 300 * count_events(&[38, 120, 121])).start_time();
        expected.append_span(SavedSpan::from_picture(picture.cycle, picture.time));
    }
    assert_eq!(expected.spans.len(), 7);
    let reader = write_archive(Arc::new(MemoryFileSystem::new()), &pictures, 10).create_reader();
    assert_eq!(reader.read_timeline(false).unwrap(), expected);
    for (count, picture) in (0..).zip(pictures[..=180].iter().rev()) {
        assert_eq!(
            reader.subtract_saved_cycles(pictures[180].cycle, count).unwrap(),
            picture.cycle
        );
    }
}

#[test]
fn the_timeline_has_the_short_gaps_of_written_and_of_reopened_segments() {
    let (disk, mut pictures) = (Arc::new(MemoryFileSystem::new()), generate_pictures(60, 2));
    let expected = [(5, 5), (12, 21), (33, 34), (58, 58)].map(|(a, b)| get_cycle(a)..=get_cycle(b));
    pictures.retain(|picture| !expected.iter().any(|gap| gap.contains(&picture.cycle)));
    let archive = write_archive(disk.clone(), &pictures, 10);
    for reader in [archive.create_reader(), ArchiveReader::open(disk).unwrap()] {
        assert_eq!(reader.read_timeline(false).unwrap().short_gaps, expected);
    }
}

#[test]
fn entries_without_a_picture_hide_no_gap_of_the_timeline() {
    let (disk, pictures) = (Arc::new(MemoryFileSystem::new()), generate_pictures(20, 2));
    let mut archive = write_archive(disk, &pictures[..8], 100);
    let picture = Payload::Picture(encode(&pictures[19], Some(&pictures[7])));
    for (index, payload) in (9..).zip(vec![Payload::Empty; 11].into_iter().chain([picture])) {
        let entry = Entry { position: LogPosition { term: 1, index }, payload };
        archive.append_entries(1, &[entry]).unwrap();
        archive.mark_committed(index);
    }
    let spans = archive.create_reader().read_timeline(false).unwrap().spans;
    assert!(spans.iter().map(|span| span.last_cycle).eq([8, 20].map(get_cycle)), "{spans:?}");
}

#[test]
fn an_unchecked_archive_has_an_exact_timeline_at_the_requested_cycles() {
    let (disk, pictures) = (Arc::new(MemoryFileSystem::new()), generate_pictures(112, 2));
    let mut archive = write_archive(disk.clone(), &pictures[..100], 1);
    let picture = Payload::Picture(encode(&pictures[111], Some(&pictures[99])));
    for (index, payload) in (101..).zip(vec![Payload::Empty; 11].into_iter().chain([picture])) {
        let entry = Entry { position: LogPosition { term: 1, index }, payload };
        archive.append_entries(1, &[entry]).unwrap();
    }
    archive.save_checkpoint(&create_checkpoint(&pictures, 112)).unwrap();
    archive.seal_previous_log();
    let reader = ArchiveReader::open(disk).unwrap();
    assert!(matches!(reader.read_timeline(false), Err(ArchiveError::Unchecked)));
    for (index, expected_ends) in
        [(50, &[112][..]), (100, &[100, 112]), (105, &[100, 112]), (112, &[100, 112])]
    {
        let timeline = reader.read_timeline_for(false, get_cycle(index)..get_cycle(index + 1));
        let ends = timeline.unwrap().spans.into_iter().map(|span| span.last_cycle);
        assert!(ends.eq(expected_ends.iter().copied().map(get_cycle)), "index {index}");
    }
}

#[test]
fn a_changed_or_missing_byte_costs_only_what_follows_it() {
    let disk = MemoryFileSystem::new();
    let pictures = generate_pictures(4, 2);
    write_archive(Arc::new(disk.clone()), &pictures, 10);
    let bytes = disk.read_file(LOG_PATH).unwrap();
    let mut previous_count = 0;
    for offset in 0..bytes.len() {
        let changed_tail = [&[!bytes[offset]], &bytes[offset + 1..]].concat();
        for tail in [&changed_tail[..], &[]] {
            let damaged = disk.copy_disk();
            damaged.write_tail(LOG_PATH, offset as u64, tail).unwrap();
            let kept =
                read_all_pictures(&Archive::open(Arc::new(damaged)).unwrap().create_reader());
            assert!(pictures.starts_with(&kept) && kept.len() >= previous_count, "offset {offset}");
            previous_count = kept.len();
        }
    }
    assert_eq!(previous_count, 3);
}

#[test]
fn damage_that_a_query_finds_is_refilled() {
    let (disk, pictures) = (MemoryFileSystem::new(), generate_pictures(25, 20));
    let mut archive = write_archive(Arc::new(disk.clone()), &pictures, 10);
    let mut peer = Archive::open(Arc::new(disk.copy_disk())).unwrap();
    while peer.maintain_history(Cycle(0)).is_checking {}
    let file = &disk.list_directory("history/00000000").unwrap()[1];
    disk.write_tail(&format!("history/00000000/{}", file.name), file.length - 700, &[0; 700])
        .unwrap();
    let result = archive.create_reader().read_picture(get_cycle(19));
    assert!(matches!(result, Err(ArchiveError::Damaged { .. })));
    while let Some(&gap) = archive.maintain_history(Cycle(0)).gaps.first() {
        archive.write_history(&peer.read_history(gap, 1).unwrap()).unwrap();
    }
    assert_eq!(read_all_pictures(&archive.create_reader()), pictures);
}

#[test]
fn a_backup_is_not_overwritten_by_an_older_archive() {
    let pictures = generate_pictures(25, 2);
    let [newer, older, backup] = [(); 3].map(|()| Arc::new(MemoryFileSystem::new()));
    write_archive(newer.clone(), &pictures, 10);
    write_archive(older.clone(), &pictures[..22], 10);
    back_up_archive(newer, backup.clone()).unwrap();
    assert!(matches!(back_up_archive(older, backup.clone()), Err(ArchiveError::ForeignBackup)));
    assert_eq!(read_all_pictures(&ArchiveReader::open(backup).unwrap()), pictures);
}

#[test]
fn a_later_format_version_is_refused_and_left_alone() {
    let disk = Arc::new(MemoryFileSystem::new());
    let start = [&b"TMARCHIV"[..], &4u32.to_le_bytes()].concat();
    let bytes = [&start[..], &crc32fast::hash(&start).to_le_bytes()].concat();
    disk.write_tail(LOG_PATH, 0, &bytes).unwrap();
    let result = Archive::open(disk.clone());
    assert!(matches!(result, Err(ArchiveError::UnsupportedVersion { version: 4, .. })));
    assert_eq!(disk.read_file(LOG_PATH).unwrap(), bytes);
}

/// Writes `pictures` and one entry of each other kind, and returns the files with their paths.
fn write_golden_archive(pictures: &[Picture]) -> Vec<(String, Vec<u8>)> {
    let disk = Arc::new(MemoryFileSystem::new());
    let mut archive = write_archive(disk.clone(), pictures, 3);
    let membership =
        Membership { voters: vec![Incarnation(7)], outgoing_voters: vec![Incarnation(9)] };
    let payloads = [
        Payload::Empty,
        Payload::Membership(membership),
        Payload::Retention(Some(60)),
        Payload::Expiry(Cycle(9)),
        Payload::EpochStart(Box::new(EpochBranch {
            id: EpochId(0xabcd),
            min_cycle: Cycle(11),
            members: vec![NodeId(1), NodeId(2)],
            omitted: vec![NodeId(3)],
        })),
        Payload::Retirement,
        Payload::Supersession(EpochId(5)),
    ];
    for (index, payload) in (pictures.len() as u64 + 1..).zip(payloads) {
        let entry = Entry { position: LogPosition { term: 2, index }, payload };
        archive.append_entries(2, &[entry]).unwrap();
    }
    let read_directory = |directory: &str| {
        let path = format!("{directory}/{}", disk.list_directory(directory).unwrap()[0].name);
        (path.clone(), disk.read_file(&path).unwrap())
    };
    ["history/00000000", "log"].map(read_directory).to_vec()
}

fn read_golden_archive(name: &str) -> (Arc<DiskFileSystem>, Vec<Picture>) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden");
    let golden = Arc::new(DiskFileSystem::new(directory.join(name)));
    let text = std::fs::read_to_string(directory.join("pictures.jsonl")).unwrap();
    let pictures: Vec<Picture> =
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(read_all_pictures(&ArchiveReader::open(golden.clone()).unwrap()), pictures);
    (golden, pictures)
}

#[test]
fn picture_encoding_1_is_read_whole() {
    assert_eq!(read_golden_archive("version-1").1.len(), 5);
}

#[test]
fn picture_encoding_2_is_read_whole() {
    assert_eq!(read_golden_archive("version-2").1.len(), 5);
}

/// If this fails, the format has changed: raise its version, and keep reading the old one.
#[test]
fn the_current_format_is_read_and_written_unchanged() {
    let (golden, pictures) = read_golden_archive("version-3");
    for (path, bytes) in write_golden_archive(&pictures) {
        assert_eq!(golden.read_file(&path).unwrap(), bytes, "{path}");
    }
}

/// If this fails, the format has changed, although the files above have no annotations.
#[test]
fn the_section_of_the_annotations_is_written_unchanged() {
    let mut picture = Picture::create_empty(Cycle(1_800_000_000), trackmesh_types::Scope::Global);
    for cycle in (1..=4).map(|step| picture.cycle + step) {
        picture.annotations =
            trackmesh_wire::generate_sample_annotations(&picture.annotations, cycle);
    }
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden");
    let [released, current, corrected] =
        ["annotations.bin", "annotations-3.bin", "corrections.bin"]
            .map(|name| std::fs::read(directory.join(name)).unwrap());
    assert_eq!(trackmesh_wire::encode_picture(&picture, None), corrected);
    picture.annotations.corrections = Default::default();
    assert_eq!(trackmesh_wire::encode_picture(&picture, None), current);
    assert_eq!(trackmesh_wire::decode_picture(&released, None), Ok(picture));
}

#[test]
fn a_pending_limit_is_stored_on_a_disk_that_creates_no_file() {
    let disk = write_disk(&generate_pictures(3, 2), 10);
    reserve_pending_retention(disk.as_ref()).unwrap();
    disk.set_full(true);
    let limit =
        PendingRetention { retention_cycles: Some(9), expired_before: Cycle(0), applied_index: 3 };
    let mut expected = None;
    for pending in [None, Some(limit), None, Some(limit), None] {
        let mut archive = Archive::open(disk.clone()).unwrap();
        reserve_pending_retention(disk.as_ref()).unwrap();
        assert_eq!(archive.take_log().pending_retention, expected);
        archive.save_pending_retention(pending).unwrap();
        expected = pending;
    }
}

#[test]
#[should_panic(expected = "the limit is not stored")]
fn a_pending_limit_is_stored_on_a_disk_that_was_full_before_the_first_start() {
    let disk = write_disk(&generate_pictures(3, 2), 10);
    disk.set_full(true);
    let _ = reserve_pending_retention(disk.as_ref());
    let limit =
        PendingRetention { retention_cycles: Some(9), expired_before: Cycle(0), applied_index: 3 };
    let mut archive = Archive::open(disk).unwrap();
    archive.save_pending_retention(Some(limit)).expect("the limit is not stored");
}

/// A root has saved this archive, through an outage of all radars.
#[test]
fn a_saved_root_state_with_hints_and_probable_bindings_is_read_whole() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden/version-3-state");
    let golden = Arc::new(DiskFileSystem::new(directory));
    let bytes = golden.read_file("log/000000000000.seg").unwrap();
    let pictures = read_all_pictures(&ArchiveReader::open(golden).unwrap());
    for [base, picture] in pictures.array_windows() {
        let entry = trackmesh_wire::encode_log_entry(picture, Some(base));
        assert!(bytes.windows(entry.len()).any(|saved| saved == entry), "cycle {}", picture.cycle);
    }
    let tracks = Vec::from_iter(pictures.iter().flat_map(|picture| &picture.tracks));
    let mut statuses =
        tracks.iter().filter_map(|it| Some(it.identity.as_ref()?.transponder?.status));
    assert!(statuses.any(|status| status == trackmesh_types::TransponderStatus::Probable));
    assert!(tracks.iter().any(|track| !track.possibly.is_empty()));
    assert!(!pictures.last().unwrap().root_state.is_empty());
}

#[test]
fn the_history_of_a_track_has_its_epochs_and_the_radar_of_its_unit() {
    let mut pictures = generate_pictures(30, 2);
    let radar = pictures[0].radars[0];
    let mut track = pictures[0].tracks[0].clone();
    let source = trackmesh_types::Source {
        radar: radar.id,
        boot: 1,
        number: trackmesh_types::UNIT_TRACK_NUMBER,
    };
    track.sources = [source].into_iter().collect();
    for (index, picture) in pictures.iter_mut().enumerate() {
        let radar = trackmesh_types::RadarCoverage { has_unit_track: index >= 13, ..radar };
        (picture.tracks, picture.ended) = (vec![track.clone()], Vec::new());
        (picture.radars, picture.epoch) = (vec![radar], trackmesh_types::EpochId(7));
    }
    let reader = write_archive(Arc::new(MemoryFileSystem::new()), &pictures, 10).create_reader();
    let history =
        reader.read_track_history(track.id, pictures[12].cycle, pictures[25].cycle).unwrap();
    assert!(history.unit_radars.keys().eq(pictures[13..=25].iter().map(|picture| &picture.cycle)));
    assert!(history.points.iter().all(|(cycle, _)| history.epochs[cycle] == pictures[0].epoch));
}
