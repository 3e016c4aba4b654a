//! A backup or a restore that reports no problem holds every cycle of its source.

use std::{
    fs, io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use trackmesh_archive::{
    Archive, ArchiveError, DirectoryEntry, DiskFileSystem, FileSystem, MemoryFileSystem,
    back_up_archive, restore_archive,
};
use trackmesh_replication::{Entry, LogPosition, Payload, Storage, StorageOrigin};
use trackmesh_types::Picture;

use crate::{
    LOG_PATH, SHARD_PATH, create_checkpoint, generate_pictures, get_cycle, invert_middle_byte,
    list_paths, read_all_pictures, write_disk,
};

fn create_disk() -> Arc<MemoryFileSystem> {
    Arc::default()
}

fn create_backup(source: Arc<MemoryFileSystem>) -> Arc<MemoryFileSystem> {
    let backup = create_disk();
    let summary = back_up_archive(source, backup.clone()).unwrap();
    assert!(summary.is_complete(), "{summary:?}");
    backup
}

#[track_caller]
fn accept_incomplete_restore(backup: &Arc<MemoryFileSystem>, disk: &Arc<MemoryFileSystem>) {
    assert!(matches!(Archive::open(disk.clone()), Err(ArchiveError::InterruptedRestore)));
    let summary = restore_archive(backup.clone(), disk.clone()).unwrap();
    assert!(!summary.is_complete() && !summary.is_restore_pending, "{summary:?}");
}

#[track_caller]
fn expect_restore(backup: &Arc<MemoryFileSystem>, expected: &[Picture], is_complete: bool) {
    let disk = create_disk();
    assert_eq!(restore_archive(backup.clone(), disk.clone()).unwrap().is_complete(), is_complete);
    if !is_complete {
        accept_incomplete_restore(backup, &disk);
    }
    let mut archive = Archive::open(disk).unwrap();
    assert_eq!(archive.take_log().origin, StorageOrigin::Restored);
    assert!(read_all_pictures(&archive.create_reader()) == expected);
}

#[test]
fn damage_is_reported_until_the_backup_is_repaired() {
    let pictures = generate_pictures(25, 2);
    let (intact, damaged) = (write_disk(&pictures, 10), write_disk(&pictures, 10));
    let (backup, path) = (create_disk(), &list_paths(&intact, SHARD_PATH)[1]);
    invert_middle_byte(&damaged, path);
    for _ in 0..2 {
        assert!(!back_up_archive(damaged.clone(), backup.clone()).unwrap().is_complete());
    }
    for source in [intact, write_disk(&pictures, 7)] {
        assert!(back_up_archive(source, backup.clone()).unwrap().is_complete());
        expect_restore(&backup, &pictures, true);
        list_paths(&backup, SHARD_PATH).iter().for_each(|path| invert_middle_byte(&backup, path));
        invert_middle_byte(&backup, &list_paths(&backup, "log")[0]);
    }
}

#[test]
fn any_changed_byte_of_the_log_is_reported_but_a_running_write_is_not() {
    let source = write_disk(&generate_pictures(4, 2), 10);
    let bytes = source.read_file(LOG_PATH).unwrap();
    let first_entry_end = write_disk(&generate_pictures(1, 2), 10).count_bytes() as usize;
    for offset in 0..bytes.len() {
        source.write_tail(LOG_PATH, 0, &bytes[..offset]).unwrap();
        let is_complete = back_up_archive(source.clone(), create_disk()).unwrap().is_complete();
        assert!(is_complete || offset < first_entry_end, "offset {offset}");
        let changed_tail = [&[!bytes[offset]], &bytes[offset + 1..]].concat();
        source.write_tail(LOG_PATH, offset as u64, &changed_tail).unwrap();
        for copy_archive in [back_up_archive, restore_archive] {
            let summary = copy_archive(source.clone(), create_disk()).unwrap();
            assert!(summary.damaged_paths.contains(LOG_PATH), "offset {offset}");
        }
    }
}

#[test]
fn a_gap_is_named_unless_the_backup_has_its_cycles() {
    let source = write_disk(&generate_pictures(35, 2), 10);
    let complete = create_backup(source.clone());
    source.remove_file(&list_paths(&source, SHARD_PATH)[1]).unwrap();
    for copy_archive in [back_up_archive, restore_archive] {
        let summary = copy_archive(source.clone(), create_disk()).unwrap();
        assert_eq!(summary.missing_cycles, [get_cycle(11)..=get_cycle(19)]);
    }
    assert!(back_up_archive(source, complete).unwrap().is_complete());
}

#[test]
fn backups_of_several_replicas_share_a_directory() {
    let (pictures, backup) = (generate_pictures(60, 2), create_disk());
    for (count, segment_length) in (1..=60).step_by(2).zip([10, 7, 16].into_iter().cycle()) {
        let source = write_disk(&pictures[..count], segment_length);
        assert!(back_up_archive(source, backup.clone()).unwrap().is_complete());
        expect_restore(&backup, &pictures[..count], true);
    }
}

#[test]
fn a_backup_of_a_fork_is_refused_and_changes_nothing() {
    let pictures = generate_pictures(45, 2);
    for (common_count, segment_length) in [(5, 10), (5, 7), (22, 10), (24, 10)] {
        let backup = create_backup(write_disk(&pictures[..25], 10));
        let mut fork = pictures.clone();
        fork[common_count..].iter_mut().for_each(|picture| picture.cycle = picture.cycle + 100);
        let result = back_up_archive(write_disk(&fork, segment_length), backup.clone());
        assert!(matches!(result, Err(ArchiveError::ForeignBackup)));
        expect_restore(&backup, &pictures[..25], true);
    }
}

#[test]
fn an_interrupted_copy_can_be_repeated_and_no_replica_starts_on_it() {
    let pictures = generate_pictures(25, 2);
    for seed in 0..200 {
        let (source, backup) =
            (write_disk(&pictures, 20), create_backup(write_disk(&pictures[..15], 10)));
        backup.set_sync_faults(Some(seed));
        let _ = back_up_archive(source.clone(), backup.clone());
        backup.set_sync_faults(None);
        backup.lose_power(Some(seed));
        assert!(back_up_archive(source, backup.clone()).unwrap().is_complete());
        let disk = create_disk();
        disk.set_sync_faults(Some(seed));
        if restore_archive(backup.clone(), disk.clone()).is_err() {
            disk.set_sync_faults(None);
            disk.lose_power(Some(seed));
            match Archive::open(disk.clone()).map(|mut archive| archive.take_log().committed_index)
            {
                Ok(25) => {}
                Ok(0) | Err(ArchiveError::InterruptedRestore) => {
                    assert!(restore_archive(backup, disk.clone()).unwrap().is_complete());
                }
                result => panic!("seed {seed}: {result:?}"),
            }
        }
        assert!(read_all_pictures(&Archive::open(disk).unwrap().create_reader()) == pictures);
    }
}

#[test]
fn a_restore_with_a_read_error_can_be_repeated_and_no_replica_starts_on_it() {
    let pictures = generate_pictures(25, 2);
    let backup = create_backup(write_disk(&pictures, 10));
    for path in [list_paths(&backup, SHARD_PATH), list_paths(&backup, "log")].concat() {
        let disk = create_disk();
        backup.set_unreadable_prefix(Some(&path));
        let result = restore_archive(backup.clone(), disk.clone());
        assert!(matches!(Archive::open(disk.clone()), Err(ArchiveError::InterruptedRestore)));
        assert!(result.unwrap_err().to_string().contains(&path));
        backup.set_unreadable_prefix(None);

        // If the error is permanent, the restore finishes from a copy without that file.
        let [partial_backup, partial_disk] = [&backup, &disk].map(|it| Arc::new(it.copy_disk()));
        partial_backup.remove_file(&path).unwrap();
        let summary = restore_archive(partial_backup.clone(), partial_disk.clone()).unwrap();
        assert!(!summary.is_complete());
        accept_incomplete_restore(&partial_backup, &partial_disk);
        Archive::open(partial_disk).unwrap();

        assert!(restore_archive(backup.clone(), disk.clone()).unwrap().is_complete());
        assert!(read_all_pictures(&Archive::open(disk).unwrap().create_reader()) == pictures);
    }
}

#[test]
fn a_backup_of_an_archive_without_a_saved_cycle_is_incomplete() {
    let disk = create_disk();
    Archive::open(disk.clone()).unwrap().append_entries(5, &[]).unwrap();
    assert!(!back_up_archive(disk, create_disk()).unwrap().is_complete());
}

#[test]
fn a_restore_without_a_directory_of_the_backup_continues_when_that_returns() {
    let pictures = generate_pictures(25, 2);
    let backup = create_backup(write_disk(&pictures, 10));
    for absent_names in [&["log"][..], &["history"], &["log", "history"], &["history", "log"]] {
        let disk = create_disk();
        for name in absent_names {
            backup.rename_file(name, &format!("absent-{name}")).unwrap();
        }
        for name in absent_names {
            assert!(!restore_archive(backup.clone(), disk.clone()).unwrap().is_complete());
            assert!(matches!(Archive::open(disk.clone()), Err(ArchiveError::InterruptedRestore)));
            backup.rename_file(&format!("absent-{name}"), name).unwrap();
        }
        assert!(restore_archive(backup.clone(), disk.clone()).unwrap().is_complete());
        let mut archive = Archive::open(disk).unwrap();
        assert_eq!(archive.take_log().origin, StorageOrigin::Restored);
        assert!(read_all_pictures(&archive.create_reader()) == pictures);
    }
}

#[test]
fn a_restore_of_a_damaged_backup_finishes_with_one_repetition_from_any_copy() {
    let pictures = generate_pictures(25, 2);
    let intact = create_backup(write_disk(&pictures, 10));
    for path in [list_paths(&intact, SHARD_PATH), list_paths(&intact, "log")].concat() {
        for offset in (16..intact.read_file(&path).unwrap().len()).step_by(23) {
            let (damaged, disk) = (Arc::new(intact.copy_disk()), create_disk());
            let mut bytes = intact.read_file(&path).unwrap();
            bytes[offset] ^= 0xFF;
            damaged.write_file_atomically(&path, &bytes).unwrap();
            let summary = restore_archive(damaged.clone(), disk.clone()).unwrap();
            // A sealed segment ends with a repetition of its last commit mark, which has 10 bytes.
            if path.starts_with(SHARD_PATH) && offset >= bytes.len() - 10 {
                assert!(summary.is_complete());
                assert!(
                    read_all_pictures(&Archive::open(disk).unwrap().create_reader()) == pictures
                );
                continue;
            }
            assert!(summary.is_restore_pending, "{path} at {offset}");
            let repaired = Arc::new(disk.copy_disk());
            accept_incomplete_restore(&damaged, &disk);
            Archive::open(disk).unwrap();
            assert!(restore_archive(intact.clone(), repaired.clone()).unwrap().is_complete());
            let reader = Archive::open(repaired).unwrap().create_reader();
            assert!(read_all_pictures(&reader) == pictures, "{path} at {offset}");
        }
    }
}

#[test]
fn a_backup_without_its_log_restores_its_history_and_is_reported() {
    let pictures = generate_pictures(25, 2);
    let backup = create_backup(write_disk(&pictures, 10));
    backup.remove_file(&list_paths(&backup, "log")[0]).unwrap();
    expect_restore(&backup, &pictures[..20], false);
}

/// Returns a disk on which `start_count` starts could not read the log, which begins at index 20.
fn create_disk_with_unreadable_log(
    pictures: &[Picture],
    start_count: u32,
) -> Arc<MemoryFileSystem> {
    let disk = write_disk(pictures, 10);
    disk.set_unreadable_prefix(Some("log"));
    for _ in 0..start_count {
        let mut archive = Archive::open_replica(disk.clone(), Default::default(), true).unwrap();
        archive.save_checkpoint(&create_checkpoint(pictures, 20)).unwrap();
        archive.seal_previous_log();
    }
    disk.set_unreadable_prefix(None);
    disk
}

#[test]
fn a_log_survives_repeated_starts_that_cannot_read_it() {
    let pictures = generate_pictures(25, 2);
    let disk = create_disk_with_unreadable_log(&pictures, 3);
    for _ in 0..2 {
        let archive = Archive::open_replica(disk.clone(), Default::default(), true).unwrap();
        assert!(read_all_pictures(&archive.create_reader()) == pictures);
    }
}

#[test]
fn a_backup_copies_or_reports_a_log_that_a_start_could_not_read() {
    let pictures = generate_pictures(25, 2);
    let disk = create_disk_with_unreadable_log(&pictures, 1);
    expect_restore(&create_backup(disk.clone()), &pictures, true);
    disk.set_unreadable_prefix(Some("log/000000000020.seg."));
    assert!(!back_up_archive(disk, create_disk()).unwrap().is_complete());
}

/// Returns a disk with two renamed logs. The first has the entries 21 to 25, and term 5. The second
/// has only entry 21, in `term`.
fn create_disk_with_superseded_log(pictures: &[Picture], term: u64) -> Arc<MemoryFileSystem> {
    let disk = write_disk(pictures, 10);
    Archive::open(disk.clone()).unwrap().append_entries(5, &[]).unwrap();
    disk.set_unreadable_prefix(Some("log"));
    let mut archive = Archive::open_replica(disk.clone(), Default::default(), true).unwrap();
    archive.save_checkpoint(&create_checkpoint(pictures, 20)).unwrap();
    archive.seal_previous_log();
    let mut entry = crate::create_entry(pictures, 21);
    entry.position.term = term;
    archive.append_entries(term, &[entry]).unwrap();
    archive.mark_committed(21);
    drop(archive);
    Archive::open_replica(disk.clone(), Default::default(), true).unwrap().sync_log().unwrap();
    disk.set_unreadable_prefix(None);
    disk
}

#[test]
fn of_two_logs_that_starts_could_not_read_the_later_one_continues() {
    let pictures = generate_pictures(25, 2);
    for term in [2, 9] {
        let disk = create_disk_with_superseded_log(&pictures, term);
        for _ in 0..3 {
            expect_restore(&create_backup(disk.clone()), &pictures[..21], true);
            let mut archive =
                Archive::open_replica(disk.clone(), Default::default(), true).unwrap();
            archive.sync_log().unwrap();
            let cycle_count = read_all_pictures(&archive.create_reader()).len();
            assert!(cycle_count == 21, "the abandoned log continues");
            drop(archive);
            disk.set_unreadable_prefix(Some("log"));
            Archive::open_replica(disk.clone(), Default::default(), true)
                .unwrap()
                .sync_log()
                .unwrap();
            disk.set_unreadable_prefix(None);
        }
        assert!(disk.read_file("log/000000000020.seg.1.20.unreadable").is_ok());
    }
}

#[test]
fn a_superseded_log_does_not_continue_while_its_successor_is_unreadable() {
    let pictures = generate_pictures(25, 2);
    let disk = create_disk_with_superseded_log(&pictures, 2);
    disk.set_unreadable_prefix(Some("log/000000000020.seg.2."));
    assert!(!back_up_archive(disk.clone(), create_disk()).unwrap().is_complete());
    let mut archive = Archive::open_replica(disk, Default::default(), true).unwrap();
    assert_eq!(archive.take_log().origin, StorageOrigin::Truncated);
    assert!(read_all_pictures(&archive.create_reader()) == pictures[..20]);
}

#[test]
fn an_unreadable_log_that_has_added_no_entry_hides_no_earlier_one() {
    let pictures = generate_pictures(25, 2);
    for has_checkpoint in [false, true] {
        let disk = write_disk(&pictures, 10);
        let open_archive =
            || Archive::open_replica(disk.clone(), Default::default(), true).unwrap();
        disk.set_unreadable_prefix(Some("log"));
        let mut archive = open_archive();
        archive.append_entries(5, &[]).unwrap();
        if has_checkpoint {
            archive.save_checkpoint(&create_checkpoint(&pictures, 20)).unwrap();
            archive.seal_previous_log();
        }
        drop(archive);
        // Only the log of that start stays unreadable, under any later name.
        let names = disk.list_directory("log").unwrap().into_iter().map(|entry| entry.name);
        let name = names.into_iter().find(|name| name.ends_with(".seg")).unwrap();
        open_archive().sync_log().unwrap();
        let mut kept_names =
            disk.list_directory("log").unwrap().into_iter().map(|entry| entry.name);
        let kept_name =
            kept_names.find(|it| it.starts_with(&format!("{name}.")) && !it.contains(".seg.1."));
        disk.set_unreadable_prefix(Some(&format!("log/{}", kept_name.unwrap())));
        assert!(read_all_pictures(&open_archive().create_reader()) == pictures);
    }
}

/// Each start continues the last sealed segment as its log, so the next one has a shorter archive.
#[test]
fn logs_that_were_renamed_at_different_indexes_return_in_one_start() {
    let pictures = generate_pictures(35, 2);
    let disk = write_disk(&pictures, 10);
    disk.set_unreadable_prefix(Some("log"));
    for _ in 0..3 {
        Archive::open_replica(disk.clone(), Default::default(), true).unwrap().sync_log().unwrap();
    }
    disk.set_unreadable_prefix(None);
    expect_restore(&create_backup(disk.clone()), &pictures, true);
    let archive = Archive::open_replica(disk, Default::default(), true).unwrap();
    assert!(read_all_pictures(&archive.create_reader()) == pictures);
}

/// Deletes each sealed segment that sorts before `end_path` just before it is read.
struct ExpiringSource {
    disk: Arc<MemoryFileSystem>,
    end_path: String,
}

impl FileSystem for ExpiringSource {
    fn read_file(&self, path: &str) -> io::Result<Vec<u8>> {
        if path.starts_with(SHARD_PATH) && *path < *self.end_path {
            self.disk.remove_file(path)?;
        }
        self.disk.read_file(path)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<DirectoryEntry>> {
        self.disk.list_directory(path)
    }

    fn lock_for_writing(&self) -> io::Result<()> {
        self.disk.lock_for_writing()
    }

    fn write_tail(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.write_tail(path, offset, bytes)
    }

    fn sync_file(&self, path: &str) -> io::Result<()> {
        self.disk.sync_file(path)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename_file(from, to)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.disk.remove_file(path)
    }

    fn get_free_bytes(&self) -> Option<u64> {
        self.disk.get_free_bytes()
    }
}

#[test]
fn a_backup_skips_only_expired_segments_that_are_deleted_during_the_copy() {
    let pictures = generate_pictures(105, 2);
    for (deleted_count, is_complete) in [(8, true), (9, false)] {
        let disk = write_disk(&pictures, 10);
        let position = LogPosition { term: 1, index: 106 };
        let entry = Entry { position, payload: Payload::Expiry(get_cycle(81)) };
        Archive::open(disk.clone()).unwrap().append_entries(1, &[entry]).unwrap();
        let end_path = list_paths(&disk, SHARD_PATH).remove(deleted_count);
        let backup = create_disk();
        let summary = back_up_archive(Arc::new(ExpiringSource { disk, end_path }), backup.clone());
        assert_eq!(summary.unwrap().is_complete(), is_complete);
        assert_eq!(list_paths(&backup, SHARD_PATH).len(), 10 - deleted_count);
        assert_eq!(restore_archive(backup, create_disk()).unwrap().is_complete(), is_complete);
    }
}

#[test]
fn a_backup_that_ends_without_a_picture_is_extended_after_the_log_has_dropped_its_term() {
    let (disk, pictures) = (create_disk(), generate_pictures(7, 2));
    let mut archive = crate::write_archive(disk.clone(), &pictures[..5], 10);
    let append_empty_entry = |archive: &mut Archive, term, index| {
        let entry = Entry { position: LogPosition { term, index }, payload: Payload::Empty };
        archive.append_entries(term, &[entry]).unwrap();
        archive.mark_committed(index);
    };
    append_empty_entry(&mut archive, 1, 6);
    let backup = create_backup(disk.clone());
    append_empty_entry(&mut archive, 2, 7);
    let mut checkpoint = create_checkpoint(&pictures, 5);
    checkpoint.position = LogPosition { term: 2, index: 7 };
    archive.save_checkpoint(&checkpoint).unwrap();
    archive.seal_previous_log();
    assert!(back_up_archive(disk, backup).unwrap().is_complete());
}

/// Calls `hook` before each read and listing, with the count of the earlier ones.
struct HookedDisk<F> {
    disk: Arc<DiskFileSystem>,
    call_count: AtomicUsize,
    hook: F,
}

impl<F: Fn(usize) + Send + Sync> FileSystem for HookedDisk<F> {
    fn read_file(&self, path: &str) -> io::Result<Vec<u8>> {
        (self.hook)(self.call_count.fetch_add(1, Ordering::Relaxed));
        self.disk.read_file(path)
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<DirectoryEntry>> {
        (self.hook)(self.call_count.fetch_add(1, Ordering::Relaxed));
        self.disk.list_directory(path)
    }

    fn lock_for_writing(&self) -> io::Result<()> {
        self.disk.lock_for_writing()
    }

    fn write_tail(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.write_tail(path, offset, bytes)
    }

    fn sync_file(&self, path: &str) -> io::Result<()> {
        self.disk.sync_file(path)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename_file(from, to)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.disk.remove_file(path)
    }

    fn get_free_bytes(&self) -> Option<u64> {
        self.disk.get_free_bytes()
    }
}

fn open_pinned_directory(path: &Path) -> Arc<DiskFileSystem> {
    Arc::new(DiskFileSystem::new(path).with_pinned_root())
}

/// Replaces `paths` with empty directories, as an unmount does, from each read or listing of their
/// archive in turn, and for several durations.
fn check_copies_with_unmounted_paths(
    is_restore: bool,
    paths: &'static [&str],
    durations: &[usize],
) {
    let pictures = generate_pictures(25, 2);
    let copy_archive = if is_restore { restore_archive } else { back_up_archive };
    for &duration in durations {
        for start_index in 1.. {
            let directory = tempfile::tempdir().unwrap();
            let open_disk = |name| open_pinned_directory(&directory.path().join(name));
            back_up_archive(write_disk(&pictures, 10), open_disk("source")).unwrap();
            fs::create_dir(directory.path().join("destination")).unwrap();
            let root = directory.path().to_owned();
            let set_mounted = move |is_mounted: bool| {
                for (index, path) in paths.iter().enumerate() {
                    let (path, moved_path) = (root.join(path), root.join(index.to_string()));
                    if is_mounted && moved_path.exists() {
                        fs::remove_dir_all(&path).unwrap();
                        fs::rename(moved_path, path).unwrap();
                    } else if !is_mounted && path.exists() {
                        fs::rename(&path, moved_path).unwrap();
                        fs::create_dir(path).unwrap();
                    }
                }
            };
            let set_mounted_in_hook = set_mounted.clone();
            let hooked_disk = Arc::new(HookedDisk {
                disk: open_disk(paths[0].split('/').next().unwrap()),
                call_count: AtomicUsize::new(0),
                hook: move |index: usize| {
                    if index == start_index || index == start_index + duration {
                        set_mounted_in_hook(index != start_index);
                    }
                },
            });
            let result = match paths[0].starts_with("source") {
                true => copy_archive(hooked_disk.clone(), open_disk("destination")),
                false => copy_archive(open_disk("source"), hooked_disk.clone()),
            };
            let call_count = Arc::into_inner(hooked_disk).unwrap().call_count.into_inner();
            set_mounted(true);
            let context = format!("{paths:?} from call {start_index} for {duration}: {result:?}");
            if result.is_err() && is_restore {
                let is_empty = open_disk("destination").list_directory("").unwrap().is_empty();
                assert!(is_empty || Archive::open(open_disk("destination")).is_err(), "{context}");
            }
            if !result.is_ok_and(|summary| is_restore || summary.is_complete()) {
                let summary = copy_archive(open_disk("source"), open_disk("destination"));
                assert!(summary.expect(&context).is_complete(), "{context}");
            }
            let archive = Archive::open(open_disk("destination")).expect(&context);
            assert!(read_all_pictures(&archive.create_reader()) == pictures, "{context}");
            if call_count <= start_index {
                break;
            }
        }
    }
}

#[test]
fn a_copy_from_an_unmounted_source_fails_and_can_be_repeated() {
    for is_restore in [false, true] {
        check_copies_with_unmounted_paths(is_restore, &["source"], &[2, 1000]);
    }
}

#[test]
fn a_copy_to_an_unmounted_destination_fails_and_can_be_repeated() {
    for is_restore in [false, true] {
        check_copies_with_unmounted_paths(is_restore, &["destination"], &[1000]);
        check_copies_with_unmounted_paths(is_restore, &["destination/history"], &[1000]);
    }
}

#[test]
fn a_restore_does_not_finish_without_a_temporarily_absent_directory() {
    for paths in [&["source/log"], &["source/history"]] {
        check_copies_with_unmounted_paths(true, paths, &[1]);
    }
}

#[test]
fn a_restore_fails_if_a_listed_directory_cannot_be_opened() {
    let directory = tempfile::tempdir().unwrap();
    let (backup, disk) = (open_pinned_directory(directory.path()), create_disk());
    back_up_archive(write_disk(&generate_pictures(25, 2), 10), backup.clone()).unwrap();
    backup.rename_file("history", "moved").unwrap();
    std::os::unix::fs::symlink("target", directory.path().join("history")).unwrap();
    assert!(restore_archive(backup.clone(), disk.clone()).is_err());
    backup.rename_file("moved", "target").unwrap();
    assert!(restore_archive(backup, disk).unwrap().is_complete());
}

#[test]
fn a_backup_fails_if_the_archive_is_moved_during_the_copy() {
    let directory = tempfile::tempdir().unwrap();
    let source = write_disk(&generate_pictures(25, 2), 10);
    let (replica_disk, history_path) = (source.clone(), directory.path().join("history"));
    let hook = move |_| {
        if history_path.exists() && !list_paths(&replica_disk, "log").is_empty() {
            for name in ["history", "log"] {
                replica_disk.rename_file(name, &format!("abandoned/1/{name}")).unwrap();
            }
        }
    };
    let disk = open_pinned_directory(directory.path());
    let backup = Arc::new(HookedDisk { disk, call_count: AtomicUsize::new(0), hook });
    assert!(back_up_archive(source, backup).is_err());
}
